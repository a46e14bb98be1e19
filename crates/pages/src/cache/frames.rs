//! The frames that hold pages, and the way from a page's id to its frame.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU16, AtomicU32, AtomicU64};
use std::time::Duration;

use conclave_redo::Lsn;
use conclave_types::HashMap;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::Round;
use crate::page::{BLANK, Body, Mode, PageId, Version};

/// A millisecond or two of work.
const STRIPPED_AT_ONCE: usize = 16_384;
const TABLE_SHARDS: usize = 256;
/// The credit of a page that the evictor has yet to pass. Its first use earns it none.
const UNSEEN: u8 = u8::MAX;
/// The credit of a page that is used again.
const FULL_CREDIT: u8 = 3;
const NO_PAGE: u64 = u64::MAX;
const NEVER: u64 = u64::MAX;

/// How often a thread that waits for a latch looks whether the frame still holds its page. If not,
/// it would be waiting out of page order, and could be part of a deadlock.
const LATCH_RECHECK: Duration = Duration::from_millis(1);

/// A latch is held for a few microseconds, and waking a thread can take a hundred. A sleeper is
/// handed the latch before it is awake, so if waiters went to sleep sooner than that, each sleeper
/// would make more, for good. Hence they first spin so often,
const LATCH_SPINS: u32 = 1000;
/// and then offer their processor so often, which together takes over a millisecond.
const LATCH_YIELDS: u32 = 4000;

/// A latch is contended if its writers wait more than once in so many times.
const WRITES_PER_WAIT: i8 = 16;

/// A frame's place in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameId(u32);

/// Room for one page. It fills a cache line, so that neighbours' latches do not disturb it.
///
/// The atomics can be read without the latch, by those who scan the cache.
#[repr(align(64))]
pub(crate) struct Frame {
    /// Changes only while there is no access.
    page: AtomicU64,
    /// What latches may do. Changes only under the exclusive latch.
    access: AtomicU8,
    referenced: AtomicBool,
    /// For how many more turns of the evictor's hand the page may go unused, or else `UNSEEN`.
    credit: AtomicU8,
    /// Changes since the page was last written, or its image was logged. Under the exclusive latch.
    changes_unsaved: AtomicU16,
    /// Rises when a writer has to wait for the latch, and falls when one does not.
    contention: AtomicU8,
    /// See `bias`. Set under the shared latch, and cleared under the exclusive one.
    pub(super) has_biases: AtomicBool,
    /// Whether a write of the page may yet land, although it has counted as ended.
    is_pinned: AtomicBool,
    /// The earliest round in which a change was made that no write has picked up. Changes only
    /// under the exclusive latch.
    dirty_since: AtomicU64,
    /// The same for the changes in the write that is in flight.
    writing_since: AtomicU64,
    pub contents: RwLock<Contents>,
}

const _: () = assert!(size_of::<Frame>() == 64);

/// What a frame's latch protects.
#[derive(Default)]
pub(crate) struct Contents {
    pub version: Version,
    /// The end of the page's last change in this instance's log.
    pub logged_at: Lsn,
    /// Allocated at first use, so that start-up does not grow with the cache.
    body: Option<Box<Body>>,
}

impl Contents {
    #[inline]
    pub fn body(&self) -> &Body {
        self.body.as_ref().expect("a frame that can be latched has a body")
    }

    #[inline]
    pub fn body_mut(&mut self) -> &mut Body {
        self.body.get_or_insert_with(blank_body)
    }

    pub fn set_body(&mut self, body: Box<Body>) {
        self.body = Some(body);
    }
}

#[cold]
#[inline(never)]
fn blank_body() -> Box<Body> {
    Box::new(BLANK)
}

impl Frame {
    fn new() -> Self {
        Self {
            page: AtomicU64::new(NO_PAGE),
            access: AtomicU8::new(0),
            referenced: AtomicBool::new(false),
            credit: AtomicU8::new(UNSEEN),
            changes_unsaved: AtomicU16::new(0),
            contention: AtomicU8::new(0),
            has_biases: AtomicBool::new(false),
            is_pinned: AtomicBool::new(false),
            dirty_since: AtomicU64::new(NEVER),
            writing_since: AtomicU64::new(NEVER),
            contents: RwLock::default(),
        }
    }

    #[inline]
    pub fn page(&self) -> Option<PageId> {
        Some(self.page.load(Acquire)).filter(|&page| page != NO_PAGE).map(PageId)
    }

    pub fn access(&self) -> Option<Mode> {
        [None, Some(Mode::Shared), Some(Mode::Exclusive)][usize::from(self.access.load(Acquire))]
    }

    pub fn set_access(&self, _latched: &mut Contents, access: Option<Mode>) {
        self.access.store(access.map_or(0, |mode| mode as u8 + 1), Release);
    }

    #[inline]
    pub fn touch(&self) {
        if !self.referenced.load(Relaxed) {
            self.referenced.store(true, Relaxed);
        }
    }

    pub fn is_referenced(&self) -> bool {
        self.referenced.load(Relaxed)
    }

    /// Notes that the page was in use before it came here.
    pub fn give_credit(&self) {
        self.credit.store(FULL_CREDIT, Relaxed);
    }

    /// Notes that the evictor's hand has come by, and returns whether the page should stay.
    pub fn is_spared(&self) -> bool {
        let was_used = self.is_referenced() && self.referenced.swap(false, Relaxed);
        let credit = match (self.credit.load(Relaxed), was_used) {
            (UNSEEN, _) => Some(0),
            (_, true) => Some(FULL_CREDIT),
            (credit, false) => credit.checked_sub(1),
        };
        credit.inspect(|&credit| self.credit.store(credit, Relaxed)).is_some()
    }

    pub fn dirty_since(&self) -> Option<Round> {
        Some(self.dirty_since.load(SeqCst)).filter(|&round| round != NEVER).map(Round)
    }

    pub fn is_writing(&self) -> bool {
        self.writing_since.load(SeqCst) != NEVER
    }

    pub fn is_pinned(&self) -> bool {
        self.is_pinned.load(SeqCst)
    }

    pub fn set_pinned(&self, is_pinned: bool) {
        self.is_pinned.store(is_pinned, SeqCst);
    }

    /// The earliest round with a change that may not be on disk.
    pub fn unwritten_since(&self) -> Option<Round> {
        // In this order, because `begin_write` moves the mark the other way.
        let dirty = self.dirty_since.load(SeqCst);
        Some(dirty.min(self.writing_since.load(SeqCst))).filter(|&round| round != NEVER).map(Round)
    }

    /// Whether a change from before `round` may not be on disk.
    pub fn is_behind(&self, round: Round) -> bool {
        self.unwritten_since().is_some_and(|since| since < round)
    }

    #[inline]
    pub fn mark_dirty(&self, round: Round) {
        if round.0 < self.dirty_since.load(Relaxed) {
            self.dirty_since.store(round.0, SeqCst);
        }
    }

    /// Returns how many changes a recovery would have to replay from this instance's log.
    #[inline]
    pub fn count_change(&self, _latched: &mut Contents) -> u16 {
        let count = self.changes_unsaved.load(Relaxed).saturating_add(1);
        self.changes_unsaved.store(count, Relaxed);
        count
    }

    pub fn forget_changes(&self) {
        self.changes_unsaved.store(0, Relaxed);
    }

    /// Gives up the duty to write the page, which goes with it to another instance.
    pub fn take_dirty(&self) -> Option<Round> {
        let since = self.dirty_since();
        self.dirty_since.store(NEVER, SeqCst);
        since
    }

    /// Starts a write of the page as it is now, if it needs one and none is in flight.
    pub fn begin_write(&self, _latched: &mut Contents) -> bool {
        let Some(since) = self.dirty_since().filter(|_| !self.is_writing()) else { return false };
        self.forget_changes();
        self.writing_since.store(since.0, SeqCst);
        self.dirty_since.store(NEVER, SeqCst);
        true
    }

    pub fn end_write(&self) {
        let since = self.writing_since.swap(NEVER, SeqCst);
        assert_ne!(since, NEVER, "pages invariant 3: a write ends that was not in flight");
    }

    /// The shared latch, if the frame holds `page` and it may be read.
    #[inline(always)]
    pub fn read(&self, page: PageId) -> Option<RwLockReadGuard<'_, Contents>> {
        let guard = self.contents.try_read().or_else(|| self.wait_to_read(page))?;
        self.allows(page, Mode::Shared).then_some(guard)
    }

    /// The exclusive latch, if the frame holds `page` and it may be changed.
    #[inline(always)]
    pub fn write(&self, page: PageId) -> Option<RwLockWriteGuard<'_, Contents>> {
        let at_once = self.contents.try_write().inspect(|_| self.add_contention(-1));
        let guard = at_once.or_else(|| self.wait_to_write(page))?;
        self.allows(page, Mode::Exclusive).then_some(guard)
    }

    #[inline]
    fn add_contention(&self, change: i8) {
        self.contention.store(self.contention.load(Relaxed).saturating_add_signed(change), Relaxed);
    }

    #[cold]
    fn wait_to_read(&self, page: PageId) -> Option<RwLockReadGuard<'_, Contents>> {
        self.wait(page, || self.contents.try_read(), |limit| self.contents.try_read_for(limit))
    }

    #[cold]
    fn wait_to_write(&self, page: PageId) -> Option<RwLockWriteGuard<'_, Contents>> {
        let try_write = || if self.contents.is_locked() { None } else { self.contents.try_write() };
        let guard = self.wait(page, try_write, |limit| self.contents.try_write_for(limit));
        self.add_contention(WRITES_PER_WAIT);
        guard
    }

    /// Waits for a latch, for as long as the frame holds `page`.
    fn wait<Guard>(
        &self,
        page: PageId,
        try_latch: impl Fn() -> Option<Guard>,
        try_latch_for: impl Fn(Duration) -> Option<Guard>,
    ) -> Option<Guard> {
        let mut guard = spin(try_latch);
        while guard.is_none() && self.page() == Some(page) {
            guard = try_latch_for(LATCH_RECHECK);
        }
        guard
    }

    /// Whether a writer has lately had to wait.
    #[inline]
    pub fn is_contended(&self) -> bool {
        self.contention.load(Relaxed) > 0
    }

    /// Whether writers have often had to wait, since this last said so.
    #[inline]
    pub fn take_contention(&self) -> bool {
        self.contention.load(Relaxed) == u8::MAX && self.contention.swap(0, Relaxed) > 0
    }

    pub fn try_write(&self, page: PageId) -> Option<RwLockWriteGuard<'_, Contents>> {
        self.contents.try_write().filter(|_| self.allows(page, Mode::Exclusive))
    }

    /// Exact under the latch, and a good guess without it.
    #[inline]
    pub fn allows(&self, page: PageId, mode: Mode) -> bool {
        self.access.load(Acquire) > mode as u8 && self.page.load(Acquire) == page.0
    }
}

fn spin<Guard>(try_latch: impl Fn() -> Option<Guard>) -> Option<Guard> {
    (0..LATCH_SPINS + LATCH_YIELDS).find_map(|round| {
        try_latch().or_else(|| {
            if round < LATCH_SPINS {
                std::hint::spin_loop()
            } else {
                std::thread::yield_now()
            }
            None
        })
    })
}

pub(crate) struct Frames {
    frames: Box<[Frame]>,
    /// Where a page was last found. Checked before use, so a hit writes no shared memory.
    shortcuts: Box<[AtomicU32]>,
    table: Box<[Mutex<HashMap<PageId, FrameId>>]>,
    free: CachePadded<Mutex<Free>>,
}

/// A free frame keeps its body, unless that memory is wanted elsewhere.
struct Free {
    with_body: Vec<FrameId>,
    bare: Vec<FrameId>,
    /// Frames are first taken in order, and none from this one on has ever been.
    untouched: usize,
}

impl Frames {
    pub fn new(frame_count: u32) -> Self {
        let shortcut_count = (2 * frame_count as usize).next_power_of_two();
        Self {
            frames: (0..frame_count).map(|_| Frame::new()).collect(),
            shortcuts: (0..shortcut_count).map(|_| AtomicU32::new(0)).collect(),
            table: (0..TABLE_SHARDS).map(|_| Mutex::default()).collect(),
            free: Mutex::new(Free {
                with_body: Vec::new(),
                bare: (0..frame_count).rev().map(FrameId).collect(),
                untouched: 0,
            })
            .into(),
        }
    }

    pub fn capacity(&self) -> usize {
        self.frames.len()
    }

    /// The most frames that waves may pin. The rest can always be made free in the end.
    pub fn pin_limit(&self) -> usize {
        self.capacity() / 2
    }

    pub fn free_count(&self) -> usize {
        let free = self.free.lock();
        free.with_body.len() + free.bare.len()
    }

    /// How many free frames have no body, and so take next to no memory.
    pub fn bare_count(&self) -> usize {
        self.free.lock().bare.len()
    }

    /// Takes the bodies of a few more free frames, until `count` have none.
    pub fn strip(&self, count: usize) {
        for _ in 0..count.saturating_sub(self.bare_count()).min(STRIPPED_AT_ONCE) {
            let Some(id) = self.free.lock().with_body.pop() else { return };
            self.get(id).contents.write().body = None;
            self.free.lock().bare.push(id);
        }
    }

    pub fn all(&self) -> &[Frame] {
        &self.frames
    }

    /// Includes every frame that has a page now. Beside a hub, that is a small part of a cache.
    pub fn touched(&self) -> &[Frame] {
        &self.frames[..self.free.lock().untouched]
    }

    #[inline]
    pub fn get(&self, id: FrameId) -> &Frame {
        &self.frames[id.0 as usize]
    }

    /// The frame that held `page` a moment ago.
    #[inline]
    pub fn find(&self, page: PageId) -> Option<&Frame> {
        let likely = self.get(FrameId(self.shortcut_of(page).load(Relaxed)));
        if likely.page() == Some(page) { Some(likely) } else { self.find_in_table(page) }
    }

    /// Has the processor load the frame that [`Self::find`] will look at.
    #[inline]
    pub fn prefetch(&self, page: PageId) {
        prefetch_index::prefetch_index(&self.frames, self.shortcut_of(page).load(Relaxed) as usize);
    }

    #[cold]
    fn find_in_table(&self, page: PageId) -> Option<&Frame> {
        let id = *self.table_of(page).lock().get(&page)?;
        self.shortcut_of(page).store(id.0, Relaxed);
        Some(self.get(id))
    }

    /// Sets a free frame aside for `page`, and says how many are left.
    pub(super) fn bind(&self, page: PageId) -> Option<(FrameId, usize)> {
        let (id, left) = {
            let mut free = self.free.lock();
            let id = free.with_body.pop().or_else(|| free.bare.pop())?;
            free.untouched = free.untouched.max(id.0 as usize + 1);
            (id, free.with_body.len() + free.bare.len())
        };
        self.get(id).page.store(page.0, Release);
        let previous = self.table_of(page).lock().insert(page, id);
        assert_eq!(previous, None, "pages invariant 1: page {page} has two frames");
        self.shortcut_of(page).store(id.0, Relaxed);
        Some((id, left))
    }

    pub(super) fn unbind(&self, page: PageId, id: FrameId) {
        let frame = self.get(id);
        assert_eq!(frame.access(), None, "page {page} loses its frame while in use");
        assert_eq!(
            frame.unwritten_since(),
            None,
            "pages invariant 4: page {page} is dropped dirty"
        );
        assert_eq!(self.table_of(page).lock().remove(&page), Some(id));
        frame.page.store(NO_PAGE, Release);
        frame.referenced.store(false, Relaxed);
        frame.credit.store(UNSEEN, Relaxed);
        frame.forget_changes();
        self.free.lock().with_body.push(id);
    }

    #[inline]
    fn shortcut_of(&self, page: PageId) -> &AtomicU32 {
        &self.shortcuts[page.0 as usize & (self.shortcuts.len() - 1)]
    }

    fn table_of(&self, page: PageId) -> &Mutex<HashMap<PageId, FrameId>> {
        &self.table[page.0 as usize % TABLE_SHARDS]
    }
}
