//! Timing one request.
//!
//! The stopwatch stands between the request's future and its task, and so sees each poll and each
//! wake. A poll is time on the processor. From a wake to the next poll, the request is waiting for
//! a thread. The rest goes to whatever the request last said that it was waiting for.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use conclave_pages::Mode;
use conclave_runtime::{Instant, Runtime};
use conclave_tree::TreeId;
use parking_lot::Mutex;

use crate::{PerWait, Profiler, Source, Wait};

/// After a request's first transaction, the rows of only one in so many are counted. Chains are few, so most are
/// timed, and all their calls would queue for one lock.
const THINNING: u32 = 31;

/// Times one request, until its last clone is dropped. The default does nothing.
#[derive(Clone, Default)]
pub struct Stopwatch(Option<Arc<Sample>>);

struct Sample {
    profiler: Arc<Profiler>,
    number: u64,
    dial: Arc<Dial>,
    /// How many transactions of the request have ended.
    transactions: AtomicU32,
}

impl Drop for Sample {
    fn drop(&mut self) {
        self.profiler.finish(self.number, &self.dial);
    }
}

impl Stopwatch {
    pub(super) fn new(profiler: Arc<Profiler>, number: u64, dial: Arc<Dial>) -> Self {
        Self(Some(Arc::new(Sample { profiler, number, dial, transactions: 0.into() })))
    }

    /// How many requests this one stands for, or zero if it is not timed.
    #[inline]
    pub fn weight(&self) -> u32 {
        self.0.as_ref().map_or(0, |sample| sample.dial.weight)
    }

    /// What the request is waiting for now, if it is timed.
    pub fn waiting_for(&self) -> Option<Wait> {
        self.0.as_ref().map(|sample| sample.dial.waiting_for())
    }

    /// Runs the request.
    pub fn time<F: Future + Unpin>(
        &self,
        mut request: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let sample = self.0.clone();
        poll_fn(move |context| match &sample {
            None => Pin::new(&mut request).poll(context),
            Some(sample) => sample.dial.poll(Pin::new(&mut request), context),
        })
    }

    /// Says what the request is waiting for, until the result is dropped.
    #[inline]
    pub fn wait(&self, wait: Wait) -> Waiting {
        Waiting(self.0.as_ref().map(|sample| Reason::give(&sample.dial, wait)))
    }

    /// Says what the request will be waiting for from the end of its future to its own.
    #[inline]
    pub fn leave_waiting(&self, wait: Wait) {
        if let Some(sample) = &self.0 {
            let mut state = sample.dial.state.lock();
            state.enter(Phase::Waiting, sample.dial.runtime.now());
            state.reason = wait;
        }
    }

    /// Says that the request now waits in a queue, for another task to run it.
    #[inline]
    pub fn leave_queued(&self) {
        if let Some(Sample { dial, .. }) = self.0.as_deref() {
            dial.state.lock().enter(Phase::Queued, dial.runtime.now());
        }
    }

    /// Counts the rows that the transaction has touched, if it is timed.
    #[inline]
    pub fn note_rows<'a, Rows: Iterator<Item = (TreeId, &'a [u8], Mode)>>(
        &self,
        rows: impl FnOnce() -> Rows,
    ) {
        let Some(Sample { profiler, dial, number, transactions }) = self.0.as_deref() else {
            return;
        };
        let weight = match transactions.fetch_add(1, Relaxed) {
            0 => dial.weight,
            earlier if (number + u64::from(earlier)).is_multiple_of(THINNING.into()) => {
                dial.weight.saturating_mul(THINNING)
            }
            _ => return,
        };
        profiler.touches.lock().note(profiler.runtime.now(), weight, rows());
    }
}

/// See [`Stopwatch::wait`].
#[must_use]
pub struct Waiting(Option<Box<Reason>>);

struct Reason {
    dial: Arc<Dial>,
    wait: Wait,
    spent_before: u64,
    outer: Wait,
}

impl Reason {
    #[cold]
    fn give(dial: &Arc<Dial>, wait: Wait) -> Box<Self> {
        let mut state = dial.state.lock();
        let outer = std::mem::replace(&mut state.reason, wait);
        Box::new(Self { dial: dial.clone(), wait, spent_before: state.spent[wait], outer })
    }
}

impl Drop for Reason {
    fn drop(&mut self) {
        self.dial.state.lock().reason = self.outer;
    }
}

impl Waiting {
    /// Ends a wait that turns out to have been for something else.
    #[inline]
    pub fn blame(self, cause: Wait) {
        if let Some(reason) = self.0 {
            let spent = &mut reason.dial.state.lock().spent;
            let waited = spent[reason.wait].saturating_sub(reason.spent_before);
            spent[reason.wait] -= waited;
            spent[cause] += waited;
        }
    }
}

/// Where one request's time has gone. It is also the request's waker.
pub(super) struct Dial {
    runtime: Runtime,
    pub source: Source,
    pub weight: u32,
    pub started: Instant,
    state: Mutex<State>,
}

struct State {
    phase: Phase,
    since: Instant,
    reason: Wait,
    /// In nanoseconds.
    spent: PerWait,
    task: Option<Waker>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// Before the first poll.
    Queued,
    Running {
        is_woken: bool,
    },
    Waiting,
    Woken,
}

impl State {
    fn waiting_for(&self) -> Wait {
        match self.phase {
            Phase::Queued => Wait::HubQueue,
            Phase::Running { .. } => Wait::Processor,
            Phase::Waiting => self.reason,
            Phase::Woken => Wait::ProcessorQueue,
        }
    }

    fn enter(&mut self, phase: Phase, now: Instant) {
        let wait = self.waiting_for();
        self.spent[wait] += (now - self.since).as_nanos() as u64;
        (self.phase, self.since) = (phase, now);
    }
}

impl Dial {
    pub fn new(runtime: &Runtime, source: Source, weight: u32) -> Arc<Self> {
        let started = runtime.now();
        let phase = match source {
            Source::Client => Phase::Running { is_woken: false },
            Source::OtherInstance => Phase::Queued,
        };
        let (reason, spent) = (Wait::Other, PerWait::default());
        let state = Mutex::new(State { phase, since: started, reason, spent, task: None });
        Arc::new(Self { runtime: runtime.clone(), source, weight, started, state })
    }

    pub fn waiting_for(&self) -> Wait {
        self.state.lock().waiting_for()
    }

    #[cold]
    fn poll<T>(
        self: &Arc<Self>,
        request: Pin<&mut (impl Future<Output = T> + ?Sized)>,
        context: &Context<'_>,
    ) -> Poll<T> {
        {
            let mut state = self.state.lock();
            state.task = Some(context.waker().clone());
            state.enter(Phase::Running { is_woken: false }, self.runtime.now());
        }
        let outcome = request.poll(&mut Context::from_waker(&self.clone().into()));
        let mut state = self.state.lock();
        let phase = match state.phase {
            Phase::Running { is_woken: true } if outcome.is_pending() => Phase::Woken,
            // All that is left for a client's request is to queue its answer.
            _ if outcome.is_ready()
                && self.source == Source::Client
                && state.reason == Wait::Other =>
            {
                state.phase
            }
            _ => Phase::Waiting,
        };
        state.enter(phase, self.runtime.now());
        if outcome.is_ready() {
            state.task = None;
        }
        outcome
    }

    /// Returns how long the request took, and the nanoseconds that make that up.
    pub fn stop(&self) -> (Duration, PerWait) {
        let (mut state, now) = (self.state.lock(), self.runtime.now());
        state.enter(Phase::Waiting, now);
        (now - self.started, state.spent)
    }
}

impl Wake for Dial {
    fn wake(self: Arc<Self>) {
        let mut state = self.state.lock();
        let Some(task) = state.task.clone() else { return };
        match state.phase {
            Phase::Waiting => {
                if let Some(now) = self.runtime.now_in_waker() {
                    state.enter(Phase::Woken, now);
                }
            }
            Phase::Running { .. } => state.phase = Phase::Running { is_woken: true },
            Phase::Queued | Phase::Woken => {}
        }
        drop(state);
        task.wake();
    }
}
