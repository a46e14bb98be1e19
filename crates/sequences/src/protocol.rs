//! What members ask of a sequence's master, and what it answers.

use std::time::Duration;

use conclave_pages::Reading;
use conclave_transaction::Error as TransactionError;
use serde::{Deserialize, Serialize};

use crate::{Block, Definition, Place, Version};

/// Why a request has failed. Only after [`Error::Unknown`] may it have set the sequence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the sequence has reached its limit")]
    Exhausted,
    #[error("the sequence's tree has been dropped")]
    Dropped,
    #[error("the sequence's master is out of reach")]
    Unavailable,
    #[error("it is unknown whether the sequence has been set")]
    Unknown,
    #[error("the disk group is full")]
    NoSpace,
    #[error("{0}")]
    Corrupt(String),
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl From<TransactionError> for Error {
    fn from(error: TransactionError) -> Self {
        match error {
            TransactionError::Unknown => Self::Unknown,
            TransactionError::NoSpace => Self::NoSpace,
            TransactionError::Corrupt(cause) => Self::Corrupt(cause),
            _ => Self::Unavailable,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Request {
    pub definition: Definition,
    /// The name and the length of a pause that does not hold this request up. A draw or a look begins it.
    pub pause: Option<(u64, Duration)>,
    pub action: Action,
}

impl Request {
    pub fn owns_pause(&self, name: u64) -> bool {
        self.pause.is_some_and(|(own, _)| own == name)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Action {
    /// Gives at least one value.
    Draw {
        count: u64,
    },
    Look,
    /// Takes back what is left of the block, if the sequence still stands as the block has left it.
    GiveBack(Block),
    Set(Setting),
    Resume,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Setting {
    pub place: Place,
    /// It is refused if the sequence has given this value.
    pub unless_given: Option<i128>,
    /// Tells it from the other settings of its instance.
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Drawn(Block),
    /// With the version before the look.
    Seen(Place, Version),
    Done(Version),
    Refused,
}

/// Each has the number that the asker has given to the request.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    Request(u64, Request),
    /// With the master's clock, so that a commit which uses a value comes after that of its ceiling.
    Answer(u64, Result<Answer>, Reading),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
