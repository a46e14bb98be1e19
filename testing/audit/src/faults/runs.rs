//! Instances that fail while they write runs, or sleep while runs are freed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use conclave_testbed::Process;

use super::instances::relaunch;
use crate::Claim;
use crate::stage::{Stage, list_files};

/// How long a sleeper may keep the others from the space of its runs.
const REUSE_BOUND: Duration = Duration::from_secs(45);

/// Only work replaces runs, so in a lenient run that bound does not end before so many payments. With
/// the usual load an idle machine settles them in 30 s.
const REUSE_PAYMENTS: u64 = 30_000;

pub const STEPS_OF_A_FLUSH: &[&str] = &[
    "flush: copied",
    "runs: a write began",
    "transaction: an edit of a manifest is about to commit",
    "transaction: an edit of a manifest was committed",
    "flush: a leaf was trimmed",
];

pub const STEPS_OF_A_COMPACTION: &[&str] =
    &["compaction: merged", "compaction: published", "compaction: a run was deleted"];

/// Kills an instance at each of `steps` in turn.
pub fn kill_at_each(stage: &mut Stage, steps: &[&str], choose: impl Fn(&Stage) -> u16) {
    for (index, step) in steps.iter().enumerate() {
        if index > 0 {
            stage.repeat();
        }
        let victim = choose(stage);
        stage.strike(&[victim], None);
        stage.cluster.kill_at(Process::Instance(victim), step)();
        relaunch(stage, &[victim]);
    }
}

/// Its clients are reading old payments when it falls asleep, and have more questions when it wakes.
pub fn pause_until_its_runs_are_reused(stage: &mut Stage, victim: u16) {
    let (cluster, known) = (stage.cluster, owners_of_extents(stage));
    stage.strike(&[victim], Some(4));
    stage.excuse_victims();
    let crowd = stage.crowd.clone();
    let _pause = crowd.pauses.begin(victim);
    let payments = || (1..=cluster.instances().len() as u16).map(|id| crowd.settled_by(id)).sum();
    let (began, paid_before): (_, u64) = (crowd.now(), payments());
    cluster.pause(Process::Instance(victim));
    stage.await_eviction();
    cluster.await_until("the space of three runs has gone to others", || {
        let now = owners_of_extents(stage);
        let is_taken = |(extent, run): &(_, _)| now.get(*extent).is_some_and(|heir| heir != *run);
        let reused = BTreeSet::from_iter(known.iter().filter(is_taken).map(|(_, run)| run));
        (reused.len() >= 3).then_some(())
    });
    let (time, paid) = (crowd.now() - began, payments() - paid_before);
    let reuse = format!("Three runs' space was reused after {time:.1?} and {paid} payments.");
    if time > REUSE_BOUND && (crowd.load.is_strict || paid > REUSE_PAYMENTS) {
        crowd.object(Claim::Reclaimed, &reuse);
    }
    stage.remarks.push(reuse);
    stage.repair();
    cluster.resume(Process::Instance(victim));
}

/// The run in each extent of each disk that holds one.
pub fn owners_of_extents(stage: &Stage) -> BTreeMap<(u16, u32), String> {
    let mut owners = BTreeMap::new();
    for file in list_files(stage.cluster).iter().filter(|it| it.name.starts_with("db/runs/")) {
        let copies = file.extents().flatten();
        owners.extend(copies.map(|copy| ((copy.disk.0, copy.extent), file.name.clone())));
    }
    owners
}
