//! `pg_catalog` and `information_schema`: relations and functions that describe the catalog.
//!
//! Nothing here is stored. The relations are declared in `relations.txt`. A table's rows are made
//! from the catalog when they are first read in a schema version, all at once or by [`keys`]; a view is a query of those tables.

mod access;
mod conclave;
mod deparse;
mod describe;
mod description;
mod functions;
mod inquiries;
mod keys;
mod lookup;
mod parts;
mod sizes;

use std::sync::{LazyLock, OnceLock};

use conclave_syntax::ast;
use conclave_value::{Context, DeclaredType, Modifier, Type, Value};

pub use self::conclave::view;
pub use self::deparse::{default as default_text, formula as formula_text};
use self::describe::Describer;
pub use self::description::Description;
#[cfg(test)]
pub(crate) use self::functions::function_count;
pub use self::functions::{SystemFunction, cast_to, function, row_type_of};
pub use self::keys::{KeyKind, Sought};
pub use self::parts::constraints;
pub use self::sizes::Size;
use crate::catalog::{Catalog, Class, MAINTENANCE_DATABASE, Object, Oid, Rights, Securable, Table};
use crate::configuration::Configuration;
use crate::memory::Charge;
use crate::stop::Flow;

pub const PUBLIC_OID: Oid = 2200;
pub const ADMINISTRATOR_OID: Oid = 10;
const DATABASE_OID: Oid = 5;
const MAINTENANCE_DATABASE_OID: Oid = 4;

/// What the system's relations and functions know of the session that uses them. What only a session's own instance
/// knows fails on any other.
pub trait SessionView {
    fn catalog(&self) -> &Catalog;
    fn configuration(&self) -> &Configuration;
    fn context(&self) -> &Context;
    fn rights(&self) -> Rights<'_>;
    fn administrator(&self) -> &str;
    /// The role whose memory it uses. Absent for the administrator.
    fn payer(&self) -> Option<Oid>;
    /// See [`Charge::resize_for_role`].
    fn pay(&self, charge: &mut Charge, bytes: usize) -> conclave_value::Result<()>;
    fn trigger_depth(&self) -> usize;
    fn is_in_recovery(&self) -> bool;
    /// The name of the sequence that a column owns, or null.
    fn serial_sequence(&self, table: &str, column: &str) -> Flow<Value>;
    fn user_name(&self) -> Flow<&str>;
    fn database_name(&self) -> Flow<&str>;
    fn pid(&self) -> Flow<i32>;
    fn client_host(&self) -> Flow<Option<String>>;
}

/// The object that the text of a `regclass` or one of its relatives names, unless that is a role.
pub fn identify(
    catalog: &crate::catalog::Catalog,
    kind: Type,
    text: &str,
) -> conclave_value::Result<Oid> {
    lookup::Lookup { catalog, administrator: "" }.find(kind, text)
}

pub struct SystemRelation {
    pub schema: &'static str,
    pub name: &'static str,
    pub oid: u32,
    pub definition: Definition,
}

impl SystemRelation {
    /// If not everyone may read it: a table in its name, on which nobody has been granted anything.
    pub(crate) fn guard(&self) -> Option<Object> {
        (self.name == "pg_authid").then(|| {
            let mut table = Table::new(self.name.to_owned(), Default::default());
            table.oid = self.oid;
            Object::Table(table.into())
        })
    }

    /// Whether PostgreSQL's has more columns.
    pub(crate) fn is_abridged(&self) -> bool {
        const NAMES: &str = "domains routines schemata sequences table_constraints triggers views \
            pg_stat_statements pg_stat_statements_info \
            pg_stat_all_tables pg_stat_user_tables pg_statio_all_tables pg_statio_user_tables";
        NAMES.split(' ').any(|name| name == self.name)
    }

    /// The standard's views have `varchar` where their definitions give a text.
    pub(crate) fn type_of(&self, column: &str, given: DeclaredType) -> DeclaredType {
        const FLAGS: [&str; 4] =
            ["cycle_option", "enforced", "identity_cycle", "initially_deferred"];
        if self.schema != "information_schema" || given.base != Type::Text {
            return given;
        }
        let is_flag =
            column.starts_with("is_") && column != "is_generated" || FLAGS.contains(&column);
        DeclaredType { base: Type::Varchar, modifier: is_flag.then_some(Modifier::Length(3)) }
    }

    /// In PostgreSQL the texts of the catalog's tables, whose oids are low, and those of the standard's
    /// views have the collation "C".
    pub(crate) fn has_ascii_texts(&self) -> bool {
        self.oid < 10_000 || self.schema == "information_schema"
    }
}

pub enum Definition {
    Table(SystemTable),
    View(Box<ast::Query>),
}

pub struct SystemTable {
    pub name: &'static str,
    pub columns: Vec<SystemColumn>,
    /// Its rows that are of no object in the catalog, if it has keys.
    built_in: OnceLock<Value>,
}

pub struct SystemColumn {
    pub name: &'static str,
    pub base: Type,
    /// Its value in a row that gives it none.
    usual: Value,
    pub key: Option<KeyKind>,
}

static RELATIONS: LazyLock<Vec<SystemRelation>> = LazyLock::new(|| {
    let entries = include_str!("relations.txt").split("\n\n").filter(|it| !it.starts_with('#'));
    let declare = |entry| declare(entry).unwrap_or_else(|| panic!("a bad declaration: {entry}"));
    entries.map(declare).collect()
});

fn declare(entry: &'static str) -> Option<SystemRelation> {
    let (head, body) = entry.split_once('\n')?;
    let (name, oid) = head.split_once(' ')?;
    let (schema, name) = name.split_once('.').unwrap_or(("pg_catalog", name));
    let definition = if body.trim_start().starts_with("SELECT") {
        let ast::Statement::Query(query) = conclave_syntax::parse(body).ok()?.pop()?.tree else {
            return None;
        };
        Definition::View(query)
    } else {
        let columns = body.split(',').map(|it| declare_column(name, it)).collect::<Option<_>>()?;
        Definition::Table(SystemTable { name, columns, built_in: OnceLock::new() })
    };
    Some(SystemRelation { schema, name, oid: oid.parse().ok()?, definition })
}

fn declare_column(table: &str, text: &'static str) -> Option<SystemColumn> {
    let (name, rest) = text.trim().split_once(' ')?;
    let (base, usual) = rest.split_once('=').map_or((rest, None), |(base, it)| (base, Some(it)));
    let base = match base.strip_suffix("[]") {
        Some(element) => Type::from_internal_name(element)?.array()?,
        None => Type::from_internal_name(base)?,
    };
    let usual = match usual {
        None => Value::Null,
        Some("-") if base.is_reference() => Value::labeled(0, "-"),
        Some(text) => Value::from_text(base, text, &Context::default()).ok()?,
    };
    Some(SystemColumn { name, base, usual, key: keys::kind_of(table, name) })
}

/// `pg_catalog` is searched before any other schema.
pub fn relation(schema: Option<&str>, name: &str) -> Option<&'static SystemRelation> {
    let schema = schema.or(name.starts_with("pg_").then_some("pg_catalog"))?;
    RELATIONS.iter().find(|relation| (relation.schema, relation.name) == (schema, name))
}

pub fn oid_of(table: &str) -> Oid {
    relation(None, table).map_or(0, |relation| relation.oid)
}

impl SystemTable {
    /// The rows of the others are few, or are made once for all who read them.
    pub fn is_of_sessions(&self) -> bool {
        matches!(self.name, "pg_stat_activity" | "pg_locks" | "pg_replication_slots")
            || self.name.starts_with("pg_stat_statements")
    }

    /// An array with an array for each row, for a table that is not of sessions. What is made only for the caller is added to `charge`.
    pub fn read(
        &self,
        session: &dyn SessionView,
        earlier: Option<&Catalog>,
        charge: &mut Charge,
    ) -> Flow<Value> {
        assert!(!self.is_of_sessions(), "its rows come from a survey of the cluster");
        let mut rows = Rows::of(self);
        match self.name {
            "pg_database" => {
                let name = session
                    .catalog()
                    .database_name()
                    .map_or_else(|| session.database_name(), Ok)?;
                let describer = Describer {
                    catalog: session.catalog(),
                    administrator: session.administrator(),
                    rows: Rows::of(self),
                };
                let grants = &session.catalog().acl(Securable::Database).grants;
                add!(rows, oid: DATABASE_OID, datname: name, datdba: describer.owner(grants),
                    datacl: describer.access(Class::Database, grants));
                if name != MAINTENANCE_DATABASE {
                    add!(rows, oid: MAINTENANCE_DATABASE_OID, datname: MAINTENANCE_DATABASE);
                }
            }
            "pg_settings" => {
                // Another instance knows only some of the session's parameters.
                session.pid()?;
                for (name, setting) in session.configuration().all() {
                    add!(rows, name: name, setting: setting);
                }
            }
            _ => return self.describe(session, earlier.unwrap_or(session.catalog()), charge),
        }
        Ok(rows.into_value())
    }

    /// Whether its rows are the same whatever relations and types there are. A new table can add a row to `pg_extension`, but
    /// only for functions that could be called before, so no migration that has asked need mind.
    fn ignores_relations(&self) -> bool {
        const NAMES: &str = "pg_am pg_auth_members pg_authid pg_available_extension_versions pg_cast pg_collation \
            pg_db_role_setting pg_extension pg_language pg_opclass pg_proc pg_range pg_roles pg_shdescription pg_tablespace";
        NAMES.split(' ').any(|name| name == self.name)
    }

    fn note_reading(&self, session: &dyn SessionView) {
        if !self.ignores_relations() {
            session.catalog().note_all_absent();
        }
    }

    fn describe(
        &self,
        session: &dyn SessionView,
        catalog: &Catalog,
        charge: &mut Charge,
    ) -> Flow<Value> {
        self.note_reading(session);
        Ok(catalog.description().rows((self.name, None), (session, charge), |pay| {
            let (administrator, rows) = (session.administrator(), Rows::of(self));
            let mut describer =
                Describer { catalog: &catalog.ignoring_absences(), administrator, rows };
            describer.walk(pay).map(|()| describer.rows.into_value())
        })?)
    }
}

/// The rows of a table in the making.
pub struct Rows<'t> {
    table: &'t SystemTable,
    rows: Vec<Value>,
    bytes: usize,
}

impl<'t> Rows<'t> {
    pub fn of(table: &'t SystemTable) -> Self {
        Self { table, rows: Vec::new(), bytes: 0 }
    }

    /// An array with an array for each row.
    pub fn into_value(self) -> Value {
        Value::list(self.rows)
    }

    pub fn add<const N: usize>(&mut self, given: [(&str, Value); N]) {
        let columns = &self.table.columns;
        let mut row: Vec<_> = columns.iter().map(|column| column.usual.clone()).collect();
        for (name, value) in given {
            row[columns.iter().position(|it| it.name == name).expect("it is declared")] = value;
        }
        let row = Value::list(row);
        self.bytes += row.memory_size();
        self.rows.push(row);
    }
}

/// Adds a row, given as `column: value` for each column that has not its usual value.
#[macro_export]
macro_rules! add {
    ($rows:expr, $($column:ident: $value:expr),* $(,)?) => {
        $rows.add([$((stringify!($column), $crate::system::Field::value($value))),*])
    };
}
pub use add;

/// What can be given as a column's value.
pub trait Field {
    fn value(self) -> Value;
}

macro_rules! fields {
    ($($kind:ty: $own:ident => $value:expr;)*) => {$(
        impl Field for $kind {
            fn value(self) -> Value {
                let $own = self;
                $value
            }
        }
    )*};
}

fields! {
    Value: value => value;
    bool: truth => Value::Bool(truth);
    i32: number => Value::Int(number.into());
    u32: number => Value::Int(number.into());
    i64: number => Value::Int(number);
    usize: number => Value::Int(number as i64);
    &str: text => Value::text(text);
    &String: text => Value::text(text.as_str());
    String: text => Value::text(text);
}

impl<T: Field> Field for Option<T> {
    fn value(self) -> Value {
        self.map_or(Value::Null, T::value)
    }
}

impl<T: Field> Field for Vec<T> {
    fn value(self) -> Value {
        Value::list(self.into_iter().map(T::value))
    }
}
