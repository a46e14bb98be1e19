//! The sizes and times of this layer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Whether transactions on hot rows are sent to the hub, rather than their pages fetched.
    pub forwarding: bool,
    /// Whether the others are sent there too, while the hub has room for all their pages.
    pub gathering: bool,
    /// The hub has a standby while it has at least this share of the work, if any is given.
    pub standby_from_share: Option<f64>,
    /// How often traffic is reported to the hub, and the hot ranges announced.
    pub placement_interval: Duration,
    /// A leaf that several instances touch this often, and that is written, is hot.
    pub hot_touches_per_second: u32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            forwarding: true,
            gathering: true,
            standby_from_share: Some(1.0),
            placement_interval: Duration::from_millis(250),
            hot_touches_per_second: 25,
        }
    }
}
