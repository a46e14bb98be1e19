//! Binds queries.

use std::mem::take;
use std::ops::Range;

use conclave_syntax::ast;
use conclave_syntax::ast::{Distinct, ExprKind, QueryBody, SelectItem, SetOperator};
use conclave_value::{Result, Type, Value};

use super::Binder;
use super::grouping_sets::GroupingSets;
use super::locks::LockMark;
use super::scope::{BoundWindow, Name, Names, Scope};
use super::sources::Sources;
use crate::plan::*;
use crate::stop::{fail, unsupported};

/// For the lists in which each entry is looked for among the others, by a binder that cannot pause.
pub(super) fn limit_list(length: usize) -> Result<()> {
    const COLUMNS_MAX: usize = 1664;
    if length > COLUMNS_MAX {
        fail!(TOO_MANY_COLUMNS, "target lists can have at most {COLUMNS_MAX} entries");
    }
    Ok(())
}

const LATERAL: JoinShape = JoinShape { is_lateral: true, is_outer: false };

/// Whether a later call could tell that it has been worked out once more.
fn has_effect(output: &Expression) -> bool {
    output.any(&|part| match &part.operation {
        Operation::Task(task) => match **task {
            Task::Builtin(Builtin::Random | Builtin::RandomUuid | Builtin::Clock) => false,
            _ => !part.is_steady(),
        },
        _ => false,
    })
}

/// Whether it is a call, under casts or not.
fn is_call(expr: &ast::Expr) -> bool {
    match &expr.kind {
        ExprKind::Cast(inner, _) => is_call(inner),
        kind => matches!(kind, ExprKind::Function(_)),
    }
}

/// A query in the making: its rows, and what is computed from each.
struct Selection {
    node: Node,
    /// The result's columns, and after them the values that only the order needs.
    outputs: Vec<Expression>,
    /// Of the result's columns only.
    names: Vec<String>,
    sources: Sources,
    order: Vec<Ordering>,
    /// The outputs whose values each row must be the first to have.
    distinct: Option<Vec<usize>>,
    /// What its `FROM` clause provides.
    input: Names,
}

impl Selection {
    fn new(node: Node, outputs: Vec<Expression>, names: Vec<String>) -> Self {
        let (sources, order, distinct, input) = Default::default();
        Self { node, outputs, names, sources, order, distinct, input }
    }
}

#[derive(Clone, Copy)]
struct Ordering {
    output: usize,
    descending: bool,
    nulls_first: bool,
}

impl Ordering {
    fn key(self, outputs: &[Expression]) -> SortKey {
        let Self { output, descending, nulls_first } = self;
        SortKey { expression: outputs[output].clone(), descending, nulls_first }
    }
}

impl Binder<'_> {
    /// Returns also the names of the outputs. An output's type may still be unknown.
    pub(super) fn query(&mut self, query: &ast::Query) -> Result<(Query, Vec<String>)> {
        self.sourced_query(query).map(|(query, names, _)| (query, names))
    }

    /// [`Self::query`], for outputs that may reach the client as they are.
    pub(super) fn sourced_query(
        &mut self,
        query: &ast::Query,
    ) -> Result<(Query, Vec<String>, Sources)> {
        self.count_relation()?;
        let (is_loop, inherited) = (take(&mut self.is_loop), self.locks.inherited.take());
        let is_locked_by_reader = inherited.is_some()
            && (query.locking.is_none() && query.with.is_none() && query.order_by.is_empty())
            && (query.limit.is_none() && query.offset.is_none());
        let locking = super::locks::combined(query.locking.as_ref(), inherited)?;
        let locking = locking.as_ref();
        let bind = |binder: &mut Self| {
            let (mark, volatile_count) = (binder.lock_mark(), binder.volatile_count);
            let selection = match &query.body {
                QueryBody::Select(select) => binder.select(select, query, locking, is_loop)?,
                _ if query.locking.is_some() => unsupported!("FOR UPDATE on this kind of query"),
                QueryBody::Values(rows) => {
                    let (node, columns) = binder.values(rows)?;
                    binder.over_columns(node, columns, query)?
                }
                QueryBody::SetOperation { operator, all, left, right } => {
                    let (node, columns) = binder.set_operation(*operator, *all, left, right)?;
                    binder.over_columns(node, columns, query)?
                }
            };
            let is_plain = is_locked_by_reader
                && (binder.volatile_count == volatile_count
                    || selection.outputs.iter().all(Expression::is_steady));
            binder.arrange(selection, query, if is_plain { binder.lock_mark() } else { mark })
        };
        let ((Query { node, outputs }, names, sources), correlated) =
            self.with(query.with.as_ref(), query.limit.is_some(), bind)?;
        Ok((Query { node: node.renewing(correlated.into_iter()), outputs }, names, sources))
    }

    fn select(
        &mut self,
        select: &ast::Select,
        query: &ast::Query,
        locking: Option<&ast::Locking>,
        is_loop: bool,
    ) -> Result<Selection> {
        let (node, names) = self.relations(&select.from, locking)?;
        self.scopes.push(Scope { named_windows: select.windows.clone(), ..Scope::new(names) });
        let mut locked = Vec::new();
        if locking.is_some() && is_loop {
            self.expose_locked(&node, &mut locked);
        }
        // A parameter has the type of its first use, so the clauses are bound in PostgreSQL's order.
        let (mut outputs, mut names, sources) = self.select_list(&select.items)?;
        let node = node.filtered(self.filter(select.filter.as_ref())?);
        outputs.extend(locked);
        names.resize(outputs.len(), String::new());
        let mut selection = Selection { sources, ..Selection::new(node, outputs, names) };
        let bind_having =
            |having| self.without_windows("HAVING", |b| b.condition(having, "HAVING"));
        let mut having = select.having.as_ref().map(bind_having).transpose()?;
        self.scope().may_repeat_outputs = true;
        self.order_by(&query.order_by, &mut selection)?;
        let keys = self.group_keys(select, &mut selection)?;
        self.distinct(&select.distinct, &mut selection)?;

        let mut scope = self.scopes.pop().expect("it was pushed above");
        let has_sets = !select.grouping_sets.is_empty() || !scope.groupings.is_empty();
        let is_grouped =
            !keys.is_empty() || has_sets || !scope.aggregates.is_empty() || having.is_some();
        let is_merged = is_grouped || !scope.windows.is_empty() || selection.distinct.is_some();
        if is_merged && locking.is_some() {
            unsupported!("FOR UPDATE with DISTINCT, GROUP BY, aggregates or window functions");
        }
        let mut node = take(&mut selection.node);
        if is_grouped {
            let in_windows = scope.windows.iter_mut().flat_map(|window| window.expressions());
            let after = selection.outputs.iter_mut().chain(&mut having).chain(in_windows);
            node = match has_sets {
                true => {
                    let sets = GroupingSets {
                        keys,
                        written: &select.group_by,
                        sets: &select.grouping_sets,
                        calls: scope.aggregates,
                        groupings: scope.groupings,
                    };
                    self.group_by_sets(node, sets, &scope.names, after)?
                }
                false => self.group(node, keys, scope.aggregates, &scope.names, after)?,
            };
            node = node.filtered(having.map_or(Vec::new(), Expression::into_conjuncts));
        }
        if let Some(rows) = scope.set_function {
            if is_grouped || !scope.windows.is_empty() || matches!(select.distinct, Distinct::On(_))
            {
                unsupported!(
                    "a set-returning function beside aggregates, window functions or DISTINCT ON"
                );
            }
            node = match locking.is_some() || selection.outputs.iter().all(Expression::is_steady) {
                true => node.joined(rows, Vec::new(), LATERAL),
                false => self.beside_set(node, rows, &mut selection, scope.has_nested_set)?,
            };
        }
        selection.node = BoundWindow::all_over(scope.windows, node);
        selection.input = scope.names;
        Ok(selection)
    }

    /// For a select list with volatile calls. PostgreSQL sorts before it makes the sets, unless the order needs
    /// those, and makes the calls that the order does not need last.
    fn beside_set(
        &mut self,
        mut node: Node,
        set: Node,
        Selection { outputs, order, distinct, .. }: &mut Selection,
        is_nested: bool,
    ) -> Result<Node> {
        let (own, mut later) = (set.slots(), Vec::new());
        if distinct.is_none() && order.iter().any(|key| outputs[key.output].reads_any(&own)) {
            let is_later = |(at, it): &(usize, &mut Expression)| {
                it.has_task() && order.iter().all(|key| key.output != *at)
            };
            later.extend(
                outputs.iter_mut().enumerate().filter(is_later).map(|it| (it.0, take(it.1))),
            );
        } else if distinct.is_none() {
            node = self.with_keys(node, outputs, order.iter().map(|key| key.output))?;
            node = node.sorted(order.iter().map(|it| it.key(outputs)).collect());
        }
        node = match !is_nested && outputs.iter().any(has_effect) {
            true => self.beside_set_and_its_end(node, set, outputs),
            false => node.joined(set, Vec::new(), LATERAL),
        };
        later.into_iter().for_each(|(at, output)| outputs[at] = output);
        Ok(node)
    }

    /// PostgreSQL works out the rest of a select list before it sees that its set has ended, and so calls
    /// its routines once more than there are rows.
    fn beside_set_and_its_end(
        &mut self,
        node: Node,
        set: Node,
        outputs: &mut [Expression],
    ) -> Node {
        let [is_end, is_kept] = [(); 2].map(|()| self.allocate(1).start);
        let marked = |rows: Node, mark| {
            rows.projected(
                vec![(is_end, Expression::constant(Value::Bool(mark), Type::Bool))],
                false,
            )
        };
        // No filter is moved before what is worked out with the rest, so the set's columns pass for that.
        let (own, mut assignments) =
            (set.slots(), self.take_outputs(outputs, Expression::has_task));
        let is_own = |it: &Expression| it.as_slot().is_some_and(|slot| own.contains(&slot));
        for (slot, column) in self.take_outputs(outputs, is_own) {
            let declared = column.declared;
            assignments.push((slot, Expression::new(Operation::Coalesce, vec![column], declared)));
        }
        let rows = Node::Append(vec![marked(set, false), marked(Node::Once, true)]);
        assignments.push((is_kept, Expression::slot(is_end, Type::Bool).negated()));
        let node = node.joined(rows, Vec::new(), LATERAL).projected(assignments, false);
        node.filtered(vec![Expression::slot(is_kept, Type::Bool)])
    }

    /// Adds the row of each table that `node` locks to `outputs`, with nulls for all but its key.
    fn expose_locked(&mut self, node: &Node, outputs: &mut Vec<Expression>) {
        match node {
            Node::Scan(scan) if scan.is_locked => {
                let table = &scan.table;
                outputs.extend((0..table.width()).map(|at| match table.columns.get(at) {
                    None => Expression::slot(scan.base + at, Type::Bytea),
                    Some(column) if table.key.contains(&at) => {
                        Expression::slot(scan.base + at, column.declared)
                    }
                    Some(column) => Expression::null(column.declared),
                }));
                self.references.extend(table.key_positions().map(|at| scan.base + at));
                self.locked.push(table.clone());
            }
            Node::Join(join) => {
                self.expose_locked(&join.left, outputs);
                self.expose_locked(&join.right, outputs);
            }
            Node::Filter { input, .. } => self.expose_locked(input, outputs),
            _ => {}
        }
    }

    pub(super) fn filter(&mut self, filter: Option<&ast::Expr>) -> Result<Vec<Expression>> {
        let Some(filter) = filter else { return Ok(Vec::new()) };
        Ok(self.row_by_row("WHERE", |binder| binder.condition(filter, "WHERE"))?.into_conjuncts())
    }

    pub(super) fn select_list(
        &mut self,
        items: &[SelectItem],
    ) -> Result<(Vec<Expression>, Vec<String>, Sources)> {
        let (mut columns, mut sources) = (Vec::new(), Vec::new());
        for item in items {
            let sets = self.scope().set_count;
            match item {
                SelectItem::Expr { expr, alias: None }
                    if let ExprKind::Subquery(query) = &expr.kind =>
                {
                    columns.push(self.descend(1, |binder| binder.scalar_subquery(query))?);
                }
                SelectItem::Expr { expr, alias } => {
                    let name = alias.as_deref().unwrap_or_else(|| expr.column_name());
                    columns.push((self.expression(expr)?, name.to_owned()));
                }
                SelectItem::Wildcard { table, position } => {
                    columns.extend(self.wildcard(table.as_deref(), position.0)?)
                }
            }
            limit_list(columns.len())?;
            sources.extend(columns[sources.len()..].iter().map(|it| self.source_of(item, &it.0)));
            let scope = self.scope();
            let is_bare = matches!(item, SelectItem::Expr { expr, .. } if is_call(expr))
                && columns.last().is_some_and(|(it, _)| {
                    matches!(it.operation, Operation::Slot(_) | Operation::Row(_))
                        && Some(it.declared) == scope.set_type
                });
            scope.has_nested_set |= scope.set_count - sets > usize::from(is_bare);
        }
        let (outputs, names) = columns.into_iter().unzip();
        Ok((outputs, names, Sources::from_iter(sources)))
    }

    fn wildcard(
        &mut self,
        table: Option<&str>,
        position: u32,
    ) -> Result<Vec<(Expression, String)>> {
        let table = table.map(|name| self.without_schema(name)).transpose()?;
        let columns = match table {
            None if self.scope().names.relations.is_empty() => {
                fail!(SYNTAX_ERROR, "SELECT * with no tables specified is not valid")
            }
            None => self.scope().names.columns.clone(),
            Some(alias) => match (self.find_relation(alias), self.variables) {
                (Some(relation), _) => {
                    self.refuse_record(alias).map(|()| relation.columns.clone())?
                }
                (None, Some(variables)) if let Some(fields) = variables.fields(alias) => {
                    self.count_parts(fields.iter().map(|it| super::scalar::size_of(&it.0)).sum())?;
                    return Ok(fields);
                }
                _ => fail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{alias}\""),
            },
        };
        self.trace_star(position, &columns);
        self.count_parts(columns.len())?;
        Ok(columns
            .into_iter()
            .filter(Name::is_shown)
            .map(|column| (self.read(&column), column.name))
            .collect())
    }

    /// The column of the result that `expr` names or numbers, if it does.
    fn named_output(
        expr: &ast::Expr,
        selection: &Selection,
        clause: &str,
    ) -> Result<Option<usize>> {
        match &expr.kind {
            ExprKind::Literal(Value::Int(number), Type::Int4) => match usize::try_from(*number) {
                Ok(number) if (1..=selection.names.len()).contains(&number) => Ok(Some(number - 1)),
                _ => fail!(
                    INVALID_COLUMN_REFERENCE,
                    "{clause} position {number} is not in select list"
                ),
            },
            ExprKind::Literal(_, base) if *base != Type::Bool => {
                fail!(SYNTAX_ERROR, "non-integer constant in {clause}")
            }
            ExprKind::Column { table: None, name } => {
                let mut found =
                    (0..selection.names.len()).filter(|&at| selection.names[at] == *name);
                let Some(first) = found.next() else { return Ok(None) };
                if found.any(|other| selection.outputs[other] != selection.outputs[first]) {
                    fail!(AMBIGUOUS_COLUMN, "{clause} \"{name}\" is ambiguous");
                }
                Ok(Some(first))
            }
            _ => Ok(None),
        }
    }

    /// The output that `expr` means, which is added if there is none.
    fn output_for(
        &mut self,
        expr: &ast::Expr,
        selection: &mut Selection,
        clause: &str,
    ) -> Result<usize> {
        if let Some(output) = Self::named_output(expr, selection, clause)? {
            return Ok(output);
        }
        let value = self.expression(expr)?;
        Ok(selection.outputs.iter().position(|output| *output == value).unwrap_or_else(|| {
            selection.outputs.push(value);
            selection.outputs.len() - 1
        }))
    }

    fn group_keys(
        &mut self,
        select: &ast::Select,
        selection: &mut Selection,
    ) -> Result<Vec<Expression>> {
        let exprs = &select.group_by;
        limit_list(exprs.len())?;
        let mut keys = Vec::new();
        for expr in exprs {
            // Here, unlike in ORDER BY, a column of the input hides one of the result.
            let is_input = matches!(&expr.kind, ExprKind::Column { name, .. }
                if self.scope().names.columns.iter().any(|column| column.name == *name));
            let output =
                if is_input { None } else { Self::named_output(expr, selection, "GROUP BY")? };
            // Two subqueries are never equal once they are bound.
            let output = output.or_else(|| {
                let mut items = select.items.iter().map_while(|item| match item {
                    SelectItem::Expr { expr, .. } => Some(expr),
                    SelectItem::Wildcard { .. } => None,
                });
                let has_subquery =
                    |&at: &usize| selection.outputs[at].any(&|it| it.as_subquery().is_some());
                items.position(|it| self.uses.has_subqueries && it == expr).filter(has_subquery)
            });
            let key = match output {
                Some(output) => {
                    selection.outputs[output] =
                        self.settle(take(&mut selection.outputs[output]))?;
                    self.copy(&selection.outputs[output])?
                }
                None => self.row_by_row("GROUP BY", |binder| binder.expression(expr))?,
            };
            let scope = self.scope();
            if key.reads(|slot| scope.aggregates.iter().any(|call| call.slot == slot)) {
                fail!(GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
            }
            if key.reads(|slot| scope.windows.iter().any(|window| window.call.slot == slot)) {
                fail!(WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
            }
            self.require_comparable([&key])?;
            keys.push(self.settle(key)?);
        }
        Ok(keys)
    }

    fn order_by(&mut self, items: &[ast::OrderItem], selection: &mut Selection) -> Result<()> {
        limit_list(items.len())?;
        for &ast::OrderItem { ref expr, descending, nulls_first } in items {
            let output = self.output_for(expr, selection, "ORDER BY")?;
            selection.order.push(Ordering { output, descending, nulls_first });
        }
        Ok(())
    }

    fn distinct(&mut self, distinct: &Distinct, selection: &mut Selection) -> Result<()> {
        selection.distinct = match distinct {
            Distinct::No => None,
            Distinct::Rows if selection.outputs.len() > selection.names.len() => fail!(
                INVALID_COLUMN_REFERENCE,
                "for SELECT DISTINCT, ORDER BY expressions must appear in select list"
            ),
            Distinct::Rows => Some((0..selection.outputs.len()).collect()),
            Distinct::On(exprs) => {
                limit_list(exprs.len())?;
                let outputs =
                    exprs.iter().map(|expr| self.output_for(expr, selection, "DISTINCT ON"));
                let outputs: Vec<_> = outputs.collect::<Result<_>>()?;
                let order = || selection.order.iter().map(|ordering| ordering.output);
                let leading: Vec<_> =
                    order().take_while(|output| outputs.contains(output)).collect();
                if leading.len() < selection.order.len()
                    && !outputs.iter().all(|o| leading.contains(o))
                {
                    fail!(
                        INVALID_COLUMN_REFERENCE,
                        "SELECT DISTINCT ON expressions must match initial ORDER BY expressions"
                    );
                }
                Some(outputs)
            }
        };
        Ok(())
    }

    /// Selects all the columns of a `VALUES` list or a set operation.
    fn over_columns(
        &mut self,
        node: Node,
        columns: Vec<Name>,
        query: &ast::Query,
    ) -> Result<Selection> {
        let (outputs, names) = columns.iter().map(|c| (c.expression(), c.name.clone())).unzip();
        let mut selection = Selection::new(node, outputs, names);
        let scope = Scope::new(Names { relations: Vec::new(), columns });
        self.within(scope, "ORDER BY", |binder| binder.order_by(&query.order_by, &mut selection))?;
        if selection.outputs.len() > selection.names.len()
            && matches!(query.body, QueryBody::SetOperation { .. })
        {
            unsupported!("ordering a set operation by an expression");
        }
        Ok(selection)
    }

    /// What decides an order is computed before it, and only once.
    fn with_keys(
        &mut self,
        node: Node,
        outputs: &mut [Expression],
        keys: impl Iterator<Item = usize>,
    ) -> Result<Node> {
        let mut assignments = Vec::new();
        for output in keys {
            let mut value = self.settle(take(&mut outputs[output]))?;
            self.require_comparable([&value])?;
            // PostgreSQL would reuse the key's value there, or not, as its plan has it.
            if value.is_volatile() && outputs.iter().any(|other| other.any(&|part| *part == value))
            {
                unsupported!("ordering by a volatile expression that is also selected elsewhere");
            }
            if value.as_slot().is_none() {
                assignments.push(self.put_in_slot(&mut value));
            }
            outputs[output] = value;
        }
        Ok(node.projected(assignments, false))
    }

    /// Applies the order, `DISTINCT` and the limit.
    fn arrange(
        &mut self,
        selection: Selection,
        query: &ast::Query,
        mark: LockMark,
    ) -> Result<(Query, Vec<String>, Sources)> {
        let Selection { node, mut outputs, names, sources, order, distinct, input } = selection;
        let deciders = order.iter().map(|key| key.output).chain(distinct.iter().flatten().copied());
        let mut node = self.with_keys(node, &mut outputs, deciders)?;
        let keys = order.iter().map(|it| it.key(&outputs)).collect();
        let unique = |input, outputs_at: Vec<usize>| Node::Distinct {
            input: Box::new(input),
            keys: outputs_at.into_iter().map(|output| outputs[output].clone()).collect(),
        };
        node = match distinct {
            None => node.sorted(keys),
            Some(on) if order.iter().all(|key| on.contains(&key.output)) => {
                unique(node, on).sorted(keys)
            }
            Some(on) => unique(node.sorted(keys), on),
        };
        node = self.without_changed_rows(node, &mut outputs, mark);
        node = self.with_rows_locked(node, mark);
        // The rows that are skipped have their effects too.
        if query.offset.is_some() {
            node = node.projected(self.take_outputs(&mut outputs, |it| !it.is_steady()), false);
        }
        if query.limit.is_some() || query.offset.is_some() {
            let mut bind = |expr: &Option<_>, clause| match expr {
                Some(expr) => self.row_count(expr, clause, &input),
                None => Ok(Expression::null(Type::Int8)),
            };
            let (count, offset) = (bind(&query.limit, "LIMIT")?, bind(&query.offset, "OFFSET")?);
            node = node.limited(Limit { count, offset });
        }
        outputs.truncate(names.len());
        Ok((Query { node, outputs }, names, sources))
    }

    /// Gives some of the outputs slots, and returns what must be put into those.
    pub(super) fn take_outputs(
        &mut self,
        outputs: &mut [Expression],
        is_taken: impl Fn(&Expression) -> bool,
    ) -> Vec<(Slot, Expression)> {
        outputs.iter_mut().filter(|it| is_taken(it)).map(|it| self.put_in_slot(it)).collect()
    }

    pub(super) fn row_count(
        &mut self,
        expr: &ast::Expr,
        clause: &'static str,
        input: &Names,
    ) -> Result<Expression> {
        let count = self.within(Scope::new(input.clone()), clause, |b| b.expression(expr))?;
        let qualified = input.relations.iter().flat_map(|relation| &relation.columns);
        if qualified.chain(&input.columns).any(|column| count.reads(|slot| slot == column.slot)) {
            fail!(INVALID_COLUMN_REFERENCE, "argument of {clause} must not contain variables");
        }
        self.argument_of(clause, count, Type::Int8)
    }

    fn values(&mut self, rows: &[Vec<ast::Expr>]) -> Result<(Node, Vec<Name>)> {
        let bind = |binder: &mut Self| rows.iter().map(|row| binder.expressions(row)).collect();
        let mut rows: Vec<Vec<Expression>> = self.within(Scope::default(), "VALUES", bind)?;
        let slots = self.allocate(rows[0].len());
        let names = (1..=slots.len()).map(|number| format!("column{number}")).collect();
        let columns = self.unify_columns(&mut rows, names, slots.clone(), "VALUES")?;
        Ok((Node::Values { rows, slots }, columns))
    }

    fn unify_columns(
        &mut self,
        rows: &mut [Vec<Expression>],
        names: Vec<String>,
        slots: Range<Slot>,
        construct: &str,
    ) -> Result<Vec<Name>> {
        let mut columns = Vec::new();
        for (position, (name, slot)) in names.into_iter().zip(slots).enumerate() {
            let values = rows.iter_mut().map(|row| take(&mut row[position])).collect();
            let (values, declared) = self.unify(values, construct)?;
            let collation = Expression::collation_of(&values);
            self.note_shape(slot, &values);
            rows.iter_mut().zip(values).for_each(|(row, value)| row[position] = value);
            columns.push(Name { name, slot, declared, collation });
        }
        Ok(columns)
    }

    fn set_operation(
        &mut self,
        operator: SetOperator,
        all: bool,
        left: &ast::Query,
        right: &ast::Query,
    ) -> Result<(Node, Vec<Name>)> {
        let construct = format!("{operator:?}").to_uppercase();
        let ((left, names), (right, _)) = (self.query(left)?, self.query(right)?);
        if left.outputs.len() != right.outputs.len() {
            fail!(SYNTAX_ERROR, "each {construct} query must have the same number of columns");
        }
        let slots = self.allocate(names.len());
        let mut rows = [left.outputs, right.outputs];
        let (compares, [lefts, rights]) = (!(all && operator == SetOperator::Union), &mut rows);
        for (left, right) in lefts.iter_mut().zip(rights).filter(|_| compares) {
            [*left, *right] = self.compared([take(left), take(right)])?;
        }
        let columns = self.unify_columns(&mut rows, names, slots.clone(), &construct)?;
        if compares {
            columns.iter().try_for_each(|it| self.require_comparable([&it.expression()]))?;
        }
        let [left_row, right_row] = rows.map(|row| slots.clone().zip(row).collect());
        let sides = [left.node.projected(left_row, true), right.node.projected(right_row, true)];
        let node = match operator {
            SetOperator::Union if all => Node::Append(sides.into()),
            SetOperator::Union => Node::Distinct {
                input: Box::new(Node::Append(sides.into())),
                keys: columns.iter().map(Name::expression).collect(),
            },
            SetOperator::Intersect | SetOperator::Except => {
                self.count_sides(sides, &columns, operator == SetOperator::Intersect, all)?
            }
        };
        Ok((node, columns))
    }

    /// Groups the rows of both sides, and counts how often each side has each.
    fn count_sides(
        &mut self,
        sides: [Node; 2],
        columns: &[Name],
        keeps_matches: bool,
        all: bool,
    ) -> Result<Node> {
        let [marks, counts] =
            [(); 2].map(|()| self.allocate(2).start).map(|first| [first, first + 1]);
        let marked = sides.into_iter().enumerate().map(|(own, side)| {
            let mark = |at: usize| if at == own { Value::Bool(true) } else { Value::Null };
            side.projected(
                (0..2).map(|at| (marks[at], Expression::constant(mark(at), Type::Bool))).collect(),
                false,
            )
        });
        let function = conclave_value::resolve_aggregate("count", &[Type::Bool])?.function;
        let count = |at: usize| AggregateCall {
            slot: counts[at],
            name: "count".to_owned(),
            function,
            arguments: vec![Expression::slot(marks[at], Type::Bool)],
            is_distinct: false,
            order: Vec::new(),
            filter: None,
        };
        let grouping = Grouping {
            input: Node::Append(marked.collect()),
            keys: columns.iter().map(|column| (column.slot, column.expression())).collect(),
            calls: (0..2).map(count).collect(),
            is_streamed: false,
            carried: columns.iter().map(|column| column.slot).collect(),
        };
        Ok(Node::SetOperation {
            input: Box::new(Node::Aggregate(Box::new(grouping))),
            counts,
            keeps_matches,
            all,
        })
    }
}
