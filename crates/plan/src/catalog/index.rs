//! An index's definition, and how its entries are laid out.
//!
//! An entry leads to the row's key. In a unique index, and if none of the indexed values is null or nulls
//! count as equal, the entry's key is those values and its value is the row's key, so that one `get` checks
//! uniqueness. Otherwise the row's key follows the values in the entry's key.

use conclave_transaction::TreeId;
use conclave_value::{Context, Result, Value, key};
use serde::{Deserialize, Serialize};

use super::{Formula, Oid, encode_columns, has_null};

#[derive(Clone, Serialize, Deserialize)]
pub struct Index {
    pub oid: Oid,
    pub name: String,
    pub tree: TreeId,
    /// Empty if there are `expressions`.
    pub columns: Vec<usize>,
    /// All the parts of the key, if any is more than a column.
    pub expressions: Vec<Formula>,
    /// Those of `INCLUDE`. It has no copies of them, but is dropped with any. They are stored after the rest of the table.
    #[serde(skip)]
    pub included: Vec<usize>,
    /// Only the rows that meet it have entries.
    pub predicate: Option<Formula>,
    /// What was written after each part, such as ` DESC`. It is shown, and changes nothing.
    /// One more may follow: see [`Index::is_inverted`].
    pub remarks: Vec<String>,
    pub is_unique: bool,
    /// `NULLS NOT DISTINCT`. It is stored after the rest of the table, from level 6 on.
    #[serde(skip)]
    pub has_equal_nulls: bool,
    /// Made by a `UNIQUE` constraint, and dropped as one.
    pub is_constraint: bool,
}

impl Index {
    pub const INVERTED: &str = "gin";

    /// Such an index is only declared, so that a schema which has one can be moved in and out. It has
    /// `expressions`, and no entries.
    pub fn is_inverted(&self) -> bool {
        !self.expressions.is_empty() && self.remarks.len() > self.expressions.len()
    }

    #[inline]
    pub fn is_plain(&self) -> bool {
        self.expressions.is_empty() && self.predicate.is_none()
    }

    /// Whether a row's entry depends on this column.
    pub fn reads(&self, column: usize) -> bool {
        let mut formulas = self.expressions.iter().chain(&self.predicate);
        self.columns.contains(&column) || formulas.any(|formula| formula.reads(column))
    }

    /// Writes the key of a row's entry, and returns its value: not empty if the key must be unique.
    /// Returns nothing if the row has no entry.
    pub fn encode<'a>(
        &self,
        row: &[Value],
        row_key: &'a [u8],
        key: &mut Vec<u8>,
    ) -> Result<Option<&'a [u8]>> {
        if self.is_inverted() {
            return Ok(None);
        }
        // The formulas are immutable, so no context can matter.
        let evaluate = |formula: &Formula| formula.bound.evaluate(row, &Context::default());
        if self.predicate.as_ref().map(evaluate).transpose()?.is_some_and(|it| !it.is_true()) {
            return Ok(None);
        }
        encode_columns(&self.columns, row, key);
        let mut has_null = has_null(&self.columns, row);
        for value in self.expressions.iter().map(evaluate) {
            let value = value?;
            has_null |= value.is_null();
            key::encode(&value, key);
        }
        if self.is_unique && (!has_null || self.has_equal_nulls) {
            return Ok(Some(row_key));
        }
        key.extend_from_slice(row_key);
        Ok(Some(&[]))
    }
}
