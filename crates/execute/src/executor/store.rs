//! Rows that are kept in memory.

use conclave_plan::memory::{Charge, size_of_values};
use conclave_value::{Result, Value};
use smallvec::SmallVec;

use crate::Engine;

/// Rows of one width.
#[derive(Default)]
pub struct RowStore {
    values: SmallVec<[Value; 4]>,
    width: usize,
    count: usize,
    charge: Charge,
}

impl RowStore {
    #[inline]
    pub fn len(&self) -> usize {
        self.count
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn bytes(&self) -> usize {
        self.charge.used()
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<&[Value]> {
        (position < self.count).then(|| &self.values[position * self.width..][..self.width])
    }

    #[inline]
    pub(crate) fn add_value(&mut self, value: Value) {
        self.values.push(value);
    }

    /// Makes a row of the values added since the last one.
    pub(crate) fn end_row(&mut self, engine: &Engine) -> Result<()> {
        let row = &self.values[self.count * self.width..];
        assert!(self.count == 0 || row.len() == self.width, "rows of different widths");
        (self.width, self.count) = (row.len(), self.count + 1);
        self.charge.add(size_of_values(row), engine)
    }

    /// Forgets the values of a row that an error left unfinished.
    pub(crate) fn drop_unfinished(&mut self) {
        self.values.truncate(self.count * self.width);
    }

    pub fn push(&mut self, row: impl IntoIterator<Item = Value>, engine: &Engine) -> Result<()> {
        self.values.extend(row);
        self.end_row(engine)
    }
}
