//! Letting in no more work than the background can carry.
//!
//! Each of three debts ends in a standstill or a collapse if it runs up: a full log, an overflowing cache, and runs so deep
//! that flushes stop. Each says what part of the present rate it can bear, and the least holds, down to
//! `Settings::least_admitted`, or to less if the flushes cannot carry that. The rest waits in the hub's queue, where it holds nothing.

mod checkpoints;
mod flushes;
mod merges;

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::TreeId;

use super::average::Average;
use super::{Load, Throttle, ThrottleLimit, Work};
use crate::Settings;
use checkpoints::CheckpointDebt;
use flushes::FlushDebt;
use merges::MergeDebt;

/// Rates are averaged over about this time.
const MEMORY: Duration = Duration::from_secs(1);
/// A limit of over so many times the present rate is none.
const SLACK: f64 = 1.5;
/// So much of `Settings::least_admitted` is let in, however slow the flushes are.
const LOWEST_FLOOR: f64 = 0.05;

/// What the rest of the policy knows of the trees.
pub(super) struct Debts<'a> {
    /// What the cache has left, if that is little.
    pub spare_bytes: Option<f64>,
    /// Bytes a second, of all trees and by commits of any size.
    pub growth: f64,
    /// If a tree grows, by how many bytes it has since its last flush began.
    pub gain_of: &'a dyn Fn(TreeId) -> Option<u64>,
}

/// A part of the present rate, and what sets it.
type Share = (f64, ThrottleLimit);

#[derive(Clone, Copy)]
struct Tick {
    now: Instant,
    elapsed: Duration,
}

#[derive(Default)]
pub(super) struct WriteThrottle {
    done: Work,
    calls: Average,
    commits: Average,
    added_bytes: Average,
    reviewed_at: Instant,
    checkpoints: CheckpointDebt,
    flushes: FlushDebt,
    merges: MergeDebt,
}

impl WriteThrottle {
    /// To be called once for each tick.
    pub fn review(&mut self, load: &Load, debts: &Debts, settings: &Settings) -> Option<Throttle> {
        let (done, now) = (load.done, load.now);
        let before = std::mem::replace(&mut self.done, done);
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).max(settings.tick);
        let (tick, commits) = (Tick { now, elapsed }, done.commits - before.commits);
        self.calls.follow((done.calls - before.calls).max(commits), elapsed, MEMORY);
        self.commits.follow(commits, elapsed, MEMORY);
        self.added_bytes.follow(done.added_bytes - before.added_bytes, elapsed, MEMORY);
        let (calls, added) = (self.calls.per_second, self.added_bytes.per_second);

        // Large commits wait for the flushes by themselves, and slowing the others would not make up for them.
        let are_calls_to_blame = added * 2.0 >= debts.growth;
        let deep = self.merges.deep_trees(tick, load, debts.gain_of, settings);
        let excess = deep.excess_layers * f64::from(are_calls_to_blame);
        let for_merges = self.merges.share(tick, excess, calls);
        let waits_for_merges = deep.stop_flushes && are_calls_to_blame;
        let spare_bytes = debts.spare_bytes.filter(|_| load.is_flushing || waits_for_merges);
        let flushed = (done.flushed_bytes - before.flushed_bytes, waits_for_merges);
        let for_flushes = self.flushes.share(tick, spare_bytes, added, flushed);
        let for_checkpoints = self.checkpoints.share(tick, &load.log);

        let floor = settings.least_admitted / self.commits.per_second;
        let floor = floor.min(self.flushes.highest_floor(added)).max(floor * LOWEST_FLOOR);
        let least = (floor, ThrottleLimit::MinimumRate);
        let binding = |share: Option<Share>| {
            share.map(|it| if it.0 >= least.0 { it } else { least }).filter(|it| it.0 < SLACK)
        };
        let shares = [for_flushes, for_checkpoints, for_merges].into_iter().filter_map(binding);
        let (share, limit) = shares.min_by(|one, other| one.0.total_cmp(&other.0))?;
        let hurries_flushes = binding(for_flushes).is_some();
        Some(Throttle { calls_per_second: calls * share, limit, hurries_flushes })
    }
}
