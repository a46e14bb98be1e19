//! Which disks vote once some have left.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use conclave_cluster::{VOTE_GROUPS_MIN, View, VoteSlot};
use conclave_types::{DiskId, Epoch};

use crate::metadata::layout::Geometry;
use crate::register::span_of;

/// The vote disks among those of `staying`. A vote that leaves goes to an online disk, in the failure
/// group that has fewest. Five votes become three if there is no other way to keep them apart.
///
/// `None` if a majority outlasts the loss of any failure group now, and would not then, or if they would cease to span three.
pub(crate) fn votes_after(
    view: &View,
    staying: &Geometry,
    online: &BTreeSet<DiskId>,
) -> Option<BTreeSet<DiskId>> {
    let old: BTreeSet<DiskId> = view.vote_disks().collect();
    if old.iter().all(|disk| staying.disks.contains_key(disk)) {
        return Some(in_three_groups(with_idle_disk_voting(old, staying, online), staying, online));
    }
    let was_spread = is_spread(old.iter().map(|disk| view.disks[disk].failure_group).collect());
    let group = |disk: &DiskId| staying.disks[disk].failure_group;
    let spanned_zones = is_spread(old.iter().map(|&disk| view.zone_of(disk)).collect());
    let zone = |disk: &DiskId| staying.disks[disk].zone;
    let elect = |count: usize| {
        let mut votes = BTreeSet::new();
        while votes.len() < count {
            let eligible = |disk: &&DiskId| old.contains(disk) || online.contains(disk);
            let demerit = |disk: &&DiskId| {
                let neighbours = votes.iter().filter(|it| group(it) == group(disk)).count();
                let is_new = !old.contains(disk);
                // The latest disk comes first, so that a replacement inherits the vote.
                let rank = (
                    votes.iter().filter(|it| zone(it) == zone(disk)).count()
                        >= share_of(staying, zone(disk), count),
                    !online.contains(disk),
                    neighbours,
                    is_new,
                    staying.disks[disk].holds_data,
                    Reverse(**disk),
                );
                (count == old.len() && is_new, rank)
            };
            let left = staying.disks.keys().filter(eligible).filter(|it| !votes.contains(*it));
            votes.insert(*left.min_by_key(demerit)?);
        }
        let votes = in_three_groups(votes, staying, online);
        let has_majority = votes.intersection(online).count() > count / 2;
        (has_majority
            && keeps_its_groups(view, votes.iter().map(group))
            && (!was_spread || is_spread(votes.iter().map(group).collect()))
            && (!spanned_zones || is_spread(votes.iter().map(zone).collect())))
        .then_some(votes)
    };
    elect(old.len()).or_else(|| elect(3))
}

/// Whether votes in these failure `groups` span three, or as many as those of `view` do.
fn keeps_its_groups(view: &View, groups: impl Iterator<Item = u16>) -> bool {
    let before = span_of(view.vote_disks().map(|disk| view.disks[&disk].failure_group));
    span_of(groups) >= before.min(VOTE_GROUPS_MIN)
}

/// Until they span three failure groups, votes leave the most crowded one for one that has none.
fn in_three_groups(
    mut votes: BTreeSet<DiskId>,
    staying: &Geometry,
    online: &BTreeSet<DiskId>,
) -> BTreeSet<DiskId> {
    let shape = |disk: &DiskId| &staying.disks[disk];
    while span_of(votes.iter().map(|it| shape(it).failure_group)) < VOTE_GROUPS_MIN.min(votes.len())
    {
        let crowd =
            |disk: DiskId| votes.iter().filter(|it| staying.fail_together(**it, disk)).count();
        let apart =
            staying.disks.keys().copied().filter(|it| online.contains(it) && crowd(*it) == 0);
        let Some(new) = apart.min_by_key(|it| shape(it).holds_data) else { break };
        let old = votes
            .iter()
            .copied()
            .max_by_key(|it| (crowd(*it), !online.contains(it), shape(it).holds_data));
        votes.remove(&old.expect("some disks vote"));
        votes.insert(new);
    }
    votes
}

/// How many of `count` votes a zone should have at most. One without data may be far away, and commits can pass only one vote slot.
fn share_of(geometry: &Geometry, zone: u16, count: usize) -> usize {
    let holds_data = geometry.disks.values().any(|disk| disk.zone == zone && disk.holds_data);
    match zone {
        0 => count,
        _ if holds_data => count / 2,
        _ => 1,
    }
}

/// Whether a vote that goes from `old` to `new` leaves a zone with more than its share for one with less.
fn evens_out_zones(
    geometry: &Geometry,
    votes: &BTreeSet<DiskId>,
    old: DiskId,
    new: DiskId,
) -> bool {
    let standing = |disk| {
        let zone = geometry.disks[&disk].zone;
        let held = votes.iter().filter(|it| geometry.disks[it].zone == zone).count();
        held.cmp(&share_of(geometry, zone, votes.len()))
    };
    standing(old).is_gt() && standing(new).is_lt()
}

/// A disk that holds no data is there to vote. It relieves a data disk of the failure group with most votes,
/// unless that would bring the votes closer together. Three votes become five if such disks are left over, or
/// have left failure groups without one.
fn with_idle_disk_voting(
    mut votes: BTreeSet<DiskId>,
    staying: &Geometry,
    online: &BTreeSet<DiskId>,
) -> BTreeSet<DiskId> {
    let idle = staying.disks.iter().filter(|(disk, it)| !it.holds_data && online.contains(disk));
    for (&new, _) in idle.clone() {
        let votes_beside =
            |disk| votes.iter().filter(|it| staying.fail_together(**it, disk)).count();
        let may_yield = |old: &DiskId| {
            let spreads =
                staying.fail_together(*old, new) || votes_beside(*old) > votes_beside(new);
            let is_near = staying.disks[old].zone == staying.disks[&new].zone;
            let spreads = spreads && is_near || evens_out_zones(staying, &votes, *old, new);
            staying.disks[old].holds_data && spreads && !votes.contains(&new)
        };
        let merit = |old: &DiskId| (votes_beside(*old), !online.contains(old));
        if let Some(old) = votes.iter().copied().filter(may_yield).max_by_key(merit) {
            votes.remove(&old);
            votes.insert(new);
        }
    }
    let mut five = votes.clone();
    for (&new, shape) in idle.chain(&staying.disks).filter(|(disk, _)| online.contains(disk)) {
        let spreads = !five.iter().any(|&other| staying.fail_together(other, new));
        let has_small_disk = five.iter().any(|disk| !staying.disks[disk].holds_data);
        if five.len() < 5 && (!shape.holds_data || spreads && has_small_disk) {
            five.insert(new);
        }
    }
    let groups = five.iter().map(|disk| staying.disks[disk].failure_group).collect();
    if five.len() == 5 && is_spread(groups) { five } else { votes }
}

/// An online disk that has room for a vote.
pub(crate) struct Candidate {
    pub disk: DiskId,
    /// In extents, with the files of a vote disk on it.
    pub room_left: u64,
    /// It has some of those files already.
    pub has_begun: bool,
    /// It has been online for a while.
    pub has_settled: bool,
}

/// For how long a vote disk has been away.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Overdue {
    No,
    /// Its vote is to move within its zone.
    Alone,
    /// So has all the data of its zone. Its vote may go to another zone that has data.
    WithItsZone,
}

/// The vote disks after one vote has moved: off a disk that is `overdue`, to a zone that lacks its share, or back to a
/// better place that has returned since it last moved. No move gives a failure group a majority that it lacked.
pub(crate) fn repaired_votes(
    (view, geometry): (&View, &Geometry),
    overdue: impl Fn(DiskId) -> Overdue,
    candidates: &[&Candidate],
) -> Option<BTreeSet<DiskId>> {
    let (vote_slots, group) = (view.vote_slots(), |disk: DiskId| view.disks[&disk].failure_group);
    let votes = BTreeSet::from_iter(view.vote_disks());
    if votes.len() < 3 {
        return with_more_vote_slots(geometry, votes, 3, candidates);
    }
    let moves =
        candidates.iter().flat_map(|new| vote_slots.iter().map(move |vote_slot| (vote_slot, *new)));
    let rank = |(vote_slot, new): (&VoteSlot, &Candidate)| {
        let others = || vote_slots.iter().filter(|other| other.disk != vote_slot.disk);
        let crowd = |disk| others().filter(|other| group(other.disk) == group(disk)).count();
        let demerit = |disk| (crowd(disk), view.disks[&disk].holds_data);
        let goes_back = (Epoch(1)..view.disks[&new.disk].since).contains(&vote_slot.moved)
            && view.disks[&vote_slot.disk].holds_data
            && demerit(new.disk) < demerit(vote_slot.disk);
        // A zone can be lost only while the other votes are in three failure groups.
        let thins_out = !view.zones.is_empty() && crowd(new.disk) < crowd(vote_slot.disk);
        let zone = view.zone_of(new.disk);
        let is_near = zone == view.zone_of(vote_slot.disk);
        let evens_out = evens_out_zones(geometry, &votes, vote_slot.disk, new.disk);
        let is_due = match overdue(vote_slot.disk) {
            Overdue::No => {
                vote_slot.online
                    && new.has_settled
                    && (is_near && (goes_back || thins_out) || evens_out)
            }
            Overdue::Alone => is_near || evens_out,
            Overdue::WithItsZone => view.data_disks_in(zone).any(|disk| view.is_online(disk)),
        };
        let stays_spread =
            group(new.disk) == group(vote_slot.disk) || crowd(new.disk) < vote_slots.len() / 2;
        // The last disk of a pair cannot go offline, so commits would wait whenever it is slow.
        let merit = (new.has_begun, view.irreplaceable_since(new.disk).is_none(), new.room_left);
        // Of a zone's vote slots, those that it was lent go first.
        let need = evens_out.then(|| Reverse((demerit(vote_slot.disk), vote_slot.moved)));
        let groups = others().map(|other| group(other.disk)).chain([group(new.disk)]);
        (is_due && stays_spread && keeps_its_groups(view, groups)).then(|| {
            (vote_slot.online, demerit(new.disk), need, Reverse(merit), vote_slot.disk, new.disk)
        })
    };
    let Some((.., old, new)) = moves.filter_map(rank).min() else {
        // With three vote slots, every commit would wait for the far zone.
        let settled = Vec::from_iter(candidates.iter().copied().filter(|it| it.has_settled));
        let five = with_more_vote_slots(geometry, votes, 5, &settled)?;
        return is_spread(five.iter().map(|&disk| view.zone_of(disk)).collect()).then_some(five);
    };
    Some(view.vote_disks().filter(|disk| *disk != old).chain([new]).collect())
}

/// `votes` and enough of the `candidates` to make `count`, if those are more than there are.
fn with_more_vote_slots(
    geometry: &Geometry,
    mut votes: BTreeSet<DiskId>,
    count: usize,
    candidates: &[&Candidate],
) -> Option<BTreeSet<DiskId>> {
    let are_too_few = votes.len() < count;
    while votes.len() < count {
        let demerit = |new: &&&Candidate| {
            let shape = &geometry.disks[&new.disk];
            let in_zone = votes.iter().filter(|it| geometry.disks[it].zone == shape.zone).count();
            let crowd = votes.iter().filter(|it| geometry.fail_together(**it, new.disk)).count();
            (
                in_zone >= share_of(geometry, shape.zone, count),
                crowd,
                !new.has_begun,
                shape.holds_data,
            )
        };
        let free = candidates.iter().filter(|new| !votes.contains(&new.disk));
        votes.insert(free.min_by_key(demerit)?.disk);
    }
    are_too_few.then_some(votes)
}

/// Whether no failure group holds a majority of the votes, given the group of each. It serves for zones too.
fn is_spread(groups: Vec<u16>) -> bool {
    groups.iter().all(|group| groups.iter().filter(|it| *it == group).count() <= groups.len() / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_with_data_in_a_third_failure_group_takes_a_vote_too() {
        let geometry = Geometry::example(&[1, 1, 2, 2, 3], 1);
        let mut online = BTreeSet::from_iter(geometry.disks.keys().copied());
        let narrow = BTreeSet::from([1, 2, 3].map(DiskId));
        assert_eq!(
            in_three_groups(narrow.clone(), &geometry, &online),
            [1, 3, 5].map(DiskId).into()
        );
        online.remove(&DiskId(5));
        assert_eq!(in_three_groups(narrow.clone(), &geometry, &online), narrow);
    }

    #[test]
    fn a_disk_without_data_takes_a_vote_from_the_most_crowded_failure_group() {
        let mut geometry = Geometry::example(&[1, 1, 2, 2, 3, 4, 5], 1);
        geometry.disks.values_mut().skip(5).for_each(|disk| disk.holds_data = false);
        let online = geometry.disks.keys().copied().collect();
        let votes = with_idle_disk_voting((1..=5).map(DiskId).collect(), &geometry, &online);
        assert_eq!(votes, [1, 3, 5, 6, 7].map(DiskId).into());
        assert_eq!(with_idle_disk_voting(votes.clone(), &geometry, &online), votes);
    }
}
