//! What can go wrong.

use std::io;

use conclave_types::{DiskId, Epoch, Member};
use serde::{Deserialize, Serialize};

/// Why a request failed.
///
/// A write or a durable control request that fails may still have taken effect, in whole or in
/// part, unless the variant says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The connection was refused or broke.
    #[error("cannot reach the disk: {0}")]
    Unreachable(String),
    #[error("the disk does not answer")]
    Silent,
    #[error("the connection to the disk was closed by this node")]
    ClientClosed,
    /// The request was not sent, and had no effect.
    #[error("too many requests are waiting for the disk")]
    Overloaded,
    /// The request had no effect.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// The request had no effect.
    #[error("{length} bytes at {offset} are not whole blocks of a disk of {capacity} bytes")]
    OutOfRange { offset: u64, length: u64, capacity: u64 },
    #[error("that address serves disk {found}, not disk {expected}")]
    WrongDisk { expected: DiskId, found: DiskId },
    #[error("the disk has not been opened since it started")]
    Closed,
    #[error("the disk has restarted, and may have lost writes that were not durable")]
    Rebooted,
    /// This is final: the member will never be admitted again.
    #[error("member {0} has been fenced")]
    Revoked(Member),
    /// The disk's record does not name the member, and may simply be behind.
    #[error("the disk's fence record does not admit this member")]
    NotAdmitted { epoch: Option<Epoch> },
    /// The fence of `epoch` is complete on this disk.
    #[error("the disk already holds the newer record of epoch {epoch}")]
    Superseded { epoch: Epoch },
    #[error("the disk holds a different record for epoch {epoch}")]
    Conflict { epoch: Epoch },
    #[error("the record would readmit the fenced member {0}")]
    Resurrection(Member),
    #[error("the disk's device has no space left")]
    Full,
    #[error("the disk's device failed: {0}")]
    Device(String),
    /// The disk does not say this itself: it never looks inside a record.
    #[error("it holds another database, or another history of this one")]
    OtherHistory,
    #[error(transparent)]
    OtherRelease(conclave_transport::OtherRelease),
    /// Nor does it say this.
    #[error("`conclave sites open` was interrupted before it came to this disk")]
    NotYetOpened,
    /// Nor this: the two ends do not accept each other's key or certificate.
    #[error("{}: {}", Error::REFUSED, .0)]
    Refused(String),
}

impl Error {
    /// How [`Self::Refused`] begins.
    pub const REFUSED: &str = "the disk refuses this host";

    pub(crate) fn too_large(what: &str, length: u64, limit: usize) -> Self {
        Self::Invalid(format!("{what} of {length} bytes exceeds the limit of {limit}"))
    }
}

impl From<conclave_transport::Error> for Error {
    fn from(error: conclave_transport::Error) -> Self {
        match error {
            conclave_transport::Error::TimedOut => Self::Silent,
            conclave_transport::Error::OtherRelease(other) => Self::OtherRelease(other),
            other if other.is_about_credentials() => Self::Refused(other.to_string()),
            other => Self::Unreachable(other.to_string()),
        }
    }
}

/// Why a disk server cannot start. It has changed nothing on a device that holds anything.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error("cannot use the device: {0}")]
    Device(#[from] io::Error),
    #[error("the device has {size} bytes, and needs at least {needed}")]
    TooSmall { size: u64, needed: u64 },
    #[error(
        "the device holds something other than a Conclave disk; to use it all the same, zero its \
         first MiB"
    )]
    NotBlank,
    #[error(
        "both copies of the disk's header are damaged; zero its first MiB to bring it back as a \
         blank disk, which is then refilled from its mirrors"
    )]
    Damaged,
    #[error("the disk has format version {0}, which this version of Conclave does not know")]
    UnknownVersion(u32),
    #[error(transparent)]
    Outdated(#[from] conclave_transport::Outdated),
    #[error("the device belongs to another cluster")]
    OtherCluster,
    #[error("the device is disk {found} of this cluster, not disk {expected}")]
    OtherDisk { expected: DiskId, found: DiskId },
}
