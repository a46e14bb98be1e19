//! Keeping before-images within their memory.
//!
//! From half of it on they are spilled, and large commits wait for that. If writers still outrun the spills,
//! all commits that a snapshot covers wait. Snapshots are given up, the oldest first, only if spilling has
//! failed, has used up its space, or keeps one commit waiting for too long.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use conclave_runtime::{Instant, Watched};
use tokio::sync::Notify;

use super::{Keeping, State};
use crate::snapshot::before_images::BeforeImages;
use crate::snapshot::spill::{self, Spill};
use crate::{Database, Settings};

pub(super) const SPILL_RETRY_PAUSE: Duration = Duration::from_secs(1);

pub(super) struct ImageBudget {
    pub memory_bytes: usize,
    pub spill_bytes: u64,
    spill_is_due: Notify,
    pub merge_may_be_due: Notify,
    spills_begun: AtomicU64,
    /// Whether the last spill has failed, so that nobody should wait for the next.
    has_failed: AtomicBool,
    /// Whether the memory is overdrawn. Written under the lock of the state.
    is_lacking: AtomicBool,
    /// Whether over half of it is taken, and a spill can help. Likewise.
    is_crowded: AtomicBool,
    /// Counts the times that either has ceased to be so.
    reliefs: Watched<u64>,
}

impl ImageBudget {
    pub fn new(settings: &Settings) -> Self {
        Self {
            memory_bytes: settings.snapshot_memory_bytes,
            spill_bytes: settings.snapshot_spill_bytes,
            spill_is_due: Notify::new(),
            merge_may_be_due: Notify::new(),
            spills_begun: AtomicU64::new(0),
            has_failed: AtomicBool::new(false),
            is_lacking: AtomicBool::new(false),
            is_crowded: AtomicBool::new(false),
            reliefs: Watched::new(0),
        }
    }

    pub fn block_bytes(&self) -> usize {
        spill::BLOCK_BYTES.min(self.memory_bytes / 16)
    }

    pub fn next_spill_number(&self) -> u64 {
        self.spills_begun.fetch_add(1, Ordering::Relaxed)
    }

    pub fn is_lacking(&self) -> bool {
        self.is_lacking.load(Ordering::SeqCst)
    }

    pub fn is_crowded(&self) -> bool {
        self.is_crowded.load(Ordering::SeqCst)
    }

    pub fn note_use(&self, before_images: &BeforeImages) {
        let is_crowded = before_images.memory_bytes() > self.memory_bytes / 2
            && self.spill_can_help(before_images);
        let ceases = |flag: &AtomicBool, is_so: bool| flag.swap(is_so, Ordering::SeqCst) && !is_so;
        if ceases(&self.is_lacking, self.is_overdrawn_by(before_images))
            | ceases(&self.is_crowded, is_crowded)
        {
            self.reliefs.update(|count| *count += 1);
        }
    }

    fn is_overdrawn_by(&self, before_images: &BeforeImages) -> bool {
        before_images.memory_bytes() > self.memory_bytes
    }

    /// Whether the spills' share of the disks has room for all that is in memory.
    fn may_spill(&self, before_images: &BeforeImages) -> bool {
        before_images.spilled_bytes() + before_images.memory_bytes() as u64 <= self.spill_bytes
    }

    /// Nobody may wait for a spill otherwise.
    pub fn spill_can_help(&self, before_images: &BeforeImages) -> bool {
        !self.has_failed.load(Ordering::SeqCst) && self.may_spill(before_images)
    }

    /// The other half of the memory takes what comes while a spill is written.
    fn should_spill(&self, before_images: &BeforeImages) -> bool {
        before_images.recent_bytes() > self.memory_bytes / 2
    }
}

impl Keeping {
    pub(super) fn make_room(&self, state: &mut State) {
        if self.room.should_spill(&state.before_images) {
            self.room.spill_is_due.notify_one();
        }
        if !self.room.spill_can_help(&state.before_images) {
            self.give_up_while_overdrawn(state);
        }
        self.room.note_use(&state.before_images);
    }

    fn give_up_while_overdrawn(&self, state: &mut State) {
        while self.room.is_overdrawn_by(&state.before_images) {
            let Some(oldest) = state.open.values().map(|open| open.first_era).min() else { return };
            self.runtime.probe("snapshot: given up for lack of memory");
            let going = state.open.extract_if(.., |_, open| open.first_era == oldest);
            for (id, _) in going {
                state.too_old.insert(id);
                state.subscriptions.get_mut(&id.opener).into_iter().for_each(|it| it.spoil());
            }
            self.publish(state);
        }
    }

    pub async fn await_room(&self, deadline: Instant) {
        self.runtime.probe("snapshot: a commit waited for a spill");
        let seen = self.room.reliefs.get();
        let relief = self.room.reliefs.wait_until(|&now| now > seen || !self.room.is_lacking());
        if self.runtime.timeout_at(deadline, relief).await.is_err() {
            self.give_up_while_overdrawn(&mut self.state.lock());
        }
    }

    pub async fn await_spill(&self) {
        self.runtime.probe("snapshot: a large commit made way for a spill");
        self.room.reliefs.wait_until(|_| !self.room.is_crowded()).await;
    }

    pub async fn keep_spilling(&self, database: &Database) {
        let room = &self.room;
        while !self.membership.is_evicted() {
            let frozen = {
                let before_images = &mut self.state.lock().before_images;
                let is_due = room.should_spill(before_images) && room.may_spill(before_images);
                before_images.freeze(is_due)
            };
            let Some(frozen) = frozen else {
                room.has_failed.store(false, Ordering::SeqCst);
                room.spill_is_due.notified().await;
                continue;
            };
            match Spill::write(database, room.next_spill_number(), &frozen, room.block_bytes())
                .await
            {
                Ok(spill) => {
                    self.runtime.probe("snapshot: before-images were spilled");
                    let state = &mut *self.state.lock();
                    state.before_images.replace_frozen(spill);
                    room.merge_may_be_due.notify_one();
                    room.has_failed.store(false, Ordering::SeqCst);
                    self.make_room(state);
                }
                Err(error) => {
                    tracing::warn!(%error, "before-images cannot be spilled, so a long read may fail");
                    self.runtime.probe("snapshot: a spill failed");
                    room.has_failed.store(true, Ordering::SeqCst);
                    self.make_room(&mut self.state.lock());
                    self.runtime.sleep(SPILL_RETRY_PAUSE).await;
                }
            }
            self.runtime.aside(async move { drop(frozen) }).await;
        }
    }
}
