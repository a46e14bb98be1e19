//! Who wins when claims on different instances want the same page.
//!
//! The older wins, so nobody starves. But if the instances' claims take turns strictly by age, hot
//! pages change hands for every one of them. So claims that begin on one instance at about the same
//! time form a *cohort*, which no other instance's claims come between, and are served in one visit.
//! A cohort stays open for a part of the time that claims have lately been waiting: for no time when
//! there is no queue, and never so long that being overtaken adds much to a wait.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::clock::Clock;

/// A cohort stays open for the recent wait divided by this.
const WAIT_PER_WINDOW: u64 = 2;
/// Waits that are longer than this are due to failures, or are beyond help.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// Each wait moves the average by its difference divided by this.
const SMOOTHING: u64 = 16;

/// A claim's priority in the whole cluster: the smaller is the older, and wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Age {
    /// The clock when its cohort opened.
    cohort: u64,
    node: NodeId,
    /// How far the clock had moved on since.
    place: u64,
}

/// Threads may race on these, which at worst opens one cohort more.
#[derive(Default)]
#[repr(align(64))] // Often written, so it gets a cache line of its own.
pub(crate) struct Cohorts {
    current: AtomicU64,
    opened_at_nanos: AtomicU64,
    recent_wait_nanos: AtomicU64,
}

impl Cohorts {
    pub fn note_wait(&self, wait: Duration) {
        let average = self.recent_wait_nanos.load(Relaxed);
        let wait = wait.min(WAIT_MAX).as_nanos() as u64;
        self.recent_wait_nanos.store(average - average / SMOOTHING + wait / SMOOTHING, Relaxed);
    }

    pub fn age_at(&self, now: Instant, clock: &Clock, node: NodeId) -> Age {
        let now = now.as_nanos();
        let window = self.recent_wait_nanos.load(Relaxed) / WAIT_PER_WINDOW;
        let mut cohort = self.current.load(Relaxed);
        let tick = clock.tick();
        if now >= self.opened_at_nanos.load(Relaxed) + window {
            cohort = tick;
            self.current.store(cohort, Relaxed);
            self.opened_at_nanos.store(now, Relaxed);
        }
        Age { cohort, node, place: tick - cohort }
    }
}

#[cfg(test)]
impl Age {
    pub(crate) fn of(cohort: u64) -> Self {
        Self { cohort, ..Self::default() }
    }
}
