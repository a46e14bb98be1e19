//! Before a transaction runs: fetching the leaves that it is expected to touch.

use conclave_profile::{Wait, Waiting};
use conclave_tree::Want;
use smallvec::SmallVec;

use super::Transaction;
use crate::access_set::Landmarks;
use crate::{AccessSet, Result};

impl Transaction {
    /// Fetches the access set's leaves in one wave, and keeps them until `confirm` or `commit`.
    pub async fn prefetch(&mut self, access_set: &AccessSet) -> Result<()> {
        if self.is_on_snapshot() || std::mem::replace(&mut self.attempt.prefetched, true) {
            return Ok(());
        }
        let mut wants: SmallVec<[Want; 8]> = access_set.wants().collect();
        let forest = &self.database.0.forest;
        let mut acquired = Ok(());
        // One that has lost its leaves before must keep them, which only a claim does.
        if self.conflicts > 1 || !forest.warm(&mut wants) {
            let waiting = self.stopwatch.wait(Wait::PageTransfer);
            acquired = Box::pin(forest.acquire(&mut self.claim, &mut wants)).await;
            self.blame_delay(waiting);
        }
        match acquired {
            // The access set came from an old catalog, which the transaction is about to find out.
            Err(conclave_tree::Error::Destroyed(_)) => Ok(()),
            // A reader will do without, on a snapshot.
            Err(conclave_tree::Error::Pages(conclave_pages::Error::TooLarge)) => Ok(()),
            outcome => {
                self.attempt.landmarks = Landmarks::of(&wants);
                Ok(outcome?)
            }
        }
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
