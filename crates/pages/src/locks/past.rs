//! What a recovery may need of a living member's log (invariant 12).
//!
//! A page that this member has changed is still owned here, or was written here, or was passed on unwritten. Only the
//! last kind can be lost with another member. So a *past image* of each such page is kept until those changes are cut,
//! and stands for them. Where there is no room for one, the log is read as far as that page's last change.

use conclave_redo::{LogSpan, Lsn};
use conclave_runtime::Bug;
use conclave_types::HashMap;

use crate::cache::{Contents, entry, image};
use crate::locks::Locks;
use crate::page::PageId;

#[derive(Default)]
pub(super) struct PastImages {
    /// The end of each page's last change in the log, and its image as an entry of redo.
    images: HashMap<PageId, (Lsn, Vec<u8>)>,
    /// The start of the log when the images from before it were last dropped.
    pruned_at: Lsn,
    /// The last change to a page that was passed on without an image.
    needed_until: Lsn,
}

impl PastImages {
    fn prune(&mut self, start: Lsn) {
        if std::mem::replace(&mut self.pruned_at, start) != start {
            self.images.retain(|_, (logged_at, _)| *logged_at > start);
        }
    }
}

impl Locks {
    /// To be called before a dirty page leaves with the duty to write it.
    pub(super) fn keep_past_image(&self, page: PageId, contents: &Contents) {
        let (start, runtime) = (self.redo.span().start, &self.context.runtime);
        if contents.logged_at <= start || runtime.planted(Bug("ForgetPastImages")) {
            return;
        }
        let past = &mut *self.past.lock();
        past.prune(start);
        if past.images.len() >= self.context.settings.past_images
            && !past.images.contains_key(&page)
        {
            runtime.probe("pages: a page left without a past image");
            past.needed_until = past.needed_until.max(contents.logged_at);
            return;
        }
        let ((logged_at, entry), mut bytes) = (past.images.entry(page).or_default(), Vec::new());
        image::append(&mut bytes, contents.body());
        *logged_at = contents.logged_at;
        entry.clear();
        entry::append_image(entry, page, contents.version, &bytes);
    }

    /// The part of this member's `log` that its past images do not stand for.
    pub fn needed_of(&self, log: LogSpan) -> LogSpan {
        LogSpan { end: self.past.lock().needed_until.min(log.end).max(log.start), ..log }
    }

    /// The past images of the pages that are `wanted`, as entries of redo.
    pub fn past_images(&self, wanted: impl Fn(PageId) -> bool) -> Vec<u8> {
        let (start, mut entries) = (self.redo.span().start, Vec::new());
        let mut past = self.past.lock();
        past.prune(start);
        for (_, (_, entry)) in past.images.iter().filter(|(page, _)| wanted(**page)) {
            self.context.runtime.probe("pages: a past image stood for a living log");
            entries.extend_from_slice(entry);
        }
        entries
    }
}
