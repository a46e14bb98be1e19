//! Which trees the sizes of tables, indexes and the database are estimated from.

use conclave_transaction::TreeId;
use conclave_value::{Type, Value};

use super::RELATIONS;
use super::SessionView;
use super::lookup::Lookup;
use crate::catalog::{MAINTENANCE_DATABASE, Object, Oid, Path};
use crate::stop::{Flow, fail};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Size {
    /// `pg_class.reltuples`.
    Rows,
    /// `pg_class.relpages`.
    Pages,
    Relation,
    Indexes,
    WithIndexes,
    Database,
}

impl Size {
    /// The one that a function gives, and the type of its parameter.
    pub(crate) fn of_function(name: &str) -> Option<(Self, Type)> {
        Some(match name {
            "pg_table_size" | "pg_relation_size" => (Self::Relation, Type::RegClass),
            "pg_indexes_size" => (Self::Indexes, Type::RegClass),
            "pg_total_relation_size" => (Self::WithIndexes, Type::RegClass),
            "pg_database_size" => (Self::Database, Type::Name),
            _ => return None,
        })
    }

    /// The one that a column of a system table shows. Its subject is in the first column.
    pub(crate) fn of_column(table: &str, column: &str) -> Option<Self> {
        match (table, column) {
            ("pg_class", "reltuples") => Some(Self::Rows),
            ("pg_class", "relpages") => Some(Self::Pages),
            _ => None,
        }
    }

    /// The trees that count, unless there is no such relation. A table's rows lie in its primary key, which so has the table's size.
    pub fn trees(self, session: &dyn SessionView, subject: &Value) -> Flow<Option<Vec<TreeId>>> {
        let catalog = session.catalog();
        if let Value::Text(name) = subject {
            return match &**name {
                name if name
                    == catalog.database_name().map_or_else(|| session.database_name(), Ok)? =>
                {
                    let tables = catalog.objects_of_database().filter_map(|it| match it {
                        Object::Table(table) => Some(table),
                        _ => None,
                    });
                    Ok(Some(tables.flat_map(|table| table.trees()).collect()))
                }
                MAINTENANCE_DATABASE => Ok(Some(Vec::new())),
                name => fail!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"),
            };
        }
        let oid = match subject {
            Value::Labeled(relation) => relation.number,
            _ => subject.as_int().unwrap_or_default(),
        } as Oid;
        let lookup = Lookup { catalog, administrator: "" };
        let table = match (lookup.object(oid), lookup.index(oid)) {
            (Some(Object::Table(table)), _) => table,
            (_, Some((table, _))) => table,
            (Some(_), _) => return Ok(Some(Vec::new())),
            (None, _) => return Ok(RELATIONS.iter().any(|it| it.oid == oid).then(Vec::new)),
        };
        let counts = |&path: &Path| match self {
            Self::Indexes => oid == table.oid && path != Path::Primary,
            _ if oid != table.oid => oid == table.oid_of(path),
            _ => self == Self::WithIndexes || path == Path::Primary,
        };
        Ok(Some(table.paths().filter(counts).map(|path| table.tree_of(path)).collect()))
    }
}
