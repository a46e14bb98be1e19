//! Finds the parts that several expressions have in common, so that each is evaluated once.

use std::borrow::Cow;

use conclave_value::Value;

use super::{Expression, Slot};

/// No more different parts are looked at.
const PARTS_MAX: usize = 64;

struct Part {
    expression: Expression,
    is_common: bool,
    slot: Option<Slot>,
}

/// Puts slots from `first` on in the place of parts that occur more than once, and returns what those stand for.
/// Each may use the ones before it. It may also fail where a `CASE` would have passed it over.
pub(super) fn extract(expressions: &mut [&mut Expression], first: Slot) -> Vec<Expression> {
    let (mut parts, mut common) = (Vec::new(), Vec::new());
    expressions.iter().for_each(|it| list(it, &mut parts));
    expressions.iter_mut().for_each(|it| replace(it, &mut parts, (first, &mut common)));
    common
}

/// Adds the values of the `common` parts, with a null for each that fails.
#[inline]
pub(super) fn extend<'v>(
    slots: &'v [Value],
    (first, common): (Slot, &[Expression]),
    evaluate: impl Fn(&Expression, &[Value]) -> Option<Value>,
) -> Cow<'v, [Value]> {
    if common.is_empty() {
        return slots.into();
    }
    let mut all = Vec::with_capacity(first + common.len());
    all.extend_from_slice(slots);
    all.resize(first, Value::Null);
    common.iter().for_each(|it| all.push(evaluate(it, &all).unwrap_or_default()));
    all.into()
}

fn list(expression: &Expression, parts: &mut Vec<Part>) {
    if let Some(part) = parts.iter_mut().find(|it| it.expression == *expression) {
        part.is_common = true;
    } else if !expression.operands.is_empty() && parts.len() < PARTS_MAX {
        parts.push(Part { expression: expression.clone(), is_common: false, slot: None });
        expression.operands.iter().for_each(|it| list(it, parts));
    }
}

fn replace(
    expression: &mut Expression,
    parts: &mut [Part],
    (first, common): (Slot, &mut Vec<Expression>),
) {
    let found = parts.iter().position(|it| it.is_common && it.expression == *expression);
    expression.operands.iter_mut().for_each(|it| replace(it, parts, (first, common)));
    if let Some(at) = found {
        let slot = parts[at].slot.get_or_insert_with(|| {
            common.push(expression.clone());
            first + common.len() - 1
        });
        *expression = Expression::slot(*slot, expression.base());
    }
}

#[cfg(test)]
mod tests {
    use conclave_value::Type;

    use super::*;
    use crate::plan::Operation;

    #[test]
    fn a_part_that_occurs_twice_gets_a_slot_after_those_within_it() {
        let slot = |at| Expression::slot(at, Type::Bool);
        let not = |it| Expression::condition(Operation::Not, vec![it]);
        let both = |a, b| Expression::condition(Operation::And, vec![a, b]);
        let twice = both(not(slot(0)), slot(1));
        let mut all = [twice.clone(), not(twice), not(slot(0)), not(slot(1))];
        let common = extract(&mut all.each_mut(), 2);
        assert!(common == [not(slot(0)), both(slot(2), slot(1))]);
        assert!(all == [slot(3), not(slot(3)), slot(2), not(slot(1))]);
    }
}
