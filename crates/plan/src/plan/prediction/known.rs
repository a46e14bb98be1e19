//! What is known of each slot, as an expression of the statement's parameters.
//!
//! A row may be known in part. A value that a query gives is known only *if it finds a row*: that is good
//! enough for a key, but decides no condition.

use conclave_value::{Type, Value};

use crate::plan::{Expression, Operation, Slot, Task};

/// In parts. A value that is a larger expression of the parameters counts as unknown.
const SIZE_MAX: usize = 32;
const ROW_SIZE_MAX: usize = 512;

/// The slot that an unknown value is in.
const NOWHERE: Slot = Slot::MAX;

#[derive(Clone, Default)]
pub(super) struct Known(Vec<Expression>);

pub(super) fn unknown() -> Expression {
    Expression::slot(NOWHERE, Type::Unknown)
}

fn is_whole(value: &Expression) -> bool {
    !value.any(&|it| it.as_slot() == Some(NOWHERE))
}

fn size(value: &Expression) -> usize {
    1 + value.operands.iter().map(size).sum::<usize>()
}

/// The value, or null if its query finds no row.
pub(super) fn if_found(value: Expression) -> Expression {
    let declared = value.declared;
    match is_whole(&value) && !is_if_found(&value) {
        true => Expression::new(Operation::Coalesce, vec![value], declared),
        false => value,
    }
}

fn is_if_found(value: &Expression) -> bool {
    matches!((&value.operation, value.operands.len()), (Operation::Coalesce, 1))
}

/// It takes every query to find its row.
pub(super) fn as_key(value: &Expression) -> Option<Expression> {
    match &value.operands[..] {
        [inner] if is_if_found(value) => as_key(inner),
        _ if value.as_slot() == Some(NOWHERE) => None,
        operands => {
            let operands = operands.iter().map(as_key).collect::<Option<_>>()?;
            Some(Expression::new(value.operation.clone(), operands, value.declared))
        }
    }
}

/// Whether an `IN` of two constants holds. Each read of a record has such a check.
fn settled(condition: &Expression) -> Option<bool> {
    let (Operation::In, [one, other]) = (&condition.operation, &condition.operands[..]) else {
        return None;
    };
    match (&one.operation, &other.operation) {
        (Operation::Constant(Value::Int(one)), Operation::Constant(Value::Int(other))) => {
            Some(one == other)
        }
        _ => None,
    }
}

impl Known {
    pub fn of(values: impl IntoIterator<Item = Expression>) -> Self {
        Self(values.into_iter().collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn truncate(&mut self, count: usize) {
        self.0.truncate(count);
    }

    pub fn get(&self, slot: Slot) -> Expression {
        self.0.get(slot).cloned().unwrap_or_else(unknown)
    }

    pub fn set(&mut self, slot: Slot, value: Expression) {
        if self.0.len() <= slot {
            self.0.resize_with(slot + 1, unknown);
        }
        self.0[slot] = value;
    }

    pub fn set_all(&mut self, first: Slot, values: impl IntoIterator<Item = Expression>) {
        (first..).zip(values).for_each(|(slot, value)| self.set(slot, value));
    }

    pub fn set_field(&mut self, slot: Slot, position: usize, value: Expression) {
        match self.0.get_mut(slot) {
            Some(Expression { operation: Operation::Row(_), operands, .. })
                if position < operands.len() =>
            {
                operands[position] = value;
            }
            _ => self.set(slot, unknown()),
        }
    }

    /// As much of the expression's value as is known.
    pub fn value(&self, expression: &Expression) -> Expression {
        let Expression { operation, operands, declared, .. } = expression;
        match operation {
            Operation::Slot(slot) => return self.get(*slot),
            Operation::Task(task) => return self.value_of_task(task, operands),
            _ => {}
        }
        let mut operands = Vec::from_iter(operands.iter().map(|it| self.value(it)));
        if let Operation::Case = operation {
            while let Some(holds) = operands.get(1).and_then(|_| settled(&operands[0])) {
                if holds {
                    return operands.swap_remove(1);
                }
                operands.drain(..2);
            }
            if let [only] = &operands[..] {
                return only.clone();
            }
        } else if let (Operation::Field(position), [row]) = (operation, &operands[..])
            && let Operation::Row(_) = row.operation
        {
            return row.operands.get(*position).cloned().unwrap_or_else(unknown);
        }
        let value = Expression::new(operation.clone(), operands, *declared);
        let is_kept = match operation {
            Operation::Row(_) => size(&value) <= ROW_SIZE_MAX,
            _ => size(&value) <= SIZE_MAX && is_whole(&value),
        };
        if is_kept { value } else { unknown() }
    }

    fn value_of_task(&self, task: &Task, operands: &[Expression]) -> Expression {
        let (&Task::Inlined { first, .. }, [arguments @ .., body]) = (task, operands) else {
            return unknown();
        };
        let mut own = self.clone();
        own.set_all(first, self.values(arguments));
        own.value(body)
    }

    pub fn values(&self, expressions: &[Expression]) -> Vec<Expression> {
        expressions.iter().map(|it| self.value(it)).collect()
    }

    pub fn key(&self, expression: &Expression) -> Option<Expression> {
        as_key(&self.value(expression))
    }

    pub fn condition(&self, expression: &Expression) -> Option<Expression> {
        Some(self.value(expression)).filter(|it| is_whole(it) && !it.any(&is_if_found))
    }

    /// What is known after two branches, of which `guard` has chosen one.
    pub fn merged(guard: Option<&Expression>, [if_true, if_false]: [Self; 2]) -> Self {
        let pairs = if_true.0.into_iter().zip(if_false.0);
        Self::of(pairs.map(|(one, other)| either(guard, one, other)))
    }
}

fn either(guard: Option<&Expression>, one: Expression, other: Expression) -> Expression {
    let declared = one.declared;
    match (&one.operation, &other.operation, guard) {
        _ if one == other => one,
        (Operation::Row(names), Operation::Row(others), _) if names == others => {
            let fields = one.operands.into_iter().zip(other.operands);
            let fields = fields.map(|(one, other)| either(guard, one, other)).collect();
            Expression::new(one.operation, fields, declared)
        }
        (.., Some(guard)) => {
            let value = Expression::new(Operation::Case, vec![guard.clone(), one, other], declared);
            if size(&value) <= SIZE_MAX && is_whole(&value) { value } else { unknown() }
        }
        (.., None) => unknown(),
    }
}
