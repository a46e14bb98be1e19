//! When the next write may begin.
//!
//! Writing whenever there is something to write gives the lowest latency, but under load eight logs
//! would then spend the disks' whole capacity on nearly empty blocks. So a write waits until an
//! interval has passed since the last. That is pointless when a few clients are all waiting for
//! that very write, which shows as waits that no further append cuts short. Pacing then rests.

use std::time::Duration;

use conclave_runtime::Instant;

/// After this many waits in a row that ended in silence, this many writes go unpaced.
const SILENT_WAITS: u32 = 4;
const UNPACED_WRITES: u32 = 256;

pub(crate) struct Pacer {
    interval: Duration,
    due: Instant,
    silent_waits: u32,
    unpaced_writes: u32,
}

impl Pacer {
    pub(crate) fn new(interval: Duration) -> Self {
        Self { interval, due: Instant::default(), silent_waits: 0, unpaced_writes: 0 }
    }

    /// The earliest time for the next write, unless it is full.
    pub(crate) fn due(&self, in_flight: usize) -> Instant {
        if in_flight == 0 && self.unpaced_writes > 0 { Instant::default() } else { self.due }
    }

    /// Notes the start of a write, and whether it was the timer that started it.
    pub(crate) fn begin(&mut self, now: Instant, after_silence: bool) {
        self.due = now + self.interval;
        self.unpaced_writes = self.unpaced_writes.saturating_sub(1);
        self.silent_waits = if after_silence { self.silent_waits + 1 } else { 0 };
        if self.silent_waits == SILENT_WAITS {
            (self.silent_waits, self.unpaced_writes) = (0, UNPACED_WRITES);
        }
    }
}
