//! Keeping the trees within the cache.
//!
//! Trees that outgrow it make payments miss it, and the flushes too, which then fall further behind. So while a
//! flush runs, the trees may grow as fast as it goes, and faster only by what soon fills the room that the cache has left.

use std::time::Duration;

use conclave_runtime::Instant;

use super::{Average, MEMORY, Share, ThrottleLimit, Tick};

/// The room that is left may be filled, and what is lacking is to be won back, within about this time.
const HORIZON: Duration = Duration::from_secs(2);
/// However much is lacking, the trees may grow by this part of what is flushed.
const LEAST_SHARE: f64 = 0.25;
/// Longer than the pauses of a flush that is at work.
const LONG_MEMORY: Duration = Duration::from_secs(5);
/// A floor leaves the rest of what is flushed for winning back what is lacking.
const FLOOR_SHARE: f64 = 0.75;
/// A flush that has stood still for so long is not waiting for its share.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct FlushDebt {
    flushed_bytes: Average,
    /// The same over [`LONG_MEMORY`], once anything has been flushed while room was short.
    lasting: Option<Average>,
    moved_at: Instant,
}

impl FlushDebt {
    /// `spare_bytes` is what the cache has left, if that is little and a flush is running or waits for merges.
    /// The trees gain `added` bytes a second, and have had `flushed_bytes` flushed in this tick.
    pub fn share(
        &mut self,
        Tick { now, elapsed }: Tick,
        spare_bytes: Option<f64>,
        added: f64,
        (flushed_bytes, waits_for_merges): (f64, bool),
    ) -> Option<Share> {
        if spare_bytes.is_none() || flushed_bytes > 0.0 || waits_for_merges {
            self.moved_at = now;
        }
        let Some(spare_bytes) = spare_bytes else {
            // The next flush is taken to keep up, until it shows otherwise.
            self.flushed_bytes.per_second = self.flushed_bytes.per_second.max(added);
            self.lasting = None;
            return None;
        };
        if flushed_bytes > 0.0 || self.lasting.is_some() {
            let hoped = Average { per_second: added };
            self.lasting.get_or_insert(hoped).follow(flushed_bytes, elapsed, LONG_MEMORY);
        }
        self.flushed_bytes.follow(flushed_bytes, elapsed, MEMORY);
        let flushed = self.flushed_bytes.per_second;
        let (keeping_up, least) =
            (flushed + spare_bytes / HORIZON.as_secs_f64(), (flushed * LEAST_SHARE).max(1.0));
        (now - self.moved_at < PATIENCE).then_some(match keeping_up > least {
            true => (keeping_up / added, ThrottleLimit::FlushRate),
            false => (least / added, ThrottleLimit::CacheOverflow),
        })
    }

    /// The part of the present rate beyond which no floor may hold it. Trees that grow faster than they are flushed for
    /// long overflow the cache, and the rate then falls far below any floor.
    pub fn highest_floor(&self, added: f64) -> f64 {
        self.lasting.map_or(f64::INFINITY, |it| it.per_second * FLOOR_SHARE / added)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Debts, WriteThrottle};
    use super::*;
    use crate::Settings;
    use crate::policy::{Load, Throttle, Work};

    fn review(
        throttle: &mut WriteThrottle,
        done: Work,
        now: Instant,
        spare_bytes: f64,
    ) -> Option<Throttle> {
        let load = Load { done, is_flushing: true, ..Load::idle(now) };
        let debts = Debts { spare_bytes: Some(spare_bytes), growth: 0.0, gain_of: &|_| None };
        throttle.review(&load, &debts, &Settings::default())
    }

    const CALL_BYTES: f64 = 250.0;

    /// The calls a second at the end, and the room then. The others are in calls too.
    fn after(seconds: u32, offered: f64, flushed: f64, mut room: f64) -> (f64, f64) {
        let (settings, mut throttle) = (Settings::default(), WriteThrottle::default());
        let (mut done, mut rate, tick) = (Work::default(), offered, settings.tick.as_secs_f64());
        for now in (1..=seconds * 10).map(|it| Instant::default() + settings.tick * it) {
            done.commits += rate * tick;
            done.added_bytes += rate * tick * CALL_BYTES;
            done.flushed_bytes += flushed * tick * CALL_BYTES;
            room += (flushed - rate) * tick;
            let limit = review(&mut throttle, done, now, room * CALL_BYTES);
            rate = limit.map_or(offered, |it| it.calls_per_second.min(offered));
        }
        ((rate / 100.0).round() * 100.0, (room / 100.0).round() * 100.0)
    }

    #[test]
    fn as_much_is_let_in_as_is_flushed_once_the_room_is_used_up_or_won_back() {
        assert_eq!(after(60, 90e3, 60e3, 500e3), (60e3, 0.0));
        assert_eq!(after(60, 90e3, 60e3, -500e3), (60e3, 0.0));
        assert_eq!(after(60, 40e3, 60e3, 0.0).0, 40e3);
    }

    #[test]
    fn neither_a_vast_debt_nor_a_flush_that_stands_still_stops_the_work() {
        assert_eq!(after(60, 90e3, 60e3, -1e9).0, 15e3);
        assert_eq!(after(9, 90e3, 0.0, 0.0).0, Settings::default().least_admitted);
        assert_eq!(after(11, 90e3, 0.0, 0.0).0, 90e3);
    }

    #[test]
    fn the_throttle_names_what_limits_it() {
        let limit = |flushed_bytes, spare_bytes| {
            let done =
                Work { calls: 0.0, commits: 90e3, added_bytes: 90e3 * CALL_BYTES, flushed_bytes };
            let now = Instant::default() + MEMORY;
            review(&mut WriteThrottle::default(), done, now, spare_bytes).map(|it| it.limit)
        };
        assert_eq!(limit(15e6, 1e9), None);
        assert_eq!(limit(15e6, 0.0), Some(ThrottleLimit::FlushRate));
        assert_eq!(limit(15e6, -1e9), Some(ThrottleLimit::CacheOverflow));
        assert_eq!(limit(1e3, 0.0), Some(ThrottleLimit::MinimumRate));
    }
}
