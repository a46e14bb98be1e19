//! A transaction's noted locks, and what it must know of the real ones that the layer above takes for it.

use std::collections::BTreeSet;

use conclave_runtime::Bug;

use super::Transaction;
use super::proof::EarlyProof;
use crate::commit::Proposal;
use crate::{Claimant, Error, Lock, LockMode, Note, Notes, ReadMark, Tenure, TreeId};

/// While a contended row is held, its holder's next statement should not wait behind those of others.
const ALERT_THREADS: usize = 3;

/// What outlasts an attempt.
#[derive(Default)]
pub(crate) struct Locking {
    pub holds_locks: bool,
    /// It has answered its client while it was open, and so holds its locks for round trips.
    pub(super) has_conversed: bool,
    has_waited: bool,
    times_overtaken: u32,
    forgotten_trees: BTreeSet<TreeId>,
    pub(super) longest_wait: Option<std::time::Duration>,
    pub(super) proof: EarlyProof,
}

impl Transaction {
    #[inline]
    pub fn notes(&self) -> &Notes {
        &self.attempt.proposal.locks
    }

    #[inline]
    pub fn notes_mut(&mut self) -> &mut Notes {
        &mut self.attempt.proposal.locks
    }

    /// While there is a claimant, a commit or a confirmation fails with `Locked` if another may hold a noted lock.
    #[inline]
    pub fn check_notes_for(&mut self, claimant: Option<Claimant>) {
        if claimant.is_some() && !self.notes().are_real() {
            assert!(
                !self.is_on_snapshot(),
                "invariant 1: a snapshot has no instant to check notes at"
            );
            self.attempt.unconfirmed = true;
        }
        self.notes_mut().claimant = claimant;
    }

    /// Has the commit wait for all who have written or locked in the table with this tree.
    pub fn outwait_lockers_of(&mut self, tree: TreeId) {
        let (lock, mode) = (Lock::table(tree), LockMode::Exclusive);
        self.notes_mut().defer(Note { lock, mode, tenure: Tenure::Momentary });
    }

    /// The same for all who share its definition.
    pub fn outwait_sharers_of(&mut self, tree: TreeId) {
        let (lock, mode) = (Lock::definition(tree), LockMode::AccessExclusive);
        self.notes_mut().defer(Note { lock, mode, tenure: Tenure::Momentary });
    }

    /// Must precede taking a real lock. Its answers then set the pace for others, so they wait for no more than they must.
    pub fn note_holding(&mut self) {
        let shared = &self.database.0;
        self.locking.holds_locks = true;
        shared.committing.last_writes.keep_for_a_while(&shared.pages);
    }

    /// Must follow a wait for a lock's holder. That time was not lost to conflicts, and the origin's proof may be older.
    pub fn note_wait_for_holder(&mut self) {
        (self.locking.has_waited, self.conflicting_since) = (true, None);
        self.locking.proof.is_left_to_origin &=
            self.database.0.runtime.planted(Bug("ProofOutlastsLockWait"));
    }

    /// Whether it has had to wait for a lock, so that others are probably waiting for it in turn.
    pub fn is_awaited(&self) -> bool {
        self.locking.has_waited
    }

    pub(crate) fn note_activity(&mut self) {
        if self.is_awaited() {
            self.database.0.runtime.stay_alert(ALERT_THREADS);
        }
    }

    /// For an attempt that has drawn a value under a noted lock, which another has had since.
    pub fn note_overtaken(&mut self) -> Error {
        self.database.0.runtime.probe("transaction: a draw lay outside its lock's tenure");
        self.locking.times_overtaken += 1;
        Error::Conflict
    }

    pub fn times_overtaken(&self) -> u32 {
        self.locking.times_overtaken
    }

    /// Must accompany the delete of a row that goes on under another key. Others' cursors would take it for gone.
    pub fn note_new_key(&mut self, tree: TreeId) {
        if !self.attempt.proposal.rekeyed.contains(&tree) {
            self.attempt.proposal.rekeyed.push(tree);
        }
    }

    /// Has `action` done once this attempt's writes are durable, and only then.
    pub fn when_durable(&mut self, action: impl FnOnce() + Send + Sync + 'static) {
        self.attempt.proposal.when_durable = Some(Box::new(action));
    }

    /// Forgets all that it has read, but for the fixed trees and the keys that it writes.
    pub fn forget_reads_of_other_rows(&mut self) {
        let Proposal { reads, writes, .. } = &mut self.attempt.proposal;
        let trees = reads.wants().map(|it| it.tree).filter(|it| !TreeId::FIXED.contains(it));
        self.locking.forgotten_trees.extend(trees);
        reads.keep_only(|tree, key| {
            TreeId::FIXED.contains(&tree) || writes.get(tree, key, None).is_some()
        });
        (self.attempt.changed_tree, self.attempt.leaves_scanned) = (None, 0);
    }

    /// For a tree that it is about to read, on a snapshot or in an attempt that it will not keep.
    pub fn expect_to_forget_reads_of(&mut self, tree: TreeId) {
        self.locking.forgotten_trees.insert(tree);
    }

    /// Those whose rows need not stand any more. They still count for its premise.
    pub fn forgotten_trees(&self) -> &BTreeSet<TreeId> {
        &self.locking.forgotten_trees
    }

    /// Makes a new transaction of one that has no writes, but for its locks.
    pub fn rewind_keeping_notes(&mut self) {
        assert!(!self.has_writes(), "invariant 1: a part of a transaction is dropped");
        let notes = std::mem::take(self.notes_mut());
        self.rewind();
        self.forget_conflicts();
        (*self.notes_mut(), self.will_write) = (notes, false);
    }

    pub fn mark_reads(&self) -> ReadMark {
        self.attempt.proposal.reads.mark()
    }

    /// Only speed may rest on this.
    pub fn rows_read_between(
        &self,
        (from, to): (ReadMark, ReadMark),
    ) -> impl Iterator<Item = (TreeId, &[u8])> + Clone {
        self.attempt.proposal.reads.rows_between(from, to)
    }

    /// For reads on which nothing rests: neither an answer, nor a write. They need not stand at the commit.
    pub fn forget_reads_since(&mut self, mark: ReadMark) {
        self.attempt.proposal.reads.truncate(mark);
    }
}
