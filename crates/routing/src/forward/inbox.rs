//! The requests that wait here, and the *permits* of the workers that take them.
//!
//! Only a worker with a permit takes requests, so the permits bound how many run at once, and all the rest wait in the fair
//! queue. Local transactions that have a task of their own would crowd the workers out. So while the queue is long,
//! or its throttle is narrow, they wait in it too.
//!
//! A worker that waits gives up its permit, so one held row lets every request begin. If they all went on at once, most
//! would lose, take stronger measures, and make the next ones wait in turn. So in such a *crowd* a worker
//! that is woken needs a permit again. No holder of a permit ever waits, so that cannot deadlock.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_runtime::{Bug, Instant, Runtime, Watched};
use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use super::queue::{FairQueue, LONGEST_WAIT, Refusal, Terms};
use super::width::Width;
use super::{Forwarded, GROUP_CALLS};

/// A queue that is no longer than this may be passed.
pub(super) const SHORT_QUEUE: usize = 64;
/// How often a narrow throttle is looked at, if no worker comes by.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(1);
/// After so many woken workers it is the queue's turn, which workers that wake often would otherwise starve.
const RESUMPTIONS_MAX: u32 = 8;

pub(crate) struct Inbox {
    runtime: Runtime,
    state: Shared,
    is_long: AtomicBool,
    is_crowded: AtomicBool,
    is_narrow: Watched<bool>,
    /// Gives a permit to a worker that has yet to be started.
    pub(super) vacancy: Notify,
}

#[repr(align(128))] // Keeps it off the cache lines that are only read.
struct Shared(Mutex<State>);

struct State {
    queue: FairQueue<Entry>,
    /// These were taken by a worker that has since had to wait. They go first.
    returned: VecDeque<Forwarded>,
    /// Workers that have been woken within a request. Each has one entry at most.
    woken: VecDeque<oneshot::Sender<()>>,
    /// So many of those have got a permit since requests were last taken.
    resumptions: u32,
    width: Width,
    permitted: usize,
    /// The workers that have given up their permits, and are still within a request.
    waiting: usize,
    /// A worker has been given a permit, and has yet to take requests.
    is_one_called: bool,
    /// The last is called first, as its memory is the warmest. Dropping one ends it.
    idle: Vec<oneshot::Sender<()>>,
    /// So many of those have not been called since [`Inbox::dismiss_spare_workers`].
    spare: usize,
    /// How long the last request that was taken had waited.
    delay: Duration,
}

enum Entry {
    Request(Forwarded),
    /// Keeps a place for local work, which goes ahead when this is dropped.
    Place(oneshot::Sender<Refusal>),
}

/// What a worker has when it comes for requests.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Permit {
    JustGiven,
    Kept,
    GivenUp,
}

impl State {
    fn has_next(&self) -> bool {
        !self.returned.is_empty() || self.queue.has_next()
    }

    fn is_woken_next(&self) -> bool {
        !self.woken.is_empty() && (self.resumptions < RESUMPTIONS_MAX || !self.has_next())
    }
}

impl Inbox {
    pub fn new(runtime: &Runtime) -> Self {
        let (queue, returned, woken, idle) = Default::default();
        let (is_long, is_crowded, is_narrow, vacancy) = Default::default();
        let width = Width::new(runtime.parallelism());
        let state = State {
            queue,
            returned,
            woken,
            resumptions: 0,
            width,
            permitted: 0,
            waiting: 0,
            is_one_called: false,
            idle,
            spare: 0,
            delay: Duration::ZERO,
        };
        Self {
            runtime: runtime.clone(),
            state: Shared(Mutex::new(state)),
            is_long,
            is_crowded,
            is_narrow,
            vacancy,
        }
    }

    pub fn limit(&self, calls_per_second: Option<f64>) {
        if calls_per_second.is_some() || self.is_narrow.get() {
            self.is_narrow.set(calls_per_second.is_some());
            let mut state = self.state.0.lock();
            state.queue.throttle.limit(calls_per_second, self.runtime.now());
            self.review(state);
        }
    }

    /// For a request that has computed for so long.
    pub(super) fn charge(&self, terms: Terms, time: Duration) {
        let calls = terms.surcharge(time);
        if calls > 0 {
            self.state.0.lock().queue.charge(terms, calls);
        }
    }

    /// How long the last request waited in the queue, if any has left that since the last call.
    pub fn take_delay(&self) -> Duration {
        std::mem::take(&mut self.state.0.lock().delay)
    }

    pub fn admitted_calls(&self) -> u64 {
        self.state.0.lock().queue.throttle.admitted_calls
    }

    /// Calls a worker whenever a narrow throttle has opened again.
    pub(super) async fn keep_throttle(&self) {
        loop {
            self.is_narrow.wait_until(|&is_narrow| is_narrow).await;
            self.runtime.sleep(THROTTLE_INTERVAL).await;
            let mut state = self.state.0.lock();
            state.queue.throttle.pass_time(self.runtime.now());
            state.queue.expire(self.runtime.now());
            self.review(state);
        }
    }

    /// Returns the length of the queue.
    pub fn push(&self, requests: impl IntoIterator<Item = (Forwarded, Terms)>) -> usize {
        self.enter(requests.into_iter().map(|(request, terms)| {
            let (bytes, now) = (request.request.len(), request.arrived_at);
            (Entry::Request(request), terms, bytes, now)
        }))
    }

    fn enter(&self, entries: impl IntoIterator<Item = (Entry, Terms, usize, Instant)>) -> usize {
        let mut state = self.state.0.lock();
        for (entry, mut terms, bytes, now) in entries {
            if self.runtime.planted(Bug("QueueIgnoresRoles")) {
                terms.role = 0;
            }
            state.queue.push(entry, terms, bytes, now);
        }
        self.review(state)
    }

    /// Must end every change of the state. Workers are called one by one, so no more are woken than are needed.
    /// Returns the length of the queue.
    fn review(&self, mut state: MutexGuard<State>) -> usize {
        while state.permitted < state.width.get()
            && state.is_woken_next()
            && let Some(worker) = state.woken.pop_front()
        {
            state.permitted += usize::from(worker.send(()).is_ok());
            state.waiting -= 1;
            state.resumptions = state.resumptions.saturating_add(1);
        }
        let is_crowded = state.width.is_crowded(state.waiting);
        if self.is_crowded() != is_crowded {
            self.is_crowded.store(is_crowded, Relaxed);
        }
        let length = state.queue.len() + state.returned.len();
        let is_long = length + state.woken.len() > SHORT_QUEUE || state.queue.throttle.is_narrow();
        if self.is_long() != is_long {
            self.is_long.store(is_long, Relaxed);
        }
        if state.has_next() && !state.is_one_called && state.permitted < state.width.get() {
            (state.permitted, state.is_one_called) = (state.permitted + 1, true);
            let worker = state.idle.pop();
            state.spare = state.spare.min(state.idle.len());
            let needs_thread = state.permitted > 1 && state.queue.waiting_calls() >= GROUP_CALLS;
            drop(state);
            match worker {
                Some(worker) => _ = worker.send(()),
                None => self.vacancy.notify_one(),
            }
            if needs_thread {
                self.runtime.add_thread();
            }
        }
        length
    }

    pub fn is_long(&self) -> bool {
        self.is_long.load(Relaxed)
    }

    fn is_crowded(&self) -> bool {
        self.is_crowded.load(Relaxed)
    }

    /// For a worker without a permit that has been woken. Returns its next permit, if it must not go on without one.
    #[inline]
    pub(super) fn resume(&self) -> Option<oneshot::Receiver<()>> {
        if !self.is_crowded() || self.runtime.planted(Bug("CrowdNeedsNoPermits")) {
            return None;
        }
        self.runtime.probe("forward: a woken worker asked for a permit");
        let ((worker, permit), mut state) = (oneshot::channel(), self.state.0.lock());
        state.woken.push_back(worker);
        self.review(state);
        Some(permit)
    }

    pub fn has_other_role_than(&self, role: u32) -> bool {
        let state = self.state.0.lock();
        !state.is_one_called && state.queue.has_other_role_than(role)
    }

    /// Waits for a turn among the requests.
    pub async fn give_way(&self, terms: Terms) -> Result<(), Refusal> {
        let (place, reached) = oneshot::channel();
        self.enter([(Entry::Place(place), terms, 0, self.runtime.now())]);
        // The workers end with the incarnation, and then nobody moves the queue.
        match self.runtime.timeout(LONGEST_WAIT + LONGEST_WAIT / 8, reached).await {
            Ok(Ok(refusal)) => Err(refusal),
            _ => Ok(()),
        }
    }

    /// Adds requests to `group` until it has `enough` calls, and returns how many it has. Otherwise the worker has no
    /// permit, and must wait for its next. `conflicts` counts the runs that this instance has thrown away.
    pub(super) fn take(
        &self,
        permit: Permit,
        (group, enough): (&mut VecDeque<Forwarded>, u32),
        conflicts: impl FnOnce() -> u64,
    ) -> Result<u32, oneshot::Receiver<()>> {
        let (now, mut places) = (self.runtime.now(), SmallVec::<[_; 4]>::new());
        let mut state = self.state.0.lock();
        state.is_one_called &= permit != Permit::JustGiven;
        state.permitted += usize::from(permit == Permit::GivenUp);
        state.waiting -= usize::from(permit == Permit::GivenUp);
        state.queue.throttle.pass_time(now);
        if state.permitted > state.width.get() || !state.has_next() || state.is_woken_next() {
            let (call, called) = oneshot::channel();
            state.permitted -= 1;
            state.idle.push(call);
            if !state.woken.is_empty() {
                self.review(state);
            }
            return Err(called);
        }
        if !self.runtime.planted(Bug("QueueIgnoresDeadlines")) {
            state.queue.expire(now);
        }
        let count = state.returned.len().min(enough as usize);
        group.extend(state.returned.drain(..count));
        let (mut calls, mut refusals) = (count as u32, 0);
        while calls + refusals < enough
            && let Some((entry, verdict)) = state.queue.pop()
        {
            match verdict {
                Ok(more) => calls += more,
                Err(_) => refusals += 1,
            }
            match entry {
                Entry::Request(request) => {
                    group.push_back(Forwarded { refusal: verdict.err(), ..request })
                }
                Entry::Place(place) => places.push((place, verdict.err())),
            }
        }
        state.resumptions = 0;
        if let Some(last) = group.get(count) {
            state.delay = now - last.arrived_at;
        }
        // Those that were returned have been counted. In a crowd each is taken several times, which would hide its conflicts.
        state.width.count(calls - count as u32, conflicts);
        self.review(state);
        for refusal in
            group.iter().map(|it| it.refusal).chain(places.iter().map(|it| it.1)).flatten()
        {
            self.runtime.probe(match refusal {
                Refusal::TimedOut => "forward: a request timed out in the queue",
                Refusal::Overloaded => "forward: an overloaded hub refused a request",
            });
        }
        places.into_iter().for_each(|(place, refusal)| _ = refusal.map(|it| place.send(it)));
        Ok(calls)
    }

    /// For a worker that has to wait. Others take the `rest` of its group.
    pub(super) fn give_up_permit(&self, rest: &mut VecDeque<Forwarded>) {
        let mut state = self.state.0.lock();
        rest.drain(..).rev().for_each(|request| state.returned.push_front(request));
        (state.permitted, state.waiting) = (state.permitted - 1, state.waiting + 1);
        self.review(state);
    }

    /// Ends those that have been idle ever since this was last called.
    pub(super) fn dismiss_spare_workers(&self) {
        let mut state = self.state.0.lock();
        let State { idle, spare, .. } = &mut *state;
        let _dismissed = Vec::from_iter(idle.drain(..*spare));
        *spare = idle.len();
        drop(state);
    }
}
