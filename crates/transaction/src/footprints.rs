//! Which trees and rows the transactions of this instance use together, from which it is decided where they run.

use conclave_tree::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::commit::Proposal;
use crate::{Intent, KeyBuffer, LockKind, LockMode, RESERVED};

const TREES_MAX: usize = 64;
const FOOTPRINTS_MAX: usize = 1024;

/// Of each kind, a large transaction's first so many rows are looked at.
const ROWS_MAX: usize = 4096;

const SAMPLES_MAX: usize = 1024;
/// Of each kind, a sample has about so many rows, and so much of each key.
const SAMPLED_ROWS: usize = 12;
const SAMPLED_KEY_BYTES: usize = 64;

/// The trees of one transaction, each once and in order. A sequence that it drew from counts as written,
/// and so do a table in which it locked a row for an update, and [`TreeId::ROOT`] if it took an advisory lock.
pub type Footprint = Vec<(TreeId, Intent)>;

/// Some rows of one transaction. A sequence that it drew from is a row without a key.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowSample {
    pub rows: Vec<SampledRow>,
    /// Whether it has had to ask for locks, or for passes.
    pub has_locks: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SampledRow {
    pub tree: TreeId,
    pub key: KeyBuffer,
    pub intent: Intent,
}

impl SampledRow {
    pub fn new(tree: TreeId, key: &[u8], intent: Intent) -> Self {
        Self { tree, key: KeyBuffer::from_slice(&key[..key.len().min(SAMPLED_KEY_BYTES)]), intent }
    }
}

impl RowSample {
    fn of(proposal: &Proposal, footprint: &Footprint) -> Self {
        let written =
            || proposal.writes.iter().take(ROWS_MAX).map(|it| (it.tree, it.key, Intent::Write));
        let read =
            || proposal.reads.wants().take(ROWS_MAX).map(|it| (it.tree, it.key, Intent::Read));
        let step = |count: usize| (count / SAMPLED_ROWS).max(1);
        let mut rows = Vec::<SampledRow>::with_capacity(8);
        for (tree, key, intent) in
            written().step_by(step(written().count())).chain(read().step_by(step(read().count())))
        {
            let row = SampledRow::new(tree, key, intent);
            if !TreeId::FIXED.contains(&tree)
                && key.first() != Some(&RESERVED)
                && !rows.iter().any(|it| it.tree == tree && it.key == row.key)
            {
                rows.push(row);
            }
        }
        let has_no_rows = |&&(tree, _): &&(TreeId, Intent)| {
            !rows.iter().any(|it| it.tree == tree)
                && !written().chain(read()).any(|it| it.0 == tree)
        };
        let sequences = Vec::from_iter(footprint.iter().filter(has_no_rows));
        rows.extend(
            sequences.into_iter().map(|&(tree, intent)| SampledRow::new(tree, &[], intent)),
        );
        let claimant = proposal.locks.claimant;
        Self { rows, has_locks: claimant.is_some_and(|it| it.locker.or(it.principal).is_some()) }
    }
}

#[derive(Default)]
pub struct FootprintMeter(Mutex<(HashMap<Footprint, u64>, Vec<RowSample>)>);

impl FootprintMeter {
    /// Counts a proposal that stands for `weight` transactions. The system's own would tie all sequences
    /// to their masterships, and so to each other.
    pub(crate) fn add(&self, proposal: &Proposal, weight: u64) {
        if proposal.request.is_of_system {
            return;
        }
        let written = proposal.writes.iter().take(ROWS_MAX).map(|it| (it.tree, Intent::Write));
        let read = proposal.reads.wants().take(ROWS_MAX).map(|it| (it.tree, Intent::Read));
        let locked = proposal.locks.all().iter().take(ROWS_MAX).filter(|note| {
            matches!(
                (note.lock.kind, note.mode),
                (LockKind::Advisory, _)
                    | (LockKind::Table, LockMode::RowExclusive)
                    | (LockKind::Row, LockMode::FOR_UPDATE | LockMode::FOR_NO_KEY_UPDATE)
            )
        });
        let used = written.chain(read).filter(|(tree, _)| !TreeId::FIXED.contains(tree));
        let mut footprint = Footprint::new();
        for (tree, intent) in locked.map(|note| (note.lock.tree, Intent::Write)).chain(used) {
            if let Err(place) = footprint.binary_search_by_key(&tree, |it| it.0)
                && footprint.len() < TREES_MAX
            {
                footprint.insert(place, (tree, intent));
            }
        }
        let (all, samples) = &mut *self.0.lock();
        if !footprint.is_empty() && samples.len() < SAMPLES_MAX {
            samples.push(RowSample::of(proposal, &footprint));
        }
        if !footprint.is_empty() && (all.len() < FOOTPRINTS_MAX || all.contains_key(&footprint)) {
            *all.entry(footprint).or_default() += weight;
        }
    }

    /// How many transactions have had each footprint since the last call, estimated from a sample, and the rows of some.
    pub fn take(&self) -> (Vec<(Footprint, u64)>, Vec<RowSample>) {
        let (all, samples) = &mut *self.0.lock();
        (all.drain().collect(), std::mem::take(samples))
    }
}
