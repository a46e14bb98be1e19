//! Blocks that rot on one disk.

use std::fs::OpenOptions;
use std::os::unix::fs::FileExt;

use conclave_storage::Kind;
use conclave_testbed::Process;
use conclave_types::BLOCK_SIZE;

use super::disks::mirror_of;
use super::reshaping::{self, Mishap};
use super::{instances, sleep_up_to};
use crate::Claim;
use crate::draws::{chance, fill, random_range};
use crate::stage::{Stage, any, list_files};

const BLOCKS_TO_CORRUPT: usize = 500;

/// Damages pages and redo on one disk just after every instance has died, so that recovery and
/// every later read must meet the damage. What is left is then for `check --repair` to mend.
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

/// Here it is the scrub that must mend it all, although the node that began it dies.
pub fn scrub(stage: &mut Stage, disk: u16) {
    rot(stage, disk);
    stage.cluster.succeed(["scrub", "--rate", "16MiB", "--detach"]);
    sleep_up_to(2000);
    instances::kill(stage, &[stage.control()]);
    stage.await_whole();
    mend(stage);
}

/// The move must neither spread the damage, nor give up the only sound copy.
pub fn replace_beside_rot(stage: &mut Stage, disk: u16) {
    rot(stage, if chance(0.5) { disk } else { mirror_of(stage, disk) });
    reshaping::replace(stage, disk, Mishap::None);
    stage.repeat();
    mend(stage);
    stage.repair();
}

fn rot(stage: &Stage, disk: u16) {
    let extents = database_extents(stage, disk);
    stage.cluster.pause(Process::Disk(disk));
    damage(stage, disk, &extents);
    stage.cluster.resume(Process::Disk(disk));
    stage.await_whole();
}

fn mend(stage: &Stage) {
    let cluster = stage.cluster;
    cluster.succeed(["scrub", "--rate", "512MiB"]);
    if cluster.status().scrub.is_none_or(|scrub| scrub.repaired_total == 0) {
        stage.crowd.object(Claim::Exercised, "the scrub found nothing to mend");
    }
    let check = cluster.run(["check"], &[]);
    if !check.status.success() {
        stage.crowd.object(Claim::Mended, String::from_utf8_lossy(&check.stdout));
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
