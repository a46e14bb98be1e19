//! `READ COMMITTED`, for the sessions to which an administrator has given it as their default.
//!
//! Once a statement is answered, what it has read need not stand any more: the rows that it has changed are locked.
//! A conflict then has only the new statements run again. Whatever needs a replay of the whole transaction, such as
//! becoming a draft, still gets one, and fails with 40001 if an earlier answer would differ.

use conclave_plan::stop::Retry;
use conclave_plan::stop::{Flow, Stop};
use conclave_transaction::TreeId;

use super::effects::BeforeStep;
use crate::Engine;
use crate::answers::Digest;
use crate::work::{Mark, Work};

/// With writes there is no measure against the next conflict, so after these it is left to a replay.
const TRIES_WITH_WRITES: u32 = 32;

/// How things stood before the new statements.
pub struct StatementStart {
    mark: Mark,
    before: BeforeStep,
    answers: (Option<Digest>, usize),
    statement: u32,
    /// Nothing in the transaction below has to be kept.
    is_empty: bool,
    tries: u32,
}

impl Work {
    /// Must precede the new statements of an open transaction. Returns nothing if they cannot run again by themselves.
    pub async fn forget_answered_reads(
        &mut self,
        engine: &Engine,
        has_savepoints: bool,
    ) -> Flow<Option<StatementStart>> {
        // A change of schema rests on the rows that it has checked, and a deferred update on rows that are not locked.
        if !self.is_read_committed()
            || !self.attempt.is_mode_fixed
            || self.is_draft()
            || self.attempt.catalog.is_private
            || self.transaction.notes().has_deferred_rows()
        {
            return Ok(None);
        }
        let is_empty =
            !self.transaction.has_writes() && !has_savepoints && self.attempt.portals.is_empty();
        if is_empty {
            self.transaction.rewind_keeping_notes();
            (self.strategy.wants_snapshot, self.strategy.expects_writes) = (false, false);
            self.forget_catalog(engine);
            self.read_catalog(engine).await?;
        } else if self.transaction.is_on_snapshot()
            || self.attempt.portals.iter().any(|it| it.stored.is_none())
        {
            // All the rows of a cursor are of one instant, so those that it has given must stand until it has read the rest.
            return Ok(None);
        } else {
            self.transaction.forget_reads_of_other_rows();
        }
        Ok(self.attempt.portals.is_empty().then(|| self.statement_start(is_empty, 0)))
    }

    fn statement_start(&mut self, is_empty: bool, tries: u32) -> StatementStart {
        let (before, answers, statement) =
            (self.before_step(), self.answers.mark(), self.attempt.statement);
        StatementStart { mark: self.mark(), before, answers, statement, is_empty, tries }
    }

    /// Goes back to `start` after `stop`. Returns false if the whole transaction must run again instead.
    pub async fn retry_statements(
        &mut self,
        engine: &Engine,
        start: &mut StatementStart,
        stop: &Stop,
    ) -> Flow<bool> {
        let is_of_rows = match stop {
            Stop::Retry(Retry::Again) => true,
            Stop::Retry(Retry::Conflict) => {
                self.transaction.changed_tree().is_some_and(|it| !TreeId::FIXED.contains(&it))
            }
            _ => return Ok(false),
        };
        let may_retry = (start.is_empty || (is_of_rows && start.tries < TRIES_WITH_WRITES))
            && self.tape.has_only_draws()
            && !self.attempt.catalog.is_private
            && !self.is_long_writer(engine);
        if !may_retry || !self.answers.take_back(start.answers) {
            return Ok(false);
        }
        engine.runtime().probe("sql: ran only the new statements again");
        self.tape.spending.lose_attempt()?;
        self.roll_back_to(&start.mark);
        let writes = self.attempt.effects.order.writes;
        self.forget_step(start.before.clone());
        (self.attempt.statement, self.attempt.effects.order.writes) = (start.statement, writes);
        self.locks.choices.forget_after(start.statement);
        if start.is_empty {
            let notes = std::mem::take(self.transaction.notes_mut());
            match stop {
                Stop::Retry(Retry::Conflict) => self.transaction.restart().await?,
                _ => self.transaction.rewind(),
            }
            *self.transaction.notes_mut() = notes;
            self.forget_catalog(engine);
            self.read_catalog(engine).await?;
        } else {
            self.transaction.forget_reads_of_other_rows();
        }
        *start = self.statement_start(start.is_empty, start.tries + 1);
        Ok(true)
    }
}
