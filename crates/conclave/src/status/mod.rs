//! `conclave status`.

mod advice;
mod failover;
pub mod homes;

use std::time::{Duration, SystemTime};

use anyhow::Result;
use conclave_instance::config::ByteSize;
use conclave_instance::failover::Failover;
use conclave_instance::status::{DiskStatus, EpochStatus, InstanceStatus, Runs, Status};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;

pub use self::advice::{headline, is_behind};
use crate::local::Process;
use crate::table::{or_dash, table};
use crate::{print, print_json};

/// The last few epochs are shown, and before them the last few evictions.
const EPOCHS_SHOWN: usize = 6;
const EVICTIONS_SHOWN: usize = 4;

pub async fn run(runtime: &Runtime, directory: &Directory, json: bool) -> Result<()> {
    let deployment = directory.load()?;
    let mut status = collect(runtime, directory, &deployment).await?;
    status.last_failover = Failover::collect(runtime, &deployment, &status).await;
    if json {
        print_json(&status)
    } else {
        let now = runtime.wall_clock();
        let failover = status.last_failover.as_ref().map_or(String::new(), failover::describe);
        print(describe(&status, now) + &history(&status, now) + &failover)
    }
}

/// The cluster's status, with what only this machine knows.
pub async fn collect(
    runtime: &Runtime,
    directory: &Directory,
    deployment: &Deployment,
) -> Result<Status> {
    let mut status = Status::collect(runtime, deployment, &Default::default()).await?;
    for (status, instance) in status.instances.iter_mut().zip(&deployment.config.instances) {
        status.pid = Process::instance(directory, instance).pid();
    }
    for status in &mut status.disks {
        let Some(disk) = deployment.config.disk(status.id) else { continue };
        let process = Process::disk(directory, disk);
        status.pid = process.pid();
        // The path of a disk that has died is the one most wanted.
        status.path = process.log_path().exists().then(|| directory.disk_path(disk));
    }
    Ok(status)
}

pub fn describe(status: &Status, now: SystemTime) -> String {
    let advice = advice::advice(status, now).into_iter().map(|line| format!("- {line}\n"));
    let instances = status.instances.iter().map(|instance| instance_row(status, instance));
    [
        format!(
            "{}\n{}{}\n{}",
            headline(status, now),
            advice.collect::<String>(),
            status.tolerance,
            storage_line(status.runs, status.ios_per_commit)
        ),
        table(["INSTANCE", "STATE", "INCARNATION", "SQL", "HEARTBEAT", "PID"], instances),
        table(
            ["DISK", "STATE", "VOTE", "GROUP", "ADDRESS", "USED", "SIZE", "REFUSED WRITES", "PID"],
            status.disks.iter().map(disk_row),
        ),
    ]
    .join("\n")
        + &crate::sites::describe(&status.sites).map_or(String::new(), |table| format!("\n{table}"))
        + &homes::describe(&status.homes).map_or(String::new(), |table| format!("\n{table}"))
}

/// It is empty while there are neither runs nor commits.
pub fn storage_line(runs: Option<Runs>, ios_per_commit: Option<f64>) -> String {
    let runs =
        runs.filter(|runs| runs.count > 0).map(|Runs { count, bytes, depth, debt_bytes }| {
            let (bytes, debt) = (ByteSize(bytes), ByteSize(debt_bytes));
            format!("{count} runs of {bytes:#}, {depth} deep; compaction debt {debt:#}")
        });
    let ios = ios_per_commit.map(|ios| format!("{ios:.2} disk I/Os for each commit"));
    let parts = Vec::from_iter(runs.into_iter().chain(ios));
    if parts.is_empty() { String::new() } else { parts.join("; ") + "\n" }
}

fn instance_row(status: &Status, instance: &InstanceStatus) -> [String; 6] {
    let hub = instance.activity.as_ref().and_then(|activity| activity.transactions.hub);
    let role =
        match (status.control == Some(instance.id), hub.is_some_and(|it| it.node == instance.id)) {
            (true, true) => " (control, hub)",
            (true, false) => " (control)",
            (false, true) => " (hub)",
            (false, false) => "",
        };
    [
        instance.id.to_string(),
        format!("{:?}{role}", instance.state).to_lowercase(),
        instance.incarnation.to_string(),
        instance.sql.to_string(),
        milliseconds(instance.heartbeat_ms),
        or_dash(instance.pid),
    ]
}

fn disk_row(disk: &DiskStatus) -> [String; 9] {
    let size = |bytes| format!("{:#}", ByteSize(bytes));
    let progress = disk
        .resync
        .map(|it| format!(" {:.0}%", 100.0 * it.done_bytes as f64 / it.total_bytes.max(1) as f64));
    [
        disk.id.to_string(),
        format!("{:?}{}", disk.state, progress.unwrap_or_default()).to_lowercase(),
        or_dash(disk.vote.then_some(if disk.vote_only { "only" } else { "yes" })),
        disk.failure_group.to_string(),
        disk.address.to_string(),
        or_dash(disk.used_bytes.map(size)),
        or_dash((disk.capacity_bytes > 0).then(|| size(disk.capacity_bytes))),
        or_dash(disk.refused_writes),
        or_dash(disk.pid),
    ]
}

fn history(status: &Status, now: SystemTime) -> String {
    let row = |epoch: &EpochStatus| {
        let mut events = epoch.events[..epoch.events.len().min(3)].join("; ");
        if epoch.events.len() > 3 {
            events += &format!("; and {} more", epoch.events.len() - 3);
        }
        [
            epoch.epoch.to_string(),
            age(since(epoch, now)),
            milliseconds(epoch.detection_ms),
            milliseconds(epoch.fencing_ms),
            milliseconds(epoch.recovery_ms),
            events,
        ]
    };
    let (older, recent) =
        status.history.split_at(status.history.len().saturating_sub(EPOCHS_SHOWN));
    let evictions: Vec<_> = older.iter().filter(|epoch| epoch.evicts).collect();
    let evictions = &evictions[evictions.len().saturating_sub(EVICTIONS_SHOWN)..];
    let headings = ["EPOCH", "AGO", "DETECTION", "FENCING", "RECOVERY", "WHAT HAPPENED"];
    if recent.is_empty() {
        String::new()
    } else {
        format!("\n{}", table(headings, evictions.iter().copied().chain(recent).map(row)))
    }
}

fn since(epoch: &EpochStatus, now: SystemTime) -> Duration {
    let proposed = SystemTime::UNIX_EPOCH + Duration::from_millis(epoch.unix_ms);
    now.duration_since(proposed).unwrap_or_default()
}

fn milliseconds(time: Option<f64>) -> String {
    or_dash(time.map(|time| format!("{time:.1} ms")))
}

pub(crate) fn age(age: Duration) -> String {
    match age.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds => format!("{} h", seconds / 3600),
    }
}
