//! Inserts, updates and deletes.
//!
//! A statement must not see its own changes, so they are all worked out before any is made. Only
//! if a function or a trigger could tell is each made at once, as in PostgreSQL.

use std::future::ready;

use conclave_plan::catalog::{Path, Table, encode_columns};
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Action, Body, Expression, Modify, Node, OnConflict, Plan, Slot, Uses};
use conclave_plan::protocol::Outcome;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_transaction::{AccessSet, Columns, Intent, Lock, LockMode, Savepoint};
use conclave_types::{HashMap, HashSet};
use conclave_value::Value;
use futures::future::Either;

use super::Changer;
use super::write::encode_entry;
use crate::executor::{Executor, Frame, MostlyReady, RowStore};
use crate::large::bulk_transaction::Concern;
use crate::query::{Cursor, Returned};

/// How many rows' pages are fetched together.
const WAVE: usize = 256;
/// So few have most likely been predicted, and are not worth a wave of their own.
const FEW_ROWS: usize = 4;

/// How far the source of a statement's changes has been read.
#[derive(Default)]
pub(super) struct Changes {
    cursor: Cursor,
    /// The keys of the rows that a joined source has found, and whether each has had its change.
    found: HashMap<Vec<u8>, bool>,
    charge: Charge,
}

impl Changes {
    /// A trigger has called the change in the frame off, so the join's next match gets its turn.
    pub(super) fn release(&mut self, modify: &Modify, frame: &Frame) {
        if modify.is_joined() {
            let mut key = Vec::new();
            modify.table.encode_key(modify.before_image(&frame.slots), &mut key);
            self.found.insert(key, false);
        }
    }
}

impl Changer<'_, '_> {
    /// For a source of one row at most, there is nothing to keep apart.
    #[inline]
    pub(crate) async fn modify_one(
        &mut self,
        modify: &Modify,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<Outcome> {
        self.refuse_if_read_only(modify)?;
        frame.verifies = frame.is_disturbed;
        let count = self.apply_one(modify, frame, Some(rows)).await?;
        if !self.pending.is_empty() {
            Box::pin(self.settle_references()).await?;
        }
        Ok(modify.outcome(count))
    }

    #[inline]
    async fn apply_one(
        &mut self,
        modify: &Modify,
        frame: &mut Frame,
        returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        if self.executor.work.is_bulk_transaction() && modify.is_insert() {
            Box::pin(self.executor.await_access_to_rows(&modify.table, true)).await?;
        }
        self.begin_writing(&modify.table).await?;
        if !matches!(modify.source, Node::Once if self.executor.counting.0.is_none())
            && !Cursor::Fresh.next_inline(&modify.source, self.executor, frame).await?
        {
            return Ok(0);
        }
        self.begin_working_out(modify, frame).await?;
        self.finish_working_out(modify, frame)?;
        let is_changed = self.apply(modify, frame).await?;
        if let Some(rows) = returned.filter(|_| is_changed && !modify.returning.is_empty()) {
            self.executor.add_row(&modify.returning, frame, rows).await?;
        }
        Ok(is_changed.into())
    }

    #[inline]
    fn refuse_if_read_only(&self, modify: &Modify) -> Flow<()> {
        match self.executor.work.attempt.configuration.is_read_only {
            true => self.executor.refuse_change_if_read_only(modify.name(), &modify.table.name),
            false => Ok(()),
        }
    }

    /// Runs a change of many rows, or any statement that has changes in its `WITH` clause.
    pub(crate) async fn modify_many(
        &mut self,
        plan: &Plan,
        frame: &mut Frame,
        rows: &mut RowStore,
        enough: usize,
    ) -> Flow<Outcome> {
        // A function or another part of a `WITH` may change a row after it was found.
        frame.verifies = frame.is_disturbed || !plan.preludes.is_empty();
        self.firing.as_of = frame.as_of;
        if self.must_interleave(plan) {
            return Box::pin(self.interleave(plan, frame, rows, enough)).await;
        }
        for prelude in &plan.preludes {
            let mut returned = RowStore::default();
            if !prelude.is_postponed {
                self.change_with_triggers(plan, prelude, frame, Some(&mut returned)).await?;
            }
            frame.preludes.push(Returned::complete(returned));
        }
        let outcome = match &plan.body {
            Body::Query(query) => {
                Outcome::counted("SELECT", self.executor.collect(query, frame, rows, enough).await?)
            }
            Body::Modify(modify) => {
                let returned = Some(rows).filter(|_| !modify.returning.is_empty());
                modify.outcome(self.change_with_triggers(plan, modify, frame, returned).await?)
            }
            _ => unreachable!("nothing else changes rows"),
        };
        // PostgreSQL runs these last, and the last of them first.
        for prelude in plan.preludes.iter().rev().filter(|it| it.is_postponed) {
            let mut unread = RowStore::default();
            let returned = Some(&mut unread).filter(|_| !prelude.returning.is_empty());
            self.change_with_triggers(plan, prelude, frame, returned).await?;
        }
        if !self.pending.is_empty() {
            Box::pin(self.settle_references()).await?;
        }
        Ok(outcome)
    }

    async fn change_with_triggers(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        frame: &mut Frame,
        returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        let (table, mut events) = (&modify.table, &[][..]);
        if !table.triggers.is_empty() {
            // A trigger may change a row after it was found.
            frame.verifies = true;
            let own = self.begin_events(modify);
            events = if table.triggers.iter().all(|it| it.is_for_each_row) { &[] } else { own };
        }
        for event in events {
            Box::pin(self.fire_for_statement(table, event, true)).await?;
        }
        let count = self.change_rows(plan, modify, frame, returned).await?;
        for event in events.iter().rev() {
            Box::pin(self.fire_for_statement(table, event, false)).await?;
        }
        Ok(count)
    }

    async fn change_rows(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        frame: &mut Frame,
        returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        if let Node::CopyIn(copy) = &modify.source {
            Box::pin(self.announce_copy(copy, &modify.table)).await?;
        }
        self.refuse_if_read_only(modify)?;
        self.reads_afresh = frame.as_of.is_none()
            && plan.uses.routines.is_empty()
            && !self.executor.work.is_bulk_transaction()
            && !self.executor.catalog().has_table_locks()
            && self.executor.work.attempt.fresh.is_empty();
        if modify.is_single && !self.executor.work.is_bulk_transaction() {
            (self.upserted, self.shares_table, self.is_batch) =
                (None, modify.shares_table(plan), false);
            return self.apply_one(modify, frame, returned).await;
        }
        self.executor.await_access_to_rows(&modify.table, modify.is_insert()).await?;
        self.executor
            .locking()
            .note_table_lock(&modify.table, conclave_transaction::LockMode::RowExclusive);
        self.upserted = modify.is_upsert().then(HashSet::default);
        self.shares_table = modify.shares_table(plan);
        if self.must_go_row_by_row(plan, modify) {
            return Box::pin(self.apply_each(modify, frame, returned)).await;
        }
        if !self.executor.work.is_bulk_transaction() {
            return self.change_staged(plan, modify, frame, returned).await;
        }
        let watches = self.executor.work.watch_count();
        let outcome = match self.condition_of(plan, modify, frame) {
            None => Box::pin(self.change_beside_partners((plan, modify), frame, returned)).await,
            Some(condition) => {
                self.executor.work.transaction.excuse(&Vec::from_iter(modify.table.trees()));
                let outcome = Box::pin(self.change_staged(plan, modify, frame, returned)).await;
                self.executor
                    .watch(&modify.table, &outcome, |_| Concern::Condition(condition.into()));
                outcome
            }
        };
        let count = outcome?;
        Box::pin(self.hold_watches_to_promise(watches)).await.map(|()| count)
    }

    /// Whether anything could tell that all changes were worked out before the first was made.
    pub(crate) fn must_go_row_by_row(&self, plan: &Plan, modify: &Modify) -> bool {
        modify.is_interleaved(&plan.uses)
            || self.session_shows_order(modify, &plan.uses)
            || self.executor.reach().may_watch(&plan.uses.routines, &modify.table)
    }

    /// As `RETURNING currval(…)` does, if all rows are worked out before the first is changed.
    fn session_shows_order(&self, modify: &Modify, uses: &Uses) -> bool {
        let has_two_parties = uses.routines.len() > 1 || uses.minds_order() || uses.reads_session;
        modify.late_parts().any(Expression::has_task)
            && (uses.minds_own_order()
                || uses.draws_twice()
                || (has_two_parties && self.executor.reach().may_mind_order(&uses.routines)))
    }

    pub(super) async fn change_staged(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        frame: &mut Frame,
        mut returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        match Box::pin(self.stage_or_load(plan, modify, frame, returned.as_deref_mut())).await? {
            Staged::Rows(staged) => self.apply_all(modify, &staged, frame, returned).await,
            Staged::Loaded(count) => Ok(count),
        }
    }

    /// Works out changes until the source ends, or until they are beyond `limit`.
    pub(super) async fn stage(
        &mut self,
        modify: &Modify,
        changes: &mut Changes,
        frame: &mut Frame,
        limit: Staging,
    ) -> Flow<RowStore> {
        let mut staged = RowStore::default();
        while limit.admits(&staged) && self.next_change(modify, changes, frame).await? {
            staged.push(frame.save(&modify.carried), self.executor.engine)?;
        }
        Ok(staged)
    }

    /// Puts the next change into the frame, if there is one.
    pub(super) async fn next_change(
        &mut self,
        modify: &Modify,
        changes: &mut Changes,
        frame: &mut Frame,
    ) -> Flow<bool> {
        while changes.cursor.next(&modify.source, self.executor, frame).await? {
            if modify.is_joined() {
                let mut key = Vec::new();
                modify.table.encode_key(modify.before_image(&frame.slots), &mut key);
                let bytes = 2 * size_of_val(&key) + key.capacity();
                match changes.found.insert(key, true) {
                    Some(true) => continue,
                    Some(false) => {}
                    None => changes.charge.add(bytes, self.executor.engine)?,
                }
            }
            self.begin_working_out(modify, frame).await?;
            self.finish_working_out(modify, frame)?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Puts the values that the statement gives the row into its slots.
    #[inline(never)]
    fn begin_working_out<'s>(
        &'s mut self,
        modify: &'s Modify,
        frame: &'s mut Frame,
    ) -> MostlyReady<'s, ()> {
        let Modify { old, new, .. } = *modify;
        match &modify.action {
            Action::Insert { values, .. } => {
                self.executor.assign((new..new + values.len()).zip(values), frame)
            }
            Action::Update { assignments, .. } => {
                let (before, after) = frame.slots.split_at_mut(new);
                let width = modify.table.width();
                after[..width].clone_from_slice(&before[old..][..width]);
                self.executor.assign(
                    assignments.iter().map(move |(column, value)| (new + column, value)),
                    frame,
                )
            }
            Action::Delete { .. } => Either::Left(ready(Ok(()))),
        }
    }

    /// Adds those that follow from them.
    #[inline]
    fn finish_working_out(&self, modify: &Modify, frame: &mut Frame) -> Flow<()> {
        if matches!(modify.action, Action::Delete { .. }) {
            return Ok(());
        }
        let (table, row) = (&modify.table, &mut frame.slots[modify.new..]);
        self.complete_row(table, row, modify.is_insert())?;
        // The table's triggers are for other events, so the row may be loaded without passing `apply`.
        if !table.generated.is_empty()
            && table.has_enabled_triggers()
            && modify.triggers().next().is_none()
        {
            self.generate(table, row)?;
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn complete_row(
        &self,
        table: &Table,
        row: &mut [Value],
        is_insert: bool,
    ) -> Flow<()> {
        if is_insert && table.key.is_empty() {
            let key = self.executor.engine.database().unique_key();
            row[table.columns.len()] = Value::Bytes(key[..].into());
        }
        // A trigger may yet change what they are made from, and `apply` sees to that.
        if !table.generated.is_empty() && !table.has_enabled_triggers() {
            self.generate(table, row)?;
        }
        Ok(())
    }

    async fn apply_each(
        &mut self,
        modify: &Modify,
        frame: &mut Frame,
        mut returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        self.begin_writing(&modify.table).await?;
        let (mut changes, mut count) = (Changes::default(), 0);
        while self.next_change(modify, &mut changes, frame).await? {
            self.executor.tick().await?;
            self.executor.count_written(1);
            match self.apply_and_return(modify, frame, &mut returned).await? {
                0 => changes.release(modify, frame),
                changed => count += changed,
            }
        }
        Ok(count)
    }

    /// Returns how many rows were changed: one or none.
    async fn apply_and_return(
        &mut self,
        modify: &Modify,
        frame: &mut Frame,
        returned: &mut Option<&mut RowStore>,
    ) -> Flow<u64> {
        let is_changed = self.apply(modify, frame).await?;
        if is_changed && let Some(rows) = returned {
            self.executor.add_row(&modify.returning, frame, rows).await?;
        }
        Ok(is_changed.into())
    }

    async fn apply_all(
        &mut self,
        modify: &Modify,
        staged: &RowStore,
        frame: &mut Frame,
        mut returned: Option<&mut RowStore>,
    ) -> Flow<u64> {
        self.begin_writing(&modify.table).await?;
        self.is_batch = matches!(modify.action, Action::Insert { on_conflict: None, .. })
            && staged.len() >= self.executor.engine.settings().batch_rows
            && modify.table.triggers.is_empty()
            && !modify.table.foreign_keys.iter().any(|key| key.deferral.is_deferrable)
            && self.executor.origin.is_some()
            && self.executor.work.transaction.may_assume();
        let (mut count, fetches) = (
            0,
            matches!(modify.action, Action::Insert { .. })
                && !self.is_batch
                && staged.len() > FEW_ROWS,
        );
        for position in 0..staged.len() {
            self.executor.tick().await?;
            if position % WAVE == 0 && self.executor.work.is_bulk_transaction() {
                Box::pin(self.read_ahead(modify, staged, position, frame)).await?;
            } else if position % WAVE == 0 && fetches {
                self.prefetch_inserts(modify, staged, position).await?;
            }
            frame.restore(
                modify.carried.iter().copied(),
                staged.get(position).expect("it is there"),
            );
            self.executor.count_written(1);
            count += self.apply_and_return(modify, frame, &mut returned).await?;
        }
        Ok(count)
    }

    /// On a snapshot, reads together the unique keys that the next changes will look up.
    async fn read_ahead(
        &mut self,
        modify: &Modify,
        staged: &RowStore,
        first: usize,
        frame: &mut Frame,
    ) -> Flow<()> {
        let table = &modify.table;
        let is_read = |&path: &Path| match modify.action {
            Action::Insert { .. } => true,
            Action::Update { .. } => frame.verifies || modify.changes_a_unique_key(),
            Action::Delete { .. } => frame.verifies || path != Path::Primary,
        };
        // An opaque key is looked up too, unless it is new.
        let opaque = (table.key.is_empty() && !modify.is_insert()).then_some(Path::Primary);
        for path in Vec::from_iter(table.unique_paths().chain(opaque).filter(is_read)) {
            let mut keys = Vec::new();
            for row in (first..first + WAVE).map_while(|position| staged.get(position)) {
                frame.restore(modify.carried.iter().copied(), row);
                let old = (!modify.is_insert()).then(|| modify.before_image(&frame.slots));
                let new = (!matches!(modify.action, Action::Delete { .. }))
                    .then(|| modify.new_row(&frame.slots));
                for row in old.into_iter().chain(new) {
                    match path {
                        Path::Primary => table.encode_key(row, &mut self.executor.work.key),
                        _ => {
                            encode_columns(table.columns_of(path), row, &mut self.executor.work.key)
                        }
                    }
                    keys.push(self.executor.work.key.clone());
                }
            }
            let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
            self.executor.work.transaction.read_ahead(table.tree_of(path), &keys).await?;
        }
        Ok(())
    }

    async fn prefetch_inserts(
        &mut self,
        modify: &Modify,
        staged: &RowStore,
        first: usize,
    ) -> Flow<()> {
        let (table, mut access_set) = (&modify.table, AccessSet::default());
        for row in (first..first + WAVE).map_while(|position| staged.get(position)) {
            for path in table.unique_paths() {
                encode_columns(table.columns_of(path), row, &mut self.executor.work.key);
                access_set.add_key(table.tree_of(path), &self.executor.work.key, Intent::Write);
            }
        }
        self.executor.work.transaction.warm_runs(&access_set).await;
        Ok(self.executor.work.transaction.prefetch(&access_set).await?)
    }

    /// Makes the change that is in the frame. Returns false if `ON CONFLICT` chose not to.
    #[inline]
    pub(super) async fn apply(&mut self, modify: &Modify, frame: &mut Frame) -> Flow<bool> {
        let has_triggers = !modify.table.triggers.is_empty();
        let verifies = frame.verifies && !self.reads_afresh;
        self.returns_rows = !modify.returning.is_empty();
        let (has_old, has_new) = match &modify.action {
            Action::Insert { on_conflict: None, .. } if !has_triggers => (false, true),
            Action::Update { .. } if !has_triggers && !verifies => (true, true),
            Action::Delete { .. } if !has_triggers && !verifies => (true, false),
            _ => match Box::pin(self.prepare_change(modify, frame)).await? {
                Some(rows) => rows,
                None => return Ok(false),
            },
        };
        let (old, new) = (
            has_old.then(|| modify.before_image(&frame.slots)),
            has_new.then(|| modify.new_row(&frame.slots)),
        );
        self.write_row(&modify.table, old, new).await?;
        if let (Some(upserted), Some(new)) = (&mut self.upserted, new) {
            modify.table.encode_key(new, &mut self.executor.work.key);
            upserted.insert(self.executor.work.key.clone());
        }
        Ok(true)
    }

    /// Sees to triggers and `ON CONFLICT`. Returns whether there is an old row and a new one, unless it is called off.
    async fn prepare_change(
        &mut self,
        modify: &Modify,
        frame: &mut Frame,
    ) -> Flow<Option<(bool, bool)>> {
        let has_triggers = !modify.table.triggers.is_empty();
        if has_triggers
            && matches!(modify.action, Action::Insert { .. })
            && !Box::pin(self.fire_before_in(modify, (false, true), frame)).await?
        {
            return Ok(None);
        }
        let (has_old, has_new) = match &modify.action {
            Action::Insert { on_conflict: None, .. } => (false, true),
            Action::Insert { on_conflict: Some(clause), .. } => {
                match self.resolve_conflict(modify, clause, frame).await? {
                    Some(true) => (true, true),
                    Some(false) => {
                        modify.obstacle_witness().inspect(|&slot| frame.slots[slot] = Value::Null);
                        (false, true)
                    }
                    None => return Ok(None),
                }
            }
            Action::Update { .. } => (true, true),
            Action::Delete { .. } => (true, false),
        };
        // An upsert has found its row as it is now.
        let mut found_at = frame.as_of.filter(|_| !modify.is_insert());
        if has_old && modify.triggers().any(|it| it.is_before && it.is_for_each_row) {
            // No trigger is shown a row that has been replaced, even if it would call the change off.
            self.verify_found(modify, frame, found_at).await?;
            found_at.get_or_insert_with(|| self.executor.work.transaction.savepoint());
        }
        if has_triggers
            && has_old
            && !Box::pin(self.fire_before_in(modify, (true, has_new), frame)).await?
        {
            return Ok(None);
        }
        if has_old && frame.verifies {
            self.verify_found(modify, frame, found_at).await?;
        }
        Ok(Some((has_old, has_new)))
    }

    async fn verify_found(
        &mut self,
        modify: &Modify,
        frame: &Frame,
        found_at: Option<Savepoint>,
    ) -> Flow<()> {
        self.verify_unchanged(&modify.table, modify.before_image(&frame.slots), found_at).await
    }

    pub(super) async fn verify_unchanged(
        &mut self,
        table: &Table,
        old: &[Value],
        found_at: Option<Savepoint>,
    ) -> Flow<()> {
        let (mut key, mut current) = (Vec::new(), old.to_vec());
        table.encode_key(old, &mut key);
        self.executor.verify_unwritten(table, &key, found_at)?;
        let (row, usage) = ((table.tree_for(&key), &key[..]), (Intent::Write, Some(Columns::ALL)));
        let value = self.executor.work.transaction.get_columns(row, usage, None).await?;
        let is_there = value
            .map(|value| table.decode(&key, value, |_| true, &mut current))
            .transpose()?
            .is_some();
        if !is_there || !old.iter().zip(&current).all(|(old, current)| old.is_identical(current)) {
            unsupported!("changing a row twice in one statement");
        }
        Ok(())
    }

    /// An upsert finds a row as it is now, and so must ask whether another part of `WITH` made it so.
    async fn verify_untouched(&mut self, table: &Table, key: &[u8], frame: &Frame) -> Flow<()> {
        self.executor.verify_unwritten(table, key, frame.as_of)?;
        let mut read = async |as_of| -> Flow<_> {
            self.executor.copy_of_row(table, key, Intent::Write, as_of).await
        };
        if read(None).await? != read(frame.as_of).await? {
            unsupported!("changing a row twice in one statement");
        }
        Ok(())
    }

    /// Returns whether the insert has become an update, or nothing if it is to be skipped.
    async fn resolve_conflict(
        &mut self,
        modify: &Modify,
        clause: &OnConflict,
        frame: &mut Frame,
    ) -> Flow<Option<bool>> {
        let terms = (&clause.arbiters[..], clause.assignments.is_some());
        if !self.meet_obstacle(&modify.table, terms, [modify.old, modify.new], frame).await? {
            return Ok(Some(false));
        }
        let Some(assignments) = &clause.assignments else { return Ok(None) };
        if !self.executor.all_hold(clause.filter.as_slice(), frame).await? {
            return Ok(None);
        }
        let row = self
            .assigned_row(modify.before_image(&frame.slots).to_vec(), assignments, frame)
            .await?;
        frame.restore(modify.new.., &row);
        self.generate(&modify.table, &mut frame.slots[modify.new..])?;
        Ok(Some(true))
    }

    /// Returns whether a row is in the way of the one at `new`. It is then at `old`, and locked if the insert `updates` it.
    pub(crate) async fn meet_obstacle(
        &mut self,
        table: &Table,
        (arbiters, updates): (&[Path], bool),
        [old, new]: [Slot; 2],
        frame: &mut Frame,
    ) -> Flow<bool> {
        self.check_row(table, &frame.slots[new..][..table.width()])?;
        let Some((key, entry)) = self.read_obstacle(table, arbiters, [old, new], frame).await?
        else {
            return Ok(false);
        };
        if !updates {
            self.executor.locking().note_obstacle(table, entry);
            return Ok(true);
        }
        // It is locked even if the condition leaves it as it is.
        let (tree, mode) = (table.tree_for(&key), LockMode::FOR_NO_KEY_UPDATE);
        self.executor.locking().note_change(table, Lock::row(tree, &key), mode, self.returns_rows);
        // So it is if a function or a trigger of this statement has written the row.
        let is_written =
            |start| self.executor.work.transaction.has_written_since(tree, &key, start);
        if self.upserted.as_ref().is_some_and(|upserted| upserted.contains(&key))
            || (!self.shares_table && frame.as_of.is_some_and(is_written))
        {
            fail!(
                CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time"
            );
        }
        if self.shares_table {
            Box::pin(self.verify_untouched(table, &key, frame)).await?;
        }
        Ok(true)
    }

    async fn assigned_row(
        &mut self,
        mut row: Vec<Value>,
        assignments: &[(usize, Expression)],
        frame: &mut Frame,
    ) -> Flow<Vec<Value>> {
        for (column, value) in assignments {
            row[*column] = self.executor.value(value, frame).await?;
        }
        Ok(row)
    }

    /// Reads the row that is in the new one's way into the old one's slots. Returns its key, and the lock of the one
    /// that they share.
    async fn read_obstacle(
        &mut self,
        table: &Table,
        arbiters: &[Path],
        [old, new]: [Slot; 2],
        frame: &mut Frame,
    ) -> Flow<Option<(Vec<u8>, Lock)>> {
        let (mut key, usage) = (Vec::with_capacity(64), (Intent::Write, Some(Columns::ALL)));
        for &path in arbiters {
            // A key with a null in it is never found: its entries go on with the row's key.
            match table.index(path).filter(|index| !index.is_plain()) {
                None => encode_columns(table.columns_of(path), &frame.slots[new..], &mut key),
                Some(index) => {
                    let (interrupts, row) = (self.executor.interrupts(), &frame.slots[new..]);
                    if encode_entry(interrupts, index, (row, &[0]), &mut key)? != Some(&[0]) {
                        continue;
                    }
                }
            }
            let entry = Lock::key(table.tree_of(path), &key);
            if path != Path::Primary {
                let Some(row_key) = self
                    .executor
                    .get(table, table.tree_of(path), &key, Intent::Write, None)
                    .await?
                else {
                    continue;
                };
                key = row_key.to_vec();
            }
            if let Some(value) =
                self.executor.get_columns(table, (table.tree_for(&key), &key), usage, None).await?
            {
                table.decode(&key, value, |_| true, &mut frame.slots[old..][..table.width()])?;
                return Ok(Some((key, entry)));
            }
        }
        Ok(None)
    }
}

impl Executor<'_> {
    /// A row has been changed even if it was given the values that it had.
    fn verify_unwritten(&self, table: &Table, key: &[u8], since: Option<Savepoint>) -> Flow<()> {
        let transaction = &self.work.transaction;
        if since.is_some_and(|point| transaction.has_written_since(table.tree_for(key), key, point))
        {
            unsupported!("changing a row twice in one statement");
        }
        Ok(())
    }

    /// All that `verify_unchanged` comes to, if every change since that point is among the buffered writes.
    pub(crate) fn require_unwritten(
        &mut self,
        table: &Table,
        row: &[Value],
        since: Savepoint,
    ) -> Flow<()> {
        table.encode_key(row, &mut self.work.key);
        self.verify_unwritten(table, &self.work.key, Some(since))
    }
}

/// How many changes may be made one by one.
#[derive(Clone, Copy)]
pub(super) struct Staging {
    pub bytes_max: usize,
    pub rows_max: usize,
}

impl Staging {
    pub const UNLIMITED: Self = Self { bytes_max: usize::MAX, rows_max: usize::MAX };

    pub fn admits(self, staged: &RowStore) -> bool {
        staged.bytes() <= self.bytes_max && staged.len() <= self.rows_max
    }
}

pub(super) enum Staged {
    Rows(RowStore),
    /// There were too many to stage, and this many have been loaded in bulk.
    Loaded(u64),
}
