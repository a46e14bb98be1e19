//! The sizes and times of this layer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Off only in tests: there is then no hub, and every transaction fetches its pages.
    pub forwarding: bool,
    /// On only in tests: work without a hot leaf stays at its origin, so that pages move.
    pub always_spread: bool,
    /// On only in tests: ranges that have been found keep their homes, however badly they fare there.
    pub always_divide: bool,
    pub standby: WarmSparePolicy,
    /// The most commits a second at which the hub names a second warm spare.
    pub second_warm_spare_rate_max: Option<u32>,
    /// How often traffic is reported to the hub, and the hot trees announced.
    pub placement_interval: Duration,
    /// How long a transaction waits for its leaves before it asks again where it should run. Until
    /// then it may be taking them from the hub.
    pub first_recheck: Duration,
    /// How long a proposal waits in a queue that moves before its origin is told so.
    pub queued_report_interval: Duration,
    /// A tree, or a leaf, that is written less often than this is cold.
    pub hot_writes_per_second: u32,
    /// The transactions a second from which a home passes groups of trees, or ranges of them, on. Without it the hub keeps all.
    pub split_rate: Option<u32>,
    /// The fewest sampled transactions from which a range of keys is drawn. About two lie beyond its borders.
    pub part_samples: usize,
    /// From so many long pipelines for each of the hub's threads, they tie nothing together. With one call
    /// of each in flight, several homes then settle more than one could in chains.
    pub spread_pipelines: u32,
    /// The transactions a second from which one of few homes sends its clients to other instances, which leaves it
    /// more time for their payments. It is off because the protocol can only do that by an error: turn it on if
    /// all clients fail over. See journal/decisions/493.
    pub shed_rate: Option<u32>,
}

/// When a home has a warm spare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WarmSparePolicy {
    Never,
    /// While it runs a heavy load from its cache.
    UnderLoad,
    Always,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            forwarding: true,
            always_spread: false,
            always_divide: false,
            standby: WarmSparePolicy::UnderLoad,
            second_warm_spare_rate_max: None,
            placement_interval: Duration::from_millis(250),
            first_recheck: Duration::from_millis(2),
            queued_report_interval: Duration::from_secs(2),
            hot_writes_per_second: 25,
            split_rate: Some(2000),
            part_samples: 48,
            spread_pipelines: 256,
            shed_rate: None,
        }
    }
}
