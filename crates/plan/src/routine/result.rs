//! PL/pgSQL converts no field of a row that it returns: each must have the type that the routine declares.

use conclave_syntax::ast::{Expr, ExprKind};
use conclave_value::{DeclaredType, SqlError, Type, Value};

use super::Instruction;
use super::compile::Compiler;
use super::variables::{Kind, unassigned};
use crate::bind::Binder;
use crate::plan::{Expression, Operation};
use crate::stop::error;

/// Whether each has its very type and domain, and its length or scale if one is wanted.
///
/// That is not known if one only lacks a domain or the name of its row type. The binder loses those, as in a parameter
/// of `EXECUTE`, and a handler must not catch an error that PostgreSQL may not have.
/// Each that is `given` comes with whether it is spelt out, and so has lost nothing.
pub(super) fn have_types(given: &[(DeclaredType, bool)], wanted: &[DeclaredType]) -> Option<bool> {
    let has_type = |((given, is_spelt_out), wanted): (&(DeclaredType, bool), &DeclaredType)| {
        let [given, wanted] = [given, wanted].map(|it| it.without_collation());
        // A column or a result from before release 0.6 has `bigint` for `xid8`.
        let is_same = given.base.with_bigint_for_xid8() == wanted.base.with_bigint_for_xid8();
        let [own, its] = [given, wanted].map(|it| it.base.element().unwrap_or(it.base));
        let lacks_domain = is_same && given.domain().is_none() && wanted.domain().is_some();
        let lacks_name = own == Type::Record && its.fields().is_some();
        (*is_spelt_out || !(lacks_domain || lacks_name)).then(|| {
            (is_same || wanted.base == Type::Record && given.base.is_row())
                && given.domain() == wanted.domain()
                && wanted.modifier.is_none_or(|it| given.modifier == Some(it))
        })
    };
    let verdicts = Vec::from_iter(given.iter().zip(wanted).map(has_type));
    match given.len() != wanted.len() || verdicts.contains(&Some(false)) {
        true => Some(false),
        false => (!verdicts.contains(&None)).then_some(true),
    }
}

/// Says of each row that `value` may come to whether it has the fields of `result`, if that is known.
fn judge(binder: &Binder, value: &Expression, result: Type, verdicts: &mut Vec<Option<bool>>) {
    let declared = |row: Type| Vec::from_iter(row.fields().into_iter().flatten().map(|it| it.1));
    let fits = |given: &[(DeclaredType, bool)]| have_types(given, &declared(result));
    let own = binder.named_type(value).unwrap_or(value.base());
    let choices: Vec<_> = match &value.operation {
        Operation::Fail(_) | Operation::Constant(Value::Null) => return,
        _ if own == result => return verdicts.push(Some(true)),
        _ if own != Type::Record => {
            let fields = Vec::from_iter(declared(own).into_iter().map(|it| (it, false)));
            return verdicts.push(if own.is_row() { fits(&fields) } else { Some(false) });
        }
        Operation::Row(_) => {
            let field = |it: &Expression| {
                (binder.named_type(it).map_or(it.declared, Into::into), it.is_spelt_out())
            };
            return verdicts.push(fits(&Vec::from_iter(value.operands.iter().map(field))));
        }
        Operation::Case => value.operands.chunks(2).filter_map(<[_]>::last).collect(),
        Operation::Coalesce | Operation::Cast(_) => value.operands.iter().collect(),
        _ => match value.as_subquery() {
            Some(subquery) => subquery.query.outputs.iter().collect(),
            None => return verdicts.push(None),
        },
    };
    choices.into_iter().for_each(|it| judge(binder, it, result, verdicts));
}

impl Compiler<'_> {
    /// The error for returning `expr` as a `result`, unless that is no row or has the same fields.
    pub(super) fn mismatch_of_row(&self, expr: &Expr, result: Type) -> Option<SqlError> {
        result.fields()?;
        let (mut binder, mut verdicts) =
            (Binder::in_routine(self.catalog, &self.variables), Vec::new());
        let value = binder.value(expr, None).ok()?;
        judge(&binder, &value, result, &mut verdicts);
        if verdicts.iter().all(|it| *it == Some(true)) {
            None
        } else if verdicts.iter().all(|it| *it == Some(false)) {
            Some(error!(
                DATATYPE_MISMATCH,
                "returned record type does not match expected record type"
            ))
        } else {
            let error = SqlError::unsupported(
                "returning a row whose fields may have other types than the result's",
            );
            Some(error.with_hint(format!("Cast the row to {result}.")))
        }
    }

    /// PostgreSQL's `RETURN NEXT` takes a variable that is a row apart even if `result` is none, and gives its only field or fails.
    pub(super) fn refusal_of_next(&self, expr: &Expr, result: Type) -> Option<SqlError> {
        let is_variable = matches!(expr.kind, ExprKind::Column { .. } | ExprKind::Parameter(..));
        if !is_variable || result.is_row() {
            return None;
        }
        let value = Binder::in_routine(self.catalog, &self.variables).value(expr, None).ok()?;
        value.base().is_row().then(|| {
            SqlError::unsupported(format_args!("RETURN NEXT of a row in a set of {result}"))
                .with_hint("Name its field, or cast the whole row.")
        })
    }

    /// `RETURN NEXT` takes a null for a row of nulls. But a `record` that is null has no fields to give.
    pub(super) fn error_if_null(&self, expr: &Expr) -> Option<SqlError> {
        let ExprKind::Column { table: label, name, .. } = &expr.kind else { return None };
        matches!(self.variables.find(label.as_deref(), name)?, Kind::Record(_))
            .then(|| unassigned(name))
    }

    /// A null passes for any row. The blocks of a `RETURN` have been left by the time that it fails.
    pub(super) fn null_or_failure(
        &mut self,
        expr: &Expr,
        result: Type,
        error: SqlError,
    ) -> Expression {
        let value = self.bind(|binder| binder.value(expr, None));
        let held = self.variables.allocate(value.declared);
        self.push(Instruction::Assign(held.slot, value));
        if !self.routine.returns_set && self.enclosures.iter().any(|it| it.has_handlers) {
            self.push(Instruction::Unprotect);
        }
        let is_null = Expression::condition(Operation::IsNull, vec![held.value()]);
        let choices = vec![is_null, Expression::null(result), Expression::failure(error, result)];
        Expression::new(Operation::Case, choices, result)
    }
}
