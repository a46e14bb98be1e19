//! Loads past transfers in order of key, through every instance at once.
//!
//! Rows that come in order are written once, into full pages. But the history is made up in no
//! order, and may be far larger than memory. So each row is stood for by eight bytes, and a table is
//! sorted a range of keys at a time, and cut into slices. Each connection takes a whole slice, and
//! sends it as one `COPY`, which is large enough to be written straight into runs. Whichever connection is free takes the next
//! slice, also of the next pass, so a slow instance holds up no other. An age waits for the end of the one before, since a
//! `COPY` runs again if another with keys among its own commits first.
//!
//! Shares and passes have equally many rows, so they may begin and end within an account. Each works out by itself
//! what its accounts had before, and keeps nothing of any other.
//!
//! The history comes in *ages*, each an eighth as long as the one before and each over all keys. So a
//! server that keeps recent rows apart from old ones ends up much as real traffic would leave it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU64};

use anyhow::{Result, anyhow, ensure};
use futures::future::{try_join, try_join_all};
use tokio::sync::{Mutex, mpsc};

use crate::Bench;
use crate::calendar::booked_at;
use crate::client::Integer::{self, Big, Int};
use crate::ledger::Ledger;
use crate::load::{Loader, put};
use crate::sample::Sample;
use crate::share::Share;
use crate::workload::{
    BANKS, HISTORY_PERIOD, OPENING_BALANCE, SEQUENCE_BITS, Serial, Transfer, Workload,
};

/// The rows that are sorted at a time: 2 GiB, or up to 4 if that makes the slices larger.
const PASS_ROWS: Range<usize> = 1 << 28..1 << 29;
/// The last age is not divided further.
const YOUNGEST_TRANSFERS: u64 = 1 << 21;
/// A pass has a slice for each connection, within these sizes. Their commits take turns.
const SLICE_ROWS: Range<usize> = 1 << 19..1 << 25;
/// Between machines a commit's turn lasts as long as it takes one connection to send so many rows.
const ROWS_PER_COMMIT_TIME: usize = 1 << 17;
/// Of one machine, and of all together.
const CONNECTIONS_PER_HOST: usize = 3;
const ALL_CONNECTIONS_PER_HOST: usize = 8;
/// Loads into a table that is still small take turns. So these rows go first, by themselves.
const FIRST_SLICE_ROWS: usize = 1 << 14;
const PENDING_SUMS: usize = if cfg!(test) { 64 } else { 1 << 15 };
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

    const ALL: Range<Self> = Self(0)..Self(u64::MAX);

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

    /// Makes an entry's row, given the account of the entry before it and the sum up to there.
    fn enter(
        self,
        workload: Workload,
        earlier: &Sums,
        (account, sum): &mut (u64, Sum),
    ) -> [i64; 6] {
        if self.rank() != *account {
            (*account, *sum) = (self.rank(), Sum::default());
        }
        let transfer = self.transfer(workload);
        let (Transfer { bank, reference, .. }, gain) = (transfer, self.gain(transfer));
        *sum = Sum { gain: sum.gain + gain, count: sum.count + 1 };
        let earlier = earlier.of(*account);
        let balance = OPENING_BALANCE + earlier.gain + sum.gain;
        [*account as i64, earlier.count + sum.count, bank, reference, gain, balance]
    }
}

/// What some entries of one account add up to.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Sum {
    pub gain: i64,
    pub count: i64,
}

/// One for each account of a range, to which several threads add.
#[derive(Default)]
pub(crate) struct Sums {
    first_account: u64,
    sums: Vec<(AtomicI64, AtomicI64)>,
}

impl Sums {
    fn new(accounts: Range<u64>) -> Self {
        Self { first_account: accounts.start, sums: accounts.map(|_| Default::default()).collect() }
    }

    pub fn of(&self, account: u64) -> Sum {
        let (gain, count) = &self.sums[(account - self.first_account) as usize];
        Sum { gain: gain.load(Relaxed), count: count.load(Relaxed) }
    }

    /// Adds the transfers of `sequences`, which are in the first period, and those that repeat them, as far as they
    /// precede the `end` of each account.
    fn add(
        &self,
        workload: Workload,
        sequences: impl Iterator<Item = u64>,
        end: impl Fn(u64) -> u64,
    ) {
        // All threads would fight over the sums of the busy accounts.
        let mut pending = vec![(0, Sum::default()); PENDING_SUMS];
        let hand_in = |(place, sum): (usize, Sum)| {
            if sum.count > 0 {
                self.sums[place].0.fetch_add(sum.gain, Relaxed);
                self.sums[place].1.fetch_add(sum.count, Relaxed);
            }
        };
        for sequence in sequences {
            for (account, gain) in workload.transfer(Serial::of_history(sequence)).postings() {
                let place = (account as u64).wrapping_sub(self.first_account) as usize;
                if place >= self.sums.len() {
                    continue;
                }
                let own = &mut pending[place % PENDING_SUMS];
                if own.0 != place {
                    hand_in(std::mem::replace(own, (place, Sum::default())));
                }
                let times = end(account as u64).saturating_sub(sequence).div_ceil(HISTORY_PERIOD);
                own.1.gain += gain * (times % 2) as i64;
                own.1.count += times as i64;
            }
        }
        pending.into_iter().for_each(hand_in);
    }
}

/// The rows of one table in a range of items.
struct Pass {
    table: Table,
    /// Each is in order, and is an even sample of the whole.
    runs: Vec<Vec<Item>>,
    /// Where each slice begins, and where the last ends.
    cuts: Vec<Item>,
    /// Whether the table may still be empty.
    is_first: bool,
    /// What each of its accounts has in earlier ages and passes.
    earlier: Arc<Sums>,
}

/// What one connection is to send: a pass, the number of a slice, and what its first account has in the slices before.
type Order = (Arc<Pass>, usize, Sum, Pending);
/// An age has landed when the last clone is dropped.
type Pending = mpsc::Sender<()>;

impl Table {
    /// The `sample` is needed unless the share is all.
    fn items_of(self, share: Share, sample: Option<&Sample>) -> Range<Item> {
        let [start, end] = match (self, sample) {
            (Self::Transfers, _) => {
                let edges = share.edges(0..BANKS << REFERENCE_RANK_BITS);
                edges.map(|rank| Some(Item::new(rank? as u64, 0)))
            }
            (Self::Entries, None) => [None, None],
            (Self::Entries, Some(sample)) => {
                let item = |(account, sequence)| Item::new(account as u64, sequence);
                sample.sequences_of(share).map(|edge| edge.map(item))
            }
        };
        start.unwrap_or(Item::ALL.start)..end.unwrap_or(Item::ALL.end)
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

    /// Adds the `wanted` rows of the first of these `sequences`, and of those that repeat it.
    fn find(
        self,
        workload: Workload,
        sequences: Range<u64>,
        wanted: &Range<Item>,
        items: &mut Vec<Item>,
    ) {
        let original = workload.transfer(Serial::of_history(sequences.start));
        let varying = if self == Self::Transfers { REFERENCE_RANK_BITS } else { 0 };
        let near = wanted.start.rank() >> varying..=wanted.end.rank() >> varying;
        if !self.ranks(original).any(|rank| near.contains(&(rank >> varying))) {
            return;
        }
        for sequence in sequences.step_by(HISTORY_PERIOD as usize) {
            let reference = Serial::of_history(sequence).reference();
            let all = self.ranks(Transfer { reference, ..original });
            items.extend(all.map(|it| Item::new(it, sequence)).filter(|it| wanted.contains(it)));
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
    /// Loads this machine's share.
    pub(crate) async fn load_history(&self, rows: &Arc<AtomicU64>) -> Result<()> {
        let has_room = self.history == 0 || self.workload.accounts >> RANK_BITS == 0;
        ensure!(has_room, "too many accounts");
        let (orders, taken) = mpsc::channel(1);
        let (taken, connections) = (Arc::new(Mutex::new(taken)), self.loading_connections());
        let carry_out = |connection| {
            let instance = self.options.share.number as usize * connections + connection;
            let (taken, rows) = (taken.clone(), rows.clone());
            self.on_thread(move |bench| async move {
                let mut loader = Loader::new(&bench, instance, &rows);
                loop {
                    let Some(order) = taken.lock().await.recv().await else { return Ok(()) };
                    bench.send(&mut loader, order).await?;
                }
            })
        };
        let sending = try_join_all((0..connections).filter(|_| self.history > 0).map(carry_out));
        try_join(self.order_all(orders, rows), sending).await.map(drop)
    }

    /// What these `accounts` have before the transfer of sequence `end`, and the first of them before that of `first_end`.
    pub(crate) async fn sum_up(
        &self,
        accounts: Range<u64>,
        (first_end, end): (u64, u64),
    ) -> Result<Arc<Sums>> {
        let (sums, threads) = (Arc::new(Sums::new(accounts)), thread_count());
        let sum_some = |first: usize| {
            let sums = sums.clone();
            self.on_thread(move |bench| async move {
                let end_of = |account| if account == sums.first_account { first_end } else { end };
                let sequences = first as u64..first_end.max(end).min(HISTORY_PERIOD);
                sums.add(bench.workload, sequences.step_by(threads), end_of);
                Ok(())
            })
        };
        try_join_all((0..threads).map(sum_some)).await?;
        Ok(sums)
    }

    /// One pass is sorted while the one before is handed out.
    async fn order_all(&self, orders: mpsc::Sender<Order>, sent: &AtomicU64) -> Result<()> {
        let (history, share) = (self.history, self.options.share);
        let pass_rows = self.loading_connections() * SLICE_ROWS.end;
        let pass_rows = pass_rows.clamp(PASS_ROWS.start, PASS_ROWS.end) as u64;
        let mut age = 0..0;
        while age.end < history {
            let left = history - age.end;
            age = age.end..if left > YOUNGEST_TRANSFERS { history - left / 8 } else { history };
            let (mut sorted, (pending, mut landed)) = (None, mpsc::channel(1));
            for table in [Table::Transfers, Table::Entries] {
                let rows = (age.end - age.start) * table.rows_per_transfer() as u64;
                let passes = rows.div_ceil(pass_rows * share.count as u64) as i64;
                let is_divided = table == Table::Entries && passes * share.count > 1;
                let sample = is_divided.then(|| Sample::of(self.workload, age.clone()));
                for pass in share.divided(passes) {
                    let wanted = table.items_of(pass, sample.as_ref());
                    let sorting = self.sort(table, wanted, age.clone());
                    sorted = Some(
                        try_join(sorting, self.order(sorted, (&orders, &pending), sent)).await?.0,
                    );
                }
            }
            self.order(sorted, (&orders, &pending), sent).await?;
            drop(pending);
            landed.recv().await;
        }
        Ok(())
    }

    async fn sort(&self, table: Table, wanted: Range<Item>, age: Range<u64>) -> Result<Pass> {
        let threads = thread_count();
        let sort_run = |first: usize| {
            let (wanted, age) = (wanted.clone(), age.clone());
            self.on_thread(move |bench| async move {
                let mut run = Vec::new();
                let end = age.end.min(age.start + HISTORY_PERIOD);
                for sequence in (age.start + first as u64..end).step_by(threads) {
                    table.find(bench.workload, sequence..age.end, &wanted, &mut run);
                }
                run.sort_unstable();
                Ok(run)
            })
        };
        let runs = try_join_all((0..threads).map(sort_run)).await?;
        let step = self.slice_rows(runs[0].len() * threads).div_ceil(threads);
        let first = if age.start == 0 { FIRST_SLICE_ROWS.div_ceil(threads) } else { step };
        let starts = runs[0].iter().copied().skip(first).step_by(step);
        // Transfers of one rank are in no order of key, and slices that overlap have to be merged.
        let starts =
            starts.map(|it| if table == Table::Entries { it } else { Item::new(it.rank(), 0) });
        let cuts = [Item(0)].into_iter().chain(starts).chain([Item(u64::MAX)]).collect();
        let earlier = match table {
            Table::Transfers => Arc::default(),
            Table::Entries => {
                let last = wanted.end.rank().min(self.workload.accounts.into());
                let ends = (wanted.start.sequence().max(age.start), age.start);
                self.sum_up(wanted.start.rank()..last + 1, ends).await?
            }
        };
        Ok(Pass { table, runs, cuts, is_first: age.start == 0, earlier })
    }

    /// For a pass of so many `rows`. Where several machines load, more slices would spend longer in the queue of
    /// commits than they save in sending.
    fn slice_rows(&self, rows: usize) -> usize {
        let least = match self.options.share.count as usize {
            1 => 0,
            machines => (machines * rows * ROWS_PER_COMMIT_TIME).isqrt(),
        };
        (rows / self.loading_connections()).max(least).clamp(SLICE_ROWS.start, SLICE_ROWS.end)
    }

    fn loading_connections(&self) -> usize {
        let hosts = self.dialer.target.hosts.len();
        let share = (hosts * ALL_CONNECTIONS_PER_HOST).div_ceil(self.options.share.count as usize);
        share.min(hosts * CONNECTIONS_PER_HOST)
    }

    async fn order(
        &self,
        pass: Option<Pass>,
        (orders, pending): (&mpsc::Sender<Order>, &Pending),
        sent: &AtomicU64,
    ) -> Result<()> {
        let Some(pass) = pass.map(Arc::new) else { return Ok(()) };
        for (slice, opening) in self.openings(&pass).await?.into_iter().enumerate() {
            let order = (pass.clone(), slice, opening, pending.clone());
            if pass.is_first && slice == 0 {
                self.send(&mut Loader::new(self, 0, sent), order).await?;
            } else {
                orders.send(order).await.map_err(|_| anyhow!("no connection is left"))?;
            }
        }
        Ok(())
    }

    async fn send(
        &self,
        loader: &mut Loader<'_>,
        (pass, slice, opening, _pending): Order,
    ) -> Result<()> {
        let (items, mut account) = (pass.slice(slice), (pass.cuts[slice].rank(), opening));
        let (table, earlier, workload) = (pass.table, pass.earlier.clone(), self.workload);
        // A slow connection would keep gigabytes of it.
        drop(pass);
        let (name, names, kinds) = table.columns();
        let time = if self.options.dated { ", booked_at" } else { "" };
        let columns = kinds.len() + usize::from(self.options.dated);
        let write = |item: Item, account: &mut (u64, Sum), data: &mut Vec<u8>| {
            let row: &[i64] = match table {
                Table::Transfers => &item.transfer(workload).columns(),
                Table::Entries => &item.enter(workload, &earlier, account),
            };
            kinds.iter().zip(row).for_each(|(&kind, &number)| put(data, kind, number));
            if self.options.dated {
                put(data, Big, booked_at(item.sequence(), self.history));
            }
        };
        let mut rest = &items[..];
        while let Some(&first) = rest.first() {
            let ledger = table.ledger_of(first, workload);
            let count = rest.partition_point(|&it| table.ledger_of(it, workload) == ledger);
            let (target, rows) =
                (format!("{name}{ledger} ({names}{time})"), rest[..count].iter().copied());
            loader.copy((&target, columns), rows, &mut account, write).await?;
            rest = &rest[count..];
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

fn thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Case;

    #[test]
    fn sums_of_one_period_are_those_of_a_longer_history() {
        let workload = Workload::new(Case::Banks, 1000);
        let end = |account| HISTORY_PERIOD * 5 / 2 - account * 300;
        let (sums, mut expected) = (Sums::new(100..700), vec![Sum::default(); 1001]);
        sums.add(workload, 0..HISTORY_PERIOD, end);
        for sequence in 0..end(0) {
            let postings = workload.transfer(Serial::of_history(sequence)).postings();
            for (account, gain) in postings.into_iter().filter(|it| sequence < end(it.0 as u64)) {
                let sum = &mut expected[account as usize];
                *sum = Sum { gain: sum.gain + gain, count: sum.count + 1 };
            }
        }
        assert_eq!(Vec::from_iter((100..700).map(|account| sums.of(account))), expected[100..700]);
    }

    /// The busiest account has the entries of four shares.
    #[test]
    fn one_period_gives_every_share_its_equal_part_of_a_longer_history() {
        let (workload, age) = (Workload::new(Case::Banks, 1000), 77..HISTORY_PERIOD * 5 / 2);
        for table in [Table::Transfers, Table::Entries] {
            let (mut all, mut found) = (Vec::new(), Vec::new());
            for sequence in age.clone() {
                let ranks = table.ranks(workload.transfer(Serial::of_history(sequence)));
                all.extend(ranks.map(|rank| Item::new(rank, sequence)));
            }
            let sample = Sample::of(workload, age.clone());
            for share in Share::ALL.divided(32) {
                let (wanted, before) = (table.items_of(share, Some(&sample)), found.len());
                for first in age.start..age.start + HISTORY_PERIOD {
                    table.find(workload, first..age.end, &wanted, &mut found);
                }
                assert!(found.len() - before < all.len() / 24, "{share:?} has too much");
            }
            [&mut all, &mut found].into_iter().for_each(|it| it.sort_unstable());
            assert!(all == found);
        }
    }
}
