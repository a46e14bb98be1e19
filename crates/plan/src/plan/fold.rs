//! Computes once what is the same for all the rows of a long query.
//!
//! The binder cannot: a plan is shared by statements with other parameters, and other time zones.

use conclave_value::Value;

use super::*;

impl Node {
    pub(super) fn fold(&mut self, sizes: &Sizes) {
        let fold = |expression: &mut Expression| expression.fold(sizes);
        match self {
            Self::Filter { conditions, .. } => conditions.iter_mut().for_each(fold),
            Self::Join(join) => join.conditions.iter_mut().for_each(fold),
            Self::Project { assignments, .. } => {
                assignments.iter_mut().map(|(_, value)| value).for_each(fold)
            }
            Self::Aggregate(grouping) => {
                // Whether a key is a slot decides where its value is kept.
                let keys = grouping.keys.iter_mut().flat_map(|(_, key)| &mut key.operands);
                let calls = grouping.calls.iter_mut();
                keys.chain(
                    calls.flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter)),
                )
                .for_each(fold);
            }
            _ => {}
        }
        self.inputs_mut().into_iter().for_each(|input| input.fold(sizes));
    }
}

impl Expression {
    /// What fails is left as it is, since it may never be reached.
    fn fold(&mut self, sizes: &Sizes) {
        if matches!(self.operation, Operation::Task(_) | Operation::Constant(_)) {
            return;
        }
        self.operands.iter_mut().for_each(|operand| operand.fold(sizes));
        if let Operation::Or = self.operation {
            self.operands.retain(|it| it.as_constant() != Some(&Value::Bool(false)));
            if self.operands.len() <= 1 {
                *self =
                    self.operands.pop().unwrap_or(Self::constant(Value::Bool(false), Type::Bool));
                return;
            }
        }
        let constants = || self.operands.iter().filter_map(Self::as_constant);
        let is_costly = matches!(self.operation, Operation::Function(function) if effort::is_costly(function, constants()));
        if constants().count() == self.operands.len()
            && !is_costly
            && let Some(value) = sizes.value_of(self).filter(|value| !effort::is_long(value))
        {
            *self = Self::constant(value, self.declared);
        }
    }
}
