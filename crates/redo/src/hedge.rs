//! Hedged writes: when to write round a slow disk.
//!
//! Commits are acknowledged in order, so one slow disk among a write's three would hold up them all.
//! When a write is late, its blocks and those behind it are also sent to a *hedge log*, which lies on
//! other disks, until the ring has caught up. If that is late too, the next hedge log takes over.
//!
//! Nothing here matters for safety but [`Hedge::may_write`].

use std::ops::Range;
use std::time::Duration;

use conclave_runtime::Instant;

use crate::ring::HEDGE_LOGS;

/// A write is late after this many times the usual latency, within limits.
const LATE_AFTER: f64 = 1.5;
const LONGEST_PATIENCE: Duration = Duration::from_millis(250);

/// Disks that share one device are slow together, and a hedge only adds to their work. So patience
/// grows with each hedge that gains nothing, and wanes with each write to the ring. These two
/// factors balance at one vain hedge in ten writes.
const AFTER_A_VAIN_HEDGE: f64 = 1.1;
const AFTER_A_WRITE: f64 = 0.99;
const STRETCH_MAX: f64 = 16.0;

/// Each turn sends all that is awaited again. When the link itself is full that makes the next hedge
/// log late too, so patience doubles with each turn in a row.
const DOUBLINGS_MAX: u32 = 4;

pub(crate) struct Hedge {
    /// The size of a hedge log, in blocks.
    length: u64,
    least_patience: Duration,
    /// Creeps towards the median latency of the ring's writes.
    usual: Duration,
    stretch: f64,
    /// The one in use, or used last.
    hedge_log: usize,
    under_way: Option<UnderWay>,
    /// The first block of each write in flight, for each hedge log.
    in_flight: [Vec<u64>; HEDGE_LOGS],
}

struct UnderWay {
    /// When the hedge log was chosen.
    since: Instant,
    /// The blocks before this one have been sent to it, or need not be.
    sent: u64,
    has_gained: bool,
    /// How many hedge logs in a row were late too, just before this one.
    late_before: u32,
}

impl Hedge {
    pub(crate) fn new(length: u64, least_patience: Duration) -> Self {
        let (usual, in_flight) = (least_patience, Default::default());
        Self {
            length,
            least_patience,
            usual,
            stretch: 1.0,
            hedge_log: 0,
            under_way: None,
            in_flight,
        }
    }

    /// When blocks that have been awaited since `since` count as late.
    pub(crate) fn due(&self, since: Instant) -> Instant {
        let patience =
            self.usual.mul_f64(LATE_AFTER).max(self.least_patience).mul_f64(self.stretch);
        let since = self.under_way.as_ref().map_or(since, |hedge| hedge.since.max(since));
        let doublings = self.under_way.as_ref().map_or(0, |hedge| hedge.late_before);
        since + (patience * (1 << doublings)).min(LONGEST_PATIENCE)
    }

    /// Turns to a hedge log: to the last one, unless that is the one which is late.
    pub(crate) fn turn(&mut self, now: Instant) {
        if self.under_way.is_some() || !self.in_flight[self.hedge_log].is_empty() {
            self.hedge_log = (self.hedge_log + 1) % HEDGE_LOGS;
        }
        let has_gained = self.under_way.as_ref().is_some_and(|hedge| hedge.has_gained);
        let just_before =
            self.under_way.as_ref().filter(|hedge| now < hedge.since + LONGEST_PATIENCE);
        let late_before = just_before.map_or(0, |hedge| (hedge.late_before + 1).min(DOUBLINGS_MAX));
        self.under_way = Some(UnderWay { since: now, sent: 0, has_gained, late_before });
    }

    /// The first block that should go to the hedge log, if one is in use and may take another write.
    pub(crate) fn wanted(&self, durable: u64, writes_max: usize) -> Option<u64> {
        let has_room = self.in_flight[self.hedge_log].len() < writes_max;
        self.under_way.as_ref().filter(|_| has_room).map(|hedge| hedge.sent.max(durable))
    }

    /// Whether the blocks before `end` may go to the hedge log. Each takes the place of the block one
    /// length before it, which must be settled, and must not be able to land there afterwards.
    pub(crate) fn may_write(&self, end: u64, settled: u64) -> bool {
        let oldest = self.in_flight[self.hedge_log].iter().copied().fold(settled, u64::min);
        end <= oldest + self.length
    }

    /// Notes that `blocks` are being sent, and says to which hedge log.
    pub(crate) fn begin_write(&mut self, blocks: &Range<u64>) -> usize {
        self.under_way.as_mut().expect("they were wanted").sent = blocks.end;
        self.in_flight[self.hedge_log].push(blocks.start);
        self.hedge_log
    }

    pub(crate) fn end_write(&mut self, hedge_log: usize, blocks: &Range<u64>, has_gained: bool) {
        let writes = &mut self.in_flight[hedge_log];
        let index = writes.iter().position(|&first| first == blocks.start);
        writes.swap_remove(index.expect("it was begun"));
        self.under_way.iter_mut().for_each(|hedge| hedge.has_gained |= has_gained);
    }

    /// Notes the end of a write to the ring, and whether all that is durable is now settled.
    pub(crate) fn ring_written(&mut self, latency: Duration, has_caught_up: bool) {
        let step = self.usual / 32 + Duration::from_micros(1);
        self.usual =
            if latency > self.usual { self.usual + step } else { self.usual.saturating_sub(step) };
        let was_vain = self.under_way.take_if(|_| has_caught_up).is_some_and(|it| !it.has_gained);
        let factor = if was_vain { AFTER_A_VAIN_HEDGE } else { AFTER_A_WRITE };
        self.stretch = (self.stretch * factor).clamp(1.0, STRETCH_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_is_reused_only_when_its_last_block_is_settled_and_can_no_longer_land() {
        let mut hedge = Hedge::new(8, Duration::from_millis(2));
        hedge.turn(Instant::default());
        assert!(hedge.may_write(8, 0) && !hedge.may_write(9, 0));
        let hedge_log = hedge.begin_write(&(2..4));
        assert!(hedge.may_write(10, 6) && !hedge.may_write(11, 6));
        hedge.end_write(hedge_log, &(2..4), false);
        assert!(hedge.may_write(14, 6));
    }
}
