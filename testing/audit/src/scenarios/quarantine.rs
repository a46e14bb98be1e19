//! Scenario 2: one instance extends and truncates a 200 GB file while the seven others write to it,
//! some of them delayed or paused. Another file takes the space, and no write may land in it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use conclave_disk::RESERVED_BYTES;
use conclave_instance::admin::{Error, Session};
use conclave_instance::status::DiskState;
use conclave_runtime::Runtime;
use conclave_storage::{FileMap, Location, Mirrors, Settings};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{BLOCK_SIZE, NodeId};
use futures::future::join_all;
use parking_lot::Mutex;

use super::Scenario;
use super::apart::Timetable;
use crate::stage::{Stage, list_files};
use crate::{Claim, alongside};

const BLOCK: u64 = BLOCK_SIZE as u64;
const LARGE: u64 = 200_000_000_000 / BLOCK * BLOCK;
const SMALL: u64 = 1 << 30;

const ROUNDS: u32 = 3;
pub(super) const DELAYED: [Process; 3] =
    [Process::Instance(2), Process::Instance(3), Process::Instance(4)];
const PAUSED: [Process; 2] = [Process::Instance(5), Process::Instance(6)];

/// On separate machines, which keep to a timetable.
const ROUND_LENGTH: Duration = Duration::from_secs(40);
pub(super) const LOAD_APART: Duration = ROUND_LENGTH.saturating_mul(ROUNDS + 1);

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
    let timetable = scenario.timetable();
    let length = if timetable.is_some() { LOAD_APART } else { Duration::from_secs(60) };
    scenario.under_load(stage, length, |stage| {
        stage.episode("extend-and-truncate", |stage| {
            stage.strike(&[2, 3, 4, 5, 6], None);
            let (examined, strays) = all_rounds(stage.cluster, timetable);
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
    all_rounds(cluster, None)
}

/// What the writers did in one round.
#[derive(Default)]
struct Writes {
    offsets: Vec<u64>,
    /// The instances that took a second or more over a write.
    held_up: BTreeSet<Process>,
}

fn all_rounds(cluster: &Testbed, timetable: Option<Timetable>) -> (usize, usize) {
    fs(cluster, &format!("create large {SMALL}"));
    let writes = &Mutex::default();
    let write = |stop: &AtomicBool| {
        let writers = async |runtime: Runtime| {
            let instances = (2..=8).flat_map(|instance| [instance; 4]);
            join_all(instances.map(|id| keep_writing(&runtime, cluster, id, writes, stop))).await;
        };
        Runtime::run(1, writers).expect("an executor");
    };
    let rounds = (0..ROUNDS).map(|round| one_round(cluster, round, timetable, writes));
    alongside(write, || rounds.fold((0, 0), |sum, round| (sum.0 + round.0, sum.1 + round.1)))
}

fn one_round(
    cluster: &Testbed,
    round: u32,
    timetable: Option<Timetable>,
    writes: &Mutex<Writes>,
) -> (usize, usize) {
    await_whole(cluster);
    fs(cluster, &format!("extend large {LARGE} --instance 1"));
    let large: Vec<Mirrors> = find(cluster, "large").extents().collect();
    let keep =
        |time| assert!(timetable.is_none_or(|it| it.wait_until(time)), "round {round} is late");
    keep(round_time(round) - Duration::from_secs(1));
    *writes.lock() = Writes::default();
    cluster.await_until("the writers write", || (writes.lock().offsets.len() > 100).then_some(()));

    keep(round_time(round));
    let victims = if timetable.is_some() { Vec::new() } else { [&DELAYED[..], &PAUSED].concat() };
    hold_up(cluster, &victims, round, || {
        thread::sleep(Duration::from_millis(200));
        fs(cluster, &format!("truncate large {SMALL} --instance 1"));
        fs(cluster, &format!("create other {} --instance 1", LARGE - SMALL));
    });
    if timetable.is_some() {
        cluster.await_until("the other machines' faults have held up writes", || {
            DELAYED.iter().chain(&PAUSED).all(|it| writes.lock().held_up.contains(it)).then_some(())
        });
        await_whole(cluster);
    }
    thread::sleep(Duration::from_millis(500));

    let other = find(cluster, "other");
    let reused: BTreeSet<Location> = other.extents().flatten().collect();
    let extent_size = Settings::default().extent_size;
    let copies = |offset: u64| &large[(offset / extent_size) as usize];
    let mut offsets = writes.lock().offsets.clone();
    offsets.retain(|&offset| copies(offset).iter().all(|copy| reused.contains(copy)));
    assert!(offsets.len() > 50, "the other file reused too few of the places written to");
    let places = offsets.iter().map(|&offset| (copies(offset), offset % extent_size));
    let strays = match timetable {
        None => places.filter(|(copies, at)| is_written(cluster, copies, *at)).count(),
        Some(_) => written_in(cluster, &other, &Vec::from_iter(places)),
    };
    fs(cluster, "rm other --instance 1");
    (offsets.len(), strays)
}

fn await_whole(cluster: &Testbed) {
    cluster.await_all_serving();
    cluster.await_status("every disk is online", |status| {
        status.disks.iter().all(|disk| disk.state == DiskState::Online)
    });
}

fn round_time(round: u32) -> Duration {
    ROUND_LENGTH * (round + 1)
}

/// The faults of the machine that runs `process`.
pub(super) fn suffer(cluster: &Testbed, process: Process, timetable: Timetable) {
    for round in 0..ROUNDS {
        timetable.wait_until(round_time(round));
        hold_up(cluster, &[process], round, || ());
    }
}

/// Delays or pauses those of `victims` that are meant to be, while `meanwhile` begins.
fn hold_up(cluster: &Testbed, victims: &[Process], round: u32, meanwhile: impl FnOnce() + Send) {
    let among =
        |all: &[Process]| Vec::from_iter(all.iter().copied().filter(|it| victims.contains(it)));
    let (delayed, paused) = (among(&DELAYED), among(&PAUSED));
    if !delayed.is_empty() {
        // Every pair of mirrors has one of these disks, and a majority of the votes is on the others.
        cluster.partition(&delayed, &cluster.disks()[3..]);
    }
    paused.iter().for_each(|&instance| cluster.pause(instance));
    thread::scope(|scope| {
        scope.spawn(meanwhile);
        thread::sleep(Duration::from_millis(1500));
        if !delayed.is_empty() {
            cluster.heal();
        }
        for instance in paused {
            // In the last round one stays away until it has been evicted.
            if round + 1 == ROUNDS && instance == PAUSED[1] {
                cluster.await_status("it is evicted", |status| !status.instances[5].member);
            }
            cluster.resume(instance);
        }
    });
}

/// Looks at the devices themselves.
fn is_written(cluster: &Testbed, copies: &Mirrors, within_extent: u64) -> bool {
    copies.iter().any(|copy| {
        let extent = RESERVED_BYTES + u64::from(copy.extent) * Settings::default().extent_size;
        let (device, mut block) = (File::open(cluster.disk_path(copy.disk.0)), [0; BLOCK_SIZE]);
        let read = device.and_then(|it| it.read_exact_at(&mut block, extent + within_extent));
        read.expect("a disk can be read");
        block != [0; BLOCK_SIZE]
    })
}

/// Devices on other machines are looked at through `file`, which now has those `places`. A read
/// passes over a copy that does not match its checksum, so this sees only what has reached all of them.
fn written_in(cluster: &Testbed, file: &FileMap, places: &[(&Mirrors, u64)]) -> usize {
    let starts = (0..).map(|index| index * Settings::default().extent_size);
    let starts = file.extents().zip(starts);
    let starts =
        BTreeMap::from_iter(starts.flat_map(|(all, at)| all.into_iter().map(move |it| (it, at))));
    let count = async |runtime: &Runtime, places: &[(&Mirrors, u64)]| {
        let mut session = open(runtime, cluster, 1, &file.name).await.expect("the file opens");
        let mut written = 0;
        for (copies, at) in places {
            let mut is_blank = true;
            for start in BTreeSet::from_iter(copies.iter().map(|copy| starts[copy])) {
                is_blank &= session
                    .read(start + at, BLOCK_SIZE)
                    .await
                    .is_ok_and(|it| it[..] == [0; BLOCK_SIZE]);
            }
            written += usize::from(!is_blank);
        }
        written
    };
    let all = async |runtime: Runtime| {
        join_all(places.chunks(places.len().div_ceil(32)).map(|it| count(&runtime, it))).await
    };
    Runtime::run(1, all).expect("an executor").into_iter().sum()
}

fn fs(cluster: &Testbed, line: &str) {
    let began = Instant::now();
    cluster.succeed(["fs"].into_iter().chain(line.split(' ')));
    eprintln!("`fs {line}` took {:.1?}", began.elapsed());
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
    writes: &Mutex<Writes>,
    stop: &AtomicBool,
) {
    let mut session = None;
    while !stop.load(Ordering::Relaxed) {
        runtime.sleep(Duration::from_millis(20)).await;
        let Some(file) = &mut session else {
            session = open(runtime, cluster, instance, "large").await;
            continue;
        };
        let offset = runtime.random_in(0..LARGE / BLOCK) * BLOCK;
        writes.lock().offsets.push(offset);
        let began = runtime.now();
        if let Err(Error::Unknown(_)) =
            file.write(offset, Bytes::from_static(&[0xbd; BLOCK_SIZE])).await
        {
            session = None;
        }
        if runtime.now() - began >= Duration::from_secs(1) {
            writes.lock().held_up.insert(Process::Instance(instance));
        }
    }
}

async fn open(runtime: &Runtime, cluster: &Testbed, instance: u16, name: &str) -> Option<Session> {
    let session = Session::attach(runtime, cluster.deployment(), Some(NodeId(instance)));
    let mut session = session.await.ok()?;
    session.open(name.to_owned()).await.ok()?;
    Some(session)
}
