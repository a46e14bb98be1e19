//! Sending a commit to a hub while its session holds locks.
//!
//! If no reply comes, or the session ends first, the hub may still commit. Releasing the locks then would let
//! another session hold them at that commit. So they are kept until the hub has abandoned it, or is evicted.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity};
use conclave_locks::Locker;
use conclave_routing::Terms;
use conclave_runtime::Bug;
use conclave_transaction::{Error, Result};
use conclave_types::{Member, codec};

use super::message::Message;

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The cancel of a chain is passed on to its hub after so long, since its calls are short unless they wait. A hub looks
/// for one as often while work waits.
pub(crate) const CANCEL_LAG: Duration = Duration::from_millis(100);
/// The same for other work, which may compute for long. A usual commit is answered sooner.
const CANCEL_LAG_OF_STATEMENTS: Duration = Duration::from_millis(2);

/// Forwards a request that may commit.
#[inline]
pub(super) async fn forward_commit(
    engine: &Engine,
    (work, identity): (&mut Work, &Identity),
    hub: Member,
    (request, terms): (&[u8], Terms),
) -> Result<Bytes> {
    let forward = pin!(engine.router().forward(&mut work.transaction, hub, request, terms));
    keeping_locks(engine, (work.locks.locker(), identity), (hub, CANCEL_LAG_OF_STATEMENTS), forward)
        .await
}

/// Awaits the `reply` to anything that `hub` may commit.
#[inline]
pub(crate) async fn keeping_locks<T>(
    engine: &Engine,
    (locker, identity): (Option<&Arc<Locker>>, &Identity),
    (hub, cancel_lag): (Member, Duration),
    reply: impl Future<Output = Result<T>>,
) -> Result<T> {
    let locker = locker.filter(|_| !engine.runtime().planted(Bug("LocksReleasedInDoubt")));
    let mut doubt = scopeguard::guard(locker.cloned(), |locker| {
        let Some(locker) = locker else { return };
        // Its client could unlock the session's own locks meanwhile.
        let of_session = identity.locks.keeper().inspect(|_| identity.canceller.terminate());
        engine.runtime().spawn(keep_until_abandoned(engine.clone(), hub, locker, of_session));
    });
    let mut reply = pin!(reply);
    let reply = tokio::select! {
        biased;
        reply = &mut reply => reply,
        () = identity.canceller.cancelled() => Box::pin(after_cancel(engine, identity, (hub, cancel_lag), reply)).await,
    };
    doubt.take_if(|_| !matches!(reply, Err(Error::Unknown)));
    reply
}

/// Only the hub can tell that nothing has been committed, so its `reply` is still awaited.
async fn after_cancel<F: Future + Unpin>(
    engine: &Engine,
    identity: &Identity,
    (hub, lag): (Member, Duration),
    mut reply: F,
) -> F::Output {
    if let Ok(reply) = engine.runtime().timeout(lag, &mut reply).await {
        return reply;
    }
    let (router, cancel) =
        (engine.router().clone(), Message::Cancel(identity.pid().0.cast_unsigned()));
    let (mut carrier, cancel) = (engine.database().begin(), codec::encode(&cancel));
    engine.runtime().spawn(async move {
        drop(router.forward(&mut carrier, hub, &cancel, Terms::default()).await);
    });
    reply.await
}

async fn keep_until_abandoned(
    engine: Engine,
    hub: Member,
    locker: Arc<Locker>,
    _of_session: Option<Arc<Locker>>,
) {
    let (database, request) =
        (engine.database(), codec::encode(&Message::Abandon(locker.number())));
    while !database.has_evicted(hub)
        && !database.membership().is_evicted()
        && engine
            .router()
            .forward(&mut database.begin(), hub, &request, Terms::default())
            .await
            .is_err()
    {
        engine.runtime().sleep(RETRY_INTERVAL).await;
    }
}
