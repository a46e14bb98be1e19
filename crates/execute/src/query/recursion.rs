//! `WITH RECURSIVE`, breadth first.

use conclave_plan::memory::Charge;
use conclave_plan::plan::Recursion;
use conclave_plan::stop::Flow;
use conclave_types::HashSet;
use conclave_value::Value;

use super::Cursor;
use super::rows::state;
use crate::executor::{Executor, Frame, RowStore};

#[derive(Default)]
pub struct RecursionState {
    term: Cursor,
    /// All the rows so far. The recursive term has been started on the first `expanded` of them.
    rows: RowStore,
    expanded: usize,
    seen: HashSet<Vec<Value>>,
    charge: Charge,
}

pub(super) async fn next_of_recursion(
    executor: &mut Executor<'_>,
    recursion: &Recursion,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(cursor, Recursion, RecursionState::default());
    loop {
        if !state.term.next(&recursion.terms[state.expanded.min(1)], executor, frame).await? {
            let Some(row) = state.rows.get(state.expanded) else { return Ok(false) };
            frame.restore(recursion.current.clone(), row);
            (state.term, state.expanded) = (Cursor::Fresh, state.expanded + 1);
            continue;
        }
        let row = &frame.slots[recursion.slots.clone()];
        if !recursion.all {
            if !state.seen.insert(row.to_vec()) {
                continue;
            }
            state.charge.add_row(row, executor.engine)?;
        }
        state.rows.push(row.iter().cloned(), executor.engine)?;
        return Ok(true);
    }
}
