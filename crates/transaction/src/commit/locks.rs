//! The check of a proposal's locks, under its latches.

use super::{Committer, Obstacle, Proposal};
use crate::LockVerdict;

impl Committer<'_> {
    /// Runs under all the latches, once the reads have been found to stand. A later obstacle may have it run again.
    ///
    /// The proposal must have its timestamp by now, since whoever takes one of the locks next may take a timestamp at once.
    pub(super) fn check_locks(self, proposal: &mut Proposal) -> Result<(), Obstacle> {
        match proposal.locks.check(self.shared().lock_check.get().map(|it| &**it)) {
            LockVerdict::Admitted => Ok(()),
            LockVerdict::Locked => Err(Obstacle::Locked),
            LockVerdict::Overtaken => Err(Obstacle::Overtaken),
            LockVerdict::Abandoned => Err(Obstacle::Orphaned),
        }
    }
}
