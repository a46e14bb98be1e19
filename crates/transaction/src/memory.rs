//! One budget for the reads and writes of all transactions on an instance.

use std::sync::atomic::{AtomicUsize, Ordering};

use crate::{Error, Result};

/// What a transaction may use without asking, and the step in which it asks for more. Ordinary
/// transactions thus never touch the shared counter, and are never refused.
const STEP_BYTES: usize = 32 << 10;

pub(crate) struct Budget {
    free_bytes: AtomicUsize,
}

/// What one transaction has taken from the budget.
#[derive(Default)]
pub(crate) struct Share {
    bytes: usize,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        Self { free_bytes: AtomicUsize::new(bytes) }
    }

    /// Grows `share` so that it covers `used_bytes`.
    pub fn cover(&self, share: &mut Share, used_bytes: usize) -> Result<()> {
        if used_bytes <= share.bytes + STEP_BYTES {
            return Ok(());
        }
        let more = used_bytes - share.bytes;
        self.free_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |free| free.checked_sub(more))
            .map_err(|_| Error::TooLarge)?;
        share.bytes += more;
        Ok(())
    }

    pub fn give_back(&self, share: &mut Share) {
        if share.bytes > 0 {
            self.free_bytes.fetch_add(std::mem::take(&mut share.bytes), Ordering::Relaxed);
        }
    }
}
