//! The reads and writes that the locks wait for. They only ask: `disk` does the work.

use tokio::sync::oneshot;

use crate::page::{Body, PageCopy, PageId, Version};
use crate::queue::Queue;
use crate::replay::LostRedo;

/// Where a page comes from if no cache has it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Disk,
    /// Nowhere: it is known never to have been changed.
    Blank,
}

pub(crate) enum Job {
    /// Fill the page's frame.
    Load,
    /// Fill it after applying these entries from the logs.
    Rebuild(LostRedo),
    Borrow(oneshot::Sender<PageCopy>),
}

/// A page that has been read from disk.
pub(crate) struct Loaded<'a> {
    pub version: Version,
    pub body: &'a Body,
    /// Whether the disk's copies may differ from this.
    pub is_dirty: bool,
}

#[derive(Default)]
pub(crate) struct DiskWork {
    loads: Queue<(PageId, Job)>,
    writes: Queue<PageId>,
}

impl DiskWork {
    pub fn load(&self, page: PageId, job: Job) {
        self.loads.push((page, job));
    }

    /// Has the page written ahead of others, since somebody is waiting for that.
    pub fn write_soon(&self, page: PageId) {
        self.writes.push(page);
    }

    pub async fn next_loads(&self) -> Vec<(PageId, Job)> {
        self.loads.take().await
    }

    pub async fn next_writes(&self) -> Vec<PageId> {
        self.writes.take().await
    }
}
