//! Makes the ledger, with any amount of history.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::calendar::RETENTION;
use crate::client::Integer::{self, Big, Int};
use crate::client::{Connection, Failure};
use crate::desk::Answer;
use crate::history::Sums;
use crate::share::Share;
use crate::workload::{OPENING_BALANCE, Workload};
use crate::{Bench, Case};

const SCHEMA: &str = include_str!("../../../workload/schema.sql");

const DROP: &str = "DROP PROCEDURE IF EXISTS settle; DROP PROCEDURE IF EXISTS post; \
    DROP TABLE IF EXISTS entries; DROP TABLE IF EXISTS transfers; DROP TABLE IF EXISTS accounts;";

/// Another ledger's file may make this schema for its other tables and routines. They are dropped with the ledger.
pub(crate) const OWN_SCHEMA: &str = "bench_app";

const TABLES: [&str; 3] = ["accounts", "transfers", "entries"];
/// The comment on those that a bench has made. Real ledgers have tables of the same names, and no other is dropped.
const LABEL: &str = "Made by conclave bench, whose next load drops it.";

const UNDEFINED_TABLE: &str = "42P01";
/// Of a table, and of a procedure.
const DUPLICATES: [&str; 2] = ["42P07", "42723"];
const NOT_ITS_OWN: &str = "and no bench made it, as far as this one can tell. Drop that ledger's tables \
    and procedures, or send transfers into it with --steps run,verify";
/// Their sums take 1 GiB.
const ACCOUNTS_AT_ONCE: u64 = 1 << 26;
/// How often one `COPY` is sent, if instances keep failing.
const ATTEMPTS: usize = 10;
const CHUNK_BYTES: usize = 64 << 10;
const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_TRAILER: &[u8] = b"\xff\xff";

/// What was loaded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub accounts: u32,
    pub history: u64,
    skew: u64,
}

impl Case {
    /// The table that says what was loaded.
    fn mark(self) -> &'static str {
        match self {
            Self::Ledgers => "bench_ledgers",
            Self::ManyLedgers => "bench_many_ledgers",
            _ => "bench_ledger",
        }
    }

    /// Cases with the same one make up the same history.
    fn skew(self) -> u64 {
        match self {
            Self::Even => 0,
            Self::Customers | Self::Banks => 1,
            Self::Ledgers => 2,
            Self::Tenants => 3,
            Self::ManyLedgers => 4,
        }
    }
}

impl Mark {
    /// Whether the accounts and the history are what `case` would have made up.
    pub fn is_of(&self, case: Case) -> bool {
        let is_divisible = Workload::new(case, self.accounts).accounts == self.accounts;
        is_divisible && (self.history == 0 || self.skew == case.skew())
    }
}

/// `None` if the bench has made no ledger here; `Some(None)` if it did not finish loading it.
pub(crate) async fn read_mark(
    connection: &mut Connection,
    case: Case,
) -> Result<Option<Option<Mark>>> {
    let mut mark = None;
    let sql = format!("SELECT accounts, history, skewed FROM {}", case.mark());
    let outcome = connection.run(&sql, |row| {
        let numbers = row.columns().filter_map(|text| str::from_utf8(text).ok()?.parse().ok());
        if let [accounts, history, skew] = numbers.collect::<Vec<u64>>()[..] {
            mark = Some(Mark { accounts: accounts as u32, history, skew });
        }
    });
    match outcome.await {
        Err(failure) if failure.code() == Some(UNDEFINED_TABLE) => Ok(None),
        outcome => Ok(outcome.map(|()| Some(mark))?),
    }
}

/// Those that exist, and whether each has the label.
async fn find_tables(connection: &mut Connection, names: &str) -> Result<BTreeMap<String, bool>> {
    let sql = format!(
        "SELECT relname::text, coalesce(obj_description(oid, 'pg_class'), '') FROM pg_class \
         WHERE relname IN ({names}) AND relkind = 'r' AND pg_table_is_visible(oid)"
    );
    let mut found = BTreeMap::new();
    let outcome = connection.run(&sql, |row| {
        if let [name, comment] = Vec::from_iter(row.columns())[..] {
            found.insert(String::from_utf8_lossy(name).into_owned(), comment == LABEL.as_bytes());
        }
    });
    outcome.await.context("cannot list the tables")?;
    Ok(found)
}

impl Bench {
    pub(crate) async fn load(&self) -> Result<()> {
        if !self.options.share.is_first() {
            self.wait_for_start().await;
            return self.copy_ledger().await;
        }
        let (workload, history) = (self.workload, self.history);
        let (case, ledgers) = (self.options.case, workload.ledgers());
        let for_all = |sql| String::from_iter(ledgers.iter().map(|ledger| ledger.rename(sql)));
        let mark = case.mark();
        let schema = match &self.options.ledger {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?,
            None if self.options.dated => for_all(SCHEMA) + &for_all(RETENTION),
            None => for_all(SCHEMA),
        };
        let mut first = self.connect(0).await?;
        let names = ledgers.iter().flat_map(|ledger| TABLES.map(|it| format!("'{it}{ledger}'")));
        let names = Vec::from_iter(names).join(", ");
        if read_mark(&mut first, case).await?.is_some() {
            let extras = match ledgers.len() {
                1 => format!(
                    "DROP PROCEDURE IF EXISTS open_accounts; DROP SCHEMA IF EXISTS {OWN_SCHEMA} CASCADE;"
                ),
                _ => String::new(),
            };
            let found = find_tables(&mut first, &names).await?;
            if let Some((name, _)) = found.iter().find(|(_, is_labelled)| !**is_labelled) {
                bail!("the table {name} exists, {NOT_ITS_OWN}");
            }
            // Without its tables, nothing says that the procedures are still the bench's.
            let own = if found.is_empty() { String::new() } else { extras + &for_all(DROP) };
            let sql = format!("{own} DROP TABLE {mark}");
            first.run(&sql, |_| ()).await.context("cannot drop the last bench's ledger")?;
        }
        let others = find_tables(&mut first, &names).await?;
        let columns = "accounts bigint, history bigint, skewed int";
        match first.run(&format!("CREATE TABLE {mark} ({columns});{schema}"), |_| ()).await {
            Err(failure) if failure.code().is_some_and(|it| DUPLICATES.contains(&it)) => {
                bail!("{failure}, {NOT_ITS_OWN}")
            }
            outcome => outcome.context("cannot create the schema")?,
        }
        let made = find_tables(&mut first, &names).await?.into_keys();
        let made = made.filter(|name| !others.contains_key(name));
        let labels =
            String::from_iter(made.map(|it| format!("COMMENT ON TABLE {it} IS '{LABEL}';")));
        first.run(&labels, |_| ()).await.context("cannot label the tables")?;

        if self.options.ledger.is_some() {
            let open = format!("CALL open_accounts({})", workload.accounts);
            first.run(&open, |_| ()).await.context("cannot open the accounts")?;
        } else {
            if self.options.share != Share::ALL {
                self.wait_for_start().await;
            }
            self.copy_ledger().await?;
        }

        let (accounts, skew) = (workload.accounts, case.skew());
        let mark = format!("INSERT INTO {mark} VALUES ({accounts}, {history}, {skew})");
        // The instance of the first connection may have failed meanwhile.
        let mut first = self.connect(0).await?;
        first.run(&mark, |_| ()).await?;
        // PostgreSQL would otherwise do these during the run. A server may refuse either.
        let vacuums = ledgers.iter().map(|ledger| format!("VACUUM ANALYZE accounts{ledger}"));
        for chore in Vec::from_iter(vacuums.chain(["CHECKPOINT".into()])) {
            drop(first.run(&chore, |_| ()).await);
        }
        Ok(())
    }

    /// This machine's share of the history, and of the accounts if there are very many.
    async fn copy_ledger(&self) -> Result<()> {
        let (rows, is_alone) = (Arc::default(), self.options.share == Share::ALL);
        let total = u64::from(self.workload.accounts) + 3 * self.history;
        let copying = async {
            self.load_history(&rows).await?;
            let (share, end) = (self.options.share, u64::from(self.workload.accounts) + 1);
            let firsts = (1..end).step_by(ACCOUNTS_AT_ONCE as usize);
            for first in firsts.skip(share.number as usize).step_by(share.count as usize) {
                let ids = first..end.min(first + ACCOUNTS_AT_ONCE);
                let sums = self.sum_up(ids.clone(), (self.history, self.history)).await?;
                copy_accounts(&mut Loader::new(self, share.number as usize, &rows), ids, &sums)
                    .await?;
            }
            Ok(())
        };
        self.with_progress("loading", &rows, is_alone.then_some(total), copying).await
    }
}

async fn copy_accounts(loader: &mut Loader<'_>, ids: Range<u64>, sums: &Sums) -> Result<()> {
    let workload = loader.bench.workload;
    let ledgers = workload.ledgers();
    let each = u64::from(workload.accounts) / ledgers.len() as u64;
    for (number, ledger) in (0..).zip(ledgers) {
        let write = |id: u64, (): &mut (), data: &mut Vec<u8>| {
            let sum = sums.of(id);
            put(data, Big, id as i64);
            put_bytes(data, format!("holder {id}").as_bytes());
            put(data, Big, OPENING_BALANCE + sum.gain);
            put(data, Big, sum.count);
        };
        let own = ids.start.max(1 + number * each)..ids.end.min(1 + (number + 1) * each);
        loader.copy((&format!("accounts{ledger}"), 4), own, &mut (), write).await?;
    }
    Ok(())
}

/// A connection that loads rows, and another in its place if its instance fails.
pub(crate) struct Loader<'a> {
    bench: &'a Bench,
    instance: usize,
    connection: Option<Connection>,
    rows: &'a AtomicU64,
}

impl<'a> Loader<'a> {
    pub fn new(bench: &'a Bench, instance: usize, rows: &'a AtomicU64) -> Self {
        Self { bench, instance, connection: None, rows }
    }

    /// Copies a row for each item, exactly once. `write` puts so many columns, and keeps its `state` from one row to the next.
    pub async fn copy<T, S: Copy>(
        &mut self,
        target @ (table, _): (&str, usize),
        items: impl Iterator<Item = T> + Clone,
        state: &mut S,
        write: impl Fn(T, &mut S, &mut Vec<u8>),
    ) -> Result<()> {
        let (first, mut may_have_landed) = (*state, false);
        for attempt in 1.. {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.bench.connect(self.instance).await?,
            };
            let mut sent = 0;
            *state = first;
            let write = |item, data: &mut Vec<u8>| {
                sent += 1;
                write(item, state, data);
            };
            let Err(failure) = copy(&mut connection, target, items.clone(), self.rows, write).await
            else {
                self.connection = Some(connection);
                break;
            };
            let reason = failure.to_string();
            match failure.into() {
                // No other `COPY` has any of these keys, and one is all or nothing.
                Answer::DuplicateKey if may_have_landed => break,
                answer @ (Answer::Conflict | Answer::Unavailable | Answer::Unknown)
                    if attempt < ATTEMPTS =>
                {
                    may_have_landed |= matches!(answer, Answer::Unknown);
                }
                _ => bail!("cannot load {table}: {reason}"),
            }
            self.bench.options.say(format_args!("loading some rows again, after: {reason}"));
            self.rows.fetch_sub(sent, Relaxed);
            self.instance += 1;
            self.bench.runtime.sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    }
}

async fn copy<T>(
    connection: &mut Connection,
    (table, columns): (&str, usize),
    items: impl Iterator<Item = T>,
    rows: &AtomicU64,
    mut write: impl FnMut(T, &mut Vec<u8>),
) -> Result<(), Failure> {
    let mut items = items.peekable();
    if items.peek().is_none() {
        return Ok(());
    }
    let (mut header, mut trailer) = (COPY_HEADER, COPY_TRAILER);
    let fill = |data: &mut Vec<u8>| {
        data.extend(std::mem::take(&mut header));
        let mut count = 0;
        while data.len() < CHUNK_BYTES
            && let Some(item) = items.next()
        {
            data.extend((columns as i16).to_be_bytes());
            write(item, data);
            count += 1;
        }
        if count == 0 {
            data.extend(std::mem::take(&mut trailer));
        }
        rows.fetch_add(count, Relaxed);
    };
    connection.copy_in(table, fill).await
}

#[inline]
pub(crate) fn put(data: &mut Vec<u8>, kind: Integer, number: i64) {
    match kind {
        Int => put_bytes(data, &(number as i32).to_be_bytes()),
        Big => put_bytes(data, &number.to_be_bytes()),
    }
}

#[inline]
fn put_bytes(data: &mut Vec<u8>, column: &[u8]) {
    data.extend((column.len() as i32).to_be_bytes());
    data.extend_from_slice(column);
}
