//! The `conclave-audit` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum};
use conclave_audit::{Fault, Load, Round, Verdict, scenarios};
use conclave_bench::Target;
use conclave_instance::Directory;
use conclave_runtime::Bug;
use humantime::parse_duration;
use rand::seq::SliceRandom;

/// Faults that share a cluster. One more would only make its record larger.
const FAULTS_PER_ROUND: usize = 10;

/// Checks Conclave's promises against what clients see while nodes fail under load. It exits with 1
/// if one was broken. Stalls are measured against their bounds, but fail nothing.
#[derive(Parser)]
struct Arguments {
    /// The `conclave` to test [default: the one beside this program]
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
        /// Give each instance room for all the data [default: in some rounds, if no faults are named]
        #[arg(long)]
        large_caches: bool,
        /// Plant a bug, in a program built with the feature planted-bugs
        #[arg(long, value_parser = |name: &str| Bug::named(name).context("there is no such bug"))]
        bug: Vec<Bug>,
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
}

impl From<LoadArguments> for Load {
    fn from(LoadArguments { clients, thinking }: LoadArguments) -> Self {
        Self { clients, thinking, ..Self::default() }
    }
}

fn main() -> Result<ExitCode> {
    let Arguments { program, command } = Arguments::parse();
    let program = program
        .map_or_else(|| std::env::current_exe().map(|it| it.with_file_name("conclave")), Ok)?;
    let passed = match command {
        Command::Faults { faults, instances, large_caches, bug, load } => {
            let template = Round { faults, instances, large_caches, load: load.into(), bugs: bug };
            let rounds =
                if template.faults.is_empty() { all_rounds(&template) } else { vec![template] };
            rounds.iter().filter(|round| !announce(&round.run(&program))).count() == 0
        }
        Command::Observe { dir, url, duration, patience, record, load } => {
            let cluster = match url {
                Some(target) => (target, None),
                None => conclave_audit::reach(&Directory::new(dir))
                    .map(|(target, it)| (target, Some(it)))?,
            };
            announce(&conclave_audit::observe(
                cluster,
                Load { patience, ..load.into() },
                duration,
                &record,
            )?)
        }
        Command::Scenario(scenario) => announce(&scenario.run(&program)),
    };
    println!("{}", if passed { "Every promise held." } else { "A PROMISE WAS BROKEN." });
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// The faults that need a slowed or shrunken cluster go together, so as not to skew the others' stalls.
fn all_rounds(template: &Round) -> Vec<Round> {
    let special = [Fault::KillWhileSealing, Fault::ClockJumps, Fault::FullLog, Fault::FullDisks];
    let mut faults = Fault::value_variants().to_vec();
    faults.retain(|fault| !special.contains(fault));
    faults.shuffle(&mut rand::rng());
    let round = |(index, faults): (usize, &[Fault])| {
        let large_caches = template.large_caches || index % 2 == 1;
        Round { faults: faults.to_vec(), large_caches, ..template.clone() }
    };
    faults.chunks(FAULTS_PER_ROUND).chain([&special[..]]).enumerate().map(round).collect()
}

fn announce(verdict: &Verdict) -> bool {
    println!("{verdict}");
    verdict.findings.is_empty()
}
