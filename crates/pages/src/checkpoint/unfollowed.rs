//! Keeping a log short while no warm spare follows it.
//!
//! The survivors would have to sort all of it before they could serve its pages. So its writer has a round begin early,
//! by reporting a smaller capacity. It does so while the round writes no more than the redo that it cuts, and in any case
//! before the log outgrows [`LONG_LOG_BYTES`].

use conclave_types::BLOCK_SIZE;

use crate::checkpoint::Checkpointer;
use crate::checkpoint::coordinator::capacity_when_due;
use crate::settings::LONG_LOG_BYTES;

/// The dirty pages are counted again when the log has changed by one of so many parts.
const PARTS_PER_COUNT: u64 = 4;

/// Of the last count of the dirty pages.
#[derive(Default)]
pub(super) struct Count {
    log_bytes: u64,
    is_worth_a_round: bool,
}

impl Checkpointer {
    /// The capacity that makes a round due, if one is to be.
    pub(super) async fn shortened_capacity(
        &self,
        count: &mut Count,
        members: usize,
    ) -> Option<u64> {
        let (settings, log_bytes) = (&self.context.settings, self.redo.span().bytes());
        let limit = settings.unfollowed_redo_bytes * (members as u64 - 1).max(2);
        if members == 1
            || log_bytes < limit
            || settings.redo_target_bytes.is_some()
            || self.warm_spare.is_followed()
        {
            *count = Count::default();
        } else if capacity_when_due(log_bytes) >= LONG_LOG_BYTES {
            *count = Count { log_bytes, is_worth_a_round: true };
        } else if log_bytes.abs_diff(count.log_bytes) > count.log_bytes / PARTS_PER_COUNT {
            let dirty_bytes = (self.cache.pages_behind(self.cache.round().next()).await.len()
                * BLOCK_SIZE) as u64;
            *count = Count { log_bytes, is_worth_a_round: dirty_bytes <= log_bytes };
        }
        count.is_worth_a_round.then(|| capacity_when_due(self.redo.usage().used))
    }
}
