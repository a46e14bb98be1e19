//! Keeping some frames free, so that a miss never waits for a write.
//!
//! A clock hand passes over the frames. A page that has not been used since the hand last came by is
//! dropped if it is clean, and otherwise written and then dropped. One that has been used more than
//! once is spared a few more times, so that a stream of cold leaves does not flush out hot rows and
//! inner nodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use conclave_storage::Priority;
use tokio::sync::Notify;

use crate::cache::FrameId;
use crate::page::PageId;
use crate::queue::Queue;
use crate::{Error, Instance};

const RESERVE_FRAMES_MAX: usize = 16_384;
/// Frames that the hand passes before other tasks get a turn.
const STEP_FRAMES: usize = 4096;
/// By then every unused page has run out of credit.
const FRUITLESS_TURNS: usize = 5;

/// The pause after whole turns of the hand have found nothing to drop.
const FRUITLESS_PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Eviction {
    /// Pages that found no free frame.
    starved: Queue<PageId>,
    is_anyone_starved: AtomicBool,
    /// Victims that are being written.
    cleaning: AtomicUsize,
    wake: Notify,
}

impl Instance {
    /// The evictor starts when fewer than this many frames are free, and stops at a little more.
    fn reserve_frames(&self) -> usize {
        (self.cache.capacity() / 16).clamp(2, RESERVE_FRAMES_MAX)
    }

    pub(crate) fn bind_frame(&self, page: PageId) -> Option<FrameId> {
        self.try_bind_frame(page).or_else(|| {
            self.runtime.probe("pages: a miss waited for a frame");
            self.eviction.starved.push(page);
            self.eviction.wake.notify_one();
            None
        })
    }

    pub(crate) fn try_bind_frame(&self, page: PageId) -> Option<FrameId> {
        let bound = self.cache.bind(page);
        if bound.is_none_or(|(_, left)| left < self.reserve_frames()) {
            self.eviction.wake.notify_one();
        }
        bound.map(|(frame, _)| frame)
    }

    pub(crate) fn unbind_frame(&self, page: PageId, frame: FrameId) {
        self.cache.unbind(page, frame);
        if self.eviction.is_anyone_starved.load(Ordering::Relaxed) {
            self.eviction.wake.notify_one();
        }
    }

    pub(crate) async fn keep_frames_free(self: Arc<Self>) -> Result<(), Error> {
        let eviction = &self.eviction;
        let reserve = self.reserve_frames();
        let step = (reserve / 4).clamp(1, self.settings.write_batch_pages);
        // Every miss of a full cache waits behind these, so they set the instance's rate on cold data.
        let cleaning_max =
            reserve.max(self.settings.write_batches * self.settings.write_batch_pages);
        let mut starved = VecDeque::new();
        let mut hand = 0;
        let mut passed_in_vain = 0;
        loop {
            starved.extend(eviction.starved.take_now());
            while self.cache.free_count() > 0
                && let Some(page) = starved.pop_front()
            {
                self.holder(page).feed(&self, page);
            }
            eviction.is_anyone_starved.store(!starved.is_empty(), Ordering::Relaxed);
            if !starved.is_empty() && self.cache.free_count() > 0 {
                // Freed before the store, so without a wake-up.
                continue;
            }

            let cleaning = eviction.cleaning.load(Ordering::Relaxed);
            if self.cache.free_count() + cleaning >= reserve + starved.len().min(reserve)
                || cleaning >= cleaning_max
            {
                eviction.wake.notified().await;
            } else if self.move_hand(&mut hand, step) {
                passed_in_vain = 0;
                self.runtime.yield_now().await;
            } else if passed_in_vain < FRUITLESS_TURNS * self.cache.capacity() {
                passed_in_vain += STEP_FRAMES;
                self.runtime.yield_now().await;
            } else {
                self.runtime.sleep(FRUITLESS_PAUSE).await;
            }
        }
    }

    /// Looks for up to `count` victims, and returns whether there were any.
    fn move_hand(self: &Arc<Self>, hand: &mut usize, count: usize) -> bool {
        let frames = self.cache.frames();
        let mut dropped = 0;
        let mut dirty = Vec::new();
        for _ in 0..STEP_FRAMES.min(frames.len()) {
            *hand = (*hand + 1) % frames.len();
            let frame = &frames[*hand];
            let Some(page) = frame.page() else { continue };
            if frame.is_writing() || frame.is_spared() {
                continue;
            }
            match frame.dirty_since() {
                Some(_) => dirty.push(page),
                None => dropped += usize::from(self.try_evict(page)),
            }
            if dropped + dirty.len() == count {
                break;
            }
        }
        let found_any = dropped + dirty.len() > 0;
        if !dirty.is_empty() {
            self.write_and_evict(dirty);
        }
        found_any
    }

    fn write_and_evict(self: &Arc<Self>, victims: Vec<PageId>) {
        self.eviction.cleaning.fetch_add(victims.len(), Ordering::Relaxed);
        self.spawn_write(victims.clone(), Priority::Eviction, move |instance| {
            for &page in &victims {
                if instance.cache.find(page).is_some_and(|frame| !frame.is_referenced()) {
                    instance.try_evict(page);
                }
            }
            instance.eviction.cleaning.fetch_sub(victims.len(), Ordering::Relaxed);
            instance.eviction.wake.notify_one();
        });
    }

    fn try_evict(self: &Arc<Self>, page: PageId) -> bool {
        let is_evicted = self.holder(page).try_evict(self, page);
        self.counters.evicted_pages.add(usize::from(is_evicted));
        is_evicted
    }
}
