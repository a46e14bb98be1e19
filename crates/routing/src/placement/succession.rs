//! Who is to take each home's place.
//!
//! A home that runs much work from its cache has the pages in use, and their redo. So it gets a warm spare,
//! which keeps copies of them (see `conclave_pages`). If that is ready when the home dies or drains, the
//! work stays together and merely goes to another address. A member stands by for one home at most.
//! A hub that is the only home has a second warm spare, which then moves up, so the next is never without one.
//! Of the two, one that is ready goes first, then one of another zone, and then one that is well.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_cluster::View;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::Placement;
use super::hot::LINGER;
use super::judge::{Heard, Load};
use super::routes::Routes;
use crate::{Settings, WarmSparePolicy};

/// With fewer, a recovery from the disks is quick.
const LEAST_COMMITS_PER_SECOND: f64 = 500.0;

/// More than this from disk means that the pages in use are not all cached.
const MOST_PAGES_READ_PER_COMMIT: f64 = 0.1;

/// A new home has enough to do for this many intervals, without a warm spare's reads of the vote disks.
const INTERVALS_OF_SETTLING: u32 = 4;

/// A warm spare outlasts a lull this many times longer than work that stays at its origins, or is not cached.
const STRAIN_WEIGHT: u32 = 6;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct WarmSpare {
    member: Member,
    is_ready: bool,
}

/// In the order of succession.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct WarmSpares([Option<WarmSpare>; 2]);

impl WarmSpares {
    fn of(mut named: impl Iterator<Item = WarmSpare>) -> Self {
        Self([named.next(), named.next()])
    }

    fn all(self) -> impl Iterator<Item = WarmSpare> {
        self.0.into_iter().flatten()
    }

    fn on_duty(self, view: &View) -> impl Iterator<Item = WarmSpare> {
        self.all().filter(|it| view.is_on_duty(it.member))
    }

    fn add(&mut self, member: Member) {
        *self = Self::of(self.all().chain([WarmSpare { member, is_ready: false }]));
    }

    /// The members choose the heir, and the warm spares who recovers. This way both choose the first.
    fn fittest_first(mut self, home: Member, view: &View, ailing: &[Member]) -> Self {
        let fitness = |WarmSpare { member, is_ready }| {
            (is_ready, are_apart(view, home, member), !ailing.contains(&member))
        };
        self.0.sort_by_key(|it| Reverse(it.map(fitness)));
        self
    }

    pub fn first_ready(self, view: &View) -> Option<Member> {
        self.on_duty(view).find(|it| it.is_ready).map(|it| it.member)
    }

    pub fn heir(self, view: &View) -> Option<Member> {
        self.first_ready(view).or(self.on_duty(view).next().map(|it| it.member))
    }

    /// Those that are left once `heir` is the home.
    pub fn after(self, heir: Member, view: &View) -> Self {
        let others = self.on_duty(view).filter(|it| it.member != heir);
        Self::of(others.take(1).map(|it| WarmSpare { is_ready: false, ..it }))
    }
}

/// What is done about a home's failure.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Backing {
    pub warm_spares: WarmSpares,
    /// It runs much of the others' work, from its cache.
    pub is_busy: bool,
}

impl WarmSparePolicy {
    fn calls_for_one(self, is_busy: bool) -> bool {
        self == Self::Always || self == Self::UnderLoad && is_busy
    }
}

/// What the hub remembers of each home.
#[derive(Default)]
pub(super) struct Succession(BTreeMap<Member, Tenure>);

#[derive(Default)]
pub(super) struct Tenure {
    intervals: u32,
    /// For how much longer it counts as busy.
    is_busy_for: Duration,
}

impl Succession {
    /// The backings that follow those in `routes`.
    pub fn close_interval(
        &mut self,
        routes: &Routes,
        members: &BTreeMap<Member, Heard>,
        (view, ailing): (&View, &[Member]),
        settings: &Settings,
    ) -> BTreeMap<Member, Backing> {
        let (homes, interval) = (routes.homes(), settings.placement_interval);
        let standing = |member| members.get(&member).map(|it| it.standing);
        let origins = members.iter().filter(|(member, _)| !homes.contains(member));
        let at_origins: u64 = origins.map(|(_, it)| it.standing.load.commits).sum();
        self.0.retain(|home, _| homes.contains(home));
        let (mut backings, mut wanting) = (BTreeMap::new(), Vec::new());
        for &home in &homes {
            let (last, own) = (routes.backing(home), standing(home).unwrap_or_default());
            // The work of the home that it has replaced is about to come here.
            let is_busy_for = if last.is_busy { LINGER } else { Duration::ZERO };
            let tenure = self.0.entry(home).or_insert(Tenure { intervals: 0, is_busy_for });
            let is_busy = tenure.close_interval(own.load, at_origins, interval);
            let rate = own.load.commits as f64 / interval.as_secs_f64();
            // It stays up to a higher rate than that at which it is named, since naming one costs much.
            let leeway = if last.warm_spares.0[1].is_some() { 1.5 } else { 1.0 };
            let has_second = homes.len() == 1
                && settings
                    .second_warm_spare_rate_max
                    .is_none_or(|most| rate <= leeway * f64::from(most));
            let most = if settings.standby.calls_for_one(is_busy) {
                1 + usize::from(has_second)
            } else {
                0
            };
            let review = |it: WarmSpare| WarmSpare {
                is_ready: standing(it.member)
                    .map_or(it.is_ready, |it| it.stands_in_for == Some(home)),
                ..it
            };
            // One that was named while the other zones were away gives way to a member of those.
            let is_taken = |it| {
                routes
                    .backings
                    .values()
                    .flat_map(|it| it.warm_spares.all())
                    .any(|standby| standby.member == it)
            };
            let has_better = view.on_duty().any(|it| are_apart(view, home, it) && !is_taken(it));
            let stays = |it: &WarmSpare| !has_better || are_apart(view, home, it.member);
            let warm_spares =
                WarmSpares::of(last.warm_spares.on_duty(view).filter(stays).take(most).map(review))
                    .fittest_first(home, view, ailing);
            let has_settled = tenure.intervals > INTERVALS_OF_SETTLING || own.is_leaving;
            // For a home that is leaving, each borrows all the pages in use.
            if has_settled
                && warm_spares.all().count() < most
                && (!own.is_leaving || warm_spares.all().all(|it| it.is_ready))
            {
                wanting.push(home);
            }
            backings.insert(home, Backing { warm_spares, is_busy });
        }
        wanting.into_iter().for_each(|home| name_warm_spare(home, &mut backings, view, ailing));
        backings
    }
}

impl Tenure {
    /// A member's own judgement of whether the others wait for it, as they do for a busy home that has no warm spare too.
    pub fn is_waited_for(&mut self, own: Load, is_home: bool, interval: Duration) -> bool {
        let load = Load { commits: if is_home { own.commits } else { 0 }, ..Load::default() };
        self.close_interval(load, 0, interval) && is_home
    }

    /// Returns whether the home is busy.
    fn close_interval(&mut self, own: Load, at_origins: u64, interval: Duration) -> bool {
        let commits = (own.commits + at_origins) as f64;
        let is_cached = own.pages_read as f64 <= MOST_PAGES_READ_PER_COMMIT * commits;
        self.is_busy_for = if commits < LEAST_COMMITS_PER_SECOND * interval.as_secs_f64() {
            self.is_busy_for.saturating_sub(interval)
        } else if is_cached && own.commits > at_origins {
            LINGER
        } else {
            self.is_busy_for.saturating_sub(STRAIN_WEIGHT * interval)
        };
        self.intervals = self.intervals.saturating_add(1);
        !self.is_busy_for.is_zero()
    }
}

/// Whether the loss of one zone leaves one of the two.
fn are_apart(view: &View, one: Member, other: Member) -> bool {
    view.zones.of_node(one.node) != view.zones.of_node(other.node)
}

/// Those of another zone are named first, then those that are no homes, which have more to spare, and then those that are well.
fn name_warm_spare(
    home: Member,
    backings: &mut BTreeMap<Member, Backing>,
    view: &View,
    ailing: &[Member],
) {
    let taken = BTreeSet::from_iter(
        backings.values().flat_map(|it| it.warm_spares.all()).map(|it| it.member),
    );
    let free = view.on_duty().filter(|it| *it != home && !taken.contains(it));
    let mut named = free.max_by_key(|it| {
        (are_apart(view, home, *it), !backings.contains_key(it), !ailing.contains(it), *it)
    });
    // All the others stand by for each other, so it joins their ring.
    if named.is_none()
        && !taken.contains(&home)
        && let Some((_, other)) =
            backings.iter_mut().find(|it| *it.0 != home && it.1.warm_spares.0[0].is_some())
    {
        named = std::mem::take(&mut other.warm_spares).all().next().map(|it| it.member);
        other.warm_spares.add(home);
    }
    named.into_iter().for_each(|member| backings.entry(home).or_default().warm_spares.add(member));
}

impl Placement {
    pub fn warm_spare_of(&self, home: Member) -> Option<Member> {
        self.routes().backing(home).warm_spares.first_ready(&self.membership.view())
    }

    /// For an instance that is about to drain: waits until it is no home, or can be done without.
    pub async fn await_warm_spare(&self) {
        let me = self.membership.me();
        self.is_leaving.store(true, Ordering::Relaxed);
        self.forest.pages().hurry_warm_spare();
        while self.homes().contains(&me)
            && self.settings.standby.calls_for_one(self.routes().backing(me).is_busy)
            && self.membership.view().on_duty().any(|member| member != me)
            && self.warm_spare_of(me).is_none()
        {
            self.runtime.sleep(self.settings.placement_interval / 4).await;
        }
    }

    pub fn stay(&self) {
        self.is_leaving.store(false, Ordering::Relaxed);
    }

    /// Follows the home that it has been named for. Returns that one, if this is ready to replace it.
    pub(super) fn play_warm_spare(&self, routes: &Routes) -> Option<Member> {
        let (pages, me) = (self.forest.pages(), self.membership.me());
        let role = routes.backings.iter().find_map(|(&home, backing)| {
            Some((home, backing.warm_spares.all().position(|it| it.member == me)?))
        });
        let is_ready = match role {
            Some((home, 0)) => pages.stand_by_for(Some(home)),
            Some((home, _)) => pages.stand_second_for(home),
            None => pages.stand_by_for(None),
        };
        role.filter(|_| is_ready).map(|(home, _)| home)
    }
}
