//! The frames that hold pages, and the way from a page's id to its frame.

use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::time::Duration;

use conclave_types::HashMap;
use parking_lot::{Mutex, RwLock, RwLockReadGuard, RwLockWriteGuard};

use crate::LogPosition;
use crate::page::{BODY_SIZE, Body, Mode, PageId, Version};

const TABLE_SHARDS: usize = 256;
const NO_PAGE: u64 = u64::MAX;

/// How often a thread that waits for a latch looks whether the frame still holds its page. If not,
/// it would be waiting out of page order, and could be part of a deadlock.
const LATCH_RECHECK: Duration = Duration::from_millis(1);

/// A frame's place in the cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct FrameId(u32);

/// Room for one page. It fills a cache line, so that neighbours' latches do not disturb it.
#[repr(align(64))]
pub(crate) struct Frame {
    /// Changed only under the latch.
    page: AtomicU64,
    referenced: AtomicBool,
    pub contents: RwLock<Contents>,
}

/// What a frame's latch protects.
#[derive(Default)]
pub(crate) struct Contents {
    /// What latches may do.
    pub access: Option<Mode>,
    pub version: Version,
    /// The end of the page's last change in this instance's log.
    pub logged_at: LogPosition,
    /// Allocated at first use and then kept, so that start-up does not grow with the cache.
    body: Option<Box<Body>>,
}

impl Contents {
    pub fn body(&self) -> &Body {
        self.body.as_ref().expect("a frame that can be latched has a body")
    }

    pub fn body_mut(&mut self) -> &mut Body {
        self.body.get_or_insert_with(|| Box::new([0; BODY_SIZE]))
    }
}

impl Frame {
    pub fn page(&self) -> Option<PageId> {
        Some(self.page.load(Ordering::Acquire)).filter(|&page| page != NO_PAGE).map(PageId)
    }

    pub fn touch(&self) {
        if !self.referenced.load(Ordering::Relaxed) {
            self.referenced.store(true, Ordering::Relaxed);
        }
    }

    /// The shared latch, if the frame holds `page` and it may be read.
    pub fn read(&self, page: PageId) -> Option<RwLockReadGuard<'_, Contents>> {
        let mut guard = self.contents.try_read();
        while guard.is_none() && self.page() == Some(page) {
            guard = self.contents.try_read_for(LATCH_RECHECK);
        }
        guard.filter(|contents| self.allows(contents, page, Mode::Shared))
    }

    /// The exclusive latch, if the frame holds `page` and it may be changed.
    pub fn write(&self, page: PageId) -> Option<RwLockWriteGuard<'_, Contents>> {
        let mut guard = self.contents.try_write();
        while guard.is_none() && self.page() == Some(page) {
            guard = self.contents.try_write_for(LATCH_RECHECK);
        }
        guard.filter(|contents| self.allows(contents, page, Mode::Exclusive))
    }

    pub fn try_write(&self, page: PageId) -> Option<RwLockWriteGuard<'_, Contents>> {
        self.contents.try_write().filter(|contents| self.allows(contents, page, Mode::Exclusive))
    }

    fn allows(&self, contents: &Contents, page: PageId, mode: Mode) -> bool {
        self.page() == Some(page) && contents.access >= Some(mode)
    }
}

pub(crate) struct Cache {
    frames: Box<[Frame]>,
    /// Where a page was last found. Checked before use, so a hit writes no shared memory.
    hints: Box<[AtomicU32]>,
    table: Box<[Mutex<HashMap<PageId, FrameId>>]>,
    free: Mutex<Vec<FrameId>>,
}

impl Cache {
    pub fn new(frame_count: u32) -> Self {
        let empty = |_| Frame {
            page: AtomicU64::new(NO_PAGE),
            referenced: AtomicBool::new(false),
            contents: RwLock::default(),
        };
        let hint_count = (2 * frame_count as usize).next_power_of_two();
        Self {
            frames: (0..frame_count).map(empty).collect(),
            hints: (0..hint_count).map(|_| AtomicU32::new(0)).collect(),
            table: (0..TABLE_SHARDS).map(|_| Mutex::default()).collect(),
            free: Mutex::new((0..frame_count).rev().map(FrameId).collect()),
        }
    }

    pub fn frame(&self, id: FrameId) -> &Frame {
        &self.frames[id.0 as usize]
    }

    /// The frame that held `page` a moment ago.
    pub fn find(&self, page: PageId) -> Option<&Frame> {
        let hint = &self.hints[page.0 as usize & (self.hints.len() - 1)];
        let hinted = self.frame(FrameId(hint.load(Ordering::Relaxed)));
        if hinted.page() == Some(page) {
            return Some(hinted);
        }
        let id = *self.table_of(page).lock().get(&page)?;
        hint.store(id.0, Ordering::Relaxed);
        Some(self.frame(id))
    }

    pub fn bind_blank(&self, page: PageId) {
        let mut table = self.table_of(page).lock();
        table.entry(page).or_insert_with(|| {
            let id = self.free.lock().pop().expect("the cache has room");
            let mut contents = self.frame(id).contents.write();
            contents.body_mut();
            contents.access = Some(Mode::Exclusive);
            self.frame(id).page.store(page.0, Ordering::Release);
            id
        });
    }

    fn table_of(&self, page: PageId) -> &Mutex<HashMap<PageId, FrameId>> {
        &self.table[page.0 as usize % TABLE_SHARDS]
    }
}
