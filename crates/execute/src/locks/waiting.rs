//! Waiting for a lock or a held table: the limits, the client, and deadlocks that no master sees by itself.
//!
//! A waiter may have things that it would not have in PostgreSQL at this point: locks of a lost attempt, locks that
//! it has unlocked, names that it has locked out, and holds that only keep its rivals away. It gives those up at its
//! first checks. A cycle is a deadlock only if it lasts longer than that.

use std::time::Duration;

use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, error};
use conclave_runtime::{Bug, Instant};

use crate::activity::{Cycle, find_cycle};
use crate::executor::Executor;
use crate::locks::taking::Locking;

/// Longer than a waiter's polls, so that a wait which two checks have seen was real in between.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(300);

/// A hub that has not released what a session has left there after so long is taken to keep it.
const LEFTOVER_PATIENCE: Duration = Duration::from_secs(30);

pub(crate) struct Waiting {
    pub started: Instant,
    pub deadline: Option<Instant>,
    next_check: Instant,
    /// With when it was first seen.
    suspected: Option<(Cycle, Instant)>,
    /// It waits only for its turn, and those before it wait for this session.
    pub may_jump_queue: bool,
    /// Two surveys in a row have shown it in a cycle that only somebody's letting go will end. It need not be the same one:
    /// of the many that it may be in, each survey shows one, and forwarded waits begin anew with each change of schema.
    pub is_in_true_cycle: bool,
}

impl Waiting {
    /// When it must next be broken off.
    pub fn next_look(&self, executor: &Executor) -> Instant {
        self.deadline.unwrap_or(self.next_check).min(self.next_check).min(executor.next_look())
    }

    pub fn is_in_cycle(&self) -> bool {
        self.suspected.is_some()
    }
}

impl Locking<'_, '_> {
    pub(crate) fn begin_waiting(&self) -> Waiting {
        let started = self.executor.engine.runtime().now();
        Waiting {
            started,
            deadline: self.executor.lock_deadline(),
            next_check: started + CHECK_INTERVAL,
            suspected: None,
            may_jump_queue: false,
            is_in_true_cycle: false,
        }
    }

    /// Sleeps for `pause` or until there is `news`, unless the wait must end.
    pub(crate) async fn go_on_waiting(
        &mut self,
        wait: &mut Waiting,
        pause: Duration,
        news: impl Future<Output = ()>,
    ) -> Flow<()> {
        if self.executor.engine.runtime().now() >= wait.next_check {
            self.executor.work.locks.release_unnoted(self.executor.work.transaction.notes());
            // The step will run again. Its notes of the tables that it waits for must not hold earlier answers back.
            let notes = self.executor.work.transaction.notes_mut();
            if self.executor.is_in_step
                && notes.pending().all(|it| it.lock.kind == conclave_transaction::LockKind::Table)
            {
                notes.truncate(notes.real);
            }
        }
        if self.is_deadlocked(wait).await? {
            return Err(self.deadlock());
        }
        if wait.is_in_cycle()
            && self.executor.work.history.is_replayable
            && self.executor.work.locks.yield_untold(self.executor.work.tape.has_table_locks())
        {
            return Err(Stop::Retry(RetryCause::YieldedLocks));
        }
        self.executor.sleep_unless(pause, news).await
    }

    pub(super) fn deadlock(&self) -> Stop {
        self.executor.engine.runtime().probe("sql: found a deadlock");
        Stop::Abort(Abort::Interrupted(error!(DEADLOCK_DETECTED, "deadlock detected")))
    }

    /// Fails if the wait must end for another reason.
    pub(super) async fn is_deadlocked(&mut self, wait: &mut Waiting) -> Flow<bool> {
        let (engine, now) = (self.executor.engine, self.executor.engine.runtime().now());
        if self.executor.origin()?.client.has_gone() {
            return Err(Stop::Abort(Abort::Disconnected));
        }
        if now - wait.started > engine.settings().table_locks.table_lock_wait_limit
            || wait.deadline.is_some_and(|at| now >= at)
        {
            return Err(self.executor.lock_timeout());
        }
        let is_due = now >= wait.next_check;
        self.release_unclaimed_locks(is_due).await?;
        if !is_due {
            return Ok(false);
        }
        Box::pin(self.executor.holding().yield_exclusive_locks()).await?;
        let is_deadlocked = self.look_for_cycle(wait).await?;
        wait.next_check = engine.runtime().now() + CHECK_INTERVAL;
        Ok(is_deadlocked)
    }

    /// Returns whether there is one that has lasted, and that this session must break.
    async fn look_for_cycle(&mut self, wait: &mut Waiting) -> Flow<bool> {
        let (engine, suspected) = (self.executor.engine, wait.suspected.take());
        wait.is_in_true_cycle = false;
        let Some(cycle) = find_cycle(engine, self.executor.identity()?.pid()).await else {
            return Ok(false);
        };
        self.release_unlocked().await?;
        let now = engine.runtime().now();
        let was_in_true_cycle = suspected.as_ref().is_some_and(|(earlier, _)| earlier.is_true());
        let since = suspected.filter(|(earlier, _)| *earlier == cycle).map(|(_, since)| since);
        let limit = match cycle.has_leftovers && !cycle.is_of_turns {
            true => LEFTOVER_PATIENCE,
            false => engine.settings().deadlock_timeout,
        };
        let has_lasted = since.is_some_and(|at| now - at >= limit);
        let (must_break, is_of_turns) = (cycle.is_mine && has_lasted, cycle.is_of_turns);
        wait.may_jump_queue |= must_break && is_of_turns;
        wait.is_in_true_cycle = cycle.is_true()
            && match engine.runtime().planted(Bug("GivesWayOnlyInTheSameCycle")) {
                true => since.is_some(),
                false => was_in_true_cycle,
            };
        wait.suspected = Some((cycle, since.unwrap_or(now)));
        Ok(must_break && !is_of_turns)
    }
}
