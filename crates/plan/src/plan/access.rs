//! Chooses which keys of which tree a scan reads.

use conclave_transaction::Direction;
use conclave_value::{Comparison, Type, Value, resolve_function};

use super::estimate::{Sizes, cost};
use super::{Access, Choices, Expression, Operation, Scan, SortKey, SubqueryKind};
use crate::catalog::Path;

/// An order that a node's consumer would like its rows in.
#[derive(Clone, Copy, Default)]
pub(super) struct Order<'a> {
    pub keys: &'a [SortKey],
    /// Rows with equal keys need only be adjacent.
    pub is_grouping: bool,
}

/// How well a path suits a scan: the greater the better. By the rules, a whole key
/// beats a longer prefix, which beats a range, which beats the right order, which beats a partial index, which beats
/// not having to look each row up, which beats a column that is likely to have many values.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Merit {
    is_whole_key: bool,
    equalities: usize,
    bounds: usize,
    pub is_ordered: bool,
    is_partial: bool,
    is_primary: bool,
    variety: u8,
}

impl Merit {
    /// For a system table, by a value or else by a pattern.
    pub(super) fn of_key(is_value: bool) -> Self {
        let (equalities, bounds) = if is_value { (1, 0) } else { (0, 2) };
        Self { is_whole_key: is_value, equalities, bounds, ..Self::default() }
    }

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

    /// A partial index serves only if the conditions imply each of its own.
    fn has_all_wanted_rows(&self, path: Path, conditions: &[Expression]) -> bool {
        let Some(index) = self.table.index(path) else { return true };
        let is_known = |own: Expression| {
            self.of_row(&own).is_some_and(|own| conditions.iter().any(|it| it.implies(&own)))
        };
        let mut own = index.predicate.iter().flat_map(|it| it.bound.clone().into_conjuncts());
        let is_readable = !index.is_inverted()
            && index.expressions.iter().all(|it| it.bound.base().is_indexable());
        let mut formulas = index.expressions.iter().chain(&index.predicate);
        is_readable && own.all(is_known) && !formulas.any(|it| it.bound.has_disputed_pattern())
    }

    /// Whether it filters by a column that an index's formula combines with a constant.
    pub(crate) fn may_miss_an_index(&self) -> bool {
        let formulas =
            self.table.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate));
        let mut formulas = formulas.filter(|it| it.bound.any(&|part| part.as_constant().is_some()));
        let is_filtered = |(_, column): &(_, usize)| {
            self.filter.iter().any(|it| it.reads_any(&[self.base + column]))
                || self
                    .table
                    .columns_of(self.access.path)
                    .iter()
                    .take(self.access.equal.len())
                    .any(|it| it == column)
        };
        !self.has_whole_keys() && formulas.any(|it| it.columns.iter().any(is_filtered))
    }

    /// An expression of the table's row, as one of this scan's slots.
    fn of_row(&self, formula: &Expression) -> Option<Expression> {
        formula.substitute(&|slot, it| Some(Expression::slot(self.base + slot, it.declared)))
    }

    /// What the keys of `path` are made of.
    pub(super) fn key_parts(&self, path: Path) -> Vec<Expression> {
        let column =
            |&at: &usize| Expression::slot(self.base + at, self.table.columns[at].declared);
        let formulas = self.table.index(path).into_iter().flat_map(|it| &it.expressions);
        let formulas = formulas.map(|it| self.of_row(&it.bound).expect("a formula has no task"));
        self.table.columns_of(path).iter().map(column).chain(formulas).collect()
    }

    fn candidate(&self, path: Path, conditions: &[Expression], order: Order) -> Candidate {
        let (mut access, parts) = (Access::whole(path), self.key_parts(path));
        // One condition at most gives lists, or the number of ranges would be a product.
        let (mut used, mut listing) = (Vec::new(), None);
        for part in &parts {
            let choices = |(at, condition)| match (self.choices(part, condition)?, listing) {
                (Choices::List(values), Some(first)) if first == at => {
                    Some((at, Choices::Paired(values)))
                }
                (Choices::Subquery(_, place), Some(first)) if first == at => {
                    Some((at, Choices::PairedOutput(place)))
                }
                (choices, _) => (choices.is_one() || listing.is_none()).then_some((at, choices)),
            };
            let found = conditions
                .iter()
                .enumerate()
                .filter_map(choices)
                .min_by_key(|(_, it)| !it.is_one());
            let Some((position, choices)) = found else {
                self.bound(part, conditions, &mut access);
                break;
            };
            listing = listing.or((!choices.is_one()).then_some(position));
            // An index may have one column twice.
            used.extend((!parts[..access.equal.len()].contains(part)).then_some(position));
            access.equal.push(choices);
        }
        // Whoever watches a scan's rows knows only the columns of its path.
        let is_implied = |&at: &usize| {
            let count = used.iter().filter(|it| **it == at).count();
            let width = |it: &Expression| it.members().map_or(it.conjuncts().len(), <[_]>::len);
            conditions[at].alternatives().iter().all(|it| width(it) == count)
                && !self.table.columns_of(path).is_empty()
        };
        let implied = used.iter().copied().filter(is_implied).collect();
        let direction = self.direction_for(&access, &parts, order);
        access.direction = direction.unwrap_or(Direction::Forward);
        let merit = Merit {
            is_whole_key: access.has_whole_keys(&self.table),
            // Many rows may have a null, so it counts only as a way to the next column.
            equalities: access.equal.iter().filter(|it| !matches!(it, Choices::Null)).count(),
            bounds: usize::from(access.lower.is_some())
                + usize::from(access.upper.is_some())
                + usize::from(
                    direction.is_some() && matches!(access.equal.last(), Some(Choices::Null)),
                ),
            is_ordered: direction.is_some(),
            is_partial: self.table.index(path).is_some_and(|it| it.predicate.is_some()),
            is_primary: path == Path::Primary,
            variety: parts[..access.equal.len()].iter().map(variety).max().unwrap_or(0),
        };
        Candidate { access, implied, merit }
    }

    /// Whether the expression has one value for the whole scan.
    pub(super) fn is_fixed(&self, expression: &Expression) -> bool {
        !expression.reads(|slot| self.row().contains(&slot)) && !expression.is_volatile()
    }

    /// Reads `condition` as "this part of the key compares so with a fixed value".
    fn comparison<'e>(
        &self,
        part: &Expression,
        condition: &'e Expression,
    ) -> Option<(Comparison, &'e Expression)> {
        match condition.as_comparison()? {
            (comparison, own, value) if own == part => Some((comparison, value)),
            (comparison, value, own) if own == part => Some((comparison.commuted(), value)),
            _ => None,
        }
        .filter(|(_, value)| self.is_fixed(value))
    }

    fn only_value(&self, part: &Expression, condition: &Expression) -> Option<Expression> {
        let truth = |it| Some(Expression::constant(Value::Bool(it), Type::Bool));
        match (&condition.operation, &condition.operands[..]) {
            _ if condition == part => truth(true),
            (Operation::Not, [own]) if own == part => truth(false),
            (Operation::In, [own, value]) if own == part && self.is_fixed(value) => {
                Some(value.clone())
            }
            _ => self
                .comparison(part, condition)
                .filter(|it| it.0 == Comparison::Equal)
                .map(|it| it.1.clone()),
        }
    }

    /// The only values that `condition` allows this part of the key.
    fn choices(&self, part: &Expression, condition: &Expression) -> Option<Choices> {
        if let Some(value) = self.only_value(part, condition) {
            return Some(Choices::One(value));
        }
        if let Operation::Or = condition.operation {
            let value_of = |branch: &Expression| {
                branch.conjuncts().iter().find_map(|it| self.only_value(part, it))
            };
            return condition
                .operands
                .iter()
                .map(value_of)
                .collect::<Option<_>>()
                .map(Choices::List);
        }
        if let Some(members) = condition.members() {
            let place = members.iter().position(|own| own == part)?;
            return Some(Choices::Subquery(condition.clone(), place));
        }
        let (_, rest) = condition.operands.split_first().filter(|(own, _)| *own == part)?;
        match &condition.operation {
            Operation::IsNull => Some(Choices::Null),
            Operation::In if rest.iter().all(|value| self.is_fixed(value)) => {
                Some(Choices::List(rest.to_vec()))
            }
            _ => None,
        }
    }

    /// The conditions that give bounds stay in the filter, which takes care of nulls.
    fn bound(&self, part: &Expression, conditions: &[Expression], access: &mut Access) {
        use Comparison::*;
        for (comparison, value) in conditions.iter().filter_map(|c| self.loose_bound(part, c)) {
            let edge = match comparison {
                Greater | GreaterOrEqual => &mut access.lower,
                Less | LessOrEqual => &mut access.upper,
                Equal | NotEqual => continue,
            };
            edge.get_or_insert((value.clone(), matches!(comparison, GreaterOrEqual | LessOrEqual)));
        }
        if let Some([low, high]) = conditions.iter().find_map(|it| self.span_of_pattern(part, it)) {
            access.lower.get_or_insert((low, true));
            access.upper.get_or_insert((high, true));
        }
    }

    /// Two texts between which lie all that `LIKE` or `starts_with` can accept.
    fn span_of_pattern(
        &self,
        part: &Expression,
        condition: &Expression,
    ) -> Option<[Expression; 2]> {
        let (Operation::Function(function), [own, pattern]) =
            (&condition.operation, &condition.operands[..])
        else {
            return None;
        };
        if own != part
            || !matches!(part.base(), Type::Text | Type::Varchar)
            || !self.is_fixed(pattern)
        {
            return None;
        }
        let call = |name, text| {
            let function = resolve_function(name, &[Type::Text]).expect("it is built in").function;
            Expression::new(Operation::Function(function), vec![text], Type::Text)
        };
        let mut first = pattern;
        while matches!(first.operation, Operation::Function(it) if it.name() == "||") {
            first = &first.operands[0];
        }
        let is_open = first
            .as_constant()
            .and_then(Value::as_str)
            .is_some_and(|it| it.starts_with(['%', '_']));
        let prefix = match function.name() {
            "~~" if !is_open => call("prefix of pattern", pattern.clone()),
            "starts_with" => pattern.clone(),
            _ => return None,
        };
        Some([prefix.clone(), call("end of prefix", prefix)])
    }

    /// Also finds `a >= x` in `a > x OR (a = x AND …)`, which is what `(a, b) > (x, y)` means.
    fn loose_bound<'e>(
        &self,
        part: &Expression,
        condition: &'e Expression,
    ) -> Option<(Comparison, &'e Expression)> {
        let (Operation::Or, [strict, tie]) = (&condition.operation, &condition.operands[..]) else {
            return self.comparison(part, condition);
        };
        let (comparison, value) = self.comparison(part, strict)?;
        let Operation::And = tie.operation else { return None };
        if self.comparison(part, tie.operands.first()?)? != (Comparison::Equal, value) {
            return None;
        }
        match comparison {
            Comparison::Greater => Some((Comparison::GreaterOrEqual, value)),
            Comparison::Less => Some((Comparison::LessOrEqual, value)),
            _ => None,
        }
    }

    /// The direction in which `access` gives rows in `order`, if it does.
    fn direction_for(
        &self,
        access: &Access,
        parts: &[Expression],
        order: Order,
    ) -> Option<Direction> {
        // An expression counts as a column of its own, which no order names.
        let column = |(at, part): (usize, &Expression)| {
            part.as_slot().map_or(usize::MAX - at, |it| it - self.base)
        };
        let mut columns = Vec::from_iter(parts.iter().enumerate().map(column));
        if matches!(access.path, Path::Index(_)) {
            columns.extend(&self.table.key);
        }
        let is_pinned = |at: usize| access.equal.get(at).is_some_and(Choices::is_one);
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

/// A guess from its type at how many values it has. States and kinds are mostly texts.
fn variety(part: &Expression) -> u8 {
    match part.base() {
        Type::Bool | Type::User(_) | Type::Int2 | Type::Char => 0,
        base if base.is_string() => 1,
        _ => 2,
    }
}

impl Expression {
    /// The left side, if it is `(…) IN (subquery)` and that is not correlated.
    fn members(&self) -> Option<&[Self]> {
        let subquery = self.as_subquery().filter(|it| !it.is_correlated)?;
        let SubqueryKind::Quantified { tests, all: false } = &subquery.kind else { return None };
        let is_equality = tests.iter().all(|test| test.comparison() == Some(Comparison::Equal));
        (is_equality && tests.len() == self.operands.len()).then_some(&self.operands)
    }

    pub(super) fn alternatives(&self) -> &[Self] {
        if let Operation::Or = self.operation { &self.operands } else { std::slice::from_ref(self) }
    }

    fn conjuncts(&self) -> &[Self] {
        if let Operation::And = self.operation {
            &self.operands
        } else {
            std::slice::from_ref(self)
        }
    }

    /// Whether `other` is plainly true of every row of which this is.
    fn implies(&self, other: &Self) -> bool {
        let listed = match self.as_comparison() {
            Some((Comparison::Equal, ..)) => self.operands.split_first(),
            _ => self.operands.split_first().filter(|_| matches!(self.operation, Operation::In)),
        };
        match (&other.operation, &other.operands[..]) {
            _ if self == other => true,
            (Operation::Or, branches) => branches.iter().any(|it| self.implies(it)),
            (Operation::In, [sought, all @ ..]) => listed
                .is_some_and(|(own, some)| own == sought && some.iter().all(|it| all.contains(it))),
            (Operation::Not, [Self { operation: Operation::IsNull, operands, .. }]) => {
                self.as_comparison().is_some_and(|(_, a, b)| [a, b].contains(&&operands[0]))
                    || listed.is_some_and(|(own, _)| *own == operands[0])
            }
            _ => false,
        }
    }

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
