//! Builds trees for a table's new definition: an index, or all its rows anew.
//!
//! They are made from a bulk transaction's snapshot, and then follow the rows that others change, round by round.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Path, Retention, Table};
use conclave_plan::plan::{Expression, Operation, Task};
use conclave_plan::stop::{Flow, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{
    AccessSet, Changed, Commit, Error, FreshTree, Horizons, Intent, KEY_LENGTH_MAX, RowAge, Rows,
    Transaction, TreeId,
};
use conclave_value::Value;
use futures::{StreamExt, TryStreamExt, stream};

use super::Changer;
use super::load::Loader;
use super::watch::decode_all;
use crate::Engine;
use crate::executor::Frame;
use crate::large::bulk_transaction::{Concern, Filler, Rebuild};
use crate::query::TableReader;

/// Of the entries that wait for their keys to be given up later in the round.
const DEFERRED_BYTES_MAX: usize = 8 << 20;
/// Their leaves must all be in the cache at once.
const ENTRIES_PER_COMMIT: usize = 128;
const COMMITS_AT_ONCE: usize = 32;

/// A value, with its age if its tree is aged.
type Aged = (Vec<u8>, Option<RowAge>);
/// A key and a value, or no value for an entry that goes.
pub(super) type Entry = (Vec<u8>, Option<Aged>);

impl Filler {
    fn reaches_outside(&self) -> bool {
        self.calls_routines
            || self.values.iter().any(|(_, value)| value.any(&is_bound_to_its_moment))
    }
}

impl Rebuild {
    /// Whether the entries of a row can be found again from its before-image.
    fn can_follow(&self, old: &Table) -> bool {
        // A new column is in no key yet.
        let is_repeatable = |it: &Filler| {
            !it.reaches_outside() && (!it.is_volatile() || it.values[0].0 == old.columns.len())
        };
        self.filler.as_ref().is_none_or(is_repeatable)
            && (old.key.is_empty() || !self.new.key.is_empty())
    }

    /// Otherwise late rows would be numbered from after a restart, which their statement came before.
    pub(super) fn has_its_sequences_in(&self, catalog: &Catalog) -> bool {
        self.sequences.is_empty() || self.sequences.is_subset(&sequence_trees(catalog))
    }

    fn as_verified(&self, old: &Table) -> Table {
        let filled = self.filler.iter().flat_map(|it| &it.values).map(|(column, _)| *column);
        self.new.as_verified_after(old, &Vec::from_iter(filled))
    }

    fn frame(&self) -> Frame {
        Frame::new(&[], self.filler.as_ref().map_or(0, |it| it.slot_count))
    }
}

fn sequence_trees(catalog: &Catalog) -> BTreeSet<(String, TreeId)> {
    catalog.candidate_sequences().map(|it| (it.name.clone(), it.tree)).collect()
}

/// Whether the part has effects, or needs more of its session than a watch keeps.
fn is_bound_to_its_moment(part: &Expression) -> bool {
    matches!(&part.operation, Operation::Task(task)
        if !task.is_reproducible() || matches!(**task, Task::Subquery(_)))
}

impl Changer<'_, '_> {
    /// Builds the last index of the table as it is newly defined, and puts it in the catalog.
    pub(crate) async fn add_index(&mut self, old: &Arc<Table>, new: Table) -> Flow<()> {
        self.rebuild(old, new, &[Path::Index(old.indexes.len())], None).await
    }

    /// Writes `paths` of the table anew as it is newly defined, and puts it in the catalog.
    pub async fn rebuild(
        &mut self,
        old: &Arc<Table>,
        new: Table,
        paths: &[Path],
        filler: Option<Filler>,
    ) -> Flow<()> {
        let may_draw = filler.as_ref().is_some_and(Filler::is_volatile);
        let sequences = may_draw.then(|| sequence_trees(self.executor.catalog()));
        let rebuild = Arc::new(Rebuild {
            new: Arc::new(new.clone()),
            paths: paths.to_vec(),
            filler,
            sequences: sequences.unwrap_or_default(),
        });
        let is_watched = match rebuild.can_follow(old) {
            true => self.prepare_to_watch(old).await?,
            false => self.keep_writers_out(old).await.map(|()| false)?,
        };
        let built = self.build(old, &rebuild).await;
        if is_watched {
            self.executor.watch(old, &built, |trees| Concern::Trees(rebuild, trees.clone()));
        }
        self.switch_trees(new, paths, built?).await.map(drop)
    }

    async fn keep_writers_out(&mut self, table: &Arc<Table>) -> Flow<()> {
        self.executor.await_access(table).await?;
        if !self.executor.is_still(table) && !self.is_small(table).await? {
            self.executor.require_bulk_transaction(std::slice::from_ref(table))?;
            // An open writer would wait for the table lock, with rows that the transaction may go on to change.
            self.executor
                .locking()
                .lock_table(table, conclave_transaction::LockMode::ShareRowExclusive)
                .await?;
            self.executor.holding().take_table_locks(std::slice::from_ref(table)).await?;
        }
        Ok(())
    }

    async fn build(&mut self, old: &Arc<Table>, rebuild: &Rebuild) -> Flow<Vec<FreshTree>> {
        let mut loader = Loader::new(self.executor, &rebuild.new, &rebuild.paths);
        if self.executor.is_still(old) {
            self.let_go().await?;
        }
        let (mut reader, mut frame) = (TableReader::whole(old), rebuild.frame());
        let (mut row, proven) = (Vec::new(), rebuild.as_verified(old));
        // Values that follow from their row alone are the same whenever they are worked out.
        let outside = rebuild.filler.as_ref().filter(|it| it.reaches_outside());
        while let Some(before) = reader.next(self.executor).await? {
            row.clear();
            row.extend_from_slice(before);
            self.convert((old, rebuild), &mut row, Some(&mut frame)).await?;
            self.check_row(&proven, &row)?;
            if let Some(filler) = outside {
                let columns = old.key.iter().chain(filler.values.iter().map(|(column, _)| column));
                self.executor
                    .work
                    .note_unordered_effect(&Vec::from_iter(columns.map(|&at| &row[at])));
            }
            loader.push(&row, self.executor).await?;
        }
        loader.finish(self.executor).await
    }

    /// Makes a row of the new definition. Without a frame, the column that is to be filled stays null.
    async fn convert(
        &mut self,
        (old, Rebuild { new, filler, .. }): (&Table, &Rebuild),
        row: &mut Vec<Value>,
        frame: Option<&mut Frame>,
    ) -> Flow<()> {
        let opaque_key = row.drain(old.columns.len()..).next();
        row.resize(new.columns.len(), Value::Null);
        if let Some((filler, frame)) = filler.as_ref().zip(frame) {
            frame.restore(0..old.columns.len(), row);
            for (column, value) in &filler.values {
                // A routine in it must leave the schema as it is, and this table's rows too.
                frame.reads_tables = true;
                let outer = self.executor.in_use.rewritten.replace(old.oid);
                let value = self.executor.value(value, frame).await;
                self.executor.in_use.rewritten = outer;
                row[*column] = value?;
            }
        }
        self.generate(new, row)?;
        if new.key.is_empty() {
            let database = self.executor.engine.database();
            row.push(opaque_key.unwrap_or_else(|| Value::Bytes(database.unique_key()[..].into())));
        }
        Ok(())
    }

    /// Makes the changes in the trees, but for those that have to be `deferred`. Returns false if the
    /// statement would now fail, as its next run will find out.
    pub(super) async fn follow(
        &mut self,
        (old, rebuild, trees): (&Table, &Rebuild, &[FreshTree]),
        Changed { before, after, .. }: &Changed,
        deferred: &mut Vec<Vec<Entry>>,
    ) -> Flow<bool> {
        if self.executor.engine.runtime().planted(Bug("RebuildIgnoresChanges")) {
            return Ok(true);
        }
        if has_grown_older((old, &rebuild.new), before, after)?
            && !self.executor.catalog().referrers(old).is_empty()
        {
            return Ok(false);
        }
        let mut changes = match self.entry_changes((old, rebuild), before, after).await {
            Err(Stop::Error(_)) => return Ok(false),
            changes => changes?,
        };
        if self.executor.engine.runtime().planted(Bug("IndexBuildKeepsOldEntries")) {
            changes.iter_mut().for_each(|entries| entries.retain(|(_, value)| value.is_some()));
        }
        if changes.iter().flatten().any(|(key, _)| key.len() > KEY_LENGTH_MAX) {
            return Ok(false);
        }
        deferred.resize(trees.len(), Vec::new());
        for (at, entries) in changes.iter().enumerate() {
            deferred[at].extend(self.write_entries((rebuild, at, &trees[at]), entries).await?);
        }
        let size = |(key, value): &Entry| {
            size_of::<Entry>() + key.len() + value.as_ref().map_or(0, |it| it.0.len())
        };
        Ok(deferred.iter().flatten().map(size).sum::<usize>() <= DEFERRED_BYTES_MAX)
    }

    /// Returns false if the key of one of the entries is still taken.
    pub(super) async fn write_deferred(
        &mut self,
        (rebuild, trees): (&Rebuild, &[FreshTree]),
        deferred: &[Vec<Entry>],
    ) -> Flow<bool> {
        for (at, entries) in deferred.iter().enumerate() {
            if !self.write_entries((rebuild, at, &trees[at]), entries).await?.is_empty() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For each path. Those that go come first.
    async fn entry_changes(
        &mut self,
        (old, rebuild): (&Table, &Rebuild),
        before: &Rows,
        after: &Rows,
    ) -> Flow<Vec<Vec<Entry>>> {
        let (mut before, mut after) = (decode_all(old, before)?, decode_all(old, after)?);
        let (mut frame, proven) = (rebuild.frame(), rebuild.as_verified(old));
        // A volatile value is in no key, and only the keys of the old entries matter.
        let repeats = rebuild.filler.as_ref().is_some_and(|it| !it.is_volatile());
        for row in &mut before {
            self.convert((old, rebuild), row, repeats.then_some(&mut frame)).await?;
        }
        for row in &mut after {
            self.convert((old, rebuild), row, Some(&mut frame)).await?;
            self.check_row(&proven, row)?;
        }
        let is_exact = repeats || rebuild.filler.is_none();
        let interrupts = self.executor.interrupts();
        let of_path = |&path: &Path| {
            let going = interrupts.run(|| entries_of(&rebuild.new, path, &before))??;
            let coming = interrupts.run(|| entries_of(&rebuild.new, path, &after))??;
            let all =
                [&going, &coming].map(|it| BTreeSet::from_iter(it.iter().filter(|_| is_exact)));
            // Two rows may have the same entry under a new primary key, and both must be tried.
            let stays = |it: &&(_, _)| {
                all[1].len() == coming.len() && all[0].contains(it) && all[1].contains(it)
            };
            let going = going.iter().filter(|it| !stays(it)).map(|(key, _)| (key.clone(), None));
            let coming = coming.iter().filter(|it| !stays(it)).cloned();
            Ok(going.chain(coming.map(|(key, value)| (key, Some(value)))).collect())
        };
        rebuild.paths.iter().map(of_path).collect()
    }

    /// Changes a private tree. Returns the entries whose keys are taken.
    async fn write_entries(
        &mut self,
        (rebuild, at, tree): (&Rebuild, usize, &FreshTree),
        entries: &[Entry],
    ) -> Flow<Vec<Entry>> {
        let (engine, mut refused, mut commits) = (self.executor.engine, Vec::new(), Vec::new());
        let (database, mut horizons) = (engine.database(), Horizons::default());
        horizons.set(tree.id(), rebuild.new.horizon());
        let cache_pages = database.forest().pages().statistics().cache_capacity as usize;
        let at_once = (cache_pages / 16 / ENTRIES_PER_COMMIT).clamp(1, COMMITS_AT_ONCE);
        // Most leaves have to be fetched, so many commits are under way. But keys are given up first.
        let (going, coming) = entries.split_at(entries.partition_point(|it| it.1.is_none()));
        for part in [going, coming] {
            let write = |some| commit_some(engine, (rebuild.paths[at], tree.id(), &horizons), some);
            let writes = Vec::from_iter(part.chunks(ENTRIES_PER_COMMIT).map(write));
            let mut writes = stream::iter(writes).buffer_unordered(at_once);
            while let Some((taken, commit)) = writes.try_next().await? {
                refused.extend(taken);
                commits.extend(commit);
            }
        }
        for commit in commits {
            database.unless_blocked(database.committer().release(commit)).await?;
        }
        Ok(refused)
    }
}

/// Whether a row now expires sooner by a column that is only about to decide that. Its children may then outlive it.
fn has_grown_older((old, new): (&Table, &Table), before: &Rows, after: &Rows) -> Flow<bool> {
    let Some(Retention { column, .. }) = new.retention.filter(|_| new.retention != old.retention)
    else {
        return Ok(false);
    };
    let mut row = vec![Value::Null; old.width()];
    let mut age_of =
        |key, value| old.decode(key, value, |at| at == column, &mut row).map(|()| new.age_of(&row));
    for (key, value) in before.iter() {
        if let Some(later) = after.find(key)
            && age_of(key, later)? < age_of(key, value)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// In order of key.
fn entries_of(table: &Table, path: Path, rows: &[Vec<Value>]) -> Flow<Vec<(Vec<u8>, Aged)>> {
    let mut entries = Vec::with_capacity(rows.len());
    for row in rows {
        let (mut row_key, mut other) = (Vec::new(), Vec::new());
        table.encode_key(row, &mut row_key);
        let age = table.age_of(row);
        entries.extend(match table.index(path) {
            Some(index) => {
                index.encode(row, &row_key, &mut other)?.map(|it| (other, (it.to_vec(), age)))
            }
            None => {
                table.encode_value(table.check_types(row)?, &mut other);
                Some((row_key, (other, age)))
            }
        });
    }
    entries.sort_unstable();
    Ok(entries)
}

async fn commit_some(
    engine: &Engine,
    (path, tree, horizons): (Path, TreeId, &Horizons),
    entries: &[Entry],
) -> Result<(Vec<Entry>, Option<Commit>), Error> {
    engine.runtime().probe(match path {
        Path::Primary => "sql: a table that is being written anew caught up",
        Path::Index(_) => "sql: an index that is being built caught up",
    });
    let mut transaction = engine.database().begin_for_system();
    transaction.expect_writes();
    transaction.heed_horizons(horizons);
    loop {
        match write_some(&mut transaction, tree, entries).await {
            Err(Error::Conflict) => transaction.restart().await?,
            outcome => return outcome,
        }
    }
}

async fn write_some(
    transaction: &mut Transaction,
    tree: TreeId,
    entries: &[Entry],
) -> Result<(Vec<Entry>, Option<Commit>), Error> {
    let (mut taken, mut access_set) = (Vec::new(), AccessSet::default());
    entries.iter().for_each(|(key, _)| access_set.add_key(tree, key, Intent::Write));
    transaction.look_ahead(&access_set).await;
    transaction.prefetch(&access_set).await?;
    for entry @ (key, value) in entries {
        // Under a new primary key, even an index that is not unique may have the entry for another row,
        // which goes later in the round.
        let is_there = transaction.get(tree, key, Intent::Write).await?.is_some();
        match value {
            None => transaction.delete(tree, key)?,
            Some(_) if is_there => taken.push(entry.clone()),
            Some((value, age)) => transaction.put_aged(tree, key, value, *age)?,
        }
    }
    Ok((taken, transaction.commit_noting(&[]).await?))
}
