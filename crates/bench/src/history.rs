//! Loads past transfers in order of key, through many connections at once.
//!
//! Rows that come in order are written once, into full pages. But the history is made up in no
//! order, and may be far larger than memory. So each row is stood for by eight bytes, and a table is
//! sorted a range of keys at a time, and cut into slices. Each connection takes a whole slice, which
//! keeps it away from the others' pages, and sends it in ordinary transactions.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use anyhow::{Result, ensure};
use futures::future::try_join_all;

use crate::Bench;
use crate::client::Connection;
use crate::load::{copy, put};
use crate::workload::{BANKS, OPENING_BALANCE, SEQUENCE_BITS, Serial, Transfer, Workload};

/// The rows that are sorted at a time: 2 GiB.
const PASS_ROWS: u64 = 1 << 28;
const SLICE_ROWS: usize = 1 << 19;
const TRANSACTION_ROWS: usize = 8192;
const CONNECTIONS_PER_INSTANCE: usize = 6;
const RANK_BITS: u32 = u64::BITS - SEQUENCE_BITS;
/// How many leading bits of a reference, which has 62, go into a rank after the bank's.
const REFERENCE_RANK_BITS: u32 = RANK_BITS - BANKS.ilog2() - 1;

#[derive(Clone, Copy, PartialEq)]
enum Table {
    Transfers,
    Entries,
}

/// Stands for one row: its rank, which is the start of its key, and then its transfer's sequence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Item(u64);

impl Item {
    fn new(rank: u64, sequence: u64) -> Self {
        Self(rank << SEQUENCE_BITS | sequence)
    }

    fn rank(self) -> u64 {
        self.0 >> SEQUENCE_BITS
    }

    fn transfer(self, workload: Workload) -> Transfer {
        workload.transfer(Serial::of_history(self.0 & ((1 << SEQUENCE_BITS) - 1)))
    }

    /// For an entry, whose rank is its account.
    fn gain(self, transfer: Transfer) -> i64 {
        if transfer.payer as u64 == self.rank() { -transfer.amount } else { transfer.amount }
    }
}

/// What some entries of one account add up to.
#[derive(Clone, Copy, Default)]
struct Sum {
    gain: i64,
    count: i64,
}

/// The rows of one table in a range of ranks.
struct Pass {
    table: Table,
    /// Each is in order, and is an even sample of the whole.
    runs: Vec<Vec<Item>>,
    /// Where each slice begins, and where the last ends.
    cuts: Vec<Item>,
}

/// What the connections of one load share.
struct Books {
    /// Each account's gain, and its count of entries.
    accounts: Vec<(AtomicI64, AtomicI64)>,
    rows: Arc<AtomicU64>,
}

impl Table {
    fn rank_count(self, workload: Workload) -> u64 {
        match self {
            Self::Transfers => (BANKS as u64) << REFERENCE_RANK_BITS,
            Self::Entries => u64::from(workload.accounts) + 1,
        }
    }

    fn rows_per_transfer(self) -> usize {
        if self == Self::Entries { 2 } else { 1 }
    }

    fn ranks(self, transfer: Transfer) -> impl Iterator<Item = u64> {
        let Transfer { bank, reference, payer, payee, .. } = transfer;
        let ranks = match self {
            Self::Transfers => {
                [bank << REFERENCE_RANK_BITS | reference >> (62 - REFERENCE_RANK_BITS), 0]
            }
            Self::Entries => [payer, payee],
        };
        ranks.into_iter().take(self.rows_per_transfer()).map(|rank| rank as u64)
    }
}

impl Bench {
    /// Returns each account's balance and number of entries.
    pub(crate) async fn load_history(&self, rows: &Arc<AtomicU64>) -> Result<Vec<(i64, i64)>> {
        let (workload, history) = (self.workload, self.history);
        ensure!(history == 0 || workload.accounts >> RANK_BITS == 0, "too many accounts");
        let accounts = (0..workload.accounts).map(|_| Default::default()).collect();
        let books = Arc::new(Books { accounts, rows: rows.clone() });
        for table in [Table::Transfers, Table::Entries] {
            let passes = (history * table.rows_per_transfer() as u64).div_ceil(PASS_ROWS);
            let edge = |pass| table.rank_count(workload) * pass / passes;
            for pass in 0..passes {
                let pass = self.sort(table, edge(pass)..edge(pass + 1)).await?;
                self.send(Arc::new(pass), &books).await?;
            }
        }
        let closing = |(gain, count): &(AtomicI64, AtomicI64)| {
            (OPENING_BALANCE + gain.load(Relaxed), count.load(Relaxed))
        };
        Ok(books.accounts.iter().map(closing).collect())
    }

    async fn sort(&self, table: Table, ranks: Range<u64>) -> Result<Pass> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let sort_run = |first: usize| {
            let ranks = ranks.clone();
            self.on_thread(move |bench| async move {
                let mut run = Vec::new();
                for sequence in (first as u64..bench.history).step_by(threads) {
                    let transfer = bench.workload.transfer(Serial::of_history(sequence));
                    let wanted = table.ranks(transfer).filter(|rank| ranks.contains(rank));
                    run.extend(wanted.map(|rank| Item::new(rank, sequence)));
                }
                run.sort_unstable();
                Ok(run)
            })
        };
        let runs = try_join_all((0..threads).map(sort_run)).await?;
        let inner = runs[0].iter().step_by(SLICE_ROWS.div_ceil(threads)).skip(1).copied();
        let cuts = [Item(0)].into_iter().chain(inner).chain([Item(u64::MAX)]).collect();
        Ok(Pass { table, runs, cuts })
    }

    async fn send(&self, pass: Arc<Pass>, books: &Arc<Books>) -> Result<()> {
        let (openings, next) =
            (Arc::new(self.openings(&pass).await?), Arc::new(AtomicUsize::new(0)));
        let connections = CONNECTIONS_PER_INSTANCE * self.dialer.target.hosts.len();
        let send_slices = |number| {
            let (pass, books, openings, next) =
                (pass.clone(), books.clone(), openings.clone(), next.clone());
            self.on_thread(move |bench| async move {
                let mut connection = bench.connect(number).await?;
                loop {
                    let slice = next.fetch_add(1, Relaxed);
                    let Some(&opening) = openings.get(slice) else { return Ok(()) };
                    let (items, to) = (pass.slice(slice), (&mut connection, &*books));
                    match pass.table {
                        Table::Transfers => send_transfers(to, bench.workload, &items).await?,
                        Table::Entries => send_entries(to, bench.workload, &items, opening).await?,
                    }
                }
            })
        };
        try_join_all((0..connections.min(openings.len())).map(send_slices)).await.map(drop)
    }

    /// For each slice, the entries that its first account has in the slices before. A busy account
    /// fills many.
    async fn openings(&self, pass: &Arc<Pass>) -> Result<Vec<Sum>> {
        let (count, threads) = (pass.cuts.len() - 1, pass.runs.len());
        let mut openings = vec![Sum::default(); count];
        if pass.table == Table::Transfers {
            return Ok(openings);
        }
        let sum_run = |run: usize| {
            let pass = pass.clone();
            self.on_thread(move |bench| async move { Ok(pass.openings_in(run, bench.workload)) })
        };
        for sums in try_join_all((0..threads).map(sum_run)).await? {
            for (opening, sum) in openings.iter_mut().zip(sums) {
                *opening = Sum { gain: opening.gain + sum.gain, count: opening.count + sum.count };
            }
        }
        Ok(openings)
    }
}

impl Pass {
    fn between(run: &[Item], from: Item, to: Item) -> &[Item] {
        &run[run.partition_point(|&item| item < from)..run.partition_point(|&item| item < to)]
    }

    fn slice(&self, number: usize) -> Vec<Item> {
        let (from, to) = (self.cuts[number], self.cuts[number + 1]);
        let parts = self.runs.iter().flat_map(|run| Self::between(run, from, to));
        let mut items: Vec<Item> = parts.copied().collect();
        items.sort();
        items
    }

    fn openings_in(&self, run: usize, workload: Workload) -> Vec<Sum> {
        let (mut sum, mut summed_to) = (Sum::default(), Item(0));
        let opening = |&cut: &Item| {
            if cut.rank() != summed_to.rank() {
                (sum, summed_to) = (Sum::default(), Item::new(cut.rank(), 0));
            }
            for item in Self::between(&self.runs[run], std::mem::replace(&mut summed_to, cut), cut)
            {
                sum = Sum {
                    gain: sum.gain + item.gain(item.transfer(workload)),
                    count: sum.count + 1,
                };
            }
            sum
        };
        self.cuts[..self.cuts.len() - 1].iter().map(opening).collect()
    }
}

async fn send_transfers(
    (connection, books): (&mut Connection, &Books),
    workload: Workload,
    items: &[Item],
) -> Result<()> {
    for items in items.chunks(TRANSACTION_ROWS) {
        let mut rows: Vec<_> = items.iter().map(|item| item.transfer(workload).columns()).collect();
        rows.sort_unstable();
        let table = "transfers (bank, reference, payer, payee, amount)";
        copy(connection, table, rows.iter(), &books.rows, |row, text| put(text, row)).await?;
    }
    Ok(())
}

async fn send_entries(
    (connection, books): (&mut Connection, &Books),
    workload: Workload,
    items: &[Item],
    opening: Sum,
) -> Result<()> {
    let (mut account, mut sum) = (items.first().map_or(0, |item| item.rank()), opening);
    for items in items.chunks(TRANSACTION_ROWS) {
        let write = |item: &Item, text: &mut Vec<u8>| {
            if item.rank() != account {
                (account, sum) = (item.rank(), Sum::default());
            }
            let transfer = item.transfer(workload);
            let (Transfer { bank, reference, .. }, gain) = (transfer, item.gain(transfer));
            sum = Sum { gain: sum.gain + gain, count: sum.count + 1 };
            let balance = OPENING_BALANCE + sum.gain;
            put(text, &[account as i64, sum.count, bank, reference, gain, balance]);
            let (total_gain, total_count) = &books.accounts[account as usize - 1];
            total_gain.fetch_add(gain, Relaxed);
            total_count.fetch_add(1, Relaxed);
        };
        copy(connection, "entries", items.iter(), &books.rows, write).await?;
    }
    Ok(())
}
