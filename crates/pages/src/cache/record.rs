//! The one way in which pages change.

use conclave_redo::{Lsn, Reservation};

use crate::cache::BufferCache;
use crate::cache::entry::{CommitHeader, Tag};
use crate::cache::latch::WriteLatch;
use crate::cache::{entry, image};
use crate::error::Error;
use crate::event::Event;
use crate::page::Body;

/// Enough log space for a record of so many `entries`, which have `bytes` bytes in all.
#[inline]
pub const fn record_size(entries: usize, bytes: usize) -> usize {
    entries * entry::OVERHEAD_MAX + bytes
}

/// Changes that survive a crash together or not at all. Nothing in it can fail, and once it has
/// changed a page it must be committed.
pub struct Record<'a> {
    cache: &'a BufferCache,
    reservation: Reservation,
    entries: Vec<u8>,
    changed_pages: usize,
}

impl BufferCache {
    #[inline]
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        if self.holds.any() { None } else { self.redo.try_reserve(bytes) }
    }

    pub async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        let reserve = async {
            self.holds.released().await;
            Ok(self.redo.reserve(bytes).await?)
        };
        self.context.unless_blocked(reserve).await
    }

    #[inline]
    pub fn record(&self, reservation: Reservation) -> Record<'_> {
        let entries = Vec::with_capacity(reservation.bytes());
        Record { cache: self, reservation, entries, changed_pages: 0 }
    }
}

impl Record<'_> {
    /// Applies `change` to the page at once, and raises its version.
    pub fn change(&mut self, latch: &mut WriteLatch<'_>, change: &[u8]) {
        let apply = self.cache.apply;
        self.change_by(latch, |body, output| {
            apply(body, change);
            output.extend_from_slice(change);
        });
    }

    /// The same for a change that `make` appends to its output. It must do to the page just what applying that would.
    #[inline(always)]
    pub fn change_by(
        &mut self,
        latch: &mut WriteLatch<'_>,
        make: impl FnOnce(&mut Body, &mut Vec<u8>),
    ) {
        latch.contents.version = latch.version().next();
        let (page, version) = (latch.page(), latch.version());
        entry::append_change_by(&mut self.entries, page, version, |output| {
            make(latch.contents.body_mut(), output)
        });
        self.note_change(latch);
    }

    /// Gives the page its next version with the body that it has, which takes room for an image.
    pub(crate) fn raise_version(&mut self, latch: &mut WriteLatch<'_>) {
        latch.contents.version = latch.version().next();
        let mut body = Vec::new();
        image::append(&mut body, latch.body());
        entry::append_image(&mut self.entries, latch.page(), latch.version(), &body);
        self.note_change(latch);
    }

    #[inline(always)]
    fn note_change(&mut self, latch: &mut WriteLatch<'_>) {
        if !latch.unlogged {
            latch.unlogged = true;
            self.changed_pages += 1;
            // Before the append, so that a round that covers the record also finds the page.
            latch.frame.mark_dirty(self.cache.round());
        }
    }

    /// Begins a commit, to which all that is added next belongs.
    pub fn header(&mut self, header: &CommitHeader) {
        entry::append_header(&mut self.entries, header);
    }

    /// Adds bytes that change no page.
    pub fn tagged(&mut self, tag: Tag, bytes: &[u8]) {
        entry::append_tagged(&mut self.entries, tag, bytes);
    }

    /// Appends the record to the log, and returns the position to wait for. `latches` must include
    /// every page that it changed.
    pub fn commit<'l, 'p: 'l>(
        self,
        latches: impl IntoIterator<Item = &'l mut WriteLatch<'p>>,
    ) -> Lsn {
        let position = self.cache.redo.append(self.reservation, &self.entries);
        let mut logged_pages = 0;
        for latch in latches.into_iter().filter(|latch| latch.unlogged) {
            latch.unlogged = false;
            latch.contents.logged_at = position;
            logged_pages += 1;
            let (page, version) = (latch.page(), latch.version());
            self.cache.context.observe(|| Event::Changed { page, version, position });
            if latch.frame.count_change(&mut latch.contents)
                >= self.cache.context.settings.image_after_changes
            {
                self.cache.try_log_image(latch);
            }
        }
        assert_eq!(logged_pages, self.changed_pages, "a record commits with the pages it changed");
        position
    }
}

impl BufferCache {
    /// A hot page's changes can be a third of a log, and they would all go to one survivor and be
    /// replayed by one thread. An image lets recovery pass over those before it. Nothing relies on it.
    #[cold]
    fn try_log_image(&self, latch: &WriteLatch<'_>) {
        let Some(reservation) = self.redo.try_reserve(record_size(1, image::SIZE_MAX)) else {
            return;
        };
        let (mut body, mut record) = (Vec::new(), Vec::new());
        image::append(&mut body, latch.body());
        entry::append_image(&mut record, latch.page(), latch.version(), &body);
        self.redo.append(reservation, &record);
        latch.frame.forget_changes();
    }
}
