//! What the hub gives back when the hot trees do not fit in its cache.
//!
//! One instance would then do all the cluster's page reads and writes. So a hot tree comes to stand
//! only for its hot leaves, and the other transactions stay at their origins, to use those caches and
//! paths to the disks. Each instance judges leaves by its own clients, which need no agreement: a leaf
//! that one wants often and the others seldom is seldom taken from the hub.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_pages::PageId;

use super::succession::Load;

/// Spread work takes about twice the processor time, so the hub bears a good deal first.
const PAGES_READ_PER_COMMIT_MAX: f64 = 0.5;

/// For so long on end, since a scan may pass. The work is then spread over as long again, as the
/// pages leave through the hub's one link.
const PATIENCE: Duration = Duration::from_secs(1);

/// Leaves share counters. There are enough that chance seldom makes one hot.
const COUNTERS: usize = 1 << 18;

const HALF_LIFE: Duration = Duration::from_secs(1);

/// Fewer writes are chance.
const LEAST_COUNT: u32 = 4;

/// The hub's decision. It lasts until a large tree has been flushed, or none is hot: full caches do not
/// show that less would do.
#[derive(Default)]
pub(super) struct Spread {
    strained_for: Duration,
}

impl Spread {
    pub fn inheriting(share: f64) -> Self {
        Self { strained_for: if share > 0.0 { 2 * PATIENCE } else { Duration::ZERO } }
    }

    /// The part of the transactions without a hot leaf that is to stay at its origins.
    pub fn close_interval(&mut self, hub: Load, has_hot_trees: bool, interval: Duration) -> f64 {
        let is_strained = hub.pages_evicted > 0
            && hub.pages_read as f64 > PAGES_READ_PER_COMMIT_MAX * hub.commits as f64;
        let goes_on = has_hot_trees && (is_strained || self.strained_for > PATIENCE);
        self.strained_for = if goes_on { self.strained_for + interval } else { Duration::ZERO };
        self.strained_for.saturating_sub(PATIENCE).div_duration_f64(PATIENCE).min(1.0)
    }
}

/// How often this instance's clients have lately written each leaf. A lost update does no harm.
pub(super) struct LeafHeat(Box<[AtomicU8]>);

impl LeafHeat {
    pub fn new() -> Self {
        Self(std::iter::repeat_with(AtomicU8::default).take(COUNTERS).collect())
    }

    pub fn count_write(&self, leaf: PageId) {
        let counter = self.counter(leaf);
        counter.store(counter.load(Relaxed).saturating_add(1), Relaxed);
    }

    pub fn is_hot(&self, leaf: PageId, least_per_second: u32) -> bool {
        // A counter rises to two seconds' writes before it is halved.
        u32::from(self.counter(leaf).load(Relaxed)) >= (2 * least_per_second).max(LEAST_COUNT)
    }

    /// At the end of the interval with this number.
    pub fn cool(&self, number: u64, interval: Duration) {
        if number.is_multiple_of(HALF_LIFE.div_duration_f64(interval).ceil() as u64) {
            self.0.iter().for_each(|counter| counter.store(counter.load(Relaxed) / 2, Relaxed));
        }
    }

    fn counter(&self, leaf: PageId) -> &AtomicU8 {
        &self.0[leaf.0 as usize % COUNTERS]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(500);

    #[test]
    fn only_a_lasting_strain_spreads_the_work_and_then_until_the_trees_cool() {
        let cached = Load { commits: 1000, pages_evicted: 500, ..Load::default() };
        let strained = Load { pages_read: 2000, ..cached };
        let warming_up = Load { pages_evicted: 0, ..strained };
        let mut spread = Spread::default();
        let mut shares =
            |loads: [Load; 4]| loads.map(|it| spread.close_interval(it, true, INTERVAL));
        assert_eq!(shares([warming_up; 4]), [0.0; 4]);
        assert_eq!(shares([strained, strained, cached, cached]), [0.0; 4]);
        assert_eq!(shares([strained, strained, strained, cached]), [0.0, 0.0, 0.5, 1.0]);
        assert_eq!(spread.close_interval(cached, false, INTERVAL), 0.0);
    }

    #[test]
    fn a_leaf_is_hot_while_it_is_often_written() {
        let (heat, leaf) = (LeafHeat::new(), PageId(7));
        (0..1000).for_each(|_| heat.count_write(leaf));
        assert!(heat.is_hot(leaf, 10) && !heat.is_hot(PageId(8), 0));
        (1..=10).for_each(|number| heat.cool(number, INTERVAL));
        assert!(!heat.is_hot(leaf, 10));
    }
}
