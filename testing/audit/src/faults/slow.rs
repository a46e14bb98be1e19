//! Instances that are slow rather than dead. The work must leave them, and `status` must name them.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use conclave_testbed::Process;

use super::LINGER;
use crate::Claim;
use crate::stage::Stage;

/// 3 s for the eviction, and then a recovery.
const STALL_BOUND_SECONDS: u64 = 4;

fn outlast(stage: &mut Stage, victim: u16) {
    stage.await_eviction();
    stage.cluster.await_status(&format!("instance {victim} is named as slow"), |status| {
        status.instances.iter().any(|it| it.id.0 == victim && it.slow.is_some())
    });
    sleep(LINGER);
    stage.let_victims_convalesce();
    stage.repair();
}

/// It runs for 20 ms in every 920, so its heartbeats still arrive.
pub fn limp(stage: &mut Stage, victim: u16) {
    let (cluster, process, is_over) =
        (stage.cluster, Process::Instance(victim), AtomicBool::new(false));
    stage.strike(&[victim], Some(STALL_BOUND_SECONDS));
    stage.excuse_victims();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                cluster.pause(process);
                sleep(Duration::from_millis(900));
                cluster.resume(process);
                sleep(Duration::from_millis(20));
            }
        });
        scopeguard::defer!(is_over.store(true, Ordering::Relaxed));
        outlast(stage, victim);
    });
}

pub fn slow_link(stage: &mut Stage, victim: u16) {
    let (cluster, process) = (stage.cluster, Process::Instance(victim));
    stage.strike(&[victim], Some(STALL_BOUND_SECONDS));
    for other in [cluster.instances(), cluster.disks()].concat() {
        cluster.delay(process, other, Duration::from_millis(30));
        cluster.delay(other, process, Duration::from_millis(30));
    }
    outlast(stage, victim);
    cluster.heal();
}

pub fn lossy_link(stage: &mut Stage, victim: u16) {
    let (cluster, process) = (stage.cluster, Process::Instance(victim));
    stage.strike(&[victim], Some(STALL_BOUND_SECONDS));
    for other in [cluster.instances(), cluster.disks()].concat() {
        cluster.lose(process, other, 5);
        cluster.lose(other, process, 5);
    }
    outlast(stage, victim);
    cluster.heal();
}

/// Nobody may be evicted, and the hub must stay where it is.
pub fn slow_all_links(stage: &mut Stage) {
    let roles = |stage: &Stage| (stage.cluster.status().epoch, stage.hub());
    let (cluster, before) = (stage.cluster, roles(stage));
    stage.strike(&[], None);
    for from in cluster.instances() {
        let others = cluster.instances().into_iter().filter(|&to| to != from);
        others.for_each(|to| cluster.delay(from, to, Duration::from_millis(30)));
    }
    sleep(Duration::from_secs(2 * STALL_BOUND_SECONDS));
    if roles(stage) != before {
        stage.crowd.object(Claim::Recovers, "roles changed, though all were equally slow");
    }
    stage.repair();
    cluster.heal();
}

/// One thread stops for good in the middle of a task. All others run on.
pub fn deadlock(stage: &mut Stage, victim: u16) {
    let process = Process::Instance(victim);
    stage.strike(&[victim], Some(STALL_BOUND_SECONDS));
    stage.excuse_victims();
    let kill = stage.cluster.kill_at(process, "placement: a tree was hot");
    outlast(stage, victim);
    kill();
    stage.cluster.launch(process);
}
