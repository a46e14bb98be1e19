//! The sizes and times of this layer.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Settings {
    /// For the reads and writes of all large transactions together.
    pub transaction_memory_bytes: usize,
    /// For the before-images that open snapshots need. From half of it on they are spilled to the disks,
    /// and beyond it commits wait for that.
    pub snapshot_memory_bytes: usize,
    /// The most that one instance spills. Finding them again takes under a hundredth of that in memory.
    pub snapshot_spill_bytes: u64,
    /// A snapshot of this age gets replicas of the other members' before-images, and so outlasts their deaths. A younger
    /// one is cheap to begin again, and puts nothing into their logs.
    pub replicas_after: Duration,
    /// How much a bulk load sorts at a time.
    pub sort_memory_bytes: usize,
    /// The most sorted runs that a bulk load merges at once. With more, it writes its rows again.
    pub merge_fan_in: usize,
    /// A read-only transaction that scans more leaves than this moves to a snapshot.
    pub long_read_leaves: usize,
    /// How long answers may be held back while a snapshot is being opened, at the first attempt.
    pub snapshot_patience: Duration,
    /// How long a request may be blocked by a failure, or go on meeting conflicts.
    pub blocked_limit: Duration,
    /// How long others wait for a transaction that has taken a priority.
    pub priority_limit: Duration,
    /// How long a commit waits for room for its before-images.
    pub commit_wait_limit: Duration,
    /// How often trees that nobody keeps are looked for.
    pub reclaim_interval: Duration,
    /// How long an edit of a manifest waits for every member to be ready for its runs.
    pub notice_patience: Duration,
    /// How long a member waits for another to look into the runs for it, before it does so itself.
    pub proxy_patience: Duration,
    /// One small commit in so many is measured for how it makes its trees grow.
    pub growth_sampling: u64,
    pub runs: conclave_runs::Settings,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            transaction_memory_bytes: 128 << 20,
            snapshot_memory_bytes: 128 << 20,
            snapshot_spill_bytes: 8 << 30,
            replicas_after: Duration::from_secs(1),
            sort_memory_bytes: 16 << 20,
            merge_fan_in: 128,
            long_read_leaves: 32,
            snapshot_patience: Duration::from_millis(50),
            blocked_limit: Duration::from_millis(8500),
            priority_limit: Duration::from_secs(1),
            commit_wait_limit: Duration::from_secs(3),
            reclaim_interval: Duration::from_secs(10),
            notice_patience: Duration::from_millis(500),
            proxy_patience: Duration::from_millis(30),
            growth_sampling: 31,
            runs: conclave_runs::Settings::default(),
        }
    }
}
