//! Blocks that rot on one disk.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;
use std::thread::sleep;

use conclave_storage::Kind;
use conclave_testbed::Process;
use conclave_types::BLOCK_SIZE;

use super::disks::{self, mirror_of};
use super::reshaping::{self, Mishap};
use super::runs::owners_of_extents;
use super::{LINGER, instances, sleep_up_to};
use crate::Claim;
use crate::draws::{chance, fill, random_range};
use crate::record::DAMAGED;
use crate::stage::{Stage, any, list_files};

const BLOCKS_TO_CORRUPT: usize = 500;

/// Damages pages and redo on one disk just after every instance has died, so that recovery and
/// every later read must meet the damage. What is left is then for `check --repair` to repair.
pub fn corrupt(stage: &mut Stage, disk: u16) {
    let (cluster, extents) = (stage.cluster, database_extents(stage, disk));
    stage.strike(&Vec::from_iter(stage.instances()), None);
    cluster.kill_all(&cluster.instances());
    damage(stage, disk, &extents);
    stage.repair();
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    stage.await_whole();
    cluster.succeed(["check", "--repair"]);
}

/// Here it is the scrub that must repair it all, although the node that began it dies.
pub fn scrub(stage: &mut Stage, disk: u16) {
    rot(stage, disk);
    stage.cluster.succeed(["scrub", "--rate", "16MiB", "--detach"]);
    sleep_up_to(2000);
    instances::kill(stage, &[stage.control()]);
    stage.await_whole();
    repair(stage, true);
}

/// The move must neither spread the damage, nor give up the only sound copy.
pub fn replace_beside_rot(stage: &mut Stage, disk: u16) {
    // The disk that goes takes its own rot with it.
    let rot_stays = !chance(0.5);
    rot(stage, if rot_stays { mirror_of(stage, disk) } else { disk });
    reshaping::replace(stage, disk, Mishap::None);
    stage.repeat();
    repair(stage, rot_stays);
    stage.repair();
}

/// The mirror has the only sound copies, and nobody who returns knows what it has missed. Until it is
/// back, those blocks are errors.
pub fn rot_before_resync(stage: &mut Stage, disk: u16) {
    let (cluster, mirror) = (stage.cluster, mirror_of(stage, disk));
    let on_disk = |stage: &Stage| {
        let mut runs = owners_of_extents(stage);
        runs.retain(|&(holder, _), _| holder == disk);
        runs
    };
    let some = || Some(on_disk(stage)).filter(|runs| runs.len() > 2);
    let mut runs = cluster.await_until("the disk has some runs", some);
    // By then they have been written to the mirror too.
    sleep(LINGER);
    cluster.kill(Process::Disk(mirror));
    disks::outlast(stage, mirror);
    let now = on_disk(stage);
    runs.retain(|extent, run| now.get(extent) == Some(run));
    stage.strike(&Vec::from_iter(stage.instances()), None);
    stage.excuse_error(DAMAGED);
    cluster.kill_all(&cluster.instances());
    damage_starts(stage, disk, &Vec::from_iter(runs.keys().map(|&(_, extent)| extent.into())));
    cluster.instances().into_iter().for_each(|instance| cluster.launch(instance));
    sleep(4 * LINGER);
    stage.repair();
    cluster.launch(Process::Disk(mirror));
    stage.await_whole();
    let check = cluster.run(["check", "--repair"], &[]);
    if !check.status.success() {
        stage.crowd.object(Claim::Repaired, String::from_utf8_lossy(&check.stdout));
    }
}

/// Flips a bit in the first block of each extent.
fn damage_starts(stage: &Stage, disk: u16, extents: &[u64]) {
    let extent_size = conclave_storage::Settings::default().extent_size;
    let device = OpenOptions::new().read(true).write(true).open(stage.cluster.disk_path(disk));
    let (device, mut byte) = (device.expect("a disk"), [0]);
    for extent in extents {
        let position = conclave_disk::RESERVED_BYTES + extent * extent_size + random_range(0..1000);
        device.read_exact_at(&mut byte, position).expect("a disk can be read");
        device.write_all_at(&[byte[0] ^ 1], position).expect("a disk can be written");
    }
}

pub fn rot(stage: &Stage, disk: u16) {
    let extents = database_extents(stage, disk);
    stage.cluster.pause(Process::Disk(disk));
    damage(stage, disk, &extents);
    stage.cluster.resume(Process::Disk(disk));
    stage.await_whole();
}

pub fn repair(stage: &Stage, has_rot: bool) {
    let cluster = stage.cluster;
    cluster.succeed(["scrub", "--rate", "512MiB"]);
    if has_rot && cluster.status().scrub.is_none_or(|scrub| scrub.repaired_total == 0) {
        stage.crowd.object(Claim::Exercised, "the scrub found nothing to mend");
    }
    let check = cluster.run(["check"], &[]);
    if !check.status.success() {
        stage.crowd.object(Claim::Repaired, String::from_utf8_lossy(&check.stdout));
    }
}

fn database_extents(stage: &Stage, disk: u16) -> Vec<u64> {
    let files = list_files(stage.cluster);
    let files = files.iter().filter(|file| file.options.kind == Kind::Database);
    let copies = files.flat_map(|file| file.extents()).flatten().filter(|copy| copy.disk.0 == disk);
    copies.map(|copy| u64::from(copy.extent)).collect()
}

/// Nothing may write to the disk meanwhile.
fn damage(stage: &Stage, disk: u16, extents: &[u64]) {
    let extent_size = conclave_storage::Settings::default().extent_size;
    let device = OpenOptions::new().read(true).write(true).open(stage.cluster.disk_path(disk));
    let (device, mut block, mut damaged) = (device.expect("a disk"), [0; BLOCK_SIZE], 0);
    while damaged < BLOCKS_TO_CORRUPT {
        let within = random_range(0..extent_size / BLOCK_SIZE as u64) * BLOCK_SIZE as u64;
        let position = conclave_disk::RESERVED_BYTES + any(extents) * extent_size + within;
        device.read_exact_at(&mut block, position).expect("a disk can be read");
        if block != [0; BLOCK_SIZE] {
            match damaged % 3 {
                0 => block[random_range(0..BLOCK_SIZE)] ^= 1 << random_range(0..8),
                1 => fill(&mut block[..]),
                _ => block.fill(0),
            }
            device.write_all_at(&block, position).expect("a disk can be written");
            damaged += 1;
        }
    }
    device.sync_all().expect("a disk can be flushed");
}
