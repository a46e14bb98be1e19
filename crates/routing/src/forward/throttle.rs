//! A limit on the rate at which new work leaves the queue.

use std::time::Duration;

use conclave_runtime::Instant;

/// What was not used is saved up for so long.
const BURST: Duration = Duration::from_millis(20);

/// A token bucket, which one request may overdraw.
#[derive(Default)]
pub(super) struct Throttle {
    calls_per_second: Option<f64>,
    credit: f64,
    credited_at: Instant,
    pub admitted_calls: u64,
}

impl Throttle {
    pub fn limit(&mut self, calls_per_second: Option<f64>, now: Instant) {
        if self.calls_per_second.is_none() {
            (self.credit, self.credited_at) = (f64::MAX, now);
        }
        self.calls_per_second = calls_per_second;
        self.pass_time(now);
    }

    pub fn is_narrow(&self) -> bool {
        self.calls_per_second.is_some()
    }

    pub fn is_open(&self) -> bool {
        !self.is_narrow() || self.credit > 0.0
    }

    pub fn pass_time(&mut self, now: Instant) {
        if let Some(rate) = self.calls_per_second {
            let earned = rate * (now - self.credited_at).as_secs_f64();
            self.credit = (self.credit + earned).min(rate * BURST.as_secs_f64());
            self.credited_at = self.credited_at.max(now);
        }
    }

    pub fn let_in(&mut self, calls: u32) {
        self.credit -= f64::from(calls);
        self.admitted_calls += u64::from(calls);
    }
}
