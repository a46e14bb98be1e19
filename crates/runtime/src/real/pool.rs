//! The threads that run tasks: as few as keep up with the work.
//!
//! Waking a thread costs about as much as serving a payment. A pool that steals work wakes one
//! whenever two tasks are ready, and so spent up to a quarter of an instance on that (journal 220). Here all
//! tasks wait in one queue, and a further thread is called only once that has not been empty for a
//! while, and on a shared machine only as far as `demand` allows. Tokio still provides the sockets and timers: the workers
//! take turns to poll its driver.
//!
//! Clients that converse wait for every such wake-up, many times in a row. So in a *hurry* a worker that runs out of work
//! polls before it sleeps: the last for a moment, and any other for no longer than it has worked (journal 1040).
//!
//! # Invariants
//!
//! 1. **Nothing that is ready is slept through.** A worker sleeps only while another has the driver
//!    or has lately begun a task, and every task that is queued wakes whoever waits in the driver.
//! 2. **A long poll holds up others for a few milliseconds at most,** if a thread is left. The watcher, which
//!    runs no task, then calls one.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::task::{Poll, Waker};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use async_task::{Runnable, ScheduleInfo, WithInfo};
use crossbeam_utils::CachePadded;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::runtime::{Builder, Handle};

use super::STACK_BYTES;
use super::alert::{Alert, HURRY, POLL_SPAN};
use super::demand::Demand;
use super::run_queue::RunQueue;
use super::threads::own_idle_time;
use crate::BusyMutex;

/// Tasks must have been waiting for so long on end before a thread is called, and again before the next.
const PATIENCE: Duration = Duration::from_micros(400);
/// Each so many that wait for one thread make it less patient. They take about that long to run.
const CROWD: usize = 32;
/// The patience in a hurry. With less, so many threads wake that they slow each other (journal 931).
const HURRIED_PATIENCE: Duration = Duration::from_micros(100);
/// A hurry is renewed at most so often.
const RENEWAL: Duration = Duration::from_millis(1);
/// The most work that a worker may go on to poll for.
const CREDIT_MAX: Duration = Duration::from_micros(300);
/// A worker that polls comes back after so long, to see whether it still should.
const POLL_SLICE: Duration = Duration::from_micros(50);
/// How often busy workers look at the sockets and timers.
const DRIVER_INTERVAL: Duration = Duration::from_micros(100);
/// A worker that has been in one poll for so long is no longer counted on.
const STALL: Duration = Duration::from_millis(1);
/// Between two looks of one that has not got the driver.
const SPINS: usize = 16;
/// Counting those that have stepped aside.
const THREADS_MAX: usize = 512;

thread_local! {
    /// The pool whose driver this thread is polling.
    static DRIVEN: Cell<*const Pool> = const { Cell::new(std::ptr::null()) };
    /// The task that this thread is polling wants the others to run first.
    static IS_YIELDING: Cell<bool> = const { Cell::new(false) };
}

/// Sends the running task to the very end of the queue, even if it is urgent.
pub(crate) fn note_yield() {
    IS_YIELDING.set(true);
}

pub(super) struct Pool {
    handle: Handle,
    /// `None` once the pool is closed.
    driver: Mutex<Option<tokio::runtime::Runtime>>,
    /// The most workers that may be awake, apart from those that have stepped aside.
    width: usize,
    state: CachePadded<Mutex<State>>,
    /// A task is ready, or the driver is free. Those who poll look at this, and leave the lock to those who have work.
    is_wanted: CachePadded<AtomicBool>,
    started: Instant,
    /// In nanoseconds since then.
    hurried_at: AtomicU64,
    watcher: Condvar,
    worker_ended: Condvar,
}

struct State {
    queue: RunQueue<Runnable>,
    /// Since when each worker that came for a task has left others behind.
    backlog_since: Option<Instant>,
    /// When a worker last came for work.
    served_at: Instant,
    hurried_until: Instant,
    alert: Alert,
    demand: Demand,
    driver: Driver,
    workers: Vec<Worker>,
    /// The last to fall asleep is woken first, as its cache is the warmest.
    sleepers: Vec<(usize, Thread)>,
    aside: usize,
    ended: usize,
    is_watcher_resting: bool,
    is_closed: bool,
}

#[derive(Clone, Copy)]
struct Worker {
    /// When it last came for a duty.
    came_at: Instant,
    /// It has been polling a task since then.
    is_running: bool,
    /// When its last task ended.
    worked_at: Instant,
    /// By how much its work has lately outweighed its idleness.
    credit: Duration,
}

impl Worker {
    fn new(now: Instant) -> Self {
        Self { came_at: now, is_running: false, worked_at: now, credit: Duration::ZERO }
    }

    /// Returns the time of the task that it comes from.
    fn come(&mut self, now: Instant) -> Duration {
        let time = now - std::mem::replace(&mut self.came_at, now);
        if std::mem::take(&mut self.is_running) {
            (self.worked_at, self.credit) = (now, (self.credit + time).min(CREDIT_MAX));
            time
        } else {
            self.credit = self.credit.saturating_sub(time);
            Duration::ZERO
        }
    }
}

enum Driver {
    FreeSince(Instant),
    /// A worker is polling it, and will look at the queue next.
    Taken,
    /// A worker waits in it.
    Waiting(Waker),
}

enum Duty {
    Run(Runnable),
    PollDriver,
    WaitInDriver,
    /// Again and again, until there is a task.
    KeepPollingDriver,
    /// The same, while another has the driver.
    Spin,
    Sleep,
    End,
}

impl Pool {
    pub fn start(width: usize, share: usize) -> io::Result<Arc<Self>> {
        let own = Arc::new(OnceLock::<Weak<Self>>::new());
        let hook = {
            let own = own.clone();
            move || _ = own.get().and_then(Weak::upgrade).inspect(|pool| pool.rouse_if_needed())
        };
        let mut builder = Builder::new_current_thread();
        let driver =
            builder.enable_all().on_thread_park(hook.clone()).on_thread_unpark(hook).build()?;
        let (handle, driver) = (driver.handle().clone(), Mutex::new(Some(driver)));
        let now = Instant::now();
        let state = Mutex::new(State {
            queue: RunQueue::new(),
            backlog_since: None,
            served_at: now,
            hurried_until: now,
            alert: Alert::of_this_process(now),
            demand: Demand::new(share, now),
            driver: Driver::FreeSince(now),
            workers: Vec::new(),
            sleepers: Vec::new(),
            aside: 0,
            ended: 0,
            is_watcher_resting: false,
            is_closed: false,
        });
        let (watcher, worker_ended, is_wanted, hurried_at) = Default::default();
        let (state, started) = (CachePadded::new(state), now);
        let pool = Arc::new(Self {
            handle,
            driver,
            width,
            state,
            is_wanted,
            started,
            hurried_at,
            watcher,
            worker_ended,
        });
        own.get_or_init(|| Arc::downgrade(&pool));
        let watched = pool.clone();
        thread::Builder::new().name("watcher".into()).spawn(move || watched.watch())?;
        pool.call_worker(pool.state.lock());
        Ok(pool)
    }

    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    pub fn spawn(
        self: &Arc<Self>,
        future: impl Future<Output = ()> + Send + 'static,
        is_urgent: bool,
    ) {
        let pool = self.clone();
        let schedule = move |runnable, info: ScheduleInfo| {
            pool.enqueue(runnable, is_urgent && !(info.woken_while_running && IS_YIELDING.get()));
        };
        let (runnable, task) = async_task::spawn(future, WithInfo(schedule));
        task.detach();
        runnable.schedule();
    }

    pub fn hurry(&self) {
        let now = Instant::now();
        if now - self.started >= Duration::from_nanos(self.hurried_at.load(Relaxed)) + RENEWAL {
            self.hurried_at.store((now - self.started).as_nanos() as u64, Relaxed);
            let state = &mut *self.state.lock();
            state.hurried_until = now + HURRY;
            state.alert.review(now, own_idle_time);
        }
    }

    pub fn add_thread(self: &Arc<Self>) {
        let state = self.state.lock();
        if !state.queue.is_empty() {
            self.call_worker(state);
        }
    }

    pub fn stay_alert(self: &Arc<Self>, workers: usize) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.alert.raise(workers, now, own_idle_time);
        if state.awake() < state.alert.workers(now) {
            self.call_worker(state);
        }
    }

    /// Lets another thread take the caller's place during `work`.
    pub fn step_aside(&self, work: &mut dyn FnMut()) {
        self.state.lock().aside += 1;
        work();
        self.state.lock().aside -= 1;
    }

    /// Ends the threads once the queue is empty, and waits at most `limit` for that.
    pub fn close(&self, limit: Duration) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.sleepers.drain(..).for_each(|(_, thread)| thread.unpark());
        self.watcher.notify_one();
        self.rouse_driver(state);
        let is_left = |state: &mut State| state.ended < state.workers.len();
        self.worker_ended.wait_while_for(&mut self.state.lock(), is_left, limit);
        if let Some(driver) = self.driver.try_lock().and_then(|mut driver| driver.take()) {
            driver.shutdown_timeout(limit);
        }
    }

    fn enqueue(&self, task: Runnable, is_urgent: bool) {
        let mut state = self.state.lock_busy();
        state.queue.push(task, is_urgent);
        self.show_want(&state);
        // The driver's own thread is roused after its turn, which takes no system call.
        if !std::ptr::eq(DRIVEN.get(), self) {
            self.rouse_driver(state);
        }
    }

    /// Must follow each change of the queue or the driver.
    fn show_want(&self, state: &State) {
        let is_wanted = !state.queue.is_empty() || matches!(state.driver, Driver::FreeSince(_));
        if self.is_wanted.load(Relaxed) != is_wanted {
            self.is_wanted.store(is_wanted, Relaxed);
        }
    }

    /// For the tasks that the driver's own thread has queued.
    fn rouse_if_needed(&self) {
        if !self.is_wanted.load(Relaxed) {
            return;
        }
        let state = self.state.lock_busy();
        if !state.queue.is_empty() {
            self.rouse_driver(state);
        }
    }

    fn rouse_driver(&self, mut state: MutexGuard<State>) {
        if matches!(state.driver, Driver::Waiting(_))
            && let Driver::Waiting(waker) = std::mem::replace(&mut state.driver, Driver::Taken)
        {
            drop(state);
            waker.wake();
        }
    }

    fn call_worker(self: &Arc<Self>, mut state: MutexGuard<State>) {
        if state.awake() >= self.width + state.aside || state.is_closed {
            return;
        }
        if let Some((_, thread)) = state.sleepers.pop() {
            drop(state);
            thread.unpark();
        } else if state.workers.len() < THREADS_MAX.max(self.width) {
            let (pool, number) = (self.clone(), state.workers.len());
            state.workers.push(Worker::new(Instant::now()));
            drop(state);
            let thread = thread::Builder::new().name("worker".into()).stack_size(STACK_BYTES);
            let work = move || super::last_words::with_room_for_signals(|| pool.work(number));
            thread.spawn(work).expect("cannot start a thread");
        }
    }

    fn work(self: Arc<Self>, worker: usize) {
        let mut duty = self.next_duty(worker, false);
        loop {
            duty = match duty {
                Duty::Run(task) => self.run_tasks(worker, task),
                Duty::PollDriver => self.drive(worker, tokio::task::yield_now()),
                Duty::WaitInDriver => self.drive(worker, self.until_roused()),
                Duty::KeepPollingDriver => self.drive(worker, self.until_wanted()),
                Duty::Spin => self.spin(worker),
                Duty::Sleep => self.sleep(worker),
                Duty::End => break,
            };
        }
        self.state.lock().ended += 1;
        self.worker_ended.notify_one();
    }

    /// Each task is run in a poll of its own, and so with a new budget of tokio's: one whose socket
    /// is always ready must still give way.
    fn run_tasks(self: &Arc<Self>, worker: usize, first: Runnable) -> Duty {
        let mut next = Some(first);
        self.handle().block_on(poll_fn(|context| {
            IS_YIELDING.set(false);
            next.take().expect("it is polled again only with a task").run();
            match self.next_duty(worker, false) {
                Duty::Run(task) => next = Some(task),
                other => return Poll::Ready(other),
            }
            context.waker().wake_by_ref();
            Poll::Pending
        }))
    }

    fn drive(self: &Arc<Self>, worker: usize, until: impl Future<Output = ()>) -> Duty {
        DRIVEN.set(Arc::as_ptr(self));
        if let Some(driver) = &*self.driver.lock() {
            driver.block_on(until);
        }
        DRIVEN.set(std::ptr::null());
        self.next_duty(worker, true)
    }

    fn spin(self: &Arc<Self>, worker: usize) -> Duty {
        let goes_on = self.slice();
        while goes_on() {
            (0..SPINS).for_each(|_| std::hint::spin_loop());
        }
        self.next_duty(worker, false)
    }

    async fn until_wanted(&self) {
        let goes_on = self.slice();
        tokio::task::yield_now().await;
        while goes_on() {
            tokio::task::yield_now().await;
        }
    }

    /// Says, between the looks of an idle worker, whether it should take another.
    fn slice(&self) -> impl Fn() -> bool {
        let end = Instant::now() + POLL_SLICE;
        move || {
            if self.is_wanted.load(Relaxed) {
                return false;
            }
            thread::yield_now();
            Instant::now() < end
        }
    }

    fn until_roused(&self) -> impl Future<Output = ()> {
        let mut has_waited = false;
        poll_fn(move |context| {
            let mut state = self.state.lock();
            if std::mem::replace(&mut has_waited, true)
                || !state.queue.is_empty()
                || state.is_closed
            {
                return Poll::Ready(());
            }
            state.driver = Driver::Waiting(context.waker().clone());
            Poll::Pending
        })
    }

    fn sleep(self: &Arc<Self>, worker: usize) -> Duty {
        thread::park();
        while self.state.lock().sleepers.iter().any(|&(sleeper, _)| sleeper == worker) {
            thread::park();
        }
        self.next_duty(worker, false)
    }

    fn next_duty(self: &Arc<Self>, worker: usize, has_driven: bool) -> Duty {
        let now = Instant::now();
        let mut state = self.state.lock_busy();
        state.served_at = now;
        let worked = state.workers[worker].come(now);
        state.demand.add(worked, now);
        if has_driven {
            state.driver = Driver::FreeSince(now);
        }
        let duty = state.choose(worker, now);
        self.show_want(&state);
        if matches!(duty, Duty::Run(_)) && std::mem::take(&mut state.is_watcher_resting) {
            self.watcher.notify_one();
        }
        if state.queue.is_empty() {
            state.backlog_since = None;
        } else if now - *state.backlog_since.get_or_insert(now) > state.patience(now) {
            state.backlog_since = Some(now);
            if state.awake() < state.demand.threads() + state.aside || now < state.hurried_until {
                self.call_worker(state);
            }
        }
        duty
    }

    fn watch(self: Arc<Self>) {
        let mut state = self.state.lock();
        while !state.is_closed {
            let silence = state.served_at.elapsed();
            let is_idle = matches!(state.driver, Driver::Waiting(_));
            if is_idle && silence > 2 * STALL {
                state.is_watcher_resting = true;
                self.watcher.wait(&mut state);
                continue;
            }
            if !is_idle && silence > STALL {
                self.call_worker(state);
                state = self.state.lock();
            }
            self.watcher.wait_for(&mut state, 2 * STALL);
        }
    }
}

impl State {
    fn awake(&self) -> usize {
        self.workers.len() - self.sleepers.len()
    }

    fn patience(&self, now: Instant) -> Duration {
        let crowds = self.queue.len() / (CROWD * self.awake());
        if now < self.hurried_until { HURRIED_PATIENCE } else { PATIENCE / (1 + crowds as u32) }
    }

    /// Whether a worker that finds no task stays awake.
    fn polls(&self, worker: usize, now: Instant) -> bool {
        let Worker { worked_at, credit, .. } = self.workers[worker];
        let has_earned =
            if self.awake() == 1 { now - worked_at < POLL_SPAN } else { !credit.is_zero() };
        self.awake() <= self.alert.workers(now)
            || (has_earned && now < self.hurried_until && self.alert.may_poll())
    }

    fn choose(&mut self, worker: usize, now: Instant) -> Duty {
        let free_for = if let Driver::FreeSince(at) = self.driver { Some(now - at) } else { None };
        let is_prompt = |it: &Worker| it.is_running && now - it.came_at < STALL;
        let is_needed = || !self.workers.iter().any(is_prompt);
        let duty = if self.queue.is_empty() && self.is_closed {
            return Duty::End;
        } else if self.queue.is_empty() && self.polls(worker, now) {
            if free_for.is_none() {
                return Duty::Spin;
            }
            Duty::KeepPollingDriver
        } else if self.queue.is_empty() && free_for.is_some() && is_needed() {
            Duty::WaitInDriver
        } else if free_for.is_some_and(|time| time > DRIVER_INTERVAL) {
            Duty::PollDriver
        } else if let Some(task) = self.queue.pop() {
            self.workers[worker].is_running = true;
            return Duty::Run(task);
        } else {
            self.sleepers.push((worker, thread::current()));
            return Duty::Sleep;
        };
        self.driver = Driver::Taken;
        duty
    }
}
