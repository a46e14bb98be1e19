//! What the members tell each home of its trees, and what the hub tells them of all homes.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_routing::Router;
use conclave_transaction::{Clutter, Database, Growth, Lookups, TreeId};
use conclave_types::{Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::budget::Budget;
use crate::crowding::Census;
use crate::memory::Memories;
use crate::remains::Remains;
use crate::retrieve::Retrievals;
use crate::usage::Usage;
use crate::{Compactor, Settings};

/// A silent home's last outlook counts for so many ticks. By then it has an heir.
const TICKS_OF_AN_OUTLOOK: u32 = 40;

/// What one member has seen of one home's trees in one tick.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Report {
    growth: Vec<(TreeId, Growth)>,
    /// What earlier homes had counted.
    handed_over: Vec<(TreeId, Growth)>,
    clutter: Vec<(TreeId, Clutter)>,
    lookups: Vec<(TreeId, Lookups)>,
    /// Pages that were read into a full cache.
    misses: u64,
    /// For the hub: the bytes that the member's runs may use, and how its own trees fare.
    own: Option<(u64, Outlook)>,
}

/// How the trees of one home fare, or those of all.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outlook {
    /// Whether flushes are.
    pub is_behind: bool,
    /// In order.
    pub warm_trees: Vec<TreeId>,
    /// For whoever is their next home.
    pub bequest: Vec<(TreeId, Growth)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    pub of_all: Outlook,
    /// The members that have just reported, and the memory of their runs.
    pub memories: Vec<(Member, u64)>,
}

/// What a home decides by. Only the hub has use for the last three.
#[derive(Default)]
pub(crate) struct Agenda {
    pub budget: Budget,
    pub retrievals: Retrievals,
    pub usage: Usage,
    pub remains: Remains,
    /// There is none while the cache is far from full.
    pub census: Option<Census>,
    memories: Memories,
    /// Those of the other members, and how many ticks ago they came.
    outlooks: BTreeMap<Member, (Outlook, u32)>,
    advice: Advice,
}

#[derive(Default)]
pub(crate) struct Reporter {
    /// At the last report.
    pages_read: u64,
    /// What other homes have counted of their trees.
    bequest: Vec<(TreeId, Growth)>,
}

impl Reporter {
    /// Puts what this member has seen of its own trees on its agenda, and returns the rest by their
    /// homes. One that is no home has its misses go to the `hub`.
    pub fn next(
        &mut self,
        router: &Router,
        agenda: &mut Agenda,
        settings: &Settings,
        home_of: impl Fn(TreeId) -> Option<Member>,
        hub: Option<Member>,
    ) -> BTreeMap<Member, Report> {
        let database = router.database();
        let (pages, meters) = (database.forest().pages().statistics(), database.meters());
        let read = pages.pages_read - std::mem::replace(&mut self.pages_read, pages.pages_read);
        let misses = if pages.evicted_pages > 0 { read } else { 0 };
        let (mut reports, mut sampled) = (BTreeMap::<Option<Member>, Report>::new(), 0);
        for it in meters.lookups.take() {
            sampled += it.1.all;
            reports.entry(home_of(it.0)).or_default().lookups.push(it);
        }
        // A scan or a recovery reads pages too.
        reports.entry(hub).or_default().misses =
            misses.min(sampled * database.settings().growth_sampling);
        for it in meters.growth.take() {
            reports.entry(home_of(it.0)).or_default().growth.push(it);
        }
        for it in meters.clutter.take() {
            let home = router.other_owner_of_scan(it.0, &it.1.start, it.1.direction);
            reports.entry(home).or_default().clutter.push(it);
        }
        let inherited = self.bequest.extract_if(.., |it| home_of(it.0).is_none());
        for it in inherited.chain(agenda.budget.take_gone(|tree| home_of(tree).is_some())) {
            reports.entry(home_of(it.0)).or_default().handed_over.push(it);
        }
        agenda.hear(reports.remove(&None).unwrap_or_default(), settings);
        reports.into_iter().filter_map(|(home, report)| Some((home?, report))).collect()
    }

    /// What has just become this member's own is kept for the next report.
    pub fn note_bequest(
        &mut self,
        bequest: &[(TreeId, Growth)],
        home_of: impl Fn(TreeId) -> Option<Member>,
    ) {
        self.bequest.retain(|it| home_of(it.0).is_none());
        self.bequest.extend(bequest.iter().filter(|it| home_of(it.0).is_some()));
    }
}

impl Report {
    fn has_news(&self) -> bool {
        let has_growth = !self.growth.is_empty() || !self.handed_over.is_empty();
        has_growth || !self.clutter.is_empty() || self.misses > 0
    }
}

impl Agenda {
    fn hear(&mut self, mut report: Report, settings: &Settings) {
        self.retrievals.hear(&mut report.growth, report.clutter);
        self.usage.hear(report.lookups, report.misses);
        self.budget.inherit(report.handed_over);
        self.budget.add(report.growth, settings);
        self.advice.of_all.is_behind |= self.budget.is_overdrawn(settings);
    }

    pub fn close_tick(&mut self, database: &Database, settings: &Settings) -> Outlook {
        let mut warm_trees = self.usage.close_tick();
        warm_trees.retain(|&tree| database.has_runs_of(tree));
        Outlook {
            is_behind: self.budget.is_overdrawn(settings),
            warm_trees,
            bequest: self.budget.bequest(),
        }
    }

    /// On the hub, once for each tick.
    fn advise(&mut self, mut of_all: Outlook) -> Advice {
        self.outlooks.retain(|_, (_, ticks)| *ticks < TICKS_OF_AN_OUTLOOK);
        for (other, ticks) in self.outlooks.values_mut() {
            *ticks += 1;
            of_all.is_behind |= other.is_behind;
            of_all.warm_trees.extend(&other.warm_trees);
            of_all.bequest.extend(&other.bequest);
        }
        of_all.warm_trees.sort_unstable();
        self.advice = Advice { of_all, memories: self.memories.close_tick() };
        self.advice.clone()
    }
}

impl Compactor {
    /// Sends the reports, and returns the hub's advice. One that is lost only puts a flush or a retrieval off.
    pub(crate) async fn exchange(
        &self,
        mut reports: BTreeMap<Member, Report>,
        outlook: Outlook,
        hub: Option<Member>,
        agenda: &Mutex<Agenda>,
    ) -> Option<Advice> {
        let (database, mesh) = (self.database(), self.membership().mesh());
        let mut for_hub = hub.and_then(|hub| reports.remove(&hub)).unwrap_or_default();
        for (&home, report) in reports.iter().filter(|(_, report)| report.has_news()) {
            drop(mesh.call(home, Channel::Growth, &codec::encode(report)));
        }
        let Some(hub) = hub else { return Some(agenda.lock().advise(outlook)) };
        let has_news = for_hub.has_news() || !outlook.bequest.is_empty();
        if !has_news && !database.meters().growth.is_too_fast() && !database.has_runs() {
            return None;
        }
        for_hub.own = Some((database.runs().memory(), outlook));
        let call = mesh.call(hub, Channel::Growth, &codec::encode(&for_hub));
        let reply = self.runtime().timeout(self.settings.retry_pause, call).await.ok()?.ok()?;
        Some(codec::decode(&reply).expect("a member answers only with advice"))
    }

    pub(crate) fn serve_reports(&self, agenda: &Arc<Mutex<Agenda>>) {
        let (agenda, settings) = (agenda.clone(), self.settings.clone());
        self.membership().mesh().serve_calls(Channel::Growth, move |from, message| {
            let mut report: Report = codec::decode(&message).expect("a member sends only reports");
            let mut agenda = agenda.lock();
            if let Some((memory, outlook)) = report.own.take() {
                agenda.memories.hear(from, memory);
                agenda.outlooks.insert(from, (outlook, 0));
            }
            agenda.hear(report, &settings);
            std::future::ready(codec::encode(&agenda.advice))
        });
    }
}
