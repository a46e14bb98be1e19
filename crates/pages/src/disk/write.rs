//! Writing pages to disk.

use std::sync::Arc;

use conclave_cluster::Awaited;
use conclave_redo::{Lsn, Redo};
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;
use tokio::sync::{Notify, Semaphore};

use crate::cache::{BufferCache, Round};
use crate::context::Context;
use crate::error::Error;
use crate::event::Event;
use crate::file::DataFile;
use crate::locks::Locks;
use crate::page::{self, Mode, PageId, Version};

/// Copies of pages, in order, whose frames are marked as being written.
#[derive(Default)]
struct Batch {
    pages: Vec<(PageId, Version)>,
    blocks: Vec<u8>,
    logged_at: Lsn,
    /// How many of them a checkpoint is waiting for.
    behind: usize,
}

impl Batch {
    fn ids(&self) -> Vec<PageId> {
        self.pages.iter().map(|&(page, _)| page).collect()
    }
}

pub(crate) struct PageWriter {
    pub(super) context: Context,
    pub(super) cache: Arc<BufferCache>,
    redo: Redo,
    pub(super) file: Arc<DataFile>,
    pub(super) locks: Arc<Locks>,
    batch_written: Notify,
}

impl PageWriter {
    pub fn start(
        context: &Context,
        cache: &Arc<BufferCache>,
        redo: &Redo,
        file: &Arc<DataFile>,
        locks: &Arc<Locks>,
    ) -> Arc<Self> {
        let batch_written = Default::default();
        let writer = Arc::new(Self {
            context: context.clone(),
            cache: cache.clone(),
            redo: redo.clone(),
            file: file.clone(),
            locks: locks.clone(),
            batch_written,
        });
        context.spawn(writer.clone().write_overdue());
        writer
    }

    pub fn file(&self) -> &DataFile {
        &self.file
    }

    /// Writes those of `pages` that are dirty here and not being written. They stay open to latches
    /// meanwhile, but cannot leave. This future must not be dropped while the instance lives.
    async fn write_batch(
        self: &Arc<Self>,
        mut pages: Vec<PageId>,
        priority: Priority,
    ) -> Result<Vec<PageId>, Error> {
        pages.sort_unstable();
        let batch = self.copy_dirty(pages.into_iter());
        let (pages, behind) = (batch.ids(), batch.behind);
        // Even with none behind, since a round may begin meanwhile.
        let _waiting = self.context.checkpoint.wait(Awaited::Disks);
        let blocks = self.seal(batch).await?;
        if priority == Priority::Background {
            self.context.runtime.probe("pages: a checkpoint is writing a batch");
        }
        let observe = |is_in_flight| {
            for &page in &pages {
                self.context.observe(|| Event::Writing {
                    page,
                    owner: self.context.me,
                    is_in_flight,
                });
            }
        };
        observe(true);
        self.store(&pages, blocks, priority).await?;
        observe(false);
        self.context.checkpoint.advance(behind);
        self.end_writes(&pages);
        Ok(pages)
    }

    /// The first step of a write. [`PageWriter::end_writes`] must follow.
    fn copy_dirty(&self, pages: impl Iterator<Item = PageId>) -> Batch {
        let mut batch = Batch::default();
        batch.blocks.reserve(pages.size_hint().0 * BLOCK_SIZE);
        for page in pages {
            let Some(frame) = self.cache.find(page) else { continue };
            let mut contents = frame.contents.write();
            if frame.allows(page, Mode::Shared) && frame.begin_write(&mut contents) {
                page::append_block(&mut batch.blocks, page, contents.version, contents.body());
                batch.pages.push((page, contents.version));
                batch.behind += usize::from(frame.is_behind(self.cache.round()));
                batch.logged_at = batch.logged_at.max(contents.logged_at);
            }
        }
        batch
    }

    /// Returns the batch's blocks once they may leave.
    async fn seal(&self, mut batch: Batch) -> Result<Vec<u8>, Error> {
        let tag = self.file.tags().written;
        batch.blocks.chunks_mut(BLOCK_SIZE).for_each(|block| page::seal(tag, block));
        if !self.context.runtime.planted(Bug("WriteBeforeRedo")) {
            self.redo.durable(batch.logged_at).await?;
        }
        let durable = self.redo.durable_position();
        assert!(
            batch.logged_at <= durable || self.context.runtime.planted(Bug("WriteBeforeRedo")),
            "pages invariant 2: pages are written before their redo"
        );
        for (page, version) in batch.pages {
            self.context.observe(|| Event::Left { page, version, durable });
        }
        Ok(batch.blocks)
    }

    fn end_writes(&self, pages: &[PageId]) {
        pages.iter().for_each(|&page| self.locks.finish_write(page));
        self.batch_written.notify_waiters();
    }

    /// Starts a write that goes on whatever becomes of the caller, and then runs `afterwards`.
    pub fn spawn_write(
        self: &Arc<Self>,
        pages: Vec<PageId>,
        priority: Priority,
        afterwards: impl FnOnce() + Send + 'static,
    ) {
        let writer = self.clone();
        self.context.spawn(async move {
            writer.write_batch(pages, priority).await?;
            afterwards();
            Ok(())
        });
    }

    /// The same, but the future gives those of `pages` that the write has taken.
    pub fn write_now(
        self: &Arc<Self>,
        pages: Vec<PageId>,
        priority: Priority,
    ) -> impl Future<Output = Result<Vec<PageId>, Error>> + use<> {
        let (writer, (done, written)) = (self.clone(), tokio::sync::oneshot::channel());
        self.context.spawn(async move {
            done.send(writer.write_batch(pages, priority).await?).ok();
            Ok(())
        });
        async { written.await.map_err(|_| Error::Evicted) }
    }

    /// Starts writing `pages`, with a permit from `batches` for each batch in flight.
    pub async fn start_writes(
        self: &Arc<Self>,
        pages: &[PageId],
        priority: Priority,
        batches: &Arc<Semaphore>,
    ) {
        for batch in pages.chunks(self.context.settings.write_batch_pages) {
            let permit = batches.clone().acquire_owned().await.expect("it is never closed");
            self.spawn_write(batch.to_vec(), priority, || drop(permit));
        }
    }

    /// Returns once none of `pages` has changes from before `round` that are not on disk. A page that
    /// leaves meanwhile is its next owner's concern.
    pub async fn write_all(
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
    async fn write_overdue(self: Arc<Self>) -> Result<(), Error> {
        let batches = Arc::new(Semaphore::new(self.context.settings.write_batches));
        loop {
            let pages = self.locks.disk_work().next_writes().await;
            self.start_writes(&pages, Priority::Read, &batches).await;
        }
    }
}
