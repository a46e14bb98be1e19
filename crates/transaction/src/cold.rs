//! Reading what a leaf has given up to the runs beneath it.
//!
//! If a leaf lacks a key, and was last trimmed by generation `t`, then the key's value is what the
//! runs of any published generation from `t` on say. A later run that held the key would have been copied
//! while the leaf had it, and only that flush's own trim, or a still later one, could have removed it.

use std::sync::Arc;

use conclave_runs::{Levels, Scan};
use conclave_runtime::Bug;
use conclave_tree::{Generation, Leaf, Slot, TreeId};
use conclave_types::{Direction, KeyBuffer, KeyRange, key_after};

use crate::clutter::TOMBSTONES_BEARABLE;
use crate::manifest::Manifest;
use crate::{Database, Error, Result, Rows};

/// Stands in a leaf for a row that has been deleted, and may still be in a run. No row is stored so.
pub const TOMBSTONE: &[u8] = &[crate::overflow::MARK];

/// The most that is read from runs at a time.
const BATCH_BYTES: usize = 1 << 20;

/// Entries that are passed over before other tasks get a turn.
const ENTRIES_PER_TURN: usize = 4096;

/// A stored value as a row's value, which a tombstone has none of.
pub fn unless_tombstone(stored: &[u8]) -> Option<&[u8]> {
    (stored != TOMBSTONE).then_some(stored)
}

/// What a leaf says of a key in its range.
pub(crate) enum Entry<'a> {
    /// The row, or that there is none.
    Decided(Option<&'a [u8]>),
    /// The runs of this generation or a later one decide.
    InRuns(Generation),
}

impl<'a> Entry<'a> {
    #[inline]
    pub fn of(leaf: &Leaf<'a>, key: &[u8]) -> Self {
        Self::at(leaf, leaf.slot_of(key))
    }

    #[inline]
    pub fn at(leaf: &Leaf<'a>, slot: Slot) -> Self {
        match (leaf.value_at(slot), leaf.marks().trimmed) {
            (Some(stored), _) => Self::Decided(unless_tombstone(stored)),
            (None, Generation::NONE) => Self::Decided(None),
            (None, trimmed) => Self::InRuns(trimmed),
        }
    }
}

/// All the rows that the runs of one generation have in some range.
#[derive(Clone, Default)]
pub(crate) struct Cold {
    pub generation: Generation,
    pub rows: Rows,
}

/// How much of a range is wanted, from the end at which `direction` starts.
#[derive(Clone, Copy)]
pub(crate) struct Portion {
    pub direction: Direction,
    pub rows: usize,
    pub bytes: usize,
    /// Little is to be read beyond it.
    pub is_frugal: bool,
}

impl Portion {
    pub fn rows(direction: Direction, rows: usize) -> Self {
        Self { direction, rows, bytes: BATCH_BYTES, is_frugal: false }
    }

    fn is_met_by(self, rows: &Rows) -> bool {
        rows.len() >= self.rows || rows.memory_bytes() >= self.bytes.min(BATCH_BYTES)
    }
}

/// A scan of a tree's runs that is kept from one leaf to the next.
pub(crate) struct ColdCursor {
    manifest: Arc<Manifest>,
    scan: Scan,
    /// The edge up to which its rows have been taken.
    position: KeyBuffer,
}

/// A range within one leaf, the rest of the scan that it begins, and the leaf's last trim.
pub(crate) struct Beneath<'a> {
    pub tree: TreeId,
    pub range: &'a KeyRange,
    pub rest: &'a KeyRange,
    pub trimmed: Generation,
}

impl Database {
    /// Invariant 6. A flush that has only copied the leaf may yet publish the row. After its trim, all
    /// generations that a reader may use agree on the leaf's keys, so any of them can be asked.
    pub(crate) fn needs_tombstone(&self, tree: TreeId, leaf: &Leaf, key: &[u8]) -> bool {
        let marks = leaf.marks();
        let is_hasty = self.0.runtime.planted(Bug("NoTombstoneUntilTrim"));
        if marks.is_pending() && !is_hasty {
            return true;
        }
        let excludes = |it: &Manifest| it.generation() >= marks.trimmed && it.levels.excludes(key);
        marks.trimmed > Generation::NONE
            && self.0.manifests.with_known(tree, excludes) != Some(true)
    }

    /// The runs' value for `key`, and their generation.
    pub(crate) async fn cold_value(
        &self,
        tree: TreeId,
        key: &[u8],
        trimmed: Generation,
    ) -> Result<(Generation, Option<Vec<u8>>)> {
        let get = |levels: Arc<Levels>| async move { levels.get(key).await };
        self.read_runs(tree, trimmed, get).await
    }

    /// The same for many ascending keys.
    pub(crate) async fn cold_values(
        &self,
        tree: TreeId,
        keys: &[&[u8]],
        trimmed: Generation,
    ) -> Result<Vec<Option<Vec<u8>>>> {
        let get_all = |levels: Arc<Levels>| async move { levels.get_all(keys).await };
        Ok(self.read_runs(tree, trimmed, get_all).await?.1)
    }

    /// Reads again, in the tree's newer runs, whenever one is deleted meanwhile.
    async fn read_runs<T, F: Future<Output = conclave_runs::Result<T>>>(
        &self,
        tree: TreeId,
        trimmed: Generation,
        read: impl Fn(Arc<Levels>) -> F,
    ) -> Result<(Generation, T)> {
        let read = async move {
            let mut deleted = None;
            loop {
                let manifest = self.manifest_for(tree, trimmed, deleted).await?;
                match read(manifest.levels.clone()).await {
                    Err(conclave_runs::Error::Deleted(run)) => deleted = self.note_deleted(run),
                    value => return Ok::<_, Error>((manifest.generation(), value?)),
                }
            }
        };
        self.unless_blocked(read).await
    }

    /// The first of the runs' rows in the range, in scan order, and the part of it that they are all of.
    pub(crate) async fn cold_rows(
        &self,
        cursor: &mut Option<Box<ColdCursor>>,
        beneath: Beneath<'_>,
        portion: Portion,
    ) -> Result<(Cold, KeyRange)> {
        let Beneath { tree, range, rest, trimmed } = beneath;
        if range.high == key_after(&range.low) {
            let (generation, value) = self.cold_value(tree, &range.low, trimmed).await?;
            let rows = Rows::from_iter(value.as_deref().map(|value| (&range.low[..], value)));
            return Ok((Cold { generation, rows }, range.clone()));
        }
        let (direction, mut deleted) = (portion.direction, None);
        loop {
            let goes_on = |it: &ColdCursor| {
                it.manifest.generation() >= trimmed && it.position[..] == *range.start(direction)
            };
            let mut open = match cursor.take().filter(|it| goes_on(it)) {
                Some(open) => open,
                None => {
                    let manifest = self.manifest_for(tree, trimmed, deleted).await?;
                    let mut scan = manifest.levels.scan_and_cache(rest.clone(), direction);
                    if portion.is_frugal {
                        scan.limit_reads(crate::scan::READ_AHEAD_OF_FRUGAL_SCAN / 2);
                    }
                    Box::new(ColdCursor { manifest, scan, position: KeyBuffer::new() })
                }
            };
            let taking = async { Ok::<_, Error>(open.take(self, (tree, range), portion).await) };
            match self.unless_blocked(taking).await? {
                Err(conclave_runs::Error::Deleted(run)) => deleted = self.note_deleted(run),
                taken => {
                    *cursor = taken.is_ok().then_some(open);
                    return Ok(taken?);
                }
            }
        }
    }

    /// Ascending keys that cut `tree` into about `count` parts of similar size, or twice as many.
    pub(crate) async fn dividers(&self, tree: TreeId, count: usize) -> Result<Vec<Vec<u8>>> {
        let mut keys = self.0.forest.dividers(tree, count).await?;
        if let Some(manifest) = self.0.manifests.known(tree) {
            let of_runs = self.unless_blocked(manifest.levels.dividers(count)).await;
            keys.extend(of_runs.into_iter().flatten().map(|key| key.to_vec()));
            keys.sort_unstable();
            keys.dedup();
        }
        Ok(keys)
    }

    /// The same, among the keys that callers may use.
    pub async fn dividers_of_rows(&self, tree: TreeId, count: usize) -> Result<Vec<Vec<u8>>> {
        let mut keys = self.dividers(tree, count).await?;
        keys.retain(|key| !key.is_empty() && key[..] < [crate::RESERVED][..]);
        Ok(keys)
    }

    fn note_deleted(&self, run: conclave_runs::RunId) -> Option<conclave_runs::RunId> {
        self.0.runtime.probe("transaction: a run was deleted under its reader");
        Some(run)
    }

    /// Whether the runs of `generation` are good for a leaf that was last trimmed by `trimmed`.
    pub(crate) fn suffices(&self, generation: Generation, trimmed: Generation) -> bool {
        generation >= trimmed || self.0.runtime.planted(Bug("TrustOldGenerations"))
    }
}

impl ColdCursor {
    /// Stops early among many tombstones, so that no call takes long.
    async fn take(
        &mut self,
        database: &Database,
        (tree, range): (TreeId, &KeyRange),
        portion: Portion,
    ) -> conclave_runs::Result<(Cold, KeyRange)> {
        let (mut rows, mut left, mut passed) = (Rows::default(), range.clone(), 0);
        let direction = portion.direction;
        loop {
            left.advance_to(self.scan.rest().start(direction), direction);
            if left.is_empty() || portion.is_met_by(&rows) {
                break;
            }
            if passed >= ENTRIES_PER_TURN {
                database.0.runtime.yield_now().await;
                break;
            }
            self.scan.read().await?;
            self.scan.advance_within(range, |key, value| {
                value.into_iter().for_each(|value| rows.push(key, value));
                passed += usize::from(value.is_none());
                !portion.is_met_by(&rows)
            });
        }
        if passed > TOMBSTONES_BEARABLE * rows.len().max(1) && portion.rows < usize::MAX {
            database.meters().clutter.add(tree, (range, direction), passed);
        }
        self.position = left.start(direction).into();
        let cold = Cold { generation: self.manifest.generation(), rows };
        Ok((cold, range.before(&left, direction)))
    }
}
