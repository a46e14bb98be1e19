//! What `status` says of the logs on each vote disk.

use conclave_cluster::{DiskEvent, Event, Observation, VoteSlot};
use conclave_types::{DiskId, Epoch, Level};
use serde::{Deserialize, Serialize};

use crate::admin::Report;

/// Only a vote disk whose logs are whole or kept counts towards what the cluster can lose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Logs {
    Whole,
    /// It has come back with all that it had, so no commit has lost a copy. The control node is of an earlier release,
    /// and cannot tell whether it has been given the rest.
    Kept,
    /// It takes new commits, and is being given the earlier ones.
    Refilling,
    /// It is online, but slow, and takes none.
    Suspended,
    /// The disk is offline, or has yet to catch up on the metadata.
    Away,
    /// Below level 7 only the control node can tell. It did not answer, or is of an earlier release.
    Unknown,
}

/// Whose word there is for the logs.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Word {
    /// The view is up to date.
    Proof,
    /// A control node of an earlier release counts a vote slot at once, so its silence proves nothing.
    EarlierRelease,
    Nobody,
}

/// Adds to the view what the control node has found and no record has stored.
pub(crate) fn learn_from(seen: &mut Observation, control: Option<&Report>) -> Word {
    let Some(view) = &mut seen.view else { return Word::Nobody };
    let Some(Report { storage: Some(storage), epoch: Some(epoch), member: Some(member), .. }) =
        control
    else {
        return if view.level >= Level::V0_7 { Word::Proof } else { Word::Nobody };
    };
    let newest_level = seen.nodes.get(&member.node).and_then(|it| it.newest_level);
    let can_prove = newest_level.unwrap_or(view.level) >= Level::V0_7;
    let is_resyncing = |disk| storage.disks.iter().any(|it| it.disk == disk && it.resync.is_some());
    let was_emptied = |slot: &VoteSlot| {
        seen.history.iter().any(|it| {
            it.events.contains(&Event::Disk(slot.disk, DiskEvent::RolledBack))
                || (it.epoch == slot.moved && it.events.contains(&Event::VoteDisksChanged))
        })
    };
    let lacks_logs = |it: &VoteSlot| is_resyncing(it.disk) || (!can_prove && was_emptied(it));
    let lacking = view.vote_slots().into_iter().filter(|it| it.online && lacks_logs(it));
    let whole_in = lacking.map(|it| Epoch(it.changed.0.saturating_sub(1))).fold(*epoch, Epoch::min);
    view.logs_whole_in = view.logs_whole_in.max(whole_in);
    if can_prove { Word::Proof } else { Word::EarlierRelease }
}

impl Logs {
    /// `None` for a disk without a vote.
    pub(crate) fn on(disk: DiskId, seen: &Observation, word: Word) -> Option<Self> {
        let view = seen.view.as_ref()?;
        let recorded = view.disks.get(&disk).filter(|it| it.vote)?;
        if !seen.disks[&disk].as_ref().is_ok_and(|it| it.boot == recorded.boot) {
            return Some(Self::Away);
        }
        Some(match word {
            Word::EarlierRelease if view.has_whole_logs(disk) => Self::Kept,
            _ if view.has_whole_logs(disk) => Self::Whole,
            Word::Proof if view.has_online_vote_slot(disk) => Self::Refilling,
            _ if view.has_online_vote_slot(disk) => Self::Unknown,
            _ if view.is_online(disk) => Self::Suspended,
            _ => Self::Away,
        })
    }

    pub(crate) fn counts(self) -> bool {
        matches!(self, Self::Whole | Self::Kept)
    }
}
