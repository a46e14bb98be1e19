//! In a cluster of two failure groups, an instance dies with the disks of one. Its log is then down
//! to the vote disks of the other.

use std::thread::sleep;
use std::time::Duration;

use conclave_storage::Settings;
use conclave_testbed::Process;

use super::LINGER;
use super::lone_copy::Place;
use crate::draws::random_range;
use crate::stage::{Stage, any, list_files};

/// The disks of the group that lacks the vote majority, and those of the other.
fn groups(stage: &Stage) -> (Vec<u16>, Vec<u16>) {
    let disks = stage.cluster.config().disks;
    let votes = |group| disks.iter().filter(|it| it.vote && it.failure_group == group).count();
    let has_minority = |id: &u16| {
        let disk = disks.iter().find(|it| it.id.0 == *id).expect("it is listed");
        2 * votes(disk.failure_group) < stage.cluster.vote_disks().len()
    };
    disks.iter().map(|it| it.id.0).partition(has_minority)
}

fn machine(instance: u16, disks: &[u16]) -> Vec<Process> {
    disks.iter().copied().map(Process::Disk).chain([Process::Instance(instance)]).collect()
}

pub fn kill(stage: &mut Stage) {
    stage.aim_at("redo: a log is sealed without a vote disk", |stage| {
        let (victim, (doomed, _)) = (any(&[stage.hub(), stage.control()]), groups(stage));
        let machine = machine(victim, &doomed);
        stage.strike(&[victim], None);
        stage.cluster.kill_all(&machine);
        outlast(stage, machine);
    });
}

/// One of the copies that are left has dropped its last writes.
pub fn kill_and_lose_writes(stage: &mut Stage) {
    let (cluster, victim, (doomed, spared)) = (stage.cluster, stage.hub(), groups(stage));
    let machine = machine(victim, &doomed);
    let files = list_files(cluster);
    let ring = files.iter().find(|file| file.name == format!("db/redo-{victim}"));
    let copies = ring.expect("an instance has a log").extents().flatten();
    let mut liars = cluster.vote_disks();
    liars.retain(|it| matches!(it, Process::Disk(disk) if spared.contains(disk)));
    let liar = any(&liars);
    let places =
        copies.filter(|it| Process::Disk(it.disk.0) == liar).map(|it| Place::at(stage, &it, 0));
    let places = Vec::from_iter(places);
    stage.strike(&[victim], None);
    let extent_size = Settings::default().extent_size as usize;
    let earlier = Vec::from_iter(places.iter().map(|place| place.read(extent_size)));
    sleep(Duration::from_millis(random_range(100..600)));
    // A death would be noticed before the copy had gone back.
    cluster.pause(Process::Instance(victim));
    places.iter().zip(&earlier).for_each(|(place, bytes)| place.write(bytes));
    cluster.kill_all(&machine);
    outlast(stage, machine);
}

fn outlast(stage: &mut Stage, machine: Vec<Process>) {
    sleep(3 * LINGER);
    stage.repair();
    machine.into_iter().for_each(|process| stage.cluster.launch(process));
}
