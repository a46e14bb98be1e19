//! The parts of expressions that may wait: subqueries, routines and volatile functions.

use std::sync::Arc;
use std::time::Duration;

use conclave_types::HashSet;
use conclave_value::{
    Comparison, Context, Function, Result, Value, for_each_element, timestamp_of,
};

use super::tape::Source;
use super::{Cursor, Executor, Frame, RowStore};
use crate::Engine;
use crate::configuration::Configuration;
use crate::memory::Charge;
use crate::plan::{Builtin, Expression, Operation, Subquery, SubqueryKind, Task};
use crate::stop::{Flow, fail, unsupported};

/// A subquery's result.
pub(super) enum Memo {
    Value(Value),
    Rows(Box<RowSet>),
}

#[derive(Default)]
pub(super) struct RowSet {
    without_nulls: HashSet<Vec<Value>>,
    with_nulls: HashSet<Vec<Value>>,
    charge: Charge,
}

impl RowSet {
    fn add(&mut self, row: Vec<Value>, engine: &Engine) -> Result<()> {
        let has_null = row.iter().any(Value::is_null);
        let set = if has_null { &mut self.with_nulls } else { &mut self.without_nulls };
        if !set.contains(&row) {
            self.charge.add_row(&row, engine)?;
            set.insert(row);
        }
        Ok(())
    }

    fn quantify(
        &self,
        tests: &[&Function],
        all: bool,
        left: &[Value],
        context: &Context,
    ) -> Result<Value> {
        let is_equality = tests.iter().all(|test| test.comparison() == Some(Comparison::Equal));
        let is_hashed = is_equality && !all && !left.iter().any(Value::is_null);
        if is_hashed && self.without_nulls.contains(left) {
            return Ok(Value::Bool(true));
        }
        let unsettled = if is_hashed { 0 } else { usize::MAX };
        let mut result = Value::Bool(all);
        for row in self.with_nulls.iter().chain(self.without_nulls.iter().take(unsettled)) {
            let mut holds = Some(true);
            for (test, (left, right)) in tests.iter().zip(left.iter().zip(row)) {
                holds = match (holds, test.call(&[left.clone(), right.clone()], context)?.as_bool())
                {
                    (Some(false), _) | (_, Some(false)) => Some(false),
                    (so_far, this) => so_far.and(this),
                };
            }
            match holds {
                Some(holds) if holds != all => return Ok(Value::Bool(holds)),
                Some(_) => {}
                // A single null settles it: no row can do better than "unknown".
                None if matches!(left, [Value::Null]) => return Ok(Value::Null),
                None => result = Value::Null,
            }
        }
        Ok(result)
    }
}

impl Executor<'_> {
    pub(super) async fn perform(
        &mut self,
        task: &Task,
        operands: &[Expression],
        frame: &mut Frame,
    ) -> Flow<Value> {
        match task {
            Task::Subquery(subquery) => Box::pin(self.subquery(subquery, operands, frame)).await,
            Task::Routine { id, .. } => {
                let mut rows = RowStore::default();
                self.call(*id, operands, frame, &mut rows).await?;
                Ok(rows.get(0).map_or(Value::Null, |row| row[0].clone()))
            }
            Task::Identity => {
                let name = self.value(&operands[0], frame).await?;
                self.next_value(name.as_str().unwrap_or_default(), false).await.map(Value::Int)
            }
            Task::Builtin(builtin) => {
                let arguments = self.values(operands, frame).await?;
                self.builtin(*builtin, &arguments).await
            }
        }
    }

    async fn subquery(
        &mut self,
        subquery: &Subquery,
        operands: &[Expression],
        frame: &mut Frame,
    ) -> Flow<Value> {
        let (tests, all) = match &subquery.kind {
            SubqueryKind::Quantified { tests, all } => (&tests[..], *all),
            _ => (&[][..], false),
        };
        let left = self.values(&operands[..tests.len()], frame).await?;
        let position = self.memo(subquery, frame).await?;
        let value = match &frame.memos[position].1 {
            Memo::Value(value) => value.clone(),
            Memo::Rows(rows) => rows.quantify(tests, all, &left, &self.work.context)?,
        };
        if subquery.is_correlated {
            frame.memos.swap_remove(position);
        }
        Ok(value)
    }

    /// The values that `column IN (subquery)` allows.
    pub(super) async fn members(
        &mut self,
        condition: &Expression,
        frame: &mut Frame,
    ) -> Flow<Vec<Value>> {
        if let Operation::Task(task) = &condition.operation
            && let Task::Subquery(subquery) = &**task
            && let position = Box::pin(self.memo(subquery, frame)).await?
            && let Memo::Rows(rows) = &frame.memos[position].1
        {
            return Ok(rows.without_nulls.iter().flatten().cloned().collect());
        }
        unreachable!("the access was made from a quantified subquery")
    }

    /// Runs the subquery unless the frame has its result, and returns where that is.
    async fn memo(&mut self, subquery: &Subquery, frame: &mut Frame) -> Flow<usize> {
        let address = std::ptr::from_ref(subquery).addr();
        if let Some(position) = frame.memos.iter().position(|(own, _)| *own == address) {
            return Ok(position);
        }
        let (query, mut cursor) = (&subquery.query, Cursor::Fresh);
        let (mut first, mut rows) = (None, RowSet::default());
        while self.next(&query.node, &mut cursor, frame).await? {
            match &subquery.kind {
                SubqueryKind::Exists => {
                    first = Some(Value::Null);
                    break;
                }
                SubqueryKind::Scalar if first.is_some() => {
                    fail!(
                        CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression"
                    )
                }
                SubqueryKind::Scalar => first = Some(self.value(&query.outputs[0], frame).await?),
                SubqueryKind::Quantified { .. } => {
                    let row = self.values(&query.outputs, frame).await?;
                    let (engine, context) = (self.engine, &self.work.context);
                    // A null array gives what one null element does.
                    match subquery.element.as_ref().zip(row[0].as_str()) {
                        None => rows.add(row, engine)?,
                        Some(((base, element), text)) => {
                            for_each_element(text, *base, context, |value| {
                                rows.add(vec![element.evaluate(&[value], context)?], engine)
                            })?
                        }
                    }
                }
            }
        }
        let memo = match subquery.kind {
            SubqueryKind::Exists => Memo::Value(Value::Bool(first.is_some())),
            SubqueryKind::Scalar => Memo::Value(first.unwrap_or_default()),
            SubqueryKind::Quantified { .. } => Memo::Rows(Box::new(rows)),
        };
        frame.memos.push((address, memo));
        Ok(frame.memos.len() - 1)
    }

    pub(crate) fn random(&mut self) -> u64 {
        let (draws, runtime) = (&mut self.work.tape.draws, self.engine.runtime());
        let repeated = draws.repeat(Source::Random);
        repeated
            .unwrap_or_else(|| draws.record(Source::Random, runtime.random().cast_signed()))
            .cast_unsigned()
    }

    async fn builtin(&mut self, builtin: Builtin, arguments: &[Value]) -> Flow<Value> {
        if arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        let text = |position: usize| arguments[position].as_str().unwrap_or_default();
        Ok(match builtin {
            Builtin::Random => Value::Float((self.random() >> 11) as f64 / (1u64 << 53) as f64),
            Builtin::RandomUuid => {
                let mut bytes =
                    (u128::from(self.random()) << 64 | u128::from(self.random())).to_be_bytes();
                (bytes[6], bytes[8]) = (bytes[6] & 0x0f | 0x40, bytes[8] & 0x3f | 0x80);
                Value::Uuid(bytes)
            }
            Builtin::Clock => {
                let (draws, now) =
                    (&mut self.work.tape.draws, timestamp_of(self.engine.runtime().wall_clock()));
                Value::TimestampTz(
                    draws.repeat(Source::Clock).unwrap_or_else(|| draws.record(Source::Clock, now)),
                )
            }
            Builtin::Sleep => {
                if let (Value::Float(seconds), false) =
                    (&arguments[0], self.work.answers.is_replaying())
                {
                    // No page is kept from others meanwhile.
                    self.work.transaction.confirm().await?;
                    let span = Duration::try_from_secs_f64(seconds.min(1e9)).unwrap_or_default();
                    Box::pin(self.sleep(span)).await?;
                }
                Value::text("")
            }
            Builtin::NextValue => Value::Int(self.next_value(text(0), true).await?),
            Builtin::CurrentValue => Value::Int(self.current_value(Some(text(0)))?),
            Builtin::LastValue => Value::Int(self.current_value(None)?),
            Builtin::SetValue => {
                let (value, is_called) = (
                    arguments[1].as_int().unwrap_or(0),
                    arguments.get(2).is_none_or(Value::is_true),
                );
                Value::Int(Box::pin(self.set_value(text(0), value, is_called)).await?)
            }
            Builtin::SerialSequence => self.serial_sequence(text(0), text(1))?,
            Builtin::CurrentSetting | Builtin::SetSetting => {
                self.identity()?;
                if builtin == Builtin::SetSetting {
                    self.set_parameter(
                        &text(0).to_lowercase(),
                        Some(text(1)),
                        arguments[2].is_true(),
                    )?;
                }
                match self.work.configuration.show(&text(0).to_lowercase()) {
                    Err(_) if arguments.get(1).is_some_and(Value::is_true) => Value::Null,
                    shown => Value::text(shown?.1),
                }
            }
            Builtin::CurrentUser => match &self.work.configuration.role {
                None => Value::text(&*self.identity()?.user.name),
                Some(name)
                    if self.role.is_some()
                        || self.catalog().role(name).is_some_and(|role| role.is_superuser) =>
                {
                    Value::text(&**name)
                }
                // Routines have no owner whose name could be given.
                Some(_) => unsupported!("current_user in a SECURITY DEFINER routine"),
            },
            Builtin::SessionUser => Value::text(&*self.identity()?.user.name),
            Builtin::CurrentDatabase => Value::text(&*self.identity()?.database),
        })
    }

    /// `SET`, or `RESET` if there is no value.
    pub(crate) fn set_parameter(
        &mut self,
        name: &str,
        value: Option<&str>,
        is_local: bool,
    ) -> Flow<()> {
        let identity = self.identity()?;
        let changed = |before: &Configuration| -> Result<_> {
            let mut after = before.clone();
            match value {
                Some(value) => after.set(name, value, &identity.user)?,
                None => after.reset(name, &identity.startup, &identity.user)?,
            }
            Ok(Arc::new(after))
        };
        let work = &mut *self.work;
        let (current, before) =
            (&work.configuration, work.lasting.as_ref().unwrap_or(&work.configuration));
        let (current, lasting) = match name {
            // The one is for this transaction only, and the other for those after it.
            "default_transaction_read_only" if !is_local => {
                let mut after = Configuration::clone(&*changed(current)?);
                after.is_read_only = current.is_read_only;
                (Arc::new(after), changed(before)?)
            }
            _ if is_local || name == "transaction_read_only" => (changed(current)?, before.clone()),
            _ => (changed(current)?, changed(before)?),
        };
        work.configure(current, Some(lasting));
        Ok(())
    }
}
