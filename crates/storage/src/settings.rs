//! Sizes, rates and timeouts. No promise depends on any of them.

use std::time::Duration;

const MIB: u64 = 1 << 20;

/// The knobs of the storage manager.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The unit of allocation: a power of two, and at least one block. Fixed at format time.
    pub extent_size: u64,
    /// How much log may follow a checkpoint that is smaller than that. A takeover reads this much.
    pub checkpoint_after_bytes: u64,
    /// How often a member that writes raises the stamp. A disk that restarts is compared with its
    /// mirrors wherever it was written in about this long.
    pub stamp_interval: Duration,
    /// How fast each returning disk is compared with its mirrors, and the data of each lost one is copied from them.
    /// A terabyte takes 100 minutes.
    pub resync_bytes_per_second: u64,
    /// How fast other data moves between disks, unless the operator says otherwise.
    pub rebalance_bytes_per_second: u64,
    /// How long a vote disk is away before its vote moves by itself, if it ever does.
    pub vote_patience: Option<Duration>,
    /// The same for any disk's copies of data.
    pub copy_patience: Option<Duration>,
    /// How many extents a resync or a check works on at once.
    pub batch_extents: usize,
    /// The longest that a write gives way to the resync of blocks that are written all the time.
    pub resync_hold: Duration,
    /// A disk that shows no sign of life for this long while requests wait is reported as failed.
    /// The cluster service normally acts first.
    pub disk_silence_limit: Duration,
    /// The least that a read waits before another copy is tried as well.
    pub least_read_patience: Duration,
    /// The pause before trying again what the disks would not allow.
    pub retry_pause: Duration,
    /// The most plain-file writes that one member has under way.
    pub plain_writes_max: usize,
    pub disk: conclave_disk::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            extent_size: 4 * MIB,
            checkpoint_after_bytes: MIB,
            stamp_interval: Duration::from_secs(2),
            resync_bytes_per_second: 160 * MIB,
            rebalance_bytes_per_second: 64 * MIB,
            vote_patience: Some(Duration::from_secs(10)),
            copy_patience: Some(Duration::from_mins(10)),
            batch_extents: 4,
            resync_hold: Duration::from_millis(100),
            disk_silence_limit: Duration::from_secs(8),
            least_read_patience: Duration::from_millis(3),
            retry_pause: Duration::from_secs(1),
            plain_writes_max: 32,
            disk: conclave_disk::Settings::default(),
        }
    }
}
