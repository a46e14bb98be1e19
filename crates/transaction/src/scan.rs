//! Scans: leaf by leaf with a record of what was read, or in large batches on a snapshot.

use std::time::Duration;

use conclave_pages::{Mode, PageId};
use conclave_profile::Wait;
use conclave_tree::{Forest, Generation, Leaf, Marks, Source, TreeId};
use conclave_types::BLOCK_SIZE;
use futures::future::BoxFuture;

use crate::clutter::TOMBSTONES_BEARABLE;
use crate::cold::{Beneath, Cold, Portion, TOMBSTONE, unless_tombstone};
use crate::findings::Findings;
use crate::overflow::Header;
use crate::rows::{Cursor, Direction, KeyRange, Rows};
use crate::{Database, Error, Intent, KeyBuffer, Result, RowAge, Savepoint, Transaction};

/// The most leaves that a scan fetches at once: 1 MiB.
pub(crate) const READ_AHEAD_MAX: usize = 256;

/// The same for one that is frugal: 128 KiB.
pub(crate) const READ_AHEAD_OF_FRUGAL_SCAN: usize = 32;

/// Each batch doubles what a scan fetches at once, so one that has come to this has read several.
const READ_AHEAD_OF_LONG_SCAN: usize = 16;

/// The first few leaves that a scan misses are brought here with their locks, as the commit will
/// need them. Beyond that, waiting for one after another would take too long.
const LEAVES_FETCHED_SINGLY: usize = 4;

/// A reader whose leaf keeps splitting before it arrives counts as long after this. A snapshot needs no lock.
const CHASE_LIMIT: Duration = Duration::from_secs(1);

/// Overflow values make a batch end early, at about this size.
const BATCH_BYTES: usize = 1 << 20;

impl Transaction {
    /// The next rows: at most `limit` and perhaps fewer, and none only at the end. Pass the
    /// smallest limit you know, since everything looked at counts as read. The scan may see writes
    /// that the transaction makes meanwhile, so collect rows before you change their keys.
    ///
    /// A read-only transaction that turns out long gets one `Conflict` early on, and runs on a
    /// snapshot after `restart`. So stream nothing until then, or until the scan has ended.
    pub async fn scan(&mut self, cursor: &mut Cursor, limit: usize) -> Result<Rows> {
        let stored = self.scan_stored(cursor, limit).await?;
        if !stored.iter().any(|(_, value)| Header::is_one(value)) {
            return Ok(stored);
        }
        if let Some(snapshot) =
            self.attempt.snapshot.clone().filter(|_| !self.has_changed(cursor.tree))
        {
            let may_write = cursor.intent == Intent::Write && self.is_bulk_transaction();
            for (key, value) in stored.iter().filter(|_| may_write) {
                Header::parse(value).inspect(|&header| self.note_pieces(cursor.tree, key, header));
            }
            let (count, _waiting) = (rows_in_batch(&stored), self.stopwatch.wait(Wait::Snapshot));
            if count < stored.len() {
                cursor.put_back(&stored, count);
            }
            let rows = snapshot.with_overflows(&self.database, cursor.tree, &stored, count);
            return Box::pin(rows).await;
        }
        let mut rows = Rows::default();
        for (index, (key, value)) in stored.iter().enumerate() {
            if rows.memory_bytes() > BATCH_BYTES {
                cursor.put_back(&stored, index);
                break;
            }
            match Header::parse(value) {
                None => rows.push(key, value),
                Some(header) => {
                    let Cursor { tree, intent, as_of, .. } = *cursor;
                    let value = self.read_pieces(tree, key, header, intent, as_of).await?;
                    rows.push(key, &value);
                }
            }
        }
        Ok(rows)
    }

    pub(crate) async fn read_pieces(
        &mut self,
        tree: TreeId,
        key: &[u8],
        header: Header,
        intent: Intent,
        as_of: Option<Savepoint>,
    ) -> Result<Vec<u8>> {
        if !self.is_on_snapshot() || self.is_bulk_transaction() {
            self.note_pieces(tree, key, header);
        }
        let mut cursor = header.pieces(tree, key, intent).as_of(as_of);
        let mut value = Vec::new();
        while cursor.has_ready() || !cursor.rest.is_empty() {
            let pieces = self.scan_stored(&mut cursor, usize::MAX).await?;
            pieces.iter().for_each(|(_, piece)| value.extend_from_slice(piece));
        }
        let value = header.verify(value);
        if value.is_err() {
            // It is a conflict if the row was changed while it was being read.
            Box::pin(self.confirm_midway()).await?;
        }
        value
    }

    /// On a snapshot, reads as `scan` would, but returns true after each batch of a long scan that has more
    /// to come. Rows that came after the cut are taken out, so `scan` may read for long before it has any.
    pub async fn advance_long_scan(&mut self, cursor: &mut Cursor) -> Result<bool> {
        while let Some(snapshot) = self.attempt.snapshot.clone()
            && !cursor.has_ready()
            && !cursor.rest.is_empty()
        {
            self.attempt.unconfirmed = true;
            let rows = Box::pin(self.scan_snapshot(&snapshot, cursor)).await?;
            cursor.set_ready(rows.kept_from(self.horizons.of(cursor.tree))?);
            if cursor.read_ahead >= READ_AHEAD_OF_LONG_SCAN && !cursor.rest.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Like `scan`, but overflow values come as their headers.
    pub(crate) async fn scan_stored(&mut self, cursor: &mut Cursor, limit: usize) -> Result<Rows> {
        assert!(limit > 0, "a scan for no rows could not be told from its end");
        let (horizon, mut wanted) = (self.horizons.of(cursor.tree), limit);
        while !cursor.has_ready() && !cursor.rest.is_empty() {
            self.attempt.unconfirmed = true;
            let rows = match self.attempt.snapshot.clone() {
                Some(snapshot) => Box::pin(self.scan_snapshot(&snapshot, cursor)).await?,
                None => self.scan_leaf(cursor, wanted).await?,
            };
            // If it goes on although there were rows, those have expired, and so may many more.
            wanted = wanted.saturating_add(rows.len());
            cursor.set_ready(rows.kept_from(horizon)?);
        }
        Ok(cursor.deliver(limit))
    }

    pub(crate) async fn scan_leaf(&mut self, cursor: &mut Cursor, limit: usize) -> Result<Rows> {
        self.attempt.leaves_scanned += 1;
        self.will_write |= cursor.intent == Intent::Write;
        if !self.will_write && self.is_long(&self.attempt) {
            return Err(Error::Conflict);
        }
        let mut patience = self.database.patience();
        let mut near = None;
        let (slice, source) = loop {
            if let Some(copied) = self.copy_from_leaf_at_hand(cursor, near, limit) {
                break copied;
            }
            patience.check(&self.database.0.runtime)?;
            let waiting = self.stopwatch.wait(Wait::PageTransfer);
            near = self.fetch_leaves(cursor).await?;
            self.blame_delay(waiting);
        };
        let (tree, direction) = (cursor.tree, cursor.direction);
        let (mut cold, mut range) = (Cold::default(), slice.range.clone());
        if slice.marks.trimmed > Generation::NONE {
            let _waiting = self.stopwatch.wait(Wait::DiskRead);
            // As with leaves, a long scan is noticed before it has read much.
            let bytes = self.attempt.leaves_scanned.saturating_mul(BLOCK_SIZE);
            let portion = Portion { direction, rows: limit, bytes, is_frugal: cursor.is_frugal };
            let read = slice.read_beneath(&self.database, &self.findings, cursor, portion);
            (cold, range) = Box::pin(read).await?;
            self.attempt.leaves_scanned += cold.rows.memory_bytes() / BLOCK_SIZE;
        }
        let (slice_marks, tombstones) = (slice.marks, slice.tombstones_in(&range));
        let rows = slice.over(cold.rows.clone(), &range, cursor);
        if slice_marks.copied > Generation::NONE {
            self.note_clutter(cursor, &range, tombstones, rows.is_empty());
        }
        self.attempt.proposal.reads.add_segment(
            (tree, range.clone()),
            (&rows, cold, direction),
            source,
        );
        self.account_for_memory()?;
        Ok(self.with_writes(rows, &range, cursor))
    }

    pub(crate) fn with_writes(&self, rows: Rows, range: &KeyRange, cursor: &Cursor) -> Rows {
        let written = self.attempt.proposal.writes.within(cursor.tree, range, cursor.as_of);
        match cursor.direction {
            Direction::Forward => rows.overlaid(cursor.direction, written),
            Direction::Backward => rows.overlaid(cursor.direction, written.rev()),
        }
    }

    /// One empty leaf, or a few, may be about to fill again.
    fn note_clutter(&self, cursor: &Cursor, range: &KeyRange, tombstones: usize, is_empty: bool) {
        if tombstones > TOMBSTONES_BEARABLE || (is_empty && tombstones > 0) {
            self.database.meters().clutter.add(cursor.tree, (range, cursor.direction), tombstones);
        } else if is_empty && self.attempt.leaves_scanned > LEAVES_FETCHED_SINGLY {
            self.database.0.forest.offer_if_small(cursor.tree, &range.low);
        }
    }

    fn copy_from_leaf_at_hand(
        &self,
        cursor: &mut Cursor,
        near: Option<PageId>,
        limit: usize,
    ) -> Option<(Slice, Source)> {
        cursor.drop_passed_copies();
        let copy = |leaf: &Leaf| (Slice::of(leaf, cursor, limit), Source::of(leaf));
        match cursor.copies.front() {
            Some(leaf) => Some(copy(&leaf.leaf())),
            None => self.database.0.forest.read(cursor.want(Mode::Shared).near(near), copy),
        }
    }

    /// Returns the next leaf's page, if it was brought into the cache.
    async fn fetch_leaves(&mut self, cursor: &mut Cursor) -> Result<Option<PageId>> {
        let forest = &self.database.0.forest;
        if cursor.read_ahead > LEAVES_FETCHED_SINGLY {
            return borrow_leaves(forest, cursor).await.map(|()| None);
        }
        cursor.read_ahead += 1;
        let mut wants = [cursor.want(cursor.intent.mode())];
        if !self.will_write && self.fetches.prefers_snapshot(&self.database, &wants[0]) {
            self.database.0.runtime.probe("transaction: a report left a hot leaf at its home");
            return Err(self.turn_long());
        }
        self.fetches.begin(&self.database, &wants)?;
        if self.will_write {
            forest.acquire(&mut self.claim, &mut wants).await?;
        } else if !forest.acquire_within(CHASE_LIMIT, &mut self.claim, &mut wants).await? {
            self.database.0.runtime.probe("transaction: a leaf outran a reader");
            return Err(self.turn_long());
        }
        self.fetches.end(self.claim.last_delay());
        Ok(wants[0].near)
    }

    /// Ends a reader's attempt, and has the next one read a snapshot.
    fn turn_long(&mut self) -> Error {
        self.attempt.leaves_scanned = self.database.0.settings.long_read_leaves.saturating_add(1);
        Error::Conflict
    }
}

impl Database {
    /// Reads a tree that nobody is writing (a fresh one, or one whose writers are kept out), at any
    /// size, with no transaction and no snapshot. No rows means the end. An aged tree needs its `horizon`.
    pub async fn scan_still(&self, cursor: &mut Cursor, horizon: Option<RowAge>) -> Result<Rows> {
        let stored = self.scan_still_stored(cursor, horizon).await?;
        let mut rows = Rows::default();
        for (index, (key, value)) in stored.iter().enumerate() {
            if rows.memory_bytes() > BATCH_BYTES {
                cursor.put_back(&stored, index);
                break;
            }
            let Some(header) = Header::parse(value) else {
                rows.push(key, value);
                continue;
            };
            let mut pieces = header.pieces(cursor.tree, key, Intent::Read);
            let mut value = Vec::new();
            while !pieces.rest.is_empty() {
                let batch = self.scan_still_stored(&mut pieces, horizon).await?;
                batch.iter().for_each(|(_, piece)| value.extend_from_slice(piece));
            }
            let value = header.verify(value);
            if value.is_err() {
                // Nothing stands still for an instance that has been evicted.
                self.unless_blocked(self.0.membership.confirm()).await?;
            }
            rows.push(key, &value?);
        }
        Ok(rows)
    }

    /// The same, but a long value comes as its header, and its pieces as rows. In a tree that is being
    /// written, each row is as it was at some instant during the scan.
    pub async fn scan_still_stored(
        &self,
        cursor: &mut Cursor,
        horizon: Option<RowAge>,
    ) -> Result<Rows> {
        while !cursor.has_ready() && !cursor.rest.is_empty() {
            let (_, rows) = next_batch(self, cursor).await?;
            cursor.set_ready(rows.kept_from(horizon)?);
        }
        Ok(cursor.deliver(usize::MAX))
    }
}

impl Cursor {
    /// Another cursor for the keys that have not been looked at, with all that was fetched for them.
    fn fork(&mut self) -> Self {
        let fresh = Self::over(self.tree, self.rest.clone(), self.direction, self.intent);
        let (copies, runs) = (std::mem::take(&mut self.copies), self.runs.take());
        Self {
            read_ahead: self.read_ahead,
            max_read_ahead: self.max_read_ahead,
            is_frugal: self.is_frugal,
            fetch: self.fetch,
            copies,
            runs,
            ..fresh
        }
    }

    /// Has the keys from `edge` on looked at next, whether that is behind or ahead.
    pub(crate) fn go_on_from(&mut self, edge: &[u8]) {
        match self.direction {
            Direction::Forward => self.rest.low = edge.into(),
            Direction::Backward => self.rest.high = edge.into(),
        }
        (self.next_batch, self.runs, self.read_ahead) = (None, None, 1);
        self.copies.clear();
    }

    fn read_further(&mut self) {
        self.read_ahead = (self.read_ahead * 2).min(self.max_read_ahead);
    }

    fn drop_passed_copies(&mut self) {
        while self.copies.front().is_some_and(|copy| !self.is_at(&copy.leaf())) {
            self.copies.pop_front();
        }
    }

    /// Takes back the rows of the batch just delivered, from `index` on.
    fn put_back(&mut self, batch: &Rows, index: usize) {
        let mut ready = Rows::default();
        let undelivered = self.ready.iter().skip(self.delivered);
        batch.iter().skip(index).chain(undelivered).for_each(|(key, value)| ready.push(key, value));
        self.set_ready(ready);
    }
}

/// How many of the `stored` rows make a batch, once their long values are in it.
pub(crate) fn rows_in_batch(stored: &Rows) -> usize {
    let mut bytes = 0;
    let has_room = |(_, value): &(&[u8], &[u8])| {
        let before = bytes;
        bytes += Header::parse(value).map_or(value.len(), Header::length);
        before <= BATCH_BYTES
    };
    stored.iter().take_while(has_room).count()
}

/// The first of the `stored` keys that does not fit such a batch.
pub(crate) fn end_of_batch(stored: &Rows) -> Option<KeyBuffer> {
    stored.get(rows_in_batch(stored)).map(|(key, _)| key.into())
}

async fn borrow_leaves(forest: &Forest, cursor: &mut Cursor) -> Result<()> {
    let KeyRange { low, high } = &cursor.rest;
    let (tree, direction, count) = (cursor.tree, cursor.direction, cursor.read_ahead);
    let copies = forest.copy_leaves((tree, cursor.fetch), low, Some(high), direction, count);
    cursor.copies = copies.await?.into();
    cursor.read_further();
    Ok(())
}

/// The next entries of one leaf, tombstones included, and the range that they are all of.
struct Slice {
    entries: Rows,
    range: KeyRange,
    marks: Marks,
}

impl Slice {
    fn of(leaf: &Leaf, cursor: &Cursor, limit: usize) -> Self {
        let (entries, range) = cursor.copy_from(leaf, limit);
        Self { entries, range, marks: leaf.marks() }
    }

    fn tombstones_in(&self, range: &KeyRange) -> usize {
        let is_one = |(key, stored): &(&[u8], &[u8])| *stored == TOMBSTONE && range.contains(key);
        if self.marks.copied == Generation::NONE {
            0
        } else {
            self.entries.iter().filter(is_one).count()
        }
    }

    /// The first rows of the runs beneath it, and the part of its range that they are all of.
    async fn read_beneath(
        &self,
        database: &Database,
        findings: &Findings,
        cursor: &mut Cursor,
        portion: Portion,
    ) -> Result<(Cold, KeyRange)> {
        let (tree, trimmed) = (cursor.tree, self.marks.trimmed);
        let beneath = Beneath { tree, range: &self.range, rest: &cursor.rest, trimmed };
        match findings.rows(database, &beneath, cursor.direction) {
            Some(found) => Ok(found),
            None => database.cold_rows(&mut cursor.runs, beneath, portion).await,
        }
    }

    /// The rows of `range`, in which the runs have `cold`. Moves the cursor past them.
    fn over(self, cold: Rows, range: &KeyRange, cursor: &mut Cursor) -> Rows {
        cursor.rest.advance_to(range.end(cursor.direction), cursor.direction);
        if self.marks.copied == Generation::NONE {
            return self.entries;
        }
        let inside = self.entries.iter().take_while(|(key, _)| range.contains(key));
        cold.overlaid(cursor.direction, inside.map(|(key, stored)| (key, unless_tombstone(stored))))
    }
}

/// Rows that were copied, each as it was at some instant since the scan began, and the cursor after them.
pub(crate) struct Batch {
    rows: Rows,
    cursor: Box<Cursor>,
}

/// The next range of keys and its rows. A long scan fetches the batch after it meanwhile.
pub(crate) async fn next_batch(
    database: &Database,
    cursor: &mut Cursor,
) -> Result<(KeyRange, Rows)> {
    let Batch { rows, cursor: after } = match cursor.next_batch.take() {
        Some(fetching) => fetching.await.map_err(|_| Error::Unavailable)??,
        None => copy_batch(database.clone(), cursor.fork()).await?,
    };
    let covered = cursor.rest.before(&after.rest, cursor.direction);
    let Cursor { rest, read_ahead, copies, runs, .. } = *after;
    (cursor.rest, cursor.read_ahead, cursor.copies, cursor.runs) = (rest, read_ahead, copies, runs);
    if read_ahead == cursor.max_read_ahead && !cursor.rest.is_empty() && !cursor.is_frugal {
        let fetching = copy_batch(database.clone(), cursor.fork());
        cursor.next_batch = Some(database.0.runtime.spawn_owned(fetching));
    }
    Ok((covered, rows))
}

/// The runs give about as many bytes as the leaves that are read ahead, so short scans read little.
fn copy_batch(database: Database, mut cursor: Cursor) -> BoxFuture<'static, Result<Batch>> {
    Box::pin(async move {
        let (before, mut room) = (cursor.rest.clone(), cursor.read_ahead * BLOCK_SIZE);
        match cursor.copies.is_empty() {
            true => borrow_leaves(&database.0.forest, &mut cursor).await?,
            false => cursor.read_further(),
        }
        let mut rows = Rows::default();
        while let Some(copy) = cursor.copies.front().filter(|_| room > 0 && !cursor.rest.is_empty())
        {
            let leaf = copy.leaf();
            if !rows.is_empty() && leaf.marks().copied == Generation::NONE {
                // It has nothing but rows, which can go straight into the batch.
                let range = cursor.copy_into(&leaf, usize::MAX, &mut rows);
                cursor.rest.advance_to(range.end(cursor.direction), cursor.direction);
                cursor.drop_passed_copies();
                continue;
            }
            let slice = Slice::of(&leaf, &cursor, usize::MAX);
            let (mut cold, mut range) = (Cold::default(), slice.range.clone());
            if slice.marks.trimmed > Generation::NONE {
                let Cursor { direction, is_frugal, .. } = cursor;
                let portion = Portion { direction, rows: usize::MAX, bytes: room, is_frugal };
                let findings = Findings::default();
                (cold, range) =
                    slice.read_beneath(&database, &findings, &mut cursor, portion).await?;
                room = room.saturating_sub(cold.rows.memory_bytes().max(1));
            }
            let is_first = rows.is_empty();
            rows.append(slice.over(cold.rows, &range, &mut cursor));
            if is_first {
                // The other leaves are likely to be like this one.
                let (count, others) = (rows.len(), cursor.copies.len().saturating_sub(1));
                rows.reserve(count.min(256) * others, BLOCK_SIZE * others * 9 / 8);
            }
            cursor.drop_passed_copies();
        }
        assert!(cursor.rest != before, "the first leaf borrowed holds the first key asked for");
        Ok(Batch { rows, cursor: cursor.into() })
    })
}
