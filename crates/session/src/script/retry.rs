//! Running a transaction again for as long as conflicts call for it, and the measures against the next.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::executor::{Executor, Origin, interruptible};
use conclave_execute::{Engine, routine};
use conclave_plan::catalog::Table;
use conclave_plan::plan::Body;
use conclave_plan::stop::{Abort, Flow, Retry, Stop, snapshot_too_old};
use conclave_runtime::Instant;
use conclave_syntax::ast::TransactionControl;
use conclave_transaction::AccessSet;
use conclave_value::{SqlError, SqlState};

use super::{Ended, Phase, SLOW_ATTEMPT, Script};
use crate::command::Block;
use crate::step::Step;

/// A transaction with fewer gets through by chance soon enough, and needs no lane.
const WIDE_STATEMENTS: usize = 10;
/// How long a replay that has been interrupted may wait for a lock, to save its savepoints.
const LAST_PATIENCE: Duration = Duration::from_secs(1);

impl Script {
    /// All that the transaction will use, if that can be told.
    fn tables_in_use(&self) -> Option<Vec<Arc<Table>>> {
        let mut tables =
            (!self.work.request.is_interactive).then(|| self.work.strategy.subjects.clone())?;
        for step in &self.steps {
            if let Step::Execute(run) = step
                && run.prepared.statement.planned().is_some()
            {
                let (plan, _) = run.bound.as_ref()?;
                (plan.uses.routines.is_empty()
                    && !matches!(plan.body, Body::Call(_) | Body::Block(_)))
                .then_some(())?;
                tables.extend_from_slice(&plan.uses.tables);
            }
        }
        Some(tables)
    }

    /// Has the next run begin with the first step.
    pub fn start_over(&mut self, engine: &Engine) {
        self.work.rewind(engine);
        (self.phase, self.block) = (Phase::Behind, Block::default());
    }

    /// Runs the new steps here, and all of them again for as long as conflicts call for it.
    pub async fn run(
        &mut self,
        engine: &Engine,
        mut origin: Option<Origin<'_>>,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        let mut start = self.first_to_run(engine);
        let mut was_too_old = false;
        if self.is_wide() && !self.steps.iter().all(Step::only_reads) {
            Box::pin(self.work.transaction.follow_into_lane()).await;
        }
        loop {
            let began = origin.as_ref().and(engine.role()).map(|_| engine.runtime().now());
            let outcome = self.attempt_at_level(engine, origin.as_mut(), start, access_set).await;
            was_too_old |= self.work.transaction.is_snapshot_too_old() && !self.work.is_draft();
            let was_draft = self.work.is_draft();
            let was_on_snapshot = self.work.transaction.is_on_snapshot();
            if matches!(outcome, Err(Stop::Retry(Retry::Again | Retry::Long | Retry::TooLarge))) {
                self.work.tape.spending.forgive_other_steps();
            }
            let is_long = match outcome.map_err(|stop| self.work.blame_full_disks(stop)) {
                Err(Stop::Abort(Abort::Interrupted(error))) if self.blame_new_step(&error) => {
                    origin.iter().for_each(|origin| origin.identity.canceller.reset());
                    start = self.begin_again(engine);
                    continue;
                }
                Err(stop @ Stop::Retry(Retry::Again | Retry::Unbarred))
                    if self.work.strategy.is_replayable =>
                {
                    self.work.tape.spending.lose_attempt()?;
                    start = self.begin_again_after(&stop, engine);
                    continue;
                }
                Err(Stop::Retry(Retry::Conflict)) if self.should_leave(engine, access_set) => {
                    return Err(Stop::Retry(Retry::Queued));
                }
                Err(Stop::Retry(Retry::Conflict)) if self.work.strategy.is_replayable => {
                    Box::pin(self.needs_draft(engine, origin.as_mut(), began)).await?
                }
                Err(Stop::Retry(Retry::Diverged))
                    if origin.is_some() && self.work.may_need_its_plans() =>
                {
                    true
                }
                Err(Stop::Retry(Retry::Conflict | Retry::Diverged)) if was_too_old => {
                    return Err(Stop::Abort(Abort::Lost(snapshot_too_old())));
                }
                Err(Stop::Abort(Abort::Lost(error)))
                    if error.state == SqlState::DISK_FULL && self.work.spare_space() =>
                {
                    false
                }
                Err(Stop::Retry(Retry::Long)) if self.work.strategy.is_replayable => true,
                Err(Stop::Retry(Retry::TooLarge))
                    if self.work.strategy.is_replayable
                        && self.work.strategy.expects_writes
                        && !self.work.strategy.prefers_loads =>
                {
                    self.work.strategy.prefers_loads = true;
                    true
                }
                other => return other,
            };
            if is_long && !self.work.is_draft() {
                origin.as_ref().ok_or(Stop::Retry(Retry::Declined))?;
                engine.runtime().probe("sql: a transaction became a draft");
                self.work.start_drafting(engine, self.tables_in_use());
            }
            Box::pin(self.restart(engine, was_too_old)).await?;
            // A long query has asked for a snapshot or for a wider one, or a write to leave it.
            if !was_draft && (was_on_snapshot || self.work.will_read_snapshot()) {
                self.work.tape.spending.forgive_other_steps();
            }
            (start, self.block) = (0, Block::default());
        }
    }

    /// Whether its rows have got another home since it began. Each further run here would take their leaves from there.
    fn should_leave(&self, engine: &Engine, access_set: &AccessSet) -> bool {
        let leaves = self.work.can_be_rerouted() && engine.router().belongs_elsewhere(access_set);
        if leaves {
            engine.runtime().probe("sql: a loser followed its rows to their home");
        }
        leaves
    }

    /// Replaces an attempt that was lost. An earlier one may have had a snapshot that `was_too_old`.
    async fn restart(&mut self, engine: &Engine, was_too_old: bool) -> Flow<()> {
        self.phase = Phase::Running;
        self.work.tape.spending.lose_attempt()?;
        if self.work.answers.given().is_some() {
            engine.runtime().probe("sql: replayed an interactive transaction");
        }
        match self.work.restart(engine).await {
            Err(Stop::Abort(Abort::Lost(error)))
                if was_too_old && error.state == SqlState::SERIALIZATION_FAILURE =>
            {
                Err(Stop::Abort(Abort::Lost(snapshot_too_old())))
            }
            outcome => outcome,
        }
    }

    /// After a conflict, takes the measures that this layer has against the next. A role's run `began` then.
    async fn needs_draft(
        &mut self,
        engine: &Engine,
        origin: Option<&mut Origin<'_>>,
        began: Option<Instant>,
    ) -> Flow<bool> {
        if self.work.is_long_writer(engine)
            || self.work.is_outrun_migration(engine)
            || self.work.spare_other_tables()
        {
            return Ok(true);
        } else if self.is_starving(origin.as_deref()) {
            return Ok(!self.relieve(engine, origin).await?);
        }
        let run_time = began.map_or(Duration::ZERO, |it| engine.runtime().now() - it);
        let written = self.work.attempt.written.first().copied().filter(|_| self.is_dear());
        if let Some((origin, written)) = origin.as_ref().zip(written) {
            self.phase = Phase::Running;
            // The next run notices a cancel, or that the time is up.
            let timeout = self.work.attempt.configuration.statement_timeout;
            let deadline = timeout.map(|it| engine.runtime().now() + it);
            let entering = self.work.transaction.enter_lane_of_long(written);
            interruptible(engine, origin.identity, deadline, entering).await;
            if self.work.spare_other_tables() {
                return Ok(true);
            }
        }
        // A lane brings a turn too, so this comes after it.
        if let Some(origin) = origin.filter(|it| it.identity.deadline.is_long_by_nature())
            && run_time >= SLOW_ATTEMPT
            && self.work.transaction.keeps_losing()
        {
            self.phase = Phase::Running;
            let mut executor =
                Executor::new(engine, &mut self.work, Some(origin.reborrow()), routine::call);
            executor.holding().rest_before_turn(run_time).await?;
        } else if self.is_wide() && self.work.transaction.has_writes() {
            self.phase = Phase::Running;
            self.work.transaction.enter_lane().await;
            return Ok(self.work.spare_other_tables());
        }
        Ok(false)
    }

    /// Whether it has many statements, and nobody can be waiting for it.
    #[inline]
    fn is_wide(&self) -> bool {
        self.steps.len() >= WIDE_STATEMENTS
            && self.holds_nobody_up()
            && !self.work.is_draft()
            && self.steps.iter().filter(|it| !it.is_framing()).count() >= WIDE_STATEMENTS
    }

    /// The same for one whose run was too long for a hub. Many of those on one row would take each other's processors.
    fn is_dear(&self) -> bool {
        self.work.strategy.is_dear
            && self.holds_nobody_up()
            && !self.work.is_draft()
            && !self.is_wide()
    }

    fn holds_nobody_up(&self) -> bool {
        self.first == 0 && !self.work.request.is_interactive && self.work.locks.locker().is_none()
    }

    /// A short request that loses for long is blocked by a failure, and must not stop all others.
    fn is_starving(&self, origin: Option<&Origin<'_>>) -> bool {
        self.work.transaction.is_starving()
            && origin.is_some_and(|it| it.identity.deadline.is_long_by_nature())
    }

    /// Has the next run read a snapshot, or keep its rivals out. Returns false if only a draft can help.
    async fn relieve(&mut self, engine: &Engine, origin: Option<&mut Origin<'_>>) -> Flow<bool> {
        self.phase = Phase::Running;
        if !self.work.strategy.expects_writes {
            self.work.strategy.wants_snapshot = true;
            return Ok(true);
        }
        let origin = origin.map(Origin::reborrow);
        Executor::new(engine, &mut self.work, origin, routine::call)
            .holding()
            .hold_against_rivals()
            .await
    }

    fn first_to_run(&mut self, engine: &Engine) -> usize {
        // A rollback needs no replay, which could only fail.
        let only_rolls_back =
            self.new_steps().iter().all(|it| it.control() == Some(&TransactionControl::Rollback));
        match std::mem::replace(&mut self.phase, Phase::Running) {
            Phase::InDoubt => panic!("invariant 7: work that may have committed is run again"),
            Phase::Behind => 0,
            _ if self.work.has_given_up_tables() && !only_rolls_back => self.begin_again(engine),
            _ if self.has_early_snapshot() => self.begin_again(engine),
            Phase::Running => self.first,
        }
    }

    /// Whether its first query would read a snapshot that was taken for a `Parse` or a `SAVEPOINT`.
    fn has_early_snapshot(&self) -> bool {
        let work = &self.work;
        !work.attempt.has_queried
            && work.transaction.is_on_snapshot()
            && !work.is_draft()
            && work.strategy.is_replayable
            && self.new_steps().iter().any(Step::is_query)
    }

    /// Returns the step to begin with.
    fn begin_again(&mut self, engine: &Engine) -> usize {
        self.work.rewind(engine);
        self.block = Block::default();
        0
    }

    fn begin_again_after(&mut self, stop: &Stop, engine: &Engine) -> usize {
        let Stop::Retry(Retry::Unbarred) = stop else { return self.begin_again(engine) };
        self.work.begin_again_on_snapshot(engine);
        self.block = Block::default();
        0
    }

    /// Has the first new step fail with what has interrupted a replay, if a savepoint is to outlive that.
    /// The replay must still be finished, so only once.
    fn blame_new_step(&mut self, error: &SqlError) -> bool {
        let is_meant = self.guarded.take().is_some_and(|it| Some(it) == self.work.answers.given())
            && self.work.answers.is_replaying()
            && error.state != SqlState::DEADLOCK_DETECTED;
        let next = self.new_steps().iter().find(|it| !it.is_framing());
        let is_meant = is_meant && !next.is_some_and(Step::ends_transaction);
        let Some(step) = self.steps.get_mut(self.first).filter(|_| is_meant) else {
            return false;
        };
        (*step, self.patience) = (Step::Fail(error.clone()), self.patience.at_most(LAST_PATIENCE));
        true
    }
}
