//! Noting locks, making them real, and waiting for them.

use std::pin::pin;

use conclave_locks::{Claim, Locker, Locks, Manner, Refusal, Taken};
use conclave_plan::stop::{Abort, Decline, Detour, Flow, RetryCause, Stop};
use conclave_profile::Wait;
use conclave_runtime::Bug;
use conclave_transaction::{Error, Lock, LockMode, Note, Tenure};

use super::table_lock::poll_pause;
use crate::activity::Blockage;
use crate::executor::{Executor, interruptible};
use crate::locks::waiting::Waiting;

/// After so many attempts were lost for a draw under a noted lock, the next takes its locks first.
const OVERTAKINGS_MAX: u32 = 6;
/// One that has noted more locks than this would probably lose each time, and so does that after its first loss.
const FEW_NOTES: usize = 64;

/// Only a failure makes it take longer to become a master. The wait then goes on where it can be interrupted.
const MASTERING_PATIENCE: std::time::Duration = std::time::Duration::from_millis(500);

/// For one that yields again. The cycle may rest on what its session has left at a hub, whose release is on its way.
const REST_AFTER_YIELDING: std::time::Duration = std::time::Duration::from_millis(2);
/// A hub that finds a cycle after so many lost runs leaves it to the origin.
const RUNS_IN_CYCLE_ON_HUB: u32 = 64;

/// Notes, takes and awaits locks for an executor's transaction.
pub struct Locking<'e, 'a> {
    pub(crate) executor: &'e mut Executor<'a>,
}

impl Locking<'_, '_> {
    #[inline]
    pub fn note_lock(&mut self, lock: Lock, mode: LockMode) {
        self.executor.work.transaction.notes_mut().add(Note {
            lock,
            mode,
            tenure: Tenure::Lasting,
        });
    }

    /// Takes all the locks that have been noted, in their order.
    #[inline]
    pub async fn make_locks_real(&mut self) -> Flow<()> {
        match self.executor.work.transaction.notes().are_real() {
            true => Ok(()),
            false => Box::pin(self.take_noted_locks(None)).await.map(drop),
        }
    }

    /// The same, with one more after them, which is kept only if it comes to be noted.
    pub(super) async fn take_noted_locks(&mut self, next: Option<Claim>) -> Flow<Taken> {
        let claim = |Note { lock, mode, tenure }: &Note| match tenure {
            Tenure::Lasting => Claim::real(lock.clone(), *mode),
            _ => Claim::pass(lock.clone(), *mode),
        };
        let mut claims =
            Vec::from_iter(self.executor.work.transaction.notes().pending().map(claim));
        if !claims.is_empty() {
            // What was read under them may have been validated before they were held.
            self.executor.work.transaction.rely_on_reads();
        }
        claims.extend(next);
        let taken = self.take(&claims, false).await?.expect("only a try is refused");
        if self.executor.work.is_bulk_transaction() {
            self.require_latest_rows().await?;
            if self.executor.work.locks.locker().is_some_and(|it| it.has_waited()) {
                self.require_obstacles().await?;
            }
        }
        let notes = self.executor.work.transaction.notes_mut();
        notes.real = notes.len();
        match self.executor.engine.locks().end_watches(notes) {
            true => Ok(taken),
            false => Err(self.executor.work.transaction.note_overtaken().into()),
        }
    }

    /// Takes a lock at once, after those that have been noted. Returns nothing if it is taken, unless it `waits`.
    pub async fn lock_now(
        &mut self,
        lock: Lock,
        mode: LockMode,
        waits: bool,
    ) -> Flow<Option<Taken>> {
        let mut taken = Some(Taken::Before);
        let is_new = !self.executor.work.answers.is_replaying();
        if is_new {
            self.make_locks_real().await?;
            if !waits && lock.is_of_row_or_key() {
                self.take_contested_tables().await?;
            }
            taken = self.take(&[Claim::real(lock.clone(), mode)], !waits).await?;
        }
        if taken.is_some() {
            self.note_lock(lock, mode);
        }
        let notes = self.executor.work.transaction.notes_mut();
        notes.real = if is_new { notes.len() } else { notes.real };
        Ok(taken)
    }

    /// Must follow the last of the new steps. Whatever locks this leaves noted are checked as the transaction ends.
    #[inline]
    pub async fn secure_locks(&mut self, stays_open: bool, commits: bool) -> Flow<()> {
        let work = &mut *self.executor.work;
        work.locks.intents.iter_mut().for_each(|it| it.note_updates(work.transaction.notes()));
        if commits {
            work.transaction.notes_mut().add_deferred(Tenure::Momentary);
        } else if stays_open {
            work.share_definitions();
        }
        let is_checked = !work.transaction.is_on_snapshot()
            || (commits && work.is_bulk_transaction_with_changes());
        if stays_open || !is_checked {
            if stays_open {
                self.executor.holding().require_locks_on_writes().await?;
            }
            self.make_locks_real().await?;
            self.catch_up_with_holders_of_rows(false).await?;
        }
        Ok(())
    }

    /// For a commit that others' locks may be in the way of. Passes keep those out until it is done.
    pub async fn take_passes(&mut self) -> Flow<()> {
        self.executor.engine.runtime().probe("sql: a commit queued for passes");
        let (work, pass) =
            (&*self.executor.work, |it: &Note| Claim::pass(it.lock.clone(), it.mode));
        let notes = work.transaction.notes();
        let passes = Vec::from_iter(notes.pending().map(pass));
        if let Some(before) = work.attempt.effects.locks_before_commit {
            // A deferred note is a statement's.
            let later = notes.all().iter().skip(before.max(notes.real));
            let own = later.filter(|it| it.tenure > Tenure::Past).count();
            if own > 0 && !notes.has_deferred_rows() && !work.attempt.catalog.is_private {
                self.take(&passes[..passes.len() - own], false).await?;
                self.executor.work.attempt.effects.awaits_only_commit = true;
            }
        }
        self.take(&passes, false).await.map(drop)
    }

    /// Must precede the client's `COMMIT`.
    pub fn reach_commit(&mut self) {
        let work = &mut *self.executor.work;
        work.attempt.effects.locks_before_commit = Some(work.transaction.notes().len());
        work.attempt.effects.awaits_only_commit = work.transaction.notes().are_real();
    }

    /// Must precede each draw from a sequence or the clock, which has to lie within the tenure of the locks so far.
    #[inline]
    pub async fn before_draw(&mut self) -> Flow<()> {
        let (work, engine) = (&mut *self.executor.work, self.executor.engine);
        work.transaction.notes_mut().add_deferred(Tenure::Lasting);
        if !Locks::needs_watch(work.transaction.notes_mut())
            || work.answers.is_replaying()
            || engine.runtime().planted(Bug("DrawsIgnoreTenures"))
        {
            return Ok(());
        }
        // A commit of theirs would overtake the draw.
        work.transaction.await_predecessors();
        let has_many = work.transaction.notes().len() > FEW_NOTES;
        work.request.is_wide |= has_many;
        let losses_max = if has_many { 1 } else { OVERTAKINGS_MAX };
        let may_watch = !work.request.is_interactive
            && !work.transaction.is_on_snapshot()
            && work.transaction.times_overtaken() < losses_max;
        if may_watch && engine.locks().watch_if_free(work.transaction.notes_mut()) {
            return Ok(());
        }
        Box::pin(self.wait_before_draw(may_watch)).await
    }

    async fn wait_before_draw(&mut self, may_watch: bool) -> Flow<()> {
        self.executor.work.request.locks_for_draws = true;
        let (work, engine) = (&*self.executor.work, self.executor.engine);
        if may_watch && engine.locks().is_any_held(work.locks.session(), work.transaction.notes()) {
            self.take_passes().await?;
        }
        if may_watch && engine.locks().watch(self.executor.work.transaction.notes_mut()) {
            return Ok(());
        }
        // Real locks would get a master too. But thousands that begin together would all queue for the busiest row.
        if may_watch {
            let mastering = engine.locks().master_at_home(self.executor.work.transaction.notes());
            if matches!(engine.runtime().timeout(MASTERING_PATIENCE, mastering).await, Ok(true)) {
                self.take_passes().await?;
                if engine.locks().watch(self.executor.work.transaction.notes_mut()) {
                    return Ok(());
                }
            }
        }
        engine.runtime().probe("sql: a draw made its locks real");
        self.make_locks_real().await
    }

    /// For the transaction.
    pub(super) async fn take(&mut self, claims: &[Claim], only_tries: bool) -> Flow<Option<Taken>> {
        let work = &mut *self.executor.work;
        if claims.iter().any(Claim::is_real) {
            work.transaction.require_committed_reads()?;
            work.locks.pay_for(work.transaction.notes().len(), self.executor.engine)?;
            work.transaction.note_holding();
            work.note_late_claims(claims);
            if !work.locks.has_asked_for_rows && self.executor.engine.role().is_some() {
                Box::pin(self.rest_after_blocking(claims)).await?;
            }
        }
        let work = &mut *self.executor.work;
        let locker = work.locks.make_locker(self.executor.engine).clone();
        let may_yield = !work.locks.are_told && work.history.is_replayable;
        if let Some(turn) = self.turn_for(claims).filter(|_| !only_tries) {
            return Box::pin(self.take_out_of_turn(&locker, claims, turn)).await;
        }
        let manner = Manner { only_tries, may_yield, jumps_queue: false };
        let claims = &*if only_tries { claims.into() } else { self.after_contested_tables(claims) };
        let has_intents = self.executor.work.locks.intents.is_some();
        let first = Manner { may_yield: may_yield || has_intents, ..manner };
        let mut outcome = self.ask(&locker, claims, first).await?;
        if outcome == Err(Refusal::Deadlock) && self.give_up_intents() {
            outcome = Box::pin(self.ask(&locker, claims, manner)).await?;
        }
        if outcome == Err(Refusal::Deadlock) {
            self.note_contested_tables(claims);
            self.executor.work.locks.turn = None;
        }
        if outcome == Err(Refusal::Deadlock)
            && (self.executor.work.locks.has_yielded || !locker.has_untold())
            && self.can_give_up_all()
        {
            Box::pin(self.outlast_cycle(&locker, claims, manner)).await?;
            return Err(Stop::Retry(RetryCause::YieldedLocks));
        }
        if outcome == Err(Refusal::Deadlock) && self.leaves_cycle_to_origin(&locker) {
            self.executor.engine.runtime().probe("sql: a hub left a cycle to the origin");
            return Err(Stop::declined(Decline::Deadlock));
        }
        let work = &mut *self.executor.work;
        let has_yielded = work.locks.has_yielded;
        if outcome == Err(Refusal::Deadlock)
            && work.history.is_replayable
            && work.locks.yield_untold(work.tape.has_table_locks())
        {
            self.executor.engine.runtime().probe("sql: let go of its locks in a deadlock");
            if has_yielded {
                self.executor.work.transaction.let_go();
                Box::pin(self.executor.engine.runtime().sleep(REST_AFTER_YIELDING)).await;
            }
            return Err(Stop::Retry(RetryCause::YieldedLocks));
        }
        self.judge_outcome(outcome)
    }

    /// Whether it is a whole transaction on a hub, and letting go does not help. Only its origin can wait the cycle out.
    fn leaves_cycle_to_origin(&self, locker: &Locker) -> bool {
        let work = &*self.executor.work;
        self.executor.origin.is_none()
            && !self.executor.is_worker()
            && !work.request.is_interactive
            && !work.locks.are_told
            && (!locker.has_untold() || work.tape.spending.lost_runs() >= RUNS_IN_CYCLE_ON_HUB)
    }

    /// Whether it is at its origin, and its session need keep nothing that another could wait for.
    fn can_give_up_all(&self) -> bool {
        let work = &*self.executor.work;
        work.history.is_replayable
            && !work.locks.are_told
            && !work.tape.has_table_locks()
            && work.locks.choices.read.is_empty()
            && self.executor.origin.as_ref().is_some_and(|it| it.identity.locks.is_empty())
    }

    /// Waits, with no locks, until the claims close no cycle. One that outlasts letting go rests on what the session
    /// has left at a hub, and ends with the release of that. The transaction must then run again.
    async fn outlast_cycle(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        manner: Manner,
    ) -> Flow<()> {
        let (runtime, identity) = (self.executor.engine.runtime(), self.executor.identity()?);
        runtime.probe("sql: waited for a cycle to end");
        self.executor.work.transaction.let_go();
        let mut wait = self.begin_waiting();
        let waiting = async {
            let mut outcome = Err(Refusal::Deadlock);
            while outcome == Err(Refusal::Deadlock) {
                self.executor.work.locks.yield_untold(false);
                let pause = poll_pause(runtime.now() - wait.started);
                self.go_on_waiting(&mut wait, pause, std::future::pending()).await?;
                outcome = self.ask(locker, claims, manner).await?;
            }
            // The next run takes them in their order.
            self.executor.work.locks.yield_untold(false);
            self.judge_outcome(outcome).map(drop)
        };
        identity.deadline.suspended(runtime, waiting).await
    }

    pub(super) fn judge_outcome(&self, outcome: Result<Taken, Refusal>) -> Flow<Option<Taken>> {
        match outcome {
            Ok(taken) => Ok(Some(taken)),
            Err(Refusal::Taken) => Ok(None),
            Err(Refusal::Deadlock) => Err(self.deadlock()),
            Err(Refusal::Dismissed) => Err(Stop::Abort(Abort::Dismissed)),
            Err(Refusal::Unavailable) => Err(Error::Unavailable.into()),
        }
    }

    /// How long forwarded work waits for a lock, and how it stops then.
    fn patience_on_hub(&self) -> (std::time::Duration, Stop) {
        const PATIENCE_MAX: std::time::Duration = std::time::Duration::from_millis(20);
        let work = &*self.executor.work;
        if !work.request.has_set_lock_timeout {
            return (work.request.patience, Stop::Detour(Detour::Queued));
        }
        let limit = work.attempt.configuration.lock_timeout.unwrap_or(PATIENCE_MAX);
        (work.request.patience.min(limit).min(PATIENCE_MAX), Stop::declined(Decline::LockWait))
    }

    pub(super) async fn ask(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        manner: Manner,
    ) -> Flow<Result<Taken, Refusal>> {
        match locker.take_at_once(claims, manner) {
            Some(outcome) => Ok(outcome),
            None => Box::pin(self.queue_for(locker, claims, manner)).await,
        }
    }

    async fn queue_for(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        manner: Manner,
    ) -> Flow<Result<Taken, Refusal>> {
        // No page is kept from others meanwhile.
        self.executor.work.transaction.let_go();
        let _waiting = self.executor.work.transaction.stopwatch().wait(Wait::RowQueue);
        let outcome = if self.executor.origin.is_some() {
            let outcome = Box::pin(self.await_locks(locker, claims, manner)).await;
            self.executor.work.locks.note_release(locker.withdraw());
            outcome?
        } else {
            let (patience, stop) = self.patience_on_hub();
            let wait =
                self.executor.engine.runtime().timeout(patience, locker.take(claims, manner));
            wait.await.map_err(|_| stop)?
        };
        if locker.has_waited() {
            self.executor.work.transaction.note_wait_for_holder();
        }
        Ok(outcome.map(|_| Taken::Later))
    }

    /// Whether the rows that it waits for have become hot since it was routed. Here it would keep each for several
    /// round trips, and so would all that queue with it. On the hub it need only note them.
    fn belongs_on_hub(&self, claims: &[Claim]) -> bool {
        let (work, router) = (&*self.executor.work, self.executor.engine.router());
        let is_hot_elsewhere = |Claim { lock, .. }: &Claim| {
            (lock.is_of_row_or_key() || lock.is_turn())
                && router.is_hot(lock.tree)
                && router.other_owner(lock.tree, &lock.key).is_some()
        };
        work.can_be_rerouted() && claims.iter().filter(|it| it.is_real()).any(is_hot_elsewhere)
    }

    /// A master picks a victim that can let go unseen. A survey cannot tell who that is, so such a one goes before the cycle has
    /// lasted. It does so only once if its session keeps locks, since the cycle may rest on those.
    fn gives_way(&self, wait: &Waiting, locker: &Locker, manner: Manner) -> bool {
        let (work, runtime) = (&*self.executor.work, self.executor.engine.runtime());
        let is_unseen = manner.may_yield && !work.locks.are_told && work.history.is_replayable;
        let gives_way = wait.is_in_true_cycle
            && is_unseen
            && (!work.locks.has_yielded || self.can_give_up_all())
            && locker.has_untold()
            && !runtime.planted(Bug("SurveysIgnoreWhoCanGiveWay"));
        if gives_way {
            runtime.probe("sql: gave way in a cycle that no master saw");
        }
        gives_way
    }

    async fn await_locks(
        &mut self,
        locker: &Locker,
        claims: &[Claim],
        mut manner: Manner,
    ) -> Flow<Result<Taken, Refusal>> {
        let (engine, identity) = (self.executor.engine, self.executor.identity()?);
        let _shown = claims.last().map(|it| identity.activity.wait(Blockage::Lock(it.lock.kind)));
        let mut wait = self.begin_waiting();
        if manner.only_tries {
            wait.deadline = None;
        }
        let mut is_lost = false;
        let waiting = async {
            loop {
                let (until, taking) =
                    (wait.next_look(self.executor), pin!(locker.take(claims, manner)));
                if let Some(outcome) = interruptible(engine, identity, Some(until), taking).await {
                    return if is_lost {
                        Err(Stop::Retry(RetryCause::Conflict))
                    } else {
                        Ok(outcome)
                    };
                }
                self.executor.check_interrupts()?;
                if identity.locks.is_empty() && self.belongs_on_hub(claims) {
                    return Err(Stop::Retry(RetryCause::HomeMoved));
                }
                if self.is_deadlocked(&mut wait).await? || self.gives_way(&wait, locker, manner) {
                    return Ok(Err(Refusal::Deadlock));
                }
                is_lost |= wait.is_in_cycle() && self.executor.holding().yield_table_locks();
                manner.jumps_queue = wait.may_jump_queue;
            }
        };
        identity.deadline.suspended(engine.runtime(), waiting).await
    }
}
