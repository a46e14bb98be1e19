//! A read that stands for more than the transaction needs, so that not every change of it is a conflict.
//!
//! The schema version is one row for all tables. When it has changed, the layer above is asked whether that matters.
//! If not, the transaction reads it again, and goes on as if it had found the new value in the first place. Since it may
//! later come to use what has changed, the layer above is then asked again before every validation and every answer.

use conclave_runtime::Bug;
use conclave_tree::TreeId;
use futures::future::BoxFuture;

use crate::{Error, Intent, Result, Transaction};

/// What a transaction has concluded from one row of the root tree.
pub trait Premise: Send + Sync {
    fn key(&self) -> &'static [u8];

    /// Finds out what has changed until the row had this `value`, at least. Returns false if it cannot.
    fn catch_up<'a>(&'a mut self, value: &'a [u8]) -> BoxFuture<'a, bool>;

    /// Whether none of that matters to the transaction as it is now, having read or written these `trees`.
    fn stands(&self, trees: &mut dyn Iterator<Item = TreeId>) -> bool;
}

impl Transaction {
    /// How often a premise is renewed for one validation. After that, a conflict brings the usual measures.
    pub const RENEWALS_MAX: u32 = 8;

    /// It lasts until the attempt ends. Its row must have been read.
    pub fn rest_on(&mut self, premise: Box<dyn Premise>) {
        self.attempt.premise = Some(premise);
    }

    /// Returns whether the premise's row had changed in a way that does not matter, and has been read again.
    pub async fn renew_premise(&mut self) -> Result<bool> {
        let key = self.attempt.premise.as_ref().map(|premise| premise.key());
        let Some(key) = key.filter(|key| !self.has_written(TreeId::ROOT, key)) else {
            return Ok(false);
        };
        let mark = self.attempt.proposal.reads.mark();
        let value = self.get(TreeId::ROOT, key, Intent::Read).await?.unwrap_or_default().to_vec();
        let Some(earlier) = self.attempt.proposal.reads.contradicted_by_last() else {
            // A later renewal would replace only the first of two reads.
            self.attempt.proposal.reads.truncate(mark);
            return Ok(false);
        };
        // Nobody else must wait with it.
        self.attempt.proposal.withdraw();
        self.claim.release();
        if !self.attempt.premise.as_mut().expect("it has a key").catch_up(&value).await
            || !self.premise_stands()
        {
            return Ok(false);
        }
        self.attempt.proposal.reads.replace_by_last(earlier);
        // If another member has just refuted it as a batch, this row is reason enough.
        self.has_assumed_wrongly &= self.attempt.proposal.assumptions.is_empty();
        self.database.0.runtime.probe("transaction: a premise was renewed");
        Ok(true)
    }

    /// What it has found under a key that it has looked up, and so rests on.
    pub fn value_read(&self, tree: TreeId, key: &[u8]) -> Option<Option<&[u8]>> {
        self.attempt.proposal.reads.lookup().value(tree, key)
    }

    fn premise_stands(&self) -> bool {
        let Some(premise) = &self.attempt.premise else { return true };
        let proposal = &self.attempt.proposal;
        let read =
            proposal.reads.wants().map(|it| it.tree).chain(self.forgotten_trees().iter().copied());
        let assumed = proposal.assumptions.iter().map(|it| it.tree);
        premise.stands(&mut read.chain(assumed).chain(proposal.writes.iter().map(|it| it.tree)))
    }

    /// Must precede every validation and every answer. See [`Self::require_unlocked_keys`].
    pub(crate) fn require_premise(&mut self, commits: bool) -> Result<()> {
        let stands =
            self.premise_stands() || self.database.0.runtime.planted(Bug("PremiseIsJudgedOnce"));
        if stands { self.require_unlocked_keys(commits) } else { Err(Error::Conflict) }
    }
}
