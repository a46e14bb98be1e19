//! Pulls rows from a plan's nodes.

use std::cmp::Ordering;
use std::ops::Range;

use conclave_types::{HashMap, HashSet};
use conclave_value::{Interval, Type, Value};
use futures::future::BoxFuture;

use super::copy::CopyState;
use super::copy::next_of_copy;
use super::group::Groups;
use super::group::next_group;
use super::join::JoinState;
use super::join::next_of_join;
use super::recursion::RecursionState;
use super::recursion::next_of_recursion;
use super::scan::ScanState;
use super::scan::next_of_scan;
use super::window::WindowState;
use super::window::next_of_window;
use crate::execute::{Executor, Frame, RowStore};
use crate::memory::Charge;
use crate::plan::{Call, Expression, Limit, Node, Series, Slot, Sort, SortKey};
use crate::stop::{Flow, fail};

/// How far a node has got. It is kept apart from the plan, which is shared and never changes.
#[derive(Default)]
pub(crate) enum Cursor {
    #[default]
    Fresh,
    Done,
    /// The number of rows given so far.
    At(usize),
    Scan(Box<ScanState>),
    Series(Box<[Value; 3]>),
    Unnest(Box<(Vec<Value>, usize)>),
    Stored(Box<(RowStore, usize)>),
    Copy(Box<CopyState>),
    Join(Box<JoinState>),
    Groups(Box<Groups>),
    Window(Box<WindowState>),
    Recursion(Box<RecursionState>),
    Sorted(Box<(std::vec::IntoIter<Vec<Value>>, Charge)>),
    Distinct(Box<(Cursor, HashSet<Vec<Value>>, Charge)>),
    /// The input's cursor, and how many rows are left or which branch it is in.
    Counted(Box<(Cursor, u64)>),
    Match(Box<(Cursor, HashMap<Vec<Value>, usize>, Charge)>),
}

/// The state in `cursor`, which is made by `open` if the cursor is fresh.
macro_rules! state {
    ($cursor:ident, $variant:ident, $open:expr) => {{
        if let Cursor::Fresh = $cursor {
            *$cursor = Cursor::$variant(Box::new($open));
        }
        let Cursor::$variant(state) = $cursor else { unreachable!("a cursor of another node") };
        &mut **state
    }};
}
pub(super) use state;

fn next_of_other<'s>(
    executor: &'s mut Executor<'_>,
    node: &'s Node,
    cursor: &'s mut Cursor,
    frame: &'s mut Frame,
) -> BoxFuture<'s, Flow<bool>> {
    match node {
        Node::Once | Node::Scan(_) => unreachable!("they need no box"),
        Node::Values { rows, slots } => {
            Box::pin(next_of_values(executor, rows, slots, cursor, frame))
        }
        Node::Series(series) => Box::pin(next_of_series(executor, series, cursor, frame)),
        Node::Unnest(unnest) => Box::pin(super::unnest::next(executor, unnest, cursor, frame)),
        Node::Routine { call, slots } => {
            Box::pin(next_of_routine(executor, call, slots, cursor, frame))
        }
        Node::Prelude { position, slots } => Box::pin(async move {
            let row = frame.preludes[*position].get(cursor.step()).map(<[Value]>::to_vec);
            Ok(row.map(|row| frame.restore(slots.clone(), &row)).is_some())
        }),
        Node::CopyIn(copy) => Box::pin(next_of_copy(executor, copy, cursor, frame)),
        Node::Filter { input, conditions } => Box::pin(async move {
            while cursor.next(input, executor, frame).await? {
                if executor.all_hold(conditions, frame).await? {
                    return Ok(true);
                }
            }
            Ok(false)
        }),
        Node::Project { input, assignments, .. } => Box::pin(async move {
            let has_row = cursor.next(input, executor, frame).await?;
            for (slot, value) in if has_row { &assignments[..] } else { &[] } {
                frame.slots[*slot] = executor.value(value, frame).await?;
            }
            Ok(has_row)
        }),
        Node::Join(join) => Box::pin(next_of_join(executor, join, cursor, frame)),
        Node::Aggregate(grouping) => Box::pin(next_group(executor, grouping, cursor, frame)),
        Node::Window(window) => Box::pin(next_of_window(executor, window, cursor, frame)),
        Node::Recursion(recursion) => {
            Box::pin(next_of_recursion(executor, recursion, cursor, frame))
        }
        Node::Sort(sort) => Box::pin(next_sorted(executor, sort, cursor, frame)),
        Node::Distinct { input, keys } => {
            Box::pin(next_distinct(executor, input, keys, cursor, frame))
        }
        Node::Limit { input, limit } => {
            Box::pin(next_limited(executor, input, limit, cursor, frame))
        }
        Node::Append(branches) => Box::pin(async move {
            let (inner, position) = state!(cursor, Counted, Default::default());
            while let Some(branch) = branches.get(*position as usize) {
                if inner.next(branch, executor, frame).await? {
                    return Ok(true);
                }
                (*inner, *position) = (Cursor::Fresh, *position + 1);
            }
            Ok(false)
        }),
        Node::Match { sides, slots, keeps_matches, all } => {
            Box::pin(next_matched(executor, sides, slots, (*keeps_matches, *all), cursor, frame))
        }
    }
}

async fn next_of_values(
    executor: &mut Executor<'_>,
    rows: &[Vec<Expression>],
    slots: &Range<Slot>,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let Some(row) = rows.get(cursor.step()) else { return Ok(false) };
    for (slot, value) in slots.clone().zip(row) {
        frame.slots[slot] = executor.value(value, frame).await?;
    }
    Ok(true)
}

async fn next_of_series(
    executor: &mut Executor<'_>,
    series: &Series,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let [current, stop, step] = state!(cursor, Series, {
        let bounds = executor.values(&series.bounds, frame).await?;
        <[Value; 3]>::try_from(bounds).expect("there are three")
    });
    if current.is_null() || stop.is_null() || step.is_null() {
        return Ok(false);
    }
    let zero = match step {
        Value::Int(_) => Value::Int(0),
        Value::Interval(_) => Value::Interval(Interval::default()),
        _ => Value::from_text(Type::Numeric, "0", &executor.work.context)?,
    };
    match (*step).cmp(&zero) {
        Ordering::Equal => fail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero"),
        direction if (*current).cmp(stop) == direction => return Ok(false),
        _ => {}
    }
    frame.restore(series.slot.., &[current.clone(), step.clone()]);
    // A value that the type cannot hold is beyond the stop.
    *current = series.successor.evaluate(&frame.slots, &executor.work.context).unwrap_or_default();
    Ok(true)
}

async fn next_of_routine(
    executor: &mut Executor<'_>,
    call: &Call,
    slots: &Range<Slot>,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (rows, position) = state!(cursor, Stored, {
        let mut rows = RowStore::default();
        (executor.caller)(executor, call.routine, &call.arguments, frame, &mut rows).await?;
        (rows, 0)
    });
    *position += 1;
    Ok(rows.get(*position - 1).map(|row| frame.restore(slots.clone(), row)).is_some())
}

/// The limit's count, if it has one, and its offset.
pub(super) async fn limit_of(
    executor: &mut Executor<'_>,
    limit: &Limit,
    frame: &mut Frame,
) -> Flow<(Option<u64>, u64)> {
    let count = executor.value(&limit.count, frame).await?.as_int().map(u64::try_from).transpose();
    let offset = u64::try_from(executor.value(&limit.offset, frame).await?.as_int().unwrap_or(0));
    match (count, offset) {
        (Ok(count), Ok(offset)) => Ok((count, offset)),
        (_, Err(_)) => {
            fail!(INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE, "OFFSET must not be negative")
        }
        (Err(_), _) => fail!(INVALID_ROW_COUNT_IN_LIMIT_CLAUSE, "LIMIT must not be negative"),
    }
}

/// How many rows of its input a limit can need.
pub(super) async fn rows_needed(
    executor: &mut Executor<'_>,
    limit: Option<&Limit>,
    frame: &mut Frame,
) -> Flow<Option<usize>> {
    let Some(limit) = limit else { return Ok(None) };
    let (count, offset) = limit_of(executor, limit, frame).await?;
    Ok(count.and_then(|count| usize::try_from(count + offset).ok()))
}

async fn next_limited(
    executor: &mut Executor<'_>,
    input: &Node,
    limit: &Limit,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (inner, left) = state!(cursor, Counted, {
        let (count, mut offset) = limit_of(executor, limit, frame).await?;
        let mut inner = Cursor::Fresh;
        while offset > 0 && count != Some(0) && inner.next(input, executor, frame).await? {
            offset -= 1;
        }
        (inner, count.unwrap_or(u64::MAX))
    });
    let Some(rest) = left.checked_sub(1) else { return Ok(false) };
    *left = rest;
    inner.next(input, executor, frame).await
}

async fn next_sorted(
    executor: &mut Executor<'_>,
    sort: &Sort,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (rows, _) = state!(cursor, Sorted, Box::pin(sort_input(executor, sort, frame)).await?);
    let restore =
        |row: Vec<_>| frame.restore(sort.carried.iter().copied(), &row[sort.keys.len()..]);
    Ok(rows.next().map(restore).is_some())
}

/// Each row is its keys, and then the slots that are carried.
async fn sort_input(
    executor: &mut Executor<'_>,
    sort: &Sort,
    frame: &mut Frame,
) -> Flow<(std::vec::IntoIter<Vec<Value>>, Charge)> {
    let needed = rows_needed(executor, sort.limit.as_ref(), frame).await?.unwrap_or(usize::MAX);
    let (mut rows, mut charge, mut input) = (Vec::new(), Charge::default(), Cursor::Fresh);
    while input.next(&sort.input, executor, frame).await? {
        let mut row = Vec::with_capacity(sort.keys.len() + sort.carried.len());
        for key in &sort.keys {
            row.push(executor.value(&key.expression, frame).await?);
        }
        row.extend(frame.save(&sort.carried));
        charge.add_row(&row, executor.engine)?;
        rows.push(row);
        if rows.len() / 2 > needed.max(512) {
            sort_rows(executor, &mut rows, |a, b| compare(&sort.keys, a, b)).await?;
            rows.truncate(needed);
            charge = Charge::default();
            rows.iter().try_for_each(|row| charge.add_row(row, executor.engine))?;
        }
    }
    sort_rows(executor, &mut rows, |a, b| compare(&sort.keys, a, b)).await?;
    Ok((rows.into_iter(), charge))
}

/// A stable merge sort, which unlike the library's can pause.
pub(super) async fn sort_rows(
    executor: &mut Executor<'_>,
    rows: &mut Vec<Vec<Value>>,
    order: impl Fn(&Vec<Value>, &Vec<Value>) -> Ordering,
) -> Flow<()> {
    let mut run = 4096;
    for slice in rows.chunks_mut(run) {
        slice.sort_by(&order);
        if slice.len() == run {
            executor.pause().await?;
        }
    }
    while run < rows.len() {
        let mut merged = Vec::with_capacity(rows.len());
        for pair in rows.chunks_mut(2 * run) {
            let (mut left, mut right) = pair.split_at_mut(run.min(pair.len()));
            while let Some(next) = match (left.first(), right.first()) {
                (Some(a), Some(b)) if order(a, b).is_gt() => right.split_off_first_mut(),
                (Some(_), _) => left.split_off_first_mut(),
                (None, _) => right.split_off_first_mut(),
            } {
                merged.push(std::mem::take(next));
                executor.tick().await?;
            }
        }
        (*rows, run) = (merged, 2 * run);
    }
    Ok(())
}

async fn next_distinct(
    executor: &mut Executor<'_>,
    input: &Node,
    keys: &[Expression],
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (inner, seen, charge) = state!(cursor, Distinct, Default::default());
    while inner.next(input, executor, frame).await? {
        let key = executor.values(keys, frame).await?;
        if !seen.contains(&key) {
            charge.add_row(&key, executor.engine)?;
            return Ok(seen.insert(key));
        }
    }
    Ok(false)
}

async fn next_matched(
    executor: &mut Executor<'_>,
    [left, right]: &[Node; 2],
    slots: &Range<Slot>,
    (keeps_matches, all): (bool, bool),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let is_fresh = matches!(cursor, Cursor::Fresh);
    let (inner, counts, charge) = state!(cursor, Match, Default::default());
    let mut right_cursor = if is_fresh { Cursor::Fresh } else { Cursor::Done };
    while right_cursor.next(right, executor, frame).await? {
        let row = &frame.slots[slots.clone()];
        if !counts.contains_key(row) {
            charge.add_row(row, executor.engine)?;
        }
        *counts.entry(row.to_vec()).or_default() += 1;
    }
    while inner.next(left, executor, frame).await? {
        let row = &frame.slots[slots.clone()];
        let count = counts.get_mut(row).filter(|count| **count > 0);
        let is_kept = count.is_some() == keeps_matches;
        // Without ALL, the count is set so that no later copy of the row is kept.
        match count {
            Some(count) if all => *count -= 1,
            Some(count) if keeps_matches => *count = 0,
            None if !all && !keeps_matches => {
                charge.add_row(row, executor.engine)?;
                counts.insert(row.to_vec(), 1);
            }
            _ => {}
        }
        if is_kept {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Cursor {
    /// Writes the node's next row to its slots, or returns false if there is none.
    pub async fn next(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        match (node, &*self) {
            (_, Cursor::Done) => Ok(false),
            (Node::Once, _) => {
                *self = Cursor::Done;
                Ok(true)
            }
            (Node::Scan(scan), _) => next_of_scan(executor, scan, self, frame).await,
            _ => {
                executor.tick().await?;
                let has_row = next_of_other(executor, node, self, frame).await?;
                if !has_row {
                    *self = Cursor::Done;
                }
                Ok(has_row)
            }
        }
    }

    /// The position of the next row of a list, which is then passed.
    fn step(&mut self) -> usize {
        let position = if let Self::At(position) = self { *position } else { 0 };
        *self = Self::At(position + 1);
        position
    }
}

/// Compares rows that begin with the values of `keys`.
pub(super) fn compare(keys: &[SortKey], a: &[Value], b: &[Value]) -> Ordering {
    let mut orderings = keys.iter().zip(a.iter().zip(b)).map(|(key, (a, b))| {
        let is_reversed = if a.is_null() || b.is_null() { key.nulls_first } else { key.descending };
        if is_reversed { b.cmp(a) } else { a.cmp(b) }
    });
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}
