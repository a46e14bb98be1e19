//! What an import keeps and does in the source: its lock, its slot, and the fence that stops writers.
//!
//! The fence is a trigger on every table. They share one function, so that replacing it stops all
//! writers at once, and takes no lock on a table. Only a subscription passes, for the way back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::catalog::Table;
use crate::client::{Client, Failure};
use crate::state::Lsn;

/// A transaction that has written, and is still open so long after the fence was closed, is ended.
const GRACE: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(10);
/// The comment on the fence's schema, once the switch has committed.
const SEAL: &str = "This database has moved.";

pub fn identity(source: &mut Client) -> Result<String> {
    let [identity] = source.row(
        "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database
        WHERE datname = current_database()",
    )?;
    Ok(identity)
}

/// Makes this the only connection through which any command changes the source.
pub fn lock(source: &mut Client, name: &str) -> Result<()> {
    source.query(&format!(
        "SET default_transaction_read_only = off; SET default_transaction_isolation = 'read committed';
        SET synchronous_commit = local; SET jit = off; SET idle_session_timeout = 0; SET lock_timeout = '10s';
        SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2
            AND classid = hashtext('{name}')::oid AND objid = 0 AND pid <> pg_backend_pid();
        SELECT pg_advisory_lock(hashtext('{name}'), 0)"
    ))?;
    Ok(())
}

pub fn free_slot(source: &mut Client, name: &str) -> Result<()> {
    let end = "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots";
    source.query(&format!("{end} WHERE slot_name = '{name}' AND active")).map(drop)
}

pub fn drop_slot(source: &mut Client, name: &str) -> Result<()> {
    free_slot(source, name)?;
    let remove = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots";
    source.query(&format!("{remove} WHERE slot_name = '{name}'")).map(drop)
}

/// A position after every commit so far, which the stream is sure to reach.
pub fn mark(source: &mut Client) -> Result<Lsn> {
    let [lsn] = source.row("SELECT pg_logical_emit_message(true, 'conclave_import', '')")?;
    Lsn::parse(&lsn)
}

fn define_fence(source: &mut Client, name: &str, body: &str) -> Result<()> {
    source.query(&format!(
        "CREATE SCHEMA IF NOT EXISTS {name}; CREATE OR REPLACE FUNCTION {name}.fence()
        RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; END $$"
    ))?;
    Ok(())
}

/// Notes in the source that the cluster may have taken writes. A backup of the cluster need not know that.
pub fn seal_fence(source: &mut Client, name: &str) -> Result<()> {
    // Its owner may have removed the fence by now.
    source
        .query(&format!("CREATE SCHEMA IF NOT EXISTS {name}; COMMENT ON SCHEMA {name} IS '{SEAL}'"))
        .map(drop)
}

pub fn require_unsealed(source: &mut Client, name: &str) -> Result<()> {
    let sealed = format!(
        "SELECT 1 FROM pg_namespace WHERE nspname = '{name}' AND obj_description(oid, 'pg_namespace') = '{SEAL}'"
    );
    ensure!(
        source.query(&sealed)?.rows.is_empty(),
        "the database has moved already, and this cluster is from before the switch. Restore a later \
         moment. To let the source take writes again, run DROP SCHEMA {name} CASCADE there"
    );
    Ok(())
}

pub fn open_fence(source: &mut Client, name: &str) -> Result<()> {
    define_fence(source, name, "RETURN NULL")
}

/// Each trigger waits for its table's open writers, and new ones wait behind it. So it soon gives
/// way, but only after the second that it takes to have an autovacuum cancelled.
pub fn build_fence(source: &mut Client, name: &str, tables: &[Table]) -> Result<()> {
    for table in unfenced(source, name, tables)? {
        let made = source.query(&format!(
            "SET LOCAL lock_timeout = '1500ms';
            CREATE OR REPLACE TRIGGER {name} BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON {table}
            EXECUTE FUNCTION {name}.fence();
            ALTER TABLE {table} ENABLE ALWAYS TRIGGER {name}"
        ));
        made.with_context(|| format!("a long transaction on {table} may hold up the switch"))?;
    }
    Ok(())
}

/// The names of the tables that lack their trigger, or have it disabled.
fn unfenced<'a>(source: &mut Client, name: &str, tables: &'a [Table]) -> Result<Vec<&'a str>> {
    let fenced =
        format!("SELECT tgrelid FROM pg_trigger WHERE tgname = '{name}' AND tgenabled = 'A'");
    let fenced = BTreeSet::from_iter(source.texts::<1>(&fenced)?.into_flattened());
    let unfenced = tables.iter().filter(|it| !fenced.contains(&it.oid.to_string()));
    Ok(unfenced.map(|it| it.name.as_str()).collect())
}

/// Once this has returned, no transaction can commit a change of these tables.
pub fn close_fence(
    source: &mut Client,
    name: &str,
    tables: &[Table],
    deadline: Instant,
) -> Result<()> {
    let refuse = "IF current_setting('session_replication_role') = 'replica' THEN
            IF pg_replication_origin_session_is_setup() THEN RETURN NULL; END IF;
        END IF;
        RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved'";
    define_fence(source, name, refuse)?;
    // Whoever locks a table from now on sees the new function. The others are waited for.
    let oids = Vec::from_iter(tables.iter().map(|it| it.oid.to_string())).join(",");
    let writers = format!(
        "FROM pg_locks WHERE relation = ANY ('{{{oids}}}')
        AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())"
    );
    let start = Instant::now();
    let open = source.texts::<1>(&format!("SELECT DISTINCT virtualtransaction {writers}"))?;
    let open = open.into_flattened().join(",");
    // One that has been prepared meanwhile has no process, and may be listed otherwise.
    let open = format!("{writers} AND (virtualtransaction = ANY ('{{{open}}}') OR pid IS NULL)");
    while !source.query(&format!("SELECT 1 {open}"))?.rows.is_empty() {
        let stuck = "a writer of the source has not ended; see pg_prepared_xacts";
        ensure!(Instant::now() < deadline, Failure::transient(stuck));
        if start.elapsed() > GRACE {
            let ended = source.query(&format!("SELECT pg_terminate_backend(pid) {open}"));
            ended.context("cannot end an open writer; grant this role pg_signal_backend")?;
        }
        std::thread::sleep(POLL_PERIOD);
    }
    let disabled = "a table's triggers were disabled meanwhile";
    ensure!(unfenced(source, name, tables)?.is_empty(), Failure::transient(disabled));
    Ok(())
}

/// Its WAL need not be kept any more.
pub fn stop_publishing(source: &mut Client, name: &str) -> Result<()> {
    drop_slot(source, name)?;
    source.query(&format!("DROP PUBLICATION IF EXISTS {name}")).map(drop)
}

/// A table at a time, since locking several could deadlock with the writers.
pub fn remove_fence(source: &mut Client, name: &str) -> Result<()> {
    let fenced = format!("SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '{name}'");
    for [table] in source.texts(&fenced)? {
        source
            .query(&format!("SET LOCAL lock_timeout = '1500ms'; DROP TRIGGER {name} ON {table}"))?;
    }
    source.query(&format!("DROP SCHEMA IF EXISTS {name} CASCADE")).map(drop)
}
