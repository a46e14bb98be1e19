//! Tying a segment's filter and prefix ends to its rows (invariant 7).
//!
//! A block's checksum shows only that the disks have kept what they were given. A filter that was wrong
//! by then says "absent" of a key that is there, and nobody who believes it reads the rows.

use std::ops::Range;

use conclave_storage::Priority;
use crc32c::crc32c;
use serde::{Deserialize, Serialize};

use crate::filter::{self, KeyHash, PLANES, PLANES_MIN};
use crate::layout::Segment;
use crate::run::Directory;
use crate::{Result, Run};

/// The checksums of one segment's prefix ends and planes, as they were when they were built.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    ends: u32,
    planes: [u32; PLANES_MIN],
    /// The directory lists them apart, since earlier releases' seals end before them.
    #[serde(skip)]
    pub further_planes: Option<FurtherPlanes>,
}

pub(crate) type FurtherPlanes = [u32; PLANES - PLANES_MIN];

impl Seal {
    /// The planes are tested after they have been summed, so no change to them escapes both.
    pub fn new(ends: &[u8], planes: &[u8], hashes: &[KeyHash]) -> Self {
        let planes = Vec::from_iter(planes.chunks(filter::plane_bytes(hashes.len())));
        let sums = Vec::from_iter(planes.iter().map(|plane| crc32c(plane)));
        let has_all = hashes.iter().all(|&hash| filter::all_may_contain(&planes, hash));
        assert!(has_all, "invariant 7: a new filter lacks a key");
        let (first, further) = sums.split_first_chunk().expect("every filter has so many planes");
        Self { ends: crc32c(ends), planes: *first, further_planes: further.try_into().ok() }
    }

    fn of_plane(&self, number: usize) -> Option<u32> {
        self.planes.iter().chain(self.further_planes.iter().flatten()).nth(number).copied()
    }
}

impl Run {
    /// These planes of a segment, one after another. One that has changed lets every key pass.
    pub(crate) async fn read_planes(
        &self,
        (directory, segment): (&Directory, &Segment),
        planes: Range<usize>,
        priority: Priority,
    ) -> Result<Box<[u8]>> {
        let section = segment.planes(planes.clone());
        let mut bytes = self.read_section(&directory.file, section, priority).await?;
        for (number, plane) in planes.zip(bytes.chunks_mut(segment.plane_bytes())) {
            if segment.seal.is_some_and(|seal| seal.of_plane(number) != Some(crc32c(plane))) {
                self.store.runtime().probe("runs: a filter is not the one that was built");
                plane.fill(0);
            }
        }
        Ok(bytes)
    }

    /// If they have changed, the result is malformed, and so rules nothing out.
    pub(crate) async fn read_ends(
        &self,
        (directory, segment): (&Directory, &Segment),
    ) -> Result<Box<[u8]>> {
        let ends = self.read_section(&directory.file, segment.ends(), Priority::Background).await?;
        let has_changed = segment.seal.is_some_and(|seal| seal.ends != crc32c(&ends));
        Ok(if has_changed { Box::default() } else { ends })
    }
}
