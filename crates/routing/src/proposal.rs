//! Sending a proposal to the owner of its rows, in place of fetching their leaves.
//!
//! The origin has worked out the rows, so the owner runs no SQL. It validates the proposal's reads, among
//! which is the schema version, and commits it like any forwarded transaction.

use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Bug, Runtime};
use conclave_transaction::{Claimant, Error, Note, Result, SessionId, Transaction, TreeId};
use conclave_types::{Member, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::forward::Kind;
use crate::{RequestId, Router, Terms};

/// A larger proposal fetches its leaves instead. A message may have twice as much.
const PROPOSAL_BYTES_MAX: usize = 16 << 20;

/// A batch's reads, locks and writes, ready to be sent.
pub struct Proposed {
    pub owner: Member,
    bytes: Vec<u8>,
    /// That of the schema version, if it changes the catalog.
    version_key: Option<&'static [u8]>,
}

/// The locks that a proposal's origin has only noted, and whose they are.
#[derive(Default, Serialize, Deserialize)]
pub struct ProposedLocks {
    pub pid: u32,
    /// The number of the session's locker, if it has one.
    pub locker: Option<u64>,
    pub notes: Vec<Note>,
}

/// All but the first mean that the proposal had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Its reads were right, and its writes are committed.
    Stands,
    /// Something that it read or assumed is not so.
    Refuted,
    /// It is to be sent again.
    Queued,
    /// The owner lacks the memory for it.
    Declined,
}

/// Other instances' proposals leave some of this one's threads to small transactions.
pub(crate) struct ProposalQueue {
    free: Semaphore,
    /// Those that were given up in the end have made room, but no progress.
    decided: AtomicU64,
    report_interval: Duration,
}

impl ProposalQueue {
    pub fn new(runtime: &Runtime, report_interval: Duration) -> Self {
        let free = Semaphore::new(runtime.parallelism().div_ceil(2).max(2));
        Self { free, decided: AtomicU64::new(0), report_interval }
    }

    /// Gives up on a queue that is long but moves. Its origin must hear of that, or it would take the
    /// silence for a failure, and the outcome for unknown. One that stands still is a failure.
    async fn enter(&self, runtime: &Runtime) -> Option<SemaphorePermit<'_>> {
        let (mut permit, before) = (pin!(self.free.acquire()), self.decided.load(Relaxed));
        loop {
            match runtime.timeout(self.report_interval, &mut permit).await {
                Ok(permit) => return permit.ok(),
                Err(_) if self.decided.load(Relaxed) > before => return None,
                Err(_) => {}
            }
        }
    }
}

impl Router {
    /// What the owner of a batch's rows needs to confirm it, or to commit it. There is nothing if that
    /// is to be done here.
    pub async fn proposal_of(
        &self,
        transaction: &mut Transaction,
        locks: impl FnOnce(&Transaction) -> ProposedLocks,
        commits: bool,
    ) -> Result<Option<Proposed>> {
        let row = transaction.row_of_batch().filter(|_| commits || transaction.is_unconfirmed());
        let Some(owner) = row.and_then(|(tree, key)| self.other_owner(tree, key)) else {
            return Ok(None);
        };
        self.proposal_for(owner, transaction, locks, commits).await
    }

    /// The same for the hub to commit a change of the catalog. It then has the catalog's leaves, whoever falls silent.
    pub async fn proposal_of_catalog(
        &self,
        transaction: &mut Transaction,
        locks: impl FnOnce(&Transaction) -> ProposedLocks,
        version_key: &'static [u8],
    ) -> Result<Option<Proposed>> {
        let is_portable = transaction.is_portable_root_change()
            && !self.database().runtime().planted(Bug("OriginKeepsCatalog"));
        let Some(hub) = self.other_owner(TreeId::ROOT, &[]).filter(|_| is_portable) else {
            return Ok(None);
        };
        if !transaction.are_members_prompt().await? {
            return Ok(None);
        }
        self.database().runtime().probe("routing: a change of the catalog was left to the hub");
        let proposed = self.proposal_for(hub, transaction, locks, true).await?;
        Ok(proposed.map(|it| Proposed { version_key: Some(version_key), ..it }))
    }

    async fn proposal_for(
        &self,
        owner: Member,
        transaction: &mut Transaction,
        locks: impl FnOnce(&Transaction) -> ProposedLocks,
        commits: bool,
    ) -> Result<Option<Proposed>> {
        let mut bytes = codec::encode(&locks(transaction));
        transaction.export(commits, &mut bytes).await?;
        Ok((bytes.len() <= PROPOSAL_BYTES_MAX).then_some(Proposed {
            owner,
            bytes,
            version_key: None,
        }))
    }

    /// Sends a proposal. It fails as [`Self::forward`] does, or as its commit did.
    pub async fn propose(
        &self,
        transaction: &mut Transaction,
        proposed: &Proposed,
    ) -> Result<Verdict> {
        // It waits in a queue of its own there.
        let kind = (Kind::Proposal, Terms::default());
        let trees = proposed.version_key.map(|key| transaction.keep_trees_for(proposed.owner, key));
        let reply = self.send(transaction, proposed.owner, kind, &proposed.bytes).await;
        let verdict = reply.and_then(|it| codec::decode(&it).unwrap_or(Err(Error::Unknown)));
        if let Some(trees) = trees
            && verdict != Err(Error::Unknown)
        {
            trees.settle();
        }
        let verdict = verdict?;
        if matches!(verdict, Verdict::Stands | Verdict::Refuted) {
            transaction.hear_verdict(verdict == Verdict::Stands);
        }
        Ok(verdict)
    }

    /// Returns the reply, unless the proposal stands. It comes before the origin would take the silence for
    /// a failure, and the outcome for unknown.
    pub(crate) async fn take_proposal(self, id: RequestId, proposal: Bytes) -> Option<Vec<u8>> {
        let database = self.database();
        let limit = database.settings().blocked_limit * 3 / 4;
        // Nothing is awaited once it has been applied, so giving it up is giving up all of it.
        let refusal = match database.runtime().timeout(limit, self.judge(id, &proposal)).await {
            // Only this member's log can end a doubt.
            Ok(Ok(Verdict::Stands) | Err(Error::Unknown)) => return None,
            Ok(Err(Error::Conflict)) => Ok(Verdict::Refuted),
            Ok(Err(Error::TooLarge)) => Ok(Verdict::Declined),
            Ok(refusal) => refusal,
            Err(_) => Err(Error::Unavailable),
        };
        Some(codec::encode(&refusal))
    }

    async fn judge(&self, id: RequestId, proposal: &[u8]) -> Result<Verdict> {
        let Some(_permit) = self.proposals.enter(self.database().runtime()).await else {
            return Ok(Verdict::Queued);
        };
        let (ProposedLocks { pid, locker: principal, notes }, rows) =
            codec::decode_prefix(proposal).expect("members encode them");
        let (session, reply) = (
            SessionId { pid, origin: id.origin },
            codec::encode(&Result::<_>::Ok(Verdict::Stands)),
        );
        let mut transaction = self.begin_forwarded(id);
        loop {
            let attempt = async {
                transaction.import(rows).await?;
                notes.iter().for_each(|note| transaction.notes_mut().add(note.clone()));
                transaction.check_notes_for(Some(Claimant { session, locker: None, principal }));
                self.commit_forwarded(&mut transaction, id, &reply).await
            };
            match attempt.await {
                Err(Error::Conflict) if transaction.may_assume() => transaction.restart().await?,
                outcome => {
                    let is_decided = outcome != Err(Error::Unavailable);
                    self.proposals.decided.fetch_add(is_decided.into(), Relaxed);
                    return outcome.map(|()| Verdict::Stands);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Result<Verdict>, ProposedLocks);
    }
}
