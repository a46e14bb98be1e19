//! The rows that this instance has replaced while snapshots were open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::mem::take;
use std::sync::Arc;

use conclave_tree::TreeId;
use conclave_types::codec;
use smallvec::SmallVec;

use super::images::{BeforeImage, Images, Page};
use super::spill::{BlockCache, Reader, Spill};
use super::{Era, Timestamp};
use crate::rows::{KeyRange, key_after};
use crate::{KeyBuffer, Result};

/// The most recent rows in one reply. Commits wait while they are collected.
const PAGE_ROWS: usize = 2048;
/// So many spills of one tier are merged into one of the next.
const SPILLS_PER_TIER: usize = 4;
const MERGED_AT_ONCE_MAX: usize = 32;

/// Old values lie in chunks, as growing one buffer would keep commits waiting while it is copied.
const CHUNK_BYTES: usize = 64 << 10;
const ENCODED_BYTES_MAX: usize = 2048;
const _: () = assert!(conclave_tree::ENTRY_SIZE_MAX + 16 <= ENCODED_BYTES_MAX);

/// A before-image on its way to being kept: its timestamp, tree, key and value.
pub(super) type Arrival<'a> = (Timestamp, TreeId, &'a [u8], Option<&'a [u8]>);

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

    pub fn image(self, key: &'a [u8]) -> BeforeImage<'a> {
        let ((replaced_at, value), _) = self.decode();
        BeforeImage { key, replaced_at, value }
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
        let mut pages = Vec::new();
        let mut high = range.high.clone();
        for (_, era) in self.eras.range(cut..) {
            let Some(rows) = era.trees.get(&tree).filter(|_| !range.is_empty()) else { continue };
            let range = KeyRange { low: range.low.clone(), high };
            let mut within = rows.range::<[u8], _>(range.bounds());
            let first = within.by_ref().take(if keys.is_empty() { PAGE_ROWS } else { 0 });
            let among = keys.iter().filter_map(|key| rows.get_key_value(&key[..]));
            let images = first.chain(among).map(|(key, &place)| era.change(place).image(key));
            let rows = Images::from_iter(images);
            let page = Page { rows, more: keys.is_empty() && within.next().is_some() };
            high = page.end().map_or(range.high, key_after);
            pages.push(page);
        }
        Page::merge(pages)
    }
}

/// Before-images that no longer change, and so can be read without a lock. Cheap to clone.
#[derive(Clone)]
pub(super) struct Settled {
    /// On their way into a spill.
    frozen: Option<Arc<Eras>>,
    spills: Vec<Arc<Spill>>,
    cache: Arc<BlockCache>,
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
        let mut pages = Vec::from_iter(frozen.chain([recent]));
        // Nothing beyond the end of a page can be added to it.
        let end = pages.iter().filter_map(Page::end).min();
        let range = KeyRange { high: end.map_or(range.high.clone(), key_after), ..range.clone() };
        let spills = self.spills.iter().map(|it| &**it).filter(|spill| spill.last_era >= cut);
        let reader = Reader { spills: spills.collect(), cache: &self.cache };
        pages.push(match keys {
            [] => reader.since(cut, tree, &range).await?,
            keys => reader.among(cut, tree, keys).await?,
        });
        Ok(Page::merge(pages))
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

pub(super) struct BeforeImages {
    recent: Eras,
    settled: Settled,
}

impl BeforeImages {
    pub fn new(cache_bytes: usize) -> Self {
        let cache = Arc::new(BlockCache::new(cache_bytes));
        let settled = Settled { frozen: None, spills: Vec::new(), cache };
        Self { recent: Eras::default(), settled }
    }

    pub fn memory_bytes(&self) -> usize {
        self.recent.bytes + self.settled.frozen.as_ref().map_or(0, |eras| eras.bytes)
    }

    pub fn recent_bytes(&self) -> usize {
        self.recent.bytes
    }

    pub fn spilled_bytes(&self) -> u64 {
        self.settled.spills.iter().map(|spill| spill.charged_bytes()).sum()
    }

    /// Returns false if it has an earlier one of the same era.
    pub fn keep<'a>(
        &mut self,
        timestamp: Timestamp,
        tree: TreeId,
        key: &[u8],
        value: impl FnOnce() -> Option<&'a [u8]>,
    ) -> bool {
        let era = self.recent.eras.entry(timestamp.era()).or_default();
        let bytes = era.keep(timestamp, tree, key, value);
        self.recent.bytes += bytes;
        bytes > 0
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

    /// At least those from the era `since` on.
    pub fn copy_since(&self, since: Era) -> Collection {
        let eras = self.recent.eras.range(since..).map(|(&era, rows)| (era, rows.clone()));
        let mut settled = self.settled.clone();
        settled.frozen.take_if(|eras| eras.last() < since);
        settled.spills.retain(|spill| spill.last_era >= since);
        Collection { recent: Eras { eras: eras.collect(), bytes: 0 }, settled }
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

    /// The spills of a tier that has enough to be merged, and is not `busy`, if they have at most `room` bytes.
    pub fn due_for_merge(&self, busy: &[usize], room: u64) -> Option<Vec<Arc<Spill>>> {
        let spills = &self.settled.spills;
        let top = spills.iter().map(|spill| spill.tier).max()?;
        (0..=top).filter(|tier| !busy.contains(tier)).find_map(|tier| {
            let peers = spills.iter().filter(|spill| spill.tier == tier).take(MERGED_AT_ONCE_MAX);
            let peers = Vec::from_iter(peers.cloned());
            let bytes: u64 = peers.iter().map(|spill| spill.charged_bytes()).sum();
            (peers.len() >= SPILLS_PER_TIER && bytes <= room).then_some(peers)
        })
    }

    /// Puts `merged` in the place of `inputs`, if any is still needed. Readers keep those until they end.
    pub fn replace_spills(&mut self, inputs: &[Arc<Spill>], merged: Spill) {
        let (count, spills) = (self.settled.spills.len(), &mut self.settled.spills);
        spills.retain(|spill| inputs.iter().all(|input| input.number != spill.number));
        if spills.len() < count {
            spills.push(Arc::new(merged));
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
        if !spills.is_empty() && self.settled.spills.is_empty() {
            self.settled.cache.clear();
        }
        (!eras.is_empty() || frozen.is_some() || !spills.is_empty())
            .then_some((eras, frozen, spills))
    }
}
