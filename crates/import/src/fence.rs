//! The fence that stops the source's writers, and the proof that it has not been opened since.
//!
//! The fence is a trigger on every table. They share one function, so that replacing it stops all
//! writers at once, and takes no lock on a table. Only a subscription passes, for the way back.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::catalog::{IMPORT_NAME, OWN, TIMELINE, Table, lines};
use crate::client::{Client, Failure, literal};
use crate::state::random_name;

/// A transaction that has written, and is still open so long after the fence was closed, is ended.
pub const GRACE: Duration = Duration::from_secs(1);
const POLL_PERIOD: Duration = Duration::from_millis(10);
/// The comment on the fence's schema, once the switch has committed.
const SEAL: &str = "This database has moved.";
const FUNCTIONS: &str =
    "FROM pg_proc p JOIN pg_namespace s ON s.oid = pronamespace WHERE proname = 'fence'";
const PASS: &str = "RETURN NULL";
const REFUSE: &str = "RAISE read_only_sql_transaction USING MESSAGE = 'this database has moved'";
/// Of the rows of `pg_locks`.
pub const IS_HERE: &str =
    "database = (SELECT oid FROM pg_database WHERE datname = current_database())";

fn function(name: &str, body: &str) -> String {
    format!(
        "CREATE OR REPLACE FUNCTION {name}.fence() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN {body}; END $$"
    )
}

/// Notes in the source that the cluster may have taken writes. A backup of the cluster need not know that.
pub fn seal(source: &mut Client, name: &str) -> Result<()> {
    source.query(&format!("COMMENT ON SCHEMA {name} IS '{SEAL}'")).map(drop)
}

pub fn is_sealed(source: &mut Client, name: &str) -> Result<bool> {
    let sealed = format!(
        "SELECT 1 FROM pg_namespace WHERE nspname = '{name}' AND obj_description(oid, 'pg_namespace') = '{SEAL}'"
    );
    Ok(!source.query(&sealed)?.rows.is_empty())
}

pub fn require_unsealed(source: &mut Client, name: &str) -> Result<()> {
    ensure!(
        !is_sealed(source, name)?,
        "the database has moved already, and this cluster is from before the switch. Restore a later \
         moment. To let the source take writes again, run DROP SCHEMA {name} CASCADE there"
    );
    Ok(())
}

/// The function's comment says whose it is.
pub fn open(source: &mut Client, name: &str, cluster: &str) -> Result<()> {
    source.query(&format!(
        "CREATE SCHEMA IF NOT EXISTS {name}; DROP FUNCTION IF EXISTS {name}.guard() CASCADE; {};
        COMMENT ON FUNCTION {name}.fence() IS {}",
        function(name, PASS),
        literal(cluster)
    ))?;
    Ok(())
}

/// Of this cluster's imports.
pub fn names(source: &mut Client, cluster: &str) -> Result<Vec<String>> {
    let names = source.texts::<1>(&format!(
        "SELECT nspname {FUNCTIONS} AND nspname ~ '{IMPORT_NAME}'
        AND obj_description(p.oid, 'pg_proc') = {}",
        literal(cluster)
    ))?;
    Ok(names.into_flattened())
}

pub fn is_open(source: &mut Client, name: &str) -> Result<bool> {
    let open =
        format!("SELECT 1 {FUNCTIONS} AND nspname = '{name}' AND prosrc = ' BEGIN {PASS}; END '");
    Ok(!source.query(&open)?.rows.is_empty())
}

/// Each trigger waits for its table's open writers, and new ones wait behind it. So it soon gives
/// way, but only after the second that it takes to have an autovacuum cancelled.
pub fn build(source: &mut Client, name: &str, tables: &[Table]) -> Result<()> {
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

/// A query for the OIDs of the tables that have their trigger, and have it enabled.
fn fenced(name: &str) -> String {
    format!("SELECT tgrelid FROM pg_trigger WHERE tgname = '{name}' AND tgenabled = 'A'")
}

fn unfenced<'a>(source: &mut Client, name: &str, tables: &'a [Table]) -> Result<Vec<&'a str>> {
    let fenced = BTreeSet::from_iter(source.texts::<1>(&fenced(name))?.into_flattened());
    let unfenced = tables.iter().filter(|it| !fenced.contains(&it.oid.to_string()));
    Ok(unfenced.map(|it| it.name.as_str()).collect())
}

/// Once this has returned, no transaction can commit a change of these tables, for as long as
/// [`proof`] gives what this has returned.
pub fn close(
    source: &mut Client,
    name: &str,
    tables: &[Table],
    deadline: Instant,
) -> Result<String> {
    // A subscription's worker has no query. The comment tells this closing from that of any copy.
    let refuse = format!(
        "/* {} */ IF pg_catalog.current_setting('session_replication_role') = 'replica'
            AND pg_catalog.current_query() IS NULL THEN RETURN NULL; END IF; {REFUSE}",
        random_name()
    );
    // The guard refuses DDL that would leave a table without its trigger. Only a superuser may make one.
    source.query(&format!(
        "{};
        CREATE OR REPLACE FUNCTION {name}.guard() RETURNS event_trigger LANGUAGE plpgsql
        SET search_path = '' AS $$ BEGIN
            IF EXISTS ({OWN} SELECT FROM r WHERE relkind = 'r' AND oid NOT IN ({})) THEN {REFUSE}; END IF;
        END $$;
        DO $$ BEGIN
            CREATE EVENT TRIGGER {name} ON ddl_command_end WHEN TAG IN
                ('ALTER TABLE', 'DROP TRIGGER', 'CREATE TABLE', 'CREATE TABLE AS', 'SELECT INTO')
                EXECUTE FUNCTION {name}.guard();
            ALTER EVENT TRIGGER {name} ENABLE ALWAYS;
        EXCEPTION WHEN insufficient_privilege THEN END $$",
        function(name, &refuse),
        fenced(name)
    ))?;
    // It comes first, so that whatever passes the fence from now on shows.
    let proof = proof(source, name)?;
    let disabled = "a table's triggers were disabled meanwhile";
    ensure!(unfenced(source, name, tables)?.is_empty(), Failure::transient(disabled));

    // Whoever locks a table from now on sees the new function. The others are waited for, and so is
    // any transaction of this database that has written, since it may have made what nobody sees yet.
    let oids = Vec::from_iter(tables.iter().map(|it| it.oid.to_string())).join(",");
    let writers = format!(
        "FROM pg_locks l WHERE (relation = ANY ('{{{oids}}}') AND {IS_HERE}
            AND mode IN ('RowExclusiveLock', 'ShareRowExclusiveLock', 'AccessExclusiveLock')
        OR locktype = 'transactionid' AND mode = 'ExclusiveLock'
            AND NOT EXISTS (SELECT FROM pg_stat_activity a WHERE a.pid = l.pid
                AND (usesysid IS NULL OR datname IS DISTINCT FROM current_database()))
            AND virtualtransaction NOT IN (SELECT virtualtransaction FROM pg_locks
                JOIN pg_prepared_xacts p ON transaction = transactionid AND mode = 'ExclusiveLock'
                WHERE p.database <> current_database()))"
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
            end_writers(source, &open)?;
        }
        std::thread::sleep(POLL_PERIOD);
    }
    Ok(proof)
}

/// Ends the sessions of some rows of `pg_locks`.
pub fn end_writers(source: &mut Client, from: &str) -> Result<()> {
    let ended = source.query(&format!("SELECT pg_terminate_backend(pid) {from}"));
    ended.map(drop).context("cannot end an open writer; grant this role pg_signal_backend")
}

/// A line for each way past the fence. They have the versions of the catalog's rows, and so differ
/// even after a change has been undone.
pub fn proof(source: &mut Client, name: &str) -> Result<String> {
    lines(
        source,
        &format!(
            "SELECT 'the fence', ROW(p.oid, p.xmin, prosrc)::text {FUNCTIONS} AND nspname = '{name}'
            UNION ALL SELECT 'the fence of ' || r.oid::regclass, ROW(t.oid, t.xmin)::text
                FROM r LEFT JOIN pg_trigger t ON tgrelid = r.oid AND tgname = '{name}' WHERE relkind = 'r'
            UNION ALL SELECT 'the columns of ' || oid::regclass,
                ARRAY(SELECT xmin::text FROM pg_attribute WHERE attrelid = r.oid ORDER BY attnum)::text
                FROM r WHERE relkind = 'r'
            UNION ALL SELECT 'the large objects', EXISTS (SELECT FROM pg_largeobject_metadata)::text
            UNION ALL SELECT 'the timeline, as by a failover', {TIMELINE}"
        ),
    )
}

/// The subscriptions that pass the fence, but for those that read a slot of the cluster.
pub fn strange_subscriptions(source: &mut Client, target: &mut Client) -> Result<Vec<String>> {
    let slots = target.texts::<1>("SELECT slot_name FROM pg_replication_slots")?.into_flattened();
    let enabled = source.texts(
        "SELECT format('the subscription %I', subname), subslotname FROM pg_subscription WHERE subenabled
        AND subdbid = (SELECT oid FROM pg_database WHERE datname = current_database())",
    )?;
    Ok(enabled.into_iter().filter(|[_, slot]| !slots.contains(slot)).map(|[it, _]| it).collect())
}

/// A table at a time, since locking several could deadlock with the writers.
pub fn remove(source: &mut Client, name: &str) -> Result<()> {
    let fenced = format!("SELECT tgrelid::regclass FROM pg_trigger WHERE tgname = '{name}'");
    for [table] in source.texts(&fenced)? {
        source
            .query(&format!("SET LOCAL lock_timeout = '1500ms'; DROP TRIGGER {name} ON {table}"))?;
    }
    source.query(&format!("DROP SCHEMA IF EXISTS {name} CASCADE")).map(drop)
}
