//! The bytes of a log that have not yet been handed to a write.

use bytes::{BufMut, BytesMut};

use crate::Lsn;
use crate::frame::{LENGTH_BYTES, PAYLOAD_BYTES, Stretch};

/// The most blocks that appending a record of `bytes` can open.
pub(crate) fn blocks_for(bytes: usize) -> usize {
    (LENGTH_BYTES + bytes).div_ceil(PAYLOAD_BYTES)
}

pub(crate) struct Tail {
    start: Lsn,
    bytes: BytesMut,
    /// Where the first record to start here does, or the next will.
    first_record: usize,
}

impl Tail {
    pub(crate) fn new(start: Lsn) -> Self {
        Self { start, bytes: BytesMut::new(), first_record: 0 }
    }

    pub(crate) fn start(&self) -> Lsn {
        self.start
    }

    pub(crate) fn end(&self) -> Lsn {
        Lsn(self.start.0 + self.bytes.len() as u64)
    }

    /// How many it would take unpacked.
    pub(crate) fn blocks(&self) -> usize {
        self.bytes.len().div_ceil(PAYLOAD_BYTES)
    }

    pub(crate) fn append(&mut self, record: &[u8]) -> Lsn {
        self.bytes.put_u32_le(u32::try_from(record.len()).expect("records are limited"));
        self.bytes.put_slice(record);
        self.end()
    }

    /// Takes the oldest bytes, for up to `blocks` blocks. If that is all, the next record opens a new one.
    pub(crate) fn take(&mut self, blocks: usize) -> Stretch {
        let length = self.bytes.len().min(blocks * PAYLOAD_BYTES);
        let (start, first_record) = (self.start, self.first_record.min(length));
        let mut next_record = if length == self.bytes.len() { length } else { self.first_record };
        let mut last_end = None;
        while next_record < length {
            last_end = Some(next_record);
            let prefix = self.bytes[next_record..].first_chunk().expect("records are whole");
            next_record += LENGTH_BYTES + u32::from_le_bytes(*prefix) as usize;
        }
        (self.start, self.first_record) = (Lsn(start.0 + length as u64), next_record - length);
        let last_end = if next_record == length { Some(length) } else { last_end };
        let last_end = last_end.map(|offset| Lsn(start.0 + offset as u64));
        let bytes = self.bytes.split_to(length).freeze();
        // Growing by steps would copy the records again and again, while the appenders wait.
        self.bytes.reserve((2 * length).saturating_sub(self.bytes.len()));
        Stretch { start, bytes, first_record, last_end }
    }
}
