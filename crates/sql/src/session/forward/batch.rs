//! Sending a transaction's rows to the hub, once its origin has worked them out.
//!
//! The hub runs no SQL for it. The schema version is among the reads that it checks.

use bytes::Bytes;
use conclave_routing::RequestId;
use conclave_transaction::{Error, Transaction};
use conclave_types::codec;

use super::hub::SILENCE_WHEN_UNSURE;
use super::message::{Message, Reply};
use crate::Engine;
use crate::stop::{Flow, Stop};

/// A larger batch fetches its leaves instead. A message may have twice as much.
const BATCH_BYTES_MAX: usize = 16 << 20;

/// Has the hub confirm or commit a batch. Returns false if that is left to be done here.
pub(in crate::session) async fn send_batch(
    engine: &Engine,
    transaction: &mut Transaction,
    commits: bool,
) -> Flow<bool> {
    let has_work = commits || transaction.is_unconfirmed();
    let Some(hub) = engine.router().other_hub().filter(|_| has_work) else { return Ok(false) };
    let mut request = codec::encode(&Message::Batch);
    transaction.export(commits, &mut request).await?;
    if request.len() > BATCH_BYTES_MAX {
        return Ok(false);
    }
    let reply = match engine.router().forward(transaction, hub, &request).await {
        Err(Error::Unknown) if !commits => return Err(Error::Unavailable.into()),
        reply => reply?,
    };
    match codec::decode(&reply).map_err(|_| Error::Unknown)? {
        Reply::Judged { stands } => {
            engine.runtime().probe("sql: the hub judged a batch");
            transaction.hear_verdict(stands);
            if stands { Ok(true) } else { Err(Stop::Conflict) }
        }
        Reply::Lost(error) => Err(Stop::Lost(error)),
        _ => Ok(false),
    }
}

/// Returns the reply, unless the batch stands.
pub(super) async fn serve(engine: Engine, id: RequestId, request: Bytes) -> Option<Vec<u8>> {
    let _turn = engine.batch_turns().acquire().await;
    let (_, batch): (Message, _) = codec::decode_prefix(&request).expect("it was decoded");
    let (router, reply) = (engine.router(), codec::encode(&Reply::Judged { stands: true }));
    let mut transaction = router.begin_forwarded(id);
    let error = loop {
        let attempt = async {
            transaction.import(batch).await?;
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
    drop(transaction);
    Some(codec::encode(&match error {
        Error::Conflict => Reply::Judged { stands: false },
        Error::TooLarge => Reply::Declined,
        error => {
            if error == Error::Unknown {
                engine.runtime().sleep(SILENCE_WHEN_UNSURE).await;
            }
            Reply::Lost(Stop::from(error).into_error())
        }
    }))
}
