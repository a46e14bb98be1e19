//! The change stream: the commits of all logs in one order, and applying them to another database.
//!
//! While there is a *reader*, the control node runs a *collector*. A few times a second it closes a *tick*,
//! merges the logs up to there, and appends the result to the *spool*, on the data disks, as *segments*. Any
//! member serves those. An [`Applier`] writes their rows into a copy of the database.
//!
//! | module | idea |
//! |---|---|
//! | `cursors`, `discards` | how far each node's logs have been followed |
//! | `tick`, `rank`, `merge`, `dating` | which commits come next, in which order, and with which times |
//! | `pace` | knowing how far the other members' steady times have come |
//! | `timekeeper` | the time of day by which all members go |
//! | `frame`, `segment`, `attachment` | the bytes of the stream |
//! | `spool`, `register`, `register_file` | the segments and the readers, on the disks |
//! | `positions` | where the feed's positions begin, and when they leap |
//! | `collector`, `service` | the control node's part, and every member's |
//! | `apply` | writing rows in large sorted batches |
//!
//! # Invariants
//!
//! 1. **Every prefix of the stream holds all that its commits rest on.** Each log keeps its order, and of the
//!    logs' next records the one with the least rank comes first. While the machines' raw clocks keep pace, a prefix also holds
//!    all that was acknowledged before any of its commits began. (`tick`, `rank`, `merge`, `pace`)
//! 2. **So does the part of it up to any time,** whatever the machines' clocks say. By the cluster's time of day, it has all
//!    commits that were acknowledged by then, and none that began later. Where that steps, a new *period* begins, and
//!    times are compared only within one. (`dating`)
//! 3. **Each durable commit since the stream began is in it once.** A segment says how far it has taken each
//!    log, and the next goes on from there, whoever makes it. It is shown only once it is durable. (`spool`)
//! 4. **Nothing is passed over in silence.** A segment has the hash of the one before. Whoever needs redo, a
//!    segment or an attached run that is gone is *broken*, and is told why. (`segment`, `collector`)
//! 5. **The database never waits for the stream.** No redo is kept for it: what has been cut can be read until
//!    its ring wraps. Segments and attached runs are kept for the readers only while there is room. (`collector`)
//! 6. **Without a reader nothing is done,** but that the control node is asked before a run is deleted, and clocks are compared.
//! 7. **Applying commits again does no harm,** if all later ones follow. Rows are written blindly. (`apply`)
//! 8. **Nothing is given up while a disk that is away may have it.** The vote disks say how far the spool has been shown.
//!    A collector goes on only from there, or once every copy has been heard. (`collector::takeover`, `register_file`)
//! 9. **SQL, backups and the stream go by the same clocks:** those of most vote disks. No one clock moves that time. (`timekeeper`)

mod apply;
mod attachment;
mod collector;
mod cursors;
mod dating;
mod discards;
mod frame;
mod merge;
mod pace;
mod positions;
mod rank;
mod register;
mod register_file;
mod segment;
mod service;
mod spool;
mod tick;
mod timekeeper;

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use apply::{Applier, Batch, Writer};
pub use attachment::Slice;
pub use collector::{Order, Reach, Start, Survey};
pub use cursors::{Cursors, Rings, rings_of};
pub use dating::Time;
pub use positions::position_at;
pub use register::{Kind, Reader, Status};
pub use segment::{Commit, Link, NO_TREE, Segment};
pub use service::{Delivery, Request, Stream, check_file, kept_run};
pub use spool::Place;
pub use timekeeper::{ClockOwner, WrongClock};

/// Begins the names of the stream's files in the disk group.
pub const FILE_PREFIX: &str = "db/stream/";

/// Why a reader cannot go on from where it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Break {
    #[error("redo was overwritten before it had been collected")]
    RedoLost,
    #[error("it fell too far behind")]
    TooFarBehind,
    #[error("the disks had no room for what it had yet to copy")]
    NoRoom,
    #[error("a part of the stream that it had yet to copy was lost or damaged")]
    Lost,
    #[error("the cluster's disks went back to an earlier state of the stream")]
    Forked,
    /// Only releases before 0.6 break a stream for this, but a stored reader may still name it.
    #[error("the instances' clocks went back")]
    ClockWentBack,
    #[error("the cluster gave its place to another")]
    Demoted,
    #[error("it read the cluster of which this one is a copy")]
    Copied,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Broken(#[from] Break),
    /// Asking again will not help.
    #[error("{0}")]
    Refused(String),
    /// Asking again, perhaps elsewhere, may succeed.
    #[error("{0}")]
    ForNow(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

fn for_now(cause: impl std::fmt::Display) -> Error {
    Error::ForNow(cause.to_string())
}

/// What is wrong with some bytes of the stream. It reads as the rest of a sentence that names them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("fails its checksum")]
    Checksum,
    #[error("is in format {0}, and this program knows only those up to {known}", known = frame::FORMAT_WITH_LEAP)]
    UnknownFormat(u8),
    #[error("is of level {0}; use the release of Conclave that wrote it")]
    LaterLevel(conclave_types::Level),
    #[error("is malformed")]
    Malformed,
    #[error("does not follow segment {0}")]
    Unlinked(u64),
}

/// Sizes and times. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Settings {
    pub tick_period: Duration,
    /// How long a request waits for a tick.
    pub tick_patience: Duration,
    /// For how long redo must have been unreadable, with all vote disks online, to count as lost.
    pub redo_patience: Duration,
    /// How much of a log is read at once.
    pub chunk_bytes: usize,
    /// A segment, or a slice of an attachment, is ended once it has this much, unpacked.
    pub segment_bytes: usize,
    /// The most that the spool holds, in one copy. Nor do its copies take over a quarter of the disks.
    pub spool_bytes: u64,
    /// How many bytes of rows an applier sorts at a time. Its memory is about four times that.
    pub batch_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            tick_period: Duration::from_millis(200),
            tick_patience: Duration::from_secs(5),
            redo_patience: Duration::from_secs(10),
            chunk_bytes: 1 << 20,
            segment_bytes: 2 << 20,
            spool_bytes: 128 << 30,
            batch_bytes: 32 << 20,
        }
    }
}
