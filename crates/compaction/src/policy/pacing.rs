//! How fast merges go: fast enough to keep up with what arrives, and no faster, as payments share the disks.
//!
//! A tree's columns fall due together. So its merges share one budget, which does not depend on how many they are.
//!
//! While runs grow fast, the disks' bandwidth is what limits payments, and merges are *thrifty*: they fall due about half as
//! often, and give way to congestion. Every member sees the same growth, so all change over at about the same time.

use std::collections::BTreeMap;

use conclave_transaction::TreeId;

use super::average::Average;
use super::congestion::Congestion;
use super::{Load, MergeLoad};
use crate::Settings;

/// The merges of a tree's flushed runs take turns, and write each byte two or three times.
const FLUSH_PACE_PER_GROWTH: f64 = 5.0;
/// All its other merges together go at so many times its growth for each layer that its size needs.
const PACE_PER_GROWTH_AND_LAYER: f64 = 1.25;
/// A merge of up to this size ends within `Settings::debt_horizon`, unless it shares the disks with a busy cluster.
const BYTES_WITHIN_HORIZON: u64 = 1 << 30;
/// A cluster is wholly busy when its runs grow by this part of `Settings::least_pace`.
const BUSY_GROWTH: f64 = 0.25;

/// A tree needs so many layers for its flushes, and one more each time that it is larger by this factor.
const LEAST_DEPTH: f64 = 4.0;
const SIZE_PER_LAYER: f64 = 4.0;
/// Under thrift, merges go at this part of their pace, and a tree needs so many layers more.
const THRIFTY_SHARE: f64 = 0.75;
const THRIFTY_DEPTH: f64 = 1.0;
/// Each layer beyond those raises the pace by this factor.
const HASTE_PER_LAYER: f64 = 1.2;

#[derive(Default)]
pub(super) struct Arrivals {
    /// The size of each tree's runs, and how fast they have grown within about `Settings::debt_horizon`.
    trees: BTreeMap<TreeId, (u64, Average)>,
    pub is_thrifty: bool,
    congestion: Congestion,
}

/// What one tree asks of its merges.
#[derive(Clone, Copy)]
struct Pressure {
    /// Bytes a second, of this tree and of all.
    growth: f64,
    all_growth: f64,
    run_bytes: u64,
    depth: usize,
    /// About how many are under way on all members.
    merges: usize,
    /// What this member is to merge within `Settings::debt_horizon`, whatever arrives.
    owed_bytes: u64,
    /// And the disks have room. What is owed can be most of a ledger, and is then paid off slowly.
    are_clients_waiting: bool,
    is_thrifty: bool,
}

impl Arrivals {
    /// Bytes a second for each of the merges. To be called once for each tick.
    pub fn merge_rates(&mut self, load: &Load, settings: &Settings) -> Vec<u64> {
        self.note(load.trees.iter().map(|(&tree, it)| (tree, it.run_bytes)), settings);
        let all_growth = self.trees.values().map(|(_, growth)| growth.per_second).sum();
        let thrifty_growth = settings.thrifty_growth >> u8::from(self.is_thrifty);
        // On tight disks, space is dearer than either.
        self.is_thrifty = all_growth >= thrifty_growth as f64 && !load.space.is_tight;
        let share = self.congestion.share(load.write_time, settings.tick);
        let share = if self.is_thrifty { share } else { 1.0 };
        let rate = |merge: &MergeLoad| {
            let tree = load.trees[&merge.tree];
            // What must be merged for the sake of space.
            let owed_bytes = match load.space.is_tight {
                _ if tree.spared_depth.is_some() => 0,
                true => tree.run_bytes,
                false => merge.expiry_debt_bytes,
            };
            let pressure = Pressure {
                growth: self.trees[&merge.tree].1.per_second,
                all_growth,
                run_bytes: tree.run_bytes,
                depth: tree.depth.saturating_sub(tree.spared_depth.unwrap_or(0)),
                merges: merge
                    .due_merges
                    .clamp(1, load.merging_members * settings.compactions_max.max(1)),
                owed_bytes: owed_bytes / load.merging_members as u64,
                are_clients_waiting: load.are_clients_waiting && !load.space.is_tight,
                is_thrifty: self.is_thrifty,
            };
            (pressure.pace((merge.bytes, merge.takes_flushed_runs), settings) as f64 * share) as u64
        };
        load.merges.iter().map(rate).collect()
    }

    fn note(&mut self, sizes: impl Iterator<Item = (TreeId, u64)>, settings: &Settings) {
        let update = |(tree, size): (TreeId, u64)| {
            let (before, mut growth) =
                self.trees.get(&tree).copied().unwrap_or((size, Average::default()));
            growth.follow(size.saturating_sub(before) as f64, settings.tick, settings.debt_horizon);
            (tree, (size, growth))
        };
        self.trees = sizes.map(update).collect();
    }
}

impl Pressure {
    /// Bytes a second for one merge of so many bytes.
    fn pace(self, (bytes, takes_flushed_runs): (u64, bool), settings: &Settings) -> u64 {
        let within_horizon = |bytes: u64| bytes as f64 / settings.debt_horizon.as_secs_f64();
        let deltas = (self.run_bytes as f64 / settings.delta_bytes as f64).max(1.0);
        let needed_depth = LEAST_DEPTH + deltas.log(SIZE_PER_LAYER);
        let (per_growth, merges) = match takes_flushed_runs {
            true => (FLUSH_PACE_PER_GROWTH, 1.0),
            false => (PACE_PER_GROWTH_AND_LAYER * needed_depth, self.merges as f64),
        };
        let (per_growth, needed_depth) = match self.is_thrifty {
            true => (per_growth * THRIFTY_SHARE, needed_depth + THRIFTY_DEPTH),
            false => (per_growth, needed_depth),
        };
        let least_pace = settings.least_pace as f64;
        let business = (self.all_growth / (least_pace * BUSY_GROWTH)).min(1.0);
        let least = within_horizon(bytes.min(BYTES_WITHIN_HORIZON)).max(least_pace)
            / (1.0 + (merges - 1.0) * business);
        let owed = match self.are_clients_waiting {
            true => self.owed_bytes.min(BYTES_WITHIN_HORIZON),
            false => self.owed_bytes,
        };
        let pace = (self.growth * per_growth / merges).max(least + within_horizon(owed));
        (pace * HASTE_PER_LAYER.powf((self.depth as f64 - needed_depth).max(0.0))) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::TreeLoad;

    const BUSY: Pressure = Pressure {
        growth: 10e6,
        all_growth: 17e6,
        run_bytes: 8 << 30,
        depth: 7,
        merges: 1,
        owed_bytes: 0,
        are_clients_waiting: false,
        is_thrifty: false,
    };

    /// Of all the tree's merges together, in MB/s.
    fn budget(pressure: Pressure) -> u64 {
        let pace = pressure.pace((512 << 20, false), &Settings::default());
        (pace * pressure.merges as u64 + 1000) / 1_000_000
    }

    #[test]
    fn expired_rows_are_merged_flat_out_only_while_no_client_waits() {
        let owing = |are_clients_waiting| {
            budget(Pressure { owed_bytes: 40_000_000_000, are_clients_waiting, ..BUSY })
        };
        assert_eq!([false, true].map(owing), [2026, 87]);
        // Growth hides what is granted while clients wait.
        let pressure =
            Pressure { growth: 0.0, owed_bytes: 40_000_000_000, are_clients_waiting: true, ..BUSY };
        assert_eq!(budget(pressure) - budget(Pressure { owed_bytes: 0, ..pressure }), 54);
    }

    #[test]
    fn a_small_merge_of_an_idle_tree_keeps_the_least_pace() {
        let idle = Pressure { growth: 0.0, all_growth: 0.0, depth: 5, merges: 2, ..BUSY };
        assert_eq!(idle.pace((0, false), &Settings::default()) / 1_000_000, 12);
    }

    #[test]
    fn a_wave_of_merges_takes_no_more_than_one_unless_the_cluster_is_quiet() {
        assert_eq!([1, 4, 12].map(|merges| budget(Pressure { merges, ..BUSY })), [87; 3]);
        assert_eq!(budget(Pressure { merges: 12, growth: 0.0, all_growth: 0.0, ..BUSY }), 322);
    }

    #[test]
    fn only_depth_that_the_size_does_not_need_hurries_merges() {
        let of = |(run_bytes, depth)| budget(Pressure { run_bytes, depth, ..BUSY });
        let small = [5, 7, 8, 9, 12].map(|depth| (8 << 30, depth));
        assert_eq!(small.map(of), [87, 87, 105, 126, 217]);
        assert_eq!([9, 12, 13].map(|depth| (8 << 40, depth)).map(of), [150, 150, 180]);
    }

    #[test]
    fn thrifty_merges_go_slower_and_are_hurried_a_layer_later() {
        let of = |depth| budget(Pressure { depth, is_thrifty: true, ..BUSY });
        assert_eq!([7, 8, 9, 12].map(of), [65, 65, 78, 136]);
    }

    #[test]
    fn thrift_begins_with_fast_growth_and_ends_with_half_of_that_or_with_tight_disks() {
        let (settings, mut arrivals) = (Settings::default(), Arrivals::default());
        let mut load = Load::idle(Default::default());
        let tree = TreeLoad { run_bytes: 0, depth: 5, spared_depth: None, debt_bytes: 0 };
        load.trees.insert(TreeId::ROOT, tree);
        let is_thrifty_after = |(megabytes_per_second, is_tight): (u64, bool)| {
            load.space.is_tight = is_tight;
            for _ in 0..2000 {
                load.trees
                    .values_mut()
                    .for_each(|it| it.run_bytes += megabytes_per_second * 100_000);
                arrivals.merge_rates(&load, &settings);
            }
            arrivals.is_thrifty
        };
        let spells = [(6, false), (9, false), (6, false), (3, false), (17, true), (17, false)];
        assert_eq!(spells.map(is_thrifty_after), [false, true, true, false, false, true]);
    }

    #[test]
    fn growth_is_averaged_and_owes_nothing_to_the_size() {
        let (settings, mut arrivals, mut size) =
            (Settings::default(), Arrivals::default(), 1 << 40);
        let growth_after = |bytes_per_tick| {
            for _ in 0..2000 {
                size += bytes_per_tick;
                arrivals.note([(TreeId::ROOT, size)].into_iter(), &settings);
            }
            (arrivals.trees[&TreeId::ROOT].1.per_second / 1e6).round()
        };
        assert_eq!([0, 1_000_000, 0].map(growth_after), [0.0, 10.0, 0.0]);
    }
}
