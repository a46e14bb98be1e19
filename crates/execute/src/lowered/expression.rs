//! Lowers expressions and assignments.
//!
//! An expression stays a tree for the one evaluator, with registers in the place of slots. Only its subqueries and
//! calls of routines are taken out, and become steps that precede it.

use std::sync::Arc;

use conclave_plan::lowered::{Label, Place, Register, Step};
use conclave_plan::plan::{Builtin, Expression, Operation, Slot, Task};
use conclave_plan::replication::FeedFunction;
use conclave_plan::routine::variables::Record;
use conclave_runtime::Bug;
use conclave_syntax::ast::LockWait;
use conclave_value::Value;

use super::routine::Callee;
use super::{Lowering, Lowers, Unfit, require};

/// The tasks that have been taken out of one expression, whose clones share their results.
type Performed = Vec<(Arc<Task>, Register)>;

fn has_task(expression: &Expression, is_meant: impl Fn(&Task) -> bool) -> bool {
    expression.any(&|part| matches!(&part.operation, Operation::Task(task) if is_meant(task)))
}

/// Whether it needs no more of its frame than its operands, and changes no setting.
fn is_self_contained(task: &Task) -> bool {
    use Builtin::*;
    match task {
        Task::Builtin(Random | RandomUuid | Clock | CurrentSetting | CurrentUser | Lock(_)) => true,
        Task::Builtin(Feed(FeedFunction::TransactionId)) => true,
        Task::Builtin(NextValue | StoredNextValue | CurrentValue | LastValue) => true,
        _ => matches!(task, Task::Identity | Task::System(_) | Task::LockRow(_)),
    }
}

/// Whether it could tell that it is performed outside its routine, which may have rights or a path of its own.
fn minds_caller(task: &Task, has_own_authority: bool) -> bool {
    use Builtin::*;
    match task {
        Task::System(function) => !function.is_of_session(),
        Task::Builtin(Random | RandomUuid | Feed(FeedFunction::TransactionId)) => false,
        _ => has_own_authority,
    }
}

impl Lowering<'_, '_> {
    /// For reading.
    fn place_of(&mut self, slot: Slot) -> Lowers<Place> {
        match self.statement.slots.get(&slot) {
            Some(&register) => Ok(Place::Whole(register)),
            None => self.scope.read(slot).cloned().ok_or(Unfit::Instruction),
        }
    }

    fn over_registers(&mut self, expression: &Expression) -> Lowers<Expression> {
        let mut performed = has_task(expression, |it| !is_self_contained(it)).then(Vec::new);
        self.translate(expression, &mut performed, true)
    }

    /// Tasks are taken out if there is a list of those `performed`. That takes that the part `is_certain` to be evaluated.
    fn translate(
        &mut self,
        part: &Expression,
        performed: &mut Option<Performed>,
        is_certain: bool,
    ) -> Lowers<Expression> {
        let read = |register| Expression::slot(register, part.declared);
        self.nested(|this| match &part.operation {
            Operation::Slot(slot) => Ok(match this.place_of(*slot)? {
                Place::Whole(register) => read(register),
                spread => spread.value(),
            }),
            Operation::Field(position)
                if let Some(slot) = part.operands[0].as_slot()
                    && let Place::Spread { fields, .. } = this.place_of(slot)? =>
            {
                fields.get(*position).copied().map(read).ok_or(Unfit::Instruction)
            }
            Operation::Case
                if let Some((record, value)) = Record::unguarded(part)
                    && this.scope.checked_records.contains(&record) =>
            {
                this.translate(value, performed, is_certain)
            }
            Operation::Task(task) if let Some(known) = performed.as_ref() => {
                if let Some((_, result)) = known.iter().find(|it| Arc::ptr_eq(&it.0, task)) {
                    return Ok(read(*result));
                }
                require(is_certain)?;
                let result = this.take_out(task, part)?;
                performed.get_or_insert_default().push((task.clone(), result));
                Ok(read(result))
            }
            operation => {
                let last_task = part.operands.iter().rposition(Expression::has_task);
                let mut operands = Vec::with_capacity(part.operands.len());
                for (position, operand) in part.operands.iter().enumerate() {
                    let is_certain = is_certain && operation.always_evaluates(position);
                    let mut operand = this.translate(operand, performed, is_certain)?;
                    // Its error must come before the effects of a later task.
                    if performed.is_some() && is_certain && Some(position) < last_task {
                        let declared = operand.declared;
                        operand = Expression::slot(this.held(operand), declared);
                    }
                    operands.push(operand);
                }
                Ok(Expression { operation: operation.clone(), operands, ..*part })
            }
        })
    }

    fn take_out(&mut self, task: &Task, part: &Expression) -> Lowers<Register> {
        let result = self.code.allocate(1);
        match task {
            Task::Subquery(subquery) => self.subquery(subquery, result)?,
            Task::Routine { id, collation, .. } => {
                let arguments = self.arguments(&part.operands)?;
                self.call(Callee::new((*id, *collation), arguments, [result], &self.statement))?;
            }
            _ => {
                require(!has_task(part, |it| !is_self_contained(it)))?;
                self.evaluate(result, part)?;
            }
        }
        Ok(result)
    }

    /// The register that has the value, which is over registers, without any step.
    fn register_with(&mut self, value: &Expression) -> Option<Register> {
        match &value.operation {
            Operation::Constant(value) if value.memory_size() == size_of::<Value>() => {
                Some(self.code.constant(value.clone()))
            }
            _ => value.as_slot(),
        }
    }

    /// For a value that is over registers.
    pub(super) fn put(&mut self, to: Register, value: Expression) {
        match self.register_with(&value) {
            Some(from) if from == to => {}
            Some(from) => {
                let counts = !value.is_brief() && value.as_slot().is_some();
                self.code.push(Step::Copy { to, from, counts })
            }
            None if let Some(lock) = value.as_row_lock().filter(|it| it.wait == LockWait::Wait) => {
                let row = self.code.allocate(lock.table.width());
                for (column, part) in lock.columns().zip(&value.operands) {
                    self.put(row + column, part.clone());
                }
                self.code.push(Step::LockRow { table: lock.table.clone(), row, mode: lock.mode });
                self.code.set(to, Value::Bool(true));
            }
            None if value.has_task() => {
                let has_authority = self.current_call().is_some_and(|it| it.has_own_authority);
                let minds_caller = has_task(&value, |it| minds_caller(it, has_authority));
                self.code.push(Step::Perform { to, value: Box::new(value), minds_caller });
            }
            None => self.code.push(Step::Evaluate {
                to,
                is_brief: value.is_brief(),
                value: value.into(),
            }),
        }
    }

    /// The same, into any register.
    pub(super) fn held(&mut self, value: Expression) -> Register {
        self.register_with(&value).unwrap_or_else(|| {
            let register = self.code.allocate(1);
            self.put(register, value);
            register
        })
    }

    pub(super) fn evaluate(&mut self, to: Register, value: &Expression) -> Lowers<()> {
        self.over_registers(value).map(|value| self.put(to, value))
    }

    /// It may be that of a variable, which no statement changes before its end.
    pub(super) fn register(&mut self, value: &Expression) -> Lowers<Register> {
        self.over_registers(value).map(|value| self.held(value))
    }

    pub(super) fn registers(&mut self, values: &[Expression]) -> Lowers<Vec<Register>> {
        values.iter().map(|value| self.register(value)).collect()
    }

    pub(super) fn arguments(&mut self, values: &[Expression]) -> Lowers<Vec<Place>> {
        let place = |value: &Expression| match value.as_slot() {
            Some(slot) => self.place_of(slot),
            None => self.register(value).map(Place::Whole),
        };
        values.iter().map(place).collect()
    }

    pub(super) fn jump_unless_all(
        &mut self,
        conditions: &[Expression],
        target: Label,
    ) -> Lowers<()> {
        for condition in conditions {
            let truth = self.register(condition)?;
            self.code.jump_unless(truth, target);
        }
        Ok(())
    }

    pub(super) fn assign(&mut self, place: &Place, value: &Expression) -> Lowers<()> {
        match (place, &value.operation) {
            (Place::Whole(to), _) => self.evaluate(*to, value)?,
            (Place::Spread { is_there, fields, .. }, Operation::Constant(Value::Null)) => {
                self.code.set(*is_there, Value::Bool(false));
                fields.iter().for_each(|&field| self.code.set(field, Value::Null));
            }
            (Place::Spread { is_there, fields, .. }, Operation::Row(_)) => {
                require(value.operands.len() == fields.len())?;
                let mut values = self.registers(&value.operands)?;
                for (value, own) in values.iter_mut().zip(fields) {
                    if value != own && fields.contains(value) {
                        *value = self.set_aside(*value);
                    }
                }
                fields.iter().zip(values).for_each(|(&to, from)| self.code.copy(to, from));
                self.code.set(*is_there, Value::Bool(true));
            }
            _ => {
                let source = self.arguments(std::slice::from_ref(value))?;
                self.copy_place(place, &source[0])?;
            }
        }
        Ok(())
    }

    pub(super) fn copy_place(&mut self, to: &Place, from: &Place) -> Lowers<()> {
        match (to, from) {
            (Place::Whole(to), _) => self.put(*to, from.value()),
            (_, Place::Spread { .. }) => {
                require(to.registers().count() == from.registers().count())?;
                to.registers()
                    .zip(from.registers())
                    .for_each(|(to, from)| self.code.copy(to, from));
            }
            (Place::Spread { is_there, fields, .. }, Place::Whole(_)) => {
                let of_row = |operation| Expression {
                    operation,
                    operands: vec![from.value()],
                    ..from.value()
                };
                self.put(*is_there, of_row(Operation::IsNull).negated());
                for (position, &field) in fields.iter().enumerate() {
                    self.put(field, of_row(Operation::Field(position)));
                }
            }
        }
        Ok(())
    }

    /// A copy of a variable's value, which outlasts an assignment to that.
    pub(super) fn set_aside(&mut self, register: Register) -> Register {
        if self.executor.engine.runtime().planted(Bug("LoweringOverwritesSources")) {
            return register;
        }
        let copy = self.code.allocate(1);
        self.code.copy(copy, register);
        copy
    }
}
