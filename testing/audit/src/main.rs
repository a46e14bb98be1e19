//! The `conclave-audit` command.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum};
use conclave_audit::{Fault, Load, LongestWaits, Placement, Round, Trade, Verdict, scenarios};
use conclave_bench::Target;
use conclave_instance::Directory;
use conclave_runtime::Bug;
use humantime::parse_duration;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

/// Faults that share a cluster. One more would only make its record larger.
const FAULTS_PER_ROUND: usize = 10;

/// Checks Conclave's promises against what clients see while nodes fail under load. It exits with 1
/// if one was broken.
#[derive(Parser)]
struct Arguments {
    /// The `conclave` to test. `faults` needs one built with planted-bugs [default: the one beside this program]
    #[arg(long, global = true)]
    program: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start clusters on this machine, and inflict faults on them in a random order
    Faults {
        /// Only these, in this order, on one cluster [default: all]
        #[arg(value_enum, value_delimiter = ',')]
        faults: Vec<Fault>,
        #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..=16))]
        instances: u16,
        /// [default: spread if faults are named, and otherwise each in turn]
        #[arg(long, value_enum)]
        placement: Option<Placement>,
        /// MiB of cache for each instance [default: 16 if the work is spread, and otherwise 512]
        #[arg(long)]
        cache: Option<u32>,
        /// Plant a bug, in a program built with the feature planted-bugs
        #[arg(long, value_parser = listed_bug)]
        bug: Vec<Bug>,
        /// Fixes whom the named faults strike, and when [default: a new one]
        #[arg(long, requires = "faults")]
        seed: Option<u64>,
        /// How many clusters run side by side. Each keeps about six cores busy
        #[arg(long, default_value = "1")]
        at_once: NonZero<usize>,
        /// Print the arguments of each round, and run none
        #[arg(long)]
        list: bool,
        /// For a busy machine: excuse waits beyond their bounds, and refusals and evictions without a fault
        #[arg(long)]
        lenient: bool,
        /// After each change of disks, run `disks sync` for every instance
        #[arg(long, requires = "faults")]
        sync_hosts: bool,
        /// The build that rolling-upgrade installs. It must have the same protocol [default: the same one]
        #[arg(long)]
        upgrade_to: Option<PathBuf>,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Drive and judge a running cluster, while you inflict the faults. Repair them before the end.
    /// It replaces the tables whose names begin with audit_
    Observe {
        /// The cluster's directory
        #[arg(long, env = "CONCLAVE_DIR", default_value = "conclave-data")]
        dir: PathBuf,
        /// Use only SQL, at postgres://USER:PASSWORD@HOST:PORT,HOST:PORT/DATABASE
        #[arg(long, value_parser = Target::from_url)]
        url: Option<Target>,
        #[arg(long, default_value = "60s", value_parser = parse_duration)]
        duration: Duration,
        /// When a client gives up on a silent connection
        #[arg(long, default_value = "15s", value_parser = parse_duration)]
        patience: Duration,
        /// Leave out the final `conclave check`, which reads the whole database
        #[arg(long)]
        no_check: bool,
        /// Where the record goes if a promise was broken
        #[arg(long, default_value = "audit-record.txt")]
        record: PathBuf,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// One of the customer's scenarios, on 8 instances and 24 disks under settlement load
    Scenario(scenarios::Scenario),
}

#[derive(clap::Args)]
struct LoadArguments {
    /// Clients on each instance for lists, and as many again for payments
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(2..))]
    clients: u32,
    /// The average time that each leaves between two transactions
    #[arg(long, default_value = "5ms", value_parser = parse_duration)]
    thinking: Duration,
    /// Also run large jobs, triggers and advisory locks
    #[arg(long)]
    back_office: bool,
    /// Also ask pg_xact_status what has become of transactions. The whole audit does that by itself
    #[arg(long)]
    asks_outcomes: bool,
    /// Load so many payments first. Each takes about 80 bytes of the disks, and 1 KB of this program's memory
    #[arg(long, default_value_t = 0)]
    history: u64,
    /// Other applications to run beside the ledger [without a list: all]
    #[arg(long, value_enum, value_delimiter = ',', num_args = 0..=1)]
    trades: Option<Vec<Trade>>,
}

impl From<LoadArguments> for Load {
    fn from(arguments: LoadArguments) -> Self {
        let LoadArguments { clients, thinking, back_office, asks_outcomes, history, trades } =
            arguments;
        let trades = match trades {
            Some(trades) if trades.is_empty() => Trade::value_variants(),
            trades => trades.unwrap_or_default().leak(),
        };
        Self { clients, thinking, back_office, asks_outcomes, history, trades, ..Self::default() }
    }
}

fn listed_bug(name: &str) -> Result<Bug> {
    let lines = include_str!("../../planted-bugs.md").lines();
    let mut names = lines.filter_map(|line| line.strip_prefix("- `")?.split('`').next());
    names.find(|it| *it == name).map(Bug).context("there is no such bug")
}

fn main() -> Result<ExitCode> {
    let Arguments { program, command } = Arguments::parse();
    let program = program
        .map_or_else(|| std::env::current_exe().map(|it| it.with_file_name("conclave")), Ok)?;
    let passed = match command {
        Command::Faults {
            faults,
            instances,
            placement: chosen,
            cache,
            bug,
            seed,
            at_once,
            list,
            lenient,
            sync_hosts: syncs_hosts,
            upgrade_to: successor,
            load,
        } => {
            let placement = chosen.unwrap_or(Placement::Spread);
            let seed = seed.unwrap_or_else(rand::random);
            let load = Load { is_strict: !lenient, ..load.into() };
            let template = Round {
                faults,
                instances,
                placement,
                cache: cache.map(|it| u64::from(it) << 20),
                load,
                bugs: bug,
                seed,
                syncs_hosts,
                successor,
            };
            let rounds = if template.faults.is_empty() {
                all_rounds(&template, chosen)
            } else {
                vec![template]
            };
            if list {
                rounds.iter().rev().for_each(|round| println!("{round}"));
                return Ok(ExitCode::SUCCESS);
            }
            run_all(rounds, &program, at_once)
        }
        Command::Observe { dir, url, duration, patience, no_check, record, load } => {
            let cluster = match url {
                Some(target) => (target, None),
                None => conclave_audit::reach(&Directory::new(dir))
                    .map(|(target, it)| (target, Some(it)))?,
            };
            announce(&conclave_audit::observe(
                cluster,
                Load { patience, ..load.into() },
                (duration, !no_check),
                &record,
            )?)
        }
        Command::Scenario(scenario) => scenario.run(&program, announce)?,
    };
    println!("{}", if passed { "Every promise held." } else { "A PROMISE WAS BROKEN." });
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Level 5 keeps no outcomes, a standby settles none, full disks may lack them, and a month's jump expires them.
fn keeps_outcomes(template: &Round, faults: &[Fault]) -> bool {
    use Fault::{ClockJumps, FullDisks, SwitchOverAndBack, UpgradeBackAndFinalize};
    let others = [UpgradeBackAndFinalize, SwitchOverAndBack, FullDisks, ClockJumps];
    template.successor.is_none() && !faults.iter().any(|it| others.contains(it))
}

fn with_trades(round: Round) -> Round {
    Round { load: Load { trades: Trade::value_variants(), ..round.load }, ..round }
}

/// Every fault once, and those that matter most to a hub, its standby, the back office and
/// the trades again.
fn all_rounds(template: &Round, chosen: Option<Placement>) -> Vec<Round> {
    use Fault::*;
    let of_their_own = [
        Fault::SLOWING,
        Fault::RESHAPING,
        Fault::OF_A_LONE_COPY,
        Fault::OF_MIGRATIONS,
        Fault::OF_A_GROUP,
        Fault::OF_A_MACHINE,
        Fault::OF_A_SITE,
        &[OldVoteMajority; 3],
        &[HundredsOfEpochs],
        &[LoseDisksInTurn],
        &[UpgradeBackAndFinalize],
        &[HoldRows, Loiter],
    ];
    let only_if_named = [ThousandsOfEpochs, UpgradeAndGoBack];
    let apart = [
        &of_their_own.concat(),
        Fault::STORMS,
        Fault::OF_THE_STANDBY,
        Fault::OF_THE_OFFICE,
        Fault::OF_A_SLOW_PAIR,
        &only_if_named,
    ]
    .concat();
    let shuffled = |faults: &[Fault]| {
        let mut faults = faults.to_vec();
        faults.shuffle(&mut rand::rng());
        faults
    };
    let mut plain = shuffled(Fault::value_variants());
    plain.retain(|fault| !apart.contains(fault));
    let placements =
        [Placement::Spread, Placement::OnHub].iter().cycle().map(|&it| chosen.unwrap_or(it));
    let groups = plain.chunks(FAULTS_PER_ROUND).chain(of_their_own);
    let again = [KillHub, PauseHub, KillOne, PauseOne, Mute, DrainHub, KillDuringRecovery];
    let of_the_standby = [&again, Fault::OF_THE_STANDBY].concat();
    let beside = [KillHub, PauseHub, IsolateOne, Split, KillEverything, RollingRestart, BackUp];
    let of_the_office = [&beside, Fault::OF_THE_OFFICE].concat();
    let of_homes =
        [&beside[..], &[KillHome, PauseHome, DrainHome, KillSeveral, KillInMigrations]].concat();
    let storms = Fault::STORMS.repeat(2);
    let aimed = [
        (&storms[..], Placement::Spread),
        (&storms, Placement::OnHub),
        (&again, Placement::Spread),
        (&of_the_standby, Placement::OnHub),
        (Fault::OF_A_SLOW_PAIR, Placement::OnHub),
        (&of_the_office, Placement::Spread),
        (&of_the_office, Placement::OnHub),
        (&of_homes, Placement::Homes),
        (&storms, Placement::Homes),
        (&of_homes, Placement::Ranges),
    ];
    let is_chosen = |it: &(&[Fault], Placement)| chosen.is_none_or(|chosen| chosen == it.1);
    let out_of_contact = [PauseVoteMajority, CutFromVoteDisks];
    let of_the_trades =
        [&beside[..], &[KillOne, PauseOne, OldDisk, KillBehindLockedRow], &out_of_contact].concat();
    let of_the_trades = [Placement::Spread, Placement::OnHub].map(|it| (&of_the_trades[..], it));
    let round = |(faults, placement)| Round {
        faults: shuffled(faults),
        placement,
        seed: rand::random(),
        load: Load { asks_outcomes: keeps_outcomes(template, faults), ..template.load },
        ..template.clone()
    };
    let trading = of_the_trades.into_iter().filter(is_chosen).map(round).map(with_trades);
    let others = groups.zip(placements).chain(aimed.into_iter().filter(is_chosen));
    let reshaping = round((Fault::RESHAPING, template.placement));
    others.map(round).chain([Round { syncs_hosts: true, ..reshaping }]).chain(trading).collect()
}

/// Takes the rounds from the end, where the longest are. Returns whether all passed.
fn run_all(rounds: Vec<Round>, program: &Path, at_once: NonZero<usize>) -> bool {
    let (rounds, began) = (Mutex::new(rounds), Instant::now());
    let (waits, failed) = (Mutex::new(LongestWaits::default()), Mutex::new(Vec::new()));
    let run = |round: Round| {
        eprintln!("Beginning: {round}");
        let began = Instant::now();
        let verdict = catch_unwind(AssertUnwindSafe(|| round.run(program)));
        let text = verdict.as_ref().map_or("It panicked, unjudged.".into(), Verdict::to_string);
        println!("After {} s: {round}\n{text}", began.elapsed().as_secs());
        verdict.iter().for_each(|verdict| waits.lock().add(verdict));
        if !verdict.is_ok_and(|it| it.findings.is_empty()) {
            failed.lock().push(round);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..at_once.get() {
            scope.spawn(|| std::iter::from_fn(|| rounds.lock().pop()).for_each(run));
        }
    });
    println!("The longest waits, in {} s of rounds:\n{}", began.elapsed().as_secs(), waits.lock());
    let failed = failed.into_inner();
    failed.iter().for_each(|round| println!("Failed: {round}"));
    failed.is_empty()
}

fn announce(verdict: &Verdict) -> bool {
    println!("{verdict}");
    verdict.findings.is_empty()
}
