//! What members ask each other. Every answer is a `Result<T, Error>`, with `T` as noted.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_types::{DiskId, Epoch, codec, number_type};
use serde::{Deserialize, Serialize};

use crate::fill::{Mandate, Slices};
use crate::metadata::absences::Absence;
use crate::metadata::attested::Attestation;
use crate::metadata::catalog::{Intent, RequestId};
use crate::metadata::layout::Geometry;
use crate::metadata::map::{FileId, FileMap, Options, Sequence};
use crate::mirror::{Blocks, Chunks, Estate, Handover};
use crate::{BlockFormat, Purpose, Rebalancing, Reshape};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    ToControl(ControlRequest),
    ToMember(MemberRequest),
}

/// Each of these may be sent again after a takeover.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ControlRequest {
    /// [`FileState`].
    Change { request: RequestId, name: String, change: FileChange },
    /// [`FileState`].
    FindName(String),
    /// [`FileState`].
    FindId(FileId),
    /// A [`Piece`] of the maps, in the order of their names.
    List { after: String },
    /// A [`Piece`] of the names that begin with `prefix`.
    Names { prefix: String, after: String },
    /// [`Status`].
    Status,
    /// `Vec<Problem>`: what is wrong with the metadata.
    Check { repair: bool },
    /// [`Sequence`], once the intent is durable and its turn has come.
    BeginWrite(Intent),
    /// `()`.
    EndWrite(RequestId),
    /// `()`.
    Leave(Estate),
    /// `()`, once the catalog says that a disk has missed these blocks.
    Miss(Absence, Blocks),
    /// [`FileState`], once these blocks of a file of checksums have labels.
    Label(FileId, Range<u64>),
    /// `u64`: about how many bytes are left to move.
    Reshape(Reshape),
    /// `()`, once the catalog agrees. It is sent in a writer's turn.
    Attest(FileId, Attestation),
    /// `Vec<Option<u64>>`: the attested version of each of these blocks of a file of checksums.
    Attested(FileId, Range<u64>),
    /// `()`; see [`File::reformat`](crate::File::reformat). From level 6 on.
    Reformat { file: FileId, from: BlockFormat, to: BlockFormat },
    /// `()`. New extents are to avoid these disks, until the control node finds them quick. From level 6 on.
    SlowDisks(Vec<DiskId>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum FileChange {
    Create { size: u64, options: Options, purpose: Purpose },
    Extend { size: u64, purpose: Purpose },
    Truncate { size: u64 },
    Delete,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MemberRequest {
    /// `()`. The sender no longer reads any disk that is not online in this epoch.
    Adopted(Epoch),
    /// `()`. Only saves the member from asking.
    Grown(FileState),
    /// `()`, once the member's I/O by any older map of the file has ended.
    Remapped(FileState),
    /// `Option<Changes>`, once all of the member's writes go to the disk. `None` if the disk's state
    /// has changed again after `since`.
    Changes { disk: DiskId, since: Epoch },
    /// `()`. Notes writes to `chunks` from now on, and delays them for up to `hold`.
    Watch { disk: DiskId, watch: WatchId, chunks: Chunks, hold: Duration },
    /// `Option<Chunks>`: those that were written. `None` if the watch has been replaced.
    Unwatch { disk: DiskId, watch: WatchId },
    /// `()`. What the receiver is to answer for once the sender has gone.
    HandOver { disk: DiskId, handover: Handover },
    /// `bool`: whether, as far as this member knows, every log can do without one more vote slot.
    VoteSlotMayMove,
    /// `Option<bool>`: see `Node::run_errand`.
    Copy(crate::errand::Errand),
    /// `Option<bool>`: see `Node::fill_as_errand`. From level 6 on.
    Fill(Mandate, Slices),
    /// `Option<bool>`: see `Node::vouch_as_errand`. From level 6 on.
    Vouch(Mandate, Vec<u64>),
}

number_type! {
    /// Drawn at random, so that a late request of an evicted control node cannot be mistaken for
    /// its successor's.
    WatchId(u64)
}

/// As much of a list as one message should carry.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece<T> {
    pub items: Vec<T>,
    pub is_last: bool,
}

impl<T: Serialize> Piece<T> {
    /// It ends with the item that takes it beyond `bytes_max`.
    pub fn of(list: impl Iterator<Item = T>, bytes_max: usize) -> Self {
        let (mut list, mut items, mut bytes) = (list.peekable(), Vec::new(), 0);
        while let Some(item) = list.next_if(|_| bytes <= bytes_max) {
            bytes += codec::encode(&item).len();
            items.push(item);
        }
        Self { items, is_last: list.peek().is_none() }
    }
}

/// A file as it was when the catalog had applied `as_of` records.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FileState {
    pub id: FileId,
    /// `None` if it has been deleted.
    pub map: Option<Arc<FileMap>>,
    pub as_of: Sequence,
}

/// How full the disk group is, and how far its resyncs have come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    pub disks: Vec<DiskUsage>,
    /// The space, on all disks together, that waits for members to finish their I/O to it.
    pub quarantined_bytes: u64,
    /// There is little space left, or none, for [`Purpose::Tidying`].
    pub is_tight: bool,
    pub rebalancing: Option<Rebalancing>,
    /// The unused space that has none to be mirrored in. Whoever asks works it out.
    #[serde(skip)]
    pub(crate) unpaired_bytes: u64,
}

/// These count all disks together.
impl Status {
    pub fn capacity_bytes(&self) -> u64 {
        self.disks.iter().map(|disk| disk.capacity_bytes).sum()
    }

    /// Only space that can be mirrored counts.
    pub fn free_bytes(&self) -> u64 {
        self.unused_on(|_| true) - self.unpaired_bytes
    }

    fn unused_on(&self, is_chosen: impl Fn(DiskId) -> bool) -> u64 {
        let chosen = self.disks.iter().filter(|it| is_chosen(it.disk));
        chosen.map(|it| it.capacity_bytes.saturating_sub(it.used_bytes)).sum()
    }

    /// No disk, failure group or zone can take more than the disks that it is paired with.
    pub(crate) fn paired_as_in(mut self, geometry: &Geometry) -> Self {
        let mut sides = BTreeMap::<_, u64>::new();
        for (&disk, shape) in &geometry.disks {
            let pairs =
                Vec::from_iter(geometry.pairs.iter().filter(|it| it.contains(&disk)).flatten());
            let of_mirrors = self.unused_on(|other| other != disk && pairs.contains(&&other));
            let side = (shape.zone, (shape.zone == 0).then_some(shape.failure_group));
            *sides.entry(side).or_default() += self.unused_on(|it| it == disk).min(of_mirrors);
        }
        let (all, largest) = (sides.values().sum::<u64>(), sides.into_values().fold(0, u64::max));
        self.unpaired_bytes = self.unused_on(|_| true) - all.min(2 * (all - largest));
        self
    }

    pub fn headroom_bytes(&self) -> u64 {
        self.disks.iter().map(|disk| disk.headroom_bytes).sum()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskUsage {
    pub disk: DiskId,
    pub capacity_bytes: u64,
    pub used_bytes: u64,
    /// Its share of the space that is kept for deleting and compacting.
    pub headroom_bytes: u64,
    /// Present from when a resync knows how much it has to do until it ends.
    pub resync: Option<ResyncProgress>,
}

/// Counts the bytes that may differ from the disk's mirrors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResyncProgress {
    pub done_bytes: u64,
    pub total_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Request, Result<(FileState, Status), crate::Error>);
    }
}
