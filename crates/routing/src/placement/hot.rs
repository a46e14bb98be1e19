//! The hub's verdict on which trees are hot.
//!
//! A tree *becomes* hot when the clients of several instances use it, and their writes often miss
//! their leaves. Misses say nothing once its work is on the hub, so it *stays* hot for as long as
//! several use it and it is much written. One that is mostly read is let go, since every instance can
//! keep copies of it. If that was wrong, the misses bring it back at once.
//!
//! A tree that is written by the transactions of a hot one has its leaves at their home, and never misses there.
//! It is hot for their sake, so that its readers go there too. Commits tell that, whatever was predicted.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_transaction::{Footprint, Intent};
use conclave_tree::TreeId;
use conclave_types::NodeId;
use serde::{Deserialize, Serialize};

use super::traffic::Demand;

/// For how long a tree stays hot after the traffic that made it so, so that bursts find it ready.
pub(super) const LINGER: Duration = Duration::from_secs(30);

/// The same for one that is hot only for the sake of others. It outlasts those by so much.
const TIED_LINGER: Duration = Duration::from_secs(5);

/// With more, most readers find that their copies are still good.
pub(super) const READS_PER_WRITE_MAX: f64 = 16.0;

/// A tree with more writes, for each that goes together with a hot tree, is better left to its other writers.
const WRITES_PER_TIED_WRITE_MAX: f64 = 8.0;

/// How much of a running average is left after an interval.
const COOLING: f64 = 0.75;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Verdict {
    /// In order.
    pub hot: Vec<TreeId>,
    /// Cold trees that one instance has to itself. However often it misses, its work on them stays
    /// there, and goes on whatever happens to the hub. In order.
    pub private: Vec<(TreeId, NodeId)>,
}

impl Verdict {
    pub fn is_hot(&self, tree: TreeId) -> bool {
        self.hot.binary_search(&tree).is_ok()
    }

    pub fn is_private(&self, tree: TreeId, user: NodeId) -> bool {
        self.private.binary_search(&(tree, user)).is_ok()
    }
}

#[derive(Default)]
pub(super) struct HeatMap(BTreeMap<TreeId, Heat>);

#[derive(Default)]
struct Heat {
    /// Running averages for one interval. Misses count only where they were costly.
    reads: f64,
    writes: f64,
    misses: f64,
    /// The commits that have written or locked it, and those of them that have used another tree, which was hot in its own right.
    commits: f64,
    tied_commits: f64,
    /// In this interval, and in the one before.
    users: [Users; 2],
    /// In its own right, and for the sake of other trees.
    hot_for: Duration,
    tied_for: Duration,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Users {
    #[default]
    None,
    One(NodeId),
    Several,
}

impl Users {
    fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::None, users) | (users, Self::None) => users,
            _ if self == other => self,
            _ => Self::Several,
        }
    }
}

impl HeatMap {
    /// Goes on from where the last hub was.
    pub fn inheriting(hot: &[TreeId]) -> Self {
        Self(hot.iter().map(|&tree| (tree, Heat { hot_for: LINGER, ..Heat::default() })).collect())
    }

    pub fn count(&mut self, user: NodeId, trees: &[(TreeId, Demand)]) {
        for &(tree, demand) in trees {
            let (heat, part) = (self.0.entry(tree).or_default(), |it| it as f64 * (1.0 - COOLING));
            heat.users[0] = heat.users[0].and(Users::One(user));
            heat.reads += part(demand.reads);
            heat.writes += part(demand.writes);
            heat.misses += if demand.is_costly() { part(demand.misses) } else { 0.0 };
        }
    }

    pub fn count_commits(&mut self, footprints: &[(Footprint, u64)]) {
        for (footprint, count) in footprints {
            let is_hot = |tree: &TreeId| self.0.get(tree).is_some_and(|it| !it.hot_for.is_zero());
            let hot = Vec::from_iter(footprint.iter().map(|it| it.0).filter(is_hot).take(2));
            let part = *count as f64 * (1.0 - COOLING);
            for &(tree, intent) in footprint {
                if intent == Intent::Write && tree != TreeId::ROOT {
                    let heat = self.0.entry(tree).or_default();
                    heat.commits += part;
                    heat.tied_commits += if hot.iter().any(|&it| it != tree) { part } else { 0.0 };
                }
            }
        }
    }

    /// Fewer than `least_per_second` writes, or misses, cost nothing that matters.
    pub fn close_interval(&mut self, interval: Duration, least_per_second: u32) -> Verdict {
        let least = f64::from(least_per_second) * interval.as_secs_f64();
        let mut verdict = Verdict::default();
        self.0.retain(|&tree, heat| {
            let users = heat.close_interval(interval, least);
            match users {
                _ if heat.is_hot() => verdict.hot.push(tree),
                Users::One(user) => verdict.private.push((tree, user)),
                Users::None => return heat.tied_commits >= least / WRITES_PER_TIED_WRITE_MAX,
                Users::Several => {}
            }
            true
        });
        verdict
    }
}

impl Heat {
    fn is_hot(&self) -> bool {
        !self.hot_for.is_zero() || !self.tied_for.is_zero()
    }

    fn close_interval(&mut self, interval: Duration, least: f64) -> Users {
        let users = self.users[0].and(self.users[1]);
        let (writes, much) =
            (self.writes.max(self.commits), least.max(self.reads / READS_PER_WRITE_MAX));
        let is_called_for = self.misses >= least || (self.is_hot() && writes >= much);
        self.tied_for = match self.tied_commits >= much.max(writes / WRITES_PER_TIED_WRITE_MAX) {
            true => TIED_LINGER,
            false => self.tied_for.saturating_sub(interval),
        };
        self.hot_for = match users {
            Users::Several if is_called_for => LINGER,
            _ => self.hot_for.saturating_sub(interval),
        };
        self.users = [Users::None, self.users[0]];
        let Self { reads, writes, misses, commits, tied_commits, .. } = self;
        for average in [reads, writes, misses, commits, tied_commits] {
            *average *= COOLING;
        }
        users
    }
}

#[cfg(test)]
mod tests {
    use super::super::groups::tests::{footprint, tree};
    use super::*;

    const TREE: TreeId = TreeId::ROOT;
    const FOUGHT_OVER: Demand = Demand { reads: 1000, writes: 1000, misses: 800, waited_ms: 0 };
    const FORWARDED: Demand = Demand { misses: 0, ..FOUGHT_OVER };

    /// The verdict after so many seconds in which each of `users` instances has had `demand`.
    fn after(map: &mut HeatMap, seconds: u32, users: u16, demand: Demand) -> Verdict {
        let one_second = |_| {
            (1..=users).for_each(|user| map.count(NodeId(user), &[(TREE, demand)]));
            map.close_interval(Duration::from_secs(1), 25)
        };
        Vec::from_iter((0..seconds).map(one_second)).pop().unwrap()
    }

    #[test]
    fn a_tree_becomes_hot_only_if_several_often_miss_its_leaves() {
        let verdict = |users, demand| after(&mut HeatMap::default(), 20, users, demand);
        assert!(after(&mut HeatMap::default(), 1, 2, FOUGHT_OVER).is_hot(TREE));
        assert_eq!(verdict(1, FOUGHT_OVER).private, [(TREE, NodeId(1))]);
        let each_to_its_own_rows = Demand { misses: 100, ..FOUGHT_OVER };
        let mostly_read = Demand { reads: 100_000, ..FOUGHT_OVER };
        let light = Demand { reads: 0, writes: 5, misses: 5, waited_ms: 0 };
        for cold in [each_to_its_own_rows, mostly_read, light] {
            assert_eq!(verdict(4, cold), Verdict::default(), "{cold:?}");
        }
    }

    #[test]
    fn a_tree_stays_hot_while_several_write_it_and_outlasts_a_lull() {
        let mut map = HeatMap::inheriting(&[TREE]);
        assert!(after(&mut map, 100, 2, FORWARDED).is_hot(TREE));
        assert!(after(&mut map, 25, 0, FORWARDED).is_hot(TREE));
        assert_eq!(after(&mut map, 10, 0, FORWARDED), Verdict::default());
        assert!(map.0.is_empty());
    }

    #[test]
    fn a_tree_that_is_mostly_written_with_a_hot_one_is_hot_until_that_is_let_go() {
        let ([accounts, entries, notes], mut map) = ([1, 2, 3].map(tree), HeatMap::default());
        let mut after = |seconds, users, demand| {
            let one_second = |_| {
                (1..=users).for_each(|user| map.count(NodeId(user), &[(accounts, demand)]));
                let payment = (footprint(&[1, 2, 3], &[4]), 1000);
                map.count_commits(&[payment, (footprint(&[3], &[]), 10_000)]);
                map.close_interval(Duration::from_secs(1), 25)
            };
            Vec::from_iter((0..seconds).map(one_second)).pop().unwrap()
        };
        assert_eq!(after(2, 2, FOUGHT_OVER).hot, [accounts, entries]);
        // Commits keep it hot, even if its writes are taken for reads.
        let verdict = after(100, 2, Demand { writes: 0, ..FORWARDED });
        assert!(verdict.is_hot(accounts) && verdict.is_hot(entries) && !verdict.is_hot(notes));
        assert_eq!(after(45, 1, FORWARDED).hot, []);
    }

    #[test]
    fn a_tree_is_let_go_when_one_has_it_to_itself_or_it_is_mostly_read() {
        for (users, demand) in [(1, FORWARDED), (4, Demand { reads: 100_000, ..FORWARDED })] {
            assert!(!after(&mut HeatMap::inheriting(&[TREE]), 31, users, demand).is_hot(TREE));
        }
    }
}
