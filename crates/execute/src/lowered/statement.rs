//! Lowers statements and their queries.
//!
//! A node has steps made for each of its possible rows in turn, and its consumer's steps follow each. They jump to
//! the row's end if it turns out not to be there.

use std::mem::{replace, take};
use std::sync::Arc;

use conclave_plan::lowered::{Label, Lookup, Point, PossibleRow, Register, Step};
use conclave_plan::plan::{
    Body, Call, Choices, JoinKind, Method, Modify, Node, Operation, Plan, Scan, Slot, Subquery,
    SubqueryKind, Uses,
};
use conclave_runtime::Bug;
use conclave_types::HashMap;
use conclave_value::{Type, Value};

use super::change::{Manner, Sequel};
use super::routine::Callee;
use super::{Lowering, Lowers, Unfit, require};
use crate::change::Changer;
use crate::executor::Principal;

/// A longer list is better off with the plain way, which fetches its rows in waves.
const LIST_LENGTH_MAX: usize = 8;

/// Lowers what is done with a row that is in its slots, which may be to jump to the label.
pub(super) type Consumer<'c, 'e, 'a> =
    &'c mut dyn FnMut(&mut Lowering<'e, 'a>, Label) -> Lowers<()>;

/// What is known of the statement, or the routine's expression, that is being lowered.
#[derive(Default)]
pub(super) struct Statement {
    /// Where its own slots are, for the row that is being lowered.
    pub slots: HashMap<Slot, Register>,
    pub as_of: Option<Point>,
    /// How many it and the statements around it have set.
    pub point_count: usize,
    pub nesting: usize,
    pub reads_tables: bool,
    /// Its functions may change the tables that it reads.
    pub is_disturbed: bool,
    /// What follows its changes.
    pub sequels: Vec<Sequel>,
    preludes: Vec<Prelude>,
    /// The addresses of its subqueries that have been lowered.
    subqueries: Vec<usize>,
    flags: Vec<Register>,
    /// As many as there were when it began.
    open_jumps: usize,
}

struct Prelude {
    modify: Arc<Modify>,
    manner: Manner,
    /// Once it has been lowered.
    rows: Option<Vec<PossibleRow>>,
}

/// Whether a value of the type `sought` is the very one that a column of the type `stored` has under the same key.
fn stands_for(sought: Type, stored: Type) -> bool {
    let is_text = |base| matches!(base, Type::Text | Type::Varchar);
    (sought.is_integer() && stored.is_integer())
        || (is_text(sought) && is_text(stored))
        || (sought == stored && matches!(stored, Type::Uuid | Type::Date))
}

impl<'e, 'a> Lowering<'e, 'a> {
    pub(super) fn client_statement(&mut self, plan: &Plan) -> Lowers<()> {
        let rows = self.nested(|this| this.plan(plan, usize::MAX))?;
        for row in rows.iter().filter(|_| plan.fields.is_some()) {
            let absent = self.code.label();
            self.code.jump_unless(row.flag, absent);
            self.code.push(Step::Output(row.values[..].into()));
            self.code.place(absent);
        }
        (self.code.lowered.verb, self.code.lowered.count) = match &plan.body {
            Body::Modify(modify) => (modify.outcome(0).verb, Some(self.count(&rows))),
            Body::Call(_) => ("CALL", None),
            _ => {
                // The client would have been sent the rows before one that fails.
                require(
                    rows.len() == 1 || !plan.preludes.is_empty() || !self.may_fail_midway(0, &rows),
                )?;
                ("SELECT", Some(self.count(&rows)))
            }
        };
        Ok(())
    }

    /// Whether the steps of a query, from `start` on, may raise an error for one of its `rows`.
    pub(super) fn may_fail_midway(&self, start: usize, rows: &[PossibleRow]) -> bool {
        use Step::{BeginLocking, ClearFlags, Copy, Evaluate};
        let steps = &self.code.lowered.steps[start..];
        // Keys are worked out before any row is sought.
        let is_early = |it: &&Step| {
            matches!(it, ClearFlags(_) | BeginLocking(_) | Copy { .. } | Evaluate { .. })
        };
        let is_first_certain = rows.first().is_some_and(|it| self.code.is_always_true(it.flag));
        let first = if is_first_certain { 0 } else { steps.iter().take_while(is_early).count() };
        steps[first..].iter().any(|step| match step {
            Step::Evaluate { value, .. } => !value.is_test(),
            Step::Perform { value, .. } => value.as_row_lock().is_none(),
            Step::ClearFlags(_) | Step::CountFlags { .. } | Step::Copy { .. } | Step::Output(_) => {
                false
            }
            Step::SortKeys { .. }
            | Step::BeginLocking(_)
            | Step::Find(..)
            | Step::LockRow { .. }
            | Step::JumpUnless(..) => false,
            _ => true,
        })
    }

    pub(super) fn count(&mut self, rows: &[PossibleRow]) -> Register {
        let to = self.code.allocate(1);
        self.code.push(Step::CountFlags { to, flags: rows.iter().map(|row| row.flag).collect() });
        to
    }

    /// The twin of [`crate::executor::Executor::enter`].
    pub(super) fn using<T>(
        &mut self,
        uses: &Uses,
        lower: impl FnOnce(&mut Self) -> Lowers<T>,
    ) -> Lowers<T> {
        let catalog = self.executor.catalog();
        require(uses.tables.iter().all(|it| !catalog.is_locked_whole(it.storage_id())))?;
        require(uses.rights.forbidden.is_none())?;
        if let Principal::Session = self.executor.authority.principal {
            let needs = &mut self.code.lowered.needs;
            for need in &uses.rights.needs {
                if !needs.iter().any(|it| it.is_same(need)) {
                    needs.push(need.clone());
                }
            }
        } else {
            require(self.executor.rights().cover_all(&uses.rights.needs))?;
        }
        self.statement = Statement {
            as_of: self.scope.as_of,
            point_count: self.scope.point_count,
            nesting: uses.nesting,
            reads_tables: !uses.tables.is_empty(),
            is_disturbed: self.executor.reach().may_disturb(uses),
            open_jumps: self.code.open_jumps,
            ..Statement::default()
        };
        let clearing = self.code.position();
        self.code.push(Step::ClearFlags(Box::default()));
        if uses.locks_rows {
            self.code.lowered.writes = true;
            self.code.push(Step::BeginLocking(uses.locked_tables[..].into()));
        }
        if self.statement.is_disturbed || uses.rereads {
            self.read_as_of_now();
        }
        let result = lower(self)?;
        match take(&mut self.statement.flags) {
            flags if flags.is_empty() => self.code.leave_out(clearing..clearing + 1),
            flags => self.code.lowered.steps[clearing] = Step::ClearFlags(flags.into()),
        }
        Ok(result)
    }

    fn read_as_of_now(&mut self) {
        if self.statement.as_of.is_none() {
            self.statement.as_of = Some(self.set_point());
        }
    }

    pub(super) fn set_point(&mut self) -> Point {
        self.code.push(Step::SetPoint(self.statement.point_count));
        self.statement.point_count += 1;
        self.statement.point_count - 1
    }

    /// Whether every run of the statement gets to the next step.
    fn is_certain(&self) -> bool {
        self.code.open_jumps == self.statement.open_jumps
    }

    /// One that says whether the statement has got here.
    pub(super) fn flag(&mut self) -> Register {
        if self.is_certain() {
            return self.code.constant(Value::Bool(true));
        }
        let flag = self.code.allocate(1);
        self.statement.flags.push(flag);
        self.code.set(flag, Value::Bool(true));
        flag
    }

    /// Returns the rows that it gives or changes. A query stops at `enough`.
    pub(super) fn plan(&mut self, plan: &Plan, enough: usize) -> Lowers<Vec<PossibleRow>> {
        self.using(&plan.uses, |this| {
            let is_interleaved = Changer::new(this.executor).must_interleave(plan);
            // An upsert tells by that point which rows it has written.
            if is_interleaved || plan.modifications().any(|it| it.is_upsert() && !it.is_single) {
                this.read_as_of_now();
            }
            for (position, modify) in plan.preludes.iter().enumerate() {
                let manner = this.manner_of(plan, modify, is_interleaved)?;
                this.statement.preludes.push(Prelude {
                    modify: modify.clone(),
                    manner,
                    rows: None,
                });
                if !is_interleaved && !modify.is_postponed {
                    this.prelude(position)?;
                }
            }
            let rows = match &plan.body {
                Body::Call(call) => {
                    let values = this.called(call, plan.fields.as_ref().map_or(0, Vec::len))?;
                    vec![PossibleRow { flag: this.flag(), values }]
                }
                Body::Modify(modify) => {
                    let manner = this.manner_of(plan, modify, is_interleaved)?;
                    this.modify(modify, manner)?
                }
                Body::Query(query) => {
                    let (mut rows, end) = (Vec::new(), this.code.label());
                    this.node(&query.node, &mut |this, _| {
                        let values = this.registers(&query.outputs)?;
                        rows.push(PossibleRow { flag: this.flag(), values });
                        if enough == 1 {
                            this.code.push(Step::Jump(end));
                        }
                        require(enough == 1 || rows.len() <= enough)
                    })?;
                    this.code.place(end);
                    rows
                }
                _ => return Err(Unfit::Instruction),
            };
            for position in (0..plan.preludes.len()).rev() {
                this.prelude(position)?;
            }
            this.sequels().map(|()| rows)
        })
    }

    /// The rows of a change in `WITH`, which is made here unless it has been.
    fn prelude(&mut self, position: usize) -> Lowers<Vec<PossibleRow>> {
        let Prelude { modify, manner, rows } =
            self.statement.preludes.get(position).ok_or(Unfit::Instruction)?;
        if let Some(rows) = rows {
            return Ok(rows.clone());
        }
        require(self.is_certain())?;
        let rows = self.modify(&modify.clone(), *manner)?;
        Ok(self.statement.preludes[position].rows.insert(rows).clone())
    }

    /// Returns the registers of its result, which has so many columns.
    fn called(&mut self, call: &Call, width: usize) -> Lowers<Vec<Register>> {
        let (first, arguments) = (self.code.allocate(width), self.arguments(&call.arguments)?);
        let (routine, results) = ((call.routine, call.collation), first..first + width);
        self.call(Callee::new(routine, arguments, results.clone(), &self.statement))?;
        Ok(results.collect())
    }

    pub(super) fn subquery(&mut self, subquery: &Subquery, result: Register) -> Lowers<()> {
        // One that is not correlated runs once for the whole statement, or must seem to.
        let address = std::ptr::from_ref(subquery).addr();
        require(
            subquery.is_correlated
                || subquery.is_steady
                || !self.statement.subqueries.contains(&address),
        )?;
        self.statement.subqueries.push(address);
        let (end, mut is_first) = (self.code.label(), true);
        let is_scalar = matches!(subquery.kind, SubqueryKind::Scalar);
        require(is_scalar || matches!(subquery.kind, SubqueryKind::Exists))?;
        self.code.set(result, if is_scalar { Value::Null } else { Value::Bool(false) });
        self.node(&subquery.query.node, &mut |this, _| {
            if is_scalar {
                require(replace(&mut is_first, false))?;
                return this.evaluate(result, &subquery.query.outputs[0]);
            }
            this.code.set(result, Value::Bool(true));
            this.code.push(Step::Jump(end));
            Ok(())
        })?;
        self.code.place(end);
        Ok(())
    }

    /// For the steps of one possible row, which are given the label of their end.
    pub(super) fn row(&mut self, lower: impl FnOnce(&mut Self, Label) -> Lowers<()>) -> Lowers<()> {
        let end = self.code.label();
        self.code.begin_turn();
        lower(self, end).map(|()| self.code.place(end))
    }

    pub(super) fn node(&mut self, node: &Node, consume: Consumer<'_, 'e, 'a>) -> Lowers<()> {
        self.nested(|this| match node {
            Node::Once => this.row(consume),
            Node::Scan(scan) => this.scan(scan, consume),
            Node::Values { rows, slots } if rows.len() <= LIST_LENGTH_MAX => {
                rows.iter().try_for_each(|row| {
                    this.row(|this, absent| {
                        let values = this.registers(row)?;
                        this.statement.slots.extend(slots.clone().zip(values));
                        consume(this, absent)
                    })
                })
            }
            Node::Routine { call, slots } => this.row(|this, absent| {
                let values = this.called(call, slots.len())?;
                this.statement.slots.extend(slots.clone().zip(values));
                consume(this, absent)
            }),
            Node::Prelude { position, slots, .. } => {
                // Of several rows, each would have to be changed only when it is asked for.
                let is_whole = |it: &Prelude| it.rows.is_some() || it.modify.is_single;
                require(this.statement.preludes.get(*position).is_some_and(is_whole))?;
                this.prelude(*position)?.into_iter().try_for_each(|row| {
                    this.row(|this, absent| {
                        this.code.jump_unless(row.flag, absent);
                        this.statement.slots.extend(slots.clone().zip(row.values));
                        consume(this, absent)
                    })
                })
            }
            Node::Filter { input, conditions } => this.node(input, &mut |this, absent| {
                this.jump_unless_all(conditions, absent)?;
                consume(this, absent)
            }),
            Node::Project { input, assignments, .. } => this.node(input, &mut |this, absent| {
                for (slot, value) in assignments {
                    let register = this.register(value)?;
                    this.statement.slots.insert(*slot, register);
                }
                consume(this, absent)
            }),
            Node::Join(join)
                if join.method == Method::Loop && matches!(join.kind, JoinKind::Inner) =>
            {
                this.node(&join.left, &mut |this, _| {
                    this.node(&join.right, &mut |this, absent| {
                        this.jump_unless_all(&join.conditions, absent)?;
                        consume(this, absent)
                    })
                })
            }
            Node::Append(branches) => branches.iter().try_for_each(|it| this.node(it, consume)),
            // It is planned by cost only on a snapshot.
            Node::Adaptive(query) => this.node(&query.by_rules, consume),
            Node::Limit { input, limit }
                if input.is_single()
                    && matches!(limit.count.operation, Operation::Constant(Value::Int(1..)))
                    && matches!(limit.offset.operation, Operation::Constant(Value::Null)) =>
            {
                this.node(input, consume)
            }
            _ => Err(Unfit::Instruction),
        })
    }

    fn scan(&mut self, scan: &Scan, consume: Consumer<'_, 'e, 'a>) -> Lowers<()> {
        require(scan.has_whole_keys() && !scan.skips_locked)?;
        let (table, path, width) = (&scan.table, scan.access.path, scan.table.width());
        let (mut keys, mut wanted) = (vec![Vec::new()], scan.wanted.clone());
        // An index on expressions has none.
        let columns = table.columns_of(path);
        for (position, choices) in scan.access.equal.iter().enumerate() {
            let (values, first) = match choices {
                Choices::One(value) => (std::slice::from_ref(value), self.register(value)?),
                Choices::List(values) if values.len() <= LIST_LENGTH_MAX => {
                    let (first, count) = (self.code.allocate(values.len()), values.len());
                    (first..).zip(values).try_for_each(|(to, value)| self.evaluate(to, value))?;
                    self.code.push(Step::SortKeys {
                        first,
                        count,
                        direction: scan.access.direction,
                    });
                    (&values[..], first)
                }
                _ => return Err(Unfit::Instruction),
            };
            if let Some(&column) = columns.get(position) {
                let stored = table.columns[column].declared.base;
                wanted[column] &= !values.iter().all(|value| stands_for(value.base(), stored));
            }
            let extended = |key: Vec<_>| {
                (first..first + values.len()).map(move |it| [&key[..], &[it]].concat())
            };
            keys = keys.into_iter().flat_map(extended).collect();
        }
        let sees_all =
            self.executor.engine.runtime().planted(Bug("LoweredStatementSeesItsChanges"));
        let as_of = self.statement.as_of.filter(|_| !sees_all);
        keys.into_iter().try_for_each(|key| {
            self.row(|this, absent| {
                let (row, table, wanted) =
                    (this.code.allocate(width), table.clone(), wanted.clone());
                assert!(key.len() == table.key_length(path), "invariant L1: a key lacks a part");
                columns.iter().zip(&key).for_each(|(column, &it)| this.code.copy(row + column, it));
                let (key, intent, columns) =
                    (key.into(), scan.intent, table.stored_columns(&wanted));
                let lookup = Lookup { table, path, key, row, wanted, columns, intent, as_of };
                this.code.push(Step::Find(Box::new(lookup), absent));
                this.statement.slots.extend(scan.row().zip(row..));
                this.jump_unless_all(&scan.filter, absent)?;
                consume(this, absent)
            })
        })
    }
}
