//! Answering in time when a failure blocks a request.
//!
//! Every wait of the layers below has a limit, but a request may meet several in a row. So it also
//! has a deadline, from its arrival. That is lifted once the request shows that it takes long by
//! nature. Slow is then told from blocked by what the instance sees: time in which the request stands
//! still beside a failure is added up, and has the same limit however many waits or failures share it.
//!
//! A timeout or a cancel ends most waits by itself. For the others, a request that cannot have committed is given up here.
//!
//! A timer for each request would cost more than looking at all of them a few times a second. The
//! same look counts those that are blocked, and shows the watchdog those that stand still. Most requests end before their first look, and until then
//! they write nothing that other sessions share.

use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::task::Poll;
use std::time::Duration;

use conclave_cluster::{Awaited, Job, JobKind, Membership};
use conclave_profile::{PerWait, Stopwatch, Wait};
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_transaction::Database;
use futures::task::AtomicWaker;
use parking_lot::Mutex;

use crate::Canceller;

const PULSE_PERIOD: Duration = Duration::from_millis(100);

/// A request counts as blocked once it has waited through this many pulses.
const PULSES_OF_BLOCKED_REQUEST: u64 = 10;

/// How long an instance has been without the vote disks by the time that it says so, and a margin.
const CONTACT_LAG: Duration = Duration::from_millis(3500);

/// A request that gets on says so more often than this.
const STANDSTILL: Duration = Duration::from_millis(500);

/// A failure is seen this long after it began, at most.
const FAILURE_LAG: Duration = Duration::from_millis(1200);

/// What a request's last duties get even if it is overdue. There can be two.
pub const LAST_DUTY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Deadline {
    /// Since when a session's request has been under way, unless it may take as long as it likes.
    began: AtomicU64,
    /// For how many nanoseconds failures have blocked it, less those for which it has run since.
    blocked: AtomicU64,
    /// Since the last pulse.
    has_got_on: AtomicBool,
    /// Since when it has not got on, if anybody has asked since it last did. Otherwise zero.
    still_since: AtomicU64,
    is_behind_another: AtomicBool,
    is_held_back: AtomicBool,
    is_renewed: AtomicBool,
    /// Whether a cancel or a timeout may end the request wherever it waits.
    is_interruptible: AtomicBool,
    /// When its statement times out, or else zero.
    times_out_at: AtomicU64,
    long_calls: OnceLock<Arc<AtomicUsize>>,
    /// Counts the pulses, each of which wakes the request that has yet to see one.
    pulses: AtomicU64,
    newcomer: AtomicWaker,
}

/// Lets whoever runs a session hold its requests back.
pub struct Pace(pub Arc<Deadline>);

impl Pace {
    /// Has the session counted there while it does long work that cannot pause. That takes a thread of
    /// its own, so whoever runs sessions must let no more begin than it can afford.
    pub fn count_long_calls_in(&self, count: Arc<AtomicUsize>) {
        self.0.long_calls.get_or_init(|| count);
    }

    /// For a wait during which the session is not polled. That is no sign of a failure, so it does not
    /// count towards the request's deadline.
    pub async fn hold_back<T>(&self, runtime: &Runtime, wait: impl Future<Output = T>) -> T {
        let (deadline, since) = (&*self.0, runtime.now());
        deadline.is_held_back.store(true, Ordering::Relaxed);
        let outcome = wait.await;
        deadline.is_held_back.store(false, Ordering::Relaxed);
        let waited = runtime.now().duration_since(since).as_nanos() as u64;
        let began = deadline.began.load(Ordering::Relaxed);
        deadline.began.store(began.saturating_add(waited), Ordering::Relaxed);
        outcome
    }
}

impl Deadline {
    /// For each request, which may hold several transactions.
    pub fn forget_failures(&self) {
        self.blocked.store(0, Ordering::Relaxed);
    }

    /// For each of those.
    pub fn start(&self, now: Instant) {
        self.began.store(now.as_nanos(), Ordering::Relaxed);
        self.is_renewed.store(false, Ordering::Relaxed);
        self.note_progress();
    }

    /// It must be off while the request may commit, since its outcome would then be unknown.
    #[inline]
    pub fn set_interruptible(&self, is_interruptible: bool) {
        self.is_interruptible.store(is_interruptible, Ordering::Relaxed);
    }

    /// For each statement.
    #[inline]
    pub fn time_out_at(&self, at: Option<Instant>) {
        self.times_out_at.store(at.map_or(0, Instant::as_nanos), Ordering::Relaxed);
    }

    /// Whether the request should have ended for a cancel or a timeout. A wait for another session sees to that itself.
    pub(crate) fn is_interrupted(&self, canceller: &Canceller, now: Instant) -> bool {
        let at = self.times_out_at.load(Ordering::Relaxed);
        self.is_interruptible.load(Ordering::Relaxed)
            && !self.is_behind_another.load(Ordering::Relaxed)
            && ((1..=now.as_nanos()).contains(&at) || canceller.reason().is_some())
    }

    pub(crate) fn note_progress(&self) {
        self.has_got_on.store(true, Ordering::Relaxed);
        self.still_since.store(0, Ordering::Relaxed);
    }

    /// Starts it anew, unless it has been lifted, as a hub has said that it waits for a lock.
    pub fn renew(&self, now: Instant) {
        self.is_renewed.store(true, Ordering::Relaxed);
        if self.began.load(Ordering::Relaxed) != u64::MAX {
            self.began.store(now.as_nanos(), Ordering::Relaxed);
        }
    }

    /// How much of it has passed, which is nothing once it has been lifted.
    pub fn spent(&self, now: Instant) -> Duration {
        Duration::from_nanos(now.as_nanos().saturating_sub(self.began.load(Ordering::Relaxed)))
    }

    pub fn lift(&self) {
        self.began.store(u64::MAX, Ordering::Relaxed);
    }

    /// Lifts it for a wait that ends by itself, and starts it anew afterwards.
    pub async fn suspended<T>(&self, runtime: &Runtime, wait: impl Future<Output = T>) -> T {
        let was_running = self.began.swap(u64::MAX, Ordering::Relaxed) != u64::MAX;
        let _waiting = self.behind_another();
        let outcome = wait.await;
        if was_running {
            self.start(runtime.now());
        }
        outcome
    }

    /// Says that the request waits for another session, until the result is dropped. Such waits may nest.
    pub(crate) fn behind_another(&self) -> impl Drop + '_ {
        let before = self.is_behind_another.swap(true, Ordering::Relaxed);
        scopeguard::guard(&self.is_behind_another, move |it| it.store(before, Ordering::Relaxed))
    }

    /// It lasts until the result is dropped.
    pub(crate) fn begin_long_call(&self) -> Option<impl Drop + '_> {
        let count = self.long_calls.get()?;
        count.fetch_add(1, Ordering::Relaxed);
        Some(scopeguard::guard(count, |it| _ = it.fetch_sub(1, Ordering::Relaxed)))
    }

    pub fn is_held_back(&self) -> bool {
        self.is_held_back.load(Ordering::Relaxed)
    }

    /// Whether only the cluster can be keeping the request: it has little to do, or has stood still for over `grace`.
    pub(crate) fn has_no_reason_to_last(&self, now: Instant, grace: Duration) -> bool {
        let (now, order) = (now.as_nanos(), Ordering::Relaxed);
        let since = self.still_since.compare_exchange(0, now, order, order).err().unwrap_or(now);
        let is_at_work =
            self.is_long_by_nature() && Duration::from_nanos(now.saturating_sub(since)) <= grace;
        !(is_at_work || self.is_held_back() || self.is_renewed.load(order))
    }

    pub fn is_long_by_nature(&self) -> bool {
        self.began.load(Ordering::Relaxed) == u64::MAX
            && !self.is_behind_another.load(Ordering::Relaxed)
    }
}

/// The time since a request last got on.
#[derive(Default)]
struct Standstill {
    /// Its place with the watchdog, and the name of its wait there.
    watch: Option<(Job, Box<dyn Send>)>,
    waiting: Option<Box<dyn Send>>,
    length: Duration,
    /// The end of it, which a failure that is yet to be seen may have caused.
    unexplained: Duration,
}

impl Standstill {
    /// Returns for how long failures have now blocked the request.
    fn follow(&mut self, beat: &Beat, deadline: &Deadline) -> Duration {
        let mut blocked = Duration::from_nanos(deadline.blocked.load(Ordering::Relaxed));
        (self.length, self.unexplained) =
            (self.length + beat.period, self.unexplained + beat.period);
        if deadline.has_got_on.swap(false, Ordering::Relaxed) {
            *self = Self::default();
            blocked = blocked.saturating_sub(beat.period);
        } else if beat.sees_a_failure && self.length >= STANDSTILL {
            blocked += std::mem::take(&mut self.unexplained);
        } else if let Some(innocent) = self.unexplained.checked_sub(FAILURE_LAG) {
            (self.unexplained, blocked) = (FAILURE_LAG, blocked.saturating_sub(innocent));
        }
        deadline.blocked.store(blocked.as_nanos() as u64, Ordering::Relaxed);
        blocked
    }

    fn show(&mut self, beat: &Beat, (deadline, stopwatch): (&Deadline, &Stopwatch)) {
        let Some(membership) = beat.membership.as_ref().filter(|_| self.length >= STANDSTILL)
        else {
            return;
        };
        let (job, _) = self.watch.get_or_insert_with(|| {
            let job = Job::default();
            (job.clone(), Box::new(membership.watch_job(JobKind::Request, &job)))
        });
        let reasons = [&deadline.is_behind_another, &deadline.is_held_back, &deadline.is_renewed];
        let awaited = match reasons.iter().any(|it| it.load(Ordering::Relaxed)) {
            true => Awaited::Turn,
            false => Awaited::Named(beat.waits.name(stopwatch.waiting_for())),
        };
        self.waiting = Some(Box::new(job.wait(awaited)));
    }
}

/// What the requests that stand still are waiting for. Under load few are timed, and those speak for the rest.
#[derive(Default)]
struct SampledWaits {
    /// How many timed ones have each wait, at this beat.
    counts: Mutex<PerWait>,
    /// The commonest at the last.
    usual: Option<Wait>,
}

impl SampledWaits {
    /// For a request that has this wait, if it is timed.
    fn name(&self, wait: Option<Wait>) -> &'static str {
        wait.inspect(|&it| self.counts.lock()[it] += 1);
        wait.or(self.usual).map_or("something that no timed request waits for", Wait::name)
    }

    fn turn(&mut self) {
        let counts = std::mem::take(self.counts.get_mut());
        self.usual = counts.iter().filter(|it| it.1 > 0).max_by_key(|it| it.1).map(|it| it.0);
    }
}

/// What the requests of one incarnation watch.
#[derive(Clone, Default)]
pub struct Pulse(Watched<Beat>, Arc<Sessions>);

#[derive(Default)]
struct Sessions {
    deadlines: Mutex<Vec<Weak<Deadline>>>,
    /// Even a new request is given up.
    is_hopeless: AtomicBool,
}

#[derive(Default)]
struct Beat {
    /// Only while the incarnation lasts.
    membership: Option<Membership>,
    at: Instant,
    /// Requests from before this are overdue.
    overdue_before: Instant,
    /// No answer can be confirmed, and none could be for about as long as a request may be blocked.
    is_cut_off: bool,
    is_evicted: bool,
    sees_a_failure: bool,
    /// For how long failures may block a request.
    limit: Duration,
    /// Since the last beat.
    period: Duration,
    number: u64,
    /// The blocked requests that have seen this beat so far.
    blocked: AtomicU64,
    /// How many saw the last one.
    last_blocked: u64,
    waits: SampledWaits,
}

/// Why a request is given up.
#[derive(PartialEq, Eq)]
pub enum Verdict {
    Overdue,
    /// It has not heeded a cancel or a timeout from one beat to the next.
    Interrupted,
    Evicted,
}

impl Pulse {
    pub fn start(runtime: &Runtime, database: &Database, limit: Duration) -> Self {
        let pulse = Self::default();
        pulse.0.update(|beat| beat.membership = Some(database.membership().clone()));
        runtime.spawn(Beating(pulse.clone()).run(runtime.clone(), database.clone(), limit));
        pulse
    }

    pub fn blocked_requests(&self) -> u64 {
        self.0.read(|beat| beat.last_blocked)
    }

    /// Must precede the first verdict on a session's requests.
    pub fn watch(&self, deadline: &Arc<Deadline>) {
        self.1.deadlines.lock().push(Arc::downgrade(deadline));
    }

    /// Only a request with a `canceller` can be interrupted.
    pub async fn verdict(
        &self,
        request: Option<(&Deadline, &Stopwatch)>,
        canceller: Option<&Canceller>,
    ) -> Verdict {
        let mut pulses = 0;
        if let Some((deadline, _)) = request {
            let before = deadline.pulses.load(Ordering::Acquire);
            scopeguard::defer!(drop(deadline.newcomer.take()));
            let first_pulse = poll_fn(|context| {
                deadline.newcomer.register(context.waker());
                let pulses = deadline.pulses.load(Ordering::Acquire) - before;
                let is_over = pulses > 0 || self.1.is_hopeless.load(Ordering::Acquire);
                if is_over { Poll::Ready(pulses) } else { Poll::Pending }
            });
            pulses = first_pulse.await;
        }
        Box::pin(self.follow(request, canceller, pulses)).await
    }

    fn update(&self, change: impl FnOnce(&mut Beat)) {
        self.0.update(|beat| {
            change(beat);
            self.1.is_hopeless.store(beat.is_cut_off || beat.is_evicted, Ordering::Release);
        });
        let wake = |deadline: Arc<Deadline>| {
            deadline.pulses.fetch_add(1, Ordering::Release);
            deadline.newcomer.wake();
        };
        self.1.deadlines.lock().retain(|deadline| deadline.upgrade().map(wake).is_some());
    }

    /// For a request that has waited through so many `pulses`.
    async fn follow(
        &self,
        request: Option<(&Deadline, &Stopwatch)>,
        canceller: Option<&Canceller>,
        pulses: u64,
    ) -> Verdict {
        let deadline = request.map(|(deadline, _)| deadline);
        let (mut waiting_since, mut first_beat, mut standstill) =
            (None, None, Standstill::default());
        let mut interrupted_since = None;
        let judge = |beat: &Beat| {
            let is_new =
                *first_beat.get_or_insert(beat.number.saturating_sub(pulses)) < beat.number;
            let blocked = deadline.filter(|_| is_new).map(|it| standstill.follow(beat, it));
            if let Some(request) = request {
                standstill.show(beat, request);
            }
            waiting_since = waiting_since.or(Some(beat.number));
            waiting_since.take_if(|_| deadline.is_none_or(Deadline::is_long_by_nature));
            if waiting_since.is_some_and(|since| beat.number - since > PULSES_OF_BLOCKED_REQUEST) {
                beat.blocked.fetch_add(1, Ordering::Relaxed);
            }
            let began = deadline.map_or(u64::MAX, |it| it.began.load(Ordering::Relaxed));
            let is_overdue = beat.is_cut_off
                || began < beat.overdue_before.as_nanos()
                || blocked.is_some_and(|blocked| blocked >= beat.limit);
            let is_interrupted =
                deadline.zip(canceller).is_some_and(|(it, by)| it.is_interrupted(by, beat.at));
            interrupted_since = interrupted_since.or(Some(beat.number)).filter(|_| is_interrupted);
            match interrupted_since {
                _ if beat.is_evicted => Some(Verdict::Evicted),
                _ if is_overdue => Some(Verdict::Overdue),
                Some(since) if since < beat.number => Some(Verdict::Interrupted),
                _ => None,
            }
        };
        self.0.wait_for(judge).await
    }
}

/// Sessions outlive the incarnation, whose end may cancel this task before it has noticed.
struct Beating(Pulse);

impl Beating {
    async fn run(self, runtime: Runtime, database: Database, limit: Duration) {
        let (mut contact_at, mut beat_at) = (runtime.now(), runtime.now());
        while runtime.timeout(PULSE_PERIOD, database.evicted()).await.is_err() {
            let now = runtime.now();
            if database.is_in_contact() {
                contact_at = now;
            }
            let began = now.as_nanos().saturating_sub(limit.as_nanos() as u64);
            let sees_a_failure = database.forest().pages().sees_a_failure();
            // A longer one is a pause of this process, which has blocked nobody for want of an answer.
            let period = (now - std::mem::replace(&mut beat_at, now)).min(STANDSTILL);
            self.0.update(|beat| {
                (beat.number, beat.at) = (beat.number + 1, now);
                beat.waits.turn();
                (beat.sees_a_failure, beat.limit, beat.period) = (sees_a_failure, limit, period);
                beat.last_blocked = std::mem::take(beat.blocked.get_mut());
                beat.overdue_before = Instant::from_nanos(began);
                beat.is_cut_off = now > contact_at && now - contact_at + CONTACT_LAG >= limit;
            });
        }
    }
}

impl Drop for Beating {
    fn drop(&mut self) {
        let mut membership = None;
        self.0.update(|beat| (beat.is_evicted, membership) = (true, beat.membership.take()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_is_not_timed_is_named_by_most_of_those_that_are() {
        let mut waits = SampledWaits::default();
        let timed = [Wait::Space, Wait::Redo, Wait::Space].map(|it| waits.name(Some(it)));
        assert_eq!(timed, ["space", "redo_flush", "space"]);
        waits.turn();
        assert_eq!(waits.name(None), "space");
        waits.turn();
        assert_eq!(waits.name(None), "something that no timed request waits for");
    }
}
