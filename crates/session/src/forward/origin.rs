//! The origin's side: sending the steps, and putting the hub's answers among its own.

use std::borrow::Cow;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use conclave_execute::activity::find_cycle;
use conclave_execute::answers::responses;
use conclave_execute::executor::{Origin, interruptible, timed_out};
use conclave_execute::sequence::Drawn;
use conclave_execute::{Engine, Identity};
use conclave_plan::catalog::SchemaVersion;
use conclave_plan::configuration::Labels;
use conclave_plan::protocol::Response;
use conclave_plan::stop::{Abort, Flow, Stop};
use conclave_routing::{Standing, Terms};
use conclave_transaction::{AccessSet, Error};
use conclave_types::{Level, Member, codec};

use super::doubt::forward_commit;
use super::forwarding::{Forwarding, Halt};
use super::message::{Borrowed, Call, Message, Paused, Reference, Reply, Request, Stay};
use crate::remote::{Deadlines, RemoteSession};
use crate::script::{Ended, Ending, Phase, Script, Site};
use crate::step::Step;

/// A hub declines work whose objects have changed since it was planned. It is planned and sent again, so many
/// times at most: run here, all such work at once would pull the hot pages away from the hub.
const SCHEMAS_MAX: usize = 8;
/// Larger work gains little from a hub, and would keep it from the small.
pub(crate) const REQUEST_BYTES_MAX: usize = 64 << 10;
/// A request may have so many more, since a batch of many small calls needs the hub as much as one does.
const BYTES_PER_STEP: usize = 64;

/// For a commit that the hub applies at the last moment to become durable, and to be told of.
const TIME_TO_REPLY: Duration = Duration::from_millis(500);

/// In milliseconds. Once this instance stops waiting, only "unknown" is left to say.
pub(crate) fn time_left_for_hub(
    identity: &Identity,
    engine: &Engine,
    now: conclave_runtime::Instant,
) -> Flow<u16> {
    let spent = identity.deadline.spent(now);
    let left = engine.settings().request_limit.saturating_sub(spent);
    let left = left.min(engine.database().settings().blocked_limit + TIME_TO_REPLY / 2);
    let left = left.checked_sub(TIME_TO_REPLY).ok_or(Error::Unavailable)?;
    Ok(left.as_millis().try_into().unwrap_or(u16::MAX))
}

/// The hub has said that the request is still queued, and so has had no effect. That is the moment
/// to heed a cancellation, such as a drain's: later its outcome would be unknown again.
pub(super) fn go_on_queueing(identity: &Identity, engine: &Engine) -> Flow<()> {
    let now = engine.runtime().now();
    identity.deadline.renew(now);
    identity.activity.note_queued(now + 2 * engine.settings().lock_report_interval);
    identity.canceller.reason().map_or(Ok(()), |reason| Err(Stop::Abort(Abort::Lost(reason))))
}

/// Work that stayed on a draining hub would take the hot pages back from its heir, and in the end wait until
/// that hub has gone. There is no other to send it to if this instance is the heir.
pub(crate) fn hub_or_heir(engine: &Engine, hub: Member) -> Option<Member> {
    if !engine.router().is_draining(hub) {
        return Some(hub);
    }
    engine.runtime().probe("sql: a transaction left a draining hub");
    engine.router().heir_of(hub)
}

impl Script {
    /// Has a hub run the new steps: the `chosen` one, or else the one that has their rows. Returns nothing if they
    /// must run here.
    pub(crate) async fn travel(
        &mut self,
        engine: &Engine,
        origin: &mut Origin<'_>,
        chosen: Option<Member>,
        access_set: &mut AccessSet,
    ) -> Flow<Option<Ended>> {
        let mut is_predicted = self.site.is_remote();
        for _ in 0..SCHEMAS_MAX {
            if !std::mem::take(&mut is_predicted) && !self.predict(engine, 0, access_set) {
                break;
            }
            let hub =
                if chosen.is_some() { chosen } else { self.route(engine, access_set).await? };
            let Some(hub) = hub else { break };
            if let Some(ended) = self.forward(engine, origin, hub, access_set).await? {
                return Ok(Some(ended));
            }
            // A hub declines what is cancelled. Otherwise the waits to come need not be those of its commit.
            self.work.attempt.effects.awaits_only_commit &=
                origin.identity.canceller.reason().is_some();
            let only_commits = chosen.is_none() && self.first > 0;
            if only_commits || !Box::pin(self.work.adopt_newer_catalog(engine)).await? {
                break;
            }
            engine.runtime().probe("sql: forwarded again after a change of schema");
            access_set.clear();
        }
        Ok(None)
    }

    async fn route(&mut self, engine: &Engine, access_set: &AccessSet) -> Flow<Option<Member>> {
        debug_assert!(!self.work.transaction.may_stop_at_hot_leaves(), "no attempt would follow");
        if self.first > 0 {
            return Ok(engine.router().route(access_set));
        }
        self.work.transaction.look_ahead(access_set).await;
        if let Some(hub) = engine.router().route(access_set) {
            return Ok(Some(hub));
        }
        // A client's check that its connection is alive needs no row, and must not wait.
        if !access_set.is_empty() {
            self.give_way(engine).await?;
        }
        Ok(engine.router().prefetch_or_route(&mut self.work.transaction, access_set).await?)
    }

    /// Has `hub` run the new steps. Returns nothing if they must run here after all. They must have
    /// been predicted to be forwardable, like those before them.
    async fn forward(
        &mut self,
        engine: &Engine,
        origin: &mut Origin<'_>,
        mut hub: Member,
        access_set: &AccessSet,
    ) -> Flow<Option<Ended>> {
        let (runtime, mut forwarding) = (engine.runtime(), Forwarding::default());
        let (deadlines, identity) = (self.deadlines(runtime), origin.identity);
        // A whole transaction has done so on its way here.
        if self.first > 0 || self.work.request.is_interactive {
            self.work.transaction.look_ahead(access_set).await;
        }
        if !self.work.request.is_interactive {
            assert!(self.phase != Phase::Behind || self.first == 0, "it has no writes to commit");
            self.phase = Phase::InDoubt;
        }
        let mut opening = self.is_opening(identity).then_some(Standing::Opening);
        loop {
            let Some(on_duty) = hub_or_heir(engine, hub) else { return Ok(None) };
            hub = on_duty;
            let stay = self.stay(engine, hub, identity);
            let time_left = time_left_for_hub(identity, engine, runtime.now())?;
            let times = (time_left, deadlines.patience(engine));
            let request = self.request(identity, stay, times, forwarding.sends_texts);
            let Some(request) = request else { return Ok(None) };
            if self.phase == Phase::InDoubt {
                self.limit_wait_for_outcome(engine, identity);
            }
            let (place, request) = ((hub, opening.take()), (&request.0[..], request.1));
            let sent = self.send(engine, identity, place, request, deadlines).await;
            if sent.as_ref().is_err_and(Stop::is_conflict) {
                let next = self.next_hub(engine, access_set, &mut forwarding)?;
                let Some(next) = next else { return Ok(None) };
                hub = next;
                continue;
            }
            let mut labels = Vec::new();
            match Reply::decode(&sent?, &mut labels) {
                Some(Reply::Answered { version, answers, drawn }) => {
                    return Ok(Some(self.end_on_hub(engine, version, answers, (drawn, labels))));
                }
                Some(Reply::Released { version, answers, drawn }) => {
                    runtime.probe("sql: a hub released its origin's locks");
                    self.work.locks.locker().inspect(|locker| locker.forget_released(hub));
                    return Ok(Some(self.end_on_hub(engine, version, answers, (drawn, labels))));
                }
                Some(Reply::Paused(paused)) => {
                    if let Some(ended) = self.pause_on_hub(engine, paused) {
                        return Ok(Some(ended));
                    }
                }
                Some(reply @ (Reply::Queued | Reply::QueuedToCommit)) => {
                    if !Box::pin(self.queues_on(engine, origin, hub, deadlines, &reply)).await? {
                        return Ok(None);
                    }
                }
                reply => {
                    let omits_steps = stay.is_some_and(|it| it.known > 0);
                    if !self.sends_again(forwarding.judge(reply), omits_steps)? {
                        runtime.probe("sql: a hub declined a transaction");
                        return Ok(None);
                    }
                }
            }
        }
    }

    /// Only a reader may stop waiting for a hub that was sent its commit, once each of its statements has had its time.
    fn limit_wait_for_outcome(&self, engine: &Engine, identity: &Identity) {
        let is_reader = self.is_plain_reader();
        identity.deadline.set_interruptible(is_reader);
        if let Some(limit) = self.work.attempt.configuration.statement_timeout.filter(|_| is_reader)
        {
            let statements = self.steps.iter().filter(|it| it.is_query()).count() as u32;
            identity.deadline.time_out_at(Some(engine.runtime().now() + limit * statements.max(1)));
        }
    }

    /// Returns false if the new steps must run here. The request that has met `halt` may have left out earlier ones.
    fn sends_again(&mut self, halt: Halt, omits_steps: bool) -> Flow<bool> {
        match halt {
            // A remote session that began again for want of a text would have to repeat its answers.
            Halt::NotBegun => Ok(true),
            Halt::Forgotten | Halt::Declined => {
                self.site.remote().into_iter().for_each(|remote| remote.steps_there = 0);
                Ok(omits_steps && matches!(halt, Halt::Forgotten))
            }
            Halt::Failed(error) => {
                self.site.remote().into_iter().for_each(|remote| remote.is_over = true);
                Err(Stop::Abort(Abort::Lost(error)))
            }
            Halt::Unknown => Err(Error::Unknown.into()),
        }
    }

    fn end_on_hub(
        &mut self,
        engine: &Engine,
        version: SchemaVersion,
        answers: &[u8],
        (drawn, labels): (Option<Box<Drawn>>, Labels),
    ) -> Ended {
        self.work.take_labels(labels);
        engine.hear_of_schema(version);
        engine.runtime().probe(match (self.first, &self.site) {
            (0, _) => "sql: forwarded a whole transaction",
            (_, Site::Remote(_)) => "sql: an interactive transaction ended on the hub",
            _ => "sql: forwarded the replay of a transaction",
        });
        self.site.remote().into_iter().for_each(|remote| remote.is_over = true);
        self.work.attempt.drawn = drawn.map(|it| *it).unwrap_or_default();
        self.merge(answers)
    }

    /// Takes the answers, and the locks that the hub has taken for them. Returns nothing if some of those are lost, so
    /// that it must begin again.
    fn pause_on_hub(&mut self, engine: &Engine, paused: Paused) -> Option<Ended> {
        let Paused { version, answers, drawn, draws, choices, grants, is_awaited } = paused;
        engine.hear_of_schema(version);
        if is_awaited {
            engine.runtime().stay_alert(1);
        }
        if !self.work.locks.accept(grants, engine) {
            engine.runtime().probe("sql: locks came too late for a roll call");
            self.site.remote().into_iter().for_each(|remote| remote.steps_there = 0);
            return None;
        }
        (self.work.attempt.drawn, self.work.tape.draws, self.work.locks.choices) =
            (drawn.into_owned(), draws.into_owned(), choices.into_owned());
        self.work.locks.list_as_reader(engine);
        self.note_away(engine, version);
        Some(self.merge(answers))
    }

    /// The hub has said that the transaction still waits for a lock. Returns false if it is in a cycle of waits,
    /// which it can get out of only here.
    async fn queues_on(
        &mut self,
        engine: &Engine,
        origin: &mut Origin<'_>,
        hub: Member,
        deadlines: Deadlines,
        reply: &Reply<'_>,
    ) -> Flow<bool> {
        self.work.attempt.effects.awaits_only_commit = matches!(reply, Reply::QueuedToCommit);
        engine.runtime().probe("sql: a transaction is still queued on the hub");
        deadlines.require_time_to_queue(engine.runtime())?;
        go_on_queueing(origin.identity, engine)?;
        if origin.client.has_gone() {
            return Err(Stop::Abort(Abort::Disconnected));
        }
        // With a number it keeps its place there from now on.
        let number = self.work.locks.make_locker(engine).number();
        let is_in_cycle = find_cycle(engine, origin.identity.pid()).await.is_some();
        if is_in_cycle && self.site.remote().is_some() {
            // The hub hears a farewell, and leaves the queue.
            self.site.set_remote(RemoteSession::new(engine, hub, number));
        }
        Ok(!is_in_cycle)
    }

    /// A request that cannot commit may be given up, and has no outcome to be unsure of.
    async fn send(
        &mut self,
        engine: &Engine,
        identity: &Identity,
        (hub, opening): (Member, Option<Standing>),
        (request, is_proved): (&[u8], bool),
        deadlines: Deadlines,
    ) -> Flow<Bytes> {
        let terms = self.terms(engine, deadlines.statement);
        let terms = Terms { standing: opening.unwrap_or(terms.standing), ..terms };
        if !self.work.request.is_interactive {
            return Ok(
                forward_commit(engine, (&mut self.work, identity), hub, (request, terms)).await?
            );
        }
        let transaction = &mut self.work.transaction;
        let reply = pin!(async {
            let question = is_proved.then(|| transaction.ask_for_proof());
            let reply = engine.router().forward(transaction, hub, request, terms).await?;
            if let Some(question) = question {
                transaction.vouch_for(hub, question).await?;
            }
            Ok(reply)
        });
        match interruptible(engine, identity, deadlines.statement, reply).await {
            Some(Err(Error::Unknown)) => Err(Error::Unavailable.into()),
            Some(reply) => Ok(reply?),
            None => {
                Err(Stop::Abort(Abort::Lost(identity.canceller.reason().unwrap_or_else(timed_out))))
            }
        }
    }

    /// Where to go on now that a hub has died, unless that is here. Only the administrator's work runs here once it is suspect.
    fn next_hub(
        &self,
        engine: &Engine,
        access_set: &AccessSet,
        forwarding: &mut Forwarding,
    ) -> Flow<Option<Member>> {
        forwarding.deaths += 1;
        if self.first > 0 && self.site.is_remote() {
            engine.runtime().probe("sql: an open transaction lost its hub");
        }
        let is_suspect = forwarding.is_suspect(engine.role().is_none());
        if is_suspect && engine.role().is_some() {
            return Err(Error::Unavailable.into());
        }
        let next = match self.site {
            Site::Remote(_) => engine.router().other_owner_of(access_set),
            _ => engine.router().route(access_set),
        };
        Ok(next.filter(|_| !is_suspect))
    }

    fn stay(&mut self, engine: &Engine, hub: Member, identity: &Identity) -> Option<Stay> {
        if !self.work.request.is_interactive
            && self.work.locks.locker().is_none()
            && identity.locks.is_empty()
        {
            return None;
        }
        let number = self.work.locks.make_locker(engine).number();
        if self.site.remote().is_none_or(|remote| remote.hub != hub) {
            self.site.set_remote(RemoteSession::new(engine, hub, number));
        }
        let known = self.site.remote().map_or(0, |remote| remote.steps_there);
        let (is_interactive, has_locks) =
            (self.work.request.is_interactive, self.work.locks.are_told);
        Some(Stay { number, known, is_interactive, has_locks })
    }

    /// Absent if it is too large. It comes with whether it tells the hub that this instance proves its membership.
    fn request(
        &self,
        identity: &Identity,
        stay: Option<Stay>,
        (time_left, patience): (u16, Duration),
        with_texts: bool,
    ) -> Option<(Vec<u8>, bool)> {
        let calls = self.steps[stay.map_or(0, |stay| stay.known)..].iter().filter_map(|step| {
            let Step::Execute(run) = step else { return None };
            let statement = &run.prepared.statement;
            Some(Call {
                statement: Reference::to(statement, with_texts),
                arguments: run.bound.as_ref().map_or(&[][..], |(_, values)| values).into(),
                formats: Cow::Borrowed(&run.formats),
                sent: run.sent,
            })
        });
        let (work, configuration) = (&self.work, self.work.initial_configuration());
        let request = Request {
            pid: work.locks.session().pid,
            patience: patience.as_micros().div_ceil(1000).try_into().unwrap_or(u16::MAX),
            choices: Cow::Borrowed(&work.locks.choices),
            stay,
            time_left,
            version: work.attempt.catalog.version,
            describes_others: self.describes_others(),
            findings: work.transaction.findings(),
            now: work.context.now,
            settings: Borrowed::of(configuration),
            draws: Cow::Borrowed(&work.tape.draws),
            given: work.answers.given(),
            answered: self.first,
            calls: calls.collect(),
        };
        let mut bytes = match stay {
            Some(Stay { known: 1.., .. }) => Vec::new(),
            _ => Message::introducing(identity, configuration, work.transaction.level()),
        };
        let bytes_max = bytes.len() + REQUEST_BYTES_MAX + BYTES_PER_STEP * self.steps.len();
        bytes.reserve(64 + 64 * request.calls.len());
        let stays = stay.is_some() && work.transaction.level() >= Level::V0_6;
        let is_proved = stays && work.request.is_interactive;
        let message =
            if stays { Message::Stay { is_proved, request } } else { Message::Request(request) };
        codec::encode_into(&message, &mut bytes);
        (bytes.len() <= bytes_max).then_some((bytes, is_proved))
    }

    /// Puts the hub's answers among those of the steps that were not sent. The transaction may
    /// have committed, so nothing here may fail.
    pub(crate) fn merge(&mut self, answers: &[u8]) -> Ended {
        self.has_run_on_hub = true;
        let mut responses = responses(answers);
        for (position, step) in self.steps[self.first..].iter().enumerate() {
            if step.is_framing() {
                let framing = step
                    .frame(&self.work.attempt.catalog, &self.work.context)
                    .expect("it was predicted with this catalog");
                framing
                    .for_each(|response| self.work.answers.put_encoded(&codec::encode(&response)));
                continue;
            }
            for (response, bytes) in responses.by_ref() {
                self.work.answers.put_encoded(bytes);
                match response {
                    Response::Complete(_) => break,
                    Response::Error(_) if self.is_explicit_after(position) => {
                        return (Ending::Failed, Some(position));
                    }
                    Response::Error(_) => return (Ending::RolledBack, Some(position)),
                    _ => {}
                }
            }
        }
        // Deferred triggers may have had something to say after the last statement.
        responses.for_each(|(_, bytes)| self.work.answers.put_encoded(bytes));
        self.block.is_explicit = self.is_explicit_after(usize::MAX);
        (if self.work.request.is_interactive { Ending::Stays } else { Ending::Committed }, None)
    }

    /// Whether a new step plans a statement other than the next one that runs.
    fn describes_others(&self) -> bool {
        let mut next = None;
        self.new_steps().iter().rev().any(|step| {
            if let Step::Execute(run) = step {
                next = Some(run.prepared.statement.fingerprint);
            }
            step.to_be_planned().is_some_and(|it| Some(it.statement.fingerprint) != next)
        })
    }
}
