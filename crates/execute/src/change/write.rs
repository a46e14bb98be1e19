//! Changes one row, with its index entries, and checks the constraints that concern it alone.

use std::mem::take;
use std::sync::Arc;

use conclave_plan::catalog::{Index, Path, Table, TypedRow};
use conclave_plan::stop::{Flow, Stop, error, fail};
use conclave_transaction::{Intent, KEY_LENGTH_MAX, Lock, LockMode, Transaction, TreeId};
use conclave_value::{Context, Result, SqlError, Value};

use super::Changer;
use crate::executor::{Executor, Interrupts};
use crate::locks::rows::lock_of_row;
use crate::work::Work;

/// An error quotes as much of each value as PostgreSQL's does.
fn quoted(value: &Value, context: &Context) -> String {
    const BYTES_MAX: usize = 64;
    match value.to_text(context) {
        text if text.len() <= BYTES_MAX => text,
        text => format!("{}...", &text[..text.floor_char_boundary(BYTES_MAX)]),
    }
}

/// Checks the types, `NOT NULL`, the horizon and `CHECK`.
pub fn check_row<'r>(table: &Table, row: &'r [Value], context: &Context) -> Result<TypedRow<'r>> {
    check_row_by(table, row, context, |_| true)
}

/// The same, but for the `CHECK` constraints that it does not `heed`.
#[inline]
pub(crate) fn check_row_by<'r>(
    table: &Table,
    row: &'r [Value],
    context: &Context,
    heed: impl Fn(&conclave_plan::catalog::Check) -> bool,
) -> Result<TypedRow<'r>> {
    let typed = table.check_types(row)?;
    let name = || conclave_syntax::ast::unqualified(&table.name);
    let describe = |error: SqlError| {
        let values: Vec<_> =
            table.live_columns().map(|(at, _)| quoted(&row[at], context)).collect();
        error.with_detail(format!("Failing row contains ({}).", values.join(", ")))
    };
    if let Some((column, _)) =
        table.columns.iter().zip(row).find(|(column, value)| value.is_null() && column.not_null)
    {
        let (name, column) = (name(), &column.name);
        let mut error = error!(
            NOT_NULL_VIOLATION,
            "null value in column \"{column}\" of relation \"{name}\" violates not-null constraint"
        );
        error.column = Some(column.clone());
        return Err(describe(table.named_in(error)));
    }
    table.check_age(row, context).map_err(describe)?;
    for check in table.checks.iter().filter(|it| heed(it)) {
        let condition = &check.condition.bound;
        if condition.truth(row) != Some(true)
            && condition.evaluate(row, context)?.as_bool() == Some(false)
        {
            let (name, check) = (name(), &check.name);
            let error = error!(
                CHECK_VIOLATION,
                "new row for relation \"{name}\" violates check constraint \"{check}\""
            );
            return Err(describe(table.blame(check, error)));
        }
    }
    Ok(typed)
}

#[inline]
pub(super) fn check_key_length(table: &Table, path: Path, key: &[u8]) -> Result<()> {
    if key.len() > KEY_LENGTH_MAX {
        let (length, name) = (key.len(), table.name_of(path));
        fail!(
            PROGRAM_LIMIT_EXCEEDED,
            "index row size {length} exceeds maximum {KEY_LENGTH_MAX} for index \"{name}\""
        );
    }
    Ok(())
}

#[inline]
pub(super) fn differ(columns: &[usize], old: &[Value], new: &[Value]) -> bool {
    columns.iter().any(|&column| old[column] != new[column])
}

#[inline]
async fn is_taken(
    transaction: &mut Transaction,
    tree: TreeId,
    key: &[u8],
    assumes: bool,
) -> Flow<bool> {
    Ok(match assumes {
        true => transaction.assume_exists(tree, key, false)?,
        false => transaction.get(tree, key, Intent::Write).await?.is_some(),
    })
}

/// Whether the row's entry may be another one now.
fn moves(index: &Index, old: &[Value], new: &[Value]) -> bool {
    match index.is_plain() {
        true => differ(&index.columns, old, new),
        false => (0..old.len()).any(|it| index.reads(it) && !old[it].is_identical(&new[it])),
    }
}

/// If there is a `new` row, it has the same primary key.
fn mode_of_change(table: &Table, old: &[Value], new: Option<&[Value]>) -> LockMode {
    let mut referable = table.indexes.iter().filter(|it| it.is_unique && it.is_plain());
    match new.is_some_and(|new| !referable.any(|it| moves(it, old, new))) {
        true => LockMode::FOR_NO_KEY_UPDATE,
        false => LockMode::FOR_UPDATE,
    }
}

/// [`Index::encode`], whose expressions may take long.
pub(super) fn encode_entry<'a>(
    interrupts: Interrupts,
    index: &Index,
    (row, row_key): (&[Value], &'a [u8]),
    key: &mut Vec<u8>,
) -> Flow<Option<&'a [u8]>> {
    Ok(interrupts.run(|| index.encode(row, row_key, key))??)
}

impl<'a> Changer<'_, 'a> {
    #[inline]
    pub(super) fn check_row<'r>(&self, table: &Table, row: &'r [Value]) -> Flow<TypedRow<'r>> {
        self.executor.check_row(table, row)
    }

    pub(super) fn generate(&self, table: &Table, row: &mut [Value]) -> Flow<()> {
        Ok(self.executor.interrupts().run(|| table.generate(row))??)
    }

    #[inline]
    pub(super) async fn begin_writing(&mut self, table: &Table) -> Flow<()> {
        if !self.executor.has_access_at_once(table)? {
            Box::pin(self.executor.await_access_to_rows(table, false)).await?;
        }
        self.executor.note_writing(table);
        Ok(())
    }

    #[inline]
    pub(super) fn writer(&mut self) -> RowWriter<'_, 'a> {
        RowWriter {
            executor: self.executor,
            is_batch: self.is_batch,
            returns_rows: self.returns_rows,
        }
    }

    /// [`RowWriter::write_row`]. What is left to do about triggers and foreign keys is added to `pending`.
    #[inline]
    pub(super) async fn write_row(
        &mut self,
        table: &Arc<Table>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        self.writer().write_row(table, old, new).await?;
        if !table.triggers.is_empty() {
            return Box::pin(self.note_after_row(table, old, new)).await;
        }
        self.pending.note(&self.executor.work.attempt.catalog, table, old, new);
        Ok(())
    }
}

impl<'a> Executor<'a> {
    #[inline]
    fn check_row<'r>(&self, table: &Table, row: &'r [Value]) -> Flow<TypedRow<'r>> {
        Ok(self.interrupts().run(|| check_row(table, row, &self.work.context))??)
    }

    /// For a table with no lock but a narrow one, in a transaction that is no bulk transaction and changes no schema.
    #[inline]
    pub(crate) fn begin_writing_unheld(&mut self, table: &Table) {
        self.work.expect_writes();
        self.note_writing(table);
    }

    #[inline(never)]
    fn note_writing(&mut self, table: &Table) {
        self.locking().note_table_lock(table, LockMode::RowExclusive);
        if !self.work.attempt.written.contains(&table.storage_id()) {
            self.work.attempt.written.push(table.storage_id());
        }
    }

    #[inline]
    pub(crate) fn writer(&mut self, returns_rows: bool) -> RowWriter<'_, 'a> {
        RowWriter { executor: self, is_batch: false, returns_rows }
    }
}

/// Its fields are those of a [`Changer`].
pub(crate) struct RowWriter<'e, 'a> {
    executor: &'e mut Executor<'a>,
    is_batch: bool,
    returns_rows: bool,
}

impl RowWriter<'_, '_> {
    /// The row stays locked even if the trigger calls the change off.
    pub fn lock_for_trigger(&mut self, table: &Table, old: Option<&[Value]>, has_new: bool) {
        let mode = if has_new { LockMode::FOR_NO_KEY_UPDATE } else { LockMode::FOR_UPDATE };
        if let Some(old) = old {
            self.executor.locking().note_change(
                table,
                lock_of_row(table, old),
                mode,
                self.returns_rows,
            );
        }
    }

    /// Replaces the row `old`, which has been read, with `new`. Either may be absent.
    ///
    /// What cannot wait is in plain functions, whose variables stay in registers.
    pub async fn write_row(
        &mut self,
        table: &Arc<Table>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let typed = self.admit_change(table, old, new)?;
        let (mut key, mut stays) = (take(&mut self.executor.work.key), false);
        if let Some(row) = old {
            stays = self.leave_row(table, row, new, &mut key)?;
            for index in &table.indexes {
                if !stays || new.is_some_and(|new| moves(index, row, new)) {
                    Box::pin(self.remove_entry(table, index, row, &key)).await?;
                }
            }
        }
        if let Some(typed) = typed {
            let row = typed.values();
            if !stays {
                table.encode_key(row, &mut key);
                check_key_length(table, Path::Primary, &key)?;
                if !table.key.is_empty() {
                    let (transaction, tree) =
                        (&mut self.executor.work.transaction, table.tree_for(&key));
                    let is_taken = is_taken(transaction, tree, &key, self.is_batch).await?;
                    self.claim_key(table, &key, is_taken)?;
                }
            }
            self.put_row(table, &key, typed)?;
            for (position, index) in table.indexes.iter().enumerate() {
                if !stays || old.is_some_and(|old| moves(index, old, row)) {
                    self.add_entry(table, position, row, &key).await?;
                }
            }
        }
        self.executor.work.key = key;
        self.executor.work.note_change(table)?;
        if table.is_published() && self.executor.work.publish(table, old, new)? {
            let purpose = self.executor.work.purpose_of_change_log(new.is_none(), false);
            Box::pin(self.executor.work.transaction.spill_changes(purpose)).await?;
        }
        Ok(())
    }

    #[inline(never)]
    fn admit_change<'r>(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&'r [Value]>,
    ) -> Flow<Option<TypedRow<'r>>> {
        let is_noted = self.executor.work.attempt.written.contains(&table.storage_id());
        assert!(
            is_noted,
            "invariant 4: a table that may be read outside the transaction is written"
        );
        if self.executor.engine.runtime().planted(conclave_runtime::Bug("PanicOnRequest")) {
            new.into_iter().for_each(fail_as_requested);
        }
        let typed = new.map(|row| self.executor.check_row(table, row)).transpose()?;
        old.zip(new).map(|(old, new)| table.check_same_age(old, new)).transpose()?;
        let may_defer = self.executor.locking().defers_lock(self.returns_rows);
        let is_deferred = may_defer && (old.is_some() || self.executor.defers_inserts());
        self.executor.work.note_row(table, (old, new), is_deferred);
        if may_defer
            && !is_deferred
            && new.is_some()
            && self.executor.work.would_defer_inserts_but_for_rollbacks()
        {
            self.executor.work.note_insert_after_undone_deferral(table, new);
        }
        if new.is_some() {
            self.executor.work.insist_on_change_log();
        }
        if new.is_some() && self.executor.work.is_bulk_transaction() {
            self.executor.work.note_new_rows_in_bulk_transaction(table);
        }
        Ok(typed)
    }

    /// Locks the old row, and deletes it unless the new one has the same `key`. Returns whether that is so.
    #[inline(never)]
    fn leave_row(
        &mut self,
        table: &Table,
        old: &[Value],
        new: Option<&[Value]>,
        key: &mut Vec<u8>,
    ) -> Flow<bool> {
        let successor = new.filter(|new| !differ(&table.key, old, new));
        table.encode_key(old, key);
        let (tree, mode) = (table.tree_for(key), mode_of_change(table, old, successor));
        self.executor.locking().note_change(table, Lock::row(tree, key), mode, self.returns_rows);
        if successor.is_none() {
            self.executor.work.transaction.delete(tree, key)?;
            if new.is_some() {
                self.executor.work.transaction.note_new_key(tree);
            }
            if !table.key.is_empty() {
                self.note_removal(table, Lock::key(tree, key));
            }
        }
        Ok(successor.is_some())
    }

    #[inline(never)]
    fn claim_key(&mut self, table: &Table, key: &[u8], is_taken: bool) -> Flow<()> {
        let lock = Lock::key(table.tree_for(key), key);
        if is_taken {
            return Err(self.duplicate(table, Path::Primary, lock));
        }
        self.note_insert(table, lock);
        Ok(())
    }

    #[inline(never)]
    fn put_row(&mut self, table: &Table, key: &[u8], row: TypedRow) -> Flow<()> {
        let Work { transaction, value, .. } = &mut *self.executor.work;
        table.encode_value(row, value);
        Ok(transaction.put_aged(table.tree_for(key), key, value, table.age_of(row.values()))?)
    }

    async fn remove_entry(
        &mut self,
        table: &Table,
        index: &Index,
        row: &[Value],
        row_key: &[u8],
    ) -> Flow<()> {
        let interrupts = self.executor.interrupts();
        let (transaction, key) =
            (&mut self.executor.work.transaction, &mut self.executor.work.value);
        // An entry with a value may be a long one, which can be deleted only once it has been read.
        let Some(value) = encode_entry(interrupts, index, (row, row_key), key)? else {
            return Ok(());
        };
        if !value.is_empty() {
            transaction.get(index.tree, key, Intent::Write).await?;
        }
        transaction.delete(index.tree, key)?;
        if !value.is_empty() {
            let lock = Lock::key(index.tree, key);
            self.note_removal(table, lock);
        }
        Ok(())
    }

    async fn add_entry(
        &mut self,
        table: &Table,
        position: usize,
        row: &[Value],
        row_key: &[u8],
    ) -> Flow<()> {
        let interrupts = self.executor.interrupts();
        let (index, transaction, key) = (
            &table.indexes[position],
            &mut self.executor.work.transaction,
            &mut self.executor.work.value,
        );
        let Some(value) = encode_entry(interrupts, index, (row, row_key), key)? else {
            return Ok(());
        };
        check_key_length(table, Path::Index(position), key)?;
        if !value.is_empty() && is_taken(transaction, index.tree, key, self.is_batch).await? {
            let lock = Lock::key(index.tree, key);
            return Err(self.duplicate(table, Path::Index(position), lock));
        }
        transaction.put_aged(index.tree, key, value, table.age_of(row))?;
        if !value.is_empty() {
            let lock = Lock::key(index.tree, key);
            self.note_insert(table, lock);
        }
        Ok(())
    }

    #[inline]
    fn note_insert(&mut self, table: &Table, key: Lock) {
        self.executor.locking().note_change(table, key, LockMode::ADDS_KEY, self.returns_rows);
    }

    fn note_removal(&mut self, table: &Table, key: Lock) {
        self.executor.locking().note_change(table, key, LockMode::REMOVES_KEY, self.returns_rows);
    }

    pub(super) fn duplicate(&mut self, table: &Table, path: Path, lock: Lock) -> Stop {
        let error = table.duplicate_key(path, &lock.key, &self.executor.work.context);
        self.executor.work.transaction.exempt_row_from_anchor(lock.tree, &lock.key);
        self.executor.locking().note_obstacle(table, lock);
        error.into()
    }

    /// For a row of a bulk change that is returned to the client, which takes it for locked.
    pub(super) fn note_returned(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let (mut key, mut entry) = (Vec::new(), Vec::new());
        let row = old.or(new).expect("a change has a row");
        table.encode_key(row, &mut key);
        if old.is_some() {
            let mode = new.map_or(LockMode::FOR_UPDATE, |_| LockMode::FOR_NO_KEY_UPDATE);
            self.executor.locking().note_change(
                table,
                Lock::row(table.tree_for(&key), &key),
                mode,
                true,
            );
        }
        let note_key = match (old, new) {
            (None, _) => Self::note_insert,
            (_, None) => Self::note_removal,
            // An update that is made in bulk changes no unique key.
            _ => return Ok(()),
        };
        if !table.key.is_empty() {
            note_key(self, table, Lock::key(table.tree_for(&key), &key));
        }
        for index in table.indexes.iter().filter(|index| index.is_unique) {
            let value = encode_entry(self.executor.interrupts(), index, (row, &key), &mut entry)?;
            if value.is_some_and(|it| !it.is_empty()) {
                note_key(self, table, Lock::key(index.tree, &entry));
            }
        }
        Ok(())
    }
}

/// The planted bug: each way in which a request could end its process.
fn fail_as_requested(row: &[Value]) {
    fn descend(depth: u64) -> u64 {
        if depth == u64::MAX { 0 } else { std::hint::black_box(descend(depth + 1)) }
    }
    let has = |word| row.contains(&Value::text(word));
    assert!(!has("panic"), "as requested");
    if has("abort") {
        std::alloc::handle_alloc_error(std::alloc::Layout::new::<Value>());
    } else if has("overflow") {
        descend(0);
    }
}
