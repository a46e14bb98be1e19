//! The rows of the last few timed transactions, from which the busiest are picked when asked for.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use conclave_pages::Mode;
use conclave_runtime::Instant;
use conclave_tree::TreeId;
use smallvec::SmallVec;

const TOUCHES_KEPT: usize = 8192;

/// So that one large transaction neither takes long here nor pushes out all the others.
const TOUCHES_PER_TRANSACTION: usize = 64;

const KEYS_NAMED: usize = 16;

/// A key that was drawn fewer times may merely have been lucky.
const LEAST_SAMPLES: u32 = 3;

/// What committed transactions have lately touched.
#[derive(Clone, Debug, Default)]
pub struct Busiest {
    pub trees: Vec<(TreeId, Rates)>,
    pub keys: Vec<(TreeId, Vec<u8>, Rates)>,
}

/// In rows a second. A row that was written does not also count as read, and each leaf of a scan
/// counts as one row. What is read on a snapshot is not counted.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Rates {
    pub reads: f64,
    pub writes: f64,
}

#[derive(Clone, Default)]
pub(super) struct Touches(VecDeque<Touch>);

#[derive(Clone)]
struct Touch {
    at: Instant,
    weight: u32,
    tree: TreeId,
    key: SmallVec<[u8; 32]>,
    mode: Mode,
}

#[derive(Default)]
struct Tally {
    samples: u32,
    reads: u64,
    writes: u64,
}

impl Tally {
    fn count(&mut self, touch: &Touch) {
        self.samples += 1;
        match touch.mode {
            Mode::Shared => self.reads += u64::from(touch.weight),
            Mode::Exclusive => self.writes += u64::from(touch.weight),
        }
    }

    fn rates(&self, seconds: f64) -> Rates {
        Rates { reads: self.reads as f64 / seconds, writes: self.writes as f64 / seconds }
    }
}

impl Touches {
    pub fn note<'a>(
        &mut self,
        at: Instant,
        weight: u32,
        rows: impl Iterator<Item = (TreeId, &'a [u8], Mode)>,
    ) {
        for (tree, key, mode) in rows.take(TOUCHES_PER_TRANSACTION) {
            if self.0.len() == TOUCHES_KEPT {
                self.0.pop_front();
            }
            self.0.push_back(Touch { at, weight, tree, key: key.into(), mode });
        }
    }

    pub fn busiest(&self, now: Instant, window: Duration) -> Busiest {
        let oldest = self.0.front().filter(|_| self.0.len() == TOUCHES_KEPT);
        let window = oldest.map_or(window, |oldest| window.min(now - oldest.at));
        let seconds = window.as_secs_f64().max(1e-3);
        let (mut trees, mut keys) = (BTreeMap::<_, Tally>::new(), BTreeMap::<_, Tally>::new());
        for touch in self.0.iter().filter(|touch| now - touch.at <= window) {
            trees.entry(touch.tree).or_default().count(touch);
            keys.entry((touch.tree, &touch.key)).or_default().count(touch);
        }
        let mut keys: Vec<_> = keys.iter().filter(|(_, it)| it.samples >= LEAST_SAMPLES).collect();
        keys.sort_by_key(|(_, tally)| Reverse(tally.reads + tally.writes));
        let keys = keys.into_iter().take(KEYS_NAMED);
        Busiest {
            trees: trees.iter().map(|(&tree, tally)| (tree, tally.rates(seconds))).collect(),
            keys: keys.map(|(&(tree, key), it)| (tree, key.to_vec(), it.rates(seconds))).collect(),
        }
    }
}
