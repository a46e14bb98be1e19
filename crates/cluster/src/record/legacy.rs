//! The epoch record of release 0.1: format 7, or [`Level::LEGACY`].
//!
//! An upgrade needs epochs of its own before it can read the disks. They are written in this format,
//! so that the old program can return until the one epoch that raises the level.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use conclave_disk::{BootId, Stamp};
use conclave_types::{DiskId, Epoch, Incarnation, Level, Member, NodeId};
use serde::{Deserialize, Serialize};

use super::{MemberInfo, Record, Token};
use crate::lineage::Lineage;
use crate::{Behind, Disk, DiskState, EpochSummary, NodeAddresses, Timeline, View};

pub(super) const FORMAT_VERSION: u8 = 7;

#[derive(Serialize, Deserialize)]
pub(super) struct LegacyRecord {
    view: LegacyView,
    member_infos: BTreeMap<NodeId, (Member, Token, Option<NodeAddresses>)>,
    former_vote_disks: Vec<DiskId>,
    former_mirror_sets: Vec<Vec<DiskId>>,
    formatted: bool,
    is_restore: bool,
    lineage: Lineage,
    reopened_in: Epoch,
    history: Vec<EpochSummary>,
}

#[derive(Serialize, Deserialize)]
struct LegacyView {
    epoch: Epoch,
    members: Vec<Member>,
    members_since: Epoch,
    draining: Vec<Member>,
    duties_since: Epoch,
    founded: Epoch,
    founding_id: u64,
    latest_lives: BTreeMap<NodeId, Incarnation>,
    control: Member,
    disks: BTreeMap<DiskId, LegacyDisk>,
    removed_disks: BTreeSet<DiskId>,
    mirror_sets: Vec<Vec<DiskId>>,
    log_copies: u8,
    last_single_copy: Epoch,
    storage_root: Bytes,
}

#[derive(Serialize, Deserialize)]
struct LegacyDisk {
    address: String,
    failure_group: u16,
    capacity: u64,
    vote: bool,
    state: DiskState,
    boot: BootId,
    since: Epoch,
    behind: Option<(Behind, [Epoch; 2])>,
    held: Stamp,
    joined: Epoch,
    floor: Stamp,
    failures: u8,
}

/// What only release 0.1 reads. It is handed back as it was found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Leftovers {
    reopened_in: Epoch,
    log_copies: u8,
    last_single_copy: Epoch,
    /// For each disk that is behind, up to which epochs it may have the last commits of some log.
    witnesses: BTreeMap<DiskId, [Epoch; 2]>,
}

impl LegacyRecord {
    fn leftovers(&self) -> Leftovers {
        let LegacyView { log_copies, last_single_copy, ref disks, .. } = self.view;
        let witnesses = disks.iter().filter_map(|(&id, disk)| Some((id, disk.behind?.1))).collect();
        Leftovers { reopened_in: self.reopened_in, log_copies, last_single_copy, witnesses }
    }
}

impl Leftovers {
    fn put_into(&self, mut view: LegacyView) -> LegacyView {
        for (id, disk) in &mut view.disks {
            if let Some(((_, epochs), found)) = disk.behind.as_mut().zip(self.witnesses.get(id)) {
                *epochs = *found;
            }
        }
        LegacyView { log_copies: self.log_copies, last_single_copy: self.last_single_copy, ..view }
    }
}

/// Converts both ways between two structs that share the listed fields.
macro_rules! convert {
    ($old:ident, $new:ident, [$($shared:ident),*],
     |$from_old:ident| { $($new_field:ident: $new_value:expr),* },
     |$from_new:ident| { $($old_field:ident: $old_value:expr),* }) => {
        impl From<$old> for $new {
            fn from($from_old: $old) -> Self {
                Self { $($new_field: $new_value,)* $($shared: $from_old.$shared),* }
            }
        }

        impl From<$new> for $old {
            fn from($from_new: $new) -> Self {
                Self { $($old_field: $old_value,)* $($shared: $from_new.$shared),* }
            }
        }
    };
}

convert! {
    LegacyRecord, Record,
    [former_vote_disks, former_mirror_sets, formatted, is_restore, lineage, history],
    |old| {
        legacy: old.leftovers(),
        view: with_vote_slots(old.view.into()),
        member_infos: map_values(old.member_infos, |(member, token, addresses)| {
            MemberInfo { member, token, addresses, newest_level: Level::LEGACY }
        })
    },
    |new| {
        reopened_in: new.legacy.reopened_in,
        view: new.legacy.put_into(new.view.into()),
        member_infos: map_values(new.member_infos, |member_info| (member_info.member, member_info.token, member_info.addresses))
    }
}

convert! {
    LegacyView, View,
    [
        epoch, members, members_since, draining, duties_since, founded, founding_id, latest_lives,
        control, removed_disks, mirror_sets, storage_root
    ],
    |old| {
        level: Level::LEGACY,
        timeline: Timeline::default(),
        demotion: None,
        disks: map_values(old.disks, Disk::from),
        zones: Default::default(),
        vote_slots: Vec::new(),
        logs_whole_in: Epoch(0),
        stale_vote_slots: Default::default()
    },
    |new| {
        disks: map_values(new.disks, LegacyDisk::from),
        log_copies: 0,
        last_single_copy: Epoch(0)
    }
}

convert! {
    LegacyDisk, Disk,
    [address, failure_group, capacity, vote, state, boot, since, held, joined, floor, failures],
    |old| { holds_data: true, behind: old.behind.map(|(behind, _)| behind) },
    // One that has left during an upgrade may have anything up to then.
    |new| { behind: new.behind.map(|behind| (behind, [behind.since; 2])) }
}

fn with_vote_slots(mut view: View) -> View {
    view.found_vote_slots();
    view
}

fn map_values<K: Ord, A, B>(map: BTreeMap<K, A>, convert: impl Fn(A) -> B) -> BTreeMap<K, B> {
    map.into_iter().map(|(key, value)| (key, convert(value))).collect()
}
