//! Looking into one run.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::ArcSwap;
use bytes::Bytes;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::{Direction, KeyRange};
use tokio::sync::OnceCell;

use crate::file::{PAYLOAD_SIZE, RunFile};
use crate::filter::{self, KeyHash};
use crate::layout::{RunMeta, Section, Segment, decode_directory};
use crate::list::{List, Malformed};
use crate::residency::Fading;
use crate::{Error, Result, Store, ends};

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
    index_bytes: u64,
}

/// The same part of every segment.
pub(crate) type Parts = Arc<[Box<[u8]>]>;

/// What of a run's filter, prefix ends and block indexes is in memory.
#[derive(Clone, Default)]
pub(crate) struct Resident {
    pub ends: Option<Parts>,
    pub indexes: Option<Arc<[Bytes]>>,
    pub planes: Vec<Parts>,
}

/// What memory alone says of a key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Probe {
    /// It lies where the run has no keys.
    InGap,
    Filtered,
    Maybe,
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
        self.directory.get().map_or(0, |it| size_of_val(&it.segments[..]) as u64)
    }

    /// A guess, until the directory has been read.
    pub(crate) fn index_bytes(&self) -> u64 {
        self.directory.get().map_or(self.meta.blocks * INDEX_BYTES_PER_BLOCK, |it| it.index_bytes)
    }

    pub(crate) async fn open_file(&self) -> Result<RunFile> {
        self.store.open_file(self.meta.id).await
    }

    async fn read_directory(&self) -> Result<Directory> {
        let file = self.open_file().await?;
        let bytes = self.read_section(&file, self.meta.directory, Priority::Read).await?;
        let segments = decode_directory(&bytes).ok_or_else(|| self.malformed(Malformed))?;
        let index_bytes = segments.iter().map(|it| u64::from(it.index_bytes)).sum();
        Ok(Directory { file, segments, index_bytes })
    }

    pub(crate) fn malformed(&self, _: Malformed) -> Error {
        Error::Damaged(self.meta.id, "a block with a sound checksum is malformed".to_owned())
    }

    pub(crate) fn probe(&self, key: &[u8], hash: KeyHash) -> Probe {
        let Some(directory) = self.directory.get() else { return Probe::Maybe };
        let Some(segment) = directory.segment_of(key) else { return Probe::InGap };
        let resident = self.resident.load();
        let ends = resident.ends.as_ref();
        if ends.is_some_and(|ends| ends::may_contain(&ends[segment], key) == Ok(false)) {
            return Probe::InGap;
        }
        if resident.planes.is_empty() && self.store.runtime().planted(Bug::MissingFilterSaysAbsent)
        {
            return Probe::Filtered;
        }
        let passes = |plane: &Parts| filter::may_contain(&plane[segment], hash);
        if resident.planes.iter().all(passes) { Probe::Maybe } else { Probe::Filtered }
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
                && self.store.runtime().planted(Bug::EndsHideRowsBackwards)
            {
                return rest.exhaust(direction);
            }
            // Ends that make no sense skip nothing.
            let _ = ends::skip_gap(&ends[segment], rest, direction);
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
        let bytes = directory.file.read(blocks, priority).await?;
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
        file.read_section(section, priority).await
    }
}

impl Directory {
    fn segment_of(&self, key: &[u8]) -> Option<usize> {
        let index = self.segments.partition_point(|segment| &segment.keys.high[..] <= key);
        self.segments.get(index).filter(|segment| &segment.keys.low[..] <= key).map(|_| index)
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
