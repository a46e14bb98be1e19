//! Measures group commit on real files: a whole cluster in one process, over loopback.
//!
//! ```text
//! cargo run --release -p conclave-redo --example commit -- NODES INTERVAL_MICROSECONDS LOAD...
//! ```
//!
//! Each LOAD is run in turn on every node: `rate:N` is N records a second whatever their latency,
//! and `clients:N` is N clients that each commit again as soon as they can. At the end, one node
//! leaves, and another seals and reads its log. The disks are files in `TMPDIR`.

#![expect(clippy::disallowed_methods, reason = "an even load needs finer sleeps than a runtime's")]

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_cluster::{Config, Membership};
use conclave_disk::DiskServer;
use conclave_redo::{Redo, Settings};
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;
use conclave_types::NodeId;
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;

const THREADS: usize = 8;
const DISKS: u16 = 8;
const RECORD: [u8; 300] = [7; 300];
const MEASURED: Duration = Duration::from_secs(3);

#[derive(Clone)]
struct Node {
    runtime: Runtime,
    membership: Membership,
    redo: Redo,
    latencies: Arc<Mutex<Vec<Duration>>>,
}

fn free_address() -> String {
    std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string()
}

async fn start_disks(runtime: &Runtime, nodes: u16, directory: &Path) -> (Config, Vec<DiskServer>) {
    let mut config = Shape::new(nodes, DISKS).config();
    let mut servers = Vec::new();
    for (&disk, entry) in &mut config.disks {
        entry.address = free_address();
        let (listen, path) = (entry.address.clone(), directory.join(disk.to_string()));
        let own = conclave_disk::Config { disk, listen, path, capacity: 4 << 30 };
        let thread = runtime.dedicated("disk");
        servers.push(
            DiskServer::start(&thread, &config.credentials, own, &config.settings.disk)
                .await
                .unwrap(),
        );
    }
    for addresses in config.nodes.values_mut() {
        (addresses.mesh, addresses.heartbeat) = (free_address(), free_address());
    }
    let formatter = conclave_cluster::format(runtime, &config).await.unwrap();
    conclave_storage::format(runtime, &formatter, Default::default()).await.unwrap();
    formatter.finish_format().await.unwrap();
    (config, servers)
}

impl Node {
    async fn start(runtime: Runtime, config: &Config, node: NodeId, settings: Settings) -> Self {
        let membership = conclave_cluster::join(&runtime, config, node).await.unwrap();
        let group = DiskGroup::open(&runtime, &membership, Default::default()).await.unwrap();
        let redo = Redo::open(runtime.clone(), membership.clone(), group, settings).await.unwrap();
        let log = redo.clone();
        runtime.spawn(async move {
            while log.wait_for_pressure(0.9).await.is_ok() && log.cut(log.end()).await.is_ok() {}
        });
        Self { runtime, membership, redo, latencies: Arc::default() }
    }

    async fn commit(&self) {
        let start = self.runtime.now();
        let position = self.redo.append(self.redo.reserve(RECORD.len()).await.unwrap(), &RECORD);
        self.redo.durable(position).await.unwrap();
        self.latencies.lock().push(self.runtime.now() - start);
    }

    async fn run_clients(&self, count: u64) {
        let end = self.runtime.now() + MEASURED;
        let client = |node: Self| async move {
            while node.runtime.now() < end {
                node.commit().await;
            }
        };
        join_all((0..count).map(|_| self.runtime.spawn_owned(client(self.clone())))).await;
    }

    async fn run_rate(&self, per_second: u64) {
        let (node, start) = (self.clone(), self.runtime.now());
        let generate = async move {
            for number in 0..per_second * MEASURED.as_secs() {
                let due = start + Duration::from_nanos(number * 1_000_000_000 / per_second);
                std::thread::sleep(due - node.runtime.now());
                let own = node.clone();
                node.runtime.spawn(async move { own.commit().await });
            }
        };
        self.runtime.dedicated("load").spawn_owned(generate).await.unwrap();
        self.runtime.sleep(Duration::from_millis(20)).await;
        self.redo.durable(self.redo.end()).await.unwrap();
    }
}

async fn measure(nodes: &[Node], load: &str) {
    let totals = || {
        let totals = nodes.iter().map(|node| (node.redo.usage().writes, node.redo.end().0));
        totals.fold((0, 0), |sum, one| (sum.0 + one.0, sum.1 + one.1))
    };
    let before = totals();
    match load.split_once(':').map(|(kind, number)| (kind, number.parse())) {
        Some(("rate", Ok(rate))) => join_all(nodes.iter().map(|node| node.run_rate(rate))).await,
        Some(("clients", Ok(count))) => {
            join_all(nodes.iter().map(|node| node.run_clients(count))).await
        }
        _ => return eprintln!("{load} is neither rate:N nor clients:N"),
    };
    let (writes, bytes) = (totals().0 - before.0, totals().1 - before.1);
    let mut latencies: Vec<_> =
        nodes.iter().flat_map(|node| std::mem::take(&mut *node.latencies.lock())).collect();
    latencies.sort_unstable();
    let (count, seconds) = (latencies.len(), MEASURED.as_secs());
    println!(
        "{load:<13} {:>7} records/s {:>6} writes/s {:>5} ring bytes each  p50 {:>7.1?}  p99 {:>7.1?}",
        count as u64 / seconds,
        writes / seconds,
        bytes / count as u64,
        latencies[count / 2],
        latencies[count * 99 / 100],
    );
}

async fn measure_recovery(survivor: &Node, leaver: &Node) {
    let runtime = &survivor.runtime;
    leaver.membership.leave().await;
    while survivor.membership.view().contains(leaver.membership.me()) {
        runtime.sleep(Duration::from_millis(1)).await;
    }
    let start = runtime.now();
    let span = survivor.redo.sealed_logs().await.unwrap()[0];
    let sealed = runtime.now();
    let reads = span.chunks(1 << 20).map(|chunk| {
        let redo = survivor.redo.clone();
        runtime.spawn_owned(async move { redo.read(chunk).await.unwrap().iter().len() })
    });
    let records: usize = stream::iter(reads)
        .buffer_unordered(16)
        .map(Result::unwrap)
        .collect::<Vec<_>>()
        .await
        .iter()
        .sum();
    let (mebibytes, reading) = (span.bytes() >> 20, runtime.now() - sealed);
    println!(
        "sealed in {:.1?}; {records} records in {mebibytes} MiB read in {reading:.1?}",
        sealed - start
    );
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [count, interval, loads @ ..] = &arguments[..] else {
        return eprintln!("usage: commit NODES INTERVAL_MICROSECONDS rate:N|clients:N...");
    };
    let (count, write_interval) =
        (count.parse::<u16>().unwrap(), Duration::from_micros(interval.parse().unwrap()));
    let settings = Settings { write_interval, ..Settings::default() };
    let directory = tempfile::tempdir().unwrap();
    let run = async |runtime: Runtime| {
        let (config, _servers) = start_disks(&runtime, count + 1, directory.path()).await;
        let start = |&node| Node::start(runtime.clone(), &config, node, settings.clone());
        let nodes = join_all(config.nodes.keys().map(start)).await;
        let (idle, busy) = nodes.split_first().expect("there are nodes");
        for load in loads {
            measure(busy, load).await;
        }
        measure_recovery(idle, &busy[busy.len() - 1]).await;
    };
    Runtime::run(THREADS, run).unwrap();
}
