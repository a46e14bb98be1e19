//! The buffer cache: the pages that are here, the latches on them, and the one way to change them.
//!
//! It knows of no other instance and of no disk. The global locks give a page its frame and say what
//! latches may do with it; the evictor is told when frames run short.

pub(crate) mod bias;
pub(crate) mod entry;
mod frames;
pub(crate) mod hold;
pub(crate) mod image;
pub(crate) mod latch;
pub(crate) mod record;
mod shortage;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use conclave_redo::{Lsn, Redo};
use conclave_types::{Epoch, number_type};
use crossbeam_utils::CachePadded;

use self::bias::Biases;
pub(crate) use self::frames::{Contents, Frame, FrameId, Frames};
use self::hold::Holds;
pub(crate) use self::shortage::Shortage;
use crate::context::Context;
use crate::page::{Apply, PageCopy, PageId};

const RESERVE_FRAMES_MAX: usize = 16_384;
/// Frames that are looked at before other tasks get a turn.
const SCAN_FRAMES: usize = 16_384;

number_type! {
    /// Numbers the checkpoint rounds. A generation's are above those of all earlier ones.
    Round(u64)
}

impl Round {
    /// The mark of a page that has been dirty since nobody knows when.
    pub const BEFORE_ALL: Self = Self(0);

    pub fn start_of(generation: Epoch) -> Self {
        Self(generation.0 * (1 << 28))
    }
}

pub(crate) struct BufferCache {
    context: Context,
    frames: Frames,
    biases: Biases,
    shortage: CachePadded<Shortage>,
    redo: Redo,
    holds: Arc<Holds>,
    pub apply: Apply,
    /// What a page that becomes dirty now is marked with.
    round: AtomicU64,
    arrivals: Arrivals,
    /// Frames that are to stay free, so that another layer has their memory.
    lent_frames: AtomicUsize,
}

#[derive(Default)]
#[repr(align(64))] // Written at every miss, so it gets a cache line of its own.
struct Arrivals(AtomicU64);

impl BufferCache {
    pub fn new(context: &Context, frames: Frames, redo: &Redo, apply: Apply) -> Arc<Self> {
        let (biases, shortage, holds, round, arrivals, lent_frames) = Default::default();
        let (context, redo) = (context.clone(), redo.clone());
        Arc::new(Self {
            context,
            frames,
            biases,
            shortage,
            redo,
            holds,
            apply,
            round,
            arrivals,
            lent_frames,
        })
    }

    #[inline]
    pub fn frames(&self) -> &Frames {
        &self.frames
    }

    /// The frame that held `page` a moment ago.
    #[inline]
    pub fn find(&self, page: PageId) -> Option<&Frame> {
        self.frames.find(page)
    }

    /// The page as it is now, and how far the log must be durable before that may leave.
    pub fn copy(&self, page: PageId) -> Option<(PageCopy, Lsn)> {
        let frame = self.find(page)?;
        let contents = frame.read(page)?;
        frame.touch();
        Some((PageCopy::new(page, contents.version, contents.body()), contents.logged_at))
    }

    pub fn shortage(&self) -> &Shortage {
        &self.shortage
    }

    /// The evictor starts when fewer than this many frames are free, and stops at a little more.
    pub fn reserve_frames(&self) -> usize {
        (self.frames.capacity() / 16).clamp(2, RESERVE_FRAMES_MAX)
    }

    /// Whether pages come in only as others are evicted.
    pub fn is_full(&self) -> bool {
        self.frames.free_count() < self.lent_frames() + self.reserve_frames() * 3 / 2
    }

    /// Has the evictor keep `count` more frames free, as far as it can, and frees their memory.
    pub fn lend_frames(&self, count: usize) {
        self.lent_frames.store(count, Ordering::Relaxed);
        if self.frames.free_count() < self.reserve_frames() + count {
            self.shortage.wake();
        }
        self.frames.strip(count);
    }

    pub fn lent_frames(&self) -> usize {
        self.lent_frames.load(Ordering::Relaxed)
    }

    /// Sets a frame aside for `page`. If there is none, the evictor is left to find one.
    pub fn bind_frame(&self, page: PageId) -> Option<FrameId> {
        let frame = self.bind_free_frame(page);
        if frame.is_none() {
            self.context.runtime.probe("pages: a miss waited for a frame");
            self.shortage.note_starved(page);
        }
        frame
    }

    /// The same, but the page will not wait for one.
    pub fn bind_free_frame(&self, page: PageId) -> Option<FrameId> {
        let (frame, left) = self.frames.bind(page)?;
        if left < self.reserve_frames() + self.lent_frames() {
            self.shortage.wake();
        }
        Some(frame)
    }

    pub fn unbind_frame(&self, page: PageId, frame: FrameId) {
        self.frames.unbind(page, frame);
        self.shortage.note_freed();
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals.0.load(Ordering::Relaxed)
    }

    /// To be called before a page that is new here, and not blank, is opened to latches.
    pub fn note_arrival(&self) {
        self.arrivals.0.fetch_add(1, Ordering::Relaxed);
    }

    #[inline]
    pub fn round(&self) -> Round {
        Round(self.round.load(Ordering::SeqCst))
    }

    pub fn begin_round(&self, round: Round) {
        let before = self.round.swap(round.0, Ordering::SeqCst);
        assert!(before <= round.0, "pages invariant 5: round {round} begins after round {before}");
    }

    /// The pages with a change from before `round` that may not be on disk.
    pub async fn pages_behind(&self, round: Round) -> Vec<PageId> {
        let mut pages = Vec::new();
        for frames in self.frames.touched().chunks(SCAN_FRAMES) {
            pages.extend(frames.iter().filter(|it| it.is_behind(round)).filter_map(|it| it.page()));
            self.context.runtime.yield_now().await;
        }
        pages
    }
}
