//! Immutable sorted runs: the rows that no longer change, in files that every instance reads and
//! caches without a lock.
//!
//! The runs of one tree form [`Levels`], in which a newer run hides an older one's rows. This crate
//! writes, reads and merges them. Which runs a tree has is decided above, by transactions.
//!
//! | module | idea |
//! |---|---|
//! | `file`, `list`, `layout` | the bytes of a run |
//! | `filter`, `ends`, `heads` | proving without I/O that a key, or a range of keys, is absent |
//! | `writer`, `run` | making one run, and looking into one |
//! | `levels`, `many`, `scan` | looking into all the runs of a tree |
//! | `stack`, `policy`, `merge`, `pace` | choosing what to compact, and doing it without bursts |
//! | `excise` | cutting a range of keys out of all runs |
//! | `spare` | leaving old runs their second copy while no pair of disks is whole |
//! | `expiry` | rows that count as tombstones from some time on |
//! | `store`, `residency`, `share` | one instance's files, block cache and memory for filters |
//! | `pins` | keeping replaced runs a while for a backup, or for the change stream |
//! | `verify` | checking and repairing a run |
//!
//! # Invariants
//!
//! 1. **A run never changes, and its id is never used again.** So anything cached is current. A
//!    [`NewRun`] exists only once every copy of the run is durable.
//! 2. **Failure never means "absent".** Each block's checksum covers the run's id and the block's
//!    place. A bad copy is read from its mirror and repaired, or else is an error. A filter or a list of
//!    prefix ends that is not in memory says "maybe".
//! 3. **A deleted run is never read as something else.** Each is a file of its own, and the storage
//!    manager reuses a file's space only when every member has stopped reading it or has been fenced.
//!    Whoever is late gets [`Error::Deleted`].
//! 4. **Of two runs that hold a key, the one of higher rank is newer,** and runs of one rank do not
//!    overlap. [`Levels::admits`] refuses an edit that would break this.
//! 5. **A merge loses nothing.** It drops a tombstone, or a row that has expired, only if no older run can hold the key, and checks
//!    that the count and the hash of its inputs equal those of what it wrote and dropped.
//! 6. **Memory does not grow with the data,** but for 170 bytes for each segment of about 2 MiB. The
//!    filters give way to those.
//! 7. **Only a filter that has been tested says "absent".** The writer tries every key on it, and puts
//!    its checksum into the directory. One that differs from that says "maybe". (`seal`)
//! 8. **No run that has two copies is rewritten with one,** however full the disks are. (`spare`)

mod ends;
mod excise;
mod expiry;
mod file;
mod filter;
mod heads;
mod layout;
mod levels;
mod list;
mod many;
mod merge;
mod pace;
mod pins;
mod policy;
mod residency;
mod run;
mod scan;
mod seal;
mod share;
mod spare;
mod stack;
mod store;
mod verify;
mod writer;

use std::time::Duration;

pub use conclave_storage::Purpose;
pub use ends::Prefixer;
pub use excise::{Excision, Remnants};
pub use expiry::Expiry;
pub use file::{Flaws, verify_block};
pub use layout::{Digest, FORMAT, RunId, RunMeta};
pub use levels::{Edit, Levels, Listed, Rank};
pub use pace::Pace;
pub use pins::Keeper;
pub use policy::Compaction;
pub use run::Run;
pub use scan::Scan;
pub use store::{Statistics, Store};
pub use writer::{NewRun, Writer};

/// The most bytes that a key and its value may have together, so that any entry fits a block.
pub const ENTRY_SIZE_MAX: usize = 4000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A compaction has replaced the run. Look again in the tree's present runs.
    #[error("run {0} has been deleted")]
    Deleted(RunId),
    #[error("run {0} is damaged: {1}")]
    Damaged(RunId, String),
    /// Every device that holds a copy has failed the read. They may recover, so this is no damage.
    #[error("{}", conclave_storage::Error::Unreadable)]
    Unreadable,
    #[error(transparent)]
    Storage(conclave_storage::Error),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Sizes and times. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Settings {
    /// For filters, prefix ends and cached blocks together, until [`Store::set_memory`] says otherwise.
    pub memory_bytes: u64,
    /// How often it is decided afresh which filters deserve that memory.
    pub residency_interval: Duration,
    /// The bytes of rows in a block. Only tests want less than fits.
    pub block_bytes: usize,
    /// The blocks of rows that share one index, one filter and one list of prefix ends.
    pub segment_blocks: usize,
    /// The most that is written to a disk at once, since a commit's redo may have to wait behind it.
    pub write_blocks: usize,
    /// How far one level is read ahead of a scan, until that has become very long.
    pub read_ahead_blocks: usize,
    /// A compaction writes runs of this size, or larger ones for a tree of thousands.
    pub run_bytes: u64,
    /// Runs are merged into older ones that are at most so many times as large.
    pub level_ratio: u64,
    /// Flushed runs are merged into the levels when so many lie on top of each other.
    pub flushed_depth: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 256 << 20,
            residency_interval: Duration::from_millis(250),
            block_bytes: file::PAYLOAD_SIZE,
            segment_blocks: 512,
            write_blocks: 32,
            read_ahead_blocks: 32,
            run_bytes: 64 << 20,
            level_ratio: 2,
            flushed_depth: 2,
        }
    }
}

impl Settings {
    /// Gives a few hundred rows several levels of runs, each of several segments and blocks.
    pub fn small() -> Self {
        Self {
            memory_bytes: 64 << 10,
            block_bytes: 256,
            segment_blocks: 3,
            write_blocks: 2,
            read_ahead_blocks: 2,
            run_bytes: 24 << 10,
            ..Self::default()
        }
    }
}
