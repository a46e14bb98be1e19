//! Measures how long a cluster of real processes takes to evict and fence a node, and to give up a
//! disk, and whether it evicts anyone wrongly while the machine is saturated.
//!
//! `cargo build --release && cargo run --release -p conclave --example eviction -- --help`
//!
//! This program joins as the last instance. Each time runs from a fault until this member is given
//! a view that reflects it, which is when every disk has been fenced.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Parser;
use conclave_cluster::{Membership, View};
use conclave_disk::{DataClient, Durability, Priority};
use conclave_runtime::{Runtime, Scope};
use conclave_testbed::{Options, Process, Testbed};
use conclave_types::{BLOCK_SIZE, DiskId, NodeId};

const INSTANCES: u16 = 8;

/// The end of each disk, which the empty database does not reach.
const SCRATCH_BLOCKS: u64 = 4096;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "target/release/conclave")]
    program: PathBuf,
    /// How often each fault is brought on.
    #[arg(long, default_value_t = 10)]
    rounds: u16,
    /// Random 4 KiB reads and writes to keep in flight on each disk.
    #[arg(long, default_value_t = 0)]
    depth: usize,
    /// Threads that do nothing but use the processors.
    #[arg(long, default_value_t = 0)]
    spinners: usize,
    /// Seconds to watch a cluster without faults first.
    #[arg(long, default_value_t = 10)]
    calm: u64,
    /// Also cut links, which sends all traffic through relays.
    #[arg(long)]
    cuts: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options =
        Options { instances: INSTANCES, disks: 24, cuttable: arguments.cuts, ..Options::default() };
    let cluster = Testbed::start(&arguments.program, options);
    cluster.stand_in_for(Process::Instance(INSTANCES));
    for _ in 0..arguments.spinners {
        std::thread::spawn(|| {
            loop {
                std::hint::spin_loop();
            }
        });
    }
    Runtime::run(4, async |runtime| {
        let config = cluster.deployment().cluster_config(&conclave_cluster::Settings::default());
        let member = conclave_cluster::join(&runtime, &config, NodeId(INSTANCES)).await?;
        let bench = Bench { runtime, cluster: &cluster, member, arguments };
        let (_load, operations) = bench.start_load();
        bench.watch_calm(&operations).await?;
        bench.measure_faults().await
    })?
}

struct Bench<'a> {
    runtime: Runtime,
    cluster: &'a Testbed,
    member: Membership,
    arguments: Arguments,
}

impl Bench<'_> {
    fn start_load(&self) -> (Scope, Arc<AtomicU64>) {
        let (scope, operations) = (self.runtime.scope(), Arc::new(AtomicU64::new(0)));
        let (view, member) = (self.member.view(), &self.member);
        for (disk, entry) in view.group() {
            let (endpoint, settings) = (view.endpoint(disk), &member.settings().disk);
            let (credentials, me) = (member.credentials(), member.me());
            let client =
                DataClient::new(&self.runtime, credentials, endpoint, me, entry.boot, settings);
            for _ in 0..self.arguments.depth {
                let (client, operations) = (client.clone(), operations.clone());
                scope.runtime().spawn(keep_busy(
                    scope.runtime(),
                    client,
                    entry.capacity,
                    operations,
                ));
            }
        }
        (scope, operations)
    }

    async fn watch_calm(&self, operations: &AtomicU64) -> Result<()> {
        let (epoch, began, used) =
            (self.member.view().epoch, Instant::now(), self.processor_time()?);
        let mut latencies = Vec::new();
        while began.elapsed().as_secs() < self.arguments.calm.max(1) {
            self.runtime.sleep(self.member.settings().beat_period).await;
            latencies.push(self.member.heartbeat_latency());
        }
        let seconds = began.elapsed().as_secs_f64();
        println!(
            "{seconds:.0} s without faults: {} new epochs, {:.0} data I/Os a second, {:.2} cores used \
             by the 31 other processes",
            self.member.view().epoch.0 - epoch.0,
            operations.load(Ordering::Relaxed) as f64 / seconds,
            (self.processor_time()? - used).as_secs_f64() / seconds,
        );
        summarise("heartbeat to a vote-disk majority", latencies);
        Ok(())
    }

    async fn measure_faults(&self) -> Result<()> {
        let cluster = self.cluster;
        let (kill, launch) = (|it| cluster.kill(it), |it| cluster.launch(it));
        let (pause, resume) = (|it| cluster.pause(it), |it| cluster.resume(it));
        let instance = |round: u16| Process::Instance(round % (INSTANCES - 1) + 1);
        self.measure("instance killed", instance, kill, launch).await?;
        self.measure("instance paused", instance, pause, resume).await?;
        if self.arguments.cuts {
            let from_peers = |it| cluster.partition(&[it], &cluster.instances());
            let from_votes = |it| cluster.partition(&[it], &cluster.vote_disks());
            self.measure("instance cut from its peers", instance, from_peers, |_| cluster.heal())
                .await?;
            self.measure("instance cut from the votes", instance, from_votes, |_| cluster.heal())
                .await?;
        }
        // This member holds up every resync, so the mirrors of a disk that has been out must stay.
        self.measure("vote disk killed", |_| cluster.vote_disks()[0], kill, launch).await?;
        self.measure("vote disk paused", |_| cluster.vote_disks()[0], pause, resume).await
    }

    async fn measure(
        &self,
        name: &str,
        victim: impl Fn(u16) -> Process,
        harm: impl Fn(Process),
        repair: impl Fn(Process),
    ) -> Result<()> {
        let (mut until_out, mut until_back) = (Vec::new(), Vec::new());
        for round in 0..self.arguments.rounds {
            let victim = victim(round);
            // Long enough for every node to be steady, and at a random point of the heartbeats.
            self.runtime.sleep(Duration::from_millis(self.runtime.random_in(2000..2200))).await;
            until_out.push(self.time(|| harm(victim), |view| !is_in(view, victim)).await?);
            until_back.push(self.time(|| repair(victim), |view| is_in(view, victim)).await?);
        }
        summarise(&format!("{name}, until out"), until_out);
        summarise(&format!("{name}, from repair until back"), until_back);
        Ok(())
    }

    async fn time(&self, act: impl FnOnce(), is_done: impl Fn(&View) -> bool) -> Result<Duration> {
        let (began, mut view) = (Instant::now(), self.member.view());
        act();
        while !is_done(&view) {
            view = self.member.view_after(view.epoch).await?;
        }
        Ok(began.elapsed())
    }

    /// The time that the other processes have spent on a processor, in all their threads.
    fn processor_time(&self) -> Result<Duration> {
        let processes = [self.cluster.instances(), self.cluster.disks()].concat();
        let mut nanos = 0;
        for pid in processes.into_iter().filter_map(|process| self.cluster.pid(process)) {
            for thread in std::fs::read_dir(format!("/proc/{pid}/task"))? {
                let figures = std::fs::read_to_string(thread?.path().join("schedstat"))?;
                nanos += figures.split(' ').next().context("an empty schedstat")?.parse::<u64>()?;
            }
        }
        Ok(Duration::from_nanos(nanos))
    }
}

fn is_in(view: &View, process: Process) -> bool {
    match process {
        Process::Instance(id) => view.member_on(NodeId(id)).is_some(),
        Process::Disk(id) => view.disks[&DiskId(id)].in_group(),
    }
}

async fn keep_busy(runtime: Runtime, client: DataClient, capacity: u64, count: Arc<AtomicU64>) {
    loop {
        let offset = capacity - runtime.random_in(1..SCRATCH_BLOCKS + 1) * BLOCK_SIZE as u64;
        let block = Bytes::from_static(&[1; BLOCK_SIZE]);
        let written = client.write(offset, block, Durability::Volatile, Priority::Background).await;
        if written.is_err() || client.read(offset, BLOCK_SIZE, Priority::Read).await.is_err() {
            return;
        }
        count.fetch_add(2, Ordering::Relaxed);
    }
}

fn summarise(name: &str, mut times: Vec<Duration>) {
    times.sort();
    let (Some(worst), count) = (times.last(), times.len()) else { return };
    let [median, worst] = [&times[count / 2], worst].map(|time| time.as_secs_f64() * 1000.0);
    println!("{name:<52} median {median:>7.1} ms, worst {worst:>7.1} ms of {count}");
}
