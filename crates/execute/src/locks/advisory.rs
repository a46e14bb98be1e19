//! Advisory locks, which hold across the cluster.
//!
//! A lock is a row of the root tree that lists its holders and waiters, changed in a transaction of its own.
//! A holder whose instance has been evicted counts for nothing: its session is closed, and it can commit
//! nothing more, because a session that has a lock sends no work to the hub, which no fence would stop.
//! Waiters poll, and are served in the order of the list.
//!
//! What a run takes the session to have are its [`Claims`], and every run begins with the same. A lock is
//! granted before it is claimed. One that the client knows of is released only when the answers of a run that
//! does not claim it leave, and so are those that lost runs have left. A request succeeds only once others can
//! have what it has released.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::memory::{Charge, Reservation};
use conclave_plan::plan::{LockRequest, LockVerb as Verb};
use conclave_plan::protocol::Severity;
use conclave_plan::stop::{Flow, Stop, error, fail};
use conclave_runtime::Bug;
use conclave_transaction::{Cursor, Direction, Error, Intent, TreeId};
use conclave_types::{Member, codec};
use conclave_value::{SqlError, Type, Value};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join_all};
use parking_lot::Mutex;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::activity::{Blockage, Pid};
use crate::executor::Executor;
use crate::replay::tape::Source;

/// Beside the catalog's prefixes.
const KEY_PREFIX: u8 = 3;
/// What a role pays for each lock: about what a row of `pg_locks` takes, for whoever may read that.
const LOCK_BYTES: usize = 1024;
const LOCKS_PER_SESSION_MAX: usize = 4096;
/// So many of those in a waiter's way are looked at for a deadlock.
const RIVALS_MAX: usize = 256;
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Holder {
    member: Member,
    pid: Pid,
    /// Tells the times apart that one session has taken the lock.
    token: u64,
    is_shared: bool,
    is_waiting: bool,
}

#[derive(Clone)]
struct Grant {
    engine: Engine,
    key: Vec<u8>,
    holder: Holder,
    _payment: Option<Arc<Reservation>>,
}

/// A lock's key, and whether it is shared.
type Lock = (Vec<u8>, bool);

#[derive(Clone, Default)]
pub struct Claims {
    /// With how often each was taken.
    of_session: RedBlackTreeMapSync<Lock, u64>,
    of_transaction: RedBlackTreeSetSync<Lock>,
}

/// Those that one session has. Dropping this releases them.
#[derive(Default)]
pub struct AdvisoryLocks(Mutex<Belongings>);

#[derive(Default)]
struct Belongings {
    grants: BTreeMap<Lock, Grant>,
    /// What each run of the transaction begins with.
    at_start: Claims,
    /// Those of the last run whose answers have left.
    told: Claims,
}

/// Says whether the locks have been released. If not, they will be later, and no answer may say that they are.
type Release = BoxFuture<'static, bool>;

/// In place of such an answer. It must not be 57P03, whose client may believe that it still has the lock.
pub fn release_is_blocked() -> SqlError {
    error!(TRANSACTION_RESOLUTION_UNKNOWN, "a failure holds up the release of an advisory lock")
        .with_hint("The lock will be released. The transaction may have committed.")
}

/// Who keeps a session from a lock.
struct Obstacle {
    rivals: Vec<Pid>,
    /// They are only waiting themselves.
    is_for_turn: bool,
    /// How many entries are before the session's.
    position: usize,
}

impl Claims {
    fn contains(&self, lock: &Lock) -> bool {
        self.of_session.contains_key(lock) || self.of_transaction.contains(lock)
    }

    fn add(&mut self, lock: Lock, ends_with_transaction: bool) {
        if ends_with_transaction {
            return self.of_transaction.insert_mut(lock);
        }
        let count = self.of_session.get(&lock).map_or(1, |count| count + 1);
        self.of_session.insert_mut(lock, count);
    }

    /// Returns whether the session had it.
    fn remove(&mut self, lock: &Lock) -> bool {
        match self.of_session.get(lock).copied() {
            None => false,
            Some(1) => self.of_session.remove_mut(lock),
            Some(count) => {
                self.of_session.insert_mut(lock.clone(), count - 1);
                true
            }
        }
    }

    pub fn roll_back_to(&mut self, earlier: Option<&Self>) {
        self.of_transaction = earlier.map(|it| it.of_transaction.clone()).unwrap_or_default();
    }
}

/// Commits what `change` makes of a lock's holders, and returns its result.
async fn change_holders<T>(
    engine: &Engine,
    key: &[u8],
    change: impl Fn(&mut Vec<Holder>) -> T,
) -> Flow<T> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let stored = transaction.get(TreeId::ROOT, key, Intent::Read).await?;
            let before: Vec<Holder> =
                stored.and_then(|it| codec::decode(it).ok()).unwrap_or_default();
            let mut holders = before.clone();
            holders.retain(|holder| !engine.database().has_evicted(holder.member));
            let result = change(&mut holders);
            match &holders[..] {
                _ if holders == before => {}
                [] => transaction.delete(TreeId::ROOT, key)?,
                _ => transaction.put(TreeId::ROOT, key, &codec::encode(&holders))?,
            }
            transaction.commit().await.map(|()| result)
        };
        match attempt.await {
            Err(Error::Conflict) => transaction.restart().await?,
            // Whatever became of the lock, the client's transaction has had no effect.
            Err(Error::Unknown) => return Err(Error::Unavailable.into()),
            outcome => return Ok(outcome?),
        }
    }
}

/// A lock that a session has, however often it has taken it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct HeldLock {
    /// One number, or two.
    pub key: Vec<i64>,
    pub pid: Pid,
    pub is_shared: bool,
}

/// Those of the whole cluster, at one instant.
pub async fn advisory_locks(executor: &mut Executor<'_>) -> Flow<BTreeSet<HeldLock>> {
    let (engine, interrupts) = (executor.engine, executor.interrupts());
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let mut cursor =
                Cursor::prefix(TreeId::ROOT, &[KEY_PREFIX], Direction::Forward, Intent::Read);
            let (mut locks, mut charge) = (BTreeSet::new(), Charge::default());
            while let rows = transaction.scan(&mut cursor, 256).await?
                && !rows.is_empty()
            {
                for (key, holders) in rows.iter() {
                    let mut parts = key.get(2..).unwrap_or_default();
                    let next =
                        || conclave_value::key::decode(Type::Int8, &mut parts).ok()?.as_int();
                    let key = Vec::from_iter(std::iter::from_fn(next));
                    let holders = codec::decode::<Vec<Holder>>(holders).into_iter().flatten();
                    let held = |it: Holder| HeldLock {
                        key: key.clone(),
                        pid: it.pid,
                        is_shared: it.is_shared,
                    };
                    locks.extend(
                        holders
                            .filter(|it| {
                                !it.is_waiting && !engine.database().has_evicted(it.member)
                            })
                            .map(held),
                    );
                }
                charge.resize_for_role(locks.len() * LOCK_BYTES, engine)?;
                interrupts.check()?;
            }
            Ok(transaction.confirm().await.map(|()| locks)?)
        };
        match attempt.await {
            Err(Stop::Conflict) => transaction.restart().await?,
            outcome => return outcome,
        }
    }
}

impl Grant {
    /// In a task of its own, which goes on trying whatever becomes of the session. Says whether it was done in time.
    fn release(self) -> impl Future<Output = bool> {
        let (done, is_done) = tokio::sync::oneshot::channel::<()>();
        let (runtime, limit) =
            (self.engine.runtime().clone(), self.engine.settings().request_limit);
        runtime.spawn(async move {
            let (Self { engine, key, holder, .. }, _done) = (self, done);
            while change_holders(&engine, &key, |holders| holders.retain(|it| !it.is(holder)))
                .await
                .is_err()
                && !engine.database().has_evicted(holder.member)
            {
                engine.runtime().sleep(POLL_INTERVAL_MAX).await;
            }
        });
        async move { runtime.timeout(limit, is_done).await.is_ok() }
    }
}

impl Holder {
    fn is(self, other: Self) -> bool {
        (self.member, self.pid, self.token) == (other.member, other.pid, other.token)
    }

    /// Takes the lock, or else a place in its queue if it `is_waiting`.
    fn enter(self, engine: &Engine, list: &mut Vec<Self>, may_overtake: bool) -> Option<Obstacle> {
        let is_mine = |it: &Self| (it.member, it.pid) == (self.member, self.pid);
        let excludes = |it: &&Self| {
            let is_seen =
                it.member == self.member || !engine.runtime().planted(Bug::AdvisoryLocksAreLocal);
            is_seen && !is_mine(it) && !(it.is_shared && self.is_shared)
        };
        let position = list.iter().position(|it| it.is(self)).unwrap_or(list.len());
        let pids = |entries: &[Self], is_waiting| {
            let rivals = entries.iter().filter(|it| it.is_waiting == is_waiting).filter(excludes);
            Vec::from_iter(rivals.map(|it| it.pid).take(RIVALS_MAX))
        };
        let mut obstacle = Obstacle { rivals: pids(list, false), is_for_turn: false, position };
        // Those who wait may be waiting for what the session has already.
        let is_holder = list.iter().any(|it| is_mine(it) && !it.is_waiting);
        if obstacle.rivals.is_empty() && !is_holder && !may_overtake {
            (obstacle.rivals, obstacle.is_for_turn) = (pids(&list[..position], true), true);
        }
        let is_blocked = !obstacle.rivals.is_empty();
        if position == list.len() && (self.is_waiting || !is_blocked) {
            list.push(self);
        }
        list.get_mut(position).into_iter().for_each(|own| own.is_waiting = is_blocked);
        is_blocked.then_some(obstacle)
    }
}

impl Belongings {
    /// There is nothing to await if all are kept.
    fn release_unless<F: Fn(&Lock, &Claims) -> bool>(&mut self, is_kept: F) -> Option<Release> {
        let released = self.grants.extract_if(.., |lock, _| !is_kept(lock, &self.told));
        let waits: Vec<_> = released.map(|(_, grant)| grant.release()).collect();
        let count = waits.len();
        let are_done = || join_all(waits).map(|each| !each.contains(&false)).boxed();
        (count > 0).then(are_done)
    }
}

impl AdvisoryLocks {
    pub fn is_empty(&self) -> bool {
        self.0.lock().grants.is_empty()
    }

    /// Makes the session have just what a run claims, whose answers are about to leave.
    pub fn settle(&self, claims: &Option<Claims>) -> Option<Release> {
        let own = &mut *self.0.lock();
        if own.grants.is_empty() {
            return None;
        }
        own.told = claims.as_ref().unwrap_or(&own.at_start).clone();
        let is_kept = |it: &Grant| it.engine.runtime().planted(Bug::LostRunsKeepTheirLocks);
        if own.grants.values().any(is_kept) {
            let lost = Vec::from_iter(own.grants.keys().filter(|it| !own.told.contains(it)));
            lost.into_iter().for_each(|lock| own.told.add(lock.clone(), false));
        }
        own.release_unless(|lock, told| told.contains(lock))
    }

    /// Leaves the session what its client knows that it has.
    pub fn end_transaction(&self) -> Option<Release> {
        let own = &mut *self.0.lock();
        if own.grants.is_empty() && own.at_start.of_session.is_empty() {
            return None;
        }
        own.told.roll_back_to(None);
        own.at_start = own.told.clone();
        own.release_unless(|lock, told| told.contains(lock))
    }

    /// For a session whose engine has been taken away. Returns whether it believes that it has a lock.
    pub fn forfeit(&self) -> bool {
        let mut own = std::mem::take(&mut *self.0.lock());
        let believes = own.grants.iter().any(|(lock, grant)| {
            own.told.of_session.contains_key(lock)
                && !grant.engine.runtime().planted(Bug::SessionsOutliveTheirLocks)
        });
        // The incarnation may only have been out of contact, and then no eviction voids them.
        drop(own.release_unless(|_, _| false));
        believes
    }
}

impl Drop for AdvisoryLocks {
    fn drop(&mut self) {
        drop(self.0.get_mut().release_unless(|_, _| false));
    }
}

impl Executor<'_> {
    fn claims(&mut self) -> Flow<&mut Claims> {
        let locks = &self.identity()?.locks;
        Ok(self.work.effects.locks.get_or_insert_with(|| locks.0.lock().at_start.clone()))
    }

    /// A replay may claim a lock that has been released since, but must have given it up by now.
    pub(crate) fn require_locks(&self) -> Flow<()> {
        let Some(origin) = &self.origin else { return Ok(()) };
        let own = origin.identity.locks.0.lock();
        let claims = self.work.effects.locks.as_ref().unwrap_or(&own.at_start);
        let mut claimed = claims.of_session.keys().chain(claims.of_transaction.iter());
        if claimed.all(|lock| own.grants.contains_key(lock)) { Ok(()) } else { Err(Stop::Diverged) }
    }

    /// Keeps nobody waiting for what only a lost run has taken. If this run itself `has_waited_long`, neither
    /// for what it has given up. Its answers leave for that, although a later run that differs then has to fail.
    pub(crate) async fn release_unclaimed_locks(&mut self, has_waited_long: bool) -> Flow<()> {
        let locks = &self.identity()?.locks;
        if locks.is_empty()
            || self.work.has_pending_setval()
            || self.work.tape.draws.owes_a_setting()
        {
            return Ok(());
        }
        let claims = self.claims()?.clone();
        let released = locks
            .0
            .lock()
            .release_unless(|lock, told| told.contains(lock) || claims.contains(lock));
        OptionFuture::from(released).await;
        let has_given_up = locks.0.lock().grants.keys().any(|lock| !claims.contains(lock));
        if has_given_up && has_waited_long && self.is_in_step && !self.work.answers.is_replaying() {
            Box::pin(self.pass_on()).await?;
        }
        Ok(())
    }

    pub async fn advisory_lock(
        &mut self,
        request: LockRequest,
        arguments: &[Value],
    ) -> Flow<Value> {
        let mut key = vec![KEY_PREFIX, arguments.len() as u8];
        arguments.iter().for_each(|part| conclave_value::key::encode(part, &mut key));
        let lock = (key, request.is_shared);
        let has_succeeded = match request.verb {
            Verb::Lock | Verb::Try => {
                let numbers = [0, 1].map(|at| arguments.get(at).and_then(Value::as_int));
                self.claim(request, lock, Source::Lock(request, numbers)).await?
            }
            Verb::Unlock => self.unlock(&lock).await?,
            Verb::UnlockAll => {
                self.claims()?.of_session = Default::default();
                true
            }
        };
        Ok(if request.result() == Type::Bool {
            Value::Bool(has_succeeded)
        } else {
            Value::text("")
        })
    }

    async fn claim(&mut self, request: LockRequest, lock: Lock, source: Source) -> Flow<bool> {
        let claims = self.claims()?;
        if claims.of_session.size() + claims.of_transaction.size() >= LOCKS_PER_SESSION_MAX {
            fail!(
                OUT_OF_MEMORY,
                "a session can have at most {LOCKS_PER_SESSION_MAX} advisory locks"
            );
        }
        let is_replaying = self.work.answers.is_replaying();
        let has_it = match is_replaying.then(|| self.work.tape.draws.repeat(source)).flatten() {
            Some(had_it) => had_it != 0,
            None => {
                let is_granted = self.identity()?.locks.0.lock().grants.contains_key(&lock);
                let has_it = is_granted || self.take_lock(request, &lock).await?;
                self.work.tape.record_anew(source, self.work.statement, has_it.into()) != 0
            }
        };
        if has_it {
            self.claims()?.add(lock, request.ends_with_transaction);
        }
        Ok(has_it)
    }

    async fn take_lock(&mut self, request: LockRequest, lock: &Lock) -> Flow<bool> {
        // In PostgreSQL it would have its rows by now. Waiting for them with the lock could be a deadlock.
        let is_shown = self.work.is_interactive || self.work.answers.given().is_some();
        if is_shown && request.verb == Verb::Lock {
            self.queue_for_changed_rows().await?;
        }
        // The key may rest on reads, and no page is kept from others meanwhile.
        self.work.transaction.confirm_midway().await?;
        let (engine, identity) = (self.engine, self.identity()?);
        let holder = Holder {
            member: engine.database().me(),
            pid: identity.pid(),
            token: engine.runtime().random(),
            is_shared: request.is_shared,
            is_waiting: request.verb == Verb::Lock,
        };
        let payment = engine.role().map(|_| Reservation::for_statement(LOCK_BYTES, engine));
        let _payment = payment.transpose()?.map(Arc::new);
        // If this fails or is dropped, the row may have been written all the same.
        let grant = Grant { engine: engine.clone(), key: lock.0.clone(), holder, _payment };
        let grant = scopeguard::guard(grant, |grant| drop(grant.release()));
        match change_holders(engine, &lock.0, |list| holder.enter(engine, list, false)).await? {
            Some(_) if request.verb == Verb::Try => {
                scopeguard::ScopeGuard::into_inner(grant);
                return Ok(false);
            }
            Some(obstacle) => self.await_turn(&grant, obstacle).await?,
            None => {}
        }
        let grant = scopeguard::ScopeGuard::into_inner(grant);
        identity.locks.0.lock().grants.insert(lock.clone(), grant);
        // What the lock's last holder has committed is not on a snapshot from before.
        self.leave_snapshot().map(|()| true)
    }

    async fn await_turn(&mut self, grant: &Grant, mut obstacle: Obstacle) -> Flow<()> {
        let (engine, identity) = (self.engine, self.identity()?);
        let _blocked = identity.deadline.behind_another();
        let _shown = identity.activity.wait(Blockage::Advisory { is_for_turn: false });
        let mut wait = self.begin_waiting(None);
        let mut moved_at = wait.started;
        loop {
            identity.activity.note_rivals(&obstacle.rivals, obstacle.is_for_turn);
            // All who are behind wait for the first to notice, so it looks most often.
            let least = Duration::from_millis(obstacle.position.max(1) as u64);
            let pause = ((engine.runtime().now() - moved_at) / 4).max(least).min(POLL_INTERVAL_MAX);
            self.go_on_waiting(&mut wait, pause).await?;
            let enter = |list: &mut _| grant.holder.enter(engine, list, wait.may_overtake);
            let Some(next) = change_holders(engine, &grant.key, enter).await? else {
                return Ok(());
            };
            if next.position != obstacle.position {
                moved_at = engine.runtime().now();
            }
            obstacle = next;
        }
    }

    async fn unlock(&mut self, lock: &Lock) -> Flow<bool> {
        let had_it = self.claims()?.remove(lock);
        if !had_it {
            self.notice(Severity::Warning, error!(WARNING, "you don't own that lock"))?;
        } else if !self.claims()?.contains(lock) && !self.work.has_pending_setval() {
            // If its client has never heard of it, a later run can simply take it again.
            let locks = &self.identity()?.locks;
            let released =
                locks.0.lock().release_unless(|it, told| it != lock || told.contains(it));
            if OptionFuture::from(released).await == Some(false) {
                return Err(Error::Unavailable.into());
            }
        }
        Ok(had_it)
    }
}
