//! Applying the rule to a transaction that has arrived. For hot trees that takes no lock.

use std::cell::LazyCell;

use arc_swap::ArcSwap;
use conclave_pages::Mode;
use conclave_transaction::{AccessSet, Intent};
use conclave_tree::{Side, TreeId, Want};
use conclave_types::Member;
use smallvec::SmallVec;

use super::Placement;
use super::busy_leaves::BusyLeaves;
use super::leaf_heat::LeafHeat;
use super::routes::Routes;

/// So many of a transaction's rows decide on its home.
const VOTERS_MAX: usize = 16;
/// One with more goes by their number alone.
const WEIGHED_WANTS_MAX: usize = 2 * VOTERS_MAX;

impl Placement {
    /// Counts a transaction that has arrived, and returns its home if it had better go there.
    pub fn route(&self, access_set: &AccessSet) -> Option<Member> {
        if !self.settings.forwarding {
            return None;
        }
        let routes = self.routes();
        let missed = self.missed_trees(&routes, access_set);
        self.traffic.count(access_set.uses(), &missed);
        if let Some(leaves) = &self.leaves {
            let written = access_set.wants().filter(|want| want.mode == Mode::Exclusive);
            written.filter_map(|it| self.forest.guess(it)).for_each(|it| leaves.count_write(it));
        }
        self.destination(&routes, access_set, &missed)
    }

    /// The same, but it counts nothing.
    pub fn present_destination(&self, access_set: &AccessSet) -> Option<Member> {
        let routes = self.settings.forwarding.then(|| self.routes())?;
        self.destination(&routes, access_set, &self.missed_trees(&routes, access_set))
    }

    #[inline]
    pub fn is_cold(&self, access_set: &AccessSet) -> bool {
        let routes = self.routes();
        !access_set.uses().any(|(tree, _)| routes.trees.is_hot(tree))
    }

    pub fn count_unpredicted(&self, tree: TreeId, intent: Intent) {
        let is_alone = self.membership.look_at_view(|view| view.members.len() == 1);
        if self.settings.forwarding && intent == Intent::Write && !is_alone {
            self.traffic.count_miss(tree);
        }
    }

    pub fn count_pipelined(&self, connection: u32, calls: &[AccessSet]) {
        self.traffic.count_pipelined(connection, calls);
    }

    /// For a transaction that is waiting for its leaves. Returns its home once it had better go there.
    pub async fn route_while_waiting(&self, access_set: &AccessSet) -> Member {
        if !self.settings.forwarding {
            return std::future::pending().await;
        }
        let mut pause = self.settings.first_recheck;
        loop {
            self.runtime.sleep(pause).await;
            let routes = self.routes();
            let missed = self.missed_trees(&routes, access_set);
            self.traffic.count_wait(&missed, pause);
            if let Some(home) = self.destination(&routes, access_set, &missed) {
                self.runtime.probe("placement: a waiting transaction went to the hub");
                return home;
            }
            pause = (pause * 2).min(self.settings.placement_interval);
        }
    }

    /// The rule. It never names this instance.
    fn destination(
        &self,
        routes: &Routes,
        access_set: &AccessSet,
        missed: &[TreeId],
    ) -> Option<Member> {
        let home =
            self.mapped_home(routes, access_set).unwrap_or_else(|| self.hub_or_guess(routes));
        if home == self.me {
            return None;
        }
        // Whether the leaves of unknown keys are here cannot be told.
        let mut lacking = missed.iter().copied().chain(access_set.unkeyed().map(|it| it.0));
        let is_hot = access_set.uses().any(|(tree, _)| routes.trees.is_hot(tree))
            || lacking.any(|tree| self.is_presumed_hot(routes, tree));
        if is_hot && self.leaves.as_ref().is_none_or(|it| self.has_hot_leaf(it, access_set)) {
            return Some(home);
        }
        let is_late = routes.hub.is_some() && self.membership.is_outpaced_by(home);
        if is_late {
            self.runtime.probe("placement: a late instance sent its work to the hub");
        }
        is_late.then_some(home)
    }

    /// Whether this instance misses its leaves too often to wait for the hub's verdict.
    pub(super) fn is_presumed_hot(&self, routes: &Routes, tree: TreeId) -> bool {
        self.traffic.is_urgent(tree) && !routes.trees.is_private(tree, self.me.node)
    }

    fn has_hot_leaf(&self, heat: &LeafHeat, access_set: &AccessSet) -> bool {
        let least =
            self.settings.hot_writes_per_second / self.membership.view().members.len() as u32;
        let mut leaves = access_set.wants().filter_map(|want| self.forest.guess(want));
        leaves.any(|leaf| heat.is_hot(leaf, least))
    }

    /// The cold trees in which it will write a leaf that is not here, in order. A lone member does not look.
    fn missed_trees(&self, routes: &Routes, access_set: &AccessSet) -> SmallVec<[TreeId; 6]> {
        let mut trees = SmallVec::new();
        let is_alone =
            LazyCell::new(|| self.membership.look_at_view(|view| view.members.len() == 1));
        for want in access_set.wants() {
            if want.mode == Mode::Exclusive
                && !routes.trees.is_hot(want.tree)
                && !*is_alone
                && let Err(place) = trees.binary_search(&want.tree)
                && !self.forest.has_leaf(want)
            {
                trees.insert(place, want.tree);
            }
        }
        trees
    }

    /// A transaction's home, if the map says anything of it.
    #[inline]
    pub(super) fn mapped_home(&self, routes: &Routes, access_set: &AccessSet) -> Option<Member> {
        (!routes.map.is_empty()).then(|| routes.elect_home(access_set, &self.busy_leaves))?
    }
}

impl Routes {
    /// One that crosses runs where the leaves that it writes weigh most, and fetches the others. Rows whose keys
    /// are unknown decide only if no others do.
    fn elect_home(&self, access_set: &AccessSet, busy: &ArcSwap<BusyLeaves>) -> Option<Member> {
        let wants = |mode| access_set.wants().filter(move |it| it.mode == mode).take(VOTERS_MAX);
        let mapped = |want: Want| self.map.home_of(want.tree, want.key, want.side);
        let hub = |tree| self.hub.filter(|_| self.trees.is_hot(tree)).map(|hub| hub.member);
        let written = || {
            wants(Mode::Exclusive).filter_map(|it| Some((it, mapped(it).or_else(|| hub(it.tree))?)))
        };
        let mut homes = written().map(|it| it.1);
        if let Some(first) = homes.next() {
            return match homes.all(|it| it == first) {
                true => Some(first),
                // Its busiest leaves may be among those that have no vote.
                false if access_set.wants().count() > WEIGHED_WANTS_MAX => {
                    commonest(written().map(|it| it.1), VOTERS_MAX)
                }
                false => busy.load().heaviest(written()),
            };
        }
        let unkeyed = |intent| {
            let trees = access_set.unkeyed().filter(move |it| it.1 == intent).map(|it| it.0);
            trees.filter(|tree| !self.map.divided.contains_key(tree)).take(VOTERS_MAX)
        };
        let of_tree = |tree| self.map.home_of(tree, &[], Side::At);
        let written_somewhere = unkeyed(Intent::Write).filter_map(|it| of_tree(it).or(hub(it)));
        commonest(written_somewhere, VOTERS_MAX)
            .or_else(|| commonest(wants(Mode::Shared).filter_map(mapped), VOTERS_MAX))
            .or_else(|| commonest(unkeyed(Intent::Read).filter_map(of_tree), VOTERS_MAX))
    }
}

/// Of equals, the first to have had that many. It stops once one has most of the `voters`.
pub(super) fn commonest<T: Copy + PartialEq>(
    votes: impl Iterator<Item = T>,
    voters: usize,
) -> Option<T> {
    let (mut cast, mut leader) = (SmallVec::<[T; VOTERS_MAX]>::new(), (0, None));
    for vote in votes {
        cast.push(vote);
        let count = cast.iter().filter(|&&it| it == vote).count();
        if count > voters / 2 {
            return Some(vote);
        } else if count > leader.0 {
            leader = (count, Some(vote));
        }
    }
    leader.1
}
