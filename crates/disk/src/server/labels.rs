//! The labels of the blocks that were written lately, since the server started (invariant 11).

use std::collections::BTreeMap;
use std::ops::Range;

use conclave_types::BLOCK_SIZE;
use parking_lot::Mutex;

use crate::{BlockLabel, Shelf};

const BLOCK: u64 = BLOCK_SIZE as u64;
const REGION_BLOCKS: u64 = 16;
/// Two generations of this many take about 80 MiB, and each covers 8 GiB.
const GENERATION_REGIONS: usize = 1 << 17;

type Generation = BTreeMap<u64, Box<[BlockLabel; REGION_BLOCKS as usize]>>;

/// For each [`Shelf`] the young generation, and the old one. No region is in both.
#[derive(Default)]
pub(super) struct Shelves(Mutex<[[Generation; 2]; 2]>);

/// The labels of `bytes` in `generation`, each with the offset of its block.
fn within(
    generation: &mut Generation,
    bytes: Range<u64>,
) -> impl Iterator<Item = (u64, &mut BlockLabel)> {
    let region_bytes = REGION_BLOCKS * BLOCK;
    let regions =
        generation.range_mut(bytes.start / region_bytes..bytes.end.div_ceil(region_bytes));
    regions
        .flat_map(move |(region, labels)| {
            (region * region_bytes..).step_by(BLOCK_SIZE).zip(labels.iter_mut())
        })
        .filter(move |(offset, _)| bytes.contains(offset))
}

impl Shelves {
    pub fn keep(&self, shelf: Shelf, offset: u64, data: &[u8]) {
        // The place may have had a higher version in an earlier file.
        self.forget(offset..offset + data.len() as u64);
        self.raise(
            shelf,
            (offset..).step_by(BLOCK_SIZE).zip(data.chunks(BLOCK_SIZE).map(BlockLabel::of)),
        );
    }

    /// Each comes with the offset of its block, and gives way only to a later one of the same place.
    pub fn raise(&self, shelf: Shelf, labels: impl IntoIterator<Item = (u64, BlockLabel)>) {
        let [young, old] = &mut self.0.lock()[shelf as usize];
        for (offset, label) in labels {
            let (region, index) = (offset / BLOCK / REGION_BLOCKS, offset / BLOCK % REGION_BLOCKS);
            let labels =
                young.entry(region).or_insert_with(|| old.remove(&region).unwrap_or_default());
            let held = &mut labels[index as usize];
            if held.place != label.place || held.version < label.version {
                *held = label;
            }
            if young.len() >= GENERATION_REGIONS {
                *old = std::mem::take(young);
            }
        }
    }

    pub fn forget(&self, bytes: Range<u64>) {
        for generation in self.0.lock().as_flattened_mut() {
            within(generation, bytes.clone()).for_each(|(_, label)| *label = BlockLabel::default());
        }
    }

    /// Each with the offset of its block.
    pub fn among(&self, bytes: Range<u64>) -> Vec<(u64, BlockLabel)> {
        let mut generations = self.0.lock();
        let labels = generations.iter_mut().flatten().flat_map(|it| within(it, bytes.clone()));
        let labels = labels.map(|(at, label)| (at, *label));
        labels.filter(|(_, label)| *label != BlockLabel::default()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(version: u8) -> [u8; BLOCK_SIZE] {
        let mut block = [0; BLOCK_SIZE];
        block[16] = version;
        block
    }

    fn versions(labels: &Shelves, blocks: Range<u64>) -> Vec<(u64, u64)> {
        let found = labels.among(blocks.start * BLOCK..blocks.end * BLOCK);
        found.into_iter().map(|(offset, label)| (offset / BLOCK, label.version)).collect()
    }

    #[test]
    fn only_the_labels_that_are_overwritten_are_forgotten() {
        let labels = Shelves::default();
        labels.keep(Shelf::Pages, 14 * BLOCK, &[1, 2, 3, 4].map(block).concat());
        labels.forget(15 * BLOCK..17 * BLOCK);
        assert_eq!(versions(&labels, 0..99), [(14, 1), (17, 4)]);
        assert_eq!(versions(&labels, 15..17), []);
    }

    #[test]
    fn logs_and_copies_take_no_room_from_pages() {
        let (labels, block) = (Shelves::default(), block(1));
        labels.keep(Shelf::Pages, 0, &block);
        for region in 1..=2 * GENERATION_REGIONS as u64 {
            labels.keep(Shelf::LogsAndCopies, region * REGION_BLOCKS * BLOCK, &block);
        }
        assert_eq!(versions(&labels, 0..2 * REGION_BLOCKS), [(0, 1)]);
    }

    #[test]
    fn the_regions_that_were_written_longest_ago_make_room() {
        let (labels, block) = (Shelves::default(), block(1));
        labels.keep(Shelf::Pages, BLOCK, &block);
        for region in 1..2 * GENERATION_REGIONS as u64 {
            labels.keep(Shelf::Pages, region * REGION_BLOCKS * BLOCK, &block);
            labels.keep(Shelf::Pages, 0, &block);
        }
        assert_eq!(versions(&labels, 0..3 * REGION_BLOCKS), [(0, 1), (1, 1)]);
        assert!(labels.0.lock().iter().flatten().all(|it| it.len() <= GENERATION_REGIONS));
    }
}
