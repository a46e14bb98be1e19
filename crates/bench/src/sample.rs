//! Dividing the entries into parts of equal size, although one account may have a sixteenth of them.

use std::ops::Range;

use crate::share::Share;
use crate::workload::{Serial, Workload, mix};

const TRANSFERS: u64 = if cfg!(test) { 1 << 12 } else { 1 << 19 };
/// No account is cut so near its first entry.
const CUT_NUMBER_MIN: u64 = if cfg!(test) { 4 } else { 1 << 16 };

/// Some entries of a stretch of the history. Every machine draws the same.
pub(crate) struct Sample {
    /// Each one's account and its transfer's sequence, in order.
    entries: Vec<(i64, u64)>,
    /// How many transfers they stand for.
    transfers: u64,
}

impl Sample {
    /// The `sequences` must not be empty.
    pub fn of(workload: Workload, sequences: Range<u64>) -> Self {
        let transfers = sequences.end - sequences.start;
        let entries_of = |draw| {
            let sequence = sequences.start + mix(draw) % transfers;
            let postings = workload.transfer(Serial::of_history(sequence)).postings();
            postings.map(|(account, _)| (account, sequence))
        };
        let mut entries = Vec::from_iter((0..TRANSFERS.min(transfers)).flat_map(entries_of));
        entries.sort_unstable();
        Self { entries, transfers }
    }

    /// The account and the sequence at which `share` begins, and at which it ends. The outer ends are open.
    pub fn sequences_of(&self, share: Share) -> [Option<(i64, u64)>; 2] {
        self.edges(share).map(|place| Some(self.entries[place?]))
    }

    /// The same with about the entry's number, or zero for the whole account, if the stretch is the whole history.
    pub fn numbers_of(&self, share: Share) -> [Option<(i64, i64)>; 2] {
        self.edges(share).map(|place| {
            let (account, _) = self.entries[place?];
            let before = place? - self.entries.partition_point(|it| it.0 < account);
            let number = before as u64 * 2 * self.transfers / self.entries.len() as u64;
            Some((account, if number < CUT_NUMBER_MIN { 0 } else { number as i64 }))
        })
    }

    fn edges(&self, share: Share) -> [Option<usize>; 2] {
        let Range { start, end } = share.of(0..self.entries.len() as i64);
        [(!share.is_first()).then_some(start as usize), (!share.is_last()).then_some(end as usize)]
    }
}
