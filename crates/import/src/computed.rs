//! Compares the rows with generated columns that have come since the comparison of all rows.
//! The stream lacks those values, and Conclave may compute them otherwise than the source.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};

use crate::BEGIN_ANEW;
use crate::batch::{Batch, Keys};
use crate::catalog::Table;
use crate::client::{Client, Row};

/// The rows of one request.
const CHUNK_ROWS: usize = 2000;
const CHUNK_BYTES: usize = 4 << 20;

pub const CAUSE: &str = "Conclave computes a generated column otherwise than the source, as \
    another locale or encoding can cause. Make it a plain column there";

/// The rows that have not been seen equal on both sides since they were last written.
#[derive(Default)]
pub struct Unverified {
    /// By table and key, with their sizes.
    rows: BTreeMap<u32, BTreeMap<Row, usize>>,
    /// How many the last look has left, since the source had changed them again.
    left: usize,
}

impl Unverified {
    pub fn add(&mut self, table: &Table, batch: &Batch) {
        if table.has_generated {
            let rows = batch.added().map(|(key, bytes)| (key.clone(), bytes));
            self.rows.entry(table.oid).or_default().extend(rows);
        }
    }

    fn count(&self) -> usize {
        self.rows.values().map(BTreeMap::len).sum()
    }

    pub fn is_due(&self) -> bool {
        self.count() > 2 * self.left + CHUNK_ROWS
    }

    /// Of the memory that this takes.
    pub fn bytes(&self) -> usize {
        let values = self.rows.values().flat_map(BTreeMap::keys).flatten();
        values.map(|it| it.as_ref().map_or(0, String::len) + 64).sum()
    }

    /// Forgets the rows that are equal now, and names the tables that have others.
    pub fn verify<'a>(
        &mut self,
        source: &mut Client,
        target: &mut Client,
        tables: &'a [Table],
    ) -> Result<Vec<&'a str>> {
        let mut names = Vec::new();
        for table in tables {
            let Some(rows) = self.rows.get_mut(&table.oid) else { continue };
            let (mut left, mut rest) = (BTreeMap::new(), rows.iter().peekable());
            while rest.peek().is_some() {
                let (mut keys, mut bytes) = (Vec::new(), 0);
                while let Some((key, size)) =
                    rest.next_if(|_| keys.len() < CHUNK_ROWS && bytes < CHUNK_BYTES)
                {
                    keys.push(key);
                    bytes += size;
                }
                let (there, here) = (read(source, table, &keys)?, read(target, table, &keys)?);
                for key in keys.into_iter().filter(|it| there.get(*it) != here.get(*it)) {
                    let stored = |side: &BTreeMap<Row, Vec<Row>>| {
                        Vec::from_iter(side.get(key).into_iter().flatten().map(|it| it[0].clone()))
                    };
                    ensure!(
                        stored(&there) != stored(&here),
                        "the rows differ in {}. {CAUSE}; {BEGIN_ANEW}",
                        table.name
                    );
                    left.insert(key.clone(), rows[key]);
                }
            }
            names.extend((!left.is_empty()).then_some(table.name.as_str()));
            *rows = left;
        }
        self.left = self.count();
        Ok(names)
    }
}

/// The rows of each key, in order: their stored values as one text, and then all values.
fn read(client: &mut Client, table: &Table, keys: &[&Row]) -> Result<BTreeMap<Row, Vec<Row>>> {
    let Keys { rows, condition, parameters } = Keys::new(table, keys);
    let (name, stored) = (&table.name, table.printed_row());
    let select = format!("SELECT k.*, {stored}, t.* FROM {rows} JOIN {name} t ON {condition}");
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for mut key in client.execute_each(&select, &[&parameters])?.rows {
        let row = key.split_off(parameters.len());
        found.entry(key).or_default().push(row);
    }
    found.values_mut().for_each(|it| it.sort());
    Ok(found)
}
