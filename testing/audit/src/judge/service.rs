//! Who answered, with what, and whether there was enough of it.

use std::collections::BTreeMap;

use conclave_instance::admin::Error;

use super::Faults;
use crate::deeds::{JOB_KINDS, MANAGER};
use crate::record::{
    CHECK_VIOLATED, DRAINED, DUPLICATE_KEY, Exchange, Filing, Form, KEY_VIOLATED, NOT_SERVING,
    Outcome, Record, Step, Work,
};
use crate::{Claim, Findings};

/// Commits of each kind in each form. A healthy run on two cores has many times as many.
const COMMITS_MIN: usize = 100;
const REPORTS_MIN: usize = 3;

pub fn check(record: &Record, faults: Faults, findings: &mut Findings) {
    for exchange in &record.exchanges {
        let is_earned = match (&exchange.outcome, &exchange.work) {
            (Outcome::Unanswered, _) => faults == Faults::Outside,
            (outcome, Work::Transfer(_) | Work::Deed(_))
                if matches!(outcome.code(), Some(DUPLICATE_KEY | CHECK_VIOLATED)) =>
            {
                true
            }
            (outcome, Work::Deed(_)) if outcome.code() == Some(KEY_VIOLATED) => true,
            (Outcome::Refused { code, .. }, Work::Errand(errand)) if errand.due.allows(code) => {
                true
            }
            (Outcome::Refused { code, .. }, _) if is_excused(record, exchange, code) => true,
            (outcome, _) => exchange.is_committed() || outcome.is_inconclusive(),
        };
        if !is_earned {
            findings.note(Claim::Answered, exchange);
        }
    }
    for episode in &record.episodes {
        let Some(evicted) = episode.evicted else { continue };
        let is_shut_out = |it: &&Exchange| {
            episode.victims.contains(&it.instance)
                && evicted < it.sent
                && it.answered < episode.repaired
        };
        for exchange in record.exchanges.iter().filter(is_shut_out).filter(|it| was_served(it)) {
            findings.note(Claim::OneSide, format!("during {}: {exchange}", episode.name));
        }
    }
    for episode in record.episodes.iter().filter(|episode| episode.is_planned) {
        let span = episode.began..episode.whole;
        let is_troubled = |it: &&Exchange| match it.outcome.code() {
            Some(NOT_SERVING | DRAINED) => !episode.victims.contains(&it.instance),
            _ => it.outcome == Outcome::Unknown,
        };
        let meanwhile = record.exchanges.iter().filter(|it| span.contains(&it.answered));
        for exchange in meanwhile.filter(is_troubled).filter(|it| !is_old_news(record, it)) {
            findings.note(Claim::Planned, format!("during {}: {exchange}", episode.name));
        }
    }
    for Filing { name, before, wanted, outcome, found } in &record.filings {
        let is_right = match outcome {
            Ok(()) => found == wanted,
            Err(Error::Failed(_)) => found == before,
            Err(Error::Unknown(_)) => found == wanted || found == before,
        };
        if !is_right {
            findings.note(
                Claim::Files,
                format!("{name}: {before:?} to {wanted:?} gave {outcome:?}, and left {found:?}"),
            );
        }
    }
}

fn is_excused(record: &Record, exchange: &Exchange, code: &str) -> bool {
    let episodes = record.episodes.iter().filter(|it| it.excused == Some(code));
    episodes.into_iter().any(|it| it.opened <= exchange.answered && exchange.sent <= it.whole)
}

/// A client that is idle while its instance stops learns of that only from its next request.
fn is_old_news(record: &Record, exchange: &Exchange) -> bool {
    let own = record.exchanges.iter().filter(|it| it.client == exchange.client);
    let idle_since = own.map(|it| it.answered).filter(|&end| end <= exchange.sent).max();
    record.episodes.iter().any(|episode| {
        let is_explained = match exchange.outcome {
            Outcome::Unknown => !episode.is_planned,
            _ => exchange.outcome.code() == Some(DRAINED),
        };
        is_explained
            && episode.victims.contains(&exchange.instance)
            && idle_since.is_some_and(|idle| (idle..exchange.sent).contains(&episode.repaired))
    })
}

/// Whether anything that depends on the data came back.
fn was_served(exchange: &Exchange) -> bool {
    let has_read = |steps: &[Step]| steps.iter().any(|step| matches!(step, Step::Read(..)));
    !exchange.outcome.is_inconclusive()
        || matches!(&exchange.work, Work::Lists(steps) if has_read(steps))
        || matches!(&exchange.work, Work::Visit(visit) if !visit.answers.is_empty())
        || matches!(exchange.work, Work::Recall(Some(_)) | Work::Survey(Some(_)))
}

pub fn check_amount_of_work(record: &Record, findings: &mut Findings) {
    let mut counts: BTreeMap<(&str, Option<Form>), usize> = BTreeMap::new();
    for exchange in record.exchanges.iter().filter(|exchange| exchange.is_committed()) {
        let kind = match exchange.work {
            Work::Lists(_) => ("transactions on lists", Some(exchange.form)),
            Work::Transfer(_) => ("transfers", Some(exchange.form)),
            Work::Report(_) => ("reports", None),
            Work::Recall(_) => ("reads of old payments", None),
            Work::Deed(deed) if deed.task.clerk() == MANAGER => ("large jobs", None),
            Work::Deed(_) => ("changes beside large jobs", None),
            Work::Survey(_) => ("surveys", None),
            Work::Lock => ("advisory locks", None),
            Work::Errand(_) | Work::Visit(_) | Work::OwnRow | Work::Knock => continue,
        };
        *counts.entry(kind).or_default() += 1;
    }
    let forms = [Form::Routine, Form::Pipeline, Form::Message, Form::Interactive].map(Some);
    let kinds =
        forms.into_iter().flat_map(|form| [("transactions on lists", form), ("transfers", form)]);
    let kinds = kinds.chain([("reads of old payments", None)]);
    let mut floors = Vec::from_iter(kinds.map(|kind| (kind, COMMITS_MIN)));
    floors.push((("reports", None), REPORTS_MIN));
    if record.remains.as_ref().is_some_and(|remains| remains.office.is_some()) {
        let small = ["changes beside large jobs", "surveys", "advisory locks"];
        floors.extend(small.map(|kind| ((kind, None), COMMITS_MIN)));
        floors.push((("large jobs", None), JOB_KINDS));
    }
    for (kind, least) in floors {
        let count = counts.get(&kind).copied().unwrap_or(0);
        if count < least {
            findings.note(Claim::Exercised, format!("only {count} of {kind:?} committed"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{exchange, refused, seconds};
    use crate::record::Episode;

    fn broken(record: &Record, faults: Faults) -> Vec<Claim> {
        let mut findings = Findings::default();
        check(record, faults, &mut findings);
        findings.broken()
    }

    fn of_one(sent: u64, outcome: Outcome) -> Record {
        let (evicted, repaired) = (Some(seconds(10)), seconds(20));
        let episodes = vec![Episode { victims: vec![1], evicted, repaired, ..Episode::default() }];
        Record {
            exchanges: vec![exchange(sent, sent + 2, outcome, Work::OwnRow)],
            episodes,
            ..Record::default()
        }
    }

    #[test]
    fn the_losing_side_may_only_refuse() {
        assert_eq!(broken(&of_one(9, Outcome::Committed), Faults::Known), []);
        assert_eq!(broken(&of_one(11, refused("57P03")), Faults::Known), []);
        assert_eq!(broken(&of_one(11, Outcome::Committed), Faults::Known), [Claim::OneSide]);
    }

    #[test]
    fn only_a_failure_excuses_an_unknown_outcome() {
        let mut record = of_one(5, Outcome::Unknown);
        record.episodes[0].whole = seconds(30);
        assert_eq!(broken(&record, Faults::Known), []);
        record.episodes[0].is_planned = true;
        assert_eq!(broken(&record, Faults::Known), [Claim::Planned]);
    }

    #[test]
    fn only_an_idle_client_may_hear_of_an_earlier_drain() {
        let judged = |last_busy, outcome| {
            let mut record = of_one(last_busy, Outcome::Committed);
            (record.episodes[0].is_planned, record.episodes[0].evicted) = (true, None);
            let (began, whole) = (seconds(30), seconds(40));
            record.episodes.push(Episode { began, whole, is_planned: true, ..Episode::default() });
            record.exchanges.push(exchange(32, 33, outcome, Work::OwnRow));
            broken(&record, Faults::Known)
        };
        assert_eq!(judged(5, refused(DRAINED)), []);
        assert_eq!(judged(25, refused(DRAINED)), [Claim::Planned]);
        assert_eq!(judged(5, Outcome::Unknown), [Claim::Planned]);
    }

    #[test]
    fn requests_that_hang_or_fail_strangely() {
        assert_eq!(broken(&of_one(0, Outcome::Unanswered), Faults::Known), [Claim::Answered]);
        assert_eq!(broken(&of_one(0, Outcome::Unanswered), Faults::Outside), []);
        assert_eq!(broken(&of_one(0, refused("XX001")), Faults::Outside), [Claim::Answered]);
    }

    #[test]
    fn a_file_is_as_it_was_or_as_was_asked() {
        let judged = |outcome, found| {
            let filing =
                Filing { name: "a".into(), before: Some(1), wanted: Some(3), outcome, found };
            broken(&Record { filings: vec![filing], ..Record::default() }, Faults::Known)
        };
        assert_eq!(judged(Err(Error::Unknown(String::new())), Some(3)), []);
        assert_eq!(judged(Err(Error::Unknown(String::new())), Some(2)), [Claim::Files]);
        assert_eq!(judged(Err(Error::Failed(String::new())), Some(3)), [Claim::Files]);
        assert_eq!(judged(Ok(()), Some(1)), [Claim::Files]);
    }

    #[test]
    fn a_run_that_does_nothing_fails() {
        assert_eq!(
            crate::judge::judge(&Record::default(), Faults::Known).broken(),
            [Claim::Exercised]
        );
    }
}
