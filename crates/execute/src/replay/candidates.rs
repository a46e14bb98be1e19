//! A cursor that locks gives the latest values of its rows, but no row that it would not have found when it was opened.
//!
//! Those *candidates* are listed by its query on the snapshot of that opening, without the locks, and only as far as is
//! needed. Any other row is 40001: it may be an old one with a new key, and its volatile calls have been made. If there
//! are none, it is passed over by `SKIP LOCKED`, and once every candidate has been given.
//!
//! A candidate is known by its key, which may come to name another row. So each fetch ends with a look at what has
//! left the keys since the opening. It is 40001 if a row that it gives has taken a candidate's key, or if a candidate
//! that it has not given may live on under another key.

use std::collections::BTreeMap;
use std::mem::take;
use std::sync::Arc;

use conclave_plan::catalog::Table;
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Expression, Node, Plan, Query};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{Departure, Intent, KeptSnapshot, Lock, TreeId};
use conclave_types::HashMap;
use conclave_value::Value;

use super::cursors::{Opening, query_of};
use crate::executor::{Executor, Frame};
use crate::query::Cursor;

/// So many keys are looked at together, if a fetch does not end before.
const KEYS_AT_ONCE: usize = 1024;

/// The key of a row in each of the tables that a cursor locks.
type Keys = Vec<Option<Vec<u8>>>;

pub(crate) struct Candidates {
    snapshot: KeptSnapshot,
    /// Absent if its locks lie deep in its query, or it has volatile conditions.
    list: Option<List>,
    may_skip: bool,
    has_effects: bool,
    /// The keys of the rows that it has given since they were last looked at.
    given: BTreeMap<TreeId, Vec<Vec<u8>>>,
}

struct List {
    /// Its outputs are the keys of the rows to lock.
    query: Query,
    tables: Vec<Arc<Table>>,
    frame: Frame,
    cursor: Cursor,
    has_ended: bool,
    /// How many more rows with these keys the cursor may give.
    unused: HashMap<Keys, u64>,
    /// Those that this fetch has listed on its way to others.
    passed: Vec<Keys>,
    /// How many it has listed, and how many rows of the cursor have been among those. That has given some before it had a list.
    listed: u64,
    used: u64,
    charge: Charge,
}

/// An outer join may have no row of the table.
fn key_of(table: &Table, values: impl Iterator<Item = Value>) -> Option<Vec<u8>> {
    let (mut row, mut key) = (vec![Value::Null; table.width()], Vec::new());
    table.key_positions().zip(values).for_each(|(at, value)| row[at] = value);
    table.key_positions().all(|at| !row[at].is_null()).then(|| {
        table.encode_key(&row, &mut key);
        key
    })
}

#[derive(PartialEq)]
enum Finding {
    Candidate,
    Later,
    Unsure,
}

impl List {
    fn keys_in(&self, frame: &Frame) -> Keys {
        let slots = self.query.outputs.iter().filter_map(Expression::as_slot);
        let mut values = slots.map(|slot| frame.slots[slot].clone());
        self.tables.iter().map(|table| key_of(table, &mut values)).collect()
    }

    /// Lists one more candidate, unless it has ended.
    async fn advance(&mut self, executor: &mut Executor<'_>) -> Flow<Option<Keys>> {
        const OVERHEAD: usize = 64;
        self.has_ended = self.has_ended
            || !self.cursor.next(&self.query.node, executor, &mut self.frame).await?;
        if self.has_ended {
            return Ok(None);
        }
        let keys = self.keys_in(&self.frame);
        let bytes: usize = keys.iter().flatten().map(|key| OVERHEAD + key.len()).sum();
        self.charge.resize(self.charge.used() + bytes, executor.engine)?;
        self.listed += 1;
        *self.unused.entry(keys.clone()).or_default() += 1;
        Ok(Some(keys))
    }

    /// Whether a candidate that the cursor has passed may have another key. At its end, it has passed all.
    async fn may_miss_any(&mut self, snapshot: &KeptSnapshot, is_at_end: bool) -> Flow<bool> {
        let passed = take(&mut self.passed);
        let mut missing = match is_at_end {
            true => Vec::from_iter(self.unused.keys()),
            false => Vec::from_iter(&passed),
        };
        missing.retain(|&keys| self.unused[keys] > 0);
        for (at, table) in self.tables.iter().enumerate().filter(|it| !it.1.key.is_empty()) {
            let keys = missing.iter().filter_map(|keys| keys[at].clone()).collect();
            let departures = snapshot.departures_among(table.storage_id(), keys).await?;
            if departures.iter().any(|it| it.1 == Departure::MayHaveMoved) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn find(&mut self, executor: &mut Executor<'_>, keys: Keys) -> Flow<Finding> {
        loop {
            match self.unused.get_mut(&keys) {
                Some(count @ 1..) => {
                    (*count, self.used) = (*count - 1, self.used + 1);
                    return Ok(Finding::Candidate);
                }
                // A table that it does not lock has gained a partner for them, which may have been given already.
                Some(_) if self.has_ended => return Ok(Finding::Unsure),
                None if self.has_ended => return Ok(Finding::Later),
                _ => {}
            }
            let listed = self.advance(executor).await?;
            self.passed.extend(listed.filter(|it| *it != keys));
        }
    }
}

impl Candidates {
    /// Whether the rows that it has given lately are the ones that had their keys at its opening.
    async fn has_given_its_own(&mut self, executor: &mut Executor<'_>) -> Flow<bool> {
        for (tree, keys) in take(&mut self.given) {
            let departures = self.snapshot.departures_among(tree, keys).await?;
            // It was read ahead, and `SKIP LOCKED` has passed over its old key.
            if self.may_skip
                && departures.iter().any(|it| it.1 == Departure::MayHaveMoved)
                && !executor.engine.runtime().planted(Bug("CursorSkipsMovedRow"))
            {
                return Ok(false);
            }
            let left = Vec::from_iter(departures.iter().map(|(key, _)| Lock::row(tree, key)));
            // If no row has come there, the old one was read ahead. Its lock will show that it has gone.
            if !left.is_empty()
                && executor.locking().latest_rows(&left).await?.iter().any(Option::is_some)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Executor<'_> {
    /// For a cursor that has `given` so many rows of its opening already.
    pub(super) fn candidates_of(
        &self,
        plan: &Plan,
        frame: &mut Frame,
        opening: &Opening,
        given: u64,
    ) -> Candidates {
        let has_indexes =
            plan.uses.tables.iter().all(|it| self.work.is_stored_as_in(it, &opening.catalog, true));
        let query = query_of(plan)
            .keys_to_lock()
            .filter(|(it, _)| has_indexes && self.may_run_twice(plan, &it.node));
        let list = query.map(|(query, tables)| {
            let (cursor, has_ended, unused, charge) = Default::default();
            List {
                query,
                tables,
                passed: Vec::new(),
                frame: frame.twin(plan.parameters.len()),
                cursor,
                has_ended,
                unused,
                listed: 0,
                used: given,
                charge,
            }
        });
        let (may_skip, has_effects) =
            (query_of(plan).only_skips_locked_rows(), query_of(plan).acts_for_rows());
        Candidates {
            snapshot: opening.snapshot.outlasting_deaths(),
            list,
            may_skip,
            has_effects,
            given: BTreeMap::new(),
        }
    }

    /// For the row in the frame, which its own transaction has left alone. Its `key` is in those slots.
    pub(super) async fn is_candidate(
        &mut self,
        candidates: &mut Candidates,
        (table, key): (&Arc<Table>, &[Expression]),
        frame: &mut Frame,
    ) -> Flow<bool> {
        if candidates.given.values().any(|keys| keys.len() >= KEYS_AT_ONCE) {
            let are_its_own = candidates.has_given_its_own(self).await;
            self.require_fidelity(are_its_own).await?;
        }
        let Candidates { snapshot, list, may_skip, has_effects, given } = candidates;
        let own_key = key_of(table, self.values(key, frame).await?.into_iter());
        let finding = match list {
            // The last of its tables answers for them all.
            Some(list) if list.query.outputs.last() != key.last() => Ok(Finding::Candidate),
            Some(list) => {
                let (keys, aside) = (list.keys_in(frame), self.step_aside(snapshot));
                let finding = list.find(self, keys).await;
                self.step_back(aside);
                finding
            }
            None => self.look_back(snapshot, table, own_key.as_deref(), frame).await,
        };
        let has_given_all = list.as_ref().is_some_and(|it| it.used == it.listed);
        match finding {
            Ok(Finding::Candidate) => {
                given.entry(table.storage_id()).or_default().extend(own_key);
                Ok(true)
            }
            Ok(Finding::Later) if !*has_effects && (*may_skip || has_given_all) => Ok(false),
            finding => self.require_fidelity(finding.map(|_| false)).await.map(|()| false),
        }
    }

    /// Must end each fetch.
    pub(super) async fn require_same_rows(
        &mut self,
        candidates: &mut Candidates,
        plan: &Plan,
        has_ended: bool,
    ) -> Flow<()> {
        let are_its_own = candidates.has_given_its_own(self).await;
        self.require_fidelity(are_its_own).await?;
        let may_miss_any = self.may_miss_any(candidates, plan, has_ended).await;
        self.require_fidelity(may_miss_any.map(|it| !it)).await
    }

    async fn may_miss_any(
        &mut self,
        Candidates { snapshot, list, .. }: &mut Candidates,
        plan: &Plan,
        has_ended: bool,
    ) -> Flow<bool> {
        let Some(list) = list else {
            for table in plan.uses.locked_tables.iter().filter(|it| !it.key.is_empty()) {
                if snapshot.may_any_have_moved(table.storage_id()).await? {
                    return Ok(true);
                }
            }
            return Ok(false);
        };
        // Under a limit, all its tables are compared with its opening.
        let is_at_end =
            has_ended && !query_of(plan).node.any(&|it| matches!(it, Node::Limit { .. }));
        if is_at_end && !list.has_ended {
            let aside = self.step_aside(snapshot);
            let listing = async {
                while list.advance(self).await?.is_some() {}
                Flow::Ok(())
            };
            let outcome = listing.await;
            self.step_back(aside);
            outcome?;
        }
        list.may_miss_any(snapshot, is_at_end).await
    }

    async fn require_fidelity(&mut self, is_faithful: Flow<bool>) -> Flow<()> {
        match is_faithful {
            Ok(true) => Ok(()),
            // A conflict says that the snapshot has been given up.
            Err(stop) if !stop.is_conflict() && !matches!(stop, Stop::Error(_)) => Err(stop),
            _ => {
                self.work.transaction.confirm_midway().await?;
                self.engine.runtime().probe("sql: a cursor that locks met a later row");
                Err(Stop::Retry(RetryCause::Diverged))
            }
        }
    }

    /// Without its query, nothing tells whether a row that has changed would have been found before.
    async fn look_back(
        &mut self,
        snapshot: &KeptSnapshot,
        table: &Table,
        key: Option<&[u8]>,
        frame: &mut Frame,
    ) -> Flow<Finding> {
        let Some(key) = key else { return Ok(Finding::Candidate) };
        let (tree, transaction) = (table.tree_for(key), &mut self.work.transaction);
        let now = transaction.get_as_of(tree, key, Intent::Read, frame.as_of).await?.map(Vec::from);
        let aside = transaction.step_aside(snapshot);
        let then = transaction.get_as_of(tree, key, Intent::Read, frame.as_of).await;
        let finding = then.map(|then| match then {
            None => Finding::Later,
            Some(then) if now.is_none_or(|now| now == then) => Finding::Candidate,
            Some(_) => Finding::Unsure,
        });
        transaction.step_back(aside);
        Ok(finding?)
    }
}
