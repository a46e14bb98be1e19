//! One client's conversation.
//!
//! A batch of messages is first turned into [`Step`]s, which need no names any more and can be run
//! any number of times. The steps up to the end of a transaction, or of the batch, are then added
//! to that transaction's [`Script`] and run together, here or at the hub (`forward`, `remote`).
//! A short transaction that arrives whole, and has been run before, takes a shorter way (`chain`).
//!
//! This crate also exports all that the layers above need of `execute` and `plan`.
//!
//! # Invariants
//!
//! `plan`, `execute` and `session` number their invariants together, so a number means the same in all three.
//!
//! - **2. A transaction commits only with the answers that its client saw.** After a conflict it runs
//!   again from its first step, and must reproduce, byte for byte, all that has left. The run that
//!   commits is therefore one that the client cannot tell from what it observed.
//! - **7. Forwarded work runs at most once.** The origin runs it itself only after a reply that says
//!   that nothing happened, or after the layer below has proved as much. **A session's transactions take effect in the
//!   order in which they were sent:** it has one chain under way, at one hub, and begins nothing else until that is answered.
//! - **17. No savepoint is lost in silence.** PostgreSQL loses one only with its connection, and drivers rely on that. Once a
//!   transaction is lost with its savepoints, its `ROLLBACK TO` and its `COMMIT` fail with the reason. (`failure`)

// The future of a request nests those of all the layers below.
#![recursion_limit = "256"]

mod chain;
mod command;
mod counting;
mod deposit;
mod failure;
mod forward;
mod listen;
mod names;
mod remote;
mod respond;
mod scout;
mod script;
mod server;
mod statement_log;
mod step;
mod sweeper;
mod told;

use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Identity;
use conclave_execute::activity::{Activity, Listing};
pub use conclave_execute::check;
use conclave_execute::executor::{HeldCursors, Interrupts, Origin};
use conclave_execute::locks::advisory::{AdvisoryLocks, release_is_blocked};
use conclave_execute::locks::held::TransactionLocks;
pub use conclave_execute::retry::RetryCounts;
use conclave_execute::sequence::Drawn;
use conclave_execute::statement::Statement;
pub use conclave_execute::statistics::snake_case;
pub use conclave_execute::statistics::{Counts as StatementCounts, Usage};
use conclave_execute::work::Work;
pub use conclave_execute::{
    Blockage, Busy, Canceller, Engine, LockWait, Login, LoginDefaults, Pace, Pid, Report, Settings,
    Stage,
};
use conclave_locks::Release;
use conclave_plan::catalog::RoleId;
use conclave_plan::configuration::{Configuration, SessionFacts};
pub use conclave_plan::log::{LOG_BACKLOG, Quota};
pub use conclave_plan::memory::{Charge, MemoryAlarm, RESERVE_DIVISOR};
use conclave_plan::plan::effort::PREDICTING_FUEL;
pub use conclave_plan::protocol::*;
pub use conclave_plan::replication;
use conclave_plan::stop::{Abort, Stop, not_serving};
use conclave_profile::Stopwatch;
use conclave_runtime::Runtime;
use conclave_transaction::{AccessSet, Error, SessionId};
use conclave_value::{SqlError, fuel, timestamp_of};

use self::chain::Chaining;
pub use self::chain::{CallForm, CallPart, Chain, PortalCall};
use self::deposit::Deposit;
use self::names::{Names, Reader};
use self::script::{Ending, Script};
pub use self::server::start;
use self::step::Step;
use self::told::Told;

/// One client's prepared statements, settings and open transaction. It is tied to an [`Engine`]
/// only while a transaction is open, so a connection can outlive an eviction. Dropping it rolls
/// that transaction back.
pub struct Session {
    identity: Identity,
    configuration: Arc<Configuration>,
    /// The configuration that the client was last told of.
    reported: Arc<Configuration>,
    names: Names,
    chaining: Chaining,
    state: State,
    /// Messages are passed over until the next `Sync`.
    is_skipping: bool,
    was_blocked: bool,
    /// How far it has got in the queue of notifications.
    heard: u64,
    has_more_to_hear: bool,
    /// A failure has kept it from what was there before its transaction.
    has_unheard_backlog: bool,
    scout: Option<scout::Scout>,
    /// That of the last engine, for the time without one.
    clock: Option<Runtime>,

    // Kept only to be used again.
    steps: Vec<Step>,
    access_set: AccessSet,
}

enum State {
    Idle,
    Open(Engine, Box<Script>),
    /// The transaction's engine is gone, and its client has yet to be told.
    Orphaned {
        is_explicit: bool,
    },
    /// A transaction block that only waits to be ended. It has the reason if its client may not know that all is lost.
    Failed(Option<SqlError>),
}

/// What came of some steps.
#[derive(Default)]
struct Progress {
    /// Which of them failed. Those after it were not run.
    failed: Option<usize>,
    /// The failure says nothing about the statement: the instance could not serve it.
    is_refusal: bool,
    /// The last has yet to end.
    continuation: Option<Box<Step>>,
    has_run_on_hub: bool,
}

impl Session {
    /// Starts a session in the database, for a caller inside the process. It has no stored defaults.
    pub fn new(user: User, database: &str, options: &[(String, String)]) -> Result<Self, SqlError> {
        Self::admitted(
            user,
            &LoginDefaults { database: database.into(), ..LoginDefaults::default() },
            options,
        )
    }

    /// Starts a session for an authenticated `user`. `options` are the other startup parameters,
    /// such as `application_name` and `options`.
    pub fn admitted(
        user: User,
        admission: &LoginDefaults,
        options: &[(String, String)],
    ) -> Result<Self, SqlError> {
        let LoginDefaults { database, is_for_maintenance, .. } = admission;
        let configuration = Arc::new(admission.configuration_for(&user, options)?);
        let canceller = Canceller::default();
        let activity = Activity::new(&user, database, &canceller);
        activity.describe_client(configuration.application(), None);
        activity.set_blocking_limits(configuration.blocking_limits);
        let identity = Identity {
            excuses: activity.excuses.clone(),
            deadline: activity.deadline.clone(),
            activity,
            listing: None,
            facts: Arc::new(SessionFacts {
                user: user.clone(),
                database: database.to_owned(),
                client_host: None,
            }),
            user,
            is_apart: *is_for_maintenance,
            canceller,
            startup: configuration.clone(),
            drawn: Drawn::default(),
            held_cursors: HeldCursors::new(),
            locks: AdvisoryLocks::default(),
            readings: Default::default(),
            tenancy: Default::default(),
            was_needed: Default::default(),
        };
        Ok(Self {
            identity,
            reported: configuration.clone(),
            configuration,
            names: Names::default(),
            chaining: Chaining::default(),
            state: State::Idle,
            is_skipping: false,
            was_blocked: false,
            heard: 0,
            has_more_to_hear: false,
            has_unheard_backlog: false,
            scout: None,
            clock: None,
            steps: Vec::new(),
            access_set: AccessSet::default(),
        })
    }

    /// Says which role of the user's name has logged in. Until then a role's session has no rights.
    pub fn identify_role(&mut self, oid: u32) {
        if !self.identity.user.is_administrator {
            let role = Some(RoleId { name: self.identity.user.name.clone(), oid: Some(oid) });
            Arc::make_mut(&mut self.configuration).role = role;
            self.identity.activity.identify_role(oid);
            self.identity.startup = self.configuration.clone();
            self.reported = self.configuration.clone();
        }
    }

    /// Queues a `ParameterStatus` for every reported setting, as a connection must at its start.
    pub fn report_parameters(&self, client: &mut dyn Client) {
        self.reported
            .reported()
            .for_each(|(name, value)| client.send(Response::ParameterStatus { name, value }));
    }

    pub fn pace(&self) -> Pace {
        Pace(self.identity.deadline.clone())
    }

    pub fn canceller(&self) -> &Canceller {
        &self.identity.canceller
    }

    /// Makes the session known to those who ask `engine` about its sessions, also while it is idle.
    pub fn list_in(&mut self, engine: &Engine) -> Pid {
        self.follow_role(engine);
        if !self.identity.listing.as_ref().is_some_and(|listing| listing.is_in(engine)) {
            self.forfeit_belongings();
            self.identity.listing = Some(Listing::new(engine, &self.identity.activity));
            self.clock = Some(engine.runtime().clone());
            engine.watch(&self.identity.deadline);
        }
        self.identity.pid()
    }

    pub fn note_feeding(&self, is_feeding: bool) {
        self.identity.activity.note_feeding(is_feeding);
    }

    /// Between transactions, notes whether the cluster is still the primary, or has become it.
    #[inline]
    fn follow_role(&mut self, engine: &Engine) {
        let is_in_recovery = !engine.database().is_primary();
        if is_in_recovery != self.configuration.is_in_recovery && matches!(self.state, State::Idle)
        {
            self.configuration = self.configuration.in_recovery(is_in_recovery).into();
            self.identity.startup = self.identity.startup.in_recovery(is_in_recovery).into();
            if self.identity.listing.is_none() {
                self.reported = self.configuration.clone();
            }
        }
    }

    /// A client must not go on believing that it has a lock or a table that ended with an incarnation.
    fn forfeit_belongings(&self) {
        if self.identity.locks.forfeit() | self.identity.tenancy.lock().take().is_some() {
            self.identity.canceller.terminate();
        }
    }

    /// For `pg_stat_activity`: `host:port`.
    pub fn set_client_address(&mut self, address: &str) {
        let Identity { activity, facts, .. } = &mut self.identity;
        activity.describe_client(self.configuration.application(), Some(address));
        Arc::make_mut(facts).client_host = activity.client_host();
    }

    /// Answers `requests`, and empties it. A batch ends with its only `Query` or `Sync`; or with
    /// neither, when the client sent `Flush` or the batch grew too large. `engine` is `None` while
    /// the instance is not serving, and every request then gets 57P03. A role is held to its share
    /// of the memory if `engine` was made by [`Engine::for_role`].
    ///
    /// The session itself passes over messages between an error and the next `Sync`, and calls
    /// [`Client::ready`]. The caller flushes afterwards. The future must not be dropped unless
    /// the session is dropped too. It returns promptly once `engine` is evicted.
    pub async fn run(
        &mut self,
        engine: Option<&Engine>,
        requests: &mut Vec<Request>,
        client: &mut dyn Client,
    ) -> Result<(), Disconnected> {
        self.identity.canceller.reset();
        self.identity.deadline.forget_failures();
        self.was_blocked = false;
        if matches!(&self.state, State::Open(own, _) if engine.is_none_or(|engine| !engine.is(own)))
        {
            self.release_engine();
        }
        let has_sync = matches!(requests.last(), Some(Request::Sync));
        let (mut steps, mut timed) = (take(&mut self.steps), None);
        let query = requests.last().and_then(Request::query_text).cloned();
        let query_start = self.resolve(engine, requests, &mut steps);
        if self.chaining.is_next_fatal() {
            steps.truncate(steps.iter().take_while(|step| step.is_framing()).count());
            steps.push(Step::Fail(Stop::from(Error::Fatal).into_error()));
        }
        let limited = engine.filter(|engine| engine.role().is_some());
        let opens_block = Step::leave_block_open(&steps);
        let savepoints =
            Vec::from_iter((0..steps.len()).filter(|&at| steps[at].concerns_savepoint()));
        let is_paid = match limited {
            Some(engine) => self.pay(engine, &mut steps, client).await,
            None => true,
        };
        client.note_parsed();
        if self.is_skipping && !has_sync {
            return Ok(());
        }
        if let Some(engine) = engine {
            self.show_as_active(engine, query.as_deref(), &steps);
            if self.may_log(&steps) {
                timed = Some(Box::pin(self.log_batch(engine, query.as_ref(), &steps)).await);
            }
        }
        drop(query);
        // PostgreSQL ignores a Sync during a copy, and the client sends another after the data.
        let expects_copy = query_start.is_none() && steps.iter().any(Step::is_copy_in);
        let closes = query_start.is_some() || (has_sync && !expects_copy);
        let mut told = Told::new(client);
        let progress = self.run_steps(engine, &mut steps, closes, &mut told).await;
        if let (Some(engine), Some(timed)) = (engine, timed) {
            Box::pin(self.log_durations(engine, timed)).await;
        }
        let Progress { failed, is_refusal, .. } = progress?;
        let Told { to_copy: has_copied, error, .. } = told;
        // A client may go on after an error. What it meant for one block must not commit piece by piece.
        if opens_block && (is_refusal || !is_paid) && matches!(self.state, State::Idle) {
            self.state = State::Failed(error.filter(|_| !savepoints.is_empty()));
        } else if let Some(error) = error
            && failed.is_some_and(|failed| savepoints.contains(&failed))
        {
            Box::pin(self.lose_savepoints(error, client)).await;
        }
        engine.inspect(|engine| self.identity.activity.end(self.status(), engine.runtime().now()));
        steps.shrink_to(64);
        self.steps = steps;
        self.names.settle(
            failed,
            matches!(self.state, State::Idle | State::Failed(_)),
            limited.is_some(),
        );

        let is_ready = match query_start {
            Some(start) => failed.is_none_or(|failed| failed >= start),
            None => has_sync && !has_copied,
        };
        self.is_skipping = !is_ready && failed.is_some();
        self.end_trial();
        if is_ready {
            self.end_request(engine, client).await;
        }
        Ok(())
    }

    /// For `pg_stat_activity`.
    #[inline]
    fn show_as_active(&mut self, engine: &Engine, query: Option<&[u8]>, steps: &[Step]) {
        self.list_in(engine);
        let text = query.or_else(|| Step::main_text(steps));
        self.identity.activity.begin(text, engine.runtime().now());
    }

    async fn end_request(&mut self, engine: Option<&Engine>, client: &mut dyn Client) {
        self.chaining.count_answered(1);
        if let Some(engine) = engine.filter(|_| self.listening_period().is_some()) {
            // Its own come before the end of its request, as in PostgreSQL.
            Box::pin(self.hear_in_request(engine, client)).await;
        } else if self.listening_period().is_none() {
            self.scout = None;
        }
        self.report_changes(client);
        client.ready(self.status());
    }

    /// Turns requests into steps, until one fails. Returns where those of a `Query` start.
    fn resolve(
        &mut self,
        engine: Option<&Engine>,
        requests: &mut Vec<Request>,
        steps: &mut Vec<Step>,
    ) -> Option<usize> {
        let (identity, timeout) = (&self.identity, self.current_configuration().statement_timeout);
        let (mut query_start, encoding) = (None, self.current_configuration().encoding);
        for request in requests.drain(..) {
            if self.is_skipping || matches!(steps.last(), Some(Step::Fail(_))) {
                break;
            }
            query_start = matches!(request, Request::Query(_)).then_some(steps.len());
            let clock = engine.map(Engine::runtime).or(self.clock.as_ref());
            let deadline = clock.zip(timeout).map(|(clock, limit)| clock.now() + limit);
            let interrupts = match engine {
                Some(engine) => Interrupts::Session { identity, engine, deadline },
                None => Interrupts::Unserved(&identity.canceller, clock.zip(deadline)),
            };
            if request.depends_on_encoding() && !steps.iter().all(Step::is_framing) {
                steps.push(Step::Require(encoding));
            }
            self.names.resolve(request.in_utf8(encoding), Reader { engine, interrupts }, steps);
        }
        for portal in self.names.dropped.drain(..) {
            if let State::Open(_, script) = &mut self.state {
                script.drop_portal(portal);
            }
        }
        query_start
    }

    /// Charges a role for its statements and their names. The first that it cannot afford fails.
    /// Returns whether it could afford all.
    async fn pay(
        &mut self,
        engine: &Engine,
        steps: &mut Vec<Step>,
        client: &mut dyn Client,
    ) -> bool {
        let (mut deposit, mut is_paid) = (Deposit::default(), true);
        let mut refuse = |steps: &mut Vec<Step>, (position, error)| {
            steps.truncate(position);
            steps.push(Step::Fail(error));
            is_paid = false;
        };
        let names = self.names.weigh(engine).map_err(|error| (0, error));
        if let Err(refusal) = names.and_then(|()| deposit.cover(steps, engine)) {
            refuse(steps, refusal);
        }
        client.note_parsed();
        if let Err((position, stop)) = self.pay_for_statements(engine, steps, deposit).await {
            refuse(steps, (position, stop.into_error()));
        }
        is_paid
    }

    /// A statement is planned to be weighed, and there may be thousands.
    async fn pay_for_statements(
        &mut self,
        engine: &Engine,
        steps: &[Step],
        mut deposit: Deposit,
    ) -> Result<(), (usize, Stop)> {
        let (identity, runtime, mut burnt) = (&self.identity, engine.runtime(), 0);
        let timeout = self.current_configuration().statement_timeout;
        fuel::take();
        for (position, step) in steps.iter().enumerate() {
            let deadline = timeout.map(|limit| runtime.now() + limit);
            let interrupts = Interrupts::Session { identity, engine, deadline };
            let pay = |it: &Statement| it.pay(engine, interrupts, || deposit.refund(position));
            step.unpaid_statement().map_or(Ok(()), pay).map_err(|stop| (position, stop))?;
            burnt += fuel::take();
            if burnt > PREDICTING_FUEL {
                runtime.yield_now().await;
                identity.canceller.reason().map_or(Ok(()), |error| Err((0, error.into())))?;
                burnt = 0;
            }
        }
        Ok(())
    }

    /// Runs the steps until one fails. If the batch `closes`, an implicit transaction commits.
    async fn run_steps(
        &mut self,
        engine: Option<&Engine>,
        steps: &mut Vec<Step>,
        closes: bool,
        client: &mut Told<'_>,
    ) -> Result<Progress, Disconnected> {
        const TRANSACTIONS_PER_YIELD: usize = 8;
        let (mut done, mut transactions) = (0, 0);
        let mut rest = steps.drain(..);
        // It cannot fail. In place of its answer, an error would have the simple query after it passed over.
        while let [Step::Close, ..] = rest.as_slice() {
            client.send(Response::CloseComplete);
            done += rest.next().into_iter().count();
        }
        while rest.len() > 0 || (closes && self.is_in_implicit_transaction()) {
            let ends = |step: &Step| step.ends_transaction() || step.commits_at_once();
            let length = rest.as_slice().iter().position(ends).map_or(rest.len(), |end| end + 1);
            let (segment, is_idle) =
                (&rest.as_slice()[..length], matches!(self.state, State::Idle));
            // To prepare a statement begins no transaction, which would be as old as that when it is run.
            let closes = closes
                || segment.last().is_some_and(Step::commits_at_once)
                || (is_idle && segment.iter().all(Step::only_prepares));
            if let Some(engine) = engine.filter(|_| self.listening_period().is_some()) {
                let will_stop = segment.iter().any(Step::stops_listening);
                let may_stop = will_stop || !closes || segment.iter().any(Step::begins_transaction);
                if (is_idle && may_stop) || (will_stop && self.has_unheard_backlog) {
                    Box::pin(self.hear_backlog(engine, client, will_stop)).await?;
                }
            }
            let uncounted = engine.map(|it| (it, self.begin_count(it, segment)));
            let segment = rest.by_ref().take(length);
            let mut progress = match (engine, &self.state) {
                (Some(engine), State::Idle | State::Open(..)) => {
                    self.advance(engine, segment, closes, client).await?
                }
                _ => self.refuse(engine, segment.collect(), client),
            };
            while let (Some(step), Some(engine)) = (progress.continuation.take(), engine) {
                engine.runtime().yield_now().await;
                client.flush().await?;
                progress = Box::pin(self.advance(
                    engine,
                    vec![*step].drain(..).by_ref().take(1),
                    closes,
                    client,
                ))
                .await?;
                progress.failed = progress.failed.map(|it| it + length - 1);
            }
            self.end_count(uncounted, &progress, client);
            if let Some(failed) = progress.failed {
                return Ok(Progress { failed: Some(done + failed), ..progress });
            }
            done += length;
            // Each transaction counts its own work, and one that reads nothing never waits.
            transactions += 1;
            if let Some(engine) = engine.filter(|_| transactions % TRANSACTIONS_PER_YIELD == 0) {
                engine.runtime().yield_now().await;
                let is_between = rest.len() > 0 && matches!(self.state, State::Idle);
                if let Some(reason) = self.identity.canceller.reason().filter(|_| is_between) {
                    client.send(Response::Error(reason));
                    return Ok(Progress { failed: Some(done), is_refusal: true, ..progress });
                }
            }
        }
        Ok(Progress::default())
    }

    fn new_script(&self, engine: &Engine) -> Box<Script> {
        let (now, catalog) = (present(engine), engine.latest_catalog());
        let mut work =
            Work::new(engine.database().begin(), catalog, self.configuration.clone(), now);
        let (pid, origin) = (self.identity.pid().0.cast_unsigned(), engine.database().me());
        work.locks = TransactionLocks::new(SessionId { pid, origin });
        Box::new(Script::new(work))
    }

    /// Adds steps to the open transaction, or to a new one, and runs them.
    async fn advance(
        &mut self,
        engine: &Engine,
        steps: impl Iterator<Item = Step>,
        closes: bool,
        client: &mut dyn Client,
    ) -> Result<Progress, Disconnected> {
        let day = engine.database().clock().day();
        if matches!(self.state, State::Idle) && day.is_in_doubt() {
            Box::pin(day.compare()).await;
        }
        let (mut script, arrived) = match replace(&mut self.state, State::Idle) {
            State::Open(_, script) => (script, Some(present(engine))),
            _ => (self.new_script(engine), None),
        };
        script.extend(steps, closes);
        script.work.request.arrived = arrived;
        self.identity.activity.note_transaction(Some(script.work.context.now));
        let now = engine.runtime().now();
        let began = self.chaining.waiting_since.take().unwrap_or(now);
        script.start_timeout(began, now);
        self.identity.deadline.start(began);
        engine.database().yield_to_congestion().await;
        let stopwatch = engine.router().profiler().time_request(began.as_nanos());
        script.work.transaction.time_with(stopwatch.clone());
        let origin = Origin { client, identity: &self.identity };
        let result = {
            // Pinned here, so that it is not moved again with all that it holds.
            let advance = pin!(script.advance(engine, origin, &mut self.access_set));
            let request = Some((&self.identity, &stopwatch));
            engine.unless_given_up(request, stopwatch.time(advance)).await
        };
        script.work.transaction.time_with(Stopwatch::default());
        let interruption = || self.identity.interruption(engine.runtime().now());
        let result = result.unwrap_or_else(|| Err(script.stop_when_given_up(interruption())));
        let (mut is_refusal, mut is_released, mut loss) = (false, true, None);
        let (mut ending, mut failed) = match result {
            Ok(ended) => {
                self.identity.deadline.set_interruptible(false);
                let released = self.identity.locks.settle(&script.work.attempt.effects.locks);
                let released = released.and(script.work.locks.take_releases());
                is_released = self.await_release(engine, released).await;
                ended
            }
            Err(Stop::Abort(Abort::Disconnected)) => return Err(Disconnected),
            Err(stop) => {
                let error;
                (error, is_refusal) = self.reason_of_loss(engine, &script, stop, began);
                script.work.note_shortfalls(engine, &error);
                client.send(Response::Error(error.clone()));
                (script.ending_when_lost(loss.insert(error)), Some(script.unanswered()))
            }
        };
        if ending == Ending::Committed && !script.work.attempt.catalog.changes.is_empty() {
            engine.runtime().probe("sql: committed a change of schema");
        }
        if ending == Ending::Stays && !is_released && failed.is_none() {
            script.work.deliver(client, true);
            ending = script.ending_when_lost(loss.insert(release_is_blocked()));
        }
        let (mut continuation, has_run_on_hub) = (None, script.has_run_on_hub);
        if ending == Ending::Stays {
            script.keep_for_replay(failed, engine, client);
            self.state = State::Open(engine.clone(), script);
        } else {
            is_released &= self.end_transaction(engine, &mut script.work, ending, client).await;
            if ending == Ending::Failed {
                self.state = State::Failed(loss.filter(|_| script.has_savepoints));
            }
            if !is_released && failed.is_none() {
                client.send(Response::Error(release_is_blocked()));
                (failed, is_refusal) = (Some(script.new_steps().len()), true);
            }
            continuation = script.take_continuation().filter(|_| failed.is_none()).map(Box::new);
        }
        Ok(Progress { failed, is_refusal, continuation, has_run_on_hub })
    }

    /// Returns whether the locks have been released in time.
    async fn await_release(&mut self, engine: &Engine, release: Release) -> bool {
        if release.is_done() {
            return true;
        } else if !self.was_blocked {
            let is_done = Box::pin(engine.see_out(&self.identity, release.done())).await;
            self.was_blocked = is_done.is_none();
        }
        !self.was_blocked
    }

    /// Delivers the last answers, and leaves the session what outlives its transaction. Returns whether
    /// its locks have been released.
    async fn end_transaction(
        &mut self,
        engine: &Engine,
        work: &mut Work,
        ending: Ending,
        client: &mut dyn Client,
    ) -> bool {
        self.identity.activity.note_transaction(None);
        work.deliver(client, false);
        let has_committed = ending == Ending::Committed;
        if has_committed && work.attempt.catalog.is_private {
            self.identity.audit(&work.attempt.catalog, ChangeStage::Committed, client);
        }
        match self.identity.locks.is_empty() {
            true => self.identity.drawn.end_blocks(),
            false => work.carry_blocks(&mut self.identity.drawn),
        }
        self.identity.drawn.absorb(take(&mut work.attempt.drawn));
        self.identity.keep_cursors(work, has_committed);
        // Its table locks may linger, but nobody waits for this session then.
        self.identity.activity.note_table_lock(None);
        if self.identity.locks.is_mistaken() {
            self.identity.canceller.terminate();
        }
        work.locks.release_all();
        let released = self.identity.locks.end_transaction().and(work.locks.take_releases());
        let is_released = self.await_release(engine, released).await;
        self.configuration = work.configuration_after(&self.configuration, has_committed);
        is_released
    }

    fn is_in_implicit_transaction(&self) -> bool {
        match &self.state {
            State::Open(_, script) => !script.block.is_explicit,
            State::Orphaned { is_explicit } => !is_explicit,
            State::Idle | State::Failed(_) => false,
        }
    }

    pub fn status(&self) -> TransactionStatus {
        match &self.state {
            State::Idle => TransactionStatus::Idle,
            State::Open(_, script) if script.block.is_failed => TransactionStatus::Failed,
            State::Open(..) | State::Orphaned { .. } => TransactionStatus::Open,
            State::Failed(_) => TransactionStatus::Failed,
        }
    }

    fn current_configuration(&self) -> &Arc<Configuration> {
        if let State::Open(_, script) = &self.state {
            &script.work.attempt.configuration
        } else {
            &self.configuration
        }
    }

    fn report_changes(&mut self, client: &mut dyn Client) {
        let current = self.current_configuration();
        if !Arc::ptr_eq(current, &self.reported) {
            let changed = current
                .reported()
                .zip(self.reported.reported())
                .filter(|(now, before)| now != before);
            changed.for_each(|((name, value), _)| {
                client.send(Response::ParameterStatus { name, value })
            });
            self.identity.activity.describe_client(current.application(), None);
            self.identity.activity.set_blocking_limits(current.blocking_limits);
            self.reported = current.clone();
        }
    }

    /// How it writes values as text.
    pub fn context(&self) -> conclave_value::Context {
        self.current_configuration().context_at(0)
    }

    /// When to give the client up, should it vanish.
    pub fn keepalive(&self) -> conclave_runtime::Keepalive {
        self.current_configuration().keepalive
    }

    /// How long the client may now stay silent before the connection is closed with 25P03.
    pub fn idle_limit(&self) -> Option<Duration> {
        let own = self.current_configuration().idle_timeout;
        match &self.state {
            State::Idle => None,
            State::Open(engine, script) if script.work.tape.has_table_locks() => {
                own.into_iter().chain([engine.settings().table_locks.holder_silence_limit]).min()
            }
            _ => own,
        }
    }

    /// Whether the last batch was given up after a failure had long blocked it. Those that the
    /// client has sent meanwhile have waited as long, and should be refused.
    pub fn was_blocked(&self) -> bool {
        self.was_blocked
    }

    /// Whether parts of the messages since the transaction began may still be in memory.
    pub fn keeps_messages(&self) -> bool {
        matches!(&self.state, State::Open(_, script)
            if script.work.history.is_replayable || self.names.has_named_portals())
    }

    /// Whether an open transaction keeps an engine alive.
    pub fn holds_engine(&self) -> bool {
        matches!(self.state, State::Open(..))
    }

    /// Whether its end would take something from its client, even between transactions.
    pub fn has_belongings(&self) -> bool {
        !self.identity.locks.is_empty()
            || self.identity.tenancy.lock().is_some()
            || !self.identity.held_cursors.is_empty()
            || !self.configuration.channels.is_empty()
    }

    /// Lets go of an evicted engine, so that its memory is freed. The transaction that was open
    /// fails with 57P03 at its next statement.
    pub fn release_engine(&mut self) {
        self.forfeit_belongings();
        if let State::Open(_, script) = &mut self.state {
            self.identity.keep_cursors(&mut script.work, false);
            self.state = match script.block.is_failed {
                true => State::Failed(Some(not_serving())),
                false => State::Orphaned { is_explicit: script.block.is_explicit },
            };
        }
    }
}

/// As `now()` would show it.
fn present(engine: &Engine) -> i64 {
    timestamp_of(engine.database().clock().shown_time())
}
