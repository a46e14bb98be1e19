//! A real file or block device, served by a pool of threads with positional I/O.

use std::fs::{File, OpenOptions};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tokio::runtime::Handle;

use crate::{BlockDevice, Device, DeviceFuture, Durability};

const ZEROING_BYTES: usize = 1 << 20;

pub(super) fn open(handle: Handle, path: &Path, create_size: Option<u64>) -> io::Result<Device> {
    let mut file =
        OpenOptions::new().read(true).write(true).create(create_size.is_some()).open(path)?;
    file.try_lock()?;
    let mut size = file.seek(SeekFrom::End(0))?;
    if let (0, Some(create_size)) = (size, create_size) {
        file.set_len(create_size)?;
        file.sync_all()?;
        size = create_size;
    }
    Ok(Arc::new(PooledDevice { file: Arc::new(file), size, handle }))
}

struct PooledDevice {
    file: Arc<File>,
    size: u64,
    handle: Handle,
}

impl PooledDevice {
    fn start<T: Send + 'static>(
        &self,
        offset: u64,
        length: u64,
        work: impl FnOnce(&File) -> io::Result<T> + Send + 'static,
    ) -> DeviceFuture<T> {
        let file = self.file.clone();
        let checked = self.check_range(offset, length);
        let running = self.handle.spawn_blocking(move || checked.and_then(|()| work(&file)));
        Box::pin(async move { running.await? })
    }
}

impl BlockDevice for PooledDevice {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        self.start(offset, length as u64, move |file| {
            let mut buffer = vec![0; length];
            file.read_exact_at(&mut buffer, offset)?;
            Ok(buffer.into())
        })
    }

    fn write(&self, offset: u64, data: Bytes, durability: Durability) -> DeviceFuture<()> {
        self.start(offset, data.len() as u64, move |file| {
            file.write_all_at(&data, offset)?;
            match durability {
                Durability::Volatile => Ok(()),
                Durability::Durable => file.sync_data(),
            }
        })
    }

    fn zero(&self, offset: u64, length: u64) -> DeviceFuture<()> {
        self.start(offset, length, move |file| {
            let zeros = vec![0; ZEROING_BYTES];
            for done in (0..length).step_by(ZEROING_BYTES) {
                let piece = (length - done).min(ZEROING_BYTES as u64) as usize;
                file.write_all_at(&zeros[..piece], offset + done)?;
            }
            file.sync_data()
        })
    }

    fn flush(&self) -> DeviceFuture<()> {
        self.start(0, 0, File::sync_data)
    }
}
