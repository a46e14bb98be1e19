//! Moves a live PostgreSQL database in: checks it, copies it, follows it, compares and switches.
//! It is a client of both sides, and the servers know nothing of it.
//!
//! # Invariants
//!
//! - Rows are committed together with the position or the note that says so (`state`), and the
//!   source is told only of positions that are committed.
//! - After any failure a new attempt *claims* the state before it reads it. Every commit is guarded
//!   by its attempt's number, so one of unknown outcome, or of another command, has landed by then
//!   or never will.
//! - A table gets just the transactions that its own snapshot does not show.
//! - Triggers and foreign keys do not exist until the switch, so nothing acts twice.
//! - The switch commits only after a comparison, and after all that the fenced source has committed.
//!   The fence is opened only by the holder of the source's lock, who knows that it has not.
//!   The source is told of the switch before the user is, so a cluster that has gone back cannot open it.
//! - A user's name gets into SQL only as the source has quoted it, and a value only as data.

#![allow(clippy::disallowed_methods, reason = "it needs a real PostgreSQL, so is never simulated")]

mod address;
mod batch;
mod catalog;
mod check;
mod client;
mod compare;
mod copy;
mod dump;
mod follow;
mod pgoutput;
mod snapshot;
mod source;
mod state;
mod switch;

use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use conclave_runtime::Bug;

pub use address::Address;
use client::{Client, Failure};
use follow::Follower;
use snapshot::Snapshot;
use state::{Lsn, State};

const REPORT_PERIOD: Duration = Duration::from_secs(2);
const BEGIN_ANEW: &str = "run this with --abandon, and begin again in an empty cluster";

#[derive(clap::Args)]
pub struct Options {
    /// The PostgreSQL database: postgres://USER@HOST:PORT/NAME, or libpq's keyword=value pairs.
    ///
    /// CONCLAVE_IMPORT_PASSWORD supplies its password. sslrootcert=FILE turns TLS on.
    #[arg(long, value_name = "SOURCE")]
    pub from: String,
    /// Only list what would be refused or treated otherwise.
    #[arg(long, group = "goal")]
    check: bool,
    /// Once both sides are equal, stop the source's writers for good, and finish the move.
    #[arg(long, group = "goal")]
    switch: bool,
    /// Give the import up, and remove all that it has made in the source.
    #[arg(long, group = "goal")]
    abandon: bool,
    /// How many ranges are copied or compared at once.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=64))]
    jobs: u16,
    /// Tables are cut into ranges of at least so many MiB.
    #[arg(long, default_value_t = 64, value_name = "MIB", value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    range: u64,
}

struct Import {
    options: Options,
    source: Address,
    target: Address,
    /// Tells this run of the command from others.
    owner: String,
}

/// Lasts from a claim to a failure.
struct Attempt<'a> {
    import: &'a Import,
    /// It holds the source's lock.
    source: Client,
    target: Client,
    state: State,
}

/// Without `--switch`, `--check` or `--abandon` this returns only if it fails.
pub fn run(options: Options, mut source: Address, target: Address) -> Result<()> {
    if source.password.is_empty() {
        source.password = std::env::var("CONCLAVE_IMPORT_PASSWORD").unwrap_or_default();
    }
    let import = Import { options, source, target, owner: state::random_name() };
    Client::connect(&import.source).context("the source cannot be reached; check --from")?;
    let mut retries = Retries::default();
    retries.run(|| import.begin())?;
    if import.options.check {
        say("Nothing is refused.");
        return Ok(());
    }
    let mut compared = None;
    retries.run(|| import.attempt(&mut compared))
}

impl Import {
    /// Checks the source and makes the schema, unless that has been done, and takes the import over.
    fn begin(&self) -> Result<()> {
        let (mut source, mut target) =
            (Client::connect(&self.source)?, Client::connect(&self.target)?);
        if state::source(&mut target)?.is_some() {
            ensure!(
                !self.options.check,
                "an import has begun already, so there is nothing to check"
            );
            require_same_source(&mut source, &mut target)?;
        } else {
            ensure!(!self.options.abandon, "this cluster has no import");
            let identity = source::identity(&mut source)?;
            let (fingerprint, objects) =
                (catalog::fingerprint(&mut source)?, dump::read(&self.source)?);
            check::run(&mut source, &mut target, &objects)?;
            if self.options.check {
                return Ok(());
            }
            state::create(&mut target, &identity, &fingerprint, &objects)?;
        }
        state::take_over(&mut target, &self.owner)
    }

    /// `compared` has the catalog's versions at which this command has found both sides equal.
    fn attempt(&self, compared: &mut Option<String>) -> Result<()> {
        let mut target = Client::connect(&self.target)?;
        // The first claim keeps a command that was replaced from taking the lock, and the second
        // shows that it was not replaced before it had.
        let name = State::claim(&mut target, &self.owner)?.name;
        let mut source = Client::connect(&self.source)?;
        require_same_source(&mut source, &mut target)?;
        source::lock(&mut source, &name)?;
        let state = State::claim(&mut target, &self.owner)?;
        match state.phase.as_str() {
            "moving" | "abandoned" => source::require_unsealed(&mut source, &name)?,
            "switched" => source::seal_fence(&mut source, &name)?,
            _ => {}
        }
        let mut attempt = Attempt { import: self, source, target, state };
        match (attempt.state.phase.as_str(), self.options.abandon) {
            ("moving" | "abandoned", true) => return attempt.abandon(),
            ("moving", false) => attempt.move_in(compared).inspect_err(|error| {
                if !Failure::is_transient(error) {
                    eprintln!(
                        "The source keeps its WAL until this import is finished or abandoned."
                    );
                }
            })?,
            ("abandoned", false) => bail!("this import was abandoned; {BEGIN_ANEW}"),
            (_, true) => bail!("the database has moved already, so that cannot be abandoned"),
            (_, false) => say("Switched already. Send the writers to Conclave now."),
        }
        if attempt.state.phase == "switched" {
            switch::finish(&mut attempt)?;
        }
        say(format_args!("Done. The source refuses writes until DROP SCHEMA {name} CASCADE."));
        Ok(())
    }
}

fn require_same_source(source: &mut Client, target: &mut Client) -> Result<()> {
    let is_same = state::source(target)? == Some(source::identity(source)?);
    ensure!(is_same, "this cluster has an import of another database; name that one in --from");
    Ok(())
}

impl Attempt<'_> {
    fn move_in(&mut self, compared: &mut Option<String>) -> Result<()> {
        source::open_fence(&mut self.source, &self.state.name)?;
        let tables = catalog::tables(&mut self.source)?;
        catalog::require_unchanged(&mut self.source, &self.state.fingerprint)?;
        copy::run(self, &tables)?;
        let mut follower = Follower::open(self, &tables)?;
        let versions = catalog::versions(&mut self.source)?;
        if compared.as_ref() != Some(&versions) {
            // The snapshot holds back the source's vacuum, so it is not taken long before its use.
            while follower.catch_up(self)? > 30 * switch::SHORT_LAG {}
            let tables = Vec::from_iter(&tables);
            let snapshot = Snapshot::take(self.import, None, &tables)?;
            follower.reach(self, snapshot.lsn, None)?;
            let outcome = compare::run(self.import, snapshot, &tables);
            // They may differ only because the schema has changed, or another command has gone on.
            catalog::require_unchanged(&mut self.source, &self.state.fingerprint)?;
            self.state.set_phase(&mut self.target, "moving")?;
            outcome?;
            *compared = Some(versions.clone());
        }
        if !self.import.options.switch {
            say("Following. Run this with --switch to finish the move.");
            follower.reach(self, Lsn(u64::MAX), None)?;
        }
        switch::run(self, &mut follower, &tables, &versions)
    }

    fn abandon(&mut self) -> Result<()> {
        self.state.set_phase(&mut self.target, "abandoned")?;
        source::open_fence(&mut self.source, &self.state.name)?;
        source::stop_publishing(&mut self.source, &self.state.name)?;
        source::remove_fence(&mut self.source, &self.state.name)?;
        self.target.query("DROP SCHEMA conclave_import CASCADE")?;
        say("Abandoned. The source is as it was. The tables here are incomplete: drop them.");
        Ok(())
    }
}

/// Decides whether to try again: after a transient failure, unless they have kept coming.
#[derive(Default)]
struct Retries {
    /// When the present run of failures began, and how many it has.
    run: Option<(Instant, u32)>,
    last: Option<Instant>,
}

impl Retries {
    const PATIENCE: Duration = Duration::from_secs(300);
    /// A try that has lasted so long begins a new run.
    const CALM: Duration = Duration::from_secs(120);

    fn allow(&mut self, error: anyhow::Error) -> Result<()> {
        if !Failure::is_transient(&error) {
            return Err(error);
        }
        let now = Instant::now();
        let is_same_run = self.last.replace(now).is_some_and(|last| now < last + Self::CALM);
        let (start, count) = self.run.filter(|_| is_same_run).unwrap_or((now, 0));
        if now > start + Self::PATIENCE {
            bail!("{error:#}. Nothing is lost: when that is mended, run this again");
        }
        self.run = Some((start, count + 1));
        eprintln!("Trying again: {error:#}.");
        std::thread::sleep(Duration::from_millis(100 << count.min(6)));
        Ok(())
    }

    fn run<T>(&mut self, mut work: impl FnMut() -> Result<T>) -> Result<T> {
        loop {
            match work() {
                Ok(value) => return Ok(value),
                Err(error) => self.allow(error)?,
            }
        }
    }
}

/// Prints an outcome. Progress goes to the standard error.
fn say(line: impl std::fmt::Display) {
    // The move goes on if nobody is reading.
    let _ = writeln!(std::io::stdout(), "{line}");
}

fn planted(bug: Bug) -> bool {
    Bug::CAN_BE_PLANTED
        && std::env::var(Bug::VARIABLE).is_ok_and(|names| names.split(',').any(|it| it == bug.0))
}
