//! Which blocks of a ring are needed, and how many more the log may take.
//!
//! Room is given out as if nothing were packed, so a reservation needs no guess. What packing has saved comes back
//! as room once the frame is durable, up to [`PACKING_MAX`].

use std::collections::VecDeque;
use std::ops::Range;

use conclave_types::Member;

use crate::Lsn;
use crate::directory::{MOST_UNRETIRED, Sealed};
use crate::frame::{Boundary, Frame};
use crate::quorum::VoteLayout;
use crate::register::Cut;

/// A ring holds at most so many times its size of redo, which bounds what a recovery has to read.
const PACKING_MAX: u64 = 2;

/// The end of a durable frame.
#[derive(Clone, Copy)]
struct FrameEnd {
    boundary: Boundary,
    vote_layout: VoteLayout,
    /// The number that the next block would have if this log had packed nothing.
    unpacked: u64,
}

pub(crate) struct Space {
    ring_blocks: u64,
    /// The unretired logs of this node's earlier lives, oldest first.
    pub(crate) predecessors: Vec<Sealed>,
    pub(crate) cut: Lsn,
    /// The first is that of the last frame to be released, or else the start of the log.
    ends: VecDeque<FrameEnd>,
    /// The log may reach this unpacked block. It never falls.
    limit: u64,
    /// How many frames have become durable.
    pub(crate) writes: u64,
}

impl Space {
    pub(crate) fn new(ring_blocks: u64, opening: Cut, predecessors: Vec<Sealed>) -> Self {
        let Cut { position: cut, boundary, vote_layout } = opening;
        let ends = [FrameEnd { boundary, vote_layout, unpacked: boundary.block }].into();
        Self { ring_blocks, predecessors, cut, ends, limit: boundary.block, writes: 0 }
    }

    /// One place is always free, to deny the block after the last.
    fn capacity(&self) -> u64 {
        self.ring_blocks - 1
    }

    /// The blocks from this one on would land on redo that has not been released.
    pub(crate) fn free_end(&self) -> u64 {
        let oldest = self.predecessors.first().map(|log| log.first_block);
        oldest.unwrap_or(self.ends[0].boundary.block) + self.ring_blocks
    }

    /// The durable blocks that must be kept, and whose they are.
    pub(crate) fn needed(&self, me: Member) -> Vec<(Member, Range<u64>)> {
        let earlier = self.predecessors.iter().map(|it| (it.member, it.first_block..it.end.block));
        earlier.chain([(me, self.ends[0].boundary.block..self.last().boundary.block)]).collect()
    }

    /// The block after the last durable frame, and the vote layout of that frame or of the log's opening.
    pub(crate) fn durable_end(&self) -> (u64, VoteLayout) {
        (self.last().boundary.block, self.last().vote_layout)
    }

    /// The oldest unpacked block that must be kept.
    pub(crate) fn floor(&self) -> u64 {
        self.predecessors.first().map_or(self.ends[0].unpacked, |log| log.first_block)
    }

    /// How many unpacked blocks the ring can hold, if what comes packs as well as what it has.
    pub(crate) fn expected_capacity(&self) -> u64 {
        let (held, free) = (self.last().unpacked - self.floor(), self.free_blocks());
        let packing = (held as f64 / (self.capacity() - free) as f64).max(1.0);
        (held + (free as f64 * packing) as u64).min(PACKING_MAX * self.capacity())
    }

    /// The places that the frames after the last durable one may take.
    fn free_blocks(&self) -> u64 {
        (self.free_end() - 1).saturating_sub(self.last().boundary.block)
    }

    pub(crate) fn limit(&self) -> u64 {
        self.limit
    }

    /// Whether the limit waits for a cut or a retirement, and not for the buffer.
    pub(crate) fn is_ring_the_limit(&self) -> bool {
        self.limit == self.ring_limit()
    }

    /// Raises the limit to at most `buffer_blocks` beyond what is durable. Returns by how much.
    pub(crate) fn raise_limit(&mut self, buffer_blocks: u64) -> u64 {
        let limit = self.ring_limit().min(self.last().unpacked + buffer_blocks);
        let gained = limit.checked_sub(std::mem::replace(&mut self.limit, limit));
        gained.expect("redo invariant 6: room that was given out is never taken back")
    }

    /// Returns the unpacked blocks at which the frame starts and ends.
    pub(crate) fn note_durable(&mut self, frame: &Frame) -> (u64, u64) {
        assert_eq!(frame.start, self.last().boundary, "redo invariant 1: a frame is passed over");
        let before = self.last().unpacked;
        let unpacked = before + frame.unpacked_blocks();
        self.ends.push_back(FrameEnd {
            boundary: frame.end(),
            vote_layout: frame.vote_layout,
            unpacked,
        });
        self.writes += 1;
        (before, unpacked)
    }

    /// The cut that gives up all before `position`, which is durable.
    pub(crate) fn cut_at(&self, position: Lsn) -> Cut {
        let position = position.max(self.cut);
        let released = self.ends.partition_point(|end| end.boundary.lsn <= position);
        let FrameEnd { boundary, vote_layout, .. } = self.ends[released - 1];
        Cut { position, boundary, vote_layout }
    }

    pub(crate) fn release(&mut self, cut: Cut) {
        self.ends.drain(..self.ends.partition_point(|end| end.boundary < cut.boundary));
        self.cut = cut.position;
    }

    fn last(&self) -> FrameEnd {
        *self.ends.back().expect("the last end is never released")
    }

    fn ring_limit(&self) -> u64 {
        // Staying empty lets the directory forget this log, so that it never overflows.
        match self.predecessors.len() >= MOST_UNRETIRED {
            true => self.limit,
            false => (self.last().unpacked + self.free_blocks())
                .min(self.floor() + PACKING_MAX * self.capacity()),
        }
    }
}
