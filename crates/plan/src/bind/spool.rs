//! Binds the queries that must be run only once: entries of `WITH`, recursive ones too, and the sides of a `FULL JOIN`.

use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{Distinct, FromItem, JoinKind, QueryBody, SetOperator};
use conclave_value::{Result, Type, common_type};

use super::Binder;
use super::scope::{CommonSource, CommonTable, Names};
use super::sources::Sources;
use crate::plan::{Expression, Node, Query, Recursion, Slot, Spooled, Subquery, SubqueryKind};
use crate::stop::{fail, unsupported};

/// What a statement's text says about running an entry of `WITH` once for all its uses.
#[derive(Clone, Copy)]
pub(super) struct Sharing {
    materialized: Option<bool>,
    is_mentioned_twice: bool,
    /// The statement has a limit, so some rows may never be asked for.
    pub is_limited: bool,
}

/// Where the binder was when it began a query.
#[derive(Clone, Copy)]
pub(super) struct Start {
    slot: Slot,
    reference: usize,
    volatile_count: usize,
}

impl Sharing {
    pub fn of(table: &ast::CommonTable, is_limited: bool) -> Self {
        Self {
            materialized: table.materialized,
            is_mentioned_twice: table.mentions > 1,
            is_limited,
        }
    }
}

impl Binder<'_> {
    pub(super) fn start(&self) -> Start {
        let (slot, reference) = (self.slot_count, self.references.len());
        Start { slot, reference, volatile_count: self.volatile_count }
    }

    /// As in PostgreSQL, but `NOT MATERIALIZED` counts only where nobody can tell.
    pub(super) fn must_spool(&self, query: &Query, sharing: Sharing, start: Start) -> bool {
        let is_repeatable =
            query.node.is_repeatable() && !query.outputs.iter().any(Expression::has_task);
        self.volatile_count > start.volatile_count
            || query.node.any_scan(&|scan| scan.is_locked)
            || match sharing.materialized {
                Some(true) => true,
                Some(false) => sharing.is_mentioned_twice && !is_repeatable,
                None => sharing.is_mentioned_twice,
            }
    }

    /// Plans a query that has been bound since `start`, to be run once. `is_limited` says that its
    /// readers may stop early.
    pub(super) fn spool(
        &mut self,
        query: Query,
        start: Start,
        is_limited: bool,
    ) -> Result<Arc<Spooled>> {
        let mut outputs = self.settle_all(query.outputs)?;
        let mut logical = self.compute_subqueries(query.node, &mut outputs);
        self.prune(&mut logical);
        let outer = self.outer_references(start.slot, start.reference);
        let node = self.optimize(logical.clone(), Some(&outputs), &outer)?;
        // A recursion may have no end but that its readers stop, wherever their limits stand.
        let may_stop_early = is_limited || node.any(&|it| matches!(it, Node::Recursion(_)));
        let mut rows = Subquery::new(SubqueryKind::Exists, Query { node, outputs }, false);
        rows.logical = Some((logical, self.allocate(rows.query.outputs.len().max(2)).start));
        let is_lazy = !rows.is_portable || !rows.is_steady || !outer.is_empty() || may_stop_early;
        let is_current = (!outer.is_empty()).then(|| self.allocate(1).start);
        let outer = outer.into_iter().map(|slot| Expression::slot(slot, Type::Void)).collect();
        Ok(Arc::new(Spooled { rows, outer, is_current, is_lazy }))
    }

    /// For a function in `FROM`. A subquery or a recursive term may run many times, but calls it again only
    /// if its arguments can have changed.
    pub(super) fn called_once(&mut self, query: Query, start: Start) -> Result<Query> {
        let is_recurring = |it: &CommonTable| {
            matches!(it.source, CommonSource::CurrentRow { .. } | CommonSource::OutOfReach)
        };
        // The first scope is that of the items before it.
        let may_run_again = self.scopes.len() > 1 || self.common_tables.iter().any(is_recurring);
        if !may_run_again
            || self.volatile_count == start.volatile_count
            || self.inlined.is_some()
            || !self.outer_references(start.slot, start.reference).is_empty()
        {
            return Ok(query);
        }
        self.spool(query, start, false).map(|source| self.read_spool(&source))
    }

    /// One use of a spool, with slots of its own.
    pub(super) fn read_spool(&mut self, source: &Arc<Spooled>) -> Query {
        self.references.extend(source.outer.iter().filter_map(Expression::as_slot));
        let slots = self.allocate(source.rows.query.outputs.len());
        self.note_shapes(slots.start, &source.rows.query.outputs);
        let outputs = slots.clone().zip(&source.rows.query.outputs);
        let outputs = outputs.map(|(slot, it)| it.kept_in(slot)).collect();
        Query { node: Node::Spooled { source: source.clone(), slots }, outputs }
    }

    /// Makes a side of a join one that can be read twice, and has its `names` follow. Returns also
    /// its [`Spooled::is_current`].
    pub(super) fn repeatable(
        &mut self,
        node: Node,
        names: &mut Names,
        start: Start,
    ) -> Result<(Node, Option<Slot>)> {
        if node.is_repeatable() {
            return Ok((node, None));
        }
        let mut own = Vec::from_iter(names.slots_mut().map(|slot| *slot));
        own.sort_unstable();
        own.dedup();
        self.references.extend(&own);
        // Nothing asks for the types: those who read the rows go by the names.
        let outputs = own.iter().map(|&slot| Expression::slot(slot, Type::Void)).collect();
        let source = self.spool(Query { node, outputs }, start, false)?;
        let (first, node) = (self.slot_count, self.read_spool(&source).node);
        for slot in names.slots_mut() {
            let shape = self.shapes.get(slot).cloned();
            *slot = first + own.binary_search(slot).expect("it was listed");
            self.shapes.extend(shape.map(|it| (*slot, it)));
        }
        Ok((node, source.is_current))
    }
}

impl Names {
    fn slots_mut(&mut self) -> impl Iterator<Item = &mut Slot> {
        let qualified = self.relations.iter_mut().flat_map(|relation| {
            let columns = relation.columns.iter_mut().map(|column| &mut column.slot);
            columns.chain(&mut relation.key).chain(&mut relation.witness)
        });
        qualified.chain(self.columns.iter_mut().map(|column| &mut column.slot))
    }
}

impl Binder<'_> {
    /// Binds the query of `tables[0]`. The others follow it in its `WITH` clause, or lie within it.
    pub(super) fn recursive_query(
        &mut self,
        query: &ast::Query,
        tables: &[CommonTable],
    ) -> Result<(Query, Vec<String>, Sources)> {
        let position = self.common_tables.len();
        let is_recursive = |table: &&CommonTable| {
            matches!(
                table.source,
                CommonSource::Query { is_recursive: true, .. }
                    | CommonSource::Spooled { .. }
                    | CommonSource::OutOfReach
                    | CommonSource::CurrentRow { .. }
            )
        };
        let hidden = tables
            .iter()
            .take_while(is_recursive)
            .map(|table| CommonTable { source: CommonSource::OutOfReach, ..table.clone() });
        self.common_tables.extend(hidden);
        let bound = match &query.body {
            QueryBody::SetOperation { operator: SetOperator::Union, all, left, right }
                if is_bare(query) && reads_row_by_row(right, &tables[0].name) =>
            {
                self.count_relation()?;
                let (query, names) = self.recursion(position, left, right, *all)?;
                (query, names, Sources::default())
            }
            _ => self.sourced_query(query)?,
        };
        self.common_tables.truncate(position);
        Ok(bound)
    }

    fn recursion(
        &mut self,
        position: usize,
        seed: &ast::Query,
        step: &ast::Query,
        all: bool,
    ) -> Result<(Query, Vec<String>)> {
        let (seed, names) = self.query(seed)?;
        let seeds = self.settle_all(seed.outputs)?;
        let (slots, current) = (self.allocate(seeds.len()), self.allocate(seeds.len()));
        let row_in = |slots: std::ops::Range<_>| {
            slots.zip(&seeds).map(|(slot, seed)| seed.kept_in(slot)).collect()
        };
        let (outputs, row) = (row_in(slots.clone()), row_in(current.clone()));
        current.clone().zip(&seeds).for_each(|(slot, seed)| self.note_seed(slot, seed));

        self.common_tables[position].source =
            CommonSource::CurrentRow { row, names: names.clone() };
        let compared_before = self.compared_row_count.get();
        let (step, _) = self.query(step)?;
        let compares_rows = self.compared_row_count.get() > compared_before;
        if matches!(step.node, Node::Aggregate(_) | Node::Window(_)) {
            unsupported!("an aggregate or a window function in a recursive term");
        }
        if step.outputs.len() != seeds.len() {
            fail!(SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        let mut steps = Vec::new();
        for (at, (seed, value)) in seeds.iter().zip(step.outputs).enumerate() {
            let loses_modifier =
                seed.declared.modifier.is_some() && seed.declared != value.declared;
            if common_type(&[seed.base(), value.base()], "UNION")? != seed.base() || loses_modifier
            {
                fail!(
                    DATATYPE_MISMATCH,
                    "a recursive query's column has type {} at first but {} later",
                    seed.declared,
                    value.declared
                );
            }
            self.require_one_domain(seed.base(), &[seed, &value], "UNION")?;
            let value = self.widen(value, seed.base())?;
            if !all {
                self.require_comparable([seed, &value])?;
            } else if compares_rows {
                self.require_like_seed(current.start + at, [seed, &value])?;
            }
            self.note_shape(slots.start + at, [seed, &value]);
            steps.push(value);
        }
        let terms = [(seed.node, seeds), (step.node, steps)]
            .map(|(node, row)| node.projected(slots.clone().zip(row).collect(), true));
        Ok((
            Query {
                node: Node::Recursion(Box::new(Recursion { terms, slots, current, all })),
                outputs,
            },
            names,
        ))
    }
}

fn is_bare(query: &ast::Query) -> bool {
    query.with.is_none()
        && query.order_by.is_empty()
        && query.limit.is_none()
        && query.offset.is_none()
        && query.locking.is_none()
}

fn reads_row_by_row(query: &ast::Query, table: &str) -> bool {
    let QueryBody::Select(select) = &query.body else { return false };
    is_bare(query)
        && select.distinct == Distinct::No
        && select.having.is_none()
        && select.from.iter().any(|item| is_driven_by(item, table))
}

/// Whether each of the item's rows comes from one row of the table.
fn is_driven_by(item: &FromItem, table: &str) -> bool {
    match item {
        FromItem::Table { schema: None, name, .. } => name == table,
        FromItem::Join(join) => {
            (matches!(join.kind, JoinKind::Inner | JoinKind::Left)
                && is_driven_by(&join.left, table))
                || (matches!(join.kind, JoinKind::Inner | JoinKind::Right)
                    && is_driven_by(&join.right, table))
        }
        _ => false,
    }
}
