//! Blocks that are to be written whole, each to a place of its own.
//!
//! ```text
//! batch: offset:u64* block*
//! ```
//!
//! There are as many of the one as of the other. These bytes are also stored; see `server::doublewrite`.

use std::ops::Range;

use bytes::{BufMut, Bytes};
use conclave_types::BLOCK_SIZE;

const BLOCK: u64 = BLOCK_SIZE as u64;
const OFFSET_BYTES: usize = size_of::<u64>();

/// What each block adds to a batch.
pub(crate) const ENTRY_BYTES: usize = OFFSET_BYTES + BLOCK_SIZE;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Batch {
    offsets: Vec<u64>,
    bytes: Bytes,
}

impl Batch {
    /// Of `pieces`, each an offset and whole blocks.
    pub fn encode<'a>(pieces: impl Iterator<Item = (u64, &'a [u8])> + Clone) -> Bytes {
        let count: usize = pieces.clone().map(|(_, data)| data.len() / BLOCK_SIZE).sum();
        let mut bytes = Vec::with_capacity(count * ENTRY_BYTES);
        for (offset, data) in pieces.clone() {
            let within = (0..data.len() as u64).step_by(BLOCK_SIZE);
            within.for_each(|it| bytes.put_u64_le(offset.saturating_add(it)));
        }
        pieces.for_each(|(_, data)| bytes.put_slice(data));
        bytes.into()
    }

    pub fn decode(bytes: Bytes) -> Option<Self> {
        let offsets = bytes.as_chunks().0.iter().take(bytes.len() / ENTRY_BYTES);
        let offsets = offsets.copied().map(u64::from_le_bytes).collect();
        bytes.len().is_multiple_of(ENTRY_BYTES).then_some(Self { offsets, bytes })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn offsets(&self) -> &[u64] {
        &self.offsets
    }

    pub fn blocks(&self) -> impl Iterator<Item = (u64, &[u8])> + Clone {
        let blocks = self.bytes[self.offsets.len() * OFFSET_BYTES..].chunks(BLOCK_SIZE);
        self.offsets.iter().copied().zip(blocks)
    }

    /// One write for each run of neighbours.
    pub fn runs(&self) -> Vec<(u64, Bytes)> {
        let mut blocks = self.bytes.slice(self.offsets.len() * OFFSET_BYTES..);
        let runs = self.offsets.chunk_by(|one, next| one.checked_add(BLOCK) == Some(*next));
        runs.map(|run| (run[0], blocks.split_to(run.len() * BLOCK_SIZE))).collect()
    }

    pub fn touches(&self, bytes: &Range<u64>) -> bool {
        self.offsets.iter().any(|offset| bytes.contains(offset))
    }

    /// Divides it into batches of at most `count` blocks.
    pub fn divided(self, count: usize) -> Vec<Self> {
        if self.offsets.len() <= count {
            return vec![self];
        }
        let part = |first| Self::decode(Self::encode(self.blocks().skip(first).take(count)));
        (0..self.offsets.len()).step_by(count).filter_map(part).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_batches() {
        let sound = Batch::encode(
            [(BLOCK, &[7; 2 * BLOCK_SIZE][..]), (9 * BLOCK, &[8; BLOCK_SIZE])].into_iter(),
        );
        conclave_simulator::fuzz("batches of blocks", &[&sound], |input| {
            let batch = Batch::decode(Bytes::copy_from_slice(input))?;
            let bytes: usize = batch.runs().iter().map(|(_, run)| run.len()).sum();
            assert_eq!(bytes, batch.offsets().len() * BLOCK_SIZE);
            assert_eq!(Batch::encode(batch.blocks()), input);
            Some(input.to_vec())
        });
    }
}
