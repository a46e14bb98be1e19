//! What an origin and a hub say to each other.

use std::borrow::Cow;

use conclave_execute::Identity;
use conclave_execute::answers::{Digest, Hash};
use conclave_execute::locks::held::LockChoices;
use conclave_execute::replay::tape::Draws;
use conclave_execute::sequence::Drawn;
use conclave_execute::statement::{Statement, Template};
use conclave_locks::Grants;
use conclave_plan::catalog::{RoleId, SchemaVersion, SearchPath};
use conclave_plan::configuration::{Configuration, Isolation, Labels, Lender, LentSession};
use conclave_plan::protocol::Formats;
use conclave_types::{Level, codec};
use conclave_value::{IntervalStyle, SqlError, TimeZone, Value};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::step::Sent;

#[derive(Serialize, Deserialize)]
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
    /// From level 6 on: an encoded [`LentSession`]. It is followed by that session's chain or request.
    Session(#[serde(serialize_with = "conclave_plan::protocol::as_bytes")] &'a [u8]),
    /// From level 6 on: a request whose origin has a locker for it, and understands [`Reply::Released`].
    Stay {
        /// The origin has asked the vote disks since its client's request arrived, and will vouch for the hub.
        is_proved: bool,
        #[serde(borrow)]
        request: Request<'a>,
    },
}

impl<'a> Message<'a> {
    /// What precedes a session's messages, which is nothing if it cannot be lent.
    pub fn introducing(
        identity: &Identity,
        configuration: &Configuration,
        level: Level,
    ) -> Vec<u8> {
        if !configuration.can_be_lent(level) {
            return Vec::new();
        }
        let readings = identity.readings.lock().lent().cloned().unwrap_or_default();
        let lent = configuration.lend(Lender { facts: identity.facts.clone(), readings });
        codec::encode(&Message::Session(&codec::encode(&lent)))
    }

    /// The encoded [`LentSession`] that a request begins with, if any, and the message after that.
    pub fn split_session(bytes: &'a [u8]) -> (Option<&'a [u8]>, &'a [u8]) {
        match bytes {
            [6, rest @ ..] if let Ok((session, rest)) = codec::decode_prefix(rest) => {
                (Some(session), rest)
            }
            _ => (None, bytes),
        }
    }

    /// Its head and its links, if the message is a chain, and whether that is predicted.
    pub fn chain_in(bytes: &'a [u8]) -> Option<(&'a [u8], bool)> {
        match bytes {
            [variant @ (0 | 4), rest @ ..] => Some((rest, *variant == 4)),
            _ => None,
        }
    }
}

/// All that decides how forwarded work is planned and run.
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
    Paused(#[serde(borrow)] Paused<'a>),
    /// It is still waiting for a lock, or for its turn. Send the same again.
    Queued,
    Lost(SqlError),
    Declined,
    /// Send it again with the texts of its statements, and if that was done, with all of them.
    Unacquainted,
    /// It is `Queued` for a lock that only its `COMMIT` needs.
    QueuedToCommit,
    /// From level 6 on: it is `Answered`, and has changed these labels of its session.
    Labeled {
        version: SchemaVersion,
        #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Option<Box<Drawn>>,
        labels: Labels,
    },
    /// From level 6 on: as `Answered`. It has committed writes, and the hub releases what it masters of the origin's locks before this leaves.
    Released {
        version: SchemaVersion,
        #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
        answers: &'a [u8],
        drawn: Option<Box<Drawn>>,
    },
}

/// The transaction stays open.
#[derive(Serialize, Deserialize)]
pub(crate) struct Paused<'a> {
    pub version: SchemaVersion,
    #[serde(serialize_with = "conclave_plan::protocol::as_bytes")]
    pub answers: &'a [u8],
    pub drawn: Cow<'a, Drawn>,
    pub draws: Cow<'a, Draws>,
    pub choices: Cow<'a, LockChoices>,
    pub grants: Grants,
    /// Others probably wait for its rows.
    pub is_awaited: bool,
}

impl<'a> Reply<'a> {
    /// In place of `Labeled` it gives `Answered`, and sets the `changed` labels.
    #[inline]
    pub fn decode(bytes: &'a [u8], changed: &mut Labels) -> Option<Self> {
        match codec::decode(bytes).ok() {
            Some(Self::Labeled { version, answers, drawn, labels }) => {
                *changed = labels;
                Some(Self::Answered { version, answers, drawn })
            }
            reply => reply,
        }
    }
}

/// Adds what its origin has said of the `session` to a borrowed configuration.
pub(super) fn with_session(borrowed: &Configuration, session: &[u8]) -> Configuration {
    borrowed.with_session(codec::decode::<LentSession>(session).expect("members encode them"))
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
    fn a_session_and_its_labels_keep_their_bytes() {
        let introduced = [codec::encode(&Message::Session(b"ab")), vec![5, 7]].concat();
        assert_eq!(introduced, b"\x06\x02ab\x05\x07");
        assert_eq!(Message::split_session(&introduced), (Some(&b"ab"[..]), &[5, 7][..]));
        let (version, labels) = (SchemaVersion::default(), vec![("a.b".into(), "c".into())]);
        let reply = Reply::Labeled { version, answers: b"x", drawn: None, labels };
        assert_eq!(codec::encode(&reply), b"\x07\0\x01x\0\x01\x03a.b\x01c");
    }

    #[test]
    fn a_reply_after_a_release_keeps_its_bytes() {
        let reply =
            Reply::Released { version: SchemaVersion::default(), answers: &[9], drawn: None };
        assert_eq!(codec::encode(&reply), [8, 0, 1, 9, 0]);
    }

    #[test]
    fn a_stay_keeps_its_bytes() {
        let request = || Request {
            pid: 7,
            patience: 0,
            choices: Cow::default(),
            stay: None,
            time_left: 0,
            version: SchemaVersion::default(),
            describes_others: false,
            now: 0,
            settings: Borrowed::of(&Configuration::borrowed(
                Default::default(),
                None,
                false,
                Isolation::default(),
                SearchPath::default(),
            )),
            draws: Cow::default(),
            given: None,
            answered: 0,
            findings: &[],
            calls: SmallVec::new(),
        };
        let bytes = codec::encode(&Message::Stay { is_proved: true, request: request() });
        assert_eq!(bytes, [&[7, 1], &codec::encode(&request())[..]].concat());
    }

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message, Borrowed, Link, Reply);
    }
}
