//! Links of which only one kind of traffic is late or lost, as behind a queue or a firewall.

use std::thread::sleep;
use std::time::Duration;

use conclave_instance::status::DiskState;
use conclave_testbed::{NetworkPath, Process};

use super::OUTAGE;
use crate::Claim;
use crate::draws::random_range;
use crate::stage::{Stage, processes};

/// Of the round trip, as in the customer's first failure.
const LATENESS: Duration = Duration::from_secs(5);

/// An epoch takes several round trips to the vote disks, and each is late.
const LATE_EVICTION_SECONDS: u64 = 60;

/// Outlasts every fault, and so stands for a cut.
const FOR_EVER: Duration = Duration::from_secs(3600);

fn delay_heartbeats(stage: &Stage, instances: &[Process], lateness: Duration) {
    stage.cluster.delay_path(
        instances,
        &stage.cluster.vote_disks(),
        NetworkPath::DiskControl,
        lateness / 2,
    );
}

pub fn late_heartbeats(stage: &mut Stage) {
    with_late_heartbeats(stage, |_| sleep(4 * LATENESS));
}

/// Nothing has failed, so nobody may be refused or evicted.
pub fn with_late_heartbeats(stage: &mut Stage, meanwhile: impl FnOnce(&mut Stage)) {
    stage.plan(&[]);
    delay_heartbeats(stage, &stage.cluster.instances(), LATENESS);
    meanwhile(stage);
    stage.repair();
    stage.cluster.heal();
}

pub fn uneven_heartbeats(stage: &mut Stage, instance: u16) {
    stage.plan(&[]);
    for _ in 0..60 {
        let lateness = Duration::from_millis(random_range(0..1000) * random_range(0..2));
        delay_heartbeats(stage, &processes(&[instance]), lateness);
        sleep(Duration::from_millis(250));
    }
    stage.repair();
    stage.cluster.heal();
}

pub fn kill_behind_late_heartbeats(stage: &mut Stage, victim: u16) {
    delay_heartbeats(stage, &stage.cluster.instances(), LATENESS);
    sleep(2 * LATENESS);
    stage.strike(&[victim], Some(LATE_EVICTION_SECONDS));
    stage.cluster.kill(Process::Instance(victim));
    stage.await_eviction();
    stage.repair();
    stage.cluster.heal();
    stage.cluster.launch(Process::Instance(victim));
}

/// The victim's other paths work, so it looks half alive.
pub fn cut_path(stage: &mut Stage, victim: u16, path: NetworkPath) {
    let (others, bound) = match path {
        NetworkPath::Mesh | NetworkPath::Heartbeat => (stage.cluster.instances(), 4),
        NetworkPath::DiskControl | NetworkPath::DiskData => (stage.cluster.disks(), 10),
    };
    stage.strike(&[victim], Some(bound));
    stage.cluster.delay_path(&processes(&[victim]), &others, path, FOR_EVER);
    outlast(stage);
}

pub fn slow_links_to_disks(stage: &mut Stage, victim: u16) {
    let cluster = stage.cluster;
    stage.strike(&[victim], Some(10));
    for path in [NetworkPath::DiskControl, NetworkPath::DiskData] {
        cluster.delay_path(&processes(&[victim]), &cluster.disks(), path, Duration::from_secs(2));
    }
    outlast(stage);
}

/// Either end may be put out.
pub fn slow_one_link(stage: &mut Stage, one: u16, other: u16) {
    stage.strike(&[one, other], Some(4));
    for path in [NetworkPath::Mesh, NetworkPath::Heartbeat] {
        let delay = Duration::from_millis(400);
        stage.cluster.delay_path(&processes(&[one]), &processes(&[other]), path, delay);
    }
    outlast(stage);
}

/// Long enough for the victim to be put out and to ask to return. The disks are not to blame.
fn outlast(stage: &mut Stage) {
    let end = stage.crowd.now() + OUTAGE;
    let mut blamed = None;
    while stage.crowd.now() < end {
        sleep(Duration::from_millis(500));
        let mut disks = stage.cluster.status().disks.into_iter();
        blamed = blamed.or(disks.find(|disk| disk.state != DiskState::Online));
    }
    if let Some(disk) = blamed {
        stage.crowd.object(Claim::Spared, format!("the sound disk {} was taken out", disk.id));
    }
    stage.await_survivors();
    stage.let_victims_convalesce();
    stage.repair();
    stage.cluster.heal();
}
