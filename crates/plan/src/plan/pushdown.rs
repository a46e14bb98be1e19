//! Which conditions on a node's rows can be tested on those of its input, and so reach a key.

use super::access::Merit;
use super::optimize::is_movable;
use super::*;

impl Node {
    /// `condition` as one on the input of this projection, grouping, window or `DISTINCT`.
    pub(super) fn restate_below(&self, condition: &Expression) -> Option<Expression> {
        let keys = match self {
            Self::Project { assignments, .. } => return restate_condition(condition, assignments),
            Self::Aggregate(grouping) if !grouping.keys.is_empty() => {
                Vec::from_iter(grouping.keys.iter().map(|(_, key)| key))
            }
            Self::Window(window) => window.partition.iter().collect(),
            Self::Distinct { keys, .. } => keys.iter().collect(),
            _ => return None,
        };
        // It must keep or drop whole groups, so equal keys must look alike, as 1.0 and 1.00 do not.
        let is_key =
            |slot| keys.iter().any(|it| it.as_slot() == Some(slot) && it.base().key_is_lossless());
        let row = self.slots();
        (is_movable(condition) && !condition.reads(|slot| row.contains(&slot) && !is_key(slot)))
            .then(|| condition.clone())
    }

    /// Takes out the conditions that [`Self::restate_below`] can restate.
    pub(super) fn take_below(&self, conditions: &mut Vec<Expression>) -> Vec<Expression> {
        let mut below = Vec::new();
        conditions
            .retain(|it| self.restate_below(it).map(|restated| below.push(restated)).is_none());
        below
    }

    /// How well keys would lead to the rows that meet `conditions`. It must not have been planned yet.
    pub(super) fn merit(&self, conditions: &[Expression]) -> Merit {
        match self {
            Self::Scan(scan) => scan.merit(conditions),
            // It may be run again for each row of a join.
            _ if self.is_steady() => self.merit_within(conditions),
            _ => Merit::default(),
        }
    }

    fn merit_within(&self, conditions: &[Expression]) -> Merit {
        match self {
            Self::Scan(scan) => scan.merit(conditions),
            Self::Unnest(unnest) => unnest.merit(conditions),
            Self::Filter { input, conditions: own } => {
                input.merit_within(&[own, conditions].concat())
            }
            Self::Sort(sort) => sort.input.merit_within(conditions),
            Self::Append(branches) => {
                branches.iter().map(|it| it.merit_within(conditions)).min().unwrap_or_default()
            }
            Self::Join(join) => {
                let of = |side: &Self, other: &Self| {
                    let others = other.slots();
                    side.merit_within(&Vec::from_iter(
                        conditions.iter().filter(|it| !it.reads_any(&others)).cloned(),
                    ))
                };
                let may_swap = matches!(join.kind, JoinKind::Inner) && !join.is_lateral;
                of(&join.left, &join.right).max(if may_swap {
                    of(&join.right, &join.left)
                } else {
                    Merit::default()
                })
            }
            Self::Project { .. } | Self::Aggregate(_) | Self::Window(_) | Self::Distinct { .. } => {
                self.inputs()[0].merit_within(&self.take_below(&mut conditions.to_vec()))
            }
            _ => Merit::default(),
        }
    }
}

/// In terms of a projection's input.
pub(super) fn restate(
    expression: &Expression,
    assignments: &[(Slot, Expression)],
) -> Option<Expression> {
    expression.substitute(&|slot, original| {
        match assignments.iter().find(|(assigned, _)| *assigned == slot) {
            // Only names are followed, so that nested views cannot multiply an expression.
            Some((_, value)) => value.operands.is_empty().then(|| value.clone()),
            None => Some(original.clone()),
        }
        .filter(|value| !value.has_task())
    })
}

/// `x = ANY (array)`, `x IN (query)` and `x = (query)` read the row only through their left side.
fn restate_condition(
    condition: &Expression,
    assignments: &[(Slot, Expression)],
) -> Option<Expression> {
    // Such as `'t'::regclass`, which reads nothing but its operands.
    let is_opaque = |it: &Expression| matches!(&it.operation, Operation::Task(task) if !matches!(**task, Task::System(_)));
    let is_assigned = |slot| assignments.iter().any(|it| it.0 == slot);
    if condition.has_task() && !condition.any(&is_opaque) && !condition.reads(is_assigned) {
        return Some(condition.clone());
    }
    let is_independent = condition.as_subquery().is_some_and(|it| !it.is_correlated);
    let is_test =
        condition.as_comparison().is_some() || matches!(condition.operation, Operation::In);
    if !(is_independent || is_test) || !is_movable(condition) {
        return restate(condition, assignments);
    }
    let operands = condition.operands.iter().map(|it| restate_condition(it, assignments));
    Some(Expression::new(
        condition.operation.clone(),
        operands.collect::<Option<_>>()?,
        condition.declared,
    ))
}
