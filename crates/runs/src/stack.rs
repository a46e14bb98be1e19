//! Which runs lie over which, and so what is worth merging. It knows only their ranks, keys and sizes.
//!
//! A merge takes a *base* of neighbouring runs of one level, and all that lies on them up to some higher level.
//! It is due once those upper runs hold a fixed share of the base. Outputs end where the runs beneath them do, so
//! a tree falls into columns that are merged independently, and no merge grows with the tree.

#[cfg(test)]
mod model;

use std::ops::Range;

use conclave_types::KeyRange;

use crate::Rank;

/// A base with less than this part of a run's size is not worth a level of its own.
const TINY_PARTS: u64 = 8;

/// The ratio rises by one when a tree has so many times the size of a run, or it would have too many levels.
const RUNS_OF_A_HUGE_TREE: u64 = 512;

/// A run may have so many ranks just beneath it that hold nothing among its keys.
const EMPTY_RANKS_MAX: u64 = 4;

/// Under thrift, bases below the first of these ranks gather two of their like, and those below the second one.
const TIERED_RANKS: u64 = 6;
const THRIFTY_RANKS: u64 = 9;

pub(crate) struct Span<'a> {
    pub rank: Rank,
    pub keys: &'a KeyRange,
    pub bytes: u64,
    /// No merge of the plan takes it in.
    pub is_spared: bool,
}

/// Sizes for one tree.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub run_bytes: u64,
    /// A merge takes in further levels only up to this size.
    pub merge_bytes: u64,
    /// The same for that of flushed runs, behind which the next ones wait.
    pub flush_merge_bytes: u64,
    /// A base may be so many times as large as what is merged into it.
    pub ratio: u64,
    /// Whether writes are dearer than layers just now. See [`Limits::is_worth_merging`].
    pub is_thrifty: bool,
}

impl Limits {
    /// Whether so many bytes `above` are worth writing anew a `base` of this `rank`, which is about how many layers lie beneath it.
    ///
    /// Thrift lets a base gather more, but less so the deeper the tree is, so the depth limits itself. The bottom takes in what
    /// is as large as itself, which bounds the space of overwritten rows.
    fn is_worth_merging(&self, above: u64, base: u64, rank: Rank) -> bool {
        match rank.0 {
            _ if !self.is_thrifty || rank.0 >= THRIFTY_RANKS => above * self.ratio >= base,
            0 => above >= base,
            1..TIERED_RANKS => above * 2 >= base * 3,
            _ => above * 5 >= base * 4,
        }
    }
}

/// The places of its inputs among the runs, in order.
#[derive(Clone, Debug)]
pub(crate) struct Merge {
    pub inputs: Vec<usize>,
    pub target: Rank,
}

pub(crate) struct Stack<'a> {
    /// Newest first, and within a rank in the order of their keys.
    runs: Vec<Span<'a>>,
    /// Where among those each sorted level is, newest first.
    levels: Vec<Range<usize>>,
    limits: Limits,
}

/// For each run that an earlier merge of the plan needs, that merge's target.
type Claims = [Option<Rank>];

/// Whether an output of `bytes` ends at an edge, given what it has gained since the edge before.
pub(crate) fn ends_at_edge(bytes: u64, gained: u64, run_bytes: u64) -> bool {
    bytes + gained > run_bytes
}

impl<'a> Stack<'a> {
    pub fn new(runs: Vec<Span<'a>>, mut limits: Limits) -> Self {
        let (mut levels, mut start) = (Vec::new(), 0);
        for level in runs.chunk_by(|one, other| one.rank == other.rank) {
            levels.extend((!level[0].rank.is_flushed()).then_some(start..start + level.len()));
            start += level.len();
        }
        let bytes: u64 = runs.iter().map(|run| run.bytes).sum();
        limits.ratio += u64::from(bytes / RUNS_OF_A_HUGE_TREE > limits.run_bytes);
        Self { runs, levels, limits }
    }

    pub fn with_thrift(mut self, is_thrifty: bool) -> Self {
        self.limits.is_thrifty = is_thrifty;
        self
    }

    /// All the merges that are due and share no run, the deepest first. The last is that of the `flushed` runs,
    /// if any are given.
    ///
    /// A merge depends only on its inputs and on deeper merges. So as a rule it stays in the plan while it is
    /// under way, and members that never speak of it keep out of each other's way.
    pub fn plan(&self, flushed: &[usize]) -> Vec<Merge> {
        let (mut plan, mut claims) = (Vec::new(), vec![None; self.runs.len()]);
        for seed in self.levels.iter().rev().cloned().flatten() {
            if claims[seed].is_none()
                && !self.runs[seed].is_spared
                && let Some(merge) = self
                    .deepest_due(&[seed], self.limits.merge_bytes, &claims)
                    .or_else(|| self.fall(seed))
            {
                let floor = merge.inputs.iter().filter_map(|&at| claims[at]).min();
                // One that must wait for a deeper one keeps its runs from those above too.
                let target = floor.map_or(merge.target, |floor| floor.min(merge.target));
                merge.inputs.iter().for_each(|&at| _ = claims[at].get_or_insert(target));
                plan.extend(floor.is_none().then_some(merge));
            }
        }
        if !flushed.is_empty() {
            let is_free = |it: &Merge| it.inputs.iter().all(|&at| claims[at].is_none());
            let small = self.descents(flushed, self.limits.flush_merge_bytes).take_while(|it| {
                is_free(it)
                    && !self.takes_spared(it)
                    && self.bytes(&it.inputs) <= self.limits.flush_merge_bytes
            });
            let due = small.filter(|it| self.is_due(it)).last();
            plan.push(due.unwrap_or_else(|| self.new_level_of(flushed)));
        }
        // New levels go above those that are being merged, so the ranks would otherwise run out.
        for Merge { inputs, target } in &mut plan {
            *target = self.rank_above(*target, &self.span(inputs));
        }
        plan
    }

    /// Merges the oldest flushed runs with nothing else, as long as there is a rank for that.
    pub fn new_level_of(&self, flushed: &[usize]) -> Merge {
        match self.rank_above(Rank::FIRST_FLUSHED, &self.span(flushed)) {
            target if target.is_flushed() => self.push_down(flushed),
            target => Merge { inputs: flushed.to_vec(), target },
        }
    }

    /// Merges `top` into the first level that has anything beneath it.
    pub fn push_down(&self, top: &[usize]) -> Merge {
        let alone = || Merge { inputs: top.to_vec(), target: Rank::BOTTOM };
        self.descents(top, 0).next().unwrap_or_else(alone)
    }

    /// The lowest rank that is above all runs among `keys` that are below `ceiling`.
    pub fn rank_above(&self, ceiling: Rank, keys: &KeyRange) -> Rank {
        let levels = &self.levels[self.levels_from(ceiling)..];
        let highest = levels.iter().find(|level| !self.overlapping(level, keys).is_empty());
        highest.map_or(Rank::BOTTOM, |level| self.runs[level.start].rank.next())
    }

    /// Ascending keys within `span` at which a run of rank `target` would do well to end: a run beneath
    /// it begins there, and no run between the two reaches across.
    pub fn edges(&self, target: Rank, span: &KeyRange) -> Vec<&'a [u8]> {
        let (beneath, mut edges) = (&self.levels[self.levels_from(target)..], Vec::new());
        for (depth, level) in beneath.iter().enumerate() {
            let is_crossed = |edge: &[u8]| {
                let nothing = KeyRange::new(edge, edge);
                beneath[..depth].iter().any(|upper| !self.overlapping(upper, &nothing).is_empty())
            };
            let lows = self.overlapping(level, span).map(|at| &self.runs[at].keys.low[..]);
            edges.extend(lows.filter(|&low| low > &span.low[..] && !is_crossed(low)));
        }
        edges.sort_unstable();
        edges.dedup();
        edges
    }

    /// The result may need runs that are claimed, if it will be due once those have been merged.
    fn deepest_due(&self, top: &[usize], limit: u64, claims: &Claims) -> Option<Merge> {
        let mut deepest = None;
        for (depth, merge) in self.descents(top, limit).enumerate() {
            if (depth > 0 && self.bytes(&merge.inputs) > limit) || self.takes_spared(&merge) {
                break;
            }
            if let Some(floor) = merge.inputs.iter().filter_map(|&at| claims[at]).min() {
                let is_above =
                    |&&at: &&usize| claims[at].is_none() && self.runs[at].rank > merge.target;
                let (free, claimed): (Vec<_>, Vec<_>) = merge.inputs.iter().partition(is_above);
                let (span, lower) = (self.span(&claimed), self.levels_from(merge.target));
                let levels = &self.levels[lower..self.levels_from(floor).max(lower)];
                let rest = Vec::from_iter(levels.iter().flat_map(|it| self.overlapping(it, &span)));
                let base = self.bytes(&claimed) + self.bytes(&rest);
                let is_due = self.limits.is_worth_merging(self.bytes(&free), base, floor);
                return deepest.or(is_due.then_some(merge));
            }
            if self.is_due(&merge) {
                deepest = Some(merge);
            }
        }
        deepest
    }

    /// Moves a run that is far above all beneath it. New levels would otherwise have to go ever higher.
    fn fall(&self, run: usize) -> Option<Merge> {
        let Span { rank, keys, .. } = self.runs[run];
        let target = self.rank_above(rank, keys);
        (rank.0 > target.0 + EMPTY_RANKS_MAX).then(|| Merge { inputs: vec![run], target })
    }

    fn takes_spared(&self, merge: &Merge) -> bool {
        merge.inputs.iter().any(|&at| self.runs[at].is_spared)
    }

    fn is_due(&self, merge: &Merge) -> bool {
        let newer = merge.inputs.partition_point(|&at| self.runs[at].rank > merge.target);
        let [above, base] =
            [&merge.inputs[..newer], &merge.inputs[newer..]].map(|it| self.bytes(it));
        self.limits.is_worth_merging(above, base, merge.target)
            || base < self.limits.run_bytes / TINY_PARTS
    }

    /// The merges that take `top` ever further down. Up to `limit`, each has all else that lies on its base too.
    fn descents(&self, top: &[usize], limit: u64) -> impl Iterator<Item = Merge> {
        let rank = self.runs[top[0]].rank;
        let (mut span, mut needed) = (self.span(top), top.to_vec());
        (self.levels_from(rank)..self.levels.len()).filter_map(move |depth| {
            let base = self.overlapping(&self.levels[depth], &span);
            span = span.joined_with(&self.span(&[base.clone().next()?, base.end - 1]));
            needed.extend(base.clone());
            let mut all = self.inside(&self.levels[self.levels_from(rank.next())..=depth], &span);
            all.extend(top.iter().filter(|_| rank.is_flushed()));
            all.sort_unstable();
            let inputs = if self.bytes(&all) <= limit { all } else { needed.clone() };
            Some(Merge { inputs, target: self.runs[base.start].rank })
        })
    }

    /// The runs of `levels` that are within `span`, and lie on none there that is not.
    fn inside(&self, levels: &[Range<usize>], span: &KeyRange) -> Vec<usize> {
        let (mut open, mut inside) = (span.clone(), Vec::new());
        for level in levels.iter().rev() {
            for at in self.overlapping(level, &open) {
                match self.runs[at].keys {
                    keys if keys.low < open.low => open.low = keys.high.clone(),
                    keys if keys.high > open.high => open.high = keys.low.clone(),
                    _ => inside.push(at),
                }
            }
        }
        inside
    }

    /// How many levels have this rank or a higher one.
    fn levels_from(&self, rank: Rank) -> usize {
        self.levels.partition_point(|level| self.runs[level.start].rank >= rank)
    }

    fn overlapping(&self, level: &Range<usize>, keys: &KeyRange) -> Range<usize> {
        let runs = &self.runs[level.clone()];
        let start = runs.partition_point(|run| run.keys.high <= keys.low);
        level.start + start..level.start + runs.partition_point(|run| run.keys.low < keys.high)
    }

    fn span(&self, runs: &[usize]) -> KeyRange {
        let keys = runs.iter().map(|&at| self.runs[at].keys);
        keys.fold(self.runs[runs[0]].keys.clone(), |span, keys| span.joined_with(keys))
    }

    pub fn bytes(&self, runs: &[usize]) -> u64 {
        runs.iter().map(|&at| self.runs[at].bytes).sum()
    }
}
