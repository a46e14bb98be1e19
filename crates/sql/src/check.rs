//! Checks rows against their tables, and indexes against rows.
//!
//! Each table is read on a snapshot of its own, so the check runs beside traffic. An index is
//! compared by a sum of hashes over the entries that it has and over those that the rows call for,
//! which takes one pass over each tree and no memory. Sums can be made in parts, so each tree is
//! read on several threads.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use conclave_transaction::{Cursor, Error, Transaction, TreeId};
use conclave_value::{Context, Result, Value};
use futures::{StreamExt, TryStreamExt, stream};

use crate::Engine;
use crate::catalog::Table;
use crate::change::check_row;
use crate::stop::{Flow, Stop, fail};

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
    bad_rows: u64,
    first_problem: Option<String>,
    row: Vec<Value>,
    buffer: Vec<u8>,
}

impl RowCheck {
    fn new(table: &Arc<Table>) -> Self {
        let (expected, row) =
            (vec![Tally::default(); table.indexes.len()], vec![Value::Null; table.width()]);
        Self {
            table: table.clone(),
            expected,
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
    }
}

pub(crate) async fn check(engine: &Engine) -> Flow<Vec<String>> {
    let mut problems = Vec::new();
    for table in engine.current_catalog().await?.tables() {
        let (mut attempts, started) = (1..=ATTEMPTS_MAX, engine.runtime().now());
        problems.extend(loop {
            match check_table(engine, &table.name).await {
                Err(Stop::Conflict) if attempts.next().is_some() => {}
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

async fn check_table(engine: &Engine, name: &str) -> Flow<Vec<String>> {
    let mut transaction = engine.database().begin();
    transaction.use_snapshot().await?;
    let catalog = engine.read_catalog(&mut transaction).await?;
    let Ok(table) = catalog.table(name) else { return Ok(Vec::new()) };
    let table = &std::sync::Arc::new(table.as_proven());

    let parts = visit_in_parts(engine, &mut transaction, table.tree, RowCheck::new(table)).await?;
    let mut problems = Vec::from_iter(parts.iter().find_map(|part| part.first_problem.clone()));
    let bad_rows: u64 = parts.iter().map(|part| part.bad_rows).sum();
    problems.extend((bad_rows > 1).then(|| format!("table {name} has {bad_rows} bad rows")));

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
    transaction.confirm().await?;
    Ok(problems)
}

fn read_row(
    table: &Table,
    key: &[u8],
    value: &[u8],
    row: &mut [Value],
    buffer: &mut Vec<u8>,
) -> Result<()> {
    table.decode(key, value, |_| true, row)?;
    table.encode_key(row, buffer);
    if buffer != key {
        fail!(DATA_CORRUPTED, "a row is kept under another row's key");
    }
    // A condition on the time or the time zone may have held only when the row was written.
    check_row(table, row, &Context::default()).or_else(|error| {
        let is_timely = table.checks.iter().any(|check| {
            Some(&check.name) == error.constraint.as_ref() && !check.condition.bound.is_immutable()
        });
        if is_timely { Ok(()) } else { Err(error) }
    })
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
                runtime.yield_now().await;
            }
        })
    };
    let visited = stream::iter(parts).map(start).buffer_unordered(tasks);
    Ok(visited.map(|part| part.unwrap_or(Err(Error::Unavailable))).try_collect().await?)
}
