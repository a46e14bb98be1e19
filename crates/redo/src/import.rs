//! Laying out a new ring that holds sealed logs from the start, as an upgrade must. No I/O happens here.

use bytes::Bytes;
use conclave_cluster::View;
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId};

use crate::Lsn;
use crate::block::{Format, Label};
use crate::directory::{Directory, Sealed};
use crate::frame::{Boundary, FRAME_BLOCKS_MAX, PAYLOAD_BYTES, Packer};
use crate::quorum::VoteLayout;
use crate::register::{CutMark, Register, Version};
use crate::ring::{self, LEADING_BLOCKS};
use crate::tail::{Intake, Tail};

/// Some blocks for every vote slot, with the number of the first in the ring's file.
pub type RingWrite = (u64, Bytes);

/// A ring in the making, in a file of zeros.
pub struct RingImport {
    format: Format,
    vote_layout: VoteLayout,
    directory: Directory,
    intake: Box<Intake>,
    tail: Tail,
    /// Where the frames end that have been made.
    end: Boundary,
}

impl RingImport {
    /// The name and size of the file. It exceeds `capacity_bytes` only if logs of these `lengths` need that.
    pub fn file(
        node: NodeId,
        capacity_bytes: u64,
        lengths: impl Iterator<Item = u64>,
    ) -> (String, u64) {
        let blocks: u64 = lengths.map(|bytes| bytes.div_ceil(PAYLOAD_BYTES as u64)).sum();
        // One place is always free, and one may be lost to rounding.
        let needed = (LEADING_BLOCKS + blocks + 2) * BLOCK_SIZE as u64;
        (ring::name(node), ring::file_blocks(capacity_bytes.max(needed)) * BLOCK_SIZE as u64)
    }

    /// The first log begins at `start`. No vote slot of `view` may change before the file is in force.
    pub fn new(node: NodeId, file_identity: u32, view: &View, start: Lsn) -> Self {
        let (end, mut directory) = (Boundary { lsn: start, block: 0 }, Directory::default());
        directory.next_start = end;
        Self {
            format: Format { salt: file_identity, node },
            vote_layout: VoteLayout {
                epoch: view.epoch,
                vote_slots: view.vote_slots().len() as u8,
            },
            directory,
            intake: Box::new(Intake::new(start)),
            tail: Tail::new(start),
            end,
        }
    }

    /// Adds a record to the log of `life`. That of the life before must have been sealed.
    pub fn append(&mut self, life: Incarnation, record: &[u8]) -> Vec<RingWrite> {
        self.intake.append(record, Default::default(), 0);
        self.pack_all_but(FRAME_BLOCKS_MAX, life)
    }

    pub fn seal(&mut self, life: Incarnation) -> Vec<RingWrite> {
        let writes = self.pack_all_but(0, life);
        let Boundary { lsn: start, block: first_block } = self.directory.next_start;
        self.directory.seal(Sealed {
            member: self.member(life),
            start,
            first_block,
            end: self.end,
        });
        writes
    }

    /// The blocks that come before the logs.
    pub fn finish(mut self) -> RingWrite {
        let version = Version { vote_layout: self.vote_layout, writes: 1 };
        self.directory.set_version(version);
        let blocks = [
            self.directory.block(self.format).repeat(2),
            CutMark { version, ..CutMark::default() }.block(self.format).repeat(2),
            self.format.encode(Label::of_reach(Incarnation(0), 0), &[]),
        ];
        (0, blocks.concat().into())
    }

    fn pack_all_but(&mut self, blocks: usize, life: Incarnation) -> Vec<RingWrite> {
        let mut writes = Vec::new();
        while self.intake.blocks() > blocks {
            let (stretch, first) = (self.tail.take(&self.intake, FRAME_BLOCKS_MAX), self.end.block);
            let (packed, log) = (
                Packer::default().pack(stretch, conclave_types::Level::V0_5),
                (self.format, self.member(life)),
            );
            let (frame, bytes) = packed.frame(log, first, self.vote_layout, first);
            writes.push((LEADING_BLOCKS + first, bytes));
            self.end = frame.end();
        }
        writes
    }

    fn member(&self, incarnation: Incarnation) -> Member {
        Member { node: self.format.node, incarnation }
    }
}
