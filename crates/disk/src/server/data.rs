//! The data lane.
//!
//! The server keeps no queue of its own. A session reads its next request only once the last has
//! found a place at the device, so a backlog waits in the client, where it is bounded, and the
//! sessions of one priority take turns.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use conclave_runtime::{Bug, Device, Durability, Runtime, Watched};
use conclave_transport::{Connection, FrameReader, HANDSHAKE_TIME_MAX, Outbox};
use conclave_types::BLOCK_SIZE;
use conclave_types::codec;
use tokio::sync::Semaphore;

use super::control::ControlLane;
use super::gate::{Access, Admission, Gate, Stopped};
use super::pulse::Pulse;
use super::superblock::Label;
use super::written::Written;
use super::{Event, RESERVED_BYTES};
use crate::protocol::{self, DataRequest, Hello, Opening, Reply, RequestId};
use crate::{Error, Priority, Settings, TRANSFER_MAX};

/// A request takes one place in the device's queue for every this many bytes.
const PLACE_BYTES: u64 = 128 << 10;

/// Zeroing passes the gate again after this much, so that a fence need not wait for all of it.
const ZEROING_STEP_BYTES: u64 = 64 << 20;

/// The most that is asked at once where it was written, which keeps the answer small.
const QUESTION_BYTES_MAX: u64 = 1 << 30;

pub(super) struct DataLane {
    runtime: Runtime,
    settings: Settings,
    label: Label,
    device: Device,
    gate: Gate,
    pulse: Arc<Pulse>,
    written: Written,
    /// The free places in the device's queue, for each priority.
    places: [Arc<Semaphore>; Priority::ALL.len()],
}

impl DataLane {
    pub fn new(
        runtime: Runtime,
        settings: Settings,
        label: Label,
        device: Device,
        gate: Gate,
        pulse: Arc<Pulse>,
    ) -> Self {
        let places = Priority::ALL.map(|it| Arc::new(Semaphore::new(settings.depth(it) as usize)));
        let written = Written::default();
        Self { runtime, settings, label, device, gate, pulse, written, places }
    }

    pub async fn serve(
        self: Arc<Self>,
        mut connection: Connection,
        control: Arc<ControlLane>,
    ) -> Result<(), conclave_transport::Error> {
        let opening = self.runtime.timeout(HANDSHAKE_TIME_MAX, connection.reader.receive());
        let hello = match opening.await.map_err(io::Error::from)?? {
            Opening::Session(hello) => hello,
            Opening::Probe(disk) if disk == self.label.disk => match connection.echo().await? {},
            Opening::Probe(_) => return Ok(()),
            Opening::Detour => return control.serve(connection).await,
        };
        let started = if hello.disk == self.label.disk {
            self.gate.start_session(hello).await
        } else {
            Err(Error::WrongDisk { expected: hello.disk, found: self.label.disk })
        };
        connection.writer.send(&started.as_ref().map(|_| ())).await?;
        let Ok((admission, ended)) = started else { return Ok(()) };

        let session = Arc::new(Session {
            lane: self,
            admission,
            outbox: Outbox::default(),
            unanswered: Watched::default(),
        });
        let result = tokio::select! {
            biased;
            result = session.outbox.run(connection.writer) => result,
            result = session.read_requests(connection.reader) => result,
            () = session.keep_alive() => Ok(()),
            _ = ended => Ok(()),
        };
        session.admission.end();
        session.outbox.close();
        result
    }

    fn check_range(&self, offset: u64, length: u64) -> Result<(), Error> {
        let (block, capacity) = (BLOCK_SIZE as u64, self.label.capacity);
        let aligned = offset.is_multiple_of(block) && length.is_multiple_of(block);
        if aligned && offset.checked_add(length).is_some_and(|end| end <= capacity) {
            return Ok(());
        }
        Err(Error::OutOfRange { offset, length, capacity })
    }

    /// Checks a request, and says how many bytes it moves.
    fn measure(&self, request: DataRequest, payload: &[u8]) -> Result<u64, Error> {
        let (offset, length) = match request {
            DataRequest::Read { offset, length } => (offset, length),
            DataRequest::Write { offset, times, .. } => {
                (offset, payload.len() as u64 * u64::from(times))
            }
            DataRequest::Zero { offset, length } | DataRequest::HoldsData { offset, length } => {
                return self.check_range(offset, length).map(|()| 0);
            }
            DataRequest::WrittenSince { length, .. } if length > QUESTION_BYTES_MAX => {
                return Err(Error::too_large("a question", length, QUESTION_BYTES_MAX as usize));
            }
            DataRequest::WrittenSince { offset, length, .. } => {
                return self.check_range(offset, length).map(|()| 0);
            }
            DataRequest::Flush => return Ok(0),
        };
        if length > TRANSFER_MAX as u64 {
            return Err(Error::too_large("a transfer", length, TRANSFER_MAX));
        }
        self.check_range(offset, length).map(|()| length)
    }
}

struct Session {
    lane: Arc<DataLane>,
    admission: Admission,
    outbox: Outbox,
    unanswered: Watched<usize>,
}

impl Session {
    async fn read_requests(
        self: &Arc<Self>,
        mut reader: FrameReader,
    ) -> Result<(), conclave_transport::Error> {
        let (lane, priority) = (&self.lane, self.admission.hello.priority);
        loop {
            self.outbox.room().await;
            let ((id, request), payload) = protocol::split(reader.next().await?)?;
            let bytes = match lane.measure(request, &payload) {
                Ok(bytes) => bytes,
                Err(error) => {
                    self.outbox.send(&Reply::Failed(id, error));
                    continue;
                }
            };
            if lane.runtime.buggify("disk: drop a data connection")
                && lane.runtime.random() < u64::MAX / 64
            {
                return Ok(());
            }
            self.unanswered.update(|count| *count += 1);
            let places =
                (bytes.div_ceil(PLACE_BYTES) as u32).clamp(1, lane.settings.depth(priority));
            let places = lane.places[priority as usize].clone().acquire_many_owned(places).await;
            let session = self.clone();
            // A task of its own: a write must be seen to its end even if the connection goes.
            lane.runtime.spawn(async move {
                session.answer(id, request, payload).await;
                drop(places);
            });
        }
    }

    async fn answer(&self, id: RequestId, request: DataRequest, payload: Bytes) {
        let done = |()| Bytes::new();
        let outcome = match request {
            DataRequest::Read { offset, length } => self.read(offset, length).await,
            DataRequest::Write { offset, durable, times } => {
                let data = if times == 1 { payload } else { payload.repeat(times.into()).into() };
                let durability = if durable { Durability::Durable } else { Durability::Volatile };
                self.write(offset, data, durability).await.map(done)
            }
            DataRequest::Zero { offset, length } => self.zero(offset, length).await.map(done),
            DataRequest::Flush => self.flush().await.map(done),
            DataRequest::HoldsData { offset, length } => {
                self.holds_data(offset, length).await.map(|holds| vec![u8::from(holds)].into())
            }
            DataRequest::WrittenSince { offset, length, epoch } => {
                let written = |_| self.lane.written.since(offset..offset + length, epoch);
                let parts = self.admission.enter(Access::Read { bytes: 0 }).map(written);
                parts.map(|parts| codec::encode(&parts).into())
            }
        };
        match outcome {
            Ok(data) => protocol::answer(&self.outbox, id, Ok(data)),
            Err(Stopped::Refused(error)) => self.outbox.send(&Reply::Failed(id, error)),
            Err(Stopped::SessionEnded) => {}
        }
        self.unanswered.update(|count| *count -= 1);
    }

    async fn read(&self, offset: u64, length: u64) -> Result<Bytes, Stopped> {
        let _in_flight = self.admission.enter(Access::Read { bytes: length })?;
        let result = self.lane.device.read(RESERVED_BYTES + offset, length as usize).await;
        self.judge_read(result).await
    }

    async fn write(&self, offset: u64, data: Bytes, durability: Durability) -> Result<(), Stopped> {
        let length = data.len() as u64;
        let in_flight = self.admission.enter(Access::Write { bytes: length })?;
        self.lane.written.note(offset..offset + length, in_flight.epoch);
        if self.lane.runtime.planted(Bug::SlowDevice)
            && (self.admission.hello.priority, data.len()) == (Priority::Background, BLOCK_SIZE)
        {
            self.lane.runtime.sleep(std::time::Duration::from_millis(100)).await;
        }
        let result =
            self.lane.device.write(RESERVED_BYTES + offset, data.clone(), durability).await;
        self.observe_write(offset, length, Some(data));
        if durability == Durability::Volatile || result.is_err() {
            self.lane.gate.note_exposure(&in_flight);
        }
        self.judge_write(result)
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), Stopped> {
        let end = offset + length;
        for start in (offset..end).step_by(ZEROING_STEP_BYTES as usize) {
            let length = ZEROING_STEP_BYTES.min(end - start);
            let in_flight = self.admission.enter(Access::Write { bytes: 0 })?;
            self.lane.written.note(start..start + length, in_flight.epoch);
            let result = self.lane.device.zero(RESERVED_BYTES + start, length).await;
            self.observe_write(start, length, None);
            if result.is_err() {
                self.lane.gate.note_exposure(&in_flight);
            }
            self.judge_write(result)?;
        }
        Ok(())
    }

    async fn flush(&self) -> Result<(), Stopped> {
        let _in_flight = self.admission.enter(Access::Flush)?;
        self.judge(self.lane.gate.flush(&self.lane.device).await, |_| true)
    }

    async fn holds_data(&self, offset: u64, length: u64) -> Result<bool, Stopped> {
        let _in_flight = self.admission.enter(Access::Read { bytes: 0 })?;
        self.judge_read(self.lane.device.holds_data(RESERVED_BYTES + offset, length).await).await
    }

    /// What was read counts only if the device still has this server's contents afterwards.
    async fn judge_read<T>(&self, result: io::Result<T>) -> Result<T, Stopped> {
        if let Err(error) = self.lane.pulse.glance().await {
            self.lane.gate.device_failed(&error, true);
            return Err(Stopped::Refused(Error::Rebooted));
        }
        self.judge(result, |_| false)
    }

    fn judge_write(&self, result: io::Result<()>) -> Result<(), Stopped> {
        self.judge(result, may_have_lost_writes).inspect(|()| self.lane.pulse.due.notify_one())
    }

    /// A success counts only if no other request's failure has ended the boot meanwhile.
    fn judge<T>(&self, result: io::Result<T>, fatal: fn(&io::Error) -> bool) -> Result<T, Stopped> {
        let gate = &self.lane.gate;
        match result {
            Err(error) => Err(Stopped::Refused(gate.device_failed(&error, fatal(&error)))),
            Ok(_) if gate.status().boot != self.admission.hello.boot => {
                Err(Stopped::Refused(Error::Rebooted))
            }
            Ok(value) => Ok(value),
        }
    }

    fn observe_write(&self, offset: u64, length: u64, data: Option<Bytes>) {
        let Hello { disk, member, .. } = self.admission.hello;
        self.lane.runtime.observe(|| Event::Written { disk, member, offset, length, data });
    }

    /// Lets the client tell a deep queue from a dead disk.
    async fn keep_alive(&self) {
        let (lane, interval) = (&self.lane, self.lane.settings.keepalive);
        loop {
            self.unanswered.wait_until(|&count| count > 0).await;
            lane.runtime.sleep(interval).await;
            if self.unanswered.get() > 0 && lane.gate.stalled_for() < interval {
                self.outbox.send(&Reply::Working);
            }
        }
    }
}

/// Running out of space spoils only the write that hit it. After any other error, the operating
/// system may have dropped earlier writes that it had not flushed.
pub(super) fn may_have_lost_writes(error: &io::Error) -> bool {
    !matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
