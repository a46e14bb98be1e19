//! What the other members tell the hub of their trees, and what it answers.

use std::sync::Arc;

use conclave_mesh::Channel;
use conclave_transaction::{Clutter, Database, Growth, Lookups, TreeId};
use conclave_types::{Member, codec};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::budget::Budget;
use crate::memory::Memories;
use crate::retrieve::Retrievals;
use crate::usage::Usage;
use crate::{Compactor, Settings};

/// What one member has seen in one tick.
#[derive(Serialize, Deserialize)]
pub(crate) struct Report {
    growth: Vec<(TreeId, Growth)>,
    /// What it had counted while it was the hub.
    pub handed_over: Vec<(TreeId, Growth)>,
    clutter: Vec<(TreeId, Clutter)>,
    lookups: Vec<(TreeId, Lookups)>,
    /// Pages that were read into a full cache.
    misses: u64,
    /// The bytes that its runs may use.
    memory: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Advice {
    /// Whether the hub's flushes are.
    pub is_behind: bool,
    pub warm_trees: Vec<TreeId>,
    /// The members that have just reported, and the memory of their runs.
    pub memories: Vec<(Member, u64)>,
    /// For whoever is the next hub.
    pub bequest: Vec<(TreeId, Growth)>,
}

/// What the hub decides by.
#[derive(Default)]
pub(crate) struct Agenda {
    pub budget: Budget,
    pub retrievals: Retrievals,
    pub usage: Usage,
    pub memories: Memories,
    pub advice: Advice,
}

#[derive(Default)]
pub(crate) struct Reporter {
    /// At the last report.
    pages_read: u64,
}

impl Reporter {
    pub fn next(&mut self, database: &Database) -> Report {
        let pages = database.forest().pages().statistics();
        let read = pages.pages_read - std::mem::replace(&mut self.pages_read, pages.pages_read);
        let misses = if pages.evicted_pages > 0 { read } else { 0 };
        let lookups = Vec::from_iter(database.meters().lookups.take());
        // A scan or a recovery reads pages too.
        let sampled: u64 = lookups.iter().map(|(_, it)| it.all).sum();
        Report {
            growth: Vec::from_iter(database.meters().growth.take()),
            handed_over: Vec::new(),
            clutter: Vec::from_iter(database.meters().clutter.take()),
            lookups,
            misses: misses.min(sampled * database.settings().growth_sampling),
            memory: database.runs().memory(),
        }
    }
}

impl Agenda {
    pub fn hear(&mut self, mut report: Report, settings: &Settings) {
        self.retrievals.hear(&mut report.growth, report.clutter);
        self.usage.hear(report.lookups, report.misses);
        self.budget.inherit(report.handed_over);
        self.budget.add(report.growth, settings);
        self.advice.is_behind = self.budget.is_overdrawn(settings);
    }
}

impl Compactor {
    /// A report that is lost only puts a flush or a retrieval off.
    pub(crate) async fn report(&self, hub: Member, report: Report) -> Option<Advice> {
        let database = self.database();
        let has_growth = !report.growth.is_empty() || !report.handed_over.is_empty();
        let has_news = has_growth || !report.clutter.is_empty() || report.misses > 0;
        if !has_news && !database.meters().growth.is_too_fast() && !database.has_runs() {
            return None;
        }
        let call = self.membership().mesh().call(hub, Channel::Growth, &codec::encode(&report));
        let reply = self.runtime().timeout(self.settings.retry_pause, call).await.ok()?.ok()?;
        Some(codec::decode(&reply).expect("a member answers only with advice"))
    }

    pub(crate) fn serve_reports(&self, agenda: &Arc<Mutex<Agenda>>) {
        let (agenda, settings) = (agenda.clone(), self.settings.clone());
        self.membership().mesh().serve_calls(Channel::Growth, move |from, message| {
            let report: Report = codec::decode(&message).expect("a member sends only reports");
            let mut agenda = agenda.lock();
            agenda.memories.hear(from, report.memory);
            agenda.hear(report, &settings);
            std::future::ready(codec::encode(&agenda.advice))
        });
    }
}
