//! Looking into one run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use bytes::Bytes;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::{Direction, KeyRange, compare_keys};
use smallvec::SmallVec;
use tokio::sync::OnceCell;

use crate::ends::Ends;
use crate::file::{PAYLOAD_SIZE, RunFile};
use crate::filter::{self, KeyHash, PLANES};
use crate::heads::Heads;
use crate::layout::{RunMeta, Section, Segment, decode_directory};
use crate::list::{List, Malformed};
use crate::residency::Fading;
use crate::{Error, Result, Store};

/// What a block typically adds to its segment's index.
const INDEX_BYTES_PER_BLOCK: u64 = 8;

/// With so many, one absent key in eight passes.
const GOOD_PLANES: usize = 3;

/// A run as one instance has it. Nothing is read until it is needed.
pub struct Run {
    meta: RunMeta,
    pub(crate) store: Store,
    directory: OnceCell<Directory>,
    pub(crate) resident: ArcSwap<Resident>,
    /// How often a reader has needed one of its block indexes.
    pub(crate) index_demand: Fading,
}

pub(crate) struct Directory {
    pub file: RunFile,
    pub segments: Vec<Segment>,
    /// Of the first key of each segment.
    lows: Heads,
    /// Where in a plane each segment's part begins, and where the last ends.
    plane_offsets: Box<[usize]>,
    index_bytes: u64,
}

/// What of a run's filter, prefix ends and block indexes is in memory.
#[derive(Clone, Default)]
pub(crate) struct Resident {
    pub ends: Option<Arc<Ends>>,
    pub indexes: Option<Arc<[Bytes]>>,
    /// Each has the parts of all segments, one after another.
    pub planes: SmallVec<[Arc<[u8]>; PLANES]>,
}

/// What memory alone says of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Probe {
    /// It lies where the run has no keys.
    InGap,
    Filtered,
    Maybe,
}

/// What is in memory of one segment. Look-ups take each step in all layers before the next, so that their
/// misses of the processor's caches overlap.
pub(crate) struct InMemory {
    resident: Guard<Arc<Resident>>,
    /// Its part of each plane.
    part: Range<usize>,
}

impl InMemory {
    pub fn prefetch_filter(&self, hash: KeyHash) {
        for plane in self.resident.planes.iter().take(GOOD_PLANES) {
            filter::prefetch(&plane[self.part.clone()], hash);
        }
    }

    /// Unless it `minds_how`, a key in a gap may count as filtered, which is cheaper to find out.
    pub fn probe(&self, run: &Run, (key, hash): (&[u8], KeyHash), minds_how: bool) -> Probe {
        let planes = &self.resident.planes;
        let passes = planes
            .iter()
            .all(|plane| filter::may_contain(&plane[self.part.clone()], hash))
            && !(planes.is_empty() && run.store.runtime().planted(Bug("MissingFilterSaysAbsent")));
        let is_in_gap =
            || self.resident.ends.as_ref().is_some_and(|ends| ends.may_contain(key) == Ok(false));
        match passes {
            _ if (passes || minds_how) && is_in_gap() => Probe::InGap,
            true => Probe::Maybe,
            false => Probe::Filtered,
        }
    }
}

impl Run {
    pub(crate) fn new(store: &Store, meta: RunMeta) -> Arc<Self> {
        let (directory, resident, index_demand) = Default::default();
        Arc::new(Self { meta, store: store.clone(), directory, resident, index_demand })
    }

    pub fn meta(&self) -> &RunMeta {
        &self.meta
    }

    pub(crate) async fn directory(&self) -> Result<&Directory> {
        match self.directory.get() {
            Some(directory) => Ok(directory),
            None => Box::pin(self.directory.get_or_try_init(|| self.read_directory())).await,
        }
    }

    /// The memory that its directory takes.
    pub(crate) fn directory_bytes(&self) -> u64 {
        self.directory
            .get()
            .map_or(0, |it| (it.segments.len() * size_of::<(Segment, u64, usize)>()) as u64)
    }

    /// The first key of the segment with this block, or else of the run.
    pub(crate) fn key_before(&self, block: u64) -> &conclave_types::KeyBuffer {
        let segments = self.directory.get().map_or(&[][..], |it| &it.segments);
        let before = &segments[..segments.partition_point(|it| it.blocks.start <= block)];
        &before.last().map_or(&self.meta.keys, |it| &it.keys).low
    }

    /// A guess, until the directory has been read.
    pub(crate) fn index_bytes(&self) -> u64 {
        self.directory.get().map_or(self.meta.blocks * INDEX_BYTES_PER_BLOCK, |it| it.index_bytes)
    }

    /// The most that it may have, until the directory has been read.
    pub(crate) fn plane_count(&self) -> usize {
        self.directory.get().and_then(|it| it.segments.first()).map_or(PLANES, Segment::plane_count)
    }

    pub(crate) async fn open_file(&self) -> Result<RunFile> {
        self.store.open_file(self.meta.id).await
    }

    async fn read_directory(&self) -> Result<Directory> {
        let file = self.open_file().await?;
        let bytes = self.read_section(&file, self.meta.directory, Priority::Read).await?;
        let segments = decode_directory(&bytes).ok_or_else(|| self.malformed(Malformed))?;
        let index_bytes = segments.iter().map(|it| u64::from(it.index_bytes)).sum();
        let lows = Heads::of(segments.iter().map(|it| &it.keys.low[..]));
        let mut offsets = vec![0];
        segments.iter().for_each(|it| offsets.push(offsets[offsets.len() - 1] + it.plane_bytes()));
        Ok(Directory { file, segments, lows, plane_offsets: offsets.into(), index_bytes })
    }

    pub(crate) fn malformed(&self, _: Malformed) -> Error {
        Error::Damaged(self.meta.id, "a block with a sound checksum is malformed".to_owned())
    }

    pub(crate) fn probe(&self, key: &[u8], hash: KeyHash) -> Probe {
        self.around(key).map_or_else(|probe| probe, |it| it.probe(self, (key, hash), true))
    }

    /// The only segment that may hold `key`, or else all that can be said of that.
    #[inline]
    pub(crate) fn around(&self, key: &[u8]) -> Result<InMemory, Probe> {
        let Directory { segments, lows, plane_offsets, .. } =
            self.directory.get().ok_or(Probe::Maybe)?;
        let next = lows.rank(key, |at| &segments[at].keys.low[..] <= key);
        let part = plane_offsets[next.checked_sub(1).ok_or(Probe::InGap)?]..plane_offsets[next];
        Ok(InMemory { resident: self.resident.load(), part })
    }

    pub(crate) fn has_good_filter(&self) -> bool {
        self.resident.load().planes.len() >= GOOD_PLANES
    }

    /// The entry for `key`, which is `None` for a tombstone.
    pub(crate) async fn get(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>> {
        let directory = self.directory().await?;
        let Some(segment) = directory.segment_of(key) else { return Ok(None) };
        let index = self.index(directory, segment, Priority::Read).await?;
        let place = self.block_of(&directory.segments[segment], &index, key)?;
        let block = self.block(directory, place).await?;
        let row = List::of_rows(&block).and_then(|rows| rows.row(key));
        let row = row.map_err(|it| self.malformed(it))?;
        if row.is_none() {
            self.store.counters().false_positives.fetch_add(1, Relaxed);
        }
        Ok(row.map(|value| value.map(<[u8]>::to_vec)))
    }

    /// The place of the only block of `segment` that may hold `key`.
    pub(crate) fn block_of(&self, segment: &Segment, index: &[u8], key: &[u8]) -> Result<u64> {
        let rank = List::of_keys(index).and_then(|index| index.rank(key));
        let (below, is_equal) = rank.map_err(|it| self.malformed(it))?;
        Ok(segment.blocks.start + below as u64 + u64::from(is_equal))
    }

    /// Moves the start of `rest`, which must overlap the run, as far as memory shows no key.
    pub(crate) fn skip_gap(&self, rest: &mut KeyRange, direction: Direction) {
        rest.advance_to(self.meta.keys.start(direction), direction);
        let Some(directory) = self.directory.get() else { return };
        let Some(segment) = directory.first_segment(rest, direction) else {
            return rest.exhaust(direction);
        };
        rest.advance_to(directory.segments[segment].keys.start(direction), direction);
        if let Some(ends) = &self.resident.load().ends {
            if direction == Direction::Backward
                && self.store.runtime().planted(Bug("EndsHideRowsBackwards"))
            {
                return rest.exhaust(direction);
            }
            // Ends that make no sense skip nothing.
            let _ = ends.skip_gap(rest, direction);
        }
    }

    pub(crate) async fn index(
        &self,
        directory: &Directory,
        segment: usize,
        priority: Priority,
    ) -> Result<Bytes> {
        let is_for_reader = priority != Priority::Background;
        if is_for_reader {
            self.index_demand.count();
        }
        if let Some(indexes) = &self.resident.load().indexes {
            return Ok(indexes[segment].clone());
        }
        let segment = &directory.segments[segment];
        let key = (self.meta.id.number, segment.blocks.end);
        if let Some(index) = self.store.cache().get(&key) {
            return Ok(index);
        }
        let index = self.read_section(&directory.file, segment.index(), priority).await?;
        let index = Bytes::from(index);
        if is_for_reader {
            self.store.cache().insert(key, index.clone());
        }
        Ok(index)
    }

    /// One block of rows, through the cache.
    pub(crate) async fn block(&self, directory: &Directory, place: u64) -> Result<Bytes> {
        let key = (self.meta.id.number, place);
        if let Some(block) = self.store.cache().get(&key) {
            return Ok(block);
        }
        let bytes = self.read(directory, place..place + 1, Priority::Read).await?;
        Ok(self.cache(place, &bytes[..PAYLOAD_SIZE]))
    }

    pub(crate) fn cache(&self, place: u64, payload: &[u8]) -> Bytes {
        // It takes just the memory of a page, so either can have what the other has freed.
        let block = Bytes::copy_from_slice(payload);
        self.store.cache().insert((self.meta.id.number, place), block.clone());
        block
    }

    /// The blocks, if all are in the cache.
    pub(crate) fn cached(&self, places: Range<u64>) -> Option<Vec<Bytes>> {
        places.map(|place| self.store.cache().get(&(self.meta.id.number, place))).collect()
    }

    pub(crate) async fn read(
        &self,
        directory: &Directory,
        blocks: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes> {
        let began = self.store.runtime().now();
        let bytes = directory.file.read(blocks, priority).await?;
        self.store.residency().count_wait(priority, self.store.runtime().now() - began);
        self.store.counters().count_read(bytes.len());
        Ok(bytes)
    }

    pub(crate) async fn read_section(
        &self,
        file: &RunFile,
        section: Section,
        priority: Priority,
    ) -> Result<Box<[u8]>> {
        self.store.counters().count_read(section.blocks().count() * conclave_types::BLOCK_SIZE);
        let began = self.store.runtime().now();
        let bytes = file.read_section(section, priority).await?;
        self.store.residency().count_wait(priority, self.store.runtime().now() - began);
        Ok(bytes)
    }
}

impl Directory {
    fn segment_of(&self, key: &[u8]) -> Option<usize> {
        surrounding(&self.lows, |at| &self.segments[at].keys, key)
    }

    /// The first segment that a walk over `range` meets.
    pub fn first_segment(&self, range: &KeyRange, direction: Direction) -> Option<usize> {
        first_overlapping(&self.segments, |segment| &segment.keys, range, direction)
    }
}

/// The first of `sorted`, whose keys do not overlap, that a walk over `range` meets.
pub(crate) fn first_overlapping<T>(
    sorted: &[T],
    keys: impl Fn(&T) -> &KeyRange,
    range: &KeyRange,
    direction: Direction,
) -> Option<usize> {
    let index = match direction {
        Direction::Forward => sorted.partition_point(|it| keys(it).high <= range.low),
        Direction::Backward => {
            sorted.partition_point(|it| keys(it).low < range.high).checked_sub(1)?
        }
    };
    let overlaps = !range.is_empty() && keys(sorted.get(index)?).overlaps(range);
    overlaps.then_some(index)
}

/// Among sorted ranges that do not overlap and begin at `lows`, the one that contains `key`.
#[inline]
pub(crate) fn surrounding<'a>(
    lows: &Heads,
    keys: impl Fn(usize) -> &'a KeyRange,
    key: &[u8],
) -> Option<usize> {
    let index = lows.rank(key, |at| &keys(at).low[..] <= key).checked_sub(1)?;
    compare_keys(key, &keys(index).high).is_lt().then_some(index)
}

/// Among such ranges, the one that lies across the end of `tail`. If there is none, the start of `tail`
/// is moved past all that end within it.
#[inline]
pub(crate) fn reaching_beyond<'a>(
    lows: &Heads,
    keys: impl Fn(usize) -> &'a KeyRange,
    tail: &mut KeyRange,
) -> Option<usize> {
    let index = lows.rank(&tail.high, |at| keys(at).low < tail.high).checked_sub(1)?;
    if compare_keys(&keys(index).high, &tail.high).is_gt() {
        return Some(index);
    }
    tail.advance_to(&keys(index).high, Direction::Forward);
    None
}
