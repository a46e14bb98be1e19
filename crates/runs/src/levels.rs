//! All the runs of one tree at one time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use conclave_runtime::Bug;
use conclave_types::{Direction, KeyBuffer, KeyRange, number_type};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::filter::KeyHash;
use crate::heads::Heads;
use crate::layout::{RunId, RunMeta};
use crate::residency::Demand;
use crate::run::{Probe, Run, first_overlapping, reaching_beyond, surrounding};
use crate::stack::Merge;
use crate::{Result, Store};

number_type! {
    /// Of two runs that hold a key, the one of higher rank is newer. The sorted levels count up from
    /// the oldest, so that a growing tree adds one without renaming any. Flushed runs are above them.
    Rank(u64)
}

impl Rank {
    pub const BOTTOM: Self = Self(0);
    pub(crate) const FIRST_FLUSHED: Self = Self(64);

    pub fn is_flushed(self) -> bool {
        self >= Self::FIRST_FLUSHED
    }
}

/// A run and its place among those of its tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listed {
    pub rank: Rank,
    pub meta: RunMeta,
}

/// A change of a tree's runs. A run that only changes its rank is both removed and added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edit {
    pub removed: Vec<(Rank, RunId)>,
    pub added: Vec<Listed>,
}

/// Runs that do not overlap, in the order of their keys.
pub(crate) type Layer = Arc<[Arc<Run>]>;

/// The runs of one tree. It never changes: an edit makes a new one, which shares what is in memory.
pub struct Levels {
    pub(crate) store: Store,
    /// Newest first, and within a rank in the order of their keys.
    pub(crate) runs: Vec<(Rank, Arc<Run>)>,
    /// The same runs, so that a key is in one run of each layer at most. Newest first.
    pub(crate) layers: Vec<Layer>,
    /// For each layer, of the first key of each run.
    lows: Vec<Heads>,
    bytes: u64,
    pub(crate) demand: Arc<Demand>,
    /// The merges that are due, once somebody has asked: without thrift, and with it.
    pub(crate) plan: [OnceLock<Vec<Merge>>; 2],
    /// See [`Levels::sparing`].
    pub(crate) spared: BTreeSet<RunId>,
}

impl Store {
    /// The runs of a tree that has none yet.
    pub fn no_runs(&self) -> Arc<Levels> {
        let (runs, layers, lows, bytes, demand, plan, spared) = Default::default();
        Arc::new(Levels { store: self.clone(), runs, layers, lows, bytes, demand, plan, spared })
    }
}

/// A tree with more runs is divided only between those.
const DIRECTORIES_READ_MAX: usize = 256;

impl Levels {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn runs(&self) -> impl Iterator<Item = (Rank, &Arc<Run>)> {
        self.runs.iter().map(|(rank, run)| (*rank, run))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The most runs that a look-up has to consider.
    pub fn depth(&self) -> usize {
        self.layers.len()
    }

    /// The rank for a run that is newer than all of these.
    pub fn next_rank(&self) -> Rank {
        self.runs.first().map_or(Rank::BOTTOM, |(top, _)| top.next()).max(Rank::FIRST_FLUSHED)
    }

    /// The same tree with `listed` as its runs.
    pub fn replaced_by(&self, listed: impl IntoIterator<Item = Listed>) -> Arc<Self> {
        let known = BTreeMap::from_iter(self.runs().map(|(_, run)| (run.meta().id, run)));
        let open = |Listed { rank, meta }| match known.get(&meta.id) {
            Some(&run) => (rank, run.clone()),
            None => (rank, Run::new(&self.store, meta)),
        };
        let mut runs = Vec::from_iter(listed.into_iter().map(open));
        let order = |(rank, run): &(Rank, Arc<Run>)| (Reverse(*rank), run.meta().keys.low.clone());
        runs.sort_by_cached_key(order);
        let (store, demand) = (self.store.clone(), self.demand.clone());
        let layers = into_layers(&runs);
        let lows = |layer: &Layer| Heads::of(layer.iter().map(|run| &run.meta().keys.low[..]));
        let (lows, plan) = (layers.iter().map(lows).collect(), Default::default());
        let bytes = runs.iter().map(|(_, run)| run.meta().bytes()).sum();
        Arc::new(Self { store, runs, layers, lows, bytes, demand, plan, spared: BTreeSet::new() })
    }

    /// The same tree after `edit`.
    pub fn edited(&self, edit: &Edit) -> Arc<Self> {
        let removed = BTreeSet::from_iter(edit.removed.iter().copied());
        let kept = self.runs().filter(|(rank, run)| !removed.contains(&(*rank, run.meta().id)));
        let kept = kept.map(|(rank, run)| Listed { rank, meta: run.meta().clone() });
        self.replaced_by(kept.chain(edit.added.iter().cloned()))
    }

    /// Whether a compaction that puts its inputs' rows at `target` keeps invariant 4: its inputs are
    /// still listed, no run that stays would be passed by rows newer than its own, and none is in the way.
    pub fn admits(&self, edit: &Edit, target: Rank) -> bool {
        let removed = BTreeSet::from_iter(edit.removed.iter().copied());
        let (inputs, others): (Vec<_>, Vec<_>) =
            self.runs().partition(|(rank, run)| removed.contains(&(*rank, run.meta().id)));
        let is_in_the_way = |(rank, run): &(Rank, &Arc<Run>)| {
            let keys = &run.meta().keys;
            let passes = |(from, input): &(Rank, &Arc<Run>)| {
                (target..=*from).contains(rank) && input.meta().keys.overlaps(keys)
            };
            let collides = |it: &Listed| *rank == target && it.meta.keys.overlaps(keys);
            inputs.iter().any(passes) || edit.added.iter().any(collides)
        };
        self.store.runtime().planted(Bug("CompactionIgnoresRivals"))
            || (inputs.len() == removed.len() && !others.iter().any(is_in_the_way))
    }

    /// The runs that may hold `key`, newest first, as far as memory can tell.
    fn candidates(&self, key: &[u8]) -> SmallVec<[&Arc<Run>; 4]> {
        let (hash, mut candidates, mut needs_filters) = (KeyHash::of(key), SmallVec::new(), false);
        let mut looks = SmallVec::<[_; 8]>::new();
        for (layer, lows) in self.layers.iter().zip(&self.lows) {
            if let Some(index) = surrounding(lows, |at| &layer[at].meta().keys, key) {
                let segment = layer[index].around(key).inspect(|it| it.prefetch_filter(hash));
                looks.push((&layer[index], segment));
            }
        }
        for &(run, ref segment) in &looks {
            let probe = match segment {
                Ok(segment) => segment.probe(run, (key, hash), !needs_filters),
                Err(probe) => *probe,
            };
            needs_filters |= probe != Probe::InGap;
            if probe == Probe::Maybe {
                candidates.push(run);
            }
        }
        self.demand.count(needs_filters);
        candidates
    }

    /// Whether memory alone shows that no run holds `key`.
    pub fn excludes(&self, key: &[u8]) -> bool {
        self.candidates(key).is_empty()
    }

    /// The newest value of `key`, unless that is a tombstone.
    pub async fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>> {
        Ok(self.entry(key).await?.flatten())
    }

    /// The newest entry of `key`, which has no value if it is a tombstone.
    pub async fn entry(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>> {
        // A run that has passed a good filter most likely has the key, and hides the older ones. Without
        // one it most likely has not, so the next is read at the same time.
        for wave in self.candidates(key).split_inclusive(|run| run.has_good_filter()) {
            let entry = match wave {
                [run] => Box::pin(run.get(key)).await?,
                runs => {
                    let entries = try_join_all(runs.iter().map(|run| run.get(key))).await?;
                    entries.into_iter().flatten().next()
                }
            };
            if entry.is_some() {
                return Ok(entry);
            }
        }
        Ok(None)
    }

    /// The part of `range` after the last key that any run may have in it, from memory alone.
    pub fn empty_tail(&self, range: &KeyRange) -> KeyRange {
        self.demand.count(false);
        let mut tail = KeyRange::new(&range.low, &range.high);
        let mut residents = SmallVec::<[_; 8]>::new();
        for (layer, lows) in self.layers.iter().zip(&self.lows) {
            if let Some(index) = reaching_beyond(lows, |at| &layer[at].meta().keys, &mut tail) {
                residents.push(layer[index].resident.load());
            }
        }
        // Each step is taken in all layers before the next, so that their misses of the processor's caches overlap.
        let mut looks = SmallVec::<[_; 8]>::new();
        for ends in residents.iter().filter_map(|it| it.ends.as_deref()) {
            looks.push((ends, ends.prefetch_near(&range.low)));
        }
        for (ends, place) in &mut looks {
            *place = ends.approach(*place, &range.low);
        }
        let is_hasty = self.store.runtime().planted(Bug("TailIgnoresOpenGroup"));
        let is_known = looks.len() == residents.len()
            && looks.iter().all(|(ends, restart)| {
                ends.skip_keys((*restart, &range.low), &mut tail, is_hasty).is_ok()
            });
        if !is_known {
            tail.exhaust(Direction::Forward);
        }
        tail
    }

    /// About `count` keys that cut the tree's rows into parts of similar size.
    pub async fn dividers(&self, count: usize) -> Result<Vec<KeyBuffer>> {
        let bytes = |layer: &&Layer| layer.iter().map(|run| run.meta().blocks).sum::<u64>();
        let Some(layer) = self.layers.iter().max_by_key(bytes) else { return Ok(Vec::new()) };
        let mut keys = Vec::new();
        for run in layer.iter() {
            if layer.len() >= count.min(DIRECTORIES_READ_MAX) {
                keys.push(run.meta().keys.low.clone());
            } else {
                keys.extend(run.directory().await?.segments.iter().map(|it| it.keys.low.clone()));
            }
        }
        let step = keys.len().div_ceil(count.max(1));
        Ok(keys.into_iter().step_by(step).skip(1).collect())
    }
}

/// Moves the start of `rest` as far as memory shows no key in `layer`.
pub(crate) fn skip_gap(layer: &[Arc<Run>], rest: &mut KeyRange, direction: Direction) {
    match first_overlapping(layer, |run| &run.meta().keys, rest, direction) {
        Some(index) => layer[index].skip_gap(rest, direction),
        None => rest.exhaust(direction),
    }
}

/// Each run goes just above the older runs that it overlaps.
pub(crate) fn into_layers(runs: &[(Rank, Arc<Run>)]) -> Vec<Layer> {
    let mut layers: Vec<Vec<Arc<Run>>> = Vec::new();
    for level in runs.chunk_by(|one, other| one.0 == other.0).rev() {
        let is_disjoint = level.is_sorted_by(|a, b| a.1.meta().keys.high <= b.1.meta().keys.low);
        assert!(is_disjoint, "invariant 4: the runs of rank {} overlap", level[0].0);
        for (_, run) in level {
            let keys = &run.meta().keys;
            let overlaps = |layer: &Vec<Arc<Run>>| {
                first_overlapping(layer, |it| &it.meta().keys, keys, Direction::Forward).is_some()
            };
            let height = layers.iter().rposition(overlaps).map_or(0, |below| below + 1);
            layers.resize(layers.len().max(height + 1), Vec::new());
            let index = layers[height].partition_point(|it| it.meta().keys.low < keys.low);
            layers[height].insert(index, run.clone());
        }
    }
    layers.into_iter().rev().map(Layer::from).collect()
}
