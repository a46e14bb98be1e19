//! A service's handle on this layer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_runtime::{Runtime, Watched};
use conclave_transaction::{Database, Error, Result, Transaction};
use conclave_types::{Member, codec};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::clerk::{Clerk, Errand};
use crate::roll::{Envelope, Roll};
use crate::{Mastership, Service, Term, store};

/// A cheap handle, which keeps neither the service nor the database. Its methods that do not wait may be
/// called under any lock.
pub struct Masters<S: Service>(pub(crate) Arc<Shared<S>>);

pub(crate) struct Shared<S: Service> {
    pub runtime: Runtime,
    pub membership: Membership,
    blocked_limit: Duration,
    /// What the service has adopted. Only the roll changes it.
    pub adopted: RwLock<BTreeMap<S::Domain, Mastership>>,
    pub is_loaded: AtomicBool,
    /// Its waiters are also woken by each adoption, and by the load.
    pub failures: Watched<Failures>,
    pub errands: Mutex<BTreeMap<S::Domain, Errand>>,
    pub wake_clerk: Notify,
}

/// How often the clerk has failed in a way that waiting does not repair, and the last cause.
#[derive(Default)]
pub(crate) struct Failures {
    pub count: u64,
    pub last: Option<Error>,
}

impl<S: Service> Clone for Masters<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: Service> Masters<S> {
    /// Starts the service that `make` returns. Every member must, once. The tasks run in the database's scope.
    pub fn start(database: &Database, make: impl FnOnce(Self) -> S) -> Arc<S> {
        let masters = Self(Arc::new(Shared {
            runtime: database.runtime().clone(),
            membership: database.membership().clone(),
            blocked_limit: database.settings().blocked_limit,
            adopted: RwLock::default(),
            is_loaded: AtomicBool::new(false),
            failures: Watched::default(),
            errands: Mutex::default(),
            wake_clerk: Notify::new(),
        }));
        let service = Arc::new(make(masters.clone()));
        let roll = Roll::start(masters, service.clone());
        database.runtime().spawn(Clerk::new(database.clone(), roll).run());
        service
    }

    /// Whether the stored masterships have been adopted. Until then no domain may be taken for vacant.
    pub fn is_loaded(&self) -> bool {
        self.0.is_loaded.load(Ordering::Acquire)
    }

    /// Waits for [`Self::is_loaded`].
    pub async fn loaded(&self) -> Result<()> {
        self.wait_for(|| self.is_loaded().then_some(())).await
    }

    /// What this member has adopted. The master may have died.
    pub fn of(&self, domain: S::Domain) -> Mastership {
        self.0.adopted.read().get(&domain).copied().unwrap_or_default()
    }

    fn live_master(&self, domain: S::Domain) -> Option<(Member, Term)> {
        let Mastership { term, master } = self.of(domain);
        master.filter(|&it| !self.0.membership.view().has_evicted(it)).map(|it| (it, term))
    }

    /// The domain's master, and the term, which has been adopted here. If it has none, `wish` is made it.
    pub async fn find(&self, domain: S::Domain, wish: Member) -> Result<(Member, Term)> {
        self.wait_for(|| {
            let found = self.live_master(domain);
            if found.is_none() {
                self.order(domain, Errand::Fill(wish));
            }
            found.filter(|_| self.is_loaded())
        })
        .await
    }

    /// Makes `wish` the master, unless the domain has one. [`Service::adopt`] tells who it is.
    /// It costs a read of the stored row, so it is for those who know of no live master.
    pub fn seek(&self, domain: S::Domain, wish: Member) {
        self.order(domain, Errand::Fill(wish));
    }

    async fn wait_for<T>(&self, mut look: impl FnMut() -> Option<T>) -> Result<T> {
        let Shared { runtime, membership, failures, blocked_limit, .. } = &*self.0;
        if let Some(found) = look() {
            return Ok(found);
        }
        let before = failures.read(|it| it.count);
        let waiting = failures.wait_for(|failures| {
            look().map(Ok).or(failures.last.clone().filter(|_| failures.count > before).map(Err))
        });
        tokio::select! {
            biased;
            found = waiting => found,
            () = membership.evicted() => Err(Error::Unavailable),
            () = runtime.sleep(*blocked_limit) => Err(Error::Unavailable),
        }
    }

    /// Sends a message, which is dropped if `to` has adopted a later term.
    pub fn send(&self, to: Member, domain: S::Domain, term: Term, message: S::Message) {
        self.post(to, &Envelope::Message(domain, term, message));
    }

    pub(crate) fn post(&self, to: Member, envelope: &Envelope<S::Domain, S::Report, S::Message>) {
        let fill = |buffer: &mut Vec<u8>| codec::encode_into(envelope, buffer);
        self.0.membership.mesh().send(to, S::KIND.channel(), fill);
    }

    /// For the master of `term`: has the domain go to `heir`. It declines while a member is silent, since
    /// the roll call would wait for that one's eviction.
    pub fn hand_over(&self, domain: S::Domain, term: Term, heir: Member) -> bool {
        let is_calm = !self.0.membership.misses_a_peer_or_a_disk();
        if is_calm {
            self.order(domain, Errand::Give { term, heir: Some(heir) });
        }
        is_calm
    }

    /// For the master of `term`, which serves, knows of no holder, and grants nothing from now on.
    pub fn vacate(&self, domain: S::Domain, term: Term) {
        self.order(domain, Errand::Give { term, heir: None });
    }

    /// Whether `term` is the stored one. If so, the transaction commits only while that lasts.
    pub async fn is_current(
        &self,
        transaction: &mut Transaction,
        domain: S::Domain,
        term: Term,
    ) -> Result<bool> {
        let founding_id = self.0.membership.view().founding_id;
        let Some(store) = store::Store::<S>::open(transaction, founding_id).await? else {
            return Ok(false);
        };
        Ok(store.read(transaction, domain).await?.is_some_and(|it| it.term == term))
    }

    pub(crate) fn order(&self, domain: S::Domain, errand: Errand) {
        let mut errands = self.0.errands.lock();
        errands.entry(domain).and_modify(|it| *it = errand.max(*it)).or_insert(errand);
        self.0.wake_clerk.notify_one();
    }

    pub(crate) fn wake_waiters(&self) {
        self.0.failures.update(|_| {});
    }
}
