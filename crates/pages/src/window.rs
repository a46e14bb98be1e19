//! Keeping a move of many pages, or a recovery, from putting more on its way than the member's link can carry.
//!
//! Whatever else uses the link waits behind that queue: misses, and the probes that show whether the member is cut off.
//! So no more is in flight than has lately been finished within one round trip and the queue that is allowed. That keeps
//! an idle link full, and leaves a busy one to the others.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use futures::{Stream, StreamExt, stream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// What a move of many pages may add to the wait of all else on its link.
const BULK_QUEUE_MAX: Duration = Duration::from_millis(10);
const BULK_PAGES_MAX: usize = 1024;

pub(crate) struct Window {
    runtime: Runtime,
    sizes: RangeInclusive<usize>,
    /// The size until something has been finished.
    first_size: usize,
    queue_max: Duration,
    permits: Arc<Semaphore>,
    begun: usize,
    /// How many had been begun before each admission that has yet to be timed.
    admitted: VecDeque<(Instant, usize)>,
    /// The least that a unit has taken. A distant disk is no reason to hold back.
    latency: Duration,
    /// How many had been finished at each of the recent admissions, and at the one before those.
    finished: VecDeque<(Instant, usize)>,
}

impl Window {
    pub fn new(runtime: &Runtime, sizes: RangeInclusive<usize>, queue_max: Duration) -> Self {
        Self {
            runtime: runtime.clone(),
            first_size: *sizes.start(),
            queue_max,
            permits: Arc::new(Semaphore::new(*sizes.end())),
            sizes,
            begun: 0,
            admitted: VecDeque::new(),
            latency: Duration::from_secs(60),
            finished: VecDeque::from([(runtime.now(), 0)]),
        }
    }

    /// For a move of many pages, of which so many may be in flight on any link.
    pub fn for_pages(runtime: &Runtime, least: usize) -> Self {
        Self::new(runtime, least..=BULK_PAGES_MAX, BULK_QUEUE_MAX)
    }

    /// Gives each of `batches`, which come with their sizes, as it is admitted.
    pub fn admit_all<T>(
        self,
        batches: impl Iterator<Item = (usize, T)>,
    ) -> impl Stream<Item = (T, OwnedSemaphorePermit)> {
        let next = |(mut window, mut batches): (Self, _)| async move {
            let (count, batch) = Iterator::next(&mut batches)?;
            Some(((batch, window.admit(count).await), (window, batches)))
        };
        stream::unfold((self, batches), next).fuse()
    }

    pub fn beginning_with(self, size: usize) -> Self {
        Self { first_size: size.clamp(*self.sizes.start(), *self.sizes.end()), ..self }
    }

    /// Waits until `count` more units may be in flight. Each is finished when its permit is dropped.
    pub async fn admit(&mut self, count: usize) -> OwnedSemaphorePermit {
        let withheld = *self.sizes.end() - self.size(count).max(count);
        let permits = self.permits.clone().acquire_many_owned((count + withheld) as u32).await;
        self.admitted.push_back((self.runtime.now(), self.begun));
        self.begun += count;
        permits.ok().and_then(|mut it| it.split(count)).expect("it is never closed")
    }

    pub async fn drain(self) {
        drop(self.permits.acquire_many(*self.sizes.end() as u32).await);
    }

    /// Admissions are of about `count` units.
    fn size(&mut self, count: usize) -> usize {
        let (now, (least, most)) = (self.runtime.now(), self.sizes.clone().into_inner());
        let finished = self.begun + self.permits.available_permits() - most;
        if finished == 0 {
            return self.first_size;
        }
        while let Some((at, _)) = self.admitted.pop_front_if(|(_, before)| *before < finished) {
            self.latency = self.latency.min(now - at);
        }
        let span = self.queue_max + self.latency;
        self.finished.push_back((now, finished));
        while now - self.finished[1].0 > span {
            self.finished.pop_front();
        }
        // The span begins between two admissions. If those lie far apart, as after a stall, much was finished before it.
        let ((earlier, before), (later, after)) = (self.finished[0], self.finished[1]);
        let part = (span - (now - later)).div_duration_f64(later - earlier).min(1.0);
        let within = (((after - before) as f64 * part) as usize).max(count).min(after - before);
        let least = if before == 0 { self.first_size } else { least };
        (finished - after + within).clamp(least, most)
    }
}

#[cfg(test)]
mod tests {
    use conclave_simulator::{World, simulate};

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// Sends a thousand units through a link. Returns the longest that one has queued, and the time for all.
    async fn send(
        world: &World,
        queue: Duration,
        service: Duration,
        delay: Duration,
    ) -> (Duration, Duration) {
        let (runtime, mut longest) = (world.runtime(), Duration::ZERO);
        let (mut window, began) = (Window::new(&runtime, 2..=256, queue), runtime.now());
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
            let (queue, total) =
                send(&world, 300 * MILLISECOND, 20 * MILLISECOND, MILLISECOND).await;
            assert!(
                queue < 400 * MILLISECOND && total < 20_100 * MILLISECOND,
                "{queue:?} {total:?}"
            );
            let (_, total) =
                send(&world, 300 * MILLISECOND, MILLISECOND / 100, 100 * MILLISECOND).await;
            assert!(total < 1500 * MILLISECOND, "{total:?}");
            let (queue, total) =
                send(&world, 4 * MILLISECOND, MILLISECOND / 4, 2 * MILLISECOND).await;
            assert!(queue < 8 * MILLISECOND && total < 265 * MILLISECOND, "{queue:?} {total:?}");
        });
    }
}
