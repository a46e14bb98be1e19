//! Spreading background work evenly over time.
//!
//! A burst of a few megabytes, on a link or in the log, holds up every commit behind it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};

/// Timers are no finer, so work may run this far ahead, or make up for this much.
const GRAIN: Duration = Duration::from_millis(2);

/// Bytes a second. Clones share the rate, which may change at any time, and each keeps to it by itself.
#[derive(Clone)]
pub struct Pace {
    rate: Arc<AtomicU64>,
    /// When the work so far was due to end.
    due: Instant,
}

impl Pace {
    pub const UNLIMITED: u64 = u64::MAX;

    pub fn new(bytes_per_second: u64) -> Self {
        Self { rate: Arc::new(bytes_per_second.into()), due: Instant::default() }
    }

    pub fn set(&self, bytes_per_second: u64) {
        self.rate.store(bytes_per_second, Relaxed);
    }

    /// Waits until so many more bytes are due, and at least lets other tasks run.
    pub async fn spend(&mut self, runtime: &Runtime, bytes: usize) {
        let (now, rate) = (runtime.now(), self.rate.load(Relaxed).max(1));
        if self.due + GRAIN < now {
            self.due = now;
        }
        self.due += Duration::from_secs_f64(bytes as f64 / rate as f64);
        match self.due > now + GRAIN {
            true => runtime.sleep_until(self.due).await,
            false => runtime.yield_now().await,
        }
    }
}
