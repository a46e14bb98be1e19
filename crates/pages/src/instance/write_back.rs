//! Emptying the off-load files, once their pairs are quick again.
//!
//! A member sees to its own, and the control node to those of the dead. It locks each page that a file holds, and writes it
//! again. That write is of the same version or a later one, so once it is stamped nobody needs the file.
//!
//! The file's word that it lacks a page is not enough, since its copies may be misread. The data file must have the marked write.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::BLOCK_SIZE;

use crate::error::Error;
use crate::instance::Pages;
use crate::offload::Name;
use crate::page::{Mode, PageId, Version};

const PAUSE: Duration = Duration::from_secs(5);
/// So many pages are locked and written together, unless the cache is small.
const WAVE_PAGES: usize = 32;
/// A page may be taken away before it is written, or be in the middle of another write.
const ATTEMPTS: usize = 8;

impl Pages {
    pub(super) async fn write_back_offloaded(self) -> Result<(), Error> {
        let (context, offload) = (&self.0.context, self.0.file.offload());
        loop {
            let generation = context.membership.view().duties_since;
            context.runtime.sleep(PAUSE).await;
            match self.write_back_all().await {
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => {
                    tracing::warn!(%error, "off-loaded pages stay where they are for now")
                }
                Ok(0) => tokio::select! {
                    biased;
                    () = offload.made.notified() => {}
                    _ = self.0.recovery.opened(generation.next()) => {}
                },
                Ok(_) => {}
            }
        }
    }

    /// Returns how many files there were for this member to see to.
    async fn write_back_all(&self) -> Result<usize, Error> {
        let (view, me) = (self.membership().view(), self.0.context.me);
        let (file, offload) = (&self.0.file, self.0.file.offload());
        let mut names = offload.list(None).await?;
        names.retain(|it| it.writer == me || view.control == me && view.has_evicted(it.writer));
        let (count, mut outcome) = (names.len(), Ok(()));
        let is_slow = |extent| file.is_slow_at(PageId(offload.pages_in(extent).start));
        names.retain(|it| !it.extents().any(is_slow));
        if !names.is_empty() {
            offload.close(&names).await;
        }
        for name in names {
            outcome = outcome.and(self.write_back(name).await);
        }
        outcome.map(|()| count)
    }

    async fn write_back(&self, name: Name) -> Result<(), Error> {
        let (file, runtime) = (&self.0.file, self.runtime());
        let wave_pages = self.0.cache.frames().pin_limit().div_ceil(8).min(WAVE_PAGES);
        let waves = |extent| {
            let all = file.offload().pages_in(extent);
            all.clone().step_by(wave_pages).map(move |it| it..all.end.min(it + wave_pages as u64))
        };
        for wave in Vec::from_iter(name.extents().flat_map(waves)) {
            let (first, began) = (wave.start, runtime.now());
            let read = (name, file.tags().written);
            let copies = file.offload().read(read, wave.clone(), Priority::Background).await?;
            // A copy that is away may have a write that the other has dropped.
            let Some(copies) = copies.filter(|it| it.complete) else { return Ok(()) };
            let count = wave.end - first;
            let home = file.read_in_place(PageId(first), count, Priority::Background).await?;
            let is_held = |&page: &u64| {
                let is_elsewhere = !home.page(PageId(page)).is_last_write()
                    && !runtime.planted(Bug("OffloadedZerosAreBelieved"));
                let mut blocks = copies.of_block((page - first) as usize);
                (is_elsewhere || blocks.any(|it| it != [0; BLOCK_SIZE]))
                    && !runtime.planted(Bug("OffloadedPagesAreDropped"))
            };
            let mut left = Vec::from_iter(wave.filter(is_held).map(PageId));
            for _ in 0..ATTEMPTS {
                if !left.is_empty() && self.membership().view().is_on_duty(self.0.context.me) {
                    left = self.write_again(left).await?;
                    runtime.sleep(runtime.now() - began).await;
                }
            }
            if !left.is_empty() || file.is_slow_at(PageId(first)) {
                return Ok(());
            }
        }
        file.raise_stamp().await?;
        runtime.probe("pages: an off-load file has been written back");
        match self.group().delete(&name.to_string()).await {
            Ok(()) | Err(conclave_storage::Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Returns those that this member could not see written.
    async fn write_again(&self, mut pages: Vec<PageId>) -> Result<Vec<PageId>, Error> {
        let mut claim = self.claim(self.age_now());
        claim.acquire(&Vec::from_iter(pages.iter().map(|&it| (it, Mode::Exclusive)))).await?;
        pages.retain(|&page| {
            let Some(latch) = self.write(page) else { return true };
            // By its mark it has never been written, so what the file has is junk.
            let is_blank = latch.version() == Version(0);
            if !is_blank {
                latch.frame.mark_dirty(self.0.cache.round());
            }
            !is_blank
        });
        let written = self.0.writer.write_now(pages.clone(), Priority::Background);
        drop(claim);
        let written = written.await?;
        pages.retain(|page| !written.contains(page));
        Ok(pages)
    }
}
