//! What was restored from a backup, against the history that the backup was taken from.
//!
//! What a transaction wrote or read places it before the backup's instant, or after it. There is such
//! an instant if none is placed on both sides, and none that is after it ended before the backup, or
//! one that is before it, began.

use conclave_types::{HashMap, HashSet};

use super::{books, lists::appends};
use crate::record::{Backup, CopyKind, Exchange, Item, List, Outcome, Record, Remains, Step, Work};
use crate::{Claim, Findings};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Before,
    After,
}

pub fn check(record: &Record, findings: &mut Findings) {
    let Some(remains) = &record.remains else { return };
    for backup in &record.backups {
        if backup.kind == CopyKind::Fork {
            check_fork(record, backup, findings);
            continue;
        }
        books::check_accounts(&backup.restored, Claim::Backup, findings);
        check_prefixes(&backup.restored, remains, findings);
        let mut placed = place_lists(record, &backup.restored, remains, findings);
        placed.extend(place_transfers(record, &backup.restored, remains));
        check_instant(record, backup, &placed, findings);
    }
}

/// Judges it as the end of a run in which nothing was answered after the cut. Only the site's own instances could still
/// write to its disks.
fn check_fork(record: &Record, fork: &Backup, findings: &mut Findings) {
    let episode = record.episodes.iter().rfind(|it| it.began <= fork.began);
    let may_have_arrived = |exchange: &Exchange| {
        let is_own = episode.is_some_and(|it| {
            it.victims.contains(&exchange.instance) && exchange.sent < it.repaired
        });
        exchange.sent <= fork.ended || is_own && exchange.outcome == Outcome::Unknown
    };
    let as_at_the_cut = |exchange: &Exchange| {
        let work = match &exchange.work {
            _ if exchange.answered < fork.began => return Some(exchange.clone()),
            _ if !may_have_arrived(exchange) || exchange.outcome == Outcome::Abandoned => {
                return None;
            }
            Work::Lists(steps) => {
                Work::Lists(appends(steps).map(|(list, item)| Step::Append(list, item)).collect())
            }
            Work::Transfer(transfer) => Work::Transfer(*transfer),
            _ => return None,
        };
        Some(Exchange { outcome: Outcome::Unanswered, work, ..*exchange })
    };
    let record = Record {
        exchanges: record.exchanges.iter().filter_map(as_at_the_cut).collect(),
        past: record.past.clone(),
        remains: Some(fork.restored.clone()),
        ..Record::default()
    };
    let mut own = Findings::default();
    super::lists::check(&record, &mut own);
    books::check(&record, &mut own);
    if !own.is_empty() {
        findings.note(Claim::Backup, format!("at the site that was opened:\n{own}"));
    }
}

/// Everything here only grows, so the backup must hold a beginning of it.
fn check_prefixes(restored: &Remains, remains: &Remains, findings: &mut Findings) {
    for (list, items) in &restored.lists {
        if !remains.lists.get(list).is_some_and(|all| all.starts_with(items)) {
            findings.note(Claim::Backup, format!("{list:?} never held {items:?}"));
        }
    }
    for (id, account) in &restored.accounts {
        if !remains.accounts.get(id).is_some_and(|it| it.entries.starts_with(&account.entries)) {
            findings.note(Claim::Backup, format!("account {id} never had the backup's entries"));
        }
    }
}

fn place_lists<'a>(
    record: &'a Record,
    restored: &Remains,
    remains: &Remains,
    findings: &mut Findings,
) -> Vec<(&'a Exchange, Side)> {
    let length = |list| restored.lists.get(list).map_or(0, Vec::len);
    let mut writes: HashMap<(List, Item), Side> = HashMap::default();
    for (list, items) in &remains.lists {
        let side = |place| if place < length(list) { Side::Before } else { Side::After };
        writes.extend(items.iter().zip(0..).map(|(&item, place)| ((*list, item), side(place))));
    }
    let mut placed = Vec::new();
    for exchange in &record.exchanges {
        let Work::Lists(steps) = &exchange.work else { continue };
        let side = |(index, step): (usize, &'a Step)| match step {
            Step::Append(list, item) => writes.get(&(*list, *item)).copied(),
            Step::Read(list, items) => {
                let own = appends(&steps[..index]).filter(|append| append.0 == *list).count();
                let (seen, kept) = (items.len().saturating_sub(own), length(list));
                (seen != kept).then_some(if seen < kept { Side::Before } else { Side::After })
            }
        };
        let mut sides = steps.iter().enumerate().filter_map(side);
        let Some(first) = sides.next() else { continue };
        if sides.all(|side| side == first) {
            placed.push((exchange, first));
        } else {
            findings.note(Claim::Backup, format!("the backup cuts through {exchange}"));
        }
    }
    placed
}

fn place_transfers<'a>(
    record: &'a Record,
    restored: &Remains,
    remains: &Remains,
) -> impl Iterator<Item = (&'a Exchange, Side)> + use<'a> {
    let keys = HashSet::from_iter(restored.transfers.iter().map(|transfer| transfer.key));
    // What is wrong with the answers themselves is reported with the books.
    let booked = books::check_answers(record, remains, &mut Findings::default());
    booked.into_iter().map(move |exchange| match &exchange.work {
        Work::Transfer(transfer) if keys.contains(&transfer.key) => (exchange, Side::Before),
        _ => (exchange, Side::After),
    })
}

fn check_instant(
    record: &Record,
    &Backup { began, ended, kind, .. }: &Backup,
    placed: &[(&Exchange, Side)],
    findings: &mut Findings,
) {
    let on = |side| placed.iter().filter(move |it| it.1 == side).map(|it| it.0);
    let last_before = on(Side::Before).max_by_key(|exchange| exchange.sent);
    let first_after = on(Side::After).min_by_key(|exchange| record.deadline(exchange));
    let Some((last, first)) = last_before.zip(first_after) else {
        return findings.note(Claim::Exercised, "a backup was not taken under load");
    };
    if record.deadline(first) < began {
        findings.note(Claim::Backup, format!("begun at {began:?}, it lacks {first}"));
    } else if last.sent > ended {
        findings.note(Claim::Backup, format!("ended at {ended:?}, it has {last}"));
    } else if (kind == CopyKind::Instant || record.has_one_clock())
        && record.deadline(first) < last.sent
    {
        findings.note(Claim::Backup, format!("it lacks {first}\nbut has {last}"));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::ACCOUNTS;
    use crate::judge::fixture::{exchange, seconds};
    use crate::record::{Account, OPENING_BALANCE, Shape};

    const X: List = List(Shape::Text, 1);
    const Y: List = List(Shape::Text, 2);

    fn holding(x: &[Item], y: &[Item]) -> Remains {
        let opened = Account { balance: OPENING_BALANCE, ..Account::default() };
        let accounts = (0..ACCOUNTS).map(|id| (id, opened.clone())).collect();
        Remains { lists: [(X, x.to_vec()), (Y, y.to_vec())].into(), accounts, ..Remains::default() }
    }

    /// Judges a backup that ran from 10 s to 20 s, and holds `x` and `y`.
    fn is_instant(more: &[(u64, u64, &[Step])], x: &[Item], y: &[Item]) -> bool {
        is_right(CopyKind::Instant, more, x, y)
    }

    fn is_right(kind: CopyKind, more: &[(u64, u64, &[Step])], x: &[Item], y: &[Item]) -> bool {
        let always: [(u64, u64, &[Step]); 2] =
            [(0, 1, &[Step::Append(X, 1)]), (30, 31, &[Step::Append(X, 4)])];
        let committed = |&(sent, answered, steps): &(u64, u64, &[Step])| {
            exchange(sent, answered, Outcome::Committed, Work::Lists(steps.to_vec()))
        };
        let record = Record {
            exchanges: always.iter().chain(more).map(committed).collect(),
            backups: vec![Backup {
                began: seconds(10),
                ended: seconds(20),
                kind,
                restored: holding(x, y),
            }],
            remains: Some(holding(&[1, 2, 4], &[3])),
            ..Record::default()
        };
        let mut findings = Findings::default();
        check(&record, &mut findings);
        findings.is_empty()
    }

    const TO_X: &[Step] = &[Step::Append(X, 2)];
    const TO_Y: &[Step] = &[Step::Append(Y, 3)];

    #[test]
    fn a_backup_is_of_its_time() {
        let history = [(11, 12, TO_X), (13, 14, TO_Y)];
        assert!(is_instant(&history, &[1], &[]));
        assert!(is_instant(&history, &[1, 2], &[]));
        assert!(is_instant(&history, &[1, 2], &[3]));
        assert!(!is_instant(&history, &[1], &[3]));
        assert!(!is_instant(&history, &[2], &[]));
        assert!(!is_instant(&[(5, 6, TO_X), (13, 14, TO_Y)], &[1], &[]));
        assert!(!is_instant(&[(11, 12, TO_X), (21, 22, TO_Y)], &[1, 2], &[3]));
    }

    #[test]
    fn a_fork_has_all_that_was_answered_before_the_cut_and_nothing_that_was_sent_after() {
        let is_fork = |sent, answered, y| {
            is_right(CopyKind::Fork, &[(sent, answered, &[Step::Append(Y, 9)])], &[1], y)
        };
        assert!(is_fork(5, 25, &[9]) && is_fork(5, 25, &[]) && is_fork(5, 6, &[9]));
        assert!(!is_fork(5, 6, &[]) && !is_fork(21, 25, &[9]));
        assert!(!is_right(CopyKind::Fork, &[(5, 25, &[TO_X, TO_Y].concat())], &[1, 2], &[]));
    }

    #[test]
    fn a_backup_cuts_no_transaction_and_agrees_with_every_reader() {
        assert!(!is_instant(&[(11, 12, &[TO_X, TO_Y].concat())], &[1, 2], &[]));
        let reads = [Step::Read(X, vec![1, 2]), Step::Read(Y, vec![])];
        let history = [(11, 19, TO_X), (11, 19, TO_Y), (11, 19, &reads)];
        assert!(is_instant(&history[..2], &[1], &[3]));
        assert!(!is_instant(&history, &[1], &[3]));
    }
}
