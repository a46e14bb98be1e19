//! Loads past transfers in order of key, through every instance at once.
//!
//! Rows that come in order are written once, into full pages. But the history is made up in no
//! order, and may be far larger than memory. So each row is stood for by eight bytes, and a table is
//! sorted a range of keys at a time, and cut into slices. Each connection takes a whole slice, and
//! sends it as one `COPY`, which is large enough to be written straight into runs.
//!
//! The history comes in *ages*, each an eighth as long as the one before and each over all keys. So a
//! server that keeps recent rows apart from old ones ends up much as real traffic would leave it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64, AtomicUsize};

use anyhow::{Result, ensure};
use futures::future::{try_join, try_join_all};

use crate::Bench;
use crate::calendar::booked_at;
use crate::client::Integer::{self, Big, Int};
use crate::ledger::Ledger;
use crate::load::{copy, put};
use crate::workload::{
    BANKS, HISTORY_PERIOD, OPENING_BALANCE, SEQUENCE_BITS, Serial, Transfer, Workload,
};

/// The rows that are sorted at a time: 2 GiB.
const PASS_ROWS: u64 = 1 << 28;
/// The last age is not divided further.
const YOUNGEST_TRANSFERS: u64 = 1 << 21;
/// A pass has a slice for each connection, within these sizes. Their commits take turns.
const SLICE_ROWS: Range<usize> = 1 << 19..1 << 23;
/// Of one machine, and of all together.
const CONNECTIONS_PER_HOST: usize = 3;
const ALL_CONNECTIONS_PER_HOST: usize = 8;
/// Loads into a table that is still small take turns. So these rows go first, by themselves.
const FIRST_SLICE_ROWS: usize = 1 << 14;
/// Each has a sum for every account.
const SUMMING_THREADS: usize = 8;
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

    fn sequence(self) -> u64 {
        self.0 & ((1 << SEQUENCE_BITS) - 1)
    }

    fn transfer(self, workload: Workload) -> Transfer {
        workload.transfer(Serial::of_history(self.sequence()))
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
    /// Whether the table may still be empty.
    is_first: bool,
}

/// What the connections of one load share.
struct Books {
    /// Each account's gain, and its count of entries.
    accounts: Vec<(AtomicI64, AtomicI64)>,
    /// The same for the ages before this one.
    earlier: Vec<Sum>,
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

    /// Adds the rows among `ranks` of the first of these `sequences`, and of those that repeat it.
    fn find(
        self,
        workload: Workload,
        sequences: Range<u64>,
        ranks: &Range<u64>,
        items: &mut Vec<Item>,
    ) {
        let original = workload.transfer(Serial::of_history(sequences.start));
        let varying = if self == Self::Transfers { REFERENCE_RANK_BITS } else { 0 };
        let near = ranks.start >> varying..=ranks.end >> varying;
        if !self.ranks(original).any(|rank| near.contains(&(rank >> varying))) {
            return;
        }
        for sequence in sequences.step_by(HISTORY_PERIOD as usize) {
            let reference = Serial::of_history(sequence).reference();
            let all = self.ranks(Transfer { reference, ..original });
            items.extend(all.filter(|it| ranks.contains(it)).map(|it| Item::new(it, sequence)));
        }
    }

    fn columns(self) -> (&'static str, &'static str, &'static [Integer]) {
        match self {
            Self::Transfers => {
                ("transfers", "bank, reference, payer, payee, amount", &[Int, Big, Big, Big, Big])
            }
            Self::Entries => (
                "entries",
                "account, number, bank, reference, amount, balance",
                &[Big, Big, Int, Big, Big, Big],
            ),
        }
    }

    fn ledger_of(self, item: Item, workload: Workload) -> Ledger {
        match self {
            Self::Transfers => workload.ledger_of_bank((item.rank() >> REFERENCE_RANK_BITS) as i64),
            Self::Entries => workload.ledger_of_account(item.rank() as i64),
        }
    }
}

impl Bench {
    /// Returns the balance and the number of entries of each account in this machine's share.
    pub(crate) async fn load_history(&self, rows: &Arc<AtomicU64>) -> Result<Vec<(i64, i64)>> {
        let (workload, history) = (self.workload, self.history);
        ensure!(history == 0 || workload.accounts >> RANK_BITS == 0, "too many accounts");
        let (mut sums, mut start) = (vec![Sum::default(); workload.accounts as usize], 0);
        while start < history {
            let left = history - start;
            let end = if left > YOUNGEST_TRANSFERS { history - left / 8 } else { history };
            let accounts = sums.iter().map(|sum| (sum.gain.into(), sum.count.into())).collect();
            let books = Arc::new(Books { accounts, earlier: sums, rows: rows.clone() });
            self.load_age(start..end, &books).await?;
            let total = |(gain, count): &(AtomicI64, AtomicI64)| Sum {
                gain: gain.load(Relaxed),
                count: count.load(Relaxed),
            };
            (sums, start) = (books.accounts.iter().map(total).collect(), end);
        }
        Ok(sums.iter().map(|sum| (OPENING_BALANCE + sum.gain, sum.count)).collect())
    }

    /// The same for all accounts, without loading anything.
    pub(crate) async fn sum_history(&self) -> Result<Vec<(i64, i64)>> {
        let sum_some = |first| {
            self.on_thread(move |bench| async move {
                let mut sums = vec![(0, 0); bench.workload.accounts as usize];
                for sequence in (first..bench.history.min(HISTORY_PERIOD)).step_by(SUMMING_THREADS)
                {
                    let times = (bench.history - sequence).div_ceil(HISTORY_PERIOD) as i64;
                    let transfer = bench.workload.transfer(Serial::of_history(sequence));
                    for (account, gain) in transfer.postings() {
                        let sum = &mut sums[account as usize - 1];
                        *sum = (sum.0 + gain * times, sum.1 + times);
                    }
                }
                Ok(sums)
            })
        };
        let mut totals = vec![(OPENING_BALANCE, 0); self.workload.accounts as usize];
        for sums in try_join_all((0..SUMMING_THREADS as u64).map(sum_some)).await? {
            for (total, (gain, count)) in totals.iter_mut().zip(sums) {
                *total = (total.0 + gain, total.1 + count);
            }
        }
        Ok(totals)
    }

    /// One pass is sorted while the one before is sent.
    async fn load_age(&self, age: Range<u64>, books: &Arc<Books>) -> Result<()> {
        let mut sorted = None;
        for table in [Table::Transfers, Table::Entries] {
            let rows = (age.end - age.start) * table.rows_per_transfer() as u64;
            let share = self.options.share;
            for pass in share.divided(rows.div_ceil(PASS_ROWS * share.count as u64) as i64) {
                let ranks = pass.of(0..table.rank_count(self.workload) as i64);
                let sorting = self.sort(table, ranks.start as u64..ranks.end as u64, age.clone());
                sorted = Some(try_join(sorting, self.send(sorted, books)).await?.0);
            }
        }
        self.send(sorted, books).await
    }

    async fn sort(&self, table: Table, ranks: Range<u64>, age: Range<u64>) -> Result<Pass> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let sort_run = |first: usize| {
            let (ranks, age) = (ranks.clone(), age.clone());
            self.on_thread(move |bench| async move {
                let mut run = Vec::new();
                let end = age.end.min(age.start + HISTORY_PERIOD);
                for sequence in (age.start + first as u64..end).step_by(threads) {
                    table.find(bench.workload, sequence..age.end, &ranks, &mut run);
                }
                run.sort_unstable();
                Ok(run)
            })
        };
        let runs = try_join_all((0..threads).map(sort_run)).await?;
        let rows = runs[0].len() * threads / self.loading_connections();
        let step = rows.clamp(SLICE_ROWS.start, SLICE_ROWS.end).div_ceil(threads);
        let first = if age.start == 0 { FIRST_SLICE_ROWS.div_ceil(threads) } else { step };
        let starts = runs[0].iter().copied().skip(first).step_by(step);
        // Transfers of one rank are in no order of key, and slices that overlap have to be merged.
        let starts =
            starts.map(|it| if table == Table::Entries { it } else { Item::new(it.rank(), 0) });
        let cuts = [Item(0)].into_iter().chain(starts).chain([Item(u64::MAX)]).collect();
        Ok(Pass { table, runs, cuts, is_first: age.start == 0 })
    }

    fn loading_connections(&self) -> usize {
        let hosts = self.dialer.target.hosts.len();
        let share = (hosts * ALL_CONNECTIONS_PER_HOST).div_ceil(self.options.share.count as usize);
        share.min(hosts * CONNECTIONS_PER_HOST)
    }

    async fn send(&self, pass: Option<Pass>, books: &Arc<Books>) -> Result<()> {
        let Some(pass) = pass.map(Arc::new) else { return Ok(()) };
        let openings = Arc::new(self.openings(&pass).await?);
        let send_some = |instance, next: &Arc<AtomicUsize>, count: usize| {
            let (pass, books, openings, next) =
                (pass.clone(), books.clone(), openings.clone(), next.clone());
            self.on_thread(move |bench| async move {
                let take = move || Some(next.fetch_add(1, Relaxed)).filter(|&slice| slice < count);
                let slices = std::iter::from_fn(take);
                bench.send_slices(instance, &pass, slices, &openings, &books).await
            })
        };
        let (alone, count) = (usize::from(pass.is_first), openings.len());
        send_some(0, &Arc::default(), alone).await?;
        let (next, connections) = (Arc::new(alone.into()), self.loading_connections().min(count));
        let first = self.options.share.number as usize * connections;
        try_join_all((0..connections).map(|it| send_some(first + it, &next, count))).await.map(drop)
    }

    async fn send_slices(
        &self,
        instance: usize,
        pass: &Pass,
        slices: impl Iterator<Item = usize>,
        openings: &[Sum],
        books: &Books,
    ) -> Result<()> {
        let ((table, names, kinds), workload) = (pass.table.columns(), self.workload);
        let time = if self.options.dated { ", booked_at" } else { "" };
        let columns = kinds.len() + usize::from(self.options.dated);
        let mut connection = self.connect(instance).await?;
        for slice in slices {
            let mut account = (pass.cuts[slice].rank(), openings[slice]);
            let mut write = |item: Item, data: &mut Vec<u8>| {
                let row: &[i64] = match pass.table {
                    Table::Transfers => &item.transfer(workload).columns(),
                    Table::Entries => &books.enter(item, workload, &mut account),
                };
                kinds.iter().zip(row).for_each(|(&kind, &number)| put(data, kind, number));
                if self.options.dated {
                    put(data, Big, booked_at(item.sequence(), self.history));
                }
            };
            let items = pass.slice(slice);
            let mut rest = &items[..];
            while let Some(&first) = rest.first() {
                let ledger = pass.table.ledger_of(first, workload);
                let count =
                    rest.partition_point(|&it| pass.table.ledger_of(it, workload) == ledger);
                let (target, rows) =
                    (format!("{table}{ledger} ({names}{time})"), rest[..count].iter().copied());
                copy(&mut connection, (&target, columns), rows, &books.rows, &mut write).await?;
                rest = &rest[count..];
            }
        }
        Ok(())
    }

    /// For each slice, the entries that its first account has in the slices before. A hot account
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
        if self.table == Table::Transfers {
            for ties in items.chunk_by_mut(|a, b| a.rank() == b.rank()) {
                ties.sort_unstable_by_key(|it| Serial::of_history(it.sequence()).reference());
            }
        }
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

impl Books {
    /// Makes an entry's row, given the account of the entry before it and the sum up to there.
    fn enter(&self, item: Item, workload: Workload, (account, sum): &mut (u64, Sum)) -> [i64; 6] {
        if item.rank() != *account {
            (*account, *sum) = (item.rank(), Sum::default());
        }
        let transfer = item.transfer(workload);
        let (Transfer { bank, reference, .. }, gain) = (transfer, item.gain(transfer));
        *sum = Sum { gain: sum.gain + gain, count: sum.count + 1 };
        let (total_gain, total_count) = &self.accounts[*account as usize - 1];
        total_gain.fetch_add(gain, Relaxed);
        total_count.fetch_add(1, Relaxed);
        let earlier = self.earlier[*account as usize - 1];
        let balance = OPENING_BALANCE + earlier.gain + sum.gain;
        [*account as i64, earlier.count + sum.count, bank, reference, gain, balance]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Case;
    use crate::share::Share;

    #[test]
    fn one_period_gives_every_share_all_its_rows_of_a_longer_history() {
        let (workload, age) = (Workload::new(Case::Banks, 1000), 77..HISTORY_PERIOD * 5 / 2);
        for table in [Table::Transfers, Table::Entries] {
            let (mut all, mut found) = (Vec::new(), Vec::new());
            for sequence in age.clone() {
                let ranks = table.ranks(workload.transfer(Serial::of_history(sequence)));
                all.extend(ranks.map(|rank| Item::new(rank, sequence)));
            }
            for share in Share::ALL.divided(7) {
                let ranks = share.of(0..table.rank_count(workload) as i64);
                let ranks = ranks.start as u64..ranks.end as u64;
                for first in age.start..age.start + HISTORY_PERIOD {
                    table.find(workload, first..age.end, &ranks, &mut found);
                }
            }
            [&mut all, &mut found].into_iter().for_each(|it| it.sort_unstable());
            assert!(all == found);
        }
    }
}
