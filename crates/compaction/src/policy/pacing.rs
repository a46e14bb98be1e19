//! How fast merges go: fast enough to keep up with what arrives, and no faster, as payments share the disks.

use std::collections::BTreeMap;

use conclave_transaction::TreeId;

use super::average::Average;
use super::{Load, MergeLoad};
use crate::Settings;

/// The merges of a tree's flushed runs take turns, and write each byte two or three times.
const FLUSH_PACE_PER_GROWTH: u64 = 5;
/// All its other merges together go at so many times its growth for each of its layers. Under one is what they need.
const PACE_PER_GROWTH_AND_LAYER: f64 = 1.25;
/// A merge of up to this size ends within `Settings::debt_horizon`.
const BYTES_WITHIN_HORIZON: u64 = 1 << 30;
/// Each layer beyond so many doubles the pace.
const DEPTH_OF_HASTE: usize = 9;

/// The size of each tree's runs, and how fast they have grown within about `Settings::debt_horizon`.
#[derive(Default)]
pub(super) struct Arrivals(BTreeMap<TreeId, (u64, Average)>);

/// What one tree asks of its merges.
#[derive(Clone, Copy)]
struct Pressure {
    /// Bytes a second.
    growth: u64,
    depth: usize,
    /// About how many are under way on all members.
    merges: usize,
    /// What this member is to merge within `Settings::debt_horizon`, whatever arrives.
    owed_bytes: u64,
    /// And the disks have room. What is owed can be most of a ledger, and is then paid off slowly.
    are_clients_waiting: bool,
}

impl Arrivals {
    /// Bytes a second for each of the merges. To be called once for each tick.
    pub fn merge_rates(&mut self, load: &Load, settings: &Settings) -> Vec<u64> {
        self.note(load.trees.iter().map(|(&tree, it)| (tree, it.run_bytes)), settings);
        let rate = |merge: &MergeLoad| {
            let tree = load.trees[&merge.tree];
            // What must be merged for the sake of space.
            let owed_bytes = match load.space.is_tight {
                _ if tree.spared_depth.is_some() => 0,
                true => tree.run_bytes,
                false => merge.expiry_debt_bytes,
            };
            let pressure = Pressure {
                growth: self.per_second(merge.tree),
                depth: tree.depth.saturating_sub(tree.spared_depth.unwrap_or(0)),
                merges: merge.due_merges.clamp(1, load.merging_members),
                owed_bytes: owed_bytes / load.merging_members as u64,
                are_clients_waiting: load.are_clients_waiting && !load.space.is_tight,
            };
            pressure.pace((merge.bytes, merge.takes_flushed_runs), settings)
        };
        load.merges.iter().map(rate).collect()
    }

    fn note(&mut self, sizes: impl Iterator<Item = (TreeId, u64)>, settings: &Settings) {
        let update = |(tree, size): (TreeId, u64)| {
            let (before, mut growth) =
                self.0.get(&tree).copied().unwrap_or((size, Average::default()));
            growth.follow(size.saturating_sub(before) as f64, settings.tick, settings.debt_horizon);
            (tree, (size, growth))
        };
        self.0 = sizes.map(update).collect();
    }

    fn per_second(&self, tree: TreeId) -> u64 {
        self.0[&tree].1.per_second as u64
    }
}

impl Pressure {
    /// Bytes a second for one merge of so many bytes.
    fn pace(self, (bytes, takes_flushed_runs): (u64, bool), settings: &Settings) -> u64 {
        let keeping_up = match takes_flushed_runs {
            true => self.growth * FLUSH_PACE_PER_GROWTH,
            false => {
                let share = self.growth * self.depth as u64 / self.merges as u64;
                (share as f64 * PACE_PER_GROWTH_AND_LAYER) as u64
            }
        };
        let owed = match self.are_clients_waiting {
            true => (self.owed_bytes + bytes).min(BYTES_WITHIN_HORIZON),
            false => self.owed_bytes + bytes.min(BYTES_WITHIN_HORIZON),
        };
        let pace = keeping_up.max(within_horizon(owed, settings)).max(settings.least_pace);
        pace.saturating_mul(2u64.saturating_pow(self.depth.saturating_sub(DEPTH_OF_HASTE) as u32))
    }
}

fn within_horizon(bytes: u64, settings: &Settings) -> u64 {
    (bytes as f64 / settings.debt_horizon.as_secs_f64()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_rows_are_merged_flat_out_only_while_no_client_waits() {
        let pace = |are_clients_waiting| {
            let (growth, owed_bytes) = (4_000_000, 40_000_000_000);
            let pressure =
                Pressure { growth, depth: 8, merges: 2, owed_bytes, are_clients_waiting };
            pressure.pace((0, false), &Settings::default()) / 1_000_000
        };
        assert_eq!([false, true].map(pace), [2000, 53]);
    }

    #[test]
    fn the_pace_follows_a_trees_growth_and_depth_and_not_its_size() {
        let (settings, mut arrivals, mut size) =
            (Settings::default(), Arrivals::default(), 1 << 40);
        let mut pace_after = |(bytes_per_tick, depth)| {
            for _ in 0..2000 {
                size += bytes_per_tick;
                arrivals.note([(TreeId::ROOT, size)].into_iter(), &settings);
            }
            let growth = arrivals.per_second(TreeId::ROOT);
            Pressure { growth, depth, merges: 2, owed_bytes: 0, are_clients_waiting: false }
                .pace((0, false), &settings)
                / 1_000_000
        };
        let cases = [(0, 5), (1_000_000, 5), (1_000_000, 10), (0, 5)];
        assert_eq!(cases.map(&mut pace_after), [12, 31, 124, 12]);
    }
}
