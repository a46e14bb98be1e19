//! Keeping the log from filling.
//!
//! Only the end of a checkpoint makes room, and all at once. So a log that fills stops every commit for the rest of that
//! checkpoint, which is seconds. Instead the room that is left is spread over the time that the checkpoint still needs.

use std::mem::replace;
use std::time::Duration;

use conclave_runtime::Instant;

use super::{Average, MEMORY, Share, ThrottleLimit, Tick};
use crate::policy::LogLoad;

/// From a checkpoint's last write until the log is cut. One that has stood still for longer is given as long again.
const ENDING: Duration = Duration::from_millis(250);
/// A log with room for so long is left alone: a disk that has paused is given up sooner, and the checkpoint then catches up.
const FORESIGHT: Duration = Duration::from_secs(6);
/// The checkpoint's speed is averaged over about this time.
const SPEED_MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct CheckpointDebt {
    used_bytes: u64,
    pages_written: u64,
    growth: Average,
    pages: Average,
    moved_at: Instant,
}

impl CheckpointDebt {
    pub fn share(&mut self, Tick { now, elapsed }: Tick, log: &LogLoad) -> Option<Share> {
        let used_before = replace(&mut self.used_bytes, log.used_bytes);
        if let Some(growth) = log.used_bytes.checked_sub(used_before) {
            self.growth.follow(growth as f64, elapsed, MEMORY);
        }
        let pages = log.pages_written - replace(&mut self.pages_written, log.pages_written);
        // The rests between checkpoints say nothing of their speed.
        if pages > 0 || log.late_pages.is_some() {
            self.pages.follow(pages as f64, elapsed, SPEED_MEMORY);
        }
        if pages > 0 || log.late_pages.is_none() {
            self.moved_at = now;
        }
        let writing = log.late_pages.unwrap_or(0) as f64 / self.pages.per_second.max(1.0);
        let needed = writing + ENDING.max(now - self.moved_at).as_secs_f64();
        let free_bytes = log.capacity_bytes.saturating_sub(log.used_bytes);
        let allowed = free_bytes as f64 / needed.min(FORESIGHT.as_secs_f64());
        (free_bytes < log.used_bytes)
            .then(|| (allowed / self.growth.per_second.max(1.0), ThrottleLimit::CheckpointRate))
    }
}
