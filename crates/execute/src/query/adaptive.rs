//! Plans a query again once it runs on a snapshot, which only long ones do.

use std::sync::Arc;

use conclave_plan::plan::{Adaptive, Node, Sizes, address, plan_by_cost};
use conclave_plan::stop::Flow;
use conclave_types::HashMap;

use super::Cursor;
use super::parallel::gather_for_client;
use super::rows::state;
use crate::executor::{Executor, Frame};

pub struct AdaptiveState {
    cursor: Cursor,
    by_cost: Option<Arc<Node>>,
}

impl AdaptiveState {
    pub(super) fn try_next(
        &mut self,
        query: &Adaptive,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
    ) -> Flow<bool> {
        self.cursor.try_next(self.by_cost.as_deref().unwrap_or(&query.by_rules), executor, frame)
    }
}

pub(super) async fn next_of_adaptive(
    executor: &mut Executor<'_>,
    (node, query): (&Node, &Adaptive),
    cursor: &mut Cursor,
    frame: &mut Frame,
) -> Flow<bool> {
    let state = state!(
        cursor,
        Adaptive,
        match may_plan(executor, node, frame) {
            true => Box::pin(open(executor, node, query, frame)).await?,
            false => AdaptiveState { cursor: Cursor::Fresh, by_cost: None },
        }
    );
    state.cursor.next(state.by_cost.as_deref().unwrap_or(&query.by_rules), executor, frame).await
}

impl super::Shared {
    pub(crate) fn with_only_plans(&self) -> Arc<Self> {
        let fresh = Self::default();
        fresh.plans.lock().clone_from(&self.plans.lock());
        Arc::new(fresh)
    }
}

fn may_plan(executor: &mut Executor, node: &Node, frame: &mut Frame) -> bool {
    if frame.is_twin {
        return frame.shared().plans.lock().contains_key(&address(node));
    } else if !executor.work.transaction.can_fork() || executor.is_forwarded() || frame.is_disturbed
    {
        return false;
    }
    // A statement that has been answered by rules must give its rows in the same order again.
    let work = &mut *executor.work;
    if !work.answers.is_replaying() {
        work.history.first_planned_by_cost.get_or_insert(work.attempt.statement);
    }
    work.history.first_planned_by_cost.is_some_and(|first| first <= work.attempt.statement)
}

async fn open(
    executor: &mut Executor<'_>,
    node: &Node,
    query: &Adaptive,
    frame: &mut Frame,
) -> Flow<AdaptiveState> {
    let shared = frame.shared();
    let known = shared.plans.lock().get(&address(node)).cloned();
    let plan = match known {
        Some(plan) => plan,
        None => {
            let plan = Arc::new(plan(executor, query, frame).await?);
            shared.plans.lock().entry(address(node)).or_insert(plan).clone()
        }
    };
    executor.counting.note_plan(node, &plan);
    let cursor = gather_for_client(executor, &plan, &query.needed, frame).await?;
    Ok(AdaptiveState { cursor, by_cost: Some(plan) })
}

async fn plan(executor: &mut Executor<'_>, query: &Adaptive, frame: &Frame) -> Flow<Node> {
    let (engine, mut tables) = (executor.engine, HashMap::default());
    engine.runtime().probe("sql: planned a query by cost");
    query.logical.visit(&mut |node| {
        if let Node::Scan(scan) = node {
            tables.insert(scan.table.storage_id(), scan.table.clone());
        }
    });
    let mut samples = HashMap::default();
    for (tree, table) in tables {
        samples.insert(
            tree,
            engine.samples().of(&table, engine.database(), engine.runtime().now()).await?,
        );
        executor.pause().await?;
    }
    let (context, parallel_rows) = (&executor.work.context, engine.settings().parallel_rows);
    let sizes = || Sizes::new(query, samples.clone(), &frame.slots, context, parallel_rows);
    let (interrupts, plan) = (executor.interrupts(), || plan_by_cost(query, &sizes()));
    // It may take some milliseconds.
    engine.runtime().aside(async { interrupts.run(plan) }).await
}
