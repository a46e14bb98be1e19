//! One incarnation's handle on this layer.

use std::sync::Arc;

use bytes::Bytes;
use conclave_profile::{Profiler, Stopwatch, Wait};
use conclave_transaction::{
    AccessSet, Counts, Database, Error, Intent, Result, Transaction, TreeId,
};
use conclave_tree::Side;
use conclave_types::{Direction, KeyRange, Member};
use serde::{Deserialize, Serialize};

use crate::forward::replies::Replies;
use crate::forward::{Forwarder, Kind};
use crate::placement::Placement;
use crate::proposal::ProposalQueue;
use crate::{Chain, Forwarded, Outcome, Pressure, Refusal, RequestId, Settings, Terms};

/// A cheap handle.
#[derive(Clone)]
pub struct Router {
    pub(crate) database: Database,
    profiler: Arc<Profiler>,
    placement: Arc<Placement>,
    pub(crate) forwarder: Arc<Forwarder>,
    pub(crate) replies: Arc<Replies>,
    pub(crate) proposals: Arc<ProposalQueue>,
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
    /// Statements sent to another instance.
    pub forwarded: u64,
    pub hub: Option<Member>,
    /// The instance that is ready to take the hub's place at once.
    pub standby: Option<Member>,
    pub hot_trees: usize,
    /// The hub comes first.
    #[serde(default)]
    pub homes: Vec<Home>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    pub member: Member,
    /// The instance that is ready to take its place at once.
    pub standby: Option<Member>,
}

impl Router {
    /// Once for each database. Its tasks run in the database's scope.
    pub fn start(database: &Database, profiler: &Arc<Profiler>, settings: Settings) -> Self {
        let forwarder = Forwarder::start(
            database.forest().pages(),
            profiler,
            database.settings().blocked_limit,
        );
        Self {
            database: database.clone(),
            profiler: profiler.clone(),
            proposals: ProposalQueue::new(database.runtime(), settings.queued_report_interval)
                .into(),
            placement: Placement::start(database, &forwarder, settings),
            replies: Replies::start(database, &forwarder),
            forwarder,
        }
    }

    pub fn database(&self) -> &Database {
        &self.database
    }

    pub fn profiler(&self) -> &Arc<Profiler> {
        &self.profiler
    }

    /// The hub, if it is another instance and had better run work with this access set. The work
    /// is counted, and the counts decide what is hot: so ask for all that a client sends.
    pub fn route(&self, access_set: &AccessSet) -> Option<Member> {
        self.placement.route(access_set)
    }

    /// Whether [`Self::route`] would name another instance by now. It counts nothing.
    pub fn belongs_elsewhere(&self, access_set: &AccessSet) -> bool {
        self.destination(access_set).is_some()
    }

    /// The one that it would name.
    pub fn destination(&self, access_set: &AccessSet) -> Option<Member> {
        self.placement.present_destination(access_set)
    }

    /// Whether nothing that is known of the work ties it to a home, be that this instance or another.
    #[inline]
    pub fn is_cold(&self, access_set: &AccessSet) -> bool {
        self.placement.is_cold(access_set)
    }

    /// Counts a client's transaction that has had to fetch leaves of a tree in which no key of it was predicted.
    pub fn count_unpredicted(&self, tree: TreeId, intent: Intent) {
        self.placement.count_unpredicted(tree, intent);
    }

    /// Whether work on the tree is being sent to the hub.
    pub fn is_hot(&self, tree: TreeId) -> bool {
        self.placement.is_hot(tree)
    }

    /// Whether that home reads the runs ahead for its chains, so that their origins need not.
    #[inline]
    pub fn looks_ahead_itself(&self, home: Member) -> bool {
        self.placement.looks_ahead_itself(home)
    }

    /// Whether small transactions are likely to be using the tree all the time.
    pub fn is_busy(&self, tree: TreeId) -> bool {
        self.placement.is_hot(tree) || self.database.committer().is_busy()
    }

    /// The member that had better do the work on this row. There is none just after a start, or without
    /// forwarding.
    pub fn owner(&self, tree: TreeId, key: &[u8]) -> Option<Member> {
        self.placement.home_of(tree, key, Side::At)
    }

    /// The row's owner, if that is another instance.
    pub fn other_owner(&self, tree: TreeId, key: &[u8]) -> Option<Member> {
        self.owner(tree, key).filter(|&owner| owner != self.database.me())
    }

    /// The same for the first row of a scan from the edge `start`.
    pub fn other_owner_of_scan(
        &self,
        tree: TreeId,
        start: &[u8],
        direction: Direction,
    ) -> Option<Member> {
        let side = if direction == Direction::Forward { Side::At } else { Side::Below };
        self.placement.home_of(tree, start, side).filter(|&owner| owner != self.database.me())
    }

    /// The keys of the tree that no other instance owns, in order.
    pub fn own_ranges(&self, tree: TreeId) -> Vec<KeyRange> {
        self.placement.own_ranges(tree)
    }

    /// The members that own any rows. The hub comes first.
    pub fn owners(&self) -> Vec<Member> {
        self.placement.homes()
    }

    /// The other instance that had better do this work. If nothing is known of it yet, any other owner.
    pub fn other_owner_of(&self, access_set: &AccessSet) -> Option<Member> {
        self.placement.other_home_of(access_set)
    }

    /// Counts calls that wait behind each other in a long pipeline. Their rows had better have one home.
    pub fn count_pipelined(&self, connection: u32, calls: &[AccessSet]) {
        self.placement.count_pipelined(connection, calls);
    }

    /// The busy groups of trees, from the busiest on. Only the hub knows them.
    pub fn groups(&self) -> Vec<crate::PlacedGroup> {
        self.placement.groups()
    }

    /// The other instance that has taken over the rows of `member`.
    pub fn heir_of(&self, member: Member) -> Option<Member> {
        self.placement.heir_of(member).filter(|&heir| heir != member && heir != self.database.me())
    }

    /// Whether this instance's clients had better use others. See [`Settings::shed_rate`].
    pub fn sheds_clients(&self) -> bool {
        self.placement.sheds_clients()
    }

    /// Whether `member` is about to leave, so that work which it began had better go on elsewhere.
    pub fn is_draining(&self, member: Member) -> bool {
        let view = self.database.forest().pages().membership().view();
        view.draining.contains(&member) && !view.is_closing()
    }

    /// Prefetches for a whole transaction, unless it turns out meanwhile that another instance had better run it.
    pub async fn prefetch_or_route(
        &self,
        transaction: &mut Transaction,
        access_set: &AccessSet,
    ) -> Result<Option<Member>> {
        let hub = tokio::select! {
            biased;
            fetched = transaction.prefetch(access_set) => return fetched.map(|()| None),
            hub = self.placement.route_while_waiting(access_set) => hub,
        };
        transaction.abandon_prefetch();
        Ok(Some(hub))
    }

    /// Whether so much forwarded work waits here that local work must [`Self::give_way`].
    pub fn is_behind(&self) -> bool {
        self.forwarder.inbox.is_long()
    }

    /// Begins no more than so many calls a second here. The others wait in the queue, or are refused by it.
    pub fn admit_at_most(&self, calls_per_second: Option<f64>) {
        self.forwarder.inbox.limit(calls_per_second);
    }

    /// How many such calls have passed the queue so far. Those of transactions that have begun do not count.
    pub fn admitted_calls(&self) -> u64 {
        self.forwarder.inbox.admitted_calls()
    }

    /// Whether a request of another role is waiting for a worker.
    pub fn has_rival_of(&self, request: &Forwarded) -> bool {
        self.forwarder.inbox.has_other_role_than(request.terms.role)
    }

    /// Waits in line with forwarded work. A transaction that others are waiting for does not.
    pub async fn give_way(
        &self,
        transaction: &mut Transaction,
        terms: Terms,
    ) -> Result<(), Refusal> {
        if transaction.is_awaited() {
            return Ok(());
        }
        let _waiting = transaction.stopwatch().wait(Wait::HubQueue);
        self.forwarder.inbox.give_way(terms).await
    }

    /// Whether forwarded transactions have lately been kept waiting, this instance's or here.
    pub fn pressure(&self) -> Option<Pressure> {
        self.forwarder.pressure.read(self.database.runtime().now())
    }

    /// Has `hub` run `request` in the transaction's place, and returns its handler's reply.
    /// `Conflict` means that the hub died and the request surely had no effect: route it again.
    /// `Fatal` means the same, but that it died of this request.
    pub fn forward(
        &self,
        transaction: &mut Transaction,
        hub: Member,
        request: &[u8],
        terms: Terms,
    ) -> impl Future<Output = Result<Bytes>> {
        self.send(transaction, hub, (Kind::Work, terms), request)
    }

    pub(crate) async fn send(
        &self,
        transaction: &mut Transaction,
        hub: Member,
        kind: (Kind, Terms),
        request: &[u8],
    ) -> Result<Bytes> {
        transaction.abandon_prefetch();
        let outcome = self.send_timed(hub, kind, request, (transaction.stopwatch(), true)).await;
        match (outcome.answers().next(), &outcome.failure) {
            (Some(reply), _) => Ok(Bytes::copy_from_slice(reply)),
            (None, Some(Error::Conflict)) if outcome.fatal_call.is_some() => Err(Error::Fatal),
            (None, failure) => Err(failure.clone().unwrap_or(Error::Unknown)),
        }
    }

    /// Has `hub`, which may be this instance, run a chain of calls. It is sent before this returns.
    pub fn forward_chain<'a>(
        &'a self,
        hub: Member,
        request: &[u8],
        terms: Terms,
        stopwatch: &'a Stopwatch,
    ) -> impl Future<Output = Outcome> + use<'a> {
        self.send_timed(hub, (Kind::Work, terms), request, (stopwatch, false))
    }

    /// The stopwatch may be watching the caller's polls already.
    fn send_timed<'a>(
        &'a self,
        hub: Member,
        kind: (Kind, Terms),
        request: &[u8],
        (stopwatch, is_watching): (&'a Stopwatch, bool),
    ) -> impl Future<Output = Outcome> + use<'a> {
        // This instance's workers go on with the same stopwatch.
        let waiting = (hub != self.database.me()).then(|| stopwatch.wait(Wait::Forwarding));
        let watch =
            if waiting.is_some() && !is_watching { stopwatch } else { &Stopwatch::default() };
        let outcome = watch.time(self.forwarder.send(hub, kind, request, stopwatch));
        async move {
            let outcome = outcome.await.unwrap_or_else(|_| Outcome::failed(Error::Unknown));
            if let Some(waiting) =
                waiting.filter(|_| stopwatch.weight() > 0 && self.database.has_evicted(hub))
            {
                waiting.blame(Wait::Recovery);
            }
            outcome
        }
    }

    pub fn begin_forwarded(&self, id: RequestId) -> Transaction {
        self.database.begin_for(id.origin, self.database.forest().pages().age_now())
    }

    /// The same for one that ends with its request, in the memory of one that has ended.
    pub fn renew_forwarded(&self, transaction: &mut Transaction, request: &Forwarded) {
        transaction.renew(Some(request.origin), request.age.expect("a worker has taken it"));
    }

    /// Commits forwarded work, and sends `reply` to its origin once that is durable. It returns
    /// before then, so the caller must tell nobody. `reply` also goes into the redo record, so that
    /// the origin gets it even if this instance dies. Keep it short.
    pub async fn commit_forwarded(
        &self,
        transaction: &mut Transaction,
        id: RequestId,
        reply: &[u8],
    ) -> Result<()> {
        let mut chain = self.begin_chain(id, transaction.stopwatch().clone());
        chain.commit(transaction, reply).await.map(|()| self.end_chain(chain))
    }

    /// For a handler that runs several calls, each by [`Self::begin_forwarded`].
    pub fn begin_chain(&self, id: RequestId, stopwatch: Stopwatch) -> Chain {
        Chain::new(id, id.origin == self.database.me(), stopwatch)
    }

    /// Sends the chain's answers to its origin, once they may leave.
    pub fn end_chain(&self, chain: Chain) {
        self.replies.owe(chain);
    }

    /// For an instance that is about to drain: waits until another is ready to be the hub.
    pub async fn await_warm_spare(&self) {
        self.placement.await_warm_spare().await;
    }

    /// For one that does not drain after all.
    pub fn stay(&self) {
        self.placement.stay();
    }

    pub fn statistics(&self) -> Statistics {
        let Counts { commits, checks, conflicts, .. } = self.database.counts();
        let home = |member| Home { member, standby: self.placement.warm_spare_of(member) };
        let homes = Vec::from_iter(self.placement.homes().into_iter().map(home));
        Statistics {
            commits,
            checks,
            conflicts,
            forwarded: self.forwarder.sent(),
            hub: homes.first().map(|hub| hub.member),
            standby: homes.first().and_then(|hub| hub.standby),
            homes,
            hot_trees: self.placement.hot_tree_count(),
        }
    }
}
