//! A value that tasks can wait on.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// A shared value whose changes wake its waiters, in an order that the simulator can replay.
/// Clones share the value. A waiter sees the latest value, and may miss earlier ones.
#[derive(Debug, Default)]
pub struct Watched<T>(Arc<Cell<T>>);

#[derive(Debug, Default)]
struct Cell<T> {
    value: Mutex<T>,
    changed: Notify,
}

impl<T> Watched<T> {
    pub fn new(value: T) -> Self {
        Self(Arc::new(Cell { value: Mutex::new(value), changed: Notify::new() }))
    }

    /// Looks at the value under its lock.
    pub fn read<R>(&self, look: impl FnOnce(&T) -> R) -> R {
        look(&self.0.value.lock())
    }

    /// Replaces the value and wakes every waiter.
    pub fn set(&self, value: T) {
        self.update(|current| std::mem::replace(current, value));
    }

    /// Changes the value under its lock, then wakes every waiter.
    pub fn update<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let result = change(&mut self.0.value.lock());
        self.0.changed.notify_waiters();
        result
    }

    /// Waits until `find` returns something for the value. It runs under the value's lock.
    pub async fn wait_for<R>(&self, mut find: impl FnMut(&T) -> Option<R>) -> R {
        loop {
            // Made before the look, so that a change just after the look is not missed.
            let changed = self.0.changed.notified();
            if let Some(found) = self.read(&mut find) {
                return found;
            }
            changed.await;
        }
    }
}

impl<T: Clone> Watched<T> {
    pub fn get(&self) -> T {
        self.read(T::clone)
    }

    /// Waits for a value that satisfies `condition`, and returns it.
    pub async fn wait_until(&self, mut condition: impl FnMut(&T) -> bool) -> T {
        self.wait_for(move |value| condition(value).then(|| value.clone())).await
    }
}

impl<T> Clone for Watched<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}
