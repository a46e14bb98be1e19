//! What is harmless once, done again and again.

use std::thread::sleep;
use std::time::Duration;

use conclave_disk::{ControlClient, Endpoint};
use conclave_runtime::Runtime;
use conclave_testbed::{Process, Testbed};

use super::instances;
use crate::Claim;
use crate::record::Outcome;
use crate::stage::Stage;

/// Whatever grows with each epoch has had time to outgrow its place.
const EPOCHS: u64 = 500;

/// A soak measures after each of so many stretches. In the first, caches fill.
const STRETCHES: u64 = 4;

/// By how many percent a measure may exceed that after the first stretch.
const GROWTH_MAX: u64 = 30;

/// As a service manager does with an instance that keeps crashing.
pub fn crash_in_a_loop(stage: &mut Stage, victim: u16) {
    stage.strike(&[victim], Some(2));
    for _ in 0..10 {
        stage.cluster.restart(Process::Instance(victim));
        sleep(Duration::from_secs(2));
    }
    stage.await_survivors();
    stage.let_victims_convalesce();
    stage.repair();
}

/// Every other drain is the hub's, so that whatever it hands over is handed on. Then it dies.
pub fn drain_for_hundreds_of_epochs(stage: &mut Stage) {
    let staging = "CREATE TABLE audit_staging (id int PRIMARY KEY, note text); \
        INSERT INTO audit_staging SELECT g, 'a table that has grown' FROM generate_series(1, 5000) g";
    for sql in [staging, "DROP TABLE audit_staging"] {
        assert_eq!(stage.crowd.attempt(1, sql).0, Outcome::Committed);
    }
    let all = Vec::from_iter(stage.instances());
    stage.plan(&all);
    for &next in all.iter().cycle() {
        if stage.cluster.status().epoch.is_some_and(|epoch| epoch.0 >= EPOCHS) {
            break;
        }
        stage.cluster.drain_and_restart(stage.hub());
        stage.cluster.drain_and_restart(next);
    }
    stage.repair();
    stage.repeat();
    instances::kill(stage, &[stage.hub()]);
}

/// Instance 1 and the disks live through it all, so whatever they keep of each epoch adds up.
pub fn soak(stage: &mut Stage) {
    let (cluster, all) = (stage.cluster, Vec::from_iter(stage.instances()));
    stage.plan(&all);
    let epoch = || cluster.status().epoch.map_or(0, |epoch| epoch.0);
    let (first, mut leavers, mut young) = (epoch(), all[1..].iter().cycle(), None);
    for stretch in 1..=STRETCHES {
        while epoch() < first + stretch * EPOCHS {
            cluster.drain_and_restart(*leavers.next().expect("it is a cycle"));
        }
        let sizes = sizes(cluster);
        let listed = sizes.map(|(what, bytes)| format!("{what} {bytes}")).join(", ");
        stage.remarks.push(format!("Bytes at epoch {}: {listed}.", epoch()));
        for ((what, now), (_, then)) in sizes.into_iter().zip(*young.get_or_insert(sizes)) {
            if now > then + then * GROWTH_MAX / 100 {
                stage.crowd.object(Claim::Recovers, format!("{what} grew from {then} to {now}"));
            }
        }
    }
    stage.repair();
}

fn sizes(cluster: &Testbed) -> [(&'static str, u64); 4] {
    // Heartbeats are longer for as long as they still speak of lives that have just ended.
    sleep(Duration::from_secs(8));
    let disk = cluster.status().disks.into_iter().find(|disk| disk.vote).expect("some disks vote");
    let endpoint = Endpoint { disk: disk.id, address: disk.address.to_string() };
    let ask = async |runtime: Runtime| {
        let (credentials, settings) = (&cluster.deployment().credentials, Default::default());
        ControlClient::new(&runtime, credentials, endpoint, &settings).survey().await
    };
    let survey = Runtime::run(1, ask).expect("a thread starts").expect("the disk answers");
    let heartbeat = survey.slots.iter().map(|slot| slot.payload.len()).max().unwrap_or_default();
    [
        ("the longest heartbeat", heartbeat as u64),
        ("the epoch record", survey.record.map_or(0, |record| record.payload.len() as u64)),
        ("the memory of instance 1", resident_bytes(cluster, Process::Instance(1))),
        ("that of a vote disk", resident_bytes(cluster, Process::Disk(disk.id.0))),
    ]
}

fn resident_bytes(cluster: &Testbed, process: Process) -> u64 {
    let pid = cluster.pid(process).expect("it has never stopped");
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).expect("it is running");
    let kibibytes = status.lines().find_map(|line| {
        line.strip_prefix("RssAnon:")?.trim().strip_suffix(" kB")?.parse::<u64>().ok()
    });
    kibibytes.expect("Linux says that") << 10
}
