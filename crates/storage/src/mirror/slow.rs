//! Disks that keep requests waiting far longer than most others do. Only the choice of where to write rests on this.
//!
//! Nothing more is written to a slow pair, so its waits soon say nothing. A disk therefore counts as slow until it has passed
//! a trial of long reads.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_disk::{Priority, TRANSFER_MAX};
use conclave_types::DiskId;
use futures::future::join_all;

use super::Disks;
use crate::Error;

/// A read of the trial may take this long, or else so many times as long as the same from a disk that is not slow.
const TRIAL_TIME: Duration = Duration::from_millis(250);
const TRIAL_FACTOR: u32 = 4;
/// The short ones spare a disk that is still slow the long ones.
const TRIAL_BYTES: [usize; 3] = [TRANSFER_MAX / 16, TRANSFER_MAX / 4, TRANSFER_MAX];
const TRIAL_PAUSE: Duration = Duration::from_secs(5);

impl Disks {
    pub fn slow_disks(&self) -> BTreeSet<DiskId> {
        self.slow.get()
    }

    pub fn note_slow(&self, disks: impl IntoIterator<Item = DiskId>) {
        for disk in disks {
            if !self.slow.read(|slow| slow.contains(&disk)) {
                tracing::warn!(%disk, "a disk is far slower than the others");
                self.slow.update(|slow| slow.insert(disk));
            }
        }
    }

    /// Whether each of these mirrors that takes writes is slow. If only one is, it can go offline (`laggards`).
    pub fn are_slow(&self, mirrors: impl IntoIterator<Item = DiskId>) -> bool {
        let Ok(routes) = self.routes() else { return false };
        let mut written = mirrors.into_iter().filter(|it| routes.client(*it).is_some()).peekable();
        written.peek().is_some() && self.slow.read(|slow| written.all(|it| slow.contains(&it)))
    }

    pub async fn some_are_slow(&self) {
        self.slow.wait_for(|slow| (!slow.is_empty()).then_some(())).await;
    }

    pub async fn try_slow_disks(&self) -> Result<(), Error> {
        loop {
            self.some_are_slow().await;
            self.runtime.sleep(TRIAL_PAUSE).await;
            let trial = |disk| async move {
                if self.passes_trial(disk).await {
                    tracing::info!(%disk, "a disk no longer counts as slow");
                    self.slow.update(|slow| slow.remove(&disk));
                }
            };
            join_all(self.slow_disks().into_iter().map(trial)).await;
        }
    }

    /// One that has gone offline is judged afresh when it returns.
    async fn passes_trial(&self, disk: DiskId) -> bool {
        let Ok(routes) = self.routes() else { return false };
        let Some(client) = routes.client(disk) else { return true };
        let slow = self.slow_disks();
        let others = routes.links.keys().filter(|it| !slow.contains(it));
        let other = others.filter_map(|it| routes.online(*it)).next();
        for length in TRIAL_BYTES {
            let time = async |client: &conclave_disk::DataClient| {
                let began = self.runtime.now();
                drop(client.read(0, length, Priority::Background).await);
                self.runtime.now() - began
            };
            let took = time(client).await.max(client.longest_wait());
            if took > TRIAL_TIME
                && let Some(other) = other
                && took > TRIAL_FACTOR * time(other).await
            {
                return false;
            }
        }
        true
    }
}
