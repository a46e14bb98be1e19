//! One round of a bulk transaction's catching up: what its watches make of the rows that have changed.

use std::sync::Arc;

use conclave_plan::catalog::{Path, Table, encode_columns};
use conclave_plan::plan::{Choices, Expression, Modify, Node, Plan, Scan, Slot};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{Changed, Changes, Error, Round, Rows};
use conclave_value::{Context, SqlState, Value, key};

use super::Changer;
use super::parents::Parents;
use super::write::check_row;
use crate::executor::Frame;
use crate::large::bulk_transaction::{Concern, Condition, Watch};

impl Changer<'_, '_> {
    pub(super) async fn catch_up(&mut self) -> Flow<()> {
        let round = self.executor.work.transaction.next_round().await?;
        let watches = std::mem::take(&mut self.executor.work.bulk_transaction().watches);
        for watch in &watches {
            let is_blind = self.executor.engine.runtime().planted(Bug("DraftIgnoresChanges"));
            if !self.executor.work.is_fresh(watch.table.storage_id())
                && !self.stands_as_then(watch, &round).await?
                && !is_blind
            {
                self.executor.engine.runtime().probe("sql: a change concerned a watch");
                return Err(self.executor.work.transaction.declare_stale().into());
            }
        }
        self.executor.work.bulk_transaction().watches = watches;
        Ok(())
    }

    /// For a statement whose watches begin with the `first`. It must have found the rows that its anchor has, or
    /// the latest if it has been promised those.
    pub(super) async fn hold_watches_to_promise(&mut self, first: usize) -> Flow<()> {
        let work = &mut *self.executor.work;
        let (round, retry) = match work.transaction.round_since_anchor() {
            _ if work.answers.is_replaying() || work.watch_count() == first => return Ok(()),
            Some(round) => (round, RetryCause::Diverged),
            None if work.may_miss_commits() => {
                (work.transaction.open_round().await?, RetryCause::StaleSnapshot)
            }
            None => return Ok(()),
        };
        for watch in work.bulk_transaction().watches.split_off(first) {
            if !self.executor.work.is_fresh(watch.table.storage_id())
                && !self.stands_as_then(&watch, &round).await?
            {
                return Err(Stop::Retry(retry));
            }
            self.executor.work.bulk_transaction().watches.push(watch);
        }
        Ok(())
    }

    /// Whether the statements whose watches begin with the `first` would have found the same rows after the round.
    pub(crate) async fn do_conditions_stand(&mut self, first: usize, round: &Round) -> Flow<bool> {
        let watches = std::mem::take(&mut self.executor.work.bulk_transaction().watches);
        let mut outcome = Ok(true);
        for watch in watches.iter().skip(first) {
            if matches!(outcome, Ok(true))
                && matches!(watch.concern, Concern::Condition(_) | Concern::Partnership(_))
                && !self.executor.work.is_fresh(watch.table.storage_id())
            {
                outcome = self.stands_as_then(watch, round).await;
            }
        }
        self.executor.work.bulk_transaction().watches = watches;
        outcome
    }

    /// Late rows are treated as their statement would have treated them, whatever has been set since.
    async fn stands_as_then(&mut self, watch: &Watch, round: &Round) -> Flow<bool> {
        let present = self.executor.adopt_circumstances(watch.circumstances.clone());
        let outcome = self.stands(watch, round).await;
        self.executor.adopt_circumstances(present);
        match outcome {
            // The row may be of a later definition of its table. If it is damaged, the next run finds that.
            Err(Stop::Error(error)) if error.state == SqlState::DATA_CORRUPTED => {
                Err(Error::Conflict.into())
            }
            outcome => outcome,
        }
    }

    async fn stands(&mut self, watch: &Watch, round: &Round) -> Flow<bool> {
        let Watch { table, concern, .. } = watch;
        // The next rows are fetched while these are looked at, since a round races the writers.
        let runtime = self.executor.engine.runtime();
        let fetch =
            |mut changes: Changes| runtime.spawn_owned(async { (changes.next().await, changes) });
        let (mut fetching, mut deferred) =
            (fetch(round.changes(table.tree_of(Path::Primary), table.horizon())), Vec::new());
        let mut parents = None;
        loop {
            let fetched = self.executor.await_workers(fetching).await?;
            let (changed, rest) = fetched.map_err(|_| Error::Unavailable)?;
            let Some(changed) = changed? else { break };
            fetching = fetch(rest);
            let Changed { keys, before, after } = &changed;
            self.executor.count_read(keys.len());
            let stands = match concern {
                Concern::Condition(condition) => {
                    let (mut slots, context) =
                        (condition.slots.clone(), &self.executor.work.context);
                    let mut rows =
                        decode_all(table, before)?.into_iter().chain(decode_all(table, after)?);
                    !rows.any(|row| condition.may_pass(table, row, (&mut slots, context)))
                }
                Concern::Partnership(it) => self.lack_partners(it, &changed, round).await?,
                Concern::Checks if runtime.planted(Bug("ConstraintIgnoresLateRows")) => true,
                Concern::Checks => {
                    let context = &self.executor.work.context;
                    decode_all(table, after)?
                        .iter()
                        .all(|row| check_row(table, row, context).is_ok())
                }
                Concern::Parent { key, parent, is_new } => {
                    // The same parents come up all through a round, and are looked up once.
                    let new = || Parents::new(self.executor, (table, key), parent, *is_new);
                    let parents = parents.get_or_insert_with(new);
                    decode_all(table, after)?.iter().try_for_each(|row| parents.add(row))?;
                    !parents.is_full() || parents.find_missing(self.executor).await?.is_none()
                }
                Concern::Trees(rebuild, _)
                    if !after.is_empty()
                        && !rebuild.has_its_sequences_in(self.executor.catalog()) =>
                {
                    false
                }
                Concern::Trees(rebuild, trees) => {
                    self.follow((table, rebuild, trees), &changed, &mut deferred).await?
                }
            };
            if !stands {
                return Ok(false);
            }
            self.executor.check_interrupts()?;
        }
        if let Some(mut parents) = parents {
            return Ok(parents.find_missing(self.executor).await?.is_none());
        }
        match concern {
            Concern::Trees(rebuild, trees) => {
                self.write_deferred((rebuild, trees), &deferred).await
            }
            _ => Ok(true),
        }
    }

    /// The condition by which a statement finds the rows that it changes, if it reads its table for
    /// nothing else, and the condition can be evaluated on a row alone.
    pub(super) fn condition_of(
        &self,
        plan: &Plan,
        modify: &Modify,
        frame: &Frame,
    ) -> Option<Condition> {
        let source =
            if let Node::Adaptive(it) = &modify.source { &it.by_rules } else { &modify.source };
        let Node::Scan(scan) = source else { return None };
        if !Arc::ptr_eq(&scan.table, &modify.table)
            || !is_watchable(plan, modify)
            || scan.filter.iter().any(|it| it.has_task())
        {
            return None;
        }
        let condition = Condition {
            path: scan.access.path,
            prefixes: prefixes(scan, frame, &self.executor.work.context)?,
            filter: scan.filter.clone(),
            slots: slots_read_by(&scan.filter, frame, |slot| !scan.row().contains(&slot)),
            base: scan.base,
        };
        self.executor.has_room_to_watch(&condition).then_some(condition)
    }
}

/// Whether the statement reads its table only to find the rows that it changes.
pub(super) fn is_watchable(plan: &Plan, modify: &Modify) -> bool {
    let uses = plan.uses.tables.iter().filter(|it| it.storage_id() == modify.table.storage_id());
    !modify.is_insert()
        && modify.table.triggers.is_empty()
        && uses.count() == 1
        && plan.uses.routines.is_empty()
        && !modify.changes_a_unique_key()
}

/// The frame, with nulls but for the values from outside the rows that `conditions` read.
pub(super) fn slots_read_by(
    conditions: &[Expression],
    frame: &Frame,
    is_outside: impl Fn(Slot) -> bool,
) -> Vec<Value> {
    let is_needed = |slot| is_outside(slot) && conditions.iter().any(|it| it.reads_any(&[slot]));
    let keep =
        |(slot, value): (_, &Value)| if is_needed(slot) { value.clone() } else { Value::Null };
    frame.slots.iter().enumerate().map(keep).collect()
}

/// A row on which a condition fails would have failed the statement, so it counts too.
pub(super) fn may_all_hold(conditions: &[Expression], slots: &[Value], context: &Context) -> bool {
    let mut verdicts = conditions.iter().map(|it| it.evaluate(slots, context));
    verdicts.find(|it| !it.as_ref().is_ok_and(Value::is_true)).is_none_or(|it| it.is_err())
}

/// The scan's bounds are in its filter too, but its equalities on columns are not.
fn prefixes(scan: &Scan, frame: &Frame, context: &Context) -> Option<Vec<Vec<u8>>> {
    let mut prefixes = vec![Vec::new()];
    for choices in scan.access.equal.iter().take(scan.table.columns_of(scan.access.path).len()) {
        let values = match choices {
            Choices::One(value) => std::slice::from_ref(value),
            Choices::List(values) => values,
            Choices::Null => &[Expression::default()],
            Choices::Subquery(..) | Choices::Paired(_) | Choices::PairedOutput(_) => return None,
        };
        let mut longer = Vec::new();
        for value in values {
            let value = (!value.has_task()).then(|| value.evaluate(&frame.slots, context))?.ok()?;
            longer.extend(prefixes.iter().cloned().map(|mut prefix| {
                key::encode(&value, &mut prefix);
                prefix
            }));
        }
        prefixes = longer;
    }
    prefixes.sort_unstable();
    Some(prefixes)
}

impl Condition {
    fn may_pass(
        &self,
        table: &Table,
        row: Vec<Value>,
        (slots, context): (&mut [Value], &Context),
    ) -> bool {
        let mut key = Vec::new();
        encode_columns(table.columns_of(self.path), &row, &mut key);
        let after = self.prefixes.partition_point(|prefix| *prefix <= key);
        if !self.prefixes[..after].last().is_some_and(|prefix| key.starts_with(prefix)) {
            return false;
        }
        slots[self.base..].iter_mut().zip(row).for_each(|(slot, value)| *slot = value);
        may_all_hold(&self.filter, slots, context)
    }
}

pub(super) fn decode_all(table: &Table, rows: &Rows) -> Flow<Vec<Vec<Value>>> {
    let decode = |(key, value)| {
        let mut row = vec![Value::Null; table.width()];
        table.decode(key, value, |_| true, &mut row).map(|()| row).map_err(Stop::from)
    };
    rows.iter().map(decode).collect()
}
