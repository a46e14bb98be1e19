//! What can go wrong.

use conclave_cluster::Evicted;
use serde::{Deserialize, Serialize};

use crate::Mistake;

/// Why a request failed. With the exception of [`Error::Evicted`], it changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request may or may not have taken effect.
    #[error("this instance has been evicted from the cluster")]
    Evicted,
    #[error(
        "the disk group is out of space: {needed} more bytes with {copies} copies do not fit in \
         the {free} free bytes of all disks together"
    )]
    NoSpace { needed: u64, copies: u8, free: u64 },
    #[error("the disk group cannot describe any more files or extents: delete some files")]
    MetadataFull,
    #[error("no file is named {0:?}")]
    NotFound(String),
    #[error("a file named {0:?} exists already")]
    AlreadyExists(String),
    #[error("{0:?} is not a valid file name: use 1 to 255 letters, digits, '.', '_' or '-'")]
    BadName(String),
    #[error("{length} bytes at offset {offset} are past the end of {name:?}, whose size is {size}")]
    PastEnd { name: String, offset: u64, length: u64, size: u64 },
    #[error("offsets and sizes in {0:?} must be multiples of 4096")]
    Unaligned(String),
    #[error("{name:?} is already larger ({size} bytes): truncate it instead")]
    WouldShrink { name: String, size: u64 },
    #[error("{name:?} is smaller than that ({size} bytes): extend it instead")]
    WouldGrow { name: String, size: u64 },
    #[error("a file has 2 or 3 copies, not {0}")]
    BadCopies(u8),
    #[error("{0} copies need disks in {0} different failure groups")]
    TooFewFailureGroups(u8),
    #[error("no disk that holds a copy of these blocks can read them")]
    Unreadable,
    #[error(
        "no online copy of {name:?} matches its checksum at offset {offset}: bring back any disk \
         that is away, or write the whole 4096 bytes there again"
    )]
    Rotten { name: String, offset: u64 },
    #[error("the disk group's metadata is damaged: {0}")]
    Damaged(String),
    #[error("the disk group cannot be formatted: {0}")]
    CannotFormat(String),
    #[error(transparent)]
    Mistake(#[from] Mistake),
    #[error("the cluster refused: {0}")]
    Refused(String),
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}
