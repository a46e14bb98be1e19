//! What can be locked. The table that keeps locks is in a layer above.

use conclave_tree::TreeId;
pub use conclave_types::LockMode;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use crate::KeyBuffer;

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
    /// Open transactions that have read a table and drawn a value share this, and a change of the table waits for it.
    /// `LOCK` never opposes it, and a dump does not take it, so neither holds up those who wait here.
    Definition,
}

/// What transactions queue for, when only their order is at stake.
#[derive(Clone, Copy)]
pub enum Turn {
    ToLockTable,
    AtRows,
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

    pub fn definition(tree: TreeId) -> Self {
        Self { kind: LockKind::Definition, tree, key: KeyBuffer::new() }
    }

    /// It has the kind of a definition's lock, which has no key, so that the masters of all releases keep it.
    pub fn turn(tree: TreeId, turn: Turn) -> Self {
        Self { kind: LockKind::Definition, tree, key: KeyBuffer::from_slice(&[turn as u8]) }
    }

    /// No session is told of it, and no wait for it lasts in a deadlock.
    pub fn is_turn(&self) -> bool {
        self.kind == LockKind::Definition && !self.key.is_empty()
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
