//! Which table's column each column of a result shows, for `RowDescription`.
//!
//! The rule is PostgreSQL's. A column has a source if the select list only names it, also through subqueries and `WITH`
//! queries. A view is a source itself, and hides its tables. Expressions, set operations and functions have none.

use conclave_syntax::ast::{Expr, ExprKind, SelectItem};

use super::Binder;
use crate::catalog::Oid;
use crate::plan::{Expression, Slot};
use crate::protocol::ColumnSource;

/// One for each column of a relation or a result. Columns beyond the end have none.
#[derive(Clone, Default)]
pub(super) struct Sources(Vec<ColumnSource>);

impl Sources {
    /// For the columns at these positions, counted from zero, of a table or a view.
    pub fn of(relation: Oid, positions: impl Iterator<Item = usize>) -> Self {
        positions.map(|at| ColumnSource { relation, number: at as i16 + 1 }).collect()
    }

    pub fn at(&self, position: usize) -> ColumnSource {
        self.0.get(position).copied().unwrap_or_default()
    }
}

impl FromIterator<ColumnSource> for Sources {
    fn from_iter<I: IntoIterator<Item = ColumnSource>>(sources: I) -> Self {
        Self(Vec::from_iter(sources))
    }
}

/// Other expressions may be simplified to a column too, but PostgreSQL does that only after it has described them.
fn may_name_a_column(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Cast(inner, _) | ExprKind::Field(inner, _) => may_name_a_column(inner),
        kind => {
            matches!(kind, ExprKind::Column { .. } | ExprKind::ColumnIn(_) | ExprKind::WholeRow(_))
        }
    }
}

/// The slot that the output shows, provided that it has the same type.
fn slot_named_by(item: &SelectItem, output: &Expression) -> Option<Slot> {
    let SelectItem::Expr { expr, .. } = item else { return output.as_slot() };
    match &expr.kind {
        // A cast to the column's own domain checks it again here, and is nothing in PostgreSQL.
        ExprKind::Cast(inner, _)
            if matches!(inner.kind, ExprKind::Column { .. })
                && output.declared.domain().is_some() =>
        {
            let mut slots = Vec::new();
            output.add_reads(&mut slots);
            slots.into_iter().min()
        }
        _ => output.as_slot().filter(|_| may_name_a_column(expr)),
    }
}

impl Binder<'_> {
    /// For an `output` that an `item` of the current select list has just given.
    pub(super) fn source_of(&self, item: &SelectItem, output: &Expression) -> ColumnSource {
        let is_for_client = self.variables.is_none() && !self.is_in_view;
        let Some(slot) = is_for_client.then(|| slot_named_by(item, output)).flatten() else {
            return ColumnSource::default();
        };
        let mut relations = self.scopes.iter().rev().flat_map(|scope| &scope.names.relations);
        let found = relations.find_map(|relation| {
            let mut columns = relation.columns.iter();
            let at = columns.position(|it| it.slot == slot && it.declared == output.declared)?;
            Some(relation.sources.at(at))
        });
        found.unwrap_or_default()
    }
}
