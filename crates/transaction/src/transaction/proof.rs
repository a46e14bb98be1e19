//! Proofs of membership that begin before the reads which they cover (journal 930).
//!
//! An instance that was a member at some time after a request had arrived may answer it, even if it is evicted before it
//! reads. It then shows the moment of that eviction, which lies within the request: its pages stay as they were, the disks
//! refuse it, and none of its later commits becomes durable. That does not hold of a snapshot, whose before-images the
//! members drop, nor of a lock that was still another's at the time of the proof.

use conclave_cluster::Question;
use conclave_pages::Lsn;
use conclave_runtime::Bug;
use conclave_types::{Level, Member};

use super::Transaction;
use crate::{Error, Result, Validated};

/// What spares the answer to the present request a question of its own to the vote disks.
#[derive(Clone, Copy, Default)]
pub(super) struct EarlyProof {
    /// Where the log ended once the request had arrived. A later record becomes durable only if its writer is a member.
    pub(super) log_end: Option<Lsn>,
    /// The origin has asked since its client's request arrived, and will [vouch](Transaction::vouch_for) for this instance.
    pub(super) is_left_to_origin: bool,
}

impl EarlyProof {
    /// Once what has been `validated` is durable.
    pub(super) fn covers(self, validated: Option<&Validated>) -> bool {
        self.is_left_to_origin
            || self.log_end.zip(validated).is_some_and(|(end, it)| it.logged_at() > end)
    }
}

impl Transaction {
    /// Must follow the arrival of each request that is to end with [`Self::confirm_request`].
    pub fn begin_request(&mut self, is_left_to_origin: bool) {
        self.database.0.runtime.hurry();
        // The disks of earlier releases may end a read after its member's fence.
        let log_end = (self.level() >= Level::V0_6).then(|| self.database.0.pages.log_end());
        self.locking.proof = EarlyProof { log_end, is_left_to_origin };
    }

    pub fn forget_early_proof(&mut self) {
        self.locking.proof = EarlyProof::default();
    }

    /// [`Self::confirm`], for the last answers to a request.
    pub async fn confirm_request(&mut self) -> Result<()> {
        self.locking.has_conversed = true;
        let proof = if self.is_on_snapshot() { EarlyProof::default() } else { self.locking.proof };
        self.confirm_by(proof).await
    }

    /// For a request that is about to be sent to a hub, which may then leave its proof to [`Self::vouch_for`].
    pub fn ask_for_proof(&self) -> Question {
        self.database.0.membership.ask()
    }

    /// Must follow the reply of `hub`. `Conflict` means that it has been evicted, so that its reply is void.
    pub async fn vouch_for(&mut self, hub: Member, question: Question) -> Result<()> {
        let (database, shared) = (&self.database, &self.database.0);
        let membership = &shared.membership;
        if !shared.runtime.planted(Bug("OriginAnswersWithoutProof")) {
            let _waiting = self.stopwatch.wait(conclave_profile::Wait::Membership);
            database.unless_blocked(membership.answer_to(question)).await?;
        }
        if !membership.knows_evicted(hub) || shared.runtime.planted(Bug("OriginTrustsEvictedHub")) {
            return Ok(());
        }
        shared.runtime.probe("transaction: an evicted hub's reply was void");
        // Until a view shows it, the work would be sent there again.
        let shown = async {
            let mut view = membership.view();
            while view.contains(hub) {
                view = membership.view_after(view.epoch).await?;
            }
            Ok::<_, Error>(())
        };
        database.unless_blocked(shown).await?;
        Err(Error::Conflict)
    }
}
