//! This member's writes to the extents of one disk: those under way, and those that the disk might
//! lack if it went away and came back. A write counts whether or not it reaches the disk.
//!
//! It is all in memory, so a write pays two short turns at a lock for it, and no I/O.

use std::ops::Range;

use conclave_cluster::{Stamp, View};
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_types::Epoch;
use serde::{Deserialize, Serialize};
use slab::Slab;

use super::{Blocks, Chunks, Grain, Handover};
use crate::protocol::WatchId;

/// Where a disk may differ from its mirrors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Changes {
    pub chunks: Chunks,
    /// Within those chunks, the disk's other blocks are as good as its mirrors', and may be better.
    pub blocks: Blocks,
    /// There may have been writes that nobody remembers.
    pub anywhere: bool,
    /// So it is, as the disk has lost some that it had taken.
    pub has_gone_back: bool,
    /// The same for the time before the control node joined, unless an estate accounts for that.
    pub before_joining: bool,
    /// There may have been writes that only its mirrors remember: any from this epoch on.
    pub mirrored_since: Option<Epoch>,
}

impl Changes {
    pub fn merge(&mut self, other: &Changes) {
        self.chunks.merge(&other.chunks);
        self.blocks.merge(&other.blocks);
        self.anywhere |= other.anywhere;
        self.has_gone_back |= other.has_gone_back;
        self.before_joining |= other.before_joining;
        self.mirrored_since = self.mirrored_since.into_iter().chain(other.mirrored_since).min();
        self.keep_within_bounds();
    }

    fn add(&mut self, grain: Grain, bytes: Range<u64>) {
        self.chunks.add(grain.touched(bytes.clone()));
        self.blocks.add(bytes);
        self.keep_within_bounds();
    }

    /// It has to fit in a message, however large the disk is.
    fn keep_within_bounds(&mut self) {
        if self.chunks.is_too_large() {
            *self = Self { anywhere: true, has_gone_back: self.has_gone_back, ..Self::default() };
        }
    }

    fn is_empty(&self) -> bool {
        self.chunks.is_empty()
            && !self.anywhere
            && !self.before_joining
            && self.mirrored_since.is_none()
    }
}

#[derive(Clone)]
pub(crate) struct Tracker(Watched<State>);

struct State {
    grain: Grain,
    writes_begun: u64,
    writes: Slab<Write>,
    /// The writes that ended since the last stamp began to be raised.
    recent: Changes,
    /// Those that ended earlier, and that no stamp is known to cover.
    older: Changes,
    /// A disk that holds this stamp has all the writes that have been forgotten.
    relied_on: Stamp,
    watch: Option<Watch>,
    /// No more writes may begin.
    is_handed_over: bool,
}

struct Write {
    number: u64,
    bytes: Range<u64>,
}

/// The chunks that a resync is copying.
struct Watch {
    id: WatchId,
    chunks: Chunks,
    held_until: Instant,
    written: Chunks,
}

/// A write under way. It must last until *all* copies are written, not just this disk's.
pub(crate) struct TrackedWrite {
    tracker: Tracker,
    key: usize,
}

impl State {
    fn handover(&self, members_since: Epoch) -> Handover {
        let mut changes = self.older.clone();
        changes.merge(&self.recent);
        self.writes.iter().for_each(|(_, write)| changes.add(self.grain, write.bytes.clone()));
        Handover { members_since, changes, relied_on: self.relied_on, made_in: None }
    }

    fn watch_over(&self, bytes: &Range<u64>) -> Option<&Watch> {
        let watch = self.watch.as_ref()?;
        watch.chunks.among(self.grain.touched(bytes.clone())).next().map(|_| watch)
    }
}

impl Tracker {
    pub fn new(grain: Grain) -> Self {
        let (writes_begun, writes, recent, older, relied_on, watch, is_handed_over) =
            Default::default();
        Self(Watched::new(State {
            grain,
            writes_begun,
            writes,
            recent,
            older,
            relied_on,
            watch,
            is_handed_over,
        }))
    }

    /// Notes that `bytes` are about to be written, first giving way to a resync that asked for it.
    /// After a handover only a write `of_metadata` begins: a resync writes that anew in any case.
    pub async fn begin(
        &self,
        runtime: &Runtime,
        bytes: Range<u64>,
        of_metadata: bool,
    ) -> TrackedWrite {
        loop {
            let begun = self.0.update(|state| match state.watch_over(&bytes) {
                _ if state.is_handed_over && !of_metadata => Err(None),
                Some(watch) if runtime.now() < watch.held_until => Err(Some(watch.held_until)),
                _ => {
                    state.writes_begun += 1;
                    let write = Write { number: state.writes_begun, bytes: bytes.clone() };
                    Ok(state.writes.insert(write))
                }
            });
            let held_until = match begun {
                Ok(key) => return TrackedWrite { tracker: self.clone(), key },
                Err(Some(held_until)) => held_until,
                Err(None) => std::future::pending().await,
            };
            runtime.probe("storage: a write gave way to a resync");
            let let_go = self.0.wait_for(|state| state.watch_over(&bytes).is_none().then_some(()));
            runtime.timeout_at(held_until, let_go).await.ok();
        }
    }

    /// Waits for the writes now under way, and returns all that the disk may lack, given the lowest
    /// stamp that it has restarted with.
    pub async fn drain(&self, lowest_stamp: Option<Stamp>) -> Changes {
        let last = self.0.read(|state| state.writes_begun);
        let drained = |state: &State| state.writes.iter().all(|(_, write)| write.number > last);
        let all = |state: &State| {
            let mut changes = state.older.clone();
            changes.merge(&state.recent);
            changes.has_gone_back = lowest_stamp.is_some_and(|stamp| stamp < state.relied_on);
            changes.anywhere |= changes.has_gone_back;
            changes
        };
        self.0.wait_for(|state| drained(state).then(|| all(state))).await
    }

    /// Notes that the disk may differ anywhere, until a later stamp covers that too.
    pub fn lose_track(&self) {
        self.0.update(|state| state.recent.anywhere = true);
    }

    /// The same, for the writes of those who were gone before this member joined.
    pub fn start_without_past(&self) {
        self.0.update(|state| state.recent.before_joining = true);
    }

    /// Takes `handover` for the writes of all who were gone before this member joined.
    pub fn inherit_past(&self, handover: &Handover) {
        self.rely_on(handover.relied_on);
        self.0.update(|state| {
            (state.recent.before_joining, state.older.before_joining) = (false, false);
            state.recent.merge(&handover.changes);
        });
    }

    /// Lets no more writes begin, ever, and returns all that the disk may lack of the others.
    pub fn hand_over(&self, members_since: Epoch) -> Handover {
        self.0.update(|state| {
            state.is_handed_over = true;
            state.handover(members_since)
        })
    }

    /// The same in case of death, for a disk that is behind in `view`, by which all writes now go.
    pub fn make_will(&self, view: &View) -> Handover {
        let mut will = self.0.read(|state| state.handover(view.members_since));
        will.changes.merge(&Changes { mirrored_since: Some(view.epoch), ..Changes::default() });
        Handover { made_in: Some(view.epoch), ..will }
    }

    pub fn inherit(&self, handover: &Handover) {
        self.rely_on(handover.relied_on);
        self.0.update(|state| state.recent.merge(&handover.changes));
    }

    pub fn has_changes(&self) -> bool {
        self.0.read(|state| !state.recent.is_empty() || !state.older.is_empty())
    }

    /// Sets aside the changes that a stamp raised from now on covers.
    pub fn before_stamp(&self) {
        self.0.update(|state| state.older.merge(&std::mem::take(&mut state.recent)));
    }

    /// Forgets them: any image of the disk that lacks them also lacks `stamp`.
    pub fn after_stamp(&self, stamp: Stamp) {
        self.rely_on(stamp);
        self.0.update(|state| std::mem::take(&mut state.older));
    }

    /// Notes that the disk may differ anywhere if it ever shows a lower stamp than this.
    pub fn rely_on(&self, stamp: Stamp) {
        self.0.update(|state| state.relied_on = state.relied_on.max(stamp));
    }

    /// Starts to note writes to `chunks`. Until `held_until` new ones wait, and so does this call
    /// for those under way, which gives the resync a quiet moment.
    pub async fn watch(&self, runtime: &Runtime, id: WatchId, chunks: Chunks, held_until: Instant) {
        let watch = Watch { id, chunks, held_until, written: Chunks::default() };
        self.0.update(|state| state.watch = Some(watch));
        let quiet = self.0.wait_for(|state| {
            let mut writes = state.writes.iter();
            writes.all(|(_, write)| state.watch_over(&write.bytes).is_none()).then_some(())
        });
        runtime.timeout_at(held_until, quiet).await.ok();
        // The resync has read nothing yet, so the writes that have ended cannot race with it.
        self.0.update(|state| {
            if let Some(watch) = state.watch.as_mut().filter(|watch| watch.id == id) {
                watch.written = Chunks::default();
            }
        });
    }

    /// Ends the watch, and returns the chunks of it that any write was under way to meanwhile.
    pub fn unwatch(&self, id: WatchId) -> Option<Chunks> {
        self.0.update(|state| {
            let Watch { chunks, mut written, .. } = state.watch.take_if(|watch| watch.id == id)?;
            for (_, write) in &state.writes {
                written.add(chunks.among(state.grain.touched(write.bytes.clone())));
            }
            Some(written)
        })
    }
}

impl Drop for TrackedWrite {
    fn drop(&mut self) {
        self.tracker.0.update(|state| {
            let bytes = state.writes.remove(self.key).bytes;
            state.recent.add(state.grain, bytes.clone());
            if let Some(Watch { chunks, written, .. }) = &mut state.watch {
                written.add(chunks.among(state.grain.touched(bytes)));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_changes_to_a_disk_of_any_size_fit_in_a_message() {
        let mut changes = Changes::default();
        changes.add(Grain::new(4 << 20), 0..4 << 40);
        assert!(changes.anywhere && codec::encode(&changes).len() < 8 << 20);
    }

    #[test]
    fn an_heir_compares_in_full_a_disk_that_lacks_the_stamp_of_its_handover() {
        let (grain, stamp) = (Grain::new(4 << 20), |count| Stamp { epoch: Epoch(1), count });
        let testator = Tracker::new(grain);
        testator.after_stamp(stamp(2));
        for inherit in [Tracker::inherit, Tracker::inherit_past] {
            let heir = Tracker::new(grain);
            inherit(&heir, &testator.hand_over(Epoch(1)));
            let is_lost = |count| heir.drain(Some(stamp(count))).now_or_never().unwrap().anywhere;
            assert!(is_lost(1) && !is_lost(2));
        }
    }
}
