//! Which disks mirror each other once the list of disks has changed.

use std::collections::BTreeSet;

use conclave_types::DiskId;

use crate::metadata::layout::Geometry;

/// Gives each disk of `geometry`, which has two failure groups or more, a partner in another group and zone.
///
/// The `old` pairs are kept where they can be, since their data need not move. A disk that has no
/// partner left gets another such disk. An odd one out shares the two disks of some pair, until a
/// later change finds it a partner.
pub(super) fn after(
    old: &[[DiskId; 2]],
    geometry: &Geometry,
    online: &BTreeSet<DiskId>,
) -> Vec<[DiskId; 2]> {
    let mut single: BTreeSet<DiskId> = geometry.disks.keys().copied().collect();
    let disks = || geometry.disks.keys().copied();
    let every_pair = disks().flat_map(|one| disks().map(move |other| [one, other]));
    let mut pairs = Vec::new();
    for pair @ [one, other] in old.iter().copied().chain(every_pair) {
        if pair.iter().all(|disk| single.contains(disk)) && geometry.may_mirror(one, other) {
            single.retain(|disk| !pair.contains(disk));
            pairs.push(pair);
        }
    }
    let hosts = pairs.clone();
    for disk in single {
        let partners = |host: &[DiskId; 2]| {
            host.iter().copied().filter(|it| geometry.may_mirror(disk, *it)).collect::<Vec<_>>()
        };
        let merit = |host: &&[DiskId; 2]| {
            let was_paired =
                |it: &&DiskId| old.contains(&[disk, **it]) || old.contains(&[**it, disk]);
            let sharers = pairs.iter().filter(|pair| pair.iter().any(|it| host.contains(it)));
            (
                partners(host).len(),
                host.iter().filter(was_paired).count(),
                host.iter().all(|it| online.contains(it)),
                std::cmp::Reverse(sharers.count()),
            )
        };
        let host = hosts.iter().max_by_key(merit).expect("two failure groups make a pair");
        pairs.extend(partners(host).into_iter().map(|partner| [disk, partner]));
    }
    pairs
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn pairs(old: &[[u16; 2]], disks: &[u16]) -> Vec<[u16; 2]> {
        let mut geometry = Geometry::example(&Vec::from_iter(0..9), 1);
        geometry.disks.retain(|disk, _| disks.contains(&disk.0));
        let old = Vec::from_iter(old.iter().map(|pair| pair.map(DiskId)));
        let new = after(&old, &geometry, &geometry.disks.keys().copied().collect());
        new.into_iter().map(|pair| pair.map(|disk| disk.0)).collect()
    }

    #[test]
    fn an_odd_disk_shares_a_pair_until_it_finds_a_partner() {
        let five = pairs(&[[1, 2], [3, 4]], &[1, 2, 3, 4, 5]);
        assert_eq!(five, [[1, 2], [3, 4], [5, 3], [5, 4]]);
        assert_eq!(pairs(&five, &[1, 2, 3, 4, 5]), five);
        assert_eq!(pairs(&five, &[1, 2, 3, 4, 5, 6]), [[1, 2], [3, 4], [5, 6]]);
        assert_eq!(pairs(&five, &[2, 3, 4, 5]), [[3, 4], [2, 5]]);
    }

    #[test]
    fn a_new_disk_meets_one_that_has_lost_its_partner() {
        assert_eq!(pairs(&[[1, 2], [3, 4]], &[2, 3, 4, 5]), [[3, 4], [2, 5]]);
    }

    proptest! {
        #[test]
        fn every_disk_has_a_partner_in_another_failure_group(
            groups in prop::collection::vec(0..4_u16, 3..12),
            gone in 1..12_u16,
        ) {
            let mut geometry = Geometry::example(&groups, 1);
            geometry.disks.remove(&DiskId(gone));
            let first = *geometry.disks.keys().next().unwrap();
            prop_assume!(geometry.disks.keys().any(|disk| !geometry.fail_together(first, *disk)));
            let pairs = after(&geometry.pairs, &geometry, &BTreeSet::new());
            prop_assert!(pairs.iter().all(|[one, other]| !geometry.fail_together(*one, *other)));
            prop_assert!(geometry.disks.keys().all(|disk| pairs.as_flattened().contains(disk)));
        }
    }
}
