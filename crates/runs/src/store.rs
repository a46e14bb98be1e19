//! What one incarnation has of all runs: their files, the block cache, and counts of its I/O.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::Membership;
use conclave_runtime::Runtime;
use conclave_storage::{DiskGroup, Priority, RUN_FILE_PREFIX};
use conclave_types::Level;
use parking_lot::Mutex;
use quick_cache::sync::{Cache, DefaultLifecycle};
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

use crate::file::{RunFile, storage_error};
use crate::filter::{PLANES, PLANES_MIN};
use crate::layout::RunId;
use crate::pins::Pins;
use crate::residency::Residency;
use crate::{Error, Result, Settings};

/// What the cache itself takes for each entry.
const CACHE_ENTRY_BYTES: u64 = 160;

/// How many blocks of every copy are compared at once.
const REPAIRED_BLOCKS: usize = 256;

/// A run's number, and the first block of what is cached: a block of rows, or a block index.
pub(crate) type BlockKey = (u64, u64);
pub(crate) type BlockCache = Cache<BlockKey, Bytes, BySize, FxBuildHasher>;

#[derive(Clone)]
pub(crate) struct BySize;

impl quick_cache::Weighter<BlockKey, Bytes> for BySize {
    fn weight(&self, _: &BlockKey, bytes: &Bytes) -> u64 {
        bytes.len() as u64 + CACHE_ENTRY_BYTES
    }
}

/// A cheap handle.
#[derive(Clone)]
pub struct Store(Arc<Shared>);

struct Shared {
    runtime: Runtime,
    group: DiskGroup,
    membership: Membership,
    settings: Settings,
    cache: BlockCache,
    residency: Residency,
    unlisted: Mutex<BTreeMap<RunId, Weak<Unlisted>>>,
    pins: Pins,
    counters: Counters,
    is_thrifty: AtomicBool,
}

/// While this lives, the run may yet be listed.
pub(crate) struct Unlisted {
    pub id: RunId,
}

#[derive(Default)]
pub(crate) struct Counters {
    reads: AtomicU64,
    read_bytes: AtomicU64,
    writes: AtomicU64,
    written_bytes: AtomicU64,
    pub false_positives: AtomicU64,
    /// How many writes have ended since somebody last asked, and what they took together.
    write_times: Mutex<(u32, Duration)>,
}

impl Counters {
    pub fn count_read(&self, bytes: usize) {
        self.reads.fetch_add(1, Relaxed);
        self.read_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn count_write_time(&self, time: Duration) {
        let (count, sum) = &mut *self.write_times.lock();
        (*count, *sum) = (count.saturating_add(1), *sum + time);
    }

    pub fn count_write(&self, bytes: usize) {
        self.writes.fetch_add(1, Relaxed);
        self.written_bytes.fetch_add(bytes as u64, Relaxed);
    }
}

/// Counts since this incarnation began, and the present use of memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub reads: u64,
    pub read_bytes: u64,
    /// Not counting the mirrors.
    pub writes: u64,
    pub written_bytes: u64,
    /// Looks into a block for a key that was not there.
    pub false_positives: u64,
    /// Filter planes, prefix ends and block indexes.
    pub resident_bytes: u64,
    pub cached_bytes: u64,
}

impl Store {
    /// Its tasks run in `runtime`'s scope, which should end with the incarnation.
    pub fn open(
        runtime: &Runtime,
        group: &DiskGroup,
        membership: &Membership,
        settings: Settings,
    ) -> Self {
        let (bytes, block) = (settings.memory_bytes, conclave_types::BLOCK_SIZE as u64);
        let options = quick_cache::OptionsBuilder::new()
            .estimated_items_capacity((bytes / block).max(1) as usize)
            .weight_capacity(bytes)
            .shards((bytes >> 20).clamp(1, 32) as usize)
            .build();
        let options = options.expect("both capacities are given");
        let store = Self(Arc::new(Shared {
            runtime: runtime.clone(),
            group: group.clone(),
            membership: membership.clone(),
            cache: Cache::with_options(options, BySize, FxBuildHasher, DefaultLifecycle::default()),
            residency: Residency::new(bytes),
            unlisted: Mutex::default(),
            pins: Pins::default(),
            counters: Counters::default(),
            is_thrifty: false.into(),
            settings,
        }));
        runtime.spawn(store.clone().keep_filters_resident());
        store
    }

    /// Has merges fall due about half as often, for about two more layers. Members that differ in this waste some work.
    pub fn set_thrift(&self, is_thrifty: bool) {
        self.0.is_thrifty.store(is_thrifty, Relaxed);
    }

    pub(crate) fn is_thrifty(&self) -> bool {
        self.0.is_thrifty.load(Relaxed)
    }

    /// The mean of the writes that have ended since the last call, if any has.
    pub fn take_write_time(&self) -> Option<Duration> {
        let (count, sum) = std::mem::take(&mut *self.0.counters.write_times.lock());
        sum.checked_div(count)
    }

    /// Members of the release before could not read a run with more than their own have.
    pub(crate) fn planes_of_new_runs(&self) -> usize {
        let level = self.0.membership.look_at_view(|view| view.level);
        if level >= Level::V0_6 { PLANES } else { PLANES_MIN }
    }

    pub(crate) fn new_id(&self) -> Arc<Unlisted> {
        let id = RunId { maker: self.0.membership.me(), number: self.0.runtime.random() };
        let (handle, mut unlisted) = (Arc::new(Unlisted { id }), self.0.unlisted.lock());
        unlisted.retain(|_, handle| handle.strong_count() > 0);
        unlisted.insert(id, Arc::downgrade(&handle));
        handle
    }

    /// Whether this member is still writing the run, or holds it as a [`NewRun`](crate::NewRun).
    /// For a run whose file has been seen, false is final.
    pub fn may_yet_list(&self, id: RunId) -> bool {
        self.0.unlisted.lock().get(&id).is_some_and(|handle| handle.strong_count() > 0)
    }

    /// Every run that has a file, listed or not.
    pub async fn files(&self) -> Result<Vec<RunId>> {
        self.files_named(RUN_FILE_PREFIX).await
    }

    /// Those of them that this member has made.
    pub async fn own_files(&self) -> Result<Vec<RunId>> {
        self.files_named(&RunId::file_prefix(self.0.membership.me())).await
    }

    async fn files_named(&self, prefix: &str) -> Result<Vec<RunId>> {
        let names = self.0.group.names(prefix).await.map_err(Error::Storage)?;
        Ok(names.iter().filter_map(|name| RunId::of_file(name)).collect())
    }

    /// Frees a run that is not listed and never will be. It may have been freed already. One that is
    /// pinned is left for a later call.
    pub async fn delete(&self, id: RunId) -> Result<()> {
        if self.is_pinned(id).await? {
            self.0.runtime.probe("runs: a pinned run was kept");
            return Ok(());
        }
        match self.0.group.delete(&id.file_name()).await.map_err(|it| storage_error(id, it)) {
            Err(Error::Deleted(_)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Copies each block that is sound somewhere over its other copies. The run may still be being
    /// written, so a block that is sound nowhere means nothing, and its file may shrink or go.
    pub async fn repair_unlisted(&self, id: RunId) -> Result<()> {
        let repair = async {
            let file = self.open_file(id).await?;
            let end = file.file.size() / conclave_types::BLOCK_SIZE as u64;
            for first in (0..end).step_by(REPAIRED_BLOCKS) {
                let blocks = first..end.min(first + REPAIRED_BLOCKS as u64);
                file.compare_copies(blocks, true, Priority::Background).await?;
            }
            Ok(())
        };
        match repair.await {
            Err(Error::Deleted(_) | Error::Damaged(..)) => Ok(()),
            outcome => outcome,
        }
    }

    /// Sound blocks of any run, past the cache.
    pub async fn export(&self, id: RunId, blocks: Range<u64>) -> Result<Bytes> {
        self.open_file(id).await?.read(blocks, Priority::Background).await
    }

    pub(crate) async fn open_file(&self, id: RunId) -> Result<RunFile> {
        let file = self.0.group.open_file(&id.file_name()).await;
        let file = file.map_err(|error| storage_error(id, error))?;
        Ok(RunFile { id, file, runtime: self.0.runtime.clone(), repaired: Arc::default() })
    }

    pub fn statistics(&self) -> Statistics {
        let counters = &self.0.counters;
        Statistics {
            reads: counters.reads.load(Relaxed),
            read_bytes: counters.read_bytes.load(Relaxed),
            writes: counters.writes.load(Relaxed),
            written_bytes: counters.written_bytes.load(Relaxed),
            false_positives: counters.false_positives.load(Relaxed),
            resident_bytes: self.0.residency.resident_bytes(),
            cached_bytes: self.0.cache.weight(),
        }
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    pub(crate) fn group(&self) -> &DiskGroup {
        &self.0.group
    }

    pub(crate) fn cache(&self) -> &BlockCache {
        &self.0.cache
    }

    pub(crate) fn residency(&self) -> &Residency {
        &self.0.residency
    }

    pub(crate) fn pins(&self) -> &Pins {
        &self.0.pins
    }

    pub(crate) fn counters(&self) -> &Counters {
        &self.0.counters
    }
}
