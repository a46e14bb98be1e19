//! Sampling which leaves the transactions on this instance touch.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use conclave_pages::{Mode, PageId};
use conclave_transaction::KeyRange;
use conclave_tree::{Latched, TreeId, Want};
use conclave_types::{HashMap, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How many transactions to sample in an interval, however many there are.
const SAMPLES_PER_INTERVAL: u64 = 3000;

/// The leaves of a large transaction beyond these are not counted.
const WANTS_PER_SAMPLE: usize = 64;

const LEAVES_TALLIED_MAX: usize = 1 << 16;
const LEAVES_REPORTED_MAX: usize = 2048;

/// What one instance saw of one leaf in one interval.
#[derive(Serialize, Deserialize)]
pub(super) struct LeafTraffic {
    pub page: PageId,
    pub tree: TreeId,
    pub range: KeyRange,
    /// Estimated from the samples.
    pub touches: u64,
    /// A bit for each instance whose clients touched it.
    pub origins: u64,
    pub written: bool,
}

/// For each tree that was written, a bit for each instance whose clients wrote it.
pub(super) type Writers = BTreeMap<TreeId, u64>;

#[derive(Default)]
pub(super) struct Sampler {
    /// One transaction in this many, plus one, is sampled.
    skipped: AtomicU64,
    interval: Mutex<Interval>,
}

#[derive(Default)]
struct Interval {
    samples: u64,
    tallies: HashMap<PageId, Tally>,
    writers: Writers,
}

#[derive(Default)]
struct Tally {
    samples: u64,
    /// The sample that last counted, since a transaction reads and then writes the same leaf.
    last_sample: u64,
    origins: u64,
    written: bool,
    /// Noted from the second sample on. Most leaves never get one.
    place: Option<Box<(TreeId, KeyRange)>>,
}

impl Sampler {
    pub fn sample(&self, lot: u64, origin: NodeId, wants: &[Want], latched: &Latched) {
        // Lots come in runs and jumps; the golden ratio spreads them evenly.
        let scattered = lot.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        if !scattered.is_multiple_of(self.skipped.load(Ordering::Relaxed) + 1) {
            return;
        }
        // The caller holds latches, and one sample more or less changes nothing.
        let Some(mut interval) = self.interval.try_lock() else { return };
        interval.samples += 1;
        if interval.tallies.len() >= LEAVES_TALLIED_MAX {
            return;
        }
        let sample = interval.samples;
        for (index, want) in wants.iter().enumerate().rev().take(WANTS_PER_SAMPLE) {
            let (leaf, origin) = (latched.leaf(index), 1 << (origin.0 % 64));
            if want.mode == Mode::Exclusive {
                *interval.writers.entry(want.tree).or_default() |= origin;
            }
            let tally = interval.tallies.entry(leaf.page()).or_default();
            tally.written |= want.mode == Mode::Exclusive;
            if std::mem::replace(&mut tally.last_sample, sample) != sample {
                tally.samples += 1;
                tally.origins |= origin;
                if tally.samples > 1 && tally.samples.is_power_of_two() {
                    tally.place = Some(Box::new((want.tree, KeyRange::of_leaf(&leaf))));
                }
            }
        }
    }

    /// Ends the interval, and returns the leaves that came up more often than chance would have it.
    pub fn take_report(&self) -> (Vec<LeafTraffic>, Writers) {
        let Interval { samples, tallies, writers } = std::mem::take(&mut *self.interval.lock());
        let weight = self.skipped.load(Ordering::Relaxed) + 1;
        self.skipped.store(samples * weight / SAMPLES_PER_INTERVAL, Ordering::Relaxed);
        let least_samples = if weight > 2 { 3 } else { 2 };
        let often = tallies.into_iter().filter(|(_, tally)| tally.samples >= least_samples);
        let mut leaves: Vec<_> = often
            .filter_map(|(page, Tally { samples, origins, written, place, .. })| {
                let (tree, range) = *place?;
                Some(LeafTraffic { page, tree, range, touches: samples * weight, origins, written })
            })
            .collect();
        leaves.sort_unstable_by_key(|leaf| (std::cmp::Reverse(leaf.touches), leaf.page));
        leaves.truncate(LEAVES_REPORTED_MAX);
        (leaves, writers)
    }
}
