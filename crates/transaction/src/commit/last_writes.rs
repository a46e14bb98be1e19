//! Where in the log each row was last written, so that an answer need not wait for its neighbours.
//!
//! A leaf knows only its own last change. A transaction that holds a hot row, and answers its
//! client several times, would each time wait for the commits of all the other rows on its leaves,
//! and so would everyone behind it. This costs every commit a little, so it is kept only while
//! transactions queue for rows here.

use std::hash::BuildHasher;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use conclave_pages::{Lsn, Pages};
use conclave_runtime::Runtime;
use conclave_tree::TreeId;
use parking_lot::Mutex;

/// Rows share slots, which can only make an answer wait longer.
const SLOT_BITS: u32 = 14;
const LINGER: Duration = Duration::from_secs(1);

const OFF: u64 = u64::MAX;
const STARTING: u64 = u64::MAX - 1;

pub(crate) struct LastWrites {
    /// Every write beyond this position is in the slots, unless it is one of the two marks.
    complete_from: AtomicU64,
    slots: Box<[AtomicU64]>,
    is_wanted: AtomicBool,
    switch: Mutex<()>,
}

impl Default for LastWrites {
    fn default() -> Self {
        Self {
            complete_from: AtomicU64::new(OFF),
            slots: std::iter::repeat_with(AtomicU64::default).take(1 << SLOT_BITS).collect(),
            is_wanted: AtomicBool::new(false),
            switch: Mutex::new(()),
        }
    }
}

impl LastWrites {
    pub fn keep_for_a_while(&self, pages: &Pages) {
        if self.is_wanted.load(Relaxed) {
            return;
        }
        let _switch = self.switch.lock();
        self.is_wanted.store(true, Relaxed);
        if self.complete_from.load(SeqCst) == OFF {
            // Appending and finding the end use one atomic number, so a commit that still sees this
            // off lies before the end.
            self.complete_from.store(STARTING, SeqCst);
            self.complete_from.store(pages.log_end().0, SeqCst);
        }
    }

    /// To be called after the record has been appended, and before the rows' latches are let go.
    pub fn note<'k>(&self, rows: impl Iterator<Item = (TreeId, &'k [u8])>, position: Lsn) {
        if self.complete_from.load(SeqCst) != OFF {
            rows.for_each(|(tree, key)| _ = self.slot(tree, key).fetch_max(position.0, Relaxed));
        }
    }

    /// No write to the row, whose leaf must be latched, lies beyond this.
    pub fn bound(&self, tree: TreeId, key: &[u8]) -> Lsn {
        Lsn(match self.complete_from.load(SeqCst) {
            mark @ (OFF | STARTING) => mark,
            start => start.max(self.slot(tree, key).load(Relaxed)),
        })
    }

    fn slot(&self, tree: TreeId, key: &[u8]) -> &AtomicU64 {
        let hash = rustc_hash::FxBuildHasher.hash_one((tree, key));
        &self.slots[hash as usize % (1 << SLOT_BITS)]
    }

    pub async fn stop_whenever_unwanted(&self, runtime: &Runtime) {
        loop {
            runtime.sleep(LINGER).await;
            let _switch = self.switch.lock();
            if !self.is_wanted.swap(false, Relaxed) {
                self.complete_from.store(OFF, SeqCst);
            }
        }
    }
}
