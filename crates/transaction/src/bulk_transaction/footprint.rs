//! What a bulk transaction has read, as ranges of keys in bounded memory. It may say more than was read.

use std::collections::{BTreeMap, BTreeSet};

use conclave_tree::TreeId;
use conclave_types::KeyRange;

/// Of each tree. Beyond twice as many, neighbours are joined.
const RANGES_MAX: usize = 1 << 14;

#[derive(Default)]
pub(crate) struct Footprint {
    trees: BTreeMap<TreeId, Reads>,
    /// Those that have gained a range since that was last asked.
    pub(super) recent: BTreeSet<TreeId>,
    /// The ranges that have been added since some point, once those are listed.
    pub(super) further: Option<BTreeMap<TreeId, Reads>>,
    stops_early: bool,
    pub is_stale: bool,
    /// Empty, but for a planted bug.
    pub(super) overlooked: Vec<TreeId>,
}

#[derive(Clone, Default)]
pub(super) struct Reads {
    ranges: Vec<KeyRange>,
    /// Some rows were found to exist, and nothing else was asked of them.
    pub relies_on_rows: bool,
}

impl Footprint {
    pub(crate) fn new(stops_early: bool) -> Self {
        Self { stops_early, ..Self::default() }
    }

    /// Returns false if there is no use in going on, as the range `has_changed` since the snapshot.
    pub(super) fn add(&mut self, tree: TreeId, range: &KeyRange, has_changed: bool) -> bool {
        self.trees.entry(tree).or_default().add(range);
        self.note_recent(tree, range);
        self.is_stale |= has_changed && self.stops_early;
        !self.is_stale
    }

    pub(super) fn add_whole(&mut self, tree: TreeId) {
        self.trees.entry(tree).or_default().ranges = vec![KeyRange::all()];
        self.note_recent(tree, &KeyRange::all());
    }

    fn note_recent(&mut self, tree: TreeId, range: &KeyRange) {
        self.recent.insert(tree);
        self.further.iter_mut().for_each(|it| it.entry(tree).or_default().add(range));
    }

    pub(super) fn rely_on_rows_of(&mut self, tree: TreeId) {
        self.trees.entry(tree).or_default().relies_on_rows = true;
    }

    /// Lists the tree as read, with none of its keys.
    pub(super) fn add_tree(&mut self, tree: TreeId) {
        self.trees.entry(tree).or_default();
    }

    pub(super) fn trees(&self) -> Vec<TreeId> {
        self.trees.keys().copied().collect()
    }

    pub(super) fn reads_of(&mut self, tree: TreeId) -> Reads {
        let reads = self.trees.entry(tree).or_default();
        reads.sort();
        reads.clone()
    }
}

impl Reads {
    pub fn add(&mut self, range: &KeyRange) {
        match self.ranges.last_mut() {
            Some(last) if last.high == range.low => last.high.clone_from(&range.high),
            _ => self.ranges.push(range.clone()),
        }
        if self.ranges.len() > 2 * RANGES_MAX {
            self.sort();
            if self.ranges.len() > RANGES_MAX {
                let join =
                    |pair: &[KeyRange]| KeyRange::new(&pair[0].low, &pair[pair.len() - 1].high);
                self.ranges = self.ranges.chunks(2).map(join).collect();
            }
        }
    }

    /// Leaves the ranges ascending and apart.
    pub fn sort(&mut self) {
        self.ranges.sort_by(|one, other| one.low.cmp(&other.low));
        self.ranges.dedup_by(|later, earlier| {
            let touches = later.low <= earlier.high;
            if touches && later.high > earlier.high {
                earlier.high.clone_from(&later.high);
            }
            touches
        });
    }

    /// Like [`Self::contains`], for sorted reads.
    pub fn span(&self) -> Option<KeyRange> {
        Some(KeyRange::new(&self.ranges.first()?.low, &self.ranges.last()?.high))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        let index = self.ranges.partition_point(|range| &range.high[..] <= key);
        self.ranges.get(index).is_some_and(|range| range.contains(key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_key_is_forgotten_however_many_there_are() {
        let keys = || (0..100_000u32).map(|it| it.wrapping_mul(2_654_435_761).to_be_bytes());
        let mut reads = Reads::default();
        keys().for_each(|key| reads.add(&KeyRange::only(&key)));
        reads.sort();
        assert!(reads.ranges.len() <= 2 * RANGES_MAX && keys().all(|key| reads.contains(&key)));
    }
}
