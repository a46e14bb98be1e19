//! Scenario 2: one instance extends and truncates a 200 GB file while the seven others write to it,
//! some of them delayed or paused. Another file takes the space, and no write may land in it.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::RESERVED_BYTES;
use conclave_instance::admin::{Error, Session};
use conclave_instance::status::DiskState;
use conclave_runtime::Runtime;
use conclave_storage::{FileMap, Location, Mirrors, Settings};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{BLOCK_SIZE, NodeId};
use parking_lot::Mutex;

use super::Scenario;
use crate::stage::{Stage, list_files};
use crate::{Claim, alongside};

const BLOCK: u64 = BLOCK_SIZE as u64;
const LARGE: u64 = 200_000_000_000 / BLOCK * BLOCK;
const SMALL: u64 = 1 << 30;

/// The disks are sparse. Together they hold the file once, so the other must reuse its space.
pub fn cluster(options: Options) -> Options {
    Options {
        instances: 8,
        disk_size: (480 << 30) / u64::from(options.disks),
        cuttable: true,
        ..options
    }
}

pub(super) fn play(stage: &mut Stage, scenario: &Scenario) {
    scenario.under_load(stage, Duration::from_secs(60), |stage| {
        stage.episode("extend-and-truncate", |stage| {
            stage.strike(&[2, 3, 4, 5, 6], None);
            let (examined, strays) = stray_writes(stage.cluster);
            stage.repair();
            let outcome =
                format!("{strays} of {examined} writes to space that was reused went astray.");
            if strays > 0 {
                stage.crowd.object(Claim::Files, &outcome);
            }
            stage.remarks.push(outcome);
        });
    });
}

/// How many writes were aimed at space that the other file then took, and how many are in it.
pub fn stray_writes(cluster: &Testbed) -> (usize, usize) {
    fs(cluster, &format!("create large {SMALL}"));
    let offsets = &Mutex::new(Vec::new());
    let write = |stop: &AtomicBool| {
        let writers = async |runtime: Runtime| {
            let instances = (2..=8).flat_map(|instance| [instance; 4]);
            let write = |id| keep_writing(&runtime, cluster, id, offsets, stop);
            futures::future::join_all(instances.map(write)).await;
        };
        Runtime::run(1, writers).expect("an executor");
    };
    let rounds = (0..3).map(|round| one_round(cluster, round, offsets));
    alongside(write, || rounds.fold((0, 0), |sum, round| (sum.0 + round.0, sum.1 + round.1)))
}

fn one_round(cluster: &Testbed, round: u16, offsets: &Mutex<Vec<u64>>) -> (usize, usize) {
    cluster.await_all_serving();
    cluster.await_status("every disk is online", |status| {
        status.disks.iter().all(|disk| disk.state == DiskState::Online)
    });
    fs(cluster, &format!("extend large {LARGE} --instance 1"));
    let large: Vec<Mirrors> = find(cluster, "large").extents().collect();
    offsets.lock().clear();
    cluster.await_until("the writers write", || (offsets.lock().len() > 100).then_some(()));

    // Every pair of mirrors has one of these disks, and a majority of the votes is on the others.
    let delayed = [2, 3, 4].map(Process::Instance);
    cluster.partition(&delayed, &cluster.disks()[3..]);
    let paused = [5, 6].map(Process::Instance);
    paused.iter().for_each(|instance| cluster.pause(*instance));
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(200));
            fs(cluster, &format!("truncate large {SMALL} --instance 1"));
            fs(cluster, &format!("create other {} --instance 1", LARGE - SMALL));
        });
        thread::sleep(Duration::from_millis(1500));
        cluster.heal();
        cluster.resume(paused[0]);
        // In the last round the other one stays away until it has been evicted.
        if round == 2 {
            cluster.await_status("it is evicted", |status| !status.instances[5].member);
        }
        cluster.resume(paused[1]);
    });
    thread::sleep(Duration::from_millis(500));

    let reused: BTreeSet<Location> = find(cluster, "other").extents().flatten().collect();
    let extent_size = Settings::default().extent_size;
    let copies = |offset: u64| &large[(offset / extent_size) as usize];
    let mut offsets = offsets.lock().clone();
    offsets.retain(|&offset| copies(offset).iter().all(|copy| reused.contains(copy)));
    assert!(offsets.len() > 50, "the other file reused too few of the places written to");
    let is_written = |copy: &Location, offset: u64| {
        let position = RESERVED_BYTES + u64::from(copy.extent) * extent_size + offset % extent_size;
        let (device, mut block) = (File::open(cluster.disk_path(copy.disk.0)), [0; BLOCK_SIZE]);
        device.and_then(|it| it.read_exact_at(&mut block, position)).expect("a disk can be read");
        block != [0; BLOCK_SIZE]
    };
    let is_stray = |&&offset: &&u64| copies(offset).iter().any(|copy| is_written(copy, offset));
    let strays = offsets.iter().filter(is_stray).count();
    fs(cluster, "rm other --instance 1");
    (offsets.len(), strays)
}

fn fs(cluster: &Testbed, line: &str) {
    cluster.succeed(["fs"].into_iter().chain(line.split(' ')));
}

fn find(cluster: &Testbed, name: &str) -> Arc<FileMap> {
    let (files, mut seen) = (list_files(cluster), BTreeSet::new());
    let mut copies = files.iter().flat_map(|file| file.extents()).flatten();
    assert!(copies.all(|copy| seen.insert(copy)), "an extent has two owners");
    files.iter().find(|file| file.name == name).expect("the file is there").clone()
}

/// Writes at random through one handle for as long as it lasts, noting where beforehand.
async fn keep_writing(
    runtime: &Runtime,
    cluster: &Testbed,
    instance: u16,
    offsets: &Mutex<Vec<u64>>,
    stop: &AtomicBool,
) {
    let mut session = None;
    while !stop.load(Ordering::Relaxed) {
        runtime.sleep(Duration::from_millis(20)).await;
        let Some(open) = &mut session else {
            session = open_large(runtime, cluster, instance).await;
            continue;
        };
        let offset = runtime.random_in(0..LARGE / BLOCK) * BLOCK;
        offsets.lock().push(offset);
        if let Err(Error::Unknown(_)) =
            open.write(offset, Bytes::from_static(&[0xbd; BLOCK_SIZE])).await
        {
            session = None;
        }
    }
}

async fn open_large(runtime: &Runtime, cluster: &Testbed, instance: u16) -> Option<Session> {
    let session = Session::attach(runtime, cluster.deployment(), Some(NodeId(instance)));
    let mut session = session.await.ok()?;
    session.open("large".to_owned()).await.ok()?;
    Some(session)
}
