//! The bytes of a ring. Every block is 4 KiB, so it cannot tear, and numbers are little-endian.
//!
//! ```text
//! ring:      directory  cut-mark  (log-block | filler)*
//! hedge logs: (log-block | zeros)*, one after the other
//! any block: checksum:u32 kind:u8 version:u8 node:u16 ...
//! directory: ... epoch:u64 writes:u64 a postcard `Directory`, written by the control node
//! cut mark:  ... incarnation:u64 position:u64 a postcard `CutMark`, written by the node itself
//! filler:    ... zeros, in a place that the first lap has yet to reach
//! log block: ... incarnation:u64 number:u64 lag:u16 used:u16 first_start:u16 last_end:u16 payload
//! ```
//!
//! That is the label of [`conclave_storage::BlockFormat::Log`], by which a resync tells the newer copy.
//! The checksum is CRC-32C of the rest of the block. A log block's number counts on across laps and
//! lives; it lies at that number modulo the size of the ring, or of a hedge log. The payloads, joined, are a series of
//! records, each a `u32` length and that many bytes.

use bytes::{Buf, BufMut, Bytes};
use conclave_storage::{invert_checksum, is_set_aside};
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::Lsn;

/// It covers the records too, so it rises when the layers above change theirs.
pub(crate) const VERSION: u8 = 5;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const COMMON_BYTES: usize = 8;
const ORDER_BYTES: usize = 16;
pub(crate) const HEADER_BYTES: usize = 32;
pub(crate) const PAYLOAD_BYTES: usize = BLOCK_SIZE - HEADER_BYTES;
pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    Directory = b'D',
    CutMark = b'C',
    Log = b'L',
    Filler = b'F',
}

impl Lsn {
    pub(crate) const fn at(block: u64, offset: usize) -> Self {
        Self(block * BLOCK_SIZE as u64 + offset as u64)
    }

    /// The block that holds the byte after this position.
    pub(crate) const fn block(self) -> u64 {
        self.0 / BLOCK_SIZE as u64
    }

    /// The first block that holds nothing before this position.
    pub(crate) const fn next_block(self) -> u64 {
        self.0.div_ceil(BLOCK_SIZE as u64)
    }
}

/// Offsets within a log block. Zero means that there is no such place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Marks {
    /// Where the payload ends. Only the end of a record can leave a block less than full.
    pub(crate) used: usize,
    /// Where the first record to start here does, so that a reader can begin at any block.
    pub(crate) first_start: usize,
    /// Where the last record to end here does.
    pub(crate) last_end: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub(crate) member: Member,
    pub(crate) number: u64,
    /// The blocks before this number were in the ring when this one was written.
    pub(crate) settled: u64,
    pub(crate) marks: Marks,
}

impl Header {
    /// Completes a block whose payload is in place.
    pub(crate) fn write(&self, block: &mut [u8]) {
        let lag = u16::try_from(self.number - self.settled).expect("few blocks are in flight");
        let mut fields = &mut block[COMMON_BYTES..HEADER_BYTES];
        fields.put_u64_le(self.member.incarnation.0);
        fields.put_u64_le(self.number);
        fields.put_u16_le(lag);
        for offset in [self.marks.used, self.marks.first_start, self.marks.last_end] {
            fields.put_u16_le(offset as u16);
        }
        stamp(block, Kind::Log, self.member.node);
    }

    /// The header of a sound log block of `node`'s ring.
    pub(crate) fn read(block: &[u8], node: NodeId) -> Option<Self> {
        let mut fields = contents(block, Kind::Log, node)?;
        let member = Member { node, incarnation: Incarnation(fields.get_u64_le()) };
        let number = fields.get_u64_le();
        let settled = number.checked_sub(fields.get_u16_le().into())?;
        let [used, first_start, last_end] = [(); 3].map(|()| usize::from(fields.get_u16_le()));
        let in_bounds = (HEADER_BYTES..=BLOCK_SIZE).contains(&used)
            && (first_start == 0 || (HEADER_BYTES..used).contains(&first_start));
        in_bounds.then_some(Self {
            member,
            number,
            settled,
            marks: Marks { used, first_start, last_end },
        })
    }
}

/// Of two blocks for one place, the later has the higher `order`.
pub(crate) fn encode<T: Serialize>(
    kind: Kind,
    node: NodeId,
    order: [u64; 2],
    value: &T,
) -> Vec<u8> {
    let mut block = vec![0; COMMON_BYTES];
    order.iter().for_each(|number| block.put_u64_le(*number));
    codec::encode_into(value, &mut block);
    assert!(block.len() <= BLOCK_SIZE, "a {kind:?} block has outgrown its place");
    block.resize(BLOCK_SIZE, 0);
    stamp(&mut block, kind, node);
    block
}

/// A block as it was before a resync set it aside. It may not be the latest in its place.
pub(crate) fn revived(block: &Bytes) -> Bytes {
    if is_set_aside(block) { invert_checksum(block).into() } else { block.clone() }
}

pub(crate) fn filler(node: NodeId) -> Vec<u8> {
    encode(Kind::Filler, node, [0, 0], &())
}

pub(crate) fn is_filler(block: &[u8], node: NodeId) -> bool {
    contents(block, Kind::Filler, node).is_some()
}

pub(crate) fn decode<T: DeserializeOwned>(kind: Kind, node: NodeId, block: &[u8]) -> Option<T> {
    Some(codec::decode_prefix(&contents(block, kind, node)?[ORDER_BYTES..]).ok()?.0)
}

/// The format of a block that is sound, but not in this program's.
pub(crate) fn unknown_format(block: &[u8], kind: Kind) -> Option<u8> {
    let (checksum, rest) = block.split_at(CHECKSUM_BYTES);
    let is_foreign = rest[0] == kind as u8 && rest[1] != VERSION;
    (is_foreign && checksum == crc32c::crc32c(rest).to_le_bytes()).then_some(rest[1])
}

fn stamp(block: &mut [u8], kind: Kind, node: NodeId) {
    let (checksum, rest) = block.split_at_mut(CHECKSUM_BYTES);
    rest[..COMMON_BYTES - CHECKSUM_BYTES].copy_from_slice(&identity(kind, node));
    checksum.copy_from_slice(&crc32c::crc32c(rest).to_le_bytes());
}

fn contents(block: &[u8], kind: Kind, node: NodeId) -> Option<&[u8]> {
    let (checksum, rest) = block.split_at(CHECKSUM_BYTES);
    let contents = rest.strip_prefix(&identity(kind, node))?;
    (checksum == crc32c::crc32c(rest).to_le_bytes()).then_some(contents)
}

fn identity(kind: Kind, node: NodeId) -> [u8; COMMON_BYTES - CHECKSUM_BYTES] {
    let [low, high] = node.0.to_le_bytes();
    [kind as u8, VERSION, low, high]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_reads_back_unless_any_bit_of_its_block_has_changed() {
        let member = Member { node: NodeId(3), incarnation: Incarnation(9) };
        let marks = Marks { used: 100, first_start: 40, last_end: 100 };
        let header = Header { member, number: 1 << 40, settled: (1 << 40) - 5, marks };
        let mut block = [7; BLOCK_SIZE];
        header.write(&mut block);
        assert_eq!(Header::read(&block, member.node), Some(header));
        assert_eq!(Header::read(&block, NodeId(4)), None);
        for bit in 0..8 * BLOCK_SIZE {
            let mut damaged = block;
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Header::read(&damaged, member.node), None);
        }
    }

    #[test]
    fn fuzz_log_blocks() {
        let member = Member { node: NodeId(3), incarnation: Incarnation(9) };
        let marks = Marks { used: 100, first_start: 40, last_end: 100 };
        let mut sound = [7; BLOCK_SIZE];
        Header { member, number: 50, settled: 45, marks }.write(&mut sound);
        conclave_simulator::fuzz("log blocks", &[&sound], |input| {
            let mut block = input.to_vec();
            block.resize(BLOCK_SIZE, 0);
            // One change in 2^32 keeps its checksum, so this holds for these inputs, not for all.
            assert_eq!(Header::read(&block, member.node).is_some(), block == sound);
            stamp(&mut block, Kind::Log, member.node);
            let Marks { used, first_start, .. } = Header::read(&block, member.node)?.marks;
            assert!(first_start < used && used <= BLOCK_SIZE);
            Some(block)
        });
    }
}
