//! What can be told of a change of rows from its plan.

use conclave_value::Value;

use super::{Action, Expression, Modify, Node, OnConflict, Operation, Plan, Task, Uses};
use crate::catalog::Trigger;
use crate::protocol::Outcome;

impl Modify {
    /// Whether its source may find a row more than once.
    #[inline]
    pub fn is_joined(&self) -> bool {
        matches!(
            self.action,
            Action::Update { is_joined: true, .. } | Action::Delete { is_joined: true }
        )
    }

    #[inline]
    pub fn outcome(&self, count: u64) -> Outcome {
        let verb = match (&self.action, &self.source) {
            (_, Node::CopyIn(_)) => "COPY",
            (Action::Insert { .. }, _) => "INSERT 0",
            (Action::Update { .. }, _) => "UPDATE",
            (Action::Delete { .. }, _) => "DELETE",
        };
        Outcome::counted(verb, count)
    }

    pub fn name(&self) -> &'static str {
        let verb = self.outcome(0).verb;
        verb.strip_suffix(" 0").unwrap_or(verb)
    }

    /// Whether code runs as each row is changed that could affect how the next is worked out, or
    /// could see that it has been, or could leave the row to another match of a join.
    pub fn is_interleaved(&self, uses: &Uses) -> bool {
        let runs_at_once =
            |it: &Trigger| it.is_for_each_row && (it.is_before || it.condition.is_some());
        let is_volatile_routine = |part: &Expression| matches!(&part.operation, Operation::Task(task) if matches!(**task, Task::Routine { is_volatile: true, .. }));
        let may_call_off = |it: &Trigger| it.is_before && it.is_for_each_row;
        (self.is_joined() && self.triggers().any(may_call_off))
            || (uses.has_calls && self.triggers().any(runs_at_once))
            || (uses.routines.len() > 1 && self.late_parts().any(|it| it.any(&is_volatile_routine)))
    }

    /// What is evaluated only as each row is changed.
    pub fn late_parts(&self) -> impl Iterator<Item = &Expression> {
        let on_conflict = match &self.action {
            Action::Insert { on_conflict: Some(clause), .. } => Some(clause),
            _ => None,
        };
        let assigned = on_conflict.into_iter().flat_map(|it| it.assignments.iter().flatten());
        let filter = on_conflict.into_iter().flat_map(|it| &it.filter);
        self.returning.iter().chain(filter).chain(assigned.map(|(_, value)| value))
    }

    #[inline]
    pub fn is_upsert(&self) -> bool {
        matches!(
            &self.action,
            Action::Insert { on_conflict: Some(OnConflict { assignments: Some(_), .. }), .. }
        )
    }

    /// For an upsert, a slot that is null just if no row was in the way of the latest.
    pub fn obstacle_witness(&self) -> Option<usize> {
        self.table.key_positions().next().filter(|_| self.is_upsert()).map(|at| self.old + at)
    }

    /// Whether another part of its statement changes the same table.
    pub fn shares_table(&self, plan: &Plan) -> bool {
        plan.modifications().filter(|it| it.table.storage_id() == self.table.storage_id()).count()
            > 1
    }

    #[inline]
    pub fn before_image<'f>(&self, slots: &'f [Value]) -> &'f [Value] {
        &slots[self.old..][..self.table.width()]
    }

    #[inline]
    pub fn new_row<'f>(&self, slots: &'f [Value]) -> &'f [Value] {
        &slots[self.new..][..self.table.width()]
    }

    #[inline]
    pub fn is_insert(&self) -> bool {
        matches!(self.action, Action::Insert { .. })
    }

    pub fn assigns(&self, columns: &[usize]) -> bool {
        match &self.action {
            Action::Update { assignments, .. } => {
                assignments.iter().any(|it| columns.contains(&it.0))
            }
            _ => false,
        }
    }

    /// Whether another part of its statement may change the rows that it finds or makes. An insert touches
    /// only keys that are free, and every reader has the rows as they were when the statement began.
    pub fn may_lose_its_rows(&self, plan: &Plan) -> bool {
        let is_rival = |other: &&Self| {
            other.table.storage_id() == self.table.storage_id() && !std::ptr::eq(*other, self)
        };
        let mut rivals = plan.modifications().filter(is_rival);
        rivals.any(|other| other.is_upsert() || !(self.is_insert() || other.is_insert()))
    }

    pub fn changes_a_unique_key(&self) -> bool {
        let Action::Update { assignments, .. } = &self.action else { return false };
        let mut unique = self.table.indexes.iter().filter(|index| index.is_unique);
        self.assigns(&self.table.key)
            || unique.any(|index| assignments.iter().any(|it| index.reads(it.0)))
    }

    /// The events that it stands for, and what it assigns.
    pub fn events(&self) -> (&'static [&'static str], &[(usize, Expression)]) {
        match &self.action {
            Action::Insert {
                on_conflict: Some(OnConflict { assignments: Some(all), .. }), ..
            } => (&["INSERT", "UPDATE"], all),
            Action::Insert { .. } => (&["INSERT"], &[]),
            Action::Update { assignments, .. } => (&["UPDATE"], assignments),
            Action::Delete { .. } => (&["DELETE"], &[]),
        }
    }

    /// Those of its table that it may fire.
    pub fn triggers(&self) -> impl Iterator<Item = &Trigger> {
        let is_own = |event: &String| self.events().0.contains(&event.as_str());
        self.table.triggers.iter().filter(move |it| it.is_enabled && it.events.iter().any(is_own))
    }
}
