//! Rows have no `xmax`. But after an `INSERT`, whether it is zero says whether the row is new, and that much is known.

use conclave_syntax::ast::{Expr, ExprKind, TypeName};
use conclave_value::{Type, Value};

use super::Binder;
use crate::plan::{Expression, Operation};

/// While the `RETURNING` of an `INSERT` is bound.
pub(super) struct Inserted {
    pub alias: String,
    /// How many scopes are around that clause.
    pub depth: usize,
    pub is_new: Expression,
}

impl Inserted {
    /// Whether it is the row's `xmax`, perhaps cast to a type in which its zero is 0.
    fn is_named_by(&self, expr: &Expr) -> bool {
        match &expr.kind {
            ExprKind::Column { table, name } => {
                name == "xmax" && table.as_ref().is_none_or(|it| *it == self.alias)
            }
            ExprKind::Cast(inner, TypeName::BuiltIn(to)) => {
                let is_from_text = matches!(inner.kind, ExprKind::Cast(..));
                (to.base == Type::Text || is_from_text && to.base.is_integer())
                    && self.is_named_by(inner)
            }
            _ => false,
        }
    }
}

impl Binder<'_> {
    /// The value of `left symbol right`, if that asks whether `xmax` is zero.
    pub(super) fn test_of_xmax(
        &self,
        symbol: &str,
        [left, right]: [&Expr; 2],
    ) -> Option<Expression> {
        let inserted = self.inserted.as_ref().filter(|it| it.depth + 1 == self.scopes.len())?;
        if self.variables.is_some_and(|it| !it.yield_to_columns && it.read(None, "xmax").is_some())
        {
            return None;
        }
        // PostgreSQL compares no text with a number, and an `xid` only with one to its right.
        let takes_number = |own: &Expr| match &own.kind {
            ExprKind::Cast(_, TypeName::BuiltIn(to)) => to.base.is_integer(),
            _ => std::ptr::eq(own, left),
        };
        let asks = |own, other: &Expr| {
            inserted.is_named_by(own)
                && match &other.kind {
                    ExprKind::Literal(Value::Int(0), _) => takes_number(own),
                    ExprKind::Literal(value, Type::Unknown) => value.as_str() == Some("0"),
                    _ => false,
                }
        };
        let is_new = inserted.is_new.clone();
        match symbol {
            "=" if asks(left, right) || asks(right, left) => Some(is_new),
            "<>" if asks(left, right) || asks(right, left) => Some(is_new.negated()),
            ">" if asks(left, right) && matches!(left.kind, ExprKind::Cast(..)) => {
                Some(is_new.negated())
            }
            _ => None,
        }
    }

    pub(super) fn is_new_row(modify: &crate::plan::Modify) -> Expression {
        match modify.obstacle_witness() {
            Some(slot) => {
                Expression::condition(Operation::IsNull, vec![Expression::slot(slot, Type::Void)])
            }
            None => Expression::constant(Value::Bool(true), Type::Bool),
        }
    }
}
