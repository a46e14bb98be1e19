//! What each file of the disk group is for, and so which layer can judge its blocks.

use conclave_pages::{DATA_FILE, OFFLOAD_PREFIX, STRANDED_PREFIX, WITNESS_FILE, ring_of_file};
use conclave_runs::RunId;
use conclave_storage::{FileMap, Kind};
use conclave_types::NodeId;

use crate::scrub::BOOKMARK_FILE;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// One of `conclave fs`.
    Plain,
    Pages,
    OffloadedPages,
    Witness,
    StrandedRedo,
    Redo(NodeId),
    Run(RunId),
    ScrubBookmark,
    Stream,
}

impl Role {
    /// An error describes a file that no layer owns.
    pub fn of(file: &FileMap) -> Result<Self, String> {
        let name = &file.name[..];
        let role = match (file.options.kind, name) {
            (Kind::Plain, _) => Some(Self::Plain),
            (Kind::Database, DATA_FILE) => Some(Self::Pages),
            (Kind::Database, WITNESS_FILE) => Some(Self::Witness),
            (Kind::Database, BOOKMARK_FILE) => Some(Self::ScrubBookmark),
            (Kind::Database, _) if name.starts_with(OFFLOAD_PREFIX) => Some(Self::OffloadedPages),
            (Kind::Database, _) if name.starts_with(STRANDED_PREFIX) => Some(Self::StrandedRedo),
            (Kind::Database, _) if name.starts_with(conclave_stream::FILE_PREFIX) => {
                Some(Self::Stream)
            }
            (Kind::Database, _) => {
                ring_of_file(name).map(Self::Redo).or(RunId::of_file(name).map(Self::Run))
            }
        };
        role.ok_or_else(|| format!("{name:?} is no file of the database, so nothing can check it"))
    }
}
