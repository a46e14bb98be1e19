//! What the layers above see of an epoch.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use conclave_disk::{BootId, Endpoint, Stamp};
use conclave_types::{DiskId, Epoch, Incarnation, Level, Member, NodeId};
use serde::{Deserialize, Serialize};

use crate::Zones;
use crate::vote_slots::StoredVoteSlot;

/// Who and what belongs to the cluster in one epoch.
///
/// A member is given a view only once every disk in the group enforces it, so whoever is absent
/// from it can never write again. A member may skip views: compare whole ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    /// It comes first in every format, so that any program can say which release it would take.
    pub level: Level,
    pub epoch: Epoch,
    pub timeline: Timeline,
    /// Present unless this cluster is the primary. See [`View::role`].
    pub demotion: Option<Demotion>,
    /// In order of node, with at most one life of each.
    pub members: Vec<Member>,
    /// The epoch in which `members` last changed.
    pub members_since: Epoch,
    /// The members that are handing their duties over, in order to leave. None ever turns back.
    pub draining: Vec<Member>,
    /// The epoch in which `members` or `draining` last changed.
    pub duties_since: Epoch,
    /// The epoch of the last cold start, which kept no member of the one before.
    pub founded: Epoch,
    /// Drawn at random for that cold start. Epochs repeat if all disks are put back from copies.
    pub founding_id: u64,
    /// The latest life of each node that was ever admitted or [passed over](View::has_passed_over), member or not.
    pub latest_lives: BTreeMap<NodeId, Incarnation>,
    /// It keeps this role for as long as it is a member.
    pub control: Member,
    pub disks: BTreeMap<DiskId, Disk>,
    pub zones: Zones,
    /// See [`View::vote_slots`].
    pub(crate) vote_slots: Vec<StoredVoteSlot>,
    /// Every ring was whole on the vote slots that were online in this epoch; see [`View::has_whole_logs`].
    /// It is stored from level 7 on, after the rest of the record.
    #[serde(skip)]
    pub logs_whole_in: Epoch,
    /// The vote disks that have been suspended, and may lack marks and metadata until the control node has written all of those anew
    /// (invariant 16). There are none below level 7. They are stored last.
    #[serde(skip)]
    pub stale_vote_slots: BTreeSet<DiskId>,
    /// Their ids are never used again, so an outdated configuration cannot mistake one for another.
    pub removed_disks: BTreeSet<DiskId>,
    /// Disks that hold copies of the same data. Sets may overlap. Each has an online disk.
    pub mirror_sets: Vec<Vec<DiskId>>,
    /// Belongs to the storage manager. Empty until it has formatted the disks.
    pub storage_root: Bytes,
}

impl View {
    pub fn contains(&self, member: Member) -> bool {
        self.members.contains(&member)
    }

    /// Whether `member` has been and gone. One that joined after this view has not.
    pub fn has_evicted(&self, member: Member) -> bool {
        let admitted = self.latest_lives.get(&member.node) >= Some(&member.incarnation);
        admitted && !self.contains(member)
    }

    /// The members that duties are dealt out to, in order. Somebody must have them, so if all are
    /// draining, all keep them.
    pub fn on_duty(&self) -> impl DoubleEndedIterator<Item = Member> + '_ {
        let members = self.members.iter().copied();
        members.filter(|member| !self.draining.contains(member) || self.is_closing())
    }

    pub fn is_on_duty(&self, member: Member) -> bool {
        self.on_duty().any(|other| other == member)
    }

    /// Whether no member means to stay.
    pub fn is_closing(&self) -> bool {
        self.draining.len() == self.members.len()
    }

    /// The life of `node` that is a member, if any.
    pub fn member_on(&self, node: NodeId) -> Option<Member> {
        self.members.iter().copied().find(|member| member.node == node)
    }

    pub fn vote_disks(&self) -> impl Iterator<Item = DiskId> + '_ {
        self.disks.iter().filter(|(_, disk)| disk.vote).map(|(&id, _)| id)
    }

    /// The disks that are written to: all but the offline ones.
    pub fn group(&self) -> impl Iterator<Item = (DiskId, &Disk)> {
        self.disks.iter().filter(|(_, disk)| disk.in_group()).map(|(&id, disk)| (id, disk))
    }

    /// Where to reach `disk`, which must be in this view.
    pub fn endpoint(&self, disk: DiskId) -> Endpoint {
        Endpoint { disk, address: self.disks[&disk].address.clone() }
    }

    /// How many vote disks make a majority.
    pub(crate) fn vote_majority(&self) -> usize {
        majority(self.vote_disks().count())
    }

    /// Whether all that `disk` holds is safe without it, on online disks for which `sound` holds.
    pub(crate) fn is_covered(&self, disk: DiskId, sound: impl Fn(DiskId) -> bool) -> bool {
        self.has_mirrors(disk, &sound)
            && self.can_spare_vote_slot(disk, self.vote_majority(), &sound)
    }

    /// The same for its mirror sets alone.
    pub(crate) fn has_mirrors(&self, disk: DiskId, sound: impl Fn(DiskId) -> bool) -> bool {
        let covers = |&other: &DiskId| other != disk && self.is_online(other) && sound(other);
        let mut sets = self.mirror_sets.iter().filter(|set| set.contains(&disk));
        !self.is_online(disk) || sets.all(|set| set.iter().any(covers))
    }

    pub(crate) fn is_mirrored(&self, disk: DiskId) -> bool {
        self.mirror_sets.iter().any(|set| set.contains(&disk))
    }

    /// If `disk` is the last online one of some mirror sets: the epoch since which it is so for them all.
    pub fn irreplaceable_since(&self, disk: DiskId) -> Option<Epoch> {
        let lone_since = |set: &Vec<DiskId>| {
            let mut others = set.iter().filter(|other| **other != disk);
            others.try_fold(Epoch(0), |since, it| Some(since.max(self.disks[it].behind?.since)))
        };
        self.mirror_sets.iter().filter(|set| set.contains(&disk)).filter_map(lone_since).max()
    }

    /// The disks that are not online.
    pub fn disks_away(&self) -> impl Iterator<Item = DiskId> + '_ {
        self.disks.keys().copied().filter(|&disk| !self.is_online(disk))
    }

    pub fn is_online(&self, disk: DiskId) -> bool {
        self.disks.get(&disk).is_some_and(|disk| disk.state == DiskState::Online)
    }
}

/// One history of commits. A database that goes on from an earlier state, as after a restore, has another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Timeline {
    /// Drawn at random. Zero until the disks are formatted.
    pub id: u64,
    /// The one that it branched from, if that is known.
    pub parent: Option<u64>,
    /// The epoch in which it began.
    pub since: Epoch,
}

impl Timeline {
    /// The one that begins with `view`.
    pub(crate) fn first(view: &View) -> Self {
        Self { id: view.founding_id, parent: None, since: view.epoch }
    }
}

/// A cluster's promise to commit nothing more, so that another can take its place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Demotion {
    pub since: Epoch,
    /// The [`Timeline::id`] that goes on from this one.
    pub successor: u64,
}

pub(crate) const fn majority(of: usize) -> usize {
    of / 2 + 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// Read and written.
    Online,
    /// Written, but not read: it may lack writes, and may hold stray ones of an evicted node.
    Resyncing,
    /// Outside the group. Nothing is promised about what lands on it.
    Offline,
}

/// One disk's place in an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Disk {
    pub address: String,
    pub failure_group: u16,
    /// In bytes. Zero until the disk has first answered.
    pub capacity: u64,
    pub vote: bool,
    /// If not, it holds only a vote and the files that the vote disks keep, and has no mirror.
    pub holds_data: bool,
    pub state: DiskState,
    /// The run of the disk server that this epoch trusts. If it changes while the disk stays
    /// online, no mirror could stand in for it, and writes that were not flushed may be lost.
    pub boot: BootId,
    /// The epoch in which `state` or `boot` last changed.
    pub since: Epoch,
    /// Present unless the disk is online.
    pub behind: Option<Behind>,
    /// The stamp that the disk showed when it last returned. It may lack anything written after
    /// that stamp was raised. Zero for a blank disk.
    pub held: Stamp,
    /// The epoch since which it has been in the group without a break.
    pub(crate) joined: Epoch,
    /// A stamp that it is known to have held. If it ever shows a lower one, it was rolled back.
    pub(crate) floor: Stamp,
    /// How often this boot has been given up although it answered.
    pub(crate) failures: u8,
}

/// How far a disk is from being readable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Behind {
    /// The first epoch in which the disk was not online.
    pub since: Epoch,
    /// It came back blank or old, so nothing on it can be trusted.
    pub rolled_back: bool,
    /// The lowest stamp that it has restarted with meanwhile, if it has restarted. A stamp that was
    /// raised just as it left can be missing from the record, so whoever raised it checks this.
    pub lowest_stamp: Option<Stamp>,
}

impl Behind {
    fn since(since: Epoch) -> Self {
        Self { since, rolled_back: false, lowest_stamp: None }
    }
}

impl Disk {
    /// A disk that has not answered yet.
    pub(crate) fn unseen(address: String, failure_group: u16, epoch: Epoch) -> Self {
        Self {
            address,
            failure_group,
            capacity: 0,
            vote: false,
            holds_data: true,
            state: DiskState::Offline,
            boot: BootId::default(),
            since: epoch,
            behind: Some(Behind { rolled_back: true, ..Behind::since(epoch) }),
            held: Stamp::default(),
            joined: epoch,
            floor: Stamp::default(),
            failures: 0,
        }
    }

    pub fn in_group(&self) -> bool {
        self.state != DiskState::Offline
    }

    /// The least stamp that this disk must show, given that some disk has recorded `recorded`. A
    /// stamp is recorded only once every disk in the group of its epoch holds it.
    pub(crate) fn least_stamp(&self, recorded: Stamp) -> Stamp {
        let covered = self.in_group() && self.joined <= recorded.epoch;
        if covered { self.floor.max(recorded) } else { self.floor }
    }

    pub(crate) fn enter(&mut self, state: DiskState, epoch: Epoch) {
        if !self.in_group() {
            self.joined = epoch;
        }
        self.state = state;
        self.since = epoch;
        self.behind = match state {
            DiskState::Online => None,
            _ => self.behind.or(Some(Behind::since(epoch))),
        };
    }

    pub(crate) fn mark_rolled_back(&mut self) {
        self.behind.as_mut().expect("an online disk is never rolled back").rolled_back = true;
    }
}
