//! The rows that this instance has replaced while snapshots were open.

use std::collections::BTreeMap;

use conclave_tree::TreeId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Era, Stamp};
use crate::KeyBuffer;
use crate::rows::KeyRange;

/// The most rows in one reply. Commits wait while they are gathered.
const PAGE_ROWS: usize = 512;

type Value = SmallVec<[u8; 48]>;

#[derive(Serialize, Deserialize)]
pub(super) struct OldRow {
    pub key: KeyBuffer,
    pub replaced_at: Stamp,
    /// `None` if there was no such row.
    pub value: Option<Value>,
}

/// A cut falls between eras, so only the first change to a row in each era matters.
#[derive(Default)]
pub(super) struct OfOneEra {
    trees: BTreeMap<TreeId, BTreeMap<KeyBuffer, (Stamp, Option<Value>)>>,
    bytes: usize,
}

#[derive(Default)]
pub(super) struct OldRows {
    eras: BTreeMap<Era, OfOneEra>,
    bytes: usize,
}

impl OldRows {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    pub fn keep<'a>(
        &mut self,
        stamp: Stamp,
        tree: TreeId,
        key: &[u8],
        value: impl FnOnce() -> Option<&'a [u8]>,
    ) {
        let era = self.eras.entry(stamp.era()).or_default();
        let rows = era.trees.entry(tree).or_default();
        rows.entry(KeyBuffer::from_slice(key)).or_insert_with(|| {
            let value = value().map(Value::from_slice);
            let spilled = value.as_ref().filter(|value| value.spilled()).map_or(0, Value::len);
            // The nodes of a B-tree are about two thirds full.
            let bytes = size_of::<OldRow>() * 3 / 2 + key.len() + spilled;
            era.bytes += bytes;
            self.bytes += bytes;
            (stamp, value)
        });
    }

    /// The first rows of `range` that were replaced from `cut` on, and whether there may be more.
    pub fn since(&self, cut: Era, tree: TreeId, range: &KeyRange) -> (Vec<OldRow>, bool) {
        let mut earliest = BTreeMap::new();
        let eras = self.eras.range(cut..).filter_map(|(_, era)| era.trees.get(&tree));
        for rows in eras.filter(|_| !range.is_empty()) {
            for (key, old) in rows.range::<[u8], _>(range.bounds()).take(PAGE_ROWS) {
                earliest.entry(key).or_insert(old);
            }
        }
        let more = earliest.len() >= PAGE_ROWS;
        let rows = earliest.into_iter().take(PAGE_ROWS).map(|(key, (replaced_at, value))| OldRow {
            key: key.clone(),
            replaced_at: *replaced_at,
            value: value.clone(),
        });
        (rows.collect(), more)
    }

    /// Takes out the eras before `first_needed`, for the caller to free where nobody waits for it.
    pub fn take_before(&mut self, first_needed: Era) -> BTreeMap<Era, OfOneEra> {
        let needed = self.eras.split_off(&first_needed);
        let unneeded = std::mem::replace(&mut self.eras, needed);
        self.bytes -= unneeded.values().map(|era| era.bytes).sum::<usize>();
        unneeded
    }
}
