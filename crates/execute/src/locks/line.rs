//! Those who wait to lock a table do so in the order in which they came (journal 1432).
//!
//! A table lock is a row of the catalog, and has no queue. So its waiters queue for the table's *turn* at its lock master,
//! and only the first of them tries again. It gives the turn up as soon as it has the table. Only fairness rests on this:
//! each waiter still watches the table's holder, for deadlocks and for its death.

use std::time::Duration;

use conclave_locks::{Claim, Manner};
use conclave_plan::catalog::{Exclusion, TableLock, TableLockTarget};
use conclave_plan::stop::Flow;
use conclave_runtime::{Bug, Task, Watched};
use conclave_transaction::{Lock, LockMode, TreeId, Turn};
use conclave_types::Level;

use super::table_lock::Holding;

/// If a table has been free for so long, the first in its line must be stuck.
const PATIENCE: Duration = Duration::from_secs(1);
/// Between two locks that keep them out, the writers of a table get this long.
const WRITERS_SHARE: Duration = Duration::from_millis(10);

/// It is given up when this is dropped.
struct Place {
    table: TreeId,
    is_first: Watched<bool>,
    _task: Task<()>,
}

impl Holding<'_, '_> {
    /// Locks the targets, after those who have waited longer. A run that has begun cannot go on after that.
    pub(crate) async fn lock_in_turn(
        &mut self,
        targets: &[impl Copy + Into<TableLockTarget>],
        excludes: Exclusion,
    ) -> Flow<()> {
        let obstacle = match targets.is_empty() {
            true => None,
            false => self.try_lock_tables(targets, excludes).await?,
        };
        self.lock_after(obstacle, targets, excludes).await
    }

    /// The same for one that has just met this `obstacle`.
    pub(crate) async fn lock_after(
        &mut self,
        mut obstacle: Option<TableLock>,
        targets: &[impl Copy + Into<TableLockTarget>],
        excludes: Exclusion,
    ) -> Flow<()> {
        let mut place: Option<Place> = None;
        while let Some(table_lock) = obstacle {
            self.executor.engine.runtime().probe("sql: a draft waited for another before its run");
            let table = table_lock.target.table();
            place = place.filter(|it| Some(it.table) == table).or_else(|| self.enter_line(table?));
            let last = self.await_turn(table_lock, place.as_ref()).await?;
            if last.stops_writers() && excludes >= Exclusion::Writers {
                self.executor.sleep(WRITERS_SHARE).await?;
            }
            obstacle = self.try_lock_tables(targets, excludes).await?;
        }
        Ok(())
    }

    fn enter_line(&self, table: TreeId) -> Option<Place> {
        let (engine, work) = (self.executor.engine, &*self.executor.work);
        // The master of an earlier release would report the wait, in place of that for the table's holder.
        if work.transaction.level() < Level::V0_7
            || engine.runtime().planted(Bug("WaitersRaceForTables"))
        {
            return None;
        }
        let (locker, is_first) =
            (engine.locks().for_transaction(work.locks.session()), Watched::new(false));
        let told = is_first.clone();
        let _task = engine.runtime().spawn_owned(async move {
            let turn = Claim::real(Lock::turn(table, Turn::ToLockTable), LockMode::Exclusive);
            // Whoever is refused goes without a turn.
            _ = locker.take(&[turn], Manner { may_yield: true, ..Manner::default() }).await;
            told.set(true);
            std::future::pending().await
        });
        Some(Place { table, is_first, _task })
    }

    /// Returns the last lock that it has waited out.
    async fn await_turn(
        &mut self,
        mut table_lock: TableLock,
        place: Option<&Place>,
    ) -> Flow<TableLock> {
        let (engine, runtime) = (self.executor.engine, self.executor.engine.runtime());
        loop {
            match self.wait_out(table_lock).await {
                Err(stop) if !stop.is_conflict() => return Err(stop),
                _ => {}
            }
            let Some(Place { is_first, .. }) = place else { return Ok(table_lock) };
            let until = runtime.now() + PATIENCE;
            table_lock = loop {
                let news = engine.catalogs().news(engine);
                if is_first.get() || runtime.now() >= until {
                    return Ok(table_lock);
                }
                let next = engine.catalogs().poll(engine).await?.table_lock_on(table_lock.target);
                if let Some(next) = next.filter(|&it| it != table_lock) {
                    break next;
                }
                let wake = async {
                    tokio::select! { biased; _ = is_first.wait_until(|&it| it) => {}, () = news => {} }
                };
                self.executor.sleep_unless(until - runtime.now().min(until), wake).await?;
            };
        }
    }
}
