//! How a transaction can fail.

use crate::KEY_LENGTH_MAX;

/// Every error but [`Error::Unknown`] means that the transaction had no effect.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// The instance that ran it for another has stopped because of it. It had no effect.
    #[error("the transaction met a bug, which stopped the instance that ran it")]
    Fatal,
    /// Call `restart` and run again.
    #[error("what the transaction read has changed")]
    Conflict,
    /// Only while notes are checked. Wait for the holders, and try again.
    #[error("another transaction may hold a lock that this one needs")]
    Locked,
    #[error("the transaction met conflicts for too long")]
    Starved,
    #[error("this instance is not serving, or the data is being recovered")]
    Unavailable,
    #[error("the outcome of the transaction is unknown")]
    Unknown,
    #[error("the transaction is too large for this instance's memory")]
    TooLarge,
    #[error("a key of {0} bytes is longer than the limit of {KEY_LENGTH_MAX}")]
    KeyTooLong(usize),
    #[error("a key was loaded twice")]
    DuplicateKey(Vec<u8>),
    #[error("the disk group is full")]
    NoSpace,
    #[error("{0}")]
    Corrupt(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<conclave_pages::Error> for Error {
    fn from(error: conclave_pages::Error) -> Self {
        use conclave_pages::Error as Pages;
        match error {
            Pages::Evicted | Pages::Unavailable => Self::Unavailable,
            Pages::NoSpace => Self::NoSpace,
            Pages::TooLarge => Self::TooLarge,
            Pages::Corrupt(_) | Pages::Storage(_) | Pages::DamagedMetadata(_) => {
                Self::Corrupt(error.to_string())
            }
        }
    }
}

impl From<conclave_tree::Error> for Error {
    fn from(error: conclave_tree::Error) -> Self {
        match error {
            conclave_tree::Error::Pages(error) => error.into(),
            // Whatever told the transaction of this tree has changed since.
            conclave_tree::Error::Destroyed(_) => Self::Conflict,
            damage => Self::Corrupt(damage.to_string()),
        }
    }
}

impl From<conclave_runs::Error> for Error {
    fn from(error: conclave_runs::Error) -> Self {
        use conclave_runs::Error as Runs;
        match error {
            Runs::Deleted(_) => Self::Conflict,
            Runs::Unreadable => Self::Unavailable,
            Runs::Storage(error) => conclave_pages::Error::from(error).into(),
            Runs::Damaged(..) => Self::Corrupt(error.to_string()),
        }
    }
}

impl From<conclave_cluster::Evicted> for Error {
    fn from(_: conclave_cluster::Evicted) -> Self {
        Self::Unavailable
    }
}
