//! The net effect of many changes of one table: which rows go, and which come.
//!
//! All that go are deleted before any comes, so a unique key is only asked about the final state. A
//! hot row is written once, however often it has changed.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};

use crate::catalog::Table;
use crate::client::{Answer, Client, Row};
use crate::pgoutput::{Tuple, Value};
use crate::{BEGIN_ANEW, WHY_ROWS_DIFFER};

#[derive(Default)]
struct Effect {
    /// Of the rows that the cluster has. It is above one only without a key.
    removed: usize,
    added: Vec<Row>,
}

pub struct Batch<'a> {
    table: &'a Table,
    is_truncated: bool,
    /// By key, or else by the whole row.
    effects: BTreeMap<Row, Effect>,
    pub bytes: usize,
}

impl<'a> Batch<'a> {
    pub fn new(table: &'a Table) -> Self {
        Self { table, is_truncated: false, effects: BTreeMap::new(), bytes: 0 }
    }

    pub fn rows(&self) -> usize {
        self.effects.len()
    }

    /// The keys of the rows that come, with about the size of those rows.
    pub fn added(&self) -> impl Iterator<Item = (&Row, usize)> {
        let bytes = |rows: &[Row]| rows.iter().flatten().flatten().map(String::len).sum();
        let effects = self.effects.iter().filter(|(_, it)| !it.added.is_empty());
        effects.map(move |(key, it)| (key, bytes(&it.added)))
    }

    pub fn truncate(&mut self) {
        *self = Self { is_truncated: true, ..Self::new(self.table) };
    }

    pub fn insert(&mut self, new: Tuple) {
        let row = Row::from_iter(new.into_iter().map(text));
        self.bytes += row.iter().map(|it| it.as_ref().map_or(0, String::len) + 24).sum::<usize>();
        let key = match &self.table.key[..] {
            [] => row.clone(),
            key => key.iter().map(|&it| row[it].clone()).collect(),
        };
        self.effects.entry(key).or_default().added.push(row);
    }

    pub fn delete(&mut self, old: &Tuple) {
        self.remove(self.key_of(old));
    }

    /// It asks `target` for the long values that the source has left out.
    pub fn update(
        &mut self,
        target: &mut Client,
        old: Option<Tuple>,
        mut new: Tuple,
    ) -> Result<()> {
        let key = self.key_of(old.as_ref().unwrap_or(&new));
        let mut previous = self.remove(key.clone());
        if new.iter().any(|it| matches!(it, Value::Unchanged)) {
            if self.table.key.is_empty() {
                previous = Some(key);
            } else if previous.is_none() {
                let (name, columns) = (&self.table.name, self.table.column_list());
                let select = format!("SELECT {columns} FROM {name} WHERE {}", self.condition());
                previous = target.execute_each(&select, &[&key])?.rows.pop();
            }
            for (value, previous) in new.iter_mut().zip(previous.with_context(|| self.lacks())?) {
                if matches!(value, Value::Unchanged) {
                    *value = previous.map_or(Value::Null, Value::Text);
                }
            }
        }
        self.insert(new);
        Ok(())
    }

    /// Gives the row if it had come with this batch.
    fn remove(&mut self, key: Row) -> Option<Row> {
        self.bytes += key.iter().flatten().map(String::len).sum::<usize>();
        let effect = self.effects.entry(key).or_default();
        let row = effect.added.pop();
        effect.removed += usize::from(row.is_none());
        row
    }

    fn key_of(&self, tuple: &Tuple) -> Row {
        let value = |it: &Value| if let Value::Text(text) = it { Some(text.clone()) } else { None };
        match &self.table.key[..] {
            [] => tuple.iter().map(value).collect(),
            key => key.iter().map(|&it| value(&tuple[it])).collect(),
        }
    }

    /// Finds one row, given its key as parameters.
    fn condition(&self) -> String {
        let Table { name, columns, key, .. } = self.table;
        if !key.is_empty() {
            let equal = |(&column, n): (&usize, _)| format!("{} = ${n}", columns[column].quoted);
            return Vec::from_iter(key.iter().zip(1..).map(equal)).join(" AND ");
        }
        let values = columns.iter().zip(1..).map(|(it, n)| format!("${n}::text::{}", it.type_name));
        let values = Vec::from_iter(values).join(", ");
        let same = format!("{} = ROW({values})::text", self.table.printed_row());
        format!("ctid = (SELECT t.ctid FROM {name} t WHERE {same} LIMIT 1)")
    }

    fn delete_all(&self, target: &mut Client, keys: &[&Row]) -> Result<Answer> {
        let Table { name, key, .. } = self.table;
        if key.is_empty() {
            return target
                .execute_each(&format!("DELETE FROM {name} WHERE {}", self.condition()), keys);
        }
        let Keys { rows, condition, parameters } = Keys::new(self.table, keys);
        let delete = format!("DELETE FROM {name} t USING {rows} WHERE {condition}");
        target.execute_each(&delete, &[&parameters])
    }

    fn lacks(&self) -> String {
        format!(
            "the source has changed a row of {} that this cluster lacks. {WHY_ROWS_DIFFER}; {BEGIN_ANEW}",
            self.table.name
        )
    }

    /// Within the caller's transaction.
    pub fn apply(&self, target: &mut Client) -> Result<()> {
        let name = &self.table.name;
        if self.is_truncated {
            target.query(&format!("TRUNCATE {name}"))?;
        }
        let removed =
            self.effects.iter().flat_map(|(key, it)| std::iter::repeat_n(key, it.removed));
        let removed = Vec::from_iter(removed);
        if !removed.is_empty() {
            let count: u64 = self.delete_all(target, &removed)?.counts.iter().sum();
            ensure!(count == removed.len() as u64, self.lacks());
        }
        let mut data = Vec::new();
        self.effects.values().flat_map(|it| &it.added).for_each(|row| write_line(row, &mut data));
        if !data.is_empty() {
            target.begin_copy(&self.table.copy_in())?;
            target.send_data(&data)?;
            target.end_copy()?;
        }
        Ok(())
    }
}

/// The parts of a statement that finds the rows of many keys.
pub struct Keys {
    /// The keys, as `k`.
    pub rows: String,
    /// Joins them to the table, as `t`.
    pub condition: String,
    pub parameters: Row,
}

impl Keys {
    pub fn new(table: &Table, keys: &[&Row]) -> Self {
        let Table { columns, key, .. } = table;
        let count = if key.is_empty() { columns.len() } else { key.len() };
        let list = |item: &dyn Fn(usize) -> String, separator| {
            Vec::from_iter((0..count).map(item)).join(separator)
        };
        let column = |n: usize| &columns[key.get(n).copied().unwrap_or(n)];
        let value = |n| format!("k.c{n}::{}", column(n).type_name);
        let condition = if key.is_empty() {
            format!("{} = ROW({})::text", table.printed_row(), list(&value, ", "))
        } else {
            list(&|n| format!("t.{} = {}", column(n).quoted, value(n)), " AND ")
        };
        let (arrays, names) =
            (list(&|n| format!("${}::text[]", n + 1), ", "), list(&|n| format!("c{n}"), ", "));
        let quote = |it: &str| format!("\"{}\"", it.replace('\\', r"\\").replace('"', "\\\""));
        let array = |n: usize| {
            let values = keys.iter().map(|key| key[n].as_deref().map_or("NULL".into(), quote));
            Some(format!("{{{}}}", Vec::from_iter(values).join(",")))
        };
        let rows = format!("unnest({arrays}) k ({names})");
        Self { rows, condition, parameters: (0..count).map(array).collect() }
    }
}

fn text(value: Value) -> Option<String> {
    if let Value::Text(text) = value { Some(text) } else { None }
}

/// In the text format of `COPY`.
fn write_line(row: &Row, data: &mut Vec<u8>) {
    for value in row {
        for byte in value.as_deref().unwrap_or_default().bytes() {
            match byte {
                b'\\' => data.extend(br"\\"),
                b'\t' => data.extend(br"\t"),
                b'\n' => data.extend(br"\n"),
                b'\r' => data.extend(br"\r"),
                _ => data.push(byte),
            }
        }
        data.extend(if value.is_some() { b"\t".as_slice() } else { b"\\N\t" });
    }
    data.pop();
    data.push(b'\n');
}
