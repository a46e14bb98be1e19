//! Sets of places on one disk, to the nearest chunk: a 64th of an extent, or a block if that is
//! more. Even a set that covers a whole disk takes only a few bytes for each extent.

use std::ops::Range;

use conclave_disk::TRANSFER_MAX;
use conclave_types::{BLOCK_SIZE, HashMap};
use serde::{Deserialize, Serialize};

/// Some chunks of one extent, a bit for each.
pub(crate) type ChunkMask = u64;

/// The arithmetic of extents and chunks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Grain {
    pub extent_size: u64,
    chunk_size: u64,
}

impl Grain {
    pub const fn new(extent_size: u64) -> Self {
        let chunk_size = extent_size.div_ceil(ChunkMask::BITS as u64 * BLOCK_SIZE as u64);
        let chunk_size = chunk_size * BLOCK_SIZE as u64;
        Self { extent_size, chunk_size }
    }

    pub fn whole_extent(self) -> ChunkMask {
        self.mask(0..self.extent_size)
    }

    pub fn bytes_in(self, mask: ChunkMask) -> u64 {
        u64::from(mask.count_ones()) * self.chunk_size
    }

    /// The chunks that some `bytes` of an extent touch.
    fn mask(self, bytes: Range<u64>) -> ChunkMask {
        let (first, last) = (bytes.start / self.chunk_size, (bytes.end - 1) / self.chunk_size);
        (ChunkMask::MAX << first) & (ChunkMask::MAX >> (u64::from(ChunkMask::BITS) - 1 - last))
    }

    /// The extents that some `bytes` of a disk touch, and the chunks of each.
    pub fn touched(self, bytes: Range<u64>) -> impl Iterator<Item = (u32, ChunkMask)> {
        let size = self.extent_size;
        (bytes.start / size..bytes.end.div_ceil(size)).map(move |extent| {
            let start = extent * size;
            let within = bytes.start.saturating_sub(start)..(bytes.end - start).min(size);
            (extent as u32, self.mask(within))
        })
    }

    /// Divides `mask` into parts of at most `bytes`, or of one chunk if that is more.
    pub fn slices(self, mask: ChunkMask, bytes: u64) -> impl Iterator<Item = ChunkMask> {
        let step = bytes.max(self.chunk_size);
        let starts = (0..self.extent_size).step_by(step as usize);
        let slices = starts.map(move |start| self.mask(start..self.extent_size.min(start + step)));
        slices.map(move |slice| slice & mask).filter(|slice| *slice != 0)
    }

    /// The bytes of an extent that `mask` stands for, in pieces that one request can carry.
    pub fn pieces(self, mask: ChunkMask) -> Vec<Range<u64>> {
        let step = self.chunk_size.min(TRANSFER_MAX as u64);
        let mut pieces: Vec<Range<u64>> = Vec::new();
        let starts = (0..self.extent_size).step_by(step as usize);
        for start in starts.filter(|start| mask >> (start / self.chunk_size) & 1 == 1) {
            match pieces.last_mut() {
                Some(last) if last.end == start && start - last.start < TRANSFER_MAX as u64 => {
                    last.end += step;
                }
                _ => pieces.push(start..start + step),
            }
        }
        pieces
    }
}

/// Some chunks of one disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chunks(HashMap<u32, ChunkMask>);

impl Chunks {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether it has outgrown about 4 MiB of memory, and of a message.
    pub fn is_too_large(&self) -> bool {
        self.0.len() > 250_000
    }

    pub fn of(&self, extent: u32) -> ChunkMask {
        self.0.get(&extent).copied().unwrap_or(0)
    }

    pub fn add(&mut self, chunks: impl IntoIterator<Item = (u32, ChunkMask)>) {
        for (extent, mask) in chunks {
            *self.0.entry(extent).or_default() |= mask;
        }
    }

    pub fn merge(&mut self, other: &Chunks) {
        self.add(other.0.iter().map(|(extent, mask)| (*extent, *mask)));
    }

    /// Those of `chunks` that are in this set.
    pub fn among(
        &self,
        chunks: impl Iterator<Item = (u32, ChunkMask)>,
    ) -> impl Iterator<Item = (u32, ChunkMask)> {
        chunks.map(|(extent, mask)| (extent, mask & self.of(extent))).filter(|(_, mask)| *mask != 0)
    }
}

/// Some blocks of one disk, or all of them once they have become too many to list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Blocks(Option<Chunks>);

impl Default for Blocks {
    fn default() -> Self {
        Self(Some(Chunks::default()))
    }
}

impl Blocks {
    pub const ALL: Self = Self(None);

    /// Each mask has a bit for every block.
    const GRAIN: Grain = Grain::new(ChunkMask::BITS as u64 * BLOCK_SIZE as u64);
    /// About 2 MiB of memory, and of a message.
    const MASKS_MAX: usize = 100_000;

    pub fn add(&mut self, bytes: Range<u64>) {
        let masks = Self::GRAIN.touched(bytes).take(Self::MASKS_MAX + 1);
        self.change(|chunks| chunks.add(masks));
    }

    pub fn merge(&mut self, other: &Blocks) {
        match &other.0 {
            Some(other) => self.change(|chunks| chunks.merge(other)),
            None => *self = Self::ALL,
        }
    }

    fn change(&mut self, change: impl FnOnce(&mut Chunks)) {
        self.0.as_mut().map(change);
        self.0.take_if(|chunks| chunks.0.len() > Self::MASKS_MAX);
    }

    pub fn covers(&self, other: &Blocks) -> bool {
        match (&self.0, &other.0) {
            (None, _) => true,
            (Some(_), None) => false,
            (Some(ours), Some(theirs)) => theirs.0.iter().all(|(at, it)| it & !ours.of(*at) == 0),
        }
    }

    /// At most how many bytes it takes, once encoded.
    pub fn size(&self) -> usize {
        16 * (1 + self.0.as_ref().map_or(0, |chunks| chunks.0.len()))
    }

    pub fn contains(&self, offset: u64) -> bool {
        let block = Self::GRAIN.touched(offset..offset + 1);
        self.0.as_ref().is_none_or(|chunks| chunks.among(block).next().is_some())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_pieces_of_the_touched_chunks_cover_a_range_and_little_else(
            extent_bits in 12..28_u32,
            start in 0..1_u64 << 28,
            length in 1..1_u64 << 20,
        ) {
            let grain = Grain::new(1 << extent_bits);
            let pieces: Vec<Range<u64>> = grain.touched(start..start + length)
                .flat_map(|(extent, mask)| {
                    let base = u64::from(extent) * grain.extent_size;
                    grain.pieces(mask).into_iter().map(move |piece| base + piece.start..base + piece.end)
                })
                .collect();
            prop_assert!(pieces.windows(2).all(|pair| pair[0].end == pair[1].start));
            prop_assert!(pieces.iter().all(|piece| piece.end - piece.start <= TRANSFER_MAX as u64));
            prop_assert_eq!(pieces[0].start, start - start % grain.chunk_size);
            let end = (start + length).next_multiple_of(grain.chunk_size);
            prop_assert_eq!(pieces.last().unwrap().end, end);
        }
    }
}
