//! Before a transaction runs: sending it to the hub, or fetching its leaves to run it here.

use bytes::Bytes;
use conclave_tree::Want;
use conclave_types::Member;
use smallvec::SmallVec;

use super::Transaction;
use crate::footprint::Landmarks;
use crate::profile::Waiting;
use crate::{Error, Footprint, Result, Wait};

impl Transaction {
    /// Returns the instance that had better run this whole transaction, or else prefetches for it.
    pub async fn route_or_prefetch(&mut self, footprint: &Footprint) -> Result<Option<Member>> {
        if let Some(hub) = self.database.route(footprint) {
            return Ok(Some(hub));
        }
        self.give_way().await;
        let placement = self.database.0.placement.clone();
        let hub = tokio::select! {
            biased;
            fetched = self.prefetch(footprint) => return fetched.map(|()| None),
            hub = placement.route_while_waiting(footprint) => hub,
        };
        self.attempt.prefetched = false;
        self.claim.release();
        Ok(Some(hub))
    }

    /// On a hub that is behind with forwarded work, waits in line with that. One that others are
    /// waiting for does not.
    pub async fn give_way(&mut self) {
        if !self.places.as_ref().is_some_and(|places| places.has_waited) {
            let _waiting = self.stopwatch.wait(Wait::HubQueue);
            self.database.0.forwarder.errands.give_way().await;
        }
    }

    /// Has `hub` run `request` in this transaction's place, and returns its handler's reply.
    /// `Conflict` means that the hub died and the request surely had no effect.
    pub async fn forward(&mut self, hub: Member, request: &[u8]) -> Result<Bytes> {
        let (shared, weight) = (&self.database.0, self.stopwatch.weight());
        shared.counters.forwarded.increment();
        let waiting = self.stopwatch.wait(Wait::Forwarding);
        let answer = shared.forwarder.send(hub, request, weight);
        self.claim.release();
        let reply = answer?.await.unwrap_or(Err(Error::Unknown));
        if weight > 0 && !shared.membership.view().contains(hub) {
            waiting.blame(Wait::Recovery);
        }
        reply
    }

    /// Fetches the footprint's leaves in one wave, and keeps them until `confirm` or `commit`.
    pub async fn prefetch(&mut self, footprint: &Footprint) -> Result<()> {
        if self.is_on_snapshot() || std::mem::replace(&mut self.attempt.prefetched, true) {
            return Ok(());
        }
        let mut wants: SmallVec<[Want; 8]> = footprint.wants().collect();
        let forest = &self.database.0.forest;
        let mut acquired = Ok(());
        // One that has lost its leaves before must keep them, which only a claim does.
        if self.conflicts > 1 || !forest.warm(&mut wants) {
            let waiting = self.stopwatch.wait(Wait::PageTransfer);
            acquired = Box::pin(forest.acquire(&mut self.claim, &mut wants)).await;
            self.blame_delay(waiting);
        }
        match acquired {
            // The footprint came from an old catalog, which the transaction is about to find out.
            Err(conclave_tree::Error::Destroyed(_)) => Ok(()),
            // A reader will do without, on a snapshot.
            Err(conclave_tree::Error::Pages(conclave_pages::Error::TooLarge)) => Ok(()),
            outcome => {
                self.attempt.landmarks = Landmarks::of(&wants);
                Ok(outcome?)
            }
        }
    }

    /// Only when pages have come is it known what kept them.
    #[inline]
    pub(crate) fn blame_delay(&self, waiting: Waiting) {
        waiting.blame(self.claim.last_delay().into());
    }
}
