//! Large commits take turns, and leave most of the time to small ones.
//!
//! A commit latches all its leaves at once. With thousands of random keys that is most of a delta, for
//! some milliseconds. Two at once would keep splitting each other's leaves and starting again, and a few in
//! a row would keep every small one waiting. Nobody rests while there are no small commits.

use std::time::Duration;

use conclave_profile::Wait;
use conclave_runtime::Instant;
use conclave_tree::{Needs, Supplies, TreeId};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::{Database, Transaction};

/// Reads and writes that take about a millisecond under latches.
const LARGE_ENTRIES: usize = 2048;
/// How much longer the rest after a large commit is than the commit.
const REST_PER_WORK: u32 = 3;

const BUSY_COMMITS_PER_SECOND: f64 = 500.0;
const BUSY_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct LargeCommits {
    next: std::sync::Arc<tokio::sync::Mutex<()>>,
    rest_until: Mutex<Instant>,
    traffic: Mutex<Traffic>,
}

/// The count of commits at the last look, and what it showed.
#[derive(Default)]
struct Traffic {
    at: Instant,
    commits: u64,
    is_busy: bool,
}

impl Database {
    /// Whether this instance has committed more often, since this was last asked, than large work alone could.
    pub fn is_busy(&self) -> bool {
        let (now, mut traffic) = (self.0.runtime.now(), self.0.large_commits.traffic.lock());
        let (elapsed, commits) = (now.duration_since(traffic.at), self.0.counters.commits.get());
        if elapsed >= BUSY_INTERVAL {
            let rate = (commits - traffic.commits) as f64 / elapsed.as_secs_f64();
            *traffic = Traffic { at: now, commits, is_busy: rate > BUSY_COMMITS_PER_SECOND };
        }
        traffic.is_busy
    }

    pub(crate) fn rest_after_large_commit(&self, began: Instant) {
        if !self.is_busy() {
            return;
        }
        let (now, mut until) = (self.0.runtime.now(), self.0.large_commits.rest_until.lock());
        let rest = ((now - began) * REST_PER_WORK).min(self.0.settings.turn_limit);
        *until = (*until).max(now + rest);
    }
}

impl Transaction {
    pub(crate) fn is_large(&self) -> bool {
        self.attempt.reads.len() + self.attempt.writes.len() >= LARGE_ENTRIES
    }

    /// No other large commit starts while the result lives. One that has met a conflict would only meet
    /// more, and others are waiting for any that changes the catalog or a manifest.
    pub(crate) async fn await_large_turn(
        &mut self,
        supplies: Option<&mut Supplies>,
    ) -> Option<OwnedMutexGuard<()>> {
        let is_urgent = self.conflicting_since.is_some()
            || TreeId::FIXED.iter().any(|&tree| self.attempt.writes.touches(tree));
        if is_urgent {
            return None;
        }
        self.let_go();
        let (shared, _waiting) = (&self.database.0, self.stopwatch.wait(Wait::HubQueue));
        shared.runtime.probe("transaction: a large commit took its turn");
        let turn = async {
            // Finding out under the latches that it lacks pages would double its time there.
            if let Some(supplies) = supplies {
                let sizes =
                    self.attempt.writes.iter().map(|it| Some(it.key.len() + it.value?.len()));
                _ = shared.forest.provide(Needs::to_insert(sizes.flatten()), supplies).await;
            }
            let turn = shared.large_commits.next.clone().lock_owned().await;
            let rest_until = *shared.large_commits.rest_until.lock();
            shared.runtime.sleep_until(rest_until).await;
            turn
        };
        shared.runtime.timeout(shared.settings.blocked_limit / 4, turn).await.ok()
    }
}
