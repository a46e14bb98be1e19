//! What a process tells of itself: over HTTP to anyone, and as a [`Reading`] to `conclave top`.
//!
//! | path | answer |
//! |---|---|
//! | `/metrics` | Prometheus's text format |
//! | `/ready` | 200 if the process takes work, and otherwise 503 with the reason |
//! | `/hub` | the same, but 200 only from the hub |
//!
//! Nobody is authenticated here, so the answers hold only numbers: no key, row, statement or name
//! from the database. They are made on a thread of their own, so that neither a busy instance nor a
//! flood of callers delays the other.

mod disk;
mod exposition;
mod http;
mod instance;
mod progress;

use std::fmt;
use std::time::Duration;

pub use conclave_profile::{Histogram, PerWait, Profile, Rates, Wait};
use conclave_runtime::{Runtime, Watched};
use conclave_session::Busy;
pub use conclave_session::{LockWait, Pid, Report, StatementCounts, Usage};
use conclave_transport::Credentials;
use conclave_types::{Member, NodeId};
use conclave_wire::{Failure, Gauges};
use serde::{Deserialize, Serialize};

pub use self::disk::serve_disk;
pub(crate) use self::instance::serve_instance;
pub use self::progress::Progress;
use crate::Stack;
pub use crate::admin::{ask_for_reading, ask_for_statements};
use crate::catalog::CatalogState;
use crate::life::Phase;
use crate::status::Activity;

/// A longer window has enough samples at the usual rate.
const LONGEST_WATCH: Duration = Duration::from_secs(60);

/// How late the next reading may be.
const LATENESS: Duration = Duration::from_secs(2);

/// Whether a load balancer should send an instance new connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Readiness {
    Ready,
    /// For the first time, or again after an eviction.
    Joining,
    Evicted,
    CutOff,
    Draining,
    NoCatalog,
}

impl fmt::Display for Readiness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Ready => "ready",
            Self::Joining => "joining",
            Self::Evicted => "evicted",
            Self::CutOff => "cut off",
            Self::Draining => "draining",
            Self::NoCatalog => "cannot read the catalog",
        })
    }
}

/// An instance's counters at one instant. Rates come from comparing two.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub readiness: Readiness,
    /// By the process's own monotonic clock.
    pub taken_at: Duration,
    pub connections: usize,
    /// Failed statements since the process started, other than by the client's own mistake.
    pub errors: u64,
    /// Absent unless an incarnation has opened the database.
    pub life: Option<Life>,
}

/// The part of a [`Reading`] that starts from nothing with each incarnation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Life {
    pub member: Member,
    pub heartbeat: Duration,
    pub activity: Activity,
    pub profile: Profile,
    /// The oldest transactions, and the sessions that wait for the locks that it masters.
    pub sessions: Vec<Report>,
    pub lock_waits: Vec<LockWait>,
    pub busiest: Vec<Busy>,
}

fn oldest(mut sessions: Vec<Report>) -> Vec<Report> {
    const SESSIONS_MAX: usize = 16;
    sessions.retain(|session| session.transaction_age.is_some());
    sessions.sort_by_key(|session| std::cmp::Reverse(session.transaction_age));
    sessions.truncate(SESSIONS_MAX);
    sessions
}

/// A view of one instance through all its incarnations. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Vitals {
    pub runtime: Runtime,
    pub node: NodeId,
    pub phase: Watched<Phase>,
    pub clients: Gauges,
    pub credentials: Credentials,
    sample: Watched<progress::Sample>,
}

impl Vitals {
    pub fn start(
        runtime: &Runtime,
        node: NodeId,
        phase: Watched<Phase>,
        clients: Gauges,
        credentials: &Credentials,
    ) -> Self {
        let vitals = Self {
            runtime: runtime.clone(),
            node,
            phase,
            clients,
            credentials: credentials.clone(),
            sample: Watched::default(),
        };
        runtime.spawn(progress::track(vitals.clone()));
        vitals
    }

    fn stack(&self) -> Option<Stack> {
        match self.phase.get() {
            Phase::Joining | Phase::Opening(_) => None,
            Phase::Serving(stack) | Phase::Draining(stack) => Some(stack),
        }
    }

    fn is_cold(&self) -> bool {
        !self.clients.is_hub() && self.stack().is_some_and(|stack| stack.compactor.is_cold())
    }

    pub fn readiness(&self) -> Readiness {
        let takes_work = self.clients.takes_work();
        self.phase.read(|phase| match phase {
            Phase::Joining | Phase::Opening(_) => Readiness::Joining,
            Phase::Serving(stack) if stack.membership.is_evicted() => Readiness::Evicted,
            Phase::Serving(stack) if stack.membership.misses_a_mirror_set() => Readiness::CutOff,
            Phase::Serving(stack) if stack.membership.in_contact() && takes_work => {
                match stack.catalog.get() {
                    CatalogState::Loading => Readiness::Joining,
                    CatalogState::Loaded => Readiness::Ready,
                    CatalogState::Unreadable(_) => Readiness::NoCatalog,
                }
            }
            Phase::Serving(_) => Readiness::CutOff,
            Phase::Draining(_) => Readiness::Draining,
        })
    }

    /// With the tables and keys that were busiest within `window`. The next reading is
    /// expected after as long again, and more requests are timed until then.
    pub fn read(&self, window: Duration) -> Reading {
        let watch = |stack: &Stack| stack.profiler.watch_for(window.min(LONGEST_WATCH) + LATENESS);
        let life = self.stack().inspect(watch).map(|stack| Life {
            member: stack.membership.me(),
            heartbeat: stack.membership.heartbeat_latency(),
            sessions: oldest(stack.engine.reports()),
            lock_waits: stack.engine.locks().waits(),
            activity: Activity::of(&stack),
            profile: stack.profiler.profile(),
            busiest: stack.engine.busiest(window),
        });
        let failures = Failure::ALL.into_iter().filter(|&failure| failure != Failure::Client);
        Reading {
            readiness: self.readiness(),
            taken_at: Duration::from_nanos(self.runtime.now().as_nanos()),
            connections: self.clients.connections(),
            errors: failures.map(|failure| self.clients.errors(failure)).sum(),
            life,
        }
    }
}
