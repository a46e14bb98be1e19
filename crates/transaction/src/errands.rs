//! Running the transactions that other instances have sent here.
//!
//! They come hundreds at a time. A task for each would overflow the scheduler's queues, which are
//! then no longer first in, first out, and would finish each on a thread that has none of it cached.
//! So they wait in one queue, and one worker for each thread takes a few at a time and sees them
//! through to their commits.

use std::collections::VecDeque;
use std::sync::Arc;

use conclave_runtime::Runtime;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How many a worker starts before it looks at its other work, and lets other tasks run.
const HELPING: usize = 8;

/// The queue needs no limit of its own: each entry stands for a client connection that is waiting.
pub(crate) struct Errands<T> {
    waiting: Mutex<VecDeque<T>>,
    arrival: Notify,
}

impl<T: Send + 'static> Errands<T> {
    pub fn start<F: Future<Output: Send> + Send + 'static>(
        runtime: &Runtime,
        run: impl Fn(T) -> F + Clone + Send + Sync + 'static,
        finish: impl Fn(F::Output) + Clone + Send + 'static,
    ) -> Arc<Self> {
        let errands = Arc::new(Self { waiting: Mutex::default(), arrival: Notify::new() });
        for _ in 0..runtime.parallelism() {
            runtime.spawn(errands.clone().work(runtime.clone(), run.clone(), finish.clone()));
        }
        errands
    }

    pub fn push(&self, errand: T) {
        let mut waiting = self.waiting.lock();
        waiting.push_back(errand);
        let is_first = waiting.len() == 1;
        drop(waiting);
        if is_first {
            self.arrival.notify_one();
        }
    }

    /// Whoever leaves some behind calls another worker, so no more are woken than are needed.
    fn take(&self, helping: &mut Vec<T>) {
        let mut waiting = self.waiting.lock();
        let count = waiting.len().min(HELPING);
        helping.extend(waiting.drain(..count));
        let some_left = !waiting.is_empty();
        drop(waiting);
        if some_left {
            self.arrival.notify_one();
        }
    }

    async fn work<F: Future>(
        self: Arc<Self>,
        runtime: Runtime,
        run: impl Fn(T) -> F,
        finish: impl Fn(F::Output),
    ) {
        let (mut running, mut helping) = (FuturesUnordered::new(), Vec::new());
        loop {
            self.take(&mut helping);
            if helping.is_empty() {
                tokio::select! {
                    biased;
                    Some(outcome) = running.next() => finish(outcome),
                    () = self.arrival.notified() => continue,
                }
            }
            // One at a time, so that each is given the memory that the last has just warmed.
            for errand in helping.drain(..) {
                running.push(run(errand));
                while let Some(Some(outcome)) = running.next().now_or_never() {
                    finish(outcome);
                }
            }
            runtime.yield_now().await;
        }
    }
}
