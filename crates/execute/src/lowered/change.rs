//! Lowers inserts, updates and deletes, in the order in which `crate::change` makes them.

use std::mem::take;

use conclave_plan::catalog::{Referrer, Table, Trigger};
use conclave_plan::lowered::{
    Conflict, Label, Place, Point, PossibleRow, Reference, Register, RowChange, Step,
};
use conclave_plan::plan::{Action, Expression, Modify, OnConflict, Plan};
use conclave_value::{Collation, Text, Value};

use super::routine::Callee;
use super::{Lowering, Lowers, Unfit, require};
use crate::change::{Changer, TRIGGER_NESTING, event_of, precedes_foreign_keys};

#[derive(Clone, Copy)]
pub(super) struct Manner {
    /// Otherwise all changes are worked out before any is made.
    is_row_by_row: bool,
    /// A row may have been changed by the time that its turn comes.
    verifies: bool,
}

/// What is left to the statement's end, if the flag is set.
pub(super) struct Sequel {
    flag: Register,
    is_deferred: bool,
    duty: Duty,
}

enum Duty {
    Fire(Trigger, RowChange),
    Check(Reference),
}

impl Lowering<'_, '_> {
    pub(super) fn manner_of(
        &mut self,
        plan: &Plan,
        modify: &Modify,
        is_interleaved: bool,
    ) -> Lowers<Manner> {
        let table = &modify.table;
        let has_domains = table.live_columns().any(|(_, it)| it.declared.domain().is_some());
        require(modify.triggers().all(|it| it.is_for_each_row && !(it.is_before && has_domains)))?;
        require(table.triggers.is_empty() || table.generated.is_empty())?;
        require(
            !modify.is_upsert() || (plan.uses.routines.is_empty() && !modify.shares_table(plan)),
        )?;
        require(
            !self.executor.catalog().table_locks().any(|it| it.is_on_one_of(&[table.storage_id()])),
        )?;
        Ok(Manner {
            is_row_by_row: is_interleaved
                || modify.is_single
                || Changer::new(self.executor).must_go_row_by_row(plan, modify),
            verifies: self.statement.is_disturbed
                || !plan.preludes.is_empty()
                || !table.triggers.is_empty(),
        })
    }

    /// Returns the rows that it changes, each with what it returns.
    pub(super) fn modify(&mut self, modify: &Modify, manner: Manner) -> Lowers<Vec<PossibleRow>> {
        self.code.lowered.writes = true;
        self.code.push(Step::BeginWriting(modify.table.clone()));
        let (mut staged, mut changed, mut is_first) = (Vec::new(), Vec::new(), true);
        self.node(&modify.source, &mut |this, _| {
            // A join may find a row twice.
            require(take(&mut is_first) || !modify.is_joined())?;
            let change = this.work_out(modify)?;
            if manner.is_row_by_row {
                return this.apply(modify, manner, change, &mut changed);
            }
            staged.push((this.flag(), change, this.statement.slots.clone()));
            Ok(())
        })?;
        for (flag, change, slots) in staged {
            self.row(|this, absent| {
                this.code.jump_unless(flag, absent);
                this.statement.slots = slots;
                this.apply(modify, manner, change, &mut changed)
            })?;
        }
        Ok(changed)
    }

    fn work_out(&mut self, modify: &Modify) -> Lowers<RowChange> {
        let (table, found) = (&modify.table, self.statement.slots.get(&modify.old).copied());
        let (old, new) = match (&modify.action, found) {
            (Action::Insert { values, .. }, _) => {
                let new = self.code.allocate(table.width());
                (new..).zip(values).try_for_each(|(to, value)| self.evaluate(to, value))?;
                self.complete(modify, new, true);
                (None, Some(new))
            }
            (Action::Update { assignments, .. }, Some(old)) => {
                (found, Some(self.updated(modify, old, assignments)?))
            }
            (Action::Delete { .. }, Some(_)) => (found, None),
            _ => return Err(Unfit::Instruction),
        };
        let is_returned = !modify.returning.is_empty() && self.current_call().is_none();
        Ok(RowChange { table: table.clone(), old, new, is_returned })
    }

    fn updated(
        &mut self,
        modify: &Modify,
        old: Register,
        assignments: &[(usize, Expression)],
    ) -> Lowers<Register> {
        let new = self.code.allocate(modify.table.width());
        for column in
            (0..modify.table.width()).filter(|&at| assignments.iter().all(|it| it.0 != at))
        {
            self.code.copy(new + column, old + column);
        }
        assignments.iter().try_for_each(|(column, value)| self.evaluate(new + column, value))?;
        self.complete(modify, new, false);
        Ok(new)
    }

    fn complete(&mut self, Modify { table, .. }: &Modify, row: Register, is_insert: bool) {
        if table.key.is_empty() || !table.generated.is_empty() {
            self.code.push(Step::CompleteRow { table: table.clone(), row, is_insert });
        }
    }

    /// The twin of `Changer::apply`.
    fn apply(
        &mut self,
        modify: &Modify,
        manner: Manner,
        change: RowChange,
        changed: &mut Vec<PossibleRow>,
    ) -> Lowers<()> {
        let end = self.code.label();
        let found_at = self.statement.as_of.filter(|_| manner.verifies);
        self.fire_before(modify, &change, found_at, end)?;
        if let Action::Insert { on_conflict: Some(clause), .. } = &modify.action {
            let witness = modify.obstacle_witness();
            require(!modify.returning.iter().any(|it| it.reads(|slot| Some(slot) == witness)))?;
            let (is_free, old) = (self.code.label(), self.code.allocate(modify.table.width()));
            let conflict = Conflict {
                change: RowChange { old: Some(old), ..change.clone() },
                arbiters: clause.arbiters.clone(),
                updates: clause.assignments.is_some(),
                as_of: self.statement.as_of,
            };
            let both = conflict.change.clone();
            self.code.push(Step::MeetObstacle(Box::new(conflict), is_free));
            changed.extend(self.update_obstacle(modify, clause, both, end)?);
            self.code.push(Step::Jump(end));
            self.code.place(is_free);
        }
        changed.push(self.write(modify, change)?);
        self.code.place(end);
        Ok(())
    }

    /// The change has the row that is in the way, and the one that was to be inserted.
    fn update_obstacle(
        &mut self,
        modify: &Modify,
        clause: &OnConflict,
        mut change: RowChange,
        end: Label,
    ) -> Lowers<Option<PossibleRow>> {
        let (Some(assignments), Some(old), Some(excluded)) =
            (&clause.assignments, change.old, change.new)
        else {
            return Ok(None);
        };
        let width = modify.table.width();
        self.statement.slots.extend((modify.old..).zip(old..old + width));
        self.statement.slots.extend((modify.new..).zip(excluded..excluded + width));
        self.jump_unless_all(clause.filter.as_slice(), end)?;
        change.new = Some(self.updated(modify, old, assignments)?);
        let point_count = self.statement.point_count;
        let found_at = modify.triggers().any(|it| it.is_before).then(|| self.set_point());
        self.fire_before(modify, &change, found_at, end)?;
        self.statement.point_count = point_count;
        self.write(modify, change).map(Some)
    }

    fn triggers_of(
        &mut self,
        modify: &Modify,
        change: &RowChange,
        is_before: bool,
    ) -> Vec<Trigger> {
        let mut changer = Changer::new(self.executor);
        changer.begin_events(modify);
        let fired = changer.fired(&modify.table, event_of(change.old, change.new), is_before, true);
        fired.into_iter().cloned().collect()
    }

    /// Also requires that the old row stays as it was `found_at`.
    fn fire_before(
        &mut self,
        modify: &Modify,
        change: &RowChange,
        found_at: Option<Point>,
        called_off: Label,
    ) -> Lowers<()> {
        let (table, first_write) = (&modify.table, self.code.written.len());
        let verify = |this: &mut Self| {
            if let Some((row, since)) = change.old.zip(found_at) {
                this.code.push(Step::RequireUnwritten { table: table.clone(), row, since });
            }
        };
        let triggers = self.triggers_of(modify, change, true);
        if !triggers.is_empty() {
            verify(self);
        }
        for trigger in triggers {
            if change.old.is_some() {
                self.code.push(Step::LockForTrigger(Box::new(change.clone())));
            }
            let unwanted = self.test_condition(&trigger, change)?;
            let mut callee = self.callee_of(&trigger, change, true);
            // It changes the new row in its place.
            let (is_there, row) = (
                self.code.allocate(1),
                change.new.unwrap_or_else(|| self.code.allocate(table.width())),
            );
            callee.results = vec![spread(table, is_there, row)];
            if change.new.is_some() {
                self.code.set(is_there, Value::Bool(true));
                callee.arguments[0] = callee.results[0].clone();
            }
            self.call(callee)?;
            self.code.jump_unless(is_there, called_off);
            self.code.place(unwanted);
        }
        verify(self);
        // The children of a key that goes are left to the plain way.
        let may_change = |&column: &usize| {
            modify.events().1.iter().any(|it| it.0 == column)
                || change
                    .new
                    .is_none_or(|new| self.code.written[first_write..].contains(&(new + column)))
        };
        let mut keys = self.executor.catalog().referrers(table).iter().map(Referrer::key);
        require(change.old.is_none() || !keys.any(|key| key.parent_columns.iter().any(may_change)))
    }

    /// Returns the label that is jumped to unless its `WHEN` holds.
    fn test_condition(&mut self, trigger: &Trigger, change: &RowChange) -> Lowers<Label> {
        let unwanted = self.code.label();
        if let Some(condition) = trigger.condition_routine() {
            let truth = self.code.allocate(1);
            let callee = Callee {
                routine: (condition, Collation::default()),
                results: vec![Place::Whole(truth)],
                as_of: self.statement.as_of,
                is_trigger: false,
                ..self.callee_of(trigger, change, true)
            };
            self.call(callee)?;
            self.code.jump_unless(truth, unwanted);
        }
        Ok(unwanted)
    }

    /// `NEW`, `OLD` and `TG_OP`.
    fn trigger_arguments(&mut self, change: &RowChange) -> Vec<Place> {
        let event = Value::text(event_of(change.old, change.new));
        let [is_there, null, event] =
            [Value::Bool(true), Value::Null, event].map(|it| self.code.constant(it));
        let place = |row: Option<_>| {
            row.map_or(Place::Whole(null), |it| spread(&change.table, is_there, it))
        };
        vec![place(change.new), place(change.old), Place::Whole(event)]
    }

    fn callee_of(&mut self, trigger: &Trigger, change: &RowChange, reads_tables: bool) -> Callee {
        Callee {
            routine: (trigger.routine(), Collation::default()),
            arguments: self.trigger_arguments(change),
            results: Vec::new(),
            as_of: None,
            nesting: TRIGGER_NESTING,
            reads_tables,
            is_trigger: true,
        }
    }

    fn write(&mut self, modify: &Modify, change: RowChange) -> Lowers<PossibleRow> {
        self.code.push(Step::Write(Box::new(change.clone())));
        let (table, flag) = (&modify.table, self.flag());
        let (early, late) =
            self.triggers_of(modify, &change, false).into_iter().partition(precedes_foreign_keys);
        self.note_triggers(early, &change, flag)?;
        for (position, key) in
            table.foreign_keys.iter().enumerate().filter(|_| change.new.is_some())
        {
            let catalog = self.executor.catalog();
            let parent = catalog.table(&key.parent).map_err(|_| Unfit::Instruction)?.clone();
            require(!catalog.is_locked_whole(parent.storage_id()))?;
            self.code.lowered.parents.push(parent.clone());
            let reference = Reference {
                change: change.clone(),
                referrer: Referrer { child: table.clone(), position },
                path: parent.unique_path_on(&key.parent_columns).ok_or(Unfit::Instruction)?,
                parent,
                is_disturbed: false,
            };
            let is_deferred = self.executor.work.attempt.deferred.defers(key.oid, key.deferral);
            self.statement.sequels.push(Sequel { flag, is_deferred, duty: Duty::Check(reference) });
        }
        self.note_triggers(late, &change, flag)?;
        if let Some(new) = change.new {
            self.statement.slots.extend((modify.new..).zip(new..new + table.width()));
        }
        Ok(PossibleRow { flag, values: self.registers(&modify.returning)? })
    }

    fn note_triggers(
        &mut self,
        triggers: Vec<Trigger>,
        change: &RowChange,
        is_changed: Register,
    ) -> Lowers<()> {
        for trigger in triggers {
            let unwanted = self.test_condition(&trigger, change)?;
            let flag = if trigger.condition.is_some() { self.flag() } else { is_changed };
            self.code.place(unwanted);
            let is_deferred =
                self.executor.work.attempt.deferred.defers(trigger.oid, trigger.deferral);
            let duty = Duty::Fire(trigger, change.clone());
            self.statement.sequels.push(Sequel { flag, is_deferred, duty });
        }
        Ok(())
    }

    /// The twin of `Changer::settle_references`.
    pub(super) fn sequels(&mut self) -> Lowers<()> {
        let mut sequels = take(&mut self.statement.sequels);
        if sequels.iter().any(|it| it.is_deferred && matches!(it.duty, Duty::Fire(..))) {
            sequels.sort_by_key(|it| !it.is_deferred);
        }
        let last_check = sequels.iter().rposition(|it| matches!(it.duty, Duty::Check(_)));
        let mut is_disturbed = false;
        for (position, Sequel { flag, is_deferred, duty }) in sequels.into_iter().enumerate() {
            let absent = self.code.label();
            self.code.jump_unless(flag, absent);
            match duty {
                Duty::Check(reference) => self
                    .code
                    .push(Step::CheckReference(Box::new(Reference { is_disturbed, ..reference }))),
                Duty::Fire(trigger, change) if is_deferred => {
                    let arguments = self.trigger_arguments(&change);
                    let values = arguments.iter().map(|it| self.held(it.value())).collect();
                    self.code.push(Step::Defer(trigger.oid, values));
                }
                Duty::Fire(trigger, change) => {
                    let callee = self.callee_of(&trigger, &change, Some(position) < last_check);
                    self.call(callee)?;
                    is_disturbed = true;
                }
            }
            self.code.place(absent);
        }
        Ok(())
    }
}

/// A row of the table, as its triggers see it.
fn spread(table: &Table, is_there: Register, row: Register) -> Place {
    Place::Spread {
        is_there,
        fields: table.live_columns().map(|(at, _)| row + at).collect(),
        names: table.live_columns().map(|(_, it)| Text::from(it.name.as_str())).collect(),
    }
}
