//! Proves in one request, which locks nothing of the user's, that a dump would be the same as before.

use anyhow::Result;

use crate::catalog::{self, IMPORT_NAME};
use crate::client::Client;

/// The columns by which a catalog's rows belong to a schema, and to a relation.
const OF_SCHEMA: &str = "'{relnamespace,typnamespace,pronamespace,connamespace,stxnamespace}'";
const OF_RELATION: &str =
    "'{attrelid,adrelid,indrelid,seqrelid,ev_class,tgrelid,inhrelid,polrelid,partrelid}'";

/// `TRUNCATE` and `VACUUM` change the other columns of `pg_class`, and the versions of its rows.
const RELATION: &str =
    "ROW(oid, relname, relnamespace, reloftype, relowner, relpersistence, relkind,
    relrowsecurity, relforcerowsecurity, relreplident, relispartition, relacl, reloptions)";

/// The versions of the rows of every catalog of the source, but for what the dump leaves out:
/// statistics, replication, temporary objects and the import's own.
/// The source lists its catalogs itself, so that none is forgotten.
#[derive(Clone)]
pub struct Stamp {
    parts: String,
    lines: String,
}

impl Stamp {
    pub fn take(source: &mut Client) -> Result<Self> {
        let catalogs = source.texts(&format!(
            "SELECT relname, min(attname::text) FILTER (WHERE attname = ANY ({OF_SCHEMA})),
                min(attname::text) FILTER (WHERE attname = ANY ({OF_RELATION}))
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
            WHERE relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND NOT relisshared
            AND relname ~ '^pg_[a-z_]+$' AND relname !~ '^pg_(largeobject|publication|subscription|statistic(_ext_data)?$)'
            AND has_table_privilege(c.oid, 'SELECT') GROUP BY relname"
        ))?;
        let schemas = format!(
            "SELECT oid FROM pg_namespace WHERE nspname ~ '^(pg_temp_|pg_toast)' OR nspname ~ '{IMPORT_NAME}'"
        );
        let is_kept = |relation: &str| {
            format!(
                "NOT EXISTS (SELECT FROM pg_class WHERE oid = {relation} AND relnamespace IN ({schemas}))"
            )
        };
        let part = |name: &str, version: &str, condition: &str| {
            format!(
                "SELECT '{name}', ROW(count(*), sum(hashtextextended({version}::text, 0)))::text
                FROM {name} WHERE {condition}"
            )
        };
        let mut parts = vec![part("pg_roles", "ROW(oid, rolname)", "true")];
        for [name, schema, relation] in &catalogs {
            let condition = match name.as_str() {
                "pg_namespace" => format!("oid NOT IN ({schemas})"),
                "pg_event_trigger" => format!("evtname !~ '{IMPORT_NAME}'"),
                "pg_description" => {
                    format!("classoid <> 'pg_namespace'::regclass OR objoid NOT IN ({schemas})")
                }
                // Members of extensions, and owners of sequences. All else changes with its object.
                "pg_depend" => format!(
                    "deptype IN ('e', 'x') OR classid = 'pg_class'::regclass AND {}",
                    is_kept("objid")
                ),
                _ if !schema.is_empty() => format!("{schema} NOT IN ({schemas})"),
                _ if !relation.is_empty() => is_kept(relation),
                _ => "true".into(),
            };
            parts.push(part(name, if name == "pg_class" { RELATION } else { "xmin" }, &condition));
        }
        let parts = parts.join(" UNION ALL ");
        Ok(Self { lines: catalog::lines(source, &parts)?, parts })
    }

    /// Names the catalogs that have changed since.
    pub fn changes(&self, source: &mut Client) -> Result<Vec<String>> {
        Ok(catalog::changes(&self.lines, &catalog::lines(source, &self.parts)?))
    }
}
