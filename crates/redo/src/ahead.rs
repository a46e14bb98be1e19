//! Writing fillers ahead of a ring's first lap.
//!
//! The place after a log's last block always holds something sound: a block of an earlier lap, or a
//! filler. So zeros there are damage, and a log that has lost its last blocks does not pass for a
//! shorter one.
//!
//! A filler that went to a single copy is not enough, as that one disk could drop it and so stop recovery.
//! Until they have all been written again, the writer's notes show where the log ends (`witness`).
//!
//! It also saves time. A new ring is a hole in a sparse file, and a durable write into a hole waits
//! for the file system to journal the allocation. Fillers take that wait off the commits.

use std::ops::Range;

/// A stretch is begun once it would have this many blocks, and has at most so many.
const STRETCH_DUE: u64 = 256;
const STRETCH_MAX: u64 = 1024;

/// The lead starts at this many blocks and grows with the log, so an idle one writes little.
const FIRST_LEAD: u64 = 64;

pub(crate) struct Ahead {
    first: u64,
    /// How far ahead of the log the fillers go at the most, in blocks.
    lead: u64,
    lap_end: u64,
    /// The places before this one hold something sound.
    filled: u64,
    under_way_to: Option<u64>,
    /// The fillers that the log has yet to reach are to be written again.
    is_doubted: bool,
}

impl Ahead {
    /// For a log that begins at block `first` of a ring of `blocks`. Whoever sealed the last log, or
    /// made the ring, has seen to that place.
    pub(crate) fn new(first: u64, blocks: u64, lead: u64) -> Self {
        let lead = lead.min(blocks / 4).max(4);
        Self {
            first,
            lead,
            lap_end: blocks,
            filled: first + 1,
            under_way_to: None,
            is_doubted: false,
        }
    }

    /// Notes that the fillers so far may have gone to a single copy.
    pub(crate) fn doubt(&mut self) {
        self.is_doubted = true;
    }

    /// Whether the place of block `untaken` has been filled since the last doubt, or needs no filler.
    pub(crate) fn covers(&self, untaken: u64) -> bool {
        !self.is_doubted && self.filled > untaken.min(self.lap_end - 1)
    }

    /// The stretch to fill now, if any, given the first block that no write has taken.
    pub(crate) fn begin(&mut self, untaken: u64) -> Option<Range<u64>> {
        if self.is_doubted && self.under_way_to.is_none() {
            (self.first, self.filled, self.is_doubted) = (untaken, untaken, false);
        }
        let lead = self.lead.min(FIRST_LEAD + 2 * (untaken - self.first));
        let is_due = self.filled + STRETCH_DUE.min(lead / 4) <= untaken + lead;
        let blocks = self.filled..self.lap_end.min(untaken + lead).min(self.filled + STRETCH_MAX);
        (is_due && self.under_way_to.is_none() && !blocks.is_empty()).then(|| {
            self.under_way_to = Some(blocks.end);
            blocks
        })
    }

    pub(crate) fn finish(&mut self) {
        self.filled = self.under_way_to.take().expect("a stretch was begun");
    }

    /// The log may write the blocks before this one.
    pub(crate) fn limit(&self) -> u64 {
        if self.filled < self.lap_end { self.filled.saturating_sub(1) } else { u64::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_place_after_the_last_block_that_may_be_written_has_been_filled() {
        let mut ahead = Ahead::new(10, 1000, 100);
        let stretch = ahead.begin(10).unwrap();
        assert_eq!((stretch.start, ahead.limit()), (11, 10));
        ahead.finish();
        assert_eq!(ahead.limit(), stretch.end - 1);
    }

    #[test]
    fn after_a_doubt_the_log_waits_for_new_fillers_but_only_on_its_first_lap() {
        let mut ahead = Ahead::new(10, 1000, 100);
        ahead.begin(10).unwrap();
        ahead.doubt();
        assert!(ahead.begin(10).is_none() && !ahead.covers(10));
        ahead.finish();
        assert_eq!(ahead.begin(20).unwrap().start, 20);
        assert!(ahead.limit() <= 20 && !ahead.covers(20));
        ahead.finish();
        assert!(ahead.covers(20));
        ahead.doubt();
        assert!(ahead.begin(1000).is_none() && ahead.covers(1000));
        assert_eq!(ahead.limit(), u64::MAX);
    }
}
