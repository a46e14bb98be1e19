//! Trying the way to a node's mesh, which can fail apart from that of its heartbeats. Neither end
//! needs to be a member.

use std::convert::Infallible;
use std::time::Duration;

use conclave_runtime::{Listener, Runtime};
use conclave_transport::{Credentials, Error, Redialer};

use crate::connection::{self, Opening};

/// For the handshake, and then again for the echo.
const PATIENCE: Duration = Duration::from_secs(3);

/// Makes a new connection, as a new link would, and has a long message echoed over it.
pub async fn probe(runtime: &Runtime, redialer: &mut Redialer) -> Result<(), Error> {
    let mut connection = redialer.connect(PATIENCE).await?;
    let trial = async {
        connection.writer.send(&Opening::Probe).await?;
        connection.sound().await
    };
    runtime.timeout(PATIENCE, trial).await.unwrap_or(Err(Error::TimedOut))
}

/// For a node that has no mesh yet. It may be dropped at any time.
pub async fn answer_probes(
    runtime: &Runtime,
    credentials: &Credentials,
    listener: &Listener,
) -> Infallible {
    connection::accept_all(runtime, credentials, listener, None).await
}
