//! Making a slot at a position that is also a snapshot (invariant 2).
//!
//! A subscriber compares the positions of several slots, so it will not do that each passes over what its snapshot
//! shows. The stream is read from before the snapshot until it has all commits that the snapshot can show. If one of
//! those follows one that it does not show, another snapshot is tried.
//!
//! A snapshot in a bulk transaction's gap is no position: it lacks the bulk transaction, and may show what follows that. So a slot waits for those.

use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, Edit, Object, read_version, write_change};
use conclave_plan::replication::{Decision, NewSlot, Relation};
use conclave_plan::stop::{Flow, RetryCause, Stop, error, not_serving};
use conclave_runtime::Bug;
use conclave_stream::{Break, Kind, Link, Order, Reach, Start, Time};
use conclave_transaction::{ExportedSnapshot, Transaction};
use conclave_value::{Lsn, Result};

use crate::order::{HoldChanges, place_of};
use crate::slot::{Progress, Relations, Slot};
use crate::source::{Boundary, Source};
use crate::tenure::Tenure;
use crate::{Feed, RETRY_PAUSE, lost};

const ATTEMPTS_MAX: usize = 32;
/// For how long a slot waits for an instant without a gap. Then it ends the gaps.
const GAP_PATIENCE: Duration = Duration::from_secs(30);
const GAP_PAUSE_MAX: Duration = Duration::from_millis(500);

pub(crate) async fn create<'a>(
    feed: &Feed,
    (name, pid): (&str, i32),
    is_temporary: bool,
    is_exported: bool,
) -> Result<Decision<'a, NewSlot>> {
    let tenure = Arc::new(Tenure::reserve(feed, name, pid).await?);
    let outcome = prepare(&tenure, is_temporary || is_exported).await;
    // The client may look at the slots at once. Where the cluster does not serve, dropping the tenure will see to it.
    if outcome.as_ref().is_err_and(|error| error.state != not_serving().state) {
        drop(tenure.release().await);
    }
    let (snapshot, progress, relations) = outcome?;
    Ok(Box::pin(async move {
        let finish = move |slot: Slot| Slot {
            user: slot.user.filter(|_| is_temporary),
            is_lasting: !is_temporary,
            progress: Some(progress),
            ..slot
        };
        tenure.change(Some(&relations), finish).await?;
        tracing::info!(target: "audit", slot = tenure.name, pid, start = %progress.restart, "created a replication slot");
        if is_temporary {
            let mut known = tenure.feed.temporary_slots.lock();
            known.retain(|_, it| it.strong_count() > 0);
            known.insert(tenure.name.clone(), Arc::downgrade(&tenure));
        }
        let tenure = is_temporary.then(|| Box::new(tenure) as _);
        Ok(NewSlot { start: progress.restart, snapshot, tenure })
    }))
}

async fn prepare(
    tenure: &Tenure,
    awaits_copy: bool,
) -> Result<(ExportedSnapshot, Progress, Relations)> {
    let (feed, name) = (&tenure.feed, &tenure.name[..]);
    let least = feed.least_position().await?;
    let (reader, start) = (Kind::Slot.reader(name), Start::at_position(least));
    let link: Link = feed.order(name, Order::Subscribe { reader: reader.clone(), start }).await?;
    if !awaits_copy {
        // Otherwise the first reading of the slot tells that its copy has been made.
        let has_base = Order::Confirm { reader, link, through: Time(0), has_base: true };
        feed.order::<()>(name, has_base).await?;
    }
    if least > 0 && feed.survey(Reach::AsItIs).await?.offset < least {
        let refusal = error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the control node would give positions that the original of this database has given"
        );
        return Err(refusal.with_hint("Upgrade every instance first."));
    }
    feed.runtime().probe("feed: a slot is half made");
    let (began, mut attempts) = (feed.runtime().now(), 0);
    while attempts < ATTEMPTS_MAX {
        let waited = feed.runtime().now() - began;
        match find_start(tenure).await {
            Err(Stop::Retry(RetryCause::TableLock)) if waited < GAP_PATIENCE => {
                feed.runtime().probe("feed: a new slot waited for a gap");
                feed.runtime().sleep((waited / 4).clamp(RETRY_PAUSE / 5, GAP_PAUSE_MAX)).await;
            }
            Err(Stop::Retry(RetryCause::TableLock)) => {
                attempts += 1;
                feed.runtime().probe("feed: a new slot ended the gaps");
                feed.transact(|it| Box::pin(end_feed_holds(it))).await?;
            }
            Err(stop) if stop.is_conflict() => {
                attempts += 1;
                feed.runtime().probe("feed: a slot needed another snapshot");
                feed.runtime().sleep(RETRY_PAUSE).await;
            }
            found => return found.map_err(Stop::into_error),
        }
    }
    Err(not_serving())
}

async fn tip(Tenure { feed, name, .. }: &Tenure, reach: Reach) -> Result<Boundary> {
    let survey = feed.survey(reach).await?;
    Ok(Boundary {
        link: survey.tip.ok_or_else(|| lost(name, Break::Lost))?,
        position: Lsn(survey.offset),
    })
}

async fn find_start(tenure: &Tenure) -> Flow<(ExportedSnapshot, Progress, Relations)> {
    let mut source = Source::new(tenure, tip(tenure, Reach::AsItIs).await?);
    let snapshot = tenure.feed.database.export_snapshot().await?;
    let relations = relations_in(&tenure.feed, &snapshot).await?;
    let (end, mut start) = (tip(tenure, Reach::Positioned).await?, None);
    let cut = snapshot.stored_cut();
    while source.boundary.link.number < end.link.number {
        let contents = source.next().await?.ok_or_else(|| lost(&tenure.name, Break::Forked))?;
        let (commits, mut has_bulk_transaction) = (source.commits(&contents)?, false);
        for (positions, commit) in &commits {
            if positions.is_empty() && HoldChanges::of(&source, commit)?.taken.is_empty() {
                continue;
            } else if cut.includes(commit.member, commit.header.position) {
                has_bulk_transaction |= place_of(commit).is_some();
                if start.is_some() {
                    return Err(Stop::Retry(RetryCause::Conflict));
                }
            } else if start.is_none() && has_bulk_transaction {
                // A reader that begins with this segment may take that bulk transaction for one which has had its positions.
                return Err(Stop::Retry(RetryCause::Conflict));
            } else {
                start.get_or_insert((source.boundary, positions.start));
            }
        }
        source.pass(&contents, &commits);
    }
    let start = start.filter(|_| !tenure.feed.runtime().planted(Bug("SlotBeginsLate")));
    let (boundary, restart) = start.unwrap_or((end, end.position));
    Ok((snapshot, Progress { boundary, restart, confirmed: restart }, relations))
}

async fn relations_in(feed: &Feed, snapshot: &ExportedSnapshot) -> Flow<Relations> {
    let mut transaction = feed.database.begin_for_system();
    if !transaction.import_snapshot(&snapshot.name()).await? {
        return Err(Stop::Retry(RetryCause::Conflict));
    }
    transaction.use_snapshot().await?;
    let catalog = read_catalog(&mut transaction).await?;
    if catalog.feed_holds().next().is_some() && !feed.runtime().planted(Bug("SlotBeginsInAGap")) {
        return Err(Stop::Retry(RetryCause::TableLock));
    }
    let tables = catalog.tables().filter_map(|table| table.relation());
    let all = tables.chain([Relation::roster(&catalog)]);
    Ok(Arc::new(all.map(|it| (it.oid, it.into())).collect()))
}

async fn read_catalog(transaction: &mut Transaction) -> Flow<Catalog> {
    let version = read_version(transaction).await?;
    Catalog::default().catch_up(transaction, version).await
}

/// The bulk transactions that lose their table locks have to catch up, or to run again.
async fn end_feed_holds(transaction: &mut Transaction) -> Flow<()> {
    transaction.expect_writes();
    let mut catalog = read_catalog(transaction).await?;
    for table_lock in Vec::from_iter(catalog.feed_holds()) {
        catalog = write_change(transaction, &catalog, Edit::Remove(Object::TableLock(table_lock)))
            .await?;
    }
    Ok(())
}
