//! Sends a transaction to the instance that has its busy pages, and runs those that others send.
//!
//! The origin sends only the statements that run, by their fingerprints, with their arguments
//! decoded. It prepares and describes them itself. Both sides go by the same schema version, which
//! the hub reads as part of the transaction; if it finds another, it declines. The hub also
//! declines whatever needs the session or takes long, and then nothing has happened and the origin
//! runs the transaction itself. An interactive transaction is sent when it commits, together with
//! the seal of the answers that it has to give again.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use conclave_transaction::{Error, Footprint, Forwarded, Ticket};
use conclave_types::{Member, codec};
use conclave_value::{SqlError, SqlState, TimeZone, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::script::{Ended, Ending, Script};
use super::step::{Arguments, Prepared, Run, Step};
use crate::answers::{Answers, Hash, Seal, responses};
use crate::catalog::{Catalog, SchemaVersion};
use crate::configuration::Configuration;
use crate::execute::{Drawn, Draws, Work};
use crate::statement::Template;
use crate::stop::{Flow, Stop, error};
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
struct Request<'a> {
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
    Lost(SqlError),
    Declined,
    /// Send it again with the statements' texts.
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

impl Script {
    /// Has the transaction run and committed by `hub`. Returns nothing if it must run here after
    /// all. It must have been foreseen to be forwardable.
    pub(super) async fn forward(
        &mut self,
        engine: &Engine,
        mut hub: Member,
        footprint: &Footprint,
    ) -> Flow<Option<Ended>> {
        let (database, mut hubs, mut with_texts) = (engine.database(), 1, false);
        self.is_in_doubt = true;
        loop {
            let request = self.request(with_texts);
            if request.len() > REQUEST_BYTES_MAX {
                return Ok(None);
            }
            let reply = match self.work.transaction.forward(hub, &request).await {
                Err(Error::Conflict) => {
                    let Some(next) = database.route(footprint).filter(|_| hubs < HUBS_MAX) else {
                        return Ok(None);
                    };
                    (hub, hubs) = (next, hubs + 1);
                    continue;
                }
                reply => reply?,
            };
            match codec::decode(&reply).map_err(|_| Error::Unknown)? {
                Reply::Answered { answers, drawn } => {
                    engine.runtime().probe(match self.first {
                        0 => "sql: forwarded a whole transaction",
                        _ => "sql: forwarded the replay of a transaction",
                    });
                    self.work.drawn = drawn.into_owned();
                    return Ok(Some(self.merge(answers)));
                }
                Reply::Lost(error) => return Err(Stop::Lost(error)),
                Reply::Unacquainted if !with_texts => with_texts = true,
                Reply::Unacquainted | Reply::Declined => {
                    engine.runtime().probe("sql: a hub declined a transaction");
                    return Ok(None);
                }
            }
        }
    }

    fn request(&self, with_texts: bool) -> Vec<u8> {
        let calls = self.steps.iter().filter_map(|step| {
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
        codec::encode_into(&request, &mut bytes);
        bytes
    }

    /// Puts the hub's answers among those of the steps that were not sent. The transaction has
    /// ended, so nothing here may fail.
    fn merge(&mut self, answers: &[u8]) -> Ended {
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
        (Ending::Committed, None)
    }
}

/// Runs a transaction that another instance has forwarded. Returns the reply, unless it committed.
pub(crate) async fn serve(engine: Option<Engine>, forwarded: Forwarded) -> Option<Vec<u8>> {
    let (Some(engine), Ok(request)) = (engine, codec::decode::<Request>(&forwarded.request)) else {
        return Some(codec::encode(&Reply::Declined));
    };
    let engine = engine.for_role(request.role.clone());
    let Some(mut script) = receive(&engine, request, forwarded.ticket) else {
        return Some(codec::encode(&Reply::Unacquainted));
    };
    script.work.transaction.time_with(forwarded.stopwatch);
    script.work.transaction.hold(forwarded.leased);
    let mut footprint = Footprint::default();
    if script.errand.as_ref().is_some_and(|errand| errand.version == script.work.catalog.version) {
        script.foresee(&mut footprint);
    }
    let began = engine.runtime().now();
    let error = match script.run(&engine, None, &footprint).await {
        Ok((Ending::Committed, _)) => return None,
        Ok((_, Some(_))) => return Some(answered(&script.work)),
        Ok((_, None)) => {
            error!(INTERNAL_ERROR, "a forwarded transaction neither failed nor committed")
        }
        Err(stop) => stop.into_error(),
    };
    drop(script);
    if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
        engine.runtime().sleep(SILENCE_WHEN_UNSURE).await;
    }
    // That this instance cannot serve does not mean that the origin cannot.
    let was_blocked = engine.runtime().now() - began >= BLOCKED_AFTER;
    Some(codec::encode(&if error.state == SqlState::CANNOT_CONNECT_NOW && !was_blocked {
        Reply::Declined
    } else {
        Reply::Lost(error)
    }))
}

/// Returns nothing if a statement is not known here.
fn receive(engine: &Engine, request: Request, ticket: Ticket) -> Option<Script> {
    let mut steps = Vec::with_capacity(request.calls.len());
    for call in request.calls {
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
    let configuration = Configuration::borrowed(
        request.zone.unwrap_or_default(),
        request.role,
        request.is_read_only,
    );
    let transaction = engine.database().begin_forwarded(ticket);
    let mut work =
        Work::new(transaction, engine.latest_catalog(), Arc::new(configuration), request.now);
    (work.answers, work.tape.draws) = (Answers::owing(request.given), request.draws.into_owned());
    let errand = Errand { ticket, version: request.version };
    Some(Script::forwarded(work, steps, request.answered, errand))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Request, Reply);
    }
}
