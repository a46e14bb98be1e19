//! A query with `FOR UPDATE` or `FOR SHARE` passes over the rows that its own transaction has changed
//! since it began. As in PostgreSQL, that comes after its order and its values, and before its limit.

use std::sync::Arc;

use conclave_syntax::ast::Locking;
use conclave_value::Type;

use super::Binder;
use crate::catalog::Table;
use crate::plan::{Expression, Node, Slot, Task};

#[derive(Default)]
pub(super) struct Locks {
    is_of_cursor: bool,
    /// The tables that the queries being bound lock, and where each has its row.
    scans: Vec<(Arc<Table>, Slot)>,
    /// Set until the query of a locked view, or subquery in `FROM`, is reached.
    pub inherited: Option<Locking>,
}

/// Where the binder was when it began a query.
#[derive(Clone, Copy)]
pub(super) struct LockMark {
    scans: usize,
    routines: usize,
}

impl Locks {
    pub(crate) fn of_cursor() -> Self {
        Self { is_of_cursor: true, ..Self::default() }
    }

    pub(crate) fn hand_down(&mut self, locking: Option<&Locking>) {
        self.inherited = locking.map(|it| Locking { tables: Vec::new(), ..it.clone() });
    }

    pub fn add(&mut self, table: &Arc<Table>, base: Slot) {
        self.scans.push((table.clone(), base));
    }
}

impl Binder<'_> {
    pub(super) fn lock_mark(&self) -> LockMark {
        LockMark { scans: self.locks.scans.len(), routines: self.uses.routines.len() }
    }

    /// The rows of `node` that are still as they were found, if anything can change them meanwhile.
    pub(super) fn without_changed_rows(
        &mut self,
        node: Node,
        outputs: &mut [Expression],
        mark: LockMark,
    ) -> Node {
        let scans = self.locks.scans.split_off(mark.scans);
        let is_volatile = |&id| self.catalog.routine(id).is_some_and(|it| it.volatile);
        if scans.is_empty()
            || !(self.locks.is_of_cursor
                || !self.preludes.is_empty()
                || self.uses.routines[mark.routines..].iter().any(is_volatile))
        {
            return node;
        }
        self.uses.skips_changed = true;
        // A subquery may run a change in `WITH` on, and the lock sees that.
        let asks_for_changes = !self.preludes.is_empty();
        let is_early = |it: &Expression| it.is_volatile() || (asks_for_changes && it.has_task());
        let mut assignments = self.take_outputs(outputs, is_early);
        // A condition on a computed slot is one that the planner cannot move below the sort.
        let mut conditions = Vec::new();
        for (table, base) in scans {
            let key = Vec::from_iter(table.key_positions().map(|at| base + at));
            self.references.extend(&key);
            let key = key.into_iter().map(|slot| Expression::slot(slot, Type::Void)).collect();
            let slot = self.allocate(1).start;
            assignments.push((slot, Expression::task(Task::IsUnchanged(table), key, Type::Bool)));
            conditions.push(Expression::slot(slot, Type::Bool));
        }
        node.projected(assignments, false).filtered(conditions)
    }
}
