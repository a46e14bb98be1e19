//! Has a report begin outside the moments in which a large commit keeps readers out of a table.
//!
//! A snapshot from such a moment can never read that table if the commit comes, so its transaction would have to begin
//! again on a later one, when its client may have seen answers. Most of these table locks are short, and are waited out. One that
//! has proved long delays no further report. If that ends without a commit, the snapshot is good after all.

use std::time::Duration;

use conclave_plan::catalog::{Catalog, Exclusion, Object, Oid, SchemaVersion, TableLock};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Instant;
use parking_lot::Mutex;

use crate::Engine;
use crate::locks::table_lock::Holding;
use crate::work::Work;

const PATIENCE: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The tokens of the table locks that were there when a report last tired of waiting.
#[derive(Default)]
pub struct LastingExclusiveLocks(Mutex<Vec<u64>>);

/// Holds of the snapshots with a version of the schema, which have since ended without a commit.
#[derive(Default)]
pub(crate) struct VoidExclusiveLocks(Vec<(SchemaVersion, TableLock)>);

fn exclusive_locks(catalog: &Catalog) -> impl Iterator<Item = u64> {
    catalog
        .table_locks()
        .filter(|table_lock| table_lock.excludes == Exclusion::Readers)
        .map(|table_lock| table_lock.holder.token)
}

impl Work {
    pub(crate) fn void_exclusive_locks(&self) -> impl Iterator<Item = TableLock> {
        let version = self.attempt.effects.order.version;
        self.tape.void_exclusive_locks.0.iter().filter(move |it| it.0 == version).map(|it| it.1)
    }

    /// Whether the catalog that has just been read has a table lock that is worth waiting for.
    pub(crate) fn begins_locked_out(&self, engine: &Engine) -> bool {
        let is_report = self.request.is_interactive
            && self.transaction.is_on_snapshot()
            && !self.is_bulk_transaction();
        is_report
            && !self.transaction.has_anchor()
            && self.void_exclusive_locks().next().is_none()
            && exclusive_locks(&self.attempt.catalog)
                .any(|it| !engine.lasting_exclusive_locks().0.lock().contains(&it))
    }

    /// Returns whether the table locks of the run's catalog have ended in time.
    pub(crate) async fn outwait_exclusive_locks(
        &mut self,
        engine: &Engine,
        since: Instant,
    ) -> Flow<bool> {
        let (runtime, lasting) = (engine.runtime(), &engine.lasting_exclusive_locks().0);
        let awaited = Vec::from_iter(
            exclusive_locks(&self.attempt.catalog).filter(|it| !lasting.lock().contains(it)),
        );
        while runtime.now() < since + PATIENCE {
            runtime.sleep(POLL_INTERVAL).await;
            let catalog = engine.catalogs().poll(engine).await?;
            if !exclusive_locks(&catalog).any(|it| awaited.contains(&it)) {
                return Ok(true);
            }
        }
        *lasting.lock() = exclusive_locks(&self.attempt.catalog).collect();
        Ok(false)
    }
}

impl Holding<'_, '_> {
    /// Waits for a table lock that has kept a statement from reading its table. The run cannot go on from there.
    pub async fn outlast_table_lock(&mut self, table: Oid) -> Flow<()> {
        let table_lock = match self.executor.catalog().owner_of(table) {
            Some(Object::Table(table)) => self.executor.catalog().table_lock_on(table.storage_id()),
            _ => None,
        };
        let table_lock = table_lock.ok_or(Stop::Retry(RetryCause::TableLock))?;
        self.outlast_exclusive_lock(table_lock).await?;
        self.executor
            .work
            .tape
            .void_exclusive_locks
            .0
            .push((self.executor.work.attempt.effects.order.version, table_lock));
        // Only answers that have left tie it to its snapshot.
        Err(if self.executor.work.answers.given().is_some() {
            Stop::Retry(RetryCause::TableUnlocked)
        } else {
            Stop::Retry(RetryCause::TableLock)
        })
    }
}
