//! What a large transaction commits ahead of itself, for others to heed: holds, and announcements.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_transaction::{LockedKeys, TreeId};
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::{ABSENCES_MAX, Absence, Catalog, Object, ObjectKey};

/// A transaction or a backup. What it has is void once its instance is no longer a member.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub member: Member,
    /// Drawn at random.
    pub token: u64,
    /// It has less than an administrator's rights.
    pub is_role: bool,
}

/// Keeps all but its holder from something.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TableLock {
    pub target: TableLockTarget,
    pub holder: Holder,
    pub excludes: Exclusion,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TableLockTarget {
    /// A table, by the tree of its rows.
    Table(TreeId),
    /// A name that its holder is about to give a meaning. Whoever misses it waits.
    Name(Absence),
    /// Until a backup has its snapshot, no bulk transaction may take a place in history before its commit.
    Backup,
    /// A table that others hold too, with the holder's token.
    Shared(TreeId, u64),
    /// From level 6 on, with the holder's token: the feed sends nothing more until this ends. It keeps no transaction out.
    Feed(u64),
}

/// Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Exclusion {
    /// The commits of other bulk transactions, whose ingested runs would end its snapshot.
    BulkTransactions,
    Writers,
    /// Its transaction's place in history is before its commit.
    Readers,
}

/// From level 7 on: makes the holder's lock on the table a narrow one. Whoever keeps off these keys may pass it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockedRows {
    pub table: TreeId,
    pub holder: Holder,
    pub keys: Arc<LockedKeys>,
}

/// Says that a bulk transaction may create relations as of its snapshot, and wants to hear which names others miss meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub holder: Holder,
    missed: BTreeSet<Absence>,
}

impl From<TreeId> for TableLockTarget {
    fn from(tree: TreeId) -> Self {
        Self::Table(tree)
    }
}

impl TableLockTarget {
    pub fn table(self) -> Option<TreeId> {
        if let Self::Table(tree) | Self::Shared(tree, _) = self { Some(tree) } else { None }
    }
}

impl TableLock {
    pub fn stops_writers(&self) -> bool {
        self.excludes >= Exclusion::Writers
    }

    pub fn is_on_a_name(&self) -> bool {
        matches!(self.target, TableLockTarget::Name(_))
    }

    pub fn is_on_one_of(&self, tables: &[TreeId]) -> bool {
        self.target.table().is_some_and(|tree| tables.contains(&tree))
    }
}

impl Announcement {
    pub fn new(holder: Holder) -> Self {
        Self { holder, missed: BTreeSet::new() }
    }

    /// Whether somebody may have been told that there is no such name.
    pub fn has_heard_of(&self, name: Absence) -> bool {
        self.missed.contains(&name) || self.missed.contains(&Absence::ALL)
    }

    /// The same once it has heard of these names too, unless it has already.
    pub fn hearing_of(&self, names: &[Absence]) -> Option<Self> {
        if names.iter().all(|&name| self.has_heard_of(name)) {
            return None;
        }
        let all = BTreeSet::from_iter(self.missed.iter().chain(names).copied());
        let missed = if all.len() < ABSENCES_MAX { all } else { [Absence::ALL].into() };
        Some(Self { holder: self.holder, missed })
    }
}

/// These note no topic, since a table lock or an announcement raises the versions of all that it concerns.
impl Catalog {
    pub fn table_lock_on(&self, target: impl Into<TableLockTarget>) -> Option<TableLock> {
        self.without_topic().table_locks.get(&target.into()).copied()
    }

    #[inline]
    pub fn has_table_locks(&self) -> bool {
        !self.without_topic().table_locks.is_empty()
    }

    pub fn table_locks(&self) -> impl Iterator<Item = &TableLock> {
        self.without_topic().table_locks.values()
    }

    /// Whoever has listed them.
    pub fn listed_rows(&self, table: TreeId) -> Option<&LockedRows> {
        match self.without_topic().objects.get(&ObjectKey::LockedRows(table))? {
            Object::LockedRows(rows) => Some(rows),
            _ => None,
        }
    }

    /// Those of the lock, if it is a narrow one.
    pub fn rows_of(&self, table_lock: &TableLock) -> Option<&LockedRows> {
        let TableLockTarget::Table(table) = table_lock.target else { return None };
        self.listed_rows(table).filter(|it| it.holder == table_lock.holder)
    }

    /// The lock, and what goes with it.
    pub fn parts_of(&self, table_lock: TableLock) -> impl Iterator<Item = Object> + use<> {
        let rows = self.rows_of(&table_lock).cloned().map(Object::LockedRows);
        rows.into_iter().chain([Object::TableLock(table_lock)])
    }

    /// Whether the table has a lock that is not a narrow one.
    pub fn is_locked_whole(&self, table: TreeId) -> bool {
        self.table_lock_on(table).is_some_and(|it| self.rows_of(&it).is_none())
    }

    pub fn feed_holds(&self) -> impl Iterator<Item = TableLock> {
        self.table_locks()
            .copied()
            .filter(|table_lock| matches!(table_lock.target, TableLockTarget::Feed(_)))
    }

    pub fn announcement_of(&self, holder: Holder) -> Option<&Arc<Announcement>> {
        self.without_topic().announcements.get(&holder.token)
    }

    pub fn announcements(&self) -> impl Iterator<Item = &Arc<Announcement>> {
        self.without_topic().announcements.values()
    }

    /// Whether some bulk transaction minds which names are missed.
    #[inline]
    pub fn expects_newcomers(&self) -> bool {
        !self.without_topic().announcements.is_empty()
            || (self.has_table_locks() && self.table_locks().any(TableLock::is_on_a_name))
    }
}
