//! Retired rows in leaves that no ordinary flush will come to: those of queues, and all on tight disks.
//!
//! Each tree's leaves are sampled once for each horizon. A flush of just those rows then makes tombstones of them, as a merge would.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_runtime::Task;
use conclave_transaction::{KeyRange, Result, RowAge, SettledHorizons, TreeId};
use parking_lot::Mutex;

use crate::Compactor;
use crate::report::Agenda;

const LEAVES_SAMPLED: usize = 64;

/// For each tree, a horizon and about how many bytes of its leaves lie before that.
#[derive(Default)]
pub(crate) struct Remains(BTreeMap<TreeId, (RowAge, u64)>);

impl Remains {
    /// The tree with the most among those that `may` be flushed, if all together have `least_bytes`.
    pub fn take_due(
        &mut self,
        least_bytes: u64,
        may: impl Fn(TreeId) -> bool,
    ) -> Option<(TreeId, RowAge)> {
        let total: u64 = self.0.values().map(|it| it.1).sum();
        let trees = self.0.iter_mut().filter(|(tree, it)| it.1 > 0 && may(**tree));
        let (&tree, most) = trees.max_by_key(|(_, it)| it.1).filter(|_| total >= least_bytes)?;
        most.1 = 0;
        Some((tree, most.0))
    }

    /// Has it sampled again.
    pub fn forget(&mut self, tree: TreeId) {
        self.0.remove(&tree);
    }
}

impl Compactor {
    /// There is no `watcher` until a tree may have some.
    pub(crate) fn watch_remains_if_any(
        &self,
        watcher: &mut Option<Task<()>>,
        agenda: &Arc<Mutex<Agenda>>,
    ) {
        let has_queues = || !agenda.lock().budget.queues_if_large(&self.settings).is_empty();
        if watcher.is_none() && (self.room.get().is_tight || has_queues()) {
            let watching = self.clone().keep_watching_remains(agenda.clone());
            *watcher = Some(self.runtime().spawn_owned(watching));
        }
    }

    async fn keep_watching_remains(self, agenda: Arc<Mutex<Agenda>>) {
        let mut horizons = SettledHorizons::default();
        loop {
            self.runtime().sleep(self.settings.horizon_interval).await;
            let is_tight = self.room.get().is_tight;
            let queues = agenda.lock().budget.queues_if_large(&self.settings);
            let is_watched = |tree| {
                (is_tight || queues.contains(&tree)) && !self.router.own_ranges(tree).is_empty()
            };
            agenda.lock().remains.0.retain(|&tree, _| is_watched(tree));
            if (!is_tight && queues.is_empty()) || horizons.advance(self.database()).await.is_err()
            {
                continue;
            }
            let risen = horizons.iter().filter(|it| it.1 > RowAge::OLDEST && is_watched(it.0));
            let risen = BTreeMap::from_iter(risen);
            agenda.lock().remains.0.retain(|tree, it| risen.get(tree) == Some(&it.0));
            for (tree, horizon) in risen {
                // A tree may have been dropped.
                if !agenda.lock().remains.0.contains_key(&tree)
                    && let Ok(bytes) = self.retired_bytes_in_leaves(tree, horizon).await
                {
                    agenda.lock().remains.0.insert(tree, (horizon, bytes));
                }
            }
        }
    }

    /// Roughly.
    async fn retired_bytes_in_leaves(&self, tree: TreeId, horizon: RowAge) -> Result<u64> {
        let (sample, count) = self.database().forest().sample_leaves(tree, LEAVES_SAMPLED).await?;
        let mut bytes = 0;
        for copy in &sample {
            let leaf = copy.leaf();
            let retired = leaf.range(&KeyRange::all().low, None).filter(|it| horizon.retires(it.1));
            bytes += retired.map(|(key, stored)| key.len() + stored.len()).sum::<usize>();
        }
        Ok((bytes as f64 * count / sample.len().max(1) as f64) as u64)
    }
}
