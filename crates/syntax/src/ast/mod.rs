//! The tree that the parser produces.
//!
//! Names are already folded to lower case unless quoted, and cut to 63 bytes. The name of a table, a routine
//! or the like is one string, which [`qualified`] makes if it has a schema.
//! Syntax that is mere shorthand is expanded by the parser, and
//! the variant it expands to says so.

mod access;
mod definition;
mod expression;
mod procedural;
mod publication;
mod query;
mod statement;

pub use access::*;
pub use definition::*;
pub use expression::*;
pub use procedural::*;
pub use publication::*;
pub use query::*;
pub use statement::*;

/// Part of a statement, with the text it was parsed from: the catalog stores the text.
#[derive(Clone, Debug, PartialEq)]
pub struct Sourced<T> {
    pub tree: T,
    pub text: String,
}

/// Parts a schema from a name. No client's text has it, and messages show it as a dot.
const SCHEMA_SEPARATOR: char = '\0';

/// Stands for the schema of the session's own temporary objects.
pub const TEMPORARY: &str = "pg_temp";

/// The one of PostgreSQL's predefined roles that schemas grant to.
pub const MONITOR: &str = "pg_monitor";

pub fn qualified(schema: &str, name: &str) -> String {
    [schema, SCHEMA_SEPARATOR.encode_utf8(&mut [0]), name].concat()
}

pub fn schema_of(name: &str) -> Option<&str> {
    name.split_once(SCHEMA_SEPARATOR).map(|(schema, _)| schema)
}

pub fn unqualified(name: &str) -> &str {
    name.split_once(SCHEMA_SEPARATOR).map_or(name, |(_, name)| name)
}
