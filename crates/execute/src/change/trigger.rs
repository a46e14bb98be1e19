//! Fires triggers, and discharges what a transaction has deferred.
//!
//! A trigger's function is compiled for its table as a routine of `NEW`, `OLD` and `TG_OP`. Those
//! that fire before a change are called at once, and the others at the end of the statement, in turn
//! with their rows' foreign keys. The `WHEN` of either kind is tested as the row changes.

use std::sync::{Arc, LazyLock};

use conclave_plan::catalog::{Object, Oid, RoutineId, Table, Trigger};
use conclave_plan::plan::{Expression, Modify};
use conclave_plan::stop::{Flow, error, fail};
use conclave_runtime::Bug;
use conclave_transaction::Savepoint;
use conclave_value::{Record, Type, Value};
use smallvec::SmallVec;

use super::Changer;
use crate::executor::{Duty, Frame, RowStore};

/// What a change of rows adds to the depth of calls, in the units of a plan's nesting.
pub(crate) const TRIGGER_NESTING: usize = 32;
/// PostgreSQL's foreign keys are triggers, and take their turn among the others by names that begin so.
const KEYS_NAME: &str = "RI_ConstraintTrigger_";

/// What one statement knows of its triggers.
#[derive(Default)]
pub(super) struct Firing {
    /// The point as of which it reads, and so do the stable functions in a `WHEN`.
    pub as_of: Option<Savepoint>,
    /// The tables and events whose `BEFORE STATEMENT` triggers have fired.
    begun: Vec<(Oid, &'static str)>,
}

pub(crate) fn precedes_foreign_keys(trigger: &Trigger) -> bool {
    *trigger.name < *KEYS_NAME
}

pub(crate) fn event_of<Row>(old: Option<Row>, new: Option<Row>) -> &'static str {
    match (old, new) {
        (None, _) => "INSERT",
        (_, None) => "DELETE",
        _ => "UPDATE",
    }
}

fn arguments(table: &Table, old: Option<&[Value]>, new: Option<&[Value]>) -> Flow<Vec<Value>> {
    let record = |row: &[Value]| {
        let mut values = Vec::with_capacity(row.len());
        table.live_columns().for_each(|(at, _)| values.push(row[at].clone()));
        Value::record(Record::names(table.live_columns().map(|(_, it)| it.name.as_str())), values)
    };
    let [old_row, new_row] = [old, new].map(|row| row.map_or(Ok(Value::Null), record));
    Ok(vec![new_row?, old_row?, Value::text(event_of(old, new))])
}

impl Changer<'_, '_> {
    /// Whether something must see each row as it is changed, which a bulk load does not allow.
    pub(super) fn needs_each_row(&self, modify: &Modify) -> bool {
        let (table, deferred) = (&modify.table, &self.executor.work.attempt.deferred);
        modify.triggers().next().is_some()
            || table
                .foreign_keys
                .iter()
                .any(|it| it.is_unproven || deferred.defers(it.oid, it.deferral))
            || table.checks.iter().any(|check| check.is_unproven)
    }

    /// The events that the statement stands for.
    pub(crate) fn begin_events(&mut self, modify: &Modify) -> &'static [&'static str] {
        let (events, assignments) = modify.events();
        self.assigned = assignments.iter().map(|(column, _)| *column).collect();
        events
    }

    pub(crate) fn fired<'t>(
        &self,
        table: &'t Table,
        event: &str,
        is_before: bool,
        is_for_each_row: bool,
    ) -> SmallVec<[&'t Trigger; 4]> {
        let fires = |it: &&Trigger| {
            (it.is_enabled, it.is_before, it.is_for_each_row) == (true, is_before, is_for_each_row)
                && it.events.iter().any(|own| own == event)
                && (event != "UPDATE"
                    || it.columns.is_empty()
                    || it.columns.iter().any(|&at| self.is_assigned(table, at)))
        };
        table.triggers.iter().filter(fires).collect()
    }

    /// A generated column is, if what it is made from is, or may be by a trigger, enabled or not.
    fn is_assigned(&self, table: &Table, column: usize) -> bool {
        let may_assign = |it: &Trigger| {
            it.is_before && it.is_for_each_row && it.events.iter().any(|own| own == "UPDATE")
        };
        self.assigned.contains(&column)
            || table.columns[column].formula().is_some_and(|formula| {
                self.assigned.iter().any(|&at| formula.reads(at))
                    || table.triggers.iter().any(may_assign)
            })
    }

    async fn call(
        &mut self,
        routine: RoutineId,
        arguments: Vec<Value>,
        mut frame: Frame,
    ) -> Flow<Value> {
        static ARGUMENTS: LazyLock<[Expression; 3]> =
            LazyLock::new(|| [0, 1, 2].map(|slot| Expression::slot(slot, Type::Void)));
        let mut rows = RowStore::default();
        (frame.nesting, frame.slots) = (TRIGGER_NESTING, arguments);
        (self.executor.caller)(
            self.executor,
            (routine, Default::default()),
            &*ARGUMENTS,
            &mut frame,
            &mut rows,
        )
        .await?;
        Ok(rows.get(0).map_or(Value::Null, |row| row[0].clone()))
    }

    async fn fire(&mut self, trigger: &Trigger, arguments: Vec<Value>) -> Flow<Value> {
        // The change goes on afterwards, by the table's definition as it was.
        let mut frame = Frame::default();
        frame.reads_tables = trigger.is_before;
        self.executor.trigger_depth += 1;
        let outcome = self.call(trigger.routine(), arguments, frame).await;
        self.executor.trigger_depth -= 1;
        outcome
    }

    async fn is_wanted(&mut self, trigger: &Trigger, arguments: &[Value]) -> Flow<bool> {
        let Some(condition) = trigger.condition_routine() else { return Ok(true) };
        let mut frame = Frame::default();
        (frame.reads_tables, frame.as_of) = (true, self.firing.as_of);
        Ok(self.call(condition, arguments.to_vec(), frame).await?.is_true())
    }

    /// Each fires once, however many parts of the statement or cascades change the table: before the
    /// first of them, or after the last.
    pub(crate) async fn fire_for_statement(
        &mut self,
        table: &Table,
        event: &'static str,
        is_before: bool,
    ) -> Flow<()> {
        if is_before && self.firing.begun.contains(&(table.oid, event)) {
            return Ok(());
        }
        self.firing.begun.extend(is_before.then_some((table.oid, event)));
        for trigger in self.fired(table, event, is_before, false) {
            let values = vec![Value::Null, Value::Null, Value::text(event)];
            if !self.is_wanted(trigger, &values).await? {
                continue;
            } else if is_before {
                self.fire(trigger, values).await?;
                continue;
            }
            self.pending.move_to_end(Duty::new(trigger.oid, values, false));
        }
        Ok(())
    }

    /// Lets the triggers alter the new row, whose generated columns are null until they are done.
    /// Returns false if one has called the change off.
    pub(super) async fn fire_before(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        mut new: Option<&mut [Value]>,
    ) -> Flow<bool> {
        if let Some(new) = &mut new {
            table.generated.iter().for_each(|(column, _)| new[*column] = Value::Null);
        }
        for trigger in self.fired(table, event_of(old, new.as_deref()), true, true) {
            self.writer().lock_for_trigger(table, old, new.is_some());
            let arguments = arguments(table, old, new.as_deref())?;
            if !self.is_wanted(trigger, &arguments).await? {
                continue;
            }
            let returned = self.fire(trigger, arguments).await?;
            let Some(fields) = returned.items() else { return Ok(false) };
            let Some(new) = &mut new else { continue };
            for ((at, column), value) in table.live_columns().zip(fields) {
                // A cast to the row's type knows nothing of its fields' domains.
                new[at] = match column.declared.domain() {
                    Some(_) if !value.is_identical(&new[at]) => self.fitted(column, value)?,
                    _ => value.clone(),
                };
            }
        }
        new.map(|row| self.generate(table, row)).transpose()?;
        Ok(true)
    }

    pub(super) async fn fire_before_in(
        &mut self,
        modify: &Modify,
        (has_old, has_new): (bool, bool),
        frame: &mut Frame,
    ) -> Flow<bool> {
        if modify.table.generated.is_empty() && !modify.table.triggers.iter().any(|it| it.is_before)
        {
            return Ok(true);
        }
        let old = has_old.then(|| modify.before_image(&frame.slots).to_vec());
        let new = has_new.then(|| &mut frame.slots[modify.new..][..modify.table.width()]);
        self.fire_before(&modify.table, old.as_deref(), new).await
    }

    /// Notes what is left to do about the row's triggers and foreign keys.
    pub(super) async fn note_after_row(
        &mut self,
        table: &Arc<Table>,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let fired = self.fired(table, event_of(old, new), false, true);
        let (early, late) = fired.split_at(fired.partition_point(|it| precedes_foreign_keys(it)));
        self.note_triggers(table, early, (old, new)).await?;
        self.pending.note(&self.executor.work.attempt.catalog, table, old, new);
        self.note_triggers(table, late, (old, new)).await
    }

    async fn note_triggers(
        &mut self,
        table: &Table,
        triggers: &[&Trigger],
        (old, new): (Option<&[Value]>, Option<&[Value]>),
    ) -> Flow<()> {
        for trigger in triggers {
            let values = arguments(table, old, new)?;
            if self.is_wanted(trigger, &values).await? {
                self.pending.add(Duty::new(trigger.oid, values, false));
            }
        }
        Ok(())
    }

    pub(super) async fn discharge_all(
        &mut self,
        duties: Vec<Duty>,
        is_last_chance: bool,
    ) -> Flow<()> {
        let (mark, mut outcome) = (
            self.executor.in_use.begin_firing(&self.executor.work.attempt.catalog, &duties),
            Ok(()),
        );
        for duty in duties {
            outcome = self.discharge(duty, is_last_chance).await;
            if outcome.is_err() {
                break;
            }
        }
        self.executor.in_use.end_firing(mark);
        outcome
    }

    pub(super) fn defers_trigger(&self, duty: &Duty) -> bool {
        let Some(Object::Table(table)) = self.executor.catalog().owner_of(duty.oid) else {
            return false;
        };
        let trigger = table.triggers.iter().find(|it| it.oid == duty.oid);
        trigger.is_some_and(|it| self.executor.work.attempt.deferred.defers(it.oid, it.deferral))
    }

    /// Does it now, unless it is to be deferred and this is not the transaction's end.
    async fn discharge(&mut self, duty: Duty, is_last_chance: bool) -> Flow<()> {
        self.executor.tick().await?;
        let Some(Object::Table(table)) = self.executor.catalog().owner_of(duty.oid).cloned() else {
            return Ok(());
        };
        let deferred = &self.executor.work.attempt.deferred;
        let may_wait = |deferral| !is_last_chance && deferred.defers(duty.oid, deferral);
        if let Some(key) = table.foreign_keys.iter().find(|key| key.oid == duty.oid) {
            if !may_wait(key.deferral) {
                return self.verify_key(&table, key, &duty.values).await;
            }
        } else if let Some(trigger) = table.triggers.iter().find(|it| it.oid == duty.oid) {
            if !may_wait(trigger.deferral) {
                return self.fire_for_its_principal(trigger, duty).await;
            }
        } else {
            let message = format!("two objects have the identifier {}", duty.oid);
            return Err(error!(DATA_CORRUPTED, "{message}").into());
        }
        self.executor.defer(duty);
        Ok(())
    }

    /// A routine that hastens another principal's trigger lends it no rights, and takes no settings from it.
    async fn fire_for_its_principal(&mut self, trigger: &Trigger, duty: Duty) -> Flow<()> {
        let principal = self.executor.principal_of(&duty);
        let is_foreign = principal != self.executor.authority.principal;
        let before = is_foreign.then(|| self.executor.surroundings());
        let outer = self.executor.act_for(principal);
        let mut outcome = self.fire(trigger, duty.values).await.map(drop);
        if let Some(before) = before {
            outcome = outcome.and(self.executor.restore_surroundings(before, &trigger.name));
        }
        self.executor.act_for(outer);
        outcome
    }

    /// Fires the triggers of a statement that changes no single rows.
    pub(crate) async fn finish_statement(&mut self) -> Flow<()> {
        self.settle_references().await
    }

    /// After `SET CONSTRAINTS`, or before a commit.
    pub async fn discharge_deferred(&mut self, is_last_chance: bool) -> Flow<()> {
        self.executor.work.read_catalog(self.executor.engine).await?;
        if self.executor.origin.is_none()
            && self.executor.engine.runtime().planted(Bug("HubSkipsDeferredTriggers"))
        {
            self.executor.work.attempt.deferred.take();
        }
        loop {
            let duties = self.executor.work.attempt.deferred.take();
            self.discharge_all(duties, is_last_chance).await?;
            let deferred = &self.executor.work.attempt.deferred;
            if is_last_chance && !deferred.is_empty() && deferred.duties().next().is_none() {
                Box::pin(crate::notify::enqueue(self.executor)).await?;
            }
            // A trigger may have deferred more.
            if !is_last_chance || self.executor.work.attempt.deferred.is_empty() {
                return Ok(());
            }
        }
    }

    /// Rows that are waiting for a trigger must keep their shape.
    pub(crate) fn refuse_if_pending(&mut self, table: &Table) -> Flow<()> {
        self.refuse_if_firing(table)?;
        self.refuse_if_deferred(table, |part| table.triggers.iter().any(|it| it.oid == part))
    }

    /// Fails if a cursor is open on the table, or a change of its own rows has left a trigger, or the check
    /// of a key, to the commit.
    pub(crate) fn refuse_if_unsettled(&self, table: &Table) -> Flow<()> {
        if self.executor.work.attempt.portals.iter().any(|it| it.is_cursor_on(table)) {
            fail!(
                OBJECT_IN_USE,
                "table \"{}\" is being used by a cursor of this session",
                table.name
            );
        }
        let is_its = |duty: &Duty| match duty.is_of_parent {
            true => {
                self.executor.catalog().referrers(table).iter().any(|it| it.key().oid == duty.oid)
            }
            false => {
                self.executor.catalog().owner_of(duty.oid).is_some_and(|it| it.oid() == table.oid)
            }
        };
        refuse_pending(table, self.executor.work.attempt.deferred.duties().any(is_its))
    }

    pub(crate) fn refuse_if_firing(&self, table: &Table) -> Flow<()> {
        refuse_pending(table, self.executor.in_use.is_firing(table))
    }

    /// Fails if the commit owes something to one of these triggers or foreign keys.
    pub(crate) fn refuse_if_deferred(
        &self,
        table: &Table,
        is_meant: impl Fn(Oid) -> bool,
    ) -> Flow<()> {
        refuse_pending(
            table,
            self.executor.work.attempt.deferred.duties().any(|duty| is_meant(duty.oid)),
        )
    }
}

fn refuse_pending(table: &Table, is_pending: bool) -> Flow<()> {
    if is_pending {
        fail!(OBJECT_IN_USE, "table \"{}\" has pending trigger events", table.name);
    }
    Ok(())
}
