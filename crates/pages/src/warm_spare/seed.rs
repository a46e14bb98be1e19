//! Finding the pages for the entries that wait.
//!
//! The disks have nearly all of them, as they were at some time since the logs begin, and neighbours come in one read. That
//! costs the primary nothing. It is asked only for pages that lie apart, or that another member has changed since.

use std::cmp::Reverse;
use std::sync::Arc;

use conclave_runtime::Bug;
use futures::{StreamExt, stream};
use tokio::sync::OwnedSemaphorePermit;

use super::follow::REST;
use super::{Replica, WarmSpare};
use crate::disk::{busiest_sheets_first, extent_of, runs_of};
use crate::locks::Locks;
use crate::page::{PageCopy, PageId};
use crate::peers::roster::Partition;
use crate::replay::Size;
use crate::stored::StoredPage;
use crate::window::Window;
use crate::witness::MarkMemo;

/// So many pages may be on their way over any link.
const SEED_PAGES_MIN: usize = 128;

/// A sheet of marks is read from five disks, which fewer of its pages are not worth.
const PAGES_PER_SHEET_MIN: usize = 8;

/// Pages, each with the bytes that wait for it.
type Wanted = Vec<(PageId, usize)>;

impl Replica {
    fn wanted(&self, pages: impl IntoIterator<Item = PageId>) -> Wanted {
        let is_short = self.state.lock().is_short_of_memory;
        let bytes = |page| self.partition(Partition::of(page)).wants_a_seed(page, is_short);
        pages.into_iter().filter_map(|page| Some((page, bytes(page)?))).collect()
    }
}

impl WarmSpare {
    pub(super) async fn seed(self: &Arc<Self>, locks: &Arc<Locks>, replica: &Arc<Replica>) {
        let (runtime, settings) = (&self.context.runtime, &self.context.settings);
        let (mut to_read, mut to_borrow) = (Vec::new(), Vec::new());
        loop {
            if to_read.is_empty() && to_borrow.is_empty() {
                to_read = replica.unseeded.take().await;
            }
            to_read.extend(replica.unseeded.take_now());
            if !self.context.membership.view().is_on_duty(replica.primary) {
                // Its pages are on their way here, or lost.
                runtime.sleep(REST).await;
                continue;
            }
            // The logs go first while memory lasts: they alone let it stand in, and they close each other's gaps.
            let (has_caught_up, has_holes) = {
                let state = replica.state.lock();
                (state.has_caught_up || state.is_hurried, state.has_holes)
            };
            let is_pressed = |size: Size| {
                size.thinned > 0 || size.pending_bytes > self.pending_bytes_max(size) / 2
            };
            if has_caught_up || is_pressed(replica.size()) {
                // No copy on the disks leads to entries that come after dropped ones.
                if !has_holes && !runtime.planted(Bug("BorrowEverySeed")) {
                    to_read = self.read_seeds(replica, replica.wanted(to_read)).await;
                }
                to_borrow.append(&mut to_read);
                to_borrow = self.borrow_seeds(locks, replica, replica.wanted(to_borrow)).await;
            }
            if to_read.is_empty() && to_borrow.is_empty() {
                runtime.yield_now().await;
            } else {
                runtime.sleep(settings.follow_interval).await;
            }
        }
    }

    /// Returns the pages that still need a seed.
    async fn read_seeds(self: &Arc<Self>, replica: &Arc<Replica>, wanted: Wanted) -> Vec<PageId> {
        let is_eager = self.context.runtime.buggify("pages: a standby reads lone pages");
        let is_dense = |sheet: &Wanted| is_eager || sheet.len() >= PAGES_PER_SHEET_MIN;
        let (dense, sparse): (Vec<_>, Vec<_>) =
            busiest_sheets_first(wanted).into_iter().partition(is_dense);
        let runs = dense.into_iter().flat_map(runs_of).map(|run| (extent_of(&run).1 as usize, run));
        let (spare, replica, marks) = (self.clone(), replica.clone(), Arc::default());
        let start = move |(run, in_flight)| {
            let read = spare.clone().read_run(replica.clone(), Arc::clone(&marks), run, in_flight);
            spare.context.runtime.spawn_owned(read)
        };
        let window = Window::for_pages(&self.context.runtime, SEED_PAGES_MIN);
        let admitted = window.admit_all(Vec::from_iter(runs).into_iter()).boxed();
        let mut reads = admitted.map(start).buffer_unordered(usize::MAX);
        let mut left = Vec::from_iter(sparse.into_iter().flatten().map(|(page, _)| page));
        while let Some(unseeded) = reads.next().await {
            left.extend(unseeded.into_iter().flatten());
        }
        left
    }

    /// Likewise. The owner may be writing these pages, so a copy need not be current, and its mark may be of any time.
    /// It is enough that some mark has named it (invariant 14).
    async fn read_run(
        self: Arc<Self>,
        replica: Arc<Replica>,
        marks: Arc<MarkMemo>,
        run: Wanted,
        in_flight: OwnedSemaphorePermit,
    ) -> Vec<PageId> {
        let (first, count) = extent_of(&run);
        let (copies, _) = tokio::join!(
            biased;
            self.file.read_one_copy(first, count),
            marks.mark(self.file.witness(), first),
        );
        drop(in_flight);
        let seed_of = |page| {
            let copies = (self.file.tags(), first, copies.as_ref().ok()?);
            let (version, body) =
                StoredPage::among(copies, page, marks.at_hand(page)?).marked_write()?;
            self.context.runtime.probe("pages: a standby read a page from the disks");
            Some(PageCopy::new(page, version, body))
        };
        let pages = run.into_iter().map(|(page, _)| page);
        pages.filter(|&page| seed_of(page).is_none_or(|it| self.take_seed(&replica, it))).collect()
    }

    /// Likewise.
    async fn borrow_seeds(
        &self,
        locks: &Arc<Locks>,
        replica: &Replica,
        mut wanted: Wanted,
    ) -> Vec<PageId> {
        wanted.sort_unstable_by_key(|&(page, bytes)| (Reverse(bytes), page));
        wanted.dedup();
        let pages = Vec::from_iter(wanted.into_iter().map(|(page, _)| page));
        let borrow = |page| async move {
            let is_on_duty = self.context.membership.view().is_on_duty(replica.primary);
            let copy = if is_on_duty { locks.borrow(page).await.ok() } else { None };
            (page, copy.map(|it| self.take_seed(replica, it)))
        };
        let mut loans = stream::iter(pages).map(borrow).buffer_unordered(SEED_PAGES_MIN);
        let (mut left, mut has_failed) = (Vec::new(), false);
        while let Some((page, needs_another)) = loans.next().await {
            left.extend((needs_another != Some(false)).then_some(page));
            has_failed |= needs_another.is_none();
        }
        if has_failed {
            self.context.runtime.sleep(REST).await;
        }
        left
    }

    /// Returns whether the page still needs one.
    fn take_seed(&self, replica: &Replica, copy: PageCopy) -> bool {
        replica.partition(Partition::of(copy.page)).seed(self.apply, copy)
    }
}
