//! Instances that die, pause, or are cut off.

use std::thread::{self, sleep};
use std::time::Duration;

use conclave_testbed::Process;

use super::{LINGER, sleep_up_to};
use crate::draws::{chance, random_range};
use crate::record::Outcome;
use crate::stage::{Stage, any, processes};

fn outlast(stage: &mut Stage, victims: &[u16]) {
    if victims.len() < stage.instances().count() {
        stage.await_eviction();
    } else {
        sleep(LINGER);
    }
    sleep(LINGER);
    stage.repair();
}

pub fn relaunch(stage: &mut Stage, victims: &[u16]) {
    outlast(stage, victims);
    processes(victims).into_iter().for_each(|victim| stage.cluster.launch(victim));
}

pub fn heal(stage: &mut Stage, victims: &[u16]) {
    outlast(stage, victims);
    stage.cluster.heal();
}

pub fn kill(stage: &mut Stage, victims: &[u16]) {
    stage.strike(victims, Some(2));
    stage.cluster.kill_all(&processes(victims));
    relaunch(stage, victims);
}

/// On one machine a killed process's last writes still land. These do not.
pub fn kill_with_redo_unwritten(stage: &mut Stage, victim: u16) {
    let (cluster, process) = (stage.cluster, Process::Instance(victim));
    stage.strike(&[victim], None);
    cluster.disks().into_iter().for_each(|disk| cluster.cut_one_way(process, disk));
    sleep(Duration::from_millis(random_range(200..800)));
    cluster.kill(process);
    heal(stage, &[victim]);
    cluster.launch(process);
}

pub fn kill_everything(stage: &mut Stage, times: usize) {
    let cluster = stage.cluster;
    let everything = [cluster.disks(), cluster.instances()].concat();
    stage.strike(&Vec::from_iter(stage.instances()), None);
    for _ in 0..times {
        cluster.kill_all(&everything);
        stage.repair();
        everything.iter().for_each(|&process| cluster.launch(process));
        sleep_up_to(1200);
    }
}

/// Another then builds it. The last `check` compares it with all that the payments have added since.
pub fn kill_index_builder(stage: &mut Stage, builder: u16) {
    let sql = "CREATE INDEX IF NOT EXISTS audit_entries_key ON audit_entries (bank, reference)";
    stage.strike(&[builder], None);
    thread::scope(|scope| {
        scope.spawn(|| stage.crowd.attempt(builder, sql));
        sleep_up_to(150);
        stage.cluster.kill(Process::Instance(builder));
    });
    let other = stage.any_but(&[builder]);
    stage.cluster.await_until("the index is built", || {
        (stage.crowd.attempt(other, sql).0 == Outcome::Committed).then_some(())
    });
    relaunch(stage, &[builder]);
}

/// Its payment must not commit once it has been recovered, when the row comes free.
pub fn kill_behind_locked_row(stage: &mut Stage, victim: u16, hub: u16) {
    let crowd = stage.crowd.clone();
    thread::scope(|scope| {
        scope.spawn(|| crowd.hold_quiet_account(hub));
        sleep(Duration::from_millis(200));
        scope.spawn(|| crowd.pay_from_quiet_account(victim));
        sleep(Duration::from_millis(200));
        stage.strike(&[victim], None);
        stage.cluster.kill(Process::Instance(victim));
        stage.await_recovery();
    });
    relaunch(stage, &[victim]);
}

pub fn restart_at_once(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(2));
    stage.cluster.restart(Process::Instance(victim));
    stage.repair();
}

pub fn pause(stage: &mut Stage, victims: &[u16]) {
    stage.silence(victims);
    stage.excuse_victims();
    processes(victims).into_iter().for_each(|victim| stage.cluster.pause(victim));
    outlast(stage, victims);
    processes(victims).into_iter().for_each(|victim| stage.cluster.resume(victim));
}

/// As in the customer's third scenario.
pub fn pause_for_long(stage: &mut Stage, victim: u16) {
    stage.silence(&[victim]);
    stage.excuse_victims();
    let wakes_at = stage.crowd.now() + Duration::from_secs(20);
    stage.cluster.pause(Process::Instance(victim));
    stage.await_eviction();
    sleep(wakes_at.saturating_sub(stage.crowd.now()));
    stage.repair();
    stage.cluster.resume(Process::Instance(victim));
}

/// The victim wakes just before its eviction, or in the middle of it.
pub fn pause_briefly(stage: &mut Stage) {
    stage.strike(&Vec::from_iter(stage.instances()), None);
    for _ in 0..4 {
        let victim = Process::Instance(stage.any_but(&[]));
        stage.cluster.pause(victim);
        sleep(Duration::from_millis(random_range(1850..2200)));
        stage.repair();
        stage.cluster.resume(victim);
        sleep_up_to(1000);
    }
}

pub fn kill_during_recovery(stage: &mut Stage, first: u16) {
    let second = stage.any_but(&[first]);
    kill_in_turn(stage, &[first, second, stage.any_but(&[first, second])]);
}

pub fn kill_in_turn(stage: &mut Stage, victims: &[u16]) {
    stage.strike(victims, None);
    for victim in processes(victims) {
        stage.cluster.kill(victim);
        sleep_up_to(150);
    }
    relaunch(stage, victims);
}

pub fn kill_with_heir(stage: &mut Stage, hub: u16) {
    stage.strike(&[hub], Some(2));
    stage.cluster.kill(Process::Instance(hub));
    stage.await_survivors();
    let longest = any(&[1, 1000, 10_000]);
    sleep_up_to(longest);
    let victims = [
        hub,
        Some(stage.hub()).filter(|&heir| heir != hub).unwrap_or_else(|| stage.any_but(&[hub])),
    ];

    stage.name_victims(&victims);
    stage.cluster.kill(Process::Instance(victims[1]));
    relaunch(stage, &victims);
}

/// The standby's copies are then out of date, and it must not take them for current.
pub fn kill_ahead_of_standby(stage: &mut Stage) {
    stage.aim_at("pages: a standby recovered its primary", |stage| {
        let (standby, hub) = (Process::Instance(stage.standby()), stage.hub());
        stage.strike(&[hub], None);
        stage.cluster.pause(standby);
        sleep_up_to(1000);
        stage.cluster.kill(Process::Instance(hub));
        stage.cluster.resume(standby);
        relaunch(stage, &[hub]);
    });
}

pub fn kill_while_sealing(stage: &mut Stage, control: u16, hub: u16) {
    let first = if hub == control { stage.any_but(&[control]) } else { hub };
    stage.strike(&[first, control], None);
    let kill_control = stage.cluster.kill_at(Process::Instance(control), "redo: sealing begins");
    stage.cluster.kill(Process::Instance(first));
    kill_control();
    relaunch(stage, &[first, control]);
}

pub fn isolate(stage: &mut Stage, victim: u16, at_least: Duration) {
    stage.silence(&[victim]);
    stage.cluster.isolate(Process::Instance(victim));
    stage.await_eviction();
    sleep(at_least);
    heal(stage, &[victim]);
}

/// An instance that is cut off in the middle of a change of schema lacks the catalog. It then answers
/// nothing, and a missing check of its membership would not show.
pub fn isolate_warm(stage: &mut Stage, victim: u16) {
    stage.crowd.clone().with_schema_at_rest(|| {
        sleep(2 * LINGER);
        stage.await_whole();
        isolate(stage, victim, Duration::ZERO);
    });
}

/// The larger side must win, and of equal sides the one with instance 1.
pub fn split(stage: &mut Stage) {
    let mut side = vec![1];
    while side.len() < stage.instances().count() / 2 && chance(0.7) {
        side.push(stage.any_but(&side));
    }
    let rest = Vec::from_iter(stage.instances().filter(|id| !side.contains(id)));
    let losers = if side.len() < rest.len() { &side } else { &rest };
    stage.strike(losers, Some(4));
    stage.cluster.partition(&processes(&side), &processes(&rest));
    heal(stage, losers);
}

/// The many are left with one vote disk, and the one with all the other disks.
pub fn split_with_disks(stage: &mut Stage, winner: u16) {
    let losers = Vec::from_iter(stage.instances().filter(|&id| id != winner));
    let their_disk = Process::Disk(stage.any_disk(true));
    let losing = [processes(&losers), vec![their_disk]].concat();
    let mut winning = [vec![Process::Instance(winner)], stage.cluster.disks()].concat();
    winning.retain(|&process| process != their_disk);
    stage.strike(&losers, Some(4));
    stage.cluster.partition(&winning, &losing);
    heal(stage, &losers);
}

/// Either end could go. The groups that remain are equal, so the lower number stays.
pub fn cut_one_way(stage: &mut Stage, one: u16) {
    let other = stage.any_but(&[one]);
    let (from, to) = if chance(0.5) { (one, other) } else { (other, one) };
    stage.strike(&[from.max(to)], Some(4));
    stage.cluster.cut_one_way(Process::Instance(from), Process::Instance(to));
    heal(stage, &[from.max(to)]);
}

pub fn cut_one_direction(stage: &mut Stage, victim: u16, is_outward: bool) {
    let (cluster, process) = (stage.cluster, Process::Instance(victim));
    stage.strike(&[victim], Some(4));
    for other in [cluster.instances(), cluster.disks()].concat() {
        let (from, to) = if is_outward { (process, other) } else { (other, process) };
        cluster.cut_one_way(from, to);
    }
    heal(stage, &[victim]);
}

pub fn cut_from_vote_disks(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(10));
    stage.cluster.partition(&[Process::Instance(victim)], &stage.cluster.vote_disks());
    heal(stage, &[victim]);
}
