//! The trades' requests, against their answers and against the tickets that are there at the end.

use std::collections::BTreeMap;

use crate::errands::{Due, Errand};
use crate::record::{Exchange, Outcome, Record, Work};
use crate::{Claim, Findings};

/// A request that was sent so often must have had its due answer once.
const ATTEMPTS_MAX: usize = 5;

pub fn check(record: &Record, findings: &mut Findings) {
    let mut numbers = BTreeMap::new();
    let mut attempts: BTreeMap<&str, (usize, bool)> = BTreeMap::new();
    for exchange in &record.exchanges {
        let Work::Errand(errand) = &exchange.work else { continue };
        if exchange.is_committed() && !errand.due.allows_success() {
            findings.note(errand.trade.claim(), format!("it was not refused: {exchange}"));
        }
        if let Some(number) = errand.number.filter(|_| exchange.is_committed())
            && let Some(first) = numbers.insert(number, exchange)
        {
            findings.note(Claim::Numbers, format!("a number was given twice: {first}\n{exchange}"));
        }
        check_ticket(record, exchange, errand, findings);
        let (count, has_ended) = attempts.entry(errand.what).or_default();
        *count += 1;
        *has_ended |= !exchange.outcome.is_inconclusive()
            || exchange.outcome == Outcome::Abandoned
            || errand.due == Due::AnyAnswer;
    }
    for (what, (count, has_ended)) in attempts {
        if count >= ATTEMPTS_MAX && !has_ended {
            findings.note(Claim::Exercised, format!("{count} attempts to {what} came to nothing"));
        }
    }
}

fn check_ticket(record: &Record, exchange: &Exchange, errand: &Errand, findings: &mut Findings) {
    let Some((ticket, remains)) = errand.ticket.zip(record.remains.as_ref()) else { return };
    let times = remains.tickets.get(&ticket).copied().unwrap_or(0);
    let claim = match times {
        0 if exchange.is_committed() => Claim::Durable,
        1 if exchange.outcome.had_no_effect() => Claim::NoEffect,
        2.. => Claim::Once,
        _ => return,
    };
    findings.note(claim, format!("it is there {times} times: {exchange}"));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::errands::Trade;
    use crate::judge::fixture::{errand, exchange, refused};
    use crate::record::Remains;

    fn broken(sent: &[(Outcome, Errand)], times: usize) -> Vec<Claim> {
        let exchanges =
            sent.iter().map(|(outcome, it)| exchange(0, 1, outcome.clone(), Work::Errand(*it)));
        let remains = Some(Remains { tickets: [(1, times)].into(), ..Remains::default() });
        let mut findings = Findings::default();
        check(
            &Record { exchanges: exchanges.collect(), remains, ..Record::default() },
            &mut findings,
        );
        findings.broken()
    }

    #[test]
    fn a_ticket_is_there_exactly_if_its_request_took_effect() {
        let sent = |outcome| [(outcome, Errand { ticket: Some(1), ..errand(Due::Success) })];
        assert_eq!(broken(&sent(Outcome::Committed), 1), []);
        assert_eq!(broken(&sent(Outcome::Unknown), 0), []);
        assert_eq!(broken(&sent(Outcome::Committed), 0), [Claim::Durable]);
        assert_eq!(broken(&sent(Outcome::Unknown), 2), [Claim::Once]);
        assert_eq!(broken(&sent(refused("57P03")), 1), [Claim::NoEffect]);
    }

    #[test]
    fn no_number_is_given_twice() {
        let drawn = |number| (Outcome::Committed, Errand { number, ..errand(Due::Success) });
        assert_eq!(broken(&[drawn(Some(1)), drawn(Some(2))], 0), []);
        assert_eq!(broken(&[drawn(Some(1)), drawn(Some(1))], 0), [Claim::Numbers]);
    }

    #[test]
    fn what_must_be_refused_is_refused_and_the_rest_gets_through() {
        let attack = Errand { trade: Trade::Intruders, ..errand(Due::AnyRefusal) };
        assert_eq!(broken(&[(Outcome::Committed, attack)], 0), [Claim::Rights]);
        let starved = vec![(refused("40001"), errand(Due::SuccessOrConflict)); ATTEMPTS_MAX];
        assert_eq!(broken(&starved, 0), [Claim::Exercised]);
    }
}
