//! How long requests take, what they wait for, and which rows they touch.
//!
//! A few dozen requests a second are timed in full, or a few hundred while somebody is watching,
//! and each stands for as many as were passed over (its *weight*). One that is passed over reads no
//! clock and writes nothing that is shared.
//!
//! When the load is light, all are timed. A request that is forwarded takes its weight along, so
//! that the origin and the hub time the same ones, and the hub's part can be subtracted.
//!
//! # Invariants
//!
//! 1. **Each instant of a timed request is charged to exactly one [`Wait`]**, so the parts add up to
//!    its latency. (`stopwatch`)
//! 2. **Nothing here changes what a request does.** No answer rests on this crate.

mod histogram;
mod stopwatch;
mod touches;
mod wait;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::histogram::Histogram;
use self::stopwatch::Dial;
pub use self::stopwatch::{Stopwatch, Waiting};
use self::touches::Touches;
pub use self::touches::{Busiest, Rates};
pub use self::wait::{PerWait, Wait};

/// Enough for a 99th percentile each minute, and each second.
const SAMPLES_PER_SECOND: f64 = 50.0;
const SAMPLES_PER_SECOND_WATCHED: f64 = 500.0;

/// The weight is worked out afresh after this long, or after this many samples.
const REVIEW_PERIOD: Duration = Duration::from_millis(500);
const REVIEW_SAMPLES: u64 = 500;

/// Estimates for all the requests of one incarnation. A request is what a client has sent of one
/// transaction when it stops to wait for the answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Profile {
    /// Of this instance's own clients' requests.
    pub latency: Histogram,
    /// The microseconds that those requests have spent.
    pub own: PerWait,
    /// The microseconds spent on requests that other instances forwarded.
    pub for_others: PerWait,
    /// How many requests of either kind are under way now. Their time is added when they end.
    pub under_way: PerWait,
}

/// Whose request is being timed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Source {
    Client,
    OtherInstance,
}

/// One for each incarnation.
pub struct Profiler {
    runtime: Runtime,
    weight: Weight,
    ledger: Mutex<Ledger>,
    touches: Mutex<Touches>,
}

/// Every request reads this, so it shares its cache line with nothing that is often written.
#[repr(align(128))]
struct Weight(AtomicU32);

#[derive(Default)]
struct Ledger {
    ended: Profile,
    last_number: u64,
    under_way: BTreeMap<u64, Arc<Dial>>,
    watched_until: Instant,
    requests_per_second: f64,
    reviewed_at: Instant,
    samples_since_review: u64,
    requests_since_review: u64,
}

impl Profiler {
    pub fn new(runtime: &Runtime) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            weight: Weight(AtomicU32::new(1)),
            ledger: Mutex::new(Ledger { reviewed_at: runtime.now(), ..Ledger::default() }),
            touches: Mutex::default(),
        })
    }

    /// `lot` is any number that differs from one request to the next.
    #[inline]
    pub fn time_request(self: &Arc<Self>, lot: u64) -> Stopwatch {
        let weight = self.weight.0.load(Ordering::Relaxed);
        // Fibonacci hashing, so that no rhythm in the load can keep step with the sampling.
        let draw = lot.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let is_drawn = (draw * u64::from(weight)) >> 32 == 0;
        if is_drawn { self.start(Source::Client, weight) } else { Stopwatch::default() }
    }

    /// `weight` is that of the origin's stopwatch.
    #[inline]
    pub fn time_forwarded(self: &Arc<Self>, weight: u32) -> Stopwatch {
        if weight > 0 { self.start(Source::OtherInstance, weight) } else { Stopwatch::default() }
    }

    #[cold]
    fn start(self: &Arc<Self>, source: Source, weight: u32) -> Stopwatch {
        let dial = Dial::new(&self.runtime, source, weight);
        let mut ledger = self.ledger.lock();
        ledger.last_number += 1;
        let number = ledger.last_number;
        ledger.under_way.insert(number, dial.clone());
        if source == Source::Client {
            ledger.samples_since_review += 1;
            ledger.requests_since_review += u64::from(weight);
            self.review_weight(&mut ledger, dial.started);
        }
        Stopwatch::new(self.clone(), number, dial)
    }

    fn finish(&self, number: u64, dial: &Dial) {
        let (took, spent) = dial.stop();
        let weight = u64::from(dial.weight);
        let Ledger { ended, under_way, .. } = &mut *self.ledger.lock();
        under_way.remove(&number);
        let totals = match dial.source {
            Source::Client => {
                ended.latency.record(took, weight);
                &mut ended.own
            }
            Source::OtherInstance => &mut ended.for_others,
        };
        for (wait, nanoseconds) in spent.iter() {
            totals[wait] = totals[wait].saturating_add(nanoseconds.saturating_mul(weight) / 1000);
        }
    }

    fn review_weight(&self, ledger: &mut Ledger, now: Instant) {
        let elapsed = now - ledger.reviewed_at;
        if elapsed < REVIEW_PERIOD && ledger.samples_since_review < REVIEW_SAMPLES {
            return;
        }
        // A burst, such as follows a stall, must not pass for the rate.
        let seconds = elapsed.max(REVIEW_PERIOD / 8).as_secs_f64();
        ledger.requests_per_second = ledger.requests_since_review as f64 / seconds;
        self.set_weight(ledger, now);
        (ledger.samples_since_review, ledger.requests_since_review) = (0, 0);
        ledger.reviewed_at = now;
    }

    fn set_weight(&self, ledger: &Ledger, now: Instant) {
        let is_watched = now < ledger.watched_until;
        let samples = if is_watched { SAMPLES_PER_SECOND_WATCHED } else { SAMPLES_PER_SECOND };
        let weight = (ledger.requests_per_second / samples).round() as u32;
        self.weight.0.store(weight.max(1), Ordering::Relaxed);
    }

    /// Has ten times as many requests timed, for a while.
    pub fn watch_for(&self, span: Duration) {
        let (mut ledger, now) = (self.ledger.lock(), self.runtime.now());
        ledger.watched_until = ledger.watched_until.max(now + span);
        self.set_weight(&ledger, now);
    }

    pub fn profile(&self) -> Profile {
        let mut ledger = self.ledger.lock();
        // After a sharp fall in the load, the next sample could be long in coming.
        self.review_weight(&mut ledger, self.runtime.now());
        let mut profile = ledger.ended.clone();
        for dial in ledger.under_way.values() {
            profile.under_way[dial.waiting_for()] += u64::from(dial.weight);
        }
        profile
    }

    /// Of the transactions that committed here within `window`, or as much of it as is remembered.
    pub fn busiest(&self, window: Duration) -> Busiest {
        let touches = self.touches.lock().clone();
        touches.busiest(self.runtime.now(), window)
    }
}

#[cfg(test)]
mod tests {
    use conclave_simulator::simulate;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn time_goes_to_what_was_waited_for() {
        simulate(0..4, |world| async move {
            let runtime = world.runtime();
            let profiler = Profiler::new(&runtime);
            let stopwatch = profiler.time_request(1);
            let request = async {
                let _outer = stopwatch.wait(Wait::Redo);
                let inner = stopwatch.wait(Wait::PageTransfer);
                runtime.sleep(200 * MILLISECOND).await;
                inner.blame(Wait::DiskRead);
                runtime.sleep(100 * MILLISECOND).await;
            };
            let look = async {
                runtime.sleep(250 * MILLISECOND).await;
                profiler.profile().under_way
            };
            let ((), under_way) = tokio::join!(biased; stopwatch.time(Box::pin(request)), look);
            assert_eq!((under_way[Wait::Redo], under_way.total()), (1, 1));
            drop(stopwatch);

            let Profile { latency, own, under_way, .. } = profiler.profile();
            assert_eq!((latency.count(), under_way.total()), (1, 0));
            assert!((200_000..220_000).contains(&own[Wait::DiskRead]), "{own:?}");
            assert!((100_000..120_000).contains(&own[Wait::Redo]), "{own:?}");
            assert_eq!(own[Wait::PageTransfer], 0);
        });
    }

    #[test]
    fn an_answer_that_is_left_to_wait_for_the_log_is_on_no_processor() {
        simulate(0..2, |world| async move {
            let profiler = Profiler::new(&world.runtime());
            let stopwatch = profiler.time_request(1);
            stopwatch.time(std::future::ready(())).await;
            stopwatch.leave_waiting(Wait::Redo);
            world.runtime().sleep(100 * MILLISECOND).await;
            drop(stopwatch);
            let own = profiler.profile().own;
            assert!(own[Wait::Redo] >= 100_000, "{own:?}");
        });
    }

    #[test]
    fn few_are_timed_under_load_and_they_stand_for_all() {
        simulate(0..2, |world| async move {
            let runtime = world.runtime();
            let profiler = Profiler::new(&runtime);
            let four_seconds_of_load = async || {
                let mut timed = 0;
                for lot in 0..400_000 {
                    timed += u32::from(profiler.time_request(lot).weight() > 0);
                    if lot % 1000 == 0 {
                        runtime.sleep(10 * MILLISECOND).await;
                    }
                }
                timed
            };
            assert!(four_seconds_of_load().await < 2000);
            assert!(four_seconds_of_load().await < 400);
            profiler.watch_for(Duration::from_secs(60));
            assert!((1500..3000).contains(&four_seconds_of_load().await));
            let estimate = profiler.profile().latency.count();
            assert!((1_140_000..1_260_000).contains(&estimate), "{estimate}");

            for _ in 0..2 {
                runtime.sleep(REVIEW_PERIOD).await;
                profiler.profile();
            }
            assert!((0..100).all(|lot| profiler.time_request(lot).weight() == 1));
        });
    }
}
