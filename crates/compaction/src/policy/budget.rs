//! Deciding which tree to flush, from nothing but how the trees grow.
//!
//! Rows that are updated where they lie cost no space, so such trees stay B-trees. So do those that
//! delete much of what they add: in a queue, tombstones would pile up just where everybody reads.

use std::collections::{BTreeMap, BTreeSet};

use conclave_runs::Pace;
use conclave_transaction::{Growth, TreeId};

use super::FlushCause;
use super::average::Average;
use crate::Settings;

/// A tree that deletes one byte for so many that it adds is taken for a queue.
const ADDED_PER_REMOVED: u64 = 4;

/// A flush is this much quicker than the trees grow, and no quicker: the hub has payments to make.
const PACE_PER_GROWTH: f64 = 4.0;
const TICKS_REMEMBERED: u32 = 20;

/// The next hub hears of so many trees.
const HANDED_OVER_MAX: usize = 16;
/// A larger count would make no flush come sooner, and sums of such might overflow.
const INHERITED_BYTES_MAX: u64 = 1 << 40;

/// How each tree has grown since its last flush.
#[derive(Default)]
pub(super) struct Budget {
    trees: BTreeMap<TreeId, Growth>,
    /// The growth that the flushes under way are to take away.
    flushing: BTreeMap<TreeId, Growth>,
    /// What has been added to all trees but queues since the last tick, and its rate.
    new_bytes: u64,
    growth: Average,
    /// The trees with runs whose leaves this hub has searched for tombstones that nobody had counted.
    searched: BTreeSet<TreeId>,
}

impl Budget {
    pub fn add(&mut self, growth: impl IntoIterator<Item = (TreeId, Growth)>, settings: &Settings) {
        for (tree, more) in growth.into_iter().filter(|(tree, _)| !TreeId::FIXED.contains(tree)) {
            let sum = self.trees.entry(tree).or_default();
            *sum += more;
            self.new_bytes += if is_queue(sum) { 0 } else { more.added };
            // What a queue did long ago must not decide for ever.
            if is_queue(sum) && sum.added.max(sum.removed) / 4 > settings.delta_bytes {
                (sum.added, sum.removed) = (sum.added / 2, sum.removed / 2);
            }
        }
    }

    pub fn is_queue(&self, tree: TreeId) -> bool {
        self.trees.get(&tree).is_some_and(is_queue)
    }

    /// None, unless they have had enough rows for the retired ones to matter.
    pub fn queues_if_large(&self, settings: &Settings) -> Vec<TreeId> {
        let queues = || self.trees.iter().filter(|it| is_queue(it.1));
        let is_large = queues().map(|it| it.1.added).sum::<u64>() >= settings.delta_bytes / 2;
        queues().filter(|_| is_large).map(|it| *it.0).collect()
    }

    /// What it has counted of the trees that have gone to other homes.
    pub fn take_gone(&mut self, has_gone: impl Fn(TreeId) -> bool) -> Vec<(TreeId, Growth)> {
        self.searched.retain(|&tree| !has_gone(tree));
        self.trees.extract_if(.., |&tree, _| has_gone(tree)).collect()
    }

    /// What the next hub must know. Without it, hubs that change often enough would never flush.
    pub fn handover(&self) -> Vec<(TreeId, Growth)> {
        let mut all = self.trees.clone();
        self.flushing.iter().for_each(|(&tree, &it)| *all.entry(tree).or_default() += it);
        let mut all = Vec::from_iter(all);
        all.sort_by_key(|(_, growth)| std::cmp::Reverse(growth.added + growth.promoted));
        all.truncate(HANDED_OVER_MAX);
        all
    }

    /// Takes what an earlier hub had counted. That comes twice if the hub is still alive, as its
    /// handover and in its report, and a sum of the two would double with each change of hub.
    /// The second may come when the first is already being flushed.
    pub fn inherit(&mut self, counted: Vec<(TreeId, Growth)>) {
        for (tree, theirs) in counted {
            let flushing = self.flushing.get(&tree).copied().unwrap_or_default();
            let rest = |of: fn(&Growth) -> u64| {
                of(&theirs).saturating_sub(of(&flushing)).min(INHERITED_BYTES_MAX)
            };
            let theirs = Growth {
                added: rest(|it| it.added),
                tombstones: rest(|it| it.tombstones),
                promoted: rest(|it| it.promoted),
                removed: rest(|it| it.removed),
            };
            let own = self.trees.entry(tree).or_default();
            *own = own.greater(theirs);
        }
    }

    pub fn note_end_of_flush(&mut self, tree: TreeId) {
        self.flushing.remove(&tree);
    }

    /// How many bytes a second flushes are to move now. To be asked once for each tick.
    pub fn pace(&mut self, settings: &Settings) -> u64 {
        let new_bytes = std::mem::take(&mut self.new_bytes) as f64;
        self.growth.follow(new_bytes, settings.tick, settings.tick * TICKS_REMEMBERED);
        match self.is_overdrawn(settings) {
            true => Pace::UNLIMITED,
            false => ((self.growth.per_second * PACE_PER_GROWTH) as u64).max(settings.least_pace),
        }
    }

    /// The bytes a second that all trees but queues have lately gained.
    pub fn growth(&self) -> f64 {
        self.growth.per_second
    }

    /// Whether trees have grown by more than their budget since their flushes began.
    pub fn is_overdrawn(&self, settings: &Settings) -> bool {
        let added = self.trees.values().filter(|it| !is_queue(it)).map(|growth| growth.added);
        added.sum::<u64>() / 3 * 2 > settings.delta_bytes
    }

    /// A tree that `may` be flushed and has new tombstones, whose count of those then begins again.
    pub fn take_deleting(&mut self, may: impl Fn(TreeId) -> bool) -> Option<TreeId> {
        let trees = self.trees.iter_mut().filter(|(tree, it)| it.tombstones > 0 && may(**tree));
        let (&tree, growth) = trees.max_by_key(|(_, growth)| growth.tombstones)?;
        growth.added = growth.added.saturating_sub(std::mem::take(&mut growth.tombstones));
        Some(tree)
    }

    /// One of the trees that have runs, each only once. The counts do not outlive a cold start.
    pub fn take_unsearched(&mut self, mut trees: impl Iterator<Item = TreeId>) -> Option<TreeId> {
        trees.find(|&tree| self.searched.insert(tree))
    }

    /// The tree that is to be flushed next among those that `may` be, whose count then begins again.
    pub fn take_due(
        &mut self,
        settings: &Settings,
        may: impl Fn(TreeId) -> bool,
    ) -> Option<(TreeId, FlushCause)> {
        let largest = |bytes: fn(&Growth) -> u64, limit: u64| {
            let trees = || self.trees.iter().filter(|(_, growth)| !is_queue(growth));
            let total: u64 = trees().map(|(_, growth)| bytes(growth)).sum();
            let (&tree, growth) = trees().filter(|it| may(*it.0)).max_by_key(|it| bytes(it.1))?;
            // A tree that has hardly grown is no substitute for one that must wait.
            let is_worth_it = bytes(growth) * trees().count() as u64 >= total;
            (total >= limit && is_worth_it).then_some(tree)
        };
        let (tree, cause) = match largest(|growth| growth.added, settings.delta_bytes) {
            Some(tree) => (tree, FlushCause::Growth),
            None => {
                (largest(|growth| growth.promoted, settings.promoted_bytes)?, FlushCause::Updates)
            }
        };
        self.flushing.extend(self.trees.remove_entry(&tree));
        Some((tree, cause))
    }

    /// Those that have changed since their last flush.
    pub fn trees(&self) -> Vec<TreeId> {
        self.trees.keys().copied().collect()
    }

    /// The bytes that have come into its leaves since its last flush began.
    pub fn gain_of(&self, tree: TreeId) -> u64 {
        self.trees.get(&tree).map_or(0, |growth| growth.added + growth.promoted)
    }

    /// The leaves of `tree` are too many, and are being flushed.
    pub fn note_oversized(&mut self, tree: TreeId) {
        self.trees.remove(&tree);
    }
}

fn is_queue(growth: &Growth) -> bool {
    growth.removed * ADDED_PER_REMOVED > growth.added + growth.promoted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handing_over_counts_nothing_twice() {
        let (settings, mut budget) = (Settings::default(), Budget::default());
        let tree: TreeId = conclave_types::codec::decode(&[100, 1]).unwrap();
        budget.add([(tree, Growth { added: 7, tombstones: 1, ..Growth::default() })], &settings);
        for _ in 0..100 {
            let mut old = std::mem::take(&mut budget);
            budget.inherit(old.handover());
            budget.inherit(old.take_gone(|_| true));
        }
        assert!(matches!(budget.handover()[..], [(_, Growth { added: 7, tombstones: 1, .. })]));
    }

    #[test]
    fn a_count_that_comes_again_during_its_flush_does_not_double() {
        let (settings, mut budget) = (Settings::default(), Budget::default());
        let tree: TreeId = conclave_types::codec::decode(&[100, 1]).unwrap();
        budget
            .add([(tree, Growth { added: settings.delta_bytes, ..Growth::default() })], &settings);
        for _ in 0..100 {
            let handover = std::mem::take(&mut budget).handover();
            budget.inherit(handover.clone());
            assert!(budget.take_due(&settings, |_| true).is_some());
            budget.inherit(handover);
        }
        assert_eq!(budget.handover()[0].1.added, settings.delta_bytes);
    }

    #[test]
    fn a_flush_falls_due_and_is_repeated_however_often_the_hub_changes() {
        let (settings, mut budget) = (Settings::default(), Budget::default());
        let tree: TreeId = conclave_types::codec::decode(&[100, 1]).unwrap();
        let mut live_a_while = |ends_its_flush: bool| {
            let handover = std::mem::take(&mut budget).handover();
            budget.inherit(handover);
            let added = settings.delta_bytes / 2;
            budget.add([(tree, Growth { added, ..Growth::default() })], &settings);
            let due = budget.take_due(&settings, |_| true);
            if ends_its_flush {
                budget.note_end_of_flush(tree);
            }
            due.is_some()
        };
        let flushed = [false, false, true, true].map(&mut live_a_while);
        assert_eq!(flushed, [false, true, true, false]);
    }
}
