//! Which blocks of registers a disk has missed while it was away.
//!
//! Members remember their writes only while they live, and a resync sets aside what it cannot show to be current.
//! In three failure groups, rot in one and the mere absence of another would then leave a single sound copy,
//! which is believed by nobody. So a write of a register that skips a disk is listed here before it ends.

use std::collections::BTreeMap;

use conclave_cluster::View;
use conclave_types::{DiskId, Epoch};
use serde::{Deserialize, Serialize};

use crate::mirror::Blocks;

/// One stretch of time in which a disk is not online.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Absence {
    pub disk: DiskId,
    /// See [`conclave_cluster::Behind::since`].
    pub since: Epoch,
}

impl Absence {
    /// `None` if the disk is online, or has been removed.
    pub fn of(disk: DiskId, view: &View) -> Option<Self> {
        Some(Self { disk, since: view.disks.get(&disk)?.behind?.since })
    }

    pub fn is_over(self, view: &View) -> bool {
        view.epoch >= self.since && Self::of(self.disk, view) != Some(self)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Absences(BTreeMap<Absence, Blocks>);

impl Absences {
    pub fn missed(&self, absence: Absence) -> Blocks {
        self.0.get(&absence).cloned().unwrap_or_default()
    }

    pub fn lists(&self, absence: Absence, blocks: &Blocks) -> bool {
        self.0.get(&absence).is_some_and(|listed| listed.covers(blocks))
    }

    pub fn over(&self, view: &View) -> Vec<Absence> {
        self.0.keys().copied().filter(|absence| absence.is_over(view)).collect()
    }

    /// About how much of a checkpoint they take.
    pub fn size(&self) -> usize {
        self.0.values().map(Blocks::size).sum()
    }

    pub fn add(&mut self, absence: Absence, blocks: &Blocks) {
        self.0.entry(absence).or_default().merge(blocks);
    }

    pub fn forget(&mut self, absence: Absence) {
        self.0.remove(&absence);
    }
}
