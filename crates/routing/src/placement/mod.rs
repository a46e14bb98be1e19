//! The one rule for where a transaction runs: **at its home if it touches a hot tree, and otherwise at
//! its origin.**
//!
//! Every instance counts what its clients ask of each tree, how often their writes find the leaf
//! elsewhere, and which trees its transactions use together. It reports that to the *hub*, which announces
//! the hot trees and a map of homes. The hub itself is the home of all that the map leaves out. An
//! instance that keeps missing does not wait for the announcement: it takes the tree for hot, unless
//! the hub has said that nobody else uses it.
//!
//! What has run outweighs what was predicted. A miss counts whether or not its key was known, a tree that is
//! mostly written together with a hot one is hot too, and a transaction whose keys are unknown goes by its trees.
//!
//! An instance whose blocks are far slower than a home's sends it all its work. Whoever needed its
//! rows would otherwise wait for its log.
//!
//! Trees that outgrow their home's cache are no exception: the layer above moves their rows into runs.
//! The hub keeps its role until it dies or drains, or another member reaches the disks far sooner. Only a hub that
//! nobody waits for gives way to that one, so the pages in use are never left behind.
//!
//! | module | runs on | idea |
//! |---|---|---|
//! | `rule`, `traffic`, `leaf_heat` | origins | count a transaction, and say where it goes |
//! | `busy_leaves` | every member | where a transaction that crosses homes runs |
//! | `routes`, `map` | every member | what is announced, and who inherits a home |
//! | `shed` | homes | whether to send its clients to the others |
//! | `judge` | the hub | from reports to routes, by those below |
//! | `hot` | the hub | which trees several instances would fight over |
//! | `groups` | the hub | which trees must have one home |
//! | `divider`, `survey` | the hub | which of those groups fall into ranges of keys that few transactions cross |
//! | `planner` | the hub | which home each group or part has |
//! | `pace`, `payoff` | the hub | when it may move more, and whether spreading pays at all |
//! | `look_ahead` | the hub | which homes read the runs ahead for themselves |
//! | `succession` | the hub | who stands by for it |

mod busy_leaves;
mod divider;
mod groups;
mod hot;
mod judge;
mod leaf_heat;
mod look_ahead;
mod map;
mod pace;
mod payoff;
mod planner;
mod routes;
mod rule;
mod shed;
mod succession;
mod survey;
#[cfg(test)]
mod tenants;
mod traffic;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use conclave_cluster::{Membership, Stage};
use conclave_mesh::Channel;
use conclave_pages::Lsn;
use conclave_profile::Profile;
use conclave_runtime::{Bug, Runtime, Task};
use conclave_transaction::{AccessSet, Database, Hooks, RowSample};
use conclave_tree::{Forest, Side, TreeId, Want};
use conclave_types::{KeyRange, Level, Member, codec};
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::busy_leaves::{BusyLeaf, BusyLeaves, OwnLeaves, ToldLeaves};
use self::divider::Samples;
use self::judge::{Judge, Load, Report, Standing, Strain};
use self::leaf_heat::LeafHeat;
use self::map::DividedTrees;
pub use self::planner::{PlacedGroup, Restraint};
use self::routes::{Hub, Routes};
use self::shed::Shedding;
use self::succession::WarmSpares;
use self::traffic::{Demand, Traffic};
use crate::Settings;
use crate::forward::Forwarder;

/// A new member listens for this many intervals before it supposes that there is no hub.
const INTERVALS_OF_LISTENING: u64 = 3;

/// All homes together send the hub the rows of about so many transactions in an interval.
const SAMPLES_PER_INTERVAL: usize = 1024;

#[derive(Serialize, Deserialize)]
enum Message {
    Report(Report),
    Announcement {
        durable: Lsn,
        routes: Routes,
    },
    /// The answer to a report from a member that is not the hub: whom it takes for that.
    Referral(Hub),
    /// The sender's log has come this far, and may be cut here.
    Reached(Lsn),
    SampledReport(Report, Samples),
    DividedAnnouncement {
        durable: Lsn,
        routes: Routes,
        divided: DividedTrees,
    },
    /// From the hub, from level 6 on: the homes that look ahead for themselves.
    LookingAhead(Vec<Member>),
    /// To the hub, from level 7 on.
    Strain(Strain),
    /// From one of several homes to all members, from level 7 on.
    BusyLeaves(Vec<BusyLeaf>),
}

/// The database keeps this as its hooks, so only tasks may keep the database.
pub(crate) struct Placement {
    runtime: Runtime,
    membership: Membership,
    me: Member,
    forest: Forest,
    forwarder: Arc<Forwarder>,
    settings: Settings,
    traffic: Traffic,
    /// Only in tests.
    leaves: Option<LeafHeat>,
    /// To be read by [`Self::routes`], and changed by [`Self::change_routes`].
    routes: ArcSwap<Routes>,
    changing: Mutex<()>,
    looking_ahead: ArcSwap<Vec<Member>>,
    told_leaves: Mutex<ToldLeaves>,
    busy_leaves: ArcSwap<BusyLeaves>,
    judge: Mutex<Judge>,
    is_leaving: AtomicBool,
    sheds_clients: AtomicBool,
}

impl Placement {
    pub fn start(database: &Database, forwarder: &Arc<Forwarder>, settings: Settings) -> Arc<Self> {
        let (runtime, forest) = (database.runtime(), database.forest());
        let membership = forest.pages().membership();
        let placement = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            me: membership.me(),
            forest: forest.clone(),
            forwarder: forwarder.clone(),
            leaves: settings.always_spread.then(LeafHeat::new),
            settings,
            traffic: Traffic::default(),
            routes: ArcSwap::default(),
            changing: Mutex::default(),
            looking_ahead: ArcSwap::default(),
            told_leaves: Mutex::default(),
            busy_leaves: ArcSwap::default(),
            judge: Mutex::default(),
            is_leaving: AtomicBool::new(false),
            sheds_clients: AtomicBool::new(false),
        });
        let weak = Arc::downgrade(&placement);
        membership.mesh().serve(Channel::Placement, move |from, message| {
            if let Some(placement) = weak.upgrade() {
                placement.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        database.set_hooks(placement.clone());
        if placement.settings.forwarding {
            placement.change_routes(|_| ());
            runtime.spawn(placement.clone().exchange(database.clone()));
            runtime.spawn(placement.clone().follow_membership());
            runtime.spawn(placement.clone().announce_cuts());
        }
        placement
    }

    /// A death is in the view before any task has heard of it. A caller that was sent to a dead home
    /// would be refused at once, and spin.
    fn routes(&self) -> Guard<Arc<Routes>> {
        let routes = self.routes.load();
        if routes.epoch >= self.membership.epoch() {
            return routes;
        }
        self.change_routes(|_| ());
        self.routes.load()
    }

    #[cold]
    fn change_routes(&self, change: impl FnOnce(&mut Routes)) {
        let _changing = self.changing.lock();
        let (mut routes, view) = (Routes::clone(&self.routes.load()), self.membership.view());
        routes.follow(&view, &self.runtime);
        change(&mut routes);
        routes.follow(&view, &self.runtime);
        // After a cold start, work is forwarded before any hub has been announced.
        let guess = view.on_duty().next_back().filter(|_| routes.hub.is_none());
        self.forest.pages().set_homes(routes.homes().into_iter().chain(guess).map(|it| it.node));
        self.routes.store(Arc::new(routes));
    }

    pub fn hub(&self) -> Option<Member> {
        self.routes().hub.map(|hub| hub.member)
    }

    /// A new member has heard of no hub yet.
    fn hub_or_guess(&self, routes: &Routes) -> Member {
        routes.hub.unwrap_or_else(|| self.guess_hub()).member
    }

    fn guess_hub(&self) -> Hub {
        Hub::successor(&self.membership.view(), WarmSpares::default())
    }

    /// The hub comes first.
    pub fn homes(&self) -> Vec<Member> {
        self.routes().homes()
    }

    pub fn home_of(&self, tree: TreeId, key: &[u8], side: Side) -> Option<Member> {
        let routes = self.routes();
        routes.map.home_of(tree, key, side).or(routes.hub.map(|hub| hub.member))
    }

    pub fn own_ranges(&self, tree: TreeId) -> Vec<KeyRange> {
        let routes = self.routes();
        let homes = routes.map.ranges_of(tree, routes.hub.map_or(self.me, |hub| hub.member));
        homes.iter().filter(|it| it.1 == self.me).map(|it| it.0).collect()
    }

    /// The home of that work, if it is another instance. Work of which nothing is known yet may have any.
    pub fn other_home_of(&self, access_set: &AccessSet) -> Option<Member> {
        let routes = self.routes();
        match self.mapped_home(&routes, access_set).unwrap_or(routes.hub?.member) {
            home if home != self.me => Some(home),
            _ if access_set.is_empty() => routes.map.any_home_but(self.me),
            _ => None,
        }
    }

    /// Who has the rows that `member` had, if it had any.
    pub fn heir_of(&self, member: Member) -> Option<Member> {
        self.routes().heirs.get(&member).copied().or_else(|| self.hub())
    }

    pub fn is_hot(&self, tree: TreeId) -> bool {
        self.routes().trees.is_hot(tree)
    }

    #[inline]
    pub fn looks_ahead_itself(&self, home: Member) -> bool {
        self.looking_ahead.load().contains(&home)
    }

    pub fn hot_tree_count(&self) -> usize {
        self.routes().trees.hot.len()
    }

    /// Only the hub knows them.
    pub fn groups(&self) -> Vec<PlacedGroup> {
        if self.hub() == Some(self.me) {
            self.judge.lock().planner.shown.clone()
        } else {
            Vec::new()
        }
    }

    /// Any member may become a home. If it then died, an origin that knew only an earlier position could
    /// learn nothing from its log.
    async fn announce_cuts(self: Arc<Self>) {
        let mut cut = Lsn::default();
        loop {
            cut = self.forest.pages().cut_beyond(cut).await;
            self.tell_others(&Message::Reached(cut));
        }
    }

    /// Newcomers have missed the cuts so far.
    async fn follow_membership(self: Arc<Self>) {
        let mut view = self.membership.view();
        while let Ok(next) = self.membership.view_after(view.epoch).await {
            self.change_routes(|_| ());
            self.membership.reach(next.epoch, Stage::Routed);
            let reached = codec::encode(&Message::Reached(self.forest.pages().durable_position()));
            let newcomers = next.members.iter().filter(|&&member| !view.contains(member));
            newcomers.for_each(|&member| self.send(member, &reached));
            view = next;
        }
    }

    fn receive(&self, from: Member, message: Message) {
        match message {
            Message::Reached(position) => self.forwarder.note_log_position(from, position),
            Message::LookingAhead(homes) => self.looking_ahead.store(homes.into()),
            Message::Strain(strain) => self.judge.lock().hear_of_strain(from, strain),
            Message::BusyLeaves(leaves) => self.told_leaves.lock().hear(from, leaves),
            Message::Report(report) => self.hear(from, (report, Samples::default())),
            Message::SampledReport(report, samples) => self.hear(from, (report, samples)),
            Message::DividedAnnouncement { durable, mut routes, divided } => {
                routes.map.divided = divided;
                self.receive(from, Message::Announcement { durable, routes });
            }
            Message::Referral(referred) => self.change_routes(|routes| {
                let is_misled = routes.hub.is_some_and(|hub| hub.member == from);
                if is_misled && self.membership.view().is_on_duty(referred.member) {
                    self.runtime.probe("placement: a member was referred to the hub");
                    routes.hub = Some(referred);
                }
            }),
            Message::Announcement { durable, routes } => {
                self.forwarder.note_log_position(from, durable);
                self.adopt(from, routes);
            }
        }
    }

    fn hear(&self, from: Member, report: (Report, Samples)) {
        let routes = self.routes();
        match routes.hub {
            Some(hub) if hub.member == self.me => self.judge.lock().hear(from, report, &routes),
            // Members that start together guess from different views. An early guess outranks the
            // real hub's announcements, so only the one who was guessed can put it right.
            Some(hub) => self.send(from, &codec::encode(&Message::Referral(hub))),
            None => {}
        }
    }

    fn adopt(&self, from: Member, announced: Routes) {
        let view = self.membership.view();
        let is_alive = announced.hub.is_some_and(|hub| view.is_on_duty(hub.member));
        self.change_routes(|routes| {
            let prevails = |hub: Hub| hub.member == from || announced.hub <= Some(hub);
            if is_alive && routes.hub.is_none_or(prevails) {
                *routes = announced;
            }
        });
        // At once, or the heir and the warm spare that recovers might differ.
        self.play_warm_spare(&self.routes());
    }

    async fn exchange(self: Arc<Self>, database: Database) {
        let (mut total, mut patrol) = (Load::total(&database), None::<Task<()>>);
        let (mut shedding, mut tenure) = (Shedding::default(), succession::Tenure::default());
        let (mut profile, mut own_leaves) = (Profile::default(), OwnLeaves::default());
        for intervals in 1_u64.. {
            self.runtime.sleep(self.settings.placement_interval).await;
            if self.membership.is_evicted() {
                return;
            }
            if let Some(leaves) = &self.leaves {
                leaves.cool(intervals, self.settings.placement_interval);
            }
            if intervals == INTERVALS_OF_LISTENING {
                self.change_routes(|routes| _ = routes.hub.get_or_insert_with(|| self.guess_hub()));
            }
            let (routes, trees) = (Guard::into_inner(self.routes()), self.traffic.close_interval());
            self.forest
                .set_bystander(self.leaves.is_none() && self.sends_writes_away(&routes, &trees));
            let earlier = std::mem::replace(&mut total, Load::total(&database));
            let standing = Standing {
                load: total.since(earlier),
                stands_in_for: self.play_warm_spare(&routes),
                is_leaving: self.is_leaving.load(Relaxed),
                is_recovering: self.forest.pages().statistics().is_recovering,
            };
            self.review_shedding(&mut shedding, standing.load, &routes);
            let (footprints, transactions) = database.meters().footprints.take();
            let report =
                Report { standing, trees, pipelined: self.traffic.take_pipelined(), footprints };
            let samples = self.samples(transactions, &report, &routes);
            self.report_strain(&mut profile, &routes);
            self.tell_of_leaves(&mut own_leaves, &database, &routes);
            match routes.hub {
                Some(hub) if hub.member == self.me => {
                    self.announce((report, samples.unwrap_or_default()), &routes);
                }
                Some(hub) => {
                    let message = match samples {
                        Some(samples) => Message::SampledReport(report, samples),
                        None => Message::Report(report),
                    };
                    self.send(hub.member, &codec::encode(&message));
                }
                None => {}
            }
            let busy_homes = routes.backings.values().filter(|it| it.is_busy).count();
            self.forest.pages().set_busy_logs(busy_homes.max(1));
            let (is_home, interval) =
                (self.is_sent_work(&routes), self.settings.placement_interval);
            let is_waited_for = tenure.is_waited_for(standing.load, is_home, interval);
            self.membership.set_pivotal(is_waited_for || self.routes().backing(self.me).is_busy);
            patrol.take_if(|task| task.now_or_never().is_some());
            if patrol.is_none() && !routes.map.divided.is_empty() {
                patrol = Some(self.runtime.spawn_owned(self.clone().part_leaves(routes)));
            }
        }
    }

    /// Takes the `profile` of the last call.
    fn report_strain(&self, profile: &mut Profile, routes: &Routes) {
        let earlier = std::mem::replace(profile, self.forwarder.profiler.profile());
        let strain = Strain::between(&earlier, profile, self.forwarder.inbox.take_delay());
        match routes.hub.filter(|_| self.membership.view().level >= Level::V0_7) {
            Some(hub) if hub.member == self.me => self.judge.lock().hear_of_strain(self.me, strain),
            Some(hub) => self.send(hub.member, &codec::encode(&Message::Strain(strain))),
            None => {}
        }
    }

    /// A lone hub counts them too, so that they are known from its first move on.
    fn tell_of_leaves(&self, own: &mut OwnLeaves, database: &Database, routes: &Routes) {
        let are_wanted = !routes.trees.hot.is_empty()
            && self.membership.view().level >= Level::V0_7
            && !self.runtime.planted(Bug("CrossingIgnoresBusyLeaves"));
        own.close_interval(database.meters().leaf_writes.take(are_wanted), &self.settings);
        let busiest = (are_wanted && !routes.map.is_empty()).then(|| own.busiest(&self.settings));
        if let Some(busiest) = busiest.filter(|it| !it.is_empty()) {
            self.runtime.probe("placement: a home told of its busy leaves");
            self.tell_others(&Message::BusyLeaves(busiest.clone()));
            self.told_leaves.lock().hear(self.me, busiest);
        }
        self.busy_leaves.store(self.told_leaves.lock().close_interval(&self.settings).into());
    }

    pub fn sheds_clients(&self) -> bool {
        self.sheds_clients.load(Relaxed)
    }

    fn far_quicker_member(&self) -> Option<Member> {
        self.membership.view().on_duty().rfind(|&it| self.membership.is_outpaced_by(it))
    }

    fn is_sent_work(&self, routes: &Routes) -> bool {
        routes.homes().contains(&self.me) && !routes.trees.hot.is_empty()
    }

    fn review_shedding(&self, shedding: &mut Shedding, load: Load, routes: &Routes) {
        let (homes, members) = (routes.homes(), self.membership.view().on_duty().count());
        // Without a hot tree, clients may know no other instance.
        let counts = (if self.is_sent_work(routes) { homes.len() } else { 0 }, members);
        let sheds = shedding.close_interval(load.commits + load.readers, counts, &self.settings);
        if self.sheds_clients.swap(sheds, Relaxed) != sheds {
            tracing::info!(sheds, "whether clients are sent to other instances has changed");
        }
    }

    /// What the hub is to hear of rows, if anything.
    fn samples(
        &self,
        mut transactions: Vec<RowSample>,
        report: &Report,
        routes: &Routes,
    ) -> Option<Samples> {
        let ((sequels, pipelines), homes) = (self.traffic.take_sequels(), routes.homes());
        transactions.truncate(if homes.contains(&self.me) {
            SAMPLES_PER_INTERVAL / homes.len()
        } else {
            0
        });
        let is_wanted =
            self.settings.split_rate.is_some() && (pipelines > 0 || !transactions.is_empty());
        let transaction_count = report.footprints.iter().map(|it| it.1).sum();
        is_wanted.then_some(Samples { transactions, transaction_count, sequels, pipelines })
    }

    /// Two homes would keep taking a leaf from each other. One that a merge has joined is split again.
    async fn part_leaves(self: Arc<Self>, routes: Arc<Routes>) {
        for &tree in routes.map.divided.keys() {
            for keys in self.own_ranges(tree).iter().filter(|keys| !keys.low.is_empty()) {
                if let Err(error) = self.forest.split_at(tree, &keys.low).await {
                    tracing::debug!(%tree, %error, "a leaf at a border was left whole");
                }
            }
        }
    }

    fn sends_writes_away(&self, routes: &Routes, demands: &[(TreeId, Demand)]) -> bool {
        let is_hub = routes.hub.is_some_and(|hub| hub.member == self.me);
        let is_urgent = |&(tree, _): &(TreeId, Demand)| self.is_presumed_hot(routes, tree);
        !routes.map.is_empty()
            || !is_hub && (!routes.trees.hot.is_empty() || demands.iter().any(is_urgent))
    }

    fn announce(self: &Arc<Self>, own: (Report, Samples), last: &Routes) {
        // The pages in use would leave a busy hub only as fast as its log is written. That is evicted instead.
        let quicker = self.far_quicker_member().filter(|_| !self.membership.is_pivotal());
        let ailing = self.membership.ailing_members();
        let mut judge = self.judge.lock();
        judge.hear(self.me, own, last);
        let (mut routes, survey) = judge.close_interval(
            last,
            (&self.membership.view(), quicker, &ailing),
            &self.runtime,
            &self.settings,
        );
        self.choose_who_looks_ahead(&judge.planner.shown);
        drop(judge);
        self.adopt(self.me, routes.clone());
        let durable = self.forest.pages().durable_position();
        self.tell_others(&match std::mem::take(&mut routes.map.divided) {
            divided if divided.is_empty() => Message::Announcement { durable, routes },
            divided => Message::DividedAnnouncement { durable, routes, divided },
        });
        if let Some(survey) = survey {
            let placement = self.clone();
            self.runtime.spawn(async move {
                let runtime = &placement.runtime;
                let grain = runtime.aside(async { survey.run(runtime) }).await;
                placement.judge.lock().divider.adopt(&survey, grain);
            });
        }
    }

    fn choose_who_looks_ahead(&self, groups: &[PlacedGroup]) {
        let (view, last) = (self.membership.view(), self.looking_ahead.load());
        let homes = match self.runtime.buggify("placement: all look ahead for no reason") {
            true => view.members.to_vec(),
            false if self.runtime.planted(Bug("OriginsLookAheadForAll")) => Vec::new(),
            false => look_ahead::choose(groups, view.on_duty().count(), &last),
        };
        if view.level >= Level::V0_6 && !(homes.is_empty() && last.is_empty()) {
            self.tell_others(&Message::LookingAhead(homes.clone()));
            self.looking_ahead.store(homes.into());
        }
    }

    fn tell_others(&self, message: &Message) {
        let (view, message) = (self.membership.view(), codec::encode(message));
        view.members.iter().filter(|&&it| it != self.me).for_each(|&it| self.send(it, &message));
    }

    fn send(&self, to: Member, message: &[u8]) {
        self.membership.mesh().send(to, Channel::Placement, |buffer| buffer.extend(message));
    }
}

impl Hooks for Placement {
    fn hub_to_be(&self) -> Member {
        self.hub_or_guess(&self.routes())
    }

    fn home_to_be(&self, tree: TreeId) -> Member {
        self.home_of(tree, &[], Side::At).unwrap_or_else(|| self.hub_to_be())
    }

    fn is_hot_elsewhere(&self, want: &Want) -> bool {
        let routes = self.routes();
        let home = routes.map.home_of(want.tree, want.key, want.side);
        let is_hot = routes.trees.is_hot(want.tree) || self.is_presumed_hot(&routes, want.tree);
        self.settings.forwarding
            && (is_hot && self.leaves.is_none()
                || self.runtime.buggify("placement: take a leaf for hot for no reason"))
            && home.unwrap_or_else(|| self.hub_or_guess(&routes)) != self.me
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_list_of_those_who_look_ahead_keeps_its_bytes() {
        use conclave_types::{Incarnation, NodeId};
        let home = Member { node: NodeId(2), incarnation: Incarnation(3) };
        assert_eq!(codec::encode(&Message::LookingAhead(vec![home])), [6, 1, 2, 3]);
    }

    #[test]
    fn strain_and_busy_leaves_keep_their_bytes() {
        let strain = Strain { waited: 1, worked: 2, paging: 3, queue: 4 };
        assert_eq!(codec::encode(&Message::Strain(strain)), [7, 1, 2, 3, 4]);
        let (tree, keys) = (groups::tests::tree(5), KeyRange::new(&[6], &[7]));
        let leaves = Message::BusyLeaves(vec![BusyLeaf { tree, keys, writes_per_second: 9 }]);
        assert_eq!(codec::encode(&leaves), [8, 1, 5, 1, 1, 6, 1, 7, 9]);
    }

    #[test]
    fn fuzz_messages() {
        conclave_simulator::fuzz_codec!(Message);
    }
}
