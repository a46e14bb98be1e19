//! Merging a backup's pages with their redo.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use conclave_pages::{PageCopy, PageId, Version};
use conclave_runtime::Watched;
use conclave_tree::Muster;

use crate::part::{Kind, Reader};
use crate::run::batches;
use crate::{Error, Manifest, Progress, Result, Settings, Store, Tally, base};

/// Reads all of a backup and rebuilds every page, as a restore would, but writes nothing.
pub async fn verify(
    store: Arc<dyn Store>,
    manifest: &Manifest,
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<()> {
    let run_blocks = Tally { total: manifest.run_blocks(), ..Tally::default() };
    progress.set(Progress { total_pages: manifest.page_count, run_blocks, ..Progress::default() });
    let files = store.list().await?;
    for piece in manifest.runs.iter().flat_map(|run| run.pieces(&files)) {
        for blocks in batches(piece.blocks.clone(), settings.batch_pages) {
            piece.read(&*store, blocks.clone()).await?;
            progress.update(|progress| progress.run_blocks.done += blocks.end - blocks.start);
        }
    }
    let report = |pages| progress.update(|progress| progress.done_pages = pages);
    read_through(&store, manifest, settings, report).await
}

/// Rebuilds every page, and now and then reports how many are done.
pub(crate) async fn read_through(
    store: &Arc<dyn Store>,
    manifest: &Manifest,
    settings: &Settings,
    report: impl Fn(u64),
) -> Result<()> {
    let mut rebuild = Rebuild::start(store, manifest, PageId(0), settings).await?;
    while let Some(last) = rebuild.next_pages(settings.batch_pages).await?.last() {
        report(last.page().0 + 1);
    }
    report(manifest.page_count);
    Ok(())
}

/// Gives the pages as they were at the backup's instant, in order, leaving out the blank ones.
pub struct Rebuild {
    readers: Vec<Reader>,
    /// The next change of each reader that has one.
    heads: BinaryHeap<Reverse<(PageId, Version, usize)>>,
    first: PageId,
    page_count: u64,
    muster: Muster,
}

impl Rebuild {
    pub async fn start(
        store: &Arc<dyn Store>,
        manifest: &Manifest,
        first: PageId,
        settings: &Settings,
    ) -> Result<Self> {
        if first == PageId(0) {
            return Self::open(store, manifest, first, settings).await;
        }
        let mut prelude = Self::open(store, manifest, PageId(0), settings).await?;
        let end = first.min(Muster::FIRST_SKIPPABLE);
        prelude.next_pages_before(end, u64::MAX).await?;
        let mut muster = std::mem::take(&mut prelude.muster);
        drop(prelude);
        muster.reach(end).map_err(Error::MissingPage)?;
        muster.skip_to(first);
        Ok(Self { muster, ..Self::open(store, manifest, first, settings).await? })
    }

    async fn open(
        store: &Arc<dyn Store>,
        manifest: &Manifest,
        first: PageId,
        settings: &Settings,
    ) -> Result<Self> {
        let parts = manifest.parts.iter().copied().filter(|part| part.last_page >= first);
        let (redo, pages): (Vec<_>, _) = parts.partition(|part| part.kind == Kind::Redo);
        let redo_bytes = settings.read_ahead_bytes / redo.len().max(1);
        let redo = redo.into_iter().map(|it| Reader::new(store.clone(), [it].into(), redo_bytes));
        let readers = redo.chain(base::readers(store, pages, settings.read_ahead_bytes)).collect();
        let (page_count, muster) = (manifest.page_count, Muster::default());
        let mut rebuild = Self { readers, heads: BinaryHeap::new(), first, page_count, muster };
        for index in 0..rebuild.readers.len() {
            rebuild.readers[index].fill().await?;
            rebuild.enter(index);
        }
        Ok(rebuild)
    }

    /// The next `count` pages, or all that are left.
    pub async fn next_pages(&mut self, count: u64) -> Result<Vec<PageCopy>> {
        let pages = self.next_pages_before(PageId(u64::MAX), count).await?;
        if self.heads.is_empty() {
            self.muster.finish().map_err(Error::MissingPage)?;
        }
        Ok(pages)
    }

    async fn next_pages_before(&mut self, end: PageId, count: u64) -> Result<Vec<PageCopy>> {
        let mut pages = Vec::new();
        while (pages.len() as u64) < count
            && let Some(&Reverse((page, ..))) = self.heads.peek()
            && page < end
        {
            let (copy, latest) = self.replay(page).await?;
            if page < self.first || latest == Version(0) {
                continue;
            } else if page.0 >= self.page_count {
                return Err(Error::Damaged(format!("page {page} lies beyond its end")));
            } else if copy.version() != latest {
                let missing = copy.version().next();
                return Err(Error::Damaged(format!("change {missing} of page {page} is missing")));
            }
            self.muster.count(&copy).map_err(Error::MissingPage)?;
            pages.push(copy);
        }
        Ok(pages)
    }

    /// Takes all changes of `page`. Returns as far as they lead, and the latest version among them.
    async fn replay(&mut self, page: PageId) -> Result<(PageCopy, Version)> {
        let (mut copy, mut latest) = (PageCopy::blank(page), Version(0));
        while let Some(&Reverse((next, version, index))) = self.heads.peek()
            && next == page
        {
            self.heads.pop();
            let reader = &mut self.readers[index];
            let change = reader.peek().expect("a head is a reader's next change");
            copy.advance(conclave_tree::apply, &change);
            latest = version;
            reader.skip(change.encoded.len());
            reader.fill().await?;
            self.enter(index);
        }
        Ok((copy, latest))
    }

    fn enter(&mut self, index: usize) {
        let head = self.readers[index].peek().map(|it| Reverse((it.page, it.version, index)));
        self.heads.extend(head);
    }
}
