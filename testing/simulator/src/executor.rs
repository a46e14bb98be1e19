//! Runs tasks in a seeded order, and moves the clock when none is ready.

use std::hash::Hasher;
use std::ops::Deref;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use conclave_runtime::Instant;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::Rng;

use crate::World;
use crate::process::Life;
use crate::state::{Event, State, Timer};

/// The simulated time that one poll takes, so that a task that keeps yielding cannot stop the clock.
const POLL_TIME: Duration = Duration::from_nanos(500);

pub(crate) type ReadyQueue = Mutex<Vec<Arc<Task>>>;

pub(crate) struct Task {
    pub(crate) life: Life,
    /// Its place in its process's table of tasks.
    pub(crate) slot: usize,
    /// Whether it stands for work on a dedicated thread.
    pub(crate) dedicated: bool,
    pub(crate) future: Mutex<Option<BoxFuture<'static, ()>>>,
    pub(crate) queued: AtomicBool,
    /// In an overloaded process, when it is to get the thread for which it is waiting.
    pub(crate) turn_at: Mutex<Option<Instant>>,
    pub(crate) ready: Weak<ReadyQueue>,
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if !self.queued.swap(true, Ordering::Relaxed)
            && let Some(ready) = self.ready.upgrade()
        {
            ready.lock().push(self);
        }
    }
}

/// Marks the future given to [`Simulation::block_on`] as ready.
struct Driver(AtomicBool);

impl Wake for Driver {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// One run. It owns every simulated task, and dereferences to the [`World`] that they live in.
pub struct Simulation {
    world: World,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self { world: World::new(seed) }
    }

    /// A handle that futures can keep.
    pub fn world(&self) -> World {
        self.world.clone()
    }

    /// Runs the world until `future` ends. The future belongs to no process, so no fault stops it:
    /// work that should pause and die with a process must be spawned on that process's runtime.
    ///
    /// Panics if any task does, if nothing more can happen, or at [`crate::Settings::time_limit`].
    pub fn block_on<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        let driver = Arc::new(Driver(AtomicBool::new(true)));
        let waker = Waker::from(driver.clone());
        loop {
            if driver.0.swap(false, Ordering::Relaxed) {
                self.world.lock().now += POLL_TIME;
                self.world.set_running(None);
                if let Poll::Ready(output) = future.as_mut().poll(&mut Context::from_waker(&waker))
                {
                    return output;
                }
            }
            self.step(&driver);
        }
    }

    /// Runs the world for `duration`.
    pub fn run_for(&self, duration: Duration) {
        self.block_on(self.world.sleep(duration));
    }

    /// Does one thing: tidies up after the last step, polls a task, or jumps to the next event.
    fn step(&self, driver: &Driver) {
        let mut state = self.world.lock();
        state.fire_due_events();
        if !state.dead_tasks.is_empty() || !state.landed.is_empty() {
            drop(state);
            self.world.report_landed_writes();
            return self.drop_dead_tasks();
        }
        let limit = state.settings.time_limit;
        assert!(
            state.now.as_nanos() <= limit.as_nanos() as u64,
            "still running after {limit:?} of simulated time"
        );
        if let Some(task) = self.choose_task(&mut state) {
            drop(state);
            self.poll(task);
        } else if !driver.0.load(Ordering::Relaxed) {
            state.now = state
                .next_event_time()
                .expect("deadlock: every task waits, and no timer, packet or write is due");
        }
    }

    fn choose_task(&self, state: &mut State) -> Option<Arc<Task>> {
        let mut ready = self.world.0.ready.lock();
        while !ready.is_empty() {
            let index = state.random.random_range(0..ready.len());
            let task = ready.swap_remove(index);
            task.queued.store(false, Ordering::Relaxed);
            if !state.is_alive(task.life) {
                continue;
            }
            let process = &mut state.processes[task.life.process];
            if process.holds_back(&task) {
                process.held_back.push(task);
            } else if awaits_its_turn(state, &task) {
                continue;
            } else if state.chance(state.settings.hiccup_chance) {
                // As on a busy machine, packets and timers may overtake it.
                let time = state.now + state.draw(Duration::ZERO..state.settings.longest_hiccup);
                hold_up(state, task, time);
            } else {
                state.now += POLL_TIME;
                state.fingerprint.write_u64(state.now.as_nanos());
                state.fingerprint.write_usize(task.life.process << 24 | task.slot);
                return Some(task);
            }
        }
        None
    }

    fn poll(&self, task: Arc<Task>) {
        let mut slot = task.future.lock();
        let Some(future) = slot.as_mut() else { return };
        self.world.set_running(Some(task.life.process));
        if future.as_mut().poll(&mut Context::from_waker(&Waker::from(task.clone()))).is_ready() {
            *slot = None;
            let mut state = self.world.lock();
            if state.is_alive(task.life) {
                state.processes[task.life.process].tasks.remove(task.slot);
            }
        }
    }

    fn drop_dead_tasks(&self) {
        let tasks = std::mem::take(&mut self.world.lock().dead_tasks);
        for task in tasks {
            *task.future.lock() = None;
        }
    }
}

/// Whether a ready task of an overloaded process must wait for a thread. If so it will be woken again.
fn awaits_its_turn(state: &mut State, task: &Arc<Task>) -> bool {
    let lag = state.processes[task.life.process].lag;
    let mut turn_at = task.turn_at.lock();
    if turn_at.take_if(|time| *time <= state.now).is_some() || lag.is_zero() || task.dedicated {
        return false;
    }
    if turn_at.is_none() {
        let time = state.now + state.draw(lag / 2..lag);
        hold_up(state, task.clone(), *turn_at.insert(time));
    }
    true
}

fn hold_up(state: &mut State, task: Arc<Task>, time: Instant) {
    let slot = state.timers.vacant_key();
    let serial = state.schedule(time, Event::Hiccup { slot });
    state.timers.insert(Timer { life: task.life, serial, waker: Some(task.into()) });
}

impl Deref for Simulation {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

/// Tasks, programs and checkers hold handles to the world, so those cycles are broken by hand.
impl Drop for Simulation {
    fn drop(&mut self) {
        // After a broken invariant, a destructor might panic again and hide the first message.
        if std::thread::panicking() {
            return;
        }
        let mut state = self.world.lock();
        (0..state.processes.len()).for_each(|process| state.kill(process));
        let programs: Vec<_> =
            state.processes.iter_mut().map(|process| process.program.take()).collect();
        drop(state);
        drop(programs);
        self.drop_dead_tasks();
        self.world.forget_observers();
    }
}
