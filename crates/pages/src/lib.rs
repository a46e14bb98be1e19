//! The page cache, its global locks, checkpoints and recovery. It knows nothing of what pages hold.
//!
//! A page is used under a *latch*, which is local and short, and can be had only while this instance
//! has the page's *global lock*. Locks stay where they are until another instance asks. A directory,
//! hashed over the members, knows who holds what, and dirty pages go from cache to cache.
//!
//! Each part keeps its state to itself, and uses only those above it in this table. A test keeps
//! that true.
//!
//! | module | type | idea |
//! |---|---|---|
//! | `witness` | `Witness` | knowing, on other disks, each page's last write |
//! | `stored` | `Stored` | judging a page's copies by that |
//! | `offload` | `OffloadFiles` | where pages go while their pair of disks is slow |
//! | `file` | `DataFile` | where pages lie on disk |
//! | `stranded` | `StrandedRedo` | keeping redo for which there is no page just now |
//! | `cache` | `BufferCache` | using and changing the pages that are here |
//! | `replay` | | bringing a copy of a page up to date from the logs |
//! | `peers` | `Post` | the members, and the messages between them |
//! | `locks` | `Locks` | getting pages that are not here: claims, and the lock protocol |
//! | `disk` | `Loader`, `PageWriter`, `Evictor` | reading, writing and evicting pages |
//! | `warm_spare` | `WarmSpare` | making the hub's death or departure cheap |
//! | `recovery` | `Recovery` | lock reconfiguration, and finding the redo of lost pages |
//! | `checkpoint` | `Checkpointer` | bounding the logs |
//! | `instance` | [`Pages`] | all of these put together; draining, checks, naming and export |
//!
//! The logs are write-ahead logs (WAL), and a position in one is an LSN.
//!
//! # Invariants
//!
//! 1. **Among the members, a page that is held exclusively is held by nobody else, and every held
//!    copy is current.** The directory runs one operation on a page at a time, and after a change of
//!    membership serves no page of which it is unsure until every member has said what it holds. An
//!    evicted instance may go on with old copies, so answers must wait for [`Pages::confirm`] or for
//!    a write to the log, both of which it is refused.
//! 2. **A version leaves its instance, for a peer or a disk, only once its redo is durable.** So the
//!    logs hold, without gaps, every version that anyone else has seen, and no number is used twice.
//! 3. **Only a page's owner has it written, once at a time, and stays its owner until the write has
//!    ended.** A late write can therefore never land on a newer one. A dead owner's are fenced. Only a write to
//!    another place may overlap one that is waited for no longer (`disk::divert`).
//! 4. **A page without an owner is current on every mirror, or else is a suspect of its directory
//!    partition.** An owner drops a page only when it is clean, and passes on the duty to write it
//!    otherwise. A page becomes a suspect when its owner or its partition's lock master dies, or any member
//!    dies while the page is in transit. A suspect is granted to nobody until the logs have been read.
//! 5. **Redo is kept until its version of the page, or a later one, is on every mirror,** wherever
//!    the page has gone since; see `checkpoint`. With 2, any sound copy on disk plus the logs gives a
//!    lost page's last durable version. A gap is reported as corruption, never skipped. Redo that no copy
//!    can take is moved to a file, and the copies are left as they are: one may be read aright later.
//! 6. **No safety argument mentions time.** Timers only decide how long claims keep pages, when
//!    checkpoints run, and when a blocked request gives up.
//! 7. **Memory does not grow with the data.** The directory lists only pages that are cached or being
//!    recovered, and recovery takes as many passes as it needs to stay within its allowance.
//! 8. **One disk's word is not enough.** A page is read from every online copy, and the newest sound one wins. A lost page
//!    is rebuilt from one copy, if that is the write which its mark names. None is reported lost, and none is overwritten as blank, while a copy of it is away.
//! 9. **No page is served, exported or rebuilt at a version below its mark, or read from a copy beyond it.** A mark precedes its write, and
//!    only rises, so whatever a disk holds of a page leads to its mark. Until the write has ended the page is dirty and
//!    its redo is kept. So the write that a mark names is current, unless the page has an owner or is a suspect.
//! 10. **A mark is never worked out from its page's copies.** One that two failure groups do not have sound is *in doubt*,
//!     and its page is not served until it is written from a cache, or an operator trusts what is left. A new edition
//!     would make that doubt last, so while a vote disk is away that may settle it, the writes of those pages wait.
//! 11. **Of two commits that latch one page, at least one to change it, the later has the greater [`Position`],**
//!     whichever logs they are in, and whoever has died between them. (`clock`)
//! 12. **A recovery finds every change of a lost page that no finished write holds.** It is in a dead log, or a living
//!     member has passed it on, and has a past image or has its log read (`locks::past`). Any other is at or below the mark.
//! 13. **A write counts once it is on every mirror of one place:** the data file, or an off-load file. Whoever does not find the
//!     marked write in the first reads all the others. One of those goes only after a later write of each of its pages is stamped.
//! 14. **A warm spare's copy is a version that its page has had, and its cover names only logs that it has absorbed and kept.** A copy
//!     begins as a loan, an image in a log, or the write that a mark has named. So by 12 it is current once it has taken
//!     the changes that a recovery finds, and has reached the page's mark. No other is adopted. Pages that move in bulk take their locks as any do.
//!
//! Mutexes are taken in the order: gate; one directory partition or one holder; latches
//! in rising order of page; one partition of warm spare copies; anything else.

mod age;
mod cache;
mod checkpoint;
mod clock;
mod context;
mod disk;
mod error;
mod event;
mod file;
mod instance;
mod locks;
mod offload;
mod page;
mod peers;
mod queue;
mod recovery;
mod replay;
mod settings;
mod statistics;
mod stored;
mod stranded;
#[cfg(feature = "testing")]
pub mod testing;
mod warm_spare;
mod window;
mod witness;

pub use age::Age;
pub use cache::bias::BiasedLatch;
pub use cache::entry::{CommitHeader, Entry, Tag, entries};
pub use cache::hold::Hold;
pub use cache::latch::{Peek, ReadLatch, WriteLatch};
pub use cache::record::{Record, record_size};
pub use clock::{Clock, Day, Floor, Position, Reading};
pub use conclave_redo::{
    Flaws as RingFlaws, Lsn, Reservation, log_block_claim, node_of_file as ring_of_file,
    provide_ring,
};
pub use error::Error;
pub use event::{Event, Observation};
pub use file::format;
pub use instance::check::{CheckReport, Flaw, Problem};
pub use instance::{EmptyCache, Pages, export};
pub use locks::{Claim, Delay, Offer, Precedence, WaitLimits};
pub use offload::{OFFLOAD_PREFIX, offloaded_pages};
pub use page::{Apply, BODY_SIZE, Body, DATA_FILE, Mode, PageCopy, PageId, Prefetch, Version};
pub use peers::roster::NODE_MAX;
pub use recovery::dead_log::Notes;
pub use settings::Settings;
pub use statistics::Statistics;
pub use stranded::STRANDED_PREFIX;
pub use witness::{SHEET_PAGES, WITNESS_FILE, WITNESS_OPTIONS, sheet_of_marks};
