//! The hub's verdict on which trees are hot.
//!
//! A tree *becomes* hot when the clients of several instances use it, and their writes often miss
//! their leaves. Misses say nothing once its work is on the hub, so it *stays* hot for as long as
//! several use it and it is much written. One that is mostly read is let go, since every instance can
//! keep copies of it. If that was wrong, the misses bring it back at once.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_tree::TreeId;
use conclave_types::NodeId;
use serde::{Deserialize, Serialize};

use super::traffic::Demand;

/// For how long a tree stays hot after the traffic that made it so, so that bursts find it ready.
pub(super) const LINGER: Duration = Duration::from_secs(30);

/// With more, most readers find that their copies are still good.
pub(super) const READS_PER_WRITE_MAX: f64 = 16.0;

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
    /// In this interval, and in the one before.
    users: [Users; 2],
    hot_for: Duration,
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

    /// Fewer than `least_per_second` writes, or misses, cost nothing that matters.
    pub fn close_interval(&mut self, interval: Duration, least_per_second: u32) -> Verdict {
        let least = f64::from(least_per_second) * interval.as_secs_f64();
        let mut verdict = Verdict::default();
        self.0.retain(|&tree, heat| {
            let users = heat.close_interval(interval, least);
            match users {
                _ if heat.is_hot() => verdict.hot.push(tree),
                Users::One(user) => verdict.private.push((tree, user)),
                Users::None => return false,
                Users::Several => {}
            }
            true
        });
        verdict
    }
}

impl Heat {
    fn is_hot(&self) -> bool {
        !self.hot_for.is_zero()
    }

    fn close_interval(&mut self, interval: Duration, least: f64) -> Users {
        let users = self.users[0].and(self.users[1]);
        let is_much_written = self.writes >= least.max(self.reads / READS_PER_WRITE_MAX);
        let is_called_for = self.misses >= least || (self.is_hot() && is_much_written);
        self.hot_for = match users {
            Users::Several if is_called_for => LINGER,
            _ => self.hot_for.saturating_sub(interval),
        };
        self.users = [Users::None, self.users[0]];
        for average in [&mut self.reads, &mut self.writes, &mut self.misses] {
            *average *= COOLING;
        }
        users
    }
}

#[cfg(test)]
mod tests {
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
    fn a_tree_is_let_go_when_one_has_it_to_itself_or_it_is_mostly_read() {
        for (users, demand) in [(1, FORWARDED), (4, Demand { reads: 100_000, ..FORWARDED })] {
            assert!(!after(&mut HeatMap::inheriting(&[TREE]), 31, users, demand).is_hot(TREE));
        }
    }
}
