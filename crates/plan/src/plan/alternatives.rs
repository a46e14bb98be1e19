//! Reads the rows of each branch of an `OR` by its own key.

use super::access::Order;
use super::optimize::Planner;
use super::*;

/// Each branch repeats those before it, to leave out their rows.
const BRANCHES_MAX: usize = 8;

impl Planner<'_> {
    /// The rows of `scan` that meet `conditions`, if several scans find them sooner than one, and whether they come in `order`.
    pub(super) fn by_alternatives(
        self,
        scan: &Scan,
        conditions: &[Expression],
        order: Order,
    ) -> Option<(Node, bool)> {
        let is_choice = |it: &Expression| {
            (2..=BRANCHES_MAX).contains(&it.alternatives().len()) && !it.has_task()
        };
        let mut choices = (0..conditions.len()).filter(|&at| is_choice(&conditions[at])).peekable();
        choices.peek()?;
        let alone = scan.merit(conditions).narrowing();
        if alone.0
            || choices.clone().count() > BRANCHES_MAX
            || !conditions.iter().all(Expression::is_steady)
        {
            return None;
        }
        choices.find_map(|at| {
            let mut rest = conditions.to_vec();
            let (fixed, branches): (Vec<_>, Vec<_>) =
                rest.remove(at).operands.into_iter().partition(|it| scan.is_fixed(it));
            let is_better = |branch: &Expression| {
                let own =
                    scan.merit(&[&rest[..], &branch.clone().into_conjuncts()].concat()).narrowing();
                (own.0, own.1) > (alone.0, alone.1) || (own > alone && order.keys.is_empty())
            };
            if branches.is_empty() || !branches.iter().all(is_better) {
                None
            } else if fixed.is_empty() {
                Some(self.union(scan, &rest, branches, order))
                    .filter(|(it, _)| self.is_cheaper(it, scan, conditions))
            } else {
                // `$1 IS NULL OR id = $1`: the parameters decide which of two plans gives all the rows.
                let is_open = is_true(Expression::condition(Operation::Or, fixed));
                let wide =
                    self.sizes.is_none().then(|| self.place(node_of(scan), rest.clone(), order))?;
                let narrow = self.union(scan, &rest, branches, order);
                let both =
                    vec![only_if(is_open.clone(), wide.0), only_if(is_open.negated(), narrow.0)];
                Some((Node::Append(both), wide.1 && narrow.1))
            }
        })
    }

    fn union(
        self,
        scan: &Scan,
        rest: &[Expression],
        branches: Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let restricted = |at: usize, order| {
            let earlier = branches[..at].iter().map(|it| is_true(it.clone()).negated());
            let conditions =
                rest.iter().cloned().chain(earlier).chain(branches[at].clone().into_conjuncts());
            let mut scan = Box::new(scan.clone());
            let is_ordered =
                scan.restrict(conditions.collect(), order, self.sizes) || scan.is_single();
            (Node::Scan(scan), is_ordered)
        };
        match branches.len() {
            1 => restricted(0, order),
            count => (
                Node::Append((0..count).map(|at| restricted(at, Order::default()).0).collect()),
                false,
            ),
        }
    }

    fn is_cheaper(self, union: &Node, scan: &Scan, conditions: &[Expression]) -> bool {
        self.sizes.is_none_or(|sizes| {
            let mut whole = Box::new(scan.clone());
            whole.restrict(conditions.to_vec(), Order::default(), self.sizes);
            sizes.estimate(union).cost < sizes.estimate(&Node::Scan(whole)).cost
        })
    }
}

fn node_of(scan: &Scan) -> Node {
    Node::Scan(Box::new(scan.clone()))
}

fn is_true(condition: Expression) -> Expression {
    Expression::condition(Operation::IsTruth(Some(true)), vec![condition])
}

/// Nothing is read unless the condition holds.
fn only_if(condition: Expression, rows: Node) -> Node {
    Node::Once.filtered(vec![condition]).joined(rows, Vec::new(), JoinShape::default())
}
