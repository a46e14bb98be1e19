//! Reads many ranges of keys of a snapshot, or of a table that stands still.
//!
//! Each place that is read costs a round of messages. So ranges that lie close together are read as
//! one, and the others several at a time.

use std::collections::VecDeque;

use conclave_plan::plan::Scan;
use conclave_plan::stop::Flow;
use conclave_transaction::{Cursor, Direction, Intent, RowAge, Rows, Transaction, TreeId};
use futures::future::try_join_all;

use crate::Engine;
use crate::executor::Executor;

const LANES_MAX: usize = 32;
const DENSE_LANES: usize = 3;
const RANGES_PER_LANE: usize = 4;
/// What a lane reads ahead of need.
const LANE_BYTES: usize = 64 << 10;
/// Skipping so many rows costs as much as starting at another place.
const ROWS_PER_SEEK: usize = 300;
const KEYS_AT_ONCE: usize = 1024;
const BATCH_ROWS: usize = 2048;

pub(super) struct KeyRange {
    pub low: Vec<u8>,
    pub high: Option<Vec<u8>>,
}

/// Entries of a tree, in order.
#[derive(Default)]
pub(super) struct Entries {
    bytes: Vec<u8>,
    /// Where each one's key begins, where its value does, and where it ends.
    places: Vec<[u32; 3]>,
}

pub(super) struct Sweep {
    tree: TreeId,
    /// Each range has one row at most.
    are_points: bool,
    lanes: VecDeque<Lane>,
}

/// Some adjacent ranges, and the rows that have been found in them.
struct Lane {
    /// Absent if the table stands still.
    reader: Option<Transaction>,
    horizon: Option<RowAge>,
    ranges: VecDeque<KeyRange>,
    cursor: Option<Cursor>,
    /// Its ranges are single keys that lie far apart, and one question to the members serves many.
    looks_up: bool,
    may_pause: bool,
    found: VecDeque<Entries>,
}

impl Entries {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    #[inline]
    pub fn get(&self, position: usize) -> Option<(&[u8], &[u8])> {
        let [key, value, end] = self.places.get(position)?.map(|place| place as usize);
        Some((&self.bytes[key..value], &self.bytes[value..end]))
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.places.capacity() * size_of::<[u32; 3]>()
    }

    fn push(&mut self, key: &[u8], value: &[u8]) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value);
        self.places.push([start, start + key.len(), self.bytes.len()].map(|place| place as u32));
    }
}

impl Sweep {
    /// The ranges ascend, and do not overlap.
    pub fn new(
        snapshot: Option<&Transaction>,
        scan: &Scan,
        ranges: Vec<KeyRange>,
        may_pause: bool,
    ) -> Self {
        let tree = scan.table.tree_of(scan.access.path);
        let is_dense = ranges.len() > scan.dense_from.max(LANES_MAX);
        let is_whole_key = scan.has_whole_keys();
        let looks_up =
            !is_dense && is_whole_key && snapshot.is_some_and(|it| !it.is_bulk_transaction());
        let (lanes, least) = match (is_dense, looks_up) {
            (true, _) => (DENSE_LANES, RANGES_PER_LANE),
            (_, true) => (DENSE_LANES, KEYS_AT_ONCE),
            _ => (LANES_MAX, RANGES_PER_LANE),
        };
        let size = ranges.len().div_ceil(lanes).max(least);
        let (mut ranges, mut lanes) = (ranges.into_iter(), VecDeque::new());
        while ranges.len() > 0 {
            let (reader, ranges) =
                (snapshot.map(Transaction::fork), ranges.by_ref().take(size).collect());
            let horizon = scan.table.horizon();
            let mut lane = Lane {
                reader,
                horizon,
                ranges,
                cursor: None,
                looks_up,
                may_pause,
                found: VecDeque::new(),
            };
            lane.cursor = (is_dense && !may_pause).then(|| lane.seek(tree).long());
            lanes.push_back(lane);
        }
        Self { tree, are_points: is_whole_key, lanes }
    }

    pub fn memory_bytes(&self) -> usize {
        let found = self.lanes.iter().flat_map(|it| &it.found).map(Entries::memory_bytes);
        let cursors = self.lanes.iter().flat_map(|it| &it.cursor).map(Cursor::memory_bytes);
        found.chain(cursors).sum()
    }

    pub async fn next(&mut self, executor: &mut Executor<'_>) -> Flow<Option<Entries>> {
        while let Some(first) = self.lanes.front_mut() {
            if let Some(entries) = first.found.pop_front() {
                return Ok(Some(entries));
            } else if first.ranges.is_empty() {
                self.lanes.pop_front();
                continue;
            }
            let (engine, tree, are_points) = (executor.engine, self.tree, self.are_points);
            let hungry = self.lanes.iter_mut().filter(|lane| lane.is_hungry());
            let reads: Vec<_> = hungry.map(|lane| lane.read(engine, tree, are_points)).collect();
            let outcome = try_join_all(reads).await;
            if executor.work.transaction.is_on_snapshot() {
                executor.work.transaction.adopt_reads();
            }
            if outcome?.contains(&true) {
                executor.note_long_read()?;
            }
            executor.note_copied(LANE_BYTES);
            executor.tick().await?;
        }
        Ok(None)
    }
}

impl Lane {
    fn is_hungry(&self) -> bool {
        !self.ranges.is_empty()
            && self.found.iter().map(|it| it.bytes.len()).sum::<usize>() < LANE_BYTES
    }

    fn seek(&self, tree: TreeId) -> Cursor {
        let (low, high) = (&self.ranges[0].low, self.ranges[self.ranges.len() - 1].high.as_deref());
        let cursor = Cursor::new(tree, low, high, Direction::Forward, Intent::Read);
        if self.may_pause { cursor.frugal() } else { cursor }
    }

    /// Reads one batch. Returns whether that was amid a long scan, and had only rows that are newer than the snapshot.
    async fn read(&mut self, engine: &Engine, tree: TreeId, are_points: bool) -> Flow<bool> {
        if self.looks_up {
            return self.look_up(tree).await.map(|()| false);
        }
        let mut cursor = self.cursor.take().unwrap_or_else(|| self.seek(tree));
        if let Some(reader) = &mut self.reader
            && reader.advance_long_scan(&mut cursor).await?
            && !cursor.has_ready()
        {
            self.cursor = Some(cursor);
            return Ok(true);
        }
        let rows = match &mut self.reader {
            Some(reader) => reader.scan(&mut cursor, usize::MAX).await?,
            None => engine.database().scan_still(&mut cursor, self.horizon).await?,
        };
        let Some((last, _)) = rows.iter().next_back() else {
            self.ranges.clear();
            return Ok(false);
        };
        let before = self.ranges.len();
        self.sift(&rows, are_points);
        let is_dense = (before - self.ranges.len()).saturating_sub(1) * ROWS_PER_SEEK >= rows.len();
        let is_within = self.ranges.front().is_some_and(|range| range.low[..] <= *last);
        self.cursor = (is_dense || is_within).then_some(cursor);
        Ok(false)
    }

    async fn look_up(&mut self, tree: TreeId) -> Flow<()> {
        let keys = Vec::from_iter(self.ranges.iter().take(KEYS_AT_ONCE).map(|it| &it.low[..]));
        let reader = self.reader.as_mut().expect("it is on a snapshot");
        let (rows, count) = reader.get_all(tree, &keys).await?;
        self.ranges.drain(..count);
        let mut entries = Entries::default();
        rows.iter().for_each(|(key, value)| entries.push(key, value));
        self.found.push_back(entries);
        Ok(())
    }

    /// Keeps the rows that are in the ranges, and drops the ranges that have been passed.
    fn sift(&mut self, rows: &Rows, are_points: bool) {
        for (key, value) in rows.iter() {
            let is_passed =
                |range: &mut KeyRange| range.high.as_deref().is_some_and(|high| high <= key);
            while self.ranges.pop_front_if(is_passed).is_some() {}
            let Some(range) = self.ranges.front() else { return };
            if range.low[..] > *key {
                continue;
            }
            if self.found.back().is_none_or(|entries| entries.len() == BATCH_ROWS) {
                self.found.push_back(Entries::default());
            }
            self.found.back_mut().expect("one was added").push(key, value);
            self.ranges.pop_front_if(|_| are_points);
        }
    }
}
