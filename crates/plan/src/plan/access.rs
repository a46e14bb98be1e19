//! Chooses which keys of which tree a scan reads.

use conclave_transaction::Direction;
use conclave_value::Comparison;

use super::estimate::{Sizes, cost};
use super::{Access, Choices, Expression, Operation, Scan, Slot, SortKey, SubqueryKind, Task};
use crate::catalog::Path;

/// An order that a node's consumer would like its rows in.
#[derive(Clone, Copy, Default)]
pub(super) struct Order<'a> {
    pub keys: &'a [SortKey],
    /// Rows with equal keys need only be adjacent.
    pub is_grouping: bool,
}

/// How well a path suits a scan: the greater the better. By the rules, a whole key
/// beats a longer prefix, which beats a range, which beats the right order, which beats not having
/// to look each row up.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Merit {
    is_whole_key: bool,
    equalities: usize,
    bounds: usize,
    pub is_ordered: bool,
    is_primary: bool,
}

impl Merit {
    pub(crate) fn is_lookup(self) -> bool {
        self.equalities > 0
    }

    pub(crate) fn narrowing(self) -> (bool, usize, usize) {
        (self.is_whole_key, self.equalities, self.bounds)
    }
}

struct Candidate {
    access: Access,
    /// The positions of the conditions that the access makes true.
    implied: Vec<usize>,
    merit: Merit,
}

impl Scan {
    /// Takes the best access that the conditions allow, and filters by the rest of them. Returns
    /// whether the rows will come in `order`.
    pub(super) fn restrict(
        &mut self,
        conditions: Vec<Expression>,
        order: Order,
        sizes: Option<&Sizes>,
    ) -> bool {
        let best = match sizes {
            None => self.best_candidate(&conditions, order),
            Some(sizes) => self.cheapest_candidate(&conditions, order, sizes),
        };
        let rest = conditions.into_iter().enumerate();
        self.filter = rest.filter(|(at, _)| !best.implied.contains(at)).map(|(_, c)| c).collect();
        self.access = best.access;
        best.merit.is_ordered
    }

    pub(super) fn merit(&self, conditions: &[Expression]) -> Merit {
        self.best_candidate(conditions, Order::default()).merit
    }

    fn best_candidate(&self, conditions: &[Expression], order: Order) -> Candidate {
        let paths = self.table.paths().filter(|&path| self.has_all_wanted_rows(path, conditions));
        let candidates = paths.map(|path| self.candidate(path, conditions, order));
        candidates.max_by_key(|candidate| candidate.merit).expect("every table has its own tree")
    }

    fn cheapest_candidate(
        &mut self,
        conditions: &[Expression],
        order: Order,
        sizes: &Sizes,
    ) -> Candidate {
        let paths = self.table.paths().filter(|&path| self.has_all_wanted_rows(path, conditions));
        let priced = paths.map(|path| {
            let candidate = self.candidate(path, conditions, order);
            let estimate = sizes.scan(self, &candidate.access, conditions);
            let sorting = if candidate.merit.is_ordered { 0.0 } else { cost::SORT * estimate.rows };
            (estimate.cost + sorting, estimate, candidate)
        });
        let (_, estimate, best) = priced.min_by(|a, b| a.0.total_cmp(&b.0)).expect("it has a path");
        self.estimate = Some(estimate);
        best
    }

    /// A partial index serves only if the conditions include each of its own.
    fn has_all_wanted_rows(&self, path: Path, conditions: &[Expression]) -> bool {
        let Some(index) = self.table.index(path) else { return true };
        let moved = |slot, it: &Expression| Some(Expression::slot(self.base + slot, it.declared));
        let is_known =
            |own: Expression| own.substitute(&moved).is_some_and(|it| conditions.contains(&it));
        let mut own = index.predicate.iter().flat_map(|it| it.bound.clone().into_conjuncts());
        index.expressions.is_empty() && own.all(is_known)
    }

    fn candidate(&self, path: Path, conditions: &[Expression], order: Order) -> Candidate {
        let mut access = Access::whole(path);
        let mut implied = Vec::new();
        let columns = self.table.columns_of(path);
        for &column in columns {
            let slot = self.base + column;
            // One list at most, or the number of ranges would be a product.
            let has_list = access.equal.iter().any(|choices| !matches!(choices, Choices::One(_)));
            let found = (conditions.iter().enumerate())
                .filter_map(|(at, condition)| Some((at, self.choices(slot, condition)?)))
                .filter(|(_, choices)| !has_list || matches!(choices, Choices::One(_)))
                .min_by_key(|(_, choices)| !matches!(choices, Choices::One(_)));
            let Some((position, choices)) = found else {
                self.bound(slot, conditions, &mut access);
                break;
            };
            implied.push(position);
            access.equal.push(choices);
        }
        let direction = self.direction_for(&access, order);
        access.direction = direction.unwrap_or(Direction::Forward);
        let merit = Merit {
            is_whole_key: self.table.is_unique(path) && access.equal.len() == columns.len(),
            equalities: access.equal.len(),
            bounds: usize::from(access.lower.is_some()) + usize::from(access.upper.is_some()),
            is_ordered: direction.is_some(),
            is_primary: path == Path::Primary,
        };
        Candidate { access, implied, merit }
    }

    /// Whether the expression has one value for the whole scan.
    fn is_fixed(&self, expression: &Expression) -> bool {
        !expression.reads(|slot| self.row().contains(&slot)) && !expression.is_volatile()
    }

    /// Reads `condition` as "the column in `slot` compares so with a fixed value".
    fn comparison<'e>(
        &self,
        slot: Slot,
        condition: &'e Expression,
    ) -> Option<(Comparison, &'e Expression)> {
        match condition.as_comparison()? {
            (comparison, column, value) if column.as_slot() == Some(slot) => {
                Some((comparison, value))
            }
            (comparison, value, column) if column.as_slot() == Some(slot) => {
                Some((comparison.commuted(), value))
            }
            _ => None,
        }
        .filter(|(_, value)| self.is_fixed(value))
    }

    /// The only values that `condition` allows the column in `slot`, if it says nothing else.
    fn choices(&self, slot: Slot, condition: &Expression) -> Option<Choices> {
        if let Some((Comparison::Equal, value)) = self.comparison(slot, condition) {
            return Some(Choices::One(value.clone()));
        }
        if let Operation::Or = condition.operation {
            let value_of = |branch| match self.choices(slot, branch)? {
                Choices::One(value) => Some(value),
                _ => None,
            };
            return condition
                .operands
                .iter()
                .map(value_of)
                .collect::<Option<_>>()
                .map(Choices::List);
        }
        let (column, rest) = condition.operands.split_first()?;
        if column.as_slot() != Some(slot) {
            return None;
        }
        match &condition.operation {
            Operation::In if rest.iter().all(|value| self.is_fixed(value)) => {
                Some(Choices::List(rest.to_vec()))
            }
            Operation::Task(task) if rest.is_empty() && is_membership(task) => {
                Some(Choices::Subquery(condition.clone()))
            }
            _ => None,
        }
    }

    /// The conditions that give bounds stay in the filter, which takes care of nulls.
    fn bound(&self, slot: Slot, conditions: &[Expression], access: &mut Access) {
        use Comparison::*;
        for (comparison, value) in conditions.iter().filter_map(|c| self.loose_bound(slot, c)) {
            let edge = match comparison {
                Greater | GreaterOrEqual => &mut access.lower,
                Less | LessOrEqual => &mut access.upper,
                Equal | NotEqual => continue,
            };
            edge.get_or_insert((value.clone(), matches!(comparison, GreaterOrEqual | LessOrEqual)));
        }
    }

    /// Also finds `a >= x` in `a > x OR (a = x AND …)`, which is what `(a, b) > (x, y)` means.
    fn loose_bound<'e>(
        &self,
        slot: Slot,
        condition: &'e Expression,
    ) -> Option<(Comparison, &'e Expression)> {
        let (Operation::Or, [strict, tie]) = (&condition.operation, &condition.operands[..]) else {
            return self.comparison(slot, condition);
        };
        let (comparison, value) = self.comparison(slot, strict)?;
        let Operation::And = tie.operation else { return None };
        if self.comparison(slot, tie.operands.first()?)? != (Comparison::Equal, value) {
            return None;
        }
        match comparison {
            Comparison::Greater => Some((Comparison::GreaterOrEqual, value)),
            Comparison::Less => Some((Comparison::LessOrEqual, value)),
            _ => None,
        }
    }

    /// The direction in which `access` gives rows in `order`, if it does.
    fn direction_for(&self, access: &Access, order: Order) -> Option<Direction> {
        let mut columns = self.table.columns_of(access.path).to_vec();
        if matches!(access.path, Path::Index(_)) {
            columns.extend(&self.table.key);
        }
        let is_pinned = |at: usize| matches!(access.equal.get(at), Some(Choices::One(_)));
        let pinned: Vec<_> =
            (0..columns.len()).filter(|&at| is_pinned(at)).map(|at| columns[at]).collect();
        columns.retain(|column| !pinned.contains(column));

        let mut keys = Vec::new();
        for key in order.keys {
            let slot = key.expression.as_slot().filter(|slot| self.row().contains(slot))?;
            if !pinned.contains(&(slot - self.base)) {
                keys.push((slot - self.base, key));
            }
        }
        if order.is_grouping {
            let leading = columns.get(..keys.len())?;
            let is_key = |column: &usize| keys.iter().any(|(key, _)| key == column);
            let covers = keys.iter().all(|(key, _)| leading.contains(key));
            return (covers && leading.iter().all(is_key)).then_some(Direction::Forward);
        }
        // Keys beyond those that tell all rows apart decide nothing.
        if !self.table.key.is_empty() {
            keys.truncate(columns.len());
        }
        let descending = keys.first().is_some_and(|(_, key)| key.descending);
        let follows = |(at, (column, key)): (usize, &(usize, &SortKey))| {
            columns.get(at) == Some(column)
                && key.descending == descending
                && (key.nulls_first == descending || self.table.columns[*column].not_null)
        };
        let direction = if descending { Direction::Backward } else { Direction::Forward };
        keys.iter().enumerate().all(follows).then_some(direction)
    }
}

fn is_membership(task: &Task) -> bool {
    let Task::Subquery(subquery) = task else { return false };
    let SubqueryKind::Quantified { tests, all: false } = &subquery.kind else { return false };
    matches!(tests[..], [test] if test.comparison() == Some(Comparison::Equal))
        && !subquery.is_correlated
}

impl Expression {
    /// A comparison that agrees with the order of keys, and its two sides.
    pub(crate) fn as_comparison(&self) -> Option<(Comparison, &Self, &Self)> {
        match (&self.operation, &self.operands[..]) {
            (Operation::Function(function), [left, right]) => {
                Some((function.comparison()?, left, right))
            }
            _ => None,
        }
    }
}
