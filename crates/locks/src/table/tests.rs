use std::time::Duration;

use conclave_types::{Incarnation, Member, NodeId};
use proptest::prelude::*;

use super::*;

const MEMBER: Member = Member { node: NodeId(1), incarnation: Incarnation(1) };

fn owner(pid: u32) -> Owner {
    let session = SessionId { pid, origin: MEMBER };
    Owner { number: pid.into(), keeper: MEMBER, session, is_of_session: false }
}

fn row(key: u8) -> Claim {
    Claim::real(Lock::row(TreeId::ROOT, &[key]), LockMode::FOR_UPDATE)
}

fn pass(key: u8) -> Claim {
    Claim::pass(row(key).lock, LockMode::FOR_UPDATE)
}

fn replies(table: &mut Table) -> Vec<(u32, Verdict)> {
    table.effects.replies.drain(..).map(|it| (it.owner.session.pid, it.verdict)).collect()
}

fn ask(table: &mut Table, pid: u32, claim: Claim) -> Vec<(u32, Verdict)> {
    table.acquire(owner(pid), 0, &[claim], Manner::default(), Instant::default());
    replies(table)
}

/// Returns who gets its locks.
fn leave(table: &mut Table, pid: u32) -> Vec<u32> {
    table.release_all(owner(pid), None);
    replies(table).into_iter().map(|it| it.0).collect()
}

#[test]
fn whoever_keeps_others_waiting_goes_first_but_not_for_ever() {
    let table = &mut Table::default();
    ask(table, 0, row(0));
    ask(table, 100, row(0));
    for key in 1..10 {
        ask(table, key.into(), row(key));
        ask(table, key.into(), row(0));
        ask(table, 200 + u32::from(key), row(key));
    }
    let mut holder = 0;
    let order = [(); 10].map(|()| {
        holder = *leave(table, holder).iter().min().unwrap();
        holder
    });
    assert_eq!(order, [1, 2, 3, 4, 5, 6, 7, 100, 8, 9]);
}

#[test]
fn passes_go_together_and_do_not_starve_a_real_lock() {
    let table = &mut Table::default();
    for (pid, claim) in [(0, row(0)), (1, row(0)), (2, pass(0)), (3, pass(0))] {
        ask(table, pid, claim);
    }
    assert_eq!(leave(table, 0), [2, 3]);
    assert!(leave(table, 2).is_empty());
    let rounds = (4..20).position(|pid| {
        assert_eq!(ask(table, pid, pass(0)), []);
        leave(table, pid - 1) == [1]
    });
    assert_eq!(rounds, Some(6));
}

#[test]
fn a_shared_advisory_lock_waits_its_turn_and_a_shared_row_does_not() {
    for (lock, shared, waits) in
        [(Lock::advisory(&[0]), LockMode::Share, true), (row(0).lock, LockMode::FOR_SHARE, false)]
    {
        let table = &mut Table::default();
        ask(table, 0, Claim::real(lock.clone(), shared));
        ask(table, 1, Claim::real(lock.clone(), LockMode::Exclusive));
        assert_eq!(ask(table, 2, Claim::real(lock, shared)).is_empty(), waits);
    }
}

#[test]
fn a_deadlock_is_broken_by_one_who_has_shown_nothing_or_else_by_the_newcomer() {
    for (may_yield, victim) in [(true, 0), (false, 1)] {
        let table = &mut Table::default();
        ask(table, 0, row(0));
        ask(table, 1, row(1));
        table.acquire(
            owner(0),
            0,
            &[row(1)],
            Manner { may_yield, ..Manner::default() },
            Instant::default(),
        );
        assert_eq!(ask(table, 1, row(0)), [(victim, Verdict::Deadlock)]);
    }
}

#[test]
fn a_gate_shows_the_locks_behind_it_and_admits_no_more() {
    let table = &mut Table::default();
    ask(table, 0, row(0));
    let gate = Claim::pass(Lock::gate(TreeId::ROOT), LockMode::Exclusive);
    assert_eq!(ask(table, 1, gate), [(1, Verdict::Behind(vec![row(0)]))]);
    assert_eq!(ask(table, 2, row(1)), []);
    table.release_all(owner(1), None);
    assert_eq!(replies(table), [(2, Verdict::AskAgain)]);
}

#[test]
fn time_behind_a_holder_who_waits_counts_against_the_end_of_the_chain() {
    let table = &mut Table::default();
    for (pid, key) in [(0, 0), (1, 1), (1, 0), (2, 1), (3, 1)] {
        ask(table, pid, row(key));
    }
    let blamed = table.blame(Duration::from_secs(2)).into_iter();
    let blamed =
        blamed.map(|(who, it)| (who.session.pid, it.waited.as_secs(), it.lasted.as_secs()));
    assert_eq!(Vec::from_iter(blamed), [(0, 6, 2)]);
}

fn check_exclusion(table: &Table) {
    for queue in table.queues.values() {
        for &(holder, modes) in &queue.holders {
            assert_eq!(queue.rivals(holder.session, modes.opponents()).next(), None);
        }
    }
}

proptest! {
    #[test]
    fn holders_never_oppose_and_nobody_is_left_waiting(
        steps in prop::collection::vec((0..10_u8, 0..6_u32, 0..4_u8, 0..8_usize), 0..80),
    ) {
        let table = &mut Table::default();
        for (action, pid, key, mode) in steps {
            let (lock, mode) = (row(key).lock, LockMode::ALL[mode]);
            match action {
                0 => drop(leave(table, pid)),
                1 if key == 0 => table.dismiss(owner(pid).session),
                1 if key == 1 => table.drop_domain(Domain::of(&lock)),
                1 => table.review_passes(Instant::default()),
                2 => table.release(owner(pid), &[Claim::real(lock, mode)]),
                3 | 4 => drop(ask(table, pid, Claim::pass(lock, mode))),
                _ => drop(ask(table, pid, Claim::real(lock, mode))),
            }
            check_exclusion(table);
        }
        table.review_passes(Instant::default());
        // Nobody fails for a cycle through an intent. The service ends those after a while, as here.
        let is_intent = |(owner, lock): &(Owner, Lock)| table.has_only_intent(*owner, lock);
        let held = table.holdings.iter().flat_map(|(&owner, locks)| locks.iter().map(move |it| (owner, it.clone())));
        for (owner, lock) in Vec::from_iter(held.filter(is_intent)) {
            table.remove(owner, &lock, Some(Modes::real(INTENT)));
            check_exclusion(table);
        }
        while let Some(&free) = table.holdings.keys().find(|&&it| table.wait_of(it).is_none()) {
            table.release_all(free, None);
            check_exclusion(table);
        }
        prop_assert!(table.queues.is_empty() && table.waits.is_empty() && table.contended.is_empty());
        let marks = table.effects.changes.iter().map(|change| match change {
            Change::Began(_, modes) => modes.iter().count() as isize,
            Change::Ended(_, modes) => -(modes.iter().count() as isize),
        });
        prop_assert_eq!(marks.sum::<isize>(), 0);
    }
}
