//! How many requests run at once. On a few hot rows or leaves, more would only get in each other's way.

use std::time::Duration;

use conclave_runtime::Instant;

/// It is reviewed after so many calls.
const CALLS_PER_REVIEW: u64 = 2048;
/// The runs that are thrown away for every hundred calls, above which it narrows and below which it widens.
const MANY_CONFLICTS: u64 = 50;
const FEW_CONFLICTS: u64 = 30;
/// The same from [`WIDE`] on. The busiest row then sets the pace, and further workers mostly wait for its latch.
const MANY_CONFLICTS_IF_WIDE: u64 = 12;
const FEW_CONFLICTS_IF_WIDE: u64 = 8;
const WIDE: usize = 10;
/// The same for the hundredths of the workers' time that go to waiting for latches. Rising keys conflict with nothing,
/// but all go into one leaf.
const LONG_WAITS: u32 = 40;
const SHORT_WAITS: u32 = 25;
/// Conflicts may come from elsewhere, and one slow call must not hold up all others.
const NARROWEST: usize = 2;

pub(super) struct Width {
    width: usize,
    widest: usize,
    /// Since the last review.
    calls: u64,
    latch_wait: Duration,
    /// At the last review.
    conflicts: u64,
    reviewed_at: Instant,
}

impl Width {
    /// Some threads are left to the log, the links and the clients.
    pub fn new(threads: usize) -> Self {
        let widest = threads - threads / 6;
        let (calls, latch_wait, conflicts, reviewed_at) = Default::default();
        Self { width: widest, widest, calls, latch_wait, conflicts, reviewed_at }
    }

    pub fn get(&self) -> usize {
        self.width
    }

    pub fn count(
        &mut self,
        (calls, latch_wait): (u32, Duration),
        now: Instant,
        conflicts: impl FnOnce() -> u64,
    ) {
        self.latch_wait += latch_wait;
        self.calls += u64::from(calls);
        if self.calls < CALLS_PER_REVIEW {
            return;
        }
        let before = std::mem::replace(&mut self.conflicts, conflicts());
        let percent = 100 * (self.conflicts - before) / std::mem::take(&mut self.calls);
        let time = (now - std::mem::replace(&mut self.reviewed_at, now)) * self.width as u32;
        let waits = std::mem::take(&mut self.latch_wait) * 100;
        let few = if self.width < WIDE { FEW_CONFLICTS } else { FEW_CONFLICTS_IF_WIDE };
        let many = if self.width <= WIDE { MANY_CONFLICTS } else { MANY_CONFLICTS_IF_WIDE };
        if percent < few && waits <= time * SHORT_WAITS && self.width < self.widest {
            self.width += 1;
        } else if (percent >= many || waits > time * LONG_WAITS) && self.width > NARROWEST {
            self.width -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_narrows_while_its_workers_mostly_wait_for_latches() {
        let (mut width, mut now, span) =
            (Width::new(24), Instant::default(), Duration::from_millis(50));
        for (at_work, expected) in [(20, 20), (3, 5), (1, NARROWEST), (20, 20)] {
            for _ in 0..40 {
                now += span;
                let waited = span * (width.get() as u32).saturating_sub(at_work);
                width.count((CALLS_PER_REVIEW as u32, waited), now, || 0);
            }
            assert_eq!(width.get(), expected);
        }
    }

    #[test]
    fn it_narrows_until_conflicts_are_bearable_and_widens_when_they_end() {
        let (mut width, mut conflicts) = (Width::new(24), 0);
        for (percent_for_each_rival, expected) in
            [(0, 20), (1, 13), (10, 5), (100, NARROWEST), (1, WIDE), (0, 20)]
        {
            for _ in 0..40 {
                conflicts +=
                    CALLS_PER_REVIEW * percent_for_each_rival * (width.get() as u64 - 1) / 100;
                width.count((CALLS_PER_REVIEW as u32, Duration::ZERO), Instant::default(), || {
                    conflicts
                });
            }
            assert_eq!(width.get(), expected);
        }
    }
}
