//! Choosing what to compact. `stack` finds the merges that keep a tree shallow, and the rest is here.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_types::{Direction, KeyBuffer, KeyRange};

use crate::layout::RunId;
use crate::levels::{Edit, Layer, Listed, Rank, into_layers};
use crate::run::first_overlapping;
use crate::stack::{Limits, Merge, Span, Stack};
use crate::{Expiry, Levels, NewRun, Run, Settings};

/// A tree's runs grow with it, so that it has about so many,
const RUNS_PER_TREE: u64 = 2048;
/// but only to this size.
const RUN_BYTES_MAX: u64 = 1 << 30;

/// A merge takes in so many times the size of a run at most,
const RUNS_PER_MERGE: u64 = 8;
/// and never more than this.
const MERGE_BYTES_MAX: u64 = 8 << 30;
/// That of flushed runs takes in sorted ones only up to so many.
const RUNS_PER_FLUSH_MERGE: u64 = 6;

/// So many flushed runs that lie side by side count like two that lie on each other.
const FLUSHED_RUNS_PER_LAYER: usize = 32;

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
    pub(crate) lot: u64,
}

impl Settings {
    pub(crate) fn due_flushed_depth(&self, is_thrifty: bool) -> usize {
        self.flushed_depth * if is_thrifty { 2 } else { 1 }
    }

    pub(crate) fn limits(&self, tree_bytes: u64) -> Limits {
        let run_bytes = self.run_bytes.max(RUN_BYTES_MAX.min(tree_bytes / RUNS_PER_TREE));
        Limits {
            run_bytes,
            merge_bytes: MERGE_BYTES_MAX.min(run_bytes * RUNS_PER_MERGE),
            flush_merge_bytes: self.run_bytes * RUNS_PER_FLUSH_MERGE,
            ratio: self.level_ratio,
            is_thrifty: false,
        }
    }
}

type Ranked<'a> = (Rank, &'a Arc<Run>);

impl Levels {
    /// The bytes of the runs that are due to be merged into older ones.
    pub fn debt_bytes(&self) -> u64 {
        let newer = |merge: &Merge| {
            let runs = merge.inputs.iter().map(|&at| (self.runs[at].0, &self.runs[at].1));
            let base = self.runs[merge.inputs[merge.inputs.len() - 1]].0;
            bytes_of(runs.filter(|(rank, _)| *rank > base || rank.is_flushed()))
        };
        self.plan().iter().map(newer).sum()
    }

    /// The compactions that keep the tree shallow, the most pressing first. No two share a run.
    pub fn due_compactions(self: &Arc<Self>) -> impl ExactSizeIterator<Item = Compaction> {
        self.plan().iter().rev().map(|merge| {
            let (rank, first) = &self.runs[merge.inputs[0]];
            let lot = if rank.is_flushed() { 0 } else { first.meta().id.number };
            Compaction { lot, ..self.compaction_of(merge) }
        })
    }

    /// The first of those, or else one for the sake of tombstones, that needs none of the `busy` runs.
    pub fn next_compaction(self: &Arc<Self>, busy: &BTreeSet<RunId>) -> Option<Compaction> {
        self.due_compactions().chain(self.burials()).find(|it| it.avoids(busy))
    }

    /// Compactions that take runs with many tombstones towards the rows that they delete.
    pub fn burials(self: &Arc<Self>) -> impl Iterator<Item = Compaction> {
        self.sinking(is_tomb)
    }

    /// For full disks: the same for runs with any.
    pub fn purges(self: &Arc<Self>) -> impl Iterator<Item = Compaction> {
        self.sinking(|run| run.meta().digest.tombstones > 0)
    }

    /// For disks that cannot afford padding: those that take runs of fewer `bytes` towards the others.
    pub fn gatherings(self: &Arc<Self>, bytes: u64) -> impl Iterator<Item = Compaction> {
        self.sinking(move |run| run.meta().bytes() < bytes)
    }

    /// Compactions that move the chosen runs down, the lowest first, as those free space soonest.
    pub(crate) fn sinking(
        self: &Arc<Self>,
        is_chosen: impl Fn(&Run) -> bool,
    ) -> impl Iterator<Item = Compaction> {
        let stack = std::cell::LazyCell::new(|| self.stack());
        let upper = self.runs.iter().enumerate().rev().filter(|(_, it)| it.0 > Rank::BOTTOM);
        upper.filter(move |(_, it)| is_chosen(&it.1)).map(move |(at, (rank, _))| {
            self.compaction_of(&match rank.is_flushed() {
                true => stack.new_level_of(&self.oldest_flushed()),
                false => stack.push_down(&[at]),
            })
        })
    }

    pub(crate) fn stack(&self) -> Stack<'_> {
        let spans = self.runs().map(|(rank, run)| {
            let (meta, is_spared) = (run.meta(), self.spares(run));
            Span { rank, keys: &meta.keys, bytes: meta.bytes(), is_spared }
        });
        Stack::new(spans.collect(), self.limits())
    }

    fn limits(&self) -> Limits {
        self.store.settings().limits(self.bytes())
    }

    fn plan(&self) -> &[Merge] {
        let is_thrifty = self.store.is_thrifty();
        self.plan[usize::from(is_thrifty)].get_or_init(|| {
            let (stack, layers) =
                (self.stack().with_thrift(is_thrifty), into_layers(self.flushed()));
            match self.move_of_oldest_layer(&stack, &layers) {
                Some(merge) => [stack.plan(&[]), vec![merge]].concat(),
                None if self.are_due(&layers, is_thrifty) => stack.plan(&self.oldest_flushed()),
                None => stack.plan(&[]),
            }
        })
    }

    fn flushed(&self) -> &[(Rank, Arc<Run>)] {
        &self.runs[..self.runs.partition_point(|(rank, _)| rank.is_flushed())]
    }

    /// Whether the flushed runs, which make these layers, are to be merged.
    fn are_due(&self, layers: &[Layer], is_thrifty: bool) -> bool {
        let enough = self.store.settings().due_flushed_depth(is_thrifty);
        // A flush comes a slice at a time, and its first few are not worth a merge.
        let is_covered = |run: &Arc<Run>| {
            let keys = &run.meta().keys;
            first_overlapping(&layers[0], |it| &it.meta().keys, keys, Direction::Forward).is_some()
        };
        // Rising keys never overlap, but their runs must not pile up unlevelled either.
        layers.len() > enough
            || (layers.len() == enough && layers[enough - 1].iter().all(is_covered))
            || self.flushed().len() >= enough * FLUSHED_RUNS_PER_LAYER
            || self.may_hide_half_of_the_rest()
    }

    /// Whether the flushed runs that lie on sorted ones are half as large as all of those. A backfill in the order of
    /// the key makes only one layer, yet each of its rows leaves a dead one beneath it.
    fn may_hide_half_of_the_rest(&self) -> bool {
        let (flushed, sorted) = self.runs.split_at(self.flushed().len());
        let bytes = |(_, run): &(Rank, Arc<Run>)| run.meta().bytes();
        let half = sorted.iter().map(bytes).sum::<u64>().div_ceil(2);
        let lies_on_another = |(_, run): &&(Rank, Arc<Run>)| {
            sorted.iter().any(|(_, other)| other.meta().keys.overlaps(&run.meta().keys))
        };
        // The first sum spares a large tree the search.
        half > 0
            && flushed.iter().map(bytes).sum::<u64>() >= half
            && flushed.iter().filter(lies_on_another).map(bytes).sum::<u64>() >= half
    }

    /// A bulk load lists large runs side by side. They get a level as they are, and so do those that are spared.
    fn move_of_oldest_layer(&self, stack: &Stack, layers: &[Layer]) -> Option<Merge> {
        let (oldest, run_bytes) = (layers.last()?, self.limits().run_bytes);
        let bytes: u64 = oldest.iter().map(|run| run.meta().bytes()).sum();
        let is_a_load = bytes > self.limits().flush_merge_bytes
            && bytes / oldest.len() as u64 >= run_bytes / 2
            && oldest.iter().all(|run| run.meta().digest.tombstones == 0);
        let target = oldest
            .iter()
            .map(|run| stack.rank_above(Rank::FIRST_FLUSHED, &run.meta().keys))
            .max()?;
        let are_spared = self.flushed().iter().any(|(_, run)| self.spares(run));
        // Nothing would take their tombstones from the bottom.
        let target = if are_spared { target.max(Rank::BOTTOM.next()) } else { target };
        let ids = BTreeSet::from_iter(oldest.iter().map(|run| run.meta().id));
        let inputs =
            (0..self.flushed().len()).filter(|&at| ids.contains(&self.runs[at].1.meta().id));
        ((is_a_load || are_spared) && !target.is_flushed())
            .then(|| Merge { inputs: inputs.collect(), target })
    }

    /// As many as go down at a time.
    fn oldest_flushed(&self) -> Vec<usize> {
        let (flushed, bytes) = (self.flushed(), self.store.settings().run_bytes);
        (flushed.len() - oldest_within(flushed, bytes * FLUSHED_RUNS_AT_ONCE)..flushed.len())
            .collect()
    }

    fn overlapping(&self, rank: Rank, keys: &KeyRange) -> &[(Rank, Arc<Run>)] {
        let start = self.runs.partition_point(|(other, _)| *other > rank);
        let level = &self.runs[start..self.runs.partition_point(|(other, _)| *other >= rank)];
        let start = level.partition_point(|(_, run)| run.meta().keys.high <= keys.low);
        &level[start..level.partition_point(|(_, run)| run.meta().keys.low < keys.high)]
    }

    fn compaction_of(self: &Arc<Self>, merge: &Merge) -> Compaction {
        let inputs = merge.inputs.iter().map(|&at| self.runs[at].clone());
        Compaction::new(self, inputs.collect(), merge.target)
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
        Self { levels: levels.clone(), inputs, target, cuts: Vec::new(), expiry: None, lot: 0 }
    }

    /// Compactions with different lots may be left to different members, since they seldom come to share a run.
    pub fn lot(&self) -> u64 {
        self.lot
    }

    pub fn avoids(&self, runs: &BTreeSet<RunId>) -> bool {
        self.input_ids().all(|id| !runs.contains(&id))
    }

    /// Whether later flushes have to wait for it.
    pub fn takes_flushed_runs(&self) -> bool {
        self.inputs[0].0.is_flushed()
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

    /// This, if it is small and needs room for about `bytes` at most. Otherwise one that only cuts the newer inputs
    /// into pieces that lie over few older runs, and that can go down one at a time.
    pub fn within(mut self, bytes: u64) -> Self {
        let bytes = bytes.min(MERGE_BYTES_MAX);
        if self.input_bytes() <= bytes || self.as_move().is_some() || self.is_in_place() {
            return self;
        }
        let base = self.inputs[self.inputs.len() - 1].0;
        if base < self.inputs[0].0 && !base.is_flushed() {
            self.target = base;
        }
        let newer = self.inputs.partition_point(|(rank, _)| *rank > self.target);
        // To cut up only the oldest of several levels would leave the same merge due, for ever.
        let (rank, oldest) = &self.inputs[newer - 1];
        if newer > 1 && !rank.is_flushed() {
            let alone = self.levels.rewriting(oldest.meta().id).expect("an input is listed");
            return alone.within(bytes);
        }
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
        let must_stay =
            self.takes_flushed_runs() && self.takes_a_spared_run() && self.target > Rank::BOTTOM;
        let may_stay = must_stay || !(has_tombstones || are_tiny);
        (is_disjoint && may_stay && self.cuts.is_empty() && !self.is_in_place())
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
        self.levels.limits().run_bytes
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
