//! Putting records into the log and the catalog, for an asker only while it is a member (invariant 15).

use std::sync::Arc;

use conclave_types::Member;
use tokio::sync::{mpsc, oneshot};

use super::Control;
use crate::Error;
use crate::metadata::catalog::Record;

/// The most records in one frame of the log.
pub(super) const BATCH_RECORDS: usize = 64;

pub(super) struct Proposal {
    asker: Member,
    record: Record,
    done: oneshot::Sender<()>,
}

impl Control {
    /// Returns once `record` is durable and in the catalog.
    pub(super) async fn commit(&self, record: Record) -> Result<(), Error> {
        self.commit_for(record.asker().unwrap_or(self.node.membership.me()), record).await
    }

    /// The same, but it fails with [`Error::Evicted`] if `asker` has been by the time of the write.
    pub(super) async fn commit_for(&self, asker: Member, record: Record) -> Result<(), Error> {
        let (done, committed) = oneshot::channel();
        self.queue.send(Proposal { asker, record, done }).await.map_err(|_| Error::Evicted)?;
        committed.await.map_err(|_| Error::Evicted)
    }

    /// From the return on, the catalog has all that any control node had done by the call, and all that
    /// will ever be done for those who had been evicted by then.
    pub async fn settle(&self) -> Result<(), Error> {
        let membership = &self.node.membership;
        membership.confirm().await?;
        let are_members = |all: &Vec<Member>| !all.iter().any(|it| membership.knows_evicted(*it));
        tokio::select! {
            biased;
            () = self.askers_in_flight.wait_for(|all| are_members(all).then_some(())) => Ok(()),
            () = membership.evicted() => Err(Error::Evicted),
        }
    }

    pub(super) async fn write_log(
        self: Arc<Self>,
        mut queued: mpsc::Receiver<Proposal>,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        while queued.recv_many(&mut batch, BATCH_RECORDS).await > 0 {
            let mut log = self.log.lock().await;
            // This comes first, in case the last control node died with a checkpoint due.
            if log.wants_checkpoint() || self.node.runtime.buggify("storage: checkpoint early") {
                self.checkpoint(&mut log).await?;
            }
            self.askers_in_flight.update(|askers| {
                batch.retain(|it| !self.node.membership.knows_evicted(it.asker));
                askers.extend(batch.iter().map(|it| it.asker));
            });
            if batch.is_empty() {
                self.node.runtime.probe("storage: a dead member's change was dropped");
                continue;
            }
            let (records, waiters): (Vec<_>, Vec<_>) =
                batch.drain(..).map(|it| (it.record, it.done)).unzip();
            let after = self.catalog.read(|catalog| catalog.contents().sequence);
            log.append(after, &records).await?;
            self.node.runtime.probe("storage: step logged");
            // Whoever sees a larger size may commit to it at once, and a log cannot redo the growth.
            if records.iter().any(|record| matches!(record, Record::Extend { .. })) {
                self.node.stamps.raise().await?;
            }
            self.catalog.update(|catalog| records.iter().for_each(|record| catalog.apply(record)));
            self.askers_in_flight.update(Vec::clear);
            self.node.runtime.observe(|| self.catalog.get());
            for waiter in waiters {
                waiter.send(()).ok();
            }
        }
        Ok(())
    }
}
