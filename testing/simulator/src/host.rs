//! What a simulated process sees through its runtime.

use std::any::Any;
use std::hash::{BuildHasher, BuildHasherDefault};
use std::io;
use std::path::Path;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll, Wake};
use std::time::{Duration, SystemTime};

use conclave_runtime::host::Host;
use conclave_runtime::{Bug, Device, Instant, Listener, Sleep, Stream, ThreadUsage};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rustc_hash::FxHasher;

use crate::executor::Task;
use crate::process::Life;
use crate::state::{Event, Timer};
use crate::{Probe, World, device, socket};

/// The time of day when every run starts: 2026-01-01.
const START_SECONDS: i64 = 1_767_225_600;

/// Real timers have a grain of a millisecond, and nothing should come to depend on a finer one.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// The share of runs in which a buggified site is armed, and of visits at which it then fires.
const BUGGIFY_CHANCE: f64 = 0.25;

#[derive(Clone)]
pub(crate) struct SimulatedHost {
    pub(crate) world: World,
    pub(crate) life: Life,
    pub(crate) dedicated: bool,
}

impl Host for SimulatedHost {
    fn now(&self) -> Instant {
        self.world.lock().clock_of(self.life.process)
    }

    fn now_in_waker(&self) -> Option<Instant> {
        Some(self.world.try_lock()?.clock_of(self.life.process))
    }

    fn raw_now(&self) -> Instant {
        self.world.lock().raw_clock_of(self.life.process)
    }

    fn wall_clock(&self) -> SystemTime {
        let state = self.world.lock();
        let start = START_SECONDS + state.processes[self.life.process].wall_clock_error_seconds;
        let since_1970 = (start.max(0) as u64 * 1_000_000_000 + state.now.as_nanos())
            .saturating_add_signed(state.slewed_nanos_of(self.life.process));
        let running = SystemTime::UNIX_EPOCH + Duration::from_nanos(since_1970)
            - state.processes[self.life.process].wall_clock_lag;
        state.processes[self.life.process].stopped_wall_clock.unwrap_or(running)
    }

    fn sleep_until(&self, deadline: Instant) -> Sleep {
        Box::pin(SimulatedSleep {
            world: self.world.clone(),
            life: self.life,
            deadline,
            slot: None,
        })
    }

    fn spawn(&self, future: BoxFuture<'static, ()>) {
        let mut state = self.world.lock();
        if !state.is_alive(self.life) {
            drop(state);
            return drop(future);
        }
        let entry = state.processes[self.life.process].tasks.vacant_entry();
        let task = Arc::new(Task {
            life: self.life,
            slot: entry.key(),
            dedicated: self.dedicated,
            future: Mutex::new(Some(future)),
            queued: AtomicBool::new(false),
            turn_at: Mutex::default(),
            ready: Arc::downgrade(&self.world.0.ready),
        });
        entry.insert(task).wake_by_ref();
    }

    fn dedicated(self: Arc<Self>, _name: &str) -> Arc<dyn Host> {
        Arc::new(Self { dedicated: true, ..Self::clone(&self) })
    }

    fn parallelism(&self) -> usize {
        if self.dedicated { 1 } else { self.world.lock().settings.parallelism }
    }

    fn thread_usage(&self) -> ThreadUsage {
        let mut state = self.world.lock();
        let now = state.now;
        state.processes[self.life.process].thread_usage(now)
    }

    fn random(&self) -> u64 {
        self.world.lock().random.random()
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Stream>> {
        Box::pin(socket::connect(self, address))
    }

    fn listen(&self, address: &str) -> io::Result<Listener> {
        socket::listen(self, address)
    }

    fn adopt(&self, stream: Stream) -> io::Result<Stream> {
        Ok(stream)
    }

    fn open_device<'a>(
        &'a self,
        path: &'a Path,
        create_size: Option<u64>,
    ) -> BoxFuture<'a, io::Result<Device>> {
        Box::pin(async move { device::open(self, path, create_size) })
    }

    fn planted(&self, bug: Bug) -> bool {
        self.world.lock().bugs.contains(&bug)
    }

    fn probe(&self, name: &'static str) {
        *self.world.lock().probes.entry(name).or_default() += 1;
        tracing::debug!("probe: {name}");
        self.observe(&Probe(name));
    }

    fn buggify(&self, name: &'static str) -> bool {
        // Arming depends on the seed and the name alone, so that a new site disturbs no other.
        let site = BuildHasherDefault::<FxHasher>::default().hash_one((self.world.seed(), name));
        let mut state = self.world.lock();
        let is_armed = || Pcg64Mcg::seed_from_u64(site).random_bool(BUGGIFY_CHANCE);
        let fires = match state.forced_sites.get(name) {
            Some(&chance) => chance > 0.0 && state.chance(chance),
            None => state.settings.buggify && is_armed() && state.chance(BUGGIFY_CHANCE),
        };
        *state.probes.entry(name).or_default() += u64::from(fires);
        fires
    }

    fn is_observed(&self) -> bool {
        self.world.has_observers()
    }

    fn observe(&self, event: &dyn Any) {
        if self.is_observed() && self.world.lock().is_alive(self.life) {
            self.world.report(self.life.process, event);
        }
    }
}

struct SimulatedSleep {
    world: World,
    life: Life,
    deadline: Instant,
    slot: Option<usize>,
}

impl Future for SimulatedSleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let this = self.get_mut();
        let mut state = this.world.lock();
        let remaining = this.deadline - state.clock_of(this.life.process);
        if remaining.is_zero() {
            return Poll::Ready(());
        }
        let life = this.life;
        let slot = *this
            .slot
            .get_or_insert_with(|| state.timers.insert(Timer { life, serial: 0, waker: None }));
        // With no waker, the timer is new or was disturbed by a jump of the clock.
        if state.timers[slot].waker.replace(context.waker().clone()).is_none() {
            let remaining = state.processes[life.process].slew.true_length(remaining);
            let time = state.now + remaining + state.draw(Duration::ZERO..TIMER_GRAIN);
            state.timers[slot].serial = state.schedule(time, Event::Timer { slot });
        }
        Poll::Pending
    }
}

impl Drop for SimulatedSleep {
    fn drop(&mut self) {
        if let Some(slot) = self.slot {
            self.world.lock().timers.remove(slot);
        }
    }
}
