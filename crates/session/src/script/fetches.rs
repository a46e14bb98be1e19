//! Letting what has run correct what was predicted.

use conclave_execute::Engine;
use conclave_execute::statistics::Setback;
use conclave_runtime::Bug;
use conclave_transaction::{AccessSet, Fetched};

use super::Script;

impl Script {
    /// A transaction that has stayed at its origin because it seemed cold must not take the leaves of hot trees.
    #[inline]
    pub(super) fn watch_for_hot_leaves(&mut self, engine: &Engine, access_set: &AccessSet) {
        let seems_cold = self.work.request.may_be_rerouted
            && engine.router().is_cold(access_set)
            && !engine.runtime().planted(Bug("RoutingIgnoresFetches"));
        self.work.transaction.stop_at_hot_leaves(seems_cold.then(|| access_set.least_routed()));
    }

    /// Must follow an attempt that has fetched leaves. A tree in which no key was predicted gets warmer by that,
    /// and the statement's next calls are routed by it.
    #[cold]
    pub(super) fn learn_from_fetches(&mut self, engine: &Engine, access_set: &AccessSet) {
        let all = self.work.transaction.take_fetched();
        let Some(statement) = self.current_statement() else { return };
        let plan = statement.latest_plan();
        // The access set of an open transaction is used up before it runs.
        let is_whole = self.first == 0 && !self.work.request.is_interactive;
        for Fetched { tree, intent, moved, .. } in all {
            engine.count_setbacks(statement, Setback::MovedPage(tree), moved.into());
            let is_predicted = match (&plan, is_whole) {
                (Some(plan), false) => plan.predicts_a_key_in(tree, intent),
                _ => access_set.has_key_in(tree, intent),
            };
            if is_predicted
                || self.work.transaction.is_for_another_instance()
                || engine.runtime().planted(Bug("RoutingIgnoresFetches"))
            {
                continue;
            }
            engine.count_setbacks(statement, Setback::Unpredicted(tree), 1);
            engine.router().count_unpredicted(tree, intent);
            if let Some(plan) = plan.as_ref().filter(|_| !access_set.has_tree(tree, intent)) {
                plan.learn_tree(tree, intent, self.work.context.now);
            }
        }
    }
}
