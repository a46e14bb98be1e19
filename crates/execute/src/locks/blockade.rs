//! Nobody who holds a row is overtaken. One who keeps others waiting too long loses its session instead.
//!
//! That takes both a cost to others and a fault of its own: the requests behind its rows and keys have waited for
//! `lock_blocking_budget` in sum, and its client has been silent, or it has held on, for a while. So many payments
//! wait only a moment, and a single request waits patiently. A role that does it again rests, on all instances.
//! Time in which the holder is held up itself does not count. Only its own instance can tell that.
//!
//! A `SECURITY DEFINER` routine lends its caller rows, but not the right to linger on them. So a role rests whenever it has
//! kept others waiting for such a row, and loses its session sooner.

use std::time::Duration;

use conclave_locks::{Blockade, Claim};
use conclave_plan::catalog::{Catalog, Oid, RoleId, Table};
use conclave_plan::stop::{Flow, error};
use conclave_runtime::Instant;
use conclave_transaction::{Lock, LockKind, SessionId};
use conclave_types::HashMap;
use conclave_value::{Context, SqlError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::oversight::Title;
use crate::Engine;
use crate::activity::{Pid, announce_offence};
use crate::locks::taking::Locking;

/// A role rests if it has lost another session this recently.
const MEMORY: Duration = Duration::from_secs(60);
/// How much longer the rest is than the time for which it has kept others waiting.
const REST_PER_BLOCKADE: u32 = 10;
/// How much longer than `lock_blocking_grace` a holder has whose client is not silent.
const GRACE_OF_BUSY_HOLDER: u32 = 12;

/// A role that may not lock a row itself rests for so many times as long as it keeps others waiting for it,
const REST_PER_LENT_ROW: u32 = 4;
/// once one transaction has done so for this long, which few that go straight to their commit do.
const LENT_ROW_ALLOWANCE: Duration = Duration::from_millis(100);
/// After this its session is ended, whatever its budget, unless a routine's owner is to blame (`oversight`).
const LENT_ROW_LIMIT: Duration = Duration::from_millis(3500);

/// For how long a role has kept others waiting.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Offence {
    /// Until its session was ended.
    Ended(Duration),
    /// For a row that a routine has locked for it, since this was last said.
    Lent(Duration),
}

#[derive(Default)]
struct Record {
    last_ended: Option<Instant>,
    rests_until: Instant,
}

/// The roles that have lately kept others waiting.
#[derive(Default)]
pub(crate) struct Blockers(Mutex<HashMap<Oid, Record>>);

impl Blockers {
    pub fn note(&self, role: Oid, offence: Offence, now: Instant) {
        let mut roles = self.0.lock();
        roles.retain(|_, record| now < record.rests_until + MEMORY);
        let record = roles.entry(role).or_default();
        let rest = match offence {
            Offence::Lent(span) => span * REST_PER_LENT_ROW,
            Offence::Ended(span) => match record.last_ended.replace(now) {
                Some(last) if now < last + MEMORY => span * REST_PER_BLOCKADE,
                _ => Duration::ZERO,
            },
        };
        record.rests_until = (record.rests_until.max(now) + rest).min(now + MEMORY);
    }

    fn rest_of(&self, role: Oid, now: Instant) -> Duration {
        self.0.lock().get(&role).map_or(Duration::ZERO, |it| it.rests_until.duration_since(now))
    }
}

/// The part of a transaction's blockade that is not its fault.
#[derive(Default)]
pub(crate) struct Allowance {
    waited: Duration,
    lasted: Duration,
    /// How long others had waited by the last report.
    reported: Duration,
}

impl Allowance {
    /// Takes the next report, and returns what is left of it.
    fn deduct_from(&mut self, report: &Blockade, is_excused: bool) -> Blockade {
        if report.lasted == report.latest {
            *self = Self::default();
        }
        let before = std::mem::replace(&mut self.reported, report.waited);
        if is_excused {
            self.waited += report.waited.saturating_sub(before);
            self.lasted += report.latest;
        }
        Blockade {
            waited: report.waited.saturating_sub(self.waited),
            lasted: report.lasted.saturating_sub(self.lasted),
            ..report.clone()
        }
    }
}

/// Ends the session if it is to blame.
pub(crate) fn end_blocker(engine: &Engine, session: SessionId, blockade: &Blockade) {
    let Some(activity) = engine.sessions().find(Pid::of(session.pid)) else { return };
    let (limits, now) = (activity.blocking_limits(), engine.runtime().now());
    let Some(budget) = limits.budget else { return };
    let is_lent = || activity.role().is_some_and(|role| !may_lock(engine, role, &blockade.lock));
    // Anybody can arrange to wait for an advisory lock. One who may change the row could as well lock its table.
    let is_excused = activity.is_held_up(now, limits.grace)
        || (activity.awaits_lock(now) && !is_lent())
        || engine.database().forest().pages().sees_a_failure();
    let blockade = &activity.allowance.lock().deduct_from(blockade, is_excused);
    // A report may arrive after its transaction's end.
    if is_excused || activity.transaction_age(now).is_none_or(|age| age < blockade.lasted / 2) {
        return;
    }
    let is_at_fault = blockade.lasted >= limits.grace * GRACE_OF_BUSY_HOLDER
        || activity.silence(now).is_some_and(|it| it >= limits.grace);
    let mut must_end = is_at_fault && blockade.waited >= budget;
    let announce = |offence| {
        activity
            .role()
            .and_then(|it| it.oid)
            .inspect(|&role| announce_offence(engine, role, offence));
    };
    if blockade.lasted >= LENT_ROW_ALLOWANCE && is_lent() {
        let is_first = blockade.lasted.saturating_sub(blockade.latest) < LENT_ROW_ALLOWANCE;
        announce(Offence::Lent(if is_first { blockade.lasted } else { blockade.latest }));
        must_end |= blockade.lasted
            >= match activity.excuses.cover(now, limits.grace) {
                true => engine.settings().table_locks.excused_table_lock_limit,
                false => LENT_ROW_LIMIT,
            };
    }
    if must_end
        && activity.canceller().terminate_with(|| farewell(engine, activity.role(), blockade))
    {
        engine.runtime().probe("sql: ended a session that kept others waiting");
        tracing::warn!(
            pid = session.pid,
            waiters = blockade.waiter_count,
            "ended a session that kept others waiting for a row"
        );
        announce(Offence::Ended(blockade.lasted));
    }
}

fn may_lock(engine: &Engine, role: RoleId, lock: &Lock) -> bool {
    let catalog = engine.latest_catalog();
    let title = |table| Title::of(catalog.rights_of(Some(&role)), table);
    let needed = if lock.kind == LockKind::Key { Title::Inserter } else { Title::Full };
    table_of(&catalog, lock).is_none_or(|table| title(table) >= needed)
}

fn table_of<'a>(catalog: &'a Catalog, lock: &Lock) -> Option<&'a Table> {
    catalog.tables().map(|it| &**it).find(|it| it.trees().any(|tree| tree == lock.tree))
}

fn farewell(engine: &Engine, role: Option<RoleId>, blockade: &Blockade) -> SqlError {
    let Blockade { lock, waited, waiter_count, waiters, .. } = blockade;
    let row = describe(engine, role, lock).unwrap_or_else(|| "a row".to_owned());
    error!(
        IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
        "terminating connection: its transaction keeps others waiting for {row}"
    )
    .with_detail(format!(
        "{waiter_count} requests have waited for {} s in sum, among them those of the processes {waiters:?}.",
        waited.as_secs()
    ))
    .with_hint("End transactions sooner, or have an administrator raise lock_blocking_budget for the role.")
}

fn describe(engine: &Engine, role: Option<RoleId>, lock: &Lock) -> Option<String> {
    let catalog = engine.latest_catalog();
    let table = table_of(&catalog, lock)?;
    if !catalog.rights_of(role.as_ref()).may_read(&catalog, table) {
        return Some(format!("a row of \"{}\"", table.name));
    }
    let path = table.paths().find(|&path| table.tree_of(path) == lock.tree)?;
    Some(format!(
        "the row {} of \"{}\"",
        table.describe_stored_key(path, &lock.key, &Context::default()),
        table.name
    ))
}

impl Locking<'_, '_> {
    /// Must precede the first real locks of a role's transaction. Its whole transactions mostly need none.
    pub(super) async fn rest_after_blocking(&mut self, claims: &[Claim]) -> Flow<()> {
        let Some(role) = self.executor.engine.role() else { return Ok(()) };
        let may_linger =
            self.executor.work.request.is_interactive || self.executor.origin.is_some();
        if !may_linger || !claims.iter().any(|it| it.lock.is_of_row_or_key()) {
            return Ok(());
        } else if self.executor.work.is_bulk_transaction()
            && !self.executor.work.tape.has_table_locks()
        {
            // It would otherwise do so before its commit, with the rows.
            self.executor.holding().rest(role).await?;
        }
        // Another of the role's sessions may earn it a further rest meanwhile.
        while let rest =
            self.executor.engine.blockers().rest_of(role, self.executor.engine.runtime().now())
            && !rest.is_zero()
        {
            self.executor.engine.runtime().probe("sql: a role rested before it locked a row");
            self.executor.work.transaction.let_go();
            // Inside a routine its reads would be checked meanwhile, and it would seem to starve.
            let depth = std::mem::take(&mut self.executor.depth);
            let slept = self.executor.sleep(rest).await;
            self.executor.depth = depth;
            slept?;
        }
        self.executor.work.locks.has_asked_for_rows = true;
        Ok(())
    }
}
