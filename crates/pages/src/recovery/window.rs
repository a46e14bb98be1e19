//! Keeping a recovery from putting more on its way than the member's link can carry.
//!
//! Its reads and messages share their lanes with the probes that show whether those work. Behind seconds of
//! queue a member looks cut off, and its eviction would begin the recovery again. So no more is in flight than
//! has lately been finished within a [`QUEUE_MAX`].

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const QUEUE_MAX: Duration = Duration::from_millis(300);

pub(super) struct Window {
    runtime: Runtime,
    sizes: RangeInclusive<usize>,
    permits: Arc<Semaphore>,
    begun: usize,
    opened_at: Instant,
    /// What the first unit took, with little ahead of it. A distant disk is no reason to hold back.
    latency: Option<Duration>,
    /// How many had been finished at each of the recent admissions, and at the one before those.
    finished: VecDeque<(Instant, usize)>,
}

impl Window {
    pub fn new(runtime: &Runtime, sizes: RangeInclusive<usize>) -> Self {
        let (permits, opened_at) = (Arc::new(Semaphore::new(*sizes.end())), runtime.now());
        let (runtime, finished) = (runtime.clone(), VecDeque::from([(opened_at, 0)]));
        Self { runtime, sizes, permits, begun: 0, opened_at, latency: None, finished }
    }

    /// Waits until `count` more units may be in flight. Each is finished when its permit is dropped.
    pub async fn admit(&mut self, count: usize) -> OwnedSemaphorePermit {
        let withheld = *self.sizes.end() - self.size().max(count);
        let permits = self.permits.clone().acquire_many_owned((count + withheld) as u32).await;
        self.begun += count;
        permits.ok().and_then(|mut it| it.split(count)).expect("it is never closed")
    }

    pub async fn drain(self) {
        drop(self.permits.acquire_many(*self.sizes.end() as u32).await);
    }

    fn size(&mut self) -> usize {
        let (now, (least, most)) = (self.runtime.now(), self.sizes.clone().into_inner());
        let finished = self.begun + self.permits.available_permits() - most;
        if finished == 0 {
            return least;
        }
        let span = QUEUE_MAX + *self.latency.get_or_insert(now - self.opened_at);
        self.finished.push_back((now, finished));
        while now - self.finished[1].0 > span {
            self.finished.pop_front();
        }
        (finished - self.finished[0].1).clamp(least, most)
    }
}

#[cfg(test)]
mod tests {
    use conclave_simulator::{World, simulate};

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Sends a thousand units through a link. Returns the longest that one has queued, and the time for all.
    async fn send(world: &World, service: Duration, delay: Duration) -> (Duration, Duration) {
        let (runtime, mut longest) = (world.runtime(), Duration::ZERO);
        let (mut window, began) = (Window::new(&runtime, 2..=256), runtime.now());
        let mut free_at = began;
        for _ in 0..1000 {
            let permit = window.admit(1).await;
            free_at = free_at.max(runtime.now()) + service;
            longest = longest.max(free_at - runtime.now());
            let arrival = runtime.sleep_until(free_at + delay);
            runtime.spawn(async move { drop((arrival.await, permit)) });
        }
        window.drain().await;
        (longest, runtime.now() - began)
    }

    #[test]
    fn a_narrow_link_is_kept_busy_with_a_short_queue_and_a_long_one_is_filled() {
        simulate(0..1, |world| async move {
            let (queue, total) = send(&world, 20 * MILLISECOND, MILLISECOND).await;
            assert!(
                queue < 400 * MILLISECOND && total < 20_100 * MILLISECOND,
                "{queue:?} {total:?}"
            );
            let (_, total) = send(&world, MILLISECOND / 100, 100 * MILLISECOND).await;
            assert!(total < 1500 * MILLISECOND, "{total:?}");
        });
    }
}
