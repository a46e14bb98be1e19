//! The logical clock that orders conflicting work.

use std::sync::atomic::{AtomicU64, Ordering};

/// A Lamport clock. Its reading rides on every lock message, so of two conflicting pieces of work
/// that each tick it under their latches, the later gets the larger number, wherever they ran.
///
/// The clock lives in memory: what only a dead member had seen of it is lost. Compare readings only
/// if no member has left between them.
#[derive(Debug, Default)]
#[repr(align(64))] // Often written, so it gets a cache line of its own.
pub struct Clock(AtomicU64);

impl Clock {
    pub fn now(&self) -> u64 {
        self.0.load(Ordering::SeqCst)
    }

    /// Adds one, and returns the new reading.
    pub fn tick(&self) -> u64 {
        self.0.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Raises the clock to at least `reading`.
    pub fn advance(&self, reading: u64) {
        // Most messages bring no news, and a load leaves the cache line shared.
        if self.now() < reading {
            self.0.fetch_max(reading, Ordering::SeqCst);
        }
    }
}
