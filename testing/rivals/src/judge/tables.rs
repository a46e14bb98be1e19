//! The answers against the tables at the end.

use std::collections::{BTreeMap, BTreeSet};

use super::{Breach, Breaches};
use crate::{Book, Rows, Task, Visit};

/// Each visit has left just what it was told, or nothing.
pub fn check_effects(
    visits: &[&Visit],
    [journal, backlog, done, firsts]: [&Rows; 4],
    breaches: &mut Breaches,
) {
    let entries = journal.iter().filter(|row| row[2] != 0).map(|row| (row[2], row[1]));
    let jobs = backlog.iter().chain(done).map(|row| (row[0], row[0]));
    let prizes = done.iter().chain(firsts).map(|row| (row[1], row[0]));
    let mut effects = BTreeMap::<i64, BTreeSet<i64>>::new();
    for (ticket, value) in entries.chain(jobs).chain(prizes) {
        effects.entry(ticket).or_default().insert(value);
    }
    let keys = BTreeSet::from_iter(firsts.iter().map(|row| row[0]));
    for visit in visits {
        let found = effects.remove(&visit.ticket).unwrap_or_default();
        let told = BTreeSet::from_iter(visit.written());
        let was_beaten = !visit.answers.is_empty() && told.is_empty();
        let breach = match (visit.has_committed, visit.task) {
            (_, Task::Race(key)) if was_beaten && !keys.contains(&key) => Breach::Lost,
            (Some(true), _) if !told.is_subset(&found) => Breach::Lost,
            _ if found.is_empty() => continue,
            (Some(false), _) => Breach::Invented,
            (None, _) if !visit.is_interactive => continue,
            _ if found != told => Breach::Invented,
            _ => continue,
        };
        breaches.push((breach, format!("{found:?} is left of {visit:?}")));
    }
    breaches.extend(effects.iter().map(|it| (Breach::Invented, format!("nobody sent {it:?}"))));
}

pub fn check_jobs(backlog: &Rows, done: &Rows, breaches: &mut Breaches) {
    let mut jobs = BTreeSet::new();
    for row in backlog.iter().chain(done).filter(|row| !jobs.insert(row[0])) {
        breaches.push((Breach::HoldersOverlap, format!("job {} is in two places", row[0])));
    }
}

/// No entry may come in below one that has been read, whether by a follower or for its balance.
pub fn check_book(book: Book, visits: &[&Visit], journal: &Rows, breaches: &mut Breaches) {
    let entries = Vec::from_iter(journal.iter().filter(|row| row[0] == book as i64));
    for [before, entry] in entries.array_windows().filter(|_| book.is_ledger()) {
        if entry[3] != before[3] + 1 {
            let evidence = format!("the balance of {entry:?} does not follow from {before:?}");
            breaches.push((Breach::DrawsOutOfTurn, evidence));
        }
    }
    for visit in visits.iter().filter(|visit| visit.task == Task::Follow(book)) {
        let place = |serial| entries.binary_search_by_key(&serial, |row| row[1]).ok();
        let places: Option<Vec<usize>> = visit.shown(0).into_iter().map(place).collect();
        let (breach, what) = match places {
            None => (Breach::Lost, "an entry is gone that was shown to"),
            Some(places) if places.array_windows().all(|[later, it]| *later == it + 1) => continue,
            Some(_) => (Breach::DrawsOutOfTurn, "an entry has come between those shown to"),
        };
        breaches.push((breach, format!("{what} {visit:?}")));
    }
}
