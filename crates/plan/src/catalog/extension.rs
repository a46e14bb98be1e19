//! The extensions whose functions are built in, and which of them a database has.
//!
//! The functions can always be called. So that a dump restores into PostgreSQL, a database *has* an extension if
//! `CREATE EXTENSION` has recorded it, and also if a stored definition calls one of its functions.

use std::sync::Arc;

use conclave_syntax::Referent;
use conclave_syntax::ast::unqualified;
use conclave_value::Result;
use serde::{Deserialize, Serialize};

use super::{Catalog, Object, ObjectKey, Oid, PUBLIC, key_in, spell_fully};

/// What `CREATE EXTENSION` has recorded, from level 6 on.
#[derive(Clone, Serialize, Deserialize)]
pub struct CreatedExtension {
    pub name: String,
    pub schema: String,
}

pub struct KnownExtension {
    pub name: &'static str,
    /// Tools take one above 16383 for a user's. No object has these, which are no multiples of the stride.
    pub oid: Oid,
    pub version: &'static str,
    pub description: &'static str,
    /// The name and the number of arguments of each function that PostgreSQL has only in the extension.
    functions: &'static [(&'static str, usize)],
}

/// The language, which every database has.
pub const PLPGSQL: &str = "plpgsql";
pub const STATEMENT_STATISTICS: &str = "pg_stat_statements";

pub const EXTENSIONS: [KnownExtension; 4] = [
    KnownExtension {
        name: PLPGSQL,
        oid: 13002,
        version: "1.0",
        description: "PL/pgSQL procedural language",
        functions: &[],
    },
    KnownExtension {
        name: "pgcrypto",
        oid: 16385,
        version: "1.3",
        description: "cryptographic functions",
        functions: &[("digest", 2), ("hmac", 3)],
    },
    KnownExtension {
        name: "uuid-ossp",
        oid: 16386,
        version: "1.1",
        description: "generate universally unique identifiers (UUIDs)",
        functions: &[("uuid_generate_v4", 0)],
    },
    KnownExtension {
        name: STATEMENT_STATISTICS,
        oid: 16387,
        version: "1.10",
        description: "track planning and execution statistics of all SQL statements executed",
        functions: &[("pg_stat_statements_reset", 0)],
    },
];

impl KnownExtension {
    pub fn named(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|it| it.name == name)
    }

    pub(super) fn with_function(name: &str) -> Option<&'static Self> {
        EXTENSIONS.iter().find(|it| it.functions.iter().any(|(own, _)| *own == name))
    }
}

/// For each call of `function` in a text in lower case, the word before its dot, if it has one. Strings count too, since
/// a routine may `EXECUTE` them: an extension too many harms no dump.
fn calls_in<'t>(text: &'t str, function: &'t str) -> impl Iterator<Item = Option<&'t str>> {
    let is_in_word = |it: char| it.is_alphanumeric() || it == '_';
    text.match_indices(function).filter_map(move |(at, _)| {
        let (before, after) = (&text[..at], &text[at + function.len()..]);
        let is_call = !before.ends_with(is_in_word)
            && after.trim_start_matches('"').trim_start().starts_with('(');
        let qualifier =
            before.trim_end_matches('"').strip_suffix('.').map(|it| it.trim_end_matches('"'));
        is_call.then(|| qualifier.and_then(|it| it.rsplit(|it| !is_in_word(it)).next()))
    })
}

impl Catalog {
    pub fn created_extension(&self, name: &str) -> Option<&Arc<CreatedExtension>> {
        match self.object(&ObjectKey::Extension(name.to_owned()))? {
            Object::Extension(extension) => Some(extension),
            _ => None,
        }
    }

    /// The schema in which the database has the extension. One that is only called is where a routine's body, which
    /// a dump cannot change, says that it is.
    pub fn schema_of_extension(&self, extension: &KnownExtension) -> Option<String> {
        if extension.name == PLPGSQL {
            return Some("pg_catalog".to_owned());
        } else if let Some(created) = self.created_extension(extension.name) {
            return Some(created.schema.clone());
        }
        let (functions, mut schema) = (self.functions_from(extension), None);
        for object in self.objects() {
            let Object::Routine(routine) = object else { continue };
            let body = routine.body.to_lowercase();
            for qualifier in functions.iter().flat_map(|it| calls_in(&body, it)) {
                match qualifier.filter(|it| self.schema(it).is_some()) {
                    Some(named) => return Some(named.to_owned()),
                    None => schema = Some(PUBLIC),
                }
            }
        }
        schema.or_else(|| self.dependent_of_extension(extension).map(|_| PUBLIC)).map(str::to_owned)
    }

    /// An object with an expression or a query that calls one of the extension's functions.
    pub fn dependent_of_extension(&self, extension: &KnownExtension) -> Option<&Object> {
        let functions = self.functions_from(extension);
        let has_call = |text: &&mut String| {
            let text = text.to_lowercase();
            functions.iter().any(|it| calls_in(&text, it).next().is_some())
        };
        self.objects().find(|&object| object.clone().texts_mut().iter().any(has_call))
    }

    /// The extension's functions, but for those that the user has defined instead.
    fn functions_from(&self, extension: &KnownExtension) -> Vec<&'static str> {
        let is_the_users = |name: &str, count: usize| {
            self.objects().any(|object| {
                matches!(object, Object::Routine(it) if unqualified(&it.name) == name && it.input_types().len() == count)
            })
        };
        let own = extension.functions.iter().filter(|(name, count)| !is_the_users(name, *count));
        own.map(|(name, _)| *name).collect()
    }

    /// A stored expression or query, with its names as the search path needs them, here and in PostgreSQL.
    pub(crate) fn shown_text(&self, text: &str) -> Result<String> {
        conclave_syntax::rewrite(text, |referent, name| {
            let respelt = self.respelt(referent, name, |key| self.spell(key));
            let function = respelt.as_deref().unwrap_or(name);
            let is_built_in =
                referent == Referent::Function && self.visible_routines(name).is_empty();
            let extension = KnownExtension::with_function(function).filter(|_| is_built_in);
            match extension.and_then(|it| self.schema_of_extension(it)) {
                Some(schema) if self.searched_schemas().all(|it| it != schema) => {
                    Some(spell_fully(&key_in(&schema, function)))
                }
                _ => respelt,
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_are_told_from_other_words() {
        let text =
            r#"digest(a), my_digest(a), digest, digests(a), ext.digest (a), "ext"."digest"(a)"#;
        assert_eq!(Vec::from_iter(calls_in(text, "digest")), [None, Some("ext"), Some("ext")]);
    }
}
