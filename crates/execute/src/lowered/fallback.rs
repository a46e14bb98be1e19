//! What the machine has the interpreter do for an inlined call (invariants L2 and L3): instructions that have not been
//! lowered, handlers, and the bookkeeping of loops.

use std::mem::{forget, take};

use conclave_plan::lowered::{Exchange, InlinedCall, Label, Place, PossibleRow, Register};
use conclave_plan::plan::Slot;
use conclave_plan::routine::Instruction;
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_value::{SqlError, Value};
use smallvec::SmallVec;

use super::machine::Machine;
use crate::executor::{Frame, RowStore};
use crate::routine::{Interpreter, Outside, has_expected_records};

/// What each of the calls that have been entered has replaced, the outermost first.
pub(super) type Entered = SmallVec<[Outside; 2]>;

impl<'m, 'a> Machine<'m, 'a> {
    /// That of the step which is running, and its number.
    pub fn call(&self) -> Option<(u16, &'m InlinedCall)> {
        self.origin().call.map(|number| (number, &self.lowered.calls[usize::from(number)]))
    }

    /// The same, with the position of the step's instruction.
    fn instruction(&self) -> (u16, &'m InlinedCall, usize) {
        let (number, call) = self.call().expect("only a routine has instructions");
        (number, call, self.origin().position as usize)
    }

    fn interpreter(&mut self, call: u16) -> Interpreter<'_, 'a> {
        let position = self.activations.iter().position(|it| it.0 == call).unwrap_or_else(|| {
            self.activations.push((call, Default::default()));
            self.activations.len() - 1
        });
        Interpreter { executor: self.executor, activation: &mut self.activations[position].1 }
    }

    /// Makes the executor what it would be within the running step's call. [`Self::leave_call`] must follow.
    pub fn enter_call(&mut self) -> Flow<Entered> {
        self.enter(self.origin().call)
    }

    fn enter(&mut self, number: Option<u16>) -> Flow<Entered> {
        let Some(number) = number else { return Ok(Entered::new()) };
        let call = &self.lowered.calls[usize::from(number)];
        let mut entered = self.enter(call.caller.call)?;
        let caller = (call.as_of.map(|it| self.points[it]), call.reads_tables);
        // Only the end of the attempt makes this fail.
        entered.push(Outside::enter(self.executor, call.callee, &call.program, caller)?);
        self.executor.runs_alone &= !call.is_confined;
        self.executor.trigger_depth += usize::from(call.is_trigger);
        self.executor.depth = call.depth;
        Ok(entered)
    }

    pub fn leave_call(&mut self, entered: Entered) {
        entered.into_iter().rev().for_each(|outside| outside.restore(self.executor));
        (self.executor.depth, self.executor.trigger_depth) = (0, 0);
    }

    fn take_variables(&mut self, variables: &[(Slot, Place)], mut frame: Frame) -> Flow<()> {
        for (slot, place) in variables {
            place.store(take(&mut frame.slots[*slot]), &mut self.frame.slots);
        }
        // Each record has room for dozens of fields, so nearly all are null.
        frame.slots.drain(..).for_each(|it| {
            if it.is_null() {
                forget(it)
            }
        });
        drop(frame);
        if self.executor.engine.role().is_some() {
            self.frame.pay(self.executor.engine)
        } else {
            Ok(())
        }
    }

    fn run_again_in_plain_way(&mut self) -> Stop {
        self.executor.engine.runtime().probe("sql: a lowered statement ran again in the plain way");
        Stop::Retry(RetryCause::NotLowered)
    }

    /// Without an exchange, it is given all variables.
    pub async fn interpret(&mut self, exchange: Option<&Exchange>) -> Flow<()> {
        let (number, call, position) = self.instruction();
        let (mut frame, mut rows) = (Frame::new(&[], call.program.slot_count), RowStore::default());
        let (written, only_read) =
            exchange.map_or((&call.variables, &[][..]), |it| (&it.written, &it.only_read));
        for (slot, place) in written.iter().chain(only_read) {
            frame.slots[*slot].set(place.load(&self.frame.slots)?);
        }
        if !has_expected_records(&call.program, position, &frame) {
            return Err(self.run_again_in_plain_way());
        }
        self.executor.note_copied(size_of_val(&frame.slots[..]));
        let (before, entered) =
            (self.executor.work.attempt.configuration.clone(), self.enter_call()?);
        let outcome =
            self.interpreter(number).run_one(&call.program, position, &mut frame, &mut rows).await;
        self.leave_call(entered);
        let attempt = &self.executor.work.attempt;
        let (catalog, after) = (&attempt.catalog, &attempt.configuration);
        let is_as_before = catalog.version == self.lowered.version
            && !attempt.deferred.has_modes()
            && (&after.path, &after.role, after.is_read_only)
                == (&before.path, &before.role, before.is_read_only);
        if !is_as_before && matches!(outcome, Ok(_) | Err(Stop::Error(_))) {
            return Err(self.run_again_in_plain_way());
        }
        let paid = self.take_variables(written, frame);
        let next = outcome.and_then(|next| paid.map(|()| next))?;
        for (place, value) in call.results.iter().zip(rows.get(0).unwrap_or_default()) {
            place.store(value.clone(), &mut self.frame.slots);
        }
        self.next = call.starts[next];
        Ok(())
    }

    /// Hands the running step's error to each call around it, until one has a handler for it.
    #[cold]
    pub fn catch(&mut self, mut error: SqlError) -> Flow<()> {
        let mut origin = self.origin();
        while let Some(number) = origin.call {
            let call = &self.lowered.calls[usize::from(number)];
            self.keep_calls(|it| it <= number);
            let (mut frame, entered) =
                (Frame::new(&[], call.program.slot_count), self.enter(origin.call)?);
            self.executor.redact(&mut error);
            let position = origin.position as usize;
            let outcome =
                self.interpreter(number).catch(error, &call.program, position, &mut frame);
            self.leave_call(entered);
            match outcome {
                Err(Stop::Error(passed_on)) => (error, origin) = (passed_on, call.caller),
                handler => {
                    self.next = call.starts[handler?];
                    // It has set `SQLSTATE` and `SQLERRM`.
                    for (slot, place) in
                        call.variables.iter().filter(|it| !frame.slots[it.0].is_null())
                    {
                        place.store(frame.slots[*slot].clone(), &mut self.frame.slots);
                    }
                    return Ok(());
                }
            }
        }
        Err(error.into())
    }

    pub fn protect(&mut self) -> Flow<()> {
        let (number, call, position) = self.instruction();
        let Instruction::Protect(protection) = &call.program.instructions[position] else {
            unreachable!("the step was made of one")
        };
        // A mark has the search path.
        let entered = self.enter(call.has_own_authority.then_some(number))?;
        let outcome = self.interpreter(number).protect(protection, position);
        self.leave_call(entered);
        outcome
    }

    pub fn open_loop(&mut self, possible: &[PossibleRow]) -> Flow<()> {
        let (number, call, position) = self.instruction();
        let Instruction::Open { plan, .. } = &call.program.instructions[position] else {
            unreachable!("the step was made of one")
        };
        let (mut rows, registers) = (RowStore::default(), &self.frame.slots);
        for row in possible.iter().filter(|row| registers[row.flag].is_true()) {
            rows.push(row.values.iter().map(|&it| registers[it].clone()), self.executor.engine)?;
        }
        self.interpreter(number).begin_loop_over(rows, plan, position);
        Ok(())
    }

    pub async fn fetch(&mut self, first: Register, ended: Label) -> Flow<()> {
        let (number, call, position) = self.instruction();
        let Instruction::Fetch { shape, exit, .. } = &call.program.instructions[position] else {
            unreachable!("the step was made of one")
        };
        let activation = self.activations.iter_mut().find(|it| it.0 == number);
        let state = activation.expect("it was opened").1.loop_at(position, *exit);
        match state.next_row(self.executor).await? {
            Some(row) => self.frame.restore(first..first + shape.len(), row),
            None => {
                self.frame.slots[first + shape.len()].set(Value::Bool(!state.has_turned));
                self.next = ended;
            }
        }
        Ok(())
    }
}
