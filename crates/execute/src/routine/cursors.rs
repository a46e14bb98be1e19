//! The cursors of one call of a routine.

use conclave_plan::plan::Slot;
use conclave_plan::routine::{CursorAction, Instruction, Program, Targets};
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_value::Value;

use super::loops::Loop;
use super::run::{Interpreter, store};
use crate::executor::Frame;

pub(super) struct OpenCursor {
    slot: Slot,
    pub rows: Loop,
    /// How many of the blocks with handlers that are now entered have been since before it was opened.
    pub guard_count: usize,
    pub is_of_loop: bool,
    /// A fetch has ended in an error, so the rest of its rows are lost.
    has_failed: bool,
    /// Those of the last fetch, with its position and the count of the catalog's changes.
    targets: Option<((usize, u32), Targets)>,
}

impl OpenCursor {
    /// See [`Loop::duplicate`].
    pub fn duplicate(&self) -> Self {
        Self { rows: self.rows.duplicate(), targets: None, ..*self }
    }
}

/// Whether the instruction at this position keeps rows that are to be read one at a time.
pub(super) fn is_stepwise(program: &Program, position: usize) -> bool {
    matches!(program.instructions.get(position), Some(Instruction::Cursor(_, it)) if matches!(**it, CursorAction::Keep { reads_ahead: false, .. }))
}

impl Interpreter<'_, '_> {
    pub(super) async fn use_cursor(
        &mut self,
        program: &Program,
        slot: Slot,
        action: &CursorAction,
        frame: &mut Frame,
    ) -> Flow<()> {
        let Self { executor, activation } = self;
        let position = activation.position - 1;
        let place = activation.rare().cursors.iter().position(|it| it.slot == slot);
        match (action, place) {
            (CursorAction::Keep { .. }, Some(_)) => {
                activation.loops.pop();
                fail!(DUPLICATE_CURSOR, "the cursor is already in use")
            }
            (&CursorAction::Keep { is_of_loop, .. }, None) => {
                let rows = activation.loops.pop().expect("it was just opened");
                // PostgreSQL makes the change at the first fetch, if there is any.
                if rows.is_of_change && !is_of_loop {
                    unsupported!("opening a cursor for a statement that changes rows");
                }
                let guard_count = activation.guards.len();
                activation.rare().cursors.push(OpenCursor {
                    slot,
                    rows,
                    guard_count,
                    is_of_loop,
                    has_failed: false,
                    targets: None,
                });
            }
            (CursorAction::Close, Some(place)) if activation.rare().cursors[place].is_of_loop => {
                fail!(INVALID_CURSOR_STATE, "cannot close the cursor of a loop")
            }
            (CursorAction::Close | CursorAction::Forget, Some(place)) => {
                drop(activation.rare().cursors.remove(place))
            }
            (CursorAction::Forget, None) => {}
            (_, None) => fail!(INVALID_CURSOR_NAME, "the cursor does not exist"),
            (CursorAction::Fetch { into, found, clears }, Some(place)) => {
                let OpenCursor { rows, targets, has_failed, .. } =
                    &mut activation.rare().cursors[place];
                if *has_failed {
                    fail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "the cursor cannot go on after an error"
                    );
                }
                let occasion = (position, executor.work.attempt.catalog_changes);
                let (_, targets) = match targets {
                    Some(last) if last.0 == occasion => last,
                    _ => targets.insert((
                        occasion,
                        executor.interrupts().run(|| {
                            into.targets(executor.catalog(), &program.source, &rows.shape)
                        })??,
                    )),
                };
                let width = rows.shape.len();
                let row = rows.next_row(executor).await.inspect_err(|_| *has_failed = true)?;
                match row {
                    Some(row) => store(executor, targets, row, frame)?,
                    None if *clears => store(executor, targets, &vec![Value::Null; width], frame)?,
                    None => {}
                }
                frame.slots[*found] = Value::Bool(row.is_some());
                if *found == program.found {
                    frame.slots[found + 1] = Value::Int(row.is_some().into());
                }
            }
        }
        Ok(())
    }
}
