//! Whether forwarded work has lately had to wait, so that long queries had better make way.
//!
//! A report takes threads where it runs, and has the hub lend it pages as fast as it can read them.
//! The hub goes by its queue, and an origin by its replies and by how many are outstanding.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::Instant;

/// A reply that has taken this long has waited for more than the network and the log.
pub(super) const LATE_REPLY: Duration = Duration::from_millis(20);

/// So many requests, in the hub's queue or outstanding at one origin, are more than the hub keeps up with.
pub(super) const BACKLOG: usize = 256;

/// Longer than the lulls between bursts: a burst that began beside a report would be late already.
const LINGER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pressure {
    /// Some transactions have been kept waiting.
    Delay,
    /// They have come faster than the hub runs them.
    Overload,
}

/// Until when each pressure counts, in nanoseconds.
#[derive(Default)]
pub(crate) struct Gauge([AtomicU64; 2]);

impl Gauge {
    pub(super) fn note(&self, pressure: Pressure, now: Instant) {
        self.0[pressure as usize].store((now + LINGER).as_nanos(), Relaxed);
    }

    pub fn read(&self, now: Instant) -> Option<Pressure> {
        let lasts = |&it: &Pressure| now.as_nanos() < self.0[it as usize].load(Relaxed);
        [Pressure::Overload, Pressure::Delay].into_iter().find(lasts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_higher_pressure_counts_until_it_has_passed() {
        let (gauge, at) = (Gauge::default(), |ms| Instant::default() + Duration::from_millis(ms));
        gauge.note(Pressure::Overload, at(0));
        gauge.note(Pressure::Delay, at(500));
        let readings = [900, 1400, 1600].map(|ms| gauge.read(at(ms)));
        assert_eq!(readings, [Some(Pressure::Overload), Some(Pressure::Delay), None]);
    }
}
