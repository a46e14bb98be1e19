//! The rows on which attempts have lately conflicted, each with a queue of those that are changing it.

use std::hash::BuildHasher;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use conclave_pages::PageId;
use conclave_tree::TreeId;
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;

use super::Columns;
use super::participants::{Participants, Ticket};
use crate::KeyBuffer;

const SLOT_BITS: u32 = 12;
/// A row gains one for each commit that has written it, and loses one for each that has only read it.
const HEAT_MAX: u8 = 16;
/// What a row begins with, and what it loses whenever another of its slot has had a conflict.
const HEAT_OF_CONFLICT: u8 = 4;

/// Tells nearly all rows apart.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Digest(u64);

impl Digest {
    #[inline]
    pub fn of(tree: TreeId, key: &[u8]) -> Self {
        let hash = rustc_hash::FxBuildHasher.hash_one((tree, key));
        Self(hash.wrapping_mul(0x9E37_79B9_7F4A_7C15))
    }

    fn slot(self) -> usize {
        (self.0 >> (u64::BITS - SLOT_BITS)) as usize
    }

    fn tag(self) -> u64 {
        self.0 >> 16 << 32
    }
}

pub(super) struct HotRows {
    /// For each slot, its row's tag and the columns that have been seen to change. They are seldom written.
    summaries: Box<[AtomicU64]>,
    queues: Box<[CachePadded<Mutex<Queue>>]>,
}

#[derive(Default)]
pub(super) struct Queue {
    row: Option<(TreeId, KeyBuffer)>,
    heat: u8,
    /// In the order in which they are to commit. Only the last can be without a write. No attempt has two.
    pub entries: Vec<Entry>,
}

pub(super) struct Entry {
    pub ticket: Ticket,
    /// The row as it will be, and where its leaf was.
    pub write: Option<(SmallVec<[u8; 64]>, PageId)>,
}

impl Default for HotRows {
    fn default() -> Self {
        fn slots<T: Default>() -> Box<[T]> {
            std::iter::repeat_with(T::default).take(1 << SLOT_BITS).collect()
        }
        Self { summaries: slots(), queues: slots() }
    }
}

impl HotRows {
    /// None, unless the row is hot.
    #[inline]
    pub fn changing_columns(&self, row: Digest) -> Columns {
        let rest = self.summaries[row.slot()].load(Relaxed) ^ row.tag();
        Columns(u32::try_from(rest).unwrap_or(0))
    }

    pub fn note_conflict(&self, tree: TreeId, key: &[u8], changed: Columns) {
        let row = Digest::of(tree, key);
        let known = self.changing_columns(row);
        if changed.0 & !known.0 == 0 {
            return;
        }
        let mut queue = self.queues[row.slot()].lock();
        if !queue.is_of(tree, key) {
            queue.heat = queue.heat.saturating_sub(HEAT_OF_CONFLICT);
            if queue.heat > 0 {
                return;
            }
            (queue.row, queue.heat) = (Some((tree, KeyBuffer::from_slice(key))), HEAT_OF_CONFLICT);
            queue.entries.clear();
        }
        queue.heat = queue.heat.max(HEAT_OF_CONFLICT);
        self.summaries[row.slot()].store(row.tag() | u64::from(known.0 | changed.0), Relaxed);
    }

    /// It has only the entries that still count. It may be another row's by now.
    pub fn queue(&self, row: Digest, participants: &Participants) -> MutexGuard<'_, Queue> {
        let mut queue = self.queues[row.slot()].lock();
        if let Some(ended) = queue.entries.iter().position(|it| !participants.is_running(it.ticket))
        {
            queue.end_from(ended, participants);
        }
        queue
    }

    /// For an attempt that has committed, and has yet to end.
    pub fn leave(&self, row: Digest, ticket: Ticket, has_written: bool) {
        let mut queue = self.queues[row.slot()].lock();
        let Some(place) = queue.place_of(ticket) else { return };
        queue.entries.remove(place);
        queue.heat =
            if has_written { HEAT_MAX.min(queue.heat + 1) } else { queue.heat.saturating_sub(1) };
        if queue.heat == 0 {
            self.summaries[row.slot()].store(0, Relaxed);
        }
    }
}

impl Queue {
    pub fn is_of(&self, tree: TreeId, key: &[u8]) -> bool {
        self.row.as_ref().is_some_and(|row| row.0 == tree && *row.1 == *key)
    }

    pub fn place_of(&self, ticket: Ticket) -> Option<usize> {
        self.entries.iter().position(|it| it.ticket == ticket)
    }

    /// For those that have built on a write which will not be committed.
    pub fn end_from(&mut self, place: usize, participants: &Participants) {
        self.entries.drain(place..).for_each(|it| participants.end(it.ticket));
    }
}
