//! What this instance's clients ask of each tree, and how often its leaves are not here.
//!
//! Transactions are counted as they arrive, not as they commit. When thousands want the same leaf
//! from one moment to the next, hardly any commit, and that is when the count matters most.
//! Only a miss whose key was not predicted is counted after its attempt.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use conclave_transaction::{AccessSet, Footprint, Intent, SampledRow};
use conclave_tree::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::divider::Sequel;

/// A transaction costs less to forward than one leaf does to fetch, and touches several.
const TOUCHES_PER_MISS_MAX: u64 = 8;

/// So many misses in one interval are not left to wait for the hub's verdict.
const URGENT_MISSES: u64 = 8;

/// The rows of a large transaction beyond these are not counted.
const TOUCHES_PER_TRANSACTION: usize = 64;

/// Beyond so many in an interval, only one in [`SAMPLING`] of the transactions that miss nothing is counted.
const COUNTED_IN_FULL: u64 = 256;
const SAMPLING: u64 = 61;

const MIXTURES_MAX: usize = 256;
const SEQUELS_MAX: u64 = 32;
/// Connections share bits, of which there are 64 times as many.
const CONNECTION_WORDS: usize = 32;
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
#[repr(align(64))] // Every arrival writes here, and only reads what lies around it.
pub(super) struct Traffic {
    /// While this is false no tree is urgent, and nobody takes the lock to ask.
    may_be_urgent: AtomicBool,
    /// In this interval.
    arrivals: AtomicU64,
    intervals: Mutex<Intervals>,
    /// The chains of long pipelines in this interval, and a bit for each of their connections.
    chains: AtomicU64,
    connections: [AtomicU64; CONNECTION_WORDS],
}

#[derive(Default)]
struct Intervals {
    present: HashMap<TreeId, Demand>,
    /// The trees that were urgent in the interval before. In order.
    urgent: Vec<TreeId>,
    /// How many calls have waited in pipelines that mixed each of these sets of trees.
    pipelined: HashMap<Footprint, u64>,
    /// Of the interval's first chains.
    sequels: Vec<Sequel>,
}

impl Traffic {
    /// Counts a transaction that has just arrived. It misses leaves of the trees `missed`.
    pub fn count(&self, uses: impl Iterator<Item = (TreeId, Intent)>, missed: &[TreeId]) {
        let number = self.arrivals.fetch_add(1, Relaxed);
        let weight = if number < COUNTED_IN_FULL || !missed.is_empty() { 1 } else { SAMPLING };
        if weight > 1 && !number.is_multiple_of(SAMPLING) {
            return;
        }
        let present = &mut self.intervals.lock().present;
        if present.len() >= TREES_COUNTED_MAX {
            return;
        }
        for (tree, intent) in uses.take(TOUCHES_PER_TRANSACTION) {
            let demand = present.entry(tree).or_default();
            match intent {
                Intent::Write => demand.writes += weight,
                Intent::Read => demand.reads += weight,
            }
        }
        for &tree in missed {
            present.entry(tree).and_modify(|demand| self.add_miss(demand));
        }
    }

    /// Counts a miss that was not foreseen at its transaction's arrival.
    pub fn count_miss(&self, tree: TreeId) {
        let present = &mut self.intervals.lock().present;
        if present.len() < TREES_COUNTED_MAX {
            self.add_miss(present.entry(tree).or_default());
        }
    }

    fn add_miss(&self, demand: &mut Demand) {
        demand.misses += 1;
        self.heed(*demand);
    }

    fn heed(&self, demand: Demand) {
        if demand.is_urgent() {
            self.may_be_urgent.store(true, Relaxed);
        }
    }

    /// Each call is known by its first row.
    pub fn count_pipelined(&self, connection: u32, calls: &[AccessSet]) {
        let place = (connection.wrapping_mul(0x9E37_79B9) >> 16) as usize;
        let (word, bit) = (&self.connections[place / 64 % CONNECTION_WORDS], 1 << (place % 64));
        if word.load(Relaxed) & bit == 0 {
            word.fetch_or(bit, Relaxed);
        }
        let row = |call: &AccessSet| {
            call.first_row().map(|(tree, key)| SampledRow::new(tree, key, Intent::Read))
        };
        if self.chains.fetch_add(1, Relaxed) < SEQUELS_MAX
            && let [one, next, ..] = &calls[calls.len().saturating_sub(2) / 2..]
            && let Some(rows) = row(one).zip(row(next))
        {
            self.intervals.lock().sequels.push(Sequel(rows.into(), calls.len() as u64));
        }
        let trees = || calls.iter().filter_map(|it| Some((it.first_row()?.0, Intent::Read)));
        let first = trees().next();
        if trees().all(|it| Some(it) == first) {
            return;
        }
        let mut mixture = Vec::from_iter(trees());
        mixture.sort_unstable();
        mixture.dedup();
        mixture.truncate(TOUCHES_PER_TRANSACTION);
        let pipelined = &mut self.intervals.lock().pipelined;
        if pipelined.len() < MIXTURES_MAX || pipelined.contains_key(&mixture) {
            *pipelined.entry(mixture).or_default() += calls.len() as u64;
        }
    }

    pub fn take_pipelined(&self) -> Vec<(Footprint, u64)> {
        self.intervals.lock().pipelined.drain().collect()
    }

    /// Also returns about how many connections have had long pipelines.
    pub fn take_sequels(&self) -> (Vec<Sequel>, u32) {
        let mut sequels = std::mem::take(&mut self.intervals.lock().sequels);
        let chains = self.chains.swap(0, Relaxed).max(SEQUELS_MAX);
        sequels.iter_mut().for_each(|Sequel(_, calls)| *calls = *calls * chains / SEQUELS_MAX);
        let free: u32 =
            self.connections.iter().map(|word| word.swap(0, Relaxed).count_zeros()).sum();
        let bits = 64.0 * CONNECTION_WORDS as f64;
        (sequels, (bits * (bits / f64::from(free.max(1))).ln()) as u32)
    }

    pub fn count_wait(&self, missed: &[TreeId], waited: Duration) {
        let present = &mut self.intervals.lock().present;
        for &tree in missed {
            let demand = present.entry(tree).or_default();
            demand.waited_ms += waited.as_millis() as u64;
            self.heed(*demand);
        }
    }

    pub fn is_urgent(&self, tree: TreeId) -> bool {
        if !self.may_be_urgent.load(Relaxed) {
            return false;
        }
        let Intervals { present, urgent, .. } = &*self.intervals.lock();
        urgent.binary_search(&tree).is_ok() || present.get(&tree).is_some_and(|it| it.is_urgent())
    }

    pub fn close_interval(&self) -> Vec<(TreeId, Demand)> {
        self.arrivals.store(0, Relaxed);
        let Intervals { present, urgent, .. } = &mut *self.intervals.lock();
        let all = Vec::from_iter(present.drain());
        *urgent = all.iter().filter(|(_, it)| it.is_urgent()).map(|&(tree, _)| tree).collect();
        urgent.sort_unstable();
        self.may_be_urgent.store(!urgent.is_empty(), Relaxed);
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: TreeId = TreeId::ROOT;

    fn write(traffic: &Traffic, times: usize, missed: &[TreeId]) {
        (0..times).for_each(|_| traffic.count([(TREE, Intent::Write)].into_iter(), missed));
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
