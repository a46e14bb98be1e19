//! Putting off the deletion of runs that a backup or a reader of the change stream has yet to copy.
//!
//! A pin is a favour with a time limit, and no promise rests on it: a backup that finds a run deleted
//! chooses another instant.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use conclave_runtime::Instant;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::{Error, Result, RunId, Store};

/// Pins give way when less than one part in so many of the disk group is free, beside its headroom.
const CAPACITY_PER_FREE_BYTE: u64 = 8;

/// Says whether a run that nothing lists is to be kept for now.
pub type Keeper = Box<dyn Fn(RunId) -> BoxFuture<'static, bool> + Send + Sync>;

#[derive(Default)]
pub(crate) struct Pins {
    /// When each pin lapses.
    leases: Mutex<BTreeMap<RunId, Instant>>,
    keeper: OnceLock<Keeper>,
}

impl Store {
    /// Has `keeper` asked before any run is deleted. It may be set once, and must not keep the store.
    pub fn set_keeper(&self, keeper: Keeper) {
        assert!(self.pins().keeper.set(keeper).is_ok(), "a store has one keeper");
    }

    /// This member leaves these runs to a later sweep for so long, while there is room.
    pub fn pin(&self, runs: &[RunId], lease: Duration) {
        let (now, mut pins) = (self.runtime().now(), self.pins().leases.lock());
        pins.retain(|_, until| *until > now);
        pins.extend(runs.iter().map(|&run| (run, now + lease)));
    }

    pub(crate) async fn is_pinned(&self, run: RunId) -> Result<bool> {
        if let Some(keeps) = self.pins().keeper.get()
            && keeps(run).await
        {
            return Ok(true);
        }
        if self.pins().leases.lock().get(&run).is_none_or(|&until| until <= self.runtime().now()) {
            return Ok(false);
        }
        let status = self.group().status().await.map_err(Error::Storage)?;
        let capacity: u64 = status.disks.iter().map(|disk| disk.capacity_bytes).sum();
        Ok(status.free_bytes() >= status.headroom_bytes() + capacity / CAPACITY_PER_FREE_BYTE)
    }
}
