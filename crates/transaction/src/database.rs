//! One incarnation's handle on the database, and what its transactions share.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_cluster::Membership;
use conclave_pages::Pages;
use conclave_runtime::{Instant, Runtime};
use conclave_tree::Forest;
use conclave_types::Member;
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::forward::Forwarder;
use crate::forward::replies::Replies;
use crate::fresh::FreshTrees;
use crate::last_writes::LastWrites;
use crate::memory::Budget;
use crate::placement::Placement;
use crate::profile::{Busiest, Profile, Profiler};
use crate::queue::Queues;
use crate::snapshot::Snapshots;
use crate::turns::Turns;
use crate::{
    BulkLoad, Error, Footprint, Forwarded, KeyBuffer, Result, Settings, Stopwatch, Ticket,
    Transaction,
};

/// A cheap handle.
#[derive(Clone)]
pub struct Database(pub(crate) Arc<Shared>);

#[repr(align(64))] // Keeps the busy reference count off the fields' cache lines.
pub(crate) struct Shared {
    pub runtime: Runtime,
    pub membership: Membership,
    pub pages: Pages,
    pub forest: Forest,
    pub settings: Settings,
    pub memory: Budget,
    pub turns: Turns,
    pub snapshots: Snapshots,
    pub queues: Arc<Queues>,
    pub last_writes: LastWrites,
    pub forwarder: Arc<Forwarder>,
    pub replies: Replies,
    pub placement: Arc<Placement>,
    pub fresh: FreshTrees,
    pub counters: Arc<Counters>,
    profiler: Arc<Profiler>,
    unique_keys: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Counters {
    pub commits: Counter,
    pub checks: Counter,
    pub conflicts: Counter,
    pub forwarded: Counter,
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

/// Counts since this incarnation began, and the present placement.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// Transactions that wrote here, for this instance's clients or for another's.
    pub commits: u64,
    /// Transactions that answered without, or before, a commit of writes.
    pub checks: u64,
    /// Runs that were thrown away.
    pub conflicts: u64,
    /// Transactions sent to the hub.
    pub forwarded: u64,
    pub hub: Option<Member>,
    /// The instance that is ready to take the hub's place at once.
    pub standby: Option<Member>,
    pub busy_ranges: usize,
    /// The part of the quiet transactions that goes to the hub too.
    pub gathered_share: f64,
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
        let profiler = Profiler::new(runtime);
        let forwarder =
            Forwarder::start(runtime, membership, pages, &profiler, settings.blocked_limit);
        let (counters, queues) = (Arc::default(), Queues::start(runtime, membership, &settings));
        let database = Self(Arc::new(Shared {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            forest: forest.clone(),
            memory: Budget::new(settings.transaction_memory_bytes),
            turns: Turns::new(runtime.clone(), settings.turn_limit),
            snapshots: Snapshots::start(runtime, membership, pages, &settings),
            last_writes: LastWrites::new(),
            placement: Placement::start(
                runtime, membership, forest, &counters, &forwarder, &queues, &settings,
            ),
            forwarder,
            queues,
            replies: Replies::default(),
            fresh: FreshTrees::default(),
            counters,
            profiler,
            unique_keys: AtomicU64::new(0),
            settings,
        }));
        runtime.spawn(database.clone().reclaim_trees());
        runtime.spawn(database.clone().spill_old_rows());
        runtime.spawn(database.clone().stop_keeping_last_writes());
        runtime.spawn(database.clone().reply_to_commits());
        runtime.spawn(database.clone().reply_to_reads());
        database
    }

    pub fn begin(&self) -> Transaction {
        Transaction::new(self.clone(), self.0.pages.age_now(), self.me().node)
    }

    pub fn bulk_load(&self) -> BulkLoad {
        BulkLoad::new(self.clone())
    }

    pub fn me(&self) -> Member {
        self.0.membership.me()
    }

    /// For a member that is named in committed data, false is final.
    pub async fn is_member(&self, member: Member) -> Result<bool> {
        Ok(!self.0.membership.view().has_evicted(member))
    }

    pub fn has_evicted(&self, member: Member) -> bool {
        self.0.membership.view().has_evicted(member)
    }

    /// Returns once this incarnation knows that it is no longer a member.
    pub async fn evicted(&self) {
        self.0.membership.evicted().await;
    }

    /// Whether a majority of the vote disks has been heard lately.
    pub fn is_in_contact(&self) -> bool {
        self.0.membership.in_contact()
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

    /// For an instance that is about to drain: waits until another is ready to be the hub.
    pub async fn await_standby(&self) {
        self.0.placement.await_standby().await;
    }

    /// Another instance that had better run a whole transaction with this footprint.
    pub fn route(&self, footprint: &Footprint) -> Option<Member> {
        self.0.placement.route(footprint)
    }

    /// The hub, if it is another instance.
    pub fn other_hub(&self) -> Option<Member> {
        self.0.placement.hub().filter(|&hub| hub != self.me())
    }

    /// Like [`Self::route`], for a transaction whose quiet leaves have been fetched here already.
    pub fn hub_of_busy_rows(&self, footprint: &Footprint) -> Option<Member> {
        self.0.placement.hub_of_busy_rows(footprint)
    }

    /// Sets what runs the requests of other instances. The handler uses [`Self::begin_forwarded`],
    /// commits at most once and by [`Transaction::commit_forwarded`], and does not route again.
    /// It returns the reply, unless that commit has taken charge of it.
    /// Until it is set, this instance gets no replies to its own requests either.
    pub fn serve_forwarded(
        &self,
        handler: impl Fn(Forwarded) -> BoxFuture<'static, Option<Vec<u8>>> + Send + Sync + 'static,
    ) {
        self.0.forwarder.serve(handler);
    }

    pub fn begin_forwarded(&self, ticket: Ticket) -> Transaction {
        Transaction::new(self.clone(), ticket.age, ticket.origin.node)
    }

    /// A stopwatch for a client's request, which runs only if the request is drawn to be timed.
    /// `lot` is any number at hand that differs from one request to the next.
    #[inline]
    pub fn time_request(&self, lot: u64) -> Stopwatch {
        self.0.profiler.time_request(lot)
    }

    /// Has ten times as many requests timed, for a while.
    pub fn watch_for(&self, span: Duration) {
        self.0.profiler.watch_for(span);
    }

    pub fn profile(&self) -> Profile {
        self.0.profiler.profile()
    }

    /// Of the transactions that committed here within `window`, or as much of it as is remembered.
    pub fn busiest(&self, window: Duration) -> Busiest {
        self.0.profiler.busiest(window)
    }

    pub fn statistics(&self) -> Statistics {
        let Counters { commits, checks, conflicts, forwarded } = &*self.0.counters;
        Statistics {
            commits: commits.get(),
            checks: checks.get(),
            conflicts: conflicts.get(),
            forwarded: forwarded.get(),
            gathered_share: self.0.placement.gathered_share(),
            hub: self.0.placement.hub(),
            standby: self.0.placement.standby(),
            busy_ranges: self.0.placement.busy_range_count(),
        }
    }

    /// Bounds a wait for the disks, which lasts for as long as too many of them are away.
    pub(crate) async fn unless_blocked<T, E: Into<Error>>(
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
