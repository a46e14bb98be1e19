//! How many requests run at once. On a few hot rows, more would only get in each other's way.

/// It is reviewed after so many calls.
const CALLS_PER_REVIEW: u64 = 2048;
/// The runs that are thrown away for every hundred calls, above which it narrows and below which it widens.
const MANY_CONFLICTS: u64 = 50;
const FEW_CONFLICTS: u64 = 30;
/// The same from [`WIDE`] on. The busiest row then sets the pace, and further workers mostly wait for its latch.
const MANY_CONFLICTS_IF_WIDE: u64 = 12;
const FEW_CONFLICTS_IF_WIDE: u64 = 8;
const WIDE: usize = 10;
/// Conflicts may come from elsewhere, and one slow call must not hold up all others.
const NARROWEST: usize = 2;

pub(super) struct Width {
    width: usize,
    widest: usize,
    /// Since the last review.
    calls: u64,
    /// At the last review.
    conflicts: u64,
}

impl Width {
    /// Some threads are left to the log, the links and the clients.
    pub fn new(threads: usize) -> Self {
        let widest = threads - threads / 6;
        Self { width: widest, widest, calls: 0, conflicts: 0 }
    }

    pub fn get(&self) -> usize {
        self.width
    }

    pub fn count(&mut self, calls: u32, conflicts: impl FnOnce() -> u64) {
        self.calls += u64::from(calls);
        if self.calls < CALLS_PER_REVIEW {
            return;
        }
        let before = std::mem::replace(&mut self.conflicts, conflicts());
        let percent = 100 * (self.conflicts - before) / std::mem::take(&mut self.calls);
        let few = if self.width < WIDE { FEW_CONFLICTS } else { FEW_CONFLICTS_IF_WIDE };
        let many = if self.width <= WIDE { MANY_CONFLICTS } else { MANY_CONFLICTS_IF_WIDE };
        if percent < few && self.width < self.widest {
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
}
