//! The time between a bulk transaction's place in history and its commit, in which a backup must not take its instant.
//!
//! A backup waits for such a *gap* to end. But any role could keep one open, so a backup that has waited long takes
//! their places from roles' bulk transactions: it removes their announcements and locked out names, and lets readers into the tables
//! that they hold. Writers stay out, since a run may be reading those tables as still. **A bulk transaction commits only with all
//! that has kept its place,** so those catch up or run again. The same change gives the backup a table lock, under which no gap begins.

use conclave_plan::catalog::{
    Catalog, Edit, Exclusion, Holder, Object, TableLock, TableLockTarget,
};
use conclave_plan::stop::Flow;

use crate::Engine;
use crate::locks::table_lock::{Holding, TableLocks, change_table_locks};

/// What has given bulk transactions their places in history already, ahead of transactions that have committed.
fn gaps(engine: &Engine, catalog: &Catalog) -> impl Iterator<Item = (Holder, Object)> {
    let table_locks =
        catalog.table_locks().filter(|table_lock| table_lock.excludes == Exclusion::Readers);
    let announced = catalog.announcements().map(|it| (it.holder, Object::Announcement(it.clone())));
    let all = table_locks
        .map(|&table_lock| (table_lock.holder, Object::TableLock(table_lock)))
        .chain(announced);
    all.filter(|(holder, _)| !engine.database().has_evicted(holder.member))
}

pub(crate) fn backup_in(engine: &Engine, catalog: &Catalog) -> Option<TableLock> {
    catalog
        .table_lock_on(TableLockTarget::Backup)
        .filter(|it| !engine.database().has_evicted(it.holder.member))
}

impl Engine {
    /// Whether, at some instant during the call, the commits so far may have been no prefix of the serial order,
    /// because a bulk transaction that comes before some of them had yet to commit.
    pub async fn has_gap(&self) -> Option<bool> {
        let catalog = self.current_catalog().await.ok()?;
        Some(gaps(self, &catalog).next().is_some())
    }

    /// Ends all gaps, and lets none begin until the result is dropped. It does nothing if an administrator has one.
    pub async fn close_gaps(&self) -> impl Send + use<> {
        let own = TableLocks::new(self, None);
        let backup = TableLock {
            target: TableLockTarget::Backup,
            holder: own.holder,
            excludes: Exclusion::BulkTransactions,
        };
        let end = |(_, gap)| match gap {
            Object::TableLock(table_lock) if !table_lock.is_on_a_name() => {
                Edit::Put(Object::TableLock(TableLock {
                    excludes: Exclusion::Writers,
                    ..table_lock
                }))
            }
            other => Edit::Remove(other),
        };
        let close = |catalog: &Catalog| {
            if !gaps(self, catalog).all(|(holder, _)| holder.is_role) {
                return Vec::new();
            }
            gaps(self, catalog).map(end).chain([Edit::Put(Object::TableLock(backup))]).collect()
        };
        // After a failure the gaps are still there to be found.
        _ = change_table_locks(self, close).await;
        own
    }
}

impl Holding<'_, '_> {
    /// Must precede a bulk transaction's snapshot, and never follow it. Without these holds it would race the writers again.
    pub async fn exclude_readers_again(&mut self) -> Flow<()> {
        let table_locks = self.executor.work.tape.table_locks.as_ref();
        let mut trees = table_locks.map_or(Vec::new(), |table_locks| table_locks.revocable.clone());
        if !trees.is_empty() {
            let catalog = self.executor.engine.current_catalog().await?;
            let is_lowered =
                |it: TableLock| self.executor.is_mine(it) && it.excludes == Exclusion::Writers;
            trees.retain(|&tree| catalog.table_lock_on(tree).is_some_and(is_lowered));
        }
        self.lock_in_turn(&trees, Exclusion::Readers).await
    }
}
