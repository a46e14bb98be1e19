//! One walk through a plan, its routines and its triggers, which notes what they touch.

use std::ops::Range;
use std::sync::Arc;

use conclave_transaction::{Direction, Intent, TreeId};
use conclave_value::{Record, Type, Value, fuel};

use super::known::{Known, as_key, if_found, unknown};
use super::{GUARDS_MAX, Manner, Rows, TOUCHES_MAX, Touch};
use crate::catalog::{Catalog, Need, Object, Path, RoutineId, Table, Trigger};
use crate::plan::{
    Action, Body, Choices, Expression, Modify, Node, Operation, Plan, Query, Scan, Task, Uses,
    effort,
};
use crate::routine::{CursorAction, Destination, Instruction, Program, Target};

const CALLS_MAX: usize = 64;
/// A loop over rows that its query lists is walked for so many of them.
const TURNS_MAX: usize = 4;

/// As much of each value as is known.
type Row = Vec<Expression>;

pub(super) struct Walk<'a> {
    catalog: &'a Catalog,
    pub touches: Vec<Touch>,
    pub conditions: Vec<Expression>,
    /// Those of the conditions that it is within.
    guards: Vec<(usize, bool)>,
    pub needs: Vec<Need>,
    /// Within a `SECURITY DEFINER` routine or a trigger, which the role has not chosen to run.
    is_lent: bool,
    /// Within a loop that is walked several times. Those within that are walked once.
    is_repeated: bool,
    calls: usize,
    /// What the present plan's preludes return.
    returned: Vec<Row>,
    /// Within the query of a loop: which of the rows that it lists is meant, and how many it lists.
    turn: Option<(usize, usize)>,
}

impl<'a> Walk<'a> {
    pub fn new(catalog: &'a Catalog) -> Self {
        let (touches, conditions, guards, needs, returned) = Default::default();
        let (is_lent, is_repeated, calls, turn) = Default::default();
        Self {
            catalog,
            touches,
            conditions,
            guards,
            needs,
            is_lent,
            is_repeated,
            calls,
            returned,
            turn,
        }
    }

    fn note(&mut self, tree: TreeId, key: Vec<Expression>, manner: Manner, intent: Intent) {
        self.add(Touch { tree, key, manner, intent, guards: self.guards.clone(), leads_to: None });
    }

    fn note_tree(&mut self, tree: TreeId, intent: Intent) {
        self.note(tree, Vec::new(), Manner::Anywhere, intent);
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

    /// Returns a row of its result.
    pub fn plan(&mut self, plan: &Plan, known: &mut Known) -> Row {
        self.need(&plan.uses);
        known.truncate(plan.parameters.len());
        self.returned.clear();
        for prelude in &plan.preludes {
            let row = self.modify(prelude, known);
            self.returned.push(row);
        }
        match &plan.body {
            Body::Query(query) => self.query(query, known),
            Body::Modify(modify) => self.modify(modify, known),
            Body::Call(call) => {
                self.call(call.routine, known.values(&call.arguments), false);
                Row::new()
            }
            _ => Row::new(),
        }
    }

    fn query(&mut self, query: &Query, known: &mut Known) -> Row {
        self.node(&query.node, known);
        query.outputs.iter().for_each(|output| self.tasks(output, known));
        known.values(&query.outputs)
    }

    fn tasks(&mut self, expression: &Expression, known: &mut Known) {
        let task =
            if let Operation::Task(task) = &expression.operation { Some(&**task) } else { None };
        if let (Some(&Task::Inlined { first, .. }), [arguments @ .., _]) =
            (task, &expression.operands[..])
        {
            known.set_all(first, known.values(arguments));
        }
        expression.operands.iter().for_each(|operand| self.tasks(operand, known));
        match task {
            Some(Task::Subquery(subquery)) => _ = self.query(&subquery.query, known),
            Some(Task::Routine { id, .. }) => {
                self.call(*id, known.values(&expression.operands), false);
            }
            _ => {}
        }
    }

    /// The one of these that the row at hand has, if that is known.
    fn pick<'l, T>(&mut self, listed: &'l [T]) -> Option<&'l T> {
        match (listed, &mut self.turn) {
            ([only], _) => Some(only),
            (_, Some((turn, count))) => {
                *count = listed.len().max(*count);
                listed.get(*turn)
            }
            (_, None) => None,
        }
    }

    fn node(&mut self, node: &Node, known: &mut Known) {
        node.inputs().into_iter().for_each(|input| self.node(input, known));
        match node {
            Node::Scan(scan) => self.scan(scan, known),
            Node::Spooled { source, slots } => {
                let row = self.query(&source.rows.query, known);
                known.set_all(slots.start, row.into_iter().take(slots.len()));
            }
            Node::Prelude { position, slots, .. } => {
                let row = self.returned.get(*position).into_iter().flatten();
                known.set_all(slots.start, row.take(slots.len()).cloned());
            }
            Node::Values { rows, slots } => {
                if let Some(row) = self.pick(rows) {
                    known.set_all(slots.start, known.values(row));
                }
            }
            Node::Routine { call, .. } => {
                self.call(call.routine, known.values(&call.arguments), false);
            }
            Node::Project { assignments, .. } => {
                assignments.iter().for_each(|(slot, value)| known.set(*slot, known.value(value)));
            }
            _ => {}
        }
    }

    fn scan(&mut self, scan: &Scan, known: &mut Known) {
        let (access, tree) = (&scan.access, scan.table.tree_of(scan.access.path));
        for choices in &access.equal {
            if let Choices::One(value) | Choices::Subquery(value, _) = choices {
                self.tasks(value, known);
            }
        }
        if access.path != Path::Primary {
            self.note_tree(scan.table.tree_of(Path::Primary), scan.intent);
        }
        let Some(keys) = self.equal_keys(scan, known) else {
            return self.note_tree(tree, scan.intent);
        };
        let backward = access.direction == Direction::Backward && !scan.has_whole_keys();
        let start = if backward { &access.upper } else { &access.lower };
        let limit = scan.enough.as_ref().and_then(|limit| known.key(&limit.count));
        let manner = match scan.has_whole_keys() {
            true => Manner::LookUp,
            false => Manner::Scan { equal: access.equal.len(), direction: access.direction, limit },
        };
        for mut key in keys {
            key.extend(start.as_ref().and_then(|(value, _)| known.key(value)));
            // A scan of a whole table belongs on a snapshot, wherever its first page is. But the head
            // of a queue is a place like any other.
            if !key.is_empty() || (scan.enough.is_some() && scan.intent == Intent::Write) {
                let (manner, intent, guards) = (manner.clone(), scan.intent, self.guards.clone());
                let leads_to = (access.path != Path::Primary).then(|| Rows(scan.table.clone()));
                self.add(Touch { tree, key, manner, intent, guards, leads_to });
            } else if scan.enough.is_some() || scan.intent == Intent::Write {
                self.note_tree(tree, scan.intent);
            } else {
                self.note(tree, key, Manner::Everywhere, Intent::Read);
            }
        }
    }

    /// The beginnings of the keys that it reads, if all are known.
    fn equal_keys(&mut self, scan: &Scan, known: &mut Known) -> Option<Vec<Row>> {
        let mut keys = vec![Vec::new()];
        for (at, choices) in scan.access.equal.iter().enumerate() {
            let values = match choices {
                Choices::One(value) => std::slice::from_ref(value),
                Choices::List(values) if values.len() * keys.len() <= TOUCHES_MAX => values,
                _ => return None,
            };
            let values = values.iter().map(|it| known.key(it)).collect::<Option<Vec<_>>>()?;
            if let Some(column) = scan.table.columns_of(scan.access.path).get(at)
                && let Some(value) = self.pick(&values)
            {
                known.set(scan.base + column, value.clone());
            }
            let extend = |key: Vec<_>| {
                values.iter().map(move |v| [&key[..], std::slice::from_ref(v)].concat())
            };
            keys = keys.into_iter().flat_map(extend).collect();
        }
        Some(keys)
    }

    /// Returns a row of those that it returns.
    fn modify(&mut self, modify: &Modify, known: &mut Known) -> Row {
        self.node(&modify.source, known);
        let (table, old) = (&modify.table, modify.old);
        let old = Row::from_iter((old..old + table.width()).map(|slot| known.get(slot)));
        match (&modify.action, &modify.source) {
            (Action::Insert { values, .. }, Node::Values { rows, slots }) => {
                for row in rows.iter().take(TOUCHES_MAX) {
                    known.set_all(slots.start, known.values(row));
                    self.insert(modify, known.values(values), known);
                }
            }
            (Action::Insert { values, .. }, _) => self.insert(modify, known.values(values), known),
            (Action::Update { assignments, .. }, _) => {
                let mut new = old.clone();
                assignments.iter().for_each(|(column, value)| new[*column] = known.value(value));
                self.fire(modify, "UPDATE", Some(&old), Some(&mut new));
                known.set_all(modify.new, new);
            }
            (Action::Delete { .. }, _) => self.fire(modify, "DELETE", Some(&old), None),
        }
        // An entry that moves leaves a place which only the row tells.
        let (is_deleted, assigned) =
            (matches!(modify.action, Action::Delete { .. }), modify.events().1);
        let is_rekeyed = is_deleted || assigned.iter().any(|it| table.key.contains(&it.0));
        for index in &table.indexes {
            if is_rekeyed || assigned.iter().any(|it| index.reads(it.0)) {
                self.note_tree(index.tree, Intent::Write);
            }
        }
        known.values(&modify.returning)
    }

    fn insert(&mut self, modify: &Modify, mut row: Row, known: &mut Known) {
        let table = &modify.table;
        self.fire(modify, "INSERT", None, Some(&mut row));
        let prefix = |columns: &[usize]| -> Vec<_> {
            columns.iter().map_while(|&column| as_key(&row[column])).collect()
        };
        // Many rows make a batch, which is better worked out at its origin.
        let note_tree = |walk: &mut Self, tree, intent| {
            if modify.is_single {
                walk.note_tree(tree, intent);
            }
        };
        for path in table.paths() {
            let mut columns = table.columns_of(path).to_vec();
            if path != Path::Primary && !table.is_unique(path) {
                columns.extend(&table.key);
            }
            let is_plain = table.index(path).is_none_or(|it| it.is_plain());
            let key = if is_plain { prefix(&columns) } else { Vec::new() };
            let manner = match (table.is_unique(path), key.len() == columns.len()) {
                (true, true) => Manner::LookUp,
                (true, false) => Manner::Append,
                (false, _) => Manner::Blind,
            };
            match key.is_empty() {
                true => note_tree(self, table.tree_of(path), Intent::Write),
                false => self.note(table.tree_of(path), key, manner, Intent::Write),
            }
        }
        for foreign_key in &table.foreign_keys {
            let key = prefix(&foreign_key.columns);
            if let Ok(parent) = self.catalog.table(&foreign_key.parent)
                && let Some(path) = parent.unique_path_on(&foreign_key.parent_columns)
            {
                match key.len() == foreign_key.columns.len() {
                    true => self.note(parent.tree_of(path), key, Manner::LookUp, Intent::Read),
                    false => note_tree(self, parent.tree_of(path), Intent::Read),
                }
            }
        }
        // The row that is in the way of an upsert shares only a key with the new one.
        if let Action::Insert { on_conflict: Some(clause), .. } = &modify.action
            && modify.is_upsert()
        {
            let is_shared =
                |column| clause.arbiters.iter().all(|&it| table.columns_of(it).contains(&column));
            (0..row.len()).filter(|&it| !is_shared(it)).for_each(|it| row[it] = unknown());
        }
        known.set_all(modify.new, row);
    }

    /// Walks the triggers of one row, whose conditions are taken to hold. They may alter the `new` one.
    fn fire(&mut self, modify: &Modify, event: &str, old: Option<&Row>, mut new: Option<&mut Row>) {
        let fires = |it: &&Trigger| {
            it.events.iter().any(|own| own == event)
                && (event != "UPDATE" || it.columns.is_empty() || modify.assigns(&it.columns))
        };
        let (table, mut triggers) =
            (&modify.table, Vec::from_iter(modify.triggers().filter(fires)));
        triggers.sort_by_key(|it| !it.is_before);
        for trigger in triggers {
            let record = |row: Option<&Row>| match row {
                Some(row) if trigger.is_for_each_row => record_of(table, row),
                _ => unknown(),
            };
            let event = Expression::constant(Value::text(event), Type::Text);
            let arguments = vec![record(new.as_deref()), record(old), event];
            let altered = self.call(trigger.routine(), arguments, true).get(0);
            if let Some(new) = new.as_mut().filter(|_| trigger.is_before && trigger.is_for_each_row)
            {
                let is_row = matches!(altered.operation, Operation::Row(_));
                let mut fields = altered.operands.into_iter().filter(|_| is_row);
                for (column, _) in table.live_columns() {
                    new[column] = fields.next().unwrap_or_else(unknown);
                }
            }
        }
    }

    /// Returns what is known of the routine's variables at its end.
    fn call(&mut self, routine: RoutineId, arguments: Row, is_trigger: bool) -> Known {
        self.calls += 1;
        let program = (self.calls <= CALLS_MAX).then(|| self.catalog.program(routine).ok());
        let Some(program) = program.flatten() else { return Known::default() };
        let (view, mut own) = (program.view_for_callees(self.catalog), Known::of(arguments));
        let mut inner = Walk {
            touches: std::mem::take(&mut self.touches),
            conditions: std::mem::take(&mut self.conditions),
            guards: self.guards.clone(),
            needs: std::mem::take(&mut self.needs),
            is_lent: self.is_lent || is_trigger || program.is_security_definer(),
            is_repeated: self.is_repeated,
            calls: self.calls,
            ..Walk::new(view.as_ref().unwrap_or(self.catalog))
        };
        program.uses.iter().flatten().for_each(|uses| inner.need(uses));
        inner.instructions(&program, 0..program.instructions.len(), &mut own);
        (self.touches, self.needs, self.calls) = (inner.touches, inner.needs, inner.calls);
        self.conditions = inner.conditions;
        own
    }

    fn instructions(&mut self, program: &Program, range: Range<usize>, known: &mut Known) {
        let (mut position, mut opened) = (range.start, Vec::new());
        while position < range.end && fuel::note(effort::PART_FUEL * known.len()) {
            let instruction = &program.instructions[position];
            position += 1;
            match instruction {
                Instruction::Assign(slot, value) => {
                    self.tasks(value, known);
                    known.set(*slot, known.value(value));
                }
                Instruction::Run { plan, into, strict } => {
                    let row = self.plan(plan, &mut known.clone());
                    let row = row.into_iter().map(|it| if *strict { it } else { if_found(it) });
                    fill(into.as_deref().unwrap_or_default(), &Known::of(row), known);
                    forget_outcome(program, known);
                }
                Instruction::Open { plan, .. } => {
                    opened = self.rows_of_loop(plan, known);
                    forget_outcome(program, known);
                }
                Instruction::Fetch { into, exit, .. } => {
                    forget_outcome(program, known);
                    if (position..=range.end).contains(exit) {
                        self.turns(program, position..*exit, (into, &opened), known);
                        position = *exit;
                    }
                    fill(into, &Known::default(), known);
                    opened.clear();
                }
                Instruction::Execute(dynamic) => {
                    forget(&dynamic.into, known);
                    forget_outcome(program, known);
                }
                Instruction::Cursor(_, action) => {
                    if let CursorAction::Fetch { into, found, .. } = &**action {
                        forget(into, known);
                        known.set(*found, unknown());
                    }
                }
                Instruction::Diagnose(_, _, into) => fill(into, &Known::default(), known),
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

    /// One for each of the rows that it lists, as `VALUES` and `IN` do, or else one for all.
    fn rows_of_loop(&mut self, plan: &Plan, known: &Known) -> Vec<Row> {
        let (mut rows, mut count) = (Vec::new(), 1);
        while rows.len() < count.min(TURNS_MAX) {
            self.turn = (!self.is_repeated).then_some((rows.len(), 1));
            rows.push(self.plan(plan, &mut known.clone()));
            count = self.turn.take().map_or(1, |it| it.1);
        }
        rows
    }

    fn turns(
        &mut self,
        program: &Program,
        body: Range<usize>,
        (into, rows): (&[Target], &[Row]),
        known: &mut Known,
    ) {
        let was_repeated = self.is_repeated;
        self.is_repeated |= rows.len() > 1;
        for turn in 0..rows.len().max(1) {
            fill(into, &Known::of(rows.get(turn).into_iter().flatten().cloned()), known);
            self.instructions(program, body.clone(), known);
        }
        self.is_repeated = was_repeated;
    }

    /// Walks what `condition` guards, and its `ELSE` if it has one. Returns where they end.
    fn branches(
        &mut self,
        program: &Program,
        condition: &Expression,
        then: Range<usize>,
        limit: usize,
        known: &mut Known,
    ) -> usize {
        let end = match program.instructions[then.clone()].last() {
            Some(&Instruction::Jump(end)) if (then.end..=limit).contains(&end) => end,
            _ => then.end,
        };
        let guard = known.condition(condition);
        let number = guard.as_ref().and_then(|guard| self.number_of(guard));
        let mut outcomes = [known.clone(), known.clone()];
        let ranges = [(then.clone(), true), (then.end..end, false)];
        for ((range, truth), known) in ranges.into_iter().zip(&mut outcomes) {
            let depth = self.guards.len();
            self.guards.extend(number.map(|number| (number, truth)));
            self.instructions(program, range, known);
            self.guards.truncate(depth);
        }
        *known = Known::merged(guard.as_ref(), outcomes);
        end
    }
}

fn record_of(table: &Arc<Table>, row: &Row) -> Expression {
    let names = Record::names(table.live_columns().map(|(_, it)| it.name.as_str()));
    let fields = table.live_columns().map(|(column, _)| row[column].clone()).collect();
    let base = Object::Table(table.clone()).own_type().expect("a table has a type");
    Expression::new(Operation::Row(names), fields, base)
}

fn fill(targets: &[Target], row: &Known, known: &mut Known) {
    for Target { slot, field, value } in targets {
        match *field {
            Some((_, position)) => known.set_field(*slot, position, row.value(value)),
            None => known.set(*slot, row.value(value)),
        }
    }
}

/// Every read of a record goes by its first slot.
fn forget(destination: &Destination, known: &mut Known) {
    match destination {
        Destination::Scalars(all) => all.iter().for_each(|it| known.set(it.slot, unknown())),
        Destination::Record(slot) => known.set(*slot, unknown()),
    }
}

/// `FOUND` and the row count.
fn forget_outcome(program: &Program, known: &mut Known) {
    known.set_all(program.found, [unknown(), unknown()]);
}
