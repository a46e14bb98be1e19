//! Reads the whole ledger in one snapshot, and checks the books.
//!
//! The server is asked only for its rows in key order, so that no bug in its sums can hide another.
//! A long history is read in parts, each on a snapshot of its own, so nobody may write meanwhile.
//! A part that begins within a busy account goes on from the entry before its first.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::client::{Connection, Failure, Row, Statement};
use crate::desk::Answer;
use crate::journal::{Fate, Journal};
use crate::load::OWN_SCHEMA;
use crate::sample::Sample;
use crate::share::{Share, between};
use crate::workload::{BANKS, OPENING_BALANCE, RisingKey, Serial, Transfer, Workload, mix};
use crate::{Bench, Options, Step};

const PROBLEMS_MAX: usize = 10;

/// A ledger is read in one part for each this much history, up to a few for each instance.
const PART_HISTORY: u64 = 1_000_000;
const PARTS_PER_INSTANCE: u64 = 4;

const PROGRESS_ROWS: u64 = 1000;

/// A failure of an instance ends the snapshot, and then the books are read again.
const ATTEMPTS: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Books {
    pub verified: bool,
    pub accounts: u64,
    pub transfers: u64,
    pub entries: u64,
    /// The transfers that this bench knows to be settled, with the history. Each was looked for.
    pub acknowledged: u64,
    /// How many checks the ledger's file has for its other tables.
    #[serde(default)]
    pub own_checks: u64,
    pub problems: Vec<String>,
    sums: Sums,
}

/// What must add up over the whole ledger, once all its shares have been read.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Sums {
    shares: Vec<Share>,
    money: i128,
    acknowledged_found: u64,
    /// The sum of a hash of every entry, less that of the two entries that each transfer should
    /// have. If they differ at all, this comes to zero with a chance of 2^-64.
    unmatched: u64,
}

/// What one connection reads.
#[derive(Clone, Copy)]
struct Part {
    share: Share,
    /// The account and the number at which its entries begin, and at which they end. The number is zero for all of an
    /// account. It has the rows of the accounts whose last entries it has.
    edges: [Option<(i64, i64)>; 2],
}

impl Part {
    fn of(share: Share, workload: Workload, sample: Option<&Sample>) -> Self {
        let even = || share.edges(account_ids(workload)).map(|account| Some((account?, 0)));
        Self { share, edges: sample.map_or_else(even, |it| it.numbers_of(share)) }
    }

    fn accounts(&self) -> [Option<i64>; 2] {
        self.edges.map(|edge| Some(edge?.0))
    }

    /// The edges that lie within an account.
    fn cuts(&self) -> [Option<(i64, i64)>; 2] {
        self.edges.map(|edge| edge.filter(|(_, number)| *number > 0))
    }

    /// They select its entries, in order.
    fn conditions(&self) -> Vec<String> {
        let within =
            |account, numbers| format!("{} AND account = {account}", between("number", numbers));
        let ([first, last], [start, end]) = (self.accounts(), self.cuts());
        if let Some(((account, start), (_, end))) = start.zip(end).filter(|_| first == last) {
            return vec![within(account, [Some(start), Some(end)])];
        }
        let whole = between("account", [first.map(|it| it + i64::from(start.is_some())), last]);
        let head = start.map(|(account, number)| within(account, [Some(number), None]));
        let tail = end.map(|(account, number)| within(account, [None, Some(number)]));
        head.into_iter().chain([whole]).chain(tail).collect()
    }
}

impl Bench {
    pub(crate) async fn verify(&self) -> Result<Books> {
        let hosts = self.dialer.target.hosts.len() as u64;
        // Another machine may still be writing, unless the runs are said to have ended, or this
        // one made the ledger for itself.
        let Options { acknowledged, steps, start_at, ledger, .. } = &self.options;
        let is_alone = steps.contains(&Step::Load) && start_at.is_none() && ledger.is_none();
        let ended = self.journals.iter().filter(|_| is_alone || !acknowledged.is_empty());
        let history = self.history + ended.map(Journal::settled).sum::<u64>();
        let count = (history / PART_HISTORY).clamp(1, PARTS_PER_INSTANCE * hosts) as i64;
        let rows = Arc::new(AtomicU64::new(0));
        let is_divided =
            self.history > 0 && ledger.is_none() && count * self.options.share.count > 1;
        let sample = is_divided.then(|| Sample::of(self.workload, 0..self.history));
        let read = |share| {
            let (rows, part) = (rows.clone(), Part::of(share, self.workload, sample.as_ref()));
            self.on_thread(move |bench| async move { bench.read_part(part, &rows).await })
        };
        let reading = try_join_all(self.options.share.divided(count).map(read));
        let parts = self.with_progress("verifying", &rows, None, reading).await?;
        Ok(conclude(parts, self.workload, self.kept_history(), &self.journals))
    }

    async fn read_part(&self, part: Part, rows: &AtomicU64) -> Result<Books> {
        for attempt in 1.. {
            let mut audit = Audit::new(self.workload, self.kept_history(), &self.journals, part);
            let connection = self.connect(attempt + part.share.number as usize).await?;
            let mut reader = Reader { connection, rows, sorts: self.options.ledger.is_some() };
            let Err(failure) = reader.read_books(&mut audit).await else {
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
        let part = audit.part;
        let within = between("id", part.accounts());
        let sql = format!("SELECT id, balance, entries FROM accounts {within} ORDER BY id");
        self.scan(&sql, audit, Audit::account).await?;
        if let [Some((account, number)), _] = part.cuts() {
            let sql = format!(
                "SELECT account, number, balance FROM entries \
                 WHERE account = {account} AND number < {number} ORDER BY number DESC LIMIT 1"
            );
            self.scan(&sql, audit, Audit::go_on_from).await?;
        }
        for within in part.conditions() {
            let sql = format!(
                "SELECT account, number, bank, reference, amount, balance FROM entries {within} \
                 ORDER BY account, number"
            );
            self.scan(&sql, audit, Audit::entry).await?;
        }
        let within = between("bank", part.share.edges(0..BANKS));
        let sql = format!(
            "SELECT bank, reference, payer, payee, amount FROM transfers {within} \
             ORDER BY bank, reference"
        );
        self.scan(&sql, audit, Audit::transfer).await?;
        if self.sorts && part.share.is_first() {
            self.read_own_checks(&mut audit.found).await?;
        }
        self.connection.run("COMMIT", |_| ()).await
    }

    /// Only another ledger's file knows its other tables, so the server computes both sides of these checks.
    async fn read_own_checks(&mut self, books: &mut Books) -> Result<(), Failure> {
        let (view, mut exists) = (format!("{OWN_SCHEMA}.checks"), false);
        let sql = format!("SELECT 1 WHERE to_regclass('{view}') IS NOT NULL");
        self.connection.run(&sql, |_| exists = true).await?;
        if !exists {
            return Ok(());
        }
        let sql = format!("SELECT name, found, expected FROM {view}");
        let check = |row: Row| {
            books.own_checks += 1;
            match &Vec::from_iter(row.columns().map(String::from_utf8_lossy))[..] {
                [name, found, expected] => books.require(found == expected, || {
                    format!("{name}: {found} instead of {expected}")
                }),
                _ => books.require(false, || format!("a row of {view} has a null")),
            }
        };
        self.connection.run(&sql, check).await?;
        books.require(books.own_checks > 0, || format!("{view} is empty"));
        Ok(())
    }

    /// `sql` orders by its first columns.
    async fn scan<'a, const COLUMNS: usize>(
        &mut self,
        sql: &str,
        audit: &mut Audit<'a>,
        check: impl Fn(&mut Audit<'a>, [i64; COLUMNS]),
    ) -> Result<(), Failure> {
        let unordered = sql.split_once(" ORDER BY").filter(|_| self.sorts);
        let sql = unordered.map_or(sql, |(select, _)| select);
        let statement = Statement { name: "", sql, parameters: &[] };
        for ledger in audit.workload.ledgers() {
            self.connection.prepare(&statement, ledger);
            self.connection.execute(&statement, ledger, &[]);
            self.check_rows(sql, audit, &check).await?;
        }
        Ok(())
    }

    async fn check_rows<'a, const COLUMNS: usize>(
        &mut self,
        sql: &str,
        audit: &mut Audit<'a>,
        check: &impl Fn(&mut Audit<'a>, [i64; COLUMNS]),
    ) -> Result<(), Failure> {
        let mut unsorted = Vec::new();
        let mut count = 0;
        let reading = self.connection.sync(|row| {
            count += 1;
            if count % PROGRESS_ROWS == 0 {
                self.rows.fetch_add(PROGRESS_ROWS, Relaxed);
            }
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

fn account_ids(workload: Workload) -> Range<i64> {
    1..i64::from(workload.accounts) + 1
}

impl Books {
    /// Whether only some shares of the ledger have been read.
    pub fn is_partial(&self) -> bool {
        let shares = &self.sums.shares;
        shares.first().is_none_or(|first| shares.len() < first.count as usize)
    }

    /// Adds other shares of a ledger with so many accounts. With the last, the books are judged.
    pub(crate) fn add_part(&mut self, part: Self, accounts: u32) {
        let (sums, more) = (&mut self.sums, part.sums);
        sums.shares.extend(more.shares);
        sums.money += more.money;
        sums.acknowledged_found += more.acknowledged_found;
        sums.unmatched = sums.unmatched.wrapping_add(more.unmatched);
        self.accounts += part.accounts;
        self.transfers += part.transfers;
        self.entries += part.entries;
        self.own_checks += part.own_checks;
        part.problems.into_iter().for_each(|problem| self.require(false, || problem));
        if !self.is_partial() {
            self.judge(accounts);
        }
    }

    /// Checks what only all shares together can show.
    fn judge(&mut self, expected: u32) {
        let Self { accounts, transfers, entries, acknowledged, .. } = *self;
        let Sums { mut shares, money, acknowledged_found, unmatched } = self.sums.clone();
        shares.sort_unstable();
        let is_whole = Share::ALL.divided(shares.len() as i64).eq(shares);
        self.require(is_whole, || "the shares that were read are not the whole ledger".into());
        self.require(accounts == u64::from(expected), || {
            format!("{accounts} accounts of {expected} are there")
        });
        let surplus = money - i128::from(expected) * i128::from(OPENING_BALANCE);
        self.require(surplus == 0, || format!("the balances are out by {surplus} cents"));
        let lost = acknowledged.abs_diff(acknowledged_found);
        self.require(lost == 0, || format!("{lost} acknowledged transfers are not there once"));
        self.require(entries == 2 * transfers, || {
            format!("{transfers} transfers have {entries} entries")
        });
        self.require(unmatched == 0, || "the entries are not those of the transfers".into());
        self.verified = self.problems.is_empty();
    }

    fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        if !holds && self.problems.len() < PROBLEMS_MAX {
            self.problems.push(otherwise());
        }
    }
}

/// Takes a part's accounts, then its entries, then its transfers, each in key order.
struct Audit<'a> {
    workload: Workload,
    /// The past transfers that are kept.
    history: Range<u64>,
    journals: BTreeMap<(u64, u8), &'a Journal>,
    part: Part,
    first_account: i64,
    found: Books,
    /// Each account's balance and count of entries: as stated, and as its entries so far give them.
    accounts: Vec<[(i64, i64); 2]>,
    /// The latter, for the account within which the part ends.
    unfinished: (i64, i64),
    last_transfer: Option<(i64, i64)>,
}

impl<'a> Audit<'a> {
    fn new(workload: Workload, history: Range<u64>, journals: &'a [Journal], part: Part) -> Self {
        Self {
            workload,
            history,
            journals: journals.iter().map(|each| ((each.series, each.worker), each)).collect(),
            part,
            first_account: part.accounts()[0].unwrap_or(account_ids(workload).start),
            found: Books {
                sums: Sums { shares: vec![part.share], ..Sums::default() },
                ..Books::default()
            },
            accounts: Vec::new(),
            unfinished: (OPENING_BALANCE, 0),
            last_transfer: None,
        }
    }

    fn require(&mut self, holds: bool, otherwise: impl FnOnce() -> String) {
        self.found.require(holds, otherwise);
    }

    fn account(&mut self, [id, balance, entries]: [i64; 3]) {
        self.accounts.push([(balance, entries), (OPENING_BALANCE, 0)]);
        self.found.sums.money += i128::from(balance);
        let expected = self.first_account + self.accounts.len() as i64 - 1;
        self.require(id == expected, || format!("account {id} stands where {expected} should"));
        self.require(balance >= 0, || format!("account {id} is overdrawn"));
    }

    fn derived(&mut self, account: i64) -> Option<&mut (i64, i64)> {
        if self.part.cuts()[1].is_some_and(|(last, _)| last == account) {
            return Some(&mut self.unfinished);
        }
        let index = usize::try_from(account.wrapping_sub(self.first_account)).ok()?;
        self.accounts.get_mut(index).map(|[_, derived]| derived)
    }

    /// Takes the last entry of the part before, which checks it.
    fn go_on_from(&mut self, [account, number, balance]: [i64; 3]) {
        self.derived(account).into_iter().for_each(|derived| *derived = (balance, number));
    }

    fn entry(&mut self, [account, number, bank, reference, amount, balance]: [i64; 6]) {
        self.found.entries += 1;
        self.found.sums.unmatched =
            self.found.sums.unmatched.wrapping_add(hash([bank, reference, account, amount]));
        let Some(derived) = self.derived(account) else {
            return self.require(false, || format!("account {account} has entries but no row"));
        };
        let (before, count) = std::mem::replace(derived, (balance, number));
        // Its oldest entries may have been retired. Whether too many are gone, the transfers tell.
        if self.history.start > 0 && count == 0 && number > 1 {
            return;
        }
        self.require(count.checked_add(1) == Some(number), || {
            format!("entry {number} of account {account} follows entry {count}")
        });
        self.require(before.checked_add(amount) == Some(balance), || {
            format!("entry {number} of account {account} has the wrong running balance")
        });
    }

    fn transfer(&mut self, columns: [i64; 5]) {
        let [bank, reference, payer, payee, amount] = columns;
        self.found.transfers += 1;
        let is_new = self.last_transfer.replace((bank, reference)) < Some((bank, reference));
        self.require(is_new, || {
            format!("transfer {bank}/{reference} is there twice, or out of order")
        });
        for (account, gain) in [(payer, amount.wrapping_neg()), (payee, amount)] {
            self.found.sums.unmatched =
                self.found.sums.unmatched.wrapping_sub(hash([bank, reference, account, gain]));
        }

        let Some((fate, sent)) = self.sent_with(reference) else { return };
        if (sent.bank, sent.reference) == (bank, reference) {
            self.found.sums.acknowledged_found += u64::from(fate == Fate::Settled);
            self.require(fate != Fate::Refused, || format!("refused or retired {sent:?} is there"));
            self.require(columns == sent.columns(), || format!("{sent:?} became {columns:?}"));
        }
    }

    /// The transfer that was sent with this reference, and what must have become of it.
    fn sent_with(&self, reference: i64) -> Option<(Fate, Transfer)> {
        let (serial, connection) = match RisingKey::of_reference(reference) {
            None => (Serial::of_reference(reference), 0),
            Some(RisingKey { series, sequence, connection }) => {
                self.journals.range((series, 0)..=(series, u8::MAX)).find_map(|(_, journal)| {
                    let place = journal.traffic.rising?.place_of(connection)?;
                    Some((journal.serial(sequence as usize), place))
                })?
            }
        };
        let (fate, workload) = self.fate_of(serial)?;
        Some((fate, workload.transfer_through(serial, connection)))
    }

    fn fate_of(&self, serial: Serial) -> Option<(Fate, Workload)> {
        if serial == Serial::of_history(serial.sequence) {
            let Range { start, end } = self.history;
            let fate = if serial.sequence < start { Fate::Refused } else { Fate::Settled };
            return (serial.sequence < end).then_some((fate, self.workload));
        }
        let journal = self.journals.get(&(serial.series, serial.worker))?;
        Some((*journal.fates.get(serial.sequence as usize)?, journal.traffic.on(self.workload)))
    }

    fn finish(mut self) -> Books {
        self.found.accounts = self.accounts.len() as u64;
        for (id, [stated, derived]) in (self.first_account..).zip(self.accounts) {
            let is_retired = self.history.start > 0 && stated.1 > 0 && derived.1 == 0;
            self.found.require(stated == derived || is_retired, || {
                format!(
                    "account {id} states (balance, entries) {stated:?}, but they are {derived:?}"
                )
            });
        }
        self.found
    }
}

fn conclude(
    parts: Vec<Books>,
    workload: Workload,
    history: Range<u64>,
    journals: &[Journal],
) -> Books {
    let acknowledged =
        history.end - history.start + journals.iter().map(Journal::settled).sum::<u64>();
    let mut books = Books { acknowledged, ..Books::default() };
    parts.into_iter().for_each(|part| books.add_part(part, workload.accounts));
    books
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
        let journal = Journal { series: 9, worker: 1, fates, ..Journal::default() };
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
        let journals = std::slice::from_ref(&ledger.journal);
        let read = |part: Part| {
            let mut audit = Audit::new(workload(), 0..0, journals, part);
            let (start, end) = (part.edges[0].unwrap_or_default(), part.edges[1].unwrap_or((9, 0)));
            let accounts = ledger.accounts.iter().filter(|row| (start.0..end.0).contains(&row[0]));
            accounts.for_each(|&row| audit.account(row));
            let earlier = ledger.entries.iter().rfind(|row| row[0] == start.0 && row[1] < start.1);
            earlier.inspect(|row| audit.go_on_from([row[0], row[1], row[5]]));
            let entries =
                ledger.entries.iter().filter(|row| (start..end).contains(&(row[0], row[1])));
            entries.for_each(|&row| audit.entry(row));
            let banks = part.share.of(0..BANKS);
            let transfers = ledger.transfers.iter().filter(|row| banks.contains(&row[0]));
            transfers.for_each(|&row| audit.transfer(row));
            audit.finish()
        };
        let in_parts = |cuts: &[(i64, i64)]| {
            let edges = Vec::from_iter(
                [None].into_iter().chain(cuts.iter().copied().map(Some)).chain([None]),
            );
            let shares = Share::ALL.divided(edges.len() as i64 - 1).zip(edges.array_windows());
            let parts = shares.map(|(share, &edges)| read(Part { share, edges })).collect();
            conclude(parts, workload(), 0..0, journals).problems.join("; ")
        };
        let whole = in_parts(&[]);
        for cuts in [&[(2, 0), (4, 0)][..], &[(1, 2), (1, 3), (3, 1)], &[(1, 1), (3, 99), (5, 2)]] {
            assert_eq!(in_parts(cuts).is_empty(), whole.is_empty(), "{}", in_parts(cuts));
        }
        whole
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
