//! Having the owner of a transaction's rows end it, once its origin has worked them out. The hub does the same for a
//! change of the catalog.

use std::pin::pin;

use conclave_execute::locks::held::TransactionLocks;
use conclave_execute::work::Work;
use conclave_execute::{Engine, Identity};
use conclave_plan::catalog::VERSION_KEY;
use conclave_plan::stop::Flow;
use conclave_routing::{ProposedLocks, Verdict};
use conclave_transaction::{Error, Transaction};
use futures::future::BoxFuture;

use super::doubt::{CANCEL_LAG, keeping_locks};
use super::origin::go_on_queueing;

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Batch { commits: bool },
    Catalog,
}

/// Has the owner confirm or commit a batch. Returns false if that is left to be done here.
pub(crate) async fn send_batch(
    engine: &Engine,
    work: &mut Work,
    identity: &Identity,
    commits: bool,
) -> Flow<bool> {
    let mut renewals = 0..Transaction::RENEWALS_MAX;
    loop {
        let (purpose, own) = (Purpose::Batch { commits }, (&mut work.transaction, &mut work.locks));
        let Some(stands) = ask_for_verdict(engine, own, identity, purpose).await? else {
            return Ok(false);
        };
        if stands || renewals.next().is_none() || !work.transaction.renew_premise().await? {
            return if stands { Ok(true) } else { Err(Error::Conflict.into()) };
        }
    }
}

/// Has the hub commit a change of the catalog. Returns false if that is left to be done here.
pub(crate) fn send_catalog_change<'a>(
    engine: &'a Engine,
    (transaction, held): (&'a mut Transaction, &'a mut TransactionLocks),
    identity: &'a Identity,
) -> BoxFuture<'a, Flow<bool>> {
    Box::pin(async move {
        match ask_for_verdict(engine, (transaction, held), identity, Purpose::Catalog).await? {
            // The measures against a conflict go by the read that has changed, which only a check here finds.
            Some(false) if transaction.has_torn_reads().await => Err(Error::Conflict.into()),
            verdict => Ok(verdict == Some(true)),
        }
    })
}

/// Whether the hub has found the batch's reads right, unless it has not looked.
async fn ask_for_verdict(
    engine: &Engine,
    (transaction, held): (&mut Transaction, &mut TransactionLocks),
    identity: &Identity,
    purpose: Purpose,
) -> Flow<Option<bool>> {
    let commits = purpose != Purpose::Batch { commits: false };
    // Only what has a locker can be abandoned.
    if commits && !identity.locks.is_empty() {
        held.make_locker(engine);
    }
    let (router, pid, locker) = (engine.router(), held.session().pid, held.locker());
    let locks = |transaction: &Transaction| {
        let pending = transaction.notes().pending();
        let notes = match locker {
            Some(locker) => locker.lacking(pending),
            None => pending.cloned().collect(),
        };
        ProposedLocks { pid, locker: locker.map(|it| it.number()), notes }
    };
    let proposed = match purpose {
        Purpose::Batch { commits } => router.proposal_of(transaction, locks, commits).await?,
        Purpose::Catalog => router.proposal_of_catalog(transaction, locks, VERSION_KEY).await?,
    };
    let Some(proposed) = proposed else { return Ok(None) };
    loop {
        let propose = pin!(router.propose(transaction, &proposed));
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
                engine.runtime().probe(match purpose {
                    Purpose::Batch { .. } => "sql: the hub judged a batch",
                    Purpose::Catalog => "sql: the hub judged a change of the catalog",
                });
                return Ok(Some(verdict == Verdict::Stands));
            }
            Err(Error::Unknown) if !commits => return Err(Error::Unavailable.into()),
            Err(error) => return Err(error.into()),
        }
    }
}
