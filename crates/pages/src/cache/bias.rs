//! A shared latch that writes no cache line of another thread, for the page that every transaction reads.
//!
//! Each thread has a slot, which it *biases* towards one version of one page while it has that page's ordinary
//! shared latch. From then on, holding the slot is as good as holding that latch: whoever gets the exclusive one
//! empties all such slots before it changes the page or gives it up, and so waits for their holders.
//!
//! A slot is only ever tried, and its holder waits for no latch. So it is part of no deadlock.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use conclave_redo::Lsn;
use conclave_runtime::Bug;
use parking_lot::{Mutex, MutexGuard};

use super::{BufferCache, Contents, Frame};
use crate::page::{Mode, PageId, Version};

/// Threads beyond so many share slots, and then sometimes take the ordinary latch.
const SLOTS: usize = 64;

#[derive(Clone, Copy)]
struct Bias {
    page: PageId,
    version: Version,
    logged_at: Lsn,
}

#[derive(Default)]
#[repr(align(128))] // Processors fetch cache lines in pairs.
struct Slot(Mutex<Option<Bias>>);

pub(super) struct Biases(Box<[Slot]>);

/// Keeps a page here and unchanged, but does not show it. No latch may be awaited while it lives.
pub struct BiasedLatch<'a>(MutexGuard<'a, Option<Bias>>);

impl BiasedLatch<'_> {
    /// See [`ReadLatch::logged_at`](crate::ReadLatch::logged_at).
    pub fn logged_at(&self) -> Lsn {
        self.0.expect("its slot is biased").logged_at
    }
}

impl Default for Biases {
    fn default() -> Self {
        Self(std::iter::repeat_with(Slot::default).take(SLOTS).collect())
    }
}

impl BufferCache {
    pub fn try_keep(&self, page: PageId, version: Version) -> Option<BiasedLatch<'_>> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static OWN: usize = THREADS.fetch_add(1, Relaxed) % SLOTS);
        let (frame, mut slot) = (self.find(page)?, self.biases.0[OWN.with(|&it| it)].0.try_lock()?);
        if slot.is_none_or(|bias| (bias.page, bias.version) != (page, version)) {
            let contents = frame.contents.try_read()?;
            (frame.allows(page, Mode::Shared) && contents.version == version).then_some(())?;
            frame.has_biases.store(true, Relaxed);
            *slot = Some(Bias { page, version, logged_at: contents.logged_at });
        }
        frame.touch();
        Some(BiasedLatch(slot))
    }

    /// Must precede every change of a page that can be latched, and of what latches may do with it.
    #[inline]
    pub fn revoke_biases(&self, frame: &Frame, _latched: &mut Contents) {
        if frame.has_biases.load(Relaxed) && !self.context.runtime.planted(Bug("BiasIsNotRevoked"))
        {
            self.empty_slots_of(frame);
        }
    }

    #[cold]
    fn empty_slots_of(&self, frame: &Frame) {
        frame.has_biases.store(false, Relaxed);
        for Slot(slot) in &self.biases.0 {
            slot.lock().take_if(|bias| Some(bias.page) == frame.page());
        }
    }
}
