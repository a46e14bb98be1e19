//! What can be locked, and in which modes. The table that keeps locks is in a layer above.

use conclave_tree::TreeId;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use crate::KeyBuffer;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LockKind {
    /// A row that exists, by its key in its table's tree.
    Row,
    /// A unique key that is being inserted or removed.
    Key,
    Table,
    Advisory,
    /// While a bulk change has a tree's gate, nobody gets a new lock on a row or a key there.
    Gate,
}

/// The name of a lock.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lock {
    pub kind: LockKind,
    /// The root, for an advisory key.
    pub tree: TreeId,
    pub key: KeyBuffer,
}

impl Lock {
    #[inline]
    pub fn row(tree: TreeId, key: &[u8]) -> Self {
        Self { kind: LockKind::Row, tree, key: KeyBuffer::from_slice(key) }
    }

    #[inline]
    pub fn key(tree: TreeId, key: &[u8]) -> Self {
        Self { kind: LockKind::Key, tree, key: KeyBuffer::from_slice(key) }
    }

    #[inline]
    pub fn table(tree: TreeId) -> Self {
        Self { kind: LockKind::Table, tree, key: KeyBuffer::new() }
    }

    pub fn advisory(key: &[u8]) -> Self {
        Self { kind: LockKind::Advisory, tree: TreeId::ROOT, key: KeyBuffer::from_slice(key) }
    }

    pub fn gate(tree: TreeId) -> Self {
        Self { kind: LockKind::Gate, tree, key: KeyBuffer::new() }
    }

    pub fn is_of_row_or_key(&self) -> bool {
        matches!(self.kind, LockKind::Row | LockKind::Key)
    }
}

/// One client's session. Its locks never oppose each other, wherever they are taken for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionId {
    pub pid: u32,
    pub origin: Member,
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
