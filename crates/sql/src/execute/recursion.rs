//! `WITH RECURSIVE`, breadth first.

use conclave_types::HashSet;
use conclave_value::Value;

use super::rows::state;
use super::{Cursor, Executor, Frame, RowStore};
use crate::memory::Charge;
use crate::plan::Recursion;
use crate::stop::Flow;

#[derive(Default)]
pub(crate) struct RecursionState {
    term: Cursor,
    /// All the rows so far. The recursive term has been started on the first `expanded` of them.
    rows: RowStore,
    expanded: usize,
    seen: HashSet<Vec<Value>>,
    charge: Charge,
}

impl Executor<'_> {
    pub(super) async fn next_of_recursion(
        &mut self,
        recursion: &Recursion,
        cursor: &mut Cursor,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let state = state!(cursor, Recursion, RecursionState::default());
        loop {
            if !self.next(&recursion.terms[state.expanded.min(1)], &mut state.term, frame).await? {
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
                state.charge.add_row(row, self.engine)?;
            }
            state.rows.push(row.iter().cloned(), self.engine)?;
            return Ok(true);
        }
    }
}
