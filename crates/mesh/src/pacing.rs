//! How many batches a link of forwarded work may send.
//!
//! A batch costs each end some ten microseconds, however little it holds, and the more peers there are, the less each holds.
//! So the links share a budget. Only a batch that leaves while several others are unanswered counts
//! against it: a few callers who wait for each answer gain nothing from larger batches.

use std::time::Duration;

use conclave_runtime::Instant;

/// Sending so many takes about a third of a processor.
const BATCHES_PER_SECOND: u32 = 28_000;

/// So many batches may be unanswered before the next one counts.
const FREE_BATCHES: usize = 2;

/// No link is slowed beyond this, however many peers there are.
const GAP_MAX: Duration = Duration::from_millis(1);

/// A link may run so far ahead of its share, which is also the grain of timers.
const BURST: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Pacer {
    spent_until: Instant,
}

impl Pacer {
    /// Counts the next batch, and returns until when it should wait, if at all.
    pub(crate) fn delay(
        &mut self,
        now: Instant,
        peers: usize,
        unanswered: usize,
    ) -> Option<Instant> {
        if unanswered <= FREE_BATCHES {
            return None;
        }
        let gap = (Duration::from_secs(peers as u64) / BATCHES_PER_SECOND).min(GAP_MAX);
        self.spent_until = self.spent_until.max(now) + gap;
        let excess = (self.spent_until - now).saturating_sub(BURST);
        (!excess.is_zero()).then(|| now + excess)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batches_in_a_second(peers: usize, unanswered: usize) -> u32 {
        let (mut pacer, mut now, mut count) = (Pacer::default(), Instant::default(), 0);
        while now < Instant::default() + Duration::from_secs(1) {
            now = pacer.delay(now, peers, unanswered).unwrap_or(now) + Duration::from_micros(10);
            count += 1;
        }
        count / 100 * 100
    }

    #[test]
    fn a_stream_gets_its_share_and_a_conversation_is_never_held_up() {
        assert_eq!([1, 7, 63].map(|peers| batches_in_a_second(peers, 9)), [28_000, 4000, 1000]);
        assert_eq!(batches_in_a_second(63, 1), 100_000);
    }
}
