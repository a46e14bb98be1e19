//! Evaluates expressions and queries within a transaction.
//!
//! Changes of rows (`change`), of the schema (`define`) and routines (`routine`) are built on this
//! module, in that order. It knows little of them: an expression reaches a routine through [`Caller`],
//! and only a cursor keeps a call that has paused.

pub(crate) mod analysis;
mod authority;
mod builtin;
mod deferred;
mod evaluate;
mod hastened;
mod in_use;
mod interrupts;
mod pacing;
pub(crate) mod raised;
mod reach;
mod running;
mod settings;
mod store;
pub(crate) mod stream;
mod temporary;

use std::future::Ready;
use std::sync::{Arc, Weak};

use conclave_plan::catalog::{Catalog, RoutineId, Table};
use conclave_plan::memory::{Charge, GRAIN, size_of_values};
use conclave_plan::plan::{Expression, Query, Slot, Uses};
use conclave_plan::protocol::{Client, Response, Severity};
use conclave_plan::stop::{Decline, Flow, Stop, fail};
use conclave_runtime::Instant;
use conclave_transaction::{Allowance, KeptSnapshot, LockMode, Savepoint, TreeId};
use conclave_value::{SqlError, Value, fuel};
use futures::future::{BoxFuture, Either};

pub use self::analysis::Analysis;
use self::analysis::Counting;
pub use self::authority::{Authority, Principal};
pub(crate) use self::builtin::stored_draw;
pub use self::deferred::{Deferred, Duty};
pub use self::interrupts::Interrupts;
use self::pacing::Pacing;
pub use self::pacing::{interruptible, timed_out};
use self::reach::Reach;
pub use self::running::Running;
pub(crate) use self::running::StartOfStep;
pub use self::store::RowStore;
pub use self::stream::{HeldCursor, HeldCursors, Portal};
pub(crate) use self::temporary::temporary_schema_name;
pub use self::temporary::{Tenancies, Tenancy, is_abandoned};
use crate::activity::{Meter, Report, Stage};
use crate::deadline::Deadline;
use crate::locks::access::Patience;
use crate::locks::table_lock::Holding;
use crate::locks::taking::Locking;
use crate::query::{Cursor, Filling, Matches, Memo, Returned, Shared};
use crate::sequence::Drawing;
use crate::spill::Pool;
use crate::work::Work;
use crate::{Engine, Identity};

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

/// What a worker knows of the query that it runs a part of, which notices cancellation for it.
pub(crate) struct Employer {
    pub meter: Option<Arc<Meter>>,
    /// While a worker gets on, no failure has blocked its request.
    pub deadline: Option<Arc<Deadline>>,
    /// Dropping a task does not end a call of a function in it, but the end of this does.
    pub query: Weak<()>,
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
    pub(crate) counting: Counting,
    /// Present if it is a worker, and so runs a part of another's query.
    pub(crate) employer: Option<&'a Employer>,
    pacing: Pacing,
    pub deadline: Option<Instant>,
    /// Present while steps are run again whose timeouts are long past: that of the new ones.
    pub replay_patience: Option<Patience>,
    /// Otherwise the answers that are held may include that of the commit, which must not leave before it.
    pub is_in_step: bool,
    pub running: Running,
    /// The step is new, and goes by the catalog of an earlier request.
    pub(crate) may_have_old_catalog: bool,
    /// It works something out a second time, and so sends no notices.
    pub(crate) is_mute: bool,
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
    /// For a cursor that other statements have left behind, the snapshot that it reads.
    pub snapshot: Option<KeptSnapshot>,
    /// It must give its rows in another run's order, and so has only those plans by cost that it was given.
    pub(crate) is_twin: bool,
    pub(crate) escort: Option<Box<crate::replay::cursors::Escort>>,
    /// Each row is read again before it is changed, so it may be found outside the transaction.
    pub verifies: bool,
    /// Its client may leave it standing between two rows, so it reads little ahead.
    pub may_pause: bool,
    /// For the large values in it.
    charge: Charge,
}

impl Frame {
    #[inline]
    pub fn new(arguments: &[Value], slot_count: usize) -> Self {
        let mut frame = Self { slots: Vec::with_capacity(slot_count), ..Self::default() };
        frame.slots.extend_from_slice(&arguments[..arguments.len().min(slot_count)]);
        frame.widen(slot_count);
        frame
    }

    /// Adds nulls, until it has so many slots at least.
    #[inline]
    pub(crate) fn widen(&mut self, slot_count: usize) {
        let missing = self.slots.len()..slot_count;
        self.slots.extend(missing.map(|_| Value::Null));
    }

    /// For a value that did not come through [`Executor::value`], which sees to this itself.
    #[inline]
    pub fn store(&mut self, slot: Slot, value: Value, engine: &Engine) -> Flow<()> {
        let is_large = value.memory_size() > GRAIN;
        self.slots[slot].set(value);
        if is_large { self.pay(engine) } else { Ok(()) }
    }

    /// Charges a role for all its slots.
    pub fn pay(&mut self, engine: &Engine) -> Flow<()> {
        Ok(self.charge.resize_for_role(size_of_values(&self.slots), engine)?)
    }

    /// Drops what the last statement has kept.
    #[inline]
    fn forget_statement(&mut self) {
        let Self { memos, fillings, preludes, shared, .. } = self;
        if memos.len() | fillings.len() | preludes.len() != 0 || shared.is_some() {
            memos.clear();
            fillings.clear();
            preludes.clear();
            *shared = None;
        }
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

    /// For a second run of its cursor's query, which has so many parameters.
    pub(crate) fn twin(&mut self, parameters: usize) -> Self {
        Self {
            shared: Some(self.shared().with_only_plans()),
            nesting: self.nesting,
            reads_tables: self.reads_tables,
            is_disturbed: self.is_disturbed,
            as_of: self.as_of,
            described: self.described.clone(),
            is_twin: true,
            may_pause: true,
            ..Self::new(&self.slots[..parameters], self.slots.len())
        }
    }

    pub fn save(&self, slots: &[Slot]) -> impl Iterator<Item = Value> {
        slots.iter().map(|&slot| self.slots[slot].clone())
    }

    pub fn restore(&mut self, slots: impl IntoIterator<Item = Slot>, values: &[Value]) {
        slots.into_iter().zip(values).for_each(|(slot, value)| self.slots[slot].clone_from(value));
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
            counting: Counting::default(),
            employer: None,
            pacing: Pacing::default(),
            deadline: None,
            replay_patience: None,
            is_in_step: false,
            running: Running::Unknown,
            may_have_old_catalog: false,
            is_mute: false,
        }
    }

    #[inline]
    pub fn catalog(&self) -> &Catalog {
        &self.work.attempt.catalog
    }

    pub(crate) fn origin(&mut self) -> Flow<&mut Origin<'a>> {
        self.identity()?;
        self.origin.as_mut().ok_or(Stop::declined(Decline::NeedsSession))
    }

    pub(crate) fn is_worker(&self) -> bool {
        self.employer.is_some()
    }

    pub fn is_forwarded(&self) -> bool {
        self.origin.is_none() && !self.is_worker()
    }

    /// For work that cannot do without its session. A hub declines it, and at the origin it keeps the statement off the fast path.
    pub fn identity(&self) -> Flow<&'a Identity> {
        let identity = self.identity_if_here().ok_or(Stop::declined(Decline::NeedsSession))?;
        identity.was_needed.store(true, std::sync::atomic::Ordering::Relaxed);
        Ok(identity)
    }

    /// For work that goes on without its session on a hub, and so may take the fast path.
    #[inline]
    pub fn identity_if_here(&self) -> Option<&'a Identity> {
        self.origin.as_ref().map(|origin| origin.identity)
    }

    /// Forwarded work has none.
    pub(crate) fn meter(&self) -> Option<&Arc<Meter>> {
        let own = self.origin.as_ref().map(|origin| &origin.identity.activity.meter);
        own.or_else(|| self.employer?.meter.as_ref())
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
        self.work.attempt.is_mode_fixed = true;
        self.enter_stage(Stage::Running);
        self.deadline = self.statement_deadline();
        self.publish_deadline();
        (self.depth, self.open_statements, self.is_loading) = (0, 0, false);
        self.in_use = Default::default();
        self.act_for_session()?;
        self.check_interrupts()
    }

    /// Has the pulse go by the deadline of the last statement that has begun. A commit has none of its own.
    #[inline]
    pub fn publish_deadline(&self) {
        self.identity_if_here().inspect(|it| it.deadline.time_out_at(self.deadline));
    }

    /// All runs of a step share its `statement_timeout`, until it has been answered.
    fn statement_deadline(&mut self) -> Option<Instant> {
        let (work, runtime) = (&mut *self.work, self.engine.runtime());
        work.tape.spending.end_step(|| runtime.now());
        let limit = work
            .attempt
            .configuration
            .statement_timeout
            .filter(|_| self.replay_patience.is_none())?;
        let now = runtime.now();
        let spent = work.tape.spending.begin_step(work.attempt.step, now);
        Some(
            now + if work.attempt.step < work.request.answered_steps {
                limit
            } else {
                limit.saturating_sub(spent)
            },
        )
    }

    /// A step that is run again has a `replay_patience`. Its attempt `goes_on` if an earlier request has begun that.
    #[inline]
    pub fn begin_step(&mut self, replay_patience: Option<Patience>, goes_on: bool) {
        self.may_have_old_catalog = goes_on && replay_patience.is_none();
        self.replay_patience = replay_patience;
        if let Some(identity) = self.identity_if_here() {
            let limit = self.work.attempt.configuration.statement_timeout;
            let limit = limit.filter(|_| replay_patience.is_none());
            identity.deadline.time_out_at(limit.map(|it| self.engine.runtime().now() + it));
        }
    }

    /// Begins or ends a bulk load, and returns whether one was under way.
    pub(crate) fn set_loading(&mut self, is_loading: bool) -> bool {
        std::mem::replace(&mut self.is_loading, is_loading)
    }

    /// Readies `frame` for a statement or an expression that `uses` these things.
    pub fn enter(&mut self, uses: &Uses, frame: &mut Frame) -> Flow<()> {
        self.authorize_all(uses)?;
        if self.catalog().has_table_locks() || self.work.is_bulk_transaction() {
            uses.tables.iter().try_for_each(|table| self.admit_reader(table))?;
            if self.work.is_bulk_transaction() && !uses.tables.is_empty() {
                self.locking().follow_row_locks()?;
            }
        }
        if self.work.request.is_interactive && !self.is_worker() {
            uses.tables.iter().for_each(|table| self.locking().note_reading(table));
        }
        self.note_uses_for_promise(uses);
        self.work.note_uses_for_deferral(uses);
        if self.work.transaction.is_on_snapshot() && !uses.tables.is_empty() {
            // Each of a routine's statements may wait for all the members.
            self.check_interrupts()?;
        }
        if uses.locks_rows {
            self.begin_locking(&uses.locked_tables)?;
        }
        self.work.nesting = self.work.nesting.max(uses.nesting);
        frame.forget_statement();
        (frame.nesting, frame.reads_tables) = (uses.nesting, !uses.tables.is_empty());
        frame.is_disturbed = self.reach().may_disturb(uses);
        let may_see_changes = frame.is_disturbed || uses.rereads;
        frame.as_of =
            self.as_of.or_else(|| may_see_changes.then(|| self.work.transaction.savepoint()));
        frame.verifies = false;
        Ok(())
    }

    pub(crate) fn begin_locking(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        self.refuse_if_read_only("SELECT FOR UPDATE or FOR SHARE")?;
        self.work.expect_writes();
        self.leave_snapshot()?;
        tables.iter().for_each(|it| self.locking().note_table_lock(it, LockMode::RowShare));
        Ok(())
    }

    /// [`Self::enter`], for a query that other statements may overtake.
    pub fn enter_cursor(&mut self, uses: &Uses, frame: &mut Frame) -> Flow<()> {
        self.enter(uses, frame)?;
        frame.pay(self.engine)?;
        frame.described = Some(self.work.attempt.catalog.clone());
        // Even one that will be drained before the next statement: another cursor's functions may write.
        frame.as_of.get_or_insert_with(|| self.work.transaction.savepoint());
        Ok(())
    }

    #[inline]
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

    #[inline]
    pub async fn add_row(
        &mut self,
        outputs: &[Expression],
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        self.evaluate_all(
            outputs.iter(),
            frame,
            #[inline(always)]
            |value| rows.add_value(value),
        )
        .await?;
        Ok(rows.end_row(self.engine)?)
    }

    pub fn notice(&mut self, severity: Severity, notice: SqlError) -> Flow<()> {
        let (work, notice) = (&mut *self.work, Response::Notice(severity, notice));
        // Otherwise a hub would not know the setting, and all runs must give the same answers.
        if self.is_mute || (!work.attempt.configuration.wants(&notice) && work.can_lend_session()) {
            return Ok(());
        }
        work.answers.put(&notice)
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

    pub fn reach(&self) -> Reach<'_, 'a> {
        Reach { executor: self }
    }

    /// The memory for one more operator.
    pub fn pool(&self) -> Pool {
        Pool::new(self.engine, self.counting.0.as_ref().map(|it| it.analysis.spilled_bytes.clone()))
    }

    #[inline]
    pub(crate) fn refuse_if_read_only(&self, what: &str) -> Flow<()> {
        if self.work.attempt.configuration.is_read_only {
            fail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {what} in a read-only transaction");
        }
        Ok(())
    }

    #[inline]
    pub fn holding(&mut self) -> Holding<'_, 'a> {
        Holding { executor: self }
    }

    #[inline]
    pub fn locking(&mut self) -> Locking<'_, 'a> {
        Locking { executor: self }
    }

    #[inline]
    pub fn drawing(&mut self) -> Drawing<'_, 'a> {
        Drawing { executor: self }
    }
}
