//! The system's relations that describe sessions, and what the others may know of this one.

use std::time::Duration;

use conclave_plan::catalog::{Catalog, Rights};
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::Flow;
use conclave_plan::system::{Rows, SessionView, SystemTable, add};
use conclave_value::{Context, Value, timestamp_of};

use crate::activity::{Blockage, survey};
use crate::executor::Executor;
use crate::locks::advisory::advisory_locks;

impl SessionView for Executor<'_> {
    fn catalog(&self) -> &Catalog {
        self.catalog()
    }

    fn configuration(&self) -> &Configuration {
        &self.work.configuration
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

    fn trigger_depth(&self) -> usize {
        self.trigger_depth
    }

    fn serial_sequence(&self, table: &str, column: &str) -> Flow<Value> {
        self.serial_sequence(table, column)
    }

    fn user_name(&self) -> Flow<&str> {
        Ok(&self.identity()?.user.name)
    }

    fn database_name(&self) -> Flow<&str> {
        let (asked_for, catalog) = (&self.identity()?.database, self.catalog());
        Ok(catalog.database_name().filter(|_| !catalog.is_for_maintenance()).unwrap_or(asked_for))
    }

    fn pid(&self) -> Flow<i32> {
        Ok(self.identity()?.pid().0)
    }

    fn client_host(&self) -> Flow<Option<String>> {
        Ok(self.identity()?.activity.client_host())
    }
}

/// An array with an array for each row of `table`. A cursor is shown the `earlier` catalog.
pub async fn read(
    table: &SystemTable,
    executor: &mut Executor<'_>,
    earlier: Option<&Catalog>,
) -> Flow<Value> {
    let mut rows = Rows::of(table);
    match table.name {
        "pg_stat_activity" => activity(executor, &mut rows).await?,
        "pg_locks" => locks(executor, &mut rows).await?,
        _ => return table.read(executor, earlier),
    }
    Ok(executor.work.sight(rows.into_value()))
}

/// A role sees of other roles' sessions only that they are there.
async fn activity(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    let reports = survey(executor).await?;
    let now = timestamp_of(executor.engine.runtime().wall_clock());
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
            state: shown.map(|it| it.state()), backend_type: shown.map(|_| "client backend"),
            stage: progress.map(|it| it.stage.name()),
            rows_read: progress.map(|it| it.rows_read as i64),
            rows_written: progress.map(|it| it.rows_written as i64),
            query: shown.map_or("<insufficient privilege>", |it| &it.statement),
        );
    }
    Ok(())
}

/// Advisory locks, the holds on tables, and whoever waits for those or for a row. Nothing else is a lock here.
async fn locks(executor: &mut Executor<'_>, rows: &mut Rows<'_>) -> Flow<()> {
    let reports = survey(executor).await?;
    for lock in advisory_locks(executor).await? {
        let (parts, mode) =
            (lock.key.len(), if lock.is_shared { "ShareLock" } else { "ExclusiveLock" });
        let (high, low) = match lock.key[..] {
            [whole] => (whole >> 32, whole),
            [high, low] => (high, low),
            _ => continue,
        };
        add!(rows, locktype: "advisory", classid: high as u32, objid: low as u32, objsubid: parts,
            pid: lock.pid.0, mode: mode);
    }
    let catalog = executor.engine.latest_catalog();
    let held = |token| {
        let holds = catalog.holds().filter(move |hold| hold.holder.token == token);
        holds
            .filter_map(|hold| catalog.tables().find(|it| hold.target == it.tree.into()))
            .map(|it| it.oid)
    };
    for report in &*reports {
        let pid = report.pid.0;
        for table in report.hold.into_iter().flat_map(held) {
            add!(rows, locktype: "relation", relation: table, pid: pid);
        }
        match report.blockage {
            Some(Blockage::Row) => add!(rows, locktype: "tuple", pid: pid, granted: false),
            Some(Blockage::Advisory { .. }) => {
                add!(rows, locktype: "advisory", pid: pid, granted: false)
            }
            Some(Blockage::Table(token)) => {
                add!(rows, locktype: "relation", relation: held(token).next(),
                pid: pid, mode: "RowExclusiveLock", granted: false)
            }
            _ => {}
        }
    }
    Ok(())
}
