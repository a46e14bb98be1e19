//! When a decided epoch has taken effect. Nothing here does I/O.
//!
//! An epoch is first *fenced*: every disk in its group, and a majority of the vote disks, enforce
//! it. Then it is *settled*: a majority of the vote disks have recorded that it was fenced. Only a
//! settled epoch becomes a view. Both steps can be repeated, by anyone, at any time.
//!
//! Settling tells the other members in one read what the fence took a round to every disk to
//! establish. It also lets a cold start tell a disk that was rolled back by one epoch from one that
//! a crash merely kept from being fenced.

use conclave_disk::{BootId, Stamp};
use conclave_types::{DiskId, Epoch};

use crate::record::Record;
use crate::view::majority;

/// The stamp that a disk holds by virtue of being fenced in `epoch`.
pub(crate) fn stamp_of(epoch: Epoch) -> Stamp {
    Stamp { epoch, count: 0 }
}

/// One disk's part in a fence. It is meant for the named boot alone: a disk that has restarted must
/// keep the evidence of how old its contents are until an epoch has judged it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Target {
    pub disk: DiskId,
    pub boot: BootId,
    /// Whether the disk may start to serve data.
    pub open: bool,
}

impl Record {
    pub(crate) fn fence_targets(&self) -> impl Iterator<Item = Target> {
        let disks = self.view.disks.iter();
        disks
            .filter(|&(&id, disk)| disk.in_group() || disk.vote || self.is_former_witness(id))
            .map(|(&id, disk)| Target { disk: id, boot: disk.boot, open: disk.in_group() })
    }

    /// Whether `disk` has lost its vote or a mirror set, and may not have heard so.
    fn is_former_witness(&self, disk: DiskId) -> bool {
        let mirrors = self.former_mirror_sets.iter().flatten();
        self.former_vote_disks.iter().chain(mirrors).any(|&former| former == disk)
    }

    /// Whether the epoch is fenced, given which targets have acknowledged this very record.
    pub(crate) fn is_fenced(&self, acknowledged: impl Fn(DiskId) -> bool) -> bool {
        let former = &self.former_vote_disks;
        let former_acknowledged = former.iter().filter(|&&disk| acknowledged(disk)).count();
        self.view.group().all(|(disk, _)| acknowledged(disk))
            && self.holds_on_vote_majority(&acknowledged)
            && (former.is_empty() || former_acknowledged >= majority(former.len()))
            && self.former_mirror_sets.iter().all(|set| set.iter().any(|&disk| acknowledged(disk)))
    }

    /// Whether the epoch is settled, given the stamp that each disk has recorded.
    pub(crate) fn is_settled(&self, recorded: impl Fn(DiskId) -> Stamp) -> bool {
        self.epoch() > Epoch(0)
            && self.holds_on_vote_majority(|disk| recorded(disk).epoch == self.epoch())
    }

    pub(crate) fn holds_on_vote_majority(&self, holds: impl Fn(DiskId) -> bool) -> bool {
        self.view.vote_disks().filter(|&disk| holds(disk)).count() >= self.view.vote_majority()
    }
}
