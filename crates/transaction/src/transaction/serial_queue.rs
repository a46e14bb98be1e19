//! The *serial queue*, in which wide transactions that have met a conflict run one at a time. Long ones have one for each tree.
//!
//! On hot rows nearly any two of them conflict, so of all that run at once only one can commit. Whoever is in the serial queue
//! takes a priority at its first conflict, and so gets past small transactions too. It leaves as soon as it has been
//! validated, or has to wait for a lock.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Duration;

use conclave_profile::Wait;
use conclave_tree::TreeId;
use tokio::sync::Semaphore;

use super::Transaction;

/// One that keeps another waiting for so long loses its place, and goes on beside the serial queue.
const STANDSTILL: Duration = Duration::from_millis(250);
/// Nobody waits for longer than so many times that.
const LOOKS_MAX: usize = 12;

/// For each that has lost outside the serial queue, so many enter it without trying. The next shows whether that is still needed.
const FOLLOWERS: i32 = 15;
/// So many fewer do for each of those that loses all the same, since it has had no priority.
const FOLLOWERS_PER_LOSS: i32 = 4;

pub(crate) struct SerialQueue {
    place: Arc<Place>,
    entries: AtomicU64,
    followers: AtomicI32,
}

struct Place {
    vacancy: Semaphore,
    /// The number of the entry that has it, from 1.
    holder: AtomicU64,
}

pub(crate) struct InSerialQueue {
    place: Arc<Place>,
    entry: u64,
}

impl Place {
    fn take_from(&self, entry: u64) {
        if entry > 0 && self.holder.compare_exchange(entry, 0, Relaxed, Relaxed).is_ok() {
            self.vacancy.add_permits(1);
        }
    }
}

impl Drop for InSerialQueue {
    fn drop(&mut self) {
        self.place.take_from(self.entry);
    }
}

impl Default for SerialQueue {
    fn default() -> Self {
        let place = Arc::new(Place { vacancy: Semaphore::new(1), holder: 0.into() });
        Self { place, entries: 0.into(), followers: 0.into() }
    }
}

impl SerialQueue {
    pub fn is_taken(&self) -> bool {
        self.place.vacancy.available_permits() == 0
    }

    fn add_followers(&self, count: i32) {
        let add = |sum: i32| Some((sum + count).clamp(-4 * FOLLOWERS, 4 * FOLLOWERS));
        _ = self.followers.fetch_update(Relaxed, Relaxed, add);
    }
}

impl Transaction {
    /// For a wide writer that has yet to run. It enters the serial queue if its like have lately lost outside it.
    pub async fn follow_into_serial_queue(&mut self) {
        let serial_queue = &self.database.0.priorities.serial_queue;
        let take_one = |count: i32| (count > 0).then_some(count - 1);
        if serial_queue.followers.fetch_update(Relaxed, Relaxed, take_one).is_ok()
            && serial_queue.is_taken()
        {
            self.await_serial_queue(self.database.0.priorities.serial_queue.clone()).await;
        }
    }

    /// For a wide writer that has met a conflict, before its [`Self::restart`].
    pub async fn enter_serial_queue(&mut self) {
        let serial_queue = &self.database.0.priorities.serial_queue;
        if self.serial_queue.is_none() {
            serial_queue.add_followers(FOLLOWERS);
            self.let_go();
            self.await_serial_queue(self.database.0.priorities.serial_queue.clone()).await;
        } else if self.conflicts == 0 {
            serial_queue.add_followers(-FOLLOWERS_PER_LOSS);
        }
    }

    /// The same for a long one, which has `written` that tree. The wait may be given up.
    pub async fn enter_serial_queue_of_long(&mut self, written: TreeId) {
        if self.serial_queue.is_none() {
            self.let_go();
            let tree = self.changed_tree().unwrap_or(written);
            self.await_serial_queue(self.database.0.priorities.serial_queue_of_long(tree)).await;
        }
    }

    async fn await_serial_queue(&mut self, serial_queue: Arc<SerialQueue>) {
        let runtime = &self.database.0.runtime;
        let (mut vacancy, _waiting) =
            (pin!(serial_queue.place.vacancy.acquire()), self.stopwatch.wait(Wait::Conflict));
        for _ in 0..LOOKS_MAX {
            let holder = serial_queue.place.holder.load(Relaxed);
            if let Ok(permit) = runtime.timeout(STANDSTILL, &mut vacancy).await {
                permit.expect("it is never closed").forget();
                let entry = 1 + serial_queue.entries.fetch_add(1, Relaxed);
                serial_queue.place.holder.store(entry, Relaxed);
                self.serial_queue =
                    Some(InSerialQueue { place: serial_queue.place.clone(), entry });
                return runtime.probe("transaction: entered the lane");
            }
            serial_queue.place.take_from(holder);
        }
        runtime.probe("transaction: gave up waiting for the lane");
    }
}
