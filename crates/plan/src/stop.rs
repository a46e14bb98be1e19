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
    Retry(RetryCause),
    /// The attempt cannot go on here and now. It has had no effect.
    Detour(Detour),
    /// No handler sees it, and there will be no other attempt at the statement.
    Abort(Abort),
}

/// Defines an enum together with the list of its variants, in which each has the place of its discriminant.
macro_rules! listed {
    ($(#[$doc:meta])* pub enum $name:ident { $($(#[$own:meta])* $variant:ident,)+ }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum $name { $($(#[$own])* $variant,)+ }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant,)+];
        }
    };
}

listed! {
    /// Why an attempt at a transaction has ended early. `conclave_execute::retry::next` decides what follows from it.
    pub enum RetryCause {
        /// Something that the attempt has read has changed, or its snapshot has been given up.
        Conflict,
        /// The attempt has taken a table lock that is kept in the catalog, or has waited for another's to end.
        TableLock,
        /// A transaction that only reads has turned out to be long, or has opened a cursor.
        LongRead,
        /// A transaction that was reading a snapshot has come to write, or to lock.
        WriteOnSnapshot,

        /// The transaction must read one snapshot, but has read outside it.
        NeedsSnapshot,
        /// A statement must see commits that its snapshot lacks.
        StaleSnapshot,
        /// A report has got an advisory lock, and needs a snapshot with what the last holder has committed.
        LockedAfterSnapshot,
        /// Rows differ from those that the first query of `REPEATABLE READ` would have seen.
        ChangedSinceFirstQuery,
        /// The attempt has let go of locks that its client has not heard of, to end a deadlock or before a wait.
        YieldedLocks,
        /// A statement has done what its lowered form does not allow for.
        NotLowered,
        /// The attempt has missed a name that a bulk transaction is about to create, and has told that transaction.
        MissedName,
        /// The request was expected to end its transaction, but answers are to leave before that.
        EarlyAnswer,
        /// A statement has asked when it began, and the locks of those before it were only noted then.
        StatementTime,
        /// A table lock that kept a report waiting has ended without a commit, so the report's snapshot is still good.
        TableUnlocked,

        /// A replay has not given the answers that the client has already seen.
        Diverged,
        /// The transaction reads or changes so much that it must be a bulk transaction.
        NeedsBulk,
        /// The transaction buffers too many rows. It may still succeed if its inserts become bulk loads.
        TooLarge,
        /// The disks had no room.
        DiskFull,
        /// A timeout or a cancel has interrupted a replay, which must still be finished for the sake of a savepoint.
        Interrupted,

        /// The rows that the attempt waits for, or is about to fetch, are hot on another instance.
        HomeMoved,
        /// An open transaction has come back from a hub, so its origin must replay it.
        LeftHub,
        /// A hub has waited for a lock as long as the origin allowed, and the origin will send the statements again.
        LockWait,
        /// `ROLLBACK TO` has given up table locks on which the attempt rests.
        TableLockUndone,
        /// The snapshot was taken before the first query, as for a `Parse` or a `SAVEPOINT`.
        EarlySnapshot,
    }
}

/// What a [`RetryCause`] means to code that does not start attempts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    /// The attempt's reads can no longer be validated.
    Conflict,
    Size,
    Other,
}

impl RetryCause {
    fn class(self) -> Class {
        match self {
            Self::Conflict | Self::TableLock | Self::LongRead | Self::WriteOnSnapshot => {
                Class::Conflict
            }
            Self::NeedsBulk | Self::TooLarge => Class::Size,
            _ => Class::Other,
        }
    }

    /// Whether the attempt has ended as one does whose reads have changed.
    pub fn is_conflict(self) -> bool {
        self.class() == Class::Conflict
    }
}

/// Each of these is caught by the one place that knows where or when the work can go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Detour {
    /// A statement would read this table, which is held against readers. It must wait first.
    LockedOut(Oid),
    /// Another session may hold a lock that the attempt has only noted. It must queue for passes, and then try to end again.
    Locked,
    /// Forwarded work has waited for a lock as long as its origin allowed. It keeps its place.
    Queued,
    /// The transaction is back at its start, and must be routed again.
    Rerouted,
    /// The origin must run this forwarded work itself.
    Declined(Decline),
}

listed! {
    /// Why a hub gives work back to its origin.
    pub enum Decline {
        /// The work needs its session or its client.
        NeedsSession,
        /// The work computes, plans or compiles for too long.
        TooLong,
        /// The answers are too large for a reply.
        LargeAnswer,
        /// The work must become a bulk transaction.
        NeedsBulk,
        /// A call of a chain must read a snapshot.
        NeedsSnapshot,
        /// The origin has planned the work by a catalog or a release that differs from the hub's.
        OtherPlans,
        /// A table that the work uses is locked.
        TableLock,
        /// A call of a chain would have to wait for a lock.
        LockWait,
        /// The work is in a cycle of waits.
        Deadlock,
        /// The rows have another home.
        OtherHome,
        /// A call of a chain has failed in a way that its origin may get past.
        Failed,
        /// The hub cannot serve just now, or the work was cancelled.
        Unavailable,
    }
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
    pub const fn declined(reason: Decline) -> Self {
        Self::Detour(Detour::Declined(reason))
    }

    /// See [`RetryCause::is_conflict`].
    pub fn is_conflict(&self) -> bool {
        matches!(self, Self::Retry(cause) if cause.is_conflict())
    }

    /// What to tell a client when nothing more can be tried.
    pub fn into_error(self) -> SqlError {
        match self {
            Self::Error(error) | Self::Abort(Abort::Interrupted(error) | Abort::Lost(error)) => {
                error
            }
            Self::Retry(cause) if cause.class() == Class::Size => {
                error!(PROGRAM_LIMIT_EXCEEDED, "{}", Error::TooLarge)
                    .with_hint("Read or change fewer rows in each transaction that writes.")
            }
            Self::Retry(_) | Self::Detour(Detour::LockedOut(_)) => {
                not_serializable("Another transaction has changed what this one was shown.")
            }
            Self::Detour(_) | Self::Abort(Abort::Dismissed | Abort::Disconnected) => not_serving(),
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
            Error::Conflict => Self::Retry(RetryCause::Conflict),
            Error::Locked => Self::Detour(Detour::Locked),
            Error::TooLarge => Self::Retry(RetryCause::TooLarge),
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
