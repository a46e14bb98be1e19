//! Finding the tenants in a sample of transactions, with no knowledge of columns.
//!
//! Two transactions are *neighbours* if no sampled key lies between a row of each. Those of one tenant are mostly each
//! other's neighbours, in every tree whose keys begin with the tenant. So:
//!
//! 1. The transactions are put in the order of their keys in one tree, the *anchor*.
//! 2. That row is cut, again and again, where far fewer neighbours are parted than chance would have it. The pieces are the *parts*.
//! 3. In each tree, each stretch of keys goes to the part that has most of its rows.
//!
//! Keys that rise with time would pass for tenants. So the result is tried on newer transactions than it was made from.

use std::collections::BTreeMap;
use std::ops::Range;

use conclave_transaction::{RowSample, SampledRow, TreeId};
use conclave_tree::Side;
use conclave_types::{common_prefix_length, key_head};

use super::map::Ranges;
use super::rule::commonest;

/// A cut parts less than this share of the neighbours that a cut in a random order would.
const PARTED_SHARE_MAX: f64 = 0.5;

/// A border is drawn only if it gives more than so many rows to their own parts.
const ROWS_PER_BORDER: usize = 3;

/// Ranges of several trees that few transactions cross.
#[derive(Clone, Debug, Default)]
pub(super) struct Division {
    /// Each range's part.
    pub trees: BTreeMap<TreeId, Ranges<usize>>,
    /// A row of each part, whose home is the part's.
    pub landmarks: Vec<SampledRow>,
}

/// How some transactions fare under a division.
#[derive(Default)]
pub(super) struct Trial {
    pub count: usize,
    crossing: usize,
    locking: usize,
    by_part: BTreeMap<usize, usize>,
    /// Each tree's rows, and those of them that lie outside their transaction's part.
    strays: BTreeMap<TreeId, (usize, usize)>,
}

impl Division {
    pub fn part_of(&self, row: &SampledRow) -> Option<usize> {
        self.trees.get(&row.tree).map(|parts| parts.at(&row.key, Side::At))
    }

    pub fn try_on(&self, samples: &[RowSample]) -> Trial {
        let mut trial = Trial::default();
        samples.iter().for_each(|sample| _ = trial.add(self, sample));
        trial
    }
}

impl Trial {
    /// Returns the transaction's part.
    pub fn add(&mut self, division: &Division, sample: &RowSample) -> Option<usize> {
        let parts = sample.rows.iter().filter_map(|row| division.part_of(row));
        let (own, mut crosses) = (commonest(parts, sample.rows.len())?, false);
        for row in &sample.rows {
            let is_stray = division.part_of(row) != Some(own);
            let (rows, strays) = self.strays.entry(row.tree).or_default();
            (*rows, *strays, crosses) =
                (*rows + 1, *strays + usize::from(is_stray), crosses || is_stray);
        }
        *self.by_part.entry(own).or_default() += 1;
        self.count += 1;
        self.crossing += usize::from(crosses);
        self.locking += usize::from(sample.has_locks);
        Some(own)
    }

    fn share(&self, count: usize) -> f64 {
        count as f64 / self.count.max(1) as f64
    }

    pub fn share_of(&self, part: usize) -> f64 {
        self.share(self.by_part.get(&part).copied().unwrap_or(0))
    }

    pub fn crossing(&self) -> f64 {
        self.share(self.crossing)
    }

    pub fn locking(&self) -> f64 {
        self.share(self.locking)
    }

    /// The chance that two transactions have the same part.
    pub fn concentration(&self) -> f64 {
        self.by_part.values().map(|&count| self.share(count).powi(2)).sum()
    }

    /// The tree, if any, that makes most transactions cross: most of its rows are strays, while those of the others are not.
    pub fn scattered_tree(&self) -> Option<TreeId> {
        let (&tree, &(rows, strays)) = self.strays.iter().max_by_key(|it| it.1.1)?;
        let others = || self.strays.iter().filter(|it| 3 * it.1.1 <= 2 * it.1.0).map(|it| it.1);
        let are_in_place =
            5 * others().map(|it| it.1).sum::<usize>() < others().map(|it| it.0).sum();
        (3 * strays > 2 * rows && 2 * strays > self.crossing && are_in_place).then_some(tree)
    }
}

/// A key, after its head, and the place of its transaction in the sample.
type Entry<'a> = (u64, &'a [u8], usize);

/// The rows of a sample, sorted in each tree.
pub(super) struct Census<'a> {
    samples: &'a [RowSample],
    trees: BTreeMap<TreeId, Vec<Entry<'a>>>,
}

impl<'a> Census<'a> {
    pub fn take(samples: &'a [RowSample]) -> Self {
        let mut trees = BTreeMap::<TreeId, Vec<Entry>>::new();
        for (place, sample) in samples.iter().enumerate() {
            for SampledRow { tree, key, .. } in &sample.rows {
                trees.entry(*tree).or_default().push((key_head(key), key, place));
            }
        }
        trees.values_mut().for_each(|entries| entries.sort_unstable());
        Self { samples, trees }
    }

    /// Each part has `least` of the transactions or more, since the borders of a smaller one would be too rough.
    pub fn divide(&self, anchor: TreeId, least: usize) -> Option<Division> {
        let anchored = |(place, sample): (usize, &'a RowSample)| {
            Some((sample.rows.iter().find(|row| row.tree == anchor)?, place))
        };
        let mut order = Vec::from_iter(self.samples.iter().enumerate().filter_map(anchored));
        order.sort_by_key(|&(row, _)| (key_head(&row.key), &row.key));
        let mut ranks = vec![None; self.samples.len()];
        order.iter().enumerate().for_each(|(rank, &(_, place))| ranks[place] = Some(rank));

        let mut neighbours = Vec::new();
        for entries in self.trees.values() {
            let ranks = || entries.iter().filter_map(|entry| ranks[entry.2]);
            let pairs = ranks().zip(ranks().skip(1)).filter(|(one, other)| one != other);
            neighbours.extend(pairs.map(|(one, other)| (one.min(other), one.max(other))));
        }
        let density = neighbours.len() as f64 * 2.0 / (order.len() as f64).powi(2);
        let may_cut = |rank: usize| order[rank - 1].0.key != order[rank].0.key;
        let (mut parts, mut open) = (Vec::new(), vec![(0..order.len(), neighbours)]);
        while let Some((piece, mut neighbours)) = open.pop() {
            match best_cut(&piece, &neighbours, density, may_cut) {
                Some(cut) if (cut - piece.start).min(piece.end - cut) >= least => {
                    let above = neighbours.iter().copied().filter(|it| it.0 >= cut).collect();
                    neighbours.retain(|it| it.1 < cut);
                    open.extend([(cut..piece.end, above), (piece.start..cut, neighbours)]);
                }
                _ => parts.push(piece),
            }
        }
        (parts.len() > 1).then_some(())?;

        let part_of = |&(_, key, place): &Entry<'a>| {
            ranks[place].map(|rank| (key, parts.partition_point(|part| part.end <= rank)))
        };
        let trees = self.trees.iter().filter_map(|(&tree, entries)| {
            Some((tree, ranges_of(&Vec::from_iter(entries.iter().filter_map(part_of)))?))
        });
        let landmarks = parts.iter().map(|part| order[part.start.midpoint(part.end)].0.clone());
        Some(Division { trees: trees.collect(), landmarks: landmarks.collect() })
    }
}

/// The rank before which `piece` is best cut, if anywhere. `density` is how often any two are neighbours.
fn best_cut(
    piece: &Range<usize>,
    neighbours: &[(usize, usize)],
    density: f64,
    may_cut: impl Fn(usize) -> bool,
) -> Option<usize> {
    let mut changes = vec![0_i32; piece.len()];
    for &(low, high) in neighbours {
        changes[low - piece.start] += 1;
        changes[high - piece.start] -= 1;
    }
    let (mut best, mut most, mut parted) = (None, 0.0, 0);
    for (cut, change) in (piece.start + 1..piece.end).zip(changes) {
        parted += change;
        let by_chance = density * ((cut - piece.start) * (piece.end - cut)) as f64;
        let gain = by_chance * PARTED_SHARE_MAX - f64::from(parted);
        if gain > most && may_cut(cut) {
            (best, most) = (Some(cut), gain);
        }
    }
    best
}

/// The ranges that give most rows to their own parts, given ascending keys and the parts of their transactions.
/// This is Viterbi's algorithm.
fn ranges_of(rows: &[(&[u8], usize)]) -> Option<Ranges<usize>> {
    // Each range that has been considered: its first row, its part, and the range before it.
    let mut ranges = Vec::<(usize, usize, Option<usize>)>::new();
    // The score and the last range of the best way that ends in each part, and of the best of all.
    let (mut ways, mut best) = (BTreeMap::<usize, (usize, usize)>::new(), None::<(usize, usize)>);
    let mut start = 0;
    for same_key in rows.chunk_by(|one, other| one.0 == other.0) {
        let (afresh, before) = (best.map_or(0, |it| it.0.saturating_sub(ROWS_PER_BORDER)), best);
        for &(_, part) in same_key {
            let way = ways.get(&part).copied().filter(|way| way.0 >= afresh);
            let (score, range) = way.unwrap_or_else(|| {
                ranges.push((start, part, before.filter(|_| afresh > 0).map(|it| it.1)));
                (afresh, ranges.len() - 1)
            });
            ways.insert(part, (score + 1, range));
            best = best.max(Some((score + 1, range)));
        }
        start += same_key.len();
    }
    let backwards = std::iter::successors(Some(ranges[best?.1]), |range| Some(ranges[range.2?]));
    let mut chosen = Vec::from_iter(backwards);
    let mut found = Ranges::whole(chosen.pop()?.1);
    for (start, part, _) in chosen.into_iter().rev() {
        // The shortest border is the same in all trees that begin with the tenant.
        let (last, next) = (rows[start - 1].0, rows[start].0);
        found.push(&next[..=common_prefix_length(last, next)], part);
    }
    Some(found)
}
