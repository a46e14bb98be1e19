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
    /// Those with deferred changes, by the trees of their rows.
    tables: SmallVec<[TreeId; 2]>,
    /// The last statement that rests on one.
    statement: Option<u32>,
}

#[derive(Clone, Copy)]
pub(crate) struct DeferralMark(usize, Option<u32>);

impl Deferral {
    pub fn mark(&self) -> DeferralMark {
        DeferralMark(self.tables.len(), self.statement)
    }

    pub fn roll_back_to(&mut self, DeferralMark(tables, statement): DeferralMark) {
        self.tables.truncate(tables);
        self.statement = statement;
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
            let deferral = &mut self.attempt.effects.deferral;
            deferral.statement = Some(self.attempt.statement);
            if !deferral.tables.contains(&table) {
                deferral.tables.push(table);
            }
        }
    }

    /// Must precede each statement or expression that is not lowered.
    #[inline]
    pub(crate) fn note_uses_for_deferral(&mut self, uses: &Uses) {
        let deferral = &mut self.attempt.effects.deferral;
        if !deferral.tables.is_empty()
            && uses.tables.iter().any(|it| deferral.tables.contains(&it.storage_id()))
        {
            deferral.statement = Some(self.attempt.statement);
        }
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
        attempt.effects.deferral.statement.is_some_and(is_now)
            && attempt.configuration.defers_inserts()
    }
}
