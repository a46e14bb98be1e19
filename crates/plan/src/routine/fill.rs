//! Which variable gets which column of a row, and how that is converted.

use conclave_value::{Coercion, DeclaredType, Result, SqlError, Text, Type};

use super::compile::checked;
use super::result::have_types;
use super::variables::{Record, Scalar};
use super::{Target, Targets};
use crate::bind::Binder;
use crate::catalog::{Catalog, Routine};
use crate::plan::{Expression, Operation};
use crate::protocol::Field;
use crate::stop::error;

/// One column of a row, or a null if it has no such, as a value of this type.
pub(super) fn converted(
    catalog: &Catalog,
    fields: &[Field],
    position: usize,
    declared: DeclaredType,
) -> Result<Expression> {
    let value = fields.get(position).map(|field| Expression::slot(position, field.declared));
    Binder::new(catalog, Vec::new()).convert(
        value.unwrap_or_default(),
        declared,
        Coercion::Procedural,
    )
}

/// The same for a field of a row. What has its domain already is not checked again, since it is null if no row is found.
fn as_field(
    catalog: &Catalog,
    fields: &[Field],
    position: usize,
    declared: DeclaredType,
) -> Result<Expression> {
    match fields.get(position) {
        Some(field)
            if declared.domain().is_some() && field.declared.domain() == declared.domain() =>
        {
            Ok(Expression::slot(position, field.declared))
        }
        _ => converted(catalog, fields, position, declared),
    }
}

/// The fields of the variable, if there is only one and it is a row.
fn spread(scalars: &[Scalar]) -> Option<&'static [(Text, DeclaredType)]> {
    if let [only] = scalars { only.declared.base.fields() } else { None }
}

/// Whether a result with `own` fields is the lone column itself, and does not have that as its field.
pub(super) fn is_whole(own: &[(Text, DeclaredType)], fields: &[Field]) -> bool {
    let [Field { declared: column, .. }] = fields else { return false };
    column.base.is_row() && !matches!(own, [(_, only)] if only.base == column.base)
}

pub(super) fn wrong_structure() -> SqlError {
    error!(DATATYPE_MISMATCH, "structure of query does not match function result type")
}

/// For the variables of one row of a routine's result, which takes no other number of columns.
pub fn fill_result(
    catalog: &Catalog,
    routine: &Routine,
    row: &[Scalar],
    fields: &[Field],
) -> Result<Targets> {
    let own = spread(row).filter(|own| !(routine.is_sql && is_whole(own, fields)));
    let wanted = match own {
        Some(own) => own.iter().map(|it| it.1).collect(),
        None => routine.result_declarations(),
    };
    let given = Vec::from_iter(fields.iter().map(|it| (it.declared, it.is_spelt_out)));
    // SQL converts a result as an assignment would, and PL/pgSQL not at all.
    match if routine.is_sql {
        Some(given.len() == wanted.len())
    } else {
        have_types(&given, &wanted)
    } {
        Some(true) if own.is_some() => fill(catalog, row, fields),
        Some(true) => fill_each(catalog, row, fields),
        // PostgreSQL compares them with the caller's list of columns.
        Some(false) if matches!(wanted[..], [only] if only.base == Type::Record) => {
            Err(SqlError::unsupported("a result whose columns are not declared"))
        }
        Some(false) => Err(wrong_structure()),
        None => Err(SqlError::unsupported(
            "returning a column that may lack the domain or the row type of the result's",
        )
        .with_hint("Cast the column to the type that the function declares.")),
    }
}

/// Targets beyond the row's columns get nulls. A row variable takes a column for each field, even a lone row.
pub fn fill(catalog: &Catalog, scalars: &[Scalar], fields: &[Field]) -> Result<Targets> {
    let Some(own) = spread(scalars) else { return fill_each(catalog, scalars, fields) };
    let values = own.iter().enumerate().map(|(at, field)| as_field(catalog, fields, at, field.1));
    let names = own.iter().map(|(name, _)| name.clone()).collect();
    let values = values.collect::<Result<_>>()?;
    let row = Expression::new(Operation::Row(names), values, scalars[0].declared.base);
    Ok(vec![Target::whole(scalars[0].slot, row)])
}

pub(super) fn fill_record(catalog: &Catalog, record: Record) -> Result<Targets> {
    let target = |(at, scalar): (usize, Scalar)| {
        Ok(Target::whole(scalar.slot, as_field(catalog, &record.fields, at, scalar.declared)?))
    };
    let mut targets: Targets =
        record.scalars()?.into_iter().enumerate().map(target).collect::<Result<_>>()?;
    targets.push(Target::whole(record.slot, record.shape()));
    Ok(targets)
}

pub(super) fn fill_each(
    catalog: &Catalog,
    scalars: &[Scalar],
    fields: &[Field],
) -> Result<Targets> {
    let target = |(position, &scalar): (usize, &Scalar)| {
        let value = converted(catalog, fields, position, scalar.declared)?;
        Ok(Target::whole(scalar.slot, checked(scalar, value)))
    };
    scalars.iter().enumerate().map(target).collect()
}
