//! When a write to the vote disks counts, and when it can be shown that one never did. Nothing here does I/O.
//!
//! The second follows from the first. A write may have counted if the rule could have been met by the
//! seats that do not deny it, together with any one failure group, which may lie.

use conclave_cluster::{View, VoteSeat};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

/// Some of the seats, a bit for each.
pub(crate) type SeatSet = u8;

pub(crate) const SEATS_MAX: u8 = 5;

/// So many copies outlast one group that lies and another that cannot tell.
const COPIES: u32 = 3;

const SHORTCUTS: [Bug; 4] = [
    Bug("AnyThreeMakeAQuorum"),
    Bug("SealerTrustsEveryDisk"),
    Bug("SealerForgetsAbsences"),
    Bug("QuorumIgnoresZones"),
];

/// The view by which something was written. Its writer goes by no older one afterwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Seating {
    pub(crate) epoch: Epoch,
    pub(crate) seats: u8,
}

/// The seats of one view.
#[derive(Clone, Debug)]
pub(crate) struct Quorum {
    pub(crate) epoch: Epoch,
    pub(crate) seats: Vec<VoteSeat>,
    shortcut: Option<Bug>,
}

impl Quorum {
    pub(crate) fn of(view: &View, runtime: &Runtime) -> Self {
        let shortcut = SHORTCUTS.into_iter().find(|&bug| runtime.planted(bug));
        Self { epoch: view.epoch, seats: view.seats(), shortcut }
    }

    pub(crate) fn seating(&self) -> Seating {
        Seating { epoch: self.epoch, seats: self.seats.len() as u8 }
    }

    pub(crate) fn has_changed_since(&self, then: Seating) -> bool {
        then.seats != self.seating().seats || self.those(|seat| seat.changed > then.epoch) != 0
    }

    pub(crate) fn online_seats(&self) -> impl Iterator<Item = VoteSeat> + '_ {
        self.seats.iter().copied().filter(|seat| seat.online)
    }

    pub(crate) fn disks_away(&self) -> impl Iterator<Item = DiskId> + '_ {
        self.seats.iter().filter(|seat| !seat.online).map(|seat| seat.disk)
    }

    /// Whether an online seat is missing from these `copies`, of which each seat has one.
    pub(crate) fn has_failed_seat<T>(&self, copies: &[Option<T>]) -> bool {
        self.seats.iter().zip(copies).any(|(seat, copy)| seat.online && copy.is_none())
    }

    pub(crate) fn those(&self, is_so: impl FnMut(&VoteSeat) -> bool) -> SeatSet {
        seat_set(self.seats.iter().map(is_so))
    }

    /// Whether enough seats are online for any write to count.
    pub(crate) fn may_write(&self) -> bool {
        self.suffice(self.those(|seat| seat.online))
    }

    /// Whether a log block is durable once these seats `have` it.
    pub(crate) fn is_durable(&self, have: SeatSet) -> bool {
        let online = self.those(|seat| seat.online);
        let have = have & online;
        // Otherwise the pages of a zone that outlives the others could hold half of a commit.
        let is_in_its_zone = |seat: VoteSeat| {
            self.shortcut == Some(Bug("QuorumIgnoresZones"))
                || !seat.zone_holds_data
                || have & self.those(|it| it.zone == seat.zone) != 0
        };
        self.is_met(have, online) && self.online_seats().all(is_in_its_zone)
            || self.shortcut == Some(Bug("AnyThreeMakeAQuorum")) && have.count_ones() >= COPIES
    }

    /// Whether a log block may have been durable although these seats `deny` it. The block before it
    /// was written by the seating `since`.
    pub(crate) fn may_have_been_durable(&self, deny: SeatSet, since: Seating) -> bool {
        if self.is_minority_of(since) {
            return deny & self.steady_since(since) != self.those(|_| true);
        }
        let all_moved = self.those(|seat| seat.moved > since.epoch);
        // Each of these was a group by itself, until the seats came to span three.
        let regrouped = all_moved & self.those(|seat| seat.changed <= since.epoch);
        let moved = all_moved & !regrouped | self.vanished(since);
        self.in_any_history(deny, since, |have, online| {
            let as_single_disks = (online & !have & !moved).count_ones() <= 1;
            regrouped != 0 && as_single_disks && are_many(have, online)
                || match moved {
                    0 => self.is_met(have, online),
                    _ => self.may_have_been_met(have, online, moved, since),
                }
        })
    }

    /// [`Self::is_met`], whichever groups the seats that have `moved` were in. All that is known is that three or
    /// more seats always span three groups.
    fn may_have_been_met(
        &self,
        have: SeatSet,
        online: SeatSet,
        moved: SeatSet,
        since: Seating,
    ) -> bool {
        let most_groups = |set: SeatSet| self.groups_of(set & !moved) + (set & moved).count_ones();
        let all = self.those(|_| true) | moved;
        let spanned = COPIES.min(since.seats.min(self.seating().seats).into());
        self.groups_of(online & !have & !moved) <= 1
            && are_many(have, online)
            && most_groups(have | all & !online) >= spanned
    }

    /// The same for a write that waits for every seat that is online.
    pub(crate) fn may_have_reached_all(&self, deny: SeatSet, since: Seating) -> bool {
        match self.is_minority_of(since) {
            true => deny & self.steady_since(since) == 0,
            false => self.in_any_history(deny, since, |have, online| have == online),
        }
    }

    /// The seat that has moved last, if that was after `then`, and if its former disk may speak for it from
    /// `former_group`. It may not if another seat is in that group, since one liar would have both.
    pub(crate) fn last_moved_since(&self, then: Seating, former_group: u16) -> Option<usize> {
        let (index, last) = self.seats.iter().enumerate().max_by_key(|(_, seat)| seat.moved)?;
        let alike = self.those(|seat| seat.moved == last.moved || seat.group == former_group);
        (alike == 1 << index && last.moved > then.epoch && then.seats == self.seating().seats)
            .then_some(index)
    }

    /// The seats that one epoch after `then` has added, and that have had no other disk. One move alone dates only one seat,
    /// or else also some of the old ones.
    pub(crate) fn added_since(&self, then: Seating) -> SeatSet {
        let added = seat_set((0..self.seats.len()).map(|index| index >= then.seats.into()));
        let last = self.seats[self.seats.len() - 1].moved;
        let came_together =
            added.count_ones() > 1 && self.those(|seat| seat.moved == last) == added;
        if came_together && last > then.epoch && u32::from(then.seats) >= COPIES {
            added
        } else {
            0
        }
    }

    /// Whether these seats are a [`Minority`](conclave_cluster::Minority) that has been opened since `then`. The operator
    /// has given up what only the others had, so each of these is believed, unless it may have been away.
    fn is_minority_of(&self, then: Seating) -> bool {
        self.seats.len() < COPIES as usize && self.seats.len() < then.seats.into()
    }

    fn steady_since(&self, then: Seating) -> SeatSet {
        self.those(|seat| seat.changed <= then.epoch)
    }

    /// Tries each liar, and each seat that has changed both as online and as offline.
    fn in_any_history(
        &self,
        deny: SeatSet,
        since: Seating,
        has_counted: impl Fn(SeatSet, SeatSet) -> bool,
    ) -> bool {
        let changed = match self.shortcut {
            Some(Bug("SealerForgetsAbsences")) => 0,
            _ => self.those(|seat| seat.changed > since.epoch) | self.vanished(since),
        };
        let steady = self.those(|seat| seat.online) & !changed;
        let fewest = fewest_online(self.seats.len().min(since.seats.into()));
        // A single seat, which only tests have, must be believed.
        let may_lie = self.seats.len() > 1 && self.shortcut != Some(Bug("SealerTrustsEveryDisk"));
        let liars =
            self.seats.iter().map(|seat| self.those(|it| may_lie && it.group == seat.group));
        let onlines = subsets(changed).map(|some| steady | some);
        onlines
            .filter(|online| online.count_ones() >= fewest)
            .any(|online| liars.clone().any(|liar| has_counted((!deny | liar) & online, online)))
    }

    /// Stand-ins for the seats that there were then, beyond the number that there are now.
    fn vanished(&self, since: Seating) -> SeatSet {
        seat_set((0..usize::from(since.seats)).map(|index| index >= self.seats.len()))
    }

    fn suffice(&self, online: SeatSet) -> bool {
        let fewest = fewest_online(self.seats.len());
        online.count_ones() >= fewest && self.groups_of(online) >= fewest.min(2)
    }

    fn is_met(&self, have: SeatSet, online: SeatSet) -> bool {
        self.suffice(online)
            && self.groups_of(online & !have) <= 1
            && are_many(have, online)
            && self.groups_of(have) >= self.groups_of(online).min(COPIES)
    }

    fn groups_of(&self, mut set: SeatSet) -> u32 {
        let mut count = 0;
        while let Some(seat) = self.seats.get(set.trailing_zeros() as usize) {
            set &= !self.those(|it| it.group == seat.group);
            count += 1;
        }
        count
    }
}

/// Given for each seat, in order, whether it belongs.
pub(crate) fn seat_set(members: impl IntoIterator<Item = bool>) -> SeatSet {
    members.into_iter().enumerate().map(|(index, is_in)| SeatSet::from(is_in) << index).sum()
}

fn fewest_online(seats: usize) -> u32 {
    seats as u32 / 2 + 1
}

fn are_many(have: SeatSet, online: SeatSet) -> bool {
    have.count_ones() >= online.count_ones().min(COPIES)
}

fn subsets(of: SeatSet) -> impl Iterator<Item = SeatSet> {
    std::iter::successors(Some(of), move |it| it.checked_sub(1).map(|it| it & of))
}

#[cfg(test)]
mod tests;
