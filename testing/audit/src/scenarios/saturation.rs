//! Scenario 1: the disks are saturated. Nobody is evicted for it, and a dead node still is, on time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use conclave_instance::Deployment;
use conclave_instance::admin::{Error, Session};
use conclave_instance::status::Status;
use conclave_runtime::Runtime;
use conclave_testbed::{Process, Testbed};
use conclave_types::{BLOCK_SIZE, NodeId};
use futures::future::join_all;

use super::apart::{self, Timetable, hub_of};
use super::{INSTANCES, Scenario};
use crate::faults::with_late_heartbeats;
use crate::stage::Stage;
use crate::{Claim, Fault, MIB, alongside};

const FILE: &str = "busy";
const FILE_BYTES: u64 = 512 * MIB;
const BLOCK: u64 = BLOCK_SIZE as u64;

/// Each has one request in flight at all times, so the disks are given all that they will take.
const SESSIONS_PER_INSTANCE: usize = 96;

const OPERATIONS_PER_SECOND_MIN: f64 = 40_000.0;
const SAMPLE_PERIOD: Duration = Duration::from_secs(10);

/// On separate machines: when the faults come, counted from the start and less the scenario's
/// duration, and how long each lasts.
const KILL: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_secs(60);
const OUTAGE: Duration = Duration::from_secs(12);

pub fn play(stage: &mut Stage, scenario: &Scenario) {
    let cluster = stage.cluster;
    cluster.succeed(["fs", "create", FILE, &FILE_BYTES.to_string()]);
    // Reading a hole would cost the device nothing.
    assert!(
        cluster.run(["fs", "write", FILE, "0"], &vec![1; FILE_BYTES as usize]).status.success()
    );
    scenario.under_load(stage, load_length(scenario.duration), |stage| {
        let timetable = scenario.timetable();
        let saturate = |stop: &_| timetable.map_or_else(|| saturate(cluster, 1, stop), drop);
        alongside(saturate, || {
            sleep(Duration::from_secs(2));
            if scenario.late_heartbeats {
                return behind_late_heartbeats(stage, scenario.duration);
            }
            watch(stage, scenario.duration);
            for (fault, after) in [(Fault::KillOne, KILL), (Fault::PauseHub, PAUSE)] {
                stage.episode(&fault.name(), |stage| match timetable {
                    None => fault.inflict(stage),
                    Some(timetable) => witness(stage, fault, timetable, scenario.duration + after),
                });
            }
        });
    });
}

/// Heartbeats have a path of their own, so no load makes them as late as the customer's were.
fn behind_late_heartbeats(stage: &mut Stage, duration: Duration) {
    stage.episode(&Fault::LateHeartbeats.name(), |stage| {
        with_late_heartbeats(stage, |stage| watch(stage, duration));
    });
    let fault = Fault::KillBehindLateHeartbeats;
    stage.episode(&fault.name(), |stage| fault.inflict(stage));
}

pub fn load_length(duration: Duration) -> Duration {
    duration + Duration::from_secs(90)
}

/// Keeps the disks busy, as one of so many machines.
pub fn saturate(cluster: &Testbed, machines: usize, stop: &AtomicBool) {
    std::thread::scope(|scope| {
        for instance in 1..=INSTANCES {
            let sessions = async move |runtime: Runtime| {
                let session = |_| keep_busy(&runtime, cluster.deployment(), instance, stop);
                join_all((0..SESSIONS_PER_INSTANCE.div_ceil(machines)).map(session)).await;
            };
            scope.spawn(move || Runtime::run(1, sessions).expect("an executor"));
        }
    });
}

fn watch(stage: &mut Stage, duration: Duration) {
    let operations = |status: &Status| -> u64 {
        status.disks.iter().filter_map(|disk| disk.counters).map(|it| it.reads + it.writes).sum()
    };
    let first = stage.cluster.status();
    let (mut then, mut done) = (stage.crowd.now(), operations(&first));
    let (end, mut rates, mut slowest_beat) = (then + duration, Vec::new(), 0.0);
    let mut commits = Vec::new();
    while then < end {
        sleep(SAMPLE_PERIOD);
        let (status, now) = (stage.cluster.status(), stage.crowd.now());
        if status.epoch != first.epoch {
            let evidence = format!("load alone changed the cluster: {:?}", status.history.last());
            return stage.crowd.object(Claim::OneSide, evidence);
        }
        rates.push((operations(&status) - done) as f64 / (now - then).as_secs_f64());
        commits.push(status.progress().commits);
        slowest_beat =
            status.instances.iter().filter_map(|it| it.heartbeat_ms).fold(slowest_beat, f64::max);
        (then, done) = (now, operations(&status));
    }
    let least = rates.iter().copied().fold(f64::INFINITY, f64::min);
    let average = rates.iter().sum::<f64>() / rates.len() as f64;
    if least < OPERATIONS_PER_SECOND_MIN {
        stage
            .crowd
            .object(Claim::Exercised, format!("the disks did only {least:.0} I/Os a second"));
    }
    stage.remarks.push(format!(
        "Nobody was evicted in {duration:?} at {average:.0} data I/Os a second ({least:.0} in the \
         quietest {SAMPLE_PERIOD:?}). The slowest heartbeat sampled took {slowest_beat:.1} ms. The \
         seconds sampled had {} commits on average.",
        commits.iter().sum::<u64>() / commits.len().max(1) as u64
    ));
}

/// Each fault, and each repair.
pub fn fault_times(duration: Duration) -> Vec<Duration> {
    [KILL, KILL + OUTAGE, PAUSE, PAUSE + OUTAGE].map(|after| duration + after).into()
}

/// The faults of the machine that runs instance `id`.
pub fn suffer(cluster: &Testbed, id: u16, timetable: Timetable, duration: Duration) {
    let process = Process::Instance(id);
    let ordinary = |status: &Status| {
        let special = [hub_of(status)?, status.control?.0];
        (1..=INSTANCES).rfind(|id| !special.contains(id))
    };
    if timetable.falls_to(cluster, id, duration + KILL, ordinary) {
        cluster.kill(process);
        sleep(OUTAGE);
        cluster.launch(process);
    }
    if timetable.falls_to(cluster, id, duration + PAUSE, hub_of) {
        cluster.pause(process);
        sleep(OUTAGE);
        cluster.resume(process);
    }
}

fn witness(stage: &mut Stage, fault: Fault, timetable: Timetable, time: Duration) {
    let hub = (fault == Fault::PauseHub).then(|| stage.hub());
    timetable.keep(stage, time);
    stage.strike(&[], Some(if hub.is_some() { 4 } else { 2 }));
    if hub.is_some() {
        stage.excuse_victims();
    }
    apart::witness(stage, hub, |_| ());
}

async fn keep_busy(runtime: &Runtime, deployment: &Deployment, instance: u16, stop: &AtomicBool) {
    let one_session = async || -> Result<(), Error> {
        let mut session = Session::attach(runtime, deployment, Some(NodeId(instance))).await?;
        session.open(FILE.into()).await?;
        while !stop.load(Ordering::Relaxed) {
            let offset = runtime.random_in(0..FILE_BYTES / BLOCK) * BLOCK;
            if runtime.random_in(0..20) == 0 {
                session.write(offset, Bytes::from_static(&[2; BLOCK_SIZE])).await?;
            } else {
                session.read(offset, BLOCK_SIZE).await?;
            }
        }
        Ok(())
    };
    while !stop.load(Ordering::Relaxed) && one_session().await.is_err() {
        runtime.sleep(Duration::from_millis(200)).await;
    }
}
