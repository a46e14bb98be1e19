//! Turns the binder's literal reading of a query into one that reads less.
//!
//! Conditions move down to the scans, which turn them into key ranges. Orders move down too, and a
//! sort that a scan makes needless is removed. Subqueries become joins (`decorrelate`), and inner
//! joins are reordered (`join`).
//!
//! A statement's own plan goes by rules, so short work never changes its plan under a running
//! system. Only a query that has proved long is planned again, from samples of its tables.

use std::cell::Cell;
use std::mem::take;

use conclave_transaction::Intent;
use conclave_value::{Type, fuel};

use super::access::Order;
use super::effort::BINDING_FUEL;
use super::*;

/// Of the conditions that are copied into every branch of a union, of which there may be hundreds.
const COPIED_PARTS_MAX: usize = 8192;

/// Planning cannot pause, so it takes on only so many subqueries, and by cost so many parts.
const DECORRELATED_MAX: usize = 32;
const COSTED_PARTS_MAX: usize = 8192;

/// What planning gives once it has been stopped, and its result will be thrown away (see [`fuel`]).
pub(super) const ABANDONED: (Node, bool) = (Node::Once, true);

#[derive(Clone, Copy)]
pub(super) struct Planner<'a> {
    /// Absent if it goes by rules.
    pub sizes: Option<&'a Sizes>,
    /// Whether rows may be read ahead of need, and in another order than the query says.
    pub is_steady: bool,
    /// Whether scans may be divided among workers.
    pub may_divide: bool,
    /// How many more subqueries may become joins.
    pub joins_left: Option<&'a Cell<usize>>,
}

/// Plans by rules. `needed` are the slots that are read from its rows, if not all are, and
/// `outer` those that it reads of another query's row.
pub fn optimize(
    logical: Node,
    needed: Option<Vec<Slot>>,
    outer: &[Slot],
    is_in_routine: bool,
) -> Node {
    let planner = Planner { is_steady: logical.is_steady(), ..Planner::BY_RULES };
    let mut by_rules = planner.whole(logical.clone());
    let needed = needed.unwrap_or_else(|| by_rules.slots());
    by_rules.trim(&needed);
    let is_changed_by_key = matches!(&by_rules, Node::Scan(scan) if scan.intent == Intent::Write);
    let may_be_long = match is_in_routine || !outer.is_empty() {
        true => by_rules.reads_a_whole_table(),
        false => {
            by_rules.any_scan(&|scan| !scan.is_single() && scan.enough.is_none())
                || by_rules.any(&|node| matches!(node, Node::Join(_)))
        }
    };
    if !may_be_long
        || is_changed_by_key
        || !by_rules.any_scan(&|_| true)
        || logical.size() > COSTED_PARTS_MAX
    {
        return by_rules;
    }
    Node::Adaptive(Box::new(Adaptive { by_rules, logical, needed, outer: outer.to_vec() }))
}

pub fn plan_by_cost(query: &Adaptive, sizes: &Sizes) -> Node {
    let (is_steady, may_divide) = (query.logical.is_steady(), query.logical.is_portable());
    let mut node = Planner { sizes: Some(sizes), is_steady, may_divide, joins_left: None }
        .whole(query.logical.clone());
    node.trim(&query.needed);
    node
}

/// `is_used` says whether anything reads a slot.
pub fn prune(node: &mut Node, is_used: &dyn Fn(Slot) -> bool) {
    if let Node::Scan(scan) = node {
        scan.wanted = scan.row().map(is_used).collect();
    }
    if let Node::Project { assignments, .. } = node {
        let is_witness =
            |value: &Expression| value.base() == Type::Void && value.as_constant().is_some();
        assignments.retain(|(slot, value)| !is_witness(value) || is_used(*slot));
    }
    node.inputs_mut().into_iter().for_each(|input| prune(input, is_used));
}

impl Planner<'_> {
    pub const BY_RULES: Self =
        Self { sizes: None, is_steady: false, may_divide: false, joins_left: None };

    /// For what is run again and again, or only in part.
    pub fn by_rules(self) -> Self {
        Self { sizes: None, may_divide: false, ..self }
    }

    pub fn whole(self, mut node: Node) -> Node {
        Planner { joins_left: Some(&Cell::new(DECORRELATED_MAX)), ..self }.decorrelate(&mut node);
        self.sizes.filter(|_| self.is_steady).inspect(|sizes| node.fold(sizes));
        self.plain(node, Vec::new())
    }

    pub fn plain(self, node: Node, conditions: Vec<Expression>) -> Node {
        self.place(node, conditions, Order::default()).0
    }

    /// Optimizes "the rows of `node` that meet `conditions`", and says whether they come in `order`.
    pub fn place(self, node: Node, mut conditions: Vec<Expression>, order: Order) -> (Node, bool) {
        if !fuel::note(BINDING_FUEL * (8 + conditions.len())) {
            return ABANDONED;
        }
        let is_unordered = order.keys.is_empty();
        let (node, is_ordered) = match node {
            Node::Scan(mut scan) => {
                let is_ordered = scan.restrict(take(&mut conditions), order, self.sizes);
                if let Some(sizes) = self.sizes.filter(|_| self.may_divide) {
                    scan.cuts = sizes.cuts(&scan);
                }
                (Node::Scan(scan), is_ordered)
            }
            Node::Filter { input, conditions: mut own } => {
                own.append(&mut conditions);
                self.place(*input, own, order)
            }
            Node::Project { input, assignments, hides_input } => {
                let (input, is_ordered) =
                    self.place_below(*input, &assignments, &mut conditions, order);
                (input.projected(assignments, hides_input), is_ordered)
            }
            Node::Join(join) => self.place_join(*join, &mut conditions, order),
            Node::Aggregate(grouping) => self.place_grouping(*grouping, &mut conditions, order),
            Node::Sort(sort) => self.place_sort(*sort, take(&mut conditions), order),
            Node::Window(window) => self.place_window(*window, &mut conditions, order),
            Node::Distinct { input, keys } => (self.place_distinct(*input, keys), false),
            Node::Limit { input, limit } => (self.place_limit(*input, *limit), false),
            Node::Append(branches) => {
                let mut size = 0;
                let may_copy = |condition: &mut Expression| {
                    condition.visit(&mut |_| size += 1);
                    size <= COPIED_PARTS_MAX && !condition.has_task()
                };
                let below: Vec<_> = conditions.extract_if(.., may_copy).collect();
                let place = |branch| self.plain(branch, below.clone());
                (Node::Append(branches.into_iter().map(place).collect()), false)
            }
            Node::SetOperation { input, counts, keeps_matches, all } => {
                let input = Box::new(self.plain(*input, Vec::new()));
                (Node::SetOperation { input, counts, keeps_matches, all }, false)
            }
            Node::Recursion(mut recursion) => {
                let [first, step] = take(&mut recursion.terms);
                recursion.terms =
                    [self.plain(first, Vec::new()), self.by_rules().plain(step, Vec::new())];
                (Node::Recursion(recursion), false)
            }
            source => (source, false),
        };
        let is_ordered = is_ordered || is_unordered || node.is_single();
        (node.filtered(conditions), is_ordered)
    }

    fn place_sort(self, mut sort: Sort, conditions: Vec<Expression>, order: Order) -> (Node, bool) {
        let is_ordered = !order.is_grouping && sort.keys.starts_with(order.keys);
        let own = Order { keys: &sort.keys, is_grouping: false };
        let (input, is_needless) = self.place(take(&mut sort.input), conditions, own);
        sort.input = input;
        (if is_needless { sort.input } else { Node::Sort(Box::new(sort)) }, is_ordered)
    }

    fn place_window(
        self,
        mut window: Window,
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        // A condition on the partition's columns keeps or drops whole partitions.
        let keys: Vec<_> = window.partition.iter().filter_map(whole_value_slot).collect();
        let row = [window.input.slots(), vec![window.call.slot]].concat();
        let below = conditions.extract_if(.., |condition| {
            is_movable(condition) && !condition.reads(|s| row.contains(&s) && !keys.contains(&s))
        });
        let (input, is_ordered) = self.place(take(&mut window.input), below.collect(), order);
        window.input = input;
        (Node::Window(Box::new(window)), is_ordered)
    }

    fn place_distinct(self, input: Node, keys: Vec<Expression>) -> Node {
        // `DISTINCT ON` sorts by its keys first, and the rest of that order must be kept.
        let is_sorted = matches!(input, Node::Sort(_));
        let order: Vec<_> = keys.iter().map(|key| SortKey::natural(key.clone(), false)).collect();
        let (input, is_grouped) =
            self.place(input, Vec::new(), Order { keys: &order, is_grouping: true });
        let keys =
            keys.into_iter().map(|key| (key.as_slot().expect("it is a slot"), key)).collect();
        let (carried, is_streamed) = (input.slots(), is_sorted || is_grouped);
        Node::Aggregate(Box::new(Grouping { input, keys, calls: Vec::new(), is_streamed, carried }))
    }

    /// A plan that can stop early is better than one that is cheaper in full.
    fn place_limit(self, input: Node, limit: Limit) -> Node {
        let early = self.sizes.map(|_| self.by_rules().plain(input.clone(), Vec::new()));
        let mut input = match early.filter(Node::can_stop_early) {
            Some(early) => early,
            None => self.plain(input, Vec::new()),
        };
        pass_limit(&mut input, &limit);
        input.limited(limit)
    }

    /// Restates conditions and an order in terms of a projection's input, and places them there.
    /// Conditions that cannot be restated are left in `conditions`.
    fn place_below(
        self,
        input: Node,
        assignments: &[(Slot, Expression)],
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let restate = |expression: &Expression| {
            expression.substitute(&|slot, original| {
                match assignments.iter().find(|(assigned, _)| *assigned == slot) {
                    // Only names are followed, so that nested views cannot multiply an expression.
                    Some((_, value)) => value.operands.is_empty().then(|| value.clone()),
                    None => Some(original.clone()),
                }
                .filter(|value| !value.has_task())
            })
        };
        let mut below = Vec::new();
        // `x = ANY (array)` and `x IN (query)` read the row only through their left side.
        let restate_condition = |condition: &Expression| match condition.as_subquery() {
            Some(subquery) if !subquery.is_correlated && is_movable(condition) => {
                let operands = condition.operands.iter().map(restate).collect::<Option<_>>()?;
                Some(Expression { operands, ..condition.clone() })
            }
            _ => restate(condition),
        };
        conditions
            .retain(|it| restate_condition(it).map(|restated| below.push(restated)).is_none());
        let restate_key =
            |key: &SortKey| Some(SortKey { expression: restate(&key.expression)?, ..*key });
        match order.keys.iter().map(restate_key).collect::<Option<Vec<_>>>() {
            Some(keys) => self.place(input, below, Order { keys: &keys, ..order }),
            None => (self.place(input, below, Order::default()).0, false),
        }
    }

    fn place_grouping(
        self,
        mut grouping: Grouping,
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let keys: Vec<_> = grouping.keys.iter().map(|(_, key)| key.clone()).collect();
        let key_slots: Vec<_> = keys.iter().filter_map(whole_value_slot).collect();
        let input = take(&mut grouping.input);
        // It may be placed twice, and so may each grouping within it.
        fuel::note(BINDING_FUEL * input.size());
        let row = Node::Aggregate(Box::new(grouping.clone())).slots();
        let is_on_keys = |condition: &mut Expression| {
            !keys.is_empty()
                && is_movable(condition)
                && !condition.reads(|slot| row.contains(&slot) && !key_slots.contains(&slot))
        };
        let below: Vec<_> = conditions.extract_if(.., is_on_keys).collect();
        let streamed = |input, grouping| {
            Node::Aggregate(Box::new(Grouping { input, is_streamed: true, ..grouping }))
        };

        if let Some(first) = first_of_extreme(&grouping, &input) {
            return (streamed(first, grouping), true);
        }
        if keys.is_empty() {
            return (streamed(self.plain(input, below), grouping), true);
        }
        // Groups that are streamed come in the input's order, so try the one that is wanted first.
        let is_by_keys = order.keys.iter().all(|wanted| keys.contains(&wanted.expression))
            && keys.iter().all(|key| order.keys.iter().any(|wanted| wanted.expression == *key));
        if is_by_keys && let (input, true) = self.place(input.clone(), below.clone(), order) {
            return (streamed(input, grouping), true);
        }
        let keys: Vec<_> = keys.into_iter().map(|key| SortKey::natural(key, false)).collect();
        match self.place(input, below, Order { keys: &keys, is_grouping: true }) {
            (input, true) => (streamed(input, grouping), false),
            (input, false) if grouping.is_divisible() => {
                (Node::Aggregate(Box::new(Grouping { input, ..grouping })), false)
            }
            (input, false) => (sort_into_groups(input, grouping), false),
        }
    }
}

/// For aggregates that must see each group's rows together. A key may be volatile, so it is
/// computed once.
fn sort_into_groups(input: Node, mut grouping: Grouping) -> Node {
    let mut assignments = Vec::new();
    for (slot, key) in grouping.keys.iter_mut().filter(|(_, key)| key.as_slot().is_none()) {
        assignments.push((*slot, std::mem::replace(key, Expression::slot(*slot, key.declared))));
    }
    grouping.carried.extend(assignments.iter().map(|(slot, _)| *slot));
    let order = grouping.keys.iter().map(|(_, key)| SortKey::natural(key.clone(), false));
    let is_stable =
        grouping.calls.iter().any(|call| !call.is_distinct && !call.function.is_divisible());
    let (input, keys) = (input.projected(assignments, false), order.collect());
    let input =
        Node::Sort(Box::new(Sort { input, keys, limit: None, is_stable, carried: Vec::new() }));
    Node::Aggregate(Box::new(Grouping { input, is_streamed: true, ..grouping }))
}

pub(super) fn is_movable(condition: &Expression) -> bool {
    !condition.is_volatile()
}

/// The slot, if equal values in it cannot be told apart, as 1.0 and 1.00 can.
fn whole_value_slot(expression: &Expression) -> Option<Slot> {
    expression.as_slot().filter(|_| expression.base().key_is_lossless())
}

fn pass_limit(node: &mut Node, limit: &Limit) {
    if limit.count.has_task() || limit.offset.has_task() {
        return;
    }
    match node {
        Node::Scan(scan) => scan.enough = Some(limit.clone()),
        Node::Sort(sort) => sort.limit = Some(limit.clone()),
        Node::Project { input, .. } => pass_limit(input, limit),
        // A scan goes on beyond its limit if rows are skipped, but a sort does not.
        Node::Filter { input, .. }
            if input.any_scan(&|scan| scan.skips_locked)
                && !input.any(&|node| matches!(node, Node::Sort(_))) =>
        {
            pass_limit(input, limit)
        }
        _ => {}
    }
}

/// For a lone `min` or `max`, the one row that decides it, if a key leads straight to that.
fn first_of_extreme(grouping: &Grouping, input: &Node) -> Option<Node> {
    let ([], [call]) = (&grouping.keys[..], &grouping.calls[..]) else { return None };
    if !matches!(&*call.name, "min" | "max") || call.filter.is_some() {
        return None;
    }
    let value = call.arguments.first().filter(|value| value.as_slot().is_some())?;
    let not_null = Expression::condition(Operation::IsNull, vec![value.clone()]).negated();
    let keys = [SortKey::natural(value.clone(), call.name == "max")];
    let order = Order { keys: &keys, is_grouping: false };
    let (mut input, true) = Planner::BY_RULES.place(input.clone(), vec![not_null], order) else {
        return None;
    };
    pass_limit(&mut input, &Limit::one());
    Some(input.limited(Limit::one()))
}
