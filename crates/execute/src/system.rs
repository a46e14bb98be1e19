//! The system's relations that describe sessions, and what the others may know of this one.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_locks::Listed;
use conclave_plan::catalog::{Catalog, Oid, Rights};
use conclave_plan::configuration::Configuration;
use conclave_plan::memory::Charge;
use conclave_plan::stop::Flow;
use conclave_plan::system::{Rows, SessionView, SystemTable, add};
use conclave_transaction::{LockKind, LockMode};
use conclave_value::{Context, Value, timestamp_of};

use crate::activity::{Blockage, Pid, all_locks, survey};
use crate::executor::Executor;
use crate::locks::advisory::numbers_of;
use crate::statistics::{list_evictions, list_statements};

/// About what a row of `pg_locks` takes.
const LOCK_ROW_BYTES: usize = 1024;

impl SessionView for Executor<'_> {
    fn catalog(&self) -> &Catalog {
        self.catalog()
    }

    fn configuration(&self) -> &Configuration {
        &self.work.attempt.configuration
    }

    fn context(&self) -> &Context {
        &self.work.context
    }

    fn rights(&self) -> Rights<'_> {
        self.rights()
    }

    fn administrator(&self) -> &str {
        &self.engine.settings().administrator
    }

    fn payer(&self) -> Option<Oid> {
        self.engine.role()
    }

    fn pay(&self, charge: &mut Charge, bytes: usize) -> conclave_value::Result<()> {
        charge.resize_for_role(bytes, self.engine)
    }

    fn is_in_recovery(&self) -> bool {
        !self.engine.database().is_primary()
    }

    fn trigger_depth(&self) -> usize {
        self.trigger_depth
    }

    fn serial_sequence(&self, table: &str, column: &str) -> Flow<Value> {
        crate::sequence::serial_sequence(self, table, column)
    }

    fn user_name(&self) -> Flow<&str> {
        Ok(&self.session()?.user.name)
    }

    fn database_name(&self) -> Flow<&str> {
        let (asked_for, catalog) = (&self.session()?.database, self.catalog());
        Ok(catalog.database_name().filter(|_| !catalog.is_for_maintenance()).unwrap_or(asked_for))
    }

    fn pid(&self) -> Flow<i32> {
        match &self.origin {
            Some(origin) => self.session().map(|_| origin.identity.pid().0),
            None => self.session().map(|_| Pid::of(self.work.locks.session().pid).0),
        }
    }

    fn client_host(&self) -> Flow<Option<String>> {
        Ok(self.session()?.client_host.clone())
    }
}

/// An array with an array for each row of `table`. A cursor is shown the `earlier` catalog.
pub async fn read(
    table: &SystemTable,
    executor: &mut Executor<'_>,
    earlier: Option<&Catalog>,
    charge: &mut Charge,
) -> Flow<Value> {
    let mut rows = Rows::of(table);
    match table.name {
        "pg_stat_activity" => activity(executor, &mut rows).await?,
        "pg_stat_statements" => Box::pin(list_statements(executor, &mut rows)).await?,
        "pg_stat_statements_info" => Box::pin(list_evictions(executor, &mut rows)).await?,
        "pg_locks" => locks(executor, &mut rows).await?,
        "pg_replication_slots" => Box::pin(crate::feed::list_slots(executor, &mut rows)).await?,
        _ => return table.read(executor, earlier, charge),
    }
    Ok(executor.work.sight(rows.into_value()))
}

/// A role sees of other roles' sessions only that they are there.
async fn activity(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    let reports = survey(executor).await?;
    let now = timestamp_of(executor.engine.database().clock().day().now());
    let ago = |age: Duration| Value::TimestampTz(now - age.as_micros() as i64);
    for report in &*reports {
        let rights = executor.rights();
        let is_own = rights.role().is_some_and(|own| report.role == Some(own.oid));
        let shown = Some(report).filter(|_| !rights.are_limited() || is_own);
        let (client, event) =
            (shown.and_then(|it| it.client.rsplit_once(':')), shown.and_then(|it| it.wait_event()));
        let progress = shown.filter(|it| it.idle.is_none()).map(|it| it.progress);
        add!(rows,
            datname: &report.database, pid: report.pid.0, usename: &*report.user,
            application_name: &report.application, instance: u32::from(report.node.0),
            blocked_by: report.blocked_by.iter().map(|pid| pid.0).collect::<Vec<_>>(),
            client_addr: client.map(|(host, _)| host.trim_matches(['[', ']'])),
            client_port: client.and_then(|(_, port)| port.parse::<i32>().ok()),
            backend_start: shown.map(|it| ago(it.session_age)),
            xact_start: shown.and_then(|it| it.transaction_age).map(ago),
            query_start: shown.map(|it| ago(it.statement_age)),
            state_change: shown.map(|it| ago(it.state_age)),
            wait_event_type: event.map(|(kind, _)| kind), wait_event: event.map(|(_, name)| name),
            state: shown.map(|it| it.state()), backend_type: shown.map(|it| it.backend_type()),
            backend_xid: report.writer,
            stage: progress.map(|it| it.stage.name()),
            rows_read: progress.map(|it| it.rows_read as i64),
            rows_written: progress.map(|it| it.rows_written as i64),
            query: shown.map_or("<insufficient privilege>", |it| &it.statement),
        );
    }
    Ok(())
}

/// Locks on tables and advisory keys, the table locks on tables, and whoever waits for those or for a row.
async fn locks(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    let reports = survey(executor).await?;
    let (locks, catalog) = (all_locks(executor).await?, executor.engine.latest_catalog());
    Charge::default().resize_for_role(locks.len() * LOCK_ROW_BYTES, executor.engine)?;
    let tables = BTreeMap::from_iter(catalog.tables().map(|it| (it.storage_id(), it.oid)));
    for Listed { pid, lock, mode, is_granted } in &locks {
        let (pid, mode, granted) = (Pid::of(*pid).0, format!("{mode:?}Lock"), *is_granted);
        if lock.kind == LockKind::Advisory {
            let numbers = numbers_of(lock);
            let (high, low) =
                (numbers[0] >> (32 * (numbers.len() % 2)), numbers[numbers.len() - 1]);
            add!(rows, locktype: "advisory", classid: high as u32, objid: low as u32,
                objsubid: numbers.len(), pid: pid, mode: &mode, granted: granted);
        } else {
            let kind = if lock.is_of_row_or_key() { "tuple" } else { "relation" };
            add!(rows, locktype: kind, relation: tables.get(&lock.tree).copied(), pid: pid,
                mode: &mode, granted: granted);
        }
    }
    let held = |token| {
        let table_locks =
            catalog.table_locks().filter(move |table_lock| table_lock.holder.token == token);
        table_locks
            .filter_map(|table_lock| {
                catalog.tables().find(|it| table_lock.target == it.storage_id().into())
            })
            .map(|it| it.oid)
    };
    for report in &*reports {
        let pid = report.pid.0;
        let is_listed = |table: &u32| {
            let mut own = locks.iter().filter(|it| Pid::of(it.pid) == report.pid);
            own.any(|it| it.mode >= LockMode::Share && tables.get(&it.lock.tree) == Some(table))
        };
        for table in report.table_lock.into_iter().flat_map(held).filter(|it| !is_listed(it)) {
            add!(rows, locktype: "relation", relation: table, pid: pid);
        }
        if let Some(Blockage::Table(token)) = report.blockage {
            add!(rows, locktype: "relation", relation: held(token).next(),
                pid: pid, mode: "RowExclusiveLock", granted: false)
        }
    }
    Ok(())
}
