//! Pulls rows from a plan's nodes.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use conclave_plan::plan::{Call, Expression, Limit, Method, Node, Series, Slot};
use conclave_plan::stop::{Flow, fail};
use conclave_value::{Interval, Type, Value};
use futures::future::{BoxFuture, Either};

use super::adaptive::{AdaptiveState, next_of_adaptive};
use super::copy::{CopyState, next_of_copy};
use super::group::{Groups, next_group};
use super::hash_group::{GroupTable, Partial};
use super::hash_join::{HashState, next_match, next_of_hash};
use super::join::{LoopState, next_of_loop};
use super::parallel::Gather;
use super::recursion::{RecursionState, next_of_recursion};
use super::rescan::{RescanState, next_of_rescan};
use super::returned::read_returned;
use super::scan::{ScanState, find_point, locks_as_it_reads, next_of_scan};
use super::sort::{Sorted, next_sorted};
use super::spooled::{SpoolState, next_spooled};
use super::window::{WindowState, next_of_window};
use crate::executor::{Executor, Frame, MostlyReady, RowStore};
use crate::routine::{Paused, call_for_rows};
use crate::spill;
use crate::spill::{Pool, Reader, Record, Spool};

/// How far a node has got. It is kept apart from the plan, which is shared and never changes.
#[derive(Default)]
pub enum Cursor {
    #[default]
    Fresh,
    Done,
    /// The number of rows given so far.
    At(usize),
    Scan(Box<ScanState>),
    Series(Box<[Value; 3]>),
    Unnest(Box<(Vec<Value>, usize, conclave_plan::memory::Charge)>),
    /// The rows of a function, how many have been given, and the rest of its call.
    Called(Box<(RowStore, usize, Option<Box<Paused>>)>),
    Spooled(Box<SpoolState>),
    Copy(Box<CopyState>),
    Loop(Box<LoopState>),
    Hash(Box<HashState>),
    Groups(Box<Groups>),
    Hashed(Box<GroupTable>),
    Partial(Box<Partial>),
    Window(Box<WindowState>),
    Recursion(Box<RecursionState>),
    Sorted(Box<Sorted>),
    Adaptive(Box<AdaptiveState>),
    Rescan(Box<RescanState>),
    /// The input's cursor, and how many rows are left or which branch it is in.
    Counted(Box<(Cursor, u64)>),
    /// In one branch only.
    Branch(Box<(Cursor, usize)>),
    Chain(Box<Chain>),

    // Rows that the node has already made. A filter shares its cursor with its input, so these are
    // never a node's own state: only its consumer's.
    Replay(Box<Replay>),
    Gather(Box<Gather>),
    Merged(Box<Sorted>),
}

/// The rows of each of these in turn, all of the same node.
pub struct Chain(VecDeque<Cursor>);

pub struct Replay {
    reader: Reader,
    slots: Arc<[Slot]>,
}

impl Chain {
    pub fn first(&mut self) -> Option<&mut Cursor> {
        self.0.front_mut()
    }
}

impl Replay {
    pub fn new(rows: Spool, slots: Arc<[Slot]>) -> Self {
        Self { reader: rows.into_reader(), slots }
    }

    pub(crate) fn with_rows(&self, rows: Spool) -> Self {
        Self::new(rows, self.slots.clone())
    }

    /// A cursor for the one row that is in the slots now.
    pub(crate) fn of_current(slots: &[Slot], frame: &Frame, pool: &Pool) -> Flow<Cursor> {
        let (mut rows, mut payload) = (Spool::default(), Vec::new());
        spill::pack(slots, &frame.slots, &mut payload);
        rows.push(Record { key: &[], payload: &payload }, pool)?;
        Ok(Self::new(rows, slots.into()).into_cursor())
    }

    pub(crate) fn into_cursor(self) -> Cursor {
        Cursor::Replay(Box::new(self))
    }

    #[inline]
    pub(crate) fn try_next(&mut self, frame: &mut Frame) -> bool {
        let has_row = self.reader.try_advance();
        if has_row {
            spill::unpack(&self.slots, self.reader.record().payload, &mut frame.slots);
        }
        has_row
    }

    pub async fn next(&mut self, frame: &mut Frame) -> Flow<bool> {
        let has_row = self.reader.advance().await?;
        if has_row {
            spill::unpack(&self.slots, self.reader.record().payload, &mut frame.slots);
        }
        Ok(has_row)
    }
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
    match cursor {
        Cursor::Chain(_) => return Box::pin(next_of_chain(executor, node, cursor, frame)),
        Cursor::Replay(rows) => return Box::pin(rows.next(frame)),
        Cursor::Gather(rows) => return Box::pin(rows.next(executor, frame)),
        Cursor::Merged(rows) => return Box::pin(rows.next(frame)),
        _ => {}
    }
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
        Node::Prelude { position, slots, .. } => {
            Box::pin(read_returned(executor, (*position, slots), cursor.step(), frame))
        }
        Node::Spooled { source, slots } => {
            Box::pin(next_spooled(executor, (source, slots), cursor, frame))
        }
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
            if has_row {
                executor
                    .assign(assignments.iter().map(|(slot, value)| (*slot, value)), frame)
                    .await?;
            }
            Ok(has_row)
        }),
        Node::Join(join) if join.method == Method::Loop => {
            Box::pin(next_of_loop(executor, join, cursor, frame))
        }
        Node::Join(join) => Box::pin(next_of_hash(executor, (node, join), cursor, frame)),
        Node::Matches { result, .. } => Box::pin(next_match(executor, *result, frame)),
        Node::Adaptive(query) => Box::pin(next_of_adaptive(executor, (node, query), cursor, frame)),
        Node::Rescan(rescan) => Box::pin(next_of_rescan(executor, rescan, cursor, frame)),
        Node::Aggregate(grouping) => {
            Box::pin(next_group(executor, (node, grouping), cursor, frame))
        }
        Node::Window(window) => Box::pin(next_of_window(executor, window, cursor, frame)),
        Node::Recursion(recursion) => {
            Box::pin(next_of_recursion(executor, recursion, cursor, frame))
        }
        Node::Sort(sort) => Box::pin(next_sorted(executor, sort, cursor, frame)),
        Node::Distinct { .. } => unreachable!("it is planned as a grouping"),
        Node::Limit { input, limit } => {
            Box::pin(next_limited(executor, input, limit, cursor, frame))
        }
        Node::Append(branches) => Box::pin(next_appended(executor, branches, cursor, frame)),
        Node::SetOperation { input, counts, keeps_matches, all } => {
            Box::pin(next_of_set(executor, input, *counts, (*keeps_matches, *all), cursor, frame))
        }
    }
}

async fn next_of_chain(
    executor: &mut Executor<'_>,
    node: &Node,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let Cursor::Chain(chain) = cursor else { unreachable!("it is a chain") };
    let parts = &mut chain.0;
    while let Some(part) = parts.front_mut() {
        if part.pull(node, executor, frame).await? {
            if parts.len() == 1 {
                *cursor = parts.pop_front().expect("there is one");
            }
            return Ok(true);
        }
        parts.pop_front();
    }
    Ok(false)
}

async fn next_appended(
    executor: &mut Executor<'_>,
    branches: &[Node],
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Cursor::Branch(branch) = cursor {
        return branch.0.next(&branches[branch.1], executor, frame).await;
    }
    let (inner, position) = state!(cursor, Counted, Default::default());
    while let Some(branch) = branches.get(*position as usize) {
        if inner.next(branch, executor, frame).await? {
            return Ok(true);
        }
        (*inner, *position) = (Cursor::Fresh, *position + 1);
    }
    Ok(false)
}

async fn next_of_set(
    executor: &mut Executor<'_>,
    input: &Node,
    counts: [Slot; 2],
    (keeps_matches, all): (bool, bool),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let (inner, copies) = state!(cursor, Counted, Default::default());
    while *copies == 0 {
        if !inner.next(input, executor, frame).await? {
            return Ok(false);
        }
        let most = if all { i64::MAX } else { 1 };
        let [left, right] =
            counts.map(|slot| frame.slots[slot].as_int().unwrap_or(0).min(most) as u64);
        *copies = if keeps_matches { left.min(right) } else { left.saturating_sub(right) };
    }
    *copies -= 1;
    Ok(true)
}

async fn next_of_values(
    executor: &mut Executor<'_>,
    rows: &[Vec<Expression>],
    slots: &Range<Slot>,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let index = cursor.step();
    let Some(row) = rows.get(index) else { return Ok(false) };
    executor.work.tape.supplies.rows_ahead = (rows.len() - index) as u64;
    executor.assign(slots.clone().zip(row), frame).await?;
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
    if [&*current, stop, step].iter().any(|it| matches!(it, Value::Numeric(it) if !it.is_finite()))
    {
        fail!(
            INVALID_PARAMETER_VALUE,
            "a series cannot have NaN or an infinity as a bound or a step"
        );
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
    if let (Value::Int(current), Value::Int(stop), Value::Int(step)) = (&*current, &*stop, &*step) {
        let steps = stop.abs_diff(*current) / step.unsigned_abs();
        executor.work.tape.supplies.rows_ahead = steps.saturating_add(1);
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
    let (rows, position, rest) = state!(cursor, Called, {
        let mut rows = RowStore::default();
        let rest = call_for_rows(executor, call, frame, &mut rows).await?;
        if rows.is_empty()
            && executor.catalog().routine(call.routine).is_some_and(|it| !it.returns_set)
        {
            rows.push(slots.clone().map(|_| Value::Null), executor.engine)?;
        }
        let is_of_portal = executor.depth == 0 && frame.described.is_some() && rows.len() > 1;
        if is_of_portal && executor.catalog().routine(call.routine).is_some_and(|it| it.volatile) {
            executor.work.note_stored_rows(&rows);
        }
        (rows, 0, rest)
    });
    if let Some(paused) = rest.take_if(|_| *position == rows.len()) {
        (*rows, *position) = (RowStore::default(), 0);
        *rest = paused.resume(executor, frame, rows).await?;
    }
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

impl Cursor {
    pub fn chain(mut parts: Vec<Self>) -> Self {
        if parts.len() == 1 { parts.remove(0) } else { Self::Chain(Box::new(Chain(parts.into()))) }
    }

    /// Writes the node's next row to its slots, or returns false if there is none.
    #[inline]
    pub fn next<'s>(
        &'s mut self,
        node: &'s Node,
        executor: &'s mut Executor<'_>,
        frame: &'s mut Frame,
    ) -> MostlyReady<'s, bool> {
        match self.try_next(node, executor, frame) {
            Ok(false) if !self.has_ended(node, frame) => {
                Either::Right(self.next_boxed(node, executor, frame))
            }
            outcome => Either::Left(ready(outcome)),
        }
    }

    #[inline(never)]
    fn next_boxed<'s>(
        &'s mut self,
        node: &'s Node,
        executor: &'s mut Executor<'_>,
        frame: &'s mut Frame,
    ) -> BoxFuture<'s, Flow<bool>> {
        // The future of a scan is much the larger.
        if let (Node::Scan(scan), Self::Fresh | Self::Scan(_)) = (node, &*self) {
            return Box::pin(async {
                let has_row = next_of_scan(executor, scan, self, frame).await?;
                self.count(has_row, node, executor);
                Ok(has_row)
            });
        }
        Box::pin(async {
            let has_row = self.pull_other(node, executor, frame).await?;
            self.count(has_row, node, executor);
            Ok(has_row)
        })
    }

    /// The same without an allocation, for a statement that most likely reads one row by its key.
    #[inline]
    pub async fn next_inline(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let has_row = match (node, &*self) {
            (Node::Once, Self::Fresh) => {
                *self = Self::Done;
                true
            }
            (Node::Scan(scan), Self::Fresh)
                if scan.is_point() && !locks_as_it_reads(executor, scan) =>
            {
                *self = Self::Done;
                find_point(executor, scan, frame).await?
            }
            (_, Self::Done) => false,
            _ => return self.next(node, executor, frame).await,
        };
        self.count(has_row, node, executor);
        Ok(has_row)
    }

    /// Like [`Self::next`], for a node whose rows are counted by another of its cursors.
    pub(super) async fn pull(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        match (node, &*self) {
            (Node::Once, Self::Fresh) => {
                *self = Self::Done;
                Ok(true)
            }
            (Node::Scan(scan), Self::Fresh | Self::Scan(_)) => {
                Box::pin(next_of_scan(executor, scan, self, frame)).await
            }
            _ => self.pull_other(node, executor, frame).await,
        }
    }

    async fn pull_other(
        &mut self,
        node: &Node,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        if let Self::Done = self {
            return Ok(false);
        }
        executor.tick().await?;
        let has_row = next_of_other(executor, node, self, frame).await?;
        if !has_row {
            *self = Self::Done;
        }
        Ok(has_row)
    }

    pub(super) fn is_second_hand(&self) -> bool {
        match self {
            Self::Chain(chain) => chain.0.front().is_some_and(Self::is_second_hand),
            other => matches!(other, Self::Replay(_) | Self::Gather(_) | Self::Merged(_)),
        }
    }

    /// The position of the next row of a list.
    pub(super) fn position(&self) -> usize {
        if let Self::At(position) = self { *position } else { 0 }
    }

    /// The same, and that row is then passed.
    pub(super) fn step(&mut self) -> usize {
        let position = self.position();
        *self = Self::At(position + 1);
        position
    }
}
