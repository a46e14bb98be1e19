//! How many requests run at once. On a few hot rows, more would only get in each other's way.

use conclave_transaction::Counts;

/// It is reviewed after so many calls.
const CALLS_PER_REVIEW: u64 = 2048;
/// A crowd ends few calls, so it is looked for after so many.
const CALLS_PER_LOOK: u64 = 256;
/// With so many runs thrown away, and more than one for each call, the width is halved at once.
const CONFLICTS_OF_CROWD: u64 = 512;
const WAITERS_OF_CROWD: usize = 32;
/// The runs that are thrown away for every hundred calls, above which it narrows and below which it widens.
const MANY_CONFLICTS: u64 = 50;
const FEW_CONFLICTS: u64 = 30;
/// The same from [`WIDE`] on. The busiest row then sets the pace, and further workers mostly wait for its latch.
const MANY_CONFLICTS_IF_WIDE: u64 = 12;
const FEW_CONFLICTS_IF_WIDE: u64 = 8;
const WIDE: usize = 10;
/// Conflicts may come from elsewhere, and one slow call must not hold up all others.
const NARROWEST: usize = 2;
/// Waiting for a rival hurts only the one that waits, so the time of so many runs counts as one that is thrown away.
const WAITS_PER_CONFLICT: u64 = 2;

pub(super) fn lost_runs(counts: Counts) -> u64 {
    counts.conflicts + counts.waited_runs / WAITS_PER_CONFLICT
}

pub(super) struct Width {
    width: usize,
    widest: usize,
    /// Since the last review.
    calls: u64,
    /// At the last review.
    conflicts: u64,
    has_many_conflicts: bool,
}

impl Width {
    /// Some threads are left to the log, the links and the clients.
    pub fn new(threads: usize) -> Self {
        let widest = threads - threads / 6;
        Self { width: widest, widest, calls: 0, conflicts: 0, has_many_conflicts: false }
    }

    pub fn get(&self) -> usize {
        self.width
    }

    /// Whether it must also bound the requests that go on after a wait, of which there are `waiting`. That keeps the
    /// conflicts few, so their number alone would let every other crowd loose.
    pub fn is_crowded(&self, waiting: usize) -> bool {
        self.has_many_conflicts || (waiting > WAITERS_OF_CROWD && self.width < self.widest)
    }

    pub fn count(&mut self, calls: u32, conflicts: impl FnOnce() -> u64) {
        let looks = self.calls / CALLS_PER_LOOK;
        self.calls += u64::from(calls);
        if self.calls / CALLS_PER_LOOK == looks {
            return;
        }
        let lost = conflicts() - self.conflicts;
        let is_crowd = lost >= self.calls.max(CONFLICTS_OF_CROWD);
        if !is_crowd && self.calls < CALLS_PER_REVIEW {
            return;
        }
        let percent = 100 * lost / std::mem::take(&mut self.calls);
        self.conflicts += lost;
        self.has_many_conflicts = percent >= MANY_CONFLICTS;
        let few = if self.width < WIDE { FEW_CONFLICTS } else { FEW_CONFLICTS_IF_WIDE };
        let many = if self.width <= WIDE { MANY_CONFLICTS } else { MANY_CONFLICTS_IF_WIDE };
        if is_crowd {
            self.width = (self.width / 2).max(NARROWEST).min(self.widest);
        } else if percent < few && self.width < self.widest {
            self.width += 1;
        } else if percent >= many && self.width > NARROWEST {
            self.width -= 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_narrows_until_conflicts_are_bearable_and_widens_when_they_end() {
        let (mut width, mut conflicts) = (Width::new(24), 0);
        for (percent_for_each_rival, expected) in
            [(0, 20), (1, 13), (10, 5), (100, NARROWEST), (1, WIDE), (0, 20)]
        {
            for _ in 0..40 {
                conflicts +=
                    CALLS_PER_REVIEW * percent_for_each_rival * (width.get() as u64 - 1) / 100;
                width.count(CALLS_PER_REVIEW as u32, || conflicts);
            }
            assert_eq!(width.get(), expected);
        }
    }

    #[test]
    fn a_crowd_narrows_it_within_a_thousand_calls() {
        let mut width = Width::new(32);
        (1..=1024).for_each(|calls| width.count(1, || 3 * calls));
        assert_eq!((width.get(), width.is_crowded(0)), (NARROWEST, true));
        width.count(CALLS_PER_REVIEW as u32, || 3 * 1024);
        assert_eq!((width.get(), width.is_crowded(0)), (NARROWEST + 1, false));
        assert!(width.is_crowded(100) && !Width::new(32).is_crowded(100));
    }
}
