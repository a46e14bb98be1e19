//! The volatile calls of a cursor's query are made once. Its twin is given their results, if it has the same arguments.

use std::collections::VecDeque;

use conclave_plan::memory::Charge;
use conclave_plan::plan::{Expression, Operation, Task};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_types::codec;
use conclave_value::Value;

use super::cursors::Escort;
use crate::answers::{Hash, Hasher};
use crate::executor::{Executor, Frame};

/// Beyond this the cursor has no twin any more.
const BYTES_MAX: usize = 16 << 20;

/// Those that the twin has yet to come to.
#[derive(Default)]
pub(crate) struct Calls {
    results: VecDeque<(Hash, Value)>,
    charge: Charge,
}

/// Whether the slots that it reads settle the arguments of its volatile calls.
pub(super) fn has_plain_arguments(expression: &Expression) -> bool {
    !expression.any(&|part| {
        matches!(&part.operation, Operation::Task(task) if matches!(
            **task,
            Task::Subquery(_) | Task::Routine { is_volatile: false, .. }
        ))
    })
}

fn size_of_result(value: &Value) -> usize {
    size_of::<(Hash, Value)>() + value.memory_size()
}

impl Executor<'_> {
    /// Performs a volatile task for a frame from which `calls` have been taken.
    pub(super) async fn call_once(
        &mut self,
        mut calls: Calls,
        (task, operands): (&Task, &[Expression]),
        frame: &mut Frame,
    ) -> Flow<Value> {
        let mut hasher = Hasher::default();
        let mut add = |part: &Expression| {
            part.as_slot().inspect(|&slot| hasher.add(&codec::encode(&frame.slots[slot])));
        };
        // The body of an inlined function reads only what its arguments are put into.
        let arguments =
            &operands[..operands.len() - usize::from(matches!(task, Task::Inlined { .. }))];
        arguments.iter().for_each(|it| it.visit(&mut add));
        let (inputs, kept) = (hasher.finish(), calls.charge.used());
        let (value, kept) = if frame.is_twin {
            let result = calls.results.pop_front().filter(|it| it.0 == inputs);
            let (_, value) = result.ok_or(Stop::Retry(RetryCause::Conflict))?;
            let size = size_of_result(&value);
            (value, kept - size)
        } else {
            let value = self.perform(task, operands, frame).await?;
            calls.results.push_back((inputs, value.clone()));
            let size = size_of_result(&value);
            (value, kept + size)
        };
        let has_room = calls.charge.resize(kept, self.engine).is_ok() && kept <= BYTES_MAX;
        frame.escort = (has_room || frame.is_twin).then(|| Box::new(Escort::Calls(calls)));
        Ok(value)
    }
}
