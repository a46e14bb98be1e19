//! Since when a file has had its extents.
//!
//! A disk that missed their zeroing still holds what was there before, perhaps the pages of an earlier
//! database. Those pass every checksum and may have higher versions, so a resync must not spare them.

use conclave_cluster::{Behind, Stamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The first extent of each growth, in order, and a stamp that followed its zeroing.
    growths: Vec<(u64, Stamp)>,
    /// A stamp that followed the copying of the latest move.
    moved: Stamp,
}

impl Tenure {
    pub fn note_growth(&mut self, first: u64, stamp: Stamp) {
        self.growths.retain(|(earlier, _)| *earlier < first);
        self.growths.push((first, stamp));
    }

    pub fn note_move(&mut self, stamp: Stamp) {
        self.moved = stamp;
    }

    /// Whether a disk that is so far `behind` may hold another file's blocks in extent `index`.
    pub fn may_be_foreign(&self, index: u64, behind: &Behind) -> bool {
        let known = &self.growths[..self.growths.partition_point(|(first, _)| *first <= index)];
        known.last().is_some_and(|(_, zeroed)| may_lack(behind, self.moved.max(*zeroed)))
    }

    /// The first extent whose zeroing such a disk may have missed.
    pub fn first_grown(&self, behind: &Behind) -> Option<u64> {
        self.growths.iter().find(|(_, zeroed)| may_lack(behind, *zeroed)).map(|(first, _)| *first)
    }
}

fn may_lack(behind: &Behind, stamp: Stamp) -> bool {
    stamp.epoch >= behind.since || behind.lowest_stamp.is_some_and(|shown| shown < stamp)
}
