//! Calls of the functions that concern the feed.

use conclave_value::{Result, Type, choose_overload};

use super::Binder;
use super::call::Called;
use crate::plan::{Body, Builtin, Expression, ListSource, Operation, Slot, Task};
use crate::replication::FeedFunction;
use crate::stop::unsupported;

impl FeedFunction {
    pub(super) fn named(name: &str) -> Option<Self> {
        Some(match name {
            "pg_current_wal_lsn" | "pg_current_wal_flush_lsn" | "pg_current_wal_insert_lsn" => {
                Self::CurrentLsn
            }
            "pg_current_xact_id" | "txid_current" => Self::TransactionId,
            "pg_xact_status" | "txid_status" => Self::TransactionStatus,
            "pg_create_logical_replication_slot" => Self::CreateSlot,
            "pg_drop_replication_slot" => Self::DropSlot,
            "pg_replication_slot_advance" => Self::AdvanceSlot,
            _ => return None,
        })
    }
}

impl Binder<'_> {
    /// Whether a value is made from the transaction's identifier, and not just by a routine that is given that.
    pub(super) fn has_identifier(&self, value: &Expression) -> bool {
        let any = |all: &[Expression]| all.iter().any(|it| self.has_identifier(it));
        match &value.operation {
            Operation::Task(task) => {
                matches!(**task, Task::Builtin(Builtin::Feed(FeedFunction::TransactionId)))
                    || value.as_subquery().is_some_and(|it| any(&it.query.outputs))
            }
            _ => {
                value.as_slot().is_some_and(|it| self.identifier_slots.contains(&it))
                    || any(&value.operands)
            }
        }
    }

    /// The slot will hold what is made from these values.
    pub(super) fn note_identifier<'e>(
        &mut self,
        slot: Slot,
        values: impl IntoIterator<Item = &'e Expression>,
    ) {
        if values.into_iter().any(|it| self.has_identifier(it)) {
            self.identifier_slots.insert(slot);
        }
    }

    pub(super) fn shows_identifier(&self, body: &Body) -> bool {
        let results = match body {
            Body::Query(query) | Body::CopyOut(query, _) => &query.outputs,
            Body::Modify(modify) => &modify.returning,
            _ => return false,
        };
        results.iter().any(|it| self.has_identifier(it))
    }

    pub(super) fn feed_function(
        &mut self,
        name: &str,
        function: FeedFunction,
        mut arguments: Vec<Expression>,
    ) -> Result<Called> {
        use Type::{Array, Int8, Lsn, Name, Record, Void};
        // With the second column of those that give a row.
        let (parameters, result, column): (&[_], _, _) = match function {
            FeedFunction::CurrentLsn => (&[], Lsn, None),
            FeedFunction::TransactionId => (&[], Int8, None),
            FeedFunction::TransactionStatus => (&[Int8], Type::Text, None),
            FeedFunction::CreateSlot => (&[Name, Name], Array(&Record), Some("lsn")),
            FeedFunction::DropSlot => (&[Name], Void, None),
            FeedFunction::AdvanceSlot => (&[Name, Lsn], Array(&Record), Some("end_lsn")),
        };
        if choose_overload(&[parameters], &Vec::from_iter(arguments.iter().map(Expression::base)))
            .is_err()
        {
            unsupported!("this form of the function {name}");
        }
        if name == "pg_xact_status" && arguments[0].base() == Type::Unknown {
            let base = self.as_stored(Type::Xid8);
            arguments = self.convert_all(arguments, &[base])?;
        }
        let arguments = self.convert_all(arguments, parameters)?;
        let value = self.task(Task::Builtin(Builtin::Feed(function)), arguments, result);
        if name == "pg_current_xact_id" {
            let base = self.as_stored(Type::Xid8);
            return self.widen(value, base).map(Called::Value);
        }
        let Some(column) = column else { return Ok(Called::Value(value)) };
        let columns = vec![("slot_name".into(), Name.into()), (column.into(), Lsn.into())];
        Ok(self.unnest(ListSource::Array(value), columns))
    }
}
