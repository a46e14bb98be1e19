//! Noticing that the trees in use are about to outgrow the cache together, before anything misses.
//!
//! The budget counts the bytes of rows, and only since the last flush. The cache holds leaves, which may be a third full,
//! and which stay when their rows have gone. So the leaves are counted too.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_transaction::{Result, TreeId};
use parking_lot::Mutex;

use crate::Compactor;
use crate::budget::Budget;
use crate::flush::LEAF_BYTES;
use crate::report::Agenda;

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

/// The leaves of the trees in use.
pub(crate) struct Census {
    leaves: f64,
    /// Those that have runs, and are no queues.
    shrinkable: Vec<(TreeId, f64)>,
}

fn is_worth_flushing(budget: &Budget, (tree, leaves): (TreeId, f64)) -> bool {
    budget.gain_of(tree) as f64 >= leaves * LEAF_BYTES as f64 * LEAST_GAIN
}

impl Compactor {
    /// The bytes by which the trees may yet grow, or must shrink. Nothing if the cache is far from full.
    pub(crate) fn room_in_cache(
        &self,
        Agenda { census, budget, .. }: &Agenda,
        is_being_flushed: impl Fn(TreeId) -> bool,
    ) -> Option<f64> {
        let Census { leaves, shrinkable } = census.as_ref()?;
        let cache = self.database().forest().pages().statistics().cache_capacity as f64;
        let deltas = shrinkable
            .iter()
            .filter(|&&it| is_being_flushed(it.0) || is_worth_flushing(budget, it));
        let delta = self.settings.delta_bytes as f64 / LEAF_BYTES as f64;
        let for_deltas = delta.max(cache * LEAST_SHARE_OF_A_DELTA) * DELTAS_MAX
            - deltas.map(|it| it.1).sum::<f64>();
        Some(for_deltas.max(cache * SHARE_OF_LEAVES_MAX - leaves) * LEAF_BYTES as f64)
    }

    pub(crate) async fn keep_watching_crowding(self, agenda: Arc<Mutex<Agenda>>) {
        while !self.runtime().planted(Bug("CrowdingIsIgnored")) {
            self.runtime().sleep(self.settings.tick * TICKS_PER_COUNT).await;
            // A tree may have been dropped. There will be another look.
            if let Ok(Some(tree)) = self.crowding_tree(&agenda).await {
                self.runtime().probe("flush: the trees were about to outgrow the cache");
                agenda.lock().usage.set_oversized(tree);
            }
        }
    }

    /// Those that are worth counting, and what the others have gained. An index is written without being looked into.
    fn trees_in_use(&self, Agenda { budget, usage, .. }: &Agenda) -> (BTreeSet<TreeId>, u64) {
        let mut counted = BTreeSet::from_iter(usage.most_used(COUNTED_MAX).iter().map(|it| it.0));
        let mut written = budget.trees();
        written.sort_by_key(|&tree| Reverse(budget.gain_of(tree)));
        let with_runs = written.iter().filter(|&&tree| self.database().has_runs_of(tree));
        counted.extend(with_runs.take(COUNTED_MAX));
        written.retain(|tree| !counted.contains(tree) && !budget.is_queue(*tree));
        (counted, written.into_iter().map(|tree| budget.gain_of(tree)).sum())
    }

    /// The tree that is to give up its leaves, if any is.
    async fn crowding_tree(&self, agenda: &Mutex<Agenda>) -> Result<Option<TreeId>> {
        let cache = self.database().forest().pages().statistics();
        let room = cache.cache_capacity as f64 * SHARE_OF_LEAVES;
        let (in_use, young_bytes) = self.trees_in_use(&agenda.lock());
        let may_shrink =
            |tree| self.database().has_runs_of(tree) && !agenda.lock().budget.is_queue(tree);
        if cache.cached_pages as f64 <= room || !in_use.iter().any(|&tree| may_shrink(tree)) {
            agenda.lock().census = None;
            return Ok(None);
        }
        let mut trees = Vec::new();
        for tree in in_use {
            let own = self.router.own_ranges(tree);
            trees.push((tree, self.database().forest().count_leaves(tree, &own).await?));
        }
        let sum = |trees: &[(TreeId, f64)]| trees.iter().map(|it| it.1).sum::<f64>();
        tracing::debug!(?trees, "counted the leaves");
        let leaves = sum(&trees) + young_bytes as f64 / LEAF_BYTES as f64;
        trees.retain(|it| may_shrink(it.0));
        agenda.lock().census = Some(Census { leaves, shrinkable: trees.clone() });
        let usual = self.settings.delta_bytes as f64 * USUAL_DELTAS / LEAF_BYTES as f64;
        if leaves <= room || sum(&trees) <= usual || self.is_crowded_by_waste().await {
            return Ok(None);
        }
        let leaves_max = self.leaves_with_room().await;
        let is_worth_it = |&it: &(TreeId, f64)| {
            it.1 <= leaves_max && is_worth_flushing(&agenda.lock().budget, it)
        };
        let largest = trees.into_iter().max_by(|one, other| one.1.total_cmp(&other.1));
        Ok(largest.filter(is_worth_it).map(|it| it.0))
    }
}
