//! The types as which the parts of a stored expression are used, so that a change of a column's type can keep them.
//!
//! PostgreSQL stores the casts that it has added to an expression, and they outlast such a change.

use conclave_syntax::ast::{Expr, ExprKind};
use conclave_value::{Modifier, Type};

use crate::plan::Expression;

/// One use of a part. Shorthand such as `BETWEEN` has several of the same.
pub struct Operand {
    pub position: u32,
    pub own: Type,
    pub used_as: Type,
    /// PostgreSQL would cast it, and not choose an operator for two types.
    pub is_cast: bool,
}

#[derive(Default)]
pub struct Operands {
    pub all: Vec<Operand>,
    /// Those of the expressions that are being bound, the innermost last.
    pub pending: Vec<Operand>,
}

impl Operands {
    pub(super) fn note_use(&mut self, value: &Expression, used_as: Type) {
        if let Some(Modifier::Length(position)) = value.declared.modifier
            && value.base() != Type::Unknown
        {
            self.pending.push(Operand { position, own: value.base(), used_as, is_cast: false });
        }
    }

    /// `bound` takes its position along in place of its modifier, on which no type depends.
    /// Its own operands are pending from `first` on.
    pub(super) fn note_bound(&mut self, expr: &Expr, first: usize, bound: &mut Expression) {
        for operand in self.pending.drain(first..) {
            // Such items are given their common type, and only then that of the comparison.
            if matches!(expr.kind, ExprKind::InList(..)) && operand.used_as == Type::Varchar {
                continue;
            }
            let is_cast = operand.own != operand.used_as && needs_cast(&operand, &expr.kind);
            self.all.push(Operand { is_cast, ..operand });
        }
        bound.declared.modifier = Some(Modifier::Length(expr.position));
    }
}

fn needs_cast(operand: &Operand, user: &ExprKind) -> bool {
    let symbol = match user {
        ExprKind::Operator { symbol, .. } | ExprKind::QuantifiedArray { symbol, .. } => symbol,
        ExprKind::IsDistinctFrom(..) | ExprKind::InList(..) | ExprKind::NullIf(..) => "=",
        // What it compares is resolved anew.
        ExprKind::Case { operand: Some(tested), branches, .. } => {
            let mut compared = branches.iter().map(|it| &it.0).chain([&**tested]);
            return compared.all(|it| it.position != operand.position);
        }
        _ => return true,
    };
    let types = [operand.own, operand.used_as].map(|it| it.element().unwrap_or(it));
    let are_among = |family: &[Type]| types.iter().all(|it| family.contains(it));
    let are_alike =
        types.iter().all(|it| it.is_integer()) || are_among(&[Type::Float4, Type::Float8]);
    !match symbol {
        "+" | "-" | "*" | "/" => are_alike,
        "=" | "<>" | "<" | "<=" | ">" | ">=" => {
            are_alike
                || are_among(&[Type::Date, Type::Timestamp, Type::TimestampTz])
                || are_among(&[Type::Name, Type::Text])
        }
        "||" => operand.used_as == Type::Text && !operand.own.is_string(),
        _ => false,
    }
}
