//! Writing blocks whole on a device that may tear them between sectors (invariant 9).
//! Every device may: dm-crypt, loop devices and some file systems report sectors of 4 KiB, and lay them on smaller ones.
//!
//! A batch is first packed into a *record* in one slot of the disk's reserved space. Once that is durable,
//! the blocks go to their places. Once those are durable, the record is erased. A start finishes the records
//! that it finds, so nobody else ever sees a torn block.
//!
//! ```text
//! record: checksum:u32 "dwr1" length:u32 zstd(batch)
//! ```
//!
//! Numbers are little-endian. The checksum is the CRC-32C of the disk's volume id and the rest of the record.
//!
//! If the device fails on the way, the slot is *unfinished*. A start could yet apply its record, so it is
//! finished before any of its blocks is written again.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use conclave_runtime::{Bug, Device, Durability, Runtime};
use conclave_types::BLOCK_SIZE;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::{RESERVED_BYTES, pulse};
use crate::batch::{Batch, ENTRY_BYTES};
use crate::{VolumeId, WHOLE_BATCH_BLOCKS};

/// Where on the device the slots are.
pub(super) const PLACE: Range<usize> = pulse::PLACE.end..RESERVED_BYTES as usize;

const SLOTS: usize = 3;
const SLOT_BYTES: usize = (PLACE.end - PLACE.start) / BLOCK_SIZE / SLOTS * BLOCK_SIZE;
const BATCH_BYTES_MAX: usize = WHOLE_BATCH_BLOCKS * ENTRY_BYTES;
const TAG: &[u8; 4] = b"dwr1";
const CHECKSUM_BYTES: usize = 4;
const HEADER_BYTES: usize = 12;

/// Log blocks wait while a batch is packed, so speed counts for more than size.
const ZSTD_LEVEL: i32 = -1;

// What cannot be packed grows by less than one part in 128.
const _: () = assert!(HEADER_BYTES + BATCH_BYTES_MAX + BATCH_BYTES_MAX / 128 <= SLOT_BYTES);

#[derive(Clone)]
struct Unfinished {
    batch: Batch,
    /// If so, the blocks count as written, whatever their places hold. If not, those were not touched.
    is_recorded: bool,
}

pub(super) struct Doublewrite {
    runtime: Runtime,
    device: Device,
    seed: u32,

    turns: Semaphore,
    free: Mutex<Vec<usize>>,
    unfinished: Mutex<[Option<Unfinished>; SLOTS]>,
    finishing: tokio::sync::Mutex<()>,
}

impl Doublewrite {
    /// Finishes what the last run left, if the device takes writes.
    pub async fn open(runtime: &Runtime, device: Device, volume: VolumeId) -> io::Result<Self> {
        let slots = device.read(PLACE.start as u64, PLACE.len()).await?;
        let seed = crc32c::crc32c(&volume.0.to_le_bytes());
        let unfinished = std::array::from_fn(|slot| {
            let batch = decode(seed, &slots[slot * SLOT_BYTES..][..SLOT_BYTES])?;
            runtime.probe("disk: a start found blocks that may have torn");
            Some(Unfinished { batch, is_recorded: true })
        });
        let doublewrite = Self {
            runtime: runtime.clone(),

            device,
            seed,
            turns: Semaphore::new(SLOTS),
            free: Mutex::new((0..SLOTS).collect()),
            unfinished: Mutex::new(unfinished),
            finishing: Default::default(),
        };
        if let Err(error) = doublewrite.prepare().await {
            tracing::warn!(%error, "cannot prepare the doublewrite slots");
        }
        Ok(doublewrite)
    }

    /// It claims the space now, so that a full file system cannot stop the writing of pages later.
    async fn prepare(&self) -> io::Result<()> {
        let (device, start) = (&self.device, PLACE.start as u64);
        if !device.holds_data(start, PLACE.len() as u64).await? {
            device.write(start, vec![0; PLACE.len()].into(), Durability::Durable).await?;
        }
        self.finish_all().await
    }

    /// Waits for a slot. Only a planted bug does without.
    pub async fn take_slot(&self, batch: &Batch) -> Option<Slot<'_>> {
        if self.runtime.planted(Bug("NoDoublewrite")) {
            return None;
        }
        let turn = self.take_turn().await;
        Some(Slot { turn, record: encode(self.seed, batch), batch: batch.clone() })
    }

    async fn take_turn(&self) -> Turn<'_> {
        let permit = self.turns.acquire().await.expect("it is never closed");
        let number = self.free.lock().pop().expect("there is a slot for each turn");
        Turn { doublewrite: self, number, _permit: permit }
    }

    /// For a trial of the device: fills a slot with what is no record, unless that has an unfinished one.
    pub async fn scribble(&self) -> io::Result<()> {
        let turn = self.take_turn().await;
        if self.unfinished.lock()[turn.number].is_some() {
            return Ok(());
        }
        self.write_slot(turn.number, vec![0xa5; SLOT_BYTES].into()).await
    }

    /// The blocks among `bytes` that count as written, and may not be in their places. Ask before reading those.
    pub fn unplaced(&self, bytes: &Range<u64>) -> Vec<(u64, Bytes)> {
        let unfinished = self.unfinished.lock();
        let recorded = unfinished.iter().flatten().filter(|it| it.is_recorded);
        let blocks = recorded.flat_map(|it| it.batch.blocks()).filter(|it| bytes.contains(&it.0));
        blocks.map(|(offset, block)| (offset, Bytes::copy_from_slice(block))).collect()
    }

    /// Comes before any other change of `bytes`.
    pub async fn make_way(&self, bytes: &Range<u64>) -> io::Result<()> {
        let is_named = self.unfinished.lock().iter().flatten().any(|it| it.batch.touches(bytes));
        match is_named && !self.runtime.planted(Bug("DoublewriteOutlivesLaterWrites")) {
            true => Box::pin(self.finish_all()).await,
            false => Ok(()),
        }
    }

    /// In order of slot, as reads and starts take them: two batches that were under way together may share a block.
    pub async fn finish_all(&self) -> io::Result<()> {
        let _alone = self.finishing.lock().await;
        for slot in 0..SLOTS {
            let Some(unfinished) = self.unfinished.lock()[slot].clone() else { continue };
            if unfinished.is_recorded {
                for (offset, data) in unfinished.batch.runs() {
                    self.device.write(RESERVED_BYTES + offset, data, Durability::Durable).await?;
                }
            }
            self.erase(slot).await?;
            self.runtime.probe("disk: an unfinished doublewrite was finished");
            self.unfinished.lock()[slot] = None;
        }
        Ok(())
    }

    async fn erase(&self, slot: usize) -> io::Result<()> {
        self.write_slot(slot, Bytes::from_static(&[0; BLOCK_SIZE])).await
    }

    async fn write_slot(&self, slot: usize, data: Bytes) -> io::Result<()> {
        self.device.write((PLACE.start + slot * SLOT_BYTES) as u64, data, Durability::Durable).await
    }
}

struct Turn<'a> {
    doublewrite: &'a Doublewrite,
    number: usize,
    _permit: SemaphorePermit<'a>,
}

/// One batch's turn at a slot.
pub(super) struct Slot<'a> {
    turn: Turn<'a>,
    batch: Batch,
    record: Bytes,
}

impl Slot<'_> {
    /// How much it writes, besides the blocks themselves.
    pub fn extra_bytes(&self) -> usize {
        self.record.len() + BLOCK_SIZE
    }

    /// Keeps the record for as long as `in_place` takes to make the blocks durable.
    pub async fn cover(self, in_place: impl Future<Output = io::Result<()>>) -> io::Result<()> {
        let (doublewrite, number, mut is_recorded) =
            (self.turn.doublewrite, self.turn.number, false);
        doublewrite.finish_all().await?;
        let steps = async {
            doublewrite.write_slot(number, self.record.clone()).await?;
            is_recorded = true;
            in_place.await?;
            doublewrite.erase(number).await
        };
        steps.await.inspect_err(|_| {
            let unfinished = Unfinished { batch: self.batch.clone(), is_recorded };
            doublewrite.unfinished.lock()[number] = Some(unfinished);
        })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.doublewrite.free.lock().push(self.number);
    }
}

fn encode(seed: u32, batch: &Batch) -> Bytes {
    assert!(batch.bytes().len() <= BATCH_BYTES_MAX, "disk invariant 9: a batch outgrows its slot");
    let packed = zstd::bulk::compress(batch.bytes(), ZSTD_LEVEL).expect("zstd knows that level");
    let length = (HEADER_BYTES + packed.len()).next_multiple_of(BLOCK_SIZE);
    let mut record = Vec::with_capacity(length);
    record.put_u32_le(0);
    record.put_slice(TAG);
    record.put_u32_le(packed.len() as u32);
    record.put_slice(&packed);
    let checksum = crc32c::crc32c_append(seed, &record[CHECKSUM_BYTES..]);
    record[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    record.resize(length, 0);
    record.into()
}

fn decode(seed: u32, slot: &[u8]) -> Option<Batch> {
    let mut header = slot.get(..HEADER_BYTES)?;
    let (checksum, tag, length) = (header.get_u32_le(), header.get_u32_le(), header.get_u32_le());
    let record = slot.get(..HEADER_BYTES + length as usize)?;
    let is_sound = tag.to_le_bytes() == *TAG
        && checksum == crc32c::crc32c_append(seed, &record[CHECKSUM_BYTES..]);
    let packed = is_sound.then_some(&record[HEADER_BYTES..])?;
    Batch::decode(zstd::bulk::decompress(packed, BATCH_BYTES_MAX).ok()?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOLDEN: &str = "70a3321e647772312200000028b52ffd60182fc50000580030004000010000000709041000fcf705ff77adf13004";

    fn batch() -> Batch {
        let pieces = [(0x3000, &[7; 2 * BLOCK_SIZE][..]), (0x1_0000_0000, &[9; BLOCK_SIZE])];
        Batch::decode(Batch::encode(pieces.into_iter())).unwrap()
    }

    #[test]
    fn golden_bytes_of_a_record() {
        let record = encode(5, &batch());
        let hex = String::from_iter(record.iter().map(|byte| format!("{byte:02x}")));
        assert_eq!(hex.trim_end_matches("00"), GOLDEN);
        assert_eq!(decode(5, &record).unwrap().offsets(), [0x3000, 0x4000, 0x1_0000_0000]);
        assert_eq!((decode(5, &record), decode(6, &record)), (Some(batch()), None));
        assert_eq!((PLACE.start, SLOT_BYTES), (520 << 10, 168 << 10));
    }

    #[test]
    fn fuzz_records() {
        conclave_simulator::fuzz("doublewrite", &[&encode(5, &batch())], |input| {
            let found = decode(5, input)?;
            assert_eq!(found, batch());
            Some(encode(5, &found).to_vec())
        });
    }
}
