//! What an origin and a hub say to each other.

use std::borrow::Cow;

use conclave_execute::answers::{Digest, Hash};
use conclave_execute::locks::held::LockChoices;
use conclave_execute::replay::tape::Draws;
use conclave_execute::sequence::Drawn;
use conclave_execute::statement::{Statement, Template};
use conclave_locks::Grants;
use conclave_plan::catalog::{RoleId, SchemaVersion, SearchPath};
use conclave_plan::configuration::{Configuration, Isolation};
use conclave_plan::protocol::Formats;
use conclave_types::codec;
use conclave_value::{IntervalStyle, SqlError, TimeZone, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::step::Sent;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it lives only to be encoded or taken apart")]
pub(crate) enum Message<'a> {
    /// It is followed by a [`Link`] for each statement. [`Self::chain_in`] takes it to be the first variant.
    Chain(#[serde(borrow)] ChainHead<'a>),
    Request(#[serde(borrow)] Request<'a>),
    /// The transaction of this number has ended elsewhere.
    Farewell(u64),
    /// Nothing may commit any more for the locker of this number.
    Abandon(u64),
    /// A chain in which each call is followed by its [wants](conclave_transaction::AccessSet::append_wants).
    PredictedChain(#[serde(borrow)] ChainHead<'a>),
    /// The session with this process id would rather not wait for what it has sent.
    Cancel(u32),
}

impl<'a> Message<'a> {
    /// Its head and its links, if the message is a chain, and whether that is predicted.
    pub fn chain_in(bytes: &'a [u8]) -> Option<(&'a [u8], bool)> {
        match bytes {
            [variant @ (0 | 4), rest @ ..] => Some((rest, *variant == 4)),
            _ => None,
        }
    }
}

/// All that forwarded work looks at of its session's configuration.
#[derive(Serialize, Deserialize)]
pub(crate) struct Borrowed {
    /// Absent for UTC.
    zone: Option<TimeZone>,
    interval_style: IntervalStyle,
    role: Option<RoleId>,
    is_read_only: bool,
    default_isolation: Isolation,
    path: SearchPath,
    defers_updates: bool,
}

impl Borrowed {
    pub fn of(configuration: &Configuration) -> Self {
        Self {
            zone: Some(&configuration.zone).filter(|zone| **zone != TimeZone::default()).cloned(),
            interval_style: configuration.interval_style,
            role: configuration.role.clone(),
            is_read_only: configuration.is_read_only,
            default_isolation: configuration.default_isolation,
            path: configuration.path.clone(),
            defers_updates: configuration.defers_updates,
        }
    }

    /// For `Engine::for_role`.
    pub fn payer(&self) -> Option<u32> {
        self.role.as_ref().map(|role| role.oid.unwrap_or_default())
    }

    pub fn into_configuration(self) -> Configuration {
        let times = (self.zone.unwrap_or_default(), self.interval_style);
        let mut configuration = Configuration::borrowed(
            times,
            self.role,
            self.is_read_only,
            self.default_isolation,
            self.path,
        );
        configuration.defers_updates = self.defers_updates;
        configuration
    }
}

/// The part of a chain's head that is new each time.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Occasion {
    pub pid: u32,
    /// Present if its session holds locks, so that it can be abandoned.
    pub locker: Option<u64>,
    /// As for a [`Request`].
    pub time_left: u16,
    pub version: SchemaVersion,
    /// For the first call. Each later one begins a microsecond later.
    pub now: i64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ChainHead<'a> {
    pub occasion: Occasion,
    /// An encoded [`Borrowed`].
    #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
    pub settings: &'a [u8],
    pub statements: SmallVec<[Chained<'a>; 1]>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Chained<'a> {
    pub statement: Reference<'a>,
    pub formats: Cow<'a, Formats>,
    pub sent: Sent,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Link<'a> {
    /// Its place in the head.
    pub statement: u8,
    /// Of the statements of its call. Only that has findings.
    pub is_last: bool,
    /// An encoded list of values.
    #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
    pub arguments: &'a [u8],
    #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
    pub findings: &'a [u8],
}

/// For a transaction that stays open, or has a locker at its origin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stay {
    /// That locker's.
    pub number: u64,
    /// How many calls are left out, since the hub has them.
    pub known: usize,
    /// The calls do not end the transaction.
    pub is_interactive: bool,
    pub has_locks: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Request<'a> {
    pub pid: u32,
    /// For how many milliseconds it may wait for a lock.
    pub patience: u16,
    pub choices: Cow<'a, LockChoices>,
    pub stay: Option<Stay>,
    /// The hub gives up after so many milliseconds, while its word can still reach the client.
    pub time_left: u16,
    pub version: SchemaVersion,
    /// The origin also prepares or describes statements by that version which it does not send.
    pub describes_others: bool,
    pub now: i64,
    pub settings: Borrowed,
    pub draws: Cow<'a, Draws>,
    /// The answers that have left, and how many of the calls gave them.
    pub given: Option<Digest>,
    pub answered: usize,
    /// What the origin has read from the runs.
    #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
    pub findings: &'a [u8],
    pub calls: SmallVec<[Call<'a>; 1]>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Call<'a> {
    pub statement: Reference<'a>,
    pub arguments: Cow<'a, [Value]>,
    pub formats: Cow<'a, Formats>,
    pub sent: Sent,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Reference<'a> {
    Fingerprint(Hash),
    Template(Cow<'a, Template>),
}

impl<'a> Reference<'a> {
    pub fn to(statement: &'a Statement, with_text: bool) -> Self {
        match with_text {
            true => Self::Template(Cow::Borrowed(&statement.template)),
            false => Self::Fingerprint(statement.fingerprint),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it lives only to be encoded or taken apart")]
pub(crate) enum Reply<'a> {
    /// It committed, unless the answers end in an error.
    Answered {
        version: SchemaVersion,
        #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Option<Box<Drawn>>,
    },
    /// It stays open.
    Paused {
        version: SchemaVersion,
        #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Cow<'a, Drawn>,
        draws: Cow<'a, Draws>,
        choices: Cow<'a, LockChoices>,
        grants: Grants,
        /// Others probably wait for its rows.
        is_awaited: bool,
    },
    /// It is still waiting for a lock, or for its turn. Send the same again.
    Queued,
    Lost(SqlError),
    Declined,
    /// Send it again with the texts of its statements, and if that was done, with all of them.
    Unacquainted,
    /// It is `Queued` for a lock that only its `COMMIT` needs.
    QueuedToCommit,
}

pub(crate) fn farewell(number: u64) -> Vec<u8> {
    codec::encode(&Message::Farewell(number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cancel_keeps_its_bytes() {
        assert_eq!(conclave_types::codec::encode(&Message::Cancel(7)), [5, 7]);
    }

    #[test]
    fn a_wait_of_a_commit_keeps_its_bytes() {
        assert_eq!(conclave_types::codec::encode(&Reply::QueuedToCommit), [6]);
    }

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message, Borrowed, Link, Reply);
    }
}
