//! Aggregates over an input whose groups arrive one after another.

use conclave_plan::memory::Charge;
use conclave_plan::plan::{AggregateCall, Grouping, Node, Slot};
use conclave_plan::stop::Flow;
use conclave_value::{Accumulator, Value, key, row};
use smallvec::SmallVec;

use super::parallel::{may_divide, narrow};
use super::{Cursor, hash_group, parallel};
use crate::executor::{Executor, Frame};
use crate::spill::{Pool, Record, Sorter, take_value};

#[derive(Default)]
pub struct Groups {
    input: Cursor,
    is_exhausted: bool,
    /// The slots that giving out a group overwrites.
    kept_slots: Vec<Slot>,
    /// What the current group has in them, and what the first row of the next has.
    kept: Vec<Value>,
    next_row: Option<Vec<Value>>,
    key: Vec<u8>,
    next_key: Vec<u8>,
    calls: Vec<CallState>,
    pool: Option<Pool>,
    charge: Charge,
    /// A role's, for the one value that each of `min` and `max` keeps.
    extremes: Charge,
}

struct CallState {
    accumulator: Accumulator,
    /// For `DISTINCT` and `ORDER BY`, the arguments, which are put off until all are known.
    sorter: Option<Box<Sorter>>,
}

fn over(grouping: &Grouping, input: Cursor) -> Cursor {
    Cursor::Groups(Box::new(Groups {
        input,
        kept_slots: grouping.kept_slots(),
        ..Groups::default()
    }))
}

pub(super) async fn divide(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    together: Option<Vec<Slot>>,
    frame: &mut Frame,
) -> Flow<Vec<Cursor>> {
    if !grouping.is_streamed {
        let parts = hash_group::aggregate(executor, grouping, frame).await?;
        return Ok(if together.is_some() { vec![Cursor::chain(parts)] } else { parts });
    }
    let together = narrow(together, grouping.keys.iter().filter_map(|(_, key)| key.as_slot()));
    let parts = parallel::divide(executor, &grouping.input, together, frame).await?;
    Ok(parts.into_iter().map(|part| over(grouping, part)).collect())
}

pub(super) async fn next_group(
    executor: &mut Executor<'_>,
    (node, grouping): (&Node, &Grouping),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Cursor::Fresh = cursor {
        *cursor = match grouping.is_streamed
            && !(grouping.keys.is_empty() && may_divide(executor, &grouping.input))
        {
            true => over(grouping, Cursor::Fresh),
            false => Box::pin(open(executor, grouping, frame)).await?,
        };
    }
    match cursor {
        Cursor::Groups(groups) => groups.next(executor, grouping, frame).await,
        Cursor::Hashed(_) | Cursor::Partial(_) => {
            hash_group::next_hashed(executor, (node, grouping), cursor, frame).await
        }
        _ => cursor.pull(node, executor, frame).await,
    }
}

async fn open(executor: &mut Executor<'_>, grouping: &Grouping, frame: &mut Frame) -> Flow<Cursor> {
    if grouping.is_divisible() {
        return hash_group::aggregate(executor, grouping, frame).await.map(Cursor::chain);
    }
    let input = parallel::gather(executor, &grouping.input, &grouping.input.slots(), frame).await?;
    Ok(over(grouping, input))
}

/// Also leaves the keys that are computed in their slots.
#[inline]
pub(super) async fn group_key(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    frame: &mut Frame,
    output: &mut Vec<u8>,
) -> Flow<()> {
    output.clear();
    for (own, expression) in &grouping.keys {
        let slot = expression.as_slot();
        if slot.is_none() {
            frame.slots[*own] = executor.value(expression, frame).await?;
        }
        key::encode(&frame.slots[slot.unwrap_or(*own)], output);
    }
    executor.note_copied(output.len());
    Ok(())
}

/// Like [`accumulate`], if there is nothing to evaluate.
#[inline]
pub(super) fn add_at_once(
    call: &AggregateCall,
    accumulator: &mut Accumulator,
    frame: &Frame,
) -> Flow<bool> {
    match (&call.filter, &call.arguments[..]) {
        (None, []) => accumulator.add(&[])?,
        (None, [only]) if let Some(slot) = only.as_slot() => {
            accumulator.add(std::slice::from_ref(&frame.slots[slot]))?
        }
        _ => return Ok(false),
    }
    Ok(true)
}

/// Adds the current row to an aggregate that has neither `DISTINCT` nor `ORDER BY`.
#[inline]
pub(super) async fn accumulate(
    executor: &mut Executor<'_>,
    call: &AggregateCall,
    accumulator: &mut Accumulator,
    frame: &mut Frame,
) -> Flow<()> {
    if call.filter.is_some() && !executor.all_hold(call.filter.as_slice(), frame).await? {
        return Ok(());
    }
    Ok(match &call.arguments[..] {
        [] => accumulator.add(&[]),
        [only] => accumulator.add(&[executor.value(only, frame).await?]),
        several => accumulator.add(&Box::pin(executor.values(several, frame)).await?),
    }?)
}

impl Groups {
    async fn next(
        &mut self,
        executor: &mut Executor<'_>,
        grouping: &Grouping,
        frame: &mut Frame,
    ) -> Flow<bool> {
        if self.is_exhausted {
            return Ok(false);
        }
        let new = |call: &AggregateCall| CallState {
            accumulator: Accumulator::new(call.function),
            sorter: None,
        };
        self.calls.clear();
        self.calls.extend(grouping.calls.iter().map(new));
        self.charge = Charge::default();
        // The input goes on from the row that it gave last, so that must be in its slots.
        let mut has_row = self
            .next_row
            .take()
            .map(|row| frame.restore(self.kept_slots.iter().copied(), &row))
            .is_some();
        if !has_row && self.input.next(&grouping.input, executor, frame).await? {
            group_key(executor, grouping, frame, &mut self.next_key).await?;
            has_row = true;
        }
        if !has_row && !grouping.keys.is_empty() {
            return Ok(false);
        }
        std::mem::swap(&mut self.key, &mut self.next_key);
        self.kept.clear();
        self.kept.extend(frame.save(&self.kept_slots));
        while has_row && self.next_row.is_none() {
            self.add_row(executor, grouping, frame).await?;
            has_row = self.input.next(&grouping.input, executor, frame).await?;
            if has_row && !grouping.keys.is_empty() {
                group_key(executor, grouping, frame, &mut self.next_key).await?;
                self.next_row =
                    (self.next_key != self.key).then(|| frame.save(&self.kept_slots).collect());
            }
        }
        self.is_exhausted = !has_row;
        frame.restore(self.kept_slots.iter().copied(), &self.kept);
        for (call, state) in grouping.calls.iter().zip(&mut self.calls) {
            if let Some(sorter) = state.sorter.take() {
                Box::pin(add_sorted(
                    executor,
                    call,
                    *sorter,
                    &mut state.accumulator,
                    &mut self.charge,
                ))
                .await?;
            }
            frame.slots[call.slot] = executor
                .interrupts()
                .run(|| state.accumulator.result(&executor.work.context))??;
        }
        Ok(true)
    }

    #[inline]
    async fn add_row(
        &mut self,
        executor: &mut Executor<'_>,
        grouping: &Grouping,
        frame: &mut Frame,
    ) -> Flow<()> {
        let (is_charged, mut kept_bytes) = (executor.engine.role().is_some(), 0);
        for (call, state) in grouping.calls.iter().zip(&mut self.calls) {
            if call.is_distinct || !call.order.is_empty() {
                let pool = self.pool.get_or_insert_with(|| executor.pool());
                let sorter =
                    state.sorter.get_or_insert_with(|| Box::new(Sorter::new(pool, usize::MAX)));
                Box::pin(put_off(executor, call, sorter, frame)).await?;
            } else if call.function.is_divisible() {
                if !add_at_once(call, &mut state.accumulator, frame)? {
                    accumulate(executor, call, &mut state.accumulator, frame).await?;
                }
                kept_bytes += if is_charged { state.accumulator.memory_size() } else { 0 };
            } else {
                let before = state.accumulator.memory_size();
                Box::pin(accumulate(executor, call, &mut state.accumulator, frame)).await?;
                self.charge
                    .add(state.accumulator.memory_size().saturating_sub(before), executor.engine)?;
            }
        }
        Ok(self.extremes.resize(kept_bytes, executor.engine)?)
    }
}

/// Distinct values are found by sorting them, as in PostgreSQL, where it shows in `string_agg`.
async fn put_off(
    executor: &mut Executor<'_>,
    call: &AggregateCall,
    sorter: &mut Sorter,
    frame: &mut Frame,
) -> Flow<()> {
    if !executor.all_hold(call.filter.as_slice(), frame).await? {
        return Ok(());
    }
    let (mut key, mut payload) =
        (std::mem::take(&mut executor.work.key), std::mem::take(&mut executor.work.value));
    executor.encode_order(&call.order, frame, &mut key).await?;
    payload.clear();
    for argument in &call.arguments {
        let value = executor.value(argument, frame).await?;
        row::encode(&value, &mut payload);
        if call.is_distinct {
            key::encode(&value, &mut key);
        }
    }
    if sorter.push(Record { key: &key, payload: &payload })? {
        Box::pin(sorter.relieve()).await?;
    }
    (executor.work.key, executor.work.value) = (key, payload);
    Ok(())
}

async fn add_sorted(
    executor: &mut Executor<'_>,
    call: &AggregateCall,
    sorter: Sorter,
    accumulator: &mut Accumulator,
    charge: &mut Charge,
) -> Flow<()> {
    let (mut rows, mut last) = (Sorter::finish(vec![sorter]).await?, Vec::new());
    while rows.advance().await? {
        executor.tick().await?;
        let Record { key, mut payload } = rows.record();
        if call.is_distinct && key == last {
            continue;
        }
        key.clone_into(&mut last);
        let arguments: SmallVec<[Value; 2]> =
            call.arguments.iter().map(|_| take_value(&mut payload)).collect();
        let before = accumulator.memory_size();
        accumulator.add(&arguments)?;
        charge.add(accumulator.memory_size().saturating_sub(before), executor.engine)?;
    }
    Ok(())
}
