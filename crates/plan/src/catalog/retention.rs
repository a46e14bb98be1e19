//! A table's retention: the column by which its rows expire, and the least value that it keeps.
//!
//! No row outlives one that it refers to. For that a child is no newer than its parent, which is checked with
//! its foreign key, and its table's horizon is no lower than the parent's, which is checked here.

use conclave_transaction::{Horizons, RowAge};
use conclave_value::{Context, Result, Type, Value};
use serde::{Deserialize, Serialize};

use super::{Catalog, ForeignKey, Table};
use crate::stop::{error, fail, unsupported};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    pub column: usize,
    /// It only rises.
    pub horizon: RowAge,
}

/// What ages count, for a column of this type. `None` if it cannot give any.
fn unit_of(base: Type) -> Option<Type> {
    match base {
        Type::Int2 | Type::Int4 | Type::Int8 => Some(Type::Int8),
        Type::Date | Type::Timestamp | Type::TimestampTz => Some(base),
        _ => None,
    }
}

pub fn age_of_value(value: &Value) -> Option<RowAge> {
    match *value {
        Value::Int(age) | Value::Timestamp(age) | Value::TimestampTz(age) => Some(RowAge(age)),
        Value::Date(day) => Some(RowAge(day.into())),
        _ => None,
    }
}

impl Table {
    /// That of all its trees, if they are aged.
    #[inline]
    pub fn horizon(&self) -> Option<RowAge> {
        self.retention.map(|it| it.horizon)
    }

    /// What the row and its index entries are stored with. A null, which no stored row has, is the oldest.
    #[inline]
    pub fn age_of(&self, row: &[Value]) -> Option<RowAge> {
        self.retention.map(|it| age_of_value(&row[it.column]).unwrap_or(RowAge::OLDEST))
    }

    /// The value of `retain_from`, if that has been set.
    pub fn retained_from(&self) -> Option<Value> {
        let Retention { column, horizon } =
            self.retention.filter(|it| it.horizon > RowAge::OLDEST)?;
        Some(match self.columns[column].declared.base {
            Type::Date => Value::Date(horizon.0.try_into().ok()?),
            Type::Timestamp => Value::Timestamp(horizon.0),
            Type::TimestampTz => Value::TimestampTz(horizon.0),
            _ => Value::Int(horizon.0),
        })
    }

    /// As `pg_class.reloptions` has them.
    pub fn options(&self) -> Option<Vec<String>> {
        let column = self.retention.map(|it| &self.columns[it.column].name);
        let from = self.retained_from().map(|it| it.to_text(&Context::default()));
        let all = [
            column.map(|it| format!("retention_column={it}")),
            from.map(|it| format!("retain_from={it}")),
            self.publishing.retires_silently.then(|| "retire_silently=true".to_owned()),
        ];
        Some(Vec::from_iter(all.into_iter().flatten())).filter(|it| !it.is_empty())
    }

    /// A row that would be gone at once is refused, so that nobody takes it for stored.
    #[inline]
    pub fn check_age(&self, row: &[Value], context: &Context) -> Result<()> {
        if self.age_of(row) >= self.horizon() {
            return Ok(());
        }
        let (name, from) =
            (&self.name, self.retained_from().unwrap_or(Value::Null).to_text(context));
        let error = error!(
            CHECK_VIOLATION,
            "new row for relation \"{name}\" is below its retain_from, {from}"
        );
        Err(self.named_in(error))
    }

    /// A row keeps its age, on which its index entries and its children rely.
    #[inline]
    pub fn check_same_age(&self, old: &[Value], new: &[Value]) -> Result<()> {
        let Some(retention) = self.retention.filter(|_| self.age_of(old) != self.age_of(new))
        else {
            return Ok(());
        };
        let column = &self.columns[retention.column].name;
        let error =
            error!(FEATURE_NOT_SUPPORTED, "the retention column \"{column}\" cannot be updated");
        Err(self.named_in(error))
    }

    fn unit_of_ages(&self) -> Option<Type> {
        unit_of(self.columns.get(self.retention?.column)?.declared.base)
    }

    pub(super) fn validate_retention(&self) -> Result<()> {
        let Some(Retention { column, .. }) = self.retention else { return Ok(()) };
        let Some(column) = self.columns.get(column) else {
            fail!(DATA_CORRUPTED, "table {} lacks its retention column", self.name);
        };
        let name = &column.name;
        if self.is_temporary() {
            unsupported!("a retention column in a temporary table");
        } else if column.is_dropped {
            fail!(DEPENDENT_OBJECTS_STILL_EXIST, "cannot drop the retention column \"{name}\"");
        } else if self.unit_of_ages().is_none() {
            fail!(
                DATATYPE_MISMATCH,
                "the retention column \"{name}\" must be a timestamp, a date or an integer"
            );
        } else if !column.not_null {
            fail!(INVALID_TABLE_DEFINITION, "the retention column \"{name}\" must be NOT NULL");
        }
        Ok(())
    }
}

impl Catalog {
    /// Whoever goes by one has used its table, and so depends on that anyway.
    #[inline]
    pub fn horizons(&self) -> &Horizons {
        &self.contents.horizons
    }

    /// Fails if, with this definition of the table, some row could outlive its parent.
    pub fn admit_retention(&self, table: &Table) -> Result<()> {
        table.validate_retention()?;
        for key in &table.foreign_keys {
            // A parent that is being replaced is missing for the moment, and is judged when it is put back.
            match key.parent == table.name {
                true => admit_reference(table, key, table)?,
                false => {
                    self.table(&key.parent).map_or(Ok(()), |it| admit_reference(table, key, it))?
                }
            }
        }
        let referrers = table.retention.map_or(&[][..], |_| self.referrers(table));
        let mut others = referrers.iter().filter(|it| it.child.oid != table.oid);
        others.try_for_each(|it| admit_reference(&it.child, it.key(), table))
    }
}

fn admit_reference(child: &Table, key: &ForeignKey, parent: &Table) -> Result<()> {
    let (name, from, to) = (&key.name, &child.name, &parent.name);
    let remedy = match parent.unit_of_ages() {
        Some(unit) if child.unit_of_ages() != Some(unit) => {
            "Give it a retention column of the same type first."
        }
        Some(_) if child.horizon() < parent.horizon() => {
            "Raise its retain_from at least as far first."
        }
        _ => return Ok(()),
    };
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "rows of \"{from}\" would outlive those of \"{to}\" that they refer to"
    );
    Err(error.with_detail(format!("Table \"{from}\" has the foreign key \"{name}\". {remedy}")))
}
