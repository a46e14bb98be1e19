//! Inserts, updates and deletes of any size on a live table, as one ingested run for each of its trees.

use conclave_plan::catalog::{ForeignKey, Path, Referrer, Table};
use conclave_plan::plan::{Action, Modify, Plan};
use conclave_plan::stop::Flow;
use conclave_syntax::ast::ReferentialAction;
use conclave_transaction::{
    Cursor, Direction, Error, IngestedRun, Intent, Lock, Purpose, Rows, TreeId,
};
use futures::FutureExt;

use super::Changer;
use super::load::Loader;
use super::modify::Changes;
use super::parents::Parents;
use super::watch::decode_all;
use crate::activity::Stage;
use crate::executor::{Frame, RowStore};
use crate::retry::Space;

/// A look-up costs a few round trips, however many keys it has.
const BATCHES_PER_LOOK_UP: usize = 16;

/// What is left to check of one foreign key of an ingested table, at the end of its statement.
pub(super) enum Unchecked {
    /// The rows of this ingested run must have their parents.
    Parents(IngestedRun),
    /// The keys that this ingested run has deleted must have no children.
    Children(IngestedRun),
}

impl Changer<'_, '_> {
    /// Whether each row's change can be worked out without looking at the changes before it.
    pub(super) fn is_ingestible(&self, plan: &Plan, modify: &Modify) -> bool {
        // Another part may insert a deleted key again, and the check could not tell that from its staying.
        let only_refuses = |action| {
            action == ReferentialAction::NoAction
                || (action == ReferentialAction::Restrict && !modify.shares_table(plan))
        };
        let referrers = self.executor.catalog().referrers(&modify.table);
        self.executor.engine.database().can_ingest()
            && self.executor.work.strategy.space() != Space::Full
            && !modify.may_lose_its_rows(plan)
            && !self.may_follow_a_trigger(plan, modify)
            && match &modify.action {
                Action::Insert { on_conflict, .. } => on_conflict.is_none(),
                Action::Update { .. } => !modify.changes_a_unique_key(),
                Action::Delete { .. } => referrers
                    .iter()
                    .all(|it| only_refuses(it.key().on_delete) && !it.key().deferral.is_deferrable),
            }
    }

    /// Whether a trigger of another part of `WITH` may have changed its rows. An ingested run would overwrite those unseen.
    fn may_follow_a_trigger(&self, plan: &Plan, modify: &Modify) -> bool {
        !modify.is_insert()
            && self.executor.work.attempt.written.contains(&modify.table.storage_id())
            && plan.modifications().any(|it| it.triggers().next().is_some())
    }

    /// Sorts the staged changes, and the rest of the source's, into ingested runs.
    pub(super) async fn build_ingested_runs(
        &mut self,
        modify: &Modify,
        (staged, changes): (RowStore, &mut Changes),
        frame: &mut Frame,
        mut returned: Option<&mut RowStore>,
    ) -> Flow<(Vec<IngestedRun>, u64)> {
        self.executor.engine.runtime().probe("sql: made a patch of a large change");
        let (table, mut count) = (&modify.table, 0);
        let is_delete = matches!(modify.action, Action::Delete { .. });
        self.executor.work.bulk_transaction().has_ingested = true;
        self.executor.work.bulk_transaction().has_ingested_a_delete |= is_delete;
        let purpose = self.executor.work.purpose_of_ingested_run(is_delete);
        let mut loader =
            Loader::for_purpose(self.executor, table, &Vec::from_iter(table.paths()), purpose);
        self.executor.set_loading(true);
        self.returns_rows = returned.is_some();
        while self.next_of_all(modify, staged.get(count), changes, frame).await? {
            let old = (!modify.is_insert()).then(|| modify.before_image(&frame.slots));
            let new = (!is_delete).then(|| modify.new_row(&frame.slots));
            new.map(|row| self.check_row(table, row)).transpose()?;
            loader.replace(old, new, self.executor).await?;
            self.note_in_bulk(table, old, new).await?;
            if let Some(rows) = &mut returned {
                if self.executor.work.request.is_interactive {
                    self.writer().note_returned(table, old, new)?;
                }
                self.executor.add_row(&modify.returning, frame, rows).await?;
            }
            count += 1;
            self.executor.tick().await?;
        }
        self.executor.set_loading(false);
        Ok((loader.into_ingested_runs(self.executor).await?, count as u64))
    }

    pub(super) async fn apply_ingested_runs(
        &mut self,
        modify: &Modify,
        ingested_runs: &[IngestedRun],
    ) -> Flow<()> {
        let table = &modify.table;
        self.begin_writing(table).await?;
        match modify.is_insert() {
            true => self.executor.work.note_new_rows_in_bulk_transaction(table),
            // No narrow lock could name the rows that it replaces.
            false => self.executor.await_access(table).await?,
        }
        self.executor.enter_stage(Stage::Checking);
        for (path, ingested_run) in table.paths().zip(ingested_runs) {
            self.merge_ingested_runs(table, path).await?;
            let claims_keys = modify.is_insert() && table.is_unique(path);
            if claims_keys && !self.is_vacant(table.tree_of(path), ingested_run).await? {
                self.require_free_keys(table, path, ingested_run).await?;
            }
            self.executor
                .work
                .transaction
                .apply_ingested_run(table.tree_of(path), ingested_run, claims_keys)
                .await?;
        }
        self.note_unchecked(modify, ingested_runs);
        Ok(())
    }

    /// The checks take their turn among the statement's cascades and triggers, as those of single rows do.
    fn note_unchecked(&mut self, modify: &Modify, ingested_runs: &[IngestedRun]) {
        let table = &modify.table;
        for (position, key) in table.foreign_keys.iter().enumerate() {
            if modify.is_insert() || modify.assigns(&key.columns) {
                let referrer = Referrer { child: table.clone(), position };
                self.pending
                    .add_ingested_run(referrer, Unchecked::Parents(ingested_runs[0].clone()));
            }
        }
        if matches!(modify.action, Action::Delete { .. }) {
            for referrer in self.executor.catalog().referrers(table) {
                let referred = table.unique_path_on(&referrer.key().parent_columns);
                let (_, ingested_run) = (table.paths().zip(ingested_runs))
                    .find(|&(path, _)| Some(path) == referred)
                    .expect("a referenced key cannot be dropped");
                self.pending
                    .add_ingested_run(referrer.clone(), Unchecked::Children(ingested_run.clone()));
            }
        }
    }

    async fn merge_ingested_runs(&mut self, table: &Table, path: Path) -> Flow<()> {
        let engine = self.executor.engine;
        while let Some(merge) = self.executor.work.transaction.due_merge(table.tree_of(path)) {
            let load = engine.database().bulk_load_with(table.prefixer(path), Purpose::Tidying);
            let merging = engine.runtime().spawn_owned(merge.run(load));
            match self.executor.await_workers(merging).await?.map_err(|_| Error::Unavailable)? {
                // They are as good apart.
                Err(Error::NoSpace) => break,
                merged => self.executor.work.transaction.install_merge(merged?),
            }
        }
        Ok(())
    }

    /// Whether the tree has no row among the ingested run's keys, as when files are loaded in order.
    async fn is_vacant(&mut self, tree: TreeId, ingested_run: &IngestedRun) -> Flow<bool> {
        let (Some(keys), transaction) = (ingested_run.keys(), &mut self.executor.work.transaction)
        else {
            return Ok(true);
        };
        let mut cursor =
            Cursor::new(tree, &keys.low, Some(&keys.high), Direction::Forward, Intent::Read);
        let excused = transaction.excuse(&[tree]);
        let first = transaction.scan(&mut cursor, 1).await;
        transaction.excuse(&excused);
        Ok(first?.is_empty())
    }

    async fn require_free_keys(
        &mut self,
        table: &Table,
        path: Path,
        ingested_run: &IngestedRun,
    ) -> Flow<()> {
        let (tree, mut reader) = (table.tree_of(path), ingested_run.reader());
        loop {
            let transaction = &mut self.executor.work.transaction;
            let mut entries = Rows::default();
            for _ in 0..BATCHES_PER_LOOK_UP {
                entries.append(transaction.scan_ingested_run(tree, &mut reader, false).await?);
            }
            if entries.is_empty() {
                return Ok(());
            }
            let keys = Vec::from_iter(entries.iter().map(|(key, _)| key));
            if let Some((key, _)) = transaction.look_up_all(tree, &keys).await?.get(0) {
                // The transaction may go on from the error, and then rests on that row.
                transaction.get(tree, key, Intent::Read).await?;
                return Err(self.writer().duplicate(table, path, Lock::key(tree, key)));
            }
            self.executor.count_read(entries.len());
            self.executor.pause().await?;
        }
    }

    /// If it `is_disturbed`, a cascade or a trigger may have changed the ingested run's rows since.
    pub(super) async fn check_ingested(
        &mut self,
        referrer: &Referrer,
        unchecked: Unchecked,
        is_disturbed: bool,
    ) -> Flow<()> {
        let (child, key) = (&referrer.child, referrer.key());
        match unchecked {
            Unchecked::Parents(ingested_run) => {
                self.require_parents(child, key, &ingested_run, is_disturbed).await
            }
            Unchecked::Children(ingested_run) => {
                match self.find_orphan(child, key, Some(&ingested_run)).await? {
                    Some(values) => {
                        // This finds the child itself, whose remover is to be waited for.
                        self.follow_parent(referrer, ReferentialAction::Restrict, &values, None)
                            .boxed()
                            .await?;
                        Err(self.still_referenced(referrer, &values)?.into())
                    }
                    None => Ok(()),
                }
            }
        }
    }

    /// What is left of these rows of an ingested run. Others' changes of them count against the bulk transaction anyway.
    async fn as_they_are(&mut self, tree: TreeId, rows: &Rows) -> Flow<Rows> {
        let transaction = &mut self.executor.work.transaction;
        let (keys, excused) =
            (Vec::from_iter(rows.iter().map(|it| it.0)), transaction.excuse(&[tree]));
        let read = async {
            let mut left = Rows::default();
            transaction.read_ahead(tree, &keys).await?;
            for key in keys {
                let value = transaction.get(tree, key, Intent::Read).await?;
                value.inspect(|value| left.push_parts(&[], key, value));
            }
            Ok(left)
        };
        let outcome = read.await;
        transaction.excuse(&excused);
        outcome
    }

    async fn require_parents(
        &mut self,
        table: &Table,
        key: &ForeignKey,
        ingested_run: &IngestedRun,
        is_disturbed: bool,
    ) -> Flow<()> {
        let (parent, mut reader) = (self.parent_of(key)?, ingested_run.reader());
        let mut parents = Parents::new(self.executor, (table, key), &parent, true);
        loop {
            let transaction = &mut self.executor.work.transaction;
            let mut rows = transaction
                .scan_ingested_run(table.tree_of(Path::Primary), &mut reader, !is_disturbed)
                .await?;
            let is_last = rows.is_empty();
            if is_disturbed {
                rows = self.as_they_are(table.tree_of(Path::Primary), &rows).await?;
            }
            decode_all(table, &rows)?.iter().try_for_each(|row| parents.add(row))?;
            if (parents.is_full() || is_last)
                && let Some(values) = parents.find_missing(self.executor).await?
            {
                return Err(self.lacks_parent(table, key, &values));
            } else if is_last {
                return Ok(());
            }
            self.executor.pause().await?;
        }
    }
}
