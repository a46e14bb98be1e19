//! Rebuilding the lost pages that nobody has asked for.
//!
//! A transaction that misses a page costs several times one that finds it. So a warm spare first hands its copies to the
//! cache as they are, all at once. Pages that need the disks follow, the busiest first, at a pace that leaves the link to the traffic.

use std::ops::RangeInclusive;
use std::time::Duration;

use conclave_cluster::Awaited;
use conclave_runtime::Bug;
use futures::{StreamExt, stream};

use crate::disk::busiest_sheets_first;
use crate::page::PageId;
use crate::peers::roster::Partition;
use crate::recovery::Recovery;
use crate::recovery::reconfigure::SHEETS_AT_ONCE;
use crate::window::Window;

/// How many pages without a copy a warm spare rebuilds at a time, if they do not fit its cache. Those are
/// cold, and the backlog of transactions needs the processors more.
const GENTLE_SWEEP_PAGES: usize = 32;

/// So many may be on their way over any link, and so many at the start.
const SWEEP_PAGES_MIN: usize = 16;
const SWEEP_PAGES_FIRST: usize = 256;

/// What the sweep may add to the wait of a miss.
const SWEEP_QUEUE_MAX: Duration = Duration::from_millis(4);

/// The same for a warm spare that lacks pages. Each of its misses is a read of its own, and misses alone do not fill its link.
const HEIRS_PAGES_MIN: usize = 128;
const HEIRS_QUEUE_MAX: Duration = Duration::from_millis(12);

fn by_partition(pages: &[PageId]) -> impl Iterator<Item = &[PageId]> {
    pages.chunk_by(|&a, &b| Partition::of(a) == Partition::of(b))
}

fn in_order(backlog: Vec<(PageId, usize)>) -> Vec<Vec<PageId>> {
    let sheets = busiest_sheets_first(backlog).into_iter();
    sheets.map(|sheet| sheet.into_iter().map(|(page, _)| page).collect()).collect()
}

impl Recovery {
    /// Rebuilds every lost page of the `backlog` that is still owned here.
    pub(super) async fn sweep(&self, mut backlog: Vec<(PageId, usize)>, has_stood_in: bool) {
        let (runtime, _waiting) =
            (&self.context.runtime, self.context.recovery.wait(Awaited::Disks));
        let (started, count) = (runtime.now(), backlog.len());
        if has_stood_in {
            self.adopt_copies(in_order(backlog)).await;
            backlog = self.locks.backlog();
        }
        let (rest, adopted_in) = (backlog.len(), runtime.now() - started);
        let (sizes, queue_max) = match has_stood_in {
            false => (SWEEP_PAGES_MIN..=usize::MAX, SWEEP_QUEUE_MAX),
            true if rest <= self.locks.free_frames() => {
                (HEIRS_PAGES_MIN..=usize::MAX, HEIRS_QUEUE_MAX)
            }
            true => (SWEEP_PAGES_MIN..=GENTLE_SWEEP_PAGES, SWEEP_QUEUE_MAX),
        };
        self.rebuild(&in_order(backlog).concat(), sizes, queue_max).await;
        if count > 0 {
            let elapsed = runtime.now() - started;
            tracing::info!(pages = count, ?adopted_in, rest, ?elapsed, "rebuilt the lost pages");
        }
    }

    async fn adopt_copies(&self, sheets: Vec<Vec<PageId>>) {
        let adopt = |pages: Vec<PageId>| {
            let (locks, file) = (self.locks.clone(), self.file.clone());
            self.context.runtime.spawn_owned(async move {
                if locks.marks.mark(file.witness(), pages[0]).await.is_ok() {
                    by_partition(&pages).for_each(|run| locks.adopt_copies(run));
                }
            })
        };
        let mut tasks = stream::iter(sheets).map(adopt).buffer_unordered(SHEETS_AT_ONCE);
        while tasks.next().await.is_some() {
            self.context.recovery.advance(1);
        }
    }

    async fn rebuild(&self, pages: &[PageId], sizes: RangeInclusive<usize>, queue_max: Duration) {
        let settings = &self.context.settings;
        let limit = settings.sweep_pages.min(*sizes.end()).min(settings.frame_count() as usize / 8);
        let limit = if self.context.runtime.planted(Bug("RebuildPagesInTurn")) { 1 } else { limit };
        let sizes = limit.min(*sizes.start())..=limit;
        let mut window =
            Window::new(&self.context.runtime, sizes, queue_max).beginning_with(SWEEP_PAGES_FIRST);
        for run in Vec::from_iter(by_partition(pages)) {
            for run in run.chunks(SWEEP_PAGES_MIN.min(limit)) {
                self.locks.rebuild(run, window.admit(run.len()).await);
                self.context.recovery.advance(run.len());
            }
        }
        window.drain().await;
    }
}
