//! Locks on rows: those of changes, and those of `FOR UPDATE` and its kin.

use conclave_locks::{Claim, Taken};
use conclave_plan::catalog::{Path, Table};
use conclave_plan::plan::{Expression, RowLock, Scan};
use conclave_plan::stop::{Flow, RetryCause, Stop, fail};
use conclave_syntax::ast::LockWait;
use conclave_transaction::{
    Error, Intent, KEY_LENGTH_MAX, Lock, LockKind, LockMode, Note, Tenure, TreeId,
};
use conclave_value::Value;
use smallvec::SmallVec;

use crate::executor::Frame;
use crate::locks::taking::Locking;

/// A bulk transaction's rows are compared with the latest so many at a time.
const WAVE: usize = 256;

pub(crate) fn lock_of_row(table: &Table, row: &[Value]) -> Lock {
    let mut key = Vec::new();
    table.encode_key(row, &mut key);
    Lock::row(table.tree_for(&key), &key)
}

/// Whether equal rows have equal keys in these paths, of two definitions of one table.
fn has_same_keys((old, old_path): (&Table, Path), (new, path): (&Table, Path)) -> bool {
    let is_retyped = |&at: &usize| old.columns[at].declared.base != new.columns[at].declared.base;
    let mut retyped = (0..old.columns.len()).filter(is_retyped);
    match (old.index(old_path), new.index(path)) {
        (None, None) => old.key == new.key && !retyped.any(|at| new.key.contains(&at)),
        (Some(old), Some(new)) => old.oid == new.oid && !retyped.any(|at| new.reads(at)),
        _ => false,
    }
}

fn mode_of_obstacle(lock: &Lock) -> LockMode {
    if lock.kind == LockKind::Key { LockMode::FINDS_KEY } else { LockMode::FOR_KEY_SHARE }
}

impl Locking<'_, '_> {
    #[inline]
    pub fn note_table_lock(&mut self, table: &Table, mode: LockMode) {
        if let Some(tree) = self.executor.work.tree_to_lock(table) {
            self.executor.work.transaction.notes_mut().add_table(tree, mode);
        }
    }

    /// A lock on one of the table's rows or keys, as others name it. There is none if no other could want it.
    #[inline]
    fn as_others_name(&mut self, table: &Table, lock: Lock) -> Option<Lock> {
        match self.executor.work.shares_trees_of(table) {
            true => Some(lock),
            false => self.lock_in_original(table, lock),
        }
    }

    /// Others still use a table that has been written anew, under its old trees. If its keys are no longer theirs,
    /// it is locked whole.
    #[cold]
    fn lock_in_original(&mut self, table: &Table, lock: Lock) -> Option<Lock> {
        let work = &*self.executor.work;
        let original = work.original_of(table)?;
        if work.transaction.notes().keeps_lockers_out_of(original.storage_id()) {
            return None;
        }
        let path = table.paths().find(|&it| table.tree_of(it) == lock.tree)?;
        let tree = original.paths().find(|&it| has_same_keys((original, it), (table, path)));
        let tree = tree.map(|it| original.tree_of(it));
        if tree.is_none() {
            self.note_table_lock(table, LockMode::Exclusive);
        }
        Some(Lock { tree: tree?, ..lock })
    }

    /// Whether a change of a row leaves that unlocked until the commit.
    #[inline]
    pub fn defers_lock(&self, is_returned: bool) -> bool {
        self.executor.work.defers_updates() && !(is_returned && self.executor.depth == 0)
    }

    /// For a row that is changed, or a key that is inserted. A bulk transaction that has done so to very many is a bulk change
    /// from then on, unless the statement returns its rows.
    #[inline]
    pub fn note_change(&mut self, table: &Table, lock: Lock, mode: LockMode, is_returned: bool) {
        let Some(lock) = self.as_others_name(table, lock) else { return };
        let is_shown = is_returned && self.executor.depth == 0;
        if self.defers_lock(is_returned)
            && (lock.kind == LockKind::Row
                || mode == LockMode::REMOVES_KEY
                || self.executor.defers_inserts())
        {
            if lock.kind == LockKind::Row {
                self.executor.work.note_deferred_row(table.storage_id());
            }
            self.executor.work.transaction.notes_mut().defer(Note {
                lock,
                mode,
                tenure: Tenure::Lasting,
            });
        } else if is_shown || !self.is_beyond_row_locks() {
            self.note_lock(lock, mode);
        }
    }

    /// For a key or a row that stands in a change's way. If another is removing it, the outcome of that counts.
    /// In a table that has been written anew, any change of that row has the transaction run again.
    pub fn note_obstacle(&mut self, table: &Table, lock: Lock) {
        if self.executor.work.shares_trees_of(table) && !self.is_beyond_row_locks() {
            let mode = mode_of_obstacle(&lock);
            self.executor.work.transaction.notes_mut().add(Note {
                lock,
                mode,
                tenure: Tenure::Momentary,
            });
        }
    }

    #[inline]
    fn is_beyond_row_locks(&self) -> bool {
        self.executor.work.is_bulk_transaction()
            && self.executor.work.transaction.notes().len()
                >= self.executor.engine.settings().busy_entries_max
    }

    /// For the row that a new child refers to. A bulk change only waits for its holders.
    pub fn note_parent(&mut self, parent: &Table, key: &[u8], is_bulk: bool) {
        self.note_table_lock(parent, LockMode::RowShare);
        if let Some(lock) = self.as_others_name(parent, Lock::row(parent.tree_for(key), key)) {
            let mode = LockMode::FOR_KEY_SHARE;
            let tenure = if is_bulk { Tenure::Momentary } else { Tenure::Lasting };
            match self.is_beyond_row_locks() {
                true => {
                    _ = self.executor.work.bulk_transaction().unlocked_parents.insert(lock.tree)
                }
                false => {
                    self.executor.work.transaction.notes_mut().add(Note { lock, mode, tenure })
                }
            }
        }
    }

    /// Whether a row that is found by its key had better be locked at once. Otherwise that is left to the end of the
    /// statement, and if a holder changes the row meanwhile, the whole transaction runs again.
    #[inline]
    pub fn locks_early(&self, scan: &Scan) -> bool {
        let work = &*self.executor.work;
        work.request.is_interactive
            && !work.answers.is_replaying()
            && !work.transaction.is_on_snapshot()
            && (!work.defers_updates() || (scan.is_locked && self.executor.depth == 0))
            && work.shares_trees_of(&scan.table)
            && !scan.filter.iter().any(Expression::has_task)
    }

    /// Returns whether the row must be read again.
    pub async fn lock_early(&mut self, tree: TreeId, key: &[u8], mode: LockMode) -> Flow<bool> {
        let claim = Claim::real(Lock::row(tree, key), mode);
        Ok(self.take_noted_locks(Some(claim)).await? == Taken::Later)
    }

    /// That of a row which a query has found, unless it needs none.
    fn lock_of_found(&mut self, table: &Table, row: &[Value]) -> Option<Lock> {
        // An outer join may give a row of nulls.
        if table.key_positions().any(|at| row[at].is_null()) {
            return None;
        }
        let key = &mut self.executor.work.key;
        table.encode_key(row, key);
        assert!(key.len() <= KEY_LENGTH_MAX, "a row that was found has a key that fits");
        let lock = Lock::row(table.tree_for(key), key);
        let lock = self.as_others_name(table, lock)?;
        if self.executor.work.is_bulk_transaction() {
            self.executor.work.note_asked_row(lock.tree);
        }
        Some(lock)
    }

    /// [`Self::lock_row`], for a request that would wait.
    pub fn note_row_lock(&mut self, table: &Table, row: &[Value], mode: LockMode) {
        if let Some(lock) = self.lock_of_found(table, row) {
            self.executor.work.note_locked_row(table, &lock.key, mode);
            self.note_lock(lock, mode);
        }
    }

    /// Locks the row that a query is about to give. Returns false if it is to be skipped.
    pub async fn lock_row(
        &mut self,
        request: &RowLock,
        values: &[Value],
        frame: &Frame,
    ) -> Flow<bool> {
        let RowLock { table, mode, wait } = request;
        let mut row = SmallVec::<[_; 8]>::from_iter((0..table.width()).map(|_| Value::Null));
        request.columns().zip(values).for_each(|(at, value)| row[at] = value.clone());
        let Some(lock) = self.lock_of_found(table, &row) else { return Ok(true) };
        if *wait == LockWait::Wait {
            self.executor.work.note_locked_row(table, &lock.key, *mode);
            self.note_lock(lock, *mode);
            return Ok(true);
        }
        let (statement, noted) =
            (self.executor.work.attempt.statement, self.executor.work.transaction.notes().len());
        let was_free = !self.executor.work.answers.is_replaying()
            || self.executor.work.locks.choices.was_taken(statement, &lock);
        let is_free = was_free && self.lock_now(lock.clone(), *mode, false).await?.is_some();
        if *wait == LockWait::NoWait && !is_free {
            fail!(
                LOCK_NOT_AVAILABLE,
                "could not obtain lock on row in relation \"{}\"",
                table.name
            );
        }
        if *wait == LockWait::NoWait {
            // It may have been read long before. What makes a noted lock real also sees that its row is the latest.
            let notes = self.executor.work.transaction.notes_mut();
            notes.real = notes.real.min(noted);
        }
        // One that has changed since the scan was locked by another at that time.
        if *wait == LockWait::SkipLocked
            && !(is_free && self.is_as_found(table, &lock.key, &row, frame).await?)
        {
            self.executor.work.transaction.notes_mut().truncate(noted);
            return Ok(false);
        }
        self.executor.work.note_locked_row(table, &lock.key, *mode);
        self.executor.work.locks.choices.note_taken(statement, &lock);
        Ok(true)
    }

    /// A scan that skips rows keeps nothing of what it reads, so this is the read that counts.
    async fn is_as_found(
        &mut self,
        table: &Table,
        key: &[u8],
        found: &[Value],
        frame: &Frame,
    ) -> Flow<bool> {
        let (reads, mut row) = (self.executor.work.transaction.mark_reads(), found.to_vec());
        let value =
            self.executor.get(table, table.tree_for(key), key, Intent::Write, frame.as_of).await?;
        let is_there =
            value.map(|it| table.decode(key, it, |_| true, &mut row)).transpose()?.is_some();
        let is_same = is_there && row.iter().zip(found).all(|(now, then)| now.is_identical(then));
        if !is_same {
            self.executor.work.forget_reads_since(self.executor.engine, reads).await?;
        }
        Ok(is_same)
    }

    /// A bulk transaction reads a snapshot, and must not pass off an old row as locked. For a row that it changes, its commit
    /// sees to that.
    pub(super) async fn require_latest_rows(&mut self) -> Flow<()> {
        let work = &*self.executor.work;
        let bulk_transaction = work.bulk_transaction.as_ref().expect("it is a draft");
        let is_compared = |Note { lock, mode, .. }: &&Note| {
            let tree = lock.tree;
            let is_only_asked = || {
                bulk_transaction.late_locks.has_asked_for_rows_of(tree)
                    && !self.executor.has_kept_readers_off(lock)
                    && !work.transaction.has_written(tree, &lock.key)
                    && !work.transaction.has_ingested_runs()
            };
            lock.kind == LockKind::Row
                && (*mode != LockMode::FOR_KEY_SHARE
                    || work.attempt.effects.key_shared.contains(&tree))
                && (!bulk_transaction.targets.contains(&tree) || is_only_asked())
        };
        let pending = work.transaction.notes().pending().filter(is_compared);
        for wave in Vec::from_iter(pending.map(|it| it.lock.clone())).chunks(WAVE) {
            for same in wave.chunk_by(|a, b| a.tree == b.tree) {
                let keys = Vec::from_iter(same.iter().map(|it| &it.key[..]));
                self.executor.work.transaction.read_ahead(same[0].tree, &keys).await?;
                for (lock, latest) in same.iter().zip(self.latest_rows(same).await?) {
                    let seen = self
                        .executor
                        .work
                        .transaction
                        .get(lock.tree, &lock.key, Intent::Read)
                        .await?;
                    if seen != latest.as_deref() {
                        return Err(Stop::Retry(RetryCause::Conflict));
                    }
                }
            }
            self.executor.pause().await?;
        }
        Ok(())
    }

    /// For a bulk transaction that has waited for others: the keys and rows that it found in its way must still be there.
    pub(super) async fn require_obstacles(&mut self) -> Flow<()> {
        let is_obstacle = |it: &&Note| {
            it.tenure == Tenure::Momentary
                && it.lock.is_of_row_or_key()
                && it.mode == mode_of_obstacle(&it.lock)
        };
        let pending = self.executor.work.transaction.notes().pending().filter(is_obstacle);
        for wave in Vec::from_iter(pending.map(|it| it.lock.clone())).chunks(WAVE) {
            for (Lock { tree, key, .. }, latest) in wave.iter().zip(self.latest_rows(wave).await?) {
                let transaction = &mut self.executor.work.transaction;
                if latest.is_none() && transaction.own_entry(*tree, key).await?.is_none() {
                    return Err(Stop::Retry(RetryCause::Conflict));
                }
            }
            self.executor.pause().await?;
        }
        Ok(())
    }

    /// They are locked, so a conflict means that their table has changed as a whole.
    pub(crate) async fn latest_rows(
        &mut self,
        rows: &[Lock],
    ) -> Result<Vec<Option<Vec<u8>>>, Error> {
        let (mut transaction, mut values) = (self.executor.engine.database().begin(), Vec::new());
        transaction.heed_horizons(self.executor.catalog().horizons());
        for Lock { tree, key, .. } in rows {
            values.push(transaction.get(*tree, key, Intent::Read).await?.map(Vec::from));
        }
        transaction.confirm().await.map(|()| values)
    }
}
