//! Choosing what to compact.
//!
//! The bottom level has the size that it has. Each level above is meant to be smaller by a fixed
//! ratio, and flushed runs go into the smallest that is still worth having.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_types::{KeyBuffer, KeyRange};

use crate::layout::RunId;
use crate::levels::{Edit, Layer, Listed, Rank, into_layers};
use crate::{Expiry, Levels, NewRun, Run};

/// A tree's runs grow with it, so that it has about so many at most.
const RUNS_PER_TREE: u64 = 2048;

/// One compaction takes flushed runs of at most so many times the size of a run.
const FLUSHED_RUNS_AT_ONCE: u64 = 16;

/// A run in which one entry of so many is a tombstone moves down before its level is full.
const ENTRIES_PER_TOMBSTONE: u64 = 4;

/// Runs that are to be merged, and the rank of the result.
pub struct Compaction {
    pub(crate) levels: Arc<Levels>,
    /// In the order of `Levels::runs`.
    pub(crate) inputs: Vec<(Rank, Arc<Run>)>,
    pub(crate) target: Rank,
    /// No output reaches across one of these.
    pub(crate) cuts: Vec<KeyBuffer>,
    pub(crate) expiry: Option<Expiry>,
}

type Ranked<'a> = (Rank, &'a Arc<Run>);

impl Levels {
    /// The bytes that are in a level beyond what it is meant to hold, and so wait to be compacted.
    pub fn debt_bytes(&self) -> u64 {
        let is_deep = self.flushed_depth() > self.store.settings().flushed_depth;
        let flushed = if is_deep { bytes_of(self.flushed()) } else { 0 };
        let excess = |rank| self.level_bytes(rank).saturating_sub(self.capacity(rank));
        flushed + self.upper_levels().map(excess).sum::<u64>()
    }

    /// The most pressing compaction that needs none of the `busy` runs, if any is due.
    pub fn next_compaction(self: &Arc<Self>, busy: &BTreeSet<RunId>) -> Option<Compaction> {
        let depth = self.flushed_depth() as f64 / self.store.settings().flushed_depth as f64;
        let fullness = |rank| self.level_bytes(rank) as f64 / self.capacity(rank).max(1) as f64;
        let mut due = Vec::from_iter(self.upper_levels().map(|rank| (fullness(rank), Some(rank))));
        due.push((depth, None));
        due.retain(|(pressure, _)| *pressure >= 1.0);
        due.sort_by(|one, other| other.0.total_cmp(&one.0));
        let is_free =
            |compaction: &Compaction| compaction.input_ids().all(|id| !busy.contains(&id));
        // Flushed runs need all of their level. If merges out of it kept overlapping, they would never get that.
        let mut awaited = None;
        let relieve = |(_, level): (f64, Option<Rank>)| match level {
            Some(_) if level == awaited => None,
            Some(rank) => self.cheapest_first(rank).map(|run| self.push_down(run)).find(is_free),
            None => {
                let merge = self.merge_flushed();
                let has_begun = self.flushed().any(|(_, run)| busy.contains(&run.meta().id));
                awaited = Some(merge.target).filter(|_| !has_begun);
                Some(merge).filter(is_free)
            }
        };
        due.into_iter().find_map(relieve).or_else(|| self.sinking(is_tomb).find(is_free))
    }

    /// For full disks: a compaction that takes any tombstones towards the rows that they delete.
    pub fn next_purge(self: &Arc<Self>, busy: &BTreeSet<RunId>) -> Option<Compaction> {
        let mut purges = self.sinking(|run| run.meta().digest.tombstones > 0);
        purges.find(|compaction| compaction.input_ids().all(|id| !busy.contains(&id)))
    }

    /// For disks that cannot afford padding: one that takes a run of fewer `bytes` towards the others.
    pub fn next_gathering(
        self: &Arc<Self>,
        busy: &BTreeSet<RunId>,
        bytes: u64,
    ) -> Option<Compaction> {
        let mut gatherings = self.sinking(move |run| run.meta().bytes() < bytes);
        gatherings.find(|compaction| compaction.input_ids().all(|id| !busy.contains(&id)))
    }

    /// Compactions that move the chosen runs down, the lowest first, as those free space soonest.
    pub(crate) fn sinking(
        self: &Arc<Self>,
        is_chosen: impl Fn(&Run) -> bool,
    ) -> impl Iterator<Item = Compaction> {
        let runs = self
            .runs
            .iter()
            .rev()
            .filter(move |(rank, run)| *rank > Rank::BOTTOM && is_chosen(run));
        runs.map(|(rank, run)| match rank.is_flushed() {
            true => self.merge_flushed(),
            false => self.push_down((*rank, run)),
        })
    }

    fn flushed(&self) -> impl Iterator<Item = Ranked<'_>> {
        self.runs().take_while(|(rank, _)| rank.is_flushed())
    }

    fn flushed_depth(&self) -> usize {
        let sorted = BTreeSet::from_iter(self.runs().map(|it| it.0).filter(|it| !it.is_flushed()));
        let depth = self.layers.len() - sorted.len();
        // Rising keys never overlap, but their runs must not pile up unlevelled either.
        depth.max(self.flushed().count() / 16)
    }

    fn level(&self, rank: Rank) -> &[(Rank, Arc<Run>)] {
        let start = self.runs.partition_point(|(other, _)| *other > rank);
        &self.runs[start..self.runs.partition_point(|(other, _)| *other >= rank)]
    }

    fn level_bytes(&self, rank: Rank) -> u64 {
        self.level(rank).iter().map(|(_, run)| run.meta().bytes()).sum()
    }

    /// The ranks from just above the bottom to the highest sorted level that has a run.
    fn upper_levels(&self) -> impl Iterator<Item = Rank> {
        let top = self.runs().map(|(rank, _)| rank).find(|rank| !rank.is_flushed());
        (1..=top.unwrap_or_default().0).map(Rank)
    }

    /// What a level is meant to hold: nothing, if that would be too little to be worth it.
    fn capacity(&self, rank: Rank) -> u64 {
        let settings = self.store.settings();
        let divisor = settings.level_ratio.saturating_pow(rank.0 as u32);
        Some(self.level_bytes(Rank::BOTTOM) / divisor)
            .filter(|&bytes| bytes >= settings.level_bytes)
            .unwrap_or(0)
    }

    fn overlapping(&self, rank: Rank, keys: &KeyRange) -> &[(Rank, Arc<Run>)] {
        let level = self.level(rank);
        let start = level.partition_point(|(_, run)| run.meta().keys.high <= keys.low);
        &level[start..level.partition_point(|(_, run)| run.meta().keys.low < keys.high)]
    }

    /// The runs of a level, by how many bytes of the level below each of their own would rewrite.
    fn cheapest_first(&self, rank: Rank) -> impl Iterator<Item = Ranked<'_>> {
        let mut runs = Vec::from_iter(self.level(rank).iter().map(|(rank, run)| (*rank, run)));
        runs.sort_by_cached_key(|(_, run)| {
            let below = self.overlapping(Rank(rank.0 - 1), &run.meta().keys);
            below.iter().map(|(_, it)| it.meta().blocks).sum::<u64>() * 1024 / run.meta().blocks
        });
        runs.into_iter()
    }

    fn push_down(self: &Arc<Self>, (rank, run): Ranked) -> Compaction {
        self.compaction(vec![(rank, run.clone())], Rank(rank.0 - 1))
    }

    fn merge_flushed(self: &Arc<Self>) -> Compaction {
        let worth_having = (1..Rank::FIRST_FLUSHED.0).map(Rank).filter(|&it| self.capacity(it) > 0);
        let target = worth_having.chain(self.upper_levels()).max().unwrap_or(Rank::BOTTOM);
        // A bulk load lists runs by the hundred. They go down a few at a time, the oldest first.
        let mut inputs = Vec::from_iter(self.flushed().map(|(rank, run)| (rank, run.clone())));
        let fitting =
            oldest_within(&inputs, self.store.settings().run_bytes * FLUSHED_RUNS_AT_ONCE);
        self.compaction(inputs.split_off(inputs.len() - fitting), target)
    }

    /// Adds the runs of `target` that lie among the keys of `inputs`.
    fn compaction(self: &Arc<Self>, mut inputs: Vec<(Rank, Arc<Run>)>, target: Rank) -> Compaction {
        let keys = || inputs.iter().map(|(_, run)| &run.meta().keys);
        let span = keys().map(|it| &it.low).min().zip(keys().map(|it| &it.high).max());
        let (low, high) = span.expect("a compaction has an input");
        let below = self.overlapping(target, &KeyRange::new(low, high));
        inputs.extend_from_slice(below);
        Compaction::new(self, inputs, target)
    }
}

/// How many of the last of `runs` have no more than `bytes` together, but at least one.
fn oldest_within(runs: &[(Rank, Arc<Run>)], bytes: u64) -> usize {
    let mut sums = runs.iter().rev().scan(0, |sum, (_, run)| {
        *sum += run.meta().bytes();
        Some(*sum)
    });
    sums.position(|sum| sum > bytes).unwrap_or(runs.len()).max(1)
}

fn is_tomb(run: &Run) -> bool {
    let digest = run.meta().digest;
    digest.tombstones * ENTRIES_PER_TOMBSTONE >= digest.entries
}

fn bytes_of<'a>(runs: impl Iterator<Item = Ranked<'a>>) -> u64 {
    runs.map(|(_, run)| run.meta().bytes()).sum()
}

impl Compaction {
    pub(crate) fn new(levels: &Arc<Levels>, inputs: Vec<(Rank, Arc<Run>)>, target: Rank) -> Self {
        Self { levels: levels.clone(), inputs, target, cuts: Vec::new(), expiry: None }
    }

    /// Whether it only writes runs of its target anew.
    fn is_in_place(&self) -> bool {
        self.inputs[0].0 == self.target
    }

    pub fn target(&self) -> Rank {
        self.target
    }

    pub fn input_ids(&self) -> impl Iterator<Item = RunId> {
        self.inputs.iter().map(|(_, run)| run.meta().id)
    }

    pub fn input_bytes(&self) -> u64 {
        bytes_of(self.inputs.iter().map(|(rank, run)| (*rank, run)))
    }

    /// This, if it needs room for about `bytes` at most. Otherwise one that only cuts the newer inputs
    /// into pieces that lie over few older runs, and that can go down one at a time.
    pub fn within(mut self, bytes: u64) -> Self {
        if self.input_bytes() <= bytes || self.as_move().is_some() || self.is_in_place() {
            return self;
        }
        let newer = self.inputs.partition_point(|(rank, _)| *rank > self.target);
        let (mut cuts, mut taken) = (Vec::new(), 0);
        for meta in self.inputs[newer..].iter().map(|(_, run)| run.meta()) {
            if taken > 0 && taken + meta.bytes() > bytes / 2 {
                cuts.push(meta.keys.low.clone());
                taken = 0;
            }
            taken += meta.bytes();
        }
        // Of many flushed runs, the oldest may go without the others.
        let fitting = oldest_within(&self.inputs[..newer], bytes / 2);
        let inputs = self.inputs.drain(newer - fitting..newer).collect();
        match cuts.is_empty() || self.target.next().is_flushed() {
            true => self.levels.compaction(inputs, self.target),
            false => Self { inputs, target: self.target.next(), cuts, ..self },
        }
    }

    /// The edit that moves the inputs as they are, if there is nothing to merge or to drop.
    pub fn as_move(&self) -> Option<Edit> {
        let mut metas = Vec::from_iter(self.inputs.iter().map(|(_, run)| run.meta()));
        metas.sort_by_key(|meta| &meta.keys.low);
        let is_disjoint = metas.is_sorted_by(|one, other| one.keys.high <= other.keys.low);
        let has_tombstones = metas.iter().any(|meta| meta.digest.tombstones > 0);
        // A tree of many tiny runs would crowd the disk group's list of files.
        let are_tiny =
            metas.len() > 1 && self.input_bytes() / (metas.len() as u64) < self.run_bytes() / 8;
        let listed = metas.into_iter().map(|meta| Listed { rank: self.target, meta: meta.clone() });
        (is_disjoint && !has_tombstones && !are_tiny && self.cuts.is_empty() && !self.is_in_place())
            .then(|| self.edit_adding(listed.collect()))
    }

    /// The edit that puts `outputs` in the place of the inputs.
    pub fn edit(&self, outputs: &[NewRun]) -> Edit {
        let listed = outputs.iter().map(|run| Listed { rank: self.target, meta: run.meta.clone() });
        self.edit_adding(listed.collect())
    }

    fn edit_adding(&self, added: Vec<Listed>) -> Edit {
        let removed = self.inputs.iter().map(|(rank, run)| (*rank, run.meta().id));
        Edit { removed: removed.collect(), added }
    }

    pub(crate) fn run_bytes(&self) -> u64 {
        self.levels.store.settings().run_bytes.max(self.levels.bytes() / RUNS_PER_TREE)
    }

    pub(crate) fn input_layers(&self) -> Vec<Layer> {
        into_layers(&self.inputs)
    }

    /// Whether a run that is older than all inputs may hold `key`.
    pub(crate) fn may_be_below(&self, key: &[u8]) -> bool {
        let only = KeyRange::only(key);
        (0..self.target.0).any(|rank| !self.levels.overlapping(Rank(rank), &only).is_empty())
    }
}
