//! Disks that an operator adds, replaces and removes, and failures while their data moves.

use std::thread::sleep;

use conclave_storage::Placement;
use conclave_testbed::{Process, Reshaping, Testbed};

use super::{LINGER, instances, sleep_up_to};
use crate::Claim;
use crate::stage::{Stage, list_files};

/// With fewer, every disk might have a vote, or a removal be refused.
pub const DISKS_MIN: usize = 6;

/// Slow enough for a failure to come in the middle.
const SLOWLY: &[&str] = &["--rate", "4MiB"];
/// They take eight seconds at that rate.
const EXTENTS_MIN: usize = 8;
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
    give_data_to(cluster, old);
    reshape(stage, mishap, |rate| cluster.remove_disk(old, rate));
}

pub fn replace(stage: &mut Stage, old: u16, mishap: Mishap) {
    let (cluster, new) = (stage.cluster, stage.new_disk());
    give_data_to(cluster, old);
    reshape(stage, mishap, |rate| cluster.replace_disk(old, new, rate));
}

pub fn replace_dead(stage: &mut Stage, old: u16) {
    let new = stage.new_disk();
    stage.strike(&[], Some(3));
    stage.cluster.kill(Process::Disk(old));
    stage.cluster.replace_disk(old, new, AS_USUAL).finish();
    stage.repair();
}

/// A disk that is full of logs may have nothing to move, and a failure would come too late.
fn give_data_to(cluster: &Testbed, disk: u16) {
    let extents = || {
        let mut files = list_files(cluster);
        files.retain(|file| file.options.placement == Placement::Pairs);
        files.iter().flat_map(|it| it.extents()).flatten().filter(|it| it.disk.0 == disk).count()
    };
    for number in (0..).take_while(|_| extents() < EXTENTS_MIN) {
        cluster.succeed(["fs", "create", &format!("ballast-{disk}-{number}"), "64MiB"]);
    }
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
    sleep_up_to(1500);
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
