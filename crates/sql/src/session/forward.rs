//! Sends a transaction to the instance that has its busy pages, and runs those that others send.
//!
//! The origin sends only the statements that run, by their fingerprints, with their arguments
//! decoded. It prepares and describes them itself. Both sides go by the same schema version, which
//! the hub reads as part of the transaction; if it finds another, it declines. The hub also
//! declines whatever needs the session or takes long, and then nothing has happened and the origin
//! runs the transaction itself. An interactive transaction is sent together with the seal of the
//! answers that it has to give again: at its commit, or as soon as it meets a busy row (`visit`).

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_transaction::{Error, Footprint, Forwarded, Stopwatch, Ticket};
use conclave_types::{Member, codec};
use conclave_value::{SqlError, SqlState, TimeZone, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Identity;
use super::script::{Ended, Ending, Script};
use super::step::{Arguments, Prepared, Run, Step};
use super::visit::{Deadlines, Name, Visit, Whereabouts};
use crate::answers::{Answers, Hash, Seal, responses};
use crate::catalog::{Catalog, SchemaVersion};
use crate::configuration::Configuration;
use crate::execute::{Drawn, Draws, Work, cancellation, interruptible};
use crate::statement::Template;
use crate::stop::{Flow, Stop};
use crate::{Engine, Formats, Response};

/// Larger work gains little from a hub, and would keep it from the small.
const REQUEST_BYTES_MAX: usize = 64 << 10;
/// How many hubs may die under one transaction before its origin runs it.
const HUBS_MAX: usize = 3;
/// A hub that cannot tell whether it committed is being evicted. If it stays silent until then, the
/// origin finds the outcome in its log.
const SILENCE_WHEN_UNSURE: Duration = Duration::from_secs(30);
/// Work that a hub has been unable to do for this long is blocked by a failure. Trying it again at
/// the origin would only double its client's wait.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Request(Request<'a>),
    /// The transaction of this number has ended elsewhere.
    Farewell(u64),
}

/// For a transaction that has, or may come to have, places in queues.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stay {
    number: u64,
    /// How many calls are left out, since the hub has them.
    known: usize,
    /// How long it may wait for a row. Absent if the calls end the transaction.
    patience: Option<Duration>,
}

#[derive(Serialize, Deserialize)]
struct Request<'a> {
    stay: Option<Stay>,
    version: SchemaVersion,
    now: i64,
    /// Absent for UTC.
    zone: Option<TimeZone>,
    role: Option<Arc<str>>,
    is_read_only: bool,
    draws: Cow<'a, Draws>,
    /// The answers that have left, and how many of the calls gave them.
    given: Option<Seal>,
    answered: usize,
    calls: SmallVec<[Call<'a>; 1]>,
}

#[derive(Serialize, Deserialize)]
struct Call<'a> {
    statement: Reference<'a>,
    arguments: Cow<'a, [Value]>,
    formats: Cow<'a, Formats>,
    describes: bool,
}

#[derive(Serialize, Deserialize)]
enum Reference<'a> {
    Fingerprint(Hash),
    Template(Cow<'a, Template>),
}

#[derive(Serialize, Deserialize)]
enum Reply<'a> {
    /// It committed, unless the answers end in an error.
    Answered {
        #[serde(serialize_with = "crate::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Cow<'a, Drawn>,
    },
    /// It stays open.
    Paused {
        #[serde(serialize_with = "crate::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Cow<'a, Drawn>,
        draws: Cow<'a, Draws>,
    },
    /// It is still waiting for a row. Send the same again.
    Queued,
    Lost(SqlError),
    Declined,
    /// Send it again with all its statements, and their texts.
    Unacquainted,
}

/// What the hub knows of a forwarded transaction, beyond its steps.
pub(super) struct Errand {
    ticket: Ticket,
    version: SchemaVersion,
}

impl Errand {
    pub fn require_version(&self, catalog: &Catalog) -> Flow<()> {
        if catalog.version == self.version { Ok(()) } else { Err(Stop::Declined) }
    }

    pub async fn commit(&self, work: &mut Work) -> Flow<()> {
        let reply = answered(work);
        Ok(work.transaction.commit_forwarded(self.ticket, &reply).await?)
    }
}

fn answered(work: &Work) -> Vec<u8> {
    let mut reply = Vec::with_capacity(work.answers.held().len() + 8);
    codec::encode_into(
        &Reply::Answered { answers: work.answers.held(), drawn: Cow::Borrowed(&work.drawn) },
        &mut reply,
    );
    reply
}

pub(super) fn farewell(number: u64) -> Vec<u8> {
    codec::encode(&Message::Farewell(number))
}

impl Script {
    /// Has `hub` run the new steps. Returns nothing if they must run here after all. They must have
    /// been foreseen to be forwardable, like those before them.
    pub(super) async fn forward(
        &mut self,
        engine: &Engine,
        identity: &Identity,
        mut hub: Member,
        footprint: &Footprint,
    ) -> Flow<Option<Ended>> {
        let (runtime, mut hubs, mut with_texts) = (engine.runtime(), 1, false);
        let deadlines = self.deadlines(runtime);
        self.is_in_doubt = !self.work.is_interactive;
        loop {
            let stay = self.stay(engine, hub, deadlines);
            let request = self.request(stay, with_texts);
            if request.len() > REQUEST_BYTES_MAX {
                return Ok(None);
            }
            let reply = match self.send(engine, identity, hub, &request, deadlines).await {
                Err(Stop::Conflict) => {
                    let Some(next) = self.next_hub(engine, footprint).filter(|_| hubs < HUBS_MAX)
                    else {
                        return Ok(None);
                    };
                    (hub, hubs) = (next, hubs + 1);
                    continue;
                }
                reply => reply?,
            };
            match codec::decode(&reply).map_err(|_| Error::Unknown)? {
                Reply::Answered { answers, drawn } => {
                    runtime.probe(match (self.first, self.whereabouts) {
                        (0, _) => "sql: forwarded a whole transaction",
                        (_, Whereabouts::Away) => {
                            "sql: an interactive transaction ended on the hub"
                        }
                        _ => "sql: forwarded the replay of a transaction",
                    });
                    self.visit.iter_mut().for_each(|visit| visit.is_over = true);
                    self.work.drawn = drawn.into_owned();
                    return Ok(Some(self.merge(answers)));
                }
                Reply::Paused { answers, drawn, draws } => {
                    (self.work.drawn, self.work.tape.draws) =
                        (drawn.into_owned(), draws.into_owned());
                    self.note_away(engine);
                    return Ok(Some(self.merge(answers)));
                }
                Reply::Queued => {
                    runtime.probe("sql: a transaction is still queued on the hub");
                    deadlines.require_time_to_queue(runtime)?;
                    identity.deadline.suspended(runtime, async {}).await;
                }
                Reply::Lost(error) => {
                    self.visit.iter_mut().for_each(|visit| visit.is_over = true);
                    return Err(Stop::Lost(error));
                }
                refusal @ (Reply::Unacquainted | Reply::Declined) => {
                    self.visit.iter_mut().for_each(|visit| visit.steps_there = 0);
                    if matches!(refusal, Reply::Declined)
                        || std::mem::replace(&mut with_texts, true)
                    {
                        runtime.probe("sql: a hub declined a transaction");
                        return Ok(None);
                    }
                }
            }
        }
    }

    /// A request that cannot commit may be given up, and has no outcome to be unsure of.
    async fn send(
        &mut self,
        engine: &Engine,
        identity: &Identity,
        hub: Member,
        request: &[u8],
        deadlines: Deadlines,
    ) -> Flow<Bytes> {
        let is_interactive = self.work.is_interactive;
        let reply = self.work.transaction.forward(hub, request);
        if !is_interactive {
            return Ok(reply.await?);
        }
        match Box::pin(interruptible(engine, identity, deadlines.statement, reply)).await {
            Some(Err(Error::Unknown)) => Err(Error::Unavailable.into()),
            Some(reply) => Ok(reply?),
            None => Err(Stop::Lost(cancellation(identity.canceller.is_cancelled()))),
        }
    }

    fn next_hub(&self, engine: &Engine, footprint: &Footprint) -> Option<Member> {
        match self.whereabouts {
            Whereabouts::Away => engine.database().other_hub(),
            _ => engine.database().route(footprint),
        }
    }

    fn stay(&mut self, engine: &Engine, hub: Member, deadlines: Deadlines) -> Option<Stay> {
        if !self.work.is_interactive && !self.work.transaction.has_number() {
            return None;
        }
        let number = self.work.transaction.number();
        self.visit.take_if(|visit| visit.hub != hub);
        let known = self.visit.get_or_insert_with(|| Visit::new(engine, hub, number)).steps_there;
        let patience = self.work.is_interactive.then(|| deadlines.patience(engine));
        Some(Stay { number, known, patience })
    }

    fn request(&self, stay: Option<Stay>, with_texts: bool) -> Vec<u8> {
        let calls = self.steps[stay.map_or(0, |stay| stay.known)..].iter().filter_map(|step| {
            let Step::Run(run) = step else { return None };
            let statement = &run.prepared.statement;
            Some(Call {
                statement: match with_texts {
                    true => Reference::Template(Cow::Borrowed(&statement.template)),
                    false => Reference::Fingerprint(statement.fingerprint),
                },
                arguments: run.bound.as_ref().map_or(&[][..], |(_, values)| values).into(),
                formats: Cow::Borrowed(&run.formats),
                describes: run.describes,
            })
        });
        let (work, configuration) = (&self.work, self.work.initial_configuration());
        let request = Request {
            stay,
            version: work.catalog.version,
            now: work.context.now,
            zone: Some(&configuration.zone).filter(|zone| **zone != TimeZone::default()).cloned(),
            role: configuration.role.clone(),
            is_read_only: configuration.is_read_only,
            draws: Cow::Borrowed(&work.tape.draws),
            given: work.answers.given(),
            answered: self.first,
            calls: calls.collect(),
        };
        let mut bytes = Vec::with_capacity(64 + 64 * request.calls.len());
        codec::encode_into(&Message::Request(request), &mut bytes);
        bytes
    }

    /// Puts the hub's answers among those of the steps that were not sent. The transaction may
    /// have committed, so nothing here may fail.
    pub(super) fn merge(&mut self, answers: &[u8]) -> Ended {
        let mut responses = responses(answers);
        for (position, step) in self.steps[self.first..].iter().enumerate() {
            if step.is_framing() {
                let framing =
                    step.frame(&self.work.catalog).expect("it was foreseen with this catalog");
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
        self.block.is_explicit = self.is_explicit_after(usize::MAX);
        (if self.work.is_interactive { Ending::Stays } else { Ending::Committed }, None)
    }
}

/// Runs what another instance has forwarded. Returns the reply, unless it committed.
pub(crate) async fn serve(engine: Option<Engine>, forwarded: Forwarded) -> Option<Vec<u8>> {
    let (engine, request) = match (engine, codec::decode(&forwarded.request)) {
        (Some(engine), Ok(Message::Request(request))) => {
            (engine.for_role(request.role.clone()), request)
        }
        (Some(engine), Ok(Message::Farewell(number))) => {
            engine.guests().dismiss((forwarded.origin, number), engine.runtime().now());
            return Some(Vec::new());
        }
        _ => return Some(codec::encode(&Reply::Declined)),
    };
    let name = request.stay.map(|stay| (forwarded.origin, stay.number));
    let Some(mut script) = receive(&engine, request, forwarded.ticket, name) else {
        return Some(codec::encode(&Reply::Unacquainted));
    };
    script.work.transaction.time_with(forwarded.stopwatch);
    script.work.transaction.hold(forwarded.leased);
    let mut footprint = Footprint::default();
    if name.is_none()
        && script
            .errand
            .as_ref()
            .is_some_and(|errand| errand.version == script.work.catalog.version)
    {
        script.foresee(0, &mut footprint);
    }
    let began = engine.runtime().now();
    let outcome = script.run(&engine, None, &footprint).await;
    let was_blocked = || engine.runtime().now() - began >= BLOCKED_AFTER;
    let reply = match outcome {
        Ok((Ending::Committed, _)) => return None,
        Ok((_, Some(_))) => return Some(answered(&script.work)),
        Ok((Ending::Stays, None)) if script.work.tape.is_portable() => script.pause(),
        Ok((_, None)) => script.decline(),
        Err(Stop::Queued) => {
            script.steps.truncate(script.first);
            script.start_over(&engine);
            codec::encode(&Reply::Queued)
        }
        Err(stop @ Stop::Dismissed) => return Some(codec::encode(&Reply::Lost(stop.into_error()))),
        Err(stop) => match stop.into_error() {
            // That this instance cannot serve does not mean that the origin cannot.
            error if error.state == SqlState::CANNOT_CONNECT_NOW && !was_blocked() => {
                script.decline()
            }
            error => {
                if error.state == SqlState::CANNOT_CONNECT_NOW {
                    script.work.transaction.dismiss_queues();
                }
                drop(script);
                if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
                    engine.runtime().sleep(SILENCE_WHEN_UNSURE).await;
                }
                return Some(codec::encode(&Reply::Lost(error)));
            }
        },
    };
    // Even if it was declined, it has places that its origin goes on using.
    if let Some(name) = name {
        script.work.transaction.time_with(Stopwatch::default());
        engine.guests().keep(name, Box::new(script), engine.runtime().now());
    }
    Some(reply)
}

impl Script {
    fn decline(&mut self) -> Vec<u8> {
        self.work.transaction.rewind();
        codec::encode(&Reply::Declined)
    }

    /// The reply for a guest whose new steps have all been answered.
    fn pause(&mut self) -> Vec<u8> {
        let Work { answers, drawn, tape, .. } = &mut self.work;
        let (drawn, draws) = (Cow::Borrowed(drawn), Cow::Borrowed(&tape.draws));
        let reply = codec::encode(&Reply::Paused { answers: answers.held(), drawn, draws });
        answers.release(true, |_| ());
        reply
    }
}

/// Returns nothing if a statement, or the beginning of the transaction, is not known here.
fn receive(
    engine: &Engine,
    request: Request,
    ticket: Ticket,
    name: Option<Name>,
) -> Option<Script> {
    let steps = steps_of(engine, request.calls)?;
    let (known, patience) = request.stay.map_or((0, None), |stay| (stay.known, stay.patience));
    let guest = name.and_then(|name| engine.guests().take(name));
    let mut script = if known > 0 {
        let mut guest = *guest?;
        assert!(guest.steps.len() == known && guest.work.answers.given() == request.given);
        guest.extend(steps.into_iter(), patience.is_none());
        guest
    } else {
        let transaction = match guest {
            Some(mut guest) => {
                guest.work.transaction.rewind();
                guest.work.transaction
            }
            None => {
                let mut transaction = engine.database().begin_forwarded(ticket);
                name.inspect(|&(origin, number)| transaction.stand_in_for(origin, number));
                transaction
            }
        };
        let zone = request.zone.unwrap_or_default();
        let configuration = Configuration::borrowed(zone, request.role, request.is_read_only);
        let mut work =
            Work::new(transaction, engine.latest_catalog(), Arc::new(configuration), request.now);
        (work.answers, work.tape.draws) =
            (Answers::owing(request.given), request.draws.into_owned());
        work.is_interactive = patience.is_some();
        Script::forwarded(work, steps, request.answered)
    };
    (script.work.is_interactive, script.work.patience) =
        (patience.is_some(), patience.unwrap_or_default());
    script.errand = Some(Errand { ticket, version: request.version });
    Some(script)
}

fn steps_of(engine: &Engine, calls: SmallVec<[Call; 1]>) -> Option<Vec<Step>> {
    let mut steps = Vec::with_capacity(calls.len());
    for call in calls {
        let statement = match call.statement {
            Reference::Fingerprint(fingerprint) => engine.statements().find(&fingerprint)?,
            Reference::Template(template) => {
                engine.statements().add(None, template.into_owned()).ok()?
            }
        };
        let run =
            Run::simple(Prepared::new(statement), Arguments::Values(call.arguments.into_owned()));
        steps.push(Step::Run(Run {
            formats: call.formats.into_owned(),
            describes: call.describes,
            ..run
        }));
    }
    Some(steps)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message, Reply);
    }
}
