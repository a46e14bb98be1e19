//! What `FOR UPDATE` and its kin ask for.

use std::sync::Arc;

use conclave_syntax::ast::{LockStrength, LockWait, Locking};
use conclave_transaction::LockMode;
use serde::{Serialize, Serializer};

use crate::catalog::Table;

/// The lock on each row that a query gives of one table.
pub struct RowLock {
    pub table: Arc<Table>,
    pub mode: LockMode,
    pub wait: LockWait,
}

impl RowLock {
    pub fn new(table: &Arc<Table>, locking: &Locking) -> Self {
        let mode = match locking.strength {
            LockStrength::KeyShare => LockMode::FOR_KEY_SHARE,
            LockStrength::Share => LockMode::FOR_SHARE,
            LockStrength::NoKeyUpdate => LockMode::FOR_NO_KEY_UPDATE,
            LockStrength::Update => LockMode::FOR_UPDATE,
        };
        Self { table: table.clone(), mode, wait: locking.wait }
    }

    /// Those that it needs: the key, or all of a row that is read again once it is locked.
    pub fn columns(&self) -> impl Iterator<Item = usize> {
        let is_key = |at: &usize| self.table.key_positions().any(|it| it == *at);
        (0..self.table.width()).filter(move |at| self.wait == LockWait::SkipLocked || is_key(at))
    }
}

impl Serialize for RowLock {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.table, self.mode, self.wait as u8).serialize(serializer)
    }
}
