//! What the policy decides.

use conclave_transaction::{Growth, RowAge, TreeId};
use serde::{Deserialize, Serialize};

use super::{CensusRequest, ExpiredRequest, Retrieval};

/// The least bytes a second. Until its flush ends, an oversized tree costs more than that.
const OVERSIZED_PACE: u64 = 48 << 20;

/// What one member is to do until the next tick.
#[derive(Default)]
pub(crate) struct Plan {
    /// A flush to start.
    pub flush: Option<Flush>,
    /// A retrieval to start.
    pub retrieval: Option<(TreeId, Retrieval)>,
    pub(super) flush_rate: u64,
    /// Bytes a second for each of `Load::merges`.
    pub merge_rates: Vec<u64>,
    /// Whether merges are to fall due less often.
    pub is_thrifty: bool,
    pub throttle: Option<Throttle>,
    /// Each must be answered once, in a later `Load::samples`.
    pub samples: Vec<SampleRequest>,
    /// What the hub is to hear.
    pub outlook: Outlook,
}

impl Plan {
    /// Bytes a second for each flush with this cause.
    pub fn flush_rate(&self, cause: FlushCause) -> u64 {
        self.flush_rate.max(if cause.frees_leaves() { OVERSIZED_PACE } else { 0 })
    }
}

pub(crate) struct Flush {
    pub tree: TreeId,
    pub cause: FlushCause,
    /// The least key to flush. Rows before it have been retrieved, and are left to their consumers.
    pub start: Vec<u8>,
    /// For [`FlushCause::ExpiredRows`]: a settled horizon, before which rows become tombstones.
    pub horizon: Option<RowAge>,
}

impl Flush {
    pub(super) fn of(tree: TreeId, cause: FlushCause) -> Self {
        Self { tree, cause, start: Vec::new(), horizon: None }
    }
}

/// Why a tree is flushed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlushCause {
    /// New rows have used up `Settings::delta_bytes`.
    Growth,
    /// Rows that updates have brought back from the runs have used up `Settings::promoted_bytes`.
    Updates,
    /// Look-ups keep missing the cache.
    Misses,
    /// The trees in use are about to outgrow the cache together.
    Cache,
    /// Checkpoints write a leaf for every few writes.
    Checkpoints,
    /// The tree has tombstones, and the disks are nearly full.
    TightDisks,
    /// The tree may have tombstones, and the disks are full.
    FullDisks,
    /// The leaves hold rows before the tree's horizon.
    ExpiredRows,
    /// A bulk transaction needs the leaves beneath its run emptied. The policy has no say in that.
    BulkTransaction,
    /// Somebody has called `Compactor::flush`.
    Request,
}

impl FlushCause {
    pub const ALL: [Self; 10] = [
        Self::Growth,
        Self::Updates,
        Self::Misses,
        Self::Cache,
        Self::Checkpoints,
        Self::TightDisks,
        Self::FullDisks,
        Self::ExpiredRows,
        Self::BulkTransaction,
        Self::Request,
    ];

    /// In the log and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Growth => "growth",
            Self::Updates => "updates",
            Self::Misses => "misses",
            Self::Cache => "cache",
            Self::Checkpoints => "checkpoints",
            Self::TightDisks => "tight_disks",
            Self::FullDisks => "full_disks",
            Self::ExpiredRows => "expired_rows",
            Self::BulkTransaction => "bulk_transaction",
            Self::Request => "request",
        }
    }

    /// Whether the tree is *oversized:* the number of its leaves is the trouble, so they are merged as they are emptied.
    pub(crate) fn frees_leaves(self) -> bool {
        matches!(self, Self::Misses | Self::Cache | Self::Checkpoints)
    }
}

/// How much new work may begin.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Throttle {
    pub calls_per_second: f64,
    pub limit: ThrottleLimit,
    /// Whether the cache is among the reasons, so that flushes are to go flat out.
    pub hurries_flushes: bool,
}

/// What sets the rate of new work, while background work is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ThrottleLimit {
    /// The trees may grow as fast as they are flushed, and by what soon fills the cache.
    FlushRate,
    /// The leaves are far over their limit, so the trees may grow only by a part of what is flushed.
    CacheOverflow,
    /// The log may grow as fast as leaves room until the checkpoint ends.
    CheckpointRate,
    /// The runs of a growing tree lie nearly so deep that its flushes stop.
    MergeRate,
    /// The work that is behind hardly moves, and `Settings::least_admitted` applies.
    MinimumRate,
}

impl ThrottleLimit {
    pub const ALL: [Self; 5] = [
        Self::FlushRate,
        Self::CacheOverflow,
        Self::CheckpointRate,
        Self::MergeRate,
        Self::MinimumRate,
    ];

    /// In the log and the metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::FlushRate => "flush_rate",
            Self::CacheOverflow => "cache_overflow",
            Self::CheckpointRate => "checkpoint_rate",
            Self::MergeRate => "merge_rate",
            Self::MinimumRate => "minimum_rate",
        }
    }
}

/// A measurement that may have to wait for the disks.
pub(crate) enum SampleRequest {
    /// The leaves of trees that may be to blame for misses.
    Missing(Vec<TreeId>),
    /// The leaves of trees whose writes may be scattered.
    Scattered(Vec<TreeId>),
    Census(CensusRequest),
    Expired(ExpiredRequest),
}

/// How the trees of one home fare, or those of all. Members send this to each other, so its fields are fixed.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outlook {
    /// Whether the trees grow faster than they are flushed. Large commits then wait.
    pub is_behind: bool,
    /// In order.
    pub warm_trees: Vec<TreeId>,
    /// The trees' growth, for whoever is their next home.
    pub handover: Vec<(TreeId, Growth)>,
}
