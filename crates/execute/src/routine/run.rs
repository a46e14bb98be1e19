//! Runs compiled routines.

use std::mem::replace;
use std::sync::Arc;

use conclave_plan::catalog::{NEW_OID, Routine};
use conclave_plan::memory::Charge;
use conclave_plan::plan::effort::PART_FUEL;
use conclave_plan::plan::{Body, Expression, Plan, Slot};
use conclave_plan::protocol::{Field, Outcome, Severity};
use conclave_plan::routine::{Instruction, Program, Protection, Raise, Readings, Target, Targets};
use conclave_plan::stop::{Abort, Flow, Stop, error, fail, unsupported};
use conclave_syntax::ast::{Condition, ErrorField, RaiseLevel};
use conclave_value::{Record, SqlError, SqlState, VALUE_SIZE_MAX, Value, fuel};

use super::dispatch;
use super::labels::{labels_of, require_none_of};
use super::loops::Loop;
use super::reshape::{Reshaping, has_expected_records, recompile};
use crate::Engine;
use crate::executor::{Executor, Frame, RowStore};
use crate::work::Mark;

/// In the units of a plan's nesting. It keeps recursion well within a thread's stack.
const DEPTH_MAX: usize = 1500;
const CALL_DEPTH: usize = 8;
/// What an instruction counts for that is passed without a tick.
const SHORTCUT_BYTES: usize = 128;
/// What a conversion that has failed counts for, since it leaves no value to tell how far it got.
const FAILED_CONVERSION_BYTES: usize = 64 << 10;

/// What one running routine has, besides its frame.
#[derive(Default)]
pub(crate) struct Activation {
    pub(super) position: usize,
    /// Those over rows that are around `position`, the innermost last.
    pub(super) loops: Vec<Loop>,
    /// The blocks with handlers that were entered, the innermost last. Some may have been left.
    pub(super) guards: Vec<(Arc<Protection>, Mark)>,
    /// The client itself has called it.
    pub is_outermost: bool,
    /// Its caller can ask for one row at a time.
    pub may_pause: bool,
    /// So it stops after each.
    pub pauses: bool,
    /// What it is to go on in, if that has been compiled for this call alone.
    pub own_program: Option<Arc<Program>>,
    rare: Option<Box<Rare>>,
}

/// What few calls need.
#[derive(Default)]
pub(super) struct Rare {
    pub caught: Vec<(Slot, SqlError)>,
    pub reshaping: Reshaping,
    pub cursors: Vec<super::cursors::OpenCursor>,
    /// Those of a `DO`, or of a routine in SQL, which PostgreSQL plans anew each time.
    readings: Readings,
    charge: Charge,
}

impl Activation {
    pub(super) fn rare(&mut self) -> &mut Rare {
        self.rare.get_or_insert_default()
    }

    pub(super) fn is_in_loop_over_rows(&self) -> bool {
        !self.loops.is_empty()
            || self.rare.iter().flat_map(|it| &it.cursors).any(|it| it.is_of_loop)
    }

    /// Charges a role for its marks and its errors. A handler could do nothing about a refusal.
    fn weigh(&mut self, engine: &Engine) -> Flow<()> {
        if engine.role().is_none() {
            return Ok(());
        }
        let marks = self.guards.iter().map(|(_, mark)| mark.memory_bytes(None));
        let Rare { caught, charge, .. } = &mut **self.rare.get_or_insert_default();
        // The message is in `SQLERRM` too.
        let errors = caught.iter().map(|(_, it)| it.memory_size() + it.message.len());
        charge
            .resize(marks.chain(errors).sum(), engine)
            .map_err(|error| Stop::Abort(Abort::Lost(error)))
    }

    /// Whether a procedure that this instruction calls could not commit in PostgreSQL.
    fn confines(&self, program: &Program, position: usize) -> bool {
        match program.instructions[position] {
            Instruction::Execute(_) => true,
            Instruction::Run { .. } | Instruction::EndTransaction { .. } => {
                self.guards.iter().any(|(it, _)| it.body.contains(&position))
            }
            _ => false,
        }
    }

    #[inline]
    fn leave_loops(&mut self, position: usize) {
        while self.loops.last().is_some_and(|it| !it.turns.contains(&position)) {
            self.loops.pop();
        }
    }

    /// The one whose rows the instruction at `position` fetches, and which ends at `exit`.
    pub fn loop_at(&mut self, position: usize, exit: usize) -> &mut Loop {
        self.leave_loops(position);
        let state = self.loops.last_mut().expect("it was opened");
        state.turns.end = exit;
        state
    }

    fn error(&self, state: Slot) -> &SqlError {
        let mut caught = self.rare.iter().flat_map(|it| &it.caught);
        &caught.find(|(own, _)| *own == state).expect("it was caught").1
    }
}

/// Whether it is a refusal, or comes of one of our limits. PostgreSQL would most likely have done what
/// was asked, so a handler that went on would give another answer, or commit other rows.
fn is_our_own(error: &SqlError) -> bool {
    let is_limit = ["53", "54"].iter().any(|class| error.state.as_str().starts_with(class));
    !error.is_raised && (is_limit || error.state == SqlState::FEATURE_NOT_SUPPORTED)
}

fn field_of(error: &SqlError, field: ErrorField) -> Option<&str> {
    match field {
        ErrorField::State => Some(error.state.as_str()),
        ErrorField::Message => Some(&error.message),
        ErrorField::Detail => error.detail.as_deref(),
        ErrorField::Hint => error.hint.as_deref(),
        ErrorField::Table => error.table.as_deref(),
        ErrorField::Column => error.column.as_deref(),
        ErrorField::Constraint => error.constraint.as_deref(),
    }
}

pub(super) fn store(
    executor: &mut Executor,
    targets: &Targets,
    row: &[Value],
    frame: &mut Frame,
) -> Flow<()> {
    executor.note_copied(4 * PART_FUEL * targets.len());
    for target @ Target { slot, field, value } in targets {
        match (field, value.integer(row)) {
            (None, Some(integer)) => frame.slots[*slot].set(Value::Int(integer)),
            _ => store_any(executor, target, row, frame)?,
        }
    }
    Ok(())
}

fn store_any(
    executor: &mut Executor,
    target: &Target,
    row: &[Value],
    frame: &mut Frame,
) -> Flow<()> {
    let mut value = executor.convert(&target.value, row)?;
    executor.note_copied(value.handling_size());
    if let Some((base, position)) = target.field {
        let fields = base.fields().unwrap_or_default();
        fuel::note(4 * PART_FUEL * fields.len());
        executor.check_interrupts()?;
        let old = frame.slots[target.slot].items();
        let mut values = old.map_or_else(|| vec![Value::Null; fields.len()], <[_]>::to_vec);
        values[position] = value;
        value = Value::record(Record::names(fields.iter().map(|(name, _)| name.as_str())), values)?;
    }
    frame.store(target.slot, value, executor.engine)
}

/// That within a routine which is called by a statement of this `nesting`.
#[inline]
pub(crate) fn depth_of_call(outer_depth: usize, nesting: usize) -> Flow<usize> {
    match outer_depth + nesting + CALL_DEPTH {
        depth @ ..=DEPTH_MAX => Ok(depth),
        _ => fail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded"),
    }
}

/// After how many rows a routine's query stops.
pub(crate) fn rows_wanted(has_targets: bool, is_strict: bool) -> usize {
    if has_targets { 1 + usize::from(is_strict) } else { usize::MAX }
}

/// Whether `INTO` takes the first of several rows.
pub(crate) fn admits_many_rows(program: &Program, plan: &Plan, is_strict: bool) -> bool {
    !is_strict && (program.is_sql() || !matches!(plan.body, Body::Modify(_)))
}

#[inline]
pub(crate) fn require_row_count(count: usize, is_strict: bool, admits_many: bool) -> Flow<()> {
    match count {
        0 if is_strict => fail!(NO_DATA_FOUND, "query returned no rows"),
        2.. if !admits_many => fail!(TOO_MANY_ROWS, "query returned more than one row"),
        _ => Ok(()),
    }
}

/// Sets `FOUND` and the count of rows.
#[inline]
fn note_outcome(program: &Program, plan: &Plan, Outcome { count, .. }: Outcome, frame: &mut Frame) {
    if let (Some(count), true) =
        (count, plan.fields.is_some() || matches!(plan.body, Body::Modify(_)))
    {
        frame.slots[program.found].set(Value::Bool(count > 0));
    }
    if !matches!(plan.body, Body::Call(_) | Body::Block(_)) {
        frame.slots[program.found + 1].set(Value::Int(count.unwrap_or(0) as i64));
    }
}

/// Runs one call of a routine.
pub(crate) struct Interpreter<'e, 'a> {
    pub executor: &'e mut Executor<'a>,
    pub activation: &'e mut Activation,
}

impl Interpreter<'_, '_> {
    pub async fn interpret(
        &mut self,
        shared: &Program,
        nesting: usize,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        let (outer_depth, depth) =
            (self.executor.depth, depth_of_call(self.executor.depth, nesting)?);
        self.activation.is_outermost = outer_depth == 0;
        let mut catalog_changes = self.executor.work.attempt.catalog_changes;
        let mut own = self.activation.own_program.take();
        let mut program = own.as_deref().unwrap_or(shared);
        frame.widen(program.slot_count);
        while !self.activation.pauses || rows.is_empty() {
            let Some(position) = self.take_shortcuts(program, frame) else { break };
            self.executor.depth = depth;
            if !self.executor.try_tick() {
                self.executor.tick().await?;
            }
            if !program.is_bare[position]
                && !has_expected_records(program, position, frame)
                && let Some(new) = self.activation.rare().reshaping.fit(
                    self.executor,
                    (program, position),
                    frame,
                )?
            {
                program = own.insert(new);
                frame.widen(program.slot_count);
            }
            if let Err(stop) = self.run_one(program, position, frame, rows).await {
                let Stop::Error(mut error) = stop else { return Err(stop) };
                self.executor.redact(&mut error);
                rows.drop_unfinished();
                Box::pin(self.executor.doubt_catalog_for(&error)).await?;
                self.catch(error, program, position, frame)?;
            }
            if replace(&mut catalog_changes, self.executor.work.attempt.catalog_changes)
                == catalog_changes
            {
                continue;
            }
            if let former @ [_, ..] = &self.executor.in_use.former_labels[..] {
                let variables = &frame.slots[..program.variable_counts[position]];
                require_none_of(&labels_of(self.activation, variables), former)?;
            }
            if !program.is_for(self.executor.catalog()) {
                let (position, rare) = (self.activation.position, self.activation.rare());
                let new = recompile(
                    (&program.source, &program.borrowed_types),
                    self.executor,
                    position,
                    &rare.reshaping.findings,
                )?;
                rare.reshaping.pay_for(&new, self.executor)?;
                program = own.insert(new);
                frame.widen(program.slot_count);
            }
        }
        self.activation.own_program = own;
        self.executor.depth = outer_depth;
        Ok(())
    }

    /// Runs an instruction that has the records which it expects. Returns the position of the next.
    #[inline]
    pub async fn run_one(
        &mut self,
        program: &Program,
        position: usize,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<usize> {
        self.activation.position = position + 1;
        self.activation.leave_loops(position);
        let runs_alone = self.executor.runs_alone;
        self.executor.runs_alone = runs_alone && !self.activation.confines(program, position);
        let outcome = self.execute(program, position, frame, rows).await;
        self.executor.runs_alone = runs_alone;
        outcome?;
        if !program.is_bare[position] {
            // It may have changed the time zone between two readings of a literal.
            self.check_literal_times(program, position)?;
        }
        Ok(self.activation.position)
    }

    /// In place of the instruction at `position`, whose query has given these rows.
    pub fn begin_loop_over(&mut self, rows: RowStore, plan: &Plan, position: usize) {
        self.activation.leave_loops(position);
        self.activation.loops.push(Loop::over_rows(self.executor, position + 1, plan, rows, None));
    }

    /// Runs assignments and forward jumps for as long as their values are at hand, or have a shortcut. Returns the
    /// position of the next instruction, if there is one.
    #[inline(never)]
    fn take_shortcuts(&mut self, program: &Program, frame: &mut Frame) -> Option<usize> {
        let mut position = self.activation.position;
        while let Some(instruction) = program.instructions.get(position)
            && program.is_bare[position]
        {
            let slots = &mut frame.slots;
            position = match instruction {
                Instruction::Assign(slot, value) => {
                    let value = match value.at_hand(slots) {
                        Some(Value::Null) => Value::Null,
                        Some(value) => value.clone(),
                        None if let Some(integer) = value.integer(slots) => Value::Int(integer),
                        None => break,
                    };
                    slots[*slot].set(value);
                    position + 1
                }
                &Instruction::Jump(target) if target > position => target,
                Instruction::JumpUnless(condition, target) if *target > position => {
                    match condition.truth(slots) {
                        Some(true) => position + 1,
                        Some(false) => *target,
                        None => break,
                    }
                }
                _ => break,
            };
        }
        let passed = position - replace(&mut self.activation.position, position);
        self.executor.note_copied(passed * SHORTCUT_BYTES);
        Some(position).filter(|&it| it < program.instructions.len())
    }

    /// Readies the frame for an instruction's expressions.
    fn begin(&mut self, program: &Program, position: usize, frame: &mut Frame) -> Flow<()> {
        self.check_literal_times(program, position)?;
        if let Some(uses) = &program.uses[position] {
            self.executor.enter(uses, frame)?;
            // PostgreSQL runs such an expression as a query of one row, which `ROW_COUNT` shows.
            if uses.has_written_subqueries {
                frame.slots[program.found + 1] = Value::Int(1);
            }
        }
        Ok(())
    }

    #[inline]
    async fn execute(
        &mut self,
        program: &Program,
        position: usize,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<()> {
        if !program.is_bare[position] {
            self.begin(program, position, frame)?;
        }
        match &program.instructions[position] {
            Instruction::Assign(slot, value) => {
                frame.slots[*slot] = self.executor.value(value, frame).await?
            }
            Instruction::Jump(target) => self.activation.position = *target,
            Instruction::JumpUnless(condition, target) => {
                if !self.executor.value(condition, frame).await?.is_true() {
                    self.activation.position = *target;
                }
            }
            Instruction::Run { plan, into, strict } => {
                let mut result = RowStore::default();
                let enough = if into.is_some() { 1 + usize::from(*strict) } else { usize::MAX };
                let outcome =
                    dispatch::run(self.executor, plan, frame, &mut result, enough).await?;
                note_outcome(program, plan, outcome, frame);
                if let Some(targets) = into {
                    self.take_result((program, plan), &result, targets, *strict, frame)?;
                }
            }
            Instruction::Open { plan, returned } => {
                let count =
                    Box::pin(self.open_loop((program, plan), returned.as_ref(), frame, rows))
                        .await?;
                if returned.is_some() {
                    frame.slots[program.found + 1] = Value::Int(count as i64);
                }
            }
            Instruction::Fetch { shape, into, clears, exit } => {
                if !self.fetch(*exit, shape, (into, *clears), frame).await? {
                    self.activation.position = *exit;
                }
            }
            Instruction::Emit(values) => self.executor.add_row(values, frame, rows).await?,
            Instruction::Execute(command) => {
                Box::pin(self.run_dynamic(program, command, frame, rows)).await?
            }
            Instruction::Cursor(slot, action) => {
                Box::pin(self.use_cursor(program, *slot, action, frame)).await?
            }
            Instruction::EndTransaction { commits } => {
                Box::pin(self.suspend(program, *commits, frame)).await?
            }
            Instruction::Raise(raise) => Box::pin(self.raise(raise, frame)).await?,
            Instruction::Reraise(state) => {
                return Err(self.activation.error(*state).clone().into());
            }
            Instruction::Diagnose(state, field, targets) => {
                let text = field_of(self.activation.error(*state), *field).unwrap_or_default();
                store(self.executor, targets, &[Value::text(text)], frame)?;
            }
            Instruction::Protect(protection) => self.protect(protection, position)?,
            Instruction::Unprotect => self.activation.guards.clear(),
            Instruction::Fail(error) => return Err(error.clone().into()),
        }
        Ok(())
    }

    fn check_literal_times(&mut self, program: &Program, position: usize) -> Flow<()> {
        let Some(literals) = program.moments.get(&position) else { return Ok(()) };
        self.require_same_times((&program.source.routine, position), literals)
    }

    #[cold]
    fn require_same_times(
        &mut self,
        place: (&Routine, usize),
        literals: &[Expression],
    ) -> Flow<()> {
        let context = &self.executor.work.context;
        match place.0.oid == NEW_OID || place.0.is_sql {
            true => self.activation.rare().readings.require_same(place, literals, context),
            false => self.executor.require_same_reading(place, literals),
        }
    }

    pub fn protect(&mut self, protection: &Arc<Protection>, position: usize) -> Flow<()> {
        let conditions = protection.handlers.iter().map(|(all, _)| 8 + all.len());
        self.executor.note_copied(PART_FUEL * conditions.sum::<usize>());
        self.activation.guards.retain(|(guard, _)| guard.body.contains(&position));
        let outer_count = self.activation.guards.len();
        for cursor in self.activation.rare.iter_mut().flat_map(|it| &mut it.cursors) {
            cursor.guard_count = cursor.guard_count.min(outer_count);
        }
        self.activation.guards.push((protection.clone(), self.executor.work.mark()));
        self.activation.weigh(self.executor.engine)
    }

    /// Returns how many of the loop's rows have been worked out.
    pub(super) async fn open_loop(
        &mut self,
        (program, plan): (&Program, &Arc<Plan>),
        returned: Option<&Targets>,
        frame: &mut Frame,
        result: &mut RowStore,
    ) -> Flow<usize> {
        let start = self.activation.position;
        let is_lazy = self.activation.may_pause;
        let is_stepwise = is_lazy || super::cursors::is_stepwise(program, start);
        let locks_stepwise = is_stepwise
            && plan.uses.skips_changed
            && matches!((&plan.body, &plan.preludes[..]), (Body::Query(_), []));
        if (returned.is_none() || is_lazy)
            && (locks_stepwise || self.executor.reach().loop_could_tell(plan, program))
        {
            let cursor = Loop::over_cursor(self.executor, start, plan, frame, is_stepwise)?;
            self.activation.loops.push(cursor);
            self.activation.pauses = is_lazy;
            return Ok(0);
        }
        let mut rows = RowStore::default();
        let outcome = dispatch::run(self.executor, plan, frame, &mut rows, usize::MAX).await;
        if let (Err(Stop::Error(_)), Some(targets)) = (&outcome, returned) {
            // If the error is caught, the rows before it are part of the result.
            for row in (0..).map_while(|position| rows.get(position)) {
                self.executor.tick().await?;
                let values = targets.iter().map(|it| self.executor.convert(&it.value, row));
                result.push(values.collect::<Flow<Vec<_>>>()?, self.executor.engine)?;
            }
        }
        let failure = match outcome {
            Err(Stop::Error(error)) if returned.is_none() && self.may_put_off(&error, plan) => {
                Some(error)
            }
            outcome => outcome.map(|_| None)?,
        };
        let count = rows.len();
        let mut rows = Loop::over_rows(self.executor, start, plan, rows, failure);
        if is_stepwise && !is_lazy {
            rows.fail_at_the_row();
        }
        self.activation.loops.push(rows);
        Ok(count)
    }

    /// Whether the error is that of one row, which the loop may never reach, and has left nothing behind.
    fn may_put_off(&self, error: &SqlError, plan: &Plan) -> bool {
        let is_of_row = [SqlState::DATA_EXCEPTION, SqlState::CARDINALITY_VIOLATION]
            .iter()
            .any(|it| it.covers(error.state));
        (is_of_row || error.is_raised)
            && !plan.writes()
            && !self.executor.reach().may_write(&plan.uses.routines)
    }

    /// Stores a loop's next row, if it has one.
    async fn fetch(
        &mut self,
        exit: usize,
        shape: &[Field],
        (into, clears): (&Targets, bool),
        frame: &mut Frame,
    ) -> Flow<bool> {
        let state = self.activation.loop_at(self.activation.position - 1, exit);
        if state.shape != shape {
            unsupported!("changing the columns of a query within a loop over it");
        }
        let Some(row) = state.next_row(self.executor).await? else {
            if clears && !state.has_turned {
                store(self.executor, into, &vec![Value::Null; shape.len()], frame)?;
            }
            return Ok(false);
        };
        store(self.executor, into, row, frame).map(|()| true)
    }

    fn take_result(
        &mut self,
        (program, plan): (&Program, &Plan),
        result: &RowStore,
        targets: &Targets,
        strict: bool,
        frame: &mut Frame,
    ) -> Flow<()> {
        require_row_count(result.len(), strict, admits_many_rows(program, plan, strict))?;
        match result.get(0) {
            Some(row) => store(self.executor, targets, row, frame),
            None => store(
                self.executor,
                targets,
                &vec![Value::Null; plan.fields.as_ref().map_or(0, Vec::len)],
                frame,
            ),
        }
    }

    /// Hands an error at `position` to the innermost handler that wants it, or else to the caller. Returns where
    /// the handler begins.
    pub fn catch(
        &mut self,
        error: SqlError,
        program: &Program,
        position: usize,
        frame: &mut Frame,
    ) -> Flow<usize> {
        self.executor.note_copied(error.memory_size());
        let wants = |condition: &Condition| match condition {
            Condition::Others => {
                ![SqlState::ASSERT_FAILURE, SqlState::QUERY_CANCELED].contains(&error.state)
                    && !is_our_own(&error)
            }
            Condition::State(state) => state.covers(error.state),
        };
        while let Some((guard, mark)) = self.activation.guards.pop() {
            let handler =
                guard.handlers.iter().find(|(conditions, _)| conditions.iter().any(wants));
            if let Some((_, start)) = handler.filter(|_| guard.body.contains(&position)) {
                if SqlState::DATA_EXCEPTION.covers(error.state)
                    || error.state == SqlState::PROGRAM_LIMIT_EXCEEDED
                {
                    self.executor.note_copied(FAILED_CONVERSION_BYTES);
                }
                self.executor.work.roll_back_to(&mark);
                self.executor.set_loading(false);
                self.activation.position = *start;
                frame.slots[guard.state] = Value::text(error.state.as_str());
                frame.slots[guard.state + 1] = Value::text(error.message.as_str());
                let outer_count = self.activation.guards.len();
                self.activation.rare().cursors.retain(|it| it.guard_count <= outer_count);
                self.activation.rare().caught.retain(|(own, _)| *own != guard.state);
                self.activation.rare().caught.push((guard.state, error));
                return self.activation.weigh(self.executor.engine).map(|()| *start);
            }
        }
        let routine = &program.source.routine;
        let language = if routine.is_sql { "SQL" } else { "PL/pgSQL" };
        Err(error.with_context(format_args!("{language} function {}", routine.name)).into())
    }

    async fn raise(&mut self, raise: &Raise, frame: &mut Frame) -> Flow<()> {
        let mut message = String::new();
        for part in &raise.message {
            match self.executor.value(part, frame).await? {
                Value::Null => message.push_str("<NULL>"),
                value => message.push_str(&value.to_text(&self.executor.work.context)),
            }
            if message.len() > VALUE_SIZE_MAX {
                fail!(PROGRAM_LIMIT_EXCEEDED, "a message can have at most {VALUE_SIZE_MAX} bytes");
            }
        }
        let mut options = [None, None, None];
        for (text, option) in options.iter_mut().zip([&raise.detail, &raise.hint, &raise.code]) {
            if let Some(value) = option {
                *text = Some(
                    self.executor.value(value, frame).await?.to_text(&self.executor.work.context),
                );
            }
        }
        let [detail, hint, code] = options;
        let unknown =
            |code| error!(UNDEFINED_OBJECT, "unrecognized exception condition \"{code}\"");
        let state = code
            .as_ref()
            .map(|code| SqlState::parse(code).ok_or_else(|| unknown(code)))
            .transpose()?;
        let state = state.or(raise.state).filter(|it| *it != SqlState::SUCCESSFUL_COMPLETION);
        let state = state.unwrap_or(match raise.level {
            RaiseLevel::Exception => SqlState::RAISE_EXCEPTION,
            RaiseLevel::Warning => SqlState::WARNING,
            _ => SqlState::SUCCESSFUL_COMPLETION,
        });
        let mut error =
            SqlError::new(state, code.filter(|_| message.is_empty()).unwrap_or(message));
        (error.detail, error.hint, error.is_raised) = (detail, hint, true);
        match raise.level {
            RaiseLevel::Debug => self.executor.notice_if_verbose(Severity::Debug, error)?,
            RaiseLevel::Log => {
                Box::pin(self.executor.log_raised(&error)).await?;
                self.executor.notice_if_verbose(Severity::Log, error)?
            }
            RaiseLevel::Info => self.executor.notice(Severity::Info, error)?,
            RaiseLevel::Notice => self.executor.notice(Severity::Notice, error)?,
            RaiseLevel::Warning => self.executor.notice(Severity::Warning, error)?,
            RaiseLevel::Exception => return Err(error.into()),
        }
        self.executor.relieve(false).await
    }
}
