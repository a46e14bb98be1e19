//! Disks that an operator adds, replaces and removes, and failures while their data moves.

use std::thread::sleep;

use conclave_testbed::{Process, Reshaping};

use super::{LINGER, instances, sleep_up_to};
use crate::Claim;
use crate::stage::Stage;

/// With fewer, every disk might have a vote, or a removal be refused.
pub const DISKS_MIN: usize = 6;

/// Slow enough for a failure to come in the middle.
const SLOWLY: &[&str] = &["--rate", "4MiB"];
const AS_USUAL: &[&str] = &["--rate", "64MiB"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mishap {
    None,
    ControlDies,
    ControlPauses,
    DiskDies(u16),
    NewestDiskRestarts,
    EverythingDies,
}

pub fn add(stage: &mut Stage, mishap: Mishap) {
    let (cluster, new) = (stage.cluster, stage.new_disk());
    reshape(stage, mishap, |rate| cluster.add_disk(new, rate));
    let used = cluster.status().disks.iter().find(|it| it.id.0 == new).and_then(|it| it.used_bytes);
    if used == Some(0) {
        stage.crowd.object(Claim::Exercised, format!("nothing moved to disk {new}"));
    }
}

pub fn remove(stage: &mut Stage, old: u16, mishap: Mishap) {
    let cluster = stage.cluster;
    if cluster.disks().len() <= DISKS_MIN {
        add(stage, Mishap::None);
        stage.repeat();
    }
    reshape(stage, mishap, |rate| cluster.remove_disk(old, rate));
}

pub fn replace(stage: &mut Stage, old: u16, mishap: Mishap) {
    let (cluster, new) = (stage.cluster, stage.new_disk());
    reshape(stage, mishap, |rate| cluster.replace_disk(old, new, rate));
}

pub fn replace_dead(stage: &mut Stage, old: u16) {
    let new = stage.new_disk();
    stage.strike(&[], Some(3));
    stage.cluster.kill(Process::Disk(old));
    stage.cluster.replace_disk(old, new, AS_USUAL).finish();
    stage.repair();
}

/// After a mishap the command is interrupted too, and run again.
fn reshape<'a>(stage: &mut Stage, mishap: Mishap, command: impl Fn(&[&str]) -> Reshaping<'a>) {
    let cluster = stage.cluster;
    if mishap == Mishap::None {
        stage.plan(&[]);
        command(AS_USUAL).finish();
        return stage.repair();
    }
    stage.strike(&[], None);
    let first = command(SLOWLY);
    stage.await_probe("storage: step move switched");
    // A disk that is full of logs has little to move.
    let left = cluster
        .status()
        .rebalancing
        .map_or(0, |it| it.total_bytes.saturating_sub(it.moved_bytes) * 1000 / it.bytes_per_second);
    sleep_up_to((left / 3).clamp(1, 1500));
    if cluster.status().rebalancing.is_none() {
        stage.crowd.object(Claim::Exercised, "the data had moved before the failure");
    }
    match mishap {
        Mishap::None => {}
        Mishap::ControlDies => instances::kill(stage, &[stage.control()]),
        Mishap::ControlPauses => instances::pause(stage, &[stage.control()]),
        Mishap::EverythingDies => instances::kill_everything(stage, 1),
        Mishap::DiskDies(disk) => {
            stage.strike(&[], Some(3));
            cluster.kill(Process::Disk(disk));
            sleep(LINGER);
            stage.repair();
        }
        Mishap::NewestDiskRestarts => {
            stage.strike(&[], Some(3));
            cluster.restart(cluster.disks().into_iter().max().expect("there are disks"));
            sleep(LINGER);
            stage.repair();
        }
    }
    cluster.await_all_serving();
    drop(first);
    command(AS_USUAL).finish();
}
