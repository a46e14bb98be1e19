//! Joins, by reading the right side again for each left row, or once into a hash table.

use conclave_types::HashMap;
use conclave_value::Value;

use super::Cursor;
use super::rows::state;
use crate::execute::{Executor, Frame, RowStore};
use crate::memory::Charge;
use crate::plan::{Expression, Join};
use crate::stop::Flow;

#[derive(Default)]
pub(crate) struct JoinState {
    left: Cursor,
    right: Cursor,
    /// Whether there is a current left row, and if so whether it has found a partner.
    is_matched: Option<bool>,
    table: Option<HashTable>,
    /// The next row of the hash table that has the current left row's key.
    candidate: Option<usize>,
}

#[derive(Default)]
struct HashTable {
    rows: RowStore,
    /// The first and the last row with each key, and after each row the next with its key.
    chains: HashMap<Vec<Value>, (usize, usize)>,
    next: Vec<Option<usize>>,
    charge: Charge,
}

pub(super) async fn next_of_join(
    executor: &mut Executor<'_>,
    join: &Join,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Join, JoinState::default());
    loop {
        executor.tick().await?;
        let Some(is_matched) = state.is_matched else {
            if !state.left.next(&join.left, executor, frame).await? {
                return Ok(false);
            }
            (state.right, state.is_matched) = (Cursor::Fresh, Some(false));
            if let Some(keys) = &join.hash_keys {
                probe(executor, join, keys, state, frame).await?;
            }
            continue;
        };
        let has_right = match (&state.table, state.candidate) {
            (None, _) => state.right.next(&join.right, executor, frame).await?,
            (Some(table), Some(position)) => {
                let row = table.rows.get(position).expect("the chain is of its rows");
                frame.restore(join.right_slots.iter().copied(), row);
                state.candidate = table.next[position];
                true
            }
            (Some(_), None) => false,
        };
        if !has_right {
            state.is_matched = None;
            if join.is_outer && !is_matched {
                join.right_slots.iter().for_each(|&slot| frame.slots[slot] = Value::Null);
                return Ok(true);
            }
        } else if executor.all_hold(&join.conditions, frame).await? {
            state.is_matched = Some(true);
            return Ok(true);
        }
    }
}

async fn probe(
    executor: &mut Executor<'_>,
    join: &Join,
    keys: &[(Expression, Expression)],
    state: &mut JoinState,
    frame: &mut Frame,
) -> Flow<()> {
    let table = match &mut state.table {
        Some(table) => table,
        empty => empty.insert(Box::pin(build(executor, join, keys, frame)).await?),
    };
    let mut key = Vec::with_capacity(keys.len());
    for (left, _) in keys {
        key.push(executor.value(left, frame).await?);
    }
    state.candidate = table.chains.get(&key).map(|&(first, _)| first);
    Ok(())
}

async fn build(
    executor: &mut Executor<'_>,
    join: &Join,
    keys: &[(Expression, Expression)],
    frame: &mut Frame,
) -> Flow<HashTable> {
    let (mut table, mut cursor) = (HashTable::default(), Cursor::Fresh);
    while cursor.next(&join.right, executor, frame).await? {
        let mut key = Vec::with_capacity(keys.len());
        for (_, right) in keys {
            key.push(executor.value(right, frame).await?);
        }
        if key.iter().any(Value::is_null) {
            continue;
        }
        let position = table.rows.len();
        table.rows.push(frame.save(&join.right_slots), executor.engine)?;
        table.charge.add(size_of::<Option<usize>>(), executor.engine)?;
        table.next.push(None);
        if let Some((_, last)) = table.chains.get_mut(&key) {
            table.next[std::mem::replace(last, position)] = Some(position);
        } else {
            table.charge.add_row(&key, executor.engine)?;
            table.chains.insert(key, (position, position));
        }
    }
    Ok(table)
}
