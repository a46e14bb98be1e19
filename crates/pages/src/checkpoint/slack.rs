//! Keeping room in a log for as long as a member may be silent.
//!
//! No round ends without every member, so until a silent one is evicted no log is cut. A writer that would fill
//! what the rounds leave free in that time has them begin and end earlier, by reporting a smaller capacity.

use std::time::Duration;

use crate::checkpoint::coordinator::capacity_that_leaves;

/// From a member's last word to the end of the first round without it.
const OUTAGE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct Slack {
    used: Option<u64>,
    /// About what the log has taken within the last [`OUTAGE`].
    bytes: f64,
}

impl Slack {
    /// Takes what is `used` of the log, a `tick` after the last call. Rounds become twice as frequent at most.
    pub fn usable(&mut self, (used, capacity): (u64, u64), tick: Duration) -> u64 {
        let growth = used.saturating_sub(self.used.replace(used).unwrap_or(used));
        self.bytes += growth as f64 - self.bytes * tick.div_duration_f64(OUTAGE).min(1.0);
        capacity_that_leaves(self.bytes as u64, capacity).clamp(capacity / 2, capacity)
    }
}
