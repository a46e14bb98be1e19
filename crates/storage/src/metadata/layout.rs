//! The shape of a disk group: which disks mirror each other, and where its metadata is.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use conclave_cluster::View;
use conclave_types::{BLOCK_SIZE, DiskId, codec};
use serde::{Deserialize, Serialize};

use super::map::{ExtentMap, Mirrors};
use super::space::{Space, disks_of};
use crate::Error;
use crate::mirror::Span;

/// The version of every format of this crate: the root, the frames of the log and what they hold.
const FORMAT_VERSION: u32 = 6;

/// Leaves room for the log, however little the catalog holds.
const METADATA_SIZE_MIN: u64 = 256 << 10;

/// What the storage manager keeps in the epoch record, beside the map of the metadata file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Root {
    pub extent_size: u64,
    /// Drawn at format time. Every frame's checksum starts from it, so that nothing that the
    /// disks held before can pass for metadata.
    pub salt: u32,
}

impl Root {
    pub fn new(extent_size: u64, salt: u32) -> Result<Self, Error> {
        if !extent_size.is_power_of_two() || extent_size < BLOCK_SIZE as u64 {
            return Err(Error::CannotFormat(format!("{extent_size} is not a valid extent size")));
        }
        Ok(Self { extent_size, salt })
    }

    pub fn encode(&self, metadata: &Halves) -> Vec<u8> {
        codec::encode(&(FORMAT_VERSION, self, &metadata.extents))
    }

    pub fn decode(bytes: &[u8]) -> Result<(Self, Halves), Error> {
        let damaged = |error| Error::Damaged(format!("the epoch record holds no root ({error})"));
        let (root, extents): (Self, _) = match codec::decode_prefix(bytes).map_err(damaged)? {
            (FORMAT_VERSION, rest) => codec::decode(rest).map_err(damaged),
            (version, _) => Err(Error::Damaged(format!(
                "it has format {version}, and this program knows only format {FORMAT_VERSION}"
            ))),
        }?;
        let halves = Halves { extent_size: root.extent_size, extents };
        Ok((root, halves))
    }
}

/// Where the metadata lies. Its extents go to the two halves in turn, so both grow at their ends.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Halves {
    pub extent_size: u64,
    pub extents: ExtentMap,
}

impl Halves {
    /// Finds room for at least `size` bytes on each of the `vote_disks`.
    pub fn plan(
        space: &Space,
        geometry: &Geometry,
        vote_disks: &BTreeSet<DiskId>,
        size: u64,
    ) -> Result<Self, Error> {
        if vote_disks.len() < 3 {
            return Err(Error::CannotFormat("it needs at least three vote disks".to_owned()));
        }
        let extent_size = geometry.extent_size;
        let count = size.max(METADATA_SIZE_MIN).div_ceil(extent_size).next_multiple_of(2);
        Ok(Self { extent_size, extents: space.plan_on(geometry, vote_disks, count)? })
    }

    /// Of each half.
    pub fn size(&self) -> u64 {
        self.extents.len() / 2 * self.extent_size
    }

    /// Where some whole blocks of a half are.
    pub fn spans(&self, half: u64, bytes: Range<u64>) -> Vec<Span> {
        let span = |(index, bytes)| Span {
            mirrors: self.extents.mirrors(2 * index + half),
            shadows: Mirrors::new(),
            bytes,
        };
        Span::cut(bytes, self.extent_size).map(span).collect()
    }
}

/// The disks as the allocator sees them. It is read afresh from the view for each allocation, so
/// disks that join the group are used at once.
#[derive(Clone, Debug)]
pub(crate) struct Geometry {
    pub extent_size: u64,
    pub disks: BTreeMap<DiskId, DiskShape>,
    /// The first two copies of every extent are on one of these.
    pub pairs: Vec<[DiskId; 2]>,
}

#[derive(Clone, Debug)]
pub(crate) struct DiskShape {
    /// Equal for disks that may fail together.
    pub failure_group: u16,
    /// Zero in a cluster without zones.
    pub zone: u16,
    pub extents: u32,
    /// Otherwise it has only a vote and the files that go with one, and is in no pair.
    pub holds_data: bool,
    /// So many of its free extents are kept for those files.
    pub spared: u32,
}

impl DiskShape {
    pub fn new(failure_group: u16, extents: u64, holds_data: bool) -> Self {
        let extents = u32::try_from(extents).unwrap_or(u32::MAX);
        Self { failure_group, zone: 0, extents, holds_data, spared: 0 }
    }

    pub fn zoned_as_in(self, view: &View) -> Self {
        Self { zone: view.zones.of_group(self.failure_group), ..self }
    }
}

impl Geometry {
    /// Of the disks that hold data.
    pub fn capacity_bytes(&self) -> u64 {
        self.disks
            .values()
            .filter(|disk| disk.holds_data)
            .map(|disk| u64::from(disk.extents) * self.extent_size)
            .sum()
    }

    pub fn of(view: &View, extent_size: u64) -> Self {
        let shape = |disk: &conclave_cluster::Disk| {
            DiskShape::new(disk.failure_group, disk.capacity / extent_size, disk.holds_data)
                .zoned_as_in(view)
        };
        Self {
            extent_size,
            disks: view.disks.iter().map(|(id, disk)| (*id, shape(disk))).collect(),
            pairs: view.mirror_sets.iter().filter_map(|set| set[..].try_into().ok()).collect(),
        }
    }

    pub fn fail_together(&self, one: DiskId, other: DiskId) -> bool {
        self.disks[&one].failure_group == self.disks[&other].failure_group
    }

    /// Whether they are in different failure groups, and in different zones if there are any.
    pub fn may_mirror(&self, one: DiskId, other: DiskId) -> bool {
        let zone = self.disks[&one].zone;
        !self.fail_together(one, other) && (zone == 0 || zone != self.disks[&other].zone)
    }

    /// Just these pairs, and their disks. Only a disk in a mirror set is repaired from its mirrors
    /// when it restarts, so no other may hold even a third copy.
    pub fn only(mut self, pairs: Vec<[DiskId; 2]>) -> Self {
        self.disks.retain(|disk, _| pairs.as_flattened().contains(disk));
        Self { pairs, ..self }
    }

    pub fn has_pair(&self, [one, other]: [DiskId; 2]) -> bool {
        self.pairs.contains(&[one, other]) || self.pairs.contains(&[other, one])
    }

    /// Whether these copies are in different failure groups, and the first two on a pair.
    pub fn allows(&self, lane: &[DiskId]) -> bool {
        let group = |disk: &DiskId| Some(self.disks.get(disk)?.failure_group);
        let groups: BTreeSet<u16> = lane.iter().filter_map(group).collect();
        groups.len() == lane.len() && self.has_pair([lane[0], lane[1]])
    }

    pub fn is_safe(&self, extents: &ExtentMap) -> bool {
        extents.lanes().all(|(_, lane)| self.allows(&disks_of(lane)))
    }

    /// Gives every disk a partner in another failure group, and only one where the numbers allow:
    /// the fewer pairs there are, the less likely two failed disks are to be one of them.
    pub fn choose_pairs(&self) -> Vec<[DiskId; 2]> {
        let mut disks: Vec<DiskId> = self.disks.keys().copied().collect();
        disks.retain(|disk| self.disks[disk].holds_data);
        disks.sort_by_key(|disk| (self.disks[disk].zone, self.disks[disk].failure_group));
        // Disks half the list apart differ in failure group unless one group is the majority.
        let (front, back) = disks.split_at(disks.len().div_ceil(2));
        let mut pairs: Vec<[DiskId; 2]> = (front.iter().zip(back))
            .filter(|(one, other)| self.may_mirror(**one, **other))
            .map(|(one, other)| [*one, *other])
            .collect();
        disks.retain(|disk| !pairs.as_flattened().contains(disk));
        // A disk left over shares the disks of some pair, so that three disks fill evenly.
        for (single, pair) in disks.into_iter().zip(pairs.clone().into_iter().cycle()) {
            let partners = pair.into_iter().filter(|disk| self.may_mirror(single, *disk));
            pairs.extend(partners.map(|partner| [single, partner]));
        }
        pairs
    }

    /// Paired disks of `extents` each, one for each entry of `failure_groups`.
    #[cfg(test)]
    pub fn example(failure_groups: &[u16], extents: u32) -> Self {
        let shapes = failure_groups
            .iter()
            .map(|&failure_group| DiskShape::new(failure_group, extents.into(), true));
        let disks = (1..).map(DiskId).zip(shapes).collect();
        let unpaired = Self { extent_size: BLOCK_SIZE as u64, disks, pairs: Vec::new() };
        Self { pairs: unpaired.choose_pairs(), ..unpaired }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn a_root_of_an_unknown_format_is_refused() {
        let Err(error) = Root::decode(&codec::encode(&(99_u32, "anything"))) else { panic!() };
        assert!(error.to_string().contains("format 99, and this program knows only"), "{error}");
    }

    proptest! {
        #[test]
        fn every_disk_gets_a_partner_in_another_failure_group(
            groups in prop::collection::vec(0..4_u16, 2..12),
        ) {
            prop_assume!(groups.iter().any(|group| *group != groups[0]));
            let geometry = Geometry::example(&groups, 1);
            let pairs = &geometry.pairs;
            prop_assert!(pairs.iter().all(|[one, other]| !geometry.fail_together(*one, *other)));
            prop_assert!(geometry.disks.keys().all(|disk| pairs.as_flattened().contains(disk)));
        }
    }

    #[test]
    fn an_even_spread_of_disks_gives_each_one_partner() {
        let groups: Vec<u16> = (0..24).map(|disk| disk % 3).collect();
        assert_eq!(Geometry::example(&groups, 1).pairs.len(), 12);
    }

    #[test]
    fn a_root_of_another_format_is_refused() {
        let geometry = Geometry::example(&[0, 1, 2], 1000);
        let (root, disks) = (Root::new(4096, 7).unwrap(), geometry.disks.keys().copied().collect());
        let metadata = Halves::plan(&Space::default(), &geometry, &disks, 0).unwrap();
        let mut bytes = root.encode(&metadata);
        assert_eq!(Root::decode(&bytes), Ok((root, metadata)));
        bytes[0] += 1;
        assert!(Root::decode(&bytes).unwrap_err().to_string().contains("knows only"));
    }

    #[test]
    fn fuzz_roots() {
        conclave_simulator::fuzz_codec!((Root, ExtentMap));
    }
}
