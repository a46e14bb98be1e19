//! Noticing that the device has been given older contents, however slightly older, before anything
//! that was read from them is answered.
//!
//! Two blocks take turns at holding a count, which rises ten times a second while the disk is
//! written. Each turn overwrites one of them, so the other always remains as evidence. The counts
//! mean nothing to the next run of the server.
//!
//! ```text
//! each block:  "CONCLPLS" run:u64 count:u64 checksum:u32
//! ```

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BufMut, Bytes};
use conclave_runtime::{Device, Durability};
use conclave_types::BLOCK_SIZE;
use tokio::sync::Notify;

use super::superblock::Sentry;

/// Where the two blocks are. A copy from the start of the device reaches them before any data.
pub(super) const PLACE: Range<usize> = 512 << 10..(512 << 10) + 2 * BLOCK_SIZE;

const MAGIC: &[u8; 8] = b"CONCLPLS";
const CHECKED_BYTES: usize = 24;

/// Two runs' numbers are this close by a chance of one in 10^13.
const FLIPPED_BITS_MAX: u32 = 4;

pub(super) struct Pulse {
    device: Device,
    sentry: Sentry,
    /// Drawn at random for each run of the server.
    run: u64,
    /// The last count that was written. From 2 on, the blocks hold at least it and the one before.
    count: AtomicU64,
    pub due: Notify,
}

#[derive(PartialEq, Eq)]
enum Finding {
    Current,
    /// A block says nothing, which may be mere damage.
    Doubtful,
    Replaced,
}

impl Pulse {
    pub fn new(device: Device, sentry: Sentry, run: u64) -> Self {
        let pulse = Self { device, sentry, run, count: AtomicU64::new(0), due: Notify::new() };
        pulse.due.notify_one();
        pulse
    }

    /// Raises the count. [`Pulse::check`] must pass between two beats.
    pub async fn beat(&self) -> io::Result<()> {
        loop {
            let count = self.count.load(Ordering::Acquire) + 1;
            let offset = PLACE.start + count as usize % 2 * BLOCK_SIZE;
            self.device.write(offset as u64, encode(self.run, count), Durability::Durable).await?;
            self.count.store(count, Ordering::Release);
            if count >= 2 {
                return Ok(());
            }
        }
    }

    /// Fails if the contents were replaced before this call. It costs no I/O while all is well.
    pub async fn glance(&self) -> io::Result<()> {
        let count = self.count.load(Ordering::Acquire);
        let blocks = self.device.glance(PLACE.start as u64, PLACE.len()).await;
        match blocks.map(|blocks| self.judge(count, &blocks)) {
            Ok(Finding::Current) => Ok(()),
            _ => self.check().await,
        }
    }

    /// Like [`Pulse::glance`], but also sees what was done behind the machine's back.
    pub async fn check(&self) -> io::Result<()> {
        let count = self.count.load(Ordering::Acquire);
        let blocks = self.device.read(PLACE.start as u64, PLACE.len()).await;
        match blocks.map(|blocks| self.judge(count, &blocks)) {
            Ok(Finding::Replaced) => return Err(self.sentry.raise_alarm()),
            Ok(Finding::Doubtful) => self.due.notify_one(),
            Ok(Finding::Current) | Err(_) => {}
        }
        self.sentry.check().await
    }

    fn judge(&self, count: u64, blocks: &[u8]) -> Finding {
        let is_current = |(run, found): (u64, u64)| run == self.run && found + 1 >= count;
        match [0, BLOCK_SIZE].map(|start| decode(&blocks[start..]).map(is_current)) {
            _ if count < 2 => Finding::Current,
            [Some(true), Some(true)] => Finding::Current,
            [Some(true), None] | [None, Some(true)] => Finding::Doubtful,
            [None, None] if blocks.chunks(BLOCK_SIZE).all(|it| self.was_ours(it)) => {
                Finding::Doubtful
            }
            _ => Finding::Replaced,
        }
    }

    /// Whether a block that fails its checksum still shows that this run wrote it.
    fn was_ours(&self, block: &[u8]) -> bool {
        let run = (&block[MAGIC.len()..]).get_u64_le();
        (run ^ self.run).count_ones() <= FLIPPED_BITS_MAX
    }
}

fn encode(run: u64, count: u64) -> Bytes {
    let mut block = MAGIC.to_vec();
    block.put_u64_le(run);
    block.put_u64_le(count);
    block.put_u32_le(crc32c::crc32c(&block));
    block.resize(BLOCK_SIZE, 0);
    block.into()
}

fn decode(block: &[u8]) -> Option<(u64, u64)> {
    let mut fields = block.strip_prefix(MAGIC)?;
    let (run, count, checksum) = (fields.get_u64_le(), fields.get_u64_le(), fields.get_u32_le());
    (checksum == crc32c::crc32c(&block[..CHECKED_BYTES])).then_some((run, count))
}
