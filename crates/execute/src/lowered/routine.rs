//! Inlines calls, and lowers the instructions of their programs.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::ops::Range;
use std::sync::Arc;

use conclave_plan::catalog::{RoutineId, Trigger};
use conclave_plan::lowered::{
    Exchange, InlinedCall, Label, Origin, Place, Point, PossibleRow, Register, Step,
};
use conclave_plan::plan::{Body, Expression, Operation, Plan, Slot, Uses};
use conclave_plan::routine::{Instruction, Program, Target, Targets};
use conclave_value::{Collation, Text, Type, Value};

use super::statement::Statement;
use super::{Lowering, Lowers, Unfit, require};
use crate::executor::Principal;
use crate::routine::{Outside, admits_many_rows, depth_of_call, rows_wanted};

/// A row of more fields is kept whole.
const SPREAD_FIELDS_MAX: usize = 64;

/// What is known of the call that is being lowered.
#[derive(Default)]
pub(super) struct Scope {
    variables: BTreeMap<Slot, Place>,
    /// Within a stable routine, the point as of which its caller reads.
    pub as_of: Option<Point>,
    /// How many the statements around it have set.
    pub point_count: usize,
    /// The records that are known to have the fields which this instruction expects.
    pub checked_records: Vec<Slot>,
    /// The variables that anything reads.
    read: BTreeSet<Slot>,
    /// Steps that do nothing but set a variable.
    stores: Vec<(Slot, Range<usize>)>,
    /// It has loops, marks or errors, which the interpreter keeps.
    has_activation: bool,
    /// The rows of the last loop that was begun are all worked out at its start.
    has_rows_at_hand: bool,
}

impl Scope {
    pub fn new(variables: impl Iterator<Item = (Slot, Place)>) -> Self {
        Self { variables: variables.collect(), ..Self::default() }
    }

    pub fn read(&mut self, slot: Slot) -> Option<&Place> {
        self.read.insert(slot);
        self.variables.get(&slot)
    }
}

/// A call that is to be inlined. See [`InlinedCall`].
pub(super) struct Callee {
    pub routine: (RoutineId, Collation),
    pub arguments: Vec<Place>,
    pub results: Vec<Place>,
    pub as_of: Option<Point>,
    pub nesting: usize,
    pub reads_tables: bool,
    pub is_trigger: bool,
}

impl Callee {
    pub fn new(
        routine: (RoutineId, Collation),
        arguments: Vec<Place>,
        results: impl IntoIterator<Item = Register>,
        &Statement { as_of, nesting, reads_tables, .. }: &Statement,
    ) -> Self {
        let results = results.into_iter().map(Place::Whole).collect();
        Self { routine, arguments, results, as_of, nesting, reads_tables, is_trigger: false }
    }
}

/// What is assigned to a slot anywhere in a program.
#[derive(Clone, PartialEq)]
enum Form {
    Null,
    /// Only rows that are made on the spot, with these fields, and nulls.
    Row(Arc<[Text]>),
    Any,
}

impl Form {
    fn of(value: &Expression) -> Self {
        match &value.operation {
            Operation::Constant(Value::Null) => Self::Null,
            Operation::Row(names) if names.len() == value.operands.len() => {
                Self::Row(names.clone())
            }
            _ => Self::Any,
        }
    }

    fn with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Null, form) | (form, Self::Null) => form,
            (form, other) if form == other => form,
            _ => Self::Any,
        }
    }
}

fn forms_in(program: &Program) -> BTreeMap<Slot, Form> {
    let mut forms = BTreeMap::from([program.found, program.found + 1].map(|it| (it, Form::Any)));
    let mut note = |slot, form: Form| {
        let known = forms.remove(&slot).unwrap_or(Form::Null);
        forms.insert(slot, known.with(form));
    };
    for instruction in &program.instructions {
        match instruction {
            Instruction::Assign(slot, value) => note(*slot, Form::of(value)),
            Instruction::Protect(it) => {
                (it.state..=it.state + 1).for_each(|it| note(it, Form::Any))
            }
            _ => {}
        }
        for Target { slot, field, value } in instruction.targets() {
            let names = |row: Type| {
                row.fields().unwrap_or_default().iter().map(|it| it.0.clone()).collect()
            };
            note(*slot, field.map_or_else(|| Form::of(value), |(row, _)| Form::Row(names(row))));
        }
    }
    forms
}

impl Lowering<'_, '_> {
    pub(super) fn current_call(&self) -> Option<&InlinedCall> {
        self.code.origin.call.map(|call| &self.code.lowered.calls[usize::from(call)])
    }

    pub(super) fn call(&mut self, callee: Callee) -> Lowers<()> {
        let (executor, (id, collation)) = (&*self.executor, callee.routine);
        let program =
            executor.program_in(executor.catalog(), id).map_err(|_| Unfit::Instruction)?.to_arc();
        if !program.keeps_surroundings() {
            return Err(Unfit::Everything);
        }
        let (routine, administrator) =
            (&program.source.routine, &executor.engine.settings().administrator);
        require(!program.is_unkept())?;
        require(!routine.returns_set && collation != Collation::Ascii)?;
        require(callee.is_trigger || callee.results.len() == routine.results().len())?;
        require(!program.depends_on_user(executor.catalog(), administrator))?;
        // Such a one would need a point of its own.
        require(routine.volatile || !executor.reach().may_write(&[id]))?;
        self.code.parts += program.instructions.len().min(self.parts_max);
        let is_excused =
            routine.security_definer && matches!(executor.authority.principal, Principal::Session);
        // A role that passes over a schema of the routine's own path may find other names.
        if routine.search_path.is_some()
            && !routine.security_definer
            && matches!(executor.authority.principal, Principal::Session)
        {
            let public = program.path.is_none().then_some(conclave_plan::catalog::PUBLIC);
            let schemas =
                program.path.iter().flat_map(|it| it.iter().map(String::as_str)).chain(public);
            let usage =
                |it: &str| executor.catalog().usage_for(&conclave_plan::catalog::key_in(it, ""));
            self.code.lowered.needs.extend(schemas.filter_map(usage));
        }
        let outside = Outside::enter(self.executor, callee.routine, &program, (None, false))
            .map_err(|_| Unfit::Instruction)?;
        let outcome = require(program.is_for(self.executor.catalog()))
            .and_then(|()| self.nested(|this| this.inline(callee, &program, is_excused)));
        outside.restore(self.executor);
        outcome
    }

    fn inline(&mut self, callee: Callee, program: &Arc<Program>, is_excused: bool) -> Lowers<()> {
        let (routine, caller, end) = (&program.source.routine, self.code.origin, self.code.label());
        // A function that gives nothing gives a null.
        if routine.strict || !(routine.is_procedure || callee.is_trigger) {
            callee.results.iter().try_for_each(|it| self.assign(it, &Expression::default()))?;
        }
        for (slot, _) in routine.arguments().filter(|_| routine.strict) {
            match callee.arguments[slot] {
                Place::Whole(register) => self.code.push(Step::JumpIfNull(register, end)),
                Place::Spread { is_there, .. } => self.code.jump_unless(is_there, end),
            }
        }
        let variables = self.variables_of(&callee, program)?;
        let starts = Vec::from_iter((0..=program.instructions.len()).map(|_| self.code.label()));
        let outer = self.current_call();
        let call = InlinedCall {
            caller,
            callee: callee.routine,
            program: program.clone(),
            as_of: callee.as_of,
            reads_tables: callee.reads_tables,
            is_confined: outer.is_some_and(|it| it.program.is_protected(caller.position as usize)),
            is_trigger: callee.is_trigger,
            has_own_authority: routine.security_definer
                || routine.search_path.is_some()
                || outer.is_some_and(|it| it.has_own_authority),
            depth: depth_of_call(outer.map_or(0, |it| it.depth), callee.nesting)
                .map_err(|_| Unfit::Instruction)?,
            variables: variables.clone(),
            results: callee.results,
            starts: starts.clone(),
        };
        let number =
            u16::try_from(self.code.lowered.calls.len()).map_err(|_| Unfit::Instruction)?;
        self.code.lowered.calls.push(call);
        if is_excused {
            self.code.push(Step::Excuse(number));
        }
        let scope = Scope {
            as_of: callee.as_of.filter(|_| !routine.volatile),
            point_count: self.statement.point_count,
            ..Scope::new(variables.into_iter())
        };
        let (outer, statement) = (replace(&mut self.scope, scope), take(&mut self.statement));
        self.set_variable(program.found + 1, |this, to| this.code.set(to, Value::Null));
        for position in 0..program.instructions.len() {
            self.code.origin = Origin { call: Some(number), position: position as u32, ..caller };
            self.code.place(starts[position]);
            self.lower_or_interpret(program, position, &starts)?;
        }
        self.code.place(starts[program.instructions.len()]);
        let scope = replace(&mut self.scope, outer);
        for (_, steps) in scope.stores.into_iter().filter(|(slot, _)| !scope.read.contains(slot)) {
            self.code.leave_out(steps);
        }
        if scope.has_activation || is_excused {
            self.code.push(Step::Leave(number));
        }
        (self.statement, self.code.origin) = (statement, caller);
        self.code.keep_used_registers();
        self.code.place(end);
        Ok(())
    }

    /// A parameter that is never assigned to stays where its argument is.
    fn variables_of(&mut self, callee: &Callee, program: &Program) -> Lowers<Vec<(Slot, Place)>> {
        let (mut forms, mut variables) = (forms_in(program), Vec::new());
        for (slot, argument) in callee.arguments.iter().enumerate() {
            let given = match argument {
                Place::Whole(_) => Form::Any,
                Place::Spread { names, .. } => Form::Row(names.clone()),
            };
            let form = forms.remove(&slot).map(|it| it.with(given.clone()));
            let is_its_own = callee.results.contains(argument);
            let place = match form.filter(|it| !(is_its_own && *it == given)) {
                Some(form) => self.allocate_for(form),
                None => argument.clone(),
            };
            self.copy_place(&place, argument)?;
            variables.push((slot, place));
        }
        variables.extend(forms.into_iter().map(|(slot, form)| (slot, self.allocate_for(form))));
        Ok(variables)
    }

    fn allocate_for(&mut self, form: Form) -> Place {
        let first = self.code.allocate(1);
        match form {
            Form::Row(names) if names.len() <= SPREAD_FIELDS_MAX => {
                let fields = names.iter().map(|_| self.code.allocate(1)).collect();
                Place::Spread { is_there: first, fields, names }
            }
            _ => Place::Whole(first),
        }
    }

    /// For `FOUND` and the count of rows. The steps are left out unless the variable is read.
    fn set_variable(&mut self, slot: Slot, set: impl FnOnce(&mut Self, Register)) {
        let (start, Place::Whole(register)) = (self.code.position(), &self.scope.variables[&slot])
        else {
            unreachable!("it is no row")
        };
        set(self, *register);
        self.scope.stores.push((slot, start..self.code.position()));
    }

    /// Fails only if nothing at all may be lowered.
    fn lower_or_interpret(
        &mut self,
        program: &Program,
        position: usize,
        starts: &[Label],
    ) -> Lowers<()> {
        let (mark, store_count) = (self.code.mark(), self.scope.stores.len());
        self.code.begin_turn();
        match self.instruction(program, position, starts) {
            Err(Unfit::Instruction) => {
                self.code.undo(&mark);
                self.scope.stores.truncate(store_count);
                self.leave_to_interpreter(program, position)?;
            }
            outcome => outcome?,
        }
        self.code.release(mark);
        Ok(())
    }

    fn leave_to_interpreter(&mut self, program: &Program, position: usize) -> Lowers<()> {
        let (instruction, scope) = (&program.instructions[position], &mut self.scope);
        let mut routines =
            Vec::from_iter(program.uses[position].iter().flat_map(|it| it.routines.clone()));
        if let Instruction::Run { plan, .. } | Instruction::Open { plan, .. } = instruction {
            routines.extend(&plan.uses.routines);
            routines
                .extend(plan.modifications().flat_map(|it| it.triggers().map(Trigger::routine)));
        }
        if self.executor.reach().may_change_surroundings(&routines) {
            return Err(Unfit::Everything);
        }
        let (reads, mut writes) = (
            program.reads(position).map(BTreeSet::from_iter),
            Vec::from_iter(instruction.targets().iter().map(|it| it.slot)),
        );
        if let Instruction::Assign(slot, _) = instruction {
            writes.push(*slot);
        }
        if matches!(instruction, Instruction::Run { .. }) || program.uses[position].is_some() {
            writes.extend([program.found, program.found + 1]);
        }
        let is_read = |slot| reads.as_ref().is_none_or(|it| it.contains(&slot));
        let given = scope
            .variables
            .clone()
            .into_iter()
            .filter(|it| is_read(it.0) || writes.contains(&it.0));
        let (written, only_read): (Vec<_>, _) =
            given.partition(|it| reads.is_none() || writes.contains(&it.0));
        scope.read.extend(written.iter().chain(&only_read).map(|it| it.0));
        self.code.written.extend(written.iter().flat_map(|it| it.1.registers()));
        self.code.parts += written.len() + only_read.len();
        if let Instruction::Emit(_) = instruction {
            let call =
                &self.code.lowered.calls[usize::from(self.code.origin.call.expect("it is in one"))];
            self.code.written.extend(call.results.iter().flat_map(Place::registers));
        }
        let opens = matches!(instruction, Instruction::Open { .. });
        scope.has_rows_at_hand &= !opens;
        scope.has_activation |= opens || program.moments.contains_key(&position);
        self.code.push(Step::Interpret(Box::new(Exchange { only_read, written })));
        Ok(())
    }

    /// A jump to another instruction is made last, when nothing can fail any more.
    fn instruction(&mut self, program: &Program, position: usize, starts: &[Label]) -> Lowers<()> {
        require(!program.moments.contains_key(&position))?;
        self.scope.checked_records.clear();
        for &(slot, shape) in &program.records[position] {
            let Some(&Place::Whole(register)) = self.scope.read(slot).filter(|_| shape != 0) else {
                return Err(Unfit::Instruction);
            };
            self.code.push(Step::ExpectShape(register, shape));
            self.scope.checked_records.push(slot);
        }
        match &program.instructions[position] {
            Instruction::Assign(slot, value) => {
                let (start, place) = (self.code.position(), self.scope.variables[slot].clone());
                self.with_expressions(program, position, |this| this.assign(&place, value))?;
                if matches!(value.operation, Operation::Constant(_) | Operation::Slot(_)) {
                    self.scope.stores.push((*slot, start..self.code.position()));
                }
            }
            &Instruction::Jump(target) if target > position => {
                self.code.push(Step::Jump(starts[target]))
            }
            &Instruction::Jump(target) => self.code.push(Step::Repeat(starts[target])),
            Instruction::JumpUnless(condition, target) if *target > position => {
                let is_negated = matches!(condition.operation, Operation::Not);
                let tested = if is_negated { &condition.operands[0] } else { condition };
                match self.with_expressions(program, position, |this| this.register(tested))? {
                    truth if is_negated => {
                        self.code.push(Step::JumpUnlessFalse(truth, starts[*target]))
                    }
                    truth => self.code.jump_unless(truth, starts[*target]),
                }
            }
            Instruction::Emit(values) => {
                let results = self.current_call().expect("it is in one").results.clone();
                self.with_expressions(program, position, |this| {
                    if results.is_empty() {
                        return this.arguments(values).map(drop);
                    }
                    require(results.len() == values.len())?;
                    results.iter().zip(values).try_for_each(|(to, value)| this.assign(to, value))
                })?
            }
            Instruction::Run { plan, into, strict } => {
                self.run(program, plan, into.as_ref(), *strict)?
            }
            Instruction::Open { plan, returned: None } => {
                require(
                    plan.is_plain_query() && !self.executor.reach().loop_could_tell(plan, program),
                )?;
                let start = self.code.position();
                let rows = self.plan(plan, usize::MAX)?;
                // A row's error would have to wait for its turn.
                require(!self.may_fail_midway(start, &rows))?;
                self.code.push(Step::Open(rows.into()));
                (self.scope.has_activation, self.scope.has_rows_at_hand) = (true, true);
            }
            Instruction::Fetch { shape, into, clears, exit } if self.scope.has_rows_at_hand => {
                self.fetch(shape.len(), into, *clears, starts[*exit])?
            }
            Instruction::Protect(_) => {
                self.code.push(Step::Protect);
                self.scope.has_activation = true;
            }
            _ => return Err(Unfit::Instruction),
        }
        Ok(())
    }

    /// The twin of `Interpreter::begin`.
    fn with_expressions<T>(
        &mut self,
        program: &Program,
        position: usize,
        lower: impl FnOnce(&mut Self) -> Lowers<T>,
    ) -> Lowers<T> {
        let nothing = Uses::default();
        let uses = program.uses[position].as_deref().unwrap_or(&nothing);
        if uses.has_written_subqueries {
            self.set_variable(program.found + 1, |this, to| this.code.set(to, Value::Int(1)));
        }
        self.using(uses, lower)
    }

    fn run(
        &mut self,
        program: &Program,
        plan: &Plan,
        into: Option<&Targets>,
        is_strict: bool,
    ) -> Lowers<()> {
        let mut rows = self.plan(plan, rows_wanted(into.is_some(), is_strict))?;
        rows.iter_mut().filter(|_| into.is_some()).for_each(|row| self.end_loans(&mut row.values));
        if !matches!(plan.body, Body::Call(_)) {
            let mut flags =
                Vec::from_iter(rows.iter().map(|it| Expression::slot(it.flag, Type::Bool)));
            let found = if flags.len() == 1 {
                flags.remove(0)
            } else {
                Expression::condition(Operation::Or, flags)
            };
            self.set_variable(program.found, |this, to| this.put(to, found));
            let flags = rows.iter().map(|it| it.flag).collect();
            self.set_variable(program.found + 1, |this, to| {
                this.code.push(Step::CountFlags { to, flags })
            });
        }
        let Some(targets) = into else { return Ok(()) };
        let admits_many = admits_many_rows(program, plan, is_strict);
        if is_strict || (rows.len() > 1 && !admits_many) {
            let count = self.count(&rows);
            self.code.push(Step::RequireRows { count, is_strict, admits_many });
        }
        let end = self.code.label();
        for PossibleRow { flag, values } in &rows {
            self.row(|this, absent| {
                this.code.jump_unless(*flag, absent);
                this.store(targets, values.clone()).map(|()| this.code.push(Step::Jump(end)))
            })?;
        }
        if !is_strict && !rows.iter().any(|row| self.code.is_always_true(row.flag)) {
            self.store_nulls(targets, plan.fields.as_ref().map_or(0, Vec::len))?;
        }
        self.code.place(end);
        Ok(())
    }

    fn fetch(&mut self, width: usize, targets: &Targets, clears: bool, exit: Label) -> Lowers<()> {
        // At the loop's end, the register after the row says whether it has had none.
        let row = self.code.allocate(width + 1);
        let [ended, has_turned, next] = [(); 3].map(|()| self.code.label());
        self.code.push(Step::Fetch(row, ended));
        self.store(targets, (row..row + width).collect())?;
        self.code.push(Step::Jump(next));
        self.code.place(ended);
        if clears {
            self.code.jump_unless(row + width, has_turned);
            self.store_nulls(targets, width)?;
        }
        self.code.place(has_turned);
        self.code.push(Step::Jump(exit));
        self.code.place(next);
        Ok(())
    }

    fn store_nulls(&mut self, targets: &Targets, width: usize) -> Lowers<()> {
        let null = self.code.constant(Value::Null);
        self.store(targets, vec![null; width])
    }

    /// A statement's row may have borrowed the registers of variables. Once the statement has ended, any of those
    /// may be written, so the row gets copies.
    fn end_loans(&mut self, row: &mut [Register]) {
        for value in row {
            if self.scope.variables.values().flat_map(Place::registers).any(|it| it == *value) {
                *value = self.set_aside(*value);
            }
        }
    }

    /// The row has [borrowed](Self::end_loans) nothing.
    fn store(&mut self, targets: &Targets, row: Vec<Register>) -> Lowers<()> {
        let places =
            Vec::from_iter(targets.iter().map(|it| self.scope.variables[&it.slot].clone()));
        self.statement.slots = row.into_iter().enumerate().collect();
        for (Target { field, value, .. }, place) in targets.iter().zip(&places) {
            require(!value.has_task())?;
            match (field, place) {
                (None, _) => self.assign(place, value)?,
                (Some((_, position)), Place::Spread { is_there, fields, .. }) => {
                    self.evaluate(fields[*position], value)?;
                    self.code.set(*is_there, Value::Bool(true));
                }
                (Some(_), Place::Whole(_)) => return Err(Unfit::Instruction),
            }
        }
        Ok(())
    }
}
