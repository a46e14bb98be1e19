//! The loop that makes attempts until one ends for good, and the session's part in `conclave_execute::retry`:
//! the facts that only it knows, and the waits that need it.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::executor::{Executor, Origin, interruptible};
use conclave_execute::locks::intents::Reading;
use conclave_execute::replay::read_committed::StatementStart;
use conclave_execute::retry::{
    self, Contention, Facts, GiveUp, Groundwork, Next, Place, Queue, Reads, Start, Wait,
};
use conclave_execute::statistics::Setback;
use conclave_execute::{Engine, routine};
use conclave_plan::catalog::Table;
use conclave_plan::plan::Body;
use conclave_plan::stop::{Abort, Decline, Detour, Flow, RetryCause, Stop, snapshot_too_old};
use conclave_runtime::{Bug, Instant};
use conclave_syntax::ast::TransactionControl;
use conclave_transaction::{AccessSet, Error};
use conclave_value::{SqlError, SqlState};

use super::{Ended, Phase, SLOW_ATTEMPT, Script, WIDE_STATEMENTS};
use crate::command::Block;
use crate::step::Step;

/// How long a replay that has been interrupted may wait for a lock, to save its savepoints.
const LAST_PATIENCE: Duration = Duration::from_secs(1);

/// Work that is truly too large may take so long that its reads never stand, so a limit is doubted only so often.
const DOUBTED_LIMITS_MAX: u32 = 4;

/// What the attempts of one request on one instance share.
#[derive(Default)]
struct Series<'a, 'o> {
    /// Absent on a hub.
    origin: Option<&'a mut Origin<'o>>,
    access_set: Option<&'a AccessSet>,
    /// When the transaction last started again, or else the request began, unless it is the administrator's.
    began: Option<Instant>,
    was_snapshot_too_old: bool,
    /// How many attempts have ended at a limit of memory or size.
    limits_met: u32,
    /// Present as long as a conflict has only the new statements run again.
    statements: Option<Box<NewStatements>>,
    /// The queries that are to blame if the replay after the last conflict diverges.
    suspects: Vec<Reading>,
}

/// How things stood before the new statements of `READ COMMITTED`.
struct NewStatements {
    start: StatementStart,
    savepoints: usize,
}

impl Series<'_, '_> {
    #[inline]
    fn start_clock(&mut self, engine: &Engine) {
        self.began = self.origin.as_ref().and(engine.role()).map(|_| engine.runtime().now());
    }
}

impl Script {
    /// Runs the new steps here, and again for as long as the policy calls for it.
    pub async fn run(
        &mut self,
        engine: &Engine,
        origin: Option<&mut Origin<'_>>,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        assert!(
            self.phase != Phase::InDoubt,
            "invariant 7: work that may have committed is run again"
        );
        if self.phase == Phase::Running {
            // A rollback needs no replay, which could only fail.
            if self.work.has_given_up_tables() && !self.only_rolls_back() {
                Box::pin(self.start_over(engine, RetryCause::TableLockUndone)).await?;
            } else if self.has_early_reads() {
                Box::pin(self.renew_early_reads(engine)).await?;
            }
        }
        if self.is_wide() && !self.steps.iter().all(Step::only_reads) {
            self.work.request.is_wide = true;
            Box::pin(self.work.transaction.follow_into_serial_queue()).await;
        }
        let mut series = Series { origin, access_set: Some(access_set), ..Series::default() };
        series.start_clock(engine);
        if self.phase == Phase::Running
            && self.first > 0
            && self.work.is_read_committed()
            && let Err(stop) = Box::pin(self.begin_statements(engine, &mut series)).await
        {
            Box::pin(self.retry(engine, stop, &mut series)).await?;
        }
        self.watch_for_hot_leaves(engine, access_set);
        let ended = loop {
            let is_behind = std::mem::replace(&mut self.phase, Phase::Running) == Phase::Behind;
            let start = if is_behind { 0 } else { self.first };
            let ended = self.attempt(engine, series.origin.as_deref_mut(), start, access_set).await;
            if self.work.transaction.has_fetched() {
                self.learn_from_fetches(engine, access_set);
            }
            match ended {
                Ok(ended) => break Ok(ended),
                Err(stop) => {
                    if let Err(stop) = Box::pin(self.retry(engine, stop, &mut series)).await {
                        break Err(stop);
                    }
                }
            }
        };
        // A stop is a conflict, which only this loop makes good. Routing it anew may fetch leaves too.
        if !engine.runtime().planted(Bug("WatchForHotLeavesOutlastsRun")) {
            self.work.transaction.stop_at_hot_leaves(None);
        }
        ended
    }

    /// Has the next [`Self::run`] begin with the first step, for a cause that is found between two attempts.
    pub async fn start_over(&mut self, engine: &Engine, cause: RetryCause) -> Flow<()> {
        self.retry(engine, Stop::Retry(cause), &mut Series::default()).await
    }

    fn only_rolls_back(&self) -> bool {
        let is_rollback = |it: &Step| it.control() == Some(&TransactionControl::Rollback);
        // Without a step, a `Sync` commits.
        !self.new_steps().is_empty() && self.new_steps().iter().all(is_rollback)
    }

    /// Whether a `Parse`, `SAVEPOINT`, `LISTEN` or `LOCK` has read the catalog before the first query, and the new steps use it.
    #[inline]
    fn has_early_reads(&self) -> bool {
        !self.work.attempt.has_queried
            && (self.work.has_read() || self.work.transaction.is_on_snapshot())
            && self.new_steps().iter().any(Step::uses_catalog)
    }

    /// Until its first query a transaction must see all commits. A snapshot is replaced by a replay. Any other read is
    /// checked before the next answer, even if that is the error of a statement which could not be bound.
    async fn renew_early_reads(&mut self, engine: &Engine) -> Flow<()> {
        if engine.runtime().planted(Bug("FirstQueryKeepsEarlyReads")) {
            return Ok(());
        } else if !self.work.transaction.is_on_snapshot() {
            self.work.transaction.rely_on_reads();
            return Ok(());
        }
        let would_read_rows =
            !self.work.is_bulk_transaction() && self.new_steps().iter().any(Step::is_query);
        if self.work.history.is_replayable
            && (would_read_rows || self.work.has_old_catalog(engine).await?)
        {
            self.start_over(engine, RetryCause::EarlySnapshot).await?;
        }
        Ok(())
    }

    /// In `READ COMMITTED`, forgets what the answered steps have read, and notes where the new ones begin.
    async fn begin_statements(&mut self, engine: &Engine, series: &mut Series<'_, '_>) -> Flow<()> {
        if self.block.is_failed || self.only_rolls_back() {
            return Ok(());
        }
        let start = self.work.forget_answered_reads(engine).await?;
        let has_portals = !self.work.attempt.portals.is_empty();
        let can_be_undone = |it: &Step| it.can_be_undone() || (it.is_fetch() && !has_portals);
        let savepoints = self.block.savepoint_count();
        series.statements = start
            .filter(|_| self.new_steps().iter().all(can_be_undone))
            .map(|start| Box::new(NewStatements { start, savepoints }));
        Ok(())
    }

    /// Readies the next attempt after one that has ended with `stop`. An error says that there is none here.
    /// Every cause passes through this, and is counted here.
    async fn retry(
        &mut self,
        engine: &Engine,
        mut stop: Stop,
        series: &mut Series<'_, '_>,
    ) -> Flow<()> {
        loop {
            if self.may_come_from_torn_reads(engine, &stop, series).await {
                stop = Stop::Retry(RetryCause::Conflict);
            }
            let Some(cause) = self.cause_of(&stop, series) else { return Err(stop) };
            engine.retry_counts().count_cause(cause);
            match cause {
                RetryCause::Conflict => series.suspects = self.work.suspects_of_conflict(engine),
                RetryCause::Diverged => {
                    engine.note_lost_readings(&std::mem::take(&mut series.suspects))
                }
                RetryCause::EarlyAnswer | RetryCause::StatementTime => {
                    self.work.tape.spending.forgive_all_steps();
                    if let Some(origin) = &series.origin {
                        self.limit_waits(engine, origin.identity);
                    }
                }
                _ => {}
            }
            if let Some(statement) = self.current_statement() {
                engine.count_setback(statement, Setback::FailedAttempt(cause));
            }
            let next = self.choose_and_wait(engine, (cause, stop), series).await?;
            match self.begin_attempt(engine, &next, series).await {
                // The whole transaction may still get through.
                Err(further) if next.from == Start::NewStatements => {
                    (stop, series.statements) = (further, None);
                }
                outcome => return outcome,
            }
        }
    }

    /// Unlike the error of a statement, these leave without a check of the reads. The attempt may have seen half of
    /// another's commit, and fail for what never was.
    async fn may_come_from_torn_reads(
        &mut self,
        engine: &Engine,
        stop: &Stop,
        series: &mut Series<'_, '_>,
    ) -> bool {
        let transaction = &mut self.work.transaction;
        match stop {
            Stop::Retry(RetryCause::Diverged) => {
                let is_torn = transaction.has_torn_reads().await;
                if is_torn {
                    engine.runtime().probe("sql: a replay diverged on torn reads");
                }
                is_torn
            }
            Stop::Abort(Abort::Lost(error)) if self.phase != Phase::InDoubt => {
                let is_of_limit = [SqlState::OUT_OF_MEMORY, SqlState::PROGRAM_LIMIT_EXCEEDED]
                    .contains(&error.state);
                series.limits_met += u32::from(is_of_limit);
                transaction.require_committed_reads().is_err()
                    || (is_of_limit
                        && series.limits_met <= DOUBTED_LIMITS_MAX
                        && self.work.history.is_replayable
                        && transaction.has_torn_reads().await)
            }
            _ => false,
        }
    }

    /// Returns nothing if no attempt can follow `stop`.
    fn cause_of(&mut self, stop: &Stop, series: &Series<'_, '_>) -> Option<RetryCause> {
        match stop {
            Stop::Retry(cause) => {
                let has_stopped = self.work.transaction.take_stop_at_hot_leaf();
                let leaves = has_stopped && cause.is_conflict() && self.work.can_be_rerouted();
                Some(if leaves { RetryCause::HomeMoved } else { *cause })
            }
            Stop::Abort(Abort::Lost(error)) if error.state == SqlState::DISK_FULL => {
                Some(RetryCause::DiskFull)
            }
            Stop::Abort(Abort::Interrupted(error)) if self.blame_new_step(error) => {
                series.origin.iter().for_each(|origin| origin.identity.canceller.reset());
                Some(RetryCause::Interrupted)
            }
            _ => None,
        }
    }

    /// Asks the policy, and waits as it says.
    async fn choose_and_wait(
        &mut self,
        engine: &Engine,
        (cause, stop): (RetryCause, Stop),
        series: &mut Series<'_, '_>,
    ) -> Flow<Next> {
        let mut facts = self.facts(engine, cause, series);
        loop {
            let next = match retry::next(cause, self.work.strategy(), &facts) {
                Ok(next) => next,
                Err(GiveUp::AsRaised) => return Err(stop),
                Err(GiveUp::SnapshotTooOld) => {
                    return Err(Stop::Abort(Abort::Lost(snapshot_too_old())));
                }
                Err(GiveUp::DiskFull) => return Err(Error::NoSpace.into()),
            };
            // Whatever commit it has tried has had no effect.
            self.phase = Phase::Running;
            if next.from != Start::NewStatements {
                series.was_snapshot_too_old = facts.was_snapshot_too_old;
            }
            match next.wait {
                Wait::Nothing => {}
                Wait::BackOff(time) => {
                    self.executor(engine, series).holding().rest_before_priority(time).await?
                }
                Wait::TableLocks => {
                    self.executor(engine, series).holding().lock_against_rivals().await?
                }
                Wait::InQueue(queue) => {
                    self.enter_queue(engine, queue, series).await;
                    facts.contention = Contention {
                        has_queued: true,
                        loses_on_spared_tables: self.work.spare_other_tables(),
                        keeps_losing: self.work.transaction.keeps_losing(),
                        ..facts.contention
                    };
                    continue;
                }
            }
            return Ok(next);
        }
    }

    async fn begin_attempt(
        &mut self,
        engine: &Engine,
        next: &Next,
        series: &mut Series<'_, '_>,
    ) -> Flow<()> {
        match next.place {
            Place::Here => {}
            Place::Home => {
                engine.runtime().probe("sql: left the queue of a row that had become hot");
                self.work.locks.release_all();
            }
            Place::Origin => return Err(Stop::declined(Decline::NeedsBulk)),
        }
        let becomes_bulk = next.strategy.reads() == Reads::Bulk && !self.work.is_bulk_transaction();
        let groundwork = Groundwork {
            tables: becomes_bulk.then(|| self.tables_in_use()).flatten(),
            statements: series.statements.as_mut().map(|it| &mut it.start),
            was_snapshot_too_old: series.was_snapshot_too_old,
        };
        self.work.begin_attempt(engine, next, groundwork).await?;
        match series.statements.as_ref().filter(|_| next.from == Start::NewStatements) {
            Some(statements) => self.block.reopen(statements.savepoints),
            None => {
                (self.phase, self.block, series.statements) =
                    (Phase::Behind, Block::default(), None);
                series.start_clock(engine);
            }
        }
        if next.place == Place::Home { Err(Stop::Detour(Detour::Rerouted)) } else { Ok(()) }
    }

    fn facts(&mut self, engine: &Engine, cause: RetryCause, series: &mut Series<'_, '_>) -> Facts {
        let mut facts = self.work.facts();
        facts.is_at_origin = series.origin.is_some();
        facts.was_snapshot_too_old |= series.was_snapshot_too_old;
        facts.can_repeat_statements = (series.statements.as_ref())
            .is_some_and(|it| self.work.can_repeat_statements(engine, &it.start, cause));
        if cause.is_conflict() && !facts.can_repeat_statements {
            facts.contention = self.contention(engine, series);
        }
        facts
    }

    fn contention(&mut self, engine: &Engine, series: &mut Series<'_, '_>) -> Contention {
        let belongs_elsewhere = self.work.can_be_rerouted()
            && series.access_set.is_some_and(|it| engine.router().belongs_elsewhere(it));
        if belongs_elsewhere {
            engine.runtime().probe("sql: a loser followed its rows to their home");
            return Contention { belongs_elsewhere, ..Contention::default() };
        }
        // A short request that loses for long is blocked by a failure, and must not stop all others.
        let is_long =
            series.origin.as_ref().is_some_and(|it| it.identity.deadline.is_long_by_nature());
        let is_starving = is_long && self.work.transaction.is_starving();
        let time = series.began.map(|it| engine.runtime().now() - it);
        Contention {
            belongs_elsewhere,
            is_outrun: self.work.is_long_writer(engine) || self.work.is_outrun_migration(engine),
            loses_on_spared_tables: self.work.spare_other_tables(),
            is_starving,
            can_lock_rivals_out: is_starving
                && !self.executor(engine, series).holding().tables_of_rivals().is_empty(),
            queue: self.queue(series),
            has_queued: false,
            keeps_losing: self.work.transaction.keeps_losing(),
            slow_attempt: time.filter(|&it| is_long && it >= SLOW_ATTEMPT),
        }
    }

    fn executor<'a>(
        &'a mut self,
        engine: &'a Engine,
        series: &'a mut Series<'_, '_>,
    ) -> Executor<'a> {
        let origin = series.origin.as_deref_mut().map(Origin::reborrow);
        Executor::new(engine, &mut self.work, origin, routine::call)
    }

    /// The serial queue for the transaction's kind, if it has one.
    fn queue(&self, series: &Series<'_, '_>) -> Option<Queue> {
        if self.is_wide() {
            return self.work.transaction.has_writes().then_some(Queue::OfWide);
        }
        // Many attempts that are too long for a hub would, on one row, take each other's processors.
        let is_long = self.work.history.is_dear && series.origin.is_some() && self.may_queue();
        self.work.attempt.written.first().copied().filter(|_| is_long).map(Queue::OfLong)
    }

    async fn enter_queue(&mut self, engine: &Engine, queue: Queue, series: &mut Series<'_, '_>) {
        let Queue::OfLong(written) = queue else {
            return self.work.transaction.enter_serial_queue().await;
        };
        let identity = series.origin.as_ref().expect("only its origin queues it there").identity;
        // The next attempt notices a cancel, or that the time is up.
        let timeout = self.work.attempt.configuration.statement_timeout;
        let deadline = timeout.map(|it| engine.runtime().now() + it);
        let entering = self.work.transaction.enter_serial_queue_of_long(written);
        interruptible(engine, identity, deadline, entering).await;
    }

    /// Whether the transaction has many statements, and may wait in a serial queue.
    #[inline]
    fn is_wide(&self) -> bool {
        self.has_many_statements() && self.may_queue()
    }

    #[inline]
    fn has_many_statements(&self) -> bool {
        self.steps.len() >= WIDE_STATEMENTS
            && self.steps.iter().filter(|it| !it.is_framing()).count() >= WIDE_STATEMENTS
    }

    /// Whether nobody can be waiting for the transaction.
    fn may_queue(&self) -> bool {
        self.is_whole() && self.work.locks.locker().is_none() && !self.work.locks.takes_turns()
    }

    fn is_whole(&self) -> bool {
        self.first == 0 && !self.work.request.is_interactive && !self.work.is_bulk_transaction()
    }

    /// All that the transaction will use, if that can be told.
    fn tables_in_use(&self) -> Option<Vec<Arc<Table>>> {
        let mut tables =
            (!self.work.request.is_interactive).then(|| self.work.history.subjects.clone())?;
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
