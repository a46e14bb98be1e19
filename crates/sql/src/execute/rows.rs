//! Pulls rows from a plan's nodes.

use std::cmp::Ordering;
use std::ops::Range;

use conclave_types::{HashMap, HashSet};
use conclave_value::{Interval, Type, Value};
use futures::future::BoxFuture;

use super::group::Groups;
use super::join::JoinState;
use super::load::CopyState;
use super::recursion::RecursionState;
use super::scan::ScanState;
use super::window::WindowState;
use super::{Executor, Frame, RowStore};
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

impl Executor<'_> {
    /// Writes the node's next row to its slots, or returns false if there is none.
    pub(crate) async fn next(
        &mut self,
        node: &Node,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        match (node, &*cursor) {
            (_, Cursor::Done) => Ok(false),
            (Node::Once, _) => {
                *cursor = Cursor::Done;
                Ok(true)
            }
            (Node::Scan(scan), _) => self.next_of_scan(scan, cursor, frame).await,
            _ => {
                self.tick().await?;
                let has_row = self.next_of_other(node, cursor, frame).await?;
                if !has_row {
                    *cursor = Cursor::Done;
                }
                Ok(has_row)
            }
        }
    }

    fn next_of_other<'s>(
        &'s mut self,
        node: &'s Node,
        cursor: &'s mut Cursor,
        frame: &'s mut Frame,
    ) -> BoxFuture<'s, Flow<bool>> {
        match node {
            Node::Once | Node::Scan(_) => unreachable!("they need no box"),
            Node::Values { rows, slots } => {
                Box::pin(self.next_of_values(rows, slots, cursor, frame))
            }
            Node::Series(series) => Box::pin(self.next_of_series(series, cursor, frame)),
            Node::Routine { call, slots } => {
                Box::pin(self.next_of_routine(call, slots, cursor, frame))
            }
            Node::Prelude { position, slots } => Box::pin(async move {
                let row = frame.preludes[*position].get(cursor.step()).map(<[Value]>::to_vec);
                Ok(row.map(|row| frame.restore(slots.clone(), &row)).is_some())
            }),
            Node::CopyIn(copy) => Box::pin(self.next_of_copy(copy, cursor, frame)),
            Node::Filter { input, conditions } => Box::pin(async move {
                while self.next(input, cursor, frame).await? {
                    if self.all_hold(conditions, frame).await? {
                        return Ok(true);
                    }
                }
                Ok(false)
            }),
            Node::Project { input, assignments, .. } => Box::pin(async move {
                let has_row = self.next(input, cursor, frame).await?;
                for (slot, value) in if has_row { &assignments[..] } else { &[] } {
                    frame.slots[*slot] = self.value(value, frame).await?;
                }
                Ok(has_row)
            }),
            Node::Join(join) => Box::pin(self.next_of_join(join, cursor, frame)),
            Node::Aggregate(grouping) => Box::pin(self.next_group(grouping, cursor, frame)),
            Node::Window(window) => Box::pin(self.next_of_window(window, cursor, frame)),
            Node::Recursion(recursion) => {
                Box::pin(self.next_of_recursion(recursion, cursor, frame))
            }
            Node::Sort(sort) => Box::pin(self.next_sorted(sort, cursor, frame)),
            Node::Distinct { input, keys } => {
                Box::pin(self.next_distinct(input, keys, cursor, frame))
            }
            Node::Limit { input, limit } => {
                Box::pin(self.next_limited(input, limit, cursor, frame))
            }
            Node::Append(branches) => Box::pin(async move {
                let (inner, position) = state!(cursor, Counted, Default::default());
                while let Some(branch) = branches.get(*position as usize) {
                    if self.next(branch, inner, frame).await? {
                        return Ok(true);
                    }
                    (*inner, *position) = (Cursor::Fresh, *position + 1);
                }
                Ok(false)
            }),
            Node::Match { sides, slots, keeps_matches, all } => {
                Box::pin(self.next_matched(sides, slots, (*keeps_matches, *all), cursor, frame))
            }
        }
    }

    async fn next_of_values(
        &mut self,
        rows: &[Vec<Expression>],
        slots: &Range<Slot>,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let Some(row) = rows.get(cursor.step()) else { return Ok(false) };
        for (slot, value) in slots.clone().zip(row) {
            frame.slots[slot] = self.value(value, frame).await?;
        }
        Ok(true)
    }

    async fn next_of_series(
        &mut self,
        series: &Series,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let [current, stop, step] = state!(cursor, Series, {
            let bounds = self.values(&series.bounds, frame).await?;
            <[Value; 3]>::try_from(bounds).expect("there are three")
        });
        if current.is_null() || stop.is_null() || step.is_null() {
            return Ok(false);
        }
        let zero = match step {
            Value::Int(_) => Value::Int(0),
            Value::Interval(_) => Value::Interval(Interval::default()),
            _ => Value::from_text(Type::Numeric, "0", &self.work.context)?,
        };
        match (*step).cmp(&zero) {
            Ordering::Equal => fail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero"),
            direction if (*current).cmp(stop) == direction => return Ok(false),
            _ => {}
        }
        frame.restore(series.slot.., &[current.clone(), step.clone()]);
        // A value that the type cannot hold is beyond the stop.
        *current = series.successor.evaluate(&frame.slots, &self.work.context).unwrap_or_default();
        Ok(true)
    }

    async fn next_of_routine(
        &mut self,
        call: &Call,
        slots: &Range<Slot>,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let (rows, position) = state!(cursor, Stored, {
            let mut rows = RowStore::default();
            self.call(call.routine, &call.arguments, frame, &mut rows).await?;
            (rows, 0)
        });
        *position += 1;
        Ok(rows.get(*position - 1).map(|row| frame.restore(slots.clone(), row)).is_some())
    }

    /// The limit's count, if it has one, and its offset.
    pub(super) async fn limit_of(
        &mut self,
        limit: &Limit,
        frame: &mut Frame,
    ) -> Flow<(Option<u64>, u64)> {
        let count = self.value(&limit.count, frame).await?.as_int().map(u64::try_from).transpose();
        let offset = u64::try_from(self.value(&limit.offset, frame).await?.as_int().unwrap_or(0));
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
        &mut self,
        limit: Option<&Limit>,
        frame: &mut Frame,
    ) -> Flow<Option<usize>> {
        let Some(limit) = limit else { return Ok(None) };
        let (count, offset) = self.limit_of(limit, frame).await?;
        Ok(count.and_then(|count| usize::try_from(count + offset).ok()))
    }

    async fn next_limited(
        &mut self,
        input: &Node,
        limit: &Limit,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let (inner, left) = state!(cursor, Counted, {
            let (count, mut offset) = self.limit_of(limit, frame).await?;
            let mut inner = Cursor::Fresh;
            while offset > 0 && count != Some(0) && self.next(input, &mut inner, frame).await? {
                offset -= 1;
            }
            (inner, count.unwrap_or(u64::MAX))
        });
        let Some(rest) = left.checked_sub(1) else { return Ok(false) };
        *left = rest;
        self.next(input, inner, frame).await
    }

    async fn next_sorted(
        &mut self,
        sort: &Sort,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let (rows, _) = state!(cursor, Sorted, Box::pin(self.sort(sort, frame)).await?);
        let restore =
            |row: Vec<_>| frame.restore(sort.carried.iter().copied(), &row[sort.keys.len()..]);
        Ok(rows.next().map(restore).is_some())
    }

    /// Each row is its keys, and then the slots that are carried.
    async fn sort(
        &mut self,
        sort: &Sort,
        frame: &mut Frame,
    ) -> Flow<(std::vec::IntoIter<Vec<Value>>, Charge)> {
        let needed = self.rows_needed(sort.limit.as_ref(), frame).await?.unwrap_or(usize::MAX);
        let (mut rows, mut charge, mut input) = (Vec::new(), Charge::default(), Cursor::Fresh);
        while self.next(&sort.input, &mut input, frame).await? {
            let mut row = Vec::with_capacity(sort.keys.len() + sort.carried.len());
            for key in &sort.keys {
                row.push(self.value(&key.expression, frame).await?);
            }
            row.extend(frame.save(&sort.carried));
            charge.add_row(&row, self.engine)?;
            rows.push(row);
            if rows.len() / 2 > needed.max(512) {
                self.sort_rows(&mut rows, |a, b| compare(&sort.keys, a, b)).await?;
                rows.truncate(needed);
                charge = Charge::default();
                rows.iter().try_for_each(|row| charge.add_row(row, self.engine))?;
            }
        }
        self.sort_rows(&mut rows, |a, b| compare(&sort.keys, a, b)).await?;
        Ok((rows.into_iter(), charge))
    }

    /// A stable merge sort, which unlike the library's can pause.
    pub(super) async fn sort_rows(
        &mut self,
        rows: &mut Vec<Vec<Value>>,
        order: impl Fn(&Vec<Value>, &Vec<Value>) -> Ordering,
    ) -> Flow<()> {
        let mut run = 4096;
        for slice in rows.chunks_mut(run) {
            slice.sort_by(&order);
            if slice.len() == run {
                self.pause().await?;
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
                    self.tick().await?;
                }
            }
            (*rows, run) = (merged, 2 * run);
        }
        Ok(())
    }

    async fn next_distinct(
        &mut self,
        input: &Node,
        keys: &[Expression],
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let (inner, seen, charge) = state!(cursor, Distinct, Default::default());
        while self.next(input, inner, frame).await? {
            let key = self.values(keys, frame).await?;
            if !seen.contains(&key) {
                charge.add_row(&key, self.engine)?;
                return Ok(seen.insert(key));
            }
        }
        Ok(false)
    }

    async fn next_matched(
        &mut self,
        [left, right]: &[Node; 2],
        slots: &Range<Slot>,
        (keeps_matches, all): (bool, bool),
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let is_fresh = matches!(cursor, Cursor::Fresh);
        let (inner, counts, charge) = state!(cursor, Match, Default::default());
        let mut right_cursor = if is_fresh { Cursor::Fresh } else { Cursor::Done };
        while self.next(right, &mut right_cursor, frame).await? {
            let row = &frame.slots[slots.clone()];
            if !counts.contains_key(row) {
                charge.add_row(row, self.engine)?;
            }
            *counts.entry(row.to_vec()).or_default() += 1;
        }
        while self.next(left, inner, frame).await? {
            let row = &frame.slots[slots.clone()];
            let count = counts.get_mut(row).filter(|count| **count > 0);
            let is_kept = count.is_some() == keeps_matches;
            // Without ALL, the count is set so that no later copy of the row is kept.
            match count {
                Some(count) if all => *count -= 1,
                Some(count) if keeps_matches => *count = 0,
                None if !all && !keeps_matches => {
                    charge.add_row(row, self.engine)?;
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
}

impl Cursor {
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
