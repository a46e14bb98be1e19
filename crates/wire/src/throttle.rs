//! Keeps any one role, and all who have yet to log in, from taking the threads of the others.
//!
//! Each statement gives way now and then, but the scheduler is fair to connections, and a role may
//! have thousands. So the time of its long requests, and of receiving its large ones, is added up.
//! While they want more than their share, all that role's work passes through a gate, and what is
//! long runs beside the worker threads. Nothing is refused, so no answer depends on the clock.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::Poll;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime};
use conclave_session::Pace;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::Settings;

/// How far a role may run ahead of its share.
const DEBT_MAX: Duration = Duration::from_millis(50);
/// How long the gate stays after the last excess.
const PROBATION: Duration = Duration::from_secs(2);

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
        let mut spent = Duration::ZERO;
        loop {
            let slice = poll_fn(|context| {
                let began = self.runtime.now();
                Poll::Ready((request.as_mut().poll(context), self.runtime.now() - began))
            });
            let is_held_back = self.is_held_back.load(Ordering::Relaxed)
                || self.long_calls.load(Ordering::Relaxed) > 0;
            let (outcome, time) = match is_held_back {
                true => Box::pin(self.through_gate(pace, slice, spent >= self.grace)).await,
                false => slice.await,
            };
            spent += time;
            if spent > self.grace || is_held_back {
                self.charge(if spent > self.grace { time } else { Duration::ZERO });
            }
            match outcome {
                Poll::Ready(output) => return output,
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
        pace: Option<&Pace>,
        slice: F,
        is_long: bool,
    ) -> F::Output {
        let places = async { (self.approach.acquire().await, self.gate.places.acquire().await) };
        let _places = match pace {
            Some(pace) => pace.hold_back(&self.runtime, places).await,
            None => places.await,
        };
        // So a crowd queues here even on one processor, and not among the others' tasks.
        self.runtime.yield_now().await;
        if is_long { self.runtime.aside(slice).await } else { slice.await }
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
        self.is_held_back.store(now < account.held_back_until, Ordering::Relaxed);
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
}
