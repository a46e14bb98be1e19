//! The client for heartbeats, ballots and fences.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Runtime, Task};
use conclave_transport::{Connection, Credentials, Purpose};
use conclave_types::{DiskId, Member, codec};
use serde::de::DeserializeOwned;

use super::pipeline::{EndOnDrop, Pipeline};
use super::{Dialer, Endpoint, Pending};
use crate::protocol::{ControlRequest, DurableRequest, MemoryRequest, Opening};
use crate::{
    Ballot, BootId, Confirmation, Error, FenceRecord, Header, Settings, Slots, Stamp, Survey, Vote,
};

/// A connection to one disk's control path, made when it is first needed and remade after a
/// failure. Cheap to clone. It works while the disk is closed, and for a node that is no member.
///
/// Each method sends its request at once and never sends it again: when the connection fails, the
/// requests on it fail with [`Error::Unreachable`] or [`Error::Silent`]. All are safe to repeat.
/// Those answered from the disk's memory never wait behind durable ones.
///
/// A durable request names a boot of the disk. On any other it fails with [`Error::Rebooted`] and
/// has no effect, so a disk that comes back keeps the evidence of how old it is.
#[derive(Clone)]
pub struct ControlClient(Arc<Inner>);

struct Inner {
    disk: DiskId,
    pipeline: Pipeline<ControlRequest>,
    _task: Task<()>,
}

impl ControlClient {
    pub fn new(
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: Endpoint,
        settings: &Settings,
    ) -> Self {
        Self::over(Purpose::DiskControl, runtime, credentials, endpoint, settings)
    }

    /// A client whose requests go the way of blocks, for when that is the quicker.
    pub fn detour(
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: Endpoint,
        settings: &Settings,
    ) -> Self {
        Self::over(Purpose::DiskData, runtime, credentials, endpoint, settings)
    }

    fn over(
        path: Purpose,
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: Endpoint,
        settings: &Settings,
    ) -> Self {
        let disk = endpoint.disk;
        let pipeline = Pipeline::new(runtime, settings);
        let dialer = Dialer::new(runtime, credentials, &endpoint, path, settings);
        let task = runtime.spawn_owned(serve(dialer, path, EndOnDrop(pipeline.clone())));
        Self(Arc::new(Inner { disk, pipeline, _task: task }))
    }

    pub fn disk(&self) -> DiskId {
        self.0.disk
    }

    pub fn header(&self) -> Pending<Header> {
        self.ask_memory(MemoryRequest::Header)
    }

    pub fn survey(&self) -> Pending<Survey> {
        self.ask_memory(MemoryRequest::Survey)
    }

    /// Puts `payload` in the slot of `member`'s node, and reads every slot. The slot is left alone
    /// if the member has been fenced, or is none and the slot is held by a member or a higher incarnation.
    pub fn beat(&self, member: Member, payload: Bytes) -> Pending<Slots> {
        self.beat_briefly(member, payload, crate::SLOT_BYTES_MAX)
    }

    /// The same, but reads only the first `bytes_wanted` of each slot's payload.
    pub fn beat_briefly(
        &self,
        member: Member,
        payload: Bytes,
        bytes_wanted: usize,
    ) -> Pending<Slots> {
        self.ask_memory(MemoryRequest::Beat { member, payload, bytes_wanted })
    }

    pub fn confirm(&self, member: Member) -> Pending<Confirmation> {
        self.ask_memory(MemoryRequest::Confirm { member })
    }

    /// The server's time of day, in microseconds since 1970. Only from level 6 on.
    pub fn time_of_day(&self) -> Pending<u64> {
        self.ask_memory(MemoryRequest::TimeOfDay)
    }

    /// Installs `record`, then opens the disk for data if `open`. On success the record is durable,
    /// and no write of any other member will land. [`Error::Superseded`] promises as much of a
    /// newer record, and opens nothing.
    pub fn fence(&self, boot: BootId, record: FenceRecord, open: bool) -> Pending<Header> {
        self.ask_durably(boot, DurableRequest::Fence { record, open })
    }

    /// See [`Register::prepare`](crate::Register::prepare).
    pub fn prepare(&self, boot: BootId, ballot: Ballot, base: Bytes) -> Pending<Vote> {
        self.ask_durably(boot, DurableRequest::Prepare { ballot, base })
    }

    /// See [`Register::accept`](crate::Register::accept).
    pub fn accept(&self, boot: BootId, ballot: Ballot, value: Bytes) -> Pending<Vote> {
        self.ask_durably(boot, DurableRequest::Accept { ballot, value })
    }

    /// Raises each of the header's two stamps to at least the one given.
    pub fn raise_stamps(&self, boot: BootId, stamp: Stamp, recorded: Stamp) -> Pending<Header> {
        self.ask_durably(boot, DurableRequest::RaiseStamps { stamp, recorded })
    }

    /// Raises the header's stamp by one, and so above what any earlier copy of the disk shows.
    pub fn advance_stamp(&self, boot: BootId) -> Pending<Header> {
        self.ask_durably(boot, DurableRequest::AdvanceStamp)
    }

    fn ask_memory<T: DeserializeOwned>(&self, request: MemoryRequest) -> Pending<T> {
        self.0.pipeline.submit(ControlRequest::Memory(request), Bytes::new(), decode)
    }

    fn ask_durably<T: DeserializeOwned>(
        &self,
        boot: BootId,
        request: DurableRequest,
    ) -> Pending<T> {
        self.0.pipeline.submit(ControlRequest::Durable(boot, request), Bytes::new(), decode)
    }
}

pub(super) fn decode<T: DeserializeOwned>(payload: Bytes) -> Result<T, Error> {
    Ok(codec::decode(&payload).map_err(conclave_transport::Error::from)?)
}

async fn serve(mut dialer: Dialer, path: Purpose, pipeline: EndOnDrop<ControlRequest>) {
    let (pipeline, runtime) = (&pipeline.0, dialer.runtime.clone());
    let Settings { control_silence, keepalive, .. } = dialer.settings;
    loop {
        pipeline.wanted().await;
        let error = match connect(&mut dialer, path).await {
            Ok(connection) => tokio::select! {
                biased;
                error = pipeline.run(connection, pipeline.silence(control_silence)) => error,
                never = prod(&runtime, pipeline, keepalive) => match never {},
            },
            Err(error) => error,
        };
        pipeline.fail_waiting(&error);
    }
}

/// A machine that lost power after it received a request says nothing more, even once it is back.
/// Only sending it something makes it reset the connection.
async fn prod(
    runtime: &Runtime,
    pipeline: &Pipeline<ControlRequest>,
    period: Duration,
) -> Infallible {
    loop {
        pipeline.wanted().await;
        runtime.sleep(period).await;
        if pipeline.silent_for() >= period {
            runtime.probe("disk: a silent control connection was prodded");
            let request = ControlRequest::Memory(MemoryRequest::Header);
            drop(pipeline.submit(request, Bytes::new(), Ok));
        }
    }
}

async fn connect(dialer: &mut Dialer, path: Purpose) -> Result<Connection, Error> {
    let mut connection = dialer.dial().await?;
    let greeting = async {
        if path == Purpose::DiskData {
            connection.writer.send(&Opening::Detour).await?;
        }
        connection.writer.send(&dialer.disk).await
    };
    let sent = dialer.runtime.timeout(dialer.settings.connect_timeout, greeting).await;
    sent.map_err(|_| Error::Silent)??;
    Ok(connection)
}
