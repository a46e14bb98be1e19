//! Bounds the table locks that a role has on tables whose rows it may not change itself.
//!
//! A routine or a foreign key can lend a role the right to change a table, and its large inserts need holds too.
//! That must not let it stop the table's writers. So its session is ended if anybody waits for such a table lock
//! beyond a limit. And after each one the role rests, on all instances, so that many short ones cannot do the same.
//!
//! The limit is short for the time that the role can spend as it likes. It is *excused* for work that it cannot
//! draw out, up to a longer limit: one call of each routine whose owner could hold the tables, and the last
//! round of its own inserts. The longer limit also holds for a role that may insert while it keeps only queries or
//! other bulk transaction waiting, as a summary of busy tables has to.
//!
//! A slow transaction that keeps losing takes a *turn* on its rows, which stops their writers as a table lock does. So it
//! waits for the same rests, and earns them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_plan::catalog::{Oid, Rights, Table};
use conclave_runtime::{Instant, Runtime, Task};
use conclave_transaction::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;

use crate::activity::{Activity, Waiter, waiter_for};
use crate::deadline::Deadline;
use crate::executor::Principal;
use crate::locks::table_lock::Holding;
use crate::{Canceller, Engine, Identity};

/// How much longer the rest is than the table lock.
const REST_PER_TABLE_LOCK: u32 = 4;
const LOOKS_PER_LIMIT: u32 = 8;

/// By what right a role holds a table, from the weakest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Title {
    Lent,
    Inserter,
    /// It may change or remove rows, and so could lock the table in PostgreSQL.
    Full,
}

impl Title {
    pub fn of(rights: Rights<'_>, table: &Table) -> Self {
        use conclave_syntax::ast::Privilege::{Delete, Insert, Truncate, Update};
        let has = |privilege| rights.allow(&table.grants, privilege);
        match [Update, Delete, Truncate].into_iter().any(has) {
            true => Self::Full,
            false if has(Insert) => Self::Inserter,
            false => Self::Lent,
        }
    }
}

/// What an oversight is for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Terms {
    pub title: Title,
    pub stops_writers: bool,
}

/// Until when each role takes no such table lock, for those that it has had on this instance.
#[derive(Default)]
pub struct Rests(Mutex<HashMap<Oid, Instant>>);

impl Rests {
    pub(crate) fn left_of(&self, role: Oid, now: Instant) -> Duration {
        let mut rests = self.0.lock();
        rests.retain(|_, until| *until > now);
        rests.get(&role).map_or(Duration::ZERO, |&until| until - now)
    }

    /// For a run that is about to keep writers out for so long.
    pub(crate) fn reserve(&self, role: Oid, now: Instant, span: Duration) {
        self.add(role, now, span * (1 + REST_PER_TABLE_LOCK));
    }

    /// Returns how long it lasts, which is no less than what is left `elsewhere`, and then makes it longer by `span`.
    pub(crate) fn queue(
        &self,
        role: Oid,
        now: Instant,
        elsewhere: Duration,
        span: Duration,
    ) -> Duration {
        let mut rests = self.0.lock();
        let until = rests.entry(role).or_insert(now);
        let start = (*until).max(now + elsewhere);
        *until = start + span;
        start - now
    }

    fn add(&self, role: Oid, now: Instant, span: Duration) {
        let mut rests = self.0.lock();
        let until = rests.entry(role).or_insert(now);
        *until = (*until).max(now + span);
    }
}

/// The time for which one session has been excused.
#[derive(Default)]
pub struct Excuses(Mutex<Excused>);

#[derive(Default)]
struct Excused {
    earlier: Duration,
    since: Option<Instant>,
    last_end: Option<Instant>,
}

/// It lasts until it is dropped.
pub(crate) struct Excuse<'a> {
    excuses: &'a Excuses,
    runtime: &'a Runtime,
}

impl Drop for Excuse<'_> {
    fn drop(&mut self) {
        let now = self.runtime.now();
        let earlier = self.excuses.total(now);
        *self.excuses.0.lock() = Excused { earlier, since: None, last_end: Some(now) };
    }
}

impl Excuses {
    /// Whether it is excused, or has been within the last `span`.
    pub(super) fn cover(&self, now: Instant, span: Duration) -> bool {
        let own = self.0.lock();
        own.since.is_some() || own.last_end.is_some_and(|end| now < end + span)
    }

    fn grant<'a>(&'a self, runtime: &'a Runtime) -> Option<Excuse<'a>> {
        let since = &mut self.0.lock().since;
        since.is_none().then(|| *since = Some(runtime.now()))?;
        Some(Excuse { excuses: self, runtime })
    }

    fn total(&self, now: Instant) -> Duration {
        let Excused { earlier, since, .. } = *self.0.lock();
        earlier + since.map_or(Duration::ZERO, |since| now.duration_since(since))
    }
}

impl<'a> Holding<'_, 'a> {
    /// For a call of a `SECURITY DEFINER` routine that is about to begin. Each routine excuses one in a run,
    /// or else a loop of quick ones would do for a slow one. A call on the fast path needs no excuse: it is
    /// declined before it takes a table lock, and then begins anew in its session.
    pub(crate) fn excuse_call(&mut self, routine: Oid, owner: Option<&str>) -> Option<Excuse<'a>> {
        let is_watched = self.executor.engine.role().is_some() || self.executor.is_overseen();
        if !is_watched || !matches!(self.executor.authority.principal, Principal::Session) {
            return None;
        }
        let (catalog, identity) = (self.executor.catalog(), self.executor.identity_if_here()?);
        let is_held = |it: &&Arc<Table>| {
            catalog.table_lock_on(it.storage_id()).is_some_and(|it| self.executor.is_mine(it))
        };
        let could_lock =
            |table: &Arc<Table>| Title::of(catalog.rights_of_owner(owner), table) == Title::Full;
        let is_earned =
            !self.executor.is_overseen() || catalog.tables().filter(is_held).all(could_lock);
        (is_earned && self.executor.work.attempt.effects.excused_routines.insert(routine))
            .then(|| identity.excuses.grant(self.executor.engine.runtime()))?
    }

    /// For the end of a bulk transaction that will hold these tables, in which none of its statements run.
    pub fn excuse_last_round(&self, trees: &[TreeId]) -> Option<impl Drop + use<'a>> {
        let identity = self.executor.identity_if_here()?;
        (self.weakest_title(trees)? == Title::Inserter)
            .then(|| identity.excuses.grant(self.executor.engine.runtime()))?
    }
}

/// It lasts as long as the table locks of one transaction.
pub(crate) struct Oversight {
    role: Oid,
    case: Arc<Case>,
    _watch: Task<()>,
}

struct Case {
    engine: Engine,
    terms: Terms,
    since: Instant,
    excuses: Arc<Excuses>,
    excused_before: Duration,
    was_awaited: AtomicBool,
}

impl Case {
    /// How long it has lasted, and how much of that was not excused.
    fn times(&self) -> (Duration, Duration) {
        let now = self.engine.runtime().now();
        let excused = self.excuses.total(now).saturating_sub(self.excused_before);
        let held = now.duration_since(self.since);
        (held, held.saturating_sub(excused))
    }
}

impl Oversight {
    pub fn start(
        engine: &Engine,
        (role, terms): (Oid, Terms),
        token: u64,
        holder: &Identity,
    ) -> Self {
        let since = engine.runtime().now();
        let case = Arc::new(Case {
            engine: engine.clone(),
            terms,
            since,
            excuses: holder.excuses.clone(),
            excused_before: holder.excuses.total(since),
            was_awaited: AtomicBool::new(false),
        });
        let session = (holder.activity.clone(), holder.deadline.clone(), holder.canceller.clone());
        let _watch = engine.runtime().spawn_owned(expel_when_awaited(case.clone(), token, session));
        Self { role, case, _watch }
    }

    pub fn terms(&self) -> Terms {
        self.case.terms
    }
}

impl Drop for Oversight {
    fn drop(&mut self) {
        let (engine, (held, unexcused)) = (&self.case.engine, self.case.times());
        let counted = match self.terms() {
            _ if self.case.was_awaited.load(Ordering::Relaxed) => {
                held.min(engine.settings().table_locks.excused_table_lock_limit)
            }
            // Every large upload ends with a table lock, which needs no rest.
            Terms { title: Title::Inserter, stops_writers } => {
                unexcused.min(engine.settings().table_locks.lent_table_lock_limit)
                    * u32::from(stops_writers)
            }
            _ => held.min(engine.settings().table_locks.lent_table_lock_limit),
        };
        engine.rests().add(self.role, engine.runtime().now(), counted * REST_PER_TABLE_LOCK);
    }
}

async fn expel_when_awaited(
    case: Arc<Case>,
    token: u64,
    (activity, deadline, session): (Arc<Activity>, Arc<Deadline>, Canceller),
) {
    let (runtime, settings) = (case.engine.runtime(), case.engine.settings());
    let (limit, mut hindered) = (settings.table_locks.lent_table_lock_limit, Duration::ZERO);
    loop {
        runtime.sleep(limit / LOOKS_PER_LIMIT).await;
        // Its role's other sessions can make even a trusted routine wait for as long as they like.
        if activity.is_blocked() || deadline.is_held_back() {
            hindered += limit / LOOKS_PER_LIMIT;
        }
        let (held, unexcused) = case.times();
        if held < limit {
            continue;
        }
        let Some(waiter) = waiter_for(&case.engine, token).await else { continue };
        case.was_awaited.store(true, Ordering::Relaxed);
        let is_urgent = case.terms.title == Title::Lent
            || (case.terms.stops_writers && waiter == Waiter::Writer);
        if (is_urgent && unexcused.max(hindered) >= limit)
            || held >= settings.table_locks.excused_table_lock_limit
        {
            break;
        }
    }
    runtime.probe("sql: ended a role's session that kept writers waiting");
    session.expel();
}

/// How long the runs of a transaction's new steps have slept.
#[derive(Default)]
pub struct Naps {
    longest_run: Duration,
    this_run: Duration,
    has_read_clock: bool,
}

impl Naps {
    pub(crate) fn rewind(&mut self) {
        *self = Self { longest_run: self.longest_run.max(self.this_run), ..Self::default() };
    }

    pub(crate) fn note_clock(&mut self) {
        self.has_read_clock = true;
    }

    pub(crate) fn note_sleep(&mut self, span: Duration) {
        self.this_run = self.this_run.saturating_add(span);
    }

    /// What an earlier run has slept already, and this one cannot miss, as it does not know the time.
    pub(crate) fn credit(&self) -> Duration {
        match self.has_read_clock {
            true => Duration::ZERO,
            false => self.longest_run.saturating_sub(self.this_run),
        }
    }
}
