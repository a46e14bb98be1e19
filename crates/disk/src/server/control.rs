//! The control path: the header, fences and the vote area.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Bug, Device, DeviceTraits, Instant, Runtime};
use conclave_transport::{Connection, Credentials, FrameReader, HANDSHAKE_TIME_MAX, Outbox};
use conclave_types::codec::encode;
use conclave_types::{DiskId, Epoch, Level, Member, NodeId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::Event;
use super::data::may_have_lost_writes;
use super::gate::Gate;
use super::pulse::Pulse;
use super::superblock::{Sentry, State, Superblock, check_member, check_size};
use crate::protocol::{self, ControlRequest, DurableRequest, MemoryRequest, Reply, RequestId};
use crate::{
    Ballot, BootId, Error, FenceRecord, Header, RECORD_BYTES_MAX, Register, SLOT_BYTES_MAX,
    Settings, Slot, Slots, Survey, Vote,
};

/// Beyond this many unanswered durable requests, more are turned away.
const SLOW_REQUESTS_MAX: usize = 1024;

/// For how long a member's heartbeat keeps its slot. A machine that loses power closes no connection.
const SLOT_TENURE: Duration = Duration::from_secs(1);

const PLANTED_BEAT_DELAY: Duration = Duration::from_secs(5);

pub(super) struct ControlPath {
    runtime: Runtime,
    settings: Settings,
    credentials: Credentials,
    gate: Gate,
    /// The device's separate queue.
    device: Device,
    pub traits: DeviceTraits,
    /// Held from reading the state until its successor is durable.
    superblock: tokio::sync::Mutex<Superblock>,
    pub sentry: Sentry,
    memory: Mutex<Memory>,
    slow_requests: Arc<Semaphore>,
}

struct Memory {
    /// What is durable.
    state: Arc<State>,
    /// The newest record whose fence is complete. It lags `state` while writes drain.
    fenced: Option<FenceRecord>,
    /// It lags because a flush failed, and whoever sent the record may never try again.
    has_failed_fence: bool,
    beats: BTreeMap<NodeId, Beat>,
    /// When the write of the superblock that is under way began.
    storing_since: Option<Instant>,
}

struct Beat {
    member: Member,
    payload: Bytes,
    arrived: Instant,
    connected: Arc<AtomicBool>,
}

impl ControlPath {
    pub fn new(
        runtime: Runtime,
        settings: Settings,
        credentials: Credentials,
        gate: Gate,
        device: Device,
        superblock: Superblock,
        state: State,
    ) -> Self {
        let memory = Memory {
            fenced: state.record.clone(),
            has_failed_fence: false,
            state: Arc::new(state),
            beats: BTreeMap::new(),
            storing_since: None,
        };
        Self {
            runtime,
            settings,
            credentials,
            gate,
            traits: device.traits(),
            device,
            sentry: superblock.sentry(),
            superblock: tokio::sync::Mutex::new(superblock),
            memory: Mutex::new(memory),
            slow_requests: Arc::new(Semaphore::new(SLOW_REQUESTS_MAX)),
        }
    }

    pub async fn serve(
        self: Arc<Self>,
        connection: Connection,
    ) -> Result<(), conclave_transport::Error> {
        let (outbox, connected) = (Outbox::default(), Arc::new(AtomicBool::new(true)));
        let result = tokio::select! {
            biased;
            result = self.read_requests(connection.reader, &outbox, &connected) => result,
            result = outbox.run(connection.writer) => result,
        };
        connected.store(false, Ordering::Relaxed);
        outbox.close();
        result
    }

    async fn read_requests(
        self: &Arc<Self>,
        mut reader: FrameReader,
        outbox: &Outbox,
        connected: &Arc<AtomicBool>,
    ) -> Result<(), conclave_transport::Error> {
        let expected = self.runtime.timeout(HANDSHAKE_TIME_MAX, reader.receive()).await;
        let expected: DiskId = expected.map_err(io::Error::from)??;
        let found = self.header().disk;
        loop {
            outbox.room().await;
            let (id, request) = reader.receive().await?;
            while self.runtime.planted(Bug("NoHeartbeatLane"))
                && self.header().counters.in_flight > 0
            {
                self.runtime.sleep(self.settings.keepalive).await;
            }
            match request {
                _ if expected != found => {
                    outbox.send(&Reply::Failed(id, Error::WrongDisk { expected, found }));
                }
                ControlRequest::Memory(request @ MemoryRequest::Beat { .. })
                    if self.runtime.planted(Bug("LateHeartbeats")) =>
                {
                    let (path, connected) = (self.clone(), connected.clone());
                    self.answer_later(outbox, id, async move {
                        path.runtime.sleep(PLANTED_BEAT_DELAY).await;
                        path.answer_from_memory(request, &connected)
                    });
                }
                ControlRequest::Memory(request) => {
                    protocol::answer(outbox, id, self.answer_from_memory(request, connected));
                }
                ControlRequest::Durable(boot, request) => {
                    self.answer_later(outbox, id, self.clone().answer_durably(boot, request));
                }
            }
        }
    }

    /// Runs `answer` as a task of its own: a change must be seen through if the connection goes.
    fn answer_later(
        &self,
        outbox: &Outbox,
        id: RequestId,
        answer: impl Future<Output = Result<Vec<u8>, Error>> + Send + 'static,
    ) {
        let Ok(place) = self.slow_requests.clone().try_acquire_owned() else {
            return outbox.send(&Reply::Failed(id, Error::Overloaded));
        };
        let outbox = outbox.clone();
        self.runtime.spawn(async move {
            protocol::answer(&outbox, id, answer.await);
            drop(place);
        });
    }

    fn answer_from_memory(
        &self,
        request: MemoryRequest,
        connected: &Arc<AtomicBool>,
    ) -> Result<Vec<u8>, Error> {
        Ok(match request {
            MemoryRequest::Header => encode(&self.header()),
            MemoryRequest::Survey => encode(&self.survey()),
            MemoryRequest::Beat { member, payload, bytes_wanted } => {
                let mut answer = self.beat(member, payload, connected)?;
                answer.slots.iter_mut().for_each(|slot| slot.payload.truncate(bytes_wanted));
                encode(&answer)
            }
            MemoryRequest::Confirm { member } => {
                // A client waits for this in each of its statements.
                self.runtime.hurry();
                encode(&self.gate.confirm(member))
            }
            MemoryRequest::TimeOfDay => {
                let since_1970 = self.runtime.wall_clock().duration_since(std::time::UNIX_EPOCH);
                encode(&(since_1970.unwrap_or_default().as_micros() as u64))
            }
        })
    }

    async fn answer_durably(
        self: Arc<Self>,
        boot: BootId,
        request: DurableRequest,
    ) -> Result<Vec<u8>, Error> {
        match request {
            DurableRequest::Fence { record, open } => {
                self.fence(boot, record).await?;
                if open {
                    self.gate.open(boot)?;
                }
                Ok(encode(&self.header()))
            }
            DurableRequest::Prepare { ballot, base } => {
                self.vote(boot, Register::prepare, ballot, base).await.map(|vote| encode(&vote))
            }
            DurableRequest::Accept { ballot, value } => {
                self.vote(boot, Register::accept, ballot, value).await.map(|vote| encode(&vote))
            }
            DurableRequest::AdvanceStamp => {
                let advance = |state: &mut State| {
                    state.stamp.count += 1;
                    Ok(())
                };
                self.change(boot, advance).await.map(|()| encode(&self.header()))
            }
            DurableRequest::RaiseStamps { stamp, recorded } => {
                let raise = |state: &mut State| {
                    state.stamp = stamp.max(state.stamp);
                    state.recorded = recorded.max(state.recorded);
                    Ok(())
                };
                self.change(boot, raise).await?;
                Ok(encode(&self.header()))
            }
        }
    }

    pub fn header(&self) -> Header {
        self.header_of(&self.memory.lock())
    }

    fn header_of(&self, memory: &Memory) -> Header {
        let (label, status) = (memory.state.label, self.gate.status());
        let storing_for = memory.storing_since.map(|since| self.runtime.now() - since);
        Header {
            disk: label.disk,
            volume: label.volume,
            boot: status.boot,
            open: status.open,
            capacity: label.capacity,
            epoch: memory.fenced.as_ref().map(|record| record.epoch),
            stamp: memory.state.stamp,
            recorded: memory.state.recorded,
            refused_writes: status.refused_writes,
            stalled_for: self.gate.stalled_for().max(storing_for.unwrap_or_default()),
            sector_bytes: self.traits.sector_bytes,
            uses_io_uring: self.traits.engine == "io_uring",
            newest_level: self.credentials.newest_level(),
            counters: status.counters,
        }
    }

    fn slots_of(&self, memory: &Memory) -> Vec<Slot> {
        let now = self.runtime.now();
        let slot = |beat: &Beat| Slot {
            member: beat.member,
            payload: beat.payload.clone(),
            age: now - beat.arrived,
            connected: beat.connected.load(Ordering::Relaxed),
        };
        memory.beats.values().map(slot).collect()
    }

    fn survey(&self) -> Survey {
        let memory = self.memory.lock();
        Survey {
            header: self.header_of(&memory),
            record: memory.fenced.clone(),
            register: memory.state.register.clone(),
            legacy_notes: memory.state.tail.clone(),
            slots: self.slots_of(&memory),
        }
    }

    fn beat(
        &self,
        member: Member,
        payload: Bytes,
        connected: &Arc<AtomicBool>,
    ) -> Result<Slots, Error> {
        check_member(member)?;
        check_size("a heartbeat", &payload, SLOT_BYTES_MAX)?;
        let mut memory = self.memory.lock();
        let is_taken = memory.beats.get(&member.node).is_some_and(|it| self.outranks(it, member));
        if !is_taken && !self.gate.is_revoked(member) {
            let (arrived, connected) = (self.runtime.now(), connected.clone());
            memory.beats.insert(member.node, Beat { member, payload, arrived, connected });
        }
        Ok(Slots { header: self.header_of(&memory), slots: self.slots_of(&memory) })
    }

    /// Whether `holder` keeps its slot against another life of its node. A member comes before a life
    /// that only asks to be one: that may be a second copy of it, or be left from an earlier format.
    fn outranks(&self, holder: &Beat, challenger: Member) -> bool {
        let is_member = |life| self.gate.confirm(life).admitted;
        let is_beating = self.runtime.now() - holder.arrived < SLOT_TENURE;
        holder.connected.load(Ordering::Relaxed)
            && !is_member(challenger)
            && (holder.member > challenger || is_member(holder.member) && is_beating)
    }

    async fn fence(&self, boot: BootId, record: FenceRecord) -> Result<(), Error> {
        let level = Level::of_record(&record.payload).unwrap_or_default();
        self.credentials.follow(level).map_err(|error| Error::Invalid(error.to_string()))?;
        let install = |state: &mut State| {
            let before = state.record.as_ref().and_then(|it| Level::of_record(&it.payload));
            state.install(record)?;
            if before > Some(level) {
                self.credentials.go_back_to(level);
            }
            Ok(())
        };
        let installed = self.change(boot, install).await;
        if !matches!(installed, Ok(()) | Err(Error::Superseded { .. })) {
            return installed;
        }
        self.finish_fence().await?;
        installed
    }

    async fn finish_fence(&self) -> Result<(), Error> {
        // Read before the drain: whoever this record drops has been shut out by now.
        let held = self.memory.lock().state.record.clone().expect("a record was installed");
        self.gate.drain_revoked().await;
        let flushed = self.flush_for_fence().await;
        let mut memory = self.memory.lock();
        memory.has_failed_fence = flushed.is_err();
        flushed?;
        if memory.fenced.as_ref().is_none_or(|fenced| fenced.epoch < held.epoch) {
            let disk = memory.state.label.disk;
            tracing::info!(epoch = %held.epoch, members = held.members.len(), "fenced");
            self.runtime.observe(|| Event::Fenced { disk, record: held.clone() });
            memory.fenced = Some(held);
        }
        Ok(())
    }

    /// Whoever tidies up after the fenced takes what it reads for durable (invariant 8).
    async fn flush_for_fence(&self) -> Result<(), Error> {
        if !self.gate.is_exposed() {
            return Ok(());
        }
        self.runtime.probe("disk: a fence flushed the device");
        let flushed = self.gate.flush(&self.device).await;
        flushed.map_err(|error| self.gate.device_failed(&error, true))
    }

    async fn vote(
        &self,
        boot: BootId,
        rule: fn(&mut Register, Option<Epoch>, Ballot, Bytes) -> bool,
        ballot: Ballot,
        bytes: Bytes,
    ) -> Result<Vote, Error> {
        check_size("a ballot", &bytes, RECORD_BYTES_MAX)?;
        let cast = |state: &mut State| {
            let fenced = state.epoch();
            Ok((rule(&mut state.register, fenced, ballot, bytes), state.register.clone()))
        };
        let (granted, register) = self.change(boot, cast).await?;
        // A ballot that is refused for a record must be able to learn it, which needs its fence complete.
        if !granted && self.memory.lock().has_failed_fence {
            self.runtime.probe("disk: a ballot finished a fence");
            self.finish_fence().await?;
        }
        Ok(Vote { header: self.header(), granted, register })
    }

    /// Keeps the pulse, and closes the disk if its contents are replaced while nobody reads them.
    pub async fn watch_contents(self: Arc<Self>, pulse: Arc<Pulse>) {
        let period = self.settings.contents_check;
        loop {
            let is_due = self.runtime.timeout(period, pulse.due.notified()).await.is_ok();
            if let Err(error) = pulse.check().await {
                self.gate.device_failed(&error, true);
                return;
            }
            if is_due {
                if let Some(error) = pulse.beat().await.err().filter(may_have_lost_writes) {
                    self.gate.device_failed(&error, true);
                }
                self.runtime.sleep(period).await;
            }
        }
    }

    /// Applies `change` to the state, and returns once the result is durable.
    async fn change<T>(
        &self,
        boot: BootId,
        change: impl FnOnce(&mut State) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut superblock = self.superblock.lock().await;
        if self.gate.status().boot != boot || self.sentry.replaced.get() {
            return Err(Error::Rebooted);
        }
        let before = self.memory.lock().state.clone();
        let mut after = State::clone(&before);
        let result = change(&mut after)?;
        if after == *before {
            return Ok(result);
        }
        // Revoking need not wait for the device, and starts the drain sooner. Admitting must wait.
        self.gate.revoke(&after);
        self.memory.lock().storing_since = Some(self.runtime.now());
        let stored = superblock.store(&after).await;
        let mut memory = self.memory.lock();
        memory.storing_since = None;
        stored.map_err(|error| self.gate.device_failed(&error, true))?;
        self.gate.admit(&after);
        memory.state = Arc::new(after);
        Ok(result)
    }
}
