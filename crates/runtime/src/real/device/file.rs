//! The blocking operations on a file or block device.

use std::fs::{self, File, OpenOptions};
use std::io::{self, IoSlice, IoSliceMut, Seek};
use std::os::unix::fs::{FileExt, FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;
use rustix::fs::{Advice, AtFlags, FallocateFlags, OFlags, SeekFrom, Statx, StatxFlags};
use rustix::io::{Errno, ReadWriteFlags};

use super::{Aligned, Direction, Transfer};
use crate::Durability;

const SECTOR_BYTES_MIN: u32 = 512;
const ZEROING_BYTES: u64 = 1 << 20;
const LOCK_ATTEMPTS: u32 = 300;
const LOCK_PAUSE: Duration = Duration::from_millis(10);

pub(super) fn open(path: &Path, create_size: Option<u64>) -> io::Result<(File, u64)> {
    let directory = path.parent().filter(|it| !it.as_os_str().is_empty()).unwrap_or(Path::new("."));
    if create_size.is_some() && !path.try_exists()? {
        // A file in a missing device's place would lie in memory, and be lost with the power.
        if path.is_symlink() || path.starts_with("/dev") && !path.starts_with("/dev/shm") {
            return Err(io::Error::new(io::ErrorKind::NotFound, "there is no such device"));
        }
        fs::create_dir_all(directory)?;
    }
    let mut file = claim(path, create_size.is_some())?;
    // Through the cache, a block whose write-back has failed stays readable, and passes for durable.
    rustix::fs::fcntl_setfl(&file, OFlags::DIRECT).map_err(no_direct_io)?;
    let mut size = file.seek(io::SeekFrom::End(0))?;
    if let (0, Some(create_size)) = (size, create_size) {
        file.set_len(create_size)?;
        file.sync_all()?;
        File::open(directory)?.sync_all()?;
        size = create_size;
    }
    Ok((file, size))
}

fn no_direct_io(cause: impl std::fmt::Display) -> io::Error {
    let why = format!("it has no direct I/O ({cause}); use a block device, or ext4 or XFS");
    io::Error::new(io::ErrorKind::Unsupported, why)
}

/// What direct I/O must be aligned to is the device's sector.
pub(super) fn sector_bytes(file: &File) -> io::Result<u32> {
    let of_file = || rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
    let is_told = |it: &Statx| it.stx_mask & StatxFlags::DIOALIGN.bits() != 0;
    sector_for(match file.metadata()?.file_type().is_block_device() {
        true => Some(rustix::fs::ioctl_blksszget(file)?),
        false => of_file().ok().filter(is_told).map(|it| it.stx_dio_offset_align),
    })
}

/// Where the system tells no `alignment`, the least is assumed. Zero is its word for a file that takes the flag
/// for direct I/O, and goes through the cache all the same.
fn sector_for(alignment: Option<u32>) -> io::Result<u32> {
    match alignment {
        Some(0) => {
            Err(no_direct_io("its file system would cache it, as ext4 does with data=journal"))
        }
        _ => check_sector(alignment.unwrap_or_default().max(SECTOR_BYTES_MIN)),
    }
}

/// A larger sector would hold several blocks, and a write of one could tear the others.
fn check_sector(bytes: u32) -> io::Result<u32> {
    if BLOCK_SIZE.is_multiple_of(bytes as usize) {
        return Ok(bytes);
    }
    let why = format!("its sectors have {bytes} bytes; format it with 512 or {BLOCK_SIZE}");
    Err(io::Error::new(io::ErrorKind::Unsupported, why))
}

pub(super) fn open_cached(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    // Blocks that were read ahead into the cache would slow the direct writes to them.
    let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
    Ok(file)
}

/// Never waits for the device. Returns whether all of `bytes` were read.
pub(super) fn read_if_cached(file: &File, bytes: &mut [u8], offset: u64) -> bool {
    let length = bytes.len();
    rustix::io::preadv2(file, &mut [IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT)
        == Ok(length)
}

/// The writes of a killed process can outlive it in the kernel. They keep its open file alive, and
/// with it this lock, so whoever gets the lock knows that they have all finished.
fn claim(path: &Path, create: bool) -> io::Result<File> {
    let mut options = OpenOptions::new();
    options.read(true).write(true).mode(0o600);
    match path.metadata().is_ok_and(|it| it.file_type().is_block_device()) {
        // The lock covers only this node of the device. This covers all, and refuses one that is mounted.
        true => options.custom_flags(libc::O_EXCL),
        false => options.create(create),
    };
    for _ in 0..LOCK_ATTEMPTS {
        match options.open(path).and_then(|file| Ok(file.try_lock().map(|()| file)?)) {
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::WouldBlock | io::ErrorKind::ResourceBusy
                ) =>
            {
                std::thread::sleep(LOCK_PAUSE);
            }
            outcome => return outcome,
        }
    }
    Err(io::Error::new(io::ErrorKind::ResourceBusy, "another process is using it"))
}

pub(super) fn transfer(file: &File, transfer: Transfer) -> io::Result<Bytes> {
    let Transfer { direction, offset, mut buffer } = transfer;
    match direction {
        Direction::Read => file.read_exact_at(buffer.bytes(), offset)?,
        Direction::Write(Durability::Volatile) => file.write_all_at(buffer.bytes(), offset)?,
        Direction::Write(Durability::Durable) => write_durably(file, buffer.bytes(), offset)?,
    }
    Ok(buffer.freeze())
}

fn write_durably(file: &File, mut data: &[u8], mut offset: u64) -> io::Result<()> {
    while !data.is_empty() {
        match rustix::io::pwritev2(file, &[IoSlice::new(data)], offset, ReadWriteFlags::DSYNC) {
            Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
            Ok(written) => (data, offset) = (&data[written..], offset + written as u64),
            Err(Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}

pub(super) fn zero(file: &File, offset: u64, length: u64) -> io::Result<()> {
    // Making a hole stops all other I/O to the file, so it is worth looking first.
    if holds_data(file, offset, length) {
        let try_to =
            |how| rustix::fs::fallocate(file, how | FallocateFlags::KEEP_SIZE, offset, length);
        match try_to(FallocateFlags::PUNCH_HOLE).or_else(|error| match error {
            Errno::OPNOTSUPP => try_to(FallocateFlags::ZERO_RANGE),
            other => Err(other),
        }) {
            // A full file system may be unable to split an extent, and yet able to overwrite it.
            Err(Errno::OPNOTSUPP | Errno::NOSPC) => write_zeros(file, offset, length)?,
            outcome => outcome?,
        }
    }
    file.sync_data()
}

fn write_zeros(file: &File, offset: u64, length: u64) -> io::Result<()> {
    let mut zeros = Aligned::zeroed(ZEROING_BYTES as usize);
    for done in (0..length).step_by(ZEROING_BYTES as usize) {
        let piece = ZEROING_BYTES.min(length - done) as usize;
        file.write_all_at(&zeros.bytes()[..piece], offset + done)?;
    }
    Ok(())
}

pub(super) fn holds_data(file: &File, offset: u64, length: u64) -> bool {
    match rustix::fs::seek(file, SeekFrom::Data(offset)) {
        Ok(first_data) => first_data < offset + length,
        // Anything but "only a hole from here on" means that the device cannot tell.
        Err(error) => error != Errno::NXIO && length > 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sectors_that_divide_a_block_are_accepted() {
        let accepted = [512, 520, 4096, 8192].map(|bytes| check_sector(bytes).is_ok());
        assert_eq!(accepted, [true, false, true, false]);
        assert!(sector_bytes(&tempfile::tempfile().unwrap()).unwrap() >= SECTOR_BYTES_MIN);
    }

    #[test]
    fn an_alignment_of_zero_is_refused_and_an_unknown_one_is_not() {
        let sectors = [None, Some(1), Some(4096)].map(|it| sector_for(it).unwrap());
        assert_eq!(sectors, [512, 512, 4096]);
        assert!(sector_for(Some(0)).unwrap_err().to_string().contains("no direct I/O"));
    }

    #[test]
    fn a_file_without_direct_io_is_refused() {
        let refusal = open(Path::new("/dev/null"), None).map(drop).unwrap_err();
        assert!(refusal.to_string().contains("no direct I/O"), "{refusal}");
    }
}
