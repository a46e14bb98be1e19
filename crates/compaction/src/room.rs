//! How much space the disk group has left, which decides how large a compaction may be, and whether
//! deleted rows are worth purging at any cost.

use crate::Compactor;

/// Each run has two copies, and others may be compacting too.
const FREE_BYTES_PER_INPUT_BYTE: u64 = 2 * 4;

/// As it was a moment ago.
#[derive(Clone, Copy)]
pub(crate) struct Room {
    /// The most that one compaction should take in.
    pub compaction_bytes: u64,
    /// Whether little more than the headroom is free, so that the database can hardly grow.
    pub is_full: bool,
}

impl Default for Room {
    fn default() -> Self {
        Self { compaction_bytes: u64::MAX, is_full: false }
    }
}

impl Compactor {
    pub(crate) async fn keep_measuring_room(self) {
        let group = self.database().forest().pages().group();
        loop {
            self.runtime().sleep(self.settings.retry_pause).await;
            if !self.database().known_manifests().is_empty()
                && let Ok(status) = group.status().await
            {
                let (free, headroom) = (status.free_bytes(), status.headroom_bytes());
                let is_full = free < headroom + headroom / 4;
                self.room.set(Room { compaction_bytes: free / FREE_BYTES_PER_INPUT_BYTE, is_full });
            }
        }
    }
}
