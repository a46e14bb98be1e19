//! The bytes of a log that have not yet been handed to a write.
//!
//! An appender has latches, so it must not queue behind others while cache lines travel. It takes its position with one
//! atomic addition, and leaves the record in its thread's *lane*. The writer gathers the lanes.
//!
//! A position is taken under the lock of the lane. So whoever reads the tail's length, and then visits every lane, finds
//! all the records within that length.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use conclave_runtime::Instant;
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::Lsn;
use crate::frame::{LENGTH_BYTES, PAYLOAD_BYTES, Stretch};
use crate::room::{THREAD_SLOTS, thread_slot};

/// The tail's length must fit 32 bits.
pub(crate) const BYTES_MAX: u64 = 1 << 31;
/// What a lane keeps of its memory.
const LANE_BYTES_KEPT: usize = 64 << 10;
const NEVER: u64 = u64::MAX;

/// The most blocks that appending a record of `bytes` can open.
pub(crate) fn blocks_for(bytes: usize) -> usize {
    (LENGTH_BYTES + bytes).div_ceil(PAYLOAD_BYTES)
}

/// The appenders' side.
pub(crate) struct Intake {
    busy: CachePadded<Busy>,
    /// Where the tail begins, or an earlier position while a stretch is being taken.
    start: AtomicU64,
    /// Each record follows the position at which it begins, and its length.
    lanes: [CachePadded<Mutex<Vec<u8>>>; THREAD_SLOTS],
}

/// The one cache line that all appenders write. Times are in nanoseconds.
struct Busy {
    /// The low half of the log's end, and below that the tail's length.
    extent: AtomicU64,
    /// About when the last record came.
    stirred: AtomicU64,
    wake_from: AtomicU64,
}

pub(crate) struct Receipt {
    pub end: Lsn,
    pub opened_blocks: usize,
    pub must_wake_writer: bool,
}

impl Intake {
    pub(crate) fn new(start: Lsn) -> Self {
        let busy =
            Busy { extent: (start.0 << 32).into(), stirred: 0.into(), wake_from: NEVER.into() };
        Self { busy: busy.into(), start: start.0.into(), lanes: Default::default() }
    }

    /// A write is full with `write_blocks`.
    pub(crate) fn append(&self, record: &[u8], now: Instant, write_blocks: usize) -> Receipt {
        let length = u32::try_from(record.len()).expect("records are limited");
        let (size, now) = ((LENGTH_BYTES + record.len()) as u64, now.as_nanos());
        let Busy { extent, stirred, wake_from } = &*self.busy;
        let mut lane = self.lanes[thread_slot()].lock();
        let before = extent.fetch_add(size << 32 | size, SeqCst);
        stirred.store(now, Relaxed);
        let wanted_from = wake_from.load(SeqCst);
        let (low_half, earlier) = ((before >> 32) as u32, u64::from(before as u32));
        assert!(earlier + size <= BYTES_MAX, "redo invariant 6: the tail outgrew its room");
        // It cannot pass this record before the lane is let go.
        let start = self.start.load(SeqCst);
        let position = start + u64::from(low_half.wrapping_sub(start as u32));
        lane.put_u64_le(position);
        lane.put_u32_le(length);
        lane.put_slice(record);
        drop(lane);
        let [had, has] = [earlier, earlier + size].map(|it| (it as usize).div_ceil(PAYLOAD_BYTES));
        let must_wake_writer = wanted_from != NEVER
            && (has > write_blocks || wanted_from <= now)
            && wake_from.swap(NEVER, SeqCst) != NEVER;
        Receipt { end: Lsn(position + size), opened_blocks: has - had, must_wake_writer }
    }

    fn length(&self) -> usize {
        self.busy.extent.load(SeqCst) as u32 as usize
    }

    /// How many the tail would take unpacked.
    pub(crate) fn blocks(&self) -> usize {
        self.length().div_ceil(PAYLOAD_BYTES)
    }

    pub(crate) fn quiet_for(&self, now: Instant) -> Duration {
        Duration::from_nanos(now.as_nanos().saturating_sub(self.busy.stirred.load(Relaxed)))
    }

    /// Has the writer woken by the first append from this time on, or by one that fills a write. Any append that
    /// misses this is seen by a later [`Self::blocks`].
    pub(crate) fn wake_writer_from(&self, time: Option<Instant>) {
        self.busy.wake_from.store(time.map_or(NEVER, Instant::as_nanos), SeqCst);
    }
}

/// The writer's side.
pub(crate) struct Tail {
    start: Lsn,
    /// What has been gathered. It may have gaps, for records that are still in their lanes.
    bytes: BytesMut,
    /// Where the first record to start here does, or the next will.
    first_record: usize,
    /// Is exchanged for a lane.
    spare: Vec<u8>,
}

impl Tail {
    pub(crate) fn new(start: Lsn) -> Self {
        Self { start, bytes: BytesMut::new(), first_record: 0, spare: Vec::new() }
    }

    pub(crate) fn start(&self) -> Lsn {
        self.start
    }

    pub(crate) fn end(&self, intake: &Intake) -> Lsn {
        Lsn(self.start.0 + intake.length() as u64)
    }

    /// Takes the oldest bytes, for up to `blocks` blocks. If that is all, the next record opens a new one.
    pub(crate) fn take(&mut self, intake: &Intake, blocks: usize) -> Stretch {
        let taken = |extent: u64| (extent as u32 as usize).min(blocks * PAYLOAD_BYTES);
        let shorten = |extent: u64| Some(extent - taken(extent) as u64);
        let (Ok(extent) | Err(extent)) = intake.busy.extent.fetch_update(SeqCst, SeqCst, shorten);
        let (length, all) = (taken(extent), extent as u32 as usize);
        self.gather(intake, all);
        let (start, first_record) = (self.start, self.first_record.min(length));
        let mut next_record = if length == all { length } else { self.first_record };
        let mut last_end = None;
        while next_record < length {
            last_end = Some(next_record);
            let prefix = self.bytes[next_record..].first_chunk().expect("records are whole");
            next_record += LENGTH_BYTES + u32::from_le_bytes(*prefix) as usize;
        }
        (self.start, self.first_record) = (Lsn(start.0 + length as u64), next_record - length);
        intake.start.store(self.start.0, SeqCst);
        let last_end = if next_record == length { Some(length) } else { last_end };
        let last_end = last_end.map(|offset| Lsn(start.0 + offset as u64));
        Stretch { start, bytes: self.bytes.split_to(length).freeze(), first_record, last_end }
    }

    /// Afterwards there is no gap within `length`, which the tail must have had before the call.
    fn gather(&mut self, intake: &Intake, length: usize) {
        let Self { start, bytes, spare, .. } = self;
        // More records come meanwhile.
        bytes.reserve(length.saturating_sub(bytes.len()) * 9 / 8);
        for lane in &intake.lanes {
            let mut lane = lane.lock();
            if lane.is_empty() {
                continue;
            }
            std::mem::swap(&mut *lane, spare);
            drop(lane);
            let mut rest = &spare[..];
            while !rest.is_empty() {
                let offset = (rest.get_u64_le() - start.0) as usize;
                let record;
                (record, rest) = rest.split_at(LENGTH_BYTES + { rest }.get_u32_le() as usize);
                bytes.resize(bytes.len().max(offset + record.len()), 0);
                bytes[offset..][..record.len()].copy_from_slice(record);
            }
            spare.clear();
            spare.shrink_to(LANE_BYTES_KEPT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_record_of_many_threads_lies_at_its_position_and_each_block_is_paid_for_once() {
        // The low half of the position wraps on the way.
        let start = Lsn((3 << 32) - 1_000_000);
        let (intake, mut tail) = (&Intake::new(start), Tail::new(start));
        let record = |thread: usize, number: usize| {
            vec![
                (1 + (thread + number) % 255) as u8;
                number * 37 % 700 * (1 + number % 100 / 99 * 30)
            ]
        };
        let (mut log, mut blocks) = (Vec::new(), 0);
        let receipts = std::thread::scope(|scope| {
            let append =
                move |thread, number| intake.append(&record(thread, number), Instant::default(), 4);
            let spawn = |thread| {
                scope.spawn(move || Vec::from_iter((0..3000).map(|it| append(thread, it))))
            };
            let threads = Vec::from_iter((0..THREAD_SLOTS + 4).map(spawn));
            for most in [0, 1, 3, 256].into_iter().cycle() {
                if threads.iter().all(|it| it.is_finished()) && intake.blocks() == 0 {
                    break;
                }
                let stretch = tail.take(intake, most);
                assert_eq!(stretch.start.0, start.0 + log.len() as u64);
                blocks += stretch.bytes.len().div_ceil(PAYLOAD_BYTES);
                log.extend_from_slice(&stretch.bytes);
            }
            Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
        });
        assert_eq!(receipts.iter().flatten().map(|it| it.opened_blocks).sum::<usize>(), blocks);
        let mut total = 0;
        for (thread, receipts) in receipts.iter().enumerate() {
            for (number, receipt) in receipts.iter().enumerate() {
                let record = record(thread, number);
                let framed = [&(record.len() as u32).to_le_bytes()[..], &record].concat();
                assert!(log[..(receipt.end.0 - start.0) as usize].ends_with(&framed));
                total += framed.len();
            }
        }
        assert_eq!(total, log.len());
    }
}
