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
use conclave_transaction::{Lock, LockMode, SessionId, TreeId, Turn};
use conclave_types::Level;

use super::table_lock::Holding;
use crate::Engine;
use crate::activity::Blockage;

/// One that has not waited for so long loses its place. If a table has been free for as long, the first must be stuck.
const PATIENCE: Duration = Duration::from_secs(1);
/// A bulk transaction that waits for so long to use a table enters its line, since it may well come to lock it.
pub(super) const LONG_WAIT: Duration = Duration::from_millis(100);
/// Between two locks that keep them out, the writers of a table get this long.
const WRITERS_SHARE: Duration = Duration::from_millis(10);

/// In place of a token, for a wait in which the table is free.
const NO_HOLDER: u64 = 0;

/// It outlasts its transaction's runs, and is given up when this is dropped.
pub(super) struct Place {
    table: TreeId,
    standing: Watched<Standing>,
    _task: Task<()>,
}

#[derive(Clone, Copy, Default)]
struct Standing {
    is_first: bool,
    has_ended: bool,
    /// How many of its transaction's waits are under way.
    waits: u32,
}

impl Place {
    fn new(engine: &Engine, session: SessionId, table: TreeId) -> Self {
        let (locker, standing) =
            (engine.locks().for_transaction(session), Watched::<Standing>::default());
        let (told, runtime) = (standing.clone(), engine.runtime().clone());
        let _task = engine.runtime().spawn_owned(async move {
            let queue = async {
                let turn = Claim::real(Lock::turn(table, Turn::ToLockTable), LockMode::Exclusive);
                // Whoever is refused goes without a turn.
                _ = locker.take(&[turn], Manner { may_yield: true, ..Manner::default() }).await;
                told.update(|it| it.is_first = true);
                std::future::pending().await
            };
            let stay = async {
                while runtime.timeout(PATIENCE, told.wait_until(|it| it.waits > 0)).await.is_ok() {
                    told.wait_until(|it| it.waits == 0).await;
                }
            };
            tokio::select! { biased; () = queue => {}, () = stay => {} }
            told.update(|it| (it.is_first, it.has_ended) = (true, true));
        });
        Self { table, standing, _task }
    }

    /// It lasts at least as long as the result.
    fn keep(&self) -> impl Drop + Send + use<> {
        self.standing.update(|it| it.waits += 1);
        scopeguard::guard(self.standing.clone(), |standing| standing.update(|it| it.waits -= 1))
    }

    pub(super) fn is_for_one_of(&self, targets: &[TableLockTarget]) -> bool {
        targets.iter().any(|it| it.table() == Some(self.table))
    }
}

impl Holding<'_, '_> {
    /// Locks the targets, after those who have waited longer. A run that has begun cannot go on after that.
    pub(crate) async fn lock_in_turn(
        &mut self,
        targets: &[impl Copy + Into<TableLockTarget>],
        excludes: Exclusion,
    ) -> Flow<()> {
        if targets.is_empty() { Ok(()) } else { self.lock_after(None, targets, excludes).await }
    }

    /// The same for one that has just met this `obstacle`.
    pub(crate) async fn lock_after(
        &mut self,
        mut obstacle: Option<TableLock>,
        targets: &[impl Copy + Into<TableLockTarget>],
        excludes: Exclusion,
    ) -> Flow<()> {
        let targets = Vec::from_iter(targets.iter().map(|&it| it.into()));
        loop {
            let mut _kept = None;
            if let Some(table_lock) = obstacle {
                self.executor
                    .engine
                    .runtime()
                    .probe("sql: a draft waited for another before its run");
                _kept = self.stand_in_line(table_lock);
                match self.wait_out(table_lock).await {
                    Err(stop) if !stop.is_conflict() => return Err(stop),
                    _ => {}
                }
            }
            let follows_a_stop = obstacle.is_some_and(|it| it.stops_writers());
            obstacle = self.await_turn(&targets).await?;
            if obstacle.is_none() {
                if follows_a_stop && excludes >= Exclusion::Writers {
                    self.executor.sleep(WRITERS_SHARE).await?;
                }
                obstacle = self.try_lock_tables(&targets, excludes).await?;
            }
            if obstacle.is_none() {
                return Ok(());
            }
        }
    }

    /// Enters the line of the lock's table, unless it is in that. It stays there as long as the result lasts.
    pub(super) fn stand_in_line(
        &mut self,
        table_lock: TableLock,
    ) -> Option<impl Drop + Send + use<>> {
        let (engine, work) = (self.executor.engine, &mut *self.executor.work);
        // The master of an earlier release would report the wait, in place of that for the table's holder.
        let has_lines = work.transaction.level() >= Level::V0_7
            && !engine.runtime().planted(Bug("WaitersRaceForTables"));
        let table = table_lock.target.table().filter(|_| has_lines)?;
        let (session, line) = (work.locks.session(), &mut work.locks.line);
        line.take_if(|it| it.table != table || it.standing.get().has_ended);
        Some(line.get_or_insert_with(|| Box::new(Place::new(engine, session, table))).keep())
    }

    /// Returns nothing once it may try for the targets, or else the lock of one that has come before it.
    async fn await_turn(&mut self, targets: &[TableLockTarget]) -> Flow<Option<TableLock>> {
        let (engine, runtime) = (self.executor.engine, self.executor.engine.runtime());
        let place = self.executor.work.locks.line.as_ref().filter(|it| it.is_for_one_of(targets));
        let Some((table, standing, _kept)) =
            place.map(|it| (it.table, it.standing.clone(), it.keep()))
        else {
            return Ok(None);
        };
        let (until, identity) = (runtime.now() + PATIENCE, self.executor.identity()?);
        let _shown = (
            identity.deadline.behind_another(),
            identity.activity.wait(Blockage::Table(NO_HOLDER)),
        );
        while !standing.get().is_first && runtime.now() < until {
            let news = engine.catalogs().news(engine);
            if let Some(table_lock) = engine.current_catalog().await?.table_lock_on(table) {
                return Ok(Some(table_lock).filter(|&it| !self.executor.is_mine(it)));
            }
            let wake = async {
                tokio::select! { biased; _ = standing.wait_until(|it| it.is_first) => {}, () = news => {} }
            };
            self.executor.sleep_unless(until - runtime.now().min(until), wake).await?;
        }
        Ok(None)
    }
}
