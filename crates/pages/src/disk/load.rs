//! Reading pages from disk, and rebuilding lost ones.

use std::sync::Arc;
use std::time::Duration;

use conclave_storage::{Copies, Priority};

use crate::context::Context;
use crate::error::Error;
use crate::file::{DataFile, offset_of};
use crate::locks::{Job, Loaded, Locks};
use crate::page::{self, Apply, BLANK, Block, FORMAT, PageCopy, PageId, Version};

/// The most pages in one read.
const READ_PAGES_MAX: u64 = 32;
/// The most unwanted pages that are read to join two reads into one.
const GAP_PAGES_MAX: u64 = 3;
/// The pause before a page is read again, when the disks may yet come up with a sound copy.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(crate) struct Loader {
    context: Context,
    file: Arc<DataFile>,
    locks: Arc<Locks>,
    apply: Apply,
}

impl Loader {
    pub fn start(context: &Context, file: &Arc<DataFile>, locks: &Arc<Locks>, apply: Apply) {
        context.spawn(
            Arc::new(Self {
                context: context.clone(),
                file: file.clone(),
                locks: locks.clone(),
                apply,
            })
            .start_reads(),
        );
    }

    /// Starts the reads that have been asked for, joining those of neighbouring pages.
    async fn start_reads(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let mut jobs = self.locks.disk_work().next_loads().await;
            self.rebuild_from_standby_copies(&mut jobs);
            jobs.sort_by_key(|&(page, _)| page);
            let mut jobs = jobs.into_iter().peekable();
            while let Some(job) = jobs.next() {
                let (first, mut last) = (job.0.0, job.0.0);
                let mut run = vec![job];
                while let Some(job) = jobs.next_if(|(PageId(page), _)| {
                    page - last <= GAP_PAGES_MAX + 1 && page - first < READ_PAGES_MAX
                }) {
                    last = job.0.0;
                    run.push(job);
                }
                self.context.spawn(self.clone().read_run(run));
            }
        }
    }

    /// Takes the jobs that need no disk, and starts them.
    fn rebuild_from_standby_copies(self: &Arc<Self>, jobs: &mut Vec<(PageId, Job)>) {
        let standby_copy_of = |job: &Job| match job {
            Job::Rebuild(redo) => redo.trusted_standby_copy().cloned(),
            _ => None,
        };
        let mut copied = jobs.extract_if(.., |(_, job)| standby_copy_of(job).is_some()).peekable();
        while copied.peek().is_some() {
            let some = Vec::from_iter(copied.by_ref().take(READ_PAGES_MAX as usize));
            self.context.runtime.probe("pages: a lost page was rebuilt from its standby copy");
            let loader = self.clone();
            self.context.spawn(async move {
                for (page, job) in some {
                    let standby_copy =
                        standby_copy_of(&job).expect("it was chosen for its standby copy");
                    let PageCopy { version, body, .. } =
                        standby_copy.copy.as_ref().expect("it is seeded");
                    loader.finish(page, job, Loaded { version: *version, body, is_dirty: true });
                }
                Ok(())
            });
        }
    }

    async fn read_run(self: Arc<Self>, run: Vec<(PageId, Job)>) -> Result<(), Error> {
        let (first, last) = (run[0].0, run[run.len() - 1].0);
        let length = (offset_of(last.next()) - offset_of(first)) as usize;
        let copies = self.file.blocks().read_copies(offset_of(first), length, Priority::Read).await;
        self.context.counters.pages_read.add(run.len());
        for (page, job) in run {
            let agreed =
                copies.as_ref().ok().and_then(|it| agreed(it, (page.0 - first.0) as usize));
            match agreed.map(|block| Block::parse(page, block)) {
                Some(Block::Sound(version, body)) => {
                    self.finish(page, job, Loaded { version, body, is_dirty: false });
                }
                _ => self.context.spawn(self.clone().read_all_copies(page, job)),
            }
        }
        Ok(())
    }

    /// For a page whose copies did not agree on a sound block.
    async fn read_all_copies(self: Arc<Self>, page: PageId, job: Job) -> Result<(), Error> {
        let copies = match self.file.copies_of(page).await {
            Ok(copies) => copies,
            Err(conclave_storage::Error::Evicted) => return Err(Error::Evicted),
            Err(conclave_storage::Error::Unreadable) => return self.retry(page, job).await,
            Err(error) => return self.fail(page, job, None, error.into()).await,
        };
        if let Some(format) = copies.current.iter().find_map(|it| page::unknown_format(page, it)) {
            let error = Error::Storage(format!(
                "page {page} has format {format}, and this program knows only format {FORMAT}"
            ));
            // A rebuild that fails condemns its page, so the process stops instead.
            return if matches!(job, Job::Rebuild(_)) {
                Err(error)
            } else {
                self.fail(page, job, None, error).await
            };
        }
        let blocks: Vec<_> = copies.current.iter().map(|copy| Block::parse(page, copy)).collect();
        let from_nothing =
            || self.is_all_in_logs(page, &job, &copies).then_some((Version(0), &BLANK));
        let best = Block::best(&blocks).or_else(from_nothing);
        let Some((version, body)) = best else {
            return match (copies.complete, &job) {
                (true, _) => self.fail(page, job, None, Error::Corrupt(page)).await,
                (false, Job::Load) => self.refuse_for_now(page).await,
                (false, _) => self.retry(page, job).await,
            };
        };
        let may_repair = version > Version(0) || copies.complete;
        let is_dirty = may_repair && blocks.iter().any(|block| *block != blocks[0]);
        if is_dirty && matches!(job, Job::Borrow(_)) {
            // Only the owner may repair it. The borrower will come back for the lock.
            return Ok(());
        }
        if is_dirty && matches!(job, Job::Load) {
            tracing::warn!(%page, "a copy of a page is damaged, and will be repaired");
            self.context.runtime.probe("pages: a damaged copy was repaired");
            self.context.counters.repaired_pages.add(1);
            self.finish(page, job, Loaded { version, body, is_dirty });
            self.locks.disk_work().write_soon(page);
        } else {
            self.finish(page, job, Loaded { version, body, is_dirty });
        }
        Ok(())
    }

    /// Whether a dead owner's first write of a page has been set aside, beside its mirror's zeros. The logs
    /// then reach its version. If they do not, the zeros are damage, and the logs would give an old page.
    fn is_all_in_logs(&self, page: PageId, job: &Job, copies: &Copies) -> bool {
        let Job::Rebuild(redo) = job else { return false };
        let mut rebuilt = PageCopy::new(page, Version(0), &BLANK);
        let blocks = || copies.of_block(0).map(|copy| (Block::parse(page, copy), copy));
        blocks().any(|(block, _)| block == Block::Zeros)
            && redo.replay(self.apply, &mut rebuilt)
            && blocks().all(|(block, copy)| {
                block != Block::SetAside || page::label_of(copy).1 <= rebuilt.version
            })
    }

    fn finish(self: &Arc<Self>, page: PageId, job: Job, loaded: Loaded<'_>) {
        let copy = || PageCopy::new(page, loaded.version, loaded.body);
        match job {
            Job::Load => self.locks.finish_load(page, Ok(loaded)),
            Job::Rebuild(ref redo) => {
                let mut copy = copy();
                if redo.replay(self.apply, &mut copy) {
                    self.context.counters.rebuilt_pages.add(1);
                    // Dirty even if nothing was replayed: its owner may have died between mirrors.
                    // But zeros may be damage, which must not replace a copy that is away.
                    let is_dirty = copy.version > Version(0);
                    let loaded = Loaded { version: copy.version, body: &copy.body, is_dirty };
                    self.locks.finish_load(page, Ok(loaded));
                } else {
                    self.context.spawn(self.clone().rebuild_from_newest_copy(page, job, copy));
                }
            }
            Job::Borrow(borrower) => drop(borrower.send(copy())),
        }
    }

    /// The logs do not reach back to the copy that was read. A mirror may be newer.
    async fn rebuild_from_newest_copy(
        self: Arc<Self>,
        page: PageId,
        job: Job,
        stuck: PageCopy,
    ) -> Result<(), Error> {
        let copies = match self.file.copies_of(page).await {
            Err(conclave_storage::Error::Unreadable) => return self.retry(page, job).await,
            copies => copies?,
        };
        let blocks: Vec<_> = copies.current.iter().map(|copy| Block::parse(page, copy)).collect();
        match Block::best(&blocks).filter(|&(version, _)| version > stuck.version) {
            Some((version, body)) => {
                self.finish(page, job, Loaded { version, body, is_dirty: true });
                Ok(())
            }
            None if !copies.complete => self.retry(page, job).await,
            None => self.fail(page, job, Some(stuck), Error::Corrupt(page)).await,
        }
    }

    /// A read error may pass, and a disk that is away may return. Giving a lost page up is for good,
    /// so that is done only once every copy has been seen.
    async fn retry(self: Arc<Self>, page: PageId, job: Job) -> Result<(), Error> {
        if !matches!(job, Job::Borrow(_)) {
            tracing::error!(%page, "no sound copy of a page can be read just now; trying again");
            self.context.runtime.probe("pages: a page was read again");
            self.context.runtime.sleep(RETRY_PAUSE).await;
            self.locks.disk_work().load(page, job);
        }
        Ok(())
    }

    /// The page is damaged here, and may be whole on a disk that is away.
    async fn refuse_for_now(&self, page: PageId) -> Result<(), Error> {
        tracing::error!(%page, "a page is sound on no disk that is online");
        self.context.runtime.sleep(RETRY_PAUSE).await;
        self.locks.finish_load(page, Err(Error::Unavailable));
        Ok(())
    }

    /// Whether a copy is set aside, and no other could pass for the page once its redo has gone.
    async fn is_only_set_aside(&self, page: PageId) -> bool {
        self.file.copies_of(page).await.is_ok_and(|copies| {
            let blocks = Vec::from_iter(copies.of_block(0).map(|copy| Block::parse(page, copy)));
            copies.complete && blocks.contains(&Block::SetAside) && Block::best(&blocks).is_none()
        })
    }

    async fn fail(
        self: Arc<Self>,
        page: PageId,
        job: Job,
        remains: Option<PageCopy>,
        error: Error,
    ) -> Result<(), Error> {
        if matches!(job, Job::Borrow(_)) {
            return Ok(());
        }
        tracing::error!(%page, %error, "a page cannot be read");
        self.context.runtime.probe("pages: a page has no sound copy");
        if matches!(job, Job::Rebuild(_)) && !self.is_only_set_aside(page).await {
            // Its redo is about to go, and then an old copy would pass for the current one.
            let remains = remains.unwrap_or_else(|| PageCopy::new(page, Version(0), &BLANK));
            self.file.condemn(&remains).await?;
        }
        self.locks.finish_load(page, Err(error));
        Ok(())
    }
}

/// The block at `index`, if every copy has the same. A disk may have lost a write.
fn agreed(copies: &Copies, index: usize) -> Option<&[u8]> {
    let mut blocks = copies.of_block(index);
    blocks.next().filter(|first| blocks.all(|block| block == *first))
}
