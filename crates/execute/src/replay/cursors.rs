//! A cursor gives the rows that there were when it was opened, or its transaction gets 40001.
//!
//! A writer's cursor reads the latest rows, and a replay opens any cursor anew. So one that outlasts its request keeps a
//! snapshot of its *opening*. Rows that it reads in any other way are compared, as they are fetched, with those of a *twin*:
//! the same query on that snapshot. So no change fails it but one that its client would see. In `READ COMMITTED`, where
//! its rows need not still stand, the twin simply takes its place.
//!
//! One that locks has `candidates` instead, and what it reads without a lock must not have changed. One of a routine lies
//! within a statement, whose reads are of one instant.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Table};
use conclave_plan::plan::{Body, Expression, Node, Plan, Query, Task};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_transaction::{Aside, Error, KeptSnapshot};
use conclave_types::codec;
use conclave_value::Value;

use super::calls::{Calls, has_plain_arguments};
use super::candidates::Candidates;
use super::promise::Promise;
use crate::answers::{Hash, Hasher};
use crate::executor::{Executor, Frame, Portal, RowStore};
use crate::large::bulk_transaction::Circumstances;
use crate::query::Cursor;
use crate::work::Work;

#[derive(Clone)]
pub(crate) struct Opening {
    statement: u32,
    pub(super) snapshot: KeptSnapshot,
    pub(super) catalog: Arc<Catalog>,
}

/// What one run knows of whether a cursor's rows are those of its opening.
#[derive(Default)]
pub struct Fidelity {
    opening: Option<Opening>,
    /// It has read something that may be later than that.
    may_differ: bool,
    /// How many rows it has given.
    given: u64,
    has_begun: bool,
    twin: Option<Box<Twin>>,
    /// What it has been read ahead under. Its transaction may have changed that since.
    past: Option<Box<Past>>,
}

/// What sees the volatile tasks of a cursor's frame.
#[expect(clippy::large_enum_variant, reason = "it is boxed as a whole")]
pub(crate) enum Escort {
    Calls(Calls),
    Candidates(Candidates),
}

type Past = (Arc<Catalog>, Circumstances);

struct Twin {
    frame: Frame,
    cursor: Cursor,
    given: u64,
}

/// One spell of reading on in a cursor.
pub struct Fetch {
    first: u64,
    read_volume: usize,
    /// Present if its rows may have to be compared.
    hasher: Option<Box<Hasher>>,
    has_ended: bool,
}

impl Fetch {
    /// Whether its rows may yet turn out not to be those of the opening, so that none may leave before it ends.
    pub fn is_in_doubt(&self) -> bool {
        self.hasher.is_some()
    }

    /// Must follow each row that is taken for the client, and the end.
    pub fn note(&mut self, portal: &mut Portal, row: Option<&[Value]>) {
        let Some(row) = row else { return self.has_ended = true };
        portal.fidelity.given += 1;
        if let Some(hasher) = &mut self.hasher {
            hash_row(hasher, query_of(&portal.plan), row, &portal.frame);
        }
    }
}

pub(super) fn query_of(plan: &Plan) -> &Query {
    let Body::Query(query) = &plan.body else { unreachable!("a cursor is over a query") };
    query
}

/// A volatile output is worked out only once, so what it is given stands for it.
fn hash_row(hasher: &mut Hasher, query: &Query, row: &[Value], frame: &Frame) {
    hasher.add(b"row");
    for (output, value) in query.outputs.iter().zip(row) {
        if output.is_steady() {
            hasher.add(&codec::encode(value));
            continue;
        }
        let inputs = query.node.slots().into_iter().filter(|&slot| output.reads_any(&[slot]));
        inputs.for_each(|slot| hasher.add(&codec::encode(&frame.slots[slot])));
    }
}

/// Those that it reads without a lock, if only in one of several places. With a limit the others count too, since that
/// could end it before it comes to a row's new key.
fn compared_tables(plan: &Plan) -> Vec<Arc<Table>> {
    let (mut tables, query) = (plan.uses.tables.clone(), query_of(plan));
    if query.node.any(&|it| matches!(it, Node::Limit { .. })) && !query.only_skips_locked_rows() {
        return tables;
    }
    for locked in &plan.uses.locked_tables {
        tables.iter().position(|it| it.oid == locked.oid).map(|at| tables.swap_remove(at));
    }
    tables
}

fn has_one_row_at_most(node: &Node, catalog: &Catalog) -> bool {
    let have_inputs = || node.inputs().into_iter().all(|it| has_one_row_at_most(it, catalog));
    match node {
        _ if node.is_single() || node.is_limited_to_one() => true,
        Node::Aggregate(grouping) => grouping.keys.is_empty(),
        Node::Routine { call, .. } => {
            catalog.routine(call.routine).is_some_and(|it| !it.returns_set)
        }
        Node::Adaptive(adaptive) => has_one_row_at_most(&adaptive.by_rules, catalog),
        Node::Join(_) => have_inputs(),
        Node::Filter { .. } | Node::Project { .. } | Node::Sort(_) | Node::Limit { .. } => {
            have_inputs()
        }
        _ => false,
    }
}

impl Twin {
    fn of(portal: &mut Portal) -> Box<Self> {
        let frame = portal.frame.twin(portal.plan.parameters.len());
        Box::new(Self { frame, cursor: Cursor::Fresh, given: 0 })
    }

    /// Goes on until it has given so many rows. Returns the hash of those from the `first` on.
    async fn read(
        &mut self,
        executor: &mut Executor<'_>,
        query: &Query,
        (first, until): (u64, u64),
    ) -> Flow<Hash> {
        let (mut hasher, Self { frame, cursor, given }) = (Hasher::default(), self);
        while *given < until && cursor.next(&query.node, executor, frame).await? {
            *given += 1;
            let mut row = vec![Value::Null; query.outputs.len()];
            for (output, value) in query.outputs.iter().zip(&mut row) {
                // The results of a volatile one's calls lie among the others.
                let is_needed =
                    if output.is_steady() { *given > first } else { frame.escort.is_some() };
                if is_needed {
                    *value = executor.value(output, frame).await?;
                }
            }
            if *given > first {
                hash_row(&mut hasher, query, &row, frame);
            }
        }
        Ok(hasher.finish())
    }
}

impl Work {
    /// For a cursor that the running statement opens.
    pub fn fidelity_of_new_cursor(&self) -> Fidelity {
        let opening = self.tape.openings.iter().find(|it| it.statement == self.attempt.statement);
        Fidelity { opening: opening.cloned(), ..Fidelity::default() }
    }

    /// For a transaction that stays open, and whose answers leave.
    pub fn keep_openings(&mut self) {
        let openings = self.attempt.portals.iter().filter_map(|it| it.fidelity.opening.clone());
        self.tape.openings = openings.collect();
    }

    /// For rows that a cursor has worked out at once. A replay must come to the same.
    pub fn note_stored_rows(&mut self, rows: &RowStore) {
        (0..rows.len()).for_each(|position| self.note_effect(&rows.get(position)));
    }

    fn begin_reading(&self, portal: &mut Portal, is_new: bool) -> Fetch {
        let Fidelity { opening, may_differ, given, .. } = &mut portal.fidelity;
        let mut is_compared = false;
        if let Some(opening) = opening {
            let (snapshot, reads) = (self.transaction.keep_snapshot(), portal.stored.is_none());
            let is_elsewhere = reads && snapshot.as_ref() != Some(&opening.snapshot);
            // A held table is read outside the transaction.
            *may_differ |= is_elsewhere && (snapshot.is_some() || self.tape.has_table_locks());
            is_compared = (*may_differ || is_elsewhere) && is_new;
        }
        let hasher = is_compared.then(Box::default);
        Fetch {
            first: *given,
            read_volume: self.transaction.read_volume(),
            hasher,
            has_ended: false,
        }
    }

    fn end_reading(&self, portal: &mut Portal, fetch: &Fetch) {
        portal.fidelity.may_differ |= portal.fidelity.opening.is_some()
            && self.transaction.read_volume() != fetch.read_volume;
    }

    /// Whether a snapshot with that catalog has the table's rows where they are now looked for.
    pub(super) fn is_stored_as_in(
        &self,
        table: &Table,
        earlier: &Catalog,
        with_indexes: bool,
    ) -> bool {
        let mut shared = table
            .trees()
            .filter(|&tree| !self.is_fresh(tree) && (with_indexes || tree == table.storage_id()));
        let then = earlier.table(&table.name).ok();
        shared.all(|tree| {
            then.is_some_and(|it| it.trees().any(|own| own == tree))
                && earlier.horizons().of(tree) == self.attempt.catalog.horizons().of(tree)
        })
    }
}

impl Executor<'_> {
    /// Must precede reading on in the portal, on its own snapshot if it has one. Only what `is_new` to the client is compared.
    pub fn begin_fetch(&self, portal: &mut Portal, is_new: bool) -> Fetch {
        let Portal { plan, frame, fidelity, stored, .. } = &mut *portal;
        let is_first = !std::mem::replace(&mut fidelity.has_begun, true);
        let escort = match &fidelity.opening {
            _ if stored.is_some() || frame.escort.is_some() => None,
            opening if plan.uses.locks_rows => {
                let candidates = |it| self.candidates_of(plan, frame, it, fidelity.given);
                opening.as_ref().map(candidates).map(Escort::Candidates)
            }
            _ => (is_first && self.twin_needs_calls(plan)).then(|| Escort::Calls(Calls::default())),
        };
        frame.escort = frame.escort.take().or(escort.map(Box::new));
        let locks_all = plan.uses.locks_rows && self.tables_of(plan, true).is_empty();
        self.work.begin_reading(portal, is_new && !locks_all)
    }

    /// For a volatile task of a frame with an escort.
    pub(crate) async fn perform_for_cursor(
        &mut self,
        task: &Task,
        operands: &[Expression],
        frame: &mut Frame,
    ) -> Flow<Value> {
        let mut escort = frame.escort.take().expect("it has one");
        let candidates = match *escort {
            Escort::Calls(calls) => return self.call_once(calls, (task, operands), frame).await,
            Escort::Candidates(ref mut candidates) => candidates,
        };
        let mut value = self.perform(task, operands, frame).await?;
        if let (Task::IsUnchanged(table), true) = (task, value.is_true()) {
            value = Value::Bool(self.is_candidate(candidates, (table, operands), frame).await?);
        }
        frame.escort = Some(escort);
        Ok(value)
    }

    /// Whether the portal has rows to come that a commit could change.
    fn is_exposed(&self, portal: &Portal) -> bool {
        let Portal { plan, frame, fidelity, .. } = portal;
        let reads_rows =
            || !plan.uses.tables.is_empty() || !self.reach().stable_routines(&plan.uses).is_empty();
        frame.as_of.is_some()
            && !(fidelity.given > 0 && has_one_row_at_most(&query_of(plan).node, self.catalog()))
            && reads_rows()
    }

    /// Must precede leaving the portal unfinished. On a snapshot no commit can fail it. But all its transaction then reads
    /// old rows, which must not follow from a row limit on a short query: drivers set that to ask for one row.
    pub fn shelter(&mut self, portal: &Portal) -> Flow<()> {
        let work = &*self.work;
        let is_running = portal.stored.is_none() && portal.frame.snapshot.is_none();
        let is_worth_it = || {
            portal.plan.uses.scans
                || (portal.name.is_some()
                    && !portal.plan.uses.locks_rows
                    && work.promise() == Promise::Serial
                    && work.history.is_replayable
                    && self.is_exposed(portal))
        };
        match is_running && work.request.is_interactive && is_worth_it() {
            true => self.move_to_snapshot(),
            false => Ok(()),
        }
    }

    /// Must follow the last of the new steps of a transaction that stays open, and precede its confirmation.
    pub async fn date_new_cursors(&mut self) -> Flow<()> {
        // Its anchor is older than any of them.
        if self.work.has_asked_for_one_snapshot() {
            return Ok(());
        }
        let mut snapshot = self.work.transaction.keep_snapshot();
        for position in 0..self.work.attempt.portals.len() {
            let portal = &self.work.attempt.portals[position];
            if portal.fidelity.opening.is_some() || !self.is_exposed(portal) {
                continue;
            }
            let snapshot = match &snapshot {
                Some(snapshot) => snapshot.clone(),
                None => snapshot.insert(self.work.transaction.snapshot_of_reads().await?).clone(),
            };
            let mut portal = self.work.attempt.portals.remove(position);
            let (statement, catalog) = (portal.statement, portal.catalog.clone());
            if self.work.may_miss_commits() {
                let compared = self.tables_of(&portal.plan, true);
                let tables = compared.iter().chain(&portal.plan.uses.locked_tables);
                self.work.note_unbounded_reads(tables.map(|it| it.storage_id()));
            }
            let outcome = self.move_cursor_onto(&mut portal, &snapshot).await;
            portal.fidelity.opening = Some(Opening { statement, snapshot, catalog });
            self.work.attempt.portals.insert(position, portal);
            outcome?;
        }
        Ok(())
    }

    /// Lets a twin take over, if the transaction may leave the cursor behind on that snapshot.
    async fn move_cursor_onto(&mut self, portal: &mut Portal, snapshot: &KeptSnapshot) -> Flow<()> {
        let work = &*self.work;
        // Under other settings the twin might skip other rows than those that have been given.
        let may_be_reconfigured = portal.plan.uses.reads_session
            && portal.fidelity.given > 0
            && !Arc::ptr_eq(&work.attempt.configuration, work.initial_configuration());
        if work.transaction.is_on_snapshot()
            || may_be_reconfigured
            || work.attempt.catalog.is_private
            || work.transaction.notes().has_deferred_rows()
            || !self.may_leave_behind(portal)
            || !self.may_have_twin(portal)
        {
            return Ok(());
        }
        let (mut twin, given) = (Twin::of(portal), portal.fidelity.given);
        self.work.transaction.confirm_midway().await?;
        self.run_twin(&mut twin, &portal.plan, snapshot, (given, given)).await?;
        (portal.frame, portal.cursor) = (twin.frame, twin.cursor);
        portal.frame.snapshot = Some(snapshot.clone());
        Ok(())
    }

    /// Whether this part of the plan can be worked out twice, with no effect.
    pub(super) fn may_run_twice(&self, plan: &Plan, node: &Node) -> bool {
        self.has_only(plan, node, &Expression::is_steady)
    }

    /// The same, but for what such expressions do.
    fn has_only(&self, plan: &Plan, node: &Node, is_fit: &dyn Fn(&Expression) -> bool) -> bool {
        let stable = self.reach().stable_routines(&plan.uses);
        let is_volatile = |node: &Node| match node {
            Node::Routine { call, .. } if !stable.contains(&call.routine) => true,
            Node::Spooled { source, .. } => !source.rows.is_steady,
            _ => !node.expressions().into_iter().all(is_fit),
        };
        !node.any(&is_volatile)
            && plan.uses.sequences.recalled.is_empty()
            && !self.reach().may_differ_by_itself(&stable)
    }

    fn twin_needs_calls(&self, plan: &Plan) -> bool {
        let node = &query_of(plan).node;
        !node.is_steady()
            && !self.may_run_twice(plan, node)
            && self.has_only(plan, node, &|it| it.is_steady() || has_plain_arguments(it))
    }

    fn may_have_twin(&self, Portal { plan, frame, .. }: &Portal) -> bool {
        let Query { node, outputs } = query_of(plan);
        !plan.uses.locks_rows
            && outputs.iter().all(|it| it.is_steady() || has_plain_arguments(it))
            && (frame.escort.is_some() || self.may_run_twice(plan, node))
    }

    /// Those that it must show as they were when it was opened.
    fn tables_of(&self, plan: &Plan, with_stable_routines: bool) -> Vec<Arc<Table>> {
        let stable = self.reach().stable_routines(&plan.uses);
        let is_of_routine = |it: &&Arc<Table>| self.reach().may_use(&stable, it);
        let others = (with_stable_routines && !stable.is_empty()).then(|| self.catalog().tables());
        let mut tables = compared_tables(plan);
        tables.extend(others.into_iter().flatten().filter(is_of_routine).cloned());
        tables
    }

    /// Must follow reading ahead.
    pub fn end_reading_ahead(&mut self, portal: &mut Portal, fetch: &Fetch) {
        self.work.end_reading(portal, fetch);
        portal.fidelity.past =
            Some((self.work.attempt.catalog.clone(), self.circumstances()).into());
    }

    fn go_back_to(&mut self, (catalog, circumstances): Past) -> Past {
        let present = self.work.attempt.catalog.clone();
        self.work.go_by(catalog);
        (present, self.adopt_circumstances(circumstances))
    }

    /// Must follow a fetch, and precede the end of its answer.
    pub async fn end_fetch(&mut self, portal: &mut Portal, fetch: Fetch) -> Flow<()> {
        self.work.end_reading(portal, &fetch);
        if let Some(Escort::Candidates(candidates)) = portal.frame.escort.as_deref_mut() {
            Box::pin(self.require_same_rows(candidates, &portal.plan, fetch.has_ended)).await?;
        }
        let Some(hasher) = fetch.hasher.filter(|_| portal.fidelity.may_differ) else {
            return Ok(());
        };
        let rows = (fetch.first, portal.fidelity.given + u64::from(fetch.has_ended));
        // Reads that do not fit together call for a replay, and on a snapshot nothing is validated.
        self.work.transaction.confirm_midway().await?;
        let present = portal.fidelity.past.clone().map(|it| self.go_back_to(*it));
        let are_same = Box::pin(self.are_rows_of_opening(portal, rows, hasher.finish())).await;
        present.map(|it| self.go_back_to(it));
        if are_same? {
            return Ok(());
        }
        self.engine.runtime().probe("sql: a cursor met a later commit");
        Err(Stop::Retry(RetryCause::Diverged))
    }

    async fn are_rows_of_opening(
        &mut self,
        portal: &mut Portal,
        rows: (u64, u64),
        hash: Hash,
    ) -> Flow<bool> {
        let (opening, plan) = (portal.fidelity.opening.clone(), portal.plan.clone());
        let Opening { snapshot, catalog, .. } = opening.expect("its rows are compared");
        let stable = self.reach().stable_routines(&plan.uses);
        let [is_rewritten, has_new_index] = [false, true].map(|with_indexes| {
            let has_moved = |it: &Table| !self.work.is_stored_as_in(it, &catalog, with_indexes);
            compared_tables(&plan).iter().any(|it| has_moved(it))
                || (catalog.version != self.catalog().version
                    && self.reach().may_name(&stable, &has_moved))
        });
        if is_rewritten {
            return Ok(false);
        }
        // The snapshot cannot tell what a new index would have had.
        let has_twin = self.may_have_twin(portal) && !has_new_index;
        let (tables, snapshot) = (self.tables_of(&plan, !has_twin), snapshot.outlasting_deaths());
        let trees = tables
            .iter()
            .flat_map(|it| it.trees().filter(|&tree| !has_new_index || tree == it.storage_id()));
        let trees = Vec::from_iter(trees.filter(|&it| !self.work.is_fresh(it)));
        let is_written = match snapshot.is_any_written(&trees).await {
            Err(Error::Conflict) => true,
            is_written => is_written?,
        };
        let keeps_reads =
            !self.work.transaction.is_on_snapshot() && !self.work.tape.has_table_locks();
        if is_written
            && !has_twin
            && !has_new_index
            && keeps_reads
            && portal.stored.is_none()
            && portal.frame.snapshot.is_none()
        {
            return Ok(self.work.transaction.reads_agree_with(&snapshot, &trees).await?);
        } else if !has_twin || (!is_written && stable.is_empty()) {
            return Ok(!is_written);
        }
        self.engine.runtime().probe("sql: compared a cursor with its twin");
        let mut twin = portal.fidelity.twin.take().unwrap_or_else(|| Twin::of(portal));
        twin.frame.escort = portal.frame.escort.take();
        let outcome = self.run_twin(&mut twin, &plan, &snapshot, rows).await;
        portal.frame.escort = twin.frame.escort.take();
        portal.fidelity.twin = Some(twin);
        match outcome {
            // A conflict says that the snapshot has been given up.
            Err(stop) if stop.is_conflict() || matches!(stop, Stop::Error(_)) => Ok(false),
            outcome => Ok(outcome? == hash),
        }
    }

    /// It leaves no trace in the transaction, whose reads must have been confirmed.
    async fn run_twin(
        &mut self,
        twin: &mut Twin,
        plan: &Plan,
        snapshot: &KeptSnapshot,
        rows: (u64, u64),
    ) -> Flow<Hash> {
        let aside = self.step_aside(snapshot);
        let outcome = twin.read(self, query_of(plan), rows).await;
        self.step_back(aside);
        outcome
    }

    pub(super) fn step_aside(&mut self, snapshot: &KeptSnapshot) -> (Aside, Option<u32>) {
        self.is_mute = true;
        (self.work.transaction.step_aside(snapshot), self.work.history.first_planned_by_cost)
    }

    pub(super) fn step_back(&mut self, (aside, planned): (Aside, Option<u32>)) {
        (self.is_mute, self.work.history.first_planned_by_cost) = (false, planned);
        self.work.transaction.step_back(aside);
    }
}
