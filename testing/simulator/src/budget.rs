//! The budget of disk faults, and what the files on the vote disks must give within it.
//!
//! Crashes, restarts and power cuts are free. Other faults count once for each failure group.
//!
//! | groups that lie | groups with a fault that shows: of five; of three or four | must give |
//! |---|---|---|
//! | at most one | at most two; at most one | everything, with no operator |
//! | at most one | any number | the right answer, a wait or an error |
//! | more | any number | nothing |
//!
//! A disk whose server starts on an earlier copy counts in both columns, since it must then catch up.
//! A cold start may also wait while two of five groups are missing, or one of fewer.

use std::collections::BTreeSet;

use crate::World;

/// How a fault of a disk counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskFault {
    /// The disk is away, behind, blank or rotten.
    Shows,
    /// It gives sound but earlier contents: it has dropped a write, or was rolled back.
    Lies,
}

/// How a recovery or a read has ended, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Outcome {
    Whole,
    /// It waits, or gives an error.
    Stops,
    /// It has lost something without a word.
    Silent,
}

/// The faults that a test may cause, and those that have happened.
#[derive(Clone, Debug)]
pub struct Budget {
    /// How many failure groups have a vote disk.
    groups: usize,
    /// For each kind of fault, how many groups may have one, and which have.
    allowed: [usize; 2],
    spent: [BTreeSet<u16>; 2],
}

impl Budget {
    /// For vote disks in so many failure `groups`. It is mostly just what they must outlast, or one fault more.
    pub fn draw(world: &World, groups: usize) -> Self {
        let budget = Self::within_tolerance(groups);
        let shows = budget.tolerance() + world.choose(&[0, 1, 1, 1, 2, 2, 5]) - 1;
        Self { allowed: [shows, usize::from(world.chance(0.8))], ..budget }
    }

    /// All that they must outlast with no operator.
    pub fn within_tolerance(groups: usize) -> Self {
        let budget = Self { groups, allowed: [0, 0], spent: Default::default() };
        Self { allowed: [budget.tolerance(), 1], ..budget }
    }

    /// All that they must outlast without a silent loss.
    pub fn short_of_silence(groups: usize) -> Self {
        Self { allowed: [usize::MAX, 1], ..Self::within_tolerance(groups) }
    }

    /// Counts a fault of `group` and returns true, if there is room for it.
    pub fn try_spend(&mut self, fault: DiskFault, group: u16) -> bool {
        let spent = &mut self.spent[fault as usize];
        spent.contains(&group) || spent.len() < self.allowed[fault as usize] && spent.insert(group)
    }

    /// Counts a fault that has happened unasked, such as a slow disk that was taken offline.
    pub fn spend(&mut self, fault: DiskFault, group: u16) {
        self.spent[fault as usize].insert(group);
    }

    /// The worst outcome that the faults so far allow.
    pub fn worst_allowed(&self) -> Outcome {
        match self.spent.each_ref().map(BTreeSet::len) {
            [_, liars] if liars > 1 => Outcome::Silent,
            [shows, _] if shows > self.tolerance() => Outcome::Stops,
            _ => Outcome::Whole,
        }
    }

    /// Whether a cold start may wait while so many groups are `missing`.
    pub fn may_cold_start_wait(&self, missing: usize) -> bool {
        missing >= self.tolerance()
    }

    /// Panics if `outcome` is worse than the faults so far allow.
    #[track_caller]
    pub fn judge(&self, outcome: Outcome) {
        assert!(outcome <= self.worst_allowed(), "the outcome is {outcome:?}, with {self:?}");
    }

    fn tolerance(&self) -> usize {
        if self.groups >= 5 { 2 } else { 1 }
    }
}
