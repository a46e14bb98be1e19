//! Connecting over a link that may be cut, or may be very slow.
//!
//! After a cut a fresh attempt gets through first, and behind a long queue only an old one does. The
//! caller cannot tell which it is, so an attempt that it has stopped waiting for runs on beside the next.

use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use crate::{Connection, Credentials, Error, Purpose, handshake};

/// For how long an attempt runs on. It has up to five round trips.
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(30);

/// Makes connections to one address, one at a time.
pub struct Redialer {
    runtime: Runtime,
    credentials: Credentials,
    address: String,
    purpose: Purpose,
    /// They make progress only during a call.
    earlier: FuturesUnordered<BoxFuture<'static, Result<Connection, Error>>>,
    gave_up_at: Instant,
}

impl Redialer {
    pub fn new(
        runtime: &Runtime,
        credentials: &Credentials,
        address: &str,
        purpose: Purpose,
    ) -> Self {
        Self {
            runtime: runtime.clone(),
            credentials: credentials.clone(),
            address: address.to_owned(),
            purpose,
            earlier: FuturesUnordered::new(),
            gave_up_at: runtime.now(),
        }
    }

    /// Begins an attempt, and waits for up to `patience` until that ends or an earlier one succeeds.
    pub async fn connect(&mut self, patience: Duration) -> Result<Connection, Error> {
        let mut earlier = std::mem::take(&mut self.earlier);
        if self.runtime.now() - self.gave_up_at > patience {
            earlier.clear();
        }
        let mut latest = self.attempt();
        let first = async {
            loop {
                tokio::select! {
                    biased;
                    outcome = &mut latest => return outcome,
                    // The failure of an old attempt says nothing of the present.
                    Some(outcome) = earlier.next() => if outcome.is_ok() { return outcome },
                }
            }
        };
        let outcome = self.runtime.timeout(patience, first).await;
        outcome.unwrap_or_else(|_| {
            earlier.push(latest);
            (self.earlier, self.gave_up_at) = (earlier, self.runtime.now());
            Err(Error::TimedOut)
        })
    }

    fn attempt(&self) -> BoxFuture<'static, Result<Connection, Error>> {
        let (runtime, credentials) = (self.runtime.clone(), self.credentials.clone());
        let (address, purpose) = (self.address.clone(), self.purpose);
        let attempt = async move {
            let call = handshake::call(&runtime, &credentials, &address, purpose);
            runtime.timeout(HANDSHAKE_TIME_MAX, call).await.unwrap_or(Err(Error::TimedOut))
        };
        attempt.boxed()
    }
}
