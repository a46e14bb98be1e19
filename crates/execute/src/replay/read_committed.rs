//! `READ COMMITTED`, for the sessions to which an administrator has given it as their default, and for
//! transactions that ask for it and cannot write.
//!
//! Once a statement is answered, what it has read need not stand any more: the rows that it has changed are locked.
//! A conflict then has only the new statements run again. Whatever needs a replay of the whole transaction, such as
//! becoming a bulk transaction, still gets one, and fails with 40001 if an earlier answer would differ.
//!
//! Until it writes, each request begins the transaction below anew. A cursor keeps the snapshot that it was opened on.

use std::sync::Arc;

use conclave_plan::catalog::Catalog;
use conclave_plan::stop::{Flow, RetryCause};
use conclave_transaction::{KeptSnapshot, TreeId};

use super::effects::BeforeStep;
use crate::Engine;
use crate::answers::Digest;
use crate::executor::{Executor, HeldCursors, Portal};
use crate::retry::Loss;
use crate::work::{Mark, Work};

/// With writes there is no measure against the next conflict, so after these it is left to a replay.
const ATTEMPTS_WITH_WRITES: u32 = 32;

/// How things stood before the new statements.
pub struct StatementStart {
    mark: Mark,
    before: BeforeStep,
    answers: (Option<Digest>, usize),
    statement: u32,
    /// Nothing in the transaction below has to be kept.
    is_empty: bool,
    /// Those that have not failed.
    portals: usize,
    held_cursors: Option<HeldCursors>,
    attempts: u32,
}

/// What a transaction goes by, while one of its cursors reads another snapshot.
pub struct Present(Option<KeptSnapshot>, Arc<Catalog>);

impl Work {
    /// Must precede the new statements of an open transaction. Returns nothing if they cannot run again by themselves.
    pub async fn forget_answered_reads(&mut self, engine: &Engine) -> Flow<Option<StatementStart>> {
        // A change of schema rests on the rows that it has checked, and a deferred update on rows that are not locked.
        if !self.is_read_committed()
            || !self.attempt.is_mode_fixed
            || self.is_bulk_transaction()
            || self.attempt.catalog.is_private
            || self.transaction.notes().has_deferred_rows()
        {
            return Ok(None);
        }
        // All the rows of a cursor are of one instant, so those that it has given must stand until it has read the rest.
        if self.attempt.portals.iter().any(|it| it.stored.is_none() && it.frame.snapshot.is_none())
        {
            return Ok(None);
        }
        let is_empty = !self.transaction.has_writes();
        if is_empty {
            self.transaction.rewind_keeping_notes();
            self.strategy = self.strategy.for_new_statements();
            (self.history.has_asked_for_snapshot, self.history.expects_writes) = (false, false);
            self.attempt.effects.old_reads = None;
            self.renew_catalog(engine).await?;
        } else {
            self.transaction.forget_reads_of_other_rows();
        }
        Ok(Some(self.statement_start(is_empty, 0)))
    }

    async fn renew_catalog(&mut self, engine: &Engine) -> Flow<()> {
        self.forget_catalog(engine);
        while let Err(stop) = self.read_catalog(engine).await {
            // The schema has changed once more meanwhile.
            if !stop.is_conflict() {
                return Err(stop);
            }
            self.tape.spending.lose_attempt()?;
            let notes = std::mem::take(self.transaction.notes_mut());
            self.transaction.rewind();
            *self.transaction.notes_mut() = notes;
            self.forget_catalog(engine);
        }
        self.attempt.renewed_catalog = Some(self.attempt.catalog.clone());
        Ok(())
    }

    /// Must precede reading on in the portal, and [`Self::return_to`] must follow that.
    pub async fn enter_snapshot_of(&mut self, portal: &Portal) -> Flow<Option<Present>> {
        let own = portal.frame.snapshot.clone().filter(|_| portal.stored.is_none());
        if own.is_none() {
            return Ok(None);
        }
        // Answers may leave meanwhile, and on a snapshot nothing is validated.
        Box::pin(self.transaction.confirm_midway()).await?;
        Ok(Some(self.exchange(Present(own, portal.catalog.clone()))))
    }

    pub fn return_to(&mut self, present: Option<Present>) {
        present.into_iter().for_each(|it| drop(self.exchange(it)));
    }

    fn exchange(&mut self, Present(snapshot, catalog): Present) -> Present {
        let old =
            Present(self.transaction.exchange_snapshot(snapshot), self.attempt.catalog.clone());
        self.go_by(catalog);
        self.follow_path();
        old
    }

    fn statement_start(&mut self, is_empty: bool, attempts: u32) -> StatementStart {
        let (before, answers, statement) =
            (self.before_step(), self.answers.mark(), self.attempt.statement);
        let (portals, held_cursors) = (
            self.attempt.portals.iter().filter(|it| it.failure.is_none()).count(),
            self.attempt.held_cursors.clone(),
        );
        StatementStart {
            mark: self.mark(),
            before,
            answers,
            statement,
            is_empty,
            portals,
            held_cursors,
            attempts,
        }
    }

    /// Whether it can go back to `start` after an attempt that has ended for this `cause`, rather than to its first step.
    pub fn can_repeat_statements(
        &self,
        engine: &Engine,
        start: &StatementStart,
        cause: RetryCause,
    ) -> bool {
        let is_of_rows = !cause.is_conflict()
            || self.transaction.changed_tree().is_some_and(|it| !TreeId::FIXED.contains(&it));
        // One that was being read to its end is lost.
        let portals = self.attempt.portals.iter().filter(|it| it.statement <= start.statement);
        let portals = portals.filter(|it| it.failure.is_none());
        (start.is_empty || (is_of_rows && start.attempts < ATTEMPTS_WITH_WRITES))
            && self.is_read_committed()
            && portals.count() == start.portals
            && self.tape.has_only_draws()
            && !self.attempt.catalog.is_private
            && !self.is_long_writer(engine)
            && self.answers.can_take_back(start.answers)
    }

    /// Goes back to `start`.
    pub(crate) async fn repeat_statements(
        &mut self,
        engine: &Engine,
        start: &mut StatementStart,
        loss: Loss,
    ) -> Flow<()> {
        engine.runtime().probe("sql: ran only the new statements again");
        assert!(self.answers.take_back(start.answers), "invariant 2: an answer is given twice");
        self.roll_back_to(&start.mark);
        self.forget_step(start.before.clone());
        self.attempt.statement = start.statement;
        self.attempt.held_cursors.clone_from(&start.held_cursors);
        self.locks.choices.forget_after(start.statement);
        if start.is_empty {
            let notes = std::mem::take(self.transaction.notes_mut());
            match loss {
                Loss::Defeat => self.transaction.restart().await?,
                Loss::Free | Loss::Counted => self.transaction.rewind(),
            }
            *self.transaction.notes_mut() = notes;
            self.renew_catalog(engine).await?;
        } else {
            self.transaction.forget_reads_of_other_rows();
        }
        *start = self.statement_start(start.is_empty, start.attempts + 1);
        Ok(())
    }
}

impl Executor<'_> {
    /// Not one whose functions must see the latest rows, or may write.
    pub(super) fn may_leave_behind(&self, Portal { plan, frame, stored, .. }: &Portal) -> bool {
        let attempt = &self.work.attempt;
        // Before a write it would have to be read ahead.
        let never_writes = attempt.began_read_only && attempt.configuration.is_read_only;
        self.work.is_read_committed()
            && frame.snapshot.is_none()
            && stored.is_none()
            && (never_writes || self.reach().may_read_ahead(plan))
            && self.reach().may_read_an_old_snapshot(plan)
            && !self.reach().may_write(&plan.uses.routines)
    }

    #[inline]
    pub(super) fn give_cursors_their_snapshot(&mut self) {
        for position in 0..self.work.attempt.portals.len() {
            if self.work.is_report() && self.may_leave_behind(&self.work.attempt.portals[position])
            {
                self.work.attempt.portals[position].frame.snapshot =
                    self.work.transaction.keep_snapshot();
            }
        }
    }

    /// Must precede the commit. A bulk transaction that bars readers has its place in history already, and checks nothing that it
    /// has read. So nobody who has read its table without its writes may commit before it (invariant 4).
    pub(super) async fn outwait_exclusive_locks_on_forgotten_reads(&mut self) -> Flow<()> {
        let (transaction, catalog) = (&self.work.transaction, self.catalog());
        if !transaction.has_writes()
            || transaction.forgotten_trees().is_empty()
            || self.work.is_bulk_transaction()
        {
            return Ok(());
        }
        // Its own catalog would take this for a listing.
        let latest = self.engine.latest_catalog();
        let exclusive_lock = (latest.tables())
            .filter(|table| table.trees().any(|it| transaction.forgotten_trees().contains(&it)))
            .filter_map(|table| catalog.table_lock_on(table.storage_id()))
            .find(|&table_lock| self.exclusive_locks(table_lock));
        match exclusive_lock {
            Some(table_lock) => self.holding().wait_out(table_lock).await,
            None => Ok(()),
        }
    }
}
