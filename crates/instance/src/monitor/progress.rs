//! Whether clients are getting anywhere. Every process may be up while nothing commits: because of a
//! lock that somebody keeps, a lost pair of disks, or a full one.

use std::time::Duration;

use conclave_wire::Failure;
use serde::{Deserialize, Serialize};

use super::Vitals;

const PERIOD: Duration = Duration::from_secs(1);

/// The errors that no client brings upon itself.
const REFUSALS: [Failure; 4] =
    [Failure::Unavailable, Failure::Unknown, Failure::Resources, Failure::Internal];

/// The last second of one instance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Transactions that wrote here, for any instance's client.
    pub commits: u64,
    /// Its clients' requests that had been waiting for over a second, and were not long by nature.
    pub blocked: u64,
    /// Its clients' requests that failed through no fault of theirs.
    pub refused: u64,
    /// Its reads and writes of the disks, for any purpose and counting each copy.
    pub disk_ios: u64,
}

impl Progress {
    /// Of a whole cluster: whether more requests got nowhere than were committed.
    pub fn is_stalled(&self) -> bool {
        self.blocked + self.refused > self.commits
    }

    pub fn ios_per_commit(&self) -> Option<f64> {
        (self.commits > 0).then(|| self.disk_ios as f64 / self.commits as f64)
    }

    fn since(self, earlier: Self) -> Self {
        // A new incarnation counts from nothing.
        let growth = |total: u64, earlier| total.checked_sub(earlier).unwrap_or(total);
        Self {
            commits: growth(self.commits, earlier.commits),
            blocked: self.blocked,
            refused: growth(self.refused, earlier.refused),
            disk_ios: growth(self.disk_ios, earlier.disk_ios),
        }
    }
}

impl std::iter::Sum for Progress {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |sum, part| Self {
            commits: sum.commits + part.commits,
            blocked: sum.blocked + part.blocked,
            refused: sum.refused + part.refused,
            disk_ios: sum.disk_ios + part.disk_ios,
        })
    }
}

/// The last whole second, and the totals at its end.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sample {
    second: Progress,
    totals: Progress,
}

impl Vitals {
    /// The last whole second, unless the present one has done more already: a stall that has
    /// ended is not reported.
    pub fn progress(&self) -> Progress {
        let sample = self.sample.get();
        let present = self.totals().since(sample.totals);
        let best = if present.commits > sample.second.commits { present } else { sample.second };
        Progress { blocked: present.blocked, ..best }
    }

    fn totals(&self) -> Progress {
        let stack = self.stack();
        Progress {
            commits: stack.as_ref().map_or(0, |stack| stack.database.counts().client_commits),
            blocked: stack.as_ref().map_or(0, |stack| stack.engine.blocked_requests()),
            refused: REFUSALS.into_iter().map(|kind| self.clients.errors(kind)).sum(),
            disk_ios: stack.map_or(0, |stack| stack.group.ios()),
        }
    }
}

pub(crate) async fn track(vitals: Vitals) {
    loop {
        vitals.runtime.sleep(PERIOD).await;
        let totals = vitals.totals();
        vitals.sample.set(Sample { second: totals.since(vitals.sample.get().totals), totals });
    }
}
