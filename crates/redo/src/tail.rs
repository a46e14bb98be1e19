//! The blocks of a log that have not yet been handed to a write.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};
use conclave_types::{BLOCK_SIZE, Member};

use crate::Lsn;
use crate::block::{HEADER_BYTES, Header, LENGTH_BYTES, Marks, PAYLOAD_BYTES};

/// The most blocks that appending a record of `bytes` can open.
pub(crate) fn blocks_for(bytes: usize) -> usize {
    (LENGTH_BYTES + bytes).div_ceil(PAYLOAD_BYTES)
}

pub(crate) struct Tail {
    /// The number of the first block here, or of the next to be opened.
    first: u64,
    /// Whole blocks, with their headers blank. The last may have room.
    bytes: BytesMut,
    marks: VecDeque<Marks>,
    end: Lsn,
}

/// Blocks on their way to the disks.
pub(crate) struct Batch {
    pub(crate) first: u64,
    bytes: BytesMut,
    marks: Vec<Marks>,
}

impl Tail {
    pub(crate) fn new(start: Lsn) -> Self {
        assert_eq!(start.block(), start.next_block(), "a log starts with a block of its own");
        Self { first: start.block(), bytes: BytesMut::new(), marks: VecDeque::new(), end: start }
    }

    pub(crate) fn end(&self) -> Lsn {
        self.end
    }

    pub(crate) fn first(&self) -> u64 {
        self.first
    }

    pub(crate) fn blocks(&self) -> usize {
        self.marks.len()
    }

    pub(crate) fn append(&mut self, record: &[u8]) -> Lsn {
        let marks = self.block_with_room();
        if marks.first_start == 0 {
            marks.first_start = marks.used;
        }
        self.put(&u32::try_from(record.len()).expect("records are limited").to_le_bytes());
        self.put(record);
        let last = self.first + self.blocks() as u64 - 1;
        let marks = self.marks.back_mut().expect("something was just put there");
        marks.last_end = marks.used;
        self.end = Lsn::at(last, marks.used);
        self.end
    }

    /// Takes up to `most` of the oldest blocks. If that is all, the next record opens a new one.
    pub(crate) fn take(&mut self, most: usize) -> Batch {
        let (first, count) = (self.first, most.min(self.blocks()));
        self.first += count as u64;
        Batch {
            first,
            bytes: self.bytes.split_to(count * BLOCK_SIZE),
            marks: self.marks.drain(..count).collect(),
        }
    }

    fn put(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let marks = self.block_with_room();
            let room = BLOCK_SIZE - marks.used;
            let (now, later) = bytes.split_at(room.min(bytes.len()));
            marks.used += now.len();
            let at = self.bytes.len() - room;
            self.bytes[at..at + now.len()].copy_from_slice(now);
            bytes = later;
        }
    }

    fn block_with_room(&mut self) -> &mut Marks {
        if self.marks.back().is_none_or(|marks| marks.used == BLOCK_SIZE) {
            self.bytes.resize(self.bytes.len() + BLOCK_SIZE, 0);
            self.marks.push_back(Marks { used: HEADER_BYTES, first_start: 0, last_end: 0 });
        }
        self.marks.back_mut().expect("there is a block now")
    }
}

impl Batch {
    /// The number of the block after these.
    pub(crate) fn next(&self) -> u64 {
        self.first + self.marks.len() as u64
    }

    /// The end of the last record that ends in these blocks, if any does.
    pub(crate) fn last_end(&self) -> Option<Lsn> {
        let index = self.marks.iter().rposition(|marks| marks.last_end != 0)?;
        Some(Lsn::at(self.first + index as u64, self.marks[index].last_end))
    }

    /// Fills in the headers and checksums. This is apart from `take` to keep it out of the lock.
    pub(crate) fn finish(mut self, member: Member, settled: u64) -> Bytes {
        for ((number, marks), block) in
            (self.first..).zip(self.marks).zip(self.bytes.chunks_mut(BLOCK_SIZE))
        {
            Header { member, number, settled, marks }.write(block);
        }
        self.bytes.freeze()
    }
}
