//! Sending a transaction's rows to the hub, once its origin has worked them out.
//!
//! The hub runs no SQL for it. The schema version is among the reads that it checks.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity, Settings};
use conclave_plan::stop::{Flow, Stop};
use conclave_routing::RequestId;
use conclave_runtime::Runtime;
use conclave_transaction::{Claimant, Error, SessionId};
use conclave_types::codec;
use conclave_value::SqlState;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::doubt::forward_commit;
use super::hub::SILENCE_WHEN_UNSURE;
use super::message::{BatchLocks, Message, Reply};
use super::origin::go_on_queueing;
use crate::server::Server;

/// A larger batch fetches its leaves instead. A message may have twice as much.
const BATCH_BYTES_MAX: usize = 16 << 20;

/// Has the hub confirm or commit a batch. Returns false if that is left to be done here.
pub(crate) async fn send_batch(
    engine: &Engine,
    work: &mut Work,
    identity: &Identity,
    commits: bool,
) -> Flow<bool> {
    let has_work = commits || work.transaction.is_unconfirmed();
    // Only this member can tell whether a draw lies within the tenure of its locks.
    let has_work = has_work && work.transaction.notes().watches.is_empty();
    let Some(hub) = engine.router().other_hub().filter(|_| has_work) else { return Ok(false) };
    let (locker, pending) = (work.locks.locker(), work.transaction.notes().pending());
    let notes = match locker {
        Some(locker) => locker.lacking(pending),
        None => pending.cloned().collect(),
    };
    let (pid, locker) = (work.locks.session().pid, locker.map(|it| it.number()));
    let mut request = codec::encode(&Message::Batch(BatchLocks { pid, locker, notes }));
    work.transaction.export(commits, &mut request).await?;
    if request.len() > BATCH_BYTES_MAX {
        return Ok(false);
    }
    loop {
        let reply = match forward_commit(engine, (work, identity), hub, &request).await {
            Err(Error::Unknown) if !commits => return Err(Error::Unavailable.into()),
            reply => reply?,
        };
        return match codec::decode(&reply).map_err(|_| Error::Unknown)? {
            Reply::Queued => {
                engine.runtime().probe("sql: a batch is still queued on the hub");
                go_on_queueing(identity, engine)?;
                continue;
            }
            Reply::Judged { stands } => {
                engine.runtime().probe("sql: the hub judged a batch");
                work.transaction.hear_verdict(stands);
                if stands { Ok(true) } else { Err(Stop::Conflict) }
            }
            Reply::Locked => Err(Stop::Locked),
            Reply::Lost(error) => Err(Stop::Lost(error)),
            _ => Ok(false),
        };
    }
}

/// Other instances' batches leave some of the hub's threads to small transactions.
pub(crate) struct BatchTurns {
    free: Semaphore,
    taken: AtomicU64,
}

impl BatchTurns {
    pub fn new(count: usize) -> Self {
        Self { free: Semaphore::new(count), taken: AtomicU64::new(0) }
    }

    /// Gives up on a queue that is long but moves. Its origin must hear of that, or it would take the
    /// silence for a failure, and the outcome for unknown. One that stands still is a failure.
    async fn take(&self, runtime: &Runtime, settings: &Settings) -> Option<SemaphorePermit<'_>> {
        let (mut turn, before) = (pin!(self.free.acquire()), self.taken.load(Relaxed));
        loop {
            match runtime.timeout(settings.queued_report_interval, &mut turn).await {
                Ok(turn) => {
                    self.taken.fetch_add(1, Relaxed);
                    return turn.ok();
                }
                Err(_) if self.taken.load(Relaxed) > before => return None,
                Err(_) => {}
            }
        }
    }
}

/// Returns the reply, unless the batch stands. It comes before the origin would take the silence for a
/// failure, and the outcome for unknown.
pub(super) async fn serve(
    server: Arc<Server>,
    engine: Engine,
    id: RequestId,
    request: Bytes,
) -> Option<Vec<u8>> {
    let (database, runtime) = (engine.router().database(), engine.runtime());
    let limit = database.settings().blocked_limit * 3 / 4;
    // Nothing is awaited once the batch has been applied, so giving it up is giving up all of it.
    let refusal = match runtime.timeout(limit, judge(&server, &engine, id, request)).await {
        Ok(refusal) => refusal?,
        Err(_) if database.is_slowing_large_commits() => Reply::Queued,
        Err(_) => Reply::Lost(Stop::from(Error::Unavailable).into_error()),
    };
    if matches!(&refusal, Reply::Lost(it) if it.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN) {
        runtime.sleep(SILENCE_WHEN_UNSURE).await;
    }
    Some(codec::encode(&refusal))
}

async fn judge(
    server: &Server,
    engine: &Engine,
    id: RequestId,
    request: Bytes,
) -> Option<Reply<'static>> {
    let Some(_turn) = server.batch_turns.take(engine.runtime(), engine.settings()).await else {
        return Some(Reply::Queued);
    };
    let Ok((Message::Batch(locks), batch)) = codec::decode_prefix(&request) else {
        unreachable!("it was decoded")
    };
    let session = SessionId { pid: locks.pid, origin: id.origin };
    let (router, reply) = (engine.router(), codec::encode(&Reply::Judged { stands: true }));
    let mut transaction = router.begin_forwarded(id);
    let error = loop {
        let attempt = async {
            transaction.import(batch).await?;
            locks.notes.iter().for_each(|note| transaction.notes_mut().add(note.clone()));
            transaction.check_notes_for(Some(Claimant {
                session,
                locker: None,
                principal: locks.locker,
            }));
            router.commit_forwarded(&mut transaction, id, &reply).await
        };
        match attempt.await {
            Ok(()) => return None,
            Err(Error::Conflict) if transaction.may_assume() => {}
            Err(error) => break error,
        }
        if let Err(error) = transaction.restart().await {
            break error;
        }
    };
    Some(match error {
        Error::Conflict => Reply::Judged { stands: false },
        Error::Locked => Reply::Locked,
        Error::TooLarge => Reply::Declined,
        error => Reply::Lost(Stop::from(error).into_error()),
    })
}
