//! Whether each refusal, unknown outcome and long wait had a cause that excuses it. A machine that is
//! too busy can break these claims by itself, so only a strict run is held to them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::stalls::ANSWER_BOUND;
use crate::errands::Due;
use crate::record::{
    BLOCKER_ENDED, DISKS_FULL, Episode, Exchange, Form, Moment, Outcome, Record, SNAPSHOT_TOO_OLD,
    Work,
};
use crate::{Claim, Findings};

/// No session is ended for a lock that it has had for less.
const BLOCKING_GRACE: Duration = Duration::from_millis(250);
/// Nor one whose client does not fall silent, for less than this.
const BUSY_GRACE: Duration = Duration::from_secs(3);
/// The default of `lock_blocking_budget`.
const BLOCKED_MIN: Duration = Duration::from_secs(30);

pub fn check(record: &Record, findings: &mut Findings) {
    let mut last_answers: BTreeMap<u32, Moment> = BTreeMap::new();
    for exchange in &record.exchanges {
        // A client that was idle learns only now what became of its connection.
        let since = last_answers.insert(exchange.client, exchange.answered).unwrap_or_default();
        if !is_earned(record, exchange, since) {
            findings.note(Claim::Earned, exchange);
        }
        if exchange.longest_wait > ANSWER_BOUND && !may_take_long(record, exchange) {
            let wait = exchange.longest_wait;
            findings.note(Claim::Prompt, format!("an answer took {wait:.1?}: {exchange}"));
        }
    }
}

fn episodes_in(record: &Record, from: Moment, to: Moment) -> impl Iterator<Item = &Episode> {
    record.episodes.iter().filter(move |it| it.opened <= to && from <= it.whole)
}

fn is_earned(record: &Record, exchange: &Exchange, idle_since: Moment) -> bool {
    let episodes_since = |moment| episodes_in(record, moment, exchange.answered);
    let has_failed = || episodes_since(exchange.sent).any(|it| !it.is_planned);
    let has_left = || episodes_since(idle_since).any(|it| it.victims.contains(&exchange.instance));
    let has_lost_touch = || episodes_since(idle_since).any(|it| !it.is_planned) || has_left();
    match &exchange.outcome {
        Outcome::Unknown => has_lost_touch(),
        Outcome::Refused { code, .. } if exchange.outcome.is_inconclusive() => {
            match code.as_str() {
                "40001" | "40P01" => may_conflict(exchange) || is_large(exchange) && has_failed(),
                SNAPSHOT_TOO_OLD => false,
                BLOCKER_ENDED => has_blocked(record, exchange),
                DISKS_FULL => {
                    episodes_since(exchange.sent).any(|it| it.excused == Some(DISKS_FULL))
                }
                _ => has_lost_touch(),
            }
        }
        _ => true,
    }
}

/// Whether it has lasted long enough to lose its session, and others have waited long enough meanwhile.
fn has_blocked(record: &Record, holder: &Exchange) -> bool {
    let may_be_silent = holder.form == Form::Dawdling;
    let wait = |(sent, answered, longest_wait): (Moment, Moment, Duration)| {
        answered.min(holder.answered).saturating_sub(sent.max(holder.sent)).min(longest_wait)
    };
    let others = record.exchanges.iter().filter(|it| it.client != holder.client);
    let tabs = record.waits_of_tabs.iter().map(|it| (it.start, it.end, it.end - it.start));
    let all = others.map(|it| (it.sent, it.answered, it.longest_wait)).chain(tabs);
    let waits = all.filter(|it| it.2 >= BLOCKING_GRACE / 2).map(wait);
    holder.answered - holder.sent >= if may_be_silent { BLOCKING_GRACE } else { BUSY_GRACE }
        && waits.sum::<Duration>() >= BLOCKED_MIN
}

/// A transaction that arrives whole is run again unseen, and a report has nothing to lose.
fn may_conflict(exchange: &Exchange) -> bool {
    match exchange.work {
        Work::Errand(errand) => errand.due.allows("40001") && errand.due != Due::AnyRefusal,
        Work::Report(_) => false,
        Work::Deed(_) => true,
        _ => matches!(exchange.form, Form::Interactive | Form::Dawdling),
    }
}

/// It may have a snapshot, which does not outlast the death of an instance.
fn is_large(exchange: &Exchange) -> bool {
    match exchange.work {
        Work::Errand(errand) => errand.is_long,
        Work::Report(_) | Work::Survey(_) => true,
        Work::Visit(ref visit) => visit.task.locks_table(),
        _ => false,
    }
}

fn may_take_long(record: &Record, exchange: &Exchange) -> bool {
    let is_asleep = |it: &Episode| it.victims_sleep && it.victims.contains(&exchange.instance);
    exchange.is_long() || episodes_in(record, exchange.sent, exchange.answered).any(is_asleep)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{errand, exchange, refused, seconds};

    /// Another instance fails from 20 s to 30 s.
    fn broken(exchange: Exchange) -> Vec<Claim> {
        let (opened, whole) = (seconds(20), seconds(30));
        let episodes = vec![Episode { opened, whole, victims: vec![2], ..Episode::default() }];
        let earlier =
            Exchange { answered: exchange.sent, outcome: Outcome::Committed, ..exchange.clone() };
        let exchanges = vec![Exchange { longest_wait: seconds(0), ..earlier }, exchange];
        let mut findings = Findings::default();
        check(&Record { exchanges, episodes, ..Record::default() }, &mut findings);
        findings.broken()
    }

    #[test]
    fn only_a_failure_earns_a_refusal_or_an_unknown_outcome() {
        for outcome in [refused("57P03"), Outcome::Unknown] {
            let at = |sent| broken(exchange(sent, sent + 2, outcome.clone(), Work::OwnRow));
            assert_eq!([at(19), at(29)], [[]; 2]);
            assert_eq!([at(5), at(31)], [[Claim::Earned]; 2]);
        }
    }

    #[test]
    fn only_a_transaction_that_saw_answers_earns_a_conflict() {
        let conflict = |work| exchange(21, 22, refused("40001"), work);
        assert_eq!(broken(conflict(Work::OwnRow)), [Claim::Earned]);
        assert_eq!(broken(Exchange { form: Form::Interactive, ..conflict(Work::OwnRow) }), []);
        assert_eq!(broken(conflict(Work::Errand(errand(Due::Success)))), [Claim::Earned]);
        assert_eq!(broken(conflict(Work::Errand(errand(Due::SuccessOrConflict)))), []);
    }

    #[test]
    fn no_session_is_ended_unless_it_has_long_kept_others_waiting() {
        let is_earned = |form, answered, waiters| {
            let holder =
                Exchange { form, ..exchange(1, answered, refused(BLOCKER_ENDED), Work::Lock) };
            let waiter = exchange(1, answered, Outcome::Committed, Work::OwnRow);
            let exchanges = vec![Exchange { client: holder.client + 1, ..waiter }; waiters];
            is_earned(&Record { exchanges, ..Record::default() }, &holder, holder.sent)
        };
        assert!(is_earned(Form::Dawdling, 2, 30) && is_earned(Form::Interactive, 4, 10));
        assert!(!is_earned(Form::Dawdling, 1, 30) && !is_earned(Form::Interactive, 2, 30));
        assert!(!is_earned(Form::Dawdling, 9, 1) && !is_earned(Form::Dawdling, 2, 29));
    }

    #[test]
    fn no_failure_earns_a_late_answer() {
        assert_eq!(broken(exchange(20, 30, Outcome::Committed, Work::OwnRow)), []);
        assert_eq!(broken(exchange(20, 31, Outcome::Committed, Work::OwnRow)), [Claim::Prompt]);
    }
}
