//! Scenario 3: the hub, with much of the cache and of the redo, pauses for 20 s. It wakes with dirty
//! pages that others have since rewritten, and none of its writes may land.

use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use conclave_instance::config::{ByteSize, Tuning};
use conclave_instance::status::Status;
use conclave_testbed::{Options, Process, Testbed};

use super::Scenario;
use super::apart::{self, Timetable, hub_of};
use crate::record::Outcome;
use crate::stage::{BALLAST_ROWS_AT_ONCE, Stage};
use crate::{Claim, MIB};

const PAUSE: Duration = Duration::from_secs(20);
const REDO_BYTES_MIN: u64 = 2_000_000_000;
const LOCK_SHARE_MIN: f64 = 0.3;

pub const LOAD: Duration = Duration::from_secs(70);

/// On separate machines: when the hub pauses, when everything is killed, and when all is over.
const PAUSE_AT: Duration = Duration::from_secs(15);
const KILL_AT: Duration = Duration::from_secs(110);
const OUTAGE: Duration = Duration::from_secs(2);
pub const OVER: Duration = Duration::from_secs(135);

/// About 130,000 pages.
const BATCHES: u64 = 800;
const WRITERS: u64 = 8;

/// Nothing starts a checkpoint until the log is far longer than it ever would be by default.
pub fn cluster(options: Options) -> Options {
    let (redo_target, checkpoint_interval_seconds) = (Some(ByteSize(16 << 30)), Some(3600));
    let tuning = Tuning { redo_target, checkpoint_interval_seconds, ..Tuning::default() };
    // Each vote disk has all eight logs.
    Options { cache: 1024 * MIB, redo: 8192 * MIB, disk_size: 96 << 30, tuning, ..options }
}

pub fn play(stage: &mut Stage, scenario: &Scenario) {
    let (hub, mut version) = (stage.hub(), 0);
    while holdings(&stage.cluster.status(), hub).1 < REDO_BYTES_MIN {
        version += 1;
        assert!(version < 20, "the hub's log does not grow");
        rewrite(stage, hub, version, 1);
    }
    let timetable = scenario.timetable();
    scenario.under_load(stage, LOAD, |stage| {
        stage.episode("pause-hub-for-20-s", |stage| pause(stage, hub, version, timetable));
    });

    // Every cache is emptied, so that the rows come from the disks and the logs.
    stage.episode("kill-everything", |stage| kill_everything(stage, timetable));
    check_ballast(stage, hub, version);
}

/// The pause, and its end.
pub fn fault_times() -> Vec<Duration> {
    vec![PAUSE_AT, PAUSE_AT + PAUSE]
}

/// The faults of the machine that runs `process`.
pub fn suffer(cluster: &Testbed, process: Process, timetable: Timetable) {
    if let Process::Instance(id) = process
        && timetable.falls_to(cluster, id, PAUSE_AT, hub_of)
    {
        cluster.pause(process);
        sleep(PAUSE);
        cluster.resume(process);
    }
    timetable.wait_until(KILL_AT);
    cluster.kill(process);
    sleep(OUTAGE);
    cluster.launch(process);
}

fn kill_everything(stage: &mut Stage, timetable: Option<Timetable>) {
    let before = stage.cluster.status().instances;
    timetable.inspect(|timetable| timetable.keep(stage, KILL_AT));
    stage.strike(&Vec::from_iter(stage.instances()), None);
    let Some(timetable) = timetable else {
        stage.repair();
        return stage.cluster.restart_everything();
    };
    timetable.wait_until(KILL_AT + OUTAGE);
    stage.repair();
    stage.cluster.await_status("every instance has started anew", |status| {
        status.instances.iter().zip(&before).all(|(now, then)| now.incarnation > then.incarnation)
    });
}

fn pause(stage: &mut Stage, hub: u16, version: u64, timetable: Option<Timetable>) {
    timetable.inspect(|timetable| timetable.keep(stage, PAUSE_AT - Duration::from_secs(2)));
    let (cluster, survivor) = (stage.cluster, stage.any_but(&[hub]));
    let refused =
        || cluster.status().disks.iter().filter_map(|disk| disk.refused_writes).sum::<u64>();
    let (share, redo_bytes) = holdings(&cluster.status(), hub);
    if stage.hub() != hub || share < LOCK_SHARE_MIN || redo_bytes < REDO_BYTES_MIN {
        stage.crowd.object(Claim::Exercised, "the hub did not hold enough");
    }
    let refused_before = refused();
    timetable.inspect(|timetable| timetable.keep(stage, PAUSE_AT));
    let wakes = stage.crowd.now() + PAUSE;
    stage.strike(&[hub], Some(8));
    stage.excuse_victims();
    let overwrite = |stage: &mut Stage| {
        rewrite(stage, survivor, version + 1, 10);
        let rewritten = stage.crowd.now() + PAUSE - wakes;
        stage
            .remarks
            .push(format!("A tenth of the hub's rows had been rewritten after {rewritten:.1?}."));
    };
    if timetable.is_some() {
        apart::witness(stage, Some(hub), overwrite);
    } else {
        cluster.pause(Process::Instance(hub));
        thread::scope(|scope| {
            scope.spawn(move || {
                sleep(PAUSE);
                cluster.resume(Process::Instance(hub));
            });
            stage.await_eviction();
            stage.repair_at(wakes);
            overwrite(stage);
        });
    }
    stage.await_whole();
    check_ballast(stage, hub, version);
    stage.remarks.push(format!(
        "The hub held {:.0}% of the locks and {redo_bytes} bytes of redo. When it woke, the disks \
         refused {} of its writes.",
        100.0 * share,
        refused() - refused_before
    ));
}

/// An instance's share of all the cached pages, each of which is a lock, and its bytes of redo.
fn holdings(status: &Status, instance: u16) -> (f64, u64) {
    let pages =
        |it: &conclave_instance::status::InstanceStatus| it.activity.as_ref().map(|it| it.pages);
    let all: u64 = status.instances.iter().filter_map(pages).map(|it| it.cached_pages).sum();
    let own = pages(&status.instances[usize::from(instance - 1)]).unwrap_or_default();
    (own.cached_pages as f64 / all as f64, own.redo_bytes)
}

/// Brings every `stride`th batch of rows to `version`.
fn rewrite(stage: &Stage, instance: u16, version: u64, stride: u64) {
    let next = AtomicU64::new(0);
    let writer = || {
        while let batch @ ..BATCHES = next.fetch_add(stride, Ordering::Relaxed) {
            let write = || {
                (stage.write_ballast(instance, batch, version) == Outcome::Committed).then_some(())
            };
            stage.cluster.await_until("rows can be written", write);
        }
    };
    thread::scope(|scope| (0..WRITERS).for_each(|_| drop(scope.spawn(writer))));
}

/// Nine rows in ten are as the hub left them, and the others as a survivor did.
fn check_ballast(stage: &Stage, instance: u16, version: u64) {
    let sql = "SELECT version, count(*) FROM audit_ballast GROUP BY version ORDER BY version";
    let found = stage
        .cluster
        .await_until("the rows are counted", || stage.crowd.attempt(instance, sql).1.pop());
    let tenth = BATCHES * BALLAST_ROWS_AT_ONCE / 10;
    let expected =
        [[version, 9 * tenth], [version + 1, tenth]].map(|row| row.map(|it| it.to_string()));
    if found != expected {
        stage
            .crowd
            .object(Claim::Durable, format!("the hub's rows are {found:?}, not {expected:?}"));
    }
}
