//! A real file or block device, with direct I/O.
//!
//! Reads and writes go through io_uring, on the thread that asked for them. Everything else goes
//! to a pool of threads, as do reads and writes where io_uring is not allowed, which is usual in
//! containers.

mod file;
mod ring;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;
use tokio::runtime::Handle;

use self::ring::Ring;
use crate::{BlockDevice, Device, DeviceFuture, DeviceTraits, Durability};

/// Set this variable to `threads` to do without io_uring.
const ENGINE_VARIABLE: &str = "CONCLAVE_DISK_ENGINE";

/// Blocks while it waits for the device's previous user to go.
pub(super) fn open(handle: Handle, path: &Path, create_size: Option<u64>) -> io::Result<Device> {
    let (file, size) = file::open(path, create_size)?;
    let file = Arc::new(file);
    let ring = match std::env::var_os(ENGINE_VARIABLE) {
        Some(engine) if engine == "threads" => {
            Err(io::Error::other(format!("{ENGINE_VARIABLE} says so")))
        }
        _ => Ring::start(&handle, file.clone()),
    };
    let engine = match &ring {
        Ok(_) => "io_uring".into(),
        Err(why) => format!("threads (no io_uring: {why})"),
    };
    let traits = DeviceTraits { sector_bytes: file::sector_bytes(&file)?, engine };
    let cached = Arc::new(file::open_cached(path)?);
    Ok(Arc::new(RealDevice { file, cached, size, handle, traits, ring: ring.ok() }))
}

struct RealDevice {
    file: Arc<File>,
    /// The same, without direct I/O.
    cached: Arc<File>,
    size: u64,
    handle: Handle,
    traits: DeviceTraits,
    ring: Option<Ring>,
}

impl RealDevice {
    fn on_thread<T: Send + 'static>(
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

    fn transfer(&self, transfer: Transfer) -> DeviceFuture<Bytes> {
        let (offset, length) = (transfer.offset, transfer.buffer.length as u64);
        match &self.ring {
            Some(ring) if self.check_range(offset, length).is_ok() => ring.submit(transfer),
            _ => self.on_thread(offset, length, |file| file::transfer(file, transfer)),
        }
    }
}

impl BlockDevice for RealDevice {
    fn size(&self) -> u64 {
        self.size
    }

    fn traits(&self) -> DeviceTraits {
        self.traits.clone()
    }

    fn read(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        self.transfer(Transfer {
            direction: Direction::Read,
            offset,
            buffer: Aligned::zeroed(length),
        })
    }

    fn glance(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        let mut bytes = vec![0; length];
        if file::read_if_cached(&self.cached, &mut bytes, offset) {
            return Box::pin(std::future::ready(Ok(bytes.into())));
        }
        let cached = self.cached.clone();
        let read = move |_: &File| cached.read_exact_at(&mut bytes, offset).map(|()| bytes.into());
        self.on_thread(offset, length as u64, read)
    }

    fn write(&self, offset: u64, data: Bytes, durability: Durability) -> DeviceFuture<()> {
        let direction = Direction::Write(durability);
        let writing =
            self.transfer(Transfer { direction, offset, buffer: Aligned::copy_of(&data) });
        Box::pin(async move { writing.await.map(drop) })
    }

    fn zero(&self, offset: u64, length: u64) -> DeviceFuture<()> {
        self.on_thread(offset, length, move |file| file::zero(file, offset, length))
    }

    fn flush(&self) -> DeviceFuture<()> {
        self.on_thread(0, 0, File::sync_data)
    }

    fn holds_data(&self, offset: u64, length: u64) -> DeviceFuture<bool> {
        self.on_thread(offset, length, move |file| Ok(file::holds_data(file, offset, length)))
    }

    /// The pool starts a thread whenever none is idle, so nothing sent to it waits for the ring.
    fn separate_queue(&self) -> Option<Device> {
        let (file, cached, handle) = (self.file.clone(), self.cached.clone(), self.handle.clone());
        Some(Arc::new(Self {
            file,
            cached,
            size: self.size,
            handle,
            traits: self.traits(),
            ring: None,
        }))
    }
}

struct Transfer {
    direction: Direction,
    offset: u64,
    buffer: Aligned,
}

#[derive(Clone, Copy)]
enum Direction {
    Read,
    Write(Durability),
}

/// Memory that starts on a block boundary, as direct I/O demands. It stays put when this moves.
struct Aligned {
    memory: Vec<u8>,
    start: usize,
    length: usize,
}

impl Aligned {
    fn zeroed(length: usize) -> Self {
        let mut aligned = Self::empty(length);
        aligned.memory.resize(aligned.start + length, 0);
        aligned
    }

    fn copy_of(data: &[u8]) -> Self {
        let mut aligned = Self::empty(data.len());
        aligned.memory.extend_from_slice(data);
        aligned
    }

    fn empty(length: usize) -> Self {
        let mut memory = Vec::<u8>::with_capacity(length + BLOCK_SIZE);
        let address = memory.as_ptr().addr();
        let start = address.next_multiple_of(BLOCK_SIZE) - address;
        memory.resize(start, 0);
        Self { memory, start, length }
    }

    fn bytes(&mut self) -> &mut [u8] {
        &mut self.memory[self.start..]
    }

    fn freeze(self) -> Bytes {
        Bytes::from(self.memory).split_off(self.start)
    }
}
