//! Commits a bulk transaction: it catches up, holds its tables for one last round, and hands its writes to an
//! ordinary transaction that also ends the table locks.
//!
//! Its place in history is the cut of its last snapshot, at which its table locks were committed already. If it
//! holds every table that it has read, those stand still, and its place is the commit itself.

use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{
    Absence, Catalog, Change, Edit, Exclusion, Object, ObjectKey, Role, Securable, TableLock,
    TableLockTarget, read_table_lock, write_change,
};
use conclave_plan::replication::{Record, SerialPlace};
use conclave_plan::stop::{Abort, Detour, Flow, RetryCause, Stop, not_serializable};
use conclave_runtime::Instant;
use conclave_transaction::{Transaction, TreeId};
use conclave_types::codec;
use futures::future::BoxFuture;

use super::Changer;
use crate::activity::Stage;
use crate::catalog::{Place, Turn};
use crate::executor::Executor;
use crate::large::extents::Cover;
use crate::large::newcomers::{altered_names, note_names, remarks};
use crate::locks::held::TransactionLocks;
use crate::locks::table_lock::removal_of_all;
use crate::{Engine, Identity};

/// If writers are quicker than the rounds, they have to wait for a long one in the end.
const ROUNDS_MAX: usize = 16;
/// So many in a row that each took longer than the last show that, and each further one would add to the wait.
const GROWING_ROUNDS_MAX: usize = 3;

/// Tells when a bulk transaction's rounds have become as short as they will get.
struct Rounds<'a> {
    engine: &'a Engine,
    began: Option<Instant>,
    count: usize,
    shortest: Duration,
    previous: Duration,
    in_vain: usize,
    growing: usize,
}

impl<'a> Rounds<'a> {
    fn new(engine: &'a Engine) -> Self {
        let (shortest, previous) = (Duration::MAX, Duration::MAX);
        Self { engine, began: None, count: 0, shortest, previous, in_vain: 0, growing: 0 }
    }

    /// Must precede each round.
    fn go_on(&mut self) -> bool {
        let (now, last_round) =
            (self.engine.runtime().now(), self.engine.settings().table_locks.last_round);
        let Some(took) = self.began.replace(now).map(|began| now - began) else { return true };
        self.count += 1;
        tracing::debug!(round = self.count, ?took, "a draft has caught up");
        self.in_vain += usize::from(took > self.shortest / 8 * 7);
        self.shortest = self.shortest.min(took);
        self.growing = if took > self.previous { self.growing + 1 } else { 0 };
        self.previous = took;
        // Between machines a round has a cost that no further one would lower.
        !(took <= last_round
            || (self.in_vain >= 2 && took <= 4 * last_round)
            || (self.growing >= GROWING_ROUNDS_MAX && took > 2 * self.shortest)
            || self.count >= ROUNDS_MAX)
    }
}

/// A bulk transaction that has its place in history.
pub struct Settled {
    base: Arc<Catalog>,
    changes: Vec<Change>,
    held: Vec<TableLockTarget>,
    /// Whom those table locks must still keep out at the commit.
    excludes: Exclusion,
    /// The altered names that it has not locked out, and that nobody may miss.
    let_in: Vec<Absence>,
    /// The feed must be told of its place.
    holds_feed: bool,
}

impl Changer<'_, '_> {
    pub async fn settle_bulk_transaction(&mut self) -> Flow<Settled> {
        self.executor.locking().take_passes().await?;
        let work = &mut *self.executor.work;
        let (base, keys) =
            (work.bulk_transaction().base.clone(), work.bulk_transaction().changed.clone());
        let changes = work.attempt.catalog.changes_since(&base, &keys);
        work.bulk_transaction()
            .targets
            .extend(changes.iter().flat_map(|change| new_parents(&base, change)));
        let needs_reads =
            !changes.iter().all(|it| is_covered(&base, it, &work.bulk_transaction().targets));
        if needs_reads {
            let read = work.tables_only_read();
            match work.restricted_role() {
                None => work.bulk_transaction().targets.extend(read),
                Some(_) => work.bulk_transaction().guarded = read,
            }
        }
        let (mut held, mut read) = (
            Vec::from_iter(
                work.bulk_transaction().targets.iter().copied().map(TableLockTarget::Table),
            ),
            work.tables_only_read(),
        );
        read.retain(|tree| !work.bulk_transaction().guarded.contains(tree));
        held.extend(work.bulk_transaction().guarded.iter().copied().map(TableLockTarget::Table));
        let gaps = self.gaps_under_narrow_locks(&held, &mut read, needs_reads).await?;
        let flush = self.executor.work.transaction.flush_beneath_ingested_runs();
        self.executor.enter_stage(Stage::CatchingUp);
        self.executor.await_workers(flush).await??;
        let names = if read.is_empty() { Vec::new() } else { altered_names(&changes) };
        let mut let_in = self.let_in(&base, &names, &read);
        let is_unmissed = self.is_unmissed(&base, &let_in).await?;
        let holds_feed =
            !read.is_empty() && self.executor.work.must_hold_feed(self.executor.engine);
        let suits_feed = !holds_feed || self.has_held_feed_since(&base).await?;
        if !is_unmissed
            || !suits_feed
            || gaps.is_none()
            || !held.iter().all(|&it| self.suffices(base.table_lock_on(it), &read))
        {
            let_in.clear();
        }
        held.extend(
            names.iter().filter(|it| !let_in.contains(it)).copied().map(TableLockTarget::Name),
        );
        if suits_feed
            && let Some(gaps) = gaps
            && held.iter().all(|&it| self.suffices(base.table_lock_on(it), &read))
        {
            self.executor.locking().catch_up_with_holders_at_commit().await?;
            let outcome = self.require_new_keys(&gaps, &held).await;
            if outcome.as_ref().is_err_and(Stop::is_conflict) {
                self.executor.work.bulk_transaction().extents.note_taken_keys();
            }
            outcome?;
            self.executor.engine.runtime().probe("sql: a draft took its place at its snapshot");
        } else {
            if !is_unmissed {
                self.executor.work.bulk_transaction().newcomers.escalate(&names);
            }
            let outcome = self.catch_up_and_lock(&held, &read, holds_feed).await;
            outcome.map_err(|stop| self.fail_to_catch_up(stop, needs_reads))?;
            self.executor.engine.runtime().probe("sql: a draft caught up");
        }
        Ok(Settled { base, changes, held, excludes: exclusion(&read), let_in, holds_feed })
    }

    /// The trees whose gaps it has locked in place of its new keys, unless it cannot take its place at its snapshot.
    /// A table under a narrow lock changes like one that is only `read`, and is added to those.
    async fn gaps_under_narrow_locks(
        &mut self,
        held: &[TableLockTarget],
        read: &mut Vec<TreeId>,
        needs_reads: bool,
    ) -> Flow<Option<Vec<TreeId>>> {
        let cover = self.executor.holding().cover().await?;
        if needs_reads {
            let extents = &mut self.executor.work.bulk_transaction().extents;
            held.iter().filter_map(|it| it.table()).for_each(|it| extents.widen(it));
        }
        Ok(match cover {
            Cover::Narrow { tables, gaps } if tables.is_empty() || !needs_reads => {
                read.extend(tables);
                Some(gaps)
            }
            _ => None,
        })
    }

    fn fail_to_catch_up(&mut self, stop: Stop, needs_reads: bool) -> Stop {
        let work = &mut *self.executor.work;
        // Writers need wait for the next run only if they are what has ended this one.
        if !work.transaction.is_stale() {
            if !work.bulk_transaction().has_had_turn {
                self.executor.holding().release_late_table_locks();
            }
        } else if stop.is_conflict() && needs_reads && work.bulk_transaction().has_lost_often() {
            // Only the client may decide that the writers of a table which it only reads are to wait.
            let detail = "It changes a view, a routine or a role, and reads tables that keep changing. LOCK them.";
            return Stop::Abort(Abort::Lost(not_serializable(detail)));
        }
        stop
    }

    async fn has_held_feed_since(&mut self, base: &Catalog) -> Flow<bool> {
        let latest = self.executor.engine.current_catalog().await?;
        let order = &mut self.executor.work.bulk_transaction().feed_order;
        Ok(order.check_hold(&latest).is_some() && order.hold_in(base).is_some())
    }

    /// Those of the names that it had not locked out at its snapshot.
    fn let_in(&self, base: &Catalog, names: &[Absence], only_read: &[TreeId]) -> Vec<Absence> {
        let is_locked_out =
            |name| self.suffices(base.table_lock_on(TableLockTarget::Name(name)), only_read);
        names.iter().copied().filter(|&name| !is_locked_out(name)).collect()
    }

    /// Whether nobody can have been told since the snapshot that there is no such name.
    async fn is_unmissed(&mut self, base: &Catalog, names: &[Absence]) -> Flow<bool> {
        if names.is_empty()
            || !self.executor.work.bulk_transaction().newcomers.are_unmissed(base, names)
        {
            return Ok(names.is_empty());
        }
        let latest = self.executor.engine.current_catalog().await?;
        Ok(self.executor.work.bulk_transaction().newcomers.are_unmissed(&latest, names))
    }

    /// For an open bulk transaction whose answers are about to leave. If it has lost its place at its snapshot only because its
    /// names were missed, and cannot catch up, it runs again now. At its commit that would give other answers.
    pub async fn run_again_if_missed(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        let (read, bulk_transaction) = (work.tables_only_read(), work.bulk_transaction());
        let (base, keys, targets) = (
            bulk_transaction.base.clone(),
            bulk_transaction.changed.clone(),
            bulk_transaction.targets.clone(),
        );
        let changes = work.attempt.catalog.changes_since(&base, &keys);
        let is_held = |&tree: &TreeId| self.suffices(base.table_lock_on(tree), &read);
        if read.is_empty()
            || !targets.iter().all(is_held)
            || !changes.iter().all(|it| is_covered(&base, it, &targets))
        {
            return Ok(());
        }
        let names = altered_names(&changes);
        if self.is_unmissed(&base, &self.let_in(&base, &names, &read)).await? {
            return Ok(());
        }
        let work = &mut *self.executor.work;
        let outcome = work.transaction.require_current_reads().await;
        Ok(outcome.inspect_err(|_| work.bulk_transaction().newcomers.escalate(&names))?)
    }

    fn suffices(&self, table_lock: Option<TableLock>, only_read: &[TreeId]) -> bool {
        table_lock
            .is_some_and(|it| self.executor.is_mine(it) && it.excludes >= exclusion(only_read))
    }

    /// For one that has locked the `gaps` of these trees, and not its new keys. Others have been free to insert the same.
    async fn require_new_keys(&mut self, gaps: &[TreeId], held: &[TableLockTarget]) -> Flow<()> {
        if gaps.is_empty() {
            return Ok(());
        }
        let (mut rounds, mut last) = (Rounds::new(self.executor.engine), None);
        while rounds.go_on() {
            last = Some(self.executor.work.transaction.next_round_of_writes(last, gaps).await?);
            self.executor.check_interrupts()?;
        }
        self.executor.work.bulk_transaction().extents.widen_for_commit();
        // A lock that a backup has weakened must stay so, for the commit to notice.
        if self
            .executor
            .holding()
            .try_lock_tables(held, Exclusion::BulkTransactions)
            .await?
            .is_some()
        {
            return Err(Stop::Retry(RetryCause::TableLock));
        }
        Ok(self.executor.work.transaction.next_round_of_writes(last, gaps).await.map(drop)?)
    }

    async fn catch_up_and_lock(
        &mut self,
        held: &[TableLockTarget],
        read: &[TreeId],
        holds_feed: bool,
    ) -> Flow<()> {
        loop {
            // Its place will be later, so the feed need not wait for the rounds.
            self.executor.work.bulk_transaction().feed_order.release();
            let mut rounds = Rounds::new(self.executor.engine);
            while rounds.go_on() {
                self.catch_up().await?;
            }
            self.executor.work.bulk_transaction().has_had_turn = false;
            self.executor.work.bulk_transaction().extents.widen_for_commit();
            if holds_feed {
                self.executor.holding().hold_feed().await?;
            }
            let mut obstacle =
                self.executor.holding().try_lock_tables(held, exclusion(read)).await?;
            if obstacle.is_none() {
                self.catch_up().await?;
                obstacle = self.exclusive_lock_on(read).await?;
            }
            let Some(obstacle) = obstacle else { return Ok(()) };
            self.executor.work.bulk_transaction().feed_order.release();
            self.executor.holding().release_late_table_locks();
            self.executor.holding().release_guarded_tables_midway().await?;
            let targets = &self.executor.work.bulk_transaction().targets;
            if let TableLockTarget::Table(table) = obstacle.target
                && targets.contains(&table)
            {
                // The holder's commit may well cost it a run. It must not then have to wait again.
                let excludes = Exclusion::BulkTransactions;
                self.executor.holding().lock_after(Some(obstacle), &[table], excludes).await?;
                self.executor.work.bulk_transaction().has_had_turn = true;
                continue;
            }
            match self.executor.holding().wait_out(obstacle).await {
                Err(stop) if !stop.is_conflict() => return Err(stop),
                _ => {}
            }
        }
    }

    /// Another bulk transaction that is before this one in history, and whose writes are still to come.
    async fn exclusive_lock_on(&mut self, tables: &[TreeId]) -> Flow<Option<TableLock>> {
        for &tree in tables {
            let table_lock = read_table_lock(&mut self.executor.work.transaction, tree).await?;
            if let Some(table_lock) =
                table_lock.filter(|&table_lock| self.executor.exclusive_locks(table_lock))
            {
                return Ok(Some(table_lock));
            }
        }
        Ok(None)
    }
}

fn exclusion(only_read: &[TreeId]) -> Exclusion {
    if only_read.is_empty() { Exclusion::Writers } else { Exclusion::Readers }
}

/// Whoever deletes from these would not know to look for children.
fn new_parents(base: &Catalog, change: &Change) -> Vec<TreeId> {
    let keys = |object: &Option<Object>| match object {
        Some(Object::Table(table)) => table.foreign_keys.clone(),
        _ => Vec::new(),
    };
    let (old, mut new) = (keys(&change.old), keys(&change.new));
    new.retain(|key| {
        !old.iter().any(|it| {
            (&it.parent, &it.columns, &it.parent_columns)
                == (&key.parent, &key.columns, &key.parent_columns)
        })
    });
    new.iter().filter_map(|key| Some(base.table(&key.parent).ok()?.storage_id())).collect()
}

/// Whether nobody can act on what the change replaces, between the bulk transaction's place and its commit.
fn is_covered(base: &Catalog, change: &Change, held: &std::collections::BTreeSet<TreeId>) -> bool {
    match (&change.key, &change.old) {
        (ObjectKey::Relation(_), None) => true,
        (ObjectKey::Comment(oid, _) | ObjectKey::Acl(Securable::Type(oid)), None) => {
            base.owner_of(*oid).is_none()
        }
        (_, Some(Object::Table(table))) => held.contains(&table.storage_id()),
        (_, Some(Object::Role(old))) => {
            matches!(&change.new, Some(Object::Role(new)) if visible_parts(new) == visible_parts(old))
        }
        _ => false,
    }
}

/// No statement can see a password.
fn visible_parts(role: &Role) -> impl PartialEq {
    let Role {
        oid,
        name,
        can_log_in,
        is_superuser,
        verifier: _,
        connection_limit,
        can_replicate,
        details,
    } = role;
    (oid, name, can_log_in, is_superuser, connection_limit, can_replicate, details)
}

/// What an ordinary transaction would write itself, just before its commit.
async fn write_system_rows(executor: &mut Executor<'_>, transaction: &mut Transaction) -> Flow<()> {
    crate::notify::adopt(executor, transaction).await?;
    match executor.work.shown_identifier() {
        Some(shown) => crate::outcomes::record_commit(executor.engine, transaction, shown).await,
        None => Ok(()),
    }
}

/// Has the hub commit a change of the catalog. It returns false if that is left to be done here.
pub type CatalogSender = for<'a> fn(
    &'a Engine,
    (&'a mut Transaction, &'a mut TransactionLocks),
    &'a Identity,
) -> BoxFuture<'a, Flow<bool>>;

impl Settled {
    pub async fn commit(self, executor: &mut Executor<'_>, send: CatalogSender) -> Flow<()> {
        let mut transaction = executor.engine.database().begin();
        transaction.time_with(executor.work.transaction.stopwatch().clone());
        let passes = loop {
            *transaction.notes_mut() =
                match executor.locking().clear_way_for_bulk_transaction().await? {
                    Ok(notes) => notes,
                    Err(passes) => break passes,
                };
            let turn = match self.changes.is_empty() && self.held.is_empty() {
                true => None,
                false => executor.engine.await_turn_for(&mut transaction, Place::Front).await,
            };
            let outcome = match self.prepare(executor, &mut transaction).await {
                Ok(true) => commit_through(send, executor, (&mut transaction, turn)).await,
                other => other,
            };
            match outcome {
                Ok(true) => return Ok(()),
                Ok(false) => break Vec::new(),
                Err(Stop::Detour(Detour::Locked)) => transaction.rewind(),
                Err(stop) if stop.is_conflict() => transaction.restart().await?,
                Err(stop) => return Err(stop),
            }
        };
        drop(transaction);
        executor.work.bulk_transaction().feed_order.release();
        executor.holding().release_late_table_locks();
        executor.locking().await_passes(&passes).await.and(Err(Stop::Retry(RetryCause::Conflict)))
    }

    /// Gives `transaction` all that is to be committed. Returns false if the bulk transaction has to run again.
    async fn prepare(
        &self,
        executor: &mut Executor<'_>,
        transaction: &mut Transaction,
    ) -> Flow<bool> {
        transaction.expect_writes();
        let mut catalog = executor.engine.read_catalog(transaction).await?;
        let own = Vec::from_iter(catalog.table_locks().copied().filter(|&it| executor.is_mine(it)));
        let locked_out =
            own.iter().filter(|it| it.excludes == Exclusion::Readers).map(|it| it.target);
        let locked_out = Vec::from_iter(locked_out.filter(|it| self.held.contains(it)));
        let newcomers = &executor.work.bulk_transaction().newcomers;
        let announcement = removal_of_all(&catalog, |it| newcomers.is_announced_as(it));
        if !self.let_in.is_empty() && !newcomers.are_unmissed(&catalog, &self.let_in) {
            return Ok(false);
        }
        let is_held =
            |&target| own.iter().any(|it| it.target == target && it.excludes >= self.excludes);
        if !self.held.iter().all(is_held) || !executor.catalog().lookups_stand(&self.base, &catalog)
        {
            executor.engine.runtime().probe("sql: the catalog changed under a draft");
            return Ok(false);
        }
        // Its place may be after that of a bulk transaction which has begun since its snapshot.
        let mut absences = executor.catalog().absences();
        absences.extend(executor.catalog().lookups_held_in(&catalog));
        absences.sort_unstable();
        absences.dedup();
        if executor.holding().exclusive_lock_in(&catalog, &absences).is_some() {
            return Ok(false);
        }
        for remark in
            remarks(&catalog, &executor.holding().uninformed_in(&catalog, &absences), &absences)
        {
            catalog = write_change(transaction, &catalog, remark).await?.into();
        }
        let feed_hold = executor.work.bulk_transaction().feed_order.check_hold(&catalog);
        match feed_hold {
            _ if !self.holds_feed => {}
            None => return Ok(false),
            Some(table_lock) => {
                let release = Edit::Remove(Object::TableLock(table_lock));
                catalog = write_change(transaction, &catalog, release).await?.into();
                let cut = executor.work.transaction.stored_cut().expect("a draft reads a snapshot");
                let place = Record::Place(SerialPlace { token: table_lock.holder.token, cut });
                transaction.log_change(|log| codec::encode_into(&place, log))?;
            }
        }
        transaction.adopt(&executor.work.transaction).await?;
        // All that is old is taken out first, so that no name or oid ever has two owners.
        let going = self.changes.iter().filter_map(|it| it.old.clone());
        let going =
            going.chain(Vec::from_iter(own.into_iter().flat_map(|it| catalog.parts_of(it))));
        let going = going.map(Edit::Remove).chain(announcement);
        let coming = self.changes.iter().filter_map(|it| it.new.clone());
        for edit in Vec::from_iter(going.chain(coming.map(Edit::Put))) {
            catalog = write_change(transaction, &catalog, edit).await?.into();
        }
        note_names(transaction, &locked_out, &self.let_in, catalog.version).await?;
        Box::pin(write_system_rows(executor, transaction)).await?;
        let is_noticed = catalog.is_private || !executor.work.transaction.has_ingested_runs();
        assert!(is_noticed, "invariant 3: a patch is listed without a new schema version");
        Ok(true)
    }
}

async fn commit_through(
    send: CatalogSender,
    executor: &mut Executor<'_>,
    (transaction, turn): (&mut Transaction, Option<Turn>),
) -> Flow<bool> {
    let (engine, identity) = (executor.engine, executor.identity()?);
    let change = transaction.root_change();
    if !send(engine, (transaction, &mut executor.work.locks), identity).await? {
        transaction.commit().await?;
    }
    drop(turn);
    engine.database().share(change).await;
    Ok(true)
}
