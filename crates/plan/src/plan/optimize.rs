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
use super::pushdown::restate;
use super::*;

/// Of the conditions that are copied into every branch of a union, of which there may be hundreds.
const COPIED_PARTS_MAX: usize = 8192;

/// Planning cannot pause, so it takes on only so many subqueries, and by cost so many parts.
const DECORRELATED_MAX: usize = 32;
const COSTED_PARTS_MAX: usize = 8192;
const PRESORTED_MAX: usize = 3;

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
    by_rules.prepare_for_rescans(outer, !outer.is_empty());
    let is_changed_by_key = matches!(&by_rules, Node::Scan(scan)
        if scan.intent == Intent::Write && !scan.filter.iter().any(Expression::has_rescan));
    let may_be_long = match is_in_routine || !outer.is_empty() {
        true => by_rules.reads_a_whole_table(),
        false => {
            by_rules.any_scan(&|scan| !scan.is_single() && scan.enough.is_none())
                || by_rules.any(&|node| matches!(node, Node::Join(_)))
        }
    };
    // A cost is that of one run, and would not count on a table that is kept for all.
    let keeps_a_table = !outer.is_empty()
        && by_rules.any(&|it| matches!(it, Node::Join(join) if join.fixed_right.is_some()));
    if !may_be_long
        || keeps_a_table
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
    node.prepare_for_rescans(&query.outer, !query.outer.is_empty());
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
        // The size of a table in `pg_class` takes a sample of its rows.
        let is_size = |value: &Expression| matches!(&value.operation, Operation::Task(task) if matches!(**task, Task::Size(_)));
        assignments
            .retain(|(slot, value)| is_used(*slot) || !(is_witness(value) || is_size(value)));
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
        let mut node = self.plain(node, Vec::new());
        node.limit_early_locks(true);
        node
    }

    pub fn plain(self, node: Node, conditions: Vec<Expression>) -> Node {
        self.place(node, conditions, Order::default()).0
    }

    /// Optimizes "the rows of `node` that meet `conditions`", and says whether they come in `order`.
    pub fn place(self, node: Node, mut conditions: Vec<Expression>, order: Order) -> (Node, bool) {
        if !fuel::note(BINDING_FUEL * (8 + conditions.len())) {
            return ABANDONED;
        }
        let (is_unordered, below) = (order.keys.is_empty(), node.take_below(&mut conditions));
        let (node, is_ordered) = match node {
            Node::Scan(scan)
                if let Some(placed) = self.by_alternatives(&scan, &conditions, order) =>
            {
                conditions.clear();
                placed
            }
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
                let (input, is_ordered) = self.place_below(*input, &assignments, below, order);
                (input.projected(assignments, hides_input), is_ordered)
            }
            Node::Join(join) => self.place_join(*join, &mut conditions, order),
            Node::Aggregate(grouping) => self.place_grouping(*grouping, below, order),
            Node::Sort(sort) => self.place_sort(*sort, take(&mut conditions), order),
            Node::Window(mut window) => {
                let is_ordered;
                (window.input, is_ordered) = self.place(take(&mut window.input), below, order);
                (Node::Window(window), is_ordered)
            }
            Node::Distinct { input, keys } => (self.place_distinct(*input, keys, below), false),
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
            Node::Unnest(mut unnest) => {
                unnest.restrict(&conditions);
                (Node::Unnest(unnest), false)
            }
            source => (source, false),
        };
        let is_ordered = is_ordered || is_unordered || node.is_single();
        (node.filtered(conditions), is_ordered)
    }

    fn place_sort(self, mut sort: Sort, conditions: Vec<Expression>, order: Order) -> (Node, bool) {
        let is_ordered = !order.is_grouping && sort.keys.starts_with(order.keys);
        let by_first = |count| Order { keys: &sort.keys[..count], is_grouping: false };
        // Each try copies the input, so that must have no sort of its own.
        let is_plain = || !sort.input.any(&|it| matches!(it, Node::Sort(_) | Node::Aggregate(_)));
        let spare = (sort.limit.is_some()
            && self.sizes.is_none()
            && sort.keys.len() > 1
            && is_plain()
            && sort.input.is_steady())
        .then(|| (sort.input.clone(), conditions.clone()));
        let (mut input, is_needless) =
            self.place(take(&mut sort.input), conditions, by_first(sort.keys.len()));
        if is_needless {
            return (input, is_ordered);
        }
        let partly = |count| {
            let (input, conditions) = spare.clone()?;
            let (input, is_ordered) = self.place(input, conditions, by_first(count));
            is_ordered.then_some((input, count))
        };
        if let Some(found) = (1..sort.keys.len().min(PRESORTED_MAX + 1)).rev().find_map(partly) {
            (input, sort.presorted) = found;
        }
        (Node::Sort(Box::new(Sort { input, ..sort })), is_ordered)
    }

    fn place_distinct(self, input: Node, keys: Vec<Expression>, below: Vec<Expression>) -> Node {
        // `DISTINCT ON` sorts by its keys first, and the rest of that order must be kept.
        let is_sorted = matches!(input, Node::Sort(_));
        let order: Vec<_> = keys.iter().map(|key| SortKey::natural(key.clone(), false)).collect();
        let (input, is_grouped) =
            self.place(input, below, Order { keys: &order, is_grouping: true });
        let keys =
            keys.into_iter().map(|key| (key.as_slot().expect("it is a slot"), key)).collect();
        let (carried, is_streamed) = (input.slots(), is_sorted || is_grouped);
        Node::Aggregate(Box::new(Grouping { input, keys, calls: Vec::new(), is_streamed, carried }))
    }

    /// A plan that can stop early is better than one that is cheaper in full.
    fn place_limit(self, mut input: Node, limit: Limit) -> Node {
        if let Node::Sort(_) = input {
            pass_limit(&mut input, &limit);
        }
        let early = self.sizes.map(|_| self.by_rules().plain(input.clone(), Vec::new()));
        let mut input = match early.filter(Node::can_stop_early) {
            Some(early) => early,
            None => self.plain(input, Vec::new()),
        };
        pass_limit(&mut input, &limit);
        input.limited(limit)
    }

    /// Places a projection's input, in the order that is wanted of the projection.
    fn place_below(
        self,
        input: Node,
        assignments: &[(Slot, Expression)],
        below: Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let restate_key = |key: &SortKey| {
            Some(SortKey { expression: restate(&key.expression, assignments)?, ..*key })
        };
        // As in PostgreSQL, an order above a query that locks has it lock all its rows.
        let must_sort = assignments.iter().any(|it| it.1.as_row_lock().is_some());
        match order.keys.iter().map(restate_key).collect::<Option<Vec<_>>>() {
            Some(keys) if !must_sort => self.place(input, below, Order { keys: &keys, ..order }),
            _ => (self.place(input, below, Order::default()).0, false),
        }
    }

    fn place_grouping(
        self,
        mut grouping: Grouping,
        below: Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let keys: Vec<_> = grouping.keys.iter().map(|(_, key)| key.clone()).collect();

        let input = take(&mut grouping.input);
        // It may be placed twice, and so may each grouping within it.
        fuel::note(BINDING_FUEL * input.size());

        let streamed = |input, grouping| {
            Node::Aggregate(Box::new(Grouping { input, is_streamed: true, ..grouping }))
        };

        if let Some(first) = extremes(&grouping, &input) {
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
    let input = Node::Sort(Box::new(Sort {
        input,
        keys,
        limit: None,
        is_stable,
        presorted: 0,
        carried: Vec::new(),
    }));
    Node::Aggregate(Box::new(Grouping { input, is_streamed: true, ..grouping }))
}

pub(super) fn is_movable(condition: &Expression) -> bool {
    !condition.is_volatile()
}

fn pass_limit(node: &mut Node, limit: &Limit) {
    if limit.count.has_task() || limit.offset.has_task() {
        return;
    }
    match node {
        Node::Scan(scan) => scan.enough = Some(limit.clone()),
        Node::Sort(sort) => sort.limit = Some(limit.clone()),
        Node::Project { input, .. } => pass_limit(input, limit),
        // Most likely each row has its one partner.
        Node::Join(join) if join.method == Method::Lookup && join.right.is_single() => {
            if let Node::Scan(scan) = &mut join.left
                && !scan.access.equal.is_empty()
            {
                scan.enough = Some(limit.clone());
            }
        }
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

/// If all aggregates are `min` or `max`: the rows that decide them, if keys lead straight to those.
fn extremes(grouping: &Grouping, input: &Node) -> Option<Node> {
    const CALLS_MAX: usize = 8;
    let rows = || grouping.calls.iter().map(|call| extreme(call, input)).collect::<Option<_>>();
    match &grouping.calls[..] {
        _ if !grouping.keys.is_empty() || input.any_scan(&|scan| scan.is_locked) => None,
        [call] => extreme(call, input),
        calls if (2..=CALLS_MAX).contains(&calls.len()) && input.is_repeatable() => {
            rows().map(Node::Append)
        }
        _ => None,
    }
}

fn extreme(call: &AggregateCall, input: &Node) -> Option<Node> {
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
