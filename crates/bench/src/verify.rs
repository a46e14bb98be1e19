//! Reads the whole ledger in one snapshot, and checks the books.
//!
//! The server is asked only for its rows in key order, so that no bug in its sums can hide another.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::Bench;
use crate::client::{Connection, Failure, Statement};
use crate::desk::{Answer, Fate, Journal};
use crate::workload::{OPENING_BALANCE, Serial, Workload, mix};

const MAX_PROBLEMS: usize = 10;

/// A failure of an instance ends the snapshot, and then the books are read again.
const ATTEMPTS: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Books {
    pub verified: bool,
    pub accounts: u64,
    pub transfers: u64,
    pub entries: u64,
    /// The transfers that this bench knows to be settled, with the history. Each was looked for.
    pub acknowledged: u64,
    pub problems: Vec<String>,
}

impl Bench {
    pub(crate) async fn verify(&self) -> Result<Books> {
        for attempt in 1.. {
            let mut audit = Audit::new(self.workload, self.history, &self.journals);
            let (connection, rows) = (self.connect(attempt).await?, AtomicU64::new(0));
            let mut reader =
                Reader { connection, rows: &rows, sorts: self.options.ledger.is_some() };
            let reading = reader.read_books(&mut audit);
            let Err(failure) = self.with_progress("verifying", &rows, None, reading).await else {
                return Ok(audit.finish());
            };
            let reason = failure.to_string();
            match failure.into() {
                Answer::Conflict | Answer::Unavailable | Answer::Unknown if attempt < ATTEMPTS => {
                    self.options.say(format_args!("verifying again, after: {reason}"));
                    self.runtime.sleep(Duration::from_secs(1)).await;
                }
                _ => return Err(anyhow::Error::msg(reason)).context("cannot read the books"),
            }
        }
        unreachable!("the last attempt returns")
    }
}

/// Reads the tables of one snapshot.
struct Reader<'a> {
    connection: Connection,
    rows: &'a AtomicU64,
    /// Another ledger's rows are sorted here, since its keys may be in any order.
    sorts: bool,
}

impl Reader<'_> {
    async fn read_books(&mut self, audit: &mut Audit<'_>) -> Result<(), Failure> {
        self.connection.run("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY", |_| ()).await?;
        let sql = "SELECT id, balance, entries FROM accounts ORDER BY id";
        self.scan(sql, audit, Audit::account).await?;
        let sql = "SELECT account, number, bank, reference, amount, balance FROM entries \
                   ORDER BY account, number";
        self.scan(sql, audit, Audit::entry).await?;
        let sql = "SELECT bank, reference, payer, payee, amount FROM transfers \
                   ORDER BY bank, reference";
        self.scan(sql, audit, Audit::transfer).await?;
        self.connection.run("COMMIT", |_| ()).await
    }

    /// `sql` orders by its first columns.
    async fn scan<'a, const COLUMNS: usize>(
        &mut self,
        sql: &'static str,
        audit: &mut Audit<'a>,
        check: impl Fn(&mut Audit<'a>, [i64; COLUMNS]),
    ) -> Result<(), Failure> {
        let unordered = sql.split_once(" ORDER BY").filter(|_| self.sorts);
        let sql = unordered.map_or(sql, |(select, _)| select);
        let (statement, mut unsorted) = (Statement { name: "", sql, parameters: &[] }, Vec::new());
        self.connection.prepare(&statement);
        self.connection.execute(&statement, &[]);
        let reading = self.connection.sync(|row| {
            self.rows.fetch_add(1, Relaxed);
            match row.integers() {
                Some(columns) if self.sorts => unsorted.push(columns),
                Some(columns) => check(audit, columns),
                None => audit.require(false, || format!("a row of `{sql}` is malformed")),
            }
        });
        reading.await?;
        unsorted.sort_unstable();
        unsorted.into_iter().for_each(|columns| check(audit, columns));
        Ok(())
    }
}

/// Takes all accounts, then all entries, then all transfers, each in key order.
struct Audit<'a> {
    workload: Workload,
    history: u64,
    journals: BTreeMap<(u64, u8), &'a Journal>,
    books: Books,
    money: i128,
    /// Each account's balance and count of entries: as stated, and as its entries so far give them.
    accounts: Vec<[(i64, i64); 2]>,
    last_transfer: Option<(i64, i64)>,
    acknowledged_found: u64,
    /// The sum of a hash of every entry, less that of the two entries that each transfer should
    /// have. If they differ at all, it is zero with a chance of 2^-64.
    unmatched: u64,
}

impl<'a> Audit<'a> {
    fn new(workload: Workload, history: u64, journals: &'a [Journal]) -> Self {
        let fates = journals.iter().flat_map(|journal| &journal.fates);
        let acknowledged = history + fates.filter(|&&fate| fate == Fate::Settled).count() as u64;
        Self {
            workload,
            history,
            journals: journals.iter().map(|each| ((each.series, each.worker), each)).collect(),
            books: Books { acknowledged, ..Books::default() },
            money: 0,
            accounts: Vec::new(),
            last_transfer: None,
            acknowledged_found: 0,
            unmatched: 0,
        }
    }

    fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds && self.books.problems.len() < MAX_PROBLEMS {
            self.books.problems.push(otherwise());
        }
    }

    fn account(&mut self, [id, balance, entries]: [i64; 3]) {
        self.accounts.push([(balance, entries), (OPENING_BALANCE, 0)]);
        self.money += i128::from(balance);
        let expected = self.accounts.len() as i64;
        self.require(id == expected, || format!("account {id} stands where {expected} should"));
        self.require(balance >= 0, || format!("account {id} is overdrawn"));
    }

    fn entry(&mut self, [account, number, bank, reference, amount, balance]: [i64; 6]) {
        self.books.entries += 1;
        self.unmatched = self.unmatched.wrapping_add(hash([bank, reference, account, amount]));
        let index = usize::try_from(account.wrapping_sub(1)).ok();
        let Some([_, derived]) = index.and_then(|index| self.accounts.get_mut(index)) else {
            return self.require(false, || format!("account {account} has entries but no row"));
        };
        let (before, count) = std::mem::replace(derived, (balance, number));
        self.require(count.checked_add(1) == Some(number), || {
            format!("entry {number} of account {account} follows entry {count}")
        });
        self.require(before.checked_add(amount) == Some(balance), || {
            format!("entry {number} of account {account} has the wrong running balance")
        });
    }

    fn transfer(&mut self, columns: [i64; 5]) {
        let [bank, reference, payer, payee, amount] = columns;
        self.books.transfers += 1;
        let is_new = self.last_transfer.replace((bank, reference)) < Some((bank, reference));
        self.require(is_new, || {
            format!("transfer {bank}/{reference} is there twice, or out of order")
        });
        for (account, gain) in [(payer, amount.wrapping_neg()), (payee, amount)] {
            self.unmatched = self.unmatched.wrapping_sub(hash([bank, reference, account, gain]));
        }

        let serial = Serial::of_reference(reference);
        let Some(fate) = self.fate_of(serial) else { return };
        let sent = self.workload.transfer(serial);
        if (sent.bank, sent.reference) == (bank, reference) {
            self.acknowledged_found += u64::from(fate == Fate::Settled);
            self.require(fate != Fate::Refused, || format!("refused {sent:?} is there"));
            self.require(columns == sent.columns(), || format!("{sent:?} became {columns:?}"));
        }
    }

    fn fate_of(&self, serial: Serial) -> Option<Fate> {
        if serial == Serial::of_history(serial.sequence) {
            return (serial.sequence < self.history).then_some(Fate::Settled);
        }
        let journal = self.journals.get(&(serial.series, serial.worker))?;
        journal.fates.get(serial.sequence as usize).copied()
    }

    fn finish(mut self) -> Books {
        let (accounts, expected) = (std::mem::take(&mut self.accounts), self.workload.accounts);
        let Books { transfers, entries, acknowledged, .. } = self.books;
        let count = accounts.len() as u64;
        self.require(count == u64::from(expected), || {
            format!("{count} accounts of {expected} are there")
        });
        let surplus = self.money - i128::from(expected) * i128::from(OPENING_BALANCE);
        self.require(surplus == 0, || format!("the balances are out by {surplus} cents"));
        let lost = acknowledged.abs_diff(self.acknowledged_found);
        self.require(lost == 0, || format!("{lost} acknowledged transfers are not there once"));
        self.require(entries == 2 * transfers, || {
            format!("{transfers} transfers have {entries} entries")
        });
        self.require(self.unmatched == 0, || "the entries are not those of the transfers".into());
        for (id, [stated, derived]) in (1..).zip(accounts) {
            self.require(stated == derived, || {
                format!(
                    "account {id} states (balance, entries) {stated:?}, but they are {derived:?}"
                )
            });
        }
        Books { verified: self.books.problems.is_empty(), accounts: count, ..self.books }
    }
}

fn hash(numbers: [i64; 4]) -> u64 {
    numbers.into_iter().fold(1, |state, number| mix(state ^ number as u64))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Case;

    struct Ledger {
        journal: Journal,
        accounts: Vec<[i64; 3]>,
        entries: Vec<[i64; 6]>,
        transfers: Vec<[i64; 5]>,
    }

    fn workload() -> Workload {
        Workload::new(Case::Even, 5)
    }

    /// A right ledger of twenty transfers, out of twenty-one that were sent.
    fn ledger() -> Ledger {
        let fates = [vec![Fate::Settled; 19], vec![Fate::Unknown; 2]].concat();
        let journal = Journal { series: 9, worker: 1, fates };
        let mut accounts: Vec<_> = (1..=5).map(|id| [id, OPENING_BALANCE, 0]).collect();
        let (mut entries, mut transfers) = (Vec::new(), Vec::new());
        for sent in (0..20).map(|sequence| workload().transfer(journal.serial(sequence))) {
            transfers.push(sent.columns());
            for (account, gain) in sent.postings() {
                let [_, balance, count] = &mut accounts[account as usize - 1];
                (*balance, *count) = (*balance + gain, *count + 1);
                entries.push([account, *count, sent.bank, sent.reference, gain, *balance]);
            }
        }
        entries.sort_unstable();
        transfers.sort_unstable();
        Ledger { journal, accounts, entries, transfers }
    }

    fn problems(spoil: fn(&mut Ledger)) -> String {
        let mut ledger = ledger();
        spoil(&mut ledger);
        let mut audit = Audit::new(workload(), 0, std::slice::from_ref(&ledger.journal));
        ledger.accounts.iter().for_each(|&row| audit.account(row));
        ledger.entries.iter().for_each(|&row| audit.entry(row));
        ledger.transfers.iter().for_each(|&row| audit.transfer(row));
        audit.finish().problems.join("; ")
    }

    #[test]
    fn right_books_verify_and_each_kind_of_wrong_is_found() {
        assert_eq!(problems(|_| ()), "");
        let found = |spoil, what| assert!(problems(spoil).contains(what), "{}", problems(spoil));
        found(|ledger| ledger.accounts[2][1] += 1, "out by 1 cents");
        found(|ledger| ledger.accounts[2][2] += 1, "account 3 states");
        found(|ledger| ledger.accounts.truncate(4), "4 accounts of 5");
        found(|ledger| _ = ledger.entries.remove(1), "follows entry");
        found(|ledger| ledger.entries[1][5] += 1, "wrong running balance");
        found(|ledger| ledger.entries[1][3] += 1, "not those of the transfers");
        found(|ledger| ledger.transfers[3][4] += 1, "became");
        found(|ledger| ledger.transfers[3] = ledger.transfers[2], "there twice");
        found(|ledger| ledger.journal.fates[20] = Fate::Settled, "1 acknowledged transfers");
        found(|ledger| ledger.journal.fates[19] = Fate::Refused, "refused");
    }
}
