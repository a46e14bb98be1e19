//! Since when a file has had its extents.
//!
//! A disk that missed their zeroing still holds what was there before, perhaps the pages of an earlier
//! database. Those pass every checksum and may have higher versions, so a resync must not spare them.
//! Anywhere else the disk may have the last good copy, so this is known by the extent and the disk.
//!
//! A disk that was back when a growth began has zeros in all that the file gained, also within its last extent.

use std::collections::BTreeMap;

use conclave_cluster::{Behind, Disk, Stamp};
use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

use super::map::{Move, Rows, Sequence};

/// Of a file's earlier moves, only the disks that they led to are known.
const ARRIVALS_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The first extent of each growth, in order.
    growths: Vec<(u64, Zeroing)>,
    /// The copies that the latest moves made, oldest first, each with a stamp that followed the copying.
    arrivals: Vec<(DiskId, Rows, Stamp)>,
    /// The last such stamp among the earlier ones.
    earlier_arrivals: BTreeMap<DiskId, Stamp>,
    /// The first block that each truncation of a register cut off, in order. What is older than that counts as
    /// blank there, so no disk can bring it back.
    cuts: Vec<(u64, Sequence)>,
}

/// When some new extents were zeroed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Zeroing {
    pub began_in: Epoch,
    /// It followed their zeroing.
    pub stamp: Stamp,
}

impl Tenure {
    pub fn note_growth(&mut self, first: u64, zeroing: Zeroing) {
        self.growths.retain(|(earlier, _)| *earlier < first);
        self.growths.push((first, zeroing));
    }

    pub fn note_move(&mut self, moved: &Move, stamp: Stamp) {
        if self.growths.is_empty() {
            return;
        }
        self.arrivals.extend(moved.gained().map(|copy| (copy.disk, moved.rows, stamp)));
        let forgotten = self.arrivals.drain(..self.arrivals.len().saturating_sub(ARRIVALS_MAX));
        self.earlier_arrivals.extend(forgotten.map(|(disk, _, stamp)| (disk, stamp)));
    }

    /// Whether a disk that is being resynced may hold another file's blocks in extent `index`.
    pub fn may_be_foreign(&self, index: u64, (id, disk): (DiskId, &Disk)) -> bool {
        let known = &self.growths[..self.growths.partition_point(|(first, _)| *first <= index)];
        // A move leads only to a disk that is online, so that lacks it only if it has gone back.
        known.last().is_some_and(|(_, zeroing)| zeroing.may_have_missed(disk))
            || self.arrival(index, id).is_some_and(|stamp| has_shown_less(behind(disk), stamp))
    }

    pub fn note_cut(&mut self, first: u64, record: Sequence) {
        self.cuts.retain(|(earlier, _)| *earlier < first);
        self.cuts.push((first, record));
    }

    /// The last record that cut off a register's block `number`, or zero.
    pub fn last_cut(&self, number: u64) -> Sequence {
        let cuts = &self.cuts[..self.cuts.partition_point(|(first, _)| *first <= number)];
        cuts.last().map_or(Sequence(0), |(_, record)| *record)
    }

    /// No move of extent `index` to `disk` ended later than this.
    fn arrival(&self, index: u64, disk: DiskId) -> Option<Stamp> {
        let mut arrivals = self.arrivals.iter().rev();
        let latest = arrivals.find(|(to, rows, _)| *to == disk && rows.row_of(index).is_some());
        latest.map(|(.., stamp)| stamp).or(self.earlier_arrivals.get(&disk)).copied()
    }
}

impl Zeroing {
    fn may_have_missed(self, disk: &Disk) -> bool {
        let (behind, was_back) = (behind(disk), disk.since <= self.began_in);
        !was_back && (self.stamp.epoch >= behind.since || has_shown_less(behind, self.stamp))
    }
}

fn behind(disk: &Disk) -> Behind {
    disk.behind.expect("it is being resynced")
}

fn has_shown_less(behind: Behind, stamp: Stamp) -> bool {
    behind.lowest_stamp.is_some_and(|shown| shown < stamp)
}
