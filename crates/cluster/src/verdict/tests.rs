use std::collections::BTreeMap;
use std::time::Duration;

use conclave_disk::Stamp;
use conclave_types::DiskId;

use super::*;
use crate::evidence::DiskEvidence;
use crate::fence::stamp_of;
use crate::fixture::{self, PROMPT, SILENT};
use crate::record::Token;
use crate::report::Contact;

/// The members that node `judge` would keep, when each node finds each other as `contact` says.
fn survivors(count: u16, judge: u16, contact: impl Fn(u16, u16) -> Contact) -> Option<Vec<u16>> {
    let base = fixture::first_record(count, 3, &[]);
    let disks = fixture::disk_evidence([Some(fixture::shown(0, stamp_of(base.epoch()))); 3]);
    let node = |member_info: &crate::record::MemberInfo| {
        let from = member_info.member.node.0;
        let others = (1..=count).filter(|&to| to != from);
        let peers: BTreeMap<_, _> =
            others.map(|to| (Token(to.into()), contact(from, to))).collect();
        fixture::healthy(member_info.clone(), peers, &disks)
    };
    let nodes = base.admitted().map(node).collect();
    let evidence = Evidence {
        me: Token(judge.into()),
        nodes,
        disks,
        expected_nodes: 0,
        alert_for: fixture::AGES,
        ignores_zones: false,
    };
    let hindsight = || fixture::hindsight(Stamp::default());
    let verdict = super::judge(&base, &evidence, &Settings::default(), hindsight)?;
    verdict.record.assert_follows(&base);
    Some(verdict.record.view.members.iter().map(|member| member.node.0).collect())
}

#[test]
fn in_every_network_of_five_nodes_the_largest_whole_group_survives_and_only_it_acts() {
    let pairs: Vec<_> = (1..=5).flat_map(|a| (a + 1..=5).map(move |b| (a, b))).collect();
    for cuts in 1..1_u32 << pairs.len() {
        let is_cut =
            |pair| pairs.iter().position(|&it| it == pair).is_some_and(|it| cuts >> it & 1 == 1);
        let groups = (0..32).map(|set| (1..=5).filter(|it| set >> (it - 1) & 1 == 1).collect());
        let is_whole =
            |group: &Vec<u16>| group.iter().all(|&a| group.iter().all(|&b| !is_cut((a, b))));
        let best = groups.filter(is_whole).min_by_key(|group| (5 - group.len(), group.clone()));
        // Only the lower end of each cut link reports it.
        let contact = |from, to| if is_cut((from, to)) { SILENT } else { PROMPT };
        for judge in 1..=5 {
            assert_eq!(survivors(5, judge, contact), best.clone().filter(|it| it.contains(&judge)));
        }
    }
}

#[test]
fn links_cut_together_are_judged_together_although_one_times_out_first() {
    let split = |first: u64| {
        move |from, to| {
            let millis = if (from, to) == (1, 3) { first } else { 1200 };
            let silent = Contact { silence: Duration::from_millis(millis), ..SILENT };
            if (from <= 2) == (to <= 2) { PROMPT } else { silent }
        }
    };
    assert_eq!(survivors(5, 4, split(1999)), None);
    assert_eq!(survivors(5, 4, split(2000)), Some(vec![3, 4, 5]));
    assert_eq!(survivors(5, 1, split(2000)), None);
}

/// The vote slots that a cold start leaves online, of five on three pairs. The `behind` disks had died before, the
/// `missing` ones do not answer, and all others have restarted. A missing disk that stays is waited for.
fn vote_slots_after_cold_start(
    behind: &[u16],
    missing: &[u16],
    gives_up_missing: bool,
) -> Vec<u16> {
    let mut base = fixture::first_record(1, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
    base.view.move_vote_slots(&(1..=5).map(DiskId).collect());
    for &disk in behind {
        base.move_disk(DiskId(disk), crate::DiskState::Offline, crate::DiskEvent::Died);
    }
    let stamp = stamp_of(base.epoch());
    let shown = (1..=6).map(|disk| (!missing.contains(&disk)).then(|| fixture::shown(1, stamp)));
    let disks = DiskEvidence { gives_up_missing, ..fixture::disk_evidence(shown) };
    let judge = fixture::healthy(fixture::member_info(&base, 1), BTreeMap::new(), &disks);
    let mut next = base.successor(&fixture::hindsight(stamp));
    let moves = disks::review(&base, &disks, &[&judge], &Settings::default());
    moves.into_iter().for_each(|it| it.apply(&mut next));
    (1..=5).filter(|&disk| next.view.has_online_vote_slot(DiskId(disk))).collect()
}

#[test]
fn a_cold_start_goes_on_only_with_three_vote_slots_or_with_two_if_the_operator_says_so() {
    assert_eq!(vote_slots_after_cold_start(&[], &[], false), [1, 2, 3, 4, 5]);
    assert_eq!(vote_slots_after_cold_start(&[], &[4, 5], false), [1, 2, 3]);
    assert_eq!(vote_slots_after_cold_start(&[1, 2], &[3], false), [3, 4, 5]);
    assert_eq!(vote_slots_after_cold_start(&[1, 2], &[3], true), [4, 5]);
}

#[test]
fn a_cold_start_without_one_disk_does_not_wait_because_another_has_kept_running() {
    let base = fixture::first_record(1, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
    let stamp = stamp_of(base.epoch());
    let shown = |disk| (disk != 5).then(|| fixture::shown((disk != 3).into(), stamp));
    let disks = fixture::disk_evidence((1..=6).map(shown));
    let judge = fixture::healthy(fixture::member_info(&base, 1), BTreeMap::new(), &disks);
    let mut next = base.successor(&fixture::hindsight(stamp));
    let moves = disks::review(&base, &disks, &[&judge], &Settings::default());
    moves.into_iter().for_each(|it| it.apply(&mut next));
    assert_eq!(Vec::from_iter((1..=6).filter(|it| !next.view.is_online(DiskId(*it)))), [5, 6]);
    assert!(next.view.vote_slots().iter().all(|vote_slot| vote_slot.online));
}

#[test]
fn nor_does_it_wait_because_another_has_only_just_been_added() {
    let mut base = fixture::first_record(1, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
    let add = crate::Change::AddDisk {
        disk: DiskId(7),
        address: String::new(),
        failure_group: 7,
        holds_data: true,
    };
    add.apply(&mut base, &Default::default()).unwrap();
    let restarted = fixture::shown(1, stamp_of(base.epoch()));
    let disks = fixture::disk_evidence((1..=7).map(|disk| (disk != 5).then_some(restarted)));
    let judge = fixture::healthy(fixture::member_info(&base, 1), BTreeMap::new(), &disks);
    assert!(!disks::review(&base, &disks, &[&judge], &Settings::default()).is_empty());
}

/// Nothing can resync that disk if the one copy of the storage metadata that is left is damaged.
#[test]
fn a_restarted_disk_keeps_its_vote_slot_online_for_the_second_copy_of_a_log() {
    let mut base = fixture::first_record(1, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
    let stamp = stamp_of(base.epoch());
    base.move_disk(DiskId(3), crate::DiskState::Offline, crate::DiskEvent::Died);
    let shown = |disk| (disk != 3).then(|| fixture::shown((disk == 2).into(), stamp));
    let disks = fixture::disk_evidence((1..=6).map(shown));
    for is_cold_start in [false, true] {
        let member_info = fixture::member_info(&base, if is_cold_start { 2 } else { 1 });
        let judge = fixture::healthy(member_info, BTreeMap::new(), &disks);
        let mut next = base.successor(&fixture::hindsight(stamp));
        let moves = disks::review(&base, &disks, &[&judge], &Settings::default());
        moves.into_iter().for_each(|it| it.apply(&mut next));
        assert!(next.view.has_online_vote_slot(DiskId(2)) && !next.view.is_online(DiskId(2)));
        assert!(next.view.disks[&DiskId(2)].boot != base.view.disks[&DiskId(2)].boot);
    }
}

#[test]
fn just_after_the_votes_have_moved_a_restart_is_judged_only_once_the_former_voters_are_heard() {
    let settled = fixture::first_record(1, 5, &[&[4, 5]]);
    let mut base = settled.successor(&fixture::hindsight(stamp_of(settled.epoch())));
    let shown = |disk| Some(fixture::shown((disk == 5).into(), stamp_of(settled.epoch())));
    let mut disks = fixture::disk_evidence((1..=5).map(shown));
    crate::Change::SetVoteDisks([2, 3, 4].map(DiskId).into()).apply(&mut base, &disks).unwrap();
    let judge = fixture::healthy(fixture::member_info(&base, 1), BTreeMap::new(), &disks);
    // Disks 1 and 2 may have recorded a stamp that disk 5 has lost, and that 3 and 4 never heard of.
    for (last_asked_before_the_restart, is_judged) in [(1, true), (2, false)] {
        let sighting = disks.sightings.get_mut(&DiskId(last_asked_before_the_restart)).unwrap();
        sighting.answer_age = Duration::from_millis(50);
        let moves = disks::review(&base, &disks, &[&judge], &Settings::default());
        assert_eq!(!moves.is_empty(), is_judged);
    }
}

#[test]
fn a_formatter_is_admitted_only_before_any_node_has_been() {
    let is_admitted = |has_had_a_node: bool| {
        let mut base = fixture::first_record(1, 3, &[]);
        if !has_had_a_node {
            base.view.control.node = crate::FORMATTER;
        }
        let disks = fixture::disk_evidence([Some(fixture::shown(0, stamp_of(base.epoch()))); 3]);
        let formatter = fixture::healthy(fixture::member_info(&base, 0), BTreeMap::new(), &disks);
        let (me, alert_for) = (formatter.member_info.token, fixture::AGES);
        let nodes = base.admitted().cloned().map(fixture::unheard).chain([formatter]).collect();
        let evidence =
            Evidence { me, nodes, disks, expected_nodes: 0, alert_for, ignores_zones: false };
        let hindsight = || fixture::hindsight(Stamp::default());
        super::judge(&base, &evidence, &Settings::default(), hindsight).is_some()
    };
    assert!(is_admitted(false) && !is_admitted(true));
}

/// The mirror may have restarted too, and neither then needs a resync.
#[test]
fn a_restarted_disk_is_not_judged_by_an_answer_that_its_mirror_gave_before() {
    let base = fixture::first_record(1, 6, &[&[1, 4], &[2, 5], &[3, 6]]);
    let shown = |disk| Some(fixture::shown((disk == 4).into(), stamp_of(base.epoch())));
    for (age, is_judged) in [(10, true), (100, false)] {
        let mut disks = fixture::disk_evidence((1..=6).map(shown));
        disks.sightings.get_mut(&DiskId(4)).unwrap().met_for = Duration::from_millis(50);
        disks.sightings.get_mut(&DiskId(1)).unwrap().answer_age = Duration::from_millis(age);
        let judge = fixture::healthy(fixture::member_info(&base, 1), BTreeMap::new(), &disks);
        let moves = disks::review(&base, &disks, &[&judge], &Settings::default());
        assert_eq!(!moves.is_empty(), is_judged);
    }
}
