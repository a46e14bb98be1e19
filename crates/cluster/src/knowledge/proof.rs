//! Whether a disk that has failed has shown its speed since.
//!
//! One that went for being slow still answers heartbeats. If it came back so, every write of a mark or of the metadata would wait for it again.

use std::time::Duration;

use conclave_types::DiskId;

use super::{DiskWatch, FarEnd, Knowledge};
use crate::Disk;
use crate::record::Record;

/// A burst of echoes must be back within this, and so must one of writes. That takes a little over 1 MB a second.
pub(crate) const BURST_TIME_MAX: Duration = Duration::from_millis(400);
const PROOF_LASTS: Duration = Duration::from_secs(3);

/// The network may be slow for all, and a mirror that is away is a risk too. So after this long it is tried anyway,
/// and twice as late each time that it has failed again.
const WAIVED_AFTER: Duration = Duration::from_secs(60);
const WAIVER_DOUBLINGS: u8 = 4;

impl Knowledge {
    fn owes_a_proof(&self, disk: &Disk, watch: &DiskWatch) -> bool {
        !disk.in_group()
            && disk.failures > 0
            && watch.shown.is_some_and(|shown| shown.boot == disk.boot)
            && self.now - watch.changed_at
                < WAIVED_AFTER * (1 << WAIVER_DOUBLINGS.min(disk.failures - 1))
    }

    pub(super) fn speeds_to_try(&self, record: &Record) -> Vec<FarEnd> {
        let disks = record.view.disks.iter();
        let owing = disks.filter(|(id, disk)| self.owes_a_proof(disk, &self.disks[id]));
        owing.map(|(&id, _)| FarEnd::FailedDisk(id)).collect()
    }

    pub fn burst_answered(&mut self, disk: DiskId, took: Duration) {
        let now = self.now;
        self.disk(disk).proved_at = (took <= BURST_TIME_MAX).then_some(now);
    }

    pub(super) fn is_unproven(&self, disk: &Disk, watch: &DiskWatch) -> bool {
        self.owes_a_proof(disk, watch)
            && watch.proved_at.is_none_or(|at| self.now - at > PROOF_LASTS)
    }
}
