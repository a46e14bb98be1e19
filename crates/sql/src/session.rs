//! One client's conversation.

use std::sync::Arc;
use std::time::Duration;

use conclave_value::SqlError;

use crate::{Client, Disconnected, Engine, Request};

/// One client's prepared statements, settings and open transaction. It is tied to an [`Engine`]
/// only while a transaction is open, so a connection can outlive an eviction. Dropping it rolls
/// that transaction back.
pub struct Session {}

/// Cancels whatever its session is running at the moment, and nothing later.
#[derive(Clone, Default)]
pub struct Canceller(Arc<()>);

impl Canceller {
    pub fn cancel(&self) {}
}

/// Who a client has proved to be.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct User {
    pub name: Arc<str>,
    /// The user named in the cluster's secrets, who may do anything. Any other is a role.
    pub is_administrator: bool,
}

impl Session {
    /// Starts a session for an authenticated `user`. `options` are the other startup parameters,
    /// such as `application_name` and `options`.
    pub fn new(
        _user: User,
        _database: &str,
        _options: &[(String, String)],
    ) -> Result<Self, SqlError> {
        Ok(Self {})
    }

    /// Queues a `ParameterStatus` for every reported setting, as a connection must at its start.
    pub fn report_parameters(&self, _client: &mut dyn Client) {}

    pub fn canceller(&self) -> Canceller {
        Canceller::default()
    }

    /// Answers `requests`, and empties it. A batch ends with its only `Query` or `Sync`; or with
    /// neither, when the client sent `Flush` or the batch grew too large. `engine` is `None` while
    /// the instance is not serving, and every request then gets 57P03.
    ///
    /// The session itself passes over messages between an error and the next `Sync`, and calls
    /// [`Client::ready`]. The caller flushes afterwards. The future must not be dropped unless
    /// the session is dropped too. It returns promptly once `engine` is evicted.
    pub async fn run(
        &mut self,
        _engine: Option<&Engine>,
        _requests: &mut Vec<Request>,
        _client: &mut dyn Client,
    ) -> Result<(), Disconnected> {
        todo!()
    }

    /// How long the client may now stay silent before the connection is closed with 25P03.
    pub fn idle_limit(&self) -> Option<Duration> {
        None
    }

    /// Whether an open transaction keeps an engine alive.
    pub fn holds_engine(&self) -> bool {
        false
    }

    /// Lets go of an evicted engine, so that its memory is freed. The transaction that was open
    /// fails with 57P03 at its next statement.
    pub fn release_engine(&mut self) {}
}
