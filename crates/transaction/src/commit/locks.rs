//! The check of a proposal's locks, under its latches.

use smallvec::SmallVec;

use super::{Committer, Goal, Obstacle, Proposal};
use crate::queue::{Owner, RowHash};

/// The locks that a transaction needs, and has not taken.
#[derive(Default)]
pub(crate) struct NotedLocks {
    pub rows: SmallVec<[RowHash; 2]>,
    /// Its own locks are no obstacle.
    pub owner: Option<Owner>,
}

impl Committer<'_> {
    /// Runs under all the latches, once the reads have been found to stand. A later obstacle may
    /// have it run again.
    pub(super) fn check_locks(self, proposal: &Proposal) -> Result<(), Obstacle> {
        let (shared, NotedLocks { rows, owner }) = (self.shared(), &proposal.locks);
        let is_locked = proposal.goal == Goal::Apply
            && shared.queues.may_be_held(rows)
            && (shared.queue_master() != self.0.me() || shared.queues.protects_any(rows, *owner));
        if is_locked { Err(Obstacle::Locked) } else { Ok(()) }
    }
}
