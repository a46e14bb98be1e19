//! Instances that an operator stops, restarts, removes and adds.

use std::thread::sleep;

use conclave_testbed::Process;

use super::instances::relaunch;
use super::{LINGER, sleep_up_to};
use crate::stage::Stage;

const OFF_DUTY: &str = "instance: step off duty";

pub fn drain(stage: &mut Stage, victim: u16) {
    stage.plan(&[victim]);
    stop(stage, victim);
    relaunch(stage, &[victim]);
}

fn stop(stage: &Stage, victim: u16) {
    let status = stage.cluster.start_drain(victim).finish();
    assert!(status.success(), "instance {victim} did not stop cleanly: {status}");
    assert!(!stage.has_reached("instance: left without draining"), "instance {victim} gave up");
}

pub fn interrupt(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(2));
    let status = stage.cluster.interrupt(Process::Instance(victim));
    assert!(status.success(), "instance {victim} did not stop cleanly: {status}");
    relaunch(stage, &[victim]);
}

pub fn restart_in_turn(stage: &mut Stage) {
    for victim in stage.instances() {
        if victim > 1 {
            stage.repeat();
        }
        stage.plan(&[victim]);
        stop(stage, victim);
        stage.repair();
        stage.cluster.launch(Process::Instance(victim));
    }
}

/// As `docs/disks-and-instances.md` has it: one process at a time, and all is well between two.
pub fn upgrade_in_turn(stage: &mut Stage) {
    stage.cluster.upgrade();
    for disk in stage.cluster.disks() {
        stage.strike(&[], Some(3));
        stage.cluster.terminate(disk);
        stage.cluster.launch(disk);
        // `status` must have had time to miss it.
        sleep(LINGER);
        stage.repair();
        stage.repeat();
    }
    restart_in_turn(stage);
}

pub fn kill_leaver(stage: &mut Stage, leaver: u16) {
    stage.strike(&[leaver], Some(2));
    let drain = stage.cluster.start_drain(leaver);
    stage.await_probe(OFF_DUTY);
    sleep_up_to(100);
    drain.kill();
    relaunch(stage, &[leaver]);
}

/// The last instance is the one that a hub hands its role to.
pub fn kill_heir(stage: &mut Stage, leaver: u16) {
    let heir = stage.instances().filter(|&id| id != leaver).max().expect("there are several");
    stage.strike(&[leaver, heir], Some(2));
    let drain = stage.cluster.start_drain(leaver);
    stage.await_probe(OFF_DUTY);
    sleep_up_to(100);
    stage.cluster.kill(Process::Instance(heir));
    let status = drain.finish();
    assert!(status.success(), "instance {leaver} did not stop cleanly: {status}");
    relaunch(stage, &[leaver, heir]);
}

pub fn remove(stage: &mut Stage, victim: u16) {
    stage.plan(&[victim]);
    remove_and_add(stage, victim);
}

pub fn remove_dead(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(2));
    stage.cluster.kill(Process::Instance(victim));
    remove_and_add(stage, victim);
}

fn remove_and_add(stage: &mut Stage, victim: u16) {
    stage.cluster.remove_instance(victim);
    stage.await_probe("redo: a ring is discarded");
    stage.await_eviction();
    stage.repair();
    stage.cluster.add_instance(victim);
}
