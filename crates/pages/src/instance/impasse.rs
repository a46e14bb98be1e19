//! Noticing that this member's tasks wait for each other, although no thread is blocked.
//!
//! Claims run out by themselves. Room in the log does not, nor a hold on it, nor the wait for its writer,
//! and every commit and every recall of a dirty page needs those. So it is the log that is watched.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use super::Instance;
use crate::error::Error;

const STEP: Duration = Duration::from_millis(200);

impl Instance {
    pub(super) async fn watch_for_impasse(self: Arc<Self>) -> Result<(), Error> {
        // Counted in this task's own steps, so that neither a pause nor a lack of processors adds to it.
        let (mut length, mut last) = (Duration::ZERO, None);
        let mut waited_for_a_disk = false;
        while !self.context.membership.is_evicted() {
            self.context.runtime.sleep(STEP).await;
            self.checkpointer.look_at_progress();
            let hold = self.cache.last_hold();
            let positions = (self.redo.end(), self.redo.durable_position(), hold);
            let stands_still = last.replace(positions) == Some(positions);
            // A wait that only one look sees is other traffic, such as a checkpoint's, and excuses nothing.
            let waits_for_a_disk = self.file.group().waits_for_a_disk();
            let is_excused =
                mem::replace(&mut waited_for_a_disk, waits_for_a_disk) && waits_for_a_disk;
            if !stands_still || hold.is_none() && !self.redo.waits_for_a_task() {
                length = Duration::ZERO;
            } else if !is_excused && !self.waits_for_a_page() {
                length += STEP;
            }
            self.context.membership.note_impasse(length);
        }
        Ok(())
    }

    /// Whether the task that the log waits for may itself be waiting for a page.
    fn waits_for_a_page(&self) -> bool {
        self.locks.is_recovering() || self.locks.has_waves()
    }
}
