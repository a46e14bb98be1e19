//! Writing zeros a little ahead of a ring's first lap.
//!
//! A new ring is a hole in a sparse file, and a durable write into a hole waits for the file system
//! to journal the allocation. Filling the hole a stretch at a time takes that wait off the commits.
//! No log block is written in a stretch, or beyond it, while its zeros may yet land.

use std::ops::Range;

/// The most blocks in one stretch.
const STRETCH_MAX: u64 = 256;

pub(crate) struct Ahead {
    /// How far ahead of the log the zeros go, and how long a stretch is, in blocks.
    lead: u64,
    stretch: u64,
    /// A log that has not got this far is too idle to be worth it.
    idle_until: u64,
    lap_end: u64,
    /// Where the next stretch may begin.
    next: u64,
    under_way_from: Option<u64>,
}

impl Ahead {
    /// For a log that begins at block `first` of a ring of `blocks`.
    pub(crate) fn new(first: u64, blocks: u64, lead: u64) -> Self {
        let lead = lead.min(blocks / 4);
        let stretch = (lead / 4).min(STRETCH_MAX);
        let (idle_until, lap_end) = (first + stretch, blocks);
        Self { lead, stretch, idle_until, lap_end, next: first, under_way_from: None }
    }

    /// The stretch to zero now, if any, given the first block that no write has taken.
    pub(crate) fn begin(&mut self, untaken: u64) -> Option<Range<u64>> {
        // Closer in, the log could reach the stretch and have to wait for it.
        let start = self.next.max(untaken + self.lead / 2);
        let blocks = start..self.lap_end.min(start + self.stretch);
        let is_due = untaken >= self.idle_until && blocks.end <= untaken + self.lead;
        (is_due && self.under_way_from.is_none() && !blocks.is_empty()).then(|| {
            (self.under_way_from, self.next) = (Some(blocks.start), blocks.end);
            blocks
        })
    }

    pub(crate) fn finish(&mut self) {
        self.under_way_from = None;
    }

    /// The log may write the blocks before this one.
    pub(crate) fn limit(&self) -> u64 {
        self.under_way_from.unwrap_or(u64::MAX)
    }
}
