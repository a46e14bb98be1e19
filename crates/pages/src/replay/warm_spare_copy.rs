//! What a warm spare knows of the pages that its primary has changed. It does no I/O.

use std::sync::Arc;

use conclave_redo::Lsn;
use conclave_types::{BLOCK_SIZE, HashMap, HashSet};

use crate::cache::entry::{self, Change};
use crate::cache::image;
use crate::page::{Apply, BLANK, PageCopy, PageId, Version};

/// With so many bytes pending, a page is worth a copy even where memory is short.
const BUSY_BYTES: usize = BLOCK_SIZE / 4;

/// What a page without a copy takes, beside its entries.
const OVERHEAD_BYTES: usize = 128;

/// Stands for all the entries of one page in the part of a log that has been followed.
#[derive(Clone, Default)]
pub(crate) struct WarmSpareCopy {
    /// A durable version of the page, which no entry but those in `pending` is later than.
    pub copy: Option<PageCopy>,
    /// The entries that `copy` does not lead to, because the page was changed elsewhere before them.
    pub pending: Vec<u8>,
    /// No entry in `pending` is earlier.
    pending_from: Version,
    /// The end of the record with the last entry in the primary's own log.
    pub seen_at: Lsn,
}

impl WarmSpareCopy {
    /// Every page begins as a blank one.
    fn version(&self) -> Version {
        self.copy.as_ref().map_or(Version(0), PageCopy::version)
    }

    fn absorb(&mut self, apply: Apply, change: Change) {
        if change.version <= self.version() {
            return;
        }
        if !change.is_image && change.version != self.version().next() {
            if self.pending.is_empty() || change.version < self.pending_from {
                self.pending_from = change.version;
            }
            return self.pending.extend_from_slice(change.encoded);
        }
        let blank = || PageCopy::new(change.page, Version(0), &BLANK);
        let copy = self.copy.get_or_insert_with(blank);
        copy.version = change.version;
        if change.is_image {
            image::unpack(change.bytes, &mut copy.body);
        } else {
            apply(&mut copy.body, change.bytes);
        }
        // What is pending may be of another log, and later.
        self.absorb_pending(apply);
    }

    fn seed(&mut self, apply: Apply, copy: PageCopy) {
        if copy.version > self.version() {
            self.copy = Some(copy);
            self.absorb_pending(apply);
        }
    }

    fn absorb_pending(&mut self, apply: Apply) {
        if self.pending.is_empty() || self.pending_from > self.version().next() {
            return;
        }
        let pending = std::mem::take(&mut self.pending);
        let mut changes = Vec::from_iter(entry::changes(&pending));
        changes.sort_by_key(|change| change.version);
        changes.into_iter().for_each(|change| self.absorb(apply, change));
    }
}

/// How much a set of warm spare copies holds.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Size {
    pub pages: usize,
    /// Those that have a copy.
    pub copies: usize,
    /// Those with pending entries, and how long these are.
    pub unseeded: usize,
    pub pending_bytes: usize,
    /// Those that stand for nothing until they are seeded. See [`WarmSpareCopies::thin`].
    pub thinned: usize,
}

impl Size {
    /// The memory that they take.
    pub fn frames(self) -> usize {
        self.copies
            + (self.pending_bytes + (self.pages - self.copies) * OVERHEAD_BYTES) / BLOCK_SIZE
    }

    /// This sum, once one of its parts has changed from `old` to `new`.
    pub fn replacing(self, old: Self, new: Self) -> Self {
        Self {
            pages: self.pages - old.pages + new.pages,
            copies: self.copies - old.copies + new.copies,
            unseeded: self.unseeded - old.unseeded + new.unseeded,
            pending_bytes: self.pending_bytes - old.pending_bytes + new.pending_bytes,
            thinned: self.thinned - old.thinned + new.thinned,
        }
    }
}

/// The warm spare copies of one partition. Whoever has a clone of one keeps it as it was.
#[derive(Default)]
pub(crate) struct WarmSpareCopies {
    pub all: HashMap<PageId, Arc<WarmSpareCopy>>,
    copies: usize,
    unseeded: usize,
    pending_bytes: usize,
    thinned: HashSet<PageId>,
}

impl WarmSpareCopies {
    pub fn size(&self) -> Size {
        Size {
            pages: self.all.len(),
            copies: self.copies,
            unseeded: self.unseeded,
            pending_bytes: self.pending_bytes,
            thinned: self.thinned.len(),
        }
    }

    /// Takes the next entry of the log. Returns whether its page has just come to need a seed, or to be worth one.
    pub fn absorb(&mut self, apply: Apply, change: Change, position: Lsn) -> bool {
        let (before, after) = self.change(change.page, |warm_spare_copy| {
            warm_spare_copy.seen_at = warm_spare_copy.seen_at.max(position);
            warm_spare_copy.absorb(apply, change);
        });
        before == 0 && after > 0 || before < BUSY_BYTES && after >= BUSY_BYTES
    }

    /// How many bytes wait for a copy of `page`, if one is to be fetched. If memory `is_short`, its entries will do while they are few.
    pub fn wants_a_seed(&self, page: PageId, is_short: bool) -> Option<usize> {
        let least = if is_short && !self.thinned.contains(&page) { BUSY_BYTES } else { 1 };
        self.all.get(&page).map(|it| it.pending.len()).filter(|&bytes| bytes >= least)
    }

    pub fn unseeded(&self) -> impl Iterator<Item = PageId> {
        self.all.iter().filter(|(_, it)| !it.pending.is_empty()).map(|(&page, _)| page)
    }

    /// Takes a durable copy from elsewhere. Returns whether its page still needs a seed.
    pub fn seed(&mut self, apply: Apply, copy: PageCopy) -> bool {
        self.change(copy.page, |warm_spare_copy| warm_spare_copy.seed(apply, copy)).1 > 0
    }

    pub fn remove(&mut self, page: PageId) {
        let Some(removed) = self.all.remove(&page) else { return };
        let pending = removed.pending.len();
        self.copies -= usize::from(removed.copy.is_some());
        self.account(page, pending, 0);
    }

    /// Drops all pending entries but each page's latest. A seed that leads to that one has the others too.
    pub fn thin(&mut self) {
        let has_several = |it: &WarmSpareCopy| entry::changes(&it.pending).nth(1).is_some();
        let pages = self.all.iter().filter(|(_, it)| has_several(it)).map(|(&page, _)| page);
        for page in Vec::from_iter(pages) {
            self.thinned.insert(page);
            self.change(page, |it| {
                let latest = entry::changes(&it.pending).max_by_key(|change| change.version);
                it.pending = latest.expect("it has several").encoded.to_vec();
            });
        }
    }

    /// For following another log. Returns the pages that need a seed.
    pub fn set_seen_at(&mut self, position: Lsn) -> impl Iterator<Item = PageId> {
        self.all.values_mut().for_each(|it| Arc::make_mut(it).seen_at = position);
        self.unseeded()
    }

    /// Drops the warm spare copies whose entries all end by `position`.
    pub fn forget_until(&mut self, position: Lsn) {
        let old =
            self.all.iter().filter(|(_, warm_spare_copy)| warm_spare_copy.seen_at <= position);
        Vec::from_iter(old.map(|(&page, _)| page)).into_iter().for_each(|page| self.remove(page));
    }

    /// Returns the length of the page's pending entries, before and after.
    fn change(&mut self, page: PageId, change: impl FnOnce(&mut WarmSpareCopy)) -> (usize, usize) {
        let warm_spare_copy = Arc::make_mut(self.all.entry(page).or_default());
        let (before, had_copy) = (warm_spare_copy.pending.len(), warm_spare_copy.copy.is_some());
        change(warm_spare_copy);
        self.copies += usize::from(!had_copy && warm_spare_copy.copy.is_some());
        let after = warm_spare_copy.pending.len();
        self.account(page, before, after);
        (before, after)
    }

    fn account(&mut self, page: PageId, before: usize, after: usize) {
        if before > 0 && after == 0 {
            self.thinned.remove(&page);
        }
        self.pending_bytes = self.pending_bytes + after - before;
        self.unseeded = self.unseeded + usize::from(after > 0) - usize::from(before > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: PageId = PageId(7);
    const COUNT: Apply = |body, _| body[0] += 1;

    fn absorb(warm_spare_copies: &mut WarmSpareCopies, version: u64) -> bool {
        let mut record = Vec::new();
        entry::append_change(&mut record, PAGE, Version(version), b"");
        warm_spare_copies.absorb(COUNT, entry::changes(&record).next().unwrap(), Lsn(version))
    }

    fn seed(warm_spare_copies: &mut WarmSpareCopies, version: u8) -> bool {
        let mut copy = PageCopy::new(PAGE, Version(version.into()), &BLANK);
        copy.body[0] = version;
        warm_spare_copies.seed(COUNT, copy)
    }

    #[test]
    fn an_older_image_leaves_later_entries_pending() {
        let (mut warm_spare_copies, mut image, mut record) =
            (WarmSpareCopies::default(), Vec::new(), Vec::new());
        absorb(&mut warm_spare_copies, 9);
        image::append(&mut image, &BLANK);
        entry::append_image(&mut record, PAGE, Version(5), &image);
        warm_spare_copies.absorb(COUNT, entry::changes(&record).next().unwrap(), Lsn(10));
        assert!(!seed(&mut warm_spare_copies, 8));
        assert_eq!(warm_spare_copies.all[&PAGE].version(), Version(9));
    }

    #[test]
    fn logs_may_be_absorbed_in_any_order_and_more_than_once() {
        let mut warm_spare_copies = WarmSpareCopies::default();
        for version in [7, 8, 4, 5, 7, 1, 2, 3, 4, 6] {
            absorb(&mut warm_spare_copies, version);
        }
        let copy = warm_spare_copies.all[&PAGE].copy.as_ref().unwrap();
        assert_eq!((copy.version, copy.body[0]), (Version(8), 8));
        assert_eq!(warm_spare_copies.size().unseeded, 0);
    }

    #[test]
    fn a_thinned_copy_is_whole_only_with_a_seed_that_has_all_that_was_dropped() {
        let mut warm_spare_copies = WarmSpareCopies::default();
        [5, 7, 6].into_iter().for_each(|version| _ = absorb(&mut warm_spare_copies, version));
        warm_spare_copies.thin();
        assert!(seed(&mut warm_spare_copies, 5) && warm_spare_copies.size().thinned == 1);
        assert!(!seed(&mut warm_spare_copies, 6) && warm_spare_copies.size().thinned == 0);
        assert_eq!(warm_spare_copies.all[&PAGE].version(), Version(7));
    }

    #[test]
    fn entries_after_a_gap_wait_for_a_copy_that_leads_to_them() {
        let mut warm_spare_copies = WarmSpareCopies::default();
        let needs_seed = [1, 2, 5, 6].map(|version| absorb(&mut warm_spare_copies, version));
        assert_eq!(needs_seed, [false, false, true, false]);
        assert!(seed(&mut warm_spare_copies, 3));
        assert!(!seed(&mut warm_spare_copies, 5));
        assert!(!seed(&mut warm_spare_copies, 4) && !absorb(&mut warm_spare_copies, 7));
        let copy = warm_spare_copies.all[&PAGE].copy.as_ref().unwrap();
        assert_eq!((copy.version, copy.body[0]), (Version(7), 7));
        assert_eq!(
            (warm_spare_copies.size().unseeded, warm_spare_copies.size().pending_bytes),
            (0, 0)
        );
    }
}
