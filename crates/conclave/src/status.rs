//! `conclave status`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use conclave_instance::config::ByteSize;
use conclave_instance::status::{
    DiskState, DiskStatus, EpochStatus, InstanceState, InstanceStatus, Status,
};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::Runtime;

use crate::local::Process;
use crate::table::{or_dash, table};
use crate::{print, print_json};

const EPOCHS_SHOWN: usize = 6;

pub async fn run(runtime: &Runtime, directory: &Directory, json: bool) -> Result<()> {
    let status = gather(runtime, directory, &directory.load()?).await?;
    if json {
        print_json(&status)
    } else {
        print(describe(&status) + &history(&status, runtime.wall_clock()))
    }
}

/// The cluster's status, with what only this machine knows.
pub async fn gather(
    runtime: &Runtime,
    directory: &Directory,
    deployment: &Deployment,
) -> Result<Status> {
    let mut status = Status::gather(runtime, deployment, &Default::default()).await?;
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

pub fn describe(status: &Status) -> String {
    let instances = status.instances.iter().map(|instance| instance_row(status, instance));
    [
        verdict(status).join("\n") + "\n",
        table(["INSTANCE", "STATE", "INCARNATION", "SQL", "HEARTBEAT", "PID"], instances),
        table(
            ["DISK", "STATE", "VOTE", "GROUP", "ADDRESS", "USED", "SIZE", "REFUSED WRITES", "PID"],
            status.disks.iter().map(disk_row),
        ),
    ]
    .join("\n")
}

pub fn headline(status: &Status) -> String {
    verdict(status).swap_remove(0)
}

/// Whether all is well and, if not, what to do.
fn verdict(status: &Status) -> Vec<String> {
    if status.disks.iter().all(|disk| disk.unreachable.is_some()) {
        return vec![
            "No disk server answers. Start them: `conclave up`, or `conclave disk ID`.".into(),
        ];
    }
    if !status.formatted {
        return vec![
            "The disks that answer are not formatted. Start all, then `conclave format`.".into(),
        ];
    }
    let serving = status.instances.iter().filter(|it| it.state == InstanceState::Serving).count();
    let online = status.disks.iter().filter(|disk| disk.state == DiskState::Online).count();
    let (instances, disks) = (status.instances.len(), status.disks.len());
    let is_damaged = status.scrub.as_ref().is_some_and(|scrub| scrub.unrepairable() > 0);
    let health = match serving {
        1.. if is_damaged && status.vote_majority => "Damaged",
        _ if serving == instances && online == disks => "All is well",
        1.. if status.vote_majority => "Degraded",
        _ => "Not serving",
    };
    let mut lines = vec![format!(
        "{health}: {serving} of {instances} instances serve, and {online} of {disks} disks are online (epoch {}).",
        status.epoch
    )];
    if !status.vote_majority {
        lines.push("- Most vote disks do not answer. The cluster waits until they do.".into());
    }
    let is_missing = |disk: &DiskStatus| disk.unreachable.is_some();
    if serving == 0 && status.vote_majority && status.disks.iter().any(is_missing) {
        lines.push(
            "- A cold start may be waiting for the missing disks. If they are gone for good, and no \
             disk was put back from a copy, start one instance with --give-up-missing-disks."
                .into(),
        );
    }
    lines.extend(status.instances.iter().filter_map(instance_advice));
    lines.extend(status.disks.iter().filter_map(disk_advice));
    lines.extend(status.rebalancing.iter().map(|it| format!("- {}", crate::disks::describe(it))));
    lines.extend(status.scrub.iter().flat_map(crate::scrub::advice));
    if status.disks_have_changed && status.rebalancing.is_none() {
        lines.push(
            "- This host's cluster.toml lists the disks as they were: `conclave disks sync`."
                .into(),
        );
    }
    lines
}

fn instance_advice(instance: &InstanceStatus) -> Option<String> {
    let id = instance.id;
    match instance.state {
        InstanceState::Serving | InstanceState::Draining | InstanceState::Joining => None,
        InstanceState::Evicted => Some(format!(
            "- Instance {id} is paused or cut off. It rejoins by itself once that ends."
        )),
        InstanceState::Down => {
            Some(format!("- Instance {id} is down: `conclave up`, or `conclave instance {id}`."))
        }
    }
}

fn disk_advice(disk: &DiskStatus) -> Option<String> {
    let id = disk.id;
    match (&disk.unreachable, disk.counters.device_errors) {
        (Some(why), _) => Some(format!(
            "- Disk {id}: {why}. If it is down: `conclave up`, or `conclave disk {id}`."
        )),
        (None, 0) => None,
        (None, errors) => {
            Some(format!("- Disk {id}'s device has failed {errors} times; see its log."))
        }
    }
}

fn instance_row(status: &Status, instance: &InstanceStatus) -> [String; 6] {
    let role = if status.control == Some(instance.id) { " (control)" } else { "" };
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
        or_dash(disk.vote.then_some("yes")),
        disk.failure_group.to_string(),
        disk.address.to_string(),
        or_dash(disk.used_bytes.map(size)),
        or_dash((disk.capacity_bytes > 0).then(|| size(disk.capacity_bytes))),
        disk.refused_writes.to_string(),
        or_dash(disk.pid),
    ]
}

fn history(status: &Status, now: SystemTime) -> String {
    let row = |epoch: &EpochStatus| {
        let proposed = SystemTime::UNIX_EPOCH + Duration::from_millis(epoch.unix_ms);
        let mut events = epoch.events[..epoch.events.len().min(3)].join("; ");
        if epoch.events.len() > 3 {
            events += &format!("; and {} more", epoch.events.len() - 3);
        }
        [
            epoch.epoch.to_string(),
            age(now.duration_since(proposed).unwrap_or_default()),
            milliseconds(epoch.detection_ms),
            milliseconds(epoch.fencing_ms),
            milliseconds(epoch.recovery_ms),
            events,
        ]
    };
    let recent = &status.history[status.history.len().saturating_sub(EPOCHS_SHOWN)..];
    let headings = ["EPOCH", "AGO", "DETECTION", "FENCING", "RECOVERY", "WHAT HAPPENED"];
    if recent.is_empty() {
        String::new()
    } else {
        format!("\n{}", table(headings, recent.iter().map(row)))
    }
}

fn milliseconds(time: Option<f64>) -> String {
    or_dash(time.map(|time| format!("{time:.1} ms")))
}

fn age(age: Duration) -> String {
    match age.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7200 => format!("{} min", seconds / 60),
        seconds => format!("{} h", seconds / 3600),
    }
}
