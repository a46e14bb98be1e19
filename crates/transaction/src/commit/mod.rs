//! The instant at which a transaction is validated and applied.
//!
//! A commit is a value, the [`Proposal`]. The [`Committer`] takes proposals, and never waits: each is
//! applied, or else comes back unchanged with the [`Obstacle`] that its owner must overcome.
//!
//! | module | idea |
//! |---|---|
//! | `proposal` | the value |
//! | `locks`, `apply`, `rows` | what is done under the latches, once the reads stand |
//! | `large` | large proposals take priorities |
//! | `release`, `last_writes` | the wait before anyone is told |

mod apply;
mod large;
mod last_writes;
mod locks;
mod proposal;
mod release;
mod rows;

use conclave_tree::{Generation, Needs, Supplies, TreeId};

use self::large::LargeCommits;
pub(crate) use self::last_writes::LastWrites;
pub(crate) use self::proposal::{Goal, Proposal};
pub use self::release::{Commit, Confirmation, Validated};
use crate::database::Shared;
use crate::priorities::Blocker;
use crate::reads::Verdict;
use crate::snapshot::Timestamp;
use crate::{Database, KeyBuffer};

/// A commit with so many bytes of writes is always measured, and may be slowed.
pub(crate) const LARGE_COMMIT_BYTES: usize = 16 << 10;

/// The one way in which transactions change trees. Any number of threads may use it at once.
#[derive(Clone, Copy)]
pub struct Committer<'a>(pub(crate) &'a Database);

/// What the committer remembers from one proposal to the next.
#[derive(Default)]
pub(crate) struct Committing {
    large: LargeCommits,
    pub last_writes: LastWrites,
}

/// Why a proposal could not be validated and applied just now. None of these has changed anything.
pub(crate) enum Obstacle {
    Changed(TreeId),
    MissingLeaves,
    Split(Vec<(usize, KeyBuffer)>),
    Flushed(Vec<(usize, Generation)>),
    /// A snapshot needs the old values of these rows, which are in the runs and were not read.
    Unread(Vec<(TreeId, KeyBuffer)>),
    /// A snapshot was cut before its before-images were handed in, so a bulk transaction may have
    /// missed them.
    Late,
    /// Its before-images must wait for a spill of earlier ones.
    Spill,
    /// It is large, and its before-images had better wait for one.
    Crowded,
    /// An older transaction has priority on one of its leaves.
    Priority(Blocker),
    /// Another transaction may hold a lock that it needs.
    Locked,
    /// Another may have held one since a value was drawn under it.
    Overtaken,
    Supplies(Needs),
    /// The instance that forwarded it has been evicted, or has given it up. Or the cluster has been demoted.
    Orphaned,
}

impl Obstacle {
    pub fn lasts_long(&self) -> bool {
        matches!(self, Self::Priority(_) | Self::Spill | Self::Crowded)
    }
}

impl<'a> Committer<'a> {
    fn shared(self) -> &'a Shared {
        &self.0.0
    }

    /// Validates and applies each proposal by itself, in order, and leaves its outcome in it.
    pub(crate) fn commit(self, proposals: &mut [Proposal]) {
        for proposal in proposals {
            assert!(proposal.assumptions.is_empty(), "invariant 1: only reads are validated");
            let began = proposal.is_large().then(|| self.shared().runtime.now());
            let mut supplies = std::mem::take(&mut proposal.supplies);
            proposal.outcome = Some(self.validate_and_apply(proposal, &mut supplies));
            proposal.supplies = supplies;
            began.inspect(|&began| self.rest_after_large_commit(began));
        }
    }

    /// Everything that is done under latches.
    fn validate_and_apply(
        self,
        proposal: &mut Proposal,
        supplies: &mut Supplies,
    ) -> Result<Validated, Obstacle> {
        let (shared, reads) = (self.shared(), &proposal.reads);
        let mut latched = proposal.latch(&shared.forest);
        let latched = latched.as_mut().ok_or(Obstacle::MissingLeaves)?;
        match reads.check(self.0, latched) {
            Verdict::Stand => {}
            Verdict::Changed(tree) => return Err(Obstacle::Changed(tree)),
            Verdict::Split(cuts) => return Err(Obstacle::Split(cuts)),
            Verdict::Flushed(flushed) => return Err(Obstacle::Flushed(flushed)),
        }
        let timestamp = Timestamp(shared.pages.clock().tick());
        // At once, while the clock is in this processor's cache.
        let header =
            (proposal.goal == Goal::Apply).then(|| shared.pages.commit_header(timestamp.0));
        if timestamp.0.is_multiple_of(shared.settings.growth_sampling) {
            shared.meters.lookups.add(reads);
            shared.meters.footprints.add(proposal, shared.settings.growth_sampling);
            if header.is_some() {
                shared.meters.leaf_writes.add(proposal, latched, shared.settings.growth_sampling);
            }
        }
        if header.is_some() {
            self.respect_priorities(proposal, latched)?;
        }
        self.check_locks(proposal)?;
        let logged_at = match header {
            None => proposal.reads.logged_at(latched, &shared.committing.last_writes),
            // This record follows all that the transaction saw, in the same log.
            Some(header) => self.apply(proposal, latched, header, supplies)?,
        };
        Ok(Validated { logged_at, timestamp, steady_time: header.map_or(0, |it| it.unix_micros) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{create_tree, start};
    use crate::{Intent, Settings};

    #[test]
    fn each_proposal_is_validated_against_those_before_it() {
        conclave_simulator::simulate(0..4, |world| async move {
            let cluster = start(&world, 1, Settings::small(), |_, it| async { it }).await;
            let database = cluster.next_life(1).await.layers;
            let (tree, mut proposals) = (create_tree(&database).await, Vec::new());
            for (key, value) in [(b"a", b"1"), (b"a", b"2"), (b"b", b"3")] {
                let mut transaction = database.begin();
                assert_eq!(transaction.get(tree, key, Intent::Write).await, Ok(None));
                transaction.put(tree, key, value).unwrap();
                let mut proposal = std::mem::take(&mut transaction.attempt.proposal);
                proposal.goal = Goal::Apply;
                proposals.push(proposal);
            }
            let mut conflicts = 0;
            while !proposals.is_empty() {
                database.committer().commit(&mut proposals);
                for mut proposal in std::mem::take(&mut proposals) {
                    match proposal.take_outcome() {
                        Ok(_) => {}
                        Err(Obstacle::Changed(_)) => conflicts += 1,
                        Err(Obstacle::Supplies(needs)) => {
                            database.forest().provide(needs, &mut proposal.supplies).await.unwrap();
                            proposals.push(proposal);
                        }
                        Err(_) => panic!("nothing else is in the way"),
                    }
                }
            }
            assert_eq!(conflicts, 1, "only one of the two may insert the key");
            let mut reader = database.begin();
            assert!(reader.get(tree, b"a", Intent::Read).await.unwrap().is_some());
            assert_eq!(reader.get(tree, b"b", Intent::Read).await, Ok(Some(&b"3"[..])));
        });
    }
}
