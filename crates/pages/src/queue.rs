//! Work handed from under a lock to a task.

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Many push, and one takes all there is. Each use holds a few items at most for each frame or
/// waiting request, which bounds it.
pub(crate) struct Queue<T> {
    items: Mutex<Vec<T>>,
    filled: Notify,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self { items: Mutex::default(), filled: Notify::new() }
    }
}

impl<T> Queue<T> {
    pub fn push(&self, item: T) {
        let mut items = self.items.lock();
        items.push(item);
        let was_empty = items.len() == 1;
        drop(items);
        if was_empty {
            self.filled.notify_one();
        }
    }

    pub fn take_now(&self) -> Vec<T> {
        std::mem::take(&mut self.items.lock())
    }

    /// Waits for at least one item. Dropping the future loses none.
    pub async fn take(&self) -> Vec<T> {
        loop {
            let items = self.take_now();
            if !items.is_empty() {
                return items;
            }
            self.filled.notified().await;
        }
    }
}
