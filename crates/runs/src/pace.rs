//! Spreading background work evenly over time.
//!
//! A burst of a few megabytes, on a link or in the log, holds up every commit behind it. But on a saturated
//! instance each turn is long in coming, and work that did only a little in each would fall behind just when it is needed.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};

/// Timers are no finer, so work may run this far ahead, or make up for this much.
const GRAIN: Duration = Duration::from_millis(2);

/// About what one thread works through. A turn may last as long as it was waited for, up to [`TURN_MAX`].
const BYTES_PER_SECOND_OF_WORK: f64 = 160e6;
const TURN_MAX: Duration = Duration::from_millis(4);

/// Bytes a second. Clones share the rate, which may change at any time, and each keeps to it by itself.
#[derive(Clone)]
pub struct Pace {
    rate: Arc<AtomicU64>,
    /// When the work so far was due to end.
    due: Instant,
    /// What is left of this turn.
    turn_bytes: usize,
}

impl Pace {
    pub const UNLIMITED: u64 = u64::MAX;

    pub fn new(bytes_per_second: u64) -> Self {
        Self { rate: Arc::new(bytes_per_second.into()), due: Instant::default(), turn_bytes: 0 }
    }

    pub fn set(&self, bytes_per_second: u64) {
        self.rate.store(bytes_per_second, Relaxed);
    }

    /// Waits until so many more bytes are due, and lets other tasks run at the end of its turn.
    pub async fn spend(&mut self, runtime: &Runtime, bytes: usize) {
        let (now, rate) = (runtime.now(), self.rate.load(Relaxed).max(1));
        if self.due + GRAIN < now {
            self.due = now;
        }
        self.due += Duration::from_secs_f64(bytes as f64 / rate as f64);
        self.turn_bytes = self.turn_bytes.saturating_sub(bytes);
        if self.due > now + GRAIN {
            runtime.sleep_until(self.due).await;
        } else if self.turn_bytes == 0 {
            runtime.yield_now().await;
            let turn = (runtime.now() - now).min(TURN_MAX);
            self.turn_bytes = (turn.as_secs_f64() * BYTES_PER_SECOND_OF_WORK) as usize;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With one step for each turn it would take 1.5 s.
    #[test]
    fn paced_work_keeps_its_pace_on_a_saturated_instance() {
        conclave_simulator::simulate(0..1, async |world| {
            let runtime = world.process("hub").boot();
            world.process("hub").overload(Duration::from_millis(2));
            let (began, own) = (world.elapsed(), runtime.clone());
            let work = async move {
                let mut pace = Pace::new(48 << 20);
                for _ in 0..1024 {
                    pace.spend(&own, 16 << 10).await;
                }
            };
            runtime.spawn_owned(work).await.unwrap();
            let took = world.elapsed() - began;
            assert!((300..600).contains(&took.as_millis()), "{took:?}");
        });
    }
}
