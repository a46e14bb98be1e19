//! Keeping this instance's log nearly still for a moment, so that all logs' ends can be read at once.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Notify;

use crate::cache::BufferCache;

#[derive(Default)]
pub(crate) struct Holds {
    count: AtomicUsize,
    taken: AtomicUsize,
    released: Notify,
}

impl Holds {
    pub fn any(&self) -> bool {
        self.count.load(Ordering::SeqCst) > 0
    }

    pub async fn released(&self) {
        while self.any() {
            let released = self.released.notified();
            if self.any() {
                released.await;
            }
        }
    }
}

/// While this lives, no room in the log is given out. Room given out earlier can still be used.
pub struct Hold(Arc<Holds>);

impl BufferCache {
    /// While the log is held, a number that only the next hold changes.
    pub(crate) fn last_hold(&self) -> Option<usize> {
        self.holds.any().then(|| self.holds.taken.load(Ordering::SeqCst))
    }

    pub fn hold_log(&self) -> Hold {
        self.holds.taken.fetch_add(1, Ordering::SeqCst);
        self.holds.count.fetch_add(1, Ordering::SeqCst);
        Hold(self.holds.clone())
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Ordering::SeqCst);
        self.0.released.notify_waiters();
    }
}
