//! Giving back the space of rows that have expired.
//!
//! Every merge drops those that it meets. Where that leaves too many, the runs with the greatest share of them
//! are merged for that alone. A sample of each run's ages, taken once, tells which.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_runs::{Compaction, Expiry, Levels, Run, RunId};
use conclave_transaction::{RowAge, SettledHorizons, TreeId};
use parking_lot::Mutex;

use crate::Compactor;

/// One byte in so many may have expired. Rows of all ages share a run, so this costs about ten writes of each.
const BYTES_PER_EXPIRED: u64 = 20;
const BLOCKS_PER_SAMPLE: u64 = 32;
/// Each block counts for as many ages, however long its rows are.
const AGES_PER_BLOCK: usize = 8;
/// The horizons are read again after so many runs of a tree have been sampled.
const SAMPLES_PER_ROUND: usize = 64;

/// So many of the most expired runs are dealt out at a time.
const CANDIDATES_MAX: usize = 64;

/// The aged trees that this member compacts.
#[derive(Default)]
pub(crate) struct Retirement {
    /// Those that it has been dealt since the last round, aged or not.
    dealt: BTreeSet<TreeId>,
    horizons: BTreeMap<TreeId, RowAge>,
    /// Ascending. Each stands for an equal part of its run's bytes.
    ages: BTreeMap<RunId, Vec<RowAge>>,
}

impl Retirement {
    pub fn note_dealt(&mut self, tree: TreeId) {
        self.dealt.insert(tree);
    }

    pub fn expiry(&self, tree: TreeId) -> Option<Expiry> {
        let horizon = *self.horizons.get(&tree)?;
        Some(Arc::new(move |stored| horizon.retires(stored)))
    }

    fn expired_bytes(&self, tree: TreeId, run: &Run) -> u64 {
        let known = self.horizons.get(&tree).zip(self.ages.get(&run.meta().id));
        known.map_or(0, |(horizon, ages)| {
            let expired = ages.partition_point(|age| age < horizon);
            run.meta().bytes() * expired as u64 / ages.len().max(1) as u64
        })
    }

    /// The tree's horizon, if every row that was sampled of `run` lies before it.
    pub fn horizon_beyond(&self, tree: TreeId, run: &Run) -> Option<RowAge> {
        let youngest = self.ages.get(&run.meta().id)?.last()?;
        self.horizons.get(&tree).copied().filter(|horizon| youngest < horizon)
    }

    /// An estimate, for the runs that have been sampled.
    fn expired_in(&self, tree: TreeId, levels: &Levels) -> u64 {
        let runs = levels.runs().take_while(|_| self.horizons.contains_key(&tree));
        runs.map(|(_, run)| self.expired_bytes(tree, run)).sum()
    }

    /// About how much has to be merged before few enough rows have expired.
    pub fn debt_bytes(&self, tree: TreeId, levels: &Levels) -> u64 {
        let excess =
            self.expired_in(tree, levels).saturating_sub(levels.bytes() / BYTES_PER_EXPIRED);
        (excess * BYTES_PER_EXPIRED / 2).min(levels.bytes())
    }

    pub fn next_compaction(
        &self,
        (tree, levels): (TreeId, &Arc<Levels>),
        may: impl Fn(&Compaction) -> bool,
        is_urgent: bool,
    ) -> Option<Compaction> {
        if !is_urgent && self.debt_bytes(tree, levels) == 0 {
            return None;
        }
        let share = |run: &Run| self.expired_bytes(tree, run) * 1024 / run.meta().bytes();
        let mut runs = Vec::from_iter(levels.runs().map(|(_, run)| (share(run), run.meta().id)));
        runs.retain(|&(share, _)| share > 0);
        runs.sort_unstable();
        // All members see the same samples, and so leave alone what another has more reason to take.
        let (greatest, mut taken) = (runs.last()?.0, BTreeSet::new());
        let best = runs.iter().rev().take(CANDIDATES_MAX).take_while(|it| it.0 >= greatest / 2);
        best.filter_map(|&(_, id)| levels.rewriting(id)).find(|compaction| {
            let is_free = compaction.avoids(&taken);
            taken.extend(compaction.input_ids());
            is_free && may(compaction)
        })
    }
}

impl Compactor {
    pub(crate) async fn keep_following_horizons(self) {
        let mut horizons = SettledHorizons::default();
        loop {
            self.runtime().sleep(self.settings.horizon_interval).await;
            let dealt = std::mem::take(&mut self.retirement.lock().dealt);
            if !dealt.is_empty() && horizons.advance(self.database()).await.is_err() {
                continue;
            }
            let own = BTreeMap::from_iter(horizons.iter().filter(|it| dealt.contains(&it.0)));
            let mut manifests = self.database().known_manifests();
            manifests.retain(|tree, _| own.get(tree).is_some_and(|&it| it > RowAge::OLDEST));
            let runs = manifests.values().flat_map(|manifest| manifest.levels.runs());
            let listed = BTreeSet::from_iter(runs.map(|(_, run)| run.meta().id));
            {
                let mut retirement = self.retirement.lock();
                retirement.horizons = own;
                retirement.ages.retain(|id, _| listed.contains(id));
            }
            for manifest in manifests.values() {
                sample_new_runs(&self.retirement, &manifest.levels).await;
            }
        }
    }
}

async fn sample_new_runs(retirement: &Mutex<Retirement>, levels: &Levels) {
    let mut runs = Vec::from_iter(levels.runs().map(|(_, run)| run.clone()));
    runs.retain(|run| !retirement.lock().ages.contains_key(&run.meta().id));
    // The oldest runs come last.
    for run in runs.iter().rev().take(SAMPLES_PER_ROUND) {
        let age_of = |stored: &[u8]| RowAge::split(stored).map(|(_, age)| age);
        // A run that cannot be read now is tried again, and one that is damaged is the scrub's concern.
        let Ok(blocks) = run.sample_values(BLOCKS_PER_SAMPLE, age_of).await else { continue };
        let mut ages = Vec::new();
        for block in &blocks {
            let pick = |at| block.get(at * block.len() / AGES_PER_BLOCK).copied().flatten();
            // A block of tombstones never expires.
            ages.extend((0..AGES_PER_BLOCK).map(|at| pick(at).unwrap_or(RowAge(i64::MAX))));
        }
        ages.sort_unstable();
        retirement.lock().ages.insert(run.meta().id, ages);
    }
}
