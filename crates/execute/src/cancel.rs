//! A client's request, on another connection, to stop what it is running.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use conclave_plan::stop::error;
use conclave_value::SqlError;
use tokio::sync::Notify;

/// Cancels whatever its session is running at the moment, and nothing later.
#[derive(Clone, Default)]
pub struct Canceller(Arc<State>);

#[derive(Default)]
struct State {
    is_cancelled: AtomicBool,
    is_dismissed: AtomicBool,
    termination: OnceLock<SqlError>,
    signal: Notify,
    /// What a client's cancel request must quote.
    secret: OnceLock<u32>,
    /// Wakes the connection, if it is idle.
    connection: OnceLock<Arc<Notify>>,
}

impl Canceller {
    pub fn cancel(&self) {
        self.0.is_cancelled.store(true, Ordering::Release);
        self.0.signal.notify_one();
    }

    pub fn set_secret(&self, secret: u32) {
        self.0.secret.get_or_init(|| secret);
    }

    pub(crate) fn has_secret(&self, secret: u32) -> bool {
        self.0.secret.get() == Some(&secret)
    }

    /// Cancels because the instance is stopping. The client did not ask for it, so it is told to
    /// try elsewhere.
    pub fn dismiss(&self) {
        self.0.is_dismissed.store(true, Ordering::Release);
        self.cancel();
    }

    /// Cancels what is running and all that would follow, and has the connection closed.
    pub fn terminate(&self) {
        self.terminate_with(|| {
            error!(ADMIN_SHUTDOWN, "terminating connection due to administrator command")
        });
    }

    /// The same, because it keeps others out of a table beyond its rights.
    pub(crate) fn expel(&self) {
        self.terminate_with(|| {
            error!(
                ADMIN_SHUTDOWN,
                "terminating connection: it keeps others out of a table for longer than its role may"
            )
            .with_hint("Do less in each transaction.")
        });
    }

    /// The same for any reason. Returns false if it has been terminated before.
    pub fn terminate_with(&self, reason: impl FnOnce() -> SqlError) -> bool {
        let is_first =
            self.0.termination.get().is_none() && self.0.termination.set(reason()).is_ok();
        self.cancel();
        self.0.connection.get().inspect(|connection| connection.notify_one());
        is_first
    }

    /// Has `connection` told when the session is terminated.
    pub fn tell(&self, connection: Arc<Notify>) {
        self.0.connection.get_or_init(|| connection);
    }

    /// The error with which the connection must be closed, if the session has been terminated.
    pub fn termination(&self) -> Option<SqlError> {
        self.0.termination.get().cloned()
    }

    /// The error that ends what is running, if it has been cancelled.
    pub fn reason(&self) -> Option<SqlError> {
        self.is_cancelled().then(|| match self.0.is_dismissed.load(Ordering::Acquire) {
            _ if let Some(termination) = self.termination() => termination,
            true => error!(CANNOT_CONNECT_NOW, "this instance is stopping; use another"),
            false => error!(QUERY_CANCELED, "canceling statement due to user request"),
        })
    }

    pub fn reset(&self) {
        self.0.is_cancelled.store(false, Ordering::Release);
    }

    fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Ordering::Acquire) || self.0.termination.get().is_some()
    }

    pub async fn cancelled(&self) {
        while !self.is_cancelled() {
            self.0.signal.notified().await;
        }
    }
}
