//! Giving back the space of old rows while no pair of disks is whole.
//!
//! Their runs may not be written anew then. But one whose rows have all been deleted, replaced or retired needs no successor.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runs::{Edit, Levels, Rank, Run, RunId};
use conclave_transaction::{Result, RowAge, TreeId};

use crate::Compactor;

/// What may have ended a run's rows: its tree's horizon if all its samples lie before that, and the entries of the runs above it.
type Signs = (Option<RowAge>, u64);

/// Runs beneath a busy range would otherwise be read without a pause.
const REST_PER_WASTE: u32 = 10;

impl Compactor {
    pub(crate) async fn keep_shedding(self) {
        let mut found_alive = BTreeMap::<RunId, Signs>::new();
        loop {
            self.spared_depths.wait_until(|trees| !trees.is_empty()).await;
            self.runtime().sleep(self.settings.retry_pause).await;
            if self.compacting_members().first() != Some(&self.database().me()) {
                continue;
            }
            let (before, mut wasted) = (std::mem::take(&mut found_alive), Duration::ZERO);
            for (tree, manifest) in self.database().known_manifests() {
                let levels = manifest.levels.sparing().await;
                for (rank, run, entries_above) in levels.lowest_spared() {
                    let (id, digest) = (run.meta().id, run.meta().digest);
                    let horizon = self.retirement.lock().horizon_beyond(tree, run);
                    let is_covered = entries_above >= digest.entries - digest.tombstones;
                    let (signs, began) = ((horizon, entries_above), self.runtime().now());
                    if before.get(&id) == Some(&signs) {
                        found_alive.insert(id, signs);
                    } else if horizon.is_some() || is_covered {
                        match self.shed((tree, &levels), rank, run).await {
                            Ok(true) => {}
                            Ok(false) => {
                                found_alive.insert(id, signs);
                                wasted += self.runtime().now() - began;
                            }
                            Err(error) => self.rest_after(&error, "shedding a run", tree).await,
                        }
                    }
                }
            }
            self.runtime().sleep(wasted * REST_PER_WASTE).await;
        }
    }

    /// Returns whether it had no row left.
    async fn shed(&self, (tree, levels): (TreeId, &Levels), rank: Rank, run: &Run) -> Result<bool> {
        let (id, expiry) = (run.meta().id, self.retirement.lock().expiry(tree));
        if levels.gives_a_row(id, expiry).await? {
            return Ok(false);
        }
        let edit = Edit { removed: vec![(rank, id)], added: Vec::new() };
        if self.database().publish_compaction(tree, &edit, rank).await? {
            self.runtime().probe("compaction: a spared run had no row left");
            tracing::info!(%tree, run = %id, "a run had no row left");
            self.runtime().spawn(self.clone().delete(vec![id], self.settings.delete_delay));
        }
        Ok(true)
    }
}
