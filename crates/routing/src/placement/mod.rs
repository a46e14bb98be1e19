//! Finding the hot rows, and the hub on which they are kept.
//!
//! Moving a leaf between instances costs a log flush and a hop, so a leaf that all instances write
//! can serve only a few hundred transactions a second. Transactions that touch one are sent to a
//! single instance instead, the hub, and the leaf stays there because nobody else asks for it.
//!
//! Every instance samples the leaves of the transactions that it runs, and reports them to the hub.
//! The hub announces the key ranges of those that are hot. Ranges outlive splits; and each is
//! judged afresh by its present leaf, so one that has grown large and cold is let go.
//!
//! Two more reasons send a transaction to the hub: a crowd that is already waiting for one of its
//! leaves (`crowds`), and the hub having room for everything (`gathering`).
//!
//! The hub keeps its role until it dies or drains, or hands it on while all is idle. Instances that
//! disagree for a moment about it, or about the ranges, only move some pages.

mod crowds;
mod gathering;
mod hot;
mod succession;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use conclave_cluster::{Membership, View};
use conclave_mesh::Channel;
use conclave_pages::{Lsn, Mode, PageId};
use conclave_runtime::Runtime;
use conclave_transaction::{AccessSet, Counts, Database, Hooks};
use conclave_tree::{Forest, Latched, TreeId, Want};
use conclave_types::{Epoch, Member, NodeId, codec};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use self::crowds::Crowds;
use self::gathering::{Gathered, Gathering, Load, better_hub};
use self::hot::{HeatMap, HotRanges};
use self::succession::{Standby, Succession, successor};
use self::traffic::{LeafTraffic, Sampler, Writers};
use crate::Settings;
use crate::forward::Forwarder;

/// A new member listens for this many intervals before it supposes that there is no hub.
const INTERVALS_OF_LISTENING: u64 = 3;

/// How long a transaction waits for its leaves before it asks again where it should run.
const FIRST_SECOND_THOUGHT: Duration = Duration::from_millis(10);

#[derive(Serialize, Deserialize)]
enum Message {
    Report(Report),
    Announcement { durable: Lsn, routes: Routes },
}

/// What one instance saw in one interval.
#[derive(Serialize, Deserialize)]
struct Report {
    load: Load,
    leaves: Vec<LeafTraffic>,
    writers: Writers,
    is_ready_to_stand_in: bool,
}

/// Of two live members that both think they are the hub, the smaller of these is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Hub {
    since: Epoch,
    /// Falls with each hand-over, so that an heir prevails over whoever named it.
    precedence: i64,
    member: Member,
}

#[derive(Default, Serialize, Deserialize)]
struct Routes {
    hub: Option<Hub>,
    ranges: HotRanges,
    gathered: Gathered,
    standby: Option<Standby>,
}

/// What only the hub knows.
#[derive(Default)]
struct Judge {
    heat_map: HeatMap,
    loads: BTreeMap<Member, Load>,
    gathering: Gathering,
    succession: Succession,
}

impl Judge {
    fn hear(&mut self, from: Member, report: Report) {
        self.heat_map.count(report.leaves);
        self.loads.insert(from, report.load);
        self.succession.hear(from, report.is_ready_to_stand_in);
        self.gathering.note_writers(report.writers);
    }
}

/// The database keeps this as its hooks, so only tasks may keep the database.
pub(crate) struct Placement {
    runtime: Runtime,
    membership: Membership,
    forest: Forest,
    forwarder: Arc<Forwarder>,
    settings: Settings,
    sampler: Sampler,
    routes: RwLock<Routes>,
    crowds: Crowds,
    judge: Mutex<Judge>,
    is_leaving: AtomicBool,
}

impl Placement {
    pub fn start(database: &Database, forwarder: &Arc<Forwarder>, settings: Settings) -> Arc<Self> {
        let (runtime, forest) = (database.runtime(), database.forest());
        let membership = forest.pages().membership();
        let placement = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            forest: forest.clone(),
            forwarder: forwarder.clone(),
            settings,
            sampler: Sampler::default(),
            routes: RwLock::default(),
            crowds: Crowds::new(),
            judge: Mutex::default(),
            is_leaving: AtomicBool::new(false),
        });
        let weak = Arc::downgrade(&placement);
        membership.mesh().serve(Channel::Placement, move |from, message| {
            if let Some(placement) = weak.upgrade() {
                placement.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        database.set_hooks(placement.clone());
        if placement.settings.forwarding {
            runtime.spawn(placement.clone().exchange(database.clone()));
            runtime.spawn(placement.clone().follow_membership());
        }
        placement
    }

    pub fn hub(&self) -> Option<Member> {
        self.routes.read().hub.map(|hub| hub.member)
    }

    pub fn gathered_share(&self) -> f64 {
        self.routes.read().gathered.share
    }

    pub fn hot_range_count(&self) -> usize {
        self.routes.read().ranges.len()
    }

    /// The hub, if it is another instance and the access set has a row that is known to be hot.
    pub fn hub_of_hot_rows(&self, access_set: &AccessSet) -> Option<Member> {
        let routes = self.routes.read();
        let is_hot = || access_set.wants().any(|want| routes.ranges.contain(&want));
        self.other_hub(&routes).filter(|_| is_hot())
    }

    /// The hub, if it is another instance and had better run a whole transaction.
    pub fn route(&self, access_set: &AccessSet) -> Option<Member> {
        let (hub, share) = {
            let routes = self.routes.read();
            let Gathered { share, trees } = &routes.gathered;
            let is_shared = access_set.wants().any(|want| trees.contains(&want.tree));
            let hub =
                if routes.hub.is_some() { self.other_hub(&routes) } else { self.likely_hub() };
            (hub?, if is_shared { *share } else { 0.0 })
        };
        let chance = || self.runtime.random() as f64 / u64::MAX as f64;
        let is_gathered = share >= 1.0 || (share > 0.0 && chance() < share);
        let is_hot = || self.hub_of_hot_rows(access_set).is_some();
        (is_gathered || is_hot() || self.meets_a_crowd(access_set)).then_some(hub)
    }

    fn meets_a_crowd(&self, access_set: &AccessSet) -> bool {
        let written = access_set.wants().filter(|want| want.mode == Mode::Exclusive);
        if self.crowds.any_in(written.map(|want| want.tree)) {
            return true;
        }
        let Some(tree) = self.crowds.find(self.pages_of(access_set)) else { return false };
        if self.forest.is_small(tree) {
            self.runtime.probe("placement: a small tree was crowded");
            self.crowds.note_tree(tree);
            self.forest.set_bystander(true);
        }
        true
    }

    /// Returns the hub once the access set's leaves, which are being waited for, turn out to be hot.
    pub async fn route_while_waiting(&self, access_set: &AccessSet) -> Member {
        let mut pause = FIRST_SECOND_THOUGHT;
        let mut waiting = self.crowds.join(self.pages_of(access_set));
        loop {
            self.runtime.sleep(pause).await;
            pause = (pause * 2).min(self.settings.placement_interval);
            drop(waiting);
            if let Some(hub) = self.route(access_set) {
                self.runtime.probe("placement: a waiting transaction went to the hub");
                return hub;
            }
            waiting = self.crowds.join(self.pages_of(access_set));
        }
    }

    /// Where a new member sends crowds while it is still listening for a hub. After a start of the
    /// whole cluster, that is who will be the hub.
    fn likely_hub(&self) -> Option<Member> {
        let hub = self.settings.forwarding.then(|| successor(&self.membership.view(), None))?;
        Some(hub.member).filter(|&hub| hub != self.membership.me())
    }

    fn other_hub(&self, routes: &Routes) -> Option<Member> {
        routes.hub.map(|hub| hub.member).filter(|&hub| hub != self.membership.me())
    }

    /// The leaves that the access set will probably write.
    fn pages_of(&self, access_set: &AccessSet) -> impl Iterator<Item = (TreeId, PageId)> {
        let written = access_set.wants().filter(|want| want.mode == Mode::Exclusive);
        written.filter_map(|want| Some((want.tree, self.forest.guess(want)?)))
    }

    fn receive(&self, from: Member, message: Message) {
        match message {
            Message::Report(report) if self.hub() == Some(self.membership.me()) => {
                self.judge.lock().hear(from, report);
            }
            Message::Report(_) => {}
            Message::Announcement { durable, routes: announced } => {
                self.forwarder.note_log_position(from, durable);
                let mut routes = self.routes.write();
                let view = self.membership.view();
                let prevails = |hub: Hub| hub.member == from || announced.hub <= Some(hub);
                let is_alive = announced.hub.is_some_and(|hub| view.is_on_duty(hub.member));
                if is_alive && routes.hub.is_none_or(prevails) {
                    *routes = announced;
                }
            }
        }
    }

    /// Passes the role on the moment the hub dies or drains, with the ranges as they were: the
    /// traffic that made them hot is about to come back all at once.
    async fn follow_membership(self: Arc<Self>) {
        let mut view = self.membership.view();
        while let Ok(next) = self.membership.view_after(view.epoch).await {
            view = next;
            let mut routes = self.routes.write();
            if let Some(hub) = routes.hub.filter(|hub| !view.is_on_duty(hub.member)) {
                let standby = routes.standby.take();
                routes.hub = Some(successor(&view, standby));
                if view.contains(hub.member) {
                    self.runtime.probe("placement: the hub drained");
                } else if standby.is_some_and(|it| it.is_ready && view.is_on_duty(it.member)) {
                    self.runtime.probe("placement: the hub died, and its standby was ready");
                } else {
                    self.runtime.probe("placement: the hub died");
                    // All instances together rebuild the lost pages sooner than one would.
                    routes.gathered = Gathered::default();
                }
                let (ranges, gathered) = (routes.ranges.clone(), routes.gathered.clone());
                drop(routes);
                let mut judge = self.judge.lock();
                *judge = Judge::default();
                judge.heat_map.inherit(ranges);
                judge.gathering.inherit(gathered);
            }
        }
    }

    async fn exchange(self: Arc<Self>, database: Database) {
        let mut total = self.total_load(database.counts());
        for intervals in 1_u64.. {
            self.runtime.sleep(self.settings.placement_interval).await;
            if self.membership.is_evicted() {
                return;
            }
            self.crowds.close_interval();
            let is_sent_away = self.gathered_share() >= 1.0 || self.crowds.has_trees();
            self.forest.set_bystander(is_sent_away && self.hub() != Some(self.membership.me()));
            let earlier = std::mem::replace(&mut total, self.total_load(database.counts()));
            let (leaves, writers) = self.sampler.take_report();
            let (load, is_ready_to_stand_in) = (total.since(earlier), self.play_standby());
            let report = Report { load, leaves, writers, is_ready_to_stand_in };
            let view = self.membership.view();
            let hub = {
                let mut routes = self.routes.write();
                if routes.hub.is_none() && intervals >= INTERVALS_OF_LISTENING {
                    routes.hub = Some(successor(&view, None));
                }
                routes.hub
            };
            match hub {
                Some(hub) if hub.member == self.membership.me() => {
                    self.announce(&database, hub, report, &view);
                }
                Some(hub) => self.send(hub.member, &codec::encode(&Message::Report(report))),
                None => {}
            }
        }
    }

    fn total_load(&self, counts: Counts) -> Load {
        let pages = self.forest.pages().statistics();
        Load {
            commits: counts.commits,
            readers: counts.checks,
            transfers: pages.transfers_in,
            pages_read: pages.pages_read,
            pages_evicted: pages.evicted_pages,
            pages_cached: pages.cached_pages,
            cache_capacity: pages.cache_capacity,
            is_crowded: self.crowds.has_trees(),
        }
    }

    fn announce(&self, database: &Database, hub: Hub, own: Report, view: &View) {
        let routes = self.judge_interval(database, hub, own, view);
        let durable = self.forest.pages().durable_position();
        let message = codec::encode(&Message::Announcement { durable, routes });
        view.members.iter().for_each(|&member| self.send(member, &message));
    }

    fn judge_interval(&self, database: &Database, hub: Hub, own: Report, view: &View) -> Routes {
        let (interval, own_load) = (self.settings.placement_interval, own.load);
        let threshold = f64::from(self.settings.hot_touches_per_second) * interval.as_secs_f64();
        let judge = &mut *self.judge.lock();
        judge.hear(hub.member, own);
        judge.loads.retain(|&member, _| view.contains(member));
        let ranges = judge.heat_map.close_interval(threshold);
        let heir = better_hub(hub.member, &judge.loads).or_else(|| self.heir_on_a_whim(view));
        if let Some(member) = database.leave_queues_to(heir.filter(|&heir| view.is_on_duty(heir))) {
            self.runtime.probe("placement: the hub handed its role on");
            *judge = Judge::default();
            let heir = Hub { precedence: hub.precedence - 1, member, ..hub };
            return Routes { hub: Some(heir), ..Routes::default() };
        }
        let loads: Vec<Load> = judge.loads.values().copied().collect();
        let mut gathered = judge.gathering.decide(own_load, &loads, interval);
        if self.runtime.buggify("placement: gather for no reason") {
            gathered.share = 1.0;
        }
        let gathered = if self.settings.gathering { gathered } else { Gathered::default() };
        if gathered.share > 0.0 && !gathered.trees.is_empty() {
            self.runtime.probe("placement: cold transactions were gathered");
        }
        let standby = self.name_standby(judge, (own_load, &loads), gathered.share, view);
        Routes { hub: Some(hub), ranges, gathered, standby }
    }

    fn heir_on_a_whim(&self, view: &View) -> Option<Member> {
        let has_whim = self.runtime.buggify("placement: hand the role on for no reason");
        let index = has_whim.then(|| self.runtime.random_in(0..8 * view.members.len() as u64))?;
        view.members.get(index as usize).copied()
    }

    fn send(&self, to: Member, message: &[u8]) {
        self.membership.mesh().send(to, Channel::Placement, |buffer| buffer.extend(message));
    }
}

impl Hooks for Placement {
    fn sample(&self, lot: u64, origin: NodeId, wants: &[Want], latched: &Latched) {
        if self.settings.forwarding {
            self.sampler.sample(lot, origin, wants, latched);
        }
    }

    /// The hub, or else the member that is about to be.
    fn queue_master(&self) -> Member {
        let view = self.membership.view();
        let Routes { hub, standby, .. } = *self.routes.read();
        let hub = hub.filter(|hub| view.is_on_duty(hub.member));
        hub.unwrap_or_else(|| successor(&view, standby)).member
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
