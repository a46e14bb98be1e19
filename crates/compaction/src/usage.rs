//! What the look-ups in each tree say of where its rows should be.
//!
//! A tree with runs is *warm* if its leaves have nearly all the rows that are asked for. An origin cannot
//! see the hub's leaves, and would read the runs for those for ever. So it is told, and the hub reads the few others.
//!
//! A tree is *oversized* if its leaves do not fit the cache, although it may not grow at all. Each update then
//! costs a page's read and its writes on the hub, where a run would cost one read anywhere. So are the
//! largest of several that do not fit together.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_transaction::{Lookups, Result, TreeId};
use conclave_types::BLOCK_SIZE;
use parking_lot::Mutex;

use crate::Compactor;
use crate::report::Agenda;

/// A read costs the hub about as much as so many findings do.
const LOOKUPS_PER_COLD_ONE: f64 = 16.0;

/// A flush takes leaves in long waves, so that about so many cost what one miss does.
const LEAVES_PER_MISS: f64 = 4.0;

/// The pages that a flush frees stay in their file, so its runs need new space, twice, and with room to spare.
const FREE_PAGES_PER_LEAF: f64 = 8.0;

/// A tree that fits the cache by itself is blamed only while one in so many of its look-ups could be a miss.
const LOOKUPS_PER_MISS: f64 = 4.0;

/// How much of the counts is left after each tick.
const FADING: f64 = 0.95;

/// Trees that are looked into less often than this part of the most are not measured.
const LEAST_SHARE: f64 = 1.0 / 16.0;
const MEASURED_MAX: usize = 8;
const LEAVES_SAMPLED: usize = 4;

#[derive(Default)]
pub(crate) struct Usage {
    /// All look-ups, and the cold ones, fading.
    trees: BTreeMap<TreeId, (f64, f64)>,
    /// Pages that have been read into full caches for look-ups.
    misses: f64,
    /// The same, fading.
    recent_misses: f64,
    /// What `misses` must reach before the trees are measured again.
    misses_due: f64,
    oversized: Option<TreeId>,
    scattered: Vec<TreeId>,
}

impl Usage {
    pub fn hear(&mut self, lookups: Vec<(TreeId, Lookups)>, misses: u64) {
        self.misses += misses as f64;
        self.recent_misses += misses as f64;
        for (tree, more) in lookups {
            let (all, cold) = self.trees.entry(tree).or_default();
            (*all, *cold) = (*all + more.all as f64, *cold + more.cold as f64);
        }
    }

    /// The warm trees, in order. To be asked once for each tick.
    pub fn close_tick(&mut self) -> Vec<TreeId> {
        self.recent_misses *= FADING;
        self.trees.retain(|_, (all, cold)| {
            (*all, *cold) = (*all * FADING, *cold * FADING);
            *all > 1.0 - FADING
        });
        let is_warm = |&(all, cold): &(f64, f64)| all > (cold + 1.0) * LOOKUPS_PER_COLD_ONE;
        self.trees.iter().filter(|it| is_warm(it.1)).map(|it| *it.0).collect()
    }

    /// The trees that are much looked into, once a quarter of the cache has been read anew, and then
    /// with each quarter more of that.
    fn take_suspects(&mut self, cache_pages: u64) -> Option<Vec<(TreeId, f64)>> {
        (self.misses >= self.misses_due.max(cache_pages as f64 / 4.0)).then_some(())?;
        self.misses_due = self.misses * 1.25;
        let mut trees = self.most_used(MEASURED_MAX);
        let least = trees.first()?.1 * LEAST_SHARE;
        trees.retain(|it| it.1 >= least);
        Some(trees)
    }

    /// With their look-ups, the most first.
    pub fn most_used(&self, count: usize) -> Vec<(TreeId, f64)> {
        let mut trees = Vec::from_iter(self.trees.iter().map(|(&tree, &(all, _))| (tree, all)));
        trees.sort_by(|one, other| other.1.total_cmp(&one.1));
        trees.truncate(count);
        trees
    }

    pub fn set_oversized(&mut self, tree: TreeId) {
        self.oversized.get_or_insert(tree);
    }

    /// A tree is flushed once the misses have cost about as much as that will.
    fn judge(&mut self, worst: Option<(TreeId, f64)>) {
        match worst {
            Some((_, leaves)) if self.misses < leaves / LEAVES_PER_MISS => {}
            Some((tree, _)) => self.oversized = Some(tree),
            None => self.forget_misses(),
        }
    }

    /// Names the trees that have too many leaves for their checkpoints, worst first.
    pub fn set_scattered(&mut self, trees: Vec<TreeId>) {
        self.scattered = trees;
    }

    pub fn take_oversized(&mut self, may: impl Fn(TreeId) -> bool) -> Option<TreeId> {
        self.oversized
            .take_if(|tree| may(*tree))
            .or_else(|| self.scattered.extract_if(.., |tree| may(*tree)).next())
    }

    pub fn note_flushed(&mut self, tree: TreeId) {
        self.scattered.retain(|&other| other != tree);
        self.forget_misses();
    }

    fn forget_misses(&mut self) {
        self.oversized = None;
        (self.misses, self.misses_due) = (0.0, 0.0);
    }
}

impl Compactor {
    /// Only homes hear of misses.
    pub(crate) async fn keep_measuring(self, agenda: Arc<Mutex<Agenda>>) {
        loop {
            self.runtime().sleep(self.settings.tick).await;
            let cache_pages = self.database().forest().pages().statistics().cache_capacity;
            let Some(suspects) = agenda.lock().usage.take_suspects(cache_pages) else { continue };
            let misses = agenda.lock().usage.recent_misses
                / self.database().settings().growth_sampling as f64;
            // A tree may have been dropped. There will be another look.
            let Ok(worst) = self.most_to_blame(suspects, misses, cache_pages).await else {
                continue;
            };
            agenda.lock().usage.judge(worst);
        }
    }

    /// Roughly.
    pub(crate) async fn count_leaves(&self, tree: TreeId) -> Result<f64> {
        Ok(self.database().forest().sample_leaves(tree, LEAVES_SAMPLED).await?.1)
    }

    /// The most leaves for whose runs the disks have room.
    pub(crate) async fn leaves_with_room(&self) -> f64 {
        let status = self.database().forest().pages().group().status().await;
        (status.map_or(0, |it| it.free_bytes()) / BLOCK_SIZE as u64) as f64 / FREE_PAGES_PER_LEAF
    }

    /// The suspect that is likely to miss most, if any takes much of the cache, and its number of leaves.
    /// One that has runs already gives up its leaves sooner. `misses` are scaled like the look-ups.
    async fn most_to_blame(
        &self,
        suspects: Vec<(TreeId, f64)>,
        misses: f64,
        cache_pages: u64,
    ) -> Result<Option<(TreeId, f64)>> {
        let (mut worst, mut most) = (None, 0.0);
        let leaves_max = self.leaves_with_room().await;
        let mut measured = Vec::new();
        for (tree, lookups) in suspects {
            measured.push((tree, lookups, self.count_leaves(tree).await?));
        }
        let is_crowded = measured.iter().map(|it| it.2).sum::<f64>() > cache_pages as f64 * 0.75;
        for (tree, lookups, leaves) in measured {
            let share = match self.database().has_runs_of(tree) {
                _ if is_crowded && misses * LOOKUPS_PER_MISS > lookups => 1.0 / 16.0,
                true => 0.25,
                false => 0.5,
            };
            let blame = lookups * (1.0 - cache_pages as f64 * share / leaves);
            if blame > most && leaves <= leaves_max {
                (worst, most) = (Some((tree, leaves)), blame);
            }
        }
        Ok(worst)
    }
}
