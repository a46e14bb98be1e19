//! How many threads a backlog may call, in a process that shares its machine.
//!
//! On a full machine a backlog mostly means that the threads which are awake wait for a processor. Further ones would wait
//! too, and keep the neighbours' waiting (journal 1410). So a process goes beyond its share only as far as its work does.

use std::time::{Duration, Instant};

/// Work is averaged over so long. A process whose threads are all busy may add half as many again in each.
const PERIOD: Duration = Duration::from_millis(8);

pub(super) struct Demand {
    share: usize,
    /// When the present period began, and the time in the tasks that have ended since.
    period: (Instant, Duration),
    /// By the last period's work.
    earned: usize,
}

impl Demand {
    pub fn new(share: usize, now: Instant) -> Self {
        Self { share, period: (now, Duration::ZERO), earned: 0 }
    }

    /// Counts the `time` of a task that has just ended.
    pub fn add(&mut self, time: Duration, now: Instant) {
        let (began, work) = &mut self.period;
        *work += time;
        if now >= *began + PERIOD {
            self.earned = (1.5 * work.div_duration_f64(now - *began)).round() as usize;
            self.period = (now, Duration::ZERO);
        }
    }

    pub fn threads(&self) -> usize {
        self.share.max(self.earned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_work_earns_threads_beyond_the_share() {
        let mut now = Instant::now();
        let mut demand = Demand::new(2, now);
        let mut after_a_period_of = |busy_threads: u32| {
            now += PERIOD;
            demand.add(PERIOD * busy_threads, now);
            demand.threads()
        };
        assert_eq!(
            [0, 1, 2, 3, 5, 8, 8, 1].map(&mut after_a_period_of),
            [2, 2, 3, 5, 8, 12, 12, 2]
        );
    }
}
