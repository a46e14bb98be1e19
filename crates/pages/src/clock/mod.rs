//! The logical clock that orders conflicting work, and the positions that it gives to commits.
//!
//! It is a Lamport clock, whose [`Reading`] rides on every lock message. So of two conflicting pieces of
//! work that each tick it under their latches, the later gets the larger timestamp, wherever they ran.
//!
//! The clock lives in memory, and what only a dead member had seen of it is lost. But nobody gets that
//! member's locks before adopting a generation without it, and by then it is fenced: nothing that it does in that
//! generation becomes durable. So generation and timestamp together order conflicts through any failure.
//!
//! A reading also has the *steady time*. It begins as the time of day, runs with the machine's monotonic clock, and leaps
//! to any later one that it hears of. So while nobody dies, the later of two conflicting commits never has the earlier
//! time, and members that exchange readings agree to within a message's journey, however wrong their machines' clocks
//! are. It only orders. The time of day differs from it by a lead, which the change stream measures.
//!
//! SQL is shown the [time of day](Day) of most members. That is measured with an error, and must not run back under a lock. So a reading also has the latest *stamp*
//! that any member has shown. A member whose clock is behind goes on from there at half speed, until that has caught up.
//!
//! The change stream needs a little more. A record is in its log before any page that it had latched can leave,
//! and the reading that goes with that page is taken later still. So it covers all earlier records of that log too.

mod day;
mod reading;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use conclave_runtime::Runtime;
use conclave_types::{Epoch, Level};

pub use self::day::Day;
pub use self::reading::Reading;

/// A stamp that is more microseconds ahead is ignored, or one wrong clock would put its date into every member's rows.
const STAMP_LEAD_MAX: u64 = 1_000_000;

/// Compare timestamps alone only if no member has left between them.
#[repr(align(64))] // Often written, so it gets a cache line of its own.
pub struct Clock {
    generation: AtomicU64,
    timestamp: AtomicU64,
    unix_micros: AtomicU64,
    /// The steady time at which the monotonic clock showed zero.
    origin: AtomicU64,
    stamp: AtomicU64,
    /// What a clock at half speed would have shown then, to have reached every stamp in time.
    stamp_origin: AtomicU64,
    ignores_time_of_day: AtomicBool,
    /// Below level 5 nothing takes a lead off. So the time stands still until the time of day has caught up.
    waits_for_time_of_day: AtomicBool,
    day: Day,
    runtime: Runtime,
}

/// A commit's place among those of all logs. Of two that conflict, the later has the greater.
/// Unrelated commits in different logs may have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub generation: Epoch,
    pub timestamp: u64,
    /// Orders commits that share a timestamp and a record.
    pub index: u32,
}

impl Clock {
    pub(crate) fn new(runtime: &Runtime, level: Level) -> Self {
        let (generation, timestamp, unix_micros, ignores_time_of_day) = Default::default();
        let (origin, runtime) = (origin_of_day(runtime).into(), runtime.clone());
        let waits_for_time_of_day = (level < Level::V0_5).into();
        Self {
            generation,
            timestamp,
            unix_micros,
            origin,
            stamp: AtomicU64::default(),
            stamp_origin: AtomicU64::default(),
            ignores_time_of_day,
            waits_for_time_of_day,
            day: Day::new(&runtime),
            runtime,
        }
    }

    #[inline]
    pub fn day(&self) -> &Day {
        &self.day
    }

    pub fn now(&self) -> u64 {
        self.timestamp.load(Ordering::SeqCst)
    }

    /// Adds one, and returns the new timestamp.
    pub fn tick(&self) -> u64 {
        self.timestamp.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// Raises the clock to at least `timestamp`.
    pub fn advance(&self, timestamp: u64) {
        raise(&self.timestamp, timestamp);
    }

    /// The latest generation that this member has adopted, or has heard that another has.
    pub fn generation(&self) -> Epoch {
        Epoch(self.generation.load(Ordering::SeqCst))
    }

    /// Raises the generation to at least that of a view which has been published.
    pub fn enter(&self, generation: Epoch) {
        raise(&self.generation, generation.0);
    }

    /// The steady time. It is no earlier than any that it has given or heard of.
    pub fn steady_time(&self) -> u64 {
        if !self.ignores_time_of_day.load(Ordering::Relaxed) {
            self.leap_to(time_of_day(&self.runtime));
        }
        if self.waits_for_time_of_day.load(Ordering::SeqCst) {
            return self.unix_micros();
        }
        let now = self.origin.load(Ordering::SeqCst) + uptime(&self.runtime);
        self.unix_micros.fetch_max(now, Ordering::SeqCst).max(now)
    }

    /// The same, but later than all those, and than `floor`.
    pub fn unique_time(&self, floor: u64) -> u64 {
        self.leap_to(floor);
        self.steady_time();
        self.unix_micros.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// By how many microseconds the steady time is ahead of the time of day.
    pub fn lead(&self) -> i64 {
        if self.waits_for_time_of_day.load(Ordering::SeqCst) {
            return self.unix_micros().wrapping_sub(time_of_day(&self.runtime)).cast_signed();
        }
        self.origin.load(Ordering::SeqCst).wrapping_sub(self.day.origin()).cast_signed()
    }

    /// From level 5 on. Until this is called, the steady time also leaps forward with the machine's time of day.
    pub fn ignore_time_of_day(&self) {
        if self.waits_for_time_of_day.swap(false, Ordering::SeqCst) {
            let origin = self.unix_micros().saturating_sub(uptime(&self.runtime));
            raise(&self.origin, origin.max(origin_of_day(&self.runtime)));
        }
        self.steady_time();
        self.ignores_time_of_day.store(true, Ordering::Relaxed);
    }

    /// Whether a suspend may have stopped the steady time, while the change stream goes by it. See [`Day::compare`].
    #[inline]
    pub fn may_be_behind(&self) -> bool {
        self.ignores_time_of_day.load(Ordering::Relaxed) && self.day.is_in_doubt()
    }

    fn leap_to(&self, time: u64) {
        if self.unix_micros() < time {
            if !self.waits_for_time_of_day.load(Ordering::SeqCst) {
                raise(&self.origin, time.saturating_sub(uptime(&self.runtime)));
            }
            raise(&self.unix_micros, time);
        }
    }

    /// The latest time that it has given or heard of.
    pub fn unix_micros(&self) -> u64 {
        self.unix_micros.load(Ordering::SeqCst)
    }

    pub fn reading(&self) -> Reading {
        let (unix_micros, stamp) = (self.unix_micros(), self.stamp.load(Ordering::SeqCst));
        Reading { generation: self.generation(), timestamp: self.now(), unix_micros, stamp }
    }

    /// For the messages that all members exchange when one joins. No tick has brought its steady time into step yet.
    pub(crate) fn reading_for_newcomers(&self) -> Reading {
        if self.waits_for_time_of_day.load(Ordering::SeqCst) {
            return self.reading();
        }
        self.fresh_reading()
    }

    /// The time of day for SQL. It is no earlier than the stamps that this member has heard of.
    pub fn shown_time(&self) -> SystemTime {
        let (own, origin) = (self.day.now(), self.stamp_origin.load(Ordering::SeqCst));
        if origin == 0 {
            return own;
        }
        let led = UNIX_EPOCH + Duration::from_micros(origin + uptime(&self.runtime) / 2);
        if led <= own {
            own
        } else if micros_of(led) <= micros_of(self.day.now()) + STAMP_LEAD_MAX {
            led
        } else {
            // The time of day has been put back.
            self.stamp_origin.store(0, Ordering::SeqCst);
            self.stamp.store(0, Ordering::SeqCst);
            own
        }
    }

    /// The same, as a stamp. Below level 5 no reading can have one.
    pub fn stamp(&self, level: Level) -> SystemTime {
        let time = self.shown_time();
        if level >= Level::V0_5 {
            self.note_stamp(micros_of(time));
        }
        time
    }

    fn note_stamp(&self, stamp: u64) {
        raise(&self.stamp_origin, stamp.saturating_sub(uptime(&self.runtime) / 2));
        raise(&self.stamp, stamp);
    }

    /// The same, with the steady time of this instant.
    pub fn fresh_reading(&self) -> Reading {
        let unix_micros = self.steady_time();
        Reading { unix_micros, ..self.reading() }
    }

    pub fn observe(&self, reading: Reading) {
        self.enter(reading.generation);
        self.advance(reading.timestamp);
        self.leap_to(reading.unix_micros);
        if reading.stamp > self.stamp.load(Ordering::SeqCst)
            && reading.stamp <= micros_of(self.day.now()) + STAMP_LEAD_MAX
        {
            self.note_stamp(reading.stamp);
        }
    }
}

pub(crate) fn time_of_day(runtime: &Runtime) -> u64 {
    micros_of(runtime.wall_clock())
}

fn micros_of(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

fn uptime(runtime: &Runtime) -> u64 {
    runtime.now().as_nanos() / 1000
}

/// The time of day at which the monotonic clock showed zero. A pause between the two readings only lowers it.
fn origin_of_day(runtime: &Runtime) -> u64 {
    (0..3).map(|_| time_of_day(runtime).saturating_sub(uptime(runtime))).fold(0, u64::max)
}

fn raise(number: &AtomicU64, least: u64) {
    // Most messages bring no news, and a load leaves the cache line shared.
    if number.load(Ordering::SeqCst) < least {
        number.fetch_max(least, Ordering::SeqCst);
    }
}
