//! How commands reach into a running instance.
//!
//! A connection starts with an `Opening`. Either that asks something of the process, or it
//! attaches the connection to the present incarnation, with which it then ends.

mod client;
mod server;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_storage::FileMap;
use conclave_types::{Epoch, Level, Member, NodeId};
use serde::{Deserialize, Serialize};

pub use self::client::{Session, ask_for_reading, ask_for_statements, ask_to_drain};
pub(crate) use self::client::{ask_for_report, ask_for_takeover};
pub(crate) use self::server::serve;

use crate::monitor::Progress;
use crate::scrub::{Order, Scrub};
use crate::status::Activity;

/// The most bytes that one request reads or writes.
pub const TRANSFER_MAX: usize = 1 << 20;

/// Of those who have proved who they are. A segment of the change stream is as large as any commit.
const MESSAGE_BYTES_MAX: usize = 1 << 30;

/// Why a request did not succeed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// It had no effect.
    #[error("{0}")]
    Failed(String),
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
}

impl From<conclave_storage::Error> for Error {
    fn from(error: conclave_storage::Error) -> Self {
        match error {
            conclave_storage::Error::Evicted => Self::Unknown(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

impl From<conclave_cluster::ProposeError> for Error {
    fn from(error: conclave_cluster::ProposeError) -> Self {
        match error {
            conclave_cluster::ProposeError::Evicted(_) => Self::Unknown(error.to_string()),
            conclave_cluster::ProposeError::Refused(_) => Self::Failed(error.to_string()),
        }
    }
}

impl From<conclave_pages::Error> for Error {
    fn from(error: conclave_pages::Error) -> Self {
        match error {
            conclave_pages::Error::Evicted => Self::Unknown(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

#[derive(Serialize, Deserialize)]
enum Opening {
    /// Answered by a [`Report`].
    Report,
    /// Answered by a [`Reading`](crate::monitor::Reading).
    Reading { window: Duration },
    /// Answered by a `bool`: whether the instance is serving.
    Attach,
    /// Has the instance drain and end. Answered by `()` at once.
    Drain,
    /// From level 6 on. Answered by the instance's last [`Takeover`](conclave_cluster::Takeover), if it has one.
    Takeover,
    /// From level 6 on. Answered by its [`StatementCounts`](crate::monitor::StatementCounts), if it is serving.
    Statements,
}

/// What an instance says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub member: Option<Member>,
    /// That of its view.
    pub epoch: Option<Epoch>,
    pub progress: Option<Progress>,
    pub serving: bool,
    pub draining: bool,
    pub catalog_error: Option<String>,
    pub activity: Option<Activity>,
    /// Only the control node gives this. A vote disk has a resync in it until its logs are whole.
    pub storage: Option<conclave_storage::Status>,
    /// Likewise.
    pub scrub: Option<Scrub>,
    /// Likewise.
    pub stream: Option<conclave_stream::Status>,
    pub disk_waits: Vec<conclave_cluster::DiskWait>,
    /// These follow the report, as a message of their own.
    #[serde(skip)]
    pub standstills: Vec<conclave_cluster::Standstill>,
    /// From level 6 on these follow the standstills, likewise.
    #[serde(skip)]
    pub wrong_clocks: Vec<conclave_stream::WrongClock>,
}

/// Each is described at its method of [`Session`].
#[derive(Serialize, Deserialize)]
enum Request {
    Check { repair: bool },
    TrustDamagedMarks,
    List,
    Create { name: String, size: u64, copies: u8 },
    Extend { name: String, size: u64 },
    Truncate { name: String, size: u64 },
    Delete { name: String },
    Open { name: String },
    Read { offset: u64, length: usize },
    Write { offset: u64, data: Bytes },
    ProvideRing { node: NodeId, bytes: u64 },
    DiscardRing(NodeId),
    Backup(conclave_backup::Request),
    Reshape(conclave_storage::Reshape),
    Rebalancing,
    Scrub(Order),
    RaiseLevel { level: Level, instances: BTreeSet<NodeId> },
    Standby(conclave_standby::Order),
    SetZones(conclave_cluster::Zones),
    CheckPart(crate::check::Request),
}

/// Holds the encoding of the request's own kind of answer.
type Answer = Result<Bytes, Error>;

type Files = Vec<Arc<FileMap>>;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_questions_for_a_takeover_and_for_statements_keep_their_bytes() {
        assert_eq!(conclave_types::codec::encode(&Opening::Takeover), [4]);
        assert_eq!(conclave_types::codec::encode(&Opening::Statements), [5]);
    }

    #[test]
    fn a_part_of_a_check_keeps_its_bytes() {
        let request = Request::CheckPart(crate::check::Request::Survey { repair: true });
        assert_eq!(conclave_types::codec::encode(&request), [19, 1, 1]);
    }

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(
            (Opening, Request),
            (Answer, Report, conclave_cluster::Standstill),
            (crate::monitor::Reading, conclave_cluster::Takeover)
        );
    }
}
