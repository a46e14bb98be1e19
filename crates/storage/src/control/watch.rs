//! Copying blocks that members may be writing, for a resync or a move.
//!
//! Every member writes to the copy that is being made, so the only danger is a write that lands
//! between the copy's read and its write. Members therefore watch the chunks being copied and tell
//! which they wrote; those are done again. Nobody waits for a lock, so a control node that stalls or
//! dies stalls no I/O. Only for chunks that are written all the time do members hold back, briefly
//! and of their own accord.

use std::time::Duration;

use conclave_cluster::View;
use conclave_disk::Priority;
use conclave_types::{DiskId, codec};

use super::Control;
use crate::Error;
use crate::mirror::Chunks;
use crate::protocol::{MemberRequest, Request, WatchId};

/// After this many races with writers, they are asked to hold back, and then for ever longer.
pub(super) const RACES_BEFORE_HOLD: u32 = 2;
const HOLD_DOUBLINGS_MAX: u32 = 4;

/// What became of an errand.
pub(super) enum Dealt {
    /// With whether all went well.
    Ended(bool),
    /// Its member has been fenced, and may have done some of it.
    Lost,
    Declined,
}

impl Control {
    /// Has some member run an `errand` that concerns `disk`.
    pub(super) async fn deal_out(
        &self,
        view: &View,
        disk: DiskId,
        errand: MemberRequest,
    ) -> Result<Dealt, Error> {
        let (node, request) = (&self.node, codec::encode(&Request::ToMember(errand)));
        // From the disk's own zone, only the source has to cross.
        let (mut members, zone) = (Vec::from_iter(view.on_duty()), view.zone_of(disk));
        while let Some(place) = (0..members.len()).min_by_key(|&place| {
            let load = self.errands.lock().get(&members[place]).copied();
            (view.zones.of_node(members[place].node) != zone, load, node.runtime.random())
        }) {
            let member = members.swap_remove(place);
            *self.errands.lock().entry(member).or_default() += 1;
            let answer = node.ask(member, &request).await;
            self.errands.lock().retain(|other, count| {
                *count -= usize::from(*other == member);
                *count > 0
            });
            match answer? {
                Some(Some(went_well)) => return Ok(Dealt::Ended(went_well)),
                None => return Ok(Dealt::Lost),
                Some(None) => {}
            }
        }
        Ok(Dealt::Declined)
    }

    /// Runs `copy`, which writes `chunks` of `disk` and has lost so many `races` for them before.
    /// Returns its outcome, and those of the chunks that a write may have raced with this time.
    pub(super) async fn watched_copy<F: Future>(
        &self,
        disk: DiskId,
        chunks: Chunks,
        races: u32,
        copy: impl FnOnce(Priority) -> F,
    ) -> Result<(F::Output, Chunks), Error> {
        let node = &self.node;
        let (hold, priority) = match races.checked_sub(RACES_BEFORE_HOLD) {
            None => (Duration::ZERO, Priority::Background),
            Some(more) => {
                (node.settings.resync_hold * (1 << more.min(HOLD_DOUBLINGS_MAX)), Priority::Read)
            }
        };
        let (watch, view) = (WatchId(node.runtime.random()), node.disks.view()?);
        let request = MemberRequest::Watch { disk, watch, chunks: chunks.clone(), hold };
        node.ask_all::<()>(&view, request).await?;
        let outcome = copy(priority).await;
        let request = MemberRequest::Unwatch { disk, watch };
        let answers = node.ask_all::<Option<Chunks>>(&view, request).await?;

        // A member that came or went meanwhile has not been heard, and may have written anywhere.
        if node.disks.view()?.members_since != view.members_since {
            return Ok((outcome, chunks));
        }
        let mut written = Chunks::default();
        answers.into_iter().for_each(|it| written.merge(it.flatten().as_ref().unwrap_or(&chunks)));
        Ok((outcome, written))
    }
}
