//! The hub's side of a chain: running its calls in order, each as a transaction of its own.
//!
//! The answers leave together, and a client may need one of them in order to release what a later call waits for. So
//! nothing in a chain waits long for another session, and the origin sends again whatever is left when it ends.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::locks::held::TransactionLocks;
use conclave_execute::work::Work;
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Abort, Flow, Retry, Stop};
use conclave_routing::{Chain, Forwarded};
use conclave_runtime::Instant;
use conclave_transaction::{AccessSet, SessionId};
use conclave_types::codec;
use conclave_value::SqlState;
use smallvec::SmallVec;

use super::hub::{BLOCKED_AFTER, ForwardedRequest, SILENCE_WHEN_UNSURE, statement_of, until};
use super::message::{Borrowed, ChainHead, Link, Reply};
use crate::script::{Script, Site};
use crate::step::{Arguments, Execute, Prepared, Step};

/// Only its first call may go on after a chain has run for so long.
const CHAIN_TIME_MAX: Duration = Duration::from_millis(50);
/// A call that would wait longer for a lock or a held table goes back to its session, which knows its timeouts.
const PATIENCE: Duration = Duration::from_millis(20);
/// A chain ends once it has so many bytes of answers. They wait in memory, and some go into a redo record.
const ANSWER_BYTES_MAX: usize = 16 << 10;
const CALLS_PER_YIELD: u32 = 32;

struct Runner<'a, 'm> {
    engine: &'a Engine,
    forwarded: &'a Forwarded,
    head: ChainHead<'m>,
    configuration: Arc<Configuration>,
    statements: SmallVec<[Arc<Prepared>; 2]>,
    access_set: AccessSet,
}

/// Returns the reply, unless that is left to the layer below.
pub(super) async fn run_chain(
    engine: Engine,
    (head, links): (ChainHead<'_>, &[u8]),
    forwarded: &Forwarded,
) -> Option<Vec<u8>> {
    let settings: Borrowed = codec::decode(head.settings).expect("members encode them");
    let engine = &engine.for_role(settings.payer());
    let prepare =
        |it: &super::message::Chained| statement_of(engine, &it.statement).map(Prepared::new);
    let Some(statements) = head.statements.iter().map(prepare).collect() else {
        return Some(codec::encode(&Reply::Unacquainted));
    };
    let (configuration, access_set) =
        (Arc::new(settings.into_configuration()), AccessSet::default());
    let mut runner = Runner { engine, forwarded, head, configuration, statements, access_set };
    engine.router().end_chain(runner.run(links).await);
    None
}

impl Runner<'_, '_> {
    async fn run(&mut self, mut links: &[u8]) -> Chain {
        let (engine, runtime, forwarded) = (self.engine, self.engine.runtime(), self.forwarded);
        let mut chain = engine.router().begin_chain(forwarded.id, forwarded.stopwatch.clone());
        let mut deadline = forwarded.arrived_at + Duration::from_millis(self.head.time_left.into());
        let answer_bytes_max = ANSWER_BYTES_MAX.min(engine.settings().stream_chunk_bytes);
        for position in 0.. {
            let link;
            (link, links) = codec::decode_prefix(links).expect("members encode them");
            let (call, mut script) = (chain.next_call(), self.script(&link, position, chain));
            let outcome =
                until(engine, deadline, pin!(call.answer_for(self.run_call(&mut script)))).await;
            chain = script.take_chain();
            script.work.locks.release_all();
            let released = script.work.locks.take_releases();
            drop(script);
            // Its client must not find a lock taken that it knows to be free.
            if !released.is_done() {
                _ = Box::pin(runtime.timeout(BLOCKED_AFTER, released.done())).await;
            }
            if let Err(stop) = outcome {
                if let Some(reply) = Box::pin(self.last_word(stop, position, deadline)).await {
                    chain.add_answer(&codec::encode(&reply));
                }
                break;
            } else if links.is_empty() {
                break;
            }
            runtime.probe("sql: a hub went on with a chain");
            let now = runtime.now();
            if position == 0 {
                deadline = deadline.min(now + CHAIN_TIME_MAX);
            }
            if now >= deadline || chain.answer_bytes() > answer_bytes_max {
                runtime.probe("sql: a hub ended a chain early");
                break;
            } else if position % CALLS_PER_YIELD == CALLS_PER_YIELD - 1 {
                runtime.yield_now().await;
            } else if runtime.buggify("sql: dawdle within a chain") {
                runtime.sleep(Duration::from_millis(1)).await;
            }
        }
        chain
    }

    fn script(&self, link: &Link, position: u32, chain: Chain) -> Script {
        let Self { engine, forwarded, head, .. } = self;
        let (statement, arguments) = (
            usize::from(link.statement),
            codec::decode(link.arguments).expect("members encode them"),
        );
        let run = Execute {
            formats: head.statements[statement].formats.as_ref().clone(),
            sent: head.statements[statement].sent,
            ..Execute::simple(self.statements[statement].clone(), Arguments::Values(arguments))
        };
        let (transaction, now) =
            (engine.router().begin_forwarded(forwarded.id), head.now + i64::from(position));
        let mut work =
            Work::new(transaction, engine.latest_catalog(), self.configuration.clone(), now);
        work.locks = TransactionLocks::new(SessionId { pid: head.pid, origin: forwarded.origin });
        work.locks.principal = head.locker;
        (work.request.is_chained, work.request.patience) = (true, PATIENCE);
        work.transaction.time_with(forwarded.stopwatch.clone());
        work.transaction.take_findings(link.findings);
        let mut script = Script::forwarded(work, vec![Step::Execute(run)], 0);
        script.site = Site::Forwarded(ForwardedRequest::of_call(chain, head.version));
        script
    }

    async fn run_call(&mut self, script: &mut Script) -> Flow<()> {
        let (engine, access_set) = (self.engine, &mut self.access_set);
        access_set.clear();
        if self.head.version == script.work.attempt.catalog.version {
            script.predict(engine, 0, access_set);
        }
        // Nobody has sent it here, and while it waits for its leaves they may prove to be hot.
        if self.forwarded.origin == engine.database().me()
            && engine
                .router()
                .prefetch_or_route(&mut script.work.transaction, access_set)
                .await?
                .is_some()
        {
            return Err(Stop::Retry(Retry::Declined));
        }
        script.run(engine, None, access_set).await.map(drop)
    }

    /// What to say of a call that has stopped. One that only its chain's time has stopped is passed over.
    async fn last_word(
        &self,
        stop: Stop,
        position: u32,
        deadline: Instant,
    ) -> Option<Reply<'static>> {
        let runtime = self.engine.runtime();
        let (now, is_dismissed) = (runtime.now(), matches!(stop, Stop::Abort(Abort::Dismissed)));
        let was_blocked = now >= deadline.min(self.forwarded.arrived_at + BLOCKED_AFTER);
        if matches!(stop, Stop::Retry(_)) && !was_blocked {
            return Some(Reply::Declined);
        }
        let error = stop.into_error();
        if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN {
            runtime.sleep(SILENCE_WHEN_UNSURE).await;
        } else if error.state == SqlState::CANNOT_CONNECT_NOW && !is_dismissed {
            if position > 0 {
                return None;
            } else if !was_blocked {
                // That this instance cannot serve does not mean that the origin cannot.
                return Some(Reply::Declined);
            }
        }
        Some(Reply::Lost(error))
    }
}
