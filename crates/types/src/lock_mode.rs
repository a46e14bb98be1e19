//! The modes of locks, which both the grammar and the lock table name.

use serde::{Deserialize, Serialize};

/// PostgreSQL's modes of a table's lock. As there, those of rows and advisory keys are some of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockMode {
    AccessShare,
    RowShare,
    RowExclusive,
    ShareUpdateExclusive,
    Share,
    ShareRowExclusive,
    Exclusive,
    AccessExclusive,
}

impl LockMode {
    pub const FOR_KEY_SHARE: Self = Self::AccessShare;
    pub const FOR_SHARE: Self = Self::RowShare;
    pub const FOR_NO_KEY_UPDATE: Self = Self::Exclusive;
    pub const FOR_UPDATE: Self = Self::AccessExclusive;

    /// One who finds a unique key taken waits only for whoever is removing it.
    pub const FINDS_KEY: Self = Self::AccessShare;
    pub const ADDS_KEY: Self = Self::Exclusive;
    pub const REMOVES_KEY: Self = Self::AccessExclusive;

    pub const ALL: [Self; 8] = [
        Self::AccessShare,
        Self::RowShare,
        Self::RowExclusive,
        Self::ShareUpdateExclusive,
        Self::Share,
        Self::ShareRowExclusive,
        Self::Exclusive,
        Self::AccessExclusive,
    ];

    /// The modes that conflict with this one, as bits by their places in [`Self::ALL`].
    pub const fn opponents(self) -> u8 {
        match self {
            Self::AccessShare => 0b1000_0000,
            Self::RowShare => 0b1100_0000,
            Self::RowExclusive => 0b1111_0000,
            Self::ShareUpdateExclusive => 0b1111_1000,
            Self::Share => 0b1110_1100,
            Self::ShareRowExclusive => 0b1111_1100,
            Self::Exclusive => 0b1111_1110,
            Self::AccessExclusive => 0b1111_1111,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opposition_is_mutual() {
        let opposes = |a: LockMode, b: LockMode| a.opponents() >> b as u8 & 1;
        for (a, b) in LockMode::ALL.into_iter().flat_map(|a| LockMode::ALL.map(|b| (a, b))) {
            assert_eq!(opposes(a, b), opposes(b, a), "{a:?} and {b:?}");
        }
    }
}
