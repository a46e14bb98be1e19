//! A cluster is stretched over three sites, and one of them is lost or cut off.

use std::thread::sleep;
use std::time::Duration;

use conclave_testbed::Process;

use super::LINGER;
use crate::stage::{Stage, any, processes};

/// Short, so that votes leave a lost site and come back within one fault.
pub const VOTE_PATIENCE_SECONDS: u32 = 1;

pub(super) const STALL_BOUND_SECONDS: u64 = 10;

/// Half of each round trip.
const DISTANCES_MS: [(u16, u16, u64); 3] = [(1, 2, 1), (1, 3, 15), (2, 3, 15)];

pub(super) fn instances_at(stage: &Stage, site: u16) -> Vec<u16> {
    let all = stage.cluster.config().instances.into_iter();
    all.filter(|it| it.site == Some(site)).map(|it| it.id.0).collect()
}

pub(super) fn disks_at(stage: &Stage, site: u16) -> Vec<u16> {
    let all = stage.cluster.config().disks.into_iter();
    all.filter(|it| it.site == Some(site)).map(|it| it.id.0).collect()
}

pub(super) fn all_at(stage: &Stage, site: u16) -> Vec<Process> {
    let disks = disks_at(stage, site).into_iter().map(Process::Disk);
    disks.chain(processes(&instances_at(stage, site))).collect()
}

pub(super) fn site_of_hub_or_control(stage: &Stage) -> u16 {
    let instance = any(&[stage.hub(), stage.hub(), stage.control()]);
    (1..=2).find(|&site| instances_at(stage, site).contains(&instance)).expect("it has a site")
}

/// Sets the distances, and waits until `status` says that any site can be lost.
pub(super) fn settle(stage: &Stage) {
    for (one, other, milliseconds) in DISTANCES_MS {
        for (from, to) in [(one, other), (other, one)] {
            let (senders, delay) = (all_at(stage, from), Duration::from_millis(milliseconds));
            for receiver in all_at(stage, to) {
                senders.iter().for_each(|&sender| stage.cluster.delay(sender, receiver, delay));
            }
        }
    }
    stage.cluster.await_status("any site can be lost", |status| {
        status.all_serve() && status.sites.iter().filter(|site| site.can_be_lost).count() == 3
    });
    sleep(LINGER);
}

pub(super) fn isolate(stage: &Stage, site: u16) {
    let others = (1..=3).filter(|&other| other != site).flat_map(|other| all_at(stage, other));
    stage.cluster.partition(&all_at(stage, site), &Vec::from_iter(others));
}

/// Its connections do not close, as when it loses power. It returns once its votes have gone to the other.
pub fn lose(stage: &mut Stage) {
    settle(stage);
    let site = site_of_hub_or_control(stage);
    stage.strike(&instances_at(stage, site), Some(STALL_BOUND_SECONDS));
    isolate(stage, site);
    stage.cluster.kill_all(&all_at(stage, site));
    stage.await_eviction();
    stage.cluster.await_status("its votes have left", |status| {
        status.sites.iter().any(|it| it.id == site && it.votes == 0)
    });
    heal(stage);
    all_at(stage, site).into_iter().for_each(|process| stage.cluster.launch(process));
}

pub fn cut_off(stage: &mut Stage) {
    settle(stage);
    let site = site_of_hub_or_control(stage);
    stage.strike(&instances_at(stage, site), Some(STALL_BOUND_SECONDS));
    isolate(stage, site);
    stage.await_eviction();
    heal(stage);
}

/// Site 1 is no smaller than site 2, and has the lowest number.
pub fn cut_between(stage: &mut Stage) {
    settle(stage);
    stage.strike(&instances_at(stage, 2), Some(STALL_BOUND_SECONDS));
    stage.cluster.partition(&all_at(stage, 1), &all_at(stage, 2));
    stage.await_eviction();
    heal(stage);
}

pub fn cut_off_the_third(stage: &mut Stage) {
    settle(stage);
    stage.strike(&[], Some(4));
    isolate(stage, 3);
    sleep(3 * LINGER);
    heal(stage);
}

pub(super) fn heal(stage: &mut Stage) {
    sleep(LINGER);
    stage.repair();
    stage.cluster.heal();
}
