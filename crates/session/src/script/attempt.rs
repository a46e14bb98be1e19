//! One attempt at a transaction's steps, up to its commit or its confirmation.

use std::time::Duration;

use conclave_execute::answers::Digest;
use conclave_execute::catalog::{CatalogCommit, TemporaryChanges};
use conclave_execute::change::Changer;
use conclave_execute::executor::{Executor, Origin, timed_out};
use conclave_execute::locks::access::Patience;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity, routine};
use conclave_plan::catalog::Oid;
use conclave_plan::protocol::Response;
use conclave_plan::stop::{Abort, Decline, Detour, Flow, RetryCause, Stop};
use conclave_runtime::{Bug, Instant};
use conclave_syntax::ast::TransactionControl;
use conclave_transaction::{AccessSet, WaitLimits};
use conclave_value::SqlError;

use super::route::{is_given_up, wait_limits};
use super::{Ended, Ending, Phase, SLOW_ATTEMPT, Script, Site};
use crate::command::Block;
use crate::forward::{send_batch, send_catalog_change};
use crate::respond::fail_portal_of;
use crate::step::Step;

impl Script {
    #[inline]
    async fn prepare_attempt(
        &mut self,
        engine: &Engine,
        origin: Option<&mut Origin<'_>>,
        start: usize,
        access_set: &AccessSet,
    ) -> Flow<()> {
        origin.as_ref().inspect(|origin| self.allow_interruption(origin.identity));
        if self.work.locks.takes_turns() {
            let own = origin.map(Origin::reborrow);
            let mut executor = Executor::new(engine, &mut self.work, own, routine::call);
            Box::pin(executor.locking().await_turn()).await?;
        }
        let request = &mut self.work.request;
        request.ends_with_statement =
            self.closes && self.first == 0 && (self.steps.len() == 1 || request.is_one_statement);
        if start == 0 && !self.work.request.is_interactive && !self.work.wants_snapshot() {
            self.work.transaction.prefetch(access_set).await?;
        }
        if let Site::Forwarded(forwarded) = &self.site {
            // A snapshot need not have the commits of its chain, which have yet to be answered.
            if self.work.request.is_chained && self.work.will_read_snapshot() {
                return Err(Stop::declined(Decline::NeedsSnapshot));
            }
            self.work.read_catalog(engine).await?;
            forwarded.require_same_plans(
                engine,
                (&self.work.attempt.catalog, self.work.transaction.level()),
                &self.steps[start..],
            )?;
        }
        Ok(())
    }

    pub(super) async fn attempt(
        &mut self,
        engine: &Engine,
        mut origin: Option<&mut Origin<'_>>,
        start: usize,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        self.prepare_attempt(engine, origin.as_deref_mut(), start, access_set).await?;
        let own = origin.as_deref_mut().map(Origin::reborrow);
        let mut executor = Executor::new(engine, &mut self.work, own, routine::call);
        if start == 0 && executor.work.is_bulk_transaction() {
            Box::pin(prepare_bulk_transaction(&mut executor)).await?;
        }
        let (mut failed, mut mark) = (None, executor.work.answers.mark());
        let bulk_began = executor.work.is_bulk_transaction().then(|| engine.runtime().now());
        let (answered, new) = self.steps.split_at_mut(self.first);
        if start < self.first {
            let steps = (&mut answered[start..], &*new);
            Box::pin(replay(&mut self.block, steps, self.patience, &mut executor)).await?;
        }
        executor.begin_new_steps();
        let mut follows_statement = false;
        for (position, step) in new.iter_mut().enumerate() {
            executor.work.attempt.step = position;
            if position > 0 && step.setting().is_none() {
                self.patience = Patience::of(&executor.work.attempt.configuration);
            }
            executor.make_room_for_step().await?;
            executor.begin_step(None, start > 0);
            if follows_statement && step.has_own_time() {
                executor.time_step().await?;
            }
            follows_statement |= !step.is_framing();
            mark = executor.work.answers.mark();
            let standing = (true, self.has_savepoints);
            if let Err(stop) = take_step(&mut self.block, step, standing, &mut executor).await {
                Box::pin(fail_step(&mut self.block, stop, &mut executor)).await?;
                failed = Some(position);
                break;
            }
        }
        let commits = || self.block.ending(self.closes) == Ending::Committed;
        if commits() {
            executor.publish_deadline();
        }
        if self.block.has_duties(executor.work)
            && commits()
            && let Err(stop) = Box::pin(self.block.discharge(&mut executor)).await
        {
            // The last statement seems to fail, if the client has yet to hear of it. But all steps were run.
            let last = self.steps[self.first..].last().filter(|it| !it.is_framing());
            Box::pin(fail_duty(stop, last.map(|_| mark), &mut executor)).await?;
            failed = Some(self.steps.len() - self.first);
        }
        let ending = self.block.ending(self.closes);
        assert!(failed.is_none() || ending != Ending::Committed, "invariant 2: an error commits");
        let stays = ending == Ending::Stays;
        require_form(&mut executor, stays)?;
        executor.locking().secure_locks(stays, ending == Ending::Committed).await?;
        vouch_for_answers(&mut executor, stays, bulk_began).await?;
        // An error, and the rows that precede it or a rollback, are answers too.
        let has_answers = matches!(ending, Ending::Stays | Ending::Committed)
            || self.steps[self.first..].iter().any(|it| !it.is_framing() && !it.is_way_out());
        let owes_outcome = prepare_ending(&mut executor, ending, has_answers).await?;
        if ending == Ending::Committed && executor.work.is_bulk_transaction_with_changes() {
            let commit = commit_bulk_transaction(&mut executor, &mut self.phase);
            return Box::pin(commit).await.map(|()| (ending, failed));
        }
        let deadline = executor.deadline;
        drop(executor);
        self.conclude_under_locks(engine, origin, ending, deadline).await?;
        if owes_outcome {
            Box::pin(self.work.store_outcome(engine, true)).await?;
        }
        Ok((ending, failed))
    }

    /// Concludes, after waiting for whoever holds a lock that is only noted. The last statement may last until `deadline`.
    #[inline]
    async fn conclude_under_locks(
        &mut self,
        engine: &Engine,
        mut origin: Option<&mut Origin<'_>>,
        ending: Ending,
        deadline: Option<Instant>,
    ) -> Flow<()> {
        let mut of_catalog = (ending == Ending::Committed
            && self.work.attempt.catalog.has_uncommitted_changes())
        .then(Box::<CatalogCommit>::default);
        if of_catalog.is_some() && Box::pin(self.commit_with_others(engine)).await? {
            return Ok(());
        }
        loop {
            if let Some(commit) = &mut of_catalog {
                let identity = origin.as_ref().map(|it| it.identity);
                Box::pin(commit.prepare(engine, &mut self.work, identity)).await?;
            }
            self.work.transaction.check_notes_for(Some(self.work.locks.claimant()));
            let commits_here = ending == Ending::Committed && origin.is_some();
            let change = (commits_here && self.work.attempt.catalog.is_private)
                .then(|| self.work.transaction.root_change());
            let outcome =
                self.conclude(engine, origin.as_ref().map(|it| it.identity), ending).await;
            if let (Some(change), Ok(())) = (change, &outcome) {
                of_catalog.take().into_iter().for_each(|it| it.finish(engine, &mut self.work));
                Box::pin(engine.database().share(change)).await;
            }
            self.work.transaction.check_notes_for(None);
            if let Some(commit) = &mut of_catalog
                && matches!(outcome, Err(Stop::Retry(RetryCause::Conflict)))
            {
                self.phase = Phase::Running;
                if Box::pin(commit.may_try_again(engine, &mut self.work)).await? {
                    continue;
                }
            }
            let Err(Stop::Detour(Detour::Locked)) = outcome else { return outcome };
            self.phase = Phase::Running;
            of_catalog.iter_mut().for_each(|it| it.take_back(&mut self.work));
            let origin = origin.as_deref_mut().map(Origin::reborrow);
            let mut executor = Executor::new(engine, &mut self.work, origin, routine::call);
            executor.deadline = deadline;
            Box::pin(executor.locking().take_passes()).await?;
        }
    }

    /// Returns false if the transaction has to commit by itself.
    async fn commit_with_others(&mut self, engine: &Engine) -> Flow<bool> {
        let Some(changes) = TemporaryChanges::of(engine, &mut self.work) else { return Ok(false) };
        let Work { transaction, locks, .. } = &mut self.work;
        transaction.check_notes_for(Some(locks.claimant()));
        transaction.rely_on_reads();
        let confirmed = transaction.confirm_midway().await;
        transaction.check_notes_for(None);
        if confirmed == Err(conclave_transaction::Error::Locked) {
            return Ok(false);
        }
        confirmed?;
        self.begin_commit();
        let has_committed = changes.commit(engine).await?;
        if !has_committed {
            self.phase = Phase::Running;
        }
        Ok(has_committed)
    }

    /// Commits or confirms what has been run. Either proves that this instance was a member after the request came.
    #[inline]
    async fn conclude(
        &mut self,
        engine: &Engine,
        identity: Option<&Identity>,
        ending: Ending,
    ) -> Flow<()> {
        if ending == Ending::Stays {
            self.work.weigh(engine, 0)?;
        }
        let is_away = self.site.is_remote() && ending != Ending::RolledBack;
        assert!(!is_away, "invariant 7: it goes on here, but its statements ran on a hub");
        if ending == Ending::Committed && self.work.transaction.has_writes() {
            self.begin_commit();
        }
        let (work, commits) = (&mut self.work, ending == Ending::Committed);
        if let Some(identity) = identity.filter(|_| commits && work.attempt.catalog.is_private)
            && send_catalog_change(engine, (&mut work.transaction, &mut work.locks), identity)
                .await?
        {
            return Ok(());
        }
        if let Some(identity) = identity.filter(|_| work.transaction.row_of_batch().is_some())
            && Box::pin(send_batch(engine, work, identity, commits)).await?
        {
            if !commits {
                Box::pin(work.transaction.confirm_membership()).await?;
            }
            if ending == Ending::Stays {
                work.settle_locks();
            }
            return Ok(());
        }
        match (commits, &mut self.site) {
            (true, Site::Forwarded(forwarded)) => forwarded.commit(engine, &mut self.work).await?,
            (true, _) => {
                // The next in a row's queue can start at once: its own record will follow this one.
                let Work { transaction, locks, .. } = &mut self.work;
                transaction.commit_and(|| locks.release_all()).await?
            }
            (false, Site::Forwarded(forwarded)) => {
                Box::pin(forwarded.confirm(engine, &mut self.work)).await?
            }
            // That nothing was done is true of an evicted instance too, and must not have to wait.
            _ if only_roll_back(&self.steps[self.first..]) => {
                self.work.transaction.confirm_midway().await?
            }
            _ => self.work.confirm_request().await?,
        }
        if ending == Ending::Stays {
            self.work.settle_locks();
        }
        if ending == Ending::Stays && self.work.tape.has_table_locks() {
            Box::pin(self.work.give_up_tables(engine)).await?;
        }
        Ok(())
    }

    fn begin_commit(&mut self) {
        assert!(self.work.has_read(), "invariant 3: writes that rest on no schema version");
        self.phase = Phase::InDoubt;
    }
}

/// Runs the steps that have been answered. Nothing follows them unless they have written the same as before, be it only a `Sync`.
async fn replay(
    block: &mut Block,
    (steps, new): (&mut [Step], &[Step]),
    patience: Patience,
    executor: &mut Executor<'_>,
) -> Flow<()> {
    executor.work.attempt.step = 0;
    for step in steps {
        executor.make_room_for_step().await?;
        executor.begin_step(Some(patience), false);
        if let Err(stop) = take_step(block, step, (false, false), executor).await {
            fail_step(block, stop, executor).await?;
        }
    }
    if new.is_empty() && executor.engine.runtime().planted(Bug("BareSyncSkipsComparison")) {
        return Ok(());
    }
    executor.work.end_replay(new.iter().all(|it| it.is_framing() || it.ends_transaction()))
}

#[inline]
fn require_form(executor: &mut Executor<'_>, stays: bool) -> Flow<()> {
    if !stays || executor.work.request.is_interactive {
        return Ok(());
    }
    // A hub has been told whether the transaction ends, and its origin goes by that.
    executor.identity()?;
    executor.work.require_open_form(executor.engine.runtime())
}

/// Answers with the step's error. Any other `stop` ends the attempt.
async fn fail_step(block: &mut Block, stop: Stop, executor: &mut Executor<'_>) -> Flow<()> {
    let Stop::Error(error) = stop else { return Err(stop) };
    executor.doubt_catalog_for(&error).await?;
    answer_with(error, executor)?;
    block.fail(executor.work);
    Ok(())
}

/// The same for a deferred check or trigger. Its error replaces the answers since the `mark`, if they have not left.
async fn fail_duty(
    stop: Stop,
    mark: Option<(Option<Digest>, usize)>,
    executor: &mut Executor<'_>,
) -> Flow<()> {
    if let Stop::Detour(Detour::LockedOut(table)) = stop {
        executor.holding().outlast_table_lock(table).await?;
    }
    let Stop::Error(error) = stop else { return Err(stop) };
    _ = mark.is_some_and(|mark| executor.work.answers.take_back(mark));
    answer_with(error, executor)
}

/// Returns whether the transaction's outcome must be stored once it has been concluded.
#[inline]
async fn prepare_ending(
    executor: &mut Executor<'_>,
    ending: Ending,
    has_answers: bool,
) -> Flow<bool> {
    let (stays, commits) = (ending == Ending::Stays, ending == Ending::Committed);
    if has_answers {
        executor.work.keep_promise(executor.engine, stays).await?;
    }
    if commits && has_anything_to_commit(executor) {
        executor.identity_if_here().inspect(|it| it.deadline.set_interruptible(false));
    }
    if commits && executor.has_effects_to_commit() {
        Box::pin(executor.commit_effects()).await?;
    }
    match executor.work.shown_identifier().filter(|_| stays || commits) {
        Some(shown) => Box::pin(executor.prepare_outcome(shown, commits)).await,
        None => Ok(false),
    }
}

fn has_anything_to_commit(executor: &Executor<'_>) -> bool {
    executor.work.transaction.has_writes()
        || executor.has_effects_to_commit()
        || executor.work.is_bulk_transaction_with_changes()
        || executor.work.shown_identifier().is_some()
}

fn only_roll_back(steps: &[Step]) -> bool {
    steps.iter().all(|it| {
        matches!(it, Step::Close | Step::Drop { .. } | Step::Require(_))
            || it.control() == Some(&TransactionControl::Rollback)
    })
}

async fn prepare_bulk_transaction(executor: &mut Executor<'_>) -> Flow<()> {
    executor.holding().keep_other_bulk_transactions_out().await?;
    executor.locking().take_rows_of_lost_runs().await?;
    executor.holding().lock_written_rows().await?;
    executor.holding().exclude_readers_again().await?;
    executor.holding().prepare_for_newcomers().await?;
    executor.holding().hold_feed_for_run().await
}

/// Must follow the last of the new steps. If it is a bulk transaction, they `began` then.
#[inline]
async fn vouch_for_answers(
    executor: &mut Executor<'_>,
    stays: bool,
    began: Option<Instant>,
) -> Flow<()> {
    if executor.holding().has_unsettled_absences() {
        Box::pin(executor.holding().settle_absences()).await?;
    }
    executor.work.answers.require_caught_up()?;
    executor.require_effects()?;
    let is_slow = began.is_some_and(|it| executor.engine.runtime().now() - it >= SLOW_ATTEMPT);
    if stays && is_slow && executor.work.history.is_replayable {
        Box::pin(Changer::new(executor).run_again_if_missed()).await?;
    }
    if stays && !executor.work.attempt.portals.is_empty() {
        Box::pin(executor.date_new_cursors()).await?;
    }
    Ok(())
}

/// Beside a savepoint, an interruption is only the step's own error, and the answers before that still leave.
async fn take_step(
    block: &mut Block,
    step: &mut Step,
    (is_new, had_savepoints): (bool, bool),
    executor: &mut Executor<'_>,
) -> Flow<()> {
    let (statement, mark) = (executor.work.attempt.statement, executor.work.answers.mark());
    let is_guarded = match is_new && step.ends_transaction() {
        true => reach_end(had_savepoints && block.has_duties(executor.work), executor).await?,
        false => is_new && block.has_savepoints(),
    };
    let undo = is_guarded.then(|| executor.work.before_step());
    (executor.is_in_step, executor.running) = (true, step.running());
    let is_limited = is_guarded && !step.is_framing() && step.control().is_none();
    if is_limited {
        let timeout = executor.work.attempt.configuration.statement_timeout;
        executor.work.transaction.limit_waits(wait_limits(executor.identity()?, timeout));
    }
    let mut outcome = block.perform(step, executor).await;
    if is_limited {
        outcome = lift_limits(outcome, executor);
    }
    let has_answered = outcome.is_ok();
    let outcome = match outcome {
        Err(Stop::Detour(Detour::LockedOut(table))) => {
            Box::pin(wait_out_exclusive_lock(step, table, executor)).await
        }
        outcome @ (Ok(()) | Err(Stop::Error(_))) if executor.holding().has_unsettled_absences() => {
            Box::pin(executor.holding().settle_absences()).await.and(outcome)
        }
        outcome => outcome,
    };
    // The answer of a commit must not leave before it.
    executor.is_in_step &= !step.ends_transaction();
    // A wait for its locks is a part of the step, and so is the error that may end that wait.
    let outcome = match outcome {
        Ok(()) if is_new && executor.work.request.is_interactive => {
            executor.locking().make_locks_real().await
        }
        Ok(()) | Err(Stop::Error(_)) if undo.is_some() => {
            executor.locking().make_locks_real().await.and(outcome)
        }
        outcome => outcome,
    };
    executor.is_in_step = false;
    if let Err(Stop::Error(_) | Stop::Abort(_)) = outcome
        && has_answered
    {
        executor.work.answers.take_back(mark);
        fail_portal_of(step, executor.work);
    }
    let outcome = match outcome {
        Err(Stop::Abort(Abort::Interrupted(error))) if let Some(undo) = undo => {
            // From now on the step is just its error, unless some of its rows have left.
            if executor.work.answers.take_back(mark) {
                executor.work.forget_step(undo);
            } else {
                // Those rows may show values that it has drawn and locks that it has taken.
                executor.work.history.is_replayable = false;
            }
            executor.identity()?.canceller.reset();
            *step =
                if step.ends_transaction() { Step::FailToCommit(error) } else { Step::Fail(error) };
            executor.work.attempt.statement = statement;
            block.repeat_failure(step, executor.work)
        }
        outcome => outcome,
    };
    executor.drawing().end_draws().await;
    // Simulated calls share one thread, and would hardly ever be under way together.
    let runtime = executor.engine.runtime();
    if executor.work.transaction.speculates() && runtime.buggify("sql: a call dawdles after a step")
    {
        Box::pin(runtime.sleep(Duration::from_micros(100))).await;
    }
    outcome.and_then(|()| executor.follow_mode())
}

/// Giving up a wait for pages fails just the step. What follows it concerns the whole transaction, and must go on.
fn lift_limits(outcome: Flow<()>, executor: &mut Executor<'_>) -> Flow<()> {
    let is_interrupted = outcome.as_ref().is_err_and(|stop| is_given_up(stop, executor.work));
    executor.work.transaction.limit_waits(WaitLimits::default());
    if !is_interrupted {
        return outcome;
    }
    Err(Stop::Abort(Abort::Interrupted(
        executor.identity()?.canceller.reason().unwrap_or_else(timed_out),
    )))
}

/// Tells the waits of a `COMMIT` from those of the statements before it. Returns `is_guarded`.
#[inline]
async fn reach_end(is_guarded: bool, executor: &mut Executor<'_>) -> Flow<bool> {
    executor.publish_deadline();
    if is_guarded {
        executor.locking().make_locks_real().await?;
    }
    executor.locking().reach_commit();
    Ok(is_guarded)
}

async fn wait_out_exclusive_lock(step: &Step, table: Oid, executor: &mut Executor<'_>) -> Flow<()> {
    let is_query = !executor.work.history.expects_writes
        && matches!(step, Step::Execute(run) if run.bound.as_ref().is_some_and(|it| it.0.is_plain_query()));
    let identity = executor.identity_if_here().filter(|_| is_query);
    let _noted = identity.map(|it| it.activity.note_locked_out_query());
    executor.holding().outlast_table_lock(table).await
}

async fn commit_bulk_transaction(executor: &mut Executor<'_>, phase: &mut Phase) -> Flow<()> {
    let targets = Vec::from_iter(executor.work.bulk_transaction().targets.iter().copied());
    let _excuse = executor.holding().excuse_last_round(&targets);
    let settled = Changer::new(executor).settle_bulk_transaction().await?;
    // Others' rows may have got values from its own sequences meanwhile.
    executor.drawing().store_places()?;
    *phase = Phase::InDoubt;
    settled.commit(executor, send_catalog_change).await
}

fn answer_with(mut error: SqlError, executor: &mut Executor<'_>) -> Flow<()> {
    executor.redact(&mut error);
    let error = executor.work.admit_outside_effect(error);
    executor.work.answers.put(&Response::Error(error))
}
