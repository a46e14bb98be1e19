//! A client's request, on another connection, to stop what it is running.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use conclave_value::SqlError;
use tokio::sync::Notify;

use crate::stop::error;

/// Cancels whatever its session is running at the moment, and nothing later.
#[derive(Clone, Default)]
pub struct Canceller(Arc<State>);

#[derive(Default)]
struct State {
    is_cancelled: AtomicBool,
    is_dismissed: AtomicBool,
    signal: Notify,
}

impl Canceller {
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Ordering::Release);
        self.0.signal.notify_one();
    }

    /// Cancels because the instance is stopping. The client did not ask for it, so it is told to
    /// try elsewhere.
    pub fn dismiss(&self) {
        self.0.is_dismissed.store(true, Ordering::Release);
        self.cancel();
    }

    /// The error that ends what is running, if it has been cancelled.
    pub(crate) fn reason(&self) -> Option<SqlError> {
        self.is_cancelled().then(|| match self.0.is_dismissed.load(Ordering::Acquire) {
            true => error!(CANNOT_CONNECT_NOW, "this instance is stopping; use another"),
            false => error!(QUERY_CANCELED, "canceling statement due to user request"),
        })
    }

    pub(super) fn reset(&self) {
        self.0.is_cancelled.store(false, Ordering::Release);
    }

    fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Acquire)
    }

    pub(crate) async fn cancelled(&self) {
        while !self.is_cancelled() {
            self.0.signal.notified().await;
        }
    }
}
