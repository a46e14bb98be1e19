//! The background work that keeps trees small: flushing their rows into runs, compacting the runs, and
//! deleting the files that nothing lists.
//!
//! | module | runs on | idea |
//! |---|---|---|
//! | `policy` | every member | what to flush and why, how fast flushes and merges go, and how much new work to let in; no I/O and no clock |
//! | `control` | the same | the task that gives the policy its load at each tick, and carries out its plan |
//! | `sample` | the same | the task that takes the policy's measurements which may wait for the disks |
//! | `report` | the same | the task that tells each home what was done to its trees, and hears from the hub how all homes fare |
//! | `flush` | each home, for its ranges of the trees, as it has the leaves | mark and copy, write, publish, trim |
//! | `retrieve` | the same | a flush in reverse, where scans keep passing tombstones |
//! | `compact` | the members that are no homes, or else all | merge runs; each tree's merges are dealt out among them |
//! | `retire` | the same | which runs to merge for the rows that have expired in them |
//! | `shed` | one of those | while old runs may not be written anew, which have no row left |
//! | `memory` | every member | runs get the part of the cache that pages do not need |
//! | `readers` | every member | who reads each range of keys of the trees that do not fit one memory |
//! | `space` | every member | how much space is left for compacting, and whether deletes are urgent |
//! | `sweep` | every member | free what a failure, or a dropped tree, has left behind |
//! | `check` | whoever is asked | verify the listed runs, and the leaves' marks |
//!
//! # Invariants
//!
//! 1. **No flush, retrieval or compaction changes any answer,** and each may stop at any step. Nobody owns
//!    a tree: of two that have a key in common, the transaction that publishes lets only one through.
//! 2. **Only what is durable is published:** the redo of the marks, and so of the rows that were copied
//!    under them, and every copy of the run.
//! 3. **A leaf is trimmed only by the flush that published its rows,** after that was durable.
//! 4. **A file is deleted only when it is not listed and never will be.** That its maker has let go of
//!    it, or has been evicted, is settled before the manifests are read.
//! 5. **Debt is bounded.** A tree whose runs lie too deep is not flushed, and grows as a B-tree meanwhile.
//!    So do all while the runs' extents hold more padding than the free space can afford, or a sixteenth of the group.
//!    While flushes are behind, large commits are slowed, and they go first in a full cache. Before the cache overflows, the log fills
//!    or flushes stop for depth, all new work is held to the pace of the flushes, the checkpoint or the merges. It is never stopped.
//! 6. **Full disks can be emptied.** Tombstones and retired rows alone are flushed then, and merged into as few runs at a
//!    time as the disk group's headroom can take. While the disks are only tight, one flush of them goes at a time.

#![recursion_limit = "256"] // Proving that a flush is `Send` goes through every layer below.

mod check;
mod compact;
mod control;
mod flush;
mod memory;
mod policy;
mod readers;
mod report;
mod retire;
mod retrieve;
mod sample;
mod shed;
mod space;
mod sweep;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_routing::Router;
use conclave_runs::Prefixer;
use conclave_runtime::{Runtime, Watched};
use conclave_transaction::{Database, Result, Transaction, TreeId};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

pub use check::{Problem, RunsReport};
pub use policy::{FlushCause, ThrottleLimit};

/// Says how a tree's keys fall into groups, if they do.
pub type Prefixers = Arc<dyn Fn(TreeId) -> BoxFuture<'static, Option<Prefixer>> + Send + Sync>;

/// Says whether the transaction may write to a tree, and makes its commit fail if that changes.
pub type Gate =
    Arc<dyn for<'a> Fn(&'a mut Transaction, TreeId) -> BoxFuture<'a, Result<bool>> + Send + Sync>;

/// Sizes and times. No promise depends on any of them.
#[derive(Clone, Debug)]
pub struct Settings {
    /// When all trees together have grown by this much, the one that has grown most is flushed.
    pub delta_bytes: u64,
    /// The same for rows that came back from the runs by being updated, and are likely to be again.
    pub promoted_bytes: u64,
    /// A tree whose checkpoints write fewer leaves a second is not flushed for that.
    pub scattered_leaves_per_second: f64,
    /// Rows are retrieved when scans have passed so many tombstones in the last sixteen ticks or so.
    pub clutter_max: u64,
    /// How many bytes of rows make one flushed run.
    pub slice_bytes: usize,
    /// The pause between telling the members of a flush and trimming, for their requests under way.
    pub trim_delay: Duration,
    /// A tree with so many layers of runs is not flushed. Up to as many more do not count while merges must spare them.
    pub depth_max: usize,
    /// How many compactions one member does at a time, and how many more of flushed runs.
    pub compactions_max: usize,
    /// Growth is averaged over this long, and expired rows are to be dropped within it.
    pub debt_horizon: Duration,
    /// Once all runs together grow by so many bytes a second, and until that has halved, the disks are dearer than layers.
    /// Merges are then rarer, and give way while writes are slow.
    pub thrifty_growth: u64,
    /// A compaction writes at least so many bytes a second, as does a flush.
    pub least_pace: u64,
    /// So many commits a second are let in, however far background work is behind, unless the flushes carry fewer.
    pub least_admitted: f64,
    /// How long a replaced run is kept for those who are still reading it.
    pub delete_delay: Duration,
    /// What runs may use for filters and blocks, however full the cache is.
    pub least_memory: u64,
    /// How often it is asked whether anything is due.
    pub tick: Duration,
    /// How often those who compact read the horizons.
    pub horizon_interval: Duration,
    /// The pause after a failure.
    pub retry_pause: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            delta_bytes: 128 << 20,
            promoted_bytes: 512 << 20,
            scattered_leaves_per_second: 500.0,
            clutter_max: 20_000,
            slice_bytes: 16 << 20,
            trim_delay: Duration::from_millis(25),
            depth_max: 24,
            compactions_max: 2,
            debt_horizon: Duration::from_secs(20),
            thrifty_growth: 8 << 20,
            least_pace: 12 << 20,
            least_admitted: 2000.0,
            delete_delay: Duration::from_secs(1),
            least_memory: 8 << 20,
            tick: Duration::from_millis(100),
            horizon_interval: Duration::from_secs(1),
            retry_pause: Duration::from_secs(1),
        }
    }
}

impl Settings {
    /// Flushes after a few dozen rows.
    pub fn small() -> Self {
        Self {
            delta_bytes: 2 << 10,
            promoted_bytes: 2 << 10,
            scattered_leaves_per_second: 0.0,
            clutter_max: 16,
            slice_bytes: 6 << 10,
            least_memory: 2 << 10,
            trim_delay: Duration::from_millis(2),
            delete_delay: Duration::from_millis(2),
            ..Self::default()
        }
    }

    /// Never flushes.
    pub fn off() -> Self {
        let never = u64::MAX;
        Self { delta_bytes: never, promoted_bytes: never, clutter_max: never, ..Self::default() }
    }
}

/// The runs as this member knows them, and its own work on them since its incarnation began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub runs: u64,
    pub run_bytes: u64,
    /// The most runs that a look-up in any tree has to consider.
    pub depth: u64,
    /// What waits to be compacted.
    pub debt_bytes: u64,
    pub flushes: u64,
    pub flushed_bytes: u64,
    pub retrievals: u64,
    pub compactions: u64,
    pub compacted_bytes: u64,
    /// Flushes and compactions that ended in an error.
    pub failures: u64,
    pub store: conclave_runs::Statistics,
}

#[derive(Default)]
struct Counters {
    /// By `FlushCause`.
    flushes_started: [AtomicU64; FlushCause::ALL.len()],
    /// By `ThrottleLimit`.
    throttled_microseconds: [AtomicU64; ThrottleLimit::ALL.len()],
    flushes: AtomicU64,
    flushed_bytes: AtomicU64,
    /// A flush passes each twice.
    passed_leaves: AtomicU64,
    /// Each flush that is making room in the cache has a clone.
    under_way: Arc<()>,
    retrievals: AtomicU64,
    compactions: AtomicU64,
    compacted_bytes: AtomicU64,
    failures: AtomicU64,
}

/// One incarnation's handle on this layer. Cheap to clone.
#[derive(Clone)]
pub struct Compactor {
    router: Router,
    prefixers: Prefixers,
    gate: Gate,
    settings: Arc<Settings>,
    counters: Arc<Counters>,
    space: Watched<policy::FreeSpace>,
    retirement: Arc<parking_lot::Mutex<retire::Retirement>>,
    /// How much of each tree's depth is due to runs that keep a copy on absent disks.
    spared_depths: Watched<BTreeMap<TreeId, usize>>,
    /// Held by the one compaction that may use the headroom, until its inputs are gone.
    headroom_turn: Arc<tokio::sync::Mutex<()>>,
    is_cold: Watched<bool>,
}

impl Compactor {
    /// Once for each database. Its tasks run in the database's scope.
    pub fn start(router: &Router, prefixers: Prefixers, gate: Gate, settings: Settings) -> Self {
        let (settings, counters, space) = (settings.into(), Arc::default(), Watched::default());
        let (router, (retirement, spared_depths, headroom_turn)) =
            (router.clone(), Default::default());
        let compactor = Self {
            router,
            prefixers,
            gate,
            settings,
            counters,
            space,
            retirement,
            spared_depths,
            headroom_turn,
            is_cold: Watched::default(),
        };
        compactor.warm_up_as_a_newcomer();
        control::Controller::start(&compactor);
        compactor.runtime().spawn(
            compactor.clone().serve_bulk_transactions(compactor.database().flush_requests()),
        );
        compactor.runtime().spawn(compactor.clone().keep_following_horizons());
        compactor.runtime().spawn(compactor.clone().keep_shedding());
        compactor.runtime().spawn(compactor.clone().keep_sweeping());
        compactor.runtime().spawn(compactor.clone().keep_sharing_memory());
        compactor.runtime().spawn(compactor.clone().keep_measuring_space());
        compactor
    }

    pub fn statistics(&self) -> Statistics {
        let (manifests, counters) = (self.database().known_manifests(), &self.counters);
        let trees = || manifests.values().map(|manifest| &manifest.levels);
        Statistics {
            runs: trees().map(|levels| levels.runs().count() as u64).sum(),
            run_bytes: trees().map(|levels| levels.bytes()).sum(),
            depth: trees().map(|levels| levels.depth() as u64).max().unwrap_or(0),
            debt_bytes: trees().map(|levels| levels.debt_bytes()).sum(),
            flushes: counters.flushes.load(Relaxed),
            flushed_bytes: counters.flushed_bytes.load(Relaxed),
            retrievals: counters.retrievals.load(Relaxed),
            compactions: counters.compactions.load(Relaxed),
            compacted_bytes: counters.compacted_bytes.load(Relaxed),
            failures: counters.failures.load(Relaxed),
            store: self.database().runs().statistics(),
        }
    }

    /// How many flushes this incarnation has begun for each cause. A flush may make many runs, or none.
    pub fn flushes_started(&self) -> [(FlushCause, u64); FlushCause::ALL.len()] {
        FlushCause::ALL.map(|it| (it, self.counters.flushes_started[it as usize].load(Relaxed)))
    }

    /// For how long each limit has held back new work on this incarnation.
    pub fn throttled_time(&self) -> [(ThrottleLimit, Duration); ThrottleLimit::ALL.len()] {
        let counters = &self.counters.throttled_microseconds;
        ThrottleLimit::ALL
            .map(|it| (it, Duration::from_micros(counters[it as usize].load(Relaxed))))
    }

    fn database(&self) -> &Database {
        self.router.database()
    }

    fn membership(&self) -> &Membership {
        self.database().forest().pages().membership()
    }

    fn runtime(&self) -> &Runtime {
        self.database().runtime()
    }

    async fn rest_after(&self, error: &conclave_transaction::Error, work: &str, tree: TreeId) {
        // A conflict here means that the tree has been dropped, or that a rival came first.
        if *error != conclave_transaction::Error::Conflict {
            self.counters.failures.fetch_add(1, Relaxed);
            tracing::warn!(%tree, %error, "{work} failed, and will be tried again");
        }
        if *error == conclave_transaction::Error::NoSpace {
            self.measure_space().await;
        }
        self.runtime().sleep(self.settings.retry_pause).await;
    }
}
