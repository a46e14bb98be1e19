//! How much space the disk group has left, which decides how large a compaction may be, and whether
//! deleted rows are worth purging at any cost.

use conclave_runs::RunId;
use conclave_storage::Status;
use futures::future::try_join;

use crate::Compactor;
use crate::policy::FreeSpace;

/// Each run has two copies, and others may be compacting too.
const FREE_BYTES_PER_INPUT_BYTE: u64 = 2 * 4;

/// Compactions need as much again as the runs that they replace, and the database must still grow.
const FREE_BYTES_PER_WASTED_BYTE: u64 = 2 * 2;

/// What is free today may not be tomorrow, when a disk leaves or a log is made, and padding is not given
/// back on demand. So its two copies never take more than a sixteenth of the group.
const CAPACITY_PER_WASTED_BYTE: u64 = 2 * 16;

/// Runs that are being written, or wait to be deleted, are seldom so many for each that is listed.
const FILES_PER_LISTED_RUN: u64 = 4;

impl FreeSpace {
    fn of(status: &Status) -> Self {
        let (free, headroom) = (status.free_bytes(), status.headroom_bytes());
        let affordable = free.saturating_sub(headroom) / FREE_BYTES_PER_WASTED_BYTE;
        Self {
            compaction_bytes: free / FREE_BYTES_PER_INPUT_BYTE,
            waste_bytes: affordable.min(status.capacity_bytes() / CAPACITY_PER_WASTED_BYTE),
            tombstone_bytes: free.saturating_sub(headroom / 2),
            is_full: free < headroom + headroom / 4,
            is_tight: status.is_tight,
        }
    }
}

impl Compactor {
    /// However small, a run takes whole extents, and keeps them for a while after it has been replaced.
    /// Flushes and retrievals that nobody needs must not fill the disks with that waste, so the trees
    /// stay as they are while it is large, or the disks are tight anyway.
    pub(crate) async fn is_crowded_by_waste(&self) -> bool {
        if !self.may_be_crowded() && !self.space.get().is_tight {
            return false;
        }
        let group = self.database().forest().pages().group();
        let Ok((status, files)) = try_join(group.status(), group.list()).await else {
            return false;
        };
        let extent = group.extent_size();
        let runs = files.iter().filter(|file| RunId::of_file(&file.name).is_some());
        let (count, bytes) = runs.fold((0, 0), |(count, sum), file| (count + 1, sum + file.size));
        // The rows of a load, or of a large compaction, are not listed yet and are no padding.
        let waste = bytes.saturating_sub(self.statistics().run_bytes).min(count * extent);
        status.is_tight || waste + extent > FreeSpace::of(&status).waste_bytes
    }

    /// Far from the limit, the last measurement will do.
    pub(crate) fn may_be_crowded(&self) -> bool {
        let files = (self.statistics().runs + 1) * FILES_PER_LISTED_RUN;
        files * self.extent_size() > self.space.get().waste_bytes
    }

    /// Whether the listed runs alone have half the padding that is allowed. A bulk transaction's cannot be put off,
    /// so they are merged early then.
    pub(crate) fn is_padded(&self) -> bool {
        let listed = self.statistics();
        let padding = (listed.runs * self.extent_size()).saturating_sub(listed.run_bytes);
        padding > self.space.get().waste_bytes / 2
    }

    pub(crate) fn extent_size(&self) -> u64 {
        self.database().forest().pages().group().extent_size()
    }

    pub(crate) async fn keep_measuring_space(self) {
        self.measure_space().await;
        loop {
            self.runtime().sleep(self.settings.retry_pause).await;
            if self.space.get().is_tight || !self.database().known_manifests().is_empty() {
                self.measure_space().await;
            }
        }
    }

    pub(crate) async fn measure_space(&self) {
        if let Ok(status) = self.database().forest().pages().group().status().await {
            self.space.set(FreeSpace::of(&status));
        }
    }
}
