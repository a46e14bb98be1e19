//! A cursor that locks gives the latest values of its rows, but no row that it would not have found when it was opened.
//!
//! Those *candidates* are listed by its query on the snapshot of that opening, without the locks, and only as far as is
//! needed. Any other row is 40001: it may be an old one with a new key, and its volatile calls have been made. If there
//! are none, it is passed over by `SKIP LOCKED`, and once every candidate has been given.

use std::sync::Arc;

use conclave_plan::catalog::Table;
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Expression, Plan, Query};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_transaction::{Intent, KeptSnapshot};
use conclave_types::{HashMap, codec};
use conclave_value::Value;

use super::cursors::{Opening, query_of};
use crate::answers::{Hash, Hasher};
use crate::executor::{Executor, Frame};
use crate::query::Cursor;

pub(crate) struct Candidates {
    snapshot: KeptSnapshot,
    /// Absent if its locks lie deep in its query, or it has volatile conditions.
    list: Option<List>,
    may_skip: bool,
    has_effects: bool,
}

struct List {
    /// Its outputs are the keys of the rows to lock.
    query: Query,
    frame: Frame,
    cursor: Cursor,
    has_ended: bool,
    /// How many more rows with these keys the cursor may give.
    unused: HashMap<Hash, u64>,
    /// How many it has listed, and how many rows of the cursor have been among those. That has given some before it had a list.
    listed: u64,
    used: u64,
    charge: Charge,
}

#[derive(PartialEq)]
enum Finding {
    Candidate,
    Later,
    Unsure,
}

impl List {
    fn keys_in(&self, frame: &Frame) -> Hash {
        let mut hasher = Hasher::default();
        let slots = self.query.outputs.iter().filter_map(Expression::as_slot);
        slots.for_each(|slot| hasher.add(&codec::encode(&frame.slots[slot])));
        hasher.finish()
    }

    async fn find(&mut self, executor: &mut Executor<'_>, keys: Hash) -> Flow<Finding> {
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
            self.has_ended = !self.cursor.next(&self.query.node, executor, &mut self.frame).await?;
            if !self.has_ended {
                self.listed += 1;
                *self.unused.entry(self.keys_in(&self.frame)).or_default() += 1;
                let bytes = self.unused.capacity() * size_of::<(Hash, u64)>();
                self.charge.resize(bytes, executor.engine)?;
            }
        }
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
            .filter(|it| has_indexes && self.may_run_twice(plan, &it.node));
        let list = query.map(|query| {
            let (cursor, has_ended, unused, charge) = Default::default();
            List {
                query,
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
        Candidates { snapshot: opening.snapshot.outlasting_deaths(), list, may_skip, has_effects }
    }

    /// For the row in the frame, which its own transaction has left alone. Its `key` is in those slots.
    pub(super) async fn is_candidate(
        &mut self,
        Candidates { snapshot, list, may_skip, has_effects }: &mut Candidates,
        (table, key): (&Arc<Table>, &[Expression]),
        frame: &mut Frame,
    ) -> Flow<bool> {
        let finding = match list {
            // The last of its tables answers for them all.
            Some(list) if list.query.outputs.last() != key.last() => return Ok(true),
            Some(list) => {
                let (keys, aside) = (list.keys_in(frame), self.step_aside(snapshot));
                let finding = list.find(self, keys).await;
                self.step_back(aside);
                finding
            }
            None => self.look_back(snapshot, (table, key), frame).await,
        };
        let has_given_all = list.as_ref().is_some_and(|it| it.used == it.listed);
        match finding {
            Ok(Finding::Candidate) => Ok(true),
            Ok(Finding::Later) if !*has_effects && (*may_skip || has_given_all) => Ok(false),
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
        (table, slots): (&Table, &[Expression]),
        frame: &mut Frame,
    ) -> Flow<Finding> {
        let values = self.values(slots, frame).await?;
        if values.iter().any(Value::is_null) {
            return Ok(Finding::Candidate);
        }
        let (mut row, mut key) = (vec![Value::Null; table.width()], Vec::new());
        table.key_positions().zip(values).for_each(|(at, value)| row[at] = value);
        table.encode_key(&row, &mut key);
        let (tree, transaction) = (table.tree_for(&key), &mut self.work.transaction);
        let now =
            transaction.get_as_of(tree, &key, Intent::Read, frame.as_of).await?.map(Vec::from);
        let aside = transaction.step_aside(snapshot);
        let then = transaction.get_as_of(tree, &key, Intent::Read, frame.as_of).await;
        let finding = then.map(|then| match then {
            None => Finding::Later,
            Some(then) if now.is_none_or(|now| now == then) => Finding::Candidate,
            Some(_) => Finding::Unsure,
        });
        transaction.step_back(aside);
        Ok(finding?)
    }
}
