//! Applying the rule to a transaction that has arrived. For hot trees that takes no lock.

use conclave_pages::Mode;
use conclave_transaction::AccessSet;
use conclave_tree::TreeId;
use conclave_types::Member;
use smallvec::SmallVec;

use super::Placement;
use super::leaf_heat::LeafHeat;
use super::routes::Routes;

impl Placement {
    /// Counts a transaction that has arrived, and returns its home if it had better go there.
    pub fn route(&self, access_set: &AccessSet) -> Option<Member> {
        if !self.settings.forwarding {
            return None;
        }
        let routes = self.routes();
        let missed = self.missed_trees(&routes, access_set);
        self.traffic.count(access_set.wants(), &missed);
        if let Some(leaves) = &self.leaves {
            let written = access_set.wants().filter(|want| want.mode == Mode::Exclusive);
            written.filter_map(|it| self.forest.guess(it)).for_each(|it| leaves.count_write(it));
        }
        self.destination(&routes, access_set, &missed)
    }

    pub fn count_pipelined(&self, calls: &[AccessSet]) {
        self.traffic.count_pipelined(calls);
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
        let home = routes.mapped_home(access_set).unwrap_or_else(|| self.hub_or_guess(routes));
        if home == self.me {
            return None;
        }
        let is_presumed_hot =
            |&tree| !routes.trees.is_private(tree, self.me.node) && self.traffic.is_urgent(tree);
        let is_hot = access_set.wants().any(|want| routes.trees.is_hot(want.tree))
            || missed.iter().any(is_presumed_hot);
        if is_hot && self.leaves.as_ref().is_none_or(|it| self.has_hot_leaf(it, access_set)) {
            return Some(home);
        }
        let is_late = routes.hub.is_some() && self.membership.is_outpaced_by(home);
        if is_late {
            self.runtime.probe("placement: a late instance sent its work to the hub");
        }
        is_late.then_some(home)
    }

    fn has_hot_leaf(&self, heat: &LeafHeat, access_set: &AccessSet) -> bool {
        let least =
            self.settings.hot_writes_per_second / self.membership.view().members.len() as u32;
        let mut leaves = access_set.wants().filter_map(|want| self.forest.guess(want));
        leaves.any(|leaf| heat.is_hot(leaf, least))
    }

    /// The cold trees in which it will write a leaf that is not here, in order.
    fn missed_trees(&self, routes: &Routes, access_set: &AccessSet) -> SmallVec<[TreeId; 6]> {
        let mut trees = SmallVec::new();
        for want in access_set.wants() {
            if want.mode == Mode::Exclusive
                && !routes.trees.is_hot(want.tree)
                && let Err(place) = trees.binary_search(&want.tree)
                && !self.forest.has_leaf(want)
            {
                trees.insert(place, want.tree);
            }
        }
        trees
    }
}

impl Routes {
    /// A transaction's home, unless that is the hub. One that crosses runs where it writes, and fetches the
    /// other leaves.
    pub fn mapped_home(&self, access_set: &AccessSet) -> Option<Member> {
        if self.map.is_empty() {
            return None;
        }
        let wants = |mode| access_set.wants().filter(move |want| want.mode == mode);
        let first = |mode| wants(mode).find_map(|want| self.map.home_of(want.tree, want.key));
        let writes_at_hub = || wants(Mode::Exclusive).any(|want| self.trees.is_hot(want.tree));
        first(Mode::Exclusive).or_else(|| first(Mode::Shared).filter(|_| !writes_at_hub()))
    }
}
