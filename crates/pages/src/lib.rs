//! The page cache, its global locks, checkpoints and recovery. (The interface, over memory alone.)

#![allow(unused_variables)]

mod cache;
mod clock;
mod latch;
mod page;
mod record;

use std::sync::Arc;

use conclave_runtime::Runtime;
use conclave_types::{Member, number_type};

pub use clock::Clock;
pub use latch::{ReadLatch, WriteLatch};
pub use page::{Apply, BODY_SIZE, Body, Mode, PageCopy, PageId, Version};
pub use record::{Record, record_size};

number_type! {
    /// A place in this instance's log. The default is always durable.
    LogPosition(u64)
}

number_type! {
    /// A claim's priority in the whole cluster: the smaller is the older, and wins.
    Age(u64)
}

/// Room in the log for one record. Dropping it gives the room back.
#[derive(Debug)]
pub struct Reservation(usize);

impl Reservation {
    pub fn bytes(&self) -> usize {
        self.0
    }
}

/// None of these changes any page.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("this instance is no longer a member of the cluster")]
    Evicted,
    #[error("a failure has blocked the request for too long")]
    Unavailable,
    #[error("the disk group is full")]
    NoSpace,
    #[error("the request needs more than the cache or the log can hold")]
    TooLarge,
    #[error("page {0} has no sound copy")]
    Corrupt(PageId),
}

/// One incarnation's view of the database's pages. A cheap handle.
#[derive(Clone)]
pub struct Pages(Arc<Instance>);

struct Instance {
    runtime: Runtime,
    cache: cache::Cache,
    apply: Apply,
    clock: Clock,
    log_end: Clock,
}

/// Brings pages here and keeps them for a short while. Only a courtesy: a latch can still fail after
/// `acquire`, and then the page must be acquired again. Never use or drop a claim under a latch.
pub struct Claim(Pages);

impl Claim {
    /// Fetches all of `wanted` in parallel, and returns when they are here together. Repeats are
    /// allowed. Pages of earlier calls stay kept, but are not fetched again if they were lost.
    pub async fn acquire(&mut self, wanted: &[(PageId, Mode)]) -> Result<(), Error> {
        wanted.iter().for_each(|&(page, _)| self.0.0.cache.bind_blank(page));
        Ok(())
    }

    /// Lets go of every page. The claim keeps its age and can be used again.
    pub fn release(&mut self) {}
}

impl Pages {
    /// A single node whose pages all begin blank, and whose log is durable at once.
    pub fn in_memory(runtime: Runtime, apply: Apply) -> Self {
        let cache = cache::Cache::new(1 << 19);
        let (clock, log_end) = Default::default();
        Self(Arc::new(Instance { runtime, cache, apply, clock, log_end }))
    }

    /// The age of work that begins now.
    pub fn age_now(&self) -> Age {
        Age(self.0.runtime.now().as_nanos())
    }

    /// A claim on nothing yet. It costs nothing until it is used.
    pub fn claim(&self, age: Age) -> Claim {
        Claim(self.clone())
    }

    /// Locks pages exclusively without reading the disk. They must never have been changed.
    pub async fn acquire_blank(&self, pages: &[PageId]) -> Result<(), Error> {
        pages.iter().for_each(|&page| self.0.cache.bind_blank(page));
        Ok(())
    }

    /// A durable copy that was current at some instant during the call. It leaves the page's lock
    /// where it is, and takes no room in the cache.
    pub async fn borrow(&self, page: PageId) -> Result<PageCopy, Error> {
        Ok(match self.read(page) {
            Some(latch) => {
                PageCopy { page, version: latch.version(), body: Box::new(*latch.body()) }
            }
            None => PageCopy { page, version: Version(0), body: Box::new([0; BODY_SIZE]) },
        })
    }

    /// Room in the log, if there is some now. May be called under latches. See [`record_size`].
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        Some(Reservation(bytes))
    }

    /// Waits for room in the log.
    pub async fn reserve(&self, bytes: usize) -> Result<Reservation, Error> {
        Ok(Reservation(bytes))
    }

    /// Waits until the log is durable up to `position`. After an error, whether it is is unknown.
    pub async fn durable(&self, position: LogPosition) -> Result<(), Error> {
        Ok(())
    }

    /// How far the log is durable now.
    pub fn durable_position(&self) -> LogPosition {
        self.log_end()
    }

    /// The end of the last record appended.
    pub fn log_end(&self) -> LogPosition {
        LogPosition(self.0.log_end.now())
    }

    /// Confirms that this instance was still a member at some instant after the call began.
    pub async fn confirm(&self) -> Result<(), Error> {
        Ok(())
    }

    pub fn clock(&self) -> &Clock {
        &self.0.clock
    }

    /// The notes in the records of `dead`'s sealed log that end after `since`, or `None` if some of
    /// those records have been discarded.
    pub async fn notes_of(
        &self,
        dead: Member,
        since: LogPosition,
    ) -> Result<Option<Vec<Vec<u8>>>, Error> {
        Ok(None)
    }

    /// Makes sure that the pages below `page_count` exist.
    pub async fn ensure_capacity(&self, page_count: u64) -> Result<(), Error> {
        Ok(())
    }
}
