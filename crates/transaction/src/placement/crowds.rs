//! Noticing a busy leaf at once, by the transactions that are waiting for it.
//!
//! The hub's census counts transactions that got their leaves. When thousands want the same leaf
//! from one moment to the next, hardly any do, and the census would see nothing.

use std::sync::atomic::{AtomicU32, Ordering};

use conclave_pages::PageId;
use smallvec::SmallVec;

/// So many waiting for one leaf on one instance are a crowd.
const CROWD: u32 = 4;

/// Pages share counters. There are enough that chance seldom makes a crowd.
const COUNTERS: usize = 1 << 16;

pub(super) struct Crowds {
    waiting: Box<[AtomicU32]>,
    /// The sum of `waiting`, to spare the lookups when it is small.
    total: AtomicU32,
}

/// One transaction's presence among those who wait. It ends when dropped.
pub(super) struct Waiting<'a> {
    crowds: &'a Crowds,
    pages: SmallVec<[PageId; 8]>,
}

impl Crowds {
    pub fn new() -> Self {
        let waiting = std::iter::repeat_with(AtomicU32::default).take(COUNTERS).collect();
        Self { waiting, total: AtomicU32::new(0) }
    }

    pub fn any_at(&self, mut pages: impl Iterator<Item = PageId>) -> bool {
        self.total.load(Ordering::Relaxed) >= CROWD
            && pages.any(|page| self.counter(page).load(Ordering::Relaxed) >= CROWD)
    }

    pub fn join(&self, pages: impl Iterator<Item = PageId>) -> Waiting<'_> {
        let mut pages: SmallVec<_> = pages.collect();
        pages.sort_unstable();
        pages.dedup();
        for &page in &pages {
            self.counter(page).fetch_add(1, Ordering::Relaxed);
        }
        self.total.fetch_add(1, Ordering::Relaxed);
        Waiting { crowds: self, pages }
    }

    fn counter(&self, page: PageId) -> &AtomicU32 {
        &self.waiting[page.0 as usize % COUNTERS]
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        for &page in &self.pages {
            self.crowds.counter(page).fetch_sub(1, Ordering::Relaxed);
        }
        self.crowds.total.fetch_sub(1, Ordering::Relaxed);
    }
}
