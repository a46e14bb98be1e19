//! A bulk change locks no rows, so that an upload stops no payments. It still respects the locks of others.
//!
//! Just before its commit it closes the gates of the trees that it has changed, which stops new grants there, and
//! compares the locks behind them with its changes. If any overlap, it lets go and waits for those.

use conclave_locks::{Claim, Manner, Modes};
use conclave_plan::stop::Flow;
use conclave_transaction::{Error, Lock, LockKind, LockMode, Note, Notes, Tenure};

use crate::locks::taking::Locking;

impl Locking<'_, '_> {
    /// For a bulk transaction that holds its tables. Returns the notes for the transaction that commits it, or else the passes
    /// that it must first [wait for](Self::await_passes).
    pub async fn clear_way_for_bulk_transaction(&mut self) -> Flow<Result<Notes, Vec<Claim>>> {
        let locker = self.executor.work.locks.make_locker(self.executor.engine).clone();
        let mut notes = Notes::default();
        self.executor.work.transaction.notes().pending().for_each(|note| notes.add(note.clone()));
        let passes =
            Vec::from_iter(notes.pending().map(|it| Claim::pass(it.lock.clone(), it.mode)));
        let manner = Manner { only_tries: true, jumps_queue: true, may_yield: false };
        let outcome = locker.take(&passes, manner).await;
        if self.judge_outcome(outcome)?.is_none() {
            return Ok(Err(passes));
        }
        let mut trees = self.executor.work.transaction.changed_trees();
        trees.retain(|&tree| !self.executor.work.is_fresh(tree));
        trees.extend(&self.executor.work.bulk_transaction().unlocked_parents);
        let mut overlaps = Vec::new();
        for &tree in &trees {
            for held in locker.close_gate(tree).await.map_err(|_| Error::Unavailable)? {
                let mode = self.mode_of_change(&held.lock).await?;
                let opposed = mode.filter(|&mode| held.modes.opposes(Modes::pass(mode)));
                overlaps.extend(opposed.map(|mode| Claim::pass(held.lock, mode)));
            }
            notes.add(Note {
                lock: Lock::gate(tree),
                mode: LockMode::Exclusive,
                tenure: Tenure::Momentary,
            });
        }
        if !overlaps.is_empty() {
            self.executor.engine.runtime().probe("sql: a bulk change met another's lock");
            return Ok(Err(overlaps));
        }
        notes.claimant = Some(self.executor.work.locks.claimant());
        Ok(Ok(notes))
    }

    /// The mode in which the bulk transaction would have locked this, if it did so row by row.
    async fn mode_of_change(&mut self, lock: &Lock) -> Flow<Option<LockMode>> {
        // It has not kept which of so many rows it refers to.
        let may_refer = self.executor.work.bulk_transaction().unlocked_parents.contains(&lock.tree);
        Ok(match self.executor.work.transaction.own_entry(lock.tree, &lock.key).await? {
            Some(Some(_)) => Some(LockMode::FOR_NO_KEY_UPDATE),
            Some(None) => Some(LockMode::FOR_UPDATE),
            None => (may_refer && lock.kind == LockKind::Row).then_some(LockMode::FOR_KEY_SHARE),
        })
    }

    /// For a bulk transaction that has not committed after all. It keeps the passes for its next attempt.
    pub async fn await_passes(&mut self, passes: &[Claim]) -> Flow<()> {
        self.executor.work.locks.make_locker(self.executor.engine).open_gates();
        self.take(passes, false).await.map(drop)
    }
}
