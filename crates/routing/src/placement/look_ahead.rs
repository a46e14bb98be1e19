//! Which homes read the runs ahead for the chains that they are sent.
//!
//! Origins do that to relieve a home. But an origin cannot see the home's leaves, so it reads rows that those have, and it needs
//! the filters of all homes' rows. Where it is about as busy as the home, that only adds work, and needs a memory that does
//! not shrink as instances are added (journal 1101). No answer rests on who looks.

use std::collections::BTreeMap;

use conclave_types::Member;

use super::PlacedGroup;

/// A home begins to look for itself below so many times the mean load of all members, and ceases above the second.
const BEGINS_BELOW: f64 = 1.6;
const CEASES_ABOVE: f64 = 1.95;

/// In order. There are none while one member is the only home.
pub(super) fn choose(groups: &[PlacedGroup], members: usize, last: &[Member]) -> Vec<Member> {
    let mut loads = BTreeMap::<Member, f64>::new();
    groups.iter().for_each(|it| *loads.entry(it.home).or_default() += it.transactions_per_second);
    let (mean, are_several) = (loads.values().sum::<f64>() / members as f64, loads.len() > 1);
    loads.retain(|home, load| {
        are_several && *load < mean * if last.contains(home) { CEASES_ABOVE } else { BEGINS_BELOW }
    });
    loads.into_keys().collect()
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId};

    use super::*;

    fn chosen(loads: &[f64], members: usize, last: &[u16]) -> Vec<u16> {
        let member = |node| Member { node: NodeId(node), incarnation: Incarnation(1) };
        let group = |(node, &transactions_per_second)| PlacedGroup {
            home: member(node),
            trees: Vec::new(),
            parts: None,
            transactions_per_second,
            restraint: None,
        };
        let groups = Vec::from_iter((1..).zip(loads).map(group));
        let last = Vec::from_iter(last.iter().copied().map(member));
        choose(&groups, members, &last).iter().map(|it| it.node.0).collect()
    }

    #[test]
    fn only_a_home_that_is_much_busier_than_the_members_is_relieved() {
        assert_eq!(chosen(&[9.0, 10.0, 11.0, 12.0], 4, &[]), [1, 2, 3, 4]);
        assert_eq!(chosen(&[100.0, 1.0, 1.0, 1.0], 4, &[1]), [2, 3, 4]);
        assert_eq!(chosen(&[10.0, 10.0], 8, &[]), [0_u16; 0]);
        assert_eq!(chosen(&[10.0], 1, &[]), [0_u16; 0]);
        assert_eq!(chosen(&[10.0; 4], 7, &[2]), [2]);
    }
}
