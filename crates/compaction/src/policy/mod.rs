//! Deciding what to flush, how fast flushes and merges go, and how much new work is let in.
//!
//! The policy does no I/O and reads no clock. Once for each tick it is given a [`Load`] and returns a [`Plan`]. In between, it
//! hears what the members have done to its trees, and which work has ended. A measurement that needs the disks is asked for
//! in one plan, and comes in a later load. So `model` can run an hour of load against it in a unit test.
//!
//! | module | decides |
//! |---|---|
//! | `budget` | which tree has grown enough, and is of a kind that gains from runs; how fast flushes go |
//! | `usage` | which trees miss the cache too often, and which have their busy rows back in leaves |
//! | `crowding` | which tree gives up its leaves before all of them outgrow the cache |
//! | `scatter` | which trees cost checkpoints a leaf for every few writes |
//! | `expired` | which trees have expired rows in leaves that no ordinary flush comes to |
//! | `retrievals` | which rows to take back from the runs, where scans keep passing tombstones |
//! | `pacing` | how often merges fall due, and how fast they go: each tree has one budget, which follows its growth and rises with its debt |
//! | `congestion` | how far merges give way while the disks are slower than usual |
//! | `throttle` | how much new work to let in, so that checkpoints, flushes and merges keep up |

mod average;
mod budget;
mod congestion;
mod crowding;
mod expired;
mod load;
#[cfg(test)]
mod model;
mod pacing;
mod plan;
mod retrievals;
mod scatter;
mod throttle;
mod usage;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_runs::Pace;
use conclave_runtime::Instant;
use conclave_transaction::{Growth, TreeId};

use crate::Settings;
use budget::Budget;
use crowding::Crowding;
pub(crate) use crowding::{Census, CensusRequest};
use expired::ExpiredRows;
pub(crate) use expired::{ExpiredRequest, ExpiredSample};
pub(crate) use load::{
    Activity, CacheLoad, FreeSpace, LeafCounts, Load, LogLoad, MergeLoad, Outcome, Sample,
    TreeLoad, Work,
};
use pacing::Arrivals;
pub(crate) use plan::{Flush, Outlook, Plan, SampleRequest, Throttle};
pub use plan::{FlushCause, ThrottleLimit};
use retrievals::Retrievals;
pub(crate) use retrievals::{Frontier, Retrieval, URGENCY};
use scatter::Scatter;
use throttle::{Debts, WriteThrottle};
use usage::Usage;

/// What a leaf of a delta typically holds.
pub(crate) const LEAF_BYTES: usize = 2048;

/// Each flush has up to three slices in memory.
const FLUSHES_MAX: usize = 2;

/// What one member remembers from tick to tick.
#[derive(Default)]
pub(crate) struct Policy {
    settings: Arc<Settings>,
    /// The trees with work under way: a flush with its cause, or else a retrieval.
    busy: BTreeMap<TreeId, Option<FlushCause>>,
    /// A member that has ceased to be a home ends its flushes at the rate that they last had.
    flush_rate: u64,
    budget: Budget,
    usage: Usage,
    crowding: Crowding,
    scatter: Scatter,
    expired: ExpiredRows,
    retrievals: Retrievals,
    arrivals: Arrivals,
    throttle: WriteThrottle,
}

impl Policy {
    pub fn new(settings: Arc<Settings>) -> Self {
        Self { settings, flush_rate: Pace::UNLIMITED, ..Self::default() }
    }

    /// Takes what some member has done to the trees that are at home here.
    pub fn hear(&mut self, mut activity: Activity) {
        self.retrievals.hear(&mut activity.growth, activity.clutter);
        self.usage.hear(activity.lookups, activity.misses);
        self.budget.inherit(activity.handed_over);
        self.budget.add(activity.growth, &self.settings);
    }

    /// Gives up the counts of the trees that have gone to other homes.
    pub fn hand_over(&mut self, has_gone: impl Fn(TreeId) -> bool) -> Vec<(TreeId, Growth)> {
        self.budget.take_gone(has_gone)
    }

    /// Whether the trees grow faster than they are flushed.
    pub fn is_behind(&self) -> bool {
        self.budget.is_overdrawn(&self.settings)
    }

    /// To be called once for each flush and retrieval that a plan has started.
    pub fn note_end(&mut self, tree: TreeId, outcome: Outcome) {
        let cause = self.busy.remove(&tree).expect("only work that was planned ends");
        self.budget.note_end_of_flush(tree);
        match (cause, outcome) {
            (_, Outcome::Retrieved { frontier, bytes }) => {
                self.retrievals.advance(tree, frontier, bytes);
            }
            (Some(cause), Outcome::Flushed) if cause.frees_leaves() => {
                self.scatter.note_flushed(tree);
                self.usage.forget_misses();
            }
            (Some(FlushCause::ExpiredRows), Outcome::Failed) => self.expired.forget(tree),
            (Some(_), Outcome::Failed) => {
                // The tree may have tombstones, which full disks must not forget.
                let growth = Growth { tombstones: 1, ..Growth::default() };
                self.budget.add([(tree, growth)], &self.settings);
            }
            _ => {}
        }
    }

    /// To be called once for each tick.
    pub fn plan(&mut self, load: &Load) -> Plan {
        load.samples.iter().for_each(|sample| self.judge(sample, load));
        let mut plan = Plan::default();
        if load.is_home {
            plan.flush = self.start_flush(load);
            plan.retrieval = self.start_retrieval(load);
            self.flush_rate = self.budget.pace(&self.settings);
            let mut warm_trees = self.usage.close_tick();
            warm_trees.retain(|&tree| load.has_runs(tree));
            plan.outlook = Outlook {
                is_behind: self.is_behind(),
                warm_trees,
                handover: self.budget.handover(),
            };
        }
        let is_busy = |tree| self.busy.contains_key(&tree);
        let spare_bytes = self.crowding.spare_bytes(load, &self.budget, &self.settings, is_busy);
        let gain_of = |tree| {
            let gain = self.budget.gain_of(tree);
            (gain > 0 && !self.budget.is_queue(tree) || is_busy(tree)).then_some(gain)
        };
        let debts = Debts { spare_bytes, growth: self.budget.growth(), gain_of: &gain_of };
        plan.throttle = self.throttle.review(load, &debts, &self.settings);
        plan.outlook.is_behind |= plan.throttle.is_some();
        if plan.throttle.is_some_and(|it| it.hurries_flushes) {
            self.flush_rate = Pace::UNLIMITED;
        }
        plan.flush_rate = self.flush_rate;
        plan.merge_rates = self.arrivals.merge_rates(load, &self.settings);
        plan.is_thrifty = self.arrivals.is_thrifty;
        plan.samples = self.samples_due(load);
        plan
    }

    fn samples_due(&mut self, load: &Load) -> Vec<SampleRequest> {
        let Self { settings, budget, usage, .. } = self;
        let requests = [
            usage.request(load).map(SampleRequest::Missing),
            self.scatter.request(load, budget, settings).map(SampleRequest::Scattered),
            self.crowding.request(load, budget, usage, settings).map(SampleRequest::Census),
            self.expired.request(load, budget, settings).map(SampleRequest::Expired),
        ];
        requests.into_iter().flatten().collect()
    }

    fn judge(&mut self, sample: &Sample, load: &Load) {
        match sample {
            Sample::Missing(counts) => self.usage.judge(counts, load),
            Sample::Scattered(counts) => self.scatter.judge(counts),
            Sample::Census(census) => {
                if let Some(tree) = self.crowding.judge(census.as_ref(), &self.budget) {
                    self.usage.note_crowding(tree);
                }
            }
            Sample::Expired(trees) => self.expired.judge(trees.as_deref()),
        }
    }

    fn start_flush(&mut self, load: &Load) -> Option<Flush> {
        let flush = (self.busy.len() < FLUSHES_MAX).then(|| self.next_flush(load))??;
        let earlier = self.busy.insert(flush.tree, Some(flush.cause));
        assert!(earlier.is_none(), "a tree has one flush or retrieval at a time");
        Some(flush)
    }

    /// The causes, the most pressing first.
    fn next_flush(&mut self, load: &Load) -> Option<Flush> {
        let Self { settings, busy, budget, .. } = self;
        let space = load.space;
        let may = |tree| {
            let is_too_deep = load.trees.get(&tree).is_some_and(|it| it.is_too_deep(settings));
            (load.is_own)(tree) && !is_too_deep && !busy.contains_key(&tree)
        };
        let with_runs = load.trees.keys().copied().filter(|&it| may(it));
        if space.is_full
            && let Some(tree) =
                budget.take_deleting(may).or_else(|| budget.take_unsearched(with_runs))
        {
            return Some(Flush::of(tree, FlushCause::FullDisks));
        }
        // Tight disks put off all other flushes, so deletes would free nothing until they were full. These runs
        // take space that the database may still grow into, so each waits until the last has been buried.
        let may_flush_deletes = space.is_tight && busy.is_empty() && !load.are_burials_due;
        if may_flush_deletes
            && let Some(tree) = budget.take_deleting(|it| may(it) && load.has_runs(it))
        {
            return Some(Flush::of(tree, FlushCause::TightDisks));
        }
        let least_bytes = if space.is_tight { 1 } else { settings.delta_bytes / 2 };
        // The marks of a flush that fails would have later deletes leave tombstones.
        if (may_flush_deletes || space.is_full || !space.is_tight)
            && space.tombstone_bytes >= 2 * load.extent_bytes
            && let Some((tree, horizon)) = self.expired.take_due(least_bytes, may)
        {
            let flush = Flush::of(tree, FlushCause::ExpiredRows);
            return Some(Flush { horizon: Some(horizon), ..flush });
        }
        if !space.is_full && settings.promoted_bytes < u64::MAX {
            let scattered = || Some((self.scatter.take_due(may)?, FlushCause::Checkpoints));
            if let Some((tree, cause)) = self.usage.take_oversized(may).or_else(scattered) {
                budget.note_oversized(tree);
                return Some(Flush::of(tree, cause));
            }
        }
        let (tree, cause) = budget.take_due(settings, may)?;
        Some(Flush { start: self.retrievals.start_of_flush(tree), ..Flush::of(tree, cause) })
    }

    fn start_retrieval(&mut self, load: &Load) -> Option<(TreeId, Retrieval)> {
        let has_place = self.busy.len() <= FLUSHES_MAX && !load.space.is_full;
        let may = |tree| has_place && (load.is_own)(tree) && !self.busy.contains_key(&tree);
        let (tree, retrieval) = self.retrievals.take_due(&self.settings, may)?;
        self.busy.insert(tree, None);
        Some((tree, retrieval))
    }
}

/// Spaces the requests for one kind of sample, of which at most one is unanswered.
#[derive(Default)]
struct Cadence {
    began_at: Option<Instant>,
    is_waiting: bool,
}

impl Cadence {
    /// Whether an interval has ended, and the next begins.
    fn turn(&mut self, now: Instant, interval: Duration) -> bool {
        let is_due = !self.is_waiting && now - *self.began_at.get_or_insert(now) >= interval;
        if is_due {
            self.began_at = Some(now);
        }
        is_due
    }
}
