//! Which disks vote once some have left.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use conclave_cluster::View;
use conclave_types::DiskId;

use crate::metadata::layout::Geometry;

/// The vote disks among those of `staying`. A vote that leaves goes to an online disk, in the failure
/// group that has fewest. Five votes become three if there is no other way to keep them apart.
///
/// `None` if a majority outlasts the loss of any failure group now, and would not then.
pub(crate) fn votes_after(
    view: &View,
    staying: &Geometry,
    online: &BTreeSet<DiskId>,
) -> Option<BTreeSet<DiskId>> {
    let old: BTreeSet<DiskId> = view.vote_disks().collect();
    if old.iter().all(|disk| staying.disks.contains_key(disk)) {
        return Some(old);
    }
    let was_spread = is_spread(old.iter().map(|disk| view.disks[disk].failure_group).collect());
    let group = |disk: &DiskId| staying.disks[disk].failure_group;
    let elect = |count: usize| {
        let mut votes = BTreeSet::new();
        while votes.len() < count {
            let eligible = |disk: &&DiskId| old.contains(disk) || online.contains(disk);
            let demerit = |disk: &&DiskId| {
                let neighbours = votes.iter().filter(|it| group(it) == group(disk)).count();
                let is_new = !old.contains(disk);
                // The latest disk comes first, so that a replacement inherits the vote.
                let rank = (!online.contains(disk), neighbours, is_new, Reverse(**disk));
                (count == old.len() && is_new, rank)
            };
            let left = staying.disks.keys().filter(eligible).filter(|it| !votes.contains(*it));
            votes.insert(*left.min_by_key(demerit)?);
        }
        let has_majority = votes.intersection(online).count() > count / 2;
        (has_majority && (!was_spread || is_spread(votes.iter().map(group).collect())))
            .then_some(votes)
    };
    elect(old.len()).or_else(|| elect(3))
}

/// Whether no failure group holds a majority of the votes, given the group of each.
fn is_spread(groups: Vec<u16>) -> bool {
    groups.iter().all(|group| groups.iter().filter(|it| *it == group).count() <= groups.len() / 2)
}
