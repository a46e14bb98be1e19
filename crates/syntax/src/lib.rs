//! Parses SQL and PL/pgSQL.
//!
//! # Invariants
//!
//! 1. No clause is dropped. Whatever is accepted is either in the tree, or cannot change an answer
//!    (`fillfactor`, `MATERIALIZED`, `DEFERRABLE` on a transaction). Syntax that PostgreSQL has and
//!    we lack gets 0A000 with its name; the rest gets 42601.
//! 2. A tree is at most [`DEPTH_MAX`] levels high, long chains such as `a + b + …` included, so the
//!    layers above may recurse over it. Expanding shorthand adds a bounded number of nodes.
//! 3. Lifting literals never changes a statement's meaning: see [`Lifter`].
//! 4. A text within a text, as in `DO`, counts towards the limits of the outermost. All parsing but that of
//!    [`parse`] burns [fuel](conclave_value::fuel), and fails once it is stopped.

pub mod ast;
mod lexer;
mod lift;
mod parser;
mod passwords;
mod shape;

use conclave_value::{Result, Type};

use conclave_value::keywords;
pub use keywords::quote_identifier;
pub use lexer::NAME_LENGTH_MAX;
use lexer::Pace;
pub use lift::{Lifted, Lifter};
use parser::Parser;
pub use passwords::{Censored, may_hold_a_password, without_passwords};
pub use shape::{Shape, shape_of};

/// How deeply a statement may nest. The deepest leaves most of a 2 MiB stack free.
pub const DEPTH_MAX: u32 = 128;

/// Parses any number of statements; empty ones are dropped.
pub fn parse(text: &str) -> Result<Vec<ast::Sourced<ast::Statement>>> {
    Parser::at_pace(text, Pace::Free, Parser::statements)
}

/// The same for a text that may be long, where the result is not kept if the work is stopped.
pub fn parse_paced(text: &str) -> Result<Vec<ast::Sourced<ast::Statement>>> {
    Parser::whole(text, Parser::statements)
}

/// The highest `$n` in a text that has been parsed.
pub fn parameter_count(text: &str) -> usize {
    let tokens = if text.contains('$') { lexer::tokenize(text, Pace::Free).ok() } else { None };
    let parameters = tokens.into_iter().flatten().filter(|t| t.kind == lexer::Kind::Parameter);
    parameters.filter_map(|token| token.text.parse::<u16>().ok()).max().unwrap_or(0).into()
}

/// The words and symbols of a text with a space between each two, without its comments and strings.
pub fn words_of(text: &str) -> String {
    let tokens = lexer::tokenize(text, Pace::Free).unwrap_or_default();
    let words =
        tokens.iter().map(|it| if it.kind == lexer::Kind::String { "''" } else { &it.text });
    Vec::from_iter(words).join(" ")
}

pub fn parse_expression(text: &str) -> Result<ast::Expr> {
    Parser::whole(text, Parser::expression)
}

/// Whether this expression may be a column's or a domain's default without parentheses, also in PostgreSQL.
pub fn fits_after_default(text: &str) -> Result<bool> {
    Parser::whole(text, Parser::fits_after_default)
}

/// Parses the body of a PL/pgSQL routine. Positions count from the start of the body.
pub fn parse_block(text: &str) -> Result<ast::Block> {
    Parser::whole(text, Parser::routine_body)
}

pub fn parse_type(text: &str) -> Result<ast::TypeName> {
    Parser::whole(text, Parser::type_name)
}

/// A routine's name, with the types of its arguments if they are given.
pub fn parse_signature(text: &str) -> Result<ast::ObjectName> {
    Parser::whole(text, |parser| parser.object_of_kind(ast::ObjectKind::Routine))
}

/// What a name in a query or an expression stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Referent {
    Relation,
    Function,
    Type,
    /// Without its qualifier.
    Column,
    /// A string that names a relation: a `regclass`, or what is given to `nextval` or its relatives.
    Sequence,
    /// A string that is cast to `regtype`, `regproc` or `regprocedure`, without that cast.
    Object(Type),
    /// Any other string, whose type is left to where it stands.
    Literal,
    /// A string that has its type written before or after it.
    TypedLiteral,
    /// `*` or `t.*` in a select list. Its name is `table` if it is that word, as in `TABLE t`.
    Star,
    /// Where a table in `FROM` has its alias, or would have it. Its position is the table's.
    Alias,
    /// A word of syntax that release 0.5 cannot read. It is never replaced.
    Feature,
    /// A function that is called with the schema `pg_catalog`. Nor is it.
    BuiltIn,
}

/// The text of a query or an expression, with the names for which `replace` gives other text.
pub fn rewrite(text: &str, replace: impl Fn(Referent, &str) -> Option<String>) -> Result<String> {
    rewrite_at(text, |referent, name, _| replace(referent, name))
}

/// The same, but `replace` is also given the position that each has in the tree.
pub fn rewrite_at(
    text: &str,
    replace: impl Fn(Referent, &str, u32) -> Option<String>,
) -> Result<String> {
    Parser::whole(text, |parser| parser.rewrite(replace))
}

/// The text of an expression, with its parts at these positions cast to these types.
pub fn add_casts(text: &str, types: &std::collections::BTreeMap<u32, String>) -> Result<String> {
    Parser::whole(text, |parser| parser.add_casts(types))
}

/// The text of an expression without one cast. The positions are those of the cast and of its operand.
pub fn drop_cast(text: &str, positions: [u32; 2]) -> Result<String> {
    Parser::whole(text, |parser| parser.drop_cast(positions))
}

/// The text of an expression with comparisons in place of one `BETWEEN`, if it has any.
pub fn spell_out_between(text: &str) -> Result<Option<String>> {
    Parser::whole(text, Parser::spell_out_between)
}

/// All that [`rewrite`] would offer to replace.
pub fn references(text: &str) -> Result<Vec<(Referent, String)>> {
    let all = std::cell::RefCell::new(Vec::new());
    rewrite(text, |referent, name| {
        all.borrow_mut().push((referent, name.to_owned()));
        None
    })?;
    Ok(all.into_inner())
}
