//! Consistent backups of a running database of any size, and restoring them.
//!
//! A backup first copies the runs that its store lacks. Then it copies the pages from the shared disks
//! while they go on changing, and meanwhile follows every redo log. When it has all the pages it fixes
//! the ends of all logs at one instant, reads up to there, and copies the rest of that instant's runs. A
//! restore merges the pages with their redo in one pass. The instances only answer requests (`service`);
//! all state lies with the command (`take`) and in its files (`part`, `base`, `run`, `manifest`, `series`).
//!
//! # Invariants
//!
//! 1. **No change is missed.** Each log is followed from where it had been cut before the first page
//!    was read, and what is cut is in the pages on disk. A node's logs continue one another, so a
//!    break is noticed, and then the backup starts over. (`take`)
//! 2. **A backup is one instant of history,** after the last page was read. Every member reported
//!    the same end of its log twice, each second report was asked for after all the first had come,
//!    and nobody joined or left. So between the two, all logs had just those ends. A commit appends
//!    its record while it holds all that it read and wrote, so those records are a prefix of the
//!    serial order, and hold every commit acknowledged by then. Only a bulk transaction can have its place before
//!    its record. An instant with such a gap is never taken. The backup waits, then has roles' work run
//!    again, and in the end fails if an administrator's is still in its way. (`service`, `take`)
//! 3. **The database never waits for a backup.** No redo is kept for it: one that falls a whole ring
//!    behind has to start over. To find the instant, commits are held for a round trip or two, but
//!    each member ends that hold by itself, and 2 does not rest on it.
//! 4. **Only a whole, sound backup is used.** Files are durable before they are listed, the manifest
//!    comes last, and each frame's checksum covers its file's identity and its place there. A page
//!    whose versions have a gap is an error too, and so is the absence of one that the trees have used.
//!    A backup is read back in this way before it counts as finished, with the runs that it shares. (`part`, `rebuild`, `take::runs`)
//! 5. **A restore serves all or nothing.** It runs as the formatting of new disks, which no instance
//!    can join until it is finished. (`restore`)
//! 6. **Memory does not grow with the pages.** Redo is stored in files sorted by page, and a restore
//!    needs one small buffer for each.
//! 7. **A backup has just the runs that its pages list.** The trees' manifests are read between the two
//!    reports of 2, and a run never changes, so a copy from any time will do. Members put off deleting
//!    those runs, for a bounded time and while there is room. If one is gone all the same, another
//!    instant is chosen, so no clock decides what a backup holds. (`service`, `take::runs`)
//! 8. **A page is shared with an earlier backup only if the disks still have those very bytes.** So
//!    the result is what copying it again would have given. Versions would not do: they repeat once
//!    the disks have been put back from copies. (`base`)
//! 9. **A backup's own pages and redo are of one history.** The disks can have been put back only
//!    before a cold start, so after any cold start they begin again. (`take`)
//! 10. **A backup goes only once the latest has been found sound,**
//!     and only one command changes a directory at a time. (`series`, `folder`, `bucket`)
//! 11. **A restore to a time applies each commit up to then that its backup lacks, or fails.** The backup notes where
//!     the logs ended at its instant, and between which two segments of the stream that lies. Both must be in
//!     one unbroken chain with all that is applied. (`archive`)
//! 12. **No file that a manifest lists is removed or shortened.** One that has rotted is replaced whole, by bytes that
//!     have passed their checksums. Each change is chosen before the lock is last seen to be held, and does no harm
//!     however late it lands. So no clock keeps two commands apart. (`take::runs`, `series`, `bucket`)

mod archive;
mod base;
mod bucket;
mod contents;
mod encrypted;
mod folder;
mod location;
mod manifest;
mod part;
mod rebuild;
mod restore;
mod run;
mod series;
mod service;
mod store;
mod take;

use std::io;
use std::time::Duration;

use conclave_pages::PageId;
use conclave_runs::RunId;
use conclave_runtime::{Runtime, Task};

pub use archive::{Archiver, Goal, Route, Standing, end_archive};
pub use conclave_stream::Time;
pub use contents::{Contents, Conversion, PageStream};
pub use encrypted::{Key, encrypt_if_empty, unlock};
pub use folder::Folder;
pub use location::{Access, Location};
pub use manifest::Manifest;
pub use rebuild::{Rebuild, verify, verify_contents};
pub use restore::{Bookmark, Restoration, restore};
pub use series::Series;
pub use service::{LargeWork, Refusal, Request, Service};
pub use store::{MemoryStore, Store};
pub use take::{Source, take, take_for_reader, time_of_day};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("there is no backup there")]
    Absent,
    #[error("the backup was never finished; run `conclave backup` on it again to finish it")]
    Unfinished,
    #[error("there is no backup {0} there; `conclave backups` lists those that are")]
    NoSuchBackup(u64),
    #[error(
        "backup {0} is the latest, which is always kept; to be rid of all, remove the directory"
    )]
    IsLatest(u64),
    #[error("another command is reading the backups")]
    BeingRead,
    #[error("{0:?} is there, and is no part of a backup; choose an empty or new directory")]
    Occupied(String),
    #[error("a backup of another database is there; choose another place, or remove it")]
    OtherDatabase,
    #[error("the backups there are encrypted; give their key with --key-file")]
    NeedsKey,
    #[error("that is not the key of the backups there, or their file `encrypted` is damaged")]
    WrongKey,
    #[error("no encrypted backup is there; encryption has to begin with an empty directory")]
    NotEncrypted,
    #[error("the backup is damaged: {0}; use another copy of it")]
    Damaged(String),
    #[error(
        "the backup's {what} are in format {found}, and this program knows only format {known}; \
         use the release of Conclave that made it"
    )]
    UnknownFormat { what: &'static str, found: u32, known: u32 },
    #[error(
        "redo was overwritten before the backup had read it; back up to faster storage, while less \
         is being written, or with larger redo logs"
    )]
    Overtaken,
    #[error("the cluster had a cold start meanwhile; run the command again")]
    Refounded,
    #[error("the cluster cannot be read: {0}; run the command again to go on from here")]
    Unavailable(String),
    #[error(
        "an administrator's large transactions have left no instant to back up for {} minutes; \
         let them end, or end them (see pg_stat_activity), and run the command again",
        .0.as_secs() / 60
    )]
    NoInstant(Duration),
    #[error("page {0} of the database has no sound copy; see `conclave check`")]
    CorruptPage(PageId),
    #[error("run {0} of the database is lost or has no sound copy; see `conclave check`")]
    CorruptRun(RunId),
    #[error("run {0} was replaced before it had been copied")]
    RunDeleted(RunId),
    #[error("the last backup's pages cannot be built upon: {0}")]
    UnfitBase(String),
    #[error("the backup lacks page {0}, which the database had lost; use an earlier backup")]
    MissingPage(PageId),
    #[error(
        "the data and its copies need {} MiB, and beside the redo logs the disks have {} MiB; \
         use more or larger disks",
        needed >> 20, free >> 20
    )]
    NoRoom { needed: u64, free: u64 },
    #[error("the archive is broken, as {0}; it begins again with a new backup")]
    Broken(conclave_stream::Break),
    #[error("the cluster refuses, as {0}")]
    Refused(String),
    #[error(
        "segment {segment} of stream {stream:016x} is missing from the archive, which is whole only up to {reach}"
    )]
    Gap { stream: u64, segment: u64, reach: Time },
    #[error(
        "the file `{end}` is missing or damaged, so the archive may have lost its end; it is whole up to {0}",
        end = archive::END
    )]
    Endless(Time),
    #[error(
        "the archive goes on after a break, but has no backup from after that; it is whole only up to {0}"
    )]
    Baseless(Time),
    #[error("from backup {base}, the archive reaches only up to {reach}")]
    BeyondArchive { base: u64, reach: Time },
    #[error("that is too early: the first moment that can be restored is {0}")]
    BeforeBackups(Time),
    #[error(
        "the cluster's clocks stepped or disagreed around that moment, so it is not known which commits came before it; \
         the nearest that can be restored: {}",
        .0.iter().map(|time| format!("{time}, ")).collect::<String>() + "latest"
    )]
    Undated(Vec<Time>),
    #[error("the archive cannot be applied: {0}")]
    Applying(#[from] conclave_transaction::Error),
    #[error(transparent)]
    Storage(#[from] conclave_storage::Error),
    #[error(transparent)]
    Io(io::Error),
}

impl Error {
    /// Whether a file that gives this may be at fault itself, as with a bad sector. Otherwise the store is,
    /// and nothing is known of the file.
    fn may_be_rot(&self) -> bool {
        use io::ErrorKind::*;
        match self {
            Self::Io(error) => !matches!(
                error.kind(),
                ResourceBusy
                    | TimedOut
                    | Interrupted
                    | PermissionDenied
                    | InvalidInput
                    | NotFound
                    | StaleNetworkFileHandle
            ),
            error => matches!(error, Self::Damaged(_)),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => Self::Io(error),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Overtaken => Self::Overtaken,
            Refusal::CorruptPage(page) => Self::CorruptPage(page),
            Refusal::CorruptRun(run) => Self::CorruptRun(run),
            Refusal::RunDeleted(run) => Self::RunDeleted(run),
            Refusal::ForNow(why) => Self::Unavailable(why),
            Refusal::Broken(why) => Self::Broken(why),
            Refusal::ForGood(why) => Self::Refused(why),
        }
    }
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The most bytes of pages and runs that a backup reads each second. Redo is read as fast as it comes.
    pub bytes_per_second: u64,
    /// How many pages, or blocks of a run, are read, or restored, at once.
    pub batch_pages: u64,
    /// How much of a log is read at once.
    pub chunk_bytes: usize,
    /// Requests in flight for pages, and again for redo.
    pub requests: usize,
    /// A file of a backup is ended once it has this much. A backup's memory is about six times it.
    pub part_bytes: usize,
    /// What a restore reads ahead in the pages, and again in all runs of redo together.
    pub read_ahead_bytes: usize,
    /// Batches of pages that a restore writes at once. Of runs it writes a quarter as many for each disk.
    pub writes: usize,
    /// How often the logs are looked at.
    pub poll_period: Duration,
    /// How often progress is recorded, for a later run to go on from.
    pub save_period: Duration,
    /// How long commits may be held to find an instant. It doubles on failure, up to half a second.
    pub hold_limit: Duration,
    /// How long an instance gets to answer before another is tried. It doubles each time.
    pub request_patience: Duration,
    /// How long a backup waits for a cluster that gives no answer.
    pub patience: Duration,
    /// How long it waits for a role's bulk transaction, before that has to run again.
    pub patience_with_roles: Duration,
    /// How long it waits for an administrator's, before it fails.
    pub patience_with_administrators: Duration,
    /// How often one run starts over because its redo is gone.
    pub restarts: u32,
    /// How often an archiver that has caught up writes a file.
    pub archive_period: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            bytes_per_second: 256 << 20,
            batch_pages: 256,
            chunk_bytes: 1 << 20,
            requests: 4,
            part_bytes: 128 << 20,
            read_ahead_bytes: 16 << 20,
            writes: 32,
            poll_period: Duration::from_millis(200),
            save_period: Duration::from_secs(10),
            hold_limit: Duration::from_millis(20),
            request_patience: Duration::from_secs(3),
            patience: Duration::from_secs(120),
            patience_with_roles: Duration::from_secs(60),
            patience_with_administrators: Duration::from_secs(3600),
            restarts: 2,
            archive_period: Duration::from_secs(1),
        }
    }
}

/// How far a backup, a verification or a restore has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub done_pages: u64,
    pub total_pages: u64,
    /// Of those done, the pages that an earlier run did.
    pub resumed_pages: u64,
    /// Of those done by this run, the pages that an earlier backup had already.
    pub shared_pages: u64,
    pub run_blocks: Tally,
    /// The redo that a backup has gathered.
    pub redo_bytes: u64,
    /// How often a backup has had to start over.
    pub restarts: u32,
    /// Once a backup has everything: how many pages it has read back, and of how many.
    pub read_back: Option<(u64, u64)>,
    /// Once the archive is being read: up to which time.
    pub replayed: Option<Time>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub done: u64,
    pub total: u64,
    /// Of those done, the ones that were there already.
    pub found: u64,
}

/// Work that goes on behind its caller, one piece at a time and in order.
#[derive(Default)]
struct Behind(Option<Task<Result<()>>>);

impl Behind {
    async fn start(
        &mut self,
        runtime: &Runtime,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) -> Result<()> {
        self.finish().await?;
        self.0 = Some(runtime.spawn_owned(work));
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        match self.0.take() {
            Some(task) => outcome_of(task).await,
            None => Ok(()),
        }
    }
}

async fn outcome_of<T>(task: Task<Result<T>>) -> Result<T> {
    task.await.unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::Interrupted).into()))
}
