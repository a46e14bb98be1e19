//! Disks that die, pause, or forget.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use conclave_instance::status::DiskState;
use conclave_testbed::{NetworkPath, Process};

use super::{LINGER, OUTAGE, sleep_up_to};
use crate::Claim;
use crate::draws::{chance, random_range};
use crate::stage::{Stage, any, list_files, processes};

/// What a disk holds when it comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Return {
    Intact,
    Blank,
    /// Only its first MiB is zeroed, as the disk server's errors advise.
    Wiped,
    Old,
}

/// The checkpoints must go on past the pair, and what they have off-loaded must be written back, even without the `victims`.
pub fn slow_pair(stage: &mut Stage, victims: &[u16]) {
    const LATENESS: Duration = Duration::from_millis(1500);
    let (cluster, plain) = (stage.cluster, stage.any_disk(false));
    let pair = [plain, mirror_of(stage, plain)].map(Process::Disk);
    let has_offloaded = || cluster.succeed(["fs", "ls"]).contains("db/offload");
    cluster.await_until("no off-load file is left", || (!has_offloaded()).then_some(()));
    stage.strike(victims, None);
    cluster.delay_path(&cluster.instances(), &pair, NetworkPath::DiskData, LATENESS / 2);
    cluster.await_until("pages are off-loaded", || has_offloaded().then_some(()));
    stage.await_survivors();
    sleep(2 * LINGER);
    cluster.kill_all(&Vec::from_iter(victims.iter().copied().map(Process::Instance)));
    stage.repair();
    cluster.heal();
    victims.iter().for_each(|&id| cluster.launch(Process::Instance(id)));
    stage.await_probe("pages: an off-load file has been written back");
}

pub fn outlast(stage: &mut Stage, disk: u16) {
    stage.cluster.await_status("the disk is offline", |status| {
        status.disks.iter().any(|it| it.id.0 == disk && it.state == DiskState::Offline)
    });
    stage.await_survivors();
    sleep(LINGER);
    stage.repair();
}

/// The disk that shares its pages.
pub fn mirror_of(stage: &Stage, disk: u16) -> u16 {
    find_mirror(stage, disk).expect("every disk has a mirror")
}

/// A vote disk may be so full of logs that no extent shows its mirror.
fn find_mirror(stage: &Stage, disk: u16) -> Option<u16> {
    let files = list_files(stage.cluster);
    let extents = files.iter().flat_map(|file| file.extents());
    let mut pairs = extents.map(|copies| Vec::from_iter(copies.iter().map(|copy| copy.disk.0)));
    let pair = pairs.find(|disks| disks.len() == 2 && disks.contains(&disk));
    pair.into_iter().flatten().find(|&other| other != disk)
}

fn image_path(stage: &Stage, disk: u16) -> PathBuf {
    stage.cluster.disk_path(disk).with_extension("old")
}

pub fn copy(from: &Path, to: &Path) {
    let copied = Command::new("cp").arg("--sparse=always").args([from, to]).status();
    assert!(copied.is_ok_and(|status| status.success()), "{from:?} cannot be copied");
}

/// Copies a disk at one instant.
pub fn take_image(stage: &Stage, disk: u16) {
    stage.cluster.pause(Process::Disk(disk));
    copy(&stage.cluster.disk_path(disk), &image_path(stage, disk));
    stage.cluster.resume(Process::Disk(disk));
}

/// For a disk that is to come back old: copies it, and lets it go out of date.
fn photograph(stage: &Stage, disk: u16, returns: Return) {
    if returns == Return::Old {
        take_image(stage, disk);
        sleep_up_to(5000);
        stage.await_whole();
    }
}

pub fn swap(stage: &Stage, disk: u16, returns: Return) {
    let path = stage.cluster.disk_path(disk);
    match returns {
        Return::Intact => {}
        Return::Blank => fs::remove_file(path).expect("a disk can be removed"),
        Return::Wiped => {
            let device = fs::File::options().write(true).open(path);
            device.and_then(|mut it| it.write_all(&vec![0; 1 << 20])).expect("a disk can be wiped");
        }
        Return::Old => fs::rename(image_path(stage, disk), path).expect("a disk can be replaced"),
    }
}

pub fn kill(stage: &mut Stage, disk: u16, returns: Return) {
    photograph(stage, disk, returns);
    stage.strike(&[], Some(3));
    stage.cluster.kill(Process::Disk(disk));
    swap(stage, disk, returns);
    // A disk that is back before anyone has missed it is the more dangerous.
    if returns == Return::Intact || chance(0.5) {
        outlast(stage, disk);
    }
    stage.cluster.launch(Process::Disk(disk));
    stage.repair();
}

/// Each step is taken as soon as `status` allows. The last is the loss that it says can be borne, with the hub, and a cold start.
pub fn swap_all_that_vote(stage: &mut Stage) {
    let (cluster, unused) = (stage.cluster, stage.instances().count() as u16 + 1);
    let await_go_ahead = || {
        cluster.await_status("a failure group can be lost", |it| {
            it.tolerance.spare_groups > 0 && it.disks.iter().all(|it| it.state == DiskState::Online)
        })
    };
    stage.strike(&Vec::from_iter(stage.instances()), None);
    cluster.succeed(["instances", "add", &unused.to_string()]);
    for voter in await_go_ahead().disks.into_iter().filter(|disk| disk.vote) {
        cluster.kill(Process::Disk(voter.id.0));
        swap(stage, voter.id.0, any(&[Return::Blank, Return::Wiped]));
        cluster.launch(Process::Disk(voter.id.0));
        await_go_ahead();
    }
    let (lost, hub) = (stage.any_disk(true), stage.hub());
    cluster.kill(Process::Disk(lost));
    swap(stage, lost, Return::Blank);
    stage.await_payments(&Vec::from_iter(stage.instances()));
    cluster.kill(Process::Instance(hub));
    stage.await_payments(&[stage.any_but(&[hub])]);
    let everything = [cluster.disks(), processes(&Vec::from_iter(stage.instances()))].concat();
    cluster.kill_all(&Vec::from_iter(
        everything.iter().copied().filter(|&it| cluster.pid(it).is_some()),
    ));
    everything.into_iter().for_each(|process| cluster.launch(process));
    stage.await_payments(&Vec::from_iter(stage.instances()));
    cluster.succeed(["instances", "remove", &unused.to_string()]);
    stage.repair();
}

pub fn restart_without_mirror(stage: &mut Stage, disk: u16) {
    let mirror = mirror_of(stage, disk);
    stage.strike(&[], Some(3));
    stage.cluster.kill(Process::Disk(mirror));
    outlast(stage, mirror);
    stage.strike(&[], Some(3));
    stage.cluster.restart(Process::Disk(disk));
    sleep(LINGER);
    outlast(stage, mirror);
    stage.cluster.launch(Process::Disk(mirror));
}

pub fn lose_in_turn(stage: &mut Stage) {
    let cluster = stage.cluster;
    let voters = cluster.config().disks.into_iter().filter(|disk| disk.vote);
    let pairs = voters.filter_map(|disk| Some([disk.id.0, find_mirror(stage, disk.id.0)?]));
    let pair = any(&Vec::from_iter(pairs));
    let holds_a_copy = |disk: u16| {
        let files = list_files(cluster);
        files.iter().flat_map(|file| file.extents()).flatten().any(|copy| copy.disk.0 == disk)
    };
    for disk in pair {
        stage.strike(&[], Some(3));
        cluster.kill(Process::Disk(disk));
        swap(stage, disk, Return::Blank);
        cluster.await_status("the disk is done without", |it| {
            it.rebalancing.is_none() && !holds_a_copy(disk)
        });
    }
    outlast(stage, pair[0]);
    pair.iter().for_each(|&disk| cluster.launch(Process::Disk(disk)));
    cluster.await_status("both have a share again", |_| pair.into_iter().all(holds_a_copy));
}

pub fn swap_while_down(stage: &mut Stage, disk: u16, returns: Return) {
    photograph(stage, disk, returns);
    let everything = [stage.cluster.disks(), stage.cluster.instances()].concat();
    stage.strike(&Vec::from_iter(stage.instances()), None);
    stage.cluster.kill_all(&everything);
    swap(stage, disk, returns);
    stage.repair();
    everything.into_iter().for_each(|process| stage.cluster.launch(process));
}

/// The disks of the last failure group, which is the largest.
fn last_group(stage: &Stage) -> Vec<u16> {
    let disks = stage.cluster.config().disks;
    let last = disks.iter().map(|disk| disk.failure_group).max();
    disks.iter().filter(|disk| Some(disk.failure_group) == last).map(|disk| disk.id.0).collect()
}

/// As when a rack burns. The hub's log must be recovered from the other groups.
pub fn lose_group(stage: &mut Stage, hub: u16) {
    let group = last_group(stage);
    let mut rack = Vec::from_iter(group.iter().copied().map(Process::Disk));
    rack.push(Process::Instance(hub));
    stage.strike(&[hub], None);
    stage.cluster.kill_all(&rack);
    group.iter().for_each(|&disk| swap(stage, disk, Return::Blank));
    stage.await_eviction();
    outlast(stage, group[0]);
    rack.into_iter().for_each(|process| stage.cluster.launch(process));
}

/// The old disks are started first, so that the instances hear them before any other.
pub fn roll_back_group(stage: &mut Stage) {
    let (cluster, group) = (stage.cluster, last_group(stage));
    group.iter().for_each(|&disk| take_image(stage, disk));
    sleep_up_to(5000);
    stage.await_whole();
    let is_old = |it: &Process| matches!(it, Process::Disk(disk) if group.contains(disk));
    let (old, current): (Vec<_>, Vec<_>) = cluster.disks().into_iter().partition(is_old);
    stage.strike(&Vec::from_iter(stage.instances()), None);
    let everything = [old, cluster.instances(), current].concat();
    cluster.kill_all(&everything);
    group.iter().for_each(|&disk| swap(stage, disk, Return::Old));
    stage.repair();
    everything.into_iter().for_each(|process| cluster.launch(process));
}

/// Disk 2 misses some epochs, and then disk 1 forgets them. The two are a majority of the votes, and
/// agree on the past, so the cluster must wait for the host of disks 3 and 4.
pub fn start_with_old_vote_majority(stage: &mut Stage) {
    let cluster = stage.cluster;
    let [forgetful, absent, late @ ..] = [1, 2, 3, 4].map(Process::Disk);
    cluster.pause(forgetful);
    cluster.kill(absent);
    copy(&cluster.disk_path(1), &image_path(stage, 1));
    cluster.resume(forgetful);
    outlast(stage, 2);
    sleep(2 * LINGER);
    stage.strike(&Vec::from_iter(stage.instances()), None);
    cluster.kill_all(&[&cluster.instances()[..], &[forgetful], &late].concat());
    swap(stage, 1, Return::Old);
    stage.forbid_victims();
    [forgetful, absent].into_iter().chain(cluster.instances()).for_each(|it| cluster.launch(it));
    sleep(OUTAGE);
    stage.repair();
    late.into_iter().for_each(|disk| cluster.launch(disk));
}

pub fn pause(stage: &mut Stage, disk: u16) {
    stage.strike(&[], Some(3));
    stage.cluster.pause(Process::Disk(disk));
    outlast(stage, disk);
    stage.cluster.resume(Process::Disk(disk));
}

pub fn pause_with_instance(stage: &mut Stage, instance: u16, disk: u16) {
    let machine = [Process::Instance(instance), Process::Disk(disk)];
    stage.silence(&[instance]);
    stage.excuse_victims();
    machine.into_iter().for_each(|process| stage.cluster.pause(process));
    stage.await_eviction();
    outlast(stage, disk);
    machine.into_iter().for_each(|process| stage.cluster.resume(process));
}

pub fn pause_vote_majority(stage: &mut Stage) {
    let voters = stage.cluster.vote_disks();
    pause_for_long(stage, &voters[..=voters.len() / 2]);
}

pub fn pause_mirrors(stage: &mut Stage) {
    let files = list_files(stage.cluster);
    let extents = Vec::from_iter(files.iter().flat_map(|file| file.extents()));
    let mirrors = &extents[random_range(0..extents.len())];
    pause_for_long(stage, &Vec::from_iter(mirrors.iter().map(|copy| Process::Disk(copy.disk.0))));
}

fn pause_for_long(stage: &mut Stage, disks: &[Process]) {
    stage.strike(&[], None);
    disks.iter().for_each(|&disk| stage.cluster.pause(disk));
    sleep(OUTAGE);
    stage.repair();
    disks.iter().for_each(|&disk| stage.cluster.resume(disk));
}

pub fn kill_all(stage: &mut Stage, disk: u16, returns: Return) {
    photograph(stage, disk, returns);
    stage.strike(&[], None);
    stage.cluster.kill_all(&stage.cluster.disks());
    swap(stage, disk, returns);
    sleep_up_to(4000);
    stage.repair();
    stage.cluster.disks().into_iter().for_each(|disk| stage.cluster.launch(disk));
}

pub fn kill_during_recovery(stage: &mut Stage, instance: u16, disk: u16) {
    stage.strike(&[instance], None);
    stage.cluster.kill(Process::Instance(instance));
    sleep_up_to(100);
    stage.cluster.kill(Process::Disk(disk));
    stage.await_eviction();
    outlast(stage, disk);
    stage.cluster.launch(Process::Disk(disk));
    stage.cluster.launch(Process::Instance(instance));
}

/// The server has answered for the newer contents, so it must not go on with the older.
pub fn swap_under_server(stage: &mut Stage, disk: u16) {
    let (cluster, server) = (stage.cluster, Process::Disk(disk));
    photograph(stage, disk, Return::Old);
    stage.strike(&[], Some(3));
    if chance(0.5) {
        swap(stage, disk, Return::Old);
    } else {
        copy(&image_path(stage, disk), &cluster.disk_path(disk));
    }
    if cluster.await_exit(server).success() {
        stage.crowd.object(Claim::Repaired, format!("{server} ended as if nothing were wrong"));
    }
    outlast(stage, disk);
    cluster.launch(server);
}
