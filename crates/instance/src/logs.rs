//! What `status` says of the logs on each vote disk.

use conclave_cluster::{Observation, View};
use conclave_types::{DiskId, Epoch, Level};
use serde::{Deserialize, Serialize};

use crate::admin::Report;

/// Only a vote disk whose logs are whole counts towards what the cluster can lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Logs {
    Whole,
    /// It takes new commits, and is being given the earlier ones.
    Refilling,
    /// It is online, but slow, and takes none.
    Suspended,
    /// The disk is offline, or has yet to catch up on the metadata.
    Away,
    /// Below level 7 only the control node can tell, and it did not answer.
    Unknown,
}

/// Adds to `view` what the control node has found and no record has stored. Returns whether it is then up to date.
pub(crate) fn learn_from(view: &mut View, control: Option<&Report>) -> bool {
    let Some(Report { storage: Some(storage), epoch: Some(epoch), .. }) = control else {
        return view.level >= Level::V0_7;
    };
    let is_resyncing = |disk| storage.disks.iter().any(|it| it.disk == disk && it.resync.is_some());
    let lacking = view.vote_slots().into_iter().filter(|it| it.online && is_resyncing(it.disk));
    let whole_in = lacking.map(|it| Epoch(it.changed.0.saturating_sub(1))).fold(*epoch, Epoch::min);
    view.logs_whole_in = view.logs_whole_in.max(whole_in);
    true
}

impl Logs {
    /// `None` for a disk without a vote.
    pub(crate) fn on(disk: DiskId, seen: &Observation, is_up_to_date: bool) -> Option<Self> {
        let view = seen.view.as_ref()?;
        let recorded = view.disks.get(&disk).filter(|it| it.vote)?;
        Some(match seen.disks[&disk].as_ref().is_ok_and(|it| it.boot == recorded.boot) {
            false => Self::Away,
            true if view.has_whole_logs(disk) => Self::Whole,
            true if view.has_online_vote_slot(disk) && is_up_to_date => Self::Refilling,
            true if view.has_online_vote_slot(disk) => Self::Unknown,
            true if view.is_online(disk) => Self::Suspended,
            true => Self::Away,
        })
    }
}
