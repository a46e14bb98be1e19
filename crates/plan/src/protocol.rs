//! What a session and the connection that carries it say to each other. These mirror the messages
//! of PostgreSQL's protocol, without their framing.

use std::sync::Arc;

use bytes::Bytes;
use conclave_value::{DeclaredType, Encoding, SqlError, Type};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The message of the error after which a driver prepares its statement again.
pub const STALE_PLAN: &str = "cached plan must not change result type";

/// One message from a client. Names and texts exclude their terminating zero, and need not have
/// been checked to be UTF-8.
#[derive(Clone, Debug)]
pub enum Request {
    /// Any number of statements in one text.
    Query(Bytes),
    /// Prepares a statement. A parameter type is an oid, or zero to have it inferred.
    Parse {
        name: Bytes,
        text: Bytes,
        parameter_types: Vec<u32>,
    },
    Bind(Bind),
    Describe(Target),
    /// Runs a portal. A `row_limit` of zero means all rows.
    Execute {
        portal: Bytes,
        row_limit: u32,
    },
    Close(Target),
    Sync,
    /// A message that could not be decoded. It fails the transaction, as any error does.
    Invalid(SqlError),
}

impl Request {
    pub fn query_text(&self) -> Option<&Bytes> {
        if let Self::Query(text) = self { Some(text) } else { None }
    }

    pub fn depends_on_encoding(&self) -> bool {
        matches!(self, Self::Query(text) | Self::Parse { text, .. } if !text.is_ascii())
    }

    /// The same with its statement's text converted. Parameters are converted as they are read.
    pub fn in_utf8(mut self, encoding: Encoding) -> Self {
        if let Self::Query(text) | Self::Parse { text, .. } = &mut self
            && encoding != Encoding::Utf8
        {
            // What is no UTF-8 gets its error where any bad text does.
            *text = encoding
                .decode(text)
                .map_or(Bytes::from_static(&[0xFF]), |it| it.into_owned().into());
        }
        self
    }
}

/// Makes a portal from a prepared statement and values for its parameters.
#[derive(Clone, Debug)]
pub struct Bind {
    pub portal: Bytes,
    pub statement: Bytes,
    pub parameter_formats: Formats,
    pub parameters: Vec<Option<Bytes>>,
    pub result_formats: Formats,
}

#[derive(Clone, Debug)]
pub enum Target {
    Statement(Bytes),
    Portal(Bytes),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Format {
    Text,
    Binary,
}

/// The formats of a list of values: none means all text, and one applies to all.
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Formats(pub SmallVec<[Format; 16]>);

/// The derived one copies item by item.
impl Clone for Formats {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl Formats {
    #[inline]
    pub fn of(&self, index: usize) -> Format {
        self.0.get(index).or(self.0.first()).copied().unwrap_or(Format::Text)
    }

    /// Whether this can describe `count` values.
    pub fn fits(&self, count: usize) -> bool {
        self.0.len() <= 1 || self.0.len() == count
    }
}

/// A column of a result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Field {
    pub name: String,
    pub declared: DeclaredType,
    pub source: ColumnSource,
    /// In PostgreSQL it may have a domain that `declared` lacks. Only a routine's record heeds that.
    #[serde(skip)]
    pub(crate) hides_domain: bool,
    /// It is a literal or a `ROW`, which can have lost no type. Only a routine's result heeds that.
    #[serde(skip)]
    pub(crate) is_spelt_out: bool,
}

impl Field {
    /// A column that comes from no table.
    pub fn new(name: impl Into<String>, declared: impl Into<DeclaredType>) -> Self {
        Self {
            name: name.into(),
            declared: declared.into(),
            source: ColumnSource::default(),
            hides_domain: false,
            is_spelt_out: false,
        }
    }
}

/// Leaves out the source: as in PostgreSQL, a prepared statement outlives a table that is made anew.
impl PartialEq for Field {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name && self.declared == other.declared
    }
}

/// The column of a table or a view that a result shows unchanged, as `pg_attribute` numbers it. Zeros stand for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ColumnSource {
    pub relation: u32,
    pub number: i16,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransactionStatus {
    #[default]
    Idle,
    Open,
    Failed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Severity {
    Info,
    Notice,
    Warning,
    /// No hub sends this or the next: a session that wants them does its own work.
    Log,
    Debug,
}

/// One message to a client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Response<'a> {
    ParseComplete,
    BindComplete,
    CloseComplete,
    ParameterDescription(Vec<Type>),
    /// What a hub sends for a [`Self::RowDescription`] below level 6.
    DescriptionWithoutSources(Vec<(String, DeclaredType)>, Formats),
    NoData,
    /// The body of a `DataRow`: a 16-bit count, then each value after its 32-bit length.
    Row(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    PortalSuspended,
    /// A command tag, such as `INSERT 0 1`.
    Complete(&'a str),
    EmptyQuery,
    CopyIn {
        format: Format,
        columns: u16,
    },
    CopyOut {
        format: Format,
        columns: u16,
    },
    CopyData(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    CopyDone,
    Notice(Severity, SqlError),
    Error(SqlError),
    ParameterStatus {
        name: &'a str,
        value: &'a str,
    },
    Notification {
        pid: u32,
        channel: &'a str,
        payload: &'a str,
    },
    RowDescription(Vec<Field>, Formats),
}

pub fn as_bytes<S: serde::Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// What a client sends during `COPY FROM STDIN`.
#[derive(Clone, Debug)]
pub enum CopyInput {
    Data(Bytes),
    Done,
    /// The client gave up, or sent a message that does not belong in a copy.
    Failed(SqlError),
}

/// The connection is gone, and the session must be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disconnected;

/// The audit log has a change of schema twice, since its instance may die between the commit and the next line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeStage {
    /// The thread that logs this waits until the line has been written.
    Committing,
    Committed,
}

impl ChangeStage {
    /// The field that only lines of the first kind have.
    pub const AWAITED_FIELD: &str = "intent";

    /// `unlogged` lines of the kind have been left out before it.
    pub fn log(self, user: &str, pid: u32, change: &str, unlogged: Option<u64>) {
        match self {
            Self::Committing => {
                tracing::info!(target: "audit", user, pid, intent = change, unlogged, "committing");
            }
            Self::Committed => {
                tracing::info!(target: "audit", user, pid, change, unlogged, "schema");
            }
        }
    }
}

/// The other end of a session.
pub trait Client: Send {
    /// Queues a message. The session calls [`Client::flush`] before it has queued much.
    fn send(&mut self, response: Response<'_>);

    /// Queues `ReadyForQuery`.
    fn ready(&mut self, status: TransactionStatus);

    /// Writes out what is queued, waiting for as long as the client is slow to read.
    fn flush(&mut self) -> BoxFuture<'_, Result<(), Disconnected>>;

    /// Waits for the next message of a copy, passing over `Flush` and `Sync`.
    fn copy_input(&mut self) -> BoxFuture<'_, Result<CopyInput, Disconnected>>;

    /// Writes the audit line of a change that a role with limited rights makes. It may repeat
    /// that at will, but can make only so many different ones.
    fn audit_change(&mut self, _change: &str, _stage: ChangeStage) {}

    /// Says that the batch has been parsed, and that a role has paid for the trees or let go of them. Planning follows.
    fn note_parsed(&mut self) {}

    /// Whether the connection is known to be closed. It is asked while a statement waits for a lock.
    fn has_gone(&mut self) -> bool {
        false
    }
}

/// Who a client has proved to be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    pub name: Arc<str>,
    /// The user named in the cluster's secrets, who may do anything. Any other is a role.
    pub is_administrator: bool,
}

impl Response<'_> {
    /// The others only frame results. Leaving them out of the stream lets a transaction be run
    /// again without the messages that prepared and described its statements.
    pub fn is_result(&self) -> bool {
        use Response::*;
        !matches!(
            self,
            ParseComplete
                | BindComplete
                | CloseComplete
                | ParameterDescription(_)
                | RowDescription(..)
                | DescriptionWithoutSources(..)
                | NoData
        )
    }
}

/// What a statement's command tag says.
#[derive(Clone, Copy)]
pub struct Outcome {
    pub verb: &'static str,
    pub count: Option<u64>,
}

impl Outcome {
    pub fn of(verb: &'static str) -> Self {
        Self { verb, count: None }
    }

    pub fn counted(verb: &'static str, count: u64) -> Self {
        Self { verb, count: Some(count) }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec::encode;

    use super::*;

    #[test]
    fn golden_bytes_of_row_descriptions() {
        let (declared, formats) = (DeclaredType::from(Type::Bool), Formats::default);
        let column = [b"\x01\x01n", &encode(&declared)[..]].concat();
        let bare = Response::DescriptionWithoutSources(vec![("n".into(), declared)], formats());
        assert_eq!(encode(&bare), [b"\x04", &column[..], b"\0"].concat());
        let source = ColumnSource { relation: 16388, number: 2 };
        let full = Response::RowDescription(
            vec![Field { source, ..Field::new("n", declared) }],
            formats(),
        );
        assert_eq!(encode(&full), [b"\x12", &column[..], b"\x84\x80\x01\x04\0"].concat());
    }
}
