//! What the policy is told.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::{Clutter, Dirt, Growth, Lookups, TreeId};
use serde::{Deserialize, Serialize};

use super::{Census, ExpiredSample, Frontier};
use crate::Settings;

/// One member's state at one tick.
pub(crate) struct Load<'a> {
    pub now: Instant,
    /// Whether this member is the hub or another home. Only those flush.
    pub is_home: bool,
    /// Whether some of a tree's keys are at home here.
    pub is_own: &'a dyn Fn(TreeId) -> bool,
    /// The trees that have runs.
    pub trees: BTreeMap<TreeId, TreeLoad>,
    /// This member's merges under way.
    pub merges: Vec<MergeLoad>,
    /// Among how many members the merges are dealt out. At least one.
    pub merging_members: usize,
    /// What this member's writes of runs have taken since the last tick, in the mean, if any has ended.
    pub write_time: Option<Duration>,
    pub cache: CacheLoad,
    pub log: LogLoad,
    pub space: FreeSpace,
    pub extent_bytes: u64,
    /// Whether the disks are tight, and runs of tombstones still wait to be merged down.
    pub are_burials_due: bool,
    /// Whether a flush is moving rows. One that rests, or waits for another member's trim, is not.
    pub is_flushing: bool,
    pub are_clients_waiting: bool,
    /// All that this member has done so far.
    pub done: Work,
    /// The answers to earlier plans that have come since the last tick.
    pub samples: Vec<Sample>,
}

impl Load<'_> {
    pub fn has_runs(&self, tree: TreeId) -> bool {
        self.trees.contains_key(&tree)
    }

    /// What waits to be merged, in all trees.
    pub fn debt_bytes(&self) -> u64 {
        self.trees.values().map(|tree| tree.debt_bytes).sum()
    }

    /// The depth of the deepest tree.
    pub fn depth(&self) -> usize {
        self.trees.values().map(|tree| tree.depth).max().unwrap_or(0)
    }
}

/// One tree's runs.
#[derive(Clone, Copy)]
pub(crate) struct TreeLoad {
    pub run_bytes: u64,
    /// The most runs that a look-up has to consider.
    pub depth: usize,
    /// If merges must spare runs that keep a copy on absent disks, how much of the depth is due to those.
    pub spared_depth: Option<usize>,
    /// The bytes of the runs that are due to be merged into older ones.
    pub debt_bytes: u64,
}

impl TreeLoad {
    /// No merge would make room above spared runs, however long the flush waited.
    pub fn is_too_deep(&self, settings: &Settings) -> bool {
        self.depth >= settings.depth_max + self.spared_depth.unwrap_or(0).min(settings.depth_max)
    }
}

#[derive(Clone, Copy)]
pub(crate) struct MergeLoad {
    /// One of [`Load::trees`].
    pub tree: TreeId,
    pub bytes: u64,
    pub takes_flushed_runs: bool,
    /// How many merges of the tree are due, on all members.
    pub due_merges: usize,
    /// About how much of the tree has to be merged before few enough of its rows have expired.
    pub expiry_debt_bytes: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct CacheLoad {
    pub capacity_pages: u64,
    pub used_pages: u64,
    /// Look-ups are counted in one of so many transactions, and misses in all.
    pub lookup_sampling: u64,
}

#[derive(Default)]
pub(crate) struct LogLoad {
    /// The redo that no checkpoint covers yet, with its padding.
    pub used_bytes: u64,
    /// All commits stop when that much is used.
    pub capacity_bytes: u64,
    /// A running total.
    pub pages_written: u64,
    /// While a checkpoint is late, how many it has yet to write here.
    pub late_pages: Option<u64>,
    /// Checkpoints keep the log at about this size.
    pub target_bytes: u64,
    /// The writes since the last tick, and the leaves that they have dirtied.
    pub dirt: Vec<(TreeId, Dirt)>,
}

/// What the disk group has left, as it was a moment ago.
#[derive(Clone, Copy)]
pub(crate) struct FreeSpace {
    /// The most that one compaction should take in.
    pub compaction_bytes: u64,
    /// The most that the runs' files may hold beyond the listed rows.
    pub waste_bytes: u64,
    /// What a run of tombstones may take, with both copies.
    pub tombstone_bytes: u64,
    /// Whether little more than the headroom is free, so that the database can hardly grow.
    pub is_full: bool,
    /// Whether only one compaction at a time can be sure of space.
    pub is_tight: bool,
}

impl Default for FreeSpace {
    fn default() -> Self {
        Self {
            compaction_bytes: u64::MAX,
            waste_bytes: 0,
            tombstone_bytes: u64::MAX,
            is_full: false,
            is_tight: false,
        }
    }
}

/// Running totals of one member.
#[derive(Clone, Copy, Default)]
pub(crate) struct Work {
    pub calls: f64,
    /// Local work passes the queue only while that is long, and is otherwise known by its commits.
    pub commits: f64,
    /// By small commits. Large ones wait for the flushes by themselves.
    pub added_bytes: f64,
    pub flushed_bytes: f64,
}

/// What one member has seen of one home's trees. Members send this to each other, so its fields are fixed.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Activity {
    pub growth: Vec<(TreeId, Growth)>,
    /// What earlier homes had counted.
    pub handed_over: Vec<(TreeId, Growth)>,
    pub clutter: Vec<(TreeId, Clutter)>,
    pub lookups: Vec<(TreeId, Lookups)>,
    /// Pages that were read into a full cache.
    pub misses: u64,
}

/// The answer to the `SampleRequest` of the same name. `None` means that the sample could not be taken.
pub(crate) enum Sample {
    Missing(LeafCounts),
    Scattered(LeafCounts),
    Census(Option<Census>),
    Expired(Option<Vec<ExpiredSample>>),
}

pub(crate) struct LeafCounts {
    /// Roughly. A tree that could not be read, as it may have been dropped, is left out.
    pub leaves: BTreeMap<TreeId, f64>,
    /// The most leaves for whose runs the disks have space.
    pub leaves_with_space: f64,
}

/// How a flush or a retrieval has ended.
pub(crate) enum Outcome {
    Flushed,
    Retrieved {
        frontier: Frontier,
        bytes: u64,
    },
    /// There was nothing to do, or the keys went to another home.
    Abandoned,
    Failed,
}

#[cfg(test)]
impl Load<'static> {
    /// Of a home without trees.
    pub fn idle(now: Instant) -> Self {
        Self {
            now,
            is_home: true,
            is_own: &|_| true,
            trees: BTreeMap::new(),
            merges: Vec::new(),
            merging_members: 1,
            write_time: None,
            cache: CacheLoad { capacity_pages: 1, used_pages: 0, lookup_sampling: 1 },
            log: LogLoad::default(),
            space: FreeSpace::default(),
            extent_bytes: 4 << 20,
            are_burials_due: false,
            is_flushing: false,
            are_clients_waiting: false,
            done: Work::default(),
            samples: Vec::new(),
        }
    }
}
