//! What `FOR UPDATE` and its kin ask for.

use std::sync::Arc;

use conclave_syntax::ast::{LockStrength, LockWait, Locking};
use conclave_transaction::LockMode;
use serde::{Serialize, Serializer};

use super::{Expression, JoinKind, Node, Operation, Query, Task};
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

fn checked_table(value: &Expression) -> Option<&Arc<Table>> {
    let Operation::Task(task) = &value.operation else { return None };
    if let Task::IsUnchanged(table) = &**task { Some(table) } else { None }
}

impl Query {
    pub fn only_skips_locked_rows(&self) -> bool {
        self.node.any_scan(&|it| it.skips_locked)
            && !self.node.any_scan(&|it| it.is_locked && !it.skips_locked)
    }

    /// Whether a row that it passes over may have had an effect.
    pub fn acts_for_rows(&self) -> bool {
        let acts = |it: &Expression| {
            !it.is_steady() && checked_table(it).is_none() && it.as_row_lock().is_none()
        };
        let has_effects = |node: &Node| {
            matches!(node, Node::Routine { .. } | Node::Spooled { .. })
                || node.expressions().into_iter().any(acts)
        };
        self.node.any(&has_effects) || !self.outputs.iter().all(Expression::is_steady)
    }

    /// For a cursor's, if all its rows are locked in one place above its joins: a query for the keys of all that could
    /// come there. It locks nothing. Its outputs are the keys of the tables that come with it, in their order.
    pub fn keys_to_lock(&self) -> Option<(Self, Vec<Arc<Table>>)> {
        // A subquery may lock too.
        let may_lock =
            |it: &Expression| it.any(&|it| it.as_subquery().is_some_and(|it| !it.is_steady));
        if self.outputs.iter().any(may_lock)
            || self.node.any(&|it| it.expressions().into_iter().any(may_lock))
        {
            return None;
        }
        let (mut node, mut outputs, mut tables) = (&self.node, Vec::new(), Vec::new());
        while outputs.is_empty() {
            node = match node {
                Node::Project { input, assignments, .. } => {
                    for (_, value) in assignments {
                        if let Some(table) = checked_table(value) {
                            outputs.extend(value.operands.iter().cloned());
                            tables.push(table.clone());
                        }
                    }
                    input
                }
                Node::Filter { .. } | Node::Limit { .. } | Node::Sort(_) | Node::Adaptive(_) => {
                    node.inputs()[0]
                }
                _ => return None,
            };
        }
        let mut node = node.clone();
        node.forgo_locks();
        Some((Self { node, outputs }, tables))
    }
}

impl Node {
    /// A scan may lock a row as it finds it only if nothing between it and the true lock can drop that row,
    /// or put another first. `is_sure` says so of the way from this node.
    pub(super) fn limit_early_locks(&mut self, mut is_sure: bool) {
        let is_lock = |(_, it): &(_, Expression)| matches!(&it.operation, Operation::Task(task) if matches!(**task, Task::LockRow(_) | Task::IsUnchanged(_)));
        match self {
            Self::Scan(scan) => scan.early_lock = scan.early_lock.filter(|_| is_sure),
            Self::Project { assignments, .. } => is_sure |= assignments.iter().any(is_lock),
            Self::Join(join) => is_sure &= matches!(join.kind, JoinKind::Apply(_) | JoinKind::Left),
            Self::Filter { .. } | Self::Sort(_) => is_sure = false,
            _ => {}
        }
        self.inputs_mut().into_iter().for_each(|it| it.limit_early_locks(is_sure));
    }

    fn forgo_locks(&mut self) {
        if let Self::Scan(scan) = self {
            (scan.is_locked, scan.skips_locked, scan.early_lock) = (false, false, None);
            scan.intent = conclave_transaction::Intent::Read;
        }
        self.inputs_mut().into_iter().for_each(Self::forgo_locks);
    }
}
