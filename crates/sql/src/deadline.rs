//! Answering in time when a failure blocks a request.
//!
//! Every wait of the layers below has a limit, but a request may meet several in a row. So it also
//! has a deadline, from its arrival. That is lifted once the request shows that it takes long by
//! nature, since nothing then tells slow from blocked; the limits of its waits still hold.
//!
//! A timer for each request would cost more than looking at all of them a few times a second.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_runtime::{Instant, Runtime, Watched};
use conclave_transaction::Database;

const PULSE_PERIOD: Duration = Duration::from_millis(100);

/// How long an instance has been without the vote disks by the time that it says so, and a margin.
const CONTACT_LAG: Duration = Duration::from_millis(3500);

/// Since when a session's request has been under way, unless it may take as long as it likes.
#[derive(Default)]
pub(crate) struct Deadline(AtomicU64);

impl Deadline {
    pub fn start(&self, now: Instant) {
        self.0.store(now.as_nanos(), Ordering::Relaxed);
    }

    pub fn lift(&self) {
        self.0.store(u64::MAX, Ordering::Relaxed);
    }

    /// Lifts it for a wait that ends by itself, and starts it anew afterwards.
    pub async fn suspended<T>(&self, runtime: &Runtime, wait: impl Future<Output = T>) -> T {
        let was_running = self.0.swap(u64::MAX, Ordering::Relaxed) != u64::MAX;
        let outcome = wait.await;
        if was_running {
            self.start(runtime.now());
        }
        outcome
    }
}

/// What the requests of one incarnation watch.
#[derive(Clone, Default)]
pub(crate) struct Pulse(Watched<Beat>);

#[derive(Default)]
struct Beat {
    /// Requests from before this are overdue.
    overdue_before: Instant,
    /// No answer can be confirmed, and none could be for about as long as a request may be blocked.
    is_cut_off: bool,
    is_evicted: bool,
}

/// Why a request is given up.
#[derive(PartialEq, Eq)]
pub(crate) enum Verdict {
    Overdue,
    Evicted,
}

impl Pulse {
    pub fn start(runtime: &Runtime, database: &Database, limit: Duration) -> Self {
        let pulse = Self::default();
        runtime.spawn(Beating(pulse.clone()).run(runtime.clone(), database.clone(), limit));
        pulse
    }

    pub async fn verdict(&self, deadline: Option<&Deadline>) -> Verdict {
        let judge = |beat: &Beat| {
            let began = deadline.map_or(u64::MAX, |it| it.0.load(Ordering::Relaxed));
            let is_overdue = beat.is_cut_off || began < beat.overdue_before.as_nanos();
            beat.is_evicted.then_some(Verdict::Evicted).or(is_overdue.then_some(Verdict::Overdue))
        };
        self.0.wait_for(judge).await
    }
}

/// Sessions outlive the incarnation, whose end may cancel this task before it has noticed.
struct Beating(Pulse);

impl Beating {
    async fn run(self, runtime: Runtime, database: Database, limit: Duration) {
        let mut contact_at = runtime.now();
        while runtime.timeout(PULSE_PERIOD, database.evicted()).await.is_err() {
            let now = runtime.now();
            if database.is_in_contact() {
                contact_at = now;
            }
            let began = now.as_nanos().saturating_sub(limit.as_nanos() as u64);
            self.0.0.update(|beat| {
                beat.overdue_before = Instant::from_nanos(began);
                beat.is_cut_off = now > contact_at && now - contact_at + CONTACT_LAG >= limit;
            });
        }
    }
}

impl Drop for Beating {
    fn drop(&mut self) {
        self.0.0.update(|beat| beat.is_evicted = true);
    }
}
