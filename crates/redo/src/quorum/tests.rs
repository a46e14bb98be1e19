//! The two rules against each other, in every history of one write.

use super::*;

/// The failure group of each seat.
const FIVE_GROUPS: &[u16] = &[1, 2, 3, 4, 5];
const LAYOUTS: [&[u16]; 5] =
    [FIVE_GROUPS, &[1, 1, 2, 3, 4], &[1, 1, 2, 2, 3], &[1, 1, 1, 2, 3], &[1, 2, 3]];

/// The write before was made in epoch 1. Seats change in epoch 2.
fn quorum(groups: &[u16], online: SeatSet, changed: SeatSet, moved: SeatSet) -> Quorum {
    let seat = |(index, &group): (usize, &u16)| {
        let epoch = |set: SeatSet| Epoch(1 + u64::from(set >> index & 1));
        let (disk, online) = (DiskId(index as u16), online >> index & 1 == 1);
        VoteSeat {
            disk,
            group,
            zone: 0,
            zone_holds_data: true,
            online,
            changed: epoch(changed | moved),
            moved: epoch(moved),
        }
    };
    let seats = groups.iter().enumerate().map(seat).collect();
    Quorum { epoch: Epoch(2), seats, shortcut: None }
}

fn all(groups: &[u16]) -> SeatSet {
    (1 << groups.len()) - 1
}

fn before(groups: &[u16]) -> Seating {
    Seating { epoch: Epoch(1), seats: groups.len() as u8 }
}

/// Whether some write that counted among the seats `then` can be overlooked among those `now`. Any seats may
/// have left or returned in between, and one group lies.
fn can_be_silent(then: &[u16], now: &[u16], moved: SeatSet, shortcut: Option<Bug>) -> bool {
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
                view.seats.iter_mut().zip(then).filter(|(now, then)| now.group != **then);
            regrouped.for_each(|(seat, _)| seat.moved = Epoch(2));
            now.iter().any(|&liar| {
                // Fewer denials make a sealer only more careful, as the next test shows.
                let deny = (!have | view.those(|seat| seat.group == liar)) & all(now);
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
                for fewer in (0..groups.len()).map(|seat| deny & !(1 << seat)) {
                    assert!(stops(fewer).into_iter().zip(stops(deny)).all(|(now, was)| now >= was));
                }
            }
        }
        fewest
    };
    assert_eq!(LAYOUTS.map(fewest_faults_that_stop), [3, 2, 2, 2, 2]);
}

#[test]
fn nor_does_it_hide_one_after_seats_have_moved_to_any_groups() {
    for then in LAYOUTS {
        for moved in subsets(all(then)).filter(|it| (1..=2).contains(&it.count_ones())) {
            for (one, other) in [(1, 2), (2, 2), (3, 6), (6, 7)] {
                let (mut now, mut groups) = (then.to_vec(), [one, other].into_iter());
                let seats = (0..now.len()).filter(|seat| moved >> seat & 1 == 1);
                seats.for_each(|seat| now[seat] = groups.next().unwrap());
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

/// The first seat moves, and the third then leaves. The seats would read the same had the first been away before its move,
/// and the second dropped a write of that time. So it would not help to let the moved one deny.
#[test]
fn a_move_and_a_death_on_three_seats_look_like_a_history_with_a_dropped_write() {
    assert!(quorum(&[11, 12, 13], 0b110, 0b001, 0).is_durable(0b110));
    let mut now = quorum(&[3, 2, 1], 0b011, 0b100, 0b001);
    now.seats.iter_mut().for_each(|seat| seat.moved = Epoch(2));
    assert!(now.may_have_been_durable(0b011, before(&[11, 12, 13])));
}

#[test]
fn nor_after_five_seats_have_become_three_or_three_five() {
    for five in [FIVE_GROUPS, &[1, 2, 3, 1, 2]] {
        assert!(!can_be_silent(five, &five[..3], 0, None));
        assert!(!can_be_silent(&five[..3], five, 0b11000, None));
        assert!(!quorum(&five[..3], 0b111, 0, 0).may_have_been_durable(0b111, before(five)));
    }
}

#[test]
fn a_moved_seat_and_one_more_fault_stop_nothing_on_five_groups() {
    let view = quorum(FIVE_GROUPS, 0b11101, 0b00010, 0b00001);
    assert!(!view.may_have_been_durable(0b11100, before(FIVE_GROUPS)));
}

#[test]
fn nor_does_a_moved_seat_alone_on_any_layout() {
    for groups in LAYOUTS {
        for moved in (0..groups.len()).map(|seat| 1 << seat) {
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
    sites.seats[4].zone_holds_data = false;
    sites.seats.iter_mut().zip([1, 1, 2, 2, 3]).for_each(|(seat, zone)| seat.zone = zone);
    assert!(sites.is_durable(0b01110) && sites.is_durable(0b11010) && !sites.is_durable(0b11100));
    assert!(Quorum { shortcut: Some(Bug("QuorumIgnoresZones")), ..sites }.is_durable(0b11100));
}
