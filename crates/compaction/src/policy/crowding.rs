//! Noticing that the trees in use are about to outgrow the cache together, before anything misses.
//!
//! The budget counts the bytes of rows, and only since the last flush. The cache holds leaves, which may be a third full,
//! and which stay when their rows have gone. So the leaves are counted too.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use conclave_transaction::TreeId;

use super::budget::Budget;
use super::usage::Usage;
use super::{Cadence, LEAF_BYTES, Load};
use crate::Settings;

/// Runs have an eighth of the cache, free frames a sixteenth and spare pages a thirty-second. The rest is for the time
/// that a flush takes, and for errors of the count.
const SHARE_OF_LEAVES: f64 = 0.7;

/// Trees that only grow have about so many times `Settings::delta_bytes` in their leaves, as each keeps the most that it had.
const USUAL_DELTAS: f64 = 1.5;

/// Work is held back as the leaves near this part of the cache, and those that flushes can empty so many deltas.
const SHARE_OF_LEAVES_MAX: f64 = 0.74;
const DELTAS_MAX: f64 = 1.75;
/// However small a delta is set, it counts as this part of the cache.
const LEAST_SHARE_OF_A_DELTA: f64 = 0.25;

/// A tree must have gained this part of what its leaves hold, so that flushes which free nothing are rare.
const LEAST_GAIN: f64 = 1.0 / 16.0;

const TICKS_PER_COUNT: u32 = 5;
const COUNTED_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Crowding {
    cadence: Cadence,
    /// There is none while the cache is far from full.
    census: Option<Census>,
}

pub(crate) struct CensusRequest {
    /// The trees whose leaves in this home's ranges are to be counted.
    pub trees: BTreeSet<TreeId>,
    /// Those of them that have runs, and are no queues.
    shrinkable: BTreeSet<TreeId>,
    /// What the other trees have gained.
    uncounted_leaves: f64,
    /// The cache is crowded if all leaves are more than this,
    leaves_max: f64,
    /// and those of the shrinkable trees more than this.
    usual_leaves: f64,
}

/// The leaves of the trees in use.
#[derive(Clone)]
pub(crate) struct Census {
    leaves: f64,
    shrinkable: Vec<(TreeId, f64)>,
    pub is_crowded: bool,
    /// The most leaves for whose runs the disks have space. It is measured only if the cache is crowded.
    pub leaves_with_space: Option<f64>,
}

impl CensusRequest {
    /// From the number of leaves of each of the `trees`.
    pub fn census(&self, mut counts: Vec<(TreeId, f64)>) -> Census {
        let sum = |counts: &[(TreeId, f64)]| counts.iter().map(|it| it.1).sum::<f64>();
        let leaves = sum(&counts) + self.uncounted_leaves;
        counts.retain(|it| self.shrinkable.contains(&it.0));
        let is_crowded = leaves > self.leaves_max && sum(&counts) > self.usual_leaves;
        Census { leaves, shrinkable: counts, is_crowded, leaves_with_space: None }
    }
}

impl Crowding {
    pub fn request(
        &mut self,
        load: &Load,
        budget: &Budget,
        usage: &Usage,
        settings: &Settings,
    ) -> Option<CensusRequest> {
        self.cadence.turn(load.now, settings.tick * TICKS_PER_COUNT).then_some(())?;
        // An index is written without being looked into.
        let mut trees = BTreeSet::from_iter(usage.most_used(COUNTED_MAX).iter().map(|it| it.0));
        let mut written = budget.trees();
        written.sort_by_key(|&tree| Reverse(budget.gain_of(tree)));
        trees.extend(written.iter().filter(|&&tree| load.has_runs(tree)).take(COUNTED_MAX));
        written.retain(|tree| !trees.contains(tree) && !budget.is_queue(*tree));
        let uncounted_bytes: u64 = written.into_iter().map(|tree| budget.gain_of(tree)).sum();
        let mut shrinkable = trees.clone();
        shrinkable.retain(|&tree| load.has_runs(tree) && !budget.is_queue(tree));
        let leaves_max = load.cache.capacity_pages as f64 * SHARE_OF_LEAVES;
        if load.cache.used_pages as f64 <= leaves_max || shrinkable.is_empty() {
            self.census = None;
            return None;
        }
        self.cadence.is_waiting = true;
        Some(CensusRequest {
            trees,
            shrinkable,
            uncounted_leaves: uncounted_bytes as f64 / LEAF_BYTES as f64,
            leaves_max,
            usual_leaves: settings.delta_bytes as f64 * USUAL_DELTAS / LEAF_BYTES as f64,
        })
    }

    /// The tree that is to give up its leaves, if any is.
    pub fn judge(&mut self, census: Option<&Census>, budget: &Budget) -> Option<TreeId> {
        self.cadence.is_waiting = false;
        let census = self.census.insert(census?.clone());
        let leaves_max = census.leaves_with_space?;
        let &largest = census.shrinkable.iter().max_by(|one, other| one.1.total_cmp(&other.1))?;
        (largest.1 <= leaves_max && is_worth_flushing(budget, largest)).then_some(largest.0)
    }

    /// The bytes by which the trees may yet grow, or must shrink. Nothing if the cache is far from full.
    pub fn spare_bytes(
        &self,
        load: &Load,
        budget: &Budget,
        settings: &Settings,
        is_being_flushed: impl Fn(TreeId) -> bool,
    ) -> Option<f64> {
        let Census { leaves, shrinkable, .. } = self.census.as_ref()?;
        let cache = load.cache.capacity_pages as f64;
        let deltas = shrinkable
            .iter()
            .filter(|&&it| is_being_flushed(it.0) || is_worth_flushing(budget, it));
        let delta = settings.delta_bytes as f64 / LEAF_BYTES as f64;
        let for_deltas = delta.max(cache * LEAST_SHARE_OF_A_DELTA) * DELTAS_MAX
            - deltas.map(|it| it.1).sum::<f64>();
        Some(for_deltas.max(cache * SHARE_OF_LEAVES_MAX - leaves) * LEAF_BYTES as f64)
    }
}

fn is_worth_flushing(budget: &Budget, (tree, leaves): (TreeId, f64)) -> bool {
    budget.gain_of(tree) as f64 >= leaves * LEAF_BYTES as f64 * LEAST_GAIN
}
