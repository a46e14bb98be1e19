//! What moves without an operator: the vote of a disk that stays away, later its copies, and both back again.
//!
//! This only decides when, and whether that is safe (invariant 13). The steps are those of an order. The disk stays
//! in the cluster, and its data has left it exactly if it is in no pair, so nothing more has to be stored.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_cluster::View;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId};

use super::Control;
use crate::headroom::leave_headroom;
use crate::metadata::catalog::Catalog;
use crate::metadata::layout::Geometry;
use crate::reshape::{Candidate, Overdue, repaired_votes};
use crate::{Error, File, Placement, Purpose, Reshape};

/// After so many pauses, what could not be repaired is tried again.
pub(super) const PAUSES_BEFORE_RETRY: u32 = 20;

/// Whether `votes` leaves out a vote disk that is offline, or adds to a minority that has been opened.
pub(super) fn is_rescue(view: &View, votes: &BTreeSet<DiskId>) -> bool {
    view.vote_disks().count() < 3
        || view.vote_disks().any(|disk| !votes.contains(&disk) && !view.disks[&disk].in_group())
}

/// As when a cluster has just been given its zones.
fn has_a_pair_within_a_zone(view: &View) -> bool {
    let is_within =
        |set: &Vec<DiskId>| set.iter().all(|&it| view.zone_of(it) == view.zone_of(set[0]));
    !view.zones.is_empty() && view.mirror_sets.iter().any(is_within)
}

impl Control {
    /// Whether `disk` is offline, and has not been online for as long as `patience`.
    pub(super) fn is_overdue(&self, view: &View, disk: DiskId, patience: Option<Duration>) -> bool {
        !view.disks[&disk].in_group()
            && patience.is_some_and(|patience| self.node.disks.steady_for(disk) >= patience)
    }

    /// A disk that comes and goes is given nothing back.
    fn has_settled(&self, view: &View, disk: DiskId) -> bool {
        let patience = self.node.settings.vote_patience.unwrap_or_default();
        view.is_online(disk) && self.node.disks.steady_for(disk) >= patience
    }

    /// The vote disks after the next move that nobody has ordered, if one is due.
    pub(super) fn votes_to_repair(&self, view: &View) -> Option<BTreeSet<DiskId>> {
        let patience = Some(self.node.settings.vote_patience?);
        let geometry = Geometry::of(view, self.node.root.extent_size);
        let (to_fill, leaving) = (self.geometry_to_fill().ok()?, self.leaving());
        let candidates = self.catalog.read(|catalog| {
            let candidate = |&disk: &DiskId| {
                Some((
                    catalog.extents_lacking_for_a_vote_slot(disk),
                    Candidate {
                        disk,
                        room_left: catalog.room_beside_a_vote_slot(disk, &geometry.disks[&disk])?,
                        has_begun: catalog.metadata().disks().contains(&disk),
                        has_settled: self.has_settled(view, disk),
                    },
                ))
            };
            let free = view.disks.keys().filter(|it| view.is_online(**it) && !leaving.contains(it));
            // The last disk of a slow pair could not go offline, and every mark would wait for it.
            let free = free.filter(|disk| !self.node.disks.are_slow([**disk]));
            Vec::from_iter(free.filter(|disk| !view.disks[disk].vote).filter_map(candidate))
        });
        let overdue = |disk| match self.is_overdue(view, disk, patience) {
            false => Overdue::No,
            true if self.node.disks.has_lost_zone(view, view.zone_of(disk)) => Overdue::WithItsZone,
            true => Overdue::Alone,
        };
        let among =
            |candidates: Vec<&Candidate>| repaired_votes((view, &geometry), overdue, &candidates);
        let votes = among(candidates.iter().map(|(_, it)| it).collect())?;
        if self.node.runtime.planted(Bug("VotesStayAbroad")) && !is_rescue(view, &votes) {
            return None;
        }
        let keeps_headroom = |(needed, it): &&(u64, Candidate)| {
            let take = |all: &Catalog| leave_headroom(all, &to_fill, (*needed, 1), Purpose::Growth);
            !view.disks[&it.disk].holds_data || self.catalog.read(take).is_ok()
        };
        among(candidates.iter().filter(keeps_headroom).map(|(_, it)| it).collect())
    }

    /// Moves can take minutes, so they give way to the vote of a dead disk.
    pub(super) fn is_vote_due(&self, view: &View) -> bool {
        view.vote_slots().iter().any(|vote_slot| !vote_slot.online)
            && self.votes_to_repair(view).is_some_and(|votes| is_rescue(view, &votes))
    }

    /// Whether the files of the vote disks are on just those, as they are not while a vote moves.
    pub(super) fn are_vote_slots_tidy(&self, view: &View) -> bool {
        let voting = view.vote_disks().collect();
        self.catalog.read(|catalog| {
            let mut files = catalog.contents().files.values();
            catalog.metadata().is_all_on(&voting)
                && files.all(|it| {
                    it.options.placement == Placement::Pairs || it.extents.is_all_on(&voting)
                })
        })
    }

    /// The disks for data that are in no pair, or are to be in none, although they stay in the cluster.
    pub(super) fn unpaired_disks(&self, view: &View) -> BTreeSet<DiskId> {
        let paired =
            self.goal().map_or_else(|| view.mirror_sets.concat(), |goal| goal.pairs.concat());
        let (leaving, for_data) =
            (self.leaving(), view.disks.iter().filter(|(_, it)| it.holds_data));
        for_data
            .map(|(id, _)| *id)
            .filter(|it| !paired.contains(it) && !leaving.contains(it))
            .collect()
    }

    /// Sets a goal without the disks that are overdue, and with those that have returned, unless that is the goal.
    pub(super) async fn repair_pairs(&self) -> Result<(), Error> {
        // What was decided before an order's turn would undo that order.
        let reshaping = self.reshaping.lock().await;
        let (view, me) = (&*self.node.disks.view()?, self.node.membership.me());
        let (unpaired, leaving) = (self.unpaired_disks(view), self.leaving());
        if let Some(&disk) = unpaired.iter().find(|disk| self.has_settled(view, **disk)) {
            self.node.runtime.probe("storage: a disk that had lost its copies was taken back");
            let keep = Reshape { keep: Some(disk), ..Reshape::default() };
            return self.reshape_without((me, keep), &BTreeSet::new(), reshaping).await.map(drop);
        }
        let is_due = |disk: &DiskId| {
            view.disks[disk].holds_data
                && self.is_overdue(view, *disk, self.node.settings.copy_patience)
                && view.data_disks_in(view.zone_of(*disk)).any(|other| view.is_online(other))
                && !unpaired.contains(disk)
                && !leaving.contains(disk)
        };
        let overdue = BTreeSet::from_iter(view.disks.keys().copied().filter(is_due));
        if !overdue.is_empty() {
            self.reshape_without((me, Reshape::default()), &overdue, reshaping).await?;
            self.node.runtime.probe("storage: copies began to leave an absent disk");
            tracing::warn!(?overdue, "the data of absent disks is being copied to the others");
        } else if self.goal().is_none()
            && has_a_pair_within_a_zone(view)
            && !self.node.runtime.planted(Bug("MirrorsIgnoreZones"))
        {
            self.reshape_without((me, Reshape::default()), &overdue, reshaping).await?;
        }
        Ok(())
    }

    /// Whether the vote slots that are online lack nothing that an absent one may have, but for the rings.
    pub(super) async fn vouches_for_vote_slots(&self) -> Result<bool, Error> {
        let mut maps = self.list();
        maps.retain(|map| map.options.placement == Placement::VoteDisks && !map.is_ring());
        for map in maps {
            let file = File::from_id(&self.node, map.id).await?;
            for index in 0..map.extents.len() {
                if !self.vouches_for(&file, index).await? {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Whether part of a register is sound only in the failure group of the vote slot on `disk`. No new vote slot is given that.
    pub(super) async fn has_lone_registers(
        &self,
        view: &View,
        disk: DiskId,
    ) -> Result<bool, Error> {
        let vote_slot = view
            .vote_slots()
            .into_iter()
            .find(|vote_slot| vote_slot.disk == disk)
            .expect("it votes");
        let step = self.node.root.extent_size / BLOCK_SIZE as u64;
        let mut maps = self.list();
        maps.retain(|map| map.is_register());
        for map in maps {
            let file = match File::from_id(&self.node, map.id).await {
                Err(Error::NotFound(_)) => continue,
                file => file?,
            };
            let end = map.size.div_ceil(BLOCK_SIZE as u64);
            for first in (0..end).step_by(step as usize) {
                match file.read_editions(first..end.min(first + step), Priority::Background).await {
                    Ok(heard)
                        if heard.iter().any(|it| it.lone_groups.contains(&vote_slot.group)) =>
                    {
                        return Ok(true);
                    }
                    Ok(_) | Err(Error::NotFound(_) | Error::PastEnd { .. }) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(false)
    }

    /// Whether the online copies of extent `index` lack nothing that an absent one may have.
    pub(super) async fn vouches_for(&self, file: &File, index: u64) -> Result<bool, Error> {
        let is_vouched_for = match self.node.examine(file, index).await {
            // What the file has lost meanwhile needs no copy.
            Err(Error::NotFound(_) | Error::PastEnd { .. }) => true,
            Err(Error::Evicted) => return Err(Error::Evicted),
            outcome => outcome.unwrap_or(false),
        };
        if !is_vouched_for {
            self.node.runtime.probe("storage: an absent disk may have the last sound copy");
        }
        Ok(is_vouched_for || self.node.runtime.planted(Bug("TimerGivesUpLastCopy")))
    }
}
