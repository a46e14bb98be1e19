//! What an import keeps in the source besides its fence: its connections, its slot and its publication.

use anyhow::{Result, ensure};

use crate::catalog::{OWN, Table};
use crate::client::Client;
use crate::state::Lsn;
use crate::{Address, BEGIN_ANEW};

/// Whatever the defaults of its role are.
const SETTINGS: &str = "SET default_transaction_read_only = off; SET jit = off;
    SET default_transaction_isolation = 'read committed';
    SELECT set_config(name, '0', false) FROM pg_settings
        WHERE name IN ('idle_session_timeout', 'transaction_timeout')";

/// A physical copy of the database has the same.
pub fn identity(source: &mut Client) -> Result<String> {
    let [identity] = source.row(
        "SELECT system_identifier || '/' || oid FROM pg_control_system(), pg_database
        WHERE datname = current_database()",
    )?;
    Ok(identity)
}

/// Ends every other connection of this import, and makes this the one through which the source is changed.
pub fn lock(source: &mut Client, name: &str) -> Result<()> {
    let others = format!(
        "FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2
        AND classid = hashtext('{name}')::oid AND pid <> pg_backend_pid()"
    );
    source.query(&format!(
        "{SETTINGS}; SET synchronous_commit = local; SET lock_timeout = '10s';
        SELECT pg_terminate_backend(pid) {others}; SELECT pg_terminate_backend(pid, 5000) {others};
        SELECT pg_advisory_lock(hashtext('{name}'), 0)"
    ))?;
    Ok(())
}

/// One more connection, which the next [`lock`] ends, with all that it holds.
pub fn connect(address: &Address, name: &str) -> Result<Client> {
    enlist(Client::connect(address)?, name)
}

pub fn connect_for_replication(address: &Address, name: &str) -> Result<Client> {
    enlist(Client::connect_for_replication(address)?, name)
}

fn enlist(mut client: Client, name: &str) -> Result<Client> {
    client.query(&format!("{SETTINGS}; SELECT pg_advisory_lock_shared(hashtext('{name}'), 1)"))?;
    Ok(client)
}

/// Ends those of these connections for whose lock on a table somebody waits.
pub fn give_way(source: &mut Client, name: &str) -> Result<()> {
    source.query(&format!(
        "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2
        AND classid = hashtext('{name}')::oid AND objid = 1 AND pid IN (
            SELECT unnest(pg_blocking_pids(pid)) FROM pg_locks WHERE locktype = 'relation' AND NOT granted)"
    ))?;
    Ok(())
}

pub fn free_slot(source: &mut Client, name: &str) -> Result<()> {
    let end = "SELECT pg_terminate_backend(active_pid, 5000) FROM pg_replication_slots";
    source.query(&format!("{end} WHERE slot_name = '{name}' AND active")).map(drop)
}

/// Lets the source forget what is before `stored`. The slot must be free.
pub fn advance_slot(source: &mut Client, name: &str, stored: Lsn) -> Result<()> {
    source.query(&format!(
        "SELECT pg_replication_slot_advance(slot_name, '{stored}') FROM pg_replication_slots
        WHERE slot_name = '{name}' AND confirmed_flush_lsn < '{stored}'"
    ))?;
    Ok(())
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

pub fn publish(source: &mut Client, name: &str, tables: &[&Table]) -> Result<()> {
    let names = Vec::from_iter(tables.iter().map(|it| it.name.as_str())).join(", ");
    let list = if names.is_empty() { String::new() } else { format!("FOR TABLE {names}") };
    // Release 18 refuses the updates of a table whose identity has a column that is not published.
    let options =
        if release(source)? >= 18 { "WITH (publish_generated_columns = stored)" } else { "" };
    let create = format!("CREATE PUBLICATION {name} {list} {options}");
    source.query(&format!("DROP PUBLICATION IF EXISTS {name}; {create}")).map(drop)
}

pub fn release(source: &mut Client) -> Result<u32> {
    let [number] = source.row("SHOW server_version_num")?;
    Ok(number.parse::<u32>()? / 10_000)
}

/// The stream must have every change of every table.
pub fn require_published(source: &mut Client, name: &str) -> Result<()> {
    let lacking = source.texts::<1>(&format!(
        "{OWN} SELECT r.oid::regclass FROM r WHERE relkind = 'r' AND r.oid NOT IN (
            SELECT prrelid FROM pg_publication p JOIN pg_publication_rel m ON prpubid = p.oid
            WHERE pubname = '{name}' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
            AND coalesce(to_jsonb(m) ->> 'prqual', to_jsonb(m) ->> 'prattrs') IS NULL) LIMIT 10"
    ))?;
    ensure!(
        lacking.is_empty(),
        "the publication {name} no longer has all changes of {}; {BEGIN_ANEW}",
        lacking.into_flattened().join(", ")
    );
    Ok(())
}

/// Its WAL need not be kept any more.
pub fn stop_publishing(source: &mut Client, name: &str) -> Result<()> {
    drop_slot(source, name)?;
    source.query(&format!("DROP PUBLICATION IF EXISTS {name}")).map(drop)
}
