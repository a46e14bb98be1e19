//! Large commits take turns, and leave most of the time to small ones.
//!
//! A commit latches all its leaves at once. With thousands of random keys that is most of a delta, for
//! some milliseconds. Two at once would keep splitting each other's leaves and starting again, and a few in
//! a row would keep every small one waiting. Nobody rests while there are no small commits.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_tree::Needs;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use super::{Committer, Proposal};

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

impl Committer<'_> {
    /// Whether this instance has committed more often, since this was last asked, than a bulk transaction alone could.
    pub fn is_busy(self) -> bool {
        let (now, mut traffic) =
            (self.shared().runtime.now(), self.shared().committing.large.traffic.lock());
        let (elapsed, commits) =
            (now.duration_since(traffic.at), self.shared().counters.commits.get());
        if elapsed >= BUSY_INTERVAL {
            let rate = (commits - traffic.commits) as f64 / elapsed.as_secs_f64();
            *traffic = Traffic { at: now, commits, is_busy: rate > BUSY_COMMITS_PER_SECOND };
        }
        traffic.is_busy
    }

    pub(crate) fn rest_after_large_commit(self, began: Instant) {
        if !self.is_busy() {
            return;
        }
        let (now, mut until) =
            (self.shared().runtime.now(), self.shared().committing.large.rest_until.lock());
        let rest = ((now - began) * REST_PER_WORK).min(self.shared().settings.priority_limit);
        *until = (*until).max(now + rest);
    }

    /// No other large commit starts while the result lives.
    pub(crate) async fn await_large_turn(
        self,
        proposal: &mut Proposal,
        inserts: bool,
    ) -> Option<OwnedMutexGuard<()>> {
        let shared = self.shared();
        shared.runtime.probe("transaction: a large commit took its turn");
        let turn = async {
            // Finding out under the latches that it lacks pages would double its time there.
            if inserts {
                let sizes = proposal.writes.iter().map(|it| Some(it.key.len() + it.value?.len()));
                let needs = Needs::to_insert(sizes.flatten());
                _ = shared.forest.provide(needs, &mut proposal.supplies).await;
            }
            let turn = shared.committing.large.next.clone().lock_owned().await;
            let rest_until = *shared.committing.large.rest_until.lock();
            shared.runtime.sleep_until(rest_until).await;
            turn
        };
        shared.runtime.timeout(shared.settings.blocked_limit / 4, turn).await.ok()
    }

    pub(crate) async fn await_flushes(self) {
        let shared = self.shared();
        // With a full disk group they never catch up.
        _ = shared
            .runtime
            .timeout(shared.settings.priority_limit, shared.meters.growth.slowed())
            .await;
    }
}
