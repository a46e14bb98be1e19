//! Block devices.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

/// An open file or block device.
pub type Device = Arc<dyn BlockDevice>;

/// The outcome of a device operation, which runs whether or not this is polled.
pub type DeviceFuture<T> = BoxFuture<'static, io::Result<T>>;

/// When a write counts as done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Once reads see it. A power cut before the next flush may lose any of its blocks.
    Volatile,
    /// Once it would survive a power cut.
    Durable,
}

/// What an operator should know of a device.
#[derive(Clone, Debug)]
pub struct DeviceTraits {
    /// The most that it is known to write whole or not at all.
    pub sector_bytes: u32,
    /// `io_uring`, or else what does its I/O, and why.
    pub engine: String,
}

/// Storage addressed in bytes. Offsets and lengths are multiples of [`conclave_types::BLOCK_SIZE`]
/// and lie within the device; others fail with [`io::ErrorKind::InvalidInput`].
///
/// Operations in flight together take effect in any order. Each sector of 512 bytes lands whole or
/// not at all, but a write that fails or is interrupted may land any subset of its sectors.
pub trait BlockDevice: Send + Sync {
    /// The device's size in bytes.
    fn size(&self) -> u64;

    fn traits(&self) -> DeviceTraits {
        DeviceTraits { sector_bytes: 512, engine: "simulated".into() }
    }

    fn read(&self, offset: u64, length: usize) -> DeviceFuture<Bytes>;

    /// Like a read, but the machine's cache may answer, at next to no cost. It shows what any process
    /// of this machine has written, and may lag behind anything else.
    fn glance(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        self.read(offset, length)
    }

    fn write(&self, offset: u64, data: Bytes, durability: Durability) -> DeviceFuture<()>;

    /// Makes a range read as zeros, durably.
    fn zero(&self, offset: u64, length: u64) -> DeviceFuture<()>;

    /// Makes durable every write that had finished before this call.
    fn flush(&self) -> DeviceFuture<()>;

    /// False only if the whole range surely reads as zeros.
    fn holds_data(&self, _offset: u64, _length: u64) -> DeviceFuture<bool> {
        Box::pin(async { Ok(true) })
    }

    /// A handle to the same storage whose operations never queue behind this handle's, if the
    /// device can offer one.
    fn separate_queue(&self) -> Option<Device> {
        None
    }

    /// Checks that a range is aligned and lies within the device.
    fn check_range(&self, offset: u64, length: u64) -> io::Result<()> {
        let block = conclave_types::BLOCK_SIZE as u64;
        let aligned = offset.is_multiple_of(block) && length.is_multiple_of(block);
        if aligned && offset.checked_add(length).is_some_and(|end| end <= self.size()) {
            return Ok(());
        }
        let size = self.size();
        let message =
            format!("{length} bytes at {offset} are not whole blocks of a {size}-byte device");
        Err(io::Error::new(io::ErrorKind::InvalidInput, message))
    }
}
