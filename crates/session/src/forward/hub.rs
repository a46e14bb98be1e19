//! The hub's side: running what an origin has sent, and choosing the reply.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::answers::Answers;
use conclave_execute::executor::Interrupts;
use conclave_execute::lifetimes::Attempt;
use conclave_execute::locks::held::TransactionLocks;
use conclave_execute::statement::Statement;
use conclave_execute::work::Work;
use conclave_plan::catalog::{Catalog, SchemaVersion};
use conclave_plan::stop::{Decline, Detour, Flow, RetryCause, Stop};
use conclave_profile::Stopwatch;
use conclave_routing::{Chain, Forwarded, RequestId};
use conclave_runtime::{Bug, Instant};
use conclave_transaction::{AccessSet, Error, SessionId};
use conclave_types::{Level, codec};
use conclave_value::SqlState;
use smallvec::SmallVec;

use super::doubt::CANCEL_LAG;
use super::message::{Call, Paused, Reference, Reply, Request, with_session};
use super::reply::{Form, Verdict, declined, is_blocked, lost, reply_for};
use crate::remote::Name;
use crate::script::{Ending, Script, Site};
use crate::server::Server;
use crate::step::{Arguments, Execute, Prepared, Step};

/// What the hub knows of a forwarded transaction, beyond its steps.
pub(crate) struct ForwardedRequest {
    id: RequestId,
    version: SchemaVersion,
    describes_others: bool,
    /// Present if it is a call of this.
    chain: Option<Chain>,
    tells_of_release: bool,
}

/// How the origin shares the work of a request with its hub.
#[derive(Clone, Copy, Default)]
pub(super) struct Duties {
    /// The origin proves that the hub is a member.
    pub is_proved: bool,
    /// The origin does not release again what it is told that the hub has.
    pub tells_of_release: bool,
}

impl ForwardedRequest {
    pub(super) fn of_call(chain: Chain, version: SchemaVersion) -> Self {
        Self {
            id: chain.next_call(),
            version,
            describes_others: false,
            chain: Some(chain),
            tells_of_release: false,
        }
    }

    /// The origin has decoded the arguments of the `steps`, and described their results, by its own catalog
    /// and its own release.
    #[inline]
    pub fn require_same_plans(
        &self,
        engine: &Engine,
        (catalog, level): (&Catalog, Level),
        steps: &[Step],
    ) -> Flow<()> {
        if self.describes_others {
            catalog.note_any_change();
        }
        let plan_of = |step: &Step| match step {
            Step::Execute(run) if run.prepared.statement.planned().is_some() => {
                let plan = Interrupts::Nothing.run(|| run.prepared.statement.plan(catalog));
                Some(plan.ok().and_then(Result::ok))
            }
            _ => None,
        };
        let mut plans = steps.iter().filter_map(plan_of);
        if level < Level::V0_6 && plans.clone().flatten().any(|it| it.may_be_misread_at(level)) {
            return Err(Stop::declined(Decline::OtherPlans));
        } else if catalog.version == self.version {
            return Ok(());
        } else if catalog.version < self.version {
            // It has stayed open here since before the origin's version.
            return Err(Stop::Retry(RetryCause::Conflict));
        }
        let agrees = !self.describes_others
            && plans.all(|it| it.is_some_and(|it| it.is_unchanged_since(self.version, catalog)));
        if !agrees && !engine.runtime().planted(Bug("HubTrustsOldPlans")) {
            return Err(Stop::declined(Decline::OtherPlans));
        }
        engine.runtime().probe("sql: a hub took work that was planned by an older catalog");
        Ok(())
    }

    /// For a run that ends without a commit, or stays open.
    pub async fn confirm(&mut self, engine: &Engine, work: &mut Work) -> Flow<()> {
        match &mut self.chain {
            // Rows are limited as they are made, but an error may be of any length.
            Some(_) if work.answers.held().len() > engine.settings().stream_chunk_bytes => {
                Err(Stop::declined(Decline::LargeAnswer))
            }
            Some(chain) => {
                let answer = answered(work, false, false);
                Ok(chain.confirm(&mut work.transaction, &answer).await?)
            }
            None => Ok(work.confirm_request().await?),
        }
    }

    pub async fn commit(&mut self, engine: &Engine, work: &mut Work) -> Flow<()> {
        if self.chain.is_some() && work.locks.principal.is_some() {
            work.note_draw_under_lock();
        }
        let releases = work.locks.principal.is_some() && work.transaction.has_writes();
        let reply = answered(work, true, releases && self.tells_of_release);
        if let Some(principal) = work.locks.principal {
            let (locks, session) = (engine.locks().clone(), work.locks.session());
            work.transaction.when_durable(move || locks.release_committed(session, principal));
        }
        match &mut self.chain {
            Some(chain) => Ok(chain.commit(&mut work.transaction, &reply).await?),
            None => Ok(Box::pin(engine.router().commit_forwarded(
                &mut work.transaction,
                self.id,
                &reply,
            ))
            .await?),
        }
    }
}

fn answered(work: &Work, commits: bool, is_released: bool) -> Vec<u8> {
    let (version, answers) = (work.attempt.catalog.version, work.answers.held());
    let drawn = (!work.attempt.drawn.is_empty()).then(|| Box::new(work.attempt.drawn.clone()));
    let changed = work.changed_configuration(commits);
    let reply = match changed.map(|it| it.labels_changed_since(work.initial_configuration())) {
        Some(labels) if !labels.is_empty() => Reply::Labeled { version, answers, drawn, labels },
        _ if is_released => Reply::Released { version, answers, drawn },
        _ => Reply::Answered { version, answers, drawn },
    };
    let mut bytes = Vec::with_capacity(answers.len() + 8);
    codec::encode_into(&reply, &mut bytes);
    bytes
}

/// Up to its deadline, or a cancel of the session `pid`.
///
/// Nothing is awaited once a commit has been applied, so giving a run up is giving up all of it.
pub(super) async fn until<T>(
    engine: &Engine,
    (forwarded, pid, deadline): (&Forwarded, u32, Instant),
    run: impl Future<Output = Result<T, Stop>>,
) -> Result<T, Stop> {
    let (runtime, mut run) = (engine.runtime(), pin!(run));
    loop {
        let look = deadline.min(runtime.now() + CANCEL_LAG);
        if let Ok(outcome) = runtime.timeout_at(look, &mut run).await {
            return outcome;
        } else if look == deadline || engine.router().is_cancelled(forwarded.id, pid) {
            runtime.probe("sql: a hub gave up a request in time");
            return Err(Error::Unavailable.into());
        }
    }
}

/// Returns the reply, unless it committed.
pub(super) async fn run_request(
    server: &Server,
    engine: &Engine,
    (request, session, duties): (Request<'_>, Option<&[u8]>, Duties),
    forwarded: &Forwarded,
) -> Option<Vec<u8>> {
    let name = request.stay.map(|stay| (forwarded.origin, stay.number));
    let deadline = forwarded.arrived_at + Duration::from_millis(request.time_left.into());
    let Some(mut script) = receive(server, engine, (request, session, duties), forwarded.id, name)
    else {
        return Some(codec::encode(&Reply::Unacquainted));
    };
    script.work.transaction.time_with(forwarded.stopwatch.clone());
    script.work.transaction.limit_waits(forwarded.wait_limits());
    let mut access_set = AccessSet::default();
    if name.is_none()
        && matches!(&script.site, Site::Forwarded(forwarded) if forwarded.version == script.work.attempt.catalog.version)
    {
        script.predict(engine, 0, &mut access_set);
    }
    let pid = script.work.locks.session().pid;
    if !engine.runtime().planted(Bug("HubHearsOfInterruptionsLate")) {
        script.work.request.forwarded = Some(forwarded.interruption(pid));
    }
    let outcome = match script.is_still_queued(engine).await {
        true => Err(Stop::Detour(Detour::Queued)),
        false => {
            let outcome = until(
                engine,
                (forwarded, pid, deadline),
                pin!(script.run(engine, None, &access_set)),
            )
            .await;
            script.work.locks.is_queued_to_commit = script.work.attempt.effects.awaits_only_commit;
            outcome
        }
    };
    let verdict = match outcome.map_err(|stop| script.blame_interruption(stop, None)) {
        Ok((Ending::Committed, _)) => return None,
        // Rows are limited as they are made, but an error may be of any length.
        Ok(_) if script.work.answers.held().len() > engine.settings().stream_chunk_bytes => {
            Some(Verdict::Decline(Decline::LargeAnswer))
        }
        Ok((_, Some(_))) => return Some(answered(&script.work, false, false)),
        Ok((Ending::Stays, None)) if script.work.tape.is_portable() => None,
        Ok((_, None)) => Some(Verdict::Decline(Decline::NeedsSession)),
        Err(stop) => {
            Some(reply_for(stop, Form::Statements, is_blocked(engine, forwarded, deadline)))
        }
    };
    let reply = match verdict {
        None => Box::pin(script.pause(engine)).await,
        Some(Verdict::PutOff) => Box::pin(script.put_off(engine)).await,
        Some(Verdict::Decline(reason)) => script.decline(engine, reason),
        Some(Verdict::PassOver) => unreachable!("only a call is passed over"),
        Some(Verdict::Dismiss(error)) => return Some(codec::encode(&Reply::Lost(error))),
        Some(Verdict::Lose(error)) => {
            if error.state == SqlState::CANNOT_CONNECT_NOW {
                script.work.locks.locker().inspect(|locker| locker.dismiss_waiters());
            }
            drop(script);
            return Some(codec::encode(&lost(engine, error).await));
        }
    };
    // Even if it was declined, its origin will say farewell.
    if let Some(name) = name {
        script.work.transaction.time_with(Stopwatch::default());
        server.hosted_sessions.keep(name, script, engine.runtime().now());
    }
    Some(reply)
}

impl Script {
    /// That of which it runs the calls.
    pub(super) fn chain(&mut self) -> &mut Option<Chain> {
        let Site::Forwarded(forwarded) = &mut self.site else { unreachable!("it is a call") };
        &mut forwarded.chain
    }

    fn decline(&mut self, engine: &Engine, reason: Decline) -> Vec<u8> {
        self.work.transaction.rewind();
        self.work.locks.release_all();
        codec::encode(&declined(engine, reason, self.current_statement().map(Arc::as_ref)))
    }

    /// Has the origin send the new steps again.
    async fn put_off(&mut self, engine: &Engine) -> Vec<u8> {
        self.steps.truncate(self.first);
        let begun = self.start_over(engine, RetryCause::LockWait).await;
        begun.expect("such an attempt is free, and waits for nothing");
        self.work.locks.is_put_off = true;
        let tells = self.work.locks.is_queued_to_commit;
        codec::encode(&if tells { Reply::QueuedToCommit } else { Reply::Queued })
    }

    /// Goes on with a wait that was put off. A replay would ask for other locks first, and lose its place.
    async fn is_still_queued(&mut self, engine: &Engine) -> bool {
        let was_put_off = std::mem::take(&mut self.work.locks.is_put_off);
        let Some(locker) = self.work.locks.locker().filter(|_| was_put_off) else { return false };
        let until = engine.runtime().now() + self.work.request.patience;
        let verdict = engine.runtime().timeout_at(until, locker.verdict()).await;
        // It may have to ask again, as of a new master, and that is still the same wait.
        self.work.request.patience = until.duration_since(engine.runtime().now());
        if verdict == Ok(true) {
            self.work.transaction.note_wait_for_holder();
        }
        verdict.is_err()
    }

    /// The reply for a remote session whose new steps have all been answered.
    async fn pause(&mut self, engine: &Engine) -> Vec<u8> {
        // The transaction may have outlived changes up to this one.
        let version = engine.latest_catalog().version;
        let Some(grants) = self.work.locks.hand_over().await else {
            return Box::pin(self.put_off(engine)).await;
        };
        if !grants.is_empty() {
            engine.runtime().probe("sql: a hub handed locks to their origin");
        }
        let is_awaited = self.work.transaction.is_awaited();
        let Work { answers, tape, locks, attempt: Attempt { drawn, .. }, .. } = &mut self.work;
        let (drawn, draws) = (Cow::Borrowed(drawn), Cow::Borrowed(&tape.draws));
        let reply = codec::encode(&Reply::Paused(Paused {
            version,
            answers: answers.held(),
            drawn,
            draws,
            choices: Cow::Borrowed(&locks.choices),
            grants,
            is_awaited,
        }));
        answers.release(true, |_| ());
        reply
    }
}

/// Returns nothing if a statement, or the beginning of the transaction, is not known here.
fn receive(
    server: &Server,
    engine: &Engine,
    (request, session, duties): (Request, Option<&[u8]>, Duties),
    id: RequestId,
    name: Option<Name>,
) -> Option<Box<Script>> {
    let steps = steps_of(engine, request.calls)?;
    let (known, is_interactive) =
        request.stay.map_or((0, false), |it| (it.known, it.is_interactive));
    let hosted = name.and_then(|name| server.hosted_sessions.take(name));
    let mut script = if known > 0 {
        let mut hosted = hosted?;
        assert!(hosted.steps.len() == known && hosted.work.answers.given() == request.given);
        hosted.extend(steps.into_iter(), !is_interactive);
        hosted
    } else {
        let (transaction, locks) = match hosted {
            Some(mut hosted) => {
                hosted.work.transaction.rewind();
                (hosted.work.transaction, hosted.work.locks)
            }
            None => {
                let session = SessionId { pid: request.pid, origin: id.origin };
                (engine.router().begin_forwarded(id), TransactionLocks::new(session))
            }
        };
        let mut configuration = request.settings.into_configuration();
        if let Some(session) = session {
            configuration = with_session(&configuration, session);
        }
        let mut work =
            Work::new(transaction, engine.latest_catalog(), Arc::new(configuration), request.now);
        (work.answers, work.tape.draws) =
            (Answers::owing(request.given), request.draws.into_owned());
        (work.locks, work.request.is_interactive) = (locks, is_interactive);
        Box::new(Script::forwarded(work, steps, request.answered))
    };
    script.work.request.arrived = request.given.map(|_| crate::present(engine));
    (script.work.request.is_interactive, script.work.request.patience) =
        (is_interactive, Duration::from_millis(request.patience.into()));
    let locks = &mut script.work.locks;
    (locks.principal, locks.choices) = (name.map(|it| it.1), request.choices.into_owned());
    locks.are_told = request.stay.is_some_and(|stay| stay.has_locks);
    script.work.transaction.take_findings(request.findings);
    script.work.transaction.begin_request(duties.is_proved);
    script.site = Site::Forwarded(ForwardedRequest {
        id,
        version: request.version,
        describes_others: request.describes_others,
        chain: None,
        tells_of_release: duties.tells_of_release,
    });
    Some(script)
}

fn steps_of(engine: &Engine, calls: SmallVec<[Call; 1]>) -> Option<Vec<Step>> {
    let mut steps = Vec::with_capacity(calls.len());
    for call in calls {
        let prepared = match (steps.last(), &call.statement) {
            (Some(Step::Execute(last)), Reference::Fingerprint(it))
                if last.prepared.statement.fingerprint == *it =>
            {
                last.prepared.clone()
            }
            _ => Prepared::new(statement_of(engine, &call.statement)?),
        };
        let run = Execute::simple(prepared, Arguments::Values(call.arguments.into_owned()));
        steps.push(Step::Execute(Execute {
            formats: call.formats.into_owned(),
            sent: call.sent,
            ..run
        }));
    }
    Some(steps)
}

pub(super) fn statement_of(engine: &Engine, reference: &Reference) -> Option<Arc<Statement>> {
    match reference {
        Reference::Fingerprint(fingerprint) => engine.statements().find(fingerprint),
        Reference::Template(template) => {
            let add = || engine.statements().add(None, template.as_ref().clone());
            Interrupts::Nothing.run(add).ok()?.ok()
        }
    }
}
