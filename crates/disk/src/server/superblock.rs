//! What a disk durably knows about itself, and how that is laid out.
//!
//! ```text
//! 0        copy 0:  "CONCLDSK" checksum:u32 version:u32 sequence:u64 length:u32 State
//! 256 KiB  copy 1:  the same
//! 512 KiB  the two blocks of `pulse`
//! 520 KiB  the slots of `doublewrite`
//! 1 MiB    the blocks that the data path addresses
//! ```
//!
//! Numbers are little-endian. The checksum is the CRC-32C of everything after it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::{Buf, BufMut, Bytes};
use conclave_runtime::{Device, Durability, Watched};
use conclave_types::{BLOCK_SIZE, ClusterId, DiskId, Epoch, Incarnation, Member, NodeId, codec};
use serde::{Deserialize, Serialize};

use super::pulse;
use crate::{
    Error, FenceRecord, NODES_MAX, RECORD_BYTES_MAX, Register, Stamp, StartError, VolumeId,
};

/// How much of the start of its device a disk keeps for itself.
pub const RESERVED_BYTES: u64 = 1 << 20;

const MAGIC: &[u8; 8] = b"CONCLDSK";
const FORMAT_VERSION: u32 = 2;
/// It is still read, so that an instance can say why it refuses what such a disk holds.
const VERSION_WITHOUT_TAIL: u32 = 1;
const EMPTY_TAIL: &[u8] = &[0];
const COPY_BYTES: usize = 256 << 10;
const PREFIX_BYTES: usize = 28;
const CHECKED_FROM: usize = 12;
const SEQUENCE_AT: usize = 16;
const LENGTH_AT: usize = 24;

// A record, a base and a value, and under 160 bytes for each node in all the lists together.
const _: () = assert!(3 * RECORD_BYTES_MAX + 160 * NODES_MAX as usize + BLOCK_SIZE <= COPY_BYTES);

/// Fixed when a blank device is first used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    pub cluster: ClusterId,
    pub disk: DiskId,
    pub volume: VolumeId,
    pub capacity: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct State {
    pub label: Label,
    pub stamp: Stamp,
    pub recorded: Stamp,
    pub record: Option<FenceRecord>,
    pub revoked: Revoked,
    pub register: Register,
    /// What follows on the device. It is kept as it is, for a cluster that has yet to be upgraded.
    #[serde(skip)]
    pub tail: Vec<u8>,
}

/// For each node, the lowest incarnation that has not been fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revoked(BTreeMap<NodeId, Incarnation>);

impl Revoked {
    pub fn contains(&self, member: Member) -> bool {
        self.0.get(&member.node).is_some_and(|&lowest| member.incarnation < lowest)
    }

    pub fn absorb(&mut self, other: &Self) {
        for (&node, &lowest) in &other.0 {
            self.revoke_below(node, lowest);
        }
    }

    fn revoke_below(&mut self, node: NodeId, incarnation: Incarnation) {
        let lowest = self.0.entry(node).or_default();
        *lowest = incarnation.max(*lowest);
    }
}

impl State {
    pub fn blank(label: Label) -> Self {
        Self {
            label,
            stamp: Stamp::default(),
            recorded: Stamp::default(),
            record: None,
            revoked: Revoked::default(),
            register: Register::default(),
            tail: EMPTY_TAIL.to_vec(),
        }
    }

    pub fn epoch(&self) -> Option<Epoch> {
        self.record.as_ref().map(|record| record.epoch)
    }

    pub fn members(&self) -> &[Member] {
        self.record.as_ref().map_or(&[], |record| &record.members)
    }

    pub fn install(&mut self, record: FenceRecord) -> Result<(), Error> {
        check_record(&record)?;
        match &self.record {
            Some(held) if *held == record => return Ok(()),
            Some(held) if held.epoch > record.epoch => {
                return Err(Error::Superseded { epoch: held.epoch });
            }
            Some(held) if held.epoch == record.epoch => {
                return Err(Error::Conflict { epoch: held.epoch });
            }
            _ => {}
        }
        if let Some(&member) = record.members.iter().find(|&&it| self.revoked.contains(it)) {
            return Err(Error::Resurrection(member));
        }
        for dropped in self.record.iter().flat_map(|held| &held.members) {
            if !record.members.contains(dropped) {
                self.revoked.revoke_below(dropped.node, dropped.incarnation.next());
            }
        }
        for &Member { node, incarnation } in &record.members {
            self.revoked.revoke_below(node, incarnation);
        }
        self.stamp = self.stamp.max(Stamp { epoch: record.epoch, count: 0 });
        self.record = Some(record);
        Ok(())
    }
}

pub(super) fn check_size(what: &str, bytes: &[u8], limit: usize) -> Result<(), Error> {
    if bytes.len() > limit {
        Err(Error::too_large(what, bytes.len() as u64, limit))
    } else {
        Ok(())
    }
}

pub(super) fn check_member(member: Member) -> Result<(), Error> {
    if member.node.0 > NODES_MAX || member.incarnation.0 == u64::MAX {
        return Err(Error::Invalid(format!("member {member} is out of range")));
    }
    Ok(())
}

fn check_record(record: &FenceRecord) -> Result<(), Error> {
    check_size("a record", &record.payload, RECORD_BYTES_MAX)?;
    for (index, &member) in record.members.iter().enumerate() {
        check_member(member)?;
        if record.members[..index].iter().any(|earlier| earlier.node == member.node) {
            return Err(Error::Invalid(format!("the record names node {} twice", member.node)));
        }
    }
    Ok(())
}

/// The two copies of a [`State`] on a device.
pub(super) struct Superblock {
    device: Device,
    sentry: Sentry,
    sequence: u64,
    /// The copy to overwrite first: the one that may be stale or torn, if either is.
    weaker: usize,
}

impl Superblock {
    /// Reads the newest sound copy and repairs the other, or writes `blank` to a blank device.
    pub async fn open(device: Device, blank: Label) -> Result<(Self, State), StartError> {
        let reserved = device.read(0, RESERVED_BYTES as usize).await?;
        let (stored, replaced) = Default::default();
        let sentry = Sentry { device: device.clone(), stored, replaced };
        let mut superblock = Self { device, sentry, sequence: 0, weaker: 0 };
        // The last server may have left a beat or a record on contents that had just been wiped.
        if reserved[..pulse::PLACE.start].iter().all(|&byte| byte == 0) {
            // Claims the space now, so that a full file system cannot stop a fence later.
            superblock
                .device
                .write(0, reserved.slice(..2 * COPY_BYTES), Durability::Durable)
                .await?;
            let state = State::blank(blank);
            superblock.store(&state).await?;
            return Ok((superblock, state));
        }

        let copies = [&reserved[..COPY_BYTES], &reserved[COPY_BYTES..2 * COPY_BYTES]];
        let [first, second] = [decode(copies[0])?, decode(copies[1])?];
        let sequences = [&first, &second].map(|copy| copy.as_ref().map(|(sequence, _)| *sequence));
        superblock.weaker = usize::from(sequences[1] < sequences[0]);
        let Some((sequence, state)) = (if superblock.weaker == 0 { second } else { first }) else {
            let was_ours = copies.iter().any(|copy| copy.starts_with(MAGIC));
            return Err(if was_ours { StartError::Damaged } else { StartError::NotBlank });
        };
        check_label(&state.label, &blank)?;
        superblock.sequence = sequence;
        superblock.sentry.stored.store(sequence, Ordering::Release);
        if sequences[0] != sequences[1] {
            superblock.store(&state).await?;
        }
        Ok((superblock, state))
    }

    /// A way to look at the device that need not wait for [`Superblock::store`].
    pub fn sentry(&self) -> Sentry {
        self.sentry.clone()
    }

    /// Durably writes both copies. If this fails, the device holds `state` or the one before it.
    ///
    /// Replaced contents must not be given a current header, whenever the replacement comes. So
    /// while one copy is written the other is the witness, looked at before and after.
    pub async fn store(&mut self, state: &State) -> io::Result<()> {
        let mut witnessed = self.sentry.stored.load(Ordering::Acquire);
        if self.sentry.is_older(1 - self.weaker, witnessed).await {
            self.sentry.check().await?;
            self.weaker = 1 - self.weaker;
        }
        self.sequence += 1;
        let (copy, device) = (encode(self.sequence, state), &self.device);
        for _ in 0..2 {
            let offset = (self.weaker * COPY_BYTES) as u64;
            device.write(offset, copy.clone(), Durability::Durable).await?;
            if self.sentry.is_older(1 - self.weaker, witnessed).await {
                let undone = device.write(offset, vec![0; copy.len()].into(), Durability::Durable);
                return undone.await.and(Err(self.sentry.raise_alarm()));
            }
            (self.weaker, witnessed) = (1 - self.weaker, self.sequence);
        }
        self.sentry.stored.store(self.sequence, Ordering::Release);
        Ok(())
    }
}

/// Notices when someone puts blank or older contents on the device under a running server.
#[derive(Clone)]
pub(super) struct Sentry {
    device: Device,
    /// The sequence number of the newest state that is known to be on the device, or zero.
    stored: Arc<AtomicU64>,
    /// Once set, it stays so.
    pub replaced: Watched<bool>,
}

impl Sentry {
    /// Fails if both copies have gone back.
    pub async fn check(&self) -> io::Result<()> {
        let stored = self.stored.load(Ordering::Acquire);
        if self.replaced.get() || self.is_older(0, stored).await && self.is_older(1, stored).await {
            return Err(self.raise_alarm());
        }
        Ok(())
    }

    /// Whether a copy is from before `sequence`. Mere damage does not count: a store repairs it.
    async fn is_older(&self, copy: usize, sequence: u64) -> bool {
        let offset = (copy * COPY_BYTES) as u64;
        let found = match self.device.read(offset, BLOCK_SIZE).await {
            Ok(block) if block.starts_with(MAGIC) => {
                let found = (&block[SEQUENCE_AT..]).get_u64_le();
                return found < sequence && !self.is_damaged(offset, &block).await;
            }
            Ok(block) if block.iter().all(|&byte| byte == 0) => 0,
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => 0,
            _ => return false,
        };
        found < sequence
    }

    /// Whether the copy that begins with `block` fails its checksum. The damage may be to its
    /// sequence number.
    async fn is_damaged(&self, offset: u64, block: &[u8]) -> bool {
        let length = PREFIX_BYTES + (&block[LENGTH_AT..]).get_u32_le() as usize;
        if length <= BLOCK_SIZE {
            return matches!(decode(block), Ok(None));
        }
        self.device.read(offset, COPY_BYTES).await.is_ok_and(|it| matches!(decode(&it), Ok(None)))
    }

    pub fn raise_alarm(&self) -> io::Error {
        self.replaced.set(true);
        io::Error::other("its contents were replaced while it was in use")
    }
}

fn check_label(found: &Label, expected: &Label) -> Result<(), StartError> {
    if found.cluster != expected.cluster {
        return Err(StartError::OtherCluster);
    }
    if found.disk != expected.disk {
        return Err(StartError::OtherDisk { expected: expected.disk, found: found.disk });
    }
    if found.capacity > expected.capacity {
        let [size, needed] = [expected, found].map(|label| label.capacity + RESERVED_BYTES);
        return Err(StartError::TooSmall { size, needed });
    }
    Ok(())
}

fn encode(sequence: u64, state: &State) -> Bytes {
    let body = [&codec::encode(state)[..], &state.tail].concat();
    let mut copy = MAGIC.to_vec();
    copy.put_u32_le(0);
    copy.put_u32_le(FORMAT_VERSION);
    copy.put_u64_le(sequence);
    copy.put_u32_le(body.len() as u32);
    copy.put_slice(&body);
    let checksum = crc32c::crc32c(&copy[CHECKED_FROM..]);
    copy[MAGIC.len()..CHECKED_FROM].copy_from_slice(&checksum.to_le_bytes());
    copy.resize(copy.len().next_multiple_of(BLOCK_SIZE), 0);
    assert!(copy.len() <= COPY_BYTES, "disk invariant 6: the state has outgrown its place");
    copy.into()
}

/// The sequence number and state of a copy, or nothing if it is absent or damaged.
fn decode(copy: &[u8]) -> Result<Option<(u64, State)>, StartError> {
    let Some(mut rest) = copy.strip_prefix(MAGIC) else { return Ok(None) };
    let (checksum, version) = (rest.get_u32_le(), rest.get_u32_le());
    let (sequence, length) = (rest.get_u64_le(), rest.get_u32_le() as usize);
    let checked = copy.get(CHECKED_FROM..PREFIX_BYTES + length);
    if checked.map(crc32c::crc32c) != Some(checksum) {
        return Ok(None);
    }
    if ![FORMAT_VERSION, VERSION_WITHOUT_TAIL].contains(&version) {
        return Err(StartError::UnknownVersion(version));
    }
    let Ok((state, tail)) = codec::decode_prefix(&rest[..length]) else { return Ok(None) };
    let tail = if version == FORMAT_VERSION { tail } else { EMPTY_TAIL };
    Ok(Some((sequence, State { tail: tail.to_vec(), ..state })))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_superblocks() {
        let label = Label {
            cluster: ClusterId(1),
            disk: DiskId(2),
            volume: VolumeId(3),
            capacity: 1 << 30,
        };
        let written = (5, State::blank(label));
        conclave_simulator::fuzz("superblocks", &[&encode(written.0, &written.1)], |input| {
            let mut copy = input.to_vec();
            copy.resize(BLOCK_SIZE, 0);
            // Eight bytes of ones and then zeros have a true CRC-32C, and read as an unknown version.
            assert_eq!(decode(&copy).ok()??, written);
            Some(copy)
        });
    }

    fn blank() -> State {
        let (cluster, disk, volume) = (ClusterId(1), DiskId(2), VolumeId(3));
        State::blank(Label { cluster, disk, volume, capacity: 1 << 30 })
    }

    #[test]
    fn a_header_of_version_1_is_read() {
        let mut copy = encode(5, &blank()).to_vec();
        let length = codec::encode(&blank()).len();
        (&mut copy[CHECKED_FROM..]).put_u32_le(VERSION_WITHOUT_TAIL);
        (&mut copy[LENGTH_AT..]).put_u32_le(length as u32);
        let checksum = crc32c::crc32c(&copy[CHECKED_FROM..PREFIX_BYTES + length]);
        (&mut copy[MAGIC.len()..]).put_u32_le(checksum);
        assert_eq!(decode(&copy).unwrap(), Some((5, blank())));
    }

    #[test]
    fn the_tail_is_kept_and_a_copy_that_is_torn_between_its_sectors_is_none() {
        let [old, new] = [7, 8].map(|byte| State { tail: vec![byte; 1000], ..blank() });
        let [before, after] = [encode(5, &old), encode(6, &new)];
        assert_eq!(decode(&after).unwrap(), Some((6, new)));
        for (first, rest) in [(&before, &after), (&after, &before)] {
            assert_eq!(decode(&[&first[..512], &rest[512..]].concat()).unwrap(), None);
        }
    }

    #[test]
    fn fuzz_states() {
        conclave_simulator::fuzz_codec!(State);
    }
}
