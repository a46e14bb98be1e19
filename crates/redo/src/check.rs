//! Asking the owners of the rings to check them, or to say when they are whole.
//!
//! Each block is repaired by its only writer: the directory by the control node, and all else by the
//! member whose ring it is (`repair`).

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use conclave_cluster::Membership;
use conclave_mesh::Channel;
use conclave_types::{DiskId, Epoch, Member, NodeId, codec};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::log::Log;
use crate::repair::{Errand, PIECE_BLOCKS};
use crate::{Error, LogSpan, Redo, registrar};

/// Counts blocks of one ring.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flaws {
    pub checked: u64,
    /// Those that had a bad copy.
    pub damaged: u64,
    /// Those of them that could not be repaired. They matter until the next checkpoint has ended.
    pub beyond_repair: u64,
    /// Whether the ring's writer, which may be another member, could not read some copy.
    pub missed_copies: bool,
    /// If so, the disks that it has left out. The cluster may have yet to hear of them.
    pub unchecked_disks: Vec<DiskId>,
}

/// Each is answered only once the vote slots of the sender's view have been refilled.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Without any `bytes`, it asks what the refill has left undone.
    Check {
        bytes: Range<u64>,
        repair: bool,
    },
    MakeWhole,
}

impl Redo {
    /// Checks some `bytes` of `node`'s file. Without `repair`, only what a recovery would need now is
    /// looked at. Of a node that is not a member that is the directory: its logs are about to be retired.
    pub async fn check(
        &self,
        node: NodeId,
        bytes: Range<u64>,
        repair: bool,
    ) -> Result<Flaws, Error> {
        let membership = &self.0.membership;
        let mut flaws = Flaws::default();
        if let Some(&member) = membership.view().members.iter().find(|it| it.node == node) {
            flaws = self.ask_owner(member, Request::Check { bytes: bytes.clone(), repair }).await?;
        }
        if bytes.start == 0 {
            flaws.damaged += u64::from(registrar::check(membership, node, repair).await?);
        }
        Ok(flaws)
    }

    /// Waits until every online vote slot has all that is needed of every ring, so that one more may become blank.
    /// A sealed log is refilled by its node's next life. Without one, it is waited for until it is retired.
    pub async fn wait_until_whole(&self) -> Result<(), Error> {
        let membership = &self.0.membership;
        loop {
            let view = membership.view();
            let ask = |&member: &Member| self.ask_owner(member, Request::MakeWhole);
            try_join_all(view.members.iter().map(ask)).await?;
            // That may have taken seconds. This is for what has been written meanwhile.
            let flaws = try_join_all(view.members.iter().map(ask)).await?;
            let are_whole = flaws.iter().all(|it| it.beyond_repair == 0);
            let are_whole = are_whole
                && (view.control != membership.me()
                    || self.0.registrar.renew_rings().await.is_ok());
            let is_safe =
                |log: &LogSpan| log.bytes() == 0 || view.member_on(log.member.node).is_some();
            let are_safe = self.sealed_logs().await?.iter().all(is_safe);
            if are_whole && are_safe && membership.view().epoch == view.epoch {
                return Ok(());
            }
            self.0.runtime.sleep(self.0.log.settings.retirement_poll).await;
        }
    }

    pub(crate) fn hold_vote_slots_until_whole(&self) {
        let shared = Arc::downgrade(&self.0);
        self.0.group.before_a_vote_slot_moves(move || {
            let redo = shared.upgrade().map(Redo);
            Box::pin(async move {
                if let Some(redo) = redo
                    && redo.wait_until_whole().await.is_err()
                {
                    std::future::pending().await
                }
            })
        });
    }

    /// One that has been evicted finds nothing.
    async fn ask_owner(&self, member: Member, request: Request) -> Result<Flaws, Error> {
        Ok(ask(&self.0.membership, member, request).await?.unwrap_or_default())
    }

    pub(crate) fn serve_checks(&self) {
        let log = self.0.log.clone();
        self.0.membership.mesh().serve_calls(Channel::RedoCheck, move |_, request| {
            let log = log.clone();
            let (epoch, request): (Epoch, _) =
                codec::decode(&request).expect("members speak one protocol");
            async move {
                // The scrub has time.
                let haste = usize::from(!matches!(request, Request::Check { repair: true, .. }));
                log.refill_waiters.fetch_add(haste, Ordering::Relaxed);
                log.refilled.wait_until(|vote_layout| vote_layout.epoch >= epoch).await;
                log.refill_waiters.fetch_sub(haste, Ordering::Relaxed);
                codec::encode(&match request {
                    Request::Check { bytes, .. } if bytes.is_empty() => log.left_undone().await,
                    Request::Check { bytes, repair } => log.check(bytes, repair).await,
                    Request::MakeWhole => log.make_whole().await,
                })
            }
        });
    }
}

/// Waits, without hurrying it, for `member` to refill the vote slots of the caller's view. Returns whether its ring is then whole.
pub(crate) async fn is_refilled(membership: &Membership, member: Member) -> Result<bool, Error> {
    let flaws = ask(membership, member, Request::Check { bytes: 0..0, repair: true }).await?;
    Ok(flaws.is_some_and(|it| it.beyond_repair == 0 && !it.missed_copies))
}

/// `None` if either has been evicted.
async fn ask(
    membership: &Membership,
    member: Member,
    request: Request,
) -> Result<Option<Flaws>, Error> {
    let request = codec::encode(&(membership.view().epoch, request));
    let reply = membership.mesh().call(member, Channel::RedoCheck, &request).await;
    match reply.map(|reply| codec::decode(&reply).expect("members speak one protocol")) {
        Err(_) | Ok(Err(Error::Evicted)) => Ok(None),
        Ok(reply) => reply.map(Some),
    }
}

impl Log {
    /// A sealer goes by the vote layout of the log's last frame. So the vote slots have all that it needs only once they have a
    /// frame that names them, and with it their reach.
    async fn left_undone(&self) -> Result<Flaws, Error> {
        let (quorum, (end, vote_layout)) = (self.ring.quorum()?, self.durable_end());
        self.progress.wait_until(|it| it.settled >= end).await;
        let missed_copies = quorum.has_changed_since(vote_layout);
        Ok(Flaws { beyond_repair: self.has_gaps().into(), missed_copies, ..Flaws::default() })
    }

    async fn check(&self, bytes: Range<u64>, repair: bool) -> Result<Flaws, Error> {
        let (outset, mut flaws) = (self.ring.group.outset().await?, Flaws::default());
        if bytes.start == 0 && self.is_cut_mark_damaged().await? {
            flaws.damaged += 1;
            if repair {
                self.renew_cut_mark().await?;
            }
        }
        let errand = if repair { Errand::Scrub } else { Errand::Check };
        let places = self.ring.places_in(bytes);
        for first in places.clone().step_by(PIECE_BLOCKS as usize) {
            // What a vote slot lacks until it has been refilled is no damage.
            let (quorum, refilled) = (self.ring.quorum()?, self.refilled.get().epoch);
            let vote_slots = Vec::from_iter(
                quorum.online_vote_slots().filter(|it| it.changed.max(it.moved) <= refilled),
            );
            let (piece, before) = (first..places.end.min(first + PIECE_BLOCKS), flaws.checked);
            self.repair(piece, &vote_slots, errand, &mut flaws).await?;
            flaws.missed_copies |=
                flaws.checked > before && vote_slots.len() < quorum.vote_slots.len();
        }
        if flaws.missed_copies {
            flaws.unchecked_disks = self.ring.group.disks_left_out_since(&outset).await?;
        }
        Ok(flaws)
    }
}
