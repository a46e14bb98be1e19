//! Giving a vote slot that was suspended the marks and the metadata that have passed it (invariant 16).
//!
//! Nothing is copied. Their only writers write them all again, so there is no race, and a new control node simply begins anew.

use std::sync::Arc;

use conclave_cluster::{Change, View};

use super::Control;
use crate::Error;

impl Control {
    pub(super) async fn renew_stale_vote_slots(self: Arc<Self>) -> Result<(), Error> {
        let node = &self.node;
        let is_due =
            |view: &View| view.stale_vote_slots.iter().any(|&disk| view.has_online_vote_slot(disk));
        loop {
            let view = node.disks.view_when(is_due).await?;
            if self.list().iter().any(|map| map.holds_marks()) {
                let renew_marks = node.renew_marks.wait_for(Option::clone).await;
                renew_marks().await?;
            }
            self.checkpoint(&mut *self.log.lock().await).await?;
            let renewed = node.membership.propose(Change::VoteSlotsRenewed(view.epoch)).await;
            let epoch = renewed.map_err(|_| Error::Evicted)?.epoch;
            node.runtime.probe("storage: a stale vote slot was renewed");
            node.disks.view_when(|view| view.epoch >= epoch).await?;
        }
    }
}
