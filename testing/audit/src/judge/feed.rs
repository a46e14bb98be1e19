//! The order in which the feed gave the payments, against the order in which they were sent and answered.

use conclave_types::{HashMap, HashSet};

use super::books;
use crate::record::{Exchange, Record, Work};
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = record.remains.as_ref().filter(|_| record.has_one_clock()) else { return };
    // What is wrong with the answers themselves is reported with the books.
    let booked = books::check_answers(record, remains, &mut Findings::default());
    let booked =
        HashMap::from_iter(booked.into_iter().filter_map(|exchange| match exchange.work {
            Work::Transfer(transfer) => Some((transfer.key, exchange)),
            _ => None,
        }));
    let mut followed = HashSet::default();
    for (leg, last) in &record.relayed {
        if followed.contains(leg) {
            findings.note(Claim::Feed, format!("it gave leg {leg} of the relay after a later one"));
        }
        followed.insert(last);
    }
    let mut latest: Option<&Exchange> = None;
    for key in &record.fed {
        match (booked.get(key), latest) {
            (None, _) => {
                findings.note(Claim::Feed, format!("it gave {key:?}, which is not in the books"))
            }
            (Some(next), Some(last)) if record.deadline(next) < last.sent => {
                findings.note(Claim::Feed, format!("it gave {last}\nbefore {next}"));
            }
            (Some(&next), _) => latest = latest.into_iter().chain([next]).max_by_key(|it| it.sent),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::exchange;
    use crate::record::{Outcome, Remains, Transfer};

    #[test]
    fn only_payments_that_overlap_may_swap() {
        let is_right = |order: &[i64]| {
            let transfers =
                [0, 1, 2].map(|it| Transfer { key: (1, it), payer: 0, payee: 1, amount: 1 });
            let paid = |((sent, answered), it)| {
                exchange(sent, answered, Outcome::Committed, Work::Transfer(it))
            };
            let record = Record {
                exchanges: [(0, 2), (1, 4), (3, 5)].into_iter().zip(transfers).map(paid).collect(),
                fed: order.iter().map(|&it| (1, it)).collect(),
                remains: Some(Remains { transfers: transfers.into(), ..Remains::default() }),
                is_local: true,
                ..Record::default()
            };
            let mut findings = Findings::default();
            check(&record, &mut findings);
            findings.is_empty()
        };
        assert!(is_right(&[1, 0, 2]) && is_right(&[0, 2, 1]));
        assert!(!is_right(&[2, 1, 0]) && !is_right(&[0, 3]));
    }
}
