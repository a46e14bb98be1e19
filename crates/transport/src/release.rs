//! Which levels a process can work at, and how it says so in a handshake.

use std::fmt;

use conclave_types::Level;
use serde::{Deserialize, Serialize};

/// Release 0.1 spoke protocols up to 36. Since then each level has one.
const PROTOCOL_OF_LEVEL_0: u16 = 35;

/// The newest that this release offers. Any change to a message needs a new [`Level`].
pub const PROTOCOL_VERSION: u16 = PROTOCOL_OF_LEVEL_0 + Level::CURRENT.0;

/// A range of protocols. On the wire it is the newest, and then how many older ones, in a byte each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    oldest: u8,
    newest: u8,
}

impl Offer {
    pub(crate) fn of(oldest: Level, newest: Level) -> Self {
        let protocol = |level: Level| (PROTOCOL_OF_LEVEL_0 + level.0).try_into().expect("a byte");
        Self { oldest: protocol(oldest), newest: protocol(newest) }
    }

    pub(crate) fn from_bytes([newest, older]: [u8; 2]) -> Self {
        Self { oldest: newest.saturating_sub(older), newest }
    }

    pub(crate) fn to_bytes(self) -> [u8; 2] {
        [self.newest, self.newest - self.oldest]
    }

    /// Fails unless the peer's offer and this one have a protocol in common.
    pub(crate) fn meet(self, theirs: Self) -> Result<(), OtherRelease> {
        let overlap = self.oldest <= theirs.newest && theirs.oldest <= self.newest;
        if overlap { Ok(()) } else { Err(OtherRelease { ours: self, theirs, is_proven: false }) }
    }
}

impl fmt::Display for Offer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match Level(u16::from(self.newest).saturating_sub(PROTOCOL_OF_LEVEL_0)) {
            level @ Level(..=1) => {
                write!(formatter, "{} (protocol {})", level.release(), self.newest)
            }
            level => write!(formatter, "{} (level {level})", level.release()),
        }
    }
}

/// A peer with which this process has no protocol in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("it runs {theirs}, and cannot talk to this program, which is {ours}")]
pub struct OtherRelease {
    pub ours: Offer,
    pub theirs: Offer,
    /// Whether the peer has shown that it holds the cluster's secret. No release before 0.5 does.
    #[serde(skip)]
    pub is_proven: bool,
}

impl OtherRelease {
    pub fn is_later(&self) -> bool {
        self.theirs.newest > self.ours.newest
    }
}

/// The cluster has gone on to a level that this program does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has been upgraded to level {level}, and this program is {ours}; run the later release"
)]
pub struct Outdated {
    pub level: Level,
    pub(crate) ours: Offer,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offers_keep_their_bytes_and_meet_only_if_they_overlap() {
        let offer = |oldest, newest| Offer::of(Level(oldest), Level(newest));
        assert_eq!(offer(7, 7).to_bytes(), PROTOCOL_VERSION.to_le_bytes());
        assert_eq!((offer(2, 3).to_bytes(), Offer::from_bytes([38, 1])), ([38, 1], offer(2, 3)));
        assert!(offer(2, 2).meet(offer(2, 3)).is_ok() && offer(3, 4).meet(offer(2, 3)).is_ok());
        assert!(offer(2, 2).meet(offer(3, 3)).unwrap_err().is_later());
        let first = offer(2, 2).meet(Offer::from_bytes(36_u16.to_le_bytes())).unwrap_err();
        assert!(first.to_string().starts_with("it runs release 0.1 (protocol 36)"));
        assert_eq!(
            offer(3, 3).meet(offer(2, 2)).unwrap_err().to_string(),
            "it runs release 0.2 (level 2), and cannot talk to this program, which is release 0.3 (level 3)"
        );
    }
}
