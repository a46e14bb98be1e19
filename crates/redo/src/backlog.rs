//! The blocks that have left the tail and are not yet in the ring.
//!
//! A block is *durable* once every copy of the ring or of one hedge log has it, and *settled* once
//! every copy of the ring has. Both marks move in order, whatever the order in which writes end.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use conclave_runtime::Instant;

use crate::Lsn;
use crate::ring::Track;

pub(crate) struct Backlog {
    /// Consecutive, from `settled` on.
    groups: VecDeque<Group>,
    /// The blocks before these are settled, and durable.
    pub(crate) settled: u64,
    pub(crate) durable: u64,
}

/// The blocks that were taken from the tail together. No write holds only a part of them.
struct Group {
    blocks: Range<u64>,
    bytes: Bytes,
    last_end: Option<Lsn>,
    taken_at: Instant,
    is_durable: bool,
    is_settled: bool,
}

impl Backlog {
    pub(crate) fn new(first: u64) -> Self {
        Self { groups: VecDeque::new(), settled: first, durable: first }
    }

    /// The first block that is still in the tail.
    pub(crate) fn end(&self) -> u64 {
        self.groups.back().map_or(self.settled, |group| group.blocks.end)
    }

    /// Adds the blocks from [`Backlog::end`] up to `next`.
    pub(crate) fn push(&mut self, next: u64, bytes: Bytes, last_end: Option<Lsn>, now: Instant) {
        assert!(self.end() < next, "redo invariant 2: a block leaves the tail once");
        let (blocks, is_durable, is_settled) = (self.end()..next, false, false);
        self.groups.push_back(Group {
            blocks,
            bytes,
            last_end,
            taken_at: now,
            is_durable,
            is_settled,
        });
    }

    /// How many groups commits are waiting for.
    pub(crate) fn awaited(&self) -> usize {
        self.groups.len() - self.index_of(self.durable)
    }

    /// When the oldest of those was taken.
    pub(crate) fn awaited_since(&self) -> Option<Instant> {
        self.groups.get(self.index_of(self.durable)).map(|group| group.taken_at)
    }

    /// The group that begins at `first`, and as many more as make no more than `most` blocks.
    pub(crate) fn batch(&self, first: u64, most: usize) -> Option<(Range<u64>, Bytes)> {
        let mut groups = self.groups.range(self.index_of(first)..).peekable();
        let head = groups.next()?;
        let fits = |group: &&Group| group.blocks.end - first <= most as u64;
        if !groups.peek().is_some_and(fits) {
            return Some((head.blocks.clone(), head.bytes.clone()));
        }
        let groups: Vec<&Group> = std::iter::once(head).chain(groups.take_while(fits)).collect();
        let bytes = groups.iter().map(|group| &group.bytes[..]).collect::<Vec<_>>().concat();
        Some((first..groups[groups.len() - 1].blocks.end, bytes.into()))
    }

    /// Notes the end of a write. Returns the end of the last record that this has made durable.
    pub(crate) fn note_written(&mut self, track: Track, blocks: &Range<u64>) -> Option<Lsn> {
        let written = self.index_of(blocks.start)..self.index_of(blocks.end);
        for group in self.groups.range_mut(written) {
            group.is_durable = true;
            group.is_settled |= track == Track::Ring;
        }
        let mut last_end = None;
        let awaited = self.groups.range(self.index_of(self.durable)..);
        for group in awaited.take_while(|group| group.is_durable) {
            (self.durable, last_end) = (group.blocks.end, group.last_end.or(last_end));
        }
        while let Some(group) = self.groups.pop_front_if(|group| group.is_settled) {
            self.settled = group.blocks.end;
        }
        assert!(self.settled <= self.durable, "redo invariant 1: writes are acknowledged in order");
        last_end
    }

    fn index_of(&self, block: u64) -> usize {
        self.groups.partition_point(|group| group.blocks.end <= block)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_marks_move_in_order_and_only_the_ring_settles() {
        let mut backlog = Backlog::new(0);
        for next in 1..=3 {
            backlog.push(next, vec![next as u8].into(), Some(Lsn(next)), Instant::default());
        }
        assert_eq!(backlog.batch(0, 2), Some((0..2, vec![1, 2].into())));
        assert_eq!(backlog.note_written(Track::Ring, &(1..2)), None);
        assert_eq!(backlog.note_written(Track::HedgeLog(0), &(0..1)), Some(Lsn(2)));
        assert_eq!((backlog.settled, backlog.durable, backlog.awaited()), (0, 2, 1));
        assert_eq!(backlog.note_written(Track::Ring, &(0..1)), None);
        assert_eq!(backlog.note_written(Track::HedgeLog(1), &(0..3)), Some(Lsn(3)));
        assert_eq!((backlog.settled, backlog.durable, backlog.awaited()), (2, 3, 0));
    }
}
