//! Lets the feed send a draft at its place in the serial order, which may be long before its commit.
//!
//! A draft that writes a published table commits a hold on the *feed* before the snapshot that is to be its place. The
//! feed stops at that commit until the hold ends. If the draft's commit ends it, that tells the snapshot's cut, and the feed
//! sends the draft there. **Such a draft commits only with a hold on the feed that its last snapshot shows.**
//!
//! No transaction waits for such a hold, but the feed's clients do. So it expires, and the draft then has to catch up, or
//! to run again under one that lasts longer.

use std::time::Duration;

use conclave_plan::catalog::{Catalog, Edit, Exclusion, Hold, HoldTarget, Object, Table};
use conclave_plan::stop::{Abort, Flow, Stop, not_serializable};
use conclave_runtime::{Bug, Task};
use conclave_types::Level;

use crate::Engine;
use crate::locks::hold::{Holding, Holds, change_holds, poll_pause};
use crate::work::Work;

/// How many times longer than its first a draft's second hold lasts.
const EXTENSION_FOR_ROLES: u32 = 10;
const EXTENSION_FOR_ADMINISTRATORS: u32 = 60;

/// What a draft does about the feed.
#[derive(Default)]
pub struct FeedOrder {
    /// An earlier run has written a published table.
    is_expected: bool,
    /// How many of its holds have ended before it was ready to commit.
    lost: u32,
    /// Its task ends the hold when that expires, or when it is dropped.
    hold: Option<(Hold, Task<()>)>,
}

impl FeedOrder {
    pub(crate) fn hold_in(&self, catalog: &Catalog) -> Option<Hold> {
        catalog.hold_on(self.hold.as_ref()?.0.target)
    }

    pub(crate) fn release(&mut self) {
        self.hold = None;
    }

    /// The same as [`Self::hold_in`] for the current `catalog`. It gives up a hold that has ended.
    pub(crate) fn check_hold(&mut self, catalog: &Catalog) -> Option<Hold> {
        let hold = self.hold_in(catalog);
        self.lost += u32::from(self.hold.take_if(|_| hold.is_none()).is_some());
        hold
    }
}

impl Work {
    /// Whether this run has changed the rows or the definition of a published table.
    fn writes_published_tables(&self) -> bool {
        let draft = self.draft.as_deref();
        let is_written = |table: &Table| {
            let tree = table.storage_id();
            self.is_fresh(tree)
                || self.attempt.written.contains(&tree)
                || draft.is_some_and(|it| it.targets.contains(&tree))
        };
        let former = draft.into_iter().flat_map(|it| it.base.tables());
        let tables = self.attempt.catalog.tables_unnoted();
        tables.chain(former).any(|it| it.is_published() && is_written(it))
    }

    /// For a run that is about to be followed by a draft's.
    pub(crate) fn note_published_writes(&mut self) {
        let writes = self.writes_published_tables();
        let order = &mut self.draft().feed_order;
        order.is_expected |= writes;
        order.release();
    }

    /// Whether the draft needs a hold on the feed, if its place is to be before its commit.
    pub(crate) fn must_hold_feed(&self, engine: &Engine) -> bool {
        self.can_hold_feed(engine) && self.writes_published_tables()
    }

    fn can_hold_feed(&self, engine: &Engine) -> bool {
        self.transaction.level() >= Level::V0_6
            && !engine.runtime().planted(Bug("DraftComesAtItsCommit"))
    }
}

impl Holding<'_, '_> {
    /// Must be the last step before a draft's snapshot. It holds the feed if that snapshot is likely to be the place of
    /// published changes. Where it guesses wrongly, the draft has to catch up.
    pub async fn hold_feed_for_run(&mut self) -> Flow<()> {
        let engine = self.executor.engine;
        let has_holds = self.executor.work.tape.has_holds();
        let draft = self.executor.work.draft();
        let mut is_due = draft.feed_order.is_expected && draft.newcomers.is_announced();
        if has_holds && !is_due {
            let catalog = engine.current_catalog().await?;
            let is_barred =
                |hold: Hold| self.executor.is_mine(hold) && hold.excludes == Exclusion::Readers;
            is_due = catalog.tables().any(|it| {
                it.is_published() && catalog.hold_on(it.storage_id()).is_some_and(is_barred)
            });
        }
        if is_due && self.executor.work.can_hold_feed(engine) {
            self.hold_feed().await?;
        }
        Ok(())
    }

    /// Does nothing if the draft holds it already.
    pub(crate) async fn hold_feed(&mut self) -> Flow<()> {
        let (engine, role) = (self.executor.engine, self.executor.work.restricted_role());
        let order = &mut self.executor.work.draft().feed_order;
        let extension = match (order.lost, role) {
            _ if order.hold.is_some() => return Ok(()),
            (0, _) => 1,
            (1, Some(_)) => EXTENSION_FOR_ROLES,
            (1, None) => EXTENSION_FOR_ADMINISTRATORS,
            _ => {
                let detail = "It reads tables that keep changing, and has held back the feed for too long. LOCK them, or write to a table that is not published.";
                return Err(Stop::Abort(Abort::Lost(not_serializable(detail))));
            }
        };
        let own = Holds::new(engine, role);
        let (holder, target) = (own.holder, HoldTarget::Feed(own.holder.token));
        let hold = Hold { target, holder, excludes: Exclusion::Drafts };
        change_holds(engine, |_| vec![Edit::Put(Object::Hold(hold))]).await?;
        engine.runtime().probe("sql: a draft held the feed");
        let (runtime, limit) = (engine.runtime().clone(), engine.settings().holds.feed_hold_limit);
        let expiry = engine.runtime().spawn_owned(async move {
            runtime.sleep(limit * extension).await;
            runtime.probe("sql: a hold on the feed expired");
            drop(own);
        });
        order.hold = Some((hold, expiry));
        Ok(())
    }
}

/// Waits until the drafts that hold the feed now have committed, or have lost their places.
pub(crate) async fn outwait_feed_holds(engine: &Engine) -> Flow<()> {
    let mut awaited = Vec::from_iter(engine.current_catalog().await?.feed_holds());
    let mut waited = Duration::ZERO;
    while !awaited.is_empty() && engine.database().is_primary() {
        let pause = poll_pause(waited);
        engine.runtime().sleep(pause).await;
        waited += pause;
        let catalog = engine.current_catalog().await?;
        awaited.retain(|hold| catalog.hold_on(hold.target).is_some());
    }
    Ok(())
}
