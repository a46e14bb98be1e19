//! Disks that die, pause, forget, or rot.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;

use conclave_instance::status::DiskState;
use conclave_storage::Kind;
use conclave_testbed::Process;
use conclave_types::BLOCK_SIZE;
use rand::random_range;

use super::{LINGER, OUTAGE, sleep_up_to};
use crate::stage::{Stage, any, list_files};

const BLOCKS_TO_CORRUPT: usize = 500;

/// What a disk holds when it comes back.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Return {
    Intact,
    Blank,
    Old,
}

fn outlast(stage: &mut Stage, disk: u16) {
    stage.cluster.await_status("the disk is offline", |status| {
        status.disks[usize::from(disk - 1)].state == DiskState::Offline
    });
    stage.await_survivors();
    sleep(LINGER);
    stage.repair();
}

fn image_path(stage: &Stage, disk: u16) -> PathBuf {
    stage.cluster.disk_path(disk).with_extension("old")
}

/// For a disk that is to come back old: copies it at one instant, and lets it go out of date.
fn photograph(stage: &Stage, disk: u16, returns: Return) {
    if returns == Return::Old {
        stage.cluster.pause(Process::Disk(disk));
        let paths = [stage.cluster.disk_path(disk), image_path(stage, disk)];
        let copied = Command::new("cp").arg("--sparse=always").args(paths).status();
        assert!(copied.is_ok_and(|status| status.success()), "disk {disk} cannot be copied");
        stage.cluster.resume(Process::Disk(disk));
        sleep_up_to(5000);
        stage.await_whole();
    }
}

fn swap(stage: &Stage, disk: u16, returns: Return) {
    let path = stage.cluster.disk_path(disk);
    match returns {
        Return::Intact => {}
        Return::Blank => fs::remove_file(path).expect("a disk can be removed"),
        Return::Old => fs::rename(image_path(stage, disk), path).expect("a disk can be replaced"),
    }
}

pub fn kill(stage: &mut Stage, disk: u16, returns: Return) {
    photograph(stage, disk, returns);
    stage.strike(&[], Some(3));
    stage.cluster.kill(Process::Disk(disk));
    swap(stage, disk, returns);
    // A disk that is back before anyone has missed it is the more dangerous.
    if returns == Return::Intact || rand::random() {
        outlast(stage, disk);
    }
    stage.cluster.launch(Process::Disk(disk));
    stage.repair();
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

pub fn pause(stage: &mut Stage, disk: u16) {
    stage.strike(&[], Some(3));
    stage.cluster.pause(Process::Disk(disk));
    outlast(stage, disk);
    stage.cluster.resume(Process::Disk(disk));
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

/// Damages pages and redo on one disk just after every instance has died, so that recovery and
/// every later read must meet the damage. What is left is then for `check --repair` to mend.
pub fn corrupt(stage: &mut Stage, disk: u16) {
    let (cluster, files) = (stage.cluster, list_files(stage.cluster));
    let files = files.iter().filter(|file| file.options.kind == Kind::Database);
    let copies = files.flat_map(|file| file.extents()).flatten().filter(|copy| copy.disk.0 == disk);
    let extents = Vec::from_iter(copies.map(|copy| u64::from(copy.extent)));
    stage.strike(&Vec::from_iter(stage.instances()), None);
    cluster.kill_all(&cluster.instances());

    let extent_size = conclave_storage::Settings::default().extent_size;
    let device = OpenOptions::new().read(true).write(true).open(cluster.disk_path(disk));
    let (device, mut block, mut damaged) = (device.expect("a disk"), [0; BLOCK_SIZE], 0);
    while damaged < BLOCKS_TO_CORRUPT {
        let within = random_range(0..extent_size / BLOCK_SIZE as u64) * BLOCK_SIZE as u64;
        let position = conclave_disk::RESERVED_BYTES + any(&extents) * extent_size + within;
        device.read_exact_at(&mut block, position).expect("a disk can be read");
        if block != [0; BLOCK_SIZE] {
            match damaged % 3 {
                0 => block[random_range(0..BLOCK_SIZE)] ^= 1 << random_range(0..8),
                1 => rand::fill(&mut block[..]),
                _ => block.fill(0),
            }
            device.write_all_at(&block, position).expect("a disk can be written");
            damaged += 1;
        }
    }
    device.sync_all().expect("a disk can be flushed");

    stage.repair();
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    stage.await_whole();
    cluster.succeed(["check", "--repair"]);
}
