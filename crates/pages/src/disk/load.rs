//! Reading pages from disk, and rebuilding lost ones.

use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Need;
use conclave_storage::Priority;
use futures::future::join_all;

use crate::context::Context;
use crate::error::Error;
use crate::file::DataFile;
use crate::locks::{Job, Loaded, Locks};
use crate::page::{self, Apply, BLANK, Block, Body, FORMAT, PageCopy, PageId, Version};
use crate::replay::{Lost, LostRedo};
use crate::stored::StoredPage;
use crate::stranded::{Stranded, StrandedRedo};
use crate::witness::{Mark, SHEET_PAGES};

/// The most pages in one read.
const READ_PAGES_MAX: u64 = 32;
/// The most unwanted pages that are read to join two reads into one.
const GAP_PAGES_MAX: u64 = 3;
/// The pause before a page is read again, when the disks may yet come up with a sound copy.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

/// Divides `jobs`, which are in order, into those whose pages are read together.
pub(crate) fn runs_of<T>(jobs: Vec<(PageId, T)>) -> impl Iterator<Item = Vec<(PageId, T)>> {
    let mut jobs = jobs.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut run = vec![jobs.next()?];
        let (first, mut last) = (run[0].0.0, run[0].0.0);
        while let Some(job) = jobs.next_if(|(PageId(page), _)| {
            page - last <= GAP_PAGES_MAX + 1 && page - first < READ_PAGES_MAX
        }) {
            last = job.0.0;
            run.push(job);
        }
        Some(run)
    })
}

/// The first page of such a run, and how many its read takes.
pub(crate) fn extent_of<T>(run: &[(PageId, T)]) -> (PageId, u64) {
    (run[0].0, run[run.len() - 1].0.0 + 1 - run[0].0.0)
}

/// Groups `pages`, which come with their weights, by their sheets of marks. Neighbours are read together, so each
/// group is in order. Those with the busiest pages come first.
pub(crate) fn busiest_sheets_first(mut pages: Vec<(PageId, usize)>) -> Vec<Vec<(PageId, usize)>> {
    pages.sort_unstable();
    pages.dedup_by_key(|(page, _)| *page);
    let sheets = pages.chunk_by(|a, b| a.0.0 / SHEET_PAGES == b.0.0 / SHEET_PAGES);
    let mut sheets = Vec::from_iter(sheets.map(Vec::from));
    sheets.sort_by_cached_key(|sheet| {
        std::cmp::Reverse(sheet.iter().map(|(_, weight)| weight).sum::<usize>() / sheet.len())
    });
    sheets
}

pub(crate) struct Loader {
    context: Context,
    file: Arc<DataFile>,
    stranded: Arc<StrandedRedo>,
    locks: Arc<Locks>,
    apply: Apply,
}

impl Loader {
    pub fn start(
        context: &Context,
        file: &Arc<DataFile>,
        stranded: &Arc<StrandedRedo>,
        locks: &Arc<Locks>,
        apply: Apply,
    ) {
        context.spawn(
            Arc::new(Self {
                context: context.clone(),
                file: file.clone(),
                stranded: stranded.clone(),
                locks: locks.clone(),
                apply,
            })
            .start_reads(),
        );
    }

    /// Starts all that has been asked for meanwhile, as one wave.
    async fn start_reads(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let mut jobs = self.locks.disk_work().next_loads().await;
            jobs.sort_by_key(|&(page, _)| page);
            let (mut copied, mut lost, mut others) = (Vec::new(), Vec::new(), Vec::new());
            for (page, job) in jobs {
                match job {
                    Job::Rebuild(redo) if redo.warm_spare_copy().is_some() => {
                        copied.push((page, redo))
                    }
                    Job::Rebuild(redo) => lost.push((page, redo)),
                    job => others.push((page, job)),
                }
            }
            while !copied.is_empty() {
                let some = copied.split_off(copied.len().saturating_sub(READ_PAGES_MAX as usize));
                self.context.spawn(self.clone().rebuild_from_warm_spare_copies(some));
            }
            runs_of(lost).for_each(|run| self.context.spawn(self.clone().rebuild_run(run)));
            runs_of(others).for_each(|run| self.context.spawn(self.clone().read_run(run)));
        }
    }

    async fn marks_of(&self, lost: &Lost) -> Vec<Option<Mark>> {
        let marks = lost.iter().map(|(page, _)| self.locks.marks.mark(self.file.witness(), *page));
        join_all(marks).await.into_iter().map(Result::ok).collect()
    }

    /// For those whose marks were not at hand.
    async fn rebuild_from_warm_spare_copies(self: Arc<Self>, lost: Lost) -> Result<(), Error> {
        let (marks, runtime) = (self.marks_of(&lost).await, &self.context.runtime);
        for ((page, mut redo), mark) in lost.into_iter().zip(marks) {
            if let Some(copy) = mark.and_then(|it| self.locks.rebuild_from_copy(&mut redo, it)) {
                self.finish_rebuild(&copy);
            } else {
                runtime.probe("pages: a standby copy was behind its page");
                self.context.spawn(self.clone().rebuild_run(vec![(page, redo)]));
            }
        }
        Ok(())
    }

    /// A rebuilt page is written again anyway, so only a copy that could overrule the first is worth its bytes. None can, if
    /// the first is the very write that its mark names. The marks are as a rule at hand.
    async fn rebuild_run(self: Arc<Self>, run: Lost) -> Result<(), Error> {
        let ((first, count), marks) = (extent_of(&run), self.marks_of(&run).await);
        let takes_one = marks.iter().all(|mark| mark.is_some_and(Mark::names_a_write));
        let copies = match takes_one {
            true => self.file.read_one_copy(first, count).await,
            false => self.file.read_copies(first, count, Priority::Read).await,
        };
        self.context.counters.pages_read.add(run.len());
        for ((page, redo), mark) in run.into_iter().zip(marks) {
            let stored = copies.as_ref().ok().zip(mark);
            let stored = stored.map(|(copies, mark)| {
                StoredPage::among((self.file.tags(), first, copies), page, mark)
            });
            let stored = stored.filter(|it| !takes_one || Mark::of(it.copies[0]) == it.mark);
            self.take_in(page, Job::Rebuild(redo), stored);
        }
        Ok(())
    }

    async fn read_run(self: Arc<Self>, run: Vec<(PageId, Job)>) -> Result<(), Error> {
        let (first, count) = extent_of(&run);
        let stored = self.file.read(first, count, Priority::Read).await;
        self.context.counters.pages_read.add(run.len());
        for (page, job) in run {
            self.take_in(page, job, stored.as_ref().ok().map(|it| it.page(page)));
        }
        Ok(())
    }

    fn take_in(self: &Arc<Self>, page: PageId, job: Job, stored: Option<StoredPage>) {
        let start = stored.filter(StoredPage::is_unanimous).and_then(|it| {
            Some((
                if matches!(job, Job::Rebuild(_)) { it.best() } else { it.current() }?,
                it.floor(),
            ))
        });
        match start {
            Some(((version, body), floor)) => {
                self.finish(page, job, Loaded { version, body, is_dirty: false }, floor)
            }
            _ => self.context.spawn(self.clone().read_all_copies(page, job)),
        }
    }

    /// For a page whose copies and mark did not agree on a sound block.
    async fn read_all_copies(self: Arc<Self>, page: PageId, job: Job) -> Result<(), Error> {
        let stored = match self.file.read_page(page).await {
            Ok(stored) => stored,
            Err(error) => return self.after_error(page, job, error).await,
        };
        let stored = stored.page(page);
        if let Some(format) = stored.copies.iter().find_map(|it| page::unknown_format(page, it)) {
            let error = Error::Storage(format!(
                "page {page} has format {format}, and this program knows only format {FORMAT}"
            ));
            return self.fail(page, job, error);
        }
        let Some((version, body)) = self.start_for(page, &job, &stored) else {
            return self.salvage(page, job).await;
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

    /// The copy that `job` can begin with. The logs may yet bring an outdated one up to its mark.
    fn start_for<'a>(
        &self,
        page: PageId,
        job: &Job,
        stored: &StoredPage<'a>,
    ) -> Option<(Version, &'a Body)> {
        if let Job::Rebuild(redo) = job {
            // The newest copy below the mark may be an earlier database's.
            let mut sound = stored.blocks.iter().filter_map(|it| Block::best(&[*it]));
            let leads_there = |start| self.leads_to(page, start, redo, stored.mark);
            let best = stored.best();
            return best
                .filter(|it| leads_there(*it))
                .or(sound.find(|it| leads_there(*it)))
                .or(best);
        }
        let current = stored.current();
        if current.is_none() && stored.best().is_some() && matches!(job, Job::Load) {
            tracing::error!(%page, "no disk that is online is known to have a page's last write");
            self.context.runtime.probe("pages: the witness refused an old page");
        }
        current
    }

    fn leads_to(&self, page: PageId, start: (Version, &Body), redo: &LostRedo, mark: Mark) -> bool {
        let mut copy = PageCopy::new(page, start.0, start.1);
        redo.replay_up_to(mark.version, self.apply, &mut copy)
            && mark.names((self.file.tags(), page), copy.version, &copy.body)
    }

    /// The current page, if any copy and `redo` give it. A copy that is set aside counts only if that leads
    /// from it to one of the page's `marks`.
    fn rebuild_from_any(
        &self,
        page: PageId,
        stored: &StoredPage,
        (redo, marks): (&LostRedo, &[Mark]),
    ) -> Option<PageCopy> {
        let leads_to_mark =
            |start: &_| marks.iter().any(|it| self.leads_to(page, *start, redo, *it));
        // The redo may need no copy. Without a mark, nothing shows that it is the page's last.
        let is_marked = stored.mark.names_a_write();
        let blank =
            (is_marked || self.is_all_in_logs(page, redo, stored)).then_some((Version(0), &BLANK));
        let mut starts =
            stored.best().into_iter().chain(blank).chain(stored.set_aside().filter(leads_to_mark));
        starts.find_map(|(version, body)| {
            let mut copy = PageCopy::new(page, version, body);
            (redo.replay(self.apply, &mut copy) && copy.version >= stored.floor()).then_some(copy)
        })
    }

    /// Whether the witness or a copy says that the page was never written, and the logs reach the version of any
    /// that is set aside. If they do not, that word is damage, and the logs would give an old page.
    fn is_all_in_logs(&self, page: PageId, redo: &LostRedo, stored: &StoredPage) -> bool {
        let mut rebuilt = PageCopy::new(page, Version(0), &BLANK);
        let blocks = || stored.blocks.iter().copied().zip(&stored.copies);
        (stored.mark == Mark::default() || blocks().any(|(block, _)| block == Block::Zeros))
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
                if redo.replay(self.apply, &mut copy) && copy.version >= floor {
                    self.finish_rebuild(&copy);
                } else {
                    self.context.spawn(self.clone().salvage(page, job));
                }
            }
            Job::Borrow(borrower) => drop(borrower.send(copy())),
        }
    }

    fn finish_rebuild(&self, PageCopy { page, version, body }: &PageCopy) {
        self.context.counters.rebuilt_pages.add(1);
        // Dirty even if nothing was replayed: its owner may have died between mirrors.
        // But zeros may be damage, which must not replace a copy that is away.
        let is_dirty = *version > Version(0);
        self.locks.finish_load(*page, Ok(Loaded { version: *version, body, is_dirty }));
    }

    /// For a page that its best copy does not give. Another may, or the redo that an earlier recovery has kept.
    async fn salvage(self: Arc<Self>, page: PageId, job: Job) -> Result<(), Error> {
        let logged = match &job {
            Job::Borrow(_) => return Ok(()),
            Job::Load => None,
            Job::Rebuild(redo) => Some(redo),
        };
        let away = || Vec::from_iter(self.context.membership.view().disks_away());
        let away_before = away();
        match self.rebuild_or_strand(page, logged).await {
            Ok(Ok(copy)) => self.finish_rebuild(&copy),
            Ok(Err(Error::Unavailable)) => {
                tracing::error!(%page, "a page is sound on no disk that is online");
                // Its client will ask again, whereas a recovery has other pages to see to.
                if logged.is_none() {
                    let _waiting = self.context.membership.note_wait(Need::SoundData, away());
                    self.context.runtime.sleep(RETRY_PAUSE).await;
                    // Some may have asked since a disk came back.
                    if away_before.iter().any(|disk| !away().contains(disk)) {
                        self.locks.disk_work().load(page, job);
                        return Ok(());
                    }
                }
                self.locks.finish_load(page, Err(Error::Unavailable));
            }
            Ok(Err(error)) => self.refuse(page, error),
            Err(error) => return self.after_error(page, job, error).await,
        }
        Ok(())
    }

    /// Unless it can give the page, it sees to it that the logs can do without `logged`.
    async fn rebuild_or_strand(
        &self,
        page: PageId,
        logged: Option<&LostRedo>,
    ) -> Result<Result<PageCopy, Error>, conclave_storage::Error> {
        // In this order: a file of redo is deleted only after its pages have been written.
        let earlier = self.stranded.find(page).await?;
        let stored = self.file.read_page(page).await?;
        let is_mark_away = self.file.witness().awaits(page, &stored.testimony);
        let stored = stored.page(page);
        let entries = logged.map(LostRedo::to_entries).unwrap_or_default();
        let redo = LostRedo::merged(earlier.iter().map(|it| &it.entries[..]).chain([&entries[..]]));
        // An earlier mark says nothing of how far the page has come since, unless the witness still does.
        let witnessed = earlier.iter().filter(|it| it.last_version <= stored.mark.version);
        let marks = Vec::from_iter(witnessed.map(|it| it.mark).chain([stored.mark]));
        if let Some(copy) = self.rebuild_from_any(page, &stored, (&redo, &marks)) {
            if !earlier.is_empty() {
                tracing::warn!(%page, "a page that had no sound copy has been rebuilt");
                self.context.runtime.probe("pages: a stranded page was rebuilt");
            }
            return Ok(Ok(copy));
        }
        if let Some(last_version) = logged.map(LostRedo::last_version) {
            // The mark that is about to be raised may be all that vouches for a copy, so it must be kept too.
            if is_mark_away {
                return Err(conclave_storage::Error::Unreadable);
            }
            self.stranded.keep(Stranded { page, mark: stored.mark, last_version, entries }).await?;
            self.context.runtime.probe("pages: the redo of a stranded page was kept");
            // Otherwise an old copy would pass for the current one, once the logs are cut.
            if self.file.forsake(page, last_version).await.is_err() {
                return Err(conclave_storage::Error::Evicted);
            }
        }
        // While a copy of the page or of its mark is away, that may be whole.
        let is_final = if stored.mark.is_in_doubt() { !is_mark_away } else { stored.is_complete };
        let is_marked = stored.floor() > Version(0) && !stored.mark.is_in_doubt();
        let may_replace = is_final && is_marked && logged.is_none() && !stored.is_beyond_its_mark();
        if let Some(body) = may_replace.then(|| self.file.stand_ins.lock().remove(&page)).flatten()
        {
            // No log leads to it, so it is on the disks before anybody can change it.
            let (version, mut block) = (stored.floor().next(), Vec::new());
            page::append_block(&mut block, page, version, &body);
            page::seal(self.file.tags().written, &mut block);
            let stored = self.file.store(&[page], block, Priority::Read).await;
            return Ok(stored.map(|()| PageCopy { page, version, body }));
        }
        if is_final {
            self.file.note_loss(page);
        }
        Ok(Err(if is_final { Error::Corrupt(page) } else { Error::Unavailable }))
    }

    /// A read error may pass, and space may be made. A lost page waits for either, and keeps its redo in the logs.
    async fn after_error(
        &self,
        page: PageId,
        job: Job,
        error: conclave_storage::Error,
    ) -> Result<(), Error> {
        match (error, &job) {
            (conclave_storage::Error::Evicted, _) => Err(Error::Evicted),
            (_, Job::Borrow(_)) => Ok(()),
            (error @ conclave_storage::Error::Unreadable, _) | (error, Job::Rebuild(_)) => {
                tracing::error!(%page, %error, "no sound copy of a page can be read just now; trying again");
                self.context.runtime.probe("pages: a page was read again");
                self.context.runtime.sleep(RETRY_PAUSE).await;
                self.locks.disk_work().load(page, job);
                Ok(())
            }
            (error, _) => self.fail(page, job, error.into()),
        }
    }

    fn fail(&self, page: PageId, job: Job, error: Error) -> Result<(), Error> {
        match job {
            Job::Borrow(_) => {}
            Job::Load => self.refuse(page, error),
            // Its redo would go with it, so the process stops instead.
            Job::Rebuild(_) => return Err(error),
        }
        Ok(())
    }

    fn refuse(&self, page: PageId, error: Error) {
        tracing::error!(%page, %error, "a page cannot be read");
        self.context.runtime.probe("pages: a page has no sound copy");
        self.locks.finish_load(page, Err(error));
    }
}
