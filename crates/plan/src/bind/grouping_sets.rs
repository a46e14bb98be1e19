//! Binds grouping sets, as one grouping for each.

use conclave_syntax::ast;
use conclave_value::{Result, Type, Value};

use super::Binder;
use super::scope::Names;
use crate::plan::*;
use crate::stop::{error, fail, unsupported};

pub(super) struct GroupingSets<'q> {
    pub keys: Vec<Expression>,
    /// How each was written.
    pub written: &'q [ast::Expr],
    /// Positions in `keys`. None stands for one set of them all.
    pub sets: &'q [Vec<usize>],
    pub calls: Vec<AggregateCall>,
    pub groupings: Vec<(Slot, Vec<Expression>)>,
}

impl Binder<'_> {
    /// `GROUPING (keys)`.
    pub(super) fn grouping_of(&mut self, keys: &[ast::Expr]) -> Result<Expression> {
        if keys.len() > 31 {
            fail!(STATEMENT_TOO_COMPLEX, "GROUPING must have fewer than 32 arguments");
        }
        let first_reference = self.references.len();
        let keys = self.row_by_row("GROUPING", |binder| binder.expressions(keys))?;
        self.require_own_group("grouping operations", first_reference)?;
        let slot = self.allocate(1).start;
        self.scope().groupings.push((slot, keys));
        Ok(Expression::slot(slot, Type::Int4))
    }

    pub(super) fn group_by_sets<'e>(
        &mut self,
        input: Node,
        GroupingSets { keys, written, sets, calls, groupings }: GroupingSets,
        names: &Names,
        after: impl Iterator<Item = &'e mut Expression>,
    ) -> Result<Node> {
        let whole = Grouping {
            input,
            keys: self.allocate(keys.len()).zip(keys).collect(),
            calls,
            is_streamed: false,
            carried: Vec::new(),
        };
        let (node, shown) =
            (Node::Aggregate(Box::new(whole.clone())), self.allocate(whole.keys.len()).start);
        if !node.is_steady()
            || node.any(&|it| {
                matches!(it, Node::Limit { .. } | Node::Distinct { .. } | Node::Window(_))
            })
        {
            unsupported!("grouping sets over rows that may differ each time that they are read");
        }
        self.note_shapes(shown, whole.keys.iter().map(|it| &it.1));
        let after = Vec::from_iter(after);
        let repeated = Vec::from_iter(
            whole.keys.iter().map(|it| &it.1).filter(|it| is_repeated_constant(it, &after)),
        );
        after.into_iter().try_for_each(|it| restate(it, names, &whole.keys, shown))?;
        let (all, mut branches) = ([Vec::from_iter(0..whole.keys.len())], Vec::new());
        for set in if sets.is_empty() { &all } else { sets } {
            self.count_parts(node.size() + whole.keys.len() * set.len())?;
            let has = |key: &Expression| set.iter().any(|&at| whole.keys[at].1 == *key);
            if !repeated.iter().copied().all(has) {
                unsupported!("repeating a constant that only some grouping sets have");
            }
            // PostgreSQL tells two keys apart by a cast that needs no work, or by their aliases.
            let passes_for_own = |(at, (_, key)): (usize, &(Slot, Expression))| {
                has(key) && set.iter().all(|&own| written[own] != written[at])
            };
            if whole.keys.iter().enumerate().any(passes_for_own) {
                unsupported!("a key that grouping sets spell in two ways");
            }
            let value = |(slot, key): &(Slot, Expression)| match has(key) {
                true => key.kept_in(key.as_slot().unwrap_or(*slot)),
                false => Expression::null(key.declared),
            };
            let mut assignments = Vec::from_iter((shown..).zip(whole.keys.iter().map(value)));
            for (slot, asked) in &groupings {
                let add_bit = |bits: i64, key: &Expression| {
                    whole
                        .keys
                        .iter()
                        .any(|it| it.1 == *key)
                        .then(|| 2 * bits + i64::from(!has(key)))
                };
                let stray = || {
                    error!(
                        GROUPING_ERROR,
                        "arguments to GROUPING must be grouping expressions of the associated query level"
                    )
                };
                let bits = asked.iter().try_fold(0, add_bit).ok_or_else(stray)?;
                assignments.push((*slot, Expression::constant(Value::Int(bits), Type::Int4)));
            }
            let mut grouping = whole.clone();
            grouping.keys.retain(|(_, key)| has(key));
            grouping.carried.extend(grouping.keys.iter().filter_map(|(_, key)| key.as_slot()));
            assignments.extend(
                grouping.calls.iter().map(|it| (it.slot, Expression::slot(it.slot, Type::Void))),
            );
            branches.push(Node::Aggregate(Box::new(grouping)).projected(assignments, true));
        }
        // No condition is to be moved into the branches.
        let unlimited = Limit { count: Expression::null(Type::Int8), ..Limit::one() };
        Ok(Node::Append(branches).limited(unlimited))
    }
}

/// A set that lacks such a key would make all its namesakes null too.
fn is_repeated_constant(key: &Expression, all: &[&mut Expression]) -> bool {
    let holds_it = |it: &Expression| it.any(&|part| part == key);
    key.as_constant().is_some()
        && conclave_value::fuel::note(all.len())
        && (all.iter().filter(|it| ***it == *key).count() > 1
            || all.iter().flat_map(|it| &it.operands).any(holds_it))
}

/// Makes an expression read the keys as a set shows them, in the slots from `shown` on.
fn restate(
    expression: &mut Expression,
    names: &Names,
    keys: &[(Slot, Expression)],
    shown: Slot,
) -> Result<()> {
    conclave_value::fuel::burn(keys.len())?;
    if let Some(at) = keys.iter().position(|(_, key)| key == expression) {
        *expression = expression.kept_in(shown + at);
    } else if expression.as_subquery().is_some_and(|it| it.is_correlated) {
        unsupported!("a correlated subquery beside grouping sets");
    } else if let Some((relation, column)) = expression.as_slot().and_then(|it| names.owner_of(it))
    {
        let is_key = |&slot: &Slot| keys.iter().any(|(_, key)| key.as_slot() == Some(slot));
        if !relation.key.is_empty() && relation.key.iter().all(is_key) {
            unsupported!("a column that only follows from a key of grouping sets");
        }
        fail!(
            GROUPING_ERROR,
            "column \"{}.{column}\" must appear in the GROUP BY clause or be used in an aggregate function",
            relation.alias
        );
    }
    expression.operands.iter_mut().try_for_each(|operand| restate(operand, names, keys, shown))
}
