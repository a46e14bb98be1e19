//! Evaluates expressions and queries within a transaction.
//!
//! Changes of rows (`change`), of the schema (`define`) and routines (`routine`) are built on this
//! module, in that order. It knows little of them: an expression reaches a routine through [`Caller`],
//! and only a cursor keeps a call that has paused.

pub(crate) mod analysis;
mod authority;
mod builtin;
mod deferred;
mod in_use;
mod interrupts;
mod pack;
mod reach;
mod store;
pub(crate) mod stream;
mod temporary;

use std::future::{Ready, pending, ready};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_plan::catalog::{Catalog, RoutineId};
use conclave_plan::memory::{Charge, GRAIN, size_of_values};
use conclave_plan::plan::effort::{Effort, PART_FUEL};
use conclave_plan::plan::{Evaluator, Expression, Halt, Query, Slot, Task, Uses};
use conclave_plan::protocol::{Client, Response, Severity};
use conclave_plan::stop::{Flow, Stop, error, not_serving};
use conclave_profile::Wait;
use conclave_runtime::Instant;
use conclave_transaction::{Allowance, Savepoint, TreeId};
use conclave_value::{SqlError, SqlState, Value, fuel};
use futures::future::{BoxFuture, Either};

pub use self::analysis::Analysis;
use self::analysis::Counts;
pub use self::authority::{Authority, Principal};
pub use self::deferred::{Deferred, Duty};
pub use self::interrupts::Interrupts;
pub use self::store::RowStore;
pub use self::stream::{HeldCursor, HeldCursors, Portal};
pub use self::temporary::{Tenancies, Tenancy, is_abandoned};
use crate::activity::{Blockage, Meter, Report, Stage};
use crate::deadline::Deadline;
use crate::locks::access::Patience;
use crate::query::{Cursor, Filling, Matches, Memo, Returned, Shared};
use crate::work::Work;
use crate::{Engine, Identity};

/// Rows or instructions between two pauses: some hundreds of microseconds.
const TICKS_PER_PAUSE: u32 = 2048;
/// So many rows can be fetched, one by one, from the busiest of disks within a request's deadline.
const TICKS_OF_SHORT_REQUEST: u32 = 128;
/// An evaluation starts over after each task, and so takes ever longer as they add up.
const TASKS_WITHOUT_PAUSE: usize = 128;
/// In bytes: see [`Effort`].
const EFFORT_PER_PAUSE: usize = 4 << 20;
/// A routine that runs on stale reads may never end, so they are checked this often.
const RECHECK_INTERVAL: Duration = Duration::from_secs(5);

pub type MostlyReady<'a, T> = Either<Ready<Flow<T>>, BoxFuture<'a, Flow<T>>>;

/// Calls a routine with arguments from the frame, and adds its result to the rows.
pub type Caller = for<'s> fn(
    &'s mut Executor<'_>,
    (RoutineId, conclave_value::Collation),
    &'s [Expression],
    &'s mut Frame,
    &'s mut RowStore,
) -> BoxFuture<'s, Flow<()>>;

/// The session's side of a transaction. Forwarded work has none.
pub struct Origin<'a> {
    pub client: &'a mut dyn Client,
    pub identity: &'a Identity,
}

impl Origin<'_> {
    pub fn reborrow(&mut self) -> Origin<'_> {
        Origin { client: &mut *self.client, identity: self.identity }
    }
}

pub struct Executor<'a> {
    pub engine: &'a Engine,
    pub work: &'a mut Work,
    pub origin: Option<Origin<'a>>,
    pub caller: Caller,
    pub authority: Authority,
    /// Zero outside routines. Each adds how deeply the statement that called it is nested.
    pub depth: usize,
    /// How many statements around the running routine are in the middle of reading tables.
    pub open_statements: usize,
    pub in_use: in_use::TablesInUse,
    /// How many triggers are running.
    pub trigger_depth: usize,
    /// The statement is in no transaction block, and only plain procedures and `DO` have led here.
    /// PostgreSQL's loops then read no row ahead.
    pub runs_alone: bool,
    /// Within a stable function, the point as of which its caller reads.
    pub as_of: Option<Savepoint>,
    /// Whether even single rows of tables that stand still are read outside the transaction.
    pub(crate) is_loading: bool,
    /// The sessions of the cluster, with the statement that asked and when.
    pub survey: Option<(u32, Instant, Arc<[Report]>)>,
    pub survey_charge: Charge,
    /// Present if it runs a part of another's query, which notices cancellation for it.
    pub(crate) query: Option<&'a Weak<()>>,
    /// That query's.
    pub(crate) worker_meter: Option<Arc<Meter>>,
    pub(crate) worker_deadline: Option<&'a Arc<Deadline>>,
    pub(crate) counts: Option<Box<Counts>>,
    ticks: u32,
    effort_since_tick: usize,
    made_since_tick: usize,
    effort_since_pause: usize,
    effort_since_weighing: usize,
    pub deadline: Option<Instant>,
    /// Present while steps are run again whose timeouts are long past: that of the new ones.
    pub replay_patience: Option<Patience>,
    /// Otherwise the answers that are held may include that of the commit, which must not leave before it.
    pub is_in_step: bool,
    checked_at: Option<Instant>,
}

/// The values of one running statement or routine.
#[derive(Default)]
pub struct Frame {
    pub slots: Vec<Value>,
    /// The results of uncorrelated subqueries, by the address of their task.
    pub(crate) memos: Vec<(usize, Memo)>,
    pub(crate) shared: Option<Arc<Shared>>,
    /// What joins have found for the subqueries that they are running, by the slots of the results.
    pub(crate) matches: Vec<(Slot, Box<Matches>)>,
    /// The lazy spools that have been begun, by their addresses.
    pub(crate) fillings: Vec<(usize, Box<Filling>)>,
    pub preludes: Vec<Returned>,
    /// Of the statement that is running in it.
    pub nesting: usize,
    pub reads_tables: bool,
    /// Its functions may change the tables that it reads.
    pub is_disturbed: bool,
    /// Where it began, if there may be changes since then that it must not see.
    pub as_of: Option<Savepoint>,
    /// For a cursor, the schema that the catalog's tables show it.
    pub(crate) described: Option<Arc<Catalog>>,
    /// Each row is read again before it is changed, so it may be found outside the transaction.
    pub verifies: bool,
    /// For the large values in it.
    charge: Charge,
}

impl Frame {
    pub fn new(arguments: &[Value], slot_count: usize) -> Self {
        let mut slots = Vec::with_capacity(slot_count);
        slots.extend_from_slice(arguments);
        slots.resize_with(slot_count, Value::default);
        Self { slots, ..Self::default() }
    }

    /// For a value that did not come through [`Executor::value`], which sees to this itself.
    pub fn store(&mut self, slot: Slot, value: Value, engine: &Engine) -> Flow<()> {
        let is_large = value.memory_size() > GRAIN;
        self.slots[slot] = value;
        if is_large { self.pay(engine) } else { Ok(()) }
    }

    /// Charges a role for all its slots.
    pub fn pay(&mut self, engine: &Engine) -> Flow<()> {
        Ok(self.charge.resize_for_role(size_of_values(&self.slots), engine)?)
    }

    pub(crate) fn shared(&mut self) -> Arc<Shared> {
        self.shared.get_or_insert_default().clone()
    }

    /// For a worker.
    pub(crate) fn fork(&mut self) -> Self {
        Self {
            shared: Some(self.shared()),
            memos: self.memos.clone(),
            described: self.described.clone(),
            ..Self::new(&self.slots, self.slots.len())
        }
    }

    pub fn save(&self, slots: &[Slot]) -> impl Iterator<Item = Value> {
        slots.iter().map(|&slot| self.slots[slot].clone())
    }

    pub fn restore(&mut self, slots: impl IntoIterator<Item = Slot>, values: &[Value]) {
        slots.into_iter().zip(values).for_each(|(slot, value)| self.slots[slot] = value.clone());
    }
}

impl<'a> Executor<'a> {
    pub fn new(
        engine: &'a Engine,
        work: &'a mut Work,
        origin: Option<Origin<'a>>,
        caller: Caller,
    ) -> Self {
        // What this thread has burnt so far was another's.
        fuel::take();
        Self {
            caller,
            engine,
            work,
            origin,
            authority: Authority::default(),
            depth: 0,
            open_statements: 0,
            in_use: Default::default(),
            trigger_depth: 0,
            runs_alone: false,
            as_of: None,
            is_loading: false,
            survey: None,
            survey_charge: Charge::default(),
            query: None,
            worker_meter: None,
            worker_deadline: None,
            counts: None,
            ticks: 0,
            effort_since_tick: 0,
            made_since_tick: 0,
            effort_since_pause: 0,
            effort_since_weighing: 0,
            deadline: None,
            replay_patience: None,
            is_in_step: false,
            checked_at: None,
        }
    }

    pub fn catalog(&self) -> &Catalog {
        &self.work.catalog
    }

    pub(crate) fn origin(&mut self) -> Flow<&mut Origin<'a>> {
        self.origin.as_mut().ok_or(Stop::Declined)
    }

    fn is_worker(&self) -> bool {
        self.query.is_some()
    }

    pub(crate) fn is_forwarded(&self) -> bool {
        self.origin.is_none() && !self.is_worker()
    }

    pub fn identity(&self) -> Flow<&'a Identity> {
        self.origin.as_ref().map(|origin| origin.identity).ok_or(Stop::Declined)
    }

    /// Forwarded work has none.
    pub(crate) fn meter(&self) -> Option<&Arc<Meter>> {
        let own = self.origin.as_ref().map(|origin| &origin.identity.activity.meter);
        own.or(self.worker_meter.as_ref())
    }

    pub(crate) fn enter_stage(&self, stage: Stage) {
        self.meter().inspect(|meter| meter.enter(stage));
    }

    pub(crate) fn count_read(&self, rows: usize) {
        self.meter().inspect(|meter| meter.count_read(rows));
    }

    pub(crate) fn count_written(&self, rows: usize) {
        self.meter().inspect(|meter| meter.count_written(rows));
    }

    /// Prepares for one of the client's statements. The catalog must have been read.
    pub fn begin_statement(&mut self) -> Flow<()> {
        assert!(self.work.has_read(), "invariant 3: a statement runs on a guessed catalog");
        self.work.is_mode_fixed = true;
        self.enter_stage(Stage::Running);
        self.deadline = self.statement_deadline();
        (self.depth, self.open_statements, self.is_loading) = (0, 0, false);
        self.in_use = Default::default();
        self.act_for_session()?;
        self.check_interrupts()
    }

    /// All runs of a step share its `statement_timeout`, until it has been answered.
    fn statement_deadline(&mut self) -> Option<Instant> {
        let (work, runtime) = (&mut *self.work, self.engine.runtime());
        work.tape.spending.end_step(|| runtime.now());
        let limit =
            work.configuration.statement_timeout.filter(|_| self.replay_patience.is_none())?;
        let now = runtime.now();
        let spent = work.tape.spending.begin_step(work.step, now);
        Some(
            now + if work.step < work.answered_steps { limit } else { limit.saturating_sub(spent) },
        )
    }

    /// Begins or ends a bulk load, and returns whether one was under way.
    pub(crate) fn set_loading(&mut self, is_loading: bool) -> bool {
        std::mem::replace(&mut self.is_loading, is_loading)
    }

    /// Readies `frame` for a statement or an expression that `uses` these things.
    pub fn enter(&mut self, uses: &Uses, frame: &mut Frame) -> Flow<()> {
        self.authorize_all(uses)?;
        if self.catalog().has_holds() || self.work.is_draft() {
            uses.tables.iter().try_for_each(|table| self.admit_reader(table))?;
        }
        if uses.locks_rows {
            self.refuse_if_read_only("SELECT FOR UPDATE or FOR SHARE")?;
            self.work.expect_writes();
            self.leave_snapshot()?;
            uses.locked_tables
                .iter()
                .for_each(|it| self.note_table_lock(it, conclave_transaction::LockMode::RowShare));
        }
        self.work.nesting = self.work.nesting.max(uses.nesting);
        frame.memos.clear();
        frame.fillings.clear();
        frame.shared = None;
        frame.preludes.clear();
        (frame.nesting, frame.reads_tables) = (uses.nesting, !uses.tables.is_empty());
        let readers = uses.routines.len() + usize::from(frame.reads_tables);
        frame.is_disturbed = readers > 1 && self.may_write(&uses.routines);
        let may_see_changes = frame.is_disturbed || uses.rereads;
        frame.as_of =
            self.as_of.or_else(|| may_see_changes.then(|| self.work.transaction.savepoint()));
        frame.verifies = false;
        Ok(())
    }

    /// The same for a query that other statements may overtake.
    pub fn enter_cursor(&mut self, uses: &Uses, frame: &mut Frame) -> Flow<()> {
        self.enter(uses, frame)?;
        frame.pay(self.engine)?;
        frame.described = Some(self.work.catalog.clone());
        // Even one that will be drained before the next statement: another cursor's functions may write.
        frame.as_of.get_or_insert_with(|| self.work.transaction.savepoint());
        Ok(())
    }

    pub async fn collect(
        &mut self,
        query: &Query,
        frame: &mut Frame,
        rows: &mut RowStore,
        enough: usize,
    ) -> Flow<u64> {
        let mut cursor = Cursor::Fresh;
        while rows.len() < enough && cursor.next_inline(&query.node, self, frame).await? {
            self.add_row(&query.outputs, frame, rows).await?;
        }
        Ok(rows.len() as u64)
    }

    pub async fn add_row(
        &mut self,
        outputs: &[Expression],
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        for output in outputs {
            let value = self.value(output, frame).await?;
            rows.add_value(value);
        }
        Ok(rows.end_row(self.engine)?)
    }

    /// Nearly always ready at once, so it is not an `async fn`, whose state would cost as much as
    /// the evaluation.
    #[inline]
    pub fn value<'s>(
        &'s mut self,
        expression: &'s Expression,
        frame: &'s mut Frame,
    ) -> MostlyReady<'s, Value> {
        match self.evaluate(expression, frame, &[]) {
            Ok(value) if self.effort_since_weighing > GRAIN => {
                Either::Right(Box::pin(async move {
                    self.weigh(frame, value.memory_size()).await.map(|()| value)
                }))
            }
            Ok(value) => Either::Left(ready(Ok(value))),
            Err(Halt::Error(error)) => Either::Left(ready(Err(self.stop_for(error)))),
            Err(Halt::Interrupted) => Either::Left(ready(Err(self.interrupts().stop()))),
            Err(Halt::Needs(..)) => Either::Right(self.value_with_tasks(expression, frame)),
        }
    }

    #[inline]
    fn evaluate<'e>(
        &mut self,
        expression: &'e Expression,
        frame: &Frame,
        performed: &[(&Task, Value)],
    ) -> std::result::Result<Value, Halt<'e>> {
        let (context, is_forwarded) = (&self.work.context, self.is_forwarded());
        let mut added = 0;
        let mut attempt = || {
            let effort = Effort::starting_at(self.effort_since_tick, is_forwarded);
            let evaluator = Evaluator { slots: &frame.slots, context, performed, effort };
            let outcome = evaluator.evaluate(expression);
            added = evaluator.effort.bytes() - self.effort_since_tick;
            outcome
        };
        let outcome = match fuel::within(EFFORT_PER_PAUSE, &mut attempt) {
            Some(outcome) => outcome,
            None => self.interrupts().run_watched(&mut attempt).unwrap_or(Err(Halt::Interrupted)),
        };
        self.effort_since_weighing += added.max(fuel::take()) + PART_FUEL;
        // A routine may catch the error, and must then be able to go on.
        self.effort_since_tick =
            if let Err(Halt::Error(_)) = outcome { 0 } else { self.effort_since_tick + added };
        outcome
    }

    /// Forwarded work has a lower limit on its effort, so its origin must try for itself.
    #[cold]
    fn stop_for(&self, error: SqlError) -> Stop {
        match self.origin {
            None if !self.is_worker() && error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                Stop::Declined
            }
            _ => {
                // It has computed for long, and must not be taken for one that a failure has blocked.
                if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED {
                    self.lift_deadline();
                }
                Stop::Error(error)
            }
        }
    }

    fn lift_deadline(&self) {
        self.origin.iter().for_each(|origin| origin.identity.deadline.lift());
    }

    /// Accounts for the memory and the time that large values have taken.
    async fn weigh(&mut self, frame: &mut Frame, made_bytes: usize) -> Flow<()> {
        self.charge_for(frame, made_bytes)?;
        if self.effort_since_pause > EFFORT_PER_PAUSE { self.pause().await } else { Ok(()) }
    }

    fn charge_for(&mut self, frame: &mut Frame, made_bytes: usize) -> Flow<()> {
        self.made_since_tick += made_bytes;
        self.effort_since_pause += std::mem::take(&mut self.effort_since_weighing);
        if self.engine.role().is_some() {
            self.effort_since_pause += frame.slots.len();
            let memos: usize = frame.memos.iter().map(|(_, memo)| memo.unpaid_bytes()).sum();
            let bytes = size_of_values(&frame.slots) + memos + self.made_since_tick;
            frame.charge.resize(bytes, self.engine)?;
        }
        Ok(())
    }

    /// For an expression without tasks. If it was large, the next tick is a pause.
    #[inline]
    pub(crate) fn value_now(&mut self, expression: &Expression, frame: &mut Frame) -> Flow<Value> {
        let value = self.evaluate(expression, frame, &[]).map_err(|halt| match halt {
            Halt::Error(error) => self.stop_for(error),
            Halt::Interrupted => self.interrupts().stop(),
            Halt::Needs(..) => unreachable!("it has no task"),
        })?;
        if self.effort_since_weighing > GRAIN {
            self.charge_for(frame, value.memory_size())?;
            self.note_copied(self.effort_since_pause);
            if self.effort_since_pause > EFFORT_PER_PAUSE {
                self.interrupts().check()?;
            }
        }
        Ok(value)
    }

    #[inline]
    pub(crate) fn all_hold_now(
        &mut self,
        conditions: &[Expression],
        frame: &mut Frame,
    ) -> Flow<bool> {
        for condition in conditions {
            if !self.value_now(condition, frame)?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn value_with_tasks<'s>(
        &'s mut self,
        expression: &'s Expression,
        frame: &'s mut Frame,
    ) -> BoxFuture<'s, Flow<Value>> {
        Box::pin(async move {
            let mut performed: Vec<(&Task, Value)> = Vec::new();
            loop {
                if self.effort_since_weighing > GRAIN {
                    let made_bytes = performed.last().map_or(0, |(_, value)| value.memory_size());
                    self.weigh(frame, made_bytes).await?;
                }
                if performed.len() > TASKS_WITHOUT_PAUSE {
                    self.pause().await?;
                }
                match self.evaluate(expression, frame, &performed) {
                    Ok(value) => return Ok(value),
                    Err(Halt::Error(error)) => return Err(self.stop_for(error)),
                    Err(Halt::Interrupted) => return Err(self.interrupts().stop()),
                    Err(Halt::Needs(task, operands)) => {
                        performed.push((task, self.perform(task, operands, frame).await?));
                    }
                }
            }
        })
    }

    pub async fn values<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expression>,
        frame: &mut Frame,
    ) -> Flow<Vec<Value>> {
        let mut values = Vec::new();
        for expression in expressions {
            values.push(self.value(expression, frame).await?);
        }
        Ok(values)
    }

    pub(crate) async fn all_hold(
        &mut self,
        conditions: &[Expression],
        frame: &mut Frame,
    ) -> Flow<bool> {
        for condition in conditions {
            if !self.value(condition, frame).await?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub fn notice(&mut self, severity: Severity, notice: SqlError) -> Flow<()> {
        self.work.answers.put(&Response::Notice(severity, notice))
    }

    /// Every loop calls this for each turn, so that none keeps its thread or outlives its welcome.
    #[inline]
    pub fn tick(&mut self) -> MostlyReady<'_, ()> {
        self.note_copied(fuel::take());
        self.ticks = self.ticks.wrapping_add(1);
        (self.effort_since_tick, self.made_since_tick) = (0, 0);
        if self.ticks == TICKS_OF_SHORT_REQUEST {
            self.lift_deadline();
        }
        match self.ticks.is_multiple_of(TICKS_PER_PAUSE) {
            true => Either::Right(Box::pin(self.pause())),
            false => Either::Left(ready(Ok(()))),
        }
    }

    /// The same, unless there would be more to do than to count.
    #[inline]
    pub(crate) fn try_tick(&mut self) -> bool {
        self.note_copied(fuel::take());
        let ticks = self.ticks.wrapping_add(1);
        let is_plain = !ticks.is_multiple_of(TICKS_PER_PAUSE) && ticks != TICKS_OF_SHORT_REQUEST;
        if is_plain {
            (self.ticks, self.effort_since_tick, self.made_since_tick) = (ticks, 0, 0);
        }
        is_plain
    }

    /// That of the request which this runs, or runs a part of.
    pub(crate) fn request_deadline(&self) -> Option<&'a Arc<Deadline>> {
        self.origin.as_ref().map(|origin| &origin.identity.deadline).or(self.worker_deadline)
    }

    /// For a scan that gets on, though it may have no rows to tick for.
    pub(crate) fn note_long_read(&self) -> Flow<()> {
        self.lift_deadline();
        self.request_deadline().inspect(|deadline| deadline.note_progress());
        self.check_interrupts()
    }

    pub async fn pause(&mut self) -> Flow<()> {
        self.request_deadline().inspect(|deadline| deadline.note_progress());
        self.look_around().await
    }

    /// The same, for one that only waits.
    async fn look_around(&mut self) -> Flow<()> {
        self.effort_since_pause = 0;
        if self.is_worker() {
            self.engine.runtime().yield_now().await;
            return Ok(());
        }
        // Only the origin can notice a cancellation.
        self.identity()?.deadline.lift();
        self.draft_if_long()?;
        self.work.weigh(self.engine, self.depth + self.work.nesting)?;
        let (runtime, database) = (self.engine.runtime(), self.engine.database());
        let waiting = self.work.transaction.stopwatch().wait(Wait::ProcessorQueue);
        runtime.yield_now().await;
        drop(waiting);
        self.check_interrupts()?;
        if !database.is_member(database.me()).await? {
            return Err(Stop::Lost(not_serving()));
        }
        let now = runtime.now();
        if self.depth > 0
            && now.duration_since(*self.checked_at.get_or_insert(now)) > RECHECK_INTERVAL
        {
            self.checked_at = Some(now);
            self.work.transaction.confirm_midway().await?;
        }
        Ok(())
    }

    pub(crate) fn check_interrupts(&self) -> Flow<()> {
        let reason = self.origin.as_ref().and_then(|it| it.identity.canceller.reason());
        if reason.is_some() || self.deadline.is_some_and(|at| self.engine.runtime().now() >= at) {
            return Err(Stop::Interrupted(reason.unwrap_or_else(timed_out)));
        }
        Ok(())
    }

    pub(crate) async fn sleep(&mut self, span: Duration) -> Flow<()> {
        let runtime = self.engine.runtime();
        let (end, _waiting) =
            (runtime.now() + span, self.identity()?.activity.wait(Blockage::Sleep));
        while runtime.now() < end {
            let deadline = self.next_look().min(end);
            interruptible(self.engine, self.identity()?, Some(deadline), pending::<()>()).await;
            self.pause().await?;
        }
        Ok(())
    }

    /// Waits for workers, but not past an interruption or an eviction. What they have read then
    /// counts as this transaction's.
    pub(crate) async fn await_workers<F: Future>(&mut self, future: F) -> Flow<F::Output> {
        let mut future = pin!(future);
        let output = loop {
            if self.is_worker() {
                break future.await;
            }
            let identity = self.identity()?;
            identity.deadline.lift();
            match interruptible(self.engine, identity, Some(self.next_look()), &mut future).await {
                Some(output) => break output,
                None => self.look_around().await?,
            }
        };
        self.origin.iter().for_each(|origin| origin.identity.deadline.note_progress());
        if self.work.transaction.is_on_snapshot() {
            self.work.transaction.adopt_reads();
        }
        Ok(output)
    }

    /// When a wait must next be broken off, to see whether it still makes sense.
    pub(crate) fn next_look(&self) -> Instant {
        let soon = self.engine.runtime().now() + Duration::from_millis(200);
        self.deadline.map_or(soon, |deadline| deadline.min(soon))
    }

    pub(crate) async fn empty_tree(&mut self, purpose: &str, allowance: Allowance) -> Flow<TreeId> {
        self.identity()?;
        let tree = match self.work.tape.take_tree(purpose) {
            Some(tree) => tree,
            None => {
                let tree = self.engine.database().create_tree_within(allowance).await?;
                self.work.tape.record_tree(purpose, tree.clone());
                tree
            }
        };
        self.work.attach(tree)
    }
}

pub fn timed_out() -> SqlError {
    error!(QUERY_CANCELED, "canceling statement due to statement timeout")
}

/// Runs `future`, unless the client cancels or the deadline passes first.
pub async fn interruptible<F: Future>(
    engine: &Engine,
    identity: &Identity,
    deadline: Option<Instant>,
    future: F,
) -> Option<F::Output> {
    let wait = pin!(async {
        tokio::select! {
            biased;
            output = future => Some(output),
            () = identity.canceller.cancelled() => None,
        }
    });
    match deadline {
        Some(deadline) => engine.runtime().timeout_at(deadline, wait).await.ok().flatten(),
        None => wait.await,
    }
}
