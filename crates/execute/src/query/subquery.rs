//! Subqueries in expressions.

use std::sync::Arc;

use conclave_plan::memory::{Charge, size_of_values};
use conclave_plan::plan::{Expression, Node, Subquery, SubqueryKind};
use conclave_plan::stop::{Flow, fail};
use conclave_types::HashMap;
use conclave_value::{Comparison, Function, Result, Value, key, row};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::sync::OnceCell;

use super::Cursor;
use super::spooled::SpoolState;
use crate::Engine;
use crate::executor::{Executor, Frame};
use crate::spill::{KeyTable, Record, hash, take_value};

/// A subquery's result, or what else a statement keeps for the next run of a node.
#[derive(Clone)]
pub enum Memo {
    Value(Value),
    Rows(Arc<RowSet>),
    Runs(Box<super::rescan::Runs>),
    Right(Arc<super::hash_join::Table>),
}

impl Frame {
    pub(super) fn memo_at(&mut self, address: usize) -> Option<&mut Memo> {
        self.memos.iter_mut().find(|it| it.0 == address).map(|it| &mut it.1)
    }

    pub(super) fn remember(&mut self, address: usize, memo: Memo) {
        self.memos.push((address, memo));
    }
}

impl Memo {
    /// What it has not paid for itself.
    pub(crate) fn unpaid_bytes(&self) -> usize {
        if let Self::Value(value) = self { value.memory_size() } else { 0 }
    }
}

/// What a long statement and its workers work out only once, by the addresses of its parts.
#[derive(Default)]
pub struct Shared {
    memos: Mutex<HashMap<usize, Arc<OnceCell<Memo>>>>,
    /// Each is at its start, and is copied for each use.
    pub(super) spools: Mutex<HashMap<usize, Arc<OnceCell<SpoolState>>>>,
    /// They may have subqueries of their own, whose addresses must not be reused.
    pub(super) plans: Mutex<HashMap<usize, Arc<Node>>>,
}

#[derive(Default)]
pub struct RowSet {
    without_nulls: KeyTable,
    with_nulls: KeyTable,
    charge: Charge,
}

fn key_of(values: &[Value]) -> Vec<u8> {
    let mut key = Vec::with_capacity(32);
    values.iter().for_each(|value| key::encode(value, &mut key));
    key
}

fn values_of(record: Record) -> SmallVec<[Value; 2]> {
    let mut payload = record.payload;
    std::iter::from_fn(|| (!payload.is_empty()).then(|| take_value(&mut payload))).collect()
}

impl RowSet {
    fn add(&mut self, row: Vec<Value>, engine: &Engine) -> Result<()> {
        let has_null = row.iter().any(Value::is_null);
        let (set, key) =
            (if has_null { &mut self.with_nulls } else { &mut self.without_nulls }, key_of(&row));
        if set.find(hash(&key), &key).is_some() {
            return Ok(());
        }
        let (before, mut payload) = (set.memory_bytes(), Vec::new());
        row.iter().for_each(|value| row::encode(value, &mut payload));
        set.insert(hash(&key), Record { key: &key, payload: &payload });
        self.charge.add(set.memory_bytes() - before, engine)
    }

    async fn quantify(
        &self,
        tests: &[&Function],
        all: bool,
        left: &[Value],
        executor: &mut Executor<'_>,
    ) -> Flow<Value> {
        let is_equality = tests.iter().all(|test| test.comparison() == Some(Comparison::Equal));
        let is_hashed = is_equality && !all && !left.iter().any(Value::is_null);
        if is_hashed
            && let key = key_of(left)
            && self.without_nulls.find(hash(&key), &key).is_some()
        {
            return Ok(Value::Bool(true));
        }
        let unsettled = if is_hashed { 0 } else { usize::MAX };
        let mut result = Value::Bool(all);
        for row in
            self.with_nulls.iter().chain(self.without_nulls.iter().take(unsettled)).map(values_of)
        {
            executor.note_copied(size_of_values(left));
            executor.tick().await?;
            let (mut holds, context) = (Some(true), &executor.work.context);
            for (test, (left, right)) in tests.iter().zip(left.iter().zip(row)) {
                holds = match (holds, test.call(&[left.clone(), right], context)?.as_bool()) {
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

pub async fn subquery(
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
    let own;
    let memo = match subquery.is_correlated {
        true => {
            own = run(executor, subquery, frame).await?;
            &own
        }
        false => memo(executor, subquery, frame).await?,
    };
    Ok(match memo {
        Memo::Value(value) => value.clone(),
        Memo::Rows(rows) => rows.quantify(tests, all, &left, executor).await?,
        Memo::Runs(_) | Memo::Right(_) => unreachable!("the address is that of a subquery"),
    })
}

/// The values that `(…) IN (subquery)` allows at one `place`. Each call gives the same rows, in the same order.
pub(super) async fn members(
    executor: &mut Executor<'_>,
    (condition, place): (&Expression, usize),
    frame: &mut Frame,
) -> Flow<Vec<Value>> {
    match memo(executor, condition.as_subquery().expect("it is one"), frame).await? {
        Memo::Rows(rows) => {
            Ok(rows.without_nulls.iter().map(|it| values_of(it).swap_remove(place)).collect())
        }
        _ => unreachable!("the access was made from a quantified subquery"),
    }
}

/// Runs the subquery unless the statement has its result.
async fn memo<'f>(
    executor: &mut Executor<'_>,
    subquery: &Subquery,
    frame: &'f mut Frame,
) -> Flow<&'f Memo> {
    let address = std::ptr::from_ref(subquery).addr();
    let position = frame.memos.iter().position(|(own, _)| *own == address);
    if position.is_none() {
        let cell =
            frame.shared.as_ref().map(|it| it.memos.lock().entry(address).or_default().clone());
        let running = Box::pin(run(executor, subquery, frame));
        let memo = match cell {
            Some(cell) => Box::pin(cell.get_or_try_init(|| running)).await?.clone(),
            None => running.await?,
        };
        frame.memos.push((address, memo));
    }
    Ok(&frame.memos[position.unwrap_or(frame.memos.len() - 1)].1)
}

async fn run(executor: &mut Executor<'_>, subquery: &Subquery, frame: &mut Frame) -> Flow<Memo> {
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
    Ok(match subquery.kind {
        SubqueryKind::Exists => Memo::Value(Value::Bool(first.is_some())),
        SubqueryKind::Scalar => Memo::Value(first.unwrap_or_default()),
        SubqueryKind::Quantified { .. } => Memo::Rows(Arc::new(rows)),
    })
}
