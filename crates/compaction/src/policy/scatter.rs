//! Noticing the trees whose writes are so *scattered* that checkpoints write a leaf for every few.
//!
//! A leaf costs 4 KiB on each mirror, and a row in a run some dozens of bytes. So such a tree is flushed, and its leaves
//! are merged, even if it fits the cache. The rows that are written next then lie close together.

use std::collections::BTreeMap;
use std::mem::{replace, take};

use conclave_runtime::Instant;
use conclave_transaction::{Dirt, TreeId};

use super::budget::Budget;
use super::{LeafCounts, Load};
use crate::Settings;

/// While a log grows by its target, it causes at most so many rounds. Those that only time causes are not counted.
const ROUNDS_PER_TARGET: f64 = 2.0;

/// A tree is scattered if checkpoints write a leaf for so many writes. Its first runs will cost reads, and later ones no more.
const WRITES_PER_LEAF_WITHOUT_RUNS: f64 = 3.0;
const WRITES_PER_LEAF_WITH_RUNS: f64 = 8.0;

/// So few leaves take a checkpoint only a batch or two.
const LEAVES_MIN: f64 = 128.0;
const MEASURED_MAX: usize = 8;

/// Judges at the end of each *period,* in which the log has grown by its target.
#[derive(Default)]
pub(super) struct Scatter {
    /// When the period began, and the log's size at the last tick.
    period: Option<(Instant, u64)>,
    log_growth_bytes: u64,
    dirt: BTreeMap<TreeId, Dirt>,
    /// The trees whose leaves are being counted, the worst first.
    suspects: Vec<Suspect>,
    /// How often checkpoints have written each leaf of a tree, in the periods in a row in which it was scattered.
    rewrites: BTreeMap<TreeId, f64>,
    /// The trees to flush, the worst first.
    due: Vec<TreeId>,
}

struct Suspect {
    tree: TreeId,
    dirtied_leaves: f64,
    /// The tree is scattered if checkpoints have written so many leaves.
    least_leaves: f64,
}

impl Scatter {
    /// To be called once for each tick.
    pub fn request(
        &mut self,
        load: &Load,
        budget: &Budget,
        settings: &Settings,
    ) -> Option<Vec<TreeId>> {
        for &(tree, more) in &load.log.dirt {
            let dirt = self.dirt.entry(tree).or_default();
            dirt.writes += more.writes;
            dirt.dirtied_leaves += more.dirtied_leaves;
        }
        let used_bytes = load.log.used_bytes;
        let (began, used_before) = self.period.get_or_insert((load.now, used_bytes));
        self.log_growth_bytes += used_bytes.saturating_sub(replace(used_before, used_bytes));
        if self.log_growth_bytes <= load.log.target_bytes || !self.suspects.is_empty() {
            return None;
        }
        self.log_growth_bytes = 0;
        let seconds = (load.now - replace(began, load.now)).as_secs_f64();
        let mut trees = Vec::from_iter(take(&mut self.dirt));
        trees.retain(|&(tree, _)| !budget.is_queue(tree));
        trees.sort_by_key(|&(tree, dirt)| (std::cmp::Reverse(dirt.dirtied_leaves), tree));
        for (tree, dirt) in trees.into_iter().take(MEASURED_MAX) {
            let writes_per_leaf = match load.has_runs(tree) {
                true => WRITES_PER_LEAF_WITH_RUNS,
                false => WRITES_PER_LEAF_WITHOUT_RUNS,
            };
            let least_leaves = (dirt.writes as f64 / writes_per_leaf)
                .max(settings.scattered_leaves_per_second * seconds);
            let dirtied_leaves = dirt.dirtied_leaves as f64;
            if dirtied_leaves >= least_leaves.max(LEAVES_MIN) {
                self.suspects.push(Suspect { tree, dirtied_leaves, least_leaves });
            }
        }
        if self.suspects.is_empty() {
            self.rewrites.clear();
            self.due.clear();
            return None;
        }
        Some(self.suspects.iter().map(|it| it.tree).collect())
    }

    /// A tree is flushed once its leaves have cost about as much as that will.
    pub fn judge(&mut self, counts: &LeafCounts) {
        let earlier = take(&mut self.rewrites);
        self.due.clear();
        for Suspect { tree, dirtied_leaves, least_leaves } in take(&mut self.suspects) {
            let Some(&leaves) = counts.leaves.get(&tree) else { continue };
            let written = dirtied_leaves.min(leaves * ROUNDS_PER_TARGET);
            if written < least_leaves || leaves < LEAVES_MIN || leaves > counts.leaves_with_space {
                continue;
            }
            let rewrites = written / leaves + earlier.get(&tree).unwrap_or(&0.0);
            if rewrites >= 1.0 {
                self.due.push(tree);
            } else {
                self.rewrites.insert(tree, rewrites);
            }
        }
    }

    pub fn take_due(&mut self, may: impl Fn(TreeId) -> bool) -> Option<TreeId> {
        self.due.extract_if(.., |tree| may(*tree)).next()
    }

    pub fn note_flushed(&mut self, tree: TreeId) {
        self.due.retain(|&other| other != tree);
    }
}
