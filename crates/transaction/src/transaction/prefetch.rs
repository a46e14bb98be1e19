//! Before a transaction runs: reading the runs, and fetching the leaves, that it is expected to touch.

use conclave_profile::{Wait, Waiting};
use futures::future::join_all;

use super::Transaction;
use crate::access_set::Touch;
use crate::findings::{Looker, TOUCHES_MAX};
use crate::{AccessSet, Manifest, Result, WaitLimits};

impl Transaction {
    /// Reads, in one wave, what the runs have for the rows that the transaction is expected to touch.
    pub async fn look_ahead(&mut self, access_set: &AccessSet) {
        self.findings.0.clear();
        if self.is_on_snapshot() {
            return;
        }
        let touches = access_set.touches().as_slice();
        let unsettled = self.findings.settle_all(&self.database, touches, Looker::Origin);
        if !unsettled.is_empty() {
            let _waiting = self.stopwatch.wait(Wait::DiskRead);
            let unsettled = unsettled.into_iter().map(|at| &touches[at]).collect();
            self.findings.fetch(&self.database, unsettled, &access_set.indexes).await;
        }
    }

    /// The same for many rows that will be read right here. It only brings their blocks into the cache.
    pub async fn warm_runs(&self, access_set: &AccessSet) {
        let database = &self.database;
        let needs_read = |touch: &&Touch| {
            let may_hold = |it: &Manifest| !it.levels.excludes(&touch.key);
            database.0.manifests.with_known(touch.tree, may_hold) == Some(true)
                && !touch.is_decided_here(database)
        };
        let touches = Vec::from_iter(access_set.touches().filter(needs_read));
        let _waiting = self.stopwatch.wait(Wait::DiskRead);
        for wave in touches.chunks(TOUCHES_MAX) {
            join_all(Vec::from_iter(wave.iter().map(|touch| touch.read_ahead(database)))).await;
        }
    }

    /// What [`Self::look_ahead`] found, for another member's [`Self::take_findings`].
    pub fn findings(&self) -> &[u8] {
        &self.findings.0
    }

    pub fn take_findings(&mut self, findings: &[u8]) {
        findings.clone_into(&mut self.findings.0);
    }

    /// Fetches the access set's leaves in one wave, and keeps them until `confirm` or `commit`.
    pub async fn prefetch(&mut self, access_set: &AccessSet) -> Result<()> {
        if self.is_on_snapshot() || std::mem::replace(&mut self.attempt.prefetched, true) {
            return Ok(());
        }
        // One that has lost its leaves before must keep them, which only a claim does.
        let needs_claim = self.conflicts > 1;
        if access_set.is_located() && !needs_claim {
            self.attempt.landmarks.note(access_set.wants());
            return Ok(());
        }
        let mut wants = Vec::from_iter(access_set.wants());
        let forest = &self.database.0.forest;
        let mut acquired = Ok(());
        if needs_claim || !forest.warm(&mut wants) {
            self.fetches.begin(&self.database, &wants)?;
            let waiting = self.stopwatch.wait(Wait::PageTransfer);
            acquired = Box::pin(forest.acquire(&mut self.claim, &mut wants)).await;
            self.fetches.end(self.claim.last_delay());
            self.blame_delay(waiting);
        }
        match acquired {
            // The access set came from an old catalog, which the transaction is about to find out.
            Err(conclave_tree::Error::Destroyed(_)) => Ok(()),
            // A reader will do without, on a snapshot.
            Err(conclave_tree::Error::Pages(conclave_pages::Error::TooLarge)) => Ok(()),
            outcome => {
                self.attempt.landmarks.note(wants.iter().copied());
                Ok(outcome?)
            }
        }
    }

    /// Has a wait for leaves that a failure holds up end early, as [`crate::Error::Unavailable`].
    #[inline]
    pub fn limit_waits(&mut self, limits: WaitLimits) {
        self.locking.longest_wait = limits.longest;
        self.claim.limit_waits(limits);
    }

    /// The limit for any one wait.
    pub fn longest_wait(&self) -> Option<std::time::Duration> {
        self.locking.longest_wait
    }

    /// Whether one has ended so since then.
    pub fn has_given_up_a_wait(&self) -> bool {
        self.claim.has_given_up()
    }

    /// Lets go of the leaves that were fetched, or are being, when the work is to run elsewhere.
    pub fn abandon_prefetch(&mut self) {
        self.attempt.prefetched = false;
        self.claim.release();
    }

    /// Attributes the wait after the fetch, when its cause is known.
    #[inline]
    pub(crate) fn blame_delay(&self, waiting: Waiting) {
        waiting.blame(self.claim.last_delay().into());
    }
}
