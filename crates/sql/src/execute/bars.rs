//! Has a report begin outside the moments in which a large commit keeps readers out of a table.
//!
//! A snapshot from such a moment can never read that table, so its transaction would have to begin again on a
//! later one, when its client may have seen answers. Most of these holds are short, and are waited out. One that
//! has proved long delays no further report.

use std::time::Duration;

use conclave_runtime::Instant;
use parking_lot::Mutex;

use super::Work;
use crate::Engine;
use crate::catalog::{Catalog, Exclusion};
use crate::stop::Flow;

const PATIENCE: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The tokens of the holds that were there when a report last tired of waiting.
#[derive(Default)]
pub(crate) struct LastingBars(Mutex<Vec<u64>>);

fn bars(catalog: &Catalog) -> impl Iterator<Item = u64> {
    catalog.holds().filter(|hold| hold.excludes == Exclusion::Readers).map(|hold| hold.token)
}

impl Work {
    /// Whether the catalog that has just been read has a hold that is worth waiting for.
    pub(super) fn begins_barred(&self, engine: &Engine) -> bool {
        let is_report =
            self.is_interactive && self.transaction.is_on_snapshot() && !self.is_draft();
        is_report && bars(&self.catalog).any(|it| !engine.lasting_bars().0.lock().contains(&it))
    }

    /// Returns whether the holds of the run's catalog have ended in time.
    pub(super) async fn outwait_bars(&mut self, engine: &Engine, since: Instant) -> Flow<bool> {
        let (runtime, lasting) = (engine.runtime(), &engine.lasting_bars().0);
        let awaited = Vec::from_iter(bars(&self.catalog).filter(|it| !lasting.lock().contains(it)));
        while runtime.now() < since + PATIENCE {
            runtime.sleep(POLL_INTERVAL).await;
            let catalog = engine.catalogs().poll(engine).await?;
            if !bars(&catalog).any(|it| awaited.contains(&it)) {
                return Ok(true);
            }
        }
        *lasting.lock() = bars(&self.catalog).collect();
        Ok(false)
    }
}
