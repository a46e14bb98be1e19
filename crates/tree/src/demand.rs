//! How many spare pages an instance keeps ready.
//!
//! Getting more needs an answer from every lock master, and now and then from every disk. A machine
//! that is silent is given two seconds before it is voted out, so a pool that lasts for less would
//! let any one of them stop all insertions. The pool therefore holds as many pages as were lately
//! spent in a little more than that time.

use std::ops::RangeInclusive;
use std::time::Duration;

use conclave_runtime::Instant;

const PERIOD: Duration = Duration::from_millis(2500);

pub(crate) struct Demand {
    limits: RangeInclusive<usize>,
    began: Instant,
    current: Period,
    previous: Period,
}

#[derive(Clone, Copy, Default)]
struct Period {
    spent: usize,
    has_lost_spares: bool,
}

impl Demand {
    pub fn new(least: usize, most: usize) -> Self {
        let (began, current, previous) = Default::default();
        Self { limits: least..=most.max(least), began, current, previous }
    }

    pub fn note_spent(&mut self) {
        self.current.spent += 1;
    }

    /// A spare left the cache unused, which costs a write and a read. The longer that spares wait
    /// the more of them do, so for a while the pool is kept as small as it may be.
    pub fn note_lost(&mut self) {
        self.current.has_lost_spares = true;
    }

    pub fn advance_to(&mut self, now: Instant) {
        if now >= self.began + PERIOD {
            (self.began, self.previous) = (now, std::mem::take(&mut self.current));
        }
    }

    pub fn is_raised(&self) -> bool {
        self.lately_spent() > *self.limits.start()
    }

    /// Within the limits. Lost spares do not lower it: they tell how many can be cached, not how many will be used.
    pub fn lately_spent(&self) -> usize {
        self.current.spent.max(self.previous.spent).clamp(*self.limits.start(), *self.limits.end())
    }

    pub fn target(&self) -> usize {
        match self.current.has_lost_spares || self.previous.has_lost_spares {
            true => *self.limits.start(),
            false => self.lately_spent(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_target_follows_recent_spending_within_its_limits() {
        let mut demand = Demand::new(4, 100);
        let mut target_after = |period: u32, spent: usize, is_lost: bool| {
            demand.advance_to(Instant::default() + PERIOD * period);
            (0..spent).for_each(|_| demand.note_spent());
            is_lost.then(|| demand.note_lost());
            demand.target()
        };
        assert_eq!(target_after(0, 50, false), 50);
        assert_eq!(target_after(1, 0, false), 50);
        assert_eq!(target_after(2, 0, false), 4);
        assert_eq!(target_after(3, 500, false), 100);
        assert_eq!(target_after(4, 500, true), 4);
        assert_eq!(target_after(6, 500, false), 4);
        assert_eq!(target_after(7, 0, false), 100);
    }

    #[test]
    fn a_lost_spare_lowers_the_target_but_not_the_demand_for_freed_pages() {
        let mut demand = Demand::new(4, 100);
        (0..50).for_each(|_| demand.note_spent());
        demand.note_lost();
        assert_eq!((demand.target(), demand.lately_spent(), demand.is_raised()), (4, 50, true));
    }
}
