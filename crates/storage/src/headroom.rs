//! The free space that is kept for freeing more.
//!
//! Rows in immutable files are deleted by writing: first tombstones, and then the files anew. So a group
//! that has such files refuses to grow a little before it is full. Each step towards freeing space may go
//! further into that headroom than the step before, and so can never block the next.
//!
//! Work that can wait stops sooner still, by the *slack*. However many members do it at once, it therefore
//! never takes the space that a client's write is about to need.

use serde::{Deserialize, Serialize};

use crate::metadata::catalog::Catalog;
use crate::metadata::layout::Geometry;
use crate::metadata::map::{FileMap, Kind, Location, Placement};
use crate::{Error, SearchedSpace};

/// Begins the name of each file that is freed by being written anew.
pub const RUN_FILE_PREFIX: &str = "db/runs/";

/// What new extents are wanted for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Runs that nobody is waiting for.
    Tidying,
    /// The same, but they take the place of others.
    Merging,
    #[default]
    Growth,
    /// Pages for tombstones, and runs of the rows that lie beneath a large delete.
    Deleting,
    /// A run of tombstones.
    FlushingDeletes,
    /// Runs that take the place of others, in order to free space.
    Compacting,
    /// Data that would otherwise be lost; or, on tight disks, runs in the place of others that have one copy.
    Rescuing,
}

impl Purpose {
    /// Whether what it writes replaces runs, which are then deleted.
    pub fn rewrites_runs(self) -> bool {
        matches!(self, Self::Merging | Self::Compacting)
    }

    /// How much it must leave free.
    fn leaves(self, headroom: u64, slack: u64) -> u64 {
        match self {
            Self::Tidying | Self::Merging => headroom + slack,
            Self::Growth => headroom,
            Self::Deleting => headroom / 4 * 3,
            Self::FlushingDeletes => headroom / 2,
            Self::Compacting | Self::Rescuing => 0,
        }
    }
}

/// In bytes of all disks together: an eighth of what the logs leave of a small group, a sixty-fourth of a
/// large one, and nothing of one without runs.
pub(crate) fn headroom_bytes(catalog: &Catalog, geometry: &Geometry) -> u64 {
    let holds_data =
        |copy: &&Location| geometry.disks.get(&copy.disk).is_some_and(|it| it.holds_data);
    let copies_of = |file: &FileMap| match file.options.placement {
        Placement::Pairs => u64::from(file.options.copies),
        Placement::VoteDisks => {
            file.extents().next().map_or(0, |it| it.iter().filter(holds_data).count() as u64)
        }
    };
    let bytes_of = |is_counted: fn(&FileMap) -> bool| -> u64 {
        let files = catalog.contents().files.values().filter(|file| is_counted(file));
        let copies = files.map(|file| file.extents.len() * copies_of(file));
        copies.sum::<u64>() * geometry.extent_size
    };
    let run_bytes = bytes_of(|file| file.name.starts_with(RUN_FILE_PREFIX));
    let log_bytes =
        bytes_of(|file| file.options.kind == Kind::Database && file.options.copies != 2);
    let capacity = geometry.capacity_bytes().saturating_sub(log_bytes);
    (capacity / 8).min((4 << 30) + capacity / 64).min(8 * run_bytes)
}

pub(crate) fn slack_bytes(geometry: &Geometry) -> u64 {
    (geometry.capacity_bytes() / 8).min(1 << 30)
}

/// Whether tidying might be refused, as it could not have half as much as the slack.
pub(crate) fn is_tight(catalog: &Catalog, geometry: &Geometry) -> bool {
    let count = (slack_bytes(geometry) / 4).div_ceil(geometry.extent_size);
    leave_headroom(catalog, geometry, (count, 2), Purpose::Tidying).is_err()
}

/// Fails if taking `count` extents would leave too little. Only space that can be mirrored counts.
pub(crate) fn leave_headroom(
    catalog: &Catalog,
    geometry: &Geometry,
    (count, copies): (u64, u8),
    purpose: Purpose,
) -> Result<(), Error> {
    let kept = purpose.leaves(headroom_bytes(catalog, geometry), slack_bytes(geometry));
    let pairs = (count * u64::from(copies) + kept / geometry.extent_size) / 2;
    if count == 0 || kept == 0 {
        return Ok(());
    }
    catalog.space().plan(geometry, pairs, 2).map(drop).map_err(|error| match error {
        Error::NoSpace { free, .. } => {
            let needed = count * geometry.extent_size;
            Error::NoSpace {
                needed,
                place: SearchedSpace::Pairs { copies },
                free: free.saturating_sub(kept),
            }
        }
        other => other,
    })
}
