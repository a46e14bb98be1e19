//! Binds inserts, updates, deletes and `COPY FROM`.

use std::ops::Range;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{
    ConflictAction, ConflictTarget, ExprKind, Privilege, QueryBody, Statement,
};
use conclave_transaction::{Intent, LockMode};
use conclave_value::copy::CopyOptions;
use conclave_value::{Coercion, DeclaredType, Result, Type, Value};

use super::scope::{Names, Scope};
use super::xmax::Inserted;
use super::{Binder, fields_of};
use crate::catalog::{Column, ColumnDefault, Formula, Object, Path, Table, spell_fully};
use crate::plan::*;
use crate::protocol::Field;
use crate::stop::{error, fail, unsupported};

/// The rows of an insert, and the values that they give to the columns named.
type Source = (Node, Vec<Expression>);

impl Binder<'_> {
    /// Returns also the columns of `RETURNING`.
    pub(super) fn modification(&mut self, statement: &Statement) -> Result<(Modify, Vec<Field>)> {
        // There is no outer query, on whose row an entry of `WITH` could depend.
        let ((mut modify, fields), _) = match statement {
            Statement::Insert(insert) => {
                self.with(insert.with.as_ref(), false, |b| b.insert(insert))?
            }
            Statement::Update(update) => {
                self.with(update.with.as_ref(), false, |b| b.update(update))?
            }
            Statement::Delete(delete) => {
                self.with(delete.with.as_ref(), false, |b| b.delete(delete))?
            }
            _ => unsupported!("this statement in WITH"),
        };
        let values: Vec<_> = match &mut modify.action {
            Action::Insert { values, .. } => values.iter_mut().collect(),
            Action::Update { assignments, is_joined: false } => {
                assignments.iter_mut().map(|(_, value)| value).collect()
            }
            Action::Update { .. } | Action::Delete { .. } => Vec::new(),
        };
        let is_plain = matches!(modify.source, Node::Values { .. } | Node::CopyIn(_));
        if !is_plain {
            modify.source = self.compute_subqueries(modify.source, values);
        }
        self.prune(&mut modify.source);
        modify.source = self.optimize(modify.source, None, &[])?;
        modify.is_single = modify.source.is_single();
        if !matches!(modify.action, Action::Insert { .. }) {
            modify.carried.extend(modify.source.slots());
        }
        Ok((modify, fields))
    }

    fn target(&mut self, name: &str, privilege: Privilege) -> Result<Arc<Table>> {
        let is_system =
            crate::system::relation(ast::schema_of(name), ast::unqualified(name)).is_some();
        let name = &*self.catalog.resolve(name);
        if is_system && !self.catalog.is_name_taken(name) {
            unsupported!("changing the rows of the catalog");
        }
        if let Object::View(_) = self.catalog.relation(name)? {
            unsupported!("changing rows through a view");
        }
        let table = self.catalog.table(name)?;
        self.catalog.require_own(name)?;
        self.need_on_some(Object::Table(table.clone()), privilege);
        Ok(table.clone())
    }

    /// Whoever reads the target's columns, from `first_reference` on, must be allowed to.
    fn note_reads(&mut self, table: &Arc<Table>, first_reference: usize, slots: Range<Slot>) {
        if self.references[first_reference..].iter().any(|slot| slots.contains(slot)) {
            self.need_on_some(Object::Table(table.clone()), Privilege::Select);
        }
    }

    pub fn assigned(&mut self, value: Expression, column: &Column) -> Result<Expression> {
        let (found, Column { name, declared, .. }) = (value.base(), column);
        self.try_convert(value, *declared, Coercion::Assignment)?.ok_or_else(|| {
            let base = declared.base;
            error!(
                DATATYPE_MISMATCH,
                "column \"{name}\" is of type {base} but expression is of type {found}"
            )
            .with_hint("You will need to rewrite or cast the expression.")
        })
    }

    pub fn default_of(&mut self, column: &Column) -> Result<Expression> {
        // The sequence's name, and its key in the catalog, which spares each draw from resolving that.
        let name_of = |sequence: &String| {
            let texts = [Value::text(spell_fully(sequence)), Value::text(sequence.as_str())];
            texts.map(|text| Expression::constant(text, Type::Text)).into()
        };
        let value = match &column.default {
            // Its domain has no more say.
            None if column.is_dropped => return Ok(Expression::null(column.declared.base)),
            None => match self.catalog.default_of(column.declared) {
                Some(text) => self.stored_expression(text, column.declared.base)?,
                None => Expression::default(),
            },
            // Its value comes once the rest of the row is known.
            Some(ColumnDefault::Generated(_)) => return Ok(Expression::null(column.declared)),
            Some(ColumnDefault::Text(text)) => {
                self.stored_expression(text, column.declared.base)?
            }
            Some(ColumnDefault::Serial { sequence }) => {
                self.task(Task::Builtin(Builtin::StoredNextValue), name_of(sequence), Type::Int8)
            }
            Some(ColumnDefault::Identity { sequence, .. }) => {
                self.task(Task::Identity, name_of(sequence), Type::Int8)
            }
        };
        self.assigned(value, column)
    }

    /// Nothing, for `DEFAULT`. All the values of a row are bound before any is converted, so that a parameter
    /// does not get the type of one column and then go to another as that.
    fn given(&mut self, expr: &ast::Expr) -> Result<Option<(Expression, u32)>> {
        let is_given = expr.kind != ExprKind::Default;
        is_given.then(|| Ok((self.expression(expr)?, expr.position))).transpose()
    }

    fn value_for(
        &mut self,
        given: Option<(Expression, u32)>,
        column: &Column,
    ) -> Result<Expression> {
        let Some((value, position)) = given else { return self.default_of(column) };
        self.assigned(value, column).map_err(|error| error.at(position))
    }

    fn insert(&mut self, insert: &ast::Insert) -> Result<(Modify, Vec<Field>)> {
        let target = &insert.table;
        let table =
            self.target(&target.name, Privilege::Insert).map_err(|e| e.at(target.position))?;
        let columns = listed_columns(&table, &insert.columns)?;
        let source = match &insert.source {
            None => (Node::Once, Vec::new()),
            Some(query) => self.insert_source(insert, query, &table, &columns)?,
        };
        let given = columns.iter().copied().take(source.1.len());
        self.need_on_columns(&table, Privilege::Insert, given);
        let mut modify = self.insertion(table.clone(), &columns, source)?;
        self.guard_row(&table, modify.old);
        self.guard_row(&table, modify.new);
        if insert.source.as_ref().is_some_and(|query| bare_rows(query).is_none())
            && (self.uses.minds_own_order() || self.uses.draws_twice())
        {
            self.select_before_defaults(&mut modify, &columns);
        }
        let (alias, first_reference) =
            (target.alias.as_ref().unwrap_or(&target.name), self.references.len());
        if let (Some(clause), Action::Insert { on_conflict, .. }) =
            (&insert.on_conflict, &mut modify.action)
        {
            *on_conflict =
                Some(self.on_conflict(clause, &table, alias, [modify.old, modify.new])?);
            self.note_reads(&table, first_reference, modify.old..modify.old + table.width());
        }
        let (names, first_reference) =
            (Names::of_table(&table, alias, modify.new), self.references.len());
        let (alias, depth, is_new) = (alias.clone(), self.scopes.len(), Self::is_new_row(&modify));
        self.inserted =
            table.find_column("xmax").is_none().then_some(Inserted { alias, depth, is_new });
        let fields = self.returning(&insert.returning, names, &mut modify)?;
        self.inserted = None;
        self.note_reads(&table, first_reference, modify.new..modify.new + table.width());
        Ok((modify, fields))
    }

    /// A query's values are worked out in its own order, and the defaults of the other columns afterwards.
    fn select_before_defaults(&mut self, modify: &mut Modify, columns: &[usize]) {
        let Action::Insert { values, .. } = &mut modify.action else { return };
        let mut assignments = Vec::new();
        for &at in columns {
            assignments.extend(self.take_outputs(&mut values[at..=at], Expression::has_task));
        }
        self.references.extend(assignments.iter().map(|(slot, _)| *slot));
        modify.source = std::mem::take(&mut modify.source).projected(assignments, false);
    }

    pub(super) fn insertion(
        &mut self,
        table: Arc<Table>,
        columns: &[usize],
        source: Source,
    ) -> Result<Modify> {
        let (source, given) = source;
        let mut values = vec![None; table.columns.len()];
        columns.iter().zip(given).for_each(|(&column, value)| values[column] = Some(value));
        let complete =
            |(value, column): (Option<_>, _)| value.map_or_else(|| self.default_of(column), Ok);
        let values = values.into_iter().zip(&table.columns).map(complete).collect::<Result<_>>()?;
        let (old, new) = (self.allocate(table.width()), self.allocate(table.width()));
        self.uses.tables.push(table.clone());
        let action = Action::Insert { values, on_conflict: None };
        let (old, new, carried) = (old.start, new.start, new.collect());
        Ok(Modify {
            table,
            source,
            action,
            old,
            new,
            carried,
            returning: Vec::new(),
            is_postponed: false,
            is_single: false,
        })
    }

    fn insert_source(
        &mut self,
        insert: &ast::Insert,
        query: &ast::Query,
        table: &Table,
        columns: &[usize],
    ) -> Result<Source> {
        let targets = || columns.iter().map(|&column| &table.columns[column]);
        let check = |given: &[bool]| {
            if given.len() > columns.len() {
                fail!(SYNTAX_ERROR, "INSERT has more expressions than target columns");
            }
            if given.len() < insert.columns.len() {
                fail!(SYNTAX_ERROR, "INSERT has more target columns than expressions");
            }
            let is_overridden =
                |it: &Column| insert.overriding_system_value && it.formula().is_none();
            let explicit = targets().zip(given).filter(|(it, given)| **given && !is_overridden(it));
            explicit.into_iter().try_for_each(|(column, _)| refuse_generated(column))
        };
        let Some(rows) = bare_rows(query) else {
            let (query, _) = self.query(query)?;
            check(&vec![true; query.outputs.len()])?;
            let values = query.outputs.into_iter().zip(targets()).map(|(v, c)| self.assigned(v, c));
            return Ok((query.node, values.collect::<Result<_>>()?));
        };
        let bind_row = |binder: &mut Self, row: &[ast::Expr]| -> Result<Vec<_>> {
            check(&row.iter().map(|expr| expr.kind != ExprKind::Default).collect::<Vec<_>>())?;
            let given: Vec<_> = row.iter().map(|it| binder.given(it)).collect::<Result<_>>()?;
            given
                .into_iter()
                .zip(targets())
                .map(|(it, column)| binder.value_for(it, column))
                .collect()
        };
        let bind = |binder: &mut Self| rows.iter().map(|row| bind_row(binder, row)).collect();
        let mut rows: Vec<Vec<Expression>> = self.within(Scope::default(), "VALUES", bind)?;
        if rows.len() == 1 {
            return Ok((Node::Once, rows.remove(0)));
        }
        let slots = self.allocate(rows[0].len());
        let values = slots
            .clone()
            .zip(targets())
            .map(|(slot, c)| Expression::slot(slot, c.declared))
            .collect();
        Ok((Node::Values { rows, slots }, values))
    }

    pub(super) fn copy_in(
        &mut self,
        name: &str,
        names: &[String],
        options: &CopyOptions,
    ) -> Result<Modify> {
        let table = self.target(name, Privilege::Insert)?;
        let mut positions = listed_columns(&table, names)?;
        let count = positions.len();
        positions.retain(|&at| table.columns[at].formula().is_none());
        if positions.len() < count && !names.is_empty() {
            fail!(INVALID_COLUMN_REFERENCE, "generated columns cannot be used in COPY");
        }
        self.need_on_columns(&table, Privilege::Insert, positions.iter().copied());
        let column = |&at: &usize| {
            (table.columns[at].name.clone(), self.catalog.underlying(table.columns[at].declared))
        };
        let columns: Vec<_> = positions.iter().map(column).collect();
        let slots = self.allocate(columns.len());
        let value = |((slot, (_, declared)), &at): ((_, &(_, DeclaredType)), &usize)| {
            self.assigned(Expression::slot(slot, *declared), &table.columns[at])
        };
        let values =
            slots.clone().zip(&columns).zip(&positions).map(value).collect::<Result<_>>()?;
        let copy = CopyIn { options: options.clone(), table: table.name.clone(), columns, slots };
        self.insertion(table, &positions, (Node::CopyIn(Box::new(copy)), values))
    }

    /// In PL/pgSQL, no column that names the key may be a variable too.
    fn refuse_variables_in(&mut self, target: &ConflictTarget, row: Names) -> Result<()> {
        let ConflictTarget::Index(parts, filter) = target else { return Ok(()) };
        self.within(Scope::new(row), "ON CONFLICT", |binder| {
            parts.iter().chain(filter).try_for_each(|it| binder.expression(it).map(drop))
        })
    }

    fn on_conflict(
        &mut self,
        clause: &ast::OnConflict,
        table: &Arc<Table>,
        alias: &str,
        [old, new]: [Slot; 2],
    ) -> Result<OnConflict> {
        let arbiters = arbiters(table, alias, &clause.target)?;
        if self.variables.is_some() {
            self.refuse_variables_in(&clause.target, Names::of_table(table, alias, old))?;
        }
        if clause.target != ast::ConflictTarget::Any {
            self.need_on_some(Object::Table(table.clone()), Privilege::Select);
            for &path in &arbiters {
                let reads = |at: &usize| {
                    table.index(path).map_or(table.key.contains(at), |it| it.reads(*at))
                };
                self.need_on_columns(
                    table,
                    Privilege::Select,
                    (0..table.columns.len()).filter(reads),
                );
            }
        }
        let ConflictAction::Update { assignments, filter } = &clause.action else {
            return Ok(OnConflict { arbiters, assignments: None, filter: None });
        };
        self.need_on_some(Object::Table(table.clone()), Privilege::Update);
        let mut names = Names::of_table(table, alias, old);
        names.add(Names::of_table(table, "excluded", new))?;
        self.within(Scope::new(names), "ON CONFLICT", |binder| {
            let assignments = Some(binder.assignments(assignments, table, old)?);
            let filter =
                filter.as_ref().map(|filter| binder.condition(filter, "WHERE")).transpose()?;
            Ok(OnConflict { arbiters, assignments, filter })
        })
    }

    fn assignments(
        &mut self,
        list: &[ast::Assignment],
        table: &Arc<Table>,
        old: Slot,
    ) -> Result<Vec<(usize, Expression)>> {
        let mut bound: Vec<(usize, Expression)> = Vec::new();
        let mut given: Vec<_> =
            list.iter().map(|it| self.given(&it.value)).collect::<Result<_>>()?;
        for (at, ast::Assignment { column: name, field, .. }) in list.iter().enumerate() {
            let (position, value) = (table.column(name)?, given[at].take());
            self.need_on_columns(table, Privilege::Update, [position]);
            if let Some(field) = field
                && list[..at]
                    .iter()
                    .all(|it| it.column != *name || it.field.as_ref().is_some_and(|it| it != field))
            {
                refuse_generated(&table.columns[position])?;
                let earlier = bound.extract_if(.., |it| it.0 == position).next().map(|it| it.1);
                let row = earlier
                    .unwrap_or(Expression::slot(old + position, table.columns[position].declared));
                let Some((value, _)) = value else { unsupported!("setting a field to DEFAULT") };
                bound.push((position, self.with_field(row, field, value)?));
                continue;
            }
            if bound.iter().any(|(other, _)| *other == position) {
                fail!(SYNTAX_ERROR, "multiple assignments to same column \"{name}\"");
            }
            if value.is_some() {
                refuse_generated(&table.columns[position])?;
            }
            bound.push((position, self.value_for(value, &table.columns[position])?));
        }
        // They are worked out in the order of the columns, as in PostgreSQL.
        bound.sort_by_key(|(position, _)| *position);
        // Whoever asks which columns may change must find these too.
        for (position, column) in table.live_columns() {
            let is_stale = |it: &Formula| bound.iter().any(|(other, _)| it.reads(*other));
            if column.formula().is_some_and(is_stale) && bound.iter().all(|it| it.0 != position) {
                bound.push((position, self.default_of(column)?));
            }
        }
        Ok(bound)
    }

    /// `row` with another value in one field.
    fn with_field(&mut self, row: Expression, name: &str, value: Expression) -> Result<Expression> {
        let (declared, mut fields) = (row.declared, super::fields(&row).unwrap_or_default());
        let own = super::field(Expression::null(declared), name)?.declared;
        if declared.domain().is_some() {
            unsupported!("setting a field of a domain");
        }
        if let Operation::Row(_) = row.operation {
            fields.iter_mut().zip(row.operands).for_each(|(field, value)| field.1 = value);
        }
        let value = self.convert(value, own, Coercion::Assignment)?;
        let values =
            fields.into_iter().map(|(own, old)| if own == name { value.clone() } else { old });
        self.convert_row(values.collect(), declared.base, Coercion::Assignment)
    }

    fn returning(
        &mut self,
        items: &[ast::SelectItem],
        names: Names,
        modify: &mut Modify,
    ) -> Result<Vec<Field>> {
        let (outputs, names, sources) =
            self.within(Scope::new(names), "RETURNING", |b| b.select_list(items))?;
        modify.returning = self.settle_all(outputs)?;
        Ok(fields_of(names, &sources, &modify.returning))
    }

    fn update(&mut self, update: &ast::Update) -> Result<(Modify, Vec<Field>)> {
        let change = Change {
            target: &update.table,
            assignments: Some(&update.assignments),
            from: &update.from,
            filter: update.filter.as_ref(),
            returning: &update.returning,
        };
        self.change(&change, Privilege::Update)
    }

    fn delete(&mut self, delete: &ast::Delete) -> Result<(Modify, Vec<Field>)> {
        let change = Change {
            target: &delete.table,
            assignments: None,
            from: &delete.using,
            filter: delete.filter.as_ref(),
            returning: &delete.returning,
        };
        self.change(&change, Privilege::Delete)
    }

    fn change(&mut self, change: &Change, privilege: Privilege) -> Result<(Modify, Vec<Field>)> {
        let target = change.target;
        let table =
            self.target(&target.name, privilege).map_err(|error| error.at(target.position))?;
        let (alias, first_reference) =
            (target.alias.as_ref().unwrap_or(&target.name), self.references.len());
        let (mut scan, mut names) = self.scan(&table, alias);
        (scan.intent, scan.is_locked) = (Intent::Write, !change.returning.is_empty());
        let mode = change.assignments.map_or(LockMode::FOR_UPDATE, |_| LockMode::FOR_NO_KEY_UPDATE);
        scan.early_lock = change.from.is_empty().then_some(mode);
        let old = scan.row();
        let new =
            if change.assignments.is_some() { self.allocate(table.width()) } else { old.clone() };
        self.guard_row(&table, new.start);

        let (others, other_names) = self.relations(change.from, None)?;
        let mut names_after = Names::of_table(&table, alias, new.start);
        names_after.add(other_names.clone())?;
        names.add(other_names)?;
        let (mut source, is_joined) = (Node::Scan(Box::new(scan)), !change.from.is_empty());
        if is_joined {
            source = source.joined(others, Vec::new(), JoinShape::default());
        }
        let (conditions, action) = self.within(Scope::new(names), "UPDATE", |binder| {
            // A parameter has the type of its first use, and PostgreSQL begins here.
            let conditions = binder.filter(change.filter)?;
            let action = match change.assignments {
                Some(list) => Action::Update {
                    assignments: binder.assignments(list, &table, old.start)?,
                    is_joined,
                },
                None => Action::Delete { is_joined },
            };
            Ok((conditions, action))
        })?;
        let mut modify = Modify {
            table: table.clone(),
            source: source.filtered(conditions),
            action,
            old: old.start,
            new: new.start,
            carried: if new == old { Vec::new() } else { new.clone().collect() },
            returning: Vec::new(),
            is_postponed: false,
            is_single: false,
        };
        let fields = self.returning(change.returning, names_after, &mut modify)?;
        self.note_reads(&table, first_reference, old.start..new.end);
        self.references.extend(old);
        Ok((modify, fields))
    }
}

/// What updates and deletes have in common.
struct Change<'s> {
    target: &'s ast::Target,
    assignments: Option<&'s [ast::Assignment]>,
    from: &'s [ast::FromItem],
    filter: Option<&'s ast::Expr>,
    returning: &'s [ast::SelectItem],
}

/// Those of a `VALUES` with no other clause, which may say `DEFAULT`.
fn bare_rows(query: &ast::Query) -> Option<&[Vec<ast::Expr>]> {
    let ast::Query { with: None, body: QueryBody::Values(rows), limit: None, offset: None, .. } =
        query
    else {
        return None;
    };
    query.order_by.is_empty().then_some(rows)
}

fn listed_columns(table: &Table, names: &[String]) -> Result<Vec<usize>> {
    match names {
        [] => Ok(table.live_columns().map(|(position, _)| position).collect()),
        _ => table.distinct_columns(names),
    }
}

fn refuse_generated(column: &Column) -> Result<()> {
    if let Some(ColumnDefault::Identity { always: true, .. }) = column.default {
        fail!(
            GENERATED_ALWAYS,
            "column \"{}\" is an identity column defined as GENERATED ALWAYS",
            column.name
        );
    } else if column.formula().is_some() {
        fail!(GENERATED_ALWAYS, "column \"{}\" is a generated column", column.name);
    }
    Ok(())
}

fn arbiters(table: &Table, alias: &str, target: &ConflictTarget) -> Result<Vec<Path>> {
    let mut paths: Vec<_> = table.paths().filter(|&path| table.is_unique(path)).collect();
    match target {
        ConflictTarget::Any => {}
        ConflictTarget::Constraint(name) => {
            paths.retain(|&path| table.name_of(path) == name);
            if paths.is_empty() {
                fail!(
                    UNDEFINED_OBJECT,
                    "constraint \"{name}\" for table \"{}\" does not exist",
                    table.name
                );
            }
        }
        ConflictTarget::Index(parts, filter) => {
            let catalog = crate::catalog::Catalog::of_columns(&table.columns);
            // They repeat an index's formulas, and so must be read as those are.
            let bind = |expr| {
                let binder = Binder::of_row_as(&catalog, table, alias);
                Binder { is_in_view: true, is_in_formula: true, reading: table.reading(), ..binder }
                    .value_of_row(expr)
            };
            let parts: Vec<_> = parts.iter().map(bind).collect::<Result<_>>()?;
            let known = filter
                .as_ref()
                .map(bind)
                .transpose()?
                .map_or(Vec::new(), Expression::into_conjuncts);
            let is_implied = |it: &Formula| {
                it.bound.clone().into_conjuncts().iter().all(|it| known.contains(it))
            };
            paths.retain(|&path| {
                let (index, columns) = (table.index(path), table.columns_of(path).iter());
                let expressions =
                    index.into_iter().flat_map(|it| &it.expressions).map(|it| it.bound.clone());
                let own: Vec<_> = columns
                    .map(|&it| Expression::slot(it, Type::Void))
                    .chain(expressions)
                    .collect();
                own.iter().all(|it| parts.contains(it)) && parts.iter().all(|it| own.contains(it))
            });
            let predicate = |&path: &Path| table.index(path)?.predicate.as_ref();
            // PostgreSQL can prove more than that a condition is repeated.
            let may_follow = paths.iter().filter_map(predicate).any(|it| {
                let mut parts = it.bound.clone().into_conjuncts().into_iter();
                parts.all(|part| part.reads(|slot| known.iter().any(|it| it.reads_any(&[slot]))))
            });
            paths.retain(|path| predicate(path).is_none_or(is_implied));
            if paths.is_empty() && may_follow {
                unsupported!("a condition of ON CONFLICT that does not repeat that of the index");
            }
            if paths.is_empty() {
                fail!(
                    INVALID_COLUMN_REFERENCE,
                    "there is no unique or exclusion constraint matching the ON CONFLICT specification"
                );
            }
        }
    }
    Ok(paths)
}
