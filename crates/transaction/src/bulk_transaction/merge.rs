//! Merging a bulk transaction's ingested runs, so that a load in many statements takes few files and few layers.
//!
//! The latest ingested runs of a tree become one. If a savepoint that may still be used lies between them, they
//! are kept as its parts, which only a rollback or a read as of that savepoint looks at.

use std::ops::Bound;

use conclave_tree::TreeId;

use super::{Applied, BulkTransaction};
use crate::ingested_run::IngestedRun;
use crate::{BulkLoad, Result, Savepoint, Transaction};

/// So many are merged if they fill no more than a few extents each,
const SMALL_FAN_IN: usize = 8;
const EXTENTS_OF_SMALL: u64 = 4;
/// and so many whatever their size.
const FAN_IN: usize = 32;

/// Ingested runs of one tree that should become one. Newest first.
pub struct Merge {
    positions: Vec<usize>,
    inputs: Vec<IngestedRun>,
}

pub struct Merged {
    positions: Vec<usize>,
    ingested_run: IngestedRun,
}

impl Merge {
    /// `load` must be empty.
    pub async fn run(self, load: BulkLoad) -> Result<Merged> {
        Ok(Merged { positions: self.positions, ingested_run: load.overlay(self.inputs).await? })
    }
}

impl BulkTransaction {
    pub fn keep_savepoint(&mut self, savepoint: Savepoint) {
        *self.savepoints.entry(savepoint).or_default() += 1;
    }

    pub fn has_savepoints(&self) -> bool {
        !self.savepoints.is_empty()
    }

    /// The positions of the latest ingested runs of `tree` that are of one tier.
    fn latest_peers(&self, tree: TreeId) -> Vec<usize> {
        let all = self.ingested_runs.iter().enumerate().rev();
        let mut own = all.filter(|(_, it)| it.tree == tree && !it.is_undone).peekable();
        let Some(&(_, last)) = own.peek() else { return Vec::new() };
        own.take_while(|(_, it)| it.tier <= last.tier).map(|(position, _)| position).collect()
    }

    /// Puts `ingested_run` in the place of those at these descending positions.
    fn install(&mut self, positions: &[usize], ingested_run: IngestedRun) {
        let mut parts = Vec::from_iter(positions.iter().map(|&it| self.ingested_runs.remove(it)));
        let Applied { tree, after, tier, .. } = parts[0];
        parts.reverse();
        let claims_keys = parts.iter().any(|it| it.claims_keys);
        let between = (Bound::Excluded(parts[0].start()), Bound::Included(after));
        if self.savepoints.range(between).next().is_none() {
            parts.clear();
        }
        let tier = tier + 1;
        self.ingested_runs.push(Applied {
            tree,
            ingested_run,
            after,
            claims_keys,
            is_undone: false,
            tier,
            parts,
        });
    }
}

impl Transaction {
    /// Says that one who was given `savepoint` will neither roll back to it nor read as of it.
    pub fn release_savepoint(&mut self, savepoint: Savepoint) {
        let Some(bulk_transaction) = &mut self.attempt.bulk_transaction else { return };
        let users = bulk_transaction.savepoints.remove(&savepoint).filter(|&users| users > 1);
        bulk_transaction.savepoints.extend(users.map(|users| (savepoint, users - 1)));
    }

    /// The bulk transaction must do nothing else until it has the result for [`Self::install_merge`], or gives it up.
    pub fn due_merge(&self, tree: TreeId) -> Option<Merge> {
        let positions = self.bulk_transaction().latest_peers(tree);
        let inputs = Vec::from_iter(
            positions
                .iter()
                .map(|&it| self.bulk_transaction().ingested_runs[it].ingested_run.clone()),
        );
        let small_bytes = EXTENTS_OF_SMALL * self.database.0.pages.group().extent_size();
        let are_small = inputs.iter().all(|it| it.levels.bytes() <= small_bytes);
        let fan_in = if are_small { SMALL_FAN_IN } else { FAN_IN };
        (inputs.len() >= fan_in).then_some(Merge { positions, inputs })
    }

    pub fn install_merge(&mut self, Merged { positions, ingested_run }: Merged) {
        self.database.0.runtime.probe("transaction: a draft's patches were merged");
        ingested_run.levels.put_in_use();
        self.attempt
            .bulk_transaction
            .as_mut()
            .expect("it is a draft")
            .install(&positions, ingested_run);
    }
}
