//! The two rules against each other, in every history of one write.

use super::*;

/// The failure group of each vote slot.
const FIVE_GROUPS: &[u16] = &[1, 2, 3, 4, 5];
const LAYOUTS: [&[u16]; 5] =
    [FIVE_GROUPS, &[1, 1, 2, 3, 4], &[1, 1, 2, 2, 3], &[1, 1, 1, 2, 3], &[1, 2, 3]];

/// The write before was made in epoch 1. Vote slots change in epoch 2.
fn quorum(groups: &[u16], online: VoteSlotSet, changed: VoteSlotSet, moved: VoteSlotSet) -> Quorum {
    let vote_slot = |(index, &group): (usize, &u16)| {
        let epoch = |set: VoteSlotSet| Epoch(1 + u64::from(set >> index & 1));
        let (disk, online) = (DiskId(index as u16), online >> index & 1 == 1);
        VoteSlot {
            disk,
            group,
            zone: 0,
            zone_holds_data: true,
            online,
            changed: epoch(changed | moved),
            moved: epoch(moved),
        }
    };
    let vote_slots = groups.iter().enumerate().map(vote_slot).collect();
    Quorum { epoch: Epoch(2), vote_slots, shortcut: None }
}

fn all(groups: &[u16]) -> VoteSlotSet {
    (1 << groups.len()) - 1
}

fn before(groups: &[u16]) -> VoteLayout {
    VoteLayout { epoch: Epoch(1), vote_slots: groups.len() as u8 }
}

/// Whether some write that counted among the vote slots `then` can be overlooked among those `now`. Any vote slots may
/// have left or returned in between, and one group lies.
fn can_be_silent(then: &[u16], now: &[u16], moved: VoteSlotSet, shortcut: Option<Bug>) -> bool {
    let writes = subsets(all(then)).flat_map(|online| subsets(online).map(move |it| (it, online)));
    let mut writes = writes.filter(|&(have, online)| {
        Quorum { shortcut, ..quorum(then, online, 0, 0) }.is_durable(have)
    });
    writes.any(|(have, online)| {
        let changes = subsets(all(now) & !moved).map(|changed| changed | moved);
        let views = changes.flat_map(|changed| {
            subsets(changed).map(move |some| quorum(now, online & !changed | some, changed, moved))
        });
        views.map(|view| Quorum { shortcut, ..view }).any(|mut view| {
            let regrouped =
                view.vote_slots.iter_mut().zip(then).filter(|(now, then)| now.group != **then);
            regrouped.for_each(|(vote_slot, _)| vote_slot.moved = Epoch(2));
            now.iter().any(|&liar| {
                // Fewer denials make a sealer only more careful, as the next test shows.
                let deny = (!have | view.those(|vote_slot| vote_slot.group == liar)) & all(now);
                !view.may_have_been_durable(deny, before(then))
                    || have == online && !view.may_have_reached_all(deny, before(then))
            })
        })
    })
}

#[test]
fn one_group_that_lies_never_hides_a_write_that_counted() {
    for groups in LAYOUTS {
        assert!(!can_be_silent(groups, groups, 0, None), "{groups:?}");
    }
}

#[test]
fn a_write_that_was_never_made_stops_nothing_within_the_budget() {
    let fewest_faults_that_stop = |groups: &[u16]| {
        let mut fewest = u32::MAX;
        let sets = || subsets(all(groups));
        for (online, changed) in sets().flat_map(|online| sets().map(move |it| (online, it))) {
            let view = quorum(groups, online, changed, 0);
            let stops = |deny| {
                let (log, register) = (Quorum::may_have_been_durable, Quorum::may_have_reached_all);
                [log, register].map(|rule| rule(&view, deny, before(groups)))
            };
            for deny in sets().filter(|&deny| stops(deny).contains(&true)) {
                fewest = fewest.min(view.groups_of((!online | changed | !deny) & all(groups)));
                for fewer in (0..groups.len()).map(|vote_slot| deny & !(1 << vote_slot)) {
                    assert!(stops(fewer).into_iter().zip(stops(deny)).all(|(now, was)| now >= was));
                }
            }
        }
        fewest
    };
    assert_eq!(LAYOUTS.map(fewest_faults_that_stop), [3, 2, 2, 2, 2]);
}

#[test]
fn nor_does_it_hide_one_after_vote_slots_have_moved_to_any_groups() {
    for then in LAYOUTS {
        for moved in subsets(all(then)).filter(|it| (1..=2).contains(&it.count_ones())) {
            for (one, other) in [(1, 2), (2, 2), (3, 6), (6, 7)] {
                let (mut now, mut groups) = (then.to_vec(), [one, other].into_iter());
                let vote_slots = (0..now.len()).filter(|vote_slot| moved >> vote_slot & 1 == 1);
                vote_slots.for_each(|vote_slot| now[vote_slot] = groups.next().unwrap());
                assert!(!can_be_silent(then, &now, moved, None), "{then:?} to {now:?}");
            }
        }
    }
}

#[test]
fn nor_after_two_hosts_have_become_three() {
    for now in [&[1, 1, 2, 2, 3][..], &[1, 1, 1, 2, 3], &[1, 2, 3]] {
        let disks = &[11, 12, 13, 14, 15][..now.len()];
        assert!(!can_be_silent(disks, now, 1 << (now.len() - 1), None), "{now:?}");
    }
}

/// The first vote slot moves, and the third then leaves. The vote slots would read the same had the first been away before its move,
/// and the second dropped a write of that time. So it would not help to let the moved one deny.
#[test]
fn a_move_and_a_death_on_three_vote_slots_look_like_a_history_with_a_dropped_write() {
    assert!(quorum(&[11, 12, 13], 0b110, 0b001, 0).is_durable(0b110));
    let mut now = quorum(&[3, 2, 1], 0b011, 0b100, 0b001);
    now.vote_slots.iter_mut().for_each(|vote_slot| vote_slot.moved = Epoch(2));
    assert!(now.may_have_been_durable(0b011, before(&[11, 12, 13])));
}

#[test]
fn nor_after_five_vote_slots_have_become_three_or_three_five() {
    for five in [FIVE_GROUPS, &[1, 2, 3, 1, 2]] {
        assert!(!can_be_silent(five, &five[..3], 0, None));
        assert!(!can_be_silent(&five[..3], five, 0b11000, None));
        assert!(!quorum(&five[..3], 0b111, 0, 0).may_have_been_durable(0b111, before(five)));
    }
}

#[test]
fn a_moved_vote_slot_and_one_more_fault_stop_nothing_on_five_groups() {
    let view = quorum(FIVE_GROUPS, 0b11101, 0b00010, 0b00001);
    assert!(!view.may_have_been_durable(0b11100, before(FIVE_GROUPS)));
}

#[test]
fn nor_does_a_moved_vote_slot_alone_on_any_layout() {
    for groups in LAYOUTS {
        for moved in (0..groups.len()).map(|vote_slot| 1 << vote_slot) {
            let view = quorum(groups, all(groups), 0, moved);
            let stops = view.may_have_been_durable(all(groups) & !moved, before(groups));
            assert!(!stops, "{groups:?}, {moved:b}");
        }
    }
}

#[test]
fn each_shortcut_hides_a_write() {
    // That one hides a write only from a zone, as the next test shows.
    for bug in SHORTCUTS.into_iter().filter(|&bug| bug != Bug("QuorumIgnoresZones")) {
        assert!(can_be_silent(FIVE_GROUPS, FIVE_GROUPS, 0, Some(bug)), "{bug}");
    }
}

#[test]
fn one_group_may_lag_unless_it_is_all_that_a_zone_has_online() {
    assert!(quorum(&[1, 1, 2, 3, 4], 0b11111, 0, 0).is_durable(0b11100));
    assert!(!quorum(FIVE_GROUPS, 0b11111, 0, 0).is_durable(0b11100));
    let mut sites = quorum(FIVE_GROUPS, 0b11110, 0, 0);
    sites.vote_slots[4].zone_holds_data = false;
    sites
        .vote_slots
        .iter_mut()
        .zip([1, 1, 2, 2, 3])
        .for_each(|(vote_slot, zone)| vote_slot.zone = zone);
    assert!(sites.is_durable(0b01110) && sites.is_durable(0b11010) && !sites.is_durable(0b11100));
    assert!(Quorum { shortcut: Some(Bug("QuorumIgnoresZones")), ..sites }.is_durable(0b11100));
}
