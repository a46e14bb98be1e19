//! Batches of rows, ranges of keys, and the cursor that walks one to fill the other.

use std::collections::VecDeque;

use conclave_pages::Mode;
use conclave_runtime::Task;
use conclave_tree::{Fetch, Leaf, LeafCopy, Side, TreeId, Want};
pub(crate) use conclave_types::{Direction, KeyRange, key_after};

use crate::cold::{ColdCursor, unless_tombstone};
use crate::scan::Batch;
use crate::snapshot::Horizon;
use crate::{Intent, KeyBuffer, RESERVED, Result, Savepoint};

/// The first key above all keys that begin with `prefix`; `None` if there is none.
pub fn prefix_end(prefix: &[u8]) -> Option<Vec<u8>> {
    successor(prefix).map(|end| end.to_vec())
}

/// Like [`prefix_end`], but the keys of callers end where the reserved ones begin.
pub(crate) fn end_of_prefix(prefix: &[u8]) -> KeyBuffer {
    successor(prefix).unwrap_or_else(|| KeyBuffer::from_slice(&[RESERVED]))
}

fn successor(prefix: &[u8]) -> Option<KeyBuffer> {
    let last = prefix.iter().rposition(|&byte| byte != u8::MAX)?;
    let mut end = KeyBuffer::from_slice(&prefix[..=last]);
    end[last] += 1;
    Some(end)
}

/// A batch of rows in scan order, in one allocation.
#[derive(Clone, Debug, Default)]
pub struct Rows {
    bytes: Vec<u8>,
    /// Where each row's key and value end. Its key begins where the row before it ends.
    ends: Vec<(u32, u32)>,
}

impl Rows {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ends.is_empty()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<(&[u8], &[u8])> {
        (index < self.len()).then(|| self.row(index))
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        (0..self.len()).map(|index| self.row(index))
    }

    #[inline]
    pub fn row(&self, index: usize) -> (&[u8], &[u8]) {
        let start = index.checked_sub(1).map_or(0, |before| self.ends[before].1);
        let (middle, end) = self.ends[index];
        self.bytes[start as usize..end as usize].split_at((middle - start) as usize)
    }

    #[inline]
    pub(crate) fn truncate(&mut self, count: usize) {
        self.ends.truncate(count);
        self.bytes.truncate(self.ends.last().map_or(0, |end| end.1 as usize));
    }

    #[inline]
    pub(crate) fn push(&mut self, key: &[u8], value: &[u8]) {
        self.push_parts(&[], key, value);
    }

    #[inline]
    pub fn push_parts(&mut self, key_prefix: &[u8], key_suffix: &[u8], value: &[u8]) {
        if !key_prefix.is_empty() {
            self.bytes.extend_from_slice(key_prefix);
        }
        self.bytes.extend_from_slice(key_suffix);
        let middle = self.bytes.len();
        self.bytes.extend_from_slice(value);
        let end = u32::try_from(self.bytes.len()).expect("a batch is far smaller than 4 GiB");
        self.ends.push((middle as u32, end));
    }

    pub(crate) fn reserve(&mut self, rows: usize, bytes: usize) {
        self.ends.reserve(rows);
        self.bytes.reserve(bytes);
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity()
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.ends.len() * size_of::<(u32, u32)>()
    }

    /// How many of these rows, which ascend, are below `key`.
    pub fn count_below(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if self.row(middle).0 < key { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// The value of `key` among these rows, which ascend.
    pub fn find(&self, key: &[u8]) -> Option<&[u8]> {
        self.get(self.count_below(key)).filter(|row| row.0 == key).map(|row| row.1)
    }

    /// Takes out those of these rows, which ascend, from `key` on.
    pub(crate) fn split_off(&mut self, key: &[u8]) -> Self {
        let count = self.count_below(key);
        let upper = self.iter().skip(count).collect();
        self.ends.truncate(count);
        self.bytes.truncate(self.ends.last().map_or(0, |end| end.1 as usize));
        upper
    }

    /// Turns ascending rows into the order of `direction`, or back.
    pub(crate) fn ordered(self, direction: Direction) -> Self {
        match direction {
            Direction::Forward => self,
            Direction::Backward => self.iter().rev().collect(),
        }
    }

    pub fn append(&mut self, more: Self) {
        if self.is_empty() {
            *self = more;
        } else {
            let start = u32::try_from(self.bytes.len()).expect("a batch is far smaller than 4 GiB");
            self.bytes.extend_from_slice(&more.bytes);
            self.ends.extend(more.ends.iter().map(|(key, value)| (start + key, start + value)));
        }
    }

    /// These rows with `changes` made to them. Both are in the order of `direction`.
    pub(crate) fn overlaid<'a>(
        self,
        direction: Direction,
        changes: impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)>,
    ) -> Self {
        let mut changes = changes.peekable();
        if changes.peek().is_none() {
            return self;
        }
        let comes_before = |left: &[u8], right: &[u8]| match direction {
            Direction::Forward => left < right,
            Direction::Backward => left > right,
        };
        let mut merged = Self::default();
        let mut rows = self.iter().peekable();
        for (key, change) in changes {
            while let Some(row) = rows.next_if(|row| comes_before(row.0, key)) {
                merged.push(row.0, row.1);
            }
            rows.next_if(|row| row.0 == key);
            if let Some(value) = change {
                merged.push(key, value);
            }
        }
        rows.for_each(|(key, value)| merged.push(key, value));
        merged
    }
}

impl<'a> FromIterator<(&'a [u8], &'a [u8])> for Rows {
    fn from_iter<I: IntoIterator<Item = (&'a [u8], &'a [u8])>>(source: I) -> Self {
        let mut rows = Self::default();
        source.into_iter().for_each(|(key, value)| rows.push(key, value));
        rows
    }
}

/// What is left of a scan. It does not borrow the transaction, but dies with a `restart`.
pub struct Cursor {
    pub(crate) tree: TreeId,
    pub(crate) direction: Direction,
    pub(crate) intent: Intent,
    pub(crate) as_of: Option<Savepoint>,
    /// The keys that have not been looked at yet.
    pub(crate) rest: KeyRange,
    /// Leaves that were fetched ahead of need.
    pub(crate) copies: VecDeque<LeafCopy>,
    /// How many leaves to fetch next time. It doubles, so that short scans fetch little.
    pub(crate) read_ahead: usize,
    pub(crate) max_read_ahead: usize,
    /// It fetches no batch before that is asked for.
    pub(crate) is_frugal: bool,
    pub(crate) fetch: Fetch,
    pub(crate) next_batch: Option<Task<Result<Batch>>>,
    pub(crate) runs: Option<Box<ColdCursor>>,
    pub(crate) horizon: Option<Box<Horizon>>,
    /// Rows that were looked at, of which the first `delivered` have been returned.
    pub(crate) ready: Rows,
    pub(crate) delivered: usize,
}

impl Cursor {
    /// The keys from `low` (included) to `high` (excluded; `None` is the end of the tree).
    pub fn new(
        tree: TreeId,
        low: &[u8],
        high: Option<&[u8]>,
        direction: Direction,
        intent: Intent,
    ) -> Self {
        let end: &[u8] = &[RESERVED];
        let rest = KeyRange::new(low, high.map_or(end, |high| high.min(end)));
        Self::over(tree, rest, direction, intent)
    }

    /// For a reader that will take all of it. On a snapshot each batch costs rounds of messages, so even the first is large.
    pub fn through(tree: TreeId, low: &[u8], high: Option<&[u8]>) -> Self {
        let cursor = Self::new(tree, low, high, Direction::Forward, Intent::Read);
        Self { read_ahead: cursor.max_read_ahead, ..cursor }
    }

    /// The keys that begin with `prefix`.
    pub fn prefix(tree: TreeId, prefix: &[u8], direction: Direction, intent: Intent) -> Self {
        Self::new(tree, prefix, Some(&end_of_prefix(prefix)), direction, intent)
    }

    /// For a scan that will read all of a long range: it fetches whole batches from the start.
    pub fn long(self) -> Self {
        Self { read_ahead: self.max_read_ahead, ..self }
    }

    /// For a scan that may be left standing, or has little memory. Its batches start small and stay moderate.
    pub fn frugal(self) -> Self {
        let max_read_ahead = crate::scan::READ_AHEAD_OF_FRUGAL_SCAN;
        Self { read_ahead: 1, max_read_ahead, is_frugal: true, ..self }
    }

    /// About the most that it holds between two calls, at its present pace.
    pub fn memory_bytes(&self) -> usize {
        let batches = usize::from(self.next_batch.is_some()) + usize::from(self.runs.is_some());
        let blocks = self.copies.len() + batches * self.read_ahead;
        self.ready.capacity_bytes() + blocks * conclave_types::BLOCK_SIZE
    }

    /// Hides the transaction's writes since the savepoint, if one is given.
    pub fn as_of(self, as_of: Option<Savepoint>) -> Self {
        Self { as_of, ..self }
    }

    /// Any keys, reserved ones included.
    pub fn over(tree: TreeId, rest: KeyRange, direction: Direction, intent: Intent) -> Self {
        let (copies, next_batch, ready) = Default::default();
        Self {
            tree,
            direction,
            intent,
            as_of: None,
            rest,
            copies,
            read_ahead: 1,
            max_read_ahead: crate::scan::READ_AHEAD_MAX,
            is_frugal: false,
            fetch: Fetch::Borrow,
            next_batch,
            runs: None,
            horizon: None,
            ready,
            delivered: 0,
        }
    }

    /// The leaf that the scan needs next.
    pub(crate) fn want(&self, mode: Mode) -> Want<'_> {
        let (key, side) = match self.direction {
            Direction::Forward => (&self.rest.low, Side::At),
            Direction::Backward => (&self.rest.high, Side::Below),
        };
        Want::new(self.tree, key, side, mode)
    }

    /// Whether `leaf` holds the keys that the scan needs next.
    pub(crate) fn is_at(&self, leaf: &Leaf) -> bool {
        let want = self.want(Mode::Shared);
        leaf.covers(want.key, want.side)
    }

    /// Copies the next entries of `leaf`, at which the scan must be, until `limit` of them are rows
    /// rather than tombstones. Returns them, and the range that they are all of.
    pub(crate) fn copy_from(&self, leaf: &Leaf, limit: usize) -> (Rows, KeyRange) {
        let mut entries = Rows::default();
        if limit == usize::MAX && self.read_ahead == self.max_read_ahead {
            entries.reserve(256, 2 * conclave_types::BLOCK_SIZE);
        }
        let range = self.copy_into(leaf, limit, &mut entries);
        (entries, range)
    }

    pub(crate) fn copy_into(&self, leaf: &Leaf, limit: usize, entries: &mut Rows) -> KeyRange {
        let (mut left, mut rows) = (self.rest.clone(), 0);
        let push = |(key, value): (conclave_tree::Key, &[u8])| {
            entries.push_parts(key.prefix, key.suffix, value);
            rows += usize::from(unless_tombstone(value).is_some());
            rows < limit
        };
        let mut inside = leaf.range(&left.low, Some(&left.high));
        let (is_whole, edge) = match self.direction {
            Direction::Forward => (inside.all(push), leaf.high().unwrap_or(KeyRange::END)),
            Direction::Backward => (inside.rev().all(push), leaf.low()),
        };
        // A full batch vouches for nothing beyond its last row.
        match is_whole {
            true => left.advance_to(edge, self.direction),
            false => left.advance_past(entries.row(entries.len() - 1).0, self.direction),
        }
        self.rest.before(&left, self.direction)
    }

    pub fn has_ready(&self) -> bool {
        self.delivered < self.ready.len()
    }

    pub(crate) fn set_ready(&mut self, rows: Rows) {
        self.ready = rows;
        self.delivered = 0;
    }

    /// Hands out at most `limit` of the rows that are ready.
    pub(crate) fn deliver(&mut self, limit: usize) -> Rows {
        if self.delivered == 0 && self.ready.len() <= limit {
            return std::mem::take(&mut self.ready);
        }
        let end = self.ready.len().min(self.delivered.saturating_add(limit));
        let mut rows = Rows::default();
        for index in std::mem::replace(&mut self.delivered, end)..end {
            let (key, value) = self.ready.row(index);
            rows.push(key, value);
        }
        rows
    }
}
