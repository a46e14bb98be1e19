//! What every disk is told of the metadata log, so that a copy of it can be shown to be current.
//!
//! When a copy of the log leaves, its end is noted, and so is every write until all copies are online again.
//! So if there is a note since then, the log ends there. If there is none, the copy that left is current.

use std::sync::Arc;

use conclave_cluster::{Disk, Note, Notes, Topic, View};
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
        let checkpoint = CheckpointNumber(checkpoint);
        Ok((Self { checkpoint, end: rest >> 32, checksum: rest as u32 }, Epoch(epoch)))
    }

    pub async fn note(self, node: &Node) -> Result<(), Error> {
        let end = u32::try_from(self.end).expect("a half of the metadata is less than 4 GiB");
        let rest = u64::from(end) << 32 | u64::from(self.checksum);
        let note = Note([self.checkpoint.0, rest, node.membership.view().epoch.0]);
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
    let is_given_up = node.membership.settings().give_up_missing_disks
        && node.first_view.control == node.membership.me();
    !is_given_up
        && is_alone(node, view, |disk| disk.in_group() && is_current(disk))
        && holders(node, view).any(|disk| !disk.in_group() && is_current(disk))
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
