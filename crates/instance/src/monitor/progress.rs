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

pub(crate) async fn track(vitals: Vitals) {
    let (mut commits_before, mut refused_before, mut ios_before) = (0, 0, 0);
    loop {
        vitals.runtime.sleep(PERIOD).await;
        let stack = vitals.stack();
        let commits = stack.as_ref().map_or(0, |stack| stack.database.counts().commits);
        let ios = stack.as_ref().map_or(0, |stack| stack.group.ios());
        let refused = REFUSALS.into_iter().map(|kind| vitals.clients.errors(kind)).sum();
        vitals.progress.set(Progress {
            // A new incarnation counts from nothing.
            commits: commits.checked_sub(commits_before).unwrap_or(commits),
            blocked: stack.map_or(0, |stack| stack.engine.blocked_requests()),
            refused: refused - refused_before,
            disk_ios: ios.checked_sub(ios_before).unwrap_or(ios),
        });
        (commits_before, refused_before, ios_before) = (commits, refused, ios);
    }
}
