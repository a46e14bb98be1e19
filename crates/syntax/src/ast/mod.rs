//! The tree that the parser produces.
//!
//! Names are already folded to lower case unless quoted, and cut to 63 bytes. Tables, routines and
//! the like all live in the schema `public`, so their names carry no schema; only what a query
//! reads may come from another one. Syntax that is mere shorthand is expanded by the parser, and
//! the variant it expands to says so.

mod definition;
mod expression;
mod procedural;
mod query;
mod statement;

pub use definition::*;
pub use expression::*;
pub use procedural::*;
pub use query::*;
pub use statement::*;

/// Part of a statement, with the text it was parsed from: the catalog stores the text.
#[derive(Clone, Debug, PartialEq)]
pub struct Sourced<T> {
    pub tree: T,
    pub text: String,
}
