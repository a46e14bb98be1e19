//! The two clients of a disk.

mod control;
mod data;
mod pipeline;

use conclave_runtime::Runtime;
use conclave_transport::{Connection, Credentials, Purpose};
use conclave_types::DiskId;

pub use control::ControlClient;
pub use data::DataClient;
pub use pipeline::Pending;

use crate::{Error, Settings};

/// Where to find a disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    pub disk: DiskId,
    /// As "host:port".
    pub address: String,
}

/// All that it takes to connect to one disk.
#[derive(Clone)]
struct Dialer {
    runtime: Runtime,
    credentials: Credentials,
    endpoint: Endpoint,
    settings: Settings,
}

impl Dialer {
    async fn dial(&self, purpose: Purpose) -> Result<Connection, Error> {
        let address = &self.endpoint.address;
        let dialing =
            conclave_transport::connect(&self.runtime, &self.credentials, address, purpose);
        Ok(self.in_time(dialing).await??)
    }

    async fn in_time<T>(&self, step: impl Future<Output = T>) -> Result<T, Error> {
        self.runtime.timeout(self.settings.connect_timeout, step).await.map_err(|_| Error::Silent)
    }
}
