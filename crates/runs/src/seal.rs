//! Tying a segment's filter and prefix ends to its rows (invariant 7).
//!
//! A block's checksum shows only that the disks have kept what they were given. A filter that was wrong
//! by then says "absent" of a key that is there, and nobody who believes it reads the rows.

use std::ops::Range;

use conclave_storage::Priority;
use crc32c::crc32c;
use serde::{Deserialize, Serialize};

use crate::filter::{self, KeyHash, PLANES};
use crate::layout::Segment;
use crate::run::Directory;
use crate::{Result, Run};

/// The checksums of one segment's prefix ends and planes, as they were when they were built.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Seal {
    ends: u32,
    planes: [u32; PLANES],
}

impl Seal {
    /// The planes are tested after they have been summed, so no change to them escapes both.
    pub fn new(ends: &[u8], planes: &[u8], hashes: &[KeyHash]) -> Self {
        let plane = |number| planes.chunks(planes.len() / PLANES).nth(number).expect("a plane");
        let seal = Self { ends: crc32c(ends), planes: std::array::from_fn(|it| crc32c(plane(it))) };
        let planes = std::array::from_fn(plane);
        let has_all = hashes.iter().all(|&hash| filter::all_may_contain(planes, hash));
        assert!(has_all, "invariant 7: a new filter lacks a key");
        seal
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
            if segment.seal.is_some_and(|seal| seal.planes[number] != crc32c(plane)) {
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
