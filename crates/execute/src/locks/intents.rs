//! Queries that wait for a row, since their transaction will probably update it (journal 932).
//!
//! Code that reads a busy row without a lock and then updates it would nearly always get 40001. So an instance learns which
//! queries have lost in that way. From then on they take an *intent* on the rows that they read, for which other writers wait.
//!
//! No answer rests on an intent, since the reads are validated as ever. So it is not noted, and stays on the instance that
//! has taken it. PostgreSQL would have neither the lock nor the wait, so neither may cause a deadlock or a hang: both
//! are short, an intent is given up or waited out in any cycle, and whoever only tries a lock passes it.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use conclave_locks::{Claim, INTENT, Locker, Manner, Refusal};
use conclave_plan::stop::Flow;
use conclave_profile::Wait;
use conclave_transaction::{Lock, LockKind, LockMode, Notes, ReadMark, TreeId};
use conclave_types::HashMap;
use parking_lot::Mutex;

use super::taking::Locking;
use crate::Engine;
use crate::activity::Blockage;
use crate::executor::interruptible;
use crate::replay::promise::Promise;
use crate::statement::Statement;
use crate::work::Work;

/// After so long a query reads without its intents.
const WAIT_MAX: Duration = Duration::from_secs(1);
/// And so does each, once its transaction has waited so long in sum. A request of many queries must end in time.
const WAITS_MAX: Duration = Duration::from_secs(3);
/// An intent ends so long after its grant.
const LIFETIME: Duration = Duration::from_millis(500);

/// A query that reads more is not about to update them all.
const ROWS_MAX: usize = 16;
/// So many of a transaction's first queries, and of its last locks, are looked at.
const QUERIES_MAX: usize = 32;
const NOTES_MAX: usize = 64;

/// A query goes on taking intents while at least a quarter of them are followed by an update.
const CREDIT_OF_USE: u8 = 3;
const CREDIT_OF_LOSS: u8 = 32;
const CREDIT_MAX: u8 = 128;
const LOSERS_MAX: usize = 1024;

/// What one role's queries of one shape read in one tree. A role so gets intents only where it has locked rows itself.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reading {
    role: Option<u32>,
    shape: i64,
    tree: TreeId,
}

/// The readings that have lost on this instance, each with its credit.
#[derive(Default)]
pub(crate) struct Losers {
    has_any: AtomicBool,
    credits: Mutex<HashMap<Reading, u8>>,
}

impl Losers {
    fn credit(&self, reading: Reading, change: impl FnOnce(u8) -> u8) {
        let credits = &mut *self.credits.lock();
        let credit = change(credits.remove(&reading).unwrap_or(0)).min(CREDIT_MAX);
        if credit > 0 {
            if credits.len() >= LOSERS_MAX {
                let poorest = credits.iter().min_by_key(|it| (*it.1, it.0.shape)).map(|it| *it.0);
                poorest.map(|it| credits.remove(&it));
            }
            credits.insert(reading, credit);
        }
        self.has_any.store(!credits.is_empty(), Relaxed);
    }
}

/// A query of an open transaction that has locked nothing, and where its reads lie.
pub(crate) struct UnlockedQuery {
    shape: i64,
    reads: (ReadMark, ReadMark),
}

/// Those of one transaction. Dropping them tells whether they were worth having.
pub(super) struct Intents {
    locker: Arc<Locker>,
    /// Each with whether the row has since been locked for an update.
    rows: Vec<(Reading, Lock, bool)>,
    losers: Arc<Losers>,
    waited: Duration,
}

impl Intents {
    pub fn note_updates(&mut self, notes: &Notes) {
        for (_, lock, is_used) in self.rows.iter_mut().filter(|it| !it.2) {
            *is_used = is_updated(notes, lock.tree, &lock.key);
        }
    }
}

impl Drop for Intents {
    fn drop(&mut self) {
        for &(reading, _, is_used) in &self.rows {
            self.losers.credit(reading, |it| {
                if is_used { it + CREDIT_OF_USE } else { it.saturating_sub(1) }
            });
        }
    }
}

fn is_updated(notes: &Notes, tree: TreeId, key: &[u8]) -> bool {
    notes.all().iter().rev().take(NOTES_MAX).any(|it| {
        (it.lock.kind, it.lock.tree, &it.lock.key[..]) == (LockKind::Row, tree, key)
            && it.mode >= LockMode::FOR_NO_KEY_UPDATE
    })
}

impl Engine {
    /// For those [suspects](Work::suspects_of_conflict) whose transaction has gone on to fail.
    pub fn note_lost_readings(&self, readings: &[Reading]) {
        for &reading in readings {
            self.runtime().probe("sql: learnt that a query's rows are updated");
            self.losers().credit(reading, |it| it + CREDIT_OF_LOSS);
        }
    }
}

impl Work {
    /// None, if they are many.
    fn rows_of(&self, query: &UnlockedQuery) -> impl Iterator<Item = (TreeId, &[u8])> {
        let rows = self.transaction.rows_read_between(query.reads);
        let is_few = rows.clone().nth(ROWS_MAX).is_none();
        rows.take(if is_few { ROWS_MAX } else { 0 })
    }

    /// For an attempt that has met a conflict: what it has read unlocked in that tree, and then updated.
    pub fn suspects_of_conflict(&self, engine: &Engine) -> Vec<Reading> {
        let (mut suspects, changed) = (Vec::new(), self.transaction.changed_tree());
        for query in &self.attempt.effects.unlocked_queries {
            for (tree, key) in self.rows_of(query).filter(|it| Some(it.0) == changed) {
                let reading = Reading { role: engine.role(), shape: query.shape, tree };
                if !suspects.contains(&reading) && is_updated(self.transaction.notes(), tree, key) {
                    suspects.push(reading);
                }
            }
        }
        suspects
    }
}

impl Locking<'_, '_> {
    /// Must follow a client's query that locks and changes nothing, and whose reads began at the mark.
    #[inline]
    pub async fn follow_unlocked_query(
        &mut self,
        statement: &Statement,
        since: ReadMark,
    ) -> Flow<()> {
        let (work, engine) = (&mut *self.executor.work, self.executor.engine);
        let may_lose = work.sums_writes()
            && work.attempt.effects.unlocked_queries.len() < QUERIES_MAX
            && matches!(work.promise(), Promise::Serial | Promise::SerialAndFresh)
            && !work.attempt.configuration.is_read_only
            && !work.transaction.is_on_snapshot();
        let Some(shape) = may_lose.then(|| statement.shape()).flatten() else { return Ok(()) };
        let query =
            UnlockedQuery { shape: shape.id, reads: (since, work.transaction.mark_reads()) };
        let mut wanted = Vec::new();
        // The last statement of a replay has caught up by now, but holds no answer.
        let is_new = work.request.is_interactive && !work.answers.held().is_empty();
        if is_new && !work.locks.forgoes_intents && engine.losers().has_any.load(Relaxed) {
            let credits = engine.losers().credits.lock();
            for (tree, key) in work.rows_of(&query) {
                let reading = Reading { role: engine.role(), shape: query.shape, tree };
                wanted.extend(
                    credits.contains_key(&reading).then(|| (reading, Lock::row(tree, key))),
                );
            }
        }
        work.attempt.effects.unlocked_queries.push(query);
        if wanted.is_empty() { Ok(()) } else { Box::pin(self.take_intents(wanted)).await }
    }

    /// If a row has changed meanwhile, the transaction runs again, and then has the intent from the start.
    async fn take_intents(&mut self, mut wanted: Vec<(Reading, Lock)>) -> Flow<()> {
        let (work, engine) = (&mut *self.executor.work, self.executor.engine);
        let session = work.locks.session();
        let intents = work.locks.intents.get_or_insert_with(|| {
            let locker = Arc::new(engine.locks().for_transaction(session));
            locker.expire_after(LIFETIME);
            let (rows, losers) = (Vec::new(), engine.losers().clone());
            Box::new(Intents { locker, rows, losers, waited: Duration::ZERO })
        });
        wanted.sort_unstable_by(|a, b| a.1.cmp(&b.1));
        let mut claims = Vec::new();
        // Each is asked for once, so that no query waits twice.
        for (reading, lock) in wanted {
            if intents.rows.iter().all(|it| it.1 != lock) && intents.rows.len() < NOTES_MAX {
                claims.push(Claim::real(lock.clone(), INTENT));
                intents.rows.push((reading, lock, false));
            }
        }
        if claims.is_empty() {
            return Ok(());
        }
        let (locker, limit) =
            (intents.locker.clone(), WAITS_MAX.saturating_sub(intents.waited).min(WAIT_MAX));
        work.transaction.note_holding();
        match self.await_intents(&locker, &claims, limit).await {
            Some(Ok(())) => {}
            Some(Err(_)) => _ = self.give_up_intents(),
            None => {
                engine.runtime().probe("sql: a query read on without its intent");
                locker.withdraw();
            }
        }
        self.executor.check_interrupts()
    }

    /// Returns nothing if it has waited long enough.
    async fn await_intents(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        limit: Duration,
    ) -> Option<Result<(), Refusal>> {
        let (engine, transaction) = (self.executor.engine, &mut self.executor.work.transaction);
        let manner = Manner { may_yield: true, ..Manner::default() };
        if let Some(outcome) = locker.take_at_once(claims, manner) {
            return Some(outcome.map(drop));
        }
        transaction.let_go();
        let _waiting = transaction.stopwatch().wait(Wait::RowQueue);
        let began = engine.runtime().now();
        let left = self.executor.deadline.map(|at| at.duration_since(began));
        let timeouts = transaction.longest_wait().into_iter().chain(left);
        let limit = timeouts.fold(limit, |limit, it| limit.min(it / 2));
        let (until, taking) = (began + limit, pin!(locker.take(claims, manner)));
        let outcome = match self.executor.origin.as_ref().map(|it| it.identity) {
            Some(identity) => {
                let _shown = identity.activity.wait(Blockage::Lock(LockKind::Row));
                interruptible(engine, identity, Some(until), taking).await
            }
            None => engine.runtime().timeout_at(until, taking).await.ok(),
        };
        if let Some(intents) = &mut self.executor.work.locks.intents {
            intents.waited += engine.runtime().now() - began;
        }
        if locker.has_waited() {
            engine.runtime().probe("sql: a query waited for a row that it will update");
            self.executor.work.transaction.note_wait_for_holder();
        }
        outcome.map(|it| it.map(drop))
    }

    /// For good, since they may be a part of a deadlock. Returns whether there were any.
    pub(super) fn give_up_intents(&mut self) -> bool {
        let locks = &mut self.executor.work.locks;
        let Some(mut intents) = locks.intents.take() else { return false };
        self.executor.engine.runtime().probe("sql: gave up its intents in a deadlock");
        // That says nothing of whether they would have been used.
        intents.rows.clear();
        locks.forgoes_intents = true;
        true
    }
}
