//! The time of day by which a member goes: that of most vote disks' clocks, which need not be its own.
//!
//! The change stream's timekeeper compares the clocks, and says where the raw clock's zero lies in that time. So a
//! step or a slew of this machine's time of day changes nothing by itself. But it may be the raw clock that is off: a suspend looks just
//! like a step, and NTP may slew most clocks alike, as on one machine. Nothing but a comparison tells. So once the two clocks
//! have parted, the time is *in doubt*, and whoever needs it waits for the next.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use conclave_runtime::{Runtime, Watched};

use super::{micros_of, origin_of_day, slewed_uptime, time_of_day, uptime};

/// Fewer microseconds are the error of reading two clocks.
const STEP_MIN: u64 = 1000;

/// An *origin* is the time of day, in microseconds, at which the raw clock showed zero.
#[repr(align(64))] // Seldom written, unlike the rest of the clock.
pub struct Day {
    /// Zero while this member goes by its machine's clock, whatever that does.
    agreed_origin: AtomicU64,
    /// The machine's at the last comparison, but of the monotonic clock, so that no slew changes it. Zero if nobody compares.
    compared_origin: AtomicU64,
    /// The last comparison found the machine's clock right.
    was_right: AtomicBool,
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
        let (agreed_origin, compared_origin, was_right, comparisons) = Default::default();
        let runtime = runtime.clone();
        Self { agreed_origin, compared_origin, was_right, comparisons, runtime }
    }

    pub fn now(&self) -> SystemTime {
        let (own, origin) = (self.runtime.wall_clock(), self.agreed_origin.load(Ordering::SeqCst));
        if origin == 0 {
            return own;
        }
        let agreed = origin + uptime(&self.runtime);
        match agreed.abs_diff(micros_of(own)) < STEP_MIN {
            true => own,
            false => UNIX_EPOCH + Duration::from_micros(agreed),
        }
    }

    /// That of [`Self::now`].
    pub(super) fn origin(&self) -> u64 {
        let (own, agreed) = (self.own_origin(), self.agreed_origin.load(Ordering::SeqCst));
        if agreed == 0 || agreed.abs_diff(own) < STEP_MIN { own } else { agreed }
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

    /// Whether the last comparison found the machine's clock right.
    pub fn was_right(&self) -> bool {
        self.was_right.load(Ordering::SeqCst)
    }

    /// Whether the time of day has stepped since the last comparison, or the machine has been suspended.
    #[inline]
    pub fn has_stepped(&self) -> bool {
        self.has_left(&self.compared_origin, slewed_uptime)
    }

    /// Whether it has stepped, or a slew has taken a right clock away from the raw one.
    #[inline]
    pub fn is_in_doubt(&self) -> bool {
        match self.was_right() {
            true => self.has_left(&self.agreed_origin, uptime),
            false => self.has_stepped(),
        }
    }

    /// Whether the zero of `clock` no longer lies at `origin` in the machine's time of day.
    #[inline]
    fn has_left(&self, origin: &AtomicU64, clock: fn(&Runtime) -> u64) -> bool {
        let (runtime, origin) = (&self.runtime, origin.load(Ordering::SeqCst));
        let differs = |now: u64| now.abs_diff(origin) >= STEP_MIN;
        origin != 0
            && differs(time_of_day(runtime).saturating_sub(clock(runtime)))
            && differs(origin_of_day(runtime, clock))
    }

    /// Asks for a comparison that begins after the call. The future ends with that, and need not be awaited.
    pub fn compare(&self) -> impl Future<Output = ()> {
        let number = self.comparisons.update(|it| {
            it.wanted = it.begun + 1;
            it.wanted
        });
        self.comparisons
            .wait_for(move |it| (it.ended >= number || !self.is_in_doubt()).then_some(()))
    }

    /// For the timekeeper, which must go on comparing from here on. Until it has, the time is in doubt.
    pub fn expect_comparisons(&self) {
        self.compared_origin.store(u64::MAX, Ordering::SeqCst);
    }

    /// Sessions outlive an incarnation's timekeeper, and must not wait for it.
    pub fn expect_no_more_comparisons(&self) {
        self.compared_origin.store(0, Ordering::SeqCst);
        self.was_right.store(false, Ordering::SeqCst);
        self.comparisons.update(|it| it.ended = u64::MAX);
    }

    pub async fn comparison_is_wanted(&self) {
        self.comparisons.wait_for(|it| (it.wanted > it.begun).then_some(())).await;
    }

    /// Goes by the origin that `comparison` finds, or else by the machine's clock. It is given the origin of that.
    pub async fn follow<F: Future<Output = Option<u64>>>(&self, comparison: impl FnOnce(u64) -> F) {
        self.comparisons.update(|it| it.begun += 1);
        let (compared, own) = (origin_of_day(&self.runtime, slewed_uptime), self.own_origin());
        let agreed = comparison(own).await;
        let is_right = agreed.is_some_and(|it| it.abs_diff(own) < STEP_MIN);
        self.agreed_origin.store(agreed.unwrap_or(0), Ordering::SeqCst);
        self.was_right.store(is_right, Ordering::SeqCst);
        self.compared_origin.store(compared.max(1), Ordering::SeqCst);
        self.comparisons.update(|it| it.ended = it.begun);
    }
}
