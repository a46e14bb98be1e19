//! What a statement can ask about the client's request: when it began, and its text.

use std::sync::Arc;

use bytes::Bytes;
use conclave_plan::catalog::require_finalized;
use conclave_plan::stop::{Flow, RetryCause, Stop, unsupported};
use conclave_runtime::Bug;
use conclave_value::{Value, timestamp_of};

use super::Executor;

/// What the client has sent for the step that is running.
#[derive(Default)]
pub enum Running {
    /// A hub does not get the text of a simple query, and a step that resumes a portal has none.
    #[default]
    Unknown,
    Prepared(Arc<dyn AsRef<str> + Send + Sync>),
    /// All its statements.
    Query(Arc<Bytes>),
    /// A procedure goes on after its `COMMIT`.
    Continued,
}

/// When the latest `Execute` began that was not the first of its request.
#[derive(Clone, Copy)]
pub(crate) struct StartOfStep {
    time: i64,
    /// The locks of the steps before it were only noted, so PostgreSQL might still have been waiting for those.
    may_be_early: bool,
}

impl Executor<'_> {
    /// Must precede each new `Execute` that follows another statement of its request. It has a time of its own.
    #[inline]
    pub async fn time_step(&mut self) -> Flow<()> {
        let is_timed = self.work.request.times_its_steps;
        if is_timed {
            Box::pin(self.locking().before_draw()).await?;
        }
        let (work, clock) = (&mut *self.work, self.engine.database().clock());
        let start = &mut work.attempt.effects.start_of_step;
        let before = start.map(|it| it.time).max(work.request.arrived).unwrap_or(work.context.now);
        *start = Some(StartOfStep {
            time: timestamp_of(clock.shown_time()).max(before + 1),
            may_be_early: !is_timed && !work.transaction.notes().are_real(),
        });
        Ok(())
    }

    /// Must precede the first new step.
    #[inline]
    pub fn begin_new_steps(&mut self) {
        self.work.attempt.effects.start_of_step = None;
    }

    pub(super) fn statement_time(&mut self) -> Flow<i64> {
        require_finalized(self.work.transaction.level(), "statement_timestamp()")?;
        if let Running::Continued = self.running {
            unsupported!("statement_timestamp() after a procedure's COMMIT");
        }
        let work = &mut *self.work;
        let is_new = self.replay_patience.is_none() && !work.answers.is_replaying();
        let (statement, start) = (work.attempt.statement, work.attempt.effects.start_of_step);
        let may_run_again = work.history.is_replayable && !work.is_bulk_transaction();
        match (start, work.request.arrived) {
            (_, Some(arrived)) if self.engine.runtime().planted(Bug("ReplayHasLatestArrival")) => {
                return Ok(arrived);
            }
            _ if !is_new => {}
            (Some(StartOfStep { may_be_early: true, .. }), _) if may_run_again => {
                work.request.times_its_steps = true;
                return Err(Stop::Retry(RetryCause::StatementTime));
            }
            (Some(StartOfStep { time, .. }), _) => {
                // A statement keeps the time that its first rows have left with.
                let has_answered = work.request.answered_steps == work.attempt.step;
                work.tape.draws.note_arrival(statement, time, !has_answered);
            }
            (None, Some(arrived)) => work.tape.draws.note_arrival(statement, arrived, false),
            (None, None) => {}
        }
        Ok(work.tape.draws.arrival_of(statement).unwrap_or(work.context.now))
    }

    pub(super) fn current_query(&self) -> Flow<Value> {
        if let Running::Prepared(text) = &self.running {
            return Ok(Value::text((**text).as_ref()));
        }
        self.identity()?;
        match &self.running {
            Running::Query(text) => Ok(Value::text(&*String::from_utf8_lossy(text))),
            _ => unsupported!("current_query() in a portal that is resumed, or after a COMMIT,"),
        }
    }
}
