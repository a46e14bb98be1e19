//! Work too large for a transaction's memory: big changes, index builds and rewritten tables.
//!
//! Each keeps writers out, builds fresh trees from the rows there are and those that come, and
//! commits by switching the catalog to them.

use std::sync::Arc;

use conclave_transaction::{BulkLoad, Error, FreshTree};
use conclave_value::copy::{CopyFormat, CopyOptions};
use conclave_value::{Context, Value};

use super::Changer;
use super::modify::{Changes, Staged};
use super::reuse::Recipe;
use super::write::{check_key_length, check_row};
use crate::catalog::{Object, Path, Table};
use crate::execute::{Executor, Frame, RowStore, TableReader};
use crate::memory::size_of_values;
use crate::plan::{Action, Body, CopyIn, Expression, Modify, Plan};
use crate::stop::{Flow, Stop};
use crate::{Format, Response};

/// In a transaction that was too large, inserts beyond this many bytes are loaded in bulk.
const SMALL_INSERT_BYTES: usize = 64 << 10;

/// Builds some of a table's trees from its rows.
pub(super) struct Loader {
    table: Arc<Table>,
    loads: Vec<(Path, BulkLoad)>,
    buffers: [Vec<u8>; 2],
}

impl Loader {
    pub fn new(executor: &Executor, table: &Arc<Table>, paths: &[Path]) -> Self {
        let loads =
            paths.iter().map(|&path| (path, executor.engine.database().bulk_load())).collect();
        Self { table: table.clone(), loads, buffers: Default::default() }
    }

    pub async fn push(&mut self, row: &[Value], context: &Context) -> Flow<()> {
        let (table, [row_key, buffer]) = (&self.table, &mut self.buffers);
        table.encode_key(row, row_key);
        for (path, load) in &mut self.loads {
            let (key, value): (&[u8], &[u8]) = match *path {
                Path::Primary => {
                    table.encode_value(row, buffer);
                    (row_key, buffer)
                }
                Path::Index(index) => {
                    let Some(value) = table.indexes[index].encode(row, row_key, buffer)? else {
                        continue;
                    };
                    (buffer, value)
                }
            };
            check_key_length(table, *path, key)?;
            load.push(key, value).await.map_err(|error| explain(table, *path, error, context))?;
        }
        Ok(())
    }

    pub async fn finish(self, context: &Context) -> Flow<Vec<FreshTree>> {
        let mut trees = Vec::new();
        for (path, load) in self.loads {
            trees.push(
                load.finish().await.map_err(|error| explain(&self.table, path, error, context))?,
            );
        }
        Ok(trees)
    }
}

fn explain(table: &Table, path: Path, error: Error, context: &Context) -> Stop {
    match error {
        Error::DuplicateKey(key) => table.duplicate_key(path, &key, context).into(),
        other => other.into(),
    }
}

pub(crate) fn copy_format(options: &CopyOptions) -> Format {
    if options.format == CopyFormat::Binary { Format::Binary } else { Format::Text }
}

impl Changer<'_, '_> {
    /// Stages a statement's changes, unless they are too many.
    pub(super) async fn stage_or_load(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        frame: &mut Frame,
    ) -> Flow<Staged> {
        let is_alone =
            plan.preludes.is_empty() && self.executor.open_statements == 0 && !frame.is_disturbed;
        let mut changes = Changes::default();
        if !is_alone || !self.is_loadable(modify) || self.needs_each_row(modify) {
            return Ok(Staged::Rows(self.stage(modify, &mut changes, frame, usize::MAX).await?));
        }
        let (table, mut inputs) = (&modify.table, plan.uses.tables.clone());
        for key in &table.foreign_keys {
            inputs.push(self.executor.catalog().table(&key.parent)?.clone());
        }
        let paths: Vec<_> = table.paths().collect();
        let statement = Some((modify, &frame.slots[..plan.parameters.len()]));
        let recipe =
            Recipe::new(self.executor, statement, &inputs).filter(|_| plan.uses.is_reproducible());
        if let Some(recipe) = &recipe
            && let Some(load) = recipe.reuse(self.executor).await?
        {
            self.switch_trees(Table::clone(table), &paths, load.trees).await?;
            return Ok(Staged::Loaded(load.count));
        }
        let settings = self.executor.engine.settings();
        let is_insert = matches!(modify.action, Action::Insert { .. });
        let bytes_max = match (is_insert, self.executor.work.prefers_loads) {
            (true, true) => SMALL_INSERT_BYTES,
            // Rewriting a table to change a small part of it is the last resort.
            (false, false) => settings.operator_memory_bytes / 8 * 7,
            _ => settings.load_threshold_bytes,
        };
        let staged = self.stage(modify, &mut changes, frame, bytes_max).await?;
        if staged.bytes() <= bytes_max {
            return Ok(Staged::Rows(staged));
        }
        if !is_insert && !self.executor.work.prefers_loads {
            return Err(Stop::TooLarge);
        }
        self.executor.hold(&inputs).await?;
        let (trees, count) = match is_insert {
            true => self.load(modify, staged, &mut changes, frame).await?,
            false => self.rewrite(modify, staged, &mut changes, frame).await?,
        };
        let kept = match recipe {
            Some(recipe) => Some(recipe.describe(self.executor, &trees, count).await?),
            None => None,
        };
        let loaded = self.switch_trees(Table::clone(table), &paths, trees).await?;
        for key in &loaded.foreign_keys {
            self.verify_references(&loaded, key).await?;
        }
        self.executor.work.tape.loads.extend(kept);
        Ok(Staged::Loaded(count))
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
                    !assignments.iter().any(|(column, _)| is_referenced(column))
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
        assert!(
            self.executor.is_held(table),
            "invariant 4: others may write a table that is loaded"
        );
        let mut loader = Loader::new(self.executor, table, &table.paths().collect::<Vec<_>>());
        let mut reader = TableReader::whole(table);
        self.let_go().await?;
        while let Some(row) = reader.next(self.executor).await? {
            loader.push(row, &self.executor.work.context).await?;
        }
        self.let_go().await?;
        let mut count = staged.len() as u64;
        for position in 0..staged.len() {
            let row = staged.get(position).expect("it is there");
            check_row(table, row, &self.executor.work.context)?;
            loader.push(row, &self.executor.work.context).await?;
            self.executor.tick().await?;
        }
        drop(staged);
        self.executor.set_loading(true);
        while self.next_change(modify, changes, frame).await? {
            check_row(table, modify.new_row(frame), &self.executor.work.context)?;
            loader.push(modify.new_row(frame), &self.executor.work.context).await?;
            count += 1;
        }
        self.executor.set_loading(false);
        Ok((loader.finish(&self.executor.work.context).await?, count))
    }

    /// Lets go of the transaction's pages before something long.
    pub(super) async fn let_go(&mut self) -> Flow<()> {
        Ok(self.executor.work.transaction.confirm().await?)
    }

    /// Gives the table these trees in place of those it has, and puts it in the catalog.
    async fn switch_trees(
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
        self.executor.work.put_object(Object::Table(Arc::new(table))).await?;
        Ok(self.executor.catalog().table(&name)?.clone())
    }

    /// Builds `paths` of the table as it is newly defined from the rows of `old`, and puts it in
    /// the catalog. If there is a `filler`, it gives the values of one column, from the old row in its first slots.
    pub(crate) async fn rebuild(
        &mut self,
        old: &Arc<Table>,
        new: Table,
        paths: &[Path],
        mut filler: Option<(usize, &Expression, &mut Frame)>,
    ) -> Flow<()> {
        self.steady(std::slice::from_ref(old)).await?;
        // An index on rows that this transaction has added would lead to opaque keys of this run.
        let is_kept = filler.is_none() && self.executor.is_still(old);
        let inputs = [old.clone(), Arc::new(new.clone())];
        let recipe = Recipe::new(self.executor, None, &inputs).filter(|_| is_kept);
        if let Some(recipe) = &recipe
            && let Some(load) = recipe.reuse(self.executor).await?
        {
            return self.switch_trees(new, paths, load.trees).await.map(drop);
        }
        let (mut loader, mut reader) =
            (Loader::new(self.executor, &inputs[1], paths), TableReader::whole(old));
        if self.executor.is_still(old) {
            self.let_go().await?;
        }
        let (mut row, proven) = (Vec::new(), new.as_proven());
        while let Some(before) = reader.next(self.executor).await? {
            row.clear();
            row.extend_from_slice(&before[..old.columns.len()]);
            let opaque_key = before.get(old.columns.len()).cloned();
            if let Some((column, value, frame)) = &mut filler {
                frame.slots[..row.len()].clone_from_slice(&row);
                row.resize(new.columns.len(), Value::Null);
                row[*column] = self.executor.value(value, frame).await?;
            }
            if new.key.is_empty() {
                row.push(opaque_key.unwrap_or_else(|| {
                    Value::Bytes(self.executor.engine.database().unique_key()[..].into())
                }));
            }
            check_row(&proven, &row, &self.executor.work.context)?;
            loader.push(&row, &self.executor.work.context).await?;
        }
        let trees = loader.finish(&self.executor.work.context).await?;
        if let Some(recipe) = recipe {
            let kept = recipe.describe(self.executor, &trees, 0).await?;
            self.executor.work.tape.loads.push(kept);
        }
        self.switch_trees(new, paths, trees).await.map(drop)
    }

    pub(super) async fn announce_copy(&mut self, copy: &CopyIn, table: &Table) -> Flow<()> {
        if self.executor.depth > 0 {
            crate::stop::unsupported!("COPY FROM in a routine");
        }
        self.executor.refuse_if_read_only("COPY FROM")?;
        self.executor.await_access(table).await?;
        let (format, columns) = (copy_format(&copy.options), copy.columns.len() as u16);
        self.executor.work.answers.put(&Response::CopyIn { format, columns })?;
        // In a later run the client has had this already.
        if !self.executor.work.answers.held().is_empty() {
            self.executor.pass_on().await?;
            self.executor.work.has_copied = true;
        }
        Ok(())
    }

    /// For a transaction that has read too much to be checked at commit: what stands still needs no
    /// check. That does not help with a table that a statement does not scan, so it is left alone.
    pub async fn steady_sources(&mut self, plan: &Plan) -> Flow<()> {
        let mut sources = plan.uses.tables.clone();
        if let Body::Modify(modify) = &plan.body
            && (matches!(modify.action, Action::Insert { .. }) || modify.source.is_single())
        {
            sources.retain(|table| table.tree != modify.table.tree);
        }
        self.steady(&sources).await
    }

    /// Prepares for reading the tables whole: a large one is held, and a small one is simply read
    /// as part of the transaction.
    pub(crate) async fn steady(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        let mut large = Vec::new();
        for table in tables {
            self.executor.await_access(table).await?;
            if self.executor.is_held(table) || !self.is_small(table).await? {
                large.push(table.clone());
            }
        }
        self.executor.hold(&large).await
    }

    async fn is_small(&mut self, table: &Arc<Table>) -> Flow<bool> {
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
