//! The logical clock that orders conflicting work, and the positions that it gives to commits.
//!
//! It is a Lamport clock, whose [`Reading`] rides on every lock message. So of two conflicting pieces of
//! work that each tick it under their latches, the later gets the larger timestamp, wherever they ran.
//!
//! The clock lives in memory, and what only a dead member had seen of it is lost. But nobody gets that
//! member's locks before adopting a generation without it, and by then it is fenced: nothing that it does in that
//! generation becomes durable. So generation and timestamp together order conflicts through any failure.
//!
//! A reading also has the latest time of day that any commit was given. So while nobody dies, the later of two
//! conflicting commits never has the earlier time, however wrong the machines' clocks are.
//!
//! The change stream needs a little more. A record is in its log before any page that it had latched can leave,
//! and the reading that goes with that page is taken later still. So it covers all earlier records of that log too.

use std::sync::atomic::{AtomicU64, Ordering};

use conclave_types::Epoch;
use serde::{Deserialize, Serialize};

/// Compare timestamps alone only if no member has left between them.
#[derive(Debug, Default)]
#[repr(align(64))] // Often written, so it gets a cache line of its own.
pub struct Clock {
    generation: AtomicU64,
    timestamp: AtomicU64,
    unix_micros: AtomicU64,
}

/// What a message carries, so that work after its receipt is ordered after work before its sending.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Reading {
    generation: Epoch,
    timestamp: u64,
    unix_micros: u64,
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

    /// The time for a commit that is made when this machine's clock shows `unix_micros`.
    pub(crate) fn date(&self, unix_micros: u64) -> u64 {
        self.unix_micros.fetch_max(unix_micros, Ordering::SeqCst).max(unix_micros)
    }

    /// The same, but later than any time that it has given or heard of.
    pub fn date_uniquely(&self, unix_micros: u64) -> u64 {
        self.date(unix_micros);
        self.unix_micros.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// The latest time that it has given or heard of.
    pub fn unix_micros(&self) -> u64 {
        self.unix_micros.load(Ordering::SeqCst)
    }

    pub fn reading(&self) -> Reading {
        let unix_micros = self.unix_micros();
        Reading { generation: self.generation(), timestamp: self.now(), unix_micros }
    }

    pub fn observe(&self, reading: Reading) {
        self.enter(reading.generation);
        self.advance(reading.timestamp);
        raise(&self.unix_micros, reading.unix_micros);
    }
}

fn raise(number: &AtomicU64, least: u64) {
    // Most messages bring no news, and a load leaves the cache line shared.
    if number.load(Ordering::SeqCst) < least {
        number.fetch_max(least, Ordering::SeqCst);
    }
}
