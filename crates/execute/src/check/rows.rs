//! Checking one part of a table.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, ForeignKey, Object, Path, Table, encode_columns};
use conclave_plan::stop::{Flow, fail};
use conclave_transaction::{Error, Horizons, KEY_LENGTH_MAX, RowAge, Transaction, TreeId};
use conclave_value::{Context, Result, Value};

use super::{Findings, Part, Stretch, Tally};
use crate::Engine;
use crate::change::check_row_by;

/// Other tasks get their turn after so many.
const ROWS_AT_ONCE: usize = 2048;

/// Collects something from the entries of one part of a tree.
trait Visitor: Send {
    fn visit(&mut self, key: &[u8], value: &[u8]);

    fn references(&mut self) -> &mut [References] {
        &mut []
    }
}

/// The check of one foreign key.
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

pub(super) async fn check(engine: &Engine, Part(scope, stretch): Part) -> Flow<Findings> {
    let transaction = &mut engine.database().begin_on(&scope.snapshot, &scope.trees).await?;
    let (version, known) = (scope.schema_version, engine.latest_catalog());
    let catalog = engine.catalogs().catalog_at(engine, version, &known, transaction).await?;
    transaction.heed_horizons(catalog.horizons());
    let Some(Object::Table(table)) = catalog.owner_of(scope.table) else {
        fail!(INTERNAL_ERROR, "a check has asked for a table that its snapshot lacks");
    };
    let (table, mut findings) = (&Arc::new(table.as_proven()), Findings::default());
    if stretch.tree == table.tree_of(Path::Primary) {
        let keys = table.foreign_keys.iter().filter(|key| !key.is_unproven);
        let references = keys.map(|key| References::of(&catalog, key)).collect::<Result<_>>()?;
        let rows = visit(engine, transaction, &stretch, RowCheck::new(table, references)).await?;
        for References { key, orphans, .. } in rows.references {
            findings.orphans.extend((orphans > 0).then_some(((key.name, key.parent), orphans)));
        }
        let expected = table.indexes.iter().zip(rows.expected);
        findings.entries.extend(expected.map(|(index, it)| (index.tree, [it, Tally::default()])));
        (findings.bad_rows, findings.first_problem) = (rows.bad_rows, rows.first_problem);
        if table.retention.is_some() {
            transaction.heed_horizons(&Horizons::default());
            let ages = AgeCheck { table: table.clone(), ages: Tally::default(), row: rows.row };
            findings.has_wrong_ages =
                visit(engine, transaction, &stretch, ages).await?.ages != rows.ages;
        }
    } else {
        let found = visit(engine, transaction, &stretch, Tally::default()).await?;
        findings.entries.insert(stretch.tree, [Tally::default(), found]);
    }
    transaction.confirm().await?;
    Ok(findings)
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

/// Returns `visitor` once it has seen the entries of `stretch`.
async fn visit<V: Visitor>(
    engine: &Engine,
    reader: &mut Transaction,
    Stretch { tree, low, high }: &Stretch,
    mut visitor: V,
) -> Result<V, Error> {
    let mut cursor = conclave_transaction::Cursor::through(*tree, low, high.as_deref());

    loop {
        let rows = reader.scan(&mut cursor, ROWS_AT_ONCE).await?;
        if rows.is_empty() {
            return Ok(visitor);
        }
        rows.iter().for_each(|(key, value)| visitor.visit(key, value));
        for references in visitor.references() {
            references.look_up(reader).await?;
        }
        engine.runtime().yield_now().await;
    }
}
