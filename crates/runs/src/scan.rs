//! Reading a range of keys from all layers at once.
//!
//! A layer is read only when the scan has come to where it may have its next key. With prefix ends,
//! the last rows of an account therefore cost the layers that hold them, and no others.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use conclave_runtime::Task;
use conclave_storage::Priority;
use conclave_types::{Direction, KeyRange, compare_keys};
use futures::future::try_join_all;

use crate::file::{PAYLOAD_SIZE, payloads};
use crate::filter::KeyHash;
use crate::layout::Digest;
use crate::levels::{Layer, skip_gap};
use crate::list::{List, Malformed};
use crate::run::{Run, first_overlapping};
use crate::{Error, Levels, Result, Store};

/// A layer that has been read so often is read in pieces so many times as large. Each costs a round trip, and no
/// piece is then more than a fourteenth of what its scan has taken.
const READS_OF_LONG_SCAN: usize = 64;
const GROWTH_OF_LONG_SCAN: usize = 4;

/// The newest entry for each key of a range, in one direction.
pub struct Scan {
    direction: Direction,
    /// Newest first.
    sources: Vec<Source>,
    /// The sources that may have more, by what each has next, and the next of all last.
    queue: Vec<usize>,
    rest: KeyRange,
    hidden: Digest,
}

struct Source {
    reader: Reader,
    entries: Entries,
    /// How many of the entries have been passed.
    passed: usize,
    /// The entries after these, if they are on their way.
    next: Option<Task<Result<(Reader, Entries)>>>,
}

/// Where a layer is read next, and how.
#[derive(Clone)]
struct Reader {
    layer: Layer,
    rest: KeyRange,
    direction: Direction,
    priority: Priority,
    /// Whether even long reads go through the block cache.
    caches: bool,
    /// How many blocks to read next. It doubles, so that short scans read little.
    read_ahead: usize,
    blocks_max: usize,
    reads: usize,
}

/// Entries in ascending order, in one allocation.
#[derive(Default)]
struct Entries {
    bytes: Vec<u8>,
    places: Vec<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    start: u32,
    key_length: u16,
    /// Zero for a tombstone, and otherwise one more than the value's length.
    number: u16,
}

impl Levels {
    pub fn scan(&self, range: KeyRange, direction: Direction) -> Scan {
        self.demand.count(false);
        Scan::new(&self.layers, range, direction, (Priority::Read, 1))
    }

    /// The same for runs that may well be scanned again. They are cached if they all fit.
    pub fn scan_and_cache(&self, range: KeyRange, direction: Direction) -> Scan {
        let mut scan = self.scan(range, direction);
        let fits = self.bytes() <= self.store.cache().capacity() / 8 * 7;
        scan.sources.iter_mut().for_each(|source| source.reader.caches = fits);
        scan
    }
}

impl Scan {
    pub(crate) fn new(
        layers: &[Layer],
        range: KeyRange,
        direction: Direction,
        (priority, read_ahead): (Priority, usize),
    ) -> Self {
        let mut sources = Vec::new();
        for layer in layers {
            let mut rest = range.clone();
            skip_gap(layer, &mut rest, direction);
            if !rest.is_empty() {
                let reader = Reader {
                    layer: layer.clone(),
                    rest,
                    direction,
                    priority,
                    caches: false,
                    read_ahead,
                    blocks_max: usize::MAX,
                    reads: 0,
                };
                sources.push(Source { reader, entries: Entries::default(), passed: 0, next: None });
            }
        }
        let (queue, hidden) = Default::default();
        let mut scan = Self { direction, sources, queue, rest: range, hidden };
        scan.sort_queue();
        scan.note_progress();
        scan
    }

    /// Has it read no more than so many blocks of a layer at a time.
    pub fn limit_reads(&mut self, blocks: usize) {
        self.sources.iter_mut().for_each(|source| source.reader.blocks_max = blocks);
    }

    /// The keys that have not been passed. No run has one between the last passed and these.
    pub fn rest(&self) -> &KeyRange {
        &self.rest
    }

    /// The entries that were passed over because a newer one hid them.
    pub(crate) fn hidden(&self) -> Digest {
        self.hidden
    }

    /// Shows `take` the next entries until it returns false, or a read is needed. Tombstones have no value.
    pub fn advance(&mut self, take: impl FnMut(&[u8], Option<&[u8]>) -> bool) {
        self.advance_while(|_| true, take);
    }

    /// The same, but it also stops where `range` ends.
    pub fn advance_within(
        &mut self,
        range: &KeyRange,
        take: impl FnMut(&[u8], Option<&[u8]>) -> bool,
    ) {
        let (end, is_forward) = (range.end(self.direction), self.direction == Direction::Forward);
        self.advance_while(|key| (key < end) == is_forward, take);
    }

    fn advance_while(
        &mut self,
        is_wanted: impl Fn(&[u8]) -> bool,
        mut take: impl FnMut(&[u8], Option<&[u8]>) -> bool,
    ) {
        let mut wants_more = true;
        while let Some(&first) = self.queue.last().filter(|_| wants_more) {
            let entry = self.sources[first].entry().filter(|(key, _)| is_wanted(key));
            let Some((key, value)) = entry else { break };
            wants_more = take(key, value);
            // An older entry with the same key comes next, and no unread source can have one.
            while let Some(older) = self.twin_of(first) {
                let (key, value) = self.sources[older].entry().expect("it has the same key");
                self.hidden += Digest::of(KeyHash::of(key), value);
                self.pass(self.queue.len() - 2);
            }
            self.pass(self.queue.len() - 1);
        }
        self.note_progress();
    }

    /// Whether [`Self::advance`] can do nothing until [`Self::read`] has been called.
    pub fn needs_read(&self) -> bool {
        self.queue.last().is_some_and(|&first| self.sources[first].entry().is_none())
    }

    /// Reads, in parallel, the layers that may have the very next key. After an error the scan is of no use.
    pub async fn read(&mut self) -> Result<()> {
        if !self.needs_read() {
            return Ok(());
        }
        let (direction, start) = (self.direction, self.rest.start(self.direction));
        let is_due = |source: &&mut Source| {
            let rest = &source.reader.rest;
            source.entry().is_none() && !rest.is_empty() && rest.start(direction) == start
        };
        try_join_all(self.sources.iter_mut().filter(is_due).map(Source::read)).await?;
        self.sort_queue();
        self.note_progress();
        Ok(())
    }

    fn twin_of(&self, first: usize) -> Option<usize> {
        let second = self.queue[self.queue.len().checked_sub(2)?];
        compare_keys(self.sources[second].entry()?.0, self.sources[first].entry()?.0)
            .is_eq()
            .then_some(second)
    }

    /// Passes the entry of the source at this place in the queue, and gives the source its new place.
    fn pass(&mut self, place: usize) {
        let number = self.queue[place];
        self.sources[number].passed += 1;
        if self.sources[number].is_exhausted() {
            self.queue.remove(place);
        } else if place > 0 && self.order(self.queue[place - 1], number).is_lt() {
            let comes_later = |&other: &usize| self.order(number, other).is_lt();
            let new_place = self.queue[..place - 1].partition_point(comes_later);
            self.queue[new_place..=place].rotate_right(1);
        }
    }

    fn sort_queue(&mut self) {
        let mut queue = std::mem::take(&mut self.queue);
        queue.clear();
        queue.extend((0..self.sources.len()).filter(|&it| !self.sources[it].is_exhausted()));
        queue.sort_by(|&one, &other| self.order(other, one));
        self.queue = queue;
    }

    /// Which of two sources comes first. The edge of what is unread lies just below its key.
    #[inline]
    fn order(&self, one: usize, other: usize) -> Ordering {
        let (a, b) = (self.sources[one].position(), self.sources[other].position());
        let order = compare_keys(a.0, b.0).then(a.1.cmp(&b.1));
        match self.direction {
            Direction::Forward => order,
            Direction::Backward => order.reverse(),
        }
        .then(one.cmp(&other))
    }

    fn note_progress(&mut self) {
        let Some(&first) = self.queue.last() else { return self.rest.exhaust(self.direction) };
        match (self.sources[first].position(), self.direction) {
            ((key, true), Direction::Backward) => {
                self.rest.advance_to(&conclave_types::key_after(key), self.direction);
            }
            ((edge, _), _) => self.rest.advance_to(edge, self.direction),
        }
    }
}

impl Source {
    #[inline]
    fn entry(&self) -> Option<(&[u8], Option<&[u8]>)> {
        let index = match self.reader.direction {
            Direction::Forward => self.passed,
            Direction::Backward => self.entries.places.len().checked_sub(self.passed + 1)?,
        };
        let Place { start, key_length, number } = *self.entries.places.get(index)?;
        let (key, rest) = self.entries.bytes[start as usize..].split_at(key_length.into());
        Some((key, number.checked_sub(1).map(|length| &rest[..length.into()])))
    }

    /// The next key and true, or else the edge of what is unread and false.
    #[inline]
    fn position(&self) -> (&[u8], bool) {
        match self.entry() {
            Some((key, _)) => (key, true),
            None => (self.reader.rest.start(self.reader.direction), false),
        }
    }

    fn is_exhausted(&self) -> bool {
        self.passed == self.entries.places.len() && self.reader.rest.is_empty()
    }

    async fn read(&mut self) -> Result<()> {
        (self.reader, self.entries) = match self.next.take() {
            Some(task) => {
                task.await.map_err(|_| Error::Storage(conclave_storage::Error::Evicted))??
            }
            None => self.reader.clone().read().await?,
        };
        self.passed = 0;
        let store = self.reader.store();
        if self.reader.read_ahead > store.settings().read_ahead_blocks
            && !self.reader.rest.is_empty()
        {
            self.next = Some(store.runtime().spawn_owned(self.reader.clone().read()));
        }
        Ok(())
    }
}

impl Reader {
    fn store(&self) -> &Store {
        &self.layer[0].store
    }

    /// Reads the next blocks. They may turn out to hold nothing of the range.
    async fn read(mut self) -> Result<(Self, Entries)> {
        let (layer, mut entries) = (self.layer.clone(), Entries::default());
        if let Some(run) =
            first_overlapping(&layer, |it| &it.meta().keys, &self.rest, self.direction)
        {
            self.read_from(&layer[run], &mut entries).await?;
        }
        skip_gap(&layer, &mut self.rest, self.direction);
        Ok((self, entries))
    }

    async fn read_from(&mut self, run: &Arc<Run>, entries: &mut Entries) -> Result<()> {
        let directory = run.directory().await?;
        let Some(segment) = directory.first_segment(&self.rest, self.direction) else {
            self.rest.advance_to(run.meta().keys.end(self.direction), self.direction);
            return Ok(());
        };
        let index = run.index(directory, segment, self.priority).await?;
        let segment = &directory.segments[segment];
        let index = List::of_keys(&index).map_err(|it| run.malformed(it))?;
        let chosen = self.choose_blocks(index).map_err(|it| run.malformed(it))?;
        let first = segment.blocks.start;
        let blocks = first + chosen.start as u64..first + chosen.end as u64;
        if chosen.len() == 1 && self.priority == Priority::Read {
            let block = run.block(directory, blocks.start).await?;
            entries.add(&block, &self.rest).map_err(|it| run.malformed(it))?;
        } else if let Some(cached) = self.caches.then(|| run.cached(blocks.clone())).flatten() {
            entries.bytes.reserve(cached.len() * PAYLOAD_SIZE * 3 / 2);
            let mut cached = cached.iter();
            cached
                .try_for_each(|it| entries.add(it, &self.rest))
                .map_err(|it| run.malformed(it))?;
        } else {
            let bytes = run.read(directory, blocks.clone(), self.priority).await?;
            if self.caches {
                blocks.zip(payloads(&bytes)).for_each(|(place, it)| _ = run.cache(place, it));
            }
            entries.bytes.reserve(bytes.len() * 3 / 2);
            let mut payloads = payloads(&bytes);
            payloads
                .try_for_each(|it| entries.add(it, &self.rest))
                .map_err(|it| run.malformed(it))?;
        }
        let separator = match self.direction {
            Direction::Forward => (chosen.end <= index.count()).then(|| chosen.end - 1),
            Direction::Backward => chosen.start.checked_sub(1),
        };
        match separator.map(|at| index.at(at)).transpose().map_err(|it| run.malformed(it))? {
            Some(separator) => self.rest.advance_to(&separator.key, self.direction),
            None => self.rest.advance_to(segment.keys.end(self.direction), self.direction),
        }
        self.read_ahead = self.read_ahead.saturating_mul(2);
        self.reads += 1;
        Ok(())
    }

    /// The next few of a segment's blocks that the range reaches.
    fn choose_blocks(&self, index: List) -> Result<Range<usize>, Malformed> {
        let (below, is_equal) = index.rank(&self.rest.low)?;
        let (start, end) = (below + usize::from(is_equal), index.rank(&self.rest.high)?.0 + 1);
        // The first two reads are of one block each, as a short scan may just straddle two.
        let is_long = self.priority == Priority::Read && self.reads >= READS_OF_LONG_SCAN;
        let growth = if is_long { GROWTH_OF_LONG_SCAN } else { 1 };
        let most = self.blocks_max.min(self.store().settings().read_ahead_blocks * growth);
        let count = (self.read_ahead / 2).clamp(1, most);
        (start < end).then_some(()).ok_or(Malformed)?;
        Ok(match self.direction {
            Direction::Forward => start..end.min(start + count),
            Direction::Backward => start.max(end.saturating_sub(count))..end,
        })
    }
}

impl Entries {
    /// Adds the entries of `block` that lie in `range`.
    fn add(&mut self, block: &[u8], range: &KeyRange) -> Result<(), Malformed> {
        let rows = List::of_rows(block)?;
        let (start, end) = (rows.rank(&range.low)?.0, rows.rank(&range.high)?.0);
        let mut cursor = if start > 0 { rows.at(start - 1)? } else { rows.cursor() };
        for _ in start..end {
            cursor.advance()?;
            self.places.push(Place {
                start: self.bytes.len() as u32,
                key_length: cursor.key.len().try_into().map_err(|_| Malformed)?,
                number: cursor.number.try_into().map_err(|_| Malformed)?,
            });
            self.bytes.extend_from_slice(&cursor.key);
            self.bytes.extend_from_slice(cursor.value().unwrap_or_default());
        }
        Ok(())
    }
}
