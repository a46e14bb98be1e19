//! Keeps any one role, and all who have yet to log in, from taking the threads of the others.
//!
//! Each statement gives way now and then, but the scheduler is fair to connections, and a role may
//! have thousands. So the time of its long requests, and of receiving its large ones, is added up.
//! While they want more than their share, all that role's work passes through a gate, and what is
//! long runs beside the worker threads. Nothing is refused, so no answer depends on the clock.
//!
//! A crowd that shares the gate evenly may all run out of time together. Once that begins, a few newcomers at a time are
//! *favoured*: they get every other turn of their role, and so end in time. The rest still get theirs.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use conclave_session::Pace;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Settings;

/// How far a role may run ahead of its share.
const DEBT_MAX: Duration = Duration::from_millis(50);
/// How long the gate stays after the last excess.
const PROBATION: Duration = Duration::from_secs(2);
/// A request loses its favour once it has computed for so long, or has waited for so long at a stretch.
const FAVOURED_TIME: Duration = Duration::from_secs(2);
const FAVOURED_WAIT: Duration = Duration::from_millis(50);

/// What those who are held back pass through: half of the threads. The roles share one, and logins have another.
#[derive(Clone)]
pub(crate) struct Gate {
    width: usize,
    places: Arc<Semaphore>,
}

pub(crate) struct Throttle {
    runtime: Runtime,
    gate: Gate,
    /// Keeps one role's crowd from standing in front of another's at the gate.
    approach: Semaphore,
    /// Those without one of the `favours` wait here before that.
    crowd: Semaphore,
    favours: Semaphore,
    /// A request has been given up since the role was last not held back.
    is_losing: AtomicBool,
    /// How much time a request may take before it counts.
    grace: Duration,
    is_held_back: AtomicBool,
    /// Its time is known only when it ends, so the role is held back while there is one.
    pub long_calls: Arc<AtomicUsize>,
    /// In bytes.
    pub large_messages: Arc<Semaphore>,
    /// The role's part of the budget that all share for parsing. It leaves room for another's largest message.
    pub parsing: Arc<Semaphore>,
    account: Mutex<Account>,
}

struct Account {
    debt: Duration,
    settled_at: Instant,
    held_back_until: Instant,
}

impl Gate {
    pub fn new(runtime: &Runtime) -> Self {
        let width = (runtime.parallelism() / 2).max(1);
        Self { width, places: Arc::new(Semaphore::new(width)) }
    }

    #[cfg(test)]
    pub async fn fill(&self) -> impl Sized {
        self.places.acquire_many(self.width as u32).await
    }
}

impl Throttle {
    pub fn new(runtime: &Runtime, gate: &Gate, grace: Duration, settings: &Settings) -> Self {
        let (large_bytes, largest) =
            (settings.large_messages_bytes_max, settings.message_bytes_max);
        let now = runtime.now();
        Self {
            runtime: runtime.clone(),
            gate: gate.clone(),
            approach: Semaphore::new(gate.width),
            crowd: Semaphore::new(gate.width),
            favours: Semaphore::new(gate.width),
            is_losing: AtomicBool::new(false),
            grace,
            is_held_back: AtomicBool::new(false),
            long_calls: Arc::default(),
            large_messages: Arc::new(Semaphore::new(large_bytes)),
            parsing: Arc::new(Semaphore::new((large_bytes - largest).max(largest))),
            account: Mutex::new(Account {
                debt: Duration::ZERO,
                settled_at: now,
                held_back_until: now,
            }),
        }
    }

    /// Runs `request`. It has a place in the gate only while it computes, never while it waits.
    /// A login has no session yet, and so no `pace`.
    pub async fn run<T>(
        &self,
        pace: Option<&Pace>,
        mut request: Pin<&mut (dyn Future<Output = T> + Send + '_)>,
    ) -> T {
        let is_losing = self.is_losing.load(Ordering::Relaxed);
        let mut favour = is_losing.then(|| self.favours.try_acquire().ok()).flatten();
        let mut spent = Duration::ZERO;
        loop {
            let slice = poll_fn(|context| {
                let began = self.runtime.now();
                Poll::Ready((request.as_mut().poll(context), self.runtime.now() - began))
            });
            let is_held_back = self.is_held_back.load(Ordering::Relaxed)
                || self.long_calls.load(Ordering::Relaxed) > 0;
            let (outcome, time) = match is_held_back {
                true => {
                    Box::pin(self.through_gate((pace, favour.as_ref()), slice, spent >= self.grace))
                        .await
                }
                false => slice.await,
            };
            spent += time;
            if spent > self.grace || is_held_back {
                self.charge(if spent > self.grace { time } else { Duration::ZERO });
            }
            favour.take_if(|_| spent > FAVOURED_TIME);
            match outcome {
                Poll::Ready(output) => return output,
                Poll::Pending if favour.is_some() => {
                    let end = self.runtime.now() + FAVOURED_WAIT;
                    _ = Box::pin(self.runtime.timeout_at(end, until_woken())).await;
                    favour.take_if(|_| self.runtime.now() >= end);
                }
                Poll::Pending => until_woken().await,
            }
        }
    }

    /// Receives a role's messages, and returns also the time that this has computed for.
    pub async fn time<T>(&self, receive: impl Future<Output = T>) -> (T, Duration) {
        let (mut receive, mut spent) = (pin!(receive), Duration::ZERO);
        let received = poll_fn(|context| {
            let began = self.runtime.now();
            let outcome = receive.as_mut().poll(context);
            spent += self.runtime.now() - began;
            outcome
        });
        (received.await, spent)
    }

    /// Stepping aside lets one more thread run, which a crowd of short requests has no need of.
    async fn through_gate<F: Future>(
        &self,
        (pace, favour): (Option<&Pace>, Option<&SemaphorePermit<'_>>),
        slice: F,
        is_long: bool,
    ) -> F::Output {
        let places = async {
            let in_crowd = if favour.is_none() { Some(self.crowd.acquire().await) } else { None };
            (in_crowd, self.approach.acquire().await, self.gate.places.acquire().await)
        };
        let _places = match pace {
            Some(pace) => pace.hold_back(&self.runtime, places).await,
            None => places.await,
        };
        // So a crowd queues here even on one processor, and not among the others' tasks.
        self.runtime.yield_now().await;
        if is_long { self.runtime.aside(slice).await } else { slice.await }
    }

    /// For a request that has timed out, or has been cancelled.
    pub fn note_loss(&self) {
        self.is_losing.store(self.is_held_back.load(Ordering::Relaxed), Ordering::Relaxed);
    }

    pub fn charge(&self, time: Duration) {
        let mut account = self.account.lock();
        let now = self.runtime.now();
        // The share is less than the gate lets through, so that a role which fills it stays there.
        let share = (now - account.settled_at) * self.gate.width as u32 / 2;
        account.debt = account.debt.saturating_sub(share) + time;
        account.settled_at = now;
        if account.debt > DEBT_MAX {
            self.runtime.probe("wire: held a role back");
            account.debt = DEBT_MAX;
            account.held_back_until = now + PROBATION.max(2 * time);
        }
        let is_held_back = now < account.held_back_until;
        self.is_held_back.store(is_held_back, Ordering::Relaxed);
        self.is_losing.fetch_and(is_held_back, Ordering::Relaxed);
    }
}

/// Returns when the task is next woken, by whatever it has arranged.
async fn until_woken() {
    let mut has_waited = false;
    poll_fn(
        |_| if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending },
    )
    .await;
}

#[cfg(test)]
mod tests {
    use conclave_simulator::simulate;
    use futures::FutureExt;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn a_crowd_that_is_held_back_does_not_all_run_in_one_round_of_the_scheduler() {
        simulate(0..1, async |world| {
            let runtime = &world.runtime();
            let gate = Gate::new(runtime);
            let throttle = Throttle::new(runtime, &gate, Duration::ZERO, &Settings::default());
            throttle.charge(Duration::from_secs(1));
            let request = |_| Box::pin(async { throttle.run(None, pin!(async {})).await });
            let mut crowd = Vec::from_iter((0..200).map(request));
            let served = crowd.iter_mut().filter_map(FutureExt::now_or_never).count();
            assert!(served <= gate.width, "{served}");
        });
    }

    /// Time is counted in slices. A call needs 20, and has 1,000. One that waits for ever comes first.
    #[test]
    fn a_crowd_whose_calls_time_out_still_gets_some_done() {
        const SLICES: usize = 20_000;
        simulate(0..2, async |world| {
            let (runtime, clock) = (&world.runtime(), AtomicUsize::new(0));
            let gate = Gate::new(runtime);
            let throttle = Throttle::new(runtime, &gate, Duration::ZERO, &Settings::default());
            throttle.charge(Duration::from_secs(1000));
            throttle.note_loss();
            let now = || clock.load(Ordering::Relaxed);
            let call = async |deadline: usize| {
                for _ in 0..20 {
                    if clock.fetch_add(1, Ordering::Relaxed) > deadline {
                        return 0;
                    }
                    runtime.yield_now().await;
                }
                1
            };
            let client = async |_| {
                world.sleep(2 * FAVOURED_WAIT).await;
                let mut done = 0;
                while now() < SLICES {
                    let began = now();
                    done += throttle.run(None, pin!(call(began + 1000))).await;
                    assert!(now() < began + 2000, "it heard of its timeout late");
                }
                done
            };
            let wait = async |_| throttle.run(None, pin!(std::future::pending::<()>())).await;
            let done: usize = tokio::select! {
                biased;
                _ = join_all((0..gate.width).map(wait)) => unreachable!("they never end"),
                done = join_all((0..200).map(client)) => done.iter().sum(),
            };
            assert!(done > SLICES / 20 / 4, "only {done} calls ended in time");
        });
    }
}
