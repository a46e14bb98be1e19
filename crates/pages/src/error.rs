//! Why a request failed.

use crate::page::PageId;

/// None of these changes any page.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("this instance is no longer a member of the cluster")]
    Evicted,
    #[error("a failure has blocked the request for too long")]
    Unavailable,
    #[error("the disk group is full")]
    NoSpace,
    #[error("the request needs more than the cache or the log can hold")]
    TooLarge,
    #[error("page {0} has no sound copy")]
    Corrupt(PageId),
    /// The data file or a log is missing or damaged.
    #[error("{0}")]
    Storage(String),
    /// No member can take the disk group over.
    #[error("{0}")]
    DamagedMetadata(String),
}

impl From<conclave_cluster::Evicted> for Error {
    fn from(_: conclave_cluster::Evicted) -> Self {
        Self::Evicted
    }
}

impl From<conclave_storage::Error> for Error {
    fn from(error: conclave_storage::Error) -> Self {
        match error {
            conclave_storage::Error::Evicted => Self::Evicted,
            conclave_storage::Error::NoSpace { .. } => Self::NoSpace,
            conclave_storage::Error::Damaged(_) => Self::DamagedMetadata(error.to_string()),
            other => Self::Storage(other.to_string()),
        }
    }
}

impl From<conclave_redo::Error> for Error {
    fn from(error: conclave_redo::Error) -> Self {
        match error {
            conclave_redo::Error::Evicted => Self::Evicted,
            conclave_redo::Error::TooLarge { .. } => Self::TooLarge,
            conclave_redo::Error::Storage(error @ conclave_storage::Error::Damaged(_)) => {
                error.into()
            }
            other => Self::Storage(other.to_string()),
        }
    }
}
