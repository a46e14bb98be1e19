//! When the next write may begin.
//!
//! Writing whenever there is something to write gives the lowest latency, but under load eight logs
//! would then spend the disks' whole capacity on nearly empty blocks. So a write waits until an
//! interval has passed since the last. That is pointless when a few clients are all waiting for
//! that very write, which shows as waits that no further append cuts short. Pacing then rests.
//!
//! A device or a path that takes fewer writes than that would queue them, and each commit would wait for the
//! whole queue. So while writes are in flight, the interval is at least a fixed part of the time that they take.

use std::collections::VecDeque;
use std::time::Duration;

use conclave_runtime::Instant;

/// After this many waits in a row that ended in silence, this many writes go unpaced.
const SILENT_WAITS: u32 = 4;
const UNPACED_WRITES: u32 = 256;

/// About so many writes that are not full are in flight. With fewer, a commit waits longer for its write to begin.
const OVERLAP: u32 = 3;

#[derive(Default)]
pub(crate) struct Pacer {
    /// When each write in flight began, and the latest of all.
    began: VecDeque<Instant>,
    last: Option<Instant>,
    /// What a write takes. It falls at once and rises slowly, so that a stall does not outlast itself.
    latency: Duration,
    silent_waits: u32,
    unpaced_writes: u32,
    /// The interval of the waits that earned those. They say nothing of longer ones.
    silent_interval: Duration,
}

impl Pacer {
    /// The earliest time for the next write, unless it is full.
    pub(crate) fn due(&self, interval: Duration) -> Instant {
        match self.last {
            Some(last) if !self.began.is_empty() => last + interval.max(self.latency / OVERLAP),
            Some(last) if self.unpaced_writes == 0 || interval > self.silent_interval => {
                last + interval
            }
            _ => Instant::default(),
        }
    }

    /// Notes that the oldest write in flight is durable.
    pub(crate) fn finish(&mut self, now: Instant) {
        let taken = now - self.began.pop_front().expect("it was begun");
        self.latency = taken.min(self.latency + self.latency / 8 + Duration::from_micros(200));
    }

    /// Notes the start of a write, and whether the timer started it after a lull.
    pub(crate) fn begin(&mut self, now: Instant, interval: Duration, after_lull: bool) {
        let after_silence = after_lull && self.began.is_empty();
        self.began.push_back(now);
        self.last = Some(now);
        self.unpaced_writes = self.unpaced_writes.saturating_sub(1);
        self.silent_waits = if after_silence { self.silent_waits + 1 } else { 0 };
        if self.silent_waits == SILENT_WAITS {
            (self.silent_waits, self.unpaced_writes) = (0, UNPACED_WRITES);
            self.silent_interval = interval;
        }
    }
}
