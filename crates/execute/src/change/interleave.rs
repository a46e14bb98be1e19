//! Runs the changes in a `WITH` clause as PostgreSQL does: each goes only as far as its readers have
//! asked, and the rest follows the main statement. That rules out working in bulk, so it is done only
//! where something could tell.

use std::mem::{swap, take};
use std::sync::Arc;

use conclave_plan::plan::{Action, Body, Modify, Node, Plan};
use conclave_plan::protocol::Outcome;
use conclave_plan::stop::Flow;
use conclave_types::HashSet;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::Changer;
use super::modify::Changes;
use super::reference::Pending;
use super::trigger::Firing;
use crate::executor::{Executor, Frame, RowStore};
use crate::query::{Producer, Returned};

/// What the parts of a statement have together, so that its triggers fire in the order of its changes.
#[derive(Default)]
struct Common {
    pending: Pending,
    firing: Firing,
}

/// How far one of the changes has got.
struct Part {
    common: Arc<Mutex<Common>>,
    changes: Changes,
    has_begun: bool,
    upserted: Option<HashSet<Vec<u8>>>,
    shares_table: bool,
    count: u64,
}

struct Prelude(Arc<Modify>, Part);

impl Producer for Prelude {
    fn step<'s>(
        &'s mut self,
        executor: &'s mut Executor<'_>,
        frame: &'s mut Frame,
        rows: &'s mut RowStore,
    ) -> BoxFuture<'s, Flow<bool>> {
        Box::pin(self.1.step(&self.0, executor, frame, rows))
    }
}

impl Part {
    fn new(plan: &Plan, modify: &Modify, common: &Arc<Mutex<Common>>) -> Self {
        Self {
            common: common.clone(),
            changes: Changes::default(),
            has_begun: false,
            upserted: modify.is_upsert().then(HashSet::default),
            shares_table: modify.shares_table(plan),
            count: 0,
        }
    }

    /// Makes one more change, or else ends. Any expression may run another part on meanwhile.
    async fn step(
        &mut self,
        modify: &Modify,
        executor: &mut Executor<'_>,
        frame: &mut Frame,
        rows: &mut RowStore,
    ) -> Flow<bool> {
        executor.tick().await?;
        let mut changer = Changer::new(executor);
        let events = changer.begin_events(modify);
        if !std::mem::replace(&mut self.has_begun, true) {
            changer.executor.refuse_change_if_read_only(modify.name(), &modify.table.name)?;
            changer.begin_writing(&modify.table).await?;
            for event in events {
                self.fire(&mut changer, modify, event, true).await?;
            }
        }
        if !changer.next_change(modify, &mut self.changes, frame).await? {
            for event in events.iter().rev() {
                self.fire(&mut changer, modify, event, false).await?;
            }
            return Ok(false);
        }
        (changer.upserted, changer.shares_table) = (self.upserted.take(), self.shares_table);
        changer.firing.as_of = frame.as_of;
        let is_changed = changer.apply(modify, frame).await?;
        if !is_changed {
            self.changes.release(modify, frame);
        }
        self.upserted = changer.upserted;
        self.common.lock().pending.append(changer.pending);
        self.count += u64::from(is_changed);
        if is_changed && !modify.returning.is_empty() {
            executor.add_row(&modify.returning, frame, rows).await?;
        }
        Ok(true)
    }

    async fn fire(
        &self,
        changer: &mut Changer<'_, '_>,
        modify: &Modify,
        event: &'static str,
        is_before: bool,
    ) -> Flow<()> {
        changer.exchange(&self.common);
        let outcome = Box::pin(changer.fire_for_statement(&modify.table, event, is_before)).await;
        changer.exchange(&self.common);
        outcome
    }
}

impl Changer<'_, '_> {
    fn exchange(&mut self, common: &Mutex<Common>) {
        let mut common = common.lock();
        swap(&mut self.pending, &mut common.pending);
        swap(&mut self.firing, &mut common.firing);
    }

    /// Whether anything could tell that a change in `WITH` was complete before its rows were read. A
    /// needless yes would refuse a bulk transaction.
    pub(crate) fn must_interleave(&self, plan: &Plan) -> bool {
        if plan.preludes.iter().all(|it| it.is_postponed) {
            return false;
        }
        let routines = &plan.uses.routines;
        let is_watched = |modify: &Modify| {
            modify.triggers().any(|it| it.is_before || it.condition.is_some())
                || self.executor.reach().may_watch(routines, &modify.table)
        };
        let gives_way = |modify: &Modify| {
            matches!(modify.action, Action::Insert { on_conflict: Some(_), .. })
                && modify.shares_table(plan)
        };
        plan.uses.minds_own_order()
            || plan.uses.skips_changed
            || self.executor.reach().may_heed_others(routines)
            || (!plan.uses.sequences.recalled.is_empty()
                && self.executor.reach().may_mind_order(routines))
            || plan.modifications().any(|it| is_watched(it) || gives_way(it))
            || plan.modifications().filter(|it| it.triggers().next().is_some()).count() > 1
            || self.order_of_rows_shows(plan)
    }

    /// In which keys are free, and in which row gets which value of a sequence. PostgreSQL leaves that to
    /// its plan if those rows are joined. A transaction that has proved too large runs again in bulk.
    fn order_of_rows_shows(&self, plan: &Plan) -> bool {
        let work = &*self.executor.work;
        let is_returned = |node: &Node| matches!(node, Node::Prelude { .. });
        let joins = |it: &Modify| {
            it.source.any(&|node| matches!(node, Node::Join(_)) && node.any(&is_returned))
        };
        let must_fit = work.strategy.prefers_loads()
            || (work.is_bulk_transaction() && !work.history.is_replayable);
        let may_share_sequence =
            plan.uses.draws_twice() || self.executor.reach().may_mind_order(&plan.uses.routines);
        !must_fit
            && (may_share_sequence || plan.modifications().any(|it| it.shares_table(plan)))
            && !plan.modifications().any(joins)
    }

    pub(super) async fn interleave(
        &mut self,
        plan: &Plan,
        frame: &mut Frame,
        rows: &mut RowStore,
        enough: usize,
    ) -> Flow<Outcome> {
        // Each part reads on while it and the others write (invariant 6).
        frame.as_of.get_or_insert_with(|| self.executor.work.transaction.savepoint());
        self.firing.as_of = frame.as_of;
        let common = Common { pending: take(&mut self.pending), firing: take(&mut self.firing) };
        let common = Arc::new(Mutex::new(common));
        frame.preludes.extend(plan.preludes.iter().map(|modify| {
            Returned::lazy(Box::new(Prelude(modify.clone(), Part::new(plan, modify, &common))))
        }));
        let outcome = match &plan.body {
            Body::Query(query) => {
                Outcome::counted("SELECT", self.executor.collect(query, frame, rows, enough).await?)
            }
            Body::Modify(modify) => {
                let mut main = Part::new(plan, modify, &common);
                while main.step(modify, self.executor, frame, rows).await? {}
                modify.outcome(main.count)
            }
            _ => unreachable!("nothing else changes rows"),
        };
        for position in (0..plan.preludes.len()).rev() {
            frame.run_prelude(position, usize::MAX, self.executor).await?;
        }
        self.exchange(&common);
        self.settle_references().await.map(|()| outcome)
    }
}
