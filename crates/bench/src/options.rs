//! The command line.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::ValueEnum;
use humantime::parse_duration;
use serde::{Deserialize, Serialize};

use crate::Target;
use crate::calendar::DAYS;
use crate::journal::Traffic;
use crate::share::Share;
use crate::workload::BANKS;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Case {
    /// 10,000,000 accounts, all equally popular
    Even,
    /// 10,000,000 accounts; the busiest is in 12% of transfers
    Customers,
    /// 1,000 accounts; the busiest is in 25% of transfers
    Banks,
    /// Eight ledgers like customers, each with tables of its own and 1,250,000 accounts
    Ledgers,
    /// 32 such ledgers, with a quarter of the accounts each: enough for over eight instances
    #[serde(rename = "many-ledgers")]
    ManyLedgers,
    /// 64 tenants of uneven and drifting size, in shared tables
    Tenants,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Form {
    /// One call of the procedure `settle`
    Procedure,
    /// Five prepared statements before one Sync
    Pipeline,
    /// Five statements, with literals, in one message
    Message,
    /// BEGIN to COMMIT, with a round trip for each statement
    Interactive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Step {
    /// Make the ledger, replacing one that an earlier bench made
    Load,
    Run,
    /// Read the whole ledger and check the books
    Verify,
}

/// Loads and runs the settlement workload, checks the books, and reports rate and latency.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Which ledger and traffic
    #[arg(long, value_enum, default_value = "customers", help_heading = "Workload")]
    pub case: Case,
    /// The number of accounts, instead of the case's own
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..), help_heading = "Workload")]
    pub accounts: Option<u32>,
    /// Another schema for the same payments; see workload/ledgers
    #[arg(long, value_name = "FILE", conflicts_with_all = ["history", "form"], help_heading = "Workload")]
    pub ledger: Option<PathBuf>,
    /// With --case tenants: this share of the transfers pays another tenant
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0, help_heading = "Workload")]
    pub crossing: f64,
    /// Send only the transfers of these ledgers or tenants, as in 3 or 2-8
    #[arg(long, value_name = "FIRST-LAST", value_parser = parse_span, help_heading = "Workload")]
    pub only: Option<(u32, u32)>,
    /// With --case ledgers or tenants: each connection sends for only one at a time
    #[arg(long, conflicts_with = "only", help_heading = "Workload")]
    pub apart: bool,
    /// Past transfers to load with the accounts
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..1 << 34), help_heading = "Workload")]
    pub history: u64,
    /// Load a ledger that can be retired by booked_at, whose history spans the first 40 days of 2020
    #[arg(long, conflicts_with = "ledger", help_heading = "Workload")]
    pub dated: bool,
    /// Of a dated history, a run leaves the first so many days alone, and the books must lack them
    #[arg(long, value_name = "DAYS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=DAYS), help_heading = "Workload")]
    pub retired: u64,
    /// How each transfer is sent
    #[arg(long, value_enum, default_value = "procedure", help_heading = "Workload")]
    pub form: Form,
    /// For every 100 transfers add 100 reads, 5 overdrafts and 2 duplicates, and keep a report running
    #[arg(long, help_heading = "Workload")]
    pub full_mix: bool,
    /// Leave the full mix's report to another machine
    #[arg(long, requires = "full_mix", help_heading = "Workload")]
    pub no_report: bool,
    /// Load or verify only the Kth of N shares of the ledger, while other machines do the rest
    #[arg(
        long,
        value_name = "K/N",
        default_value = "1/1",
        conflicts_with = "ledger",
        help_heading = "Workload"
    )]
    pub share: Share,
    /// What to do
    #[arg(
        long,
        value_enum,
        value_delimiter = ',',
        default_value = "load,run,verify",
        help_heading = "Workload"
    )]
    pub steps: Vec<Step>,
    /// Also check the books against all that these --json files' runs were told. They must have ended
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Workload")]
    pub acknowledged: Vec<PathBuf>,

    /// Offer this many transfers a second, at random times (open loop). Without it, each connection
    /// sends as fast as it is answered
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Traffic")]
    pub rate: Option<u32>,
    /// Squeeze each second's arrivals into its first Nth
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000), help_heading = "Traffic")]
    pub bursts: u32,
    /// So many unrelated sets of accounts are popular, and each transfer stays within one
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Traffic")]
    pub popular_sets: u32,
    /// Make each connection a bank whose references rise. Without it, banks and references are random
    #[arg(long, help_heading = "Traffic")]
    pub rising_keys: bool,
    /// Other accounts become the popular ones each time that a thread has sent so many transfers
    #[arg(long, value_name = "TRANSFERS", value_parser = clap::value_parser!(u64).range(1..), help_heading = "Traffic")]
    pub drift: Option<u64>,
    /// Search for the highest rate that keeps within --p99, starting from --rate
    #[arg(long, help_heading = "Traffic")]
    pub search: bool,
    /// The longest that the slowest 1% of transfers should wait
    #[arg(long, default_value = "25ms", value_parser = parse_duration, help_heading = "Traffic")]
    pub p99: Duration,
    /// Connections, spread evenly over the instances
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Traffic")]
    pub connections: u32,
    /// Keep up to N requests in flight on each connection, each with its own Sync
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100_000), help_heading = "Traffic")]
    pub pipeline: u32,
    /// Send N transfers before each Sync, which makes them one transaction
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=100_000), conflicts_with = "full_mix", help_heading = "Traffic")]
    pub batch: u32,
    /// How long to measure (in a search, each rate)
    #[arg(long, default_value = "30s", value_parser = parse_positive, help_heading = "Traffic")]
    pub duration: Duration,
    /// How long to run before measuring
    #[arg(long, default_value = "3s", value_parser = parse_duration, help_heading = "Traffic")]
    pub warmup: Duration,
    /// Take an instance for dead when it has ignored an empty query for this long
    #[arg(long, default_value = "2s", value_parser = parse_positive, help_heading = "Traffic")]
    pub patience: Duration,
    /// Threads that send requests [default: one for every 4 to 8 cores, by the rate]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..), help_heading = "Traffic")]
    pub threads: Option<u8>,
    /// Wait until this Unix time before sending, to start several machines together
    #[arg(long, value_name = "SECONDS", help_heading = "Traffic")]
    pub start_at: Option<u64>,

    /// Connect to this instead of the cluster in --dir:
    /// postgres://USER:PASSWORD@HOST:PORT,HOST:PORT/DATABASE?sslrootcert=FILE
    #[arg(long, visible_alias = "postgres", value_parser = Target::from_url, help_heading = "Server")]
    pub url: Option<Target>,

    /// Write the results to this file, as JSON
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub json: Option<PathBuf>,
    /// Draw rate and latency over time into this file, as SVG
    #[arg(long, value_name = "FILE", help_heading = "Output")]
    pub chart: Option<PathBuf>,
    /// Run nothing, but add up the --json files of machines that ran together
    #[arg(long, value_name = "FILE", num_args = 1.., help_heading = "Output")]
    pub merge: Vec<PathBuf>,
    /// Cut the run at these seconds, at which faults were made, and tell what each phase cost
    #[arg(long, value_name = "SECONDS", value_delimiter = ',', help_heading = "Output")]
    pub phases: Vec<f64>,
    /// Show no progress
    #[arg(long, help_heading = "Output")]
    pub quiet: bool,
}

fn parse_positive(text: &str) -> anyhow::Result<Duration> {
    let duration = parse_duration(text)?;
    ensure!(!duration.is_zero(), "it must be longer than zero");
    Ok(duration)
}

fn parse_span(text: &str) -> anyhow::Result<(u32, u32)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok((first.parse()?, last.parse()?))
}

impl Options {
    /// Refuses flags that do not go together.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!(
            self.form != Form::Interactive || (self.pipeline, self.batch) == (1, 1),
            "--form interactive waits for each answer, so it takes neither --pipeline nor --batch"
        );
        ensure!((0.0..=100.0).contains(&self.crossing), "--crossing must be from 0 to 100");
        ensure!(
            self.crossing == 0.0 || self.case == Case::Tenants,
            "--crossing needs --case tenants"
        );
        ensure!(
            !self.rising_keys || i64::from(self.connections) <= BANKS,
            "--rising-keys takes at most {BANKS} connections, one for each bank"
        );
        let count = self.case.tenants();
        ensure!(
            !self.apart
                || count > 1
                    && self
                        .case
                        .connections_of_each(self.connections as usize)
                        .all(|it| !it.is_empty()),
            "--apart needs --case ledgers and a connection for each, or --case tenants and 128"
        );
        ensure!(
            self.only.is_none_or(|(first, last)| 1 <= first && first <= last && last <= count),
            "--only must lie within 1-{count} in this case"
        );
        ensure!(
            self.ledger.is_none() || self.case.first_ledger().is_none(),
            "--case ledgers has its own schema, so it takes no --ledger"
        );
        Ok(())
    }

    pub(crate) fn traffic(&self) -> Traffic {
        let Self { popular_sets, drift, crossing, only, .. } = *self;
        Traffic {
            popular_sets,
            drift,
            crossing_per_million: (crossing * 1e4).round() as u32,
            only,
            rank: None,
            rising: None,
        }
    }

    /// Prints a line of progress.
    pub(crate) fn say(&self, line: std::fmt::Arguments) {
        if !self.quiet {
            eprintln!("{line}");
        }
    }
}
