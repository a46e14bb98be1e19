//! Keeps other writers out of the cluster's tables, from before the comparison until the switch commits.

use anyhow::Result;

use crate::catalog::Table;
use crate::client::Client;

/// Lets the rest of a transaction write.
pub const PASS: &str = "SET LOCAL conclave_import.writes = on";
const NAME: &str = "conclave_import_guard";

/// Guards the tables that are not yet, and gives the [`stamp`].
pub fn raise(target: &mut Client, tables: &[Table]) -> Result<String> {
    let [count] = target.row(&format!(
        "SELECT count(*) FROM pg_trigger WHERE tgname = '{NAME}' AND tgenabled = 'O'"
    ))?;
    if count != tables.len().to_string() {
        target.query("BEGIN")?;
        lift(target)?;
        target.query(
            "CREATE FUNCTION conclave_import.guard() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF pg_catalog.current_setting('conclave_import.writes', true) IS DISTINCT FROM 'on' THEN
                RAISE 'this database is still being moved in' USING ERRCODE = '25006',
                    HINT = 'Write to the old one until conclave import --switch says Switched.';
            END IF;
            RETURN NULL; END $$",
        )?;
        for Table { name, .. } in tables {
            target.query(&format!(
                "CREATE TRIGGER {NAME} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {name}
                FOR EACH STATEMENT EXECUTE FUNCTION conclave_import.guard()"
            ))?;
        }
        target.query("COMMIT")?;
    }
    stamp(target)
}

/// This changes if a guard is disabled or dropped, or if its table gets other columns.
pub fn stamp(target: &mut Client) -> Result<String> {
    let rows = target.texts::<1>(&format!(
        "SELECT concat_ws(' ', t.oid, tgenabled, relnamespace, relname, attname, atttypid, atttypmod)
        FROM pg_trigger t JOIN pg_class c ON c.oid = tgrelid
        LEFT JOIN pg_attribute ON attrelid = tgrelid AND attnum > 0
        WHERE tgname = '{NAME}' ORDER BY t.oid, attnum"
    ))?;
    Ok(rows.into_flattened().join(","))
}

pub fn lift(target: &mut Client) -> Result<()> {
    target.query("DROP FUNCTION IF EXISTS conclave_import.guard() CASCADE").map(drop)
}
