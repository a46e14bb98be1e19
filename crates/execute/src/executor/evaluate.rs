//! Evaluates expressions, and turns their values into the keys and payloads of records.

use std::future::ready;

use conclave_plan::memory::{GRAIN, size_of_values};
use conclave_plan::plan::effort::{Effort, PART_FUEL, is_long};
use conclave_plan::plan::{Evaluator, Expression, Halt, Operation, Slot, SortKey, Task};
use conclave_plan::stop::{Decline, Flow, Stop};
use conclave_value::{SqlError, SqlState, Value, fuel, key};
use futures::future::{BoxFuture, Either};

use super::pacing::EFFORT_PER_PAUSE;
use super::{Executor, Frame, MostlyReady};
use crate::spill;

/// An evaluation starts over after each task, and so takes ever longer as they add up.
const TASKS_WITHOUT_PAUSE: usize = 128;

impl Executor<'_> {
    /// Nearly always ready at once, so it is not an `async fn`, whose state would cost as much as
    /// the evaluation.
    #[inline]
    pub fn value<'s>(
        &'s mut self,
        expression: &'s Expression,
        frame: &'s mut Frame,
    ) -> MostlyReady<'s, Value> {
        if let Some(integer) = expression.integer(&frame.slots) {
            return Either::Left(ready(Ok(Value::Int(integer))));
        }
        match self.evaluate(expression, frame, &[]) {
            Ok(value) if !self.must_weigh() => Either::Left(ready(Ok(value))),
            outcome => Either::Right(self.finish_boxed(outcome, expression, frame)),
        }
    }

    /// Evaluates the expressions in order, and has `put` take each value to its place. Like [`Self::value`],
    /// it makes a future only once one of them must wait.
    #[inline(never)]
    pub fn evaluate_each<'s, P: Send + 's>(
        &'s mut self,
        mut list: impl Iterator<Item = (P, &'s Expression)> + Send + 's,
        frame: &'s mut Frame,
        mut put: impl FnMut(&mut [Value], P, Value) + Send + 's,
    ) -> MostlyReady<'s, ()> {
        self.note_copied(list.size_hint().0.wrapping_mul(4 * PART_FUEL));
        let (place, expression, outcome) = loop {
            let Some((place, expression)) = list.next() else { return Either::Left(ready(Ok(()))) };
            if let Some(integer) = expression.integer(&frame.slots) {
                put(&mut frame.slots, place, Value::Int(integer));
                continue;
            }
            let value = match expression.at_hand(&frame.slots) {
                Some(value) => value.clone(),
                None => match self.evaluate(expression, frame, &[]) {
                    Ok(value) if !self.must_weigh() => value,
                    outcome => break (place, expression, outcome),
                },
            };
            put(&mut frame.slots, place, value);
        };
        Either::Right(Box::pin(async move {
            let value = self.finish(outcome, expression, frame).await?;
            put(&mut frame.slots, place, value);
            for (place, expression) in list {
                let value = self.value(expression, frame).await?;
                put(&mut frame.slots, place, value);
            }
            Ok(())
        }))
    }

    /// Evaluates each expression into its slot.
    #[inline]
    pub(crate) fn assign<'s>(
        &'s mut self,
        list: impl Iterator<Item = (Slot, &'s Expression)> + Send + 's,
        frame: &'s mut Frame,
    ) -> MostlyReady<'s, ()> {
        self.evaluate_each(
            list,
            frame,
            #[inline(always)]
            |slots, slot, value| slots[slot].set(value),
        )
    }

    /// Evaluates the expressions in order, and gives each value to `take`.
    #[inline]
    pub fn evaluate_all<'s>(
        &'s mut self,
        list: impl Iterator<Item = &'s Expression> + Send + 's,
        frame: &'s mut Frame,
        mut take: impl FnMut(Value) + Send + 's,
    ) -> MostlyReady<'s, ()> {
        self.evaluate_each(
            list.map(|it| ((), it)),
            frame,
            #[inline(always)]
            move |_, (), value| take(value),
        )
    }

    #[inline]
    fn must_weigh(&self) -> bool {
        self.pacing.effort_since_weighing > GRAIN
    }

    fn evaluate<'e>(
        &mut self,
        expression: &'e Expression,
        frame: &Frame,
        performed: &[(&Task, Value)],
    ) -> std::result::Result<Value, Halt<'e>> {
        let (context, is_forwarded) = (&self.work.context, self.is_forwarded());
        let mut added = 0;
        let mut attempt = || {
            let effort = Effort::starting_at(self.pacing.effort_since_tick, is_forwarded);
            let evaluator = Evaluator { slots: &frame.slots, context, performed, effort };
            let outcome = evaluator.evaluate(expression);
            added = evaluator.effort.bytes() - self.pacing.effort_since_tick;
            outcome
        };
        let outcome = match fuel::within(EFFORT_PER_PAUSE, &mut attempt) {
            Some(outcome) => outcome,
            None => self.interrupts().run_watched(&mut attempt).unwrap_or(Err(Halt::Interrupted)),
        };
        self.pacing.effort_since_weighing += added.max(fuel::take()) + PART_FUEL;
        // A routine may catch the error, and must then be able to go on.
        self.pacing.effort_since_tick = if let Err(Halt::Error(_)) = outcome {
            0
        } else {
            self.pacing.effort_since_tick + added
        };
        outcome
    }

    /// Forwarded work has a lower limit on its effort, so its origin must try for itself.
    #[cold]
    fn stop_for(&self, error: SqlError) -> Stop {
        match self.origin {
            None if !self.is_worker() && error.state == SqlState::PROGRAM_LIMIT_EXCEEDED => {
                Stop::declined(Decline::TooLong)
            }
            _ => {
                // It has computed for long, and must not be taken for one that a failure has blocked.
                if error.state == SqlState::PROGRAM_LIMIT_EXCEEDED {
                    self.lift_deadline();
                }
                Stop::Error(error)
            }
        }
    }

    /// Accounts for the memory and the time that large values have taken.
    async fn weigh(&mut self, frame: &mut Frame, made_bytes: usize) -> Flow<()> {
        self.charge_for(frame, made_bytes)?;
        if self.pacing.effort_since_pause > EFFORT_PER_PAUSE { self.pause().await } else { Ok(()) }
    }

    fn charge_for(&mut self, frame: &mut Frame, made_bytes: usize) -> Flow<()> {
        self.pacing.made_since_tick += made_bytes;
        self.pacing.effort_since_pause += std::mem::take(&mut self.pacing.effort_since_weighing);
        if self.engine.role().is_some() {
            self.pacing.effort_since_pause += frame.slots.len();
            let memos: usize = frame.memos.iter().map(|(_, memo)| memo.unpaid_bytes()).sum();
            let bytes = size_of_values(&frame.slots) + memos + self.pacing.made_since_tick;
            frame.charge.resize(bytes, self.engine)?;
        }
        Ok(())
    }

    /// For an expression without tasks. If it was large, the next tick is a pause.
    #[inline]
    pub(crate) fn value_now(&mut self, expression: &Expression, frame: &mut Frame) -> Flow<Value> {
        let value = self.evaluate(expression, frame, &[]).map_err(|halt| match halt {
            Halt::Error(error) => self.stop_for(error),
            Halt::Interrupted => self.interrupts().stop(),
            Halt::Needs(..) => unreachable!("it has no task"),
        })?;
        if self.pacing.effort_since_weighing > GRAIN {
            self.charge_for(frame, value.memory_size())?;
            self.note_copied(self.pacing.effort_since_pause);
            if self.pacing.effort_since_pause > EFFORT_PER_PAUSE {
                self.interrupts().check()?;
            }
        }
        Ok(value)
    }

    #[inline]
    pub(crate) fn all_hold_now(
        &mut self,
        conditions: &[Expression],
        frame: &mut Frame,
    ) -> Flow<bool> {
        for condition in conditions {
            if !self.value_now(condition, frame)?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline(never)]
    fn finish_boxed<'s>(
        &'s mut self,
        outcome: Result<Value, Halt<'s>>,
        expression: &'s Expression,
        frame: &'s mut Frame,
    ) -> BoxFuture<'s, Flow<Value>> {
        Box::pin(self.finish(outcome, expression, frame))
    }

    /// Goes on from the `outcome` of a first evaluation.
    async fn finish<'e>(
        &mut self,
        mut outcome: Result<Value, Halt<'e>>,
        expression: &'e Expression,
        frame: &mut Frame,
    ) -> Flow<Value> {
        let mut performed: Vec<(&Task, Value)> = Vec::new();
        loop {
            let (task, value) = match outcome {
                Ok(value) => (None, value),
                Err(Halt::Error(error)) => return Err(self.stop_for(error)),
                Err(Halt::Interrupted) => return Err(self.interrupts().stop()),
                Err(Halt::Needs(task, operands))
                    if frame.escort.is_some() && task.is_volatile() =>
                {
                    (Some(task), Box::pin(self.perform_for_cursor(task, operands, frame)).await?)
                }
                Err(Halt::Needs(task, operands)) => {
                    match self.perform_at_once(task, operands, frame)? {
                        Some(value) => (Some(task), value),
                        None => (Some(task), self.perform(task, operands, frame).await?),
                    }
                }
            };
            if self.must_weigh() {
                Box::pin(self.weigh(frame, value.memory_size())).await?;
            }
            // A long value has yet to be counted.
            let is_whole = matches!(expression.operation, Operation::Task(_)) && !is_long(&value);
            let Some(task) = task.filter(|_| !is_whole) else { return Ok(value) };
            performed.push((task, value));
            if performed.len() > TASKS_WITHOUT_PAUSE {
                Box::pin(self.pause()).await?;
            }
            outcome = self.evaluate(expression, frame, &performed);
        }
    }

    pub async fn values<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expression>,
        frame: &mut Frame,
    ) -> Flow<Vec<Value>> {
        let mut values = Vec::new();
        for expression in expressions {
            values.push(self.value(expression, frame).await?);
        }
        Ok(values)
    }

    pub(crate) async fn all_hold(
        &mut self,
        conditions: &[Expression],
        frame: &mut Frame,
    ) -> Flow<bool> {
        for condition in conditions {
            if !self.value(condition, frame).await?.is_true() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    #[inline]
    pub(crate) fn pack(&mut self, slots: &[Slot], frame: &Frame, payload: &mut Vec<u8>) {
        payload.clear();
        spill::pack(slots, &frame.slots, payload);
        self.note_copied(payload.len());
    }

    /// Adds to `output`. The key of a value that has parts can take long to make.
    #[inline]
    fn encode_with(
        &self,
        value: &Value,
        output: &mut Vec<u8>,
        encode: impl Fn(&Value, &mut Vec<u8>),
    ) -> Flow<()> {
        if !matches!(value, Value::Jsonb(_) | Value::Array(_) | Value::Record(_)) {
            encode(value, output);
            return Ok(());
        }
        let start = output.len();
        self.interrupts().run(|| {
            output.truncate(start);
            encode(value, output)
        })
    }

    /// For expressions without tasks.
    #[inline]
    pub(crate) fn encode_key_now(
        &mut self,
        expressions: &[Expression],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<()> {
        output.clear();
        for expression in expressions {
            match expression.as_slot() {
                Some(slot) => self.encode_with(&frame.slots[slot], output, key::encode)?,
                None => {
                    let value = self.value_now(expression, frame)?;
                    self.encode_with(&value, output, key::encode)?
                }
            }
        }
        self.note_copied(output.len());
        Ok(())
    }

    /// Returns whether there is a null among the values.
    #[inline]
    pub(crate) async fn encode_key(
        &mut self,
        expressions: &[Expression],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<bool> {
        output.clear();
        let mut has_null = false;
        for expression in expressions {
            let computed;
            let value = match expression.as_slot() {
                Some(slot) => &frame.slots[slot],
                None => {
                    computed = self.value(expression, frame).await?;
                    &computed
                }
            };
            has_null |= value.is_null();
            self.encode_with(value, output, key::encode)?;
        }
        self.note_copied(output.len());
        Ok(has_null)
    }

    #[inline]
    pub(crate) async fn encode_order(
        &mut self,
        keys: &[SortKey],
        frame: &mut Frame,
        output: &mut Vec<u8>,
    ) -> Flow<()> {
        output.clear();
        for key in keys {
            let encode = |value: &Value, output: &mut _| spill::encode_sort_key(key, value, output);
            match key.expression.as_slot() {
                Some(slot) => self.encode_with(&frame.slots[slot], output, encode)?,
                None => {
                    let value = self.value(&key.expression, frame).await?;
                    self.encode_with(&value, output, encode)?
                }
            }
        }
        self.note_copied(output.len());
        Ok(())
    }
}
