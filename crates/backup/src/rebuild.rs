//! Merging a backup's pages with their redo.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use conclave_pages::{Apply, PageCopy, PageId, Version};
use conclave_runtime::Watched;
use conclave_tree::Muster;
use futures::{StreamExt, TryStreamExt, stream};

use crate::part::{Kind, Reader};
use crate::run::read_all;
use crate::{
    Contents, Error, Manifest, PageStream, Progress, Result, Settings, Store, Tally, base,
};

/// Reads all of a backup and rebuilds every page, as a restore would, but writes nothing.
pub async fn verify(
    store: Arc<dyn Store>,
    manifest: &Manifest,
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<()> {
    verify_contents((&store, manifest).into(), settings, progress).await
}

/// The same for one that may be converted.
pub async fn verify_contents(
    contents: Contents<'_>,
    settings: &Settings,
    progress: &Watched<Progress>,
) -> Result<()> {
    let Contents { store, manifest, .. } = contents;
    let run_blocks = Tally { total: manifest.run_blocks(), ..Tally::default() };
    progress.set(Progress {
        total_pages: contents.page_count(),
        run_blocks,
        ..Progress::default()
    });
    let files = store.list().await?;
    let note = |blocks| progress.update(|progress| progress.run_blocks.done += blocks);
    for piece in Vec::from_iter(manifest.runs.iter().flat_map(|run| run.pieces(&files))) {
        read_all(&**store, piece.batches(settings.batch_pages), note).await?;
    }
    let report = |pages| progress.update(|progress| progress.done_pages = pages);
    read_through(contents, settings, report).await
}

/// Rebuilds every page, and now and then reports how many are done.
pub(crate) async fn read_through(
    contents: Contents<'_>,
    settings: &Settings,
    report: impl Fn(u64),
) -> Result<()> {
    let mut pages = contents.pages_from(PageId(0), settings);
    while let Some(last) = next_batch(&mut pages, settings).await?.last() {
        report(last.page().0 + 1);
    }
    report(contents.page_count());
    Ok(())
}

/// It is empty at the end.
pub(crate) async fn next_batch(
    pages: &mut PageStream<'_>,
    settings: &Settings,
) -> Result<Vec<PageCopy>> {
    let mut batch = Vec::new();
    while (batch.len() as u64) < settings.batch_pages
        && let Some(page) = pages.try_next().await?
    {
        batch.push(page);
    }
    Ok(batch)
}

/// Gives the pages as they were at the backup's instant, in order, leaving out the blank ones.
pub struct Rebuild {
    readers: Vec<Reader>,
    /// The next change of each reader that has one.
    heads: BinaryHeap<Reverse<(PageId, Version, usize)>>,
    first: PageId,
    page_count: u64,
    apply: Apply,
    /// Absent for trees of another format.
    muster: Option<Muster>,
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
        let mut muster = prelude.muster.take().unwrap_or_default();
        drop(prelude);
        muster.reach(end).map_err(Error::MissingPage)?;
        muster.skip_to(first);
        Ok(Self { muster: Some(muster), ..Self::open(store, manifest, first, settings).await? })
    }

    /// For a backup whose trees have an earlier format, the changes of which `apply` knows.
    pub async fn start_with(
        apply: Apply,
        (store, manifest): (&Arc<dyn Store>, &Manifest),
        settings: &Settings,
    ) -> Result<Self> {
        Ok(Self { apply, muster: None, ..Self::open(store, manifest, PageId(0), settings).await? })
    }

    pub fn into_stream(self) -> PageStream<'static> {
        let next = |mut rebuild: Self| async move {
            Ok(rebuild.next_pages(1).await?.pop().map(|page| (page, rebuild)))
        };
        stream::try_unfold(self, next).fuse().boxed()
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
        let (page_count, muster) = (manifest.page_count, Some(Muster::default()));
        let (heads, apply) = (BinaryHeap::new(), conclave_tree::apply);
        let mut rebuild = Self { readers, heads, first, page_count, apply, muster };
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
            self.muster.as_mut().map_or(Ok(()), Muster::finish).map_err(Error::MissingPage)?;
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
            self.muster
                .as_mut()
                .map_or(Ok(()), |it| it.count(&copy))
                .map_err(Error::MissingPage)?;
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
            copy.advance(self.apply, &change);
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
