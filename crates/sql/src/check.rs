//! Checks rows against their tables, and indexes against rows.
//!
//! Each table is read on a snapshot of its own, so the check runs beside traffic. An index is
//! compared by a sum of hashes over the entries that it has and over those that the rows call for,
//! which takes one pass over each tree and no memory.

use conclave_transaction::{Cursor, Direction, Intent, Transaction, TreeId};
use conclave_value::{Context, Result, Value};

use crate::Engine;
use crate::answers::Hasher;
use crate::catalog::Table;
use crate::execute::check_row;
use crate::stop::{Flow, Stop, fail};

/// A snapshot is given up when the membership changes.
const ATTEMPTS_MAX: usize = 10;

/// Describes a set of entries, whatever their order.
#[derive(Clone, Default, PartialEq)]
struct Tally {
    count: u64,
    sum: u128,
}

impl Tally {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let mut hasher = Hasher::default();
        [&key.len().to_le_bytes(), key, value].into_iter().for_each(|bytes| hasher.add(bytes));
        self.count += 1;
        self.sum = self.sum.wrapping_add(u128::from_le_bytes(hasher.finish()));
    }
}

pub(crate) async fn check(engine: &Engine) -> Flow<Vec<String>> {
    let mut problems = Vec::new();
    for table in engine.current_catalog().await?.tables() {
        let mut attempts = 1..=ATTEMPTS_MAX;
        problems.extend(loop {
            match check_table(engine, &table.name).await {
                Err(Stop::Conflict) if attempts.next().is_some() => {}
                other => break other?,
            }
        });
    }
    Ok(problems)
}

async fn check_table(engine: &Engine, name: &str) -> Flow<Vec<String>> {
    let mut transaction = engine.database().begin();
    transaction.use_snapshot().await?;
    let catalog = engine.read_catalog(&mut transaction).await?;
    let Ok(table) = catalog.table(name) else { return Ok(Vec::new()) };

    let (mut expected, mut problems) = (vec![Tally::default(); table.indexes.len()], Vec::new());
    let (mut row, mut buffer, mut bad_rows) = (vec![Value::Null; table.width()], Vec::new(), 0);
    let visit = |key: &[u8], value: &[u8]| {
        if let Err(error) = read_row(table, key, value, &mut row, &mut buffer) {
            bad_rows += 1;
            problems.extend(
                (bad_rows == 1)
                    .then(|| format!("table {name}: {} (key {key:02x?})", error.message)),
            );
        }
        for (index, tally) in table.indexes.iter().zip(&mut expected) {
            let value = index.encode(&row, key, &mut buffer);
            tally.add(&buffer, value);
        }
    };
    for_each_entry(engine, &mut transaction, table.tree, visit).await?;
    problems.extend((bad_rows > 1).then(|| format!("table {name} has {bad_rows} bad rows")));

    for (index, expected) in table.indexes.iter().zip(expected) {
        let mut found = Tally::default();
        for_each_entry(engine, &mut transaction, index.tree, |key, value| found.add(key, value))
            .await?;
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
            Some(&check.name) == error.constraint.as_ref() && !check.condition.is_immutable()
        });
        if is_timely { Ok(()) } else { Err(error) }
    })
}

async fn for_each_entry(
    engine: &Engine,
    transaction: &mut Transaction,
    tree: TreeId,
    mut visit: impl FnMut(&[u8], &[u8]),
) -> Flow<()> {
    let mut cursor = Cursor::new(tree, &[], None, Direction::Forward, Intent::Read);
    loop {
        let rows = transaction.scan(&mut cursor, 2048).await?;
        if rows.is_empty() {
            return Ok(());
        }
        rows.iter().for_each(|(key, value)| visit(key, value));
        engine.runtime().yield_now().await;
    }
}
