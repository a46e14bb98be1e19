//! How much of each table a retry locks: only the keys that it writes, if those are few (journal 1431).
//!
//! Such a *narrow* lock is a table lock against readers, with a list of keys beside it. A transaction that reads the latest
//! rows passes it, and is then held to keeping off those keys. For everybody else the whole table is locked.
//! **Its holder takes its place at its snapshot only if that showed a lock which covers all its writes.** The table does not
//! stand still for it.
//!
//! A run that does not know its keys yet goes on without a lock, to find them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Edit, Exclusion, Holder, LockedRows, Object, Oid, Table};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{LockedKeys, TreeId, UnnamedKeys};
use conclave_types::Level;
use conclave_value::{SqlError, SqlState};
use parking_lot::Mutex;

use crate::Engine;
use crate::executor::Executor;
use crate::locks::table_lock::Holding;
use crate::work::Work;

/// More new keys than this are unlikely to be the same in the next run.
const NAMED_INSERTS_MAX: usize = 32;
/// After so many runs have changed other rows than their locks named, the whole table is locked.
const MISSES_MAX: u32 = 2;
/// A run looks whether its rows are still few when it has noted so many locks, and at each doubling.
const FIRST_REVIEW: usize = 2048;

/// The oldest of more such tables is forgotten.
const SHORTFALLS_MAX: usize = 64;

/// The tables on which a role's open transaction had a narrow lock when it failed with 40001. Its client will send it again,
/// and it would fail again. So the next one locks the whole table.
#[derive(Default)]
pub(crate) struct Shortfalls(Mutex<VecDeque<(Option<Oid>, TreeId)>>);

impl Shortfalls {
    fn note(&self, role: Option<Oid>, table: TreeId) {
        let mut all = self.0.lock();
        if all.len() == SHORTFALLS_MAX {
            all.pop_front();
        }
        all.push_back((role, table));
    }

    fn take(&self, role: Option<Oid>, table: TreeId) -> bool {
        let mut all = self.0.lock();
        let position = all.iter().position(|&it| it == (role, table));
        position.and_then(|it| all.remove(it)).is_some()
    }
}

#[derive(Default)]
pub(crate) struct Extents {
    /// Some run was lost since what it had read has changed, and the cluster's level allows for narrow locks.
    pub(super) may_be_narrow: bool,
    narrow: BTreeMap<TreeId, Arc<LockedKeys>>,
    whole: BTreeSet<TreeId>,
    /// The tables that others were seen to write.
    busy: BTreeSet<TreeId>,
    misses: u32,
    has_lost_keys: bool,
    run: Run,
}

#[derive(Default)]
struct Run {
    /// The tables into which its statements insert.
    inserted: BTreeSet<TreeId>,
    reviewed_notes: usize,
    /// For its last round, all its locks are whole.
    is_ending: bool,
    /// It has been compared with its locks before its first answers.
    has_answered: bool,
}

/// What a bulk transaction's locks, as its snapshot shows them, have done for its writes.
pub(crate) enum Cover {
    /// Some narrow lock lacks a key.
    Lacking,
    /// These tables have narrow locks, and in these trees it has inserted keys that those do not name.
    Narrow { tables: Vec<TreeId>, gaps: Vec<TreeId> },
}

impl Extents {
    pub(super) fn begin_run(&mut self) {
        self.run = Run::default();
    }

    /// From now on its lock on the table is a whole one.
    pub(crate) fn widen(&mut self, table: TreeId) {
        self.narrow.remove(&table);
        self.whole.insert(table);
    }

    /// For a run whose new keys others have inserted meanwhile. If that happens twice, they would go on.
    pub(crate) fn note_taken_keys(&mut self) {
        if std::mem::replace(&mut self.has_lost_keys, true) {
            self.whole.extend(std::mem::take(&mut self.narrow).into_keys());
        }
    }

    /// All that it locks in the rest of this run is locked whole.
    pub(crate) fn widen_for_commit(&mut self) {
        self.run.is_ending = true;
    }

    pub(crate) fn has_narrow_locks(&self) -> bool {
        !self.narrow.is_empty()
    }

    pub(crate) fn must_be_whole(&self, table: TreeId) -> bool {
        !self.may_be_narrow || self.whole.contains(&table)
    }

    /// The change that gives the `holder`'s lock on the table its keys, or takes them away.
    pub(crate) fn edit_for(
        &self,
        catalog: &Catalog,
        holder: Holder,
        table: TreeId,
    ) -> Option<Edit> {
        let wanted = self.narrow.get(&table).filter(|_| !self.run.is_ending);
        let new = wanted.map(|keys| LockedRows { table, holder, keys: keys.clone() });
        match (catalog.listed_rows(table), new) {
            (old, Some(new)) => (old != Some(&new)).then_some(Edit::Put(Object::LockedRows(new))),
            (old, None) => old.map(|it| Edit::Remove(Object::LockedRows(it.clone()))),
        }
    }
}

impl Work {
    /// For an attempt on the latest rows, which has just read a catalog with table locks.
    pub(crate) fn keep_off_locked_rows(&mut self) {
        for table_lock in self.attempt.catalog.table_locks() {
            if let Some(rows) = self.attempt.catalog.rows_of(table_lock)
                && !self.history.needs_locked_rows_of.contains(&rows.table)
            {
                self.transaction.keep_off(rows.table, rows.keys.clone());
            }
        }
    }

    /// For an attempt that has ended. If it has used a locked key, the next waits for that lock as for a whole one.
    pub(crate) fn note_use_of_locked_rows(&mut self, engine: &Engine) {
        if let Some(table) = self.transaction.table_of_locked_key() {
            engine.runtime().probe("sql: an attempt used a row that a draft had locked");
            self.history.needs_locked_rows_of.push(table);
        }
    }

    /// For a transaction that is lost with this error.
    pub fn note_shortfalls(&mut self, engine: &Engine, error: &SqlError) {
        if error.state == SqlState::SERIALIZATION_FAILURE && self.is_bulk_transaction() {
            let busy = &self.bulk_transaction().extents.busy;
            busy.iter().for_each(|&table| engine.shortfalls().note(engine.role(), table));
        }
    }

    /// The tables of its snapshot that a bulk transaction changes, and that need not be locked whole.
    fn targets_to_narrow(&mut self) -> Vec<Arc<Table>> {
        let bulk_transaction = self.bulk_transaction();
        let is_meant = |it: &&Arc<Table>| {
            bulk_transaction.targets.contains(&it.storage_id())
                && !bulk_transaction.extents.must_be_whole(it.storage_id())
        };
        bulk_transaction.base.tables().filter(is_meant).cloned().collect()
    }

    async fn unnamed_keys(&mut self, table: &Table, known: &LockedKeys) -> Flow<UnnamedKeys> {
        let trees = Vec::from_iter(table.trees());
        Ok(self.transaction.unnamed_keys(&trees, (known, NAMED_INSERTS_MAX)).await?)
    }

    /// For a bulk transaction's run that is lost: has the next lock what this one has written.
    pub(crate) async fn learn_extents(&mut self, engine: &Engine) -> Flow<()> {
        if !self.transaction.is_bulk_transaction() {
            return Ok(());
        }
        let may_be_narrow = self.transaction.is_stale()
            && self.transaction.level() >= Level::V0_7
            && !engine.runtime().planted(Bug("RetriesLockWholeTables"));
        self.bulk_transaction().extents.may_be_narrow |= may_be_narrow;
        for table in self.targets_to_narrow() {
            match self.learn_extent(engine, &table).await {
                // Its snapshot has been given up. The next run finds the keys.
                Err(stop) if stop.is_conflict() => {}
                outcome => outcome?,
            }
        }
        Ok(())
    }

    async fn learn_extent(&mut self, engine: &Engine, table: &Table) -> Flow<()> {
        let (tree, is_open) = (table.storage_id(), self.request.is_interactive);
        if is_open && !self.bulk_transaction().extents.busy.contains(&tree) {
            // Its later requests may change other rows. That costs it its snapshot only where writers would have to wait.
            if engine.shortfalls().take(engine.role(), tree)
                || (!engine.router().is_busy(tree)
                    && !self.transaction.is_any_written_since_snapshot(&[tree].into()).await?)
            {
                self.bulk_transaction().extents.widen(tree);
                return Ok(());
            }
            self.bulk_transaction().extents.busy.insert(tree);
        }
        let known = self.bulk_transaction().extents.narrow.get(&tree).cloned();
        let mut keys = known.as_deref().cloned().unwrap_or_default();
        let UnnamedKeys { mut replaced, mut added, has_more } =
            self.unnamed_keys(table, &keys).await?;
        let order = &self.attempt.effects.order;
        let has_drawn = order.has_drawn || order.writes_with_draws.is_some();
        let is_redefined = self.original_of(table).is_some();
        let has_no_rows = !self.transaction.has_changes_for(tree);
        let extents = &mut self.bulk_transaction().extents;
        extents.misses += u32::from(known.is_some() && !replaced.named.is_empty());
        if extents.run.inserted.contains(&tree) && (is_open || has_no_rows) {
            keys.gaps.extend(table.trees());
        } else if has_more || has_drawn || known.is_some() {
            keys.gaps.append(&mut added.gaps);
        } else {
            keys.named.append(&mut added.named);
        }
        keys.named.append(&mut replaced.named);
        match keys.are_few() && extents.misses <= MISSES_MAX && !is_redefined {
            true => _ = extents.narrow.insert(tree, Arc::new(keys)),
            false => extents.widen(tree),
        }
        Ok(())
    }
}

impl Executor<'_> {
    /// The keys of the transaction's own lock on the table, if that is a narrow one.
    pub(crate) fn own_keys_in(&self, table: TreeId) -> Option<&Arc<LockedKeys>> {
        let table_lock = self.catalog().table_lock_on(table).filter(|&it| self.is_mine(it))?;
        Some(&self.catalog().rows_of(&table_lock)?.keys)
    }
}

impl Holding<'_, '_> {
    /// Must precede a bulk transaction's snapshot.
    pub async fn lock_written_rows(&mut self) -> Flow<()> {
        let tables =
            Vec::from_iter(self.executor.work.bulk_transaction().extents.narrow.keys().copied());
        if !tables.is_empty() {
            self.executor.engine.runtime().probe("sql: a draft locked only its rows");
            self.executor.work.bulk_transaction().extents.run.is_ending = false;
        }
        self.lock_in_turn(&tables, Exclusion::Readers).await
    }

    /// Must precede a change of the table's rows, in a run that is meant to be the last and need not lock the table whole.
    pub(crate) async fn go_on_with_few_rows(&mut self, table: &Table, inserts: bool) -> Flow<()> {
        let (work, tree) = (&mut *self.executor.work, table.storage_id());
        let noted = work.transaction.notes().len();
        let run = &mut work.bulk_transaction().extents.run;
        let is_due = noted >= FIRST_REVIEW.max(2 * run.reviewed_notes);
        if is_due {
            run.reviewed_notes = noted;
        }
        // New keys can be locked before they are known.
        let mut goes_again = inserts && self.executor.own_keys_in(tree).is_none();
        for table in if is_due { self.executor.work.targets_to_narrow() } else { Vec::new() } {
            let found = self.executor.work.unnamed_keys(&table, &LockedKeys::default()).await?;
            goes_again |= !found.replaced.are_few();
        }
        if goes_again { Err(self.run_again_to_lock()) } else { Ok(()) }
    }

    pub(crate) fn note_inserts(&mut self, table: &Table) {
        self.executor.work.bulk_transaction().extents.run.inserted.insert(table.storage_id());
    }

    fn run_again_to_lock(&mut self) -> Stop {
        self.executor.work.tape.spending.forgive_other_steps();
        Stop::Retry(RetryCause::TableLock)
    }

    /// Must precede the answers of a transaction that may yet commit. Once some have left, another run would have to give
    /// the same. So one that lacks a lock runs again now.
    #[inline]
    pub(crate) async fn require_locks_on_writes(&mut self) -> Flow<()> {
        let Some(bulk_transaction) = &mut self.executor.work.bulk_transaction else {
            return Ok(());
        };
        let has_answered = std::mem::replace(&mut bulk_transaction.extents.run.has_answered, true);
        if has_answered || !self.executor.work.history.is_replayable {
            return Ok(());
        }
        let targets = self.executor.work.targets_to_narrow();
        let is_unlocked = |it: &Arc<Table>| self.executor.own_keys_in(it.storage_id()).is_none();
        if targets.iter().any(is_unlocked)
            || matches!(Box::pin(self.cover()).await?, Cover::Lacking)
        {
            return Err(self.run_again_to_lock());
        }
        Ok(())
    }

    pub(crate) async fn cover(&mut self) -> Flow<Cover> {
        let base = self.executor.work.bulk_transaction().base.clone();
        let (mut tables, mut gaps) = (Vec::new(), Vec::new());
        for table in base.tables().filter(|_| base.has_table_locks()) {
            let tree = table.storage_id();
            let Some(keys) = self.executor.own_keys_in(tree).cloned() else { continue };
            let work = &mut *self.executor.work;
            if work.bulk_transaction().extents.must_be_whole(tree)
                || work.original_of(table).is_some()
            {
                return Ok(Cover::Lacking);
            }
            let UnnamedKeys { replaced, added, .. } = work.unnamed_keys(table, &keys).await?;
            if !replaced.named.is_empty() || !added.gaps.is_subset(&keys.gaps) {
                return Ok(Cover::Lacking);
            }
            tables.push(tree);
            gaps.extend(added.gaps);
        }
        Ok(Cover::Narrow { tables, gaps })
    }
}
