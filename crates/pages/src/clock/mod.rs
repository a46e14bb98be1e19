//! The logical clock that orders conflicting work, and the positions that it gives to commits.
//!
//! It is a Lamport clock, whose [`Reading`] rides on every lock message. So of two conflicting pieces of
//! work that each tick it under their latches, the later gets the larger timestamp, wherever they ran.
//!
//! The clock lives in memory, and what only a dead member had seen of it is lost. But nobody gets that
//! member's locks before adopting a generation without it, and by then it is fenced: nothing that it does in that
//! generation becomes durable. So generation and timestamp together order conflicts through any failure.
//!
//! A reading also has the *steady time*. It begins as the control node's time of day, runs with the machine's raw clock, and leaps
//! to any later one that it hears of. So while nobody dies, the later of two conflicting commits never has the earlier
//! time, and members that exchange readings agree to within a message's journey, whatever sets or slews their machines'
//! clocks. It only orders. The time of day differs from it by a lead, which the change stream measures.
//! Unrelated commits get their times in the order of their acknowledgements, since those wait for the [`Floor`].
//!
//! SQL is shown the cluster's [time of day](Day). That is measured with an error, and must not run back under a lock. So a reading also has the latest *stamp*
//! that any member has shown. A member whose clock is behind goes on from there at half speed, until that has caught up.
//!
//! The change stream needs a little more. A record is in its log before any page that it had latched can leave,
//! and the reading that goes with that page is taken later still. So it covers all earlier records of that log too.

mod day;
mod floor;
mod reading;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use conclave_runtime::{Bug, Runtime};
use conclave_types::Epoch;
use parking_lot::Mutex;

pub use self::day::Day;
pub use self::floor::Floor;
pub use self::reading::Reading;

/// A stamp that is more microseconds ahead is ignored, or one wrong clock would put its date into every member's rows.
const STAMP_LEAD_MAX: u64 = 1_000_000;

/// In microseconds. It is far less than a commit takes, and five a second undo the drift of a usual oscillator.
const STEERING_MAX: i64 = 25;

/// However often ticks come, the steering takes no more than one in so many of the time that passes.
const STEERING_DIVISOR: u64 = 8000;

/// In microseconds. A member that is behind by less has only had slow messages.
const LAG_MIN: u64 = 10_000;

const LEAPS_KEPT: usize = 16;

/// Compare timestamps alone only if no member has left between them.
#[repr(align(64))] // Often written, so it gets a cache line of its own.
pub struct Clock {
    generation: AtomicU64,
    timestamp: AtomicU64,
    unix_micros: AtomicU64,
    /// The steady time at which the raw clock showed zero.
    origin: AtomicU64,
    stamp: AtomicU64,
    /// What a clock at half speed would have shown then, to have reached every stamp in time.
    stamp_origin: AtomicU64,
    /// Whether a tick of the change stream has reached this member.
    orders_stream: AtomicBool,
    /// The last generations that it has adopted, each with the timestamp that it has leapt from.
    leaps: Mutex<VecDeque<(Epoch, u64)>>,
    /// See [`Self::lagged_until`].
    lagged_until: AtomicU64,
    /// The uptime of the last steering.
    steered_at: AtomicU64,
    day: Day,
    floor: Floor,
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
    /// What a member adds to its timestamp as it adopts a generation. All hear of that before any is given a page that only
    /// the dead knew. So where a dead member's timestamps prove to be below it, they too can be compared with later ones.
    const LEAP: u64 = 1 << 26;

    /// Only the control node begins with its time of day. A newcomer's would make all others leap, each at another instant.
    pub(crate) fn new(runtime: &Runtime, is_control_node: bool) -> Self {
        let (generation, timestamp, unix_micros, orders_stream) = Default::default();
        let runtime = runtime.clone();
        Self {
            generation,
            timestamp,
            unix_micros,
            origin: if is_control_node { origin_of_day(&runtime, uptime) } else { 0 }.into(),
            stamp: AtomicU64::default(),
            stamp_origin: AtomicU64::default(),
            orders_stream,
            leaps: Mutex::default(),
            lagged_until: AtomicU64::default(),
            steered_at: AtomicU64::default(),
            day: Day::new(&runtime),
            floor: Floor::new(&runtime),
            runtime,
        }
    }

    #[inline]
    pub fn day(&self) -> &Day {
        &self.day
    }

    #[inline]
    pub fn floor(&self) -> &Floor {
        &self.floor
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

    pub(crate) fn leap(&self, generation: Epoch) {
        let mut leaps = self.leaps.lock();
        let length = if self.runtime.planted(Bug("ClockDoesNotLeap")) { 0 } else { Self::LEAP };
        leaps.push_back((generation, self.timestamp.fetch_add(length, Ordering::SeqCst)));
        if leaps.len() > LEAPS_KEPT {
            leaps.pop_front();
        }
    }

    /// A timestamp that this member has reached, or will, as it adopts any generation after `epoch`.
    pub fn first_leap_after(&self, epoch: Epoch) -> u64 {
        let leaps = self.leaps.lock();
        match leaps.iter().position(|&(generation, _)| generation > epoch) {
            Some(0) if leaps.len() == LEAPS_KEPT => 0,
            first => first.map_or(self.now(), |at| leaps[at].1) + Self::LEAP,
        }
    }

    /// The steady time. It is no earlier than any that it has given or heard of.
    pub fn steady_time(&self) -> u64 {
        let now = self.origin.load(Ordering::SeqCst) + uptime(&self.runtime);
        self.unix_micros.fetch_max(now, Ordering::SeqCst).max(now)
    }

    /// By how many microseconds the steady time is ahead of the time of day.
    pub fn lead(&self) -> i64 {
        self.origin.load(Ordering::SeqCst).wrapping_sub(self.day.origin()).cast_signed()
    }

    /// For each tick of the change stream. It takes a little off the lead, since what drift had added to that would
    /// look like a step of the clocks after the next cold start.
    pub fn steer(&self) {
        self.orders_stream.store(true, Ordering::Relaxed);
        self.floor.set_heeded(true);
        let now = uptime(&self.runtime);
        let passed = now.saturating_sub(self.steered_at.fetch_max(now, Ordering::SeqCst));
        let most = STEERING_MAX.min((passed / STEERING_DIVISOR).cast_signed());
        let step = self.lead().clamp(-most, most);
        let steered = |origin: u64| origin.checked_sub_signed(step);
        _ = self.origin.fetch_update(Ordering::SeqCst, Ordering::SeqCst, steered);
    }

    /// Whether a suspend may have stopped the steady time, while the change stream goes by it. See [`Day::compare`].
    #[inline]
    pub fn may_be_behind(&self) -> bool {
        self.orders_stream.load(Ordering::Relaxed) && self.day.has_stepped()
    }

    /// The steady time at which this member last learnt that it was well behind, as after a pause of its machine in
    /// which all clocks stood still. It may have dated commits too early until then.
    pub fn lagged_until(&self) -> u64 {
        self.lagged_until.load(Ordering::SeqCst)
    }

    fn leap_to(&self, time: u64) {
        if self.unix_micros() < time {
            let origin = time.saturating_sub(uptime(&self.runtime));
            // After a suspend that its clocks have shown, it has dated no commit.
            if origin > self.origin.load(Ordering::SeqCst) + LAG_MIN
                && self.orders_stream.load(Ordering::Relaxed)
                && !self.day.has_stepped()
            {
                raise(&self.lagged_until, time);
            }
            raise(&self.origin, origin);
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

    /// The same, as a stamp.
    pub fn stamp(&self) -> SystemTime {
        let time = self.shown_time();
        self.note_stamp(micros_of(time));
        time
    }

    fn note_stamp(&self, stamp: u64) {
        raise(&self.stamp_origin, stamp.saturating_sub(uptime(&self.runtime) / 2));
        raise(&self.stamp, stamp);
    }

    /// A reading with the steady time of this instant.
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

/// Microseconds on the raw clock.
fn uptime(runtime: &Runtime) -> u64 {
    match runtime.planted(Bug("SteadyTimeIsSlewed")) {
        true => slewed_uptime(runtime),
        false => runtime.raw_now().as_nanos() / 1000,
    }
}

/// Microseconds on the monotonic clock, which NTP slews just as it does the time of day.
fn slewed_uptime(runtime: &Runtime) -> u64 {
    runtime.now().as_nanos() / 1000
}

/// The time of day at which `clock` showed zero. A pause between the two readings only lowers it.
fn origin_of_day(runtime: &Runtime, clock: fn(&Runtime) -> u64) -> u64 {
    (0..3).map(|_| time_of_day(runtime).saturating_sub(clock(runtime))).fold(0, u64::max)
}

fn raise(number: &AtomicU64, least: u64) {
    // Most messages bring no news, and a load leaves the cache line shared.
    if number.load(Ordering::SeqCst) < least {
        number.fetch_max(least, Ordering::SeqCst);
    }
}
