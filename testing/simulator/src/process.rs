//! Simulated processes. Each has a machine to itself, whose host name is the process's name.

use std::fmt;
use std::sync::Arc;
use std::task::Wake;
use std::time::{Duration, SystemTime};

use conclave_runtime::{Instant, Runtime, ThreadUsage};
use futures::future::BoxFuture;
use slab::Slab;

use crate::World;
use crate::executor::Task;
use crate::host::SimulatedHost;
use crate::state::{State, wake};

/// One run of one process, from a start to a kill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Life {
    pub(crate) process: usize,
    pub(crate) number: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    Running,
    /// Only its dedicated threads run.
    Hung,
    Paused,
    /// Its machine is up, and refuses connections.
    Stopped,
    /// Its machine is silent.
    PoweredOff,
}

type Program = Arc<dyn Fn(Runtime) -> BoxFuture<'static, ()> + Send + Sync>;

pub(crate) struct ProcessState {
    pub(crate) name: Arc<str>,
    pub(crate) status: Status,
    /// The number of its present life or, if it has none, of its last.
    pub(crate) lives: u32,
    pub(crate) program: Option<Program>,
    pub(crate) tasks: Slab<Arc<Task>>,
    /// Tasks that became ready while it was paused or hung.
    pub(crate) held_back: Vec<Arc<Task>>,
    /// The longest that an ordinary task waits for a thread.
    pub(crate) lag: Duration,
    /// Whether that is because others have the processors.
    is_starved: bool,
    /// See [`ThreadUsage::stolen`].
    pub(crate) stolen: f64,
    usage: (Instant, ThreadUsage),
    /// How far its monotonic clock is ahead of the world's.
    pub(crate) clock_lead: Duration,
    /// Since when that clock has stood still.
    suspended_at: Option<Instant>,
    pub(crate) wall_clock_error_seconds: i64,
    pub(crate) wall_clock_lag: Duration,
    pub(crate) slew: Slew,
    /// What its time of day shows, if that stands still.
    pub(crate) stopped_wall_clock: Option<SystemTime>,
}

/// What NTP does to the monotonic clock and the time of day, and not to the raw clock.
#[derive(Default)]
pub(crate) struct Slew {
    parts_per_million: i64,
    /// When that rate was set, by the raw clock.
    since: Instant,
    /// What earlier rates had gained by then.
    gained_nanos: i64,
}

impl Slew {
    /// How long the slewed clocks take to advance by `length`.
    pub(crate) fn true_length(&self, length: Duration) -> Duration {
        let nanos = length.as_nanos() * 1_000_000 / (1_000_000 + self.parts_per_million) as u128;
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }
}

impl ProcessState {
    pub(crate) fn new(name: &str, clock_lead: Duration) -> Self {
        Self {
            name: name.into(),
            status: Status::Stopped,
            lives: 0,
            program: None,
            tasks: Slab::new(),
            held_back: Vec::new(),
            lag: Duration::ZERO,
            is_starved: false,
            stolen: 0.0,
            usage: Default::default(),
            clock_lead,
            suspended_at: None,
            wall_clock_error_seconds: 0,
            wall_clock_lag: Duration::ZERO,
            slew: Slew::default(),
            stopped_wall_clock: None,
        }
    }

    fn is_alive(&self) -> bool {
        matches!(self.status, Status::Running | Status::Hung | Status::Paused)
    }

    /// As if it had two threads, which need next to no processor unless its tasks lag.
    pub(crate) fn thread_usage(&mut self, now: Instant) -> ThreadUsage {
        let (asked_at, usage) = &mut self.usage;
        let threads_time = 2 * (now - std::mem::replace(asked_at, now));
        if self.lag.is_zero() {
            usage.idle += threads_time;
        } else {
            let running = if self.is_starved { threads_time / 20 } else { threads_time };
            usage.running += running;
            usage.waiting += threads_time - running;
        }
        ThreadUsage { is_blocked: self.status == Status::Hung, stolen: self.stolen, ..*usage }
    }

    pub(crate) fn holds_back(&self, task: &Task) -> bool {
        self.status == Status::Paused || (self.status == Status::Hung && !task.dedicated)
    }
}

impl State {
    pub(crate) fn is_alive(&self, life: Life) -> bool {
        let process = &self.processes[life.process];
        process.is_alive() && process.lives == life.number
    }

    pub(crate) fn clock_of(&self, process: usize) -> Instant {
        let raw = self.raw_clock_of(process).as_nanos();
        Instant::from_nanos(raw.saturating_add_signed(self.slewed_nanos_of(process)))
    }

    pub(crate) fn slewed_nanos_of(&self, process: usize) -> i64 {
        let Slew { parts_per_million, since, gained_nanos } = self.processes[process].slew;
        if parts_per_million == 0 {
            return gained_nanos;
        }
        let elapsed = (self.raw_clock_of(process) - since).as_nanos() as i128;
        gained_nanos + (elapsed * i128::from(parts_per_million) / 1_000_000) as i64
    }

    pub(crate) fn raw_clock_of(&self, process: usize) -> Instant {
        let process = &self.processes[process];
        process.suspended_at.unwrap_or(self.now) + process.clock_lead
    }

    fn disturb_timers_of(&mut self, process: usize) {
        for (_, timer) in self.timers.iter_mut().filter(|(_, timer)| timer.life.process == process)
        {
            wake(timer.waker.take());
        }
    }

    fn restart_clock_of(&mut self, process: usize) {
        let process = &mut self.processes[process];
        if let Some(since) = process.suspended_at.take() {
            process.clock_lead = process.clock_lead.saturating_sub(self.now - since);
        }
    }

    pub(crate) fn kill(&mut self, index: usize) {
        let process = &mut self.processes[index];
        if !process.is_alive() {
            return;
        }
        process.status = Status::Stopped;
        process.held_back.clear();
        self.dead_tasks.extend(process.tasks.drain());
        self.close_sockets_of(index);
        self.close_devices_of(index);
    }
}

/// A handle to a named process, which may be started, stopped and started again.
#[derive(Clone)]
pub struct Process {
    pub(crate) world: World,
    pub(crate) index: usize,
}

impl Process {
    pub fn name(&self) -> Arc<str> {
        self.world.lock().processes[self.index].name.clone()
    }

    /// Starts the process with `program` as its first task, and remembers the program for
    /// [`Process::restart`] and [`World::heal`]. It lives until it is killed, even if that task ends.
    pub fn start<F>(&self, program: impl Fn(Runtime) -> F + Send + Sync + 'static)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let program: Program = Arc::new(move |runtime| Box::pin(program(runtime)));
        let old = self.world.lock().processes[self.index].program.replace(program);
        drop(old);
        self.boot();
    }

    /// Begins a new life, with the remembered program if there is one, and returns its runtime.
    pub fn boot(&self) -> Runtime {
        self.announce("starts");
        let mut state = self.world.lock();
        let process = &mut state.processes[self.index];
        assert!(!process.is_alive(), "{} is already running", process.name);
        process.status = Status::Running;
        process.lives += 1;
        let program = process.program.clone();
        state.restart_clock_of(self.index);
        state.retransmit();
        drop(state);
        let runtime = self.runtime();
        if let Some(program) = program {
            let own = runtime.clone();
            runtime.spawn(async move { program(own).await });
        }
        runtime
    }

    /// The runtime of the present life. Once that life is over, nothing spawned on it runs.
    pub fn runtime(&self) -> Runtime {
        let life =
            Life { process: self.index, number: self.world.lock().processes[self.index].lives };
        Runtime::over(Arc::new(SimulatedHost { world: self.world.clone(), life, dedicated: false }))
    }

    /// Whether it has been started and not since killed. It may be paused.
    pub fn is_alive(&self) -> bool {
        self.world.lock().processes[self.index].is_alive()
    }

    /// How many times it has been started.
    pub fn starts(&self) -> u32 {
        self.world.lock().processes[self.index].lives
    }

    /// Whether it is alive, and neither paused nor hung.
    pub fn is_running(&self) -> bool {
        self.world.lock().processes[self.index].status == Status::Running
    }

    /// Like `kill -9`. Peers see its sockets close. Its writes in flight land in part; those that
    /// had finished stay in the machine's cache.
    pub fn kill(&self) {
        self.announce("is killed");
        self.world.lock().kill(self.index);
    }

    /// Cuts the machine's power. Peers hear nothing, and unflushed blocks are kept or lost at random.
    pub fn cut_power(&self) {
        self.announce("loses power");
        let mut state = self.world.lock();
        state.kill(self.index);
        state.processes[self.index].status = Status::PoweredOff;
        state.lose_packets_from(self.index);
        state.lose_cached_writes_of(self.index);
    }

    /// Kills it if it is alive, and starts it again.
    pub fn restart(&self) -> Runtime {
        if self.is_alive() {
            self.kill();
        }
        self.boot()
    }

    /// Like `kill -STOP`. Its machine still accepts connections, buffers data and finishes writes.
    pub fn pause(&self) {
        self.announce("is paused");
        self.set_status(Status::Paused);
    }

    /// A pause in which its monotonic clock stands still, as when its machine sleeps.
    pub fn suspend(&self) {
        self.pause();
        let state = &mut *self.world.lock();
        state.processes[self.index].suspended_at.get_or_insert(state.now);
    }

    /// A pause of this length that none of its clocks counts, as when a hypervisor stops a guest.
    pub async fn freeze_for(&self, length: Duration) {
        self.suspend();
        self.world.sleep(length).await;
        self.world.lock().processes[self.index].wall_clock_lag += length;
        self.resume();
    }

    /// Stops every task except those on [dedicated](Runtime::dedicated) threads.
    pub fn hang(&self) {
        self.announce("hangs");
        self.set_status(Status::Hung);
    }

    /// Has each of its ordinary tasks wait for half to all of `lag` whenever it is ready, as when there
    /// is far more work than processors. This outlasts a restart, until it is called with zero.
    pub fn overload(&self, lag: Duration) {
        self.announce(if lag.is_zero() { "is relieved" } else { "is overloaded" });
        let process = &mut self.world.lock().processes[self.index];
        (process.lag, process.is_starved) = (lag, false);
    }

    /// The same delays, but because its machine gives it few processors. Only its kernel can tell.
    pub fn starve(&self, lag: Duration) {
        self.announce("is starved");
        let process = &mut self.world.lock().processes[self.index];
        (process.lag, process.is_starved) = (lag, true);
    }

    /// Has its kernel report that the host of its virtual machine withholds this `share` of its time. That delays nothing by itself.
    pub fn withhold(&self, share: f64) {
        self.announce("loses time to its host");
        self.world.lock().processes[self.index].stolen = share / (1.0 - share);
    }

    /// Ends a pause or a hang.
    pub fn resume(&self) {
        self.announce("resumes");
        self.set_status(Status::Running);
    }

    /// Moves its time of day, either way.
    pub fn jump_wall_clock(&self, seconds: i64) {
        self.announce("has its time of day changed");
        self.world.lock().processes[self.index].wall_clock_error_seconds += seconds;
    }

    /// Has its time of day stand still for good.
    pub fn stop_wall_clock(&self) {
        self.announce("has its time of day stopped");
        let now = self.runtime().wall_clock();
        self.world.lock().processes[self.index].stopped_wall_clock = Some(now);
    }

    /// Moves its monotonic and its raw clock forwards, so that its timers fire early by everyone else's clock.
    pub fn jump_monotonic_clock(&self, forwards: Duration) {
        self.announce("has its monotonic clock moved forwards");
        let mut state = self.world.lock();
        state.processes[self.index].clock_lead += forwards;
        state.disturb_timers_of(self.index);
    }

    /// Has its monotonic clock and its time of day run so much too fast from now on, or too slow if that is
    /// negative. Its raw clock is left alone, as by NTP. This outlasts a restart.
    pub fn slew_clocks(&self, parts_per_million: i64) {
        assert!(parts_per_million.abs() <= 100_000, "Linux slews by a tenth at the most");
        self.announce("has its clocks slewed");
        let mut state = self.world.lock();
        let (since, gained_nanos) =
            (state.raw_clock_of(self.index), state.slewed_nanos_of(self.index));
        state.processes[self.index].slew = Slew { parts_per_million, since, gained_nanos };
        state.disturb_timers_of(self.index);
    }

    /// Resumes it, or starts it again if it is dead and has a program.
    pub fn revive(&self) {
        let has_program = self.world.lock().processes[self.index].program.is_some();
        if self.is_alive() {
            self.set_status(Status::Running);
        } else if has_program {
            self.boot();
        }
    }

    fn set_status(&self, status: Status) {
        let mut state = self.world.lock();
        state.restart_clock_of(self.index);
        let process = &mut state.processes[self.index];
        if process.is_alive() {
            process.status = status;
            process.held_back.drain(..).for_each(Wake::wake);
        }
    }

    fn announce(&self, what: &str) {
        tracing::info!("{self:?} {what}");
    }
}

impl PartialEq for Process {
    fn eq(&self, other: &Self) -> bool {
        self.index == other.index
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.name())
    }
}
