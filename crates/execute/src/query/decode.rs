//! Decodes only as much of a stored row as a long scan needs.
//!
//! A comparison is made as soon as its columns are there, so most rows that fail one are left half
//! read. It cannot fail itself, so making it early changes no answer.

use conclave_plan::catalog::{Table, renew_labels};
use conclave_plan::plan::{Expression, Scan, Slot, has_enum};
use conclave_value::{Result, Type, Value, key, row};

const TESTS_MAX: usize = 32;

enum Step {
    OpaqueKey(Slot),
    Key(Slot, Type),
    /// With the value of rows that were written before the column was added, and the number of later columns.
    Take(Slot, Value, usize),
    /// Follows the step that takes a value with an enum in it.
    RenewLabels(Slot, Type),
    Skip,
    Test(usize),
}

pub(super) struct Decoder {
    steps: Vec<Step>,
    /// The positions in the filter of the conditions that are not among the steps.
    pub others: Vec<usize>,
}

impl Step {
    fn slot(&self) -> Option<Slot> {
        match *self {
            Self::OpaqueKey(slot) | Self::Key(slot, _) | Self::Take(slot, ..) => Some(slot),
            Self::RenewLabels(slot, _) => Some(slot),
            Self::Skip | Self::Test(_) => None,
        }
    }
}

impl Decoder {
    pub fn new(scan: &Scan) -> Self {
        let (table, mut steps) = (&scan.table, Vec::new());
        let through_last = |columns: &[usize]| {
            columns.iter().rposition(|&at| scan.wanted[at]).map_or(0, |last| last + 1)
        };
        if table.key.is_empty() && scan.wanted[table.columns.len()] {
            steps.push(Step::OpaqueKey(scan.base + table.columns.len()));
        }
        let keys = table.key[..through_last(&table.key)].iter();
        steps.extend(keys.map(|&at| Step::Key(scan.base + at, table.columns[at].declared.base)));
        for (&at, count) in table.stored[..through_last(&table.stored)].iter().zip(1..) {
            let (slot, column) = (scan.base + at, &table.columns[at]);
            steps.push(match scan.wanted[at] {
                true => Step::Take(slot, column.missing.clone(), table.stored.len() - count),
                false => Step::Skip,
            });
            if scan.wanted[at] && has_enum(column.declared.base, &|_| true) {
                steps.push(Step::RenewLabels(slot, column.declared.base));
            }
        }
        let mut others = Vec::new();
        for (position, condition) in scan.filter.iter().enumerate().rev() {
            let is_read =
                |step: &Step| step.slot().is_some_and(|slot| condition.reads_any(&[slot]));
            match position < TESTS_MAX && condition.is_test() {
                true => steps.insert(
                    steps.iter().rposition(is_read).map_or(0, |last| last + 1),
                    Step::Test(position),
                ),
                false => others.push(position),
            }
        }
        others.reverse();
        Self { steps, others }
    }

    /// Returns whether the row has passed the tests.
    #[inline]
    pub fn decode(
        &self,
        filter: &[Expression],
        (mut key, mut value): (&[u8], &[u8]),
        slots: &mut [Value],
    ) -> Result<bool> {
        for step in &self.steps {
            match step {
                Step::Take(slot, missing, _) if value.is_empty() => slots[*slot] = missing.clone(),
                Step::Take(slot, _, later) => {
                    row::decode_into(&mut value, &mut slots[*slot])?;
                    Table::refuse_stray_age(value, *later)?;
                }
                Step::RenewLabels(slot, base) => renew_labels(&mut slots[*slot], *base)?,
                Step::Skip if value.is_empty() => {}
                Step::Skip => row::skip(&mut value)?,
                Step::Key(slot, base) => slots[*slot] = key::decode(*base, &mut key)?,
                Step::OpaqueKey(slot) => slots[*slot] = Value::Bytes(key.into()),
                Step::Test(position) if !filter[*position].test(slots) => return Ok(false),
                Step::Test(_) => {}
            }
        }
        Ok(true)
    }
}
