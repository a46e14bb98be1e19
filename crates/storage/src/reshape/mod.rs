//! Adding and removing disks: what an operator may ask for, what is refused, and what the disk group
//! should then come to look like. Nothing here does I/O; `control::rebalance` carries it out.

mod balance;
mod pairs;
mod votes;

use std::collections::{BTreeMap, BTreeSet};

use conclave_cluster::{DiskState, View};
use conclave_types::DiskId;
use serde::{Deserialize, Serialize};

pub(crate) use self::balance::{Distribution, Shift};
pub(crate) use self::votes::{Candidate, Overdue, repaired_votes, votes_after};
use crate::metadata::layout::{DiskShape, Geometry};
use crate::register::span_of;

/// The fewest disks that can hold three votes.
const DISKS_MIN: usize = 3;

/// A change to the list of disks. With none, it only evens out the data. It may be asked for again,
/// and while an earlier one is under way, which it then joins.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reshape {
    pub add: Option<NewDisk>,
    pub remove: Option<DiskId>,
    /// A disk that is being removed, and is to stay after all.
    pub keep: Option<DiskId>,
    /// Of all moves together. The default is the rate of the rebalancing under way, or else that of the settings.
    pub bytes_per_second: Option<u64>,
    /// Only find out whether it would be refused, and how much it would move.
    pub dry_run: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDisk {
    pub id: DiskId,
    pub address: String,
    pub failure_group: u16,
    pub capacity_bytes: u64,
    /// Otherwise it is for a vote and the files that go with one.
    pub holds_data: bool,
}

/// Why a [`Reshape`] is refused.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Mistake {
    #[error("there is no disk {0} in the cluster; `conclave status` lists the disks")]
    NoSuchDisk(DiskId),
    #[error(
        "disk {0} has been removed, and its id is never used again; add a disk with another id"
    )]
    Removed(DiskId),
    #[error("there is already a disk {0}, at {1} in failure group {2}; choose another id")]
    IdTaken(DiskId, String, u16),
    #[error("disk {0} is already at {1}; choose another address")]
    AddressTaken(DiskId, String),
    #[error("disk {0} is being removed; to call that off, run `conclave disks keep {0}`")]
    Leaving(DiskId),
    #[error(
        "disk {disk} holds the last current copy of some data, since its mirror, disk {mirror}, \
         is not online; bring disk {mirror} back, or replace or remove that one first"
    )]
    LastCopy { disk: DiskId, mirror: DiskId },
    #[error("a cluster needs at least {DISKS_MIN} disks; replace the disk, or add another first")]
    TooFewDisks,
    #[error(
        "some data is kept in {needed} failure groups, and only {left} would be left; replace the \
         disk, or first add one, in a failure group that no other disk is in"
    )]
    TooFewFailureGroups { needed: usize, left: usize },
    #[error(
        "the votes could no longer be spread so that a majority outlasts any one failure group or \
         site; first bring back the disks that are away, or add one in another failure group"
    )]
    Votes,
    #[error(
        "{} MiB would have no room on the other disks, with its copies in different failure \
         groups; first add a disk, or delete some data",
        .bytes.div_ceil(1 << 20)
    )]
    NoRoom { bytes: u64 },
    #[error(
        "disk {new} is in use already; replace disk {old} with a disk that has a new id, or run \
         `conclave disks remove {old}` to do without one"
    )]
    NotNew { new: DiskId, old: DiskId },
    #[error(
        "only one site would be left with data; first add disks at another, or do without sites: \
         `conclave sites clear`"
    )]
    OneDataZone,
}

/// A rebalancing that is under way, or a repairing that is due and cannot begin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebalancing {
    /// The disks that are removed as soon as they are empty.
    pub leaving: BTreeSet<DiskId>,
    pub moved_bytes: u64,
    /// An estimate.
    pub total_bytes: u64,
    /// The rate that is allowed, or that of the last seconds if it was lower.
    pub bytes_per_second: u64,
    /// What it is waiting for, if it cannot go on.
    pub obstacle: Option<Obstacle>,
}

impl Rebalancing {
    pub fn has_begun(&self) -> bool {
        self.bytes_per_second > 0
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    #[error("disk {0} is not online; bring it back, or replace or remove it")]
    Away(DiskId),
    #[error("there is no room for what is left to move; add a disk, or delete some data")]
    NoRoom,
    #[error(
        "a vote cannot move until every log has been sealed, or is whole on the other vote disks"
    )]
    Sealing,
    #[error(
        "disk {0} may have the last sound copy of some data, and is away or cannot read it; mend that, or stop the disk and give it up with `conclave disks remove {0}`"
    )]
    LastCopy(DiskId),
    #[error(
        "disk {0} may have the only sound copy of some marks or checksums; mend what `conclave check --repair` names, or stop that disk and remove it"
    )]
    Doubt(DiskId),
    #[error("{0}")]
    Other(String),
}

/// What a rebalancing works towards. It is in the catalog, and so outlives the control node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Goal {
    pub leaving: BTreeSet<DiskId>,
    /// Those of them that did not answer when the operator last asked for their removal.
    pub given_up: BTreeSet<DiskId>,
    /// The only mirror pairs that are to remain. Every disk that stays is in one.
    pub pairs: Vec<[DiskId; 2]>,
    /// Of all moves together. From level 6 on it is zero if nobody has named a rate.
    pub bytes_per_second: u64,
    /// These count each copy that is made, or whose data is deleted while it is being made.
    pub moved_extents: u64,
    pub total_extents: u64,
}

impl Goal {
    /// The disks that stay, paired as they will be.
    pub fn geometry(&self, view: &View, extent_size: u64) -> Geometry {
        Geometry::of(view, extent_size).only(self.pairs.clone())
    }
}

/// What the disks would be like after a [`Reshape`].
pub(crate) struct Outcome {
    pub leaving: BTreeSet<DiskId>,
    /// All the others.
    pub staying: Geometry,
    /// Those of them that are for data, with their pairs.
    pub paired: Geometry,
    /// A new disk counts as such.
    pub online: BTreeSet<DiskId>,
}

impl Reshape {
    /// Goes by the `goal` so far, and the most `copies` that any file has. Whether the data fits is
    /// for a [`Distribution`] to say, and whether the votes can move for [`votes_after`].
    /// The `unpaired` disks stay, but get no data.
    pub(crate) fn outcome(
        &self,
        view: &View,
        extent_size: u64,
        goal: Option<&Goal>,
        copies: usize,
        unpaired: &BTreeSet<DiskId>,
    ) -> Result<Outcome, Mistake> {
        let mut leaving = goal.map(|goal| goal.leaving.clone()).unwrap_or_default();
        leaving.retain(|disk| view.disks.contains_key(disk) && Some(*disk) != self.keep);
        if let Some(disk) = self.keep.filter(|disk| !view.disks.contains_key(disk)) {
            return Err(absent(view, disk));
        }
        if let Some(disk) = self.remove.filter(|disk| !view.removed_disks.contains(disk))
            && leaving.insert(disk)
        {
            check_removal(view, disk)?;
            // A mistyped id must not turn a replacement into a removal.
            let is_used = |new: &DiskId| view.mirror_sets.iter().any(|set| set.contains(new));
            if let Some(new) = self.add.as_ref().map(|new| new.id).filter(is_used) {
                return Err(Mistake::NotNew { new, old: disk });
            }
        }
        let before = Geometry::of(view, extent_size);
        let mut disks = before.disks.clone();
        let mut online: BTreeSet<DiskId> = disks.keys().copied().collect();
        online.retain(|disk| view.is_online(*disk));
        if let Some(new) = &self.add {
            check_addition(view, new, &leaving)?;
            let extents = new.capacity_bytes / extent_size;
            let shape = DiskShape::new(new.failure_group, extents, new.holds_data);
            disks.insert(new.id, shape.zoned_as_in(view));
            online.insert(new.id);
        }
        // Nothing can be planned for a disk that has never said how large it is.
        disks.retain(|disk, shape| !leaving.contains(disk) && shape.extents > 0);
        check_spread(view, &disks, copies)?;
        disks.iter_mut().for_each(|(disk, shape)| shape.holds_data &= !unpaired.contains(disk));
        // A third copy can wait for those to return, and must not keep other data from its second.
        check_spread(view, &disks, 2)?;
        let staying = Geometry { extent_size, disks, pairs: Vec::new() };
        let mut after = staying.clone();
        after.disks.retain(|_, shape| shape.holds_data);
        let goal = goal.filter(|_| self.keep.is_none());
        let old = goal.map_or(&before.pairs, |goal| &goal.pairs);
        let old = Vec::from_iter(old.iter().map(|pair| pair.map(|disk| self.successor_of(disk))));
        after.pairs = pairs::after(&old, &after, &online);
        Ok(Outcome { leaving, staying, paired: after, online })
    }

    /// A replacement takes the very place of the old disk, so that no other data has to move.
    fn successor_of(&self, disk: DiskId) -> DiskId {
        self.add.as_ref().filter(|_| self.remove == Some(disk)).map_or(disk, |new| new.id)
    }
}

fn absent(view: &View, disk: DiskId) -> Mistake {
    match view.removed_disks.contains(&disk) {
        true => Mistake::Removed(disk),
        false => Mistake::NoSuchDisk(disk),
    }
}

fn check_removal(view: &View, disk: DiskId) -> Result<(), Mistake> {
    let state = view.disks.get(&disk).ok_or(Mistake::NoSuchDisk(disk))?.state;
    let mut mirrors = view.mirror_sets.iter().filter(|set| set.contains(&disk)).flatten();
    match mirrors.find(|mirror| !view.is_online(**mirror)) {
        Some(&mirror) if state == DiskState::Online => Err(Mistake::LastCopy { disk, mirror }),
        _ => Ok(()),
    }
}

fn check_addition(view: &View, new: &NewDisk, leaving: &BTreeSet<DiskId>) -> Result<(), Mistake> {
    if view.removed_disks.contains(&new.id) {
        return Err(Mistake::Removed(new.id));
    }
    if leaving.contains(&new.id) {
        return Err(Mistake::Leaving(new.id));
    }
    for (&id, disk) in &view.disks {
        // A member may know a disk by another address than the operator's host does.
        if id == new.id && disk.failure_group != new.failure_group {
            return Err(Mistake::IdTaken(id, disk.address.clone(), disk.failure_group));
        }
        if id != new.id && disk.address == new.address {
            return Err(Mistake::AddressTaken(id, disk.address.clone()));
        }
    }
    Ok(())
}

/// The data needs a failure group for each of its `copies`. Votes that lie in three groups must go on doing so.
fn check_spread(
    view: &View,
    disks: &BTreeMap<DiskId, DiskShape>,
    copies: usize,
) -> Result<(), Mistake> {
    if disks.len() < DISKS_MIN {
        return Err(Mistake::TooFewDisks);
    }
    let data_zones = disks.values().filter(|disk| disk.holds_data).map(|disk| disk.zone);
    if !view.zones.is_empty() && span_of(data_zones) < 2 {
        return Err(Mistake::OneDataZone);
    }
    let for_votes = span_of(view.vote_disks().map(|disk| view.disks[&disk].failure_group)).min(3);
    for (needed, is_for_data) in [(copies, true), (for_votes, false)] {
        let able = disks.values().filter(|disk| disk.holds_data || !is_for_data);
        let left = span_of(able.map(|disk| disk.failure_group));
        if left < needed {
            return Err(Mistake::TooFewFailureGroups { needed, left });
        }
    }
    Ok(())
}
