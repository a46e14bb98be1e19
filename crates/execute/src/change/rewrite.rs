//! Updates and deletes too large for a transaction's memory, which write their table anew.
//!
//! The changed rows go straight to the new trees, and their old keys to a scratch tree. That comes
//! out sorted, so one pass over it and the table finds the rows that are to be copied as they are.

use conclave_plan::plan::{Action, Modify, Node};
use conclave_plan::stop::{Flow, fail};
use conclave_transaction as transaction;
use conclave_transaction::{Allowance, Direction, FreshTree, Intent, Rows};

use super::Changer;
use super::load::Loader;
use super::modify::Changes;
use crate::executor::{Frame, RowStore};
use crate::query::TableReader;

impl Changer<'_, '_> {
    /// Builds all the table's trees as they are after the staged changes and the rest of them.
    pub(super) async fn rewrite(
        &mut self,
        modify: &Modify,
        staged: RowStore,
        changes: &mut Changes,
        frame: &mut Frame,
    ) -> Flow<(Vec<FreshTree>, u64)> {
        self.executor.engine.runtime().probe("sql: rewrote a table for an update or a delete");
        if matches!(modify.action, Action::Delete { .. }) && touches_every_row(modify) {
            return self.rewrite_as_empty(modify, &staged, changes, frame).await;
        }
        let table = &modify.table;
        assert!(
            self.executor.is_held(table),
            "invariant 4: others may write a table that is rewritten"
        );
        let mut loader = Loader::new(self.executor, table, &table.paths().collect::<Vec<_>>());
        let (mut old_keys, mut key, mut count) =
            (self.executor.engine.database().bulk_load(), Vec::new(), 0);
        self.let_go().await?;
        self.executor.set_loading(true);
        while self.next_of_all(modify, staged.get(count), changes, frame).await? {
            table.encode_key(modify.before_image(&frame.slots), &mut key);
            old_keys.push(&key, &[]).await?;
            if matches!(modify.action, Action::Update { .. }) {
                self.check_row(table, modify.new_row(&frame.slots))?;
                table.check_same_age(
                    modify.before_image(&frame.slots),
                    modify.new_row(&frame.slots),
                )?;
                loader.push(modify.new_row(&frame.slots), self.executor).await?;
            }
            let new = matches!(modify.action, Action::Update { .. })
                .then(|| modify.new_row(&frame.slots));
            self.note_in_bulk(table, Some(modify.before_image(&frame.slots)), new).await?;
            count += 1;
            self.executor.tick().await?;
        }
        self.executor.set_loading(false);
        drop(staged);
        self.copy_other_rows(modify, &old_keys.finish().await?, &mut loader).await?;
        Ok((loader.finish(self.executor).await?, count as u64))
    }

    /// Needs no scratch tree, and so works on full disks.
    async fn rewrite_as_empty(
        &mut self,
        modify: &Modify,
        staged: &RowStore,
        changes: &mut Changes,
        frame: &mut Frame,
    ) -> Flow<(Vec<FreshTree>, u64)> {
        self.let_go().await?;
        self.executor.set_loading(true);
        let mut count = 0;
        while self.next_of_all(modify, staged.get(count), changes, frame).await? {
            self.note_in_bulk(&modify.table, Some(modify.before_image(&frame.slots)), None).await?;
            count += 1;
            self.executor.tick().await?;
        }
        self.executor.set_loading(false);
        let (database, mut trees) = (self.executor.engine.database(), Vec::new());
        for _ in modify.table.paths() {
            trees.push(database.create_tree_within(Allowance::Reserve).await?);
        }
        Ok((trees, count as u64))
    }

    async fn copy_other_rows(
        &mut self,
        modify: &Modify,
        old_keys: &FreshTree,
        loader: &mut Loader,
    ) -> Flow<()> {
        let database = self.executor.engine.database();
        let mut cursor =
            transaction::Cursor::prefix(old_keys.id(), &[], Direction::Forward, Intent::Read);
        let (mut batch, mut position) = (Rows::default(), 0);
        let (mut reader, mut key) = (TableReader::whole(&modify.table), Vec::new());
        while let Some(row) = reader.next(self.executor).await? {
            if position == batch.len() {
                (batch, position) = (database.scan_still(&mut cursor, None).await?, 0);
            }
            modify.table.encode_key(row, &mut key);
            if batch.get(position).is_some_and(|(old_key, _)| old_key == key) {
                position += 1;
            } else {
                loader.push(row, self.executor).await?;
            }
        }
        // A hold is void after an eviction. Then this error is never confirmed.
        if position < batch.len() {
            fail!(DATA_CORRUPTED, "a row of \"{}\" was found only once", modify.table.name);
        }
        Ok(())
    }
}

pub(super) fn touches_every_row(modify: &Modify) -> bool {
    let source =
        if let Node::Adaptive(it) = &modify.source { &it.by_rules } else { &modify.source };
    let (
        Action::Delete { is_joined: false } | Action::Update { is_joined: false, .. },
        Node::Scan(scan),
    ) = (&modify.action, source)
    else {
        return false;
    };
    let access = &scan.access;
    let is_bounded = !access.equal.is_empty() || access.lower.is_some() || access.upper.is_some();
    scan.filter.is_empty() && !is_bounded
}
