//! The blocks of a ring. A write may tear between any two sectors of 512 bytes, so each sector has its
//! own checksum and names the block that it is a part of. Numbers are little-endian.
//!
//! ```text
//! block:  sector × 8
//! sector: checksum:u32 kind:u8 version:u8 node:u16 order:[u64; 2] part of the body
//! ```
//!
//! The checksum is CRC-32C of the rest of the sector, begun with the identity of the ring's file. So nothing
//! that an earlier file left on a disk passes.

use std::cmp::Ordering;

use bytes::{Buf, BufMut};
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId};

/// It covers the records too, so it rises when the layers above change theirs.
pub(crate) const VERSION: u8 = 6;

const SECTOR_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = size_of::<u32>();
const LABEL_END: usize = conclave_storage::HEAD_BYTES;
/// The heads of one block's sectors.
pub(crate) const HEADS_BYTES: usize = BLOCK_SIZE / SECTOR_BYTES * LABEL_END;
const PART_BYTES: usize = SECTOR_BYTES - LABEL_END;
pub(crate) const BODY_BYTES: usize = BLOCK_SIZE / SECTOR_BYTES * PART_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    Directory = b'D',
    CutMark = b'C',
    Log = b'L',
    /// Shows that the log has yet to reach its place.
    Filler = b'F',
    /// Its order is a life and a block. No answer of this vote slot has counted for that block, or any later one.
    Reach = b'R',
}

/// Which block a sector is a part of. Only one content is ever written with each label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub(crate) kind: Kind,
    /// Of two blocks for one place, the later has the higher.
    pub(crate) order: [u64; 2],
}

impl Label {
    pub(crate) const FILLER: Self = Self { kind: Kind::Filler, order: [0, 0] };

    pub(crate) fn of_reach(life: Incarnation, number: u64) -> Self {
        Self { kind: Kind::Reach, order: [life.0, number] }
    }

    /// A log block's number counts on across laps and lives.
    pub(crate) fn of_log(member: Member, number: u64) -> Self {
        Self { kind: Kind::Log, order: [member.incarnation.0, number] }
    }
}

/// What one copy of a place says of the log block that belongs there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Testimony {
    Has,
    /// Some sector is a sound one from before, so no write of the block ever ended there.
    Denies,
    /// Some sector is of a later lap or life.
    Overwritten,
    CannotTell,
}

/// What sets the blocks of one ring apart from all others.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Format {
    pub(crate) salt: u32,
    pub(crate) node: NodeId,
}

impl Format {
    /// Adds a block to `blocks`. Its body is `body` and then zeros.
    pub(crate) fn put(self, label: Label, body: &[u8], blocks: &mut Vec<u8>) {
        assert!(body.len() <= BODY_BYTES, "a {:?} block has outgrown its place", label.kind);
        let mut parts = body.chunks(PART_BYTES);
        for _ in 0..BLOCK_SIZE / SECTOR_BYTES {
            let start = blocks.len();
            blocks.put_slice(&[0, 0, 0, 0, label.kind as u8, VERSION]);
            blocks.put_u16_le(self.node.0);
            label.order.iter().for_each(|number| blocks.put_u64_le(*number));
            blocks.put_slice(parts.next().unwrap_or_default());
            blocks.resize(start + SECTOR_BYTES, 0);
            let (checksum, rest) = blocks[start..].split_at_mut(CHECKSUM_BYTES);
            checksum.copy_from_slice(&self.checksum(rest));
        }
    }

    pub(crate) fn encode(self, label: Label, body: &[u8]) -> Vec<u8> {
        let mut block = Vec::with_capacity(BLOCK_SIZE);
        self.put(label, body, &mut block);
        block
    }

    /// The label of a block whose sectors are all sound, and of one write.
    pub(crate) fn label(self, block: &[u8]) -> Option<Label> {
        let mut labels = block.chunks(SECTOR_BYTES).map(|sector| self.label_of_sector(sector));
        let first = labels.next()??;
        labels.all(|label| label == Some(first)).then_some(first)
    }

    /// Whether no sector is damaged. The block may be torn.
    pub(crate) fn is_intact(self, block: &[u8]) -> bool {
        block.chunks(SECTOR_BYTES).all(|sector| self.label_of_sector(sector).is_some())
    }

    /// Whether some sector of these `blocks` is a sound one of the write with this `label`, or of an earlier one.
    pub(crate) fn has_sector_up_to(self, blocks: &[u8], label: Label) -> bool {
        let mut labels = blocks.chunks(SECTOR_BYTES).filter_map(|it| self.label_of_sector(it));
        labels.any(|it| it.kind == label.kind && it.order <= label.order)
    }

    /// In a ring with so many `places`. A sector that belongs in another is damage.
    pub(crate) fn testimony(self, copy: &[u8], wanted: Label, places: u64) -> Testimony {
        let belongs = |label: &Label| match label.kind {
            Kind::Log => label.order[1] % places == wanted.order[1] % places,
            kind => kind == Kind::Filler,
        };
        let mut testimony = Testimony::Has;
        for sector in copy.chunks(SECTOR_BYTES) {
            let label = self.label_of_sector(sector);
            match label.filter(belongs) {
                Some(label) if label == wanted => {}
                Some(label) if label.order > wanted.order => return Testimony::Overwritten,
                Some(_) => testimony = Testimony::Denies,
                None if testimony == Testimony::Has => testimony = Testimony::CannotTell,
                None => {}
            }
        }
        testimony
    }

    /// How the latest log block that any of one block's `heads` claims compares with the `wanted` one. Nothing is verified.
    /// If it is less, the block's [testimony](Self::testimony) is neither `Has` nor `Overwritten`.
    pub(crate) fn compare_claims(self, heads: &[u8], wanted: Label) -> Ordering {
        let claims = heads.chunks(LABEL_END).filter_map(claim_of);
        let own = claims.filter(|(node, label)| *node == self.node && label.kind == Kind::Log);
        own.map(|(_, label)| label.order).max().cmp(&Some(wanted.order))
    }

    /// The version of a block that begins with a sound sector, but not in this program's format.
    pub(crate) fn unknown_version(self, block: &[u8]) -> Option<u8> {
        self.verified(&block[..SECTOR_BYTES]).map(|rest| rest[1]).filter(|&it| it != VERSION)
    }

    fn label_of_sector(self, sector: &[u8]) -> Option<Label> {
        self.verified(sector)?;
        claim_of(sector).filter(|(node, _)| *node == self.node).map(|(_, label)| label)
    }

    fn verified(self, sector: &[u8]) -> Option<&[u8]> {
        let (checksum, rest) = sector.split_at(CHECKSUM_BYTES);
        (rest[0] != 0 && checksum == self.checksum(rest)).then_some(rest)
    }

    fn checksum(self, rest: &[u8]) -> [u8; CHECKSUM_BYTES] {
        crc32c::crc32c_append(self.salt, rest).to_le_bytes()
    }
}

/// The parts of a block's body, in order.
pub(crate) fn body(block: &[u8]) -> impl Iterator<Item = &[u8]> {
    block.chunks(SECTOR_BYTES).map(|sector| &sector[LABEL_END..])
}

fn claim_of(sector: &[u8]) -> Option<(NodeId, Label)> {
    let mut fields = sector.get(CHECKSUM_BYTES..LABEL_END)?;
    let (kind, version, node) = (fields.get_u8(), fields.get_u8(), NodeId(fields.get_u16_le()));
    let kinds = [Kind::Directory, Kind::CutMark, Kind::Log, Kind::Filler, Kind::Reach];
    let kind = kinds.into_iter().find(|it| *it as u8 == kind && version == VERSION)?;
    Some((node, Label { kind, order: [fields.get_u64_le(), fields.get_u64_le()] }))
}

/// Whose log a block says that it is of, and its number there. Nothing is verified: it is for tests, which
/// aim faults with it.
pub fn log_block_claim(block: &[u8]) -> Option<(Member, u64)> {
    let (node, Label { kind, order: [life, number] }) = claim_of(block)?;
    (kind == Kind::Log).then_some((Member { node, incarnation: Incarnation(life) }, number))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub(crate) const FORMAT: Format = Format { salt: 0x0102_0304, node: NodeId(3) };
    pub(crate) const MEMBER: Member = Member { node: NodeId(3), incarnation: Incarnation(9) };

    pub(crate) fn hex(bytes: &[u8]) -> String {
        bytes.iter().map(|byte| format!("{byte:02x}")).collect()
    }

    #[test]
    fn a_block_with_any_bit_changed_neither_passes_nor_denies() {
        let label = Label::of_log(MEMBER, 1 << 40);
        let block = FORMAT.encode(label, &[7; BODY_BYTES]);
        assert_eq!(FORMAT.label(&block), Some(label));
        assert_eq!(FORMAT.testimony(&block, label, 100), Testimony::Has);
        for bit in 0..8 * BLOCK_SIZE {
            let mut damaged = block.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(FORMAT.label(&damaged), None);
            assert_eq!(FORMAT.testimony(&damaged, label, 100), Testimony::CannotTell);
        }
    }

    #[test]
    fn zeros_and_the_fillers_of_other_rings_tell_nothing() {
        let others = [Format { salt: 5, ..FORMAT }, Format { node: NodeId(4), ..FORMAT }];
        let fillers = others.map(|other| other.encode(Label::FILLER, &[]));
        for block in fillers.iter().chain([&vec![0; BLOCK_SIZE]]) {
            assert_eq!(
                FORMAT.testimony(block, Label::of_log(MEMBER, 1), 100),
                Testimony::CannotTell
            );
        }
    }

    #[test]
    fn a_write_that_is_torn_in_any_way_denies_its_block() {
        let label = Label::of_log(MEMBER, 500);
        let new = FORMAT.encode(label, &[7; BODY_BYTES]);
        let earlier_life = Member { incarnation: Incarnation(8), ..MEMBER };
        for old in [Label::FILLER, Label::of_log(MEMBER, 400), Label::of_log(earlier_life, 600)] {
            let old = FORMAT.encode(old, &[]);
            for landed in 0..u8::MAX {
                let sector = |index: usize| {
                    let source = if landed >> index & 1 == 1 { &new } else { &old };
                    &source[index * SECTOR_BYTES..][..SECTOR_BYTES]
                };
                let torn = Vec::from_iter((0..8).map(sector)).concat();
                assert_eq!(FORMAT.testimony(&torn, label, 100), Testimony::Denies);
                assert!(FORMAT.is_intact(&torn));
            }
        }
    }

    #[test]
    fn golden_bytes_of_a_filler() {
        let filler = FORMAT.encode(Label::FILLER, &[]);
        assert_eq!(hex(&filler[..8]), "c30fdc7946060300");
        assert_eq!(filler, [&filler[..8], &[0; SECTOR_BYTES - 8]].concat().repeat(8));
    }
}
