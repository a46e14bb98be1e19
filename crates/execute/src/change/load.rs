//! Work too large for a transaction's memory: big changes, index builds and rewritten tables.
//!
//! A big change of a large table becomes an ingested run (`ingested_run`). Anything else builds fresh trees from the
//! rows there are and those that come, and commits by switching the catalog to them.

use std::sync::Arc;

use conclave_plan::catalog::{ForeignKey, Object, Path, Table};
use conclave_plan::memory::size_of_values;
use conclave_plan::plan::{Action, CopyIn, Modify, Node, Plan};
use conclave_plan::protocol::{Format, Response};
use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_transaction::{
    BulkLoad, Error, FreshTree, IngestedRun, Intent, Lock, Purpose, SpilledChanges,
};
use conclave_value::Value;
use conclave_value::copy::{CopyFormat, CopyOptions};

use super::Changer;
use super::modify::{Changes, Staged, Staging};
use super::reuse::Recipe;
use super::rewrite::touches_every_row;
use super::write::{check_key_length, encode_entry};
use crate::activity::{Meter, Stage};
use crate::executor::{Executor, Frame, RowStore};
use crate::large::bulk_transaction::Concern;
use crate::lifetimes::{Attempt, History};
use crate::locks::oversight::Title;
use crate::query::TableReader;
use crate::replay::sums::RowSums;
use crate::replay::tape::{Built, Summary};
use crate::retry::Space;
use crate::work::Work;

/// In a transaction that was too large, inserts beyond this many bytes are loaded in bulk.
const SMALL_INSERT_BYTES: usize = 64 << 10;

/// Builds some of a table's trees from its rows.
pub(super) struct Loader {
    table: Arc<Table>,
    loads: Vec<(Path, BulkLoad)>,
    buffers: [Vec<u8>; 3],
    meter: Arc<Meter>,
}

impl Loader {
    pub fn new(executor: &Executor, table: &Arc<Table>, paths: &[Path]) -> Self {
        Self::for_purpose(executor, table, paths, Purpose::Growth)
    }

    pub(crate) fn for_purpose(
        executor: &Executor,
        table: &Arc<Table>,
        paths: &[Path],
        purpose: Purpose,
    ) -> Self {
        let load = |&path| {
            (path, executor.engine.database().bulk_load_with(table.prefixer(path), purpose))
        };
        Self {
            table: table.clone(),
            loads: paths.iter().map(load).collect(),
            buffers: Default::default(),
            meter: executor.meter().cloned().unwrap_or_default(),
        }
    }

    pub async fn push(&mut self, row: &[Value], executor: &mut Executor<'_>) -> Flow<()> {
        self.replace(None, Some(row), executor).await
    }

    /// If there are both rows, they agree in all unique keys.
    pub async fn replace(
        &mut self,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
        executor: &mut Executor<'_>,
    ) -> Flow<()> {
        let (interrupts, work) = (executor.interrupts(), &mut *executor.work);
        let (table, [row_key, old_key, buffer]) = (&self.table, &mut self.buffers);
        self.meter.count_written(1);
        let row = old.or(new).expect("there is a row");
        table.encode_key(row, row_key);
        old.zip(new).map(|(old, new)| table.check_same_age(old, new)).transpose()?;
        let age = table.age_of(row);
        for (path, load) in &mut self.loads {
            let (path, tree) = (*path, table.tree_of(*path));
            let Path::Index(position) = path else {
                check_key_length(table, path, row_key)?;
                if let Some(row) = new {
                    table.encode_value(table.check_types(row)?, buffer);
                }
                let pieces = old.map_or(0, |_| work.transaction.pieces_of(tree, row_key));
                if let Err(error) =
                    load.replace(row_key, pieces, new.map(|_| &buffer[..]), age).await
                {
                    return Box::pin(fail_with(error, table, path, executor)).await;
                }
                continue;
            };
            let index = &table.indexes[position];
            let encode = |row: Option<&[Value]>, key: &mut Vec<u8>| {
                row.map_or(Ok(None), |row| encode_entry(interrupts, index, (row, row_key), key))
            };
            let (had, has) = (encode(old, old_key)?, encode(new, buffer)?);
            if had.is_some() && has.is_some() && old_key == buffer {
                continue;
            }
            let mut outcome = Ok(());
            if let Some(value) = had {
                outcome = load.remove(old_key, value, age).await;
            }
            if let (Some(value), Ok(())) = (has, &outcome) {
                check_key_length(table, path, buffer)?;
                outcome = load.replace(buffer, 0, Some(value), age).await;
            }
            if let Err(error) = outcome {
                return Box::pin(fail_with(error, table, path, executor)).await;
            }
        }
        Ok(())
    }

    pub async fn finish(self, executor: &mut Executor<'_>) -> Flow<Vec<FreshTree>> {
        self.finish_by(executor, BulkLoad::finish).await
    }

    pub(crate) async fn into_ingested_runs(
        self,
        executor: &mut Executor<'_>,
    ) -> Flow<Vec<IngestedRun>> {
        self.finish_by(executor, BulkLoad::into_ingested_run).await
    }

    /// The paths are merged side by side.
    async fn finish_by<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        self,
        executor: &mut Executor<'_>,
        finish: fn(BulkLoad) -> F,
    ) -> Flow<Vec<T>> {
        let start = |(path, load)| (path, executor.engine.runtime().spawn_owned(finish(load)));
        let mut built = Vec::new();
        executor.enter_stage(Stage::Merging);
        for (path, task) in Vec::from_iter(self.loads.into_iter().map(start)) {
            let outcome = executor.await_workers(task).await?.map_err(|_| Error::Unavailable)?;
            match outcome {
                Ok(it) => built.push(it),
                Err(error) => return Box::pin(fail_with(error, &self.table, path, executor)).await,
            }
        }
        executor.enter_stage(Stage::Running);
        Ok(built)
    }
}

/// If the table has a key that came twice, another may be removing it, and the outcome of that counts.
async fn fail_with<T>(
    error: Error,
    table: &Table,
    path: Path,
    executor: &mut Executor<'_>,
) -> Flow<T> {
    let Error::DuplicateKey(key) = error else { return Err(error.into()) };
    let tree = table.tree_of(path);
    if tree != Table::NO_TREE
        && executor.work.shares_trees_of(table)
        && executor.work.transaction.get(tree, &key, Intent::Read).await?.is_some()
    {
        executor.locking().note_obstacle(table, Lock::key(tree, &key));
    }
    Err(table.duplicate_key(path, &key, &executor.work.context).into())
}

pub fn copy_format(options: &CopyOptions) -> Format {
    if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
}

impl Changer<'_, '_> {
    /// Stages a statement's changes, unless they are too many.
    pub(super) async fn stage_or_load(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        frame: &mut Frame,
        returned: Option<&mut RowStore>,
    ) -> Flow<Staged> {
        let is_alone = self.executor.open_statements == 0
            && !frame.is_disturbed
            && !self.needs_each_row(modify)
            && self.executor.work.tape.failures.allows_bulk(self.executor.work.attempt.statement);
        let may_load = is_alone
            && plan.preludes.is_empty()
            && self.is_loadable(modify)
            && !self.executor.reach().is_looped_over(&modify.table);
        let may_ingest = is_alone && self.is_ingestible(plan, modify);
        let mut changes = Changes::default();
        if !may_load && !may_ingest {
            return Ok(Staged::Rows(
                self.stage(modify, &mut changes, frame, Staging::UNLIMITED).await?,
            ));
        }
        // To tell whether other tables are the same would take as long as reading them again.
        let is_pure = modify.is_insert() && plan.uses.tables.len() == 1;
        let statement = (modify, &frame.slots[..plan.parameters.len()]);
        // A load that is kept has only the table's entries, and no rows to return.
        let is_silent = returned.is_none()
            || self.executor.engine.runtime().planted(Bug("KeptLoadForgetsReturning"));
        let recipe = Recipe::new(self.executor, statement)
            .filter(|_| is_pure && is_silent && plan.uses.is_reproducible());
        if let Some(recipe) = &recipe
            && let Some(load) = recipe.reuse(self.executor).await?
        {
            return self
                .install(modify, load.built, load.logged, load.summary)
                .await
                .map(|()| Staged::Loaded(load.count));
        }
        if let Node::CopyIn(_) = modify.source {
            // One that fails has no load, and yet is run again if a savepoint catches that.
            let Work {
                tape,
                transaction,
                history: History { is_replayable, .. },
                attempt: Attempt { statement, .. },
                ..
            } = &mut *self.executor.work;
            tape.copy_data(*statement).may_be_spent =
                !*is_replayable || (recipe.is_some() && !transaction.has_set_savepoints());
        }
        let limit = Staging {
            bytes_max: self.staged_bytes_max(modify, may_ingest),
            rows_max: if may_ingest { self.staged_rows_max(&modify.table) } else { usize::MAX },
        };
        let staged = self.stage(modify, &mut changes, frame, limit).await?;
        if limit.admits(&staged) {
            return Ok(Staged::Rows(staged));
        }
        self.executor.work.tape.failures.note_bulk(self.executor.work.attempt.statement);
        let (built, count) = if self.prepare_for_bulk(plan, modify, (may_load, may_ingest)).await? {
            let (ingested_runs, count) =
                self.build_ingested_runs(modify, (staged, &mut changes), frame, returned).await?;
            (Built::IngestedRuns(ingested_runs), count)
        } else {
            let (trees, count) = match modify.is_insert() {
                true => self.load(modify, staged, &mut changes, frame).await?,
                false => self.rewrite(modify, staged, &mut changes, frame).await?,
            };
            (Built::Trees(trees), count)
        };
        let (logged, summary) =
            (self.end_bulk_publishing().await?, std::mem::take(&mut self.summary));
        if let Some(recipe) = recipe {
            recipe.keep(self.executor, (&built, &logged), summary, count).await?;
        }
        self.install(modify, built, logged, summary).await.map(|()| Staged::Loaded(count))
    }

    /// Must follow each change that is made in bulk.
    pub(super) async fn note_in_bulk(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let Summary { changes, least_age } = &mut self.summary;
        if self.executor.work.sums_writes() {
            changes.include(RowSums::of(table, old, new));
        }
        *least_age = new.and_then(|row| table.age_of(row)).into_iter().chain(*least_age).min();
        self.publish_in_bulk(table, old, new).await
    }

    /// Puts the next change in the frame: a staged one, or else the source's. The last that was staged leaves
    /// the frame as the source expects to find it.
    pub(super) async fn next_of_all(
        &mut self,
        modify: &Modify,
        staged: Option<&[Value]>,
        changes: &mut Changes,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let Some(row) = staged else { return self.next_change(modify, changes, frame).await };
        frame.restore(modify.carried.iter().copied(), row);
        Ok(true)
    }

    fn staged_bytes_max(&self, modify: &Modify, may_ingest: bool) -> usize {
        let (settings, work) = (self.executor.engine.settings(), &self.executor.work);
        let is_delete = matches!(modify.action, Action::Delete { .. });
        match (modify.is_insert(), work.strategy.prefers_loads()) {
            // The number of its rows is still limited.
            (_, false) if may_ingest && is_delete && work.strategy.space() == Space::Scarce => {
                settings.operator_memory_bytes / 8
            }
            (_, false)
                if may_ingest && matches!(work.strategy.space(), Space::Scarce | Space::Tight) =>
            {
                let extent_size =
                    self.executor.engine.database().forest().pages().group().extent_size();
                (settings.load_threshold_bytes / 16).max(extent_size as usize)
            }
            (true, true) => SMALL_INSERT_BYTES.min(settings.load_threshold_bytes),
            // A bulk transaction's writes go through the leaves in the commit that changes the schema version,
            // for which every transaction waits.
            _ if may_ingest && work.is_bulk_transaction() => settings.load_threshold_bytes / 16,
            // Rewriting a table to change a small part of it is the last resort.
            (false, false) if !may_ingest => settings.operator_memory_bytes / 8 * 7,
            _ => settings.load_threshold_bytes,
        }
    }

    fn staged_rows_max(&self, table: &Table) -> usize {
        let (settings, work) = (self.executor.engine.settings(), &self.executor.work);
        let rows = settings.busy_entries_max / table.paths().count();
        match work.is_bulk_transaction() {
            // Its commit has to fetch the leaves as well, while it holds the table.
            true => rows / 4,
            false if work.history.is_replayable && self.is_busy(table) => rows,
            false => usize::MAX,
        }
    }

    fn is_busy(&self, table: &Table) -> bool {
        !self.executor.work.is_fresh(table.storage_id())
            && self.executor.engine.router().is_busy(table.tree_of(Path::Primary))
    }

    /// Returns whether the table is to be ingested, rather than written anew.
    async fn prepare_for_bulk(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        (may_load, may_ingest): (bool, bool),
    ) -> Flow<bool> {
        let (table, work) = (&modify.table, &self.executor.work);
        let is_private = plan.uses.tables.iter().all(|it| work.is_fresh(it.storage_id()))
            && table.foreign_keys.is_empty();
        if !is_private {
            self.executor.require_bulk_transaction(&[])?;
        }
        let is_cheap = match modify.is_insert() {
            // It would keep others waiting for as long as its client takes over a COPY, or keeps another insert open.
            true if self.executor.work.title_to(table) == Title::Inserter => false,
            true if self.executor.own_keys_in(table.storage_id()).is_some() => false,
            // A new tree would have to wait for them all.
            true => {
                !self.is_busy(table)
                    && self.is_small(table).await?
                    && !self.executor.locking().has_other_lockers(table).await?
            }
            false => touches_every_row(modify),
        };
        let ingests = may_ingest && !(may_load && is_cheap);
        if self.executor.work.is_bulk_transaction() && !(may_ingest && modify.is_insert()) {
            self.executor.await_access(table).await?;
        }
        if ingests {
            return self.executor.require_bulk_transaction(&[]).map(|()| true);
        }
        // An insert that can be computed again is better off finding at its commit that nobody has come.
        if !modify.is_insert() || matches!(modify.source, Node::CopyIn(_)) {
            self.executor.holding().take_table_locks(std::slice::from_ref(table)).await?;
        }
        if matches!(modify.source, Node::CopyIn(_))
            && !is_cheap
            && self.executor.locking().has_other_lockers(table).await?
        {
            // One of them may be removing a key that it brings. The load is then lost, and must be made again.
            let work = &mut *self.executor.work;
            work.tape.copy_data(work.attempt.statement).may_be_spent = false;
        }
        Ok(false)
    }

    async fn install(
        &mut self,
        modify: &Modify,
        built: Built,
        logged: Option<SpilledChanges>,
        summary: Summary,
    ) -> Flow<()> {
        self.executor.work.note_bulk(summary.changes);
        self.install_rows(modify, built).await?;
        logged.into_iter().for_each(|it| self.executor.work.transaction.log_spilled_changes(it));
        Ok(())
    }

    async fn install_rows(&mut self, modify: &Modify, built: Built) -> Flow<()> {
        self.executor.engine.runtime().probe("sql: a statement was run in bulk");
        let trees = match built {
            Built::IngestedRuns(ingested_runs) => {
                return self.apply_ingested_runs(modify, &ingested_runs).await;
            }
            Built::Trees(trees) => trees,
        };
        let paths = Vec::from_iter(modify.table.paths());
        let loaded = self.switch_trees(Table::clone(&modify.table), &paths, trees).await?;
        for key in &loaded.foreign_keys {
            self.verify_references(&loaded, key).await?;
        }
        Ok(())
    }

    /// Whether nothing but the table's new rows comes of the changes.
    fn is_loadable(&self, modify: &Modify) -> bool {
        let referrers = self.executor.catalog().referrers(&modify.table);
        let is_referenced = |column| {
            referrers.iter().any(|referrer| referrer.key().parent_columns.contains(column))
        };
        modify.returning.is_empty()
            && match &modify.action {
                Action::Insert { on_conflict, .. } => on_conflict.is_none(),
                Action::Update { assignments, .. } => {
                    // A load checks keys only at its end, but a subscriber does so row by row.
                    let moves_published_keys =
                        modify.table.is_published() && modify.changes_a_unique_key();
                    !moves_published_keys
                        && !assignments.iter().any(|(column, _)| is_referenced(column))
                }
                Action::Delete { .. } => referrers.is_empty(),
            }
    }

    /// Builds all the table's trees from its rows, the staged ones, and the rest of the source.
    async fn load(
        &mut self,
        modify: &Modify,
        staged: RowStore,
        changes: &mut Changes,
        frame: &mut Frame,
    ) -> Flow<(Vec<FreshTree>, u64)> {
        self.executor.engine.runtime().probe("sql: turned an insert into a bulk load");
        let table = &modify.table;
        let mut loader = Loader::new(self.executor, table, &table.paths().collect::<Vec<_>>());
        let mut reader = TableReader::whole(table);
        self.let_go().await?;
        while let Some(row) = reader.next(self.executor).await? {
            loader.push(row, self.executor).await?;
        }
        self.let_go().await?;
        let mut count = staged.len() as u64;
        for position in 0..staged.len() {
            let row = staged.get(position).expect("it is there");
            self.check_row(table, row)?;
            loader.push(row, self.executor).await?;
            self.note_in_bulk(table, None, Some(row)).await?;
            self.executor.tick().await?;
        }
        drop(staged);
        self.executor.set_loading(true);
        while self.next_change(modify, changes, frame).await? {
            self.check_row(table, modify.new_row(&frame.slots))?;
            loader.push(modify.new_row(&frame.slots), self.executor).await?;
            self.note_in_bulk(table, None, Some(modify.new_row(&frame.slots))).await?;
            count += 1;
        }
        self.executor.set_loading(false);
        Ok((loader.finish(self.executor).await?, count))
    }

    /// Lets go of the transaction's pages before something long.
    pub(super) async fn let_go(&mut self) -> Flow<()> {
        Ok(self.executor.work.transaction.confirm_midway().await?)
    }

    /// Gives the table these trees in place of those it has, and puts it in the catalog.
    pub(super) async fn switch_trees(
        &mut self,
        mut table: Table,
        paths: &[Path],
        trees: Vec<FreshTree>,
    ) -> Flow<Arc<Table>> {
        assert_eq!(paths.len(), trees.len(), "invariant 5: some of a table's trees are not built");
        for (&path, tree) in paths.iter().zip(trees) {
            if table.tree_of(path) != Table::NO_TREE {
                self.executor.work.transaction.drop_tree(table.tree_of(path))?;
            }
            table.set_tree(path, self.executor.work.attach(tree)?);
        }
        let name = table.name.clone();
        self.executor.put_object(Object::Table(Arc::new(table))).await?;
        Ok(self.executor.catalog().table(&name)?.clone())
    }

    /// Puts a stricter definition in the catalog, if every row meets it.
    pub(crate) async fn put_verified(&mut self, old: &Arc<Table>, new: Table) -> Flow<()> {
        let (is_watched, new) = (self.prepare_to_watch(old).await?, Arc::new(new));
        let proven = Arc::new(new.as_verified_after(old, &[]));
        let verify = async {
            let mut reader = TableReader::whole(&proven);
            while let Some(row) = reader.next(self.executor).await? {
                self.check_row(&proven, row)?;
            }
            Ok(())
        };
        let outcome = verify.await;
        if is_watched {
            self.executor.watch(&proven, &outcome, |()| Concern::Checks);
        }
        outcome?;
        self.executor.put_object(Object::Table(new)).await
    }

    /// Checks a new foreign key against the rows that there are.
    pub(crate) async fn verify_new_key(
        &mut self,
        child: &Arc<Table>,
        key: &ForeignKey,
    ) -> Flow<()> {
        let tables = [child.clone(), self.parent_of(key)?];
        for table in &tables {
            self.executor.await_access(table).await?;
        }
        if !self.is_small(child).await? {
            self.executor.require_bulk_transaction(&tables)?;
        }
        self.verify_references(child, key).await
    }

    /// Prepares for reading the table whole. Returns whether the reads are excused, and so must end in
    /// [`Executor::watch`]. A small table is simply read as part of the transaction.
    pub(super) async fn prepare_to_watch(&mut self, table: &Arc<Table>) -> Flow<bool> {
        self.executor.await_access(table).await?;
        if !self.executor.work.is_bulk_transaction()
            && (self.executor.is_still(table) || self.is_small(table).await?)
        {
            return Ok(false);
        }
        self.executor.require_bulk_transaction(std::slice::from_ref(table))?;
        self.executor.work.transaction.excuse(&[table.tree_of(Path::Primary)]);
        Ok(true)
    }

    pub(super) async fn announce_copy(&mut self, copy: &CopyIn, table: &Table) -> Flow<()> {
        if self.executor.depth > 0 {
            conclave_plan::stop::unsupported!("COPY FROM in a routine");
        }
        self.executor.refuse_change_if_read_only("COPY FROM", &table.name)?;
        self.executor.await_access_to_rows(table, true).await?;
        let (format, columns) = (copy_format(&copy.options), copy.columns.len() as u16);
        self.executor.work.answers.put(&Response::CopyIn { format, columns })?;
        // In a later run the client has had this already.
        if !self.executor.work.answers.held().is_empty() {
            self.executor.pass_on().await?;
        }
        Ok(())
    }

    /// No answer rests on this, so a bulk transaction does not keep what it reads for it.
    pub(super) async fn is_small(&mut self, table: &Arc<Table>) -> Flow<bool> {
        if !self.executor.work.is_bulk_transaction() {
            return self.ends_soon(table).await;
        }
        let excused = self.executor.work.transaction.excuse(&[table.tree_of(Path::Primary)]);
        let is_small = self.ends_soon(table).await;
        self.executor.work.transaction.excuse(&excused);
        is_small
    }

    async fn ends_soon(&mut self, table: &Arc<Table>) -> Flow<bool> {
        let (mut reader, mut bytes) = (TableReader::whole(table), 0);
        let settings = self.executor.engine.settings();
        for _ in 0..settings.small_table_rows {
            let Some(row) = reader.next(self.executor).await? else { return Ok(true) };
            bytes += size_of_values(row);
            if bytes > settings.small_table_bytes {
                break;
            }
        }
        Ok(false)
    }
}
