//! What the layers above are waiting for disks for, so that `status` can say it.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_types::DiskId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// What only a disk that is not online can give.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Need {
    /// A majority of current vote disks, to say where the logs and the storage metadata end.
    LogEnd,
    /// A whole copy of one of those.
    SoundLog,
    /// A sound copy of a page, or of a block of a plain file.
    SoundData,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DiskWait {
    pub need: Need,
    pub disks: Vec<DiskId>,
}

/// How many tasks are in each wait.
#[derive(Clone, Default)]
pub(crate) struct Waits(Arc<Mutex<BTreeMap<DiskWait, usize>>>);

impl Waits {
    pub fn begin(&self, wait: DiskWait) -> Waiting {
        *self.0.lock().entry(wait.clone()).or_default() += 1;
        Waiting { waits: self.clone(), wait }
    }

    pub fn list(&self) -> Vec<DiskWait> {
        self.0.lock().keys().filter(|wait| !wait.disks.is_empty()).cloned().collect()
    }
}

/// One task's part in a [`DiskWait`].
#[must_use]
pub struct Waiting {
    waits: Waits,
    wait: DiskWait,
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let mut counts = self.waits.0.lock();
        counts.entry(self.wait.clone()).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
    }
}
