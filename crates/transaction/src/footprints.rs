//! Which trees the transactions of this instance use together, from which it is decided where they run.

use conclave_tree::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::commit::Proposal;
use crate::{Intent, LockKind, LockMode};

const TREES_MAX: usize = 64;
const FOOTPRINTS_MAX: usize = 1024;

/// Of each kind, a large transaction's first so many rows are looked at.
const ROWS_MAX: usize = 4096;

/// The trees of one transaction, each once and in order. A sequence that it drew from counts as written,
/// and so does [`TreeId::ROOT`] if it took an advisory lock.
pub type Footprint = Vec<(TreeId, Intent)>;

#[derive(Default)]
pub struct FootprintMeter(Mutex<HashMap<Footprint, u64>>);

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
            let (kind, mode) = (note.lock.kind, note.mode);
            kind == LockKind::Advisory || (kind, mode) == (LockKind::Table, LockMode::RowExclusive)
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
        let mut all = self.0.lock();
        if !footprint.is_empty() && (all.len() < FOOTPRINTS_MAX || all.contains_key(&footprint)) {
            *all.entry(footprint).or_default() += weight;
        }
    }

    /// How many transactions have had each footprint since the last call, estimated from a sample.
    pub fn take(&self) -> Vec<(Footprint, u64)> {
        self.0.lock().drain().collect()
    }
}
