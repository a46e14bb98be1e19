//! The client for blocks.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Durability, Runtime, Task};
use conclave_transport::{Connection, Credentials, Purpose};
use conclave_types::{BLOCK_SIZE, DiskId, Epoch, Member};
use parking_lot::Mutex;

use super::pipeline::{EndOnDrop, Pipeline};
use super::{Dialer, Endpoint, Pending};
use crate::batch::Batch;
use crate::protocol::{ClientId, DataRequest, Hello, Opening};
use crate::{BootId, Error, Priority, Settings, TRANSFER_MAX};

const FIRST_RECONNECT_PAUSE: Duration = Duration::from_millis(2);

/// One member's access to the blocks of one boot of one disk. Cheap to clone.
///
/// Each method sends its request at once. Offsets and lengths are whole blocks. Requests that are
/// outstanding together take effect in any order.
///
/// The client reconnects and sends again by itself, and waits while the disk is unreachable, closed
/// or has not heard of the member yet. So a request ends only with the disk's answer, with
/// [`Error::Overloaded`], or when the client ends: by [`DataClient::close`], or because the disk
/// has [rebooted](Error::Rebooted) or [fenced](Error::Revoked) the member. Whoever cannot wait for
/// ever watches [`DataClient::silent_for`].
///
/// A member has one live client for a disk at a time: a new one displaces the one before.
#[derive(Clone)]
pub struct DataClient(Arc<Inner>);

struct Inner {
    disk: DiskId,
    boot: BootId,
    paths: [Pipeline<DataRequest>; Priority::ALL.len()],
    tasks: Mutex<Vec<Task<()>>>,
    bytes_read: AtomicU64,
}

impl DataClient {
    pub fn new(
        runtime: &Runtime,
        credentials: &Credentials,
        endpoint: Endpoint,
        member: Member,
        boot: BootId,
        settings: &Settings,
    ) -> Self {
        let (disk, client) = (endpoint.disk, ClientId(runtime.random()));
        let paths = Priority::ALL.map(|_| Pipeline::new(runtime, settings));
        let tasks = Priority::ALL.map(|priority| {
            let hello = Hello { disk, boot, member, client, priority };
            let path = EndOnDrop(paths[priority as usize].clone());
            let dialer = Dialer::new(runtime, credentials, &endpoint, Purpose::DiskData, settings);
            // Commits must not wait behind reads.
            let others =
                Priority::ALL.into_iter().filter(|&it| it != priority && it != Priority::Redo);
            let others = others.map(|it| paths[it as usize].clone()).collect();
            let runtime = if priority == Priority::Redo { &runtime.urgent() } else { runtime };
            runtime.spawn_owned(serve(dialer, hello, path, others))
        });
        Self(Arc::new(Inner {
            disk,
            boot,
            paths,
            tasks: Mutex::new(tasks.into()),
            bytes_read: AtomicU64::new(0),
        }))
    }

    pub fn disk(&self) -> DiskId {
        self.0.disk
    }

    pub fn boot(&self) -> BootId {
        self.0.boot
    }

    /// Reads at most [`TRANSFER_MAX`] bytes. They share their memory with other answers, so copy
    /// what is kept for long.
    pub fn read(&self, offset: u64, length: usize, priority: Priority) -> Pending<Bytes> {
        self.0.bytes_read.fetch_add(length as u64, Relaxed);
        let request = DataRequest::Read { offset, length: length as u64 };
        self.path(priority).submit(request, Bytes::new(), Ok)
    }

    /// Likewise, but only the [heads](crate::heads_of) cross the network. It needs level 6.
    pub fn read_heads(&self, offset: u64, length: usize, priority: Priority) -> Pending<Bytes> {
        let request = DataRequest::ReadHeads { offset, length: length as u64 };
        self.path(priority).submit(request, Bytes::new(), Ok)
    }

    /// Writes at most [`TRANSFER_MAX`] bytes. Each sector of 512 bytes lands whole or not at all.
    pub fn write(
        &self,
        offset: u64,
        data: Bytes,
        durability: Durability,
        priority: Priority,
    ) -> Pending<()> {
        self.write_repeated(offset, (data, 1), durability, priority)
    }

    /// The same for `data` so many `times` over, which travels only once.
    pub fn write_repeated(
        &self,
        offset: u64,
        (data, times): (Bytes, u16),
        durability: Durability,
        priority: Priority,
    ) -> Pending<()> {
        let length = data.len() * usize::from(times);
        if length > TRANSFER_MAX {
            return Pending::failed(Error::too_large("a write", length as u64, TRANSFER_MAX));
        }
        let request =
            DataRequest::Write { offset, durable: durability == Durability::Durable, times };
        self.path(priority).submit(request, data, |_| Ok(()))
    }

    /// Durably writes `pieces`, each an offset and its data, of at most [`TRANSFER_MAX`] bytes together.
    /// Each block lands whole or not at all. On a device with smaller sectors that takes a second write.
    pub fn write_whole(&self, pieces: &[(u64, Bytes)], priority: Priority) -> Pending<()> {
        let lengths = pieces.iter().map(|(_, data)| data.len());
        let total: usize = lengths.clone().sum();
        if total > TRANSFER_MAX {
            return Pending::failed(Error::too_large("a write", total as u64, TRANSFER_MAX));
        } else if !lengths.into_iter().all(|length| length.is_multiple_of(BLOCK_SIZE)) {
            return Pending::failed(Error::Invalid("a write is not of whole blocks".into()));
        }
        let batch = Batch::encode(pieces.iter().map(|(offset, data)| (*offset, &data[..])));
        self.path(priority).submit(DataRequest::WriteWhole, batch, |_| Ok(()))
    }

    /// Durably makes a range of any length read as zeros.
    pub fn zero(&self, offset: u64, length: u64, priority: Priority) -> Pending<()> {
        self.path(priority).submit(DataRequest::Zero { offset, length }, Bytes::new(), |_| Ok(()))
    }

    /// Makes durable every write, by any member, that this boot of the disk answered before now.
    pub fn flush(&self, priority: Priority) -> Pending<()> {
        self.path(priority).submit(DataRequest::Flush, Bytes::new(), |_| Ok(()))
    }

    /// False only if the whole range, of any length, surely reads as zeros.
    pub fn holds_data(&self, offset: u64, length: u64, priority: Priority) -> Pending<bool> {
        let request = DataRequest::HoldsData { offset, length };
        self.path(priority).submit(request, Bytes::new(), |answer| Ok(answer[..] != [0]))
    }

    /// The parts of `bytes` that this boot may have written since it was fenced with `epoch`.
    pub fn written_since(&self, bytes: Range<u64>, epoch: Epoch) -> Pending<Vec<Range<u64>>> {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        let request = DataRequest::WrittenSince { offset, length, epoch };
        self.path(Priority::Background).submit(request, Bytes::new(), super::control::decode)
    }

    /// Waits until every write made before this call has ended, even those whose futures were
    /// dropped. Writes that ended because the client was closed may yet land.
    pub fn drain(&self) -> impl Future<Output = ()> + Send + use<> {
        let marks = self.0.paths.clone().map(|path| (path.next_id(), path));
        async move {
            for (mark, path) in marks {
                path.passed(mark).await;
            }
        }
    }

    /// Calls back the requests of this priority whose futures have been dropped. Some may have taken effect, but from the return
    /// on none can, unless the client was closed. Behind a long queue that takes only a new session, which also empties the link.
    pub async fn withdraw_abandoned(&self, priority: Priority) {
        self.path(priority).withdraw_abandoned().await;
    }

    /// Waits until the disk has accepted this client. From then on, no write of the member's
    /// earlier, closed clients can land.
    pub async fn ready(&self) -> Result<(), Error> {
        for path in &self.0.paths {
            path.connected().await?;
        }
        Ok(())
    }

    /// For how long requests have been waiting with no sign of life. It stays below about twice
    /// [`Settings::keepalive`] however deep the queue, as long as the device gets work done.
    pub fn silent_for(&self) -> Duration {
        self.0.paths.iter().map(Pipeline::silent_for).max().unwrap_or_default()
    }

    /// The age of the oldest request that has yet to be answered.
    pub fn longest_wait(&self) -> Duration {
        self.0.paths.iter().map(Pipeline::longest_wait).max().unwrap_or_default()
    }

    pub fn longest_wait_of(&self, priority: Priority) -> Duration {
        self.path(priority).longest_wait()
    }

    /// How much has been asked for since the last call.
    pub fn take_bytes_read(&self) -> u64 {
        self.0.bytes_read.swap(0, Relaxed)
    }

    /// How many requests of this priority have yet to be answered.
    pub fn waiting(&self, priority: Priority) -> usize {
        self.path(priority).waiting()
    }

    /// Fails every outstanding and later request with [`Error::ClientClosed`].
    pub fn close(&self) {
        for path in &self.0.paths {
            path.end(Error::ClientClosed);
        }
        self.0.tasks.lock().clear();
    }

    /// Why this client has ended, if it has noticed that it has.
    pub fn ended(&self) -> Option<Error> {
        self.0.paths.iter().find_map(Pipeline::ended)
    }

    fn path(&self, priority: Priority) -> &Pipeline<DataRequest> {
        &self.0.paths[priority as usize]
    }
}

async fn serve(
    mut dialer: Dialer,
    hello: Hello,
    path: EndOnDrop<DataRequest>,
    others: Vec<Pipeline<DataRequest>>,
) {
    let (path, settings) = (&path.0, dialer.settings.clone());
    let mut pause = FIRST_RECONNECT_PAUSE;
    loop {
        let error = match connect(&mut dialer, hello).await {
            Ok(connection) => {
                pause = FIRST_RECONNECT_PAUSE;
                let error = path.run(connection, outdone(&mut dialer, path)).await;
                dialer.runtime.probe("disk: a data session was lost");
                if error != Error::Silent && path.silent_for() >= settings.data_silence {
                    divert_reads(&dialer.runtime, path, &others);
                }
                error
            }
            Err(error) => error,
        };
        if matches!(error, Error::Rebooted | Error::Revoked(_) | Error::WrongDisk { .. }) {
            return path.end(error);
        }
        tracing::debug!(disk = %hello.disk, ?hello.priority, %error, "reconnecting");
        dialer.runtime.sleep(pause).await;
        pause = (pause * 2).min(settings.reconnect_pause);
    }
}

/// A new connection takes several round trips, which on a late link is long to wait. Writes stay, since
/// only a new session of their own path is sure to come after those that the old one had taken.
fn divert_reads(runtime: &Runtime, path: &Pipeline<DataRequest>, others: &[Pipeline<DataRequest>]) {
    if let Some(other) = others.iter().find(|other| other.is_connected()) {
        runtime.probe("disk: reads were diverted to another connection");
        path.pass_on(other, |request| {
            matches!(request, DataRequest::Read { .. } | DataRequest::ReadHeads { .. })
        });
    }
}

/// Waits until the connection is silent, or has withdrawn requests, although a new one can be made or is refused. One that is
/// merely late answers sooner than a handshake ends.
async fn outdone(dialer: &mut Dialer, path: &Pipeline<DataRequest>) {
    loop {
        let is_silent = tokio::select! {
            biased;
            () = path.silence(dialer.settings.data_silence) => true,
            () = path.withdrawal_begins() => false,
        };
        tokio::select! {
            biased;
            () = path.stirs(), if is_silent => {}
            () = path.withdrawals_end(), if !is_silent => {}
            () = dialer.dial_ahead() => return,
        }
    }
}

async fn connect(dialer: &mut Dialer, hello: Hello) -> Result<Connection, Error> {
    let greet = move |mut connection: Connection| async move {
        connection.writer.send(&Opening::Session(hello)).await?;
        let answer = connection.reader.receive::<Result<(), Error>>().await?;
        Ok(answer.map(|()| connection))
    };
    dialer.dial_and(greet).await?
}
