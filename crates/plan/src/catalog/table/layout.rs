//! How a table's rows are laid out.
//!
//! A row is kept under its primary key, whose columns are not repeated in the value unless the key
//! cannot give them back exactly. A table without a primary key gets an opaque unique key for each
//! row, which in memory follows the last column.

use std::sync::Arc;

use conclave_transaction::{Columns, Prefixer, RowAge};
use conclave_value::{Result, Value, key, row};

use super::{Column, Path, Table};
use crate::catalog::{Index, renew_labels};
use crate::stop::fail;

/// A row that has passed [`Table::check_types`].
#[derive(Clone, Copy)]
pub struct TypedRow<'r>(&'r [Value]);

impl<'r> TypedRow<'r> {
    #[inline]
    pub fn values(self) -> &'r [Value] {
        self.0
    }
}

#[inline]
pub fn encode_columns(columns: &[usize], row: &[Value], output: &mut Vec<u8>) {
    output.clear();
    for &column in columns {
        key::encode(&row[column], output);
    }
}

impl Table {
    /// Chooses the columns of a row's value afresh, for a table that is about to be written anew.
    pub fn lay_out(&mut self) {
        let is_stored = |(position, column): &(usize, &Column)| {
            !self.key.contains(position) || !column.declared.base.key_is_lossless()
        };
        self.stored = self.live_columns().filter(is_stored).map(|(position, _)| position).collect();
    }

    /// Where a row has its key, be that its own or a hidden one.
    pub fn key_positions(&self) -> impl Iterator<Item = usize> {
        self.key.iter().copied().chain(self.columns.len()..self.width())
    }

    pub fn encode_key(&self, row: &[Value], output: &mut Vec<u8>) {
        encode_columns(&self.key, row, output);
        if self.key.is_empty() {
            let Value::Bytes(opaque) = &row[self.columns.len()] else {
                panic!("a row of {} has no key", self.name);
            };
            output.extend_from_slice(opaque);
        }
    }

    pub fn check_types<'r>(&self, row: &'r [Value]) -> Result<TypedRow<'r>> {
        for (column, value) in self.columns.iter().zip(&row[..self.columns.len()]) {
            if !column.is_dropped {
                column.admit(value)?;
            }
        }
        Ok(TypedRow(row))
    }

    /// Every row that is stored passes through here, so its key's types have been checked too (invariant 10).
    pub fn encode_value(&self, TypedRow(values): TypedRow, output: &mut Vec<u8>) {
        output.clear();
        for &column in &self.stored {
            row::encode(&values[column], output);
        }
    }

    /// Fills in at least those values of the row that are `wanted`.
    pub fn decode(
        &self,
        mut key: &[u8],
        mut value: &[u8],
        wanted: impl Fn(usize) -> bool,
        values: &mut [Value],
    ) -> Result<()> {
        if self.key.is_empty() && wanted(self.columns.len()) {
            values[self.columns.len()] = Value::Bytes(key.into());
        }
        if self.key.iter().any(|&column| wanted(column)) {
            for &column in &self.key {
                key::decode_into(
                    self.columns[column].declared.base,
                    &mut key,
                    &mut values[column],
                )?;
            }
        }
        let mut after_wanted = usize::MAX;
        for &column in &self.stored {
            match (wanted(column), value.is_empty()) {
                (true, false) => {
                    row::decode_into(&mut value, &mut values[column])?;
                    after_wanted = value.len();
                    if matches!(
                        values[column],
                        Value::Labeled(_) | Value::Array(_) | Value::Record(_)
                    ) {
                        renew_labels(&mut values[column], self.columns[column].declared.base)?;
                    }
                }
                (true, true) => {
                    values[column] = self.columns[column].missing.clone();
                    renew_labels(&mut values[column], self.columns[column].declared.base)?;
                }
                (false, false) => row::skip(&mut value)?,
                (false, true) => {}
            }
        }
        if after_wanted < RowAge::SIZE { Self::refuse_stray_age(value, 0) } else { Ok(()) }
    }

    /// For what is left of a row after a value, with so many `columns` to come. Release 0.4.1 could leave an age at
    /// the end of a row whose table has none, and a column that was added later must not be read from that.
    #[inline(always)]
    pub fn refuse_stray_age(mut rest: &[u8], columns: usize) -> Result<()> {
        if rest.len() > columns && rest.len() < RowAge::SIZE {
            (0..columns)
                .try_for_each(|_| if rest.is_empty() { Ok(()) } else { row::skip(&mut rest) })?;
            if !rest.is_empty() {
                fail!(DATA_CORRUPTED, "a stored row is longer than its table's columns");
            }
        }
        Ok(())
    }

    #[inline(never)]
    pub fn decode_wanted(
        &self,
        key: &[u8],
        value: &[u8],
        wanted: &[bool],
        values: &mut [Value],
    ) -> Result<()> {
        self.decode(key, value, |column| wanted[column], values)
    }

    /// Those of the stored values that [`Self::decode_wanted`] uses.
    #[inline]
    pub fn stored_columns(&self, wanted: &[bool]) -> Columns {
        let mut columns = Columns::NONE;
        for (position, _) in self.stored.iter().enumerate().filter(|it| wanted[*it.1]) {
            columns = columns.with(position);
        }
        if self.stored.iter().all(|&it| wanted[it]) { Columns::ALL } else { columns }
    }

    /// The values in which two stored rows of any table differ. One that is lacking differs from all.
    pub fn compare_rows(mut one: &[u8], mut other: &[u8]) -> Columns {
        fn next<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
            let whole = *rest;
            (whole.is_empty() || row::skip(rest).is_ok())
                .then(|| &whole[..whole.len() - rest.len()])
        }
        let (mut changed, mut position) = (Columns::NONE, 0);
        while one != other {
            match next(&mut one).zip(next(&mut other)) {
                Some((one, other)) if one == other => {}
                Some(_) => changed = changed.with(position),
                None => return Columns::ALL,
            }
            position += 1;
        }
        changed
    }

    /// How runs should group the keys of `path`: by all but the last column if they are unique, and
    /// otherwise by the indexed values, which many rows may share.
    pub fn prefixer(&self, path: Path) -> Option<Prefixer> {
        let columns = self.columns_of(path);
        let shared = &columns[..columns.len().saturating_sub(self.is_unique(path).into())];
        let types = Vec::from_iter(shared.iter().map(|&column| self.columns[column].declared.base));
        let length = move |whole: &[u8]| {
            let mut rest = whole;
            let is_row = types.iter().all(|&base| key::decode(base, &mut rest).is_ok());
            if is_row { whole.len() - rest.len() } else { 1 }
        };
        (!shared.is_empty()).then(|| Arc::new(length) as Prefixer)
    }

    /// The key of the row that an entry of `index` leads to.
    pub fn row_key_in<'a>(
        &self,
        index: &Index,
        mut key: &'a [u8],
        value: &'a [u8],
    ) -> Result<&'a [u8]> {
        if !value.is_empty() {
            return Ok(value);
        }
        for &column in &index.columns {
            key::decode(self.columns[column].declared.base, &mut key)?;
        }
        for part in &index.expressions {
            key::decode(part.bound.base(), &mut key)?;
        }
        Ok(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_rows_are_compared_value_by_value() {
        let stored = |values: &[Value]| {
            let mut bytes = Vec::new();
            values.iter().for_each(|it| row::encode(it, &mut bytes));
            bytes
        };
        let (mut values, only) = (vec![Value::Int(1); 40], |at| Columns::NONE.with(at));
        values[1] = Value::text("code");
        let old = stored(&values);
        assert_eq!(Table::compare_rows(&old, &old), Columns::NONE);
        for (at, value) in
            [(0, Value::Int(1 << 40)), (1, Value::Null), (2, Value::text("x")), (39, Value::Int(2))]
        {
            let mut new = values.clone();
            new[at] = value;
            assert_eq!(Table::compare_rows(&old, &stored(&new)), only(at));
        }
        assert_eq!(Table::compare_rows(&stored(&values[..2]), &stored(&values[..3])), only(2));
        assert_eq!(Table::compare_rows(&old, &old[..3]), Columns::ALL);
    }
}
