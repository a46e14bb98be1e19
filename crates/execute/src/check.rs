//! Checks rows against their tables, indexes against rows, and foreign keys against their parents.
//!
//! Each table is read on a snapshot of its own, so the check runs beside traffic. An index is
//! compared by a sum of hashes over the entries that it has and over those that the rows call for,
//! which takes one pass over each tree and no memory. Sums can be made in parts, so each tree is
//! read on several threads.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, ForeignKey, Object, Oid, Path, Table, encode_columns};
use conclave_plan::stop::{Abort, Flow, Stop, fail};
use conclave_transaction::{Cursor, Error, Horizons, KEY_LENGTH_MAX, RowAge, Transaction, TreeId};
use conclave_value::{Context, Result, SqlState, Value};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Engine;
use crate::change::check_row_by;

/// A snapshot is given up when a member dies.
const ATTEMPTS_MAX: usize = 10;

/// So that the log says where a long check spends its time.
const WORTH_LOGGING: Duration = Duration::from_millis(500);

/// Describes a set of entries, whatever their order.
#[derive(Clone, Default, PartialEq)]
struct Tally {
    count: u64,
    sum: u64,
}

impl Tally {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let mut hasher = DefaultHasher::new();
        (key, value).hash(&mut hasher);
        self.merge(&Self { count: 1, sum: hasher.finish() });
    }

    fn merge(&mut self, other: &Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// Collects something from the entries of one part of a tree.
trait Visitor: Clone + Send + 'static {
    fn visit(&mut self, key: &[u8], value: &[u8]);

    fn references(&mut self) -> &mut [References] {
        &mut []
    }
}

/// The check of one foreign key.
#[derive(Clone)]
struct References {
    key: ForeignKey,
    parents: TreeId,
    /// The keys that the latest rows refer to.
    sought: Vec<Vec<u8>>,
    orphans: u64,
}

impl References {
    fn of(catalog: &Catalog, key: &ForeignKey) -> Result<Self> {
        let parent = catalog.table(&key.parent)?;
        let Some(path) = parent.unique_path_on(&key.parent_columns) else {
            fail!(DATA_CORRUPTED, "foreign key {} refers to no key", key.name);
        };
        Ok(Self { key: key.clone(), parents: parent.tree_of(path), sought: Vec::new(), orphans: 0 })
    }

    fn add(&mut self, row: &[Value]) {
        if !self.key.columns.iter().any(|&column| row[column].is_null()) {
            let mut key = Vec::new();
            encode_columns(&self.key.columns, row, &mut key);
            self.sought.push(key);
        }
    }

    async fn look_up(&mut self, reader: &mut Transaction) -> Result<(), Error> {
        let sought = std::mem::take(&mut self.sought);
        let keys = sought.iter().map(Vec::as_slice).filter(|key| key.len() <= KEY_LENGTH_MAX);
        let keys = Vec::from_iter(BTreeSet::from_iter(keys));
        let found = reader.look_up_all(self.parents, &keys).await?;
        self.orphans += sought.iter().filter(|key| found.find(key).is_none()).count() as u64;
        Ok(())
    }
}

impl Visitor for Tally {
    fn visit(&mut self, key: &[u8], value: &[u8]) {
        self.add(key, value);
    }
}

#[derive(Clone)]
struct RowCheck {
    table: Arc<Table>,
    /// For each index, the entries that the rows call for.
    expected: Vec<Tally>,
    /// The ages that they must be stored with.
    ages: Tally,
    references: Vec<References>,
    bad_rows: u64,
    first_problem: Option<String>,
    row: Vec<Value>,
    buffer: Vec<u8>,
}

impl RowCheck {
    fn new(table: &Arc<Table>, references: Vec<References>) -> Self {
        let (expected, row) =
            (vec![Tally::default(); table.indexes.len()], vec![Value::Null; table.width()]);
        Self {
            table: table.clone(),
            expected,
            ages: Tally::default(),
            references,
            bad_rows: 0,
            first_problem: None,
            row,
            buffer: Vec::new(),
        }
    }
}

impl Visitor for RowCheck {
    fn visit(&mut self, key: &[u8], value: &[u8]) {
        let Self { table, row, buffer, .. } = self;
        if let Err(error) = read_row(table, key, value, row, buffer) {
            self.bad_rows += 1;
            let describe = || format!("table {}: {} (key {key:02x?})", table.name, error.message);
            self.first_problem.get_or_insert_with(describe);
        }
        for (index, tally) in table.indexes.iter().zip(&mut self.expected) {
            if let Ok(Some(value)) = index.encode(row, key, buffer) {
                tally.add(buffer, value);
            }
        }
        table.age_of(row).inspect(|age| self.ages.add(key, &age.0.to_le_bytes()));
        self.references.iter_mut().for_each(|it| it.add(row));
    }

    fn references(&mut self) -> &mut [References] {
        &mut self.references
    }
}

/// Sums up the ages that are stored with rows, but for those that are rightly retired.
#[derive(Clone)]
struct AgeCheck {
    table: Arc<Table>,
    ages: Tally,
    row: Vec<Value>,
}

impl Visitor for AgeCheck {
    fn visit(&mut self, key: &[u8], stored: &[u8]) {
        let (Self { table, ages, row }, Some((value, age))) = (self, RowAge::split(stored)) else {
            return;
        };
        if Some(age) >= table.horizon()
            || (table.decode(key, value, |_| true, row).is_ok()
                && table.age_of(row) >= table.horizon())
        {
            ages.add(key, &age.0.to_le_bytes());
        }
    }
}

/// It leaves the transaction without horizons.
async fn has_right_ages(
    engine: &Engine,
    transaction: &mut Transaction,
    table: &Arc<Table>,
    parts: &[RowCheck],
) -> Flow<bool> {
    let (mut expected, mut found) = (Tally::default(), Tally::default());
    parts.iter().for_each(|part| expected.merge(&part.ages));
    transaction.heed_horizons(&Horizons::default());
    let check = AgeCheck {
        table: table.clone(),
        ages: Tally::default(),
        row: vec![Value::Null; table.width()],
    };
    for part in visit_in_parts(engine, transaction, table.tree_of(Path::Primary), check).await? {
        found.merge(&part.ages);
    }
    Ok(found == expected)
}

pub async fn check(engine: &Engine) -> Flow<Vec<String>> {
    let mut problems = Vec::new();
    for table in engine.current_catalog().await?.tables() {
        let (mut attempts, started) = (1..=ATTEMPTS_MAX, engine.runtime().now());
        problems.extend(loop {
            match check_table(engine, table.oid).await {
                Err(stop) if stop.is_conflict() && attempts.next().is_some() => {}
                Err(
                    Stop::Error(error)
                    | Stop::Abort(Abort::Interrupted(error) | Abort::Lost(error)),
                ) if error.state == SqlState::DATA_CORRUPTED => {
                    break vec![format!(
                        "table {} cannot be read in full: {}",
                        table.name, error.message
                    )];
                }
                other => break other?,
            }
        });
        let took = engine.runtime().now() - started;
        if took >= WORTH_LOGGING {
            tracing::info!(table = %table.name, ?took, "checked");
        }
    }
    Ok(problems)
}

/// Those of the table and of its parents. Writers of the others keep no before-images for the check.
fn trees_to_check(catalog: &Catalog, oid: Oid) -> Vec<TreeId> {
    let Some(Object::Table(table)) = catalog.owner_of(oid) else { return Vec::new() };
    let parents = table.foreign_keys.iter().filter_map(|key| catalog.table(&key.parent).ok());
    parents.chain([table]).flat_map(|it| it.trees()).collect()
}

/// It may have another name by now, or have been dropped.
async fn check_table(engine: &Engine, oid: Oid) -> Flow<Vec<String>> {
    let mut transaction = engine.database().begin();
    transaction.expect_trees(&trees_to_check(&*engine.current_catalog().await?, oid));
    transaction.use_snapshot().await?;
    let catalog = engine.read_catalog(&mut transaction).await?;
    transaction.heed_horizons(catalog.horizons());
    let Some(Object::Table(table)) = catalog.owner_of(oid) else { return Ok(Vec::new()) };
    let (name, table) = (&table.name, &Arc::new(table.as_proven()));
    let keys = table.foreign_keys.iter().filter(|key| !key.is_unproven);
    let references =
        keys.clone().map(|key| References::of(&catalog, key)).collect::<Result<_>>()?;

    let rows = RowCheck::new(table, references);
    let parts =
        visit_in_parts(engine, &mut transaction, table.tree_of(Path::Primary), rows).await?;
    let mut problems = Vec::from_iter(parts.iter().find_map(|part| part.first_problem.clone()));
    problems.extend(unsound_formulas(table));
    let bad_rows: u64 = parts.iter().map(|part| part.bad_rows).sum();
    problems.extend((bad_rows > 1).then(|| format!("table {name} has {bad_rows} bad rows")));
    for (number, ForeignKey { name: key, parent, .. }) in keys.enumerate() {
        if let orphans @ 1.. = parts.iter().map(|part| part.references[number].orphans).sum::<u64>()
        {
            problems.push(format!(
                "table {name} has {orphans} rows whose foreign key {key} finds no row of {parent}"
            ));
        }
    }

    for (number, index) in table.indexes.iter().enumerate() {
        let (mut expected, mut found) = (Tally::default(), Tally::default());
        parts.iter().for_each(|part| expected.merge(&part.expected[number]));
        for part in visit_in_parts(engine, &mut transaction, index.tree, Tally::default()).await? {
            found.merge(&part);
        }
        if found != expected {
            let (index, entries, rows) = (&index.name, found.count, expected.count);
            problems.push(format!(
                "index {index} does not match table {name}: {entries} entries for {rows} rows"
            ));
        }
    }
    if table.retention.is_some() && !has_right_ages(engine, &mut transaction, table, &parts).await?
    {
        problems
            .push(format!("table {name} has rows that would not expire by its retention column"));
    }
    transaction.confirm().await?;
    Ok(problems)
}

/// Those that only an earlier release accepted, and that do not mean what they say.
fn unsound_formulas(table: &Table) -> impl Iterator<Item = String> {
    table.formulas().filter_map(|(_, it)| {
        let error = conclave_plan::bind::trace_formula(&table.columns, it).err()?;
        Some(format!("table {} has {}, but {}", table.name, it.text, error.message))
    })
}

fn read_row(
    table: &Table,
    key: &[u8],
    value: &[u8],
    row: &mut [Value],
    buffer: &mut Vec<u8>,
) -> Result<()> {
    table.decode(key, value, |_| true, row)?;
    let mut rest = value;
    table.stored.iter().try_for_each(|_| {
        if rest.is_empty() { Ok(()) } else { conclave_value::row::skip(&mut rest) }
    })?;
    if !rest.is_empty() {
        fail!(DATA_CORRUPTED, "a row has {} bytes after its last column", rest.len());
    }
    table.encode_key(row, buffer);
    if buffer != key {
        fail!(DATA_CORRUPTED, "a row is kept under another row's key");
    }
    for (column, formula) in &table.generated {
        if !formula.evaluate(row, &Context::default())?.is_identical(&row[*column]) {
            let name = &table.columns[*column].name;
            fail!(DATA_CORRUPTED, "generated column \"{name}\" does not have its formula's value");
        }
    }
    // A condition on the time or the time zone may have held only when the row was written.
    check_row_by(table, row, &Context::default(), |it| it.condition.bound.is_immutable()).map(drop)
}

/// Returns a copy of `visitor` for each part of `tree`, that has seen its entries.
async fn visit_in_parts<V: Visitor>(
    engine: &Engine,
    transaction: &mut Transaction,
    tree: TreeId,
    visitor: V,
) -> Flow<Vec<V>> {
    let (parts, tasks) = transaction.divide(tree).await?;
    let start = move |(mut reader, mut cursor): (Transaction, Cursor)| {
        let (runtime, mut visitor) = (engine.runtime().clone(), visitor.clone());
        engine.runtime().spawn_owned(async move {
            loop {
                let rows = reader.scan(&mut cursor, 2048).await?;
                if rows.is_empty() {
                    return Ok(visitor);
                }
                rows.iter().for_each(|(key, value)| visitor.visit(key, value));
                for references in visitor.references() {
                    references.look_up(&mut reader).await?;
                }
                runtime.yield_now().await;
            }
        })
    };
    let visited = stream::iter(parts).map(start).buffer_unordered(tasks);
    Ok(visited.map(|part| part.unwrap_or(Err(Error::Unavailable))).try_collect().await?)
}
