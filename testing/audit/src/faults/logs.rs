//! Faults that are aimed at the ends of the logs, which only their copies on the vote disks protect.

use std::thread::sleep;
use std::time::Duration;

use conclave_testbed::Process;

use super::LINGER;
use super::disks::{Return, mirror_of, swap, take_image};
use super::instances::relaunch;
use crate::draws::random_range;
use crate::stage::{Stage, any};

/// Long enough for a cluster to start without the disks that are late, if it is going to.
const LATENESS: Duration = Duration::from_secs(8);

const SLOWNESS: Duration = Duration::from_millis(60);

/// Kills `dead`, and starts them again but for `late`. `disk` then lacks its last moment of writes,
/// and will usually pass for one that has merely restarted.
fn go_back_a_moment(stage: &mut Stage, disk: u16, dead: &[Process], late: &[Process]) {
    take_image(stage, disk);
    sleep(Duration::from_millis(random_range(100..400)));
    stage.strike(&Vec::from_iter(stage.instances()), None);
    stage.cluster.kill_all(dead);
    swap(stage, disk, Return::Old);
    dead.iter().filter(|it| !late.contains(it)).for_each(|&process| stage.cluster.launch(process));
    sleep(LATENESS);
    stage.repair();
    late.iter().for_each(|&process| stage.cluster.launch(process));
}

fn everything(stage: &Stage) -> Vec<Process> {
    [stage.cluster.disks(), stage.cluster.instances()].concat()
}

pub fn start_without_mirror(stage: &mut Stage, disk: u16) {
    go_back_a_moment(stage, disk, &everything(stage), &[Process::Disk(mirror_of(stage, disk))]);
}

pub fn start_without_two(stage: &mut Stage, disk: u16) {
    let (mirror, mut others) = (Process::Disk(mirror_of(stage, disk)), stage.cluster.disks());
    others.retain(|other| ![Process::Disk(disk), mirror].contains(other));
    go_back_a_moment(stage, disk, &everything(stage), &[mirror, any(&others)]);
}

pub fn restart_without_mirror(stage: &mut Stage, disk: u16) {
    let mirror = Process::Disk(mirror_of(stage, disk));
    go_back_a_moment(stage, disk, &[Process::Disk(disk), mirror], &[mirror]);
}

pub fn slow_disk(stage: &mut Stage) {
    stage.aim_at("redo: a log has gone on without a vote disk", |stage| {
        let (cluster, disk) = (stage.cluster, any(&stage.cluster.vote_disks()));
        stage.strike(&[], Some(3));
        cluster.instances().into_iter().for_each(|it| cluster.delay(it, disk, SLOWNESS));
        sleep(2 * LINGER);
        stage.repair();
        cluster.heal();
    });
}

pub fn kill_ahead_of_a_vote_disk(stage: &mut Stage) {
    stage.aim_at("redo: sealing makes the copies equal", |stage| {
        let (cluster, hub) = (stage.cluster, stage.hub());
        stage.strike(&[hub], None);
        cluster.cut_one_way(Process::Instance(hub), any(&cluster.vote_disks()));
        sleep(Duration::from_millis(random_range(300..900)));
        cluster.kill(Process::Instance(hub));
        stage.await_eviction();
        cluster.heal();
        relaunch(stage, &[hub]);
    });
}
