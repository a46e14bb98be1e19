//! The time of day by which a member goes: that of most vote disks' clocks, which need not be its own.
//!
//! The change stream's timekeeper compares the clocks, and says where the raw clock's zero lies in that time. So a
//! step or a slew of this machine's time of day changes nothing by itself. But a suspend looks just like a step, and after one the
//! raw clock is behind. After a step, whoever needs the time therefore waits for the next comparison.
//!
//! If NTP slews most clocks alike, as on one machine, it is the raw clock that is off. Then the machine's is gone by between comparisons.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use conclave_runtime::{Runtime, Watched};

use super::{micros_of, origin_of_day, slewed_uptime, time_of_day, uptime};

/// Fewer microseconds are the error of reading two clocks.
const STEP_MIN: u64 = 1000;
/// By how many microseconds a machine that is slewed like most disks may part from the last comparison, and still be gone by.
const SLEW_MAX: u64 = 20_000;

/// An *origin* is the time of day, in microseconds, at which the raw clock showed zero.
#[repr(align(64))] // Seldom written, unlike the rest of the clock.
pub struct Day {
    /// Zero while this member goes by its machine's clock, whatever that does.
    agreed_origin: AtomicU64,
    /// The machine's at the last comparison, but of the monotonic clock, so that no slew changes it. Zero if nobody compares.
    compared_origin: AtomicU64,
    /// The last comparison found the machine's clock right,
    was_right: AtomicBool,
    /// and it was being slewed.
    was_slewed_rightly: AtomicBool,
    comparisons: Watched<Comparisons>,
    runtime: Runtime,
}

/// Each is the number of one.
#[derive(Default)]
struct Comparisons {
    wanted: u64,
    begun: u64,
    ended: u64,
}

impl Day {
    pub(super) fn new(runtime: &Runtime) -> Self {
        let (agreed_origin, compared_origin, was_right, was_slewed_rightly, comparisons) =
            Default::default();
        let runtime = runtime.clone();
        Self { agreed_origin, compared_origin, was_right, was_slewed_rightly, comparisons, runtime }
    }

    /// Whether the machine's clock is gone by, if it is so many microseconds from the agreed time.
    fn tolerates(&self, error: u64) -> bool {
        error < STEP_MIN || (error < SLEW_MAX && self.was_slewed_rightly.load(Ordering::SeqCst))
    }

    pub fn now(&self) -> SystemTime {
        let (own, origin) = (self.runtime.wall_clock(), self.agreed_origin.load(Ordering::SeqCst));
        if origin == 0 {
            return own;
        }
        let agreed = origin + uptime(&self.runtime);
        match self.tolerates(agreed.abs_diff(micros_of(own))) {
            true => own,
            false => UNIX_EPOCH + Duration::from_micros(agreed),
        }
    }

    /// That of [`Self::now`].
    pub(super) fn origin(&self) -> u64 {
        let (own, agreed) = (self.own_origin(), self.agreed_origin.load(Ordering::SeqCst));
        if agreed == 0 || self.tolerates(agreed.abs_diff(own)) { own } else { agreed }
    }

    /// That of this machine's clock.
    pub fn own_origin(&self) -> u64 {
        origin_of_day(&self.runtime, uptime)
    }

    /// The origin that the last comparison found.
    pub fn agreed_origin(&self) -> Option<u64> {
        Some(self.agreed_origin.load(Ordering::SeqCst)).filter(|&it| it != 0)
    }

    /// The microseconds that have passed since any origin.
    pub fn uptime(&self) -> u64 {
        uptime(&self.runtime)
    }

    /// Whether the machine's two clocks have moved against each other since the last comparison.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        let (runtime, compared) = (&self.runtime, self.compared_origin.load(Ordering::SeqCst));
        let differs = |origin: u64| origin.abs_diff(compared) >= STEP_MIN;
        compared != 0
            && differs(time_of_day(runtime).saturating_sub(slewed_uptime(runtime)))
            && differs(origin_of_day(runtime, slewed_uptime))
    }

    /// Whether the time is in doubt, or a slew has taken a right clock away from it. Only a comparison tells whether most clocks have gone along.
    pub fn needs_comparison(&self) -> bool {
        let has_parted = |agreed: u64| !self.tolerates(agreed.abs_diff(self.own_origin()));
        self.is_in_doubt()
            || (self.was_right.load(Ordering::SeqCst)
                && self.agreed_origin().is_some_and(has_parted))
    }

    /// Asks for a comparison that begins after the call. The future ends with that, and need not be awaited.
    pub fn compare(&self) -> impl Future<Output = ()> {
        let number = self.comparisons.update(|it| {
            it.wanted = it.begun + 1;
            it.wanted
        });
        self.comparisons
            .wait_for(move |it| (it.ended >= number || !self.needs_comparison()).then_some(()))
    }

    /// For the timekeeper, which must go on comparing from here on. Until it has, the time is in doubt.
    pub fn expect_comparisons(&self) {
        self.compared_origin.store(u64::MAX, Ordering::SeqCst);
    }

    /// Sessions outlive an incarnation's timekeeper, and must not wait for it.
    pub fn expect_no_more_comparisons(&self) {
        self.compared_origin.store(0, Ordering::SeqCst);
        self.comparisons.update(|it| it.ended = u64::MAX);
    }

    pub async fn comparison_is_wanted(&self) {
        self.comparisons.wait_for(|it| (it.wanted > it.begun).then_some(())).await;
    }

    /// Goes by the origin that `comparison` finds, or else by the machine's clock. It is given the origin of that.
    pub async fn follow<F: Future<Output = Option<u64>>>(
        &self,
        is_slewed: bool,
        comparison: impl FnOnce(u64) -> F,
    ) {
        self.comparisons.update(|it| it.begun += 1);
        let (compared, own) = (origin_of_day(&self.runtime, slewed_uptime), self.own_origin());
        let agreed = comparison(own).await;
        let is_right = agreed.is_some_and(|it| it.abs_diff(own) < STEP_MIN);
        self.agreed_origin.store(agreed.unwrap_or(0), Ordering::SeqCst);
        self.was_right.store(is_right, Ordering::SeqCst);
        self.was_slewed_rightly.store(is_right && is_slewed, Ordering::SeqCst);
        self.compared_origin.store(compared.max(1), Ordering::SeqCst);
        self.comparisons.update(|it| it.ended = it.begun);
    }
}
