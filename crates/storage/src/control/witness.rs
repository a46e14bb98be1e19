//! What every disk is told of the metadata log, so that a copy of it can be shown to be current.
//!
//! When a copy of the log leaves, its end is noted, and so is every write until all copies are online again.
//! So if there is a note since then, the log ends there. If there is none, the copy that left is current.
//! So is the one that stays, if it has all that its servers have a receipt for.

use std::sync::Arc;

use conclave_cluster::{Disk, Need, Note, Notes, Receipt, Topic, View};
use conclave_types::Epoch;

use super::Control;
use crate::Error;
use crate::metadata::frame::CheckpointNumber;
use crate::metadata::map::Location;
use crate::node::Node;

/// A point that the log has reached. The default is before any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Point {
    pub checkpoint: CheckpointNumber,
    /// Where in its half.
    pub end: u64,
    /// Of all frames up to there. It tells them from those that a dead control node left on one disk.
    pub checksum: u32,
}

impl Point {
    /// The last to be noted, and in which epoch.
    pub async fn noted(node: &Node) -> Result<(Self, Epoch), Error> {
        let Note([checkpoint, rest, epoch]) = node.membership.notes().await?.on(Topic::Metadata);
        Ok((Self::unpack([checkpoint, rest]), Epoch(epoch)))
    }

    /// The last that a control node has written up to, unless a server may have forgotten a later one.
    pub async fn receipted(node: &Node) -> Result<Option<Self>, Error> {
        let Note([epoch, point @ ..]) = node.disks.receipts(|_| true).await?.on(Topic::Metadata);
        let is_last = epoch > 0 && Epoch(epoch) >= node.membership.last_reopening();
        Ok(is_last.then(|| Self::unpack(point)))
    }

    /// The epoch comes first, as a takeover may end the log before a write that reached only some copies.
    pub fn as_receipt(self, node: &Node) -> Receipt {
        let [checkpoint, rest] = self.pack();
        (Topic::Metadata, Note([node.membership.view().epoch.0, checkpoint, rest]))
    }

    pub fn reaches(self, other: Self) -> bool {
        self == other || (self.checkpoint, self.end) > (other.checkpoint, other.end)
    }

    fn pack(self) -> [u64; 2] {
        let end = u32::try_from(self.end).expect("a half of the metadata is less than 4 GiB");
        [self.checkpoint.0, u64::from(end) << 32 | u64::from(self.checksum)]
    }

    fn unpack([checkpoint, rest]: [u64; 2]) -> Self {
        Self { checkpoint: CheckpointNumber(checkpoint), end: rest >> 32, checksum: rest as u32 }
    }

    pub async fn note(self, node: &Node) -> Result<(), Error> {
        let [checkpoint, rest] = self.pack();
        let note = Note([checkpoint, rest, node.membership.view().epoch.0]);
        Ok(node.membership.raise_notes(&Notes::of(Topic::Metadata, note)).await?)
    }
}

impl Control {
    /// Spares the next control node the wait for a copy that has left.
    pub(super) async fn note_departures(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let seen = self.node.membership.view().epoch;
            self.log.lock().await.note().await?;
            let has_left = |_: &View| incomplete_since(&self.node).is_some_and(|it| it > seen);
            self.node.disks.view_when(has_left).await?;
        }
    }
}

/// Whether fewer than two copies of some of the metadata are on disks that `count`.
pub(super) fn is_alone(node: &Node, view: &View, count: impl Fn(&Disk) -> bool) -> bool {
    let counts = |copy: &&Location| view.disks.get(&copy.disk).is_some_and(&count);
    node.maps.metadata_map().extents.lanes().any(|(_, lane)| lane.iter().filter(counts).count() < 2)
}

/// Whether a second copy that has not gone back cannot be read now, and may be later.
pub(super) fn awaits_second_copy(node: &Node, view: &View) -> bool {
    let is_current = |disk: &Disk| disk.behind.is_none_or(|it| !it.rolled_back);
    !gives_up_missing_disks(node)
        && is_alone(node, view, |disk| disk.in_group() && is_current(disk))
        && holders(node, view).any(|disk| !disk.in_group() && is_current(disk))
}

/// The operator's word counts only for the takeover with which this member begins.
pub(super) fn gives_up_missing_disks(node: &Node) -> bool {
    node.membership.settings().give_up_missing_disks
        && node.first_view.control == node.membership.me()
}

/// Waits for a view after `view`, in which a copy of the metadata may have come nearer.
pub(super) async fn await_holders(node: &Node, view: &View, need: Need) -> Result<(), Error> {
    let map = node.maps.metadata_map();
    let away = view.disks_away().filter(|disk| map.extents.on_disk(*disk).next().is_some());
    let _waiting = node.membership.note_wait(need, away);
    node.disks.view_when(|later| later.epoch > view.epoch).await.map(drop)
}

/// The first epoch since which some copy of the metadata has not been online, if there is such a copy.
pub(super) fn incomplete_since(node: &Node) -> Option<Epoch> {
    holders(node, &node.membership.view()).filter_map(|disk| Some(disk.behind?.since)).min()
}

/// The disks that have a copy of some of the metadata.
pub(super) fn holders<'a>(node: &Node, view: &'a View) -> impl Iterator<Item = &'a Disk> + use<'a> {
    let map = node.maps.metadata_map();
    let holds = move |id| map.extents.on_disk(id).next().is_some();
    view.disks.iter().filter(move |(id, _)| holds(**id)).map(|(_, disk)| disk)
}
