//! Verifying a disk group that is in use.

use std::fmt;
use std::sync::Arc;

use conclave_disk::TRANSFER_MAX;
use conclave_types::DiskId;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::protocol::ControlRequest;
use crate::{Error, File, FileMap, Kind};

/// What a check found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    pub files: u64,
    pub extents: u64,
    /// The disks that were not online throughout, so that some copies may not have been looked at.
    pub unchecked_disks: Vec<DiskId>,
    pub problems: Vec<Problem>,
}

impl CheckReport {
    /// Whether nothing is wrong any more.
    pub fn is_sound(&self) -> bool {
        self.problems.iter().all(|problem| problem.repaired)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub description: String,
    pub repaired: bool,
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let outcome = if self.repaired { " (repaired)" } else { "" };
        write!(formatter, "{}{outcome}", self.description)
    }
}

/// The mirrors of database files are left to their owners, who know which blocks matter, when they
/// are at rest, and which copy is right.
pub(crate) async fn run(node: &Arc<Node>, repair: bool) -> Result<CheckReport, Error> {
    let outset = node.disks.outset().await?;
    let mut problems: Vec<Problem> = node.ask_control(ControlRequest::Check { repair }).await?;
    let files = node.list(false).await?;
    for map in files.iter().filter(|map| map.options.kind == Kind::Plain) {
        let file = File::from_id(node, map.id).await?;
        file.refresh_sums().await?;
        let file = &file;
        let check = |index| async move {
            Ok::<_, Error>((check_extent(node, file, map, index, repair).await?, index))
        };
        let mut flawed: Vec<(Extent, u64)> = stream::iter(0..map.extents.len())
            .map(check)
            .buffer_unordered(node.settings.batch_extents)
            .try_filter(|(found, _)| std::future::ready(*found > Extent::Equal))
            .try_collect()
            .await?;
        flawed.sort_unstable();
        for alike in flawed.chunk_by(|one, other| one.0 == other.0) {
            let ((found, first), count, name) = (alike[0], alike.len(), &map.name);
            let description = format!(
                "copies of {name:?} are damaged in {count} extents, from extent {first} on"
            );
            problems.push(Problem { description, repaired: found == Extent::Repaired });
        }
    }
    Ok(CheckReport {
        files: files.len() as u64,
        extents: files.iter().map(|map| map.extents.len()).sum(),
        unchecked_disks: node.disks.left_out_since(&outset).await?,
        problems,
    })
}

/// What the copies of one extent of a plain file were found to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Extent {
    /// Zeros by the word of its disks and of its checksums, and so not read.
    Hole,
    Equal,
    Repaired,
    /// A copy is damaged, and has not been repaired.
    Unequal,
}

pub(crate) async fn check_extent(
    node: &Node,
    file: &File,
    map: &FileMap,
    index: u64,
    repair: bool,
) -> Result<Extent, Error> {
    let extent_size = node.root.extent_size;
    let bytes = index * extent_size..(index + 1) * extent_size;
    // A device may have discarded what was written, so its word alone is not enough.
    if index >= map.extents.len()
        || node.disks.is_hole(&map.extents.mirrors(index)).await?
            && file.has_sound_sums_of_zeros(bytes.clone()).await?
    {
        return Ok(Extent::Hole);
    }
    let step = extent_size.min(TRANSFER_MAX as u64);
    let mut found = Extent::Equal;
    for start in bytes.step_by(step as usize) {
        found = found.max(file.check(start..start + step, repair).await?);
    }
    Ok(found)
}
