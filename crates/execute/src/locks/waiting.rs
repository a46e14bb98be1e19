//! Waiting for an advisory lock or a held table: the limits, the client, and deadlocks.
//!
//! A waiter may have things that it would not have in PostgreSQL at this point: locks and rows of a lost run,
//! locks that it has unlocked, and rows of a table whose `LOCK` did not wait for it. It gives those up at its
//! first checks, as it does names that it has barred. A cycle is a deadlock only if it lasts longer than that.

use std::time::Duration;

use conclave_plan::stop::{Flow, Stop, error};
use conclave_runtime::Instant;
use conclave_transaction::TreeId;

use crate::activity::{Cycle, find_cycle};
use crate::executor::Executor;

/// Longer than a waiter's polls, so that a wait which two checks have seen was real in between.
pub(crate) const CHECK_INTERVAL: Duration = Duration::from_millis(300);

pub(crate) struct Waiting {
    pub started: Instant,
    deadline: Option<Instant>,
    next_check: Instant,
    /// With when it was first seen.
    suspected: Option<(Cycle, Instant)>,
    table: Option<TreeId>,
    /// It waits only for its turn, and those before it wait for this session.
    pub may_overtake: bool,
}

impl Executor<'_> {
    pub(crate) fn begin_waiting(&self, table: Option<TreeId>) -> Waiting {
        let started = self.engine.runtime().now();
        Waiting {
            started,
            deadline: self.lock_deadline(),
            next_check: started + CHECK_INTERVAL,
            suspected: None,
            table,
            may_overtake: false,
        }
    }

    /// Sleeps for `pause`, unless the wait must end.
    pub(crate) async fn go_on_waiting(&mut self, wait: &mut Waiting, pause: Duration) -> Flow<()> {
        let (engine, now) = (self.engine, self.engine.runtime().now());
        if self.origin()?.client.has_gone() {
            return Err(Stop::Disconnected);
        }
        if now - wait.started > engine.settings().hold_wait_limit
            || wait.deadline.is_some_and(|at| now >= at)
        {
            return Err(self.lock_timeout());
        }
        let is_due = now >= wait.next_check;
        self.release_unclaimed_locks(is_due).await?;
        if is_due {
            Box::pin(self.yield_bars()).await?;
            self.check_for_deadlock(wait).await?;
            wait.next_check = engine.runtime().now() + CHECK_INTERVAL;
        }
        self.sleep(pause).await
    }

    async fn check_for_deadlock(&mut self, wait: &mut Waiting) -> Flow<()> {
        let (engine, suspected) = (self.engine, wait.suspected.take());
        let Some(cycle) = find_cycle(engine, self.identity()?.pid()).await else { return Ok(()) };
        if self.break_hold_on_sequence(wait.table).await? {
            return Ok(());
        }
        self.work.transaction.yield_places(wait.table);
        let now = engine.runtime().now();
        let since = suspected.filter(|(earlier, _)| *earlier == cycle).map(|(_, since)| since);
        if cycle.is_mine && since.is_some_and(|at| now - at >= engine.settings().deadlock_timeout) {
            if !cycle.is_of_turns {
                engine.runtime().probe("sql: found a deadlock");
                return Err(Stop::Interrupted(error!(DEADLOCK_DETECTED, "deadlock detected")));
            }
            wait.may_overtake = true;
        }
        wait.suspected = Some((cycle, since.unwrap_or(now)));
        Ok(())
    }
}
