//! Parses SQL and PL/pgSQL.
#![allow(unused_variables)]

pub mod ast;

use conclave_value::{Result, Type, Value};

/// Parses any number of statements; empty ones are dropped.
pub fn parse(text: &str) -> Result<Vec<ast::Sourced<ast::Statement>>> {
    todo!()
}
pub fn parse_expression(text: &str) -> Result<ast::Expr> {
    todo!()
}
/// Parses the body of a PL/pgSQL routine.
pub fn parse_block(text: &str) -> Result<ast::Block> {
    todo!()
}
/// Quotes a name if it needs it.
pub fn quote_identifier(name: &str) -> String {
    todo!()
}

/// Splits a simple query into statements and lifts their literals out, so that statements which
/// differ only in those share a plan. Keep one for each session: it reuses its buffers.
#[derive(Debug, Default)]
pub struct Lifter;

impl Lifter {
    /// Returns false if the text is not made only of everyday statements (queries, changes of rows,
    /// `CALL`, transaction control), or is very long: then use [`parse`].
    pub fn lift(&mut self, text: &str) -> bool {
        todo!()
    }
    /// The statements of the text last lifted.
    pub fn statements(&self) -> impl ExactSizeIterator<Item = Lifted<'_>> {
        std::iter::empty()
    }
}

/// One statement without its literals. A string has become a parameter of [`Type::Unknown`]: once
/// the binder has inferred its type, convert its text with `Value::from_text`.
///
/// If a template fails to parse or to bind, run the original text through [`parse`] instead: that
/// is always right, and gives errors their true positions.
#[derive(Clone, Copy, Debug)]
pub struct Lifted<'a> {
    /// Equal for two statements only if their templates and their literals' types are.
    pub shape: &'a [u8],
    pub literals: &'a [Value],
}

impl Lifted<'_> {
    /// The statement's text with `$1`, `$2`… for the literals, and their types.
    pub fn template(&self) -> (String, Vec<Type>) {
        todo!()
    }
}
