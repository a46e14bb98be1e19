//! Aggregates: one group at a time if the input arrives so, and otherwise all in a hash table.

use conclave_types::{HashMap, HashSet};
use conclave_value::{Accumulator, Value};
use smallvec::SmallVec;

use super::Cursor;
use super::rows::sort_rows;
use super::rows::{compare, state};
use crate::execute::{Executor, Frame};
use crate::memory::Charge;
use crate::plan::{AggregateCall, Grouping, Slot};
use crate::stop::Flow;

#[derive(Default)]
pub(crate) struct Groups {
    input: Cursor,
    /// The groups that are complete.
    ready: std::vec::IntoIter<Group>,
    is_exhausted: bool,
    /// The input's slots, and the row in them that begins the next group. Giving out a group
    /// overwrites them.
    input_slots: Vec<Slot>,
    next_row: Option<(Vec<Value>, Vec<Value>)>,
    charge: Charge,
}

struct Group {
    key: Vec<Value>,
    carried: Vec<Value>,
    states: Vec<CallState>,
}

struct CallState {
    accumulator: Accumulator,
    extra: Option<Box<Extra>>,
}

#[derive(Default)]
struct Extra {
    /// For `DISTINCT`, the arguments met.
    seen: HashSet<Vec<Value>>,
    /// For `ORDER BY`, the keys and the arguments, which are put off until all are known.
    rows: Vec<Vec<Value>>,
}

impl Group {
    fn new(grouping: &Grouping, key: Vec<Value>, frame: &Frame) -> Self {
        let state = |call: &AggregateCall| CallState {
            accumulator: Accumulator::new(call.function),
            extra: None,
        };
        let states = grouping.calls.iter().map(state).collect();
        Self { key, carried: frame.save(&grouping.carried).collect(), states }
    }
}

pub(super) async fn next_group(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let groups =
        state!(cursor, Groups, Groups { input_slots: grouping.input.slots(), ..Groups::default() });
    let group = match groups.is_exhausted {
        true => groups.ready.next(),
        false if grouping.is_streamed => stream_group(executor, grouping, groups, frame).await?,
        false => {
            Box::pin(hash_groups(executor, grouping, groups, frame)).await?;
            groups.ready.next()
        }
    };
    let Some(group) = group else { return Ok(false) };
    frame.restore(grouping.carried.iter().copied(), &group.carried);
    frame.restore(grouping.keys.iter().map(|(slot, _)| *slot), &group.key);
    for (call, mut state) in grouping.calls.iter().zip(group.states) {
        if let Some(mut extra) = state.extra {
            // PostgreSQL finds distinct values by sorting them, which shows in `string_agg`.
            let order = |a: &Vec<_>, b: &Vec<_>| {
                if call.order.is_empty() { a.cmp(b) } else { compare(&call.order, a, b) }
            };
            Box::pin(sort_rows(executor, &mut extra.rows, order)).await?;
            extra
                .rows
                .iter()
                .try_for_each(|row| state.accumulator.add(&row[call.order.len()..]))?;
        }
        frame.slots[call.slot] = state.accumulator.result(&executor.work.context)?;
    }
    Ok(true)
}

async fn group_key(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    key: &mut Vec<Value>,
    frame: &mut Frame,
) -> Flow<()> {
    key.clear();
    for (_, expression) in &grouping.keys {
        key.push(executor.value(expression, frame).await?);
    }
    Ok(())
}

async fn stream_group(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    groups: &mut Groups,
    frame: &mut Frame,
) -> Flow<Option<Group>> {
    groups.charge = Charge::default();
    let mut current = grouping.keys.is_empty().then(|| Group::new(grouping, Vec::new(), frame));
    if let Some((key, row)) = groups.next_row.take() {
        frame.restore(groups.input_slots.iter().copied(), &row);
        let group = current.insert(Group::new(grouping, key, frame));
        accumulate(executor, grouping, group, &mut groups.charge, frame).await?;
    }
    let mut key = Vec::new();
    while groups.input.next(&grouping.input, executor, frame).await? {
        group_key(executor, grouping, &mut key, frame).await?;
        let group = current.get_or_insert_with(|| Group::new(grouping, key.clone(), frame));
        if group.key != key {
            groups.next_row = Some((key, frame.save(&groups.input_slots).collect()));
            return Ok(current);
        }
        accumulate(executor, grouping, group, &mut groups.charge, frame).await?;
    }
    groups.is_exhausted = true;
    Ok(current)
}

async fn hash_groups(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    groups: &mut Groups,
    frame: &mut Frame,
) -> Flow<()> {
    let (mut all, mut positions, mut key) = (Vec::new(), HashMap::default(), Vec::new());
    while groups.input.next(&grouping.input, executor, frame).await? {
        group_key(executor, grouping, &mut key, frame).await?;
        let position = positions.get(&key).copied().unwrap_or(all.len());
        if position == all.len() {
            let group = Group::new(grouping, key.clone(), frame);
            for row in [&key, &group.key, &group.carried] {
                groups.charge.add_row(row, executor.engine)?;
            }
            groups.charge.add(size_of_val(&group.states[..]), executor.engine)?;
            positions.insert(key.clone(), position);
            all.push(group);
        }
        accumulate(executor, grouping, &mut all[position], &mut groups.charge, frame).await?;
    }
    (groups.ready, groups.is_exhausted) = (all.into_iter(), true);
    Ok(())
}

async fn accumulate(
    executor: &mut Executor<'_>,
    grouping: &Grouping,
    group: &mut Group,
    charge: &mut Charge,
    frame: &mut Frame,
) -> Flow<()> {
    for (call, state) in grouping.calls.iter().zip(&mut group.states) {
        if !executor.all_hold(call.filter.as_slice(), frame).await? {
            continue;
        }
        let mut row = SmallVec::<[Value; 2]>::new();
        for key in &call.order {
            row.push(executor.value(&key.expression, frame).await?);
        }
        for argument in &call.arguments {
            row.push(executor.value(argument, frame).await?);
        }
        if call.is_distinct || !call.order.is_empty() {
            let Extra { seen, rows } = &mut **state.extra.get_or_insert_default();
            if call.is_distinct && !seen.insert(row[call.order.len()..].to_vec()) {
                continue;
            }
            charge.add_row(&row, executor.engine)?;
            if !call.order.is_empty() || call.arguments.len() > 1 {
                rows.push(row.into_vec());
                continue;
            }
        }
        let before = state.accumulator.memory_size();
        state.accumulator.add(&row)?;
        charge.add(state.accumulator.memory_size().saturating_sub(before), executor.engine)?;
    }
    Ok(())
}
