//! Telling the records of one history from those of another. Nothing here does I/O.
//!
//! Epoch numbers cannot: a database that was restored onto new disks counts from 1 again, and one
//! that was put back from copies of its disks decides the same epochs a second time.

use conclave_disk::Stamp;
use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

use crate::record::{Record, Token};

/// Of a disk that was away for more forks than these, only the origin is compared.
const FORKS_MAX: usize = 64;

/// A fork with this epoch names the origin of a history that was given up. It outlasts all other forks.
const GIVEN_UP: Epoch = Epoch(u64::MAX);

/// The epochs at which a history may have parted from another, each with its proposer's token.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// That of the format. Absent only in epoch 0, from which every history descends.
    origin: Option<Token>,
    /// Oldest first.
    forks: Vec<Fork>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Fork {
    epoch: Epoch,
    proposer: Token,
    /// How far the epoch before had come in this history, if that is known.
    last_stamp: Option<Stamp>,
}

impl Lineage {
    /// For an epoch whose voters may have forgotten another decision.
    pub fn fork(&mut self, epoch: Epoch, proposer: Token, last_stamp: Option<Stamp>) {
        self.origin.get_or_insert(proposer);
        self.forks.push(Fork { epoch, proposer, last_stamp });
        if self.forks.len() > FORKS_MAX {
            let older_half = &self.forks[..FORKS_MAX / 2];
            self.forks.remove(older_half.iter().position(|it| it.epoch != GIVEN_UP).unwrap_or(0));
        }
    }

    /// Begins a history that is related to no other, and takes the place of this one.
    pub fn break_away(&mut self, origin: Token) {
        let old = self.origin.replace(origin).expect("a formatted cluster has an origin");
        self.fork(GIVEN_UP, old, None);
    }

    /// Whether this history has broken away from `other`. However many votes that has, it then never prevails.
    pub fn supersedes(&self, other: &Self) -> bool {
        self.origin != other.origin && self.forks.iter().any(|it| Some(it.proposer) == other.origin)
    }

    /// Whether this history went on from before the stamp that some disk has `recorded`. The two have then
    /// parted within an epoch, which their records cannot show.
    pub fn has_given_up(&self, recorded: Stamp) -> bool {
        let next = self.forks.iter().find(|fork| fork.epoch == recorded.epoch.next());
        next.and_then(|fork| fork.last_stamp).is_some_and(|last| last < recorded)
    }

    fn fork_before(&self, epoch: Epoch) -> Option<&Fork> {
        self.forks.iter().rfind(|fork| fork.epoch <= epoch)
    }
}

impl Record {
    /// Whether one of the two descends from the other, or they are the same.
    pub(crate) fn is_related_to(&self, other: &Self) -> bool {
        let (ours, theirs, epoch) =
            (&self.lineage, &other.lineage, self.epoch().min(other.epoch()));
        let origins = ours.origin.zip(theirs.origin);
        let forks = ours.fork_before(epoch).zip(theirs.fork_before(epoch));
        origins.is_none_or(|(a, b)| a == b) && forks.is_none_or(|(a, b)| a == b)
    }

    /// Whether a majority of its vote disks hold records of its history.
    pub(crate) fn has_voters_among(&self, held: &[(DiskId, &Self)]) -> bool {
        self.has_voters_of(self, held)
    }

    /// Whether a majority of the vote disks of `other` hold records of this one's history.
    pub(crate) fn has_voters_of(&self, other: &Self, held: &[(DiskId, &Self)]) -> bool {
        other.holds_on_vote_majority(|voter| {
            held.iter().any(|(disk, record)| *disk == voter && record.is_related_to(self))
        })
    }
}

/// The newest record of the history that has the vote disks, or else of that on the most disks.
pub(crate) fn prevailing<'a>(held: &[(DiskId, &'a Record)]) -> Option<&'a Record> {
    let is_superseded =
        |it: &Record| held.iter().any(|(_, new)| new.lineage.supersedes(&it.lineage));
    let standing = Vec::from_iter(held.iter().map(|it| it.1).filter(|it| !is_superseded(it)));
    let records = || standing.iter().copied();
    let relatives = |record: &'a Record| records().filter(move |it| it.is_related_to(record));
    let newest = records().filter(|it| relatives(it).all(|other| other.epoch() <= it.epoch()));
    newest.max_by_key(|it| (it.has_voters_among(held), relatives(it).count(), it.epoch()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture;

    fn next(base: &Record, fork: Option<u64>) -> Record {
        let mut record = base.successor(&fixture::hindsight(Default::default()));
        fork.inspect(|&token| record.lineage.fork(base.epoch().next(), Token(token), None));
        record
    }

    #[test]
    fn histories_are_related_up_to_where_they_part() {
        let blank = fixture::first_record(1, 3, &[]);
        let (first, other_format) = (next(&blank, Some(1)), next(&blank, Some(2)));
        let (plain, forked) = (next(&first, None), next(&first, Some(3)));
        let later = next(&next(&forked, Some(4)), None);
        assert!([&plain, &forked, &later].iter().all(|it| it.is_related_to(&first)));
        assert!(forked.is_related_to(&later) && !plain.is_related_to(&forked));
        assert!(!plain.is_related_to(&later) && !other_format.is_related_to(&later));

        let held = [(DiskId(1), &plain), (DiskId(2), &later), (DiskId(3), &plain)];
        assert_eq!(prevailing(&held), Some(&plain));
    }

    #[test]
    fn a_history_that_broke_away_prevails_after_any_number_of_forks() {
        let old = next(&fixture::first_record(1, 3, &[]), Some(1));
        let mut opened = next(&old, None);
        opened.lineage.break_away(Token(2));
        let last = (3..1000).fold(opened.clone(), |record, token| next(&record, Some(token)));
        let held = [(DiskId(1), &old), (DiskId(2), &old), (DiskId(3), &last)];
        assert!(prevailing(&held) == Some(&last) && last.is_related_to(&opened));
        assert_eq!(last.lineage.forks.len(), FORKS_MAX);
    }

    #[test]
    fn the_list_of_forks_is_bounded_and_the_origin_outlasts_it() {
        let blank = fixture::first_record(1, 3, &[]);
        let first = next(&blank, Some(1));
        let last = (0..1000).fold(first.clone(), |record, token| next(&record, Some(token)));
        assert_eq!(last.lineage.forks.len(), FORKS_MAX);
        assert!(last.is_related_to(&first) && !last.is_related_to(&next(&blank, Some(2))));
    }
}
