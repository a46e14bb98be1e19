//! The clients of a disk.

mod control;
mod data;
mod pipeline;
mod probe;

use conclave_runtime::Runtime;
use conclave_transport::{Connection, Credentials, HANDSHAKE_TIME_MAX, Purpose, Redialer};
use conclave_types::DiskId;

pub use control::ControlClient;
pub use data::DataClient;
pub use pipeline::Pending;
pub use probe::DataProbe;

use crate::{Error, Settings};

/// Where to find a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub disk: DiskId,
    /// As "host:port".
    pub address: String,
}

/// All that it takes to connect to one path of one disk.
struct Dialer {
    runtime: Runtime,
    disk: DiskId,
    settings: Settings,
    redialer: Redialer,
    spare: Option<Connection>,
}

impl Dialer {
    fn new(
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: &Endpoint,
        purpose: Purpose,
        settings: &Settings,
    ) -> Self {
        let redialer = Redialer::new(runtime, credentials, &endpoint.address, purpose);
        Self {
            runtime: runtime.clone(),
            disk: endpoint.disk,
            settings: settings.clone(),
            redialer,
            spare: None,
        }
    }

    async fn dial(&mut self) -> Result<Connection, Error> {
        Ok(self.redialer.connect(self.settings.connect_timeout).await?)
    }

    /// Dials until it succeeds or is refused.
    async fn dial_on(&mut self) -> Result<Connection, Error> {
        loop {
            match self.dial().await {
                Err(Error::Silent) => {}
                outcome => return outcome,
            }
        }
    }

    /// The same, for the next [`Dialer::dial_and`] to use.
    async fn dial_ahead(&mut self) {
        self.spare = self.dial_on().await.ok();
    }

    /// Connects and runs `greet`. That gets as long as the link's pace calls for, which the handshake
    /// has just shown: a link that was cut meanwhile is soon given up, and a slow one is not.
    async fn dial_and<T, Greeting: Future<Output = Result<T, conclave_transport::Error>>>(
        &mut self,
        greet: impl FnOnce(Connection) -> Greeting,
    ) -> Result<T, Error> {
        let began = self.runtime.now();
        let connection = match self.spare.take() {
            Some(spare) => spare,
            None => self.dial_on().await?,
        };
        let handshake = (self.runtime.now() - began).min(HANDSHAKE_TIME_MAX / 2);
        let patience = self.settings.connect_timeout.max(handshake);
        Ok(self.runtime.timeout(patience, greet(connection)).await.map_err(|_| Error::Silent)??)
    }
}
