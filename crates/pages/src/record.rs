//! The one way in which pages change.

use crate::latch::WriteLatch;
use crate::{LogPosition, Pages, Reservation};

/// The most that a change or a note adds to a record beyond its own bytes.
const ENTRY_OVERHEAD_MAX: usize = 10 + 10 + 5;

/// Enough log space for a record of `entries` changes and notes, which have `bytes` bytes in all.
pub const fn record_size(entries: usize, bytes: usize) -> usize {
    entries * ENTRY_OVERHEAD_MAX + bytes
}

/// Changes that survive a crash together or not at all. Nothing in it can fail, and once it has
/// changed a page it must be committed.
pub struct Record<'a> {
    pages: &'a Pages,
    reservation: Reservation,
    bytes: usize,
    changed_pages: usize,
}

impl Pages {
    pub fn record(&self, reservation: Reservation) -> Record<'_> {
        Record { pages: self, reservation, bytes: 0, changed_pages: 0 }
    }
}

impl Record<'_> {
    /// Applies `change` to the page at once, and raises its version.
    pub fn change(&mut self, latch: &mut WriteLatch<'_>, change: &[u8]) {
        (self.pages.0.apply)(latch.contents.body_mut(), change);
        latch.contents.version = latch.contents.version.next();
        self.changed_pages += usize::from(!std::mem::replace(&mut latch.unlogged, true));
        self.bytes += change.len() + 7;
    }

    /// Adds bytes that change no page, for [`Pages::notes_of`].
    pub fn note(&mut self, note: &[u8]) {
        self.bytes += note.len() + 2;
    }

    /// Appends the record to the log, and returns the position to wait for. `latches` must include
    /// every page that it changed.
    pub fn commit<'l, 'p: 'l>(
        self,
        latches: impl IntoIterator<Item = &'l mut WriteLatch<'p>>,
    ) -> LogPosition {
        assert!(self.bytes <= self.reservation.bytes(), "a record outgrew its reservation");
        let position = LogPosition(self.pages.0.log_end.tick());
        let mut logged_pages = 0;
        for latch in latches.into_iter().filter(|latch| latch.unlogged) {
            latch.unlogged = false;
            latch.contents.logged_at = position;
            logged_pages += 1;
        }
        assert_eq!(logged_pages, self.changed_pages, "a record commits with the pages it changed");
        position
    }
}
