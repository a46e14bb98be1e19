//! Holds transactions back from their first row while too many that have one are stuck.
//!
//! A transaction that waits for a busy row keeps its quiet rows from everyone else. With thousands
//! of those, the holder of a busy row finds its next row taken too, and all queues crawl. So newcomers
//! to a table wait while they still hold nothing, which costs the others nothing.

use std::collections::VecDeque;

/// So many stuck holders keep the busiest rows supplied, and are in nobody's way.
const STUCK_ALLOWED: usize = 8;

/// Of the transactions whose first row is in one tree.
pub(super) struct Gate<T> {
    pub newcomers: VecDeque<T>,
    /// Those that hold a row, and are not waiting for another.
    pub running: usize,
    /// Those that hold a row, and have begun to wait in this interval. The others do not count, or
    /// one idle client could close the gate for as long as it likes.
    pub stuck: usize,
    pub was_crowded: bool,
}

impl<T> Default for Gate<T> {
    fn default() -> Self {
        Self { newcomers: VecDeque::new(), running: 0, stuck: 0, was_crowded: false }
    }
}

impl<T> Gate<T> {
    pub fn is_crowded(&self) -> bool {
        self.stuck > STUCK_ALLOWED.max(self.running / 2)
    }

    pub fn is_open(&self) -> bool {
        self.newcomers.is_empty() && !self.is_crowded()
    }

    /// How many may take a row in place of one that has finished. Whether a newcomer will be stuck
    /// shows only later, so the gate opens by degrees.
    pub fn places_after_a_departure(&self) -> usize {
        if self.is_crowded() { 0 } else { 2 }
    }

    /// Begins an interval, and returns how many may take a row.
    pub fn begin_interval(&mut self) -> usize {
        self.stuck = 0;
        if std::mem::take(&mut self.was_crowded) { 1 } else { usize::MAX }
    }
}
