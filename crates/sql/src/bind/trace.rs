//! What the names and literals of a stored text come to, so that a change of schema can keep that.

use conclave_value::{Result, Type, Value};

use super::Binder;
use crate::catalog::{Catalog, Column, Formula};
use crate::plan::Expression;

#[derive(Default)]
pub(crate) struct Trace {
    pub literals: Vec<Literal>,
}

/// A quoted one, and the type as which it was read.
#[derive(PartialEq)]
pub(crate) struct Literal {
    pub text: String,
    pub base: Type,
}

impl Trace {
    pub(super) fn note_conversion(&mut self, value: &Expression, base: Type) {
        if let (Type::Unknown, Some(Value::Text(text))) = (value.base(), value.as_constant()) {
            self.literals.push(Literal { text: text.to_string(), base });
        }
    }
}

impl Binder<'_> {
    #[inline]
    pub(super) fn trace(&mut self, note: impl FnOnce(&mut Trace)) {
        if let Some(trace) = &mut self.trace {
            note(trace);
        }
    }

    fn traced<T>(mut self, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<Trace> {
        self.trace = Some(Box::default());
        bind(&mut self)?;
        Ok(*self.trace.expect("it was given one"))
    }
}

pub(crate) fn trace_formula(columns: &[Column], formula: &Formula) -> Result<Trace> {
    let (catalog, expr) =
        (Catalog::of_columns(columns), conclave_syntax::parse_expression(&formula.text)?);
    Binder::of_formula(&catalog, columns, &formula.columns).traced(|it| it.expression(&expr))
}

pub(crate) fn trace_default(catalog: &Catalog, text: &str, base: Type) -> Result<Trace> {
    Binder::new(catalog, Vec::new()).traced(|binder| binder.stored_expression(text, base))
}
