//! One incarnation's handle on the database, and what its transactions share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_pages::{Age, Pages};
use conclave_runs::Store;
use conclave_runtime::{Instant, Runtime};
use conclave_tree::Forest;
use conclave_types::Member;

use crate::clutter::ClutterMeter;
use crate::commit::{Committer, Committing};
use crate::fresh::FreshTrees;
use crate::growth::GrowthMeter;
use crate::ingested_run::Ingestion;
use crate::lookups::LookupMeter;
use crate::manifest::Manifests;
use crate::memory::{Budget, Share};
use crate::priorities::Priorities;
use crate::proxy::Proxies;
use crate::snapshot::Snapshots;
use crate::speculation::Speculations;
use crate::{Error, Hooks, KeyBuffer, LockCheck, Result, Settings, Transaction};

const CONGESTION_WAIT: Duration = Duration::from_secs(1);

/// A cheap handle.
#[derive(Clone)]
pub struct Database(pub(crate) Arc<Shared>);

#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub(crate) struct Shared {
    pub runtime: Runtime,
    pub membership: Membership,
    pub pages: Pages,
    pub forest: Forest,
    pub settings: Settings,
    pub memory: Budget,
    pub priorities: Priorities,
    pub speculations: Speculations,
    pub snapshots: Snapshots,
    pub lock_check: OnceLock<Box<dyn LockCheck>>,
    pub committing: Committing,
    pub hooks: OnceLock<Arc<dyn Hooks>>,
    pub replay_pause: OnceLock<crate::ReplayPause>,
    /// Each large commit shares it.
    pub large_commits: Arc<tokio::sync::RwLock<()>>,
    /// Counts the changes of the root tree that members have told of.
    pub root_changes: conclave_runtime::Watched<u64>,
    pub fresh: FreshTrees,
    pub manifests: Manifests,
    pub meters: Meters,
    pub ingestion: Ingestion,
    pub proxies: Proxies,
    pub counters: Counters,
    unique_keys: AtomicU64,
}

/// What this instance's transactions do to the trees, from which it is decided where rows should lie.
#[derive(Default)]
#[repr(align(128))] // Keeps their locks off the cache lines that every transaction reads.
pub struct Meters {
    pub growth: GrowthMeter,
    pub clutter: ClutterMeter,
    pub lookups: LookupMeter,
    pub dirt: crate::DirtMeter,
    pub footprints: crate::FootprintMeter,
    pub leaf_writes: crate::LeafWriteMeter,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub commits: Counter,
    pub client_commits: Counter,
    pub checks: Counter,
    pub conflicts: Counter,
}

#[derive(Default)]
#[repr(align(64))]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn increment(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Since this incarnation began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    /// Transactions that wrote here, for this instance's clients or for another's.
    pub commits: u64,
    /// Those less the system's own, such as a change of master.
    pub client_commits: u64,
    /// Transactions that answered without, or before, a commit of writes.
    pub checks: u64,
    /// Runs that were thrown away.
    pub conflicts: u64,
    /// As many could have been made while speculating attempts waited for each other.
    pub waited_runs: u64,
}

impl Database {
    /// Its tasks run in `runtime`'s scope, which should end with the incarnation.
    pub fn open(
        runtime: &Runtime,
        membership: &Membership,
        pages: &Pages,
        forest: &Forest,
        settings: Settings,
    ) -> Self {
        let runs = Store::open(runtime, pages.group(), membership, settings.runs.clone());
        let database = Self(Arc::new(Shared {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            forest: forest.clone(),
            memory: Budget::new(settings.transaction_memory_bytes),
            priorities: Priorities::new(runtime.clone()),
            snapshots: Snapshots::start(runtime, membership, pages, &settings),
            speculations: Speculations::default(),
            committing: Committing::default(),
            lock_check: OnceLock::new(),
            hooks: OnceLock::new(),
            large_commits: Arc::default(),
            root_changes: Default::default(),
            replay_pause: OnceLock::new(),
            fresh: FreshTrees::default(),
            manifests: Manifests::new(runs),
            meters: Meters::default(),
            ingestion: Ingestion::default(),
            proxies: Proxies::default(),
            counters: Counters::default(),
            unique_keys: AtomicU64::new(0),
            settings,
        }));
        database.serve_notices();
        database.serve_as_proxy();
        runtime.spawn(database.clone().reclaim_trees());
        runtime.spawn(database.clone().announce_drops());
        let (spiller, Self(shared)) = (database.clone(), database.clone());
        runtime.spawn(async move { spiller.0.snapshots.keep_spilling(&spiller).await });
        let replicator = database.clone();
        runtime.spawn(async move { replicator.0.snapshots.keep_replicating(&replicator).await });
        let merger = database.clone();
        runtime.spawn(async move { merger.0.snapshots.keep_merging(&merger).await });
        runtime.spawn(async move {
            shared.committing.last_writes.stop_whenever_unwanted(&shared.runtime).await;
        });
        database
    }

    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone(), self.0.pages.age_now())
    }

    /// For the system's own work, whose size the caller bounds. Clients cannot take its memory.
    pub fn begin_for_system(&self) -> Transaction {
        let mut transaction = self.begin();
        transaction.memory = Share::OF_SYSTEM;
        transaction
    }

    /// For a client of another instance. `age` is that of its request's arrival here.
    pub fn begin_aged(&self, age: Age) -> Transaction {
        Transaction::new(self.clone(), age)
    }

    /// Begins a transaction for a client of `origin`. It cannot commit once that has been evicted.
    pub fn begin_for(&self, origin: Member, age: Age) -> Transaction {
        let mut transaction = self.begin_aged(age);
        transaction.origin = Some(origin);
        transaction
    }

    pub fn committer(&self) -> Committer<'_> {
        Committer(self)
    }

    pub fn meters(&self) -> &Meters {
        &self.0.meters
    }

    pub fn runtime(&self) -> &Runtime {
        &self.0.runtime
    }

    pub fn clock(&self) -> &conclave_pages::Clock {
        self.0.pages.clock()
    }

    pub fn forest(&self) -> &Forest {
        &self.0.forest
    }

    pub fn settings(&self) -> &Settings {
        &self.0.settings
    }

    pub fn membership(&self) -> &Membership {
        &self.0.membership
    }

    pub fn me(&self) -> Member {
        self.0.membership.me()
    }

    /// The hub, or else the member that is about to be it. It is on duty.
    pub fn hub_to_be(&self) -> Member {
        // Without hooks, all members agree on the last that is on duty.
        let last = || self.0.membership.view().on_duty().next_back().expect("somebody is on duty");
        self.0.hooks.get().map_or_else(last, |hooks| hooks.hub_to_be())
    }

    /// The same for the home of a tree.
    pub fn home_to_be(&self, tree: crate::TreeId) -> Member {
        self.0.hooks.get().map_or_else(|| self.hub_to_be(), |hooks| hooks.home_to_be(tree))
    }

    /// For a member that is named in committed data, false is final.
    pub async fn is_member(&self, member: Member) -> Result<bool> {
        Ok(!self.0.membership.view().has_evicted(member))
    }

    pub fn has_evicted(&self, member: Member) -> bool {
        self.0.membership.look_at_view(|view| !view.contains(member) && view.has_evicted(member))
    }

    /// Returns once this incarnation knows that it is no longer a member.
    pub async fn evicted(&self) {
        self.0.membership.evicted().await;
    }

    /// Whether a majority of the vote disks has been heard lately.
    pub fn is_in_contact(&self) -> bool {
        self.0.membership.has_answers()
    }

    /// Holds a new request back, for at most a second, while a link to another instance is full.
    pub async fn yield_to_congestion(&self) {
        let mesh = self.0.membership.mesh();
        if mesh.is_congested() {
            let _ = Box::pin(self.runtime().timeout(CONGESTION_WAIT, mesh.uncongested())).await;
        }
    }

    /// A key for a row without one: never repeated in the cluster, and ascending on each instance.
    pub fn unique_key(&self) -> KeyBuffer {
        let Member { node, incarnation } = self.me();
        let count = self.0.unique_keys.fetch_add(1, Ordering::Relaxed);
        let mut key = KeyBuffer::new();
        for number in [u64::from(node.0), incarnation.0, count] {
            let zeros = number.leading_zeros() as usize / 8;
            key.push((8 - zeros) as u8);
            key.extend_from_slice(&number.to_be_bytes()[zeros..]);
        }
        key
    }

    /// May be called once. The database keeps `hooks`, which must not keep it in turn.
    pub fn set_hooks(&self, hooks: Arc<dyn Hooks>) {
        assert!(self.0.hooks.set(hooks).is_ok(), "a database has one set of hooks");
    }

    /// May be called once, before any transaction claims a lock. `check` must not keep the database.
    pub fn set_lock_check(&self, check: Box<dyn LockCheck>) {
        assert!(self.0.lock_check.set(check).is_ok(), "a database has one table of locks");
    }

    pub fn counts(&self) -> Counts {
        let Counters { commits, client_commits, checks, conflicts } = &self.0.counters;
        Counts {
            commits: commits.get(),
            client_commits: client_commits.get(),
            checks: checks.get(),
            conflicts: conflicts.get(),
            waited_runs: self.0.speculations.waited_runs(),
        }
    }

    /// Bounds a wait for the disks, which lasts for as long as too many of them are away.
    pub async fn unless_blocked<T, E: Into<Error>>(
        &self,
        wait: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let outcome = self.0.runtime.timeout(self.0.settings.blocked_limit, wait).await;
        outcome.map_err(|_| Error::Unavailable)?.map_err(Into::into)
    }

    pub(crate) fn patience(&self) -> Patience {
        Patience { limit: self.0.settings.blocked_limit, deadline: None }
    }
}

/// Bounds a loop that fetches leaves and may lose them again before it can use them.
pub(crate) struct Patience {
    limit: Duration,
    deadline: Option<Instant>,
}

impl Patience {
    pub fn check(&mut self, runtime: &Runtime) -> Result<()> {
        let now = runtime.now();
        let in_time = now <= *self.deadline.get_or_insert(now + self.limit);
        if in_time { Ok(()) } else { Err(Error::Unavailable) }
    }
}
