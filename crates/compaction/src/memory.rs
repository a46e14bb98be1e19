//! Sharing the cache between pages and runs.
//!
//! The hub and its standby need their memory for pages. The other members hold next to none, but do
//! nearly all the look-ups in runs. So runs get whatever pages leave unused, and a member whose pages
//! are idle gives most of them up.

use std::time::Duration;

use conclave_types::BLOCK_SIZE;

use crate::Compactor;

/// The eighths of the cache that pages must leave to runs, if those can use them.
const EIGHTHS_WHILE_PAGES_ARE_WANTED: u64 = 1;
const EIGHTHS_WHILE_PAGES_ARE_IDLE: u64 = 6;

/// Pages are idle once they have come in at no more than this rate, for so long.
const IDLE_PAGES_PER_SECOND: f64 = 500.0;
const IDLE_AFTER: Duration = Duration::from_secs(3);

/// What pages may take between two looks.
const MARGIN_PARTS: u64 = 32;

impl Compactor {
    pub(crate) async fn keep_sharing_memory(self) {
        let (pages, store) = (self.database().forest().pages(), self.database().runs());
        let (mut arrivals, mut wanted_at) = (pages.arrivals(), self.runtime().now());
        loop {
            self.runtime().sleep(self.settings.tick).await;
            let arrived = pages.arrivals() - std::mem::replace(&mut arrivals, pages.arrivals());
            let rate = arrived as f64 / self.settings.tick.as_secs_f64();
            if rate > IDLE_PAGES_PER_SECOND || self.router.other_hub().is_none() {
                wanted_at = self.runtime().now();
            }
            let eighths = match self.runtime().now() - wanted_at >= IDLE_AFTER {
                true => EIGHTHS_WHILE_PAGES_ARE_IDLE,
                false => EIGHTHS_WHILE_PAGES_ARE_WANTED,
            };
            let cache = pages.statistics().cache_capacity * BLOCK_SIZE as u64;
            let of_runs =
                self.database().known_manifests().values().map(|it| it.levels.bytes()).sum();
            let spare = pages.spare_memory((cache / 8 * eighths).min(of_runs));
            store.set_memory(
                spare.saturating_sub(cache / MARGIN_PARTS).max(self.settings.least_memory),
            );
        }
    }
}
