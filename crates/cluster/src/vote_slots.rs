//! The vote slots of the vote disks, over which the layers above count their quorums.

use std::collections::BTreeSet;

use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

use crate::{Disk, Refusal, Stamp, View, Zones};

/// With fewer failure groups than these, no quorum outlasts the loss of each.
pub const VOTE_GROUPS_MIN: usize = 3;

/// Refuses votes that would lie in too few of these failure `groups`. Only a cluster of release 0.5 or before
/// can have such votes, or a minority that has been opened.
pub fn check_vote_groups(groups: impl IntoIterator<Item = u16>) -> Result<(), Refusal> {
    let count = BTreeSet::from_iter(groups).len();
    if count < VOTE_GROUPS_MIN { Err(Refusal::FewVoteGroups(count)) } else { Ok(()) }
}

/// A vote, and one copy of each file that the vote disks keep.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoteSlot {
    pub disk: DiskId,
    /// The disk's failure group. If the vote slots span fewer than three, each disk counts as a group.
    pub group: u16,
    /// That group's zone. If the vote slots span fewer than three failure groups, each of those counts as a zone.
    pub zone: u16,
    /// Whether any disk of that zone holds pages and runs.
    pub zone_holds_data: bool,
    /// It takes every write, and its files are up to date but for [the rings](View::has_whole_logs). That may be so while the rest of its disk is still resyncing. If only its disk is online, it is
    /// *suspended*: it takes no logs, nor marks and metadata if it is [stale](View::stale_vote_slots), and can come back at any moment.
    pub online: bool,
    /// The last epoch in which any of the above changed. A restart through which the disk stays
    /// online is no change, although it raises [`Disk::since`](crate::Disk::since). Nor is it one that the disk
    /// has come to count with its failure group, now that the vote slots span three.
    pub changed: Epoch,
    /// The last epoch in which its disk or group changed, or its zone with those. What they were before is not known.
    /// If that was no change, the disk was a group by itself.
    pub moved: Epoch,
}

/// What the record keeps of a [`VoteSlot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StoredVoteSlot {
    disk: DiskId,
    online: bool,
    changed: Epoch,
    moved: Epoch,
}

impl View {
    /// A vote slot keeps its place in this list when it moves to another disk. Only fewer vote slots close ranks.
    pub fn vote_slots(&self) -> Vec<VoteSlot> {
        let is_narrow = self.are_vote_slots_narrow();
        let zone_of = |disk: &Disk| match is_narrow {
            true => disk.failure_group,
            false => self.zones.of_group(disk.failure_group),
        };
        let vote_slot = |stored: &StoredVoteSlot| {
            let StoredVoteSlot { disk, online, changed, moved } = *stored;
            let group = self.vote_slot_group_of(disk);
            let zone = zone_of(&self.disks[&disk]);
            let zone_holds_data =
                self.disks.values().any(|it| it.holds_data && zone_of(it) == zone);
            VoteSlot { disk, group, zone, zone_holds_data, online, changed, moved }
        };
        self.vote_slots.iter().map(vote_slot).collect()
    }

    /// The [group](VoteSlot::group) with which `disk` counts among the vote slots.
    pub fn vote_slot_group_of(&self, disk: DiskId) -> u16 {
        if self.are_vote_slots_narrow() { disk.0 } else { self.disks[&disk].failure_group }
    }

    fn are_vote_slots_narrow(&self) -> bool {
        check_vote_groups(self.vote_slots.iter().map(|it| self.disks[&it.disk].failure_group))
            .is_err()
    }

    /// Gives each vote disk a vote slot that has no past.
    pub(crate) fn found_vote_slots(&mut self) {
        self.found_vote_slots_as_of(self.epoch);
    }

    pub(crate) fn found_vote_slots_as_of(&mut self, epoch: Epoch) {
        let vote_slot =
            |disk| StoredVoteSlot { changed: epoch, moved: epoch, ..self.new_vote_slot(disk) };
        self.vote_slots = self.vote_disks().map(vote_slot).collect();
    }

    fn new_vote_slot(&self, disk: DiskId) -> StoredVoteSlot {
        StoredVoteSlot {
            disk,
            online: self.is_online(disk),
            changed: self.epoch,
            moved: self.epoch,
        }
    }

    pub fn has_online_vote_slot(&self, disk: DiskId) -> bool {
        self.vote_slots.iter().any(|vote_slot| vote_slot.disk == disk && vote_slot.online)
    }

    /// Whether `disk` has an online vote slot on which every ring is whole. Only such a one counts towards what may be lost.
    /// Any change of the vote slot ends that, and only [`Membership::note_whole_logs`](crate::Membership::note_whole_logs)
    /// brings it about.
    pub fn has_whole_logs(&self, disk: DiskId) -> bool {
        // No ring is older than the first epoch.
        let whole_in = self.logs_whole_in.max(Epoch(1));
        self.vote_slots.iter().any(|it| it.disk == disk && it.online && it.changed <= whole_in)
            && !self.stale_vote_slots.contains(&disk)
    }

    /// In how many groups the vote slots lie that are not stale, online or not.
    pub fn groups_with_marks(&self) -> usize {
        let current = self.vote_disks().filter(|disk| !self.stale_vote_slots.contains(disk));
        BTreeSet::from_iter(current.map(|disk| self.vote_slot_group_of(disk))).len()
    }

    /// The vote slots that are online, and do not count yet.
    pub fn refilling_vote_slots(&self) -> impl Iterator<Item = DiskId> + '_ {
        let online = self.vote_slots.iter().filter(|it| it.online).map(|it| it.disk);
        online.filter(|&disk| !self.has_whole_logs(disk))
    }

    /// Whether `disk` has an online vote slot, and the vote slots hold anything yet.
    pub(crate) fn keeps_logs(&self, disk: DiskId) -> bool {
        self.has_online_vote_slot(disk) && !self.mirror_sets.is_empty()
    }

    pub fn suspended_vote_slots(&self) -> impl Iterator<Item = DiskId> + '_ {
        let away = self.vote_slots.iter().filter(|it| !it.online);
        away.map(|it| it.disk).filter(|&disk| self.is_online(disk))
    }

    /// Whether one of `disks` has an online vote slot without which the online ones are still enough. Stale ones do not count.
    pub fn can_suspend_any(&self, disks: &[DiskId]) -> bool {
        disks.iter().any(|&disk| {
            let without = Vec::from_iter(self.stale_vote_slots.iter().copied().chain([disk]));
            self.is_online(disk) && self.keeps_logs(disk) && self.has_ample_logs_without(&without)
        })
    }

    /// Whether the other online vote slots lie in three groups, and in each zone with data that has a vote disk at hand.
    /// On fewer, the loss of one group or zone would leave the end of a dead writer's log in doubt.
    pub fn has_ample_logs_without(&self, disks: &[DiskId]) -> bool {
        let all = self.vote_slots();
        let kept = || all.iter().filter(|it| it.online && !disks.contains(&it.disk));
        let mut at_hand = all.iter().filter(|it| it.online || self.is_online(it.disk));
        kept().count() >= self.vote_majority()
            && check_vote_groups(kept().map(|it| it.group)).is_ok()
            && at_hand.all(|it| !it.zone_holds_data || kept().any(|other| other.zone == it.zone))
    }

    /// Whether the vote slot of `disk` can be spared, since `needed` others in two groups are `sound`, and online or suspended.
    pub(crate) fn can_spare_vote_slot(
        &self,
        disk: DiskId,
        needed: usize,
        sound: impl Fn(DiskId) -> bool,
    ) -> bool {
        let mut others = self.vote_slots();
        others.retain(|vote_slot| {
            let is_at_hand = vote_slot.online || self.is_online(vote_slot.disk);
            vote_slot.disk != disk && is_at_hand && sound(vote_slot.disk)
        });
        !self.keeps_logs(disk)
            || others.len() >= needed
                && others.iter().any(|vote_slot| vote_slot.group != others[0].group)
    }

    /// Whether `disk` has come back blank, and its copies of the vote disks' files have yet to be zeroed. Only its header
    /// need have been wiped, so they may be those of a history that was given up. They are zeroed before its vote slot comes online.
    pub fn may_hold_foreign_vote_files(&self, disk: DiskId) -> bool {
        let Some(behind) = self.disks.get(&disk).and_then(|it| it.behind) else { return false };
        let has_been_online =
            |it: &StoredVoteSlot| it.disk == disk && (it.online || it.changed > behind.since);
        behind.rolled_back
            && behind.lowest_stamp == Some(Stamp::default())
            && !self.vote_slots.iter().any(has_been_online)
    }

    /// Does nothing unless `disk` has a vote slot.
    pub(crate) fn set_vote_slot_online(&mut self, disk: DiskId, online: bool) {
        for vote_slot in
            self.vote_slots.iter_mut().filter(|it| it.disk == disk && it.online != online)
        {
            (vote_slot.online, vote_slot.changed) = (online, self.epoch);
        }
    }

    /// Makes `voters` the vote disks. Those that stay keep their vote slots, and the others take the free ones.
    pub(crate) fn move_vote_slots(&mut self, voters: &BTreeSet<DiskId>) {
        let (before, was_narrow) = (self.vote_slots(), self.are_vote_slots_narrow());
        let mut newcomers =
            voters.iter().filter(|it| !self.disks[it].vote).map(|&disk| self.new_vote_slot(disk));
        let keep_or_fill = |vote_slot: &StoredVoteSlot| {
            Some(*vote_slot).filter(|it| voters.contains(&it.disk)).or_else(|| newcomers.next())
        };
        let mut vote_slots = Vec::from_iter(self.vote_slots.iter().filter_map(keep_or_fill));
        vote_slots.extend(newcomers);
        self.vote_slots = vote_slots;
        self.stale_vote_slots.retain(|disk| voters.contains(disk));
        self.disks.iter_mut().for_each(|(id, disk)| disk.vote = voters.contains(id));

        // A vote slot that stays on its disk has moved too, if quorums now count it otherwise.
        let (after, place) = (self.vote_slots(), |vote_slot: &VoteSlot| {
            (vote_slot.disk, vote_slot.group, vote_slot.zone)
        });
        for (vote_slot, now) in self.vote_slots.iter_mut().zip(&after) {
            if !before.iter().any(|then| place(then) == place(now)) {
                vote_slot.moved = self.epoch;
                vote_slot.changed = if was_narrow { vote_slot.changed } else { self.epoch };
            }
        }
    }

    /// For a minority that is opened. Its vote slots go on saying since when they have been sent every write.
    pub(crate) fn keep_only_vote_slots(&mut self, voters: &BTreeSet<DiskId>) {
        let mut kept = self.vote_slots.clone();
        kept.retain(|vote_slot| voters.contains(&vote_slot.disk));
        self.move_vote_slots(voters);
        self.vote_slots.iter_mut().zip(kept).for_each(|(now, then)| now.changed = then.changed);
    }

    /// Zones only add to what a write must reach, so no vote slot has moved.
    pub(crate) fn rezone_vote_slots(&mut self, zones: Zones) {
        let before = self.vote_slots();
        self.zones = zones;
        for ((now, then), vote_slot) in
            self.vote_slots().into_iter().zip(before).zip(&mut self.vote_slots)
        {
            vote_slot.changed = if now == then { vote_slot.changed } else { self.epoch };
        }
    }

    pub(crate) fn each_vote_disk_has_one_vote_slot(&self) -> bool {
        let mut voting = Vec::from_iter(self.vote_slots.iter().map(|vote_slot| vote_slot.disk));
        voting.sort_unstable();
        self.vote_disks().eq(voting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;
    use crate::{Change, DiskEvent, DiskState, fixture};

    fn next(base: &Record) -> Record {
        let mut next = base.successor(&fixture::hindsight(Default::default()));
        next.former_vote_disks.clear();
        next
    }

    fn with_votes(base: &Record, disks: &[u16]) -> Record {
        let (mut next, disks) = (next(base), disks.iter().copied().map(DiskId).collect());
        Change::SetVoteDisks(disks).apply(&mut next, &Default::default()).unwrap();
        assert!(next.view.each_vote_disk_has_one_vote_slot());
        next
    }

    /// Each vote slot's disk, last change and last move.
    fn dates(record: &Record) -> Vec<(u16, u64, u64)> {
        record.view.vote_slots().iter().map(|it| (it.disk.0, it.changed.0, it.moved.0)).collect()
    }

    #[test]
    fn a_vote_slot_changes_when_it_leaves_or_comes_online_and_not_when_it_restarts() {
        let mut record = fixture::first_record(1, 4, &[]);
        for (state, event, changed) in [
            (DiskState::Online, DiskEvent::Reopened, 0),
            (DiskState::Offline, DiskEvent::Died, 3),
            (DiskState::Resyncing, DiskEvent::Returned, 3),
            (DiskState::Online, DiskEvent::Resynced, 5),
        ] {
            record = next(&record);
            record.move_disk(DiskId(2), state, event);
            assert_eq!(dates(&record), [(1, 0, 0), (2, changed, 0), (3, 0, 0)]);
            assert_eq!(record.view.vote_slots()[1].online, state == DiskState::Online);
        }
    }

    #[test]
    fn a_vote_slot_may_come_online_before_its_disk_and_leaves_with_it() {
        let (mut record, disk) = (next(&fixture::first_record(1, 4, &[])), DiskId(2));
        let catch_up = |record: &mut Record, since| {
            Change::VoteSlotResynced { disk, since: Epoch(since) }
                .apply(record, &Default::default())
        };
        record.move_disk(disk, DiskState::Resyncing, DiskEvent::Restarted);
        record = next(&record);
        catch_up(&mut record, 2).unwrap();
        assert!(record.view.has_online_vote_slot(disk) && !record.view.is_online(disk));
        let (mut whole, mut restarted) = (next(&record), next(&record));
        whole.move_disk(disk, DiskState::Online, DiskEvent::Resynced);
        assert_eq!(dates(&whole)[1], (2, 3, 0));
        restarted.move_disk(disk, DiskState::Resyncing, DiskEvent::Restarted);
        assert!(catch_up(&mut restarted, 2).is_err() && !restarted.view.has_online_vote_slot(disk));
    }

    #[test]
    fn a_vote_slot_has_whole_logs_only_from_a_proof_that_began_after_its_last_change() {
        let (mut record, disk) = (next(&fixture::first_record(1, 4, &[])), DiskId(2));
        record.move_disk(disk, DiskState::Offline, DiskEvent::Died);
        record.view.logs_whole_in = record.epoch();
        assert!(record.view.has_whole_logs(DiskId(1)) && !record.view.has_whole_logs(disk));
        record = next(&record);
        record.move_disk(disk, DiskState::Online, DiskEvent::Resynced);
        assert_eq!(Vec::from_iter(record.view.refilling_vote_slots()), [disk]);
        record.view.logs_whole_in = record.epoch();
        let moved = with_votes(&record, &[2, 3, 4]).view;
        assert_eq!(Vec::from_iter(moved.refilling_vote_slots()), [DiskId(4)]);
        assert!(moved.has_whole_logs(disk) && !moved.has_whole_logs(DiskId(1)));
    }

    #[test]
    fn only_spare_vote_slots_are_suspended_and_they_return_when_another_leaves() {
        let five = with_votes(
            &fixture::first_record(1, 6, &[&[1, 2], &[3, 4], &[5, 6]]),
            &[1, 2, 3, 4, 5],
        );
        let suspended = |it: &Record| Vec::from_iter(it.view.suspended_vote_slots().map(|it| it.0));
        let suspend = |record: &mut Record| {
            let change = Change::SuspendVoteSlots([1, 2, 3].map(DiskId).into());
            change.apply(record, &Default::default()).unwrap();
        };
        let mut record = next(&five);
        record.view.level = conclave_types::Level::V0_5;
        suspend(&mut record);
        assert!(record.events().is_empty());
        record.view.level = conclave_types::Level::V0_6;
        suspend(&mut record);
        assert_eq!(suspended(&record), [1, 2]);
        assert!(record.view.is_covered(DiskId(3), |_| true));
        assert!(!record.view.is_covered(DiskId(3), |it| it.0 > 2));

        let mut record = next(&record);
        record.move_disk(DiskId(1), DiskState::Offline, DiskEvent::Died);
        assert_eq!(suspended(&record), [2]);
        record.move_disk(DiskId(3), DiskState::Offline, DiskEvent::Died);
        let online = record.view.vote_slots().into_iter().filter(|it| it.online);
        assert_eq!(
            Vec::from_iter(online.map(|it| (it.disk.0, it.changed.0))),
            [(2, 4), (4, 2), (5, 2)]
        );
    }

    #[test]
    fn a_suspended_vote_slot_is_stale_until_it_has_been_online_throughout_a_renewal() {
        let pairs: [&[u16]; 3] = [&[1, 2], &[3, 4], &[5, 6]];
        let mut record = with_votes(&fixture::first_record(1, 6, &pairs), &[1, 2, 3, 4, 5]);
        let mut apply = |change: Change| {
            let mut draft = next(&record);
            change.apply(&mut draft, &Default::default()).map(|()| record = draft)?;
            let stale = record.view.stale_vote_slots.iter().map(|it| it.0);
            Ok::<_, Refusal>((Vec::from_iter(stale), record.epoch()))
        };
        let suspend =
            |disks: &[u16]| Change::SuspendVoteSlots(disks.iter().copied().map(DiskId).collect());
        let (stale, suspended) = apply(suspend(&[1, 2])).unwrap();
        assert_eq!(stale, [1, 2]);
        assert_eq!(apply(Change::VoteSlotsRenewed(suspended)).unwrap().0, [1, 2]);
        let (_, resumed) = apply(Change::ResumeVoteSlots).unwrap();
        assert_eq!(apply(Change::VoteSlotsRenewed(suspended)).unwrap().0, [1, 2]);
        assert_eq!(apply(suspend(&[3])).unwrap().0, [1, 2]);
        assert!(apply(Change::SetVoteDisks([1, 2, 3].map(DiskId).into())).is_err());
        apply(suspend(&[2])).unwrap();
        assert_eq!(apply(Change::VoteSlotsRenewed(resumed)).unwrap().0, [2]);
        assert!(
            apply(Change::SetVoteDisks([1, 3, 4, 5, 6].map(DiskId).into())).unwrap().0.is_empty()
        );
    }

    #[test]
    fn a_suspended_vote_slot_stays_away_while_the_others_are_ample() {
        let pairs: [&[u16]; 3] = [&[1, 2], &[3, 4], &[5, 6]];
        let mut record = next(&with_votes(&fixture::first_record(1, 6, &pairs), &[1, 2, 3, 4, 5]));
        Change::SuspendVoteSlots(vec![DiskId(2)]).apply(&mut record, &Default::default()).unwrap();
        record.move_disk(DiskId(1), DiskState::Offline, DiskEvent::Failed);
        assert!(record.view.suspended_vote_slots().eq([DiskId(2)]));
    }

    #[test]
    fn a_suspension_leaves_the_logs_in_three_groups_and_in_each_zone_with_data() {
        let three = fixture::first_record(1, 6, &[&[1, 2], &[3, 4], &[5, 6]]);
        let five = with_votes(&three, &[1, 2, 3, 4, 5]);
        let suspend = |base: &Record, disks: [u16; 2]| {
            let mut record = next(base);
            record.view.level = conclave_types::Level::V0_6;
            let change = Change::SuspendVoteSlots(disks.map(DiskId).into());
            change.apply(&mut record, &Default::default()).unwrap();
            Vec::from_iter(record.view.suspended_vote_slots().map(|it| it.0))
        };
        assert!(suspend(&three, [1, 2]).is_empty());

        let mut crowded = five.clone();
        crowded.view.disks.get_mut(&DiskId(5)).unwrap().failure_group = 3;
        assert_eq!(suspend(&crowded, [1, 2]), [1]);

        let mut stretched = five.clone();
        (1..)
            .zip([1, 2, 1, 2, 3, 2])
            .for_each(|(it, zone)| stretched.view.zones.put_group(it, zone));
        stretched.view.disks.get_mut(&DiskId(5)).unwrap().holds_data = false;
        assert_eq!(suspend(&stretched, [1, 2]), [1, 2]);
        assert_eq!(suspend(&stretched, [1, 3]), [1]);

        let mut moved = five;
        [1, 2].into_iter().for_each(|it| moved.view.set_vote_slot_online(DiskId(it), false));
        assert!(moved.view.has_ample_logs_without(&[]));
        assert!(!with_votes(&moved, &[1, 3, 4]).view.has_ample_logs_without(&[]));
    }

    #[test]
    fn a_vote_slot_keeps_its_place_when_it_moves() {
        let moved = with_votes(&fixture::first_record(1, 6, &[]), &[2, 3, 6]);
        assert_eq!(dates(&moved), [(6, 2, 2), (2, 0, 0), (3, 0, 0)]);
        let five = with_votes(&moved, &[2, 3, 4, 5, 6]);
        assert_eq!(dates(&five), [(6, 2, 2), (2, 0, 0), (3, 0, 0), (4, 3, 3), (5, 3, 3)]);
        assert_eq!(dates(&with_votes(&five, &[1, 3, 5])), [(1, 4, 4), (3, 0, 0), (5, 3, 3)]);
    }

    #[test]
    fn level_6_waits_for_votes_in_three_failure_groups() {
        let mut record = next(&fixture::first_record(1, 4, &[]));
        record.view.level = conclave_types::Level::V0_5;
        record.view.disks.get_mut(&DiskId(3)).unwrap().failure_group =
            record.view.disks[&DiskId(1)].failure_group;
        let (level, instances) = (conclave_types::Level::V0_6, BTreeSet::new());
        let outcome =
            Change::RaiseLevel { level, instances }.apply(&mut record, &Default::default());
        assert_eq!(outcome, Err(Refusal::FewVoteGroups(2)));
    }

    #[test]
    fn with_under_three_failure_groups_disks_are_groups_and_hosts_are_zones() {
        let mut record = fixture::first_record(1, 4, &[]);
        record.view.zones.put_group(30, 7);
        for (disk, group) in record.view.disks.values_mut().zip([10, 20, 30, 10]) {
            disk.failure_group = group;
        }
        let places =
            |it: &Record| Vec::from_iter(it.view.vote_slots().iter().map(|s| (s.group, s.zone)));
        assert_eq!(places(&record), [(10, 0), (20, 0), (30, 7)]);
        let narrow = with_votes(&record, &[1, 2, 4]);
        assert_eq!(places(&narrow), [(1, 10), (2, 20), (4, 10)]);
        assert_eq!(dates(&narrow), [1, 2, 4].map(|disk| (disk, 2, 2)));
        assert_eq!(dates(&with_votes(&narrow, &[1, 2, 3])), [(1, 2, 3), (2, 2, 3), (3, 3, 3)]);
    }
}
