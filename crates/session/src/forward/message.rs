//! What an origin and a hub say to each other.

use std::borrow::Cow;

use conclave_execute::answers::{Digest, Hash};
use conclave_execute::locks::held::LockChoices;
use conclave_execute::replay::tape::Draws;
use conclave_execute::sequence::Drawn;
use conclave_execute::statement::Template;
use conclave_locks::Grants;
use conclave_plan::catalog::SchemaVersion;
use conclave_plan::configuration::Isolation;
use conclave_plan::protocol::Formats;
use conclave_types::codec;
use conclave_value::{SqlError, TimeZone, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::step::Sent;

#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "it lives only to be encoded or taken apart")]
pub(super) enum Message<'a> {
    Request(#[serde(borrow)] Request<'a>),
    /// The transaction of this number has ended elsewhere.
    Farewell(u64),
    /// Nothing may commit any more for the locker of this number.
    Abandon(u64),
}

/// For a transaction that stays open, or has a locker at its origin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Stay {
    /// That locker's.
    pub number: u64,
    /// How many calls are left out, since the hub has them.
    pub known: usize,
    /// The calls do not end the transaction.
    pub is_interactive: bool,
    pub has_locks: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Request<'a> {
    pub pid: u32,
    /// For how many milliseconds it may wait for a lock.
    pub patience: u16,
    pub defers_updates: bool,
    pub choices: Cow<'a, LockChoices>,
    pub stay: Option<Stay>,
    /// The hub gives up after so many milliseconds, while its word can still reach the client.
    pub time_left: u16,
    pub version: SchemaVersion,
    /// The origin also prepares or describes statements by that version which it does not send.
    pub describes_others: bool,
    pub now: i64,
    /// Absent for UTC.
    pub zone: Option<TimeZone>,
    pub interval_style: conclave_value::IntervalStyle,
    pub role: Option<conclave_plan::catalog::RoleId>,
    pub is_read_only: bool,
    pub default_isolation: Isolation,
    pub path: conclave_plan::catalog::SearchPath,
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
pub(super) struct Call<'a> {
    pub statement: Reference<'a>,
    pub arguments: Cow<'a, [Value]>,
    pub formats: Cow<'a, Formats>,
    pub sent: Sent,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reference<'a> {
    Fingerprint(Hash),
    Template(Cow<'a, Template>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply<'a> {
    /// It committed, unless the answers end in an error.
    Answered {
        version: SchemaVersion,
        #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Cow<'a, Drawn>,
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
}

pub(crate) fn farewell(number: u64) -> Vec<u8> {
    codec::encode(&Message::Farewell(number))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message, Reply);
    }
}
