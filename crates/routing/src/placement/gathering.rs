//! Whether the hub should run the cold transactions too.
//!
//! Sending a transaction costs far less than fetching its leaves from other caches. So while all
//! that is in use fits in the hub's cache, it pays to *gather* everything there, and leave the other
//! instances to talk to the clients. Once it does not fit, the other caches and their paths to the
//! disks are needed, and the work is spread again. Both changes are gradual.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_tree::TreeId;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::traffic::Writers;

/// Below this many commits or moves a second, moving pages costs nothing that matters.
const LEAST_COMMITS_PER_SECOND: f64 = 500.0;

/// Instances that mostly keep to their own rows do better apart.
const LEAST_TRANSFERS_PER_COMMIT: f64 = 0.25;

/// Readers do better apart too, each with its own copies.
const MOST_READERS_PER_COMMIT: f64 = 10.0;

/// More than this from disk means that what is in use is not all cached.
const MOST_PAGES_READ_PER_COMMIT: f64 = 0.1;

/// Part of the hub's cache is kept for growth.
const ROOM_FOR_GROWTH: f64 = 0.25;

/// For how long gathering outlasts the traffic that called for it, so that bursts find it ready.
pub(super) const LINGER: Duration = Duration::from_secs(30);

/// The pace of gathering and of spreading, unless that would take longer than `LONGEST_MOVE`.
const PAGES_MOVED_PER_SECOND: f64 = 30_000.0;
const LONGEST_MOVE: Duration = Duration::from_secs(10);

/// In one interval, on one instance.
const IDLE_TRANSACTIONS: u64 = 20;

/// Fewer pages than this are moved in a moment.
const PAGES_WORTH_FOLLOWING: u64 = 3_000;

/// What one instance did in one interval, or since it began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub commits: u64,
    /// Checks by transactions that were not committing writes.
    pub readers: u64,
    pub transfers: u64,
    pub pages_read: u64,
    pub pages_evicted: u64,
    /// At the end, like the capacity.
    pub pages_cached: u64,
    pub cache_capacity: u64,
    /// Whether it is sending work to the hub that would otherwise have been moving pages.
    pub is_crowded: bool,
}

impl Load {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            commits: self.commits - earlier.commits,
            readers: self.readers - earlier.readers,
            transfers: self.transfers - earlier.transfers,
            pages_read: self.pages_read - earlier.pages_read,
            pages_evicted: self.pages_evicted - earlier.pages_evicted,
            ..self
        }
    }
}

/// Which cold transactions go to the hub.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Gathered {
    /// This part of them,
    pub share: f64,
    /// if they touch one of these, which several instances write. Work on a tree that one instance
    /// has to itself stays there, and goes on whatever happens to the hub.
    pub trees: Vec<TreeId>,
}

/// The hub's decision.
#[derive(Default)]
pub(super) struct Gathering {
    share: f64,
    is_rising: bool,
    unwanted_for: Duration,
    /// Who has written each tree in this interval.
    writers: Writers,
    /// For how much longer each tree counts as written by several.
    shared_trees: BTreeMap<TreeId, Duration>,
}

impl Gathering {
    /// Goes on from where the last hub was.
    pub fn inherit(&mut self, Gathered { share, trees }: Gathered) {
        (self.share, self.is_rising) = (share, share > 0.0);
        self.shared_trees = trees.into_iter().map(|tree| (tree, LINGER)).collect();
    }

    pub fn note_writers(&mut self, writers: Writers) {
        for (tree, origins) in writers {
            *self.writers.entry(tree).or_default() |= origins;
        }
    }

    /// Ends an interval. `all` has the latest load of each member, the hub's `own` included.
    pub fn decide(&mut self, own: Load, all: &[Load], interval: Duration) -> Gathered {
        let writers = std::mem::take(&mut self.writers).into_iter();
        let shared = writers.filter(|(_, origins)| origins.count_ones() > 1);
        self.shared_trees.extend(shared.map(|(tree, _)| (tree, LINGER)));
        self.shared_trees.retain(|_, left| {
            *left = left.saturating_sub(interval);
            !left.is_zero()
        });
        self.move_share(own, all, interval);
        Gathered { share: self.share, trees: self.shared_trees.keys().copied().collect() }
    }

    fn move_share(&mut self, own: Load, all: &[Load], interval: Duration) {
        let sum = |part: fn(&Load) -> u64| all.iter().map(part).sum::<u64>() as f64;
        let (commits, cached) = (sum(|load| load.commits), sum(|load| load.pages_cached));
        // Instances that fight over the same pages may hardly commit at all.
        let transfers = sum(|load| load.transfers);
        let is_wanted = commits.max(transfers) >= LEAST_COMMITS_PER_SECOND * interval.as_secs_f64()
            && sum(|load| load.readers) <= MOST_READERS_PER_COMMIT * commits;
        let reads_disks = sum(|load| load.pages_read) > MOST_PAGES_READ_PER_COMMIT * commits;
        let commits_elsewhere = (commits - own.commits as f64).max(1.0);
        let moves_pages = transfers >= LEAST_TRANSFERS_PER_COMMIT * commits_elsewhere
            || all.iter().any(|load| load.is_crowded);
        let would_fit = cached <= (1.0 - ROOM_FOR_GROWTH) * own.cache_capacity as f64;
        self.unwanted_for = if is_wanted { Duration::ZERO } else { self.unwanted_for + interval };

        if is_wanted && moves_pages && would_fit && !reads_disks {
            self.is_rising = true;
        } else if (reads_disks && own.pages_evicted > 0) || self.unwanted_for > LINGER {
            self.is_rising = false;
        }
        // Either way the pages go through the hub's one link, and must leave room for its redo.
        let pages = if self.is_rising { cached - own.pages_cached as f64 } else { cached };
        let step = PAGES_MOVED_PER_SECOND * interval.as_secs_f64() / pages.max(1.0);
        let step = step.max(interval.div_duration_f64(LONGEST_MOVE));
        self.share = (self.share + if self.is_rising { step } else { -step }).clamp(0.0, 1.0);
    }
}

/// Whether the hub runs nearly all the work, and from its cache, as it does without gathering when
/// every transaction has a hot row. Nothing, if there is too little work to tell.
pub(super) fn has_all_work(own: Load, all: &[Load], interval: Duration) -> Option<bool> {
    let commits = all.iter().map(|load| load.commits).sum::<u64>() as f64;
    let is_cached = own.pages_read as f64 <= MOST_PAGES_READ_PER_COMMIT * commits;
    let is_all_here = own.commits as f64 >= 0.9 * commits;
    let can_tell = commits >= LEAST_COMMITS_PER_SECOND * interval.as_secs_f64();
    can_tell.then_some(is_cached && is_all_here)
}

/// The member that had better be the hub, if all is idle and it is not: the one that has most of
/// the cached pages, as after a bulk load. The traffic that follows will find them in place.
pub(super) fn better_hub(hub: Member, loads: &BTreeMap<Member, Load>) -> Option<Member> {
    let cached: u64 = loads.values().map(|load| load.pages_cached).sum();
    let is_idle = loads.values().all(|load| load.commits + load.readers <= IDLE_TRANSACTIONS);
    let (&fullest, load) = loads.iter().max_by_key(|(_, load)| load.pages_cached)?;
    let has_most = load.pages_cached > cached * 3 / 4 && cached > PAGES_WORTH_FOLLOWING;
    (is_idle && has_most && fullest != hub).then_some(fullest)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn shared_writes() -> Load {
        let (commits, transfers) = (1000, 3000);
        Load { commits, transfers, pages_cached: 100, cache_capacity: 1000, ..Load::default() }
    }

    fn first_decision(load: Load) -> f64 {
        Gathering::default().decide(load, &[load; 4], SECOND).share
    }

    #[test]
    fn only_shared_writes_that_fit_are_gathered() {
        assert_eq!(first_decision(shared_writes()), 1.0);
        assert_eq!(first_decision(Load { commits: 10, ..shared_writes() }), 1.0);
        assert_eq!(first_decision(Load { commits: 10, transfers: 30, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { transfers: 0, is_crowded: true, ..shared_writes() }), 1.0);
        assert_eq!(first_decision(Load { transfers: 10, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { readers: 50_000, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { pages_cached: 300, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { pages_read: 500, ..shared_writes() }), 0.0);
    }

    #[test]
    fn work_that_outgrows_the_hub_is_spread_gradually_and_for_good() {
        let mut gathering = Gathering::default();
        let mut decide = |load| gathering.decide(load, &[load], SECOND).share;
        assert_eq!(decide(shared_writes()), 1.0);
        let full = Load { pages_cached: 1 << 20, pages_evicted: 50, ..shared_writes() };
        assert_eq!(decide(full), 1.0, "old pages that nobody misses may go");
        assert_eq!(decide(Load { pages_read: 500, ..full }), 0.9);
        assert_eq!((0..20).map(|_| decide(full)).last(), Some(0.0));
    }
}
