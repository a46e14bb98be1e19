//! Simulated block devices. An operation takes effect at the moment it finishes.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{BlockDevice, Device, DeviceFuture, Durability, Instant};
use conclave_types::BLOCK_SIZE;
use futures::TryFutureExt;
use rand::Rng;
use tokio::sync::oneshot;

use crate::World;
use crate::host::SimulatedHost;
use crate::medium::{Medium, Snapshot, blocks_of};
use crate::state::{Event, State};

/// How long a device's operations take.
#[derive(Clone, Debug)]
pub struct DeviceSpeed {
    /// The time for which each operation has the device to itself, so that others queue behind it.
    pub service: Duration,
    /// The further time that each takes, side by side with the others.
    pub latency: Range<Duration>,
}

impl Default for DeviceSpeed {
    fn default() -> Self {
        Self {
            service: Duration::from_micros(10),
            latency: Duration::from_micros(50)..Duration::from_millis(1),
        }
    }
}

/// A way for a device to go wrong. A write that fails may land some of its blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeviceFailure {
    /// Writes fail for lack of space, as in a sparse file on a full file system.
    Full,
    /// The same, but blocks that hold data can still be overwritten.
    NoNewBlocks,
    /// Reads fail.
    Reads,
    /// Writes, zeroing and flushes fail. A failed flush may lose what it should have stored.
    Writes,
    /// Everything fails.
    Everything,
    /// Nothing finishes until the device is repaired.
    Frozen,
}

/// The event that checkers get, through [`World::observe`], when blocks of a write land.
#[derive(Clone, Debug)]
pub struct BlocksWritten {
    pub path: Arc<Path>,
    pub offset: u64,
    pub data: Bytes,
    pub durability: Durability,
}

enum Action {
    Read(Range<u64>),
    Write { offset: u64, data: Bytes, durability: Durability },
    Zero(Range<u64>),
    Flush,
}

struct Operation {
    action: Action,
    reply: oneshot::Sender<io::Result<Bytes>>,
}

pub(crate) struct DeviceState {
    path: Arc<Path>,
    /// `None` until a process creates it.
    size: Option<u64>,
    medium: Medium,
    /// The process that opened it last, whose machine it is in.
    process: usize,
    /// The serial number of the handle that has it open.
    opening: Option<u64>,
    operations: BTreeMap<u64, Operation>,
    /// Operations that would have finished had it not been frozen.
    overdue: Vec<u64>,
    /// For the main queue, and for the separate one.
    busy_until: [Instant; 2],
    speed: Option<DeviceSpeed>,
    /// See [`Drive::set_zeroing_rate`].
    zeroing_rate: Option<u64>,
    /// See [`Drive::limit_writes`], and when the writes so far will have had their time.
    write_rate: Option<(u64, Instant)>,
    failure: Option<DeviceFailure>,
    /// See [`Drive::hold_question`].
    held_question: Option<(u64, oneshot::Receiver<()>)>,
}

impl State {
    fn device_at(&mut self, path: &Path) -> usize {
        self.devices.iter().position(|device| &*device.path == path).unwrap_or_else(|| {
            self.devices.push(DeviceState {
                path: path.into(),
                size: None,
                held_question: None,
                medium: Medium::default(),
                process: 0,
                opening: None,
                operations: BTreeMap::new(),
                overdue: Vec::new(),
                busy_until: Default::default(),
                speed: None,
                zeroing_rate: None,
                write_rate: None,
                failure: None,
            });
            self.devices.len() - 1
        })
    }

    fn submit(&mut self, index: usize, queue: usize, operation: Operation) {
        let serial = self.serial();
        let device = &mut self.devices[index];
        let mut speed = device.speed.as_ref().unwrap_or(&self.settings.device).clone();
        if let (Action::Zero(blocks), Some(rate)) = (&operation.action, device.zeroing_rate) {
            let bytes = (blocks.end - blocks.start) * BLOCK_SIZE as u64;
            speed.service += Duration::from_secs_f64(bytes as f64 / rate as f64);
        }
        let mut earliest = self.now;
        if let (Action::Write { data, .. }, Some((rate, free_at))) =
            (&operation.action, &mut device.write_rate)
        {
            *free_at =
                self.now.max(*free_at) + Duration::from_secs_f64(data.len() as f64 / *rate as f64);
            earliest = *free_at;
        }
        device.operations.insert(serial, operation);
        device.busy_until[queue] = device.busy_until[queue].max(self.now) + speed.service;
        let time = device.busy_until[queue].max(earliest) + self.draw(speed.latency);
        self.schedule(time, Event::Completion { device: index, operation: serial });
    }

    pub(crate) fn complete(&mut self, index: usize, serial: u64) {
        let device = &mut self.devices[index];
        if device.failure == Some(DeviceFailure::Frozen) {
            return device.overdue.push(serial);
        }
        let Some(Operation { action, reply }) = device.operations.remove(&serial) else { return };
        let error = match (device.failure, &action) {
            (Some(DeviceFailure::Full), Action::Write { .. }) => {
                Some(ErrorKind::StorageFull.into())
            }
            (Some(DeviceFailure::NoNewBlocks), Action::Write { offset, data, .. }) => {
                let mut blocks = blocks_of(*offset, data.len() as u64);
                let needs_room = blocks.any(|it| device.medium.used(it..it + 1).next().is_none());
                needs_room.then(|| ErrorKind::StorageFull.into())
            }
            (_, Action::Read(blocks))
                if device.medium.bad_sectors.range(blocks.clone()).next().is_some() =>
            {
                Some(io::Error::other("simulated bad sector"))
            }
            (Some(DeviceFailure::Writes), Action::Read(_)) => None,
            (Some(DeviceFailure::Reads), Action::Read(_))
            | (Some(DeviceFailure::Writes | DeviceFailure::Everything), _) => {
                Some(io::Error::other("simulated input/output error"))
            }
            _ => None,
        };
        let result = match error {
            None => Ok(self.carry_out(index, serial, action)),
            Some(error) => {
                if matches!(action, Action::Flush) {
                    device.medium.lose_power(&mut self.random, &mut self.tears);
                }
                self.carry_out_in_part(index, action);
                Err(error)
            }
        };
        // The caller is free to have stopped waiting.
        let _ = reply.send(result);
    }

    fn carry_out(&mut self, index: usize, serial: u64, action: Action) -> Bytes {
        let medium = &mut self.devices[index].medium;
        match action {
            Action::Read(blocks) => return medium.read(blocks),
            Action::Write { offset, data, durability } => {
                self.land(index, offset, data, durability)
            }
            Action::Zero(blocks) => medium.zero(blocks, || true),
            Action::Flush => medium.flush(serial),
        }
        Bytes::new()
    }

    /// Tears an operation: none, some or all of its blocks land, and some of those only in part.
    fn carry_out_in_part(&mut self, index: usize, action: Action) {
        let share = [0.0, 0.5, 0.9, 1.0][self.random.random_range(0..4)];
        match action {
            Action::Write { offset, data, .. } => {
                for start in (0..data.len()).step_by(BLOCK_SIZE) {
                    if self.chance(share) {
                        let block = data.slice(start..start + BLOCK_SIZE);

                        let number = (offset + start as u64) / BLOCK_SIZE as u64;
                        let block = self.devices[index].medium.tear(number, block, &mut self.tears);
                        self.land(index, offset + start as u64, block, Durability::Volatile);
                    }
                }
            }
            Action::Zero(blocks) => {
                self.devices[index].medium.zero(blocks, || self.random.random_bool(share))
            }
            Action::Read(_) | Action::Flush => {}
        }
    }

    fn land(&mut self, index: usize, offset: u64, data: Bytes, durability: Durability) {
        let serial = self.serial();
        self.witness(&data);
        let device = &mut self.devices[index];
        for (number, block) in blocks_of(offset, data.len() as u64).zip(data.chunks(BLOCK_SIZE)) {
            match durability {
                Durability::Volatile => device.medium.cache(number, serial, block),
                Durability::Durable => device.medium.store(number, block),
            }
        }
        self.landed.push((
            device.process,
            BlocksWritten { path: device.path.clone(), offset, data, durability },
        ));
    }

    pub(crate) fn close_devices_of(&mut self, process: usize) {
        for index in 0..self.devices.len() {
            if self.devices[index].process == process {
                self.devices[index].opening = None;
                for (_, operation) in std::mem::take(&mut self.devices[index].operations) {
                    self.carry_out_in_part(index, operation.action);
                }
            }
        }
    }

    pub(crate) fn lose_cached_writes_of(&mut self, process: usize) {
        for device in self.devices.iter_mut().filter(|device| device.process == process) {
            device.medium.lose_power(&mut self.random, &mut self.tears);
        }
    }

    /// Puts a device back to its usual speed, and ends its failure.
    pub(crate) fn repair_device(&mut self, index: usize) {
        (self.devices[index].speed, self.devices[index].write_rate) = (None, None);
        self.set_device_failure(index, None);
    }

    fn set_device_failure(&mut self, index: usize, failure: Option<DeviceFailure>) {
        self.devices[index].failure = failure;
        for operation in std::mem::take(&mut self.devices[index].overdue) {
            let time = self.now + self.draw(self.settings.device.latency.clone());
            self.schedule(time, Event::Completion { device: index, operation });
        }
    }
}

pub(crate) fn open(
    host: &SimulatedHost,
    path: &Path,
    create_size: Option<u64>,
) -> io::Result<Device> {
    let mut state = host.world.lock();
    let (index, opening, alive) =
        (state.device_at(path), state.serial(), state.is_alive(host.life));
    let device = &mut state.devices[index];
    if !alive || device.opening.is_some() || !device.operations.is_empty() {
        return Err(io::Error::new(ErrorKind::WouldBlock, format!("{} is in use", path.display())));
    }
    let size = device.size.or(create_size).ok_or(ErrorKind::NotFound)?;
    (device.size, device.process, device.opening) = (Some(size), host.life.process, Some(opening));
    let opening = Arc::new(Opening { world: host.world.clone(), index, serial: opening });
    Ok(Arc::new(OpenDevice { opening, size, queue: 0 }))
}

/// A process's exclusive hold on a device.
struct Opening {
    world: World,
    index: usize,
    serial: u64,
}

impl Drop for Opening {
    fn drop(&mut self) {
        self.world.lock().devices[self.index].opening.take_if(|serial| *serial == self.serial);
    }
}

struct OpenDevice {
    opening: Arc<Opening>,
    size: u64,
    queue: usize,
}

impl OpenDevice {
    fn start(
        &self,
        offset: u64,
        length: u64,
        action: impl FnOnce(Range<u64>) -> Action,
    ) -> DeviceFuture<Bytes> {
        if let Err(error) = self.check_range(offset, length) {
            return Box::pin(async { Err(error) });
        }
        let (reply, answer) = oneshot::channel();
        let Opening { world, index, serial } = &*self.opening;
        let mut state = world.lock();
        if state.devices[*index].opening == Some(*serial) {
            state.submit(
                *index,
                self.queue,
                Operation { action: action(blocks_of(offset, length)), reply },
            );
        }
        Box::pin(async { answer.await.map_err(|_| io::Error::other("the process was killed"))? })
    }
}

impl BlockDevice for OpenDevice {
    fn size(&self) -> u64 {
        self.size
    }

    fn read(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        self.start(offset, length as u64, Action::Read)
    }

    fn glance(&self, offset: u64, length: usize) -> DeviceFuture<Bytes> {
        let state = self.opening.world.lock();
        let medium = &state.devices[self.opening.index].medium;
        let checked = self.check_range(offset, length as u64);
        let answer = checked.map(|()| medium.read(blocks_of(offset, length as u64)));
        Box::pin(async { answer })
    }

    fn write(&self, offset: u64, data: Bytes, durability: Durability) -> DeviceFuture<()> {
        Box::pin(
            self.start(offset, data.len() as u64, |_| Action::Write { offset, data, durability })
                .map_ok(drop),
        )
    }

    fn zero(&self, offset: u64, length: u64) -> DeviceFuture<()> {
        Box::pin(self.start(offset, length, Action::Zero).map_ok(drop))
    }

    fn flush(&self) -> DeviceFuture<()> {
        Box::pin(self.start(0, 0, |_| Action::Flush).map_ok(drop))
    }

    fn holds_data(&self, offset: u64, length: u64) -> DeviceFuture<bool> {
        let (world, index) = (self.opening.world.clone(), self.opening.index);
        let held = world.lock().devices[index].held_question.take_if(|(at, _)| *at == offset);
        let checked = self.check_range(offset, length);
        Box::pin(async move {
            if let Some((_, released)) = held {
                let _ = released.await;
            }
            let medium = &world.lock().devices[index].medium;
            checked.map(|()| medium.used(blocks_of(offset, length)).next().is_some())
        })
    }

    fn separate_queue(&self) -> Option<Device> {
        Some(Arc::new(Self { opening: self.opening.clone(), size: self.size, queue: 1 }))
    }
}

impl World {
    /// The device at `path`, which need not have been created yet. Paths are shared by all machines.
    pub fn drive(&self, path: impl AsRef<Path>) -> Drive {
        Drive {
            world: self.clone(),
            index: self.lock().device_at(path.as_ref()),
            path: path.as_ref().into(),
        }
    }
}

/// A test's hold on a device, for looking at it and damaging it behind its owner's back.
#[derive(Clone)]
pub struct Drive {
    world: World,
    index: usize,
    path: Arc<Path>,
}

impl Drive {
    pub fn set_speed(&self, speed: DeviceSpeed) {
        tracing::info!("{:?} now has {speed:?}", self.path);
        self.world.lock().devices[self.index].speed = Some(speed);
    }

    /// Has all its writes share so many bytes a second, in their order. Reads are as quick as ever.
    pub fn limit_writes(&self, bytes_per_second: u64) {
        tracing::info!("{:?} writes {bytes_per_second} bytes a second", self.path);
        self.world.lock().devices[self.index].write_rate =
            Some((bytes_per_second, Instant::default()));
    }

    pub fn fail(&self, failure: DeviceFailure) {
        tracing::info!("{:?} fails: {failure:?}", self.path);
        self.world.lock().set_device_failure(self.index, Some(failure));
    }

    /// Undoes [`Drive::set_speed`], [`Drive::limit_writes`] and [`Drive::fail`].
    pub fn repair(&self) {
        tracing::info!("{:?} is repaired", self.path);
        self.world.lock().repair_device(self.index);
    }

    /// What a read of these bytes would return now. They need not be whole blocks.
    pub fn peek(&self, offset: u64, length: usize) -> Bytes {
        let blocks =
            self.world.lock().devices[self.index].medium.read(blocks_of(offset, length as u64));
        let start = offset as usize % BLOCK_SIZE;
        blocks.slice(start..start + length)
    }

    /// Overwrites these bytes, and stores the blocks that they lie in.
    pub fn poke(&self, offset: u64, bytes: &[u8]) {
        let blocks = blocks_of(offset, bytes.len() as u64);
        let mut state = self.world.lock();
        let medium = &mut state.devices[self.index].medium;
        let mut contents = medium.read(blocks.clone()).to_vec();
        contents[offset as usize % BLOCK_SIZE..][..bytes.len()].copy_from_slice(bytes);
        blocks
            .zip(contents.chunks(BLOCK_SIZE))
            .for_each(|(number, block)| medium.store(number, block));
    }

    /// Makes a hole of the block at `offset`, as a device that discards it does.
    pub fn punch(&self, offset: u64) {
        let mut rest = self.snapshot();
        rest.0.remove(&(offset / BLOCK_SIZE as u64));
        self.restore(rest);
    }

    /// Has zeroing take its time, and keep other operations waiting.
    pub fn set_zeroing_rate(&self, bytes_per_second: u64) {
        self.world.lock().devices[self.index].zeroing_rate = Some(bytes_per_second);
    }

    /// Flips one bit of the block that holds `offset`.
    pub fn corrupt(&self, offset: u64) {
        tracing::info!("{:?} is corrupted at {offset}", self.path);
        let block = BLOCK_SIZE as u64;
        let offset = offset / block * block + self.world.random_in(0..block);
        self.poke(offset, &[self.peek(offset, 1)[0] ^ 1 << self.world.random_in(0..8)]);
    }

    /// The worst that a power cut can do, which must follow at once: it tears every block that has been written
    /// and not flushed. Returns how many are now neither old nor new.
    pub fn tear_unflushed(&self) -> usize {
        self.world.lock().devices[self.index].medium.tear_cached()
    }

    /// Makes the block that holds `offset` unreadable until it is next written.
    pub fn spoil_sector(&self, offset: u64) {
        let number = offset / BLOCK_SIZE as u64;
        self.poke(number * BLOCK_SIZE as u64, &[0xee; BLOCK_SIZE]);
        self.world.lock().devices[self.index].medium.bad_sectors.insert(number);
    }

    /// Leaves the next question whether there is data at `offset` unanswered until the result is dropped.
    pub fn hold_question(&self, offset: u64) -> impl Send + use<> {
        let (hold, released) = oneshot::channel();
        self.world.lock().devices[self.index].held_question = Some((offset, released));
        hold
    }

    /// The offsets of the blocks that hold anything.
    pub fn used_blocks(&self) -> Vec<u64> {
        self.snapshot().0.into_keys().map(|number| number * BLOCK_SIZE as u64).collect()
    }

    pub fn snapshot(&self) -> Snapshot {
        self.world.lock().devices[self.index].medium.snapshot()
    }

    /// Puts back old contents, or another device's. Kill the process that has it open first.
    pub fn restore(&self, snapshot: Snapshot) {
        tracing::info!("{:?} has its contents replaced", self.path);
        self.world.lock().devices[self.index].medium = Medium::from_snapshot(snapshot);
    }

    /// Makes it blank. Kill the process that has it open first.
    pub fn wipe(&self) {
        self.restore(Snapshot::default());
    }

    /// The same, and the next process that opens it chooses its size anew.
    pub fn discard(&self) {
        self.wipe();
        self.world.lock().devices[self.index].size = None;
    }
}
