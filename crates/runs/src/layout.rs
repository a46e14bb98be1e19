//! What a run consists of.
//!
//! ```text
//! run        segment | segment | ... | directory
//! segment    blocks of rows | block index, prefix ends, filter planes
//! ```
//!
//! The directory lists the segments, and the run's [`RunMeta`] says where the directory is. The block
//! index has, for each block but the first, a short key that parts it from the block before.
//! After the segments the directory lists their [`Seal`]s, unless the run is from before those. From level 6 on, the
//! checksums of each segment's further planes follow.

use std::fmt;
use std::ops::{AddAssign, Range};

use conclave_storage::RUN_FILE_PREFIX;
use conclave_types::{Incarnation, KeyRange, Member, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::file::PAYLOAD_SIZE;
use crate::filter::{self, KeyHash, PLANES, PLANES_MIN};
use crate::seal::{FurtherPlanes, Seal};

/// The version of every layout in this crate.
pub const FORMAT: u32 = 1;

/// Names a run. The number is drawn at random, as members' names repeat after a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// Once this member is gone, a run that is not listed never will be.
    pub maker: Member,
    pub number: u64,
}

impl RunId {
    pub fn file_name(self) -> String {
        format!("{RUN_FILE_PREFIX}{self}")
    }

    /// How the names of all its maker's files begin.
    pub(crate) fn file_prefix(maker: Member) -> String {
        format!("{RUN_FILE_PREFIX}{maker}.")
    }

    /// The run in the file with this name, if it holds one.
    pub fn of_file(name: &str) -> Option<Self> {
        let mut parts = name.strip_prefix(RUN_FILE_PREFIX)?.splitn(3, '.');
        let node = NodeId(parts.next()?.parse().ok()?);
        let maker = Member { node, incarnation: Incarnation(parts.next()?.parse().ok()?) };
        Some(Self { maker, number: u64::from_str_radix(parts.next()?, 16).ok()? })
    }
}

impl fmt::Display for RunId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{:016x}", self.maker, self.number)
    }
}

/// The count and the hash of a set of entries, in any order. Those of its parts add up to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub entries: u64,
    pub tombstones: u64,
    hash: u64,
}

impl Digest {
    pub(crate) fn of(key: KeyHash, value: Option<&[u8]>) -> Self {
        let hash = value.map_or(key.0, |value| xxhash_rust::xxh3::xxh3_64_with_seed(value, key.0));
        Self { entries: 1, tombstones: value.is_none().into(), hash }
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.entries += other.entries;
        self.tombstones += other.tombstones;
        self.hash = self.hash.wrapping_add(other.hash);
    }
}

/// All that is needed to open a run, and to decide what to do with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunMeta {
    pub id: RunId,
    /// From the first key to just after the last.
    pub keys: KeyRange,
    pub digest: Digest,
    /// How many blocks have been written. The file may be longer.
    pub blocks: u64,
    pub(crate) ends_bytes: u64,
    pub(crate) directory: Section,
}

impl RunMeta {
    pub fn bytes(&self) -> u64 {
        self.blocks * conclave_types::BLOCK_SIZE as u64
    }

    pub(crate) fn plane_bytes(&self) -> u64 {
        filter::plane_bytes(self.digest.entries as usize) as u64
    }
}

/// A range of a run's bytes, not counting the checksums between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Section {
    pub start: u64,
    pub length: u64,
}

impl Section {
    pub fn at_block(block: u64, length: usize) -> Self {
        Self { start: block * PAYLOAD_SIZE as u64, length: length as u64 }
    }

    pub fn blocks(self) -> Range<u64> {
        let payload = PAYLOAD_SIZE as u64;
        self.start / payload..(self.start + self.length).div_ceil(payload)
    }

    fn followed_by(self, length: u64) -> Self {
        Self { start: self.start + self.length, length }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    /// From the first key to just after the last.
    pub keys: KeyRange,
    /// The blocks of rows.
    pub blocks: Range<u64>,
    pub entries: u32,
    pub index_bytes: u32,
    /// Zero if the run was written without a prefixer.
    pub ends_bytes: u32,
    #[serde(skip)]
    pub seal: Option<Seal>,
}

impl Segment {
    pub fn index(&self) -> Section {
        Section::at_block(self.blocks.end, self.index_bytes as usize)
    }

    pub fn ends(&self) -> Section {
        self.index().followed_by(self.ends_bytes.into())
    }

    pub fn plane_bytes(&self) -> usize {
        filter::plane_bytes(self.entries as usize)
    }

    pub fn plane_count(&self) -> usize {
        self.seal.and_then(|seal| seal.further_planes).map_or(PLANES_MIN, |_| PLANES)
    }

    pub fn planes(&self, planes: Range<usize>) -> Section {
        let before = self.ends().followed_by((planes.start * self.plane_bytes()) as u64);
        before.followed_by((planes.len() * self.plane_bytes()) as u64)
    }
}

pub(crate) fn encode_directory(segments: &[Segment]) -> Vec<u8> {
    let mut bytes = codec::encode(&(segments, Vec::from_iter(segments.iter().map(|it| it.seal))));
    if let Some(further) =
        Option::<Vec<_>>::from_iter(segments.iter().map(|it| it.seal?.further_planes))
    {
        codec::encode_into(&further, &mut bytes);
    }
    bytes
}

pub(crate) fn decode_directory(bytes: &[u8]) -> Option<Vec<Segment>> {
    let (mut segments, rest): (Vec<Segment>, _) = codec::decode_prefix(bytes).ok()?;
    if !rest.is_empty() {
        let (mut seals, rest): (Vec<Option<Seal>>, _) = codec::decode_prefix(rest).ok()?;
        if !rest.is_empty() {
            let further: Vec<FurtherPlanes> = codec::decode(rest).ok()?;
            (further.len() == seals.len()).then_some(())?;
            for (seal, further) in seals.iter_mut().zip(further) {
                seal.as_mut()?.further_planes = Some(further);
            }
        }
        (seals.len() == segments.len()).then_some(())?;
        segments.iter_mut().zip(seals).for_each(|(segment, seal)| segment.seal = seal);
    }
    Some(segments)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_directories() {
        conclave_simulator::fuzz_codec!(RunMeta, Vec<Segment>);
    }
}
