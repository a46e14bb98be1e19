//! Which trees belong together, going by the transactions that have lately run.
//!
//! Each tree begins as a group of its own. A group too many of whose transactions also use others joins
//! the one that they use most, until no such group is left. Reading a tree that is seldom written ties
//! nothing to it, since every instance can keep copies of that.
//!
//! The calls of a long pipeline tie their trees too. At one home they go as a chain, where at several each
//! would wait until the one before is durable.

use std::collections::BTreeMap;

use conclave_transaction::{Footprint, Intent, RowSample, SampledRow, TreeId};

use super::divider::Grain;
use super::hot::READS_PER_WRITE_MAX;

/// The share of a group's transactions that may use another's trees. Each takes leaves from that one's home.
const CROSSING_MAX: f64 = 0.05;
/// Those that have been joined part only below this. Each parting, and each joining, moves all their pages.
const CROSSING_OF_PARTING: f64 = CROSSING_MAX / 2.0;

/// How much of a running average is left after an interval.
const FADING: f64 = 0.9;

/// Transactions in an interval, below which a footprint is forgotten.
const FAINT: f64 = 0.01;
const FOOTPRINTS_MAX: usize = 4096;

#[derive(Default)]
pub(super) struct Ties {
    pub transactions: Averages,
    pub pipelines: Averages,
    /// The place of each tree's group in the last interval.
    last_groups: BTreeMap<TreeId, usize>,
}

/// How many transactions have each footprint in an interval, as a running average.
#[derive(Default)]
pub(super) struct Averages(BTreeMap<Footprint, f64>);

/// Trees that must have one home, unless their keys can be divided. Loads are transactions in an interval.
#[derive(Clone, Debug, Default)]
pub(super) struct Group {
    /// From the busiest on.
    pub trees: Vec<(TreeId, f64)>,
    pub load: f64,
    /// Those of them to which reading ties nothing.
    mostly_read: Vec<TreeId>,
    pub grain: Grain,
}

impl Group {
    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.trees.iter().map(|&(tree, _)| tree)
    }

    /// The rows that tie a transaction to the group, if any do.
    pub fn rows_of(&self, sample: &RowSample) -> Option<RowSample> {
        let ties = |row: &&SampledRow| {
            self.trees().any(|tree| tree == row.tree)
                && (row.intent == Intent::Write || !self.mostly_read.contains(&row.tree))
        };
        let rows = Vec::from_iter(sample.rows.iter().filter(ties).cloned());
        (!rows.is_empty()).then_some(RowSample { rows, ..*sample })
    }
}

impl Ties {
    /// The groups, from the busiest on.
    pub fn close_interval(&mut self) -> Vec<Group> {
        let Self { transactions, pipelines, last_groups } = self;
        let groups =
            groups_of(&transactions.close_interval(), &pipelines.close_interval(), last_groups);
        let places = groups.iter().enumerate();
        *last_groups =
            places.flat_map(|(place, it)| it.trees().map(move |tree| (tree, place))).collect();
        groups
    }
}

impl Averages {
    pub fn count(&mut self, footprints: Vec<(Footprint, u64)>) {
        for (footprint, count) in footprints {
            *self.0.entry(footprint).or_default() += count as f64 * (1.0 - FADING);
        }
    }

    /// From the commonest on.
    fn close_interval(&mut self) -> Vec<(Footprint, f64)> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.0));
        all.sort_by(|a, b| b.1.total_cmp(&a.1));
        all.truncate(all.partition_point(|it| it.1 >= FAINT).min(FOOTPRINTS_MAX));
        self.0 = all.iter().map(|(footprint, load)| (footprint.clone(), load * FADING)).collect();
        all
    }
}

fn groups_of(
    footprints: &[(Footprint, f64)],
    pipelines: &[(Footprint, f64)],
    last_groups: &BTreeMap<TreeId, usize>,
) -> Vec<Group> {
    let mut uses = BTreeMap::<TreeId, (f64, f64)>::new();
    for (footprint, load) in footprints {
        for &(tree, intent) in footprint {
            let (reads, writes) = uses.entry(tree).or_default();
            *if intent == Intent::Read { reads } else { writes } += load;
        }
    }
    let trees = Vec::from_iter(uses);
    let if_it_ties = |&(tree, intent): &(TreeId, Intent)| {
        let index = trees.binary_search_by_key(&tree, |it| it.0).ok()?;
        let (reads, writes) = trees[index].1;
        (intent == Intent::Write || reads <= writes * READS_PER_WRITE_MAX).then_some(index)
    };
    let ties = footprints
        .iter()
        .chain(pipelines)
        .map(|(it, load)| (Vec::from_iter(it.iter().filter_map(if_it_ties)), *load));
    let ties = Vec::from_iter(ties);
    let mut forest = Leaders(Vec::from_iter(0..trees.len()));
    let last_group = |index: usize| last_groups.get(&trees[index].0);
    let were_joined = |a, b| last_group(a).is_some() && last_group(a) == last_group(b);
    while forest.join_those_that_cross(&ties, were_joined) {}

    let mut groups = BTreeMap::<usize, Group>::new();
    for (tied, load) in &ties[..footprints.len()] {
        forest.of_all(tied).into_iter().for_each(|it| groups.entry(it).or_default().load += load);
    }
    for (index, &(tree, (reads, writes))) in trees.iter().enumerate() {
        if let Some(group) = groups.get_mut(&forest.of(index)) {
            group.trees.push((tree, reads + writes));
            group.mostly_read.extend(if_it_ties(&(tree, Intent::Read)).is_none().then_some(tree));
        }
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.iter_mut().for_each(|group| group.trees.sort_by(|a, b| b.1.total_cmp(&a.1)));
    groups.sort_by(|a, b| b.load.total_cmp(&a.load));
    groups
}

/// Disjoint sets of trees. Each points towards the leader of its group.
struct Leaders(Vec<usize>);

impl Leaders {
    fn of(&mut self, mut tree: usize) -> usize {
        while self.0[tree] != tree {
            self.0[tree] = self.0[self.0[tree]];
            tree = self.0[tree];
        }
        tree
    }

    fn of_all(&mut self, trees: &[usize]) -> Vec<usize> {
        let mut leaders = Vec::from_iter(trees.iter().map(|&tree| self.of(tree)));
        leaders.sort_unstable();
        leaders.dedup();
        leaders
    }

    /// Returns whether there were any.
    fn join_those_that_cross(
        &mut self,
        ties: &[(Vec<usize>, f64)],
        were_joined: impl Fn(usize, usize) -> bool,
    ) -> bool {
        // Each group's load, and the part of it that crosses.
        let mut loads = vec![(0.0, 0.0); self.0.len()];
        let mut ties_of = vec![Vec::new(); self.0.len()];
        let ties = Vec::from_iter(ties.iter().map(|(trees, load)| (self.of_all(trees), *load)));
        for tie @ (groups, load) in &ties {
            for &group in groups {
                loads[group].0 += load;
                if groups.len() > 1 {
                    loads[group].1 += load;
                    ties_of[group].push(tie);
                }
            }
        }
        let mut has_joined = false;
        for (group, &(load, crossing)) in loads.iter().enumerate() {
            if crossing > load * CROSSING_OF_PARTING
                && let partner = partner(group, &ties_of[group])
                && (crossing > load * CROSSING_MAX || were_joined(group, partner))
            {
                let (own, other) = (self.of(group), self.of(partner));
                (self.0[own], has_joined) = (other, true);
            }
        }
        has_joined
    }
}

/// The group with which `group` shares most, going by the first of its `ties`, which are the strongest.
fn partner(group: usize, ties: &[&(Vec<usize>, f64)]) -> usize {
    const TIES_MAX: usize = 16;
    let mut shared = BTreeMap::<usize, f64>::new();
    for (groups, load) in ties.iter().take(TIES_MAX) {
        groups
            .iter()
            .filter(|&&it| it != group)
            .for_each(|&it| *shared.entry(it).or_default() += load);
    }
    shared.into_iter().max_by(|a, b| a.1.total_cmp(&b.1)).expect("it crosses").0
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn tree(number: u8) -> TreeId {
        conclave_types::codec::decode(&[number, 1]).unwrap()
    }

    pub fn footprint(written: &[u8], read: &[u8]) -> Footprint {
        let written = written.iter().map(|&it| (tree(it), Intent::Write));
        written.chain(read.iter().map(|&it| (tree(it), Intent::Read))).collect()
    }

    /// Of two ledgers with 1,000 transactions each, and `more`.
    fn groups(more: &[(&[u8], &[u8], u64)]) -> Vec<Vec<u8>> {
        let mut ties = Ties::default();
        ties.transactions
            .count(vec![(footprint(&[1, 2], &[]), 1000), (footprint(&[3, 4], &[]), 1000)]);
        ties.transactions.count(more.iter().map(|it| (footprint(it.0, it.1), it.2)).collect());
        let numbers =
            |it: &Group| (1..10).filter(|&n| it.trees().any(|it| it == tree(n))).collect();
        let mut groups = Vec::from_iter(ties.close_interval().iter().map(numbers));
        groups.sort();
        groups
    }

    #[test]
    fn ledgers_stay_apart_unless_many_transactions_cross() {
        assert_eq!(groups(&[(&[1, 3], &[], 30)]), [[1, 2], [3, 4]]);
        assert_eq!(groups(&[(&[1, 3], &[], 100)]), [[1, 2, 3, 4]]);
        assert_eq!(groups(&[(&[1], &[3], 100)]), [[1, 2, 3, 4]]);
    }

    #[test]
    fn a_tree_that_all_read_ties_nothing_and_one_that_all_write_ties_all() {
        let read = groups(&[(&[1, 2], &[9], 1000), (&[3, 4], &[9], 1000), (&[9], &[], 10)]);
        assert_eq!(read, [vec![1, 2], vec![3, 4], vec![9]]);
        assert_eq!(groups(&[(&[1, 2, 9], &[], 500), (&[3, 4, 9], &[], 500)]), [[1, 2, 3, 4, 9]]);
    }

    #[test]
    fn a_tree_that_all_seldom_write_goes_with_its_main_writer() {
        let found = groups(&[(&[1, 2, 9], &[], 10), (&[3, 4, 9], &[], 20)]);
        assert_eq!(found, [vec![1, 2], vec![3, 4, 9]]);
    }
}
