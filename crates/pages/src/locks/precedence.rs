//! Letting the work that empties a full cache go before the work that fills it.
//!
//! A flush takes one step after another. Behind the misses of thousands of clients each step would wait for them all,
//! so the trees would grow faster than they are flushed, and miss ever more. While such work has *precedence*, clients'
//! misses wait here instead, a few at a time, and leave it some free frames.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::Bug;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::locks::Locks;
use crate::page::{Mode, PageId};

/// The pages that clients may be fetching meanwhile.
const PAGES_AT_ONCE: usize = 128;
/// Enough for a wave of each kind of upkeep.
const KEPT_FRAMES_MAX: usize = 512;
const LOOK_INTERVAL: Duration = Duration::from_millis(2);
/// Nobody gives way for more than this part of the time after which it would fail.
const PARTS_OF_BLOCKED_LIMIT: u32 = 4;

pub(super) struct Narrows {
    holders: Arc<AtomicUsize>,
    places: Semaphore,
}

impl Default for Narrows {
    fn default() -> Self {
        Self { holders: Arc::default(), places: Semaphore::new(PAGES_AT_ONCE) }
    }
}

/// While it lives and the cache is full, other claims give way to those [for upkeep](crate::Claim::for_upkeep).
#[must_use]
pub struct Precedence(Arc<AtomicUsize>);

impl Drop for Precedence {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Locks {
    pub fn take_precedence(&self) -> Precedence {
        self.narrows.holders.fetch_add(1, Relaxed);
        Precedence(self.narrows.holders.clone())
    }

    /// Waits until a client may fetch `pages`. The result is to be kept while it does.
    pub(super) async fn give_way(&self, pages: &[(PageId, Mode)]) -> Option<SemaphorePermit<'_>> {
        let (cache, runtime) = (&self.cache, &self.context.runtime);
        let is_narrow = || self.narrows.holders.load(Relaxed) > 0;
        let applies = is_narrow() && cache.is_full() && !self.is_recovering();
        (applies && !runtime.planted(Bug("FlushHasNoPrecedence"))).then_some(())?;
        let missing =
            pages.iter().filter(|it| cache.find(it.0).is_none()).take(PAGES_AT_ONCE).count();
        (missing > 0).then_some(())?;
        let turn = async {
            let places = self.narrows.places.acquire_many(missing as u32).await;
            let kept = KEPT_FRAMES_MAX.min(cache.reserve_frames() / 2);
            while is_narrow() && cache.frames().free_count() < kept {
                runtime.probe("pages: a miss left the last frames to a flush");
                runtime.sleep(LOOK_INTERVAL).await;
            }
            places.expect("it is never closed")
        };
        let limit = self.context.settings.blocked_limit / PARTS_OF_BLOCKED_LIMIT;
        runtime.timeout(limit, turn).await.ok()
    }
}
