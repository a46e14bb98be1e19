//! The one rule for where a transaction runs: **on the hub if it touches a hot tree, and otherwise at
//! its origin.**
//!
//! Every instance counts what its clients ask of each tree, and how often their writes find the leaf
//! elsewhere (`traffic`). It reports that to the hub, which announces the hot trees (`hot`). An
//! instance that keeps missing does not wait for the announcement: it takes the tree for hot, unless
//! the hub has said that nobody else uses it.
//!
//! An instance whose blocks are far slower than the hub's sends it all its work. Whoever needed its
//! rows would otherwise wait for its log.
//!
//! Trees that outgrow the hub's cache are no exception: the layer above moves their rows into runs.
//! The hub counts nothing for the transactions that it is sent.
//!
//! The hub keeps its role until it dies or drains, or hands it on while all is idle (`succession`).

mod hot;
mod leaf_heat;
mod succession;
mod traffic;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use conclave_cluster::{Membership, View};
use conclave_mesh::Channel;
use conclave_pages::{Lsn, Mode};
use conclave_runtime::Runtime;
use conclave_transaction::{AccessSet, Counts, Database, Hooks};
use conclave_tree::{Forest, TreeId};
use conclave_types::{Epoch, Member, codec};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::hot::{HeatMap, Verdict};
use self::leaf_heat::LeafHeat;
use self::succession::{Load, Standbys, Succession, better_hub, successor};
use self::traffic::{Demand, Traffic};
use crate::Settings;
use crate::forward::Forwarder;

/// A new member listens for this many intervals before it supposes that there is no hub.
const INTERVALS_OF_LISTENING: u64 = 3;

#[derive(Serialize, Deserialize)]
enum Message {
    Report(Report),
    Announcement {
        durable: Lsn,
        routes: Routes,
    },
    /// The answer to a report from a member that is not the hub: whom it takes for that.
    Referral(Hub),
    /// The hub is cutting its log here.
    Cut(Lsn),
}

/// What one instance saw in one interval.
#[derive(Serialize, Deserialize)]
struct Report {
    load: Load,
    trees: Vec<(TreeId, Demand)>,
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
    trees: Verdict,
    standbys: Standbys,
}

/// What only the hub knows.
#[derive(Default)]
struct Judge {
    heat_map: HeatMap,
    loads: BTreeMap<Member, Load>,
    succession: Succession,
}

impl Judge {
    fn hear(&mut self, from: Member, report: Report) {
        self.heat_map.count(from.node, &report.trees);
        self.loads.insert(from, report.load);
        self.succession.hear(from, report.is_ready_to_stand_in);
    }
}

/// The database keeps this as its hooks, so only tasks may keep the database.
pub(crate) struct Placement {
    runtime: Runtime,
    membership: Membership,
    forest: Forest,
    forwarder: Arc<Forwarder>,
    settings: Settings,
    traffic: Traffic,
    /// Only in tests.
    leaves: Option<LeafHeat>,
    routes: RwLock<Routes>,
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
            leaves: settings.always_spread.then(LeafHeat::new),
            settings,
            traffic: Traffic::default(),
            routes: RwLock::default(),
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
            runtime.spawn(placement.clone().announce_cuts());
        }
        placement
    }

    /// A death is in the view before it is in the routes.
    pub fn hub(&self) -> Option<Member> {
        let (routes, view) = (self.routes.read(), self.membership.view());
        let hub = Some(routes.hub?).filter(|hub| view.contains(hub.member));
        Some(hub.unwrap_or_else(|| successor(&view, routes.standbys)).member)
    }

    pub fn is_hot(&self, tree: conclave_transaction::TreeId) -> bool {
        self.routes.read().trees.is_hot(tree)
    }

    pub fn hot_tree_count(&self) -> usize {
        self.routes.read().trees.hot.len()
    }

    /// Counts a transaction that has arrived, and returns the hub if it had better go there.
    pub fn route(&self, access_set: &AccessSet) -> Option<Member> {
        if !self.settings.forwarding {
            return None;
        }
        let missed = self.missed_trees(access_set);
        self.traffic.count(access_set.wants(), &missed);
        if let Some(leaves) = &self.leaves {
            let written = access_set.wants().filter(|want| want.mode == Mode::Exclusive);
            written.filter_map(|it| self.forest.guess(it)).for_each(|it| leaves.count_write(it));
        }
        self.hub_for(access_set, &missed)
    }

    /// For a transaction that is waiting for its leaves. Returns the hub once it had better go there.
    pub async fn route_while_waiting(&self, access_set: &AccessSet) -> Member {
        if !self.settings.forwarding {
            return std::future::pending().await;
        }
        let mut pause = self.settings.first_recheck;
        loop {
            self.runtime.sleep(pause).await;
            let missed = self.missed_trees(access_set);
            self.traffic.count_wait(&missed, pause);
            if let Some(hub) = self.hub_for(access_set, &missed) {
                self.runtime.probe("placement: a waiting transaction went to the hub");
                return hub;
            }
            pause = (pause * 2).min(self.settings.placement_interval);
        }
    }

    /// The rule. It names no hub on the hub itself.
    fn hub_for(&self, access_set: &AccessSet, missed: &[TreeId]) -> Option<Member> {
        if let Some(hub) = self.quicker_hub() {
            self.runtime.probe("placement: a late instance sent its work to the hub");
            return Some(hub);
        }
        if self.leaves.as_ref().is_some_and(|leaves| !self.has_hot_leaf(leaves, access_set)) {
            return None;
        }
        let (Routes { hub, trees, standbys, .. }, me) =
            (&*self.routes.read(), self.membership.me());
        let is_presumed_hot =
            |&tree| !trees.is_private(tree, me.node) && self.traffic.is_urgent(tree);
        let is_hot = access_set.wants().any(|want| trees.is_hot(want.tree))
            || missed.iter().any(is_presumed_hot);
        if !is_hot || hub.is_some_and(|hub| hub.member == me) {
            return None;
        }
        // A new member has heard of no hub yet, and a death is in the view before it is in the
        // routes. A caller that was sent to the dead hub would be refused at once, and spin.
        let view = self.membership.view();
        let hub = hub.filter(|hub| view.contains(hub.member));
        Some(hub.unwrap_or_else(|| successor(&view, *standbys)).member).filter(|&hub| hub != me)
    }

    fn quicker_hub(&self) -> Option<Member> {
        let hub = self.routes.read().hub?.member;
        (self.membership.is_outpaced_by(hub) && self.membership.view().is_on_duty(hub))
            .then_some(hub)
    }

    fn has_hot_leaf(&self, heat: &LeafHeat, access_set: &AccessSet) -> bool {
        let least =
            self.settings.hot_writes_per_second / self.membership.view().members.len() as u32;
        let mut leaves = access_set.wants().filter_map(|want| self.forest.guess(want));
        leaves.any(|leaf| heat.is_hot(leaf, least))
    }

    /// The cold trees in which it will write a leaf that is not here, in order.
    fn missed_trees(&self, access_set: &AccessSet) -> SmallVec<[TreeId; 6]> {
        let mut written: SmallVec<[_; 6]> = {
            let trees = &self.routes.read().trees;
            access_set
                .wants()
                .filter(|it| it.mode == Mode::Exclusive && !trees.is_hot(it.tree))
                .collect()
        };
        written.retain(|want| !self.forest.has_leaf(*want));
        let mut trees = SmallVec::from_iter(written.iter().map(|want| want.tree));
        trees.sort_unstable();
        trees.dedup();
        trees
    }

    /// An origin that knew only an earlier position could learn nothing from the log if the hub died.
    async fn announce_cuts(self: Arc<Self>) {
        let (me, mut cut) = (self.membership.me(), Lsn::default());
        loop {
            cut = self.forest.pages().cut_beyond(cut).await;
            if self.hub() == Some(me) {
                let (view, message) = (self.membership.view(), codec::encode(&Message::Cut(cut)));
                let others = view.members.iter().filter(|&&member| member != me);
                others.for_each(|&member| self.send(member, &message));
            }
        }
    }

    fn receive(&self, from: Member, message: Message) {
        match message {
            Message::Cut(position) => self.forwarder.note_log_position(from, position),
            Message::Report(report) if self.hub() == Some(self.membership.me()) => {
                self.judge.lock().hear(from, report);
            }
            // Members that start together guess from different views. An early guess outranks the
            // real hub's announcements, so only the one who was guessed can put it right.
            Message::Report(_) => {
                let hub = self.routes.read().hub;
                hub.inspect(|&hub| self.send(from, &codec::encode(&Message::Referral(hub))));
            }
            Message::Referral(referred) => {
                let mut routes = self.routes.write();
                let is_misled = routes.hub.is_some_and(|hub| hub.member == from);
                if is_misled && self.membership.view().is_on_duty(referred.member) {
                    self.runtime.probe("placement: a member was referred to the hub");
                    routes.hub = Some(referred);
                }
            }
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

    /// Passes the role on the moment the hub dies or drains, with the hot trees as they were: the
    /// traffic that made them hot is about to come back all at once.
    async fn follow_membership(self: Arc<Self>) {
        let mut view = self.membership.view();
        while let Ok(next) = self.membership.view_after(view.epoch).await {
            view = next;
            let mut routes = self.routes.write();
            if let Some(hub) = routes.hub.filter(|hub| !view.is_on_duty(hub.member)) {
                let standbys = routes.standbys;
                let heir = successor(&view, standbys);
                (routes.hub, routes.standbys) = (Some(heir), standbys.after(heir.member, &view));
                if view.contains(hub.member) {
                    self.runtime.probe("placement: the hub drained");
                } else if standbys.first_ready(&view).is_some() {
                    self.runtime.probe("placement: the hub died, and its standby was ready");
                } else {
                    self.runtime.probe("placement: the hub died");
                }
                let heat_map = HeatMap::inheriting(&routes.trees.hot);
                let succession = Succession::inheriting(routes.standbys);
                drop(routes);
                *self.judge.lock() = Judge { heat_map, succession, ..Judge::default() };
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
            let trees = self.traffic.close_interval();
            if let Some(leaves) = &self.leaves {
                leaves.cool(intervals, self.settings.placement_interval);
            }
            self.forest.set_bystander(self.leaves.is_none() && self.sends_writes_away(&trees));
            let earlier = std::mem::replace(&mut total, self.total_load(database.counts()));
            let (load, is_ready_to_stand_in) = (total.since(earlier), self.play_standby());
            let report = Report { load, trees, is_ready_to_stand_in };
            let view = self.membership.view();
            let hub = {
                let mut routes = self.routes.write();
                if routes.hub.is_none() && intervals >= INTERVALS_OF_LISTENING {
                    routes.hub = Some(successor(&view, Standbys::default()));
                }
                routes.hub
            };
            match hub {
                Some(hub) if hub.member == self.membership.me() => {
                    self.announce(hub, report, &view);
                }
                Some(hub) => self.send(hub.member, &codec::encode(&Message::Report(report))),
                None => {}
            }
            let has_most_work = self.judge.lock().succession.has_most_work();
            self.membership.set_pivotal(has_most_work && self.hub() == Some(self.membership.me()));
        }
    }

    fn sends_writes_away(&self, demands: &[(TreeId, Demand)]) -> bool {
        let Routes { hub, trees, .. } = &*self.routes.read();
        let is_hub = hub.is_some_and(|hub| hub.member == self.membership.me());
        let is_urgent = |&(tree, _): &(TreeId, Demand)| {
            !trees.is_private(tree, self.membership.me().node) && self.traffic.is_urgent(tree)
        };
        !is_hub && (!trees.hot.is_empty() || demands.iter().any(is_urgent))
    }

    fn total_load(&self, counts: Counts) -> Load {
        let pages = self.forest.pages().statistics();
        Load {
            commits: counts.commits,
            readers: counts.checks,
            pages_read: pages.pages_read,
            pages_cached: pages.cached_pages,
        }
    }

    fn announce(&self, hub: Hub, own: Report, view: &View) {
        let routes = self.judge_interval(hub, own, view);
        let durable = self.forest.pages().durable_position();
        let message = codec::encode(&Message::Announcement { durable, routes });
        view.members.iter().for_each(|&member| self.send(member, &message));
    }

    fn judge_interval(&self, hub: Hub, own: Report, view: &View) -> Routes {
        let (interval, own_load) = (self.settings.placement_interval, own.load);
        let judge = &mut *self.judge.lock();
        judge.hear(hub.member, own);
        judge.loads.retain(|&member, _| view.contains(member));
        let heir = better_hub(hub.member, &judge.loads).or_else(|| self.heir_on_a_whim(view));
        if let Some(member) = heir.filter(|&heir| view.is_on_duty(heir)) {
            self.runtime.probe("placement: the hub handed its role on");
            *judge = Judge::default();
            let heir = Hub { precedence: hub.precedence - 1, member, ..hub };
            return Routes { hub: Some(heir), ..Routes::default() };
        }
        if self.runtime.buggify("placement: forget the hot trees for no reason") {
            judge.heat_map = HeatMap::default();
        }
        let trees = judge.heat_map.close_interval(interval, self.settings.hot_writes_per_second);
        if !trees.hot.is_empty() {
            self.runtime.probe("placement: a tree was hot");
        }
        let standbys = self.name_standbys(judge, own_load, view);
        Routes { hub: Some(hub), trees, standbys }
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
    fn hub_to_be(&self) -> Member {
        let view = self.membership.view();
        let Routes { hub, standbys, .. } = *self.routes.read();
        let hub = hub.filter(|hub| view.is_on_duty(hub.member));
        hub.unwrap_or_else(|| successor(&view, standbys)).member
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
