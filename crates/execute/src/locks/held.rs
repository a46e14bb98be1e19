//! The locks of one transaction, across its attempts.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use conclave_locks::{Claim, Grants, Locker, Release};
use conclave_plan::memory::Charge;
use conclave_plan::stop::{Abort, Flow, Stop, error};
use conclave_transaction::{Claimant, Lock, Notes, SessionId, TreeId};
use serde::{Deserialize, Serialize};

use super::intents::Intents;
use super::readers::{GivenNotice, Reader};
use crate::Engine;
use crate::replay::writes::AnsweredWrites;

/// What one real lock takes, in its note, its ledger and its master's table.
pub(super) const LOCK_BYTES: usize = 512;

/// A bulk transaction can meet a new hold in each run. A cycle that outlasts so many rests on the locks that its client knows of.
const FRESH_STARTS_MAX: u8 = 16;

#[derive(Default)]
pub struct TransactionLocks {
    /// Absent for work that takes no locks, such as a part of a query.
    session: Option<SessionId>,
    /// Shared with whoever must keep the locks while a commit is in doubt.
    locker: Option<Arc<Locker>>,
    /// On a hub, the number of the origin's locker, to which its own hands what the client is told of.
    pub principal: Option<u64>,
    /// Its client knows of some lock.
    pub are_told: bool,
    /// On a hub: a wait has been put off, so its locker may still be in a queue.
    pub is_put_off: bool,
    /// On a hub: the wait that has been put off is that of its `COMMIT`.
    pub is_queued_to_commit: bool,
    /// Once it may hold a row, it must not rest with it.
    pub(super) has_asked_for_rows: bool,
    /// Since answers last left, it has let go in a deadlock, which may not be over.
    pub(super) has_yielded: bool,
    /// The locks on tables that it was asking for in such a deadlock.
    pub(super) contested_tables: Vec<Claim>,
    /// The token of the table lock that it has begun to wait for, until it has seen that go.
    awaited_table_lock: Option<u64>,
    /// How often, since answers last left, another holder has let it yield once more.
    fresh_starts: u8,
    pub(super) intents: Option<Box<Intents>>,
    pub(super) forgoes_intents: bool,
    pub(super) line: Option<Box<super::line::Place>>,
    pub(super) turn: Option<Box<super::turns::Place>>,
    released: Release,
    pub choices: LockChoices,
    charge: Charge,
    reader: Option<Arc<Reader>>,
    pub(super) notice: Option<GivenNotice>,
    /// The tables that have had no readers since the table lock with that token, each with the statement that locks it.
    pub(super) cleared: Vec<(u32, TreeId, Option<u64>)>,
}

/// What a replay must repeat, although no answer need show it.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LockChoices {
    /// The rows that were free for one that would not wait, each as a statement's number and a hash.
    taken: BTreeSet<(u32, u64)>,
    pub(crate) writes: AnsweredWrites,
    /// The tables that it has read while open, each with the first statement that did.
    pub(super) read: Vec<(u32, TreeId)>,
}

impl LockChoices {
    fn entry(statement: u32, lock: &Lock) -> (u32, u64) {
        (statement, rustc_hash::FxBuildHasher.hash_one(lock))
    }

    pub(super) fn note_taken(&mut self, statement: u32, lock: &Lock) {
        self.taken.insert(Self::entry(statement, lock));
    }

    pub(super) fn was_taken(&self, statement: u32, lock: &Lock) -> bool {
        self.taken.contains(&Self::entry(statement, lock))
    }

    /// For the choices of an attempt whose answers never left.
    pub fn forget_after(&mut self, statement: u32) {
        if self.taken.last().is_some_and(|last| last.0 > statement) {
            self.taken.split_off(&(statement + 1, 0));
        }
    }
}

impl TransactionLocks {
    pub fn new(session: SessionId) -> Self {
        Self { session: Some(session), ..Self::default() }
    }

    pub fn session(&self) -> SessionId {
        self.session.expect("only a session's transaction takes locks")
    }

    pub fn locker(&self) -> Option<&Arc<Locker>> {
        self.locker.as_ref()
    }

    #[inline]
    pub fn takes_turns(&self) -> bool {
        self.turn.is_some()
    }

    pub fn make_locker(&mut self, engine: &Engine) -> &Arc<Locker> {
        let session = self.session();
        self.locker.get_or_insert_with(|| Arc::new(engine.locks().for_transaction(session)))
    }

    pub fn claimant(&self) -> Claimant {
        let locker = self.locker.as_ref().map(|locker| locker.number());
        Claimant { session: self.session(), locker, principal: self.principal }
    }

    pub(super) fn pay_for(&mut self, count: usize, engine: &Engine) -> Flow<()> {
        self.charge.resize(count * LOCK_BYTES, engine).map_err(|_| {
            let error = error!(PROGRAM_LIMIT_EXCEEDED, "there is no memory for {count} locks");
            Stop::Abort(Abort::Lost(
                error.with_hint("Lock fewer rows in each transaction, or lock the table."),
            ))
        })
    }

    pub(super) fn note_release(&mut self, release: Release) {
        self.released = std::mem::take(&mut self.released).and(release);
    }

    /// In a cycle of waits, gives up what its client does not know of, if that may help. It must then run again.
    pub(super) fn yield_untold(&mut self, keeps_table_locks: bool) -> bool {
        // The cycle may rest on a pass, or on a lock that only a lost attempt has needed.
        let may_help = |it: &&Arc<Locker>| {
            it.has_untold() && !((self.are_told || keeps_table_locks) && self.has_yielded)
        };
        let Some(locker) = self.locker.as_ref().filter(may_help) else { return false };
        self.note_release(locker.release_untold());
        self.has_yielded = true;
        true
    }

    /// Letting go for one holder says nothing of whether it would help with the next.
    pub(super) fn note_awaited_table_lock(&mut self, token: Option<u64>) {
        let earlier = std::mem::replace(&mut self.awaited_table_lock, token);
        let is_another = earlier.is_some() && earlier != token;
        if is_another && self.has_yielded && self.fresh_starts < FRESH_STARTS_MAX {
            self.fresh_starts += u8::from(self.are_told);
            self.has_yielded = false;
        }
    }

    /// Gives up what only lost attempts have taken.
    pub(super) fn release_unnoted(&mut self, notes: &Notes) {
        if let Some(locker) = self.locker.as_ref().filter(|it| it.has_untold()) {
            self.note_release(locker.release_unnoted(notes.all()));
        }
    }

    /// Keeps just the locks of these notes, which are real, and whose answers are about to leave.
    pub fn settle(&mut self, notes: &mut Notes) {
        assert!(notes.are_real(), "invariant 14: an answer leaves under a lock that is only noted");
        if let Some(locker) = &self.locker {
            self.note_release(locker.settle(&notes.all()[notes.told..], notes.told == 0));
        }
        (notes.told, self.has_yielded) = (notes.len(), false);
        self.contested_tables.clear();
        self.fresh_starts = 0;
        self.are_told |= !notes.is_empty();
    }

    /// On a hub that has settled: gives its locks to the origin. Returns nothing if they must be taken again.
    pub async fn hand_over(&self) -> Option<Grants> {
        let Some(locker) = &self.locker else { return Some(Grants::default()) };
        locker.hand_over(self.principal.expect("what stays open has a locker at its origin")).await
    }

    /// Takes what a hub has handed over. Returns false if some are lost, so that its answers are void.
    pub fn accept(&mut self, grants: Grants, engine: &Engine) -> bool {
        self.are_told |= !grants.is_empty();
        self.has_asked_for_rows |= grants.has_rows();
        self.make_locker(engine).accept(grants)
    }

    /// Has this instance know of the tables that the choices say it has read.
    pub fn list_as_reader(&mut self, engine: &Engine) {
        if self.reader.is_none() && !self.choices.read.is_empty() {
            self.reader = Some(engine.readers().add(self.session()));
        }
        self.forget_readings_after(u32::MAX);
    }

    pub(crate) fn forget_readings_after(&mut self, statement: u32) {
        self.choices.read.retain(|it| it.0 <= statement);
        if let Some(reader) = &self.reader {
            self.note_release(reader.set_tables(self.choices.read.iter().map(|it| it.1)));
        }
    }

    /// For a transaction that has ended. If its commit is in doubt, they go when that is over.
    pub fn release_all(&mut self) {
        (self.notice, self.intents, self.line, self.turn) = Default::default();
        if let Some(reader) = self.reader.take() {
            self.choices.read.clear();
            self.note_release(reader.set_tables(std::iter::empty()));
        }
        if let Some(locker) = self.locker.take().and_then(Arc::into_inner) {
            self.note_release(locker.release_all());
        }
    }

    /// What must have arrived before the client is answered, or it could find a lock taken that it knows to be free.
    pub fn take_releases(&mut self) -> Release {
        std::mem::take(&mut self.released)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As on a hub, which hands its choices to the origin.
    #[test]
    fn readings_are_forgotten_where_no_reader_is_listed() {
        let mut locks = TransactionLocks::default();
        locks.choices.read = vec![(1, TreeId::ROOT), (2, TreeId::REGISTRY)];
        locks.forget_readings_after(1);
        assert_eq!(locks.choices.read, [(1, TreeId::ROOT)]);
    }
}
