//! Sending a chain, and answering its calls.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::answers::responses;
use conclave_execute::statement::Statement;
use conclave_execute::statistics::Call;
use conclave_plan::protocol::{Client, Response};
use conclave_plan::stop::{Flow, Stop, blames_a_failure};
use conclave_profile::Stopwatch;
use conclave_routing::{Outcome, Standing, Terms};
use conclave_runtime::Instant;
use conclave_transaction::{Error, SessionId};
use conclave_value::SqlError;

use super::compose::{Pending, Used};
use super::{CALLS_MAX, CALLS_MIN, Chain};
use crate::counting::{Shares, rows_of};
use crate::failure::is_interruption;
use crate::forward::message::Reply;
use crate::forward::{CANCEL_LAG, Halt, keeping_locks, time_left_for_hub};
use crate::step::{Sent, result_fields};
use crate::{Session, State};

fn error_of(error: Error) -> SqlError {
    Stop::from(error).into_error()
}

fn with_margin(calls: usize) -> usize {
    calls + calls / 2
}

impl Chain {
    pub(crate) fn began(&self) -> Instant {
        self.began
    }

    /// One for each of its [`super::CallPart`]s. The statements of a simple query share one, and so count as one.
    pub(crate) fn statements_of_parts(&self) -> impl Iterator<Item = &Arc<Statement>> {
        let ends_part =
            |step: &&Pending| step.is_last || self.statement_of(step).sent == Sent::AsPortal;
        self.steps.iter().filter(ends_part).map(|step| &self.statement_of(step).prepared.statement)
    }

    fn may_have_effect(&self, step: &Pending) -> bool {
        self.statement_of(step).plan.as_ref().is_some_and(|it| !it.is_plain_query() || it.uses.acts)
    }
}

impl Session {
    /// Answers a beginning of the chain's calls, which may be none. Returns the length of their messages. The future
    /// must not be dropped unless the session is dropped too.
    pub async fn run_chain(
        &mut self,
        engine: &Engine,
        chain: &mut Chain,
        client: &mut dyn Client,
    ) -> usize {
        let deadline = &self.identity.deadline;
        deadline.forget_failures();
        let since = self.chaining.waiting_since.unwrap_or(chain.began);
        deadline.start(since);
        let stopwatch = engine.router().profiler().time_request(chain.began.as_nanos());
        let mut outcome = Outcome::failed(Error::Unavailable);
        let only_reads = !chain.steps.iter().any(|step| chain.may_have_effect(step));
        deadline.set_interruptible(only_reads && self.identity.locks.is_empty());
        let limit = self.configuration.statement_timeout;
        deadline.time_out_at(limit.map(|it| since + it * chain.steps.len() as u32));
        let is_given_up = engine
            .unless_given_up(
                Some((&self.identity, &stopwatch)),
                pin!(self.send(engine, chain, &stopwatch, &mut outcome)),
            )
            .await
            .is_none();

        let now = engine.runtime().now();
        let interruption = is_given_up.then(|| self.identity.interruption(now)).flatten();
        let (mut answered, halt) = self.deliver(engine, chain, &outcome, now - since, client);
        self.was_blocked = false;
        if answered == chain.call_count {
            self.chaining.calls_max =
                self.chaining.calls_max.map(with_margin).filter(|&it| it < CALLS_MAX);
        } else if self.is_idle() {
            let halt = halt.or(interruption.map(Halt::Failed));
            let halt =
                halt.unwrap_or_else(|| self.judge_failure(engine, chain, &outcome, answered));
            let (error, count) = self.heed(engine, halt, chain, answered);
            if let Some(error) = error {
                self.was_blocked =
                    blames_a_failure(&error) && now - since >= engine.settings().request_limit / 3;
                for call in chain.calls().skip(answered).take(count) {
                    self.frame(chain, &call[0], client);
                    client.send(Response::Error(error.clone()));
                    if is_interruption(&error) && chain.statement_of(&call[0]).control().is_some() {
                        self.state = State::Failed(None);
                    }
                    client.ready(self.status());
                }
                answered += count;
            }
        }
        self.chaining.count_answered(answered);
        let was_in_vain = answered == 0
            || (outcome.failure == Some(Error::Conflict) && answered < chain.call_count);
        self.chaining.waiting_since = was_in_vain.then_some(since);
        self.identity.activity.end(self.status(), now);
        chain.calls().take(answered).flatten().map(|step| step.bytes as usize).sum()
    }

    /// Keeps `outcome` at what is known, should it be given up.
    async fn send(
        &self,
        engine: &Engine,
        chain: &mut Chain,
        stopwatch: &Stopwatch,
        outcome: &mut Outcome,
    ) -> Flow<()> {
        let identity = &self.identity;
        let mut now = chain.began;
        if chain.look_ahead(engine) || engine.database().membership().mesh().is_congested() {
            stopwatch.time(Box::pin(chain.read_ahead(engine, stopwatch))).await;
            now = engine.runtime().now();
        }
        // Only what has a locker can be abandoned.
        let session =
            SessionId { pid: identity.pid().0.cast_unsigned(), origin: engine.database().me() };
        let locker =
            (!identity.locks.is_empty()).then(|| Arc::new(engine.locks().for_transaction(session)));
        let time_left = time_left_for_hub(identity, engine, now)?;
        let buffers =
            chain.write_message((self, engine), locker.as_ref().map(|it| it.number()), time_left);
        let terms = Terms {
            role: engine.role().unwrap_or_default(),
            calls: chain.steps.len() as u32,
            standing: if locker.is_none() { Standing::Whole } else { Standing::Begun },
            timeout: self
                .configuration
                .statement_timeout
                .map(|it| it.saturating_sub(identity.deadline.spent(now))),
        };
        let reply = engine.router().forward_chain(chain.home, &buffers.message, terms, stopwatch);
        buffers.give_back();
        outcome.failure = Some(Error::Unknown);
        let reply = async {
            *outcome = reply.await;
            outcome.failure.clone().map_or(Ok(()), Err)
        };
        Ok(keeping_locks(engine, (locker.as_ref(), identity), (chain.home, CANCEL_LAG), reply)
            .await?)
    }

    /// Passes on the answers, which have taken so much `time`. Returns how many there are, and what the hub has said of the next call.
    fn deliver(
        &mut self,
        engine: &Engine,
        chain: &Chain,
        outcome: &Outcome,
        time: Duration,
        client: &mut dyn Client,
    ) -> (usize, Option<Halt>) {
        let steps_run = chain.calls().zip(outcome.answers()).flat_map(|(call, _)| call);
        let shares = Shares::new(time, steps_run.map(|it| chain.statement_of(it).plan.is_some()));
        let (had_texts, mut count, mut halt) = (self.chaining.forwarding.sends_texts, 0, None);
        for (call, answer) in chain.calls().zip(outcome.answers()) {
            let mut labels = Vec::new();
            match Reply::decode(answer, &mut labels) {
                Some(Reply::Answered { version, answers, drawn }) => {
                    if !labels.is_empty() {
                        engine.runtime().probe("sql: a chain changed its session's labels");
                        self.configuration = self.configuration.with_labels(labels);
                    }
                    if version != chain.version {
                        engine.hear_of_schema(version);
                    }
                    drawn.into_iter().for_each(|drawn| self.identity.drawn.absorb(*drawn));
                    self.answer((engine, shares), chain, call, answers, client);
                    count += 1;
                }
                reply => {
                    halt = Some(self.chaining.forwarding.judge(reply));
                    break;
                }
            }
        }
        self.chaining.forwarding.sends_texts &= !had_texts;
        (count, halt)
    }

    fn redacted(&self, engine: &Engine, mut error: SqlError) -> SqlError {
        let catalog = engine.latest_catalog();
        catalog.rights_of(self.configuration.role.as_ref()).redact(&catalog, &mut error);
        error
    }

    fn answer(
        &mut self,
        (engine, shares): (&Engine, Shares),
        chain: &Chain,
        call: &[Pending],
        answers: &[u8],
        client: &mut dyn Client,
    ) {
        assert!(self.is_idle(), "a block that has failed ends its chain");
        let (mut steps, is_at_home) = (call.iter(), chain.home != engine.database().me());
        self.frame(chain, &call[0], client);
        for (response, _) in responses(answers) {
            let mut next = None;
            if let Response::Complete(tag) = response
                && let Some(step) = steps.next()
            {
                let Used { prepared, plan, .. } = chain.statement_of(step);
                let call = Call { is_at_home, ..shares.call(plan.is_some(), rows_of(tag)) };
                engine.count_call(&prepared.statement, &call);
                next = steps.as_slice().first();
            }
            if matches!(response, Response::Error(_))
                && chain.statement_of(&call[0]).control().is_some()
            {
                self.state = State::Failed(None);
            }
            if self.configuration.wants(&response) {
                client.send(response);
            }
            next.inspect(|step| self.frame(chain, step, client));
        }
        client.ready(self.status());
    }

    /// Does what the messages before a step's `Execute` ask for.
    #[inline]
    fn frame(&mut self, chain: &Chain, step: &Pending, client: &mut dyn Client) {
        let Used { prepared, plan, formats, sent } = chain.statement_of(step);
        if *sent != Sent::AsPortal {
            return self.names.set_unnamed(None, None);
        } else if step.is_parsed {
            self.names.set_unnamed(Some(&prepared.statement), plan.as_ref());
            client.send(Response::ParseComplete);
        }
        client.send(Response::BindComplete);
        if step.is_described {
            let columns = |fields| Response::RowDescription(fields, formats.clone());
            client.send(plan.as_deref().and_then(result_fields).map_or(Response::NoData, columns));
        }
    }

    fn judge_failure(
        &mut self,
        engine: &Engine,
        chain: &Chain,
        outcome: &Outcome,
        answered: usize,
    ) -> Halt {
        match &outcome.failure {
            None => Halt::NotBegun,
            Some(Error::Unknown)
                if chain.calls().skip(answered).flatten().any(|it| chain.may_have_effect(it)) =>
            {
                Halt::Unknown
            }
            Some(Error::Conflict) => {
                engine.runtime().probe(match answered {
                    0 => "sql: a hub died before a chain",
                    _ => "sql: a hub died within a chain",
                });
                let chaining = &mut self.chaining;
                chaining.suspects = chaining.suspects.max(chain.call_count);
                chaining.forwarding.deaths += 1;
                chaining.fatal_after.extend(
                    outcome.fatal_call.map(|it| it as usize).filter(|&it| it < chain.call_count),
                );
                Halt::NotBegun
            }
            Some(_) => Halt::Failed(error_of(Error::Unavailable)),
        }
    }

    /// Returns the error, if any, that the next calls get, and how many do.
    fn heed(
        &mut self,
        engine: &Engine,
        halt: Halt,
        chain: &Chain,
        answered: usize,
    ) -> (Option<SqlError>, usize) {
        let rest = chain.call_count - answered;
        self.chaining.calls_max = Some(with_margin(answered).clamp(CALLS_MIN, CALLS_MAX));
        match halt {
            // That goes for all the later calls too.
            Halt::Unknown => (Some(error_of(Error::Unknown)), rest),
            // Any of them may be what stops the hubs.
            _ if self.chaining.forwarding.is_suspect(self.identity.user.is_administrator) => {
                self.chaining.forwarding.deaths -= 1;
                (Some(error_of(Error::Unavailable)), rest)
            }
            Halt::Failed(error) => (Some(self.redacted(engine, error)), 1),
            Halt::NotBegun => (self.identity.canceller.reason(), 1),
            Halt::Forgotten | Halt::Declined => {
                engine.runtime().probe("sql: a hub declined a call of a chain");
                let steps = chain.calls().nth(answered).into_iter().flatten();
                steps.for_each(|step| chain.statement_of(step).prepared.trials.require_another());
                (self.identity.canceller.reason(), 1)
            }
        }
    }
}
