//! Reading pages from disk, and rebuilding lost ones.

use std::sync::Arc;
use std::time::Duration;

use conclave_storage::Priority;

use crate::context::Context;
use crate::error::Error;
use crate::file::DataFile;
use crate::locks::{Job, Loaded, Locks};
use crate::page::{self, Apply, BLANK, Block, Body, FORMAT, PageCopy, PageId, Version};
use crate::replay::LostRedo;
use crate::stored::{StoredPage, UNKNOWN_FLOOR};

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
                    let loaded = Loaded { version: *version, body, is_dirty: true };
                    loader.finish(page, job, loaded, Version(0));
                }
                Ok(())
            });
        }
    }

    async fn read_run(self: Arc<Self>, run: Vec<(PageId, Job)>) -> Result<(), Error> {
        let (first, last) = (run[0].0, run[run.len() - 1].0);
        let stored = self.file.read(first, last.0 + 1 - first.0, Priority::Read).await;
        self.context.counters.pages_read.add(run.len());
        for (page, job) in run {
            let agreed =
                stored.as_ref().ok().map(|it| it.page(page)).filter(|it| it.is_unanimous());
            match agreed.map(|it| (it.blocks[0], it.floor())) {
                Some((Block::Sound(version, body), floor)) if version >= floor => {
                    self.finish(page, job, Loaded { version, body, is_dirty: false }, floor);
                }
                _ => self.context.spawn(self.clone().read_all_copies(page, job)),
            }
        }
        Ok(())
    }

    /// For a page whose copies and mark did not agree on a sound block.
    async fn read_all_copies(self: Arc<Self>, page: PageId, job: Job) -> Result<(), Error> {
        let stored = match self.file.read_page(page).await {
            Ok(stored) => stored,
            Err(conclave_storage::Error::Evicted) => return Err(Error::Evicted),
            Err(conclave_storage::Error::Unreadable) => return self.retry(page, job).await,
            Err(error) => return self.fail(page, job, None, error.into()).await,
        };
        let stored = stored.page(page);
        if let Some(format) = stored.copies.iter().find_map(|it| page::unknown_format(page, it)) {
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
        let Some((version, body)) = self.start_for(page, &job, &stored) else {
            return match (stored.is_complete, &job) {
                (true, _) => self.fail(page, job, None, Error::Corrupt(page)).await,
                (false, Job::Load) => self.refuse_for_now(page).await,
                (false, _) => self.retry(page, job).await,
            };
        };
        let may_repair = version > Version(0) || stored.is_complete;
        let is_dirty = may_repair && !stored.is_unanimous();
        if is_dirty && matches!(job, Job::Borrow(_)) {
            // Only the owner may repair it. The borrower will come back for the lock.
            return Ok(());
        }
        if is_dirty && matches!(job, Job::Load) {
            tracing::warn!(%page, "a copy of a page is damaged, and will be repaired");
            self.context.runtime.probe("pages: a damaged copy was repaired");
            self.context.counters.repaired_pages.add(1);
            self.finish(page, job, Loaded { version, body, is_dirty }, stored.floor());
            self.locks.disk_work().write_soon(page);
        } else {
            self.finish(page, job, Loaded { version, body, is_dirty }, stored.floor());
        }
        Ok(())
    }

    /// The copy that `job` can begin with. The logs may yet bring an outdated one up to its mark, and if
    /// they do, that vouches for one that is set aside.
    fn start_for<'a>(
        &self,
        page: PageId,
        job: &Job,
        stored: &StoredPage<'a>,
    ) -> Option<(Version, &'a Body)> {
        let Job::Rebuild(redo) = job else {
            let current = stored.current();
            if current.is_none() && stored.best().is_some() && matches!(job, Job::Load) {
                tracing::error!(%page, "no disk that is online is known to have a page's last write");
                self.context.runtime.probe("pages: the witness refused an old page");
            }
            return current;
        };
        let from_nothing =
            || self.is_all_in_logs(page, redo, stored).then_some((Version(0), &BLANK));
        let leads_to_mark = |&(version, body): &(Version, &Body)| {
            let mut copy = PageCopy::new(page, version, body);
            redo.replay_up_to(stored.mark.version, self.apply, &mut copy)
                && stored.is_marked(copy.version, &copy.body)
        };
        stored.best().or_else(from_nothing).or_else(|| stored.set_aside().find(leads_to_mark))
    }

    /// Whether a dead owner's first write of a page has been set aside, beside its mirror's zeros. The logs
    /// then reach its version. If they do not, the zeros are damage, and the logs would give an old page.
    fn is_all_in_logs(&self, page: PageId, redo: &LostRedo, stored: &StoredPage) -> bool {
        let mut rebuilt = PageCopy::new(page, Version(0), &BLANK);
        let blocks = || stored.blocks.iter().copied().zip(&stored.copies);
        blocks().any(|(block, _)| block == Block::Zeros)
            && redo.replay(self.apply, &mut rebuilt)
            && blocks().all(|(block, copy)| {
                block != Block::SetAside || page::label_of(copy).1 <= rebuilt.version
            })
    }

    /// Every page passes here, and none below its `floor`.
    fn finish(self: &Arc<Self>, page: PageId, job: Job, loaded: Loaded<'_>, floor: Version) {
        assert!(
            loaded.version >= floor || matches!(job, Job::Rebuild(_)),
            "pages invariant 9: page {page} is older than its mark"
        );
        let copy = || PageCopy::new(page, loaded.version, loaded.body);
        match job {
            Job::Load => self.locks.finish_load(page, Ok(loaded)),
            Job::Rebuild(ref redo) => {
                let mut copy = copy();
                let is_whole = redo.replay(self.apply, &mut copy);
                if is_whole && floor == UNKNOWN_FLOOR {
                    self.context.spawn(self.clone().retry(page, job));
                } else if is_whole && copy.version >= floor {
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

    /// The logs do not reach back to the copy that was read, or not on to its mark. A mirror may be newer.
    async fn rebuild_from_newest_copy(
        self: Arc<Self>,
        page: PageId,
        job: Job,
        stuck: PageCopy,
    ) -> Result<(), Error> {
        let stored = match self.file.read_page(page).await {
            Err(conclave_storage::Error::Unreadable) => return self.retry(page, job).await,
            stored => stored?,
        };
        let stored = stored.page(page);
        match stored.best().filter(|&(version, _)| version > stuck.version) {
            Some((version, body)) => {
                self.finish(page, job, Loaded { version, body, is_dirty: true }, stored.floor());
                Ok(())
            }
            None if !stored.is_complete => self.retry(page, job).await,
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
        self.file.read_page(page).await.is_ok_and(|stored| {
            let stored = stored.page(page);
            stored.is_complete
                && stored.blocks.contains(&Block::SetAside)
                && stored.best().is_none()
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
        // Its redo is about to go, and then an old copy would pass for the current one.
        if let Job::Rebuild(redo) = &job {
            // Even a copy that is condemned can return, with a disk that goes back.
            self.file.forsake(page, redo.last_version()).await?;
            if !self.is_only_set_aside(page).await {
                let remains = remains.unwrap_or_else(|| PageCopy::new(page, Version(0), &BLANK));
                self.file.condemn(&remains).await?;
            }
        }
        self.locks.finish_load(page, Err(error));
        Ok(())
    }
}
