//! Moves a live PostgreSQL database in: checks it, copies it, follows it, compares and switches.
//! It is a client of both sides, and the servers know nothing of it.
//!
//! # Invariants
//!
//! - Rows are committed together with the position or the note that says so (`state`), and the
//!   slot is advanced only to positions that are committed.
//! - The stream never reports a position as flushed, so it cannot count as a synchronous standby.
//! - After any failure a new attempt *claims* the state before it reads it. Every commit is guarded
//!   by its attempt's number, so one of unknown outcome, or of another command, has landed by then
//!   or never will.
//! - A table gets just the transactions that its own snapshot does not show.
//! - The source's triggers and foreign keys do not exist here until the switch, so nothing acts twice.
//! - From before a comparison until the switch, nobody else can write to the cluster's tables (`guard`).
//! - The switch commits only after a comparison, and after all that the fenced source has committed.
//!   All that the check has refused or relied on is looked at again behind the fence (`switch`).
//!   No request waits there for longer than `switch::LONGEST_DRAIN`, and no dump runs there (`stamp`).
//!   The fence is opened only by the holder of the source's lock, who knows that it has not.
//!   The source is told of the switch before the user is, so a cluster that has gone back cannot open it.
//! - "Switched" and "Done" are said only of a source whose fence has not been touched since (`outcome`).
//! - A user's name gets into SQL only as the source has quoted it, and a value only as data.

#![allow(clippy::disallowed_methods, reason = "it needs a real PostgreSQL, so is never simulated")]

mod abandon;
mod address;
mod batch;
mod catalog;
mod check;
mod client;
mod compare;
mod computed;
mod copy;
mod dump;
mod fence;
mod follow;
mod guard;
mod outcome;
mod pgoutput;
mod sequences;
mod settings;
mod snapshot;
mod source;
mod stamp;
mod state;
mod switch;

use std::collections::BTreeSet;
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use conclave_runtime::Bug;

pub use address::Address;
use catalog::Table;
use client::{Client, Failure, PATIENCE};
use computed::Unverified;
use follow::Follower;
use snapshot::{Slot, Snapshot};
use state::{Lsn, Note, State};
use switch::Switch;

const REPORT_PERIOD: Duration = Duration::from_secs(2);
/// Past this, the keys of the rows that have yet to be verified give way to a new comparison.
const MOST_UNVERIFIED_BYTES: usize = 256 << 20;
const WHY_ROWS_DIFFER: &str = "Something else may have written to this cluster, or an ALTER TABLE may have converted the values in the source";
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
    /// The cluster's identifier.
    cluster: String,
    /// Tells this run of the command from others.
    owner: String,
}

/// What this command has done, over all its attempts.
#[derive(Default)]
struct Progress {
    comparison: Option<Comparison>,
    /// It has said "Switched".
    is_announced: bool,
}

/// It has found both sides equal, but for what it lists.
struct Comparison {
    /// It holds only while `catalog::versions` gives these, and `guard::stamp` this.
    versions: String,
    guards: String,
    /// The tables that it has yet to read.
    tables: BTreeSet<u32>,
    unverified: Unverified,
}

/// Lasts from a claim to a failure.
struct Attempt<'a> {
    import: &'a Import,
    /// It holds the source's lock.
    source: Client,
    target: Client,
    state: State,
    progress: &'a mut Progress,
}

/// Without `--switch`, `--check` or `--abandon` this returns only if it fails.
pub fn run(options: Options, mut source: Address, target: Address, cluster: String) -> Result<()> {
    if source.password.is_empty() {
        source.password = std::env::var("CONCLAVE_IMPORT_PASSWORD").unwrap_or_default();
    }
    let import = Import { options, source, target, cluster, owner: state::random_name() };
    let mut source =
        Client::connect(&import.source).context("the source cannot be reached; check --from")?;
    if import.options.abandon {
        let known = Client::connect(&import.target).and_then(|mut it| state::source(&mut it));
        if let Err(cause) = known.and_then(|it| it.context("this cluster has no import")) {
            return abandon::without_cluster(&import, &mut source, cause);
        }
    }
    source.close();
    let mut retries = Retries::default();
    retries.run(|| import.begin())?;
    if import.options.check {
        say("Nothing is refused.");
        return Ok(());
    }
    let mut progress = Progress::default();
    retries.run(|| import.attempt(&mut progress))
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
            check::require_tested_release(&mut source)?;
            let identity = source::identity(&mut source)?;
            let (fingerprint, objects) =
                (catalog::fingerprint(&mut source)?, dump::read(&self.source)?);
            let differences = check::run(&mut source, &mut target, &objects)?;
            if self.options.check {
                return Ok(());
            }
            let notes = [
                (Note::Fingerprint, fingerprint),
                (Note::Dump, dump::lines_of(&objects)),
                (Note::Settings, settings::for_writing(&mut source, &mut target)?),
            ];
            let notes =
                notes.into_iter().chain(differences.into_iter().map(|it| (Note::Listed, it)));
            state::create(&mut target, &identity, notes.collect(), &objects)?;
        }
        state::take_over(&mut target, &self.owner)
    }

    fn attempt(&self, progress: &mut Progress) -> Result<()> {
        let mut target = Client::connect(&self.target)?;
        // The first claim keeps a command that was replaced from taking the lock, and the second
        // shows that it was not replaced before it had.
        let name = State::claim(&mut target, &self.owner)?.name;
        let mut source = Client::connect(&self.source)?;
        require_same_source(&mut source, &mut target)?;
        source::lock(&mut source, &name)?;
        let state = State::claim(&mut target, &self.owner)?;
        if let "moving" | "abandoned" = state.phase.as_str() {
            fence::require_unsealed(&mut source, &name)?;
        }
        let mut attempt = Attempt { import: self, source, target, state, progress };
        let switch = match (attempt.state.phase.as_str(), self.options.abandon) {
            ("moving" | "abandoned", true) => return abandon::run(&mut attempt),
            ("moving", false) => Some(attempt.move_in().inspect_err(|error| {
                if !Failure::is_transient(error) {
                    eprintln!(
                        "The source keeps its WAL until this import is finished or abandoned."
                    );
                }
            })?),
            ("abandoned", false) => bail!("this import was abandoned; {BEGIN_ANEW}"),
            (_, true) => bail!("the database has moved already, so that cannot be abandoned"),
            (_, false) => None,
        };
        outcome::conclude(&mut attempt, switch)
    }
}

fn require_same_source(source: &mut Client, target: &mut Client) -> Result<()> {
    let is_same = state::source(target)? == Some(source::identity(source)?);
    ensure!(is_same, "this cluster has an import of another database; name that one in --from");
    Ok(())
}

impl Attempt<'_> {
    fn move_in(&mut self) -> Result<Switch> {
        fence::open(&mut self.source, &self.state.name, &self.import.cluster)?;
        let is_ours = !state::notes(&mut self.target, Note::Dump)?.is_empty();
        ensure!(is_ours, "an earlier release has begun this import; {BEGIN_ANEW}");
        let tables = catalog::tables(&mut self.source)?;
        catalog::require_unchanged(&mut self.source, &self.state.fingerprint)?;
        catalog::require_same(&self.state.dump, &dump::lines(&self.import.source)?)?;
        let copied = copy::run(self, &tables);
        if !copied.as_ref().is_err_and(Failure::is_transient) {
            // That would be the cause of a failure.
            catalog::require_unchanged(&mut self.source, &self.state.fingerprint)?;
        }
        copied?;
        let mut follower = Follower::new(&tables, self.state.position);
        let versions = catalog::versions(&mut self.source)?;
        source::require_published(&mut self.source, &self.state.name)?;
        let guards = guard::raise(&mut self.target, &tables)?;
        let holds = |it: &Comparison| it.versions == versions && it.guards == guards;
        if !self.progress.comparison.as_ref().is_some_and(holds) {
            let (tables, unverified) =
                (tables.iter().map(|it| it.oid).collect(), Unverified::default());
            self.progress.comparison = Some(Comparison { versions, guards, tables, unverified });
        }
        while !self.compare(&mut follower, &tables)? {}
        if !self.import.options.switch {
            say("Following. Run this with --switch to finish the move.");
            follower.reach(self, Lsn(u64::MAX), None)?;
        }
        switch::run(self, &mut follower, &tables)
    }

    /// Compares the tables that have yet to be, and says whether there were none.
    fn compare(&mut self, follower: &mut Follower, tables: &[Table]) -> Result<bool> {
        let due = &self.comparison().tables;
        let tables = Vec::from_iter(tables.iter().filter(|it| due.contains(&it.oid)));
        if tables.is_empty() {
            return Ok(true);
        }
        // The snapshot holds back the source's vacuum, so it is not taken long before its use.
        while follower.catch_up(self)? > 30 * switch::SHORT_LAG {}
        follower.rest();
        let snapshot = Snapshot::take(self.import, &self.state.name, Slot::Temporary)?;
        follower.reach(self, snapshot.lsn, None)?;
        follower.rest();
        let outcome = compare::run(self.import, &mut self.source, snapshot, &tables);
        // They may differ only because the schema has changed, or another command has gone on.
        catalog::require_unchanged(&mut self.source, &self.state.fingerprint)?;
        self.state.set_phase(&mut self.target, "moving")?;
        self.comparison().tables = outcome?;
        Ok(false)
    }

    /// From the closing of the fence until the user has been told, each request has a short limit.
    /// The source keeps that itself, so that its connection is still there to open the fence.
    fn limit_requests(&mut self, limit: Option<Duration>) -> Result<()> {
        self.target.set_patience(limit.unwrap_or(PATIENCE));
        self.source.set_patience(limit.map_or(PATIENCE, |it| it + switch::SHORT_LAG));
        let limit = limit.unwrap_or_default().as_millis();
        self.source.query(&format!("SET statement_timeout = {limit}")).map(drop)
    }

    fn comparison(&mut self) -> &mut Comparison {
        self.progress.comparison.as_mut().expect("one begins before any change is followed")
    }

    /// Names the tables with computed rows that are not yet known to be equal.
    fn verify_computed<'t>(&mut self, tables: &'t [Table]) -> Result<Vec<&'t str>> {
        let Some(Comparison { unverified, .. }) = &mut self.progress.comparison else {
            unreachable!("one begins before any change is followed")
        };
        let names = unverified.verify(&mut self.source, &mut self.target, tables)?;
        if unverified.bytes() > MOST_UNVERIFIED_BYTES {
            self.progress.comparison = None;
            bail!(Failure::transient("too many generated values have come since the comparison"));
        }
        Ok(names)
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
