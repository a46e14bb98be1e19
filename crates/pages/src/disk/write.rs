//! Writing pages to disk, and growing the file that they lie in.

use std::sync::Arc;

use bytes::Bytes;
use conclave_redo::Lsn;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use tokio::sync::Semaphore;

use crate::checkpoint::Round;
use crate::disk::load::offset_of;
use crate::page::{self, Mode, PageId, Version};
use crate::{Error, Event, Instance, Pages};

/// The most pages in one write. A disk lets redo go ahead only between writes.
const WRITE_PAGES_MAX: usize = 32;

/// Copies of pages, in order, whose frames are marked as being written.
#[derive(Default)]
pub(crate) struct Batch {
    pub pages: Vec<(PageId, Version)>,
    blocks: Vec<u8>,
    logged_at: Lsn,
}

impl Batch {
    pub fn ids(&self) -> Vec<PageId> {
        self.pages.iter().map(|&(page, _)| page).collect()
    }
}

/// One write for each run of neighbouring pages.
pub(crate) fn join_neighbours(pages: &[PageId], mut blocks: Bytes) -> Vec<(u64, Bytes)> {
    let runs = pages.chunk_by(|a, b| a.next() == *b).flat_map(|run| run.chunks(WRITE_PAGES_MAX));
    runs.map(|run| (offset_of(run[0]), blocks.split_to(run.len() * BLOCK_SIZE))).collect()
}

impl Instance {
    /// Writes those of `pages` that are dirty here and not being written. They stay open to latches
    /// meanwhile, but cannot leave. This future must not be dropped while the instance lives.
    async fn write_batch(
        self: &Arc<Self>,
        mut pages: Vec<PageId>,
        priority: Priority,
    ) -> Result<(), Error> {
        pages.sort_unstable();
        let batch = self.copy_dirty(pages.into_iter());
        let pages = batch.ids();
        let blocks = self.seal(batch).await?;
        let observe = |is_in_flight| {
            for &page in &pages {
                self.observe(|| Event::Writing { page, owner: self.me, is_in_flight });
            }
        };
        observe(true);
        self.store(&pages, blocks, priority).await?;
        observe(false);
        self.end_writes(&pages);
        Ok(())
    }

    /// The first step of a write. [`Instance::end_writes`] must follow.
    pub(crate) fn copy_dirty(&self, pages: impl Iterator<Item = PageId>) -> Batch {
        let mut batch = Batch::default();
        batch.blocks.reserve(pages.size_hint().0 * BLOCK_SIZE);
        for page in pages {
            let Some(frame) = self.cache.find(page) else { continue };
            let mut contents = frame.contents.write();
            if frame.allows(page, Mode::Shared) && frame.begin_write(&mut contents) {
                page::append_block(&mut batch.blocks, page, contents.version, contents.body());
                batch.pages.push((page, contents.version));
                batch.logged_at = batch.logged_at.max(contents.logged_at);
            }
        }
        batch
    }

    /// Returns the batch's blocks once they may leave.
    pub(crate) async fn seal(&self, mut batch: Batch) -> Result<Vec<u8>, Error> {
        batch.blocks.chunks_mut(BLOCK_SIZE).for_each(page::set_checksum);
        if !self.runtime.planted(Bug::WriteBeforeRedo) {
            self.redo.durable(batch.logged_at).await?;
        }
        let durable = self.redo.durable_position();
        for (page, version) in batch.pages {
            self.observe(|| Event::Left { page, version, durable });
        }
        Ok(batch.blocks)
    }

    /// Puts the blocks of `pages`, which are in order, on every mirror.
    pub(crate) async fn store(
        &self,
        pages: &[PageId],
        blocks: Vec<u8>,
        priority: Priority,
    ) -> Result<(), Error> {
        let blocks = Bytes::from(blocks);
        let writes = join_neighbours(pages, blocks.clone());
        self.counters.disk_writes.add(writes.len());
        self.counters.pages_written.add(pages.len());
        self.file.write_many(writes, priority).await?;
        for (page, version) in blocks.chunks(BLOCK_SIZE).map(page::label_of) {
            self.observe(|| Event::Stored { page, version });
        }
        Ok(())
    }

    pub(crate) fn end_writes(self: &Arc<Self>, pages: &[PageId]) {
        for &page in pages {
            self.cache.find(page).expect("a page stays while it is written").end_write();
            self.holder(page).advance(self, page);
        }
        self.batch_written.notify_waiters();
    }

    /// Starts a write that goes on whatever becomes of the caller, and then runs `afterwards`.
    pub(crate) fn spawn_write(
        self: &Arc<Self>,
        pages: Vec<PageId>,
        priority: Priority,
        afterwards: impl FnOnce(&Arc<Self>) + Send + 'static,
    ) {
        self.spawn(|instance| async move {
            instance.write_batch(pages, priority).await?;
            afterwards(&instance);
            Ok(())
        });
    }

    /// Starts writing `pages`, with a permit from `batches` for each batch in flight.
    pub(crate) async fn start_writes(
        self: &Arc<Self>,
        pages: &[PageId],
        priority: Priority,
        batches: &Arc<Semaphore>,
    ) {
        for batch in pages.chunks(self.settings.write_batch_pages) {
            let permit = batches.clone().acquire_owned().await.expect("it is never closed");
            self.spawn_write(batch.to_vec(), priority, |_| drop(permit));
        }
    }

    /// Returns once none of `pages` has changes from before `round` that are not on disk. A page that
    /// leaves meanwhile is its next owner's concern.
    pub(crate) async fn write_all(
        self: &Arc<Self>,
        mut pages: Vec<PageId>,
        round: Round,
        batches: &Arc<Semaphore>,
    ) {
        let frame = |page| self.cache.find(page);
        pages.sort_unstable();
        loop {
            let written = self.batch_written.notified();
            pages.retain(|&page| frame(page).is_some_and(|frame| frame.is_behind(round)));
            if pages.is_empty() {
                return;
            }
            let is_idle = |page: &PageId| frame(*page).is_none_or(|frame| !frame.is_writing());
            let idle: Vec<PageId> = pages.iter().copied().filter(is_idle).collect();
            self.start_writes(&idle, Priority::Background, batches).await;
            written.await;
        }
    }

    /// Writes the pages that somebody is waiting for.
    pub(crate) async fn write_overdue(self: Arc<Self>) -> Result<(), Error> {
        let batches = Arc::new(Semaphore::new(self.settings.write_batches));
        loop {
            let pages = self.overdue_writes.take().await;
            self.start_writes(&pages, Priority::Read, &batches).await;
        }
    }
}

impl Pages {
    /// How many pages exist, as far as this instance has heard.
    pub fn capacity(&self) -> u64 {
        self.0.file.size() / BLOCK_SIZE as u64
    }

    /// Whether somebody has asked for more than `page_count` pages, as far as the size shows.
    pub fn has_grown_beyond(&self, page_count: u64) -> bool {
        let ample = self.0.ample_size(offset_of(PageId(page_count)));
        self.0.file.size() > ample.next_multiple_of(self.0.group.extent_size())
    }

    /// Makes sure that the pages below `page_count` exist.
    pub async fn ensure_capacity(&self, page_count: u64) -> Result<(), Error> {
        let needed = offset_of(PageId(page_count));
        if needed <= self.0.file.size() {
            return Ok(());
        }
        self.0.unless_blocked(self.0.grow_file(needed)).await
    }
}

impl Instance {
    fn ample_size(&self, needed: u64) -> u64 {
        needed + (needed / 4).min(self.settings.growth_bytes)
    }

    async fn grow_file(&self, needed: u64) -> Result<(), Error> {
        let _alone = self.growing.lock().await;
        for size in [self.ample_size(needed), needed] {
            if needed <= self.file.size() {
                return Ok(());
            }
            let size = size.next_multiple_of(self.group.extent_size());
            match self.group.extend(crate::DATA_FILE, size).await {
                // Another instance may have been quicker, or a smaller step may still fit.
                Ok(_) | Err(conclave_storage::Error::WouldShrink { .. }) => {}
                Err(conclave_storage::Error::NoSpace { .. }) => {}
                Err(error) => return Err(error.into()),
            }
            self.file.refresh().await?;
        }
        if needed <= self.file.size() { Ok(()) } else { Err(Error::NoSpace) }
    }
}
