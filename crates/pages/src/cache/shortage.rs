//! What the cache tells the evictor.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

use crate::page::PageId;
use crate::queue::Queue;

#[derive(Default)]
pub(crate) struct Shortage {
    /// Pages that found no free frame.
    starved: Queue<PageId>,
    is_anyone_starved: AtomicBool,
    wake: Notify,
}

impl Shortage {
    pub(super) fn note_starved(&self, page: PageId) {
        self.starved.push(page);
        self.wake();
    }

    pub(super) fn note_freed(&self) {
        if self.is_anyone_starved.load(Ordering::Relaxed) {
            self.wake();
        }
    }

    pub fn take_starved(&self) -> Vec<PageId> {
        self.starved.take_now()
    }

    /// While some are, every frame that is freed wakes the evictor.
    pub fn set_starved(&self, is_anyone_starved: bool) {
        self.is_anyone_starved.store(is_anyone_starved, Ordering::Relaxed);
    }

    pub fn wake(&self) {
        self.wake.notify_one();
    }

    pub async fn woken(&self) {
        self.wake.notified().await;
    }
}
