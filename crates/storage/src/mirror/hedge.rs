//! Reading whichever copy answers first, where all are known to be equal.
//!
//! A transaction that reads three pages waits for the slowest of three disks, and at any moment one
//! disk in a few dozen is stalled. So a read that is late is sent to the other mirror as well. Late
//! means several times the usual time, which keeps an overload from doubling the reads.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_disk::Priority;

use super::{Disks, Span};
use crate::Error;

const LATE_AFTER_USUAL_TIMES: u32 = 3;

/// Each read moves the usual time by this part of the difference.
const SMOOTHING: u64 = 64;

/// How long this member's reads have taken lately, in nanoseconds.
#[derive(Default)]
pub(super) struct UsualTime(AtomicU64);

impl UsualTime {
    fn get(&self) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Relaxed))
    }

    /// Threads may lose each other's samples, which does no harm.
    fn note(&self, sample: Duration) {
        let usual = self.0.load(Ordering::Relaxed);
        let moved = usual - usual / SMOOTHING + sample.as_nanos() as u64 / SMOOTHING;
        self.0.store(moved, Ordering::Relaxed);
    }
}

impl Disks {
    /// Begins with the disk that owes this member the fewest answers, so a slow one gets less to do.
    pub async fn read_soonest(&self, mut span: Span, priority: Priority) -> Result<Bytes, Error> {
        let routes = self.routes()?;
        let waiting = |disk| routes.online(disk).map_or(usize::MAX, |it| it.waiting(priority));
        let least = (0..span.mirrors.len()).min_by_key(|&index| waiting(span.mirrors[index].disk));
        span.mirrors.rotate_left(least.unwrap_or(0));
        drop(routes);
        let started = self.runtime.now();
        let patience =
            self.settings.least_read_patience.max(LATE_AFTER_USUAL_TIMES * self.usual_read.get());
        let second = async {
            self.runtime.sleep_until(started + patience).await;
            self.runtime.probe("storage: a late read was sent to another copy");
            let mut span = span.clone();
            span.mirrors.rotate_left(1);
            self.read(&span, priority).await
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.read(&span, priority) => outcome,
            outcome = second => outcome,
        };
        // One long stall says nothing of what is usual.
        self.usual_read.note((self.runtime.now() - started).min(2 * patience));
        outcome
    }
}
