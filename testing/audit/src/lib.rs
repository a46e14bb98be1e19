//! The audit: clients write down all that they send and get back while real processes fail under
//! load, and a judge checks that record against each [`Claim`]. It was written from the promises
//! alone, by someone who wrote none of the system, and it sees the data only as any client does.
//!
//! | module | idea |
//! |---|---|
//! | `claims` | what is promised |
//! | `clients`, `session`, `patience`, `record`, `deeds`, `errands` | the work, and what is written down about it |
//! | `faults`, `draws`, `stage`, [`scenarios`] | what is done to the cluster meanwhile |
//! | `judge` | what the record proves |
//!
//! # Invariants
//!
//! 1. **A finding is a proof.** A request's recorded span covers its real one, on a single clock, and
//!    one of unknown outcome may or may not have taken effect. So a slow machine cannot make an
//!    answer look wrong. Only giving up, after 45 s for an answer or 90 s for a recovery, is timed,
//!    and a machine so slow that it evicts an instance spoils an operation that was to have no failure.
//!    A [strict](Load::is_strict) run also holds the cluster to its bounds, and needs an idle machine.
//! 2. **Every write can be told from every other,** even from another attempt at the same payment.
//!    What is in the database at the end therefore shows exactly which requests took effect.
//! 3. **Doing nothing does not pass.** Every instance must settle payments before and after each
//!    fault, the survivors during it, and every kind of transaction must commit in every form. Each
//!    fault waits for its round's [`Placement`], and the processes' probes must show that one which is
//!    aimed at a rare path took it. Only a program built with `planted-bugs` tells of its probes.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

mod claims;
mod clients;
mod deeds;
mod draws;
mod errands;
mod faults;
mod judge;
mod patience;
mod record;
pub mod scenarios;
mod session;
mod stage;

use std::collections::BTreeSet;
use std::fmt;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use conclave_bench::Target;
use conclave_instance::admin::Session;
use conclave_instance::config::{ByteSize, Tuning};
use conclave_instance::{Deployment, Directory};
use conclave_runtime::{Bug, Runtime};
use conclave_testbed::Options;

pub use self::claims::{Claim, Findings};
use self::clients::Crowd;
pub use self::clients::Load;
use self::deeds::JOB_KINDS;
pub use self::errands::Trade;
pub use self::faults::Fault;
use self::faults::{CHECKPOINT_SECONDS, MIGRATING};
use self::judge::Faults;
pub use self::judge::stalls::LongestWaits;
use self::judge::stalls::Stalls;
use self::record::Record;
use self::stage::any;

const MIB: u64 = 1 << 20;

/// Where the cold rows are worked on when the faults come. Hot ones are always at their homes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Placement {
    /// Caches are small, and pages move between them
    Spread,
    /// The hub holds everything, and its standby is ready
    OnHub,
    /// The hot tables have several homes, and move among them
    Homes,
    /// The ledger has tenants, whose ranges of keys have several homes
    Ranges,
}

/// Some faults, one after another, on a new cluster of this machine.
#[derive(Clone, Debug)]
pub struct Round {
    pub faults: Vec<Fault>,
    /// At least four.
    pub instances: u16,
    pub placement: Placement,
    /// Of each instance, in bytes. Otherwise the placement decides.
    pub cache: Option<u64>,
    pub load: Load,
    /// For showing that the audit can fail. The program must have been built with them.
    pub bugs: Vec<Bug>,
    /// Fixes the choices of the faults.
    pub seed: u64,
    /// Whether `disks sync` is run on the instances' hosts after each change of disks.
    pub syncs_hosts: bool,
    /// What a rolling upgrade installs, if not the same program again.
    pub successor: Option<PathBuf>,
}

impl Round {
    pub fn new(faults: &[Fault]) -> Self {
        Self {
            faults: faults.to_vec(),
            instances: 4,
            placement: Placement::Spread,
            cache: None,
            load: Load::default(),
            bugs: Vec::new(),
            seed: 0,
            syncs_hosts: false,
            successor: None,
        }
    }

    pub fn run(&self, program: &Path) -> Verdict {
        let load = self.load();
        stage::perform(program, self.cluster(), load, |stage| {
            stage.remarks.push(format!("The faults were drawn from seed {}.", self.seed));
            for (position, fault) in self.faults.iter().enumerate() {
                draws::begin(self.seed, position);
                // The last fault may have moved a vote, and the next aims by the configuration.
                stage.cluster.run(["disks", "sync"], &[]);
                stage.await_placement(self.placement);
                if position == 0 {
                    stage.bring_on_flushes_side_by_side();
                }
                stage.episode(&fault.name(), |stage| fault.inflict(stage));
                if self.syncs_hosts && Fault::RESHAPING.contains(fault) {
                    stage.cluster.sync_hosts();
                }
            }
            for count in (1..=JOB_KINDS).filter(|_| load.back_office) {
                let is_done = || (stage.crowd.jobs_done() >= count).then_some(());
                stage.cluster.await_until(&format!("{count} large jobs are done"), is_done);
            }
            // A round that was mostly an outage has not yet written enough for a compaction.
            for step in ["flush: trimmed", "compaction: merged"] {
                let is_reached = || stage.cluster.trail().contains(&step.into()).then_some(());
                stage.cluster.await_until(&format!("a process reaches {step:?}"), is_reached);
            }
            let paths = BTreeSet::from_iter(stage.cluster.trail());
            if !paths.contains("sql: an interactive transaction moved to the hub") {
                stage.crowd.object(Claim::Exercised, "no interactive transaction ran on the hub");
            }
            // They pile up behind a hub that is paused, whereas a kill may find none there.
            let strikes_hub =
                self.placement == Placement::OnHub && self.has_any(&[Fault::PauseHub]);
            if strikes_hub && !paths.contains("sql: an open transaction lost its hub") {
                stage.crowd.object(Claim::Exercised, "no open transaction lost its hub");
            }
            if !paths.contains("sql: a hub went on with a chain") {
                stage.crowd.object(Claim::Exercised, "no calls of a pipeline were chained");
            }
            if load.has_tenants && !paths.contains(stage::SIDE_BY_SIDE) {
                stage.crowd.object(Claim::Exercised, "no homes flushed a table side by side");
            }
            let loads = load.trades.contains(&Trade::Loads);
            if loads && !paths.contains("transaction: patches were listed") {
                stage.crowd.object(Claim::Exercised, "no load was sorted where it arrived");
            }
            let cut_chains =
                stage.cluster.trail().iter().filter(|it| it.starts_with("sql: a hub died")).count();
            stage.remarks.push(format!(
                "{:?} work took {} rare paths. At least {cut_chains} chains lost their hub.",
                self.placement,
                paths.len()
            ));
        })
    }

    fn has_any(&self, faults: &[Fault]) -> bool {
        self.faults.iter().any(|fault| faults.contains(fault))
    }

    /// With the work that the faults are aimed at.
    fn load(&self) -> Load {
        let mut trades = BTreeSet::from_iter(self.load.trades.iter().copied());
        trades.extend(MIGRATING.into_iter().filter(|_| self.has_any(Fault::OF_MIGRATIONS)));
        let back_office = self.load.back_office || self.has_any(Fault::OF_THE_OFFICE);
        Load {
            back_office,
            has_tenants: self.placement == Placement::Ranges,
            trades: Vec::from_iter(trades).leak(),
            ..self.load
        }
    }

    /// The seed of a round of storms also chooses how few the disks are, and how soon the logs are cut.
    fn cluster(&self) -> Options {
        let mut options = self.usual_cluster();
        if self.faults.iter().all(|fault| Fault::STORMS.contains(fault)) {
            draws::begin(self.seed, self.faults.len());
            let mut shapes = vec![(6, u16::MAX), (6, 4), (4, 3)];
            // With two groups, most changes of disks are refused for the sake of the votes.
            shapes.extend((!self.has_any(&[Fault::StormInMove])).then_some((4, 2)));
            (options.disks, options.failure_groups) = any(&shapes);
            options.redo = any(&[16, 64]) * MIB;
            options.tuning.checkpoint_interval_seconds = any(&[None, Some(CHECKPOINT_SECONDS)]);
            let Options { disks, failure_groups, redo, ref tuning, .. } = options;
            eprintln!(
                "{disks} disks in {} groups, {} MiB of redo, checkpoints after {:?} s",
                failure_groups.min(disks),
                redo / MIB,
                tuning.checkpoint_interval_seconds
            );
        }
        options
    }

    /// Small caches and frequent checkpoints mean that faults find pages on
    /// their way to and from the disks, and logs being cut. Before-images spill early, and rows
    /// are flushed and compacted all the time.
    fn usual_cluster(&self) -> Options {
        let has = |fault| self.faults.contains(&fault);
        let (disks, failure_groups) = if has(Fault::OldVoteMajority) {
            (4, 3)
        } else if has(Fault::LoseSite) {
            // Each site needs spare disks for the other's two votes.
            (8, u16::MAX)
        } else if has(Fault::LoseDisksInTurn) {
            // Five must be left for the votes.
            (7, u16::MAX)
        } else if self.has_any(Fault::OF_A_MACHINE) {
            (4, 2)
        } else if self.has_any(Fault::OF_A_GROUP) {
            (6, 4)
        } else {
            (6, u16::MAX)
        };
        // Several trades keep the pages moving. The hub would gather them for minutes, and leave no home to strike.
        let keeps_homes = self.placement == Placement::Ranges
            || self.placement == Placement::Homes && self.load.trades.len() > 1;
        Options {
            instances: self.instances,
            disks,
            failure_groups,
            has_sites: self.has_any(Fault::OF_A_SITE),
            cache: self
                .cache
                .unwrap_or(if self.placement == Placement::Spread { 16 } else { 512 } * MIB),
            redo: if has(Fault::FullLog) { 8 * MIB } else { 64 * MIB },
            tuning: Tuning {
                redo_target: Some(ByteSize(48 * MIB)),
                snapshot_memory: Some(ByteSize(2 * MIB)),
                always_spread: Some(self.placement == Placement::Spread),
                split_rate: Some(
                    matches!(self.placement, Placement::Homes | Placement::Ranges).into(),
                ),
                always_divide: keeps_homes.then_some(true),
                delta: Some(ByteSize(MIB / 4)),
                move_votes_after_seconds: self
                    .has_any(Fault::OF_A_SITE)
                    .then_some(faults::VOTE_PATIENCE_SECONDS),
                move_copies_after_seconds: has(Fault::LoseDisksInTurn).then_some(12),
                checkpoint_interval_seconds: self
                    .has_any(&[Fault::OF_A_LONE_COPY, Fault::OF_A_SLOW_PAIR].concat())
                    .then_some(CHECKPOINT_SECONDS),
                ..Tuning::default()
            },
            threads: Some(3),
            cuttable: true,
            traps: [
                Fault::KillWhileSealing,
                Fault::FullLog,
                Fault::DeadlockedHub,
                Fault::KillWhileFlushing,
                Fault::KillWhileCompacting,
                Fault::KillInLargeWork,
            ]
            .into_iter()
            .any(has),
            false_clocks: has(Fault::ClockJumps),
            bugs: self.bugs.clone(),
            successor: self.successor.clone(),
            ..Options::default()
        }
    }
}

/// The arguments of `conclave-audit` that repeat it.
impl fmt::Display for Round {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { faults, instances, placement, cache, load, bugs, seed, .. } = self;
        let (faults, placement) = (names(faults), names(&[*placement]));
        write!(formatter, "faults {faults} --placement {placement} --seed {seed}")?;
        write!(formatter, " --instances {instances} --clients {}", load.clients)?;
        write!(formatter, " --thinking {}us", load.thinking.as_micros())?;
        let flags = [
            cache.map(|bytes| format!("cache {}", bytes / MIB)),
            (!load.is_strict).then(|| "lenient".into()),
            self.syncs_hosts.then(|| "sync-hosts".into()),
            self.successor.as_ref().map(|path| format!("upgrade-to {}", path.display())),
            load.back_office.then(|| "back-office".into()),
            load.asks_outcomes.then(|| "asks-outcomes".into()),
            (load.history > 0).then(|| format!("history {}", load.history)),
            (!load.trades.is_empty()).then(|| format!("trades {}", names(load.trades))),
        ];
        let bugs = bugs.iter().map(|bug| format!("bug {}", bug.0));
        flags.into_iter().flatten().chain(bugs).try_for_each(|flag| write!(formatter, " --{flag}"))
    }
}

/// As a list on the command line has them.
fn names(values: &[impl clap::ValueEnum]) -> String {
    let values = values.iter().filter_map(|it| it.to_possible_value());
    Vec::from_iter(values.map(|it| it.get_name().to_owned())).join(",")
}

/// Drives a cluster that is already running, while someone else makes the faults, and judges it.
/// It replaces the tables whose names begin with `audit_`. The record of a failure goes to `evidence`.
pub fn observe(
    (target, deployment): (Target, Option<Deployment>),
    load: Load,
    (duration, checks): (Duration, bool),
    evidence: &Path,
) -> Result<Verdict> {
    let instances = 1..=target.hosts.len() as u16;
    let crowd = Crowd::prepare(target, deployment.clone(), load)?;
    let end = crowd.now() + duration;
    eprintln!("The clients are at work. Payments settled so far, by each instance:");
    crowd.work(|| {
        while let Some(left) = end.checked_sub(crowd.now()) {
            std::thread::sleep(left.min(Duration::from_secs(5)));
            let settled = Vec::from_iter(instances.clone().map(|id| crowd.settled_by(id)));
            eprintln!("{:7.1} s  {settled:?}", crowd.now().as_secs_f64());
        }
    });
    let mut record = crowd.finish();
    if let Some(deployment) = deployment.as_ref().filter(|_| checks) {
        let check = async |runtime: Runtime| {
            Session::attach(&runtime, deployment, None).await?.check(false).await
        };
        match Runtime::run(1, check)? {
            Ok(report) if report.sound => {}
            other => record.findings.note(Claim::Sound, format!("{other:?}")),
        }
    }
    let remarks = (!checks).then(|| "`conclave check` was not run.".to_owned());
    let mut verdict = Verdict::on(&record, Faults::Outside, load, Vec::from_iter(remarks));
    if !verdict.findings.is_empty() {
        verdict.keep(&record, evidence);
    }
    Ok(verdict)
}

/// How to reach the cluster that `directory` describes.
pub fn reach(directory: &Directory) -> Result<(Target, Deployment)> {
    let deployment = directory.load()?;
    let config = &deployment.config;
    let target = Target {
        hosts: config.instances.iter().map(|instance| instance.sql.to_string()).collect(),
        user: config.user.clone(),
        password: deployment.password.clone(),
        database: config.database.clone(),
        authority: config.tls.then(|| directory.authority_path()),
    };
    Ok((target, deployment))
}

pub struct Verdict {
    pub findings: Findings,
    stalls: Stalls,
    remarks: Vec<String>,
}

impl Verdict {
    fn on(record: &Record, faults: Faults, load: Load, remarks: Vec<String>) -> Self {
        let (mut findings, stalls) = (judge::judge(record, faults), Stalls::of(record));
        if load.is_strict {
            judge::judge_strictly(record, &stalls, &mut findings);
        } else {
            let strict = [Claim::Settled, Claim::Earned, Claim::Prompt, Claim::Spared];
            strict.into_iter().for_each(|claim| findings.note_untried(claim));
        }
        for claim in [
            Claim::Moves,
            Claim::Numbers,
            Claim::Named,
            Claim::Rights,
            Claim::Feed,
            Claim::Heard,
            Claim::Parts,
        ] {
            if !load.trades.iter().any(|trade| trade.claim() == claim) {
                findings.note_untried(claim);
            }
        }
        if !record.episodes.iter().any(|it| it.name == Fault::OpenLastSite.name()) {
            findings.note_untried(Claim::Opened);
        }
        if load.trades.contains(&Trade::Followers) && record.fed.is_empty() {
            findings.note(Claim::Exercised, "the feed gave no payment");
        }
        Self { findings, stalls, remarks }
    }

    fn keep(&mut self, record: &Record, path: &Path) {
        self.remarks.push(match File::create(path).and_then(|file| record.write_to(file)) {
            Ok(()) => format!("The record is in {}.", path.display()),
            Err(error) => format!("The record cannot be kept in {}: {error}.", path.display()),
        });
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", self.stalls, self.findings)?;
        self.remarks.iter().try_for_each(|remark| writeln!(formatter, "{remark}"))
    }
}

/// Runs `background` on a thread, and tells it to stop when `foreground` has returned or panicked.
fn alongside<T>(background: impl FnOnce(&AtomicBool) + Send, foreground: impl FnOnce() -> T) -> T {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let stop = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        scope.spawn(move || background(stop));
        foreground()
    })
}
