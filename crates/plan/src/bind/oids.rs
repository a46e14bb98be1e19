//! JSON shows an `oid` as a string, but its value is an integer like any other.
//!
//! So the binder, which has the types, has each oid given a label before it reaches a function that makes JSON. A row without
//! a declared type gets its labels when it leaves its statement, since the next cannot tell the types of its fields.

use conclave_value::{Result, Type};

use super::Binder;
use super::comparison::Shape;
use super::former::Construct;
use crate::plan::{Expression, OidPlaces, Operation};
use crate::stop::unsupported;

fn of_fields(fields: impl Iterator<Item = Option<OidPlaces>>) -> Option<OidPlaces> {
    let found = Vec::from_iter(fields.enumerate().filter_map(|(at, it)| Some((at, it?))));
    (!found.is_empty()).then_some(OidPlaces::Fields(found))
}

fn places_in_type(base: Type) -> Option<OidPlaces> {
    match base.element().unwrap_or(base) {
        Type::Oid => Some(OidPlaces::Whole),
        row => of_fields(row.fields()?.iter().map(|it| places_in_type(it.1.base))),
    }
}

fn places_in(shape: &Shape) -> Option<OidPlaces> {
    match shape {
        Shape::Plain(base) => places_in_type(*base),
        Shape::Open(met) => places_in(&met.borrow()),
        Shape::Fields(fields, ..) => match &fields[..] {
            [Shape::Plain(Type::AnyArray), element] => places_in(element),
            fields => of_fields(fields.iter().map(places_in)),
        },
        Shape::Null | Shape::Identity | Shape::Mixed => None,
    }
}

fn labeled(value: Expression, places: OidPlaces) -> Expression {
    let declared = value.declared;
    Expression::new(Operation::LabelOids(places), vec![value], declared)
}

fn is_untyped_row(base: Type) -> bool {
    base.element().unwrap_or(base) == Type::Record
}

impl Binder<'_> {
    /// Whether a row without a declared type has gone into the value, with an oid in it.
    pub(super) fn has_row_with_oid(&self, value: &Expression) -> bool {
        let is_in_row = |it: &Expression| {
            places_in_type(it.base()).is_some()
                || it
                    .as_subquery()
                    .is_some_and(|it| it.query.outputs.iter().any(|it| self.has_row_with_oid(it)))
        };
        is_untyped_row(value.base())
            && value.any(&|part| match &part.operation {
                Operation::Row(_) => part.operands.iter().any(is_in_row),
                Operation::Slot(slot) => {
                    self.mixed_with_oids.contains(slot)
                        || self.shapes.get(slot).and_then(places_in).is_some()
                }
                _ => part.as_subquery().is_some() && is_in_row(part),
            })
    }

    /// For the arguments of a function or an aggregate that makes JSON.
    pub(super) fn label_oids_for_json(&self, values: Vec<Expression>) -> Result<Vec<Expression>> {
        let is_stored = self.is_in_view
            || self.is_strict()
            || self.variables.is_some_and(|it| it.are_of_condition);
        let label = |value: Expression| {
            let shape = self.own_shape(&value);
            match places_in(&shape) {
                None if !(matches!(shape, Shape::Mixed) && self.has_row_with_oid(&value)) => {
                    Ok(value)
                }
                _ if is_stored => self.admit_former(Construct::OidInJson).map(|()| value),
                Some(places) => Ok(labeled(value, places)),
                None => unsupported!("JSON of rows with an oid, whose fields may differ in type,"),
            }
        };
        values.into_iter().map(label).collect()
    }

    /// For a value that goes to a routine or a variable of the type `record`.
    pub(crate) fn label_oids_of_record(&self, value: Expression) -> Expression {
        match is_untyped_row(value.base()).then(|| places_in(&self.own_shape(&value))).flatten() {
            Some(places) => labeled(value, places),
            None => value,
        }
    }
}
