//! A query with `FOR UPDATE` or its kin locks its rows, and passes over those that its own transaction has changed
//! since it began. As in PostgreSQL, that comes after its order and its values, and before its limit.
//! The tables of a plain view or subquery in its `FROM` count as its own.

use conclave_syntax::ast::{FromItem, LockWait, Locking};
use conclave_transaction::{Intent, LockMode};
use conclave_value::{Result, Type};

use super::Binder;
use crate::plan::{Expression, Node, RowLock, Scan, Slot, Task};
use crate::stop::unsupported;

#[derive(Default)]
pub(super) struct Locks {
    is_of_cursor: bool,
    /// The tables that the queries being bound lock, and where each has its row.
    scans: Vec<(RowLock, Slot)>,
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

    pub fn add(&mut self, scan: &mut Scan, locking: &Locking) {
        let lock = RowLock::new(&scan.table, locking);
        (scan.is_locked, scan.skips_locked) = (true, lock.wait == LockWait::SkipLocked);
        if scan.skips_locked || lock.mode >= LockMode::FOR_NO_KEY_UPDATE {
            scan.intent = Intent::Write;
        }
        self.scans.push((lock, scan.base));
    }
}

/// What a query locks that has a clause of its `own`, or has `inherited` one.
pub(super) fn combined(
    own: Option<&Locking>,
    inherited: Option<Locking>,
) -> Result<Option<Locking>> {
    let (Some(own), Some(outer)) = (own, &inherited) else { return Ok(own.cloned().or(inherited)) };
    if !own.tables.is_empty() {
        unsupported!("locking the rows of a query that locks only some of its tables");
    }
    let wait = if outer.wait == LockWait::Wait { own.wait } else { outer.wait };
    Ok(Some(Locking { strength: own.strength.max(outer.strength), tables: Vec::new(), wait }))
}

impl Binder<'_> {
    /// The alias of the one table among `items` whose locked rows are passed over, unless the clause names none of them.
    pub(super) fn table_to_skip_in<'i>(
        &self,
        items: &'i [FromItem],
        locking: &Locking,
    ) -> Result<Option<&'i String>> {
        let (mut pending, mut found) = (Vec::from_iter(items), None);
        let is_meant = |alias| locking.tables.is_empty() || locking.tables.contains(alias);
        while let Some(item) = pending.pop() {
            let is_lockable = match item {
                FromItem::Join(join) => {
                    pending.extend([&join.left, &join.right]);
                    true
                }
                FromItem::Table { schema, name, alias, .. } => {
                    let alias = alias.as_ref().map_or(name, |it| &it.name);
                    let key = super::from::written(schema.as_deref(), name);
                    match schema.is_none() && self.common_tables.iter().any(|it| it.name == *name) {
                        true => !locking.tables.contains(alias),
                        false if !is_meant(alias) => true,
                        false => {
                            self.catalog.table(&self.catalog.resolve(&key)).is_ok()
                                && found.replace(alias).is_none()
                        }
                    }
                }
                FromItem::Subquery { alias, .. } => !is_meant(&alias.name),
                FromItem::Function { alias, .. } => {
                    alias.as_ref().is_none_or(|it| !locking.tables.contains(&it.name))
                }
            };
            if !is_lockable {
                unsupported!("SKIP LOCKED of anything but one table");
            }
        }
        Ok(found)
    }

    /// Has a view or a subquery in `FROM` show the keys of the rows that it leaves to its reader to lock.
    pub(super) fn keys_to_lock(&mut self, node: &Node) -> Vec<(Slot, Expression)> {
        let (mut scans, mut assignments) = (std::mem::take(&mut self.locks.scans), Vec::new());
        for (lock, base) in &mut scans {
            let own = node.slots();
            if lock.columns().all(|at| own.contains(&(*base + at))) {
                let shown = self.allocate(lock.table.width()).start;
                for at in lock.columns() {
                    self.references.push(*base + at);
                    assignments.push((shown + at, Expression::slot(*base + at, Type::Void)));
                }
                *base = shown;
            }
        }
        self.locks.scans = scans;
        assignments
    }

    /// A join may drop a row that a scan has found, so that must not lock it.
    pub(super) fn lock_only_above(node: &mut Node) {
        if let Node::Scan(scan) = node {
            scan.early_lock = None;
        }
        node.inputs_mut().into_iter().for_each(Self::lock_only_above);
    }

    pub(super) fn lock_mark(&self) -> LockMark {
        LockMark { scans: self.locks.scans.len(), routines: self.uses.routines.len() }
    }

    /// The rows of `node`, each locked as it is given.
    pub(super) fn with_rows_locked(&mut self, node: Node, mark: LockMark) -> Node {
        let (mut assignments, mut conditions) = (Vec::new(), Vec::new());
        for (lock, base) in self.locks.scans.split_off(mark.scans) {
            let row = Vec::from_iter(lock.columns().map(|at| base + at));
            self.references.extend(&row);
            let row = row.into_iter().map(|slot| Expression::slot(slot, Type::Void)).collect();
            let slot = self.allocate(1).start;
            if lock.wait == LockWait::SkipLocked {
                conditions.push(Expression::slot(slot, Type::Bool));
            }
            assignments.push((slot, Expression::task(Task::LockRow(lock), row, Type::Bool)));
        }
        node.projected(assignments, false).filtered(conditions)
    }

    /// The rows of `node` that are still as they were found, if anything can change them meanwhile.
    pub(super) fn without_changed_rows(
        &mut self,
        node: Node,
        outputs: &mut [Expression],
        mark: LockMark,
    ) -> Node {
        let scans = self.locks.scans[mark.scans..].iter();
        let scans = Vec::from_iter(scans.map(|(lock, base)| (lock.table.clone(), *base)));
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
