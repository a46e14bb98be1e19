//! Everything that the simulator's one lock guards, and the queue of future events.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::hash::Hasher;
use std::ops::Range;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use conclave_runtime::{Bug, Instant};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHasher;
use slab::Slab;

use crate::device::{BlocksWritten, DeviceState};
use crate::executor::Task;
use crate::network::{End, Network};
use crate::process::{Life, ProcessState};
use crate::world::Settings;

/// Something that will happen at a known time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Event {
    /// The timer in this slot fires, if it is still the one that was set.
    Timer { slot: usize },
    /// The task that was held up in this timer slot goes on.
    Hiccup { slot: usize },
    /// The oldest segment on its way to this end arrives.
    Arrival(End),
    /// A device finishes an operation.
    Completion { device: usize, operation: u64 },
}

pub(crate) struct Timer {
    pub(crate) life: Life,
    /// The serial number of the event that fires it. Slots are reused, and events never withdrawn.
    pub(crate) serial: u64,
    pub(crate) waker: Option<Waker>,
}

pub(crate) struct State {
    pub(crate) settings: Settings,
    pub(crate) now: Instant,
    pub(crate) random: Pcg64Mcg,
    /// Decides how blocks tear, and nothing else.
    pub(crate) tears: Pcg64Mcg,
    pub(crate) fingerprint: FxHasher,
    events: BinaryHeap<Reverse<(Instant, u64, Event)>>,
    next_serial: u64,
    pub(crate) timers: Slab<Timer>,
    pub(crate) processes: Vec<ProcessState>,
    /// Tasks of killed processes, which the executor drops outside the lock.
    pub(crate) dead_tasks: Vec<Arc<Task>>,
    pub(crate) network: Network,
    pub(crate) devices: Vec<DeviceState>,
    /// Writes that have landed, which the executor shows to the checkers outside the lock.
    pub(crate) landed: Vec<(usize, BlocksWritten)>,
    pub(crate) bugs: Vec<Bug>,
    /// The buggified sites that the test has taken from the seed, and how often each fires.
    pub(crate) forced_sites: BTreeMap<&'static str, f64>,
    pub(crate) probes: BTreeMap<&'static str, u64>,
}

impl State {
    pub(crate) fn new(seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        Self {
            settings: Settings { parallelism: random.random_range(1..=4), ..Settings::default() },
            now: Instant::default(),
            tears: Pcg64Mcg::seed_from_u64(!seed),
            random,
            fingerprint: FxHasher::default(),
            events: BinaryHeap::new(),
            next_serial: 0,
            timers: Slab::new(),
            processes: Vec::new(),
            dead_tasks: Vec::new(),
            network: Network::default(),
            devices: Vec::new(),
            landed: Vec::new(),
            bugs: Vec::new(),
            forced_sites: BTreeMap::new(),
            probes: BTreeMap::new(),
        }
    }

    /// A number that this run has not used before.
    pub(crate) fn serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.next_serial
    }

    pub(crate) fn schedule(&mut self, time: Instant, event: Event) -> u64 {
        let serial = self.serial();
        self.events.push(Reverse((time, serial, event)));
        serial
    }

    pub(crate) fn next_event_time(&self) -> Option<Instant> {
        self.events.peek().map(|Reverse((time, ..))| *time)
    }

    /// Carries out every event whose time has come.
    pub(crate) fn fire_due_events(&mut self) {
        while self.next_event_time().is_some_and(|time| time <= self.now) {
            let Reverse((_, serial, event)) = self.events.pop().expect("there is a next event");
            match event {
                Event::Timer { slot } => {
                    let timer = self.timers.get_mut(slot).filter(|timer| timer.serial == serial);
                    wake(timer.and_then(|timer| timer.waker.take()));
                }
                Event::Hiccup { slot } => wake(self.timers.remove(slot).waker),
                Event::Arrival(end) => self.arrive(end),
                Event::Completion { device, operation } => self.complete(device, operation),
            }
        }
    }

    pub(crate) fn chance(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random_bool(probability)
    }

    /// A duration from `range`, or its start if it is empty.
    pub(crate) fn draw(&mut self, range: Range<Duration>) -> Duration {
        let spread = range.end.saturating_sub(range.start).as_nanos() as u64;
        range.start + Duration::from_nanos(self.random.random_range(0..spread.max(1)))
    }

    /// Mixes bytes that the code under test produced into the run's fingerprint.
    pub(crate) fn witness(&mut self, bytes: &[u8]) {
        self.fingerprint.write(bytes);
    }
}

/// Waking only queues a task, so it is safe under the simulator's lock.
pub(crate) fn wake(waker: Option<Waker>) {
    if let Some(waker) = waker {
        waker.wake();
    }
}
