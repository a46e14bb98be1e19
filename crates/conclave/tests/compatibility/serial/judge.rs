//! Runs the committed transactions on PostgreSQL, one at a time, and demands the answers that their clients got.

use std::collections::BTreeMap;

use super::record::{Outcome, Transaction};
use crate::peer::Peer;

/// So many of the transactions before a wrong one are shown.
const CONTEXT: usize = 6;

/// `marks` are those of the feed, in its order.
pub fn judge(record: &[Transaction], marks: &[usize], postgres: &mut Peer) -> Result<(), String> {
    let history = history_of(record, marks)?;
    let is_report = |it: &&Transaction| it.mark.is_none() && it.outcome() == Outcome::Done;
    let mut reports = Vec::from_iter(record.iter().filter(is_report).map(|report| {
        let precedes = |it: &&Transaction| it.outcome() == Outcome::Done && it.ended < report.began;
        (history.iter().rposition(precedes).map_or(0, |last| last + 1), report)
    }));
    for (index, transaction) in history.iter().enumerate() {
        reports.retain(|&(earliest, report)| index < earliest || replay(report, postgres).is_err());
        // The last transaction begins after all reports.
        if let Some((_, report)) = reports.iter().find(|it| it.1.ended < transaction.began) {
            return Err(format!(
                "no moment of its life gives the answers of this report:\n{report}"
            ));
        }
        let verdict = replay(transaction, postgres);
        verdict.and_then(|()| judge_copy(transaction, &history, postgres)).map_err(
            |difference| {
                let before = history[index.saturating_sub(CONTEXT)..index].iter();
                let before = Vec::from_iter(before.map(ToString::to_string)).join("\n");
                format!("{difference}\nin commit {index}:\n{transaction}\nwhich follows:\n{before}")
            },
        )?;
    }
    Ok(())
}

/// The committed transactions. Their order must agree with when they ran, and with what their clients were told.
fn history_of<'r>(
    record: &'r [Transaction],
    marks: &[usize],
) -> Result<Vec<&'r Transaction>, String> {
    let mut unseen = BTreeMap::from_iter(record.iter().filter_map(|it| Some((it.mark?, it))));
    let mut history = Vec::<&Transaction>::new();
    for mark in marks {
        let own = unseen.remove(mark).ok_or(format!("the feed has the mark {mark} twice"))?;
        let later = history.iter().find(|it| own.ended < it.began);
        match (own.outcome(), later) {
            (Outcome::Refused | Outcome::SetBack, _) => {
                return Err(format!("the feed has a transaction that failed:\n{own}"));
            }
            (Outcome::Done, Some(later)) => {
                return Err(format!("the feed has\n{later}before the earlier\n{own}"));
            }
            _ => history.push(own),
        }
    }
    match unseen.values().find(|it| it.outcome() == Outcome::Done) {
        Some(lost) => Err(format!("the feed lacks a transaction that committed:\n{lost}")),
        None => Ok(history),
    }
}

/// The rows that an answer was given for cannot come from a transaction that began after it. Each rate is the mark of the
/// one that has set it. PostgreSQL has the same copy, or else the tables will differ at the end.
fn judge_copy(
    own: &Transaction,
    history: &[&Transaction],
    postgres: &mut Peer,
) -> Result<(), String> {
    let (Some(mark), Some(answered)) = (own.mark, own.copied_rate) else { return Ok(()) };
    let copy = postgres.query(&format!("SELECT rate FROM copied_rates WHERE mark = {mark}"));
    let is_source = |it: &&&Transaction| it.mark.is_some_and(|it| copy.has(&format!("row '{it}'")));
    match history.iter().find(is_source).filter(|it| it.began > answered) {
        Some(later) => {
            Err(format!("its answers were given for another rate than that of\n{later}"))
        }
        None => Ok(()),
    }
}

/// It is run to its end, even after a difference.
fn replay(transaction: &Transaction, postgres: &mut Peer) -> Result<(), String> {
    let mut verdict = Ok(());
    for ours in &transaction.exchanges {
        let theirs = ours.put_to(postgres);
        let agrees = match ours.outcome {
            Outcome::Unknown => theirs.outcome == Outcome::Done,
            _ => theirs.answers == ours.answers,
        };
        if !agrees && verdict.is_ok() {
            let same = ours.answers.iter().zip(&theirs.answers).take_while(|(a, b)| a == b).count();
            let [own, other] = [ours, &theirs].map(|it| it.answers[same..].join("; "));
            verdict = Err(format!(
                "PostgreSQL answers otherwise to {}\n  ours:   {own:.300}\n  theirs: {other:.300}",
                ours.text()
            ));
        }
    }
    verdict
}
