//! Binds expressions that are part of no query. Other crates have no binder of their own, so these are their only way.
//!
//! **What is bound is authorized before it runs.** Each function here gives an [`Unauthorized`], or an expression that
//! takes no privilege, or none at all.

use conclave_syntax::ast;
use conclave_value::{Context, Result, SqlError, SqlState, Type};

use super::{Binder, require_plain_default};
use crate::catalog::{AggregateDefinition, Catalog, Column, ColumnDefault, Table};
use crate::plan::{Expression, Slot, Uses};
use crate::stop::{Flow, unsupported};

/// Judges privileges for the code that is running.
pub trait Authorizer {
    fn authorize_uses(&self, uses: &Uses) -> Flow<()>;
}

/// Expressions that cannot be reached until the privileges that they take have been checked.
#[must_use]
pub struct Unauthorized<T>(Authorized<T>);

pub struct Authorized<T> {
    pub bound: T,
    /// Of the frame that they need.
    pub slot_count: usize,
    pub uses: Uses,
}

impl<T> Unauthorized<T> {
    fn new(bound: T, binder: Binder) -> Self {
        let (slot_count, uses) = binder.finish();
        Self(Authorized { bound, slot_count, uses })
    }

    pub fn authorize(self, authorizer: &impl Authorizer) -> Flow<Authorized<T>> {
        authorizer.authorize_uses(&self.0.uses).map(|()| self.0)
    }
}

/// The defaults of these columns, over a frame whose first slots are `reserved` for other uses.
pub fn bind_defaults<'c>(
    catalog: &Catalog,
    columns: impl IntoIterator<Item = &'c Column>,
    reserved: usize,
) -> Result<Unauthorized<Vec<Expression>>> {
    let mut binder = Binder::new(catalog, vec![Type::Void; reserved]);
    let defaults = columns.into_iter().map(|it| binder.default_of(it)).collect::<Result<_>>()?;
    Ok(Unauthorized::new(defaults, binder))
}

/// The new value of a column whose type is changed.
pub struct NewValue {
    pub value: Expression,
    /// The old column, if the value is just that one's, converted.
    pub source: Option<Slot>,
}

/// Each expression, over a row of `old`, for assignment to its column.
pub fn bind_new_values<'c>(
    catalog: &Catalog,
    old: &Table,
    sources: impl IntoIterator<Item = (&'c ast::Expr, &'c Column)>,
) -> Result<Unauthorized<Vec<NewValue>>> {
    let mut binder = Binder::of_row_as(catalog, old, &old.name);
    let bind = |(expr, column)| {
        let value = binder.value_of_row(expr)?;
        Ok(NewValue { source: value.as_slot(), value: binder.assigned(value, column)? })
    };
    let values = sources.into_iter().map(bind).collect::<Result<_>>()?;
    Ok(Unauthorized::new(values, binder))
}

/// Those of `EXECUTE`, which may take no privilege.
pub fn bind_arguments(catalog: &Catalog, exprs: &[ast::Expr]) -> Result<Vec<Expression>> {
    let mut binder = Binder::new(catalog, Vec::new());
    let arguments = exprs.iter().map(|it| binder.value(it, None)).collect::<Result<_>>()?;
    if !binder.uses.rights.is_empty() {
        unsupported!("a subquery or a user's function here");
    }
    Ok(arguments)
}

/// The type of what an aggregate makes of a `group`, which is an array.
pub fn result_of_aggregate(
    catalog: &Catalog,
    definition: &AggregateDefinition,
    group: Type,
) -> Result<Type> {
    Ok(Binder::new(catalog, Vec::new()).fold_group(definition, Expression::null(group))?.base())
}

/// Fails unless the default of a domain or a parameter can be kept as text.
pub fn admit_default(catalog: &Catalog, text: &str, base: Type, context: &Context) -> Result<()> {
    let mut binder = Binder::new(catalog, Vec::new());
    binder.stored_expression(text, base)?;
    if binder.stored.names_a_relation {
        unsupported!("a subquery in a DEFAULT expression");
    }
    binder.require_lasting(context)?;
    require_plain_default(catalog, text, base)
}

/// The same for that of a column.
pub fn validate_default(catalog: &Catalog, column: &Column, context: &Context) -> Result<()> {
    let mut binder = Binder::new(catalog, Vec::new());
    binder.default_of(column).map_err(|error| match error.state {
        SqlState::UNDEFINED_COLUMN => SqlError::unsupported("a column in a DEFAULT expression"),
        _ => error,
    })?;
    binder.require_lasting(context)?;
    if binder.uses.has_subqueries {
        unsupported!("a subquery in a DEFAULT expression");
    }
    match &column.default {
        Some(ColumnDefault::Text(text)) => {
            require_plain_default(catalog, text, column.declared.base)
        }
        _ => Ok(()),
    }
}
