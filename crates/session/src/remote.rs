//! Interactive transactions on the hub.
//!
//! A transaction that meets a hot row between two answers to its client moves to the hub, and its
//! later statements follow it there. Its row then passes to the next without a page moving. The hub
//! keeps it between statements as a *remote session*, but only to save work: the origin still has every step
//! and the digest of every answer, so it can start the transaction again on any hub, or by itself.

use std::collections::hash_map::Entry;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::executor::{Origin, timed_out};
use conclave_plan::catalog::SchemaVersion;
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, error};
use conclave_routing::Terms;
use conclave_runtime::{Instant, Runtime};
use conclave_syntax::ast::TransactionControl::Rollback;
use conclave_transaction::AccessSet;
use conclave_types::{HashMap, Member};
use parking_lot::Mutex;

use crate::script::{Ended, Script, Site};
use crate::step::Step;

/// Larger transactions stay at their origin, which pays for their memory.
const STEP_BYTES_MAX: usize = 128 << 10;

/// The origin's note that a hub may have its transaction. Dropping it tells the hub to let go.
pub(super) struct RemoteSession {
    engine: Engine,
    pub hub: Member,
    number: u64,
    /// How many of the steps the hub has.
    pub steps_there: usize,
    pub is_over: bool,
    /// The latest that the hub knew when it last answered.
    version: SchemaVersion,
}

impl RemoteSession {
    pub fn new(engine: &Engine, hub: Member, number: u64) -> Self {
        Self {
            engine: engine.clone(),
            hub,
            number,
            steps_there: 0,
            is_over: false,
            version: SchemaVersion::default(),
        }
    }
}

impl Drop for RemoteSession {
    fn drop(&mut self) {
        if !self.is_over {
            let (router, hub) = (self.engine.router().clone(), self.hub);
            let farewell = super::forward::farewell(self.number);
            self.engine.runtime().spawn(async move {
                _ = router
                    .forward(&mut router.database().begin(), hub, &farewell, Terms::default())
                    .await;
            });
        }
    }
}

/// When the new steps' `statement_timeout` and `lock_timeout` run out.
#[derive(Clone, Copy, Default)]
pub(super) struct Deadlines {
    pub statement: Option<Instant>,
    lock: Option<Instant>,
}

impl Deadlines {
    /// How long a hub may wait for a lock before it must report.
    pub fn patience(self, engine: &Engine) -> Duration {
        let usual = engine.settings().lock_report_interval;
        let end = self.lock.into_iter().chain(self.statement).min();
        end.map_or(usual, |at| usual.min(at.duration_since(engine.runtime().now())))
    }

    pub fn require_time_to_queue(self, runtime: &Runtime) -> Flow<()> {
        if self.statement.is_some_and(|at| runtime.now() >= at) {
            return Err(Stop::Abort(Abort::Lost(timed_out())));
        }
        if self.lock.is_some_and(|at| runtime.now() >= at) {
            return Err(Stop::Abort(Abort::Lost(error!(
                LOCK_NOT_AVAILABLE,
                "canceling statement due to lock timeout"
            ))));
        }
        Ok(())
    }
}

impl Script {
    pub(super) fn deadlines(&self, runtime: &Runtime) -> Deadlines {
        let after = |span: Option<Duration>| span.map(|span| runtime.now() + span);
        let configuration = &self.work.attempt.configuration;
        Deadlines {
            statement: after(
                configuration.statement_timeout.map(|it| it.saturating_sub(self.time_in_chain)),
            ),
            lock: after(configuration.lock_timeout),
        }
    }

    /// Takes note that the hub has run all the steps, and keeps the transaction.
    pub(super) fn note_away(&mut self, engine: &Engine, version: SchemaVersion) {
        let was_remote = self.site.is_remote();
        let mut remote = self.site.take_remote().expect("only a remote session is kept");
        remote.steps_there = self.steps.iter().filter(|step| !step.is_framing()).count();
        remote.version = version;
        self.site = Site::Remote(remote);
        if !was_remote {
            engine.runtime().probe("sql: an interactive transaction moved to the hub");
            self.work.leave_to_hub();
        }
    }

    /// Runs the new steps of an interactive transaction on a hub, or readies it to run them here.
    pub(super) async fn advance_on_hub(
        &mut self,
        engine: &Engine,
        origin: &mut Origin<'_>,
        access_set: &mut AccessSet,
    ) -> Flow<Option<Ended>> {
        let is_away = self.site.is_remote();
        // A rollback needs nothing of what has been done there. Preparing one is not running it.
        if is_away
            && self.new_steps().iter().all(|step| step.control() == Some(&Rollback))
            && self.new_steps().last().is_some_and(Step::ends_transaction)
        {
            return Ok(None);
        }
        // Such steps are answered here, and must not go by an older schema than the hub's answers did.
        if is_away
            && self.new_steps().iter().all(Step::is_framing)
            && self.site.remote().is_some_and(|it| it.version > self.work.attempt.catalog.version)
        {
            self.work.adopt_newer_catalog(engine).await?;
        }
        let work = &self.work;
        let may_travel = work.step_bytes <= STEP_BYTES_MAX
            && !work.attempt.configuration.is_read_only
            && !work.transaction.is_on_snapshot()
            && self.predict(engine, self.first, access_set);
        if may_travel {
            if is_away
                && self.work.request.is_interactive
                && self.new_steps().iter().all(Step::is_framing)
            {
                self.work.transaction.confirm_membership().await?;
                return Ok(Some(self.merge(&[])));
            }
            let there = self.site.remote().filter(|_| is_away).map(|remote| remote.hub);
            // Asked even if it is away already, since the router counts what it is asked.
            let routed = engine.router().route(access_set);
            let on_a_whim = || {
                engine
                    .router()
                    .other_owner_of(access_set)
                    .filter(|_| engine.runtime().buggify("sql: go to the hub for no reason"))
            };
            let Some(hub) = there.or(routed).or_else(on_a_whim) else {
                return Ok(None);
            };
            if let Some(ended) = self.travel(engine, origin, Some(hub), access_set).await? {
                return Ok(Some(ended));
            }
        }
        self.site = Site::Pinned(self.site.take_remote());
        self.site.remote().into_iter().for_each(|remote| remote.steps_there = 0);
        if is_away {
            engine.runtime().probe("sql: a transaction came back from the hub");
            Box::pin(self.start_over(engine, RetryCause::LeftHub)).await?;
        }
        Ok(None)
    }
}

/// An origin, and the number that it has given to a transaction.
pub(super) type Name = (Member, u64);

/// The transactions of other instances that are between two statements.
#[derive(Default)]
pub(crate) struct HostedSessions(Mutex<HashMap<Name, HostedSession>>);

struct HostedSession {
    since: Instant,
    /// Absent if the origin has said farewell while a statement was still running.
    hosted: Option<Box<Script>>,
}

impl HostedSessions {
    pub(super) fn take(&self, name: Name) -> Option<Box<Script>> {
        match self.0.lock().entry(name) {
            Entry::Occupied(room) if room.get().hosted.is_some() => room.remove().hosted,
            _ => None,
        }
    }

    /// Keeps the remote session, unless its origin has said farewell.
    pub(super) fn keep(&self, name: Name, hosted: Box<Script>, now: Instant) {
        self.meet(name, HostedSession { since: now, hosted: Some(hosted) });
    }

    pub(super) fn dismiss(&self, name: Name, now: Instant) {
        self.meet(name, HostedSession { since: now, hosted: None });
    }

    /// A remote session and a farewell cancel out, whichever comes first.
    fn meet(&self, name: Name, room: HostedSession) {
        // Dropped after the lock, since that releases its locks.
        let _gone = match self.0.lock().entry(name) {
            Entry::Occupied(other) => Some((other.remove(), room)),
            Entry::Vacant(free) => {
                free.insert(room);
                None
            }
        };
    }

    /// Lets go of those whose origins are dead, or whose clients are idle.
    pub fn expire(&self, now: Instant, limit: Duration, is_alive: impl Fn(Member) -> bool) {
        let is_old =
            |name: &Name, room: &mut HostedSession| now > room.since + limit || !is_alive(name.0);
        let _gone: Vec<_> = self.0.lock().extract_if(is_old).collect();
    }
}
