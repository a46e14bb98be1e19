//! The lists' history, judged by the method of Kingsbury and Alvaro's Elle.
//!
//! A list's final contents give the order of its appends. Every read must be a prefix of that, and
//! so lies between two of them. Answers given to transactions that never committed count as well.

use std::collections::BTreeMap;

use conclave_types::{HashMap, HashSet};

use super::order::{Order, Reason};
use crate::record::{Exchange, Item, List, Record, Step, Work};
use crate::{Claim, Findings};

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    let transactions = record.exchanges.iter().filter_map(|exchange| match &exchange.work {
        Work::Lists(steps) => Some((exchange, &steps[..])),
        _ => None,
    });
    let history = History::new(transactions.collect(), &remains.lists);
    let span = |(exchange, _): &(&Exchange, _)| (exchange.sent, record.deadline(exchange));
    let mut order = Order::new(&history.transactions.iter().map(span).collect::<Vec<_>>());
    history.check_appends(&mut order, findings);
    for transaction in 0..history.transactions.len() {
        history.check_reads(transaction, &mut order, findings);
    }
    for cycle in order.cycles() {
        let line = |&(index, reason): &(usize, Reason)| {
            format!("\n{}\n  precedes the next: {reason:?}", history.transactions[index].0)
        };
        findings.note(
            Claim::Serializable,
            format!("a cycle:{}", cycle.iter().map(line).collect::<String>()),
        );
    }
}

struct History<'a> {
    transactions: Vec<(&'a Exchange, &'a [Step])>,
    lists: &'a BTreeMap<List, Vec<Item>>,
    writers: HashMap<(List, Item), usize>,
}

impl<'a> History<'a> {
    fn new(
        transactions: Vec<(&'a Exchange, &'a [Step])>,
        lists: &'a BTreeMap<List, Vec<Item>>,
    ) -> Self {
        let mut writers = HashMap::default();
        for (transaction, (_, steps)) in transactions.iter().enumerate() {
            writers.extend(appends(steps).map(|append| (append, transaction)));
        }
        Self { transactions, lists, writers }
    }

    fn writer(&self, list: List, item: Option<&Item>) -> Option<usize> {
        self.writers.get(&(list, *item?)).copied()
    }

    fn check_appends(&self, order: &mut Order, findings: &mut Findings) {
        let mut kept = HashSet::default();
        for (&list, items) in self.lists {
            let mut previous = None;
            for item in items {
                let writer = self.writer(list, Some(item));
                if writer.is_none() || !kept.insert((list, *item)) {
                    findings.note(
                        Claim::Once,
                        format!("{list:?} has {item} more often than it was sent"),
                    );
                }
                if let Some((previous, writer)) = previous.zip(writer) {
                    order.require(previous, writer, Reason::Overwritten);
                }
                previous = writer;
            }
        }
        for (exchange, steps) in &self.transactions {
            let (asked, found) =
                (appends(steps).count(), appends(steps).filter(|it| kept.contains(it)).count());
            if exchange.is_committed() && found < asked {
                findings.note(Claim::Durable, format!("an append is gone: {exchange}"));
            } else if exchange.outcome.had_no_effect() && found > 0 {
                findings.note(Claim::NoEffect, format!("an append is there: {exchange}"));
            } else if found > 0 && found < asked {
                findings.note(Claim::Once, format!("only a part is there: {exchange}"));
            }
        }
    }

    fn check_reads(&self, reader: usize, order: &mut Order, findings: &mut Findings) {
        let (exchange, steps) = self.transactions[reader];
        for (index, step) in steps.iter().enumerate() {
            let Step::Read(list, read) = step else { continue };
            let own = appends(&steps[..index]).filter(|append| append.0 == *list);
            let own: Vec<Item> = own.map(|(_, item)| item).collect();
            let Some(seen) = read.strip_suffix(&own[..]) else {
                findings.note(Claim::Serializable, format!("it missed its own append: {exchange}"));
                continue;
            };
            let all = self.lists.get(list).map_or(&[][..], Vec::as_slice);
            if !all.starts_with(seen) {
                findings
                    .note(Claim::Durable, format!("{list:?} ended as {all:?}, after {exchange}"));
                continue;
            }
            match self.writer(*list, seen.last()) {
                Some(writer) if writer == reader => {
                    findings.note(Claim::Once, format!("it saw its own future: {exchange}"));
                }
                Some(writer) => order.require(writer, reader, Reason::Seen),
                None => {}
            }
            let Some(next) = self.writer(*list, all.get(seen.len())) else { continue };
            let (missed, _) = self.transactions[next];
            if missed.is_committed() && missed.answered < exchange.sent {
                findings.note(Claim::Fresh, format!("{exchange}\nmissed {missed}"));
            } else {
                order.require(reader, next, Reason::Missed);
            }
        }
    }
}

pub fn appends(steps: &[Step]) -> impl Iterator<Item = (List, Item)> {
    steps.iter().filter_map(|step| match *step {
        Step::Append(list, item) => Some((list, item)),
        Step::Read(..) => None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::fixture::{exchange, refused, seconds};
    use crate::record::Outcome::{self, Abandoned, Committed, Unknown};
    use crate::record::{Episode, Remains, Shape};

    const X: List = List(Shape::Text, 1);
    const Y: List = List(Shape::Ranged, 2);

    fn append(list: List, item: Item) -> Step {
        Step::Append(list, item)
    }

    fn read(list: List, items: &[Item]) -> Step {
        Step::Read(list, items.to_vec())
    }

    fn during(sent: u64, answered: u64, outcome: Outcome, steps: &[Step]) -> Exchange {
        exchange(sent, answered, outcome, Work::Lists(steps.to_vec()))
    }

    /// There are faults from 100 s to 110 s, and from 120 s on.
    fn broken(exchanges: &[Exchange], x: &[Item], y: &[Item]) -> Vec<Claim> {
        let lists = [(X, x.to_vec()), (Y, y.to_vec())].into();
        let episode = |began| Episode {
            began: seconds(began),
            whole: seconds(began + 10),
            ..Episode::default()
        };
        let record = Record {
            exchanges: exchanges.to_vec(),
            episodes: vec![episode(100), episode(120)],
            remains: Some(Remains { lists, ..Remains::default() }),
            ..Record::default()
        };
        let mut findings = Findings::default();
        check(&record, &mut findings);
        findings.broken()
    }

    #[test]
    fn a_serial_history_passes_whatever_became_of_the_unknown() {
        let history = [
            during(0, 1, Committed, &[append(X, 1), read(X, &[1]), read(Y, &[])]),
            during(2, 3, Unknown, &[append(Y, 2)]),
            during(2, 5, refused("40001"), &[append(X, 3), read(X, &[1, 3])]),
            during(4, 6, Committed, &[read(X, &[1]), read(Y, &[])]),
        ];
        assert_eq!(broken(&history, &[1], &[]), []);
        assert_eq!(broken(&history, &[1], &[2]), []);
    }

    #[test]
    fn appends_that_are_lost_doubled_invented_or_halved() {
        let both = |outcome| [during(0, 1, outcome, &[append(X, 1), append(Y, 2)])];
        assert_eq!(broken(&both(Committed), &[], &[]), [Claim::Durable]);
        assert_eq!(broken(&both(Committed), &[1, 1], &[2]), [Claim::Once]);
        assert_eq!(broken(&both(Committed), &[1, 9], &[2]), [Claim::Once]);
        assert_eq!(broken(&both(Unknown), &[1], &[]), [Claim::Once]);
        assert_eq!(broken(&both(refused("57P03")), &[1], &[2]), [Claim::NoEffect]);
        assert_eq!(broken(&both(Abandoned), &[1], &[2]), [Claim::NoEffect]);
    }

    #[test]
    fn what_was_shown_and_then_lost() {
        let history =
            [during(0, 9, Unknown, &[append(X, 1)]), during(1, 2, Committed, &[read(X, &[1])])];
        assert_eq!(broken(&history, &[], &[]), [Claim::Durable]);
    }

    #[test]
    fn a_stale_read_even_by_a_transaction_that_never_commits() {
        let history = |sent| {
            [during(0, 2, Committed, &[append(X, 1)]), during(sent, 4, Abandoned, &[read(X, &[])])]
        };
        assert_eq!(broken(&history(1), &[1], &[]), []);
        assert_eq!(broken(&history(3), &[1], &[]), [Claim::Fresh]);
    }

    #[test]
    fn a_read_that_goes_back_on_an_earlier_one() {
        let history = [
            during(0, 9, Committed, &[append(X, 1)]),
            during(1, 2, Committed, &[read(X, &[1])]),
            during(3, 4, Committed, &[read(X, &[])]),
        ];
        assert_eq!(broken(&history, &[1], &[]), [Claim::Serializable]);
    }

    #[test]
    fn a_commit_back_from_the_dead() {
        let history = |looked| {
            [
                during(100, 101, Unknown, &[append(X, 1)]),
                during(looked, looked, Committed, &[read(X, &[])]),
            ]
        };
        assert_eq!(broken(&history(105), &[1], &[]), []);
        assert_eq!(broken(&history(121), &[1], &[]), [Claim::Serializable]);
    }

    #[test]
    fn write_skew_read_skew_and_crossed_writes() {
        let pair = |one: &[Step], other: &[Step]| {
            [during(0, 9, Committed, one), during(0, 9, Committed, other)]
        };
        let write_skew = pair(&[read(X, &[]), append(Y, 1)], &[read(Y, &[]), append(X, 2)]);
        assert_eq!(broken(&write_skew, &[2], &[1]), [Claim::Serializable]);
        let read_skew = pair(&[append(X, 1), append(Y, 2)], &[read(X, &[]), read(Y, &[2])]);
        assert_eq!(broken(&read_skew, &[1], &[2]), [Claim::Serializable]);
        let crossed = pair(&[append(X, 1), append(Y, 2)], &[append(X, 3), append(Y, 4)]);
        assert_eq!(broken(&crossed, &[1, 3], &[2, 4]), []);
        assert_eq!(broken(&crossed, &[1, 3], &[4, 2]), [Claim::Serializable]);
    }

    #[test]
    fn a_transaction_that_misreads_its_own_appends() {
        let only = |steps: &[Step]| broken(&[during(0, 1, Committed, steps)], &[1], &[]);
        assert_eq!(only(&[append(X, 1), read(X, &[])]), [Claim::Serializable]);
        assert_eq!(only(&[read(X, &[1]), append(X, 1)]), [Claim::Once]);
    }
}
