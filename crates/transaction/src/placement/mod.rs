//! Finding the busy rows, and the hub on which they are kept.
//!
//! Moving a leaf between instances costs a log flush and a hop, so a leaf that all instances write
//! can serve only a few hundred transactions a second. Transactions that touch one are sent to a
//! single instance instead, the hub, and the leaf stays there because nobody else asks for it.
//!
//! Every instance samples the leaves of the transactions that it runs, and reports them to the hub.
//! The hub announces the key ranges of those that are busy. Ranges outlive splits; and each is
//! judged afresh by its present leaf, so one that has grown large and quiet is let go.
//!
//! The hub keeps its role for as long as it is a member. Instances that disagree for a moment about
//! it, or about the ranges, only move some pages.

mod busy;
mod traffic;

use std::sync::Arc;

use conclave_cluster::{Membership, View};
use conclave_mesh::Channel;
use conclave_pages::{LogPosition, Pages};
use conclave_runtime::Runtime;
use conclave_tree::{Latched, Want};
use conclave_types::{Epoch, Member, NodeId, codec};
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};

use self::busy::{BusyRanges, Census};
use self::traffic::{LeafTraffic, Sampler};
use crate::forward::Forwarder;
use crate::snapshot::Stamp;
use crate::{Footprint, Settings};

/// A new member listens for this many intervals before it supposes that there is no hub.
const INTERVALS_OF_LISTENING: u32 = 3;

#[derive(Serialize, Deserialize)]
enum Message {
    Report(Vec<LeafTraffic>),
    Announcement { since: Epoch, durable: LogPosition, ranges: BusyRanges },
}

/// Of two live members that both think they are the hub, the smaller of these is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hub {
    since: Epoch,
    member: Member,
}

#[derive(Default)]
struct Routes {
    hub: Option<Hub>,
    ranges: BusyRanges,
}

pub(crate) struct Placement {
    runtime: Runtime,
    membership: Membership,
    pages: Pages,
    forwarder: Arc<Forwarder>,
    settings: Settings,
    sampler: Sampler,
    routes: RwLock<Routes>,
    /// Used on the hub only.
    census: Mutex<Census>,
}

impl Placement {
    pub fn start(
        runtime: &Runtime,
        membership: &Membership,
        pages: &Pages,
        forwarder: &Arc<Forwarder>,
        settings: &Settings,
    ) -> Arc<Self> {
        let placement = Arc::new(Self {
            runtime: runtime.clone(),
            membership: membership.clone(),
            pages: pages.clone(),
            forwarder: forwarder.clone(),
            settings: settings.clone(),
            sampler: Sampler::default(),
            routes: RwLock::default(),
            census: Mutex::default(),
        });
        let weak = Arc::downgrade(&placement);
        membership.mesh().serve(Channel::Placement, move |from, message| {
            if let Some(placement) = weak.upgrade() {
                placement.receive(from, codec::decode(message).expect("a member sends only these"));
            }
        });
        if settings.forwarding {
            runtime.spawn(placement.clone().exchange());
            runtime.spawn(placement.clone().follow_membership());
        }
        placement
    }

    pub fn hub(&self) -> Option<Member> {
        self.routes.read().hub.map(|hub| hub.member)
    }

    pub fn busy_range_count(&self) -> usize {
        self.routes.read().ranges.len()
    }

    pub fn route(&self, footprint: &Footprint) -> Option<Member> {
        let routes = self.routes.read();
        let hub = routes.hub?.member;
        let elsewhere = hub != self.membership.me();
        (elsewhere && footprint.wants().any(|want| routes.ranges.contain(&want))).then_some(hub)
    }

    /// Takes note of a transaction's leaves, now and then.
    pub fn sample(&self, stamp: Stamp, origin: NodeId, wants: &[Want], latched: &Latched) {
        if self.settings.forwarding {
            self.sampler.sample(stamp, origin, wants, latched);
        }
    }

    fn receive(&self, from: Member, message: Message) {
        match message {
            Message::Report(leaves) if self.hub() == Some(self.membership.me()) => {
                self.census.lock().count(leaves);
            }
            Message::Report(_) => {}
            Message::Announcement { since, durable, ranges } => {
                self.forwarder.note_log_position(from, durable);
                let claimant = Hub { since, member: from };
                let mut routes = self.routes.write();
                let view = self.membership.view();
                let prevails = |hub: Hub| hub.member == from || claimant < hub;
                if view.contains(from) && routes.hub.is_none_or(prevails) {
                    *routes = Routes { hub: Some(claimant), ranges };
                }
            }
        }
    }

    /// Passes the role on the moment the hub dies, with the ranges as they were: the traffic that
    /// made them busy is about to come back all at once.
    async fn follow_membership(self: Arc<Self>) {
        let mut view = self.membership.view();
        while let Ok(next) = self.membership.view_after(view.epoch).await {
            view = next;
            let mut routes = self.routes.write();
            if routes.hub.is_some_and(|hub| !view.contains(hub.member)) {
                self.runtime.probe("placement: the hub died");
                routes.hub = Some(successor(&view));
                self.census.lock().inherit(routes.ranges.clone());
            }
        }
    }

    async fn exchange(self: Arc<Self>) {
        let interval = self.settings.placement_interval;
        for intervals in 1_u64.. {
            self.runtime.sleep(interval).await;
            if self.membership.is_evicted() {
                return;
            }
            let view = self.membership.view();
            let leaves = self.sampler.take_report();
            let hub = {
                let mut routes = self.routes.write();
                let listened = intervals >= u64::from(INTERVALS_OF_LISTENING);
                if routes.hub.is_none() && listened {
                    routes.hub = Some(successor(&view));
                }
                routes.hub
            };
            match hub {
                Some(hub) if hub.member == self.membership.me() => {
                    self.announce(hub, leaves, &view);
                }
                Some(hub) if !leaves.is_empty() => {
                    self.send(hub.member, &codec::encode(&Message::Report(leaves)));
                }
                _ => {}
            }
        }
    }

    fn announce(&self, hub: Hub, own_leaves: Vec<LeafTraffic>, view: &View) {
        let per_second = f64::from(self.settings.busy_touches_per_second);
        let ranges = {
            let mut census = self.census.lock();
            census.count(own_leaves);
            census.close_interval(per_second * self.settings.placement_interval.as_secs_f64())
        };
        let durable = self.pages.durable_position();
        let message = codec::encode(&Message::Announcement { since: hub.since, durable, ranges });
        view.members.iter().for_each(|&member| self.send(member, &message));
    }

    fn send(&self, to: Member, message: &[u8]) {
        self.membership.mesh().send(to, Channel::Placement, |buffer| buffer.extend(message));
    }
}

/// The last member, because the first is usually the control node: one death should not cost both.
fn successor(view: &View) -> Hub {
    Hub { since: view.epoch, member: *view.members.last().expect("a view has a member") }
}
