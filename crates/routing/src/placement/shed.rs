//! When a home sends its clients away.
//!
//! One ledger is as fast as its home, whose own clients cost it about as much again as running their payments.

use crate::Settings;

/// For so many intervals the load must have been high, or under half of that.
const INTERVALS_OF_DOUBT: u32 = 8;
/// The others then have time to spare, even after a death.
const MEMBERS_PER_HOME: usize = 3;

#[derive(Default)]
pub(super) struct Shedding {
    is_on: bool,
    /// For how many intervals the load has called for a change.
    doubt: u32,
}

impl Shedding {
    /// For one of so many `homes`, or with none for another member. Returns whether it is to have no clients.
    pub fn close_interval(
        &mut self,
        transactions: u64,
        (homes, members): (usize, usize),
        settings: &Settings,
    ) -> bool {
        let may_shed = homes > 0 && members >= MEMBERS_PER_HOME * homes;
        let Some(least) = settings.shed_rate.filter(|_| may_shed) else {
            *self = Self::default();
            return false;
        };
        let rate = transactions as f64 / settings.placement_interval.as_secs_f64();
        let is_high = rate >= f64::from(least) / if self.is_on { 2.0 } else { 1.0 };
        self.doubt = if is_high == self.is_on { 0 } else { self.doubt + 1 };
        if self.doubt >= INTERVALS_OF_DOUBT {
            *self = Self { is_on: is_high, doubt: 0 };
        }
        self.is_on
    }
}
