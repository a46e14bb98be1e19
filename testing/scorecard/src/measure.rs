//! One run of one case on one binary.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use clap::Parser;
use conclave_bench::Report;
use serde::Serialize;

use crate::Options;
use crate::cases::Case;
use crate::cluster::{Cluster, Counters, Process};
use crate::disturbance::Disturbance;
use crate::postgres::Postgres;

/// PostgreSQL has no pages or routes to settle, and is at its fastest while its tables are young.
const POSTGRES_WARMUP: Duration = Duration::from_secs(1);

/// Costs are for each transfer that was settled while the rate was held. PostgreSQL's are not measured.
#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct Figures {
    pub settled_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub longest_ms: f64,
    /// The processor time of the busiest instance. `None` if the case moves the hub.
    pub hub_microseconds: Option<f64>,
    /// That of all instances and disk servers. `None` likewise.
    pub cluster_microseconds: Option<f64>,
    /// Reads and writes, of all copies, with the redo.
    pub disk_ios: Option<f64>,
    pub disk_bytes: Option<f64>,
    /// The most that any instance has had resident, while loading too.
    pub peak_memory_bytes: Option<u64>,
    pub load_seconds: Option<f64>,
    /// Attempts that had no effect, and were made again.
    pub retried: u64,
    pub evictions: usize,
    pub remark: Option<String>,
}

/// Leaves the bench's results, its chart and the processes' logs under `name` among the results.
pub(crate) fn measure(
    options: &Options,
    case: &Case,
    program: &Path,
    name: &str,
) -> Result<Figures> {
    let bench = bench_options(options, case, name)?;
    let cluster = Cluster::start(options, program, case.cache)?;
    let target = cluster.target()?;

    let (announce_start, started) = mpsc::channel();
    let (report, observed) = thread::scope(|scope| {
        let (cluster, hold) = (&cluster, case.hold(options));
        let observer = scope.spawn(move || {
            started.recv().context("the traffic never began")?;
            sleep(case.warmup);
            observe(cluster, case.disturbance, Instant::now() + hold)
        });
        let on_start = move || announce_start.send(()).unwrap_or_default();
        let report = conclave_bench::measure(bench.clone(), target, on_start);
        (report, observer.join().expect("the observer does not panic"))
    });
    cluster.keep_logs(&options.results.join(name))?;
    let report = report?;
    let seen = seen_by_clients(&report, &bench)?;
    Ok(with_costs(seen, case, &report, observed?))
}

/// The same on PostgreSQL, whose costs are not measured.
pub(crate) fn measure_postgres(
    options: &Options,
    case: &Case,
    postgres: &Postgres,
    connections: u32,
    name: &str,
) -> Result<Figures> {
    let bench = conclave_bench::Options {
        connections,
        warmup: POSTGRES_WARMUP,
        ..bench_options(options, case, name)?
    };
    std::fs::create_dir_all(options.results.join(name))?;
    let server = postgres.open(options, connections)?;
    seen_by_clients(&conclave_bench::measure(bench.clone(), server.target.clone(), || ())?, &bench)
}

/// Saves the report, and fails if it is void.
fn seen_by_clients(report: &Report, bench: &conclave_bench::Options) -> Result<Figures> {
    report.save(bench)?;
    if let Some(problem) = report.problems().next() {
        bail!("{problem}");
    }
    let run = report.run.as_ref().expect("every case has a run");
    Ok(Figures {
        settled_per_second: run.settled_per_second,
        p50_ms: run.latency.p50_ms,
        p99_ms: run.latency.p99_ms,
        p999_ms: run.latency.p999_ms,
        longest_ms: run.latency.max_ms,
        load_seconds: report.load_seconds,
        retried: run.counts.retried,
        ..Figures::default()
    })
}

pub(crate) fn bench_options(
    options: &Options,
    case: &Case,
    name: &str,
) -> Result<conclave_bench::Options> {
    #[derive(Parser)]
    #[command(no_binary_name = true)]
    struct Bench {
        #[command(flatten)]
        options: conclave_bench::Options,
    }
    let place = options.results.join(name);
    Ok(conclave_bench::Options {
        ledger: case.ledger.map(|file| options.repository.join("workload/ledgers").join(file)),
        json: Some(place.join("bench.json")),
        chart: Some(place.join("chart.svg")),
        ..Bench::try_parse_from(case.flags(options).split_whitespace())?.options
    })
}

/// What was seen from outside while the rate was held.
struct Observed {
    before: Meters,
    after: Meters,
    remark: Option<String>,
}

fn observe(cluster: &Cluster, disturbance: Option<Disturbance>, end: Instant) -> Result<Observed> {
    let before = Meters::read(cluster)?;
    let remark = disturbance.map_or(Ok(None), |it| it.inflict(cluster, end))?;
    sleep(end.saturating_duration_since(Instant::now()));
    Ok(Observed { before, after: Meters::read(cluster)?, remark })
}

/// What the processes have used since they started.
struct Meters {
    instances: BTreeMap<Process, Duration>,
    disk_servers: BTreeMap<Process, Duration>,
    disks: Vec<Counters>,
    peak_memory: u64,
    evictions: usize,
}

impl Meters {
    fn read(cluster: &Cluster) -> Result<Self> {
        let status = cluster.status()?;
        let instances = || status.instances.iter().filter_map(|instance| instance.pid);
        let timed = |process: Process| Some((process, process.processor_time()?));
        let disks = status.disks.iter().map(|disk| disk.counters);
        Ok(Self {
            instances: instances().filter_map(timed).collect(),
            disk_servers: status.disks.iter().filter_map(|disk| timed(disk.pid?)).collect(),
            disks: disks.collect::<Option<_>>().context("a disk does not answer")?,
            peak_memory: instances().filter_map(Process::peak_memory).max().unwrap_or(0),
            evictions: status.history.iter().filter(|epoch| epoch.evicts).count(),
        })
    }

    fn of_all_disks(&self, count: fn(&Counters) -> u64) -> f64 {
        self.disks.iter().map(count).sum::<u64>() as f64
    }
}

fn with_costs(seen: Figures, case: &Case, report: &Report, observed: Observed) -> Figures {
    let Observed { before, after, remark } = observed;
    let run = report.run.as_ref().expect("every case has a run");
    let transfers = run.counts.settled.max(1) as f64;
    let instances = microseconds_used(&before.instances, &after.instances);
    let disk_servers = microseconds_used(&before.disk_servers, &after.disk_servers);
    let has_one_hub = !case.disturbance.is_some_and(Disturbance::moves_the_hub);
    let cost = |microseconds: f64| has_one_hub.then_some(microseconds / transfers);
    let disk_cost = |count| (after.of_all_disks(count) - before.of_all_disks(count)) / transfers;
    Figures {
        hub_microseconds: cost(instances.iter().copied().fold(0.0, f64::max)),
        cluster_microseconds: cost(instances.iter().chain(&disk_servers).sum()),
        disk_ios: Some(disk_cost(|disk| disk.reads + disk.writes)),
        disk_bytes: Some(disk_cost(|disk| disk.bytes_read + disk.bytes_written)),
        peak_memory_bytes: Some(after.peak_memory),
        evictions: after.evictions,
        remark,
        ..seen
    }
}

/// By each process that was running at both times.
fn microseconds_used(
    before: &BTreeMap<Process, Duration>,
    after: &BTreeMap<Process, Duration>,
) -> Vec<f64> {
    let used = after.iter().filter_map(|(process, time)| time.checked_sub(*before.get(process)?));
    used.map(|time| time.as_micros() as f64).collect()
}
