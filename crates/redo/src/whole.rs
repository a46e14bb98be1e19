//! Finding out when every ring is whole on the vote slots that have come online, so that they count (invariant 9).
//!
//! The control node goes through the rings that the catalog lists. It renews each directory. A ring with a writer is refilled by
//! that writer, and in any other the control node does it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::{View, VoteSlot};
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::{Level, NodeId};
use futures::future::{join_all, try_join_all};

use crate::block::{Label, Testimony};
use crate::directory::Sealed;
use crate::registrar::Registrar;
use crate::repair::{PACED_PIECE_BLOCKS, RESTS_AFTER_REPAIR};
use crate::ring::{Places, RETRY_PAUSE, Ring, block_at};
use crate::{Error, check};

/// A ring that is damaged stays so until a disk returns, and each attempt logs an error.
const PAUSE_AFTER_ERROR: Duration = Duration::from_secs(5);

impl Registrar {
    /// Runs on every member, and acts once that is the control node.
    pub(crate) async fn keep_rings_whole(self: Arc<Self>) {
        loop {
            let Ok(view) = self.group.view() else { return };
            let changed = self.group.view_after(view.epoch);
            let pause = match self.let_vote_slots_count(&view).await {
                Ok(true) if changed.await.is_ok() => continue,
                Ok(true) | Err(Error::Evicted) => return,
                Ok(false) => RETRY_PAUSE,
                Err(error) => {
                    tracing::warn!(%error, "the logs cannot be made whole on the vote disks");
                    PAUSE_AFTER_ERROR
                }
            };
            let _ = self.runtime.timeout(pause, self.group.view_after(view.epoch)).await;
        }
    }

    /// Returns whether nothing is left to do for `view`.
    async fn let_vote_slots_count(&self, view: &View) -> Result<bool, Error> {
        if view.control != self.membership.me() {
            return Ok(true);
        }
        let mut known = view.clone();
        known.logs_whole_in = self.membership.view_with_whole_logs().logs_whole_in;
        known.stale_vote_slots.clear();
        let mut refilling = view.vote_slots();
        refilling.retain(|it| it.online && !known.has_whole_logs(it.disk));
        if refilling.is_empty() {
            // What was found below level 7 has yet to be stored.
            if view.level >= Level::V0_7 && view.refilling_vote_slots().next().is_some() {
                self.membership.note_whole_logs(known.logs_whole_in).await?;
            }
            return Ok(true);
        }
        if !self.runtime.planted(Bug("VoteSlotCountsAtOnce")) {
            let nodes = self.renew_rings().await?.into_iter();
            // Each runs to its end, as a write must not outlive its shelf's lock.
            for is_whole in join_all(nodes.map(|node| self.make_whole(node, &refilling))).await {
                if !is_whole? {
                    return Ok(false);
                }
            }
        }
        self.runtime.probe("redo: every ring is whole on the vote slots");
        self.membership.note_whole_logs(view.epoch).await?;
        Ok(true)
    }

    /// Gives the online vote slots the directory of every ring in the catalog, and the marks of those without an open log.
    /// Returns whose rings they are.
    pub(crate) async fn renew_rings(&self) -> Result<Vec<NodeId>, Error> {
        let nodes = Ring::list(&self.group).await?;
        let renew = async |node| {
            let Some(mut kept) = self.kept(node).await? else { return Ok(()) };
            let directory = kept.directory.clone();
            kept.store(directory).await?;
            match kept.directory.open {
                None => kept.ring.clear_marks().await,
                Some(_) => Ok(()),
            }
        };
        let outcomes = join_all(nodes.iter().copied().map(renew)).await;
        outcomes.into_iter().collect::<Result<(), Error>>().map(|()| nodes)
    }

    /// Returns whether the blocks of `node`'s ring are then whole on those `vote_slots` that have not changed.
    async fn make_whole(&self, node: NodeId, vote_slots: &[VoteSlot]) -> Result<bool, Error> {
        let Some(kept) = self.kept(node).await? else { return Ok(true) };
        let (ring, directory) = (kept.ring.clone(), kept.directory.clone());
        drop(kept);
        if let Some((writer, _)) = directory.open_log(node) {
            // The log of one that has died is about to be sealed.
            return Ok(self.membership.view().contains(writer)
                && check::is_refilled(&self.membership, writer).await?);
        }
        for log in &directory.sealed {
            for first in (log.first_block..log.end.block).step_by(PACED_PIECE_BLOCKS as usize) {
                let began = self.runtime.now();
                let piece = first..log.end.block.min(first + PACED_PIECE_BLOCKS);
                if !self.refill_sealed((&ring, log), piece, vote_slots).await? {
                    return Ok(false);
                }
                self.runtime.sleep(RESTS_AFTER_REPAIR * (self.runtime.now() - began)).await;
            }
        }
        Ok(true)
    }

    /// Gives `vote_slots` what they lack of one `piece` of a sealed log. Returns false if it cannot, or if the log has been retired or
    /// the ring has got a writer meanwhile.
    async fn refill_sealed(
        &self,
        (ring, log): (&Ring, &Sealed),
        piece: Range<u64>,
        vote_slots: &[VoteSlot],
    ) -> Result<bool, Error> {
        let (places, priority) = (Places::Log(piece.clone()), Priority::Background);
        let sound = |copy: &Option<Bytes>, number: u64| {
            let block = block_at(copy.as_ref()?, number - piece.start);
            let word = ring.testimony(&block, Label::of_log(log.member, number));
            (word == Testimony::Has).then_some(block)
        };
        let reads = vote_slots.iter().map(|it| ring.read(it.disk, places.clone(), priority));
        let (copies, mut sources) = (try_join_all(reads).await?, Vec::new());
        let lacks = |copy| Vec::from_iter(piece.clone().filter(|&it| sound(copy, it).is_none()));
        let lacking = Vec::from_iter(copies.iter().map(lacks));
        if lacking.iter().any(|numbers| !numbers.is_empty()) {
            self.runtime.probe("redo: the control node refills a sealed log");
            sources.extend(ring.read_all(places.clone(), priority).await?.1);
            sources.extend(ring.read_vacated(places, priority).await?);
        }
        // Its lock keeps the node from starting a log, and so from using these places (invariant 7).
        let kept = self.kept(log.member.node).await?;
        let Some(_kept) =
            kept.filter(|it| it.directory.open.is_none() && it.directory.sealed.contains(log))
        else {
            return Ok(false);
        };
        for (vote_slot, numbers) in vote_slots.iter().zip(lacking) {
            let find =
                |&number: &u64| Some((number, sources.iter().find_map(|it| sound(it, number))?));
            let blocks = Vec::from_iter(numbers.iter().filter_map(find));
            if !ring.write_each(*vote_slot, &blocks, priority).await?
                || blocks.len() < numbers.len()
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
