//! Sizes and timeouts. None of them matters for safety.

use std::time::Duration;

use conclave_redo::LogSpan;
use conclave_types::BLOCK_SIZE;

const MIB: u64 = 1 << 20;

/// A frame, its entries in the tables, and its part of the lock directory.
const BYTES_PER_FRAME: u64 = BLOCK_SIZE as u64 + 256;
const FRAME_COUNT_MIN: u64 = 16;

/// About a second of reading; see journal/decisions/47-recovery.md.
pub(crate) const LONG_LOG_BYTES: u64 = 1024 * MIB;
/// As a rule only a cold start reads all logs, or one that a warm spare follows.
const REDO_TARGET_BYTES: u64 = 3 * LONG_LOG_BYTES;

#[derive(Clone, Debug)]
pub struct Settings {
    /// Memory for cached pages and all that describes them.
    pub cache_bytes: u64,
    pub redo: conclave_redo::Settings,

    /// How long a claim that has all its pages may hold up an older one.
    pub turn: Duration,
    /// How long a claim keeps pages from younger ones, while it waits for others or works. It
    /// doubles each time that it runs out.
    pub patience: Duration,
    /// The most locks that may be asked for at once, which bounds what peers queue in answer.
    pub requests_max: usize,
    /// How long a request may be blocked before it fails.
    pub blocked_limit: Duration,

    /// The most redo that the cluster aims to keep, and so that a recovery has to read. Without
    /// it: 3 GiB, or what the survivors of one failure can recover in one pass if that is less. One log then outgrows
    /// 1 GiB only while a warm spare follows it, and rounds begin within `checkpoint_duration` of each other.
    pub redo_target_bytes: Option<u64>,
    /// Without that target, a log that no warm spare follows is kept to about so much for each survivor, if that costs few writes.
    pub unfollowed_redo_bytes: u64,
    /// A round also begins once logs that have stopped growing hold this much.
    pub leftover_redo_bytes: Option<u64>,
    /// The longest that redo waits for a checkpoint round to begin.
    pub checkpoint_interval: Duration,
    /// The longest that a round spreads its writes.
    pub checkpoint_duration: Duration,
    /// How often members report their logs' sizes, and are told how far to have written.
    pub checkpoint_tick: Duration,
    /// Pages that are written and flushed together. They cannot leave the instance meanwhile.
    pub write_batch_pages: usize,
    /// Such batches in flight, for eviction. A checkpoint may have a few times as many.
    pub write_batches: usize,

    /// Memory for the redo of lost pages, beyond the cache. More redo is read in several passes.
    pub recovery_bytes: u64,
    /// With so much in dead logs, a recovery and its checkpoint take seconds, and fill the members' links.
    pub long_recovery_bytes: u64,
    /// Memory for this member's share of the logs that no warm spare follows, which it reads ahead of a recovery.
    pub read_ahead_bytes: u64,
    /// The most pages that were passed on unwritten, and are remembered so that this member's log need not be read.
    pub past_images: usize,
    /// A page that has had this many changes since it was written is logged whole.
    pub image_after_changes: u16,
    /// How much of a log recovery reads at once.
    pub scan_chunk_bytes: usize,
    /// Lost pages that are rebuilt at once without having been asked for.
    pub sweep_pages: usize,
    /// How much of its free cache a warm spare may fill with entries that wait for their pages. It
    /// has a quarter of `recovery_bytes` for them in any case.
    pub pending_bytes: u64,
    /// How often a warm spare looks how far its primary's log has grown.
    pub follow_interval: Duration,
    /// How fast a draining member sends pages away. Those that are asked for count, and those that
    /// the receiver has a warm spare copy of do not.
    pub handover_pages_per_second: u64,
    /// After this long it writes the rest instead, so that a huge cache does not hold it up.
    pub handover_duration: Duration,
    /// The most by which the data file grows beyond what is needed.
    pub growth_bytes: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            cache_bytes: 1024 * MIB,
            redo: conclave_redo::Settings::default(),
            turn: Duration::from_millis(4),
            patience: Duration::from_millis(40),
            requests_max: 16_384,
            blocked_limit: Duration::from_millis(8500),
            redo_target_bytes: None,
            unfollowed_redo_bytes: 16 * MIB,
            leftover_redo_bytes: Some(16 * MIB),
            checkpoint_interval: Duration::from_secs(300),
            checkpoint_duration: Duration::from_secs(30),
            checkpoint_tick: Duration::from_millis(25),
            write_batch_pages: 256,
            write_batches: 4,
            recovery_bytes: 384 * MIB,
            long_recovery_bytes: 32 * MIB,
            read_ahead_bytes: 192 * MIB,
            past_images: 8192,
            image_after_changes: 2048,
            scan_chunk_bytes: 2 << 20,
            sweep_pages: 1024,
            pending_bytes: REDO_TARGET_BYTES,
            follow_interval: Duration::from_millis(25),
            handover_pages_per_second: 12_000,
            handover_duration: Duration::from_secs(60),
            growth_bytes: 256 * MIB,
        }
    }
}

impl Settings {
    /// The `cache_bytes` that gives room for `pages` pages.
    pub const fn cache_bytes_for(pages: u64) -> u64 {
        pages * BYTES_PER_FRAME
    }

    /// For all logs together.
    pub(crate) fn redo_target(&self, member_count: usize) -> u64 {
        let most = match member_count as u64 - 1 {
            0 => LONG_LOG_BYTES,
            survivors => survivors * self.recovery_bytes,
        };
        self.redo_target_bytes.unwrap_or(REDO_TARGET_BYTES.min(most))
    }

    pub(crate) fn is_long_recovery(&self, dead_logs: &[LogSpan]) -> bool {
        dead_logs.iter().map(LogSpan::bytes).sum::<u64>() >= self.long_recovery_bytes
    }

    pub(crate) fn can_fill_a_narrow_link(&self, dead_logs: &[LogSpan]) -> bool {
        dead_logs.iter().map(LogSpan::bytes).sum::<u64>() >= self.long_recovery_bytes.div_ceil(8)
    }

    /// For how long so many pages may have a link, and leave most of it to the traffic.
    pub(crate) fn time_to_move(&self, pages: usize) -> Duration {
        Duration::from_secs_f64(pages as f64 / self.handover_pages_per_second as f64)
    }

    pub(crate) fn frame_count(&self) -> u32 {
        let count = (self.cache_bytes / BYTES_PER_FRAME).max(FRAME_COUNT_MIN);
        count.try_into().unwrap_or(u32::MAX)
    }
}
