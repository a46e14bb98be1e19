//! Subqueries in expressions.

use conclave_types::HashSet;
use conclave_value::{Comparison, Context, Function, Result, Value};

use super::Cursor;
use crate::Engine;
use crate::execute::{Executor, Frame};
use crate::memory::Charge;
use crate::plan::{Expression, Operation, Subquery, SubqueryKind, Task};
use crate::stop::{Flow, fail};

/// A subquery's result.
pub(crate) enum Memo {
    Value(Value),
    Rows(Box<RowSet>),
}

#[derive(Default)]
pub(crate) struct RowSet {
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

pub(crate) async fn subquery(
    executor: &mut Executor<'_>,
    subquery: &Subquery,
    operands: &[Expression],
    frame: &mut Frame,
) -> Flow<Value> {
    let (tests, all) = match &subquery.kind {
        SubqueryKind::Quantified { tests, all } => (&tests[..], *all),
        _ => (&[][..], false),
    };
    let left = executor.values(&operands[..tests.len()], frame).await?;
    let position = memo(executor, subquery, frame).await?;
    let value = match &frame.memos[position].1 {
        Memo::Value(value) => value.clone(),
        Memo::Rows(rows) => rows.quantify(tests, all, &left, &executor.work.context)?,
    };
    if subquery.is_correlated {
        frame.memos.swap_remove(position);
    }
    Ok(value)
}

/// The values that `column IN (subquery)` allows.
pub(super) async fn members(
    executor: &mut Executor<'_>,
    condition: &Expression,
    frame: &mut Frame,
) -> Flow<Vec<Value>> {
    if let Operation::Task(task) = &condition.operation
        && let Task::Subquery(subquery) = &**task
        && let position = Box::pin(memo(executor, subquery, frame)).await?
        && let Memo::Rows(rows) = &frame.memos[position].1
    {
        return Ok(rows.without_nulls.iter().flatten().cloned().collect());
    }
    unreachable!("the access was made from a quantified subquery")
}

/// Runs the subquery unless the frame has its result, and returns where that is.
async fn memo(executor: &mut Executor<'_>, subquery: &Subquery, frame: &mut Frame) -> Flow<usize> {
    let address = std::ptr::from_ref(subquery).addr();
    if let Some(position) = frame.memos.iter().position(|(own, _)| *own == address) {
        return Ok(position);
    }
    let (query, mut cursor) = (&subquery.query, Cursor::Fresh);
    let (mut first, mut rows) = (None, RowSet::default());
    while cursor.next(&query.node, executor, frame).await? {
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
            SubqueryKind::Scalar => first = Some(executor.value(&query.outputs[0], frame).await?),
            SubqueryKind::Quantified { .. } => {
                let row = executor.values(&query.outputs, frame).await?;
                // A null array gives what one null element does.
                match row[0].items().filter(|_| subquery.is_array) {
                    None => rows.add(row, executor.engine)?,
                    Some(items) => items
                        .iter()
                        .try_for_each(|it| rows.add(vec![it.clone()], executor.engine))?,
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
