//! With `defer_inserts`, rows that are inserted on the strength of a deferred update are worked out again with it (journal 933).
//!
//! Those are the rows of a statement that has itself deferred a change, as by a trigger, or that uses a table with one.
//! Any other insert, such as that of a payment's key, has its lock and its place in the sum of writes.

use conclave_plan::plan::Uses;
use conclave_runtime::Bug;
use conclave_transaction::TreeId;
use smallvec::SmallVec;

use crate::executor::Executor;
use crate::work::Work;

#[derive(Default)]
pub(crate) struct Deferral {
    standing: Basis,
    /// With what has been rolled back. Release 0.6 goes by this, and so must the sum that is compared with its own.
    ever: Basis,
}

#[derive(Default)]
struct Basis {
    /// Those with deferred changes, by the trees of their rows.
    tables: SmallVec<[TreeId; 2]>,
    /// The last statement that rests on one.
    statement: Option<u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct DeferralMark(usize, Option<u32>);

impl Basis {
    fn note_row(&mut self, table: TreeId, statement: u32) {
        self.statement = Some(statement);
        if !self.tables.contains(&table) {
            self.tables.push(table);
        }
    }

    fn note_uses(&mut self, uses: &Uses, statement: u32) {
        if uses.tables.iter().any(|it| self.tables.contains(&it.storage_id())) {
            self.statement = Some(statement);
        }
    }
}

impl Deferral {
    fn note_row(&mut self, table: TreeId, statement: u32) {
        self.standing.note_row(table, statement);
        self.ever.note_row(table, statement);
    }

    pub fn mark(&self) -> DeferralMark {
        DeferralMark(self.standing.tables.len(), self.standing.statement)
    }

    pub fn roll_back_to(&mut self, DeferralMark(tables, statement): DeferralMark) {
        self.standing.tables.truncate(tables);
        self.standing.statement = statement;
    }
}

impl Work {
    /// Whether `defer_updates` applies. A row that is worked out again has a later commit in it, which neither a
    /// transaction with one snapshot nor an open cursor may show.
    #[inline]
    pub(crate) fn defers_updates(&self) -> bool {
        self.attempt.configuration.defers_updates
            && !self.has_asked_for_one_snapshot()
            && self.attempt.portals.is_empty()
    }

    /// For a row of that table whose change has been deferred.
    pub(crate) fn note_deferred_row(&mut self, table: TreeId) {
        if self.sums_writes() && self.attempt.configuration.defers_inserts() {
            self.attempt.effects.deferral.note_row(table, self.attempt.statement);
        }
    }

    /// Must precede each statement or expression that is not lowered.
    #[inline]
    pub(crate) fn note_uses_for_deferral(&mut self, uses: &Uses) {
        let deferral = &mut self.attempt.effects.deferral;
        if !deferral.ever.tables.is_empty() {
            deferral.standing.note_uses(uses, self.attempt.statement);
            deferral.ever.note_uses(uses, self.attempt.statement);
        }
    }

    #[inline]
    pub(crate) fn would_defer_inserts_but_for_rollbacks(&self) -> bool {
        self.attempt.effects.deferral.ever.statement == Some(self.attempt.statement)
            && self.attempt.configuration.defers_inserts()
    }
}

impl Executor<'_> {
    /// Whether the running statement's inserts are deferred, unless it returns their rows.
    #[inline]
    pub(crate) fn defers_inserts(&self) -> bool {
        let attempt = &self.work.attempt;
        let is_now = |it| {
            it == attempt.statement
                || self.engine.runtime().planted(Bug("AllLaterInsertsAreDeferred"))
        };
        attempt.effects.deferral.standing.statement.is_some_and(is_now)
            && attempt.configuration.defers_inserts()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rollback_leaves_what_release_0_6_goes_by() {
        let mut deferral = Deferral::default();
        let mark = deferral.mark();
        deferral.note_row(TreeId::ROOT, 7);
        deferral.roll_back_to(mark);
        assert_eq!((deferral.standing.tables.len(), deferral.standing.statement), (0, None));
        assert_eq!((deferral.ever.tables.len(), deferral.ever.statement), (1, Some(7)));
    }
}
