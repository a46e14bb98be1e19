//! What the members report to the hub, and how it makes the next routes of that.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_cluster::View;
use conclave_profile::{Profile, Wait};
use conclave_runtime::Runtime;
use conclave_transaction::{Database, Footprint, TreeId};
use conclave_types::{Epoch, Member};
use serde::{Deserialize, Serialize};

use super::divider::{Divider, Samples, Survey};
use super::groups::Ties;
use super::hot::HeatMap;
use super::planner::{Planner, Scene};
use super::routes::{Hub, Routes};
use super::succession::Succession;
use super::traffic::Demand;
use crate::Settings;

/// A member is given no trees before it has made so many reports.
const REPORTS_OF_A_NEWCOMER: u32 = 8;

/// One that has made none for so many intervals is silent.
const INTERVALS_OF_SILENCE: u32 = 3;

/// A call that goes by itself costs all members together about three times as much as one of a chain. Fewer gain nothing by that.
const MEMBERS_FOR_SINGLE_CALLS: usize = 5;

/// What one instance saw in one interval.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub standing: Standing,
    pub trees: Vec<(TreeId, Demand)>,
    pub footprints: Vec<(Footprint, u64)>,
    /// Those of long pipelines, with their numbers of calls.
    pub pipelined: Vec<(Footprint, u64)>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Standing {
    pub load: Load,
    /// The home that it is ready to replace.
    pub stands_in_for: Option<Member>,
    pub is_leaving: bool,
    pub is_recovering: bool,
}

/// What one instance did in one interval, or since it began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub commits: u64,
    /// Checks by transactions that were not committing writes.
    pub readers: u64,
    pub pages_read: u64,
    /// From other caches.
    pub pages_in: u64,
    /// To other caches, just after they had come. Pages that are left over from earlier work do not count: they
    /// leave one by one, for as long as their new home takes to need them.
    pub pages_out: u64,
    /// Always zero. A hub of release 0.6 or before would give its role to the member that has most.
    pub pages_cached: u64,
    /// It is sent beside the rest, from level 7 on.
    #[serde(skip)]
    pub strain: Strain,
}

/// Where the time of one instance's requests went, in microseconds. The sums are estimated from a sample.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Strain {
    /// By its own clients, wherever their requests ran.
    pub waited: u64,
    /// On the requests that it ran, and of that in waiting for pages from other caches.
    pub worked: u64,
    pub paging: u64,
    /// How long one request has lately waited in its queue.
    pub queue: u64,
}

impl Strain {
    pub fn between(earlier: &Profile, profile: &Profile, queue: Duration) -> Self {
        let own = profile.own.since(earlier.own);
        let all = own.plus(profile.for_others.since(earlier.for_others));
        Self {
            waited: own.total() - own[Wait::Client],
            worked: all.total() - all[Wait::Client] - all[Wait::Forwarding],
            paging: all[Wait::PageTransfer],
            queue: queue.as_micros() as u64,
        }
    }
}

impl Load {
    pub fn total(database: &Database) -> Self {
        let (counts, pages) = (database.counts(), database.forest().pages().statistics());
        Self {
            commits: counts.commits,
            readers: counts.checks,
            pages_read: pages.pages_read,
            pages_in: pages.transfers_in,
            pages_out: pages.contended_transfers_out,
            pages_cached: 0,
            strain: Strain::default(),
        }
    }

    pub fn since(self, earlier: Self) -> Self {
        Self {
            commits: self.commits - earlier.commits,
            readers: self.readers - earlier.readers,
            pages_read: self.pages_read - earlier.pages_read,
            pages_in: self.pages_in - earlier.pages_in,
            pages_out: self.pages_out - earlier.pages_out,
            ..self
        }
    }
}

/// The last that was heard of a member.
#[derive(Default)]
pub(super) struct Heard {
    pub standing: Standing,
    reports: u32,
    intervals_ago: u32,
    /// Its connections that have long pipelines.
    pipelines: u32,
}

/// What only the hub knows.
#[derive(Default)]
pub(super) struct Judge {
    /// The term of office in which it has learnt all this.
    hub: Option<Hub>,
    heat_map: HeatMap,
    ties: Ties,
    /// Whether pipelines are so many that they tie nothing.
    has_many_pipelines: bool,
    pub divider: Divider,
    pub planner: Planner,
    members: BTreeMap<Member, Heard>,
    members_since: Epoch,
    succession: Succession,
}

impl Judge {
    /// A new hub goes on from the `routes` of the last.
    pub fn hear(
        &mut self,
        from: Member,
        (mut report, mut samples): (Report, Samples),
        routes: &Routes,
    ) {
        if self.hub != routes.hub {
            let heat_map = HeatMap::inheriting(&routes.trees.hot);
            *self = Self { hub: routes.hub, heat_map, ..Self::default() };
        }
        self.heat_map.count(from.node, &report.trees);
        self.heat_map.count_commits(&report.footprints);
        self.ties.transactions.count(report.footprints);
        if self.has_many_pipelines {
            samples.sequels.clear();
        } else {
            self.ties.pipelines.count(report.pipelined);
        }
        let pipelines = samples.pipelines;
        self.divider.hear(samples);
        let heard = self.members.entry(from).or_default();
        let reports = heard.reports.saturating_add(1);
        report.standing.load.strain = heard.standing.load.strain;
        *heard = Heard { standing: report.standing, reports, intervals_ago: 0, pipelines };
    }

    /// It comes just before that member's report.
    pub fn hear_of_strain(&mut self, from: Member, strain: Strain) {
        self.members.entry(from).and_modify(|heard| heard.standing.load.strain = strain);
    }

    fn count_pipelines(&mut self, runtime: &Runtime, settings: &Settings) {
        let count: usize = self.members.values().map(|it| it.pipelines as usize).sum();
        let many = settings.spread_pipelines as usize * runtime.parallelism();
        // They stay many down to half, and without one member.
        let leeway = usize::from(self.has_many_pipelines);
        self.has_many_pipelines =
            count >= many >> leeway && self.members.len() + leeway >= MEMBERS_FOR_SINGLE_CALLS;
        if self.has_many_pipelines {
            runtime.probe("placement: pipelines were too many to tie anything");
            self.ties.pipelines = Default::default();
        }
    }

    /// The routes that follow `last`, and any survey that is due. The hub must have heard itself. It gives
    /// way to any member whose way to the disks is far `quicker`.
    pub fn close_interval(
        &mut self,
        last: &Routes,
        (view, quicker, ailing): (&View, Option<Member>, &[Member]),
        runtime: &Runtime,
        settings: &Settings,
    ) -> (Routes, Option<Survey>) {
        let hub = last.hub.expect("only the hub judges");
        self.members.retain(|&member, _| view.contains(member));
        let heir = quicker.or_else(|| heir_on_a_whim(runtime, view));
        if let Some(member) = heir.filter(|&heir| view.is_on_duty(heir)) {
            tracing::info!(%member, "the hub hands its role to a member that reaches the disks far sooner");
            runtime.probe("placement: the hub handed its role on");
            let heir = Hub { precedence: hub.precedence - 1, member, ..hub };
            return (Routes { hub: Some(heir), map: last.map.clone(), ..Routes::default() }, None);
        }
        if runtime.buggify("placement: forget the hot trees for no reason") {
            self.heat_map = HeatMap::default();
        }
        let trees = self
            .heat_map
            .close_interval(settings.placement_interval, settings.hot_writes_per_second);
        if !trees.hot.is_empty() {
            runtime.probe("placement: a tree was hot");
        }
        let mut routes = Routes { trees, ..last.clone() };
        let settled = self.members.iter().filter(|&(&member, heard)| {
            view.is_on_duty(member) && heard.reports >= REPORTS_OF_A_NEWCOMER
        });
        let loads = settled.map(|(&member, heard)| (member, heard.standing.load)).collect();
        let has_same_members =
            std::mem::replace(&mut self.members_since, view.members_since) == view.members_since;
        let is_calm = has_same_members
            && view.members.iter().all(|member| {
                let heard = self.members.get(member).filter(|_| view.is_on_duty(*member));
                heard.is_some_and(|it| {
                    it.intervals_ago < INTERVALS_OF_SILENCE
                        && !it.standing.is_leaving
                        && !it.standing.is_recovering
                })
            });
        let scene = Scene {
            runtime,
            settings,
            hub: hub.member,
            trees: &routes.trees,
            loads: &loads,
            is_calm,
        };
        self.count_pipelines(runtime, settings);
        let mut groups = self.ties.close_interval();
        groups.retain(|group| group.trees().any(|tree| scene.trees.is_hot(tree)));
        let survey = self.divider.close_interval(&mut groups, &routes.map, &scene);
        self.planner.close_interval(&mut routes.map, &groups, &scene);
        self.divider.divide_on_a_whim(&mut routes.map, &scene);
        routes.backings =
            self.succession.close_interval(&routes, &self.members, (view, ailing), settings);
        self.members
            .values_mut()
            .for_each(|it| it.intervals_ago = it.intervals_ago.saturating_add(1));
        (routes, survey)
    }
}

fn heir_on_a_whim(runtime: &Runtime, view: &View) -> Option<Member> {
    let has_whim = runtime.buggify("placement: hand the role on for no reason");
    let index = has_whim.then(|| runtime.random_in(0..8 * view.members.len() as u64))?;
    view.members.get(index as usize).copied()
}
