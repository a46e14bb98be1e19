//! Short, local holds on cached pages.

use conclave_redo::Lsn;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};
use smallvec::SmallVec;

use crate::cache::{BufferCache, Contents, Frame};
use crate::page::{Body, Mode, PageId, Version};

/// Looks at the page with this index in a list.
pub type Peek<'a> = &'a dyn Fn(usize, &Body);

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

impl BufferCache {
    /// Each step is taken for all the pages before the next, so that their cache misses overlap.
    pub fn warm(&self, pages: &[(PageId, Mode)], steps: &[Peek]) -> bool {
        let find =
            |&(page, mode): &(PageId, Mode)| self.find(page).filter(|it| it.allows(page, mode));
        let Some(frames) = pages.iter().map(find).collect::<Option<SmallVec<[_; 8]>>>() else {
            return false;
        };
        // A page that writers wait for is warm enough, and its latch had better be left alone.
        let quiet = || frames.iter().zip(pages).enumerate().filter(|(_, it)| !it.0.is_contended());
        for step in steps {
            for (index, (frame, &(page, mode))) in quiet() {
                let contents = frame.contents.try_read().filter(|_| frame.allows(page, mode));
                contents.inspect(|contents| step(index, contents.body()));
            }
        }
        true
    }

    pub fn read(&self, page: PageId) -> Option<ReadLatch<'_>> {
        let frame = self.find(page)?;
        let contents = frame.read(page)?;
        frame.touch();
        Some(ReadLatch { page, contents })
    }

    pub fn write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.find(page)?;
        let contents = frame.write(page)?;
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }

    pub fn try_write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.find(page)?;
        let contents = frame.try_write(page)?;
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }
}
