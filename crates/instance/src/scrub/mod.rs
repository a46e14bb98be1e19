//! The scrub: the control node reads every copy of every file, slowly, and has damaged ones repaired
//! before their mirrors fail too.
//!
//! Each layer judges and repairs its own blocks (`step`), and all of that is safe beside traffic and
//! may be repeated. So what is kept on disk (`bookmark`) is only how far the pass has come. A new
//! control node goes on from there, and losing it costs no more than a new pass.

mod bookmark;
mod losses;
pub(crate) mod records;
mod step;
mod vouch;
mod worker;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use conclave_compaction::Compactor;
use conclave_runtime::{Runtime, Watched};
use conclave_storage::FileMap;
use conclave_transaction::Database;
use serde::{Deserialize, Serialize};

pub(crate) use self::bookmark::FILE as BOOKMARK_FILE;
use self::step::Findings;
use self::worker::Worker;
use crate::status::unix_ms;

/// So much of the problems is kept, for two passes, in one block.
const PROBLEMS_KEPT: usize = 4;
const PROBLEM_BYTES_MAX: usize = 360;

#[derive(Clone, Debug)]
pub struct Settings {
    /// From the start of one pass to the start of the next. `None` leaves only those asked for.
    pub interval: Option<Duration>,
    /// How long a cluster that has never been scrubbed runs first.
    pub first_after: Duration,
    /// The rate of a pass that nobody asked for, in bytes of files. All their copies are read.
    pub bytes_per_second: u64,
    /// How much of a pass a new control node may have to repeat.
    pub save_period: Duration,
    pub retry_pause: Duration,
}

impl Default for Settings {
    /// A small database is scrubbed daily. A large one is scrubbed all the time.
    fn default() -> Self {
        Self {
            interval: Some(Duration::from_hours(24)),
            first_after: Duration::from_hours(1),
            bytes_per_second: 16 << 20,
            save_period: Duration::from_secs(5),
            retry_pause: Duration::from_secs(2),
        }
    }
}

/// What the scrub is doing, and has done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrub {
    pub running: Option<Pass>,
    /// The last that finished.
    pub last: Option<Pass>,
    /// Blocks that all passes together have repaired.
    pub repaired_total: u64,
}

/// One reading of everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub number: u64,
    /// In milliseconds since 1970.
    pub began_unix_ms: u64,
    pub ended_unix_ms: Option<u64>,
    /// The rate that it was asked to run at, if it was asked for.
    pub requested_bytes_per_second: Option<u64>,
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// These count blocks, or extents of plain files.
    pub repaired: u64,
    pub unrepairable: u64,
    /// The first of those that are unrepairable.
    pub problems: Vec<String>,
    /// Whether some disk was not online, so that its copies were left out.
    pub missed_copies: bool,
    /// Files go in the order of their names, after the metadata. This is how far it has come.
    pub file: String,
    pub offset: u64,
}

/// What `conclave scrub` asks for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Order {
    Look,
    /// Begins a pass, or only sets its rate if one that was asked for is running.
    Run {
        bytes_per_second: u64,
    },
    /// Lets the running pass go on at the background rate.
    SlowDown,
}

impl Scrub {
    /// The one with a real pass, and the most damage that any of them knows of.
    pub(crate) fn of_reports(reports: impl Iterator<Item = Self>) -> Option<Self> {
        let all = Vec::from_iter(reports);
        let latest = |it: &&Self| it.running.iter().chain(&it.last).map(|pass| pass.number).max();
        let mut scrub = all.iter().max_by_key(latest)?.clone();
        let worst = all.into_iter().filter_map(|it| it.last).max_by_key(|pass| pass.unrepairable);
        if let Some(Pass { unrepairable, problems, .. }) =
            worst.filter(|it| it.unrepairable > scrub.unrepairable())
        {
            scrub.last = Some(Pass { unrepairable, problems, ..scrub.last.unwrap_or_default() });
        }
        Some(scrub)
    }

    /// The problems that nothing has been seen to cure.
    pub fn unrepairable(&self) -> u64 {
        self.running.iter().chain(&self.last).map(|pass| pass.unrepairable).max().unwrap_or(0)
    }

    fn begin(&mut self, now: SystemTime, requested_bytes_per_second: Option<u64>) {
        let number = self.running.as_ref().or(self.last.as_ref()).map_or(0, |it| it.number) + 1;
        let began_unix_ms = unix_ms(now);
        self.running =
            Some(Pass { number, began_unix_ms, requested_bytes_per_second, ..Pass::default() });
    }
}

impl Pass {
    fn note(&mut self, findings: Findings) {
        self.repaired += findings.repaired;
        self.unrepairable += findings.unrepairable;
        self.missed_copies |= findings.missed_copies;
        for mut problem in findings.problems.into_iter().take(PROBLEMS_KEPT - self.problems.len()) {
            problem.truncate(problem.floor_char_boundary(PROBLEM_BYTES_MAX));
            self.problems.push(problem);
        }
    }

    /// Moves on to the first of `files` that has something left, and returns it.
    fn advance<'a>(&mut self, files: &'a [Arc<FileMap>]) -> Option<&'a FileMap> {
        let is_left =
            |file: &FileMap| (&file.name, file.size) > (&self.file, self.offset) && file.size > 0;
        let index = files.partition_point(|file| file.name < self.file);
        let index = index + files[index..].iter().take_while(|file| !is_left(file)).count();
        if let Some(file) = files.get(index).filter(|file| file.name != self.file) {
            (self.file, self.offset) = (file.name.clone(), 0);
        }
        self.total_bytes = files.iter().map(|file| file.size).sum();
        let before: u64 = files[..index].iter().map(|file| file.size).sum();
        self.done_bytes = self.total_bytes.min(before + self.offset);
        files.get(index).map(Arc::as_ref)
    }
}

/// One member's handle to the scrub, which it runs if it is or becomes the control node.
#[derive(Clone)]
pub struct Scrubber {
    runtime: Runtime,
    /// `None` until this member has taken the scrub over.
    state: Watched<Option<Scrub>>,
    losses: Watched<Vec<String>>,
}

impl Scrubber {
    pub(crate) fn start(database: &Database, compactor: &Compactor, settings: Settings) -> Self {
        let (pages, state) = (database.forest().pages().clone(), Watched::default());
        let (runtime, membership) = (pages.runtime().clone(), pages.membership().clone());
        let (group, database, compactor) =
            (pages.group().clone(), database.clone(), compactor.clone());
        vouch::serve(&database);
        let scrubber =
            Self { runtime: runtime.clone(), state: state.clone(), losses: Watched::default() };
        runtime.spawn(losses::watch(database.clone(), scrubber.losses.clone()));
        let worker =
            Worker { runtime, membership, group, pages, database, compactor, settings, state };
        scrubber.runtime.spawn(async move {
            tokio::select! {
                biased;
                () = worker.membership.evicted() => {}
                _ = worker.run() => {}
            }
        });
        scrubber
    }

    /// For `status`: the scrub if this member runs it, with the `losses` that it has met among the last pass's.
    pub(crate) fn report(&self) -> Option<Scrub> {
        let problems = self.losses.get();
        let own = Pass { unrepairable: problems.len() as u64, problems, ..Pass::default() };
        let own = (own.unrepairable > 0).then(|| Scrub { last: Some(own), ..Scrub::default() });
        Scrub::of_reports(self.order(Order::Look).into_iter().chain(own))
    }

    /// Returns `None` unless this member runs the scrub.
    pub fn order(&self, order: Order) -> Option<Scrub> {
        self.state.update(|state| {
            let scrub = state.as_mut()?;
            let requested = scrub.running.as_mut().map(|pass| &mut pass.requested_bytes_per_second);
            match (order, requested) {
                (Order::Look, _) | (Order::SlowDown, None) => {}
                (Order::SlowDown, Some(rate)) => *rate = None,
                (Order::Run { bytes_per_second }, Some(Some(rate))) => *rate = bytes_per_second,
                (Order::Run { bytes_per_second }, _) => {
                    scrub.begin(self.runtime.wall_clock(), Some(bytes_per_second));
                }
            }
            Some(scrub.clone())
        })
    }
}
