//! Short, local holds on cached pages.

use std::sync::atomic::Ordering::Relaxed;

use conclave_redo::Lsn;
use parking_lot::{RwLockReadGuard, RwLockWriteGuard};

use crate::cache::{BufferCache, Contents, Frame};
use crate::page::{Body, Mode, PageId, Version};

/// Where a page was last found. It keeps nothing here, and never waits.
#[derive(Clone, Copy)]
pub struct Peek<'a> {
    page: PageId,
    frame: &'a Frame,
}

impl Peek<'_> {
    /// Whether a writer has it just now, or has lately had to wait for it.
    #[inline]
    pub fn is_busy(self) -> bool {
        self.frame.is_contended() || self.frame.contents.is_locked_exclusive()
    }

    /// Shows `look` the page, if that disturbs nobody. One that writers wait for is in some processor's
    /// cache anyway, and its latch had better be left alone.
    #[inline]
    pub fn look(self, look: impl FnOnce(&Body)) {
        if !self.frame.is_contended()
            && let Some(contents) = self.frame.contents.try_read()
            && self.frame.allows(self.page, Mode::Shared)
        {
            look(contents.body());
        }
    }
}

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
            #[inline]
            pub fn page(&self) -> PageId {
                self.page
            }

            #[inline]
            pub fn body(&self) -> &Body {
                self.contents.body()
            }

            #[inline]
            pub fn version(&self) -> Version {
                self.contents.version
            }

            /// This instance's log must be durable up to here before anything seen on the page
            /// leaves the instance.
            #[inline]
            pub fn logged_at(&self) -> Lsn {
                self.contents.logged_at
            }
        }
    };
}

latch_accessors!(ReadLatch);
latch_accessors!(WriteLatch);

impl WriteLatch<'_> {
    /// Whether a change would add to what the next checkpoint has to write.
    pub fn is_clean(&self) -> bool {
        self.frame.dirty_since().is_none()
    }

    /// Whether the page's writers have often had to wait for each other, since this last said so.
    #[inline]
    pub fn take_contention(&self) -> bool {
        self.frame.take_contention()
    }
}

impl Drop for WriteLatch<'_> {
    #[inline]
    fn drop(&mut self) {
        let sound = !self.unlogged || std::thread::panicking();
        assert!(sound, "page {} was let go with a change that is not in the log", self.page);
    }
}

impl BufferCache {
    /// Returns once every write latch that was held at the call has been let go.
    pub async fn outwait_writers(&self, runtime: &conclave_runtime::Runtime) {
        for frames in self.frames().all().chunks(4096) {
            for frame in frames.iter().filter(|it| it.contents.is_locked_exclusive()) {
                while frame.contents.try_read_for(std::time::Duration::from_millis(1)).is_none() {
                    runtime.yield_now().await;
                }
            }
            runtime.yield_now().await;
        }
    }

    #[inline]
    pub fn prefetch(&self, page: PageId) {
        self.frames().prefetch(page);
    }

    #[inline]
    pub fn peek(&self, page: PageId, mode: Mode) -> Option<Peek<'_>> {
        let frame = self.find(page).filter(|it| it.allows(page, mode))?;
        Some(Peek { page, frame })
    }

    #[inline(always)]
    pub fn read(&self, page: PageId) -> Option<ReadLatch<'_>> {
        let frame = self.find(page)?;
        let contents = frame.read(page)?;
        frame.touch();
        Some(ReadLatch { page, contents })
    }

    #[inline(always)]
    pub fn write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.find(page)?;
        let mut contents = frame.write(page)?;
        self.revoke_biases(frame, &mut contents);
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }

    /// It revokes no bias, since that waits, and for ever if the caller has a biased latch itself.
    pub fn try_write(&self, page: PageId) -> Option<WriteLatch<'_>> {
        let frame = self.find(page)?;
        let contents = frame.try_write(page).filter(|_| !frame.has_biases.load(Relaxed))?;
        frame.touch();
        Some(WriteLatch { page, frame, contents, unlogged: false })
    }
}
