//! The wait before anyone is told of a transaction.

use conclave_pages::Lsn;
use conclave_runtime::Bug;
use conclave_tree::TreeId;

use super::{Committer, Proposal};
use crate::snapshot::Timestamp;
use crate::{FreshTree, IngestedRun, Result};

/// A transaction's place in history, and so what its answer must wait for.
#[must_use]
pub struct Validated {
    pub(super) logged_at: Lsn,
    pub(super) timestamp: Timestamp,
    /// Zero unless it has written.
    pub(super) steady_time: u64,
}

impl Validated {
    /// How far the log must be durable.
    pub fn logged_at(&self) -> Lsn {
        self.logged_at
    }
}

/// The vote disks' word that this instance was a member after the clock had reached a timestamp.
pub struct Confirmation(Timestamp);

/// Writes that have been applied, and of which nobody may be told yet.
#[must_use]
pub struct Commit {
    validated: Validated,
    /// Their handles stay alive until the outcome is known.
    _attached: Vec<FreshTree>,
    _ingested: Vec<(TreeId, IngestedRun)>,
    dropped_a_tree: bool,
    pub(crate) is_of_system: bool,
    when_durable: Option<super::proposal::Action>,
}

impl Commit {
    /// Where its record ends.
    pub fn logged_at(&self) -> Lsn {
        self.validated.logged_at
    }

    pub(crate) fn of(proposal: &mut Proposal, validated: Validated) -> Self {
        Self {
            validated,
            _attached: std::mem::take(&mut proposal.attached),
            _ingested: std::mem::take(&mut proposal.ingested),
            dropped_a_tree: proposal.dropped_a_tree,
            is_of_system: false,
            when_durable: proposal.when_durable.take(),
        }
    }
}

impl Committer<'_> {
    /// Waits until a client may hear of the transaction.
    pub(crate) async fn await_release(self, validated: &Validated) -> Result<()> {
        self.shared().pages.durable(validated.logged_at).await?;
        self.shared().snapshots.may_answer(validated.timestamp).await;
        Ok(())
    }

    /// What readers need in place of a write to the log. It covers all that were validated before.
    pub async fn confirm_membership(self) -> Result<Confirmation> {
        let shared = self.shared();
        let asked_at = Timestamp(shared.pages.clock().now());
        if !shared.runtime.planted(Bug("NoMembershipCheckOnReads")) {
            shared.pages.confirm().await?;
        }
        Ok(Confirmation(asked_at))
    }

    /// Waits until a client may hear what [`crate::Transaction::end_reading`] has validated.
    pub async fn release_reads(self, reads: &Validated, member: &Confirmation) -> Result<()> {
        assert!(
            reads.timestamp <= member.0,
            "invariant 2: membership is confirmed after the reads"
        );
        self.await_release(reads).await?;
        self.shared().counters.checks.increment();
        Ok(())
    }

    /// Waits until a client may hear of `commit`. After an error its outcome is unknown.
    pub async fn release(self, commit: Commit) -> Result<()> {
        self.await_release(&commit.validated).await?;
        let (floor, time) = (self.shared().pages.clock().floor(), commit.validated.steady_time);
        if !floor.is_beyond(time) {
            Box::pin(floor.pass(time)).await;
        }
        self.shared().counters.commits.increment();
        if !commit.is_of_system {
            self.shared().counters.client_commits.increment();
            self.shared().membership.note_commit();
        }
        commit.when_durable.into_iter().for_each(|action| action());
        if commit.dropped_a_tree {
            self.shared().fresh.note_drop();
        }
        Ok(())
    }
}
