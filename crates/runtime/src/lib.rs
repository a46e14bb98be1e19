//! Clocks, tasks, sockets, devices and randomness behind one handle, [`Runtime`]. In production
//! the handle leads to the operating system; in tests it may lead to the simulator instead.
//!
//! # Invariants
//!
//! 1. Code that reaches the outside world only through a [`Runtime`] behaves the same way each time
//!    the simulator runs it with the same seed. The handle is passed explicitly, never found in a
//!    global, so one process can hold a whole cluster.
//! 2. Once a [`Scope`] is dropped, none of its tasks begins another poll, and each is dropped soon
//!    after. A poll under way on another thread runs to its next `await`.
//! 3. A panic in any task ends the process: a broken invariant is never survived.
//! 4. A device operation starts when it is called and runs to its end even if its future is
//!    dropped. Whoever must know that a write can no longer land has to await it.

mod bug;
mod device;
pub mod host;
mod mutex;
mod network;
mod real;
mod scope;
mod time;
mod watched;

use std::any::Any;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

pub use bug::Bug;
pub use device::{BlockDevice, Device, DeviceFuture, DeviceTraits, Durability};
use host::Host;
pub use mutex::BusyMutex;
pub use network::{Keepalive, Listener, ReadHalf, Stream, WriteHalf};
use scope::TaskSet;
pub use scope::{Cancelled, Scope, Task};
pub use time::{Elapsed, Instant, Sleep, ThreadUsage};
pub use watched::Watched;

/// In a build with the `planted-bugs` feature, this variable may name a directory of traps. If a
/// file there is named after a process's id and holds the name of a [probe](Runtime::probe), the
/// thread that reaches that probe removes the file and goes no further, so that a test can kill the
/// process at that very step.
pub const TRAPS_VARIABLE: &str = "CONCLAVE_TRAPS";

/// Names a file to which a program built with `planted-bugs` appends the [probes](Runtime::probe)
/// that it reaches, one to a line.
pub const TRAIL_VARIABLE: &str = "CONCLAVE_TRAIL";

/// A cheap handle to one process's view of the world.
#[derive(Clone)]
pub struct Runtime {
    host: Arc<dyn Host>,
    tasks: Arc<TaskSet>,
    is_urgent: bool,
    is_tested: bool,
}

impl Runtime {
    /// Runs `main` on the real machine, with `threads` threads for the tasks that it spawns. They
    /// are all dropped when it returns. With one thread, everything runs on the caller's.
    pub fn run<F: Future>(
        threads: usize,
        main: impl FnOnce(Runtime) -> F,
    ) -> io::Result<F::Output> {
        real::run(threads, threads, main)
    }

    /// The same for a process whose `share` of its machine is only so many processors. It uses more while it keeps those busy.
    pub fn run_beside_others<F: Future>(
        threads: usize,
        share: usize,
        main: impl FnOnce(Runtime) -> F,
    ) -> io::Result<F::Output> {
        real::run(threads, share, main)
    }

    /// A handle over `host`. Only the simulator needs this.
    pub fn over(host: Arc<dyn Host>) -> Self {
        Self { is_tested: host.is_tested(), host, tasks: Arc::default(), is_urgent: false }
    }

    /// The time on this process's monotonic clock. It keeps running while the process is paused.
    /// NTP may make it run a tenth too fast or too slow, so it is only for timeouts and statistics.
    #[inline]
    pub fn now(&self) -> Instant {
        self.host.now()
    }

    /// The same, for a waker to call. The simulator cannot say while it is itself doing the waking.
    pub fn now_in_waker(&self) -> Option<Instant> {
        self.host.now_in_waker()
    }

    /// The time on the machine's oscillator (`CLOCK_MONOTONIC_RAW`), whose rate no daemon changes. It is for
    /// whatever must keep pace with other machines. Compare it only with its own readings, and set no timer by it.
    #[inline]
    pub fn raw_now(&self) -> Instant {
        self.host.raw_now()
    }

    /// The time of day. It may jump either way, so nothing but display may depend on it.
    pub fn wall_clock(&self) -> SystemTime {
        self.host.wall_clock()
    }

    /// Waits for at least `duration`. Real timers round up to a whole millisecond.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.now() + duration)
    }

    /// Waits until [`Runtime::now`] has reached `deadline`.
    pub fn sleep_until(&self, deadline: Instant) -> Sleep {
        self.host.sleep_until(deadline)
    }

    /// Runs `future` for at most `limit`. A future that is ready at once costs no timer.
    pub async fn timeout<F: Future>(
        &self,
        limit: Duration,
        future: F,
    ) -> Result<F::Output, Elapsed> {
        time::race(future, || self.sleep(limit)).await
    }

    /// Runs `future` until `deadline` at the latest.
    pub async fn timeout_at<F: Future>(
        &self,
        deadline: Instant,
        future: F,
    ) -> Result<F::Output, Elapsed> {
        time::race(future, || self.sleep_until(deadline)).await
    }

    /// Lets other tasks that are ready run first.
    pub async fn yield_now(&self) {
        real::note_yield();
        // Outside its own executor, tokio's yield wakes the task and returns `Pending` once.
        tokio::task::yield_now().await;
    }

    /// Runs a future that may compute for long between its awaits. Meanwhile another thread takes
    /// over this one's other tasks, unless the handle has only one. Every poll pays for that, and
    /// the caller must bound how many such futures there are.
    pub async fn aside<F: Future>(&self, future: F) -> F::Output {
        let mut future = std::pin::pin!(future);
        std::future::poll_fn(|context| {
            let mut outcome = std::task::Poll::Pending;
            self.host.step_aside(&mut || outcome = future.as_mut().poll(context));
            outcome
        })
        .await
    }

    /// Says that clients wait on many round trips in a row. For the next few milliseconds threads are
    /// then woken sooner, and one that runs out of work polls for a moment before it sleeps, if the machine has
    /// processors to spare. Both cost processor time.
    pub fn hurry(&self) {
        self.host.hurry();
    }

    /// Says that many clients wait for a message that is about to come. For a millisecond or two, up to
    /// so many threads poll instead of sleeping, if the machine has processors to spare.
    pub fn stay_alert(&self, threads: usize) {
        self.host.stay_alert(threads);
    }

    /// Starts a task that runs until it ends or this handle's scope is dropped.
    pub fn spawn(&self, future: impl Future<Output = ()> + Send + 'static) {
        let task = Box::pin(self.tasks.adopt(Box::pin(future)));
        if self.is_urgent { self.host.spawn_urgent(task) } else { self.host.spawn(task) }
    }

    /// A handle whose tasks run before others that are ready, unless they yield. It is for those that many
    /// requests wait for, and whose polls are short.
    #[must_use]
    pub fn urgent(&self) -> Self {
        Self { is_urgent: true, ..self.clone() }
    }

    /// Says that a task which has just been woken has enough to do to be worth waking a thread.
    pub fn add_thread(&self) {
        self.host.add_thread();
    }

    /// Starts a task whose result can be awaited, and which is cancelled if the [`Task`] is dropped.
    pub fn spawn_owned<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        let (task, future) = Task::new(future);
        self.spawn(future);
        task
    }

    /// Opens a scope inside this handle's own.
    pub fn scope(&self) -> Scope {
        Scope::new(Self { tasks: self.tasks.child(), ..self.clone() })
    }

    /// A handle in the same scope whose tasks, timers and sockets have a thread to themselves, so
    /// that no other work can delay them. The thread ends when nothing uses it any more.
    #[must_use]
    pub fn dedicated(&self, name: &str) -> Self {
        Self { host: self.host.clone().dedicated(name), ..self.clone() }
    }

    /// How many of this handle's tasks can run at the same time.
    pub fn parallelism(&self) -> usize {
        self.host.parallelism()
    }

    /// It asks the kernel about each thread, so it is for a few times a second.
    pub fn thread_usage(&self) -> ThreadUsage {
        self.host.thread_usage()
    }

    /// A random number. On the real machine it is fit for secrets.
    pub fn random(&self) -> u64 {
        self.host.random()
    }

    /// A random number from `range`, which must not be empty.
    pub fn random_in(&self, range: Range<u64>) -> u64 {
        assert!(!range.is_empty(), "cannot draw from the empty range {range:?}");
        let scaled = u128::from(self.random()) * u128::from(range.end - range.start);
        range.start + (scaled >> u64::BITS) as u64
    }

    /// Connects to `host:port`. This can take for ever when packets are lost: put a timeout on it.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        self.host.connect(address).await
    }

    /// Listens on `host:port`. Port 0 picks a free one. On the real machine, a host that is neither
    /// `localhost` nor one of its IP addresses stands for every interface.
    pub fn listen(&self, address: &str) -> io::Result<Listener> {
        self.host.listen(address)
    }

    /// Moves a stream made through another handle of this process onto this handle's threads.
    pub fn adopt(&self, stream: Stream) -> io::Result<Stream> {
        self.host.adopt(stream)
    }

    /// Opens the file or block device at `path`, which no other process may have open. A missing
    /// file is created with `create_size` bytes if that is given, and is an error if not.
    pub async fn open_device(&self, path: &Path, create_size: Option<u64>) -> io::Result<Device> {
        self.host.open_device(path, create_size).await
    }

    /// Notes that a rare path ran, so that the simulator can prove that its tests reach it.
    #[inline]
    pub fn probe(&self, name: &'static str) {
        if self.is_tested {
            self.host.probe(name);
        }
    }

    /// Whether to do something legal but unusual here. Always false on the real machine.
    #[inline]
    pub fn buggify(&self, name: &'static str) -> bool {
        self.is_tested && self.host.buggify(name)
    }

    /// Whether a test has asked for `bug`. Constantly false without the `planted-bugs` feature.
    #[inline]
    pub fn planted(&self, bug: Bug) -> bool {
        Bug::CAN_BE_PLANTED && self.host.planted(bug)
    }

    /// Has `words` called on a thread that panics or aborts, in place of any that were set before. It must take
    /// no lock. The task that it may return runs on the other threads, if there are any, and the
    /// process ends with it, or after two seconds.
    pub fn set_last_words(&self, words: host::LastWords) {
        self.host.set_last_words(words);
    }

    /// Shows an event to the simulator's checkers for its type. On the real machine `event` is
    /// never called.
    pub fn observe<E: Any>(&self, event: impl FnOnce() -> E) {
        if self.is_tested && self.host.is_observed() {
            self.host.observe(&event());
        }
    }
}

impl std::fmt::Debug for Runtime {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Runtime").finish_non_exhaustive()
    }
}
