//! Sharing the cache between pages and runs.
//!
//! The hub and its warm spare need their memory for pages. The other members hold next to none, but do
//! nearly all the look-ups in runs. So runs get whatever pages leave unused, and a member whose pages
//! are idle gives most of them up. Those that are left with too little have the others look for them.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_types::{BLOCK_SIZE, Member};

use crate::Compactor;

/// The eighths of the cache that pages must leave to runs, if those can use them.
const EIGHTHS_WHILE_PAGES_ARE_WANTED: u64 = 1;
const EIGHTHS_WHILE_PAGES_ARE_IDLE: u64 = 6;

/// Pages are idle once they have come in at no more than this rate, for so long.
const IDLE_PAGES_PER_SECOND: f64 = 500.0;
const IDLE_AFTER: Duration = Duration::from_secs(3);

/// What pages may take between two looks.
const MARGIN_PARTS: u64 = 32;

/// A proxy has so many times the memory of those that it serves, so nobody is both.
const PROXY_ADVANTAGE: u64 = 2;
/// A member that has been silent for so many ticks is no proxy.
const SILENT_TICKS_MAX: u32 = 2;

/// A newcomer counts as warm after so long, whatever it has loaded.
const WARMING_MAX: Duration = Duration::from_secs(60);

/// What the hub has heard of each member's memory for runs, and how many ticks ago.
#[derive(Default)]
pub(crate) struct Memories(BTreeMap<Member, (u64, u32)>);

impl Memories {
    pub fn hear(&mut self, member: Member, bytes: u64) {
        self.0.insert(member, (bytes, 0));
    }

    pub fn close_tick(&mut self) -> Vec<(Member, u64)> {
        self.0.values_mut().for_each(|(_, ticks)| *ticks += 1);
        self.0.retain(|_, (_, ticks)| *ticks <= SILENT_TICKS_MAX);
        self.0.iter().map(|(&member, &(bytes, _))| (member, bytes)).collect()
    }
}

impl Compactor {
    /// Whether this member has joined a running cluster, and is still loading its filters. Without them each look-up reads
    /// every layer, so it has others look for it, and had better get no clients. The control node never says so, lest all do.
    pub fn is_cold(&self) -> bool {
        let database = self.database();
        self.is_cold.get() && database.membership().view().control != database.me()
    }

    pub(crate) fn warm_up_as_a_newcomer(&self) {
        let (compactor, view) = (self.clone(), self.database().membership().view());
        if view.members_since == view.founded || view.control == self.database().me() {
            return;
        }
        self.is_cold.set(true);
        self.runtime().spawn(async move {
            let (database, runtime) = (compactor.database(), compactor.runtime());
            let warm_up = async {
                if database.read_manifests().await.is_ok() && database.has_runs() {
                    // By then the runs have their share of the memory.
                    runtime.sleep(compactor.settings.tick).await;
                    database.runs().warm_up().await;
                    runtime.probe("memory: a newcomer has loaded its filters");
                }
            };
            runtime.timeout(WARMING_MAX, warm_up).await.ok();
            compactor.is_cold.set(false);
        });
    }

    pub(crate) fn choose_proxies(&self, memories: &[(Member, u64)]) {
        let (database, store) = (self.database(), self.database().runs());
        let most = memories.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0);
        let is_needy = self.is_cold()
            || store.is_short_of_memory() && most / PROXY_ADVANTAGE >= store.memory();
        let wants_any = is_needy || self.runtime().buggify("memory: anybody is a proxy");
        let is_fit = |&&(member, bytes): &&(Member, u64)| {
            wants_any && member != database.me() && (bytes >= most / 4 * 3 || !is_needy)
        };
        database.set_proxies(memories.iter().filter(is_fit).map(|it| it.0).collect());
    }

    pub(crate) async fn keep_sharing_memory(self) {
        let (pages, store) = (self.database().forest().pages(), self.database().runs());
        let (mut arrivals, mut wanted_at) = (pages.arrivals(), self.runtime().now());
        loop {
            self.runtime().sleep(self.settings.tick).await;
            let arrived = pages.arrivals() - std::mem::replace(&mut arrivals, pages.arrivals());
            let rate = arrived as f64 / self.settings.tick.as_secs_f64();
            let owners = self.router.owners();
            let has_rows = owners.is_empty() || owners.contains(&self.database().me());
            if rate > IDLE_PAGES_PER_SECOND || has_rows {
                wanted_at = self.runtime().now();
            }
            let eighths = match self.runtime().now() - wanted_at >= IDLE_AFTER {
                true => EIGHTHS_WHILE_PAGES_ARE_IDLE,
                false => EIGHTHS_WHILE_PAGES_ARE_WANTED,
            };
            let cache = pages.statistics().cache_capacity * BLOCK_SIZE as u64;
            let of_runs =
                self.database().known_manifests().values().map(|it| it.levels.bytes()).sum();
            let spare = pages.spare_memory((cache / 8 * eighths).min(of_runs));
            store.set_memory(
                spare.saturating_sub(cache / MARGIN_PARTS).max(self.settings.least_memory),
            );
        }
    }
}
