//! What this instance's clients ask of each tree, and how often its leaves are not here.
//!
//! Transactions are counted as they arrive, not as they commit. When thousands want the same leaf
//! from one moment to the next, hardly any commit, and that is when the count matters most.

use std::time::Duration;

use conclave_pages::Mode;
use conclave_tree::{TreeId, Want};
use conclave_types::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// A transaction costs less to forward than one leaf does to fetch, and touches several.
const TOUCHES_PER_MISS_MAX: u64 = 8;

/// So many misses in one interval are not left to wait for the hub's verdict.
const URGENT_MISSES: u64 = 8;

/// The rows of a large transaction beyond these are not counted.
const TOUCHES_PER_TRANSACTION: usize = 64;

const TREES_COUNTED_MAX: usize = 4096;

/// Of one instance's clients, on one tree, in one interval.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Demand {
    pub reads: u64,
    pub writes: u64,
    /// Transactions that were to write a leaf that was not here, or was shared with other instances.
    pub misses: u64,
    /// Of the misses that were slow. One leaf with a long queue matters however rare its writes are.
    pub waited_ms: u64,
}

impl Demand {
    /// Whether fetching the leaves costs more than forwarding all the tree's transactions would.
    pub fn is_costly(self) -> bool {
        (self.misses + self.waited_ms) * TOUCHES_PER_MISS_MAX >= self.reads + self.writes
    }

    fn is_urgent(self) -> bool {
        self.misses >= URGENT_MISSES && self.is_costly()
    }
}

#[derive(Default)]
pub(super) struct Traffic(Mutex<Intervals>);

#[derive(Default)]
struct Intervals {
    present: HashMap<TreeId, Demand>,
    /// The trees that were urgent in the interval before. In order.
    urgent: Vec<TreeId>,
}

impl Traffic {
    /// Counts a transaction that has just arrived. It misses leaves of the trees `missed`.
    pub fn count<'a>(&self, wants: impl Iterator<Item = Want<'a>>, missed: &[TreeId]) {
        let present = &mut self.0.lock().present;
        if present.len() >= TREES_COUNTED_MAX {
            return;
        }
        for want in wants.take(TOUCHES_PER_TRANSACTION) {
            let demand = present.entry(want.tree).or_default();
            match want.mode {
                Mode::Exclusive => demand.writes += 1,
                Mode::Shared => demand.reads += 1,
            }
        }
        for &tree in missed {
            present.entry(tree).and_modify(|demand| demand.misses += 1);
        }
    }

    pub fn count_wait(&self, missed: &[TreeId], waited: Duration) {
        let present = &mut self.0.lock().present;
        for &tree in missed {
            present.entry(tree).or_default().waited_ms += waited.as_millis() as u64;
        }
    }

    pub fn is_urgent(&self, tree: TreeId) -> bool {
        let Intervals { present, urgent } = &*self.0.lock();
        urgent.binary_search(&tree).is_ok() || present.get(&tree).is_some_and(|it| it.is_urgent())
    }

    pub fn close_interval(&self) -> Vec<(TreeId, Demand)> {
        let Intervals { present, urgent } = &mut *self.0.lock();
        let all = Vec::from_iter(present.drain());
        *urgent = all.iter().filter(|(_, it)| it.is_urgent()).map(|&(tree, _)| tree).collect();
        urgent.sort_unstable();
        all
    }
}

#[cfg(test)]
mod tests {
    use conclave_tree::Side;

    use super::*;

    const TREE: TreeId = TreeId::ROOT;

    fn write(traffic: &Traffic, times: usize, missed: &[TreeId]) {
        let want = Want::new(TREE, b"key", Side::At, Mode::Exclusive);
        (0..times).for_each(|_| traffic.count([want].into_iter(), missed));
    }

    #[test]
    fn a_few_misses_are_urgent_until_the_hub_has_had_time_to_judge() {
        let traffic = Traffic::default();
        write(&traffic, 7, &[TREE]);
        assert!(!traffic.is_urgent(TREE));
        write(&traffic, 1, &[TREE]);
        let by_interval = [(); 3].map(|()| (traffic.is_urgent(TREE), traffic.close_interval()).0);
        assert_eq!(by_interval, [true, true, false]);
    }

    #[test]
    fn rare_misses_are_urgent_only_if_they_are_slow() {
        let traffic = Traffic::default();
        write(&traffic, 1000, &[]);
        write(&traffic, 10, &[TREE]);
        assert!(!traffic.is_urgent(TREE));
        (0..10).for_each(|_| traffic.count_wait(&[TREE], Duration::from_millis(20)));
        assert!(traffic.is_urgent(TREE));
    }
}
