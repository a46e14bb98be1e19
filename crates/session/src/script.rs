//! A transaction as the list of its steps, which is run again from its start after a conflict.
//!
//! One loop serves all three forms. A transaction that arrives whole has given no answers yet, so
//! running it again is invisible. An interactive one must give again the answers that its client
//! has seen (see [`conclave_execute::answers`]), and fails with 40001 if it does not.

use std::sync::Arc;
use std::time::Duration;

use conclave_execute::answers::Digest;
use conclave_execute::change::Changer;
use conclave_execute::executor::{Executor, Interrupts, Origin};
use conclave_execute::lifetimes::Request;
use conclave_execute::locks::access::Patience;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity, routine};
use conclave_plan::catalog::{Oid, Table};
use conclave_plan::configuration::Isolation;
use conclave_plan::plan::Body;
use conclave_plan::plan::effort::PREDICTING_FUEL;
use conclave_plan::protocol::{Client, Response};
use conclave_plan::stop::{Abort, Flow, Retry, Stop, snapshot_too_old};
use conclave_runtime::Instant;
use conclave_syntax::ast::TransactionControl;
use conclave_transaction::{AccessSet, Error};
use conclave_value::{SqlError, SqlState, fuel};

use crate::command::Block;
use crate::forward::{ForwardedRequest, send_batch};
use crate::remote::RemoteSession;
use crate::step::{Step, Surroundings};

/// A role's turns for quicker runs compete with others' as any load does.
const SLOW_ATTEMPT: Duration = Duration::from_millis(50);
/// A transaction with fewer gets through by chance soon enough, and needs no lane.
const WIDE_STATEMENTS: usize = 10;

pub(super) struct Script {
    pub work: Work,
    pub block: Block,
    pub steps: Vec<Step>,
    /// The steps before this one were run and answered earlier.
    pub first: usize,
    /// Whether an implicit transaction ends with the last step.
    closes: bool,
    /// How long the new steps may wait for a lock, which holds for a replay on their behalf too.
    patience: Patience,
    /// The answers that had left before the new steps, if there was a savepoint then.
    guarded: Option<Digest>,
    pub site: Site,
    pub phase: Phase,
}

/// Whose transaction it is, and where its statements run.
#[expect(clippy::large_enum_variant, reason = "a box would cost each call an allocation")]
pub(super) enum Site {
    /// Ours, and all of it has run here. A hub that has been asked to take it may still keep it.
    Local(Option<RemoteSession>),
    /// Ours, and some of it has run only on a hub.
    Remote(RemoteSession),
    /// Ours, and it moves no more before its commit.
    Pinned(Option<RemoteSession>),
    /// Another instance's.
    Forwarded(ForwardedRequest),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// The answered steps have not been run here.
    Behind,
    Running,
    /// It is being committed with writes, or is with a hub that may commit it.
    InDoubt,
}

impl Site {
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Remote(_))
    }

    pub fn remote(&mut self) -> Option<&mut RemoteSession> {
        match self {
            Self::Local(remote) | Self::Pinned(remote) => remote.as_mut(),
            Self::Remote(remote) => Some(remote),
            Self::Forwarded(_) => None,
        }
    }

    pub fn set_remote(&mut self, new: RemoteSession) {
        match self {
            Self::Local(remote) | Self::Pinned(remote) => *remote = Some(new),
            Self::Remote(remote) => *remote = new,
            Self::Forwarded(_) => unreachable!("only its origin forwards a transaction"),
        }
    }

    /// Leaves it local, for the caller to give it its next site.
    pub fn take_remote(&mut self) -> Option<RemoteSession> {
        match std::mem::replace(self, Self::Local(None)) {
            Self::Local(remote) | Self::Pinned(remote) => remote,
            Self::Remote(remote) => Some(remote),
            Self::Forwarded(_) => unreachable!("only its origin moves a transaction"),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Stays,
    Committed,
    RolledBack,
    /// It is rolled back, but its client has yet to end the block.
    Failed,
}

/// How the new steps left the transaction, and which of them failed.
pub(super) type Ended = (Ending, Option<usize>);

impl Script {
    pub fn new(work: Work) -> Self {
        let (block, steps) = Default::default();
        Self {
            work,
            block,
            steps,
            first: 0,
            closes: false,
            patience: Patience::default(),
            guarded: None,
            site: Site::Local(None),
            phase: Phase::Running,
        }
    }

    /// Another instance's transaction, of which that has answered `first` steps.
    pub fn forwarded(work: Work, steps: Vec<Step>, first: usize) -> Self {
        let closes = !work.request.is_interactive;
        Self {
            first: first.min(steps.len()),
            steps,
            closes,
            phase: Phase::Behind,
            ..Self::new(work)
        }
    }

    /// Begins a whole transaction of these steps, in exchange for its own. Its work must be renewed too.
    pub fn renew(&mut self, new: &mut Vec<Step>) {
        let Self { block, steps, first, closes, patience, guarded, phase, work: _, site: _ } = self;
        std::mem::swap(steps, new);
        (*block, *first, *patience, *guarded) = Default::default();
        (*closes, *phase) = (true, Phase::Behind);
    }

    /// Only the last of the steps may end the transaction.
    pub fn extend(&mut self, steps: impl Iterator<Item = Step>, closes: bool) {
        (self.first, self.closes) = (self.steps.len(), closes);
        self.steps.extend(steps);
        self.work.request = Request::default();
        (self.work.tape.naps, self.work.tape.spending) = Default::default();
        self.patience = Patience::of(&self.work.attempt.configuration);
        self.guarded = self
            .work
            .answers
            .given()
            .filter(|_| self.block.has_savepoints() && !self.block.is_failed);
    }

    pub fn new_steps(&self) -> &[Step] {
        &self.steps[self.first..]
    }

    /// Whether the transaction is in a block once this many of the new steps have run.
    pub fn is_explicit_after(&self, count: usize) -> bool {
        self.block.is_explicit || self.new_steps().iter().take(count).any(Step::begins_transaction)
    }

    /// Whether the new steps end the transaction, if none of them fails.
    fn will_end(&self) -> bool {
        self.new_steps().last().is_some_and(Step::ends_transaction)
            || (self.closes && !self.is_explicit_after(usize::MAX))
    }

    /// Runs the new steps, here or on a hub. The answers are left to be delivered.
    pub async fn advance(
        &mut self,
        engine: &Engine,
        mut origin: Origin<'_>,
        access_set: &mut AccessSet,
    ) -> Flow<Ended> {
        access_set.clear();
        self.start_timeout(engine);
        if self.first > 0 {
            self.heed_leading_timeouts(origin.identity);
        }
        self.work.request.is_interactive = !self.will_end();
        if self.work.request.is_interactive {
            engine.runtime().hurry();
        }
        // Moving takes a replay, which would have to read the same again. Nor can an anchor move.
        let stays = (self.work.is_read_committed() || self.work.has_asked_for_one_snapshot())
            && (self.work.request.is_interactive || self.first > 0);
        let may_go_remote = match self.site {
            Site::Local(_) if stays => false,
            Site::Local(_) => {
                self.work.request.is_interactive
                    && engine.router().other_owner_of(access_set).is_some()
            }
            Site::Remote(_) => true,
            Site::Pinned(_) | Site::Forwarded(_) => false,
        };
        if may_go_remote {
            if let Some(ended) =
                Box::pin(self.advance_on_hub(engine, &mut origin, access_set)).await?
            {
                return Ok(ended);
            }
            access_set.clear();
        } else if self.first > 0 {
            self.give_way(engine).await?;
        }
        let rolls_back = self
            .steps
            .last()
            .is_some_and(|step| step.runs(|control| *control == TransactionControl::Rollback));
        let will_commit = !self.work.request.is_interactive && !rolls_back && !self.block.is_failed;
        let may_travel =
            will_commit && !stays && (self.first == 0 || self.work.transaction.has_writes());
        let mut may_be_rerouted = may_travel && self.first == 0;
        loop {
            if may_travel
                && let Some(ended) = self.travel(engine, &mut origin, None, access_set).await?
            {
                return Ok(ended);
            }
            if self.phase == Phase::InDoubt {
                // The hub has said, or its log has shown, that nothing happened there.
                (self.phase, may_be_rerouted) = (Phase::Running, false);
            }
            self.work.request.may_be_rerouted =
                std::mem::take(&mut may_be_rerouted) && self.work.strategy.is_brief;
            match self.run(engine, Some(origin.reborrow()), access_set).await {
                Err(Stop::Retry(Retry::Queued)) if self.work.request.may_be_rerouted => {}
                outcome => return outcome,
            }
            engine.runtime().probe("sql: left the queue of a row that had become hot");
            self.work.locks.release_all();
            self.start_over(engine);
            access_set.clear();
        }
    }

    /// A replay may come before any of the new steps, but is on behalf of the first that is no `SET`.
    fn heed_leading_timeouts(&mut self, identity: &Identity) {
        let steps = self.new_steps().iter().filter(|it| !it.is_framing());
        let mut configuration = self.work.attempt.configuration.clone();
        for (name, value) in steps.map_while(Step::setting) {
            if ["lock_timeout", "statement_timeout"].contains(&name) {
                // A bad value is reported by its own step.
                _ = Arc::make_mut(&mut configuration).set(name, value, &identity.user);
            }
        }
        self.patience = Patience::of(&configuration);
    }

    /// Notes the rows that the steps from `start` on will touch, and says whether another instance
    /// could run them.
    pub fn predict(&mut self, engine: &Engine, start: usize, access_set: &mut AccessSet) -> bool {
        use TransactionControl::{Begin, Commit, SetModes, Start};
        let work = &mut self.work;
        // The earlier steps would be bound to other tables than they have used.
        if start < self.first
            && !work.attempt.configuration.has_search_path_of(work.initial_configuration())
        {
            return false;
        }
        let (mut is_forwardable, mut only_reads, mut scans) =
            (work.strategy.is_replayable && !work.strategy.wants_snapshot, true, false);
        // A plan that a role has yet to pay for ends the prediction, which would keep them all.
        let is_charged = work.attempt.configuration.role.is_some();
        let (catalog, context, interrupts) =
            (&*work.attempt.catalog, &work.context, Interrupts::Nothing);
        let (around, mut burnt) = (Surroundings { engine, catalog, context, interrupts }, 0);
        fuel::take();
        for step in &mut self.steps[start..] {
            // Nothing interrupts this.
            burnt += fuel::take();
            if burnt > PREDICTING_FUEL {
                return false;
            }
            let is_simple_control = match step.control() {
                // A report of several statements needs a snapshot that lasts.
                Some(Begin(modes) | Start(modes) | SetModes(modes)) => {
                    let level = modes.isolation.and_then(Isolation::named).unwrap_or_default();
                    !work.request.is_interactive
                        || (modes.read_only != Some(true) && !level.has_one_snapshot())
                }
                control => control == Some(&Commit),
            };
            match step {
                Step::Execute(_) if is_simple_control => {}
                Step::Execute(run)
                    if run.prepared.statement.planned().is_some()
                        && !work.attempt.catalog.is_private =>
                {
                    let takes_all_rows = run.limit.is_none();
                    let Ok((plan, arguments)) = run.bind(around) else {
                        return false;
                    };
                    if is_charged && plan.is_unpaid() {
                        return false;
                    }
                    let role = work.attempt.configuration.role.as_ref();
                    let asker = (&*work.attempt.catalog, work.attempt.catalog.rights_of(role));
                    if !plan.predict(asker, arguments, &work.context, &mut work.key, access_set) {
                        return false;
                    }
                    is_forwardable &=
                        plan.is_forwardable() && (takes_all_rows || plan.fields.is_none());
                    (only_reads, scans) =
                        (only_reads && plan.is_plain_query(), scans || plan.uses.scans);
                }
                _ if step.is_framing()
                    && step.described_cursor().is_none()
                    && step.to_be_planned().is_none_or(|prepared| {
                        prepared.fits(&work.attempt.catalog, is_charged)
                    }) => {}
                // What follows may mean something else by the time that it runs.
                _ => return false,
            }
        }
        work.strategy.is_brief = is_forwardable && self.first == 0 && !work.request.is_interactive;
        if only_reads && scans && start == 0 && !self.work.request.is_interactive {
            self.expect_trees();
        }
        is_forwardable && self.work.tape.is_portable()
    }

    /// If the transaction comes to need a snapshot, writers of other tables will not pay for it.
    fn expect_trees(&mut self) {
        let plans = self.steps.iter().filter_map(|step| {
            if let Step::Execute(run) = step { run.bound.as_ref() } else { None }
        });
        let tables = plans.flat_map(|(plan, _)| &plan.uses.tables);
        let trees: smallvec::SmallVec<[_; 4]> = tables.flat_map(|table| table.trees()).collect();
        self.work.transaction.expect_trees(&trees);
    }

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
            let is_long = match outcome {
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
        if self.work.is_long_writer(engine) || self.work.spare_other_tables() {
            return Ok(true);
        } else if self.is_starving(origin.as_deref()) {
            return Ok(!self.relieve(engine, origin).await?);
        }
        let run_time = began.map_or(Duration::ZERO, |it| engine.runtime().now() - it);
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
            && self.first == 0
            && !self.work.request.is_interactive
            && self.work.locks.locker().is_none()
            && !self.work.is_draft()
            && self.steps.iter().filter(|it| !it.is_framing()).count() >= WIDE_STATEMENTS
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
            Phase::Running => self.first,
        }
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
        let Some(step) =
            self.steps.get_mut(self.first).filter(|it| is_meant && !it.ends_transaction())
        else {
            return false;
        };
        (*step, self.patience) = (Step::Fail(error.clone()), Patience::default());
        true
    }

    #[inline]
    async fn prepare_attempt(
        &mut self,
        engine: &Engine,
        start: usize,
        access_set: &AccessSet,
    ) -> Flow<()> {
        if start == 0 && !self.work.request.is_interactive && !self.work.strategy.wants_snapshot {
            self.work.transaction.prefetch(access_set).await?;
        }
        if let Site::Forwarded(forwarded) = &self.site {
            // A snapshot need not have the commits of its chain, which have yet to be answered.
            if self.work.request.is_chained && self.work.will_read_snapshot() {
                return Err(Stop::Retry(Retry::Declined));
            }
            self.work.read_catalog(engine).await?;
            forwarded.require_same_plans(
                engine,
                &self.work.attempt.catalog,
                &self.steps[start..],
            )?;
        }
        Ok(())
    }

    pub(crate) async fn attempt(
        &mut self,
        engine: &Engine,
        mut origin: Option<&mut Origin<'_>>,
        start: usize,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        self.prepare_attempt(engine, start, access_set).await?;
        let own = origin.as_deref_mut().map(Origin::reborrow);
        let mut executor = Executor::new(engine, &mut self.work, own, routine::call);
        if start == 0 && executor.work.is_draft() {
            Box::pin(prepare_draft(&mut executor)).await?;
        }
        let (mut failed, mut mark) = (None, executor.work.answers.mark());
        let draft_began = executor.work.is_draft().then(|| engine.runtime().now());
        for (position, step) in self.steps.iter_mut().enumerate().skip(start) {
            executor.work.attempt.step = position.saturating_sub(self.first);
            let is_new = position >= self.first;
            if position == self.first && start < position {
                executor.work.end_replay()?;
            } else if position > self.first && step.setting().is_none() {
                self.patience = Patience::of(&executor.work.attempt.configuration);
            }
            executor.make_room_for_step().await?;
            executor.replay_patience = (!is_new).then_some(self.patience);
            mark = executor.work.answers.mark();
            match take_step(&mut self.block, step, is_new, &mut executor).await {
                Ok(()) => {}
                Err(Stop::Error(error)) => {
                    answer_with(error, &mut executor)?;
                    self.block.fail(executor.work);
                    failed = position.checked_sub(self.first);
                    if is_new {
                        break;
                    }
                }
                Err(stop) => return Err(stop),
            }
        }
        let commits = || self.block.ending(self.closes) == Ending::Committed;
        if self.block.has_duties(executor.work)
            && commits()
            && let Err(stop) = Box::pin(self.block.discharge(&mut executor)).await
        {
            if let Stop::Retry(Retry::Barred(table)) = stop {
                Box::pin(executor.holding().outlast_hold(table)).await?;
            }
            let Stop::Error(error) = stop else { return Err(stop) };
            // The last statement seems to fail, if the client has yet to hear of it. But all steps were run.
            let last = self.steps[self.first..].last();
            _ = last.is_some_and(|it| !it.is_framing()) && executor.work.answers.take_back(mark);
            answer_with(error, &mut executor)?;
            failed = Some(self.steps.len() - self.first);
        }
        let ending = self.block.ending(self.closes);
        executor
            .locking()
            .secure_locks(ending == Ending::Stays, ending == Ending::Committed)
            .await?;
        vouch_for_answers(&mut executor, draft_began.filter(|_| ending == Ending::Stays)).await?;
        if matches!(ending, Ending::Stays | Ending::Committed) {
            executor.work.keep_to_first_query(engine, ending == Ending::Stays).await?;
        }
        if ending == Ending::Committed && executor.has_effects_to_commit() {
            Box::pin(executor.commit_effects()).await?;
        }
        if ending == Ending::Committed && executor.work.is_draft_with_changes() {
            let commit = commit_draft(&mut executor, &mut self.phase);
            return Box::pin(commit).await.map(|()| (ending, failed));
        }
        let deadline = executor.deadline;
        drop(executor);
        self.conclude_under_locks(engine, origin, ending, deadline).await.map(|()| (ending, failed))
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
        loop {
            self.work.transaction.check_notes_for(Some(self.work.locks.claimant()));
            let outcome =
                self.conclude(engine, origin.as_ref().map(|it| it.identity), ending).await;
            self.work.transaction.check_notes_for(None);
            let Err(Stop::Retry(Retry::Locked)) = outcome else { return outcome };
            self.phase = Phase::Running;
            let origin = origin.as_deref_mut().map(Origin::reborrow);
            let mut executor = Executor::new(engine, &mut self.work, origin, routine::call);
            executor.deadline = deadline;
            Box::pin(executor.locking().take_passes()).await?;
        }
    }

    /// Commits or confirms what has been run.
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
        if let Some(identity) = identity.filter(|_| work.transaction.row_of_batch().is_some())
            && Box::pin(send_batch(engine, work, identity, commits)).await?
        {
            if ending == Ending::Stays {
                work.settle_locks();
            }
            return Ok(());
        }
        if commits && work.locks.are_told && !work.transaction.has_writes() {
            // An evicted member's locks may have gone to others. A write would have shown that.
            let database = engine.database();
            Box::pin(database.unless_blocked(database.committer().confirm_membership())).await?;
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
            _ if self.work.has_read() => self.work.transaction.confirm().await?,
            _ => {}
        }
        if ending == Ending::Stays {
            self.work.settle_locks();
        }
        if ending == Ending::Stays && self.work.tape.has_holds() {
            Box::pin(self.work.give_up_tables(engine)).await?;
        }
        Ok(())
    }

    fn begin_commit(&mut self) {
        assert!(self.work.has_read(), "invariant 3: writes that rest on no schema version");
        self.phase = Phase::InDoubt;
    }

    /// Why [`Script::advance`] has no result, if it was dropped.
    pub fn stop_when_given_up(&self) -> Stop {
        if self.phase == Phase::InDoubt { Error::Unknown } else { Error::Unavailable }.into()
    }

    /// For a transaction that cannot go on. Its client sees an error in place of all the answers
    /// that were held, and a block stays failed unless those steps would have ended it.
    pub fn ending_when_lost(&mut self) -> Ending {
        self.work.answers.abandon();
        self.work.attempt.drawn.forget_private_values();
        self.work.attempt.held_cursors.clone_from(&self.work.tape.cursors);
        let is_in_block = self.steps.iter().any(Step::begins_transaction) || self.block.is_explicit;
        let is_ended = self.new_steps().last().is_some_and(Step::ends_transaction);
        if is_in_block && !is_ended { Ending::Failed } else { Ending::RolledBack }
    }

    /// The first of the new steps whose answer has not left.
    pub fn unanswered(&self) -> usize {
        self.work.request.answered_steps
    }

    /// Delivers the answers of a transaction that stays open, and keeps what a replay would need.
    pub fn keep_for_replay(
        &mut self,
        failed: Option<usize>,
        engine: &Engine,
        client: &mut dyn Client,
    ) {
        assert!(!self.work.answers.is_replaying(), "invariant 2: it goes on from other answers");
        self.work.deliver(client, true);
        let answered = &self.new_steps()[..failed.unwrap_or(self.new_steps().len())];
        Step::announce(answered, &self.work.attempt.catalog);
        failed.inspect(|_| self.work.tape.failures.note_failure(self.work.attempt.statement));
        let last = failed.and_then(|failed| self.steps.drain(self.first + failed..).next());
        self.steps.extract_if(self.first.., |step| step.is_framing()).for_each(drop);
        self.steps.extend(last);
        self.work.step_bytes += self.new_steps().iter().map(Step::size).sum::<usize>();
        if self.work.has_outgrown_replay(engine) && !self.work.has_given_up_tables() {
            (self.steps, self.work.strategy.is_replayable) = (Vec::new(), false);
            self.work.tape.forget_copies();
            self.work.step_bytes = 0;
        }
    }
}

async fn prepare_draft(executor: &mut Executor<'_>) -> Flow<()> {
    executor.holding().keep_other_drafts_out().await?;
    executor.holding().bar_readers_again().await?;
    executor.holding().prepare_for_newcomers().await
}

/// Must follow the last of the new steps. If it is a draft that stays open, they `began` then.
#[inline]
async fn vouch_for_answers(executor: &mut Executor<'_>, began: Option<Instant>) -> Flow<()> {
    if executor.holding().has_unsettled_absences() {
        Box::pin(executor.holding().settle_absences()).await?;
    }
    executor.work.answers.require_caught_up()?;
    executor.require_effects()?;
    let is_slow = began.is_some_and(|it| executor.engine.runtime().now() - it >= SLOW_ATTEMPT);
    if is_slow && executor.work.strategy.is_replayable {
        Box::pin(Changer::new(executor).run_again_if_missed()).await?;
    }
    Ok(())
}

async fn take_step(
    block: &mut Block,
    step: &mut Step,
    is_new: bool,
    executor: &mut Executor<'_>,
) -> Flow<()> {
    let (statement, mark) = (executor.work.attempt.statement, executor.work.answers.mark());
    let undo = (is_new && block.has_savepoints()).then(|| executor.work.before_step());
    executor.is_in_step = true;
    let outcome = match block.perform(step, executor).await {
        Err(Stop::Retry(Retry::Barred(table))) => {
            Box::pin(wait_out_bar(step, table, executor)).await
        }
        outcome @ (Ok(()) | Err(Stop::Error(_))) if executor.holding().has_unsettled_absences() => {
            Box::pin(executor.holding().settle_absences()).await.and(outcome)
        }
        outcome => outcome,
    };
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
    let outcome = match outcome {
        Err(Stop::Abort(Abort::Interrupted(error))) if let Some(undo) = undo => {
            // From now on the step is just its error, unless some of its rows have left.
            if executor.work.answers.take_back(mark) {
                executor.work.forget_step(undo);
            } else {
                // Those rows may show values that it has drawn and locks that it has taken.
                executor.work.strategy.is_replayable = false;
            }
            executor.identity()?.canceller.reset();
            (*step, executor.work.attempt.statement) = (Step::Fail(error.clone()), statement + 1);
            Err(Stop::Error(error))
        }
        outcome => outcome,
    };
    executor.drawing().end_draws().await;
    outcome.and_then(|()| executor.follow_mode())
}

async fn wait_out_bar(step: &Step, table: Oid, executor: &mut Executor<'_>) -> Flow<()> {
    let is_query = !executor.work.strategy.expects_writes
        && matches!(step, Step::Execute(run) if run.bound.as_ref().is_some_and(|it| it.0.is_plain_query()));
    let identity = executor.identity().ok().filter(|_| is_query);
    let _noted = identity.map(|it| it.activity.note_barred_query());
    executor.holding().outlast_hold(table).await
}

async fn commit_draft(executor: &mut Executor<'_>, phase: &mut Phase) -> Flow<()> {
    let targets = Vec::from_iter(executor.work.draft().targets.iter().copied());
    let _excuse = executor.holding().excuse_last_round(&targets);
    let settled = Changer::new(executor).settle_draft().await?;
    // Others' rows may have got values from its own sequences meanwhile.
    executor.drawing().store_places()?;
    *phase = Phase::InDoubt;
    settled.commit(executor).await
}

fn answer_with(mut error: SqlError, executor: &mut Executor<'_>) -> Flow<()> {
    executor.redact(&mut error);
    executor.work.answers.put(&Response::Error(error))
}
