//! Strictly serializable transactions on rows of bytes.
//!
//! A transaction reads cached leaves and buffers its writes. To commit it latches every leaf that
//! it touched, checks that what it read still stands, applies its writes as one redo record, and
//! lets go. Only then does it wait for the log. A transaction that arrives whole is run like this:
//!
//! ```text
//! loop: prefetch, run, commit; on a Conflict, restart
//! ```
//!
//! | module | idea |
//! |---|---|
//! | `transaction`, `reads`, `writes` | one transaction, from its first read to its answer |
//! | `commit` | what it proposes, and the committer that validates and applies that |
//! | `scan`, `rows`, `snapshot` | reading ranges, and long reads that block nobody |
//! | `access_set`, `wants` | the rows that it is expected to touch, so that they are fetched in one wave |
//! | `fetches`, `footprints`, `leaf_writes` | the leaves that it has had to fetch, and the trees and leaves that it has really used |
//! | `batch` | many inserts that assume what they would read, and are sent to their leaves |
//! | `bulk_transaction`, `ingested_run` | a bulk transaction, which reads a snapshot and may write private runs |
//! | `manifest`, `cold`, `findings`, `proxy`, `growth` | the immutable runs beneath a tree, and reading them ahead |
//! | `clutter`, `lookups`, `dirt` | noticing which rows had better be in leaves, and which in runs |
//! | `speculation` | attempts on a hot row read each other's writes, and commit in that order |
//! | `priorities` | fairness to those that keep losing |
//! | `lock`, `notes` | the locks that a transaction has only noted, and that its commit checks |
//! | `locked_keys` | the keys that a bulk transaction will write, and that others keep off |
//! | `fresh`, `bulk`, `overflow` | making, filling and dropping trees; values larger than a leaf |
//! | `copy` | what differs in a cluster that is not the primary |
//! | `stream`, `change_log` | reading commits back from the logs, and what else they tell such a reader |
//! | `retention` | ages and horizons, by which rows expire |
//! | `scratch` | bytes that wait on the disks: spilled rows and before-images |
//! | `memory` | what transactions may hold |
//! | `hooks` | all that it knows of the layer that decides where it runs |
//!
//! # Invariants
//!
//! 1. **A transaction takes effect at one instant**: when it holds the latches, and so the global locks,
//!    of all its leaves, and finds its reads unchanged. That instant lies between its start and its
//!    answer, which makes the history strictly serializable. Reads are compared by value, so a
//!    change to a neighbouring row, or a split, is no conflict. Nor is a change of [`Columns`] that it has not used, or
//!    one of its [`Premise`] that the layer above finds harmless. (`commit`, `reads`)
//! 2. **No answer leaves early.** `commit` and `confirm` return once everything seen is durable,
//!    and this instance has been a member at some time after the call: its own redo write proves
//!    that, and a reader asks the vote disks. No proof is kept for a later answer. That of an open
//!    transaction's answer may begin as soon as its request has arrived (`transaction::proof`). A caller
//!    that does the waiting itself is given a [`Commit`] or a [`Validated`] to wait with.
//!    (`commit::release`)
//! 3. **A snapshot is a cut through the logical clock**, with every conflicting pair of commits on
//!    the proper sides of it. One that might not be is given up. (`snapshot`)
//! 4. **A tree is reclaimed only when no committed row keeps it** and its maker can no longer
//!    commit one, or have another member do so. (`fresh`)
//! 5. **A leaf that lacks a key defers to the runs,** of any published generation from its last trim on.
//!    A read of runs keeps their generation, and the commit checks that under the latch too: by value
//!    alone, a key that was inserted and flushed meanwhile would still look absent. Of the flushes that have a key
//!    and run together, one at most is published. (`cold`, `reads`, `manifest::rivals`)
//! 6. **Every change goes through a leaf,** or is an ingested run, which has its own argument (`ingested_run`). From the time
//!    that a flush has copied it, a delete leaves a tombstone there, unless no run can hold the row.
//!    Before-images hold what a row was, wherever it lay, so flushes and compactions are
//!    invisible to snapshots, which pin no run. (`commit`, `scan`)
//! 7. **Every change of a row is in its commit's record,** as a row or in an attachment, under a position that
//!    orders it among all commits that it conflicts with. (`stream`, `commit::rows`)
//! 8. **A row below its tree's horizon is absent,** whether or not it is still stored. A horizon only rises, and
//!    merges apply it only once nobody can confirm a read that went by a lower one. (`retention`)
//!
//! Access sets, hooks, priorities and speculative reads make things quick or fair. No invariant rests on them.

mod access_set;
mod batch;
mod bulk;
mod bulk_transaction;
mod change_log;
mod clutter;
mod cold;
mod commit;
mod copy;
mod database;
mod dirt;
mod error;
mod fetches;
mod findings;
mod footprints;
mod fresh;
mod growth;
mod hooks;
mod ingested_run;
mod leaf_writes;
mod lock;
mod locked_keys;
mod lookups;
mod manifest;
mod memory;
mod notes;
mod overflow;
mod priorities;
mod proxy;
mod reads;
mod retention;
mod rows;
mod sample;
mod scan;
mod scratch;
mod settings;
mod snapshot;
mod speculation;
mod stream;
#[cfg(feature = "testing")]
pub mod testing;
mod transaction;
mod wants;
mod writes;

pub use access_set::{AccessSet, Indexed, Intent};
pub use bulk::BulkLoad;
pub use bulk_transaction::{Changed, Changes, Merge, Merged, Round};
pub use change_log::{ChangePart, ChangeSpiller, SpilledChanges};
pub use clutter::{Clutter, ClutterMeter};
pub use cold::unless_tombstone;
pub use commit::{Commit, Committer, Confirmation, Validated};
pub use conclave_pages::WaitLimits;
pub use conclave_runs::{Prefixer, Purpose, RunMeta};
pub use conclave_tree::{Allowance, TreeId};
pub use conclave_types::{Direction, KeyBuffer, KeyRange};
pub use copy::{ReplayPause, UNFINISHED_KEY, UNFINISHED_ROOT_KEY, tree_kept_by};
pub use database::{Counts, Database, Meters};
pub use dirt::{Dirt, DirtMeter};
pub use error::{Error, Result};
pub use fetches::Fetched;
pub use footprints::{Footprint, FootprintMeter, RowSample, SampledRow};
pub use fresh::{FreshTree, TreesInDoubt};
pub use growth::{Growth, GrowthMeter};
pub use hooks::Hooks;
pub use ingested_run::{FlushRequest, IngestedRun, IngestedRunReader};
pub use leaf_writes::{LeafWriteMeter, LeafWrites};
pub use lock::{Lock, LockKind, LockMode, SessionId, Turn};
pub use locked_keys::{LockedKeys, UnnamedKeys};
pub use lookups::{LookupMeter, Lookups};
pub use manifest::{Coverage, Manifest};
pub use notes::{Claimant, LockCheck, LockVerdict, Note, Notes, Tenure, Watch};
pub use overflow::{RowMap, cut_long_values, join_long_values};
pub use proxy::Readers;
pub use reads::ReadMark;
pub use retention::{Horizons, RowAge, SettledHorizons};
pub use rows::{Cursor, Rows, prefix_end};
pub use sample::Sample;
pub use scratch::{Scratch, ScratchWriter};
pub use settings::Settings;
pub use snapshot::{Cut, Departure, ExportedSnapshot, Handover, StoredCut, era_of};
pub use speculation::{Admission, Columns, CompareRows};
pub use stream::{Attachment, LoggedCommit, commits_of};
pub use transaction::{Aside, KeptSnapshot, Premise, PrivateWrites, RootChange, Transaction};
pub use writes::Savepoint;

/// The longest key. It leaves room for the marks that an overflow value's pieces add to it.
pub const KEY_LENGTH_MAX: usize = conclave_tree::KEY_SIZE_MAX - overflow::PIECE_KEY_OVERHEAD;

/// Keys that begin with this byte belong to this crate. Callers neither write nor see them.
pub const RESERVED: u8 = 0xFF;
