//! What scans pass over for nothing, and bringing rows back from the runs so that it can be cleared.

use conclave_tree::{Generation, Leaf, TreeId};
use conclave_types::{Direction, HashMap, KeyBuffer, KeyRange};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Database, Result, Transaction};

/// Fewer among the rows that a scan wants are not worth noting.
pub(crate) const TOMBSTONES_BEARABLE: usize = 8;

/// Tombstones that scans of one tree have passed, and the earliest place at which they met any.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Clutter {
    pub tombstones: u64,
    pub start: KeyBuffer,
    pub direction: Direction,
}

#[derive(Default)]
pub(crate) struct ClutterMeter(Mutex<HashMap<TreeId, Clutter>>);

impl Clutter {
    /// Of two directions, that which has passed more prevails.
    pub fn add(&mut self, other: Self) {
        let tombstones = self.tombstones + other.tombstones;
        let prevails = match (self.direction, other.direction) {
            (Direction::Forward, Direction::Forward) => other.start < self.start,
            (Direction::Backward, Direction::Backward) => other.start > self.start,
            _ => other.tombstones > self.tombstones,
        };
        if prevails {
            *self = other;
        }
        self.tombstones = tombstones;
    }
}

impl Database {
    pub(crate) fn note_clutter(
        &self,
        tree: TreeId,
        (range, direction): (&KeyRange, Direction),
        tombstones: usize,
    ) {
        let start = range.start(direction).into();
        let more = Clutter { tombstones: tombstones as u64, start, direction };
        let mut trees = self.0.clutter.0.lock();
        trees.entry(tree).and_modify(|it| it.add(more.clone())).or_insert(more);
    }

    /// What scans have met since the last call.
    pub fn take_clutter(&self) -> HashMap<TreeId, Clutter> {
        std::mem::take(&mut self.0.clutter.0.lock())
    }

    /// Invariant 6. A flush that has only copied the leaf may yet publish the row. After its trim, all
    /// generations that a reader may use agree on the leaf's keys, so any of them can be asked.
    pub(crate) fn needs_tombstone(&self, tree: TreeId, leaf: &Leaf, key: &[u8]) -> bool {
        let marks = leaf.marks();
        let is_hasty = self.0.runtime.planted(conclave_runtime::Bug::NoTombstoneUntilTrim);
        if marks.copied > marks.trimmed && !is_hasty {
            return true;
        }
        let excludes =
            |it: &crate::Manifest| it.generation() >= marks.trimmed && it.levels.excludes(key);
        marks.trimmed > Generation::NONE
            && self.0.manifests.with_known(tree, excludes) != Some(true)
    }
}

impl Transaction {
    /// Writes again, unchanged, those of `rows` for which the leaves have no entry. They must be what
    /// the runs of `generation` have. Returns false, and writes nothing, if there is a later one.
    pub async fn promote(
        &mut self,
        tree: TreeId,
        generation: Generation,
        rows: impl Iterator<Item = (&[u8], &[u8])>,
    ) -> Result<bool> {
        if self.manifest(tree).await?.generation() != generation {
            return Ok(false);
        }
        for (key, stored) in rows {
            self.promote_row((tree, key), generation, stored).await?;
        }
        Ok(true)
    }
}
