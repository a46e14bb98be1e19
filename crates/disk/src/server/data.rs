//! The data path.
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
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;

use super::control::ControlPath;
use super::doublewrite::Doublewrite;
use super::gate::{Access, Gate, GatePass, InFlight, Stopped};
use super::pulse::Pulse;
use super::superblock::Label;
use super::written::Written;
use super::{Event, RESERVED_BYTES};
use crate::batch::Batch;
use crate::protocol::{self, DataRequest, Hello, Opening, Reply, RequestId};
use crate::{Error, Priority, Settings, TRANSFER_MAX, WHOLE_BATCH_BLOCKS};

/// A request takes one place in the device's queue for every this many bytes.
const PLACE_BYTES: u64 = 128 << 10;

/// Zeroing passes the gate again after this much, so that a fence need not wait for all of it.
const ZEROING_STEP_BYTES: u64 = 64 << 20;

/// The most that is asked at once where it was written, which keeps the answer small.
const QUESTION_BYTES_MAX: u64 = 1 << 30;

pub(super) struct DataPath {
    runtime: Runtime,
    settings: Settings,
    label: Label,
    device: Device,
    doublewrite: Doublewrite,
    gate: Gate,
    pulse: Arc<Pulse>,
    written: Written,
    /// Trials take turns, and so leave the other slots of the doublewrite to the members.
    trial: tokio::sync::Mutex<()>,
    /// The free places in the device's queue, for each priority.
    places: [Arc<Semaphore>; Priority::ALL.len()],
}

impl DataPath {
    pub fn new(
        runtime: Runtime,
        settings: Settings,
        label: Label,
        device: Device,
        doublewrite: Doublewrite,
        gate: Gate,
        pulse: Arc<Pulse>,
    ) -> Self {
        let places = Priority::ALL.map(|it| Arc::new(Semaphore::new(settings.depth(it) as usize)));
        let (written, trial) = Default::default();
        Self { runtime, settings, label, device, doublewrite, gate, pulse, written, trial, places }
    }

    pub async fn serve(
        self: Arc<Self>,
        mut connection: Connection,
        control: Arc<ControlPath>,
    ) -> Result<(), conclave_transport::Error> {
        let opening = self.runtime.timeout(HANDSHAKE_TIME_MAX, connection.reader.receive());
        let hello = match opening.await.map_err(io::Error::from)?? {
            Opening::Session(hello) => hello,
            Opening::Probe(disk) if disk == self.label.disk => match connection.echo().await? {},
            Opening::Trial(disk) if disk == self.label.disk => {
                return self.try_writes(connection).await;
            }
            Opening::Probe(_) | Opening::Trial(_) => return Ok(()),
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
            path: self,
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

    /// It takes no membership, since it touches no block. It hangs up on an error.
    async fn try_writes(
        &self,
        mut connection: Connection,
    ) -> Result<(), conclave_transport::Error> {
        loop {
            connection.reader.receive::<()>().await?;
            let turn = self.runtime.timeout(HANDSHAKE_TIME_MAX, self.trial.lock()).await;
            let turn = turn.map_err(io::Error::from)?;
            self.pulse.glance().await.inspect_err(|it| drop(self.gate.device_failed(it, true)))?;
            if let Some(error) =
                self.doublewrite.scribble().await.err().filter(may_have_lost_writes)
            {
                self.gate.device_failed(&error, true);
                return Err(error.into());
            }
            drop(turn);
            connection.writer.send(&()).await?;
        }
    }

    fn check_range(&self, offset: u64, length: u64) -> Result<(), Error> {
        let (block, capacity) = (BLOCK_SIZE as u64, self.label.capacity);
        let aligned = offset.is_multiple_of(block) && length.is_multiple_of(block);
        if aligned && offset.checked_add(length).is_some_and(|end| end <= capacity) {
            return Ok(());
        }
        Err(Error::OutOfRange { offset, length, capacity })
    }

    fn check_batch(&self, payload: &Bytes) -> Result<Batch, Error> {
        let batch = Batch::decode(payload.clone())
            .filter(|batch| batch.offsets().len() * BLOCK_SIZE <= TRANSFER_MAX)
            .ok_or_else(|| Error::Invalid("a batch is malformed, or too large".into()))?;
        batch.offsets().iter().try_for_each(|it| self.check_range(*it, BLOCK_SIZE as u64))?;
        Ok(batch)
    }

    /// How many of a batch's writes go to the device at once. Two batches can overlap their flushes.
    fn width(&self, batch: &Batch, priority: Priority) -> usize {
        batch.offsets().len().clamp(1, self.settings.depth(priority).div_ceil(2) as usize)
    }

    /// Checks a request, and says how many places it would fill in the device's queue.
    fn measure(
        &self,
        request: DataRequest,
        payload: &Bytes,
        priority: Priority,
    ) -> Result<u64, Error> {
        let (offset, length) = match request {
            DataRequest::WriteWhole => {
                return self.check_batch(payload).map(|batch| self.width(&batch, priority) as u64);
            }
            DataRequest::Read { offset, length } | DataRequest::ReadHeads { offset, length } => {
                (offset, length)
            }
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
        self.check_range(offset, length).map(|()| length.div_ceil(PLACE_BYTES))
    }
}

struct Session {
    path: Arc<DataPath>,
    admission: GatePass,
    outbox: Outbox,
    unanswered: Watched<usize>,
}

impl Session {
    async fn read_requests(
        self: &Arc<Self>,
        mut reader: FrameReader,
    ) -> Result<(), conclave_transport::Error> {
        let (path, priority) = (&self.path, self.admission.hello.priority);
        loop {
            self.outbox.room().await;
            let ((id, request), payload) = protocol::split(reader.next().await?)?;
            let places = match path.measure(request, &payload, priority) {
                Ok(places) => (places as u32).clamp(1, path.settings.depth(priority)),
                Err(error) => {
                    self.outbox.send(&Reply::Failed(id, error));
                    continue;
                }
            };
            if path.runtime.buggify("disk: drop a data connection")
                && path.runtime.random() < u64::MAX / 64
            {
                return Ok(());
            }
            self.unanswered.update(|count| *count += 1);
            let places = path.places[priority as usize].clone().acquire_many_owned(places).await;
            let session = self.clone();
            // A task of its own: a write must be seen to its end even if the connection goes.
            path.runtime.spawn(async move {
                session.answer(id, request, payload).await;
                drop(places);
            });
        }
    }

    async fn answer(&self, id: RequestId, request: DataRequest, payload: Bytes) {
        let done = |()| Bytes::new();
        let outcome = match request {
            DataRequest::Read { offset, length } => self.read(offset, length).await,
            DataRequest::ReadHeads { offset, length } => {
                self.read(offset, length).await.map(|data| crate::heads_of(&data))
            }
            DataRequest::Write { offset, durable, times } => {
                let data = if times == 1 { payload } else { payload.repeat(times.into()).into() };
                let durability = if durable { Durability::Durable } else { Durability::Volatile };
                self.write(offset, data, durability).await.map(done)
            }
            DataRequest::WriteWhole => Box::pin(self.write_whole(&payload)).await.map(done),
            DataRequest::Zero { offset, length } => self.zero(offset, length).await.map(done),
            DataRequest::Flush => self.flush().await.map(done),
            DataRequest::HoldsData { offset, length } => {
                self.holds_data(offset, length).await.map(|holds| vec![u8::from(holds)].into())
            }
            DataRequest::WrittenSince { offset, length, epoch } => {
                let written = |_| self.path.written.since(offset..offset + length, epoch);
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
        let unplaced = self.path.doublewrite.unplaced(&(offset..offset + length));
        let result = self.path.device.read(RESERVED_BYTES + offset, length as usize).await;
        let data = self.judge_read(result).await?;
        self.admission.require_member()?;
        if unplaced.is_empty() {
            return Ok(data);
        }
        let mut data = Vec::from(data);
        for (place, block) in unplaced {
            data[(place - offset) as usize..][..BLOCK_SIZE].copy_from_slice(&block);
        }
        Ok(data.into())
    }

    async fn write(&self, offset: u64, data: Bytes, durability: Durability) -> Result<(), Stopped> {
        let length = data.len() as u64;
        let in_flight = self.admission.enter(Access::Write { bytes: length })?;
        let mut result = self.path.doublewrite.make_way(&(offset..offset + length)).await;
        if result.is_ok() {
            result = self.write_in_place(&in_flight, offset, data, durability).await;
        }
        self.judge_write(result)
    }

    async fn write_in_place(
        &self,
        in_flight: &InFlight,
        offset: u64,
        data: Bytes,
        durability: Durability,
    ) -> io::Result<()> {
        let length = data.len() as u64;
        self.path.written.note(offset..offset + length, in_flight.epoch);
        if self.path.runtime.planted(Bug("SlowDevice"))
            && (self.admission.hello.priority, data.len()) == (Priority::Background, BLOCK_SIZE)
        {
            self.path.runtime.sleep(std::time::Duration::from_millis(100)).await;
        }
        let result =
            self.path.device.write(RESERVED_BYTES + offset, data.clone(), durability).await;
        self.observe_write(offset, length, Some(data));
        if durability == Durability::Volatile || result.is_err() {
            self.path.gate.note_exposure(in_flight);
        }
        result
    }

    /// Each part passes the gate by itself, so that a fence need not wait for all of them.
    async fn write_whole(&self, payload: &Bytes) -> Result<(), Stopped> {
        let whole = self.path.check_batch(payload).map_err(Stopped::Refused)?;
        for batch in whole.divided(WHOLE_BATCH_BLOCKS) {
            let slot = self.path.doublewrite.take_slot(&batch).await;
            let extra = slot.as_ref().map_or(0, |slot| slot.extra_bytes());
            let bytes = (batch.offsets().len() * BLOCK_SIZE + extra) as u64;
            let in_flight = self.admission.enter(Access::Write { bytes })?;
            let in_place = self.write_batch_in_place(&in_flight, &batch);
            self.judge_write(match slot {
                Some(slot) => slot.cover(in_place).await,
                None => in_place.await,
            })?;
        }
        Ok(())
    }

    /// Every write is seen to its end, even after an error.
    async fn write_batch_in_place(&self, in_flight: &InFlight, batch: &Batch) -> io::Result<()> {
        let (path, width) = (&self.path, self.path.width(batch, self.admission.hello.priority));
        let write = |(offset, data)| {
            in_flight.note_progress();
            self.write_in_place(in_flight, offset, data, Durability::Volatile)
        };
        let writes = stream::iter(batch.runs()).map(write).buffer_unordered(width);
        let results: Vec<_> = writes.collect().await;
        if let Some(worst) =
            results.into_iter().filter_map(Result::err).max_by_key(may_have_lost_writes)
        {
            return Err(worst);
        }
        in_flight.note_progress();
        // A flush that fails may have lost writes, even if it lacked only space.
        path.gate.flush(&path.device).await.map_err(io::Error::other)?;
        in_flight.note_progress();
        // So may another request's, and the record is then still needed.
        match path.gate.status().boot == self.admission.hello.boot {
            true => Ok(()),
            false => Err(io::Error::other("another request's failure may have undone a write")),
        }
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), Stopped> {
        let end = offset + length;
        for start in (offset..end).step_by(ZEROING_STEP_BYTES as usize) {
            let length = ZEROING_STEP_BYTES.min(end - start);
            let in_flight = self.admission.enter(Access::Write { bytes: 0 })?;
            self.path.written.note(start..start + length, in_flight.epoch);
            let mut result = self.path.doublewrite.make_way(&(start..start + length)).await;
            if result.is_ok() {
                result = self.path.device.zero(RESERVED_BYTES + start, length).await;
            }
            self.observe_write(start, length, None);
            if result.is_err() {
                self.path.gate.note_exposure(&in_flight);
            }
            self.judge_write(result)?;
        }
        Ok(())
    }

    async fn flush(&self) -> Result<(), Stopped> {
        let _in_flight = self.admission.enter(Access::Flush)?;
        // Whoever flushes relies on what it has read, so no start may change that.
        self.judge(Box::pin(self.path.doublewrite.finish_all()).await, may_have_lost_writes)?;
        self.judge(self.path.gate.flush(&self.path.device).await, |_| true)
    }

    async fn holds_data(&self, offset: u64, length: u64) -> Result<bool, Stopped> {
        let _in_flight = self.admission.enter(Access::Read { bytes: 0 })?;
        let is_unplaced = !self.path.doublewrite.unplaced(&(offset..offset + length)).is_empty();
        let result = self.path.device.holds_data(RESERVED_BYTES + offset, length).await;
        Ok(self.judge_read(result).await? || is_unplaced)
    }

    /// What was read counts only if the device still has this server's contents afterwards.
    async fn judge_read<T>(&self, result: io::Result<T>) -> Result<T, Stopped> {
        if let Err(error) = self.path.pulse.glance().await {
            self.path.gate.device_failed(&error, true);
            return Err(Stopped::Refused(Error::Rebooted));
        }
        self.judge(result, |_| false)
    }

    fn judge_write(&self, result: io::Result<()>) -> Result<(), Stopped> {
        self.judge(result, may_have_lost_writes).inspect(|()| self.path.pulse.due.notify_one())
    }

    /// A success counts only if no other request's failure has ended the boot meanwhile.
    fn judge<T>(&self, result: io::Result<T>, fatal: fn(&io::Error) -> bool) -> Result<T, Stopped> {
        let gate = &self.path.gate;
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
        self.path.runtime.observe(|| Event::Written { disk, member, offset, length, data });
    }

    /// Lets the client tell a deep queue from a dead disk.
    async fn keep_alive(&self) {
        let (path, interval) = (&self.path, self.path.settings.keepalive);
        loop {
            self.unanswered.wait_until(|&count| count > 0).await;
            path.runtime.sleep(interval).await;
            if self.unanswered.get() > 0 && path.gate.stalled_for() < interval {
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
