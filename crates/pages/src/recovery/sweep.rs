//! Rebuilding the lost pages that nobody has asked for.
//!
//! A transaction that misses a page costs several times one that finds it. So a warm spare first hands its copies to the
//! cache as they are, all at once. Pages that need the disks follow at a pace that leaves the link to the traffic.

use std::time::Duration;

use conclave_cluster::Awaited;
use conclave_runtime::Bug;
use futures::{StreamExt, stream};

use crate::page::PageId;
use crate::peers::roster::Partition;
use crate::recovery::Recovery;
use crate::recovery::reconfigure::SHEETS_AT_ONCE;
use crate::recovery::window::Window;
use crate::witness::SHEET_PAGES;

/// How many pages without a copy a warm spare rebuilds at a time. Unchecked, it would use all its processors
/// for that, and the backlog of transactions needs them more.
const GENTLE_SWEEP_PAGES: usize = 32;

/// So many may be on their way over any link, and so many at the start.
const SWEEP_PAGES_MIN: usize = 16;
const SWEEP_PAGES_FIRST: usize = 256;

/// What the sweep may add to the wait of a miss.
const SWEEP_QUEUE_MAX: Duration = Duration::from_millis(4);

fn by_partition(pages: &[PageId]) -> impl Iterator<Item = &[PageId]> {
    pages.chunk_by(|&a, &b| Partition::of(a) == Partition::of(b))
}

impl Recovery {
    /// Rebuilds every lost page that is owned here.
    pub(super) async fn sweep(&self, has_stood_in: bool) {
        let (runtime, _waiting) =
            (&self.context.runtime, self.context.recovery.wait(Awaited::Disks));
        let (started, mut pages) = (runtime.now(), self.backlog_in_order());
        let count = pages.len();
        if has_stood_in {
            self.adopt_copies(&pages).await;
            pages = self.backlog_in_order();
        }
        let (rest, adopted_in) = (pages.len(), runtime.now() - started);
        self.rebuild(&pages, if has_stood_in { GENTLE_SWEEP_PAGES } else { usize::MAX }).await;
        if count > 0 {
            let elapsed = runtime.now() - started;
            tracing::info!(pages = count, ?adopted_in, rest, ?elapsed, "rebuilt the lost pages");
        }
    }

    /// Neighbours share their sheet of marks, and are read together.
    fn backlog_in_order(&self) -> Vec<PageId> {
        let mut pages = self.locks.backlog();
        pages.sort_unstable();
        pages
    }

    async fn adopt_copies(&self, pages: &[PageId]) {
        let adopt = |pages: Vec<PageId>| {
            let (locks, file) = (self.locks.clone(), self.file.clone());
            self.context.runtime.spawn_owned(async move {
                if locks.marks.mark(file.witness(), pages[0]).await.is_ok() {
                    by_partition(&pages).for_each(|run| locks.adopt_copies(run));
                }
            })
        };
        let sheets = pages.chunk_by(|a, b| a.0 / SHEET_PAGES == b.0 / SHEET_PAGES);
        let sheets = stream::iter(Vec::from_iter(sheets.map(Vec::from)));
        let mut tasks = sheets.map(adopt).buffer_unordered(SHEETS_AT_ONCE);
        while tasks.next().await.is_some() {
            self.context.recovery.advance(1);
        }
    }

    async fn rebuild(&self, pages: &[PageId], most_at_once: usize) {
        let settings = &self.context.settings;
        let limit = settings.sweep_pages.min(most_at_once).min(settings.frame_count() as usize / 8);
        let limit = if self.context.runtime.planted(Bug("RebuildPagesInTurn")) { 1 } else { limit };
        let sizes = SWEEP_PAGES_MIN.min(limit)..=limit;
        let mut window = Window::new(&self.context.runtime, sizes, SWEEP_QUEUE_MAX)
            .beginning_with(SWEEP_PAGES_FIRST);
        for run in Vec::from_iter(by_partition(pages)) {
            for run in run.chunks(SWEEP_PAGES_MIN.min(limit)) {
                self.locks.rebuild(run, window.admit(run.len()).await);
                self.context.recovery.advance(run.len());
            }
        }
        window.drain().await;
    }
}
