//! Which leaves are hot, for tests that want pages to move (`Settings::always_spread`).
//!
//! A hot tree then stands only for its hot leaves, and the other transactions stay at their origins.
//! Each instance judges leaves by its own clients, which need no agreement.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_pages::PageId;

/// Leaves share counters. There are enough that chance seldom makes one hot.
const COUNTERS: usize = 1 << 18;

const HALF_LIFE: Duration = Duration::from_secs(1);

/// Fewer writes are chance.
const LEAST_COUNT: u32 = 4;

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
    fn a_leaf_is_hot_while_it_is_often_written() {
        let (heat, leaf) = (LeafHeat::new(), PageId(7));
        (0..1000).for_each(|_| heat.count_write(leaf));
        assert!(heat.is_hot(leaf, 10) && !heat.is_hot(PageId(8), 0));
        (1..=10).for_each(|number| heat.cool(number, INTERVAL));
        assert!(!heat.is_hot(leaf, 10));
    }
}
