//! The *lane*, in which wide transactions that have met a conflict run one at a time. Long ones have one for each tree.
//!
//! On hot rows nearly any two of them conflict, so of all that run at once only one can commit. Whoever is in the lane
//! takes a turn at its first conflict, and so gets past small transactions too. It leaves as soon as it has been
//! validated, or has to wait for a lock.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicU64};
use std::time::Duration;

use conclave_profile::Wait;
use conclave_tree::TreeId;
use tokio::sync::Semaphore;

use super::Transaction;

/// One that keeps another waiting for so long loses its place, and goes on beside the lane.
const STANDSTILL: Duration = Duration::from_millis(250);
/// Nobody waits for longer than so many times that.
const LOOKS_MAX: usize = 12;

/// For each that has lost outside the lane, so many enter it without trying. The next shows whether that is still needed.
const FOLLOWERS: i32 = 15;
/// So many fewer do for each of those that loses all the same, since it has had no turn.
const FOLLOWERS_PER_LOSS: i32 = 4;

pub(crate) struct Lane {
    place: Arc<Place>,
    entries: AtomicU64,
    followers: AtomicI32,
}

struct Place {
    vacancy: Semaphore,
    /// The number of the entry that has it, from 1.
    holder: AtomicU64,
}

pub(crate) struct InLane {
    place: Arc<Place>,
    entry: u64,
}

impl Place {
    fn take_from(&self, entry: u64) {
        if entry > 0 && self.holder.compare_exchange(entry, 0, Relaxed, Relaxed).is_ok() {
            self.vacancy.add_permits(1);
        }
    }
}

impl Drop for InLane {
    fn drop(&mut self) {
        self.place.take_from(self.entry);
    }
}

impl Default for Lane {
    fn default() -> Self {
        let place = Arc::new(Place { vacancy: Semaphore::new(1), holder: 0.into() });
        Self { place, entries: 0.into(), followers: 0.into() }
    }
}

impl Lane {
    pub fn is_taken(&self) -> bool {
        self.place.vacancy.available_permits() == 0
    }

    fn add_followers(&self, count: i32) {
        let add = |sum: i32| Some((sum + count).clamp(-4 * FOLLOWERS, 4 * FOLLOWERS));
        _ = self.followers.fetch_update(Relaxed, Relaxed, add);
    }
}

impl Transaction {
    /// For a wide writer that has yet to run. It enters the lane if its like have lately lost outside it.
    pub async fn follow_into_lane(&mut self) {
        let lane = &self.database.0.turns.lane;
        let take_one = |count: i32| (count > 0).then_some(count - 1);
        if lane.followers.fetch_update(Relaxed, Relaxed, take_one).is_ok() && lane.is_taken() {
            self.await_lane(self.database.0.turns.lane.clone()).await;
        }
    }

    /// For a wide writer that has met a conflict, before its [`Self::restart`].
    pub async fn enter_lane(&mut self) {
        let lane = &self.database.0.turns.lane;
        if self.lane.is_none() {
            lane.add_followers(FOLLOWERS);
            self.let_go();
            self.await_lane(self.database.0.turns.lane.clone()).await;
        } else if self.conflicts == 0 {
            lane.add_followers(-FOLLOWERS_PER_LOSS);
        }
    }

    /// The same for a long one, which has `written` that tree. The wait may be given up.
    pub async fn enter_lane_of_long(&mut self, written: TreeId) {
        if self.lane.is_none() {
            self.let_go();
            let tree = self.changed_tree().unwrap_or(written);
            self.await_lane(self.database.0.turns.lane_of_long(tree)).await;
        }
    }

    async fn await_lane(&mut self, lane: Arc<Lane>) {
        let runtime = &self.database.0.runtime;
        let (mut vacancy, _waiting) =
            (pin!(lane.place.vacancy.acquire()), self.stopwatch.wait(Wait::Conflict));
        for _ in 0..LOOKS_MAX {
            let holder = lane.place.holder.load(Relaxed);
            if let Ok(permit) = runtime.timeout(STANDSTILL, &mut vacancy).await {
                permit.expect("it is never closed").forget();
                let entry = 1 + lane.entries.fetch_add(1, Relaxed);
                lane.place.holder.store(entry, Relaxed);
                self.lane = Some(InLane { place: lane.place.clone(), entry });
                return runtime.probe("transaction: entered the lane");
            }
            lane.place.take_from(holder);
        }
        runtime.probe("transaction: gave up waiting for the lane");
    }
}
