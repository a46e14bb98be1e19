//! Binds `WITH RECURSIVE`.
//!
//! PostgreSQL runs the recursive term on all the rows of the last round at once. We run it on one
//! row at a time, which gives the same rows if it only joins, filters and computes. Any other
//! reference to the table is out of reach, and is refused.

use conclave_syntax::ast;
use conclave_syntax::ast::{Distinct, FromItem, JoinKind, QueryBody, SetOperator};
use conclave_value::{Result, common_type};

use super::Binder;
use super::scope::{CommonSource, CommonTable};
use crate::plan::{Node, Query, Recursion};
use crate::stop::{fail, unsupported};

impl Binder<'_> {
    /// Binds the query of `tables[0]`. The others follow it in its `WITH` clause, or lie within it.
    pub(super) fn recursive_query(
        &mut self,
        query: &ast::Query,
        tables: &[CommonTable],
    ) -> Result<(Query, Vec<String>)> {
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
                self.recursion(position, left, right, *all)?
            }
            _ => self.query(query)?,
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

        self.common_tables[position].source =
            CommonSource::CurrentRow { row, names: names.clone() };
        let (step, _) = self.query(step)?;
        if matches!(step.node, Node::Aggregate(_) | Node::Window(_)) {
            unsupported!("an aggregate or a window function in a recursive term");
        }
        if step.outputs.len() != seeds.len() {
            fail!(SYNTAX_ERROR, "each UNION query must have the same number of columns");
        }
        let mut steps = Vec::new();
        for (seed, value) in seeds.iter().zip(step.outputs) {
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
            steps.push(self.widen(value, seed.base())?);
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
