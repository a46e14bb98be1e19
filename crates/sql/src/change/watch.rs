//! One round of a draft's catching up: what its watches make of the rows that have changed.

use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_transaction::{
    Changed, Error, Intent, KEY_LENGTH_MAX, Round, Rows, Transaction, TreeId,
};
use conclave_value::{Value, key};

use super::Changer;
use super::parents::Parents;
use super::write::check_row;
use crate::catalog::{Index, Table, encode_columns};
use crate::execute::{Concern, Condition, Frame, Watch};
use crate::plan::{Choices, Modify, Node, Plan, Scan};
use crate::stop::{Flow, Stop};

/// Entries of a unique index that wait for their keys to be given up later in the round.
const DEFERRED_MAX: usize = 1 << 16;
/// Their leaves must all be in the cache at once.
const ENTRIES_PER_COMMIT: usize = 128;

/// A key and a value, or no value for an entry that goes.
type Entry = (Vec<u8>, Option<Vec<u8>>);

impl Changer<'_, '_> {
    pub(super) async fn catch_up(&mut self) -> Flow<()> {
        let round = self.executor.work.transaction.next_round().await?;
        let watches = std::mem::take(&mut self.executor.work.draft().watches);
        for watch in &watches {
            let is_blind = self.executor.engine.runtime().planted(Bug::DraftIgnoresChanges);
            if !self.executor.work.is_fresh(watch.table.tree)
                && !self.stands(watch, &round).await?
                && !is_blind
            {
                self.executor.engine.runtime().probe("sql: a change concerned a watch");
                return Err(self.executor.work.transaction.declare_stale().into());
            }
        }
        self.executor.work.draft().watches = watches;
        Ok(())
    }

    async fn stands(&mut self, Watch { table, concern }: &Watch, round: &Round) -> Flow<bool> {
        let (mut changes, mut deferred) = (round.changes(table.tree), Vec::new());
        let runtime = self.executor.engine.runtime();
        while let Some(Changed { before, after, .. }) =
            self.executor.await_workers(changes.next()).await??
        {
            let stands = match concern {
                Concern::Condition(condition) => {
                    let mut slots = condition.slots.clone();
                    let mut rows =
                        decode_all(table, &before)?.into_iter().chain(decode_all(table, &after)?);
                    !rows.any(|row| condition.may_pass(table, row, &mut slots))
                }
                Concern::Checks if runtime.planted(Bug::ConstraintIgnoresLateRows) => true,
                Concern::Checks => {
                    let context = &self.executor.work.context;
                    decode_all(table, &after)?
                        .iter()
                        .all(|row| check_row(table, row, context).is_ok())
                }
                Concern::Parent { key, parent, is_new } => {
                    let mut parents = Parents::new(key, parent, *is_new);
                    decode_all(table, &after)?.iter().for_each(|row| parents.add(row));
                    parents.find_missing(self.executor).await?.is_none()
                }
                Concern::Index(position, tree) => {
                    // A row for which the entry cannot be worked out fails the next run.
                    let Ok(mut entries) =
                        entry_changes(table, &table.indexes[*position], &before, &after)
                    else {
                        return Ok(false);
                    };
                    if runtime.planted(Bug::IndexBuildKeepsOldEntries) {
                        entries.retain(|(_, value)| value.is_some());
                    }
                    let fits = entries.iter().all(|(key, _)| key.len() <= KEY_LENGTH_MAX);
                    fits && {
                        deferred.extend(self.write_entries(tree.id(), &entries).await?);
                        deferred.len() <= DEFERRED_MAX
                    }
                }
            };
            if !stands {
                return Ok(false);
            }
            self.executor.check_interrupts()?;
        }
        match concern {
            Concern::Index(_, tree) => {
                Ok(self.write_entries(tree.id(), &deferred).await?.is_empty())
            }
            _ => Ok(true),
        }
    }

    /// Changes a private index. Returns the entries whose keys are taken.
    async fn write_entries(&mut self, tree: TreeId, entries: &[Entry]) -> Flow<Vec<Entry>> {
        let (database, mut refused, mut commits) =
            (self.executor.engine.database(), Vec::new(), Vec::new());
        for some in entries.chunks(ENTRIES_PER_COMMIT) {
            self.executor.engine.runtime().probe("sql: an index that is being built caught up");
            let mut transaction = database.begin();
            transaction.expect_writes();
            loop {
                match write_some(&mut transaction, tree, some).await {
                    Err(Error::Conflict) => transaction.restart().await?,
                    outcome => {
                        let (taken, commit) = outcome?;
                        refused.extend(taken);
                        commits.extend(commit);
                        break;
                    }
                }
            }
        }
        for commit in commits {
            database.unless_blocked(database.release(commit)).await?;
        }
        Ok(refused)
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
            || modify.is_insert()
            || !modify.table.triggers.is_empty()
            || !uses_once(plan, &modify.table)
            || !plan.uses.routines.is_empty()
            || modify.changes_a_unique_key()
            || scan.filter.iter().any(|it| it.has_task())
        {
            return None;
        }
        let context = self.executor.work.context.clone();
        prefixes(scan, frame, &context).map(|prefixes| Condition {
            path: scan.access.path,
            prefixes,
            filter: scan.filter.clone(),
            slots: frame.slots.clone(),
            base: scan.base,
            context,
        })
    }
}

pub(super) fn uses_once(plan: &Plan, table: &Table) -> bool {
    plan.uses.tables.iter().filter(|it| it.tree == table.tree).count() == 1
}

/// The scan's bounds are in its filter too, but its equalities are not.
fn prefixes(scan: &Scan, frame: &Frame, context: &conclave_value::Context) -> Option<Vec<Vec<u8>>> {
    let mut prefixes = vec![Vec::new()];
    for choices in &scan.access.equal {
        let values = match choices {
            Choices::One(value) => std::slice::from_ref(value),
            Choices::List(values) => values,
            Choices::Subquery(_) => return None,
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
    /// A row on which the condition fails would have failed the statement, so it counts too.
    fn may_pass(&self, table: &Table, row: Vec<Value>, slots: &mut [Value]) -> bool {
        let mut key = Vec::new();
        encode_columns(table.columns_of(self.path), &row, &mut key);
        let after = self.prefixes.partition_point(|prefix| *prefix <= key);
        if !self.prefixes[..after].last().is_some_and(|prefix| key.starts_with(prefix)) {
            return false;
        }
        slots[self.base..].iter_mut().zip(row).for_each(|(slot, value)| *slot = value);
        let mut verdicts = self.filter.iter().map(|it| it.evaluate(slots, &self.context));
        verdicts.find(|it| !it.as_ref().is_ok_and(Value::is_true)).is_none_or(|it| it.is_err())
    }
}

pub(super) fn decode_all(table: &Table, rows: &Rows) -> Flow<Vec<Vec<Value>>> {
    let decode = |(key, value)| {
        let mut row = vec![Value::Null; table.width()];
        table.decode(key, value, |_| true, &mut row).map(|()| row).map_err(Stop::from)
    };
    rows.iter().map(decode).collect()
}

/// Those that go come first.
fn entry_changes(table: &Table, index: &Index, before: &Rows, after: &Rows) -> Flow<Vec<Entry>> {
    let entries = |rows: &Rows| -> Flow<std::collections::BTreeSet<_>> {
        let mut entries = std::collections::BTreeSet::new();
        for ((row_key, _), row) in rows.iter().zip(decode_all(table, rows)?) {
            let mut key = Vec::new();
            entries
                .extend(index.encode(&row, row_key, &mut key)?.map(|value| (key, value.to_vec())));
        }
        Ok(entries)
    };
    let (old, new) = (entries(before)?, entries(after)?);
    let going = old.difference(&new).map(|(key, _)| (key.clone(), None));
    Ok(going
        .chain(new.difference(&old).map(|(key, value)| (key.clone(), Some(value.clone()))))
        .collect())
}

async fn write_some(
    transaction: &mut Transaction,
    tree: TreeId,
    entries: &[Entry],
) -> Result<(Vec<Entry>, Option<conclave_transaction::Commit>), Error> {
    let (mut taken, mut access_set) = (Vec::new(), conclave_transaction::AccessSet::default());
    let is_read = |(_, value): &&Entry| value.as_ref().is_none_or(|it| !it.is_empty());
    entries
        .iter()
        .filter(is_read)
        .for_each(|(key, _)| access_set.add_key(tree, key, Intent::Write));
    transaction.look_ahead(&access_set).await;
    transaction.prefetch(&access_set).await?;
    for entry @ (key, value) in entries {
        // An entry with a value may be a long one, which can be deleted only once it has been read.
        let is_there =
            is_read(&entry) && transaction.get(tree, key, Intent::Write).await?.is_some();
        match value {
            None => transaction.delete(tree, key)?,
            Some(_) if is_there => taken.push(entry.clone()),
            Some(value) => transaction.put(tree, key, value)?,
        }
    }
    Ok((taken, transaction.commit_noting(&[]).await?))
}
