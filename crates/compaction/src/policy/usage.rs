//! What the look-ups in each tree say of where its rows should be.
//!
//! A tree with runs is *warm* if its leaves have nearly all the rows that are asked for. An origin cannot
//! see the hub's leaves, and would read the runs for those for ever. So it is told, and the hub reads the few others.
//!
//! A tree is *oversized* if its leaves do not fit the cache, although it may not grow at all. Each update then
//! costs a page's read and its writes on the hub, where a run would cost one read anywhere. So are the
//! largest of several that do not fit together.

use std::collections::BTreeMap;

use conclave_transaction::{Lookups, TreeId};

use super::{FlushCause, LeafCounts, Load};

/// A read costs the hub about as much as so many findings do.
const LOOKUPS_PER_COLD_ONE: f64 = 16.0;

/// A flush takes leaves in long waves, so that about so many cost what one miss does.
const LEAVES_PER_MISS: f64 = 4.0;

/// A tree that fits the cache by itself is blamed only while one in so many of its look-ups could be a miss.
const LOOKUPS_PER_MISS: f64 = 4.0;

/// How much of the counts is left after each tick.
const FADING: f64 = 0.95;

/// Trees that are looked into less often than this part of the most are not measured.
const LEAST_SHARE: f64 = 1.0 / 16.0;
const MEASURED_MAX: usize = 8;

#[derive(Default)]
pub(super) struct Usage {
    /// All look-ups, and the cold ones, fading.
    trees: BTreeMap<TreeId, (f64, f64)>,
    /// Pages that have been read into full caches for look-ups.
    misses: f64,
    /// The same, fading.
    recent_misses: f64,
    /// What `misses` must reach before the trees are measured again.
    misses_due: f64,
    /// The trees whose leaves are being counted.
    suspects: Option<Suspects>,
    oversized: Option<(TreeId, FlushCause)>,
}

struct Suspects {
    /// With their look-ups.
    trees: Vec<(TreeId, f64)>,
    /// Scaled like the look-ups.
    misses: f64,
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
    pub fn request(&mut self, Load { cache, .. }: &Load) -> Option<Vec<TreeId>> {
        let misses_due = self.misses_due.max(cache.capacity_pages as f64 / 4.0);
        (self.suspects.is_none() && self.misses >= misses_due).then_some(())?;
        self.misses_due = self.misses * 1.25;
        let mut trees = self.most_used(MEASURED_MAX);
        let least = trees.first()?.1 * LEAST_SHARE;
        trees.retain(|it| it.1 >= least);
        let misses = self.recent_misses / cache.lookup_sampling as f64;
        Some(self.suspects.insert(Suspects { trees, misses }).trees.iter().map(|it| it.0).collect())
    }

    /// With their look-ups, the most first.
    pub fn most_used(&self, count: usize) -> Vec<(TreeId, f64)> {
        let mut trees = Vec::from_iter(self.trees.iter().map(|(&tree, &(all, _))| (tree, all)));
        trees.sort_by(|one, other| other.1.total_cmp(&one.1));
        trees.truncate(count);
        trees
    }

    /// The tree is to give up its leaves before anything misses, unless another is waiting to.
    pub fn note_crowding(&mut self, tree: TreeId) {
        self.oversized.get_or_insert((tree, FlushCause::Cache));
    }

    /// A tree is flushed once the misses have cost about as much as that will.
    pub fn judge(&mut self, counts: &LeafCounts, load: &Load) {
        let suspects = self.suspects.take().expect("only a request is answered");
        if counts.leaves.len() < suspects.trees.len() {
            // A tree may have been dropped. There will be another look.
            return;
        }
        match suspects.most_to_blame(counts, load) {
            Some(tree) if self.misses < counts.leaves[&tree] / LEAVES_PER_MISS => {}
            Some(tree) => self.oversized = Some((tree, FlushCause::Misses)),
            None => self.forget_misses(),
        }
    }

    pub fn take_oversized(&mut self, may: impl Fn(TreeId) -> bool) -> Option<(TreeId, FlushCause)> {
        self.oversized.take_if(|(tree, _)| may(*tree))
    }

    pub fn forget_misses(&mut self) {
        self.oversized = None;
        (self.misses, self.misses_due) = (0.0, 0.0);
    }
}

impl Suspects {
    /// The suspect that is likely to miss most, if any takes much of the cache.
    /// One that has runs already gives up its leaves sooner.
    fn most_to_blame(&self, counts: &LeafCounts, load: &Load) -> Option<TreeId> {
        let (mut worst, mut most, cache_pages) = (None, 0.0, load.cache.capacity_pages as f64);
        let is_crowded = counts.leaves.values().sum::<f64>() > cache_pages * 0.75;
        for &(tree, lookups) in &self.trees {
            let share = match load.has_runs(tree) {
                _ if is_crowded && self.misses * LOOKUPS_PER_MISS > lookups => 1.0 / 16.0,
                true => 0.25,
                false => 0.5,
            };
            let leaves = counts.leaves[&tree];
            let blame = lookups * (1.0 - cache_pages * share / leaves);
            if blame > most && leaves <= counts.leaves_with_space {
                (worst, most) = (Some(tree), blame);
            }
        }
        worst
    }
}
