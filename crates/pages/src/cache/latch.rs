//! Short, local holds on cached pages.

use conclave_redo::Lsn;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};
use prefetch_index::prefetch_index;

use crate::Pages;
use crate::cache::{Contents, Frame};
use crate::page::{Body, Mode, PageId, Version};

const CACHE_LINE_BYTES: usize = 64;

/// Keeps a page here and unchanged.
pub struct ReadLatch<'a> {
    page: PageId,
    contents: RwLockReadGuard<'a, Contents>,
}

/// Keeps a page here, and lets a [`Record`](crate::Record) change it.
pub struct WriteLatch<'a> {
    page: PageId,
    pub(crate) frame: &'a Frame,
    pub(crate) contents: RwLockWriteGuard<'a, Contents>,
    /// Whether the page has a change that is not yet in the log.
    pub(crate) unlogged: bool,
}

macro_rules! latch_accessors {
    ($latch:ident) => {
        impl $latch<'_> {
            pub fn page(&self) -> PageId {
                self.page
            }

            pub fn body(&self) -> &Body {
                self.contents.body()
            }

            pub fn version(&self) -> Version {
                self.contents.version
            }

            /// This instance's log must be durable up to here before anything seen on the page
            /// leaves the instance.
            pub fn logged_at(&self) -> Lsn {
                self.contents.logged_at
            }
        }
    };
}

latch_accessors!(ReadLatch);
latch_accessors!(WriteLatch);

impl WriteLatch<'_> {
    /// Whether the page's writers have often had to wait for each other, since this last said so.
    pub fn take_contention(&self) -> bool {
        self.frame.take_contention()
    }
}

impl Drop for WriteLatch<'_> {
    fn drop(&mut self) {
        let sound = !self.unlogged || std::thread::panicking();
        assert!(sound, "page {} was let go with a change that is not in the log", self.page);
    }
}

/// Latches are taken in rising order of page, each page once. While a thread holds any, it must not
/// await, nor use or drop a [`Claim`](crate::Claim).
impl Pages {
    /// Whether `page` seems to be cached here in `mode`. If so, the processor starts to load the
    /// first `bytes` of it, so that the misses of several pages overlap.
    pub fn warm(&self, page: PageId, mode: Mode, bytes: usize) -> bool {
        let Some(frame) = self.0.cache.find(page) else { return false };
        // A page that is being written is warm enough.
        if let Some(contents) = frame.contents.try_read().filter(|_| frame.allows(page, mode)) {
            (0..bytes).step_by(CACHE_LINE_BYTES).for_each(|at| prefetch_index(contents.body(), at));
        }
        frame.allows(page, mode)
    }

    /// Latches `page` for reading, if it is cached here under a global lock.
    pub fn read(&self, page: PageId) -> Option<ReadLatch<'_>> {
        let frame = self.0.cache.find(page)?;
        let contents = frame.read(page)?;
        frame.touch();
        Some(ReadLatch { page, contents })
    }

    /// Latches `page` for writing, if it is cached here under the exclusive global lock.
    pub fn write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.0.cache.find(page)?;
        let contents = frame.write(page)?;
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }

    /// Like [`Pages::write`], but gives up if the page is latched, so it may be called in any order.
    pub fn try_write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.0.cache.find(page)?;
        let contents = frame.try_write(page)?;
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }
}
