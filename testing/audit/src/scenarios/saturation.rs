//! Scenario 1: the disks are saturated. Nobody is evicted for it, and a dead node still is, on time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::Duration;

use bytes::Bytes;
use conclave_instance::Deployment;
use conclave_instance::admin::{Error, Session};
use conclave_instance::status::Status;
use conclave_runtime::Runtime;
use conclave_types::{BLOCK_SIZE, NodeId};
use futures::future::join_all;

use super::{INSTANCES, Scenario};
use crate::faults::LINGER;
use crate::stage::Stage;
use crate::{Claim, Fault, MIB, alongside};

const FILE: &str = "busy";
const FILE_BYTES: u64 = 512 * MIB;
const BLOCK: u64 = BLOCK_SIZE as u64;

/// Each has one request in flight at all times, so the disks are given all that they will take.
const SESSIONS_PER_INSTANCE: usize = 96;

const OPERATIONS_PER_SECOND_MIN: f64 = 40_000.0;
const SAMPLE_PERIOD: Duration = Duration::from_secs(10);

pub fn play(stage: &mut Stage, scenario: &Scenario) {
    let cluster = stage.cluster;
    cluster.succeed(["fs", "create", FILE, &FILE_BYTES.to_string()]);
    // Reading a hole would cost the device nothing.
    assert!(
        cluster.run(["fs", "write", FILE, "0"], &vec![1; FILE_BYTES as usize]).status.success()
    );
    let saturate = |stop: &AtomicBool| {
        std::thread::scope(|scope| {
            for instance in 1..=INSTANCES {
                let sessions = async move |runtime: Runtime| {
                    let session = |_| keep_busy(&runtime, cluster.deployment(), instance, stop);
                    join_all((0..SESSIONS_PER_INSTANCE).map(session)).await;
                };
                scope.spawn(move || Runtime::run(1, sessions).expect("an executor"));
            }
        });
    };
    scenario.under_load(stage, scenario.duration + Duration::from_secs(90), |stage| {
        alongside(saturate, || {
            sleep(Duration::from_secs(2));
            watch(stage, scenario.duration);
            for fault in [Fault::KillOne, Fault::PauseHub] {
                stage.episode(&fault.name(), |stage| match cluster.is_attached() {
                    false => fault.inflict(stage),
                    true => witness(stage, fault),
                });
            }
        });
    });
}

fn watch(stage: &mut Stage, duration: Duration) {
    let operations = |status: &Status| -> u64 {
        status.disks.iter().map(|disk| disk.counters.reads + disk.counters.writes).sum()
    };
    let first = stage.cluster.status();
    let (mut then, mut done) = (stage.crowd.now(), operations(&first));
    let (end, mut rates, mut slowest_beat) = (then + duration, Vec::new(), 0.0);
    while then < end {
        sleep(SAMPLE_PERIOD);
        let (status, now) = (stage.cluster.status(), stage.crowd.now());
        if status.epoch != first.epoch {
            let evidence = format!("load alone changed the cluster: {:?}", status.history.last());
            return stage.crowd.object(Claim::OneSide, evidence);
        }
        rates.push((operations(&status) - done) as f64 / (now - then).as_secs_f64());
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
         quietest {SAMPLE_PERIOD:?}). The slowest heartbeat sampled took {slowest_beat:.1} ms."
    ));
}

/// Asks for `fault` to be made from outside, and notes its course as the disks report it.
fn witness(stage: &mut Stage, fault: Fault) {
    let (cluster, hub) = (stage.cluster, (fault == Fault::PauseHub).then(|| stage.hub()));
    if let Some(hub) = hub {
        stage.strike(&[], Some(4));
        stage.excuse_victims();
        eprintln!("Pause instance {hub} now.");
    } else {
        stage.strike(&[], Some(2));
        eprintln!("Kill an instance now.");
    }
    let outsider = || cluster.status().instances.into_iter().find(|it| !it.member);
    let victim = cluster.await_until("the fault has been made", outsider).id;
    if hub.is_some_and(|hub| hub != victim.0) {
        stage.crowd.object(Claim::Exercised, format!("instance {victim} was not the hub"));
    }
    stage.name_victims(&[victim.0]);
    let crowd = stage.crowd.clone();
    // The repair counts from the last moment at which the victim is known to have been out.
    let await_repair = || {
        let mut last_out = Duration::ZERO;
        cluster.await_until("the fault has been repaired", || {
            let asked = crowd.now();
            let is_out = outsider().is_some_and(|it| it.id == victim);
            last_out = if is_out { asked } else { last_out };
            (!is_out).then_some(last_out)
        })
    };
    let (carried_on, repaired) = std::thread::scope(|scope| {
        let repair = scope.spawn(await_repair);
        stage.await_eviction();
        let carried_on = crowd.now();
        sleep(LINGER);
        eprintln!("Instance {victim} is out, and the others go on. Bring it back now.");
        (carried_on, repair.join().expect("the fault is repaired"))
    });
    stage.repair_at(repaired);
    if repaired < carried_on {
        crowd.object(Claim::Exercised, format!("instance {victim} was brought back too early"));
    }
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
