//! The rows that this instance has replaced while snapshots were open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use conclave_tree::TreeId;
use conclave_types::codec;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Era, Stamp};
use crate::KeyBuffer;
use crate::rows::KeyRange;

/// The most rows in one reply. Commits wait while they are gathered.
const PAGE_ROWS: usize = 2048;

/// Old values lie in chunks, as growing one buffer would keep commits waiting while it is copied.
const CHUNK_BYTES: usize = 64 << 10;
const MAX_ENCODED_BYTES: usize = 2048;
const _: () = assert!(conclave_tree::MAX_ENTRY_SIZE + 16 <= MAX_ENCODED_BYTES);

type Value = SmallVec<[u8; 48]>;

#[derive(Serialize, Deserialize)]
pub(super) struct OldRow {
    pub key: KeyBuffer,
    pub replaced_at: Stamp,
    /// `None` if there was no such row.
    pub value: Option<Value>,
}

/// Half the size of a `KeyBuffer`, and there may be millions.
type Key = SmallVec<[u8; 16]>;

/// Where in `OfOneEra::chunks` a stamp and a value are encoded.
#[derive(Clone, Copy)]
struct Place {
    chunk: u32,
    offset: u32,
}

/// A cut falls between eras, so only the first change to a row in each era matters.
#[derive(Default)]
pub(super) struct OfOneEra {
    trees: BTreeMap<TreeId, BTreeMap<Key, Place>>,
    chunks: Vec<Vec<u8>>,
    bytes: usize,
}

impl OfOneEra {
    /// Returns how much memory that took.
    fn keep<'a>(
        &mut self,
        stamp: Stamp,
        tree: TreeId,
        key: &[u8],
        value: impl FnOnce() -> Option<&'a [u8]>,
    ) -> usize {
        let Entry::Vacant(entry) = self.trees.entry(tree).or_default().entry(key.into()) else {
            return 0;
        };
        if self.chunks.last().is_none_or(|chunk| chunk.len() > CHUNK_BYTES - MAX_ENCODED_BYTES) {
            self.chunks.push(Vec::with_capacity(MAX_ENCODED_BYTES));
        }
        let number = self.chunks.len() - 1;
        let chunk = &mut self.chunks[number];
        let (offset, spilled) = (chunk.len(), if entry.key().spilled() { key.len() } else { 0 });
        codec::encode_into(&(stamp, value()), chunk);
        entry.insert(Place { chunk: number as u32, offset: offset as u32 });
        // The nodes of a B-tree are about two thirds full.
        let bytes = size_of::<(Key, Place)>() * 3 / 2 + spilled + chunk.len() - offset;
        self.bytes += bytes;
        bytes
    }

    fn row(&self, key: &[u8], place: Place) -> OldRow {
        let encoded = &self.chunks[place.chunk as usize][place.offset as usize..];
        let ((replaced_at, value), _): ((_, Option<&[u8]>), _) =
            codec::decode_prefix(encoded).expect("it was encoded here");
        OldRow { key: key.into(), replaced_at, value: value.map(Value::from_slice) }
    }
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
        self.bytes += self.eras.entry(stamp.era()).or_default().keep(stamp, tree, key, value);
    }

    /// The first rows of `range` that were replaced from `cut` on, and whether there may be more.
    pub fn since(&self, cut: Era, tree: TreeId, range: &KeyRange) -> (Vec<OldRow>, bool) {
        let mut earliest = BTreeMap::new();
        for (_, era) in self.eras.range(cut..) {
            let Some(rows) = era.trees.get(&tree).filter(|_| !range.is_empty()) else { continue };
            for (key, &place) in rows.range::<[u8], _>(range.bounds()).take(PAGE_ROWS) {
                earliest.entry(key).or_insert((era, place));
            }
        }
        let more = earliest.len() >= PAGE_ROWS;
        let rows = earliest.into_iter().take(PAGE_ROWS).map(|(key, (era, at))| era.row(key, at));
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
