//! Giving a name to a database of release 0.4 or before, while it serves.
//!
//! Its pages look like those that another such database has left on a used device. From level 6 on, the control node
//! takes the data file through these formats. Each reaches every member before the next, so none meets a tag that it
//! would take for damage:
//!
//! 1. Pages with the name are read.
//! 2. Pages are written with the name. A checkpoint ends the writes without it, and every other page is written once.
//! 3. Pages without the name are no longer read.
//!
//! The format and the pages themselves say how far it has come, so the next control node goes on. A page that is
//! lost, or has a copy away, puts off the last step: a copy without the name may yet be needed.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_storage::{BlockFormat, Priority};
use conclave_types::Level;
use futures::future::join_all;
use tokio::sync::Semaphore;

use crate::cache::record::record_size;
use crate::cache::{Round, image};
use crate::error::Error;
use crate::instance::Pages;
use crate::page::{Block, Mode, PageId, Tag, Tags, Version};
use crate::stored::StoredPage;
use crate::witness::Mark;

/// So many pages are read, and written, together.
const RUN_PAGES: u64 = 32;
/// A page can be taken away before it is written, or be seen in the middle of a write.
const ATTEMPTS: usize = 3;
/// The pause before what is left is tried again. It doubles from the first of these to the second.
const PAUSES: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(600);

/// Whether every copy is blank, or is the marked write and has the `name`.
fn is_named(stored: &StoredPage, name: Tag) -> bool {
    let copy = stored.copies[0];
    stored.is_unanimous()
        && Mark::of(copy) == stored.mark
        && (stored.blocks[0] == Block::Zeros || Tag::of(copy) == name)
}

impl Pages {
    pub(super) fn name_if_nameless(&self) {
        if self.0.file.tags().contains(Tag::NAMELESS) {
            self.0.context.spawn(self.clone().name_when_due());
        }
    }

    async fn name_when_due(self) -> Result<(), Error> {
        let (context, mut pause, mut left) = (&self.0.context, PAUSES.start, 0..u64::MAX);
        let mut view = context.membership.view();
        while view.level < Level::V0_6 || view.control != context.me {
            view = context.membership.view_after(view.epoch).await?;
        }
        while self.0.file.tags().contains(Tag::NAMELESS) {
            match self.name_database(&mut left).await {
                Ok(()) if left.is_empty() => return Ok(()),
                Ok(()) => tracing::warn!(
                    page = left.start,
                    "the database's naming waits for a page that is lost, or has a copy away"
                ),
                Err(Error::Evicted) => return Err(Error::Evicted),
                Err(error) => tracing::warn!(%error, "the database's naming has to wait"),
            }
            context.runtime.sleep(pause).await;
            pause = PAUSES.end.min(2 * pause);
        }
        Ok(())
    }

    /// Takes the steps that it can. It shrinks the range of pages that are `left` to do, to nothing if it has taken all.
    async fn name_database(&self, left: &mut Range<u64>) -> Result<(), Error> {
        let (file, name) = (self.0.file.storage(), Tag::naming(self.group().identity()));
        let format = |Tags { written, also_read }| match written == also_read {
            true => BlockFormat::Versioned { tag: written.0 },
            false => BlockFormat::Retagged { tag: written.0, other: also_read.0 },
        };
        let reading = format(Tags { written: Tag::NAMELESS, also_read: name });
        let writing = format(Tags { written: name, also_read: Tag::NAMELESS });
        tracing::info!("the database is being named, which writes each of its pages once");
        file.reformat(format(Tags::only(Tag::NAMELESS)), reading).await?;
        file.reformat(reading, writing).await?;
        self.checkpoint().await?;

        let end = left.end.min(self.page_count().await?);
        let mut undone: Option<Range<u64>> = None;
        for first in (left.start..end).step_by(RUN_PAGES as usize) {
            let run = first..end.min(first + RUN_PAGES);
            if !self.name_run(run.clone(), name).await? {
                undone = Some(undone.map_or(run.start, |it| it.start)..run.end);
            }
        }
        if let Some(undone) =
            undone.filter(|_| !self.runtime().planted(Bug("NamingPassesOverPages")))
        {
            *left = undone;
            return Ok(());
        }
        // A disk that is put back to before those writes must not pass for one that has them.
        self.0.file.raise_stamp().await?;
        self.runtime().probe("pages: every page has the database's name");
        file.reformat(writing, format(Tags::only(name))).await?;
        tracing::info!("the database has been named");
        left.start = left.end;
        Ok(())
    }

    /// Returns whether all of `run` was seen to have the `name`.
    async fn name_run(&self, run: Range<u64>, name: Tag) -> Result<bool, Error> {
        for attempt in 0..=ATTEMPTS {
            let all = self
                .0
                .file
                .read(PageId(run.start), run.end - run.start, Priority::Background)
                .await?;
            // A write would leave the copy that is away out of date. A draining instance must give pages away.
            if !all.copies.complete || !self.membership().view().is_on_duty(self.0.context.me) {
                break;
            }
            let pages = Vec::from_iter(
                run.clone().map(PageId).filter(|page| !is_named(&all.page(*page), name)),
            );
            if pages.is_empty() || attempt == ATTEMPTS {
                return Ok(pages.is_empty());
            }
            let rewrite = async |&page: &PageId| {
                let stored = all.page(page);
                match stored.is_unanimous() && stored.current().is_some_and(|it| it.0 > Version(0))
                {
                    true => self.raise_version(page).await,
                    false => self.repair(page).await.map(drop),
                }
            };
            // What has failed shows in the next read.
            join_all(pages.iter().map(rewrite)).await;
            let batches = Arc::new(Semaphore::new(1));
            self.0.writer.write_all(pages, Round::BEFORE_ALL.next(), &batches).await;
            self.runtime().probe("pages: some pages were given the database's name");
        }
        Ok(false)
    }

    /// The name changes a block's checksum, and a mark takes a new one only with a new version. A blank page must keep its own.
    async fn raise_version(&self, page: PageId) -> Result<(), Error> {
        let bytes = record_size(1, image::SIZE_MAX);
        drop(self.reserve(bytes).await?);
        let mut claim = self.claim(self.age_now());
        claim.acquire(&[(page, Mode::Exclusive)]).await?;
        if let Some(mut latch) = self.write(page).filter(|it| it.version() > Version(0))
            && let Some(reservation) = self.try_reserve(bytes)
        {
            let mut record = self.record(reservation);
            record.raise_version(&mut latch);
            record.commit([&mut latch]);
            latch.frame.mark_dirty(Round::BEFORE_ALL);
        }
        Ok(())
    }
}
