//! Merging spills in tiers, so that their number grows with the logarithm of the changes.
//!
//! A merge keeps the first before-image of each key after each era at which a snapshot may cut. It takes the place of its
//! inputs only once it is whole, so one that fails changes nothing. Nobody waits for it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use conclave_runtime::Bug;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::room::SPILL_RETRY_PAUSE;
use super::{Keeping, State};
use crate::Database;
use crate::snapshot::Timestamp;
use crate::snapshot::spill::{Cuts, Spill};

impl Keeping {
    /// Each tier has a merge of its own, so that small spills do not pile up behind a large one.
    pub async fn keep_merging(&self, database: &Database) {
        let (mut merges, mut busy, mut doubled) = (FuturesUnordered::new(), Vec::new(), 0);
        while !self.membership.is_evicted() {
            let due = {
                let state = self.state.lock();
                let taken = state.before_images.spilled_bytes() + doubled;
                let room = self.room.spill_bytes.saturating_sub(taken);
                state.before_images.due_for_merge(&busy, room).map(|it| (it, self.cuts(&state)))
            };
            if let Some((inputs, cuts)) = due {
                let (tier, bytes) = (inputs[0].tier, inputs.iter().map(|it| it.charged_bytes()));
                let bytes: u64 = bytes.sum();
                busy.push(tier);
                doubled += bytes;
                merges.push(async move {
                    self.merge(database, inputs, cuts).await;
                    (tier, bytes)
                });
                continue;
            }
            tokio::select! {
                biased;
                Some((tier, bytes)) = merges.next() => {
                    busy.retain(|&it| it != tier);
                    doubled -= bytes;
                }
                () = self.room.merge_may_be_due.notified() => {}
            }
        }
    }

    /// One that is prepared later cuts beyond this member's present era. So does one that is adopted later, or
    /// else the stand-in for those is still open.
    fn cuts(&self, state: &State) -> Cuts {
        let uncut = state.open.values().filter(|it| it.cut.is_none()).map(|it| it.first_era);
        let next = Timestamp(self.pages.clock().now()).era().next();
        let mut known = Vec::from_iter(state.open.values().filter_map(|it| Some(it.cut?.era)));
        known.sort_unstable();
        if self.runtime.planted(Bug("SpillMergeServesOnlyOldestCut")) {
            known.truncate(1);
        }
        Cuts { known, any_from: uncut.fold(next, Ord::min) }
    }

    async fn merge(&self, database: &Database, inputs: Vec<Arc<Spill>>, cuts: Cuts) {
        let last_era = inputs.iter().map(|spill| spill.last_era).max().unwrap_or_default();
        let is_wanted = || Timestamp(self.keep_from.load(Ordering::SeqCst)).era() <= last_era;
        let (number, block_bytes) = (self.room.next_spill_number(), self.room.block_bytes());
        match Spill::merge(database, (number, &inputs), &cuts, block_bytes, is_wanted).await {
            Ok(None) => self.runtime.probe("snapshot: a merge of spills was no longer needed"),
            Ok(Some(merged)) => {
                self.runtime.probe("snapshot: spills were merged");
                let state = &mut *self.state.lock();
                state.before_images.replace_spills(&inputs, merged);
                self.make_room(state);
            }
            Err(error) => {
                tracing::warn!(%error, "spills of before-images cannot be merged, so a long read is slow");
                self.runtime.sleep(SPILL_RETRY_PAUSE).await;
            }
        }
    }
}
