//! A statement that has been answered commits what it has worked out, or nothing.
//!
//! No answer need show that. So each run of an open transaction sums up hashes of all that it changes or locks, and one that
//! repeats answered statements must come to the same sum. A change has the same hash in bulk as row by row, and in any
//! order. **Nothing switches the sum off.** It lacks only the changes of rows that `defer_updates` and
//! `defer_inserts` have left unlocked, until a value is next drawn.

use conclave_plan::catalog::Table;
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_transaction::LockMode;
use conclave_types::codec;
use conclave_value::Value;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::answers::Hasher;
use crate::work::Work;

/// The sums of one run, or of one load.
#[derive(Clone, Copy, Default)]
pub struct Writes {
    changes: u64,
    deferred: u64,
}

/// The sums of the statements that have been answered.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct AnsweredWrites {
    /// For other members.
    shared: Option<u64>,
    /// Always absent. It keeps its place in the message.
    retired: Option<u64>,
    /// Present if this member has given the answers.
    #[serde(skip)]
    own: Option<u64>,
    /// Up to the request's `answered_steps`.
    #[serde(skip)]
    midway: u64,
}

type Columns<'a> = SmallVec<[(usize, &'a Value); 16]>;

fn hash_of(subject: &impl Serialize) -> u64 {
    let mut hasher = Hasher::default();
    hasher.add(&codec::encode(subject));
    u128::from_le_bytes(hasher.finish()) as u64
}

/// An opaque key is left out. It differs from run to run, and nothing depends on it.
fn columns<'a>(table: &Table, row: &'a [Value], is_meant: impl Fn(usize) -> bool) -> Columns<'a> {
    row.iter().take(table.columns.len()).enumerate().filter(|&(at, _)| is_meant(at)).collect()
}

/// An update stands for the columns that it changes. A bulk change locks no rows, so others may change the rest.
fn hash_of_change(table: &Table, old: Option<&[Value]>, new: Option<&[Value]>) -> u64 {
    let identity = old.map(|old| match table.key.is_empty() {
        true => columns(table, old, |at| !old[at].is_null()),
        false => columns(table, old, |at| table.key.contains(&at)),
    });
    let is_new =
        |new: &[Value], at| !old.map_or(&Value::Null, |old| &old[at]).is_identical(&new[at]);
    // With the values that it replaces, no two updates of a row can trade places.
    let replaced = old.zip(new).map(|(old, new)| columns(table, old, |at| is_new(new, at)));
    let values = new.map(|new| columns(table, new, |at| is_new(new, at)));
    // A new table's oid differs from run to run.
    hash_of(&(&table.name, identity, replaced, values))
}

impl Writes {
    pub(crate) fn of_change(table: &Table, old: Option<&[Value]>, new: Option<&[Value]>) -> Self {
        Self { changes: hash_of_change(table, old, new), ..Self::default() }
    }

    pub(crate) fn include(&mut self, Self { changes, deferred }: Self) {
        self.changes = self.changes.wrapping_add(changes);
        self.deferred = self.deferred.wrapping_add(deferred);
    }
}

impl Work {
    /// Whether the running statement is, or has been, answered before the commit.
    #[inline]
    pub(crate) fn sums_writes(&self) -> bool {
        self.request.is_interactive || self.answers.is_replaying()
    }

    /// Must follow each change of a single row.
    #[inline]
    pub(crate) fn note_row(
        &mut self,
        table: &Table,
        (old, new): (Option<&[Value]>, Option<&[Value]>),
        is_deferred: bool,
    ) {
        let Some(row) = new.or(old) else { return };
        self.attempt.effects.sightings.note_row(row);
        if !self.sums_writes() {
            return;
        }
        let mut writes = Writes::of_change(table, old, new);
        if is_deferred {
            writes.deferred = std::mem::take(&mut writes.changes);
        }
        self.attempt.effects.order.writes.include(writes);
    }

    /// The same for rows that are written in bulk.
    pub(crate) fn note_bulk(&mut self, writes: Writes) {
        self.attempt.effects.order.writes.include(writes);
        self.attempt.effects.sightings.note_bulk();
    }

    /// The same for whatever else the commit will do, such as a change of schema or a notification.
    pub(crate) fn note_effect(&mut self, effect: &impl Serialize) {
        if self.sums_writes() {
            let writes = Writes { changes: hash_of(effect), ..Writes::default() };
            self.attempt.effects.order.writes.include(writes);
        }
    }

    /// The same for a row that a query locks.
    #[inline]
    pub(crate) fn note_locked_row(&mut self, table: &Table, key: &[u8], mode: LockMode) {
        if mode == LockMode::FOR_KEY_SHARE && self.is_bulk_transaction() {
            self.attempt.effects.key_shared.insert(table.storage_id());
        }
        if self.sums_writes() {
            // The opaque key of a row that it has inserted differs from run to run.
            let lasts = !table.key.is_empty()
                || (self.shares_trees_of(table)
                    && !self.attempt.written.contains(&table.storage_id()));
            self.note_effect(&(&table.name, lasts.then_some(key), mode));
        }
    }

    /// The same for what no rollback to a savepoint undoes, but only its reverse.
    pub(crate) fn note_lasting_effect(&mut self, effect: &impl Serialize, is_reverse: bool) {
        if self.sums_writes() {
            let sum = &mut self.attempt.effects.order.lasting_effects;
            let hash = hash_of(effect);
            *sum = if is_reverse { sum.wrapping_sub(hash) } else { sum.wrapping_add(hash) };
        }
    }

    fn sum_of_writes(&self) -> u64 {
        let order = &self.attempt.effects.order;
        let deferred = order.writes_with_draws.map_or(0, |it| it.deferred);
        order.writes.changes.wrapping_add(deferred).wrapping_add(order.lasting_effects)
    }

    /// For a transaction that stays open, and whose answers are about to leave.
    pub(super) fn settle_writes(&mut self) {
        let own = Some(self.sum_of_writes());
        self.locks.choices.writes =
            AnsweredWrites { shared: own, own, ..AnsweredWrites::default() };
    }

    /// For a replay that has come to the new steps.
    pub(super) fn require_answered_writes(&self) -> Flow<()> {
        let then = self.locks.choices.writes;
        let is_same = then.own.or(then.shared).unwrap_or(0) == self.sum_of_writes();
        if is_same { Ok(()) } else { Err(Stop::Retry(RetryCause::Diverged)) }
    }

    /// For answers that leave in the middle of a request. The steps before the running one are then answered for good.
    pub(crate) fn settle_earlier_steps(&mut self) {
        self.request.answered_steps = self.attempt.step;
        self.locks.choices.writes.midway = self.attempt.effects.order.sum_before_step;
    }

    /// Must precede each step.
    #[inline]
    pub(crate) fn require_earlier_steps(&mut self) -> Flow<()> {
        if !self.request.is_interactive || self.attempt.step == 0 {
            return Ok(());
        }
        let sum = self.sum_of_writes();
        self.attempt.effects.order.sum_before_step = sum;
        let is_same = self.attempt.step != self.request.answered_steps
            || sum == self.locks.choices.writes.midway;
        if is_same { Ok(()) } else { Err(Stop::Retry(RetryCause::Diverged)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_answered_writes() {
        let writes = AnsweredWrites { shared: Some(7), retired: None, own: Some(8), midway: 9 };
        assert_eq!(codec::encode(&writes), b"\x01\x07\0");
    }
}
