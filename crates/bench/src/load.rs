//! Makes the ledger, with any amount of history.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail};

use crate::client::Connection;
use crate::share::Share;
use crate::{Bench, Case};

const SCHEMA: &str = include_str!("../../../workload/schema.sql");

/// The table that marks a ledger as the bench's own. Real ledgers have tables named like the
/// workload's, so nothing is dropped without it.
const MARK: &str = "CREATE TABLE bench_ledger (accounts bigint, history bigint, skewed int);";

const DROP: &str = "DROP PROCEDURE IF EXISTS settle; DROP PROCEDURE IF EXISTS post; \
    DROP PROCEDURE IF EXISTS open_accounts; \
    DROP TABLE IF EXISTS entries; DROP TABLE IF EXISTS transfers; DROP TABLE IF EXISTS accounts; \
    DROP TABLE bench_ledger;";

const UNDEFINED_TABLE: &str = "42P01";
const DUPLICATE_TABLE: &str = "42P07";
const CHUNK_BYTES: usize = 64 << 10;

/// What was loaded.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub accounts: u32,
    pub history: u64,
    is_skewed: bool,
}

impl Mark {
    /// Whether the history is what `case` would have made up.
    pub fn is_of(&self, case: Case) -> bool {
        self.history == 0 || self.is_skewed == (case != Case::Even)
    }
}

/// `None` if the bench has made no ledger here; `Some(None)` if it did not finish loading it.
pub(crate) async fn read_mark(connection: &mut Connection) -> Result<Option<Option<Mark>>> {
    let mut mark = None;
    let outcome = connection.run("SELECT accounts, history, skewed FROM bench_ledger", |row| {
        let numbers = row.columns().filter_map(|text| str::from_utf8(text).ok()?.parse().ok());
        if let [accounts, history, skewed] = numbers.collect::<Vec<u64>>()[..] {
            mark = Some(Mark { accounts: accounts as u32, history, is_skewed: skewed == 1 });
        }
    });
    match outcome.await {
        Err(failure) if failure.code() == Some(UNDEFINED_TABLE) => Ok(None),
        outcome => Ok(outcome.map(|()| Some(mark))?),
    }
}

impl Bench {
    pub(crate) async fn load(&self) -> Result<()> {
        if !self.options.share.is_first() {
            self.wait_for_start().await;
            return self.copy_ledger(None).await;
        }
        let (workload, history) = (self.workload, self.history);
        let schema = match &self.options.ledger {
            Some(path) => std::fs::read_to_string(path)
                .with_context(|| format!("cannot read {}", path.display()))?,
            None => SCHEMA.into(),
        };
        let mut first = self.connect(0).await?;
        if read_mark(&mut first).await?.is_some() {
            first.run(DROP, |_| ()).await.context("cannot drop the last bench's ledger")?;
        }
        match first.run(&format!("{MARK}{schema}"), |_| ()).await {
            Err(failure) if failure.code() == Some(DUPLICATE_TABLE) => bail!(
                "{failure}, and no bench made it. Drop it, or send transfers into it with \
                 --steps run,verify"
            ),
            outcome => outcome.context("cannot create the schema")?,
        }

        if self.options.ledger.is_some() {
            let open = format!("CALL open_accounts({})", workload.accounts);
            first.run(&open, |_| ()).await.context("cannot open the accounts")?;
        } else {
            if self.options.share != Share::ALL {
                self.wait_for_start().await;
            }
            self.copy_ledger(Some(&mut first)).await?;
        }

        let (accounts, skewed) = (workload.accounts, u8::from(self.options.case != Case::Even));
        let mark = format!("INSERT INTO bench_ledger VALUES ({accounts}, {history}, {skewed})");
        first.run(&mark, |_| ()).await?;
        // PostgreSQL would otherwise do these during the run. A server may refuse either.
        for chore in ["VACUUM ANALYZE accounts", "CHECKPOINT"] {
            drop(first.run(chore, |_| ()).await);
        }
        Ok(())
    }

    /// This machine's share of the history, and all the accounts if it has a connection for them.
    async fn copy_ledger(&self, for_accounts: Option<&mut Connection>) -> Result<()> {
        let (rows, is_alone) = (Arc::default(), self.options.share == Share::ALL);
        let total = u64::from(self.workload.accounts) + 3 * self.history;
        let copying = async {
            let sums = self.load_history(&rows).await?;
            let Some(connection) = for_accounts else { return Ok(()) };
            let sums = if is_alone { sums } else { self.sum_history().await? };
            copy_accounts(connection, &sums, &rows).await
        };
        self.with_progress("loading", &rows, is_alone.then_some(total), copying).await
    }
}

async fn copy_accounts(
    connection: &mut Connection,
    accounts: &[(i64, i64)],
    rows: &AtomicU64,
) -> Result<()> {
    copy(connection, "accounts", (1..).zip(accounts), rows, |(id, &(balance, entries)), text| {
        put(text, &[id]);
        text.extend(b"holder ");
        put(text, &[id, balance, entries]);
    })
    .await
}

/// Copies a row for each item. `write` ends every column with a tab, the last one too.
pub(crate) async fn copy<T>(
    connection: &mut Connection,
    table: &str,
    items: impl Iterator<Item = T>,
    rows: &AtomicU64,
    mut write: impl FnMut(T, &mut Vec<u8>),
) -> Result<()> {
    let mut items = items.peekable();
    if items.peek().is_none() {
        return Ok(());
    }
    let fill = |text: &mut Vec<u8>| {
        let mut count = 0;
        while text.len() < CHUNK_BYTES
            && let Some(item) = items.next()
        {
            write(item, text);
            text.pop();
            text.push(b'\n');
            count += 1;
        }
        rows.fetch_add(count, Relaxed);
    };
    connection.copy_in(table, fill).await.with_context(|| format!("cannot load {table}"))
}

pub(crate) fn put(text: &mut Vec<u8>, numbers: &[i64]) {
    for &number in numbers {
        text.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        text.push(b'\t');
    }
}
