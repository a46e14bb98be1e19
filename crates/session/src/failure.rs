//! What a session is left with when its transaction is lost, and how it answers until that is ended (invariant 17).

use std::mem::replace;

use conclave_execute::Engine;
use conclave_plan::protocol::{Client, Response};
use conclave_plan::stop::{Abort, Stop, blames_a_failure, not_serving};
use conclave_runtime::{Bug, Instant};
use conclave_syntax::ast::TransactionControl::{Commit, RollbackTo};
use conclave_transaction::Error;
use conclave_value::{SqlError, SqlState};

use crate::script::{Ending, Script};
use crate::step::Step;
use crate::{Progress, Session, State, command};

/// Whether it ends a statement that waits or runs. Any other loss might as well have come at the commit.
pub(super) fn is_interruption(error: &SqlError) -> bool {
    [SqlState::QUERY_CANCELED, SqlState::LOCK_NOT_AVAILABLE, SqlState::DEADLOCK_DETECTED]
        .contains(&error.state)
}

impl Session {
    /// Returns also whether the instance could not serve the request, which `began` then.
    pub(super) fn reason_of_loss(
        &mut self,
        engine: &Engine,
        script: &Script,
        stop: Stop,
        began: Instant,
    ) -> (SqlError, bool) {
        let stop = script.blame_interruption(stop, self.identity.canceller.reason());
        let error = match (stop, script.new_steps()) {
            // Its replay had been interrupted before.
            (Stop::Abort(Abort::Interrupted(_)), [Step::Fail(first), ..])
                if is_interruption(first) =>
            {
                first.clone()
            }
            (stop, _) => stop.into_error(),
        };
        let error = script.work.admit_outside_effect(error);
        let mut error = script.work.explained(script.work.redacted(error));
        let is_refusal = blames_a_failure(&error);
        if is_refusal
            && let [Step::Continue(.., commits)] = script.steps[..]
            && !engine.runtime().planted(Bug("RoutineIsRefusedAfterCommit"))
        {
            error = self.refusal_of_a_part(error, commits);
        }
        self.was_blocked =
            is_refusal && engine.runtime().now() - began >= engine.settings().request_limit / 2;
        if self.was_blocked {
            script.work.locks.locker().inspect(|locker| locker.dismiss_waiters());
        }
        (error, is_refusal)
    }

    /// A routine has made so many `commits`, so its client must not take it that nothing has happened.
    #[cold]
    fn refusal_of_a_part(&self, error: SqlError, commits: u64) -> SqlError {
        if self.identity.canceller.reason().is_none_or(|it| it.state != error.state) {
            return Stop::from(Error::Unknown).into_error();
        }
        let message = format!(
            "canceling a routine after its commit number {commits}, because this instance is stopping"
        );
        SqlError::new(SqlState::QUERY_CANCELED, message).with_hint(
            "Nothing after that commit has taken effect. Do the rest on another instance.",
        )
    }

    /// For a `SAVEPOINT`, `RELEASE` or `ROLLBACK TO` that has failed. Drivers send those of their own accord, and do not
    /// expect that: they would go back to an earlier savepoint of the name, or commit a block that has failed.
    pub(super) async fn lose_savepoints(&mut self, error: SqlError, client: &mut dyn Client) {
        let misuses = [
            SqlState::INVALID_SAVEPOINT_SPECIFICATION,
            SqlState::IN_FAILED_SQL_TRANSACTION,
            SqlState::NO_ACTIVE_SQL_TRANSACTION,
        ];
        if misuses.contains(&error.state) || matches!(self.state, State::Idle) {
            return;
        }
        if let State::Open(engine, mut script) = replace(&mut self.state, State::Idle) {
            self.end_transaction(&engine, &mut script.work, Ending::Failed, client).await;
        }
        self.state = State::Failed(Some(error));
    }

    /// Answers steps that cannot be run, for want of an engine or of a sound transaction.
    pub(super) fn refuse(
        &mut self,
        engine: Option<&Engine>,
        steps: Vec<Step>,
        client: &mut dyn Client,
    ) -> Progress {
        let is_failed = matches!(self.state, State::Failed(_));
        let is_in_block = is_failed || matches!(self.state, State::Orphaned { is_explicit: true });
        let loss = match &self.state {
            State::Failed(loss) => loss.clone(),
            _ => Some(not_serving()),
        };
        // A Sync alone must not pass for the commit of an implicit transaction that was lost.
        let mut failed = steps.is_empty().then(|| (0, not_serving()));
        for (position, step) in steps.iter().enumerate() {
            let refusal = match (step, step.control()) {
                (Step::Fail(error), _) if engine.is_some() => error.clone(),
                (Step::Fail(_), _) => not_serving(),
                (Step::Execute(_), Some(Commit | RollbackTo(_))) if let Some(loss) = &loss => {
                    loss.clone().with_hint("The whole transaction is lost. Run it again.")
                }
                (Step::Execute(_), Some(RollbackTo(name))) => command::no_such_savepoint(name),
                // Pools send it to see whether a connection is of any use.
                _ if step.is_empty_query() && engine.is_none() => not_serving(),
                _ if is_in_block && step.is_way_out() => {
                    step.answer_without_transaction(client);
                    continue;
                }
                _ if is_failed && engine.is_some() => command::in_failed_transaction(),
                _ => not_serving(),
            };
            failed = Some((position, refusal));
            break;
        }
        let is_reached = |position| failed.as_ref().is_none_or(|(failed, _)| position <= *failed);
        let has_ended = steps.iter().position(Step::ends_transaction).is_some_and(is_reached);
        self.state = match &failed {
            _ if has_ended || !is_in_block => State::Idle,
            Some(_) => State::Failed(loss),
            None => replace(&mut self.state, State::Idle),
        };
        let is_refusal = failed.as_ref().is_some_and(|(_, error)| blames_a_failure(error));
        let failed = failed.map(|(position, error)| {
            client.send(Response::Error(error));
            position
        });
        Progress { failed, is_refusal, ..Progress::default() }
    }
}
