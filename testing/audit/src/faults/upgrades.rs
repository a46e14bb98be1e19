//! A rolling upgrade that is taken back, made again and finalized, with a kill at each step.

use std::thread::{self, sleep};

use conclave_testbed::Process;

use super::instances::{kill, relaunch};
use super::{LINGER, sleep_up_to};
use crate::stage::Stage;

const FINALIZE: [&str; 2] = ["upgrade", "finalize"];

pub fn roll_forward_and_back(stage: &mut Stage) {
    stage.cluster.upgrade();
    roll(stage);
    stage.cluster.downgrade();
    roll(stage);
}

pub fn roll_and_finalize(stage: &mut Stage) {
    let cluster = stage.cluster;
    let level = cluster.status().level;
    roll_forward_and_back(stage);
    cluster.upgrade();
    assert_eq!(cluster.run(FINALIZE, &[]).status.code(), Some(1), "it was finalized too soon");
    roll(stage);
    assert_eq!(cluster.status().level, level, "the level rose by itself");

    let victim = stage.any_but(&[]);
    stage.strike(&[victim], None);
    thread::scope(|scope| {
        scope.spawn(|| cluster.run(FINALIZE, &[]));
        sleep_up_to(30);
        cluster.kill(Process::Instance(victim));
    });
    relaunch(stage, &[victim]);
    stage.repeat();
    cluster.succeed(FINALIZE);

    stage.strike(&[victim], Some(2));
    cluster.kill(Process::Instance(victim));
    if cluster.status().level > level {
        cluster.downgrade();
        let refusal = cluster.run(["instance", &victim.to_string()], &[]);
        cluster.upgrade();
        let is_named = String::from_utf8_lossy(&refusal.stderr).contains("later release");
        assert!(refusal.status.code() == Some(2) && is_named, "the old release got {refusal:?}");
    } else {
        stage.crowd.object(crate::Claim::Exercised, "both programs have the same level");
    }
    relaunch(stage, &[victim]);
}

fn roll(stage: &mut Stage) {
    for disk in stage.cluster.disks() {
        stage.strike(&[], Some(3));
        stage.cluster.restart(disk);
        // `status` must have had time to miss it.
        sleep(LINGER);
        stage.repair();
        stage.repeat();
    }
    for victim in stage.instances() {
        kill(stage, &[victim]);
        stage.repeat();
    }
}
