//! Who is to be the hub next.
//!
//! A hub that runs most of the work from its cache has most of the pages in use, and the redo.
//! So it names a standby, which keeps copies of them (see `conclave_pages`). If that is ready
//! when the hub dies or drains, the work stays together and merely goes to another address.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_cluster::View;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::hot::LINGER;
use super::{Hub, Judge, Placement, Routes};
use crate::StandbyPolicy;

/// With fewer, a recovery from the disks is quick.
const LEAST_COMMITS_PER_SECOND: f64 = 500.0;

/// More than this from disk means that the pages in use are not all cached.
const MOST_PAGES_READ_PER_COMMIT: f64 = 0.1;

/// In one interval, on one instance.
const IDLE_TRANSACTIONS: u64 = 20;

/// Fewer pages than this are moved in a moment.
const PAGES_WORTH_FOLLOWING: u64 = 3_000;

/// A new hub has enough to do for this many intervals, without lending a standby its pages.
const INTERVALS_OF_SETTLING: u32 = 12;

/// A standby outlasts a lull this many times longer than work that is spread, or not cached.
const STRAIN_WEIGHT: u32 = 6;

/// What one instance did in one interval, or since it began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub commits: u64,
    /// Checks by transactions that were not committing writes.
    pub readers: u64,
    pub pages_read: u64,
    pub pages_evicted: u64,
    /// At the end.
    pub pages_cached: u64,
}

impl Load {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            commits: self.commits - earlier.commits,
            readers: self.readers - earlier.readers,
            pages_read: self.pages_read - earlier.pages_read,
            pages_evicted: self.pages_evicted - earlier.pages_evicted,
            ..self
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Standby {
    pub member: Member,
    pub is_ready: bool,
}

/// What the hub remembers of its standby.
#[derive(Default)]
pub(super) struct Succession {
    intervals: u32,
    /// For how much longer the hub counts as running most of the work.
    has_most_work_for: Duration,
    standby: Option<Standby>,
}

impl Succession {
    pub fn hear(&mut self, from: Member, is_ready: bool) {
        if let Some(standby) = self.standby.as_mut().filter(|it| it.member == from) {
            standby.is_ready = is_ready;
        }
    }
}

/// The standby, or else the last member. The first is usually the control node, and one death
/// should not cost both.
pub(super) fn successor(view: &View, standby: Option<Standby>) -> Hub {
    let named = standby.map(|it| it.member).filter(|&it| view.is_on_duty(it));
    let member = named.or(view.on_duty().next_back()).expect("somebody is on duty");
    Hub { since: view.epoch, precedence: 0, member }
}

/// The member that had better be the hub, if all is idle and it is not: the one that has most of
/// the cached pages, as after a bulk load. The traffic that follows will find them in place.
pub(super) fn better_hub(hub: Member, loads: &BTreeMap<Member, Load>) -> Option<Member> {
    let cached: u64 = loads.values().map(|load| load.pages_cached).sum();
    let is_idle = loads.values().all(|load| load.commits + load.readers <= IDLE_TRANSACTIONS);
    let (&fullest, load) = loads.iter().max_by_key(|(_, load)| load.pages_cached)?;
    let has_most = load.pages_cached > cached * 3 / 4 && cached > PAGES_WORTH_FOLLOWING;
    (is_idle && has_most && fullest != hub).then_some(fullest)
}

/// Whether the hub runs most of the work, and from its cache. Nothing, if there is too little to tell.
fn has_most_work(own: Load, all: &BTreeMap<Member, Load>, interval: Duration) -> Option<bool> {
    let commits = all.values().map(|load| load.commits).sum::<u64>() as f64;
    let is_cached = own.pages_read as f64 <= MOST_PAGES_READ_PER_COMMIT * commits;
    let can_tell = commits >= LEAST_COMMITS_PER_SECOND * interval.as_secs_f64();
    can_tell.then_some(is_cached && own.commits as f64 > commits / 2.0)
}

impl Placement {
    pub fn standby(&self) -> Option<Member> {
        self.routes.read().standby.filter(|it| it.is_ready).map(|it| it.member)
    }

    /// For an instance that is about to drain: waits until it is no hub, or can be done without.
    pub async fn await_standby(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.forest.pages().hurry_standby();
        loop {
            let view = self.membership.view();
            let is_needed = self.hub() == Some(self.membership.me())
                && self.calls_for_standby(&self.judge.lock().succession)
                && view.on_duty().any(|member| member != self.membership.me());
            if !is_needed || self.standby().is_some_and(|it| view.is_on_duty(it)) {
                return;
            }
            self.runtime.sleep(self.settings.placement_interval / 4).await;
        }
    }

    fn calls_for_standby(&self, succession: &Succession) -> bool {
        match self.settings.standby {
            StandbyPolicy::Never => false,
            StandbyPolicy::UnderLoad => !succession.has_most_work_for.is_zero(),
            StandbyPolicy::Always => true,
        }
    }

    pub(super) fn name_standby(
        &self,
        Judge { succession, loads, .. }: &mut Judge,
        own: Load,
        view: &View,
    ) -> Option<Standby> {
        let interval = self.settings.placement_interval;
        succession.has_most_work_for = match has_most_work(own, loads, interval) {
            Some(true) => LINGER,
            Some(false) => succession.has_most_work_for.saturating_sub(STRAIN_WEIGHT * interval),
            None => succession.has_most_work_for.saturating_sub(interval),
        };
        succession.intervals = succession.intervals.saturating_add(1);
        let has_settled =
            succession.intervals > INTERVALS_OF_SETTLING || self.is_leaving.load(Ordering::Relaxed);
        let another = || {
            let member = view.on_duty().rfind(|&member| member != self.membership.me())?;
            Some(Standby { member, is_ready: false })
        };
        let standby = succession.standby.filter(|it| view.is_on_duty(it.member));
        let is_called_for = has_settled && self.calls_for_standby(succession);
        succession.standby = standby.or_else(another).filter(|_| is_called_for);
        succession.standby
    }

    /// Follows the hub if it has named this instance. Returns whether this is ready to replace it.
    pub(super) fn play_standby(&self) -> bool {
        let Routes { hub, standby, .. } = *self.routes.read();
        let is_named = standby.is_some_and(|it| it.member == self.membership.me());
        self.forest.pages().stand_by_for(hub.filter(|_| is_named).map(|hub| hub.member))
    }
}
