//! How often the transactions of this instance look a key up in each tree, and in its runs.

use arc_swap::ArcSwap;
use conclave_tree::TreeId;
use conclave_types::HashMap;
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::reads::ReadSet;

/// Counts among the transactions that were sampled.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Lookups {
    pub all: u64,
    /// Those that the leaf could not decide.
    pub cold: u64,
}

#[derive(Default)]
pub struct LookupMeter {
    trees: CachePadded<Mutex<HashMap<TreeId, Lookups>>>,
    warm_trees: ArcSwap<Vec<TreeId>>,
}

impl LookupMeter {
    pub(crate) fn add(&self, reads: &ReadSet) {
        let mut trees = self.trees.lock();
        for (tree, is_cold) in reads.lookups().filter(|it| !TreeId::FIXED.contains(&it.0)) {
            let lookups = trees.entry(tree).or_default();
            lookups.all += 1;
            lookups.cold += u64::from(is_cold);
        }
    }

    pub(crate) fn is_warm(&self, tree: TreeId) -> bool {
        self.warm_trees.load().binary_search(&tree).is_ok()
    }

    /// What has been counted since the last call.
    pub fn take(&self) -> HashMap<TreeId, Lookups> {
        std::mem::take(&mut self.trees.lock())
    }

    /// Has [`crate::Transaction::look_ahead`] read no single rows of `trees`, which are in order.
    pub fn set_warm_trees(&self, trees: Vec<TreeId>) {
        self.warm_trees.store(trees.into());
    }
}
