//! Writing a run, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use conclave_runtime::{Bug, Task};
use conclave_storage::{DiskGroup, File, Priority, Purpose};
use conclave_types::{
    BLOCK_SIZE, KeyBuffer, KeyRange, common_prefix_length, compare_keys, key_after,
};

use crate::ends::{EndsBuilder, Prefixer};
use crate::file::{PAYLOAD_SIZE, append_blocks, storage_error};
use crate::filter::{self, KeyHash};
use crate::layout::{Digest, RunId, RunMeta, Section, Segment, encode_directory};
use crate::list::{ENTRY_OVERHEAD_MAX, ListBuilder};
use crate::seal::Seal;
use crate::store::Unlisted;
use crate::{ENTRY_SIZE_MAX, Error, Pace, Result, Store};

/// Writes of one run that are in flight together.
const WRITES_AT_ONCE: usize = 4;

/// A run of up to so many segments is written in one go, into a file of just its size.
const BUFFERED_SEGMENTS: usize = 2;

/// From so many extents on, padding the last costs less than having them all zeroed.
const FILLED_EXTENTS_MIN: u64 = 2;

/// By default a load's runs have up to 1 GiB, from 4 TiB of disks on.
const LOAD_FILES_PER_GROUP: u64 = 4096;
const LOAD_FILE_RUNS_MAX: u64 = 16;
/// A load reserves so many extents at once only if it need not have them zeroed.
const ZEROED_EXTENTS_MAX: u64 = 64;

/// A durable run that is not listed yet. Its file is kept while a clone of this lives.
#[derive(Clone)]
pub struct NewRun {
    pub meta: RunMeta,
    _unlisted: Arc<Unlisted>,
}

/// Takes entries in ascending order, and makes a run of them.
pub struct Writer {
    store: Store,
    unlisted: Arc<Unlisted>,
    prefixer: Option<Prefixer>,
    planes: usize,
    segment: SegmentBuilder,
    segments: Vec<Segment>,
    last_key: Vec<u8>,
    digest: Digest,
    output: Output,
}

#[derive(Default)]
struct SegmentBuilder {
    first_key: KeyBuffer,
    first_block: u64,
    block: ListBuilder,
    index: ListBuilder,
    ends: EndsBuilder,
    hashes: Vec<KeyHash>,
}

/// Finished blocks on their way to the file.
struct Output {
    id: RunId,
    buffer: Vec<u8>,
    /// How many blocks have been made, including those in the buffer.
    blocks: u64,
    expected_bytes: u64,
    /// See [`Writer::reserving`].
    whole_bytes: Option<u64>,
    pace: Pace,
    purpose: Purpose,
    /// Whether it writes every block of its file. The first write decides that.
    fills: Option<bool>,
    writing: Option<Task<Result<File>>>,
}

impl Store {
    /// No log could redo the writes of these runs, so a disk that comes back without them must be noticed.
    pub async fn stamp(&self, runs: &[NewRun]) -> Result<()> {
        let Some(run) = runs.first() else { return Ok(()) };
        if self.runtime().planted(Bug("PublishRunBeforeDurable")) {
            return Ok(());
        }
        self.group().raise_stamp().await.map_err(|error| storage_error(run.meta.id, error))
    }

    /// The size of a load's runs. Every change of a file takes its turn at the control node, with a round to all disks. So
    /// a large group, which takes loads faster and has more disks, gets fewer files.
    pub fn load_bytes(&self) -> u64 {
        let (view, least) = (self.group().view(), self.settings().run_bytes);
        let disks = view.iter().flat_map(|view| view.disks.values());
        let capacity: u64 = disks.filter(|disk| disk.holds_data).map(|disk| disk.capacity).sum();
        (capacity / LOAD_FILES_PER_GROUP).clamp(least, least.saturating_mul(LOAD_FILE_RUNS_MAX))
    }

    /// `expected_bytes` need only be roughly right. It spares the file from growing step by step.
    pub fn writer(&self, prefixer: Option<Prefixer>, expected_bytes: u64) -> Writer {
        let unlisted = self.new_id();
        let (id, buffer, pace) = (unlisted.id, Vec::new(), Pace::new(Pace::UNLIMITED));
        Writer {
            store: self.clone(),
            unlisted,
            prefixer,
            planes: self.planes_of_new_runs(),
            segment: SegmentBuilder::default(),
            segments: Vec::new(),
            last_key: Vec::new(),
            digest: Digest::default(),
            output: Output {
                id,
                buffer,
                blocks: 0,
                expected_bytes,
                whole_bytes: None,
                pace,
                purpose: Purpose::Growth,
                fills: None,
                writing: None,
            },
        }
    }
}

impl Writer {
    #[must_use]
    pub fn paced(mut self, pace: Pace) -> Self {
        self.output.pace = pace;
        self
    }

    /// Once the run outgrows what was expected, its file is given `whole_bytes` at a time. Where the disks have no
    /// room for either, it takes only what it needs.
    #[must_use]
    pub fn reserving(mut self, whole_bytes: u64) -> Self {
        self.output.whole_bytes = Some(whole_bytes);
        self
    }

    /// Lets the run have some of the disk group's headroom.
    #[must_use]
    pub fn for_purpose(mut self, purpose: Purpose) -> Self {
        self.output.purpose = purpose;
        self
    }

    /// Adds a row, or a tombstone. Call [`Self::drain`] at least once in a few thousand.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) {
        let size = key.len() + value.map_or(0, <[u8]>::len);
        assert!(
            size <= ENTRY_SIZE_MAX && compare_keys(key, KeyRange::END).is_lt(),
            "an entry does not fit a run"
        );
        assert!(
            self.digest.entries == 0 || compare_keys(&self.last_key, key).is_lt(),
            "a run's keys must ascend"
        );
        let block = &self.segment.block;
        let room = self.store.settings().block_bytes.saturating_sub(block.size());
        if block.count() > 0 && size + ENTRY_OVERHEAD_MAX > room {
            self.begin_block(key);
        }
        let (segment, hash) = (&mut self.segment, KeyHash::of(key));
        if segment.hashes.is_empty() {
            (segment.first_key, segment.first_block) = (key.into(), self.output.blocks);
        }
        if let Some(prefixer) = &self.prefixer {
            segment.ends.push(prefixer, &self.last_key, key);
        }
        segment.block.push_row(key, value);
        segment.hashes.push(hash);
        self.digest += Digest::of(hash, value);
        key.clone_into(&mut self.last_key);
    }

    pub fn bytes(&self) -> u64 {
        self.output.blocks * BLOCK_SIZE as u64
    }

    fn begin_block(&mut self, key: &[u8]) {
        if self.segment.index.count() + 1 >= self.store.settings().segment_blocks {
            return self.end_segment();
        }
        self.end_block();
        self.segment.index.push(&key[..=common_prefix_length(&self.last_key, key)], 0);
    }

    fn end_block(&mut self) {
        let mut bytes = Vec::with_capacity(BLOCK_SIZE);
        self.segment.block.finish(&mut bytes);
        assert_eq!(self.output.append(&bytes).blocks().count(), 1, "rows fit their block");
    }

    fn end_segment(&mut self) {
        self.end_block();
        let (segment, mut bytes) = (&mut self.segment, Vec::new());
        segment.index.finish(&mut bytes);
        let index_bytes = bytes.len();
        segment.ends.finish(&self.last_key, &mut bytes);
        let planes_at = bytes.len();
        filter::build(&segment.hashes, self.planes, &mut bytes);
        let seal = Seal::new(&bytes[index_bytes..planes_at], &bytes[planes_at..], &segment.hashes);
        self.segments.push(Segment {
            keys: KeyRange { low: segment.first_key.clone(), high: key_after(&self.last_key) },
            blocks: segment.first_block..self.output.blocks,
            entries: segment.hashes.len() as u32,
            index_bytes: index_bytes as u32,
            ends_bytes: (planes_at - index_bytes) as u32,
            seal: Some(seal),
        });
        segment.hashes.clear();
        self.output.append(&bytes);
    }

    /// Starts to write what has gathered, if that is much. It waits for the write before.
    pub async fn drain(&mut self) -> Result<()> {
        let limit = BUFFERED_SEGMENTS * self.store.settings().segment_blocks * BLOCK_SIZE;
        if self.output.buffer.len() >= limit {
            self.output.write(&self.store, &self.unlisted).await?;
        }
        Ok(())
    }

    /// Returns when every copy is durable. There is no run without entries.
    pub async fn finish(self) -> Result<Option<NewRun>> {
        let store = self.store.clone();
        let run = self.finish_unstamped().await?;
        store.stamp(run.as_slice()).await.map(|()| run)
    }

    /// Like [`Self::finish`], but the run must not be listed before [`Store::stamp`].
    pub async fn finish_unstamped(mut self) -> Result<Option<NewRun>> {
        if self.digest.entries == 0 {
            return Ok(None);
        }
        self.end_segment();
        let directory = self.output.append(&encode_directory(&self.segments));
        let low = self.segments[0].keys.low.clone();
        let meta = RunMeta {
            id: self.output.id,
            keys: KeyRange { low, high: key_after(&self.last_key) },
            digest: self.digest,
            blocks: self.output.blocks,
            ends_bytes: self.segments.iter().map(|it| u64::from(it.ends_bytes)).sum(),
            directory,
        };
        self.output.finish(&self.store, &self.unlisted).await?;
        Ok(Some(NewRun { meta, _unlisted: self.unlisted }))
    }
}

impl Output {
    fn append(&mut self, bytes: &[u8]) -> Section {
        let section = Section::at_block(self.blocks, bytes.len());
        self.blocks += append_blocks(self.id, self.blocks, bytes, &mut self.buffer);
        section
    }

    async fn written(&mut self) -> Result<Option<File>> {
        let Some(task) = self.writing.take() else { return Ok(None) };
        task.await.map_err(|_| Error::Storage(conclave_storage::Error::Evicted))?.map(Some)
    }

    async fn write(&mut self, store: &Store, unlisted: &Arc<Unlisted>) -> Result<()> {
        let file = self.written().await?;
        let bytes = Bytes::from(std::mem::take(&mut self.buffer));
        let end = self.blocks * BLOCK_SIZE as u64;
        let (its_store, unlisted, expected, whole) =
            (store.clone(), unlisted.clone(), self.expected_bytes, self.whole_bytes);
        let pace = self.pace.clone();
        let group = store.group().for_purpose(self.purpose);
        let is_large = end.max(expected) >= FILLED_EXTENTS_MIN * group.extent_size();
        // A load goes to fresh space as a rule, which needs no zeroing.
        let is_vast = whole.is_some_and(|it| it > ZEROED_EXTENTS_MAX * group.extent_size());
        let fills = is_large && (self.purpose != Purpose::Growth || is_vast);
        let fills = *self.fills.get_or_insert(fills);
        self.writing = Some(store.runtime().spawn_owned(async move {
            let write = async {
                let file =
                    make_room(&group, unlisted.id, file, (end, expected, whole), fills).await?;
                its_store.runtime().probe("runs: a write began");
                write_in_pieces(&its_store, &file, (end - bytes.len() as u64, bytes), pace).await?;
                Ok(file)
            };
            write.await.map_err(|error| storage_error(unlisted.id, error))
        }));
        Ok(())
    }

    async fn finish(mut self, store: &Store, unlisted: &Arc<Unlisted>) -> Result<()> {
        (self.expected_bytes, self.whole_bytes) = (0, None);
        self.write(store, unlisted).await?;
        if store.runtime().planted(Bug("PublishRunBeforeDurable")) {
            store.runtime().spawn(async move { drop(self.written().await) });
            return Ok(());
        }
        let file = self.written().await?.expect("a write has just begun");
        let (group, end) = (store.group(), self.blocks * BLOCK_SIZE as u64);
        let size = end.next_multiple_of(group.extent_size());
        let padding = (size.min(file.size()) - end) as usize / BLOCK_SIZE;
        if self.fills == Some(true) && !store.runtime().planted(Bug("RunKeepsForeignTail")) {
            self.append(&vec![0; padding * PAYLOAD_SIZE]);
            let written = write_in_pieces(store, &file, (end, self.buffer.into()), self.pace).await;
            written.map_err(|error| storage_error(self.id, error))?;
        }
        if file.size() > size {
            group.truncate(file.name(), size).await.map_err(|it| storage_error(self.id, it))?;
        }
        Ok(())
    }
}

async fn make_room(
    group: &DiskGroup,
    id: RunId,
    file: Option<File>,
    (end, expected_bytes, whole_bytes): (u64, u64, Option<u64>),
    fills: bool,
) -> Result<File, conclave_storage::Error> {
    let rounded = |size: u64| match fills {
        true => group.size_to_fill(size).max(end),
        false => size.next_multiple_of(group.extent_size()),
    };
    let modest = end + if expected_bytes > 0 { end / 4 } else { 0 };
    let wanted = match &file {
        None => end.max(expected_bytes),
        Some(file) if file.size() >= end => return Ok(file.clone()),
        Some(_) => whole_bytes.map_or(modest, |whole| end.next_multiple_of(whole)),
    };
    let grow = async |size| match &file {
        None => group.create(&id.file_name(), rounded(size), id.file_options()).await,
        Some(file) => group.extend(file.name(), rounded(size)).await.map(|()| file.clone()),
    };
    match grow(wanted).await {
        Err(conclave_storage::Error::NoSpace { .. })
            if whole_bytes.is_some() && modest < wanted =>
        {
            group.runtime().probe("runs: a load had no room for a whole file");
            grow(modest).await
        }
        grown => grown,
    }
}

async fn write_in_pieces(
    store: &Store,
    file: &File,
    (mut offset, mut bytes): (u64, Bytes),
    mut pace: Pace,
) -> Result<(), conclave_storage::Error> {
    let mut in_flight = VecDeque::new();
    while !bytes.is_empty() || !in_flight.is_empty() {
        if bytes.is_empty() || in_flight.len() == WRITES_AT_ONCE {
            let oldest: Task<_> = in_flight.pop_front().expect("one is in flight");
            oldest.await.unwrap_or(Err(conclave_storage::Error::Evicted))?;
            continue;
        }
        let piece = bytes.split_to(bytes.len().min(store.settings().write_blocks * BLOCK_SIZE));
        let (file, length) = (file.clone(), piece.len());
        store.counters().count_write(length);
        let (own_store, began) = (store.clone(), store.runtime().now());
        let write = async move {
            file.write(offset, piece, Priority::Background).await?;
            own_store.counters().count_write_time(own_store.runtime().now() - began);
            Ok(())
        };
        in_flight.push_back(store.runtime().spawn_owned(write));
        offset += length as u64;
        pace.spend(store.runtime(), length).await;
    }
    Ok(())
}
