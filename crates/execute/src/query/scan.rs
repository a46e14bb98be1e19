//! Reads a table's rows, by its own tree or through an index.

mod keys;

use std::mem::take;
use std::sync::Arc;

use conclave_plan::catalog::{Index, Path, Table};
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Choices, Expression, Scan, Slot};
use conclave_plan::stop::{Flow, Stop, error};
use conclave_runtime::Task;
use conclave_transaction as transaction;
use conclave_transaction::{
    AccessSet, Direction, Intent, KEY_LENGTH_MAX, ReadMark, Rows, Transaction, TreeId,
};
use conclave_value::{Value, key};

use self::keys::{bounds, prefixes, range};
use super::Cursor;
use super::decode::Decoder;
use super::rows::{rows_needed, state};
use super::sweep::{Entries, KeyRange, Sweep};
use crate::executor::{Executor, Frame, MostlyReady, RowStore};

/// All that a batch holds counts as read, so they start small and grow.
const FIRST_BATCH: usize = 32;
const LAST_BATCH: usize = 2048;
/// A scan that gets this far into a batch is worth a [`Decoder`].
const FEW_ROWS: usize = 16;
/// So many leaves are fetched in one wave for a transaction that is not on a snapshot.
const WAVE: usize = 256;
/// Parts are not equal, so each worker should get several.
const PARTS_PER_WORKER: usize = 8;
/// What a part holds at full pace: its batch, the next, the one that is being fetched, and what that is made from.
const FULL_PACE_BYTES: usize = 4 << 20;

enum Stretch {
    Key(Vec<u8>),
    /// For a bulk transaction: so many of the keys that follow are to be read together.
    Wave(usize),
    Range(Box<transaction::Cursor>),
    Sweep(Box<Sweep>),
    /// One worker's part of a long scan.
    Part(Box<PartReader>),
    /// The same, which reads each batch only when that is needed.
    Frugal(Box<PartReader>),
    /// The same, whose next batch is being read while the worker is busy with the last.
    Ahead(Reading),
}

type Reading = Task<transaction::Result<(Box<PartReader>, Rows)>>;

struct PartReader {
    snapshot: Transaction,
    cursor: transaction::Cursor,
}

impl PartReader {
    fn read_ahead(mut self: Box<Self>, executor: &Executor) -> Stretch {
        Stretch::Ahead(executor.engine.runtime().spawn_owned(async {
            let rows = self.snapshot.scan(&mut self.cursor, usize::MAX).await?;
            Ok((self, rows))
        }))
    }
}

enum Batch {
    Rows(Rows),
    Swept(Entries),
}

impl Default for Batch {
    fn default() -> Self {
        Self::Rows(Rows::default())
    }
}

impl Batch {
    #[inline]
    fn get(&self, position: usize) -> Option<(&[u8], &[u8])> {
        match self {
            Self::Rows(rows) => rows.get(position),
            Self::Swept(entries) => entries.get(position),
        }
    }
}

#[derive(Default)]
pub struct ScanState {
    /// What is left to read, the next last.
    stretches: Vec<Stretch>,
    batch: Batch,
    position: usize,
    batch_size: usize,
    /// All its rows, if they had to be read at once.
    stored: Option<RowStore>,
    /// Its rows need nothing that may wait.
    is_plain: bool,
    /// Once it has proved long.
    decoder: Option<Decoder>,
    /// For its batches, if it is a worker's or may pause.
    charge: Charge,
}

impl ScanState {
    /// A part goes at full pace only while half of its role's share stays free, so that no query is refused for that.
    fn begin_part(&mut self, mut reader: Box<PartReader>, executor: &Executor, frame: &Frame) {
        let engine = executor.engine;
        if !frame.may_pause
            && self.charge.resize(FULL_PACE_BYTES, engine).is_ok()
            && self.charge.room() >= engine.settings().client_memory_bytes / 4
        {
            return self.stretches.push(reader.read_ahead(executor));
        }
        (reader.cursor, self.charge) = (reader.cursor.frugal(), Charge::default());
        self.stretches.push(Stretch::Frugal(reader));
    }

    /// For what it would keep if it paused now.
    fn pay(&mut self, bytes: impl Fn() -> usize, executor: &Executor, frame: &Frame) -> Flow<()> {
        if frame.may_pause {
            self.charge.resize(bytes(), executor.engine)?;
        }
        Ok(())
    }

    async fn take_batch(&mut self, reading: Reading, executor: &mut Executor<'_>) -> Flow<()> {
        let outcome = executor.await_workers(reading).await?;
        let (reader, rows) = outcome.map_err(|_| transaction::Error::Unavailable)??;
        executor.count_read(rows.len());
        self.stretches.extend((!rows.is_empty()).then(|| reader.read_ahead(executor)));
        (self.batch, self.position) = (Batch::Rows(rows), 0);
        Ok(())
    }

    async fn read_frugally(
        &mut self,
        mut reader: Box<PartReader>,
        executor: &mut Executor<'_>,
    ) -> Flow<()> {
        self.batch = Batch::default();
        let reading = reader.snapshot.scan(&mut reader.cursor, usize::MAX);
        let rows = executor.await_workers(reading).await??;
        executor.count_read(rows.len());
        self.charge
            .resize(rows.capacity_bytes() + reader.cursor.memory_bytes(), executor.engine)?;
        self.stretches.extend((!rows.is_empty()).then_some(Stretch::Frugal(reader)));
        (self.batch, self.position) = (Batch::Rows(rows), 0);
        Ok(())
    }

    #[inline]
    pub(super) fn try_next(
        &mut self,
        scan: &Scan,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        let Some(decoder) = &self.decoder else {
            return self.try_one_of_few(scan, executor, frame);
        };
        'rows: while let Some(entry) = self.batch.get(self.position).filter(|_| executor.try_tick())
        {
            self.position += 1;
            if !decoder.decode(&scan.filter, entry, &mut frame.slots)? {
                continue;
            }
            for &position in &decoder.others {
                if !executor.value_now(&scan.filter[position], frame)?.is_true() {
                    continue 'rows;
                }
            }
            return Ok(true);
        }
        Ok(false)
    }

    pub(super) fn has_ended(&self) -> bool {
        self.stretches.is_empty()
            && self.stored.is_none()
            && self.batch.get(self.position).is_none()
    }

    fn try_one_of_few(
        &mut self,
        scan: &Scan,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        while let Some((key, value)) = self.batch.get(self.position).filter(|_| self.is_plain) {
            if self.position == FEW_ROWS {
                self.decoder = Some(Decoder::new(scan));
                return self.try_next(scan, executor, frame);
            } else if !executor.try_tick() {
                break;
            }
            self.position += 1;
            decode(scan, key, value, frame)?;
            if executor.all_hold_now(&scan.filter, frame)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Reads a table outside any plan. The frame is just the row.
pub struct TableReader {
    scan: Scan,
    cursor: Cursor,
    pub frame: Frame,
}

impl TableReader {
    pub fn new(scan: Scan) -> Self {
        Self { frame: Frame::new(&[], scan.table.width()), scan, cursor: Cursor::Fresh }
    }

    pub fn whole(table: &Arc<Table>) -> Self {
        Self::new(Scan::new(table.clone(), 0))
    }

    pub async fn next(&mut self, executor: &mut Executor<'_>) -> Flow<Option<&[Value]>> {
        let has_row = !matches!(self.cursor, Cursor::Done)
            && next_of_scan(executor, &self.scan, &mut self.cursor, &mut self.frame).await?;
        Ok(has_row.then_some(&self.frame.slots))
    }
}

pub(super) async fn next_of_scan(
    executor: &mut Executor<'_>,
    scan: &Scan,
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    if matches!(cursor, Cursor::Fresh) && scan.is_point() {
        *cursor = Cursor::Done;
        if locks_as_it_reads(executor, scan) {
            return Box::pin(find_point_to_lock(executor, scan, frame)).await;
        }
        return find_point(executor, scan, frame).await;
    }
    let state = state!(cursor, Scan, Box::pin(open(executor, scan, frame)).await?);
    loop {
        if state.try_next(scan, executor, frame)? {
            return Ok(true);
        }
        executor.tick().await?;
        let is_ready = scan.access.path == Path::Primary && state.stored.is_none();
        if is_ready && let Some((key, value)) = state.batch.get(state.position) {
            state.position += 1;
            decode(scan, key, value, frame)?;
        } else if !Box::pin(advance(executor, scan, state, frame)).await? {
            return Ok(false);
        }
        if executor.all_hold(&scan.filter, frame).await? {
            return Ok(true);
        }
    }
}

fn is_plain(scan: &Scan) -> bool {
    scan.access.path == Path::Primary && !scan.filter.iter().any(Expression::has_task)
}

#[inline]
pub(super) fn locks_as_it_reads(executor: &mut Executor<'_>, scan: &Scan) -> bool {
    scan.skips_locked || (scan.early_lock.is_some() && executor.locking().locks_early(scan))
}

#[inline]
pub(super) async fn find_point(
    executor: &mut Executor<'_>,
    scan: &Scan,
    frame: &mut Frame,
) -> Flow<bool> {
    let mut key = take(&mut executor.work.key);
    key.clear();
    encode_point(executor, scan, frame, &mut key).await?;
    // No primary key holds a null, so looking one up finds nothing, as it should.
    let is_found = read_row(executor, scan, &key, frame).await?;
    executor.work.key = key;
    Ok(is_found && (scan.filter.is_empty() || executor.all_hold(&scan.filter, frame).await?))
}

async fn find_point_to_lock(
    executor: &mut Executor<'_>,
    scan: &Scan,
    frame: &mut Frame,
) -> Flow<bool> {
    let mut key = Vec::new();
    encode_point(executor, scan, frame, &mut key).await?;
    let reads = executor.work.transaction.mark_reads();
    let is_found = read_row(executor, scan, &key, frame).await?;
    if scan.skips_locked {
        executor.work.forget_reads_since(executor.engine, reads).await?;
    }
    if !(is_found && executor.all_hold(&scan.filter, frame).await?) {
        return Ok(false);
    }
    let Some(mode) = scan.early_lock else { return Ok(true) };
    if !executor.locking().lock_early(scan.table.tree_for(&key), &key, mode).await? {
        return Ok(true);
    }
    executor.work.transaction.forget_reads_since(reads);
    Ok(read_row(executor, scan, &key, frame).await?
        && executor.all_hold(&scan.filter, frame).await?)
}

#[inline]
fn encode_point<'s>(
    executor: &'s mut Executor<'_>,
    scan: &'s Scan,
    frame: &'s mut Frame,
    key: &'s mut Vec<u8>,
) -> MostlyReady<'s, ()> {
    let values = scan.access.equal.iter().map(|choices| match choices {
        Choices::One(value) => value,
        _ => unreachable!("a point has one key"),
    });
    executor.evaluate_all(
        values,
        frame,
        #[inline(always)]
        |value| key::encode(&value, key),
    )
}

#[inline]
fn decode(scan: &Scan, key: &[u8], value: &[u8], frame: &mut Frame) -> conclave_value::Result<()> {
    scan.table.decode_wanted(key, value, &scan.wanted, &mut frame.slots[scan.row()])
}

#[inline]
async fn read_row(
    executor: &mut Executor<'_>,
    scan: &Scan,
    key: &[u8],
    frame: &mut Frame,
) -> Flow<bool> {
    let reads = reads_to_weigh(executor);
    let (table, speculates) =
        (&scan.table, executor.work.transaction.speculates() && !scan.skips_locked);
    let usage = (scan.intent, speculates.then(|| table.stored_columns(&scan.wanted)));
    let value = executor.get_columns(table, (table.tree_for(key), key), usage, frame.as_of).await?;
    let is_there = value.map(|it| decode(scan, key, it, frame)).transpose()?.is_some();
    if let Some(reads) = reads {
        Box::pin(exempt_moot_reads(executor, scan, reads, frame)).await?;
    }
    Ok(is_there)
}

#[inline]
fn reads_to_weigh(executor: &Executor) -> Option<ReadMark> {
    executor.work.strategy.weighs_changes().then(|| executor.work.transaction.mark_reads())
}

/// Those `reads` need not agree with the transaction's anchor, if the scan would give the same of that.
async fn exempt_moot_reads(
    executor: &mut Executor<'_>,
    scan: &Scan,
    reads: ReadMark,
    frame: &Frame,
) -> Flow<()> {
    let (work, mut slots) = (&mut *executor.work, frame.slots.clone());
    let conditions = Vec::from_iter(scan.filter.iter().filter(|it| !it.has_task()));
    let is_moot = |key: &[u8], values: [Option<&[u8]>; 2]| {
        let given = values.map(|value| -> conclave_value::Result<_> {
            let Some(value) = value else { return Ok(None) };
            scan.table.decode_wanted(key, value, &scan.wanted, &mut slots[scan.row()])?;
            for condition in &conditions {
                if !condition.evaluate(&slots, &work.context)?.is_true() {
                    return Ok(None);
                }
            }
            Ok(Some(slots[scan.row()].to_vec()))
        });
        let only_reads = scan.intent == Intent::Read && !scan.is_locked && !frame.verifies;
        match given {
            [Ok(None), Ok(None)] => true,
            [Ok(Some(then)), Ok(Some(now))] => {
                only_reads && then.iter().zip(&now).all(|(a, b)| a.is_identical(b))
            }
            _ => false,
        }
    };
    Ok(work.transaction.exempt_moot_reads(reads, is_moot).await?)
}

async fn open(executor: &mut Executor<'_>, scan: &Scan, frame: &mut Frame) -> Flow<ScanState> {
    let prefixes = prefixes(executor, scan, frame).await?;
    start(executor, scan, prefixes, frame).await
}

/// A cursor for the keys that begin with these bytes, in place of the scan's equalities.
pub(super) async fn open_at(
    executor: &mut Executor<'_>,
    scan: &Scan,
    prefixes: Vec<Vec<u8>>,
    frame: &mut Frame,
) -> Flow<Cursor> {
    if !executor.work.transaction.is_on_snapshot()
        && !executor.is_still(&scan.table)
        && prefixes.len() > 1
    {
        for wave in prefixes.chunks(WAVE) {
            let (mut access_set, tree) =
                (AccessSet::default(), scan.table.tree_of(scan.access.path));
            let keys = wave.iter().filter(|key| key.len() <= KEY_LENGTH_MAX);
            keys.for_each(|key| access_set.add_key(tree, key, scan.intent));
            executor.work.transaction.warm_runs(&access_set).await;
            executor.work.transaction.prefetch(&access_set).await?;
        }
    }
    Ok(Cursor::Scan(Box::new(start(executor, scan, prefixes, frame).await?)))
}

/// Cuts the scan's one range at some of the keys of its table's sample.
pub(super) async fn divide(
    executor: &mut Executor<'_>,
    scan: &Scan,
    together: Option<&[Slot]>,
    frame: &mut Frame,
) -> Flow<Vec<Cursor>> {
    let (prefixes, bounds) =
        (prefixes(executor, scan, frame).await?, bounds(executor, scan, frame).await?);
    let whole = prefixes.first().zip(bounds).and_then(|(prefix, bounds)| range(prefix, &bounds));
    let Some(KeyRange { mut low, high }) = whole else { return Ok(vec![Cursor::Done]) };
    let is_inside = |cut: &&[u8]| low[..] < **cut && high.as_deref().is_none_or(|high| *cut < high);
    let mut cuts: Vec<_> =
        scan.cuts.iter().map(|cut| shorten(scan, cut, together)).filter(is_inside).collect();
    cuts.dedup();
    let step = cuts.len().div_ceil(PARTS_PER_WORKER * executor.engine.worker_count()).max(1);
    let part = |high: Option<Vec<u8>>| {
        let range =
            KeyRange { low: std::mem::replace(&mut low, high.clone().unwrap_or_default()), high };
        let (snapshot, cursor) =
            (executor.work.transaction.fork(), cursor_over(scan, &range).long());
        let stretches = vec![Stretch::Part(Box::new(PartReader { snapshot, cursor }))];
        Cursor::Scan(Box::new(ScanState {
            stretches,

            is_plain: is_plain(scan),
            ..ScanState::default()
        }))
    };
    Ok(cuts
        .into_iter()
        .step_by(step)
        .map(|cut| Some(cut.to_vec()))
        .chain([high])
        .map(part)
        .collect())
}

/// As much of a key as all rows share that are equal in the slots `together`.
fn shorten<'k>(scan: &Scan, key: &'k [u8], together: Option<&[Slot]>) -> &'k [u8] {
    let Some(together) = together else { return key };
    let mut rest = key;
    for (position, &column) in scan.table.key.iter().enumerate() {
        let is_shared =
            position < scan.access.equal.len() || together.contains(&(scan.base + column));
        if !is_shared {
            break;
        } else if key::decode(scan.table.columns[column].declared.base, &mut rest).is_err() {
            return &[];
        }
    }
    &key[..key.len() - rest.len()]
}

async fn start(
    executor: &mut Executor<'_>,
    scan: &Scan,
    prefixes: Vec<Vec<u8>>,
    frame: &mut Frame,
) -> Flow<ScanState> {
    let needed = rows_needed(executor, scan.enough.as_ref(), frame).await?;
    let mut state = ScanState {
        stretches: stretches(executor, scan, prefixes, frame).await?,
        is_plain: is_plain(scan),
        batch_size: needed.unwrap_or(FIRST_BATCH).clamp(1, LAST_BATCH),
        ..ScanState::default()
    };
    if frame.is_disturbed {
        let mut rows = RowStore::default();
        while advance(executor, scan, &mut state, frame).await? {
            rows.push(frame.slots[scan.row()].iter().cloned(), executor.engine)?;
            executor.tick().await?;
        }
        state = ScanState { stored: Some(rows), ..ScanState::default() };
    }
    Ok(state)
}

async fn stretches(
    executor: &mut Executor<'_>,
    scan: &Scan,
    mut prefixes: Vec<Vec<u8>>,
    frame: &mut Frame,
) -> Flow<Vec<Stretch>> {
    prefixes.sort_unstable();
    prefixes.dedup();
    let Some(bounds) = bounds(executor, scan, frame).await? else { return Ok(Vec::new()) };
    let (is_forward, transaction) =
        (scan.access.direction == Direction::Forward, &executor.work.transaction);
    let may_pause = frame.may_pause;
    if is_forward && prefixes.len() > 1 && scan.intent == Intent::Read {
        let snapshot = transaction.can_fork().then_some(transaction);
        if snapshot.is_some() || executor.is_still(&scan.table) {
            let ranges = prefixes.iter().filter_map(|prefix| range(prefix, &bounds)).collect();
            let sweep = Sweep::new(snapshot, scan, ranges, may_pause);
            return Ok(vec![Stretch::Sweep(Box::new(sweep))]);
        }
    }
    if is_forward {
        prefixes.reverse();
    }
    if scan.has_whole_keys() {
        return Ok(stretches_of_keys(prefixes, executor.work.is_bulk_transaction()));
    }
    let ranges = prefixes.iter().filter_map(|prefix| range(prefix, &bounds));
    Ok(ranges
        .map(|range| cursor_over(scan, &range).as_of(frame.as_of))
        .map(|cursor| Stretch::Range(Box::new(if may_pause { cursor.frugal() } else { cursor })))
        .collect())
}

/// A bulk transaction's look-ups each ask every member, which for a long list would take minutes on a slow network.
fn stretches_of_keys(mut keys: Vec<Vec<u8>>, is_bulk_transaction: bool) -> Vec<Stretch> {
    let mut stretches = Vec::with_capacity(keys.len());
    for wave in keys.chunks_mut(WAVE) {
        stretches.extend(wave.iter_mut().map(take).map(Stretch::Key));
        stretches
            .extend((is_bulk_transaction && wave.len() > 1).then_some(Stretch::Wave(wave.len())));
    }
    stretches
}

async fn read_wave(executor: &mut Executor<'_>, tree: TreeId, wave: &[Stretch]) -> Flow<()> {
    let keys =
        wave.iter().filter_map(|it| if let Stretch::Key(key) = it { Some(&key[..]) } else { None });
    Ok(executor.work.transaction.read_ahead(tree, &Vec::from_iter(keys)).await?)
}

fn cursor_over(scan: &Scan, KeyRange { low, high }: &KeyRange) -> transaction::Cursor {
    let tree = scan.table.tree_of(scan.access.path);
    transaction::Cursor::new(tree, low, high.as_deref(), scan.access.direction, scan.intent)
}

/// Reads the next row, whatever the filter will say of it.
async fn advance(
    executor: &mut Executor<'_>,
    scan: &Scan,
    state: &mut ScanState,
    frame: &mut Frame,
) -> Flow<bool> {
    let transaction = &mut executor.work.transaction;
    let reads = scan.skips_locked.then(|| transaction.mark_reads());
    let excused =
        (scan.skips_locked && transaction.is_bulk_transaction() && !transaction.has_anchor())
            .then(|| transaction.excuse(&Vec::from_iter(scan.table.trees())));
    let outcome = read_on(executor, scan, state, frame).await;
    if let Some(trees) = excused {
        executor.work.transaction.excuse(&trees);
        executor.work.note_unbounded_reads([scan.table.storage_id()]);
    }
    if let Some(reads) = reads.filter(|_| outcome.is_ok()) {
        executor.work.forget_reads_since(executor.engine, reads).await?;
    }
    outcome
}

async fn read_on(
    executor: &mut Executor<'_>,
    scan: &Scan,
    state: &mut ScanState,
    frame: &mut Frame,
) -> Flow<bool> {
    if let Some(rows) = &state.stored {
        state.position += 1;
        return Ok(rows
            .get(state.position - 1)
            .map(|row| frame.restore(scan.row(), row))
            .is_some());
    }
    let tree = scan.table.tree_of(scan.access.path);
    loop {
        if let Some((key, value)) = state.batch.get(state.position) {
            state.position += 1;
            if follow(executor, scan, key, value, frame).await? {
                return Ok(true);
            }
            continue;
        }
        match state.stretches.pop() {
            None => return Ok(false),
            Some(Stretch::Key(key)) if scan.access.path == Path::Primary => {
                executor.tick().await?;
                if read_row(executor, scan, &key, frame).await? {
                    return Ok(true);
                }
            }
            Some(Stretch::Key(key)) => {
                executor.tick().await?;
                if let Some(value) =
                    executor.get(&scan.table, tree, &key, scan.intent, frame.as_of).await?
                {
                    let value = value.to_vec();
                    if follow(executor, scan, &key, &value, frame).await? {
                        return Ok(true);
                    }
                }
            }
            Some(Stretch::Wave(count)) => {
                let wave = &state.stretches[state.stretches.len() - count..];
                Box::pin(read_wave(executor, tree, wave)).await?;
            }
            Some(Stretch::Range(mut cursor)) => {
                let rows = read_batch(executor, scan, &mut cursor, state.batch_size, frame).await?;
                executor.count_read(rows.len());
                state.pay(|| rows.capacity_bytes() + cursor.memory_bytes(), executor, frame)?;
                state.stretches.extend((!rows.is_empty()).then_some(Stretch::Range(cursor)));
                (state.batch, state.position) = (Batch::Rows(rows), 0);
                state.batch_size = LAST_BATCH.min(state.batch_size * 4);
            }
            Some(Stretch::Part(reader)) => state.begin_part(reader, executor, frame),
            Some(Stretch::Frugal(reader)) => {
                Box::pin(state.read_frugally(reader, executor)).await?
            }
            Some(Stretch::Ahead(reading)) => state.take_batch(reading, executor).await?,
            Some(Stretch::Sweep(mut sweep)) => {
                let Some(entries) = Box::pin(sweep.next(executor)).await? else { return Ok(false) };
                executor.count_read(entries.len());
                state.pay(|| entries.memory_bytes() + sweep.memory_bytes(), executor, frame)?;
                state.stretches.push(Stretch::Sweep(sweep));
                let all = (0..entries.len()).filter_map(|position| entries.get(position));
                if !executor.is_still(&scan.table) {
                    fetch_rows(executor, scan, all.collect()).await?;
                }
                (state.batch, state.position) = (Batch::Swept(entries), 0);
            }
        }
    }
}

async fn read_batch(
    executor: &mut Executor<'_>,
    scan: &Scan,
    cursor: &mut transaction::Cursor,
    size: usize,
    frame: &Frame,
) -> Flow<Rows> {
    // A row may be changed only once the transaction itself has read it.
    let verifies = frame.verifies && !executor.work.is_bulk_transaction();
    if (scan.intent == Intent::Read || verifies) && executor.is_still(&scan.table) {
        return Ok(executor.engine.database().scan_still(cursor, scan.table.horizon()).await?);
    }
    let reads = reads_to_weigh(executor);
    while executor.work.transaction.advance_long_scan(cursor).await? {
        executor.note_long_read()?;
    }
    let rows = executor.work.transaction.scan(cursor, size).await?;
    if scan.access.path != Path::Primary {
        Box::pin(fetch_rows(executor, scan, rows.iter().collect())).await?;
    } else if let Some(reads) = reads {
        Box::pin(exempt_moot_reads(executor, scan, reads, frame)).await?;
    }
    Ok(rows)
}

/// The rows behind an index's entries lie anywhere, so this fetches their pages together.
async fn fetch_rows(
    executor: &mut Executor<'_>,
    scan: &Scan,
    entries: Vec<(&[u8], &[u8])>,
) -> Flow<()> {
    let (Path::Index(index), 2..) = (scan.access.path, entries.len()) else { return Ok(()) };
    let (table, transaction) = (&scan.table, &mut executor.work.transaction);
    let mut keys = Vec::with_capacity(entries.len());
    for (key, value) in entries {
        keys.push(table.row_key_in(&table.indexes[index], key, value)?);
    }
    if transaction.is_on_snapshot() {
        return Ok(Box::pin(transaction.read_ahead(table.tree_of(Path::Primary), &keys)).await?);
    }
    let mut access_set = AccessSet::default();
    keys.iter().for_each(|key| access_set.add_key(table.tree_for(key), key, scan.intent));
    transaction.warm_runs(&access_set).await;
    Ok(transaction.prefetch(&access_set).await?)
}

/// Reads the row that an entry of the scanned tree is, or leads to. Returns false if it is to be passed over.
async fn follow(
    executor: &mut Executor<'_>,
    scan: &Scan,
    key: &[u8],
    value: &[u8],
    frame: &mut Frame,
) -> Flow<bool> {
    let table = &scan.table;
    let Path::Index(index) = scan.access.path else {
        decode(scan, key, value, frame)?;
        return Ok(true);
    };
    let index = &table.indexes[index];
    // Most likely the entry was read just before a change; then this error is never confirmed.
    let is_there = read_row(executor, scan, table.row_key_in(index, key, value)?, frame).await?;
    if !is_there && !scan.skips_locked {
        return Err(entry_without_row(index));
    }
    Ok(is_there)
}

pub(crate) fn entry_without_row(index: &Index) -> Stop {
    error!(INDEX_CORRUPTED, "index \"{}\" has an entry without a row", index.name).into()
}
