//! The ways in which a statement can end early.

use conclave_transaction::Error;
use conclave_value::{SqlError, SqlState};

use crate::catalog::Oid;
use crate::protocol::Disconnected;

pub type Flow<T> = Result<T, Stop>;

#[derive(Debug)]
pub enum Stop {
    /// The statement's answer. Like any answer it may rest on reads that have gone stale.
    Error(SqlError),
    /// This attempt is over, and has had no effect. Another may succeed.
    Retry(Retry),
    /// No handler sees it, and there will be no other attempt at the statement.
    Abort(Abort),
}

/// Why an attempt has ended, which decides how the next is made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// The transaction must be run again from its start.
    Conflict,
    /// The same, but by its own doing, so that it does not count as a run that was lost.
    Again,
    /// Run again, it did not give the answers that its client has already seen.
    Diverged,
    /// It holds too many rows. It may still succeed if its inserts become bulk loads.
    TooLarge,
    /// It reads or changes so much that it must run again as a draft.
    Long,
    /// It would read this table, which is held against readers. It must wait first.
    Barred(Oid),
    /// That hold has ended without a commit, so a report may run again on the snapshot that it has.
    Unbarred,
    /// Forwarded work needs its session or its client, or runs long: the origin must run it.
    Declined,
    /// Another may hold a lock that it has noted. It must queue for passes, and then try to end again.
    Locked,
    /// Forwarded work has waited for a lock as long as its origin allowed. It keeps its place.
    Queued,
}

#[derive(Debug)]
pub enum Abort {
    /// An error that a second run could not repeat. A savepoint survives it, but no handler sees it.
    Interrupted(SqlError),
    /// The transaction is lost, and no handler or savepoint can bring it back.
    Lost(SqlError),
    /// It was queued behind a transaction that a failure has blocked.
    Dismissed,
    Disconnected,
}

// Every step of a statement returns one, and a larger one is copied through memory.
const _: () = assert!(size_of::<Flow<()>>() <= 16);

/// Makes a [`SqlError`] from the name of a state and a format.
#[macro_export]
macro_rules! error {
    ($state:ident, $($format:tt)+) => {
        conclave_value::SqlError::new(conclave_value::SqlState::$state, format!($($format)+))
    };
}

/// Returns the error that [`error`] makes.
#[macro_export]
macro_rules! fail {
    ($($error:tt)+) => {
        return Err($crate::stop::error!($($error)+).into())
    };
}

/// Returns 0A000 for the feature that the format names.
#[macro_export]
macro_rules! unsupported {
    ($($format:tt)+) => {
        return Err(conclave_value::SqlError::unsupported(format!($($format)+)).into())
    };
}

pub use error;
pub use fail;
pub use unsupported;

pub fn not_serving() -> SqlError {
    error!(CANNOT_CONNECT_NOW, "{}", Error::Unavailable)
        .with_hint("Nothing was changed. Try again, here or on another instance.")
}

pub fn blames_a_failure(error: &SqlError) -> bool {
    [SqlState::CANNOT_CONNECT_NOW, SqlState::TRANSACTION_RESOLUTION_UNKNOWN].contains(&error.state)
}

pub fn not_serializable(detail: &str) -> SqlError {
    error!(SERIALIZATION_FAILURE, "could not serialize access due to concurrent update")
        .with_detail(detail)
        .with_hint("The transaction might succeed if retried.")
}

pub fn snapshot_too_old() -> SqlError {
    error!(SNAPSHOT_TOO_OLD, "snapshot too old")
        .with_detail("There was no room left for the rows that others have changed since it began.")
        .with_hint("Read less in one transaction, add disks, or raise snapshot_memory.")
}

impl Stop {
    /// What to tell a client when nothing more can be tried.
    pub fn into_error(self) -> SqlError {
        use Retry::*;
        match self {
            Self::Error(error) | Self::Abort(Abort::Interrupted(error) | Abort::Lost(error)) => {
                error
            }
            Self::Retry(Conflict | Again | Barred(_) | Unbarred | Diverged) => {
                not_serializable("Another transaction has changed what this one was shown.")
            }
            Self::Retry(Long | TooLarge) => error!(PROGRAM_LIMIT_EXCEEDED, "{}", Error::TooLarge)
                .with_hint("Read or change fewer rows in each transaction that writes."),
            Self::Retry(Declined | Locked | Queued)
            | Self::Abort(Abort::Dismissed | Abort::Disconnected) => not_serving(),
        }
    }
}

impl From<SqlError> for Stop {
    fn from(error: SqlError) -> Self {
        Self::Error(error)
    }
}

impl From<Disconnected> for Stop {
    fn from(_: Disconnected) -> Self {
        Self::Abort(Abort::Disconnected)
    }
}

impl From<Error> for Stop {
    fn from(error: Error) -> Self {
        match error {
            Error::Conflict => Self::Retry(Retry::Conflict),
            Error::Locked => Self::Retry(Retry::Locked),
            Error::TooLarge => Self::Retry(Retry::TooLarge),
            Error::Starved => Self::Abort(Abort::Lost(not_serializable("It met conflicts for too long."))),
            Error::Unavailable => Self::Abort(Abort::Lost(not_serving())),
            Error::Unknown => Self::Abort(Abort::Lost(
                error!(TRANSACTION_RESOLUTION_UNKNOWN, "{error}")
                    .with_hint("Look for its effects, or send it again with the same key."),
            )),
            Error::NoSpace => Self::Abort(Abort::Lost(error!(DISK_FULL, "{error}").with_hint(
                "Add disks, or make room with TRUNCATE, DROP TABLE, or DELETE of all rows or of a few at a time.",
            ))),
            Error::Fatal => Self::Abort(Abort::Lost(error!(INTERNAL_ERROR, "{error}").with_hint(
                "Nothing was changed. Do not send it again: it would stop another instance.",
            ))),
            Error::Corrupt(_) => Self::Abort(Abort::Lost(error!(DATA_CORRUPTED, "{error}"))),
            Error::KeyTooLong(_) => Self::Error(error!(PROGRAM_LIMIT_EXCEEDED, "{error}")),
            Error::DuplicateKey(_) => Self::Error(error!(UNIQUE_VIOLATION, "{error}")),
        }
    }
}
