//! Which disks a reading of every copy may have left out.
//!
//! The view alone does not tell. A copy that a failing device will not give is passed over at once,
//! and the cluster hears of that only later.

use std::collections::BTreeMap;

use conclave_cluster::{Disk, DiskState};
use conclave_types::{DiskId, Epoch};
use parking_lot::Mutex;

use super::Disks;
use crate::Error;

/// How often this member has passed over a copy on each disk while that was online.
#[derive(Default)]
pub(super) struct Omissions(Mutex<BTreeMap<DiskId, u64>>);

impl Omissions {
    pub fn note(&self, disk: DiskId) {
        *self.0.lock().entry(disk).or_default() += 1;
    }
}

/// A moment from which [`crate::DiskGroup::disks_left_out_since`] looks back.
pub struct Outset {
    epoch: Epoch,
    omissions: BTreeMap<DiskId, u64>,
}

impl Disks {
    pub async fn outset(&self) -> Result<Outset, Error> {
        let epoch = self.catch_up().await?.epoch;
        Ok(Outset { epoch, omissions: self.omissions.0.lock().clone() })
    }

    pub async fn left_out_since(&self, outset: &Outset) -> Result<Vec<DiskId>, Error> {
        let (view, omissions) = (self.catch_up().await?, self.omissions.0.lock());
        // A disk can leave and return while one read waits for it.
        let is_left_out = |(id, disk): &(&DiskId, &Disk)| {
            disk.state != DiskState::Online
                || disk.since > outset.epoch
                || omissions.get(id) != outset.omissions.get(id)
        };
        Ok(view.disks.iter().filter(is_left_out).map(|(id, _)| *id).collect())
    }
}
