//! How far the other members' steady times have come at least.
//!
//! Members agree on the steady time only to within a message's journey, and that may take longer than a commit. So a commit
//! is not acknowledged before every other member's steady time is known to be beyond its own. Whatever begins afterwards
//! then gets a later one, wherever it runs.
//!
//! That needs no message for each commit. A member that has shown a time is no earlier now than that, plus what has
//! passed here since, less what the two clocks can have drifted apart. So a silent member holds nobody up either.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_runtime::{Bug, Runtime, Watched};
use conclave_types::Member;

use super::{Reading, STEERING_MAX, uptime};

/// A steady time falls behind another's raw clock by at most one in so many: 0.05% for the oscillators, and the steering.
const DRIFT_MAX: u64 = 1600;

/// In microseconds: one step of the steering, and the rounding of three readings.
const MARGIN: u64 = STEERING_MAX.unsigned_abs() + 3;

/// As an origin, it lies beyond every time.
const UNBOUNDED: u64 = u64::MAX;

/// A member's *origin* is the least that its steady time can have been when a clock that drifts behind this one showed zero.
#[repr(align(64))] // Each commit reads it, and it is seldom written.
pub struct Floor {
    /// The least of those in `state`, while commits wait for it.
    origin: AtomicU64,
    state: Watched<State>,
    runtime: Runtime,
}

#[derive(Default)]
struct State {
    origins: BTreeMap<Member, u64>,
    is_heeded: bool,
    /// The latest time for which a commit has waited.
    awaited: u64,
}

impl Floor {
    pub(super) fn new(runtime: &Runtime) -> Self {
        Self { origin: UNBOUNDED.into(), state: Watched::default(), runtime: runtime.clone() }
    }

    fn slow_uptime(&self) -> u64 {
        let uptime = uptime(&self.runtime);
        uptime - uptime / DRIFT_MAX
    }

    /// How many microseconds a member with this origin may need to get beyond `time`.
    fn shortfall(&self, origin: u64, time: u64) -> u64 {
        (time + MARGIN + 1).saturating_sub(origin.saturating_add(self.slow_uptime()))
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        self.state.update(|state| {
            change(state);
            let least = state.origins.values().copied().min().filter(|_| state.is_heeded);
            self.origin.store(least.unwrap_or(UNBOUNDED), Ordering::SeqCst);
        });
    }

    /// `member` has shown this reading, and counts from now on.
    pub fn hear(&self, member: Member, reading: Reading) {
        let origin = reading.steady_time().saturating_sub(self.slow_uptime());
        self.change(|state| {
            let known = state.origins.entry(member).or_default();
            *known = origin.max(*known);
        });
    }

    /// For those that can commit no more.
    pub fn forget_all(&self, is_gone: impl Fn(Member) -> bool) {
        self.change(|state| state.origins.retain(|&member, _| !is_gone(member)));
    }

    /// Only the change stream goes by the steady time, so commits need not wait while there is none.
    pub fn set_heeded(&self, is_heeded: bool) {
        if self.state.read(|state| state.is_heeded != is_heeded) {
            self.change(|state| state.is_heeded = is_heeded);
        }
    }

    pub async fn heeded(&self) {
        self.state.wait_for(|state| state.is_heeded.then_some(())).await;
    }

    /// Waits until a commit is waiting for `member`.
    pub async fn awaited(&self, member: Member) {
        let is_short = |state: &State| {
            state.origins.get(&member).is_some_and(|&it| self.shortfall(it, state.awaited) > 0)
        };
        self.state.wait_for(|state| is_short(state).then_some(())).await;
    }

    /// Whether every other member's steady time is known to be beyond `time`.
    #[inline]
    pub fn is_beyond(&self, time: u64) -> bool {
        let origin = self.origin.load(Ordering::SeqCst);
        origin == UNBOUNDED
            || self.shortfall(origin, time) == 0
            || self.runtime.planted(Bug("AnswersOutrunClocks"))
    }

    /// Waits until it is. That takes a round trip to the members that may be behind, or else as long as they may be.
    pub async fn pass(&self, time: u64) {
        self.runtime.probe("clock: a commit waited for another member's time");
        self.state.update(|state| state.awaited = state.awaited.max(time));
        while !self.is_beyond(time) {
            let shortfall = self.shortfall(self.origin.load(Ordering::SeqCst), time);
            let news = self.state.wait_for(|_| self.is_beyond(time).then_some(()));
            _ = self.runtime.timeout(Duration::from_micros(shortfall), news).await;
        }
    }
}
