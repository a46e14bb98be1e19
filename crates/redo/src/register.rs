//! A *register* is a value at a fixed place in a ring, with one writer at a time: the directory, or the cut mark.
//!
//! Each vote slot has it twice, and the two are written in turn, so a power cut leaves one whole. A write ends when
//! both are written on every online vote slot. So any sound sector denies every later value, and a reader believes
//! the newest only if enough vote slots deny a later one (`quorum`).

use bytes::Bytes;
use conclave_cluster::VoteSlot;
use conclave_runtime::Bug;
use conclave_storage::Priority;
use conclave_types::{BLOCK_SIZE, Incarnation, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::block::{self, Format, Kind, Label};
use crate::frame::Boundary;
use crate::quorum::{VoteLayout, vote_slot_set};
use crate::ring::{Places, Ring};

/// Tells the writes of a register apart. A new writer's epoch sets its writes above whatever the last one
/// left on a disk that is away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    pub(crate) vote_layout: VoteLayout,
    pub(crate) writes: u64,
}

/// The body of its block is the value in the common encoding.
pub(crate) trait Register: Serialize + DeserializeOwned + Send + Sync {
    const KIND: Kind;
    /// The first of its two blocks.
    const PLACE: u64;

    fn version(&self) -> Version;

    fn set_version(&mut self, version: Version);

    fn label(&self) -> Label {
        Label {
            kind: Self::KIND,
            order: [self.version().vote_layout.epoch.0, self.version().writes],
        }
    }

    fn block(&self, format: Format) -> Vec<u8> {
        format.encode(self.label(), &codec::encode(self))
    }

    fn places() -> Places {
        Places::Leading(Self::PLACE..Self::PLACE + 2)
    }
}

/// Where the part of a log that is still needed begins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub(crate) position: crate::Lsn,
    /// The start of the first frame that is kept.
    pub(crate) boundary: Boundary,
    /// That of the frame before, or of the log's opening.
    pub(crate) vote_layout: VoteLayout,
}

/// How far the node's latest life to write this has cut its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CutMark {
    pub(crate) version: Version,
    pub(crate) incarnation: Incarnation,
    pub(crate) cut: Cut,
}

impl Register for CutMark {
    const KIND: Kind = Kind::CutMark;
    const PLACE: u64 = 2;

    fn version(&self) -> Version {
        self.version
    }

    fn set_version(&mut self, version: Version) {
        self.version = version;
    }
}

/// What the vote slots hold of a register.
pub(crate) struct Heard<R> {
    pub(crate) newest: Option<R>,
    /// Whether no later write can have ended.
    pub(crate) is_certain: bool,
    /// Whether a vote slot that is online gave no answer.
    pub(crate) has_failed_vote_slot: bool,
}

impl Ring {
    /// Only writes by the vote layout `since`, or a later one, are of interest.
    pub(crate) async fn read_register<R: Register>(
        &self,
        since: VoteLayout,
    ) -> Result<Heard<R>, Error> {
        let (quorum, copies) = self.read_all(R::places(), Priority::Redo).await?;
        let blocks = || copies.iter().flatten().flat_map(|copy| copy.chunks(BLOCK_SIZE));
        if let Some(format) = blocks().find_map(|block| self.format.unknown_version(block)) {
            return Err(Error::UnknownFormat { node: self.format.node, format });
        }
        let newest =
            blocks().filter_map(|it| self.decode::<R>(it)).max_by_key(|it| it.label().order);
        let label = newest.as_ref().map(R::label);
        let denies = |copy: &Bytes| label.is_some_and(|it| self.format.has_sector_up_to(copy, it));
        let since = newest.as_ref().map_or(since, |it| since.max(it.version().vote_layout));
        let deny = vote_slot_set(copies.iter().map(|copy| copy.as_ref().is_some_and(denies)))
            | self.untouched_vote_slots((&quorum, since), &copies)
            | self
                .denials_of_new_vote_slots((&quorum, since), (R::places(), R::places()), denies)
                .await?;
        let is_certain = newest.is_some()
            && (!quorum.may_have_reached_all(deny, since)
                || self.runtime.planted(Bug("DirectoryFromOneDisk")));
        Ok(Heard { newest, is_certain, has_failed_vote_slot: quorum.has_failed_vote_slot(&copies) })
    }

    /// Gives `value` its next version, and writes it. Only the register's writer may call this.
    pub(crate) async fn write_register<R: Register>(&self, value: &mut R) -> Result<(), Error> {
        let (vote_layout, writes) = (self.quorum()?.vote_layout(), value.version().writes + 1);
        assert!(
            vote_layout >= value.version().vote_layout,
            "redo invariant 8: a register goes back"
        );
        value.set_version(Version { vote_layout, writes });
        let block = Bytes::from(value.block(self.format));
        self.on_all_vote_slots(|vote_slot| self.write_both::<R>(vote_slot, block.clone())).await
    }

    /// Begins with the worse of the two, which an earlier power cut may have torn.
    async fn write_both<R: Register>(
        &self,
        vote_slot: VoteSlot,
        block: Bytes,
    ) -> Result<bool, Error> {
        let both = self.read(vote_slot.disk, R::places(), Priority::Redo).await?;
        let order = |block: &[u8]| self.decode::<R>(block).map(|it| it.label().order);
        let is_second_worse =
            both.is_some_and(|it| order(&it[BLOCK_SIZE..]) < order(&it[..BLOCK_SIZE]));
        for index in if is_second_worse { [1, 0] } else { [0, 1] } {
            let place = Places::Leading(R::PLACE + index..R::PLACE + index + 1);
            if !self.write(vote_slot, place, block.clone(), Priority::Redo).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether some online vote slot holds anything but `value`, which the caller has written last.
    pub(crate) async fn is_register_damaged<R: Register>(&self, value: &R) -> Result<bool, Error> {
        let (quorum, copies) = self.read_all(R::places(), Priority::Background).await?;
        let right = value.block(self.format).repeat(2);
        let was_written = |vote_slot: &VoteSlot| {
            vote_slot.online && vote_slot.changed <= value.version().vote_layout.epoch
        };
        let mut copies =
            quorum.vote_slots.iter().zip(copies).filter(|(vote_slot, _)| was_written(vote_slot));
        Ok(copies.any(|(_, copy)| copy.is_some_and(|copy| copy != right)))
    }

    fn decode<R: Register>(&self, block: &[u8]) -> Option<R> {
        let label = self.format.label(block).filter(|label| label.kind == R::KIND)?;
        let body = Vec::from_iter(block::body(block)).concat();
        Some(codec::decode_prefix::<R>(&body).ok()?.0).filter(|value| value.label() == label)
    }
}
