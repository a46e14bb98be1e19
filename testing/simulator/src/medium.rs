//! The contents of a simulated device: what is stored, and what is only cached.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use conclave_types::BLOCK_SIZE;
use rand::Rng;

const SECTOR_BYTES: usize = 512;

/// How likely a block is to tear, if its write is cut short or its machine loses power before a flush.
const TEAR_CHANCE: f64 = 0.3;

static ZEROS: [u8; BLOCK_SIZE] = [0; BLOCK_SIZE];

/// A copy of a device's contents, from [`crate::Drive::snapshot`].
#[derive(Clone, Default)]
pub struct Snapshot(pub(crate) BTreeMap<u64, Bytes>);

/// Blocks by number. Those that are absent hold zeros.
#[derive(Default)]
pub(crate) struct Medium {
    stored: BTreeMap<u64, Bytes>,
    /// Each block's versions since it was last stored, oldest first, with their serial numbers.
    cached: BTreeMap<u64, Vec<(u64, Bytes)>>,
    /// Those that cannot be read until they are written.
    pub(crate) bad_sectors: BTreeSet<u64>,
}

pub(crate) fn blocks_of(offset: u64, length: u64) -> Range<u64> {
    offset / BLOCK_SIZE as u64..(offset + length).div_ceil(BLOCK_SIZE as u64)
}

impl Medium {
    pub(crate) fn from_snapshot(snapshot: Snapshot) -> Self {
        Self { stored: snapshot.0, ..Self::default() }
    }

    pub(crate) fn snapshot(&self) -> Snapshot {
        let mut blocks = self.stored.clone();
        blocks.extend(self.cached.keys().map(|&number| (number, self.block(number))));
        Snapshot(blocks)
    }

    fn block(&self, number: u64) -> Bytes {
        let cached =
            self.cached.get(&number).and_then(|versions| versions.last()).map(|(_, bytes)| bytes);
        cached.or_else(|| self.stored.get(&number)).cloned().unwrap_or(Bytes::from_static(&ZEROS))
    }

    pub(crate) fn read(&self, blocks: Range<u64>) -> Bytes {
        if blocks.end == blocks.start + 1 {
            return self.block(blocks.start);
        }
        let mut bytes = Vec::with_capacity((blocks.end - blocks.start) as usize * BLOCK_SIZE);
        blocks.for_each(|number| bytes.extend_from_slice(&self.block(number)));
        bytes.into()
    }

    pub(crate) fn cache(&mut self, number: u64, serial: u64, block: &[u8]) {
        self.bad_sectors.remove(&number);
        self.cached.entry(number).or_default().push((serial, Bytes::copy_from_slice(block)));
    }

    pub(crate) fn store(&mut self, number: u64, block: &[u8]) {
        self.cached.remove(&number);
        self.bad_sectors.remove(&number);
        if block == ZEROS {
            self.stored.remove(&number);
        } else {
            self.stored.insert(number, Bytes::copy_from_slice(block));
        }
    }

    /// The blocks of the range that may hold something. One may be named twice.
    pub(crate) fn used(&self, blocks: Range<u64>) -> impl Iterator<Item = u64> {
        let stored = self.stored.range(blocks.clone()).map(|(&number, _)| number);
        stored.chain(self.cached.range(blocks).map(|(&number, _)| number))
    }

    /// Zeroes the blocks of the range for which `lands` is true.
    pub(crate) fn zero(&mut self, blocks: Range<u64>, mut lands: impl FnMut() -> bool) {
        let used: Vec<u64> = self.used(blocks).collect();
        for number in used.into_iter().filter(|_| lands()) {
            self.store(number, &ZEROS);
        }
    }

    /// Stores the cached versions that are older than `serial`.
    pub(crate) fn flush(&mut self, serial: u64) {
        self.cached.retain(|&number, versions| {
            let covered = versions.partition_point(|(written, _)| *written < serial);
            if let Some((_, block)) = versions.drain(..covered).next_back() {
                self.stored.insert(number, block);
            }
            !versions.is_empty()
        });
    }

    /// What is left if a write of `block` is cut short: all of it, or some of its sectors.
    pub(crate) fn tear(&self, number: u64, block: Bytes, random: &mut impl Rng) -> Bytes {
        if !random.random_bool(TEAR_CHANCE) {
            return block;
        }
        let old = self.block(number);
        let sectors = old.chunks(SECTOR_BYTES).zip(block.chunks(SECTOR_BYTES));
        Vec::from_iter(sectors.map(|(old, new)| if random.random() { new } else { old }))
            .concat()
            .into()
    }

    /// Stores each cached block without the first sector in which it differs. Returns how many are then torn.
    pub(crate) fn tear_cached(&mut self) -> usize {
        let mut count = 0;
        for (number, mut versions) in std::mem::take(&mut self.cached) {
            let Some((_, new)) = versions.pop() else { continue };
            let (old, mut torn) = (self.block(number), new.to_vec());
            let mut sectors = torn.chunks_mut(SECTOR_BYTES).zip(old.chunks(SECTOR_BYTES));
            if let Some((new, old)) = sectors.find(|(new, old)| new != old) {
                new.copy_from_slice(old);
            }
            count += usize::from(torn != old);
            self.store(number, &torn);
        }
        count
    }

    /// Leaves each block at any one of the versions that it has had since it was last stored, perhaps torn.
    pub(crate) fn lose_power(&mut self, random: &mut impl Rng, tears: &mut impl Rng) {
        for (number, mut versions) in std::mem::take(&mut self.cached) {
            versions.truncate(random.random_range(0..=versions.len()));
            let Some((_, block)) = versions.pop() else { continue };
            self.stored.extend(versions.pop().map(|(_, before)| (number, before)));
            let block = self.tear(number, block, tears);
            self.stored.insert(number, block);
        }
    }
}
