//! What the visits, and the tables that they left, prove.

mod order;
mod tables;
#[cfg(test)]
mod tests;

use crate::{Book, Rows, Task, Visit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// A draw gave no more than one that had been answered before it was sent, or a value came twice.
    DrawGoesBack,
    /// Two had a lock, a job or a new key at once, in modes that oppose each other.
    HoldersOverlap,
    /// Values that were drawn under one lock are not in the order of their commits.
    DrawsOutOfTurn,
    /// The tables lack what was committed, or shown.
    Lost,
    /// They have what was refused, or never answered.
    Invented,
}

type Breaches = Vec<(Breach, String)>;

/// `tables` are the results of [`crate::FINAL_QUERIES`], if they could be read. Each breach comes with its evidence.
pub fn judge(visits: &[&Visit], tables: &[Rows]) -> Vec<(Breach, String)> {
    let mut breaches = Vec::new();
    order::check_draws(visits, &mut breaches);
    order::check_tenures(visits, &mut breaches);
    if let [journal, backlog, done, firsts] = tables {
        tables::check_effects(visits, [journal, backlog, done, firsts], &mut breaches);
        tables::check_jobs(backlog, done, &mut breaches);
        Book::ALL.into_iter().for_each(|it| tables::check_book(it, visits, journal, &mut breaches));
    }
    breaches
}

/// The kinds of work that never committed, whole or else interactively.
pub fn untried(visits: &[&Visit]) -> Vec<String> {
    let kind = |visit: &Visit| match visit.task {
        _ if visit.has_committed != Some(true) || visit.written().is_empty() => "",
        Task::Hold(book, _) if book.is_ledger() => "entry of a ledger",
        Task::Hold(..) => "entry of an outbox",
        Task::TakeJobs => "worker",
        Task::Race(_) => "first inserter",
        _ => "",
    };
    let mut untried = Vec::new();
    for wanted in ["entry of a ledger", "entry of an outbox", "worker", "first inserter"] {
        for (is_interactive, form) in [(false, "whole"), (true, "interactive")] {
            if !visits.iter().any(|it| it.is_interactive == is_interactive && kind(it) == wanted) {
                untried.push(format!("no {form} {wanted} committed"));
            }
        }
    }
    untried
}

impl Visit {
    /// The values in the answer to a statement.
    fn shown(&self, statement: usize) -> Vec<i64> {
        self.answers.get(statement).map_or_else(Vec::new, |(_, rows)| rows.concat())
    }

    /// The entry, jobs or key that it leaves if it commits, as far as it knows.
    fn written(&self) -> Vec<i64> {
        match self.task {
            Task::Hold(_, mode) if mode.opposes(mode) => self.shown(1),
            Task::TakeJobs | Task::Race(_) => self.shown(0),
            Task::AddJob => vec![self.ticket],
            Task::Draw
            | Task::Hold(..)
            | Task::Pass(..)
            | Task::Follow(_)
            | Task::Enter
            | Task::Leave => Vec::new(),
        }
    }
}
