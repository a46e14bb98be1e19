//! Since when a file has had its extents.
//!
//! A disk that missed their zeroing still holds what was there before, perhaps the pages of an earlier
//! database. Those pass every checksum and may have higher versions, so a resync must not spare them.
//! Anywhere else the disk may have the last good copy, so this is known by the extent and the disk.
//!
//! A disk that was back when a growth began has zeros in all that the file gained, also within its last extent.

use std::collections::BTreeMap;
use std::ops::Range;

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
    /// The blocks of a file of checksums that have been given labels, in order and apart.
    labelled: Vec<Range<u64>>,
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

    /// For a file that keeps no growths. It has no stamp, so nothing counts as foreign.
    pub fn note_birth(&mut self, Zeroing { began_in, .. }: Zeroing) {
        self.note_growth(0, Zeroing { began_in, stamp: Stamp::default() });
    }

    /// Nothing was written to the file before this epoch, if that is known.
    pub fn birth(&self) -> Option<Epoch> {
        self.growths.first().map(|(_, zeroing)| zeroing.began_in)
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
        // One that is only being filled for a vote is online, and has missed no zeroing.
        let Some(behind) = disk.behind else { return false };
        let known = &self.growths[..self.growths.partition_point(|(first, _)| *first <= index)];
        // A move leads only to a disk that is online, so that lacks it only if it has gone back.
        known.last().is_some_and(|(_, zeroing)| zeroing.may_have_missed(disk, behind))
            || self.arrival(index, id).is_some_and(|stamp| has_shown_less(behind, stamp))
    }

    pub fn note_cut(&mut self, first: u64, record: Sequence) {
        self.cuts.retain(|(earlier, _)| *earlier < first);
        self.cuts.push((first, record));
        self.labelled.retain(|blocks| blocks.start < first);
        self.labelled.iter_mut().for_each(|blocks| blocks.end = blocks.end.min(first));
    }

    pub fn note_labels(&mut self, blocks: Range<u64>) {
        let first = self.labelled.partition_point(|it| it.end < blocks.start);
        let end = self.labelled.partition_point(|it| it.start <= blocks.end);
        let touched = self.labelled.drain(first..end);
        let joined = touched.fold(blocks, |all, it| all.start.min(it.start)..all.end.max(it.end));
        self.labelled.insert(first, joined);
    }

    /// The first stretch without labels that `blocks` touch, whole.
    pub fn first_unlabelled(&self, blocks: &Range<u64>) -> Option<Range<u64>> {
        let next = self.labelled.partition_point(|it| it.start <= blocks.start);
        let start = self.labelled[..next].last().map_or(0, |it| it.end);
        let end = self.labelled.get(next).map_or(u64::MAX, |it| it.start);
        (start.max(blocks.start) < blocks.end).then_some(start..end)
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
    fn may_have_missed(self, disk: &Disk, behind: Behind) -> bool {
        let was_back = disk.since <= self.began_in;
        !was_back && (self.stamp.epoch >= behind.since || has_shown_less(behind, self.stamp))
    }
}

fn has_shown_less(behind: Behind, stamp: Stamp) -> bool {
    behind.lowest_stamp.is_some_and(|shown| shown < stamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labelled_blocks_join_and_are_cut() {
        let mut tenure = Tenure::default();
        [8..12, 0..2, 20..24, 4..8].into_iter().for_each(|blocks| tenure.note_labels(blocks));
        assert_eq!(tenure.labelled, [0..2, 4..12, 20..24]);
        let gaps = [4..12, 1..5, 13..14, 13..13].map(|blocks| tenure.first_unlabelled(&blocks));
        assert_eq!(gaps, [None, Some(2..4), Some(12..20), None]);
        tenure.note_cut(9, Sequence(1));
        assert_eq!(tenure.first_unlabelled(&(4..10)), Some(9..u64::MAX));
    }
}
