//! Lets the feed send a bulk transaction at its place in the serial order, which may be long before its commit.
//!
//! A bulk transaction that writes a published table commits a table lock on the *feed* before the snapshot that is to be its place. The
//! feed stops at that commit until the table lock ends. If the bulk transaction's commit ends it, that tells the snapshot's cut, and the feed
//! sends the bulk transaction there. **Such a bulk transaction commits only with a table lock on the feed that its last snapshot shows.**
//!
//! No transaction waits for such a table lock, but the feed's clients do. So it expires, and the bulk transaction then has to catch up, or
//! to run again under one that lasts longer.

use std::time::Duration;

use conclave_plan::catalog::{Catalog, Edit, Exclusion, Object, Table, TableLock, TableLockTarget};
use conclave_plan::stop::{Abort, Flow, Stop, not_serializable};
use conclave_runtime::{Bug, Task};
use conclave_types::Level;

use crate::Engine;
use crate::locks::table_lock::{Holding, TableLocks, change_table_locks, poll_pause};
use crate::work::Work;

/// How many times longer than its first a bulk transaction's second hold lasts.
const EXTENSION_FOR_ROLES: u32 = 10;
const EXTENSION_FOR_ADMINISTRATORS: u32 = 60;

/// What a bulk transaction does about the feed.
#[derive(Default)]
pub struct FeedOrder {
    /// An earlier run has written a published table.
    is_expected: bool,
    /// How many of its table locks have ended before it was ready to commit.
    lost: u32,
    /// Its task ends the table lock when that expires, or when it is dropped.
    table_lock: Option<(TableLock, Task<()>)>,
}

impl FeedOrder {
    pub(crate) fn hold_in(&self, catalog: &Catalog) -> Option<TableLock> {
        catalog.table_lock_on(self.table_lock.as_ref()?.0.target)
    }

    pub(crate) fn release(&mut self) {
        self.table_lock = None;
    }

    /// The same as [`Self::hold_in`] for the current `catalog`. It gives up a table lock that has ended.
    pub(crate) fn check_hold(&mut self, catalog: &Catalog) -> Option<TableLock> {
        let table_lock = self.hold_in(catalog);
        self.lost += u32::from(self.table_lock.take_if(|_| table_lock.is_none()).is_some());
        table_lock
    }
}

impl Work {
    /// Whether this run has changed the rows or the definition of a published table.
    fn writes_published_tables(&self) -> bool {
        let bulk_transaction = self.bulk_transaction.as_deref();
        let is_written = |table: &Table| {
            let tree = table.storage_id();
            self.is_fresh(tree)
                || self.attempt.written.contains(&tree)
                || bulk_transaction.is_some_and(|it| it.targets.contains(&tree))
        };
        let former = bulk_transaction.into_iter().flat_map(|it| it.base.tables());
        let tables = self.attempt.catalog.tables_unnoted();
        tables.chain(former).any(|it| it.is_published() && is_written(it))
    }

    /// For a run that is about to be followed by a bulk transaction's.
    pub(crate) fn note_published_writes(&mut self) {
        let writes = self.writes_published_tables();
        let order = &mut self.bulk_transaction().feed_order;
        order.is_expected |= writes;
        order.release();
    }

    /// For one that asks for the feed's position, and so must come after that. It has to catch up, as if its hold had expired.
    /// No holder thus ever waits for a hold.
    pub(crate) fn give_up_place_in_feed(&mut self) {
        if let Some(order) = self.bulk_transaction.as_deref_mut().map(|it| &mut it.feed_order) {
            order.lost += u32::from(order.table_lock.take().is_some());
        }
    }

    /// Whether the bulk transaction needs a table lock on the feed, if its place is to be before its commit.
    pub(crate) fn must_hold_feed(&self, engine: &Engine) -> bool {
        self.can_hold_feed(engine) && self.writes_published_tables()
    }

    fn can_hold_feed(&self, engine: &Engine) -> bool {
        self.transaction.level() >= Level::V0_6
            && !engine.runtime().planted(Bug("DraftComesAtItsCommit"))
    }
}

impl Holding<'_, '_> {
    /// Must be the last step before a bulk transaction's snapshot. It holds the feed if that snapshot is likely to be the place of
    /// published changes. Where it guesses wrongly, the bulk transaction has to catch up.
    pub async fn hold_feed_for_run(&mut self) -> Flow<()> {
        let engine = self.executor.engine;
        let has_table_locks = self.executor.work.tape.has_table_locks();
        let bulk_transaction = self.executor.work.bulk_transaction();
        let mut is_due =
            bulk_transaction.feed_order.is_expected && bulk_transaction.newcomers.is_announced();
        if has_table_locks && !is_due {
            let catalog = engine.current_catalog().await?;
            let is_locked_out = |table_lock: TableLock| {
                self.executor.is_mine(table_lock) && table_lock.excludes == Exclusion::Readers
            };
            is_due = catalog.tables().any(|it| {
                it.is_published()
                    && catalog.table_lock_on(it.storage_id()).is_some_and(is_locked_out)
            });
        }
        if is_due && self.executor.work.can_hold_feed(engine) {
            self.hold_feed().await?;
        }
        Ok(())
    }

    /// Does nothing if the bulk transaction holds it already.
    pub(crate) async fn hold_feed(&mut self) -> Flow<()> {
        let (engine, role) = (self.executor.engine, self.executor.work.restricted_role());
        let order = &mut self.executor.work.bulk_transaction().feed_order;
        let extension = match (order.lost, role) {
            _ if order.table_lock.is_some() => return Ok(()),
            (0, _) => 1,
            (1, Some(_)) => EXTENSION_FOR_ROLES,
            (1, None) => EXTENSION_FOR_ADMINISTRATORS,
            _ => {
                let detail = "It reads tables that keep changing, and has asked for the position of the feed or held that back for too long. LOCK them, or write to a table that is not published.";
                return Err(Stop::Abort(Abort::Lost(not_serializable(detail))));
            }
        };
        let own = TableLocks::new(engine, role);
        let (holder, target) = (own.holder, TableLockTarget::Feed(own.holder.token));
        let table_lock = TableLock { target, holder, excludes: Exclusion::BulkTransactions };
        change_table_locks(engine, |_| vec![Edit::Put(Object::TableLock(table_lock))]).await?;
        engine.runtime().probe("sql: a draft held the feed");
        let (runtime, limit) =
            (engine.runtime().clone(), engine.settings().table_locks.feed_hold_limit);
        let expiry = engine.runtime().spawn_owned(async move {
            runtime.sleep(limit * extension).await;
            runtime.probe("sql: a hold on the feed expired");
            drop(own);
        });
        order.table_lock = Some((table_lock, expiry));
        Ok(())
    }
}

/// Waits until the bulk transactions that hold the feed now have committed, or have lost their places.
pub(crate) async fn outwait_feed_holds(engine: &Engine) -> Flow<()> {
    let mut awaited = Vec::from_iter(engine.current_catalog().await?.feed_holds());
    let mut waited = Duration::ZERO;
    while !awaited.is_empty() && engine.database().is_primary() {
        let pause = poll_pause(waited);
        engine.runtime().sleep(pause).await;
        waited += pause;
        let catalog = engine.current_catalog().await?;
        awaited.retain(|table_lock| catalog.table_lock_on(table_lock.target).is_some());
    }
    Ok(())
}
