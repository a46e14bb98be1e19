//! The disk server.

mod control;
mod data;
mod doublewrite;
mod gate;
mod pulse;
mod superblock;
mod written;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Listener, Runtime, Scope, Stream};
use conclave_transport::{Credentials, Lobby, Permit, Purpose};
use conclave_types::{BLOCK_SIZE, DiskId, Level, Member};

use self::control::ControlPath;
use self::data::DataPath;
use self::doublewrite::Doublewrite;
use self::gate::Gate;
use self::pulse::Pulse;
pub use self::superblock::RESERVED_BYTES;
use self::superblock::{Label, Superblock};
use crate::{FenceRecord, Header, Settings, StartError, VolumeId};

/// How long to leave a listener alone after it fails, as it does when descriptors run out.
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// Which disk to serve, and where.
#[derive(Clone, Debug)]
pub struct Config {
    pub disk: DiskId,
    /// As "host:port".
    pub listen: String,
    /// A block device or a file.
    pub path: PathBuf,
    /// A missing file is created sparse, with room for this many bytes of data.
    pub capacity: u64,
}

/// What a disk server shows the simulator's checkers.
#[derive(Clone, Debug)]
pub enum Event {
    /// The device has finished with a write, or with zeroing if there is no `data`.
    Written { disk: DiskId, member: Member, offset: u64, length: u64, data: Option<Bytes> },
    /// A fence is complete.
    Fenced { disk: DiskId, record: FenceRecord },
}

/// A running disk server. It stops when this is dropped.
pub struct DiskServer {
    address: String,
    control: Arc<ControlPath>,
    _scope: Scope,
}

impl DiskServer {
    /// Serves data on `runtime`, and everything else on a thread of its own. A blank device is
    /// labelled as this disk of this cluster.
    pub async fn start(
        runtime: &Runtime,
        credentials: &Credentials,
        config: Config,
        settings: &Settings,
    ) -> Result<Self, StartError> {
        let scope = runtime.scope();
        let runtime = scope.runtime();
        let device =
            runtime.open_device(&config.path, Some(RESERVED_BYTES + config.capacity)).await?;
        let (size, needed) = (device.size(), RESERVED_BYTES + BLOCK_SIZE as u64);
        if size < needed {
            return Err(StartError::TooSmall { size, needed });
        }
        // What the last run left in the device's cache will be read, so it must not vanish later.
        device.flush().await?;
        let blank = Label {
            cluster: credentials.cluster(),
            disk: config.disk,
            volume: VolumeId(runtime.random()),
            capacity: size - size % BLOCK_SIZE as u64 - RESERVED_BYTES,
        };
        let control_queue = device.separate_queue().unwrap_or_else(|| device.clone());
        let (superblock, state) = Superblock::open(control_queue.clone(), blank).await?;
        let level = state.record.as_ref().and_then(|record| Level::of_record(&record.payload));
        credentials.follow(level.unwrap_or_default())?;
        let doublewrite = Doublewrite::open(&runtime, device.clone(), state.label.volume).await?;
        let pulse =
            Arc::new(Pulse::new(control_queue.clone(), superblock.sentry(), runtime.random()));

        let control_runtime = runtime.dedicated("control");
        let listener = control_runtime
            .listen(&config.listen)
            .map_err(|source| StartError::Listen { address: config.listen, source })?;
        let gate = Gate::new(&runtime, &state);
        let data = DataPath::new(
            runtime.clone(),
            settings.clone(),
            state.label,
            device,
            doublewrite,
            gate.clone(),
            pulse.clone(),
        );
        let control = ControlPath::new(
            control_runtime.clone(),
            settings.clone(),
            credentials.clone(),
            gate,
            control_queue,
            superblock,
            state,
        );
        let acceptor = Arc::new(Acceptor {
            credentials: credentials.clone(),
            control_runtime: control_runtime.clone(),
            data_runtime: runtime,
            control: Arc::new(control),
            data: Arc::new(data),
            lobby: Lobby::default(),
        });
        let (address, control) = (listener.address().to_owned(), acceptor.control.clone());
        control_runtime.spawn(control.clone().watch_contents(pulse));
        control_runtime.spawn(acceptor.accept_all(listener));
        Ok(Self { address, control, _scope: scope })
    }

    /// The "host:port" that the server listens on.
    pub fn address(&self) -> &str {
        &self.address
    }

    pub fn device_traits(&self) -> &conclave_runtime::DeviceTraits {
        &self.control.traits
    }

    pub fn header(&self) -> Header {
        self.control.header()
    }

    /// Gives the header as it is at each call, for as long as the process lasts.
    pub fn header_reader(&self) -> impl Fn() -> Header + Send + Sync + use<> {
        let control = self.control.clone();
        move || control.header()
    }

    /// Waits until the device's contents are found to have been replaced by blank or older ones.
    /// This server then serves nothing more. A new one shows the cluster what the device now holds.
    pub async fn replaced(&self) {
        self.control.sentry.replaced.wait_until(|&replaced| replaced).await;
    }
}

/// Authenticates callers, and hands each to its path's thread.
struct Acceptor {
    credentials: Credentials,
    control_runtime: Runtime,
    data_runtime: Runtime,
    control: Arc<ControlPath>,
    data: Arc<DataPath>,
    lobby: Lobby,
}

impl Acceptor {
    async fn accept_all(self: Arc<Self>, listener: Listener) {
        loop {
            match listener.accept().await {
                Ok((stream, peer)) => self.control_runtime.spawn(self.clone().serve(stream, peer)),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    self.control_runtime.sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    async fn serve(self: Arc<Self>, stream: Stream, peer: String) {
        use conclave_transport::Error::{Closed, Io};
        match self.route(stream, &peer).await {
            Ok(()) | Err(Closed) => {}
            Err(Io(error)) => tracing::debug!(peer, %error, "a connection broke"),
            Err(error) if self.lobby.may_complain(self.control_runtime.now()) => {
                tracing::warn!(peer, %error, "hung up on a caller");
            }
            Err(error) => tracing::debug!(peer, %error, "hung up on a caller"),
        }
    }

    async fn route(&self, stream: Stream, peer: &str) -> Result<(), conclave_transport::Error> {
        let (runtime, credentials) = (&self.control_runtime, &self.credentials);
        let served = [Purpose::DiskControl, Purpose::DiskData];
        let handshake = |mut permit: Permit| async move {
            let mut incoming = permit.greet(runtime, credentials, stream, &served).await?;
            let purpose = incoming.purpose();
            if purpose == Purpose::DiskData {
                incoming = incoming.move_to(&self.data_runtime)?;
            }
            Ok((purpose, incoming.authenticate(runtime, credentials).await?))
        };
        let (purpose, connection) = self.lobby.with_permit(peer, handshake).await?;
        if purpose == Purpose::DiskControl {
            return self.control.clone().serve(connection).await;
        }
        let serving = self.data.clone().serve(connection, self.control.clone());
        self.data_runtime.spawn_owned(serving).await.unwrap_or(Ok(()))
    }
}
