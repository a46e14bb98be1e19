//! Having the owner of a transaction's rows end it, once its origin has worked them out.

use std::pin::pin;

use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity};
use conclave_plan::stop::Flow;
use conclave_routing::{ProposedLocks, Verdict};
use conclave_transaction::{Error, Transaction};

use super::doubt::{CANCEL_LAG, keeping_locks};
use super::origin::go_on_queueing;

/// Has the owner confirm or commit a batch. Returns false if that is left to be done here.
pub(crate) async fn send_batch(
    engine: &Engine,
    work: &mut Work,
    identity: &Identity,
    commits: bool,
) -> Flow<bool> {
    let mut renewals = 0..Transaction::RENEWALS_MAX;
    loop {
        let Some(stands) = ask_for_verdict(engine, work, identity, commits).await? else {
            return Ok(false);
        };
        if stands || renewals.next().is_none() || !work.transaction.renew_premise().await? {
            return if stands { Ok(true) } else { Err(Error::Conflict.into()) };
        }
    }
}

/// Whether the hub has found the batch's reads right, unless it has not looked.
async fn ask_for_verdict(
    engine: &Engine,
    work: &mut Work,
    identity: &Identity,
    commits: bool,
) -> Flow<Option<bool>> {
    // Only what has a locker can be abandoned.
    if commits && !identity.locks.is_empty() {
        work.locks.make_locker(engine);
    }
    let (router, pid, locker) = (engine.router(), work.locks.session().pid, work.locks.locker());
    let locks = |transaction: &Transaction| {
        let pending = transaction.notes().pending();
        let notes = match locker {
            Some(locker) => locker.lacking(pending),
            None => pending.cloned().collect(),
        };
        ProposedLocks { pid, locker: locker.map(|it| it.number()), notes }
    };
    let Some(proposed) = router.proposal_of(&mut work.transaction, locks, commits).await? else {
        return Ok(None);
    };
    loop {
        let propose = pin!(router.propose(&mut work.transaction, &proposed));
        match keeping_locks(
            engine,
            (locker.filter(|_| commits), identity),
            (proposed.owner, CANCEL_LAG),
            propose,
        )
        .await
        {
            Ok(Verdict::Queued) => {
                engine.runtime().probe("sql: a batch is still queued on the hub");
                go_on_queueing(identity, engine)?;
            }
            Ok(Verdict::Declined) => return Ok(None),
            Ok(verdict) => {
                engine.runtime().probe("sql: the hub judged a batch");
                return Ok(Some(verdict == Verdict::Stands));
            }
            Err(Error::Unknown) if !commits => return Err(Error::Unavailable.into()),
            Err(error) => return Err(error.into()),
        }
    }
}
