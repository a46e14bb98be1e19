//! Keeps a built-in function that a release adds from taking the calls of a user's function of that name.
//!
//! In PostgreSQL the built-in one comes first. Here it does only if it was there when the user's was made. So each
//! routine has a *vintage*: the level whose built-in functions come before it. Releases before 0.5 stored none.
//! For their routines it is the level from which `conclave upgrade` has raised the cluster, and is stored at the next start.

use std::sync::Arc;

use conclave_types::Level;
use conclave_value::{Reading, Type};

use super::{Catalog, ColumnDefault, Edit, Object, Routine, Table};
use crate::system::{self, SystemRelation};

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Vintage {
    /// Below level 5, as in a backup that does not name its release.
    #[default]
    Unknown,
    /// Known, but not yet stored.
    Seen(Level),
    Stored(Level),
}

/// Of a user's function, beside the built-in one that fits the same call.
#[derive(PartialEq)]
pub(crate) enum Seniority {
    Older,
    Younger,
    Unknown,
}

/// The level that brought the built-in function for this call, unless all have had it.
pub(crate) fn added_at(name: &str, arguments: &[Type]) -> Option<Level> {
    const AT_4: &str = "digest has_column_privilege hashint4 hashint8 hashtext hashtextextended hmac \
        pg_get_publication_tables pg_get_replica_identity_index pg_last_wal_receive_lsn pg_last_wal_replay_lsn \
        pg_lsn_larger pg_lsn_smaller pg_notify pg_wal_lsn_diff sha224 sha384 to_number uuid_hash";
    const AT_6: &str = "current_query get_bit set_bit pg_get_keywords pg_stat_statements_reset regexp_count regexp_like regexp_match \
        regexp_matches regexp_split_to_array regexp_split_to_table regexp_substr similar_to_escape statement_timestamp \
        pg_xact_status txid_status aclexplode has_any_column_privilege";
    let is_at_4 = match name {
        "row like" => return Some(Level::V0_5),
        _ if AT_6.split_ascii_whitespace().any(|it| it == name) => return Some(Level::V0_6),
        "regexp_replace" if arguments.get(3).is_some_and(|it| it.is_integer()) => {
            return Some(Level::V0_6);
        }
        "substring" if matches!(arguments, [_, it, _] if it.is_string()) => {
            return Some(Level::V0_6);
        }
        "has_column_privilege"
            if arguments.iter().any(|it| it.is_integer() || *it == Type::Oid) =>
        {
            return Some(Level::V0_6);
        }
        "has_database_privilege" if arguments.len() == 3 || arguments.contains(&Type::Oid) => {
            return Some(Level::V0_6);
        }
        "pg_size_pretty" => arguments != [Type::Int8],
        "pg_has_role" => arguments.len() == 3,
        _ => AT_4.split_ascii_whitespace().any(|it| it == name),
    };
    is_at_4.then_some(Level::V0_4)
}

/// Stored text is read as by the release that can still run beside this one, and that has written its rows.
/// From level 7 on it means the same under all readings.
pub(super) fn reading_at(level: Level) -> Reading {
    if level < Level::V0_6 { Reading::Of0_5 } else { Reading::Of0_6 }
}

impl Table {
    /// The oldest of its formulas'.
    pub(crate) fn reading(&self) -> Reading {
        self.formulas().map(|it| it.1.reading).min().unwrap_or_default()
    }
}

impl Routine {
    /// Whether a release before that of `level` may have stored it.
    pub(crate) fn predates(&self, level: Level) -> bool {
        !matches!(self.vintage, Vintage::Seen(own) | Vintage::Stored(own) if own >= level)
    }

    pub(crate) fn seniority(&self, name: &str, arguments: &[Type]) -> Seniority {
        match (added_at(name, arguments), self.vintage) {
            (None, _) => Seniority::Younger,
            (Some(added), Vintage::Unknown) if added < Level::V0_5 => Seniority::Unknown,
            (Some(added), Vintage::Seen(own) | Vintage::Stored(own)) if added <= own => {
                Seniority::Younger
            }
            _ => Seniority::Older,
        }
    }
}

impl Object {
    /// For an object that has been read in a cluster which a stop has [upgraded from](conclave_transaction::Transaction::upgraded_from) this `level`.
    pub(super) fn assume_vintage(&mut self, level: Option<Level>) {
        if let (Self::Routine(routine), Some(level)) = (self, level)
            && routine.vintage == Vintage::Unknown
        {
            Arc::make_mut(routine).vintage = Vintage::Seen(level);
        }
    }

    /// For an object that has been read, before its formulas are bound.
    pub(super) fn assume_reading(&mut self, reading: Reading) {
        let mut formulas = Vec::new();
        match self {
            Self::Table(table) => {
                let Table { checks, indexes, columns, .. } = Arc::make_mut(table);
                formulas.extend(checks.iter_mut().map(|it| &mut it.condition));
                for index in indexes {
                    formulas.extend(index.expressions.iter_mut().chain(&mut index.predicate));
                }
                formulas.extend(columns.iter_mut().filter_map(|it| match &mut it.default {
                    Some(ColumnDefault::Generated(formula)) => Some(formula),
                    _ => None,
                }));
            }
            Self::Domain(domain) => {
                formulas.extend(Arc::make_mut(domain).checks.iter_mut().map(|it| &mut it.condition))
            }
            _ => {}
        }
        formulas.into_iter().for_each(|it| it.reading = reading);
    }

    /// For an object that is to be written.
    pub(super) fn store_vintage(&mut self) {
        if let Self::Routine(routine) = self
            && let Vintage::Seen(level) = routine.vintage
        {
            Arc::make_mut(routine).vintage = Vintage::Stored(level);
        }
    }
}

/// The relations of the catalog that releases 0.4 and 0.6 added. Nobody could give their names to another since.
const ADDED_RELATIONS: [&str; 15] = [
    "pg_authid",
    "pg_available_extension_versions",
    "pg_available_extensions",
    "pg_group",
    "pg_shadow",
    "pg_subscription_rel",
    "pg_publication_tables",
    "pg_replication_slots",
    "pg_stat_archiver",
    "pg_stat_bgwriter",
    "pg_stat_database",
    "pg_stat_database_conflicts",
    "pg_stat_replication",
    "pg_stat_statements",
    "pg_stat_statements_info",
];

/// The level that brought this relation of the catalog, unless all have had it.
pub(crate) fn relation_added_at(name: &str) -> Option<Level> {
    match name {
        "pg_publication_tables" | "pg_replication_slots" => Some(Level::V0_4),
        "column_privileges" | "role_table_grants" | "table_privileges" => Some(Level::V0_6),
        _ => ADDED_RELATIONS.contains(&name).then_some(Level::V0_6),
    }
}

impl Catalog {
    /// That of its views, defaults and conditions.
    pub(crate) fn reading(&self) -> Reading {
        self.contents.reading
    }

    /// The one that a name means, unless the user's was there first. Stored text has the schema of that.
    pub(crate) fn system_relation(
        &self,
        schema: Option<&str>,
        name: &str,
        is_stored: bool,
    ) -> Option<&'static SystemRelation> {
        let is_open = schema.is_none() && !is_stored && ADDED_RELATIONS.contains(&name);
        system::relation(schema, name)
            .filter(|_| !(is_open && self.is_name_taken(&self.resolve(name))))
    }

    /// What stores the vintages on which the meaning of a call depends.
    pub fn storing_of_vintages(&self) -> Vec<Edit> {
        let is_due = |it: &&Arc<Routine>| {
            let name = conclave_syntax::ast::unqualified(&it.name);
            matches!(it.vintage, Vintage::Seen(_)) && added_at(name, &it.input_types()).is_some()
        };
        self.routines().filter(is_due).map(|it| Edit::Put(Object::Routine(it.clone()))).collect()
    }
}

#[cfg(test)]
mod tests {
    use conclave_value::SqlState;

    use super::*;
    use crate::catalog::{Parameter, parse_search_path};

    /// Whether the call means the user's `hashtext`.
    fn calls_own(vintage: Vintage, path: &str, call: &str) -> Result<bool, SqlState> {
        let parameter = Parameter {
            name: None,
            base: Type::Text,
            is_input: true,
            is_output: false,
            is_variadic: false,
            is_column: false,
            default: None,
        };
        let routine = Object::Routine(Arc::new(Routine {
            name: "hashtext".into(),
            parameters: vec![parameter],
            returns: Some(Type::Int4),
            is_procedure: false,
            vintage,
            ..Routine::anonymous()
        }));
        let mut catalog = Catalog::default().with_path(parse_search_path(path, None, None));
        Arc::make_mut(&mut catalog.contents).set(routine.key(), Some(routine));
        let trace = crate::bind::trace_query(&catalog, &format!("SELECT {call}('a')"));
        trace.map(|it| !it.meaning.uses.is_empty()).map_err(|error| error.state)
    }

    #[test]
    fn a_call_is_refused_unless_it_is_known_which_function_is_meant() {
        let [own, built_in] = [Ok(true), Ok(false)];
        assert_eq!(calls_own(Vintage::Stored(Level::V0_3), "public", "hashtext"), own);
        assert_eq!(calls_own(Vintage::Seen(Level::V0_4), "public", "hashtext"), built_in);
        let unknown = |path, call| calls_own(Vintage::Unknown, path, call);
        assert_eq!(unknown("public", "hashtext"), Err(SqlState::AMBIGUOUS_FUNCTION));
        assert_eq!(unknown("public, pg_catalog", "hashtext"), own);
        assert_eq!(unknown("public", "public.hashtext"), own);
        assert_eq!(unknown("public", "pg_catalog.hashtext"), built_in);
    }

    #[test]
    fn no_relation_is_added_that_would_hide_the_users() {
        let entries = include_str!("../system/relations.txt").split("\n\n");
        // One of `information_schema` hides nothing, since it must be named with its schema.
        assert_eq!(entries.filter(|it| !it.starts_with('#')).count(), 89 + ADDED_RELATIONS.len());
        for name in ADDED_RELATIONS {
            let (text, grants) = ("SELECT".to_owned(), Default::default());
            let view = crate::catalog::View {
                oid: 1 << 20,
                name: name.into(),
                text,
                columns: Vec::new(),
                uses: Vec::new(),
                grants,
            };
            let view = Object::View(Arc::new(view));
            let catalog = Catalog::default().changed(view.key(), Some(view));
            let width = |schema| {
                let trace = crate::bind::trace_query(&catalog, &format!("TABLE {schema}{name}"));
                trace.ok().map(|it| it.meaning.items[0].columns.len())
            };
            assert_eq!((width(""), width("pg_catalog.") > Some(0)), (Some(0), true));
            assert_eq!(system::identify(&catalog, Type::RegClass, name), Ok(1 << 20));
        }
    }

    #[test]
    fn no_built_in_function_is_added_without_its_level() {
        let counts = [
            conclave_value::function_count(),
            crate::system::function_count(),
            crate::bind::BUILTINS.len(),
        ];
        assert_eq!(
            counts,
            [440, 117, 28],
            "`added_at` must have each new function and each new form"
        );
    }
}
