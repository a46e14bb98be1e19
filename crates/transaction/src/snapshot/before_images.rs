//! The rows that this instance has replaced while snapshots were open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::mem::take;
use std::sync::Arc;

use conclave_tree::TreeId;
use conclave_types::codec;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::spill::Spill;
use super::{Era, Timestamp};
use crate::rows::{KeyRange, key_after};
use crate::{KeyBuffer, Result};

/// The most recent rows in one reply. Commits wait while they are collected.
const PAGE_ROWS: usize = 2048;
/// The most rows in any reply, so that it fits a message.
const MERGED_PAGE_ROWS: usize = 8192;
const SPILLS_AT_ONCE: usize = 8;

/// Old values lie in chunks, as growing one buffer would keep commits waiting while it is copied.
const CHUNK_BYTES: usize = 64 << 10;
const ENCODED_BYTES_MAX: usize = 2048;
const _: () = assert!(conclave_tree::ENTRY_SIZE_MAX + 16 <= ENCODED_BYTES_MAX);

type Value = SmallVec<[u8; 48]>;

/// A before-image on its way to being kept: its timestamp, tree, key and value.
pub(super) type Arrival<'a> = (Timestamp, TreeId, &'a [u8], Option<&'a [u8]>);

#[derive(Serialize, Deserialize)]
pub(super) struct BeforeImage {
    pub key: KeyBuffer,
    pub replaced_at: Timestamp,
    /// `None` if there was no such row.
    pub value: Option<Value>,
}

/// Half the size of a `KeyBuffer`, and there may be millions.
pub(super) type Key = SmallVec<[u8; 16]>;

/// Where in `OfOneEra::chunks` a timestamp and a value are encoded.
#[derive(Clone, Copy)]
struct Place {
    chunk: u32,
    offset: u32,
}

/// A cut falls between eras, so only the first change to a row in each era matters.
#[derive(Clone, Default)]
struct OfOneEra {
    trees: BTreeMap<TreeId, BTreeMap<Key, Place>>,
    chunks: Vec<Vec<u8>>,
    bytes: usize,
}

impl OfOneEra {
    /// Returns how much memory that took.
    fn keep<'a>(
        &mut self,
        timestamp: Timestamp,
        tree: TreeId,
        key: &[u8],
        value: impl FnOnce() -> Option<&'a [u8]>,
    ) -> usize {
        let entry = self.trees.entry(tree).or_default().entry(key.into());
        // A member's own come in order, but those that it inherits may be earlier.
        if let Entry::Occupied(kept) = &entry
            && Change::at(&self.chunks, *kept.get()).decode().0.0 <= timestamp
        {
            return 0;
        }
        if self.chunks.last().is_none_or(|chunk| chunk.len() > CHUNK_BYTES - ENCODED_BYTES_MAX) {
            self.chunks.push(Vec::with_capacity(ENCODED_BYTES_MAX));
        }
        let number = self.chunks.len() - 1;
        let chunk = &mut self.chunks[number];
        let (offset, spilled) = (chunk.len(), if entry.key().spilled() { key.len() } else { 0 });
        codec::encode_into(&(timestamp, value()), chunk);
        entry.insert_entry(Place { chunk: number as u32, offset: offset as u32 });
        // The nodes of a B-tree are about two thirds full.
        let bytes = size_of::<(Key, Place)>() * 3 / 2 + spilled + chunk.len() - offset;
        self.bytes += bytes;
        bytes
    }

    fn change(&self, place: Place) -> Change<'_> {
        Change::at(&self.chunks, place)
    }
}

/// Begins with the encoding of a timestamp and an old value.
#[derive(Clone, Copy)]
pub(super) struct Change<'a>(&'a [u8]);

impl<'a> Change<'a> {
    fn at(chunks: &'a [Vec<u8>], place: Place) -> Self {
        Self(&chunks[place.chunk as usize][place.offset as usize..])
    }

    fn decode(self) -> ((Timestamp, Option<&'a [u8]>), &'a [u8]) {
        codec::decode_prefix(self.0).expect("it was encoded here")
    }

    pub fn encoded(self) -> &'a [u8] {
        &self.0[..self.0.len() - self.decode().1.len()]
    }

    fn row(self, key: &[u8]) -> BeforeImage {
        let ((replaced_at, value), _) = self.decode();
        BeforeImage { key: key.into(), replaced_at, value: value.map(Value::from_slice) }
    }
}

/// The earliest old value of each of the first keys of a range, in ascending order.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Page {
    pub rows: Vec<BeforeImage>,
    /// Whether the range may have others after the last of them.
    pub more: bool,
}

impl Page {
    /// What both say of the same range, as far as both go.
    fn merge(self, other: Self) -> Self {
        let ends = [&self, &other].map(|page| page.rows.last().filter(|_| page.more));
        let end = ends.into_iter().flatten().map(|row| row.key.clone()).min();
        let mut rows = self.rows;
        rows.extend(other.rows);
        rows.retain(|row| end.as_ref().is_none_or(|end| row.key <= *end));
        rows.sort_by(|a, b| (&a.key, a.replaced_at).cmp(&(&b.key, b.replaced_at)));
        rows.dedup_by(|later, earlier| later.key == earlier.key);
        let more = end.is_some() || rows.len() > MERGED_PAGE_ROWS;
        rows.truncate(MERGED_PAGE_ROWS);
        Self { rows, more }
    }
}

/// Before-images in memory.
#[derive(Clone, Default)]
pub(super) struct Eras {
    eras: BTreeMap<Era, OfOneEra>,
    bytes: usize,
}

impl Eras {
    pub fn last(&self) -> Era {
        self.eras.last_key_value().map(|(&era, _)| era).unwrap_or_default()
    }

    /// All rows, by tree, key and era.
    pub fn sorted(&self) -> Vec<(TreeId, &Key, Change<'_>)> {
        let mut all = Vec::new();
        for era in self.eras.values() {
            for (&tree, rows) in &era.trees {
                all.extend(rows.iter().map(|(key, &place)| (tree, key, era.change(place))));
            }
        }
        all.sort_by_key(|&(tree, key, _)| (tree, key));
        all
    }

    /// The first rows of `range` that were replaced from `cut` on.
    fn since(&self, cut: Era, tree: TreeId, range: &KeyRange, keys: &[KeyBuffer]) -> Page {
        let mut earliest = BTreeMap::new();
        for (_, era) in self.eras.range(cut..) {
            let Some(rows) = era.trees.get(&tree).filter(|_| !range.is_empty()) else { continue };
            let within = rows.range::<[u8], _>(range.bounds());
            let within = within.take(if keys.is_empty() { PAGE_ROWS } else { 0 });
            let among = keys.iter().filter_map(|key| rows.get_key_value(&key[..]));
            for (key, &place) in within.chain(among) {
                earliest.entry(key).or_insert(era.change(place));
            }
        }
        let more = earliest.len() >= PAGE_ROWS;
        let rows = earliest.into_iter().take(PAGE_ROWS).map(|(key, change)| change.row(key));
        Page { rows: rows.collect(), more }
    }
}

/// Before-images that no longer change, and so can be read without a lock. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Settled {
    /// On their way into a spill.
    frozen: Option<Arc<Eras>>,
    spills: Vec<Arc<Spill>>,
}

impl Settled {
    /// Adds to `recent` what these hold for the same question.
    pub async fn complete(
        &self,
        recent: Page,
        (cut, tree, range): (Era, TreeId, &KeyRange),
        keys: &[KeyBuffer],
    ) -> Result<Page> {
        let frozen = self.frozen.iter().map(|eras| eras.since(cut, tree, range, keys));
        let mut page = frozen.fold(recent, Page::merge);
        let spills = Vec::from_iter(self.spills.iter().filter(|spill| spill.last_era >= cut));
        for spills in spills.chunks(SPILLS_AT_ONCE) {
            // Nothing beyond the end of the page so far can be added to it.
            let last = page.rows.last().filter(|_| page.more);
            let high = last.map_or_else(|| range.high.clone(), |row| key_after(&row.key));
            let range = KeyRange { low: range.low.clone(), high };
            let ask = async |spill: &Spill| match keys {
                [] => spill.since(cut, tree, &range).await,
                keys => spill.among(cut, tree, keys).await,
            };
            let pages = try_join_all(Vec::from_iter(spills.iter().map(|it| ask(it)))).await?;
            page = pages.into_iter().fold(page, Page::merge);
        }
        Ok(page)
    }
}

/// All that a member had at one moment.
pub(super) struct Collection {
    recent: Eras,
    settled: Settled,
}

impl Collection {
    /// Gives them all to `send` as [`Arrival`]s, about `bytes` at a time. Returns whether it took all.
    pub async fn export<F: Future<Output = bool>>(
        &self,
        bytes: usize,
        send: impl Fn(Vec<u8>) -> F,
    ) -> bool {
        let mut batch = Vec::new();
        let is_taken = async |batch: &mut Vec<u8>| batch.len() < bytes || send(take(batch)).await;
        let mut in_memory = self.recent.sorted();
        in_memory.extend(self.settled.frozen.as_deref().map(Eras::sorted).unwrap_or_default());
        for (tree, key, change) in in_memory {
            let ((timestamp, value), _) = change.decode();
            codec::encode_into::<Arrival>(&(timestamp, tree, key, value), &mut batch);
            if !is_taken(&mut batch).await {
                return false;
            }
        }
        for spill in &self.settled.spills {
            for block in 0..spill.block_count() {
                if spill.export(block, &mut batch).await.is_err() || !is_taken(&mut batch).await {
                    return false;
                }
            }
        }
        batch.is_empty() || send(batch).await
    }
}

#[derive(Default)]
pub(super) struct BeforeImages {
    recent: Eras,
    settled: Settled,
}

impl BeforeImages {
    pub fn memory_bytes(&self) -> usize {
        self.recent.bytes + self.settled.frozen.as_ref().map_or(0, |eras| eras.bytes)
    }

    pub fn recent_bytes(&self) -> usize {
        self.recent.bytes
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.settled.spills.iter().map(|spill| spill.charged_bytes()).sum()
    }

    pub fn keep<'a>(
        &mut self,
        timestamp: Timestamp,
        tree: TreeId,
        key: &[u8],
        value: impl FnOnce() -> Option<&'a [u8]>,
    ) {
        let era = self.recent.eras.entry(timestamp.era()).or_default();
        self.recent.bytes += era.keep(timestamp, tree, key, value);
    }

    /// The first rows of `range` that were replaced from `cut` on, or all those among `keys` if there
    /// are any. The recent ones are taken at once, and the future needs no lock.
    pub fn since(
        &self,
        cut: Era,
        tree: TreeId,
        range: KeyRange,
        keys: Vec<KeyBuffer>,
    ) -> impl Future<Output = Result<Page>> + use<> {
        let (recent, settled) = (self.recent.since(cut, tree, &range, &keys), self.settled.clone());
        async move { settled.complete(recent, (cut, tree, &range), &keys).await }
    }

    pub fn copy_all(&self) -> Collection {
        Collection { recent: self.recent.clone(), settled: self.settled.clone() }
    }

    /// The rows that are to be spilled next: any that are waiting, or else the recent ones if `is_due`.
    pub fn freeze(&mut self, is_due: bool) -> Option<Arc<Eras>> {
        if is_due && self.settled.frozen.is_none() {
            self.settled.frozen = Some(Arc::new(take(&mut self.recent)));
        }
        self.settled.frozen.clone()
    }

    /// Puts `spill` in the place of the rows that were frozen, if they are still needed.
    pub fn replace_frozen(&mut self, spill: Spill) {
        if self.settled.frozen.take().is_some() {
            self.settled.spills.push(Arc::new(spill));
        }
    }

    /// Takes out what only eras before `first_needed` have, to be freed where nobody waits for it.
    pub fn take_before(&mut self, first_needed: Era) -> Option<impl Send + use<>> {
        let needed = self.recent.eras.split_off(&first_needed);
        let eras = std::mem::replace(&mut self.recent.eras, needed);
        self.recent.bytes -= eras.values().map(|era| era.bytes).sum::<usize>();
        let frozen = self.settled.frozen.take_if(|eras| eras.last() < first_needed);
        let spills = self.settled.spills.extract_if(.., |spill| spill.last_era < first_needed);
        let spills = Vec::from_iter(spills);
        (!eras.is_empty() || frozen.is_some() || !spills.is_empty())
            .then_some((eras, frozen, spills))
    }
}
