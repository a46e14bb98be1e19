//! Whether forwarded work has lately had to wait, so that long queries had better make way.
//!
//! A report takes threads where it runs, and has the hub lend it pages as fast as it can read them.
//! The hub goes by its queue, and an origin by its replies.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::Instant;

/// A reply that has taken this long has waited for more than the network and the log.
pub(super) const LATE_REPLY: Duration = Duration::from_millis(20);

/// Longer than the lulls between bursts: a burst that began beside a report would be late already.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Pressure {
    until_nanos: AtomicU64,
}

impl Pressure {
    pub(super) fn note(&self, now: Instant) {
        self.until_nanos.store((now + LINGER).as_nanos(), Relaxed);
    }

    pub fn is_felt(&self, now: Instant) -> bool {
        now.as_nanos() < self.until_nanos.load(Relaxed)
    }
}
