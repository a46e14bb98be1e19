//! `make scorecard`: measures the main job in a fixed list of [cases](cases::CASES), and prints one
//! table. docs/bench.md says how to use it and how to read it.
//!
//! # Invariants
//!
//! 1. Every binary is measured alike. It is driven only through the commands and the JSON of
//!    docs/reference.md, and the client is always this program's own copy of the bench.
//! 2. Runs are independent: each has a fresh ledger, and a fresh server unless one is given.
//! 3. Binaries take turns within each case, so that a change in the machine's speed meets them all.
//! 4. A run whose books do not verify, or that had a wrong answer, gives no figures, and makes the
//!    command fail. No run is repeated or left out.

#![expect(clippy::disallowed_methods, reason = "this drives real processes in real time")]

mod cases;
mod cluster;
mod disturbance;
mod measure;
mod postgres;
mod table;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;

use cases::{CASES, Case};
use measure::{Figures, measure, measure_postgres};
use postgres::Postgres;

/// Measures the main job in a fixed list of cases, and prints one table.
#[derive(Debug, Parser)]
struct Options {
    /// The conclave binaries, which take turns. Each is compared with the first
    #[arg(value_name = "BINARY", required_unless_present = "list")]
    programs: Vec<PathBuf>,
    /// Only these cases; a `*` stands for any text, as in `tuning-*-single`
    #[arg(long, value_delimiter = ',')]
    cases: Vec<String>,
    /// Show the cases, and run nothing
    #[arg(long)]
    list: bool,
    /// Hold each rate for 10 s instead of 60, and load a fifth of the history
    #[arg(long)]
    short: bool,
    /// Hold each rate for this long instead
    #[arg(long, value_parser = humantime::parse_duration)]
    hold: Option<Duration>,
    /// Runs of each case on each binary [default: 1 for one binary, otherwise 3]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    rounds: Option<u8>,
    /// Transfers a second in the usual cases
    #[arg(long, default_value_t = 40_000)]
    rate: u32,
    /// Transfers a second in the cases named "high"
    #[arg(long, default_value_t = 120_000)]
    high_rate: u32,
    #[arg(long, default_value_t = 8)]
    instances: u16,
    #[arg(long, default_value_t = 24)]
    disks: u16,
    #[arg(long, default_value_t = 3000)]
    connections: u32,
    /// Run the ledgers' flat-out cases on PostgreSQL too: `start` for a fresh one each time, or a URL
    #[arg(long, value_name = "start|URL", value_parser = Postgres::parse)]
    postgres: Option<Postgres>,
    /// PostgreSQL gets single calls through each of these numbers of connections, as from a pooler
    #[arg(long, value_delimiter = ',', default_value = "8,16,64", value_parser = clap::value_parser!(u32).range(1..))]
    postgres_connections: Vec<u32>,
    /// Where workload/ and scripts/ are
    #[arg(long, value_name = "DIR", default_value = ".")]
    repository: PathBuf,
    /// The first of 1,000 ports
    #[arg(long, default_value_t = 21000)]
    port: u16,
    /// Where the table, the JSON, and each run's own results and chart go
    #[arg(long, value_name = "DIR", default_value = "target/scorecard")]
    results: PathBuf,
    /// Where the cluster's files go, and so which device is measured [default: with the results]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

impl Options {
    fn hold(&self) -> Duration {
        self.hold.unwrap_or(Duration::from_secs(if self.short { 10 } else { 60 }))
    }

    fn scratch(&self) -> &Path {
        self.scratch.as_ref().unwrap_or(&self.results)
    }

    /// Those that take turns at `case`.
    fn servers(&self, case: &Case) -> Vec<Server> {
        let mut servers = Vec::from_iter((0..self.programs.len()).map(Server::Program));
        if self.postgres.is_some() && case.compared_ledger().is_some() {
            let counts = case.connections.map_or(self.postgres_connections.clone(), |it| vec![it]);
            servers.extend(counts.into_iter().map(Server::PostgresConnections));
        }
        servers
    }

    fn rounds(&self) -> u8 {
        self.rounds.unwrap_or(if self.programs.len() == 1 { 1 } else { 3 })
    }
}

/// All that was measured. It is also the JSON.
#[derive(Debug, Serialize)]
struct Scorecard {
    programs: Vec<PathBuf>,
    hold_seconds: f64,
    runs: Vec<Run>,
}

#[derive(Debug, Serialize)]
struct Run {
    case: &'static str,
    /// Set if the rate is compared with PostgreSQL's best on the same ledger.
    ledger: Option<&'static str>,
    #[serde(flatten)]
    server: Server,
    round: u8,
    #[serde(flatten)]
    outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Server {
    /// An index into [`Scorecard::programs`].
    Program(usize),
    /// PostgreSQL, through so many connections.
    PostgresConnections(u32),
}

#[derive(Debug, Serialize)]
#[serde(rename_all = "lowercase")]
enum Outcome {
    Verified(Figures),
    /// With the reason.
    Void(String),
}

fn main() -> Result<()> {
    let options = Options::parse();
    if options.list {
        CASES.iter().for_each(|case| println!("{:<30} {}", case.name, case.about));
        return Ok(());
    }
    let cases = cases::choose(&options.cases)?;
    for program in &options.programs {
        ensure!(program.is_file(), "there is no {}", program.display());
    }
    fs::create_dir_all(&options.results).context("cannot make the directory for the results")?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;

    let (programs, hold_seconds) = (options.programs.clone(), options.hold().as_secs_f64());
    let mut scorecard = Scorecard { programs, hold_seconds, runs: Vec::new() };
    for case in cases {
        for round in 1..=options.rounds() {
            for server in options.servers(case) {
                scorecard.runs.push(run(&options, case, server, round));
                // After every run, so that an interruption loses little.
                save(&options, &scorecard).context("cannot write the results")?;
            }
        }
    }
    print!("{scorecard}");
    let is_void = |run: &Run| matches!(run.outcome, Outcome::Void(_));
    ensure!(!scorecard.runs.iter().any(is_void), "some runs are void");
    Ok(())
}

fn run(options: &Options, case: &Case, server: Server, round: u8) -> Run {
    let separator = if matches!(server, Server::Program(_)) { "" } else { "-" };
    let name = format!("{}-{server}{separator}{round}", case.name);
    let measured = match server {
        Server::Program(program) => measure(options, case, &options.programs[program], &name),
        Server::PostgresConnections(count) => {
            let postgres = options.postgres.as_ref().expect("PostgreSQL was asked for");
            measure_postgres(options, case, postgres, count, &name)
        }
    };
    let outcome = match measured {
        Ok(figures) => Outcome::Verified(figures),
        Err(error) => Outcome::Void(format!("{error:#}")),
    };
    eprintln!("{name}: {outcome}");
    Run { case: case.name, ledger: case.compared_ledger(), server, round, outcome }
}

fn save(options: &Options, scorecard: &Scorecard) -> Result<()> {
    fs::write(options.results.join("scorecard.json"), serde_json::to_string_pretty(scorecard)?)?;
    Ok(fs::write(options.results.join("scorecard.md"), scorecard.to_string())?)
}
