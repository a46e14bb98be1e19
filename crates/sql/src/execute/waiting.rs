//! Waiting for an advisory lock or a held table: the limits, the client, and deadlocks.

use std::time::Duration;

use conclave_runtime::Instant;

use super::Executor;
use crate::activity::{Cycle, find_cycle};
use crate::stop::{Flow, Stop, error};

/// Longer than a waiter's polls, so that a wait which two checks have seen was real in between.
const CHECK_INTERVAL: Duration = Duration::from_millis(300);

pub(super) struct Waiting {
    pub started: Instant,
    deadline: Option<Instant>,
    next_check: Instant,
    suspected: Option<Cycle>,
    /// It waits only for its turn, and those before it wait for this session.
    pub may_overtake: bool,
}

impl Executor<'_> {
    pub(super) fn begin_waiting(&self) -> Waiting {
        let started = self.engine.runtime().now();
        Waiting {
            started,
            deadline: self.lock_deadline(),
            next_check: started + self.engine.settings().deadlock_timeout,
            suspected: None,
            may_overtake: false,
        }
    }

    /// Sleeps for `pause`, unless the wait must end.
    pub(super) async fn go_on_waiting(&mut self, wait: &mut Waiting, pause: Duration) -> Flow<()> {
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
            let cycle = find_cycle(engine, self.identity()?.pid()).await;
            match &cycle {
                Some(cycle) if wait.suspected.as_ref() != Some(cycle) => {}
                Some(cycle) if cycle.is_of_turns => wait.may_overtake = true,
                Some(_) => {
                    engine.runtime().probe("sql: found a deadlock");
                    return Err(Stop::Interrupted(error!(DEADLOCK_DETECTED, "deadlock detected")));
                }
                None => {}
            }
            (wait.suspected, wait.next_check) = (cycle, engine.runtime().now() + CHECK_INTERVAL);
        }
        self.sleep(pause).await
    }
}
