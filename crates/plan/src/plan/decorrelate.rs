//! Turns subqueries into joins, so that their tables are read once and not for each row.
//!
//! A condition that is `EXISTS` or `IN`, or the negation of one, becomes a semi-join or an anti-join.
//! Any other subquery that is tied to the outer row by an equality stays as it is, except that it
//! reads the partners that a join has found in place of its tables. So its nulls, its empty groups
//! and its errors need no rewriting.

use std::mem::take;

use conclave_value::{Comparison, Type};

use super::join::hash_key;
use super::optimize::Planner;
use super::*;

/// A subquery that a join could take over.
struct Candidate<'e> {
    subquery: &'e Subquery,
    logical: &'e Node,
    spare: Slot,
    /// The left side of its quantifier.
    operands: &'e [Expression],
    /// The slots that it reads from outside.
    outer: Vec<Slot>,
}

impl<'e> Candidate<'e> {
    fn of(expression: &'e Expression, planner: Planner) -> Option<Self> {
        planner.joins_left.filter(|left| left.get() > 0)?;
        let subquery = expression.as_subquery()?;
        let (logical, spare) = subquery.logical.as_ref()?;
        let count = match &subquery.kind {
            SubqueryKind::Quantified { tests, .. } => tests.len(),
            _ => 0,
        };
        let (operands, outer) = expression.operands.split_at(count);
        let outer = outer.iter().map(Expression::as_slot).collect::<Option<_>>()?;
        expression.is_portable().then_some(Self {
            subquery,
            logical,
            spare: *spare,
            operands,
            outer,
        })
    }

    /// For `IN`, that each operand equals one of `values`.
    fn equalities(&self, values: &[Expression]) -> Option<Vec<Expression>> {
        let SubqueryKind::Quantified { tests, all: false } = &self.subquery.kind else {
            return None;
        };
        let equality = |(test, (operand, value)): (&&'static _, (&Expression, &Expression))| {
            let pair = Expression::condition(
                Operation::Function(test),
                vec![operand.clone(), value.clone()],
            );
            matches!(pair.as_comparison(), Some((Comparison::Equal, ..))).then_some(pair)
        };
        tests.iter().zip(self.operands.iter().zip(values)).map(equality).collect()
    }

    /// Parts a filter into rows that are the same for every outer row, and the other conditions.
    fn split(&self, node: &Node) -> Option<(Node, Vec<Expression>)> {
        let (input, conditions) = match node {
            Node::Filter { input, conditions } => (&**input, conditions.clone()),
            other => (other, Vec::new()),
        };
        let (tied, own) = conditions.into_iter().partition(|it| it.reads_any(&self.outer));
        (!input.reads_any(&self.outer)).then(|| (input.clone().filtered(own), tied))
    }

    /// Whether a key takes it straight to the outer row's partners.
    fn is_by_key(&self) -> bool {
        let node = &self.subquery.query.node;
        node.any_scan(&|scan| scan.access.expressions().any(|it| it.reads_any(&self.outer)))
    }

    /// Its rows, without a second copy of any, and the conditions that join them to its operands.
    fn as_distinct_rows(&self) -> Option<(Node, Vec<Expression>)> {
        let outputs = &self.subquery.query.outputs;
        let assignments: Vec<_> = (self.spare..).zip(outputs.iter().cloned()).collect();
        let keys: Vec<_> =
            assignments.iter().map(|(slot, it)| Expression::slot(*slot, it.declared)).collect();
        let conditions = self.equalities(&keys)?;
        let input = Box::new(self.logical.clone().projected(assignments, true));
        Some((Node::Distinct { input, keys }, conditions))
    }
}

/// For `IN` or `EXISTS`: some rows, and the conditions that one of them must meet for it to be true.
pub(super) fn as_semi_join(condition: &Expression) -> Option<(Node, Vec<Expression>)> {
    let one = std::cell::Cell::new(1);
    let candidate =
        Candidate::of(condition, Planner { joins_left: Some(&one), ..Planner::BY_RULES })?;
    let Subquery { kind, query, is_array: false, .. } = candidate.subquery else { return None };
    let mut conditions = match kind {
        SubqueryKind::Exists => Vec::new(),
        _ => candidate.equalities(&query.outputs)?,
    };
    let Node::Filter { input, conditions: own } = candidate.logical else {
        return Some((candidate.logical.clone(), conditions));
    };
    conditions.extend(own.iter().cloned());
    Some((Node::clone(input), conditions))
}

impl Planner<'_> {
    pub(super) fn decorrelate(self, node: &mut Node) {
        if !self.is_steady {
            return;
        }
        match node {
            Node::Recursion(_) => {}
            Node::Join(join) if join.is_lateral => self.decorrelate(&mut join.left),
            // Under a limit few rows may be wanted, and for those a subquery by key is best.
            Node::Limit { input, .. } if self.sizes.is_some() && self.can_stop_early(input) => {
                self.by_rules().decorrelate(input)
            }
            _ => node.inputs_mut().into_iter().for_each(|input| self.decorrelate(input)),
        }
        let has_subquery = |it: &Expression| it.any(&|part| part.as_subquery().is_some());
        if !matches!(node, Node::Filter { .. } | Node::Project { .. })
            || !node.expressions().into_iter().any(has_subquery)
            || Self::BY_RULES.plain(node.clone(), Vec::new()).is_single()
        {
            return;
        }
        match node {
            Node::Filter { input, conditions } => {
                let mut added = Vec::new();
                added.extend(
                    conditions.iter().find_map(|it| self.keys_from_exists(it, input, conditions)),
                );
                conditions.retain(|condition| self.join_members(condition, input).is_none());
                conditions.retain(|it| self.join_condition(it, input, &mut added).is_none());
                conditions.iter_mut().for_each(|condition| self.apply_all(condition, input));
                conditions.append(&mut added);
            }
            Node::Project { input, assignments, .. } => {
                assignments.iter_mut().for_each(|(_, value)| self.apply_all(value, input));
            }
            _ => {}
        }
    }

    fn can_stop_early(self, node: &Node) -> bool {
        Self::BY_RULES.plain(node.clone(), Vec::new()).can_stop_early()
    }

    fn add_join(
        self,
        input: &mut Node,
        mut right: Node,
        conditions: Vec<Expression>,
        kind: JoinKind,
    ) {
        self.joins_left.inspect(|left| left.set(left.get() - 1));
        self.decorrelate(&mut right);
        *input = Node::Join(Box::new(Join::new(take(input), right, conditions, kind)));
    }

    /// `EXISTS (… WHERE own = outer)` implies `outer IN (SELECT own …)`, which may give a scan its keys.
    fn keys_from_exists(
        self,
        condition: &Expression,
        input: &Node,
        all: &[Expression],
    ) -> Option<Expression> {
        let candidate = Candidate::of(condition, self).filter(|it| {
            self.sizes.is_none() && matches!(it.subquery.kind, SubqueryKind::Exists)
        })?;
        let (rows, tied) =
            candidate.split(candidate.logical).filter(|(rows, _)| rows.is_repeatable())?;
        let before = input.merit(all).narrowing();
        tied.iter().filter(|it| !it.has_task() && it.is_harmless()).find_map(|tie| {
            let (Operation::Function(test), (outer, own)) =
                (&tie.operation, hash_key(tie, &candidate.outer, &rows.slots())?)
            else {
                return None;
            };
            let node = optimize(rows.clone(), None, &[], true);
            let may_be_long = node
                .any_scan(&|it| it.access.equal.len() < it.table.key_length(it.access.path).max(1));
            let kind = SubqueryKind::Quantified { tests: vec![test], all: false };
            let subquery = Subquery::new(kind, Query { node, outputs: vec![own.clone()] }, false);
            let is_member =
                Expression::task(Task::Subquery(subquery), vec![outer.clone()], Type::Bool);
            let after = input.merit(&[all, std::slice::from_ref(&is_member)].concat()).narrowing();
            (!may_be_long && after > before).then_some(is_member)
        })
    }

    /// Makes an uncorrelated `IN` one more input of an inner join, which may then lead it.
    fn join_members(self, condition: &Expression, input: &mut Node) -> Option<()> {
        let candidate = Candidate::of(condition, self)
            .filter(|it| self.sizes.is_some() && it.outer.is_empty())?;
        let (rows, conditions) = candidate.as_distinct_rows().filter(|_| !input.is_sorted())?;
        let is_key = |scan: &Scan| {
            let leads = |path| scan.table.columns_of(path).first().map(|column| scan.base + column);
            let output = candidate.subquery.query.outputs[0].as_slot();
            output.is_some() && scan.table.plain_paths().any(|path| leads(path) == output)
        };
        let is_plain =
            !candidate.logical.any(&|node| !matches!(node, Node::Scan(_) | Node::Filter { .. }));
        let sizes = self.sizes?;
        // Rows that a key reaches need not all be read, so a semi-join is better if they are many.
        if is_plain && candidate.logical.any_scan(&is_key) {
            let mut outer_rows = 0f64;
            input.visit(&mut |node| {
                if let Node::Scan(scan) = node {
                    outer_rows = outer_rows.max(sizes.row_count(&scan.table));
                }
            });
            if sizes.estimate_subquery(candidate.subquery).rows > outer_rows / 2.0 {
                return None;
            }
        }
        self.add_join(input, rows, conditions, JoinKind::Inner);
        Some(())
    }

    fn join_condition(
        self,
        condition: &Expression,
        input: &mut Node,
        added: &mut Vec<Expression>,
    ) -> Option<()> {
        let is_negated = matches!(condition.operation, Operation::Not);
        let candidate =
            Candidate::of(if is_negated { &condition.operands[0] } else { condition }, self)?;
        let is_set_better =
            candidate.outer.is_empty() && (is_negated || picks_rows(condition, input));
        // No key of the subquery's own can use the equality of an `IN`.
        let is_by_key = candidate.operands.is_empty() && candidate.is_by_key();
        if self.sizes.is_none() && (is_set_better || is_by_key) {
            return None;
        }
        let (mut right, mut conditions) = candidate.split(candidate.logical)?;
        match candidate.subquery.kind {
            SubqueryKind::Exists => {}
            _ => conditions.extend(candidate.equalities(&candidate.subquery.query.outputs)?),
        }
        let (left_slots, right_slots) = (input.slots(), right.slots());
        let is_key = |it: &Expression| {
            hash_key(it, &left_slots, &right_slots)
                .is_some_and(|(left, _)| left.reads_any(&left_slots))
        };
        conditions.iter().any(is_key).then_some(())?;
        if is_negated && !candidate.operands.is_empty() {
            let (rows, value) = self.rows_of_not_in(&candidate)?;
            added.extend(rule_out_nulls(&candidate.operands[0], &rows, &value));
            (right, conditions) = (rows, candidate.equalities(&[value])?);
        }
        self.add_join(
            input,
            right,
            conditions,
            if is_negated { JoinKind::Anti } else { JoinKind::Semi },
        );
        Some(())
    }

    /// For a `NOT IN` that had better be a join: rows that can be read three times, and their value.
    fn rows_of_not_in(self, candidate: &Candidate) -> Option<(Node, Expression)> {
        let Candidate { subquery, logical, spare, .. } = *candidate;
        let [output] = &subquery.query.outputs[..] else { return None };
        let sizes = self.sizes.filter(|_| candidate.outer.is_empty())?;
        if sizes.estimate_subquery(subquery).rows < sizes.set_rows_max() {
            return None;
        }
        if logical.is_repeatable() && !output.has_task() {
            return Some((logical.clone(), output.clone()));
        }
        let rows = Subquery {
            logical: subquery.logical.clone(),
            ..Subquery::new(SubqueryKind::Exists, subquery.query.clone(), false)
        };
        let source =
            Arc::new(Spooled { rows, outer: Vec::new(), is_current: None, is_lazy: false });
        let value = Expression::slot(spare, output.declared);
        Some((Node::Spooled { source, slots: spare..spare + 1 }, value))
    }

    fn apply_all(self, expression: &mut Expression, input: &mut Node) {
        let Some(result) = self.apply(expression, input) else {
            return expression
                .operands
                .iter_mut()
                .for_each(|operand| self.apply_all(operand, input));
        };
        let (has_value, declared) = (Expression::slot(result + 1, Type::Bool), expression.declared);
        let operands = vec![has_value, Expression::slot(result, declared), take(expression)];
        *expression = Expression::new(Operation::Case, operands, declared);
    }

    /// Returns the slot in which a join now leaves the subquery's value.
    fn apply(self, expression: &Expression, input: &mut Node) -> Option<Slot> {
        let candidate =
            Candidate::of(expression, self).filter(|it| self.sizes.is_some() || !it.is_by_key())?;
        let (mut node, left_slots) = (candidate.logical.clone(), input.slots());
        let mut source = &mut node;
        while !matches!(source, Node::Filter { input, .. } if !input.reads_any(&candidate.outer)) {
            [source] = source.inputs_mut().try_into().ok()?;
        }
        let (right, mut tied) = candidate.split(source)?;
        let slots = right.slots();
        let is_key = |it: &mut Expression| {
            let pair = hash_key(it, &candidate.outer, &slots);
            pair.is_some_and(|(left, _)| left.is_harmless() && left.reads_any(&left_slots))
        };
        let keys =
            Some(Vec::from_iter(tied.extract_if(.., is_key))).filter(|keys| !keys.is_empty())?;
        *source = Node::Matches { result: candidate.spare, slots }.filtered(tied);

        let Subquery { kind, query: Query { outputs, .. }, .. } = candidate.subquery;
        let depends_only_on_matches = candidate.operands.is_empty()
            && !node.reads_any(&candidate.outer)
            && !outputs.iter().any(|output| output.reads_any(&candidate.outer));
        let (mut node, mut needed) = (Self::BY_RULES.plain(node, Vec::new()), Vec::new());
        outputs.iter().for_each(|output| output.add_reads(&mut needed));
        node.trim(&needed);
        let (kind, query) = (kind.clone(), Query { node, outputs: outputs.clone() });
        let subquery = Subquery::new(kind, query, true);
        let apply = Apply {
            subquery: Expression::task(
                Task::Subquery(subquery),
                expression.operands.clone(),
                expression.declared,
            ),
            result: candidate.spare,
            depends_only_on_matches,
            plain_cost: self
                .sizes
                .map_or(0.0, |sizes| sizes.estimate(&candidate.subquery.query.node).cost),
        };
        self.add_join(input, right, keys, JoinKind::Apply(Box::new(apply)));
        Some(candidate.spare)
    }
}

/// What `x NOT IN (…)` says beyond that no row equals `x`: that none is null, and that `x` is
/// not null unless there is none.
fn rule_out_nulls(operand: &Expression, rows: &Node, value: &Expression) -> [Expression; 2] {
    let is_null = |it: &Expression| Expression::condition(Operation::IsNull, vec![it.clone()]);
    let has_none = |conditions| {
        let node = optimize(rows.clone().filtered(conditions), Some(Vec::new()), &[], false);
        let (kind, query) = (SubqueryKind::Exists, Query { node, outputs: Vec::new() });
        let subquery = Subquery::new(kind, query, false);
        Expression::task(Task::Subquery(subquery), Vec::new(), Type::Bool).negated()
    };
    let is_comparable = vec![is_null(operand).negated(), has_none(Vec::new())];
    [has_none(vec![is_null(value)]), Expression::condition(Operation::Or, is_comparable)]
}

/// Whether an uncorrelated `IN` may give a scan its keys, or keeps it from locking other rows.
fn picks_rows(condition: &Expression, input: &Node) -> bool {
    let is_in_key = |scan: &Scan| {
        let columns = scan.table.plain_paths().flat_map(|path| scan.table.columns_of(path));
        columns.map(|column| scan.base + column).any(|slot| condition.reads_any(&[slot]))
    };
    input.any_scan(&|scan| scan.is_locked || is_in_key(scan))
        || input.merit(std::slice::from_ref(condition)).narrowing() > input.merit(&[]).narrowing()
}

impl Expression {
    /// Whether it may be evaluated for rows that would never have reached it. Only an overflow
    /// could make it fail.
    pub(super) fn is_harmless(&self) -> bool {
        !self.any(&|part| match &part.operation {
            Operation::Function(function) => {
                function.comparison().is_none()
                    && !matches!(function.name(), "+" | "-" | "||" | "lower" | "upper" | "abs")
            }
            Operation::Cast(_) => {
                let is_widening = matches!(part.base(), Type::Int8 | Type::Numeric)
                    && part.operands[0].base().is_integer();
                !is_widening && part.base() != Type::Text
            }
            operation => matches!(operation, Operation::Task(_) | Operation::Fail(_)),
        })
    }
}
