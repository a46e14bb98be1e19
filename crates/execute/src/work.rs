//! The state of one SQL transaction, across its statements and across its runs.

use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, Edit, Object, Table, read_version, write_change};
use conclave_plan::configuration::{Configuration, Isolation};
use conclave_plan::memory::{Charge, GRAIN};
use conclave_plan::stop::{Flow, Stop, fail};
use conclave_transaction::{FreshTree, Savepoint, Transaction, TreeId};
use conclave_value::Context;
use smallvec::SmallVec;

use crate::Engine;
use crate::answers::Answers;
use crate::executor::{Deferred, HeldCursor, HeldCursors, Portal};
use crate::large::draft::{Draft, Space};
use crate::loader::SchemaPremise;
use crate::locks::held::TransactionLocks;
use crate::replay::effects::Effects;
use crate::replay::tape::Tape;
use crate::sequence::Drawn;

pub struct Work {
    pub transaction: Transaction,
    pub locks: TransactionLocks,
    pub answers: Answers,
    pub tape: Tape,
    /// `now()` and the time zone.
    pub context: Context,
    /// The session's configuration when the transaction began.
    initial: Arc<Configuration>,

    /// Its client will see answers before it has said all that the transaction is to do.
    pub is_interactive: bool,

    /// How long it may wait for a row, if it is another instance's.
    pub patience: Duration,
    /// The memory of the steps that are kept to be run again.
    pub step_bytes: usize,
    /// The deepest of its statements.
    pub nesting: usize,
    charge: Charge,

    // What earlier runs have taught.
    pub expects_writes: bool,
    pub wants_snapshot: bool,
    /// Its first attempt is likely to take microseconds. Repeating that after the rare change of schema costs less
    /// than noting what it uses.
    pub is_brief: bool,
    /// The statements from this one on are planned by cost, if they are on a snapshot.
    pub first_planned_by_cost: Option<u32>,
    /// It was too large, so even middling changes are made in bulk.
    pub prefers_loads: bool,
    /// What its patches have found.
    pub space: Space,
    /// Its earlier steps are dropped once they take too much memory.
    pub is_replayable: bool,
    /// Tables that a draft would read, and that its plans do not name.
    pub subjects: Vec<Arc<Table>>,
    pub(crate) draft: Option<Box<Draft>>,

    // The rest belongs to one run.
    /// Only a guess, until [`Work::read_catalog`] has been called.
    pub catalog: Arc<Catalog>,
    is_catalog_read: bool,
    /// Counts the times that `catalog` was replaced, which makes plans void.
    pub catalog_changes: u32,
    pub configuration: Arc<Configuration>,
    /// The same without `SET LOCAL`, if they differ: what the session keeps after a commit.
    pub lasting: Option<Arc<Configuration>>,
    /// Which of the latest steps is running, and how many of them have been answered for good.
    pub step: usize,
    pub answered_steps: usize,
    /// The client has been asked for the data of a `COPY`.
    pub has_copied: bool,
    /// It has run a statement or set a savepoint, so it can no longer cease to be read-only, nor ask
    /// for another isolation level.
    pub is_mode_fixed: bool,
    isolation: Isolation,
    /// Counts the client's statements.
    pub statement: u32,
    /// The tables that have buffered writes, by the trees of their rows.
    pub written: SmallVec<[TreeId; 4]>,
    /// The trees that nobody else can see yet.
    pub fresh: Vec<FreshTree>,
    pub portals: Vec<Portal>,
    pub drawn: Drawn,
    pub effects: Effects,
    pub deferred: Deferred,
    /// The session's cursors that outlive transactions, if this one has changed them.
    pub held_cursors: Option<HeldCursors>,

    // Spare buffers.
    pub key: Vec<u8>,
    pub value: Vec<u8>,
}

/// A point to which a transaction can be rolled back.
#[derive(Clone)]
pub struct Mark {
    savepoint: Savepoint,
    catalog: Arc<Catalog>,
    configuration: Arc<Configuration>,
    lasting: Option<Arc<Configuration>>,
    statement: u32,
    deferred: Deferred,
    noted_locks: usize,
    writes: Option<u64>,
    watches: usize,
}

impl Mark {
    /// What it keeps alive that the mark before it does not.
    pub fn memory_bytes(&self, before: Option<&Self>) -> usize {
        let is_shared =
            before.is_some_and(|it| Arc::ptr_eq(&it.configuration, &self.configuration));
        let configurations =
            self.lasting.iter().chain([&self.configuration]).filter(|_| !is_shared);
        size_of::<Self>() + configurations.map(|it| it.memory_bytes()).sum::<usize>()
    }
}

impl Work {
    pub fn new(
        transaction: Transaction,
        catalog: Arc<Catalog>,
        configuration: Arc<Configuration>,
        now: i64,
    ) -> Self {
        let mut work = Self {
            transaction,
            locks: TransactionLocks::default(),
            answers: Answers::default(),
            tape: Tape::default(),
            context: Context {
                zone: configuration.zone.clone(),
                now,
                interval_style: configuration.interval_style,
                is_called_with_name: false,
            },
            initial: configuration.clone(),
            isolation: configuration.default_isolation,
            is_interactive: false,
            patience: Duration::ZERO,
            step_bytes: 0,
            nesting: 0,
            charge: Charge::default(),
            expects_writes: false,
            wants_snapshot: false,
            is_brief: false,
            first_planned_by_cost: None,
            prefers_loads: false,
            space: Space::Ample,
            is_replayable: true,
            subjects: Vec::new(),
            draft: None,
            catalog,
            is_catalog_read: false,
            catalog_changes: 0,
            configuration,
            lasting: None,
            step: 0,
            answered_steps: 0,
            has_copied: false,
            is_mode_fixed: false,
            statement: 0,
            written: SmallVec::new(),
            fresh: Vec::new(),
            portals: Vec::new(),
            drawn: Drawn::default(),
            effects: Effects::default(),
            deferred: Deferred::default(),
            held_cursors: None,
            key: Vec::with_capacity(64),
            value: Vec::with_capacity(128),
        };
        work.follow_path();
        work
    }

    /// Gives the catalog the session's database and search path.
    #[inline]
    fn follow_path(&mut self) {
        if self.configuration.is_for_maintenance && !self.catalog.is_for_maintenance() {
            self.catalog = Arc::new(self.catalog.for_maintenance());
        }
        if let Some(configuration) = self.configuration.following(&self.catalog) {
            // Forwarded work begins with the initial one.
            self.initial =
                self.initial.following(&self.catalog).map_or(self.initial.clone(), Arc::new);
            self.configuration = Arc::new(configuration);
        }
        if self.catalog.path != self.configuration.path {
            self.catalog = Arc::new(self.catalog.with_path(self.configuration.path.clone()));
            self.catalog_changes = self.catalog_changes.wrapping_add(1);
        }
    }

    /// Goes back to the start, after a conflict.
    pub async fn restart(&mut self, engine: &Engine) -> Flow<()> {
        if self.is_draft() {
            self.redraft(engine)?;
        } else {
            self.forget_run(engine);
            self.transaction.restart().await?;
        }
        self.fresh.clear();
        if self.expects_writes {
            self.transaction.expect_writes();
        }
        Ok(())
    }

    /// Goes back to the start, after [`Stop::Again`].
    pub fn begin_again(&mut self, engine: &Engine) {
        self.rewind(engine);
        self.fresh.clear();
    }

    /// Goes back to the start, after [`Stop::Unbarred`].
    pub fn begin_again_on_snapshot(&mut self, engine: &Engine) {
        self.forget_run(engine);
        self.transaction.rewind_on_snapshot();
    }

    /// Goes back to the start, for some other reason.
    pub fn rewind(&mut self, engine: &Engine) {
        self.forget_run(engine);
        self.transaction.rewind();
    }

    /// Lets go of what it has read and written, now that a hub has done that again.
    pub fn leave_to_hub(&mut self) {
        self.is_catalog_read = false;
        self.transaction.rewind();
    }

    fn forget_run(&mut self, engine: &Engine) {
        self.answers.restart();
        self.tape.rewind();
        self.configure(self.initial.clone(), None);
        (self.catalog, self.is_catalog_read) = (engine.latest_catalog(), false);
        (self.statement, self.is_mode_fixed) = (0, false);
        self.isolation = self.initial.default_isolation;
        self.written.clear();
        self.portals.clear();
        (self.drawn, self.effects, self.deferred, self.held_cursors) = Default::default();
        self.follow_path();
    }

    /// Charges a role for what its transaction holds, while statements of this total `depth` run.
    pub fn weigh(&mut self, engine: &Engine, depth: usize) -> Flow<()> {
        if engine.role().is_none() {
            return Ok(());
        }
        // Each operator may hold a grain unasked. Their number is guessed from the nesting.
        let operators = (self.nesting * self.portals.len() + depth) / 4;
        let buffers = self.answers.memory_bytes() + self.value.capacity() + self.key.capacity();
        let kept = self.step_bytes + self.tape.memory_bytes() + self.transaction.memory_bytes();
        let watched = self.draft.as_ref().map_or(0, |draft| draft.watched_bytes());
        let owed = watched + self.deferred.memory_bytes();
        let bytes = operators.saturating_sub(2) * GRAIN + buffers + kept + owed;
        self.charge.resize(bytes, engine).map_err(Stop::Lost)
    }

    /// Whether what would have to be kept to run it again is too much.
    pub fn has_outgrown_replay(&self, engine: &Engine) -> bool {
        self.step_bytes + self.tape.copied_bytes() > engine.settings().replay_bytes
    }

    pub fn initial_configuration(&self) -> &Arc<Configuration> {
        &self.initial
    }

    pub fn configure(&mut self, current: Arc<Configuration>, lasting: Option<Arc<Configuration>>) {
        (self.context.zone, self.context.interval_style) =
            (current.zone.clone(), current.interval_style);
        (self.configuration, self.lasting) = (current, lasting);
        self.follow_path();
    }

    /// Sets the mode of this transaction alone.
    pub fn set_read_only(&mut self, is_read_only: bool) {
        if is_read_only != self.configuration.is_read_only {
            let lasting = self.lasting.take().unwrap_or_else(|| self.configuration.clone());
            let mut current = Configuration::clone(&self.configuration);
            current.is_read_only = is_read_only;
            self.configure(Arc::new(current), Some(lasting));
        }
    }

    /// Must precede a client's change of the mode.
    pub fn permit_mode(&self, is_read_only: bool) -> Flow<()> {
        if self.is_mode_fixed && self.configuration.is_read_only && !is_read_only {
            fail!(
                ACTIVE_SQL_TRANSACTION,
                "transaction read-write mode must be set before any query"
            );
        }
        Ok(())
    }

    /// Every transaction is serializable, so this decides only what it may ask for later.
    pub fn ask_for_isolation(&mut self, isolation: Isolation) -> Flow<()> {
        if self.is_mode_fixed && isolation.or_serializable() != self.isolation.or_serializable() {
            fail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            );
        }
        self.isolation = isolation;
        Ok(())
    }

    pub(crate) fn has_asked_for_one_snapshot(&self) -> bool {
        self.isolation.has_one_snapshot()
    }

    /// For a run that has yet to begin.
    pub fn will_read_snapshot(&self) -> bool {
        self.is_draft()
            || (self.wants_snapshot && !self.expects_writes)
            || self.transaction.is_on_snapshot()
    }

    pub fn has_read(&self) -> bool {
        self.is_catalog_read
    }

    /// Reads the schema version, which is every transaction's first read.
    pub async fn read_catalog(&mut self, engine: &Engine) -> Flow<()> {
        if self.is_catalog_read {
            return Ok(());
        }
        engine.role().inspect(|&role| self.transaction.charge_to(role));
        if self.is_draft() {
            Box::pin(self.begin_draft()).await?;
        } else if self.wants_snapshot && !self.expects_writes && !self.transaction.is_on_snapshot()
        {
            Box::pin(self.transaction.use_snapshot()).await?;
        }
        self.read_version(engine).await?;
        if self.catalog.has_holds() {
            Box::pin(self.move_past_bars(engine)).await?;
        }
        let notes_absences = self.must_note_absences();
        if let Some(draft) = &mut self.draft {
            let noting = Arc::new(self.catalog.noting_lookups(draft.oid_floor));
            draft.base = std::mem::replace(&mut self.catalog, noting);
        } else if !std::mem::take(&mut self.is_brief) && !self.transaction.is_on_snapshot() {
            self.catalog = SchemaPremise::give_to(&mut self.transaction, engine, &self.catalog);
        }
        if notes_absences {
            self.catalog = Arc::new(self.catalog.noting_absences());
        }
        self.follow_path();
        self.is_catalog_read = true;
        Ok(())
    }

    #[inline]
    async fn read_version(&mut self, engine: &Engine) -> Flow<()> {
        let version = read_version(&mut self.transaction).await?;
        self.effects.order.version = version;
        if version != self.catalog.version {
            let (known, transaction) = (&self.catalog, &mut self.transaction);
            self.catalog =
                Box::pin(engine.catalogs().catalog_at(engine, version, known, transaction)).await?;
        }
        Ok(())
    }

    async fn move_past_bars(&mut self, engine: &Engine) -> Flow<()> {
        let since = engine.runtime().now();
        while self.begins_barred(engine) && self.outwait_bars(engine, since).await? {
            self.transaction.rewind();
            self.transaction.use_snapshot().await?;
            self.read_version(engine).await?;
        }
        Ok(())
    }

    /// Improves the guess at the catalog, if it is still only a guess. Returns whether it was old.
    pub async fn adopt_newer_catalog(&mut self, engine: &Engine) -> Flow<bool> {
        let mut catalog = engine.latest_catalog();
        if catalog.version == self.catalog.version {
            catalog = engine.current_catalog().await?;
        }
        let is_newer = !self.is_catalog_read && catalog.version > self.catalog.version;
        if is_newer {
            self.catalog = catalog;
            self.follow_path();
        }
        Ok(is_newer)
    }

    pub(crate) fn expect_writes(&mut self) {
        if !self.expects_writes {
            self.expects_writes = true;
            self.transaction.expect_writes();
        }
    }

    /// Also drops the comments on the parts that it has lost, and renews what uses its type.
    pub(crate) async fn put_object(&mut self, object: Object) -> Flow<()> {
        let (key, old) = (object.key(), self.catalog.object(&object.key()).cloned());
        self.change_catalog(Edit::Put(object)).await?;
        let Some(old) = old else { return Ok(()) };
        self.drop_comments(&old).await?;
        let catalog = self.catalog.clone();
        let uses_it = |user: &&Object| {
            user.types().iter().any(|it| it.user().is_some_and(|it| it.oid == old.oid() + 1))
        };
        for user in catalog.dependents(old.name()).filter(uses_it) {
            let new = catalog.object(&key).and_then(Object::own_type).expect("it has a type");
            let user = self.catalog.object(&user.key()).expect("nothing is dropped here");
            let renewed = user.retyped(new);
            if !user.types().into_iter().zip(renewed.types()).all(|(a, b)| a.is_same_version(b)) {
                Box::pin(self.put_object(renewed)).await?;
            }
        }
        Ok(())
    }

    /// Those on what is gone of `old`.
    pub(crate) async fn drop_comments(&mut self, old: &Object) -> Flow<()> {
        let catalog = self.catalog.clone();
        let gone = old.oids().into_iter().filter(|&oid| catalog.owner_of(oid).is_none());
        for comment in gone.flat_map(|oid| catalog.comments_on(oid)).collect::<Vec<_>>() {
            self.remove_object(comment).await?;
        }
        Ok(())
    }

    /// Leaves its trees, its comments and its dependents to the caller.
    pub(crate) async fn remove_object(&mut self, object: &Object) -> Flow<()> {
        self.change_catalog(Edit::Remove(object.clone())).await
    }

    async fn change_catalog(&mut self, edit: Edit) -> Flow<()> {
        self.draft.iter_mut().for_each(|draft| _ = draft.changed.insert(edit.key()));
        self.catalog = Arc::new(write_change(&mut self.transaction, &self.catalog, edit).await?);
        self.catalog_changes = self.catalog_changes.wrapping_add(1);
        self.follow_path();
        Ok(())
    }

    pub fn attach(&mut self, tree: FreshTree) -> Flow<TreeId> {
        self.transaction.attach_tree(&tree)?;
        let id = tree.id();
        self.fresh.push(tree);
        Ok(id)
    }

    pub(crate) fn is_fresh(&self, tree: TreeId) -> bool {
        self.fresh.iter().any(|fresh| fresh.id() == tree)
    }

    /// The catalog must have been read.
    pub fn mark(&mut self) -> Mark {
        assert!(self.is_catalog_read, "invariant 3: a savepoint keeps a guessed catalog");
        Mark {
            savepoint: self.transaction.savepoint(),
            catalog: self.catalog.clone(),
            configuration: self.configuration.clone(),
            lasting: self.lasting.clone(),
            statement: self.statement,
            deferred: self.deferred.clone(),
            noted_locks: self.transaction.notes().len(),
            writes: self.effects.order.writes,
            watches: self.watch_count(),
        }
    }

    /// The mode, unlike any other setting, does not outlive the savepoint within which it was set.
    pub fn release(&mut self, mark: &Mark) {
        self.set_read_only(mark.configuration.is_read_only);
        self.transaction.release_savepoint(mark.savepoint);
    }

    /// Gives up the locks that were taken for the transaction since the mark.
    pub fn unlock_since(&mut self, mark: &Mark) {
        self.transaction.notes_mut().undo_from(mark.noted_locks);
        self.effects.order.writes = mark.writes;
        let later =
            self.effects.locked.iter_mut().rev().take_while(|it| it.statement > mark.statement);
        later.for_each(|locked| locked.is_undone = true);
    }

    pub fn roll_back_to(&mut self, mark: &Mark) {
        self.transaction.rollback_to(mark.savepoint);
        self.note_rollback_in_draft(mark.watches);
        if !Arc::ptr_eq(&self.catalog, &mark.catalog) {
            self.catalog = mark.catalog.clone();
            self.catalog_changes = self.catalog_changes.wrapping_add(1);
        }
        let configuration = mark.configuration.knowing_names_of(&self.configuration);
        self.configure(configuration, mark.lasting.clone());
        self.deferred = mark.deferred.clone();
        self.unlock_since(mark);
        self.portals.retain(|portal| portal.statement <= mark.statement);
        let is_older = |it: &HeldCursor| it.declared_by.is_none_or(|it| it <= mark.statement);
        self.held_cursors.iter_mut().for_each(|held| held.retain(|_, cursor| is_older(cursor)));
    }
}
