//! Advisory locks, which hold across the cluster.
//!
//! A lock is a row of the root tree that lists its holders, changed in a transaction of its own.
//! A holder whose instance has been evicted counts for nothing: its session is closed, and it can commit
//! nothing more, because a session that has a lock sends no work to the hub, which no fence would stop.
//! Waiters poll, so there is no queue, and deadlocks end only by a timeout.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_transaction::{Cursor, Direction, Error, Intent, TreeId};
use conclave_types::{Member, codec};
use conclave_value::{Type, Value};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Executor;
use super::tape::Source;
use crate::activity::{Blockage, Pid};
use crate::stop::{Flow, Stop, error, fail};
use crate::{Engine, Severity};

/// Beside the catalog's prefixes.
const KEY_PREFIX: u8 = 3;
const LOCKS_PER_SESSION_MAX: usize = 4096;
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(100);

/// What one of the functions `pg_advisory_…` and `pg_try_advisory_…` asks for.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct LockRequest {
    verb: Verb,
    is_shared: bool,
    ends_with_transaction: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Verb {
    Lock,
    Try,
    Unlock,
    UnlockAll,
}

impl LockRequest {
    pub const UNLOCK_ALL: Self =
        Self { verb: Verb::UnlockAll, is_shared: false, ends_with_transaction: false };

    pub const FOR_TRANSACTION: Self =
        Self { verb: Verb::Lock, is_shared: false, ends_with_transaction: true };

    pub fn named(function: &str) -> Option<Self> {
        let name = function.strip_suffix("_shared").unwrap_or(function);
        let verb = match name {
            "pg_advisory_lock" | "pg_advisory_xact_lock" => Verb::Lock,
            "pg_try_advisory_lock" | "pg_try_advisory_xact_lock" => Verb::Try,
            "pg_advisory_unlock" => Verb::Unlock,
            "pg_advisory_unlock_all" if name == function => Verb::UnlockAll,
            _ => return None,
        };
        Some(Self {
            verb,
            is_shared: name != function,
            ends_with_transaction: name.contains("xact"),
        })
    }

    pub fn takes_key(self) -> bool {
        self.verb != Verb::UnlockAll
    }

    pub fn result(self) -> Type {
        if matches!(self.verb, Verb::Try | Verb::Unlock) { Type::Bool } else { Type::Void }
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Holder {
    member: Member,
    pid: Pid,
    /// Tells the times apart that one session has taken the lock.
    token: u64,
    is_shared: bool,
}

#[derive(Clone)]
struct Grant {
    engine: Engine,
    key: Vec<u8>,
    holder: Holder,
    ends_with_transaction: bool,
}

/// Those that one session has, or may have. Dropping this releases them.
#[derive(Default)]
pub(crate) struct AdvisoryLocks(Mutex<Vec<Grant>>);

/// Commits what `change` makes of a lock's holders, and returns its result.
async fn change_holders<T>(
    engine: &Engine,
    key: &[u8],
    change: impl Fn(&mut Vec<Holder>) -> T,
) -> Flow<T> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let stored = transaction.get(TreeId::ROOT, key, Intent::Write).await?;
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
pub(crate) struct HeldLock {
    /// One number, or two.
    pub key: Vec<i64>,
    pub pid: Pid,
    pub is_shared: bool,
}

/// Those of the whole cluster, at one instant.
pub(crate) async fn advisory_locks(engine: &Engine) -> Flow<BTreeSet<HeldLock>> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let mut cursor =
                Cursor::prefix(TreeId::ROOT, &[KEY_PREFIX], Direction::Forward, Intent::Read);
            let mut locks = BTreeSet::new();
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
                        holders.filter(|it| !engine.database().has_evicted(it.member)).map(held),
                    );
                }
            }
            transaction.confirm().await.map(|()| locks)
        };
        match attempt.await {
            Err(Error::Conflict) => transaction.restart().await?,
            outcome => return Ok(outcome?),
        }
    }
}

impl Grant {
    /// In a task of its own, which goes on trying whatever becomes of the session.
    fn release(self) -> impl Future<Output = ()> {
        let (done, is_done) = tokio::sync::oneshot::channel::<()>();
        let (runtime, limit) =
            (self.engine.runtime().clone(), self.engine.settings().request_limit);
        runtime.spawn(async move {
            let (Self { engine, key, holder, .. }, _done) = (self, done);
            while change_holders(&engine, &key, |holders| holders.retain(|it| *it != holder))
                .await
                .is_err()
                && !engine.database().has_evicted(holder.member)
            {
                engine.runtime().sleep(POLL_INTERVAL_MAX).await;
            }
        });
        async move { drop(runtime.timeout(limit, is_done).await) }
    }
}

impl AdvisoryLocks {
    pub fn is_empty(&self) -> bool {
        self.0.lock().is_empty()
    }

    /// Gives up the transaction's locks, or the session's. There is nothing to await if it has none.
    pub fn release(&self, of_transaction: bool) -> Option<impl Future<Output = Vec<()>> + use<>> {
        let mut grants = self.0.lock();
        let released = grants.extract_if(.., |grant| grant.ends_with_transaction == of_transaction);
        let waits: Vec<_> = released.map(Grant::release).collect();
        (!waits.is_empty()).then(|| futures::future::join_all(waits))
    }

    /// For a session whose incarnation has ended. Returns whether it believes that it has a lock.
    pub fn forfeit(&self) -> bool {
        std::mem::take(&mut *self.0.lock()).iter().any(|grant| {
            !grant.ends_with_transaction
                && !grant.engine.runtime().planted(Bug::SessionsOutliveTheirLocks)
        })
    }
}

impl Drop for AdvisoryLocks {
    fn drop(&mut self) {
        self.0.get_mut().drain(..).for_each(|grant| drop(grant.release()));
    }
}

impl Executor<'_> {
    /// No rollback undoes it, so a second run of the transaction does not repeat it.
    pub(crate) async fn advisory_lock(
        &mut self,
        request: LockRequest,
        arguments: &[Value],
    ) -> Flow<Value> {
        let (locks, mut key) = (&self.identity()?.locks, vec![KEY_PREFIX, arguments.len() as u8]);
        arguments.iter().for_each(|part| conclave_value::key::encode(part, &mut key));
        let numbers = [0, 1].map(|at| arguments.get(at).and_then(Value::as_int));
        let source = Source::Lock(request, numbers);
        let has_succeeded = match self.work.tape.draws.repeat(source) {
            Some(has_succeeded) => has_succeeded != 0,
            None => {
                // The key may rest on reads, and no page is kept from others meanwhile.
                self.work.transaction.confirm().await?;
                let has_succeeded = match request.verb {
                    Verb::Lock | Verb::Try => self.take_lock(request, key).await?,
                    Verb::Unlock => self.unlock(request, &key).await?,
                    Verb::UnlockAll => {
                        futures::future::OptionFuture::from(locks.release(false)).await.is_some()
                    }
                };
                self.work.tape.draws.record(source, has_succeeded.into()) != 0
            }
        };
        Ok(if request.result() == Type::Bool {
            Value::Bool(has_succeeded)
        } else {
            Value::text("")
        })
    }

    async fn take_lock(&mut self, request: LockRequest, key: Vec<u8>) -> Flow<bool> {
        let (engine, identity) = (self.engine, self.identity()?);
        if identity.locks.0.lock().len() >= LOCKS_PER_SESSION_MAX {
            fail!(
                OUT_OF_MEMORY,
                "a session can have at most {LOCKS_PER_SESSION_MAX} advisory locks"
            );
        }
        let LockRequest { is_shared, ends_with_transaction, .. } = request;
        let (member, pid, token) =
            (engine.database().me(), identity.pid(), engine.runtime().random());
        let holder = Holder { member, pid, token, is_shared };
        let take = |holders: &mut Vec<Holder>| {
            let excludes =
                |it: &&Holder| (it.member, it.pid) != (member, pid) && !(it.is_shared && is_shared);
            let is_seen = |it: &&Holder| {
                it.member == member || !engine.runtime().planted(Bug::AdvisoryLocksAreLocal)
            };
            let rival = holders.iter().filter(is_seen).find(excludes).map(|it| it.pid);
            holders.extend(rival.is_none().then_some(holder));
            rival
        };
        // If this fails or is dropped, the row may have been written all the same.
        let grant =
            Grant { engine: engine.clone(), key: key.clone(), holder, ends_with_transaction };
        let grant = scopeguard::guard(grant, |grant| drop(grant.release()));
        let (started, deadline) = (engine.runtime().now(), self.lock_deadline());
        while let Some(rival) = change_holders(engine, &key, take).await? {
            let (now, _shown) =
                (engine.runtime().now(), identity.activity.wait(Blockage::Advisory(rival)));
            if request.verb == Verb::Try {
                scopeguard::ScopeGuard::into_inner(grant);
                return Ok(false);
            } else if deadline.is_some_and(|at| now >= at) {
                return Err(self.lock_timeout());
            } else if now - started > engine.settings().hold_wait_limit {
                return Err(Stop::Lost(error!(
                    DEADLOCK_DETECTED,
                    "an advisory lock was not released in time"
                )));
            }
            self.sleep(((now - started) / 4).clamp(Duration::from_millis(1), POLL_INTERVAL_MAX))
                .await?;
        }
        identity.locks.0.lock().push(scopeguard::ScopeGuard::into_inner(grant));
        Ok(true)
    }

    async fn unlock(&mut self, request: LockRequest, key: &[u8]) -> Flow<bool> {
        let is_meant = |it: &mut Grant| {
            it.key == key && it.holder.is_shared == request.is_shared && !it.ends_with_transaction
        };
        let found = self.identity()?.locks.0.lock().extract_if(.., is_meant).next();
        let Some(grant) = found else {
            return self
                .notice(Severity::Warning, error!(WARNING, "you don't own that lock"))
                .map(|()| false);
        };
        grant.release().await;
        Ok(true)
    }
}
