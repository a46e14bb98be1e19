use std::time::Duration;

use super::Breach::{self, *};
use crate::{Book, Mode, Rows, Task, Visit};

const OUTBOX: Book = Book::OutboxUnderRow;

/// An interactive transaction that committed, with the time and the value of each answer.
fn visit(task: Task, sent: u64, answers: &[(u64, i64)]) -> Visit {
    let answers = answers.iter().map(|&(time, it)| (Duration::from_secs(time), vec![vec![it]]));
    let (sent, mut answers) = (Duration::from_secs(sent), Vec::from_iter(answers));
    if task == Task::TakeJobs {
        answers.insert(2, (answers[1].0, Vec::new()));
    }
    Visit { ticket: 1, task, is_interactive: true, sent, answers, has_committed: Some(true) }
}

fn whole(task: Task, sent: u64, answered: u64, [first, last]: [i64; 2]) -> Visit {
    let answers = [(answered, 1), (answered, first), (answered, last)];
    Visit { is_interactive: false, ..visit(task, sent, &answers) }
}

fn breaches(visits: &[&Visit], tables: &[Rows]) -> Vec<Breach> {
    super::judge(visits, tables).into_iter().map(|(breach, _)| breach).collect()
}

fn journal(book: Book, entries: &[[i64; 3]]) -> [Rows; 4] {
    let rows = entries.iter().map(|entry| [&[book as i64], &entry[..]].concat());
    [rows.collect(), vec![], vec![], vec![]]
}

#[test]
fn only_draws_that_were_under_way_together_may_be_in_either_order() {
    let first = Visit { has_committed: Some(false), ..visit(Task::Draw, 0, &[(5, 10)]) };
    let judged = |sent, value| breaches(&[&first, &visit(Task::Draw, sent, &[(9, value)])], &[]);
    assert_eq!([judged(4, 9), judged(6, 11)], [[]; 2]);
    assert_eq!([judged(6, 9), judged(4, 10)], [[DrawGoesBack]; 2]);
}

#[test]
fn nobody_passes_through_an_opposing_tenure() {
    let judged = |held, wanted, answered| {
        let holder = visit(held, 0, &[(1, 1), (2, 10), (8, 11)]);
        breaches(&[&holder, &whole(wanted, 3, answered, [12, 13])], &[])
    };
    let [weakest, share, change, exclusive] =
        [Mode::KeyShare, Mode::Share, Mode::Change, Mode::Exclusive]
            .map(|mode| Task::Hold(OUTBOX, mode));
    let (jobs, race) = (Task::TakeJobs, Task::Race(1));
    for (held, wanted) in [(share, change), (weakest, exclusive), (jobs, jobs), (race, race)] {
        assert_eq!(judged(held, wanted, 7), [HoldersOverlap]);
        assert_eq!(judged(held, wanted, 9), []);
    }
    assert_eq!([judged(share, share, 7), judged(weakest, change, 7)], [[]; 2]);
}

#[test]
fn one_that_never_commits_holds_until_its_last_draw_is_sent() {
    let holder = visit(Task::Race(1), 0, &[(1, 1), (5, 10), (9, 14)]);
    let holder = Visit { has_committed: Some(false), ..holder };
    let judged =
        |sent, draws| breaches(&[&holder, &whole(holder.task, sent, sent + 1, draws)], &[]);
    assert_eq!((judged(2, [12, 13]), judged(6, [15, 16])), (vec![HoldersOverlap], vec![]));
}

#[test]
fn the_draws_of_two_holders_neither_mix_nor_go_against_their_commits() {
    for task in [Task::Hold(OUTBOX, Mode::Exclusive), Task::Race(1), Task::Enter] {
        let judged = |one: &Visit, draws| breaches(&[one, &whole(task, 2, 9, draws)], &[]);
        assert_eq!(judged(&whole(task, 0, 9, [10, 12]), [8, 9]), []);
        assert_eq!(judged(&whole(task, 0, 9, [10, 12]), [11, 13]), [DrawsOutOfTurn]);
        assert_eq!(judged(&visit(task, 0, &[(1, 1), (3, 10), (4, 12)]), [8, 9]), [DrawsOutOfTurn]);
    }
}

#[test]
fn no_entry_comes_in_below_one_that_was_read() {
    let tables = journal(OUTBOX, &[[5, 0, 0], [6, 0, 0], [7, 0, 0]]);
    let judged = |serials: [i64; 2]| {
        let answers = vec![(Duration::ZERO, serials.map(|it| vec![it]).to_vec())];
        breaches(&[&Visit { answers, ..visit(Task::Follow(OUTBOX), 0, &[]) }], &tables)
    };
    assert_eq!(judged([6, 5]), []);
    assert_eq!([judged([7, 5]), judged([8, 7])], [[DrawsOutOfTurn], [Lost]]);
    let ledger = |balance| journal(Book::LedgerUnderRow, &[[5, 0, 1], [6, 0, balance]]);
    assert_eq!(breaches(&[], &ledger(2)), []);
    assert_eq!(breaches(&[], &ledger(1)), [DrawsOutOfTurn]);
}

#[test]
fn a_visit_leaves_what_it_was_told_or_nothing() {
    let entry = visit(Task::Hold(OUTBOX, Mode::Change), 0, &[(1, 1), (2, 10), (3, 11)]);
    let judged = |has_committed, entries: &[[i64; 3]]| {
        breaches(&[&Visit { has_committed, ..entry.clone() }], &journal(OUTBOX, entries))
    };
    assert_eq!([judged(Some(true), &[[10, 1, 0]]), judged(None, &[])], [[]; 2]);
    assert_eq!(judged(Some(true), &[]), [Lost]);
    assert_eq!([judged(Some(false), &[[10, 1, 0]]), judged(None, &[[12, 1, 0]])], [[Invented]; 2]);
}

#[test]
fn a_job_is_in_one_place() {
    let worker = Visit { ticket: 2, ..whole(Task::TakeJobs, 1, 2, [10, 11]) };
    let visits = [&visit(Task::AddJob, 0, &[]), &worker];
    let judged = |backlog| breaches(&visits, &[vec![], backlog, vec![vec![1, 2]], vec![]]);
    assert_eq!((judged(vec![]), judged(vec![vec![1]])), (vec![], vec![HoldersOverlap]));
}
