//! What scans pass over for nothing, from which it is decided what to bring back from the runs.

use conclave_tree::TreeId;
use conclave_types::{Direction, HashMap, KeyBuffer, KeyRange};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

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
pub struct ClutterMeter(Mutex<HashMap<TreeId, Clutter>>);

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

impl ClutterMeter {
    pub(crate) fn add(
        &self,
        tree: TreeId,
        (range, direction): (&KeyRange, Direction),
        tombstones: usize,
    ) {
        let start = range.start(direction).into();
        let more = Clutter { tombstones: tombstones as u64, start, direction };
        let mut trees = self.0.lock();
        trees.entry(tree).and_modify(|it| it.add(more.clone())).or_insert(more);
    }

    /// What scans have met since the last call.
    pub fn take(&self) -> HashMap<TreeId, Clutter> {
        std::mem::take(&mut self.0.lock())
    }
}
