//! Wide transactions that draw take turns at their busy rows (journal 1432).
//!
//! Each draw must follow the locks before it, so such a transaction takes those as it goes, in no common order. **It waits
//! for a row only in its turn.** Until then it only tries. If it is refused it lets go, queues for the turn at the table's
//! lock master, and runs again. It keeps the turn through its further runs.

use std::sync::Arc;
use std::time::Duration;

use conclave_locks::{Claim, Locker, Manner, Refusal, Taken};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{Lock, LockKind, LockMode, Turn};

use super::taking::Locking;

/// One that waits for an idle client must not keep all others waiting, so after this the next may begin beside it.
const TURN_LIMIT: Duration = Duration::from_millis(250);
/// One statement may loop over many rows. That may show only in how often it is lost in a deadlock.
const LOST_RUNS_OF_WIDE: u32 = 3;

/// A transaction's place in the queue for a turn.
pub(super) struct Place {
    claim: Claim,
    locker: Arc<Locker>,
    has_come: bool,
}

impl Locking<'_, '_> {
    /// The turn that it needs before it may wait for these claims, if any.
    #[inline]
    pub(super) fn turn_for(&self, claims: &[Claim]) -> Option<Lock> {
        let work = &*self.executor.work;
        let (request, notes) = (&work.request, work.transaction.notes());
        let has_lost_often =
            || work.locks.has_yielded && work.tape.spending.lost_runs() >= LOST_RUNS_OF_WIDE;
        let needs_turn = (request.locks_for_draws || notes.drawn_under > 0)
            && (request.is_wide || has_lost_often())
            && work.locks.turn.is_none()
            && !(request.is_interactive || work.locks.are_told || work.is_bulk_transaction())
            && work.history.is_replayable
            && work.answers.given().is_none()
            && claims.iter().any(|it| it.lock.is_of_row_or_key())
            && !self.executor.engine.runtime().planted(Bug("DrawingBatchesLeaveTheirQueue"));
        needs_turn.then_some(())?;
        // The parents of new rows are no reason for a turn.
        let row = notes
            .all()
            .iter()
            .find(|it| it.lock.kind == LockKind::Row && it.mode != LockMode::FOR_KEY_SHARE)?;
        Some(Lock::turn(row.lock.tree, Turn::AtRows))
    }

    /// Takes the claims if they are free. Otherwise the next run begins by waiting for the `turn`.
    pub(super) async fn take_out_of_turn(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        turn: Lock,
    ) -> Flow<Option<Taken>> {
        let outcome =
            self.ask(locker, claims, Manner { only_tries: true, ..Manner::default() }).await?;
        if outcome != Err(Refusal::Taken) {
            return self.judge_outcome(outcome);
        }
        let (engine, locks) = (self.executor.engine, &mut self.executor.work.locks);
        engine.runtime().probe("sql: a wide transaction queued for its turn");
        locks.note_release(locker.release_untold());
        let own = Arc::new(engine.locks().for_transaction(locks.session()));
        own.expire_after(TURN_LIMIT);
        let claim = Claim::real(turn, LockMode::Exclusive);
        locks.turn = Some(Box::new(Place { claim, locker: own, has_come: false }));
        Err(Stop::Retry(RetryCause::YieldedLocks))
    }

    /// Must precede an attempt's first read, if its transaction has a place.
    pub async fn await_turn(&mut self) -> Flow<()> {
        let place = self.executor.work.locks.turn.as_ref().filter(|it| !it.has_come);
        let Some((locker, claim)) = place.map(|it| (it.locker.clone(), it.claim.clone())) else {
            return Ok(());
        };
        // Whoever is refused goes without a turn.
        _ = self.ask(&locker, &[claim], Manner { may_yield: true, ..Manner::default() }).await?;
        self.executor.work.locks.turn.iter_mut().for_each(|it| it.has_come = true);
        Ok(())
    }
}
