//! Holding several pages at once, and changing them in one redo record.

use std::ops::Range;

use conclave_pages::{
    Body, Claim, CommitHeader, Lsn, Mode, PageId, Pages, ReadLatch, Record, Reservation, Tag,
    Version, WriteLatch, record_size,
};

use crate::node::Kind;
use crate::space::require_written;
use crate::{Forest, Logging, Result};

enum Latch<'a> {
    Read(ReadLatch<'a>),
    Write(WriteLatch<'a>),
}

/// Asks for a latch.
#[derive(Clone, Copy, Default)]
pub(crate) struct Wanted {
    /// Sorts by the page, and then has the stronger mode first.
    rank: u64,
    /// The caller's own.
    number: usize,
}

impl Wanted {
    #[inline]
    pub fn new(number: usize, page: PageId, mode: Mode) -> Self {
        Self { rank: page.0 << 1 | u64::from(mode == Mode::Shared), number }
    }
}

/// Latches on a set of pages, in page order.
pub(crate) struct Latches<'a> {
    pages: &'a Pages,
    held: Vec<(PageId, Latch<'a>)>,
}

impl<'a> Latches<'a> {
    /// Latches each page once, in the strongest mode that is wanted for it. For each want, `taken` is told its
    /// number, the index of its latch, and the page's version.
    #[inline(always)]
    pub fn take(
        pages: &'a Pages,
        wanted: &mut [Wanted],
        mut taken: impl FnMut(usize, usize, Version),
    ) -> Option<Self> {
        wanted.sort_unstable_by_key(|it| it.rank);
        let (mut held, mut last, mut version) =
            (Vec::with_capacity(wanted.len()), PageId(u64::MAX), Version(0));
        for &mut Wanted { rank, number } in wanted {
            let page = PageId(rank >> 1);
            match std::mem::replace(&mut last, page) {
                before if before == page => {}
                _ if rank & 1 == 1 => {
                    let latch = pages.read(page)?;
                    version = latch.version();
                    held.push((page, Latch::Read(latch)));
                }
                _ => {
                    let latch = pages.write(page)?;
                    version = latch.version();
                    held.push((page, Latch::Write(latch)));
                }
            }
            taken(number, held.len() - 1, version);
        }
        Some(Self { pages, held })
    }

    /// Adds the latches of spare pages, which were taken without waiting. That changes the indexes of all.
    pub fn extend(&mut self, latches: impl IntoIterator<Item = WriteLatch<'a>>) {
        for latch in latches {
            let page = latch.page();
            assert!(Kind::Free.is(latch.body()), "tree invariant 5: page {page} is not free");
            assert!(latch.version() > Version(0), "tree invariant 9: page {page} is blank");
            self.held.push((page, Latch::Write(latch)));
        }
        self.held.sort_unstable_by_key(|(page, _)| *page);
    }

    pub fn holds(&self, page: PageId) -> bool {
        self.held.binary_search_by_key(&page, |(page, _)| *page).is_ok()
    }

    pub fn body(&self, page: PageId) -> &Body {
        self.state(page).0
    }

    pub fn state(&self, page: PageId) -> (&Body, Version, Lsn) {
        self.state_at(self.index_of(page))
    }

    #[inline]
    pub fn page_at(&self, index: usize) -> PageId {
        self.held[index].0
    }

    #[inline(always)]
    pub fn state_at(&self, index: usize) -> (&Body, Version, Lsn) {
        match &self.held[index].1 {
            Latch::Read(latch) => (latch.body(), latch.version(), latch.logged_at()),
            Latch::Write(latch) => (latch.body(), latch.version(), latch.logged_at()),
        }
    }

    pub fn require_written(&self, page: PageId) -> Result<()> {
        require_written(page, self.state(page).1)
    }

    /// See [`WriteLatch::take_contention`].
    #[inline]
    pub fn take_contention(&self, index: usize) -> bool {
        matches!(&self.held[index].1, Latch::Write(latch) if latch.take_contention())
    }

    pub fn is_clean(&self, index: usize) -> bool {
        matches!(&self.held[index].1, Latch::Write(latch) if latch.is_clean())
    }

    /// Begins a record, as `commit` if it is one.
    #[inline]
    pub fn begin(&self, reservation: Reservation, commit: Option<&Logging>) -> Record<'a> {
        let mut record = self.pages.record(reservation);
        if let Some(Logging { header, attachments, note, before_images, .. }) = commit {
            record.header(header);
            attachments.iter().for_each(|bytes| record.tagged(Tag::ATTACHMENT, bytes));
            if !note.is_empty() {
                record.tagged(Tag::NOTE, note);
            }
            if !before_images.is_empty() {
                record.tagged(Tag::BEFORE_IMAGES, before_images);
            }
        }
        record
    }

    #[inline]
    pub fn exclusive_at(&mut self, index: usize) -> &mut WriteLatch<'a> {
        match &mut self.held[index] {
            (_, Latch::Write(latch)) => latch,
            (page, Latch::Read(_)) => panic!("page {page} was latched for reading, but written"),
        }
    }

    /// Makes `changes`, which are no commit's, logs them, and lets go.
    pub fn rewrite(&mut self, reservation: Reservation, changes: &Changes) -> Lsn {
        self.commit(self.begin(reservation, None), changes, drop)
    }

    /// Makes `changes` as the last of `record`, logs that, and lets go. Just before, it tells `logged` where the record ends.
    #[inline]
    pub fn commit(
        &mut self,
        mut record: Record,
        changes: &Changes,
        logged: impl FnOnce(Lsn),
    ) -> Lsn {
        for (page, span) in &changes.spans {
            record.change(self.exclusive_at(self.index_of(*page)), &changes.bytes[span.clone()]);
        }
        let position = record.commit(self.held.iter_mut().filter_map(|(_, latch)| match latch {
            Latch::Read(_) => None,
            Latch::Write(latch) => Some(latch),
        }));
        logged(position);
        self.held.clear();
        position
    }

    fn index_of(&self, page: PageId) -> usize {
        let found = self.held.binary_search_by_key(&page, |(page, _)| *page).ok();
        found.unwrap_or_else(|| panic!("page {page} is not latched"))
    }
}

/// The changes of one redo record, not yet made.
#[derive(Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    spans: Vec<(PageId, Range<usize>)>,
}

impl Changes {
    /// Adds whatever `write` appends as a change to `page`.
    #[inline]
    pub fn add<R>(&mut self, page: PageId, write: impl FnOnce(&mut Vec<u8>) -> R) -> R {
        let start = self.bytes.len();
        let result = write(&mut self.bytes);
        if self.bytes.len() > start {
            self.spans.push((page, start..self.bytes.len()));
        }
        result
    }

    /// Never zero, which as a need would mean that there is no room to wait for.
    #[inline]
    pub fn log_size(&self, commit: Option<&Logging>) -> usize {
        let tagged = commit.map_or(0, |Logging { attachments, note, before_images, .. }| {
            let bytes: usize = attachments.iter().map(Vec::len).sum();
            let count = attachments.len() + 2 + usize::from(!before_images.is_empty());
            record_size(count, CommitHeader::SIZE_MAX + bytes + note.len() + before_images.len())
        });
        (record_size(self.spans.len(), self.bytes.len()) + tagged).max(1)
    }
}

impl Forest {
    /// Takes `held` if it is large enough, or else whatever the log can give without waiting.
    pub(crate) fn reserve(
        &self,
        held: &mut Option<Reservation>,
        bytes: usize,
    ) -> Option<Reservation> {
        if let Some(reservation) = held.take().filter(|held| held.bytes() >= bytes) {
            return Some(reservation);
        }
        let refused = self.0.runtime.buggify("tree: no room in the log");
        if refused { None } else { self.pages().try_reserve(bytes) }
    }

    /// Holds `pages` exclusively, and commits the changes that `plan` asks for. `plan` may be
    /// called more than once.
    pub(crate) async fn rewrite<R>(
        &self,
        claim: &mut Claim,
        pages: &[PageId],
        mut plan: impl FnMut(&Latches, &mut Changes) -> R,
    ) -> Result<R> {
        let checked = |latches: &Latches, changes: &mut Changes| {
            pages.iter().try_for_each(|&page| latches.require_written(page))?;
            Ok(plan(latches, changes))
        };
        self.rewrite_unchecked(claim, pages, checked).await?
    }

    /// Like [`Forest::rewrite`], for a plan that knows which of its pages may be blank.
    pub(crate) async fn rewrite_unchecked<R>(
        &self,
        claim: &mut Claim,
        pages: &[PageId],
        mut plan: impl FnMut(&Latches, &mut Changes) -> R,
    ) -> Result<R> {
        let wanted: Vec<_> = pages.iter().map(|&page| (page, Mode::Exclusive)).collect();
        let mut held = None;
        loop {
            claim.acquire(&wanted).await?;
            let bytes = {
                let mut wanted = Vec::from_iter(wanted.iter().map(|it| Wanted::new(0, it.0, it.1)));
                let Some(mut latches) = Latches::take(self.pages(), &mut wanted, |_, _, _| ())
                else {
                    continue;
                };
                let mut changes = Changes::default();
                let result = plan(&latches, &mut changes);
                if changes.spans.is_empty() {
                    return Ok(result);
                }
                let bytes = changes.log_size(None);
                if let Some(reservation) = self.reserve(&mut held, bytes) {
                    latches.rewrite(reservation, &changes);
                    return Ok(result);
                }
                bytes
            };
            claim.release();
            held = Some(self.pages().reserve(bytes).await?);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_without_changes_waits_for_room_like_any_other() {
        assert!(Changes::default().log_size(None) > 0);
    }
}
