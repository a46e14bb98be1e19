//! The state of one SQL transaction, across its statements and across its attempts.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Edit, Object, Oid, read_version, write_object};
use conclave_plan::configuration::{Configuration, Isolation, Labels};
use conclave_plan::memory::{Charge, GRAIN};
use conclave_plan::stop::{Abort, Flow, Stop, fail};
use conclave_transaction::{FreshTree, Savepoint, Transaction, TreeId};
use conclave_value::Context;

use crate::Engine;
use crate::answers::Answers;
use crate::executor::{Deferred, HeldCursor, Principal};
use crate::large::bulk_transaction::BulkTransaction;
use crate::lifetimes::{Attempt, History, Request};
use crate::loader::SchemaPremise;
use crate::locks::held::TransactionLocks;
use crate::replay::deferral::DeferralMark;
use crate::replay::promise::Promise;
use crate::replay::sums::Writes;
use crate::replay::tape::Tape;
use crate::retry::{Reads, Strategy};

pub struct Work {
    pub request: Request,
    pub history: History,
    pub(crate) strategy: Strategy,
    pub attempt: Attempt,

    // The rest lasts as long as the transaction.
    pub transaction: Transaction,
    pub locks: TransactionLocks,
    pub answers: Answers,
    pub tape: Tape,
    /// `now()` and the time zone.
    pub context: Context,
    /// The session's configuration when the transaction began.
    initial: Arc<Configuration>,
    /// The memory of the steps that are kept to be run again.
    pub step_bytes: usize,
    /// The deepest of its statements.
    pub nesting: usize,
    charge: Charge,
    pub(crate) bulk_transaction: Option<Box<BulkTransaction>>,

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
    waits_at_commit: usize,
    writes: Writes,
    deferral: DeferralMark,
    watches: usize,
    unlogged: crate::change::Unlogged,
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
            context: configuration.context_at(now),
            initial: configuration.clone(),
            step_bytes: 0,
            nesting: 0,
            charge: Charge::default(),
            bulk_transaction: None,
            key: Vec::with_capacity(64),
            value: Vec::with_capacity(128),
            request: Request::default(),
            history: History::default(),
            strategy: Strategy::default(),
            attempt: Attempt::new(catalog, configuration),
        };
        work.follow_path();
        work
    }

    /// Makes it what [`Self::new`] would, in the same memory. Its transaction must be renewed too.
    pub fn renew(&mut self, catalog: &Arc<Catalog>, configuration: &Arc<Configuration>, now: i64) {
        let Self {
            request,
            history,
            strategy,
            attempt,
            locks,
            answers,
            tape,
            context,
            initial,
            step_bytes,
            nesting,
            charge,
            bulk_transaction,
            transaction: _,
            key: _,
            value: _,
        } = self;
        if !Arc::ptr_eq(initial, configuration) {
            *initial = configuration.clone();
        }
        *attempt = Attempt::new(catalog.clone(), configuration.clone());
        *context = configuration.context_at(now);
        *tape = Tape::default();
        *locks = TransactionLocks::default();
        (*request, *history, *strategy, *step_bytes, *nesting, *charge, *bulk_transaction) =
            Default::default();
        answers.clear();
        self.follow_path();
    }

    /// For one that has ended, and is kept for [`Self::renew`].
    pub fn rest(&mut self) {
        (self.tape, self.charge) = Default::default();
        self.locks = TransactionLocks::default();
        self.transaction.time_with(Default::default());
        self.transaction.rewind();
    }

    /// Whether it may be routed again, and has left no trace here.
    pub fn can_be_rerouted(&self) -> bool {
        self.request.may_be_rerouted
            && self.history.is_replayable
            && self.answers.given().is_none()
            && !self.locks.are_told
            && self.tape.has_only_draws()
            && !self.transaction.is_on_snapshot()
    }

    /// Whether it has grown too large to be kept for another transaction.
    pub fn has_grown(&self) -> bool {
        self.answers.memory_bytes() + self.value.capacity() + self.key.capacity() > GRAIN
    }

    /// Gives the catalog the session's database and search path.
    #[inline]
    pub(crate) fn follow_path(&mut self) {
        if self.attempt.configuration.is_for_maintenance
            && !self.attempt.catalog.is_for_maintenance()
        {
            self.attempt.catalog = Arc::new(self.attempt.catalog.for_maintenance());
        }
        if let Some(configuration) = self.attempt.configuration.following(&self.attempt.catalog) {
            // Forwarded work begins with the initial one.
            self.initial = self
                .initial
                .following(&self.attempt.catalog)
                .map_or(self.initial.clone(), Arc::new);
            self.attempt.configuration = Arc::new(configuration);
        }
        self.follow_rights();
    }

    #[inline]
    pub(crate) fn follow_rights(&mut self) {
        let Attempt { catalog, configuration, searcher, .. } = &self.attempt;
        let path = match searcher {
            Principal::Owner(owner) if catalog.may_close(&configuration.path) => {
                catalog.path_for(catalog.rights_of_owner(owner.as_deref()), &configuration.path)
            }
            _ => configuration.path_in(catalog),
        };
        if catalog.path != path {
            self.attempt.catalog = Arc::new(catalog.with_path(path));
            self.attempt.catalog_changes = self.attempt.catalog_changes.wrapping_add(1);
        }
    }

    /// Must precede the last answers to a request that commits no writes. An advisory lock guards what happens outside
    /// the database, so no proof counts that is older than its grant.
    pub async fn confirm_request(&mut self) -> conclave_transaction::Result<()> {
        if self.attempt.effects.locks.is_some() {
            self.transaction.forget_early_proof();
        }
        self.transaction.confirm_request().await
    }

    /// Lets go of what it has read and written, now that a hub has done that again.
    pub fn leave_to_hub(&mut self) {
        self.attempt.is_catalog_read = false;
        self.transaction.rewind();
    }

    /// Charges a role for what its transaction holds, while statements of this total `depth` run.
    pub fn weigh(&mut self, engine: &Engine, depth: usize) -> Flow<()> {
        if engine.role().is_none() {
            return Ok(());
        }
        // Each operator may hold a grain unasked. Their number is guessed from the nesting.
        let operators = (self.nesting * self.attempt.portals.len() + depth) / 4;
        let buffers = self.answers.memory_bytes() + self.value.capacity() + self.key.capacity();
        let kept = self.step_bytes + self.tape.memory_bytes() + self.transaction.memory_bytes();
        let watched = self
            .bulk_transaction
            .as_ref()
            .map_or(0, |bulk_transaction| bulk_transaction.watched_bytes());
        let owed = watched + self.attempt.deferred.memory_bytes();
        let bytes = operators.saturating_sub(2) * GRAIN + buffers + kept + owed;
        self.charge.resize(bytes, engine).map_err(|error| Stop::Abort(Abort::Lost(error)))
    }

    /// Whether what would have to be kept to run it again is too much.
    pub fn has_outgrown_replay(&self, engine: &Engine) -> bool {
        self.step_bytes + self.tape.copied_bytes() > engine.settings().replay_bytes
    }

    pub fn initial_configuration(&self) -> &Arc<Configuration> {
        &self.initial
    }

    pub fn can_lend_session(&self) -> bool {
        self.initial.can_be_lent(self.transaction.level())
    }

    /// Whether a hub could do again what it has done here. One of an earlier release knows no identifiers.
    pub fn is_portable(&self) -> bool {
        self.tape.is_portable()
            && (self.tape.draws.identifier().is_none() || self.can_lend_session())
    }

    /// What a session that had `before` is left with, once the transaction has ended.
    pub fn configuration_after(
        &self,
        before: &Arc<Configuration>,
        has_committed: bool,
    ) -> Arc<Configuration> {
        let lasting = self.attempt.lasting.as_ref().filter(|_| has_committed);
        lasting.unwrap_or(before).knowing_names_of(&self.attempt.configuration)
    }

    /// The same on a hub, unless that is what it began with.
    #[inline]
    pub fn changed_configuration(&self, has_committed: bool) -> Option<Arc<Configuration>> {
        if self.attempt.lasting.is_none() && Arc::ptr_eq(&self.attempt.configuration, &self.initial)
        {
            return None;
        }
        Some(self.configuration_after(&self.initial, has_committed))
            .filter(|it| !Arc::ptr_eq(it, &self.initial))
    }

    /// For a transaction that has ended on a hub, which has left its session with these labels.
    pub fn take_labels(&mut self, labels: Labels) {
        if !labels.is_empty() || self.attempt.lasting.is_some() {
            self.attempt.configuration = self.initial.with_labels(labels);
            self.attempt.lasting = Some(self.attempt.configuration.clone());
        }
    }

    pub fn configure(&mut self, current: Arc<Configuration>, lasting: Option<Arc<Configuration>>) {
        (self.attempt.configuration, self.attempt.lasting) = (current, lasting);
        self.follow_configuration();
    }

    pub(crate) fn follow_configuration(&mut self) {
        let current = &self.attempt.configuration;
        if !self.attempt.is_mode_fixed {
            self.attempt.began_read_only = current.is_read_only;
        }
        (self.context.zone, self.context.interval_style) =
            (current.zone.clone(), current.interval_style);
        (self.context.date_order, self.context.encoding) = (current.date_order, current.encoding);
        self.follow_path();
    }

    /// Sets the mode of this transaction alone.
    pub fn set_read_only(&mut self, is_read_only: bool) {
        if is_read_only != self.attempt.configuration.is_read_only {
            let lasting =
                self.attempt.lasting.take().unwrap_or_else(|| self.attempt.configuration.clone());
            let mut current = Configuration::clone(&self.attempt.configuration);
            current.is_read_only = is_read_only;
            self.configure(Arc::new(current), Some(lasting));
        }
    }

    /// Must precede a client's change of the mode.
    pub fn permit_mode(&self, is_read_only: bool) -> Flow<()> {
        if self.attempt.configuration.is_in_recovery && !is_read_only {
            fail!(FEATURE_NOT_SUPPORTED, "cannot set transaction read-write mode during recovery");
        }
        if self.attempt.is_mode_fixed && self.attempt.configuration.is_read_only && !is_read_only {
            fail!(
                ACTIVE_SQL_TRANSACTION,
                "transaction read-write mode must be set before any query"
            );
        }
        Ok(())
    }

    pub fn ask_for_isolation(&mut self, isolation: Isolation) -> Flow<()> {
        if self.attempt.is_mode_fixed
            && isolation.or_serializable() != self.attempt.isolation.or_serializable()
        {
            fail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must be called before any query"
            );
        }
        self.attempt.isolation = isolation;
        Ok(())
    }

    /// Adds a hint to a failure that the level which it has asked for would have spared it.
    pub fn explained(&self, error: conclave_value::SqlError) -> conclave_value::SqlError {
        let is_overruled = self.promise() == Promise::SerialAndFresh;
        match is_overruled && error.state == conclave_value::SqlState::SERIALIZATION_FAILURE {
            true => error.with_hint(
                "The transaction might succeed if retried. It was serializable: READ COMMITTED needs \
                 ALTER ROLE ... SET default_transaction_isolation.",
            ),
            false => error,
        }
    }

    /// A parameter's name and value.
    pub fn show<'a>(&'a self, name: &'a str) -> conclave_value::Result<(&'a str, &'a str)> {
        match self.attempt.configuration.show(name)? {
            (name @ "transaction_isolation", _) if self.is_read_committed() => {
                Ok((name, "read committed"))
            }
            shown => Ok(shown),
        }
    }

    /// For a transaction below that has begun anew.
    pub(crate) fn forget_catalog(&mut self, engine: &Engine) {
        (self.attempt.catalog, self.attempt.is_catalog_read) = (engine.latest_catalog(), false);
        self.attempt.catalog_changes = self.attempt.catalog_changes.wrapping_add(1);
        self.follow_path();
    }

    pub fn has_asked_for_one_snapshot(&self) -> bool {
        self.attempt.isolation.has_one_snapshot() || self.transaction.has_imported_snapshot()
    }

    /// Whether it is to read a snapshot as long as it does not write.
    #[inline]
    pub fn wants_snapshot(&self) -> bool {
        self.history.has_asked_for_snapshot || self.strategy.reads() != Reads::Latest
    }

    /// For an attempt that has yet to begin.
    pub fn will_read_snapshot(&self) -> bool {
        self.is_bulk_transaction()
            || (self.wants_snapshot() && !self.history.expects_writes)
            || self.transaction.is_on_snapshot()
    }

    pub fn has_read(&self) -> bool {
        self.attempt.is_catalog_read
    }

    /// Reads the schema version, which is every transaction's first read.
    pub async fn read_catalog(&mut self, engine: &Engine) -> Flow<()> {
        if self.attempt.is_catalog_read {
            return Ok(());
        }
        engine.role().inspect(|&role| self.transaction.charge_to(role));
        if self.is_bulk_transaction() {
            Box::pin(self.begin_bulk_transaction()).await?;
        } else if self.wants_snapshot()
            && !self.history.expects_writes
            && !self.transaction.is_on_snapshot()
        {
            Box::pin(self.transaction.use_snapshot()).await?;
        }
        self.read_version(engine).await?;
        if self.attempt.catalog.has_table_locks() {
            Box::pin(self.move_past_exclusive_locks(engine)).await?;
            if !self.transaction.is_on_snapshot() {
                self.keep_off_locked_rows();
            }
        }
        let notes_absences = self.must_note_absences();
        if let Some(bulk_transaction) = &mut self.bulk_transaction {
            let noting = Arc::new(self.attempt.catalog.noting_lookups());
            bulk_transaction.base = std::mem::replace(&mut self.attempt.catalog, noting);
        } else if !std::mem::take(&mut self.history.is_brief) && !self.transaction.is_on_snapshot()
        {
            self.attempt.catalog =
                SchemaPremise::give_to(&mut self.transaction, engine, &self.attempt.catalog);
        }
        if notes_absences {
            self.attempt.catalog = Arc::new(self.attempt.catalog.noting_absences());
        }
        self.follow_path();
        self.attempt.is_catalog_read = true;
        Ok(())
    }

    #[inline]
    async fn read_version(&mut self, engine: &Engine) -> Flow<()> {
        let version = read_version(&mut self.transaction).await?;
        self.attempt.effects.order.version = version;
        if version != self.attempt.catalog.version {
            let (known, transaction) = (&self.attempt.catalog, &mut self.transaction);
            self.attempt.catalog =
                Box::pin(engine.catalogs().catalog_at(engine, version, known, transaction)).await?;
        }
        self.transaction.heed_horizons(self.attempt.catalog.horizons());
        Ok(())
    }

    async fn move_past_exclusive_locks(&mut self, engine: &Engine) -> Flow<()> {
        let since = engine.runtime().now();
        while self.begins_locked_out(engine) && self.outwait_exclusive_locks(engine, since).await? {
            self.transaction.rewind();
            self.transaction.use_snapshot().await?;
            self.read_version(engine).await?;
        }
        Ok(())
    }

    /// Improves the guess at the catalog, if it is still only a guess. Returns whether it was old.
    pub async fn adopt_newer_catalog(&mut self, engine: &Engine) -> Flow<bool> {
        let mut catalog = engine.latest_catalog();
        if catalog.version == self.attempt.catalog.version {
            catalog = engine.current_catalog().await?;
        }
        let is_newer =
            !self.attempt.is_catalog_read && catalog.version > self.attempt.catalog.version;
        if is_newer {
            self.attempt.catalog = catalog;
            self.follow_path();
        }
        Ok(is_newer)
    }

    pub(crate) fn expect_writes(&mut self) {
        if !self.history.expects_writes {
            self.history.expects_writes = true;
            self.transaction.expect_writes();
        }
    }

    /// Also drops the comments on the parts that it has lost, and renews what uses its type.
    pub(crate) async fn put_object(&mut self, engine: &Engine, object: Object) -> Flow<()> {
        let (key, old) = (object.key(), self.attempt.catalog.object(&object.key()).cloned());
        let free = self.free_oids(engine, object.lacking_oids(), object.is_temporary()).await?;
        self.change_catalog(Edit::Put(object), &free).await?;
        let Some(old) = old else { return Ok(()) };
        self.drop_comments(&old).await?;
        let catalog = self.attempt.catalog.clone();
        let uses_it = |user: &&Object| {
            user.copied_types().iter().any(|it| it.user().is_some_and(|it| it.oid == old.oid() + 1))
        };
        for user in catalog.dependents(old.name()).filter(uses_it) {
            let new = catalog.object(&key).and_then(Object::own_type).expect("it has a type");
            let user = self.attempt.catalog.object(&user.key()).expect("nothing is dropped here");
            let renewed = user.retyped(new);
            if !user
                .copied_types()
                .into_iter()
                .zip(renewed.copied_types())
                .all(|(a, b)| a.is_same_version(b))
            {
                Box::pin(self.put_object(engine, renewed)).await?;
            }
        }
        Ok(())
    }

    /// Those on what is gone of `old`.
    pub(crate) async fn drop_comments(&mut self, old: &Object) -> Flow<()> {
        let catalog = self.attempt.catalog.clone();
        let gone = old.oids().into_iter().filter(|&oid| catalog.owner_of(oid).is_none());
        for comment in gone.flat_map(|oid| catalog.comments_on(oid)).collect::<Vec<_>>() {
            self.remove_object(comment).await?;
        }
        Ok(())
    }

    /// Leaves its trees, its comments and its dependents to the caller.
    pub(crate) async fn remove_object(&mut self, object: &Object) -> Flow<()> {
        self.change_catalog(Edit::Remove(object.clone()), &[]).await
    }

    async fn change_catalog(&mut self, edit: Edit, free: &[Oid]) -> Flow<()> {
        self.bulk_transaction
            .iter_mut()
            .for_each(|bulk_transaction| _ = bulk_transaction.changed.insert(edit.key()));
        let (key, old) = (edit.key(), self.attempt.catalog.clone());
        if let Some(Object::Table(table)) = old.object(&key)
            && self.shares_trees_of(table)
            && self.original_of(table).is_none()
        {
            self.attempt.originals.push(table.clone());
        }
        let new = write_object(&mut self.transaction, &old, edit, free).await?;
        self.publish_definition(old.object(&key), new.object(&key))?;
        self.attempt.catalog = Arc::new(new);
        self.transaction.change_horizons(self.attempt.catalog.horizons())?;
        self.attempt.catalog_changes = self.attempt.catalog_changes.wrapping_add(1);
        self.follow_path();
        Ok(())
    }

    pub fn attach(&mut self, tree: FreshTree) -> Flow<TreeId> {
        self.transaction.attach_tree(&tree)?;
        let id = tree.id();
        self.attempt.fresh.push(tree);
        Ok(id)
    }

    pub(crate) fn is_fresh(&self, tree: TreeId) -> bool {
        self.attempt.fresh.iter().any(|fresh| fresh.id() == tree)
    }

    /// The catalog must have been read.
    pub fn mark(&mut self) -> Mark {
        assert!(self.attempt.is_catalog_read, "invariant 3: a savepoint keeps a guessed catalog");
        Mark {
            savepoint: self.transaction.savepoint(),
            unlogged: self.attempt.unlogged,
            catalog: self.attempt.catalog.clone(),
            configuration: self.attempt.configuration.clone(),
            lasting: self.attempt.lasting.clone(),
            statement: self.attempt.statement,
            deferred: self.attempt.deferred.clone(),
            noted_locks: self.transaction.notes().len(),
            waits_at_commit: self.transaction.notes().waits_at_commit(),
            writes: self.attempt.effects.order.writes,
            deferral: self.attempt.effects.deferral.mark(),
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
        if !self.answers.is_replaying() {
            self.locks.forget_readings_after(mark.statement);
        }
        self.bulk_transaction
            .iter_mut()
            .for_each(|bulk_transaction| bulk_transaction.undo_targets_after(mark.statement));
        self.attempt.effects.order.writes = mark.writes;
        self.attempt.effects.deferral.roll_back_to(mark.deferral);
        let later = self
            .attempt
            .effects
            .locked
            .iter_mut()
            .rev()
            .take_while(|it| it.statement > mark.statement);
        later.for_each(|locked| locked.is_undone = true);
    }

    /// Returns to a catalog that it has had.
    pub(crate) fn go_by(&mut self, catalog: Arc<Catalog>) {
        if !Arc::ptr_eq(&self.attempt.catalog, &catalog) {
            self.transaction.heed_horizons(catalog.horizons());
            self.attempt.catalog = catalog;
            self.attempt.catalog_changes = self.attempt.catalog_changes.wrapping_add(1);
        }
    }

    pub fn statements_since(&self, mark: &Mark) -> std::ops::RangeInclusive<u32> {
        mark.statement + 1..=self.attempt.statement
    }

    pub fn roll_back_to(&mut self, mark: &Mark) {
        self.transaction.rollback_to(mark.savepoint);
        self.transaction.notes_mut().undo_waits_at_commit(mark.waits_at_commit);
        self.note_rollback_in_bulk_transaction(mark.watches);
        let renewed = self.attempt.renewed_catalog.as_ref().filter(|_| !mark.catalog.is_private);
        self.go_by(renewed.unwrap_or(&mark.catalog).clone());
        let configuration = mark.configuration.knowing_names_of(&self.attempt.configuration);
        self.configure(configuration, mark.lasting.clone());
        self.attempt.deferred = mark.deferred.clone();
        self.attempt.unlogged = mark.unlogged;
        self.unlock_since(mark);
        self.attempt.portals.retain(|portal| portal.statement <= mark.statement);
        self.attempt.effects.finished_portals.forget_after(mark.statement);
        let is_older = |it: &HeldCursor| it.declared_by.is_none_or(|it| it <= mark.statement);
        self.attempt
            .held_cursors
            .iter_mut()
            .for_each(|held| held.retain(|_, cursor| is_older(cursor)));
    }
}
