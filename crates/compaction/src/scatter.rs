//! Noticing the trees whose writes are so *scattered* that checkpoints write a leaf for every few.
//!
//! A leaf costs 4 KiB on each mirror, and a row in a run some dozens of bytes. So such a tree is flushed, and its leaves
//! are merged, even if it fits the cache. The rows that are written next then lie close together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_transaction::{Dirt, Result, TreeId};
use parking_lot::Mutex;

use crate::Compactor;
use crate::report::Agenda;

/// While a log grows by its target, it causes at most so many rounds. Those that only time causes are not counted.
const ROUNDS_PER_TARGET: f64 = 2.0;

/// A tree is scattered if checkpoints write a leaf for so many writes. Its first runs will cost reads, and later ones no more.
const WRITES_PER_LEAF_WITHOUT_RUNS: f64 = 3.0;
const WRITES_PER_LEAF_WITH_RUNS: f64 = 8.0;

/// So few leaves take a checkpoint only a batch or two.
const LEAVES_MIN: f64 = 128.0;
const MEASURED_MAX: usize = 8;

impl Compactor {
    /// Judges each time that the log has grown by its target. A tree is flushed once its leaves have cost about as much as that will.
    pub(crate) async fn keep_watching_scatter(self, agenda: Arc<Mutex<Agenda>>) {
        let (pages, meter) = (self.database().forest().pages(), &self.database().meters().dirt);
        let mut debts = BTreeMap::<TreeId, f64>::new();
        loop {
            let began = self.runtime().now();
            // Rounds go by the room that the log takes on the disks, where it is packed and padded.
            let (mut used, mut growth) = (pages.statistics().redo_bytes, 0);
            while growth <= pages.redo_target_bytes() {
                self.runtime().sleep(self.settings.tick).await;
                let before = std::mem::replace(&mut used, pages.statistics().redo_bytes);
                growth += used.saturating_sub(before);
            }
            let (mut suspects, earlier) =
                (Vec::from_iter(meter.take()), std::mem::take(&mut debts));
            suspects.retain(|(tree, _)| !agenda.lock().budget.is_queue(*tree));
            suspects.sort_by_key(|&(tree, dirt)| (std::cmp::Reverse(dirt.dirtied_leaves), tree));
            let (mut scattered, took) = (Vec::new(), self.runtime().now() - began);
            for (tree, dirt) in suspects.into_iter().take(MEASURED_MAX) {
                // A tree may have been dropped.
                let Ok(Some(debt)) = self.debt_of(tree, dirt, took).await else { continue };
                let debt = debt + earlier.get(&tree).unwrap_or(&0.0);
                if debt >= 1.0 {
                    scattered.push(tree);
                    self.runtime().probe("flush: a tree's writes were scattered");
                } else {
                    debts.insert(tree, debt);
                }
            }
            agenda.lock().usage.set_scattered(scattered);
        }
    }

    /// How often checkpoints write each of its leaves for these writes, if they are scattered.
    async fn debt_of(&self, tree: TreeId, dirt: Dirt, took: Duration) -> Result<Option<f64>> {
        let least = dirt.writes as f64
            / if self.database().has_runs_of(tree) {
                WRITES_PER_LEAF_WITH_RUNS
            } else {
                WRITES_PER_LEAF_WITHOUT_RUNS
            };
        let least = least.max(self.settings.scattered_leaves_per_second * took.as_secs_f64());
        if (dirt.dirtied_leaves as f64) < least.max(LEAVES_MIN) {
            return Ok(None);
        }
        let leaves = self.count_leaves(tree).await?;
        let written = (dirt.dirtied_leaves as f64).min(leaves * ROUNDS_PER_TARGET);
        let is_worth_it =
            written >= least && leaves >= LEAVES_MIN && leaves <= self.leaves_with_room().await;
        Ok(is_worth_it.then_some(written / leaves))
    }
}
