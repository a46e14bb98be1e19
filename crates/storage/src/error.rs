//! What can go wrong.

use conclave_cluster::Evicted;
use conclave_types::DiskId;
use serde::{Deserialize, Serialize};

use crate::Mistake;

/// Why a request failed. With the exception of [`Error::Evicted`], it changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The request may or may not have taken effect.
    #[error("this instance has been evicted from the cluster")]
    Evicted,
    #[error("the disk group is out of space: {}", place.shortage(*needed, *free))]
    NoSpace { needed: u64, place: SearchedSpace, free: u64 },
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

/// Where space was looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SearchedSpace {
    Pairs {
        copies: u8,
    },
    /// Those of which both disks are online.
    WholePairs,
    VoteDisk(DiskId),
}

impl SearchedSpace {
    fn shortage(self, needed: u64, free: u64) -> String {
        let (copies, place) = match self {
            Self::Pairs { copies } => {
                (format!(" with {copies} copies"), "all disks together".to_owned())
            }
            Self::WholePairs => (String::new(), "the pairs that have both disks online".to_owned()),
            Self::VoteDisk(disk) => (String::new(), format!("vote disk {disk}")),
        };
        format!("{needed} more bytes{copies} do not fit in the {free} free bytes of {place}")
    }
}

impl From<Evicted> for Error {
    fn from(_: Evicted) -> Self {
        Self::Evicted
    }
}
