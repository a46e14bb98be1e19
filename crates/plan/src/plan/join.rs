//! Chooses the order of joins, and the method of each.

use std::mem::take;

use conclave_transaction::{Direction, Intent};
use conclave_value::{Comparison, Type, Value, fuel};

use super::access::Order;
use super::estimate::{UNKNOWN_FRACTION, cost};
use super::optimize::{ABANDONED, Planner, is_movable};
use super::*;

/// The search for an order keeps so many of the best beginnings of each length, divided by the
/// square of the number of inputs.
const SEARCH_EFFORT: usize = 2048;
/// About as many left rows as a lookup takes at a time.
const BATCH_ROWS: f64 = 16_000.0;
const REDUCING_ROWS_MAX: f64 = 200_000.0;

/// What choosing a method must know of a left side.
#[derive(Clone)]
struct Outline {
    slots: Vec<Slot>,
    is_single: bool,
    estimate: Estimate,
    /// The slot by which its rows ascend.
    ascends_by: Option<Slot>,
}

/// Some of the inputs of an inner join, in order.
#[derive(Clone)]
struct Beginning {
    /// Each input, and whether those before it are hashed to be its right side.
    steps: Vec<(usize, bool)>,
    members: u64,
    outline: Outline,
}

impl Planner<'_> {
    pub(super) fn place_join(
        self,
        mut join: Join,
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        if matches!(join.kind, JoinKind::Inner) && !join.is_lateral {
            let mut inputs = Vec::new();
            flatten(Node::Join(Box::new(join)), &mut inputs, conditions);
            factor_disjunctions(conditions, &inputs);
            return match self.sizes {
                Some(_) if inputs.len() <= u64::BITS as usize => {
                    self.join_by_cost(inputs, conditions, order)
                }
                _ => self.join_by_rules(inputs, conditions, order),
            };
        }
        if matches!(join.kind, JoinKind::Inner) {
            conditions.append(&mut join.conditions);
        }
        let (added, is_sorted) = (join.added_slots(), join.left.is_sorted());
        let on_left = conditions.extract_if(.., |c| is_movable(c) && !c.reads_any(&added));
        let (left, is_ordered) = self.place_leading(take(&mut join.left), on_left.collect(), order);
        (self.attach(left, join, is_sorted || (is_ordered && !order.keys.is_empty())), is_ordered)
    }

    /// Places the first input of a join. The join keeps its order, but only as far as its own columns
    /// go: a single row is in every order, and yet its partners are in none.
    fn place_leading(self, input: Node, conditions: Vec<Expression>, order: Order) -> (Node, bool) {
        let slots = input.slots();
        let is_own = |key: &SortKey| {
            is_movable(&key.expression) && !key.expression.reads(|slot| !slots.contains(&slot))
        };
        if order.keys.iter().all(is_own) {
            self.place(input, conditions, order)
        } else {
            (self.plain(input, conditions), false)
        }
    }

    /// Joins greedily: next comes the input that the conditions so far narrow down best.
    fn join_by_rules(
        self,
        mut inputs: Vec<Node>,
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let (mut joined, mut size) = (None::<(Node, bool)>, 0);
        conditions.iter().for_each(|condition| condition.visit(&mut |_| size += 1));
        while !inputs.is_empty() {
            let slots: Vec<_> = inputs.iter().map(Node::slots).collect();
            let is_ready_after = |condition: &Expression, added: &[usize]| {
                let mut others =
                    slots.iter().enumerate().filter(|(position, _)| !added.contains(position));
                is_movable(condition) && !others.any(|(_, slots)| condition.reads_any(slots))
            };
            let ready = |added: &[usize]| {
                Vec::from_iter(conditions.iter().filter(|it| is_ready_after(it, added)).cloned())
            };
            let promise = |&next: &usize| {
                let (own, utmost) = (ready(&[next]), inputs[next].merit(conditions));
                let is_connected = own.iter().any(|condition| condition.reads_any(&slots[next]));
                let narrowing = inputs[next].merit(&own).narrowing();
                let narrows = |other: usize| {
                    let [after, before] = [&[next, other][..], &[other]]
                        .map(|it| inputs[other].merit(&ready(it)).narrowing());
                    (after.0, after.1) > (before.0, before.1) && !before.0
                };
                // A list costs nothing to read, and may complete another input's key.
                let is_guide = !inputs[next].any_scan(&|_| true)
                    && fuel::paced(0..inputs.len(), size).any(narrows);
                // What no key will ever reach must be read whole anyway, so it had better lead.
                let gains_nothing = (!utmost.is_lookup(), utmost.narrowing() <= narrowing);
                (
                    narrowing.0,
                    is_guide,
                    narrowing,
                    is_connected,
                    gains_nothing,
                    std::cmp::Reverse(next),
                )
            };
            let Some(next) = fuel::paced(0..inputs.len(), size).max_by_key(promise) else {
                return ABANDONED;
            };
            let ready =
                conditions.extract_if(.., |condition| is_ready_after(condition, &[next])).collect();
            let input = inputs.remove(next);
            joined = Some(match joined {
                None => self.place_leading(input, ready, order),
                Some((left, is_ordered)) => {
                    let join = Join::new(Node::Once, input, ready, JoinKind::Inner);
                    (self.attach(left, join, is_ordered && !order.keys.is_empty()), is_ordered)
                }
            });
        }
        joined.expect("a join has inputs")
    }

    /// Adds one input at a time, on either side, and keeps the cheapest way to each set of inputs.
    fn join_by_cost(
        self,
        inputs: Vec<Node>,
        conditions: &mut Vec<Expression>,
        order: Order,
    ) -> (Node, bool) {
        let graph = Graph::new(self, inputs, conditions);
        let count = graph.inputs.len();
        let alone = |at: usize| Beginning {
            steps: vec![(at, false)],
            members: 1 << at,
            outline: graph.outlines[at].clone(),
        };
        let mut best: Vec<_> = (0..count).map(alone).collect();
        for _ in 1..count {
            let mut longer: Vec<_> = best.iter().flat_map(|it| graph.extend(self, it)).collect();
            let worth = |it: &Beginning| it.outline.estimate.cost + it.outline.estimate.rows;
            longer.sort_by(|a, b| worth(a).total_cmp(&worth(b)));
            let mut seen = conclave_types::HashSet::default();
            longer.retain(|it| seen.insert((it.members, it.outline.ascends_by)));
            longer.truncate((SEARCH_EFFORT / (count * count)).max(1));
            best = longer;
        }
        let (first, mut members) = (best[0].steps[0].0, 1 << best[0].steps[0].0);
        let mut joined = graph.alone[first].clone();
        for &(next, is_swapped) in &best[0].steps[1..] {
            let join = graph.step(self, &self.outline(&joined), members, next, is_swapped);
            joined = Node::Join(Box::new(match is_swapped {
                true => Join { left: graph.alone[next].clone(), right: joined, ..join },
                false => Join { left: joined, ..join },
            }));
            members |= 1 << next;
        }
        (joined, order.keys.is_empty())
    }

    fn outline(self, node: &Node) -> Outline {
        let estimate = self.sizes.map_or(Estimate::default(), |sizes| sizes.estimate(node));
        Outline {
            slots: node.slots(),
            is_single: node.is_single(),
            estimate,
            ascends_by: ascends_by(node),
        }
    }

    /// Completes `join` with a left side that is already placed.
    fn attach(self, left: Node, join: Join, keeps_order: bool) -> Node {
        let join = self.choose_method(&self.outline(&left), join, None);
        match (&join.kind, join.method) {
            (JoinKind::Apply(apply), Method::Loop) => {
                let has_no_value = Expression::constant(Value::Bool(false), Type::Bool);
                left.projected(vec![(apply.result + 1, has_no_value)], false)
            }
            _ => Node::Join(Box::new(Join { left, keeps_order, ..join })),
        }
    }

    /// Places the right side. `alone` is that side with its own conditions, if it has been placed.
    fn choose_method(self, left: &Outline, mut join: Join, alone: Option<&Node>) -> Join {
        if let Node::Filter { input, conditions } = &mut join.right
            && conditions.iter().all(is_movable)
        {
            join.conditions.append(conditions);
            join.right = take(input);
        }
        let is_apply = matches!(join.kind, JoinKind::Apply(_));
        if join.is_lateral || (left.is_single && (self.sizes.is_none() || is_apply)) {
            let planner = if left.is_single { self } else { self.by_rules() };
            return planner.as_loop(join);
        }
        let Some(sizes) = self.sizes else {
            if matches!(join.right, Node::Prelude { is_single: true, .. }) && !is_apply {
                return self.as_loop(join);
            }
            let local = join.conditions.iter().filter(|it| is_local(it, left)).cloned();
            let narrowing = |conditions: &[_]| join.right.merit(conditions).narrowing();
            if narrowing(&join.conditions) <= narrowing(&local.collect::<Vec<_>>()) {
                return self.as_hash(left, join, alone);
            }
            if !matches!(join.right, Node::Scan(_)) {
                let by_loop =
                    Some(self.as_loop(join.clone())).filter(|it| !it.right.reads_a_whole_table());
                return by_loop.unwrap_or_else(|| self.as_hash(left, join, alone));
            }
            // Fetching all the rows of a prefix may be far more than is needed.
            let lookup = self.as_lookup(left, &join).filter(|it| it.right.is_single());
            return lookup.unwrap_or_else(|| self.as_loop(join));
        };
        let by_loop = match (&join.kind, &join.right) {
            (JoinKind::Apply(_), _) => {
                Some(Join::new(Node::Once, Node::Once, Vec::new(), join.kind.clone()))
            }
            (_, Node::Scan(_)) => Some(Self { may_divide: false, ..self }.as_loop(join.clone())),
            _ => None,
        };
        let lookup = self.as_lookup(left, &join);
        let mut hash = self.as_hash(left, join, alone);
        let right = sizes.estimate(&hash.right);
        let rows = self.price_hash(left, &mut hash, right);
        let others = [lookup, by_loop].into_iter().flatten().map(|mut join| {
            let cost = left.estimate.cost + price_by_key(sizes, left, &mut join);
            join.estimate = Some(Estimate { rows, cost });
            join
        });
        let cost = |join: &Join| join.estimate.map_or(0.0, |it| it.cost);
        others.fold(hash, |best, other| if cost(&other) < cost(&best) { other } else { best })
    }

    fn as_loop(self, mut join: Join) -> Join {
        let movable = join.conditions.extract_if(.., |condition| is_movable(condition)).collect();
        Join { right: self.plain(join.right, movable), ..join }
    }

    fn as_hash(self, left: &Outline, mut join: Join, alone: Option<&Node>) -> Join {
        let local = join.conditions.extract_if(.., |condition| is_local(condition, left)).collect();
        join.keys = take_keys(&mut join.conditions, &left.slots, &join.right.slots());
        let right = alone.cloned().unwrap_or_else(|| self.plain(join.right, local));
        Join { right, method: Method::Hash, ..join }
    }

    /// The scan reads the left side only in the equalities that are its keys.
    fn as_lookup(self, left: &Outline, join: &Join) -> Option<Join> {
        let Node::Scan(scan) = &join.right else { return None };
        if !self.is_steady || scan.intent != Intent::Read {
            return None;
        }
        let mut join = join.clone();
        let local: Vec<_> = join.conditions.extract_if(.., |it| is_local(it, left)).collect();
        let right_slots = join.right.slots();
        let is_key =
            |it: &&Expression| !it.has_task() && hash_key(it, &left.slots, &right_slots).is_some();
        let usable = local.into_iter().chain(join.conditions.iter().filter(is_key).cloned());
        let planner = Self { may_divide: false, ..self };
        let Node::Scan(mut scan) = planner.plain(take(&mut join.right), usable.collect()) else {
            return None;
        };
        scan.filter.retain(|condition| !condition.reads_any(&left.slots));
        let is_by_key = scan.access.expressions().any(|it| it.reads_any(&left.slots))
            && scan.access.equal.iter().all(|choices| matches!(choices, Choices::One(_)));
        join.keys = take_keys(&mut join.conditions, &left.slots, &right_slots);
        is_by_key.then_some(Join { right: Node::Scan(scan), method: Method::Lookup, ..join })
    }

    /// Gives a hash join its estimate, and returns its rows.
    fn price_hash(self, left: &Outline, join: &mut Join, right: Estimate) -> f64 {
        let (sizes, left) = (self.sizes.expect("it plans by cost"), left.estimate);
        let pairs =
            left.rows * right.rows * sizes.join_fraction(&join.keys, [left.rows, right.rows]);
        let matches = pairs * UNKNOWN_FRACTION.powi(join.conditions.len().min(2) as i32);
        let rows = match join.kind {
            JoinKind::Inner => matches,
            JoinKind::Left => matches.max(left.rows),
            JoinKind::Semi => matches.min(left.rows),
            JoinKind::Anti => (left.rows - matches).max(left.rows * UNKNOWN_FRACTION),
            JoinKind::Apply(_) => left.rows,
        };
        let mut own = right.rows * cost::BUILD + left.rows * cost::PROBE;
        let can_swap = matches!(join.kind, JoinKind::Inner) || join.keys[0].is_empty();
        if self.is_steady
            && !can_swap
            && left.rows <= REDUCING_ROWS_MAX
            && 4.0 * pairs.max(left.rows) < right.rows
        {
            join.method = Method::ReducedHash;
            own = right.rows * cost::PROBE + (left.rows + pairs) * cost::BUILD;
        } else if right.rows > cost::ROWS_IN_MEMORY {
            own += (left.rows + right.rows) * cost::SPILL;
        }
        let rows = rows.max(1.0);
        join.estimate = Some(Estimate { rows, cost: left.cost + right.cost + own + pairs });
        rows
    }
}

/// Of the right side of a loop or a lookup, for all the left rows. Tells a lookup how to read.
fn price_by_key(sizes: &Sizes, left: &Outline, join: &mut Join) -> f64 {
    let (count, each) = (left.estimate.rows.max(1.0), sizes.estimate(&join.right).cost);
    match (&mut join.right, &join.kind, join.method) {
        (Node::Scan(scan), _, Method::Lookup) => {
            // Keys that lie close together are read as one range.
            let first = scan.access.equal.iter().find_map(|choices| match choices {
                Choices::One(value) => value.as_slot().filter(|slot| left.slots.contains(slot)),
                _ => None,
            });
            let is_merged = first.is_some() && first == left.ascends_by;
            let passes = if is_merged { 1.0 } else { (count / BATCH_ROWS).ceil() };
            let total = sizes.row_count(&scan.table);
            let seek = if scan.has_whole_keys() { cost::BATCHED_GET } else { cost::BATCHED_SEEK };
            let seeks = (count * seek).min(passes * total);
            if seeks < count * seek {
                scan.dense_from = if is_merged { 0 } else { (total / seek) as usize };
            }
            cost::SEEK + seeks + count * (each - cost::SEEK + 2.0 + cost::BUILD)
        }
        // A loop is ruinous if the estimate is too low, so it must be much the better.
        (_, JoinKind::Apply(apply), _) => 2.0 * count * apply.plain_cost,
        _ => count * each * if left.is_single { 1.0 } else { 4.0 },
    }
}

/// The inputs of an inner join, and the conditions between them.
struct Graph {
    /// Each with its own conditions.
    inputs: Vec<(Node, Vec<Expression>)>,
    alone: Vec<Node>,
    outlines: Vec<Outline>,
    /// Each with the inputs that it reads.
    edges: Vec<(u64, Expression)>,
}

impl Graph {
    fn new(planner: Planner, inputs: Vec<Node>, conditions: &mut Vec<Expression>) -> Self {
        let slots: Vec<_> = inputs.iter().map(Node::slots).collect();
        let (mut inputs, mut edges) =
            (Vec::from_iter(inputs.into_iter().map(|it| (it, Vec::new()))), Vec::new());
        for condition in conditions.extract_if(.., |condition| is_movable(condition)) {
            let read = slots.iter().enumerate().filter(|(_, slots)| condition.reads_any(slots));
            match read.map(|(at, _)| 1u64 << at).sum::<u64>().max(1) {
                one if one.is_power_of_two() => inputs[one.ilog2() as usize].1.push(condition),
                several => edges.push((several, condition)),
            }
        }
        let alone: Vec<_> =
            inputs.iter().map(|(node, own)| planner.plain(node.clone(), own.clone())).collect();
        Self {
            outlines: alone.iter().map(|node| planner.outline(node)).collect(),
            inputs,
            alone,
            edges,
        }
    }

    /// The conditions that become ready when `next` is added to `members`.
    fn between(&self, members: u64, next: usize) -> impl Iterator<Item = &Expression> {
        let is_ready = move |read: u64| read & 1 << next != 0 && read & !(members | 1 << next) == 0;
        self.edges.iter().filter(move |(read, _)| is_ready(*read)).map(|(_, condition)| condition)
    }

    /// The join, without the side that is `joined`.
    fn step(
        &self,
        planner: Planner,
        joined: &Outline,
        members: u64,
        next: usize,
        is_swapped: bool,
    ) -> Join {
        let mut conditions: Vec<_> = self.between(members, next).cloned().collect();
        if !is_swapped {
            let (input, own) = self.inputs[next].clone();
            conditions.extend(own);
            let join = Join::new(Node::Once, input, conditions, JoinKind::Inner);
            return planner.choose_method(joined, join, Some(&self.alone[next]));
        }
        let keys = take_keys(&mut conditions, &self.outlines[next].slots, &joined.slots);
        let mut join = Join {
            keys,
            method: Method::Hash,
            ..Join::new(Node::Once, Node::Once, conditions, JoinKind::Inner)
        };
        planner.price_hash(&self.outlines[next], &mut join, joined.estimate);
        join
    }

    fn extend(&self, planner: Planner, start: &Beginning) -> Vec<Beginning> {
        let mut rest: Vec<_> =
            (0..self.inputs.len()).filter(|at| start.members & 1 << at == 0).collect();
        let is_connected = |next: &usize| self.between(start.members, *next).next().is_some();
        if rest.iter().any(is_connected) {
            rest.retain(is_connected);
        }
        let add = |step @ (next, is_swapped): (usize, bool)| {
            let join = self.step(planner, &start.outline, start.members, next, is_swapped);
            let outline = Outline {
                slots: [&start.outline.slots[..], &self.outlines[next].slots].concat(),
                is_single: false,
                estimate: join.estimate.expect("it was planned by cost"),
                ascends_by: if is_swapped { &self.outlines[next] } else { &start.outline }
                    .ascends_by,
            };
            Beginning {
                steps: [&start.steps[..], &[step]].concat(),
                members: start.members | 1 << next,
                outline,
            }
        };
        rest.into_iter().flat_map(|next| [(next, false), (next, true)]).map(add).collect()
    }
}

fn ascends_by(node: &Node) -> Option<Slot> {
    match node {
        Node::Scan(scan) if scan.access.direction == Direction::Forward => {
            let columns = scan.table.columns_of(scan.access.path);
            columns.get(scan.access.equal.len()).map(|column| scan.base + column)
        }
        Node::Filter { input, .. } | Node::Project { input, .. } => ascends_by(input),
        Node::Join(join) => ascends_by(&join.left),
        _ => None,
    }
}

fn flatten(node: Node, inputs: &mut Vec<Node>, conditions: &mut Vec<Expression>) {
    match node {
        Node::Join(mut join) if matches!(join.kind, JoinKind::Inner) && !join.is_lateral => {
            conditions.append(&mut join.conditions);
            flatten(join.left, inputs, conditions);
            flatten(join.right, inputs, conditions);
        }
        other => inputs.push(other),
    }
}

/// Adds what an `OR` over several inputs implies: what all its branches say, which may be a key,
/// and for each input that one of the branches' conditions on it holds.
fn factor_disjunctions(conditions: &mut Vec<Expression>, inputs: &[Node]) {
    const BRANCHES_MAX: usize = 16;
    let (slots, mut implied) = (Vec::from_iter(inputs.iter().map(Node::slots)), Vec::new());
    let readers = |it: &Expression| slots.iter().filter(|slots| it.reads_any(slots)).count();
    for condition in conditions.iter() {
        let is_or = matches!(condition.operation, Operation::Or)
            && condition.operands.len() <= BRANCHES_MAX;
        if !is_or || condition.has_task() || readers(condition) < 2 {
            continue;
        }
        let mut branches: Vec<_> =
            condition.operands.iter().map(|it| it.clone().into_conjuncts()).collect();
        // A part that can fail may rely on the others to keep rows from it.
        branches.iter_mut().for_each(|branch| branch.retain(Expression::is_harmless));
        branches.iter_mut().for_each(|branch| branch.truncate(BRANCHES_MAX));
        let mut common = branches[0].clone();
        common.retain(|part| branches.iter().all(|branch| branch.contains(part)));
        for own in &slots {
            let is_own = |part: &&Expression| {
                part.reads_any(own) && readers(part) == 1 && !common.contains(part)
            };
            let parts = branches.iter().map(|branch| {
                let parts: Vec<_> = branch.iter().filter(is_own).cloned().collect();
                (!parts.is_empty()).then(|| Expression::condition(Operation::And, parts))
            });
            implied.extend(
                parts.collect::<Option<_>>().map(|it| Expression::condition(Operation::Or, it)),
            );
        }
        implied.extend(common);
    }
    conditions.extend(implied);
}

fn is_local(condition: &Expression, left: &Outline) -> bool {
    is_movable(condition) && !condition.reads_any(&left.slots)
}

fn take_keys(
    conditions: &mut Vec<Expression>,
    left: &[Slot],
    right: &[Slot],
) -> [Vec<Expression>; 2] {
    let mut keys = (Vec::new(), Vec::new());
    conditions.retain(|condition| {
        let pair = hash_key(condition, left, right);
        pair.map(|(left, right)| keys.extend([(left.clone(), right.clone())])).is_none()
    });
    keys.into()
}

pub(super) fn hash_key<'e>(
    condition: &'e Expression,
    left: &[Slot],
    right: &[Slot],
) -> Option<(&'e Expression, &'e Expression)> {
    let (Comparison::Equal, a, b) = condition.as_comparison()? else { return None };
    let splits = |(l, r): &(&Expression, &Expression)| !l.reads_any(right) && !r.reads_any(left);
    [(a, b), (b, a)].into_iter().find(splits).filter(|_| is_movable(condition))
}
