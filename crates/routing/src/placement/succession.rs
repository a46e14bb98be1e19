//! Who is to be the hub next.
//!
//! A hub that runs most of the work from its cache has most of the pages in use, and the redo.
//! So it names a standby, which keeps copies of them (see `conclave_pages`). If that is ready
//! when the hub dies or drains, the work stays together and merely goes to another address.
//! A second standby then moves up, and so the next hub is never without one.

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

/// A standby outlasts a lull this many times longer than work that stays at its origins, or is not cached.
const STRAIN_WEIGHT: u32 = 6;

/// What one instance did in one interval, or since it began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Load {
    pub commits: u64,
    /// Checks by transactions that were not committing writes.
    pub readers: u64,
    pub pages_read: u64,
    /// At the end.
    pub pages_cached: u64,
}

impl Load {
    pub fn since(self, earlier: Self) -> Self {
        Self {
            commits: self.commits - earlier.commits,
            readers: self.readers - earlier.readers,
            pages_read: self.pages_read - earlier.pages_read,
            ..self
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Standby {
    member: Member,
    is_ready: bool,
}

/// In the order of succession.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Standbys([Option<Standby>; 2]);

impl Standbys {
    fn on_duty(self, view: &View) -> impl Iterator<Item = Standby> {
        self.0.into_iter().flatten().filter(|it| view.is_on_duty(it.member))
    }

    pub fn first_ready(self, view: &View) -> Option<Member> {
        self.on_duty(view).find(|it| it.is_ready).map(|it| it.member)
    }

    /// Those that are left once `heir` is the hub.
    pub fn after(self, heir: Member, view: &View) -> Self {
        let other = self.on_duty(view).find(|it| it.member != heir);
        Self([other.map(|it| Standby { is_ready: false, ..it }), None])
    }
}

/// What the hub remembers of its standby.
#[derive(Default)]
pub(super) struct Succession {
    intervals: u32,
    /// For how much longer the hub counts as running most of the work.
    has_most_work_for: Duration,
    standbys: Standbys,
}

impl Succession {
    /// The work that called for these standbys is about to come here.
    pub fn inheriting(standbys: Standbys) -> Self {
        let has_most_work_for = if standbys.0[0].is_some() { LINGER } else { Duration::ZERO };
        Self { intervals: 0, has_most_work_for, standbys }
    }

    pub fn has_most_work(&self) -> bool {
        !self.has_most_work_for.is_zero()
    }

    pub fn hear(&mut self, from: Member, is_ready: bool) {
        if let Some(standby) = self.standbys.0.iter_mut().flatten().find(|it| it.member == from) {
            standby.is_ready = is_ready;
        }
    }
}

/// The standby, or else the last member. The first is usually the control node, and one death
/// should not cost both.
pub(super) fn successor(view: &View, standbys: Standbys) -> Hub {
    let named = standbys.first_ready(view).or(standbys.on_duty(view).next().map(|it| it.member));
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
        let standbys = self.routes.read().standbys;
        standbys.first_ready(&self.membership.view())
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
            if !is_needed || self.standby().is_some() {
                return;
            }
            self.runtime.sleep(self.settings.placement_interval / 4).await;
        }
    }

    fn calls_for_standby(&self, succession: &Succession) -> bool {
        match self.settings.standby {
            StandbyPolicy::Never => false,
            StandbyPolicy::UnderLoad => succession.has_most_work(),
            StandbyPolicy::Always => true,
        }
    }

    pub(super) fn name_standbys(
        &self,
        Judge { succession, loads, .. }: &mut Judge,
        own: Load,
        view: &View,
    ) -> Standbys {
        let interval = self.settings.placement_interval;
        succession.has_most_work_for = match has_most_work(own, loads, interval) {
            Some(true) => LINGER,
            Some(false) => succession.has_most_work_for.saturating_sub(STRAIN_WEIGHT * interval),
            None => succession.has_most_work_for.saturating_sub(interval),
        };
        succession.intervals = succession.intervals.saturating_add(1);
        let has_settled =
            succession.intervals > INTERVALS_OF_SETTLING || self.is_leaving.load(Ordering::Relaxed);
        let mut named = Vec::from_iter(succession.standbys.on_duty(view));
        // One at a time, as each borrows all the pages in use.
        if has_settled && named.iter().all(|it| it.is_ready) {
            let is_free = |it: &Member| {
                *it != self.membership.me() && named.iter().all(|named| named.member != *it)
            };
            let member = view.on_duty().rfind(is_free);
            named.extend(member.map(|member| Standby { member, is_ready: false }));
        }
        let rate = own.commits as f64 / interval.as_secs_f64();
        // It stays up to a higher rate than that at which it is named, since naming one costs much.
        let leeway = if succession.standbys.0[1].is_some() { 1.5 } else { 1.0 };
        if self.settings.second_standby_rate_max.is_some_and(|most| rate > leeway * f64::from(most))
        {
            named.truncate(1);
        }
        named.retain(|_| self.calls_for_standby(succession));
        succession.standbys = Standbys([0, 1].map(|place| named.get(place).copied()));
        succession.standbys
    }

    /// Follows the hub if it has named this instance. Returns whether this is ready to replace it.
    pub(super) fn play_standby(&self) -> bool {
        let Routes { hub, standbys, .. } = *self.routes.read();
        let is_me = |it: &Option<Standby>| it.is_some_and(|it| it.member == self.membership.me());
        match hub.zip(standbys.0.iter().position(is_me)) {
            Some((hub, 0)) => self.forest.pages().stand_by_for(Some(hub.member)),
            Some((hub, _)) => self.forest.pages().stand_second_for(hub.member),
            None => self.forest.pages().stand_by_for(None),
        }
    }
}
