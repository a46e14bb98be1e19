//! Sums of hashes that stand for all that a run has written.
//!
//! A change has the same hash in bulk as row by row, and rows may come in any order wherever that cannot alter the outcome.
//! Where it can, a new *phase* begins, and each hash is weighed by its phase. That is when a row is deleted from a table
//! that has got new rows, and after each setting, notification or change of schema.

use std::hash::BuildHasher;

use conclave_plan::catalog::Table;
use conclave_types::codec;
use conclave_value::Value;
use serde::Serialize;
use smallvec::SmallVec;

use crate::answers::Hasher;

/// Of rows of one table, by one statement.
#[derive(Clone, Copy, Default)]
pub struct RowSums {
    sum: u64,
    /// The whole rows that have got other keys. Rows that pass through the same key could otherwise trade places.
    moved: u64,
    images: u64,
    /// The table's bit, if rows have been deleted, and if rows have been inserted or updated.
    emptied: u64,
    filled: u64,
    /// The same if rows have been inserted.
    grown: u64,
}

/// Of one run. A rollback to a savepoint restores them.
#[derive(Clone, Copy, Default)]
pub struct Writes {
    /// All but the values of deferred rows.
    pub(super) ordered: u64,
    /// What members compare below level 7. It has no phases, and nothing of deferred rows.
    pub(super) unordered: u64,
    pub(super) deferred: u64,
    /// What the transaction would read of its own rows, and `ordered` leaves out.
    pub(super) images: u64,
    phase: u64,
    /// The bits of the tables that have got new rows in this phase.
    filled: u64,
    /// The bits of the tables that it has inserted into.
    grown: u64,
}

type Columns<'a> = SmallVec<[(usize, &'a Value); 16]>;

pub(super) fn hash_of(subject: &impl Serialize) -> u64 {
    let mut hasher = Hasher::default();
    hasher.add(&codec::encode(subject));
    u128::from_le_bytes(hasher.finish()) as u64
}

/// An opaque key is left out. It differs from run to run, and nothing depends on it.
fn columns<'a>(table: &Table, row: &'a [Value], is_meant: impl Fn(usize) -> bool) -> Columns<'a> {
    row.iter().take(table.columns.len()).enumerate().filter(|&(at, _)| is_meant(at)).collect()
}

fn key_of<'a>(table: &Table, row: &'a [Value]) -> Columns<'a> {
    columns(table, row, |at| table.key.contains(&at))
}

/// An update stands for the columns that it changes. A bulk change locks no rows, so others may change the rest.
fn hash_of_change(table: &Table, old: Option<&[Value]>, new: Option<&[Value]>) -> u64 {
    let identity = old.map(|old| match table.key.is_empty() {
        true => columns(table, old, |at| !old[at].is_null()),
        false => key_of(table, old),
    });
    let is_new =
        |new: &[Value], at| !old.map_or(&Value::Null, |old| &old[at]).is_identical(&new[at]);
    // With the values that it replaces, no two updates of a row can trade places.
    let replaced = old.zip(new).map(|(old, new)| columns(table, old, |at| is_new(new, at)));
    let values = new.map(|new| columns(table, new, |at| is_new(new, at)));
    // A new table's oid differs from run to run.
    hash_of(&(&table.name, identity, replaced, values))
}

impl RowSums {
    pub(crate) fn of(table: &Table, old: Option<&[Value]>, new: Option<&[Value]>) -> Self {
        let image = |row| hash_of(&(&table.name, columns(table, row, |_| true)));
        let bit = 1 << (rustc_hash::FxBuildHasher.hash_one(&table.name) % u64::from(u64::BITS));
        let (emptied, filled) = if new.is_some() { (0, bit) } else { (bit, 0) };
        let images = old.and(new).map_or(0, image);
        let sum = hash_of_change(table, old, new);
        let moves =
            |(old, new): &(&[Value], &[Value])| table.key.iter().any(|&at| old[at] != new[at]);
        let moved = old.zip(new).filter(moves).map_or(0, |_| hash_of(&(sum, images)));
        Self { sum, moved, images, emptied, filled, grown: if old.is_none() { bit } else { 0 } }
    }

    pub(crate) fn include(&mut self, other: Self) {
        self.sum = self.sum.wrapping_add(other.sum);
        self.moved = self.moved.wrapping_add(other.moved);
        self.images = self.images.wrapping_add(other.images);
        self.emptied |= other.emptied;
        self.filled |= other.filled;
        self.grown |= other.grown;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.emptied | self.filled == 0
    }
}

impl Writes {
    fn weigh(&mut self, hash: u64) {
        let weight = if self.phase == 0 { 1 } else { hash_of(&self.phase) | 1 };
        self.ordered = self.ordered.wrapping_add(hash.wrapping_mul(weight));
    }

    pub(super) fn begin_phase(&mut self) {
        (self.phase, self.filled) = (self.phase + 1, 0);
    }

    fn enter(&mut self, changes: &RowSums) {
        if self.filled & changes.emptied != 0 {
            self.begin_phase();
        }
        self.filled |= changes.filled;
        self.grown |= changes.grown;
        self.images = self.images.wrapping_add(changes.images);
        if changes.moved != 0 {
            self.weigh(changes.moved);
        }
    }

    pub(super) fn add(&mut self, hash: u64) {
        self.weigh(hash);
        self.unordered = self.unordered.wrapping_add(hash);
    }

    pub(super) fn add_changes(&mut self, changes: RowSums) {
        self.enter(&changes);
        self.add(changes.sum);
    }

    /// Must follow `add_changes` for a row that release 0.6 would have deferred, so that both come to the same `unordered`.
    pub(super) fn defer_in_unordered(&mut self, change: RowSums) {
        self.unordered = self.unordered.wrapping_sub(change.sum);
        self.deferred = self.deferred.wrapping_add(change.sum);
    }

    /// Its values may be worked out again, but not whether it is made, to which row, nor under which key that ends up.
    /// The table `is_shared` unless the transaction has written it anew.
    pub(super) fn add_deferred(
        &mut self,
        (table, is_shared): (&Table, bool),
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) {
        let change = RowSums::of(table, old, new);
        self.enter(&change);
        // An opaque key is the same in each run, unless the transaction may have made it.
        let key_lasts = !table.key.is_empty()
            || (is_shared && self.grown & (change.filled | change.emptied) == 0);
        let identity = old.map(|old| match key_lasts {
            true => table.key_positions().map(|at| (at, &old[at])).collect(),
            false => columns(table, old, |_| true),
        });
        self.weigh(hash_of(&(&table.name, identity, new.is_some())));
        self.deferred = self.deferred.wrapping_add(change.sum);
        self.images = self.images.wrapping_add(change.sum);
    }
}
