//! Letting in no more work than the flushes can carry.
//!
//! Trees that outgrow the cache make payments miss it, and the flushes too, which then fall further behind. So while a
//! flush runs, the trees may grow as fast as it goes, and faster only by what soon fills the room that the cache has left.
//! The rest waits in the hub's queue, where it holds nothing.

use std::time::Duration;

use conclave_runtime::Instant;

use super::average::Average;
use super::{Throttle, ThrottleLimit, Work};
use crate::Settings;

/// The room that is left may be filled, and what is lacking is to be won back, within about this time.
const HORIZON: Duration = Duration::from_secs(2);
/// However much is lacking, the trees may grow by this part of what is flushed.
const LEAST_SHARE: f64 = 0.25;
/// Rates are averaged over about this time.
const MEMORY: Duration = Duration::from_secs(1);
/// A limit of over so many times the present rate is none.
const SLACK: f64 = 1.5;
/// A flush that has stood still for so long is not waiting for its share.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct WriteThrottle {
    done: Work,
    calls: Average,
    commits: Average,
    added_bytes: Average,
    flushed_bytes: Average,
    reviewed_at: Instant,
    flush_moved_at: Instant,
}

impl WriteThrottle {
    /// To be called once for each tick. `spare_bytes` is what the cache has left, if that is little and a flush is running.
    pub fn review(
        &mut self,
        done: Work,
        now: Instant,
        spare_bytes: Option<f64>,
        settings: &Settings,
    ) -> Option<Throttle> {
        let before = std::mem::replace(&mut self.done, done);
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).max(settings.tick);
        let commits = done.commits - before.commits;
        self.calls.follow((done.calls - before.calls).max(commits), elapsed, MEMORY);
        self.commits.follow(commits, elapsed, MEMORY);
        self.added_bytes.follow(done.added_bytes - before.added_bytes, elapsed, MEMORY);
        if spare_bytes.is_none() || done.flushed_bytes > before.flushed_bytes {
            self.flush_moved_at = now;
        }
        let added = self.added_bytes.per_second;
        let Some(spare_bytes) = spare_bytes else {
            // The next flush is taken to keep up, until it shows otherwise.
            self.flushed_bytes.per_second = self.flushed_bytes.per_second.max(added);
            return None;
        };
        self.flushed_bytes.follow(done.flushed_bytes - before.flushed_bytes, elapsed, MEMORY);
        let flushed = self.flushed_bytes.per_second;
        // Each is a part of the present rate, and the most generous holds.
        let shares = [
            ((flushed + spare_bytes / HORIZON.as_secs_f64()) / added, ThrottleLimit::FlushRate),
            ((flushed * LEAST_SHARE).max(1.0) / added, ThrottleLimit::CacheOverflow),
            (settings.least_admitted / self.commits.per_second, ThrottleLimit::MinimumRate),
        ];
        let (share, limit) = (shares.into_iter().filter(|it| !it.0.is_nan()))
            .max_by(|one, other| one.0.total_cmp(&other.0))?;
        (share < SLACK && now - self.flush_moved_at < PATIENCE)
            .then_some(Throttle { calls_per_second: self.calls.per_second * share, limit })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let limit = throttle.review(done, now, Some(room * CALL_BYTES), &settings);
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
            let (now, settings) = (Instant::default() + MEMORY, Settings::default());
            WriteThrottle::default()
                .review(done, now, Some(spare_bytes), &settings)
                .map(|it| it.limit)
        };
        assert_eq!(limit(15e6, 1e9), None);
        assert_eq!(limit(15e6, 0.0), Some(ThrottleLimit::FlushRate));
        assert_eq!(limit(15e6, -1e9), Some(ThrottleLimit::CacheOverflow));
        assert_eq!(limit(1e3, 0.0), Some(ThrottleLimit::MinimumRate));
    }
}
