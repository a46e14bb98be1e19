//! Advisory locks. Those of a transaction are noted like any other. Those of a session are kept here.
//!
//! What an attempt takes the session to have are its [`Claims`], and every attempt begins with the same. A lock is
//! granted before it is claimed. One that the client knows of is released only when the answers of an attempt that
//! does not claim it leave, and so are those that lost attempts have left. A request succeeds only once others can
//! have what it has released.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_locks::{Claim, Locker, Manner, Release, Taken};
use conclave_plan::memory::Reservation;
use conclave_plan::plan::{LockRequest, LockVerb as Verb};
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, RetryCause, Stop, error, fail};
use conclave_runtime::{Bug, Runtime};
use conclave_transaction::{Lock, LockMode};
use conclave_value::{SqlError, Type, Value};
use parking_lot::Mutex;
use rpds::RedBlackTreeMapSync;

use crate::locks::taking::Locking;
use crate::replay::tape::Source;

/// What a role pays for each lock: about what a row of `pg_locks` takes, for whoever may read that.
const LOCK_BYTES: usize = 1024;
const LOCKS_PER_SESSION_MAX: usize = 4096;
/// A transaction with more notes takes its advisory locks at once, and so pays for their memory.
const NOTES_MAX: usize = 1024;

/// The session's locks, with how often each was taken.
pub type Claims = RedBlackTreeMapSync<Claim, u64>;

/// Those that one session has. Dropping this releases them.
#[derive(Default)]
pub struct AdvisoryLocks(Mutex<Belongings>);

#[derive(Default)]
struct Belongings {
    locker: Option<(Arc<Locker>, Runtime)>,
    /// With a role's payment.
    grants: BTreeMap<Claim, Option<Reservation>>,
    /// What each attempt of the transaction begins with.
    at_start: Claims,
    /// Those of the last attempt whose answers have left.
    told: Claims,
}

/// In place of an answer that says that a lock is free. It must not be 57P03, whose client may believe that it
/// still has the lock.
pub fn release_is_blocked() -> SqlError {
    error!(TRANSACTION_RESOLUTION_UNKNOWN, "a failure holds up the release of a lock")
        .with_hint("The lock will be released. The transaction may have committed.")
}

fn lock_of(arguments: &[Value]) -> Lock {
    let parts = arguments.iter().filter_map(Value::as_int).flat_map(i64::to_be_bytes);
    Lock::advisory(&smallvec::SmallVec::<[u8; 16]>::from_iter(parts))
}

/// The one or two numbers of an advisory lock.
pub(crate) fn numbers_of(lock: &Lock) -> Vec<i64> {
    lock.key.as_chunks().0.iter().copied().map(i64::from_be_bytes).collect()
}

impl Belongings {
    fn release_unless(&mut self, is_kept: impl Fn(&Claim, &Claims) -> bool) -> Release {
        let released = self.grants.extract_if(.., |claim, _| !is_kept(claim, &self.told));
        match (Vec::from_iter(released.map(|(claim, _)| claim)), &self.locker) {
            (claims, Some((locker, _))) if !claims.is_empty() => locker.release(claims),
            _ => Release::default(),
        }
    }

    fn has_bug(&self, bug: Bug) -> bool {
        self.locker.as_ref().is_some_and(|(_, runtime)| runtime.planted(bug))
    }
}

impl AdvisoryLocks {
    pub fn is_empty(&self) -> bool {
        self.0.lock().grants.is_empty()
    }

    /// What keeps them even after the session has ended, if there are any.
    pub fn keeper(&self) -> Option<Arc<Locker>> {
        let own = self.0.lock();
        own.locker.as_ref().filter(|_| !own.grants.is_empty()).map(|it| it.0.clone())
    }

    /// Makes the session have just what an attempt claims, whose answers are about to leave.
    pub fn settle(&self, claims: &Option<Claims>) -> Release {
        let own = &mut *self.0.lock();
        if own.grants.is_empty() && own.told.is_empty() {
            return Release::default();
        }
        own.told = claims.as_ref().unwrap_or(&own.at_start).clone();
        if own.has_bug(Bug("LostRunsKeepTheirLocks")) {
            let lost = Vec::from_iter(own.grants.keys().filter(|it| !own.told.contains_key(it)));
            lost.into_iter().for_each(|claim| own.told.insert_mut(claim.clone(), 1));
        }
        own.release_unless(|claim, told| told.contains_key(claim))
    }

    /// Leaves the session what its client knows that it has.
    pub fn end_transaction(&self) -> Release {
        let own = &mut *self.0.lock();
        if own.grants.is_empty() && own.at_start.is_empty() {
            return Release::default();
        }
        own.at_start = own.told.clone();
        own.release_unless(|claim, told| told.contains_key(claim))
    }

    /// Whether its client may believe in a lock that has been released.
    pub fn is_mistaken(&self) -> bool {
        let own = self.0.lock();
        own.told.keys().any(|claim| !own.grants.contains_key(claim))
    }

    /// For a session whose engine has been taken away. Returns whether it believes that it has a lock.
    pub fn forfeit(&self) -> bool {
        let own = std::mem::take(&mut *self.0.lock());
        !own.told.is_empty() && !own.has_bug(Bug("SessionsOutliveTheirLocks"))
    }
}

impl Locking<'_, '_> {
    fn claims(&mut self) -> Flow<&mut Claims> {
        let locks = &self.executor.identity()?.locks;
        Ok(self
            .executor
            .work
            .attempt
            .effects
            .locks
            .get_or_insert_with(|| locks.0.lock().at_start.clone()))
    }

    /// A replay may claim a lock that has been released since, but must have given it up by now.
    pub(crate) fn require_locks(&self) -> Flow<()> {
        let Some(origin) = &self.executor.origin else { return Ok(()) };
        let own = origin.identity.locks.0.lock();
        let mut claimed =
            self.executor.work.attempt.effects.locks.as_ref().unwrap_or(&own.at_start).keys();
        if claimed.all(|it| own.grants.contains_key(it)) {
            Ok(())
        } else {
            Err(Stop::Retry(RetryCause::Diverged))
        }
    }

    /// Keeps nobody waiting for what only a lost attempt has taken. If this one itself `has_waited_long`, neither
    /// for what it has given up. Its answers leave for that, although a later attempt that differs then has to fail.
    pub(crate) async fn release_unclaimed_locks(&mut self, has_waited_long: bool) -> Flow<()> {
        let locks = &self.executor.identity()?.locks;
        if locks.is_empty() || self.executor.work.tape.draws.owes_a_setting() {
            return Ok(());
        }
        let claims = self.claims()?.clone();
        locks.0.lock().release_unless(|it, told| told.contains_key(it) || claims.contains_key(it));
        let has_given_up = locks.0.lock().grants.keys().any(|it| !claims.contains_key(it));
        let may_answer = self.executor.is_in_step
            && !self.executor.work.answers.is_replaying()
            && self.executor.work.transaction.notes().are_real();
        if has_given_up && has_waited_long && may_answer {
            Box::pin(self.executor.pass_on()).await?;
        }
        Ok(())
    }

    /// In a cycle of waits, releases what this attempt has unlocked although its answers cannot leave yet. If they
    /// never do, the session [is mistaken](AdvisoryLocks::is_mistaken) and must end.
    pub(super) async fn release_unlocked(&mut self) -> Flow<()> {
        let (own, claims) = (&self.executor.identity()?.locks.0, self.claims()?.clone());
        if own.lock().grants.keys().any(|it| !claims.contains_key(it))
            && !self.executor.work.answers.is_replaying()
        {
            self.executor.work.transaction.confirm_midway().await?;
            own.lock().release_unless(|it, _| claims.contains_key(it));
        }
        Ok(())
    }

    pub async fn advisory_lock(
        &mut self,
        request: LockRequest,
        arguments: &[Value],
    ) -> Flow<Value> {
        let mut lock = lock_of(arguments);
        lock.key.extend(self.executor.is_apart().then_some(0));
        if self.executor.engine.runtime().planted(Bug("AdvisoryLocksAreLocal")) {
            lock.key.extend(self.executor.work.locks.session().origin.node.0.to_be_bytes());
        }
        let mode = if request.is_shared { LockMode::Share } else { LockMode::Exclusive };
        let has_succeeded = match request.verb {
            Verb::Lock if request.ends_with_transaction && self.may_note_advisory_lock() => {
                self.note_lock(lock, mode);
                true
            }
            Verb::Lock | Verb::Try => {
                let numbers = [0, 1].map(|at| arguments.get(at).and_then(Value::as_int));
                self.claim(request, (lock, mode), Source::Lock(request, numbers)).await?
            }
            Verb::Unlock => self.unlock(&Claim::real(lock, mode)).await?,
            Verb::UnlockAll => {
                *self.claims()? = Claims::default();
                true
            }
        };
        let subject = (arguments, mode, request.verb == Verb::UnlockAll);
        if has_succeeded && request.ends_with_transaction {
            self.executor.work.note_unordered_effect(&subject);
        } else if has_succeeded {
            self.executor.work.note_lasting_effect(&subject, request.verb == Verb::Unlock);
        }
        Ok(match request.result() {
            Type::Bool => Value::Bool(has_succeeded),
            _ => Value::text(""),
        })
    }

    /// A note is checked together with the reads. A snapshot's are never checked, and those that were answered
    /// earlier need not still stand.
    fn may_note_advisory_lock(&self) -> bool {
        let work = &*self.executor.work;
        !work.request.is_interactive
            && work.answers.given().is_none()
            && !work.transaction.is_on_snapshot()
            && work.transaction.notes().len() < NOTES_MAX
    }

    async fn claim(
        &mut self,
        request: LockRequest,
        (lock, mode): (Lock, LockMode),
        source: Source,
    ) -> Flow<bool> {
        let (is_replaying, waits) =
            (self.executor.work.answers.is_replaying(), request.verb == Verb::Lock);
        let had_it = is_replaying.then(|| self.executor.work.tape.draws.repeat(source)).flatten();
        let taken = match had_it {
            Some(0) => None,
            _ if request.ends_with_transaction => self.lock_now(lock, mode, waits).await?,
            _ => self.lock_for_session(Claim::real(lock, mode), waits, had_it.is_some()).await?,
        };
        if had_it.is_none() && !(waits && request.ends_with_transaction) {
            self.executor.work.tape.record_anew(
                source,
                self.executor.work.attempt.statement,
                taken.is_some().into(),
            );
        }
        if taken > Some(Taken::Before) {
            self.catch_up_with_last_holder()?;
        }
        Ok(taken.is_some())
    }

    /// What the lock's last holder has committed is not on a snapshot from before.
    fn catch_up_with_last_holder(&mut self) -> Flow<()> {
        if self.executor.work.transaction.has_anchor()
            && self.executor.work.has_asked_for_one_snapshot()
        {
            return Ok(());
        }
        self.executor.leave_snapshot()?;
        let work = &mut *self.executor.work;
        if !work.is_report() || work.has_asked_for_one_snapshot() || !work.history.is_replayable {
            return Ok(());
        }
        self.executor.engine.runtime().probe("sql: a report that got a lock took a new snapshot");
        work.transaction.forget_anchor();
        work.tape.spending.note_progress();
        Err(Stop::Retry(RetryCause::LockedAfterSnapshot))
    }

    async fn lock_for_session(
        &mut self,
        claim: Claim,
        waits: bool,
        is_repeated: bool,
    ) -> Flow<Option<Taken>> {
        if self.claims()?.size() >= LOCKS_PER_SESSION_MAX {
            fail!(
                OUT_OF_MEMORY,
                "a session can have at most {LOCKS_PER_SESSION_MAX} advisory locks"
            );
        }
        let taken = match is_repeated
            || self.executor.identity()?.locks.0.lock().grants.contains_key(&claim)
        {
            true => Some(Taken::Before),
            false => self.take_for_session(&claim, waits).await?,
        };
        if taken.is_some() {
            let claims = self.claims()?;
            let count = claims.get(&claim).map_or(1, |count| count + 1);
            claims.insert_mut(claim, count);
        }
        Ok(taken)
    }

    async fn take_for_session(&mut self, claim: &Claim, waits: bool) -> Flow<Option<Taken>> {
        // In PostgreSQL it would have its rows by now. Waiting for them with the lock could be a deadlock.
        self.make_locks_real().await?;
        // The key may rest on reads.
        self.executor.work.transaction.confirm_midway().await?;
        let (engine, own) = (self.executor.engine, &self.executor.identity()?.locks.0);
        let payment = engine.role().map(|_| Reservation::for_statement(LOCK_BYTES, engine));
        let (payment, session) = (payment.transpose()?, self.executor.work.locks.session());
        let new = || (Arc::new(engine.locks().for_session(session)), engine.runtime().clone());
        let locker = own.lock().locker.get_or_insert_with(new).0.clone();
        // If this fails or is dropped, the lock may have been granted all the same.
        let unsure = scopeguard::guard((), |()| _ = locker.release(vec![claim.clone()]));
        let manner = Manner { only_tries: !waits, ..Manner::default() };
        let outcome = self.ask(&locker, std::slice::from_ref(claim), manner).await?;
        let taken = self.judge_outcome(outcome)?;
        scopeguard::ScopeGuard::into_inner(unsure);
        if taken.is_some() {
            own.lock().grants.insert(claim.clone(), payment);
        }
        Ok(taken)
    }

    async fn unlock(&mut self, claim: &Claim) -> Flow<bool> {
        let Some(&count) = self.claims()?.get(claim) else {
            self.executor.notice(Severity::Warning, error!(WARNING, "you don't own that lock"))?;
            return Ok(false);
        };
        if count > 1 {
            self.claims()?.insert_mut(claim.clone(), count - 1);
        } else if self.claims()?.remove_mut(claim) {
            // If its client has never heard of it, a later attempt can simply take it again.
            let own = &self.executor.identity()?.locks.0;
            let release =
                own.lock().release_unless(|it, told| it != claim || told.contains_key(it));
            release.done().await;
        }
        Ok(true)
    }
}
