//! Binds the queries that must be run only once: entries of `WITH`, and the sides of a `FULL JOIN`.

use std::sync::Arc;

use conclave_syntax::ast;
use conclave_value::{Result, Type};

use super::Binder;
use super::scope::Names;
use crate::plan::{Expression, Node, Query, Slot, Spooled, Subquery, SubqueryKind};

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

    /// One use of a spool, with slots of its own.
    pub(super) fn read_spool(&mut self, source: &Arc<Spooled>) -> Query {
        self.references.extend(source.outer.iter().filter_map(Expression::as_slot));
        let slots = self.allocate(source.rows.query.outputs.len());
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
            *slot = first + own.binary_search(slot).expect("it was listed");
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
