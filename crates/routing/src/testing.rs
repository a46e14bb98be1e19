//! For the tests of this layer and those above it.

use std::time::Duration;

use conclave_profile::Profiler;
use conclave_transaction::Database;

use crate::{Router, Settings};

impl Settings {
    /// Makes the rare paths common with little traffic.
    pub fn small() -> Self {
        Self {
            placement_interval: Duration::from_millis(100),
            first_recheck: Duration::from_millis(10),
            hot_writes_per_second: 10,
            ..Self::default()
        }
    }
}

impl Router {
    /// With [`Settings::small`].
    pub fn small(database: &Database) -> Self {
        Self::start(database, &Profiler::new(database.runtime()), Settings::small())
    }
}
