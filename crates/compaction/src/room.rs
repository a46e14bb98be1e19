//! How much space the disk group has left, which decides how large a compaction may be, and whether
//! deleted rows are worth purging at any cost.

use conclave_runs::RunId;
use futures::future::try_join;

use crate::Compactor;

/// Each run has two copies, and others may be compacting too.
const FREE_BYTES_PER_INPUT_BYTE: u64 = 2 * 4;

/// Compactions need as much again as the runs that they replace, and the database must still grow.
const FREE_BYTES_PER_WASTED_BYTE: u64 = 2 * 2;

/// As it was a moment ago.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The most that one compaction should take in.
    pub compaction_bytes: u64,
    /// What is free beyond the headroom.
    pub spare_bytes: u64,
    /// Whether little more than the headroom is free, so that the database can hardly grow.
    pub is_full: bool,
}

impl Default for Room {
    fn default() -> Self {
        Self { compaction_bytes: u64::MAX, spare_bytes: u64::MAX, is_full: false }
    }
}

impl Compactor {
    /// However small, a run takes whole extents, and keeps them for a while after it has been replaced.
    /// Flushes that nobody needs must not fill the disks with that waste, so the trees stay B-trees
    /// while it is large beside the free space.
    pub(crate) async fn is_crowded_by_waste(&self) -> bool {
        let group = self.database().forest().pages().group();
        let (listed, extent) = (self.statistics(), group.extent_size());
        // Far from the limit, the last measurement will do.
        if (listed.runs + 1) * extent * 4 * FREE_BYTES_PER_WASTED_BYTE
            <= self.room.get().spare_bytes
        {
            return false;
        }
        let Ok((status, files)) = try_join(group.status(), group.list()).await else {
            return false;
        };
        let runs = files.iter().filter(|file| RunId::of_file(&file.name).is_some());
        let waste = runs.map(|file| file.size).sum::<u64>().saturating_sub(listed.run_bytes);
        let spare = status.free_bytes().saturating_sub(status.headroom_bytes());
        (waste + extent) * FREE_BYTES_PER_WASTED_BYTE > spare
    }

    pub(crate) async fn keep_measuring_room(self) {
        let group = self.database().forest().pages().group();
        loop {
            self.runtime().sleep(self.settings.retry_pause).await;
            if !self.database().known_manifests().is_empty()
                && let Ok(status) = group.status().await
            {
                let (free, headroom) = (status.free_bytes(), status.headroom_bytes());
                let is_full = free < headroom + headroom / 4;
                self.room.set(Room {
                    compaction_bytes: free / FREE_BYTES_PER_INPUT_BYTE,
                    spare_bytes: free.saturating_sub(headroom),
                    is_full,
                });
            }
        }
    }
}
