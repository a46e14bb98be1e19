//! Expired rows in leaves that no ordinary flush will come to: those of queues, and all on tight disks.
//!
//! Each tree's leaves are sampled once for each horizon. A flush of just those rows then makes tombstones of them, as a merge would.

use std::collections::BTreeMap;

use conclave_transaction::{RowAge, TreeId};

use super::budget::Budget;
use super::{Cadence, Load};
use crate::Settings;

#[derive(Default)]
pub(super) struct ExpiredRows {
    cadence: Cadence,
    /// For each tree, a horizon and about how many bytes of its leaves lie before that.
    trees: BTreeMap<TreeId, (RowAge, u64)>,
}

pub(crate) struct ExpiredRequest {
    /// The only trees of interest, unless the disks are tight.
    queues: Option<Vec<TreeId>>,
    /// The horizons for which the trees have been sampled already.
    pub sampled: BTreeMap<TreeId, RowAge>,
}

/// A tree of interest that is at home here, and has a settled horizon.
pub(crate) struct ExpiredSample {
    pub tree: TreeId,
    pub horizon: RowAge,
    /// About how many bytes of its leaves lie before the horizon, if that has been sampled now.
    pub bytes: Option<u64>,
}

impl ExpiredRequest {
    pub fn asks_for(&self, tree: TreeId) -> bool {
        self.queues.as_ref().is_none_or(|queues| queues.contains(&tree))
    }
}

impl ExpiredRows {
    pub fn request(
        &mut self,
        load: &Load,
        budget: &Budget,
        settings: &Settings,
    ) -> Option<ExpiredRequest> {
        self.cadence.turn(load.now, settings.horizon_interval).then_some(())?;
        let queues = (!load.space.is_tight).then(|| budget.queues_if_large(settings));
        let mut request = ExpiredRequest { queues, sampled: BTreeMap::new() };
        self.trees.retain(|&tree, _| request.asks_for(tree) && (load.is_own)(tree));
        if request.queues.as_ref().is_some_and(Vec::is_empty) {
            return None;
        }
        request.sampled.extend(self.trees.iter().map(|(&tree, it)| (tree, it.0)));
        self.cadence.is_waiting = true;
        Some(request)
    }

    pub fn judge(&mut self, samples: Option<&[ExpiredSample]>) {
        self.cadence.is_waiting = false;
        let Some(samples) = samples else { return };
        let earlier = std::mem::take(&mut self.trees);
        for &ExpiredSample { tree, horizon, bytes } in samples {
            let known = earlier.get(&tree).filter(|it| it.0 == horizon).map(|it| it.1);
            self.trees.extend(bytes.or(known).map(|bytes| (tree, (horizon, bytes))));
        }
    }

    /// The tree with the most among those that `may` be flushed, if all together have `least_bytes`.
    pub fn take_due(
        &mut self,
        least_bytes: u64,
        may: impl Fn(TreeId) -> bool,
    ) -> Option<(TreeId, RowAge)> {
        let total: u64 = self.trees.values().map(|it| it.1).sum();
        let trees = self.trees.iter_mut().filter(|(tree, it)| it.1 > 0 && may(**tree));
        let (&tree, most) = trees.max_by_key(|(_, it)| it.1).filter(|_| total >= least_bytes)?;
        most.1 = 0;
        Some((tree, most.0))
    }

    /// Has the tree sampled again.
    pub fn forget(&mut self, tree: TreeId) {
        self.trees.remove(&tree);
    }
}
