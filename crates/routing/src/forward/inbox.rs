//! Running the transactions that other instances have sent here.
//!
//! They come hundreds at a time. A task for each would overflow the scheduler's queues, which are
//! then no longer first in, first out. So they wait in one queue, and some workers each take a few
//! at a time and see them through to their commits.
//!
//! This instance's own clients have a task each, and would crowd those few workers out. So while
//! the queue is long, their transactions wait in it too.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Runtime;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

/// How many a worker starts before it looks at its other work, and lets other tasks run.
const BATCH_MAX: usize = 8;

/// More would commit more on cold rows, but only get in each other's way on hot ones.
const WORKERS_MAX: usize = 12;

/// A queue that is no longer than this may be passed.
pub(super) const SHORT_QUEUE: usize = 64;

/// The workers end with the incarnation, and then nobody moves the queue.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// The queue needs no limit of its own: each entry stands for a client connection that is waiting.
pub(crate) struct Inbox<T> {
    runtime: Runtime,
    waiting: Mutex<VecDeque<Entry<T>>>,
    arrival: Notify,
}

enum Entry<T> {
    Request(T),
    /// Keeps a place for local work, which goes ahead when this is dropped.
    Place(#[expect(dead_code, reason = "it is only dropped")] oneshot::Sender<()>),
}

impl<T: Send + 'static> Inbox<T> {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            waiting: Mutex::default(),
            arrival: Notify::new(),
        })
    }

    /// Starts the workers, which `run` each request and pass what comes of it to `finish`.
    pub fn start<F: Future<Output: Send> + Send + 'static>(
        self: &Arc<Self>,
        run: impl Fn(T) -> F + Clone + Send + Sync + 'static,
        finish: impl Fn(F::Output) + Clone + Send + 'static,
    ) {
        for _ in 0..self.runtime.parallelism().min(WORKERS_MAX) {
            self.runtime.spawn(self.clone().work(run.clone(), finish.clone()));
        }
    }

    /// Returns the length of the queue.
    pub fn push(&self, request: T) -> usize {
        let mut waiting = self.waiting.lock();
        waiting.push_back(Entry::Request(request));
        let length = waiting.len();
        drop(waiting);
        if length == 1 {
            self.arrival.notify_one();
        }
        length
    }

    /// Lets the requests that are waiting go first, if there are many.
    pub async fn give_way(&self) {
        let reached = {
            let mut waiting = self.waiting.lock();
            if waiting.len() <= SHORT_QUEUE {
                return;
            }
            let (place, reached) = oneshot::channel();
            waiting.push_back(Entry::Place(place));
            reached
        };
        let _ = self.runtime.timeout(LONGEST_WAIT, reached).await;
    }

    /// Whoever leaves some behind calls another worker, so no more are woken than are needed.
    fn take(&self, batch: &mut Vec<Entry<T>>) {
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(BATCH_MAX);
        batch.extend(waiting.drain(..count));
        let some_left = !waiting.is_empty();
        drop(waiting);
        if some_left {
            self.arrival.notify_one();
        }
    }

    async fn work<F: Future>(self: Arc<Self>, run: impl Fn(T) -> F, finish: impl Fn(F::Output)) {
        let (mut running, mut batch) = (FuturesUnordered::new(), Vec::new());
        loop {
            self.take(&mut batch);
            if batch.is_empty() {
                tokio::select! {
                    biased;
                    Some(outcome) = running.next() => finish(outcome),
                    () = self.arrival.notified() => continue,
                }
            }
            // One at a time, so that each is given the memory that the last has just warmed.
            for entry in batch.drain(..) {
                if let Entry::Request(request) = entry {
                    running.push(run(request));
                }
                while let Some(Some(outcome)) = running.next().now_or_never() {
                    finish(outcome);
                }
            }
            self.runtime.yield_now().await;
        }
    }
}
