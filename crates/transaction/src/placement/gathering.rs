//! Whether the hub should run the quiet transactions too.
//!
//! Sending a transaction costs far less than fetching its leaves from other caches. So while all
//! that is in use fits in the hub's cache, it pays to *gather* everything there, and leave the other
//! instances to talk to the clients. Once it does not fit, the other caches and their paths to the
//! disks are needed, and the work is spread again: gradually, as every page must leave the one hub.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Below this many commits a second, moving pages costs nothing that matters.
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
const LINGER: Duration = Duration::from_secs(30);

/// How long spreading takes.
const SPREADING: Duration = Duration::from_secs(10);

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

/// The hub's decision.
#[derive(Default)]
pub(super) struct Gathering {
    /// The part of the quiet transactions that is sent to the hub.
    share: f64,
    unwanted_for: Duration,
}

impl Gathering {
    /// Returns the share for the next interval. `all` has the latest load of each member.
    pub fn decide(&mut self, own: Load, all: &[Load], interval: Duration) -> f64 {
        let sum = |part: fn(&Load) -> u64| all.iter().map(part).sum::<u64>() as f64;
        let commits = sum(|load| load.commits);
        let is_wanted = commits >= LEAST_COMMITS_PER_SECOND * interval.as_secs_f64()
            && sum(|load| load.readers) <= MOST_READERS_PER_COMMIT * commits;
        let reads_disks = sum(|load| load.pages_read) > MOST_PAGES_READ_PER_COMMIT * commits;
        let moves_pages = sum(|load| load.transfers) >= LEAST_TRANSFERS_PER_COMMIT * commits;
        let room = (1.0 - ROOM_FOR_GROWTH) * own.cache_capacity as f64;
        let would_fit = !reads_disks && sum(|load| load.pages_cached) <= room;
        let has_outgrown = reads_disks && own.pages_evicted > 0;

        self.unwanted_for = if is_wanted { Duration::ZERO } else { self.unwanted_for + interval };
        if is_wanted && moves_pages && would_fit {
            self.share = 1.0;
        } else if self.share < 1.0 || has_outgrown || self.unwanted_for > LINGER {
            self.share = (self.share - interval.div_duration_f64(SPREADING)).max(0.0);
        }
        self.share
    }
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
        Gathering::default().decide(load, &[load; 4], SECOND)
    }

    #[test]
    fn only_shared_writes_that_fit_are_gathered() {
        assert_eq!(first_decision(shared_writes()), 1.0);
        assert_eq!(first_decision(Load { commits: 10, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { transfers: 10, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { readers: 50_000, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { pages_cached: 300, ..shared_writes() }), 0.0);
        assert_eq!(first_decision(Load { pages_read: 500, ..shared_writes() }), 0.0);
    }

    #[test]
    fn work_that_outgrows_the_hub_is_spread_gradually_and_for_good() {
        let mut gathering = Gathering::default();
        let mut decide = |load| gathering.decide(load, &[load], SECOND);
        assert_eq!(decide(shared_writes()), 1.0);
        let full = Load { pages_cached: 1000, pages_evicted: 50, ..shared_writes() };
        assert_eq!(decide(full), 1.0, "old pages that nobody misses may go");
        assert_eq!(decide(Load { pages_read: 500, ..full }), 0.9);
        assert_eq!((0..20).map(|_| decide(full)).last(), Some(0.0));
    }
}
