//! Draws and tenures against each other. Two clocks tell their order: the clients', and the sequence.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Breach, Breaches};
use crate::{Book, Mode, Task, Visit};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lock {
    Book(Book),
    Job(i64),
    Key(i64),
    Mutex,
}

#[derive(Clone, Copy)]
struct Tenure<'a> {
    visit: &'a Visit,
    mode: Mode,
    /// It began no later than this.
    begun_by: Duration,
    /// It ended no earlier than this. For a whole transaction, that is the earlier of the two times.
    kept_until: Duration,
    /// The first and the last.
    draws: Option<(i64, i64)>,
}

impl Visit {
    /// A time before this statement was sent. The `COMMIT` follows the last.
    fn sending(&self, statement: usize) -> Duration {
        let before = statement.checked_sub(1).filter(|_| self.is_interactive);
        before.map_or(self.sent, |before| self.answers[before].0)
    }

    fn drawing_statements(&self) -> Vec<usize> {
        match self.task {
            Task::Draw => vec![0],
            Task::Pass(..) | Task::Follow(_) | Task::AddJob | Task::Leave => vec![],
            _ => vec![1, self.task.statements(self.ticket).len() - 1],
        }
    }

    /// An interactive transaction counts even if it never commits, up to its last draw. Its client may
    /// have acted on what it was told, and a draw is answered only by an instance that still has its locks.
    fn tenure(&self) -> Option<(Vec<Lock>, Tenure<'_>)> {
        let (locks, mode) = match self.task {
            Task::Hold(book, mode) | Task::Pass(book, mode) => (vec![Lock::Book(book)], mode),
            Task::TakeJobs => (self.shown(0).into_iter().map(Lock::Job).collect(), Mode::Exclusive),
            Task::Race(_) => (self.shown(0).into_iter().map(Lock::Key).collect(), Mode::Exclusive),
            Task::Enter => (self.shown(0).iter().map(|_| Lock::Mutex).collect(), Mode::Exclusive),
            Task::Draw | Task::Follow(_) | Task::AddJob | Task::Leave => return None,
        };
        let last = self.task.statements(self.ticket).len() - 1;
        self.answers.get(last)?;
        let has_committed = self.has_committed == Some(true);
        let draws = self.shown(1).pop().zip(self.shown(last).pop());
        let (begun_by, kept_until) =
            (self.answers[0].0, self.sending(last + usize::from(has_committed)));
        let tenure = Tenure { visit: self, mode, begun_by, kept_until, draws };
        (has_committed || self.is_interactive && draws.is_some()).then_some((locks, tenure))
    }
}

pub fn check_draws(visits: &[&Visit], breaches: &mut Breaches) {
    let mut draws = Vec::new();
    for &visit in visits {
        for index in visit.drawing_statements() {
            let draw = |value| (value, visit.sending(index)..visit.answers[index].0, visit);
            draws.extend(visit.shown(index).into_iter().map(draw));
        }
    }
    draws.sort_by_key(|(value, ..)| *value);
    let Some(mut sent_last) = draws.first() else { return };
    for [lower, draw @ (value, time, visit)] in draws.array_windows() {
        let rival = (lower.0 == *value).then_some(lower);
        if let Some((low, _, rival)) = rival.or((time.end < sent_last.1.start).then_some(sent_last))
        {
            let evidence = format!("{low} was drawn after {value}:\n{visit:?}\n{rival:?}");
            breaches.push((Breach::DrawGoesBack, evidence));
        }
        if time.start > sent_last.1.start {
            sent_last = draw;
        }
    }
}

pub fn check_tenures(visits: &[&Visit], breaches: &mut Breaches) {
    let mut tenures = BTreeMap::<Lock, Vec<Tenure>>::new();
    for (locks, tenure) in visits.iter().filter_map(|visit| visit.tenure()) {
        locks.into_iter().for_each(|lock| tenures.entry(lock).or_default().push(tenure));
    }
    for (lock, mut tenures) in tenures {
        tenures.sort_by_key(|tenure| tenure.visit.sent);
        for (index, one) in tenures.iter().enumerate() {
            // The draws of those that were sent later still are judged by real time.
            let (ended, _) = one.visit.answers[one.visit.answers.len() - 1];
            let others = tenures[index + 1..].iter().take_while(|it| it.visit.sent <= ended);
            for other in others.filter(|other| other.mode.opposes(one.mode)) {
                let evidence = || format!("{lock:?}:\n{:?}\n{:?}", one.visit, other.visit);
                breaches.extend(compare(one, other).map(|breach| (breach, evidence())));
            }
        }
    }
}

/// One of the two must have come wholly before the other, by both clocks.
fn compare(one: &Tenure, other: &Tenure) -> Option<Breach> {
    let mut orders = vec![(one, other), (other, one)];
    orders.retain(|(first, second)| first.kept_until <= second.begun_by);
    if orders.is_empty() {
        return Some(Breach::HoldersOverlap);
    }
    let fits = orders.iter().any(|(first, second)| {
        first.draws.zip(second.draws).is_none_or(|((_, last), (next, _))| last < next)
    });
    (!fits).then_some(Breach::DrawsOutOfTurn)
}
