//! The ledger at the end, against itself and against every answer that was given about it.

use std::collections::BTreeMap;

use conclave_types::HashMap;

use crate::clients::ACCOUNTS;
use crate::record::{
    CHECK_VIOLATED, DUPLICATE_KEY, Exchange, Moment, OPENING_BALANCE, Outcome, Record, Remains,
    Totals, Transfer, TransferKey, Work,
};
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    check_accounts(remains, Claim::Books, findings);
    let booked = check_answers(record, remains, findings);
    check_reports(record, &booked, findings);
    check_absences(record, &booked, findings);
    super::history::check(record, remains, &booked, findings);
}

pub fn check_accounts(remains: &Remains, claim: Claim, findings: &mut Findings) {
    if !remains.accounts.keys().copied().eq(0..ACCOUNTS) {
        findings.note(claim, format!("there are {} accounts", remains.accounts.len()));
    }
    // What the transfers call for, less what the entries give.
    let mut unmatched: HashMap<(TransferKey, i64, i64), i64> = HashMap::default();
    for &Transfer { key, payer, payee, amount } in &remains.transfers {
        *unmatched.entry((key, payer, -amount)).or_default() += 1;
        *unmatched.entry((key, payee, amount)).or_default() += 1;
    }
    for (&id, account) in &remains.accounts {
        let mut balance = OPENING_BALANCE;
        for (entry, number) in account.entries.iter().zip(1..) {
            if (entry.number, entry.balance) != (number, balance + entry.amount) {
                findings.note(claim, format!("account {id} has {entry:?} after {balance}"));
            }
            balance = entry.balance;
            *unmatched.entry((entry.key, id, entry.amount)).or_default() -= 1;
        }
        if (account.balance, account.entry_count) != (balance, account.entries.len() as i64) {
            findings.note(claim, format!("account {id} does not match its entries"));
        }
    }
    for ((key, account, _), lacking) in unmatched.into_iter().filter(|(_, count)| *count != 0) {
        findings.note(claim, format!("account {account} lacks {lacking} entries of {key:?}"));
    }
}

/// Returns the attempts that took effect.
pub fn check_answers<'a>(
    record: &'a Record,
    remains: &Remains,
    findings: &mut Findings,
) -> Vec<&'a Exchange> {
    let mut attempts: BTreeMap<TransferKey, Vec<(&Exchange, &Transfer)>> = BTreeMap::new();
    for exchange in record.past.iter().chain(&record.exchanges) {
        if let Work::Transfer(transfer) = &exchange.work {
            attempts.entry(transfer.key).or_default().push((exchange, transfer));
        }
    }
    let mut booked: HashMap<TransferKey, &Exchange> = HashMap::default();
    for row in &remains.transfers {
        let senders = attempts.get(&row.key).into_iter().flatten().filter(|(_, sent)| *sent == row);
        // Two attempts may chance on the same amount.
        match senders.min_by_key(|(it, _)| (!it.is_committed(), it.outcome.had_no_effect())) {
            Some((sender, _)) if booked.insert(row.key, sender).is_none() => {
                if sender.outcome.had_no_effect() {
                    findings.note(Claim::NoEffect, format!("it is in the books: {sender}"));
                }
            }
            _ => {
                findings.note(Claim::Once, format!("{row:?} is there more often than it was sent"))
            }
        }
    }
    for &(attempt, transfer) in attempts.values().flatten() {
        let winner = booked.get(&transfer.key);
        let has_won = winner.is_some_and(|winner| std::ptr::eq(*winner, attempt));
        let (code, is_overdraft) = (attempt.outcome.code(), transfer.amount > OPENING_BALANCE);
        if attempt.is_committed() && !has_won {
            findings.note(Claim::Durable, format!("it is not in the books: {attempt}"));
        } else if code == Some(DUPLICATE_KEY) && winner.is_none_or(|it| it.sent > attempt.answered)
        {
            findings
                .note(Claim::Durable, format!("it duplicates nothing that is there: {attempt}"));
        } else if if is_overdraft { has_won } else { code == Some(CHECK_VIOLATED) } {
            findings.note(Claim::Books, format!("the balance was misjudged: {attempt}"));
        }
    }
    booked.into_values().collect()
}

fn check_absences(record: &Record, booked: &[&Exchange], findings: &mut Findings) {
    for exchange in booked.iter().filter(|it| it.outcome == Outcome::Unknown) {
        let is_of_it = |(absent, at): &&(Transfer, Moment)| {
            matches!(exchange.work, Work::Transfer(it) if it == *absent) && exchange.answered < *at
        };
        if let Some((_, at)) = record.absences.iter().find(is_of_it) {
            findings.note(Claim::Settled, format!("it was absent at {at:.2?}: {exchange}"));
        }
    }
}

fn check_reports(record: &Record, booked: &[&Exchange], findings: &mut Findings) {
    let mut starts: Vec<Moment> = booked.iter().map(|transfer| transfer.sent).collect();
    let mut ends: Vec<Moment> = booked.iter().map(|transfer| record.deadline(transfer)).collect();
    starts.sort_unstable();
    ends.sort_unstable();
    for report in &record.exchanges {
        let Work::Report(Some(totals)) = report.work else { continue };
        let transfers = totals.transfers;
        let money = ACCOUNTS * OPENING_BALANCE;
        let least = ends.partition_point(|&end| end < report.sent) as i64;
        let most = starts.partition_point(|&start| start <= report.answered) as i64;
        if totals != (Totals { accounts: ACCOUNTS, money, entries: 2 * transfers, transfers }) {
            findings.note(Claim::Snapshot, format!("it does not add up: {report}"));
        } else if !(least..=most).contains(&transfers) {
            findings
                .note(Claim::Snapshot, format!("there were {least} to {most} transfers: {report}"));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{exchange, refused};
    use crate::record::Outcome::{Committed, Unknown};
    use crate::record::{Account, Entry};

    const PAYMENT: Transfer = Transfer { key: (1, 1), payer: 0, payee: 1, amount: 5 };

    fn attempt(amount: i64, outcome: Outcome) -> Exchange {
        exchange(2, 3, outcome, Work::Transfer(Transfer { amount, ..PAYMENT }))
    }

    /// Judges `exchanges` against books that hold [`PAYMENT`], once they have been tampered with.
    fn broken(exchanges: &[Exchange], tamper: impl FnOnce(&mut Remains)) -> Vec<Claim> {
        let opened = Account { balance: OPENING_BALANCE, ..Account::default() };
        let accounts = (0..ACCOUNTS).map(|id| (id, opened.clone())).collect();
        let mut remains = Remains { accounts, transfers: vec![PAYMENT], ..Remains::default() };
        for (id, amount) in [(0, -5), (1, 5)] {
            let balance = OPENING_BALANCE + amount;
            let entries = vec![Entry { number: 1, key: PAYMENT.key, amount, balance }];
            remains.accounts.insert(id, Account { balance, entry_count: 1, entries });
        }
        tamper(&mut remains);
        let record =
            Record { exchanges: exchanges.to_vec(), remains: Some(remains), ..Record::default() };
        let mut findings = Findings::default();
        check(&record, &mut findings);
        findings.broken()
    }

    #[test]
    fn answers_must_match_the_books() {
        let judged = |exchanges: &[Exchange]| broken(exchanges, |_| ());
        assert_eq!(judged(&[attempt(5, Unknown), attempt(6, refused(DUPLICATE_KEY))]), []);
        assert_eq!(judged(&[attempt(5, Committed), attempt(6, Committed)]), [Claim::Durable]);
        assert_eq!(judged(&[attempt(5, refused("57P03"))]), [Claim::NoEffect]);
        assert_eq!(judged(&[attempt(6, Unknown)]), [Claim::Once]);
        assert_eq!(
            judged(&[attempt(5, Committed), attempt(6, refused(CHECK_VIOLATED))]),
            [Claim::Books]
        );
        let early = exchange(0, 1, refused(DUPLICATE_KEY), Work::Transfer(PAYMENT));
        assert_eq!(judged(&[early, attempt(5, Committed)]), [Claim::Durable]);
    }

    #[test]
    fn a_payment_that_was_absent_after_the_recovery_stays_so() {
        let (late, mut findings) = (attempt(5, Unknown), Findings::default());
        let record = Record { absences: vec![(PAYMENT, late.answered * 2)], ..Record::default() };
        check_absences(&record, &[&attempt(6, Unknown)], &mut findings);
        assert_eq!(findings.broken(), []);
        check_absences(&record, &[&late], &mut findings);
        assert_eq!(findings.broken(), [Claim::Settled]);
    }

    #[test]
    fn the_books_must_match_themselves() {
        let tampered = |tamper: fn(&mut Account)| {
            broken(&[attempt(5, Committed)], |remains| {
                tamper(remains.accounts.get_mut(&1).unwrap())
            })
        };
        assert_eq!(tampered(|_| ()), []);
        assert_eq!(tampered(|account| account.balance += 1), [Claim::Books]);
        assert_eq!(tampered(|account| account.entries[0].number = 2), [Claim::Books]);
        assert_eq!(tampered(|account| account.entries[0].key = (1, 2)), [Claim::Books]);
        assert_eq!(
            tampered(
                |account| *account = Account { balance: OPENING_BALANCE, ..Account::default() }
            ),
            [Claim::Books]
        );
    }

    #[test]
    fn a_report_must_add_up_and_be_of_its_time() {
        let judged = |at, entries, transfers| {
            let totals = Totals {
                accounts: ACCOUNTS,
                money: ACCOUNTS * OPENING_BALANCE,
                entries,
                transfers,
            };
            let report = exchange(at, at, Committed, Work::Report(Some(totals)));
            broken(&[attempt(5, Committed), report], |_| ())
        };
        assert_eq!([judged(1, 0, 0), judged(2, 0, 0), judged(2, 2, 1), judged(4, 2, 1)], [[]; 4]);
        assert_eq!([judged(2, 0, 1), judged(1, 2, 1), judged(4, 0, 0)], [[Claim::Snapshot]; 3]);
    }
}
