//! The hub's side of a chain: running its calls in order, each as a transaction of its own.
//!
//! The answers leave together, and a client may need one of them in order to release what a later call waits for. So
//! nothing in a chain waits long for another session, and the origin sends again whatever is left when it ends.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::locks::held::TransactionLocks;
use conclave_execute::statement::Statement;
use conclave_execute::work::Work;
use conclave_plan::catalog::Table;
use conclave_plan::stop::{Decline, Flow, Stop};
use conclave_routing::{Chain, Forwarded, Pauses, RequestId};
use conclave_runtime::{Bug, Instant};
use conclave_transaction::{AccessSet, SessionId};
use conclave_types::codec;
use futures::future::poll_immediate;

use super::hub::{ForwardedRequest, until};
use super::reply::{BLOCKED_AFTER, Form, Verdict, declined, is_blocked, lost, reply_for};
use super::stage::{Ground, OpenChain, Stage};
use crate::script::{Ending, Script, Site, WIDE_STATEMENTS};

/// Only its first call may go on after a chain has run for so long, or for as long as that call has taken to come through.
/// The rest would queue again. If each wait for a page ended the chain, its last call would queue once for each before it.
const CHAIN_TIME_MAX: Duration = Duration::from_millis(50);
/// After so long it ends at its next pause, if another role is waiting.
const TURN: Duration = Duration::from_millis(2);
/// The log and the links need its thread too, however long its calls are.
const PAUSE_INTERVAL: Duration = Duration::from_micros(500);
/// A call that would wait longer for a lock or a held table goes back to its session, which knows its timeouts.
const PATIENCE: Duration = Duration::from_millis(20);
/// A chain ends once it has so many bytes of answers. They wait in memory, and some go into a redo record.
const ANSWER_BYTES_MAX: usize = 16 << 10;

/// One worker's memory for running calls.
#[derive(Default)]
pub(super) struct Runner {
    pub stage: Stage,
    /// It is kept for the next call if the last has ended in the ordinary way.
    script: Option<Box<Script>>,
    /// The statement in which the last call has stopped, if it has.
    stopped_in: Option<Arc<Statement>>,
}

impl Runner {
    /// Its first calls must have been staged.
    #[inline]
    pub async fn run_chain(
        &mut self,
        forwarded: &Forwarded,
        open: &mut OpenChain,
        pauses: &Pauses,
    ) -> Chain {
        let mut script = self.script_for(forwarded, open);
        let (mut deadline, mut place, mut position) = (
            forwarded.arrived_at + Duration::from_millis(open.occasion.time_left.into()),
            open.staged.start,
            0,
        );
        let (mut turn_ends, mut next_pause) = Default::default();
        let outcome = loop {
            if place == open.staged.start && open.staged.len() > 1 {
                self.stage.send_for_leaves(forwarded, open);
            }
            let outcome =
                self.run_call(&mut script, (forwarded, open), (place, position), deadline).await;
            (place, position) = (place + 1, position + 1);
            // After a block that has failed, its client has first to end that.
            if matches!(outcome, Err(_) | Ok(Ending::Failed))
                || (place == open.staged.end && open.bytes_left == 0)
            {
                break outcome;
            }
            let engine = &self.stage.grounds[open.ground].engine;
            let (runtime, now) = (engine.runtime(), engine.runtime().now());
            runtime.probe("sql: a hub went on with a chain");
            open.follow(&script.work, matches!(outcome, Ok(Ending::Committed)), runtime);
            if position == 1 {
                let is_hasty = runtime.planted(Bug("ChainsIgnoreTheirQueue"));
                let taken = if is_hasty { Duration::ZERO } else { now - forwarded.arrived_at };
                deadline = deadline.min(now + CHAIN_TIME_MAX.max(taken));
                (turn_ends, next_pause) = (now + TURN, now + PAUSE_INTERVAL);
            }
            let is_pause_due = place == open.staged.end || now >= next_pause;
            let answer_bytes = script.chain().as_ref().map_or(0, Chain::answer_bytes);
            if now >= deadline
                || (is_pause_due && now >= turn_ends && engine.router().has_rival_of(forwarded))
                || answer_bytes > ANSWER_BYTES_MAX.min(engine.settings().stream_chunk_bytes)
            {
                runtime.probe("sql: a hub ended a chain early");
                break outcome;
            } else if runtime.buggify("sql: dawdle within a chain") {
                runtime.sleep(Duration::from_millis(1)).await;
            }
            if is_pause_due {
                pauses.take_one(runtime).await;
                next_pause = runtime.now() + PAUSE_INTERVAL;
            }
            if place == open.staged.end {
                self.stage.advance(forwarded, open);
                place = open.staged.start;
            }
        };
        let mut chain = script.chain().take().expect("it was given one");
        match outcome {
            Ok(_) if script.work.has_grown() => {}
            Ok(_) => self.script = Some(script),
            Err(stop) => {
                // The timeout of a later call has not begun with the chain's.
                let (stop, form) = match position {
                    1 => (script.blame_interruption(stop, None), Form::FirstCall),
                    _ => (stop, Form::LaterCall),
                };
                drop(script);
                let engine = &self.stage.grounds[open.ground].engine;
                let verdict = reply_for(stop, form, is_blocked(engine, forwarded, deadline));
                Box::pin(end_chain(engine, &mut chain, verdict, self.stopped_in.take())).await;
            }
        }
        chain
    }

    #[inline]
    fn script_for(&mut self, forwarded: &Forwarded, open: &OpenChain) -> Box<Script> {
        let Ground { engine, catalog, .. } = &self.stage.grounds[open.ground];
        let mut script = self.script.take().unwrap_or_else(|| {
            let (transaction, configuration) = (engine.database().begin(), &open.configuration);
            Box::new(Script::new(Work::new(transaction, catalog.clone(), configuration.clone(), 0)))
        });
        let chain = engine.router().begin_chain(forwarded.id, forwarded.stopwatch.clone());
        script.site = Site::Forwarded(ForwardedRequest::of_call(chain, open.occasion.version));
        script
    }

    /// Runs the call at this `place` on the stage, and at this `position` in its chain.
    #[inline]
    async fn run_call(
        &mut self,
        script: &mut Script,
        (forwarded, open): (&Forwarded, &OpenChain),
        (place, position): (usize, u32),
        deadline: Instant,
    ) -> Flow<Ending> {
        let mut fetched = Ok(());
        if open.looks_ahead && place == open.staged.start && self.stage.look_ahead(open) {
            script.work.transaction.rewind();
            fetched = Box::pin(self.stage.read_ahead(forwarded, open, deadline)).await;
        }
        let Ground { engine, catalog, statements, .. } = &mut self.stage.grounds[open.ground];
        let (call, access_set) = (&mut self.stage.calls[place], &self.stage.access_sets[place]);
        let step =
            |(at, arguments): (usize, _)| statements[at].step_with(arguments, call.is_predicted);
        let earlier =
            (!call.earlier.is_empty()).then(|| Vec::from_iter(call.earlier.drain(..).map(step)));
        let (statement, id) = (&mut statements[call.statement], forwarded.id.of_call(position));
        statement.bind(call);
        script.renew(&mut statement.steps);
        if let Some(earlier) = earlier {
            script.steps.splice(..0, earlier);
        }
        let work = &mut script.work;
        engine.router().renew_forwarded(&mut work.transaction, forwarded);
        let last_time = work.context.now.max(work.history.latest_time);
        let now = if position == 0 { open.occasion.now } else { last_time + 1 };
        work.renew(catalog, &open.configuration, now);
        work.locks =
            TransactionLocks::new(SessionId { pid: open.occasion.pid, origin: forwarded.origin });
        work.locks.principal = open.occasion.locker;
        (work.request.is_chained, work.request.patience) = (true, PATIENCE);
        work.transaction.time_with(forwarded.stopwatch.clone());
        work.transaction.limit_waits(forwarded.wait_limits());
        work.transaction.take_findings(match open.looks_ahead {
            true => access_set.findings(),
            false => &forwarded.request[call.findings.clone()],
        });
        work.history.is_brief = call.is_predicted;
        let is_own = forwarded.origin == engine.database().me();
        work.request.may_be_rerouted = is_own && call.is_predicted;

        // Nobody has sent it here, and while it waits for its leaves they may prove to be hot.
        let end = (forwarded, open.occasion.pid, deadline);
        if !access_set.is_located() && is_own && fetched.is_ok() {
            let fetch = fetch_or_decline(engine, work, access_set);
            fetched = Box::pin(until(engine, end, fetch)).await;
        }
        let outcome = match fetched {
            Ok(()) => run_script(script, engine, (id, access_set), end).await,
            Err(stop) => Err(stop),
        };
        if outcome.is_err() {
            self.stopped_in = script.current_statement().cloned();
        }
        if script.steps.len() > 1 {
            script.steps.drain(..script.steps.len() - 1);
        }
        std::mem::swap(&mut script.steps, &mut statement.steps);
        statement.unbind();
        script.work.locks.release_all();
        let released = script.work.locks.take_releases();
        // Its client must not find a lock taken that it knows to be free.
        if !released.is_done() {
            script.work.transaction.rewind();
            _ = Box::pin(engine.runtime().timeout(BLOCKED_AFTER, released.done())).await;
        }
        outcome
    }

    /// Lets go of what the last call has held. Otherwise the next call does that.
    pub fn rest(&mut self) {
        if let Some(script) = &mut self.script {
            script.work.rest();
        }
    }
}

async fn fetch_or_decline(engine: &Engine, work: &mut Work, access_set: &AccessSet) -> Flow<()> {
    let hub = engine.router().prefetch_or_route(&mut work.transaction, access_set).await?;
    hub.map_or(Ok(()), |_| Err(Stop::declined(Decline::OtherHome)))
}

/// It speculates until it first has to wait. Only then does it need a timer for its `end`.
#[inline]
async fn run_script(
    script: &mut Script,
    engine: &Engine,
    (id, access_set): (RequestId, &AccessSet),
    end: (&Forwarded, u32, Instant),
) -> Flow<Ending> {
    // Wide ones would nearly all wait for each other.
    let is_narrow = script.steps.len() < WIDE_STATEMENTS;
    let admission =
        is_narrow.then(|| script.work.transaction.speculate(Table::compare_rows)).flatten();
    let admission = scopeguard::guard(admission, |it| engine.database().end_speculation(it));
    let mut run = pin!(script.run(engine, None, access_set));
    let mut run = poll_fn(|context| id.blamed_for(|| run.as_mut().poll(context)).map_ok(|it| it.0));
    if let Some(outcome) = poll_immediate(&mut run).await {
        return outcome;
    }
    // Only so can simulated calls, which share one thread, meet each other's writes.
    if !engine.runtime().buggify("sql: a call speculates while it waits") {
        engine.database().end_speculation(*admission);
    }
    Box::pin(until(engine, end, run)).await
}

/// Tells the origin of the call that has stopped.
async fn end_chain(
    engine: &Engine,
    chain: &mut Chain,
    verdict: Verdict,
    statement: Option<Arc<Statement>>,
) {
    let reply = match verdict {
        Verdict::Decline(reason) => declined(engine, reason, statement.as_deref()),
        Verdict::Dismiss(error) | Verdict::Lose(error) => lost(engine, error).await,
        Verdict::PassOver => return,
        Verdict::PutOff => unreachable!("a call keeps no place in a queue"),
    };
    chain.add_answer(&codec::encode(&reply));
}
