//! The things that a disk and its clients talk about.

use std::time::Duration;

use bytes::Bytes;
use conclave_types::{DiskId, Epoch, Member, number_type};
use serde::{Deserialize, Serialize};

/// The most bytes that one request may read or write.
pub const TRANSFER_MAX: usize = 1 << 20;

/// Up to this many blocks that are written whole share their flushes.
pub const WHOLE_BATCH_BLOCKS: usize = 41;

/// The length of a sector's head.
pub const HEAD_BYTES: usize = 24;

/// The first [`HEAD_BYTES`] of each 512 bytes of `data`. That is where a log's sectors have their labels.
pub fn heads_of(data: &[u8]) -> bytes::Bytes {
    data.chunks(512).flat_map(|sector| &sector[..HEAD_BYTES]).copied().collect()
}

/// The most bytes in a fence record's payload, or in a ballot's base or value.
pub const RECORD_BYTES_MAX: usize = 64 << 10;

/// The most bytes in a heartbeat.
pub const SLOT_BYTES_MAX: usize = 16 << 10;

/// The highest node id that a disk keeps track of.
pub const NODES_MAX: u16 = 256;

number_type! {
    /// Drawn at random when a blank device is labelled, so that a swapped device is recognised.
    VolumeId(u64)
}

number_type! {
    /// Drawn at random each time that a disk may have lost writes that were not durable.
    BootId(u64)
}

/// A mark that only rises, kept on a disk so that an old image of it is recognised.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp {
    pub epoch: Epoch,
    pub count: u64,
}

/// The class of a data request. Each has its own connection and its own share of the device's
/// queue, so none waits behind the backlog of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Log writes, which commits wait for.
    Redo,
    /// Anything else that a client waits for.
    Read,
    /// Checkpoints, resynchronisation and checks.
    Background,
    /// Writes that make room in a cache, or in a log that is filling. They come in bursts, and clients soon wait for them.
    Eviction,
}

impl Priority {
    pub const ALL: [Self; 4] = [Self::Redo, Self::Read, Self::Background, Self::Eviction];
}

/// Who may use a disk, as decided for one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceRecord {
    pub epoch: Epoch,
    pub members: Vec<Member>,
    /// The rest of the decision. The disk stores and compares it, and never looks inside.
    pub payload: Bytes,
}

/// What a disk says about itself in every control answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub disk: DiskId,
    pub volume: VolumeId,
    pub boot: BootId,
    /// Whether this boot serves data.
    pub open: bool,
    /// How many bytes the data path can address.
    pub capacity: u64,
    /// The epoch of the newest fence that is complete: durable, with every write that it forbids
    /// drained. A blank disk has none.
    pub epoch: Option<Epoch>,
    /// How new this disk's own contents are. A fence raises it to the start of its epoch.
    pub stamp: Stamp,
    /// A stamp that the other disks are known to have reached.
    pub recorded: Stamp,
    /// Writes turned away, since the server started, because their member had been fenced.
    pub refused_writes: u64,
    /// For how long the device has had work and finished none. Near zero however busy it is.
    pub stalled_for: Duration,
    /// The highest that its server supports.
    pub newest_level: conclave_types::Level,
    /// See [`conclave_runtime::DeviceTraits`].
    pub sector_bytes: u32,
    pub uses_io_uring: bool,
    pub counters: Counters,
}

/// The work of a disk since its server started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub reads: u64,
    pub writes: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub device_errors: u64,
    /// The time that operations took at the device, added up.
    pub device_microseconds: u64,
    /// Operations at the device now.
    pub in_flight: u64,
}

/// One node's latest heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub member: Member,
    pub payload: Bytes,
    /// The time since it arrived, by the disk's clock.
    pub age: Duration,
    /// Whether the connection that brought it is still open.
    pub connected: bool,
}

/// Every heartbeat that a disk has had since its server started, in node order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots {
    pub header: Header,
    pub slots: Vec<Slot>,
}

/// Whether a disk would take a member's write at this moment: only if `open` and `admitted`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    /// The epoch of the newest durable record. `admitted` may already follow a newer one.
    pub epoch: Option<Epoch>,
    pub open: bool,
    pub admitted: bool,
}

/// One attempt to decide one epoch's record. Any ballot of a later epoch outranks it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    pub epoch: Epoch,
    pub round: u64,
    pub proposer: u64,
}

/// A Paxos acceptor's memory: a value that only a high enough ballot can replace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Register {
    /// Lower ballots than this are refused.
    pub promised: Ballot,
    /// What the last granted prepare brought: the decision that its epoch follows.
    pub base: Bytes,
    /// The value last accepted, which may belong to an earlier epoch than `promised`.
    pub accepted: Option<(Ballot, Bytes)>,
}

impl Register {
    /// Promises `ballot`, on a disk whose record is of epoch `fenced`. Returns whether it did.
    pub fn prepare(&mut self, fenced: Option<Epoch>, ballot: Ballot, base: Bytes) -> bool {
        let granted = self.promise(fenced, ballot);
        if granted {
            self.base = base;
        }
        granted
    }

    /// Accepts `value`, on a disk whose record is of epoch `fenced`. Returns whether it did.
    pub fn accept(&mut self, fenced: Option<Epoch>, ballot: Ballot, value: Bytes) -> bool {
        let granted = self.promise(fenced, ballot);
        if granted {
            self.accepted = Some((ballot, value));
        }
        granted
    }

    fn promise(&mut self, fenced: Option<Epoch>, ballot: Ballot) -> bool {
        let granted = ballot >= self.promised && Some(ballot.epoch) > fenced;
        if granted {
            self.promised = ballot;
        }
        granted
    }
}

/// A disk's answer to a ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    pub header: Header,
    pub granted: bool,
    /// The register as the ballot left it.
    pub register: Register,
}

/// Everything in a disk's vote area.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    pub header: Header,
    /// The record of `header.epoch`.
    pub record: Option<FenceRecord>,
    pub register: Register,
    pub slots: Vec<Slot>,
    /// What release 0.1 noted in the superblock, as it encoded that. Only an upgrade reads it.
    pub legacy_notes: Vec<u8>,
}
