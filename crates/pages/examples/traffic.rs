//! The page layer alone, on real processes: transactions that each change a few random pages, at a
//! fixed rate, with a line of figures for each second. It can kill node 1 and start it again.
//!
//! ```text
//! cargo run --release -p conclave-pages --example traffic -- --rate 40000 --hub --kill-at 20
//! ```

use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use clap::Parser;
use conclave_cluster::Config;
use conclave_pages::testing::{Setup, Shape};
use conclave_pages::{Body, Error, Mode, PageId, Pages, Settings, record_size};
use conclave_runtime::{Instant, Runtime};
use conclave_types::{DiskId, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const PAGES_PER_TRANSACTION: usize = 5;
const CHANGE_BYTES: usize = 48;
const CONNECTIONS: u64 = 3000;

#[derive(Clone, Parser)]
struct Options {
    #[arg(long, default_value_t = 8)]
    nodes: u16,
    #[arg(long, default_value_t = 24)]
    disks: u16,
    #[arg(long, default_value_t = 4)]
    threads: usize,
    #[arg(long, default_value_t = 200_000)]
    pages: u64,
    #[arg(long, default_value_t = 1024)]
    cache_mib: u64,
    #[arg(long, default_value_t = 1024)]
    redo_target_mib: u64,
    /// Transactions a second, in all.
    #[arg(long, default_value_t = 40_000)]
    rate: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Two of each transaction's pages come from the first this many, if it is given.
    #[arg(long)]
    hot_pages: Option<u64>,
    /// Run everything on node 1, and once it is killed on node 2.
    #[arg(long)]
    hub: bool,
    #[arg(long)]
    kill_at: Option<u64>,
    #[arg(long)]
    restart_at: Option<u64>,
    /// What a child process is, and where the disks are.
    #[arg(long, hide = true, num_args = 3)]
    role: Vec<String>,
}

/// What one node did in one second.
#[derive(Default, Serialize, Deserialize)]
struct Second {
    latencies_us: Vec<u32>,
    /// Transfers, page reads, page writes and disk writes so far.
    counts: [u64; 4],
    redo_bytes: u64,
    peak_memory_kib: u64,
}

fn apply(body: &mut Body, change: &[u8]) {
    let offset = usize::from(change[0]) % 60 * CHANGE_BYTES;
    body[offset..][..change.len()].copy_from_slice(change);
}

impl Options {
    fn config(&self) -> Config {
        let mut config = Shape::new(self.nodes, self.disks).config();
        config.settings.disk = conclave_disk::Settings::sharing_a_device(self.disks.into());
        for (disk, entry) in &mut config.disks {
            entry.address = format!("127.77.0.1:{}", 7200 + disk.0);
        }
        for (node, addresses) in &mut config.nodes {
            addresses.mesh = format!("127.77.0.1:{}", 7000 + node.0);
            addresses.heartbeat = format!("127.77.0.1:{}", 7100 + node.0);
        }
        config
    }

    fn setup(&self) -> Setup {
        let mut pages = Settings { cache_bytes: self.cache_mib << 20, ..Settings::default() };
        pages.redo_target_bytes = Some(self.redo_target_mib << 20);
        pages.redo.capacity_bytes = (self.redo_target_mib << 20) * 3 / 2;
        Setup { storage: conclave_storage::Settings::default(), pages }
    }

    /// On each node that has traffic.
    fn connections(&self) -> u64 {
        CONNECTIONS / if self.hub { 1 } else { u64::from(self.nodes) }
    }

    /// How many nodes share the traffic in this second, if `node` is one of them.
    fn workers(&self, node: u16, second: u64) -> Option<u64> {
        let is_after_kill = self.kill_at.is_some_and(|at| second >= at);
        match (self.hub, is_after_kill) {
            (true, _) => (node == 1 + u16::from(is_after_kill)).then_some(1),
            (false, false) => Some(self.nodes.into()),
            (false, true) => (node != 1).then_some(u64::from(self.nodes) - 1),
        }
    }
}

async fn transact(pages: &Pages, mut ids: SmallVec<[PageId; 8]>, fill: u8) -> Result<(), Error> {
    ids.sort_unstable();
    ids.dedup();
    let wanted: SmallVec<[_; 8]> = ids.iter().map(|&page| (page, Mode::Exclusive)).collect();
    let mut claim = pages.claim(pages.age_now());
    let reservation = pages.reserve(record_size(ids.len(), ids.len() * CHANGE_BYTES)).await?;
    let position = loop {
        claim.acquire(&wanted).await?;
        let latches: Option<SmallVec<[_; 8]>> = ids.iter().map(|&page| pages.write(page)).collect();
        if let Some(mut latches) = latches {
            let mut record = pages.record(reservation);
            latches.iter_mut().for_each(|latch| record.change(latch, &[fill | 1; CHANGE_BYTES]));
            break record.commit(&mut latches);
        }
    };
    drop(claim);
    pages.durable(position).await
}

/// One connection: it sends on schedule, or as soon as it can if it is late.
async fn connection(pages: Pages, options: Options, start: Instant, done: Arc<Mutex<Vec<u32>>>) {
    let (runtime, node) = (pages.runtime(), pages.membership().me().node.0);
    let mut due = start;
    loop {
        let workers = options.workers(node, (due - start).as_secs());
        let gap = 1_000_000 * options.connections() * workers.unwrap_or(1) / options.rate;
        due += Duration::from_micros(runtime.random_in(0..2 * gap));
        runtime.sleep_until(due).await;
        if workers.is_some() {
            let among = |index| options.hot_pages.filter(|_| index < 2).unwrap_or(options.pages);
            let ids =
                (0..PAGES_PER_TRANSACTION).map(|index| PageId(runtime.random_in(0..among(index))));
            transact(&pages, ids.collect(), runtime.random() as u8).await.unwrap();
            done.lock().push((runtime.now() - due).as_micros() as u32);
        }
    }
}

async fn run_node(runtime: Runtime, options: Options, node: u16, is_idle: bool) {
    let membership =
        conclave_cluster::join(&runtime, &options.config(), NodeId(node)).await.unwrap();
    let pages = options.setup().open(&runtime, &membership, apply).await.unwrap();
    if is_idle {
        return std::future::pending().await;
    }
    pages.ensure_capacity(options.pages).await.unwrap();
    if let Some(workers) = options.workers(node, 0) {
        let mine =
            (0..options.pages).filter(|page| page % workers == (u64::from(node) - 1) % workers);
        for ids in mine.map(PageId).collect::<Vec<_>>().chunks(2000) {
            pages.acquire_blank(ids).await.unwrap();
            transact(&pages, ids.into(), 0).await.unwrap();
        }
        pages.checkpoint().await.unwrap();
    }
    println!("ready");
    let line = std::io::stdin().lines().next().unwrap().unwrap();
    let start = runtime.now()
        + Duration::from_micros(line.parse().unwrap()).saturating_sub(wall_clock(&runtime));

    let done = Arc::new(Mutex::new(Vec::new()));
    let has_traffic = !options.hub || node <= 2;
    for _ in (0..options.connections()).filter(|_| has_traffic) {
        runtime.spawn(connection(pages.clone(), options.clone(), start, done.clone()));
    }
    for second in 1.. {
        runtime.sleep_until(start + Duration::from_secs(second)).await;
        let it = pages.statistics();
        let counts = [it.transfers_in, it.pages_read, it.pages_written, it.disk_writes];
        let latencies_us = std::mem::take(&mut *done.lock());
        let second = Second {
            latencies_us,
            counts,
            redo_bytes: it.redo_bytes,
            peak_memory_kib: peak_memory_kib(),
        };
        println!("{}", serde_json::to_string(&second).unwrap());
    }
}

async fn run_disk(runtime: Runtime, options: Options, disk: DiskId, directory: PathBuf) {
    let config = options.config();
    let (listen, path) = (config.disks[&disk].address.clone(), directory.join(disk.to_string()));
    let own = conclave_disk::Config {
        disk,
        listen,
        path,
        capacity: (96 << 30) / u64::from(options.disks),
    };
    let server =
        conclave_disk::DiskServer::start(&runtime, &config.credentials, own, &config.settings.disk);
    let _server = server.await.unwrap();
    std::future::pending().await
}

fn peak_memory_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

fn wall_clock(runtime: &Runtime) -> Duration {
    runtime.wall_clock().duration_since(UNIX_EPOCH).unwrap()
}

struct Process {
    child: Child,
    output: std::io::Lines<BufReader<ChildStdout>>,
    counts: [u64; 4],
}

impl Process {
    fn start(kind: &str, number: u16, directory: &std::path::Path) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(std::env::args().skip(1))
            .args(["--role", kind, &number.to_string()])
            .arg(directory);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, output, counts: [0; 4] }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        drop((self.child.kill(), self.child.wait()));
    }
}

fn print_second(second: u64, nodes: &mut [Process]) {
    let mut all = Second::default();
    for node in nodes {
        let one: Second = serde_json::from_str(&node.output.next().unwrap().unwrap()).unwrap();
        all.latencies_us.extend(one.latencies_us);
        all.redo_bytes += one.redo_bytes;
        all.peak_memory_kib = all.peak_memory_kib.max(one.peak_memory_kib);
        (0..4).for_each(|index| all.counts[index] += one.counts[index] - node.counts[index]);
        node.counts = one.counts;
    }
    let Second { mut latencies_us, counts: [moved, read, written, writes], .. } = all;
    latencies_us.sort_unstable();
    let count = latencies_us.len();
    let ms = |index: usize| f64::from(latencies_us.get(index).copied().unwrap_or(0)) / 1000.0;
    let [median, p99, most] = [count / 2, count * 99 / 100, count.saturating_sub(1)].map(ms);
    println!(
        "{second:>3} {count:>8} {median:>7.1} {p99:>7.1} {most:>7.1} {moved:>8} {read:>7} {written:>7} {writes:>7} {:>8} {:>8}",
        all.redo_bytes >> 20,
        all.peak_memory_kib >> 10
    );
}

async fn direct(runtime: Runtime, options: Options) {
    let directory = tempfile::tempdir().unwrap();
    let start = |kind, number| Process::start(kind, number, directory.path());
    let _disks: Vec<_> = (1..=options.disks).map(|disk| start("disk", disk)).collect();
    let formatter = conclave_cluster::format(&runtime, &options.config()).await.unwrap();
    options.setup().format(&runtime, &formatter).await;
    formatter.finish_format().await.unwrap();

    let mut nodes: Vec<_> = (1..=options.nodes).map(|node| start("node", node)).collect();
    nodes.iter_mut().for_each(|node| assert_eq!(node.output.next().unwrap().unwrap(), "ready"));
    let begin = (wall_clock(&runtime) + Duration::from_millis(100)).as_micros();
    nodes.iter().for_each(|it| writeln!(it.child.stdin.as_ref().unwrap(), "{begin}").unwrap());

    println!(
        "  s  commits  p50 ms  p99 ms  max ms    moved    read written  writes redo MiB peak MiB"
    );
    let mut _restarted = None;
    for second in 1..=options.seconds {
        print_second(second, &mut nodes);
        if options.kill_at == Some(second) {
            nodes.remove(0);
        }
        if options.restart_at == Some(second) {
            _restarted = Some(start("idle", 1));
        }
    }
}

fn main() {
    let filter = tracing_subscriber::EnvFilter::from_env("CONCLAVE_LOG");
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(std::io::stderr)
        .init();
    let options = Options::parse();
    let result = match &options.role.clone()[..] {
        [kind, number, directory] if kind == "disk" => {
            let disk = DiskId(number.parse().unwrap());
            Runtime::run(1, |runtime| run_disk(runtime, options, disk, directory.into()))
        }
        [kind, number, _] => Runtime::run(options.threads, |runtime| {
            run_node(runtime, options, number.parse().unwrap(), kind == "idle")
        }),
        _ => Runtime::run(1, |runtime| direct(runtime, options)),
    };
    result.unwrap();
}
