//! Refuses comparisons that the types of their operands allow, but whose values are of different kinds.
//!
//! Rows without a declared type all have the type `record`, and a `ctid` is a text.

use conclave_value::{Function, Resolved, Result, Type, resolve_function, resolve_operator};

use super::Binder;
use crate::plan::{Expression, Operation, Slot};
use crate::stop::unsupported;

/// What is known of the fields of a row, or of those in an array.
#[derive(Clone, PartialEq)]
pub(super) enum Shape {
    Unknown,
    /// One type stands for all whose values are alike. A null has none.
    Fields(Vec<Option<Type>>),
    Mixed,
}

impl Shape {
    fn merged(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unknown, known) | (known, Self::Unknown) => known,
            (Self::Fields(own), Self::Fields(other)) if own.len() == other.len() => {
                let merge = |(a, b): (Option<Type>, Option<Type>)| {
                    a.zip(b).is_none_or(|(a, b)| a == b).then_some(a.or(b))
                };
                let fields: Option<_> = own.into_iter().zip(other).map(merge).collect();
                fields.map_or(Self::Mixed, Self::Fields)
            }
            _ => Self::Mixed,
        }
    }
}

fn kind_of(base: Type) -> Type {
    match base {
        _ if base.is_integer() => Type::Int8,
        _ if base.is_row() => Type::Record,
        Type::Unknown | Type::Varchar | Type::Name => Type::Text,
        Type::Array(element) => kind_of(*element).array().unwrap_or(base),
        _ => base,
    }
}

fn is_row_identity(value: &Expression) -> bool {
    matches!(value.operation, Operation::Function(it) if it.name() == "text of key")
}

impl Binder<'_> {
    fn shape_of<'e>(&self, values: impl IntoIterator<Item = &'e Expression>) -> Shape {
        values.into_iter().fold(Shape::Unknown, |all, it| all.merged(self.own_shape(it)))
    }

    fn own_shape(&self, value: &Expression) -> Shape {
        let base = value.base().element().unwrap_or(value.base());
        let kind = |it: &Expression| {
            let is_null = it.as_constant().is_some_and(|it| it.is_null());
            (!is_null).then(|| kind_of(it.base()))
        };
        let shape = match (&value.operation, base.fields()) {
            (_, Some(fields)) => {
                Shape::Fields(fields.iter().map(|it| Some(kind_of(it.1.base))).collect())
            }
            _ if base != Type::Record => Shape::Unknown,
            (Operation::Row(_), _) => Shape::Fields(value.operands.iter().map(kind).collect()),
            (Operation::Slot(slot), _) => self.shapes.get(slot).cloned().unwrap_or(Shape::Unknown),
            _ if let Some(subquery) = value.as_subquery() => self.shape_of(&subquery.query.outputs),
            (Operation::Task(_) | Operation::Field(_), _) => Shape::Unknown,
            _ => self.shape_of(&value.operands),
        };
        if let Shape::Fields(fields) = &shape {
            conclave_value::fuel::note(fields.len());
        }
        shape
    }

    /// The slot will hold such values, their elements, or an array of them.
    pub(super) fn note_shape<'e>(
        &mut self,
        slot: Slot,
        values: impl IntoIterator<Item = &'e Expression>,
    ) {
        match self.shape_of(values) {
            Shape::Unknown => {}
            shape => _ = self.shapes.insert(slot, shape),
        }
    }

    /// PostgreSQL fails once it comes to two fields of different types. A formula is traced as it is defined.
    pub(super) fn require_comparable<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> Result<()> {
        let is_loading = self.is_in_formula && self.trace.is_none();
        if !is_loading && self.shape_of(values) == Shape::Mixed {
            unsupported!("comparing rows whose fields differ in type or number");
        }
        Ok(())
    }

    pub(super) fn operator_between(
        &self,
        symbol: &str,
        [left, right]: [&Expression; 2],
        right_type: Type,
    ) -> Result<Resolved<&'static Function>> {
        let resolved = resolve_operator(symbol, Some(left.base()), right_type)?;
        if resolved.result == Type::Bool {
            // Earlier releases could not load it.
            let types = [left.base(), right_type];
            if self.is_in_formula
                && types.contains(&Type::Record)
                && types.iter().any(|it| it.fields().is_some())
            {
                unsupported!(
                    "comparing a composite value with a row of no type, in a constraint or an index,"
                );
            }
            self.require_comparable([left, right])?;
        }
        Ok(resolved)
    }

    /// `value`, for a comparison with `other`. A tool that finds rows by their places in PostgreSQL's files
    /// must get an error, rather than no rows.
    pub(super) fn compared_with(
        &mut self,
        other: &Expression,
        value: Expression,
    ) -> Result<Expression> {
        let base = match value.base() {
            _ if !is_row_identity(other) || is_row_identity(&value) => return Ok(value),
            Type::Unknown | Type::Text | Type::Varchar => Type::Text,
            Type::Array(Type::Text | Type::Varchar) => Type::Array(&Type::Text),
            _ => return Ok(value),
        };
        self.apply(resolve_function("given text of key", &[base])?, vec![value])
    }
}
