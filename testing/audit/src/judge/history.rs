//! What was read of old payments, against the ledger at the end.

use conclave_types::HashMap;

use crate::record::{Entry, Exchange, Recollection, Record, Remains, Transfer, TransferKey, Work};
use crate::{Claim, Findings};

/// `booked` has the attempts that took effect.
pub fn check(record: &Record, remains: &Remains, booked: &[&Exchange], findings: &mut Findings) {
    let payments = HashMap::from_iter(booked.iter().filter_map(|&exchange| match exchange.work {
        Work::Transfer(transfer) => Some((transfer.key, (transfer, exchange))),
        _ => None,
    }));
    let ledger = Ledger { record, remains, payments };
    for exchange in &record.exchanges {
        if let Work::Recall(Some(recollection)) = &exchange.work
            && let Err(flaw) = ledger.judge(exchange, recollection)
        {
            findings.note(Claim::History, format!("{flaw}: {exchange}"));
        }
    }
}

struct Ledger<'a> {
    record: &'a Record,
    remains: &'a Remains,
    payments: HashMap<TransferKey, (Transfer, &'a Exchange)>,
}

impl Ledger<'_> {
    /// Only payments that had been acknowledged are asked for.
    fn judge(&self, question: &Exchange, answer: &Recollection) -> Result<(), &'static str> {
        let booked = self.payments.get(&answer.key).map(|(transfer, _)| *transfer);
        if answer.payments.is_empty() || answer.payments != booked.as_slice() {
            return Err("the payment is not as it was booked");
        }
        let all = self.remains.accounts.get(&answer.account).map_or(&[][..], |it| &it.entries);
        let mut shown = answer.entries.clone();
        if answer.newest_first {
            shown.reverse();
        }
        let end = shown.last().map_or(0, |entry| entry.number as usize);
        let start = if answer.newest_first { end.saturating_sub(answer.limit) } else { 0 };
        if all.get(start..end) != Some(&shown) {
            return Err("the entries are not the account's");
        }
        let maker = |entry: &Entry| self.payments.get(&entry.key).map(|(_, maker)| *maker);
        let is_cut_short = !answer.newest_first && shown.len() == answer.limit;
        let next = all.get(end).filter(|_| !is_cut_short).and_then(maker);
        if next.is_some_and(|next| self.record.deadline(next) < question.sent) {
            return Err("an entry is missing");
        }
        match shown.last().and_then(maker) {
            Some(last) if last.sent > question.answered => Err("an entry had not been made yet"),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::exchange;
    use crate::record::Account;
    use crate::record::Outcome::Committed;

    fn payment(number: i64) -> Transfer {
        Transfer { key: (1, number), payer: 0, payee: 1, amount: 5 }
    }

    fn entry(number: i64) -> Entry {
        Entry { number, key: (1, number), amount: 5, balance: 5 * number }
    }

    /// Payment `n` of three takes from second `10 n` to the next. The question is for two entries.
    fn holds(at: u64, payments: &[Transfer], newest_first: bool, numbers: &[i64]) -> bool {
        let pay =
            |n: u64| exchange(10 * n, 10 * n + 1, Committed, Work::Transfer(payment(n as i64)));
        let (paid, entries) = ([1, 2, 3].map(pay), numbers.iter().copied().map(entry).collect());
        let (key, payments) = ((1, 1), payments.to_vec());
        let answer = Recollection { key, payments, account: 1, newest_first, limit: 2, entries };
        let exchanges = vec![exchange(at, at, Committed, Work::Recall(Some(answer)))];
        let account = Account { entries: [1, 2, 3].map(entry).into(), ..Account::default() };
        let remains = Remains { accounts: [(1, account)].into(), ..Remains::default() };
        let (record, mut findings) =
            (Record { exchanges, ..Record::default() }, Findings::default());
        check(&record, &remains, &paid.each_ref(), &mut findings);
        findings.is_empty()
    }

    #[test]
    fn an_old_payment_is_there_once_and_unchanged() {
        let first = payment(1);
        assert!(holds(15, &[first], true, &[1]));
        for wrong in [&[][..], &[first, first], &[Transfer { amount: 6, ..first }]] {
            assert!(!holds(15, wrong, true, &[1]));
        }
    }

    #[test]
    fn entries_have_no_gaps_and_are_of_their_time() {
        let shows =
            |at, newest_first, numbers: &[i64]| holds(at, &[payment(1)], newest_first, numbers);
        assert!(shows(35, true, &[3, 2]) && shows(30, true, &[2, 1]) && shows(35, false, &[1, 2]));
        assert!(!shows(35, true, &[3, 1]) && !shows(35, true, &[3]) && !shows(35, false, &[2, 3]));
        assert!(!shows(35, true, &[2, 1]) && !shows(25, false, &[1]) && !shows(15, true, &[]));
        assert!(!shows(15, true, &[2, 1]));
    }
}
