//! The customer's three scenarios. In each, `conclave bench` settles payments on 8 instances and 24
//! disks and verifies its books, while the audit's own clients work beside it at a gentle pace.

mod apart;
mod long_pause;
pub mod quarantine;
mod saturation;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use conclave_instance::Directory;
use conclave_instance::config::Layout;
use conclave_testbed::{Options, Process, Testbed};
use humantime::parse_duration;

use self::apart::{Part, Timetable};
use crate::stage::{Stage, perform, perform_on};
use crate::{Claim, Load, MIB, Verdict};

const INSTANCES: u16 = 8;

/// From the start of the load until anything else is done.
const UNDER_WAY: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, clap::Args)]
pub struct Scenario {
    /// 1: saturated disks evict nobody. 2: a 200 GB file is extended and truncated under its
    /// writers. 3: the hub pauses for 20 s, with 30% of the locks and 2 GB of redo
    #[arg(value_parser = clap::value_parser!(u8).range(1..=3))]
    number: u8,
    /// Payments offered each second
    #[arg(long, default_value_t = 10_000)]
    rate: u32,
    #[arg(long, default_value_t = 1_000_000)]
    accounts: u32,
    /// How long scenario 1 lasts
    #[arg(long, default_value = "30m", value_parser = parse_duration)]
    duration: Duration,
    /// Leave the schema alone. Each change of it needs every instance, so only then is there work
    /// that needs nothing of a paused one
    #[arg(long)]
    steady_schema: bool,
    /// In scenario 1, also hold every heartbeat to the vote disks up for 5 s, and kill the hub behind
    /// them. All traffic then passes through relays, which takes more processors
    #[arg(long, conflicts_with = "dir")]
    late_heartbeats: bool,
    /// For a busy machine: excuse waits beyond their bounds, and refusals and evictions without a fault
    #[arg(long)]
    lenient: bool,
    /// On separate machines: this one's copy of the cluster's directory
    #[arg(long)]
    dir: Option<PathBuf>,
    /// On separate machines: the Unix time at which the load begins, the same for all
    #[arg(long, value_name = "SECONDS", requires = "dir")]
    start_at: Option<u64>,
    /// On separate machines: what this one does
    #[command(subcommand)]
    part: Option<Part>,
}

fn assert_shape(cluster: &Testbed, wanted: &Options) {
    let config = &cluster.deployment().config;
    let Options { instances, disks, cache, redo, .. } = *wanted;
    assert!(
        (config.instances.len(), config.disks.len()) == (instances.into(), disks.into())
            && config.instances.iter().all(|it| (it.cache.0, it.redo.0) == (cache, redo))
            && config.tuning == wanted.tuning,
        "the cluster's directory must be made by this scenario's `init`"
    );
}

impl Scenario {
    /// Plays the scenario, or this machine's part in it. `announce` says whether a verdict passes.
    pub fn run(&self, program: &Path, announce: impl Fn(&Verdict) -> bool) -> Result<bool> {
        let load = Load {
            clients: 4,
            thinking: Duration::from_millis(50),
            changes_schema: !self.steady_schema,
            is_strict: !self.lenient,
            ..Load::default()
        };
        let Some(part) = self.part.clone() else {
            ensure!(self.dir.is_none(), "with --dir, name this machine's part");
            return Ok(announce(&perform(program, self.cluster(), load, |it| self.play(it))));
        };
        let directory = Directory::new(self.dir.as_ref().context("a part needs --dir")?);
        let is_timed = self.start_at.is_some() || matches!(part, Part::Init { .. });
        ensure!(is_timed, "this part needs --start-at");
        match part {
            Part::Init { instance_hosts, disk_hosts, port } => {
                let layout = Layout { instance_hosts, disk_hosts, port, ..Layout::default() };
                apart::init(&directory, &self.cluster(), layout)?;
                std::process::exit(0)
            }
            Part::Disk { id } => self.host(program, directory, Process::Disk(id)),
            Part::Instance { id } => self.host(program, directory, Process::Instance(id)),
            Part::Load { machines } => {
                Ok(self.share_load(&Testbed::attach(program, directory), machines))
            }
            Part::Judge => {
                let cluster = Testbed::attach(program, directory);
                assert_shape(&cluster, &self.cluster());
                apart::found(&cluster);
                Ok(announce(&perform_on(&cluster, false, load, |it| self.play(it))))
            }
        }
    }

    fn cluster(&self) -> Options {
        let cluster = Options {
            instances: INSTANCES,
            disks: 24,
            cache: 512 * MIB,
            redo: 256 * MIB,
            threads: None,
            ..Options::default()
        };
        match self.number {
            1 => Options { cuttable: self.late_heartbeats, ..cluster },
            2 => quarantine::cluster(cluster),
            _ => long_pause::cluster(cluster),
        }
    }

    fn play(&self, stage: &mut Stage) {
        let accounts = self.accounts.to_string();
        stage.cluster.succeed(["bench", "--steps", "load", "--accounts", &accounts]);
        match self.number {
            1 => saturation::play(stage, self),
            2 => quarantine::play(stage, self),
            _ => long_pause::play(stage, self),
        }
    }

    /// There is one only on separate machines.
    fn timetable(&self) -> Option<Timetable> {
        self.start_at.map(|unix_seconds| Timetable { unix_seconds })
    }

    /// Runs `play` while other machines make the load, which goes on for `duration`.
    fn beside_load(
        &self,
        stage: &mut Stage,
        timetable: Timetable,
        duration: Duration,
        play: impl FnOnce(&mut Stage),
    ) {
        timetable.expect_load(stage);
        timetable.wait_until(UNDER_WAY);
        let commits = stage.cluster.status().progress().commits;
        if commits < u64::from(self.rate / 4) {
            stage.crowd.object(Claim::Exercised, format!("the load is only {commits} a second"));
        }
        play(stage);
        if !timetable.wait_until(duration) {
            stage.crowd.object(Claim::Exercised, "the scenario outlasted its load");
        }
        stage
            .remarks
            .push("Each machine that made load gives its own verdict on the books.".into());
    }

    /// Runs `play` once the bench is under way. The bench goes on for `duration` in all.
    fn under_load(&self, stage: &mut Stage, duration: Duration, play: impl FnOnce(&mut Stage)) {
        if let Some(timetable) = self.timetable() {
            return self.beside_load(stage, timetable, duration, play);
        }
        let line = format!(
            "bench --steps run,verify --quiet --rate {} --duration {}s",
            self.rate,
            duration.as_secs()
        );
        let (cluster, began) = (stage.cluster, stage.crowd.now());
        let output = std::thread::scope(|scope| {
            let bench = scope.spawn(|| cluster.run(line.split(' '), &[]));
            std::thread::sleep(UNDER_WAY);
            play(stage);
            if stage.crowd.now() > began + duration {
                stage.crowd.object(Claim::Exercised, "the scenario outlasted its load");
            }
            bench.join().expect("the bench can be run")
        });
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        if !output.status.success() {
            stage.crowd.object(Claim::Books, "the bench failed: see below");
        }
        stage.remarks.push(text);
    }
}
