//! Predicts, from a statement's parameters alone, which rows it will touch.
//!
//! That is what lets a transaction fetch all its pages in one wave, or be sent to the instance that
//! has them. The plan is walked once, through the routines that it calls, with each slot standing
//! for an expression of the parameters if it is known to be one. What remains for each execution is
//! to evaluate and encode a few keys. The result is only a hint, so loops are walked once, and what
//! is not understood is left out.

use conclave_transaction::{AccessSet, Direction, Indexed, Intent, KEY_LENGTH_MAX, RowAge, TreeId};
use conclave_value::fuel::Ration;
use conclave_value::{Context, Value, fuel, key};

use super::*;
use crate::catalog::{Rights, SchemaVersion};
use crate::routine::{Instruction, Program};

const TOUCHES_MAX: usize = 64;
/// The most rows of a scan that are read ahead of it.
const ROWS_MAX: usize = 100;
/// Further conditions are taken to hold.
const GUARDS_MAX: usize = 32;
const CALLS_MAX: usize = 64;
/// In parts. A variable whose value is a larger expression of the parameters counts as unknown.
const EXPRESSION_SIZE_MAX: usize = 32;

pub(super) struct Prediction {
    version: SchemaVersion,
    touches: Vec<Touch>,
    guards: Vec<Expression>,
    /// What several keys or guards need. These have the slots after the parameters'.
    common: Vec<Expression>,
    /// Those of the statement, and of the routines that run with its role's rights.
    needs: Vec<Need>,
}

#[derive(Clone, PartialEq)]
struct Touch {
    tree: TreeId,
    key: Vec<Expression>,
    manner: Manner,
    intent: Intent,
    /// It happens only if each of these guards has the truth that is given.
    guards: Vec<(usize, bool)>,
    leads_to: Option<Rows>,
}

/// The table whose rows are read through the index of a touch.
#[derive(Clone)]
struct Rows(Arc<Table>);

/// An index has only one table.
impl PartialEq for Rows {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Indexed for Table {
    fn row_of<'a>(
        &self,
        index: TreeId,
        (key, stored): (&'a [u8], &'a [u8]),
    ) -> Option<(TreeId, &'a [u8])> {
        let place = (0..self.indexes.len()).find(|&at| self.tree_of(Path::Index(at)) == index)?;
        let value = if self.retention.is_some() { RowAge::split(stored)?.0 } else { stored };
        let key = self.row_key_in(&self.indexes[place], key, value).ok()?;
        Some((self.tree_for(key), key))
    }
}

impl Touch {
    /// Whether it writes the row whenever the other, such as a foreign key's, reads it.
    fn covers(&self, other: &Self) -> bool {
        (self.intent, other.intent) == (Intent::Write, Intent::Read)
            && (self.tree, &self.manner, &self.key) == (other.tree, &other.manner, &other.key)
            && other.guards.starts_with(&self.guards)
    }
}

/// What is done at a touch's key.
#[derive(Clone, PartialEq)]
enum Manner {
    LookUp,
    /// An insert whose key begins so, and is checked for being free.
    Append,
    /// An insert that is not checked.
    Blind,
    /// The first `equal` parts of the key are those of every row, and a further one is where it starts.
    Scan {
        equal: usize,
        direction: Direction,
        limit: Option<Expression>,
    },
}

impl Plan {
    fn prediction(&self, catalog: &Catalog) -> Prediction {
        let parameters = self.parameters.iter().enumerate();
        let mut known: Known =
            parameters.map(|(at, &base)| Some(Expression::slot(at, base))).collect();
        let (touches, conditions, guards, needs) = Default::default();
        let mut walk =
            Walk { catalog, touches, conditions, guards, needs, is_lent: false, calls: 0 };
        walk.plan(self, &mut known);
        let all = walk.touches.clone();
        walk.touches.retain(|touch| !all.iter().any(|other| other.covers(touch)));
        let keys = walk.touches.iter_mut().flat_map(|touch| &mut touch.key);
        let mut all = Vec::from_iter(keys.chain(&mut walk.conditions));
        Prediction {
            common: common::extract(&mut all, self.parameters.len()),
            version: catalog.version,
            touches: walk.touches,
            guards: walk.conditions,
            needs: walk.needs,
        }
    }

    /// Adds to `access_set`. `catalog` must be committed, and one that the plan is for. Returns false,
    /// having evaluated and added nothing, if the statement may need more than these `rights`, or if
    /// its routines take too long to look through.
    pub fn predict(
        &self,
        (catalog, rights): (&Catalog, Rights),
        arguments: &[Value],
        context: &Context,
        buffer: &mut Vec<u8>,
        access_set: &mut AccessSet,
    ) -> bool {
        let (kept, fresh);
        kept = self.prediction.load();
        let Prediction { touches, guards, common, needs, .. } = match kept.as_deref() {
            Some(prediction) if prediction.version == catalog.version => prediction,
            _ => {
                let made = fuel::within(effort::COMPILING_FUEL, || self.prediction(catalog));
                let Some(made) = made else { return false };
                fresh = Arc::new(made);
                self.prediction.store(Some(fresh.clone()));
                &*fresh
            }
        };
        if !rights.cover_all(needs) || self.uses.rights.forbidden.is_some() {
            return false;
        }
        let ration = Ration::new(effort::PREDICTING_FUEL);
        let evaluate_in = |it: &Expression, slots: &[Value]| match it.integer(slots) {
            Some(integer) => Some(Value::Int(integer)),
            None => ration.run(|| it.evaluate(slots, context))?.ok(),
        };
        let arguments = &*common::extend(arguments, (self.parameters.len(), common), evaluate_in);
        let evaluate = |it: &Expression| evaluate_in(it, arguments);
        // Many touches share a few guards.
        let mut truths = [None; GUARDS_MAX];
        let mut holds = |&(guard, truth): &(usize, bool)| {
            let found = truths[guard]
                .get_or_insert_with(|| evaluate(&guards[guard]).map(|it| it.is_true()));
            *found == Some(truth)
        };
        'touches: for touch in touches.iter().filter(|touch| touch.guards.iter().all(&mut holds)) {
            buffer.clear();
            let mut prefix_length = 0;
            for (position, part) in touch.key.iter().enumerate() {
                match part.as_slot().map(|slot| &arguments[slot]) {
                    Some(Value::Null) if part.as_slot() >= Some(self.parameters.len()) => {
                        continue 'touches;
                    }
                    Some(value) if value.memory_size() <= KEY_LENGTH_MAX => {
                        key::encode(value, buffer)
                    }
                    _ if evaluate(part)
                        .and_then(|it| ration.run(|| key::encode(&it, buffer)))
                        .is_some() => {}
                    _ => continue 'touches,
                }
                if matches!(touch.manner, Manner::Scan { equal, .. } if position < equal) {
                    prefix_length = buffer.len();
                }
            }
            if buffer.len() > KEY_LENGTH_MAX {
                continue;
            }
            if let Some(Rows(table)) = &touch.leads_to {
                access_set.follow(touch.tree, table.clone());
            }
            match &touch.manner {
                Manner::LookUp => access_set.add_key(touch.tree, buffer, touch.intent),
                Manner::Append => access_set.add_append(touch.tree, buffer),
                Manner::Blind => access_set.add_blind_write(touch.tree, buffer),
                Manner::Scan { direction, limit, .. } => {
                    let prefix = &buffer[..prefix_length];
                    let limit = match limit.as_ref().and_then(evaluate) {
                        Some(Value::Int(count)) => count.clamp(1, ROWS_MAX as i64) as usize,
                        _ => ROWS_MAX,
                    };
                    let manner = (*direction, limit);
                    access_set.add_scan(touch.tree, (prefix, buffer), manner, touch.intent);
                }
            }
        }
        true
    }
}

/// For each slot, its value as an expression of the statement's parameters.
type Known = Vec<Option<Expression>>;

fn resolve(expression: &Expression, known: &Known) -> Option<Expression> {
    fn size(expression: &Expression) -> usize {
        1 + expression.operands.iter().map(size).sum::<usize>()
    }
    let resolved = expression.substitute(&|slot, _| known.get(slot)?.clone());
    resolved.filter(|resolved| size(resolved) <= EXPRESSION_SIZE_MAX)
}

fn learn(known: &mut Known, slot: Slot, value: Option<Expression>) {
    if known.len() <= slot {
        known.resize(slot + 1, None);
    }
    known[slot] = value;
}

struct Walk<'a> {
    catalog: &'a Catalog,
    touches: Vec<Touch>,
    conditions: Vec<Expression>,
    /// Those of the conditions that it is within.
    guards: Vec<(usize, bool)>,
    needs: Vec<Need>,
    /// Within a `SECURITY DEFINER` routine.
    is_lent: bool,
    calls: usize,
}

impl Walk<'_> {
    fn note(&mut self, tree: TreeId, key: Vec<Expression>, manner: Manner, intent: Intent) {
        self.add(Touch { tree, key, manner, intent, guards: self.guards.clone(), leads_to: None });
    }

    fn add(&mut self, mut touch: Touch) {
        // What both branches of a condition touch does not depend on it.
        while let Some(last) = touch.guards.last_mut() {
            last.1 = !last.1;
            let twin = self.touches.iter().position(|other| *other == touch);
            let (guard, truth) = touch.guards.pop().expect("it was just seen");
            let Some(twin) = twin else {
                touch.guards.push((guard, !truth));
                break;
            };
            self.touches.remove(twin);
        }
        if !self.touches.contains(&touch) && self.touches.len() < TOUCHES_MAX {
            self.touches.push(touch);
        }
    }

    fn number_of(&mut self, condition: &Expression) -> Option<usize> {
        if !self.conditions.contains(condition) && self.conditions.len() < GUARDS_MAX {
            self.conditions.push(condition.clone());
        }
        self.conditions.iter().position(|known| known == condition)
    }

    fn need(&mut self, uses: &Uses) {
        if !self.is_lent {
            self.needs.extend_from_slice(&uses.rights.needs);
        }
    }

    fn plan(&mut self, plan: &Plan, known: &mut Known) {
        self.need(&plan.uses);
        known.truncate(plan.parameters.len());
        for prelude in &plan.preludes {
            self.modify(prelude, known);
        }
        match &plan.body {
            Body::Query(query) => self.query(query, known),
            Body::Modify(modify) => self.modify(modify, known),
            Body::Call(call) => self.call(call.routine, &call.arguments, known),
            _ => {}
        }
    }

    fn query(&mut self, query: &Query, known: &mut Known) {
        self.node(&query.node, known);
        query.outputs.iter().for_each(|output| self.tasks(output, known));
    }

    fn tasks(&mut self, expression: &Expression, known: &mut Known) {
        expression.operands.iter().for_each(|operand| self.tasks(operand, known));
        if let Operation::Task(task) = &expression.operation {
            match &**task {
                Task::Subquery(subquery) => self.query(&subquery.query, known),
                Task::Routine { id, .. } => self.call(*id, &expression.operands, known),
                Task::Identity
                | Task::Inlined { .. }
                | Task::Fold { .. }
                | Task::IsUnchanged(_)
                | Task::Builtin(_)
                | Task::System(_)
                | Task::LockRow(_)
                | Task::Size(_) => {}
            }
        }
    }

    fn node(&mut self, node: &Node, known: &mut Known) {
        node.inputs().into_iter().for_each(|input| self.node(input, known));
        match node {
            Node::Scan(scan) => self.scan(scan, known),
            Node::Spooled { source, slots } => {
                self.query(&source.rows.query, known);
                for (slot, value) in slots.clone().zip(&source.rows.query.outputs) {
                    let resolved = resolve(value, known);
                    learn(known, slot, resolved);
                }
            }
            Node::Routine { call, .. } => self.call(call.routine, &call.arguments, known),
            Node::Project { assignments, .. } => {
                for (slot, value) in assignments {
                    let resolved = resolve(value, known);
                    learn(known, *slot, resolved);
                }
            }
            _ => {}
        }
    }

    fn scan(&mut self, scan: &Scan, known: &mut Known) {
        let (access, tree) = (&scan.access, scan.table.tree_of(scan.access.path));
        for choices in &access.equal {
            if let Choices::One(value) | Choices::Subquery(value) = choices {
                self.tasks(value, known);
            }
        }
        let mut keys = vec![Vec::new()];
        for (at, choices) in access.equal.iter().enumerate() {
            let values = match choices {
                Choices::One(value) => std::slice::from_ref(value),
                Choices::List(values) if values.len() <= TOUCHES_MAX => values,
                _ => return,
            };
            let resolved = values.iter().map(|value| resolve(value, known));
            let Some(values) = resolved.collect::<Option<Vec<_>>>() else { return };
            if let ([value], Some(column)) =
                (&values[..], scan.table.columns_of(access.path).get(at))
            {
                learn(known, scan.base + column, Some(value.clone()));
            }
            let extend = |key: Vec<_>| {
                values.iter().map(move |v| [&key[..], std::slice::from_ref(v)].concat())
            };
            keys = keys.into_iter().flat_map(extend).collect();
        }
        let backward = access.direction == Direction::Backward && !scan.has_whole_keys();
        let start = if backward { &access.upper } else { &access.lower };
        let limit = scan.enough.as_ref().and_then(|limit| resolve(&limit.count, known));
        let manner = match scan.has_whole_keys() {
            true => Manner::LookUp,
            false => Manner::Scan { equal: access.equal.len(), direction: access.direction, limit },
        };
        for mut key in keys {
            key.extend(start.as_ref().and_then(|(value, _)| resolve(value, known)));
            // A scan of a whole table belongs on a snapshot, wherever its first page is. But the head
            // of a queue is a place like any other.
            if !key.is_empty() || (scan.enough.is_some() && scan.intent == Intent::Write) {
                let (manner, intent, guards) = (manner.clone(), scan.intent, self.guards.clone());
                let leads_to = (access.path != Path::Primary).then(|| Rows(scan.table.clone()));
                self.add(Touch { tree, key, manner, intent, guards, leads_to });
            }
        }
    }

    fn modify(&mut self, modify: &Modify, known: &mut Known) {
        self.node(&modify.source, known);
        match (&modify.action, &modify.source) {
            (Action::Insert { values, .. }, Node::Values { rows, slots }) => {
                for row in rows.iter().take(TOUCHES_MAX) {
                    for (slot, value) in slots.clone().zip(row) {
                        let resolved = resolve(value, known);
                        learn(known, slot, resolved);
                    }
                    self.insert(&modify.table, values, known);
                }
            }
            (Action::Insert { values, .. }, _) => self.insert(&modify.table, values, known),
            _ => {}
        }
    }

    fn insert(&mut self, table: &Table, values: &[Expression], known: &Known) {
        let prefix = |columns: &[usize]| -> Vec<_> {
            columns.iter().map_while(|&column| resolve(&values[column], known)).collect()
        };
        for path in table.plain_paths() {
            let mut columns = table.columns_of(path).to_vec();
            if path != Path::Primary && !table.is_unique(path) {
                columns.extend(&table.key);
            }
            let key = prefix(&columns);
            let manner = match (table.is_unique(path), key.len() == columns.len()) {
                (true, true) => Manner::LookUp,
                (true, false) => Manner::Append,
                (false, _) => Manner::Blind,
            };
            if !key.is_empty() {
                self.note(table.tree_of(path), key, manner, Intent::Write);
            }
        }
        for foreign_key in &table.foreign_keys {
            let key = prefix(&foreign_key.columns);
            if let Ok(parent) = self.catalog.table(&foreign_key.parent)
                && let Some(path) = parent.unique_path_on(&foreign_key.parent_columns)
                && key.len() == foreign_key.columns.len()
            {
                self.note(parent.tree_of(path), key, Manner::LookUp, Intent::Read);
            }
        }
    }

    fn call(&mut self, routine: RoutineId, arguments: &[Expression], known: &Known) {
        self.calls += 1;
        if self.calls <= CALLS_MAX
            && let Ok(program) = self.catalog.program(routine)
        {
            let mut own = arguments.iter().map(|argument| resolve(argument, known)).collect();
            let view = program.view_for_callees(self.catalog);
            let mut inner = Walk {
                catalog: view.as_ref().unwrap_or(self.catalog),
                touches: std::mem::take(&mut self.touches),
                conditions: std::mem::take(&mut self.conditions),
                guards: self.guards.clone(),
                needs: std::mem::take(&mut self.needs),
                is_lent: self.is_lent || program.is_security_definer(),
                calls: self.calls,
            };
            program.uses.iter().flatten().for_each(|uses| inner.need(uses));
            inner.instructions(&program, 0..program.instructions.len(), &mut own);
            (self.touches, self.needs, self.calls) = (inner.touches, inner.needs, inner.calls);
            self.conditions = inner.conditions;
        }
    }

    fn instructions(
        &mut self,
        program: &Program,
        range: std::ops::Range<usize>,
        known: &mut Known,
    ) {
        let mut position = range.start;
        while position < range.end && fuel::note(effort::PART_FUEL * known.len()) {
            let instruction = &program.instructions[position];
            position += 1;
            match instruction {
                Instruction::Assign(slot, value) => {
                    self.tasks(value, known);
                    let resolved = resolve(value, known);
                    learn(known, *slot, resolved);
                }
                Instruction::Run { plan, into, .. } => {
                    self.plan(plan, &mut known.clone());
                    into.iter().flatten().for_each(|target| learn(known, target.slot, None));
                }
                Instruction::Open { plan, .. } => self.plan(plan, &mut known.clone()),
                Instruction::Fetch { into, .. } => {
                    into.iter().for_each(|target| learn(known, target.slot, None));
                }
                Instruction::JumpUnless(condition, target)
                    if (position..=range.end).contains(target) =>
                {
                    self.tasks(condition, known);
                    position =
                        self.branches(program, condition, position..*target, range.end, known);
                }
                _ => {}
            }
        }
    }

    /// Walks what `condition` guards, and its `ELSE` if it has one. Returns where they end.
    fn branches(
        &mut self,
        program: &Program,
        condition: &Expression,
        then: std::ops::Range<usize>,
        limit: usize,
        known: &mut Known,
    ) -> usize {
        let end = match program.instructions[then.clone()].last() {
            Some(&Instruction::Jump(end)) if (then.end..=limit).contains(&end) => end,
            _ => then.end,
        };
        let guard = resolve(condition, known);
        let number = guard.as_ref().and_then(|guard| self.number_of(guard));
        let mut outcomes = [known.clone(), known.clone()];
        let ranges = [(then.clone(), true), (then.end..end, false)];
        for ((range, truth), known) in ranges.into_iter().zip(&mut outcomes) {
            let depth = self.guards.len();
            self.guards.extend(number.map(|number| (number, truth)));
            self.instructions(program, range, known);
            self.guards.truncate(depth);
        }
        let [if_true, if_false] = outcomes;
        let merge = |values| match values {
            (a, b) if a == b => a,
            (Some::<Expression>(a), Some(b)) => {
                let declared = a.declared;
                Some(Expression::new(Operation::Case, vec![guard.clone()?, a, b], declared))
            }
            _ => None,
        };
        *known = if_true.into_iter().zip(if_false).map(merge).collect();
        end
    }
}
