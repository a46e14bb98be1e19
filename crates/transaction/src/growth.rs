//! How the commits of this instance make each tree grow, from which it is decided what to flush.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use conclave_runtime::Watched;
use conclave_tree::{Leaf, TreeId};
use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::Database;
use crate::cold::Entry;
use crate::writes::Pending;

/// What a leaf takes for an entry beyond its key and value.
const ENTRY_OVERHEAD: usize = 6;

/// Bytes of leaves, by what became of them.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Growth {
    /// New rows and tombstones.
    pub added: u64,
    /// Of those, the tombstones.
    pub tombstones: u64,
    /// Rows of the runs that were updated, and so are in the leaves again.
    pub promoted: u64,
    /// Rows that were deleted without a tombstone.
    pub removed: u64,
}

#[derive(Default)]
pub struct GrowthMeter {
    trees: Mutex<HashMap<TreeId, Growth>>,
    of_small_commits: AtomicU64,
    /// Whether flushes have fallen behind.
    is_too_fast: Watched<bool>,
}

impl std::ops::AddAssign for Growth {
    fn add_assign(&mut self, other: Self) {
        self.added += other.added;
        self.tombstones += other.tombstones;
        self.promoted += other.promoted;
        self.removed += other.removed;
    }
}

impl Growth {
    /// Of two accounts of the same growth.
    #[must_use]
    pub fn greater(self, other: Self) -> Self {
        Self {
            added: self.added.max(other.added),
            tombstones: self.tombstones.max(other.tombstones),
            promoted: self.promoted.max(other.promoted),
            removed: self.removed.max(other.removed),
        }
    }

    /// What `write` does to `leaf`, taken `weight` times. `is_in_runs` is asked if the leaf cannot tell.
    pub(crate) fn of(
        database: &Database,
        (write, leaf): (&Pending, &Leaf),
        weight: u64,
        is_in_runs: impl FnOnce() -> bool,
    ) -> Self {
        let bytes = |value: &[u8]| weight * (ENTRY_OVERHEAD + write.key.len() + value.len()) as u64;
        let nothing = Self::default();
        match (Entry::of(leaf, write.key), write.value) {
            (_, None) if database.needs_tombstone(write.tree, leaf, write.key) => {
                Self { added: bytes(&[]), tombstones: bytes(&[]), ..nothing }
            }
            (Entry::Decided(Some(old)), None) => Self { removed: bytes(old), ..nothing },
            (_, None) | (Entry::Decided(Some(_)), Some(_)) => nothing,
            (Entry::InRuns(_), Some(new)) if is_in_runs() => {
                Self { promoted: bytes(new), ..nothing }
            }
            (_, Some(new)) => Self { added: bytes(new), ..nothing },
        }
    }
}

impl GrowthMeter {
    pub(crate) fn add(&self, growth: &[(TreeId, Growth)], is_small: bool) {
        if !growth.is_empty() {
            let mut trees = self.trees.lock();
            growth.iter().for_each(|&(tree, more)| *trees.entry(tree).or_default() += more);
            let bytes = growth.iter().filter(|_| is_small).map(|it| it.1.added + it.1.promoted);
            self.of_small_commits.fetch_add(bytes.sum(), Relaxed);
        }
    }

    /// All that has come into leaves so far by the commits that never wait for flushes.
    pub fn of_small_commits(&self) -> u64 {
        self.of_small_commits.load(Relaxed)
    }

    /// How trees have grown since the last call, estimated from a sample of the commits.
    pub fn take(&self) -> HashMap<TreeId, Growth> {
        std::mem::take(&mut self.trees.lock())
    }

    /// Says whether large commits are to wait a while, so that an upload cannot fill the cache faster
    /// than it is flushed.
    pub fn set_too_fast(&self, is_too_fast: bool) {
        if self.is_too_fast() != is_too_fast {
            self.is_too_fast.set(is_too_fast);
        }
    }

    pub fn is_too_fast(&self) -> bool {
        self.is_too_fast.get()
    }

    pub(crate) async fn slowed(&self) {
        self.is_too_fast.wait_until(|&is_too_fast| !is_too_fast).await;
    }
}
