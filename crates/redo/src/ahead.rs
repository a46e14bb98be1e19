//! Seeing to it that the places ahead of a log can deny its blocks, on one vote slot.
//!
//! The place after a log's last block must hold something sound: a block of an earlier lap, or a
//! filler. Zeros say nothing, or a log that has lost its last blocks would pass for a shorter one. Nothing
//! is known of a vote slot when a life begins or the vote slot comes online, so for one lap its places are looked at
//! ahead of the log, and filled if need be.
//!
//! A disk that was away has missed those fillers, through no fault of its own. So each vote slot also keeps its *reach*:
//! how far it has been seen to. That denies every block from there on. So the log waits for no vote slot's
//! fillers: a vote slot whose fillers are late is merely late with its blocks.
//!
//! It also saves time. A new ring is a hole in a sparse file, and a durable write into a hole waits
//! for the file system to journal the allocation. Fillers take that wait off the commits. But meanwhile that vote slot's own blocks
//! may wait for the file. So the vote slots take turns, and the log is durable without the one that is being filled.

use std::ops::Range;

use conclave_cluster::VoteSlot;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::Member;
use futures::future::try_join_all;

use crate::Error;
use crate::block::{Label, Testimony};
use crate::ring::{Places, Ring, block_at};

/// A stretch is begun once it would have this many blocks, and has at most so many. Commits wait for the
/// first, so that is short.
const STRETCH_DUE: u64 = 256;
const STRETCH_MAX: u64 = 2048;
const FIRST_STRETCH: u64 = 32;

/// The lead starts at about a second's blocks and grows with the log, so an idle one writes little.
const FIRST_LEAD: u64 = 1024;

pub(crate) struct Ahead {
    first: u64,
    /// How far ahead of the log it goes at the most, in blocks.
    lead: u64,
    lap_end: u64,
    /// The places before this one have been seen to, so the vote slot may be sent their blocks.
    pub(crate) filled: u64,
    is_under_way: bool,
}

impl Ahead {
    /// For a log that is durable up to block `first`, in a ring of `blocks`.
    pub(crate) fn new(first: u64, blocks: u64, lead: u64) -> Self {
        let (lead, lap_end) = (lead.min(blocks / 4).max(4), first + blocks);
        Self { first, lead, lap_end, filled: first, is_under_way: false }
    }

    /// The stretch to fill now, if any, given the log's `next` block and the end of the `free` places. Without its
    /// turn, it waits for as long as half of its lead is left.
    pub(crate) fn begin(&mut self, next: u64, free: u64, has_turn: bool) -> Option<Range<u64>> {
        let lead = self.lead.min(FIRST_LEAD + (next - self.first) / 2);
        let due = if has_turn { STRETCH_DUE.min(lead / 4) } else { lead / 2 };
        if self.is_under_way || self.filled > next + lead - due {
            return None;
        }
        let most = STRETCH_MAX.min(FIRST_STRETCH + 4 * (self.filled - self.first));
        let blocks = self.filled..(next + lead).min(self.filled + most).min(self.lap_end).min(free);
        self.is_under_way = !blocks.is_empty();
        self.is_under_way.then_some(blocks)
    }

    /// Of all the vote slots, the one with the least has the turn.
    pub(crate) fn rank(&self) -> (bool, u64) {
        (!self.is_under_way, self.filled)
    }

    /// How far the vote slot may be sent blocks, once the stretch before block `end` has been filled.
    pub(crate) fn reach(&self, end: u64) -> u64 {
        if end == self.lap_end { u64::MAX } else { end }
    }

    /// Notes that the stretch before block `end` has been filled.
    pub(crate) fn finish(&mut self, end: u64) {
        self.filled = self.reach(end);
        self.is_under_way = false;
    }
}

/// Fills those places of `member`'s blocks with these `numbers` that cannot deny them. What was cut there is
/// left alone, since it may still be read. Then it records the vote slot's `reach`. Returns false if the vote slot has changed.
pub(crate) async fn fill(
    ring: &Ring,
    (member, vote_slot): (Member, VoteSlot),
    numbers: Range<u64>,
    reach: u64,
) -> Result<bool, Error> {
    let copy = match numbers.end <= ring.blocks {
        true => None,
        false => ring.read(vote_slot.disk, Places::Log(numbers.clone()), Priority::Read).await?,
    };
    let denies = |number: u64| {
        let block = copy.as_ref().map(|copy| block_at(copy, number - numbers.start));
        let label = Label::of_log(member, number);
        block.is_some_and(|block| ring.testimony(&block, label) == Testimony::Denies)
    };
    let is_left_out = ring.runtime.planted(Bug("FillersAtFour"))
        && ring.quorum()?.vote_slots.get(4) == Some(&vote_slot);
    let silent = numbers.clone().filter(|&number| !denies(number) && !is_left_out);
    let silent = Vec::from_iter(silent);
    if !silent.is_empty() {
        ring.runtime.probe("redo: fillers are written ahead of the log");
    }
    // In the log's own lane, its blocks would wait behind each megabyte of these.
    let priority =
        if silent.len() as u64 > FIRST_STRETCH { Priority::Eviction } else { Priority::Redo };
    let write =
        |run: &[u64]| ring.write_fillers(vote_slot, run[0]..run[run.len() - 1] + 1, priority);
    let writes = Vec::from_iter(silent.chunk_by(|one, next| one + 1 == *next).map(write));
    Ok(!try_join_all(writes).await?.contains(&false)
        && ring.write_reach(vote_slot, member.incarnation, reach).await?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_vote_slot_waits_for_its_turn_until_half_of_its_lead_is_gone() {
        let mut ahead = Ahead::new(0, 1 << 20, 1024);
        ahead.finish(1024);
        assert_eq!(ahead.begin(511, u64::MAX, false), None);
        assert_eq!(ahead.begin(512, u64::MAX, false), Some(1024..1536));
        assert!(ahead.rank() < Ahead::new(0, 1 << 20, 1024).rank());
    }

    #[test]
    fn each_free_place_of_one_lap_is_filled_once_and_in_order() {
        let (mut ahead, mut filled) = (Ahead::new(10, 1000, 100), 10);
        for free in [500, 1500] {
            while let Some(stretch) = ahead.begin(ahead.filled.min(free - 1), free, true) {
                assert!(stretch.start == filled && stretch.end <= free && ahead.filled == filled);
                assert_eq!(ahead.begin(10, free, true), None);
                filled = stretch.end;
                ahead.finish(filled);
            }
            assert_eq!(filled, free.min(1010));
        }
        assert_eq!(ahead.filled, u64::MAX);
    }
}
