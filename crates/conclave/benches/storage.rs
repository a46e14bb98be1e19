//! The storage manager on 24 sparse disks that hold 12 TB of mirrored files.
//!
//! Run it with `cargo bench -p conclave --bench storage`. The disk servers are real processes. The
//! members live in this one, so that it can time their calls. About 2 GiB are really written.

#![expect(clippy::disallowed_methods, reason = "this measures real time")]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use conclave_cluster::{Config, DiskState, Membership};
use conclave_disk::{DataClient, Priority};
use conclave_runtime::{Runtime, Scope};
use conclave_storage::{DiskGroup, File, Options, Settings};
use conclave_testbed::{Process, Testbed};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};
use futures::future::join_all;

const BLOCK: u64 = BLOCK_SIZE as u64;
const GB: u64 = 1_000_000_000 / BLOCK * BLOCK;
const FILES: u64 = 12;
/// The files grow in turns by this much, which makes their maps long.
const GROWTH: u64 = 4 * GB;
const WRITTEN: u64 = 1 << 30;
const WRITERS: u64 = 8;
const READS_IN_FLIGHT: usize = 24 * 16;
const RUN: Duration = Duration::from_secs(3);

fn main() {
    let options = conclave_testbed::Options {
        instances: 4,
        disks: 24,
        disk_size: 1100 * GB,
        ..Default::default()
    };
    let testbed = Testbed::new(env!("CARGO_BIN_EXE_conclave"), options);
    testbed.disks().into_iter().for_each(|disk| testbed.launch(disk));
    let config = testbed.deployment().cluster_config(&Default::default());
    Runtime::run(8, async |runtime| {
        format(&runtime, &config).await;
        let control = Member::join(&runtime, &config, 1).await;
        fill(&control.open().await).await;

        let (member, memory) = (Member::join(&runtime, &config, 2).await, resident_mib());
        let start = Instant::now();
        let group = member.open().await;
        let maps = group.list().await.unwrap();
        let _files = join_all(maps.iter().map(|map| group.open_file(&map.name))).await;
        println!("open the group and every file: {:.0?}", start.elapsed());
        println!("memory for that: {} MiB", resident_mib().saturating_sub(memory));

        let file = group.open_file("written").await.unwrap();
        resize_beside_io(&runtime, &group, &file).await;
        compare_reads(&runtime, &group, &file, Member::join(&runtime, &config, 3).await).await;
        lose_a_disk(&runtime, &testbed, &member.membership, &file).await;
        take_over(control, &member, &group).await;
    })
    .unwrap();
}

struct Member {
    membership: Membership,
    scope: Scope,
}

impl Member {
    async fn join(runtime: &Runtime, config: &Config, node: u16) -> Self {
        let scope = runtime.scope();
        let joined = conclave_cluster::join(&scope.runtime(), config, NodeId(node)).await;
        Self { membership: joined.unwrap(), scope }
    }

    async fn open(&self) -> DiskGroup {
        DiskGroup::open(&self.scope.runtime(), &self.membership, Settings::default()).await.unwrap()
    }
}

async fn format(runtime: &Runtime, config: &Config) {
    let scope = runtime.scope();
    let membership = conclave_cluster::format(&scope.runtime(), config).await.unwrap();
    conclave_storage::format(&scope.runtime(), &membership, Settings::default()).await.unwrap();
    membership.finish_format().await.unwrap();
}

async fn fill(group: &DiskGroup) {
    let file = group.create("written", WRITTEN, Options::database()).await.unwrap();
    let data = Bytes::from(vec![1; 32 << 20]);
    for offset in (0..WRITTEN).step_by(data.len()) {
        file.write(offset, data.clone(), Priority::Background).await.unwrap();
    }
    let names = Vec::from_iter((0..FILES).map(|number| format!("file-{number}")));
    join_all(names.iter().map(|name| group.create(name, 0, Options::database()))).await;
    let (start, steps) = (Instant::now(), 1000 * GB / GROWTH);
    for step in 1..=steps {
        let extended = join_all(names.iter().map(|name| group.extend(name, step * GROWTH))).await;
        extended.into_iter().for_each(Result::unwrap);
    }
    println!("12 TB allocated by {} extensions: {:.1?}", steps * FILES, start.elapsed());
}

/// Extends and truncates a file by 200 GB, and notes what that does to I/O to another.
async fn resize_beside_io(runtime: &Runtime, group: &DiskGroup, file: &File) {
    let quiet = latencies_during(runtime, file, runtime.sleep(RUN)).await;
    let (mut extend, mut truncate) = (Vec::new(), Vec::new());
    let resize = async {
        let end = Instant::now() + RUN;
        while Instant::now() < end {
            extend.push(timed(group.extend("file-0", 1200 * GB)).await);
            truncate.push(timed(group.truncate("file-0", 1000 * GB)).await);
        }
    };
    let disturbed = latencies_during(runtime, file, resize).await;
    println!("extend by 200 GB: {}", describe(extend));
    println!("truncate by 200 GB: {}", describe(truncate));
    println!("a write and a read of another file, before: {}", describe(quiet));
    println!("a write and a read of another file, meanwhile: {}", describe(disturbed));
}

async fn latencies_during(runtime: &Runtime, file: &File, work: impl Future) -> Vec<Duration> {
    let stop = Arc::new(AtomicBool::new(false));
    // Each writer has blocks of its own, as the writers of a database file must.
    let probe = |writer: u64| {
        let (own, file, stop) = (runtime.clone(), file.clone(), stop.clone());
        runtime.spawn_owned(async move {
            let mut latencies = Vec::new();
            while !stop.load(Ordering::Relaxed) {
                let offset =
                    (own.random_in(0..WRITTEN / BLOCK / WRITERS) * WRITERS + writer) * BLOCK;
                let data = Bytes::from(vec![own.random() as u8; BLOCK_SIZE]);
                let write = timed(file.write(offset, data, Priority::Redo)).await;
                latencies.push(write + timed(file.read(offset, BLOCK_SIZE, Priority::Read)).await);
            }
            latencies
        })
    };
    let probes = Vec::from_iter((0..WRITERS).map(probe));
    work.await;
    stop.store(true, Ordering::Relaxed);
    join_all(probes).await.into_iter().flat_map(Result::unwrap).collect()
}

/// Reads the same blocks through the file and, as another member, straight from the disks.
async fn compare_reads(runtime: &Runtime, group: &DiskGroup, file: &File, raw: Member) {
    let (membership, view) = (&raw.membership, raw.membership.view());
    let connect = |(id, disk): (_, &conclave_cluster::Disk)| {
        let (credentials, settings) = (membership.credentials(), Default::default());
        DataClient::new(
            runtime,
            credentials,
            view.endpoint(id),
            membership.me(),
            disk.boot,
            &settings,
        )
    };
    let clients = Vec::from_iter(view.group().map(connect));
    let maps = group.list().await.unwrap();
    let extent_size = group.extent_size();
    let places: Arc<[(DataClient, u64)]> =
        (maps.iter().find(|map| map.name == file.name()).unwrap())
            .extents()
            .map(|copies| {
                let client = clients[usize::from(copies[0].disk.0) - 1].clone();
                (client, u64::from(copies[0].extent) * extent_size)
            })
            .collect();
    for _ in 0..3 {
        let raw = reads_per_second(runtime, places.clone(), move |places, offset| async move {
            let (client, start) = &places[(offset / extent_size) as usize];
            client.read(start + offset % extent_size, BLOCK_SIZE, Priority::Read).await.unwrap()
        });
        let raw = raw.await;
        let through_file = reads_per_second(runtime, file.clone(), |file, offset| async move {
            file.read(offset, BLOCK_SIZE, Priority::Read).await.unwrap()
        });
        let through_file = through_file.await;
        let percent = 100.0 * through_file / raw;
        println!("reads a second: raw {raw:.0}, of a file {through_file:.0} ({percent:.0}%)");
    }
    membership.leave().await;
    // A disk that is lost at the same moment as a member is compared wherever it was written in that epoch.
    runtime.sleep(RUN).await;
}

async fn reads_per_second<T, F>(
    runtime: &Runtime,
    source: T,
    read: impl Fn(T, u64) -> F + Copy + Send + 'static,
) -> f64
where
    T: Clone + Send + 'static,
    F: Future<Output = Bytes> + Send,
{
    let start = Instant::now();
    let reader = |_| {
        let (own, source) = (runtime.clone(), source.clone());
        runtime.spawn_owned(async move {
            let mut count = 0;
            while start.elapsed() < RUN {
                read(source.clone(), random_block(&own)).await;
                count += 1;
            }
            count
        })
    };
    let counts = join_all((0..READS_IN_FLIGHT).map(reader)).await;
    f64::from(counts.into_iter().map(Result::unwrap).sum::<u32>()) / start.elapsed().as_secs_f64()
}

/// Kills one disk and pauses another, each while the file is written, and brings them back.
async fn lose_a_disk(runtime: &Runtime, testbed: &Testbed, membership: &Membership, file: &File) {
    type Act = fn(&Testbed, Process);
    let faults: [(&str, u16, Act, Act); 2] = [
        ("killed", 10, Testbed::kill, Testbed::launch),
        ("paused", 11, Testbed::pause, Testbed::resume),
    ];
    for (fault, disk, harm, repair) in faults {
        let until = async |state| {
            let (start, mut view) = (Instant::now(), membership.view());
            while view.disks[&DiskId(disk)].state != state {
                view = membership.view_after(view.epoch).await.unwrap();
            }
            start.elapsed()
        };
        let outage = async {
            harm(testbed, Process::Disk(disk));
            print!("a {fault} disk: offline after {:.0?}", until(DiskState::Offline).await);
            runtime.sleep(RUN).await;
            repair(testbed, Process::Disk(disk));
            println!(", online {:.0?} after its return", until(DiskState::Online).await);
        };
        let latencies = latencies_during(runtime, file, outage).await;
        println!("a write and a read, meanwhile: {}", describe(latencies));
    }
    for offset in (0..WRITTEN).step_by(32 << 20) {
        let copies = file.read_copies(offset, 32 << 20, Priority::Read).await.unwrap();
        assert!(copies.agree(), "a resync missed something");
    }
}

async fn take_over(control: Member, successor: &Member, group: &DiskGroup) {
    let membership = &successor.membership;
    drop(control);
    let mut view = membership.view();
    while view.control != membership.me() {
        view = membership.view_after(view.epoch).await.unwrap();
    }
    let took = timed(group.create("after", BLOCK, Options::plain())).await;
    println!("from the control node's eviction until a file has been created: {took:.0?}");
}

fn random_block(runtime: &Runtime) -> u64 {
    runtime.random_in(0..WRITTEN / BLOCK) * BLOCK
}

async fn timed<T>(work: impl Future<Output = Result<T, conclave_storage::Error>>) -> Duration {
    let start = Instant::now();
    work.await.unwrap();
    start.elapsed()
}

fn describe(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [median, p99, most] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    format!("median {median:.1?}, p99 {p99:.1?}, most {most:.1?} of {}", times.len())
}

fn resident_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() / 1024
}
