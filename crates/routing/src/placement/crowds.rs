//! Noticing a hot leaf at once, by the transactions that are waiting for it.
//!
//! The hub's heat map counts transactions that got their leaves. When thousands want the same leaf
//! from one moment to the next, hardly any do, and the heat map would see nothing.
//!
//! A crowd in a small tree stands for the whole tree, until the heat map has had time to judge. Its
//! leaves are splitting fast, and each instance would otherwise send a few after every new one.

use std::sync::atomic::{AtomicU32, Ordering};

use conclave_pages::PageId;
use conclave_tree::TreeId;
use parking_lot::RwLock;
use smallvec::SmallVec;

/// So many waiting for one leaf on one instance are a crowd.
const CROWD: u32 = 4;

/// For how many of the heat map's intervals a small tree counts as crowded.
const CROWDED_INTERVALS: u32 = 4;

/// Pages share counters. There are enough that chance seldom makes a crowd.
const COUNTERS: usize = 1 << 16;

pub(super) struct Crowds {
    waiting: Box<[AtomicU32]>,
    /// The sum of `waiting`, to spare the lookups when it is small.
    total: AtomicU32,
    /// Each with the intervals that it has left.
    trees: RwLock<Vec<(TreeId, u32)>>,
}

/// One transaction's presence among those who wait. It ends when dropped.
pub(super) struct Waiting<'a> {
    crowds: &'a Crowds,
    pages: SmallVec<[PageId; 8]>,
}

impl Crowds {
    pub fn new() -> Self {
        let waiting = std::iter::repeat_with(AtomicU32::default).take(COUNTERS).collect();
        Self { waiting, total: AtomicU32::new(0), trees: RwLock::default() }
    }

    /// The tree of the first of `leaves` that has a crowd.
    pub fn find(&self, mut leaves: impl Iterator<Item = (TreeId, PageId)>) -> Option<TreeId> {
        if self.total.load(Ordering::Relaxed) < CROWD {
            return None;
        }
        let is_crowded = |page| self.counter(page).load(Ordering::Relaxed) >= CROWD;
        leaves.find_map(|(tree, page)| is_crowded(page).then_some(tree))
    }

    pub fn any_in(&self, mut trees: impl Iterator<Item = TreeId>) -> bool {
        let crowded = self.trees.read();
        trees.any(|tree| crowded.iter().any(|it| it.0 == tree))
    }

    pub fn has_trees(&self) -> bool {
        !self.trees.read().is_empty()
    }

    pub fn note_tree(&self, tree: TreeId) {
        self.trees.write().push((tree, CROWDED_INTERVALS));
    }

    pub fn close_interval(&self) {
        self.trees.write().retain_mut(|(_, left)| {
            *left -= 1;
            *left > 0
        });
    }

    pub fn join(&self, leaves: impl Iterator<Item = (TreeId, PageId)>) -> Waiting<'_> {
        let mut pages: SmallVec<_> = leaves.map(|(_, page)| page).collect();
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
