//! The changes that the layers above may ask for, and when they are refused.

use std::collections::BTreeSet;

use bytes::Bytes;
use conclave_disk::BootId;
use conclave_types::{DiskId, Epoch, Level, NodeId};

use crate::evidence::{Condition, DiskEvidence};
use crate::record::Record;
use crate::{Disk, DiskEvent, DiskState, Event, VOTE_GROUPS_MIN};

/// The most bytes that [`crate::View::storage_root`] may have.
pub const STORAGE_ROOT_LIMIT: usize = 4096;

/// Each change is safe to ask for twice: one that is already in effect succeeds without an epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Brings a disk online. Refused if anything happened to it after epoch `since`.
    Resynced {
        disk: DiskId,
        since: Epoch,
    },
    /// The same for its vote slot alone, once the files that the vote disks keep have caught up.
    VoteSlotResynced {
        disk: DiskId,
        since: Epoch,
    },
    /// Has the logs do without as many of these disks as can be spared. It does nothing below level 6.
    SuspendVoteSlots(Vec<DiskId>),
    ResumeVoteSlots,
    /// The vote slots that have been online since this epoch are [stale](crate::View::stale_vote_slots) no more.
    VoteSlotsRenewed(Epoch),
    /// Takes a disk offline although it answers heartbeats. It is tried again after a rest.
    DiskFailed {
        disk: DiskId,
        boot: BootId,
    },
    /// Has a disk resynced in full.
    Distrust {
        disk: DiskId,
        boot: BootId,
    },
    SetStorageRoot {
        expected: Bytes,
        new: Bytes,
    },
    SetMirrorSets(Vec<Vec<DiskId>>),
    /// The disk starts offline, and is resyncing as soon as every member reaches it.
    AddDisk {
        disk: DiskId,
        address: String,
        failure_group: u16,
        /// See [`Disk::holds_data`].
        holds_data: bool,
    },
    /// Refused while the disk votes or is in a mirror set.
    RemoveDisk(DiskId),
    /// An odd number of disks in the group.
    SetVoteDisks(BTreeSet<DiskId>),
    /// For good. Refused unless `instances` are members, every disk answers, all support `level`, and the votes lie in three failure groups.
    RaiseLevel {
        level: Level,
        instances: BTreeSet<NodeId>,
    },
    Role(crate::RoleChange),
    /// Votes and copies follow by themselves.
    SetZones(crate::Zones),
}

/// Why a change cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("there is no disk {0} in the cluster")]
    NoSuchDisk(DiskId),
    #[error("there is already a disk {0} in the cluster")]
    DuplicateDisk(DiskId),
    #[error("disk {0} has been removed, and its id is never used again")]
    Removed(DiskId),
    #[error("disk {0} has restarted or changed its state meanwhile")]
    DiskChanged(DiskId),
    #[error(
        "disk {0} does not answer this node's heartbeats, which will decide what becomes of it"
    )]
    Unreachable(DiskId),
    #[error("disk {0} holds a copy of some data that cannot be spared; resync the others first")]
    LastCopy(DiskId),
    #[error("disk {0} is a vote disk; move its vote to another disk first")]
    Votes(DiskId),
    #[error("disk {0} still mirrors other disks; move its data away first")]
    Mirrors(DiskId),
    #[error("disk {0} is offline, and cannot become a vote disk")]
    Offline(DiskId),
    #[error("there must be 1, 3 or 5 vote disks, not {0}")]
    VoteCount(usize),
    #[error(
        "the votes need three failure groups, and have {0}: a host that returns with old disks could hide commits. \
         Give a further host a small disk that only votes, with `conclave init --vote-hosts HOST` or, in a running \
         cluster, `conclave disks add ID --vote-only --host HOST`"
    )]
    FewVoteGroups(usize),
    #[error("the mirror set {0:?} has no online disk")]
    NoOnlineDisk(Vec<DiskId>),
    #[error("the storage root has changed meanwhile")]
    RootChanged,
    #[error("a storage root of {0} bytes exceeds the limit of {STORAGE_ROOT_LIMIT}")]
    RootTooLarge(usize),
    #[error("the cluster's record has no room for more disks, or for addresses so long")]
    NoRoom,
    #[error("instance {0} is not running a release that has level {1}; start one, or remove it")]
    InstanceLacksLevel(NodeId, Level),
    #[error("disk {0} is not in use with a release that has level {1}; start one, or remove it")]
    DiskLacksLevel(DiskId, Level),
    #[error("the cluster's role or timeline has changed meanwhile")]
    RoleChanged,
    #[error("disk {0} has no site, and the others have; give it one")]
    NoZone(DiskId),
    #[error("mirrors need disks with data in at least two sites")]
    OneDataZone,
    #[error("no other instance serves")]
    LastOnDuty,
}

impl Change {
    /// Makes the change in `draft`. It notes no event if the change is in effect already.
    pub(crate) fn apply(&self, draft: &mut Record, evidence: &DiskEvidence) -> Result<(), Refusal> {
        let bytes_before = draft.lasting_bytes();
        self.edit(draft, evidence)?;
        let adds = matches!(
            self,
            Self::AddDisk { .. }
                | Self::SetMirrorSets(_)
                | Self::SetStorageRoot { .. }
                | Self::SetZones(_)
        );
        let is_too_full = adds && draft.lasting_bytes() > bytes_before && !draft.has_room();
        if is_too_full { Err(Refusal::NoRoom) } else { Ok(()) }
    }

    fn edit(&self, draft: &mut Record, evidence: &DiskEvidence) -> Result<(), Refusal> {
        match *self {
            Self::Resynced { disk, since } => bring_online(draft, disk, since),
            Self::VoteSlotResynced { disk, since } => bring_vote_slot_online(draft, disk, since),
            Self::SuspendVoteSlots(ref disks) => {
                suspend_vote_slots(draft, disks);
                Ok(())
            }
            Self::ResumeVoteSlots => {
                draft.resume_vote_slots();
                Ok(())
            }
            Self::VoteSlotsRenewed(epoch) => {
                renew_vote_slots(draft, epoch);
                Ok(())
            }
            Self::DiskFailed { disk, boot } => {
                demote(draft, evidence, disk, boot, DiskState::Offline)
            }
            Self::Distrust { disk, boot } => {
                demote(draft, evidence, disk, boot, DiskState::Resyncing)
            }
            Self::SetStorageRoot { ref expected, ref new } => set_root(draft, expected, new),
            Self::SetMirrorSets(ref sets) => set_mirror_sets(draft, sets),
            Self::AddDisk { disk, ref address, failure_group, holds_data } => {
                let unseen = Disk::unseen(address.clone(), failure_group, draft.epoch());
                add_disk(draft, disk, Disk { holds_data, ..unseen })
            }
            Self::RemoveDisk(disk) => remove_disk(draft, disk),
            Self::SetVoteDisks(ref disks) => set_vote_disks(draft, disks),
            Self::Role(ref change) => change.edit(draft),
            Self::SetZones(ref zones) => draft.set_zones(zones),
            Self::RaiseLevel { level, ref instances } => {
                raise_level(draft, evidence, level, instances)
            }
        }
    }
}

fn find(draft: &Record, disk: DiskId) -> Result<&Disk, Refusal> {
    draft.view.disks.get(&disk).ok_or(Refusal::NoSuchDisk(disk))
}

fn bring_online(draft: &mut Record, disk: DiskId, since: Epoch) -> Result<(), Refusal> {
    let entry = find(draft, disk)?;
    match entry.state {
        DiskState::Online => {}
        DiskState::Resyncing if entry.since == since => {
            draft.move_disk(disk, DiskState::Online, DiskEvent::Resynced);
        }
        _ => return Err(Refusal::DiskChanged(disk)),
    }
    Ok(())
}

fn bring_vote_slot_online(draft: &mut Record, disk: DiskId, since: Epoch) -> Result<(), Refusal> {
    let entry = find(draft, disk)?;
    if !entry.vote || draft.view.has_online_vote_slot(disk) {
        return Ok(());
    }
    if entry.state != DiskState::Resyncing || entry.since != since {
        return Err(Refusal::DiskChanged(disk));
    }
    draft.view.set_vote_slot_online(disk, true);
    draft.note(Event::Disk(disk, DiskEvent::VoteSlotResynced));
    Ok(())
}

fn suspend_vote_slots(draft: &mut Record, disks: &[DiskId]) {
    for &disk in disks {
        if draft.view.level >= Level::V0_6 && draft.view.can_suspend_any(&[disk]) {
            draft.view.set_vote_slot_online(disk, false);
            draft.note(Event::Disk(disk, DiskEvent::VoteSlotSuspended));
            if draft.view.level >= Level::V0_7 {
                draft.view.stale_vote_slots.insert(disk);
            }
        }
    }
}

fn renew_vote_slots(draft: &mut Record, epoch: Epoch) {
    for vote_slot in draft.view.vote_slots().iter().filter(|it| it.online && it.changed <= epoch) {
        if draft.view.stale_vote_slots.remove(&vote_slot.disk) {
            draft.note(Event::Disk(vote_slot.disk, DiskEvent::VoteSlotRenewed));
        }
    }
}

fn demote(
    draft: &mut Record,
    evidence: &DiskEvidence,
    disk: DiskId,
    boot: BootId,
    state: DiskState,
) -> Result<(), Refusal> {
    let entry = find(draft, disk)?;
    if entry.boot != boot {
        return Err(Refusal::DiskChanged(disk));
    }
    let (in_effect, event) = match state {
        DiskState::Offline => (!entry.in_group(), DiskEvent::Failed),
        _ => (entry.behind.is_some_and(|behind| behind.rolled_back), DiskEvent::RolledBack),
    };
    if in_effect && !draft.view.has_online_vote_slot(disk) {
        return Ok(());
    }
    let is_well = |id| evidence.condition(id, &draft.view.disks[&id]) == Some(Condition::Unchanged);
    // Whether the disk or this node is at fault is then for all the members' heartbeats to tell.
    if !entry.in_group() || !is_well(disk) {
        return Err(Refusal::Unreachable(disk));
    }
    if !draft.view.is_covered(disk, is_well) {
        return Err(Refusal::LastCopy(disk));
    }
    draft.move_disk(disk, state, event);
    Ok(())
}

fn set_root(draft: &mut Record, expected: &Bytes, new: &Bytes) -> Result<(), Refusal> {
    if new.len() > STORAGE_ROOT_LIMIT {
        return Err(Refusal::RootTooLarge(new.len()));
    }
    if draft.view.storage_root != new {
        if draft.view.storage_root != expected {
            return Err(Refusal::RootChanged);
        }
        draft.view.storage_root = new.clone();
        draft.note(Event::StorageRootChanged);
    }
    Ok(())
}

fn set_mirror_sets(draft: &mut Record, sets: &[Vec<DiskId>]) -> Result<(), Refusal> {
    for set in sets {
        set.iter().try_for_each(|&disk| find(draft, disk).map(drop))?;
        if !set.iter().any(|&disk| draft.view.is_online(disk)) {
            return Err(Refusal::NoOnlineDisk(set.clone()));
        }
    }
    if draft.view.mirror_sets != sets {
        let view = &draft.view;
        let in_group = |set: &Vec<DiskId>| {
            Vec::from_iter(set.iter().copied().filter(|disk| view.disks[disk].in_group()))
        };
        let dropped = view.mirror_sets.iter().filter(|set| !sets.contains(set));
        draft.former_mirror_sets.extend(dropped.map(in_group));
        draft.view.mirror_sets = sets.to_vec();
        draft.note(Event::MirrorSetsChanged);
    }
    Ok(())
}

fn add_disk(draft: &mut Record, disk: DiskId, new: Disk) -> Result<(), Refusal> {
    if let Ok(entry) = find(draft, disk) {
        let is_same = entry.address == new.address
            && entry.failure_group == new.failure_group
            && entry.holds_data == new.holds_data;
        return if is_same { Ok(()) } else { Err(Refusal::DuplicateDisk(disk)) };
    }
    if draft.view.removed_disks.contains(&disk) {
        return Err(Refusal::Removed(disk));
    }
    if !draft.view.zones.is_empty() && draft.view.zones.of_group(new.failure_group) == 0 {
        return Err(Refusal::NoZone(disk));
    }
    draft.view.disks.insert(disk, new);
    draft.note(Event::Disk(disk, DiskEvent::Added));
    Ok(())
}

fn remove_disk(draft: &mut Record, disk: DiskId) -> Result<(), Refusal> {
    let Ok(entry) = find(draft, disk) else { return Ok(()) };
    if entry.vote || draft.former_vote_disks.contains(&disk) {
        return Err(Refusal::Votes(disk));
    }
    if draft.view.mirror_sets.iter().any(|set| set.contains(&disk)) {
        return Err(Refusal::Mirrors(disk));
    }
    draft.view.disks.remove(&disk);
    draft.view.removed_disks.insert(disk);
    draft.note(Event::Disk(disk, DiskEvent::Removed));
    Ok(())
}

fn set_vote_disks(draft: &mut Record, disks: &BTreeSet<DiskId>) -> Result<(), Refusal> {
    check_vote_count(disks.len())?;
    for &disk in disks {
        let entry = find(draft, disk)?;
        if !entry.vote && !entry.in_group() {
            return Err(Refusal::Offline(disk));
        }
    }
    if draft.view.vote_disks().eq(disks.iter().copied()) {
        return Ok(());
    }
    assert!(draft.former_vote_disks.is_empty(), "a change is made only to a settled epoch");
    let mut moved = draft.view.clone();
    moved.move_vote_slots(disks);
    let behind =
        Vec::from_iter(moved.vote_slots().into_iter().filter(|vote_slot| !vote_slot.online));
    if disks.len() - behind.len() < moved.vote_majority() {
        return Err(Refusal::Offline(behind[0].disk));
    }
    // Fewer votes must not leave the marks to the word of too few.
    if let Some(&stale) = moved.stale_vote_slots.first()
        && moved.groups_with_marks() < draft.view.groups_with_marks().min(VOTE_GROUPS_MIN)
    {
        return Err(Refusal::Offline(stale));
    }
    draft.former_vote_disks = draft.view.vote_disks().collect();
    draft.view = moved;
    draft.note(Event::VoteDisksChanged);
    Ok(())
}

fn raise_level(
    draft: &mut Record,
    evidence: &DiskEvidence,
    level: Level,
    instances: &BTreeSet<NodeId>,
) -> Result<(), Refusal> {
    let view = &draft.view;
    if view.level >= level {
        return Ok(());
    }
    crate::check_vote_groups(view.vote_disks().map(|disk| view.disks[&disk].failure_group))?;
    for &node in instances.iter().chain(view.members.iter().map(|member| &member.node)) {
        if view.member_on(node).is_none() || draft.member_infos[&node].newest_level < level {
            return Err(Refusal::InstanceLacksLevel(node, level));
        }
    }
    for (&id, disk) in &view.disks {
        let server =
            evidence.present(id).filter(|shown| disk.in_group() && shown.boot == disk.boot);
        if server.is_none_or(|shown| shown.newest_level < level) {
            return Err(Refusal::DiskLacksLevel(id, level));
        }
    }
    draft.view.level = level;
    draft.note(Event::LevelRaised(level));
    Ok(())
}

pub(crate) fn check_vote_count(count: usize) -> Result<(), Refusal> {
    if matches!(count, 1 | 3 | 5) { Ok(()) } else { Err(Refusal::VoteCount(count)) }
}
