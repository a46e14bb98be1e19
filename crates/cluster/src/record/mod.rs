//! The epoch record: the one value that the vote disks decide, and that every disk enforces.
//!
//! On disk it is one byte, [`FORMAT_VERSION`], and then the [`Record`], [`View::logs_whole_in`] and [`View::stale_vote_slots`] in the common encoding.

#[cfg(test)]
mod golden;
mod legacy;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use conclave_disk::{FenceRecord, RECORD_BYTES_MAX, Stamp};
use conclave_runtime::Bug;
use conclave_types::{DiskId, Epoch, Incarnation, Level, Member, NodeId, codec, number_type};
use serde::{Deserialize, Serialize};

use crate::history::HISTORY_LENGTH;
use crate::lineage::Lineage;
use crate::report::{DISKS_MAX, NODES_MAX};
use crate::{Disk, DiskEvent, DiskState, EpochSummary, Error, Event, NodeAddresses, Reason};
use crate::{Timeline, Timing, View};
use legacy::LegacyRecord;

/// That of the record alone. The formats of the layers above follow [`View::level`].
pub(crate) const FORMAT_VERSION: u8 = 9;

/// That of levels 2 to 6, which ends with the [`Record`].
pub(crate) const FORMAT_WITHOUT_WHOLE_LOGS: u8 = 8;

/// A test build can pose as the next release, whose records this one could not read.
fn format_at(level: Level) -> Option<u8> {
    match level {
        Level::LEGACY => Some(legacy::FORMAT_VERSION),
        _ if (Level::V0_2..Level::V0_7).contains(&level) => Some(FORMAT_WITHOUT_WHOLE_LOGS),
        Level::V0_7 => Some(FORMAT_VERSION),
        _ => (Bug::CAN_BE_PLANTED && level == Level::CURRENT.next()).then_some(FORMAT_VERSION + 1),
    }
}

/// The most bytes that earlier epochs take in a record.
const HISTORY_BYTES: usize = 8 << 10;

/// Kept free for what no record can refuse: its history, the events of one epoch in which everything
/// changes, its lineage, and the numbers of every node and disk growing longer.
const RESERVE_BYTES: usize = HISTORY_BYTES + (23 << 10);

/// The node that formats the disks. It is a member only until that is done, and has no address.
pub const FORMATTER: NodeId = NodeId(0);

number_type! {
    /// Drawn at random for each attempt to join. A record names the token that it admits, so two
    /// processes that ask for the same incarnation cannot both believe that they got it.
    Token(u64)
}

/// One life of a node, as admitted or as asking to be.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MemberInfo {
    pub member: Member,
    pub token: Token,
    pub addresses: Option<NodeAddresses>,
    /// The highest that its program supports.
    pub newest_level: Level,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Record {
    pub view: View,
    /// The latest life that each node was ever admitted with, member or not.
    pub member_infos: BTreeMap<NodeId, MemberInfo>,
    /// The vote disks before they last changed, until an epoch is known to have been fenced on a
    /// majority of them. A member that has not heard of the change still asks those.
    pub former_vote_disks: Vec<DiskId>,
    /// The disks of each dropped mirror set that were in the group, until an epoch is known to have
    /// been fenced on one of them. Else they would go on vouching for the epoch before (invariant 10).
    pub former_mirror_sets: Vec<Vec<DiskId>>,
    /// Until this is set, only the formatter may be a member.
    pub formatted: bool,
    /// The format is a restore, whose place an empty database must not take unasked.
    pub is_restore: bool,
    pub lineage: Lineage,
    #[serde(skip)]
    pub legacy: legacy::Leftovers,
    /// Oldest first. The last is this epoch's.
    pub history: Vec<EpochSummary>,
}

/// What a proposer knows of an epoch that its record could not say, to be written into the next.
#[derive(Clone, Debug)]
pub(crate) struct Hindsight {
    /// The highest stamp that any disk was seen to have recorded.
    pub recorded: Stamp,
    pub timings: BTreeMap<Epoch, Timing>,
    pub wall_clock: SystemTime,
}

impl Record {
    /// Epoch 0, which is never fenced: it only says who votes on epoch 1.
    pub fn genesis(disks: BTreeMap<DiskId, Disk>) -> Self {
        let mut view = View {
            level: Level::CURRENT,
            epoch: Epoch(0),
            timeline: Timeline::default(),
            demotion: None,
            members: Vec::new(),
            members_since: Epoch(0),
            draining: Vec::new(),
            duties_since: Epoch(0),
            founded: Epoch(0),
            founding_id: 0,
            latest_lives: BTreeMap::new(),
            control: Member { node: FORMATTER, incarnation: Incarnation(0) },
            disks,
            zones: Default::default(),
            vote_slots: Vec::new(),
            logs_whole_in: Epoch(0),
            stale_vote_slots: BTreeSet::new(),
            removed_disks: BTreeSet::new(),
            mirror_sets: Vec::new(),
            storage_root: Bytes::new(),
        };
        view.found_vote_slots();
        let (member_infos, former_vote_disks, former_mirror_sets, lineage, history) =
            Default::default();
        Self {
            view,
            member_infos,
            former_vote_disks,
            former_mirror_sets,
            formatted: false,
            is_restore: false,
            lineage,
            legacy: Default::default(),
            history,
        }
    }

    pub fn epoch(&self) -> Epoch {
        self.view.epoch
    }

    pub fn encode(&self) -> Bytes {
        let format =
            format_at(self.view.level).expect("invariant 14: a level that this program has");
        Bytes::from(match self.view.level {
            Level::LEGACY => codec::encode(&(format, LegacyRecord::from(self.clone()))),
            level if level < Level::V0_7 => codec::encode(&(format, self)),
            _ => {
                codec::encode(&(format, self, self.view.logs_whole_in, &self.view.stale_vote_slots))
            }
        })
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let (&format, rest) = bytes.split_first().unwrap_or((&0, &[]));
        let decoded =
            match Level::of_record(bytes).filter(|&level| format_at(level) == Some(format)) {
                Some(Level::LEGACY) => codec::decode::<LegacyRecord>(rest).map(Self::from),
                Some(level) if level < Level::V0_7 => codec::decode(rest),
                Some(_) => codec::decode(rest).map(
                    |(record, logs_whole_in, stale_vote_slots): (Self, _, _)| Self {
                        view: View { logs_whole_in, stale_vote_slots, ..record.view },
                        ..record
                    },
                ),
                None => return Err(Error::UnknownFormat(format)),
            };
        decoded.map_err(Error::DamagedRecord)
    }

    pub fn to_fence(&self) -> FenceRecord {
        let members = self.view.members.clone();
        FenceRecord { epoch: self.epoch(), members, payload: self.encode() }
    }

    /// The memberships of the members.
    pub fn admitted(&self) -> impl Iterator<Item = &MemberInfo> {
        self.view.members.iter().map(|member| &self.member_infos[&member.node])
    }

    pub fn member_with(&self, token: Token) -> Option<Member> {
        self.admitted()
            .find(|member_info| member_info.token == token)
            .map(|member_info| member_info.member)
    }

    /// The name that the next life of `node` will have.
    pub fn next_life(&self, node: NodeId) -> Member {
        let last = self.member_infos.get(&node).map(|member_info| member_info.member.incarnation);
        let last = last.max(self.view.latest_lives.get(&node).copied());
        Member { node, incarnation: last.unwrap_or_default().next() }
    }

    /// A draft of the next epoch, in which nothing has happened yet.
    pub fn successor(&self, hindsight: &Hindsight) -> Self {
        let mut next = self.clone();
        next.view.epoch = self.epoch().next();
        if hindsight.recorded.epoch >= self.epoch() {
            next.former_vote_disks.clear();
            next.former_mirror_sets.clear();
        }
        next.raise_floors(self, hindsight.recorded);
        next.add_timings(&hindsight.timings);
        let since_1970 = hindsight.wall_clock.duration_since(SystemTime::UNIX_EPOCH);
        next.history.push(EpochSummary {
            epoch: next.view.epoch,
            proposed_at_millis: since_1970.unwrap_or_default().as_millis() as u64,
            events: Vec::new(),
            timing: Timing::default(),
        });
        let bytes = |history: &[EpochSummary]| codec::encode(history).len();
        while next.history.len() > HISTORY_LENGTH || bytes(&next.history) > HISTORY_BYTES {
            // The meaning of old routines rests on the upgrade.
            let is_kept = next.history.len() > 2 && next.history[0].upgraded_from().is_some();
            next.history.remove(is_kept.into());
        }
        next
    }

    /// Whether every successor will fit on a disk, and every report of it in a slot, as long as
    /// nothing is added. Whatever adds to a record must see to this.
    pub fn has_room(&self) -> bool {
        self.view.members.len() <= NODES_MAX
            && self.view.disks.len() <= DISKS_MAX
            && self.lasting_bytes() + RESERVE_BYTES <= RECORD_BYTES_MAX
    }

    /// Of all but the history.
    pub fn lasting_bytes(&self) -> usize {
        let former = (&self.former_vote_disks, &self.former_mirror_sets);
        codec::encode(&(&self.view, &self.member_infos, former, &self.lineage)).len()
    }

    /// Notes in a successor of `base` which stamps its disks are known to have held.
    pub fn raise_floors(&mut self, base: &Self, recorded: Stamp) {
        for (id, disk) in &mut self.view.disks {
            let least = base.view.disks.get(id).map(|before| before.least_stamp(recorded));
            disk.floor = disk.floor.max(least.unwrap_or_default());
        }
    }

    pub fn add_timings(&mut self, timings: &BTreeMap<Epoch, Timing>) {
        for summary in &mut self.history {
            let reported = timings.get(&summary.epoch).copied().unwrap_or_default();
            summary.timing = summary.timing.merged(reported);
        }
    }

    /// Whether `timing` could add to this record's history, or to that of a successor.
    pub fn lacks_timing(&self, epoch: Epoch, timing: Timing) -> bool {
        let summary = self.history.iter().find(|summary| summary.epoch == epoch);
        summary.map_or(epoch > self.epoch(), |it| it.timing.merged(timing) != it.timing)
    }

    /// What happened in this epoch.
    pub fn events(&self) -> &[Event] {
        self.history.last().map_or(&[], |summary| &summary.events)
    }

    pub fn note(&mut self, event: Event) {
        self.history.last_mut().expect("only a successor is edited").events.push(event);
    }

    pub fn evict(&mut self, member: Member, reason: Reason, detection: Duration) {
        self.view.members.retain(|&other| other != member);
        self.view.draining.retain(|&other| other != member);
        self.note(Event::Evicted { member, reason, detection });
        self.members_changed();
    }

    pub fn admit(&mut self, member_info: MemberInfo) {
        assert_eq!(member_info.member, self.next_life(member_info.member.node));
        self.view.members.push(member_info.member);
        self.view.members.sort();
        self.note(Event::Admitted(member_info.member));
        self.view.latest_lives.insert(member_info.member.node, member_info.member.incarnation);
        self.member_infos.insert(member_info.member.node, member_info);
        self.members_changed();
    }

    /// Does nothing if `member` is draining already, or has gone.
    pub fn drain(&mut self, member: Member) {
        if self.view.contains(member) && !self.view.draining.contains(&member) {
            self.view.draining.push(member);
            self.view.duties_since = self.epoch();
            self.note(Event::Draining(member));
        }
    }

    fn members_changed(&mut self) {
        (self.view.members_since, self.view.duties_since) = (self.epoch(), self.epoch());
        // A control node chosen earlier in this draft has never acted, and may be replaced.
        if !self.view.contains(self.view.control) {
            let first = self.view.on_duty().next();
            self.view.control = first.unwrap_or(self.view.control);
        }
    }

    /// Moves `disk`, which must be in this record, to `state`.
    pub fn move_disk(&mut self, disk: DiskId, state: DiskState, event: DiskEvent) -> &mut Disk {
        self.note(Event::Disk(disk, event));
        let epoch = self.epoch();
        self.view.disks.get_mut(&disk).expect("a disk of this record").enter(state, epoch);
        if !matches!(event, DiskEvent::Reopened | DiskEvent::RestartedInVoteSlot) {
            let leaves = state != DiskState::Online && self.view.has_online_vote_slot(disk);
            self.view.set_vote_slot_online(disk, state == DiskState::Online);
            if leaves && !self.view.has_ample_logs_without(&[]) {
                self.resume_vote_slots();
            }
        }
        let entry = self.view.disks.get_mut(&disk).expect("it was just found");
        match event {
            DiskEvent::Failed | DiskEvent::Unfenced => {
                entry.failures = entry.failures.saturating_add(1);
            }
            DiskEvent::RolledBack => entry.mark_rolled_back(),
            DiskEvent::Resynced => entry.failures = 0,
            _ => {}
        }
        entry
    }

    /// Ends every suspension.
    pub fn resume_vote_slots(&mut self) {
        for disk in Vec::from_iter(self.view.suspended_vote_slots()) {
            self.view.set_vote_slot_online(disk, true);
            self.note(Event::Disk(disk, DiskEvent::VoteSlotResumed));
        }
    }

    /// Stops the process unless this record may follow `base`.
    pub fn assert_follows(&self, base: &Self) {
        let view = &self.view;
        assert_eq!(view.epoch, base.epoch().next(), "invariant 1: decided by the epoch before");
        assert!(view.members.is_sorted_by(|a, b| a.node < b.node), "one life of each node");
        assert!(view.contains(view.control), "the control node is a member");
        assert!(
            view.control == base.view.control || !view.contains(base.view.control),
            "invariant 7: the control node keeps its role while it is a member"
        );
        assert!(view.each_vote_disk_has_one_vote_slot(), "invariant 13");
        assert!(view.stale_vote_slots.iter().all(|it| view.disks[it].vote), "invariant 16");
        assert!(
            view.level >= base.view.level || !base.formatted,
            "invariant 14: a database's level never falls"
        );
        for &member in &view.members {
            let is_new = member == base.next_life(member.node);
            assert!(
                is_new || base.view.contains(member),
                "invariant 2: {member} was evicted before"
            );
        }
        for set in &view.mirror_sets {
            let has_online_disk = set.iter().any(|&disk| view.is_online(disk));
            assert!(has_online_disk, "invariant 4: {set:?} has no online disk");
        }
        for id in self.reopened_since(base) {
            let is_current = view.disks[&id].held >= base.view.disks[&id].floor;
            assert!(is_current, "invariant 6: disk {id} is blank or old, and cannot be online");
        }
    }

    /// The disks that have restarted since `base`, and are online all the same, or whose vote slots are.
    pub fn reopened_since<'a>(&'a self, base: &'a Self) -> impl Iterator<Item = DiskId> + 'a {
        let has_restarted = |id: &DiskId| {
            base.view.disks.get(id).is_some_and(|it| it.boot != self.view.disks[id].boot)
        };
        self.view.disks.keys().copied().filter(move |id| {
            (self.view.is_online(*id) || self.view.has_online_vote_slot(*id)) && has_restarted(id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Behind, Change, Refusal};

    #[test]
    fn a_record_of_an_unknown_format_is_refused() {
        let mut bytes = crate::fixture::first_record(2, 3, &[&[1, 2]]).encode().to_vec();
        for format in [6, 99] {
            bytes[0] = format;
            assert!(
                matches!(Record::decode(&bytes), Err(Error::UnknownFormat(it)) if it == format)
            );
        }
    }

    #[test]
    fn a_record_that_is_full_survives_any_number_of_epochs_in_which_everything_changes() {
        let mut record = crate::fixture::first_record(64, 3, &[]);
        let add = |record: &mut Record, number: u16| {
            let address = format!("disk-{number}.{}:7000", "x".repeat(100));
            let change = Change::AddDisk {
                disk: DiskId(number),
                address,
                failure_group: number,
                holds_data: true,
            };
            let mut draft = record.clone();
            change.apply(&mut draft, &Default::default()).map(|()| *record = draft)
        };
        (4..=200).for_each(|number| add(&mut record, number).unwrap());
        assert_eq!((201..).find_map(|it| add(&mut record, it).err()), Some(Refusal::NoRoom));

        // More epochs than a century has tenths of seconds.
        let old = Stamp { epoch: Epoch(1 << 35), count: 1 << 35 };
        record.view.epoch = old.epoch;
        record
            .member_infos
            .values_mut()
            .for_each(|it| it.member.incarnation = Incarnation(1 << 35));
        for _ in 0..2 * HISTORY_LENGTH {
            record = record.successor(&crate::fixture::hindsight(old));
            for member in record.view.members.clone() {
                record.evict(
                    member,
                    Reason::CutFromDisk(DiskId(200)),
                    Duration::new(3599, 1 << 29),
                );
                record.admit(crate::fixture::member_info(&record, member.node.0));
            }
            for id in Vec::from_iter(record.view.disks.keys().copied()) {
                let disk = record.move_disk(id, DiskState::Resyncing, DiskEvent::Returned);
                (disk.held, disk.floor, disk.boot.0, disk.capacity) = (old, old, u64::MAX, 1 << 48);
                let (since, lowest_stamp) = (old.epoch, Some(old));
                disk.behind = Some(Behind { since, rolled_back: true, lowest_stamp });
            }
            assert!(record.encode().len() <= RECORD_BYTES_MAX, "{}", record.encode().len());
        }
    }

    #[test]
    fn fuzz_records() {
        let sound = crate::fixture::first_record(2, 3, &[&[1, 2]]).encode();
        conclave_simulator::fuzz("epoch records", &[&sound], |input| {
            let record = Record::decode(input).ok()?;
            assert_eq!(Record::decode(&record.encode()).unwrap(), record);
            Some(input.to_vec())
        });
    }
}
