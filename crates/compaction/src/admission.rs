//! Letting in no more work than the flushes can carry.
//!
//! Trees that outgrow the cache make payments miss it, and the flushes too, which then fall further behind. So while a
//! flush runs, the trees may grow as fast as it goes, and faster only by what soon fills the room that the cache has left.
//! The rest waits in the hub's queue, where it holds nothing.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runtime::{Bug, Instant};

use crate::flush::LEAF_BYTES;
use crate::{Compactor, Settings};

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

/// What a home has done so far, or does in a second.
#[derive(Clone, Copy, Debug, Default)]
struct Work {
    calls: f64,
    /// Local work passes the queue only while that is long, and is otherwise known by these.
    commits: f64,
    /// By small commits. Large ones wait for the flushes by themselves.
    added_bytes: f64,
    flushed_bytes: f64,
}

#[derive(Default)]
pub(crate) struct Admission {
    done: Work,
    rates: Work,
    reviewed_at: Instant,
    flush_moved_at: Instant,
}

impl Compactor {
    /// To be called once for each tick. `room` is the bytes that the cache has left, if they are few.
    /// Returns whether the flushes now set the pace of all work.
    pub(crate) fn review_admission(&self, admission: &mut Admission, room: Option<f64>) -> bool {
        let done = Work {
            calls: self.router.admitted_calls() as f64,
            commits: self.database().counts().commits as f64,
            added_bytes: self.database().meters().growth.of_small_commits() as f64,
            flushed_bytes: self.counters.passed_leaves.load(Relaxed) as f64 * LEAF_BYTES as f64
                / 2.0,
        };
        let is_flushing = Arc::strong_count(&self.counters.under_way) > 1;
        let room =
            room.filter(|_| is_flushing && !self.runtime().planted(Bug("AdmissionIgnoresFlushes")));
        let limit = admission.review((done, self.runtime().now()), room, &self.settings);
        limit.inspect(|_| self.runtime().probe("flush: work was held to its pace"));
        self.router.admit_at_most(limit);
        limit.is_some()
    }
}

impl Admission {
    /// The calls a second that may be let in.
    fn review(
        &mut self,
        (done, now): (Work, Instant),
        room: Option<f64>,
        settings: &Settings,
    ) -> Option<f64> {
        let before = std::mem::replace(&mut self.done, done);
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).max(settings.tick);
        let weight = elapsed.div_duration_f64(MEMORY).min(1.0);
        let follow =
            |rate: &mut f64, more: f64| *rate += (more / elapsed.as_secs_f64() - *rate) * weight;
        let rates = &mut self.rates;
        follow(&mut rates.calls, (done.calls - before.calls).max(done.commits - before.commits));
        follow(&mut rates.commits, done.commits - before.commits);
        follow(&mut rates.added_bytes, done.added_bytes - before.added_bytes);
        if room.is_none() || done.flushed_bytes > before.flushed_bytes {
            self.flush_moved_at = now;
        }
        let Some(room) = room else {
            // The next flush is taken to keep up, until it shows otherwise.
            rates.flushed_bytes = rates.flushed_bytes.max(rates.added_bytes);
            return None;
        };
        follow(&mut rates.flushed_bytes, done.flushed_bytes - before.flushed_bytes);
        let bytes = rates.flushed_bytes + room / HORIZON.as_secs_f64();
        let share = bytes.max(rates.flushed_bytes * LEAST_SHARE).max(1.0) / rates.added_bytes;
        let share = share.max(settings.least_admitted / rates.commits);
        tracing::debug!(room, ?rates, share, "reviewed the admission");
        (share < SLACK && now - self.flush_moved_at < PATIENCE).then_some(rates.calls * share)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL_BYTES: f64 = 250.0;

    /// The calls a second at the end, and the room then. The others are in calls too.
    fn after(seconds: u32, offered: f64, flushed: f64, mut room: f64) -> (f64, f64) {
        let (settings, mut admission) = (Settings::default(), Admission::default());
        let (mut done, mut rate, tick) = (Work::default(), offered, settings.tick.as_secs_f64());
        for now in (1..=seconds * 10).map(|it| Instant::default() + settings.tick * it) {
            done.commits += rate * tick;
            done.added_bytes += rate * tick * CALL_BYTES;
            done.flushed_bytes += flushed * tick * CALL_BYTES;
            room += (flushed - rate) * tick;
            let limit = admission.review((done, now), Some(room * CALL_BYTES), &settings);
            rate = limit.map_or(offered, |limit| limit.min(offered));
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
}
