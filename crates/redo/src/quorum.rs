//! When a write to the vote disks counts, and when it can be shown that one never did. Nothing here does I/O.
//!
//! The second follows from the first. A write may have counted if the rule could have been met by the
//! vote slots that do not deny it, together with any one failure group, which may lie.

use conclave_cluster::{View, VoteSlot};
use conclave_runtime::{Bug, Runtime};
use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

/// Some of the vote slots, a bit for each.
pub(crate) type VoteSlotSet = u8;

pub(crate) const VOTE_SLOTS_MAX: u8 = 5;

/// So many copies outlast one group that lies and another that cannot tell.
pub(crate) const COPIES: u32 = 3;

const SHORTCUTS: [Bug; 4] = [
    Bug("AnyThreeMakeAQuorum"),
    Bug("SealerTrustsEveryDisk"),
    Bug("SealerForgetsAbsences"),
    Bug("QuorumIgnoresZones"),
];

/// The view by which something was written. Its writer goes by no older one afterwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct VoteLayout {
    pub(crate) epoch: Epoch,
    pub(crate) vote_slots: u8,
}

/// The vote slots of one view.
#[derive(Clone, Debug)]
pub(crate) struct Quorum {
    pub(crate) epoch: Epoch,
    pub(crate) vote_slots: Vec<VoteSlot>,
    shortcut: Option<Bug>,
}

impl Quorum {
    pub(crate) fn of(view: &View, runtime: &Runtime) -> Self {
        let shortcut = SHORTCUTS.into_iter().find(|&bug| runtime.planted(bug));
        Self { epoch: view.epoch, vote_slots: view.vote_slots(), shortcut }
    }

    pub(crate) fn vote_layout(&self) -> VoteLayout {
        VoteLayout { epoch: self.epoch, vote_slots: self.vote_slots.len() as u8 }
    }

    pub(crate) fn has_changed_since(&self, then: VoteLayout) -> bool {
        then.vote_slots != self.vote_layout().vote_slots
            || self.those(|vote_slot| vote_slot.changed > then.epoch) != 0
    }

    pub(crate) fn online_vote_slots(&self) -> impl Iterator<Item = VoteSlot> + '_ {
        self.vote_slots.iter().copied().filter(|vote_slot| vote_slot.online)
    }

    pub(crate) fn disks_away(&self) -> impl Iterator<Item = DiskId> + '_ {
        self.vote_slots.iter().filter(|vote_slot| !vote_slot.online).map(|vote_slot| vote_slot.disk)
    }

    /// Whether an online vote slot is missing from these `copies`, of which each vote slot has one.
    pub(crate) fn has_failed_vote_slot<T>(&self, copies: &[Option<T>]) -> bool {
        self.vote_slots
            .iter()
            .zip(copies)
            .any(|(vote_slot, copy)| vote_slot.online && copy.is_none())
    }

    pub(crate) fn those(&self, is_so: impl FnMut(&VoteSlot) -> bool) -> VoteSlotSet {
        vote_slot_set(self.vote_slots.iter().map(is_so))
    }

    /// Whether enough vote slots are online for any write to count.
    pub(crate) fn may_write(&self) -> bool {
        self.suffice(self.those(|vote_slot| vote_slot.online))
    }

    /// Whether a log block is durable once these vote slots `have` it.
    pub(crate) fn is_durable(&self, have: VoteSlotSet) -> bool {
        let online = self.those(|vote_slot| vote_slot.online);
        let have = have & online;
        // Otherwise the pages of a zone that outlives the others could hold half of a commit.
        let is_in_its_zone = |vote_slot: VoteSlot| {
            self.shortcut == Some(Bug("QuorumIgnoresZones"))
                || !vote_slot.zone_holds_data
                || have & self.those(|it| it.zone == vote_slot.zone) != 0
        };
        self.is_met(have, online) && self.online_vote_slots().all(is_in_its_zone)
            || self.shortcut == Some(Bug("AnyThreeMakeAQuorum")) && have.count_ones() >= COPIES
    }

    /// Whether a log block may have been durable although these vote slots `deny` it. The block before it
    /// was written by the vote layout `since`.
    pub(crate) fn may_have_been_durable(&self, deny: VoteSlotSet, since: VoteLayout) -> bool {
        if self.is_minority_of(since) {
            return deny & self.steady_since(since) != self.those(|_| true);
        }
        let all_moved = self.those(|vote_slot| vote_slot.moved > since.epoch);
        // Each of these was a group by itself, until the vote slots came to span three.
        let regrouped = all_moved & self.those(|vote_slot| vote_slot.changed <= since.epoch);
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

    /// [`Self::is_met`], whichever groups the vote slots that have `moved` were in. All that is known is that three or
    /// more vote slots always span three groups.
    fn may_have_been_met(
        &self,
        have: VoteSlotSet,
        online: VoteSlotSet,
        moved: VoteSlotSet,
        since: VoteLayout,
    ) -> bool {
        let most_groups =
            |set: VoteSlotSet| self.groups_of(set & !moved) + (set & moved).count_ones();
        let all = self.those(|_| true) | moved;
        let spanned = COPIES.min(since.vote_slots.min(self.vote_layout().vote_slots).into());
        self.groups_of(online & !have & !moved) <= 1
            && are_many(have, online)
            && most_groups(have | all & !online) >= spanned
    }

    /// The same for a write that waits for every vote slot that is online.
    pub(crate) fn may_have_reached_all(&self, deny: VoteSlotSet, since: VoteLayout) -> bool {
        match self.is_minority_of(since) {
            true => deny & self.steady_since(since) == 0,
            false => self.in_any_history(deny, since, |have, online| have == online),
        }
    }

    /// The vote slot that has moved last, if that was after `then`, and if its former disk may speak for it from
    /// `former_group`. It may not if another vote slot is in that group, since one liar would have both.
    pub(crate) fn last_moved_since(&self, then: VoteLayout, former_group: u16) -> Option<usize> {
        let (index, last) =
            self.vote_slots.iter().enumerate().max_by_key(|(_, vote_slot)| vote_slot.moved)?;
        let alike = self
            .those(|vote_slot| vote_slot.moved == last.moved || vote_slot.group == former_group);
        (alike == 1 << index
            && last.moved > then.epoch
            && then.vote_slots == self.vote_layout().vote_slots)
            .then_some(index)
    }

    /// The vote slots that one epoch after `then` has added, and that have had no other disk. One move alone dates only one vote slot,
    /// or else also some of the old ones.
    pub(crate) fn added_since(&self, then: VoteLayout) -> VoteSlotSet {
        let added =
            vote_slot_set((0..self.vote_slots.len()).map(|index| index >= then.vote_slots.into()));
        let last = self.vote_slots[self.vote_slots.len() - 1].moved;
        let came_together =
            added.count_ones() > 1 && self.those(|vote_slot| vote_slot.moved == last) == added;
        if came_together && last > then.epoch && u32::from(then.vote_slots) >= COPIES {
            added
        } else {
            0
        }
    }

    /// Whether these vote slots are a [`Minority`](conclave_cluster::Minority) that has been opened since `then`. The operator
    /// has given up what only the others had, so each of these is believed, unless it may have been away.
    fn is_minority_of(&self, then: VoteLayout) -> bool {
        self.vote_slots.len() < COPIES as usize && self.vote_slots.len() < then.vote_slots.into()
    }

    pub(crate) fn steady_since(&self, then: VoteLayout) -> VoteSlotSet {
        self.those(|vote_slot| vote_slot.changed <= then.epoch)
    }

    /// Tries each liar, and each vote slot that has changed both as online and as offline.
    fn in_any_history(
        &self,
        deny: VoteSlotSet,
        since: VoteLayout,
        has_counted: impl Fn(VoteSlotSet, VoteSlotSet) -> bool,
    ) -> bool {
        let changed = match self.shortcut {
            Some(Bug("SealerForgetsAbsences")) => 0,
            _ => self.those(|vote_slot| vote_slot.changed > since.epoch) | self.vanished(since),
        };
        let steady = self.those(|vote_slot| vote_slot.online) & !changed;
        let fewest = fewest_online(self.vote_slots.len().min(since.vote_slots.into()));
        // A single vote slot, which only tests have, must be believed.
        let may_lie =
            self.vote_slots.len() > 1 && self.shortcut != Some(Bug("SealerTrustsEveryDisk"));
        let liars = self
            .vote_slots
            .iter()
            .map(|vote_slot| self.those(|it| may_lie && it.group == vote_slot.group));
        let onlines = subsets(changed).map(|some| steady | some);
        onlines
            .filter(|online| online.count_ones() >= fewest)
            .any(|online| liars.clone().any(|liar| has_counted((!deny | liar) & online, online)))
    }

    /// Stand-ins for the vote slots that there were then, beyond the number that there are now.
    fn vanished(&self, since: VoteLayout) -> VoteSlotSet {
        vote_slot_set(
            (0..usize::from(since.vote_slots)).map(|index| index >= self.vote_slots.len()),
        )
    }

    fn suffice(&self, online: VoteSlotSet) -> bool {
        let fewest = fewest_online(self.vote_slots.len());
        online.count_ones() >= fewest && self.groups_of(online) >= fewest.min(2)
    }

    fn is_met(&self, have: VoteSlotSet, online: VoteSlotSet) -> bool {
        self.suffice(online)
            && self.groups_of(online & !have) <= 1
            && are_many(have, online)
            && self.groups_of(have) >= self.groups_of(online).min(COPIES)
    }

    fn groups_of(&self, mut set: VoteSlotSet) -> u32 {
        let mut count = 0;
        while let Some(vote_slot) = self.vote_slots.get(set.trailing_zeros() as usize) {
            set &= !self.those(|it| it.group == vote_slot.group);
            count += 1;
        }
        count
    }
}

/// Given for each vote slot, in order, whether it belongs.
pub(crate) fn vote_slot_set(members: impl IntoIterator<Item = bool>) -> VoteSlotSet {
    members.into_iter().enumerate().map(|(index, is_in)| VoteSlotSet::from(is_in) << index).sum()
}

fn fewest_online(vote_slots: usize) -> u32 {
    vote_slots as u32 / 2 + 1
}

fn are_many(have: VoteSlotSet, online: VoteSlotSet) -> bool {
    have.count_ones() >= online.count_ones().min(COPIES)
}

fn subsets(of: VoteSlotSet) -> impl Iterator<Item = VoteSlotSet> {
    std::iter::successors(Some(of), move |it| it.checked_sub(1).map(|it| it & of))
}

#[cfg(test)]
mod tests;
