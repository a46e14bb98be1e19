//! Keeping some frames free, so that a miss never waits for a write.
//!
//! A clock hand passes over the frames. A page that has not been used since the hand last came by is
//! dropped if it is clean, and otherwise written and then dropped. One that has been used more than
//! once is spared a few more times, so that a stream of cold leaves does not flush out hot rows and
//! inner nodes.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use conclave_storage::Priority;

use crate::cache::BufferCache;
use crate::context::Context;
use crate::disk::PageWriter;
use crate::error::Error;
use crate::locks::Locks;
use crate::page::PageId;

/// Frames that the hand passes before other tasks get a turn.
const STEP_FRAMES: usize = 4096;
/// By then every unused page has run out of credit.
const FRUITLESS_TURNS: usize = 5;

/// The pause after whole turns of the hand have found nothing to drop.
const FRUITLESS_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Evictor {
    context: Context,
    cache: Arc<BufferCache>,
    locks: Arc<Locks>,
    writer: Arc<PageWriter>,
    /// Victims that are being written.
    cleaning: AtomicUsize,
}

impl Evictor {
    pub fn start(
        context: &Context,
        cache: &Arc<BufferCache>,
        locks: &Arc<Locks>,
        writer: &Arc<PageWriter>,
    ) {
        let cleaning = Default::default();
        context.spawn(
            Arc::new(Self {
                context: context.clone(),
                cache: cache.clone(),
                locks: locks.clone(),
                writer: writer.clone(),
                cleaning,
            })
            .keep_frames_free(),
        );
    }

    async fn keep_frames_free(self: Arc<Self>) -> Result<(), Error> {
        let (frames, shortage) = (self.cache.frames(), self.cache.shortage());
        let reserve = self.cache.reserve_frames();
        let step = (reserve / 4).clamp(1, self.context.settings.write_batch_pages);
        // Every miss of a full cache waits behind these, so they set the instance's rate on cold data.
        let cleaning_max = reserve
            .max(self.context.settings.write_batches * self.context.settings.write_batch_pages);
        let mut starved = VecDeque::new();
        let mut hand = 0;
        let mut passed_in_vain = 0;
        loop {
            starved.extend(shortage.take_starved());
            while frames.free_count() > 0
                && let Some(page) = starved.pop_front()
            {
                self.locks.feed(page);
            }
            shortage.set_starved(!starved.is_empty());
            if !starved.is_empty() && frames.free_count() > 0 {
                // Freed before the store, so without a wake-up.
                continue;
            }

            let cleaning = self.cleaning.load(Ordering::Relaxed);
            let wanted = reserve + self.cache.lent_frames() + starved.len().min(reserve);
            if frames.free_count() + cleaning >= wanted || cleaning >= cleaning_max {
                shortage.woken().await;
            } else if self.move_hand(&mut hand, step) {
                passed_in_vain = 0;
                self.context.runtime.yield_now().await;
            } else if passed_in_vain < FRUITLESS_TURNS * frames.capacity() {
                passed_in_vain += STEP_FRAMES;
                self.context.runtime.yield_now().await;
            } else {
                // Every page is in use, so none can be spared until that is asked again.
                self.cache.lend_frames(0);
                self.context.runtime.sleep(FRUITLESS_PAUSE).await;
            }
        }
    }

    /// Looks for up to `count` victims, and returns whether there were any.
    fn move_hand(self: &Arc<Self>, hand: &mut usize, count: usize) -> bool {
        let frames = self.cache.frames().all();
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
        self.cleaning.fetch_add(victims.len(), Ordering::Relaxed);
        let evictor = self.clone();
        self.writer.spawn_write(victims.clone(), Priority::Eviction, move || {
            for &page in &victims {
                if evictor.cache.find(page).is_some_and(|frame| !frame.is_referenced()) {
                    evictor.try_evict(page);
                }
            }
            evictor.cleaning.fetch_sub(victims.len(), Ordering::Relaxed);
            evictor.cache.shortage().wake();
        });
    }

    fn try_evict(&self, page: PageId) -> bool {
        let is_evicted = self.locks.try_evict(page);
        self.context.counters.evicted_pages.add(usize::from(is_evicted));
        is_evicted
    }
}
