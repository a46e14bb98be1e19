//! How often attempts have ended early on this incarnation, and why.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use conclave_plan::stop::{Decline, RetryCause};

#[derive(Default)]
#[repr(align(64))] // Counting must not take the cache lines that every request reads of the engine.
pub struct RetryCounts {
    causes: [AtomicU64; RetryCause::ALL.len()],
    declines: [AtomicU64; Decline::ALL.len()],
}

impl RetryCounts {
    /// For an attempt that has ended early, whether or not another follows.
    pub fn count_cause(&self, cause: RetryCause) {
        self.causes[cause as usize].fetch_add(1, Relaxed);
    }

    /// For work that this instance, as a hub, gives back to its origin.
    pub fn count_decline(&self, reason: Decline) {
        self.declines[reason as usize].fetch_add(1, Relaxed);
    }

    pub fn causes(&self) -> impl Iterator<Item = (RetryCause, u64)> {
        RetryCause::ALL.iter().map(|&it| (it, self.causes[it as usize].load(Relaxed)))
    }

    pub fn declines(&self) -> impl Iterator<Item = (Decline, u64)> {
        Decline::ALL.iter().map(|&it| (it, self.declines[it as usize].load(Relaxed)))
    }
}
