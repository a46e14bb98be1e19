//! A client's request, on another connection, to stop what it is running.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::Notify;

/// Cancels whatever its session is running at the moment, and nothing later.
#[derive(Clone, Default)]
pub struct Canceller(Arc<(AtomicBool, Notify)>);

impl Canceller {
    pub fn cancel(&self) {
        self.0.0.store(true, Ordering::Release);
        self.0.1.notify_one();
    }

    pub(super) fn reset(&self) {
        self.0.0.store(false, Ordering::Release);
    }

    pub(crate) fn is_cancelled(&self) -> bool {
        self.0.0.load(Ordering::Acquire)
    }

    pub(crate) async fn cancelled(&self) {
        while !self.is_cancelled() {
            self.0.1.notified().await;
        }
    }
}
