//! Running the transactions that other instances have sent here.
//!
//! They come hundreds at a time. A task for each would overflow the scheduler's queues, which are
//! then no longer first in, first out. So they wait in one queue, and some workers each take a few
//! at a time and see them through to their commits.
//!
//! This instance's own clients have a task each, and would crowd those few workers out. So while
//! the queue is long, their transactions wait in it too.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runtime::{Bug, Instant, Runtime};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::Forwarded;
use super::queue::{FairQueue, LONGEST_WAIT, Refusal, Terms};

/// How many a worker starts before it looks at its other work, and lets other tasks run.
const BATCH_MAX: usize = 8;

/// More would commit more on cold rows, but only get in each other's way on hot ones.
const WORKERS_MAX: usize = 12;

/// A queue that is no longer than this may be passed.
pub(super) const SHORT_QUEUE: usize = 64;

/// See [`Bug::SlowHub`].
const SLOW_CALL: Duration = Duration::from_millis(5);

pub(crate) struct Inbox {
    runtime: Runtime,
    waiting: Mutex<FairQueue<Entry>>,
    is_long: AtomicBool,
    arrival: Notify,
}

enum Entry {
    Request(Forwarded),
    /// Keeps a place for local work, which goes ahead when this is dropped.
    Place(oneshot::Sender<Refusal>),
}

impl Inbox {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        let (waiting, is_long, arrival) = Default::default();
        Arc::new(Self { runtime: runtime.clone(), waiting, is_long, arrival })
    }

    /// Starts the workers, which `run` each request and pass what comes of it to `finish`.
    pub fn start<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        run: impl Fn(Forwarded) -> F + Clone + Send + Sync + 'static,
        finish: impl Fn(F::Output) + Clone + Send + 'static,
    ) {
        for _ in 0..self.runtime.parallelism().min(WORKERS_MAX) {
            self.runtime.spawn(self.clone().work(run.clone(), finish.clone()));
        }
    }

    /// Returns the length of the queue.
    pub fn push(&self, request: Forwarded, terms: Terms) -> usize {
        let (bytes, now) = (request.request.len(), request.arrived_at);
        self.enter(Entry::Request(request), terms, bytes, now)
    }

    fn enter(&self, entry: Entry, mut terms: Terms, bytes: usize, now: Instant) -> usize {
        if self.runtime.planted(Bug::QueueIgnoresRoles) {
            terms.role = 0;
        }
        let mut waiting = self.waiting.lock();
        waiting.push(entry, terms, bytes, now);
        let length = waiting.len();
        self.is_long.store(length > SHORT_QUEUE, Relaxed);
        drop(waiting);
        if length == 1 {
            self.arrival.notify_one();
        }
        length
    }

    pub fn is_long(&self) -> bool {
        self.is_long.load(Relaxed)
    }

    /// Waits for a turn among the requests.
    pub async fn give_way(&self, terms: Terms) -> Result<(), Refusal> {
        let (place, reached) = oneshot::channel();
        self.enter(Entry::Place(place), terms, 0, self.runtime.now());
        // The workers end with the incarnation, and then nobody moves the queue.
        match self.runtime.timeout(LONGEST_WAIT + LONGEST_WAIT / 8, reached).await {
            Ok(Ok(refusal)) => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Whoever leaves some behind calls another worker, so no more are woken than are needed. Returns how many
    /// calls are to be run.
    fn take(&self, batch: &mut Vec<Forwarded>) -> u32 {
        let limit = if self.runtime.planted(Bug::SlowHub) { 1 } else { BATCH_MAX };
        let (now, mut waiting, mut taken) = (self.runtime.now(), self.waiting.lock(), 0);
        if !self.runtime.planted(Bug::QueueIgnoresDeadlines) {
            waiting.expire(now);
        }
        let entries = smallvec::SmallVec::<[_; BATCH_MAX]>::from_iter(
            std::iter::from_fn(|| waiting.pop()).take(limit),
        );
        let length = waiting.len();
        self.is_long.store(length > SHORT_QUEUE, Relaxed);
        drop(waiting);
        if length > 0 {
            self.arrival.notify_one();
        }
        for (entry, calls) in entries {
            match calls {
                Ok(calls) => taken += calls,
                Err(Refusal::TimedOut) => {
                    self.runtime.probe("forward: a request timed out in the queue")
                }
                Err(Refusal::Overloaded) => {
                    self.runtime.probe("forward: an overloaded hub refused a request")
                }
            }
            match entry {
                Entry::Request(request) => {
                    batch.push(Forwarded { refusal: calls.err(), ..request })
                }
                Entry::Place(place) => _ = calls.map_err(|refusal| place.send(refusal)),
            }
        }
        taken
    }

    async fn work<F: Future>(
        self: Arc<Self>,
        run: impl Fn(Forwarded) -> F,
        finish: impl Fn(F::Output),
    ) {
        let (mut running, mut batch) = (FuturesUnordered::new(), Vec::new());
        loop {
            let calls = self.take(&mut batch);
            if batch.is_empty() && calls == 0 {
                tokio::select! {
                    biased;
                    Some(outcome) = running.next() => finish(outcome),
                    () = self.arrival.notified() => continue,
                }
            }
            // One at a time, so that each is given the memory that the last has just warmed.
            for request in batch.drain(..).map(Some).chain([None]) {
                running.extend(request.map(&run));
                while let Some(Some(outcome)) = running.next().now_or_never() {
                    finish(outcome);
                }
            }
            if self.runtime.planted(Bug::SlowHub) {
                self.runtime.sleep(SLOW_CALL * calls).await;
            }
            self.runtime.yield_now().await;
        }
    }
}
