//! The handle through which a test builds a cluster, injects faults and watches what happens.

use std::any::{Any, TypeId};
use std::hash::Hasher;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use conclave_runtime::{Bug, Instant, Runtime, Sleep};
use parking_lot::{Mutex, MutexGuard};
use rand::Rng;

use crate::executor::ReadyQueue;
use crate::process::ProcessState;
use crate::state::State;
use crate::{DeviceSpeed, LinkQuality, Process};

/// The process behind [`World::runtime`].
const TEST_PROCESS: usize = 0;

/// How the world behaves where no fault says otherwise. See [`World::configure`].
#[derive(Clone, Debug)]
pub struct Settings {
    pub link: LinkQuality,
    pub device: DeviceSpeed,
    /// What [`Runtime::parallelism`] answers. Each run draws its own.
    pub parallelism: usize,
    /// Whether [`Runtime::buggify`] ever answers true.
    pub buggify: bool,
    /// The share of polls before which a task is held up, for at most `longest_hiccup`.
    pub hiccup_chance: f64,
    pub longest_hiccup: Duration,
    /// The simulated time at which a run is taken to be stuck.
    pub time_limit: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            link: LinkQuality::default(),
            device: DeviceSpeed::default(),
            parallelism: 1,
            buggify: true,
            hiccup_chance: 0.01,
            longest_hiccup: Duration::from_millis(2),
            time_limit: Duration::from_secs(600),
        }
    }
}

/// Where and when an observed event happened.
#[derive(Clone, Debug)]
pub struct Origin {
    pub process: Process,
    /// The time since the run began.
    pub time: Duration,
}

/// The event that checkers get for each [`Runtime::probe`]. Use it to strike at a rare moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Probe(pub &'static str);

type Observer = Arc<Mutex<dyn FnMut(&Origin, &dyn Any) + Send>>;

/// A cheap handle to a [`crate::Simulation`]'s processes, network and devices.
#[derive(Clone)]
pub struct World(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    seed: u64,
    state: Mutex<State>,
    /// Apart from `state`, so that a task can be woken under that lock.
    pub(crate) ready: Arc<ReadyQueue>,
    observers: Mutex<Vec<(TypeId, Observer)>>,
    has_observers: AtomicBool,
    /// The process whose code is running, for the log.
    running: AtomicUsize,
}

impl World {
    pub(crate) fn new(seed: u64) -> Self {
        let world = Self(Arc::new(Shared {
            seed,
            state: Mutex::new(State::new(seed)),
            ready: Arc::default(),
            observers: Mutex::default(),
            has_observers: AtomicBool::new(false),
            running: AtomicUsize::new(TEST_PROCESS),
        }));
        world.process("test").boot();
        world
    }

    pub fn seed(&self) -> u64 {
        self.0.seed
    }

    pub fn configure(&self, change: impl FnOnce(&mut Settings)) {
        let mut settings = self.lock().settings.clone();
        change(&mut settings);
        self.lock().settings = settings;
    }

    /// The process called `name`. If there is none it is made, but not started.
    pub fn process(&self, name: &str) -> Process {
        let mut state = self.lock();
        let index =
            state.processes.iter().position(|process| &*process.name == name).unwrap_or_else(
                || {
                    // No two clocks agree, so that comparing one process's instants with another's fails.
                    let clock_lead = state.draw(Duration::ZERO..Duration::from_secs(100_000));
                    state.processes.push(ProcessState::new(name, clock_lead));
                    state.processes.len() - 1
                },
            );
        Process { world: self.clone(), index }
    }

    /// Every process but the test's own.
    pub fn processes(&self) -> Vec<Process> {
        let count = self.lock().processes.len();
        (TEST_PROCESS + 1..count).map(|index| Process { world: self.clone(), index }).collect()
    }

    /// The runtime of the test's own process, which is called `test` and is always running.
    pub fn runtime(&self) -> Runtime {
        Process { world: self.clone(), index: TEST_PROCESS }.runtime()
    }

    /// The time since the run began.
    pub fn elapsed(&self) -> Duration {
        self.lock().now - Instant::default()
    }

    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.runtime().sleep(duration)
    }

    /// Awaits `future`, and panics if that takes longer than `limit`.
    #[track_caller]
    pub fn within<F: Future>(
        &self,
        limit: Duration,
        future: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let (runtime, caller) = (self.runtime(), std::panic::Location::caller());
        async move {
            let outcome = runtime.timeout(limit, future).await;
            outcome.unwrap_or_else(|_| {
                panic!("what {caller} waits for did not happen within {limit:?}")
            })
        }
    }

    /// Waits until `condition` holds, looking every few milliseconds. Panics after `limit`.
    #[track_caller]
    pub fn until<C: FnMut() -> bool>(
        &self,
        limit: Duration,
        mut condition: C,
    ) -> impl Future<Output = ()> + use<C> {
        let runtime = self.runtime();
        self.within(limit, async move {
            while !condition() {
                runtime.sleep(Duration::from_millis(2)).await;
            }
        })
    }

    pub fn random_in(&self, range: Range<u64>) -> u64 {
        self.lock().random.random_range(range)
    }

    pub fn random_duration(&self, range: Range<Duration>) -> Duration {
        self.lock().draw(range)
    }

    /// True with the given probability.
    pub fn chance(&self, probability: f64) -> bool {
        self.lock().chance(probability)
    }

    pub fn choose<'a, T>(&self, choices: &'a [T]) -> &'a T {
        &choices[self.random_in(0..choices.len() as u64) as usize]
    }

    /// Makes [`Runtime::planted`] answer true for `bug` in every process.
    pub fn plant(&self, bug: Bug) {
        if !Bug::CAN_BE_PLANTED {
            panic!("enable conclave-runtime's feature planted-bugs in the dev-dependencies");
        }
        self.lock().bugs.push(bug);
    }

    /// Undoes [`Self::plant`].
    pub fn uproot(&self, bug: Bug) {
        self.lock().bugs.retain(|it| *it != bug);
    }

    /// Calls `checker` for each event of type `E` that a live process gives to [`Runtime::observe`],
    /// and likewise for the simulator's own [`Probe`] and [`crate::BlocksWritten`]. A checker fails
    /// the run by panicking. It runs inside the code that it watches, and may inject faults.
    pub fn observe<E: Any>(&self, mut checker: impl FnMut(&Origin, &E) + Send + 'static) {
        let observer = move |origin: &Origin, event: &dyn Any| {
            checker(origin, event.downcast_ref().expect("observers are chosen by type"));
        };
        self.0.observers.lock().push((TypeId::of::<E>(), Arc::new(Mutex::new(observer))));
        self.0.has_observers.store(true, Ordering::Relaxed);
    }

    /// For a second system in this world, whose processes' names begin with `prefix`. The checkers so far no longer
    /// see those, and the ones that `install` adds see only those.
    pub fn set_apart<R>(&self, prefix: &'static str, install: impl FnOnce() -> R) -> R {
        let earlier = self.0.observers.lock().len();
        let installed = install();
        for (index, (_, observer)) in self.0.observers.lock().iter_mut().enumerate() {
            let inner = observer.clone();
            *observer = Arc::new(Mutex::new(move |origin: &Origin, event: &dyn Any| {
                if origin.process.name().starts_with(prefix) == (index >= earlier) {
                    inner.lock()(origin, event);
                }
            }));
        }
        installed
    }

    /// Drops every checker, for a test that takes the whole world back in time.
    pub fn drop_observers(&self) {
        self.0.observers.lock().clear();
    }

    /// Has the buggified `site` fire at this share of visits, whatever the seed, until all is healed.
    pub fn force_buggify(&self, site: &'static str, chance: f64) {
        self.lock().forced_sites.insert(site, chance);
    }

    /// How often the probe called `name` has run, or the buggified site of that name has fired.
    pub fn probe_count(&self, name: &str) -> u64 {
        self.lock().probes.get(name).copied().unwrap_or(0)
    }

    /// A hash of everything that has happened. Two runs of one seed must agree on it.
    pub fn fingerprint(&self) -> u64 {
        self.lock().fingerprint.finish()
    }

    /// Ends every fault: repairs links and devices, resumes what is paused, restarts what is dead and
    /// has a program, and stops buggifying. Lost or corrupted data stays so.
    pub fn heal(&self) {
        self.repair_network();
        let mut state = self.lock();
        state.settings.buggify = false;
        state.forced_sites.clear();
        state.processes.iter_mut().for_each(|it| (it.lag, it.stolen) = (Duration::ZERO, 0.0));
        (0..state.devices.len()).for_each(|device| state.repair_device(device));
        drop(state);
        self.processes().iter().for_each(Process::revive);
    }

    /// [Heals](World::heal) everything, and panics unless `progress` then ends within `limit`.
    #[track_caller]
    pub fn heal_and_demand<F: Future>(
        &self,
        limit: Duration,
        progress: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        self.heal();
        self.within(limit, progress)
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.state.lock()
    }

    pub(crate) fn try_lock(&self) -> Option<MutexGuard<'_, State>> {
        self.0.state.try_lock()
    }

    pub(crate) fn set_running(&self, process: Option<usize>) {
        self.0.running.store(process.unwrap_or(TEST_PROCESS), Ordering::Relaxed);
    }

    pub(crate) fn running(&self) -> Process {
        Process { world: self.clone(), index: self.0.running.load(Ordering::Relaxed) }
    }

    pub(crate) fn has_observers(&self) -> bool {
        self.0.has_observers.load(Ordering::Relaxed)
    }

    pub(crate) fn report(&self, process: usize, event: &dyn Any) {
        let interested: Vec<Observer> = {
            let observers = self.0.observers.lock();
            let interested = observers.iter().filter(|(kind, _)| *kind == event.type_id());
            interested.map(|(_, observer)| observer.clone()).collect()
        };
        for observer in interested {
            let origin = Origin {
                process: Process { world: self.clone(), index: process },
                time: self.elapsed(),
            };
            observer.try_lock().expect("a checker caused an event that it checks")(&origin, event);
        }
    }

    pub(crate) fn report_landed_writes(&self) {
        let landed = std::mem::take(&mut self.lock().landed);
        landed.iter().for_each(|(process, written)| self.report(*process, written));
    }

    pub(crate) fn forget_observers(&self) {
        let observers = std::mem::take(&mut *self.0.observers.lock());
        drop(observers);
    }
}
