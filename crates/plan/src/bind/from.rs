//! Binds `FROM` and `WITH` clauses.

use std::mem::{replace, take};
use std::rc::Rc;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{FromItem, JoinCondition, JoinKind, LockWait, Privilege, Statement};
use conclave_value::{Collation, Result, Type, Value};

use super::Binder;
use super::call::Called;
use super::former::Construct;
use super::needs::Lender;
use super::scope::{CommonSource, CommonTable, Name, Names, Relation, Scope, find_name, hidden};
use super::sources::Sources;
use super::spool::Sharing;
use crate::catalog::{Object, Sequence, Table, View, schema_name};
use crate::plan::{
    Expression, JoinShape, ListSource, Modify, Node, Operation, Query, Scan, Slot, Task,
};
use crate::stop::{error, fail, unsupported};
use crate::system;
use crate::system::{Definition, SystemRelation};

/// What a level of query costs of the depth that a statement may have.
const QUERY_DEPTH: usize = 4;
/// In one `FROM` list. Ordering them takes time that grows with the cube.
const JOINED_MAX: usize = 32;

impl Binder<'_> {
    /// Runs `bind` with the tables of a `WITH` clause in sight. Returns also the
    /// [`Spooled::is_current`] of those that depend on an outer query's row.
    ///
    /// [`Spooled::is_current`]: crate::plan::Spooled::is_current
    pub(super) fn with<T>(
        &mut self,
        with: Option<&ast::With>,
        is_limited: bool,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<Slot>)> {
        let (first, is_top) = (self.common_tables.len(), self.size.depth == 0);
        self.descend(QUERY_DEPTH, |binder| {
            for table in with.iter().flat_map(|with| &with.tables) {
                let name = table.name.clone();
                if binder.common_tables[first..].iter().any(|other| other.name == name) {
                    fail!(DUPLICATE_ALIAS, "WITH query name \"{name}\" specified more than once");
                }
                let source = match &table.statement {
                    Statement::Query(query) => CommonSource::Query {
                        query: Rc::new((**query).clone()),
                        scope_count: binder.scopes.len(),
                        is_recursive: with.is_some_and(|with| with.recursive),
                        sharing: Sharing::of(table, is_limited),
                    },
                    _ if with.is_some_and(|with| with.recursive) => {
                        unsupported!("changing rows in WITH RECURSIVE")
                    }
                    _ if !is_top => unsupported!("a data-modifying WITH below the top level"),
                    statement => {
                        let (modify, fields) = binder.modification(statement)?;
                        binder
                            .preludes
                            .push(Arc::new(Modify { is_postponed: table.mentions == 0, ..modify }));
                        CommonSource::Prelude { position: binder.preludes.len() - 1, fields }
                    }
                };
                binder.common_tables.push(CommonTable {
                    name,
                    columns: table.columns.clone(),
                    source,
                });
            }
            let bound = bind(binder)?;
            let correlated = binder.common_tables.drain(first..).filter_map(|it| match it.source {
                CommonSource::Spooled { source, .. } => source.is_current,
                _ => None,
            });
            Ok((bound, correlated.collect()))
        })
    }

    /// Runs `bind` on a text from the catalog, with all the statement's names out of sight.
    pub(super) fn isolated<T>(
        &mut self,
        lender: Lender,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let hidden = (
            take(&mut self.scopes),
            take(&mut self.common_tables),
            self.variables.take(),
            self.inlined.take(),
        );
        let (was_in_view, trace) = (replace(&mut self.is_in_view, true), self.trace.take());
        let outer = replace(&mut self.lender, lender);
        let bound = self.descend(1, bind);
        self.lender = outer;
        let bound = bound.map_err(|mut error| {
            error.position = None;
            error
        })?;
        (self.scopes, self.common_tables, self.variables, self.inlined) = hidden;
        (self.is_in_view, self.trace) = (was_in_view, trace);
        Ok(bound)
    }

    pub(super) fn relations(
        &mut self,
        items: &[FromItem],
        locking: Option<&ast::Locking>,
    ) -> Result<(Node, Names)> {
        let skipping = locking.filter(|it| it.wait == LockWait::SkipLocked);
        let skipped = skipping.map(|it| self.table_to_skip_in(items, it)).transpose()?;
        if skipping.is_some() && !matches!(items, [FromItem::Table { .. }]) {
            self.note_novelty(|| "SKIP LOCKED on a join".to_owned());
        }
        let mut joined: Option<(Node, Names)> = None;
        for item in items {
            joined = Some(match joined {
                None => self.relation_of(item, &[], locking)?,
                Some((left, mut names)) => {
                    let (right, right_names, is_lateral) =
                        self.beside(&[], &names, item, locking)?;
                    names.add(right_names)?;
                    (
                        left.joined(right, Vec::new(), JoinShape { is_lateral, is_outer: false }),
                        names,
                    )
                }
            });
        }
        let (mut node, names) = joined.unwrap_or_default();
        if let (Node::Scan(scan), Some(locking)) = (&mut node, locking)
            && scan.is_locked
            && locking.wait == LockWait::Wait
        {
            scan.early_lock = Some(crate::plan::RowLock::new(&scan.table, locking).mode);
        } else if locking.is_some() && matches!(items, [FromItem::Join(_)] | [_, _, ..]) {
            Self::lock_only_above(&mut node);
        }
        if skipped.flatten().and_then(|it| names.relation(it)).is_some_and(|it| it.is_optional) {
            unsupported!("locking the nullable side of an outer join");
        }
        let mut locked = locking.iter().flat_map(|locking| &locking.tables);
        if let Some(name) = locked.find(|name| names.relation(name).is_none()) {
            fail!(
                UNDEFINED_TABLE,
                "relation \"{name}\" in FOR UPDATE clause not found in FROM clause"
            );
        }
        Ok((node, names))
    }

    /// Binds an item that follows others, and says whether it reads the columns of those on its `left`.
    fn beside(
        &mut self,
        earlier: &[&Names],
        left: &Names,
        item: &FromItem,
        locking: Option<&ast::Locking>,
    ) -> Result<(Node, Names, bool)> {
        if left.relations.len() >= JOINED_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "a query can join at most {JOINED_MAX} tables");
        }
        let first_reference = self.references.len();
        let (node, names) = self.relation_of(item, &[earlier, &[left]].concat(), locking)?;
        let mut read = self.references[first_reference..].iter();
        Ok((node, names, read.any(|&slot| left.owner_of(slot).is_some())))
    }

    /// Runs `bind` for a function or a lateral subquery. Nothing else sees the `earlier` items of its `FROM`:
    /// to any other subquery or `ON`, the same names mean the columns of an outer query.
    fn laterally<T>(
        &mut self,
        earlier: &[&Names],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut visible = Names::default();
        earlier.iter().try_for_each(|&names| visible.add(names.clone()))?;
        self.within(Scope::new(visible), "FROM", bind)
    }

    fn relation_of(
        &mut self,
        item: &FromItem,
        earlier: &[&Names],
        locking: Option<&ast::Locking>,
    ) -> Result<(Node, Names)> {
        self.count_relation()?;
        let (node, mut relation, alias) = match item {
            FromItem::Join(join) => return self.descend(2, |it| it.join(join, earlier, locking)),
            FromItem::Table { schema, name, alias, position: ast::Position(position) } => {
                let own = alias.as_ref().map_or(name, |alias| &alias.name);
                let locking = locking.filter(|l| l.tables.is_empty() || l.tables.contains(own));
                let bound = self.named_relation(schema.as_deref(), name, locking);
                let (node, mut relation) = bound.map_err(|error| error.at(*position))?;
                let is_common =
                    schema.is_none() && self.common_tables.iter().any(|it| it.name == *name);
                if !is_common && alias.as_ref().is_some_and(|alias| !alias.columns.is_empty()) {
                    relation.fields = relation.columns.iter().map(|it| it.name.clone()).collect();
                }
                (node, relation, alias.as_ref())
            }
            FromItem::Subquery { query, alias, lateral } => {
                let is_meant =
                    |it: &&ast::Locking| it.tables.is_empty() || it.tables.contains(&alias.name);
                self.locks.hand_down(locking.filter(is_meant));
                let visible = if *lateral { earlier } else { &[] };
                let (query, names, sources) =
                    self.laterally(visible, |it| it.sourced_query(query))?;
                let (node, relation) = self.derived(query, names, &alias.name)?;
                (node, Relation { sources, ..relation }, Some(alias))
            }
            FromItem::Function { call, with_ordinality, alias } => {
                let (node, relation) = self.laterally(earlier, |it| {
                    it.function_relation(call, *with_ordinality, alias.as_ref())
                })?;
                (node, relation, alias.as_ref())
            }
        };
        self.trace_item(item, &node, &relation, alias);
        if let Some(alias) = alias {
            relation.schema.take_if(|_| relation.alias != alias.name);
            relation.is_aliased = true;
            relation.alias.clone_from(&alias.name);
            rename(&mut relation, &alias.columns)?;
        }
        Ok((node, Names::of(relation)))
    }

    fn named_relation(
        &mut self,
        schema: Option<&str>,
        name: &str,
        locking: Option<&ast::Locking>,
    ) -> Result<(Node, Relation)> {
        let common = self.common_tables.iter().rposition(|table| table.name == name);
        let (catalog, written) = (self.catalog, written(schema, name));
        let key = catalog.resolve(&written);
        match (schema, common) {
            (None, Some(position)) => return self.common_table(position),
            _ if let Some(relation) = catalog.system_relation(schema, name, self.is_in_view) => {
                if self.trace.is_some()
                    && crate::catalog::relation_added_at(name) == Some(conclave_types::Level::V0_6)
                {
                    self.note_novelty(|| format!("a use of {name}"));
                }
                return self.system_relation(relation);
            }
            (None, _) if catalog.may_mean_a_standard_view(name) => {
                unsupported!("naming information_schema.{name} without its schema")
            }
            _ if catalog.is_name_taken(&key) => {}
            (Some("conclave"), _) => {
                let (query, names) = system::view(self.catalog, name)?;
                let (query, _) = self.query(&query)?;
                return self.derived(query, names, name).map(in_schema("conclave"));
            }
            (Some("pg_catalog" | "information_schema"), _) => {
                unsupported!("the system catalog {name}")
            }
            (None, _) if name.starts_with("pg_") => unsupported!("the system catalog {name}"),
            _ => {}
        }
        let object = catalog.relation(&key)?;
        if !self.is_in_view {
            catalog.require_own(&key)?;
        }
        self.need_on_some(object.clone(), Privilege::Select);
        if locking.is_some() {
            self.need_on_some(object.clone(), Privilege::Update);
            self.uses.locks_rows = true;
        }
        match object {
            Object::Table(table) => {
                let (mut scan, mut names) = self.scan(table, name);
                locking.inspect(|locking| self.locks.add(&mut scan, locking));
                self.uses.locked_tables.extend(locking.map(|_| table.clone()));
                Ok((Node::Scan(Box::new(scan)), names.relations.remove(0)))
            }
            Object::View(view) => {
                self.locks.hand_down(locking);
                let (node, relation) = self.view(view)?;
                let sources = Sources::of(view.oid, 0..view.columns.len());
                Ok((node, Relation { object: Some(object.clone()), sources, ..relation }))
            }
            Object::Sequence(sequence) => {
                self.uses
                    .sequences
                    .recalled
                    .push(Some(ast::unqualified(&sequence.name).to_owned()));
                let sources = Sources::of(sequence.oid, 0..Sequence::COLUMNS.len());
                let columns = Sequence::COLUMNS.map(|(name, base)| (name.to_owned(), base.into()));
                let Called::Rows(node, columns) =
                    self.unnest(ListSource::Sequence(sequence.clone()), columns.into())
                else {
                    unreachable!("it gives rows")
                };
                let (names, outputs) = columns.into_iter().unzip();
                let derived = self.derived(Query { node, outputs }, names, name);
                derived.map(in_schema(schema_name(&key))).map(with_sources(sources))
            }
            other => fail!(WRONG_OBJECT_TYPE, "{} cannot be read", other.title()),
        }
    }

    pub(super) fn scan(&mut self, table: &Arc<Table>, alias: &str) -> (Scan, Names) {
        let base = self.allocate(table.width()).start;
        self.uses.tables.push(table.clone());
        self.guard_row(table, base);
        (Scan::new(table.clone(), base), Names::of_table(table, alias, base))
    }

    pub(super) fn view(&mut self, view: &View) -> Result<(Node, Relation)> {
        self.isolated(Lender::of(view), |binder| binder.view_query(view))
    }

    pub(super) fn view_query(&mut self, view: &View) -> Result<(Node, Relation)> {
        let parsed = conclave_syntax::parse_paced(&view.text)?;
        let Some(Statement::Query(query)) = parsed.first().map(|statement| &statement.tree) else {
            fail!(DATA_CORRUPTED, "the text of view \"{}\" is not a query", view.name);
        };
        let (mut query, names) = self.query(query)?;
        let mut available = names.into_iter().zip(take(&mut query.outputs));
        for column in &view.columns {
            let Some((_, output)) = available.find(|(name, _)| *name == column.source) else {
                fail!(
                    UNDEFINED_COLUMN,
                    "view \"{}\" needs column \"{}\"",
                    view.name,
                    column.source
                );
            };
            // Its text has `bigint` for `xid8`.
            query.outputs.push(match column.declared.base {
                base if base.has_xid8() => self.widen(output, base)?,
                _ => output,
            });
        }
        let names = view.columns.iter().map(|column| column.name.clone()).collect();
        self.derived(query, names, &view.name).map(in_schema(schema_name(&view.name)))
    }

    fn common_table(&mut self, position: usize) -> Result<(Node, Relation)> {
        let CommonTable { name, columns, source } = self.common_tables[position].clone();
        let (node, mut relation) = match source {
            CommonSource::Prelude { fields, .. } if fields.is_empty() => {
                unsupported!("reading WITH query \"{name}\", which has no RETURNING clause,")
            }
            CommonSource::Prelude { position, fields } => {
                let slots = self.allocate(fields.len());
                let sources = fields.iter().map(|it| it.source).collect();
                let column =
                    |((field, slot), value): ((crate::protocol::Field, _), &Expression)| Name {
                        name: field.name,
                        slot,
                        declared: value.declared,
                        collation: value.collation,
                    };
                let returned = &self.preludes[position].clone().returning;
                self.note_shapes(slots.start, returned);
                let columns =
                    fields.into_iter().zip(slots.clone()).zip(returned).map(column).collect();
                (
                    Node::Prelude { position, slots, is_single: self.preludes[position].is_single },
                    Relation { alias: name, columns, sources, ..Relation::default() },
                )
            }
            CommonSource::OutOfReach => unsupported!("this recursive reference to \"{name}\""),
            CommonSource::CurrentRow { row, names } => {
                self.common_tables[position].source = CommonSource::OutOfReach;
                self.derived(Query { node: Node::Once, outputs: row }, names, &name)?
            }
            CommonSource::Query { query, scope_count, is_recursive, sharing } => {
                let mut later = self.common_tables.split_off(position);
                let mut inner = self.scopes.split_off(scope_count);
                let (start, before) = (self.start(), self.size.relation_count);
                let (mut query, names, sources) = if is_recursive {
                    self.recursive_query(&query, &later)?
                } else {
                    self.sourced_query(&query)?
                };
                if self.must_spool(&query, sharing, start) {
                    let source = self.spool(query, start, sharing.is_limited)?;
                    query = self.read_spool(&source);
                    let (names, relation_count) =
                        (names.clone(), self.size.relation_count - before);
                    later[0].source = CommonSource::Spooled {
                        source,
                        names,
                        sources: sources.clone(),
                        relation_count,
                    };
                }
                self.common_tables.append(&mut later);
                self.scopes.append(&mut inner);
                self.derived(query, names, &name).map(with_sources(sources))?
            }
            CommonSource::Spooled { source, names, sources, relation_count } => {
                // What walks a plan goes into it at each use.
                (0..relation_count).try_for_each(|_| self.count_relation())?;
                let query = self.read_spool(&source);
                self.derived(query, names, &name).map(with_sources(sources))?
            }
        };
        rename(&mut relation, &columns)?;
        Ok((node, relation))
    }

    /// Makes a relation of a query's result.
    fn derived(
        &mut self,
        query: Query,
        names: Vec<String>,
        alias: &str,
    ) -> Result<(Node, Relation)> {
        let outputs = self.settle_all(query.outputs)?;
        let mut assignments: Vec<_> = self.allocate(outputs.len()).zip(outputs).collect();
        assignments.iter().for_each(|(slot, value)| self.note_shape(*slot, [value]));
        let column = |(name, (slot, output)): (_, &(_, Expression))| Name {
            name,
            slot: *slot,
            declared: output.declared,
            collation: output.collation,
        };
        let columns = names.into_iter().zip(&assignments).map(column).collect();
        // It has no type, by which `prune` knows to drop it unless something reads it.
        let (alias, witness) = (ast::unqualified(alias).to_owned(), self.allocate(1).start);
        assignments.push((witness, Expression::constant(Value::Bool(true), Type::Void)));
        assignments.extend(self.keys_to_lock(&query.node));
        let relation = Relation { alias, columns, witness: Some(witness), ..Relation::default() };
        Ok((query.node.projected(assignments, true), relation))
    }

    fn function_relation(
        &mut self,
        call: &ast::FunctionCall,
        with_ordinality: bool,
        alias: Option<&ast::Alias>,
    ) -> Result<(Node, Relation)> {
        let start = self.start();
        let called = self.within(Scope::default(), "functions in FROM", |b| {
            match alias.filter(|it| !it.types.is_empty()) {
                Some(alias) => b.rows_as_defined(call, alias),
                None => b.plain_function(call),
            }
        })?;
        let single = |binder: &mut Self, name, mut value: Expression| {
            let node = Node::Once.projected(vec![binder.put_in_slot(&mut value)], false);
            (node, vec![(name, value)])
        };
        // A parameter's name is kept, even if it is the function's.
        let is_named = match &called {
            Called::Named(..) => true,
            Called::Rows(Node::Routine { call, .. }, _) => {
                self.catalog.routine(call.routine).is_some_and(|it| it.names_its_result())
            }
            _ => false,
        };
        let result = match &called {
            Called::Rows(Node::Routine { call, .. }, _) => {
                self.catalog.routine(call.routine).and_then(|it| it.returns)
            }
            _ => None,
        };
        let (node, mut columns) = match called {
            Called::Value(value) => single(self, ast::unqualified(&call.name).to_owned(), value),
            Called::Named(name, value) => single(self, name, value),
            Called::Rows(node, columns) => (node, columns),
        };
        let mut row_type = result.filter(|it| it.fields().is_some());
        if let [(_, row)] = &mut columns[..] {
            self.name_whole_row(row)?;
            row_type = row_type.or(Some(row.base()));
            columns = super::parts::fields(row).unwrap_or(columns);
        }
        let declared = row_type.and_then(Type::fields);
        if let ([(name, _)], Some(alias)) = (&mut columns[..], alias)
            && name == ast::unqualified(&call.name)
            && !is_named
            && declared.is_none()
        {
            name.clone_from(&alias.name);
        }
        match &node {
            _ if !with_ordinality => {}
            Node::Unnest(unnest) => columns
                .push(("ordinality".to_owned(), Expression::slot(unnest.ordinal, Type::Int8))),
            _ => unsupported!("WITH ORDINALITY for {}", call.name),
        }
        let (names, outputs) = columns.into_iter().unzip();
        let query = self.called_once(Query { node, outputs }, start)?;
        let (node, mut relation) = self.derived(query, names, &call.name)?;
        if let Some(fields) = declared.filter(|_| !with_ordinality) {
            relation.fields = fields.iter().map(|it| it.0.to_string()).collect();
            // `RETURN QUERY` compares the type of its whole row.
            let is_returned = self.is_returned && !self.is_in_view;
            relation.object = row_type.filter(|_| is_returned).map(Object::Type);
        }
        // The alias of a function of one column also stands for that column, and so does its own name.
        let name = alias.map_or(ast::unqualified(&call.name), |it| &it.name);
        if let ([only], None) = (&relation.columns[..], declared) {
            relation.columns.push(Name { name: hidden(name), ..only.clone() });
        }
        Ok((node, relation))
    }

    /// Gives it its table's type, so that it is taken apart. Views have been stored with it as one column.
    fn name_whole_row(&self, row: &mut Expression) -> Result<()> {
        match (row.base(), self.named_type(row)) {
            (Type::Record, Some(_)) if self.is_in_view => {
                self.admit_former(Construct::WholeRowsInFrom)?
            }
            (Type::Record, Some(_)) if self.is_for_new_view => {
                return Err(Construct::WholeRowsInFrom.refusal());
            }
            (Type::Record, Some(named)) => row.declared = named.into(),
            _ => {}
        }
        Ok(())
    }

    /// A relation of `pg_catalog` or `information_schema`.
    fn system_relation(&mut self, relation: &'static SystemRelation) -> Result<(Node, Relation)> {
        let (mut query, names) = match &relation.definition {
            Definition::View(query) => {
                self.isolated(self.lender.clone(), |binder| binder.query(query))?
            }
            Definition::Table(table) => {
                if let Some(guard) = relation.guard() {
                    self.need(guard, Privilege::Select);
                }
                let columns = table.columns.iter().map(|it| (it.name.to_owned(), it.base.into()));
                let Called::Rows(node, mut columns) =
                    self.unnest(ListSource::System(table, None), columns.collect())
                else {
                    unreachable!("it gives rows")
                };
                // These are worked out only if the query reads them.
                let subject = columns[0].1.clone();
                for (name, value) in &mut columns {
                    if let Some(size) = crate::system::Size::of_column(table.name, name) {
                        *value = self.task(Task::Size(size), vec![subject.clone()], value.base());
                    }
                }
                let oid = Expression::constant(Value::Int(relation.oid.into()), Type::Oid);
                let (names, outputs) =
                    columns.into_iter().chain([(hidden("tableoid"), oid)]).unzip();
                (Query { node, outputs }, names)
            }
        };
        if relation.has_ascii_texts() {
            let shown = |(value, name): (Expression, &String)| {
                let declared = relation.type_of(name, value.declared);
                Expression { declared, ..value }.collated(Collation::Ascii)
            };
            query.outputs =
                self.settle_all(query.outputs)?.into_iter().zip(&names).map(shown).collect();
        }
        let (node, own) =
            self.derived(query, names, relation.name).map(in_schema(relation.schema))?;
        // Drivers look a source up in `pg_attribute`, which does not list the columns of the catalog's views.
        let sources = match &relation.definition {
            Definition::Table(table) => Sources::of(relation.oid, 0..table.columns.len()),
            Definition::View(_) => Sources::default(),
        };
        Ok((node, Relation { is_abridged: relation.is_abridged(), sources, ..own }))
    }

    fn join(
        &mut self,
        join: &ast::Join,
        earlier: &[&Names],
        locking: Option<&ast::Locking>,
    ) -> Result<(Node, Names)> {
        let (relation_count, part_count) = (self.size.relation_count, self.size.part_count);
        let mut correlated = Vec::new();
        let mut side = |binder: &mut Self, node, names: &mut Names, start| -> Result<Node> {
            if join.kind != JoinKind::Full {
                return Ok(node);
            }
            let (node, is_current) = binder.repeatable(node, names, start)?;
            correlated.extend(is_current);
            Ok(node)
        };
        let (start, (left, mut left_names)) =
            (self.start(), self.relation_of(&join.left, earlier, locking)?);
        let (left, start) = (side(self, left, &mut left_names, start)?, self.start());
        let (right, mut right_names, is_lateral) =
            self.beside(earlier, &left_names, &join.right, locking)?;
        let (right, volatile_count) =
            (side(self, right, &mut right_names, start)?, self.volatile_count);
        let mut names = left_names.clone();
        names.add(right_names.clone())?;
        let shared = shared_names(&join.condition, &left_names, &right_names)?;
        let (mut conditions, mut merges) = (Vec::new(), Vec::new());
        if let JoinCondition::On(condition) = &join.condition {
            let bind = |binder: &mut Self| binder.condition(condition, "JOIN/ON");
            conditions =
                self.within(Scope::new(names.clone()), "JOIN conditions", bind)?.into_conjuncts();
        }
        names.columns.retain(|column| !shared.contains(&column.name));
        for (position, name) in shared.iter().enumerate() {
            let (condition, merge, merged) =
                self.shared_column(name, [&left_names, &right_names], join.kind)?;
            conditions.push(condition);
            merges.push(merge);
            names.columns.insert(position, merged);
        }
        let (lefts, rights) = names.relations.split_at_mut(left_names.relations.len());
        for (side, kind) in [(lefts, JoinKind::Right), (rights, JoinKind::Left)] {
            side.iter_mut()
                .for_each(|it| it.is_optional |= [kind, JoinKind::Full].contains(&join.kind));
        }
        let shape = JoinShape { is_outer: join.kind != JoinKind::Inner, is_lateral };
        match join.kind {
            JoinKind::Inner | JoinKind::Left => Ok((left.joined(right, conditions, shape), names)),
            JoinKind::Right if !is_lateral => Ok((right.joined(left, conditions, shape), names)),
            JoinKind::Full
                if !is_lateral && locking.is_none() && self.volatile_count == volatile_count =>
            {
                // Each side is read twice, and so counts twice.
                (relation_count..self.size.relation_count)
                    .try_for_each(|_| self.count_relation())?;
                self.count_parts(self.size.part_count - part_count)?;
                let (node, names) = self.full_join(left, right, conditions, names, merges);
                Ok((node.renewing(correlated.into_iter()), names))
            }
            JoinKind::Right | JoinKind::Full => {
                unsupported!(
                    "a lateral RIGHT or FULL JOIN, or a FULL JOIN that locks or whose condition is volatile,"
                )
            }
        }
    }

    /// A left join, followed by the right side's rows that have no partner. The first
    /// columns are those of `USING`, whose values are the `merges`.
    fn full_join(
        &mut self,
        left: Node,
        right: Node,
        conditions: Vec<Expression>,
        mut names: Names,
        merges: Vec<Expression>,
    ) -> (Node, Names) {
        let (shared, mut merged) = (merges.len(), Vec::new());
        for (column, merge) in names.columns.iter_mut().zip(merges) {
            column.slot = self.allocate(1).start;
            self.note_shape(column.slot, [&merge]);
            merged.push((column.slot, merge));
        }
        // Like all columns they belong to a relation, though to one that no query can name.
        let marker = self.allocate(1).start;
        names.relations.push(Relation {
            alias: format!("\0{marker}"),
            columns: names.columns[..shared].to_vec(),
            ..Relation::default()
        });

        let shape = JoinShape { is_outer: true, is_lateral: false };
        let marked = left
            .clone()
            .projected(vec![(marker, Expression::constant(Value::Bool(true), Type::Bool))], false);
        let is_unmatched =
            Expression::condition(Operation::IsNull, vec![Expression::slot(marker, Type::Bool)]);
        let unmatched =
            right.clone().joined(marked, conditions.clone(), shape).filtered(vec![is_unmatched]);
        (
            Node::Append(vec![left.joined(right, conditions, shape), unmatched])
                .projected(merged, false),
            names,
        )
    }

    /// For a column of `USING`: its condition, its value in a full join, and what its bare name means.
    fn shared_column(
        &mut self,
        name: &str,
        sides: [&Names; 2],
        kind: JoinKind,
    ) -> Result<(Expression, Expression, Name)> {
        let find = |side: usize| {
            find_name(&sides[side].columns, name)?.ok_or_else(|| {
                let side = ["left", "right"][side];
                error!(
                    UNDEFINED_COLUMN,
                    "column \"{name}\" specified in USING clause does not exist in {side} table"
                )
            })
        };
        let columns = [find(0)?, find(1)?];
        let values = columns.map(|column| self.read(column));
        let [left, right] = values.clone();
        let (values, declared) = self.unify(values.into(), "JOIN/USING")?;
        // Equal values may look different. An inner join shows the side that needs no conversion.
        let is_right = kind == JoinKind::Right
            || (kind == JoinKind::Inner
                && columns[0].declared != declared
                && columns[1].declared == declared);
        let Some(slot) = values[usize::from(is_right)].as_slot() else {
            unsupported!("USING between columns of these two types");
        };
        let collation = match kind {
            JoinKind::Full => Expression::collation_of(&values),
            _ => values[usize::from(is_right)].collation,
        };
        // They are compared as `ON` would compare them, which need not be in their common type.
        Ok((
            self.operator("=", Some(left), right)?,
            Expression::new(Operation::Coalesce, values, declared),
            Name { name: name.to_owned(), slot, declared, collation },
        ))
    }
}

/// The columns that a join compares by their names.
fn shared_names(condition: &JoinCondition, left: &Names, right: &Names) -> Result<Vec<String>> {
    Ok(match condition {
        JoinCondition::Using(names) => {
            let mut seen = std::collections::BTreeSet::new();
            if let Some(name) = names.iter().find(|name| !seen.insert(*name)) {
                fail!(DUPLICATE_COLUMN, "column name \"{name}\" appears more than once in USING");
            }
            names.clone()
        }
        JoinCondition::Natural => {
            let names = left.columns.iter().filter(|it| it.is_shown()).map(|it| it.name.clone());
            names.filter(|name| right.columns.iter().any(|it| it.name == *name)).collect()
        }
        JoinCondition::On(_) | JoinCondition::Cross => Vec::new(),
    })
}

pub(super) fn written(schema: Option<&str>, name: &str) -> String {
    schema.map_or_else(|| name.to_owned(), |schema| ast::qualified(schema, name))
}

fn in_schema(schema: &str) -> impl FnOnce((Node, Relation)) -> (Node, Relation) {
    |(node, relation)| (node, Relation { schema: Some(schema.to_owned()), ..relation })
}

fn with_sources(sources: Sources) -> impl FnOnce((Node, Relation)) -> (Node, Relation) {
    |(node, relation)| (node, Relation { sources, ..relation })
}

fn rename(relation: &mut Relation, names: &[String]) -> Result<()> {
    let (alias, available, given) =
        (&relation.alias, relation.columns.iter().filter(|it| it.is_shown()).count(), names.len());
    if given > available {
        fail!(
            INVALID_COLUMN_REFERENCE,
            "table \"{alias}\" has {available} columns available but {given} columns specified"
        );
    }
    relation.columns.iter_mut().zip(names).for_each(|(column, name)| column.name.clone_from(name));
    Ok(())
}
