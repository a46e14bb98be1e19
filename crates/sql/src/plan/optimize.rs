//! Turns the binder's literal reading of a query into one that reads less.
//!
//! Conditions move down to the scans, which turn them into key ranges. Orders move down too, and a
//! sort that a scan makes needless is removed. Inner joins are reordered so that as many tables as
//! possible are reached by a key. The choices go by rules, not costs, so a plan never changes
//! under a running system.

use std::mem::take;

use conclave_value::Comparison;

use super::access::{Merit, Order};
use super::*;

/// `is_used` says whether anything reads a slot.
pub(crate) fn optimize(mut node: Node, is_used: &dyn Fn(Slot) -> bool) -> Node {
    prune(&mut node, is_used);
    place(node, Vec::new(), Order::default()).0
}

fn prune(node: &mut Node, is_used: &dyn Fn(Slot) -> bool) {
    match node {
        Node::Scan(scan) => {
            // A row's queue is found by its key.
            let table = &scan.table;
            let is_key = |column| column == table.columns.len() || table.key.contains(&column);
            let is_wanted = |slot| is_used(slot) || (scan.queues && is_key(slot - scan.base));
            scan.wanted = scan.row().map(is_wanted).collect();
        }
        Node::Filter { input, .. } | Node::Project { input, .. } => prune(input, is_used),
        Node::Distinct { input, .. } | Node::Limit { input, .. } => prune(input, is_used),
        Node::Join(join) => {
            prune(&mut join.left, is_used);
            prune(&mut join.right, is_used);
        }
        Node::Aggregate(grouping) => prune(&mut grouping.input, is_used),
        Node::Window(window) => prune(&mut window.input, is_used),
        Node::Sort(sort) => prune(&mut sort.input, is_used),
        Node::Append(branches) => branches.iter_mut().for_each(|branch| prune(branch, is_used)),
        Node::Recursion(recursion) => {
            recursion.terms.iter_mut().for_each(|term| prune(term, is_used))
        }
        Node::Match { sides, .. } => sides.iter_mut().for_each(|side| prune(side, is_used)),
        _ => {}
    }
}

fn plain(node: Node) -> Node {
    place(node, Vec::new(), Order::default()).0
}

/// Optimizes "the rows of `node` that meet `conditions`", and says whether they come in `order`.
fn place(node: Node, mut conditions: Vec<Expression>, order: Order) -> (Node, bool) {
    let is_unordered = order.keys.is_empty();
    let (node, is_ordered) = match node {
        Node::Scan(mut scan) => {
            let is_ordered = scan.restrict(take(&mut conditions), order);
            (Node::Scan(scan), is_ordered)
        }
        Node::Filter { input, conditions: mut own } => {
            own.append(&mut conditions);
            place(*input, own, order)
        }
        Node::Project { input, assignments, hides_input } => {
            let (input, is_ordered) = place_below(*input, &assignments, &mut conditions, order);
            (input.projected(assignments, hides_input), is_ordered)
        }
        Node::Join(join) => place_join(*join, &mut conditions, order),
        Node::Aggregate(grouping) => place_grouping(*grouping, &mut conditions, order),
        Node::Sort(mut sort) => {
            let is_ordered = !order.is_grouping && sort.keys.starts_with(order.keys);
            let own = Order { keys: &sort.keys, is_grouping: false };
            let (input, is_needless) = place(take(&mut sort.input), take(&mut conditions), own);
            (sort.carried, sort.input) = (input.slots(), input);
            (if is_needless { sort.input } else { Node::Sort(sort) }, is_ordered)
        }
        Node::Window(mut window) => {
            // A condition on the partition's columns keeps or drops whole partitions.
            let keys: Vec<_> = window.partition.iter().filter_map(whole_value_slot).collect();
            let row = Node::Window(window.clone()).slots();
            let below = conditions.extract_if(.., |condition| {
                is_movable(condition)
                    && !condition.reads(|s| row.contains(&s) && !keys.contains(&s))
            });
            let (input, is_ordered) = place(take(&mut window.input), below.collect(), order);
            (window.carried, window.input) = (input.slots(), input);
            (Node::Window(window), is_ordered)
        }
        Node::Distinct { input, keys } => {
            (Node::Distinct { input: plain(*input).into(), keys }, false)
        }
        Node::Limit { input, limit } => {
            let mut input = plain(*input);
            pass_limit(&mut input, &limit);
            (Node::Limit { input: input.into(), limit }, false)
        }
        Node::Append(branches) => {
            let below: Vec<_> = conditions.extract_if(.., |c| !c.has_task()).collect();
            let place = |branch| place(branch, below.clone(), Order::default()).0;
            (Node::Append(branches.into_iter().map(place).collect()), false)
        }
        Node::Match { sides, slots, keeps_matches, all } => {
            (Node::Match { sides: Box::new(sides.map(plain)), slots, keeps_matches, all }, false)
        }
        Node::Recursion(mut recursion) => {
            recursion.terms = take(&mut recursion.terms).map(plain);
            (Node::Recursion(recursion), false)
        }
        source => (source, false),
    };
    let is_ordered = is_ordered || is_unordered || node.is_single();
    (node.filtered(conditions), is_ordered)
}

fn is_movable(condition: &Expression) -> bool {
    !condition.is_volatile()
}

/// The slot, if equal values in it cannot be told apart, as 1.0 and 1.00 can.
fn whole_value_slot(expression: &Expression) -> Option<Slot> {
    expression.as_slot().filter(|_| expression.base().key_is_lossless())
}

/// Restates conditions and an order in terms of a projection's input, and places them there.
/// Conditions that cannot be restated are left in `conditions`.
fn place_below(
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
    conditions
        .retain(|condition| restate(condition).map(|restated| below.push(restated)).is_none());
    let restate_key =
        |key: &SortKey| Some(SortKey { expression: restate(&key.expression)?, ..*key });
    match order.keys.iter().map(restate_key).collect::<Option<Vec<_>>>() {
        Some(keys) => place(input, below, Order { keys: &keys, ..order }),
        None => (place(input, below, Order::default()).0, false),
    }
}

fn pass_limit(node: &mut Node, limit: &Limit) {
    if limit.count.has_task() || limit.offset.has_task() {
        return;
    }
    match node {
        Node::Scan(scan) => scan.enough = Some(limit.clone()),
        Node::Sort(sort) => sort.limit = Some(limit.clone()),
        Node::Project { input, .. } => pass_limit(input, limit),
        _ => {}
    }
}

fn place_grouping(
    mut grouping: Grouping,
    conditions: &mut Vec<Expression>,
    order: Order,
) -> (Node, bool) {
    let keys: Vec<_> = grouping.keys.iter().map(|(_, key)| key.clone()).collect();
    let key_slots: Vec<_> = keys.iter().filter_map(whole_value_slot).collect();
    let row = Node::Aggregate(Box::new(grouping.clone())).slots();
    let is_on_keys = |condition: &mut Expression| {
        !keys.is_empty()
            && is_movable(condition)
            && !condition.reads(|slot| row.contains(&slot) && !key_slots.contains(&slot))
    };
    let below: Vec<_> = conditions.extract_if(.., is_on_keys).collect();
    let input = take(&mut grouping.input);

    if let Some(first) = first_of_extreme(&grouping, &input) {
        (grouping.input, grouping.is_streamed) = (first, true);
        return (Node::Aggregate(Box::new(grouping)), true);
    }
    // Groups that are streamed come in the input's order, so try the one that is wanted first.
    let is_by_keys = order.keys.iter().all(|wanted| keys.contains(&wanted.expression))
        && keys.iter().all(|key| order.keys.iter().any(|wanted| wanted.expression == *key));
    if is_by_keys && let (input, true) = place(input.clone(), below.clone(), order) {
        (grouping.input, grouping.is_streamed) = (input, true);
        return (Node::Aggregate(Box::new(grouping)), true);
    }
    let keys: Vec<_> = keys.into_iter().map(|key| SortKey::natural(key, false)).collect();
    (grouping.input, grouping.is_streamed) =
        place(input, below, Order { keys: &keys, is_grouping: true });
    (Node::Aggregate(Box::new(grouping)), false)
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
    let (mut input, true) = place(input.clone(), vec![not_null], order) else { return None };
    pass_limit(&mut input, &Limit::one());
    Some(input.limited(Limit::one()))
}

fn place_join(join: Join, conditions: &mut Vec<Expression>, order: Order) -> (Node, bool) {
    let Join { left, right, conditions: mut own, is_outer, is_lateral, .. } = join;
    let shape = JoinShape { is_outer, is_lateral };
    if !is_outer {
        conditions.append(&mut own);
    }
    if !is_outer && !is_lateral {
        let mut inputs = Vec::new();
        flatten(left, &mut inputs, conditions);
        flatten(right, &mut inputs, conditions);
        return place_inner_joins(inputs, conditions, order);
    }
    let right_slots = right.slots();
    let on_left = conditions.extract_if(.., |c| is_movable(c) && !c.reads_any(&right_slots));
    let (left, is_ordered) = place_leading(left, on_left.collect(), order);
    (attach(left, right, own, shape), is_ordered)
}

/// Places the first input of a join. The join keeps its order, but only as far as its own columns
/// go: a single row is in every order, and yet its partners are in none.
fn place_leading(input: Node, conditions: Vec<Expression>, order: Order) -> (Node, bool) {
    let slots = input.slots();
    let is_own = |key: &SortKey| {
        is_movable(&key.expression) && !key.expression.reads(|slot| !slots.contains(&slot))
    };
    if order.keys.iter().all(is_own) {
        place(input, conditions, order)
    } else {
        (place(input, conditions, Order::default()).0, false)
    }
}

fn flatten(node: Node, inputs: &mut Vec<Node>, conditions: &mut Vec<Expression>) {
    match node {
        Node::Join(mut join) if !join.is_outer && !join.is_lateral => {
            conditions.append(&mut join.conditions);
            flatten(join.left, inputs, conditions);
            flatten(join.right, inputs, conditions);
        }
        other => inputs.push(other),
    }
}

/// Joins greedily: next comes the input that the conditions so far narrow down best.
fn place_inner_joins(
    mut inputs: Vec<Node>,
    conditions: &mut Vec<Expression>,
    order: Order,
) -> (Node, bool) {
    let mut joined: Option<(Node, bool)> = None;
    while !inputs.is_empty() {
        let slots: Vec<_> = inputs.iter().map(Node::slots).collect();
        let is_ready = |condition: &Expression, next: usize| {
            let mut others = slots.iter().enumerate().filter(|(position, _)| *position != next);
            is_movable(condition) && !others.any(|(_, slots)| condition.reads_any(slots))
        };
        let promise = |&next: &usize| {
            let ready: Vec<_> = conditions.iter().filter(|c| is_ready(c, next)).cloned().collect();
            let is_connected = ready.iter().any(|condition| condition.reads_any(&slots[next]));
            // What no key will ever reach must be read whole anyway, so it had better lead.
            let is_unreachable = !merit(&inputs[next], conditions).is_lookup();
            let narrowing = merit(&inputs[next], &ready).narrowing();
            (narrowing, is_connected, is_unreachable, std::cmp::Reverse(next))
        };
        let next = (0..inputs.len()).max_by_key(promise).expect("an input is left");
        let ready = conditions.extract_if(.., |condition| is_ready(condition, next)).collect();
        let input = inputs.remove(next);
        joined = Some(match joined {
            None => place_leading(input, ready, order),
            Some((left, is_ordered)) => {
                (attach(left, input, ready, JoinShape::default()), is_ordered)
            }
        });
    }
    joined.expect("a join has inputs")
}

fn merit(node: &Node, conditions: &[Expression]) -> Merit {
    match node {
        Node::Scan(scan) => scan.merit(conditions),
        _ => Merit::default(),
    }
}

/// Joins `right` to a left side that is already placed: by key if possible, or else by hashing.
fn attach(left: Node, right: Node, mut conditions: Vec<Expression>, shape: JoinShape) -> Node {
    let (left_slots, right_slots) = (left.slots(), right.slots());
    let is_local =
        |condition: &Expression| is_movable(condition) && !condition.reads_any(&left_slots);
    let local: Vec<_> =
        conditions.iter().filter(|condition| is_local(condition)).cloned().collect();
    let by_key = merit(&right, &conditions).narrowing() > merit(&right, &local).narrowing();
    let (right, hash_keys) = if shape.is_lateral || by_key || left.is_single() {
        let movable = conditions.extract_if(.., |condition| is_movable(condition)).collect();
        (place(right, movable, Order::default()).0, None)
    } else {
        conditions.retain(|condition| !is_local(condition));
        let mut keys = Vec::new();
        conditions.retain(|condition| {
            hash_key(condition, &left_slots, &right_slots).map(|key| keys.push(key)).is_none()
        });
        (place(right, local, Order::default()).0, Some(keys))
    };
    let JoinShape { is_outer, is_lateral } = shape;
    Node::Join(Box::new(Join {
        left,
        right,
        conditions,
        is_outer,
        is_lateral,
        hash_keys,
        right_slots,
    }))
}

fn hash_key(
    condition: &Expression,
    left: &[Slot],
    right: &[Slot],
) -> Option<(Expression, Expression)> {
    let (Comparison::Equal, a, b) = condition.as_comparison()? else { return None };
    let splits = |(l, r): &(&Expression, &Expression)| !l.reads_any(right) && !r.reads_any(left);
    let (l, r) = [(a, b), (b, a)].into_iter().find(splits).filter(|_| is_movable(condition))?;
    Some((l.clone(), r.clone()))
}
